//! Runs rounds of requests.

mod leader;
mod responses;

use std::convert::Infallible;
use std::ops::ControlFlow;

use super::flow::{ACK_INTERVAL_BYTES, URGENT_ACK_INTERVAL_BYTES};
use super::gossip::Inventory;
use super::hub::Phase;
use super::resumption::{LostResponses, ResumePoint};
use super::schedule::{ARCHIVE_STAGES, Round, Stage, TABLET_STAGES};
use super::snapshots::SnapshotReceiver;
use super::steps::StepReceiver;
use super::wire::{Message, Purpose, Request};
use super::{Context, Session};
use crate::state::State;
use crate::store::{StoreError, StoreReader};
use crate::{BoardSet, DotSet, View};

/// On a slow link, a round that is busy with relay data restarts for updates at most this often.
const SLOW_RESTART_INTERVAL_MS: u64 = 30_000;

/// On a fast link, a response with relay data runs at least this long before it is interrupted.
const MIN_RELAY_RESPONSE_MS: u64 = 500;

/// A live session replaces a blocked snapshot again after the first of these intervals, and after
/// `REFRESH_BACKOFF_FACTOR` times as long each time, up to the second. From a tablet on a slow link it starts there.
const REFRESH_INTERVALS_MS: [u64; 2] = [10_000, 300_000];
const REFRESH_BACKOFF_FACTOR: u64 = 4;

#[derive(Default)]
pub(super) struct Download {
    /// An index into the stages; their length once the round is over.
    stage_index: usize,
    pub round: Round,
    round_start_ms: u64,
    pub outstanding: Option<Outstanding>,
    /// The request whose response has ended, until its deliveries are in the view.
    ended: Option<(Outstanding, bool)>,
    pub is_restart_due: bool,
    /// Whether the peer has received steps since it was last asked for the neighborhood.
    pub has_peer_steps: bool,
    pub has_finished_round: bool,
    pub lost_responses: LostResponses,
    /// The boards whose snapshots this session has asked for again, and when they may be again.
    pub refreshed_boards: BoardSet,
    refresh_again_ms: u64,
    refresh_interval_ms: u64,
    /// The cut of the last response on the active boards.
    pub own_cut: DotSet,
    /// As of the start of the round.
    demand: Demand,
    /// This device's download phase on this slow link, and since when.
    lead: Option<(Phase, u64)>,
}

pub(super) struct Outstanding {
    stage: Stage,
    pub request: Request<DotSet>,
    /// The state when the request was made.
    pub view: View,
    receiver: Receiver,
    /// The time from which the response may be interrupted, until it has been.
    interruptible_ms: Option<u64>,
    /// Set while the rest of a response that the peer has stored is missing.
    pub resume_point: Option<ResumePoint>,
    /// Whether an earlier session began the response.
    is_resumed: bool,
}

impl Outstanding {
    /// The cut that the steps so far reach.
    pub fn get_cut(&self) -> Option<&DotSet> {
        if let Receiver::Steps(receiver) = &self.receiver { Some(&receiver.previous_cut) } else { None }
    }
}

enum Receiver {
    None,
    Steps(Box<StepReceiver>),
    Snapshots(Box<SnapshotReceiver>),
}

impl Download {
    pub fn new(store: &dyn StoreReader) -> Self {
        Self { lost_responses: LostResponses::load(store), ..Self::default() }
    }

    pub fn is_awaiting_urgent(&self) -> bool {
        self.outstanding.as_ref().is_some_and(|outstanding| {
            !outstanding.stage.is_relay() || outstanding.stage == Stage::LocalPeers
        })
    }

    /// Whether this device downloads for the tablets on its fast links.
    pub fn is_leading(&self) -> bool {
        self.lead.is_some_and(|(phase, _)| phase > Phase::Claimed)
    }

    /// Whether the peer has updates, or this device needs other boards than when the round started.
    fn needs_round(&self, state: &State, relay: bool) -> bool {
        self.is_restart_due || self.demand != Demand::new(state, relay)
    }

    fn start_stage(&mut self, stage_index: usize) {
        (self.stage_index, self.round.request_count) = (stage_index, 0);
    }

    pub fn get_ack_interval(&self) -> u64 {
        if self.is_awaiting_urgent() { URGENT_ACK_INTERVAL_BYTES } else { ACK_INTERVAL_BYTES }
    }

    /// Voids the outstanding request, which the peer has ignored.
    pub fn cancel_request(&mut self) {
        (self.outstanding, self.stage_index, self.round) = Default::default();
    }
}

impl Session {
    /// Sends the next request, if one is due and may be sent.
    pub(super) fn advance_round(&mut self, context: &Context<'_>) -> Result<(), StoreError> {
        let (state, now_ms) = (&*context.view.0, context.now.monotonic_ms);
        let stages = if state.is_archive { ARCHIVE_STAGES } else { TABLET_STAGES };
        let needs_round = self.download.needs_round(state, self.relay);
        if let Some(outstanding) = &mut self.download.outstanding {
            let is_due = |start_ms: &mut u64| {
                *start_ms <= now_ms && (needs_round || self.registration.is_turn_contended())
            };
            if outstanding.interruptible_ms.take_if(is_due).is_some() {
                self.send(Message::Interrupt);
            }
            return Ok(());
        }
        if let Some((ended, has_more)) = self.download.ended.take() {
            self.conclude_request(ended, has_more, context);
        }
        let blocked = self.download.refreshed_boards.intersection(&state.list_needed_snapshots());
        if blocked.is_empty() {
            self.download.refresh_interval_ms = 0;
        } else if self
            .wait_until(Some(self.download.refresh_again_ms).filter(|again_ms| now_ms < *again_ms))
            .is_continue()
        {
            self.download.refreshed_boards = self.download.refreshed_boards.difference(&blocked);
            self.download.is_restart_due = true;
        }
        // The first round is reported before another starts, or steady updates would keep a meeting incomplete.
        if self.download.stage_index == stages.len()
            && self.download.has_finished_round
            && (self.is_live || !self.is_peer_synced)
            && self.download.needs_round(state, self.relay)
        {
            self.download.stage_index = 0;
        }
        while let Some(&stage) = stages.get(self.download.stage_index) {
            if stage.is_relay() && !self.progress.is_current {
                self.mark_current(context);
            }
            let ControlFlow::Continue(request) = self.prepare_request(stage, state, now_ms) else {
                return Ok(());
            };
            if let Some(request) = request {
                return self.send_request(stage, request, context);
            }
            self.download.start_stage(self.download.stage_index + 1);
        }
        self.registration.end_turn(now_ms);
        if self.download.is_leading() {
            self.registration.lock().finished_peer = Some(self.config.peer);
        }
        self.set_lead(None, now_ms);
        if !std::mem::replace(&mut self.download.has_finished_round, true) {
            self.send(Message::Synced);
        }
        Ok(())
    }

    /// The next request of `stage`, if it has one. Breaks if the stage must wait.
    fn prepare_request(
        &mut self,
        stage: Stage,
        state: &State,
        now_ms: u64,
    ) -> ControlFlow<(), Option<Request<DotSet>>> {
        if stage.is_relay() && !self.relay && (stage != Stage::LocalPeers || !self.download.is_leading()) {
            return ControlFlow::Continue(None);
        }
        self.wait_for_leader(stage, state, now_ms)?;
        // Only the first request of a tablet can do without the peer's inventory.
        let peer = match self.gossip.get_peer_inventory() {
            Some(inventory) => inventory.clone(),
            None if stage == Stage::Own => Inventory::default(),
            None => return ControlFlow::Break(()),
        };
        let is_round_start = self.download.stage_index == 0 && self.download.round.request_count == 0;
        if !self.is_slow && (stage == Stage::Own || self.registration.is_queued_for_turn()) {
            self.wait_until(self.registration.request_turn(now_ms))?;
        }
        if is_round_start {
            let download = &mut self.download;
            // On a fast link the last stage brings the whole entries, so only steps make the neighborhood
            // worth asking for again.
            let is_served = !self.is_slow && state.count_spare_relay_bytes() > 0;
            let served_boards =
                if is_served { download.round.served_boards.clone() } else { BoardSet::default() };
            (download.round, download.round_start_ms) = (Round { served_boards, ..Round::default() }, now_ms);
            (download.is_restart_due, download.demand) = (false, Demand::new(state, self.relay));
        }
        if stage == Stage::Near
            && self.download.round.request_count == 0
            && std::mem::take(&mut self.download.has_peer_steps)
        {
            self.download.round.served_boards = BoardSet::default();
        }
        let request = self.create_request(stage, state, &peer);
        if request.is_some() && !self.is_slow {
            self.wait_until(self.registration.request_turn(now_ms))?;
        }
        ControlFlow::Continue(request)
    }

    fn send_request(
        &mut self,
        stage: Stage,
        request: Request<DotSet>,
        context: &Context<'_>,
    ) -> Result<(), StoreError> {
        let state = &*context.view.0;
        if stage == Stage::Own
            && let Some(outstanding) = self.take_suspended_response(context)
            && let Some(point) = outstanding.resume_point
        {
            self.send(Message::Request(Request::Resume { id: point.id, frame_count: point.frame_count }));
            let resume_point = Some(ResumePoint { attempt_count: point.attempt_count + 1, ..point });
            self.download.outstanding =
                Some(Outstanding { stage, resume_point, is_resumed: true, ..outstanding });
            return Ok(());
        }
        let receiver = match &request {
            Request::CatchUp(request) if request.purpose == Purpose::Own => {
                self.start_own_request(request.have != request.from, context)?;
                self.download.round.required = request.required.clone();
                Receiver::None
            }
            Request::Snapshots { boards, from, .. } => {
                let asked = BoardSet::from_dots(boards.clone()).unwrap_or_default();
                let replaced: BoardSet =
                    asked.iter().filter(|board| state.snapshots.get_staged(*board).is_some()).collect();
                if stage == Stage::Refresh {
                    let is_scarce = self.is_slow && !self.config.is_peer_archive;
                    let interval_ms = (self.download.refresh_interval_ms * REFRESH_BACKOFF_FACTOR)
                        .clamp(REFRESH_INTERVALS_MS[usize::from(is_scarce)], REFRESH_INTERVALS_MS[1]);
                    self.download.refresh_interval_ms = interval_ms;
                    self.download.refresh_again_ms = context.now.monotonic_ms + interval_ms;
                }
                self.download.refreshed_boards = self.download.refreshed_boards.union(&replaced);
                Receiver::Snapshots(Box::new(SnapshotReceiver::new(from.clone())))
            }
            _ => Receiver::None,
        };
        let Ok(coded) =
            request.map_sets(|register, set| Ok::<_, Infallible>(self.outgoing.encode(register, set)));
        self.send(Message::Request(coded));
        self.download.round.request_count += 1;
        if matches!(stage, Stage::Own | Stage::Required) {
            self.own_registers = self.outgoing.clone();
        }

        let is_interruptible =
            !self.is_slow && stage.is_relay() && matches!(request, Request::Entries { .. });
        let interruptible_ms = is_interruptible.then_some(context.now.monotonic_ms + MIN_RELAY_RESPONSE_MS);
        self.download.outstanding = Some(Outstanding {
            stage,
            request,
            view: context.view.clone(),
            receiver,
            interruptible_ms,
            resume_point: None,
            is_resumed: false,
        });
        Ok(())
    }

    /// Decides whether the stage of `ended` runs again. The view has all of its deliveries.
    fn conclude_request(&mut self, ended: Outstanding, has_more: bool, context: &Context<'_>) {
        let (state, now_ms) = (&*context.view.0, context.now.monotonic_ms);
        self.registration.end_turn(now_ms);
        let before = &ended.view.0;
        let mut is_repeated = has_more
            && (state.whole != before.whole || state.volatile.update_count != before.volatile.update_count);
        if let (Request::CatchUp(request), Receiver::Steps(receiver)) = (&ended.request, &ended.receiver) {
            if request.purpose >= Purpose::LocalPeers {
                self.download.round.served_boards = self.download.round.served_boards.union(&receiver.scope);
                is_repeated = true;
            } else if ended.is_resumed {
                // The response had the peer's state of an earlier session, or was no longer stored.
                is_repeated = true;
            } else if receiver.is_coalesced && !self.download.own_cut.is_subset(&state.visible) {
                is_repeated = true;
            } else if state.volatile.removal_count != before.volatile.removal_count {
                // The response may have skipped entries that have been evicted since.
                is_repeated = true;
            } else if request.purpose == Purpose::Own {
                self.finish_own_request();
                if receiver.is_coalesced && !self.relay {
                    // The waiting tablets have got the step, and need no history.
                    self.download.round.served_boards = receiver.scope.clone();
                }
                if self.config.is_peer_archive {
                    self.deliveries.extend(self.download.lost_responses.reset());
                }
                if !state.needs_rebase() {
                    self.mark_current(context);
                }
            }
        }
        let has_updates = self.download.needs_round(state, self.relay);
        let may_restart = !self.is_slow || now_ms >= self.download.round_start_ms + SLOW_RESTART_INTERVAL_MS;
        let download = &mut self.download;
        if !is_repeated {
            download.start_stage(download.stage_index + 1);
        } else if has_more && has_updates && may_restart && ended.stage.is_relay() {
            download.start_stage(0);
        }
    }
}

/// What starts a new round when it changes.
#[derive(Default, PartialEq)]
struct Demand {
    active: BoardSet,
    /// The boards of which this device needs or carries snapshots.
    snapshots: BoardSet,
}

impl Demand {
    fn new(state: &State, relay: bool) -> Self {
        if state.is_archive {
            return Self::default();
        }
        let carried = if relay { state.neighborhood.collect_requested_boards() } else { BoardSet::default() };
        Self { active: state.active.clone(), snapshots: state.list_needed_snapshots().union(&carried) }
    }
}
