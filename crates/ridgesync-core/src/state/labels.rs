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
    /// Takes the parts of `update` that win against this label and its `known_name`, and returns the name if it is one of
    /// them. As in a slot, the greater value wins among equal stamps.
    pub fn apply_update<'a>(
        &mut self,
        stamp: Stamp,
        update: BoardUpdate<'a>,
        known_name: Option<&str>,
    ) -> Option<&'a str> {
        if let Some(is_closed) =
            update.closed.filter(|&closed| (stamp, closed) >= (self.closed_stamp, self.is_closed))
        {
            (self.closed_stamp, self.is_closed) = (stamp, is_closed);
        }
        update
            .name
            .filter(|&name| (stamp, Some(name)) >= (self.name_stamp, known_name))
            .inspect(|_| self.name_stamp = stamp)
    }
}

impl State {
    /// The boards whose label has a rename, each with its stamp.
    pub fn list_rename_stamps(&self) -> impl Iterator<Item = (BoardId, Stamp)> {
        let stamps = self.labels.iter().map(|(board, label)| (*board, label.name_stamp));
        stamps.filter(|(_, stamp)| *stamp != Stamp::default())
    }

    /// The name that `board` has here without the renames in its label.
    pub fn get_first_name(&self, board: BoardId) -> Option<&str> {
        let is_renamed = self.get_label(board).name_stamp != Stamp::default();
        if is_renamed { self.added.first_names.get(&board) } else { self.names.get(&board) }
            .map(AsRef::as_ref)
    }

    pub fn get_label(&self, board: BoardId) -> BoardLabel {
        self.labels.get(&board).copied().unwrap_or_default()
    }
}
