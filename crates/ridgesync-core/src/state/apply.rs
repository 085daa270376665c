//! The two transitions that change what boards show: applying entries, and installing snapshots.

use std::collections::{BTreeMap, btree_map};
use std::ops::Range;

use super::{Piece, State};
use crate::board_set::BoardFilter;
use crate::causality::DependencyGraph;
use crate::items::BoardState;
use crate::store::{StoreError, StoreReader};
use crate::{BoardId, BoardSet, Change, Dot, DotSet, EntryRef, Stamp};

/// Up to this count a board's heads are exact, so a joiner waits for no entry on other boards.
const MAX_BOARD_HEAD_COUNT: usize = 128;

impl State {
    /// Adds `added` to the visible cut, and applies its slices on the active boards from the log.
    pub(super) fn apply_entries(
        &mut self,
        added: &DotSet,
        store: &dyn StoreReader,
    ) -> Result<Option<Change>, StoreError> {
        let (mut batch, mut graph) = (SliceBatch::default(), DependencyGraph::default());
        let (unarchived, unforwarded) = (added.difference(&self.archived), self.collect_unforwarded());
        let (mut custody_bytes, mut forwarded) = (0, Vec::new());
        let scanned = if self.active.is_empty() && !self.is_archive { &unarchived } else { added };
        store.scan_entries(scanned.ranges(), &mut |entry| {
            graph.insert(entry);
            if !batch.insert(entry, &self.volatile.active_filter) && unarchived.contains(entry.dot) {
                custody_bytes += self.count_foreign_bytes(entry);
            }
            // The author of an entry stores its unarchived causal past.
            if !unforwarded.is_empty() && !unforwarded.contains(entry.dot) {
                let past =
                    entry.dependencies().chain([Dot { sequence: entry.dot.sequence - 1, ..entry.dot }]);
                forwarded.extend(past.filter(|dot| unforwarded.contains(*dot)));
            }
        })?;
        self.visible = self.visible.union(added);
        self.counters.custody_bytes += custody_bytes;
        forwarded.into_iter().for_each(|dot| self.mark_forwarded(dot));
        self.archive_visible_entries();
        if batch.slices.is_empty() {
            return Ok(None);
        }
        batch.sort();
        let boards: Vec<BoardId> = batch.list_boards().collect();
        let unseen = boards.iter().copied().collect::<BoardSet>().difference(&self.active);
        let change = if unseen.is_empty() { Change::default() } else { self.activate_boards(&unseen) };
        for &board in &boards {
            let slots = self.boards.get_mut(&board).expect("the filter passes only active boards");
            batch.apply_to_board(board, slots, self.board_heads.entry(board).or_default());
            self.volatile.unsaved_boards.insert(board);
        }
        self.add_dependencies(&batch, &DotSet::new(), graph);
        self.shorten_board_heads(&boards);
        batch.entries.sort_unstable();
        let transactions = batch.entries.iter().map(|(_, dot)| *dot).collect();
        Ok(Some(Change { transactions, boards, ..change }))
    }

    /// Shows each of `boards` from its snapshot plus the slices that the snapshot lacks of the new visible cut.
    pub(super) fn install_snapshots(
        &mut self,
        boards: &[(BoardId, bool)],
        added: &DotSet,
        store: &dyn StoreReader,
    ) -> Result<Change, StoreError> {
        let snapshots = self.snapshots.clone();
        let get_pieces = |&(board, is_retained): &(BoardId, bool)| -> &[Piece] {
            if is_retained {
                std::slice::from_ref(&snapshots.retained[&board])
            } else {
                &snapshots.staged[&board]
            }
        };
        let installed: BoardSet = boards.iter().map(|(board, _)| *board).collect();
        let filter = BoardFilter::new(&installed);
        self.visible = self.visible.union(added);
        let mut batches: BTreeMap<u64, SliceBatch> = BTreeMap::new();
        let mut all_heads = Vec::new();
        for choice @ &(board, _) in boards {
            let (mut slots, mut heads) = (BoardState::default(), DotSet::new());
            for (index, piece) in get_pieces(choice).iter().enumerate() {
                if let btree_map::Entry::Vacant(vacant) = batches.entry(piece.origin_id) {
                    let missing = self.visible.difference(snapshots.get_cut(piece));
                    vacant.insert(SliceBatch::read(store, &missing, &filter)?);
                    self.counters.clock.observe(snapshots.origins[&piece.origin_id].stamp);
                }
                let (mut piece_slots, mut piece_heads) = (piece.slots.clone(), piece.heads.clone());
                batches[&piece.origin_id].apply_to_board(board, &mut piece_slots, &mut piece_heads);
                heads = heads.union(&piece_heads);
                if index == 0 && piece.end.is_none() {
                    slots = piece_slots;
                } else {
                    slots.append(&piece_slots.select_range(&piece.start, piece.end.as_deref()));
                }
            }
            all_heads.extend(heads.last_dots());
            self.boards.insert(board, slots);
            self.board_heads.insert(board, heads);
        }
        let replayed = SliceBatch {
            entries: batches.into_values().flat_map(|batch| batch.entries).collect(),
            ..SliceBatch::default()
        };
        self.add_dependencies(&replayed, &DotSet::from_prefixes(all_heads), DependencyGraph::default());
        if self.active.is_subset(&installed) && self.written_off.is_subset(&self.visible) {
            self.written_off = DotSet::new();
        }
        self.drop_snapshots(&installed, &installed);
        Ok(self.activate_boards(&installed))
    }

    /// A board gains a head with each writer. The pending dependencies follow them all, so they can stand in.
    fn shorten_board_heads(&mut self, boards: &[BoardId]) {
        let limit = MAX_BOARD_HEAD_COUNT.max(4 * self.dependencies.ranges().len());
        for board in boards {
            if self.board_heads[board].ranges().len() > limit {
                self.board_heads.insert(*board, self.dependencies.clone());
            }
        }
    }

    /// Makes the next commit follow the entries of `batch`, and `heads`.
    fn add_dependencies(&mut self, batch: &SliceBatch, heads: &DotSet, graph: DependencyGraph) {
        let applied = DotSet::from_prefixes(batch.entries.iter().map(|(_, dot)| *dot));
        let (heads, stamp) =
            self.summarize_heads(self.dependencies.union(&applied).union(heads), &self.visible);
        self.dependencies = graph.reduce_heads(&heads);
        self.counters
            .clock
            .observe(batch.entries.iter().fold(stamp, |latest, (stamp, _)| latest.max(*stamp)));
        self.volatile.unsaved_entry_count += batch.entries.len() as u64;
    }
}

/// Slices copied out of a log scan, to be applied board by board in stamp order, which is a causal order.
#[derive(Default)]
struct SliceBatch {
    /// The entries that have a slice in the batch.
    entries: Vec<(Stamp, Dot)>,
    slices: Vec<Slice>,
    operations: Vec<u8>,
    dependencies: Vec<Dot>,
}

struct Slice {
    board: BoardId,
    stamp: Stamp,
    dot: Dot,
    operations: Range<usize>,
    dependencies: Range<usize>,
}

impl SliceBatch {
    fn read(store: &dyn StoreReader, dots: &DotSet, filter: &BoardFilter) -> Result<Self, StoreError> {
        let mut batch = Self::default();
        store.scan_entries(dots.ranges(), &mut |entry| {
            batch.insert(entry, filter);
        })?;
        batch.sort();
        Ok(batch)
    }

    /// Copies the slices of `entry` that pass `filter`, and returns whether there were any.
    #[inline]
    fn insert(&mut self, entry: EntryRef<'_>, filter: &BoardFilter) -> bool {
        let (slice_count, dependency_start) = (self.slices.len(), self.dependencies.len());
        for (board, operations) in entry.slices().filter(|(board, _)| filter.contains(*board)) {
            if self.slices.len() == slice_count {
                self.entries.push((entry.stamp, entry.dot));
                self.dependencies.extend(entry.dependencies());
            }
            self.operations.extend_from_slice(operations);
            self.slices.push(Slice {
                board,
                stamp: entry.stamp,
                dot: entry.dot,
                operations: self.operations.len() - operations.len()..self.operations.len(),
                dependencies: dependency_start..self.dependencies.len(),
            });
        }
        self.slices.len() > slice_count
    }

    fn sort(&mut self) {
        self.slices.sort_unstable_by_key(|slice| (slice.board, slice.stamp, slice.dot));
    }

    fn list_boards(&self) -> impl Iterator<Item = BoardId> + '_ {
        self.slices.chunk_by(|left, right| left.board == right.board).map(|slices| slices[0].board)
    }

    fn apply_to_board(&self, board: BoardId, slots: &mut BoardState, heads: &mut DotSet) {
        let slices = &self.slices[self.slices.partition_point(|slice| slice.board < board)..];
        let slices = &slices[..slices.partition_point(|slice| slice.board == board)];
        for slice in slices {
            slots.apply_slice(board, slice.stamp, &self.operations[slice.operations.clone()]);
        }
        let dependencies = slices.iter().flat_map(|slice| &self.dependencies[slice.dependencies.clone()]);
        let dominated = DotSet::from_prefixes(dependencies.copied());
        let applied = DotSet::from_prefixes(slices.iter().map(|slice| slice.dot));
        *heads = heads.union(&applied).filter_ranges(|head| !dominated.contains(head.last_dot()));
    }
}
