//! Lets a device use a difference that starts at an earlier cut than its own (journal/decisions/archive-capacity.md).
//!
//! Fields and location keys merge the same way however often they arrive. Tallies and counters are sums, so the
//! device's own part of them is subtracted.

use bytes::Bytes;
use foldhash::HashMap;

use super::{BoardMap, Difference, SlotDifference, StampedField, coalesce_entries, parse_slice};
use crate::varint::Reader;
use crate::{BoardId, Entry};

/// The net effect of the entries that a device shows although a difference includes them.
#[derive(Default)]
pub struct Overlap(Difference);

impl Overlap {
    /// `entries` are whole and in causal order, and `boards` have applied them. Also returns the boards as a dictionary
    /// needs them: with the tallies that they had before `entries`, and the values that those have moved away.
    pub fn new(entries: &[Entry], boards: &BoardMap) -> (Self, BoardMap) {
        let mut values = HashMap::default();
        for (_, slice) in entries.iter().flat_map(|entry| entry.as_ref().slices()) {
            for operation in parse_slice(slice) {
                let fields = operation.effect.content().into_iter().flat_map(|content| &content.fields);
                values.extend(fields.map(|field| ((operation.key(), field.name, field.stamp), field.value)));
            }
        }
        let (overlap, mut dictionary) = (coalesce_entries(entries, [], boards), boards.clone());
        for (board, bytes) in &overlap {
            let mut reversal = Vec::new();
            for SlotDifference { change, .. } in read_slots(bytes) {
                let Some(slot) = boards[board].get_slot_by_key(change.key()) else { continue };
                let (slot, mut reversed) = (slot.parse(), SlotDifference::default());
                let data = &mut reversed.change;
                (data.id, data.birth, data.incarnation) = (slot.id, slot.birth, slot.incarnation);
                data.tallies = change.tallies.negate();
                data.content.fields.extend(slot.content.absent.iter().filter_map(|field| {
                    let value = *values.get(&(slot.key(), field.name, field.stamp))?;
                    // A value replaces an absent field only if it has arrived later than that has left.
                    let arrival = field.address.stamp.successor();
                    Some(StampedField { arrival, ..StampedField::new(field.name, field.stamp, value) })
                }));
                reversed.write(*board, &mut reversal);
            }
            dictionary.get_mut(board).into_iter().for_each(|state| state.apply_difference(*board, &reversal));
        }
        (Self(overlap), dictionary)
    }

    /// Makes the slots of `difference`, which include these entries, valid on boards that have applied them.
    pub fn subtract_from(&self, difference: &mut Difference) {
        for (board, bytes) in difference {
            if let Ok(index) = self.0.binary_search_by_key(board, |(board, _)| *board) {
                *bytes = subtract_slots(*board, bytes, &self.0[index].1);
            }
        }
    }
}

fn subtract_slots(board: BoardId, bytes: &[u8], applied_bytes: &[u8]) -> Bytes {
    let (mut output, mut applied_slots) =
        (Vec::with_capacity(bytes.len()), read_slots(applied_bytes).peekable());
    for mut slot in read_slots(bytes) {
        let key = slot.change.key();
        while let Some(SlotDifference { change: applied, .. }) =
            applied_slots.next_if(|applied| applied.change.key() <= key)
        {
            if applied.key() < key {
                continue;
            }
            slot.base_count = slot.base_count.wrapping_add(applied.tallies.slice_count);
            slot.change.tallies.merge(applied.tallies.negate());
            // The moves that the slot has applied now precede the run.
            slot.may_end_earlier_move |= !applied.locations.is_empty();
            // The counters of an earlier incarnation are in neither sum.
            for counter in applied.counters.iter().filter(|_| applied.incarnation == slot.change.incarnation)
            {
                for other in slot.change.counters.iter_mut().filter(|other| other.name == counter.name) {
                    other.sum = other.sum.wrapping_sub(counter.sum);
                    other.increase_count = other.increase_count.wrapping_sub(counter.increase_count);
                }
            }
        }
        slot.write(board, &mut output);
    }
    output.into()
}

fn read_slots(bytes: &[u8]) -> impl Iterator<Item = SlotDifference<'_>> {
    let mut reader = Reader::new(bytes);
    std::iter::from_fn(move || SlotDifference::read(&mut reader).ok())
}
