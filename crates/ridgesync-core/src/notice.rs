//! Orders of the fleet's operator. They travel outside the causal order, first in every meeting.

use serde::{Deserialize, Serialize};

use crate::store::StoreReader;
use crate::{DeviceId, Dot, DotRange, ReplicaError, View};

/// An order that the fleet authority signs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Notice {
    /// No device accepts a session with `device` any more. Its earlier transactions stay.
    Revocation {
        /// The lost device.
        device: DeviceId,
    },
    /// Archives count the entries of `range` that they lack as empty, and tablets take new snapshots.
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
    /// Refuses a write-off of `range` unless this archive is waiting for exactly such entries. A write-off
    /// cannot be withdrawn, and one that no archive can complete would leave every tablet waiting for snapshots.
    pub fn check_write_off(&self, store: &dyn StoreReader, range: DotRange) -> Result<(), ReplicaError> {
        let (state, first, last) = (&self.0, Dot::new(range.writer, range.first), range.last_dot());
        let next = Dot::new(range.writer, state.whole.get_prefix_length(range.writer) + 1);
        let mut is_known = state.archived.contains(last);
        store.scan_entries(state.whole.difference(&state.visible).ranges(), &mut |entry| {
            is_known |=
                entry.dependencies().chain([entry.dot]).any(|dot| dot.writer == last.writer && dot >= last);
        })?;
        let problem = if state.notices.contains_key(&Notice::WriteOff { range }) {
            return Ok(());
        } else if !state.is_archive {
            "this device is not an archive".to_owned()
        } else if first != next {
            format!("the first entry of that writer that this archive lacks is {next}")
        } else if !is_known {
            format!("this archive has no evidence that {last} exists")
        } else {
            return Ok(());
        };
        Err(ReplicaError::InvalidRequest(format!("cannot write off {first} to {last}: {problem}")))
    }
}
