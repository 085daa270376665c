//! Asks for the labels that lack a dot or a confirmed first name, or may lack a reopening. `state::directory::labels` explains those.

use super::needs::{NAMES, RequestContext};
use crate::session::channel::{Inputs, Peer};
use crate::session::wire::Request;
use crate::state::{KeepRule, Label, NameOrigin, State};
use crate::{BoardId, BoardSet};

/// A request cannot resume, so it has at most this many ranges of boards.
const MAX_RANGE_COUNT: usize = 256;

/// Until a write-off, a first name hardly matters, so only an archive is asked for it, and only if its age is unknown.
pub fn request_incomplete_labels(context: &RequestContext<'_>) -> Option<Request> {
    let Inputs { state, config, .. } = context.inputs;
    if state.role().is_archive() || !context.has_active_response() || context.is_open(NAMES) {
        return None;
    }
    let unconfirmed = match (config.is_peer_archive, !state.notices().applied_write_offs().is_empty()) {
        (true, true) => state.directory().labels().collect_unconfirmed_boards(NameOrigin::Cached),
        (true, false) | (false, true) => {
            state.directory().labels().collect_unconfirmed_boards(NameOrigin::Unknown)
        }
        (false, false) => BoardSet::default(),
    };
    let mut boards = unconfirmed.union(state.directory().labels().get_incomplete_boards());
    if !config.names && !context.inputs.is_relaying() {
        boards = boards.intersection(state.active());
    }
    let limit_ranges = |boards: BoardSet| {
        let ranges = boards.ranges().iter().copied().take(MAX_RANGE_COUNT);
        (!boards.is_empty()).then(|| BoardSet::from_ranges(ranges).into())
    };
    // A reopening is an entry on its own board, which neither an uplink nor a compacted log brings to a device without
    // that board. A gateway asks for its visitors, which can know of a closing that it has not heard of.
    let asks_for_visitors = state.role().is_gateway() && (config.is_peer_archive || context.peer.is_gateway);
    let followed = if asks_for_visitors { state.active().clone() } else { collect_followed_boards(state) };
    let absent = collect_absent_assigned_boards(state, &followed);
    if asks_for_visitors && boards.is_empty() {
        return limit_ranges(absent).map(Request::Renames);
    }
    let closed = absent.iter().filter(|&board| matches!(state.find_closed_value(board), Some((_, true))));
    limit_ranges(boards.union(&closed.collect())).map(|boards| Request::Names(Some(boards)))
}

/// The boards whose assignments this device may follow. One that a client keeps through its closing can be followed too.
fn collect_followed_boards(state: &State) -> BoardSet {
    let closings = state.replica_set().closings();
    BoardSet::union_all(
        [KeepRule::WhileFollowed, KeepRule::Always].map(|rule| closings.collect_boards_with_rule(rule)),
    )
}

/// The boards in the assignments of `followed` that are not active.
fn collect_absent_assigned_boards(state: &State, followed: &BoardSet) -> BoardSet {
    let assigned =
        followed.iter().filter_map(|board| Some(state.boards().get(&board)?.list_assigned_boards()));
    BoardSet::union_all(assigned).difference(state.active())
}

/// Removes from the `renames` of `peer` those that may precede a name of unknown age, unless it stores their board.
pub fn remove_incomparable_renames(renames: &mut Vec<(BoardId, Label)>, inputs: &Inputs<'_>, peer: &Peer) {
    let unknown = inputs
        .state
        .directory()
        .labels()
        .collect_unconfirmed_boards(NameOrigin::Unknown)
        .difference(&peer.active);
    let has_stamp = |board| inputs.state.directory().collect_label(board).list_renames().next().is_some();
    renames
        .retain(|(board, _)| inputs.config.is_peer_archive || !unknown.contains(*board) || has_stamp(*board));
}
