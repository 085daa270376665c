//! How an operation changes a slot, and when the slot becomes due for repair.
//!
//! A slot becomes *due* when its location map changes, or when it gains a value after the task has departed. It stays
//! due until a slice states the result.

use smallvec::{Array, SmallVec};

use super::encoding::Element;
use super::{
    Amount, Birth, Content, Counter, Effect, Field, Location, SliceOperation, SlotData, SlotDifference,
    StampedField,
};
use crate::{BoardId, Stamp};

impl<'a> SlotData<'a> {
    /// Applies `operation`, from the slice on `board` of an entry with `stamp`.
    pub fn apply<'b: 'a>(&mut self, board: BoardId, stamp: Stamp, operation: &SliceOperation<'b>) {
        let stamp = operation.get_stamp(stamp);
        let mut is_stated = operation.stated_count == Some(self.tallies.slice_count);
        self.tallies.apply(&operation.effect);
        if let Effect::MoveIn { content } = &operation.effect {
            self.mark_merge(board, operation.incarnation, content);
        }
        let has_new_value = self.merge_values(board, stamp, operation);
        is_stated = is_stated && self.is_plausible(board, stamp, &operation.effect);
        let has_location_changed = match &operation.effect {
            Effect::Update { .. } => false,
            Effect::Create { .. } => self.relocate(board, Some(board), stamp, is_stated),
            Effect::MoveIn { .. } => {
                let has_changed = self.relocate(board, Some(board), stamp, is_stated);
                // Slices arrive in causal order, so the winner's author had not seen this move.
                if !self.is_located(board) {
                    self.flag_unreported(Location::new(Some(board), stamp));
                }
                has_changed
            }
            Effect::MoveOut { to, .. } => self.relocate(board, Some(*to), stamp, is_stated),
            Effect::Delete { .. } => self.relocate(board, None, stamp, is_stated),
            Effect::Repair { locations, .. } if operation.effect.is_delete() => {
                self.relocate(board, None, locations[0].stamp, is_stated)
            }
            Effect::Repair { content, locations } => {
                // A settled mark has a slice on its board. Releases before 0.5 write none, and also repeat old marks without
                // such a slice, although a later move may have taken the task back there.
                let mut unreached_keys = self.locations.clone();
                unreached_keys.retain(|key| {
                    locations.iter().any(|mark| mark.board == key.board && !mark.is_settled)
                        && Location::list_settled(locations).any(|mark| mark.board == key.board)
                });
                let admit_mark = |mark: &Location| Location {
                    is_superseded: mark.is_superseded && !mark.displaces_any(board, &unreached_keys),
                    ..*mark
                };
                let admitted: SmallVec<[Location; 4]> = locations.iter().map(admit_mark).collect();
                let has_changed = self.merge_repaired_locations(board, &admitted);
                let has_reopened = self.reopen_displaced_keys(board, &unreached_keys);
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
                is_stated = is_covered && !has_stranded_value && !has_reopened;
                has_changed || has_reopened || has_stranded_value || self.has_unrepaired_key(board, locations)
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
        let earlier_keys = if is_stated { SmallVec::new() } else { self.locations.clone() };
        let mut has_location_changed = self.merge_transferred_locations(board, difference);
        has_location_changed |= self.reopen_displaced_keys(board, &earlier_keys);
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
            || self.has_unreported_loss(board);
        if !self.is_due {
            self.clear_unreported_flags();
        }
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
        let winner = repaired.iter().map(Location::rank).max().filter(|(_, board)| board.is_some());
        let mut open_keys = self.locations.iter().filter(|key| key.is_open_elsewhere(board));
        (winner.is_some() && self.location().is_some_and(|key| key.board.is_none()))
            || open_keys.any(|key| Some(key.rank()) < winner && find_key(repaired, key).is_none())
    }

    /// Merges the map of a repair, and settles its losing keys. Returns whether the stamp of another key changed: no repair
    /// passes a settled key on, so one that a duplicate repair brings back is no change.
    fn merge_repaired_locations(&mut self, board: BoardId, repaired: &[Location]) -> bool {
        let Some(winner) = repaired.iter().copied().max_by_key(Location::rank) else { return false };
        let marked = repaired.iter().copied().filter(|key| key.is_superseded);
        let lost_arrival = self.find_lost_arrival(board, winner, marked.clone());
        let (locations, order) = self.admit_marks(board, repaired, true);
        let settled: SmallVec<[Location; 4]> = Location::list_settled(&locations).collect();
        let mut has_changed = false;
        for key in &locations {
            match find_key(&settled, key) {
                Some(index) => _ = self.merge_locations(&settled[index..=index]),
                None => has_changed |= self.merge_locations(&[*key]),
            }
        }
        if order.is_ge() {
            // The repair knows better than this slot whether the move to another board lost, or led on to the winner.
            self.locations.iter_mut().for_each(|key| key.is_unreported &= find_key(repaired, key).is_none());
            lost_arrival.into_iter().for_each(|key| self.flag_unreported(key));
        }
        self.clear_covered_flags(board, repaired);
        self.settle_locations(board, settled.into_iter());
        if order.is_lt() && marked.clone().next().is_some() {
            let has_stayed =
                self.is_located(board) || self.find_arrival(board).is_some_and(|key| key.has_lost());
            if winner.board == Some(board) && has_stayed && self.birth != Birth::Unknown {
                marked.for_each(|key| {
                    has_changed |= self.merge_locations(&[Location::new(key.board, key.stamp)])
                });
            }
            self.flag_compressed_winner();
        }
        has_changed
    }

    /// Merges the map of `difference`. Returns whether the slot has gained a key that other boards may lack.
    fn merge_transferred_locations(&mut self, board: BoardId, difference: &SlotDifference<'_>) -> bool {
        let change = &difference.change;
        let arrival = self.find_transferred_arrival(board, difference);
        let hides_marks = change.is_compressed
            && !self.is_located(board)
            && self.locations.iter().any(|key| key.is_superseded);
        // Of several keys, the lowest need not be the first departure: a repair can have brought it.
        let mut has_changed = match change.locations[..] {
            [key] if difference.starts_with_departure && !change.is_compressed => {
                self.relocate(board, key.board, key.stamp, false)
            }
            _ => false,
        };
        let (locations, order) = self.admit_marks(board, &change.locations, false);
        has_changed |= self.merge_locations(&locations);
        let may_have_departure = difference.starts_with_departure
            || difference.has_stated_move
            || change.tallies.task_balance != 0;
        if order.is_gt() && may_have_departure {
            self.clear_unreported_flags();
        }
        // A key that both the slot and the run have comes from a repair, which knows better.
        for key in self.locations.iter_mut().filter(|key| locations.len() > 1 && key.is_open_elsewhere(board))
        {
            key.is_unreported &= find_key(&locations, key).is_none();
        }
        self.clear_covered_flags(board, &change.locations);
        if let Some(key) = arrival.filter(|_| !self.is_located(board)) {
            self.flag_unreported(key);
        }
        if hides_marks {
            self.flag_compressed_winner();
        }
        if locations.iter().any(|key| key.is_settled) {
            self.settle_locations(board, locations.iter().copied().filter(|key| key.is_settled));
            has_changed |= self.has_unrepaired_key(board, &locations);
        }
        has_changed
    }

    /// Opens each mark that stands for an open key among `earlier_keys`, and returns whether there was any.
    fn reopen_displaced_keys(&mut self, board: BoardId, earlier_keys: &[Location]) -> bool {
        let mut has_reopened = false;
        for mark in self.locations.iter_mut().filter(|key| key.is_superseded) {
            if mark.displaces_any(board, earlier_keys) {
                (mark.is_settled, has_reopened) = (false, true);
            }
        }
        has_reopened
    }

    /// Removes `keys` from the location map, except those that the conflict report needs.
    fn settle_locations(&mut self, board: BoardId, keys: impl Iterator<Item = Location>) {
        for key in keys {
            let Some(index) = find_key(&self.locations, &key) else { continue };
            let current = &mut self.locations[index];
            if current.is_superseded {
                current.is_settled = true;
            } else if current.is_unreported && key.board == Some(board) {
                current.is_settled = false;
            } else {
                self.locations.remove(index);
            }
        }
    }

    /// Merges keys into the location map. Returns whether a stamp changed, or a settled key is open again.
    ///
    /// A superseded key also stands for the higher, losing keys of its board.
    pub(super) fn merge_locations(&mut self, locations: &[Location]) -> bool {
        let mut has_changed = false;
        for &location in locations {
            let (current, is_new) = find_or_insert(&mut self.locations, location);
            has_changed |= is_new || location.stamp > current.stamp;
            if (location.is_superseded, location.stamp) > (current.is_superseded, current.stamp) {
                *current = location;
            } else if current.is_settled
                && !location.is_settled
                && (location.stamp >= current.stamp || location.stamp == Stamp::ZERO)
            {
                (current.is_settled, has_changed) = (false, true);
            }
        }
        has_changed
    }

    /// Writes one location key, and flags the loser if the item had already left `board` for another target.
    fn relocate(&mut self, board: BoardId, target: Option<BoardId>, stamp: Stamp, is_stated: bool) -> bool {
        let (location, previous) = (Location::new(target, stamp), self.location());
        let is_departure = target != Some(board);
        if previous.is_some_and(|key| key.rank() < location.rank()) {
            self.close_conflicts(board, !is_stated && !is_departure);
        }
        let has_changed = self.merge_locations(&[location]);
        if is_departure {
            let arrivals =
                self.locations.iter_mut().filter(|key| key.board == Some(board) && key.stamp < stamp);
            arrivals.for_each(|key| key.is_unreported = false);
            if let Some(previous) =
                previous.filter(|key| !is_stated && ![Some(board), target].contains(&key.board))
            {
                self.flag_unreported(std::cmp::min_by_key(previous, location, Location::rank));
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
            self.content.created = self.content.created.max(stamp);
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
            Effect::Create { fields, deltas, .. } | Effect::Update { fields, deltas } => {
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
                let add_stamp = |field: &Field<'b>| StampedField::new(field.name, stamp, field.value);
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
        let link = locations.iter().map(Self::rank).max().filter(|(_, board)| board.is_some());
        let losers = locations.iter().filter(move |key| Some(key.rank()) < link);
        losers.map(|key| Self { is_settled: true, ..*key })
    }

    /// Whether settling this mark would unlink a later move: one of `keys`, of the slot on `board`, is open for the mark's
    /// board, and is higher or stands for a higher key itself.
    fn displaces_any(&self, board: BoardId, keys: &[Self]) -> bool {
        let mut open_keys = keys.iter().filter(|key| key.board == self.board && key.is_open_elsewhere(board));
        open_keys.any(|key| key.stamp > self.stamp || key.is_superseded)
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
