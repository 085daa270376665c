//! The request for the snapshots that other devices have asked for.

use super::needs::{CARRIED_SNAPSHOTS, Situation};
use super::requests::request_snapshots;
use crate::session::channel::Inputs;
use crate::session::wire::Request;
use crate::state::State;
use crate::{BoardSet, DotSet};

/// Asks for the snapshots of the nearest open join requests that lack any, or have only outdated ones. `requested` has
/// their boards by hop count, ascending.
pub fn request_carried_snapshots(situation: &Situation<'_>, requested: &[BoardSet]) -> Option<Request> {
    let Situation { inputs: Inputs { state, .. }, round, .. } = *situation;
    let snapshots = &state.snapshots;
    let candidates = BoardSet::union_all(requested.iter().cloned());
    let candidates =
        candidates.difference(&state.active).difference(&state.joining).difference(&round.snapshot_boards);
    if candidates.is_empty() {
        return None;
    }
    let carried = candidates.intersection(snapshots.get_complete_boards());
    let replaceable = carried.difference(situation.refreshed_boards);
    let outdated = find_outdated_boards(state, &replaceable);
    let stranded = find_stranded_boards(situation, &carried).intersection(&replaceable);
    let missing = candidates.difference(&carried).union(&outdated).union(&stranded);
    let boards =
        requested.iter().map(|boards| boards.intersection(&missing)).find(|boards| !boards.is_empty())?;
    let held_boards = boards.intersection(&carried);
    let held_cut =
        snapshots.list_staged_cuts(&held_boards).fold(DotSet::new(), |union, cut| union.union(cut));
    let held_cut = held_cut.intersection(&state.archived);
    let byte_limit = state.count_free_snapshot_bytes() + snapshots.count_staged_bytes(&held_boards);
    request_snapshots(state, &boards, (held_boards, held_cut), byte_limit)
}

/// A snapshot is of use only while the history after it can be had, and the entries that its heads name.
fn find_outdated_boards(state: &State, carried: &BoardSet) -> BoardSet {
    let recent_cut = state
        .retention_checkpoints
        .iter()
        .nth_back(1)
        .map_or(state.relay_floor.clone(), |(_, cut)| cut.join(&state.relay_floor));
    let available = state.archived.union(&state.whole);
    let lacks_heads =
        |board: &_| state.snapshots.staged[board].iter().any(|piece| !piece.heads.is_subset(&available));
    BoardSet::union_all(state.snapshots.group_by_cut(carried).map(|(cut, boards)| {
        if !recent_cut.is_subset(cut) {
            boards
        } else if cut.is_subset(&available) {
            BoardSet::default()
        } else {
            boards.iter().filter(lacks_heads).collect()
        }
    }))
}

/// Those of `carried` whose snapshots the peer has left with a gap below its own cut. It has them only as state.
fn find_stranded_boards(situation: &Situation<'_>, carried: &BoardSet) -> BoardSet {
    let state = situation.inputs.state;
    if carried.is_empty() || situation.open_streams.first().is_some_and(|open| *open < CARRIED_SNAPSHOTS) {
        return BoardSet::default();
    }
    let goal = situation.peer.visible.intersection(&state.archived).difference(&state.whole);
    let groups = state.snapshots.group_by_cut(carried);
    BoardSet::union_all(
        groups.map(|(cut, boards)| state.coverage.find_uncovered_boards(&boards, &goal.difference(cut))),
    )
}
