//! Expiry of the values of deleted items.
//!
//! An archive overwrites them with tombstones in an ordinary [`Effect::Repair`], which commutes with every operation. No
//! slot is ever removed: its keys and stamps are what a device needs to merge an operation of any age (journal/move-rules.md).

use smallvec::SmallVec;

use super::{Birth, Content, Effect, SliceOperation, Slot, SlotData, StampedField, ValueRef};
use crate::Stamp;

/// The name of the tombstone that makes a task's delete final. It has the stamp of that delete. Clients cannot write it.
pub(super) const FINAL_DELETE_FIELD: &[u8] = b"\0final_delete";

impl SlotData<'_> {
    /// Whether this slot has an expired delete of the task that was `created` then. It beats every move, since the values
    /// are gone. A create with a later stamp than the delete is not affected.
    #[inline]
    pub(super) fn has_final_delete(&self, created: Stamp) -> bool {
        // The name starts with a NUL byte, so the search usually ends at the first field.
        let mut first_fields =
            self.content.fields.iter().take_while(|field| field.name <= FINAL_DELETE_FIELD);
        first_fields.any(|field| field.name == FINAL_DELETE_FIELD && field.stamp >= created)
    }

    /// Whether the winning key is a move that a repair must overrule with the final delete.
    #[inline]
    pub(super) fn has_overruled_move(&self) -> bool {
        self.has_final_delete(self.content.created) && self.location().is_some_and(|key| key.board.is_some())
    }
}

impl Slot {
    /// The operation that expires this slot, if its item was deleted before `horizon` and has not been written since.
    pub fn build_expiry(&self, horizon: Stamp) -> Option<SliceOperation<'_>> {
        // Items of unknown birth can share a key, so their delete must not beat the moves of another.
        if self.is_located() || self.is_due() || self.key().birth == Birth::Unknown {
            return None;
        }
        let data = self.parse();
        let delete = data.location().filter(|key| key.board.is_none() && key.stamp < horizon)?;
        let Content { created, fields, .. } = &data.content;
        if fields.iter().any(|field| field.value != ValueRef::Null && field.stamp >= horizon) {
            return None;
        }
        // Each tombstone has the lowest stamp that suffices, so that it loses to the fields of a concurrent, later create.
        let mut tombstones: SmallVec<[StampedField<'_>; 6]> = (fields.iter())
            .filter(|field| field.value != ValueRef::Null)
            .map(|field| (field.name, delete.stamp.max(Stamp(field.stamp.0 + 1))))
            .map(|(name, stamp)| StampedField::new(name, stamp, ValueRef::Null))
            .collect();
        if matches!(data.birth, Birth::Task { .. })
            && !data.has_final_delete(*created)
            && let Err(index) = tombstones.binary_search_by_key(&FINAL_DELETE_FIELD, |field| field.name)
        {
            tombstones.insert(index, StampedField::new(FINAL_DELETE_FIELD, delete.stamp, ValueRef::Null));
        }
        let content = Content { created: *created, fields: tombstones, ..Content::default() };
        (!content.fields.is_empty()).then(|| SliceOperation {
            item: data.id,
            birth: data.birth,
            incarnation: data.incarnation,
            stated_count: None,
            time: None,
            effect: Effect::Repair { content, locations: SmallVec::new() },
        })
    }
}
