//! The digest of a board as a client read it. It uses none of the engine's item code.

use std::borrow::Borrow;
use std::collections::BTreeMap;
use std::sync::Arc;

use fixedbitset::FixedBitSet;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Catalog;
use super::hashes::{get_counter_weight, hash_counter, hash_field, sum_hashes};

/// The low bits of the hash of a name and its value. A collision can only hide a wrong value.
pub(crate) type ValueHash = u16;

/// The digest of one board. Cloning is O(1).
#[derive(Clone, Debug)]
pub struct BoardContent {
    pub(super) board: usize,
    pub(super) content_hash: u32,
    pub(super) counter_checksum: u32,
    pub(super) changes: Arc<ItemChanges>,
}

/// How a board differs from its state at time 0. The counters of permanent supplies are left out.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ItemChanges {
    /// Each item that is new, changed or absent, as its distance from the previous one. Of several with one id, all.
    item_distances: Vec<u32>,
    /// For each of these, 0 if it is absent, or one more than the number of its values.
    lengths: Vec<u32>,
    value_hashes: Vec<[u8; 2]>,
}

impl ItemChanges {
    /// Each item that differs, ascending, with the hashes of its values unless it is absent.
    pub fn iter(&self) -> impl Iterator<Item = (u32, Option<Vec<ValueHash>>)> {
        let (mut item, mut hashes) = (0u32, self.value_hashes.iter().copied().map(ValueHash::from_le_bytes));
        self.item_distances.iter().zip(&self.lengths).map(move |(&distance, &length)| {
            item = item.wrapping_add(distance);
            (item, length.checked_sub(1).map(|count| hashes.by_ref().take(count as usize).collect()))
        })
    }

    fn new(mut items: Vec<(u32, Option<ValueHashes>)>) -> Self {
        items.sort_unstable_by_key(|(item, _)| *item);
        let (mut changes, mut previous) = (Self::default(), 0);
        for (item, hashes) in items {
            changes.item_distances.push(item - std::mem::replace(&mut previous, item));
            changes.lengths.push(hashes.as_ref().map_or(0, |hashes| hashes.len() as u32 + 1));
            changes
                .value_hashes
                .extend(hashes.iter().flatten().map(|&hash| (hash as ValueHash).to_le_bytes()));
        }
        changes
    }
}

type ValueHashes = SmallVec<[u64; 6]>;

impl Catalog {
    /// Digests the `items` of `board`, each an id with its fields and counters. `Value` is a JSON scalar.
    pub fn digest_board<Value: Serialize>(
        &self,
        board: usize,
        items: impl IntoIterator<
            Item = (
                impl AsRef<str>,
                impl Borrow<BTreeMap<String, Value>>,
                impl Borrow<BTreeMap<String, i64>>,
            ),
        >,
    ) -> BoardContent {
        let initial_items = self.get_initial_items(board);
        let mut is_present = FixedBitSet::with_capacity(initial_items.len());
        let (mut changes, mut content_hash, mut counter_checksum) = (Vec::new(), 0u64, 0u32);
        let (mut unchanged, mut repeated) = (Vec::new(), Vec::new());
        for (id, fields, counters) in items {
            let item = self.find_item(id.as_ref());
            let mut hashes: ValueHashes =
                fields.borrow().iter().map(|(name, value)| hash_field(name, value)).collect();
            for (name, &value) in counters.borrow().iter().filter(|(_, value)| **value != 0) {
                if self.is_permanent_supply(item) {
                    counter_checksum = counter_checksum
                        .wrapping_add(get_counter_weight(item, name).wrapping_mul(value as u32));
                } else {
                    hashes.push(hash_counter(name, value));
                }
            }
            let item_hash = sum_hashes(hashes.iter().copied());
            content_hash = content_hash.wrapping_add(xxh3_64_with_seed(id.as_ref().as_bytes(), item_hash));
            let is_initial = initial_items.contains(&item);
            if is_initial && is_present.put((item - initial_items.start) as usize) {
                repeated.push(item);
            }
            if !is_initial || item_hash != self.get_initial_hash(item) {
                changes.push((item, Some(hashes)));
            } else {
                unchanged.push((item, Some(hashes)));
            }
        }
        changes.extend(unchanged.into_iter().filter(|(item, _)| repeated.contains(item)));
        changes.extend(is_present.zeroes().map(|index| (initial_items.start + index as u32, None)));
        let changes = Arc::new(ItemChanges::new(changes));
        BoardContent { board, content_hash: content_hash as u32, counter_checksum, changes }
    }
}
