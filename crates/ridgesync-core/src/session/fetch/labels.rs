//! Asks for the labels that lack a dot or a confirmed first name. `state::labels` explains those.

use super::needs::{NAMES, Situation};
use crate::session::channel::{Inputs, Peer};
use crate::session::wire::Request;
use crate::state::{Label, NameOrigin};
use crate::{BoardId, BoardSet};

/// A request cannot resume, so it has at most this many ranges of boards.
const MAX_RANGE_COUNT: usize = 256;

/// Until a write-off, a first name hardly matters, so only an archive is asked for it, and only if its age is unknown.
pub fn request_incomplete_labels(situation: &Situation<'_>) -> Option<Request> {
    let Inputs { state, config, .. } = situation.inputs;
    if state.is_archive || !situation.has_active_response() || situation.is_open(NAMES) {
        return None;
    }
    let unconfirmed = match (config.is_peer_archive, !state.applied_write_offs.is_empty()) {
        (true, true) => state.labels.collect_unconfirmed_boards(NameOrigin::Cached),
        (true, false) | (false, true) => state.labels.collect_unconfirmed_boards(NameOrigin::Unknown),
        (false, false) => BoardSet::default(),
    };
    let mut boards = unconfirmed.union(state.labels.get_incomplete_boards());
    if !config.names && !situation.inputs.is_relaying() {
        boards = boards.intersection(&state.active);
    }
    let boards = BoardSet::from_ranges(boards.ranges().iter().copied().take(MAX_RANGE_COUNT));
    (!boards.is_empty()).then(|| Request::Names(Some(boards.into())))
}

/// Removes from the `renames` of `peer` those that may precede a name of unknown age, unless it stores their board.
pub fn remove_incomparable_renames(renames: &mut Vec<(BoardId, Label)>, inputs: &Inputs<'_>, peer: &Peer) {
    let unknown =
        inputs.state.labels.collect_unconfirmed_boards(NameOrigin::Unknown).difference(&peer.active);
    let has_stamp = |board| inputs.state.collect_label(board).list_renames().next().is_some();
    renames
        .retain(|(board, _)| inputs.config.is_peer_archive || !unknown.contains(*board) || has_stamp(*board));
}
