//! Builds the entry that repairs due slots.

use std::collections::{BTreeMap, BTreeSet};

use super::{BoardMap, Effect, SliceOperation, SlotData};
use crate::BoardId;

/// The slices of one entry that repairs the slots in `due`, ascending by board. Slots that are not due are
/// skipped, so the result can be empty.
///
/// Each slot is merged into its own board and every board of its unsettled location keys, whether or not `boards` has
/// them. The slots of those that it has join the payload first, which saves their own repairs.
pub fn build_repair(boards: &BoardMap, due: &[(BoardId, String)]) -> Vec<(BoardId, Vec<u8>)> {
    let get_slot = |board: &BoardId, id: &[u8]| boards.get(board)?.get_slot(id);
    let mut boards_by_item: BTreeMap<&[u8], Vec<BoardId>> = BTreeMap::new();
    for (board, id) in due {
        if get_slot(board, id.as_bytes()).is_some_and(|slot| slot.is_due()) {
            boards_by_item.entry(id.as_bytes()).or_default().push(*board);
        }
    }
    let mut slices: BTreeMap<BoardId, Vec<u8>> = BTreeMap::new();
    for (item, mut unvisited) in boards_by_item {
        let mut payload = SlotData::default();
        let mut targets = BTreeSet::new();
        while let Some(board) = unvisited.pop() {
            if targets.insert(board)
                && let Some(slot) = get_slot(&board, item)
            {
                let SlotData { content, mut locations, .. } = slot.parse();
                locations.retain(|location| !location.is_settled);
                payload.content.merge(content.incarnation, content.created, content.fields);
                payload.merge_locations(&locations);
                unvisited.extend(locations.iter().filter_map(|location| location.board));
            }
        }
        let SlotData { content, locations, .. } = payload;
        let effect = Effect::Repair { created: content.created, fields: content.fields, locations };
        let operation = SliceOperation { item, incarnation: content.incarnation, stated_count: None, effect };
        for board in targets {
            operation.write(slices.entry(board).or_default());
        }
    }
    slices.into_iter().collect()
}
