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
/// the lowest stamp, so that the original create wins if it is reissued. A field whose value is lost is written again
/// from a copy that still has it, or removed.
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
        let is_repair_due = copies.iter().any(|copy| copy.is_due);
        let find_value = |absent: &AbsentField<'_>| {
            let mut fields = copies.iter().flat_map(|copy| &copy.content.fields);
            match fields.find(|field| field.name == absent.name && field.stamp >= absent.stamp) {
                None => Some(ValueRef::Null),
                // A move before release 0.4 left this value on its source, from which no repair takes it.
                Some(field) => (field.stamp == absent.stamp && !is_repair_due).then_some(field.value),
            }
        };
        // Each field has its own stamp, so each takes an entry. The changed slot is found again.
        let found = data.content.absent.iter().find_map(|absent| Some((absent, find_value(absent)?)));
        let Some((lost, value)) = found else { return Vec::new() };
        let fields = smallvec![Field { name: lost.name, value }];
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

#[cfg(test)]
mod tests {
    use super::super::{Address, Content};
    use super::*;

    #[test]
    fn a_value_that_a_move_of_an_earlier_release_left_behind_replaces_a_written_off_one() {
        let [source, lost, destination] = [1, 2, 3].map(BoardId);
        let [created, departed, arrived] = [1, 2, 3].map(|time_s| Stamp(time_s << 24));
        let mut boards: BoardMap =
            [source, destination].into_iter().map(|board| (board, BoardState::default())).collect();
        let fields = smallvec![Field { name: b"crew", value: ValueRef::Int(7) }];
        let absent = AbsentField {
            name: b"crew",
            stamp: created,
            address: Address { stamp: arrived, board: destination },
        };
        for (board, stamp, stated_count, effect) in [
            (
                source,
                created,
                0,
                Effect::Create { fields, counters: SmallVec::new(), deltas: SmallVec::new() },
            ),
            (source, departed, 1, Effect::MoveOut { to: lost, content: Content::default() }),
            (
                destination,
                arrived,
                0,
                Effect::MoveIn {
                    content: Content { created, absent: smallvec![absent], ..Content::default() },
                },
            ),
        ] {
            let (stated_count, mut slice) = (Some(stated_count), Vec::new());
            SliceOperation {
                item: b"task",
                birth: Birth::Unknown,
                incarnation: Stamp(0),
                stated_count,
                time: None,
                effect,
            }
            .write(&mut slice);
            boards[&board].apply_slice(board, stamp, &slice);
        }
        let [(board, orphan)] = &find_orphans(&boards, &BoardMap::new())[..] else {
            panic!("expected one orphan")
        };
        for (board, slice) in build_orphan_repair(&boards, &TaskIndex::new(true), (*board, orphan), 4) {
            boards[&board].apply_slice(board, Stamp(4 << 24), &slice);
        }
        let item = boards[&destination].get_item(destination, "task").expect("the task is still pending");
        assert_eq!(item.fields["crew"], 7i64.into());
    }
}
