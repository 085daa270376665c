//! The write times of an entry whose stamp was ahead of its author's wall clock.

use crate::Stamp;
use crate::codec::entropy::numbers::{BitModel, SignedModel};
use crate::codec::entropy::range_coder::Coder;
use crate::codec::models::stamps::{AgeModel, StoredStampModel, Timeline};
use crate::items::WriteTime;

/// The wall time of each entry, and the stamp of each of its operations.
#[derive(Default)]
pub struct WriteTimeModel {
    /// By whether the previous entry had one.
    has_wall_time: [BitModel; 2],
    /// The wall time of the current entry.
    wall_s: Option<u64>,
    last_wall_s: Option<u64>,
    intervals: SignedModel,
    /// By whether the item is a task from another board.
    stamps: [StoredStampModel; 2],
    ages: AgeModel,
}

impl WriteTimeModel {
    /// Starts an entry with `stamp`, whose operations all have `wall_s`.
    #[inline]
    pub fn code_wall_time<C: Coder>(&mut self, coder: &mut C, wall_s: Option<u64>, stamp: Stamp) {
        if !self.has_wall_time[usize::from(self.wall_s.is_some())].code(coder, wall_s.is_some()) {
            self.wall_s = None;
            return;
        }
        let (wall_s, previous_s) = (wall_s.unwrap_or(0), self.last_wall_s.unwrap_or(stamp.seconds()));
        self.wall_s = Some(self.intervals.code_relative(coder, wall_s, previous_s));
        self.last_wall_s = self.wall_s;
    }

    /// Codes `time`, which belongs to an operation of the current entry.
    #[inline]
    pub fn code_time<C: Coder>(
        &mut self,
        coder: &mut C,
        time: Option<WriteTime>,
        entry_stamp: Stamp,
        may_have_moved: impl FnOnce() -> bool,
    ) -> Option<WriteTime> {
        let wall_s = self.wall_s?;
        let wall_stamp = Stamp::from_seconds(wall_s);
        let stamp = self.stamps[usize::from(may_have_moved())].code(
            coder,
            time.map_or(wall_stamp, |time| time.stamp),
            &[wall_stamp, entry_stamp],
            (&mut self.ages, Timeline { latest: entry_stamp, likely_stamps: &[] }),
        );
        Some(WriteTime { wall_s, stamp })
    }
}
