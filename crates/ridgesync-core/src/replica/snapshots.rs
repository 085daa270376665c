//! Stages snapshots, and shows them where an ordinary join does not: in place of stale or unverified boards, at a lower
//! cut, or from the log alone.

use std::collections::BTreeSet;

use super::Replica;
use crate::delivery::Download;
use crate::state::{Event, KnownCut, Origin, Piece, StagingOptions};
use crate::store::{Store, StoreError};
use crate::{BoardId, BoardSet, DotSet, Notice, Time};

impl<S: Store> Replica<S> {
    pub(super) fn stage_snapshots(
        &mut self,
        origin: Origin,
        mut pieces: Vec<(BoardId, Piece)>,
        options: StagingOptions,
    ) -> Result<(), StoreError> {
        let state = &self.state;
        let mut boards: BoardSet = pieces.iter().map(|(board, _)| *board).collect();
        let is_rebasing = state.needs_rebase();
        let replaced = boards.intersection(&state.collect_unverified_boards());
        if !is_rebasing {
            boards = boards.difference(&state.active);
        }
        if !options.replaces_newer {
            let mut newer = state.find_newer_snapshots(&boards, &origin.cut);
            if state.is_partitioned() && !newer.is_empty() {
                newer = newer.difference(&state.find_snapshots_ahead(&origin.cut));
            }
            boards = boards.difference(&newer);
        }
        if !state.has_shown_nothing() {
            boards = boards.difference(&state.find_uncontinuable_snapshots(&boards, &origin.cut));
        }
        if !is_rebasing && !options.is_unverified {
            boards = boards.union(&replaced);
        }
        if options.is_unverified {
            boards = boards.difference(&state.find_partial_replacements(&boards));
        }
        if boards.is_empty() || !state.accepts_origin(&origin) {
            return Ok(());
        }
        pieces.retain(|(board, _)| boards.contains(*board));
        let held =
            if options.is_from_holder { boards.intersection(&state.joining) } else { BoardSet::default() };
        self.state.snapshots.holder_boards = state.snapshots.holder_boards.difference(&boards).union(&held);
        self.record_pieces(origin, pieces)?;
        if options.is_unverified { self.record(Event::StagedUnverified(boards)) } else { Ok(()) }
    }

    /// Brings all active boards of a stale device to the cut of their staged snapshots, if it can. Returns whether it has.
    pub(super) fn rebase_boards(&mut self) -> Result<bool, StoreError> {
        let state = &self.state;
        if !state.has_begun_rebase() {
            return Ok(false);
        }
        let (cut, is_invalid) = (state.find_rebase_cut(), state.shows_written_off());
        let (added, replaced) = (cut.difference(&state.visible), state.find_boards_to_replace(&cut));
        if !replaced.is_subset(state.snapshots.get_complete_boards())
            || (added.is_empty() && !is_invalid)
            || !added.difference(&state.archived).is_subset(&state.whole)
        {
            return Ok(false);
        }
        let mut boards = state.choose_snapshots(&replaced, &cut);
        if boards.len() < replaced.len() {
            return Ok(false);
        }
        let unverified = state.added.unverified.select_boards(&boards);
        if !unverified.is_empty() && !is_invalid {
            let mut trial = state.clone();
            trial.apply_event(
                Event::Installed { boards: boards.clone(), added: added.clone() },
                &self.store,
            )?;
            let truncated = trial.find_truncated_boards(state, &unverified);
            if !truncated.is_empty() {
                let event = Event::SnapshotsDropped { staged: truncated, retained: BoardSet::default() };
                return self.record(event).map(|()| true);
            }
        }
        boards.extend(self.stage_local_snapshots(&state.active.difference(&replaced), is_invalid)?);
        self.record(Event::Installed { boards, added }).map(|()| true)
    }

    /// Replaces the unverified boards whose whole history is in the log, or whose verified snapshot can be shown. Returns
    /// whether there were any.
    pub(super) fn replace_unverified_boards(&mut self) -> Result<bool, StoreError> {
        let (state, unverified) = (&self.state, &self.state.added.unverified.active);
        if unverified.is_empty() || state.shows_written_off() {
            return Ok(false);
        }
        let uncovered =
            state.coverage.find_uncovered_boards(unverified, &state.visible.difference(&state.whole));
        let staged = state.list_replacements().intersection(&uncovered);
        let mut boards = state.choose_snapshots(&staged, &state.visible);
        boards.retain(|(_, is_retained)| !is_retained);
        let mut covered = unverified.difference(&uncovered);
        if state.needs_rebase() {
            covered = covered.difference(state.snapshots.get_staged_boards());
        }
        boards.extend(self.stage_local_snapshots(&covered, true)?);
        if boards.is_empty() {
            return Ok(false);
        }
        self.record(Event::Installed { boards, added: DotSet::new() }).map(|()| true)
    }

    /// Lets a device that has shown nothing give up the archived entries that it has taken into its cut, if the log cannot
    /// bring any snapshot of its joining boards that far. Returns whether it has.
    pub(super) fn join_at_lower_cut(&mut self) -> Result<bool, StoreError> {
        let state = &self.state;
        if !state.has_shown_nothing() || !state.find_replayable(&state.joining, &state.visible).is_empty() {
            return Ok(false);
        }
        let cuts = state.snapshots.list_staged_cuts(&state.joining).map(|cut| cut.meet(&state.visible));
        let choice = cuts
            .filter(|cut| state.visible.difference(cut).is_subset(&state.archived))
            .map(|cut| (state.choose_snapshots(&state.joining, &cut), cut))
            .find(|(boards, _)| !boards.is_empty());
        let Some((boards, cut)) = choice else { return Ok(false) };
        self.record(Event::VisibleCutLowered(cut))?;
        self.record(Event::Installed { boards, added: DotSet::new() }).map(|()| true)
    }

    /// Learns the archived cut of the oldest snapshot of a joining board whose heads are not visible, if the active boards can
    /// show that cut. A relay that is behind the snapshot's holder sends no step that far. Returns whether it has.
    pub(super) fn learn_snapshot_cut(&mut self) -> Result<bool, StoreError> {
        let state = &self.state;
        let heads = state.find_required_dots().intersection(&state.archived).difference(&state.visible);
        if heads.is_empty() {
            return Ok(false);
        }
        let covered = if state.active.is_empty() {
            state.archived.to_dots()
        } else {
            state.find_covered(&state.active)
        };
        let joinable = state.find_joinable_dots(&state.visible, &covered);
        let cuts = state.snapshots.list_staged_cuts(&state.joining).map(|cut| cut.meet(&state.archived));
        let oldest = cuts
            .filter(|cut| !cut.intersection(&heads).is_empty() && cut.is_subset(&joinable))
            .min_by_key(|cut| cut.count_dots());
        match oldest.filter(|cut| !state.known_cuts.iter().any(|known| known.cut == *cut)) {
            Some(cut) => self.record(Event::CutLearned(KnownCut { cut, summary: None })).map(|()| true),
            None => Ok(false),
        }
    }

    /// Without an archive, shows from the log each joining board that this device has created. After a restore no device
    /// may have a snapshot of it. Returns whether there were any.
    pub(super) fn join_created_boards(&mut self) -> Result<bool, StoreError> {
        let named = self.find_boards_to_join_from_log().intersection(&self.state.directory);
        let named = named.difference(self.state.snapshots.get_staged_boards());
        self.join_from_log(&named.iter().filter(|board| board.creator() == self.state.device).collect())
    }

    /// The same after a meeting that has brought no usable snapshot, for each board on which the log can show an entry or whose creator
    /// is revoked. All its holders may have been destroyed.
    pub(super) fn join_unserved_boards(&mut self, now: Time) -> Result<bool, StoreError> {
        let (state, mut candidates) = (&self.state, self.find_boards_to_join_from_log());
        // Another session can still be bringing the rest of a staged snapshot, or its heads.
        if self.downloads.is_open(Download::Other, now) {
            candidates = candidates.difference(state.snapshots.get_staged_boards());
        }
        if candidates.is_empty() {
            return Ok(false);
        }
        let is_revoked =
            |board: &BoardId| state.notices.contains_key(&Notice::Revocation { device: board.creator() });
        let mut boards: BTreeSet<BoardId> =
            candidates.intersection(&state.directory).iter().filter(is_revoked).collect();
        self.store.scan_dots(&state.volatile.walked_cut.union(&state.visible), &mut |entry| {
            boards.extend(entry.slices().map(|(board, _)| board).filter(|board| candidates.contains(*board)));
        })?;
        self.join_from_log(&boards.into_iter().collect())
    }

    /// The joining boards without a snapshot that can be shown or that this device has retained, if no archive is known, so that the log has every visible entry.
    fn find_boards_to_join_from_log(&self) -> BoardSet {
        let (state, snapshots) = (&self.state, &self.state.snapshots);
        if !state.archived.is_empty() || state.shows_written_off() || !state.visible.is_subset(&state.whole) {
            return BoardSet::default();
        }
        let retained = snapshots.retained.keys().copied().collect();
        state.find_unreplayable(&state.joining.difference(&retained), &state.visible)
    }

    fn join_from_log(&mut self, boards: &BoardSet) -> Result<bool, StoreError> {
        let boards = self.stage_local_snapshots(boards, true)?;
        if boards.is_empty() {
            return Ok(false);
        }
        self.record(Event::Installed { boards, added: DotSet::new() }).map(|()| true)
    }

    /// Stages `boards` as they are shown, or with `is_empty` as they were at the empty cut. Returns them
    /// in the form of [`Event::Installed`].
    fn stage_local_snapshots(
        &mut self,
        boards: &BoardSet,
        is_empty: bool,
    ) -> Result<Vec<(BoardId, bool)>, StoreError> {
        let state = &self.state;
        let origin = if is_empty { Origin::default() } else { state.create_origin() };
        let origin_id = origin.compute_id();
        let create_piece = |board| match is_empty {
            true => (board, Piece { origin_id, ..Piece::default() }),
            false => (board, state.create_piece(board, origin_id)),
        };
        let unverified = boards.intersection(&state.added.unverified.active);
        self.record_pieces(origin, boards.iter().map(create_piece).collect())?;
        if !is_empty && !unverified.is_empty() {
            self.record(Event::StagedUnverified(unverified))?;
        }
        Ok(boards.iter().map(|board| (board, false)).collect())
    }

    fn record_pieces(&mut self, origin: Origin, pieces: Vec<(BoardId, Piece)>) -> Result<(), StoreError> {
        // The origin of a leave has no event, and a replay can give it a later stamp, and so another id.
        let is_staged =
            |id| self.state.snapshots.staged.values().flatten().any(|piece| piece.origin_id == id);
        if pieces.first().is_some_and(|(_, piece)| !is_staged(piece.origin_id)) {
            self.record(Event::OriginLearned(origin))?;
        }
        pieces.into_iter().try_for_each(|(board, piece)| self.record(Event::PieceStaged(board, piece)))
    }
}
