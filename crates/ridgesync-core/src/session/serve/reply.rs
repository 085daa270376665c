//! One response, from its request to its last frame.

mod delta;

use std::collections::VecDeque;

use super::backlog::Backlog;
use super::catch_up::plan_catch_up;
use super::entries::{EntrySource, select_latest_entries};
use super::memory::SelectionMemory;
use super::queue_rank::QueueRank;
use super::repair_wait::{CutLimit, RepairWait};
use super::shared_transfer::Membership;
use super::short_chains::list_short_chains;
use super::slices::SliceSource;
use super::snapshots::{SnapshotSource, remove_cached_piece};
use super::upload_wait::UploadWait;
use crate::session::channel::{Channel, Inputs, Peer};
use crate::session::chunks::{choose_split_length, split_response};
use crate::session::config::SessionError;
use crate::session::deltas::DeltaReply;
use crate::session::hub::Reservation;
use crate::session::names::{encode_names, encode_renames};
use crate::session::notices::send_required_notices;
use crate::session::source::Source;
use crate::session::streams::UNARCHIVED;
use crate::session::wire::{Message, Purpose, Request, Response, Snapshots, Stream};
use crate::session::work::{PendingWork, Work};
use crate::store::StoreError;
use crate::{BoardSet, Delivery, DotSet};

/// A response for an uplink is encoded ahead by up to the second length, whenever less than the first is left.
const ENCODE_AHEAD_LENGTHS: (usize, usize) = (512 << 10, 1 << 20);

/// A response on the active boards that holds its entries is encoded ahead by up to this length instead. That covers the longest state transfer,
/// whose entries then no longer count against `Tuning::max_planned_bytes`. Its frames beyond the usual limit do.
const ACTIVE_ENCODE_AHEAD_LENGTH: usize = 4 << 20;

#[derive(Default)]
pub struct Reply {
    /// Until it is planned.
    request: Option<Request>,
    pub rank: QueueRank,
    pub upload_wait: UploadWait,
    /// The whole entries that it sends, which no other response repeats.
    pub dots: DotSet,
    /// Until it is planned, among the requests that the same state transfer could answer.
    membership: Option<Membership>,
    /// On an archive, from the end of the requester's upload until it is planned.
    repair_wait: Option<RepairWait>,
    /// Until it is planned, if the request has offered a delta.
    delta: Option<DeltaReply>,
    /// Until it has produced `End`.
    source: Option<Box<dyn Source>>,
    /// The entries that `source` holds.
    memory: SelectionMemory,
    /// The frames of a response on the active boards that exceed the usual limit.
    excess_frames: Option<Reservation>,
    /// The memory of a `source` of relay data. It is kept until the last frame is written, also if that was encoded ahead, so that the
    /// links' rates limit how often an archive spends that CPU time.
    reservation: Option<Reservation>,
    queue: VecDeque<(Response, SentCounts)>,
    /// The length of the frames in `queue`.
    queued_length: usize,
    /// Whether `queued_length` has reached its limit, and has not fallen to the lower one since.
    is_queue_full: bool,
    /// The cut that a response on the peer's active boards reaches.
    pub active_cut: Option<DotSet>,
    /// Whether that cut lacks entries which an archive had at the end of the upload.
    omits_due_view: bool,
}

/// What a queued response adds to the session's progress when it is written.
#[derive(Default)]
struct SentCounts {
    entry_count: u64,
    operation_length: u64,
}

impl Reply {
    /// `since_ms` is the time since which the peer has waited for the response.
    pub fn new(
        (request, delta): (Request, Option<DeltaReply>),
        since_ms: u64,
        inputs: &Inputs<'_>,
        peer: &Peer,
        channel: &Channel,
    ) -> Self {
        let membership = match &request {
            Request::CatchUp(request) if delta.is_none() => {
                Membership::join_group(inputs, request, peer, channel)
            }
            _ => None,
        };
        let since_ms = membership.as_ref().map_or(since_ms, |member| member.group.start_ms.min(since_ms));
        let rank = QueueRank::new(&request, since_ms, inputs);
        let entry_count = rank.entry_count;
        // The leading part of an upload precedes the first request.
        let (start_offset, start_count) = if peer.is_uploading {
            (0, 0)
        } else {
            (channel.link.received_bytes, channel.progress.entries_received)
        };
        let upload_wait =
            UploadWait { start_ms: inputs.now.monotonic_ms, start_offset, start_count, entry_count };
        Self { request: Some(request), rank, upload_wait, membership, delta, ..Self::default() }
    }

    /// A response without a request, which sends the whole entries `dots`.
    pub fn from_source(source: Box<dyn Source>, dots: DotSet) -> Self {
        Self { source: Some(source), dots, ..Self::default() }
    }

    pub fn is_planned(&self) -> bool {
        self.request.is_none()
    }

    /// Whether the request is unplanned, and its response can name archived entries.
    pub fn needs_bounds(&self) -> bool {
        matches!(self.request, Some(Request::CatchUp(_) | Request::Snapshots(_)))
    }

    /// Whether `End` has been written.
    pub fn has_ended(&self) -> bool {
        self.is_planned() && self.source.is_none() && self.queue.is_empty()
    }

    /// The next response, if it is encoded.
    pub fn peek_response(&self) -> Option<&Response> {
        self.queue.front().map(|(response, _)| response)
    }

    /// Encodes until there is a next response.
    pub fn fill_queue(
        &mut self,
        inputs: &Inputs<'_>,
        peer: &Peer,
        channel: &mut Channel,
    ) -> Result<(), StoreError> {
        while self.queue.is_empty() {
            self.produce(inputs, peer, channel)?;
        }
        Ok(())
    }

    pub fn can_encode_ahead(&self) -> bool {
        self.source.is_some() && !self.is_queue_full
    }

    pub fn encode_ahead(
        &mut self,
        inputs: &Inputs<'_>,
        peer: &Peer,
        channel: &mut Channel,
    ) -> Result<(), StoreError> {
        let is_extended = self.active_cut.is_some() && self.memory.is_reserved();
        self.produce(inputs, peer, channel)?;
        if is_extended {
            let (length, now_ms) = (self.measure_excess_frames(), inputs.now.monotonic_ms);
            self.excess_frames = Some(inputs.hub.get_catch_up_bytes().reserve_bytes(length, now_ms));
            self.is_queue_full = self.queued_length >= ACTIVE_ENCODE_AHEAD_LENGTH;
        } else {
            self.is_queue_full = self.queued_length >= ENCODE_AHEAD_LENGTHS.1;
        }
        Ok(())
    }

    /// Writes the next response. Returns whether that completes all that the request has asked for.
    pub fn write_response(&mut self, stream: Stream, channel: &mut Channel) -> bool {
        let (mut next, mut is_complete) = (self.queue.pop_front(), false);
        while let Some((response, counts)) = next {
            channel.progress.entries_sent += counts.entry_count;
            channel.progress.operation_bytes_sent += counts.operation_length;
            self.queued_length -= measure_frame(&response);
            self.is_queue_full &= self.queued_length >= ENCODE_AHEAD_LENGTHS.0;
            is_complete = matches!(response, Response::End { has_more: false });
            channel.is_output_timed |= measure_frame(&response) > 0;
            channel.send(Message::Response(stream, response));
            // A step shares the write, and so the TLS record, of the entries that it makes visible.
            next = self
                .queue
                .pop_front_if(|(response, _)| matches!(response, Response::Step(_) | Response::End { .. }));
        }
        let excess_length = self.measure_excess_frames();
        self.excess_frames.iter_mut().for_each(|reservation| reservation.shrink_to(excess_length));
        is_complete
    }

    /// Whether the request no longer waits for an archive's repairs to be archived. Until then, it queues its shares of
    /// them. `is_first` says that the session has had no response on its stream.
    pub fn poll_repairs(
        &mut self,
        is_first: bool,
        inputs: &Inputs<'_>,
        peer: &Peer,
        channel: &mut Channel,
    ) -> Result<bool, StoreError> {
        if let (Some(Request::CatchUp(request)), None) = (&self.request, &self.repair_wait) {
            self.repair_wait = RepairWait::start((request, is_first), inputs, peer, channel)?;
        }
        if self.repair_wait.as_ref().is_none_or(|wait| wait.has_ended(inputs)) {
            if self.membership.as_ref().is_some_and(|member| !member.is_uploaded())
                && !self.lacks_upload(inputs)
            {
                let due_view = self.repair_wait.as_ref().and_then(RepairWait::get_due_view);
                self.membership
                    .iter_mut()
                    .for_each(|member| member.mark_uploaded(due_view.clone(), inputs.now.monotonic_ms));
            }
            return Ok(true);
        }
        let now_ms = inputs.now.monotonic_ms;
        channel.link.report_postponement(now_ms);
        channel.wait_until(now_ms + inputs.get_tuning().link.postponed_ack_interval_ms, inputs.now);
        self.queue_share(inputs, peer, channel).map(|()| false)
    }

    /// Uses the idle link of a waiting request to get the repairs archived that its response would have.
    pub fn queue_share(
        &mut self,
        inputs: &Inputs<'_>,
        peer: &Peer,
        channel: &mut Channel,
    ) -> Result<(), StoreError> {
        if let (Some(Request::CatchUp(request)), Some(wait)) = (&self.request, &mut self.repair_wait) {
            for response in wait.poll_share(request, inputs, peer, channel)? {
                send_required_notices(None, inputs, peer, channel)?;
                let parts = split_response(response, choose_split_length(None, false), &peer.partial_frames);
                self.queue_responses(parts, SentCounts::default());
            }
        }
        Ok(())
    }

    /// See [`QueueRank::update_rank`].
    pub fn update_rank(&mut self, inputs: &Inputs<'_>) {
        if let Some(Request::CatchUp(request)) = &self.request {
            self.rank.update_rank(request, inputs);
        }
    }

    pub fn classify_work(&self, stream: Stream, inputs: &Inputs<'_>, is_peer_current: bool) -> PendingWork {
        let work = match &self.request {
            _ if inputs.config.is_peer_archive => Work::Continuation,
            _ if stream == UNARCHIVED && !inputs.state.role().is_archive() => Work::Update,
            _ if !stream.is_urgent() => Work::RelayData,
            None => Work::Continuation,
            Some(_) if self.has_chosen_delta() => Work::Delta,
            // A mate's session has encoded the transfer, and the other archive must not repeat that.
            Some(_) if self.membership.as_ref().is_some_and(|member| member.group.is_closed()) => {
                Work::Continuation
            }
            Some(Request::CatchUp(request)) if is_peer_current => match &request.purpose {
                // Snapshots that have been sent wait for these.
                Purpose::Gaps => Work::Continuation,
                Purpose::Active(active) if !active.required.is_empty() => Work::Continuation,
                _ => Work::Update,
            },
            Some(_) => Work::CatchUp,
        };
        PendingWork { work, start_ms: self.rank.get_start_ms() }
    }

    /// Whether it is an unplanned catch-up from a cut with entries that this device does not show.
    pub fn lacks_upload(&self, inputs: &Inputs<'_>) -> bool {
        matches!(&self.request, Some(Request::CatchUp(request)) if !request.from.is_subset(inputs.state.visible()))
    }

    /// Whether it would replace snapshots that a relay carries of this device's stale boards. This device may need those,
    /// since a rebase takes all boards from about one cut.
    pub fn replaces_needed_snapshots(&self, stream: Stream, inputs: &Inputs<'_>) -> bool {
        let Some(Request::Snapshots(request)) = &self.request else { return false };
        !stream.is_urgent()
            && inputs.state.needs_rebase()
            && !request.held_boards.intersection(inputs.state.active()).is_empty()
    }

    /// Whether the request waits for the memory of other responses, or for the other members of its group.
    pub fn poll_memory(&mut self, stream: Stream, inputs: &Inputs<'_>, channel: &mut Channel) -> bool {
        if self.memory.poll_wait(inputs)
            || self.membership.as_ref().is_some_and(|member| member.awaits_group(inputs))
        {
            postpone_request(inputs.get_tuning().serve.shared_transfer_interval_ms, inputs, channel);
            return true;
        }
        let lacks_memory = !stream.is_urgent()
            && matches!(self.request, Some(Request::CatchUp(_)))
            && inputs.hub.get_planned_bytes().get_total() >= inputs.get_tuning().max_planned_bytes;
        if lacks_memory {
            postpone_request(inputs.get_tuning().serve.memory_check_interval_ms, inputs, channel);
        }
        lacks_memory
    }

    /// Returns whether the response is planned. Other responses send the whole entries `excluded`.
    pub fn plan(
        &mut self,
        (stream, excluded): (Stream, &DotSet),
        inputs: &Inputs<'_>,
        peer: &mut Peer,
        channel: &mut Channel,
    ) -> Result<bool, SessionError> {
        let Some(request) = &self.request else { return Ok(true) };
        let state = inputs.state;
        if report_private_boards(request, state.directory().private_boards(), channel) {
            return Ok(false);
        }
        // The requester compares the exclusions of an epoch on all boards.
        send_required_notices(Some(request).filter(|_| !self.has_chosen_delta()), inputs, peer, channel)?;
        if self.needs_bounds() && !channel.send_time_context(inputs, Some(peer)) {
            return Ok(false);
        }
        if self.has_chosen_delta() {
            return Ok(self.plan_delta(stream, inputs, peer, channel)?);
        }
        match request {
            Request::CatchUp(request) => {
                let member = self.membership.as_ref().filter(|member| member.is_uploaded());
                let sharing_member = member.filter(|member| member.is_sharing_due(inputs));
                let mut limit = match &self.repair_wait {
                    Some(wait) => wait.choose_limit(sharing_member.is_some(), inputs)?,
                    None => CutLimit::default(),
                };
                if let Some(member) = sharing_member {
                    limit.view = limit.view.map(|view| member.group.advance_due_view(view));
                }
                let planned =
                    plan_catch_up(*inputs, (request, &limit, member), &mut self.memory, peer, channel)?;
                let Some(planned) = planned else {
                    self.memory.release_reservation();
                    postpone_request(inputs.get_tuning().serve.shared_transfer_interval_ms, inputs, channel);
                    return Ok(false);
                };
                // Entries were evicted during the planning. A newer view follows.
                if inputs.store.get_removal_count() != state.log().removal_count() {
                    (self.membership, self.memory) = Default::default();
                    return Ok(false);
                }
                if matches!(request.purpose, Purpose::Active(_)) {
                    // Another requester has chosen the cut of a shared transfer.
                    let is_limited =
                        limit.view.is_some() || matches!(planned.opening[..], [Response::Transfer(_)]);
                    self.omits_due_view = is_limited
                        && self
                            .repair_wait
                            .as_ref()
                            .is_some_and(|wait| wait.is_due_view_omitted(&planned.cut));
                    peer.visible = peer.visible.union(&planned.cut);
                    self.dots = planned.cut.difference(&request.from).difference(state.archived());
                    self.active_cut = Some(planned.cut);
                    remove_cached_piece(inputs, peer, channel);
                }
                self.reservation = (!stream.is_urgent()).then(|| {
                    inputs
                        .hub
                        .get_planned_bytes()
                        .reserve_bytes(planned.source.count_bytes(), inputs.now.monotonic_ms)
                });
                self.source = Some(planned.source);
                self.queue_responses(planned.opening, SentCounts::default());
            }
            Request::Snapshots(request) => {
                self.source = Some(Box::new(SnapshotSource::new(inputs, (stream, request), peer)))
            }
            Request::Entries(request) => {
                let mut dots = if request.is_exclusion {
                    state.whole().difference(&request.dots).difference(state.retention().expired())
                } else {
                    state.whole().intersection(&request.dots).difference(excluded)
                };
                // A catch-up can precede this response by a minute.
                if stream == UNARCHIVED && state.role().is_archive() && !inputs.config.is_peer_archive {
                    dots = dots.difference(state.archived());
                }
                if !stream.is_urgent() {
                    let unsent = dots.difference(&channel.sent_dots);
                    dots = Backlog::new(*inputs, peer, request.backlog_limit).restrict_entries(unsent)?;
                }
                if request.is_exclusion {
                    dots = select_latest_entries(dots, request.byte_limit, inputs.store)?;
                }
                let is_peer_archive = inputs.config.is_peer_archive;
                let mut source = EntrySource::new(state, dots.clone(), request.byte_limit, is_peer_archive);
                if is_peer_archive && channel.link.is_uplink() {
                    source.prepend_classes(list_short_chains(
                        &dots.difference(state.archived()),
                        inputs.store,
                    )?);
                }
                self.source = Some(Box::new(source));
                // A byte limit can end a response of relay data early.
                self.dots = if stream.is_urgent() { dots } else { DotSet::new() };
            }
            Request::Slices(request) => self.source = Some(Box::new(SliceSource::new(state, request))),
            Request::Renames(boards) => {
                self.queue_responses(encode_renames(state, boards), SentCounts::default())
            }
            Request::Names(boards) => {
                let known = peer.inventory.as_ref().and_then(|inventory| inventory.directory.as_ref());
                let boards = match (boards, known) {
                    (Some(boards), _) => state.directory().boards().intersection(boards),
                    (None, known) => known.map_or(state.directory().boards().clone(), |known| {
                        state.directory().boards().difference(known)
                    }),
                };
                self.queue_responses(encode_names(state, &boards), SentCounts::default());
            }
        }
        (self.request, self.membership, self.repair_wait) = (None, None, None);
        Ok(true)
    }

    fn produce(&mut self, inputs: &Inputs<'_>, peer: &Peer, channel: &mut Channel) -> Result<(), StoreError> {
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
            *has_more |= self.omits_due_view;
            self.source = None;
            self.memory.release_reservation();
        }
        for response in responses {
            let parts = split_response(response, max_length, &peer.partial_frames);
            self.queue_responses(parts, std::mem::take(&mut counts));
        }
        Ok(())
    }

    fn measure_excess_frames(&self) -> usize {
        self.queued_length.saturating_sub(ENCODE_AHEAD_LENGTHS.1)
    }

    /// The first of `responses` carries `counts`.
    fn queue_responses(&mut self, responses: Vec<Response>, mut counts: SentCounts) {
        self.queued_length += responses.iter().map(measure_frame).sum::<usize>();
        self.queue.extend(responses.into_iter().map(|response| (response, std::mem::take(&mut counts))));
    }
}

/// Tells the peer that its request waits, and polls that again after `interval_ms`.
fn postpone_request(interval_ms: u64, inputs: &Inputs<'_>, channel: &mut Channel) {
    channel.link.report_postponement(inputs.now.monotonic_ms);
    channel.wait_until(inputs.now.monotonic_ms + interval_ms, inputs.now);
}

/// The length of the entries or slots in `response`.
fn measure_frame(response: &Response) -> usize {
    match response {
        Response::Chunk(chunk) => chunk.bytes.len(),
        Response::Names(bytes) => bytes.len(),
        _ => response.get_frame().map_or(0, |frame| frame.as_bytes().len()),
    }
}

/// Tells the replica of the `private` boards that the response to `request` lets the peer write on. Returns whether there are
/// any. The response then waits for a view in which they are shared.
fn report_private_boards(request: &Request, private: &BoardSet, channel: &mut Channel) -> bool {
    let boards = match request {
        Request::Snapshots(Snapshots { boards, .. })
        | Request::Names(Some(boards))
        | Request::Renames(boards) => private.intersection(boards),
        Request::Names(None) => private.clone(),
        _ => return false,
    };
    if boards.is_empty() {
        return false;
    }
    channel.deliveries.push(Delivery::SharedBoards(boards));
    true
}
