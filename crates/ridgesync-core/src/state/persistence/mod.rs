//! How the store has the state: as a save point, and a journal of the events since.

mod replay;
mod save_points;
mod stored;
mod writer_table;

use imbl::{OrdSet, Vector};
use serde::{Deserialize, Serialize};

pub(crate) use self::stored::{
    PresentFormat, SavedBoard, StoredFormat, has_format, read_save_point, take_value,
};
use super::{State, StateImage};
use crate::dot_set::{TableExtension, WriterTable};
use crate::store::StoreError;
use crate::{BoardId, BoardSet};

/// The version of the schema and of every stored encoding.
pub const STORE_FORMAT_VERSION: u32 = 8;

/// Invariant: the last save point and the journal give the flushed state.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Persistence {
    /// [`STORE_FORMAT_VERSION`], from the first flush of this release on. Until then it is 5, 6 or 7, or 0 for any lower format.
    saved_format: u32,
    #[serde(skip)]
    table: SharedTable,
    #[serde(skip)]
    unsaved: Unsaved,
    /// Whether the store is empty or has format 2 or 3, so that the next flush must write a save point with every board.
    #[serde(skip)]
    needs_first_save_point: bool,
    /// Whether a full disk has prevented that save point, or that of an upgrade, so that flushes append to the journal instead.
    #[serde(skip)]
    is_first_save_point_deferred: bool,
}

/// The table that the sets share. The store has it as its extensions.
#[derive(Clone, Debug, Default)]
struct SharedTable {
    writers: WriterTable,
    saved_extension_count: u32,
    unsaved_extensions: Vector<TableExtension>,
}

/// What has changed since the last save point.
#[derive(Clone, Debug, Default)]
struct Unsaved {
    /// The boards that differ from their copy in the store.
    boards: OrdSet<BoardId>,
    left_boards: BoardSet,
    /// The entries that a restart would replay.
    entry_count: u64,
    journal_length: u64,
    journal_bytes: u64,
    /// Whether the log has lost an entry that a replay of the journal may need.
    is_journal_invalid: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum PersistenceEvent {
    /// These boards were written to the store, ahead of the next save point.
    BoardsSaved(BoardSet),
    /// The sets of later events refer to the extended table.
    TableExtended(TableExtension),
}

impl PersistenceEvent {
    pub(super) fn apply(self, state: &mut State) -> Result<(), StoreError> {
        match self {
            Self::BoardsSaved(boards) => {
                boards.iter().for_each(|board| _ = state.persistence.unsaved.boards.remove(&board));
                Ok(())
            }
            Self::TableExtended(extension) => state.extend_writer_table(extension),
        }
    }
}

impl Persistence {
    getters! { saved_format: u32, needs_first_save_point: bool, }

    pub fn writer_table(&self) -> &WriterTable {
        &self.table.writers
    }

    /// The boards that were left since the last save point.
    pub fn left_boards(&self) -> &BoardSet {
        &self.unsaved.left_boards
    }

    /// Whether an earlier release wrote this state, which [`UpgradeEvent::ToFormat8`](super::UpgradeEvent) ends.
    pub fn needs_upgrade(&self) -> bool {
        self.saved_format < STORE_FORMAT_VERSION
    }

    /// Whether release 0.6.0 or an earlier one wrote this state.
    pub fn predates_format_7(&self) -> bool {
        self.saved_format < 7
    }

    /// Whether release 0.5.0 or an earlier one wrote this state, so that its tasks can lack births and its boards labels.
    pub fn predates_format_6(&self) -> bool {
        self.saved_format < 6
    }

    /// Whether release 0.4.0 or an earlier one wrote this state, and its boards are not yet marked as unverified.
    pub fn predates_format_5(&self) -> bool {
        self.saved_format < 5
    }

    pub(super) fn from_image(image: &StateImage) -> Self {
        Self { saved_format: image.saved_format, ..Self::default() }
    }

    pub(super) fn mark_unsaved(&mut self, board: BoardId) {
        self.unsaved.boards.insert(board);
    }

    pub(super) fn mark_left(&mut self, boards: &BoardSet) {
        self.unsaved.boards.extend(boards.iter());
        self.unsaved.left_boards = self.unsaved.left_boards.union(boards);
    }

    /// Adds `entry_count` to the entries that a restart would replay.
    pub(super) fn count_applied_entries(&mut self, entry_count: usize) {
        self.unsaved.entry_count += entry_count as u64;
    }

    /// Makes the next flush write a save point, unless one precedes it.
    pub(super) fn invalidate_journal(&mut self) {
        self.unsaved.is_journal_invalid = true;
    }

    pub(super) fn record_upgrade(&mut self, format: u32) {
        self.saved_format = format;
    }

    /// Starts again with an empty store.
    pub(super) fn clear(&mut self) {
        *self = Self { saved_format: self.saved_format, needs_first_save_point: true, ..Self::default() };
    }
}
