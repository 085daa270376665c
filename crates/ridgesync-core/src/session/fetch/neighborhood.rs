//! The request for steps on boards that other tablets store.

use std::collections::BTreeMap;

use super::needs::{MAX_REQUEST_COUNT, RequestContext};
use super::relay_requests::count_evictable_budget_bytes;
use crate::session::channel::Inputs;
use crate::session::wire::{CatchUp, Purpose, Request, Stream};
use crate::state::{HistoryNeed, insert_class};
use crate::{BoardSet, Cut, DotSet};

/// A response may exceed the relay budget by about what an uplink carries until the next eviction, so that a full relay
/// passes recent history on.
const MAX_EXCESS_BYTES: u64 = 1 << 20;

/// Asks for the largest class of the boards of `needs` whose coverage is behind the peer's archived cut. Nobody needs the
/// entries of the cut `floor`.
pub fn request_neighborhood(
    stream: Stream,
    needs: &[HistoryNeed],
    floor: &DotSet,
    context: &RequestContext<'_>,
) -> Option<Request> {
    let RequestContext { inputs: Inputs { state, config, .. }, round, .. } = *context;
    let request_count = round.count_requests(stream);
    if needs.iter().all(|need| need.boards.is_subset(&round.served_boards))
        || request_count >= MAX_REQUEST_COUNT
        || state.budget().count_claimable_bytes() == 0
    {
        return None;
    }
    let floor = Cut::find_within(floor.union(state.retention().relay_floor()));
    let goal = context.peer.inventory.as_ref()?.archived.difference(&floor);
    // An archive moves on during a round. Reaching the active boards' cut is what lets this device serve others.
    let is_reached = config.is_peer_archive && context.has_active_response() && !state.needs_rebase();
    let goal = if is_reached { goal.intersection(state.visible()) } else { goal };
    let missing = goal.difference(state.whole());
    // In these classes the history below a need's floor counts as covered.
    let mut classes: Vec<(BoardSet, DotSet)> = Vec::new();
    for need in needs {
        let boards = need.boards.difference(&round.served_boards);
        let behind = state.log().coverage().find_uncovered_boards(&boards, &missing.difference(&need.floor));
        // An urgent request also subscribes to its boards.
        let subscribes = stream.is_urgent() && config.is_live;
        let behind = if subscribes { behind.union(&boards.difference(state.active())) } else { behind };
        for (boards, covered) in state.log().partition(&behind) {
            insert_class(&mut classes, boards, covered.union(&need.floor));
        }
    }
    let is_last_request = request_count + 1 == MAX_REQUEST_COUNT;
    let (boards, covered) = if is_last_request {
        classes
            .iter()
            .cloned()
            .reduce(|left, right| (left.0.union(&right.0), left.1.intersection(&right.1)))?
    } else {
        classes.iter().max_by_key(|(boards, _)| boards.len())?.clone()
    };
    let from = state.join_known_cuts(&floor, &covered.union(&floor));
    // The response is taken as coverage of all that it skips above `from`, so the log must have that.
    let covered = if needs.iter().all(|need| need.floor.is_subset(&from)) {
        covered
    } else {
        state.find_covered(&boards)
    };
    let covered = covered.intersection(state.archived()).union(&from);
    let surplus_counts = if is_last_request && !config.is_peer_archive {
        count_surpluses(&classes, &state.archived().difference(&covered))
    } else {
        Vec::new()
    };
    // A connected crew takes the history as it arrives, and so do a gateway's tablets.
    let byte_limit = match stream.is_urgent() || state.role().is_gateway() {
        true => u64::MAX,
        false => count_evictable_budget_bytes(state).saturating_add(MAX_EXCESS_BYTES),
    };
    let purpose =
        Purpose::Neighborhood { surplus_counts, backlog_limit: state.get_backlog_limit(), byte_limit };
    Some(Request::CatchUp(CatchUp {
        scope: boards.into(),
        from: from.into(),
        covered: covered.into(),
        purpose,
    }))
}

/// For each board of `classes`, in ascending order, how many of `dots` its class covers.
fn count_surpluses(classes: &[(BoardSet, DotSet)], dots: &DotSet) -> Vec<u64> {
    let mut counts = BTreeMap::new();
    for (boards, covered) in classes {
        counts.extend(boards.iter().zip(std::iter::repeat(covered.intersection(dots).count_dots())));
    }
    counts.into_values().collect()
}
