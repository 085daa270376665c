//! Shows boards from snapshots or from the log: the transition of every join and every replacement.

use std::collections::{BTreeMap, btree_map};

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::Defect;
use crate::board_set::BoardFilter;
use crate::causality::DependencyGraph;
use crate::items::BoardState;
use crate::state::slice_batch::SliceBatch;
use crate::state::{Origin, Piece, State};
use crate::store::{StoreError, StoreReader};
use crate::{BoardId, BoardSet, Change, Dot, DotSet};

/// The slices of this many boards are in memory at a time. An archive can rebuild all of its boards.
const MAX_BATCH_BOARD_COUNT: usize = 512;

type BoardPieces = (BoardId, Vec<Piece>);

/// The state of a board on which the log's later slices are replayed. The variant order is part of the disk format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum BoardSource {
    Staged,
    Retained,
    /// The active board itself.
    Shown,
    /// The empty board. The log has its whole history.
    Log,
}

impl State {
    /// Those of `boards` that the log alone gives at `cut`.
    pub fn find_rebuildable_boards(&self, boards: &BoardSet, cut: &DotSet) -> BoardSet {
        // `replica::births` rebuilds these, after it has translated the log.
        let boards = boards.difference(self.replacements.get_boards(Defect::ProvisionalIds));
        let omitted = cut.difference(&self.whole);
        if omitted.is_empty() {
            return boards;
        }
        boards.difference(&self.coverage.find_uncovered_boards(&boards, &omitted))
    }

    /// Adds `added` to the visible cut, and shows each board from its source plus the slices that the source lacks of that cut.
    pub(in crate::state) fn install_boards(
        &mut self,
        sources: &[(BoardId, BoardSource)],
        added: &DotSet,
        store: &dyn StoreReader,
    ) -> Result<Change, StoreError> {
        let (origins, snapshots) = self.collect_source_pieces(sources);
        let installed: BoardSet = sources.iter().map(|(board, _)| *board).collect();
        self.inherit_defects(sources, &installed);
        let cut = self.visible.extend(added);
        let replaces_affected_boards = self.find_boards_with_void_copies(&cut).is_subset(&installed);
        self.visible = cut;
        if replaces_affected_boards {
            self.exclude_void_copies();
        }
        // Boards that the log alone has given would otherwise add a dependency on each of their writers. An archive's log
        // does not fit in memory.
        let mut graph = DependencyGraph::default();
        let mut pieces = snapshots.iter().flat_map(|(_, pieces)| pieces);
        if !self.is_archive && pieces.any(|piece| origins[&piece.origin_id].cut.is_empty()) {
            store.scan_dots(&self.visible, &mut |entry| graph.insert(entry))?;
        }
        for snapshots in snapshots.chunks(MAX_BATCH_BOARD_COUNT) {
            self.replay_on_snapshots(snapshots, &origins, &graph, store)?;
        }
        self.attach_visible_commits();
        let replaced = sources.iter().filter(|(_, source)| *source != BoardSource::Shown);
        self.replay_detached_commits(&replaced.map(|(board, _)| *board).collect(), store)?;
        let mut consumed = installed.clone();
        if self.needs_rebase() {
            // A board that a stale device joins or rebuilds needs its snapshot again for the rebase.
            let rebased =
                sources.iter().filter(|(_, source)| *source != BoardSource::Log || !added.is_empty());
            consumed = self.active.intersection(&rebased.map(|(board, _)| *board).collect());
        }
        self.drop_snapshots(&consumed, &installed);
        Ok(self.activate_boards(&installed))
    }

    /// The pieces of each of `sources`, and the origins that they name.
    fn collect_source_pieces(
        &self,
        sources: &[(BoardId, BoardSource)],
    ) -> (OrdMap<u64, Origin>, Vec<BoardPieces>) {
        let mut origins = self.snapshots.origins.clone();
        let mut insert_origin = |origin: Origin| {
            let origin_id = origin.compute_id();
            origins.insert(origin_id, origin);
            origin_id
        };
        let (mut shown_id, empty_id) = (None, insert_origin(Origin::default()));
        let create_shown_origin =
            || Origin { cut: self.visible.extend(self.get_detached_dots()), ..self.create_origin() };
        let mut get_pieces = |board, source| match source {
            BoardSource::Staged => self.snapshots.staged[&board].clone(),
            BoardSource::Retained => vec![self.snapshots.retained[&board].clone()],
            BoardSource::Shown => {
                vec![self.create_piece(
                    board,
                    *shown_id.get_or_insert_with(|| insert_origin(create_shown_origin())),
                )]
            }
            BoardSource::Log => vec![Piece { origin_id: empty_id, ..Piece::default() }],
        };
        let snapshots = sources.iter().map(|&(board, source)| (board, get_pieces(board, source))).collect();
        (origins, snapshots)
    }

    /// Replaces the marks of the `installed` boards by those of their `sources`.
    fn inherit_defects(&mut self, sources: &[(BoardId, BoardSource)], installed: &BoardSet) {
        let earlier = self.replacements.clone();
        self.replacements.unmark_boards(installed, &self.active);
        for defect in Defect::ALL {
            let marked =
                sources.iter().filter(|(board, source)| earlier.get_defect(*board, *source) == Some(defect));
            self.replacements.mark_boards(defect, &marked.map(|(board, _)| *board).collect());
        }
    }

    /// Sets each board of `snapshots` to its pieces, brought to the visible cut.
    fn replay_on_snapshots(
        &mut self,
        snapshots: &[BoardPieces],
        origins: &OrdMap<u64, Origin>,
        graph: &DependencyGraph,
        store: &dyn StoreReader,
    ) -> Result<(), StoreError> {
        let filter = BoardFilter::new(&snapshots.iter().map(|(board, _)| *board).collect());
        let mut batches: BTreeMap<u64, SliceBatch> = BTreeMap::new();
        let mut heads_by_origin: BTreeMap<u64, Vec<Dot>> = BTreeMap::new();
        for &(board, ref pieces) in snapshots {
            let (mut slots, mut heads) = (BoardState::default(), DotSet::new());
            for (index, piece) in pieces.iter().enumerate() {
                if let btree_map::Entry::Vacant(vacant) = batches.entry(piece.origin_id) {
                    let origin = &origins[&piece.origin_id];
                    vacant.insert(SliceBatch::read(
                        store,
                        &self.visible.difference(&origin.cut),
                        &filter,
                        self.get_exclusion(),
                    )?);
                    self.counters.clock.observe(origin.stamp);
                }
                let (mut piece_slots, mut piece_heads) = (piece.slots.clone(), piece.heads.clone());
                batches[&piece.origin_id].apply_slices(board, &mut piece_slots);
                batches[&piece.origin_id].update_heads(board, &mut piece_heads);
                heads = heads.union(&piece_heads);
                heads_by_origin.entry(piece.origin_id).or_default().extend(piece_heads.last_dots());
                if index == 0 && piece.end.is_none() {
                    slots = piece_slots;
                } else {
                    slots.append(&piece_slots.select_range(&piece.start, piece.end.as_deref()));
                }
            }
            self.boards.insert(board, slots);
            self.board_heads.insert(board, heads);
        }
        let replayed: Vec<_> = batches.into_values().flat_map(|batch| batch.entries).collect();
        let mut all_heads = DotSet::new();
        for (origin_id, dots) in heads_by_origin {
            let (origin, heads) = (&origins[&origin_id], DotSet::from_prefixes(dots));
            let is_replaced =
                origin.has_fewer_dependencies(&heads) && origin.dependencies.is_subset(&self.visible);
            all_heads = all_heads.union(if is_replaced { &origin.dependencies } else { &heads });
        }
        self.add_dependencies(&replayed, &all_heads, graph);
        Ok(())
    }
}
