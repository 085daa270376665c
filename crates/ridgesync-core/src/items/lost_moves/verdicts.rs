//! The verdicts that a repair carries.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use super::{LostMove, Verdict};
use crate::items::merge::find_key;
use crate::items::repair_scope::RepairScope;
use crate::items::{BoardMap, Location, Slot, SlotData};
use crate::{BoardId, Stamp};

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
        self.list_unconfirmed_marks(winner).next().is_some()
            || self.slots().iter().any(|(board, slot)| {
                winner.board != Some(*board)
                    && (slot.needs_verdict(*board) || slot.find_winning_move(*board).is_some())
            })
    }

    /// Whether the slots have a mark under their winner that release 0.4 may have kept from an earlier winner. One that has applied
    /// only an arrival and a repair has had no earlier marks.
    pub(in crate::items) fn may_have_unlogged_marks(&self) -> bool {
        let Some(winner) = self.find_winner() else { return false };
        let current = self.slots().iter().map(|(_, slot)| slot).filter(|slot| slot.has_winner(winner));
        let proofs =
            current.clone().filter(|slot| (slot.tallies.slice_count, slot.tallies.task_balance) == (2, 1));
        let logged = BTreeSet::from_iter(proofs.flat_map(|slot| slot.lost_moves.list_marks()));
        current.flat_map(|slot| slot.lost_moves.list_marks()).any(|mark| !logged.contains(&mark))
    }

    /// The marks under `winner` that the slot on the move's destination lacks, although it has that winner. Release 0.4 saved such
    /// marks by the order of its slices, so they differ between devices until a repair retracts them.
    pub(in crate::items) fn list_unconfirmed_marks(
        &self,
        winner: Location,
    ) -> impl Iterator<Item = (BoardId, Stamp)> {
        let marked = self
            .slots()
            .iter()
            .filter(move |(_, slot)| !slot.lost_moves.is_empty() && slot.has_winner(winner));
        marked.flat_map(|(_, slot)| slot.lost_moves.list_marks()).filter(move |&(board, _)| {
            winner.board != Some(board)
                && self.get_slot(board).is_some_and(|slot| {
                    slot.has_winner(winner)
                        && !slot.lost_moves.has_verdict(board)
                        && slot.lost_moves.own_move.is_none()
                })
        })
    }

    /// Flags the keys of `joined`, the location map of a repair on `targets`. A stored slot decides about the last move to its
    /// own board. For the other targets, the repair repeats the verdicts that the slots have under its winner.
    pub(in crate::items) fn add_verdicts(&self, joined: &mut SlotData<'_>, targets: &BTreeSet<BoardId>) {
        let Some(winner) = joined.location() else { return };
        let is_loser = |board: &BoardId| targets.contains(board) && winner.board != Some(*board);
        let current = self.slots().iter().filter(|(_, slot)| slot.has_winner(winner));
        let verdicts = current.clone().flat_map(|(_, slot)| slot.lost_moves.verdicts.iter().copied());
        verdicts.filter(|verdict| is_loser(&verdict.board)).for_each(|verdict| flag_key(joined, verdict));
        let outdated =
            current.filter_map(|(board, slot)| Some((*board, slot.lost_moves.find_outdated_mark(*board)?)));
        for (board, stamp) in
            outdated.chain(self.list_unconfirmed_marks(winner)).filter(|(board, _)| is_loser(board))
        {
            // The retraction of a later key for that board overrides the mark too.
            let keys = joined.locations.iter().filter(|key| key.board == Some(board));
            let stamp = keys.map(|key| key.stamp).fold(stamp, Stamp::max);
            flag_key(joined, Verdict { board, stamp, is_retracted: true });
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

impl SlotData<'_> {
    /// Whether `winner` is the winning key.
    pub(in crate::items) fn has_winner(&self, winner: Location) -> bool {
        self.location().is_some_and(|key| key.rank() == winner.rank())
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
