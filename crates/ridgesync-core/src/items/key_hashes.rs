//! Which slots the [`TaskIndex`](super::TaskIndex) lists, and their stored hashes. With those a start builds the index, and
//! decompresses no slot.

use serde::{Deserialize, Serialize};

use super::{Birth, Slot};
use crate::BoardId;

/// The mean number of entries in a bucket of a [`HashIndex`] is at most this.
const BUCKET_LENGTH: usize = 16;

/// A board, and the kind of device that indexes it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct IndexScope {
    pub board: BoardId,
    pub stores_every_board: bool,
}

/// The short hashes of the listed slots of one chunk. An index that lists more slots than before needs a new format version.
#[derive(Serialize, Deserialize)]
pub(super) struct KeyHashes {
    stores_every_board: bool,
    /// 4 bytes each, little-endian.
    #[serde(with = "serde_bytes")]
    bytes: Box<[u8]>,
}

/// An immutable multimap from short hashes to the indexes of boards, in about 8 bytes per entry.
#[derive(Clone, Debug, Default)]
pub(super) struct HashIndex {
    /// Grouped by bucket.
    entries: Vec<(u32, u32)>,
    /// The start of each bucket in `entries`, and the end of the last one.
    offsets: Vec<u32>,
}

impl IndexScope {
    /// Whether another board can have a slot of the item of `slot`, or `slot` needs a repair.
    #[inline]
    pub(super) fn needs_check(self, slot: &Slot) -> bool {
        let is_unmoved = || match slot.key().birth {
            Birth::Task { board, .. } => board == self.board && slot.tallies().slice_count == 1,
            Birth::Supply { .. } => true,
            // An archive lists only open slots, so it saves the parse.
            Birth::Unknown if self.stores_every_board => false,
            Birth::Unknown => {
                let data = slot.parse();
                !data.counters.is_empty() || (data.locations.len() == 1 && data.has_create(self.board))
            }
        };
        slot.is_due() || slot.is_pending() || !(slot.is_located() && is_unmoved())
    }

    /// Whether the index lists `slot`, which [needs a check](IndexScope::needs_check).
    #[inline]
    pub(super) fn lists_slot(self, slot: &Slot) -> bool {
        slot.is_due()
            || slot.is_pending()
            || !(self.stores_every_board || matches!(slot.key().birth, Birth::Supply { .. }))
            || slot.has_deleted_values()
    }

    /// The short hash of each of `slots` that the index lists.
    pub(super) fn compute_hashes<'a>(
        self,
        slots: impl Iterator<Item = &'a Slot>,
    ) -> impl Iterator<Item = u32> {
        let listed = slots.filter(move |slot| self.lists_slot(slot) && self.needs_check(slot));
        listed.map(|slot| shorten_hash(slot.key().compute_hash()))
    }
}

impl KeyHashes {
    pub fn new<'a>(scope: IndexScope, slots: impl Iterator<Item = &'a Slot>) -> Self {
        let bytes = Vec::from_iter(scope.compute_hashes(slots).flat_map(u32::to_le_bytes));
        Self { stores_every_board: scope.stores_every_board, bytes: bytes.as_slice().into() }
    }

    /// `None` if another kind of device has computed them. Replicas in one process can share chunks.
    pub fn list_hashes(&self, scope: IndexScope) -> Option<impl Iterator<Item = u32>> {
        let hashes = self.bytes.as_chunks().0.iter().map(|bytes| u32::from_le_bytes(*bytes));
        (self.stores_every_board == scope.stores_every_board).then_some(hashes)
    }
}

impl HashIndex {
    /// `visit_entries` passes `entry_count` short hashes and board indexes to its argument. It is called twice.
    pub fn new(entry_count: usize, visit_entries: impl Fn(&mut dyn FnMut(u32, u32))) -> Self {
        let bucket_count = entry_count / BUCKET_LENGTH + 1;
        let mut offsets = vec![0; bucket_count + 1];
        visit_entries(&mut |hash, _| offsets[find_bucket(hash, bucket_count)] += 1);
        (1..=bucket_count).for_each(|bucket| offsets[bucket] += offsets[bucket - 1]);
        // Each offset is the end of its bucket, and moves to the start as that is filled.
        let mut entries = vec![(0, 0); entry_count];
        visit_entries(&mut |hash, board_index| {
            let offset = &mut offsets[find_bucket(hash, bucket_count)];
            *offset -= 1;
            entries[*offset as usize] = (hash, board_index);
        });
        Self { entries, offsets }
    }

    /// The board index of each entry with the short form of `hash`.
    #[inline]
    pub fn list_board_indexes(&self, hash: u64) -> impl Iterator<Item = u32> {
        let hash = shorten_hash(hash);
        let bucket = find_bucket(hash, self.offsets.len().saturating_sub(1));
        let range =
            self.offsets.get(bucket..bucket + 2).map_or(0..0, |ends| ends[0] as usize..ends[1] as usize);
        self.entries[range].iter().filter(move |entry| entry.0 == hash).map(|entry| entry.1)
    }

    /// Removes the entries for whose board index `is_removed` holds.
    pub fn remove_boards(&mut self, is_removed: impl Fn(u32) -> bool) {
        let kept = self.entries.iter().filter(|entry| !is_removed(entry.1));
        *self = Self::new(kept.clone().count(), |visit| {
            kept.clone().for_each(|&(hash, board_index)| visit(hash, board_index))
        });
    }
}

#[inline]
fn shorten_hash(hash: u64) -> u32 {
    hash as u32
}

#[inline]
fn find_bucket(hash: u32, bucket_count: usize) -> usize {
    ((u64::from(hash) * bucket_count as u64) >> u32::BITS) as usize
}
