//! Builds the entry that repairs due slots.

use std::collections::{BTreeMap, BTreeSet};

use super::{BoardMap, Effect, SliceOperation, Slot, SlotData};
use crate::BoardId;

/// The slices of one entry that repairs the slots in `due`, ascending by board. Slots that are not due are
/// skipped, so the result can be empty.
///
/// The location keys lead from each slot to further boards, whether or not `boards` has them. The slots of those
/// that it has join the payload, which saves their own repairs.
pub fn build_repair(boards: &BoardMap, due: &[(BoardId, String)]) -> Vec<(BoardId, Vec<u8>)> {
    let get_slot = |board: &BoardId, id: &[u8]| boards.get(board)?.get_slot(id);
    let mut boards_by_item: BTreeMap<&[u8], Vec<BoardId>> = BTreeMap::new();
    for (board, id) in due {
        if get_slot(board, id.as_bytes()).is_some_and(|slot| slot.is_due()) {
            boards_by_item.entry(id.as_bytes()).or_default().push(*board);
        }
    }
    let mut slices: BTreeMap<BoardId, Vec<u8>> = BTreeMap::new();
    for (item, due_boards) in boards_by_item {
        let (operation, targets) = build_item_repair(item, due_boards, |board| get_slot(&board, item));
        for board in targets {
            operation.write(slices.entry(board).or_default());
        }
    }
    slices.into_iter().collect()
}

/// The repair of `item` from the boards `unvisited`, and the boards that need it.
fn build_item_repair<'a>(
    item: &'a [u8],
    mut unvisited: Vec<BoardId>,
    get_slot: impl Fn(BoardId) -> Option<&'a Slot>,
) -> (SliceOperation<'a>, BTreeSet<BoardId>) {
    let mut payload = SlotData::default();
    let (mut visited, mut targets, mut named) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
    while let Some(board) = unvisited.pop() {
        if !visited.insert(board) {
            continue;
        }
        let Some(slot) = get_slot(board).map(Slot::parse) else {
            targets.insert(board);
            continue;
        };
        let has_moved_on =
            slot.location().and_then(|winner| winner.board).is_some_and(|winner| winner != board);
        let SlotData { is_due, content, mut locations, .. } = slot;
        locations.retain(|key| !key.is_settled);
        payload.content.merge(content.incarnation, content.created, content.fields);
        payload.merge_locations(&locations);
        let linked = locations.iter().filter_map(|key| key.board);
        unvisited.extend(linked.clone());
        // A board that the task only passed through leads to the winner as it is.
        if is_due || !has_moved_on || linked.clone().any(|board| get_slot(board).is_none()) {
            targets.insert(board);
            named.extend(linked);
        }
    }
    let SlotData { content, mut locations, .. } = payload;
    locations.retain(|key| key.board.is_none_or(|board| targets.contains(&board) || named.contains(&board)));
    let effect = Effect::Repair { created: content.created, fields: content.fields, locations };
    (SliceOperation { item, incarnation: content.incarnation, stated_count: None, effect }, targets)
}
