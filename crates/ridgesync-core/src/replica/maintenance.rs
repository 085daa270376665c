//! The calls by which a host runs the replica's tasks.

use super::Replica;
use super::tasks::cached_values::remove_cached_values;
use super::tasks::eviction::forget_relay_data;
use super::tasks::retention::{expire_history, trim_to_active_boards};
use crate::Time;
use crate::items::SlotEviction;
use crate::state::DiskSpace;
use crate::store::{Store, StoreError};

impl<S: Store> Replica<S> {
    /// Does one bounded unit of applying, activating or repairing. Returns whether there may be more.
    pub fn advance(&mut self, now: Time) -> Result<bool, StoreError> {
        self.staging.wall_s = now.wall_s;
        self.run_staged(|staging, tasks| tasks.advance(staging, now))
    }

    /// Whether [`Replica::advance`] has applied and repaired a part of a long upload since the last flush. Unless the host flushes
    /// then, the next local commit waits for the writing of all parts.
    pub fn is_flush_due(&self) -> bool {
        self.tasks.is_flush_due
    }

    /// The monotonic time after `now` at which an open response times out, and [`Replica::advance`] may have work again.
    pub fn find_download_deadline_ms(&self, now: Time) -> Option<u64> {
        self.staging.downloads.find_deadline_ms(now)
    }

    /// Stages the periodic work: expiry, eviction, delayed repairs and save points.
    pub fn maintain(&mut self, now: Time) -> Result<(), StoreError> {
        self.run_staged(|staging, tasks| tasks.maintain(staging, now))
    }

    /// Treats all archived history as past retention.
    pub fn compact(&mut self, now: Time) -> Result<(), StoreError> {
        self.run_staged(|staging, tasks| {
            tasks.expire_all_slots(staging, now)?;
            expire_history(staging, staging.state.find_evictable())
        })
    }

    /// Drops a tablet's cached values and all relay data that custody allows, to make room on a full disk.
    pub fn release_space(&mut self) -> Result<(), StoreError> {
        self.run_staged(|staging, _| {
            if staging.state.role().is_archive() {
                return Ok(());
            }
            remove_cached_values(staging, ..)?;
            trim_to_active_boards(staging, &staging.state.find_evictable())?;
            forget_relay_data(staging, &staging.state.find_optional_dots(&staging.store)?)
        })
    }

    /// Runs one step of `eviction`, and returns whether it has evicted any slot. Their memory is freed once the views from
    /// before the next flush are dropped.
    pub fn evict_slots(&mut self, eviction: &mut SlotEviction) -> bool {
        self.staging.state.evict_slots(eviction)
    }

    /// Limits history to the room on the disk. A host with a disk calls it before each [`Replica::maintain`].
    pub fn set_disk_space(&mut self, space: DiskSpace) {
        self.staging.state.set_disk_space(space);
    }
}
