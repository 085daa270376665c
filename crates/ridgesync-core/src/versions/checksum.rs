//! A checksum of the parts of a board that depend neither on the order of its slices nor on path compression.

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::BoardId;
use crate::items::{BoardState, Slot, ValueRef};

/// The checksum of the keys and tallies of all slots of `board`, and of the stamps, values and counts of its shown items.
/// It is 0 without slots. That of several boards is the wrapping sum.
pub fn compute_board_checksum(board: BoardId, state: &BoardState) -> u64 {
    let mut sum = 0;
    state.scan_slots(|slot| sum += u64::from(compute_slot_checksum(slot)));
    finish_board_checksum(board, sum)
}

/// The checksum of `board`, whose slots' checksums add up to `sum`.
pub(super) fn finish_board_checksum(board: BoardId, sum: u64) -> u64 {
    if sum == 0 { 0 } else { combine_hashes(xxh3_64(&board.0.to_le_bytes()), sum) }
}

pub(super) fn compute_slot_checksum(slot: &Slot) -> u32 {
    let tallies = slot.tallies();
    let counts = [tallies.slice_count, tallies.task_balance as u64, tallies.supply_balance as u64];
    let mut hash = counts.into_iter().fold(slot.key().compute_hash(), combine_hashes);
    if slot.shown_kind().is_none() {
        return hash as u32;
    }
    let data = slot.parse();
    for field in &data.content.fields {
        let (tag, bits) = match field.value {
            ValueRef::Null => (0, 0),
            ValueRef::Bool(value) => (1, value.into()),
            ValueRef::Int(value) => (2, value as u64),
            ValueRef::UInt(value) => (3, value),
            ValueRef::Float(bits) => (4, bits),
            ValueRef::Text(text) => (5, xxh3_64(text)),
        };
        let parts = [field.stamp.compute_hash(), tag, bits];
        hash = parts.into_iter().fold(xxh3_64_with_seed(field.name, hash), combine_hashes);
    }
    for counter in &data.counters {
        hash = combine_hashes(xxh3_64_with_seed(counter.name, hash), counter.exact_value() as u64);
    }
    hash as u32
}

#[inline]
fn combine_hashes(hash: u64, value: u64) -> u64 {
    xxh3_64(&(u128::from(hash) << 64 | u128::from(value)).to_le_bytes())
}
