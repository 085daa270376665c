//! Keeps a tablet's boards as they were before a request, so that it can exclude that request although its log has a gap.
//!
//! Such a *base snapshot* shares its unchanged slots with the board, and a save point stores only the others. It is a cache:
//! each use checks that the log can bring it to the visible cut.

use std::collections::BTreeMap;

use imbl::OrdMap;
use serde::de::DeserializeOwned;

use super::base_piece::{BasePiece, StoredPiece};
use super::slice_batch::SliceBatch;
use crate::items::BoardState;
use crate::state::{Piece, SnapshotCut, State};
use crate::store::{Store, StoreError, StoreReader, Table};
use crate::types::board_set::BoardFilter;
use crate::types::serialization::serialize;
use crate::{BoardId, BoardSet, DotSet};

/// The key in [`Table::State`].
const STORED_KEY: &[u8] = b"base snapshots";

/// Above this many entries on the active boards, the snapshots are dropped once an archive has all that the boards show.
const MAX_APPLIED_COUNT: usize = 4_096;

#[derive(Clone, Debug, Default)]
pub(super) struct BaseSnapshots {
    cuts: OrdMap<u64, SnapshotCut>,
    pieces: OrdMap<BoardId, BasePiece>,
    /// The entries that the boards have applied since the first of them.
    applied_count: usize,
    /// Whether no board has been replaced, and no gap has opened in the log, since each board got its snapshot.
    is_complete: bool,
}

type StoredSnapshots<C, P> = (Vec<(u64, C)>, Vec<(BoardId, P)>, usize);

impl State {
    /// A base snapshot of each of `boards` that gives it without the void copies, grouped by cut.
    pub fn find_base_snapshots(&self, boards: &BoardSet) -> Vec<(SnapshotCut, Vec<(BoardId, Piece)>)> {
        let expand = |(board, base): (BoardId, BasePiece)| (board, base.to_piece());
        let groups = self.list_accepted_bases(boards).into_iter();
        groups.map(|(snapshot_cut, bases)| (snapshot_cut, bases.into_iter().map(expand).collect())).collect()
    }

    /// Records that the next request may need further snapshots.
    pub(in crate::state) fn invalidate_base_snapshots(&mut self) {
        self.visibility.base_snapshots.is_complete = false;
    }

    /// Call it before the boards apply `entry_count` entries, of which any may be a request.
    pub(super) fn update_base_snapshots(&mut self, entry_count: usize, has_request: bool) {
        let bases = &self.visibility.base_snapshots;
        if bases.applied_count > MAX_APPLIED_COUNT
            && self.visible().is_subset(self.archived())
            && self.list_replacement_groups().is_empty()
        {
            self.visibility.base_snapshots = BaseSnapshots::default();
        }
        if has_request && !self.visibility.base_snapshots.is_complete && self.can_take_base_snapshots() {
            self.complete_base_snapshots();
        }
        let bases = &mut self.visibility.base_snapshots;
        bases.applied_count += if bases.pieces.is_empty() { 0 } else { entry_count };
    }

    /// Brings the snapshots that need any of the archived `dots` to the archived cut, before the log evicts those.
    pub fn advance_base_snapshots(
        &mut self,
        dots: &DotSet,
        store: &dyn StoreReader,
    ) -> Result<(), StoreError> {
        let (evicted, archived) = (dots.intersection(self.visible()), self.visible().meet(self.archived()));
        for (earlier, pieces) in self.list_usable_bases(self.active()) {
            let cut = earlier.cut.join(&archived);
            if evicted.is_subset(&earlier.cut) || !self.list_replacement_groups().is_empty() {
                continue;
            }
            let filter = BoardFilter::new(&pieces.iter().map(|(board, _)| *board).collect());
            let batch =
                SliceBatch::read(store, &cut.difference(&earlier.cut), &filter, self.get_exclusion())?;
            let current = self.create_snapshot_cut();
            let write_offs = self.get_copy_index().select_in_cut(&current.write_offs, &cut);
            let snapshot_cut = SnapshotCut { cut, write_offs, dependencies: DotSet::new(), ..current };
            let cut_id = snapshot_cut.compute_id();
            for (board, base) in pieces {
                let mut piece = base.to_piece();
                if self.accepts_piece(&earlier, board, &piece) {
                    batch.apply_slices(board, &mut piece.slots);
                    batch.update_heads(board, &mut piece.heads);
                    self.visibility
                        .base_snapshots
                        .pieces
                        .insert(board, BasePiece::new(Piece { cut_id, ..piece }));
                }
            }
            self.visibility.base_snapshots.cuts.insert(cut_id, snapshot_cut);
        }
        self.visibility.base_snapshots.remove_unused_cuts();
        Ok(())
    }

    /// Stages the snapshots with a save point, which has written the boards.
    pub(in crate::state) fn write_base_snapshots(&self, store: &mut impl Store) -> Result<(), StoreError> {
        let BaseSnapshots { cuts, pieces, applied_count, .. } = &self.visibility.base_snapshots;
        let stored = pieces
            .iter()
            .filter_map(|(board, piece)| Some((*board, piece.to_stored(self.boards().get(board)?))));
        let value: StoredSnapshots<SnapshotCut, StoredPiece> =
            (cuts.clone().into_iter().collect(), stored.collect(), *applied_count);
        let bytes = self.persistence.writer_table().use_for_serde(|| serialize(&value));
        store.put_value(Table::State, STORED_KEY, Some(&bytes[..]).filter(|_| !pieces.is_empty()))
    }

    /// Reads the snapshots of the last save point, whose boards must be loaded.
    pub(in crate::state) fn read_base_snapshots(
        &mut self,
        store: &dyn StoreReader,
    ) -> Result<(), StoreError> {
        self.decode_base_snapshots::<SnapshotCut, _>(store, |stored, board| {
            BasePiece::from_stored(stored, board).ok()
        })
    }

    /// Like [`State::read_base_snapshots`], for a save point that has each cut as a `C`, and each snapshot as a `P`, which
    /// `convert` combines with its board.
    pub fn decode_base_snapshots<C: DeserializeOwned + Into<SnapshotCut>, P: DeserializeOwned>(
        &mut self,
        store: &dyn StoreReader,
        convert: impl Fn(P, &BoardState) -> Option<BasePiece>,
    ) -> Result<(), StoreError> {
        let Some(bytes) = store.get_value(Table::State, STORED_KEY)? else { return Ok(()) };
        let table = self.persistence.writer_table();
        let Ok((cuts, stored, applied_count)) =
            table.use_for_serde(|| postcard::from_bytes::<StoredSnapshots<C, P>>(&bytes))
        else {
            return Ok(());
        };
        let pieces = stored
            .into_iter()
            .filter_map(|(board, stored)| Some((board, convert(stored, self.boards().get(&board)?)?)));
        let cuts = cuts.into_iter().map(|(id, stored)| (id, C::into(stored))).collect();
        self.visibility.base_snapshots =
            BaseSnapshots { cuts, pieces: pieces.collect(), applied_count, is_complete: false };
        Ok(())
    }

    /// Drops the snapshots of `boards`, which were written after the save point that a replay has started from.
    pub(in crate::state) fn drop_base_snapshots(&mut self, boards: &BoardSet) {
        let bases = &mut self.visibility.base_snapshots;
        boards.iter().for_each(|board| drop(bases.pieces.remove(&board)));
        bases.is_complete = false;
    }

    /// An archive has the whole history, and a gateway meets one.
    fn can_take_base_snapshots(&self) -> bool {
        self.role.is_tablet()
            && !self.replacements.shows_written_off()
            && self.visibility.detached_dots().is_empty()
    }

    /// Takes a snapshot of each board that has no usable one.
    fn complete_base_snapshots(&mut self) {
        let usable = self.list_accepted_bases(self.active()).into_iter().flat_map(|(_, pieces)| pieces);
        let (mut pieces, snapshot_cut): (OrdMap<_, _>, _) = (usable.collect(), self.create_snapshot_cut());
        let cut_id = snapshot_cut.compute_id();
        for board in self.active().difference(&self.collect_defective_boards()).iter() {
            pieces.entry(board).or_insert_with(|| BasePiece::new(self.create_piece(board, cut_id)));
        }
        let bases = &mut self.visibility.base_snapshots;
        (bases.pieces, bases.is_complete) = (pieces, true);
        bases.cuts.insert(cut_id, snapshot_cut);
        bases.remove_unused_cuts();
    }

    /// Those of [`State::list_usable_bases`] that have no void copy.
    fn list_accepted_bases(&self, boards: &BoardSet) -> Vec<(SnapshotCut, Vec<(BoardId, BasePiece)>)> {
        let mut groups = self.list_usable_bases(boards);
        for (snapshot_cut, bases) in groups.iter_mut().filter(|(cut, _)| !self.accepts_every_piece(cut)) {
            bases.retain(|(board, base)| self.accepts_piece(snapshot_cut, *board, &base.to_piece()));
        }
        groups.retain(|(_, bases)| !bases.is_empty());
        groups
    }

    /// The snapshots of `boards` that the log can bring to the visible cut, grouped by cut.
    fn list_usable_bases(&self, boards: &BoardSet) -> Vec<(SnapshotCut, Vec<(BoardId, BasePiece)>)> {
        let BaseSnapshots { cuts, pieces, .. } = &self.visibility.base_snapshots;
        let mut boards_by_cut_id = BTreeMap::<u64, Vec<BoardId>>::new();
        for (board, piece) in pieces.iter().filter(|(board, _)| boards.contains(**board)) {
            boards_by_cut_id.entry(piece.cut_id()).or_default().push(*board);
        }
        let select_usable = |(cut_id, boards): (u64, Vec<BoardId>)| {
            let snapshot_cut = cuts.get(&cut_id).filter(|other| other.cut.is_subset(self.visible()))?;
            let (boards, replayed) =
                (BoardSet::from_iter(boards), self.visible().difference(&snapshot_cut.cut));
            let uncovered =
                self.log.coverage().find_uncovered_boards(&boards, &replayed.difference(self.whole()));
            let usable = Vec::from_iter(
                boards.difference(&uncovered).iter().map(|board| (board, pieces[&board].clone())),
            );
            self.accepts_snapshot_cut(snapshot_cut).then(|| (snapshot_cut.clone(), usable))
        };
        boards_by_cut_id.into_iter().filter_map(select_usable).collect()
    }
}

impl BaseSnapshots {
    /// Lets the snapshot of `board` keep no other chunks than those of its present `slots`.
    pub(super) fn rebase_piece(&mut self, board: BoardId, slots: &BoardState) {
        if let Some(piece) = self.pieces.get_mut(&board) {
            *piece = piece.rebase(slots);
        }
    }

    fn remove_unused_cuts(&mut self) {
        let used: foldhash::HashSet<u64> = self.pieces.values().map(BasePiece::cut_id).collect();
        self.cuts = self.cuts.clone().into_iter().filter(|(id, _)| used.contains(id)).collect();
    }
}
