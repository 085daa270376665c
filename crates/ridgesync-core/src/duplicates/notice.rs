//! Orders of the fleet's operator, and reports of repeated requests and lost versions. They travel outside the causal order, before the data that they concern.

use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::duplicates::{LostVersions, Redirection};
use crate::{BoardId, DeviceId, Dot, DotRange, DotSet, RequestCopy};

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
    /// A revocation of each device from `first` to `last`, which are those that one delegate can enroll.
    RangeRevocation {
        /// The lowest index.
        first: DeviceId,
        /// The highest index.
        last: DeviceId,
    },
    /// An order that only hosts interpret, of at most [`Notice::MAX_STATEMENT_LENGTH`] bytes. Those whose first byte is 0 travel
    /// first, so a device that has another one also has all of those that were stored with it.
    Statement(Arc<[u8]>),
    /// The author of an entry that is listed among copies knows its `request_id`. Entries with different extensions are no copies of
    /// each other, although they have one request hash.
    RequestExtension {
        /// The entry.
        dot: Dot,
        /// The part of the request's identity that releases before 0.7 did not store.
        extension: u64,
    },
    /// A restored device has created two boards for one request. Devices list one that they do not store only if it is needed.
    DuplicateBoards {
        /// The board whose creation has the lower stamp.
        earlier: BoardId,
        /// The other one.
        later: BoardId,
    },
    /// A transaction has written on this board of a [`Notice::DuplicateBoards`], so every device lists it.
    UsedBoard(BoardId),
    /// Like a [`Notice::Statement`], but a report.
    UnsignedStatement(Arc<[u8]>),
    /// Another store of its device has been in use since this [lineage](crate::ReplicaConfig::lineage) began.
    ReplacedLineage(u64, Replacement),
}

/// What a store knows at a commit about how it has replaced a lineage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize)]
pub enum Replacement {
    /// The two stores can have run on different hosts, so a verified period of that lineage can span the commit.
    Unverified,
    /// They have run on one host, so the commit is outside every verified period of that lineage.
    OnSameHost,
    /// Like [`Replacement::OnSameHost`], and the commit precedes every later period than this
    /// [`verified_period`](crate::LineageEvidence::verified_period).
    AfterPeriod(u64),
}

impl Notice {
    /// The most entries in one write-off.
    pub const MAX_WRITE_OFF_COUNT: u32 = 1_000_000;

    /// The longest statement.
    pub const MAX_STATEMENT_LENGTH: usize = 4096;

    /// The bytes that the signature covers.
    pub fn to_bytes(&self) -> Vec<u8> {
        postcard::to_extend(self, b"ridgesync notice 1\0".to_vec()).expect("a notice is serializable")
    }

    /// Whether it is an order, which is valid only with the fleet authority's signature.
    pub fn is_order(&self) -> bool {
        matches!(
            self,
            Self::Revocation { .. }
                | Self::RangeRevocation { .. }
                | Self::WriteOff { .. }
                | Self::Statement(_)
        )
    }

    /// The devices that it revokes.
    pub fn get_revoked_devices(&self) -> Option<RangeInclusive<DeviceId>> {
        match *self {
            Self::Revocation { device } => Some(device..=device),
            Self::RangeRevocation { first, last } => Some(first..=last),
            _ => None,
        }
    }

    pub(crate) fn get_copies(&self) -> Option<&[RequestCopy]> {
        if let Self::Duplicates { copies } = self { Some(copies) } else { None }
    }

    /// The copies that it concerns, if it is about a repeated request.
    pub(crate) fn list_copy_dots(&self) -> Option<Vec<Dot>> {
        match self {
            Self::Duplicates { copies } => Some(copies.iter().map(RequestCopy::get_dot).collect()),
            Self::ProvenRetry { dot } | Self::RequestExtension { dot, .. } => Some(vec![*dot]),
            Self::Redirection(redirection) => redirection.get_copies().map(Vec::from),
            _ => None,
        }
    }

    /// Whether a device with `write_offs` acts on it.
    pub(crate) fn is_effective(&self, write_offs: &DotSet) -> bool {
        !matches!(self, Self::LostVersions(versions) if !versions.is_effective(write_offs))
    }

    /// Whether the notice is within its limits.
    pub fn is_valid(&self) -> bool {
        match self {
            Self::Revocation { .. } | Self::UsedBoard(_) | Self::ReplacedLineage(..) => true,
            Self::DuplicateBoards { earlier, later } => earlier != later,
            Self::RangeRevocation { first, last } => first <= last,
            Self::Statement(content) | Self::UnsignedStatement(content) => {
                content.len() <= Self::MAX_STATEMENT_LENGTH
            }
            Self::Duplicates { copies } => copies.iter().all(|copy| copy.get_dot().is_valid()),
            Self::ProvenRetry { dot } | Self::RequestExtension { dot, .. } => dot.is_valid(),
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
