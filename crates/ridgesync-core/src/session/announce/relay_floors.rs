//! Passes the relay floor of a live chain away from the archive.
//!
//! A relay never downloads the history below its floor, and answers `Stale` only to its direct peers. A tablet further on
//! would wait for that history until it has stayed behind in two more meetings. A floor travels as its number of entries:
//! a tablet that shows fewer archived ones lacks a part of it.

use crate::Delivery;
use crate::session::channel::{Channel, Inputs, Peer};
use crate::session::peer_messages::is_upstream;
use crate::session::wire::Message;
use crate::state::State;

#[derive(Default)]
pub struct RelayFloorGossip {
    sent_count: u64,
    received_count: u64,
    /// While this tablet is below the floor, the time until which a nearer device may still bring the history.
    deadline_ms: Option<u64>,
}

impl RelayFloorGossip {
    pub fn receive_floor(&mut self, entry_count: u64) {
        self.received_count = entry_count;
    }

    /// `is_fetching` says that a response for this device's own boards is open.
    pub fn poll_floor(&mut self, is_fetching: bool, inputs: &Inputs<'_>, peer: &Peer, channel: &mut Channel) {
        let Inputs { state, config, hub, now, .. } = *inputs;
        if !config.is_live || config.is_peer_archive || state.role().is_archive() {
            return;
        }
        let is_upstream = peer.inventory.as_ref().is_some_and(|inventory| is_upstream(inventory, inputs));
        hub.update_link(|link| link.upstream_floor_count = is_upstream.then_some(self.received_count));
        let upstream_count = hub.lock_scheduler().find_upstream_floor_count();
        let own_count = state.find_unrelayed_cut().count_dots();
        let entry_count = own_count.max(upstream_count);
        if !is_upstream && std::mem::replace(&mut self.sent_count, entry_count) != entry_count {
            channel.send(Message::RelayFloor(entry_count));
        }
        if !is_upstream || !is_below_floor(state, upstream_count) {
            self.deadline_ms = None;
            return;
        }
        let timeout_ms = inputs.get_tuning().fetch.relay_floor_timeout_ms;
        let deadline_ms = *self.deadline_ms.get_or_insert(now.monotonic_ms + timeout_ms);
        if !channel.wait_until(deadline_ms, now) && !is_fetching {
            self.deadline_ms = None;
            channel.deliveries.push(Delivery::Stale(state.archived().to_dots()));
        }
    }
}

/// Whether this tablet should ask for snapshots if no history comes from below a floor of `entry_count` entries. One that
/// needs every transaction id waits longer.
fn is_below_floor(state: &State, entry_count: u64) -> bool {
    entry_count > 0
        && state.freshness().lag().is_distant()
        && state.settings().min_coalesced_count.is_some()
        && !state.role().is_gateway()
        && !state.active().is_empty()
        && !state.needs_rebase()
        && state.budget().count_archived_dots(state.visible()) < entry_count
}
