//! The materialized state of one board.

use std::cell::RefCell;
use std::fmt;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::compression::COMPRESSED_MARKER;
use super::slot::SUFFIX_LENGTH;
use super::slot_list::{Position, SlotList};
use super::value::to_str;
use super::{
    Conflict, Item, ItemKey, ItemKind, PendingTask, SliceOperation, Slot, SlotData, SlotDifference,
    SlotFilter, parse_slice,
};
use crate::varint::{Reader, write_prefixed};
use crate::{BoardId, DecodeError, Entry, Stamp};

/// The states of several boards. Cloning takes constant time.
pub type BoardMap = imbl::OrdMap<BoardId, BoardState>;

/// Applies every slice of `entry`, and adds the boards that `boards` lacks. Call it once per entry, in causal order.
pub fn apply_entry(boards: &mut BoardMap, entry: &Entry) {
    for (board, slice) in entry.as_ref().slices() {
        boards.entry(board).or_default().apply_slice(board, entry.stamp, slice);
    }
}

/// One slot for each item that an applied slice has named.
///
/// Cloning takes constant time, and clones share the slots that neither has changed. `==` also compares
/// repair flags, which depend on the order of application: compare [`BoardState::content_hash`] or
/// [`BoardState::items`] to test convergence.
#[derive(Clone, Default)]
pub struct BoardState {
    pub(super) slots: SlotList,
    pub(super) due_ids: imbl::OrdSet<Box<str>>,
    /// The slots that may have a conflict.
    pub(super) conflict_count: usize,
    pub(super) pending_count: usize,
}

thread_local! {
    static SLOT_BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

impl BoardState {
    /// Applies the slice on `board` of an entry with `stamp`. Call it once per entry, in causal order.
    pub fn apply_slice(&mut self, board: BoardId, stamp: Stamp, slice: &[u8]) {
        for operation in parse_slice(slice) {
            self.apply_operation(board, stamp, &operation);
        }
    }

    /// Applies one operation of a slice.
    pub fn apply_operation(&mut self, board: BoardId, stamp: Stamp, operation: &SliceOperation<'_>) {
        let (position, slot) =
            self.build_slot(board, operation.key(), |data| data.apply(board, stamp, operation));
        self.put_slot(position, slot);
    }

    /// Undoes the additions in `slice`, except for the times of the counters' last changes.
    pub(crate) fn subtract_additions(&mut self, board: BoardId, slice: &[u8]) {
        for operation in parse_slice(slice) {
            let mut added = SlotData::default();
            added.apply(board, Stamp::ZERO, &SliceOperation { time: None, ..operation.clone() });
            let (position, slot) =
                self.build_slot(board, operation.key(), |data| data.subtract_counters(&added));
            self.put_slot(position, slot);
        }
    }

    /// Applies the part on `board` of a [`Difference`](super::Difference), up to the first malformed slot. Call it
    /// once, in place of the slices that it stands for.
    pub fn apply_difference(&mut self, board: BoardId, bytes: &[u8]) {
        let (mut reader, mut difference) = (Reader::new(bytes), SlotDifference::default());
        while difference.read_in_place(&mut reader).is_ok() {
            let (position, slot) = self
                .build_slot(board, difference.change.key(), |data| data.apply_difference(board, &difference));
            self.put_slot(position, slot);
        }
    }

    /// The slots as the part on `board` of a [`Difference`](super::Difference), which turns an empty board into this one.
    pub fn to_difference(&self, board: BoardId) -> Vec<u8> {
        let mut bytes = Vec::new();
        for change in self.slots().map(Slot::parse) {
            SlotDifference { change, ..SlotDifference::default() }.write(board, &mut bytes);
        }
        bytes
    }

    /// The shown items, ascending by id. An id with a suffix is ordered as if it had none.
    pub fn items(&self, _board: BoardId) -> impl Iterator<Item = (&str, Item)> {
        self.shown_slots().map(|slot| (slot.id(), slot.parse_shown().to_item()))
    }

    /// The item `id`, if the board shows it.
    pub fn get_item(&self, _board: BoardId, id: &str) -> Option<Item> {
        let slot = self.get_slot(id.as_bytes()).filter(|slot| slot.shown_kind().is_some())?;
        Some(slot.parse_shown().to_item())
    }

    /// The tasks that are on this board but not among its items, in the order of [`BoardState::items`].
    pub fn pending_tasks(&self) -> impl Iterator<Item = (&str, PendingTask)> {
        self.pending_slots().map(|slot| (slot.id(), slot.parse_shown().to_pending_task()))
    }

    /// The slots of [`BoardState::pending_tasks`].
    pub fn pending_slots(&self) -> impl Iterator<Item = &Slot> {
        self.select_slots(SlotFilter::Pending).take(self.pending_count)
    }

    /// The names of the fields of the item `id` whose latest values have not arrived, ascending.
    pub(crate) fn list_missing_fields(&self, id: &str) -> Vec<String> {
        let slot = self.get_slot(id.as_bytes()).filter(|slot| slot.is_pending());
        slot.map(|slot| slot.parse_shown().to_pending_task().missing_fields).unwrap_or_default()
    }

    /// The board to which the last task with `id` has left `board`, unless that task is known to be deleted.
    pub fn find_departure(&self, board: BoardId, id: &str) -> Option<BoardId> {
        let slots = self.slots_with_id(id.as_bytes());
        let departures =
            slots.filter_map(|slot| Some((slot.key().birth, slot.parse().find_departure(board)?)));
        let departures = Vec::from_iter(departures);
        // Births order the tasks that one board has created, whatever the clocks of their moves.
        (departures.iter())
            .filter(|(birth, _)| !departures.iter().any(|(other, _)| other.reuses_id_of(*birth)))
            .map(|(_, departure)| departure)
            .max()
            .map(|(_, to)| *to)
    }

    /// The ids of the shown tasks, ascending.
    pub fn task_ids(&self) -> impl Iterator<Item = &str> + Clone {
        self.task_slots().map(Slot::id)
    }

    /// The slots of the shown tasks, ascending by id. Skipping over them is cheaper than over ids.
    pub fn task_slots(&self) -> impl Iterator<Item = &Slot> + Clone {
        self.slots.iter().filter(|slot| slot.shown_kind() == Some(ItemKind::Task))
    }

    /// Counts the shown items.
    pub fn count_items(&self) -> usize {
        self.shown_slots().count()
    }

    /// Hashes the ids, fields and counts of the shown items, without their stamps.
    pub fn content_hash(&self) -> u64 {
        let mut buffer = Vec::new();
        self.shown_slots().fold(0, |hash, slot| {
            buffer.clear();
            write_prefixed(&mut buffer, slot.id().as_bytes());
            slot.parse_shown().write_values(&mut buffer);
            xxh3_64_with_seed(&buffer, hash)
        })
    }

    /// The superseded moves, duplicate ids and counts below zero, ascending by item id.
    pub fn list_conflicts(&self, board: BoardId) -> Vec<Conflict> {
        self.list_slot_conflicts(board).into_iter().map(|(_, conflict)| conflict).collect()
    }

    /// Like [`BoardState::list_conflicts`], with the slot of each.
    pub(crate) fn list_slot_conflicts(&self, board: BoardId) -> Vec<(&Slot, Conflict)> {
        let (mut pairs, mut conflicts) = (Vec::new(), Vec::new());
        for slot in self.select_slots(SlotFilter::Conflicting).take(self.conflict_count) {
            slot.collect_conflicts(board, &mut conflicts);
            pairs.extend(conflicts.drain(..).map(|conflict| (slot, conflict)));
        }
        pairs
    }

    /// The ids of the slots that need a repair, ascending.
    pub fn due_items(&self) -> impl Iterator<Item = &str> {
        self.due_ids.iter().map(AsRef::as_ref)
    }

    /// The number of slots, shown or not.
    pub fn slot_count(&self) -> usize {
        self.slots.len()
    }

    /// Every slot, ascending by key.
    pub fn slots(&self) -> impl Iterator<Item = &Slot> + Clone {
        self.slots.iter()
    }

    /// Calls `visit` with every slot, ascending by key, and leaves the board as compressed as it was.
    pub fn scan_slots(&self, visit: impl FnMut(&Slot)) {
        self.slots.scan_slots(visit);
    }

    /// The slots that match `filter`, ascending by key. It decompresses only the chunks that have one.
    pub(crate) fn select_slots(&self, filter: SlotFilter) -> impl Iterator<Item = &Slot> {
        self.slots.iter_matches(filter)
    }

    /// The slots whose id, without its suffix, is at least `start`, ascending.
    pub fn slots_from(&self, start: &str) -> impl Iterator<Item = &Slot> + use<'_> {
        self.slots.iter_from(start.as_bytes())
    }

    /// The argument with which [`BoardState::slots_after`] continues after `slot`, whichever item keeps their shared id.
    pub fn format_cursor(&self, slot: &Slot) -> String {
        let is_id_shared = self.slots_with_id(slot.id_bytes()).any(Slot::has_suffix);
        slot.with_suffix(is_id_shared).id().to_owned()
    }

    /// The slots that follow the item which clients see as `id`, or would follow it. An id with a suffix names its item
    /// also after that has lost the suffix, or has left.
    pub fn slots_after(&self, id: &str) -> impl Iterator<Item = &Slot> + use<'_> {
        let slot = self.get_slot(id.as_bytes()).or_else(|| self.find_by_suffixed_id(id.as_bytes()));
        let start = slot.map_or(id.as_bytes(), Slot::id_bytes);
        let is_passed =
            |other: &&Slot| slot.map_or(other.id_bytes() == start, |slot| other.key() <= slot.key());
        self.slots.iter_from(start).skip(self.slots.iter_from(start).take_while(is_passed).count())
    }

    /// The slot of the shown or pending item that clients see as `id`.
    #[inline]
    pub fn get_slot(&self, id: &[u8]) -> Option<&Slot> {
        let find = |key_id, has_suffix| {
            self.slots_with_id(key_id).find(|slot| {
                slot.is_located()
                    && slot.has_suffix() == has_suffix
                    && (!has_suffix || slot.id().as_bytes() == id)
            })
        };
        find(id, false).or_else(|| find(strip_suffix(id)?, true))
    }

    /// The slot that clients see as `id` while it has a suffix.
    fn find_by_suffixed_id(&self, id: &[u8]) -> Option<&Slot> {
        self.slots_with_id(strip_suffix(id)?).find(|slot| slot.with_suffix(true).id().as_bytes() == id)
    }

    /// Whether an item is shown as `id` through its suffix. An item that was created with that text then needs one too.
    fn is_taken_by_suffix(&self, id: &[u8]) -> bool {
        self.find_by_suffixed_id(id).is_some_and(Slot::has_suffix)
    }

    /// The slot of `key`, shown or not.
    #[inline]
    pub fn get_slot_by_key(&self, key: ItemKey<'_>) -> Option<&Slot> {
        self.slots.get(self.slots.find(key))
    }

    /// The slots, shown or not, whose key has `id`.
    #[inline]
    pub fn slots_with_id<'a>(&'a self, id: &[u8]) -> impl Iterator<Item = &'a Slot> {
        self.slots.iter_from(id).take_while(move |slot| slot.id_bytes() == id)
    }

    /// Whether this state is an unchanged clone of `other`.
    pub(crate) fn is_same_allocation(&self, other: &Self) -> bool {
        self.slots.is_same_allocation(&other.slots)
    }

    /// Calls `visit` with each slot that was written since this state was a clone of `earlier`. After an eviction it
    /// can also get the other slots of the same chunks.
    pub(crate) fn visit_changed_slots<'a>(&'a self, earlier: &Self, visit: impl FnMut(&'a Slot)) {
        if !self.slots.is_same_allocation(&earlier.slots) {
            self.slots.visit_changed_slots(&earlier.slots, None, visit);
        }
    }

    /// For each key whose slot may differ in `other`, ascending, its slot here and there. It skips what the two states
    /// share, so it takes time in proportion to the writes since one was a clone of the other.
    pub fn diff<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = (Option<&'a Slot>, Option<&'a Slot>)> {
        self.slots.diff(&other.slots)
    }

    /// Replaces the slots with `keys` by those of `source`, if it has them.
    pub(crate) fn copy_slots<'a>(&mut self, source: &Self, keys: impl Iterator<Item = ItemKey<'a>>) {
        keys.filter_map(|key| source.get_slot_by_key(key)).for_each(|slot| self.set_slot(slot.clone()));
    }

    /// Inserts `slot`, or replaces the slot with its key. The other slots of this board decide about its suffix.
    pub(super) fn set_slot(&mut self, slot: Slot) {
        self.replace_slot(self.slots.find(slot.key()), slot.clone());
        self.update_due_id(slot.id_bytes());
        self.assign_suffixes(slot.id_bytes());
    }

    /// Appends `slot`. Fails unless its key exceeds all others.
    pub fn push_slot(&mut self, slot: Slot) -> Result<(), DecodeError> {
        if self.slots.last().is_some_and(|last| last.key() >= slot.key()) {
            return Err(DecodeError::Malformed("slots are not ascending by key"));
        }
        self.push_last_slot(slot);
        Ok(())
    }

    /// Puts `slot`, with its suffix if it has one, in place of the slot with its key. For a copy that is only read.
    pub fn overwrite_slot(&mut self, slot: Slot) {
        self.replace_slot(self.slots.find(slot.key()), slot);
    }

    fn push_last_slot(&mut self, mut slot: Slot) {
        if slot.is_located() && self.is_taken_by_suffix(slot.id_bytes()) {
            slot = slot.with_suffix(true);
        }
        if slot.is_due() {
            self.due_ids.insert(to_str(slot.id_bytes()).into());
        }
        self.conflict_count += usize::from(slot.may_have_conflict());
        self.pending_count += usize::from(slot.is_pending());
        self.slots.push(slot);
    }

    /// The slots whose id is in `start..end`; without `end`, up to the last.
    pub fn select_range(&self, start: &str, end: Option<&str>) -> Self {
        if start.is_empty() && end.is_none() {
            return self.clone();
        }
        let is_in_range = |slot: &&Slot| end.is_none_or(|end| slot.id_bytes() < end.as_bytes());
        let mut selection = Self::default();
        selection.extend(self.slots_from(start).take_while(is_in_range));
        selection
    }

    /// The bytes of its slots.
    pub fn count_bytes(&self) -> u64 {
        self.slots.count_bytes()
    }

    /// Appends the slots of `higher`, except those whose key does not exceed all keys of `self`.
    pub fn append(&mut self, higher: &Self) {
        if self.slot_count() == 0 {
            self.clone_from(higher);
        } else {
            self.extend(higher.slots());
        }
    }

    /// An equal state that uses the memory of `other` for equal slots, or `None` if this one already does.
    pub(crate) fn share_slots(&self, other: &Self) -> Option<Self> {
        let slots = self.slots.share_slots(&other.slots);
        (!slots.is_same_allocation(&self.slots)).then(|| Self { slots, ..self.clone() })
    }

    /// The plain form: each slot with a length prefix.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(self.slots().map(|slot| slot.as_bytes().len() + 2).sum());
        self.slots().for_each(|slot| write_prefixed(&mut bytes, slot.as_bytes()));
        bytes
    }

    /// Checks and reads what [`BoardState::to_bytes`] wrote.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(bytes);
        let mut state = Self::default();
        while !reader.is_empty() {
            state.push_slot(Slot::from_bytes(reader.read_prefixed()?)?)?;
        }
        Ok(state)
    }

    /// Like [`BoardState::from_bytes`] for a value whose checksum the store has verified, in the plain or the compressed
    /// form. It parses no slot.
    pub(crate) fn from_saved_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        if let [COMPRESSED_MARKER, bytes @ ..] = bytes {
            return Self::from_compressed_bytes(bytes);
        }
        let mut reader = Reader::new(bytes);
        let mut state = Self::default();
        while !reader.is_empty() {
            state.push_last_slot(Slot::from_saved_bytes(reader.read_prefixed()?));
        }
        Ok(state)
    }

    /// The position of `key`, and its slot after `update`.
    #[inline]
    fn build_slot<'a>(
        &'a self,
        board: BoardId,
        key: ItemKey<'a>,
        update: impl FnOnce(&mut SlotData<'a>),
    ) -> (Position, Slot) {
        let position = self.slots.find(key);
        let mut data = SlotData::default();
        match self.slots.get(position) {
            Some(slot) => slot.parse_into(&mut data),
            None => (data.id, data.birth) = (key.id, key.birth),
        }
        update(&mut data);
        (position, SLOT_BUFFER.with_borrow_mut(|buffer| data.to_slot(board, buffer)))
    }

    #[inline]
    pub(super) fn put_slot(&mut self, position: Position, slot: Slot) {
        let has_namesake = self.slots.has_neighbor_with_id(position, slot.id_bytes())
            || self.is_taken_by_suffix(slot.id_bytes());
        let was_due = self.slots.get(position).is_some_and(Slot::is_due);
        let changed = (has_namesake || was_due != slot.is_due()).then(|| slot.clone());
        self.replace_slot(position, slot);
        let Some(id) = changed.as_ref().map(Slot::id_bytes) else { return };
        self.update_due_id(id);
        if has_namesake {
            self.assign_suffixes(id);
        }
    }

    /// Lists `id` as due exactly if one of its slots is.
    pub(super) fn update_due_id(&mut self, id: &[u8]) {
        if self.slots_with_id(id).any(Slot::is_due) {
            self.due_ids.insert(to_str(id).into());
        } else {
            self.due_ids.remove(to_str(id));
        }
    }

    #[inline]
    fn replace_slot(&mut self, position: Position, slot: Slot) {
        let previous = self.slots.get(position);
        self.conflict_count += usize::from(slot.may_have_conflict());
        self.conflict_count -= usize::from(previous.is_some_and(Slot::may_have_conflict));
        self.pending_count += usize::from(slot.is_pending());
        self.pending_count -= usize::from(previous.is_some_and(Slot::is_pending));
        self.slots.put(position, slot);
    }

    /// Gives a suffix to each item with `id` on this board, except the one that arrived first.
    pub(super) fn assign_suffixes(&mut self, id: &[u8]) {
        let located = self.slots_with_id(id).filter(|slot| slot.is_located());
        let first = located.min_by_key(|slot| slot.get_arrival_stamp()).map(Slot::key);
        let first = first.filter(|_| !self.is_taken_by_suffix(id));
        let needs_suffix = |slot: &Slot| slot.is_located() && Some(slot.key()) != first;
        let outdated = self.slots_with_id(id).filter(|slot| slot.has_suffix() != needs_suffix(slot));
        for slot in outdated.map(|slot| slot.with_suffix(!slot.has_suffix())).collect::<Vec<_>>() {
            self.replace_slot(self.slots.find(slot.key()), slot);
        }
        let prefix = [id, b"~"].concat();
        let longer_ids =
            self.slots.iter_from(&prefix).map(Slot::id_bytes).take_while(|other| other.starts_with(&prefix));
        for other in
            longer_ids.filter(|other| strip_suffix(other) == Some(id)).map(<[u8]>::to_vec).collect::<Vec<_>>()
        {
            self.assign_suffixes(&other);
        }
    }

    fn shown_slots(&self) -> impl Iterator<Item = &Slot> {
        self.slots.iter().filter(|slot| slot.shown_kind().is_some())
    }

    fn extend<'a>(&mut self, slots: impl Iterator<Item = &'a Slot>) {
        for slot in slots {
            // An error means that the range overlaps, and the slot that is already there stays.
            self.push_slot(slot.clone()).ok();
        }
    }
}

/// `id` without its last bytes, if those have the form of a suffix.
#[inline]
pub(crate) fn strip_suffix(id: &[u8]) -> Option<&[u8]> {
    let length = id.len().checked_sub(SUFFIX_LENGTH).filter(|&length| id[length] == b'~')?;
    Some(&id[..length])
}

impl PartialEq for BoardState {
    fn eq(&self, other: &Self) -> bool {
        // The lengths tell most changed boards apart without a read of their slots.
        self.is_same_allocation(other)
            || (self.slots.count_bytes() == other.slots.count_bytes()
                && self.diff(other).all(|(slot, other_slot)| slot == other_slot))
    }
}

impl Eq for BoardState {}

impl fmt::Debug for BoardState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries(self.slots()).finish()
    }
}
