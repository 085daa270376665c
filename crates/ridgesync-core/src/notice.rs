//! Orders of the fleet's operator. They travel outside the causal order, first in every meeting.

use serde::{Deserialize, Serialize};

use crate::store::StoreReader;
use crate::{DeviceId, DotRange, DotSet, ReplicaError, View};

/// An order that the fleet authority signs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Notice {
    /// No device accepts a session with `device` any more. Its earlier transactions stay.
    Revocation {
        /// The lost device.
        device: DeviceId,
    },
    /// Every device counts the entries of `range` as empty, and reissues those that it holds whole.
    WriteOff {
        /// The destroyed entries, at most [`Notice::MAX_WRITE_OFF_COUNT`].
        range: DotRange,
    },
}

impl Notice {
    /// The most entries in one write-off.
    pub const MAX_WRITE_OFF_COUNT: u32 = 1_000_000;

    /// The bytes that the signature covers.
    pub fn to_bytes(&self) -> Vec<u8> {
        postcard::to_extend(self, b"ridgesync notice 1\0".to_vec()).expect("a notice is serializable")
    }

    /// Whether the notice is within its limits.
    pub fn is_valid(&self) -> bool {
        match self {
            Self::Revocation { .. } => true,
            Self::WriteOff { range } => {
                range.is_valid() && range.last - range.first < Self::MAX_WRITE_OFF_COUNT
            }
        }
    }
}

/// A [`Notice`] and its signature. The host verifies it; the core only stores and forwards it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedNotice {
    /// The order.
    pub notice: Notice,
    /// The fleet authority's signature of [`Notice::to_bytes`].
    pub signature: Vec<u8>,
}

impl View {
    /// Refuses a write-off of `range` unless this device knows that those entries exist, and lacks them all. A
    /// write-off cannot be withdrawn, and makes the tablets that show the entries take snapshots.
    pub fn check_write_off(&self, store: &dyn StoreReader, range: DotRange) -> Result<(), ReplicaError> {
        let (state, first, last) = (&self.0, range.first_dot(), range.last_dot());
        let unfounded = DotSet::from_iter([range]).difference(&self.find_missing(store)?);
        let problem = match unfounded.iter().next() {
            _ if state.notices.contains_key(&Notice::WriteOff { range }) => return Ok(()),
            // In a fleet without an archive, the devices that wait are the only ones that can tell.
            _ if !(state.is_archive || (unfounded.is_empty() && state.archived.is_empty())) => {
                "this device is not an archive".to_owned()
            }
            Some(dot) if state.whole.contains(dot) || state.visible.contains(dot) => {
                format!("this archive has {dot}")
            }
            Some(dot) => format!("this archive has no evidence that {dot} exists"),
            None => return Ok(()),
        };
        Err(ReplicaError::InvalidRequest(format!("cannot write off {first} to {last}: {problem}")))
    }
}
