//! Stages snapshots, and joins boards where an ordinary join does not: at a lower cut, or from the log alone.

use std::collections::BTreeSet;

use super::Replica;
use crate::delivery::Download;
use crate::state::{
    BoardSource, KnownCut, Piece, RemoteEvent, ReplacementEvent, SnapshotCut, SnapshotEvent, StagingOptions,
    VisibilityEvent,
};
use crate::store::{Store, StoreError};
use crate::{BoardId, BoardSet, DotSet, Time};

impl<S: Store> Replica<S> {
    pub(super) fn stage_snapshots(
        &mut self,
        snapshot_cut: SnapshotCut,
        mut pieces: Vec<(BoardId, Piece)>,
        options: StagingOptions,
    ) -> Result<(), StoreError> {
        let state = &self.state;
        let mut boards: BoardSet = pieces.iter().map(|(board, _)| *board).collect();
        let is_rebasing = state.needs_rebase();
        let replaced = boards.intersection(&state.snapshot_needs().collect_defective_copies());
        if !is_rebasing {
            boards = boards.difference(state.active());
        }
        if !options.replaces_newer {
            let mut newer = state.snapshot_needs().find_newer_snapshots(&boards, &snapshot_cut.cut);
            if state.is_partitioned() && !newer.is_empty() {
                newer = newer.difference(&state.snapshot_needs().find_snapshots_ahead(&snapshot_cut.cut));
            }
            boards = boards.difference(&newer);
        }
        if !state.has_shown_nothing() {
            boards = boards
                .difference(&state.snapshot_needs().find_uncontinuable_snapshots(&boards, &snapshot_cut.cut));
        }
        if !is_rebasing && options.defect.is_none() {
            boards = boards.union(&replaced);
        }
        if options.defect.is_some() {
            boards = boards.difference(&state.snapshot_needs().find_partial_replacements(&boards));
        }
        let rejected =
            pieces.iter().filter(|(board, piece)| !state.accepts_piece(&snapshot_cut, *board, piece));
        boards = boards.difference(&rejected.map(|(board, _)| *board).collect());
        if boards.is_empty() || !state.accepts_snapshot_cut(&snapshot_cut) {
            return Ok(());
        }
        pieces.retain(|(board, _)| boards.contains(*board));
        self.state.record_snapshot_sender(&boards, options.is_from_holder);
        self.record_pieces(snapshot_cut, pieces)?;
        options.defect.map_or(Ok(()), |defect| self.record(ReplacementEvent::DefectStaged(defect, boards)))
    }

    /// Lets a device that has shown nothing give up the archived entries that it has taken into its cut, if the log cannot
    /// bring any snapshot of its joining boards that far. Returns whether it has.
    pub(super) fn join_at_lower_cut(&mut self) -> Result<bool, StoreError> {
        let state = &self.state;
        if !state.has_shown_nothing()
            || !state.snapshot_needs().find_replayable(state.joining(), state.visible()).is_empty()
        {
            return Ok(false);
        }
        let cuts = state.snapshots().list_staged_cuts(state.joining()).map(|cut| cut.meet(state.visible()));
        let choice = cuts
            .filter(|cut| state.visible().difference(cut).is_subset(state.archived()))
            .map(|cut| (state.snapshot_needs().choose_snapshots(state.joining(), &cut), cut))
            .find(|(boards, _)| !boards.is_empty());
        let Some((boards, cut)) = choice else { return Ok(false) };
        self.record(VisibilityEvent::CutLowered(cut))?;
        self.record(VisibilityEvent::Installed { boards, added: DotSet::new() }).map(|()| true)
    }

    /// Learns the archived cut of the oldest snapshot of a joining board whose heads are not visible, if the active boards can
    /// show that cut. A relay that is behind the snapshot's holder sends no step that far. Returns whether it has.
    pub(super) fn learn_snapshot_cut(&mut self) -> Result<bool, StoreError> {
        let state = &self.state;
        let heads = state
            .snapshot_needs()
            .find_required_dots()
            .intersection(state.archived())
            .difference(state.visible());
        if heads.is_empty() {
            return Ok(false);
        }
        let covered = if state.active().is_empty() {
            state.archived().to_dots()
        } else {
            state.find_covered(state.active())
        };
        let joinable = state.find_joinable_dots(state.visible(), &covered);
        let cuts = state.snapshots().list_staged_cuts(state.joining()).map(|cut| cut.meet(state.archived()));
        let oldest = cuts
            .filter(|cut| !cut.intersection(&heads).is_empty() && cut.is_subset(&joinable))
            .min_by_key(|cut| cut.count_dots());
        match oldest.filter(|cut| !state.remote().cuts().iter().any(|known| known.cut == *cut)) {
            Some(cut) => self.record(RemoteEvent::CutLearned(KnownCut { cut, summary: None })).map(|()| true),
            None => Ok(false),
        }
    }

    /// Without an archive, shows from the log each joining board that this device has created. After a restore no device
    /// may have a snapshot of it. Returns whether there were any.
    pub(super) fn join_created_boards(&mut self) -> Result<bool, StoreError> {
        let named = self.find_boards_to_join_from_log().intersection(self.state.directory().boards());
        let named = named.difference(self.state.snapshots().get_staged_boards());
        self.join_from_log(&named.iter().filter(|board| board.creator() == self.state.device()).collect())
    }

    /// The same after a meeting that has brought no usable snapshot, for each board on which the log can show an entry or whose creator
    /// is revoked. All its holders may have been destroyed.
    pub(super) fn join_unserved_boards(&mut self, now: Time) -> Result<bool, StoreError> {
        let (state, mut candidates) = (&self.state, self.find_boards_to_join_from_log());
        // Another session can still be bringing the rest of a staged snapshot, or its heads.
        if self.downloads.is_open(Download::Other, now) {
            candidates = candidates.difference(state.snapshots().get_staged_boards());
        }
        if candidates.is_empty() {
            return Ok(false);
        }
        let is_revoked = |board: &BoardId| state.notices().is_revoked(board.creator());
        let mut boards: BTreeSet<BoardId> =
            candidates.intersection(state.directory().boards()).iter().filter(is_revoked).collect();
        self.store.scan_dots(&state.log().walked_cut().union(state.visible()), &mut |entry| {
            boards.extend(entry.slices().map(|(board, _)| board).filter(|board| candidates.contains(*board)));
        })?;
        self.join_from_log(&boards.into_iter().collect())
    }

    /// The joining boards without a snapshot that can be shown or that this device has retained, if no archive is known, so that the log has every visible entry.
    fn find_boards_to_join_from_log(&self) -> BoardSet {
        let (state, snapshots) = (&self.state, self.state.snapshots());
        if !state.archived().is_empty()
            || state.replacements().shows_written_off()
            || !state.visible().is_subset(state.whole())
        {
            return BoardSet::default();
        }
        let retained = snapshots.retained().keys().copied().collect();
        state.snapshot_needs().find_unreplayable(&state.joining().difference(&retained), state.visible())
    }

    fn join_from_log(&mut self, boards: &BoardSet) -> Result<bool, StoreError> {
        let boards = Vec::from_iter(boards.iter().map(|board| (board, BoardSource::Log)));
        if boards.is_empty() {
            return Ok(false);
        }
        self.record(VisibilityEvent::Installed { boards, added: DotSet::new() }).map(|()| true)
    }

    fn record_pieces(
        &mut self,
        snapshot_cut: SnapshotCut,
        pieces: Vec<(BoardId, Piece)>,
    ) -> Result<(), StoreError> {
        // The snapshot cut of a leave has no event, and a replay can give it a later stamp, and so another id.
        let is_staged =
            |id| self.state.snapshots().staged().values().flatten().any(|piece| piece.cut_id == id);
        if pieces.first().is_some_and(|(_, piece)| !is_staged(piece.cut_id)) {
            self.record(SnapshotEvent::CutLearned(snapshot_cut))?;
        }
        pieces
            .into_iter()
            .try_for_each(|(board, piece)| self.record(SnapshotEvent::PieceStaged(board, piece)))
    }
}
