//! Rebuilds a board from a log with gaps, and keeps what the entries in those gaps have given it.
//!
//! A slot that differs from its replay in tallies or counters has applied *unlogged* operations. Sums can be subtracted, and
//! versions merge more than once without harm. So those operations amount to a difference, which applies to another replay.

use super::{BoardState, Counter, ItemKey, Slot, SlotData, SlotDifference};
use crate::{BoardId, Stamp};

impl BoardState {
    /// Adds the unlogged operations of `shown` to this replay of `board`. `logged` is the replay with the exclusion of `shown`.
    /// `list_void_stamps` returns the stamps of an item that only this replay excludes.
    ///
    /// Returns whether the result is exact. It is not if a void version can have overwritten an unlogged one.
    pub(crate) fn add_unlogged_operations(
        &mut self,
        board: BoardId,
        (shown, logged): (&Self, &Self),
        list_void_stamps: impl Fn(ItemKey<'_>) -> Vec<Stamp>,
    ) -> bool {
        let (mut unchanged_keys, mut differences, mut is_exact) = (Vec::new(), Vec::new(), true);
        for slot in shown.slots() {
            let (mut change, logged_slot) = (slot.parse(), logged.get_slot_by_key(slot.key()));
            let logged_data = logged_slot.map(Slot::parse).unwrap_or_default();
            if (change.tallies, &change.counters) == (logged_data.tallies, &logged_data.counters) {
                continue;
            }
            let (replayed, void_stamps) = (self.get_slot_by_key(slot.key()), list_void_stamps(slot.key()));
            if void_stamps.is_empty() && replayed == logged_slot {
                unchanged_keys.push(slot.key());
                continue;
            }
            change.subtract_sums(&logged_data);
            let has_addition =
                change.counters.iter().any(|counter| counter.sum != 0 || counter.increase_count != 0);
            let has_equal_tallies = replayed.map(Slot::tallies).unwrap_or_default() == logged_data.tallies;
            is_exact &= void_stamps.is_empty() && has_equal_tallies && !has_addition;
            change.remove_void_stamps(board, &void_stamps);
            SlotDifference { change, base_count: u64::MAX, ..SlotDifference::default() }
                .write(board, &mut differences);
        }
        self.copy_slots(shown, unchanged_keys.into_iter());
        self.apply_difference(board, &differences);
        is_exact
    }
}

impl SlotData<'_> {
    /// Removes the tallies and the additions of `logged`.
    fn subtract_sums(&mut self, logged: &SlotData<'_>) {
        self.tallies.merge(logged.tallies.negate());
        self.subtract_counters(logged);
    }

    /// Removes the additions of `logged`.
    pub(super) fn subtract_counters(&mut self, logged: &SlotData<'_>) {
        for other in logged.counters.iter().filter(|_| logged.incarnation == self.incarnation) {
            if let Some(counter) = self.counters.iter_mut().find(|counter| counter.name == other.name) {
                counter.sum = counter.sum.wrapping_sub(other.sum);
                counter.increase_count = counter.increase_count.wrapping_sub(other.increase_count);
                if counter.changed == other.changed {
                    counter.changed = counter.initial_stamp;
                }
            }
        }
        // Only a logged addition, which can be void, has named such a counter.
        self.counters.retain(|counter| *counter != Counter { name: counter.name, ..Counter::default() });
    }

    /// Removes the versions, the addresses and the keys with `void_stamps` from this slot on `board`.
    fn remove_void_stamps(&mut self, board: BoardId, void_stamps: &[Stamp]) {
        if void_stamps.is_empty() {
            return;
        }
        let is_void = |stamp: Stamp| void_stamps.contains(&stamp);
        if is_void(self.incarnation) {
            *self = Self { id: self.id, birth: self.birth, tallies: self.tallies, ..Self::default() };
        }
        self.content.remove_void_versions(board, void_stamps, is_void);
        self.content.absent.retain(|field| field.stamp != Stamp::ZERO);
        for field in self.content.fields.iter_mut().filter(|field| is_void(field.arrival)) {
            field.arrival = Stamp::ZERO;
        }
        for counter in self.counters.iter_mut().filter(|counter| is_void(counter.initial_stamp)) {
            *counter = Counter { initial_stamp: Stamp::ZERO, initial: 0, changed: Stamp::ZERO, ..*counter };
        }
        self.locations.retain(|key| !is_void(key.stamp));
        (self.lost_moves, self.is_due) = (Default::default(), true);
    }
}
