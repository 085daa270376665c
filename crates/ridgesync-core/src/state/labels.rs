//! What a device remembers of renamed and closed boards, also after it has left them.

use serde::{Deserialize, Serialize};

use super::State;
use crate::items::BoardUpdate;
use crate::{BoardId, Stamp};

/// The latest known properties of a board whose name is in [`State::names`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BoardLabel {
    /// The stamp of the rename, or 0 for a name from the directory.
    pub name_stamp: Stamp,
    /// The stamp of the closing or reopening.
    pub closed_stamp: Stamp,
    pub is_closed: bool,
    /// Whether the board is closed and differs from what the closer showed. It saves hashing the other closed boards.
    pub has_edits_after_close: bool,
}

impl BoardLabel {
    /// Takes the parts of `update` that are not older than this label's, and returns the name if it is one of them.
    pub fn apply_update<'a>(&mut self, stamp: Stamp, update: BoardUpdate<'a>) -> Option<&'a str> {
        if let Some(is_closed) = update.closed.filter(|_| stamp >= self.closed_stamp) {
            (self.closed_stamp, self.is_closed) = (stamp, is_closed);
        }
        update.name.filter(|_| stamp >= self.name_stamp).inspect(|_| self.name_stamp = stamp)
    }
}

impl State {
    pub fn get_label(&self, board: BoardId) -> BoardLabel {
        self.labels.get(&board).copied().unwrap_or_default()
    }
}
