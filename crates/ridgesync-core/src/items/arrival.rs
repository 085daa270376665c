//! What a board shows of a task that has come back.
//!
//! A move takes the older values off its source board. The slot keeps them for repairs, but shows a field from before
//! its latest departure only in the version that the task's arrival carried. So the shown items never depend on those
//! values, and a coalesced step can leave them out (journal/coalesced-catch-up.md).

use super::{Content, SlotData, StampedField, ValueRef};
use crate::{BoardId, Stamp};

impl<'a> StampedField<'a> {
    /// A tombstone that any write beats. It only keeps the name.
    pub(crate) fn create_placeholder(name: &'a [u8]) -> Self {
        Self { name, stamp: Stamp(0), value: ValueRef::Null }
    }

    pub(crate) fn is_placeholder(&self) -> bool {
        self.stamp == Stamp(0) && self.value == ValueRef::Null
    }
}

impl<'a> SlotData<'a> {
    /// The fields that count while the board shows the item, tombstones included.
    #[inline]
    pub fn list_shown_fields(&self) -> impl Iterator<Item = StampedField<'a>> {
        self.content.fields.iter().map(|field| match field.stamp < self.departure {
            true => self.get_arrival_version(field),
            false => *field,
        })
    }

    /// Whether `board` shows the item without a value that this slot holds.
    #[inline]
    pub(super) fn has_stranded_field(&self, board: BoardId) -> bool {
        !self.arrival_fields.is_empty()
            && self.is_shown(board)
            && self.list_shown_fields().ne(self.content.fields.iter().copied())
    }

    /// Drops the values that `board` cannot show again, if the task has moved on to another board with them.
    pub(super) fn drop_departed_values(&mut self, board: BoardId) {
        if self.has_moved_on(board) {
            for field in self.content.fields.iter_mut().filter(|field| field.stamp < self.departure) {
                *field = StampedField::create_placeholder(field.name);
            }
        }
    }

    /// Sets `arrival_fields` for the merge of the content and the location keys of `other`, which must follow.
    pub(super) fn merge_arrival<'b: 'a>(&mut self, board: BoardId, other: &SlotData<'b>) {
        let winners = [self.location(), other.location()].map(|winner| winner.map(|winner| winner.rank()));
        let winner = winners[0].max(winners[1]);
        let Some((arrival, _)) = winner.filter(|(_, target)| *target == Some(board)) else { return };
        let mut merged = self.content.clone();
        merged.merge(other.content.incarnation, Stamp(0), other.content.fields.iter().copied());
        let mut carried = Content { incarnation: merged.incarnation, ..Content::default() };
        if winners[0] == winner {
            self.merge_arrival_versions(&mut carried);
        }
        if winners[1] == winner {
            other.merge_arrival_versions(&mut carried);
        }
        let find_difference = |field: &StampedField<'a>| {
            let version = find_field(&carried.fields, field.name)
                .unwrap_or(StampedField::create_placeholder(field.name));
            (field.stamp < arrival && version != *field).then_some(version)
        };
        self.arrival_fields = merged.fields.iter().filter_map(find_difference).collect();
    }

    fn merge_arrival_versions<'b>(&self, carried: &mut Content<'b>)
    where
        'a: 'b,
    {
        let fields = self.content.fields.iter().map(|field| self.get_arrival_version(field));
        carried.merge(self.content.incarnation, Stamp(0), fields);
    }

    #[inline]
    fn get_arrival_version(&self, field: &StampedField<'a>) -> StampedField<'a> {
        find_field(&self.arrival_fields, field.name).unwrap_or(*field)
    }
}

#[inline]
fn find_field<'a>(fields: &[StampedField<'a>], name: &[u8]) -> Option<StampedField<'a>> {
    fields.binary_search_by_key(&name, |field| field.name).ok().map(|index| fields[index])
}
