//! Builds the entry that repairs several tasks.

use std::collections::{BTreeMap, BTreeSet};

use super::repair_scope::{MAX_UNIFORM_LENGTH, RepairScope};
use super::{Birth, BoardMap, ItemKey, TaskIndex};
use crate::BoardId;

/// The slices of one entry that repairs each task in `slots`, ascending by board. `index` must be current.
pub fn build_repair<'a>(
    boards: &'a BoardMap,
    index: &TaskIndex,
    slots: impl IntoIterator<Item = (BoardId, ItemKey<'a>)>,
) -> Vec<(BoardId, Vec<u8>)> {
    build_repair_with_limit(boards, index, slots, MAX_UNIFORM_LENGTH)
}

/// Like [`build_repair`]. If a task's keys and field names would take more than `max_uniform_length` bytes on all its
/// boards, each board gets only those that change its slot.
pub fn build_repair_with_limit<'a>(
    boards: &'a BoardMap,
    index: &TaskIndex,
    slots: impl IntoIterator<Item = (BoardId, ItemKey<'a>)>,
    max_uniform_length: usize,
) -> Vec<(BoardId, Vec<u8>)> {
    let mut boards_by_key: BTreeMap<ItemKey<'_>, Vec<BoardId>> = BTreeMap::new();
    for (board, key) in slots {
        boards_by_key.entry(key).or_default().push(board);
    }
    let mut slices: BTreeMap<BoardId, Vec<u8>> = BTreeMap::new();
    for (key, start_boards) in boards_by_key {
        // Unlinked slots of unknown birth may be different items, so each has a repair of its own.
        let group_length = if key.birth == Birth::Unknown { 1 } else { start_boards.len() };
        let mut repaired_boards = BTreeSet::new();
        for group in start_boards.chunks(group_length) {
            // The keys lead from the board of the create through the forwarding records, which also list lost moves.
            let known_boards = key.birth.board().into_iter().chain(index.list_boards(key));
            let mut scope = RepairScope::new(boards, known_boards.chain(group.iter().copied()), key);
            if index.is_ambiguous(boards, key, &scope) {
                continue;
            }
            scope.repeats_marks = index.repeats_marks();
            let Some(winner) = scope.find_winner() else { continue };
            let operations = scope.build_operations(winner, max_uniform_length);
            // A slice has one operation per key. A slot that this skips is found again once the entry is applied.
            if operations.iter().all(|(board, _)| !repaired_boards.contains(board)) {
                for (board, operation) in operations {
                    repaired_boards.insert(board);
                    operation.write(slices.entry(board).or_default());
                }
            }
        }
    }
    slices.into_iter().collect()
}

/// The slices, ascending by board, of encoded `operations` that are ascending by key.
pub fn collect_slices(operations: &[(BoardId, Vec<u8>)]) -> Vec<(BoardId, Vec<u8>)> {
    let mut slices: BTreeMap<BoardId, Vec<u8>> = BTreeMap::new();
    operations.iter().for_each(|(board, operation)| slices.entry(*board).or_default().extend(operation));
    slices.into_iter().collect()
}
