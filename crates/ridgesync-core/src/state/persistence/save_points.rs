//! Writes save points and journal records, and decides which of the two a flush needs.

use super::replay::PRESENT_FORMAT_SUFFIX;
use super::{Persistence, Unsaved};
use crate::BoardId;
use crate::items::IndexScope;
use crate::state::State;
use crate::store::{Store, StoreError, Table};
use crate::types::serialization::serialize;

/// A save point is due above this many journal bytes.
const MAX_JOURNAL_BYTES: u64 = 4 << 20;

/// A save point is due above this many entries to replay, plus `REPLAY_COUNT_PER_BOARD` for each board
/// that it would write.
const MIN_REPLAY_COUNT: u64 = 10_000;
const REPLAY_COUNT_PER_BOARD: u64 = 16;

impl Persistence {
    /// Whether a save point would keep the next start short.
    pub fn is_save_point_due(&self) -> bool {
        let board_count = self.unsaved.boards.len() as u64;
        self.unsaved.journal_bytes > MAX_JOURNAL_BYTES + board_count * 1024
            || self.unsaved.entry_count > MIN_REPLAY_COUNT + board_count * REPLAY_COUNT_PER_BOARD
    }

    /// Whether the flush that follows `flushed` must write a save point in place of a record of `record_length` bytes.
    pub fn needs_save_point(&self, flushed: &Self, record_length: usize) -> bool {
        let is_first = self.needs_first_save_point || flushed.needs_upgrade();
        // The record of a first catch-up lists every writer in each of its sets.
        let has_table_grown = || self.writer_table().get_hash() != flushed.writer_table().get_hash();
        self.unsaved.is_journal_invalid
            || (is_first && !self.is_first_save_point_deferred)
            || (record_length as u64 > MAX_JOURNAL_BYTES && has_table_grown())
    }

    /// The changed boards from `first_board` on that can be written ahead of the next save point.
    pub fn list_savable_boards(&self, first_board: BoardId) -> impl Iterator<Item = BoardId> {
        // Replaying a leave takes a snapshot of the board, which needs its older copy.
        let boards = self.unsaved.boards.range(first_board..).copied();
        boards.filter(|board| !self.unsaved.left_boards.contains(*board))
    }
}

impl State {
    /// Stages the state and the changed boards, and empties the journal.
    pub fn write_save_point(&mut self, store: &mut impl Store) -> Result<(), StoreError> {
        let Unsaved { mut boards, .. } = std::mem::take(&mut self.persistence.unsaved);
        let is_first = std::mem::take(&mut self.persistence.needs_first_save_point);
        if !store.is_persistent() {
            return Ok(());
        }
        if is_first {
            // These tables can have rows of format 2 or 3 that no row of the present format replaces.
            [Table::State, Table::Boards, Table::Baselines]
                .into_iter()
                .try_for_each(|table| store.clear_table(table))?;
            boards = self.active().iter().collect();
        }
        store.clear_table(Table::Journal)?;
        for board in boards {
            self.write_board(board, store)?;
        }
        self.write_base_snapshots(store)?;
        self.write_delta_bases(store)?;
        self.write_parts(store)
    }

    /// Stores `board`, or removes it if it is not active. Returns the bytes written.
    pub fn write_board(&self, board: BoardId, store: &mut impl Store) -> Result<usize, StoreError> {
        let heads = self.visibility.board_heads().get(&board).cloned().unwrap_or_default();
        // The fields of a `SavedBoard`.
        let saved =
            self.compress_board(board).map(|slots| serialize(&(heads, serde_bytes::Bytes::new(&slots))));
        store.put_value(Table::Boards, &board.0.to_be_bytes(), saved.as_deref())?;
        Ok(saved.map_or(0, |bytes| bytes.len()))
    }

    /// The disk form of the slots of `board`, if it is active.
    pub(in crate::state) fn compress_board(&self, board: BoardId) -> Option<Vec<u8>> {
        let scope = IndexScope { board, stores_every_board: self.role.is_archive() };
        self.boards().get(&board).map(|slots| slots.to_compressed_bytes(scope))
    }

    /// Stages the journal's next record: the counters, and then the serialized `events`.
    pub fn write_journal_record(
        &mut self,
        mut events: Vec<u8>,
        store: &mut impl Store,
    ) -> Result<(), StoreError> {
        events.splice(..0, serialize(&self.counters));
        let key = [&self.persistence.unsaved.count_record(&events), PRESENT_FORMAT_SUFFIX].concat();
        store.put_value(Table::Journal, &key, Some(&events))
    }

    /// Lets flushes append to the journal of an earlier release, since the disk has no space for a save point.
    pub fn defer_first_save_point(&mut self) {
        self.persistence.is_first_save_point_deferred = true;
    }
}

impl Unsaved {
    /// Adds `record` to the journal's size, and returns the start of its key.
    pub(super) fn count_record(&mut self, record: &[u8]) -> [u8; 8] {
        self.journal_length += 1;
        self.journal_bytes += record.len() as u64;
        self.journal_length.to_be_bytes()
    }
}
