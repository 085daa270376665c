//! The records of one device's history.

use std::sync::Arc;

use ridgesync_core::{DeviceId, Dot};
use serde::{Deserialize, Serialize};

use super::ItemChanges;

/// One observation on one device.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Record {
    /// Scenario seconds, to the millisecond.
    pub at: f64,
    pub kind: RecordKind,
    /// The entries of a change, a drop, a damage or a write-off, or the id of an accepted commit. Ascending within each writer.
    pub transactions: Vec<Dot>,
    /// The highest dot of each writer in the visible cut, where boards were replaced or entries dropped.
    pub cut: Vec<Dot>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum RecordKind {
    Change {
        replaced_boards: Vec<usize>,
        removed_boards: Vec<usize>,
    },
    Commit(Commit),
    Join {
        board: usize,
    },
    Leave {
        board: usize,
    },
    Backup,
    Identity(DeviceId),
    Restart {
        disk: Disk,
        active_boards: Vec<usize>,
    },
    Downtime {
        duration_s: f64,
    },
    Read {
        boards: Vec<BoardRead>,
        is_final: bool,
    },
    /// From now on, `board` lists these items as pending, ascending.
    Pending {
        board: usize,
        items: Vec<u32>,
    },
    HeldBack {
        count: u64,
        /// The part of `count` that the device knows to be archived. Only the simulator records it.
        archived_count: Option<u64>,
    },
    Traffic(Traffic),
    CatchUp(CatchUp),
    /// The device keeps archived history for this long, instead of the default.
    Retention {
        retention_s: u64,
    },
    /// A full disk made the device drop unarchived entries, which touch `boards`.
    EntriesDropped {
        boards: Vec<usize>,
    },
    /// An injected fault damaged archived entries in the log.
    EntriesDamaged,
    /// This archive named entries as missing, and wrote them off.
    WriteOff,
    /// The device has removed or replaced damaged entries. Until then it took them for intact.
    DamageRemoved,
}

/// A scripted transaction as it was sent, and the answer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Commit {
    pub event: usize,
    /// The item of each `pick` that was not dropped, less the first initial item of its board.
    pub picks: Vec<i32>,
    /// The indexes of dropped operations. Those after the last one sent are implied.
    pub dropped_operations: Vec<usize>,
    pub result: CommitResult,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum CommitResult {
    Accepted,
    Refused(String),
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct BoardRead {
    pub board: usize,
    #[serde(with = "postcard::fixint::le")]
    pub content_hash: u32,
    #[serde(with = "postcard::fixint::le")]
    pub counter_checksum: u32,
    pub changes: Option<Arc<ItemChanges>>,
}

/// The data directory that a process started on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Disk {
    /// The one that the previous process left.
    Kept,
    /// The last backup.
    Restored,
    /// An empty one, with the previous boards joined anew.
    Wiped,
    /// The previous one with injected corruption, so that anything may be lost.
    Damaged,
}

/// Bytes that crossed a link. Each byte is recorded once, by either side.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Traffic {
    /// The index of the link.
    pub link: usize,
    /// All bytes of the TCP stream.
    pub bytes: u64,
    /// The part of `bytes` that encodes operations.
    pub operation_bytes: u64,
    /// The transactions sent.
    pub transaction_count: u64,
}

/// How one tablet's catch-up in one meeting went.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CatchUp {
    /// The index of the link.
    pub link: usize,
    /// Link time until the tablet was current, or until the link was cut.
    pub duration_s: f64,
    /// Bytes in both directions during `duration_s`.
    pub bytes: u64,
    /// Whether the tablet became current.
    pub is_complete: bool,
}
