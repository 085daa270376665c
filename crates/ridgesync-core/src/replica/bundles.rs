//! Applies the snapshots of a bundle. No request has preceded them, so they may fit neither the boards nor the log. Those that do not
//! are discarded, and leave the device as it was.

use std::collections::BTreeMap;

use super::staging::Staging;
use super::tasks::gateway::leave_gateway_boards;
use super::tasks::replacement::{plan_rebase, replace_boards};
use super::tasks::snapshots::stage_snapshots;
use crate::state::{
    FreshnessEvent, KnownCut, LogEvent, Piece, RemoteEvent, ReplacementEvent, SnapshotCut, SnapshotEvent,
    StagingOptions,
};
use crate::store::{Store, StoreError};
use crate::types::board_set::Scope;
use crate::{BoardId, BoardSet, DeviceId, DotSet};

/// Complete snapshots at one cut.
struct Snapshots {
    snapshot_cut: SnapshotCut,
    pieces: Vec<(BoardId, Piece)>,
    options: StagingOptions,
}

pub fn apply_bundle_snapshots(
    staging: &mut Staging<impl Store>,
    snapshot_cut: SnapshotCut,
    pieces: Vec<(BoardId, Piece)>,
    options: StagingOptions,
    is_reply: bool,
) -> Result<(), StoreError> {
    let snapshots = Snapshots { snapshot_cut, pieces, options };
    // An upgrade writes to the store, which no undo point covers.
    staging.record_upgrade()?;
    rebase_active_boards(staging, &snapshots, is_reply)?;
    stage_joining_boards(staging, &snapshots)?;
    let state = &staging.state;
    let carried = state
        .relay()
        .neighborhood()
        .collect_requested_boards()
        .difference(&state.active().union(state.joining()));
    Snapshots { options: StagingOptions { replaces_newer: false, ..options }, ..snapshots }
        .stage_boards(staging, &carried)
}

/// A device without boards of its own is a gateway for as long as it meets an archive, and a bundle counts as such a meeting.
pub fn record_archive_bundle(
    staging: &mut Staging<impl Store>,
    archive: DeviceId,
    wall_s: u64,
) -> Result<(), StoreError> {
    let state = &staging.state;
    let is_gateway = state.role().is_gateway()
        || (state.role().is_tablet() && state.active().is_empty() && state.joining().is_empty());
    if !is_gateway || state.freshness().meetings().get(&archive).is_some_and(|(met_s, _)| *met_s > wall_s) {
        return Ok(());
    }
    // One that is stale joins no requested board, and has none that a rebase could replace.
    let cut = (state.active().is_empty() && state.needs_rebase()).then(|| state.archived().clone());
    staging.record(FreshnessEvent::BundleImported { archive, wall_s })?;
    cut.map_or(Ok(()), |cut| staging.record(RemoteEvent::CutLearned(KnownCut { cut, summary: None })))
}

/// Takes all active boards to the union of the visible cut and that of `snapshots`, if they and the log allow it.
fn rebase_active_boards(
    staging: &mut Staging<impl Store>,
    snapshots: &Snapshots,
    is_reply: bool,
) -> Result<(), StoreError> {
    let (state, active) = (&staging.state, staging.state.active().clone());
    let archived = snapshots.snapshot_cut.cut.meet(state.archived());
    // A walk reaches the unarchived entries, which the bundle has whole.
    if active.is_empty() || (archived.is_subset(state.visible()) && !state.needs_rebase()) {
        return Ok(());
    }
    let absent = active.difference(&snapshots.pieces.iter().map(|(board, _)| *board).collect());
    cover_exclusive_boards(staging, &absent, &archived)?;
    let (undo_point, staged) =
        (staging.create_undo_point(), active.intersection(staging.state.snapshots().get_staged_boards()));
    staging.record(ReplacementEvent::FoundStale(archived))?;
    staging.record(SnapshotEvent::Dropped { staged, retained: BoardSet::default() })?;
    snapshots.stage_boards(staging, &active)?;
    // Visitors add boards to a gateway while its file travels. As at a meeting with an archive, it joins those again on their own.
    let needs = staging.state.snapshot_needs();
    let blocking = needs.find_boards_to_replace(&needs.find_rebase_cut()).intersection(&absent);
    if is_reply && !blocking.is_empty() && !snapshots.options.is_from_holder {
        leave_gateway_boards(staging, blocking)?;
    }
    if plan_rebase(&staging.state).is_none() {
        staging.undo_events(undo_point);
        return Ok(());
    }
    // Another delivery could otherwise move the visible cut first.
    while plan_rebase(&staging.state).is_some() && replace_boards(staging)? {}
    Ok(())
}

/// On those of `boards` that only their creator has written on, covers the entries of all other devices among `dots`.
fn cover_exclusive_boards(
    staging: &mut Staging<impl Store>,
    boards: &BoardSet,
    dots: &DotSet,
) -> Result<(), StoreError> {
    let (state, mut by_creator) = (&staging.state, BTreeMap::<DeviceId, Vec<BoardId>>::new());
    let known = state.remote().foreign_writes();
    let dots = dots.intersection(&known.dots).difference(state.whole());
    let uncovered = state.log().coverage().find_uncovered_boards(&boards.difference(&known.boards), &dots);
    uncovered.iter().for_each(|board| by_creator.entry(board.creator()).or_default().push(board));
    for (creator, boards) in by_creator {
        let foreign = dots.filter_devices(|device| device != creator);
        if !foreign.is_empty() {
            staging.record(LogEvent::Covered(Scope::Only(boards.into_iter().collect()), foreign))?;
        }
    }
    Ok(())
}

/// Stages the snapshots that complete a join. Any other would only displace one that a meeting has brought.
fn stage_joining_boards(staging: &mut Staging<impl Store>, snapshots: &Snapshots) -> Result<(), StoreError> {
    let (undo_point, joining) = (staging.create_undo_point(), staging.state.joining().clone());
    snapshots.stage_boards(staging, &joining)?;
    let (state, cut) = (&staging.state, &snapshots.snapshot_cut.cut);
    let archived = cut.meet(state.archived());
    let is_reachable = state.active().is_empty() || archived.is_subset(state.visible());
    let reached = if is_reachable { state.visible().join(cut) } else { state.visible().clone() };
    let usable = match state.has_shown_nothing() {
        // Such a device lowers its cut to that of the snapshots.
        true => joining,
        false => joining.difference(&state.snapshot_needs().find_unreplayable(&joining, &reached)),
    };
    staging.undo_events(undo_point);
    snapshots.stage_boards(staging, &usable)?;
    // No rebase has passed the archived entries, from which a walk reaches the other heads.
    let state = &staging.state;
    let has_later_heads = |(board, piece): &(BoardId, Piece)| {
        usable.contains(*board) && !piece.heads.is_subset(state.visible())
    };
    if state.active().is_empty()
        && !archived.is_subset(state.visible())
        && snapshots.pieces.iter().any(has_later_heads)
    {
        staging.record(RemoteEvent::CutLearned(KnownCut { cut: archived, summary: None }))?;
    }
    Ok(())
}

impl Snapshots {
    fn stage_boards(&self, staging: &mut Staging<impl Store>, boards: &BoardSet) -> Result<(), StoreError> {
        let pieces = self.pieces.iter().filter(|(board, _)| boards.contains(*board)).cloned().collect();
        stage_snapshots(staging, self.snapshot_cut.clone(), pieces, self.options)
    }
}
