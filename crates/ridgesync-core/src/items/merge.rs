//! How an operation changes a slot, and when the slot becomes due for repair.
//!
//! A slot becomes *due* when its location map changes, or when it gains a value after the task has departed. It stays
//! due until a slice states the result.

use smallvec::{Array, SmallVec};

use super::encoding::Element;
use super::{
    Amount, Birth, Content, Counter, Effect, Field, Location, SliceOperation, SlotData, SlotDifference,
};
use crate::{BoardId, Stamp};

impl<'a> SlotData<'a> {
    /// Applies `operation`, from the slice on `board` of an entry with `stamp`.
    pub fn apply<'b: 'a>(&mut self, board: BoardId, stamp: Stamp, operation: &SliceOperation<'b>) {
        let stamp = operation.get_stamp(stamp);
        let mut is_stated = operation.stated_count == Some(self.tallies.slice_count);
        let previous = (board, self.prepare_change(board));
        self.tallies.apply(&operation.effect);
        if let Effect::MoveIn { content } = &operation.effect {
            self.mark_merge(board, operation.incarnation, content);
        }
        let has_new_value = self.merge_values(board, stamp, operation);
        is_stated = is_stated && self.is_plausible(board, stamp, &operation.effect);
        let mut relocate = |target, stamp| {
            self.merge_locations(&[Location::new(target, stamp)])
                | self.record_moves(previous, (operation, stamp), is_stated)
        };
        let has_location_changed = match &operation.effect {
            Effect::Update { .. } => false,
            Effect::Create { .. } | Effect::MoveIn { .. } => relocate(Some(board), stamp),
            Effect::MoveOut { to, .. } => relocate(Some(*to), stamp),
            Effect::Delete { .. } => relocate(None, stamp),
            Effect::Repair { locations, .. } if operation.effect.is_delete() => {
                relocate(None, locations[0].stamp)
            }
            Effect::Repair { content, locations } => {
                let has_changed = self.merge_repaired_locations(locations)
                    | self.record_moves(previous, (operation, stamp), false);
                self.end_repaired_compression(board, content, locations);
                let winner = self.location();
                let is_covered = (self.locations.iter())
                    .filter(|key| Some(**key) == winner || key.is_open_elsewhere(board))
                    .all(|key| find_key(locations, key).is_some());
                // A repair of a release before 0.4 has its values on every board.
                let leads_here = locations.iter().any(|key| key.board == Some(board));
                let has_stranded_value = (self.has_departed(board)
                    || (self.may_be_unlinked() && !leads_here))
                    && !self.content.fields.is_empty()
                    && self.content.fields[..] != content.fields[..];
                let has_stranded_value = has_stranded_value
                    || (self.content.has_later_expired_version(content) && self.has_departed(board));
                is_stated = is_covered && !has_stranded_value;
                has_changed || has_stranded_value || self.has_unrepaired_key(board, locations)
            }
        };
        self.remove_inactive_markers(board);
        self.end_shown_compression(board);
        self.update_due_flag(board, is_stated, has_location_changed, has_new_value);
    }

    /// Applies the run of slices on `board` that `difference` stands for.
    pub fn apply_difference<'b: 'a>(&mut self, board: BoardId, difference: &SlotDifference<'b>) {
        let SlotData { is_due, tallies, incarnation, content, counters, .. } = &difference.change;
        let is_base = self.tallies.slice_count == difference.base_count;
        let previous = (board, self.prepare_change(board));
        self.tallies.merge(*tallies);
        if difference.change.is_compressed {
            self.start_compression(board, &difference.change, is_base);
        }
        if tallies.task_balance > 0 {
            self.mark_merge(board, *incarnation, content);
        }
        let mut has_new_value = false;
        if self.admit_incarnation(*incarnation) {
            counters.iter().for_each(|counter| self.merge_counter(*counter));
            has_new_value = self.content.merge(board, content);
        }
        let is_stated = is_base && !is_due;
        let has_location_changed = self.merge_transferred_locations(board, &difference.change)
            | self.record_transferred_moves(previous, difference, is_base);
        self.remove_inactive_markers(board);
        self.end_shown_compression(board);
        self.update_due_flag(board, is_stated, has_location_changed, has_new_value);
    }

    /// Whether the author of `effect`, which writes `stamp`, can have had this slot. Its values are merged already.
    /// Equal slice counts alone do not prove that once a write-off has lowered the count.
    #[inline]
    fn is_plausible(&self, board: BoardId, stamp: Stamp, effect: &Effect<'_>) -> bool {
        let previous = self.location();
        let was_located = previous.is_some_and(|key| key.board == Some(board));
        previous.is_none_or(|key| key.stamp < stamp)
            && match effect {
                Effect::MoveOut { content, .. } => {
                    // A task that leaves in the transaction of its create has no other operation here.
                    (was_located || self.tallies.slice_count == 1)
                        && (content.absent.is_empty() || self.content.fields.is_empty())
                }
                Effect::MoveIn { content } => self.content.absent.len() == content.absent.len(),
                effect if effect.is_delete() => was_located,
                _ => true,
            }
    }

    #[inline]
    fn update_due_flag(
        &mut self,
        board: BoardId,
        is_stated: bool,
        has_location_changed: bool,
        has_new_value: bool,
    ) {
        let is_due = self.is_due
            || has_location_changed
            || (has_new_value && (self.has_departed(board) || self.may_be_unlinked()));
        // A slot that names no other board has nobody to inform.
        self.is_due = (is_due && !is_stated && self.names_other_board(board))
            || self.has_move_after_final_delete()
            || self.may_hide_arrival(board)
            || self.needs_verdict(board);
    }

    /// Whether the task is deleted, and no key may lead a later move back to its values. A repair of a release before 0.4
    /// left the key of this board settled.
    #[inline]
    fn may_be_unlinked(&self) -> bool {
        self.birth == Birth::Unknown && self.location().is_some_and(|key| key.board.is_none())
    }

    fn names_other_board(&self, board: BoardId) -> bool {
        self.locations.iter().any(|location| location.is_open_elsewhere(board))
    }

    /// Whether a move wins among `repaired`, although this slot is deleted and may hold values that the repair's boards
    /// no longer lead to, or although it has a lower open key that `repaired` lacks, whose board may still show the task.
    fn has_unrepaired_key(&self, board: BoardId, repaired: &[Location]) -> bool {
        let winner = Location::find_link(repaired);
        let mut open_keys = self.locations.iter().filter(|key| key.is_open_elsewhere(board));
        (winner.is_some() && self.location().is_some_and(|key| key.board.is_none()))
            || open_keys.any(|key| Some(key.rank()) < winner && find_key(repaired, key).is_none())
    }

    /// Merges the map of a repair, and settles its losing keys. Returns whether the stamp of another key changed: no repair
    /// passes a settled key on, so one that a duplicate repair brings back is no change.
    fn merge_repaired_locations(&mut self, repaired: &[Location]) -> bool {
        let link = Location::find_link(repaired);
        let mut has_changed = false;
        for &key in repaired {
            match key.is_settled || Some(key.rank()) < link {
                true => self.settle_key(key),
                false => has_changed |= self.merge_locations(&[Location::new(key.board, key.stamp)]),
            }
        }
        has_changed
    }

    /// Merges the map of `change`, from a difference. Returns whether the slot has gained a key that other boards may lack.
    fn merge_transferred_locations(&mut self, board: BoardId, change: &SlotData<'_>) -> bool {
        let mut keys = change.locations.clone();
        // A verdict also stands for its key.
        for key in change.list_stored_keys().into_iter().filter(Location::has_verdict) {
            find_or_insert(&mut keys, key);
        }
        let has_changed = self.merge_locations(&keys);
        let mut settled = keys.iter().copied().filter(|key| key.is_settled);
        settled.clone().for_each(|key| self.settle_key(key));
        has_changed || (settled.next().is_some() && self.has_unrepaired_key(board, &keys))
    }

    /// Removes the key for the board of `settled` from the location map, unless it is later.
    fn settle_key(&mut self, settled: Location) {
        if let Ok(index) = self.locations.binary_search_by_key(&settled.board, Element::key)
            && self.locations[index].stamp <= settled.stamp
        {
            self.locations.remove(index);
        }
    }

    /// Merges keys into the location map. Returns whether it changed.
    pub(super) fn merge_locations(&mut self, locations: &[Location]) -> bool {
        let mut has_changed = false;
        for &location in locations {
            let (current, is_new) = find_or_insert(&mut self.locations, location);
            if is_new || location.stamp > current.stamp {
                (*current, has_changed) = (location, true);
            } else {
                current.stamp = current.stamp.max_version(location.stamp);
            }
        }
        has_changed
    }

    /// Merges the fields and counters of `operation`. Returns whether a field got a new value.
    fn merge_values<'b: 'a>(&mut self, board: BoardId, stamp: Stamp, operation: &SliceOperation<'b>) -> bool {
        if !self.admit_incarnation(operation.incarnation) {
            return false;
        }
        if let Effect::Create { counters, .. } = &operation.effect {
            self.content.created = self.content.created.max_version(stamp);
            for &Amount { name, value } in counters {
                self.merge_counter(Counter {
                    name,
                    initial_stamp: stamp,
                    initial: value,
                    changed: stamp,
                    ..Counter::default()
                });
            }
        }
        match &operation.effect {
            Effect::Create { fields, deltas, .. }
            | Effect::Update { fields, deltas }
            | Effect::Delete { fields, deltas, .. } => {
                for &Amount { name, value } in deltas {
                    self.merge_counter(Counter {
                        name,
                        changed: stamp,
                        sum: value.into(),
                        // The slots of earlier releases have not counted their additions, so no device may.
                        increase_count: u64::from(value > 0 && operation.facts.is_some()),
                        ..Counter::default()
                    });
                }
                let add_stamp = |field: &Field<'b>| operation.stamp_field(field, stamp);
                self.content.merge_fields(board, fields.iter().map(add_stamp))
            }
            effect => effect.content().is_some_and(|content| self.content.merge(board, content)),
        }
    }

    /// Returns whether the values of `incarnation` count, and drops all values if it is a later one.
    #[inline]
    fn admit_incarnation(&mut self, incarnation: Stamp) -> bool {
        if incarnation > self.incarnation {
            (self.incarnation, self.content) = (incarnation, Content::default());
            self.counters.clear();
        }
        incarnation == self.incarnation
    }

    #[inline]
    fn merge_counter(&mut self, other: Counter<'a>) {
        let (counter, _) =
            find_or_insert(&mut self.counters, Counter { name: other.name, ..Counter::default() });
        (counter.initial_stamp, counter.initial) =
            (counter.initial_stamp, counter.initial).max((other.initial_stamp, other.initial));
        counter.changed = counter.changed.max(other.changed);
        counter.sum = counter.sum.wrapping_add(other.sum);
        counter.increase_count = counter.increase_count.wrapping_add(other.increase_count);
    }
}

impl Location {
    /// The keys that a repair with the map `locations` settles: all but the winner. Afterwards each of their boards
    /// leads to the winner's board. A delete links nothing, so then it settles none.
    pub(super) fn list_settled(locations: &[Self]) -> impl Iterator<Item = Self> {
        let link = Self::find_link(locations);
        let losers = locations.iter().filter(move |key| Some(key.rank()) < link);
        losers.map(|key| Self { is_settled: true, ..Self::new(key.board, key.stamp) })
    }

    /// The rank of the winner among `locations`, unless that is a delete.
    fn find_link(locations: &[Self]) -> Option<(Stamp, Option<BoardId>)> {
        locations.iter().map(Self::rank).max().filter(|(_, board)| board.is_some())
    }

    /// Whether a repair of the slot on `board` must reach another board for this key.
    pub(super) fn is_open_elsewhere(&self, board: BoardId) -> bool {
        !self.is_settled && self.board.is_some_and(|id| id != board)
    }
}

/// The index in `locations` of the key with the board and the stamp of `key`.
pub(super) fn find_key(locations: &[Location], key: &Location) -> Option<usize> {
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
