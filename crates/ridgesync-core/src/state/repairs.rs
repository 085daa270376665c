//! When this device repairs each due slot. `replica::tasks::due_slots` chooses the times.

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::{State, StateImage};
use crate::BoardId;

/// Invariant: a due slot keeps its deadline across restarts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct RepairSchedule {
    /// The wall time for each board and item id.
    deadlines: OrdMap<(BoardId, String), u64>,
    /// What the next pass of `replica::tasks::lost_moves` reads, if one is due.
    move_check_scope: Option<MoveCheckScope>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum MoveCheckScope {
    UndecidedTasks,
    AllTasks,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum RepairEvent {
    /// A deadline of `None` removes the slot.
    Scheduled(Vec<((BoardId, String), Option<u64>)>),
    MoveCheckScheduled(Option<MoveCheckScope>),
}

impl RepairEvent {
    pub(super) fn apply(self, state: &mut State) {
        match self {
            Self::Scheduled(deadlines) => {
                for (slot, deadline) in deadlines {
                    match deadline {
                        Some(deadline) => state.repairs.deadlines.insert(slot, deadline),
                        None => state.repairs.deadlines.remove(&slot),
                    };
                }
            }
            Self::MoveCheckScheduled(scope) => state.repairs.move_check_scope = scope,
        }
    }
}

impl RepairSchedule {
    getters! { deadlines: &OrdMap<(BoardId, String), u64>, move_check_scope: Option<MoveCheckScope>, }

    pub(super) fn from_image(image: &StateImage) -> Self {
        Self { deadlines: image.repair_deadlines.clone(), move_check_scope: image.move_check_scope }
    }
}
