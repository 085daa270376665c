//! Boards that a device has left, but keeps receiving and repairing because the fleet has no archive.
//!
//! A conflict is found only by a holder of the task's old board. Without an archive, the authors may be the last ones.

use super::Replica;
use crate::items::{Birth, parse_slice};
use crate::state::ReplicaSetEvent;
use crate::store::{Store, StoreError};
use crate::{BoardId, BoardSet};

impl<S: Store> Replica<S> {
    /// The active boards in `leave` on which this device has written a task, unless an archive is known.
    pub(super) fn select_boards_to_keep(&self, leave: &BoardSet) -> Result<BoardSet, StoreError> {
        let (state, mut written) = (&self.state, Vec::<BoardId>::new());
        let leave = leave.intersection(state.active());
        if !leave.is_empty() && state.archived().is_empty() {
            self.store.scan_dots(&state.select_own_dots(state.whole()), &mut |entry| {
                let writes_task = |slice| {
                    parse_slice(slice).any(|operation| {
                        !operation.effect.is_addition() && !matches!(operation.birth, Birth::Supply { .. })
                    })
                };
                let slices =
                    entry.slices().filter(|(board, slice)| leave.contains(*board) && writes_task(slice));
                written.extend(slices.map(|(board, _)| board));
            })?;
        }
        Ok(written.into_iter().collect())
    }

    /// Leaves the kept boards once an archive is known, which repairs them instead. Returns whether there were any.
    pub(super) fn leave_kept_boards(&mut self) -> Result<bool, StoreError> {
        if self.state.hidden().is_empty()
            || self.state.archived().is_empty()
            || self.state.role().is_gateway()
        {
            return Ok(false);
        }
        let leave = self.state.hidden().clone();
        self.repair_boards(&leave)?;
        self.record(ReplicaSetEvent::Changed { join: BoardSet::default(), leave }).map(|()| true)
    }
}
