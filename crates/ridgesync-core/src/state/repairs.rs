//! When this device repairs each due slot. `replica::repair` chooses the times.

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::{State, StateImage};
use crate::BoardId;

/// Invariant: a due slot keeps its deadline across restarts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct RepairSchedule {
    /// The wall time for each board and item id.
    deadlines: OrdMap<(BoardId, String), u64>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum RepairEvent {
    /// A deadline of `None` removes the slot.
    Scheduled(Vec<((BoardId, String), Option<u64>)>),
}

impl RepairEvent {
    pub(super) fn apply(self, state: &mut State) {
        let Self::Scheduled(deadlines) = self;
        for (slot, deadline) in deadlines {
            match deadline {
                Some(deadline) => state.repairs.deadlines.insert(slot, deadline),
                None => state.repairs.deadlines.remove(&slot),
            };
        }
    }
}

impl RepairSchedule {
    getters! { deadlines: &OrdMap<(BoardId, String), u64>, }

    pub(super) fn from_image(image: &StateImage) -> Self {
        Self { deadlines: image.repair_deadlines.clone() }
    }
}
