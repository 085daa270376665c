//! Applies the entries of consecutive epochs to copies of the sealed boards, in parallel.
//!
//! Each board applies an epoch's slices in the order of their stamps and dots, so its slots are a function of the chain.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashMap;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

use super::sealing::{Log, SealError};
use super::{Exclusions, SealedEpochs};
use crate::duplicates::Exclusion;
use crate::items::{BoardState, Slot};
use crate::state::SliceBatch;
use crate::types::parallel::map_items;
use crate::versions::{BoardVersions, EpochNumber};
use crate::{BoardId, Cut, Dot, DotSet, EntryRef, Stamp, WriterId};

/// A board with its slots at the last epoch, and all its versions.
pub(super) type SealedBoard = (BoardId, BoardState, BoardVersions);

/// An epoch whose entries the log has.
#[derive(Clone)]
pub(super) struct PlannedEpoch {
    pub cut: Cut,
    /// What its parent lacks of `cut`.
    pub added: DotSet,
    pub exclusions: Arc<Exclusions>,
}

/// What an epoch needs of its added entries and changed slots.
#[derive(Default)]
pub(super) struct Totals {
    pub max_stamp: Stamp,
    pub entry_counts: HashMap<BoardId, u32>,
    /// What it adds to the slot digest.
    pub digest_change: u128,
    /// For each writer, the greatest sequence number among the dependencies.
    dependencies: HashMap<WriterId, u32>,
}

impl Totals {
    pub fn collect_dependencies(&self) -> DotSet {
        DotSet::from_prefixes(self.dependencies.iter().map(|(&writer, &sequence)| Dot::new(writer, sequence)))
    }

    fn add_entry(&mut self, entry: EntryRef<'_>) {
        self.max_stamp = self.max_stamp.max(entry.stamp);
        for dot in entry.dependencies() {
            let sequence = self.dependencies.entry(dot.writer).or_default();
            *sequence = dot.sequence.max(*sequence);
        }
        if let Some((board, _)) = entry.slices().next() {
            *self.entry_counts.entry(board).or_default() += 1;
        }
    }
}

pub(super) struct Application<'a> {
    parent: &'a SealedEpochs,
    planned: &'a [PlannedEpoch],
    log: Log<'a>,
    /// One for each of `planned`.
    totals: Vec<Totals>,
    boards: Vec<SealedBoard>,
}

impl<'a> Application<'a> {
    pub fn new(parent: &'a SealedEpochs, planned: &'a [PlannedEpoch], log: Log<'a>) -> Self {
        let totals = planned.iter().map(|_| Totals::default()).collect();
        Self { parent, planned, log, totals, boards: Vec::new() }
    }

    /// Applies the added entries to the boards that pass `filter`. Call it once.
    pub fn extend_boards(&mut self, filter: impl Fn(BoardId) -> bool) -> Result<(), SealError> {
        // Each scan takes a share of the boards, which bounds the slices in memory.
        let entry_count: u64 = self.planned.iter().map(|epoch| epoch.added.count_dots()).sum();
        let scan_count = entry_count.div_ceil(self.log.state.settings().tuning.max_sealed_batch_count);
        for scan_index in 0..scan_count {
            let is_selected = |board: BoardId| {
                filter(board)
                    && (scan_count == 1 || xxh3_64(&board.0.to_le_bytes()) % scan_count == scan_index)
            };
            let mut batches = Vec::new();
            for (epoch, totals) in self.planned.iter().zip(&mut self.totals) {
                let totals = (scan_index == 0).then_some(totals);
                batches.push(read_slices(&epoch.added, &epoch.exclusions, is_selected, totals, self.log)?);
            }
            self.apply_batches(&batches, false);
        }
        Ok(())
    }

    /// Computes the boards that pass `filter` from the whole cut of the only planned epoch.
    pub fn rebuild_boards(&mut self, filter: impl Fn(BoardId) -> bool) -> Result<(), SealError> {
        let [PlannedEpoch { cut, exclusions, .. }] = self.planned else {
            panic!("{} epochs are planned, expected 1", self.planned.len())
        };
        if !cut.is_subset(self.log.state.whole()) {
            return Err(SealError::Unavailable);
        }
        self.apply_batches(&[read_slices(cut, exclusions, filter, None, self.log)?], true);
        Ok(())
    }

    pub fn finish(self) -> (Vec<Totals>, Vec<SealedBoard>) {
        (self.totals, self.boards)
    }

    /// `batches` has one for each planned epoch. With `is_rebuild`, it starts from empty boards.
    fn apply_batches(&mut self, batches: &[SliceBatch], is_rebuild: bool) {
        let mut indexes_by_board = BTreeMap::<BoardId, Vec<usize>>::new();
        for (index, batch) in batches.iter().enumerate() {
            batch.list_boards().for_each(|board| indexes_by_board.entry(board).or_default().push(index));
        }
        let (parent, changed) = (self.parent, Vec::from_iter(indexes_by_board));
        let seal_board = |&(board, ref indexes): &(BoardId, Vec<usize>)| {
            let mut slots = parent.get_boards().get(&board).cloned().unwrap_or_default();
            let mut versions = parent.get_versions().get_board(board);
            let seal_epoch = |&index: &usize| {
                let previous = if is_rebuild { std::mem::take(&mut slots) } else { slots.clone() };
                batches[index].apply_slices(board, &mut slots);
                versions.append_epoch(
                    parent.get_latest().number() + 1 + index as EpochNumber,
                    &previous,
                    &slots,
                );
                (index, compute_digest_change(board, &previous, &slots))
            };
            let digest_changes = Vec::from_iter(indexes.iter().map(seal_epoch));
            ((board, slots, versions), digest_changes)
        };
        for (board, digest_changes) in map_items(&changed, true, seal_board) {
            for (index, change) in digest_changes {
                self.totals[index].digest_change = self.totals[index].digest_change.wrapping_add(change);
            }
            self.boards.push(board);
        }
    }
}

/// What replacing `previous` by `current` on `board` adds to the slot digest.
pub(super) fn compute_digest_change(board: BoardId, previous: &BoardState, current: &BoardState) -> u128 {
    let hash_slot = |slot: Option<&Slot>| slot.map_or(0, |slot| xxh3_128_with_seed(slot.as_bytes(), board.0));
    let changes = previous.diff(current).map(|(old, new)| hash_slot(new).wrapping_sub(hash_slot(old)));
    changes.fold(0, u128::wrapping_add)
}

/// The slices of `dots` on the boards that pass `filter`. It adds the entries to `totals`.
fn read_slices(
    dots: &DotSet,
    Exclusions { write_offs, void_dots }: &Exclusions,
    filter: impl Fn(BoardId) -> bool,
    mut totals: Option<&mut Totals>,
    Log { state, store }: Log<'_>,
) -> Result<SliceBatch, SealError> {
    let (no_dots, mut batch, mut valid_count) = (DotSet::new(), SliceBatch::default(), 0);
    let exclusion = Exclusion::new(state.get_copy_index(), void_dots, [write_offs, &no_dots]);
    let visit_entry = &mut |entry: EntryRef<'_>| {
        // The store can be ahead of `state`, and have lost entries or replaced them by placeholders.
        let is_placeholder = entry.stamp == Stamp::default();
        valid_count += u64::from(entry.is_whole() && is_placeholder == write_offs.contains(entry.dot));
        batch.insert_matching(entry, &filter, exclusion);
        totals.iter_mut().for_each(|totals| totals.add_entry(entry));
    };
    store.scan_dots(dots, visit_entry).map_err(SealError::Store)?;
    if valid_count != dots.count_dots() {
        return Err(SealError::Unavailable);
    }
    batch.sort();
    Ok(batch)
}
