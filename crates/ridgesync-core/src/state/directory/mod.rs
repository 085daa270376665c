//! The boards that a device has heard of, and their names.

mod labels;
mod released_labels;

use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

pub(crate) use self::labels::{Label, LabelUpdate, LabelValue, Labels, NameOrigin};
pub(crate) use self::released_labels::{ReleasedLabel, ReleasedLabels};
use super::{State, StateImage};
use crate::{BoardId, BoardSet};

/// The longest board name, in bytes.
pub const MAX_BOARD_NAME_LENGTH: usize = 1_024;

/// Invariant: each listed board has a first name, and labels merge by union.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Directory {
    /// The first name of each board.
    names: OrdMap<BoardId, Arc<str>>,
    /// The keys of `names`.
    boards: BoardSet,
    /// The boards that were created here, and whose names no peer is known to have.
    unshared_boards: BoardSet,
    labels: Labels,
    #[serde(skip)]
    released_labels: ReleasedLabels,
    /// The boards that this run has created, and that no other device can write on yet. It must not be durable: a
    /// restored disk would take a shared board for private.
    #[serde(skip)]
    private_boards: BoardSet,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum DirectoryEvent {
    BoardsNamed(Vec<(BoardId, String)>),
    /// Each label replaces that of its board.
    BoardsLabeled(Vec<(BoardId, Label)>),
    /// A peer has the names of these boards.
    NamesShared(BoardSet),
}

impl DirectoryEvent {
    pub(super) fn apply(self, state: &mut State) {
        let directory = &mut state.directory;
        match self {
            Self::BoardsNamed(names) => {
                directory.boards = directory.boards.union(&names.iter().map(|(board, _)| *board).collect());
                directory.names.extend(names);
            }
            Self::BoardsLabeled(labels) => directory.set_labels(labels),
            Self::NamesShared(boards) => {
                directory.unshared_boards = directory.unshared_boards.difference(&boards)
            }
        }
    }
}

impl Directory {
    getters! {
        names: &OrdMap<BoardId, Arc<str>>,
        boards: &BoardSet,
        unshared_boards: &BoardSet,
        labels: &Labels,
        private_boards: &BoardSet,
    }

    pub(super) fn from_image(image: &StateImage) -> Self {
        Self {
            names: image.names.clone(),
            boards: image.directory.clone(),
            unshared_boards: image.unshared_boards.clone(),
            labels: image.labels.clone(),
            released_labels: image.released_labels.clone(),
            private_boards: BoardSet::default(),
        }
    }

    pub(super) fn check_invariants(&self, previous: &Self) -> Result<(), String> {
        if self.names.ptr_eq(&previous.names) || self.boards.len() == self.names.len() {
            return Ok(());
        }
        Err(format!("the directory has {} boards, but {} names", self.boards.len(), self.names.len()))
    }

    /// Records that this device has created `boards`.
    pub(super) fn mark_unshared(&mut self, boards: &BoardSet) {
        self.unshared_boards = self.unshared_boards.union(boards);
    }

    /// Uses the memory of the names in `other`, if they are equal.
    pub(super) fn share_names(&mut self, other: &Self) {
        if self.boards == other.boards && !self.names.ptr_eq(&other.names) && self.names == other.names {
            self.names = other.names.clone();
        }
    }

    pub(super) fn restart(&mut self) {
        self.private_boards = BoardSet::default();
    }
}

impl State {
    /// Notes that this run has created `board`, which no other device can know yet.
    pub fn mark_private(&mut self, board: BoardId) {
        self.directory.private_boards = self.directory.private_boards.union(&BoardSet::from_iter([board]));
    }

    /// Ends the private state of `boards`.
    pub fn mark_shared(&mut self, boards: &BoardSet) {
        self.directory.private_boards = self.directory.private_boards.difference(boards);
    }
}
