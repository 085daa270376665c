//! Orders of the fleet's operator. They travel outside the causal order, first in every meeting.

use serde::{Deserialize, Serialize};

use crate::{DeviceId, DotRange};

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
