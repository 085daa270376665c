//! The slices that release 0.3 writes, for boards with one task.

use std::collections::BTreeSet;

use ridgesync_core::items::{Birth, BoardMap, Content, Effect, SliceOperation, SlotData, parse_slice};
use ridgesync_core::{BoardId, Stamp};

use crate::network::{Slices, list_due_slots};

/// Removes births and addresses from the slices of a transaction.
pub fn downgrade_slices(slices: Slices) -> Slices {
    let downgrade_slice = |(board, slice): (BoardId, Vec<u8>)| {
        let mut output = Vec::new();
        for mut operation in parse_slice(&slice) {
            (operation.birth, operation.facts) = (Birth::Unknown, None);
            match &mut operation.effect {
                Effect::MoveOut { content, .. } => *content = Content::default(),
                Effect::MoveIn { content } => {
                    content.fields.iter_mut().for_each(|field| field.arrival = Stamp::ZERO)
                }
                _ => {}
            }
            operation.write(&mut output);
        }
        (board, output)
    };
    slices.into_iter().map(downgrade_slice).collect()
}

/// Follows the open keys from a due slot, and sends all values and keys to every board on the way.
pub fn build_released_repair(boards: &BoardMap) -> Slices {
    let Some((board, key)) = list_due_slots(boards).pop() else { return Vec::new() };
    let (mut unvisited, mut targets, mut joined) = (vec![board], BTreeSet::new(), SlotData::default());
    while let Some(board) = unvisited.pop() {
        let slot = boards.get(&board).and_then(|state| state.get_slot_by_key(key));
        let (true, Some(slot)) = (targets.insert(board), slot) else { continue };
        let SlotData { content, mut locations, .. } = slot.parse();
        locations.retain(|key| !key.is_settled);
        unvisited.extend(locations.iter().filter_map(|key| key.board));
        joined.content.created = joined.content.created.max(content.created);
        joined.content.fields.extend(content.fields);
        joined.locations.extend(locations);
    }
    let SlotData { mut content, mut locations, .. } = joined;
    content.fields.sort_by_key(|field| (field.name, std::cmp::Reverse((field.stamp, field.value))));
    content.fields.dedup_by_key(|field| field.name);
    locations.sort_by_key(|key| (key.board, std::cmp::Reverse(key.stamp)));
    locations.dedup_by_key(|key| key.board);
    let (effect, mut slice) = (Effect::Repair { content, locations }, Vec::new());
    SliceOperation {
        item: key.id,
        birth: key.birth,
        incarnation: Stamp::ZERO,
        stated_count: None,
        time: None,
        field_stamps: Vec::new(),
        dot: None,
        facts: None,
        effect,
    }
    .write(&mut slice);
    targets.into_iter().map(|board| (board, slice.clone())).collect()
}
