//! Boards that a device has left, but keeps receiving and repairing because the fleet has no archive.
//!
//! A conflict is found only by a holder of the task's old board. Without an archive, the authors may be the last ones.

use super::due_slots::repair_boards;
use super::repair::ImmediateRepair;
use crate::items::{Birth, parse_slice};
use crate::replica::staging::Staging;
use crate::state::ReplicaSetEvent;
use crate::store::{Store, StoreError};
use crate::{BoardId, BoardSet};

/// The active boards in `leave` on which this device has written a task, unless an archive is known.
pub fn select_boards_to_keep(
    staging: &Staging<impl Store>,
    leave: &BoardSet,
) -> Result<BoardSet, StoreError> {
    let (state, mut written) = (&staging.state, Vec::<BoardId>::new());
    let leave = leave.intersection(state.active());
    if !leave.is_empty() && state.archived().is_empty() {
        staging.store.scan_dots(&state.select_own_dots(state.whole()), &mut |entry| {
            let writes_task = |slice| {
                parse_slice(slice).any(|operation| {
                    !operation.effect.is_addition() && !matches!(operation.birth, Birth::Supply { .. })
                })
            };
            let slices = entry.slices().filter(|(board, slice)| leave.contains(*board) && writes_task(slice));
            written.extend(slices.map(|(board, _)| board));
        })?;
    }
    Ok(written.into_iter().collect())
}

/// Leaves the kept boards once an archive is known, which repairs them instead. Returns whether there were any.
pub fn leave_kept_boards(
    staging: &mut Staging<impl Store>,
    repair: &mut ImmediateRepair,
) -> Result<bool, StoreError> {
    if staging.state.hidden().is_empty()
        || staging.state.archived().is_empty()
        || staging.state.role().is_gateway()
    {
        return Ok(false);
    }
    let leave = staging.state.hidden().clone();
    repair_boards(staging, repair, &leave)?;
    staging.record(ReplicaSetEvent::Changed { join: BoardSet::default(), leave }).map(|()| true)
}
