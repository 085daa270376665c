//! Which moves a slot lists as lost.
//!
//! A key is *superseded* exactly if a repair whose winner is the slot's winner has marked it. Of several such keys of one
//! board, the highest stays. So the marks are a function of the set of applied slices.
//!
//! The order of slices can also prove that a move has lost. That key is *unreported*: the flag never leaves the device,
//! and lasts only until a repair marks the key or replaces it.

use std::cmp::Ordering;

use smallvec::SmallVec;

use super::merge::find_key;
use super::repair_scope::RepairScope;
use super::{Birth, BoardMap, Conflict, Location, Slot, SlotData, SlotDifference};
use crate::BoardId;

/// The conflicts that `board` records, each with its slot, without those that another of `boards` shows to be closed.
pub fn list_current_conflicts(boards: &BoardMap, board: BoardId) -> Vec<(&Slot, Conflict)> {
    let mut conflicts = boards[&board].list_slot_conflicts(board);
    conflicts.retain_mut(|(slot, conflict)| {
        !is_refuted(boards, slot, conflict) && follow_winner(boards, slot, conflict)
    });
    conflicts
}

/// Whether the destination of a superseded move has the winner of `slot`, but not the mark, which a repair gives to both.
/// Release 0.4 also saved marks that no repair had.
fn is_refuted(boards: &BoardMap, slot: &Slot, conflict: &Conflict) -> bool {
    let Conflict::SupersededMove { to, .. } = conflict else { return false };
    let Some(other) = boards.get(to).and_then(|slots| slots.get_slot_by_key(slot.key())) else {
        return false;
    };
    let [winner, other_winner] = [slot, other].map(|slot| slot.parse().location().map(|key| key.rank()));
    winner == other_winner && !other.parse().find_arrival(*to).is_some_and(|key| key.has_lost())
}

/// Gives a superseded move the id that its task has on the board that won. Returns false if the task is known to have
/// left that board since, which closes the conflict although `slot` keeps its record for good.
fn follow_winner(boards: &BoardMap, slot: &Slot, conflict: &mut Conflict) -> bool {
    let Conflict::SupersededMove { item, winner: Some(winner), .. } = conflict else { return true };
    let Some(slots) = boards.get(winner) else { return !has_later_winner(boards, slot) };
    let Some(task) = slots.get_slot_by_key(slot.key()).filter(|task| task.is_located()) else {
        return false;
    };
    task.id().clone_into(item);
    let [arrival, recorded] = [task, slot].map(|slot| slot.parse().location().map(|key| key.stamp));
    arrival <= recorded
}

/// Whether one of `boards` has the task of `slot`, or marks, under a later winner than `slot` has. That closes the conflicts of
/// `slot`, or records them anew. No other slot counts, since a [compressed](super::path_compression) one can know of more.
fn has_later_winner(boards: &BoardMap, slot: &Slot) -> bool {
    let data = slot.parse();
    let winner = data.location().map(|key| key.rank());
    boards.values().filter_map(|state| state.get_slot_by_key(slot.key())).any(|other| {
        let other_data = other.parse();
        let mut marks = other_data.locations.iter().filter(|key| key.is_superseded);
        // Without a birth, only a shared key shows that two slots are of one task. Unmarked losing keys depend on the order.
        let is_related = match data.birth {
            Birth::Unknown => marks.any(|key| {
                Some(key.rank()) == winner
                    || find_key(&data.locations, key).is_some_and(|index| data.locations[index].is_superseded)
            }),
            _ => other.is_located() || marks.next().is_some(),
        };
        is_related && other_data.location().map(|key| key.rank()) > winner
    })
}

impl SlotData<'_> {
    /// Whether this slot on `board` knows of a conflict that no other holder may be able to report.
    #[inline]
    pub fn has_unreported_loss(&self, board: BoardId) -> bool {
        let mut unreported = self.locations.iter().filter(|key| key.is_unreported);
        unreported.any(|key| key.board == Some(board) || Some(*key) == self.location())
    }

    /// The keys that the conflict report of `board` lists.
    pub(super) fn list_reported_keys(&self, board: BoardId) -> impl Iterator<Item = &Location> {
        let is_reported =
            move |key: &&Location| key.is_superseded || (key.is_unreported && key.board != Some(board));
        self.locations.iter().filter(is_reported)
    }

    /// The key that names `board`.
    pub(super) fn find_arrival(&self, board: BoardId) -> Option<Location> {
        self.locations.iter().copied().find(|key| key.board == Some(board))
    }

    /// Flags `key`, if the map has it without a mark.
    pub(super) fn flag_unreported(&mut self, key: Location) {
        if let Some(index) = find_key(&self.locations, &key).filter(|_| key.board.is_some()) {
            self.locations[index].is_unreported = !self.locations[index].is_superseded;
        }
    }

    /// Call it when a compressed key displaces marks. Other holders keep those until a repair gives them that key.
    pub(super) fn flag_compressed_winner(&mut self) {
        if let Some(winner) = self.location().filter(|_| self.is_compressed) {
            self.flag_unreported(winner);
        }
    }

    /// The key of a move to `board` in the run of `difference` that no departure of the run follows.
    pub(super) fn find_transferred_arrival(
        &self,
        board: BoardId,
        difference: &SlotDifference<'_>,
    ) -> Option<Location> {
        let SlotDifference { change, starts_with_departure, .. } = difference;
        let (arrival, earlier) = (change.find_arrival(board)?, self.find_arrival(board)?);
        // A repair in the run can also name an arrival that this slot has applied, with its departure.
        let is_new =
            arrival.stamp > earlier.stamp && change.tallies.task_balance > -i64::from(*starts_with_departure);
        (is_new && !arrival.is_settled && arrival.stamp != change.content.created).then_some(arrival)
    }

    #[inline]
    pub(super) fn clear_unreported_flags(&mut self) {
        self.locations.iter_mut().for_each(|key| key.is_unreported = false);
    }

    /// Removes the flag of each key for another board than `board` that a mark in `repaired` stands for: a higher key of
    /// the mark's board that loses to the winner of `repaired`.
    pub(super) fn clear_covered_flags(&mut self, board: BoardId, repaired: &[Location]) {
        let winner = repaired.iter().map(Location::rank).max();
        for key in
            self.locations.iter_mut().filter(|key| key.board != Some(board) && Some(key.rank()) < winner)
        {
            key.is_unreported &= !repaired
                .iter()
                .any(|mark| mark.is_superseded && mark.board == key.board && mark.stamp < key.stamp);
        }
    }

    /// Removes the marks of this slot on `board` before it gets a higher winner. If `is_concurrent` and the task is here,
    /// it has not left the board, so the marked keys become open and the next repair marks them again.
    pub(super) fn close_conflicts(&mut self, board: BoardId, is_concurrent: bool) {
        if !(is_concurrent && self.links_lost_moves(board)) {
            self.locations.retain(|key| !key.is_settled);
        }
        for key in &mut self.locations {
            let is_unreported = key.is_unreported && key.board == Some(board);
            *key = Location { is_unreported, ..Location::new(key.board, key.stamp) };
        }
    }

    /// Whether the superseded keys of this slot on `board` lead to moves that lose again if its own arrival loses. Without
    /// a birth, their boards can hold another item by now.
    pub(super) fn links_lost_moves(&self, board: BoardId) -> bool {
        self.birth != Birth::Unknown && self.is_located(board)
    }

    /// Prepares this slot on `board` for the map `locations` of a repair or a difference. Returns that map with only the marks
    /// that count here, and how its winner compares with the slot's.
    pub(super) fn admit_marks(
        &mut self,
        board: BoardId,
        locations: &[Location],
        is_concurrent: bool,
    ) -> (SmallVec<[Location; 4]>, Ordering) {
        let winner = locations.iter().map(Location::rank).max();
        let order = winner.cmp(&self.location().map(|key| key.rank()));
        if order.is_gt() {
            self.close_conflicts(board, is_concurrent);
        }
        let admit_key = |key: &Location| Location {
            is_superseded: key.is_superseded && order.is_ge() && Some(key.rank()) < winner,
            is_unreported: false,
            ..*key
        };
        (locations.iter().map(admit_key).collect(), order)
    }

    /// The arrival on `board`, if it loses to a repair's `winner`, which is not below the slot's: the task is here, or the
    /// arrival has lost to a key that `winner` replaces without a further move. `lost_keys` are the repair's marks.
    pub(super) fn find_lost_arrival(
        &self,
        board: BoardId,
        winner: Location,
        mut lost_keys: impl Iterator<Item = Location>,
    ) -> Option<Location> {
        let (arrival, previous) = (self.find_arrival(board)?, self.location()?);
        let is_later_departure = |key: &Location| {
            !key.is_settled && key.stamp > arrival.stamp && *key != previous && !key.is_superseded
        };
        let is_last_move = || {
            self.tallies.task_balance > 0
                && (previous.board.is_none() || !self.locations.iter().any(is_later_departure))
        };
        let is_create = self.birth.board() == Some(board) && arrival.stamp == self.content.created;
        let has_lost = (arrival == previous && !is_create)
            || arrival.is_unreported
            || (arrival.is_superseded
                && is_last_move()
                && ([None, winner.board].contains(&previous.board)
                    || lost_keys.any(|key| key.board == previous.board)));
        (has_lost && winner.board != Some(board)).then_some(arrival)
    }
}

impl RepairScope<'_> {
    /// The keys that a repair marks if `winner` wins, on the boards that `is_target` accepts.
    /// A stored board decides about its own arrival.
    pub(super) fn list_lost_keys(
        &self,
        winner: Location,
        is_target: impl Fn(&BoardId) -> bool,
    ) -> Vec<Location> {
        let mut slots: Vec<_> = self.slots().iter().filter(|(board, _)| is_target(board)).collect();
        // An arrival comes after the one that it has lost to.
        slots.sort_by_key(|(board, slot)| std::cmp::Reverse(slot.find_arrival(*board).map(|key| key.rank())));
        let current =
            slots.iter().filter(|(_, slot)| slot.location().is_some_and(|key| key.rank() == winner.rank()));
        let is_unstored = |key: &Location| key.board.is_some_and(|board| self.get_slot(board).is_none());
        let mut lost_keys: Vec<Location> = (current.flat_map(|(_, slot)| slot.locations.iter().copied()))
            .filter(|key| key.is_superseded || (key.is_unreported && is_unstored(key)))
            .collect();
        for (board, slot) in slots {
            lost_keys.extend(slot.find_lost_arrival(*board, winner, lost_keys.iter().copied()));
        }
        lost_keys.retain(|key| key.board != winner.board && key.board.as_ref().is_some_and(&is_target));
        lost_keys
    }
}
