//! The hashes of fields and counters that the digest of a board sums.

use serde::Serialize;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::scenario::{Item, Scalar};

pub(crate) fn hash_field(name: &str, value: &impl Serialize) -> u64 {
    let mut json: SmallVec<[u8; 256]> = SmallVec::new();
    serde_json::to_writer(&mut json, value).expect("a scalar is valid JSON");
    xxh3_64_with_seed(&json, xxh3_64_with_seed(name.as_bytes(), 0))
}

/// Digests leave out a counter whose `value` is 0.
pub(crate) fn hash_counter(name: &str, value: i64) -> u64 {
    xxh3_64_with_seed(&value.to_le_bytes(), xxh3_64_with_seed(name.as_bytes(), 1))
}

/// A board's counter checksum is the sum of each count times its weight, so replay can add to it.
pub(crate) fn get_counter_weight(item: u32, name: &str) -> u32 {
    xxh3_64_with_seed(name.as_bytes(), item.into()) as u32 | 1
}

/// The hashes that a digest of `item` has while it is unchanged.
pub(crate) fn list_initial_hashes(item: &Item, is_permanent_supply: bool) -> impl Iterator<Item = u64> {
    let fields = item.fields.iter().filter(|(_, value)| **value != Scalar::Null);
    let counters = item.counters.iter().filter(move |(_, value)| !is_permanent_supply && **value != 0);
    (fields.map(|(name, value)| hash_field(name, value)))
        .chain(counters.map(|(name, &value)| hash_counter(name, value)))
}

pub(super) fn sum_hashes(hashes: impl Iterator<Item = u64>) -> u64 {
    hashes.fold(0, u64::wrapping_add)
}
