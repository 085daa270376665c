//! Which active boards must be replaced, and why (journal/decisions/board-replacement.md).
//!
//! Other modules only mark boards. `replica::tasks::replacement` finds a source for each marked board, and `visibility` shows them.

mod needs;
mod provisional;
mod void_copies;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

pub(crate) use self::void_copies::VoidCopies;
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

/// Invariant: a board or snapshot that may differ from the slices of its cut is marked until it is replaced.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Replacements {
    /// The boards with each [`Defect`].
    pub boards: [BoardSet; 3],
    /// The written-off dots whose content any active board may show.
    pub written_off: DotSet,
    /// All active boards are stale unless the visible cut reaches this cut.
    pub min_cut: Cut,
    /// The defects that boards would inherit from the staged and the retained snapshots.
    pub staged: OrdMap<BoardId, Defect>,
    pub retained: OrdMap<BoardId, Defect>,

    pub void_copies: VoidCopies,
    /// See [`State::get_awaited_translations`].
    pub awaited_translations: DotSet,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum ReplacementEvent {
    /// Peers no longer serve the history up to this cut.
    FoundStale(Cut),
    /// The active ones of these boards must be replaced.
    DefectFound(Defect, BoardSet),
    /// The staged snapshots of these boards have a piece with this defect.
    DefectStaged(Defect, BoardSet),
    /// The provisional boards wait for snapshots that have these untranslated entries.
    TranslationsAwaited(DotSet),
}

impl ReplacementEvent {
    pub(super) fn apply(self, state: &mut State) {
        match self {
            Self::FoundStale(cut) => state.replacements.mark_stale(&cut),
            Self::DefectFound(defect, boards) => state.mark_defective(defect, &boards),
            Self::DefectStaged(defect, boards) => {
                boards.iter().for_each(|board| state.replacements.mark_staged(board, defect))
            }
            Self::TranslationsAwaited(dots) => state.set_awaited_translations(dots),
        }
    }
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

    /// Whether any active board may show a written-off entry, or have heads that follow others only through one.
    pub fn shows_written_off(&self) -> bool {
        !self.written_off.is_empty()
    }

    /// Those of `boards` that an entry may touch which this device still shows, although it counts as empty. No snapshot is
    /// taken of these, and none is shown beside the active boards, which would show a part of that entry.
    pub fn select_withheld_boards(&self, boards: &BoardSet) -> BoardSet {
        match self.shows_written_off() {
            true => boards.clone(),
            false => boards.intersection(self.get_boards(Defect::VoidEntry)),
        }
    }

    /// Like [`State::mark_defective`], for a state whose active boards are not loaded yet.
    pub fn mark_boards(&mut self, defect: Defect, boards: &BoardSet) {
        self.boards[defect as usize] = self.get_boards(defect).union(boards);
    }

    /// Records that peers no longer serve the history up to `cut`.
    pub(super) fn mark_stale(&mut self, cut: &Cut) {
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

    /// Keeps the minimum cut and the awaited translations within the lowered visible `cut`.
    pub(super) fn limit_min_cut(&mut self, cut: &Cut) {
        self.min_cut = self.min_cut.meet(cut);
        self.awaited_translations = self.awaited_translations.intersection(cut);
    }

    pub(super) fn visit_sets(&mut self, visit: &mut impl FnMut(&mut DotSet)) {
        self.min_cut.replace_by_equal(visit);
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
        Self {
            min_cut: Cut::new(),
            staged: OrdMap::new(),
            awaited_translations: DotSet::new(),
            ..self.clone()
        }
    }
}

impl State {
    /// Records that the active ones of `boards` have `defect`.
    pub(super) fn mark_defective(&mut self, defect: Defect, boards: &BoardSet) {
        self.replacements.mark_boards(defect, &boards.intersection(self.active()));
    }

    /// Records that the active boards may show the content of the written-off `dots`.
    pub(super) fn mark_written_off(&mut self, dots: &DotSet) {
        if !self.active().is_empty() {
            self.replacements.written_off = self.replacements.written_off.union(dots);
        }
    }

    /// Replaces the marks of the `installed` boards by those of their `sources`.
    pub(super) fn inherit_defects(&mut self, sources: &[(BoardId, BoardSource)], installed: &BoardSet) {
        let earlier = self.replacements.clone();
        self.replacements.unmark_boards(installed, self.replica_set.active());
        for defect in Defect::ALL {
            let marked =
                sources.iter().filter(|(board, source)| earlier.get_defect(*board, *source) == Some(defect));
            self.replacements.mark_boards(defect, &marked.map(|(board, _)| *board).collect());
        }
    }

    /// Those of `boards` that the log alone gives at `cut`.
    pub fn find_rebuildable_boards(&self, boards: &BoardSet, cut: &DotSet) -> BoardSet {
        // `replica::tasks::births` rebuilds these, after it has translated the log.
        let boards = boards.difference(self.replacements.get_boards(Defect::ProvisionalIds));
        let boards = boards.difference(&self.select_unconfirmed_translations(&boards));
        let omitted = cut.difference(self.whole());
        if omitted.is_empty() {
            return boards;
        }
        boards.difference(&self.log.coverage().find_uncovered_boards(&boards, &omitted))
    }

    /// Whether all active boards must be replaced, by snapshots unless the log has their history.
    pub fn needs_rebase(&self) -> bool {
        (self.replacements.shows_written_off() && !self.role.is_archive())
            || !self.replacements.min_cut.is_subset(self.visible())
    }

    /// Whether this is a gateway whose boards wait for snapshots.
    pub fn is_stale_gateway(&self) -> bool {
        self.role.is_gateway() && !self.active().is_empty() && self.needs_rebase()
    }

    /// Whether the active ones of `boards` are known to show exactly the slices of the visible cut.
    pub fn has_exact_boards(&self, boards: &BoardSet) -> bool {
        !self.replacements.shows_written_off()
            && self.visibility.detached_dots().is_empty()
            && (self.role.is_archive() || !self.persistence.predates_format_5())
            && self.collect_defective_boards().intersection(boards).is_empty()
    }

    /// The disjoint sets of active boards that must each be replaced in one step.
    pub fn list_replacement_groups(&self) -> Vec<BoardSet> {
        let withheld = self.replacements.select_withheld_boards(self.active());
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
        self.list_replacement_groups().is_empty() && self.visibility.detached_dots().is_empty()
    }

    /// The active boards that have any [`Defect`].
    pub fn collect_defective_boards(&self) -> BoardSet {
        BoardSet::union_all(self.replacements.boards.iter().cloned()).intersection(self.active())
    }

    pub(super) fn drop_snapshots(&mut self, staged: &BoardSet, retained: &BoardSet) {
        self.snapshots.drop_boards(staged, retained);
        staged.iter().for_each(|board| self.replacements.unmark_staged(board));
        retained.iter().for_each(|board| self.replacements.mark_retained(board, None));
    }
}
