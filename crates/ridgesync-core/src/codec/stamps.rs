//! Stamps of entries, and stamps stored with items.

use super::numbers::{BitModel, NumberModel, SignedModel, get_half_octave};
use super::range_coder::Coder;
use crate::Stamp;

const PACE_CLASS_COUNT: usize = 28;

/// The stamps of consecutive entries.
#[derive(Default)]
pub struct EntryStampModel {
    previous: Stamp,
    /// A moving average of the seconds between entries, times 256.
    pace: u32,
    is_earlier: [BitModel; 2],
    rewinds: SignedModel,
    /// The stamp of the last entry that went back in time.
    last_rewind: Stamp,
    intervals: [NumberModel; PACE_CLASS_COUNT],
    counters: [NumberModel; 3],
}

impl EntryStampModel {
    /// Codes the next stamp. Entries in stamp order never go back in time; entries that are grouped by writer
    /// do so when the writer changes.
    #[inline]
    pub fn code<C: Coder>(&mut self, coder: &mut C, stamp: Stamp, is_same_writer: bool) -> Stamp {
        let previous = self.previous;
        let is_jump = stamp.seconds() < previous.seconds();
        let seconds = if previous.0 == 0 || self.is_earlier[usize::from(is_same_writer)].code(coder, is_jump)
        {
            let seconds = self.rewinds.code_relative(coder, stamp.seconds(), self.last_rewind.seconds());
            self.last_rewind = Stamp::from_seconds(seconds);
            seconds
        } else {
            let model = &mut self.intervals[get_half_octave(self.pace >> 7, PACE_CLASS_COUNT - 1)];
            let interval = model.code(coder, stamp.seconds().wrapping_sub(previous.seconds()));
            self.pace = self.pace - self.pace / 32 + interval.min(1 << 16) as u32 * (256 / 32);
            previous.seconds().wrapping_add(interval)
        };
        // Within one second the counters ascend, if entries are in stamp order.
        let (context, base) = match seconds == previous.seconds() {
            true => (1 + usize::from(previous.counter() > 0), previous.counter()),
            false => (0, 0),
        };
        let mask = (1 << Stamp::COUNTER_BITS) - 1;
        let offset = self.counters[context].code(coder, u64::from(stamp.counter().wrapping_sub(base)) & mask);
        self.previous = Stamp(seconds << Stamp::COUNTER_BITS | offset.wrapping_add(base.into()) & mask);
        self.previous
    }
}

/// The number of candidates that [`StoredStampModel`] tries.
const MAX_CANDIDATE_COUNT: usize = 4;

/// A stamp that often equals one of a few known ones.
#[derive(Default)]
pub struct StoredStampModel {
    is_candidate: [BitModel; MAX_CANDIDATE_COUNT],
    is_same_second: BitModel,
    seconds: SignedModel,
    counters: [SignedModel; 2],
}

impl StoredStampModel {
    /// Codes `stamp` as one of `candidates`, or relative to `base`.
    #[inline]
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        stamp: Stamp,
        candidates: &[Stamp],
        base: Stamp,
    ) -> Stamp {
        for (index, (model, &candidate)) in self.is_candidate.iter_mut().zip(candidates).enumerate() {
            if !candidates[..index].contains(&candidate) && model.code(coder, stamp == candidate) {
                return candidate;
            }
        }
        self.code_near_either(coder, stamp, candidates.first().copied().unwrap_or(base), base)
    }

    /// Codes `stamp` by its counter if it is in the second of `neighbor`, as in a bulk load, and otherwise
    /// relative to `base`.
    pub fn code_near_either<C: Coder>(
        &mut self,
        coder: &mut C,
        stamp: Stamp,
        neighbor: Stamp,
        base: Stamp,
    ) -> Stamp {
        let is_same_second = self.is_same_second.code(coder, stamp.seconds() == neighbor.seconds());
        let (seconds, base_counter) = match is_same_second {
            true => (neighbor.seconds(), neighbor.counter()),
            false => (self.seconds.code_relative(coder, stamp.seconds(), base.seconds()), 0),
        };
        let model = &mut self.counters[usize::from(is_same_second)];
        let counter = model.code_relative(coder, stamp.counter().into(), base_counter.into());
        Stamp(seconds << Stamp::COUNTER_BITS | counter & ((1 << Stamp::COUNTER_BITS) - 1))
    }
}
