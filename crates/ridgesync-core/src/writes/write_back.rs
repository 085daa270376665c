//! The slices that undo one entry: they give its fields and locations other values, with the successor of its stamp.

use smallvec::{SmallVec, smallvec};

use super::{Slices, Version, WriteTarget, WrittenValue};
use crate::entry::MAX_ENTRY_LENGTH;
use crate::items::{
    BoardMap, Content, Effect, Field, ItemKey, Location, SliceOperation, StampedField, WriteTime,
    collect_slices, find_wall_s, parse_slice,
};
use crate::{BoardId, EntryRef, Stamp};

/// The slices that replace each write of `entry` for which `get_value` returns a value. Returns `None` if they are too
/// long, or if `can_return` refuses an item and its board.
///
/// They keep each item's birth and restamp no other field, so every write that beats `entry` also beats them.
pub(super) fn build_write_back<'a>(
    entry: EntryRef<'a>,
    get_value: impl Fn(&WriteTarget) -> Option<&'a WrittenValue>,
    can_return: impl Fn(ItemKey<'_>, BoardId) -> bool,
) -> Option<Slices> {
    let (wall_s, mut operations) = (find_wall_s(entry), Vec::new());
    for (board, slice) in entry.slices() {
        for operation in parse_slice(slice).filter(|other| !other.is_departure(board)) {
            let writes: Vec<(WriteTarget, Version)> = operation.list_new_writes(board, entry.stamp);
            let (mut fields, mut origin) = (SmallVec::new(), None);
            for (target, _) in &writes {
                match (target.field.as_deref(), get_value(target)) {
                    (_, None) => {}
                    (None, Some(WrittenValue::Location(location))) => origin = Some(*location),
                    (name, Some(value)) => fields.push(Field { name: name?, value: value.parse_field()? }),
                }
            }
            let stamp = operation.get_stamp(entry.stamp).get_write_back_stamp();
            let effects = match origin {
                None if fields.is_empty() => continue,
                None => vec![(board, Effect::Update { fields, deltas: SmallVec::new() })],
                Some(None) => {
                    let locations = smallvec![Location::new(None, stamp)];
                    vec![(board, Effect::Repair { content: Content::default(), locations })]
                }
                Some(Some(origin)) if can_return(operation.key(), origin) => {
                    build_return(board, origin, &fields, stamp)
                }
                Some(_) => return None,
            };
            for (board, effect) in effects {
                let (time, mut bytes) = (Some(WriteTime { wall_s, stamp }), Vec::new());
                SliceOperation { stated_count: None, time, effect, ..operation }.write(&mut bytes);
                operations.push((operation.key(), board, bytes));
            }
        }
    }
    operations.sort_unstable();
    let slices =
        collect_slices(&Vec::from_iter(operations.into_iter().map(|(_, board, bytes)| (board, bytes))));
    (slices.iter().map(|(_, slice)| slice.len()).sum::<usize>() <= MAX_ENTRY_LENGTH / 2).then_some(slices)
}

/// Whether no other item has the id of `key` on `origin`, apart from those for whose location `is_leaving` holds.
pub(super) fn is_id_free(
    boards: &BoardMap,
    key: ItemKey<'_>,
    origin: BoardId,
    is_leaving: impl Fn(&WriteTarget) -> bool,
) -> bool {
    let mut namesakes = boards.get(&origin).into_iter().flat_map(|state| state.slots_with_id(key.id));
    !namesakes.any(|slot| {
        slot.is_located() && slot.key() != key && !is_leaving(&WriteTarget::new(origin, slot.key(), None))
    })
}

/// The effects that locate an item of `board` on `origin` and write `fields`. The other values follow in an ordinary repair.
fn build_return<'a>(
    board: BoardId,
    origin: BoardId,
    fields: &[Field<'a>],
    stamp: Stamp,
) -> Vec<(BoardId, Effect<'a>)> {
    let add_stamp = |&Field { name, value }| StampedField { name, stamp, arrival: stamp, value };
    let content = Content { fields: fields.iter().map(add_stamp).collect(), ..Content::default() };
    let build_effect =
        |content| Effect::Repair { content, locations: smallvec![Location::new(Some(origin), stamp)] };
    let departure = (board != origin).then(|| (board, build_effect(content.without_values(origin))));
    departure.into_iter().chain([(origin, build_effect(content))]).collect()
}
