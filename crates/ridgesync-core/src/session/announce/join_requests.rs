//! Forwards the open join requests.
//!
//! They precede all responses, so that the peer can ask for their snapshots in the same meeting. Many of them would then fill
//! every short window. After such a cut meeting they get only a share of the next, and continue after the last one sent.

use std::collections::BTreeMap;

use crate::session::channel::{Channel, Inputs, Peer};
use crate::session::wire::{self, Message};
use crate::state::{JoinRequest, MAX_DEMAND_RANK, State, VERIFICATION_HOP_COUNT};
use crate::store::peer_cache::CacheKey;
use crate::{Delivery, DeviceId, Stamp};

/// That share is this many bytes, and the acknowledged ones over `SHARE_DIVISOR`.
const MIN_SHARE_BYTES: u64 = 256;
const SHARE_DIVISOR: u64 = 4;

/// The most requests that a session remembers, which is as many as the peer keeps.
const MAX_RECEIVED_COUNT: usize = 128;

const DAY_S: u64 = 86_400;

/// The latest version of each request that the peer has sent or been sent. A full neighborhood evicts a closing first, and then
/// takes the open request again. Only later versions are sent, or both would circulate for as long as the sessions last.
#[derive(Default)]
struct CarriedVersions(BTreeMap<DeviceId, Stamp>);

impl CarriedVersions {
    fn record_version(&mut self, device: DeviceId, version: Stamp) {
        let latest = self.0.entry(device).or_insert(version);
        *latest = version.max(*latest);
    }

    fn is_news(&self, device: DeviceId, version: Stamp) -> bool {
        self.0.get(&device) < Some(&version)
    }
}

#[derive(Default)]
pub struct JoinRequestGossip {
    versions: CarriedVersions,
    /// A live peer's open requests, each with the time of its arrival. They are sent once, and a full neighborhood refuses or
    /// evicts them.
    received: BTreeMap<DeviceId, (JoinRequest, u64)>,
    sent_bytes: u64,
    /// The value of [`CacheKey::JoinRequestCursor`] at the first call, and its present one.
    initial_cursor: Option<Option<DeviceId>>,
    cursor: Option<DeviceId>,
    /// The stream offset of the end of the requests that have followed the peer's `Synced`. The link can be cut before them.
    late_offset: u64,
}

impl JoinRequestGossip {
    pub fn record_request(&mut self, request: &JoinRequest, inputs: &Inputs<'_>) {
        self.versions.record_version(request.device, request.version);
        if request.boards.is_empty() || !inputs.config.is_live {
            self.received.remove(&request.device);
            return;
        }
        self.received.insert(request.device, (request.clone(), inputs.now.wall_s));
        if self.received.len() > MAX_RECEIVED_COUNT {
            let requests = self.received.values().map(|(request, _)| request);
            let device =
                requests.max_by_key(|request| request.get_rank()).expect("received is not empty").device;
            self.received.remove(&device);
        }
    }

    /// Delivers the nearest of the peer's requests again that the neighborhood lacks, if that now has room.
    pub fn restore_request(&mut self, inputs: &Inputs<'_>, channel: &mut Channel) {
        let neighborhood = inputs.state.relay().neighborhood();
        self.received.retain(|device, (request, arrival_s)| {
            let is_replaced =
                neighborhood.requests.get(device).is_some_and(|(known, _)| known.version > request.version);
            *device == inputs.config.peer
                || (!is_replaced && arrival_s.abs_diff(inputs.now.wall_s) < request.get_lifetime_s())
        });
        let requests = self.received.values().map(|(request, _)| request);
        let missing = requests.filter(|request| !neighborhood.requests.contains_key(&request.device));
        let Some(request) = missing.min_by_key(|request| request.get_rank()) else { return };
        let mut stored_request = request.clone();
        stored_request.count_hop(inputs.now.wall_s);
        if neighborhood.accepts_request(&stored_request) {
            channel.deliveries.push(Delivery::JoinRequest(request.clone()));
        }
    }

    /// Whether `send_requests` has work also without a change of the state.
    pub fn has_cursor(&self) -> bool {
        self.cursor.is_some()
    }

    pub fn send_requests(&mut self, inputs: &Inputs<'_>, peer: &Peer, channel: &mut Channel) {
        let (state, key) = (inputs.state, CacheKey::JoinRequestCursor(inputs.config.peer));
        let initial_cursor = *self.initial_cursor.get_or_insert_with(|| {
            self.cursor = key.load_value(inputs.store);
            self.cursor
        });
        let share_bytes = if peer.is_synced {
            u64::MAX
        } else {
            MIN_SHARE_BYTES + channel.link.acked_bytes / SHARE_DIVISOR
        };
        // In a large fleet, a request would otherwise reach every tablet, and none of the distant ones serves it.
        let is_fleet_large = inputs.get_allowance(false).is_some();
        let max_rank = state.relay().neighborhood().get_max_request_rank(MAX_DEMAND_RANK);
        let is_unsent = |(request, _): &&(JoinRequest, u64)| {
            let is_distant =
                is_fleet_large && !request.boards.is_empty() && request.get_demand_rank() >= max_rank;
            request.device != inputs.config.peer
                && !is_distant
                && self.versions.is_news(request.device, request.version)
        };
        let mut requests: Vec<_> = state.relay().neighborhood().requests.values().filter(is_unsent).collect();
        if let Some(cursor) = initial_cursor {
            requests.sort_by_key(|(request, _)| request.device <= cursor);
        }
        let (mut last_device, earlier_bytes) = (self.cursor, self.sent_bytes);
        for (request, arrival_s) in requests {
            let is_foreign = request.device != state.device();
            if is_foreign && initial_cursor.is_some() && self.sent_bytes > share_bytes {
                continue;
            }
            let start_length = channel.output.len();
            channel.send(create_message(request, inputs.now.wall_s.saturating_sub(*arrival_s), state));
            self.versions.record_version(request.device, request.version);
            if is_foreign {
                last_device = Some(request.device);
                self.sent_bytes += (channel.output.len() - start_length) as u64;
            }
        }
        if peer.is_synced && self.cursor.is_some() && self.sent_bytes > earlier_bytes {
            self.late_offset = channel.get_output_offset();
            channel.send(Message::AckRequest(Vec::new()));
        }
        if channel.link.acked_bytes < self.late_offset {
            return;
        }
        let cursor = last_device.filter(|_| self.sent_bytes > share_bytes);
        if std::mem::replace(&mut self.cursor, cursor) != cursor {
            channel.deliveries.push(cursor.map_or(key.remove_value(), |device| key.store_value(&device)));
        }
    }
}

/// `age_s` is the time since `request` has arrived.
fn create_message(request: &JoinRequest, age_s: u64, state: &State) -> Message {
    let JoinRequest {
        device,
        version,
        ref boards,
        hop_count,
        ref snapshot_boards,
        ref joining_boards,
        wait_s,
    } = *request;
    let is_verification = device == state.device()
        && !state.freshness().lag().needs_history
        && !state.snapshot_needs().select_relayed_replacements().is_empty();
    Message::JoinRequest(wire::JoinRequest {
        device,
        version,
        boards: boards.clone().into(),
        hop_count: if is_verification { VERIFICATION_HOP_COUNT } else { hop_count },
        snapshot_boards: snapshot_boards.clone().into(),
        joining_boards: joining_boards.clone().into(),
        wait_days: (wait_s / DAY_S).saturating_sub(age_s / DAY_S).try_into().unwrap_or(u8::MAX),
    })
}

impl From<wire::JoinRequest> for JoinRequest {
    fn from(request: wire::JoinRequest) -> Self {
        let wire::JoinRequest {
            device,
            version,
            boards,
            hop_count,
            snapshot_boards,
            joining_boards,
            wait_days,
        } = request;
        let wait_s = u64::from(wait_days) * DAY_S;
        Self {
            device,
            version,
            boards: boards.set,
            hop_count,
            snapshot_boards: snapshot_boards.set,
            joining_boards: joining_boards.set,
            wait_s,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_session_sends_no_version_below_one_that_it_has_carried() {
        let (device, open) = (DeviceId(1), Stamp::default());
        let (mut versions, closed) = (CarriedVersions::default(), open.successor());
        [closed, open].into_iter().for_each(|version| versions.record_version(device, version));
        let is_sent = [open, closed, closed.successor()].map(|version| versions.is_news(device, version));
        assert_eq!(is_sent, [false, false, true]);
    }
}
