//! Stages snapshots, and drops those that nobody needs.

use super::gateway::measure_cached_boards;
use crate::replica::log::spend_allowance;
use crate::replica::staging::Staging;
use crate::state::{Piece, ReplacementEvent, SnapshotCut, SnapshotEvent, StagingOptions};
use crate::store::{Store, StoreError};
use crate::{BoardId, BoardSet, Cut, DotSet};

/// Drops staged snapshots that nobody is known to need or that exceed the budget, and retained ones that an archive covers.
pub fn drop_unneeded_snapshots(staging: &mut Staging<impl Store>, wall_s: u64) -> Result<(), StoreError> {
    let (state, snapshots) = (&staging.state, staging.state.snapshots());
    if snapshots.cuts().is_empty() {
        return Ok(());
    }
    let carried = state
        .relay()
        .neighborhood()
        .collect_requested_boards()
        .union(&state.snapshot_needs().collect_fallback_boards(state.device()));
    let carried = carried.difference(state.active()).difference(&state.budget().select_excess_boards());
    let staged = snapshots
        .get_staged_boards()
        .difference(&carried)
        .difference(&state.snapshot_needs().list_needed_snapshots());
    let staged = staged.difference(&state.snapshot_needs().list_replacements());
    // The heads of an empty board are in every cut, though no archive may know of the board.
    let is_archived = |heads: &DotSet| !heads.is_empty() && heads.is_subset(state.archived());
    // An archive creates an empty board from its name, which has had a retention period to spread.
    let is_aged = |cut: &Cut| {
        Some(state.find_aged_cut(wall_s)).is_some_and(|aged| !aged.is_empty() && cut.is_subset(&aged))
    };
    let retained: BoardSet = snapshots
        .retained()
        .iter()
        .filter(|(_, piece)| {
            is_archived(&piece.heads) || (piece.heads.is_empty() && is_aged(snapshots.get_cut(piece)))
        })
        .map(|(board, _)| *board)
        .collect();
    let retained = retained.difference(state.joining());
    if staged.is_empty() && retained.is_empty() {
        Ok(())
    } else {
        staging.invalidations.mark_cached_boards();
        staging.record(SnapshotEvent::Dropped { staged, retained })?;
        measure_cached_boards(staging);
        Ok(())
    }
}

pub fn stage_snapshots(
    staging: &mut Staging<impl Store>,
    snapshot_cut: SnapshotCut,
    mut pieces: Vec<(BoardId, Piece)>,
    options: StagingOptions,
) -> Result<(), StoreError> {
    let state = &staging.state;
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
    let rejected = pieces.iter().filter(|(board, piece)| !state.accepts_piece(&snapshot_cut, *board, piece));
    boards = boards.difference(&rejected.map(|(board, _)| *board).collect());
    if boards.is_empty() || !state.accepts_snapshot_cut(&snapshot_cut) {
        return Ok(());
    }
    pieces.retain(|(board, _)| boards.contains(*board));
    let carried = boards.difference(state.active()).difference(state.joining());
    let carried_pieces = pieces.iter().filter(|(board, _)| carried.contains(*board));
    spend_allowance(staging, carried_pieces.map(|(_, piece)| piece.slots.count_bytes()).sum())?;
    staging.state.record_snapshot_sender(&boards, options.is_from_holder);
    record_pieces(staging, snapshot_cut, pieces)?;
    options.defect.map_or(Ok(()), |defect| staging.record(ReplacementEvent::DefectStaged(defect, boards)))
}

fn record_pieces(
    staging: &mut Staging<impl Store>,
    snapshot_cut: SnapshotCut,
    pieces: Vec<(BoardId, Piece)>,
) -> Result<(), StoreError> {
    // The snapshot cut of a leave has no event, and a replay can give it a later stamp, and so another id.
    let is_staged =
        |id| staging.state.snapshots().staged().values().flatten().any(|piece| piece.cut_id == id);
    if pieces.first().is_some_and(|(_, piece)| !is_staged(piece.cut_id)) {
        staging.record(SnapshotEvent::CutLearned(snapshot_cut))?;
    }
    pieces.into_iter().try_for_each(|(board, piece)| staging.record(SnapshotEvent::PieceStaged(board, piece)))
}
