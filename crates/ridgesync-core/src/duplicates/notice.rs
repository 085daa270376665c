//! Orders of the fleet's operator, and reports of repeated requests and lost versions. They travel outside the causal order, first in every meeting.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::duplicates::{LostVersions, Redirection};
use crate::{DeviceId, Dot, DotRange, DotSet, RequestCopy};

/// An order that the fleet authority signs, or a report that any device can issue.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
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
    /// A restored device has committed one request several times. Only one of the copies counts.
    Duplicates {
        /// The entries, ascending by dot.
        copies: Arc<[RequestCopy]>,
    },
    /// The entry is not the first commit of its request, whatever its time.
    ProvenRetry {
        /// The entry.
        dot: Dot,
    },
    /// Some operations belong to other items than they name, because of a void copy or a reissue.
    Redirection(Arc<Redirection>),
    /// Moves or repairs have copied versions from written-off entries.
    LostVersions(Arc<LostVersions>),
}

impl Notice {
    /// The most entries in one write-off.
    pub const MAX_WRITE_OFF_COUNT: u32 = 1_000_000;

    /// The bytes that the signature covers.
    pub fn to_bytes(&self) -> Vec<u8> {
        postcard::to_extend(self, b"ridgesync notice 1\0".to_vec()).expect("a notice is serializable")
    }

    /// Whether it is an order, which is valid only with the fleet authority's signature.
    pub fn is_order(&self) -> bool {
        matches!(self, Self::Revocation { .. } | Self::WriteOff { .. })
    }

    pub(crate) fn get_copies(&self) -> Option<&[RequestCopy]> {
        if let Self::Duplicates { copies } = self { Some(copies) } else { None }
    }

    /// Whether a device with `write_offs` acts on it.
    pub(crate) fn is_effective(&self, write_offs: &DotSet) -> bool {
        !matches!(self, Self::LostVersions(versions) if !versions.is_effective(write_offs))
    }

    /// Whether the notice is within its limits.
    pub fn is_valid(&self) -> bool {
        match self {
            Self::Revocation { .. } => true,
            Self::Duplicates { copies } => copies.iter().all(|copy| copy.get_dot().is_valid()),
            Self::ProvenRetry { dot } => dot.is_valid(),
            Self::LostVersions(versions) => versions.is_valid(),
            Self::Redirection(redirection) => redirection.is_valid(),
            Self::WriteOff { range } => {
                range.is_valid() && range.last - range.first < Self::MAX_WRITE_OFF_COUNT
            }
        }
    }
}

/// A [`Notice`] and its signature. The host verifies it; the core only stores and forwards it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedNotice {
    /// The order or the report.
    pub notice: Notice,
    /// The fleet authority's signature of [`Notice::to_bytes`]. A report has none.
    pub signature: Vec<u8>,
}
