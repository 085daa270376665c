//! Ordinary operations that give fields and locations an earlier value again.

use std::collections::BTreeMap;

use super::{WriteTarget, WrittenValue};
use crate::items::{Birth, BoardMap, Field, Operation, Slot, build_slices_with_bounds};
use crate::{BoardId, Stamp};

/// The slices of an entry with `stamp` that give each target its value, or `None` if one cannot be written.
///
/// The operations are dated `wall_s`, so they do not beat concurrent writes from after that time.
pub(crate) fn build_write_back(
    boards: &BoardMap,
    values: &[(WriteTarget, WrittenValue)],
    stamp: Stamp,
    wall_s: u64,
) -> Option<Vec<(BoardId, Vec<u8>)>> {
    let (mut operations, mut property_fields) = (Vec::new(), BTreeMap::<BoardId, Vec<Field<'_>>>::new());
    for (target, value) in values {
        let (board, slot) = target.find_slot(boards)?;
        match target.field.as_deref().zip(value.parse_field()) {
            Some((name, value)) if target.id.is_empty() => {
                property_fields.entry(board).or_default().push(Field { name, value });
            }
            _ if slot.is_located() => operations.push(build_operation(board, slot, target, value)?),
            _ => operations.push(build_recreation(boards, target, value)?),
        }
    }
    // A `set` names the board that its item has before any move.
    operations.sort_by_key(|operation| !matches!(operation, Operation::Set { .. }));
    let mut slices = BTreeMap::new();
    if !operations.is_empty() {
        slices.extend(build_slices_with_bounds(boards, &operations, (stamp, wall_s), &|_| Stamp(0)).ok()?);
    }
    for (board, fields) in property_fields {
        let update = boards[&board].build_property_slice(&fields, stamp, wall_s);
        slices.entry(board).or_insert_with(Vec::new).splice(..0, update);
    }
    Some(slices.into_iter().collect())
}

fn build_operation(
    board: BoardId,
    slot: &Slot,
    target: &WriteTarget,
    value: &WrittenValue,
) -> Option<Operation> {
    let item = slot.id().to_owned();
    Some(match *value {
        WrittenValue::Field(_) => {
            let field = (String::from_utf8(target.field.clone()?).ok()?, value.parse_field()?.to_value());
            Operation::Set { board, item, fields: [field].into() }
        }
        WrittenValue::Location(Some(to)) => Operation::Move { board, item, to },
        WrittenValue::Location(None) => Operation::Delete { board, item },
    })
}

/// Creates a deleted item again on the board `value`, if its slot there still has every value.
fn build_recreation(boards: &BoardMap, target: &WriteTarget, value: &WrittenValue) -> Option<Operation> {
    let WrittenValue::Location(Some(board)) = *value else { return None };
    let data = boards.get(&board)?.get_slot_by_key(target.get_key())?.parse();
    // The delete of an item without a birth can be part of a move.
    if data.birth == Birth::Unknown || data.location()?.board.is_some() || !data.content.absent.is_empty() {
        return None;
    }
    let to_text = |name| String::from_utf8_lossy(name).into_owned();
    let fields =
        data.content.fields.iter().filter_map(|field| Some((to_text(field.name), field.value.to_value()?)));
    let counters = data.counters.iter().map(|counter| (to_text(counter.name), counter.value()));
    Some(Operation::Create {
        board,
        item: to_text(data.id),
        fields: fields.collect(),
        counters: counters.collect(),
    })
}
