//! Lossy alternatives to sending every operation, one at a time. A coalesced step combines the first two.

use std::collections::{BTreeMap, HashSet};

use ridgesync_core::items::{Amount, BoardMap, Effect, Field, SliceOperation, StampedField, parse_slice};
use ridgesync_core::{BoardId, Dot, Entry, Stamp};

/// Removes the fields of updates that a later update in `entries` overwrites, and the updates that are left
/// empty. With `sums_deltas`, the last addition to each counter carries the sum of all.
pub fn drop_overwritten_values(entries: &[Entry], sums_deltas: bool) -> Vec<Entry> {
    let mut sums: BTreeMap<(BoardId, &[u8], &[u8]), i64> = BTreeMap::new();
    for (board, slice) in entries.iter().flat_map(|entry| entry.as_ref().slices()) {
        for SliceOperation { item, effect, .. } in parse_slice(slice) {
            let Effect::Update { deltas, .. } = effect else { continue };
            deltas
                .iter()
                .for_each(|delta| *sums.entry((board, item, delta.name)).or_default() += delta.value);
        }
    }
    // A field that a move carries on has to arrive anyway, so a move ends the search for an overwrite.
    let mut written: BTreeMap<(BoardId, &[u8]), HashSet<&[u8]>> = BTreeMap::new();
    let mut result = Vec::new();
    for entry in entries.iter().rev() {
        let mut slices = Vec::new();
        for (board, slice) in entry.as_ref().slices() {
            let mut bytes = Vec::new();
            for mut operation in parse_slice(slice) {
                let (item, names) = (operation.item, written.entry((board, operation.item)).or_default());
                if let Effect::Update { fields, deltas } = &mut operation.effect {
                    fields.retain(|field| names.insert(field.name));
                    deltas.retain(|delta| {
                        !sums_deltas
                            || sums.remove(&(board, item, delta.name)).map(|sum| delta.value = sum).is_some()
                    });
                    if fields.is_empty() && deltas.is_empty() {
                        continue;
                    }
                } else {
                    names.clear();
                }
                operation.write(&mut bytes);
            }
            slices.extend((!bytes.is_empty()).then_some((board, bytes)));
        }
        let slices = slices.iter().map(|(board, bytes)| (*board, &bytes[..]));
        result.push(Entry::new(entry.dot, entry.stamp, None, slices));
    }
    result.reverse();
    result
}

/// Gives all entries one writer, and removes the empty ones. Stamps stay, so the result can still be merged.
pub fn remove_dots(entries: &[Entry]) -> Vec<Entry> {
    let entries = entries.iter().filter(|entry| entry.as_ref().slices().next().is_some());
    entries
        .zip(1..)
        .map(|(entry, sequence)| Entry { dot: Dot { sequence, ..Dot::default() }, ..entry.clone() })
        .collect()
}

/// One entry for each board with its net change: no writers, and stamps only where a move carries them. It
/// is a lower bound, because such a difference cannot be merged with concurrent edits.
pub fn build_state_difference(before: &BoardMap, after: &BoardMap) -> Vec<Entry> {
    let mut entries = Vec::new();
    for (&board, state) in after {
        let mut bytes = Vec::new();
        for slot in state.slots() {
            let old = before[&board].get_slot(slot.id_bytes()).filter(|old| old.shown_kind().is_some());
            let (new, old) = (slot.parse(), old.map(|old| old.parse()));
            let is_changed = |field: &&StampedField<'_>| {
                !old.iter()
                    .flat_map(|old| &old.content.fields)
                    .any(|old| (old.name, old.value) == (field.name, field.value))
            };
            let fields = new
                .content
                .fields
                .iter()
                .filter(is_changed)
                .map(|field| Field { name: field.name, value: field.value });
            let get_old_count = |name| {
                old.iter()
                    .flat_map(|old| &old.counters)
                    .find(|old| old.name == name)
                    .map_or(0, |old| old.value())
            };
            let deltas = new.counters.iter().map(|counter| Amount {
                name: counter.name,
                value: counter.value() - get_old_count(counter.name),
            });
            let (fields, deltas) = (fields.collect(), deltas.filter(|delta| delta.value != 0).collect());
            let effect = match (old.is_some(), slot.shown_kind().is_some()) {
                (false, false) => continue,
                (true, false) => Effect::Delete { is_supply: false },
                (false, true) => Effect::Create { fields, counters: deltas },
                (true, true) => Effect::Update { fields, deltas },
            };
            if !matches!(&effect, Effect::Update { fields, deltas } if fields.is_empty() && deltas.is_empty())
            {
                SliceOperation { item: slot.id_bytes(), incarnation: Stamp(0), stated_count: None, effect }
                    .write(&mut bytes);
            }
        }
        let dot = Dot { sequence: entries.len() as u32 + 1, ..Dot::default() };
        entries.push(Entry::new(dot, Stamp(u64::from(dot.sequence)), None, [(board, &bytes[..])]));
    }
    entries
}
