//! Answers the peer's requests. The open stream with the lowest number is planned and sent first.

mod backlog;
mod catch_up;
mod entries;
mod plan;
mod repairs;
mod snapshots;
mod source;
mod steps;
mod transfer;

use std::collections::{BTreeMap, VecDeque};

use self::backlog::Backlog;
use self::catch_up::plan_catch_up;
use self::entries::{EntrySource, select_latest_entries};
use self::snapshots::SnapshotSource;
use self::source::Source;
use super::channel::{Channel, Inputs, Peer};
use super::chunks::split_response;
use super::config::SessionError;
use super::hub::Reservation;
use super::link::ACK_INTERVAL_BYTES;
use super::names::encode_names;
use super::wire::{Message, Purpose, Request, Response, Stream};
use crate::DotSet;

/// An urgent response is encoded ahead by this many times what has been written of it, up to the length. Its first
/// frame then leaves early, and its entries and models are soon freed.
const ENCODE_AHEAD_FACTOR: usize = 8;
const MAX_ENCODE_AHEAD_LENGTH: usize = 1 << 20;

/// A response of relay data that waits for memory checks this often.
const MEMORY_CHECK_INTERVAL_MS: u64 = 1_500;

#[derive(Default)]
pub(super) struct Serve {
    replies: BTreeMap<Stream, Reply>,
}

#[derive(Default)]
struct Reply {
    /// Until it is planned.
    request: Option<Request>,
    /// Until it has produced `End`.
    source: Option<Box<dyn Source>>,
    /// The memory of `source`. A response that is encoded at once keeps it until its last frame is written, so that
    /// the links' rates limit how often an archive spends that CPU time.
    reservation: Option<Reservation>,
    /// Whether it is encoded [`MAX_ENCODE_AHEAD_LENGTH`] ahead from its start. An archive does that with relay data
    /// for an uplink: the frames take a tenth of the memory of `source`, and the link needs a minute for them.
    is_encoded_at_once: bool,
    queue: VecDeque<(Response, SentCounts)>,
    /// The lengths of the frames produced, and of those written.
    produced_length: usize,
    written_length: usize,
    /// The cut that a response on the peer's active boards reaches.
    active_cut: Option<DotSet>,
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

    pub fn receive_request(&mut self, stream: Stream, request: Request) -> Result<(), SessionError> {
        match self.replies.insert(stream, Reply { request: Some(request), ..Reply::default() }) {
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
            if is_held || !reply.plan(stream, inputs, (peer, holds), channel)? {
                break;
            }
            let target_length = reply.written_length + reply.get_ahead_length(stream);
            while reply.queue.is_empty() || (reply.source.is_some() && reply.produced_length < target_length)
            {
                reply.produce(inputs, peer, channel)?;
            }
            // A step shares the write, and so the TLS record, of the entries that it makes visible.
            let mut next = reply.queue.pop_front();
            while let Some((response, counts)) = next {
                channel.progress.entries_sent += counts.entry_count;
                channel.progress.operation_bytes_sent += counts.operation_length;
                reply.written_length += measure_frame(&response);
                channel.is_output_timed |= measure_frame(&response) > 0;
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
}

impl Reply {
    /// The length of the frames that are to be encoded beyond the written ones.
    fn get_ahead_length(&self, stream: Stream) -> usize {
        if self.is_encoded_at_once {
            MAX_ENCODE_AHEAD_LENGTH
        } else if stream.is_urgent() {
            (ENCODE_AHEAD_FACTOR * self.written_length).min(MAX_ENCODE_AHEAD_LENGTH)
        } else {
            0
        }
    }

    /// Returns whether the response is planned.
    fn plan(
        &mut self,
        stream: Stream,
        inputs: &Inputs<'_>,
        (peer, holds): (&mut Peer, Holds),
        channel: &mut Channel,
    ) -> Result<bool, SessionError> {
        let Some(request) = &self.request else { return Ok(true) };
        let state = inputs.state;
        match request {
            Request::CatchUp(request) => {
                // The peer's entries go first: their conflicts are then repaired in the same response, and the peer's
                // boards can be its dictionary.
                if holds.awaits_upload && !request.from.is_subset(&state.visible) {
                    return Ok(false);
                }
                let planned_bytes = inputs.hub.get_planned_bytes();
                if !stream.is_urgent() && planned_bytes.get_total() >= inputs.get_tuning().max_planned_bytes {
                    channel.link.report_postponement(inputs.now.monotonic_ms);
                    channel.wait_until(inputs.now.monotonic_ms + MEMORY_CHECK_INTERVAL_MS, inputs.now);
                    return Ok(false);
                }
                let planned = plan_catch_up(*inputs, request, peer, channel)?;
                // Entries were evicted during the planning. A newer view follows.
                if inputs.store.get_removal_count() != state.volatile.removal_count {
                    return Ok(false);
                }
                if matches!(request.purpose, Purpose::Active(_)) {
                    peer.visible = peer.visible.union(&planned.cut);
                    self.active_cut = Some(planned.cut);
                }
                self.is_encoded_at_once = state.is_archive && !stream.is_urgent() && channel.link.is_uplink();
                self.reservation = Some(planned_bytes.reserve_bytes(planned.source.count_bytes()));
                self.source = Some(planned.source);
                self.queue_responses(planned.opening, SentCounts::default());
            }
            Request::Snapshots(request) => {
                self.source = Some(Box::new(SnapshotSource::new(state, request, stream.is_urgent())))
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
            Request::Names(boards) => {
                let known = peer.inventory.as_ref().and_then(|inventory| inventory.directory.as_ref());
                let boards = match (boards, known) {
                    (Some(boards), _) => state.directory.intersection(boards),
                    (None, known) => {
                        known.map_or(state.directory.clone(), |known| state.directory.difference(known))
                    }
                };
                self.queue_responses(encode_names(state, &boards), SentCounts::default());
            }
        }
        self.request = None;
        Ok(true)
    }

    fn produce(
        &mut self,
        inputs: &Inputs<'_>,
        peer: &Peer,
        channel: &mut Channel,
    ) -> Result<(), SessionError> {
        let source = self.source.as_mut().expect("a reply without a source has End in its queue");
        let before = channel.progress;
        let responses = source.produce_responses(inputs.store, channel)?;
        // The session can end before these responses are written.
        let after = std::mem::replace(&mut channel.progress, before);
        let mut counts = SentCounts {
            entry_count: after.entries_sent - before.entries_sent,
            operation_length: after.operation_bytes_sent - before.operation_bytes_sent,
        };
        if matches!(responses.last(), Some(Response::End { .. })) {
            self.source = None;
            self.reservation.take_if(|_| !self.is_encoded_at_once);
        }
        for response in responses {
            self.produced_length += measure_frame(&response);
            let partial_frame = peer.hello.as_ref().and_then(|hello| hello.partial_frame);
            let parts = split_response(response, channel.link.get_bulk_frame_length(), partial_frame);
            self.queue_responses(parts, std::mem::take(&mut counts));
        }
        Ok(())
    }

    /// The first of `responses` carries `counts`.
    fn queue_responses(&mut self, responses: Vec<Response>, mut counts: SentCounts) {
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
