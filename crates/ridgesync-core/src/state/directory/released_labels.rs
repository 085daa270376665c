//! The board names and closings of formats 2 to 5, which had one name for each board and no dots.

use std::sync::Arc;

use imbl::OrdMap;

use super::Directory;
use crate::state::State;
use crate::{BoardId, BoardSet, Stamp};

/// The released values, until the upgrade. Meanwhile [`Directory::names`] has the latest names, as it had in those formats.
#[derive(Clone, Debug, Default)]
pub(crate) struct ReleasedLabels {
    /// The stamp of each board's rename.
    pub name_stamps: OrdMap<BoardId, Stamp>,
    /// The stamp of each board's closing or reopening, and whether it is a closing.
    pub closed_values: OrdMap<BoardId, (Stamp, bool)>,
    /// The name that each renamed board had before, if that is known.
    pub first_names: OrdMap<BoardId, Arc<str>>,
    pub leaving_boards: BoardSet,
}

/// The latest rename of one board, and its latest closing or reopening.
#[derive(Debug, Default)]
pub(crate) struct ReleasedLabel {
    pub name_stamp: Option<Stamp>,
    pub closed_stamp: Option<Stamp>,
    pub is_closed: bool,
}

impl ReleasedLabels {
    pub fn set_label(&mut self, board: BoardId, label: ReleasedLabel) {
        self.name_stamps.remove(&board);
        self.closed_values.remove(&board);
        self.name_stamps.extend(label.name_stamp.map(|stamp| (board, stamp)));
        self.closed_values.extend(label.closed_stamp.map(|stamp| (board, (stamp, label.is_closed))));
    }
}

impl Directory {
    /// Applies the released event `BoardLabeled`.
    pub(in crate::state) fn apply_released_label(&mut self, board: BoardId, label: ReleasedLabel) {
        let released = &mut self.released_labels;
        if label.name_stamp.is_none() {
            self.names.extend(released.first_names.remove_with_key(&board));
        } else if !released.name_stamps.contains_key(&board) {
            released.first_names.extend(self.names.get(&board).map(|name| (board, name.clone())));
        }
        if !label.is_closed {
            released.leaving_boards = released.leaving_boards.difference(&BoardSet::from_iter([board]));
        }
        released.set_label(board, label);
    }

    /// Records whether the earlier release was about to leave the closed `boards`.
    pub(in crate::state) fn mark_released_leaving(&mut self, boards: &BoardSet, is_leaving: bool) {
        let leaving = &mut self.released_labels.leaving_boards;
        *leaving = if is_leaving { leaving.union(boards) } else { leaving.difference(boards) };
    }
}

impl State {
    /// The released values, for the events that convert them. No save point of this release has them.
    pub fn take_released_labels(&mut self) -> ReleasedLabels {
        std::mem::take(&mut self.directory.released_labels)
    }
}
