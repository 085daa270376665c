//! Save points and the journal. Recovery loads the last save point and replays the journal's events.
//!
//! Boards can be written ahead of a save point. Replay then resets each to its stored copy at every
//! `BoardsSaved` that names it, so the board is right from the last of those events on.

use std::collections::BTreeMap;

use super::{Replica, ReplicaConfig};
use crate::migration::{Format3, Format5, finish_conversion, remove_released_rows};
use crate::serialization::serialize;
use crate::state::{Event, PresentFormat, STORE_FORMAT_VERSION, SavedBoard, State, StoredFormat};
use crate::store::{Store, StoreError, Table, describe_damage};
use crate::{BoardId, BoardSet};

/// A save point is due above this many journal bytes.
const MAX_JOURNAL_BYTES: u64 = 4 << 20;

/// A save point is due above this many entries to replay, plus `REPLAY_COUNT_PER_BOARD` for each board
/// that it would write.
const MIN_REPLAY_COUNT: u64 = 10_000;
const REPLAY_COUNT_PER_BOARD: u64 = 16;

/// One call of [`Replica::save_boards`] writes about this many bytes.
const SAVED_BOARDS_LENGTH: usize = 256 << 10;

/// Ends the key of each journal record of the present format.
const PRESENT_FORMAT_SUFFIX: &[u8] = &[STORE_FORMAT_VERSION as u8];

/// Ends the key of a record of format 5 that follows a save point of format 2 or 3. Any other released record has no suffix,
/// and the format of the save point.
const FORMAT_5_SUFFIX: &[u8] = &[5];

type SavedBoards = BTreeMap<BoardId, SavedBoard>;

impl<S: Store> Replica<S> {
    /// Stages a save point, which shortens the next start.
    pub fn save(&mut self) -> Result<(), StoreError> {
        self.run_staged(Self::write_save_point)
    }

    /// Stages some of the changed boards from `first_board` on, which shortens the next save point. Returns
    /// the board to continue with, if any.
    pub fn save_boards(&mut self, first_board: BoardId) -> Result<Option<BoardId>, StoreError> {
        self.run_staged(|replica| {
            if replica.state.volatile.needs_first_save_point {
                return replica.write_save_point().map(|()| None);
            }
            let volatile = replica.state.volatile.clone();
            // Replaying a leave takes a snapshot of the board, which needs its older copy.
            let unsaved = volatile.unsaved_boards.range(first_board..).copied();
            let mut unsaved = unsaved.filter(|board| !volatile.left_boards.contains(*board));
            let (mut saved, mut length) = (Vec::new(), 0);
            while length < SAVED_BOARDS_LENGTH
                && let Some(board) = unsaved.next()
            {
                length += replica.write_board(board)?;
                saved.push(board);
            }
            if !saved.is_empty() {
                replica.record(Event::BoardsSaved(saved.into_iter().collect()))?;
            }
            Ok(unsaved.next())
        })
    }

    /// Whether [`Replica::maintain`] would write a save point to keep the next start short.
    pub fn is_save_point_due(&self) -> bool {
        let volatile = &self.state.volatile;
        let board_count = volatile.unsaved_boards.len() as u64;
        volatile.journal_bytes > MAX_JOURNAL_BYTES + board_count * 1024
            || volatile.unsaved_entry_count > MIN_REPLAY_COUNT + board_count * REPLAY_COUNT_PER_BOARD
    }

    pub(super) fn write_save_point(&mut self) -> Result<(), StoreError> {
        self.record_upgrade()?;
        let mut unsaved_boards = std::mem::take(&mut self.state.volatile.unsaved_boards);
        let is_first = std::mem::take(&mut self.state.volatile.needs_first_save_point);
        let volatile = &mut self.state.volatile;
        (volatile.unsaved_entry_count, volatile.journal_length, volatile.journal_bytes) = (0, 0, 0);
        volatile.left_boards = BoardSet::default();
        self.journal_record.clear();
        if !self.store.is_persistent() {
            return Ok(());
        }
        if is_first {
            remove_released_rows(&mut self.store)?;
            unsaved_boards = self.state.active.iter().collect();
        }
        self.store.clear_table(Table::Journal)?;
        for board in unsaved_boards {
            self.write_board(board)?;
        }
        self.state.write_to(&mut self.store)
    }

    /// Stores `board`, or removes it if it is not active. Returns the bytes written.
    fn write_board(&mut self, board: BoardId) -> Result<usize, StoreError> {
        let heads = self.state.board_heads.get(&board).cloned().unwrap_or_default();
        let saved =
            self.state.boards.get(&board).map(|slots| serialize(&SavedBoard { heads, slots: slots.clone() }));
        self.store.put_value(Table::Boards, &board.0.to_be_bytes(), saved.as_deref())?;
        Ok(saved.map_or(0, |bytes| bytes.len()))
    }

    fn has_table_grown(&self) -> bool {
        self.state.volatile.writer_table.get_hash() != self.flushed.0.volatile.writer_table.get_hash()
    }

    pub(super) fn write_journal_record(&mut self) -> Result<(), StoreError> {
        if self.state.visible != self.flushed.0.visible || !self.journal_record.is_empty() {
            while let Some(extension) = self.state.find_table_extension() {
                self.record(Event::TableExtended(extension))?;
            }
        }
        if self.store.is_persistent() {
            self.store.mirror_state(self.state.list_recovery_changes(&self.flushed.0));
        }
        let is_first = self.state.volatile.needs_first_save_point || self.flushed.0.needs_upgrade();
        // The record of a first catch-up lists every writer in each of its sets.
        if is_first && !self.state.volatile.is_first_save_point_deferred
            || self.journal_record.len() as u64 > MAX_JOURNAL_BYTES && self.has_table_grown()
        {
            return self.write_save_point();
        }
        let has_changed = !self.journal_record.is_empty() || self.state.counters != self.flushed.0.counters;
        if !has_changed || !self.store.is_persistent() {
            return Ok(());
        }
        let mut record = std::mem::take(&mut self.journal_record);
        record.splice(..0, serialize(&self.state.counters));
        let volatile = &mut self.state.volatile;
        volatile.journal_length += 1;
        volatile.journal_bytes += record.len() as u64;
        let key = [&volatile.journal_length.to_be_bytes(), PRESENT_FORMAT_SUFFIX].concat();
        if volatile.needs_first_save_point && self.flushed.0.predates_format_5() {
            self.store.clear_table(Table::Baselines)?;
        }
        self.store.put_value(Table::Journal, &key, Some(&record))
    }
}

pub(super) fn load_state(config: &ReplicaConfig, store: &impl Store) -> Result<State, StoreError> {
    if let Some(state) = PresentFormat.read_state(store)? {
        return recover_state(state, &mut PresentFormat, config, store);
    }
    let mut format = Format5::default();
    if let Some(state) = format.read_state(store)? {
        return recover_state(state, &mut format, config, store);
    }
    let mut format = Format3::default();
    let create_state = || State { device: config.device, is_archive: config.is_archive, ..State::default() };
    let saved_state = format.read_state(store)?;
    let has_save_point = saved_state.is_some();
    let mut state = saved_state.unwrap_or_else(create_state);
    state.volatile.needs_first_save_point = true;
    let mut state = recover_state(state, &mut format, config, store)?;
    if !state.volatile.is_first_save_point_deferred {
        finish_conversion(&mut state);
    }
    if !has_save_point && state.volatile.journal_length == 0 {
        state.added.saved_format = STORE_FORMAT_VERSION;
    }
    Ok(state)
}

/// Adds the boards and the journal to the `state` of the last save point.
fn recover_state(
    mut state: State,
    format: &mut impl StoredFormat,
    config: &ReplicaConfig,
    store: &impl Store,
) -> Result<State, StoreError> {
    if (state.device, state.is_archive) != (config.device, config.is_archive) {
        return Err(StoreError::Io(format!(
            "the store belongs to device {} (is_archive {}), not {} (is_archive {})",
            state.device.0, state.is_archive, config.device.0, config.is_archive
        )));
    }
    configure_state(&mut state, config, store);
    let (saved_boards, active) = (load_boards(format, store)?, state.active.clone());
    reset_boards(&mut state, &active, &saved_boards)?;
    let mut records = Vec::new();
    store.scan_table(Table::Journal, &mut |key, record| records.push((key.to_vec(), record.to_vec())))?;
    let mut format_5 = Format5::default();
    for (key, record) in records {
        state.volatile.journal_length += 1;
        state.volatile.journal_bytes += record.len() as u64;
        let Some(suffix) = key.strip_prefix(&state.volatile.journal_length.to_be_bytes()) else {
            return Err(describe_damage(format_args!(
                "journal record {} is missing",
                state.volatile.journal_length
            )));
        };
        if !suffix.is_empty()
            && state.volatile.needs_first_save_point
            && !std::mem::replace(&mut state.volatile.is_first_save_point_deferred, true)
        {
            finish_conversion(&mut state);
        }
        let result = match suffix {
            PRESENT_FORMAT_SUFFIX => {
                replay_record(&mut state, &mut PresentFormat, &record, &saved_boards, store)
            }
            FORMAT_5_SUFFIX => replay_record(&mut state, &mut format_5, &record, &saved_boards, store),
            _ => replay_record(&mut state, format, &record, &saved_boards, store),
        };
        result.map_err(|error| match error {
            StoreError::DamagedEntries(_) => describe_damage(error),
            _ => error,
        })?;
    }
    Ok(state)
}

/// Sets the volatile fields that follow from `config`, `store` and the durable fields.
pub(super) fn configure_state(state: &mut State, config: &ReplicaConfig, store: &impl Store) {
    state.volatile.relay_budget_bytes = config.relay_budget_bytes;
    state.volatile.retention = crate::state::Retention::new(config.retention_s);
    state.volatile.min_coalesced_count = config.min_coalesced_count;
    state.volatile.run = crate::state::RunId::from_seed(config.seed);
    state.volatile.tuning = config.tuning;
    state.volatile.removal_count = store.get_removal_count();
    state.set_active_boards(state.active.clone());
}

/// Leaves out the boards that do not parse.
fn load_boards(format: &mut impl StoredFormat, store: &impl Store) -> Result<SavedBoards, StoreError> {
    let mut saved_boards = SavedBoards::new();
    store.scan_table(Table::Boards, &mut |key, value| {
        if let (Ok(key), Ok(saved)) = (key.try_into(), format.decode_board(value)) {
            saved_boards.insert(BoardId(u64::from_be_bytes(key)), saved);
        }
    })?;
    Ok(saved_boards)
}

fn reset_boards(state: &mut State, boards: &BoardSet, saved_boards: &SavedBoards) -> Result<(), StoreError> {
    for board in boards.iter() {
        let saved = saved_boards.get(&board);
        let saved = saved.ok_or_else(|| describe_damage(format_args!("board {board} is not saved")))?;
        state.boards.insert(board, saved.slots.clone());
        state.board_heads.insert(board, saved.heads.clone());
    }
    Ok(())
}

fn replay_record(
    state: &mut State,
    format: &mut impl StoredFormat,
    mut record: &[u8],
    saved_boards: &SavedBoards,
    store: &impl Store,
) -> Result<(), StoreError> {
    let counters = format.take_counters(&mut record)?;
    while !record.is_empty() {
        let Some(event) = format.take_event(&mut record, state)? else { continue };
        if let Event::BoardsSaved(boards) = &event {
            reset_boards(state, boards, saved_boards)?;
        }
        state.apply_event(event, store)?;
    }
    // The log can hold more dependencies now than at first, and so lead to heads with later stamps.
    let latest = state.counters.clock.latest;
    state.counters = counters;
    state.counters.clock.observe(latest);
    Ok(())
}
