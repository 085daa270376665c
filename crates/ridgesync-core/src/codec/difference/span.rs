//! The time that a step spans, and how the fleet's activity is distributed over it.

use crate::codec::entropy::counts::{DenseCounts, find_last_index};
use crate::codec::entropy::range_coder::Coder;
use crate::{DecodeError, Stamp};

/// The span has at most this many equal bins, and at least half as many.
const MAX_BIN_COUNT: u64 = 64;
const MAX_LENGTH_S: u64 = MAX_BIN_COUNT << 16;
/// The histogram stops learning before its seconds have more than this many parts of the coder's interval.
const MAX_PART_COUNT: u64 = 1 << 26;

/// The first and the last second of a step, or of a part of it.
#[derive(Clone, Copy, Default)]
pub struct Span {
    pub first_s: u64,
    pub last_s: u64,
}

impl Span {
    /// The span of `stamps`, without outliers such as those of a wrong clock.
    pub fn from_stamps(mut stamps: Vec<Stamp>) -> Self {
        let Some(last) = stamps.len().checked_sub(1) else { return Self::default() };
        let [min, low, high, max] =
            [0, last / 16, last - last / 16, last].map(|rank| stamps.select_nth_unstable(rank).1.seconds());
        Self { first_s: min.max(low.saturating_sub(high - low)), last_s: max.min(high + (high - low)) }
    }

    /// Whether `stamp` is within the span.
    #[inline]
    pub fn contains(self, stamp: Stamp) -> bool {
        (self.first_s..=self.last_s).contains(&stamp.seconds())
    }

    /// The seconds that are also in `other`.
    pub fn intersection(self, other: Self) -> Self {
        Self { first_s: self.first_s.max(other.first_s), last_s: self.last_s.min(other.last_s) }
    }

    /// Codes `seconds` as any second of the span. Fails if it has none.
    #[inline]
    pub fn code_uniform<C: Coder>(self, coder: &mut C, seconds: u64) -> Result<u64, DecodeError> {
        let length_s = (self.last_s + 1).saturating_sub(self.first_s) as usize;
        Ok(self.first_s + coder.code_index(seconds.wrapping_sub(self.first_s) as usize, length_s)? as u64)
    }
}

/// A histogram of the seconds of a span.
#[derive(Default)]
pub struct SpanHistogram {
    pub span: Span,
    /// The base-2 logarithm of the seconds in a bin.
    pub bin_bits: u32,
    counts: DenseCounts,
}

impl SpanHistogram {
    /// Codes the last [`MAX_LENGTH_S`] of `span`, and starts its histogram.
    pub fn code_span<C: Coder>(coder: &mut C, span: Span) -> Self {
        let last_s = coder.code_raw_bits(span.last_s, 64 - Stamp::COUNTER_BITS);
        let length_s = (span.last_s - span.first_s).min(MAX_LENGTH_S - 1);
        let length_s = coder.code_raw_bits(length_s, MAX_LENGTH_S.ilog2()).min(last_s);
        let mut counts = DenseCounts::default();
        (0..MAX_BIN_COUNT as u32).for_each(|bin| counts.add(bin, 2));
        let bin_bits = (length_s / MAX_BIN_COUNT + 1).next_power_of_two().ilog2();
        Self { span: Span { first_s: last_s - length_s, last_s }, bin_bits, counts }
    }

    /// Codes `seconds`, which is in `bounds`, a part of the span that is not empty.
    #[inline]
    pub fn code<C: Coder>(&mut self, coder: &mut C, seconds: u64, bounds: Span) -> u64 {
        let (sums, bin_bits, origin_s) = (self.counts.sums(), self.bin_bits, self.span.first_s);
        // The first part of a second, and its number of parts.
        let find_parts = |seconds: u64| {
            let offset_s = (seconds - origin_s) as u32;
            let bin = (offset_s >> bin_bits) as usize;
            let count = sums[bin + 1] - sums[bin];
            ((sums[bin] << bin_bits) + count * (offset_s & ((1 << bin_bits) - 1)), count)
        };
        let ((first_part, _), (last_part, last_count)) =
            (find_parts(bounds.first_s), find_parts(bounds.last_s));
        let part = first_part + coder.divide_interval(last_part + last_count - first_part);
        let seconds = if C::IS_ENCODER {
            seconds
        } else {
            let bin = find_last_index(0..MAX_BIN_COUNT as usize, |bin| sums[bin] <= part >> bin_bits);
            let offset_s = (part - (sums[bin] << bin_bits)) / (sums[bin + 1] - sums[bin]);
            origin_s + ((bin as u64) << bin_bits) + u64::from(offset_s)
        };
        let (start, count) = find_parts(seconds);
        coder.select_parts(start - first_part, count);
        if u64::from(self.counts.total()) << bin_bits < MAX_PART_COUNT {
            self.counts.add(((seconds - origin_s) >> bin_bits) as u32, 1);
        }
        seconds
    }
}
