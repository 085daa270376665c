//! What relays are told about other devices: their boards, their open requests, and this device's download.

use std::collections::BTreeMap;

use super::join_requests::JoinRequestGossip;
use crate::session::channel::{Channel, Inputs, Peer};
use crate::session::wire::{self, Claim, Message};
use crate::state::JoinRequest;
use crate::store::peer_cache::CacheKey;
use crate::types::serialization::compute_hash;
use crate::view::ViewId;
use crate::{BoardSet, Delivery, DeviceId, ProtocolPath};

#[derive(Default)]
pub struct NeighborGossip {
    checked_view: Option<ViewId>,
    /// The last view that was searched for the peer's join requests.
    restored_view: Option<ViewId>,
    /// When the neighborhood had last grown, as of the last look at it.
    neighbors_learned_s: Option<u64>,
    sent_neighbors: Option<[BoardSet; 2]>,
    /// The wall time since which `sent_neighbors` counts. The peer forgets boards that are not sent again.
    renewed_s: u64,
    /// Until a tablet is known to have received those, the stream offset of their end.
    unconfirmed_offset: Option<u64>,
    join_requests: JoinRequestGossip,
    /// The versions of the refill requests that the peer has sent or been sent.
    refill_times_s: BTreeMap<DeviceId, u64>,
    /// On an archive, whether its last refill request named any entry, and when that was sent.
    sent_refill: Option<(bool, u64)>,
    /// Whether that archive lacks any entry, named or not.
    is_refilling: bool,
    /// The number of entries that the session had brought it at the last look.
    received_count: u64,
    sent_claim: Option<Claim>,
}

impl NeighborGossip {
    pub fn poll_requests(&mut self, inputs: &Inputs<'_>, peer: &Peer, channel: &mut Channel) {
        if self.renewed_s.abs_diff(inputs.now.wall_s) >= inputs.get_tuning().announce.neighbors_interval_s {
            (self.renewed_s, self.neighbors_learned_s) = (inputs.now.wall_s, None);
            (self.sent_neighbors, self.unconfirmed_offset) = (None, None);
        }
        if inputs.config.is_peer_archive {
            if inputs.state.role().is_archive() {
                inputs.hub.lock_archive_cuts().insert(inputs.hub.id, peer.visible.clone());
            }
            return self.request_completion(inputs, channel);
        }
        let is_restored = self
            .restored_view
            .replace(ViewId::new(inputs.view))
            .is_some_and(|view| view.is_same(inputs.view));
        if !is_restored && !inputs.state.role().is_archive() {
            self.join_requests.restore_request(inputs, channel);
        }
        if !peer.is_relaying() || peer.inventory.is_none() {
            return;
        }
        if self
            .unconfirmed_offset
            .take_if(|offset| peer.is_synced || channel.link.acked_bytes >= *offset)
            .is_some()
        {
            let value = (compute_hash(&self.sent_neighbors), inputs.now.wall_s);
            channel.deliveries.push(CacheKey::SentNeighbors(inputs.config.peer).store_value(&value));
        }
        let is_checked =
            self.checked_view.replace(ViewId::new(inputs.view)).is_some_and(|view| view.is_same(inputs.view));
        if inputs.state.role().is_archive() {
            return self.send_lost_entries(is_checked, inputs, channel);
        }
        if is_checked && !self.join_requests.has_cursor() {
            return;
        }
        self.send_neighbors(inputs, channel);
        self.join_requests.send_requests(inputs, peer, channel);
        let neighborhood = inputs.state.relay().neighborhood();
        for (&archive, request) in &neighborhood.refill_requests {
            if self.record_refill_request(archive, request.time_s) {
                let request = wire::RefillRequest {
                    archive,
                    time_s: request.time_s,
                    dots: request.dots.clone().into(),
                };
                channel.send(Message::RefillRequest(request));
            }
        }
    }

    pub fn record_join_request(&mut self, request: &JoinRequest, inputs: &Inputs<'_>) {
        self.join_requests.record_request(request, inputs);
    }

    pub fn record_refill_request(&mut self, archive: DeviceId, time_s: u64) -> bool {
        self.refill_times_s.insert(archive, time_s) != Some(time_s)
    }

    /// This device's claim, if the peer is a tablet on a local link and has not been told.
    pub fn take_changed_claim(&mut self, inputs: &Inputs<'_>, channel: &Channel) -> Option<Message> {
        if channel.link.is_uplink() || inputs.config.is_peer_archive || inputs.state.role().is_archive() {
            return None;
        }
        let (number, claim) = inputs.hub.lock_scheduler().get_claim(inputs.now.monotonic_ms);
        (self.sent_claim != claim).then(|| {
            self.sent_claim.clone_from(&claim);
            Message::Claim(number, claim)
        })
    }

    /// Tells a tablet which boards this device's neighbors store.
    fn send_neighbors(&mut self, inputs: &Inputs<'_>, channel: &mut Channel) {
        let state = inputs.state;
        let learned_s = state.relay().neighbors_learned_s();
        let is_checked =
            self.neighbors_learned_s.replace(learned_s) == Some(learned_s) && learned_s != inputs.now.wall_s;
        if is_checked {
            return;
        }
        let one_hop = state.relay().neighborhood().get_boards(0);
        let boards = [one_hop.clone(), state.relay().neighborhood().get_boards(1).union(&one_hop)];
        let is_known = match self.sent_neighbors.replace(boards.clone()) {
            Some(sent) => sent == boards,
            None if boards[1].is_empty() => true,
            None => CacheKey::SentNeighbors(inputs.config.peer).load_value(inputs.store).is_some_and(
                |(hash, sent_s): (u64, u64)| {
                    hash == compute_hash(&self.sent_neighbors)
                        && sent_s.abs_diff(inputs.now.wall_s)
                            < inputs.get_tuning().announce.neighbors_interval_s
                },
            ),
        };
        if !is_known {
            channel.send(Message::Neighbors(boards.map(Into::into)));
            self.unconfirmed_offset = Some(channel.link.sent_bytes + channel.output.len() as u64);
        }
    }

    /// Names the boards within two meetings to an archive, if this tablet downloads boards of other crews on the link.
    /// The answer counts as three meetings away, so it is not passed on, and no later answer builds on it.
    fn request_completion(&mut self, inputs: &Inputs<'_>, channel: &mut Channel) {
        let state = inputs.state;
        let learned_s = state.relay().neighbors_learned_s();
        if state.role().is_archive()
            || state.role().is_gateway()
            || !inputs.is_relaying()
            || !channel.link.is_uplink()
            || self.neighbors_learned_s.replace(learned_s) == Some(learned_s)
        {
            return;
        }
        let members = inputs.hub.lock_scheduler().collect_crew(inputs.now.monotonic_ms).members;
        let crew_boards =
            members.iter().fold(state.active().clone(), |all, member| all.union(&member.peer_active));
        let carried =
            state.relay().neighborhood().get_boards(0).union(&state.relay().neighborhood().get_boards(1));
        let boards = [BoardSet::default(), carried.union(state.active())];
        if !carried.is_subset(&crew_boards)
            && self.sent_neighbors.replace(boards.clone()).as_ref() != Some(&boards)
        {
            channel.send(Message::Neighbors(boards.map(Into::into)));
        }
    }

    /// Asks relays for the entries that this archive knows to be archived and lacks, except those that a connected archive
    /// is ahead by.
    /// `is_checked` says that the view is that of the last call.
    fn send_lost_entries(&mut self, is_checked: bool, inputs: &Inputs<'_>, channel: &mut Channel) {
        let Inputs { state, now, .. } = *inputs;
        // A relay that left with the earlier request would keep the entries that it has delivered.
        let received_count = channel.progress.entries_received;
        let has_received = std::mem::replace(&mut self.received_count, received_count) != received_count
            && !channel.lifecycle.is_complete();
        let is_renewal_due = self.is_refilling
            && self.sent_refill.is_some_and(|(_, sent_ms)| {
                has_received
                    || !channel.wait_until(sent_ms + inputs.get_tuning().announce.refill_interval_ms, now)
            });
        if is_checked && !is_renewal_due {
            return;
        }
        let mut dots = state.archived().difference(state.whole());
        self.is_refilling = !dots.is_empty();
        for cut in inputs.hub.lock_archive_cuts().values() {
            dots = dots.difference(&cut.difference(state.visible()));
        }
        let is_open = !dots.is_empty();
        if is_renewal_due || self.sent_refill.is_none_or(|(was_open, _)| was_open != is_open) {
            self.sent_refill = Some((is_open, now.monotonic_ms));
            channel.send(Message::RefillRequest(wire::RefillRequest {
                archive: state.device(),
                time_s: now.wall_s,
                dots: dots.into(),
            }));
        }
    }
}

/// A tablet adds the peer's neighbors to its own. An archive answers with the boards that complete them.
pub fn receive_neighbors([one_hop, two_hops]: [BoardSet; 2], inputs: &Inputs<'_>, channel: &mut Channel) {
    let Inputs { state, store, hub, now, .. } = *inputs;
    if !state.role().is_archive() {
        return channel.deliveries.push(Delivery::Neighbors([BoardSet::default(), one_hop, two_hops]));
    }
    let added = hub.lock_reported_boards().complete_boards(&two_hops, state, store, now.wall_s);
    if !added.is_empty() {
        hub.count_path(ProtocolPath::NeighborhoodCompleted);
        channel.send(Message::Neighbors([BoardSet::default(), added].map(Into::into)));
    }
}
