//! Which snapshots have provisional ids, and which can replace the boards that have those.
//!
//! An untranslated entry that is replayed on a snapshot makes the board provisional again. Only a later snapshot helps then.

use super::{BoardSource, Defect, State};
use crate::state::Piece;
use crate::{BoardId, BoardSet, Dot, DotRange, DotSet};

impl State {
    pub fn has_provisional_boards(&self) -> bool {
        !self.replacements.get_boards(Defect::ProvisionalIds).is_empty()
    }

    /// Whether this tablet must take its translated tasks from snapshots. After a write-off, translations can differ, and
    /// redirections join only those that the logs of archives have.
    pub fn needs_archive_translation(&self) -> bool {
        !(self.role.is_archive()
            || self.archived().is_empty()
            || self.notices.applied_write_offs().is_empty())
    }

    /// Those of `boards` that the log must not rebuild, because of [`State::needs_archive_translation`].
    pub(super) fn select_unconfirmed_translations(&self, boards: &BoardSet) -> BoardSet {
        let has_translation = |board: &BoardId| {
            self.boards()
                .get(board)
                .is_some_and(|state| state.slots().any(|slot| slot.key().birth.is_translated()))
        };
        boards.iter().take_while(|_| self.needs_archive_translation()).filter(has_translation).collect()
    }

    /// The boards of an earlier release's store that translation may change.
    pub fn find_untranslated_boards(&self) -> BoardSet {
        let boards = self.boards().iter().filter(|(board, slots)| slots.may_need_translation(**board));
        boards.map(|(board, _)| *board).collect()
    }

    /// Marks the boards and the snapshots of an earlier release's store that translation may change.
    pub(in crate::state) fn mark_untranslated_copies(&mut self) {
        self.mark_defective(Defect::ProvisionalIds, &self.find_untranslated_boards());
        for (&board, pieces) in self.snapshots.staged() {
            if may_need_translation(board, pieces) {
                self.replacements.mark_staged(board, Defect::ProvisionalIds);
            }
        }
        for (&board, piece) in self.snapshots.retained() {
            if piece.slots.may_need_translation(board) {
                self.replacements.mark_retained(board, Some(Defect::ProvisionalIds));
            }
        }
    }

    /// The defect of `pieces`, which are those of `board` from `source`. A store that a full disk has kept from its upgrade
    /// lacks the marks that the upgrade sets.
    pub fn find_served_defect(
        &self,
        board: BoardId,
        source: BoardSource,
        pieces: &[Piece],
    ) -> Option<Defect> {
        let is_unverified = self.persistence.predates_format_5() && !self.role.is_archive();
        let is_provisional = self.persistence.predates_format_6() && may_need_translation(board, pieces);
        (self.replacements.get_defect(board, source))
            .max(is_unverified.then_some(Defect::Unverified))
            .max(is_provisional.then_some(Defect::ProvisionalIds))
    }

    /// Makes the provisional boards wait for snapshots that have the untranslated entries `dots`.
    pub fn set_awaited_translations(&mut self, dots: DotSet) {
        self.replacements.awaited_translations = dots;
    }

    /// The untranslated entries that the next snapshots of the provisional boards must have.
    pub fn get_awaited_translations(&self) -> &DotSet {
        &self.replacements.awaited_translations
    }

    /// The provisional boards whose complete staged snapshot lacks an awaited translation.
    pub fn find_premature_replacements(&self) -> BoardSet {
        let groups = self.snapshots.group_by_cut(self.replacements.get_boards(Defect::ProvisionalIds));
        let premature = groups.filter(|(cut, _)| !self.get_awaited_translations().is_subset(cut));
        BoardSet::union_all(premature.map(|(_, boards)| boards))
    }

    /// The `held_boards` among `boards` and the `held_cut` of a request for their replacements. That cut lacks one awaited
    /// translation. So a peer omits a snapshot without that entry, and a relay that carries one fetches a later one.
    pub fn describe_held_replacements(&self, boards: &BoardSet) -> (BoardSet, DotSet) {
        let (awaited, provisional) =
            (self.get_awaited_translations(), self.replacements.get_boards(Defect::ProvisionalIds));
        let missing = self.snapshots.list_staged_cuts(provisional).map(|cut| awaited.difference(cut));
        // The entries that no archive has yet are the last to reach a snapshot.
        let unarchived = awaited.difference(self.archived());
        let mut candidates = [unarchived].into_iter().chain(missing).chain([awaited.clone()]);
        let Some(dot) = candidates.find_map(|dots| dots.last_dots().next()) else {
            return Default::default();
        };
        let later = DotRange { writer: dot.writer, first: dot.sequence, last: Dot::MAX_SEQUENCE };
        // A staged snapshot can have entries that are not yet known to be archived.
        let cuts = self.snapshots.list_staged_cuts(provisional);
        let held_cut = cuts.fold(self.archived().to_dots(), |union, cut| union.union(cut));
        (boards.intersection(provisional), held_cut.difference(&DotSet::from_iter([later])))
    }
}

fn may_need_translation(board: BoardId, pieces: &[Piece]) -> bool {
    pieces.iter().any(|piece| piece.slots.may_need_translation(board))
}
