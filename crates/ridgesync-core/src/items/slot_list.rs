//! A copy-on-write list of slots, sorted by item key.

use std::cmp::Ordering;
use std::sync::Arc;

use foldhash::HashSet;

use super::chunk::{Chunk, KeyedSlot, SlotFilter};
use super::{ItemKey, Slot};

/// A write after a clone copies one chunk of at most this many pointers, and the list of chunks.
const MAX_CHUNK_LENGTH: usize = 128;

/// Two levels of shared vectors. No chunk is empty.
///
/// A general persistent map would store each id a second time as its key, in half-empty nodes.
#[derive(Clone, Default)]
pub(super) struct SlotList {
    chunks: Arc<Vec<Arc<Chunk>>>,
    length: usize,
    byte_count: u64,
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
    chunks: &'a [Arc<Chunk>],
}

impl<'a> Remainder<'a> {
    fn peek(&self) -> Option<&'a KeyedSlot> {
        self.slots.first().or_else(|| self.chunks.first()?.slots().first())
    }

    /// Removes the slot that [`Remainder::peek`] has returned.
    fn pop(&mut self) -> &'a Slot {
        if self.slots.is_empty() {
            (self.slots, self.chunks) = (self.chunks[0].slots(), &self.chunks[1..]);
        }
        &self.slots.split_off_first().expect("no chunk is empty").slot
    }
}

impl SlotList {
    pub fn from_chunks(chunks: Vec<Arc<Chunk>>) -> Self {
        Self {
            length: chunks.iter().map(|chunk| chunk.count_slots()).sum(),
            byte_count: chunks.iter().map(|chunk| chunk.count_bytes()).sum(),
            chunks: Arc::new(chunks),
        }
    }

    pub fn chunks(&self) -> impl Iterator<Item = &Arc<Chunk>> {
        self.chunks.iter()
    }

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
        let chunk_index = later_chunks.partition_point(|chunk| chunk.compare_first_key(prefix, key).is_le());
        let chunk = self.chunks.get(chunk_index).map_or(&[][..], |chunk| chunk.slots());
        let result = chunk.binary_search_by(compare);
        Position {
            chunk_index,
            slot_index: result.unwrap_or_else(|index| index),
            is_occupied: result.is_ok(),
        }
    }

    #[inline]
    pub fn get(&self, position: Position) -> Option<&Slot> {
        position.is_occupied.then(|| &self.chunks[position.chunk_index].slots()[position.slot_index].slot)
    }

    /// Whether a slot beside `position`, which [`SlotList::find`] returned for a key with `id`, has the same id.
    #[inline]
    pub fn has_neighbor_with_id(&self, position: Position, id: &[u8]) -> bool {
        let Position { chunk_index, slot_index, is_occupied } = position;
        let Some(chunk) = self.chunks.get(chunk_index).map(|chunk| chunk.slots()) else { return false };
        let previous =
            chunk[..slot_index].last().or_else(|| self.chunks[..chunk_index].last()?.slots().last());
        let next = chunk.get(slot_index + usize::from(is_occupied));
        let next = next.or_else(|| self.chunks.get(chunk_index + 1)?.slots().first());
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
        let chunk = Chunk::make_slots_mut(&mut chunks[position.chunk_index]);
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
            chunks.insert(position.chunk_index + 1, Arc::new(Chunk::new(upper_half)));
        }
    }

    /// Removes and returns the slot at `position`, which must come from [`SlotList::find`].
    pub fn remove(&mut self, position: Position) -> Option<Slot> {
        self.get(position)?;
        let chunks = Arc::make_mut(&mut self.chunks);
        let chunk = Chunk::make_slots_mut(&mut chunks[position.chunk_index]);
        let removed = chunk.remove(position.slot_index).slot;
        if chunk.is_empty() {
            chunks.remove(position.chunk_index);
        }
        self.length -= 1;
        self.byte_count -= removed.as_bytes().len() as u64;
        Some(removed)
    }

    /// Appends `slot`, whose key must exceed all others.
    pub fn push(&mut self, slot: Slot) {
        self.byte_count += slot.as_bytes().len() as u64;
        let chunks = Arc::make_mut(&mut self.chunks);
        match chunks.last_mut().filter(|chunk| chunk.count_slots() < MAX_CHUNK_LENGTH) {
            Some(chunk) => Chunk::make_slots_mut(chunk).push(KeyedSlot::new(slot)),
            None => chunks.push(Arc::new(Chunk::new(vec![KeyedSlot::new(slot)]))),
        }
        self.length += 1;
    }

    pub fn last(&self) -> Option<&Slot> {
        Some(&self.chunks.last()?.slots().last()?.slot)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Slot> + Clone {
        self.chunks.iter().flat_map(|chunk| chunk.slots()).map(|keyed| &keyed.slot)
    }

    /// See [`Chunk::scan_slots`].
    pub fn scan_slots(&self, mut visit: impl FnMut(&Slot)) {
        self.chunks.iter().for_each(|chunk| chunk.scan_slots(&mut visit));
    }

    /// The slots that match `filter`. It decompresses only the chunks that have one.
    pub fn iter_matches(&self, filter: SlotFilter) -> impl Iterator<Item = &Slot> {
        let chunks = self.chunks.iter().filter(move |chunk| chunk.may_match(filter));
        chunks
            .flat_map(|chunk| chunk.slots())
            .map(|keyed| &keyed.slot)
            .filter(move |slot| filter.matches(slot))
    }

    /// The slots whose id is at least `start`.
    pub fn iter_from(&self, start: &[u8]) -> impl Iterator<Item = &Slot> + use<'_> {
        let position = self.find(ItemKey { id: start, ..ItemKey::default() });
        self.chunks[position.chunk_index..]
            .iter()
            .flat_map(|chunk| chunk.slots())
            .skip(position.slot_index)
            .map(|keyed| &keyed.slot)
    }

    /// An equal list that uses the memory of `other` for equal slots.
    pub fn share_slots(&self, other: &Self) -> Self {
        if self.is_same_allocation(other) {
            return self.clone();
        }
        let (mut shared, mut equal_count) = (self.clone(), 0);
        let mut others = other.chunks.iter().flat_map(|chunk| chunk.slots()).peekable();
        for (chunk_index, chunk) in self.chunks.iter().enumerate() {
            for (slot_index, KeyedSlot { prefix, slot }) in chunk.slots().iter().enumerate() {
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

    /// Calls `visit` with each slot that `earlier` lacks or has in another allocation, in the chunks that may match `filter`.
    pub fn visit_changed_slots<'a>(
        &'a self,
        earlier: &Self,
        filter: Option<SlotFilter>,
        mut visit: impl FnMut(&'a Slot),
    ) {
        let shared: HashSet<_> = earlier.chunks.iter().map(|chunk| chunk.get_address()).collect();
        let changed = self.chunks.iter().filter(|chunk| !shared.contains(&chunk.get_address()));
        for chunk in changed.filter(|chunk| filter.is_none_or(|filter| chunk.may_match(filter))) {
            let chunk = chunk.slots();
            let position = earlier.find(chunk[0].slot.key());
            let others = earlier.chunks[position.chunk_index..].iter().flat_map(|chunk| chunk.slots());
            let mut others = others.skip(position.slot_index).peekable();
            for KeyedSlot { prefix, slot } in chunk {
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
                    let shared_count = pairs.take_while(|(left, right)| left.is_same(right)).count();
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

    /// Whether both have the same chunks, in either form.
    pub fn is_same_allocation(&self, other: &Self) -> bool {
        let has_same_chunks =
            || self.chunks.iter().zip(other.chunks.iter()).all(|(own, other)| own.is_same(other));
        Arc::ptr_eq(&self.chunks, &other.chunks)
            || ((self.length, self.byte_count) == (other.length, other.byte_count) && has_same_chunks())
    }
}
