//! Gives a task without a birth a *successor* with one, when the slot on its destination belongs to another item.
//!
//! The move deletes the old slot, and moves the successor from the same board. That delete beats every concurrent move, and
//! the edits that reach the old task are passed on to the successor.

use smallvec::smallvec;

use super::expiry::EXPIRED_BOARD;
use super::repair_scope::{MAX_CARRIED_LENGTH, RepairScope, measure_register};
use super::{Birth, BoardMap, Content, ItemKey, Location, Slot, SlotData};
use crate::serialization::compute_hash;
use crate::{BoardId, Stamp};

/// The generations from this one on are those of successors, so no create has one.
pub(super) const FIRST_SUCCESSOR_GENERATION: u32 = 1 << 31;

impl<'a> SlotData<'a> {
    /// The key of the successor of this slot on `board`. Concurrent moves from there choose the same one.
    pub(super) fn get_successor_key(&self, board: BoardId) -> ItemKey<'a> {
        let hash = compute_hash(&(self.incarnation, self.content.created)) as u32;
        ItemKey { id: self.id, birth: Birth::Task { board, generation: FIRST_SUCCESSOR_GENERATION | hash } }
    }

    /// The encoded operation that deletes this task above its winning key, if that is a move.
    fn encode_overruling_delete(&self) -> Option<Vec<u8>> {
        let winner = self.location().filter(|key| key.board.is_some())?;
        let delete = Location::new(None, Stamp(winner.stamp.0.saturating_add(1)));
        Some(self.encode_repair_with_keys(Content::default(), smallvec![delete]))
    }

    /// The encoded operation that copies the later fields of this slot to `successor`.
    fn encode_late_edits(&self, successor: &SlotData<'_>) -> Option<Vec<u8>> {
        // The tombstones of an expiry of release 0.4 are no edits.
        if self.content.find_final_delete().is_some_and(|field| field.stamp >= self.content.created) {
            return None;
        }
        let (mut content, mut length) = (Content::default(), 0);
        for mut register in self.content.registers(BoardId::default()) {
            let is_held = register.value.is_some() || register.address.board == EXPIRED_BOARD;
            let is_later = successor.content.get_stamp(register.name) < Some(register.stamp);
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
/// Concurrent moves from two boards give a task two successors. The one from the lower board stays, and gets all edits.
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
        // The balance is not negative for an unrelated item that has passed through the slot since.
        let is_overruled =
            data.tallies.task_balance < 0 && boards[&board].get_slot_by_key(successor_key).is_some();
        return Vec::from_iter(
            is_overruled.then(|| Some((board, data.encode_overruling_delete()?))).flatten(),
        );
    }
    let successors = list_successors(boards, source, successor_key);
    let Some(((first_board, first), others)) = successors.split_first() else { return Vec::new() };
    let mut operations = Vec::new();
    if key.birth == Birth::Unknown {
        operations.extend(others.iter().map(|(board, other)| (*board, other.encode_overruling_delete())));
    } else if first.birth == key.birth {
        return Vec::new();
    } else if slot.is_located() {
        operations.push((board, data.encode_overruling_delete()));
    }
    if is_deleted {
        operations.push((*first_board, data.encode_late_edits(first)));
    }
    operations.into_iter().filter_map(|(board, operation)| Some((board, operation?))).collect()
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
