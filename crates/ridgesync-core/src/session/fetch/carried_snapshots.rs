//! The request for the snapshots that other devices have asked for.

use super::needs::{CARRIED_SNAPSHOTS, RequestContext};
use super::requests::request_snapshots;
use crate::session::channel::Inputs;
use crate::session::wire::Request;
use crate::state::MAX_NEAR_RANK;
use crate::{BoardSet, DotSet};

/// Asks for the snapshots of the nearest open join requests that lack any, or have only outdated ones. `requested` has
/// their boards by hop count, ascending.
pub fn request_carried_snapshots(context: &RequestContext<'_>, requested: &[BoardSet]) -> Option<Request> {
    let RequestContext { inputs: Inputs { state, config, .. }, peer, round, .. } = *context;
    let snapshots = state.snapshots();
    let candidates = BoardSet::union_all(requested.iter().cloned());
    let allowance = context.get_allowance();
    let candidates = match allowance.is_some() {
        true => candidates.intersection(&state.collect_near_requested_boards()),
        false => candidates,
    };
    let candidates =
        candidates.difference(state.active()).difference(state.joining()).difference(&round.snapshot_boards);
    if candidates.is_empty() {
        return None;
    }
    let carried = candidates.intersection(snapshots.get_complete_boards());
    let replaceable = carried.difference(context.refreshed_boards);
    // The peer's boards replace these for good, so they need not wait for the session's next refresh.
    let recent_cut = state.retention().find_recent_cut();
    let shown = if config.is_peer_archive { carried.clone() } else { carried.intersection(&peer.active) };
    let expired = snapshots
        .group_by_cut(&shown)
        .filter(|(cut, _)| !recent_cut.is_subset(cut) && recent_cut.is_subset(&peer.visible));
    let outdated = state
        .snapshot_needs()
        .find_outdated_snapshots(&replaceable)
        .union(&BoardSet::union_all(expired.map(|(_, boards)| boards)));
    let stranded = find_stranded_boards(context, &carried).intersection(&replaceable);
    let missing = candidates.difference(&carried).union(&outdated).union(&stranded);
    // Rejected snapshots come last, so that a peer which rejects each one does not take every short window.
    let missing = if missing.is_empty() {
        state.snapshot_needs().find_rejected_snapshots(&replaceable)
    } else {
        missing
    };
    let boards =
        requested.iter().map(|boards| boards.intersection(&missing)).find(|boards| !boards.is_empty())?;
    let held_boards = boards.intersection(&carried);
    let held_cut =
        snapshots.list_staged_cuts(&held_boards).fold(DotSet::new(), |union, cut| union.union(cut));
    let held_cut = held_cut.intersection(state.archived());
    let byte_limit = state.budget().count_claimable_snapshot_bytes(&boards, &context.peer.visible);
    let byte_limit = allowance
        .map_or(byte_limit, |allowance| allowance.count_available_bytes(MAX_NEAR_RANK).min(byte_limit));
    request_snapshots(state, &boards, (held_boards, held_cut), byte_limit)
}

/// Those of `carried` whose snapshots the peer has left with a gap below its own cut. It has them only as state.
fn find_stranded_boards(context: &RequestContext<'_>, carried: &BoardSet) -> BoardSet {
    let state = context.inputs.state;
    if carried.is_empty() || context.open_streams.first().is_some_and(|open| *open < CARRIED_SNAPSHOTS) {
        return BoardSet::default();
    }
    state
        .snapshot_needs()
        .find_uncovered_snapshots(carried, &context.peer.visible.intersection(state.archived()))
}
