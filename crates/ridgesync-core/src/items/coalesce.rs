//! Shortens a run of entries without changing the boards that result from applying all of it.

use foldhash::HashMap;

use super::{Effect, SliceOperation, parse_slice};
use crate::{BoardId, Entry, Stamp};

/// A field or counter: its board, item id, incarnation and name.
type Key<'a> = (BoardId, &'a [u8], Stamp, &'a [u8]);

/// Rewrites the trimmed members of `entries`, which are in stamp order, and drops those that end up empty.
///
/// The last addition to a counter carries the sum of all, and a value that a later update overwrites is left
/// out. The result is valid only if all of it is applied, once.
pub(crate) fn coalesce_entries(entries: &[Entry]) -> Vec<Entry> {
    let mut operations: Vec<(usize, BoardId, Option<SliceOperation<'_>>)> = Vec::new();
    for (index, entry) in entries.iter().enumerate() {
        for (board, slice) in entry.as_ref().slices() {
            operations.extend(parse_slice(slice).map(|operation| (index, board, Some(operation))));
        }
    }
    let mut last_additions: HashMap<Key<'_>, usize> = HashMap::default();
    let mut overwrites: HashMap<Key<'_>, Stamp> = HashMap::default();
    // A move carries a slot's values on, so they must arrive anyway if one precedes the overwrite.
    let mut next_moves: HashMap<(BoardId, &[u8]), Stamp> = HashMap::default();
    for position in (0..operations.len()).rev() {
        let (earlier, later) = operations.split_at_mut(position + 1);
        let (index, board, slot) = &mut earlier[position];
        let (stamp, operation) = (entries[*index].stamp, slot.as_mut().expect("only later ones are removed"));
        let (item, incarnation) = (operation.item, operation.incarnation);
        let is_addition = operation.effect.is_addition();
        match &mut operation.effect {
            Effect::Update { .. } if entries[*index].as_ref().is_whole() => {}
            Effect::Update { deltas, .. } if is_addition => {
                deltas.retain(|delta| {
                    let key = (*board, item, incarnation, delta.name);
                    let target =
                        last_additions.get(&key).and_then(|last| later[last - position - 1].2.as_mut());
                    let is_added = target.is_some_and(|target| add_delta(target, delta.name, delta.value));
                    if !is_added {
                        last_additions.insert(key, position);
                    }
                    !is_added
                });
                if deltas.is_empty() {
                    *slot = None;
                }
            }
            // The update stays even if it ends up empty, since the slot counts it.
            Effect::Update { fields, deltas } if deltas.is_empty() => fields.retain(|field| {
                let overwrite = overwrites.insert((*board, item, incarnation, field.name), stamp);
                let next_move = next_moves.get(&(*board, item));
                !overwrite.is_some_and(|overwrite| {
                    stamp < overwrite && next_move.is_none_or(|next| overwrite < *next)
                })
            }),
            Effect::Update { .. } => {}
            _ => drop(next_moves.insert((*board, item), stamp)),
        }
    }
    operations.retain(|(_, _, operation)| operation.is_some());
    let mut by_entry = operations.chunk_by(|left, right| left.0 == right.0).peekable();
    let rebuild = |(index, entry): (usize, &Entry)| {
        let kept = by_entry.next_if(|kept| kept[0].0 == index);
        if entry.as_ref().is_whole() {
            return Some(entry.clone());
        }
        let encode_slice = |slice: &[(usize, BoardId, Option<SliceOperation<'_>>)]| {
            let mut bytes = Vec::new();
            slice
                .iter()
                .flat_map(|(_, _, operation)| operation)
                .for_each(|operation| operation.write(&mut bytes));
            (slice[0].1, bytes)
        };
        let slices: Vec<_> = kept?.chunk_by(|left, right| left.1 == right.1).map(encode_slice).collect();
        Some(Entry::new(
            entry.dot,
            entry.stamp,
            None,
            slices.iter().map(|(board, bytes)| (*board, &bytes[..])),
        ))
    };
    entries.iter().enumerate().filter_map(rebuild).collect()
}

/// Adds `value` to the delta of the counter `name` in `operation`, unless the sum overflows.
fn add_delta(operation: &mut SliceOperation<'_>, name: &[u8], value: i64) -> bool {
    let Effect::Update { deltas, .. } = &mut operation.effect else { return false };
    let Some(delta) = deltas.iter_mut().find(|delta| delta.name == name) else { return false };
    delta.value.checked_add(value).map(|sum| delta.value = sum).is_some()
}
