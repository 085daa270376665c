//! What a node records for its users: an item's history, the bytes of its links, and the progress of its sessions.

use ridgesync::history::{HistoryChange, HistoryCursor, ItemHistory, LostOperation};
use ridgesync::links::{LinkDay, LinkUsage};
use ridgesync::{SessionKind, SessionStatus};
use ridgesync_core::items::Operation;
use ridgesync_core::{DeviceId, Stamp};

use crate::types::{Count, TransactionId};

/// A page of the history of an item, oldest first.
#[uniffi::remote(Record)]
pub struct ItemHistory {
    pub changes: Vec<HistoryChange>,
    pub previous: Option<HistoryCursor>,
    pub is_complete: bool,
}

/// One transaction, with its operations on the item and the first 20 on others.
#[uniffi::remote(Record)]
pub struct HistoryChange {
    pub transaction: TransactionId,
    pub stamp: Stamp,
    pub device: DeviceId,
    pub device_name: Option<String>,
    pub changed_at_s: u64,
    pub ops: Vec<Operation>,
    pub other_ops: Vec<Operation>,
    pub other_op_count: Count,
    pub lost: Vec<LostOperation>,
    pub is_loss_undetermined: bool,
    #[uniffi(default)]
    pub board_ops: Vec<Operation>,
}

/// A write that lost to one whose author had not seen it.
#[uniffi::remote(Record)]
pub struct LostOperation {
    pub op: Operation,
    pub winner: TransactionId,
}

/// The links that were used on the UTC day that begins at `start_s`.
#[uniffi::remote(Record)]
pub struct LinkDay {
    pub start_s: u64,
    pub links: Vec<LinkUsage>,
}

/// The bytes of the sessions with one peer on one kind of link.
#[uniffi::remote(Record)]
pub struct LinkUsage {
    pub peer_name: String,
    pub is_uplink: bool,
    pub bytes_sent: u64,
    pub bytes_received: u64,
}

/// The progress of a running `sync`.
#[derive(uniffi::Record)]
pub struct SyncProgress {
    /// The name in the peer's certificate.
    pub peer_name: String,
    /// TCP payload bytes, TLS included.
    pub bytes_sent: u64,
    /// TCP payload bytes, TLS included.
    pub bytes_received: u64,
    /// Transactions received.
    pub entries_received: u64,
    /// Transactions that the peer has announced so far.
    pub expected_entries: u64,
    /// Whether this device's boards have caught up with the peer.
    pub is_current: bool,
}

impl SyncProgress {
    /// Returns `None` unless `sync` started `session`.
    pub(crate) fn from_session(session: SessionStatus) -> Option<Self> {
        (session.kind == SessionKind::Sync).then_some(Self {
            peer_name: session.peer_name,
            bytes_sent: session.bytes_sent,
            bytes_received: session.bytes_received,
            entries_received: session.entries_received,
            expected_entries: session.expected_entries,
            is_current: session.is_current,
        })
    }
}
