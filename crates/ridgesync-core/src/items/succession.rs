//! Gives a task without a birth a *successor* with one, when the slot on its destination belongs to another item.
//!
//! The move deletes the old slot, and moves the successor from the same board. That delete is repeated above every concurrent
//! move, and the moves and edits that reach the old task are passed on to the successor.

use std::collections::BTreeSet;

use smallvec::smallvec;

use super::expiry::EXPIRED_BOARD;
use super::repair_scope::{MAX_CARRIED_LENGTH, RepairScope, measure_register};
use super::reserved_names::Target;
use super::restoration::{LoggedOperation, find_copy};
use super::shared_log::SharedLog;
use super::{Address, Birth, BoardMap, BoardState, Content, ItemKey, Location, Slot, SlotData};
use crate::serialization::compute_hash;
use crate::{BoardId, Stamp};

/// The generations from this one on are those of successors, so no create has one.
pub(super) const FIRST_SUCCESSOR_GENERATION: u32 = 1 << 31;

impl Birth {
    /// Whether a create has given a task this birth, and no succession or separation.
    pub(crate) fn is_from_create(self) -> bool {
        matches!(self, Self::Task { generation: ..FIRST_SUCCESSOR_GENERATION, .. })
    }

    /// Whether it is unknown, or a succession or a separation has given it to a task of unknown birth.
    pub(crate) fn is_from_earlier_release(self) -> bool {
        matches!(self, Self::Unknown | Self::Task { generation: FIRST_SUCCESSOR_GENERATION.., .. })
    }
}

impl<'a> SlotData<'a> {
    /// The key of the successor of this slot on `board`. Concurrent moves from there choose the same one.
    pub(super) fn get_successor_key(&self, board: BoardId) -> ItemKey<'a> {
        let hash = compute_hash(&(self.incarnation, self.content.created)) as u32;
        ItemKey { id: self.id, birth: Birth::Task { board, generation: FIRST_SUCCESSOR_GENERATION | hash } }
    }

    /// The encoded operation that deletes this task above its winning key, if that is a move.
    pub(super) fn encode_overruling_delete(&self) -> Option<Vec<u8>> {
        let winner = self.location().filter(|key| key.board.is_some())?;
        let delete = Location::new(None, Stamp(winner.stamp.0.saturating_add(1)));
        Some(self.encode_repair_with_keys(Content::default(), smallvec![delete]))
    }

    /// The moves of this old task that have lost to the succession itself, and that `successor` does not report yet.
    fn list_lost_moves(&self, successor: &SlotData<'_>) -> Vec<Address> {
        let get_stamp = |slot: &SlotData<'_>| slot.location().map(|winner| winner.stamp);
        if self.locations.iter().any(|key| Some(Stamp(key.stamp.0.saturating_add(1))) == get_stamp(self)) {
            return Vec::new();
        }
        let is_lost = |key: &&Location| {
            key.is_superseded
                && !self.is_due
                && Some(key.stamp) < get_stamp(successor)
                && successor.locations.iter().all(|own| own.board != key.board)
        };
        self.locations.iter().filter(is_lost).filter_map(|key| key.to_address()).collect()
    }

    /// The encoded operations, each with its board, that give this first slot of a successor, which is on `board`, the
    /// move of its old task to `destination`. An ordinary repair then moves the values.
    pub(super) fn encode_late_move(&self, board: BoardId, destination: Address) -> Vec<(BoardId, Vec<u8>)> {
        let key = Location::new(Some(destination.board), destination.stamp);
        let mut joined = SlotData::default();
        match self.location().filter(|winner| winner.rank() > key.rank()) {
            Some(winner) => joined.merge_locations(&[winner, Location { is_superseded: true, ..key }]),
            None => joined.merge_locations(&[key]),
        };
        let operation = self.encode_repair_with_keys(self.content.without_values(board), joined.locations);
        BTreeSet::from([board, destination.board])
            .into_iter()
            .map(|board| (board, operation.clone()))
            .collect()
    }

    /// The encoded operation that copies the later fields of this slot to `successor`.
    fn encode_late_edits(&self, successor: &SlotData<'_>) -> Option<Vec<u8>> {
        // The tombstones of an expiry of release 0.4 are no edits.
        if self.content.find_final_delete().is_some_and(|field| field.stamp >= self.content.created) {
            return None;
        }
        // A separation overwrites the values of another task here, each with the next stamp.
        let is_separated = self.content.has_shared_mark();
        let (mut content, mut length) = (Content::default(), 0);
        for mut register in self.content.registers(BoardId::default()) {
            let is_held = register.value.is_some() || register.address.board == EXPIRED_BOARD;
            let own_stamp = successor.content.get_stamp(register.name);
            let is_later = own_stamp.map(|stamp| Stamp(stamp.0.saturating_add(is_separated.into())))
                < Some(register.stamp);
            if is_held && is_later && length < MAX_CARRIED_LENGTH {
                register.address.stamp = Stamp(0);
                length += measure_register(&register);
                content.push(register);
            }
        }
        (length > 0).then(|| successor.encode_repair(content))
    }
}

/// The encoded operations, each with its board, that `slot` on `board` needs if its task has a successor or is one.
///
/// Concurrent moves from two boards give a task two successors. The one from the lower board stays, and gets all moves and edits.
pub(super) fn build_succession_repairs(
    boards: &BoardMap,
    board: BoardId,
    slot: &Slot,
) -> Vec<(BoardId, Vec<u8>)> {
    let key = slot.key();
    let (data, source, successor_key) = match key.birth {
        Birth::Unknown if !slot.is_located() => {
            let data = slot.parse();
            let successor_key = data.get_successor_key(board);
            (data, board, successor_key)
        }
        Birth::Task { board: source, generation: FIRST_SUCCESSOR_GENERATION.. } => {
            (slot.parse(), source, key)
        }
        _ => return Vec::new(),
    };
    let is_deleted = data.location().is_some_and(|winner| winner.board.is_none());
    if key.birth == Birth::Unknown && !is_deleted {
        // With another balance, an unrelated item may have reached the slot since. Only an archive's log tells.
        return if data.tallies.task_balance < 0 { build_takeover(boards, board, &data) } else { Vec::new() };
    }
    let successors = list_successors(boards, source, successor_key);
    let Some(((first_board, first), others)) = successors.split_first() else { return Vec::new() };
    // An ordinary repair takes a delete from a successor's first slot to the boards that this device does not store.
    let pass_on = |board: BoardId, loser: &SlotData<'_>| match loser.location().map(Location::to_address) {
        Some(None) => {
            Vec::from_iter(loser.encode_late_edits(first).map(|operation| (*first_board, operation)))
        }
        Some(Some(destination)) if destination.board == board || loser.birth.board() == Some(board) => {
            let mut operations = first.encode_late_move(*first_board, destination);
            operations.extend(loser.encode_overruling_delete().map(|operation| (board, operation)));
            operations
        }
        _ => Vec::new(),
    };
    if key.birth != Birth::Unknown {
        return if first.birth == key.birth { Vec::new() } else { pass_on(board, &data) };
    }
    let mut operations = pass_on(board, &data);
    for (source, other) in others {
        let scope = RepairScope::new(boards, [*source].into_iter(), other.key());
        operations.extend(scope.slots().iter().flat_map(|(board, slot)| pass_on(*board, slot)));
    }
    for lost in data.list_lost_moves(first) {
        if others.iter().all(|(source, _)| *source != lost.board) {
            operations.extend(first.encode_late_move(*first_board, lost));
        }
    }
    operations
}

/// The encoded operations, each with its board, by which a successor that started on `board` takes over the winning move
/// of its old task's `slot` there. It is empty if there is no such successor or move.
pub(super) fn build_takeover(
    boards: &BoardMap,
    board: BoardId,
    slot: &SlotData<'_>,
) -> Vec<(BoardId, Vec<u8>)> {
    let Some(destination) = slot.location().and_then(Location::to_address) else { return Vec::new() };
    let Some(successor) = boards[&board].get_slot_by_key(slot.get_successor_key(board)) else {
        return Vec::new();
    };
    let mut operations = Vec::from_iter(slot.encode_overruling_delete().map(|operation| (board, operation)));
    operations.extend(successor.parse().encode_late_move(board, destination));
    operations
}

/// The encoded operation, with its board, that withholds the earlier of two copies: that of the old task of `slot` on
/// `board`, and that of a successor which started there. An archive joins them, or voids it if they are different tasks.
pub(super) fn withhold_possible_duplicate(
    boards: &BoardMap,
    board: BoardId,
    slot: &Slot,
) -> Option<(BoardId, Vec<u8>)> {
    // With a negative balance, `build_succession_repairs` joins them.
    let data =
        (slot.key().birth == Birth::Unknown && slot.tallies().task_balance >= 0).then(|| slot.parse())?;
    let successor = boards[&board].get_slot_by_key(data.get_successor_key(board))?;
    let mut copies = [find_copy(boards, board, slot.key())?, find_copy(boards, board, successor.key())?];
    copies.sort_by_key(|(_, copy)| copy.location().map(|key| key.rank()));
    let [(earlier_board, earlier), later] = &copies;
    let minimums = earlier.list_missing_minimums(later).filter(|minimum| minimum.target == Target::Location);
    let minimums = Vec::from_iter(minimums);
    (!minimums.is_empty() && !earlier.content.contradicts_create(&later.1.content))
        .then(|| (*earlier_board, earlier.encode_minimums(minimums)))
}

/// Whether a delete wins in `slot` on `board`, and is later than every move of a successor that has started there.
pub fn may_have_late_delete(boards: &BoardMap, board: BoardId, slot: &Slot) -> bool {
    find_outdated_successor(boards, board, slot).is_some()
}

/// The first slot of the successor that [`may_have_late_delete`] describes, and its board.
fn find_outdated_successor<'a>(
    boards: &'a BoardMap,
    board: BoardId,
    slot: &'a Slot,
) -> Option<(BoardId, SlotData<'a>)> {
    let data = (!slot.is_located() && slot.key().birth == Birth::Unknown).then(|| slot.parse())?;
    let delete = data.location().filter(|winner| winner.board.is_none())?;
    let key = boards[&board].get_slot_by_key(data.get_successor_key(board))?.key();
    let (first_board, first) = list_successors(boards, board, key).into_iter().next()?;
    let winner = RepairScope::new(boards, [first_board].into_iter(), first.key()).find_winner()?;
    (winner.board.is_some() && winner.stamp < delete.stamp).then_some((first_board, first))
}

/// The slices that give a successor the winning delete of its old task's slot of `key` on `board`, if a client meant that
/// delete for this task. Successions and repairs write deletes too, which only the log tells apart: `log` has the
/// operations on `key`, and `namesake_log` the others on its id.
pub fn build_late_delete(
    boards: &BoardMap,
    (board, key): (BoardId, ItemKey<'_>),
    log: &[LoggedOperation<'_>],
    namesake_log: &[LoggedOperation<'_>],
) -> Option<Vec<(BoardId, Vec<u8>)>> {
    let slot = boards.get(&board)?.get_slot_by_key(key)?;
    let (first_board, first) = find_outdated_successor(boards, board, slot)?;
    let data = slot.parse();
    let (stamp, shared_log) = (data.location()?.stamp, SharedLog::new(log, data.incarnation));
    let origin = shared_log.find_only_task(board, stamp)?;
    let mut deletes =
        log.iter().filter(|logged| logged.operation.effect.is_delete() && logged.stamp == stamp);
    deletes.find(|delete| {
        !is_succession(delete, namesake_log) && shared_log.find_only_task(delete.board, stamp) == Some(origin)
    })?;
    let keys = smallvec![Location::new(None, stamp)];
    Some(vec![(first_board, first.encode_repair_with_keys(Content::default(), keys))])
}

/// Whether `delete` is part of a move that gives its task a successor. `namesake_log` has the other operations on its id.
pub(super) fn is_succession(delete: &LoggedOperation<'_>, namesake_log: &[LoggedOperation<'_>]) -> bool {
    namesake_log.iter().any(|other| {
        (other.board, other.stamp) == (delete.board, delete.stamp)
            && other.operation.birth.generation() >= FIRST_SUCCESSOR_GENERATION
            && !other.operation.effect.is_maintenance()
    })
}

impl BoardState {
    /// Whether `slot` is that of a deleted task without a birth that has been separated, or whose successor has a slot
    /// here. The task's new slots report its conflicts.
    pub(super) fn is_succeeded(&self, slot: &Slot) -> bool {
        slot.key().birth.is_from_earlier_release() && {
            let data = slot.parse();
            let generation = data.get_successor_key(BoardId::default()).birth.generation();
            data.location().is_some_and(|winner| winner.board.is_none())
                && (data.content.has_shared_mark()
                    || (data.birth == Birth::Unknown
                        && self
                            .slots_with_id(data.id)
                            .any(|other| other.key().birth.generation() == generation)))
        }
    }
}

/// Whether `key` is that of a successor which [`build_succession_repairs`] deletes in favor of another.
pub(super) fn is_losing_successor(boards: &BoardMap, key: ItemKey<'_>) -> bool {
    let Birth::Task { board: source, generation: FIRST_SUCCESSOR_GENERATION.. } = key.birth else {
        return false;
    };
    list_successors(boards, source, key).first().is_some_and(|(_, first)| first.birth != key.birth)
}

/// The first slot of each successor with the id and the generation of `key`, of the old task on `source`, ascending by board.
fn list_successors<'a>(
    boards: &'a BoardMap,
    source: BoardId,
    key: ItemKey<'a>,
) -> Vec<(BoardId, SlotData<'a>)> {
    // A repair in which a delete wins links all boards of the old task.
    let scope = RepairScope::new(boards, [source].into_iter(), ItemKey { birth: Birth::Unknown, ..key });
    let get_successor = |&(board, _): &(BoardId, _)| {
        let birth = Birth::Task { board, generation: key.birth.generation() };
        Some((board, boards[&board].get_slot_by_key(ItemKey { birth, ..key })?.parse()))
    };
    let mut successors: Vec<_> = scope.slots().iter().filter_map(get_successor).collect();
    successors.sort_by_key(|(board, _)| *board);
    successors
}
