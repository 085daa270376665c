//! Activates joining boards: from snapshots at the visible cut or at a lower one, or from the log alone.

use std::collections::BTreeSet;

use super::visible_cut::CutExtension;
use crate::causality::Walker;
use crate::delivery::Download;
use crate::replica::staging::Staging;
use crate::state::{BoardSource, JoinRequest, KnownCut, RelayEvent, RemoteEvent, State, VisibilityEvent};
use crate::store::{Store, StoreError};
use crate::{BoardId, BoardSet, DotSet, Time};

/// Activates joining boards at the visible cut.
pub fn install_snapshots(
    staging: &mut Staging<impl Store>,
    extension: &mut CutExtension,
    now: Time,
) -> Result<bool, StoreError> {
    let state = &staging.state;
    if state.role().is_archive() {
        let unseen = state.directory().boards().difference(state.active());
        return if unseen.is_empty() {
            Ok(false)
        } else {
            staging.record(VisibilityEvent::BoardsCreated(unseen)).map(|()| true)
        };
    }
    if join_at_lower_cut(staging)? || join_created_boards(staging)? {
        return Ok(true);
    }
    let state = &staging.state;
    let joinable = state.joining().difference(&state.replacements().select_withheld_boards(state.joining()));
    if joinable.is_empty() {
        return Ok(false);
    }
    let boards = state.snapshot_needs().choose_snapshots(&joinable, state.visible());
    // The steps that have been requested do not cover these boards, so an activation would hold them all back. Without
    // any, the rest of a response can still bring a snapshot that needs no later cut.
    let awaited = if boards.is_empty() { Download::Other } else { Download::ActiveBoards };
    let is_released = staging.downloads.has_served_join() && !boards.is_empty();
    if (staging.downloads.is_open(awaited, now) && !is_released) || extension.has_joinable_cut(staging) {
        Ok(false)
    } else if boards.is_empty() {
        learn_snapshot_cut(staging)
    } else {
        staging.record(VisibilityEvent::Installed { boards, added: DotSet::new() }).map(|()| true)
    }
}

/// Keeps this device's join request equal to the snapshots that it needs.
pub fn publish_join_request(staging: &mut Staging<impl Store>, now: Time) -> Result<(), StoreError> {
    let state = &staging.state;
    let published = state.relay().neighborhood().requests.get(&state.device());
    // A gateway passes on the requests of its tablets.
    let (mut boards, mut snapshot_boards) = (BoardSet::default(), BoardSet::default());
    if !state.role().is_gateway() && !state.role().is_archive() {
        (boards, snapshot_boards) =
            (state.snapshot_needs().list_needed_snapshots(), state.snapshot_needs().find_lacking_snapshots());
        let defective = state.snapshot_needs().select_relayed_replacements();
        (boards, snapshot_boards) = (boards.union(&defective), snapshot_boards.union(&defective));
        if state.freshness().lag().needs_history {
            boards = boards.union(state.active());
        }
    }
    let is_published = published.map_or(boards.is_empty(), |(request, wall_s)| {
        // Each piece of a running download would shorten the request again.
        let is_shrinking = boards.is_subset(&request.boards)
            && snapshot_boards.is_subset(&request.snapshot_boards)
            && staging.downloads.is_open(Download::Other, now);
        (is_shrinking || (&request.boards, &request.snapshot_boards) == (&boards, &snapshot_boards))
            && (boards.is_empty()
                || wall_s.abs_diff(now.wall_s) < state.settings().tuning.replica.join_renewal_s)
    });
    if is_published {
        return Ok(());
    }
    let request = JoinRequest {
        device: state.device(),
        // A request is no write, so a wrong wall clock must not advance the logical clock through it.
        version: state
            .relay()
            .join_request_version()
            .max(state.counters().latest_stamp())
            .follow_at(now.wall_s),
        joining_boards: boards.intersection(state.joining()),
        boards,
        hop_count: 0,
        snapshot_boards,
        wait_s: published
            .map_or(0, |(request, wall_s)| request.compute_next_wait_s(now.wall_s.saturating_sub(*wall_s))),
    };
    staging.record(RelayEvent::JoinRequested { request, wall_s: now.wall_s })
}

/// Lets a device that has shown nothing give up the archived entries that it has taken into its cut, if the log cannot
/// bring any snapshot of its joining boards that far. Returns whether it has.
fn join_at_lower_cut(staging: &mut Staging<impl Store>) -> Result<bool, StoreError> {
    let state = &staging.state;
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
    staging.record(VisibilityEvent::CutLowered(cut))?;
    staging.record(VisibilityEvent::Installed { boards, added: DotSet::new() }).map(|()| true)
}

/// Learns the archived cut of the oldest snapshot of a joining board whose heads are not visible, if the active boards can
/// show that cut. A relay that is behind the snapshot's holder sends no step that far. Returns whether it has.
fn learn_snapshot_cut(staging: &mut Staging<impl Store>) -> Result<bool, StoreError> {
    let state = &staging.state;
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
        Some(cut) => staging.record(RemoteEvent::CutLearned(KnownCut { cut, summary: None })).map(|()| true),
        None => Ok(false),
    }
}

/// Without an archive, shows from the log each joining board that this device has created. After a restore no device
/// may have a snapshot of it. Returns whether there were any.
fn join_created_boards(staging: &mut Staging<impl Store>) -> Result<bool, StoreError> {
    let named = find_boards_to_join_from_log(&staging.state).intersection(staging.state.directory().boards());
    let named = named.difference(staging.state.snapshots().get_staged_boards());
    let created: BoardSet = named.iter().filter(|board| board.creator() == staging.state.device()).collect();
    join_from_log(staging, &created.difference(&select_held_back_boards(staging, &created)?))
}

/// Those of the created `boards` that have a recovered own transaction whose causal past the log lacks, or that can have a part
/// of that past. A commit there would follow it, and be shown without it.
pub fn select_held_back_boards(
    staging: &Staging<impl Store>,
    boards: &BoardSet,
) -> Result<BoardSet, StoreError> {
    let (state, mut touched) = (&staging.state, Vec::new());
    let waiting = state.visibility().recovered_transactions().difference(state.visible());
    if !boards.is_empty() && !waiting.is_empty() {
        let cut = Walker::default().walk(&staging.store, state.visible(), state.whole(), u64::MAX)?;
        let held_back = waiting.difference(&cut);
        if !held_back.is_empty() {
            touched.extend(state.visibility().foreign_written_boards().iter());
        }
        staging
            .store
            .scan_dots(&held_back, &mut |entry| touched.extend(entry.slices().map(|(board, _)| board)))?;
    }
    Ok(boards.intersection(&touched.into_iter().collect()))
}

/// The same after a meeting that has brought no usable snapshot, for each board on which the log can show an entry or whose creator
/// is revoked. All its holders may have been destroyed.
pub fn join_unserved_boards(staging: &mut Staging<impl Store>, now: Time) -> Result<bool, StoreError> {
    let (state, mut candidates) = (&staging.state, find_boards_to_join_from_log(&staging.state));
    // Another session can still be bringing the rest of a staged snapshot, or its heads.
    if staging.downloads.is_open(Download::Other, now) {
        candidates = candidates.difference(state.snapshots().get_staged_boards());
    }
    if candidates.is_empty() {
        return Ok(false);
    }
    let is_revoked = |board: &BoardId| state.notices().is_revoked(board.creator());
    let mut boards: BTreeSet<BoardId> =
        candidates.intersection(state.directory().boards()).iter().filter(is_revoked).collect();
    staging.store.scan_dots(&state.log().walked_cut().union(state.visible()), &mut |entry| {
        boards.extend(entry.slices().map(|(board, _)| board).filter(|board| candidates.contains(*board)));
    })?;
    join_from_log(staging, &boards.into_iter().collect())
}

/// The joining boards without a snapshot that can be shown or that this device has retained, if no archive is known, so that the log has every visible entry.
fn find_boards_to_join_from_log(state: &State) -> BoardSet {
    let snapshots = state.snapshots();
    if !state.archived().is_empty()
        || state.replacements().shows_written_off()
        || !state.visible().is_subset(state.whole())
    {
        return BoardSet::default();
    }
    let retained = snapshots.retained().keys().copied().collect();
    state.snapshot_needs().find_unreplayable(&state.joining().difference(&retained), state.visible())
}

fn join_from_log(staging: &mut Staging<impl Store>, boards: &BoardSet) -> Result<bool, StoreError> {
    let boards = Vec::from_iter(boards.iter().map(|board| (board, BoardSource::Log)));
    if boards.is_empty() {
        return Ok(false);
    }
    staging.record(VisibilityEvent::Installed { boards, added: DotSet::new() }).map(|()| true)
}
