//! Which moves have lost.
//!
//! A move out or a delete [names](super::OperationFacts::ended_move) the move that it ends. The last move to a board has
//! *lost* if it is below the winner and no departure names it. Only the slot on that board has all such departures, so only
//! its holders decide. A repair carries their *verdict* to the other boards: it *marks* the key as superseded, or *retracts*
//! the mark if a departure has arrived since.
//!
//! A slot has exactly the verdicts of the repairs whose winner is its own, and of each board the greatest. So they are a
//! function of the set of applied slices.

mod encoding;
mod listing;
mod log_check;
mod merge;
mod verdicts;

pub(crate) use encoding::MoveState;
pub use listing::list_current_conflicts;
pub(crate) use log_check::LoggedMoves;

use super::{Location, SlotData};
use crate::{BoardId, Stamp};

/// What one slot knows of lost moves. It is empty unless the task has had a conflict.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LostMoves {
    /// Strictly ascending by board.
    verdicts: Vec<Verdict>,
    /// The last move to the slot's own board, if it has lost.
    own_move: Option<LostMove>,
    /// The slot gives no verdict on moves up to this stamp, because it cannot match them with their departures.
    undecided_through: Stamp,
    /// Whether `own_move` is unset, and follows from the verdicts. A parser does not know the slot's board.
    is_implied: bool,
}

/// A repair's statement on the move to `board` with `stamp`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Verdict {
    board: BoardId,
    stamp: Stamp,
    is_retracted: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct LostMove {
    stamp: Stamp,
    /// The rank of the winner under which a repair has marked it. `None` while it needs a mark.
    marked_under: Option<(Stamp, Option<BoardId>)>,
}

impl LostMoves {
    /// Whether the slot has no trace of a lost move.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.verdicts.is_empty() && self.own_move.is_none() && self.undecided_through == Stamp::ZERO
    }

    /// The destination and the stamp of each move that is marked as superseded, ascending.
    #[inline]
    pub fn list_marks(&self) -> impl Iterator<Item = (BoardId, Stamp)> {
        self.verdicts.iter().filter(|verdict| !verdict.is_retracted).map(|mark| (mark.board, mark.stamp))
    }

    /// The number of marks and retractions.
    pub fn count_verdicts(&self) -> usize {
        self.verdicts.len()
    }

    /// Whether the slot has a mark or a retraction for a move to `board`.
    pub(super) fn has_verdict(&self, board: BoardId) -> bool {
        self.find_verdict(board).is_some()
    }

    #[inline]
    fn find_verdict(&self, board: BoardId) -> Option<Verdict> {
        let index = self.verdicts.binary_search_by_key(&board, |verdict| verdict.board).ok()?;
        Some(self.verdicts[index])
    }

    fn merge_verdict(&mut self, verdict: Verdict) {
        match self.verdicts.binary_search_by_key(&verdict.board, |other| other.board) {
            Ok(index) => self.verdicts[index] = self.verdicts[index].max(verdict),
            Err(index) => self.verdicts.insert(index, verdict),
        }
    }

    /// The stamp of the marked move to `board`, which holds the slot, if a departure or a later move there has followed it.
    #[inline]
    fn find_outdated_mark(&self, board: BoardId) -> Option<Stamp> {
        let mark = self.find_verdict(board).filter(|verdict| !verdict.is_retracted)?;
        (mark.stamp > self.undecided_through && self.own_move.is_none() && !self.is_implied)
            .then_some(mark.stamp)
    }
}

impl Verdict {
    fn from_key(key: &Location) -> Option<Self> {
        let board = key.board.filter(|_| key.has_verdict())?;
        Some(Self { board, stamp: key.stamp, is_retracted: key.is_retracted })
    }

    fn to_key(self, is_settled: bool) -> Location {
        let Self { board, stamp, is_retracted } = self;
        Location { board: Some(board), stamp, is_superseded: !is_retracted, is_retracted, is_settled }
    }
}

impl LostMove {
    fn new(stamp: Stamp) -> Self {
        Self { stamp, marked_under: None }
    }

    /// Whether this move to `board` needs a mark under the winner of a repair with `keys`. If it has one under an earlier
    /// winner, that must have been beaten in turn: the conflict is closed once the task has moved on from there.
    fn needs_mark(self, board: BoardId, keys: &[Location]) -> bool {
        let Some(earlier @ (_, earlier_board)) = self.marked_under else { return true };
        let Some(winner) = keys.iter().map(Location::rank).max() else { return false };
        // A repair has one key for each board, so it cannot mark a move that has the winner's destination.
        let is_replaced =
            winner.1 == earlier_board && keys.iter().any(|key| key.rank() == (self.stamp, Some(board)));
        let is_marked = keys.iter().any(|key| key.is_superseded && key.rank() == earlier);
        winner > earlier && (earlier_board.is_none() || is_replaced || is_marked)
    }
}

impl SlotData<'_> {
    /// Whether a repair must mark the last move to `board`, which holds this slot, or retract its mark.
    #[inline]
    pub fn needs_verdict(&self, board: BoardId) -> bool {
        self.lost_moves.own_move.is_some_and(|lost| lost.marked_under.is_none())
            || self.lost_moves.find_outdated_mark(board).is_some()
    }
}
