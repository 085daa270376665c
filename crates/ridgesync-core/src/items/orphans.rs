//! Slots that have edits but no location, because the create or the move that brought the item is written off.

use imbl::ordmap::DiffItem;
use smallvec::SmallVec;

use super::{
    Amount, Birth, BoardMap, BoardState, Effect, SliceOperation, Slot, TaskIndex, WriteTime, build_repair,
};
use crate::{BoardId, Stamp};

/// The orphaned slots of `boards` that have changed since `earlier`.
pub fn find_orphans(boards: &BoardMap, earlier: &BoardMap) -> Vec<(BoardId, Slot)> {
    let mut orphans = Vec::new();
    for difference in earlier.diff(boards) {
        let (&board, old_state, state) = match difference {
            DiffItem::Add(board, state) => (board, &BoardState::default(), state),
            DiffItem::Update { old, new } => (new.0, old.1, new.1),
            DiffItem::Remove(..) => continue,
        };
        state.visit_changed_slots(old_state, |slot| {
            orphans.extend(is_orphan(slot).then(|| (board, slot.clone())))
        });
    }
    orphans
}

/// The slices that make the edits of `orphan` on `board` visible, at the wall time `wall_s`. `boards` must be all boards.
///
/// A task that is on another board gets the edits there. Otherwise the item is created again, with counts of 0 and
/// the lowest stamp, so that the original create wins if it is reissued.
pub fn build_orphan_repair(
    boards: &BoardMap,
    index: &TaskIndex,
    (board, orphan): (BoardId, &Slot),
    wall_s: u64,
) -> Vec<(BoardId, Vec<u8>)> {
    let key = orphan.key();
    let Some(data) = boards[&board].get_slot_by_key(key).filter(|slot| is_orphan(slot)).map(Slot::parse)
    else {
        return Vec::new();
    };
    if let Birth::Task { .. } = key.birth {
        let copies = boards.iter().filter_map(|(board, state)| Some((*board, state.get_slot_by_key(key)?)));
        let copies: Vec<_> = copies.collect();
        if copies.iter().any(|(_, slot)| slot.parse().location().is_some()) {
            return build_repair(boards, index, copies.into_iter().map(|(board, _)| (board, key)));
        }
    }
    let counters = data.counters.iter().map(|counter| Amount { name: counter.name, value: 0 }).collect();
    let operation = SliceOperation {
        item: key.id,
        birth: key.birth,
        incarnation: data.incarnation,
        stated_count: None,
        time: Some(WriteTime { wall_s, stamp: Stamp(1) }),
        effect: Effect::Create { fields: SmallVec::new(), counters, deltas: SmallVec::new() },
    };
    let mut slice = Vec::new();
    operation.write(&mut slice);
    vec![(board, slice)]
}

/// Without counters, the create of a supply would show a task. A task of unknown birth may be on any other board.
fn is_orphan(slot: &Slot) -> bool {
    if slot.is_located() {
        return false;
    }
    let data = slot.parse();
    let is_edited_task = matches!(data.birth, Birth::Task { .. }) && !data.content.fields.is_empty();
    data.locations.is_empty() && (is_edited_task || !data.counters.is_empty())
}
