//! Extends the sealed epochs by one, from the log.
//!
//! Each board applies its added slices in the order of their stamps and dots, so its slots are a function of the chain.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::sealed::{Frontier, SealedChanges, Summary};
use super::{EpochRecord, Exclusions, SealedEpochs};
use crate::codec::{decode_dot_set, encode_dot_set};
use crate::duplicates::Exclusion;
use crate::items::{BoardState, Slot};
use crate::state::{SliceBatch, State};
use crate::store::{StoreError, StoreReader};
use crate::types::parallel::map_items;
use crate::versions::BoardVersions;
use crate::{BoardId, Cut, Dot, DotSet, EntryRef, Stamp};

/// Why an epoch was not sealed. The sealed epochs are unchanged.
#[derive(Debug)]
pub(super) enum SealError {
    /// The log or the notices are not those of the epoch, which a later view can change.
    Unavailable,
    /// The record is malformed, its cut is not closed, or its slots differ from those that this log gives.
    Mismatch,
    Store(StoreError),
}

/// The flushed state and the log from which epochs are sealed.
#[derive(Clone, Copy)]
pub(super) struct Log<'a> {
    pub state: &'a State,
    pub store: &'a dyn StoreReader,
}

impl SealedEpochs {
    /// Appends a new epoch with `cut`, which must include the latest one's.
    pub(super) fn write_epoch(&mut self, cut: Cut, wall_s: u64, log: Log<'_>) -> Result<(), SealError> {
        let (parent, void_dots) = (self.get_latest(), find_void_dots(log.state, &cut));
        let changed_void_dots = void_dots.symmetric_difference(&parent.exclusions().void_dots);
        let write_offs = log.state.notices().applied_write_offs().intersection(&cut);
        let changes = self.compute_changes(cut, Exclusions { write_offs, void_dots }, log)?;
        let cut = &changes.frontier.cut;
        let record = EpochRecord {
            id: changes.summary.compute_id(parent.id(), cut),
            cut_code: encode_dot_set(cut, &self.get_frontier().cut).into(),
            changed_void_dots: (!changed_void_dots.is_empty())
                .then(|| Box::new(changed_void_dots.ranges().collect())),
            write_off_hash: hash_write_offs(&changes.summary.exclusions.write_offs),
            wall_s,
            is_repaired: cut == log.state.visible(),
        };
        self.push_epoch(Arc::new(record), changes);
        Ok(())
    }

    /// Appends the epoch of `record`, whose parent should be the latest one.
    pub(super) fn follow_record(&mut self, record: &Arc<EpochRecord>, log: Log<'_>) -> Result<(), SealError> {
        let (parent, parent_cut) = (self.get_latest(), &self.get_frontier().cut);
        let cut = decode_dot_set(&record.cut_code, parent_cut).and_then(Cut::try_from);
        let cut = cut.ok().filter(|cut| parent_cut.is_subset(cut)).ok_or(SealError::Mismatch)?;
        let changed = record.changed_void_dots.as_deref().cloned().unwrap_or_default();
        let write_offs = log.state.notices().applied_write_offs().intersection(&cut);
        if hash_write_offs(&write_offs) != record.write_off_hash
            || !changed.iter().all(|dot| log.state.get_copy_index().contains(dot))
        {
            return Err(SealError::Unavailable);
        }
        let void_dots = parent.exclusions().void_dots.symmetric_difference(&changed);
        let changes = self.compute_changes(cut, Exclusions { write_offs, void_dots }, log)?;
        if changes.summary.compute_id(parent.id(), &changes.frontier.cut) != record.id {
            return Err(SealError::Mismatch);
        }
        self.push_epoch(record.clone(), changes);
        Ok(())
    }

    fn compute_changes(
        &self,
        mut cut: Cut,
        exclusions: Exclusions,
        log: Log<'_>,
    ) -> Result<SealedChanges, SealError> {
        let (Log { state, .. }, parent) = (log, &self.get_latest().summary);
        // The writer table of the first epoch would otherwise stay in use, and every later writer outside it.
        cut.replace_by_equal(|dots| *dots = dots.share_table(state.visible()));
        let added = cut.difference(&self.get_frontier().cut);
        if !added.is_subset(state.visible())
            || !added.is_subset(state.whole())
            || state.has_provisional_boards()
        {
            return Err(SealError::Unavailable);
        }
        let rebuilt = self.find_rebuilt_boards(&exclusions.void_dots, &added, state);
        if !rebuilt.is_empty() && !cut.is_subset(state.whole()) {
            return Err(SealError::Unavailable);
        }
        let (mut headers, mut boards) = (Headers::default(), Vec::new());
        let mut pass = Pass { parent: self, log, exclusions: &exclusions, digest: parent.slot_digest };
        let is_extended = |board| !rebuilt.contains(&board);
        boards.extend(pass.apply_entries(&added, is_extended, false, |entry| headers.insert(entry))?);
        if !rebuilt.is_empty() {
            boards.extend(pass.apply_entries(&cut, |board| !is_extended(board), true, |_| ())?);
        }
        let (slot_digest, dependencies) = (pass.digest, headers.collect_dependencies());
        if !dependencies.is_subset(&cut) {
            return Err(SealError::Mismatch);
        }
        let candidates = self.get_frontier().heads.iter().chain(added.last_dots());
        let is_maximal =
            |dot: &Dot| cut.get_prefix_length(dot.writer) == dot.sequence && !dependencies.contains(*dot);
        let heads = candidates.filter(is_maximal).collect();
        let exclusions =
            if exclusions == *parent.exclusions { parent.exclusions.clone() } else { Arc::new(exclusions) };
        Ok(SealedChanges {
            frontier: Frontier { cut, heads },
            summary: Summary { exclusions, max_stamp: parent.max_stamp.max(headers.max_stamp), slot_digest },
            added,
            entry_counts: headers.entry_counts.into_iter().collect(),
            boards,
        })
    }

    /// The boards whose sealed slices the next epoch filters differently, since it adds `added` and excludes `void_dots`.
    fn find_rebuilt_boards(&self, void_dots: &DotSet, added: &DotSet, state: &State) -> HashSet<BoardId> {
        let changed = void_dots.symmetric_difference(&self.get_latest().exclusions().void_dots);
        if changed.is_empty() {
            return HashSet::default();
        }
        let index = state.get_copy_index();
        let entering = index.select_entries(&changed, added);
        let sealed = changed.difference(&entering);
        let is_affected = |&(&board, slots): &(&BoardId, &BoardState)| {
            index.affects_board(&sealed, board, slots)
                || index.has_version_without_dot(&entering, (board, slots))
        };
        let mut boards =
            HashSet::from_iter(self.get_boards().iter().filter(is_affected).map(|(board, _)| *board));
        // A copy that counts again can be the only entry of its board.
        boards.extend(index.list_boards(&sealed));
        boards
    }
}

/// The void copies of an epoch with `cut` that `state` writes.
pub(super) fn find_void_dots(state: &State, cut: &DotSet) -> DotSet {
    state.get_copy_index().find_void_dots(|dot| cut.contains(dot))
}

/// What an epoch needs of its added entries, apart from their slices.
#[derive(Default)]
struct Headers {
    max_stamp: Stamp,
    /// For each writer, the greatest sequence number among the dependencies.
    dependencies: HashMap<crate::WriterId, u32>,
    entry_counts: HashMap<BoardId, u32>,
}

impl Headers {
    fn insert(&mut self, entry: EntryRef<'_>) {
        self.max_stamp = self.max_stamp.max(entry.stamp);
        for dot in entry.dependencies() {
            let sequence = self.dependencies.entry(dot.writer).or_default();
            *sequence = dot.sequence.max(*sequence);
        }
        if let Some((board, _)) = entry.slices().next() {
            *self.entry_counts.entry(board).or_default() += 1;
        }
    }

    fn collect_dependencies(&self) -> DotSet {
        DotSet::from_prefixes(self.dependencies.iter().map(|(&writer, &sequence)| Dot::new(writer, sequence)))
    }
}

/// Applies entries to copies of the boards of `parent`.
struct Pass<'a> {
    parent: &'a SealedEpochs,
    log: Log<'a>,
    exclusions: &'a Exclusions,
    /// The slot digest with the boards that have been returned.
    digest: u128,
}

impl Pass<'_> {
    /// The boards that pass `filter` and have a slice in `dots`, with those slices applied: to the empty board if `is_rebuild`, and
    /// otherwise to the sealed one. `visit` gets each entry once.
    fn apply_entries(
        &mut self,
        dots: &DotSet,
        filter: impl Fn(BoardId) -> bool,
        is_rebuild: bool,
        mut visit: impl FnMut(EntryRef<'_>),
    ) -> Result<Vec<(BoardId, BoardState, BoardVersions)>, SealError> {
        let (Log { state, store }, Exclusions { write_offs, void_dots }) = (self.log, self.exclusions);
        let (parent, no_dots, mut boards) = (self.parent, DotSet::new(), Vec::new());
        let exclusion = Exclusion::new(state.get_copy_index(), void_dots, [write_offs, &no_dots]);
        // Each scan takes a share of the boards, which bounds the slices in memory.
        let max_count = if is_rebuild { u64::MAX } else { state.settings().tuning.max_sealed_batch_count };
        let scan_count = dots.count_dots().div_ceil(max_count);
        for scan_index in 0..scan_count {
            let is_selected = |board: BoardId| {
                filter(board) && (scan_count == 1 || hash_board(board) % scan_count == scan_index)
            };
            let (mut batch, mut valid_count) = (SliceBatch::default(), 0);
            let visit_entry = &mut |entry: EntryRef<'_>| {
                // The store can be ahead of `state`, and have lost entries or replaced them by placeholders.
                let is_placeholder = entry.stamp == Stamp::default();
                valid_count +=
                    u64::from(entry.is_whole() && is_placeholder == write_offs.contains(entry.dot));
                batch.insert_matching(entry, is_selected, exclusion);
                if scan_index == 0 {
                    visit(entry);
                }
            };
            store.scan_dots(dots, visit_entry).map_err(SealError::Store)?;
            if valid_count != dots.count_dots() {
                return Err(SealError::Unavailable);
            }
            batch.sort();
            let changed = Vec::from_iter(batch.list_boards());
            for (board, slots, versions, digest) in
                map_items(&changed, true, |&board| parent.seal_board(board, &batch, is_rebuild))
            {
                self.digest = self.digest.wrapping_add(digest);
                boards.push((board, slots, versions));
            }
        }
        Ok(boards)
    }
}

impl SealedEpochs {
    /// The slots and versions of `board` after `batch`, and what that adds to the digest.
    fn seal_board(
        &self,
        board: BoardId,
        batch: &SliceBatch,
        is_rebuild: bool,
    ) -> (BoardId, BoardState, BoardVersions, u128) {
        let previous = self.get_boards().get(&board).cloned().unwrap_or_default();
        let mut slots = if is_rebuild { BoardState::default() } else { previous.clone() };
        batch.apply_slices(board, &mut slots);
        let mut versions = self.get_versions().get_board(board);
        versions.append_epoch(self.get_latest().number() + 1, &previous, &slots);
        let digest = compute_digest_change(board, &previous, &slots);
        (board, slots, versions, digest)
    }
}

/// What replacing `previous` by `current` on `board` adds to the slot digest.
pub(super) fn compute_digest_change(board: BoardId, previous: &BoardState, current: &BoardState) -> u128 {
    let hash_slot = |slot: Option<&Slot>| slot.map_or(0, |slot| xxh3_128_with_seed(slot.as_bytes(), board.0));
    let changes = previous.diff(current).map(|(old, new)| hash_slot(new).wrapping_sub(hash_slot(old)));
    changes.fold(0, u128::wrapping_add)
}

fn hash_board(board: BoardId) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&board.0.to_le_bytes())
}

fn hash_write_offs(dots: &DotSet) -> u64 {
    dots.compute_hash() as u64
}
