//! A distribution over seconds: a histogram whose bins widen with their distance from an origin.

use crate::codec::entropy::counts::{DenseCounts, UNIT, find_last_index};
use crate::codec::entropy::range_coder::Coder;

/// Each side of the origin has this many bins, which span [`MAX_DISTANCE_S`].
const HALF_BIN_COUNT: usize = 320;
const MAX_DISTANCE_S: i64 = 1 << 31;

/// The seconds from `first` to `last`, relative to the origin. It is empty if `first` exceeds `last`.
#[derive(Clone, Copy)]
pub struct Interval {
    pub first: i64,
    pub last: i64,
}

impl Interval {
    /// The seconds that a [`TimeHistogram`] covers.
    pub const DOMAIN: Self = Self { first: -MAX_DISTANCE_S, last: MAX_DISTANCE_S - 1 };

    /// The number of seconds.
    #[inline]
    pub fn length(self) -> u64 {
        (self.last + 1 - self.first).max(0) as u64
    }

    /// Whether it has the second `offset`.
    #[inline]
    pub fn contains(self, offset: i64) -> bool {
        (self.first..=self.last).contains(&offset)
    }

    /// The seconds that are also in `other`.
    #[inline]
    pub fn intersection(self, other: Self) -> Self {
        Self { first: self.first.max(other.first), last: self.last.min(other.last) }
    }

    /// Codes `offset` as any second of the interval, which must have 1 to `u32::MAX` of them.
    #[inline]
    pub fn code_uniform<C: Coder>(self, coder: &mut C, offset: i64) -> i64 {
        self.first + i64::from(coder.code_uniform((offset - self.first) as u32, self.length() as u32))
    }
}

/// How often each bin has occurred.
#[derive(Default)]
pub struct TimeHistogram(DenseCounts);

impl TimeHistogram {
    /// Codes `offset`, which is in `bounds`, a part of [`Interval::DOMAIN`] that is not empty.
    #[inline]
    pub fn code<C: Coder>(&mut self, coder: &mut C, offset: i64, bounds: Interval) -> i64 {
        self.0.extend_to(2 * HALF_BIN_COUNT as u32);
        let (sums, first_bin, last_bin) = (self.0.sums(), find_bin(bounds.first), find_bin(bounds.last));
        let mut bin = first_bin;
        if first_bin < last_bin {
            let sum_below = |bin: usize| (sums[bin] + bin as u32) << 4;
            // The first and the last bin count in proportion to their seconds within `bounds`.
            let count_parts = |bin: usize| {
                let (count, interval) =
                    (u64::from(sum_below(bin + 1) - sum_below(bin)), get_bin_interval(bin));
                ((count * interval.intersection(bounds).length()) >> interval.length().ilog2()).max(1) as u32
            };
            let start = sum_below(first_bin + 1) - count_parts(first_bin);
            let end = sum_below(last_bin) + count_parts(last_bin);
            let part = start + coder.divide_interval(end - start);
            bin = match C::IS_ENCODER {
                true => find_bin(offset),
                false => find_last_index(first_bin..last_bin + 1, |bin| sum_below(bin) <= part),
            };
            let (bin_start, bin_end) = (sum_below(bin).max(start), sum_below(bin + 1).min(end));
            coder.select_parts(bin_start - start, bin_end - bin_start);
            self.0.add(bin as u32, UNIT);
        }
        get_bin_interval(bin).intersection(bounds).code_uniform(coder, offset)
    }
}

/// Bins are 256 s wide up to 8,192 s from the origin. Each further doubling of the distance has 16.
#[inline]
fn find_bin(offset: i64) -> usize {
    let distance = (offset ^ (offset >> 63)) as u32;
    let shift = (distance | 1 << 12).ilog2() - 4;
    let index = ((shift - 8) * 16 + (distance >> shift)) as usize;
    if offset < 0 { HALF_BIN_COUNT - 1 - index } else { HALF_BIN_COUNT + index }
}

#[inline]
fn get_bin_interval(bin: usize) -> Interval {
    let index = if bin < HALF_BIN_COUNT { HALF_BIN_COUNT - 1 - bin } else { bin - HALF_BIN_COUNT } as i64;
    let shift = (index / 16).max(1) + 7;
    let first = (index - (shift - 8) * 16) << shift;
    let last = first + (1 << shift) - 1;
    if bin < HALF_BIN_COUNT { Interval { first: !last, last: !first } } else { Interval { first, last } }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_bins_partition_the_domain() {
        let mut expected_first = Interval::DOMAIN.first;
        for bin in 0..2 * HALF_BIN_COUNT {
            let Interval { first, last } = get_bin_interval(bin);
            assert_eq!((first, find_bin(first), find_bin(last)), (expected_first, bin, bin));
            expected_first = last + 1;
        }
        assert_eq!(expected_first, Interval::DOMAIN.last + 1);
    }
}
