//! Serves the peer's requests.

mod dictionary;
mod history;
mod hold_back;
mod plan;
mod relay;
mod repairs;

use std::collections::VecDeque;

pub(super) use self::dictionary::{DictionarySource, InitialState};
pub(super) use self::history::SharedHistory;
use self::hold_back::PeerReplica;
pub(super) use self::plan::{MIN_LONG_SPAN, Plan};
use self::relay::EntrySelection;
use super::chunks::{LARGE_ENTRY_LENGTH, split_response};
use super::entry_frames::{encode_bulk_frame, encode_entries, is_large};
use super::flow::{ACK_INTERVAL_BYTES, RELAY_FRAME_LENGTH};
use super::names::encode_names;
use super::resumption::MAX_STORED_LENGTH;
use super::sets::{Baseline, Register, Registers, store_baselines};
use super::snapshots::SnapshotSender;
use super::steps::StepSender;
use super::wire::{CatchUp, Message, Purpose, Request, Response, Step, Updates, check_vector, write_frame};
use super::{Context, Session, SessionError};
use crate::codec::encode_dot_set;
use crate::peer_cache::Direction;
use crate::state::serialize;
use crate::{BoardSet, DecodeError, DotSet, Entry};

/// Data is written in parts of about one TLS record.
const WRITE_LENGTH: usize = 14 << 10;

/// Steps are encoded this far ahead. A 48-hour catch-up fits, so its session holds no entries or models.
const ENCODE_AHEAD_LENGTH: usize = 1 << 20;

/// On a slow link, relay data that compresses badly ends after this many bytes, so that the peer's more
/// urgent requests wait about 10 seconds at most.
const MAX_SLOW_RELAY_LENGTH: u64 = 192 << 10;

/// While other sessions of the link group send urgent data, relay data gets one frame in this time.
const TRICKLE_INTERVAL_MS: u64 = 10_000;

/// A live session renews its baseline this often.
const BASELINE_INTERVAL_MS: u64 = 600_000;

#[derive(Default)]
pub(super) struct Upload {
    /// Received, and not planned yet.
    request: Option<Request<DotSet>>,
    source: Option<Source>,
    /// Encoded frames of the current response.
    frames: VecDeque<Vec<u8>>,
    is_urgent: bool,
    /// Whether the request or its response is for the peer's active boards.
    pub is_serving_own: bool,
    /// The offset at which the current response began.
    response_start: u64,
    /// The offset of the end of the last urgent data.
    urgent_end: u64,
    last_relay_write_ms: u64,
    /// The last cut of the last response to `CatchUp`.
    last_cut: DotSet,
    /// The last cut of the last response on the peer's active boards.
    last_own_cut: DotSet,
    /// The incoming registers as of the last request on the peer's active boards.
    own_registers: Registers,
    /// The last baseline that this session has stored, and the time of the next.
    last_baseline: Option<Baseline>,
    next_baseline_ms: u64,
    /// Whether the store may have a response for the peer to resume.
    has_stored_response: bool,
    /// On an archive, until it has planned the first response to a tablet.
    initial_state: Option<InitialState>,
}

impl Upload {
    pub fn new(initial_state: Option<InitialState>) -> Self {
        Self { initial_state, ..Self::default() }
    }
}

/// What remains of the current response once `frames` is empty.
enum Source {
    Steps(Box<StepSender>),
    LastStep(Step, DotSet),
    Snapshots(Box<SnapshotSender>),
    Entries(Box<EntrySelection>),
    End { has_more: bool },
}

impl Session {
    /// Whether encoded frames that the peer's boards need are waiting for the link.
    pub fn has_urgent_frames(&self) -> bool {
        self.upload.is_urgent && !self.upload.frames.is_empty()
    }

    pub(super) fn receive_request(&mut self, request: Request<DotSet>) -> Result<(), SessionError> {
        if self.upload.request.is_some() || self.upload.source.is_some() {
            return Err(SessionError::Protocol("a request arrived before the previous response ended"));
        }
        self.upload.is_serving_own = false;
        self.upload.is_urgent = match &request {
            Request::CatchUp(request) => {
                check_vector(request.from.clone())?;
                if !check_vector(request.dependencies.clone())?.is_subset(&request.from) {
                    return Err(DecodeError("dependencies are outside the cut").into());
                }
                if request.purpose == Purpose::Own {
                    (self.upload.is_serving_own, self.upload.own_registers) = (true, self.incoming.clone());
                    self.learn_peer_scope(BoardSet::from_dots(request.scope.clone())?, &request.from);
                }
                request.purpose <= Purpose::LocalPeers
            }
            Request::Snapshots { limit, .. } | Request::Entries { limit, .. } => limit.is_urgent,
            Request::Names { .. } => false,
            Request::Resume { .. } => true,
        };
        // The link's queue of relay data drains while the response is planned.
        let is_urgent = self.is_slow && self.upload.is_urgent;
        self.registration.update_link(|link| link.is_sending_urgent |= is_urgent);
        self.upload.request = Some(request);
        Ok(())
    }

    /// The peer has received the last step of the response to `CatchUp`.
    pub(super) fn receive_cut_adoption(&mut self) {
        self.incoming.set(Register::Reached, &self.upload.last_cut);
        if std::mem::take(&mut self.upload.has_stored_response) {
            self.remove_response();
        }
    }

    pub(super) fn receive_interrupt(&mut self) {
        if let Some(Source::Entries(selection)) = &self.upload.source {
            self.upload.source = Some(Source::End { has_more: selection.has_more() });
        }
    }

    /// Appends response frames to `output`, as far as priorities and the window allow. Returns whether
    /// they are relay data.
    pub(super) fn serve_request(&mut self, context: &Context<'_>) -> Result<bool, SessionError> {
        self.plan_response(context)?;
        let now_ms = context.now.monotonic_ms;
        let start_length = self.output.len();
        if self.upload.source.is_some() && (self.upload.is_urgent || self.may_send_relay_data(now_ms)) {
            let write_length = if self.upload.is_urgent { WRITE_LENGTH } else { ACK_INTERVAL_BYTES as usize };
            while self.output.len() - start_length < write_length && self.upload.source.is_some() {
                match self.upload.frames.pop_front() {
                    Some(frame) => self.output.extend(frame),
                    None => self.encode_frames(context)?,
                }
            }
            match self.upload.is_urgent {
                true => self.upload.urgent_end = self.flow.sent_bytes + self.output.len() as u64,
                false => self.upload.last_relay_write_ms = now_ms,
            }
        }
        let is_sending_urgent = self.is_slow
            && ((self.upload.is_urgent && (self.upload.request.is_some() || self.upload.source.is_some()))
                || self.flow.acked_bytes + ACK_INTERVAL_BYTES <= self.upload.urgent_end);
        self.registration.update_link(|link| link.is_sending_urgent = is_sending_urgent);
        Ok(self.output.len() > start_length && !self.upload.is_urgent)
    }

    fn may_send_relay_data(&mut self, now_ms: u64) -> bool {
        if !self.flow.is_window_open() {
            return false;
        }
        if !self.is_slow || matches!(self.upload.source, Some(Source::End { .. })) {
            return true;
        }
        let trickle_ms = self.upload.last_relay_write_ms + TRICKLE_INTERVAL_MS;
        let is_waiting = self
            .download
            .is_awaiting_urgent()
            .then_some(trickle_ms)
            .or_else(|| self.registration.get_group_deadline_ms(now_ms));
        let deadline_ms = is_waiting
            .map(|deadline_ms| deadline_ms.min(trickle_ms))
            .filter(|deadline_ms| now_ms < *deadline_ms);
        self.wait_until(deadline_ms).is_continue()
    }

    fn plan_response(&mut self, context: &Context<'_>) -> Result<(), SessionError> {
        let Some(request) = self.upload.request.clone() else { return Ok(()) };
        let state = &context.view.0;
        let source = match request {
            Request::CatchUp(request) => {
                // The tablet's entries go first: the archive then repairs their conflicts in the same
                // response, and can use the tablet's boards as a dictionary.
                if state.is_archive
                    && !request.from.is_subset(&state.visible)
                    && self.download.is_awaiting_urgent()
                {
                    return Ok(());
                }
                let Some(source) = self.plan_steps(&request, context)? else { return Ok(()) };
                source
            }
            Request::Snapshots { boards, active, from, resume_ids, limit } => {
                let (boards, active) = (BoardSet::from_dots(boards)?, BoardSet::from_dots(active)?);
                let sender = SnapshotSender::new(state, &boards, &active, from, resume_ids, limit.byte_count);
                Source::Snapshots(Box::new(sender))
            }
            Request::Entries { dots, is_exclusion, limit } => {
                let dots = if is_exclusion {
                    state.whole.difference(&dots)
                } else {
                    state.whole.intersection(&dots)
                };
                let dots = if self.config.is_peer_archive { dots } else { dots.difference(&state.expired) };
                let dots = if limit.is_urgent {
                    dots
                } else {
                    self.describe_peer_replica().restrict_entries(dots, context)?
                };
                let selection =
                    EntrySelection::new(state, dots, limit.byte_count, self.config.is_peer_archive);
                Source::Entries(Box::new(selection))
            }
            Request::Resume { id, frame_count } => {
                self.queue_responses(self.load_response(context.store, id, frame_count));
                self.upload.has_stored_response = true;
                Source::End { has_more: false }
            }
            Request::Names { boards, is_exclusion } => {
                let boards = BoardSet::from_dots(boards)?;
                let boards = if is_exclusion {
                    state.directory.difference(&boards)
                } else {
                    state.directory.intersection(&boards)
                };
                let (responses, has_more) = encode_names(state, &boards);
                self.queue_responses(responses);
                Source::End { has_more }
            }
        };
        (self.upload.request, self.upload.source) = (None, Some(source));
        self.upload.initial_state = None;
        self.upload.response_start = self.flow.sent_bytes;
        Ok(())
    }

    /// Returns `None` if entries were evicted during the planning. A newer view follows in that case.
    fn plan_steps(
        &mut self,
        request: &CatchUp<DotSet>,
        context: &Context<'_>,
    ) -> Result<Option<Source>, SessionError> {
        let state = &context.view.0;
        // Only a request on the active boards comes with a fresh inventory.
        let inventory = self.gossip.get_peer_inventory().filter(|_| request.purpose == Purpose::Own);
        let peer_whole = inventory.map(|inventory| inventory.unarchived.clone()).unwrap_or_default();
        let mut plan =
            Plan::new(context, request, &self.describe_peer_replica(), &peer_whole, &self.registration)?;
        if let Some(initial_state) = &self.upload.initial_state {
            initial_state.rewind_dictionary(&mut plan, state, context.store)?;
        }
        if context.store.get_removal_count() != state.volatile.removal_count {
            return Ok(None);
        }
        if request.purpose == Purpose::Own {
            self.gossip.mark_announced(state);
        }
        if plan.has_deferred_repairs {
            self.gossip.announce_later(context.now.monotonic_ms);
        }
        // The active boards always get the compact encoding, since a short round trip can hide a low rate.
        let bulk_length =
            self.flow.get_bulk_frame_length().filter(|_| request.purpose == Purpose::Neighborhood);
        let is_stored = plan.is_coalesced && self.is_slow && self.codec.is_resumable();
        let stale = plan.expired.as_ref().map(|cut| Response::Stale(encode_dot_set(cut, &request.from)));
        let (sender, mut begin) = StepSender::new(
            plan,
            request,
            bulk_length.map(|length| length.min(LARGE_ENTRY_LENGTH)),
            self.codec.clone(),
        );
        let max_length = if is_stored { MAX_STORED_LENGTH } else { ENCODE_AHEAD_LENGTH };
        let (responses, source) = self.encode_steps(Box::new(sender), max_length, context.now.monotonic_ms);
        let responses: Vec<Response> = stale.into_iter().chain(responses).collect();
        if is_stored && let Source::LastStep(step, _) = &source {
            (begin.resume_id, self.upload.has_stored_response) =
                (Some(self.store_response(&responses, step)), true);
        }
        self.queue_responses([Response::Begin(begin)].into_iter().chain(responses));
        Ok(Some(source))
    }

    fn describe_peer_replica(&self) -> PeerReplica {
        PeerReplica { active: self.registration.get_peer_scope(), visible: self.upload.last_own_cut.clone() }
    }

    /// Refills `frames`, or ends the response.
    fn encode_frames(&mut self, context: &Context<'_>) -> Result<(), SessionError> {
        let response_length = self.flow.sent_bytes - self.upload.response_start;
        let is_overlong = self.is_slow && !self.upload.is_urgent && response_length > MAX_SLOW_RELAY_LENGTH;
        self.upload.source = match self.upload.source.take().expect("the caller checked the source") {
            Source::Steps(sender) => {
                let (responses, source) =
                    self.encode_steps(sender, ENCODE_AHEAD_LENGTH, context.now.monotonic_ms);
                self.queue_responses(responses);
                Some(source)
            }
            Source::LastStep(step, cut) => {
                self.send_last_step(step, cut, context);
                Some(Source::End { has_more: false })
            }
            Source::Snapshots(mut sender) => Some(match sender.encode_next() {
                Some(responses) => {
                    self.queue_responses(responses);
                    Source::Snapshots(sender)
                }
                None => Source::End { has_more: sender.has_more() },
            }),
            Source::Entries(selection) if is_overlong => Some(Source::End { has_more: selection.has_more() }),
            Source::Entries(mut selection) => match selection.peek_entries(context.store) {
                Ok([]) => Some(Source::End { has_more: selection.has_more() }),
                Ok(entries) => {
                    let entry_count = self.send_whole_entries(entries);
                    selection.mark_sent(entry_count);
                    Some(Source::Entries(selection))
                }
                Err(error) => {
                    // The response continues once the replica has dropped damaged entries.
                    self.upload.source = Some(Source::Entries(selection));
                    return Err(error.into());
                }
            },
            Source::End { has_more } => {
                self.upload.is_serving_own = false;
                self.send(Message::Response(Response::End { has_more }));
                None
            }
        };
        Ok(())
    }

    /// Encodes about `max_length` bytes, and returns them with what remains.
    fn encode_steps(
        &mut self,
        mut sender: Box<StepSender>,
        max_length: usize,
        now_ms: u64,
    ) -> (Vec<Response>, Source) {
        let (mut responses, mut length) = (Vec::new(), 0);
        while length < max_length {
            let Some(next) = sender.encode_next(&mut self.progress) else {
                let (step, cut) = sender.finish();
                let is_baseline = self.renew_baseline(&cut, now_ms);
                return (responses, Source::LastStep(Step { is_baseline, ..step }, cut));
            };
            length += serialize(&next).len();
            responses.extend(next);
        }
        (responses, Source::Steps(sender))
    }

    /// Stores `cut` and the peer's sets as a baseline, if one is due. This precedes the transmission of the
    /// response, so that a crash does not lose a baseline that the peer has.
    fn renew_baseline(&mut self, cut: &DotSet, now_ms: u64) -> bool {
        if !self.upload.is_serving_own || now_ms < self.upload.next_baseline_ms {
            return false;
        }
        self.upload.next_baseline_ms = now_ms + BASELINE_INTERVAL_MS;
        let baseline = self.upload.own_registers.create_baseline(cut);
        let previous = self.upload.last_baseline.replace(baseline.clone()).or(self.peer_baseline.clone());
        if previous.as_ref() == Some(&baseline) {
            return false;
        }
        // The previous baseline stays, in case the link is cut before the peer receives the last step.
        let baselines: Vec<Baseline> = [baseline].into_iter().chain(previous).collect();
        self.deliveries.push(store_baselines(Direction::Incoming, self.config.peer, &baselines));
        true
    }

    /// The last step changes the registers, so it is written in order with the other messages that do.
    fn send_last_step(&mut self, step: Step, cut: DotSet, context: &Context<'_>) {
        let step = Step { cut: self.register_last_cut(&cut, step.cut), ..step };
        self.send(Message::Response(Response::Step(step)));
        self.upload.last_cut = cut.clone();
        if self.upload.is_serving_own {
            self.upload.last_own_cut = cut;
            self.send_inventory(&context.view.0, Updates::None);
            self.send_link_boards(&context.view.0);
        }
    }

    /// Sends one frame with a prefix of `entries`, and returns the length of that prefix.
    fn send_whole_entries(&mut self, entries: &[Entry]) -> usize {
        let codec = &*self.codec.clone();
        let (entry_count, response) = match self.flow.get_bulk_frame_length() {
            Some(frame_length) => encode_bulk_frame(codec, entries, frame_length, &mut self.progress),
            None => {
                let (encoder, progress) = self.get_encoder();
                encode_entries(codec, encoder, entries, RELAY_FRAME_LENGTH, progress)
            }
        };
        // Pushes share the encoder, so its frames must not wait in the queue.
        if is_large(&entries[0]) {
            self.queue_responses(vec![response]);
        } else {
            self.send(Message::Response(response));
        }
        entry_count
    }

    fn queue_responses(&mut self, responses: impl IntoIterator<Item = Response>) {
        for part in
            responses.into_iter().flat_map(|response| split_response(response, self.peer_partial_frame))
        {
            // A step shares the write, and so the TLS record, of the entries that it makes visible.
            let is_step = matches!(part, Response::Step(_));
            let mut frame = self.upload.frames.pop_back_if(|_| is_step).unwrap_or_default();
            write_frame(&mut frame, &Message::Response(part));
            self.upload.frames.push_back(frame);
        }
    }
}
