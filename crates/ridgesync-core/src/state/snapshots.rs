//! Snapshots of boards that are not shown from them: being joined, left, or carried for others.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::cuts::MAX_BOARD_HEAD_COUNT;
use super::{BoardSource, Defect, State};
use crate::items::{BoardState, ItemKey};
use crate::serialization::compute_hash;
use crate::{BoardId, BoardSet, Cut, DotSet, Stamp};

/// The cut at which a holder took one or more snapshots.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Origin {
    pub(crate) cut: Cut,
    /// At least the stamp of each entry in the snapshots.
    pub(crate) stamp: Stamp,
    /// The members of `cut` that the snapshots count as empty: written-off entries and void copies.
    pub(crate) write_offs: DotSet,
    /// The holder's pending dependencies, which follow every entry in the snapshots. Empty if they are not known.
    pub(crate) dependencies: DotSet,
}

impl Origin {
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
    pub(crate) origin_id: u64,
    /// A vector whose causal past includes every entry of the origin's cut on this board.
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

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Snapshots {
    pub origins: OrdMap<u64, Origin>,
    /// Received from peers: consecutive pieces from the first item id.
    pub staged: OrdMap<BoardId, Vec<Piece>>,
    /// The boards that this device left, until an archive covers them.
    pub retained: OrdMap<BoardId, Piece>,
    /// The joining boards whose last piece in this run had [`StagingOptions::is_from_holder`].
    #[serde(skip)]
    pub holder_boards: BoardSet,
    /// The most archived entries of a carried snapshot in place of which a peer has asked for a later one, in this run.
    #[serde(skip)]
    pub rejected_entry_count: Option<u64>,
    /// Shared by the clones of the state, and reset when the pieces of `staged` change.
    #[serde(skip)]
    index: Arc<OnceLock<StagedIndex>>,
}

/// The keys of [`Snapshots::staged`] as sets. A gateway has thousands, and each poll of a session needs them.
#[derive(Debug)]
struct StagedIndex {
    all: BoardSet,
    complete: BoardSet,
    /// For each origin, the complete snapshots that have a piece of it.
    by_origin: Vec<(u64, BoardSet)>,
}

impl Snapshots {
    pub fn stage_piece(&mut self, board: BoardId, piece: Piece) {
        self.index = Arc::default();
        if piece.start.is_empty() {
            self.staged.insert(board, vec![piece]);
        } else if let Some(pieces) = self.staged.get_mut(&board)
            && let Some(last) = pieces.last_mut().filter(|last| last.end.as_ref() == Some(&piece.start))
        {
            if last.origin_id == piece.origin_id {
                last.slots.append(&piece.slots);
                last.end = piece.end;
            } else {
                pieces.push(piece);
            }
        }
    }

    pub fn drop_boards(&mut self, staged: &BoardSet, retained: &BoardSet) {
        self.index = Arc::default();
        staged.iter().for_each(|board| drop(self.staged.remove(&board)));
        retained.iter().for_each(|board| drop(self.retained.remove(&board)));
        let pieces = self.staged.values().flatten().chain(self.retained.values());
        let used: foldhash::HashSet<u64> = pieces.map(|piece| piece.origin_id).collect();
        if used.len() < self.origins.len() {
            self.origins = self.origins.clone().into_iter().filter(|(id, _)| used.contains(id)).collect();
        }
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
        &self.origins[&piece.origin_id].cut
    }

    /// The cut of each origin, with those of `boards` whose complete staged snapshot has a piece of it, if any has.
    pub fn group_by_cut(&self, boards: &BoardSet) -> impl Iterator<Item = (&Cut, BoardSet)> {
        let groups = self.get_index().by_origin.iter();
        groups
            .map(|(id, members)| (&self.origins[id].cut, members.intersection(boards)))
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

    fn get_index(&self) -> &StagedIndex {
        self.index.get_or_init(|| {
            let (mut complete, mut by_origin) = (Vec::new(), BTreeMap::<u64, Vec<BoardId>>::new());
            for (&board, pieces) in &self.staged {
                if pieces.last().is_some_and(|piece| piece.end.is_none()) {
                    complete.push(board);
                    pieces.iter().for_each(|piece| by_origin.entry(piece.origin_id).or_default().push(board));
                }
            }
            StagedIndex {
                all: self.staged.keys().copied().collect(),
                complete: BoardSet::from_iter(complete),
                by_origin: by_origin
                    .into_iter()
                    .map(|(id, boards)| (id, BoardSet::from_iter(boards)))
                    .collect(),
            }
        })
    }
}

impl State {
    /// The origin of snapshots of the active boards.
    pub fn create_origin(&self) -> Origin {
        Origin {
            cut: self.visible.clone(),
            stamp: self.counters.clock.latest,
            write_offs: self.applied_write_offs.intersection(&self.visible).union(self.get_excluded_dots()),
            dependencies: self.dependencies.clone(),
        }
    }

    /// A snapshot of `board` in one piece. A board that is not active is empty.
    pub fn create_piece(&self, board: BoardId, origin_id: u64) -> Piece {
        Piece {
            origin_id,
            heads: self.board_heads.get(&board).cloned().unwrap_or_default(),
            start: String::new(),
            end: None,
            slots: self.boards.get(&board).cloned().unwrap_or_default(),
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
