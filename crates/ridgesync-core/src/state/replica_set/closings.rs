//! Whether a tablet keeps or leaves each closed board of its replica set.

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::items::BoardState;
use crate::state::State;
use crate::{BoardId, BoardSet, Stamp};

/// What a board's join says about a closing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) enum KeepRule {
    /// The board is kept if it is closed when it is first shown.
    #[default]
    IfFirstShownClosed,
    /// The tablet listed the closing with this stamp at the join. The board is kept until it shows a later reopening.
    UntilReopened(Stamp),
    Always,
    Never,
    /// The host follows the board's assignment, and changes the rule once it has applied that of the closed board.
    WhileFollowed,
    /// The board was joined at this wall time, and its copy may lack a closing that an archive had then. It is also kept
    /// after a closing that is dated no later.
    JoinedAt(u64),
}

/// What a closing means for one board that is joining or active, or that the closing made the tablet leave.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Closing {
    pub rule: KeepRule,
    /// Whether the tablet leaves the board once archives have its entries.
    pub is_leaving: bool,
    /// Whether the board is closed and may differ from what the closer showed. It saves hashing the other closed boards.
    pub has_edits_after_close: bool,
    /// A client's join or leave clears it. A gateway's caching of the board does not.
    pub leave: Option<AutomaticLeave>,
}

/// Records that a closing or an assignment made the device leave a board.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct AutomaticLeave {
    /// The alert clock up to which the board's alerts still concern the device.
    pub end_clock_s: u64,
    pub was_hidden: bool,
}

/// The [`Closing`] of each board that has another than the default.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Closings(OrdMap<BoardId, Closing>);

impl Closing {
    /// The value once the board shows `slots`. `was_open` is whether it has been shown open until now.
    pub fn follow_board(self, slots: &BoardState, was_open: bool) -> Self {
        let is_reopened_after = |closed_stamp| {
            slots.list_updates().any(|(stamp, update)| update.closed == Some(false) && stamp > closed_stamp)
        };
        let rule = match self.rule {
            KeepRule::UntilReopened(stamp) if is_reopened_after(stamp) => KeepRule::default(),
            KeepRule::JoinedAt(joined_s) => {
                match slots.list_updates().find(|(_, update)| update.closed == Some(true)) {
                    Some((stamp, _)) if stamp.seconds() <= joined_s => KeepRule::UntilReopened(stamp),
                    Some(_) => KeepRule::default(),
                    None => self.rule,
                }
            }
            rule => rule,
        };
        let is_closed = slots.is_closed();
        let is_leaving = match rule {
            KeepRule::IfFirstShownClosed | KeepRule::JoinedAt(_) => {
                is_closed && (was_open || self.is_leaving)
            }
            KeepRule::UntilReopened(_) | KeepRule::Always | KeepRule::WhileFollowed => false,
            KeepRule::Never => is_closed,
        };
        Self {
            rule,
            is_leaving,
            has_edits_after_close: is_closed && !slots.list_edits_after_close(None).is_empty(),
            leave: self.leave,
        }
    }
}

impl Closings {
    pub fn get_closing(&self, board: BoardId) -> Closing {
        self.0.get(&board).copied().unwrap_or_default()
    }

    pub fn set_closing(&mut self, board: BoardId, closing: Closing) {
        match closing == Closing::default() {
            true => self.0.remove(&board),
            false => self.0.insert(board, closing),
        };
    }

    pub fn list_leaving_boards(&self) -> impl Iterator<Item = BoardId> {
        self.0.iter().filter(|(_, closing)| closing.is_leaving).map(|(board, _)| *board)
    }

    /// The boards with the rule [`KeepRule::JoinedAt`], each with its time.
    pub fn list_join_times(&self) -> impl Iterator<Item = (BoardId, u64)> {
        self.0.iter().filter_map(|(&board, closing)| match closing.rule {
            KeepRule::JoinedAt(joined_s) => Some((board, joined_s)),
            _ => None,
        })
    }

    pub fn collect_boards_with_rule(&self, rule: KeepRule) -> BoardSet {
        self.0.iter().filter(|(_, closing)| closing.rule == rule).map(|(board, _)| *board).collect()
    }

    /// The boards whose automatic leave is selected by `is_selected`.
    pub fn collect_left_boards(&self, is_selected: impl Fn(AutomaticLeave) -> bool) -> BoardSet {
        let closings = self.0.iter().filter(|(_, closing)| closing.leave.is_some_and(&is_selected));
        closings.map(|(board, _)| *board).collect()
    }

    /// Resets the closing of a board that leaves the replica set, except for an earlier automatic leave if `keeps_leave`.
    pub(super) fn remove_board(&mut self, board: BoardId, keeps_leave: bool) {
        let leave = self.get_closing(board).leave.filter(|_| keeps_leave);
        self.set_closing(board, Closing { leave, ..Closing::default() });
    }

    pub(in crate::state) fn get_all(&self) -> &OrdMap<BoardId, Closing> {
        &self.0
    }
}

impl State {
    /// Gives the boards `join` the rule of a join without `keep_closed`.
    pub(super) fn set_default_keep_rules(&mut self, join: &BoardSet) {
        for board in join.iter() {
            let closing = self.replica_set.closings.get_closing(board);
            let rule = match (closing.rule, self.find_closed_value(board)) {
                (rule @ (KeepRule::Always | KeepRule::WhileFollowed), _) => rule,
                (_, Some((stamp, true))) | (KeepRule::UntilReopened(stamp), _) => {
                    KeepRule::UntilReopened(stamp)
                }
                (rule @ KeepRule::JoinedAt(_), _) => rule,
                _ => KeepRule::default(),
            };
            let closing = Closing { rule, is_leaving: false, leave: None, ..closing };
            self.replica_set.closings.set_closing(board, closing);
        }
    }
}
