//! Answers the peer's requests. The open stream with the lowest number is planned and sent first.

mod backlog;
mod catch_up;
mod entries;
mod memory;
mod plan;
mod repairs;
mod shared_transfer;
mod snapshots;
mod source;
mod steps;
mod transfer;

use std::collections::{BTreeMap, VecDeque};

use self::backlog::Backlog;
use self::catch_up::plan_catch_up;
use self::entries::{EntrySource, select_latest_entries};
use self::repairs::{claim_early_share, find_owed_repairs};
use self::shared_transfer::Membership;
use self::snapshots::{SnapshotSource, remove_cached_piece};
use self::source::Source;
use self::transfer::read_entries;
use super::channel::{Channel, Inputs, Peer};
use super::chunks::{choose_split_length, split_response};
use super::config::SessionError;
use super::frames::encode_bulk_entries;
use super::hub::Reservation;
use super::link::ACK_INTERVAL_BYTES;
use super::names::{encode_names, encode_renames};
use super::wire::{Message, Purpose, Request, Response, Snapshots, Stream};
use super::work::{PendingWork, Work};
use crate::DotSet;

/// A response for an uplink is encoded ahead by up to the second length, whenever less than the first is left.
const ENCODE_AHEAD_LENGTHS: (usize, usize) = (512 << 10, 1 << 20);

/// A response of relay data that waits for memory checks this often.
const MEMORY_CHECK_INTERVAL_MS: u64 = 1_500;

/// A request whose response another session is encoding checks this often.
const SHARED_TRANSFER_INTERVAL_MS: u64 = 300;

/// The time on an uplink of 1,000 entries, and of a board's snapshot. They only order the waiting requests.
const ASSUMED_LINK_MS: (u64, u64) = (700, 50);

/// No request overtakes one that has waited this much longer.
const MAX_HEAD_START_MS: u64 = 20_000;

/// A shorter write is not worth a TLS record of its own.
const MIN_WRITE_LENGTH: usize = 512;

#[derive(Default)]
pub(super) struct Serve {
    replies: BTreeMap<Stream, Reply>,
    /// Whether a response has brought the peer's active boards all that this device had.
    is_peer_current: bool,
}

#[derive(Default)]
struct Reply {
    /// Until it is planned.
    request: Option<Request>,
    /// See [`PendingWork::start_ms`].
    start_ms: i64,
    /// Until it is planned, among the requests that the same state transfer could answer.
    membership: Option<Membership>,
    /// Whether it has been offered a share of an archive's repairs while it waits.
    has_early_share: bool,
    /// Until it has produced `End`.
    source: Option<Box<dyn Source>>,
    /// The memory of `source`. It is kept until the last frame is written, also if that was encoded ahead, so that the
    /// links' rates limit how often an archive spends that CPU time.
    reservation: Option<Reservation>,
    queue: VecDeque<(Response, SentCounts)>,
    /// The length of the frames in `queue`.
    queued_length: usize,
    /// Whether `queued_length` has reached its limit, and has not fallen to the lower one since.
    is_queue_full: bool,
    /// The cut that a response on the peer's active boards reaches.
    active_cut: Option<DotSet>,
    /// The content of a `RepairedCut` before the end of the response.
    repaired_cut: Option<DotSet>,
    /// Whether the response leaves out repairs on the peer's boards, and whether the previous one did.
    defers_repairs: bool,
    is_owed: bool,
}

/// What a queued response adds to the session's progress when it is written.
#[derive(Default)]
struct SentCounts {
    entry_count: u64,
    operation_length: u64,
}

/// What this side's own download means for its responses.
#[derive(Clone, Copy)]
pub(super) struct Holds {
    /// Whether it awaits an urgent response, with which relay data would compete.
    pub is_awaiting_urgent: bool,
    /// Whether that response brings the peer's entries, which the response on the peer's boards should follow.
    pub awaits_upload: bool,
}

impl Serve {
    pub fn is_idle(&self) -> bool {
        self.replies.is_empty()
    }

    pub fn is_serving_urgent(&self) -> bool {
        self.replies.keys().next().is_some_and(|stream| stream.is_urgent())
    }

    /// Whether encoded frames that the peer's boards need are waiting for the link.
    pub fn has_urgent_frames(&self) -> bool {
        self.replies
            .iter()
            .next()
            .is_some_and(|(stream, reply)| stream.is_urgent() && !reply.queue.is_empty())
    }

    /// The first request, unless it is planned.
    pub fn get_requested_work(&self) -> Option<PendingWork> {
        let (_, reply) = self.replies.first_key_value().filter(|(_, reply)| reply.request.is_some())?;
        Some(PendingWork { work: Work::CatchUp, start_ms: reply.start_ms })
    }

    pub fn receive_request(
        &mut self,
        (stream, request): (Stream, Request),
        inputs: &Inputs<'_>,
        peer: &Peer,
        channel: &Channel,
    ) -> Result<(), SessionError> {
        let reply = Reply::new(request, inputs, peer, channel);
        // The earlier streams are sent first, so they must start as early as this one should.
        for (_, earlier) in self.replies.range_mut(..stream).filter(|_| stream.is_urgent()) {
            earlier.start_ms = earlier.start_ms.min(reply.start_ms);
        }
        match self.replies.insert(stream, reply) {
            Some(_) => {
                Err(SessionError::Unexpected { message: "a request", circumstance: "on an open stream" })
            }
            None => Ok(()),
        }
    }

    pub fn cancel_stream(&mut self, stream: Stream, channel: &mut Channel) {
        if self.replies.remove(&stream).is_some() {
            // The queue may have had entries that count as sent.
            channel.sent_dots = DotSet::new();
            channel.send(Message::Response(stream, Response::End { has_more: true }));
        }
    }

    /// Writes the next frames, as far as priorities and the window allow. If that completes a response on the peer's
    /// active boards, returns its cut.
    pub fn poll_responses(
        &mut self,
        inputs: &Inputs<'_>,
        (peer, holds): (&mut Peer, Holds),
        channel: &mut Channel,
    ) -> Result<Option<DotSet>, SessionError> {
        let start_length = channel.output.len();
        while channel.output.len() - start_length < ACK_INTERVAL_BYTES as usize
            && let Some(mut first) = self.replies.first_entry()
        {
            let (stream, reply) = (*first.key(), first.get_mut());
            let is_held = !stream.is_urgent() && (holds.is_awaiting_urgent || !channel.link.is_window_open());
            if is_held || reply.is_plan_blocked(stream, inputs, holds, channel) {
                break;
            }
            // The link starts on what has been written, since the next frame can take long to encode. A cut TLS record
            // loses all its chunks, so on an uplink each has its own.
            let starts_record = reply.queue.front().is_none_or(|(response, _)| {
                matches!(response, Response::Chunk(_)) && channel.link.is_uplink()
            });
            if starts_record && channel.output.len() - start_length >= MIN_WRITE_LENGTH {
                break;
            }
            if reply.queue.is_empty() {
                if !channel.permit.request_work(reply.classify_work(stream, inputs, self.is_peer_current)) {
                    reply.send_early_share(stream, inputs, peer, channel)?;
                    break;
                } else if !reply.plan(stream, inputs, peer, channel)? {
                    break;
                }
            }
            while reply.queue.is_empty() {
                reply.produce(inputs, peer, channel)?;
            }
            // A step shares the write, and so the TLS record, of the entries that it makes visible.
            let mut next = reply.queue.pop_front();
            while let Some((response, counts)) = next {
                channel.progress.entries_sent += counts.entry_count;
                channel.progress.operation_bytes_sent += counts.operation_length;
                reply.queued_length -= measure_frame(&response);
                reply.is_queue_full &= reply.queued_length >= ENCODE_AHEAD_LENGTHS.0;
                self.is_peer_current |=
                    reply.active_cut.is_some() && matches!(response, Response::End { has_more: false });
                channel.is_output_timed |= measure_frame(&response) > 0;
                if let Some(cut) = reply.repaired_cut.take_if(|_| matches!(response, Response::End { .. })) {
                    channel.send(Message::RepairedCut(cut.into()));
                }
                channel.send(Message::Response(stream, response));
                next = reply.queue.pop_front_if(|(response, _)| {
                    matches!(response, Response::Step(_) | Response::End { .. })
                });
            }
            if reply.queue.is_empty()
                && reply.source.is_none()
                && let Some(cut) = first.remove().active_cut
            {
                return Ok(Some(cut));
            }
        }
        Ok(None)
    }

    /// Encodes a frame of the first response before the link can take it. Returns whether there was one.
    ///
    /// The frames take a tenth of the memory of their source, and an uplink needs seconds or minutes for them. A
    /// tablet does not do it for relay data, since a cut meeting would waste its battery.
    pub fn encode_ahead(
        &mut self,
        inputs: &Inputs<'_>,
        peer: &Peer,
        channel: &mut Channel,
    ) -> Result<bool, SessionError> {
        let Some((&stream, reply)) = self.replies.iter_mut().next() else { return Ok(false) };
        let is_due = reply.source.is_some()
            && !reply.is_queue_full
            && channel.link.is_uplink()
            && (stream.is_urgent() || inputs.state.is_archive)
            && channel.permit.request_work(reply.classify_work(stream, inputs, self.is_peer_current));
        if is_due {
            reply.produce(inputs, peer, channel)?;
            reply.is_queue_full = reply.queued_length >= ENCODE_AHEAD_LENGTHS.1;
        }
        Ok(is_due)
    }
}

impl Reply {
    fn new(request: Request, inputs: &Inputs<'_>, peer: &Peer, channel: &Channel) -> Self {
        let (state, mut membership) = (inputs.state, None);
        let link_ms = match &request {
            Request::CatchUp(request) => {
                membership = Membership::join_group(inputs, request, peer, channel);
                let share = (request.scope.len() as f64 / state.active.len().max(1) as f64).min(1.0);
                let entry_count = state.archived.difference(&request.from).count_dots() as f64 * share;
                entry_count as u64 * ASSUMED_LINK_MS.0 / 1_000
            }
            Request::Snapshots(request) => request.boards.len() as u64 * ASSUMED_LINK_MS.1,
            _ => 0,
        };
        let since_ms = membership.as_ref().map_or(inputs.now.monotonic_ms, |member| member.group.start_ms);
        let start_ms = since_ms as i64 - link_ms.min(MAX_HEAD_START_MS) as i64;
        let is_owed = !peer.owed_repairs.is_empty();
        Self { request: Some(request), start_ms, membership, is_owed, ..Self::default() }
    }

    /// Uses the idle link of a long catch-up that waits for a planner to get an archive's repairs archived. Without
    /// them, each tablet would write and upload the same repairs.
    fn send_early_share(
        &mut self,
        stream: Stream,
        inputs: &Inputs<'_>,
        peer: &Peer,
        channel: &mut Channel,
    ) -> Result<(), SessionError> {
        // A share can fill a short meeting, so the peer gets no further one until it shows the last. It would
        // also displace a partial frame.
        let shows_share = || inputs.state.select_own_dots(&peer.known_dots).is_subset(&peer.visible);
        if inputs.state.is_archive
            && self.membership.is_some()
            && !std::mem::replace(&mut self.has_early_share, true)
            && peer.partial_frames.is_empty()
            && shows_share()
        {
            let entries = read_entries(inputs.store, &claim_early_share(inputs)?)?;
            let mut entries = &entries[..];
            while !entries.is_empty() {
                let (entry_count, frame) = encode_bulk_entries(entries, usize::MAX, channel);
                let parts = split_response(Response::Entries(frame), choose_split_length(None, false), &[]);
                parts.into_iter().for_each(|part| channel.send(Message::Response(stream, part)));
                entries = &entries[entry_count..];
            }
        }
        Ok(())
    }

    fn classify_work(&self, stream: Stream, inputs: &Inputs<'_>, is_peer_current: bool) -> PendingWork {
        let work = match &self.request {
            _ if inputs.config.is_peer_archive => Work::Continuation,
            _ if !stream.is_urgent() => Work::RelayData,
            None => Work::Continuation,
            Some(_) if self.is_owed => Work::Continuation,
            Some(Request::CatchUp(request)) if is_peer_current => match &request.purpose {
                // Snapshots that have been sent wait for these.
                Purpose::Gaps => Work::Continuation,
                Purpose::Active(active) if !active.required.is_empty() => Work::Continuation,
                _ => Work::Update,
            },
            Some(_) => Work::CatchUp,
        };
        PendingWork { work, start_ms: self.start_ms }
    }

    /// Whether the request waits for the peer's entries, or for memory.
    fn is_plan_blocked(
        &mut self,
        stream: Stream,
        inputs: &Inputs<'_>,
        holds: Holds,
        channel: &mut Channel,
    ) -> bool {
        let Some(Request::CatchUp(request)) = &self.request else { return false };
        // The peer's entries go first: their conflicts are then repaired in the same response, and the peer's
        // boards can be its dictionary.
        if holds.awaits_upload && !request.from.is_subset(&inputs.state.visible) {
            return true;
        }
        self.membership.iter_mut().for_each(Membership::mark_uploaded);
        let lacks_memory = !stream.is_urgent()
            && inputs.hub.get_planned_bytes().get_total() >= inputs.get_tuning().max_planned_bytes;
        if lacks_memory {
            channel.link.report_postponement(inputs.now.monotonic_ms);
            channel.wait_until(inputs.now.monotonic_ms + MEMORY_CHECK_INTERVAL_MS, inputs.now);
        }
        lacks_memory
    }

    /// Returns whether the response is planned.
    fn plan(
        &mut self,
        stream: Stream,
        inputs: &Inputs<'_>,
        peer: &mut Peer,
        channel: &mut Channel,
    ) -> Result<bool, SessionError> {
        let Some(request) = &self.request else { return Ok(true) };
        let state = inputs.state;
        // The peer can write on these boards once it has the response.
        match request {
            Request::Snapshots(Snapshots { boards, .. })
            | Request::Names(Some(boards))
            | Request::Renames(boards) => state.mark_shared(boards),
            Request::Names(None) => state.mark_shared(&state.directory),
            _ => {}
        }
        let select_repaired_cut = |cuts: [&DotSet; 2]| {
            let is_expected = !inputs.config.is_peer_archive;
            is_expected.then(|| state.select_repaired_cut(cuts, inputs.now.wall_s)).flatten()
        };
        match request {
            Request::CatchUp(request) => {
                let Some(planned) = plan_catch_up(
                    *inputs,
                    (request, self.membership.as_ref().map(|member| &member.group)),
                    peer,
                    channel,
                )?
                else {
                    channel.link.report_postponement(inputs.now.monotonic_ms);
                    channel.wait_until(inputs.now.monotonic_ms + SHARED_TRANSFER_INTERVAL_MS, inputs.now);
                    return Ok(false);
                };
                // Entries were evicted during the planning. A newer view follows.
                if inputs.store.get_removal_count() != state.volatile.removal_count {
                    self.membership = None;
                    return Ok(false);
                }
                if matches!(request.purpose, Purpose::Active(_)) {
                    // Each deferral costs one further response, or a busy archive would never finish.
                    if std::mem::take(&mut peer.owed_repairs).is_empty() {
                        peer.owed_repairs = find_owed_repairs(inputs, &request.scope, &planned.cut)?;
                        self.defers_repairs = !peer.owed_repairs.is_empty();
                    }
                    peer.visible = peer.visible.union(&planned.cut);
                    self.repaired_cut =
                        select_repaired_cut([&request.from, &planned.cut]).filter(|_| !self.defers_repairs);
                    self.active_cut = Some(planned.cut);
                    remove_cached_piece(inputs, peer, channel);
                }
                self.reservation = (!stream.is_urgent())
                    .then(|| inputs.hub.get_planned_bytes().reserve_bytes(planned.source.count_bytes()));
                self.source = Some(planned.source);
                self.queue_responses(planned.opening, SentCounts::default());
            }
            Request::Snapshots(request) => {
                self.repaired_cut =
                    select_repaired_cut([&DotSet::new(), &state.visible]).filter(|_| stream.is_urgent());
                self.source = Some(Box::new(SnapshotSource::new(inputs, (stream, request), peer)))
            }
            Request::Entries(request) => {
                let mut dots = if request.is_exclusion {
                    state.whole.difference(&request.dots).difference(&state.expired)
                } else {
                    state.whole.intersection(&request.dots)
                };
                if !stream.is_urgent() {
                    let unsent = dots.difference(&channel.sent_dots);
                    dots = Backlog::new(*inputs, peer, request.backlog_limit).restrict_entries(unsent)?;
                }
                if request.is_exclusion {
                    dots = select_latest_entries(dots, request.byte_limit, inputs.store)?;
                }
                self.source = Some(Box::new(EntrySource::new(
                    state,
                    dots,
                    request.byte_limit,
                    inputs.config.is_peer_archive,
                )));
            }
            Request::Renames(boards) => {
                self.queue_responses(encode_renames(inputs, boards), SentCounts::default())
            }
            Request::Names(boards) => {
                let known = peer.inventory.as_ref().and_then(|inventory| inventory.directory.as_ref());
                let boards = match (boards, known) {
                    (Some(boards), _) => state.directory.intersection(boards),
                    (None, known) => {
                        known.map_or(state.directory.clone(), |known| state.directory.difference(known))
                    }
                };
                self.queue_responses(encode_names(inputs, &boards), SentCounts::default());
            }
        }
        (self.request, self.membership) = (None, None);
        Ok(true)
    }

    fn produce(
        &mut self,
        inputs: &Inputs<'_>,
        peer: &Peer,
        channel: &mut Channel,
    ) -> Result<(), SessionError> {
        let source = self.source.as_mut().expect("a reply without a source has End in its queue");
        let max_length =
            choose_split_length(channel.link.get_bulk_frame_length(), source.is_next_frame_resumable());
        let before = channel.progress;
        let mut responses = source.produce_responses(inputs.store, channel)?;
        // The session can end before these responses are written.
        let after = std::mem::replace(&mut channel.progress, before);
        let mut counts = SentCounts {
            entry_count: after.entries_sent - before.entries_sent,
            operation_length: after.operation_bytes_sent - before.operation_bytes_sent,
        };
        if let Some(Response::End { has_more }) = responses.last_mut() {
            *has_more |= self.defers_repairs;
            self.source = None;
        }
        for response in responses {
            let parts = split_response(response, max_length, &peer.partial_frames);
            self.queue_responses(parts, std::mem::take(&mut counts));
        }
        Ok(())
    }

    /// The first of `responses` carries `counts`.
    fn queue_responses(&mut self, responses: Vec<Response>, mut counts: SentCounts) {
        self.queued_length += responses.iter().map(measure_frame).sum::<usize>();
        self.queue.extend(responses.into_iter().map(|response| (response, std::mem::take(&mut counts))));
    }
}

/// The length of the entries or slots in `response`.
fn measure_frame(response: &Response) -> usize {
    match response {
        Response::Chunk(chunk) => chunk.bytes.len(),
        Response::Names(bytes) => bytes.len(),
        _ => response.get_frame().map_or(0, |frame| frame.as_bytes().len()),
    }
}
