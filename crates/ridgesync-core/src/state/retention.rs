//! The inputs that decide how much history a device keeps: the retention period, and the room on its disk.

use super::State;
use crate::Cut;

/// History leaves this much of a disk free, or one part in [`FREE_DISK_DIVISOR`] if that is less.
const MIN_FREE_DISK_BYTES: u64 = 1 << 30;
const FREE_DISK_DIVISOR: u64 = 10;

/// A host's measurement of its store and file system.
#[derive(Clone, Copy, Debug)]
pub struct DiskSpace {
    /// The bytes of the store's data.
    pub used_bytes: u64,
    /// The bytes by which that data can grow.
    pub available_bytes: u64,
    /// The size of the file system.
    pub total_bytes: u64,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Retention {
    period_s: u64,
    /// The relay bytes at which the disk has only its minimum free, if the host has measured it.
    max_relay_bytes: Option<u64>,
    store_bytes: u64,
}

impl Retention {
    pub fn new(period_s: u64) -> Self {
        Self { period_s, ..Self::default() }
    }

    /// The bytes that history may add to `relay_bytes` on this disk.
    pub(super) fn count_spare_disk_bytes(&self, relay_bytes: u64) -> u64 {
        self.max_relay_bytes.map_or(u64::MAX, |max_bytes| max_bytes.saturating_sub(relay_bytes))
    }
}

impl State {
    pub fn set_disk_space(&mut self, space: DiskSpace) {
        let min_free_bytes = MIN_FREE_DISK_BYTES.min(space.total_bytes / FREE_DISK_DIVISOR);
        let max_bytes = self.count_relay_bytes().saturating_add(space.available_bytes);
        let retention = &mut self.volatile.retention;
        retention.max_relay_bytes = Some(max_bytes.saturating_sub(min_free_bytes));
        retention.store_bytes = space.used_bytes;
    }

    /// Whether the relay budget or the disk has no room for further history.
    pub fn lacks_room_for_history(&self) -> bool {
        !self.is_archive && self.count_spare_relay_bytes() == 0
    }

    /// Whether the store exceeds the relay budget. That bounds the history of the active boards, which is no relay data.
    pub fn has_oversized_store(&self) -> bool {
        !self.is_archive && self.volatile.retention.store_bytes > self.volatile.relay_budget_bytes
    }

    /// The number of retention checkpoints that are older than the retention period at `wall_s`.
    pub fn count_aged_checkpoints(&self, wall_s: u64) -> usize {
        let is_aged = |(date_s, _): &(u64, Cut)| {
            self.get_checkpoint_age_s(*date_s, wall_s) >= self.volatile.retention.period_s
        };
        self.retention_checkpoints.iter().rposition(is_aged).map_or(0, |index| index + 1)
    }

    /// The history that has expired, or is older than the retention period at `wall_s`.
    pub fn find_aged_cut(&self, wall_s: u64) -> Cut {
        let latest = self.retention_checkpoints[..self.count_aged_checkpoints(wall_s)].last();
        latest.map_or(self.expired.clone(), |(_, cut)| cut.join(&self.expired))
    }
}
