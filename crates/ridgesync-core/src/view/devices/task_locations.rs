//! Where the tasks of a transaction are now, and which entries have taken them there.

use std::collections::{BTreeMap, BTreeSet};

use crate::items::{Effect, ItemKey, ItemKind, Slot, parse_slice};
use crate::state::State;
use crate::store::{StoreError, StoreReader};
use crate::{BoardId, Dot, EntryRef};

/// A task of a transaction, on the board that has it now.
pub(super) struct TaskLocation<'a> {
    /// The board on which the transaction has left the task.
    pub written_board: BoardId,
    pub board: BoardId,
    pub slot: &'a Slot,
    /// Whether another transaction has moved it there.
    pub has_moved: bool,
    /// Whether a slot between the two boards awaits a repair, so that `board` may still lack the transaction's values.
    pub awaits_repair: bool,
}

/// The tasks of `entry` that are not deleted, on an archive.
pub(super) fn locate_tasks<'a>(state: &'a State, entry: EntryRef<'_>) -> Vec<TaskLocation<'a>> {
    let mut locations = Vec::new();
    for (board, slice) in entry.slices() {
        for operation in parse_slice(slice).filter(|operation| !operation.item.is_empty()) {
            if !matches!(operation.effect, Effect::MoveOut { .. })
                && let Some(mut location) = follow_task(state, board, operation.key())
            {
                let winning_move = location.slot.parse().find_winning_move(location.board);
                location.has_moved |= winning_move > Some(operation.get_stamp(entry.stamp));
                locations.push(location);
            }
        }
    }
    locations
}

fn follow_task<'a>(state: &'a State, written_board: BoardId, key: ItemKey<'_>) -> Option<TaskLocation<'a>> {
    let (mut board, mut visited, mut awaits_repair) = (written_board, BTreeSet::new(), false);
    while visited.insert(board) {
        let slot = state.get_repaired_boards().get(&board)?.get_slot_by_key(key)?;
        awaits_repair |= state.boards()[&board].get_slot_by_key(key)?.is_due();
        if slot.is_located() {
            let location =
                TaskLocation { written_board, board, slot, has_moved: board != written_board, awaits_repair };
            return (slot.shown_kind() != Some(ItemKind::Supply)).then_some(location);
        }
        board = slot.parse().location()?.board?;
    }
    None
}

/// For each board of `locations`, the moves and repairs that have brought a moved task or its values there. It has at least
/// those that arrived after `transaction`.
pub(super) fn find_carrying_entries(
    state: &State,
    store: &dyn StoreReader,
    transaction: Dot,
    locations: &[TaskLocation<'_>],
) -> Result<Vec<(BoardId, Dot)>, StoreError> {
    let mut keys_by_board = BTreeMap::<BoardId, BTreeSet<_>>::new();
    for location in locations.iter().filter(|location| location.has_moved) {
        let key = location.slot.key();
        keys_by_board.entry(location.board).or_default().insert((key.id, key.birth));
    }
    let mut entries = Vec::new();
    if keys_by_board.is_empty() {
        return Ok(entries);
    }
    let earlier =
        state.retention().checkpoints().iter().map(|(_, cut)| cut).rfind(|cut| !cut.contains(transaction));
    let dots = earlier.map_or(state.visible().to_dots(), |cut| state.visible().difference(cut));
    store.scan_dots(&dots, &mut |entry| {
        for (board, slice) in entry.slices() {
            if let Some(keys) = keys_by_board.get(&board)
                && parse_slice(slice).any(|operation| {
                    matches!(operation.effect, Effect::MoveIn { .. } | Effect::Repair { .. })
                        && keys.contains(&(operation.key().id, operation.birth))
                })
            {
                entries.push((board, entry.dot));
            }
        }
    })?;
    Ok(entries)
}
