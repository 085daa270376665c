//! Keeps a tablet's boards at two earlier cuts, from which its log gives them at the first epoch of a delta.
//!
//! Such a *base* is only the dictionary of the decoder, which verifies it, so a wrong or a lost one costs only bytes. It shares
//! its unchanged slots with the boards, and a save point stores only the others.

use std::collections::BTreeMap;

use imbl::OrdMap;

use super::base_piece::{BasePiece, StoredPiece};
use super::slice_batch::SliceBatch;
use crate::items::{BoardMap, BoardState};
use crate::state::{Piece, State};
use crate::store::{Store, StoreError, StoreReader, Table};
use crate::types::board_set::BoardFilter;
use crate::types::serialization::serialize;
use crate::versions::BoardChanges;
use crate::{BoardId, BoardSet, Cut, DotSet};

/// The key in [`Table::State`].
const STORED_KEY: &[u8] = b"delta bases";

#[derive(Clone, Debug, Default)]
pub(super) struct DeltaBases {
    /// An epoch is expected between its cut and the visible cut.
    settled: Option<Base>,
    /// It replaces `settled` once that holds for it too.
    next: Option<Base>,
}

#[derive(Clone, Debug)]
struct Base {
    cut: Cut,
    pieces: OrdMap<BoardId, BasePiece>,
    /// The archive time of the visible cut when `cut` was first found to be archived.
    archived_s: Option<u64>,
}

type StoredBases = [Option<(Cut, Vec<(BoardId, StoredPiece)>, Option<u64>)>; 2];

impl Base {
    fn new(cut: Cut, boards: impl IntoIterator<Item = (BoardId, BoardState)>) -> Self {
        let create_piece = |(board, slots)| (board, BasePiece::new(Piece { slots, ..Piece::default() }));
        Self { cut, pieces: boards.into_iter().map(create_piece).collect(), archived_s: None }
    }
}

impl DeltaBases {
    /// See [`BasePiece::rebase`].
    pub(super) fn rebase_pieces(&mut self, board: BoardId, slots: &BoardState) {
        for piece in self.list_mut().filter_map(|base| base.pieces.get_mut(&board)) {
            *piece = piece.rebase(slots);
        }
    }

    /// Call it when `board` is left or replaced.
    pub(super) fn remove_board(&mut self, board: BoardId) {
        self.list_mut().for_each(|base| _ = base.pieces.remove(&board));
    }

    fn list(&self) -> impl Iterator<Item = &Base> {
        self.settled.iter().chain(&self.next)
    }

    fn list_mut(&mut self) -> impl Iterator<Item = &mut Base> {
        self.settled.iter_mut().chain(&mut self.next)
    }
}

impl State {
    /// The number of entries of the earliest base that an epoch can include, and the boards for which it is usable.
    pub fn describe_delta_base(&self) -> Option<(u64, BoardSet)> {
        let bases = self.visibility.delta_bases.list().filter(|base| base.cut.is_subset(self.archived()));
        bases
            .map(|base| (base.cut.count_dots(), self.select_base_boards(base, self.visible())))
            .find(|(_, boards)| !boards.is_empty())
    }

    /// Whether [`State::build_delta_base`] gives all of `boards` at `cut`.
    pub fn has_delta_base(&self, boards: &BoardSet, cut: &Cut) -> bool {
        let mut bases = self.visibility.delta_bases.list();
        bases.any(|base| boards.is_subset(&self.select_base_boards(base, cut)))
    }

    /// Those of `boards` that a base and the log give at `cut`, which the visible cut includes.
    pub fn build_delta_base(
        &self,
        boards: &BoardSet,
        cut: &Cut,
        store: &dyn StoreReader,
    ) -> Result<BoardMap, StoreError> {
        let (mut built, mut missing) = (BoardMap::new(), boards.clone());
        for base in self.visibility.delta_bases.list() {
            let usable = self.select_base_boards(base, cut).intersection(&missing);
            if usable.is_empty() {
                continue;
            }
            let (dots, filter) = (cut.difference(&base.cut), BoardFilter::new(&usable));
            let batch = SliceBatch::read(store, &dots, &filter, self.get_exclusion())?;
            for board in usable.iter() {
                let mut slots = base.pieces[&board].to_piece().slots;
                batch.apply_slices(board, &mut slots);
                built.insert(board, slots);
            }
            missing = missing.difference(&usable);
        }
        Ok(built)
    }

    /// Returns whether a further base is due. The next one is settled once the visible cut has all that an archive had
    /// [`base_lag_s`](crate::tuning::ReplicaDurations::base_lag_s) after it had the entries of that base.
    pub fn poll_delta_bases(&mut self) -> bool {
        let (tuning, is_coalescing) = (&self.settings.tuning, self.settings.min_coalesced_count.is_some());
        if !(tuning.uses_epochs && is_coalescing && self.role.is_tablet()) {
            self.visibility.delta_bases = DeltaBases::default();
            return false;
        }
        let Some(time_s) = self.get_current_archive_time().map(|time| time.time_s) else { return false };
        let is_settled = self.visibility.delta_bases.next.as_mut().is_none_or(|next| {
            let archived_s =
                next.archived_s.or_else(|| next.cut.is_subset(self.custody.archived()).then_some(time_s));
            // A corrected clock can lower the archive time.
            next.archived_s = archived_s.map(|archived_s| archived_s.min(time_s));
            next.archived_s.is_some_and(|archived_s| time_s - archived_s >= tuning.replica.base_lag_s)
        });
        is_settled && self.has_exact_boards(self.active()) && !self.active().is_empty()
    }

    /// Makes the active boards the next base, and the former one the settled base.
    pub(super) fn take_delta_base(&mut self) {
        let time = self.get_current_archive_time().filter(|_| self.visible().is_subset(self.archived()));
        let next = Base {
            archived_s: time.map(|time| time.time_s),
            ..Base::new(self.visible().clone(), self.boards().clone())
        };
        let bases = &mut self.visibility.delta_bases;
        bases.settled = bases.next.replace(next).or(bases.settled.take());
    }

    /// Makes `boards` at the cut of a delta's last epoch the only base, before the visible cut includes that. A board without
    /// its state is derived from an earlier base and `changes`, if there is one.
    pub(super) fn replace_delta_bases(
        &mut self,
        (cut, changes): (&Cut, &[BoardChanges]),
        boards: BTreeMap<BoardId, Option<BoardState>>,
        store: &dyn StoreReader,
    ) -> Result<(), StoreError> {
        let inexact = boards.iter().filter(|(_, slots)| slots.is_none()).map(|(board, _)| *board);
        let mut derived = self.build_delta_base(&inexact.collect(), &cut.meet(self.visible()), store)?;
        for changes in changes {
            derived.get_mut(&changes.board).into_iter().for_each(|slots| changes.overwrite_slots(slots));
        }
        let exact = boards.into_iter().filter_map(|(board, slots)| Some((board, slots?)));
        let settled = Some(Base::new(cut.clone(), exact.chain(derived)));
        self.visibility.delta_bases = DeltaBases { settled, next: None };
        Ok(())
    }

    /// Stages the bases with a save point, which has written the boards.
    pub(in crate::state) fn write_delta_bases(&self, store: &mut impl Store) -> Result<(), StoreError> {
        let DeltaBases { settled, next } = &self.visibility.delta_bases;
        let to_stored = |Base { cut, pieces, archived_s }: &Base| {
            let pieces = pieces
                .iter()
                .filter_map(|(board, piece)| Some((*board, piece.to_stored(self.boards().get(board)?))));
            (cut.clone(), pieces.collect(), *archived_s)
        };
        let stored: StoredBases = [settled, next].map(|base| base.as_ref().map(to_stored));
        let bytes = (settled.is_some() || next.is_some())
            .then(|| self.persistence.writer_table().use_for_serde(|| serialize(&stored)));
        store.put_value(Table::State, STORED_KEY, bytes.as_deref())
    }

    /// Reads the bases of the last save point, whose boards must be loaded.
    pub(in crate::state) fn read_delta_bases(&mut self, store: &dyn StoreReader) -> Result<(), StoreError> {
        let Some(bytes) = store.get_value(Table::State, STORED_KEY)? else { return Ok(()) };
        let stored = self.persistence.writer_table().use_for_serde(|| postcard::from_bytes(&bytes));
        let stored: StoredBases = stored.unwrap_or_default();
        let read_piece =
            |(board, stored)| Some((board, BasePiece::from_stored(stored, self.boards().get(&board)?).ok()?));
        let [settled, next] = stored.map(|stored| {
            let (cut, pieces, archived_s) = stored?;
            Some(Base { cut, pieces: pieces.into_iter().filter_map(read_piece).collect(), archived_s })
        });
        self.visibility.delta_bases = DeltaBases { settled, next };
        Ok(())
    }

    /// The active boards that the log can bring from `base` to `cut`.
    fn select_base_boards(&self, base: &Base, cut: &DotSet) -> BoardSet {
        if !base.cut.is_subset(cut) {
            return BoardSet::default();
        }
        let boards = BoardSet::from_iter(base.pieces.keys().copied()).intersection(self.active());
        let omitted = cut.difference(&base.cut).difference(self.whole());
        boards.difference(&self.log.coverage().find_uncovered_boards(&boards, &omitted))
    }
}
