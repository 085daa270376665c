//! Slots that wait for a written-off entry: they have edits but no location, or lack a value that no board has.

use imbl::ordmap::DiffItem;
use smallvec::{SmallVec, smallvec};

use super::{
    AbsentField, Amount, Birth, BoardMap, BoardState, Effect, Field, SliceOperation, Slot, TaskIndex,
    ValueRef, WriteTime, build_repair,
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
/// the lowest stamp, so that the original create wins if it is reissued. A field whose value is lost is removed.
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
    let list_copies =
        || boards.iter().filter_map(|(board, state)| Some((*board, state.get_slot_by_key(key)?)));
    let build_slices = |stamp, effect| {
        let (time, mut slice) = (Some(WriteTime { wall_s, stamp }), Vec::new());
        let (item, birth, incarnation) = (key.id, key.birth, data.incarnation);
        SliceOperation { item, birth, incarnation, stated_count: None, time, effect }.write(&mut slice);
        vec![(board, slice)]
    };
    if !data.locations.is_empty() {
        let copies: Vec<_> = list_copies().map(|(_, slot)| slot.parse()).collect();
        let is_lost = |absent: &&AbsentField<'_>| {
            let mut fields = copies.iter().flat_map(|copy| &copy.content.fields);
            !fields.any(|field| field.name == absent.name && field.stamp >= absent.stamp)
        };
        // Each field has its own stamp, so each takes an entry. The changed slot is found again.
        let Some(lost) = data.content.absent.iter().find(is_lost) else { return Vec::new() };
        let fields = smallvec![Field { name: lost.name, value: ValueRef::Null }];
        return build_slices(
            Stamp(lost.stamp.0.saturating_add(1)),
            Effect::Update { fields, deltas: SmallVec::new() },
        );
    }
    if let Birth::Task { .. } = key.birth {
        let copies: Vec<_> = list_copies().collect();
        if copies.iter().any(|(_, slot)| slot.parse().location().is_some()) {
            return build_repair(boards, index, copies.into_iter().map(|(board, _)| (board, key)));
        }
    }
    let counters = data.counters.iter().map(|counter| Amount { name: counter.name, value: 0 }).collect();
    build_slices(Stamp(1), Effect::Create { fields: SmallVec::new(), counters, deltas: SmallVec::new() })
}

/// Without counters, the create of a supply would show a task. A task of unknown birth may be on any other board.
fn is_orphan(slot: &Slot) -> bool {
    if slot.is_located() {
        return slot.is_pending();
    }
    let data = slot.parse();
    let is_edited_task = matches!(data.birth, Birth::Task { .. }) && !data.content.fields.is_empty();
    data.locations.is_empty() && (is_edited_task || !data.counters.is_empty())
}
