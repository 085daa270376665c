//! What a device that cannot translate shows until snapshots replace its boards.
//!
//! A slot of a task with an untranslated birth is *provisional*, and local writes to it are untranslated too. If the task has
//! never left the board of its create, the slot gets its birth at once. A slot with a translated birth that may be of the same
//! task as a provisional one loses that birth, so that the two merge as earlier releases merged them. No operation ever
//! gets a birth from a guess, so a wrong merge lasts only as long as these boards.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use super::origins::hash_id;
use crate::items::reserved_names::{MERGED_FIELD, MINIMUM_PREFIX, format_name, is_identity_marker};
use crate::items::{
    AbsentField, Address, Birth, BoardMap, BoardState, Content, Effect, ItemKey, SliceOperation, Slot,
    SlotData, SlotDifference, SlotFilter, StampedField, ValueRef, visit_changed_matches, visit_changed_slots,
};
use crate::{BoardId, BoardSet, Stamp};

/// A condition on an operation, the stamp that it writes, and whether this device is its author.
pub type OperationFilter<'a> = &'a dyn Fn(&SliceOperation<'_>, Stamp, bool) -> bool;

/// Follows the changes of one device's boards.
#[derive(Clone, Debug, Default)]
pub struct ProvisionalSlots {
    /// The boards as of the last call of `find_changes`, and of `list_relabelings`.
    searched_boards: BoardMap,
    relabeled_boards: BoardMap,
    /// By the hash of an id, the boards with a slot of a moved task of an earlier release.
    boards_by_id: HashMap<u64, BTreeSet<BoardId>>,
}

/// Changes the births of slots of one board: those in its list, and then each that its slot proves.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Relabeling {
    /// For the id and the birth of a slot, the birth and the incarnation of the provisional slot that it becomes or joins.
    pub(crate) targets: BTreeMap<(Vec<u8>, Birth), (Birth, Stamp)>,
    /// The ids whose slot without a birth then has two tasks, and an edit or a delete of either one. It is listed as pending.
    pub(crate) ambiguous_ids: BTreeSet<Vec<u8>>,
}

impl ProvisionalSlots {
    /// The members of `boards` on which a provisional slot has changed since the last call. Also returns each changed supply
    /// whose board has a translated task with its id: an untranslated operation on that task changes the supply's slot.
    pub fn find_changes(&mut self, boards: &BoardMap) -> (BoardSet, BTreeSet<(BoardId, Vec<u8>)>) {
        let earlier = std::mem::replace(&mut self.searched_boards, boards.clone());
        let (mut changed, mut supplies) = (Vec::new(), BTreeSet::new());
        visit_changed_matches(boards, &earlier, Some(SlotFilter::Untranslated), |board, slot| {
            let key = slot.key();
            if !key.birth.is_untranslated() || changed.last() == Some(&board) {
                return;
            }
            if slot.is_provisional(board) {
                changed.push(board);
            } else if boards[&board].has_translated_slot(key.id) {
                supplies.insert((board, key.id.to_vec()));
            }
        });
        (changed.into_iter().collect(), supplies)
    }

    /// What the slots need that have changed since the last call. Apply the result, and repeat until it is empty.
    /// `has_operation` says whether the device has applied an operation on a board that matches a filter.
    pub fn list_relabelings(
        &mut self,
        boards: &BoardMap,
        mut has_operation: impl FnMut(BoardId, OperationFilter<'_>) -> bool,
    ) -> BTreeMap<BoardId, Relabeling> {
        let (earlier, mut changed) =
            (std::mem::replace(&mut self.relabeled_boards, boards.clone()), Vec::new());
        visit_changed_slots(boards, &earlier, |board, slot| {
            if let Some(data) = parse_released_task(board, slot) {
                if !data.is_unmoved(board) {
                    self.boards_by_id.entry(hash_id(data.id)).or_default().insert(board);
                }
                changed.push((board, slot.clone()));
            }
        });
        let mut relabelings = BTreeMap::<BoardId, Relabeling>::new();
        changed.sort_by(|left, right| left.1.id_bytes().cmp(right.1.id_bytes()));
        for changes in changed.chunk_by(|left, right| left.1.id_bytes() == right.1.id_bytes()) {
            self.relabel_namesakes(boards, changes, &mut has_operation, &mut relabelings);
        }
        relabelings
    }

    /// Frees the memory that only [`ProvisionalSlots::list_relabelings`] needs.
    pub fn clear_index(&mut self) {
        (self.relabeled_boards, self.boards_by_id) = Default::default();
    }

    /// Adds to `relabelings` what the id of the slots `changes` needs.
    fn relabel_namesakes(
        &self,
        boards: &BoardMap,
        changes: &[(BoardId, Slot)],
        has_operation: &mut impl FnMut(BoardId, OperationFilter<'_>) -> bool,
        relabelings: &mut BTreeMap<BoardId, Relabeling>,
    ) {
        let id = changes[0].1.id_bytes();
        let mut id_boards = self.boards_by_id.get(&hash_id(id)).cloned().unwrap_or_default();
        id_boards.extend(changes.iter().map(|(board, _)| *board));
        let states = id_boards.into_iter().filter_map(|board| Some((board, boards.get(&board)?)));
        let slots = states.flat_map(|(board, state)| {
            state.slots_with_id(id).filter_map(move |slot| Some((board, parse_released_task(board, slot)?)))
        });
        let (translated, provisional): (Vec<_>, Vec<_>) =
            slots.partition(|(_, slot)| slot.birth.is_translated());
        let mut targets = BTreeMap::new();
        for (board, slot) in &provisional {
            if boards[board].find_proven_birth(*board, slot).is_some() {
                relabelings.entry(*board).or_default();
            }
            let related = translated.iter().filter(|other| may_be_one_task((*board, slot), other));
            let mut related = Vec::from_iter(related);
            // Operations without a create stamp are on one task, most likely that which their board shows.
            if slot.content.created == Stamp::ZERO {
                let shown = related.into_iter().max_by_key(|(_, other)| other.rank_as_target(*board, slot));
                related = Vec::from_iter(shown);
            }
            // The author of an operation without facts can have seen either task, and only its causal past tells which.
            let mut residents = translated.iter().filter(|(other, _)| other == board && related.is_empty());
            if let Some(resident) = residents.find(|(_, other)| {
                slot.has_ambiguous_delete(*board, other, has_operation)
                    || slot.has_ambiguous_edit(*board, other, has_operation)
            }) {
                related.push(resident);
                relabelings.entry(*board).or_default().ambiguous_ids.insert(id.to_vec());
            }
            for (other_board, other) in related {
                let target =
                    ((other_board == board, slot.rank_presence(*board)), slot.birth, slot.incarnation);
                targets.entry(other.birth).and_modify(|best| *best = target.max(*best)).or_insert(target);
            }
        }
        for (board, slot) in translated {
            if let Some(&(_, birth, incarnation)) = targets.get(&slot.birth) {
                relabelings
                    .entry(board)
                    .or_default()
                    .targets
                    .insert((id.to_vec(), slot.birth), (birth, incarnation));
            }
        }
    }
}

/// Whether the `provisional` slot on `board` and the `translated` one can be of the same task.
fn may_be_one_task(
    (board, provisional): (BoardId, &SlotData<'_>),
    (other_board, translated): &(BoardId, SlotData<'_>),
) -> bool {
    if provisional.content.created.min(translated.content.created) == Stamp::ZERO {
        return board == *other_board;
    }
    // A departure of a release before 0.4 has no create stamp, so it also applies to a namesake that has arrived concurrently.
    let has_other_departure = provisional.tallies.task_balance < provisional.is_located(board).into()
        || provisional.has_released_departure_after(board, translated);
    if board == *other_board
        && (provisional.has_replaced(board, translated)
            || (has_other_departure && translated.is_located(board)))
    {
        return true;
    }
    if provisional.is_unmoved(board) {
        return translated.birth == Birth::from_released_create(board, provisional.incarnation);
    }
    (board == *other_board || !translated.is_unmoved(*other_board))
        && !provisional.content.contradicts_create(&translated.content)
}

fn parse_released_task(board: BoardId, slot: &Slot) -> Option<SlotData<'_>> {
    let data = slot.key().birth.is_from_earlier_release().then(|| slot.parse())?;
    (data.birth.is_translated() || data.is_provisional(board)).then_some(data)
}

impl BoardState {
    /// Whether a task with `id` has a slot with a translated birth.
    pub(crate) fn has_translated_slot(&self, id: &[u8]) -> bool {
        self.slots_with_id(id).any(|slot| slot.key().birth.is_translated())
    }

    /// Whether translation may change this state of `board`, which an earlier release has computed. A slot without a birth
    /// that has applied more than a create may have merged a task into a supply.
    pub(crate) fn may_need_translation(&self, board: BoardId) -> bool {
        self.slots().any(|slot| {
            let is_edited = slot.key().birth == Birth::Unknown && slot.tallies().slice_count > 1;
            (is_edited && !slot.id_bytes().is_empty()) || slot.is_provisional(board)
        })
    }

    /// Applies `relabeling` to this state of `board`.
    pub fn relabel_slots(&mut self, board: BoardId, relabeling: &Relabeling) {
        if !relabeling.targets.is_empty() {
            self.change_births(board, |state, slot| {
                let &(birth, incarnation) = relabeling.targets.get(&(slot.id.to_vec(), slot.birth))?;
                let target = state.get_slot_by_key(ItemKey { id: slot.id, birth }).map(Slot::parse);
                if target.as_ref().is_some_and(|target| target.has_replaced(board, slot)) {
                    return Some((birth, Stamp::ZERO));
                }
                // With the incarnation 0, the slot of a later task would prove the birth of the first.
                let is_later = slot
                    .birth
                    .board()
                    .is_some_and(|origin| slot.birth != Birth::from_released_create(origin, Stamp::ZERO));
                let incarnation = target.map_or(incarnation, |target| target.incarnation.max(incarnation));
                Some((birth, incarnation.max(Stamp::from_bits(is_later.into()))))
            });
        }
        relabeling.ambiguous_ids.iter().for_each(|id| self.withhold_slot(board, id));
        self.change_births(board, |state, slot| Some((state.find_proven_birth(board, slot)?, Stamp::ZERO)));
    }

    /// Lists the slot of `id` without a birth on `board` as pending, and removes any delete from it.
    fn withhold_slot(&mut self, board: BoardId, id: &[u8]) {
        let Some(slot) = self.get_slot_by_key(ItemKey { id, birth: Birth::Unknown }).cloned() else { return };
        let (name, mut data) = (format_name(MINIMUM_PREFIX, board), slot.parse());
        data.locations.retain(|key| key.board.is_some());
        let Some(arrival) = data.location() else { return };
        let mut markers = Content::default();
        markers.fields.push(StampedField::new(MERGED_FIELD, data.content.created, ValueRef::Null));
        let address = Address { stamp: Stamp::ZERO, board };
        markers.absent.push(AbsentField { name: &name, stamp: arrival.stamp.successor(), address });
        data.content.merge(board, &markers);
        self.overwrite_slot(data.to_slot(board, &mut Vec::new()));
        self.assign_suffixes(id);
    }

    /// Merges each slot for which `find_target` returns a birth and an incarnation into the slot with those.
    fn change_births(
        &mut self,
        board: BoardId,
        find_target: impl Fn(&Self, &SlotData<'_>) -> Option<(Birth, Stamp)>,
    ) {
        let (mut slots, mut differences, mut buffer) = (BTreeMap::new(), Vec::new(), Vec::new());
        let mut relabeled = Vec::new();
        for slot in self.slots() {
            match parse_released_task(board, slot).and_then(|data| find_target(self, &data)) {
                Some(target) => relabeled.push((slot, target)),
                None => _ = slots.insert(slot.key(), slot.clone()),
            }
        }
        for &(slot, (birth, incarnation)) in &relabeled {
            let change = SlotData { birth, incarnation, ..slot.parse() };
            let key = change.key();
            let merged = match slots.get(&key) {
                Some(target) => {
                    SlotDifference { change, base_count: u64::MAX, ..SlotDifference::default() }
                        .write(board, &mut differences);
                    // Each slot has counted only some of the slices, so an equal count has stated nothing.
                    SlotData { is_due: true, ..target.parse() }.to_slot(board, &mut buffer)
                }
                None => change.to_slot(board, &mut buffer),
            };
            slots.insert(key, merged);
        }
        let mut state = Self::default();
        slots.into_values().for_each(|slot| state.push_slot(slot).expect("the slots are ascending by key"));
        state.apply_difference(board, &differences);
        relabeled.iter().for_each(|(slot, _)| state.assign_suffixes(slot.id_bytes()));
        *self = state;
    }

    /// The birth of the task in the provisional `slot` on `board`, if no other task can have reached that slot.
    fn find_proven_birth(&self, board: BoardId, slot: &SlotData<'_>) -> Option<Birth> {
        let is_proven = (slot.birth, slot.incarnation) == (Birth::Unknown, Stamp::ZERO)
            && slot.is_unmoved(board)
            && slot.counters.is_empty()
            && slot.tallies.task_balance == i64::from(slot.is_located(board))
            && !slot.content.registers(board).any(|field| is_identity_marker(field.name))
            && self
                .slots_with_id(slot.id)
                .filter(|other| other.key().birth.is_from_earlier_release())
                .count()
                == 1;
        is_proven.then(|| Birth::from_released_create(board, slot.incarnation))
    }
}

impl Slot {
    /// Whether this slot on `board` has applied an untranslated operation that may be on a task.
    pub fn is_provisional(&self, board: BoardId) -> bool {
        self.key().birth.is_untranslated() && self.parse().is_provisional(board)
    }
}

impl SlotData<'_> {
    fn is_provisional(&self, board: BoardId) -> bool {
        let is_supply = (!self.counters.is_empty() || self.tallies.supply_balance < 0)
            && self.tallies.task_balance == 0
            && self.content.absent.is_empty()
            && self.locations.iter().all(|key| key.board.is_none_or(|other| other == board));
        self.birth.is_untranslated() && !self.id.is_empty() && !is_supply
    }

    /// Whether its keys are that of a create on `board`, and at most a delete.
    fn is_unmoved(&self, board: BoardId) -> bool {
        self.has_create(board)
            && self.locations.iter().all(|key| key.board.is_none_or(|other| other == board))
    }

    /// Whether a delete without facts has followed its only arrival on `board`, while the task of `other` was there too.
    fn has_ambiguous_delete(
        &self,
        board: BoardId,
        other: &SlotData<'_>,
        has_operation: &mut impl FnMut(BoardId, OperationFilter<'_>) -> bool,
    ) -> bool {
        let Some(delete) = self.location().filter(|key| key.board.is_none()) else { return false };
        (self.birth, self.incarnation, self.tallies.task_balance) == (Birth::Unknown, Stamp::ZERO, 0)
            && self.locations.iter().map(|key| key.board).eq([None, Some(board)])
            && other.location().is_some_and(|key| key.board == Some(board) && key.stamp < delete.stamp)
            && !has_operation(board, &|operation, stamp, _| {
                (operation.item, stamp) == (self.id, delete.stamp)
                    && operation.effect.is_delete()
                    && operation.facts.is_some()
            })
    }

    /// Whether its task is on `board` beside that of `other`, which lacks a value of a peer's edit without facts and birth that
    /// has followed its arrival. The log decides, since a later value in this slot can have replaced that of the edit.
    /// If this task has the later create, it keeps an edit with a dot, as in [`SlotData::rank_as_target`]. That lacks facts only
    /// if its author had both tasks in one slot.
    fn has_ambiguous_edit(
        &self,
        board: BoardId,
        other: &SlotData<'_>,
        has_operation: &mut impl FnMut(BoardId, OperationFilter<'_>) -> bool,
    ) -> bool {
        let Some(arrival) = other.location().filter(|key| key.board == Some(board)) else { return false };
        (self.birth, self.incarnation, self.tallies.task_balance) == (Birth::Unknown, Stamp::ZERO, 1)
            && self.tallies.slice_count > 1
            && self.is_located(board)
            && self.counters.is_empty()
            && has_operation(board, &|operation, stamp, is_own| {
                let Effect::Update { fields, .. } = &operation.effect else { return false };
                operation.key() == self.key()
                    && operation.facts.is_none()
                    && !is_own
                    && (self.content.created < other.content.created || operation.dot.is_none())
                    && stamp > arrival.stamp
                    && fields.iter().any(|field| other.content.get_stamp(field.name) < Some(stamp))
            })
    }

    /// Whether its incarnation has started after the task of `other` reached `board`, and is not that task's.
    fn has_replaced(&self, board: BoardId, other: &SlotData<'_>) -> bool {
        self.content.created > other.content.created
            && other.location().is_some_and(|key| key.board == Some(board) && key.stamp < self.incarnation)
    }

    /// Whether a move of a release before 0.4, which leaves the values on `board`, has won after the task of `other` arrived.
    fn has_released_departure_after(&self, board: BoardId, other: &SlotData<'_>) -> bool {
        self.has_departed(board)
            && !self.content.fields.is_empty()
            && self.content.absent.is_empty()
            && self.location().map(|key| key.stamp) > other.location().map(|key| key.stamp)
    }

    /// How likely the author of the operations in `provisional` saw this task on `board`. A slot with two tasks showed the later
    /// create, and of two values with one stamp that of the later addressed move, or else the greater. Translation decides alike.
    fn rank_as_target(&self, board: BoardId, provisional: &SlotData<'_>) -> impl Ord {
        let (is_located, arrival) = self.rank_presence(board);
        let stamps = provisional.content.registers(board).map(|field| field.stamp);
        let has_arrived_earlier = arrival < stamps.chain(provisional.location().map(|key| key.stamp)).max();
        let created = self.content.created;
        let initial_fields = self.content.fields.iter().filter(|field| field.stamp == created);
        let initial_values = Vec::from_iter(initial_fields.map(|field| (field.name, field.value)));
        let values = (created, arrival.filter(|_| self.content.has_addresses()), initial_values);
        (is_located, (is_located && has_arrived_earlier).then_some(values), arrival)
    }

    fn rank_presence(&self, board: BoardId) -> (bool, Option<Stamp>) {
        (self.is_located(board), self.location().map(|key| key.stamp))
    }
}
