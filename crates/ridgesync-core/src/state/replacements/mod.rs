//! Which active boards must be replaced, and why (journal/decisions/board-replacement.md).
//!
//! Other modules only mark boards. `replica::replacement` finds a source for each marked board, and `install` shows them.

mod detached;
mod install;
mod needs;
mod provisional;
mod void_copies;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

pub(crate) use self::install::BoardSource;
use super::State;
use crate::{BoardId, BoardSet, Cut, DotSet};

/// Why a board or a snapshot may differ from the slices of its cut. Each variant has the restrictions of the earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Defect {
    /// A tablet or a gateway of release 0.4.0 has handled it. That release could drop the items of a snapshot, and apply an
    /// entry twice. The board is no source of state transfers or dictionaries, and its snapshots inherit the defect.
    Unverified,
    /// It has ids whose births this device cannot determine. All such boards are replaced in one step, and take no state
    /// transfer until then.
    ProvisionalIds,
    /// It excludes other copies of a request than the void ones. No snapshot is taken of it.
    VoidEntry,
}

impl Defect {
    const ALL: [Self; 3] = [Self::Unverified, Self::ProvisionalIds, Self::VoidEntry];
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Replacements {
    /// The boards with each [`Defect`].
    boards: [BoardSet; 3],
    /// The written-off dots whose content any active board may show.
    written_off: DotSet,
    /// All active boards are stale unless the visible cut reaches this cut.
    min_cut: Cut,
    /// The defects that boards would inherit from the staged and the retained snapshots.
    staged: OrdMap<BoardId, Defect>,
    retained: OrdMap<BoardId, Defect>,
    detached: detached::DetachedCommits,
    void_copies: void_copies::VoidCopies,
    /// See [`State::get_awaited_translations`]. After a restart, the next replacement finds them again.
    #[serde(skip)]
    awaited_translations: DotSet,
}

impl Replacements {
    pub fn new(written_off: DotSet, min_cut: Cut) -> Self {
        Self { written_off, min_cut, ..Self::default() }
    }

    pub fn get_boards(&self, defect: Defect) -> &BoardSet {
        &self.boards[defect as usize]
    }

    pub fn get_written_off(&self) -> &DotSet {
        &self.written_off
    }

    pub fn get_min_cut(&self) -> &Cut {
        &self.min_cut
    }

    /// The defect that `board` has if it is shown from `source`.
    pub fn get_defect(&self, board: BoardId, source: BoardSource) -> Option<Defect> {
        match source {
            BoardSource::Staged => self.staged.get(&board).copied(),
            BoardSource::Retained => self.retained.get(&board).copied(),
            BoardSource::Shown => {
                Defect::ALL.into_iter().rfind(|&defect| self.get_boards(defect).contains(board))
            }
            BoardSource::Log => None,
        }
    }

    /// Like [`State::mark_defective`], for a state whose active boards are not loaded yet.
    pub fn mark_boards(&mut self, defect: Defect, boards: &BoardSet) {
        self.boards[defect as usize] = self.get_boards(defect).union(boards);
    }

    /// Records that peers no longer serve the history up to `cut`.
    pub fn mark_stale(&mut self, cut: &Cut) {
        self.min_cut = self.min_cut.join(cut);
    }

    /// Records that the staged snapshot of `board` has a piece with `defect`.
    pub fn mark_staged(&mut self, board: BoardId, defect: Defect) {
        let known = self.staged.entry(board).or_insert(defect);
        *known = defect.max(*known);
    }

    /// Records that a new snapshot of `board` is staged in place of the former one.
    pub(super) fn unmark_staged(&mut self, board: BoardId) {
        self.staged.remove(&board);
    }

    /// Records the defect of the retained snapshot of `board`.
    pub fn mark_retained(&mut self, board: BoardId, defect: Option<Defect>) {
        match defect {
            Some(defect) => self.retained.insert(board, defect),
            None => self.retained.remove(&board),
        };
    }

    pub(super) fn get_min_cut_mut(&mut self) -> &mut Cut {
        &mut self.min_cut
    }

    /// Removes the marks of the `removed` ones of the `active` boards, which are replaced or left.
    pub(super) fn unmark_boards(&mut self, removed: &BoardSet, active: &BoardSet) {
        let remaining = active.difference(removed);
        self.boards.iter_mut().for_each(|boards| *boards = boards.intersection(&remaining));
        if remaining.is_empty() {
            self.written_off = DotSet::new();
        }
    }

    /// The marks of the active boards and the retained snapshots, which a board mirror copies with them.
    pub(super) fn select_mirrored(&self) -> Self {
        Self { min_cut: Cut::new(), staged: OrdMap::new(), ..self.clone() }
    }
}

impl State {
    /// Records that the active ones of `boards` have `defect`.
    pub fn mark_defective(&mut self, defect: Defect, boards: &BoardSet) {
        self.replacements.mark_boards(defect, &boards.intersection(&self.active));
    }

    /// Records that the active boards may show the content of the written-off `dots`.
    pub fn mark_written_off(&mut self, dots: &DotSet) {
        if !self.active.is_empty() {
            self.replacements.written_off = self.replacements.written_off.union(dots);
        }
    }

    /// Whether any active board may show a written-off entry, or have heads that follow others only through one.
    pub fn shows_written_off(&self) -> bool {
        !self.replacements.written_off.is_empty()
    }

    /// Whether all active boards must be replaced, by snapshots unless the log has their history.
    pub fn needs_rebase(&self) -> bool {
        (self.shows_written_off() && !self.is_archive) || !self.replacements.min_cut.is_subset(&self.visible)
    }

    /// Whether the active ones of `boards` are known to show exactly the slices of the visible cut.
    pub fn has_exact_boards(&self, boards: &BoardSet) -> bool {
        !self.shows_written_off()
            && self.get_detached_dots().is_empty()
            && (self.is_archive || !self.predates_format_5())
            && self.collect_defective_boards().intersection(boards).is_empty()
    }

    /// Those of `boards` that an entry may touch which this device still shows, although it counts as empty. No snapshot is
    /// taken of these, and none is shown beside the active boards, which would show a part of that entry.
    pub fn select_withheld_boards(&self, boards: &BoardSet) -> BoardSet {
        match self.shows_written_off() {
            true => boards.clone(),
            false => boards.intersection(self.replacements.get_boards(Defect::VoidEntry)),
        }
    }

    /// The disjoint sets of active boards that must each be replaced in one step.
    pub fn list_replacement_groups(&self) -> Vec<BoardSet> {
        let withheld = self.select_withheld_boards(&self.active);
        let provisional = self.replacements.get_boards(Defect::ProvisionalIds).clone();
        let mut groups = match withheld.intersection(&provisional).is_empty() {
            true => vec![withheld, provisional],
            false => vec![withheld.union(&provisional)],
        };
        groups.retain(|group| !group.is_empty());
        groups
    }

    /// Whether a peer's state transfers and dictionaries fit the active boards.
    pub fn accepts_differences(&self) -> bool {
        self.list_replacement_groups().is_empty() && self.get_detached_dots().is_empty()
    }

    /// The active boards that have any [`Defect`].
    pub fn collect_defective_boards(&self) -> BoardSet {
        BoardSet::union_all(self.replacements.boards.iter().cloned()).intersection(&self.active)
    }

    pub fn drop_snapshots(&mut self, staged: &BoardSet, retained: &BoardSet) {
        self.snapshots.drop_boards(staged, retained);
        staged.iter().for_each(|board| self.replacements.unmark_staged(board));
        retained.iter().for_each(|board| self.replacements.mark_retained(board, None));
    }
}
