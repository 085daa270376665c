//! Dates relay data by the later of the device's clock and the archives' clock, and counts it as aged only once both
//! have run for the retention period. So neither the correction of a slow clock nor a fast archive ages anything.

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::Retention;
use crate::state::{ArchiveTime, State};

/// Each retention checkpoint is as large as a cut. The history of a removed one is evicted with that of the next.
const MAX_CHECKPOINT_COUNT: usize = 22;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct RetentionClock {
    /// The latest reading of an archive's clock that has arrived. Unlike an [`ArchiveTime`], it is not limited to the wall time.
    pub archive_s: u64,
    /// The wall time of its arrival, or of a later reset of the clock.
    pub received_s: u64,
    /// The latest archive time that such a reset has removed.
    pub removed_news_s: u64,
    /// The wall time of each retention checkpoint that has a later date, by that date.
    pub checkpoint_wall_times_s: OrdMap<u64, u64>,
}

impl Retention {
    pub(super) fn learn_archive_clock(&mut self, time_s: u64, wall_s: u64) {
        let clock = &mut self.clock;
        (clock.archive_s, clock.received_s) = (time_s, wall_s);
        clock.removed_news_s = clock.removed_news_s.min(time_s);
    }

    /// Keeps `news_s` of the latest [`ArchiveTime`], which is about to be removed for being ahead of `wall_s`.
    pub(in crate::state) fn keep_latest_news(&mut self, news_s: u64, wall_s: u64) {
        let clock = &mut self.clock;
        clock.removed_news_s = clock.removed_news_s.max(news_s);
        (clock.archive_s, clock.received_s) = (clock.archive_s.max(news_s), wall_s);
    }
}

impl State {
    /// Whether the reading `time_s` of an archive's clock replaces the stored one. An earlier one does so after `retention_s`, since the
    /// archive's clock may have been corrected.
    pub fn accepts_archive_clock(&self, time_s: u64, wall_s: u64, retention_s: u64) -> bool {
        let RetentionClock { archive_s, received_s, .. } = self.retention.clock;
        let is_outdated =
            ArchiveTime::is_future_time(archive_s, time_s) && wall_s.abs_diff(received_s) >= retention_s;
        !self.role.is_archive()
            && (ArchiveTime::is_future_time(time_s, archive_s.max(wall_s))
                || (is_outdated && archive_s > wall_s))
    }

    /// The time by which refill requests are dated and expire: `wall_s`, or an archive time that this clock has once reached.
    pub fn get_expiry_clock_s(&self, wall_s: u64) -> u64 {
        wall_s.max(self.retention.clock.removed_news_s).max(self.freshness.get_latest_news_s().unwrap_or(0))
    }

    /// The date of a retention checkpoint that is set at `wall_s`.
    pub fn get_checkpoint_date_s(&self, wall_s: u64) -> u64 {
        self.get_expiry_clock_s(wall_s).max(self.retention.clock.archive_s)
    }

    /// The time since the retention checkpoint with `date_s`, by the clock that has advanced less.
    pub fn get_checkpoint_age_s(&self, date_s: u64, wall_s: u64) -> u64 {
        let set_s = self.retention.clock.checkpoint_wall_times_s.get(&date_s).unwrap_or(&date_s);
        self.get_checkpoint_date_s(wall_s).saturating_sub(date_s).min(wall_s.abs_diff(*set_s))
    }

    pub(super) fn set_retention_checkpoint(&mut self, wall_s: u64) {
        let excess_count = (self.retention.checkpoints.len() + 1).saturating_sub(MAX_CHECKPOINT_COUNT);
        self.retention.checkpoints.drain(..excess_count);
        let date_s = self.get_checkpoint_date_s(wall_s);
        let times_s = &mut self.retention.clock.checkpoint_wall_times_s;
        let kept = self
            .retention
            .checkpoints
            .iter()
            .filter_map(|(date_s, _)| Some((*date_s, *times_s.get(date_s)?)));
        *times_s = kept.chain((date_s > wall_s).then_some((date_s, wall_s))).collect();
        let evictable = self.find_evictable();
        self.retention.checkpoints.push((date_s, evictable));
    }
}
