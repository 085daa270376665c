//! Answers the peer's requests, in the order that `scheduler` gives.

mod backlog;
mod catch_up;
mod couriers;
mod entries;
mod memory;
mod plan;
mod queue_rank;
mod repair_wait;
mod repairs;
mod reply;
mod scheduler;
mod shared_transfer;
mod short_chains;
mod slices;
mod snapshots;
mod steps;
mod transfer;
mod truncation;
mod upload_wait;

use std::collections::BTreeMap;
use std::ops::RangeBounds;

use self::reply::Reply;
use self::scheduler::LinkScheduler;
use self::upload_wait::CutUploads;
use super::channel::{Channel, Inputs, Peer};
use super::config::{OutputQueue, SessionError};
use super::deltas::DeltaReply;
use super::link::ACK_INTERVAL_BYTES;
use super::streams::{ACTIVE, CUSTODY, REFILL, SNAPSHOTS, Stream, UPLOAD};
use super::upload::UploadSource;
use super::wire::deltas::DeltaOffer;
use super::wire::{Message, Request, Response};
use super::work::{PendingWork, Work};
use crate::store::StoreError;
use crate::{BoardSet, DotSet};

/// A shorter write is not worth a TLS record of its own.
const MIN_WRITE_LENGTH: usize = 512;

/// Requests follow once this many bytes of an upload are written.
const LEADING_UPLOAD_LENGTH: usize = 16 << 10;

/// The link carries each write of an upload while the next is encoded. They grow by this factor until they fill a TLS
/// record, since an archive flushes and repairs once for each.
const UPLOAD_GROWTH_FACTOR: usize = 8;
const MAX_UPLOAD_WRITE_LENGTH: usize = 12 << 10;

#[derive(Default)]
pub(super) struct Serve {
    replies: BTreeMap<Stream, Reply>,
    pub scheduler: LinkScheduler,
    cut_uploads: CutUploads,
    /// The bytes that each stream has written in this session.
    written_lengths: BTreeMap<Stream, usize>,
    /// The entries of an upload that continues after the inventory. The peer's first requests name them too.
    trailing_upload_dots: DotSet,
    /// The rank of the last response on `ACTIVE`, if it was the peer's first catch-up and has left a rest.
    unfinished_start_ms: Option<i64>,
    /// The boards of the open request on `SNAPSHOTS`.
    joining_boards: BoardSet,
    /// It is for the next request.
    pub delta_offer: Option<DeltaOffer>,
}

/// The open responses in the other direction.
#[derive(Clone, Copy, Default)]
pub(super) struct OpenDownloads {
    /// Whether any has entries or snapshots.
    pub has_data: bool,
    pub has_urgent: bool,
    /// Whether any entries or snapshots have arrived.
    pub has_started: bool,
    /// If one brings the peer's entries, which the response on the peer's boards should follow, how many remain.
    pub upload_entry_count: Option<u64>,
}

impl Serve {
    pub fn is_idle(&self) -> bool {
        self.replies.is_empty()
    }

    /// The number of streams that have written in this session.
    pub fn count_served_streams(&self) -> usize {
        self.written_lengths.len()
    }

    /// Whether a request on the peer's active boards is open.
    pub fn is_catch_up_open(&self) -> bool {
        self.replies.contains_key(&ACTIVE)
    }

    pub fn is_serving_urgent(&self) -> bool {
        self.replies.keys().next().is_some_and(|stream| stream.is_urgent())
    }

    /// Whether encoded frames that the peer's boards need are waiting for the link.
    pub fn has_urgent_frames(&self) -> bool {
        self.replies.iter().any(|(stream, reply)| stream.is_urgent() && reply.peek_response().is_some())
    }

    /// Whether a response on the peer's boards will include the new entries, or is its first and has their causal past.
    pub fn postpones_announcements(&self) -> bool {
        self.replies
            .get(&ACTIVE)
            .is_some_and(|reply| !reply.is_planned() || !self.scheduler.has_completed(ACTIVE))
    }

    /// The boards that the peer activates as their snapshots arrive, before any request names them as active.
    pub fn get_joining_boards(&self) -> &BoardSet {
        &self.joining_boards
    }

    /// Whether a response on any of `streams` is open, and the bytes that all such responses have written.
    pub fn describe_queue(&self, streams: impl RangeBounds<Stream> + Clone) -> OutputQueue {
        OutputQueue {
            is_waiting: self.replies.range(streams.clone()).next().is_some(),
            served_count: self.written_lengths.range(streams).map(|(_, length)| *length as u64).sum(),
        }
    }

    /// The first request, unless it is planned.
    pub fn get_requested_work(&self) -> Option<PendingWork> {
        let (_, reply) = self.replies.first_key_value().filter(|(_, reply)| !reply.is_planned())?;
        Some(PendingWork { work: Work::CatchUp, start_ms: reply.rank.get_upload_start_ms() })
    }

    /// Keeps [`Self::get_requested_work`] current while the upload waits for the replica, when the session is not polled.
    pub fn update_first_rank(&mut self, inputs: &Inputs<'_>) {
        self.replies.values_mut().take(1).for_each(|reply| reply.update_rank(inputs));
    }

    pub fn receive_request(
        &mut self,
        (stream, request): (Stream, Request),
        inputs: &Inputs<'_>,
        peer: &Peer,
        channel: &Channel,
    ) -> Result<(), SessionError> {
        if let (SNAPSHOTS, Request::Snapshots(request)) = (stream, &request) {
            self.joining_boards = request.boards.set.clone();
        }
        // A tablet whose other archive has failed asks late, but has waited since it connected.
        let is_first_catch_up = stream == ACTIVE && !self.scheduler.has_completed(ACTIVE);
        let since_ms = if is_first_catch_up { channel.link.start_ms } else { inputs.now.monotonic_ms };
        let delta = self.delta_offer.take().and_then(|offer| DeltaReply::new(offer, inputs));
        let mut reply = Reply::new((request, delta), since_ms, inputs, peer, channel);
        if stream == ACTIVE {
            self.unfinished_start_ms.take().into_iter().for_each(|start_ms| reply.rank.limit_start(start_ms));
        }
        // The earlier streams are sent first, so they must start as early as this one should.
        for (_, earlier) in self.replies.range_mut(..stream).filter(|_| stream.is_urgent()) {
            earlier.rank.limit_start(reply.rank.get_start_ms());
        }
        match self.replies.insert(stream, reply) {
            Some(_) => {
                Err(SessionError::Unexpected { message: "a request", circumstance: "on an open stream" })
            }
            None => Ok(()),
        }
    }

    /// The response on `CUSTODY` includes the upload, so its cancellation ends both.
    pub fn cancel_stream(&mut self, stream: Stream, channel: &mut Channel) {
        match stream {
            CUSTODY => self.cancel_stream(UPLOAD, channel),
            UPLOAD => self.trailing_upload_dots = DotSet::new(),
            _ => {}
        }
        if self.remove_reply(stream).is_some() {
            // The queue may have had entries that count as sent.
            channel.sent_dots = DotSet::new();
            channel.send(Message::Response(stream, Response::End { has_more: true }));
        }
    }

    /// Writes the next part of the upload of the cut `from`. Returns whether the first request may follow.
    pub fn write_leading_upload(
        &mut self,
        from: &DotSet,
        inputs: &Inputs<'_>,
        peer: &Peer,
        channel: &mut Channel,
    ) -> Result<bool, StoreError> {
        if self.get_upload_length() == 0 {
            let source = UploadSource::new(from, inputs, peer, channel)?;
            let dots = source.collect_dots();
            if dots.is_empty() {
                return Ok(true);
            }
            self.replies.insert(UPLOAD, Reply::from_source(Box::new(source), dots));
        }
        self.write_upload(inputs, peer, channel)?;
        let rest = self.replies.get(&UPLOAD);
        self.trailing_upload_dots = rest.map(|reply| reply.dots.clone()).unwrap_or_default();
        Ok(rest.is_none() || self.get_upload_length() >= LEADING_UPLOAD_LENGTH)
    }

    /// Writes the next frames, as far as the scheduler allows. If that completes a response on the peer's active
    /// boards, returns its cut.
    pub fn poll_responses(
        &mut self,
        inputs: &Inputs<'_>,
        (peer, downloads): (&mut Peer, OpenDownloads),
        channel: &mut Channel,
    ) -> Result<Option<DotSet>, SessionError> {
        if downloads.upload_entry_count.is_none() {
            self.cut_uploads.reset_count(inputs, channel);
        }
        if self.replies.get(&UPLOAD).is_some_and(|reply| reply.dots.is_subset(inputs.state.archived())) {
            self.cancel_stream(UPLOAD, channel);
        }
        let start_length = channel.output.len();
        'write: while channel.output.len() - start_length < ACK_INTERVAL_BYTES as usize {
            let open = self.replies.keys().copied().collect();
            for stream in self.scheduler.order_streams(open, downloads, inputs) {
                if !self.scheduler.is_window_open(stream, channel) {
                    // Bytes that needed no window can have filled this one.
                    if stream.is_urgent() {
                        self.scheduler.request_ack(stream, channel);
                    }
                    continue;
                } else if !self.poll_readiness(stream, downloads, inputs, peer, channel)? {
                    continue;
                }
                // The link starts on what has been written, since the next frame can take long to encode. A cut TLS
                // record loses all its chunks, so on an uplink each has its own.
                let starts_record = self.replies[&stream].peek_response().is_none_or(|response| {
                    matches!(response, Response::Chunk(_)) && channel.link.is_uplink()
                });
                if starts_record && channel.output.len() - start_length >= MIN_WRITE_LENGTH {
                    break 'write;
                } else if !self.prepare_response(stream, inputs, peer, channel)? {
                    continue;
                } else if stream == UPLOAD {
                    self.write_upload(inputs, peer, channel)?;
                } else if let Some(cut) = self.write_response(stream, channel) {
                    return Ok(Some(cut));
                }
                if self.is_serving_urgent() {
                    self.scheduler.request_ack(stream, channel);
                }
                continue 'write;
            }
            break;
        }
        Ok(None)
    }

    /// Encodes a frame of the first response before the link can take it. Returns whether there was one.
    ///
    /// The frames take a tenth of the memory of their source, and an uplink needs seconds or minutes for them. A
    /// tablet does it only for a catch-up: it takes no input meanwhile, and a cut meeting would waste its battery.
    pub fn encode_ahead(
        &mut self,
        inputs: &Inputs<'_>,
        peer: &Peer,
        channel: &mut Channel,
    ) -> Result<bool, SessionError> {
        let Some((&stream, reply)) = self.replies.iter_mut().next() else { return Ok(false) };
        let is_due = reply.can_encode_ahead()
            && channel.link.is_uplink()
            && (stream == ACTIVE || inputs.state.role().is_archive())
            && channel.permit.request_work(reply.classify_work(
                stream,
                inputs,
                self.scheduler.has_completed(ACTIVE),
            ));
        if is_due {
            reply.encode_ahead(inputs, peer, channel)?;
        }
        Ok(is_due)
    }

    /// Whether the response on `stream` is planned, has a frame, or has the inputs and the memory for planning.
    fn poll_readiness(
        &mut self,
        stream: Stream,
        downloads: OpenDownloads,
        inputs: &Inputs<'_>,
        peer: &Peer,
        channel: &mut Channel,
    ) -> Result<bool, StoreError> {
        if stream != ACTIVE && self.is_catch_up_open() && !channel.postponed_notices.is_empty() {
            return Ok(false);
        }
        // A plan leaves out the entries of the more urgent ones, and must not take the memory that those wait for.
        let follows_unplanned =
            self.replies.range(..stream).any(|(earlier, reply)| *earlier != REFILL && !reply.is_planned());
        let reply = self.replies.get_mut(&stream).expect("the stream is open");
        reply.update_rank(inputs);
        if reply.is_planned() || reply.peek_response().is_some() {
            return Ok(true);
        } else if follows_unplanned
            || (reply.needs_bounds() && channel.bounds.has_open_offer())
            || (downloads.has_urgent && reply.replaces_needed_snapshots(stream, inputs))
            || downloads.upload_entry_count.is_some_and(|count| {
                reply.lacks_upload(inputs)
                    && self.cut_uploads.poll_wait(reply.upload_wait, count, inputs, channel)
            })
        {
            return Ok(false);
        }
        if reply.poll_chosen_delta(inputs, channel) {
            return Ok(true);
        } else if !reply.poll_repairs(!self.written_lengths.contains_key(&stream), inputs, peer, channel)?
            || reply.poll_epoch(inputs, peer, channel)
        {
            return Ok(reply.peek_response().is_some());
        }
        Ok(!reply.poll_memory(stream, inputs, channel))
    }

    /// Plans and encodes as far as the host allows. Returns whether `stream` then has a response to write.
    fn prepare_response(
        &mut self,
        stream: Stream,
        inputs: &Inputs<'_>,
        peer: &mut Peer,
        channel: &mut Channel,
    ) -> Result<bool, SessionError> {
        let (excluded, is_uploading) =
            (self.collect_excluded_dots(stream), self.replies.contains_key(&UPLOAD));
        let reply = self.replies.get_mut(&stream).expect("the stream is open");
        if reply.peek_response().is_none() {
            if !channel.permit.request_work(reply.classify_work(
                stream,
                inputs,
                self.scheduler.has_completed(ACTIVE),
            )) {
                reply.queue_share(inputs, peer, channel)?;
                return Ok(reply.peek_response().is_some());
            } else if !reply.plan((stream, &excluded), inputs, peer, channel)? {
                return Ok(false);
            }
            reply.fill_queue(inputs, peer, channel)?;
        }
        Ok(!(stream == CUSTODY
            && is_uploading
            && matches!(reply.peek_response(), Some(Response::End { .. }))))
    }

    /// The entries that the plan of `stream` leaves to other responses.
    fn collect_excluded_dots(&self, stream: Stream) -> DotSet {
        match stream {
            CUSTODY if !self.scheduler.has_completed(CUSTODY) => self.trailing_upload_dots.clone(),
            _ if stream.is_urgent() || self.replies[&stream].is_planned() => DotSet::new(),
            _ => self
                .replies
                .values()
                .fold(self.trailing_upload_dots.clone(), |all, reply| all.union(&reply.dots)),
        }
    }

    fn write_upload(
        &mut self,
        inputs: &Inputs<'_>,
        peer: &Peer,
        channel: &mut Channel,
    ) -> Result<(), StoreError> {
        let max_length = if self.scheduler.is_duplex() { 0 } else { MAX_UPLOAD_WRITE_LENGTH };
        let end_length =
            (UPLOAD_GROWTH_FACTOR * self.get_upload_length()).min(self.get_upload_length() + max_length);
        while self.get_upload_length() <= end_length
            && let Some(reply) = self.replies.get_mut(&UPLOAD)
        {
            reply.fill_queue(inputs, peer, channel)?;
            self.write_response(UPLOAD, channel);
        }
        Ok(())
    }

    fn get_upload_length(&self) -> usize {
        self.written_lengths.get(&UPLOAD).copied().unwrap_or(0)
    }

    /// If this ends a response on the peer's active boards, returns its cut.
    fn write_response(&mut self, stream: Stream, channel: &mut Channel) -> Option<DotSet> {
        let (reply, start_length) = (self.replies.get_mut(&stream)?, channel.output.len());
        if reply.write_response(stream, channel) {
            self.scheduler.record_completion(stream);
        }
        let length = channel.output.len() - start_length;
        *self.written_lengths.entry(stream).or_default() += length;
        self.scheduler.record_write(stream, length);
        if stream == ACTIVE && reply.has_ended() && !self.scheduler.has_completed(ACTIVE) {
            self.unfinished_start_ms = Some(reply.rank.get_start_ms());
        }
        if reply.has_ended() { self.remove_reply(stream)?.active_cut } else { None }
    }

    fn remove_reply(&mut self, stream: Stream) -> Option<Reply> {
        if stream == SNAPSHOTS {
            self.joining_boards = BoardSet::default();
        }
        self.replies.remove(&stream)
    }
}
