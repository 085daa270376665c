//! The verdicts that a repair carries.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use super::{LostMove, Verdict};
use crate::BoardId;
use crate::items::merge::find_key;
use crate::items::repair_scope::RepairScope;
use crate::items::{BoardMap, Location, Slot, SlotData};

impl Slot {
    /// Whether a repair of this slot on `board` would add a verdict on a move to one of `boards`.
    pub(crate) fn can_add_verdict(&self, board: BoardId, boards: &BoardMap) -> bool {
        let scope = RepairScope::new(boards, [board].into_iter(), self.key());
        scope.find_winner().is_some_and(|winner| scope.has_new_verdict(winner))
    }
}

impl RepairScope<'_> {
    /// Whether a repair in which `winner` wins adds a verdict.
    pub(in crate::items) fn has_new_verdict(&self, winner: Location) -> bool {
        self.slots().iter().any(|(board, slot)| {
            winner.board != Some(*board)
                && (slot.needs_verdict(*board) || slot.find_winning_move(*board).is_some())
        })
    }

    /// Flags the keys of `joined`, the location map of a repair on `targets`. A stored slot decides about the last move to its
    /// own board. For the other targets, the repair repeats the verdicts that the slots have under its winner.
    pub(in crate::items) fn add_verdicts(&self, joined: &mut SlotData<'_>, targets: &BTreeSet<BoardId>) {
        let Some(winner) = joined.location().map(|key| key.rank()) else { return };
        let is_loser = |board: &BoardId| targets.contains(board) && winner.1 != Some(*board);
        let has_winner = |slot: &SlotData<'_>| slot.location().is_some_and(|key| key.rank() == winner);
        for (board, slot) in self.slots().iter().filter(|(_, slot)| has_winner(slot)) {
            // The retraction of a later key for that board overrides the mark too.
            let raise_stamp = |stamp| {
                joined
                    .locations
                    .iter()
                    .filter(|key| key.board == Some(*board))
                    .map(|key| key.stamp)
                    .fold(stamp, Ord::max)
            };
            let outdated = slot.lost_moves.find_outdated_mark(*board).map(raise_stamp);
            let retraction = outdated.map(|stamp| Verdict { board: *board, stamp, is_retracted: true });
            let verdicts = slot.lost_moves.verdicts.iter().copied().chain(retraction);
            verdicts.filter(|verdict| is_loser(&verdict.board)).for_each(|verdict| flag_key(joined, verdict));
        }
        let losers = self.slots().iter().filter(|(board, _)| is_loser(board));
        let mut lost_moves = Vec::from_iter(losers.filter_map(|(board, slot)| {
            Some((slot.find_winning_move(*board).map(LostMove::new).or(slot.lost_moves.own_move)?, *board))
        }));
        // A move comes after the one that it has lost to.
        lost_moves.sort_unstable_by_key(|(lost, board)| Reverse((lost.stamp, *board)));
        for (lost, board) in lost_moves {
            if lost.needs_mark(board, &joined.locations) {
                flag_key(joined, Verdict { board, stamp: lost.stamp, is_retracted: false });
            }
        }
    }
}

/// Adds `verdict` to the map of `joined`, unless that has a greater key or verdict for its board.
fn flag_key(joined: &mut SlotData<'_>, verdict: Verdict) {
    let key = Location::new(Some(verdict.board), verdict.stamp);
    joined.merge_locations(&[key]);
    let is_settled = joined.location().is_some_and(|winner| winner.board.is_some());
    if let Some(index) =
        find_key(&joined.locations, &key).filter(|&index| !joined.locations[index].is_retracted)
    {
        joined.locations[index] = verdict.to_key(is_settled);
    }
}
