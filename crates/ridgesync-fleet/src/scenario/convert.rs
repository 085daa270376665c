//! Converts scripted operations and items to the engine's operations.

use ridgesync_core::BoardId;
use ridgesync_core::items::{self, BoardMap, Value};

use super::{Action, Counters, Fields, Item, Operation, ResolvedOperation, Scalar, resolve_picks};

impl ResolvedOperation<'_> {
    /// The engine's operation. `board_ids` has the id of each board, by index.
    pub fn to_core(&self, board_ids: &[BoardId]) -> items::Operation {
        let (board, item) = (board_ids[self.operation.board], self.item.to_string());
        match &self.operation.action {
            Action::Create { fields, counters } => build_create(board, item, fields, counters),
            Action::Set { fields } => {
                let fields = fields.iter().map(|(name, value)| (name.to_owned(), value.to_core())).collect();
                items::Operation::Set { board, item, fields }
            }
            Action::Add { counter, delta } => {
                items::Operation::Add { board, item, counter: counter.to_string(), delta: *delta }
            }
            Action::Move { to } => items::Operation::Move { board, item, to: board_ids[*to] },
            Action::Delete => items::Operation::Delete { board, item },
        }
    }
}

impl Item {
    /// The operation that creates the item on `board`.
    pub fn to_create(&self, board: BoardId) -> items::Operation {
        build_create(board, self.id.to_string(), &self.fields, &self.counters)
    }
}

impl Scalar {
    /// The engine's value, or `None` for `null`.
    pub fn to_core(&self) -> Option<Value> {
        match self {
            Self::Null => None,
            Self::Bool(flag) => Some(Value::Bool(*flag)),
            Self::Int(number) => Some(Value::Int(*number)),
            Self::Float(number) => Some(Value::Float(*number)),
            Self::Text(text) => Some(text.as_str().into()),
        }
    }
}

/// [`resolve_picks`] against the tasks that `boards` shows. A board that it lacks has no tasks.
pub fn resolve_picks_on_boards<'a>(
    operations: &'a [Operation],
    boards: &BoardMap,
    board_ids: &[BoardId],
) -> Vec<ResolvedOperation<'a>> {
    resolve_picks(operations, |board| {
        boards.get(&board_ids[board]).map_or_else(Vec::new, |state| state.task_ids().collect())
    })
}

fn build_create(board: BoardId, item: String, fields: &Fields, counters: &Counters) -> items::Operation {
    let fields =
        fields.iter().filter_map(|(name, value)| Some((name.to_owned(), value.to_core()?))).collect();
    let counters = counters.iter().map(|(name, value)| (name.to_owned(), *value)).collect();
    items::Operation::Create { board, item, fields, counters }
}
