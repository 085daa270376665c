//! How an operation changes a slot, and when the slot becomes due for repair.
//!
//! A slot's *digest* is its location map, plus its content if the board does not show the item. A slot is
//! *due* from a change of its digest until a slice states the result.

use smallvec::{Array, SmallVec};

use super::encoding::Element;
use super::{Content, Counter, Effect, Field, Location, SliceOperation, SlotData, StampedField};
use crate::{BoardId, Stamp};

impl<'a> SlotData<'a> {
    /// Applies `operation`, from the slice on `board` of an entry with `stamp`.
    pub fn apply<'b: 'a>(&mut self, board: BoardId, stamp: Stamp, operation: &SliceOperation<'b>) {
        let mut is_stated = operation.stated_count == Some(self.tallies.slice_count);
        self.tallies.apply(&operation.effect);
        let has_content_changed = self.merge_values(stamp, operation);
        let has_location_changed = match &operation.effect {
            Effect::Update { .. } => false,
            Effect::Create { .. } | Effect::MoveIn { .. } => {
                self.relocate(board, Some(board), stamp, is_stated)
            }
            Effect::MoveOut { to } => self.relocate(board, Some(*to), stamp, is_stated),
            Effect::Delete { .. } => self.relocate(board, None, stamp, is_stated),
            Effect::Repair { created, fields, locations } => {
                let has_changed = self.merge_locations(locations);
                let is_covered = self.settle_locations(board, locations);
                let Content { incarnation, created: own_created, fields: own_fields } = &self.content;
                is_stated = is_covered
                    && (self.is_shown(board)
                        || (*incarnation, own_created, &own_fields[..])
                            == (operation.incarnation, created, &fields[..]));
                has_changed
            }
        };
        if is_stated {
            self.is_due = false;
        } else if has_location_changed || (has_content_changed && !self.is_shown(board)) {
            // A slot that names no other board has nobody to inform.
            self.is_due = self.names_other_board(board);
        }
    }

    pub(super) fn names_other_board(&self, board: BoardId) -> bool {
        self.locations.iter().any(|location| location.is_open_elsewhere(board))
    }

    /// Removes the losing keys among `repaired`, the keys of a repair. That repair reaches each of their boards,
    /// and leaves them all linked through the board of its winner. A delete links nothing, so then the keys stay.
    /// Returns whether `repaired` covers every key that another board must learn of.
    fn settle_locations(&mut self, board: BoardId, repaired: &[Location]) -> bool {
        let link = repaired.iter().map(Location::rank).max().filter(|(_, board)| board.is_some());
        let winner = self.location().map(|winner| winner.rank());
        let mut is_map_covered = true;
        self.locations.retain(|key| {
            let index = repaired.binary_search_by_key(&key.board, Element::key);
            let is_covered = index.is_ok_and(|index| repaired[index].stamp == key.stamp);
            is_map_covered &= is_covered || !(Some(key.rank()) == winner || key.is_open_elsewhere(board));
            key.is_settled |= is_covered && Some(key.rank()) < link;
            !key.is_settled || key.is_superseded
        });
        is_map_covered
    }

    /// Merges keys into the location map. Returns whether a stamp changed.
    pub(super) fn merge_locations(&mut self, locations: &[Location]) -> bool {
        let mut has_changed = false;
        for &location in locations {
            let (current, is_new) = find_or_insert(&mut self.locations, location);
            has_changed |= is_new || location.stamp > current.stamp;
            if (location.stamp, location.is_superseded) > (current.stamp, current.is_superseded) {
                *current = location;
            }
        }
        has_changed
    }

    /// Writes one location key, and marks the loser if the item had already left `board` for another target.
    fn relocate(&mut self, board: BoardId, target: Option<BoardId>, stamp: Stamp, is_stated: bool) -> bool {
        let location = Location::new(target, stamp);
        let is_elsewhere = |location: &Location| location.board != Some(board);
        let rival = self.location().filter(|rival| is_elsewhere(rival) && rival.board != target);
        let has_changed = self.merge_locations(&[location]);
        if is_stated {
            self.locations.retain(|location| !location.is_settled);
            self.locations.iter_mut().for_each(|location| location.is_superseded = false);
        } else if let Some(rival) = rival.filter(|_| is_elsewhere(&location)) {
            let loser = std::cmp::min_by_key(rival, location, Location::rank);
            self.merge_locations(&[Location { is_superseded: true, ..loser }]);
        }
        has_changed
    }

    /// Merges the fields and counters of `operation`. Returns whether the content changed.
    fn merge_values<'b: 'a>(&mut self, stamp: Stamp, operation: &SliceOperation<'b>) -> bool {
        let incarnation = operation.incarnation;
        if incarnation < self.content.incarnation {
            return false;
        }
        if incarnation > self.content.incarnation {
            self.counters.clear();
        }
        let add_stamp = |field: &Field<'b>| StampedField { name: field.name, stamp, value: field.value };
        match &operation.effect {
            Effect::Create { fields, counters } => {
                for amount in counters {
                    let counter = self.touch_counter(amount.name, stamp);
                    (counter.initial_stamp, counter.initial) =
                        (counter.initial_stamp, counter.initial).max((stamp, amount.value));
                }
                self.content.merge(incarnation, stamp, fields.iter().map(add_stamp))
            }
            Effect::Update { fields, deltas } => {
                for amount in deltas {
                    let counter = self.touch_counter(amount.name, stamp);
                    counter.sum = counter.sum.wrapping_add(amount.value.into());
                }
                self.content.merge(incarnation, Stamp(0), fields.iter().map(add_stamp))
            }
            Effect::MoveIn { created, fields } | Effect::Repair { created, fields, .. } => {
                self.content.merge(incarnation, *created, fields.iter().copied())
            }
            Effect::MoveOut { .. } | Effect::Delete { .. } => {
                self.content.merge(incarnation, Stamp(0), std::iter::empty())
            }
        }
    }

    fn touch_counter(&mut self, name: &'a [u8], stamp: Stamp) -> &mut Counter<'a> {
        let (counter, _) = find_or_insert(&mut self.counters, Counter { name, ..Counter::default() });
        counter.changed = counter.changed.max(stamp);
        counter
    }
}

impl Location {
    /// Whether a repair of the slot on `board` must reach another board for this key.
    fn is_open_elsewhere(&self, board: BoardId) -> bool {
        !self.is_settled && self.board.is_some_and(|id| id != board)
    }
}

impl<'a> Content<'a> {
    /// Merges the values of `incarnation`. Returns whether anything changed.
    #[inline]
    pub(super) fn merge<'b: 'a>(
        &mut self,
        incarnation: Stamp,
        created: Stamp,
        fields: impl IntoIterator<Item = StampedField<'b>>,
    ) -> bool {
        if incarnation < self.incarnation {
            return false;
        }
        let mut has_changed = (incarnation, created) > (self.incarnation, self.created);
        if incarnation > self.incarnation {
            *self = Self { incarnation, ..Self::default() };
        }
        self.created = self.created.max(created);
        for field in fields {
            let (current, is_new) = find_or_insert(&mut self.fields, field);
            if is_new || (field.stamp, field.value) > (current.stamp, current.value) {
                *current = field;
                has_changed = true;
            }
        }
        has_changed
    }
}

/// Finds the element of `list` with the key of `default`, or inserts `default`. Also returns whether it did.
#[inline]
pub(super) fn find_or_insert<'a, A: Array<Item: Element<'a>>>(
    list: &mut SmallVec<A>,
    default: A::Item,
) -> (&mut A::Item, bool) {
    match list.binary_search_by_key(&default.key(), Element::key) {
        Ok(index) => (&mut list[index], false),
        Err(index) => {
            list.insert(index, default);
            (&mut list[index], true)
        }
    }
}
