//! Differences that say less about departed tasks. No receiver may apply them: their lengths only bound what other
//! item rules could save (journal/forwarding-records.md).

use std::collections::{HashMap, HashSet};

use anyhow::Result;
use ridgesync_core::items::{BoardMap, BoardState, Difference, ItemKey, Location, SlotDifference};
use ridgesync_core::varint::Reader;
use ridgesync_core::{BoardId, Stamp};
use xxhash_rust::xxh3::xxh3_64;

/// A shorter id is not replaced by its hash.
const MIN_HASHED_ID_LENGTH: usize = 21;

/// What a forwarding record loses.
#[derive(Clone, Copy, Debug)]
pub enum Loss {
    /// Everything, if its task only passed through the scope.
    Slot,
    /// Its id for a hash of 48 bits, if its task only passed through the scope.
    Id,
    /// The names and stamps of its fields.
    Fields,
    /// Its own key and stamps for those of the task's last slot in the scope.
    Path,
}

impl Loss {
    pub const ALL: [Self; 4] = [Self::Slot, Self::Id, Self::Fields, Self::Path];

    /// The lossy form of `difference`, for a receiver with `boards`.
    pub fn apply_to(self, difference: &Difference, boards: &BoardMap) -> Result<Difference> {
        // The codec takes ids of at least 16 digits as hexadecimal, and constant digits cost nothing.
        let hash_id =
            |(_, slot): &(_, SlotDifference<'_>)| format!("{:012x}aaaa", xxh3_64(slot.change.id) >> 16);
        let hashed_ids: Vec<_> = read_slots(difference)?.iter().map(hash_id).collect();
        let slots = read_slots(difference)?;
        let known_keys: HashSet<_> =
            boards.values().flat_map(BoardState::slots).map(|slot| slot.key()).collect();
        let mut last_slots: HashMap<ItemKey<'_>, (Stamp, bool, usize)> = HashMap::new();
        for (index, (board, slot)) in slots.iter().enumerate() {
            if let Some(key) = slot.change.location() {
                let rank = (key.stamp, !slot.change.has_departed(*board), index);
                last_slots
                    .entry(slot.change.key())
                    .and_modify(|last| *last = rank.max(*last))
                    .or_insert(rank);
            }
        }
        let mut result = Vec::new();
        for (index, (board, slot)) in slots.iter().enumerate() {
            let (mut slot, key) = (slot.clone(), slot.change.key());
            let change = &mut slot.change;
            if change.has_departed(*board) {
                let (_, ends_in_scope, last_index) = last_slots[&key];
                let has_passed_through = !ends_in_scope && !known_keys.contains(&key);
                let (last_board, SlotDifference { change: last, .. }) = &slots[last_index];
                match (self, last.location().and_then(Location::to_address)) {
                    (Self::Slot, _) if has_passed_through => continue,
                    (Self::Id, _) if has_passed_through && key.id.len() >= MIN_HASHED_ID_LENGTH => {
                        change.id = hashed_ids[index].as_bytes();
                    }
                    (Self::Fields, _) => change.content.absent.clear(),
                    (Self::Path, Some(address)) if last_index != index && !change.is_due && !last.is_due => {
                        change.locations = [Location::new(Some(address.board), address.stamp)][..].into();
                        change.content.absent = last.content.without_values(*last_board).absent;
                        change.content.absent.iter_mut().for_each(|field| field.address = address);
                        change.content.fields.clear();
                    }
                    _ => {}
                }
            }
            result.push((*board, slot));
        }
        Ok(write_slots(result))
    }
}

fn read_slots(difference: &Difference) -> Result<Vec<(BoardId, SlotDifference<'_>)>> {
    let mut slots = Vec::new();
    for (board, bytes) in difference {
        let mut reader = Reader::new(bytes);
        while !reader.is_empty() {
            slots.push((*board, SlotDifference::read(&mut reader)?));
        }
    }
    Ok(slots)
}

fn write_slots(mut slots: Vec<(BoardId, SlotDifference<'_>)>) -> Difference {
    slots.sort_by_key(|(board, slot)| (*board, slot.change.key()));
    let write_board = |slots: &[(BoardId, SlotDifference<'_>)]| {
        let mut bytes = Vec::new();
        slots.iter().for_each(|(board, slot)| slot.write(*board, &mut bytes));
        (slots[0].0, bytes.into())
    };
    slots.chunk_by(|left, right| left.0 == right.0).map(write_board).collect()
}
