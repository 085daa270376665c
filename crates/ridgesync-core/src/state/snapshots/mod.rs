//! Snapshots of boards that are not shown from them: being joined, left, or carried for others.

mod needs;
mod view_cache;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

pub(super) use self::needs::SnapshotNeeds;
use self::view_cache::ViewCache;
use super::visibility::MAX_BOARD_HEAD_COUNT;
use super::{BoardSource, Defect, State, StateImage};
use crate::items::{BoardState, ItemKey};
use crate::types::serialization::compute_hash;
use crate::{BoardId, BoardSet, Cut, DotSet, Stamp};

/// The cut at which a holder took one or more snapshots.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SnapshotCut {
    pub(crate) cut: Cut,
    /// At least the stamp of each entry in the snapshots.
    pub(crate) stamp: Stamp,
    /// The members of `cut` that the snapshots count as empty: written-off entries and void copies.
    pub(crate) write_offs: DotSet,
    /// The holder's pending dependencies, which follow every entry in the snapshots. Empty if they are not known.
    pub(crate) dependencies: DotSet,
}

impl SnapshotCut {
    /// Whether `dependencies` should stand in for `heads`, the union of the heads of some snapshots. That union has a
    /// dot for nearly every run of their boards' authors.
    pub(crate) fn has_fewer_dependencies(&self, heads: &DotSet) -> bool {
        !self.dependencies.is_empty()
            && heads.count_ranges() > MAX_BOARD_HEAD_COUNT.max(2 * self.dependencies.count_ranges())
    }

    pub(crate) fn compute_id(&self) -> u64 {
        compute_hash(&(self.cut.compute_hash(), Self { cut: Cut::new(), ..self.clone() }))
    }
}

/// The slots of a board whose keys have an id in `start..end`. Slots are independent, so the pieces of
/// one snapshot can come from different cuts, and a transfer resumes after its last piece.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Piece {
    pub(crate) cut_id: u64,
    /// A vector whose causal past includes every entry of the piece's cut on this board.
    pub(crate) heads: DotSet,
    pub(crate) start: String,
    pub(crate) end: Option<String>,
    #[serde(with = "board_bytes")]
    pub(crate) slots: BoardState,
}

impl Piece {
    /// The smallest range that has `key`. The id that clients see is no bound, since its suffix sorts after other ids.
    pub(crate) fn get_id_range(key: ItemKey<'_>) -> Range<String> {
        let id = String::from_utf8_lossy(key.id);
        id.to_string()..format!("{id}\0")
    }

    pub(crate) fn contains_key(&self, key: ItemKey<'_>) -> bool {
        self.start.as_bytes() <= key.id && self.end.as_ref().is_none_or(|end| key.id < end.as_bytes())
    }
}

/// What a session knows about the pieces that it delivers.
#[derive(Clone, Copy, Debug, Default)]
pub struct StagingOptions {
    pub(crate) defect: Option<Defect>,
    /// Whether they were asked for in place of newer snapshots.
    pub(crate) replaces_newer: bool,
    /// Whether the sender is a tablet that shows their boards.
    pub(crate) is_from_holder: bool,
}

/// Invariant: the pieces of a snapshot are consecutive, and each has its cut in `cuts`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Snapshots {
    cuts: OrdMap<u64, SnapshotCut>,
    /// Received from peers: consecutive pieces from the first item id.
    staged: OrdMap<BoardId, Vec<Piece>>,
    /// The boards that this device left, until an archive covers them.
    retained: OrdMap<BoardId, Piece>,
    /// The joining boards whose last piece in this run had [`StagingOptions::is_from_holder`].
    #[serde(skip)]
    holder_boards: BoardSet,
    /// The entries of the latest carried snapshot in place of which a peer has asked for a later one.
    rejected_dots: Option<DotSet>,
    /// Shared by the clones of the state, and reset when the pieces of `staged` change.
    #[serde(skip)]
    index: Arc<OnceLock<StagedIndex>>,
    #[serde(skip)]
    view_cache: ViewCache,
}

/// The keys of [`Snapshots::staged`] as sets. A gateway has thousands, and each poll of a session needs them.
#[derive(Debug)]
struct StagedIndex {
    all: BoardSet,
    complete: BoardSet,
    /// For each cut, the complete snapshots that have a piece of it.
    by_cut_id: Vec<(u64, BoardSet)>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum SnapshotEvent {
    CutLearned(SnapshotCut),
    PieceStaged(BoardId, Piece),
    Dropped {
        staged: BoardSet,
        retained: BoardSet,
    },
    /// The next event replaces these active boards by their base snapshots.
    BasesRetained(SnapshotCut, Vec<(BoardId, Piece)>),
    /// A peer needs a later snapshot than a carried one with these entries.
    Rejected(DotSet),
}

impl SnapshotEvent {
    pub(super) fn apply(self, state: &mut State) {
        match self {
            Self::CutLearned(snapshot_cut) => _ = state.snapshots.insert_cut(snapshot_cut),
            Self::PieceStaged(board, piece) => {
                if piece.start.is_empty() {
                    state.replacements.unmark_staged(board);
                }
                state.snapshots.stage_piece(board, piece);
            }
            Self::Dropped { staged, retained } => state.drop_snapshots(&staged, &retained),
            Self::Rejected(dots) => state.snapshots.rejected_dots = Some(dots),
            Self::BasesRetained(snapshot_cut, pieces) => {
                let cut_id = state.snapshots.insert_cut(snapshot_cut);
                for (board, piece) in pieces {
                    state.replacements.mark_retained(board, None);
                    state.snapshots.retain_piece(board, Piece { cut_id, ..piece });
                }
            }
        }
    }
}

impl Snapshots {
    getters! {
        cuts: &OrdMap<u64, SnapshotCut>,
        staged: &OrdMap<BoardId, Vec<Piece>>,
        retained: &OrdMap<BoardId, Piece>,
        holder_boards: &BoardSet,
    }

    /// The boards that have a staged snapshot, complete or not.
    pub fn get_staged_boards(&self) -> &BoardSet {
        &self.get_index().all
    }

    /// The boards that have a complete staged snapshot.
    pub fn get_complete_boards(&self) -> &BoardSet {
        &self.get_index().complete
    }

    /// The boards that have a complete snapshot, staged or retained.
    pub fn collect_kept_boards(&self) -> BoardSet {
        self.get_complete_boards().union(&self.retained.keys().copied().collect())
    }

    /// The item id at which an incomplete staged snapshot continues.
    pub fn get_resume_id(&self, board: BoardId) -> Option<&str> {
        self.staged.get(&board)?.last()?.end.as_deref()
    }

    /// The staged snapshot, if it is complete.
    pub fn get_staged(&self, board: BoardId) -> Option<&[Piece]> {
        self.staged.get(&board).map(Vec::as_slice).filter(|_| self.get_resume_id(board).is_none())
    }

    /// The complete snapshots of `board`: the staged one, then the retained one.
    pub fn list_complete(&self, board: BoardId) -> impl Iterator<Item = &[Piece]> {
        self.get_staged(board).into_iter().chain(self.retained.get(&board).map(std::slice::from_ref))
    }

    /// Which snapshot of `board` `pieces` is. It must be a result of `list_complete`.
    pub fn get_source(&self, board: BoardId, pieces: &[Piece]) -> BoardSource {
        let is_staged = self.get_staged(board).is_some_and(|staged| std::ptr::eq(staged, pieces));
        if is_staged { BoardSource::Staged } else { BoardSource::Retained }
    }

    pub fn get_cut(&self, piece: &Piece) -> &Cut {
        &self.cuts[&piece.cut_id].cut
    }

    /// Each cut, with those of `boards` whose complete staged snapshot has a piece of it, if any has.
    pub fn group_by_cut(&self, boards: &BoardSet) -> impl Iterator<Item = (&Cut, BoardSet)> {
        let groups = self.get_index().by_cut_id.iter();
        groups
            .map(|(id, members)| (&self.cuts[id].cut, members.intersection(boards)))
            .filter(|(_, members)| !members.is_empty())
    }

    /// The distinct cuts of the complete staged snapshots of `boards`.
    pub fn list_staged_cuts(&self, boards: &BoardSet) -> impl Iterator<Item = &Cut> {
        self.group_by_cut(boards).map(|(cut, _)| cut)
    }

    /// The memory of the staged snapshots of `boards`, complete or not.
    pub fn count_staged_bytes(&self, boards: &BoardSet) -> u64 {
        let staged = boards.intersection(self.get_staged_boards());
        staged.iter().flat_map(|board| &self.staged[&board]).map(|piece| piece.slots.count_bytes()).sum()
    }

    pub(super) fn from_image(image: &StateImage) -> Self {
        Self {
            cuts: image.snapshot_cuts.clone(),
            staged: image.staged.clone(),
            retained: image.retained.clone(),
            rejected_dots: image.rejected_dots.clone(),
            ..Self::default()
        }
    }

    pub(super) fn check_invariants(&self, previous: &Self) -> Result<(), String> {
        if self.cuts.ptr_eq(&previous.cuts) && self.retained.ptr_eq(&previous.retained) {
            return Ok(());
        }
        let staged =
            self.staged.iter().flat_map(|(board, pieces)| pieces.iter().map(move |piece| (board, piece)));
        match staged.chain(&self.retained).find(|(_, piece)| !self.cuts.contains_key(&piece.cut_id)) {
            Some((board, piece)) => {
                Err(format!("a snapshot of board {board} has the unknown cut_id {}", piece.cut_id))
            }
            None => Ok(()),
        }
    }

    /// Returns the id of `snapshot_cut`.
    pub(super) fn insert_cut(&mut self, snapshot_cut: SnapshotCut) -> u64 {
        let cut_id = snapshot_cut.compute_id();
        self.cuts.insert(cut_id, snapshot_cut);
        cut_id
    }

    /// Keeps `piece` as the snapshot of the left `board`.
    pub(super) fn retain_piece(&mut self, board: BoardId, piece: Piece) {
        self.retained.insert(board, piece);
    }

    pub(super) fn drop_boards(&mut self, staged: &BoardSet, retained: &BoardSet) {
        self.index = Arc::default();
        staged.iter().for_each(|board| drop(self.staged.remove(&board)));
        retained.iter().for_each(|board| drop(self.retained.remove(&board)));
        let pieces = self.staged.values().flatten().chain(self.retained.values());
        let used: foldhash::HashSet<u64> = pieces.map(|piece| piece.cut_id).collect();
        if used.len() < self.cuts.len() {
            self.cuts = self.cuts.clone().into_iter().filter(|(id, _)| used.contains(id)).collect();
        }
    }

    /// Makes each retained snapshot count the members of `replaced` as empty, and their reissues as applied. Without an
    /// archive, it can be the only copy of its board.
    pub(super) fn add_reissues_to_retained(
        &mut self,
        replaced: &DotSet,
        map_dots: impl Fn(&DotSet) -> DotSet,
    ) {
        for (board, mut piece) in self.retained.clone() {
            let mut snapshot_cut = self.cuts[&piece.cut_id].clone();
            let originals = replaced.intersection(&snapshot_cut.cut);
            let reissues = map_dots(&originals);
            snapshot_cut.write_offs = snapshot_cut.write_offs.union(&originals);
            snapshot_cut.cut = snapshot_cut.cut.extend(&reissues);
            if !snapshot_cut.dependencies.is_empty() {
                snapshot_cut.dependencies = snapshot_cut.dependencies.union(&reissues);
            }
            if !piece.heads.is_empty() {
                piece.heads = piece.heads.union(&reissues);
            }
            piece.cut_id = self.insert_cut(snapshot_cut);
            self.retained.insert(board, piece);
        }
    }

    /// Lets each staged snapshot share the memory of its equal slots in the result of `find_slots`.
    pub(super) fn share_slots<'a>(&mut self, find_slots: impl Fn(BoardId) -> Option<&'a BoardState>) {
        for (&board, pieces) in &self.staged.clone() {
            if let Some(shared) = find_slots(board).and_then(|other| pieces[0].slots.share_slots(other)) {
                self.staged[&board][0].slots = shared;
            }
        }
    }

    pub(super) fn visit_sets(&mut self, visit: &mut impl FnMut(&mut DotSet)) {
        for (id, mut snapshot_cut) in self.cuts.clone() {
            snapshot_cut.cut.replace_by_equal(&mut *visit);
            self.cuts.insert(id, snapshot_cut);
        }
    }

    fn stage_piece(&mut self, board: BoardId, piece: Piece) {
        self.index = Arc::default();
        if piece.start.is_empty() {
            self.staged.insert(board, vec![piece]);
        } else if let Some(pieces) = self.staged.get_mut(&board)
            && let Some(last) = pieces.last_mut().filter(|last| last.end.as_ref() == Some(&piece.start))
        {
            if last.cut_id == piece.cut_id {
                last.slots.append(&piece.slots);
                last.end = piece.end;
            } else {
                pieces.push(piece);
            }
        }
    }

    fn get_index(&self) -> &StagedIndex {
        self.index.get_or_init(|| {
            let (mut complete, mut by_cut_id) = (Vec::new(), BTreeMap::<u64, Vec<BoardId>>::new());
            for (&board, pieces) in &self.staged {
                if pieces.last().is_some_and(|piece| piece.end.is_none()) {
                    complete.push(board);
                    pieces.iter().for_each(|piece| by_cut_id.entry(piece.cut_id).or_default().push(board));
                }
            }
            StagedIndex {
                all: self.staged.keys().copied().collect(),
                complete: BoardSet::from_iter(complete),
                by_cut_id: by_cut_id
                    .into_iter()
                    .map(|(id, boards)| (id, BoardSet::from_iter(boards)))
                    .collect(),
            }
        })
    }
}

impl State {
    pub fn snapshot_needs(&self) -> SnapshotNeeds<'_> {
        SnapshotNeeds { state: self }
    }

    /// Notes whether the pieces of `boards` that are about to be staged have [`StagingOptions::is_from_holder`].
    pub fn record_snapshot_sender(&mut self, boards: &BoardSet, is_holder: bool) {
        let held = if is_holder { boards.intersection(self.joining()) } else { BoardSet::default() };
        self.snapshots.holder_boards = self.snapshots.holder_boards.difference(boards).union(&held);
    }

    /// Whether a snapshot with `dots` is later than each that a peer has rejected.
    pub fn exceeds_rejected_snapshots(&self, dots: &DotSet) -> bool {
        Some(self.budget().count_archived_dots(dots)) > self.snapshot_needs().count_rejected_entries()
    }

    /// Drops the staged and retained snapshots that [`State::accepts_snapshot_cut`] or [`State::accepts_piece`] no longer accepts.
    pub(super) fn drop_rejected_snapshots(&mut self) {
        let is_rejected = |board, piece: &Piece| {
            let snapshot_cut = &self.snapshots.cuts()[&piece.cut_id];
            !(self.accepts_snapshot_cut(snapshot_cut) && self.accepts_piece(snapshot_cut, board, piece))
        };
        let staged = self
            .snapshots
            .staged()
            .iter()
            .filter(|(board, pieces)| pieces.iter().any(|piece| is_rejected(**board, piece)));
        let retained = self.snapshots.retained().iter().filter(|(board, piece)| is_rejected(**board, piece));
        let (staged, retained) =
            (staged.map(|(board, _)| *board).collect(), retained.map(|(board, _)| *board).collect());
        self.drop_snapshots(&staged, &retained);
        // Without an archive a retained snapshot can be the last. A joiner then gets the whole history anyway.
        for board in retained.iter().filter(|_| self.custody.archived().is_empty()) {
            let cut_id = self.snapshots.insert_cut(SnapshotCut::default());
            self.snapshots.retain_piece(board, Piece { cut_id, ..Piece::default() });
        }
    }

    /// The cut of snapshots of the active boards.
    pub fn create_snapshot_cut(&self) -> SnapshotCut {
        SnapshotCut {
            cut: self.visible().clone(),
            stamp: self.counters.latest_stamp(),
            write_offs: self
                .notices
                .applied_write_offs()
                .intersection(self.visible())
                .union(self.replacements.excluded_dots()),
            dependencies: self.visibility.dependencies().clone(),
        }
    }

    /// A snapshot of `board` in one piece. A board that is not active is empty.
    pub fn create_piece(&self, board: BoardId, cut_id: u64) -> Piece {
        Piece {
            cut_id,
            heads: self.visibility.board_heads().get(&board).cloned().unwrap_or_default(),
            start: String::new(),
            end: None,
            slots: self.boards().get(&board).cloned().unwrap_or_default(),
        }
    }
}

/// Serializes a [`BoardState`] in its disk form.
pub(crate) mod board_bytes {
    use serde::{Deserialize, Deserializer, Serializer};

    use crate::items::BoardState;

    pub fn serialize<S: Serializer>(board: &BoardState, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&board.to_bytes())
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<BoardState, D::Error> {
        BoardState::from_saved_bytes(<&[u8]>::deserialize(deserializer)?).map_err(serde::de::Error::custom)
    }
}
