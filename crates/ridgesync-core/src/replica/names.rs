//! Stores the board names that peers send, and what is known of their age.
//!
//! A name is *unconfirmed* if it has come without its stamp, or if it may be that of a written-off rename. A tablet asks
//! the next archive for those (journal/bugs/names.md#names-of-unknown-age).

use super::Replica;
use crate::items::BoardUpdate;
use crate::peer_cache::{CacheKey, NameStamps, UNKNOWN_STAMP, load_name_stamps, load_stamped_boards};
use crate::serialization::serialize;
use crate::state::{BoardLabel, Event};
use crate::store::{Store, StoreError, Table};
use crate::{BoardId, BoardSet, DotSet, Stamp};

/// An archive's answer for unconfirmed names.
#[derive(Clone, Debug)]
pub struct ConfirmedNames {
    /// The boards that it covers. Those outside `names` keep their name.
    pub(crate) boards: BoardSet,
    /// Each name with the stamp of its rename, or `None` if it is the first.
    pub(crate) names: Vec<(BoardId, Option<Stamp>, String)>,
    /// A cut whose renames the archive has applied.
    pub(crate) cut: DotSet,
    /// This device's write-offs at the time of the request.
    pub(crate) write_off_digest: u32,
}

impl<S: Store> Replica<S> {
    /// Adds the unknown boards of `names` to the directory.
    pub(super) fn learn_names(&mut self, mut names: Vec<(BoardId, String)>) -> Result<(), StoreError> {
        // While snapshots replace the boards after a write-off, they bring the names that show if a rename disappears.
        if self.state.shows_written_off() {
            let unconfirmed = self.state.active.difference(&load_stamped_boards(&self.store));
            for (board, name) in names.iter().filter(|(board, _)| unconfirmed.contains(*board)) {
                let is_shown = self.state.names.get(board).is_some_and(|shown| **shown == **name);
                if self.state.get_label(*board).name_stamp != Stamp::ZERO && !is_shown {
                    self.replace_first_name(*board, name.clone())?;
                }
            }
        }
        names.retain(|(board, _)| !self.state.directory.contains(*board));
        if names.is_empty() { Ok(()) } else { self.record(Event::BoardsNamed(names)) }
    }

    /// Stores the `stamps` of the names that the next delivery adds for `boards`.
    pub(super) fn learn_name_stamps(
        &mut self,
        boards: &BoardSet,
        mut stamps: NameStamps,
    ) -> Result<(), StoreError> {
        let added = boards.difference(&self.state.directory);
        if added.is_empty() {
            return Ok(());
        }
        stamps.retain(|board, _| added.contains(*board));
        let unconfirmed = stamps.iter().filter(|(_, stamp)| **stamp == UNKNOWN_STAMP);
        let confirmed = added.difference(&unconfirmed.map(|(board, _)| *board).collect());
        if !stamps.is_empty() {
            let all_stamps: NameStamps = load_name_stamps(&self.store).into_iter().chain(stamps).collect();
            self.store_cached_value(CacheKey::NameStamps, &all_stamps)?;
        }
        self.store_cached_value(CacheKey::StampedBoards, &load_stamped_boards(&self.store).union(&confirmed))
    }

    /// Makes the names from renames unconfirmed after a write-off. The stamp of a written-off rename would keep out an
    /// earlier, valid one.
    pub(super) fn invalidate_renames(&mut self) -> Result<(), StoreError> {
        let mut stamps = load_name_stamps(&self.store);
        stamps.values_mut().for_each(|stamp| *stamp = UNKNOWN_STAMP);
        let renamed =
            self.state.list_rename_stamps().map(|(board, _)| board).chain(stamps.keys().copied()).collect();
        self.store_cached_value(CacheKey::NameStamps, &stamps)?;
        self.store_cached_value(
            CacheKey::StampedBoards,
            &load_stamped_boards(&self.store).difference(&renamed),
        )
    }

    /// Takes a tablet's first `names` in place of those that come from a rename. They stay unconfirmed.
    pub(super) fn learn_first_names(&mut self, names: Vec<(BoardId, String)>) -> Result<(), StoreError> {
        let mut stamps = load_name_stamps(&self.store);
        for (board, name) in names {
            if self.state.get_first_name(board) != Some(&name) && stamps.remove(&board).is_some() {
                self.replace_first_name(board, name)?;
            }
        }
        self.store_cached_value(CacheKey::NameStamps, &stamps)
    }

    /// Replaces the unconfirmed names by an archive's. A board that this device shows takes only its first name that way.
    pub(super) fn confirm_names(&mut self, confirmed: ConfirmedNames) -> Result<(), StoreError> {
        let stamped = load_stamped_boards(&self.store);
        let boards = confirmed.boards.intersection(&self.state.directory).difference(&stamped);
        if boards.is_empty() || confirmed.write_off_digest != self.state.compute_write_off_digest() {
            return Ok(());
        }
        self.store_cached_value(CacheKey::StampedBoards, &stamped.union(&boards))?;
        if confirmed.names.is_empty() {
            return Ok(());
        }
        let mut stamps = load_name_stamps(&self.store);
        let mut has_changes = false;
        let has_write_offs = !self.state.applied_write_offs.is_empty();
        for (board, stamp, name) in confirmed.names.into_iter().filter(|(board, ..)| boards.contains(*board))
        {
            let (label, name_stamp) = (self.state.get_label(board), stamp.unwrap_or_default());
            let earlier_name = self.state.names.get(&board).cloned();
            if stamp.is_none() {
                stamps.remove(&board);
                self.replace_first_name(board, name.clone())?;
            }
            if self.state.get_board(board).is_err()
                && stamp != Some(UNKNOWN_STAMP)
                && (has_write_offs || name_stamp > label.name_stamp)
            {
                has_changes |= name_stamp < label.name_stamp || earlier_name.as_deref() != Some(&name);
                self.record_label(board, BoardLabel { name_stamp, ..label }, Some(name))?;
            }
        }
        self.store_cached_value(CacheKey::NameStamps, &stamps)?;
        if !has_changes {
            return Ok(());
        }
        // The log can have renames that the archive lacks.
        self.learn_stored_updates(
            &self.state.whole.union(&self.state.coverage.collect_dots()).difference(&confirmed.cut),
        )
    }

    /// Labels boards from the updates among the stored entries `dots`.
    fn learn_stored_updates(&mut self, dots: &DotSet) -> Result<(), StoreError> {
        let mut entries = Vec::new();
        self.store.scan_dots(dots, &mut |entry| {
            if entry.slices().any(|(_, slice)| BoardUpdate::from_slice(slice, entry.stamp).is_some()) {
                entries.push(entry.to_entry());
            }
        })?;
        self.learn_board_updates(&entries)
    }

    /// Makes `name` the one that `board` has without a rename.
    fn replace_first_name(&mut self, board: BoardId, name: String) -> Result<(), StoreError> {
        if self.state.get_first_name(board) == Some(&name) {
            return Ok(());
        }
        let label = self.state.get_label(board);
        let renamed = self
            .state
            .names
            .get(&board)
            .filter(|_| label.name_stamp != Stamp::ZERO)
            .map(|name| name.to_string());
        self.record_label(board, BoardLabel { name_stamp: Stamp::ZERO, ..label }, Some(name))?;
        self.record_label(board, label, renamed)
    }

    fn store_cached_value(&mut self, key: CacheKey, value: &impl serde::Serialize) -> Result<(), StoreError> {
        self.store.put_value(Table::Baselines, &key.to_bytes(), Some(&serialize(value)))
    }
}
