//! Reads one item, by its id or by the identity that an earlier read has returned.

use ridgesync_core::items::{self, BoardState, Item, OperationError, PendingTask};
use ridgesync_core::{BoardId, ReplicaError, View};

use crate::http::types::ItemLocation;

/// Finds the item with the tag `identity`, which `board` has shown as `id`. Fails with `item_not_found` unless an active
/// board has that same item.
pub fn locate_item(
    view: &View,
    board: BoardId,
    id: &str,
    identity: &str,
) -> Result<ItemLocation, ReplicaError> {
    let (board, slot) = items::locate_item(view.boards(), board, id, identity)
        .ok_or_else(|| build_not_found_error(board, id))?;
    let (item, PendingTask { missing_fields, .. }) = read_item(view.get_board(board)?, board, slot.id())?;
    Ok(ItemLocation { board, id: slot.id().to_owned(), item, missing_fields, tags: slot.compute_tags(board) })
}

/// The shown or pending item `id`, and what it waits for.
pub(crate) fn read_item(
    state: &BoardState,
    board: BoardId,
    id: &str,
) -> Result<(Item, PendingTask), ReplicaError> {
    let find_pending = || {
        let (_, task) = state.pending_tasks().find(|(other, _)| *other == id)?;
        Some((Item { fields: task.fields.clone(), counters: task.counters.clone(), ..Item::default() }, task))
    };
    let shown = state.get_item(board, id).map(|item| (item, PendingTask::default()));
    shown.or_else(find_pending).ok_or_else(|| build_not_found_error(board, id))
}

fn build_not_found_error(board: BoardId, id: &str) -> ReplicaError {
    OperationError::ItemNotFound { board, item: id.to_owned() }.into()
}
