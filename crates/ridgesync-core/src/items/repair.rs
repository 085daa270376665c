//! Builds the entry that repairs several tasks.

use std::collections::BTreeMap;

use super::repair_scope::RepairScope;
use super::{Birth, BoardMap, ItemKey, TaskIndex};
use crate::BoardId;

/// The slices of one entry that repairs each task in `slots`, ascending by board. `index` must be current.
pub fn build_repair<'a>(
    boards: &'a BoardMap,
    index: &TaskIndex,
    slots: impl IntoIterator<Item = (BoardId, ItemKey<'a>)>,
) -> Vec<(BoardId, Vec<u8>)> {
    let mut boards_by_key: BTreeMap<ItemKey<'_>, Vec<BoardId>> = BTreeMap::new();
    for (board, key) in slots {
        boards_by_key.entry(key).or_default().push(board);
    }
    let mut slices: BTreeMap<BoardId, Vec<u8>> = BTreeMap::new();
    for (key, mut start_boards) in boards_by_key {
        // Unlinked slots of unknown birth may be different items. The others stay due for the next entry.
        if key.birth == Birth::Unknown {
            start_boards.truncate(1);
        }
        let scope = RepairScope::new(boards, index.list_boards(key).chain(start_boards), key);
        for (board, operation) in scope.build_operations() {
            operation.write(slices.entry(board).or_default());
        }
    }
    slices.into_iter().collect()
}
