//! Finds the entries on a requester's boards that no step reaches, since this device lacks a part of their unarchived past.
//!
//! A tablet asks the fallback only for the past of entries that it holds back. One that relays gets those as relay data.

use super::plan::Plan;
use crate::DotSet;
use crate::session::channel::Peer;
use crate::store::StoreError;

/// Those entries and the stored part of their past, less what the requester has. Empty if the requester relays.
pub fn find_blocked_dots(plan: &Plan<'_>, peer: &Peer) -> Result<DotSet, StoreError> {
    let (state, store) = (plan.inputs.state, plan.inputs.store);
    if plan.active.is_none() || peer.is_relaying() || state.role().is_archive() {
        return Ok(DotSet::new());
    }
    let candidates = state.budget().collect_unarchived_relay_dots();
    let candidates = candidates.difference(state.log().walked_cut()).difference(&plan.target);
    if candidates.is_empty() {
        return Ok(candidates);
    }
    let sets = (&candidates, &**state.archived());
    let roots = plan.inputs.hub.lock_unarchived_index().select_dots(store, sets, &plan.request.scope)?;
    if roots.is_empty() {
        return Ok(roots);
    }
    let past = state.read_unarchived_past(store, &roots, &plan.target)?;
    Ok(match past.is_subset(state.whole()) {
        true => DotSet::new(),
        false => past.intersection(state.whole()).difference(&plan.peer_whole),
    })
}
