//! Differences that say less about departed tasks. No receiver may apply them: their lengths only bound what other
//! item rules could save (journal/decisions/forwarding-records.md).

use std::collections::HashSet;

use anyhow::Result;
use ridgesync_core::BoardId;
use ridgesync_core::items::{BoardMap, BoardState, Difference, SlotDifference};
use ridgesync_core::varint::Reader;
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
}

impl Loss {
    pub const ALL: [Self; 3] = [Self::Slot, Self::Id, Self::Fields];

    /// The lossy form of `difference`, for a receiver with `boards`.
    pub fn apply_to(self, difference: &Difference, boards: &BoardMap) -> Result<Difference> {
        // The codec takes ids of at least 16 digits as hexadecimal, and constant digits cost nothing.
        let hash_id =
            |(_, slot): &(_, SlotDifference<'_>)| format!("{:012x}aaaa", xxh3_64(slot.change.id) >> 16);
        let hashed_ids: Vec<_> = read_slots(difference)?.iter().map(hash_id).collect();
        let slots = read_slots(difference)?;
        let mut kept_keys: HashSet<_> =
            boards.values().flat_map(BoardState::slots).map(|slot| slot.key()).collect();
        let staying = slots.iter().filter(|(board, slot)| !slot.change.has_departed(*board));
        kept_keys.extend(
            staying.filter(|(_, slot)| !slot.change.locations.is_empty()).map(|(_, slot)| slot.change.key()),
        );
        let mut result = Vec::new();
        for ((board, mut slot), hashed_id) in slots.into_iter().zip(&hashed_ids) {
            let change = &mut slot.change;
            let has_passed_through = change.has_departed(board) && !kept_keys.contains(&change.key());
            match self {
                Self::Slot if has_passed_through => continue,
                Self::Id if has_passed_through && change.id.len() >= MIN_HASHED_ID_LENGTH => {
                    change.id = hashed_id.as_bytes()
                }
                Self::Fields if change.has_departed(board) => change.content.absent.clear(),
                _ => {}
            }
            result.push((board, slot));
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
