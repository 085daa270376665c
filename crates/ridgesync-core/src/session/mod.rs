//! One meeting with one peer, over any reliable and authenticated byte stream.
//!
//! A session is symmetric. Each side runs rounds of requests in priority order (`schedule`, `download`),
//! serves the other's requests (`upload`), and keeps the peer informed while the link lasts (`gossip`).

mod chunks;
mod download;
mod entry_codec;
mod entry_frames;
mod flow;
mod forwarding;
mod gossip;
mod hub;
mod names;
mod resumption;
mod schedule;
mod sets;
mod snapshots;
mod steps;
mod upload;
mod wire;

use std::ops::ControlFlow;
use std::sync::Arc;

use self::chunks::Reassembly;
use self::download::Download;
pub use self::entry_codec::{EntryCodec, FrameDecoder, FrameEncoder, WireCodec};
use self::flow::Flow;
use self::gossip::{Gossip, compute_notice_digest};
pub use self::hub::Hub;
use self::hub::{Link, Registration};
use self::sets::{Baseline, Offers, Register, Registers, SummaryAttempt, load_baselines};
use self::upload::{InitialState, Upload};
pub use self::wire::PROTOCOL_VERSION;
use self::wire::{Hello, Message, Response, Step, StepCut, read_frame, write_frame};
use crate::codec::decode_dot_set;
use crate::peer_cache::Direction;
use crate::state::CoalescedStep;
use crate::store::{StoreError, StoreReader};
use crate::{DecodeError, Delivery, DeviceId, DotSet, Time, View};

/// From this round trip on, a link counts as slow.
const SLOW_ROUND_TRIP_MS: u64 = 100;

const KEEP_ALIVE_INTERVAL_MS: u64 = 10_000;

/// A session ends after this long without a byte from the peer. A satellite stall can last 70 s.
const SILENCE_TIMEOUT_MS: u64 = 100_000;

/// What the host knows about a connection.
#[derive(Clone, Copy, Debug)]
pub struct SessionConfig {
    /// The authenticated peer.
    pub peer: DeviceId,
    /// Whether the peer is an archive.
    pub is_peer_archive: bool,
    /// Whether this side downloads relay data. An archive always does.
    pub relay: bool,
    /// The round trip of the handshake.
    pub round_trip_ms: u64,
    /// Equal for sessions that probably share a slow link, such as those from one IP address.
    pub link_group: u64,
}

impl SessionConfig {
    /// Whether the link counts as slow: scarce, and possibly shared with other devices.
    pub fn is_slow(&self) -> bool {
        self.round_trip_ms >= SLOW_ROUND_TRIP_MS
    }
}

/// The device's state at the time of one call.
#[derive(Clone, Copy)]
pub struct Context<'a> {
    /// The latest flushed state. It must include every delivery that was taken from the session.
    pub view: &'a View,
    /// The replica's store.
    pub store: &'a dyn StoreReader,
    /// The current time.
    pub now: Time,
}

/// The reason why a session cannot continue.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum SessionError {
    /// The peer's bytes do not follow the wire format.
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    /// A well-formed message is not allowed at this point.
    #[error("protocol violation: {0}")]
    Protocol(&'static str),
    /// The peer has been silent for too long.
    #[error("the peer was silent for {} s", SILENCE_TIMEOUT_MS / 1000)]
    Timeout,
    /// The fleet authority has revoked the peer.
    #[error("device {} is revoked", .0.0)]
    Revoked(DeviceId),
    /// The local store failed.
    #[error(transparent)]
    Store(#[from] StoreError),
}

/// How far a session has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// Whether this side's active boards have caught up with the peer.
    pub is_current: bool,
    /// Whether each side has stored and applied all that it requests of what the other had at the start.
    pub is_complete: bool,
    /// Entries sent, whole or trimmed.
    pub entries_sent: u64,
    /// Entries received, whole or trimmed.
    pub entries_received: u64,
    /// The value of `entries_received` at which the active boards will be current.
    pub expected_entries: u64,
    /// The encoded length of the slices sent.
    pub operation_bytes_sent: u64,
}

impl Progress {
    fn count_sent(&mut self, entry_count: usize, operation_length: usize) {
        self.entries_sent += entry_count as u64;
        self.operation_bytes_sent += operation_length as u64;
    }
}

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
    is_archive: bool,
    relay: bool,
    is_slow: bool,
    registration: Registration,
    input: Vec<u8>,
    output: Vec<u8>,
    deliveries: Vec<Delivery>,
    /// The registers of the sets that this side sends, and of those that it receives.
    outgoing: Registers,
    incoming: Registers,
    /// `outgoing` as of the last request on the active boards.
    own_registers: Registers,
    /// What each direction started with.
    baseline: Baseline,
    peer_baseline: Option<Baseline>,
    offers: Offers,
    summary_attempt: SummaryAttempt,
    has_hello: bool,
    /// Set from `UnknownBaseline` or `SummaryRejected` to `Restart`.
    is_ignoring_sets: bool,
    peer_partial_frame: Option<(u64, u32)>,
    reassembly: Reassembly,
    codec: Arc<dyn EntryCodec>,
    /// For whole entries outside steps.
    encoder: Option<Box<dyn FrameEncoder>>,
    decoder: Option<Box<dyn FrameDecoder>>,
    flow: Flow,
    received_bytes: u64,
    reported_bytes: u64,
    last_received_ms: u64,
    last_sent_ms: u64,
    /// The earliest time at which something that waits can continue.
    wake_ms: u64,
    download: Download,
    upload: Upload,
    gossip: Gossip,
    /// Received from a tablet, and delivered at the next poll.
    forwarded_steps: Vec<CoalescedStep>,
    is_live: bool,
    is_peer_synced: bool,
    progress: Progress,
}

impl Session {
    /// Starts a session on a new connection. `hub` is the same for all sessions of the device.
    pub fn new(config: SessionConfig, hub: &Hub, context: &Context<'_>) -> Self {
        let (state, now_ms) = (&context.view.0, context.now.monotonic_ms);
        let is_slow = config.is_slow();
        let baseline = load_baselines(context.store, Direction::Outgoing, config.peer).next();
        let link = Link {
            peer: config.peer,
            is_slow,
            group: config.link_group,
            last_received_ms: now_ms,
            ..Link::default()
        };
        let mut session = Self {
            config,
            is_archive: state.is_archive,
            relay: state.is_archive || (config.relay && state.volatile.relay_budget_bytes > 0),
            is_slow,
            registration: hub.register(link),
            input: Vec::new(),
            output: Vec::new(),
            deliveries: Vec::new(),
            outgoing: baseline.as_ref().map(Registers::from_baseline).unwrap_or_default(),
            incoming: Registers::default(),
            own_registers: Registers::default(),
            baseline: baseline.clone().unwrap_or_default(),
            peer_baseline: None,
            offers: Offers::default(),
            summary_attempt: SummaryAttempt::default(),
            has_hello: false,
            is_ignoring_sets: false,
            peer_partial_frame: None,
            reassembly: Reassembly::load(context.store, state.is_archive.then_some(config.peer)),
            codec: Arc::new(WireCodec),
            encoder: None,
            decoder: None,
            flow: Flow::new(config.round_trip_ms, is_slow),
            received_bytes: 0,
            reported_bytes: 0,
            last_received_ms: now_ms,
            last_sent_ms: now_ms,
            wake_ms: now_ms,
            download: Download::new(context.store),
            upload: Upload::new(
                (state.is_archive && !config.is_peer_archive).then(|| InitialState::new(state)),
            ),
            gossip: Gossip::default(),
            forwarded_steps: Vec::new(),
            is_live: true,
            is_peer_synced: false,
            progress: Progress::default(),
        };
        session.send(Message::Hello(Hello {
            relay: session.relay,
            baseline_id: baseline.map(|baseline| baseline.compute_id()),
            notice_digest: compute_notice_digest(state),
            partial_frame: session.reassembly.describe_partial_frame(),
        }));
        session
    }

    /// Replaces the [`WireCodec`] of a new session. The peer needs a matching `codec`.
    pub fn with_codec(mut self, codec: Arc<dyn EntryCodec>) -> Self {
        self.codec = codec;
        self
    }

    /// If `is_live` is false, the host ends the session once it is complete, so it starts no round after that.
    pub fn with_live(mut self, is_live: bool) -> Self {
        self.is_live = is_live;
        self
    }

    /// Processes the next bytes of the stream, in any chunking.
    pub fn receive(&mut self, bytes: &[u8], context: &Context<'_>) -> Result<(), SessionError> {
        self.check_revocation(context)?;
        self.last_received_ms = context.now.monotonic_ms;
        self.registration.update_link(|link| link.last_received_ms = context.now.monotonic_ms);
        self.received_bytes += bytes.len() as u64;
        let mut input = std::mem::take(&mut self.input);
        input.extend_from_slice(bytes);
        let mut remaining = input.as_slice();
        let mut receive_frames = || -> Result<(), SessionError> {
            while let Some(message) = read_frame(&mut remaining)? {
                self.receive_message(message, context)?;
            }
            Ok(())
        };
        let result = receive_frames();
        self.input = if remaining.len() == input.len() { input } else { remaining.to_vec() };
        self.deliver_buffered();
        self.adopt_archive_entries();
        result
    }

    /// Returns the next bytes to send, if any.
    pub fn poll_transmit(&mut self, context: &Context<'_>) -> Result<Option<Vec<u8>>, SessionError> {
        self.check_revocation(context)?;
        let now_ms = context.now.monotonic_ms;
        if now_ms >= self.last_received_ms + SILENCE_TIMEOUT_MS {
            return Err(SessionError::Timeout);
        }
        self.wake_ms = u64::MAX;
        let is_relay_data = match self.fill_output(context) {
            Err(SessionError::Store(StoreError::DamagedEntries(range))) => {
                // The replica forgets them, and the next poll plans without them.
                self.deliveries.push(Delivery::Damaged(range));
                self.wake_ms = now_ms;
                false
            }
            result => result?,
        };
        self.progress.is_complete = self.download.has_finished_round && self.is_peer_synced;
        Ok(self.take_output(is_relay_data, now_ms))
    }

    /// Like [`Session::poll_transmit`], but plans and encodes nothing. A host calls it every few seconds while
    /// it postpones that call, so that the peer does not time out.
    pub fn poll_keep_alive(&mut self, now: Time) -> Option<Vec<u8>> {
        self.take_output(false, now.monotonic_ms)
    }

    /// What the replica must ingest, in order, before the next call.
    pub fn take_deliveries(&mut self) -> Vec<Delivery> {
        std::mem::take(&mut self.deliveries)
    }

    /// The monotonic time of the next poll, unless something else causes one earlier.
    pub fn next_deadline_ms(&self) -> u64 {
        self.wake_ms
            .min(self.last_sent_ms + KEEP_ALIVE_INTERVAL_MS)
            .min(self.last_received_ms + SILENCE_TIMEOUT_MS)
    }

    /// How far the session has come, as of the last poll.
    pub fn progress(&self) -> Progress {
        self.progress
    }

    fn fill_output(&mut self, context: &Context<'_>) -> Result<bool, SessionError> {
        let has_received_steps = !self.forwarded_steps.is_empty();
        self.forward_steps(context)?;
        if has_received_steps {
            self.wake_ms = context.now.monotonic_ms;
            return Ok(false);
        }
        self.send_gossip(context)?;
        self.advance_round(context)?;
        self.serve_request(context)
    }

    fn is_between_archives(&self) -> bool {
        self.is_archive && self.config.is_peer_archive
    }

    /// Adds an acknowledgement if one is due.
    fn take_output(&mut self, is_relay_data: bool, now_ms: u64) -> Option<Vec<u8>> {
        let is_idle = self.output.is_empty() && now_ms >= self.last_sent_ms + KEEP_ALIVE_INTERVAL_MS;
        if is_idle || self.received_bytes - self.reported_bytes >= self.download.get_ack_interval() {
            self.reported_bytes = self.received_bytes;
            self.send(Message::Ack(self.received_bytes));
        }
        if self.output.is_empty() {
            return None;
        }
        self.flow.record_write(self.output.len(), is_relay_data, now_ms);
        self.last_sent_ms = now_ms;
        Some(std::mem::take(&mut self.output))
    }

    fn receive_message(&mut self, message: Message, context: &Context<'_>) -> Result<(), SessionError> {
        if matches!(message, Message::Hello(_)) == std::mem::replace(&mut self.has_hello, true) {
            return Err(SessionError::Protocol("Hello must be the first message, and only that"));
        }
        match message {
            Message::Hello(hello) => self.receive_hello(&hello, context),
            Message::UnknownBaseline => {
                self.baseline = Baseline::default();
                self.restart_outgoing_sets();
            }
            Message::SummaryRejected(hashes) => {
                self.summary_attempt.record_rejection(hashes);
                self.restart_outgoing_sets();
            }
            Message::Restart => self.reset_incoming_sets(),
            Message::Inventory(_)
            | Message::Request(_)
            | Message::Push(_)
            | Message::OfferAdopted(_)
            | Message::CutSummary(_)
            | Message::ForwardedStep(_)
                if self.is_ignoring_sets => {}
            Message::Response(Response::Step(Step { cut: StepCut::Register(_), .. }))
                if self.is_ignoring_sets =>
            {
                return Err(SessionError::Protocol("a step refers to the registers of a rejected baseline"));
            }
            Message::CutSummary(summary) => self.receive_summary(&summary, context)?,
            Message::CutAdopted => self.receive_cut_adoption(),
            Message::CutOffered(hash) => self.offers.receive(hash),
            Message::OfferAdopted(hash) => self.incoming.set(Register::Archived, self.offers.get_cut(hash)?),
            Message::ForwardedStep(step) => self.receive_forwarded_step(*step)?,
            Message::Notices(notices) => self.deliveries.push(Delivery::Notices(notices)),
            Message::Inventory(coded) => self.receive_inventory(&coded, &context.view.0)?,
            Message::Neighbors(coded) => self.receive_neighbors(&coded)?,
            Message::JoinRequests(requests) => self.receive_join_requests(requests)?,
            Message::Uplink(uplink) => self.receive_uplink(uplink),
            Message::Request(coded) => {
                let request = coded.map_sets(|register, set| self.incoming.decode(register, set))?;
                self.receive_request(request)?;
            }
            Message::Response(response) => self.receive_response(response)?,
            Message::Push(bytes) => {
                let entries = self.get_decoder().decode_frame(&bytes)?;
                self.deliver_whole_entries(entries, false, false)?;
            }
            Message::Receipt(bytes) => {
                self.record_peer_stores(decode_dot_set(&bytes, &DotSet::new())?, &context.view.0)
            }
            Message::Ack(byte_count) => self.flow.record_ack(byte_count, context.now.monotonic_ms),
            Message::Interrupt => self.receive_interrupt(),
            Message::Synced => self.is_peer_synced = true,
        }
        Ok(())
    }

    fn receive_hello(&mut self, hello: &Hello, context: &Context<'_>) {
        self.gossip.is_peer_relaying = hello.relay;
        self.gossip.peer_notice_digest = Some(hello.notice_digest);
        self.peer_partial_frame = hello.partial_frame;
        if let Some(id) = hello.baseline_id {
            self.load_peer_baseline(id, context);
        }
        self.send_neighbors(context);
        self.send_join_requests(context);
    }

    fn check_revocation(&self, context: &Context<'_>) -> Result<(), SessionError> {
        if context.view.is_revoked(self.config.peer) {
            Err(SessionError::Revoked(self.config.peer))
        } else {
            Ok(())
        }
    }

    fn send(&mut self, message: Message) {
        write_frame(&mut self.output, &message);
    }

    /// Breaks, and asks for a poll at `deadline_ms`, unless that is `None`.
    fn wait_until(&mut self, deadline_ms: Option<u64>) -> ControlFlow<()> {
        let Some(deadline_ms) = deadline_ms else { return ControlFlow::Continue(()) };
        self.wake_ms = self.wake_ms.min(deadline_ms);
        ControlFlow::Break(())
    }

    /// The encoder of whole entries, and the totals that its frames count towards.
    fn get_encoder(&mut self) -> (&mut dyn FrameEncoder, &mut Progress) {
        let create_encoder = || self.codec.create_encoder(&self.baseline.create_context(), None);
        (self.encoder.get_or_insert_with(create_encoder).as_mut(), &mut self.progress)
    }

    fn get_decoder(&mut self) -> &mut dyn FrameDecoder {
        let create_decoder = || {
            self.codec.create_decoder(&self.peer_baseline.clone().unwrap_or_default().create_context(), None)
        };
        self.decoder.get_or_insert_with(create_decoder).as_mut()
    }
}
