//! The requests for the snapshots, or else the history, that replace defective boards. `state::replacements` explains those.

use super::needs::{REPLACING_HISTORY, REPLACING_SNAPSHOTS, RequestContext};
use super::requests::request_snapshots;
use crate::DotSet;
use crate::session::channel::Inputs;
use crate::session::wire::{Request, Slices, Stream};

/// The next request on a `stream` of the round of replacements.
pub fn request_replacements(stream: Stream, context: &RequestContext<'_>) -> Option<Request> {
    // The urgent responses move the visible cut, and a rebase replaces the boards anyway.
    if context.open_streams.first().is_some_and(|open| open.is_urgent())
        || context.inputs.state.needs_rebase()
    {
        None
    } else if stream == REPLACING_HISTORY {
        request_history(context)
    } else {
        request_replacing_snapshots(context)
    }
}

/// Asks for the gap of one class of the boards that still lack a source. What several peers cover of it adds up.
fn request_history(context: &RequestContext<'_>) -> Option<Request> {
    let RequestContext { inputs: Inputs { state, config, .. }, peer, round, .. } = *context;
    // An archive that has the history also has the snapshots.
    if !state.role().is_tablet() || config.is_peer_archive || context.is_open(REPLACING_SNAPSHOTS) {
        return None;
    }
    let mut boards = state.snapshot_needs().collect_boards_without_source().difference(&round.history_boards);
    // An unverified board is rarely wrong, and a whole fleet can have that mark at once.
    if context.link.is_uplink() {
        boards = state.replacements().select_withheld_boards(&boards);
    }
    let stored = &peer.inventory.as_ref().filter(|_| !boards.is_empty())?.stored;
    let candidates = state.visible().intersection(state.archived()).intersection(stored);
    state.log().partition(&boards).into_iter().find_map(|(scope, covered)| {
        let dots = candidates.difference(&covered);
        (!dots.is_empty()).then(|| Request::Slices(Slices { scope: scope.into(), dots: dots.into() }))
    })
}

/// Asks for the defective boards that the log can bring from the peer's cut to the visible one.
fn request_replacing_snapshots(context: &RequestContext<'_>) -> Option<Request> {
    let RequestContext { inputs: Inputs { state, config, .. }, peer, round, .. } = *context;
    let boards = state.snapshot_needs().collect_defective_copies().difference(&round.snapshot_boards);
    if boards.is_empty() {
        return None;
    }
    // An archive is usually ahead of its last inventory, unless it is refilling.
    let inventory = peer.inventory.as_ref()?;
    let replayed = match config.is_peer_archive && inventory.archived.is_subset(&inventory.visible) {
        true => DotSet::new(),
        false => state.visible().difference(&peer.visible).difference(state.whole()),
    };
    let boards = boards.difference(&state.log().coverage().find_uncovered_boards(&boards, &replayed));
    // The snapshots of a group can take several meetings.
    let boards = boards.difference(&state.snapshot_needs().find_ready_replacements());
    request_snapshots(state, &boards, state.describe_held_replacements(&boards), u64::MAX)
}
