//! Conditions on the shown state, under which a transaction commits.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::items::{BoardState, ItemTags, OperationError, Value};
use crate::state::State;
use crate::{BoardId, ReplicaError};

/// The values that a client saw. It is checked against what this device shows just before the transaction, so
/// the transaction cannot overwrite an edit that arrived since the client read. Concurrent edits on other devices
/// merge as usual.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Precondition {
    /// The board that must show the item.
    pub board: BoardId,
    /// The item id.
    pub item: String,
    /// The expected values of fields or counters. `None` expects that the item has no such field.
    #[serde(default)]
    pub fields: BTreeMap<String, Option<Value>>,
}

impl BoardState {
    /// Returns the tags of `item` on this state of `board`, and fails unless `tag` is one of them.
    pub fn check_tag(&self, board: BoardId, item: &str, tag: &str) -> Result<ItemTags, ReplicaError> {
        let Some(slot) = self.get_slot(item.as_bytes()) else {
            return Err(OperationError::ItemNotFound { board, item: item.into() }.into());
        };
        let actual = slot.compute_tags(board);
        if actual.identity != tag && actual.version != tag {
            return Err(ReplicaError::PreconditionFailed(format!(
                "item {item:?} on board {board} has identity {} and version {}, expected {tag:.100?}",
                actual.identity, actual.version
            )));
        }
        Ok(actual)
    }
}

impl Precondition {
    pub(crate) fn check(&self, state: &State) -> Result<(), ReplicaError> {
        self.check_board(state.get_board(self.board)?)
    }

    /// Fails unless it holds for `slots`, a state of its board.
    pub fn check_board(&self, slots: &BoardState) -> Result<(), ReplicaError> {
        let Self { board, item, fields } = self;
        let Some(slot) = slots.get_slot(item.as_bytes()) else {
            return Err(OperationError::ItemNotFound { board: *board, item: item.clone() }.into());
        };
        let (shown, missing_fields) = (slot.parse_shown().to_item(), slots.list_missing_fields(item));
        for (name, expected) in fields {
            if missing_fields.binary_search(name).is_ok() {
                return Err(ReplicaError::PreconditionFailed(format!(
                    "field {name:?} of item {item:?} on board {board} has a value that has not arrived yet"
                )));
            }
            let count =
                shown.counters.get(name).filter(|_| expected.is_some()).map(|&count| Value::Int(count));
            let (expected, field) = (expected.as_ref(), shown.fields.get(name));
            let (kind, actual) = if field.is_none() && count.is_some() {
                ("counter", count.as_ref())
            } else {
                ("field", field)
            };
            let is_padded = expected
                .zip(actual)
                .is_some_and(|(expected, actual)| expected.is_padded_form_of(actual.as_ref()));
            if !are_equal(expected, actual) && !is_padded {
                let (expected, actual) = (describe_value(expected), describe_value(actual));
                return Err(ReplicaError::PreconditionFailed(format!(
                    "{kind} {name:?} of item {item:?} on board {board} is {actual}, expected {expected}"
                )));
            }
        }
        Ok(())
    }
}

/// Numbers compare by value, because JavaScript writes the `2.0` that it has read as `2`.
fn are_equal(left: Option<&Value>, right: Option<&Value>) -> bool {
    let to_integer = |value: &Value| match *value {
        Value::Int(integer) => Some(i128::from(integer)),
        Value::UInt(integer) => Some(i128::from(integer)),
        Value::Float(float) if float.fract() == 0.0 && float.abs() < 1e30 => Some(float as i128),
        _ => None,
    };
    left == right || left.and_then(to_integer).is_some_and(|left| right.and_then(to_integer) == Some(left))
}

fn describe_value(value: Option<&Value>) -> String {
    match value {
        None => "absent".to_owned(),
        Some(Value::Bool(value)) => value.to_string(),
        Some(Value::Int(value)) => value.to_string(),
        Some(Value::UInt(value)) => value.to_string(),
        Some(Value::Float(value)) => format!("{value:?}"),
        Some(Value::Blob(reference)) => reference.to_string(),
        Some(Value::Text(text)) => format!("{text:?}"),
    }
}
