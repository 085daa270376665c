//! What a tablet must join and leave to match the assignments that it follows.

use std::collections::BTreeSet;

use ridgesync_core::{BoardId, BoardSet, BoardStatus, View};

use super::file::Followed;

/// The steps from one [`Followed`] to the next.
#[derive(Debug)]
pub(super) struct Plan {
    pub followed: Followed,
    pub join: Vec<BoardId>,
    pub leave: Vec<BoardId>,
    /// The boards of `followed` that a closing must not remove yet, since this plan does not apply their last assignment.
    pub retained: BoardSet,
}

impl Plan {
    /// `dropped` are the boards of assignments that `earlier` no longer has, and that are to be left.
    ///
    /// The joins depend only on `view`, so they also repair a replica set that a restore has made older than the file.
    pub fn new(view: &View, earlier: &Followed, dropped: &BTreeSet<BoardId>) -> Self {
        let mut followed = Followed::new();
        for (&board, applied) in earlier {
            match view.get_board(board) {
                Ok(slots) => drop(followed.insert(board, slots.list_assigned_boards().iter().collect())),
                // The tablet has left the board because it is closed.
                Err(_) if is_closed_and_absent(view, board) => {}
                Err(_) => drop(followed.insert(board, applied.clone())),
            }
        }
        let required = BTreeSet::from_iter(list_boards(&followed));
        let continued = earlier.iter().filter(|(board, _)| followed.contains_key(board));
        let previous = continued.flat_map(|(_, applied)| applied).chain(dropped).copied();
        let leave = BTreeSet::from_iter(previous.filter(|board| !required.contains(board)));
        // Only a join finds out through any peer whether such a board is open. If it is closed, the tablet leaves it again.
        let may_be_reopened = |board: BoardId| {
            earlier.iter().any(|(&crew, applied)| {
                !applied.contains(&board) && view.is_assigned_after_closing(crew, board)
            })
        };
        let is_missing = |&board: &BoardId| {
            view.get_board(board).is_err() && {
                let info = view.get_board_info(board);
                info.state == BoardStatus::Absent
                    && !info.is_forbidden
                    && (!info.closed || may_be_reopened(board))
            }
        };
        let is_retained = |board: &BoardId| match view.get_board(*board) {
            Ok(slots) => !slots.is_closed(),
            Err(_) => !view.get_board_info(*board).is_forbidden,
        };
        Self {
            join: required.into_iter().filter(is_missing).collect(),
            leave: leave.into_iter().collect(),
            retained: followed.keys().copied().filter(is_retained).collect(),
            followed,
        }
    }
}

/// The boards of the assignments in `followed`, and the assigned ones. They can repeat.
pub(super) fn list_boards(followed: &Followed) -> impl Iterator<Item = BoardId> {
    followed.iter().flat_map(|(board, assigned)| assigned.iter().chain([board])).copied()
}

/// Whether an assignment makes the tablet store `board`.
pub(super) fn can_join(view: &View, board: BoardId) -> bool {
    let info = view.get_board_info(board);
    !info.closed && !info.is_forbidden
}

fn is_closed_and_absent(view: &View, board: BoardId) -> bool {
    let info = view.get_board_info(board);
    info.closed && info.state == BoardStatus::Absent && !info.is_forbidden
}
