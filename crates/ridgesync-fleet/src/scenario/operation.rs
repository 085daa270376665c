//! Scripted operations, and the resolution of `pick` to an item id.

use super::{Counters, Fields, Text};

/// One operation of a scripted transaction.
#[derive(Clone, Debug, PartialEq)]
pub struct Operation {
    /// The index of the board that shows the item.
    pub board: usize,
    /// The item.
    pub item: ItemSelector,
    /// What is done to the item.
    pub action: Action,
}

/// How an operation names its item.
#[derive(Clone, Debug, PartialEq)]
pub enum ItemSelector {
    /// By id.
    Id(Text),
    /// By index among the tasks that the device shows on the board: see [`resolve_picks`].
    Pick(u64),
}

/// The effect of an operation.
#[derive(Clone, Debug, PartialEq)]
#[allow(missing_docs)]
pub enum Action {
    /// Creates a task, or a supply if there are `counters`.
    Create { fields: Fields, counters: Counters },
    /// Writes `fields`.
    Set { fields: Fields },
    /// Adds `delta` to `counter`.
    Add { counter: Text, delta: i64 },
    /// Moves a task to the board with index `to`.
    Move { to: usize },
    /// Removes the item.
    Delete,
}

impl Operation {
    /// The indexes of the one or two boards that the operation names.
    pub fn boards(&self) -> impl Iterator<Item = usize> + use<> {
        let destination = if let Action::Move { to } = self.action { Some(to) } else { None };
        std::iter::once(self.board).chain(destination)
    }
}

/// An operation whose item is known.
#[derive(Clone, Debug, PartialEq)]
pub struct ResolvedOperation<'a> {
    /// The index of `operation` in its transaction.
    pub index: usize,
    /// The scripted operation.
    pub operation: &'a Operation,
    /// The item id.
    pub item: Text,
}

/// Gives each of a transaction's `operations` its item id.
///
/// `list_task_ids` returns the ids of the tasks that the device shows on a board before the transaction,
/// in ascending byte order. `Pick(n)` selects the task at index `n` modulo their count, or the next one
/// that the transaction does not name yet. An operation with no task left to pick is dropped.
pub fn resolve_picks<'a, Ids: AsRef<[Id]>, Id: AsRef<str>>(
    operations: &'a [Operation],
    mut list_task_ids: impl FnMut(usize) -> Ids,
) -> Vec<ResolvedOperation<'a>> {
    let mut resolved: Vec<ResolvedOperation<'a>> = Vec::with_capacity(operations.len());
    for (index, operation) in operations.iter().enumerate() {
        let item = match &operation.item {
            ItemSelector::Id(id) => Some(id.clone()),
            ItemSelector::Pick(pick) => {
                let task_ids = list_task_ids(operation.board);
                let task_ids = task_ids.as_ref();
                let start = pick.checked_rem(task_ids.len() as u64).unwrap_or(0) as usize;
                let mut candidates = task_ids[start..].iter().chain(&task_ids[..start]).map(Id::as_ref);
                candidates.find(|id| resolved.iter().all(|earlier| earlier.item != *id)).map(Text::from)
            }
        };
        resolved.extend(item.map(|item| ResolvedOperation { index, operation, item }));
    }
    resolved
}
