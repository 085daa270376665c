//! Which void copies the active boards exclude, and which boards and snapshots must be replaced because of that.
//!
//! All active boards exclude the same copies. A copy that is void when it enters the visible cut is never applied. Any other
//! change of the void copies takes effect when the boards that it affects have been replaced.

use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};

use super::{Defect, Replacements};
use crate::duplicates::{CopyIndex, Exclusion};
use crate::state::{Piece, SnapshotCut, State};
use crate::{BoardId, BoardSet, Dot, DotSet};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct VoidCopies {
    /// The members of the visible cut that the active boards are computed without, and the ids of the redirections that they
    /// apply.
    pub excluded: DotSet,
    /// The void copies of the visible cut, as of the last [`State::update_void_copies`].
    pub void_dots: DotSet,
    /// Derived from the notices, and shared by the clones of the state.
    #[serde(skip)]
    pub index: Arc<OnceLock<CopyIndex>>,
}

impl Replacements {
    pub fn excluded_dots(&self) -> &DotSet {
        &self.void_copies.excluded
    }
}

impl State {
    pub fn get_copy_index(&self) -> &CopyIndex {
        self.replacements.void_copies.index.get_or_init(|| {
            let (write_offs, reissued_dots) =
                (self.notices.collect_write_offs(), self.notices.compute_reissued_dots());
            let notices = self.notices.all().keys().filter(|notice| notice.is_effective(&write_offs));
            let reissues = write_offs.iter().map(|dot| (dot, reissued_dots.get_dot(dot))).collect();
            CopyIndex::new(Vec::from_iter(notices).into_iter(), reissues)
        })
    }

    /// What the active boards exclude once they have been replaced.
    pub fn get_void_dots(&self) -> &DotSet {
        &self.replacements.void_copies.void_dots
    }

    pub fn get_exclusion(&self) -> Exclusion<'_> {
        self.create_exclusion(&self.replacements.void_copies.excluded)
    }

    /// Like [`State::get_exclusion`], with the void copies `dots`.
    pub fn create_exclusion<'a>(&'a self, dots: &'a DotSet) -> Exclusion<'a> {
        let write_offs = [self.notices.applied_write_offs(), self.replacements.get_written_off()];
        Exclusion::new(self.get_copy_index(), dots, write_offs)
    }

    /// The copy that counts in place of `dot`, which is `dot` unless the active boards exclude that.
    pub fn find_counted_copy(&self, dot: Dot) -> Dot {
        let is_counted = |dot: &Dot| {
            self.visible().contains(*dot) && !self.replacements.void_copies.excluded.contains(*dot)
        };
        let lower = self
            .replacements
            .void_copies
            .excluded
            .contains(dot)
            .then(|| self.get_copy_index().list_lower_copies(dot));
        lower.and_then(|mut dots| dots.find(is_counted)).unwrap_or(dot)
    }

    /// The copies that the active boards exclude once `added` has entered the visible cut by a step.
    pub(in crate::state) fn find_excluded_after(&self, added: &DotSet) -> DotSet {
        let (index, void_dots) = (self.get_copy_index(), self.find_void_dots_with(added));
        let entering = index.select_entries(&void_dots, &added.difference(self.visibility.detached_dots()));
        index.remove_early_redirections(self.replacements.void_copies.excluded.union(&entering))
    }

    /// Sets the result of [`State::find_excluded_after`], before that step is applied.
    pub(in crate::state) fn extend_excluded(&mut self, excluded: DotSet) {
        let added = excluded.difference(&self.replacements.void_copies.excluded);
        self.replacements.void_copies.excluded = excluded;
        // A device that replays the log also filters an earlier move that carried a version with an equal stamp and no dot. It
        // then needs a repair, so the devices that write those must filter that move too.
        if !added.is_empty() && self.keeps_whole_log() && self.visible().is_subset(self.whole()) {
            let boards = self.boards().iter().filter(|(board, slots)| {
                self.get_copy_index().has_version_without_dot(&added, (**board, slots))
            });
            self.mark_defective(Defect::Unverified, &boards.map(|(board, _)| *board).collect());
        }
    }

    /// Records that the active boards no longer show the void copies `dots`.
    pub(in crate::state) fn add_excluded(&mut self, dots: &DotSet) {
        self.replacements.void_copies.excluded.insert_all(dots);
    }

    /// Excludes exactly the void copies. Each affected board must be replaced in the same step.
    pub(in crate::state) fn exclude_void_copies(&mut self) {
        self.replacements.void_copies.excluded = self.find_void_dots(self.visible());
    }

    /// Accounts for a change of the notices or the write-offs.
    pub(in crate::state) fn reindex_copies(&mut self) {
        self.replacements.void_copies.index = Arc::default();
        self.update_void_copies();
        self.drop_rejected_snapshots();
    }

    /// Marks the active boards that a change of the void copies affects. If there are none, the change takes effect.
    pub(in crate::state) fn update_void_copies(&mut self) {
        if self.get_copy_index().is_empty() {
            return;
        }
        let void_dots = self.find_void_dots(self.visible());
        let changed = void_dots.symmetric_difference(&self.replacements.void_copies.excluded);
        let affected = self.select_affected_boards(&changed);
        if affected.is_empty() {
            self.replacements.void_copies.excluded = void_dots.clone();
        }
        self.replacements.boards[Defect::VoidEntry as usize] = affected;
        if std::mem::replace(&mut self.replacements.void_copies.void_dots, void_dots)
            != self.replacements.void_copies.void_dots
        {
            self.drop_rejected_snapshots();
        }
    }

    /// The active boards that cannot be taken to `cut` as they are, since other copies are void there.
    pub fn find_boards_with_void_copies(&self, cut: &DotSet) -> BoardSet {
        let void_dots = self
            .get_copy_index()
            .select_in_cut(&self.find_void_dots(cut), &self.visible().union(self.visibility.detached_dots()));
        self.select_affected_boards(&void_dots.symmetric_difference(&self.replacements.void_copies.excluded))
    }

    /// Whether `piece` of `board` can fit any cut that this device may reach.
    pub fn accepts_piece(&self, snapshot_cut: &SnapshotCut, board: BoardId, piece: &Piece) -> bool {
        self.has_exclusion(
            snapshot_cut,
            (board, piece),
            &self.find_void_dots_with(&snapshot_cut.cut),
            &snapshot_cut.cut,
        )
    }

    /// Whether [`State::accepts_piece`] holds for every piece with `snapshot_cut`.
    pub(in crate::state) fn accepts_every_piece(&self, snapshot_cut: &SnapshotCut) -> bool {
        let void_dots = self.find_void_dots_with(&snapshot_cut.cut);
        self.find_differing_exclusions(snapshot_cut, &void_dots, &snapshot_cut.cut).is_empty()
    }

    /// Whether the staged or retained `piece` of `board` can be shown at `cut`.
    pub(in crate::state) fn fits_void_copies(&self, board: BoardId, piece: &Piece, cut: &DotSet) -> bool {
        self.get_copy_index().is_empty() || {
            let snapshot_cut = &self.snapshots.cuts()[&piece.cut_id];
            let has_exclusion = |dots: &DotSet| self.has_exclusion(snapshot_cut, (board, piece), dots, cut);
            has_exclusion(&self.find_void_dots(cut))
                && (self.active().contains(board) || has_exclusion(&self.replacements.void_copies.excluded))
        }
    }

    /// The copies that must be visible before `piece` of `board` fits, since it excludes others in their favor.
    pub(in crate::state) fn list_required_copies(&self, board: BoardId, piece: &Piece) -> Vec<Dot> {
        let (index, snapshot_cut) = (self.get_copy_index(), &self.snapshots.cuts()[&piece.cut_id]);
        let awaited = self.select_excluded(snapshot_cut).difference(&self.replacements.void_copies.void_dots);
        let relevant =
            awaited.iter().filter(|&dot| index.affects_board(&DotSet::from_iter([dot]), board, &piece.slots));
        relevant
            .filter_map(|dot| index.list_lower_copies(dot).find(|lower| snapshot_cut.cut.contains(*lower)))
            .collect()
    }

    /// Whether `piece` of `board` would be the same if, of the members of `cut`, it excluded exactly `dots`.
    fn has_exclusion(
        &self,
        snapshot_cut: &SnapshotCut,
        (board, piece): (BoardId, &Piece),
        dots: &DotSet,
        cut: &DotSet,
    ) -> bool {
        let differing = self.find_differing_exclusions(snapshot_cut, dots, cut);
        !self.get_copy_index().affects_board(&differing, board, &piece.slots)
    }

    /// The copies within `snapshot_cut` and `cut` that either its snapshots exclude or `dots` has, but not both.
    fn find_differing_exclusions(&self, snapshot_cut: &SnapshotCut, dots: &DotSet, cut: &DotSet) -> DotSet {
        let differing = self.select_excluded(snapshot_cut).symmetric_difference(dots);
        let index = self.get_copy_index();
        index.select_in_cut(&index.select_in_cut(&differing, &snapshot_cut.cut), cut)
    }

    /// The void copies that the snapshots with `snapshot_cut` exclude.
    pub(in crate::state) fn select_excluded(&self, snapshot_cut: &SnapshotCut) -> DotSet {
        snapshot_cut.write_offs.difference(self.notices.applied_write_offs())
    }

    fn find_void_dots(&self, cut: &DotSet) -> DotSet {
        self.get_copy_index().find_void_dots(|dot| cut.contains(dot))
    }

    /// The void copies of the union of the visible cut and `dots`.
    fn find_void_dots_with(&self, dots: &DotSet) -> DotSet {
        self.get_copy_index().find_void_dots(|dot| self.visible().contains(dot) || dots.contains(dot))
    }

    fn select_affected_boards(&self, dots: &DotSet) -> BoardSet {
        let boards = self.boards().iter().take_while(|_| !dots.is_empty());
        let affected =
            boards.filter(|(board, slots)| self.get_copy_index().affects_board(dots, **board, slots));
        affected.map(|(board, _)| *board).collect()
    }
}
