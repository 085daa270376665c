//! The unit in which a board's slots are shared, compressed and decompressed.

use std::borrow::Cow;
use std::cell::RefCell;
use std::cmp::Ordering;
use std::sync::atomic::{self, AtomicBool};
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};
use zstd::bulk::{Compressor, Decompressor};

use super::key_hashes::{IndexScope, KeyHashes};
use super::slot_list::extract_prefix;
use super::{Birth, ItemKey, Slot};
use crate::varint::{Reader, write_prefixed};

/// This level has no entropy coding of literals. Level 1 takes 5% fewer bytes, and 55% more time to decompress.
const COMPRESSION_LEVEL: i32 = -1;

/// The memory of a decompressed slot besides its bytes: its [`KeyedSlot`], reference counts and the allocator's header.
pub(super) const SLOT_OVERHEAD_BYTES: u64 = 56;

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(COMPRESSION_LEVEL).expect("COMPRESSION_LEVEL is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// A slot with the first bytes of its id, so that a search seldom follows a pointer into cold memory.
#[derive(Clone)]
pub(super) struct KeyedSlot {
    pub prefix: u64,
    pub slot: Slot,
}

/// Consecutive slots, at least one. It has one or both of its forms, and derives the other on first use.
pub(super) struct Chunk {
    slots: OnceLock<Vec<KeyedSlot>>,
    compressed: OnceLock<Arc<CompressedChunk>>,
    /// Whether `slots` were read since the last [`Chunk::take_use`].
    is_used: AtomicBool,
}

/// The stored form of a chunk, with all that a start needs to know of its slots.
#[derive(Serialize, Deserialize)]
pub(super) struct CompressedChunk {
    slot_count: usize,
    /// The total length of the slots.
    byte_count: u64,
    #[serde(with = "serde_bytes")]
    first_id: Box<[u8]>,
    first_birth: Birth,
    /// A bit for each [`SlotFilter`] that any slot matches.
    filter_bits: u8,
    key_hashes: KeyHashes,
    /// One zstd frame of the slots, each with a length prefix.
    #[serde(with = "serde_bytes")]
    frame: Box<[u8]>,
}

/// The rare slots that a scan can find without decompressing the other chunks. The store has the results, so a filter that
/// matches more slots than before needs a new format version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SlotFilter {
    /// See [`Slot::is_pending`].
    Pending,
    /// It may have a conflict.
    Conflicting,
    /// Its item is deleted, and may have values to expire.
    Expirable,
    /// It is an item without a translated birth.
    Untranslated,
}

impl SlotFilter {
    const ALL: [Self; 4] = [Self::Pending, Self::Conflicting, Self::Expirable, Self::Untranslated];

    #[inline]
    pub(super) fn matches(self, slot: &Slot) -> bool {
        match self {
            Self::Pending => slot.is_pending(),
            Self::Conflicting => slot.may_have_conflict(),
            Self::Expirable => {
                !slot.is_located()
                    && (matches!(slot.key().birth, Birth::Supply { .. }) || slot.has_deleted_values())
            }
            Self::Untranslated => {
                // The slot with the empty id has the board's properties.
                let ItemKey { id, birth } = slot.key();
                birth.is_untranslated() && !id.is_empty()
            }
        }
    }

    fn to_bit(self) -> u8 {
        1 << self as u8
    }
}

impl KeyedSlot {
    pub fn new(slot: Slot) -> Self {
        Self { prefix: extract_prefix(slot.id_bytes()), slot }
    }

    /// Compares this slot's key with `key`, whose id has `prefix`.
    #[inline]
    pub fn compare_key(&self, prefix: u64, key: ItemKey<'_>) -> Ordering {
        let compare_ids = || self.slot.id_bytes().cmp(key.id);
        self.prefix.cmp(&prefix).then_with(compare_ids).then_with(|| self.slot.key().birth.cmp(&key.birth))
    }
}

impl Chunk {
    pub fn new(slots: Vec<KeyedSlot>) -> Self {
        Self { slots: slots.into(), compressed: OnceLock::new(), is_used: true.into() }
    }

    pub fn from_compressed(compressed: Arc<CompressedChunk>) -> Self {
        Self { slots: OnceLock::new(), compressed: compressed.into(), is_used: false.into() }
    }

    /// Decompresses them on first use.
    #[inline]
    pub fn slots(&self) -> &[KeyedSlot] {
        // Threads that share the chunk keep its cache line unless it is written.
        if !self.is_used.load(atomic::Ordering::Relaxed) {
            self.is_used.store(true, atomic::Ordering::Relaxed);
        }
        self.slots.get_or_init(|| self.expect_compressed().decompress())
    }

    /// Calls `visit` with each slot. It neither keeps them decompressed nor delays their eviction.
    pub fn scan_slots(&self, visit: impl FnMut(&Slot)) {
        let slots =
            self.slots.get().map_or_else(|| Cow::Owned(self.expect_compressed().decompress()), Cow::from);
        slots.iter().map(|keyed| &keyed.slot).for_each(visit);
    }

    /// The slots of `chunk`, or of a copy if it is shared. That discards the compressed form.
    #[inline]
    pub fn make_slots_mut(chunk: &mut Arc<Self>) -> &mut Vec<KeyedSlot> {
        let chunk = Arc::make_mut(chunk);
        chunk.slots();
        chunk.compressed.take();
        chunk.slots.get_mut().expect("Chunk::slots has set them")
    }

    /// Compresses the slots on first use.
    pub fn compress(&self, scope: IndexScope) -> &Arc<CompressedChunk> {
        self.compressed.get_or_init(|| {
            Arc::new(CompressedChunk::new(self.slots.get().expect("a chunk has one of its forms"), scope))
        })
    }

    pub fn count_slots(&self) -> usize {
        self.slots.get().map_or_else(|| self.expect_compressed().slot_count, Vec::len)
    }

    /// The total length of the slots.
    pub fn count_bytes(&self) -> u64 {
        match self.compressed.get() {
            Some(compressed) => compressed.byte_count,
            None => self.slots.get().map_or(0, |slots| count_slot_bytes(slots)),
        }
    }

    /// The memory of the decompressed form, or 0 without it.
    pub fn count_decompressed_bytes(&self) -> u64 {
        self.slots.get().map_or(0, |slots| self.count_bytes() + slots.len() as u64 * SLOT_OVERHEAD_BYTES)
    }

    /// Whether the slots were read or written since the last call.
    pub fn take_use(&self) -> bool {
        self.is_used.swap(false, atomic::Ordering::Relaxed)
    }

    /// Compares the key of the first slot with `key`, whose id has `prefix`.
    #[inline]
    pub fn compare_first_key(&self, prefix: u64, key: ItemKey<'_>) -> Ordering {
        match self.slots.get() {
            Some(slots) => slots[0].compare_key(prefix, key),
            None => {
                let CompressedChunk { first_id, first_birth, .. } = self.expect_compressed();
                ItemKey { id: first_id, birth: *first_birth }.cmp(&key)
            }
        }
    }

    /// Is false only if no slot matches `filter`.
    #[inline]
    pub fn may_match(&self, filter: SlotFilter) -> bool {
        self.compressed.get().is_none_or(|compressed| compressed.filter_bits & filter.to_bit() != 0)
    }

    /// Calls `visit` with the short hash of each slot that the index of `scope` lists.
    pub fn visit_key_hashes(&self, scope: IndexScope, visit: impl FnMut(u32)) {
        match self.compressed.get().and_then(|compressed| compressed.key_hashes.list_hashes(scope)) {
            Some(hashes) => hashes.for_each(visit),
            None => scope.compute_hashes(self.slots().iter().map(|keyed| &keyed.slot)).for_each(visit),
        }
    }

    /// Chunks with the same address have equal slots. A chunk that keeps only the compressed form of another has its address.
    #[inline]
    pub fn get_address(&self) -> usize {
        self.compressed.get().map_or(std::ptr::from_ref(self).addr(), |other| Arc::as_ptr(other).addr())
    }

    /// Whether both are one allocation, or have the same compressed form.
    #[inline]
    pub fn is_same(&self, other: &Self) -> bool {
        std::ptr::eq(self, other) || self.get_address() == other.get_address()
    }

    fn expect_compressed(&self) -> &CompressedChunk {
        self.compressed.get().expect("a chunk has one of its forms")
    }
}

/// The copy is for a write, so it has only the decompressed form.
impl Clone for Chunk {
    fn clone(&self) -> Self {
        Self::new(self.slots().to_vec())
    }
}

impl CompressedChunk {
    fn new(slots: &[KeyedSlot], scope: IndexScope) -> Self {
        let byte_count = count_slot_bytes(slots);
        let (mut bytes, mut filter_bits) = (Vec::with_capacity(byte_count as usize + 2 * slots.len()), 0);
        for KeyedSlot { slot, .. } in slots {
            write_prefixed(&mut bytes, slot.as_bytes());
            let filters = SlotFilter::ALL.into_iter().filter(|filter| filter.matches(slot));
            filter_bits = filters.fold(filter_bits, |bits, filter| bits | filter.to_bit());
        }
        let frame = COMPRESSOR.with_borrow_mut(|compressor| compressor.compress(&bytes));
        let ItemKey { id, birth } = slots[0].slot.key();
        Self {
            slot_count: slots.len(),
            byte_count,
            first_id: id.into(),
            first_birth: birth,
            filter_bits,
            key_hashes: KeyHashes::new(scope, slots.iter().map(|keyed| &keyed.slot)),
            // A copy of the exact length leaves no gap in the heap, as shrinking the buffer would.
            frame: frame.expect("compressing in memory cannot fail").as_slice().into(),
        }
    }

    #[cold]
    fn decompress(&self) -> Vec<KeyedSlot> {
        const INVARIANT: &str =
            "CompressedChunk::new has written the frame, and any stored copy has a checksum";
        const MAX_PREFIX_LENGTH: usize = 5;
        let capacity = self.byte_count as usize + MAX_PREFIX_LENGTH * self.slot_count;
        let bytes =
            DECOMPRESSOR.with_borrow_mut(|decompressor| decompressor.decompress(&self.frame, capacity));
        let bytes = bytes.expect(INVARIANT);
        let mut reader = Reader::new(&bytes);
        let read_slot = |_| KeyedSlot::new(Slot::from_saved_bytes(reader.read_prefixed().expect(INVARIANT)));
        (0..self.slot_count).map(read_slot).collect()
    }
}

fn count_slot_bytes(slots: &[KeyedSlot]) -> u64 {
    slots.iter().map(|keyed| keyed.slot.as_bytes().len() as u64).sum()
}
