//! Keeps archived history while there is room (journal/decisions/retention.md).
//!
//! Without room, a tablet first trims whole entries to its neighborhood, then drops what is older than the retention
//! period, and last trims the rest to its active boards.

use super::Replica;
use crate::state::{DiskSpace, LogEvent, RetentionEvent};
use crate::store::{Store, StoreError};
use crate::types::board_set::{BoardFilter, Scope};
use crate::{Cut, DotSet};

/// History is evicted in this many parts per retention period.
const CHECKPOINTS_PER_RETENTION: u64 = 10;

impl<S: Store> Replica<S> {
    /// Limits history to the room on the disk. A host with a disk calls it before each [`Replica::maintain`].
    pub fn set_disk_space(&mut self, space: DiskSpace) {
        self.state.set_disk_space(space);
    }

    pub(super) fn update_retention_checkpoints(&mut self, wall_s: u64) -> Result<(), StoreError> {
        let (date_s, retention_s) = (self.state.get_checkpoint_date_s(wall_s), self.config.retention_s);
        let max_date_s = date_s.saturating_add(retention_s);
        if self.state.retention().checkpoints().iter().any(|(set_s, _)| *set_s > max_date_s) {
            self.record(RetentionEvent::FutureCheckpointsRemoved { max_date_s })?;
        }
        let state = &self.state;
        let is_recent =
            |(set_s, _): &(u64, Cut)| set_s.abs_diff(date_s) < retention_s / CHECKPOINTS_PER_RETENTION;
        if state.retention().checkpoints().last().is_some_and(is_recent)
            || state.find_evictable().is_subset(state.retention().expired())
        {
            return Ok(());
        }
        self.record(RetentionEvent::CheckpointSet { wall_s })
    }

    /// Evicts old history so that new history fits. That since the last but one retention checkpoint stays.
    pub(super) fn make_room_for_history(&mut self, wall_s: u64) -> Result<(), StoreError> {
        if !self.state.budget().lacks_room_for_history() && !self.state.budget().has_oversized_store() {
            return Ok(());
        }
        let mut cuts =
            Vec::from_iter(self.state.retention().checkpoints().iter().map(|(_, cut)| cut.clone()));
        let aged_cuts = cuts[..self.state.count_aged_checkpoints(wall_s)].to_vec();
        cuts.pop();
        // The store's size is known again at the next call, so an oversized store gives up one part per call.
        for cut in &cuts {
            if self.trim_to_neighborhood(cut)? && !self.state.budget().lacks_room_for_history() {
                return Ok(());
            }
        }
        for cut in aged_cuts {
            self.expire_history(cut)?;
            if !self.state.budget().lacks_room_for_history() {
                return Ok(());
            }
        }
        let state = &self.state;
        match cuts.iter().find(|cut| !cut.is_subset(state.retention().relay_floor())) {
            Some(cut)
                if state.budget().lacks_room_for_history() && state.budget().count_relay_bytes() > 0 =>
            {
                self.trim_to_active_boards(cut)
            }
            _ => Ok(()),
        }
    }

    /// Keeps of the other devices' whole entries in `cut` only the slices on the replica set and the neighborhood, if that
    /// frees any relay bytes. Returns whether it does. It reads only those entries, however long the log is.
    pub(super) fn trim_to_neighborhood(&mut self, cut: &Cut) -> Result<bool, StoreError> {
        let state = &self.state;
        let trimmed = state.budget().select_foreign_dots(cut).intersection(state.whole());
        let boards =
            state.relay().neighborhood().collect_all_boards().union(state.active()).union(state.joining());
        let (filter, mut kept, mut freed_bytes) = (BoardFilter::new(&boards), Vec::new(), 0);
        self.store.scan_dots(&trimmed, &mut |entry| {
            let rest = filter.is_touched_by(entry).then(|| entry.trim(|board| filter.contains(board)));
            let kept_bytes =
                rest.as_ref().map_or(0, |rest| state.budget().count_foreign_bytes(rest.as_ref()));
            freed_bytes += state.budget().count_foreign_bytes(entry).saturating_sub(kept_bytes);
            kept.extend(rest);
        })?;
        if freed_bytes == 0 {
            return Ok(false);
        }
        self.remove_entries(&trimmed)?;
        self.store.put_entries(&kept)?;
        self.record(LogEvent::Covered(Scope::Only(boards), trimmed))?;
        self.record(RetentionEvent::TrimmedToNeighborhood(cut.clone()))?;
        self.state.adjust_foreign_bytes(0, freed_bytes);
        // The journal can refer to the removed entries.
        self.write_save_point()?;
        Ok(true)
    }

    pub(super) fn expire_history(&mut self, cut: Cut) -> Result<(), StoreError> {
        self.record(RetentionEvent::Expired(cut))?;
        let state = &self.state;
        if state.role().is_archive() {
            return self.write_save_point();
        }
        let removed = state.budget().select_foreign_dots(state.retention().expired());
        self.state.advance_base_snapshots(&removed, &self.store)?;
        self.remove_entries(&removed)?;
        self.finish_removal()
    }

    /// Keeps of the other devices' entries in `cut` only the slices on the active boards.
    pub(super) fn trim_to_active_boards(&mut self, cut: &Cut) -> Result<(), StoreError> {
        let state = &self.state;
        let removed = state.budget().select_foreign_dots(cut);
        // A gateway's boards count against the budget, and so does their history.
        let covered = if state.role().is_gateway() {
            DotSet::new()
        } else {
            removed.intersection(&state.find_covered(state.active()))
        };
        let (filter, mut kept) = (state.replica_set().active_filter(), Vec::new());
        self.store.scan_dots(&covered, &mut |entry| {
            kept.extend(filter.is_touched_by(entry).then(|| entry.trim(|board| filter.contains(board))));
        })?;
        self.remove_entries(&removed)?;
        self.store.put_entries(&kept)?;
        self.record(LogEvent::Covered(Scope::Only(self.state.active().clone()), covered))?;
        self.record(RetentionEvent::TrimmedToActiveBoards(cut.clone()))?;
        self.finish_removal()
    }
}
