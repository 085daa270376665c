//! Expiry of the values of deleted items.
//!
//! An archive lists them as absent, with their own stamps, in an ordinary [`Effect::Repair`]. So every conflict has the
//! winner that it would have had, and `restoration` brings a value back from the log if a late move or create needs it.
//! No slot is ever removed: its keys and stamps are what a device needs to merge an operation of any age.

use smallvec::SmallVec;

use super::reserved_names::is_version_marker;
use super::{
    Address, Birth, Content, Effect, Register, SliceOperation, Slot, SlotData, StampedField, ValueRef,
};
use crate::{BoardId, Stamp};

/// The name of the tombstone that an expiry of release 0.4 writes, with the stamp of the delete. Devices of that release
/// overrule every move of the task while that stamp is at least `created`. Clients cannot write it.
pub(super) const FINAL_DELETE_FIELD: &[u8] = b"\0final_delete";

/// The board in the address of an expired value. Only the log has such a value.
pub(super) const EXPIRED_BOARD: BoardId = BoardId(0);

impl StampedField<'_> {
    /// An address that beats this value. The copy in any move that beats the delete at `deleted` has a higher one.
    fn to_expired_address(self, deleted: Stamp) -> Address {
        let is_adjacent = self.arrival < deleted && deleted < self.arrival.successor();
        Address { stamp: if is_adjacent { deleted } else { self.arrival.successor() }, board: EXPIRED_BOARD }
    }
}

impl<'a> Content<'a> {
    /// The tombstone [`FINAL_DELETE_FIELD`].
    #[inline]
    pub(super) fn find_final_delete(&self) -> Option<&StampedField<'a>> {
        // The name starts with a NUL byte, so the search usually ends at the first field.
        let mut first_fields = self.fields.iter().take_while(|field| field.name <= FINAL_DELETE_FIELD);
        first_fields.find(|field| field.name == FINAL_DELETE_FIELD)
    }

    /// Like [`Content::registers`], but the tombstones that an expiry of release 0.4 has written on `board` are expired
    /// values. Its [`FINAL_DELETE_FIELD`] counts as stranded, so the repair that reads this gives it an arrival, and
    /// later tombstones are ordinary ones.
    pub(super) fn convert_expiry_tombstones(&self, board: BoardId) -> impl Iterator<Item = Register<'a>> {
        let delete_stamp =
            self.find_final_delete().filter(|field| field.arrival == Stamp::ZERO).map(|field| field.stamp);
        self.registers(board).map(move |register| {
            let is_from_expiry = delete_stamp.is_some_and(|stamp| register.stamp >= stamp)
                && (register.value, register.address.stamp) == (Some(ValueRef::Null), Stamp::ZERO)
                && !is_version_marker(register.name);
            if !is_from_expiry {
                return register;
            }
            let value = register.value.filter(|_| register.name == FINAL_DELETE_FIELD);
            Register {
                address: Address { stamp: Stamp::from_bits(1), board: EXPIRED_BOARD },
                value,
                ..register
            }
        })
    }

    /// Whether it has an expired version that is later than that in `other`.
    pub(super) fn has_later_expired_version(&self, other: &Content<'_>) -> bool {
        let mut expired = self.absent.iter().filter(|field| field.address.board == EXPIRED_BOARD);
        expired.any(|field| other.get_stamp(field.name) < Some(field.stamp))
    }
}

impl SlotData<'_> {
    /// Whether this is a supply with a tombstone of an expiry by release 0.5.0. No other tombstone of a supply has an arrival.
    pub(super) fn has_expired_supply_field(&self) -> bool {
        matches!(self.birth, Birth::Supply { .. })
            && self
                .content
                .fields
                .iter()
                .any(|field| field.value == ValueRef::Null && field.arrival != Stamp::ZERO)
    }

    /// Whether the winning key is a move that a device of release 0.4 would overrule. A repair prevents that.
    #[inline]
    pub(super) fn has_move_after_final_delete(&self) -> bool {
        self.content.find_final_delete().is_some_and(|field| field.stamp >= self.content.created)
            && self.location().is_some_and(|key| key.board.is_some())
    }
}

impl Slot {
    /// The operation that expires this slot, if its item was deleted before `horizon` and has not been written since.
    pub fn build_expiry(&self, horizon: Stamp) -> Option<SliceOperation<'_>> {
        // The log cannot always tell the values of items of unknown birth apart.
        if self.is_located() || self.is_due() || self.key().birth == Birth::Unknown {
            return None;
        }
        let data = self.parse();
        let delete = data.location().filter(|key| key.board.is_none() && key.stamp < horizon)?;
        let values = data.content.fields.iter().filter(|field| field.value != ValueRef::Null);
        values.clone().map(|field| field.stamp).max().filter(|latest| *latest < horizon)?;
        let mut content = Content { created: data.content.created, ..Content::default() };
        for field in values {
            content.push(Register {
                name: field.name,
                stamp: field.stamp,
                address: field.to_expired_address(delete.stamp),
                value: None,
            });
        }
        Some(SliceOperation {
            item: data.id,
            birth: data.birth,
            incarnation: data.incarnation,
            stated_count: None,
            time: None,
            field_stamps: Vec::new(),
            dot: None,
            facts: None,
            effect: Effect::Repair { content, locations: SmallVec::new() },
        })
    }
}
