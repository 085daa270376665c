//! The request for the snapshots that replace defective boards. `state::replacements` explains those.

use super::needs::RequestContext;
use super::requests::request_snapshots;
use crate::DotSet;
use crate::session::channel::Inputs;
use crate::session::wire::{Request, Stream};

/// Asks for the defective boards that the log can bring from the peer's cut to the visible one.
pub fn request_replacements(_: Stream, context: &RequestContext<'_>) -> Option<Request> {
    let RequestContext { inputs: Inputs { state, config, .. }, peer, round, .. } = *context;
    let boards = state.snapshot_needs().collect_defective_copies().difference(&round.snapshot_boards);
    // The urgent responses move the visible cut, and a rebase replaces the boards anyway.
    if boards.is_empty()
        || context.open_streams.first().is_some_and(|open| open.is_urgent())
        || state.needs_rebase()
    {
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
