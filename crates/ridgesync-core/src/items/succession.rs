//! Gives a task without a birth a *successor* with one, when the slot on its destination belongs to another item.
//!
//! The move deletes the old slot, and moves the successor from the same board. Edits that are concurrent with it reach the
//! old slot, and are passed on from there.

use super::repair_scope::MAX_CARRIED_LENGTH;
use super::{Birth, BoardState, Content, ItemKey, Slot, SlotData, StampedField, ValueRef};
use crate::BoardId;
use crate::serialization::compute_hash;

/// The generations from this one on are those of successors, so no create has one.
pub(super) const FIRST_SUCCESSOR_GENERATION: u32 = 1 << 31;

impl<'a> SlotData<'a> {
    /// The key of the successor of this slot on `board`. Concurrent moves from there choose the same one.
    pub(super) fn get_successor_key(&self, board: BoardId) -> ItemKey<'a> {
        let hash = compute_hash(&(self.incarnation, self.content.created)) as u32;
        ItemKey { id: self.id, birth: Birth::Task { board, generation: FIRST_SUCCESSOR_GENERATION | hash } }
    }
}

/// The encoded operation that copies to its successor's slot the later edits in `slot`, which has no birth and is in
/// `state` on `board`.
pub(super) fn encode_late_edits(state: &BoardState, board: BoardId, slot: &Slot) -> Option<Vec<u8>> {
    let data = (!slot.is_located()).then(|| slot.parse())?;
    let successor = state.get_slot_by_key(data.get_successor_key(board))?.parse();
    let mut length = 0;
    let fields = (data.content.fields.iter())
        .filter(|field| successor.content.get_stamp(field.name) < Some(field.stamp))
        .map(|field| StampedField::new(field.name, field.stamp, field.value))
        .take_while(|field| {
            length += if let ValueRef::Text(text) = field.value { text.len() } else { 0 };
            length <= MAX_CARRIED_LENGTH
        });
    let content = Content { fields: fields.collect(), ..Content::default() };
    (!content.fields.is_empty()).then(|| successor.encode_repair(content))
}
