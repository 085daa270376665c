//! A copy-on-write list of slots, sorted by item key.

use std::cmp::Ordering;
use std::sync::Arc;

use foldhash::HashSet;

use super::{ItemKey, Slot};

/// A write after a clone copies one chunk of at most this many pointers, and the list of chunks.
const MAX_CHUNK_LENGTH: usize = 128;

/// Two levels of shared vectors. No chunk is empty.
///
/// A general persistent map would store each id a second time as its key, in half-empty nodes.
#[derive(Clone, Default)]
pub(super) struct SlotList {
    chunks: Arc<Vec<Arc<Vec<KeyedSlot>>>>,
    length: usize,
    byte_count: u64,
}

/// A slot with the first bytes of its id, so that a search seldom follows a pointer into cold memory.
#[derive(Clone)]
struct KeyedSlot {
    prefix: u64,
    slot: Slot,
}

impl KeyedSlot {
    /// Compares this slot's key with `key`, whose id has `prefix`.
    #[inline]
    fn compare_key(&self, prefix: u64, key: ItemKey<'_>) -> Ordering {
        let compare_ids = || self.slot.id_bytes().cmp(key.id);
        self.prefix.cmp(&prefix).then_with(compare_ids).then_with(|| self.slot.key().birth.cmp(&key.birth))
    }

    fn new(slot: Slot) -> Self {
        Self { prefix: extract_prefix(slot.id_bytes()), slot }
    }
}

/// The first 8 bytes of `id`, padded with zeros. A smaller prefix implies a smaller id.
#[inline]
pub(crate) fn extract_prefix(id: &[u8]) -> u64 {
    match id.first_chunk() {
        Some(bytes) => u64::from_be_bytes(*bytes),
        None => id.iter().zip((0..8).rev()).map(|(&byte, index)| u64::from(byte) << (8 * index)).sum(),
    }
}

/// Where a key is in a [`SlotList`], or where it would be inserted.
#[derive(Clone, Copy)]
pub(super) struct Position {
    chunk_index: usize,
    slot_index: usize,
    is_occupied: bool,
}

/// The end of a [`SlotList`]: a part of one chunk, and the chunks after it.
struct Remainder<'a> {
    slots: &'a [KeyedSlot],
    chunks: &'a [Arc<Vec<KeyedSlot>>],
}

impl<'a> Remainder<'a> {
    fn peek(&self) -> Option<&'a KeyedSlot> {
        self.slots.first().or_else(|| self.chunks.first()?.first())
    }

    /// Removes the slot that [`Remainder::peek`] has returned.
    fn pop(&mut self) -> &'a Slot {
        if self.slots.is_empty() {
            (self.slots, self.chunks) = (&self.chunks[0], &self.chunks[1..]);
        }
        &self.slots.split_off_first().expect("no chunk is empty").slot
    }
}

impl SlotList {
    pub fn len(&self) -> usize {
        self.length
    }

    /// The total length of the slots.
    pub fn count_bytes(&self) -> u64 {
        self.byte_count
    }

    #[inline]
    pub fn find(&self, key: ItemKey<'_>) -> Position {
        let prefix = extract_prefix(key.id);
        let compare = |other: &KeyedSlot| other.compare_key(prefix, key);
        let later_chunks = self.chunks.get(1..).unwrap_or_default();
        let chunk_index = later_chunks.partition_point(|chunk| compare(&chunk[0]).is_le());
        let chunk = self.chunks.get(chunk_index).map_or(&[][..], |chunk| chunk);
        let result = chunk.binary_search_by(compare);
        Position {
            chunk_index,
            slot_index: result.unwrap_or_else(|index| index),
            is_occupied: result.is_ok(),
        }
    }

    #[inline]
    pub fn get(&self, position: Position) -> Option<&Slot> {
        position.is_occupied.then(|| &self.chunks[position.chunk_index][position.slot_index].slot)
    }

    /// Whether a slot beside `position`, which [`SlotList::find`] returned for a key with `id`, has the same id.
    #[inline]
    pub fn has_neighbor_with_id(&self, position: Position, id: &[u8]) -> bool {
        let Position { chunk_index, slot_index, is_occupied } = position;
        let Some(chunk) = self.chunks.get(chunk_index) else { return false };
        let previous = chunk[..slot_index].last().or_else(|| self.chunks[..chunk_index].last()?.last());
        let next = chunk.get(slot_index + usize::from(is_occupied));
        let next = next.or_else(|| self.chunks.get(chunk_index + 1)?.first());
        let prefix = extract_prefix(id);
        previous.into_iter().chain(next).any(|other| other.prefix == prefix && other.slot.id_bytes() == id)
    }

    /// Replaces or inserts `slot`. `position` must come from [`SlotList::find`] for its key.
    #[inline]
    pub fn put(&mut self, position: Position, slot: Slot) {
        if self.chunks.is_empty() {
            return self.push(slot);
        }
        let chunks = Arc::make_mut(&mut self.chunks);
        let chunk = Arc::make_mut(&mut chunks[position.chunk_index]);
        self.byte_count += slot.as_bytes().len() as u64;
        if position.is_occupied {
            let replaced = std::mem::replace(&mut chunk[position.slot_index].slot, slot);
            self.byte_count -= replaced.as_bytes().len() as u64;
            return;
        }
        if chunk.len() == chunk.capacity() {
            chunk.reserve_exact(8);
        }
        chunk.insert(position.slot_index, KeyedSlot::new(slot));
        self.length += 1;
        if chunk.len() > MAX_CHUNK_LENGTH {
            let upper_half = chunk.split_off(MAX_CHUNK_LENGTH / 2);
            chunk.shrink_to_fit();
            chunks.insert(position.chunk_index + 1, Arc::new(upper_half));
        }
    }

    /// Appends `slot`, whose key must exceed all others.
    pub fn push(&mut self, slot: Slot) {
        self.byte_count += slot.as_bytes().len() as u64;
        let chunks = Arc::make_mut(&mut self.chunks);
        match chunks.last_mut().filter(|chunk| chunk.len() < MAX_CHUNK_LENGTH) {
            Some(chunk) => Arc::make_mut(chunk).push(KeyedSlot::new(slot)),
            None => chunks.push(Arc::new(vec![KeyedSlot::new(slot)])),
        }
        self.length += 1;
    }

    pub fn last(&self) -> Option<&Slot> {
        Some(&self.chunks.last()?.last()?.slot)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Slot> + Clone {
        self.chunks.iter().flat_map(|chunk| chunk.iter()).map(|keyed| &keyed.slot)
    }

    /// The slots whose id is at least `start`.
    pub fn iter_from(&self, start: &[u8]) -> impl Iterator<Item = &Slot> + use<'_> {
        let position = self.find(ItemKey { id: start, ..ItemKey::default() });
        self.chunks[position.chunk_index..]
            .iter()
            .flat_map(|chunk| chunk.iter())
            .skip(position.slot_index)
            .map(|keyed| &keyed.slot)
    }

    /// An equal list that uses the memory of `other` for equal slots.
    pub fn share_slots(&self, other: &Self) -> Self {
        if self.is_same_allocation(other) {
            return self.clone();
        }
        let (mut shared, mut equal_count) = (self.clone(), 0);
        let mut others = other.chunks.iter().flat_map(|chunk| chunk.iter()).peekable();
        for (chunk_index, chunk) in self.chunks.iter().enumerate() {
            for (slot_index, KeyedSlot { prefix, slot }) in chunk.iter().enumerate() {
                let is_same = |other: &&KeyedSlot| other.slot.is_same_allocation(slot);
                let is_lower = |other: &KeyedSlot| other.compare_key(*prefix, slot.key()).is_lt();
                while others.next_if(|other| !is_same(other) && is_lower(other)).is_some() {}
                if others.next_if(is_same).is_some() {
                    equal_count += 1;
                } else if let Some(equal) = others.next_if(|other| other.slot == *slot) {
                    equal_count += 1;
                    shared.put(Position { chunk_index, slot_index, is_occupied: true }, equal.slot.clone());
                }
            }
        }
        if equal_count == self.length.max(other.length) { other.clone() } else { shared }
    }

    /// Calls `visit` with each slot that `earlier` lacks or has in another allocation.
    pub fn visit_changed_slots<'a>(&'a self, earlier: &Self, mut visit: impl FnMut(&'a Slot)) {
        let shared: HashSet<_> = earlier.chunks.iter().map(Arc::as_ptr).collect();
        for chunk in self.chunks.iter().filter(|chunk| !shared.contains(&Arc::as_ptr(chunk))) {
            let position = earlier.find(chunk[0].slot.key());
            let others = earlier.chunks[position.chunk_index..].iter().flat_map(|chunk| chunk.iter());
            let mut others = others.skip(position.slot_index).peekable();
            for KeyedSlot { prefix, slot } in chunk.iter() {
                let is_same = |other: &&KeyedSlot| other.slot.is_same_allocation(slot);
                let is_replaced =
                    |other: &&KeyedSlot| !is_same(other) && other.compare_key(*prefix, slot.key()).is_le();
                while others.next_if(is_replaced).is_some() {}
                if others.next_if(is_same).is_none() {
                    visit(slot);
                }
            }
        }
    }

    /// For each key whose slot is not one allocation in both lists, ascending, its slot here and in `other`.
    pub fn diff<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = (Option<&'a Slot>, Option<&'a Slot>)> {
        let [mut left, mut right] = [self, other].map(|list| Remainder { slots: &[], chunks: &list.chunks });
        std::iter::from_fn(move || {
            loop {
                if left.slots.is_empty() && right.slots.is_empty() {
                    let pairs = left.chunks.iter().zip(right.chunks);
                    let shared_count = pairs.take_while(|(left, right)| Arc::ptr_eq(left, right)).count();
                    (left.chunks, right.chunks) =
                        (&left.chunks[shared_count..], &right.chunks[shared_count..]);
                }
                let order = match (left.peek(), right.peek()) {
                    (None, None) => return None,
                    (Some(_), None) => Ordering::Less,
                    (None, Some(_)) => Ordering::Greater,
                    (Some(first), Some(second)) if first.slot.is_same_allocation(&second.slot) => {
                        _ = (left.pop(), right.pop());
                        continue;
                    }
                    (Some(first), Some(second)) => first.compare_key(second.prefix, second.slot.key()),
                };
                return Some((order.is_le().then(|| left.pop()), order.is_ge().then(|| right.pop())));
            }
        })
    }

    pub fn is_same_allocation(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.chunks, &other.chunks)
    }
}
