//! Separates two tasks without a birth that concurrent moves have merged in one slot. Only a log has the values of both.

use std::collections::BTreeMap;

use smallvec::smallvec;

use super::restoration::LoggedOperation;
use super::succession::FIRST_SUCCESSOR_GENERATION;
use super::{Birth, BoardState, Content, Effect, Location, SlotData, StampedField, ValueRef};
use crate::serialization::compute_hash;
use crate::{BoardId, Stamp};

/// The slice on `board` that gives one of the tasks in `merged` a birth and a slot of its own, and gives `merged` the
/// values of the other. `None` if `state` has a slot for each already, or if the task has left `board` since the moves.
pub(super) fn build_separation(
    (board, state): (BoardId, &BoardState),
    merged: &SlotData<'_>,
    log: &[LoggedOperation<'_>],
) -> Option<Vec<u8>> {
    let arrivals = list_arrivals(board, merged, log);
    let kept = arrivals.iter().max_by_key(|content| (content.created, hash_create(content)))?;
    let (others, own): (Vec<&Content<'_>>, Vec<_>) =
        arrivals.iter().partition(|content| content.contradicts_create(kept));
    // Equal moves of one task must give one birth.
    let mut tasks = others.iter().enumerate().filter_map(|(index, content)| {
        let birth = Birth::Task { board, generation: FIRST_SUCCESSOR_GENERATION | hash_create(content) };
        let fields = content.fields.iter().copied().collect();
        let is_first = others[..index].iter().all(|earlier| earlier.contradicts_create(content));
        is_first.then(|| SlotData {
            id: merged.id,
            birth,
            content: Content { created: content.created, fields, ..Content::default() },
            ..SlotData::default()
        })
    });
    let separated = tasks.find(|task| state.get_slot_by_key(task.key()).is_none())?;

    let mut corrections = Content::default();
    for field in &separated.content.fields {
        let is_shown = merged.content.get_stamp(field.name) == Some(field.stamp);
        let own_fields = own.iter().flat_map(|content| &content.fields).filter(|own| own.name == field.name);
        let value =
            own_fields.max_by_key(|own| (own.stamp, own.value)).map_or(ValueRef::Null, |own| own.value);
        if is_shown && value != field.value {
            let stamp = Stamp(field.stamp.0.saturating_add(1));
            corrections.fields.push(StampedField::new(field.name, stamp, value));
        }
    }
    let mut slice =
        if corrections.fields.is_empty() { Vec::new() } else { merged.encode_repair(corrections) };
    // The later arrival gets the suffix, so `merged` keeps the id that clients know.
    let key = Location::new(Some(board), Stamp(merged.location()?.stamp.0.saturating_add(1)));
    let content = Content { fields: separated.content.fields.clone(), ..Content::default() };
    slice.extend(separated.encode_repair_with_keys(content, smallvec![key]));
    Some(slice)
}

/// The payloads of the moves to `board` that are later than each move from it and each delete on it, ascending by stamp.
fn list_arrivals<'l, 'a>(
    board: BoardId,
    merged: &SlotData<'_>,
    log: &'l [LoggedOperation<'a>],
) -> Vec<&'l Content<'a>> {
    let (mut arrivals, mut departure) = (BTreeMap::new(), Stamp(0));
    for LoggedOperation { stamp, operation, .. } in log.iter().filter(|logged| logged.board == board) {
        match &operation.effect {
            Effect::MoveIn { content } if operation.incarnation == merged.incarnation => {
                arrivals.insert((*stamp, hash_create(content)), content);
            }
            effect if effect.is_delete() || matches!(effect, Effect::MoveOut { .. }) => {
                departure = departure.max(*stamp);
            }
            _ => {}
        }
    }
    arrivals.into_iter().filter(|((stamp, _), _)| *stamp > departure).map(|(_, content)| content).collect()
}

/// A hash of the stamp of the create, and of its values that `content` still has.
fn hash_create(content: &Content<'_>) -> u32 {
    let initial = content.fields.iter().filter(|field| field.stamp == content.created);
    let fields: Vec<_> = initial.map(|field| (field.name, field.value.to_value())).collect();
    compute_hash(&(content.created, fields)) as u32
}
