//! Keeps the log within the relay budget, expires cached values, and forgets
//! damaged entries.

use std::ops::RangeBounds;

use super::{Frontier, Replica};
use crate::state::{ArchiveTime, LogEvent, RelayEvent, RemoteEvent, RetentionEvent};
use crate::store::peer_cache::CacheKey;
use crate::store::{Store, StoreError, Table};
use crate::types::board_set::Scope;
use crate::{BoardSet, Delivery, Dot, DotSet, Stamp, Time};

/// A peer's cached values are kept this long after the last meeting.
const CACHE_LIFETIME_S: u64 = 14 * 86_400;

impl<S: Store> Replica<S> {
    /// Stages the periodic work: expiry, eviction, delayed repairs and save points.
    pub fn maintain(&mut self, now: Time) -> Result<(), StoreError> {
        self.run_staged(|replica| {
            let wall_s = now.wall_s;
            replica.maintain_refill_requests(replica.state.get_expiry_clock_s(wall_s))?;
            replica.update_retention_checkpoints(wall_s)?;
            if replica.state.relay().neighborhood().is_expiry_due(wall_s) {
                replica.record(RelayEvent::NeighborhoodExpired { wall_s })?;
            }
            let cutoff_s = wall_s.saturating_sub(CACHE_LIFETIME_S);
            replica.remove_cached_values(replica.cache_cutoff_s..cutoff_s)?;
            replica.cache_cutoff_s = cutoff_s;
            replica.expire_alerts(now)?;
            replica.enforce_relay_budget()?;
            replica.make_room_for_history(wall_s)?;
            replica.limit_backlog(now)?;
            replica.release_transient_state(wall_s)?;
            while replica.repair_slots(now)? {}
            replica.expire_some_slots(now)?;
            if replica.is_save_point_due() { replica.write_save_point() } else { Ok(()) }
        })
    }

    /// Records the archive time of `delivery`, if it changes the dates of history.
    pub(super) fn learn_archive_clock(&mut self, delivery: &Delivery, wall_s: u64) -> Result<(), StoreError> {
        let archive_time = match delivery {
            Delivery::ArchiveTime(archive_time, _) => Some(*archive_time),
            Delivery::TransferStarted(transfer) => transfer.archive_time,
            _ => None,
        };
        match archive_time.filter(|archive_time| {
            self.state.accepts_archive_clock(archive_time.time_s, wall_s, self.config.retention_s)
        }) {
            Some(ArchiveTime { time_s, .. }) => {
                self.record(RetentionEvent::ArchiveClockLearned { time_s, wall_s })
            }
            None => Ok(()),
        }
    }

    /// Treats all archived history as past retention.
    pub fn compact(&mut self, now: Time) -> Result<(), StoreError> {
        self.run_staged(|replica| {
            replica.expire_all_slots(now)?;
            replica.expire_history(replica.state.find_evictable())
        })
    }

    /// Drops a tablet's cached values and all relay data that custody allows, to make room on a full disk.
    pub fn release_space(&mut self) -> Result<(), StoreError> {
        self.run_staged(|replica| {
            if replica.state.role().is_archive() {
                return Ok(());
            }
            replica.remove_cached_values(..)?;
            replica.trim_to_active_boards(&replica.state.find_evictable())?;
            replica.forget_relay_data(&replica.state.find_optional_dots(&replica.store)?)
        })
    }

    /// Frees what only the sessions of the last minutes needed.
    fn release_transient_state(&mut self, wall_s: u64) -> Result<(), StoreError> {
        self.state.expire_applied_transfer(wall_s);
        self.measured_update_count = None;
        if self.state.remote().dots().intersection(self.state.archived()).is_empty() {
            return Ok(());
        }
        self.record(RemoteEvent::ArchivedDotsRemoved)
    }

    /// Evicts the history that exceeds the budget. If entries on their way to an archive need more than the reserve,
    /// lowers the limit of the cached boards and snapshots.
    fn enforce_relay_budget(&mut self) -> Result<(), StoreError> {
        self.free_relay_budget(0)?;
        if self.fits_relay_budget(0) {
            self.recount_undelivered_bytes()
        } else {
            self.measure_undelivered_bytes()
        }
    }

    /// Measures the entries that are on their way to an archive again, while they lower that limit.
    pub(super) fn recount_undelivered_bytes(&mut self) -> Result<(), StoreError> {
        if self.state.relay().undelivered_bytes() > self.state.budget().get_relay_reserve_bytes() {
            self.measure_undelivered_bytes()?;
        }
        Ok(())
    }

    pub(super) fn measure_undelivered_bytes(&mut self) -> Result<(), StoreError> {
        let dots = self
            .state
            .budget()
            .collect_unarchived_relay_dots()
            .union(&self.state.budget().collect_carried_refill_dots());
        self.state.record_undelivered_bytes(self.sum_foreign_bytes(&dots)?);
        Ok(())
    }

    /// A join or a leave changes which of the stored entries are relay data.
    fn recount_foreign_bytes(&mut self) -> Result<(), StoreError> {
        let state = &self.state;
        let has_foreign_dots = || {
            let stored = state.log().collect_stored_dots();
            stored != state.select_own_dots(&stored)
        };
        if state.role().is_archive() || state.relay().has_counted_foreign_bytes() || !has_foreign_dots() {
            return Ok(());
        }
        self.finish_removal()
    }

    fn fits_relay_budget(&self, needed_bytes: u64) -> bool {
        self.state.budget().count_relay_bytes().saturating_add(needed_bytes) <= self.config.relay_budget_bytes
    }

    /// Removes those of the whole entries `dots` that are not visible and touch no board of the replica set.
    pub(super) fn forget_relay_data(&mut self, dots: &DotSet) -> Result<(), StoreError> {
        self.forget_entries(&self.find_foreign_entries(&dots.difference(self.state.visible()))?)
    }

    /// Those of the stored entries `dots` that add to `foreign_bytes`.
    fn find_foreign_entries(&self, dots: &DotSet) -> Result<DotSet, StoreError> {
        let mut foreign = Vec::new();
        self.store.scan_dots(dots, &mut |entry| {
            foreign.extend((self.state.budget().count_foreign_bytes(entry) > 0).then_some(entry.dot));
        })?;
        Ok(foreign.into_iter().collect())
    }

    /// Evicts archived relay data until `needed_bytes` more fit in the budget: oldest first, and the neighborhood's last.
    pub(super) fn free_relay_budget(&mut self, needed_bytes: u64) -> Result<(), StoreError> {
        self.recount_foreign_bytes()?;
        if self.fits_relay_budget(needed_bytes) {
            return Ok(());
        }
        let cuts = self.state.budget().list_eviction_cuts(self.state.find_evictable());
        for cut in &cuts {
            if !self.fits_relay_budget(needed_bytes) {
                self.trim_to_neighborhood(cut)?;
            }
        }
        for cut in cuts {
            if self.fits_relay_budget(needed_bytes) {
                break;
            }
            if self.state.retention().has_history_within(&cut) && self.state.budget().count_relay_bytes() > 0
            {
                self.trim_to_active_boards(&cut)?;
            }
        }
        // A device that is behind on its own boards also has other boards' history above its visible cut.
        for cut in self.state.budget().list_eviction_cuts(self.state.archived().clone()) {
            if self.fits_relay_budget(needed_bytes) {
                break;
            }
            self.evict_foreign_entries(
                &self.state.budget().select_foreign_dots(&cut.difference(self.state.visible())),
            )?;
        }
        Ok(())
    }

    /// Evicts the latest entries that are carried for a refill, until `needed_bytes` more fit in the budget. Their
    /// holders keep them, and the device that asked for them may never return. Half of the budget stays theirs, since
    /// the new entries may be waiting for them.
    pub(super) fn evict_refill_entries(&mut self, needed_bytes: u64) -> Result<(), StoreError> {
        let (state, budget_bytes) = (&self.state, self.config.relay_budget_bytes);
        if needed_bytes == 0 || self.fits_relay_budget(needed_bytes) {
            return Ok(());
        }
        let mut headers = Vec::new();
        self.store.scan_dots(
            &state.budget().collect_carried_refill_dots().intersection(state.archived()),
            &mut |entry| {
                headers.push((entry.stamp, entry.dot, state.budget().count_foreign_bytes(entry)));
            },
        )?;
        headers.sort_unstable();
        let mut excess_bytes = state.budget().count_relay_bytes().saturating_add(needed_bytes) - budget_bytes;
        let mut kept_bytes: u64 = headers.iter().map(|(_, _, byte_count)| byte_count).sum();
        let is_excess = |(_, _, byte_count): &(Stamp, Dot, u64)| {
            let remaining_bytes = excess_bytes.saturating_sub(*byte_count);
            kept_bytes -= byte_count;
            std::mem::replace(&mut excess_bytes, remaining_bytes) > 0 && kept_bytes >= budget_bytes / 2
        };
        self.evict_foreign_entries(
            &headers.into_iter().rev().take_while(is_excess).map(|(_, dot, _)| dot).collect(),
        )
    }

    /// Removes those of the archived entries `dots` that count against the relay budget. On a tablet they have no slice
    /// on the replica set, whose coverage therefore stays.
    fn evict_foreign_entries(&mut self, dots: &DotSet) -> Result<(), StoreError> {
        let (state, removed) = (&self.state, self.find_foreign_entries(dots)?);
        if removed.is_empty() {
            return Ok(());
        }
        let own_boards = if state.role().is_gateway() {
            BoardSet::default()
        } else {
            state.active().union(state.joining())
        };
        let classes = state.log().partition(&own_boards);
        self.remove_entries(&removed)?;
        for (boards, covered) in classes {
            self.record(LogEvent::Covered(Scope::Only(boards), covered.intersection(&removed)))?;
        }
        self.finish_removal()
    }

    pub(super) fn forget_damaged_entries(&mut self) -> Result<(), StoreError> {
        let damaged: DotSet = std::mem::take(&mut self.damaged).into_iter().collect();
        // Peers are asked for them again, like for any other relay data above the floor.
        self.forget_entries(&damaged)
    }

    /// Removes `dots` from the log and from `whole` and `coverage`.
    pub(super) fn forget_entries(&mut self, dots: &DotSet) -> Result<(), StoreError> {
        if dots.is_empty() {
            return Ok(());
        }
        self.remove_entries(dots)?;
        self.finish_removal()
    }

    pub(super) fn sum_foreign_bytes(&self, dots: &DotSet) -> Result<u64, StoreError> {
        let mut byte_count = 0;
        self.store
            .scan_dots(dots, &mut |entry| byte_count += self.state.budget().count_foreign_bytes(entry))?;
        Ok(byte_count)
    }

    /// Removes the cached values of each peer whose last meeting is within `times_s`.
    pub(super) fn remove_cached_values(&mut self, times_s: impl RangeBounds<u64>) -> Result<(), StoreError> {
        let meetings =
            self.state.freshness().meetings().iter().filter(|(_, (met_s, _))| times_s.contains(met_s));
        let mut keys = meetings.flat_map(|(peer, _)| CacheKey::list_peer_keys(*peer));
        keys.try_for_each(|key| self.store.put_value(Table::Baselines, &key.to_bytes(), None))
    }

    pub(super) fn remove_entries(&mut self, dots: &DotSet) -> Result<(), StoreError> {
        self.store.remove_dots(dots)?;
        self.frontier = Frontier::default();
        self.record(LogEvent::Removed(dots.clone()))
    }

    /// Recounts the foreign bytes, and writes a save point, since the journal can refer to removed entries.
    pub(super) fn finish_removal(&mut self) -> Result<(), StoreError> {
        while !self.state.role().is_archive() {
            let state = &self.state;
            let custody = state.visible().difference(state.archived());
            let others = state.log().collect_stored_dots().difference(&custody);
            match self
                .sum_foreign_bytes(&custody)
                .and_then(|bytes| Ok((bytes, self.sum_foreign_bytes(&others)?)))
            {
                Ok((custody_bytes, relay_bytes)) => {
                    self.record(RelayEvent::ForeignBytesCounted { custody_bytes, relay_bytes })?;
                    break;
                }
                Err(StoreError::DamagedEntries(range)) => {
                    self.remove_entries(&[range].into_iter().collect())?
                }
                Err(error) => return Err(error),
            }
        }
        self.write_save_point()
    }
}
