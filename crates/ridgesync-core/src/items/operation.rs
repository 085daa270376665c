//! The operations that clients send, and the reasons for refusing them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Value;
use crate::BoardId;

/// One step of a transaction. Later operations see the effects of earlier ones.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "op", rename_all = "lowercase", deny_unknown_fields)]
pub enum Operation {
    /// Creates a task, or a supply if `counters` is not empty.
    Create {
        /// The board that shows the new item.
        #[serde(with = "board_text")]
        board: BoardId,
        /// The id, chosen by the client.
        item: String,
        /// The initial fields.
        #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
        fields: BTreeMap<String, Value>,
        /// The initial counts.
        #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
        counters: BTreeMap<String, i64>,
    },
    /// Writes fields. The last writer wins per field.
    Set {
        /// The board that shows the item.
        #[serde(with = "board_text")]
        board: BoardId,
        /// The id.
        item: String,
        /// The new values. `None` removes a field.
        fields: BTreeMap<String, Option<Value>>,
    },
    /// Adds to a counter of a supply. Concurrent additions all count.
    Add {
        /// The board that shows the supply.
        #[serde(with = "board_text")]
        board: BoardId,
        /// The id.
        item: String,
        /// The counter's name. A new counter starts at 0.
        counter: String,
        /// The amount to add.
        delta: i64,
    },
    /// Moves a task with its fields.
    Move {
        /// The board that shows the task.
        #[serde(with = "board_text")]
        board: BoardId,
        /// The id.
        item: String,
        /// The destination.
        #[serde(with = "board_text")]
        to: BoardId,
    },
    /// Removes an item.
    Delete {
        /// The board that shows the item.
        #[serde(with = "board_text")]
        board: BoardId,
        /// The id.
        item: String,
    },
}

impl Operation {
    /// The board and the id of the item before the operation.
    pub fn target(&self) -> (BoardId, &str) {
        let (Self::Create { board, item, .. }
        | Self::Set { board, item, .. }
        | Self::Add { board, item, .. }
        | Self::Move { board, item, .. }
        | Self::Delete { board, item }) = self;
        (*board, item)
    }

    /// The boards that the operation names.
    pub fn boards(&self) -> impl Iterator<Item = BoardId> + use<> {
        let destination = if let Self::Move { to, .. } = self { Some(*to) } else { None };
        std::iter::once(self.target().0).chain(destination)
    }
}

/// Why a transaction is refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum OperationError {
    /// The board does not show the item.
    #[error("item {item:?} is not on board {board}")]
    ItemNotFound {
        /// The board that the operation named.
        board: BoardId,
        /// The id.
        item: String,
    },
    /// A board already shows an item with this id.
    #[error("item {item:?} already exists on board {board}")]
    ItemExists {
        /// The board that shows it.
        board: BoardId,
        /// The id.
        item: String,
    },
    /// `add` named a task, or `move` named a supply.
    #[error("item {item:?} on board {board} is not a {expected}")]
    WrongItemKind {
        /// The board that the operation named.
        board: BoardId,
        /// The id.
        item: String,
        /// `task` or `supply`.
        expected: &'static str,
    },
    /// A parameter has a value that is never valid.
    #[error("{0}")]
    InvalidRequest(String),
    /// A parameter is outside one of the [`limits`](super::limits).
    #[error("{parameter} {value} exceeds the limit {limit}")]
    LimitExceeded {
        /// What was measured.
        parameter: String,
        /// Its value.
        value: i128,
        /// The bound that it crossed.
        limit: i128,
    },
}

impl OperationError {
    /// The error code of the HTTP API.
    pub fn code(&self) -> &'static str {
        match self {
            Self::ItemNotFound { .. } => "item_not_found",
            Self::ItemExists { .. } => "item_exists",
            Self::WrongItemKind { .. } => "wrong_item_kind",
            Self::InvalidRequest(_) => "invalid_request",
            Self::LimitExceeded { .. } => "limit_exceeded",
        }
    }
}

/// Serializes a [`BoardId`] as the string that clients see.
pub(super) mod board_text {
    use serde::{Deserialize, Deserializer, Serializer, de};

    use crate::BoardId;

    pub fn serialize<S: Serializer>(board: &BoardId, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(board)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<BoardId, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(de::Error::custom)
    }
}
