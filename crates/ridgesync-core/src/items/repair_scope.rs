//! Joins the slots of a task on several boards, and derives the repair that gives each of them the result.

use std::collections::BTreeSet;

use smallvec::SmallVec;

use super::reserved_names::{MERGED_FIELD, Target};
use super::sparse_repair::{ELEMENT_LENGTH, SparseRepair};
use super::{
    Address, Birth, BoardMap, Content, Effect, ItemKey, Location, Register, SliceOperation, Slot, SlotData,
    ValueRef,
};
use crate::{BoardId, Stamp};

/// A repair carries no further value once it has this many bytes of them, so that it fits an entry. The others stay
/// stranded, so the next repair carries them.
pub(super) const MAX_CARRIED_LENGTH: usize = 4 << 20;

/// Above this many bytes of keys and field names on all its boards, the repair of a task is sparse.
pub const MAX_UNIFORM_LENGTH: usize = 256 << 10;

/// The slots of one task that a device stores.
pub(super) struct RepairScope<'a> {
    key: ItemKey<'a>,
    slots: Vec<(BoardId, SlotData<'a>)>,
    /// The index in `slots` of each board, ascending by board.
    indices: SmallVec<[(BoardId, usize); 8]>,
    /// Whether a repair carries all marks that the slots have under its winner.
    pub repeats_marks: bool,
}

impl<'a> RepairScope<'a> {
    /// The slots of `key` on `start_boards`, and on the boards that their open keys lead to.
    pub fn new(boards: &'a BoardMap, start_boards: impl Iterator<Item = BoardId>, key: ItemKey<'a>) -> Self {
        Self::with_known_slots(boards, start_boards, key, std::iter::empty())
    }

    /// Like [`RepairScope::new`]. `known_slots` are some of the slots of `key`, which then need no search.
    pub fn with_known_slots(
        boards: &'a BoardMap,
        start_boards: impl Iterator<Item = BoardId>,
        key: ItemKey<'a>,
        known_slots: impl Iterator<Item = (BoardId, &'a Slot)> + Clone,
    ) -> Self {
        let mut scope =
            Self { key, slots: Vec::with_capacity(4), indices: SmallVec::new(), repeats_marks: false };
        let mut unvisited: SmallVec<[BoardId; 8]> = start_boards.collect();
        while let Some(board) = unvisited.pop() {
            let known = || known_slots.clone().find(|(other, _)| *other == board).map(|(_, slot)| slot);
            if let Err(position) = scope.indices.binary_search_by_key(&board, |(board, _)| *board)
                && let Some(slot) = known().or_else(|| boards.get(&board)?.get_slot_by_key(key))
            {
                scope.indices.insert(position, (board, scope.slots.len()));
                let (_, data) = scope.slots.push_mut((board, SlotData::default()));
                slot.parse_into(data);
                data.resolve_move_state(board);
                unvisited.extend(list_linked_boards(board, data).chain(list_lost_boards(data)));
            }
        }
        scope
    }

    /// Whether the boards show the task twice, although it is deleted, or without a value that one of them knows of; or
    /// may hide a copy that other holders show, or list a lost move that those do not.
    pub fn is_inconsistent(&self) -> bool {
        if self.slots.iter().any(|(board, slot)| slot.may_hide_arrival(*board))
            || self.slots.iter().any(|(_, slot)| slot.has_move_after_final_delete())
        {
            return true;
        }
        let Some(winner) = self.find_winner() else { return false };
        if self.list_unconfirmed_marks(winner).next().is_some() {
            return true;
        }
        let mut located = self.slots.iter().filter(|(board, slot)| slot.is_located(*board));
        located.any(|(board, slot)| {
            let is_ahead = |register: Register<'_>| {
                slot.content.get_register(*board, register.name).is_none_or(|own| {
                    (own.stamp, own.value.is_some()) < (register.stamp, register.value.is_some())
                })
            };
            let is_behind = |(other_board, other): &(BoardId, SlotData<'_>)| match other.incarnation
                == slot.incarnation
            {
                true => other_board != board && list_fields(*other_board, other).any(is_ahead),
                false => other.incarnation > slot.incarnation,
            };
            let is_winner_stored = winner.board.is_none_or(|winner| self.get_slot(winner).is_some());
            (winner.board != Some(*board) && is_winner_stored)
                || self.slots.iter().any(|(other, slot)| other != board && slot.is_located(*other))
                || self.slots.iter().any(is_behind)
        })
    }

    pub fn slots(&self) -> &[(BoardId, SlotData<'a>)] {
        &self.slots
    }

    pub fn get_slot(&self, board: BoardId) -> Option<&SlotData<'a>> {
        let position = self.indices.binary_search_by_key(&board, |(board, _)| *board).ok()?;
        Some(&self.slots[self.indices[position].1].1)
    }

    pub fn find_winner(&self) -> Option<Location> {
        self.slots.iter().filter_map(|(_, slot)| slot.location()).max_by_key(Location::rank)
    }

    /// The repair in which `winner` wins, on each board that needs it. No key of the slots may be above `winner`.
    pub fn build_operations(
        &self,
        winner: Location,
        max_uniform_length: usize,
    ) -> Vec<(BoardId, SliceOperation<'a>)> {
        let (targets, locations) = self.select_targets(winner);
        let incarnation = self.slots.iter().map(|(_, slot)| slot.incarnation).max().unwrap_or_default();
        let content = self.join_content(winner, incarnation);
        let name_lengths =
            content.registers(BoardId::default()).map(|field| field.name.len() + ELEMENT_LENGTH);
        let uniform_length = targets.len() * (name_lengths.sum::<usize>() + locations.len() * ELEMENT_LENGTH);
        let mut sparse_repair = (uniform_length > max_uniform_length).then(|| {
            let stored_board = targets.iter().copied().find(|&board| self.get_slot(board).is_some());
            SparseRepair::new(winner, &locations, stored_board)
        });
        let build_operation = |board| {
            let effect = match (&mut sparse_repair, winner.board) {
                (Some(repair), _) => repair.build_effect(&content, board, self.get_slot(board)),
                (_, Some(winner)) if winner != board => {
                    Effect::Repair { content: content.without_values(winner), locations: locations.clone() }
                }
                _ => Effect::Repair { content: content.clone(), locations: locations.clone() },
            };
            let ItemKey { id, birth } = self.key;
            (
                board,
                SliceOperation {
                    item: id,
                    birth,
                    incarnation,
                    stated_count: None,
                    time: None,
                    field_stamps: Vec::new(),
                    dot: None,
                    facts: None,
                    effect,
                },
            )
        };
        targets.into_iter().map(build_operation).collect()
    }

    /// The boards that get a slice, and the location map of the repair.
    ///
    /// Each board in the map gets one, since the repair settles its key. Another holder's slot there can have an edit or a
    /// delete that this device lacks, and no key would lead to it afterwards.
    fn select_targets(&self, winner: Location) -> (BTreeSet<BoardId>, SmallVec<[Location; 2]>) {
        // The boards of an earlier repair list the conflict too.
        let has_new_verdict = self.repeats_marks || self.has_new_verdict(winner);
        let needs_slice = |(board, slot): &&(BoardId, SlotData<'_>)| {
            slot.is_due
                || slot.is_located(*board)
                || !slot.content.fields.is_empty()
                || (has_new_verdict && slot.has_winner(winner))
        };
        let mut unvisited: Vec<BoardId> =
            self.slots.iter().filter(needs_slice).map(|(board, _)| *board).chain(winner.board).collect();
        let (mut targets, mut joined) = (BTreeSet::new(), SlotData::default());
        joined.merge_locations(&[Location::new(winner.board, winner.stamp)]);
        while let Some(board) = unvisited.pop() {
            let (true, Some(slot)) = (targets.insert(board), self.get_slot(board)) else { continue };
            unvisited.extend(list_linked_boards(board, slot));
            // The moves that have lost to this copy lose again with it.
            let has_lost = winner.board != Some(board) && slot.is_located(board);
            let is_repeated = self.repeats_marks && slot.has_winner(winner);
            unvisited.extend(list_lost_boards(slot).filter(|_| has_lost || is_repeated));
            joined.merge_locations(&slot.locations);
            // A deleted task's values stay on their boards. A later move must lead back to each of them.
            if winner.board.is_none() {
                joined.merge_locations(&[Location::new(Some(board), Stamp::ZERO)]);
            }
        }
        self.add_verdicts(&mut joined, &targets);
        (targets, joined.locations)
    }

    /// The latest version of each field, with the values that must travel to the board of `winner`.
    fn join_content(&self, winner: Location, incarnation: Stamp) -> Content<'a> {
        let slots = self.slots.iter().filter(|(_, slot)| slot.incarnation == incarnation);
        let created = slots.clone().map(|(_, slot)| slot.content.created).max().unwrap_or_default();
        let mut content = Content { created, ..Content::default() };
        let Some(address) = winner.to_address() else { return content };
        // Devices of release 0.4 overrule a move unless `created` is above each expired delete.
        let final_deletes = slots.clone().filter_map(|(_, slot)| slot.content.find_final_delete());
        if let Some(stamp) = final_deletes.map(|field| field.stamp).max().filter(|stamp| *stamp >= created) {
            content.created = stamp.max(winner.stamp).successor();
        }
        let mut registers: Vec<_> = slots.flat_map(|(board, slot)| list_fields(*board, slot)).collect();
        registers
            .sort_by(|left, right| left.name.cmp(right.name).then_with(|| right.rank().cmp(&left.rank())));
        let mut carried_length = 0;
        for copies in registers.chunk_by(|left, right| left.name == right.name) {
            let latest = copies[0];
            let available = copies.iter().filter(|copy| copy.stamp == latest.stamp && copy.value.is_some());
            let value = available.clone().next().and_then(|copy| copy.value);
            // After a write-off, the winning board can lack a value that is addressed to it.
            let is_delivered = latest.address == address
                && (latest.value.is_some() || self.get_slot(address.board).is_none());
            let source =
                available.map(|copy| copy.address).filter(|source| source.board != address.board).max();
            let is_stranded = !is_delivered && source.is_some();
            // A value can have arrived under a written-off key above the winner. Only a higher address removes it there.
            let address = source
                .filter(|source| *source > address)
                .map_or(address, |source| Address { stamp: source.stamp.successor(), ..address });
            let is_carried = is_stranded && carried_length < MAX_CARRIED_LENGTH;
            if is_carried {
                carried_length += measure_register(&Register { value, ..latest });
            }
            content.push(match is_carried {
                true => Register { address, value, ..latest },
                false => Register { value: None, ..latest },
            });
        }
        content
    }
}

/// An upper bound on the encoded bytes of `register`.
pub(super) fn measure_register(register: &Register<'_>) -> usize {
    let text_length = if let Some(ValueRef::Text(text)) = register.value { text.len() } else { 0 };
    ELEMENT_LENGTH + register.name.len() + text_length
}

/// The registers of `slot`, which is on `board`, without those that concern only that copy.
pub(super) fn list_fields<'a>(board: BoardId, slot: &SlotData<'a>) -> impl Iterator<Item = Register<'a>> {
    slot.content
        .convert_expiry_tombstones(board)
        .filter(|field| Target::parse(field.name).is_none() && field.name != MERGED_FIELD)
}

/// The other boards that the open keys of `slot`, which is on `board`, name.
pub(super) fn list_linked_boards(board: BoardId, slot: &SlotData<'_>) -> impl Iterator<Item = BoardId> {
    slot.locations.iter().filter(move |key| key.is_open_elsewhere(board)).filter_map(|key| key.board)
}

/// The boards of the moves that `slot` marks. Without a birth, they can hold another item by now.
fn list_lost_boards(slot: &SlotData<'_>) -> impl Iterator<Item = BoardId> {
    let is_linked = slot.birth != Birth::Unknown;
    slot.lost_moves.list_marks().filter(move |_| is_linked).map(|(board, _)| board)
}
