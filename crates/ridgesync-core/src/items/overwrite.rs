//! Replaces and removes single slots of a board, and keeps its derived state: the due ids, the suffixes and the counts.

use super::{BoardState, ItemKey, Slot};

impl BoardState {
    /// Puts `slot` in place of the slot with its key. The suffix of its id depends on this board, not on `slot`.
    pub fn install_slot(&mut self, slot: &Slot) {
        let slot = if slot.has_suffix() { slot.with_suffix(false) } else { slot.clone() };
        self.put_slot(self.slots.find(slot.key()), slot);
    }

    /// Removes the slot of `key`, if there is one.
    pub fn remove_slot(&mut self, key: ItemKey<'_>) {
        let Some(removed) = self.slots.remove(self.slots.find(key)) else { return };
        self.conflict_count -= usize::from(removed.may_have_conflict());
        self.pending_count -= usize::from(removed.is_pending());
        self.update_due_id(key.id);
        self.assign_suffixes(key.id);
    }
}
