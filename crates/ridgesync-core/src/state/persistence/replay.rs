//! Recovery adds the boards and the journal's events to the last save point.
//!
//! Boards can be written ahead of a save point. Replay then resets each to its stored copy at every
//! `BoardsSaved` that names it, so the board is right from the last of those events on.

use std::collections::BTreeMap;

use super::{PersistenceEvent, STORE_FORMAT_VERSION, SavedBoard, StoredFormat};
use crate::state::{Event, State};
use crate::store::{Store, StoreError, Table, describe_damage};
use crate::{BoardId, BoardSet};

/// Ends the key of each journal record of the present format.
pub(super) const PRESENT_FORMAT_SUFFIX: &[u8] = &[STORE_FORMAT_VERSION as u8];

type SavedBoards = BTreeMap<BoardId, SavedBoard>;

impl State {
    /// Adds the boards and the journal to this state of the last save point, which has the first of `formats`. A full disk
    /// can have made later releases continue that journal, in the others.
    pub fn replay_journal(
        &mut self,
        formats: &mut [&mut dyn StoredFormat],
        store: &impl Store,
    ) -> Result<(), StoreError> {
        let saved_boards = load_boards(formats[0], store)?;
        self.restore_boards(&self.active().clone(), &saved_boards)?;
        formats[0].read_base_snapshots(self, store)?;
        self.read_delta_bases(store)?;
        let mut records = Vec::new();
        store.scan_table(Table::Journal, &mut |key, record| records.push((key.to_vec(), record.to_vec())))?;
        for (key, record) in records {
            let unsaved = &mut self.persistence.unsaved;
            let Some(suffix) = key.strip_prefix(&unsaved.count_record(&record)) else {
                return Err(describe_damage(format_args!(
                    "journal record {} is missing",
                    unsaved.journal_length
                )));
            };
            if !suffix.is_empty() && self.finish_format_3() {
                self.defer_first_save_point();
            }
            // A record of formats 2 to 5 has no suffix if it has the format of the save point.
            let format =
                formats.iter_mut().find(|format| suffix.is_empty() || suffix == [format.get_version() as u8]);
            let format = format.ok_or_else(|| {
                describe_damage(format_args!("a journal record has the unknown format {suffix:?}"))
            })?;
            self.replay_record(*format, &record, &saved_boards, store).map_err(|error| match error {
                StoreError::DamagedEntries(_) => describe_damage(error),
                _ => error,
            })?;
        }
        self.finish_format_3();
        self.log.finish_replay();
        Ok(())
    }

    /// Like [`State::replay_journal`], for a store that has a save point of format 2 or 3, or none.
    pub fn replay_first_journal(
        &mut self,
        has_save_point: bool,
        formats: &mut [&mut dyn StoredFormat],
        store: &impl Store,
    ) -> Result<(), StoreError> {
        self.persistence.needs_first_save_point = true;
        self.replay_journal(formats, store)?;
        if !has_save_point && self.persistence.unsaved.journal_length == 0 {
            self.persistence.saved_format = STORE_FORMAT_VERSION;
        }
        Ok(())
    }

    /// Completes the conversion if the events so far have format 2 or 3, and returns whether they have. Snapshots in such a
    /// journal can show written-off entries.
    fn finish_format_3(&mut self) -> bool {
        let has_format_3 =
            self.persistence.needs_first_save_point && !self.persistence.is_first_save_point_deferred;
        if has_format_3 {
            self.notices.mark_write_offs_unverified(self.visibility.cut());
        }
        has_format_3
    }

    fn restore_boards(&mut self, boards: &BoardSet, saved_boards: &SavedBoards) -> Result<(), StoreError> {
        for board in boards.iter() {
            let saved = saved_boards.get(&board);
            let saved = saved.ok_or_else(|| describe_damage(format_args!("board {board} is not saved")))?;
            self.visibility.restore_board(board, saved);
        }
        Ok(())
    }

    fn replay_record(
        &mut self,
        format: &mut dyn StoredFormat,
        mut record: &[u8],
        saved_boards: &SavedBoards,
        store: &impl Store,
    ) -> Result<(), StoreError> {
        let counters = format.take_counters(&mut record)?;
        while !record.is_empty() {
            for event in format.take_events(&mut record, self)? {
                if let Event::Persistence(PersistenceEvent::BoardsSaved(boards)) = &event {
                    self.restore_boards(boards, saved_boards)?;
                    self.drop_base_snapshots(boards);
                }
                self.apply_event(event, store)?;
            }
        }
        self.counters.finish_replay(counters);
        Ok(())
    }
}

/// Leaves out the boards that do not parse.
fn load_boards(format: &mut dyn StoredFormat, store: &impl Store) -> Result<SavedBoards, StoreError> {
    let mut saved_boards = SavedBoards::new();
    store.scan_table(Table::Boards, &mut |key, value| {
        if let (Ok(key), Ok(saved)) = (key.try_into(), format.decode_board(value)) {
            saved_boards.insert(BoardId(u64::from_be_bytes(key)), saved);
        }
    })?;
    Ok(saved_boards)
}
