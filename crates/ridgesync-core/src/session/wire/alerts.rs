//! The messages about alerts.

use serde::{Deserialize, Serialize};

use super::SetRef;
use crate::{AlertId, BoardSet};

/// A part of the sender's log that the receiver follows with a position and a scope of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Tier {
    /// The threads on the receiver's boards and those that it has sent. For an archive: the sender's such threads, and the unarchived records.
    Own,
    /// The unarchived records, and the recent threads on the boards that it relays.
    Carried,
}

/// How far a device has followed its peer's log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AlertPositions {
    /// A run of that log which has all of the positions.
    pub run: [u8; 4],
    /// The records up to here have had their chance to travel out of order, with the own tier's present scope.
    pub express: u32,
    /// For each [`Tier`], the records up to here have all arrived.
    pub tiers: [u32; 2],
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AlertMessage {
    /// An encoded [`AlertBatch`](crate::alerts::AlertBatch).
    Records(#[serde(with = "serde_bytes")] Vec<u8>),
    Checkpoint(Checkpoint),
    /// The sender has stored this many further `Records`, `Withheld` and `LeftBoards`.
    Stored(u32),
    /// The sender has records that it sends only if they are in the receiver's scope.
    ScopeRequest(Tier),
    /// The sender's log lacks the positions in the receiver's `Hello`, so it sends from its start.
    Reset,
    /// The sender is an archive, and has lost records that the receiver takes for archived there.
    RefillRequest,
    /// Alerts that the sender withholds, since the receiver has once confirmed them as an archive.
    Withheld(Vec<AlertId>),
    /// The boards that the sender has left, and whose alerts it still lists. Then those of the tablets one and two meetings from it.
    LeftBoards([BoardSet; 3]),
}

/// The positions that the receiver has reached once it has stored the preceding `Records`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub positions: AlertPositions,
    /// For each tier, the [`ScopeStatement::restart_count`] for which its position holds, and whether that position has
    /// reached the end that the log had at the restart.
    pub restarts: [(u32, bool); 2],
}

/// The boards of a tier.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ScopeStatement {
    pub tier: Tier,
    pub scope: StatedScope,
    /// Counts the times that the scope has grown in this session. Each makes the tier start at position 0 again.
    pub restart_count: u32,
    /// A position up to which the sender has the records on a part of the scope, and that part, coded against the scope.
    pub earlier: Option<(u32, Vec<u8>)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum StatedScope {
    /// The sender takes no records of the tier for now.
    Paused,
    All,
    Boards(SetRef<BoardSet>),
    /// Boards, coded against the empty set. A statement with them needs no base.
    Encoded(Vec<u8>),
}

impl ScopeStatement {
    pub fn needs_base(&self) -> bool {
        !matches!(self.scope, StatedScope::Encoded(_))
    }
}
