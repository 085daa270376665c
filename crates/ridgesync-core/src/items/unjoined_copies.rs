//! Compares the slots of one key that a repair must not join, and withholds each copy that another of them makes outdated.
//!
//! Slots without a birth may be one task or several. The slots of a task with a birth stay apart while its winning key
//! names a board that the device does not store.

use std::collections::BTreeSet;

use smallvec::SmallVec;

use super::minimum_versions::Minimum;
use super::repair_scope::list_linked_boards;
use super::reserved_names::{MERGED_FIELD, Target};
use super::{Birth, Content, SlotData, StampedField, ValueRef};
use crate::{BoardId, Stamp};

/// The slots of one key on the boards of a device.
pub(super) struct UnjoinedCopies<'s, 'a> {
    slots: &'s [(BoardId, SlotData<'a>)],
    /// For each slot without a birth, the board of the create from which location keys lead to it, if that is known.
    origins: SmallVec<[Option<BoardId>; 8]>,
    /// The board of each due slot whose repair is withheld, with each board that the repair would have joined.
    withheld_links: BTreeSet<(BoardId, BoardId)>,
}

impl<'s, 'a> UnjoinedCopies<'s, 'a> {
    pub fn new(slots: &'s [(BoardId, SlotData<'a>)], withheld_links: BTreeSet<(BoardId, BoardId)>) -> Self {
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
        Self { slots, origins, withheld_links }
    }

    /// For each copy that needs one, its board and the encoded operation that adds minimum versions.
    pub fn build_operations(&self) -> impl Iterator<Item = (BoardId, Vec<u8>)> {
        let copies = self
            .slots
            .iter()
            .enumerate()
            .filter(|(_, (board, slot))| slot.is_located(*board) && slot.counters.is_empty());
        copies.filter_map(move |(index, (board, slot))| {
            let others = self.slots.iter().enumerate().filter(|&(other_index, _)| other_index != index);
            let mut missing = Vec::new();
            for (other_index, other) in others {
                if !self.are_unrelated(index, other_index) {
                    missing.extend(slot.list_missing_minimums(other));
                } else if self.withheld_links.contains(&(other.0, *board)) {
                    let minimums = slot.list_missing_minimums(other);
                    missing
                        .extend(minimums.filter(|minimum| self.may_apply_to_copy(*minimum, &other.1, slot)));
                }
            }
            (!missing.is_empty()).then(|| (*board, slot.encode_minimums(missing)))
        })
    }

    /// Whether `minimum` may stem from an operation on `copy`, whose task has passed the slot `source` of another create.
    fn may_apply_to_copy(&self, minimum: Minimum<'_>, source: &SlotData<'_>, copy: &SlotData<'_>) -> bool {
        // Concurrent creates on one board are one task.
        let may_share_birth = source.has_create(minimum.source) && source.incarnation == copy.incarnation;
        may_share_birth
            || match minimum.target {
                Target::Field(_) => {
                    minimum.stamp > source.content.created && source.incarnation <= copy.incarnation
                }
                // The slot on a stored winning board tells whose move has won.
                Target::Location => {
                    let winner = source.location().and_then(|key| key.board);
                    self.slots.iter().all(|(board, _)| Some(*board) != winner)
                }
            }
    }

    /// Whether the copy at `index` and the slot at `other_index` are known to come from different creates.
    fn are_unrelated(&self, index: usize, other_index: usize) -> bool {
        let (copy, other) = (&self.slots[index].1, &self.slots[other_index].1);
        let origins = self.origins[index].zip(self.origins[other_index]);
        copy.birth == Birth::Unknown
            && (origins.is_some_and(|(left, right)| left != right) || copy.differs_in_create(other))
    }
}

impl SlotData<'_> {
    /// Whether this slot on `board` still has the location key of the item's create.
    pub(super) fn has_create(&self, board: BoardId) -> bool {
        self.locations.iter().any(|key| (key.board, key.stamp) == (Some(board), self.content.created))
    }

    /// Prepares this slot on `board` for a task without a birth that arrives with `incarnation` and `content`. If that is
    /// another item, the slot forgets an item that has left, and marks the merge with one that is there.
    #[inline]
    pub(super) fn mark_merge(&mut self, board: BoardId, incarnation: Stamp, content: &Content<'_>) {
        if self.birth != Birth::Unknown || self.content.created.min(content.created) == Stamp::ZERO {
            return;
        }
        if !self.content.contradicts_create(content) {
            return;
        }
        // The author of a move of release 0.3, which has no addresses, saw the merged values.
        if content.has_addresses() && !self.is_located(board) {
            *self = Self { id: self.id, tallies: self.tallies, ..Self::default() };
        } else if incarnation == self.incarnation {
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
    fn differs_in_create(&self, other: &SlotData<'_>) -> bool {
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
