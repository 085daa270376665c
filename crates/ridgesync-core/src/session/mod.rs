//! One meeting with one peer, over any reliable and authenticated byte stream. See `docs/protocol.md`.
//!
//! [`Session`] only routes messages to its components, and polls them: `opening` agrees on the first sets, `fetch`
//! makes requests, `serve` answers the peer's, and `announce` keeps the peer informed while the link lasts.

mod announce;
mod channel;
mod chunks;
mod codec;
mod config;
mod fetch;
mod frames;
mod history;
mod hub;
mod link;
mod names;
mod opening;
mod peer_messages;
mod serve;
mod sets;
mod wire;

use std::sync::Arc;

use self::announce::{Announce, NeighborGossip, ReportExchange, send_likely_neighbors};
use self::channel::{Channel, Inputs, Peer};
use self::chunks::Reassembly;
pub use self::codec::{EntryCodec, FrameDecoder, FrameEncoder, WireCodec};
pub use self::config::{Context, Progress, SessionConfig, SessionError};
use self::fetch::{CrewRole, Fetch};
pub use self::hub::{Hub, ProtocolPath};
use self::hub::{LinkState, Registration};
use self::link::Link;
use self::opening::Opening;
use self::peer_messages::{deliver_peer_boards, observe_request, receive_inventory, record_stored_entries};
use self::serve::{Holds, Serve};
use self::sets::{Baseline, Encoding, WireSet};
pub use self::wire::PROTOCOL_VERSION;
use self::wire::{Message, Phase, Purpose, Request, read_frame};
use crate::delivery::Download;
use crate::state::{JoinRequest, RefillRequest};
use crate::store::StoreError;
use crate::{BoardSet, Delivery, DotSet, Time};

/// The peer keeps a set until this side acknowledges its removal, which it does after this many.
const MAX_RETIRED_SET_COUNT: usize = 4;

/// A live session records that the peer was met at most this often.
const MEETING_INTERVAL_S: u64 = 600;

/// The protocol state of one connection. It only reads the replica, so sessions run in parallel.
///
/// After every [`Session::receive`] or [`Session::poll_transmit`], failed ones included, the host ingests
/// [`Session::take_deliveries`], advances and flushes the replica, and only then polls the session again.
/// It need not wait for deliveries that are all [`Delivery::is_advisory`].
/// It may call `receive` meanwhile, and must drop the session if an ingest fails.
/// It polls until `None`, and again when bytes arrive, the view or [`Hub::version`] changes, or
/// [`Session::next_deadline_ms`] passes. [`crate::local`] is the smallest such host.
pub struct Session {
    config: SessionConfig,
    hub: Registration,
    components: Components,
    /// The start of a frame that has not arrived whole.
    input: Vec<u8>,
}

/// The parts of a session that change.
struct Components {
    channel: Channel,
    peer: Peer,
    opening: Opening,
    crew: CrewRole,
    fetch: Fetch,
    serve: Serve,
    announce: Announce,
    gossip: NeighborGossip,
    reports: ReportExchange,
    reassembly: Reassembly,
    retired_set_count: usize,
    /// What the peer and the replica have been told.
    is_unsubscribed: bool,
    has_sent_synced: bool,
    download: Option<Download>,
    /// The wall time of the last `Met`, and the number of names that the peer had then.
    last_meeting: Option<(u64, u32)>,
    is_peer_synced: bool,
    /// Whether the peer's first request on its active boards spanned many archived entries.
    has_long_catch_up: bool,
}

impl Session {
    /// Starts a session on a new connection. `hub` is the same for all sessions of the device.
    pub fn new(config: SessionConfig, hub: &Hub, context: &Context<'_>) -> Self {
        let (state, now_ms) = (&context.view.0, context.now.monotonic_ms);
        let hub = hub.register(state.is_archive && config.is_peer_archive);
        let encoding = if config.has_common_codec { Encoding::Compact } else { Encoding::Plain };
        let mut channel =
            Channel::new(Link::new(&config, state.is_archive, now_ms), encoding, Arc::new(WireCodec));
        let reassembly = Reassembly::load(context.store, state.is_archive.then_some(config.peer));
        let opening = Opening::start(
            &create_inputs(&config, &hub, context),
            reassembly.describe_partial_frame(),
            &mut channel,
        );
        if !state.is_archive {
            let SessionConfig { peer, is_peer_archive, .. } = config;
            let link = LinkState {
                peer,
                is_peer_archive,
                is_uplink: channel.link.is_uplink(),
                ..LinkState::default()
            };
            hub.lock_scheduler().insert_link(hub.id, link, now_ms);
        }
        let components = Components {
            channel,
            peer: Peer::default(),
            opening,
            crew: CrewRole::default(),
            fetch: Fetch::default(),
            serve: Serve::default(),
            announce: Announce::default(),
            gossip: NeighborGossip::default(),
            reports: ReportExchange::default(),
            reassembly,
            retired_set_count: 0,
            is_unsubscribed: false,
            has_sent_synced: false,
            download: None,
            last_meeting: None,
            is_peer_synced: false,
            has_long_catch_up: false,
        };
        Self { config, hub, components, input: Vec::new() }
    }

    /// Replaces the [`WireCodec`] of a new session. The peer needs a matching `codec`.
    pub fn with_codec(mut self, codec: Arc<dyn EntryCodec>) -> Self {
        self.components.channel.codec = codec;
        self
    }

    /// Makes a new session report this device under `name`, for the fleet view of archives.
    pub fn with_device_name(mut self, name: &str) -> Self {
        self.components.reports.device_name = Some(name.into());
        self
    }

    /// Stops or resumes asking for relay data, for example at a quota.
    pub fn set_relay(&mut self, relay: bool) {
        self.components.peer.news_count += u64::from(relay && !self.config.relay);
        self.config.relay = relay;
    }

    /// Tells the session that the host has computed, written or queued for it for `working_ms` since the last such call,
    /// instead of waiting for the link. Without these calls, a slow device takes a local link for an uplink.
    pub fn record_work(&mut self, working_ms: u32) {
        self.components.channel.link.record_work(working_ms);
    }

    /// Processes the next bytes of the stream, in any chunking. Empty `bytes` say that the link has carried a part of
    /// the next ones, which keeps a slow link from timing out.
    pub fn receive(&mut self, bytes: &[u8], context: &Context<'_>) -> Result<(), SessionError> {
        let (inputs, components) = (create_inputs(&self.config, &self.hub, context), &mut self.components);
        check_revocation(&inputs)?;
        components.channel.link.record_received(bytes.len(), context.now.monotonic_ms);
        self.hub.lock_scheduler().record_received(self.hub.id, context.now.monotonic_ms);
        self.input.extend_from_slice(bytes);
        let (mut remaining, first_index) = (self.input.as_slice(), components.channel.deliveries.len());
        let mut receive_frames = || -> Result<(), SessionError> {
            while let Some(message) = read_frame(&mut remaining)? {
                components.receive_message(message, &inputs)?;
            }
            Ok(())
        };
        let result = receive_frames();
        if remaining.len() < self.input.len() {
            self.input = remaining.to_vec();
        }
        components.finish_receiving(first_index, &inputs);
        result
    }

    /// Returns the next bytes to send, if any.
    pub fn poll_transmit(&mut self, context: &Context<'_>) -> Result<Option<Vec<u8>>, SessionError> {
        let (inputs, components) = (create_inputs(&self.config, &self.hub, context), &mut self.components);
        check_revocation(&inputs)?;
        let (timeout_ms, silence_ms) = components.channel.link.get_timeout_ms();
        if context.now.monotonic_ms >= timeout_ms {
            return Err(SessionError::Timeout(silence_ms));
        }
        components.channel.wake_ms = u64::MAX;
        match components.poll_components(&inputs) {
            Err(SessionError::Store(StoreError::DamagedEntries(range))) => {
                // The replica forgets them, and the next poll plans without them.
                components.channel.deliveries.push(Delivery::Damaged(range));
                components.channel.wake_ms = context.now.monotonic_ms;
            }
            result => result?,
        }
        Ok(components.take_output(context.now))
    }

    /// Returns an acknowledgement or a keep-alive, if one is due. It plans and encodes nothing. A host calls it while
    /// it postpones [`Session::poll_transmit`], which keeps the peer's window open and the peer from timing out.
    pub fn poll_keep_alive(&mut self, now: Time) -> Option<Vec<u8>> {
        self.components.channel.link.report_postponement(now.monotonic_ms);
        self.components.take_output(now)
    }

    /// What the replica must ingest, in order, before the next poll.
    pub fn take_deliveries(&mut self) -> Vec<Delivery> {
        std::mem::take(&mut self.components.channel.deliveries)
    }

    /// The monotonic time of the next poll, unless something else causes one earlier.
    pub fn next_deadline_ms(&self) -> u64 {
        let Channel { wake_ms, link, .. } = &self.components.channel;
        link.get_keep_alive_ms().min(link.get_timeout_ms().0).min(*wake_ms)
    }

    /// How far the session has come, as of the last poll.
    pub fn progress(&self) -> Progress {
        let channel = &self.components.channel;
        Progress { is_uplink: channel.link.is_uplink(), ..channel.progress }
    }

    /// Whether encoded frames that the peer's boards need are waiting for the link.
    pub fn has_urgent_frames(&self) -> bool {
        self.components.serve.has_urgent_frames()
    }
}

impl Components {
    fn receive_message(&mut self, mut message: Message, inputs: &Inputs<'_>) -> Result<(), SessionError> {
        let (channel, peer) = (&mut self.channel, &mut self.peer);
        channel.share_table(peer, inputs.state);
        if matches!(message, Message::Hello(_)) == peer.hello.is_some() {
            return Err(SessionError::Unexpected { message: "Hello", circumstance: "twice, or not first" });
        }
        match message {
            Message::Hello(hello) => self.opening.receive_hello(hello, peer, channel),
            Message::Ack(byte_count, working_ms) => {
                channel.link.record_peer_work(working_ms);
                if let Some(is_uplink) = channel.link.record_ack(byte_count, inputs.now.monotonic_ms) {
                    channel.send(Message::LinkMeasured { is_uplink });
                    self.opening.remember_class(is_uplink, inputs, channel);
                }
                channel.sets.record_ack(channel.link.acked_bytes);
            }
            Message::LinkMeasured { is_uplink } => {
                channel.link.record_class(is_uplink);
                self.opening.remember_class(is_uplink, inputs, channel);
            }
            Message::Notices(notices) => channel.deliveries.push(Delivery::Notices(notices)),
            Message::Base(base) => self.opening.receive_base(&base, inputs, channel)?,
            Message::BaseRejected(mismatch) => {
                self.opening.receive_rejection(mismatch.as_ref(), channel)?;
                (self.fetch, self.announce, self.gossip, channel.sent_dots) = Default::default();
                self.is_unsubscribed = false;
            }
            // The dialer has sent it before it learned of the rejection.
            _ if !self.opening.has_sets => {}
            Message::Dots(code) => channel.sets.receive_dots(&code)?,
            Message::DotsPart(bytes) => {
                channel.deliveries.push(Delivery::KnownDots(channel.sets.receive_dots_part(&bytes)?))
            }
            Message::Boards(code) => channel.sets.receive_boards(&code)?,
            _ => {
                self.opening.confirm_base();
                self.retired_set_count += channel.sets.import_sets(&mut message)?;
                if self.retired_set_count >= MAX_RETIRED_SET_COUNT {
                    (self.retired_set_count, channel.link.is_ack_due) = (0, true);
                }
                self.route_message(message, inputs)?;
            }
        }
        Ok(())
    }

    /// Handles a message whose sets are filled in.
    fn route_message(&mut self, message: Message, inputs: &Inputs<'_>) -> Result<(), SessionError> {
        let (channel, peer) = (&mut self.channel, &mut self.peer);
        match message {
            Message::Inventory(inventory) => {
                if self.serve.is_idle() {
                    peer.known_dots = peer.known_dots.union(&std::mem::take(&mut channel.sent_dots));
                }
                receive_inventory(inventory, inputs, peer, channel);
            }
            Message::Baseline(sets) => {
                channel.deliveries.extend(Baseline::from(&sets).store(inputs.store, inputs.config.peer));
                self.crew.baseline = Some(sets);
            }
            Message::Neighbors([one_hop, two_hops]) => {
                channel.deliveries.push(Delivery::Neighbors([
                    BoardSet::default(),
                    one_hop.set,
                    two_hops.set,
                ]));
            }
            Message::JoinRequest(wire::JoinRequest {
                device,
                version,
                boards,
                hop_count,
                needs_snapshots,
            }) => {
                self.gossip.record_join_request(device, version);
                channel.deliveries.push(Delivery::JoinRequest(JoinRequest {
                    device,
                    version,
                    boards: boards.set,
                    hop_count,
                    needs_snapshots,
                }));
            }
            Message::RefillRequest(wire::RefillRequest { archive, time_s, dots }) => {
                self.gossip.record_refill_request(archive, time_s);
                let (request, is_direct) =
                    (RefillRequest { time_s, dots: dots.set }, archive == inputs.config.peer);
                if inputs.state.neighborhood.accepts_refill_request(archive, &request, is_direct) {
                    channel.deliveries.push(Delivery::RefillRequest(archive, request));
                }
            }
            Message::Claim(number, claim) => {
                // The end of the peer's download counts only after this device has fetched its share of it.
                let is_served = claim.as_ref().is_some_and(|claim| claim.phase == Phase::Served);
                peer.news_count += u64::from(is_served);
                inputs.hub.update_link(|link| {
                    (link.peer_claim, link.is_settled) = (claim, link.is_settled && !is_served)
                });
                peer.unconfirmed_claim_number = Some(number);
            }
            Message::ClaimSeen(number) => inputs.hub.update_link(|link| link.seen_claim_number = number),
            Message::Subscribed(is_subscribed) => peer.is_unsubscribed = !is_subscribed,
            Message::Push(push) => self.announce.receive_push(&push, channel)?,
            Message::Receipt(bytes) => record_stored_entries(
                DotSet::decode(&bytes, &DotSet::new(), Encoding::Plain)?,
                inputs,
                channel,
            ),
            Message::Report(report) => self.reports.receive_report(report, inputs, channel)?,
            Message::ReportsStored { count, without_profile } => {
                self.reports.receive_confirmation(count, &without_profile, inputs, channel)?
            }
            Message::Synced => self.is_peer_synced = true,
            Message::Request(stream, request) => {
                if let Request::CatchUp(wire::CatchUp { from, purpose: Purpose::Active(_), .. }) = &*request {
                    let span = || inputs.state.archived.difference(from).count_dots();
                    self.has_long_catch_up =
                        inputs.state.is_archive && span() >= inputs.get_tuning().min_long_span;
                }
                observe_request(stream, &request, inputs, peer, channel);
                self.serve.receive_request(stream, *request)?;
            }
            Message::Cancel(stream) => self.serve.cancel_stream(stream, channel),
            Message::Response(stream, response) => {
                if let Some(response) =
                    self.reassembly.insert_response(stream, response, &mut channel.deliveries)?
                {
                    self.fetch.receive_response((stream, response), inputs, channel)?;
                }
            }
            _ => unreachable!("receive_message handles the other messages"),
        }
        Ok(())
    }

    /// Completes the deliveries from `first_index` on, which one call of `receive` has made.
    fn finish_receiving(&mut self, first_index: usize, inputs: &Inputs<'_>) {
        let (channel, config) = (&mut self.channel, inputs.config);
        self.fetch.deliver_buffered(channel);
        channel.deliveries.extend(self.reassembly.take_delivery());
        self.announce.count_peer_steps(&channel.deliveries[first_index..]);
        let has_deliveries = channel.deliveries.len() > first_index;
        // It precedes the entries, so that they are never stored without being pinned.
        if config.is_peer_archive && !inputs.state.is_archive && has_deliveries {
            let dots = channel.received_dots.filter_devices(|device| device == config.peer);
            channel
                .deliveries
                .splice(first_index..first_index, (!dots.is_empty()).then_some(Delivery::Pinned(dots)));
        }
        let download = self.fetch.describe_download(inputs.state.is_archive);
        // The first report replaces that of an earlier session, which may have ended within a response.
        if (has_deliveries || self.download.is_some())
            && (self.download.replace(download) != Some(download)
                || (has_deliveries && download != Download::Idle))
        {
            channel.deliveries.push(Delivery::Download(config.peer, download));
        }
        inputs.hub.update_link(|link| link.is_uplink = channel.link.is_uplink());
    }

    fn poll_components(&mut self, inputs: &Inputs<'_>) -> Result<(), SessionError> {
        let (channel, peer) = (&mut self.channel, &mut self.peer);
        channel.share_table(peer, inputs.state);
        self.opening.send_notices(inputs.state, channel);
        let may_fetch = self.crew.poll_start(inputs, channel);
        // On an uplink the first sets are named as late as possible, when the least differs.
        if !self.opening.has_sets
            && inputs.config.is_dialer
            && may_fetch
            && (!channel.link.is_uplink() || Fetch::take_urgent_turn(inputs, channel))
        {
            self.opening.propose_base(self.crew.leader_baseline.take(), inputs, channel);
        }
        if self.opening.has_sets {
            let requests = if may_fetch {
                self.fetch.poll_requests(inputs, (peer, &mut self.crew), channel)
            } else {
                Vec::new()
            };
            for (stream, request) in requests {
                if let Request::CatchUp(wire::CatchUp { from, purpose: Purpose::Active(_), .. }) = &request {
                    // The request must follow in any case, since its stream counts as open.
                    let result = self.announce.prepare_request(from, inputs, channel);
                    channel.deliveries.extend(result.err().map(report_damage).transpose()?);
                }
                channel.send(Message::Request(stream, Box::new(request)));
            }
            self.poll_announcements(inputs)?;
            self.poll_responses(inputs)?;
            self.reports.poll_reports(self.fetch.has_finished(), inputs, &self.peer, &mut self.channel);
        }
        self.report_progress(inputs);
        Ok(())
    }

    fn poll_announcements(&mut self, inputs: &Inputs<'_>) -> Result<(), StoreError> {
        let (channel, peer) = (&mut self.channel, &mut self.peer);
        self.announce.poll_announcements(self.serve.is_serving_urgent(), inputs, peer, channel)?;
        self.gossip.poll_requests(inputs, peer, channel);
        let claim = self.gossip.take_changed_claim(inputs, channel);
        for message in claim.into_iter().chain(peer.unconfirmed_claim_number.take().map(Message::ClaimSeen)) {
            // A leader needs its followers' cuts, and they need to know what it has got.
            self.announce.send_inventory(false, inputs, channel)?;
            channel.send(message);
        }
        let is_standby = inputs.is_standby();
        if std::mem::replace(&mut self.is_unsubscribed, is_standby) != is_standby {
            peer.news_count += u64::from(!is_standby);
            channel.send(Message::Subscribed(!is_standby));
        }
        Ok(())
    }

    fn poll_responses(&mut self, inputs: &Inputs<'_>) -> Result<(), SessionError> {
        let (channel, peer, config) = (&mut self.channel, &mut self.peer, inputs.config);
        // Of two devices at most one waits for the other's entries.
        let takes_uploads = inputs.state.is_archive
            || (inputs.state.is_gateway() && !config.is_dialer && !config.is_peer_archive);
        let is_awaiting_urgent = self.fetch.is_awaiting_urgent();
        let holds = Holds { is_awaiting_urgent, awaits_upload: takes_uploads && is_awaiting_urgent };
        if let Some(cut) = self.serve.poll_responses(inputs, (peer, holds), channel)? {
            self.opening.renew_baseline(cut, inputs, peer, channel);
            if std::mem::take(&mut self.has_long_catch_up) && channel.link.is_uplink() && peer.is_relaying() {
                send_likely_neighbors(inputs, peer, channel);
            }
            // Announcements have waited for the response.
            channel.wake_ms = inputs.now.monotonic_ms;
        }
        if std::mem::take(&mut channel.sets.has_sent_parts) {
            inputs.hub.count_path(ProtocolPath::SetInParts);
        }
        Ok(())
    }

    fn report_progress(&mut self, inputs: &Inputs<'_>) {
        let (channel, Inputs { state, config, now, .. }) = (&mut self.channel, *inputs);
        // A leader's download can have brought all that the archive had at the start of this session.
        let start_s = self
            .peer
            .hello
            .as_ref()
            .and_then(|hello| hello.archive_time_s)
            .filter(|_| !channel.progress.is_current);
        channel.progress.is_current |= start_s.zip(state.get_current_age()).is_some_and(|(start_s, age)| {
            age.archive == config.peer && age.time_s >= start_s && self.crew.has_followed
        });
        if self.fetch.has_finished()
            && self.reports.is_settled(inputs)
            && !std::mem::replace(&mut self.has_sent_synced, true)
        {
            channel.send(Message::Synced);
        }
        channel.progress.is_complete = self.has_sent_synced && self.is_peer_synced;
        let is_busy = !channel.progress.is_complete || self.fetch.is_awaiting() || !self.serve.is_idle();
        channel.link.set_busy(is_busy, now.monotonic_ms);
        let name_count = self.peer.inventory.as_ref().map_or(0, |inventory| inventory.name_count);
        let is_due = |(met_s, count): (u64, u32)| {
            met_s.abs_diff(now.wall_s) >= MEETING_INTERVAL_S || count != name_count
        };
        if channel.progress.is_current
            && !self.fetch.is_awaiting_urgent()
            && self.last_meeting.is_none_or(is_due)
        {
            self.last_meeting = Some((now.wall_s, name_count));
            deliver_peer_boards(inputs, &self.peer, channel);
            channel.deliveries.push(Delivery::Met { peer: config.peer, is_archive: config.is_peer_archive });
        }
    }

    /// Adds an acknowledgement if one is due.
    fn take_output(&mut self, now: Time) -> Option<Vec<u8>> {
        let channel = &mut self.channel;
        if let Some(byte_count) = channel.link.take_ack(
            !channel.output.is_empty(),
            self.fetch.is_awaiting_urgent(),
            now.monotonic_ms,
        ) {
            let working_ms = channel.link.take_unreported_work();
            channel.send(Message::Ack(byte_count, working_ms));
        }
        (!channel.output.is_empty()).then(|| {
            channel.link.record_write(
                channel.output.len(),
                std::mem::take(&mut channel.is_output_timed),
                now.monotonic_ms,
            );
            std::mem::take(&mut channel.output)
        })
    }
}

fn create_inputs<'a>(config: &'a SessionConfig, hub: &'a Registration, context: &Context<'a>) -> Inputs<'a> {
    Inputs { view: context.view, state: &context.view.0, store: context.store, now: context.now, config, hub }
}

fn check_revocation(inputs: &Inputs<'_>) -> Result<(), SessionError> {
    let peer = inputs.config.peer;
    if inputs.view.is_revoked(peer) { Err(SessionError::Revoked(peer)) } else { Ok(()) }
}

/// The delivery that makes the replica forget damaged entries. Any other error ends the session.
fn report_damage(error: StoreError) -> Result<Delivery, StoreError> {
    match error {
        StoreError::DamagedEntries(range) => Ok(Delivery::Damaged(range)),
        _ => Err(error),
    }
}
