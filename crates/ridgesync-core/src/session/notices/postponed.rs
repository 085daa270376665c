//! Notices of repeated requests on other boards than the peer's (journal/decisions/notice-exchange.md).
//!
//! They follow the first response on the peer's active boards. Every other response, every push and `Synced` follow them, so a
//! device neither shows nor passes on a void copy for lack of a notice that its sender had.

use super::send_notices;
use crate::SignedNotice;
use crate::duplicates::Relevance;
use crate::session::channel::{Channel, Inputs, Peer};
use crate::session::wire::{CatchUp, Purpose, Request};
use crate::store::StoreError;

/// Postpones those of the `due` notices that are about repeated requests, and sends the others.
pub(super) fn queue_notices(due: Vec<SignedNotice>, peer: &Peer, channel: &mut Channel) {
    let (postponed, others): (Vec<_>, Vec<_>) =
        due.into_iter().partition(|signed| signed.notice.list_copy_dots().is_some());
    channel.postponed_notices.notices.extend(postponed);
    send_notices(&others, peer, channel);
}

pub(super) fn send_postponed_notices(peer: &Peer, channel: &mut Channel) {
    send_notices(&std::mem::take(&mut channel.postponed_notices.notices), peer, channel);
}

/// Sends the postponed notices once the response on the peer's active boards has ended, or if the peer asks for none.
pub(in crate::session) fn poll_postponed_notices(
    is_catch_up_open: bool,
    inputs: &Inputs<'_>,
    peer: &Peer,
    channel: &mut Channel,
) {
    let postponed = &mut channel.postponed_notices;
    if postponed.is_empty() || is_catch_up_open {
        return;
    }
    if !postponed.has_planned_catch_up && !peer.is_synced {
        if peer.inventory.is_none() || peer.is_uploading {
            return;
        }
        let start_ms = *postponed.inventory_ms.get_or_insert(inputs.now.monotonic_ms);
        if channel.wait_until(start_ms + inputs.get_tuning().serve.catch_up_request_timeout_ms, inputs.now) {
            return;
        }
    }
    send_postponed_notices(peer, channel);
}

/// Sends the postponed notices that must precede the response to `request`. `None` stands for entries on any boards.
pub(in crate::session) fn send_required_notices(
    request: Option<&Request>,
    inputs: &Inputs<'_>,
    peer: &Peer,
    channel: &mut Channel,
) -> Result<(), StoreError> {
    if channel.postponed_notices.is_empty() {
        return Ok(());
    }
    let Some(Request::CatchUp(CatchUp { scope, from, purpose: Purpose::Active(active), .. })) = request
    else {
        send_postponed_notices(peer, channel);
        return Ok(());
    };
    let (state, scope) = (inputs.state, scope.union(&active.crew_scope));
    let mut relevance = Relevance::new(state.get_copy_index(), &scope);
    for (board, slots) in scope.iter().filter_map(|board| Some((board, state.boards().get(&board)?))) {
        relevance.insert_slots(board, slots);
    }
    let mut dots = state.log().collect_stored_dots().difference(from);
    // The slots have every item of the visible entries.
    if state.role().is_archive() || scope.is_subset(state.active()) {
        dots = dots.difference(&state.visible().intersection(state.archived()));
    }
    inputs.store.scan_dots(&dots, &mut |entry| {
        relevance.insert_entry(entry, !state.archived().contains(entry.dot))
    })?;
    let (is_relevant, postponed) = (relevance.into_predicate(), &mut channel.postponed_notices);
    let required = Vec::from_iter(postponed.notices.extract_if(.., |signed| is_relevant(&signed.notice)));
    postponed.has_planned_catch_up = true;
    send_notices(&required, peer, channel);
    Ok(())
}
