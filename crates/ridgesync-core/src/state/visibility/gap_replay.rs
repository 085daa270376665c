//! Excludes void copies and lost versions on an archive whose log has gaps, so that it cannot simply rebuild its boards.
//!
//! It replays the log with the former exclusion and with the new one. What a board shows beyond the first replay comes from the
//! gaps, and is added to the second.

use std::collections::{BTreeMap, BTreeSet};

use super::slice_batch::SliceBatch;
use crate::items::{Birth, BoardState, ItemKey, parse_slice};
use crate::state::{Defect, State};
use crate::store::{StoreError, StoreReader};
use crate::types::board_set::BoardFilter;
use crate::{Change, DotSet};

/// The id and the birth of each of some tasks.
type TaskKeys = BTreeSet<(Vec<u8>, Birth)>;

impl State {
    /// The visible entries that damage has removed from the log of this archive.
    pub fn find_log_gaps(&self) -> DotSet {
        if self.role.is_archive() { self.visible().difference(self.whole()) } else { DotSet::new() }
    }

    /// The gaps of this archive, if they keep it from replacing any board. A write-off of them ends that wait.
    pub fn find_blocking_gaps(&self) -> DotSet {
        let is_blocked = !(self.list_replacement_groups().is_empty() || self.can_replay_with_gaps());
        if is_blocked { self.find_log_gaps() } else { DotSet::new() }
    }

    /// Those of `tasks` of which the log has every operation that the boards have applied. Each slot counts those.
    pub fn select_logged_tasks(
        &self,
        tasks: TaskKeys,
        store: &dyn StoreReader,
    ) -> Result<TaskKeys, StoreError> {
        let mut missing_counts = BTreeMap::new();
        for (id, birth) in &tasks {
            let slots = self
                .boards()
                .values()
                .filter_map(|slots| slots.get_slot_by_key(ItemKey { id, birth: *birth }));
            let counts: &mut BTreeMap<_, _> = missing_counts.entry(&id[..]).or_default();
            counts.insert(*birth, slots.map(|slot| slot.tallies().slice_count).sum::<u64>());
        }
        store.scan_dots(&self.visible().intersection(self.whole()), &mut |entry| {
            for (board, slice) in entry.slices() {
                for operation in parse_slice(&self.get_exclusion().filter_slice(entry, board, slice)) {
                    let counts = missing_counts.get_mut(operation.item);
                    if let Some(count) = counts.and_then(|counts| counts.get_mut(&operation.birth)) {
                        *count = count.wrapping_sub(1);
                    }
                }
            }
        })?;
        Ok(tasks.iter().filter(|(id, birth)| missing_counts[&id[..]][birth] == 0).cloned().collect())
    }

    /// Whether boards wait for [`State::replay_with_gaps`], and the log has the copies that decide their exclusion.
    pub fn can_replay_with_gaps(&self) -> bool {
        if self.replacements.get_boards(Defect::VoidEntry).is_empty()
            || self.replacements.shows_written_off()
            || self.has_provisional_boards()
        {
            return false;
        }
        let (gaps, excluded) = (self.find_log_gaps(), self.replacements.excluded_dots());
        let changed =
            self.get_void_dots().difference(excluded).union(&excluded.difference(self.get_void_dots()));
        let lower = changed.iter().flat_map(|dot| self.get_copy_index().list_lower_copies(dot));
        !gaps.is_empty()
            && self.get_copy_index().select_entries(&changed.union(&lower.collect()), &gaps).is_empty()
    }

    /// Excludes exactly the void copies. A board whose result can be inexact is unverified until the log or a peer replaces it.
    pub(super) fn replay_with_gaps(&mut self, store: &dyn StoreReader) -> Result<Change, StoreError> {
        let boards = self.replacements.get_boards(Defect::VoidEntry).clone();
        let (logged, filter) = (self.visible().intersection(self.whole()), BoardFilter::new(&boards));
        let former_batch = SliceBatch::read(store, &logged, &filter, self.get_exclusion())?;
        let added = self.get_void_dots().difference(self.replacements.excluded_dots());
        self.exclude_void_copies();
        self.update_void_copies();
        let batch = SliceBatch::read(store, &logged, &filter, self.get_exclusion())?;
        for board in boards.iter() {
            let (mut former, mut slots) = (BoardState::default(), BoardState::default());
            former_batch.apply_slices(board, &mut former);
            batch.apply_slices(board, &mut slots);
            let exclusion = self.create_exclusion(&added);
            let list_void_stamps = |key: ItemKey<'_>| exclusion.list_void_stamps(board, key);
            if !slots.add_unlogged_operations(board, (&self.boards()[&board], &former), list_void_stamps) {
                self.mark_defective(Defect::Unverified, &[board].into_iter().collect());
            }
            self.visibility.boards.insert(board, slots);
        }
        Ok(self.activate_boards(&boards))
    }
}
