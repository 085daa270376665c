//! Decides when the rest of a response is no longer needed: after a leave, or when another path has brought it.
//!
//! The stream is then cancelled, and a new request names what remains. That idles the link for a round trip, so a
//! response that is still needed in part is cancelled only after it has brought data.

use super::receiver::OpenStream;
use crate::session::channel::{Inputs, Peer};
use crate::session::wire::{CatchUp, Purpose, Request};
use crate::state::State;
use crate::{BoardSet, Delivery, DotSet};

/// A response of entries is cancelled once one in this many of its remaining entries has arrived by another path.
const OBSOLETE_DIVISOR: u64 = 4;

/// What the session has received since a request, on any stream.
#[derive(Default)]
pub struct Received {
    /// The whole entries, and the cuts of the steps.
    dots: DotSet,
    cut: DotSet,
    /// The boards whose snapshot has had its last piece.
    pub boards: BoardSet,
}

impl Received {
    pub fn record_deliveries(&mut self, deliveries: &[Delivery], whole_dots: &DotSet) {
        self.dots.insert_all(whole_dots);
        for delivery in deliveries {
            match delivery {
                Delivery::Cut(known) => self.cut = known.cut.union(&self.cut),
                Delivery::Snapshots(_, pieces, ..) => {
                    let last_pieces = pieces.iter().filter(|(_, piece)| piece.end.is_none());
                    self.boards = self.boards.union(&last_pieces.map(|(board, _)| *board).collect());
                }
                _ => {}
            }
        }
    }
}

/// Whether the response of `open` should give way to a new request. `state` has all of its deliveries.
pub fn is_obsolete(open: &OpenStream, state: &State, peer: &Peer) -> bool {
    let Some(inventory) = &peer.inventory else { return false };
    let is_mostly_held = |remaining: DotSet, held: &DotSet, has_progress: bool| {
        let (held_count, divisor) =
            (remaining.intersection(held).count_dots(), if has_progress { OBSOLETE_DIVISOR } else { 1 });
        held_count > 0 && held_count >= remaining.count_dots() / divisor
    };
    let remove_received = |dots: &DotSet| dots.difference(&open.received.dots);
    match &open.request {
        Request::Snapshots(request) => {
            let remaining = request.boards.difference(&open.received.boards);
            let obsolete = find_obsolete_boards(open, state, &remaining);
            (!obsolete.is_empty() && (open.has_data || obsolete == remaining))
                || (open.has_data && delays_requested_boards(open, state, &remaining))
        }
        Request::Entries(request) if !request.is_exclusion => {
            let remaining = remove_received(&request.dots);
            let has_progress = remaining != *request.dots;
            is_mostly_held(remaining, state.whole(), has_progress)
        }
        _ if !open.has_data => false,
        Request::Slices(request) => request.scope.intersection(&state.collect_defective_boards()).is_empty(),
        Request::Entries(request) => is_mostly_held(
            remove_received(&inventory.archived.difference(&request.dots)),
            state.whole(),
            true,
        ),
        Request::CatchUp(CatchUp { scope, covered, purpose, .. }) => {
            let find_remaining =
                || remove_received(&inventory.archived.difference(covered)).difference(&open.received.cut);
            match purpose {
                Purpose::Active(_) => {
                    // The cut only grows. Comparing the sets would convert one to the other's writer table.
                    !scope.is_subset(state.active())
                        || (state.visible().count_dots() != open.view.0.visible().count_dots()
                            && is_mostly_held(find_remaining(), state.visible(), true))
                }
                Purpose::Gaps => find_unneeded_boards(open, state, scope) == **scope,
                Purpose::Neighborhood { .. } => is_mostly_held(find_remaining(), state.whole(), true),
            }
        }
        _ => false,
    }
}

/// Whether the response of `open` brings history for others that this tablet's allowance has no room for.
pub fn exceeds_allowance(open: &OpenStream, inputs: &Inputs<'_>, peer: &Peer) -> bool {
    inputs.get_allowance(peer.states_large_fleet).is_some_and(|allowance| match &open.request {
        Request::CatchUp(request) => {
            open.has_data && inputs.state.is_allowance_exhausted(allowance, &request.scope)
        }
        _ => true,
    })
}

/// Those of `boards` whose snapshots this device has ceased to need since the request of `open`, or has got since.
pub fn find_obsolete_boards(open: &OpenStream, state: &State, boards: &BoardSet) -> BoardSet {
    let arrived = boards
        .intersection(state.snapshots().get_complete_boards())
        .difference(open.view.0.snapshots().get_complete_boards());
    let usable = if arrived.is_empty() {
        arrived
    } else {
        arrived.difference(&state.snapshot_needs().find_outdated_snapshots(&arrived))
    };
    find_unneeded_boards(open, state, boards).union(&usable)
}

fn find_unneeded_boards(open: &OpenStream, state: &State, boards: &BoardSet) -> BoardSet {
    let [before, now] = [&*open.view.0, state].map(|state| {
        let carried = state
            .relay()
            .neighborhood()
            .collect_requested_boards()
            .union(&state.snapshot_needs().collect_fallback_boards(state.device()));
        carried.difference(state.active()).union(&state.snapshot_needs().list_needed_snapshots())
    });
    boards.intersection(&before).difference(&now)
}

/// Whether this is a gateway whose `remaining` boards fill its cache, while a device has begun to wait for a snapshot.
fn delays_requested_boards(open: &OpenStream, state: &State, remaining: &BoardSet) -> bool {
    if !state.role().is_gateway() {
        return false;
    }
    let [before, now] =
        [&*open.view.0, state].map(|state| state.relay().neighborhood().collect_requested_boards());
    let awaited = now.difference(&before).intersection(state.joining());
    !remaining.is_subset(&now) && !awaited.is_subset(state.snapshots().get_complete_boards())
}
