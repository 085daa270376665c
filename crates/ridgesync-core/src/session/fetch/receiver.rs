//! One open request, and the state of its response.

use super::cancellation::Received;
use super::labels::remove_incomparable_renames;
use super::slices::SliceReceiver;
use super::snapshots::{DeferredPieces, SnapshotReceiver};
use super::steps::StepReceiver;
use super::transfer::TransferReceiver;
use crate::codec::{References, decode_dot_set};
use crate::session::channel::{Channel, Inputs, Peer};
use crate::session::config::SessionError;
use crate::session::deltas::{DeltaReceiver, DeltaRequest, DeltaStatus};
use crate::session::frames::{EntryReader, SlotReferences, read_references};
use crate::session::names::decode_labels;
use crate::session::streams::REPLACING_SNAPSHOTS;
use crate::session::wire::{CatchUp, Message, Purpose, Request, Response, Stream};
use crate::state::StagingOptions;
use crate::state::State;
use crate::{BoardSet, Delivery, DotSet, ProtocolPath, View};

pub struct OpenStream {
    pub request: Request,
    /// The state from which the request was made.
    pub view: View,
    pub delta: Option<DeltaRequest>,
    receiver: Receiver,
    whole_entries: EntryReader,
    /// Whether those that precede the header refer to entries of this device's log.
    has_references: bool,
    /// Whether any entries or slots have arrived.
    pub has_data: bool,
    /// Whether the response's header has a count of entries above 0.
    pub has_announced_entries: bool,
    pub received: Received,
    /// Whether the link was local at the last poll.
    pub was_local: bool,
    pub outcome: Outcome,
}

#[derive(Default)]
pub struct Outcome {
    /// Set by `End`.
    pub has_more: Option<bool>,
    pub is_cancelled: bool,
    /// Whether the cause of that is `cancellation::is_obsolete`.
    pub is_obsolete: bool,
    /// Whether the rest of the response is discarded, since a frame could not be decoded or another archive was first.
    is_discarded: bool,
    pub is_stale: bool,
    /// Whether `reached` is that of a delta.
    pub is_delta: bool,
    /// The history that the response omits, since it exceeds the relay budget.
    pub truncated_cut: DotSet,
    /// The cut that the complete response reaches, and the boards that it serves.
    pub reached: Option<(DotSet, BoardSet)>,
}

enum Receiver {
    None,
    Steps(Box<StepReceiver>),
    Transfer(Box<TransferReceiver>),
    Delta(Box<DeltaReceiver>),
    Snapshots(Box<SnapshotReceiver>, DeferredPieces),
    Slices(SliceReceiver),
}

impl OpenStream {
    pub fn new(request: Request, view: View, delta: Option<DeltaRequest>) -> Self {
        let (receiver, whole_entries, outcome) = (Receiver::None, EntryReader::default(), Outcome::default());
        Self {
            request,
            view,
            delta,
            receiver,
            whole_entries,
            has_references: false,
            has_data: false,
            has_announced_entries: false,
            received: Received::default(),
            was_local: false,
            outcome,
        }
    }

    /// The responses that are on their way are still used.
    pub fn cancel(&mut self, stream: Stream, channel: &mut Channel) {
        if !std::mem::replace(&mut self.outcome.is_cancelled, true) {
            channel.send(Message::Cancel(stream));
        }
    }

    /// Cancels the stream, and ignores the responses that are on their way.
    pub fn discard_response(&mut self, stream: Stream, channel: &mut Channel) {
        self.outcome.is_discarded = true;
        self.cancel(stream, channel);
    }

    /// The boards that the response serves, if it consists of steps.
    pub fn get_step_scope(&self) -> Option<&BoardSet> {
        if let Receiver::Steps(receiver) = &self.receiver { Some(&receiver.scope) } else { None }
    }

    /// Whether the replica has dropped the state transfer that is arriving.
    pub fn has_lost_transfer(&self, state: &State) -> bool {
        matches!(self.receiver, Receiver::Transfer(_))
            && self.outcome.reached.is_none()
            && state.transfers().staged().is_none()
    }

    /// Returns whether the arriving delta is of no use for the present state. The rest of its response is then ignored.
    pub fn check_delta(&mut self, inputs: &Inputs<'_>, channel: &mut Channel) -> bool {
        let Receiver::Delta(receiver) = &mut self.receiver else { return false };
        receiver.check_state(inputs, channel);
        self.outcome.is_discarded |= receiver.get_status() == DeltaStatus::Lost;
        self.outcome.is_discarded
    }

    pub fn receive_response(
        &mut self,
        (stream, response): (Stream, Response),
        inputs: &Inputs<'_>,
        peer: &Peer,
        channel: &mut Channel,
    ) -> Result<(), SessionError> {
        if let Response::End { has_more } = response {
            self.deliver_buffered(&mut channel.deliveries);
            if let (Receiver::Slices(receiver), false) = (&mut self.receiver, has_more) {
                receiver.finish_run(&mut channel.deliveries);
            }
            match (&self.receiver, &self.delta) {
                _ if has_more || self.outcome.is_cancelled => {}
                (Receiver::Delta(receiver), _) => receiver.check_end()?,
                (_, Some(delta)) => delta.record_other_response(&mut channel.deliveries),
                _ => {}
            }
            (self.outcome.has_more, self.receiver) = (Some(has_more), Receiver::None);
            return Ok(());
        }
        if self.outcome.is_discarded {
            return Ok(());
        }
        let has_frame = response.get_frame().is_some();
        self.has_data |= has_frame;
        // The entries that a shared transfer repeats can have been evicted since the request.
        let is_shared_header = matches!(&response, Response::Transfer(header) if header.shared.is_some());
        let uses_dictionary = match &self.receiver {
            Receiver::Steps(receiver) => receiver.uses_dictionary,
            Receiver::Transfer(receiver) => receiver.uses_dictionary,
            Receiver::Delta(_) => self.has_references && matches!(response, Response::Entries(_)),
            Receiver::None => self.has_references,
            _ => false,
        };
        match self.receive_content((stream, response), inputs, peer, channel) {
            // The two sides' boards can differ at the same cut, for example after a write-off.
            Err(SessionError::Malformed(_)) if (has_frame && uses_dictionary) || is_shared_header => {
                inputs.hub.lock_scheduler().is_dictionary_suspect = true;
                inputs.hub.count_path(ProtocolPath::DictionaryFailed);
                self.discard_response(stream, channel);
                Ok(())
            }
            result => result,
        }
    }

    pub fn deliver_buffered(&mut self, deliveries: &mut Vec<Delivery>) {
        match &mut self.receiver {
            Receiver::Steps(receiver) => receiver.deliver_entries(deliveries),
            Receiver::Snapshots(receiver, deferred) => receiver.deliver_pieces(deferred, deliveries),
            Receiver::Transfer(_) | Receiver::Delta(_) | Receiver::Slices(_) | Receiver::None => {}
        }
    }

    fn receive_content(
        &mut self,
        (stream, response): (Stream, Response),
        inputs: &Inputs<'_>,
        peer: &Peer,
        channel: &mut Channel,
    ) -> Result<(), SessionError> {
        let state = &self.view.0;
        match (response, &self.request, &mut self.receiver) {
            (Response::Stale(cut), Request::CatchUp(request), _) => {
                if matches!(request.purpose, Purpose::Active(_)) {
                    inputs.hub.count_path(ProtocolPath::FoundStale);
                    self.outcome.is_stale = true;
                    channel.deliveries.push(Delivery::Stale(cut.set));
                } else {
                    channel.deliveries.push(Delivery::Expired(cut.set));
                }
            }
            (Response::Truncated(cut), Request::CatchUp(_), Receiver::None) => {
                self.outcome.truncated_cut = cut.set.clone();
                channel.deliveries.push(Delivery::Truncated(cut.set));
            }
            (Response::Steps(steps), Request::CatchUp(request), receiver @ Receiver::None) => {
                expect_entries(request, steps.entry_count, channel);
                self.has_announced_entries = steps.entry_count > 0;
                *receiver = Receiver::Steps(Box::new(StepReceiver::new(steps, request, state)?));
            }
            (Response::References(dots), Request::CatchUp(_), Receiver::None) => {
                (self.whole_entries, self.has_references) =
                    (EntryReader::new(load_references(&dots, inputs)?), true);
            }
            (Response::Transfer(transfer), Request::CatchUp(request), receiver @ Receiver::None) => {
                expect_entries(request, transfer.entry_count, channel);
                self.has_announced_entries = transfer.entry_count > 0;
                let references = load_references(&transfer.referenced_dots, inputs)?;
                let started = TransferReceiver::new(transfer, request, (state, inputs), channel)?;
                let mut started = started.ok_or(SessionError::UnexpectedResponse(stream.0))?;
                *started.get_references() = SlotReferences::new(&references);
                (self.whole_entries, *receiver) =
                    (EntryReader::new(references), Receiver::Transfer(Box::new(started)));
            }
            (Response::Delta(header), request, receiver @ Receiver::None) => {
                let delta = self.delta.as_mut().ok_or(SessionError::UnexpectedResponse(stream.0))?;
                let date_joins = |boards: &BoardSet, channel: &mut Channel| {
                    date_joins(boards.intersection(state.joining()), inputs, peer, channel)
                };
                self.has_announced_entries = matches!(request, Request::CatchUp(_));
                let started = DeltaReceiver::new(*header, (delta, request, &self.view), date_joins, channel)?;
                *receiver = Receiver::Delta(Box::new(started));
            }
            (Response::Slots(frame), _, Receiver::Delta(receiver)) => {
                receiver.receive_bytes(frame.as_bytes(), inputs, channel)?;
                (self.outcome.reached, self.outcome.is_delta) = (receiver.get_reached(), true);
                if receiver.get_status() == DeltaStatus::Lost {
                    self.discard_response(stream, channel);
                }
            }
            (Response::BoardHeads(rows), _, Receiver::Delta(receiver)) => {
                receiver.receive_heads(rows, &mut channel.deliveries)?
            }
            (Response::Snapshots(run), Request::Snapshots(request), receiver) => {
                let current_boards =
                    date_joins(run.boards.intersection(state.joining()), inputs, peer, channel);
                let is_from_holder =
                    !(inputs.config.is_peer_archive || peer.is_gateway) && run.boards.is_subset(&peer.active);
                let options = StagingOptions {
                    defect: run.defect,
                    replaces_newer: request.replaces_newer,
                    is_from_holder,
                };
                let deferred = match std::mem::replace(receiver, Receiver::None) {
                    Receiver::Snapshots(mut previous, mut deferred) => {
                        previous.deliver_pieces(&mut deferred, &mut channel.deliveries);
                        deferred
                    }
                    _ if stream == REPLACING_SNAPSHOTS => {
                        DeferredPieces::new(state.snapshot_needs().collect_awaited_defective_snapshots())
                    }
                    _ => DeferredPieces::new(BoardSet::default()),
                };
                let next = SnapshotReceiver::new(run, options, current_boards, &mut channel.deliveries)?;
                *receiver = Receiver::Snapshots(Box::new(next), deferred);
            }
            (Response::Slices(run), Request::Slices(request), receiver) => {
                if let Receiver::Slices(previous) = receiver {
                    previous.finish_run(&mut channel.deliveries);
                }
                *receiver = Receiver::Slices(SliceReceiver::new(run, request, state)?);
            }
            (Response::StepEntries(frame), _, Receiver::Slices(receiver)) => {
                receiver.receive_entries(&frame, channel)?
            }
            (Response::Entries(frame), _, Receiver::Steps(receiver)) => {
                receiver.receive_whole_entries(&frame, channel)?
            }
            (Response::Entries(frame), Request::Entries(_), _)
            | (
                Response::Entries(frame),
                Request::CatchUp(_),
                Receiver::None | Receiver::Transfer(_) | Receiver::Delta(_),
            ) => {
                let entries = self.whole_entries.decode_frame(&frame, channel)?;
                if let Receiver::Transfer(receiver) = &mut self.receiver
                    && let Some(references) = receiver.get_references()
                {
                    references.add_entries(&entries);
                }
                channel.deliver_entries(entries, stream.is_urgent());
            }
            (Response::StepEntries(frame), _, Receiver::Steps(receiver)) => {
                receiver.receive_entries(&frame, channel)?
            }
            (Response::Step(step), _, Receiver::Steps(receiver)) => {
                self.outcome.reached = step.is_last.then(|| (step.cut.set.clone(), receiver.scope.clone()));
                receiver.receive_step(step, &mut channel.deliveries)?;
            }
            (Response::Slots(frame), _, Receiver::Transfer(receiver)) => {
                self.outcome.reached = receiver.receive_slots(&frame, channel)?;
            }
            (Response::BoardHeads(rows), _, Receiver::Snapshots(receiver, _)) => {
                receiver.receive_heads(rows)?
            }
            (Response::Slots(frame), _, Receiver::Snapshots(receiver, _)) => {
                receiver.receive_slots(&frame, channel)?
            }
            (Response::Names(bytes), request @ (Request::Names(_) | Request::Renames(_)), _) => {
                let mut labels = decode_labels(&bytes)?;
                if matches!(request, Request::Renames(_)) {
                    remove_incomparable_renames(&mut labels, inputs, peer);
                }
                channel.deliveries.push(Delivery::Labels(labels))
            }
            _ => return Err(SessionError::UnexpectedResponse(stream.0)),
        }
        Ok(())
    }
}

/// Tells the replica what the snapshots of the joining `boards`, which follow, prove about the time of their join.
/// Returns the boards whose snapshot, if all of it arrives, has what the archives had at the join.
fn date_joins(boards: BoardSet, inputs: &Inputs<'_>, peer: &Peer, channel: &mut Channel) -> BoardSet {
    if boards.is_empty() {
        return boards;
    }
    let archive_time = peer.inventory.as_ref().and_then(|inventory| inventory.archive_time);
    let current_boards =
        match inputs.config.is_peer_archive && archive_time.is_some_and(|time| time.disconnected_s == 0) {
            true => boards.difference(inputs.state.snapshots().get_staged_boards()),
            false => BoardSet::default(),
        };
    let peer_s = channel.clocks.estimate_peer_s(inputs.now);
    channel.deliveries.push(match inputs.config.is_peer_archive || peer.is_gateway {
        // Such a copy is often fresh, so a closing in the present second counts as later.
        true => Delivery::JoinsDated(boards, peer_s.saturating_sub(1)),
        // The estimate is rounded down.
        false => Delivery::JoinsDated(boards, peer_s.saturating_add(1)),
    });
    current_boards
}

/// The entries of `encoded_dots`, which may be empty.
fn load_references(encoded_dots: &[u8], inputs: &Inputs<'_>) -> Result<References, SessionError> {
    Ok(read_references(inputs.store, &decode_dot_set(encoded_dots, &DotSet::new())?)?)
}

fn expect_entries(request: &CatchUp, entry_count: u64, channel: &mut Channel) {
    if matches!(request.purpose, Purpose::Active(_)) {
        channel.progress.expected_entries = channel.progress.entries_received.saturating_add(entry_count);
    }
}
