//! Expiry of the slots of departed and deleted items.
//!
//! An archive's [`Effect::Expire`] subtracts a slot's tallies. A slot whose slice count is then 0 is *expired*: it has
//! no values, snapshots omit it, and a tablet may remove it. An archive keeps it, to judge the operations that arrive
//! later than the retention period.

use super::{
    AbsentField, Address, Birth, BoardState, Content, Effect, Expiry, ItemKey, Register, SliceOperation,
    Slot, SlotData,
};
use crate::{BoardId, Stamp};

impl<'a> SlotData<'a> {
    /// Call it after a slice or a difference has been merged. A slot that has both an expired state and other slices
    /// differs from that of a device which has removed the former, so it is due until `is_restated`.
    pub(super) fn update_expiry(&mut self, board: BoardId, is_restated: bool) {
        // Two archives that expire one slot subtract its tallies twice, so a slot in use can have the count 0 too.
        let is_stranded =
            self.birth != Birth::Unknown && self.has_departed(board) && !self.content.fields.is_empty();
        if self.tallies.slice_count == 0 && !self.is_located(board) && !is_stranded {
            // An address with stamp 0 cannot remove the value from another board.
            let address =
                self.location().and_then(|key| key.board).map(|board| Address { stamp: Stamp(0), board });
            let mut content = Content { created: self.content.created, ..Content::default() };
            for (register, address) in
                self.content.registers(board).filter_map(|register| Some((register, address?)))
            {
                content.push(if register.value.is_some() {
                    Register { address, value: None, ..register }
                } else {
                    register
                });
            }
            (self.content, self.is_due) = (content, false);
            self.counters.clear();
            return self.close_conflicts();
        }
        let is_final = self.has_final_delete(self.content.created);
        let is_complete = self.is_located(board) && self.content.absent.is_empty();
        self.expiry =
            match (is_final, self.expiry == Expiry::Final || is_restated || (is_complete && !is_final)) {
                (false, true) => Expiry::None,
                (true, true) => Expiry::Final,
                // In a difference, the delete may be missing.
                (_, false) => self.expiry,
            };
        self.is_due |= self.needs_restatement();
    }

    /// Whether a repair must restate the expired state, or overrule a move that beats a final delete.
    pub(super) fn needs_restatement(&self) -> bool {
        let has_moved = || self.location().is_some_and(|key| key.board.is_some());
        self.expiry > Expiry::Final || (has_moved() && self.has_final_delete(self.content.created))
    }

    /// Ends the expiry if `change` overwrites everything that this expired slot knows.
    #[inline]
    pub(super) fn end_expiry_if_overwritten(&mut self, board: BoardId, change: &SlotData<'_>) {
        let is_overwritten = |&field: &AbsentField<'_>| {
            let own = Register::from(field);
            change.content.registers(board).any(|other| other.name == own.name && other.rank() >= own.rank())
        };
        if self.expiry == Expiry::Departed
            && self.tallies.slice_count == 0
            && change.location().map(|key| key.rank()) > self.location().map(|key| key.rank())
            && self.content.absent.iter().all(is_overwritten)
        {
            self.expiry = Expiry::None;
        }
    }

    /// Whether a device without the expired state shows the same as this slot after a repair with `content`.
    pub(super) fn is_restated_by(&self, content: &Content<'_>) -> bool {
        let is_listed = |own: &AbsentField<'_>| {
            content.absent.iter().any(|other| (other.name, other.stamp) == (own.name, own.stamp))
        };
        self.location().is_some_and(|key| key.board.is_none()) || self.content.absent.iter().all(is_listed)
    }

    /// Empties an expired slot of unknown birth if `content` is of another item, as a device without the slot sees it.
    #[inline]
    pub(super) fn forget_other_item(&mut self, content: Option<&Content<'_>>) {
        if self.expiry != Expiry::None
            && self.birth == Birth::Unknown
            && self.tallies.slice_count == 0
            && content.is_some_and(|content| ![Stamp(0), self.content.created].contains(&content.created))
        {
            *self = Self { id: self.id, ..Self::default() };
        }
    }

    /// Whether the delete in this slot beats every move of an item that was `created` then.
    pub(super) fn has_final_delete(&self, created: Stamp) -> bool {
        matches!(self.expiry, Expiry::Final | Expiry::Deleted)
            && self.locations.iter().any(|key| key.board.is_none() && key.stamp >= created)
    }
}

impl Slot {
    /// Whether an [`Effect::Expire`] has cancelled all slices of this slot.
    #[inline]
    pub fn is_expired(&self) -> bool {
        !self.is_located() && !self.is_due() && !self.has_counters() && self.tallies().slice_count == 0
    }

    /// What a device that never applied this slot's slices needs of it, if anything. The board that created an item keeps
    /// its key, so that a later create of the id has another birth.
    pub fn to_snapshot_data(&self, board: BoardId) -> Option<SlotData<'_>> {
        if !self.is_expired() {
            return Some(self.parse());
        }
        let ItemKey { id, birth } = self.key();
        let is_created_here = birth != Birth::Unknown && birth.board().is_none_or(|origin| origin == board);
        is_created_here.then(|| SlotData { id, birth, ..SlotData::default() })
    }

    /// The operation that expires this slot, if its item left before `horizon` and nothing has happened to it since.
    pub fn build_expiry(&self, horizon: Stamp) -> Option<SliceOperation<'_>> {
        if self.is_located() || self.is_due() || self.tallies().slice_count == 0 {
            return None;
        }
        let data = self.parse();
        let winner = data.location()?;
        let mut stamps = data.content.registers(BoardId::default()).map(|register| register.stamp);
        // Items of unknown birth can share a key, so their delete must not beat the moves of another.
        let is_deleted = winner.board.is_none() && data.birth != Birth::Unknown;
        let effect = Effect::Expire { tallies: data.tallies, is_deleted };
        (winner.stamp < horizon && stamps.all(|stamp| stamp < horizon)).then_some(SliceOperation {
            item: data.id,
            birth: data.birth,
            incarnation: Stamp(0),
            stated_count: None,
            time: None,
            effect,
        })
    }
}

impl BoardState {
    /// This state without its expired slots, except those that satisfy `is_kept`. `None` if it has no others.
    pub fn remove_expired_slots(
        &self,
        board: BoardId,
        is_kept: impl Fn(ItemKey<'_>) -> bool,
    ) -> Option<Self> {
        self.slots().find(|slot| slot.is_expired())?;
        let (mut state, mut buffer) = (Self::default(), Vec::new());
        for slot in self.slots() {
            let slot = match slot.is_expired() && !is_kept(slot.key()) {
                true => slot.to_snapshot_data(board).map(|data| data.to_slot(board, &mut buffer)),
                false => Some(slot.clone()),
            };
            slot.into_iter().for_each(|slot| state.push_slot(slot).expect("the slots keep their order"));
        }
        (state != *self).then_some(state)
    }
}
