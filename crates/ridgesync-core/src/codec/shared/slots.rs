//! What both sides know about the slots of each board: from the dictionary, and from the stream so far.

use smallvec::SmallVec;

use super::ranks::{Candidates, RankModel};
use crate::codec::entropy::range_coder::Coder;
use crate::codec::entropy::tables::get_or_grow;
use crate::codec::models::boards::BoardIndex;
use crate::codec::models::fields::KnownField;
use crate::items::{Birth, ItemKey, Tallies, extract_prefix};
use crate::{DecodeError, Stamp};

/// The index of a slot in the order of first appearance.
pub type SlotIndex = u32;

/// The list of a board that a slot is in. It only has to be the same on both sides, not to be right.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum SlotClass {
    /// A shown task.
    Task,
    /// A shown supply.
    Supply,
    /// An item that was moved away or deleted.
    Hidden,
}

impl SlotClass {
    /// Every class, by its number.
    pub const ALL: [Self; 3] = [Self::Task, Self::Supply, Self::Hidden];

    /// The class of a slot with `tallies`.
    pub fn from_tallies(tallies: Tallies) -> Self {
        match (tallies.supply_balance > 0, tallies.task_balance > 0) {
            (true, _) => Self::Supply,
            (false, true) => Self::Task,
            (false, false) => Self::Hidden,
        }
    }
}

/// One slot.
pub struct SlotRecord {
    id: SmallVec<[u8; 16]>,
    birth: Birth,
    /// The board that has the slot.
    pub board: BoardIndex,
    /// `None` until [`SlotTable::set_class`].
    pub class: Option<SlotClass>,
    /// The number of slices applied, if known.
    pub slice_count: Option<u32>,
    /// See [`SlotRecord::get_created`]. 0 if unknown.
    pub created: Stamp,
    /// The stamp of the stream's last move to the slot, or 0.
    pub last_move: Stamp,
    /// The fields that the stream has written or carried: a range of `SlotTable::fields`.
    field_start: u32,
    field_count: u16,
}

impl SlotRecord {
    /// The stamp of the item's create, if the stream has carried it, and with it all fields.
    #[inline]
    pub fn get_created(&self) -> Option<Stamp> {
        Some(self.created).filter(|created| *created != Stamp::ZERO)
    }
}

/// What [`SlotTable::get_memory_usage`] counts for an open board.
pub const BOARD_MEMORY: usize = 400;

/// Slots with more fields keep only the first ones.
const MAX_KNOWN_FIELD_COUNT: usize = 256;

/// The slots of one class on one board, ascending by id.
#[derive(Default)]
struct SlotList {
    /// Each slot with the sort key of its id.
    slots: Vec<(SortKey, SlotIndex)>,
    use_counts: Vec<u16>,
    total_use_count: u64,
    last_rank: usize,
}

/// The slots of all boards.
#[derive(Default)]
pub struct SlotTable {
    /// The sum of the lengths of all ids.
    id_length: usize,
    records: Vec<SlotRecord>,
    fields: Vec<KnownField>,
    /// For each board, 1 + its index in `lists`, or 0 if it is not open.
    list_indices: Vec<u32>,
    lists: Vec<[SlotList; 3]>,
    rank_models: [Option<Box<RankModel>>; 3],
}

impl SlotTable {
    /// Gives `board` empty lists, and returns true, unless it has lists.
    #[inline]
    pub fn open_board(&mut self, board: BoardIndex) -> bool {
        let is_new = *get_or_grow(&mut self.list_indices, board as usize) == 0;
        if is_new {
            self.lists.push(Default::default());
            self.list_indices[board as usize] = self.lists.len() as u32;
        }
        is_new
    }

    /// Adds a slot of the dictionary to `board`, in ascending order of `key`.
    #[inline]
    pub fn append_slot(&mut self, board: BoardIndex, key: ItemKey<'_>, tallies: Tallies) {
        let slot = self.add_slot(board, key, Some(tallies.slice_count as u32));
        let class = SlotClass::from_tallies(tallies);
        self.records[slot as usize].class = Some(class);
        let list = self.get_list_mut(board, class);
        list.insert(
            list.slots.len(),
            (get_sort_key(key.id), slot),
            tallies.slice_count.clamp(1, 1 << 12) as u16,
        );
    }

    /// Adds a slot that is in no list yet.
    #[inline]
    pub fn add_slot(&mut self, board: BoardIndex, key: ItemKey<'_>, slice_count: Option<u32>) -> SlotIndex {
        self.id_length += key.id.len();
        let (class, created, last_move, field_start, field_count) = Default::default();
        self.records.push(SlotRecord {
            id: SmallVec::from_slice(key.id),
            birth: key.birth,
            board,
            class,
            slice_count,
            created,
            last_move,
            field_start,
            field_count,
        });
        self.records.len() as u32 - 1
    }

    /// The record of `slot`.
    #[inline]
    pub fn get(&self, slot: SlotIndex) -> &SlotRecord {
        &self.records[slot as usize]
    }

    /// The record of `slot`, to change.
    #[inline]
    pub fn get_mut(&mut self, slot: SlotIndex) -> &mut SlotRecord {
        &mut self.records[slot as usize]
    }

    /// The item key of `slot`.
    #[inline]
    pub fn get_key(&self, slot: SlotIndex) -> ItemKey<'_> {
        let record = self.get(slot);
        ItemKey { id: &record.id, birth: record.birth }
    }

    /// The number of slots of `class` on the open `board`.
    #[inline]
    pub fn count_slots(&self, board: BoardIndex, class: SlotClass) -> usize {
        self.get_list(board, class).slots.len()
    }

    /// The slot at `rank` among those of `class` on the open `board`.
    #[inline]
    pub fn get_slot_at(&self, board: BoardIndex, class: SlotClass, rank: usize) -> SlotIndex {
        self.get_list(board, class).slots[rank].1
    }

    /// The class and the rank of `key` on the open `board`. The search starts with `likely_class`.
    #[inline]
    pub fn find_slot(
        &self,
        board: BoardIndex,
        key: ItemKey<'_>,
        likely_class: SlotClass,
    ) -> Option<(SlotClass, usize)> {
        let others = SlotClass::ALL.into_iter().filter(|&class| class != likely_class);
        std::iter::once(likely_class)
            .chain(others)
            .find_map(|class| Some((class, self.find_rank(board, class, key).ok()?)))
    }

    /// Codes the slot at `rank` in a list of the open `board`, as [`RankModel::code`] does. Also returns the rank.
    #[inline]
    pub fn code_rank<C: Coder>(
        &mut self,
        coder: &mut C,
        (board, class): (BoardIndex, SlotClass),
        rank: usize,
        min_rank: usize,
        draw_count: usize,
    ) -> Result<(SlotIndex, usize), DecodeError> {
        let list = &mut self.lists[self.list_indices[board as usize] as usize - 1][class as usize];
        if min_rank >= list.slots.len() {
            return Err(DecodeError::Malformed("a rank exceeds the slots of its board"));
        }
        let candidates = Candidates {
            use_counts: &list.use_counts,
            total_use_count: list.total_use_count,
            last_rank: list.last_rank,
        };
        let model = self.rank_models[class as usize].get_or_insert_with(|| Box::new(RankModel::new()));
        let rank = model.code(coder, rank, &candidates, min_rank, draw_count);
        if list.use_counts[rank] == u16::MAX {
            list.use_counts.iter_mut().for_each(|use_count| *use_count = use_count.div_ceil(2));
            list.total_use_count = list.use_counts.iter().map(|&use_count| u64::from(use_count)).sum();
        }
        list.use_counts[rank] += 1;
        (list.total_use_count, list.last_rank) = (list.total_use_count + 1, rank);
        Ok((list.slots[rank].1, rank))
    }

    /// Counts one more slice on `slot`.
    #[inline]
    pub fn count_slice(&mut self, slot: SlotIndex) {
        let count = &mut self.get_mut(slot).slice_count;
        *count = count.map(|count| count.wrapping_add(1));
    }

    /// Moves `slot` to the list of `class`.
    #[inline]
    pub fn set_class(&mut self, slot: SlotIndex, class: SlotClass) -> Result<(), DecodeError> {
        let &SlotRecord { board, class: old_class, .. } = self.get(slot);
        if old_class == Some(class) {
            return Ok(());
        }
        let duplicate = DecodeError::Malformed("a board has two slots with one key");
        if let Some(old_class) = old_class {
            let list = self.get_list(board, old_class);
            let rank = match list.slots.get(list.last_rank) {
                Some(&(_, last)) if last == slot => list.last_rank,
                _ => self.find_rank(board, old_class, self.get_key(slot)).map_err(|_| duplicate.clone())?,
            };
            self.get_list_mut(board, old_class).remove(rank);
        }
        let rank = self.find_rank(board, class, self.get_key(slot)).err().ok_or(duplicate)?;
        let key = get_sort_key(self.get_key(slot).id);
        self.get_list_mut(board, class).insert(rank, (key, slot), 1);
        self.get_mut(slot).class = Some(class);
        Ok(())
    }

    /// The fields that the stream has written to `slot` or carried from it, in no order.
    #[inline]
    pub fn get_fields(&self, slot: SlotIndex) -> &[KnownField] {
        let record = self.get(slot);
        &self.fields[record.field_start as usize..][..record.field_count.into()]
    }

    /// Merges `fields`, whose names are distinct, into the known fields of `slot`. The later stamp wins.
    #[inline]
    pub fn merge_fields(&mut self, slot: SlotIndex, fields: &[KnownField]) {
        let record = &mut self.records[slot as usize];
        let old_count = usize::from(record.field_count);
        for &field in fields {
            let (start, count) = (record.field_start as usize, usize::from(record.field_count));
            if let Some(known) =
                self.fields[start..][..old_count].iter_mut().find(|known| known.name == field.name)
            {
                *known = if field.stamp >= known.stamp { field } else { *known };
            } else if count < MAX_KNOWN_FIELD_COUNT {
                if start + count != self.fields.len() {
                    record.field_start = self.fields.len() as u32;
                    self.fields.extend_from_within(start..start + count);
                }
                self.fields.push(field);
                record.field_count += 1;
            }
        }
    }

    /// Gives `slot` the known fields of `source`, a slot of the same item. Later changes may show in both.
    #[inline]
    pub fn share_fields(&mut self, source: SlotIndex, slot: SlotIndex) {
        let &SlotRecord { created, field_start, field_count, .. } = self.get(source);
        let record = self.get_mut(slot);
        (record.created, record.field_start, record.field_count) = (created, field_start, field_count);
    }

    /// Forgets the fields of every slot.
    pub fn clear_fields(&mut self) {
        self.fields = Vec::new();
        for record in &mut self.records {
            (record.created, record.field_start, record.field_count) = Default::default();
        }
    }

    /// The bytes that [`SlotTable::clear_fields`] would free.
    pub fn get_field_memory_usage(&self) -> usize {
        self.fields.len() * 16
    }

    /// An estimate of the bytes allocated, other than for fields.
    pub fn get_memory_usage(&self) -> usize {
        self.id_length + self.records.len() * 100 + self.lists.len() * BOARD_MEMORY
    }

    #[inline]
    fn find_rank(&self, board: BoardIndex, class: SlotClass, item: ItemKey<'_>) -> Result<usize, usize> {
        let (slots, key) = (&self.get_list(board, class).slots, get_sort_key(item.id));
        let is_lower = |&(other, _): &(SortKey, SlotIndex)| other.to_integer() < key.to_integer();
        // The list is seldom in the cache. Unlike the probes of a binary search, these loads overlap.
        let stride = slots.len().div_ceil(16).max(1);
        let block_start =
            slots.iter().skip(stride - 1).step_by(stride).filter(|slot| is_lower(slot)).count() * stride;
        let start =
            block_start + slots[block_start..slots.len().min(block_start + stride)].partition_point(is_lower);
        if slots.get(start).is_none_or(|&(other, _)| other != key) {
            return Err(start);
        }
        let tie_count = match slots.get(start + 1) {
            Some(&(other, _)) if other == key => slots[start..].partition_point(|&(other, _)| other == key),
            _ => 1,
        };
        let result =
            slots[start..start + tie_count].binary_search_by(|&(_, slot)| self.get_key(slot).cmp(&item));
        result.map(|index| start + index).map_err(|index| start + index)
    }

    #[inline]
    fn get_list(&self, board: BoardIndex, class: SlotClass) -> &SlotList {
        &self.lists[self.list_indices[board as usize] as usize - 1][class as usize]
    }

    #[inline]
    fn get_list_mut(&mut self, board: BoardIndex, class: SlotClass) -> &mut SlotList {
        &mut self.lists[self.list_indices[board as usize] as usize - 1][class as usize]
    }
}

impl SlotList {
    #[inline]
    fn insert(&mut self, rank: usize, slot: (SortKey, SlotIndex), use_count: u16) {
        self.slots.insert(rank, slot);
        self.use_counts.insert(rank, use_count);
        self.total_use_count += u64::from(use_count);
        self.last_rank = rank;
    }

    fn remove(&mut self, rank: usize) {
        self.slots.remove(rank);
        self.total_use_count -= u64::from(self.use_counts.remove(rank));
        self.last_rank = usize::MAX;
    }
}

/// The start of an id, padded with zeros, and its length up to one more. Ids with different keys compare as their
/// keys do, and short ids with equal keys are equal.
#[derive(Clone, Copy, PartialEq)]
#[repr(C, packed(4))]
struct SortKey(u64, u32);

impl SortKey {
    /// Integers compare without a branch.
    #[inline]
    fn to_integer(self) -> u128 {
        u128::from(self.0) << 64 | u128::from(self.1)
    }
}

const SORT_KEY_LENGTH: usize = size_of::<u64>();

#[inline]
fn get_sort_key(id: &[u8]) -> SortKey {
    SortKey(extract_prefix(id), id.len().min(SORT_KEY_LENGTH + 1) as u32)
}
