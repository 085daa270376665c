//! Shows boards from snapshots or from the log: the transition of every join and every replacement.

use std::collections::{BTreeMap, btree_map};

use imbl::OrdMap;

use super::slice_batch::SliceBatch;
use crate::causality::DependencyGraph;
use crate::items::BoardState;
use crate::state::{BoardSource, Piece, SnapshotCut, State};
use crate::store::{StoreError, StoreReader};
use crate::types::board_set::BoardFilter;
use crate::{BoardId, BoardSet, Change, Dot, DotSet};

/// The slices of this many boards are in memory at a time. An archive can rebuild all of its boards.
const MAX_BATCH_BOARD_COUNT: usize = 512;

type BoardPieces = (BoardId, Vec<Piece>);

impl State {
    /// Adds `added` to the visible cut, and shows each board from its source plus the slices that the source lacks of that cut.
    pub(super) fn install_boards(
        &mut self,
        sources: &[(BoardId, BoardSource)],
        added: &DotSet,
        store: &dyn StoreReader,
    ) -> Result<Change, StoreError> {
        let (cuts, snapshots) = self.collect_source_pieces(sources);
        let installed: BoardSet = sources.iter().map(|(board, _)| *board).collect();
        self.inherit_defects(sources, &installed);
        // A snapshot does not say who has written its slots.
        let staged = sources.iter().filter(|(_, source)| *source == BoardSource::Staged);
        self.mark_foreign_written(staged.map(|(board, _)| *board));
        let cut = self.visible().extend(added);
        let replaces_affected_boards = self.find_boards_with_void_copies(&cut).is_subset(&installed);
        self.visibility.cut = cut;
        if replaces_affected_boards {
            self.exclude_void_copies();
        }
        // Boards that the log alone has given would otherwise add a dependency on each of their writers. An archive's log
        // does not fit in memory.
        let mut graph = DependencyGraph::default();
        let mut pieces = snapshots.iter().flat_map(|(_, pieces)| pieces);
        if !self.role.is_archive() && pieces.any(|piece| cuts[&piece.cut_id].cut.is_empty()) {
            store.scan_dots(self.visible(), &mut |entry| graph.insert(entry))?;
        }
        for snapshots in snapshots.chunks(MAX_BATCH_BOARD_COUNT) {
            self.replay_on_snapshots(snapshots, &cuts, &graph, store)?;
        }
        self.attach_visible_commits();
        let replaced = sources.iter().filter(|(_, source)| *source != BoardSource::Shown);
        replaced.clone().for_each(|(board, _)| self.visibility.delta_bases.remove_board(*board));
        self.replay_detached_commits(&replaced.map(|(board, _)| *board).collect(), store)?;
        let mut consumed = installed.clone();
        if self.needs_rebase() {
            // A board that a stale device joins or rebuilds needs its snapshot again for the rebase.
            let is_local = |source| matches!(source, BoardSource::Log | BoardSource::Retained);
            let rebased = sources.iter().filter(|(_, source)| !is_local(*source) || !added.is_empty());
            consumed = self.active().intersection(&rebased.map(|(board, _)| *board).collect());
        }
        self.drop_snapshots(&consumed, &installed);
        Ok(self.activate_boards(&installed))
    }

    /// The pieces of each of `sources`, and the snapshot cuts that they name.
    fn collect_source_pieces(
        &self,
        sources: &[(BoardId, BoardSource)],
    ) -> (OrdMap<u64, SnapshotCut>, Vec<BoardPieces>) {
        let mut cuts = self.snapshots.cuts().clone();
        let mut insert_cut = |snapshot_cut: SnapshotCut| {
            let cut_id = snapshot_cut.compute_id();
            cuts.insert(cut_id, snapshot_cut);
            cut_id
        };
        let (mut shown_id, empty_id) = (None, insert_cut(SnapshotCut::default()));
        let create_shown_cut = || SnapshotCut {
            cut: self.visible().extend(self.visibility.detached_dots()),
            ..self.create_snapshot_cut()
        };
        let mut get_pieces = |board, source| match source {
            BoardSource::Staged => self.snapshots.staged()[&board].clone(),
            BoardSource::Retained => vec![self.snapshots.retained()[&board].clone()],
            BoardSource::Shown => {
                vec![
                    self.create_piece(board, *shown_id.get_or_insert_with(|| insert_cut(create_shown_cut()))),
                ]
            }
            BoardSource::Log => vec![Piece { cut_id: empty_id, ..Piece::default() }],
        };
        let snapshots = sources.iter().map(|&(board, source)| (board, get_pieces(board, source))).collect();
        (cuts, snapshots)
    }

    /// Sets each board of `snapshots` to its pieces, brought to the visible cut.
    fn replay_on_snapshots(
        &mut self,
        snapshots: &[BoardPieces],
        cuts: &OrdMap<u64, SnapshotCut>,
        graph: &DependencyGraph,
        store: &dyn StoreReader,
    ) -> Result<(), StoreError> {
        let filter = BoardFilter::new(&snapshots.iter().map(|(board, _)| *board).collect());
        let mut batches: BTreeMap<u64, SliceBatch> = BTreeMap::new();
        let mut heads_by_cut_id: BTreeMap<u64, Vec<Dot>> = BTreeMap::new();
        for &(board, ref pieces) in snapshots {
            let (mut slots, mut heads) = (BoardState::default(), DotSet::new());
            for (index, piece) in pieces.iter().enumerate() {
                if let btree_map::Entry::Vacant(vacant) = batches.entry(piece.cut_id) {
                    let snapshot_cut = &cuts[&piece.cut_id];
                    vacant.insert(SliceBatch::read(
                        store,
                        &self.visible().difference(&snapshot_cut.cut),
                        &filter,
                        self.get_exclusion(),
                    )?);
                    self.observe_stamp(snapshot_cut.stamp);
                }
                let (mut piece_slots, mut piece_heads) = (piece.slots.clone(), piece.heads.clone());
                batches[&piece.cut_id].apply_slices(board, &mut piece_slots);
                batches[&piece.cut_id].update_heads(board, &mut piece_heads);
                heads = heads.union(&piece_heads);
                heads_by_cut_id.entry(piece.cut_id).or_default().extend(piece_heads.last_dots());
                if index == 0 && piece.end.is_none() {
                    slots = piece_slots;
                } else {
                    slots.append(&piece_slots.select_range(&piece.start, piece.end.as_deref()));
                }
            }
            self.visibility.boards.insert(board, slots);
            self.visibility.board_heads.insert(board, heads);
        }
        self.mark_foreign_written(batches.values().flat_map(SliceBatch::list_foreign_written_boards));
        let replayed: Vec<_> = batches.into_values().flat_map(|batch| batch.entries).collect();
        let mut all_heads = DotSet::new();
        for (cut_id, dots) in heads_by_cut_id {
            let (snapshot_cut, heads) = (&cuts[&cut_id], DotSet::from_prefixes(dots));
            let is_replaced = snapshot_cut.has_fewer_dependencies(&heads)
                && snapshot_cut.dependencies.is_subset(self.visible());
            all_heads = all_heads.union(if is_replaced { &snapshot_cut.dependencies } else { &heads });
        }
        self.add_dependencies(&replayed, &all_heads, graph);
        Ok(())
    }
}
