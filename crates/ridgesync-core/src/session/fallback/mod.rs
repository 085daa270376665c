//! Exchanges the requests of blocked tablets, and the bytes of the bundles that answer them. See `docs/internals/fallback.md`.
//!
//! Each side states what it has and takes for each request, and the other sends the bytes that continue that. A session between
//! devices without an open request sends nothing.

mod answer;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use self::answer::{deliver_news, import_answer, plan_answer, write_answer};
use super::channel::{Channel, Inputs, Peer};
use super::fetch::{CrewRole, Fetch};
use super::hub::ProtocolPath;
use super::serve::Serve;
use super::streams::{ACTIVE, CREW_BOARDS, NEIGHBORHOOD, REFILL};
use super::wire::Message;
use super::wire::fallback::{FallbackMessage, FlowStatus, Statement};
use super::work::{PendingWork, Work};
use crate::state::{BundleId, FallbackNeed, FallbackNews, FallbackRequest, FlowPart, MAX_LAG_S, State};
use crate::{DecodeError, DeviceId};

/// Statements take about this many bytes before this side's boards are current.
const MAX_LEADING_LENGTH: usize = 2 << 10;

/// With less room for snapshots, a relay's uplink carries bundles at once.
const MIN_PREFETCH_BYTES: u64 = 16 << 20;

/// In a large fleet, only the tablets within this many meetings of a requester relay its first attempt.
const MAX_NEAR_HOP_COUNT: u8 = 2;

/// Beyond this many, a session forgets the statuses of the requests that its device has dropped.
const MAX_REMEMBERED_COUNT: usize = 4_096;

/// The most bytes of a bundle in one message.
const UPLINK_PART_LENGTH: u32 = 2 << 10;
const LOCAL_PART_LENGTH: u32 = 4 << 10;

/// Parts earn this many bytes of the link for each byte of prefetching, and one for each of other responses.
const PREFETCH_RATIO: i64 = 7;
const MAX_CREDIT_BYTES: i64 = 64 << 10;

#[derive(Default)]
pub(super) struct FallbackExchange {
    /// The latest status of each side, by requester.
    sent: BTreeMap<DeviceId, FlowStatus>,
    received: BTreeMap<DeviceId, FlowStatus>,
    /// The needs that have arrived since the last poll, which the view may lack.
    new_needs: BTreeMap<(DeviceId, u64), Arc<FallbackNeed>>,
    /// The end of the bytes that have been sent. Once the peer has settled them, a later status replaces it.
    sent_positions: BTreeMap<DeviceId, (BundleId, u32)>,
    /// The requesters whose status has arrived since their last part was sent.
    restated: BTreeSet<DeviceId>,
    /// The attempts for which this session has written a bundle, or has failed to.
    answered: BTreeSet<(DeviceId, u64)>,
    /// The attempts for which it has had the derived repairs published.
    demanded: BTreeSet<(DeviceId, u64)>,
    /// Whether this session has brought a part of this device's own bundle.
    has_own_part: bool,
    /// The requester of the last part. The flows take turns.
    last_requester: Option<DeviceId>,
    first_part_offset: Option<u64>,
    statement_length: usize,
    /// While parts wait, the stream offset at the last poll, and the bytes that they may take before the responses' next turn.
    share: Option<(u64, i64)>,
    /// The messages other than `Settled` in each direction, and those that their receiver has settled.
    sent_count: u32,
    settled_sent_count: u32,
    received_count: u32,
    settled_received_count: u32,
    /// Whether the last poll has left anything to send or to ingest.
    is_busy: bool,
}

impl FallbackExchange {
    pub fn receive_message(
        &mut self,
        message: FallbackMessage,
        inputs: &Inputs<'_>,
        channel: &mut Channel,
    ) -> Result<(), DecodeError> {
        let is_counted = !matches!(message, FallbackMessage::Settled(_));
        self.received_count = self.received_count.wrapping_add(is_counted.into());
        match message {
            FallbackMessage::Statement(statement) => self.receive_statement(*statement, inputs, channel)?,
            FallbackMessage::Part(part) => {
                self.has_own_part |= part.requester == inputs.state.device();
                channel.deliveries.push(deliver_news(FallbackNews::Part(part)))
            }
            FallbackMessage::Settled(count) => self.settled_sent_count = count,
        }
        if self.settled_sent_count == self.sent_count {
            std::mem::take(&mut self.restated)
                .iter()
                .for_each(|requester| _ = self.sent_positions.remove(requester));
        }
        Ok(())
    }

    /// Sends the statements that have changed. They lead a meeting, so that a short one carries the acknowledgements.
    pub fn poll_statements(&mut self, crew: &CrewRole, inputs: &Inputs<'_>, channel: &mut Channel) {
        let (state, fallback) = (inputs.state, inputs.state.relay().fallback());
        self.new_needs.clear();
        if self.sent.len() > MAX_REMEMBERED_COUNT {
            self.sent.retain(|requester, _| fallback.requests().contains_key(requester));
        }
        self.is_busy = false;
        let mut requests = Vec::from_iter(fallback.requests());
        // Each meeting starts with other requests.
        let first_index = inputs.now.wall_s as usize % requests.len().max(1);
        requests.rotate_left(first_index);
        requests.sort_by_key(|(requester, _)| **requester != state.device());
        for (&requester, request) in requests {
            let (is_own, peer_status) = (requester == state.device(), self.received.get(&requester));
            let is_offered = request.need.is_some() && is_forwarded(requester, inputs, channel);
            // A source also asks whether its bundle is still needed, since a closing is only stated in reply.
            let is_source =
                fallback.flows().get(&requester).is_some_and(|flow| flow.bundle.source == state.device());
            if !is_offered
                && !is_source
                && !peer_status.is_some_and(|status| status.is_open)
                && !self.sent.contains_key(&requester)
            {
                continue;
            }
            let takes_bytes = !channel.lifecycle.is_serving_only()
                && (is_own
                    || (inputs.is_relaying()
                        && !crew.is_relay_delegated(inputs, &channel.link)
                        && !is_postponed(request, inputs, channel)));
            let status = FlowStatus {
                version: request.version,
                is_open: request.need.is_some(),
                position: fallback.get_position(requester),
                max_end: if takes_bytes { state.budget().get_max_flow_end(requester) } else { 0 },
            };
            // A full device can evict a closing, and learn the open request again. That must not circulate.
            if self.sent.get(&requester).is_some_and(|sent| *sent == status || sent.version > status.version)
            {
                continue;
            }
            if self.statement_length >= MAX_LEADING_LENGTH && !channel.lifecycle.is_current() {
                self.is_busy = true;
                break;
            }
            let known = [self.sent.insert(requester, status), peer_status.copied()];
            let is_known =
                known.iter().flatten().any(|known| known.version.attempt >= status.version.attempt);
            let statement = Statement {
                requester,
                status,
                hop_count: request.hop_count,
                lifetime_s: if is_own {
                    request.lifetime_s
                } else {
                    request.get_remaining_s(inputs.now.wall_s)
                },
                need: request
                    .need
                    .as_deref()
                    .filter(|_| !is_known && (is_offered || peer_status.is_some()))
                    .cloned(),
            };
            let start_length = channel.output.len();
            self.send_message(FallbackMessage::Statement(Box::new(statement)), channel);
            self.statement_length += channel.output.len() - start_length;
        }
    }

    /// Imports, writes or sends a part of a bundle, after [`Self::poll_statements`]. Returns whether a part has taken the turn of
    /// the responses.
    pub fn poll_flows(
        &mut self,
        (serve, fetch): (&Serve, &Fetch),
        inputs: &Inputs<'_>,
        peer: &Peer,
        channel: &mut Channel,
    ) -> bool {
        // A bundle from another session may have failed to fit the disk, which ends all downloads. So it follows the urgent ones.
        let may_import = self.has_own_part
            || fetch.has_finished()
            || (fetch.has_caught_up() && !fetch.is_awaiting_urgent());
        if may_import && !channel.lifecycle.is_serving_only() {
            let deliveries = import_answer(inputs);
            if !deliveries.is_empty() {
                inputs.hub.count_path(ProtocolPath::FallbackImported);
                channel.deliveries.extend(deliveries);
                self.is_busy = true;
            }
        }
        // The peer's own boards come first.
        let may_work = peer.inventory.is_some() && !serve.describe_queue(ACTIVE..=CREW_BOARDS).is_waiting;
        self.is_busy |= self.poll_answer(may_work, inputs, channel);
        let Some(part) = self.find_next_part(inputs, channel) else {
            self.share = None;
            if !self.is_busy && self.settled_received_count != self.received_count {
                self.settled_received_count = self.received_count;
                channel.send(Message::Fallback(FallbackMessage::Settled(self.received_count)));
            }
            return false;
        };
        self.is_busy = true;
        let (link, offset) = (&channel.link, channel.get_output_offset());
        let window_bytes = match serve.is_serving_urgent() || part.requester == inputs.config.peer {
            true => link.get_urgent_window_bytes(),
            false => link.get_relay_window_bytes(),
        };
        // The window starts small, so that the requests which follow the urgent responses arrive before a short link is full.
        let first_offset = self.first_part_offset.unwrap_or(offset);
        let max_offset =
            first_offset + u64::from(LOCAL_PART_LENGTH) + 2 * link.acked_bytes.saturating_sub(first_offset);
        let has_room =
            link.count_unacked_bytes() < window_bytes && (offset < max_offset || serve.is_serving_urgent());
        // A gateway's joins are prefetching, and so are the requester's own once it is blocked.
        let has_equal_rank = serve.describe_queue(REFILL..=NEIGHBORHOOD).is_waiting
            || (serve.is_serving_urgent() && !peer.is_gateway && part.requester != inputs.config.peer);
        let ratio = if has_equal_rank { 1 } else { PREFETCH_RATIO };
        let (last_offset, credit_bytes) = self
            .share
            .filter(|_| !serve.is_idle())
            .unwrap_or((offset, ratio * i64::from(UPLINK_PART_LENGTH)));
        let earned_bytes = (offset - last_offset) as i64 * ratio;
        let mut credit_bytes = (credit_bytes + earned_bytes).min(MAX_CREDIT_BYTES);
        let is_due = may_work && credit_bytes > 0 && has_room;
        if is_due {
            credit_bytes -= part.bytes.len() as i64;
            self.send_part(part, channel);
        }
        self.share = Some((channel.get_output_offset(), credit_bytes));
        is_due
    }

    /// Whether the meeting may end: each side has stored all that the other can give.
    pub fn is_settled(&self) -> bool {
        !self.is_busy && self.settled_sent_count == self.sent_count
    }

    fn receive_statement(
        &mut self,
        statement: Statement,
        inputs: &Inputs<'_>,
        channel: &mut Channel,
    ) -> Result<(), DecodeError> {
        let Statement { requester, status, hop_count, lifetime_s, need } = statement;
        let (fallback, key) = (inputs.state.relay().fallback(), (requester, status.version.attempt));
        if let Some(need) = need {
            if !need.missing.iter().chain(&need.blockage.dependencies).all(|range| range.is_valid()) {
                return Err(DecodeError::Malformed("a fallback request has an invalid range of dots"));
            }
            self.new_needs.insert(key, Arc::new(need));
        }
        if self.received.len() > MAX_REMEMBERED_COUNT {
            self.received.retain(|requester, _| fallback.requests().contains_key(requester));
        }
        self.received.insert(requester, status);
        self.restated.extend(self.sent_positions.contains_key(&requester).then_some(requester));
        let known = fallback.requests().get(&requester);
        let known_need =
            known.filter(|known| known.version.attempt == key.1).and_then(|known| known.need.as_ref());
        let request = FallbackRequest {
            version: status.version,
            need: self.new_needs.get(&key).or(known_need).filter(|_| status.is_open).cloned(),
            // An archive is the end of every path, so it keeps the latest requests.
            hop_count: if inputs.state.role().is_archive() { 0 } else { hop_count.saturating_add(1) },
            updated_s: inputs.now.wall_s,
            lifetime_s,
        };
        let is_news = match requester == inputs.state.device() {
            true => known.is_none_or(|own| own.version < request.version),
            // A closing can follow a request that the view lacks.
            false => {
                request.need.is_some() == status.is_open
                    && (!status.is_open || fallback.accepts_request(requester, &request))
            }
        };
        channel.deliveries.extend(is_news.then(|| deliver_news(FallbackNews::Request(requester, request))));
        Ok(())
    }

    /// Writes a bundle for a request of which the peer has room for one. Returns whether there is such a request.
    fn poll_answer(&mut self, may_work: bool, inputs: &Inputs<'_>, channel: &mut Channel) -> bool {
        let (state, fallback) = (inputs.state, inputs.state.relay().fallback());
        let find_plan = |(&requester, status): (&DeviceId, &FlowStatus)| {
            let (request, key) = (fallback.requests().get(&requester)?, (requester, status.version.attempt));
            // The requester itself gets the same data from the responses.
            let is_unanswered = ![state.device(), inputs.config.peer].contains(&requester)
                && request.version.attempt == key.1
                && (status.position, fallback.get_position(requester)) == (None, None)
                && status.max_end > 0
                && !self.answered.contains(&key);
            Some((key, plan_answer(request.need.as_ref().filter(|_| is_unanswered)?, inputs)?))
        };
        let candidates = self.received.iter().take_while(|_| !channel.lifecycle.is_serving_only());
        let Some((key, plan)) = candidates.into_iter().find_map(find_plan) else { return false };
        let work = PendingWork { work: Work::RelayData, start_ms: inputs.now.monotonic_ms as i64 };
        if may_work && channel.permit.request_work(work) {
            // The bundle is written from the next view, which has the derived repairs as entries.
            if let Some(demand) = inputs.view.demand_all_repairs()
                && self.demanded.insert(key)
            {
                channel.deliveries.push(demand);
            } else {
                self.answered.insert(key);
                channel.deliveries.extend(write_answer(&plan, key, inputs));
            }
            channel.wake_ms = inputs.now.monotonic_ms;
        }
        true
    }

    /// The next bytes that the peer takes: its own first, and then those of each flow in turn.
    fn find_next_part(&self, inputs: &Inputs<'_>, channel: &Channel) -> Option<FlowPart> {
        let fallback = inputs.state.relay().fallback();
        let find_range = |(&requester, status): (&DeviceId, &FlowStatus)| {
            let flow = fallback.flows().get(&requester).filter(|_| requester != inputs.state.device())?;
            let (bundle, end) = status.position.unwrap_or((flow.bundle, 0));
            let sent = self.sent_positions.get(&requester).filter(|(sent, _)| *sent == bundle);
            let range =
                sent.map_or(end, |(_, sent_end)| end.max(*sent_end))..status.max_end.min(flow.get_end());
            // The peer lacks the latest acknowledgement if the flow starts after its end.
            let is_continued = (bundle, status.version.attempt)
                == (flow.bundle, fallback.requests()[&requester].version.attempt)
                && flow.get_end() - flow.count_bytes() <= range.start;
            (is_continued && !range.is_empty()).then_some((requester, status.version.attempt, flow, range))
        };
        let (requester, attempt, flow, range) =
            self.received.iter().filter_map(find_range).min_by_key(|(requester, .., range)| {
                let is_served = Some(*requester) <= self.last_requester;
                // A meeting that carries a single part begins with a flow that its time chooses.
                let first_rank = self.last_requester.is_none().then(|| {
                    crate::types::serialization::compute_hash(&(requester, range.start, inputs.now.wall_s))
                });
                (*requester != inputs.config.peer, first_rank, is_served)
            })?;
        let max_length = if channel.link.is_uplink() { UPLINK_PART_LENGTH } else { LOCAL_PART_LENGTH };
        let bytes = flow.read_bytes(range.start, max_length.min(range.end - range.start) as usize);
        Some(FlowPart { requester, attempt, bundle: flow.bundle, offset: range.start, bytes })
    }

    fn send_part(&mut self, part: FlowPart, channel: &mut Channel) {
        let length = part.bytes.len() as u32;
        self.first_part_offset.get_or_insert(channel.get_output_offset());
        self.sent_positions.insert(part.requester, (part.bundle, part.offset + length));
        self.restated.remove(&part.requester);
        self.last_requester = Some(part.requester);
        self.send_message(FallbackMessage::Part(part), channel);
        // A peer that awaits an urgent response seldom acknowledges unasked.
        channel.send(Message::AckRequest(Vec::new()));
        channel.is_output_timed = true;
    }

    fn send_message(&mut self, message: FallbackMessage, channel: &mut Channel) {
        self.sent_count = self.sent_count.wrapping_add(1);
        channel.send(Message::Fallback(message));
    }
}

/// Whether this relay takes no bytes for `request` yet.
fn is_postponed(request: &FallbackRequest, inputs: &Inputs<'_>, channel: &Channel) -> bool {
    is_left_to_nearer_relays(request, inputs)
        || (channel.link.is_uplink() && prefers_prefetching(request, inputs.state))
}

/// Whether an uplink leaves `request` to the prefetched snapshots, of which one download serves a whole crew. That ends once the
/// request has timed out, and on a gateway, which can then answer it itself, once it has twice.
fn prefers_prefetching(request: &FallbackRequest, state: &State) -> bool {
    let max_lifetime_s = if state.role().is_gateway() { 2 * MAX_LAG_S } else { MAX_LAG_S };
    request.need.as_ref().is_some_and(|need| need.blockage.is_stale || !need.blockage.joining.is_empty())
        && request.lifetime_s <= max_lifetime_s
        && state.budget().get_max_cached_bytes() >= MIN_PREFETCH_BYTES
}

/// Whether this tablet of a large fleet takes no bytes for the distant `request`, whose bundle would otherwise reach every
/// tablet. That ends once the request has timed out.
fn is_left_to_nearer_relays(request: &FallbackRequest, inputs: &Inputs<'_>) -> bool {
    request.hop_count > MAX_NEAR_HOP_COUNT
        && request.lifetime_s <= MAX_LAG_S
        && inputs.get_allowance(false).is_some()
}

/// Whether this side states the open request of `requester` unasked. An archive only answers, and needs no request from a tablet
/// that it serves directly.
fn is_forwarded(requester: DeviceId, inputs: &Inputs<'_>, channel: &Channel) -> bool {
    match requester == inputs.state.device() {
        true => !inputs.config.is_peer_archive,
        false => !inputs.state.role().is_archive() && (inputs.is_relaying() || !channel.link.is_uplink()),
    }
}
