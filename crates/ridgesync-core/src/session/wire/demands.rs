//! The messages about the boards that tablets need from relays.

use serde::{Deserialize, Serialize};

use super::SetRef;
use crate::{BoardSet, DeviceId};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(in crate::session) enum DemandMessage {
    /// See [`crate::state::DeviceDemand`]. The sender's own has `distance` 0.
    Demand {
        device: DeviceId,
        boards: SetRef<BoardSet>,
        position: u64,
        distance: u8,
        unmet_days: u8,
        age_s: u64,
    },
    /// Asks an archive for the other boards of the devices that store some of these.
    CompletionRequest {
        boards: SetRef<BoardSet>,
        is_gateway: bool,
    },
    Completion {
        boards: SetRef<BoardSet>,
    },
    /// Whether the sender finds the fleet large, and whether it takes no archived entries outside its demands. Both are false
    /// at first.
    FleetSize {
        is_large: bool,
        declines_history: bool,
    },
}

impl DemandMessage {
    pub fn get_boards_mut(&mut self) -> Option<&mut SetRef<BoardSet>> {
        match self {
            Self::Demand { boards, .. }
            | Self::CompletionRequest { boards, .. }
            | Self::Completion { boards } => Some(boards),
            Self::FleetSize { .. } => None,
        }
    }
}
