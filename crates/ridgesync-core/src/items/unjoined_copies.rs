//! Compares the slots of one key that a repair must not join, and withholds each copy that another of them makes outdated.
//!
//! Slots without a birth may be one task or several. The slots of a task with a birth stay apart while its winning key
//! names a board that the device does not store.

use smallvec::SmallVec;

use super::repair_scope::{RepairScope, list_linked_boards};
use super::reserved_names::{MERGED_FIELD, UNRELATED_PREFIX, format_name};
use super::{Birth, BoardMap, BoardState, Content, Slot, SlotData, StampedField, ValueRef};
use crate::{BoardId, Stamp};

/// The slots of one key on the boards of a device.
pub(super) struct UnjoinedCopies<'s, 'a> {
    slots: &'s [(BoardId, SlotData<'a>)],
    /// For each slot without a birth, the board of the create from which location keys lead to it, if that is known.
    origins: SmallVec<[Option<BoardId>; 8]>,
}

impl<'s, 'a> UnjoinedCopies<'s, 'a> {
    pub fn new(slots: &'s [(BoardId, SlotData<'a>)]) -> Self {
        let mut origins: SmallVec<[_; 8]> = slots.iter().map(|_| None).collect();
        for (origin, _) in
            slots.iter().filter(|(board, slot)| slot.birth == Birth::Unknown && slot.has_create(*board))
        {
            let mut unvisited = vec![*origin];
            while let Some(board) = unvisited.pop() {
                let Some(index) = slots.iter().position(|(other, _)| *other == board) else { continue };
                if origins[index].is_none() {
                    origins[index] = Some(*origin);
                    unvisited.extend(list_linked_boards(board, &slots[index].1));
                }
            }
        }
        Self { slots, origins }
    }

    /// For each copy that needs one, its board and the encoded operation that adds or voids minimum versions. With
    /// `stores_every_board`, the slots must be repaired, so that a remaining minimum came from an unrelated task.
    pub fn build_operations(&self, stores_every_board: bool) -> impl Iterator<Item = (BoardId, Vec<u8>)> {
        let copies = self.slots.iter().enumerate().filter(|(_, (board, slot))| slot.is_located(*board));
        copies.filter_map(move |(index, (board, slot))| {
            let is_refuted = |source| {
                let other_index = self.slots.iter().position(|(other, _)| *other == source);
                stores_every_board || other_index.is_some_and(|other| self.are_unrelated(index, other))
            };
            let sources = slot.list_minimums().map(|minimum| minimum.source);
            let refuted: Vec<_> = sources.filter(|source| is_refuted(*source)).collect();
            if !refuted.is_empty() {
                return Some((*board, slot.encode_refutation(*board, refuted)));
            }
            let related = self.slots.iter().enumerate().filter(|&(other_index, _)| {
                !stores_every_board && other_index != index && !self.are_unrelated(index, other_index)
            });
            let missing: Vec<_> = related.flat_map(|(_, other)| slot.list_missing_minimums(other)).collect();
            (!missing.is_empty()).then(|| (*board, slot.encode_minimums(missing)))
        })
    }

    /// Whether the copy at `index` and the slot at `other_index` are known to come from different creates.
    fn are_unrelated(&self, index: usize, other_index: usize) -> bool {
        let (copy, other) = (&self.slots[index].1, &self.slots[other_index].1);
        let origins = self.origins[index].zip(self.origins[other_index]);
        copy.birth == Birth::Unknown
            && (origins.is_some_and(|(left, right)| left != right) || copy.differs_in_create(other))
    }
}

/// Whether `destination` has a slot with the key of `slot` on `source` that holds another item, although neither has a
/// birth to tell them apart.
pub(super) fn holds_other_item(
    boards: &BoardMap,
    (source, slot): (BoardId, &Slot),
    destination: BoardId,
) -> bool {
    let key = slot.key();
    let Some(other) = boards.get(&destination).and_then(|state| state.get_slot_by_key(key)) else {
        return false;
    };
    let (task, other_data) = (slot.parse(), other.parse());
    if other.is_located()
        || !other_data.counters.is_empty()
        || boards[&destination].get_slot_by_key(other_data.get_successor_key(destination)).is_some()
        || task.content.get_stamp(&format_name(UNRELATED_PREFIX, destination)).is_some()
        || (other_data.content.created != Stamp::ZERO && task.differs_in_create(&other_data))
        || (task.has_create(source) && other_data.has_create(destination))
    {
        return true;
    }
    // A forwarding record has no values, so only the slots that it leads to can differ.
    let path = RepairScope::new(boards, [destination].into_iter(), key);
    if path.get_slot(source).is_some() {
        return false;
    }
    let has_create = |(board, state): &(&BoardId, &BoardState)| {
        state.get_slot_by_key(key).is_some_and(|slot| slot.parse().has_create(**board))
    };
    let origins = Vec::from_iter(boards.iter().filter(has_create).map(|(board, _)| *board));
    // Stored boards alone lead from the task's create to `source`, and none leads to `destination`. A repair removes
    // keys, so this counts only where a second create proves that another item has had the id.
    let is_other_origin = |origin: &BoardId| {
        let own = RepairScope::new(boards, [*origin].into_iter(), key);
        let mut linked = own.slots().iter().flat_map(|(board, slot)| list_linked_boards(*board, slot));
        own.get_slot(source).is_some()
            && linked.all(|board| board != destination && own.get_slot(board).is_some())
    };
    let mut slots = path.slots().iter().filter(|(_, slot)| slot.content.created != Stamp::ZERO);
    slots.any(|(_, slot)| task.differs_in_create(slot))
        || (other_data.location().is_some() && origins.len() > 1 && origins.iter().any(is_other_origin))
}

impl SlotData<'_> {
    /// Whether this slot on `board` still has the location key of the item's create.
    pub(super) fn has_create(&self, board: BoardId) -> bool {
        self.locations.iter().any(|key| (key.board, key.stamp) == (Some(board), self.content.created))
    }

    /// Marks this slot on `board` if the task without a birth that arrives with `incarnation` and `content` is another item.
    #[inline]
    pub(super) fn mark_merge(&mut self, board: BoardId, incarnation: Stamp, content: &Content<'_>) {
        if self.birth != Birth::Unknown || self.content.created.min(content.created) == Stamp::ZERO {
            return;
        }
        if incarnation == self.incarnation && self.content.contradicts_create(content) {
            let stamp = self.content.created.max(content.created);
            self.content
                .merge_fields(board, [StampedField::new(MERGED_FIELD, stamp, ValueRef::Null)].into_iter());
        }
    }

    /// Whether two items merged in this slot, and the result has not left it since.
    #[inline]
    pub(super) fn has_merged_items(&self) -> bool {
        self.birth == Birth::Unknown && self.content.fields.iter().any(|field| field.name == MERGED_FIELD)
    }

    /// Removes the mark of a merge. Whether a device sets it depends on the order of application, so no operation may list it.
    #[inline]
    pub(super) fn remove_merge_mark(&mut self) {
        if self.has_merged_items() {
            self.content.fields.retain(|field| field.name != MERGED_FIELD);
        }
    }

    /// Whether this copy of a task without a birth, and the slot `other` with its id, cannot come from one create.
    pub(super) fn differs_in_create(&self, other: &SlotData<'_>) -> bool {
        if self.incarnation != other.incarnation
            || !other.counters.is_empty()
            || self.content.contradicts_create(&other.content)
        {
            return true;
        }
        let mut initial_fields =
            other.list_client_fields().filter(|field| field.stamp == self.content.created);
        let has_other_field = initial_fields.any(|field| self.content.get_stamp(field.name).is_none());
        let has_lineages = self.list_lineages().next().is_some() && other.list_lineages().next().is_some();
        let is_shared = |name| other.list_lineages().any(|other_name| other_name == name);
        has_other_field || (has_lineages && !self.list_lineages().any(is_shared))
    }
}

impl Content<'_> {
    /// Whether the two creates differ in their stamp, or in a value that both still have. One transaction can create an
    /// id on several boards, with one stamp.
    pub(super) fn contradicts_create(&self, other: &Content<'_>) -> bool {
        let has_other_value = |own: &StampedField<'_>| {
            let index = other.fields.binary_search_by_key(&own.name, |field| field.name);
            index.is_ok_and(|index| {
                other.fields[index].stamp == own.stamp && other.fields[index].value != own.value
            })
        };
        self.created != other.created
            || self.fields.iter().any(|own| own.stamp == self.created && has_other_value(own))
    }
}
