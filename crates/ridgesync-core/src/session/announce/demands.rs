//! Tells a relay this tablet's demand and the nearest ones that it has heard of, and lets an archive add those of its reports.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::session::channel::{Channel, Inputs, Peer};
use crate::session::wire::Message;
use crate::session::wire::demands::DemandMessage;
use crate::state::{DemandSource, DeviceDemand, MAX_DEMAND_RANK, MergedDemand};
use crate::store::peer_cache::CacheKey;
use crate::{BoardSet, Delivery, DeviceId, ProtocolPath};

/// A device forwards this many distinct demands, the most urgent ones.
const MAX_FORWARDED_COUNT: usize = 64;

/// In a large fleet, this many of them travel beyond [`MAX_DEMAND_RANK`], since no relay carries them unasked there.
const MAX_DISTANT_COUNT: usize = 16;

/// On an uplink, forwarded demands wait while this many bytes of them are unacknowledged.
const MAX_UPLINK_BYTES: u64 = 4 << 10;

/// The most sets of boards that a session remembers as known to the peer.
const MAX_KNOWN_COUNT: usize = 512;

/// The distance of the boards that an archive names. A request for them has only nearer ones, so no answer builds on another.
const COMPLETION_DISTANCE: u8 = 3;

/// What the peer has sent or been sent. It is the value of [`CacheKey::SentDemands`].
#[derive(Default, Serialize, Deserialize)]
struct KnownDemands {
    /// The wall time since which `ranks` counts. The peer forgets a demand that is not sent again.
    since_s: u64,
    /// By the hash of a demand's boards, its lowest rank at the peer.
    ranks: BTreeMap<u32, i16>,
}

impl KnownDemands {
    /// Returns whether `rank` is lower than the known one.
    fn record_rank(&mut self, boards_hash: u64, rank: i16) -> bool {
        if self.ranks.len() >= MAX_KNOWN_COUNT {
            self.ranks.clear();
        }
        let known = self.ranks.entry(boards_hash as u32).or_insert(i16::MAX);
        rank < std::mem::replace(known, rank.min(*known))
    }
}

#[derive(Default)]
pub struct DemandGossip {
    known: Option<KnownDemands>,
    /// The boards and `unmet_days` of this device's last demand, and the wall time of that.
    sent_demand: Option<(BoardSet, u8, u64)>,
    /// [`Demands::change_count`](crate::state::Demands::change_count) when nothing was left to send.
    checked_count: Option<u64>,
    /// Until the peer is known to have received the forwarded demands, the stream offset of their end.
    unconfirmed_offset: Option<u64>,
    /// The boards of the last `CompletionRequest` in either direction, and the wall time of that or of its last answer.
    completion_request: Option<(BoardSet, u64)>,
    /// On an archive, the last answer to a gateway.
    gateway_completion: Option<BoardSet>,
    /// The fields of the last `FleetSize`.
    sent_fleet_size: (bool, bool),
}

impl DemandGossip {
    pub fn handle_message(
        &mut self,
        message: DemandMessage,
        inputs: &Inputs<'_>,
        peer: &mut Peer,
        channel: &mut Channel,
    ) {
        let (state, wall_s) = (inputs.state, inputs.now.wall_s);
        let (source, demand) = match message {
            DemandMessage::FleetSize { is_large, declines_history } => {
                self.checked_count = None;
                return (peer.states_large_fleet, peer.declines_history) = (is_large, declines_history);
            }
            DemandMessage::CompletionRequest { boards, is_gateway } => {
                if state.role().is_archive() {
                    self.gateway_completion = is_gateway.then(BoardSet::default);
                    self.send_completion(boards.set, inputs, channel);
                }
                return;
            }
            DemandMessage::Completion { boards } => {
                let (source, demand) = DeviceDemand::for_group(boards.set, COMPLETION_DISTANCE);
                (source, DeviceDemand { stated_s: wall_s, ..demand })
            }
            DemandMessage::Demand { device, boards, position, distance, unmet_days, age_s } => {
                let stated_s = wall_s.saturating_sub(age_s);
                let demand = DeviceDemand {
                    boards: boards.set,
                    position,
                    distance,
                    unmet_days,
                    stated_s,
                    is_expiring: false,
                };
                self.load_known(inputs).record_rank(demand.compute_boards_hash(), demand.get_rank());
                (
                    DemandSource::Device(device),
                    DeviceDemand { distance: distance.saturating_add(1), ..demand },
                )
            }
        };
        if inputs.is_relaying()
            && !state.role().is_archive()
            && source != DemandSource::Device(state.device())
        {
            channel.deliveries.push(Delivery::Demand(source, demand));
        }
    }

    pub fn poll_transmit(&mut self, inputs: &Inputs<'_>, peer: &Peer, channel: &mut Channel) {
        self.send_fleet_size(inputs, peer, channel);
        if inputs.state.role().is_archive() {
            self.renew_completion(inputs, channel);
        } else if inputs.config.is_peer_archive {
            self.request_completion(inputs, channel);
        } else if peer.is_relaying() {
            self.send_own_demand(inputs, channel);
            if peer.inventory.is_some() {
                self.forward_demands(inputs, peer, channel);
            }
        }
    }

    fn send_fleet_size(&mut self, inputs: &Inputs<'_>, peer: &Peer, channel: &mut Channel) {
        let is_large = peer.is_relaying()
            && !inputs.config.is_peer_archive
            && inputs.state.is_fleet_large(inputs.now.wall_s);
        // Only a local link carries pushes of archived entries on other boards.
        let declines_history = !channel.link.is_uplink()
            && inputs.is_relaying()
            && inputs.get_allowance(peer.states_large_fleet).is_some();
        let fleet_size = (is_large, declines_history);
        if std::mem::replace(&mut self.sent_fleet_size, fleet_size) != fleet_size {
            self.checked_count = None;
            channel.send(Message::Demand(DemandMessage::FleetSize { is_large, declines_history }));
        }
    }

    fn load_known(&mut self, inputs: &Inputs<'_>) -> &mut KnownDemands {
        let load_value =
            || CacheKey::SentDemands(inputs.config.peer).load_value(inputs.store).unwrap_or_default();
        let known = self.known.get_or_insert_with(load_value);
        if is_renewal_due(known.since_s, inputs) {
            *known = KnownDemands { since_s: inputs.now.wall_s, ranks: BTreeMap::new() };
            self.checked_count = None;
        }
        known
    }

    /// A gateway's boards are those of the demands that it forwards.
    fn send_own_demand(&mut self, inputs: &Inputs<'_>, channel: &mut Channel) {
        let (state, wall_s) = (inputs.state, inputs.now.wall_s);
        let boards = if state.role().is_gateway() { BoardSet::default() } else { state.active().clone() };
        let unmet_days = state.freshness().lag().count_days(wall_s);
        let is_sent =
            self.sent_demand.as_ref().map_or(boards.is_empty(), |(sent_boards, sent_days, sent_s)| {
                (sent_boards, *sent_days) == (&boards, unmet_days) && !is_renewal_due(*sent_s, inputs)
            });
        if !is_sent {
            self.sent_demand = Some((boards.clone(), unmet_days, wall_s));
            let position = state.budget().count_archived_dots(state.visible());
            let demand =
                DeviceDemand { boards, position, unmet_days, stated_s: wall_s, ..DeviceDemand::default() };
            self.load_known(inputs).record_rank(demand.compute_boards_hash(), demand.get_rank() + 1);
            channel.send(create_message(state.device(), &demand, wall_s));
        }
    }

    fn forward_demands(&mut self, inputs: &Inputs<'_>, peer: &Peer, channel: &mut Channel) {
        let demands = &inputs.state.relay().neighborhood().demands;
        let acked_bytes = channel.link.acked_bytes;
        if self.unconfirmed_offset.take_if(|offset| peer.is_synced || acked_bytes >= *offset).is_some() {
            let key = CacheKey::SentDemands(inputs.config.peer);
            channel.deliveries.push(key.store_value(self.load_known(inputs)));
        }
        self.load_known(inputs);
        let is_uplink = channel.link.is_uplink();
        if self.checked_count == Some(demands.change_count())
            || (is_uplink && self.unconfirmed_offset.is_some())
        {
            return;
        }
        let is_large = self.sent_fleet_size.0 || peer.states_large_fleet;
        let start_offset = channel.get_output_offset();
        for (index, MergedDemand { source, boards_hash, demand }) in
            demands.list_merged().iter().take(MAX_FORWARDED_COUNT).enumerate()
        {
            if is_uplink && channel.get_output_offset() - start_offset >= MAX_UPLINK_BYTES {
                return;
            }
            if let DemandSource::Device(device) = *source
                && device != inputs.config.peer
                && (demand.get_rank() < MAX_DEMAND_RANK || (is_large && index < MAX_DISTANT_COUNT))
                && self.load_known(inputs).record_rank(*boards_hash, demand.get_rank() + 1)
            {
                channel.send(create_message(device, demand, inputs.now.wall_s));
                self.unconfirmed_offset = Some(channel.get_output_offset());
            }
        }
        self.checked_count = Some(demands.change_count());
    }

    /// Names the boards within two meetings to an archive, if this device downloads boards of other crews on the link.
    fn request_completion(&mut self, inputs: &Inputs<'_>, channel: &mut Channel) {
        let (state, demands) = (inputs.state, &inputs.state.relay().neighborhood().demands);
        if self.completion_request.take_if(|(_, sent_s)| is_renewal_due(*sent_s, inputs)).is_some() {
            self.checked_count = None;
        }
        if !inputs.is_relaying()
            || !channel.link.is_uplink()
            || self.checked_count.replace(demands.change_count()) == Some(demands.change_count())
        {
            return;
        }
        let near = demands.list_merged().iter().filter(|merged| merged.demand.distance < COMPLETION_DISTANCE);
        let carried = BoardSet::union_all(near.map(|merged| merged.demand.boards.clone()));
        let members = inputs.hub.lock_scheduler().collect_crew(inputs.now.monotonic_ms).members;
        let is_gateway = state.role().is_gateway();
        let crew_boards = match is_gateway {
            true => BoardSet::default(),
            false => {
                members.iter().fold(state.active().clone(), |all, member| all.union(&member.peer_active))
            }
        };
        let boards = carried.union(state.active());
        if !carried.is_subset(&crew_boards)
            && self.completion_request.as_ref().is_none_or(|(sent, _)| *sent != boards)
        {
            self.completion_request = Some((boards.clone(), inputs.now.wall_s));
            channel.send(Message::Demand(DemandMessage::CompletionRequest {
                boards: boards.into(),
                is_gateway,
            }));
        }
    }

    /// Answers a gateway again, since a tablet can be assigned to its camp at any time before an outage.
    fn renew_completion(&mut self, inputs: &Inputs<'_>, channel: &mut Channel) {
        let interval_s = inputs.get_tuning().announce.completion_interval_s;
        if self.gateway_completion.is_some()
            && let Some((carried, _)) = self
                .completion_request
                .take_if(|(_, sent_s)| sent_s.abs_diff(inputs.now.wall_s) >= interval_s)
        {
            self.send_completion(carried, inputs, channel);
        }
    }

    fn send_completion(&mut self, carried: BoardSet, inputs: &Inputs<'_>, channel: &mut Channel) {
        let Inputs { state, store, hub, now, .. } = *inputs;
        let is_gateway = self.gateway_completion.is_some();
        let added =
            hub.lock_reported_boards().complete_boards(&carried, is_gateway, state, store, now.wall_s);
        self.completion_request = Some((carried, now.wall_s));
        let previous = self.gateway_completion.as_mut().map(|sent| std::mem::replace(sent, added.clone()));
        if added != previous.unwrap_or_default() {
            hub.count_path(ProtocolPath::NeighborhoodCompleted);
            channel.send(Message::Demand(DemandMessage::Completion { boards: added.into() }));
        }
    }
}

fn is_renewal_due(sent_s: u64, inputs: &Inputs<'_>) -> bool {
    sent_s.abs_diff(inputs.now.wall_s) >= inputs.get_tuning().announce.demand_interval_s
}

fn create_message(device: DeviceId, demand: &DeviceDemand, wall_s: u64) -> Message {
    let DeviceDemand { ref boards, position, distance, unmet_days, stated_s, .. } = *demand;
    let (boards, age_s) = (boards.clone().into(), stated_s.abs_diff(wall_s));
    Message::Demand(DemandMessage::Demand { device, boards, position, distance, unmet_days, age_s })
}
