//! Asks for the unconfirmed board names. `replica::names` explains those.

use super::needs::{NAMES, Situation};
use crate::peer_cache::{load_name_stamps, load_stamped_boards};
use crate::replica::ConfirmedNames;
use crate::session::channel::{Inputs, Peer};
use crate::session::wire::Request;
use crate::state::State;
use crate::{BoardId, BoardSet, Delivery, Stamp};

/// A request cannot resume, so it has at most this many ranges of boards.
const MAX_RANGE_COUNT: usize = 256;

/// The request to an archive that is not refilling, or to a tablet. Without write-offs, only a rename can outdate a name.
pub fn request_unconfirmed_names(situation: &Situation<'_>) -> Option<Request> {
    let Situation { inputs: Inputs { state, config, store, .. }, peer, .. } = *situation;
    let (inventory, has_write_offs) = (peer.inventory.as_ref()?, !state.applied_write_offs.is_empty());
    let can_answer = if config.is_peer_archive {
        inventory.archived.is_subset(&inventory.visible)
    } else {
        has_write_offs
    };
    if state.is_archive || !can_answer || !situation.has_active_response() || situation.is_open(NAMES) {
        return None;
    }
    let shown = state.active.difference(&state.hidden);
    let mut boards = state.directory.difference(&load_stamped_boards(store));
    if !config.is_peer_archive {
        // A tablet may lack a valid rename, so it is asked only where a shown board has the name of a rename that it lacks.
        let lacks_rename =
            |board: &BoardId| shown.contains(*board) && state.get_label(*board).name_stamp == Stamp::ZERO;
        boards = boards.intersection(&load_name_stamps(store).into_keys().filter(lacks_rename).collect());
    } else if !config.names && !situation.inputs.is_relaying() {
        boards = boards.intersection(&shown);
    }
    if !has_write_offs {
        boards = boards.difference(&shown).difference(&state.joining);
    }
    let boards = BoardSet::from_ranges(boards.ranges().iter().copied().take(MAX_RANGE_COUNT));
    (!boards.is_empty()).then(|| {
        if has_write_offs { Request::Names(Some(boards.into())) } else { Request::Renames(boards.into()) }
    })
}

/// The delivery that confirms `names`, and the present names of `unchanged_boards`. `state` has made the request.
pub fn create_confirmation(
    names: Vec<(BoardId, Option<Stamp>, String)>,
    unchanged_boards: &BoardSet,
    state: &State,
    peer: &Peer,
) -> Delivery {
    Delivery::NamesConfirmed(ConfirmedNames {
        boards: unchanged_boards.union(&names.iter().map(|(board, ..)| *board).collect()),
        names,
        cut: peer.inventory.as_ref().map(|inventory| inventory.visible.set.clone()).unwrap_or_default(),
        write_off_digest: state.compute_write_off_digest(),
    })
}
