//! Why a replica refuses a local request.

use crate::items::{ConflictId, OperationError};
use crate::store::StoreError;
use crate::{BoardId, Dot};

/// A refused local request. Except for [`ReplicaError::Store`], it changes nothing.
#[derive(Clone, Debug, thiserror::Error)]
#[non_exhaustive]
pub enum ReplicaError {
    /// The board is outside the replica set.
    #[error("board {0} is not in this device's replica set")]
    BoardNotReplicated(BoardId),
    /// The board's data has not arrived.
    #[error("board {0} is joining: its data has not arrived yet")]
    BoardJoining(BoardId),
    /// The host refuses clients the boards of an access group.
    #[error(
        "this device has no grant of access group {access_group:?}{}",
        board.map(|board| format!(", which board {board} belongs to")).unwrap_or_default()
    )]
    BoardForbidden {
        /// `None` for a board that is not created yet.
        board: Option<BoardId>,
        /// The name of the group.
        access_group: String,
    },
    /// A recovery has restored this transaction of an archive, but not its causal past, so no commit can follow it.
    #[error(
        "this archive has lost the causal past of its transaction {0} with its store: it accepts writes again once meetings have returned the transactions that its status lists as missing, or those are written off"
    )]
    OwnPastMissing(Dot),
    /// A recovery has restored a transaction of a tablet without its causal past, of which this board may lack a part.
    #[error(
        "board {0} may lack transactions that this tablet has shown before damage to its store: it accepts writes again once meetings have returned them, or those that the status lists as missing are written off"
    )]
    BoardPastMissing(BoardId),
    /// An operation names a closed board.
    #[error("board {0} is closed: reopen it to change its items")]
    BoardClosed(BoardId),
    /// No active board has this conflict.
    #[error(
        "conflict {0} is on none of this device's boards: it has been resolved, or its item has changed and it has another id"
    )]
    ConflictNotFound(ConflictId),
    /// An operation does not fit its item, or exceeds a limit.
    #[error(transparent)]
    Operation(#[from] OperationError),
    /// An alert cannot be sent or acknowledged.
    #[error(transparent)]
    Alert(#[from] crate::AlertError),
    /// A field does not have the value that a [`Precondition`](crate::Precondition) expects.
    #[error("{0}")]
    PreconditionFailed(String),
    /// [`Replica::resolve_request`] has cancelled this `request_id`.
    #[error("request_id {0:?} was cancelled before this request arrived")]
    RequestCancelled(String),
    /// A parameter has an invalid value.
    #[error("{0}")]
    InvalidRequest(String),
    /// A parameter is too large.
    #[error("{parameter} {value} exceeds the limit {limit}")]
    LimitExceeded {
        /// What was measured.
        parameter: &'static str,
        /// Its size.
        value: usize,
        /// The largest size allowed.
        limit: usize,
    },
    /// The disk failed. Everything since the last flush was rolled back.
    #[error(transparent)]
    Store(#[from] StoreError),
}

impl ReplicaError {
    /// The error code of the HTTP API.
    pub fn code(&self) -> &'static str {
        match self {
            Self::BoardNotReplicated(_) => "board_not_replicated",
            Self::BoardJoining(_) | Self::OwnPastMissing(_) | Self::BoardPastMissing(_) => "board_joining",
            Self::BoardForbidden { .. } => "board_forbidden",
            Self::BoardClosed(_) => "board_closed",
            Self::ConflictNotFound(_) => "not_found",
            Self::Operation(error) => error.code(),
            Self::Alert(error) => error.code(),
            Self::PreconditionFailed(_) => "precondition_failed",
            Self::RequestCancelled(_) => "request_cancelled",
            Self::InvalidRequest(_) => "invalid_request",
            Self::LimitExceeded { .. } => "limit_exceeded",
            Self::Store(StoreError::Full) => "storage_full",
            Self::Store(_) => "storage_failed",
        }
    }
}

/// Fails if the `value` of `parameter` exceeds `limit`.
pub(crate) fn check_limit(parameter: &'static str, value: usize, limit: usize) -> Result<(), ReplicaError> {
    if value > limit { Err(ReplicaError::LimitExceeded { parameter, value, limit }) } else { Ok(()) }
}
