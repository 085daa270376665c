//! How an operation changes a slot, and when the slot becomes due for repair.
//!
//! A slot's *digest* is its location map, plus its content if the board does not show the item. A slot is
//! *due* from a change of its digest until a slice states the result.

use smallvec::{Array, SmallVec};

use super::encoding::Element;
use super::{
    Amount, Content, Counter, Effect, Field, Location, SliceOperation, SlotData, SlotDifference, StampedField,
};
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
                let has_changed = self.merge_repaired_locations(locations);
                let winner = self.location();
                let is_covered = (self.locations.iter())
                    .filter(|key| Some(**key) == winner || key.is_open_elsewhere(board))
                    .all(|key| find_key(locations, key).is_some());
                let Content { incarnation, created: own_created, fields: own_fields } = &self.content;
                is_stated = is_covered
                    && (self.is_shown(board)
                        || (*incarnation, own_created, &own_fields[..])
                            == (operation.incarnation, created, &fields[..]));
                has_changed
            }
        };
        self.update_due_flag(board, is_stated, has_location_changed, has_content_changed);
    }

    /// Applies the run of slices on `board` that `difference` stands for.
    pub fn apply_difference<'b: 'a>(&mut self, board: BoardId, difference: &SlotDifference<'b>) {
        let SlotData { is_due, tallies, content, locations, counters, .. } = &difference.change;
        let is_base = self.tallies.slice_count == difference.base_count;
        self.tallies.merge(*tallies);
        if self.admit_incarnation(content.incarnation) {
            counters.iter().for_each(|counter| self.merge_counter(*counter));
        }
        let has_content_changed =
            self.content.merge(content.incarnation, content.created, content.fields.iter().copied());
        let departures =
            locations.iter().filter(|key| difference.starts_with_departure && key.board != Some(board));
        let mut has_location_changed = (departures.min_by_key(|key| key.rank()))
            .is_some_and(|first| self.relocate(board, first.board, first.stamp, false));
        if is_base && difference.has_stated_move {
            self.close_conflicts();
        }
        has_location_changed |= self.merge_locations(locations);
        self.settle_locations(locations.iter().copied().filter(|key| key.is_settled));
        self.update_due_flag(board, is_base && !is_due, has_location_changed, has_content_changed);
    }

    #[inline]
    fn update_due_flag(
        &mut self,
        board: BoardId,
        is_stated: bool,
        has_location_changed: bool,
        has_content_changed: bool,
    ) {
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

    /// Merges the map of a repair, and settles its losing keys. Returns whether the stamp of another key changed:
    /// no repair passes a settled key on, so one that a duplicate repair brings back is no change.
    fn merge_repaired_locations(&mut self, locations: &[Location]) -> bool {
        let settled: SmallVec<[Location; 4]> = Location::list_settled(locations).collect();
        let mut has_changed = false;
        for key in locations {
            has_changed |= self.merge_locations(&[*key]) && find_key(&settled, key).is_none();
        }
        self.settle_locations(settled.into_iter());
        has_changed
    }

    /// Removes `keys` from the location map. Those that the conflict report reads are only marked.
    fn settle_locations(&mut self, keys: impl Iterator<Item = Location>) {
        for key in keys {
            match find_key(&self.locations, &key) {
                Some(index) if self.locations[index].is_superseded => self.locations[index].is_settled = true,
                Some(index) => _ = self.locations.remove(index),
                None => {}
            }
        }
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
            self.close_conflicts();
        } else if let Some(rival) = rival.filter(|_| is_elsewhere(&location)) {
            let loser = std::cmp::min_by_key(rival, location, Location::rank);
            self.merge_locations(&[Location { is_superseded: true, ..loser }]);
        }
        has_changed
    }

    fn close_conflicts(&mut self) {
        self.locations.retain(|location| !location.is_settled);
        self.locations.iter_mut().for_each(|location| location.is_superseded = false);
    }

    /// Merges the fields and counters of `operation`. Returns whether the content changed.
    fn merge_values<'b: 'a>(&mut self, stamp: Stamp, operation: &SliceOperation<'b>) -> bool {
        let incarnation = operation.incarnation;
        if !self.admit_incarnation(incarnation) {
            return false;
        }
        let add_stamp = |field: &Field<'b>| StampedField { name: field.name, stamp, value: field.value };
        match &operation.effect {
            Effect::Create { fields, counters } => {
                for &Amount { name, value } in counters {
                    self.merge_counter(Counter {
                        name,
                        initial_stamp: stamp,
                        initial: value,
                        changed: stamp,
                        sum: 0,
                    });
                }
                self.content.merge(incarnation, stamp, fields.iter().map(add_stamp))
            }
            Effect::Update { fields, deltas } => {
                for &Amount { name, value } in deltas {
                    self.merge_counter(Counter {
                        name,
                        changed: stamp,
                        sum: value.into(),
                        ..Counter::default()
                    });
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

    /// Returns whether the values of `incarnation` count, and drops the counters if it is a later one.
    #[inline]
    fn admit_incarnation(&mut self, incarnation: Stamp) -> bool {
        if incarnation > self.content.incarnation {
            self.counters.clear();
        }
        incarnation >= self.content.incarnation
    }

    #[inline]
    fn merge_counter(&mut self, other: Counter<'a>) {
        let (counter, _) =
            find_or_insert(&mut self.counters, Counter { name: other.name, ..Counter::default() });
        (counter.initial_stamp, counter.initial) =
            (counter.initial_stamp, counter.initial).max((other.initial_stamp, other.initial));
        counter.changed = counter.changed.max(other.changed);
        counter.sum = counter.sum.wrapping_add(other.sum);
    }
}

impl Location {
    /// The keys that a repair with the map `locations` settles: all but the winner. Afterwards each of their boards
    /// leads to the winner's board. A delete links nothing, so then it settles none.
    pub(super) fn list_settled(locations: &[Self]) -> impl Iterator<Item = Self> {
        let link = locations.iter().map(Self::rank).max().filter(|(_, board)| board.is_some());
        let losers = locations.iter().filter(move |key| Some(key.rank()) < link);
        losers.map(|key| Self { is_settled: true, ..Self::new(key.board, key.stamp) })
    }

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

/// The index in `locations` of the key with the board and the stamp of `key`.
fn find_key(locations: &[Location], key: &Location) -> Option<usize> {
    let index = locations.binary_search_by_key(&key.board, Element::key).ok()?;
    (locations[index].stamp == key.stamp).then_some(index)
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
