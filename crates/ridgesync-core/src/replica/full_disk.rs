//! Drops relay data without a save point, which a full disk may have no space for.
//!
//! Replaying the journal needs only the slices on the boards that were active since the last save point. Without the
//! other entries it finds no fewer dependencies, and no more forwarded entries.

use super::{Frontier, Replica};
use crate::state::{LogEvent, SnapshotEvent};
use crate::store::{Store, StoreError};
use crate::types::board_set::{BoardFilter, Scope};
use crate::{BoardSet, DotSet};

/// One call of [`Replica::drop_entries`] rewrites the blocks of about this many bytes of the log.
const BATCH_BYTES: u64 = 1 << 20;

impl<S: Store> Replica<S> {
    /// The relay entries that [`Replica::drop_entries`] can remove, in batches of which each needs little space.
    pub fn list_droppable_entries(&mut self) -> Result<Vec<DotSet>, StoreError> {
        self.run_staged(|replica| {
            let state = &replica.state;
            if state.role().is_archive() {
                return Ok(Vec::new());
            }
            let archived = state.budget().select_foreign_dots(&state.find_evictable());
            let needed = BoardFilter::new(&state.active().union(state.persistence().left_boards()));
            let (mut batches, mut batch, mut scanned_bytes) = (Vec::new(), Vec::new(), 0);
            replica.store.scan_dots(
                &archived.union(&state.find_optional_dots(&replica.store)?),
                &mut |entry| {
                    if state.budget().count_foreign_bytes(entry) > 0 && !needed.is_touched_by(entry) {
                        batch.push(entry.dot);
                    }
                    scanned_bytes += entry.count_stored_bytes();
                    if scanned_bytes >= BATCH_BYTES {
                        batches.push(DotSet::from_iter(batch.drain(..)));
                        scanned_bytes = 0;
                    }
                },
            )?;
            batches.push(DotSet::from_iter(batch));
            batches.retain(|dots| !dots.is_empty());
            Ok(batches)
        })
    }

    /// Stages the removal of `dots`, a batch of [`Replica::list_droppable_entries`].
    pub fn drop_entries(&mut self, dots: &DotSet) -> Result<(), StoreError> {
        self.run_staged(|replica| {
            let (state, byte_count) = (&replica.state, replica.sum_foreign_bytes(dots)?);
            let covered =
                dots.intersection(state.visible()).intersection(&state.find_covered(state.active()));
            replica.store.remove_dots(dots)?;
            replica.frontier = Frontier::default();
            replica.state.adjust_foreign_bytes(0, byte_count);
            replica.record(LogEvent::Dropped(dots.clone()))?;
            if covered.is_empty() || replica.state.active().is_empty() {
                return Ok(());
            }
            replica.record(LogEvent::Covered(Scope::Only(replica.state.active().clone()), covered))
        })
    }

    /// Stages the removal of the peers' baselines and interrupted frames.
    pub fn drop_cached_values(&mut self) -> Result<(), StoreError> {
        self.run_staged(|replica| replica.remove_cached_values(..))
    }

    /// Stages the removal of the boards and the snapshots that only other devices need.
    pub fn drop_cached_boards(&mut self) -> Result<(), StoreError> {
        self.run_staged(|replica| {
            replica.drop_gateway_boards()?;
            let staged = replica.state.budget().collect_cached_boards();
            replica.record(SnapshotEvent::Dropped { staged, retained: BoardSet::default() })?;
            replica.measured_update_count = None;
            replica.measure_cached_boards();
            Ok(())
        })
    }

    /// Whether any data counts against the relay budget, so that [`Replica::release_space`] may free some.
    pub fn has_relay_data(&self) -> bool {
        self.state.budget().count_relay_bytes() > 0
    }
}
