//! Gives a task without a birth a *successor* with one, when the slot on its destination belongs to another item.
//!
//! The move deletes the old slot, and moves the successor from the same board. That delete beats every concurrent move, and
//! the edits that reach the old task are passed on to the successor.

use smallvec::smallvec;

use super::repair_scope::{MAX_CARRIED_LENGTH, RepairScope};
use super::{
    Birth, BoardMap, BoardState, Content, ItemKey, Location, Slot, SlotData, StampedField, ValueRef,
};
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

    /// The encoded operation that deletes this task again, if a move from `board` that is concurrent with its succession wins.
    fn encode_overruling_delete(&self, board: BoardId, state: &BoardState) -> Option<Vec<u8>> {
        // The balance is not negative for an unrelated item that has passed through the slot since.
        let winner = self.location().filter(|key| key.board.is_some() && self.tallies.task_balance < 0)?;
        state.get_slot_by_key(self.get_successor_key(board))?;
        let delete = Location::new(None, Stamp(winner.stamp.0.saturating_add(1)));
        Some(self.encode_repair_with_keys(Content::default(), smallvec![delete]))
    }

    /// The encoded operation that copies the later fields of this slot to `successor`.
    fn encode_late_edits(&self, successor: &SlotData<'_>) -> Option<Vec<u8>> {
        let mut length = 0;
        let fields = (self.content.fields.iter())
            .filter(|field| successor.content.get_stamp(field.name) < Some(field.stamp))
            .map(|field| StampedField::new(field.name, field.stamp, field.value))
            .take_while(|field| {
                length += if let ValueRef::Text(text) = field.value { text.len() } else { 0 };
                length <= MAX_CARRIED_LENGTH
            });
        let content = Content { fields: fields.collect(), ..Content::default() };
        (!content.fields.is_empty()).then(|| successor.encode_repair(content))
    }
}

/// The board and the encoding of the operation that `slot` on `board`, which has no birth, needs if its task has a successor.
pub(super) fn build_succession_repair(
    boards: &BoardMap,
    board: BoardId,
    slot: &Slot,
) -> Option<(BoardId, Vec<u8>)> {
    let data = (!slot.is_located()).then(|| slot.parse())?;
    if data.location()?.board.is_some() {
        return Some((board, data.encode_overruling_delete(board, &boards[&board])?));
    }
    // A repair in which a delete wins links all boards of the task.
    let scope = RepairScope::new(boards, [board].into_iter(), slot.key());
    scope.slots().iter().find_map(|&(source, _)| {
        let successor = boards[&source].get_slot_by_key(data.get_successor_key(source))?;
        Some((source, data.encode_late_edits(&successor.parse())?))
    })
}
