//! Drops relay data without a save point, which a full disk may have no space for.
//!
//! Replaying the journal needs only the slices on the boards that were active since the last save point. Without the
//! other entries it finds no fewer dependencies, and no more forwarded entries.

use super::Replica;
use super::log::sum_foreign_bytes;
use super::tasks::cached_values::remove_cached_values;
use super::tasks::gateway::{drop_gateway_boards, measure_cached_boards};
use crate::state::{FallbackEvent, LogEvent, RelayEvent, SnapshotEvent};
use crate::store::staged_delta::StagedDelta;
use crate::store::{Store, StoreError};
use crate::types::board_set::{BoardFilter, Scope};
use crate::{BoardSet, DotSet};

/// One call of [`Replica::drop_entries`] rewrites the blocks of about this many bytes of the log.
const BATCH_BYTES: u64 = 1 << 20;

impl<S: Store> Replica<S> {
    /// The relay entries that [`Replica::drop_entries`] can remove, in batches of which each needs little space.
    pub fn list_droppable_entries(&mut self) -> Result<Vec<DotSet>, StoreError> {
        self.run_staged(|staging, _| {
            let state = &staging.state;
            if state.role().is_archive() {
                return Ok(Vec::new());
            }
            let archived = state.budget().select_foreign_dots(&state.find_evictable());
            let needed = BoardFilter::new(&state.active().union(state.persistence().left_boards()));
            let (mut batches, mut batch, mut scanned_bytes) = (Vec::new(), Vec::new(), 0);
            staging.store.scan_dots(
                &archived.union(&state.find_optional_dots(&staging.store)?),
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
        self.run_staged(|staging, _| {
            let (state, byte_count) = (&staging.state, sum_foreign_bytes(staging, dots)?);
            let covered =
                dots.intersection(state.visible()).intersection(&state.find_covered(state.active()));
            staging.store.remove_dots(dots)?;
            staging.invalidations.mark_frontier();
            staging.state.adjust_foreign_bytes(0, byte_count);
            staging.record(LogEvent::Dropped(dots.clone()))?;
            if covered.is_empty() || staging.state.active().is_empty() {
                return Ok(());
            }
            staging.record(LogEvent::Covered(Scope::Only(staging.state.active().clone()), covered))
        })
    }

    /// Stages the removal of the peers' baselines and interrupted frames and deltas.
    pub fn drop_cached_values(&mut self) -> Result<(), StoreError> {
        self.run_staged(|staging, _| {
            StagedDelta::remove_all(&mut staging.store)?;
            remove_cached_values(staging, ..)
        })
    }

    /// Stages the removal of the boards, the snapshots and the bundles that only other devices need.
    pub fn drop_cached_boards(&mut self) -> Result<(), StoreError> {
        self.run_staged(|staging, _| {
            let mut requesters = Vec::from_iter(staging.state.relay().fallback().flows().keys().copied());
            requesters.retain(|requester| *requester != staging.state.device());
            for requester in requesters {
                staging.record(RelayEvent::Fallback(FallbackEvent::FlowTrimmed(requester, 0)))?;
            }
            drop_gateway_boards(staging)?;
            let staged = staging.state.budget().collect_cached_boards();
            staging.record(SnapshotEvent::Dropped { staged, retained: BoardSet::default() })?;
            staging.invalidations.mark_cached_boards();
            measure_cached_boards(staging);
            Ok(())
        })
    }

    /// Whether any data counts against the relay budget or is a bundle of this source, so that [`Replica::release_space`] may
    /// free some.
    pub fn has_relay_data(&self) -> bool {
        let state = &self.staging.state;
        state.budget().count_relay_bytes() + state.relay().fallback().count_flow_bytes(state.device(), true)
            > 0
    }
}
