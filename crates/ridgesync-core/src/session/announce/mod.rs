//! What a device tells a peer unasked: its inventory, new entries, receipts and its neighbors' needs.

mod copies;
mod demands;
mod foreign_writes;
mod join_requests;
mod neighbors;
mod offers;
mod push;
mod relay_floors;
mod replication;
mod reports;

pub(super) use self::copies::{CopyAssignments, confirm_offered_copies, pin_copies};
pub(super) use self::demands::DemandGossip;
pub(super) use self::foreign_writes::ForeignWriteGossip;
pub(super) use self::neighbors::NeighborGossip;
pub(super) use self::offers::record_entry_source;
use self::push::Pushes;
pub(super) use self::relay_floors::RelayFloorGossip;
use self::replication::Replication;
pub(super) use self::reports::ReportExchange;
use super::channel::{Channel, Inputs, Peer};
use super::config::OutputQueue;
use super::serve::Serve;
use super::sets::{Encoding, WireSet};
use super::wire::offers::OfferMessage;
use super::wire::{Frame, Inventory, Message};
use super::work::{PendingWork, Work};
use crate::state::ArchiveTime;
use crate::store::StoreError;
use crate::view::ViewId;
use crate::{BoardSet, DecodeError, Delivery, DotSet, View};

/// An inventory adds this fraction of `max_set_range_count` to the ranges of boards that the session has named as a
/// directory: about 1 kB. The rest follows when nothing else is open.
const DIRECTORY_PART_DIVISOR: usize = 64;

/// How soon the peer should learn of a change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Urgency {
    /// It may be on the peer's boards.
    Boards,
    /// It is relay data that the peer wants.
    Relay,
    /// It is knowledge about archives, or history that the peer may not want.
    Background,
}

/// The parts of a state that announcements compare. A whole view would keep each board's old slots in memory.
struct CheckedState {
    view: ViewId,
    whole: DotSet,
    archived: DotSet,
    step_count: u64,
    update_count: u64,
    archive_time: Option<ArchiveTime>,
}

impl CheckedState {
    fn new(Inputs { view, state, .. }: &Inputs<'_>) -> Self {
        Self {
            view: ViewId::new(view),
            whole: state.whole().clone(),
            archived: state.archived().to_dots(),
            step_count: state.remote().step_count(),
            update_count: state.relay().update_count(),
            archive_time: state.freshness().archive_times().last().map(|(archive_time, _)| *archive_time),
        }
    }
}

#[derive(Default)]
pub(super) struct Announce {
    sent_inventory: Option<Inventory>,
    last_inventory_ms: u64,
    /// The state up to which changes have been pushed, or have made an inventory due.
    checked_state: Option<CheckedState>,
    check_count: u64,
    due: Option<Urgency>,
    /// Since when an announcement has waited for the CPU.
    queued_since_ms: Option<u64>,
    /// The step count at the last inventory, plus the steps from the peer since, which are no news to it.
    known_step_count: u64,
    pushes: Pushes,
    replication: Replication,
    /// The size of the directory when it was last searched for the peer's boards, and those boards.
    peer_boards: Option<(usize, BoardSet)>,
    /// The boards of the tablets on this device's local links at the last poll.
    crew_boards: BoardSet,
}

impl Announce {
    /// Whether `view` has changes that have not been pushed or announced.
    pub fn describe_queue(&self, view: &View) -> OutputQueue {
        let is_waiting = self.checked_state.as_ref().is_some_and(|checked| !checked.view.is_same(view));
        OutputQueue { is_waiting, served_count: self.check_count }
    }

    pub fn has_sent_inventory(&self) -> bool {
        self.sent_inventory.is_some()
    }

    /// Tells the peer what has changed since the last call.
    pub fn poll_announcements(
        &mut self,
        serve: &mut Serve,
        inputs: &Inputs<'_>,
        peer: &mut Peer,
        channel: &mut Channel,
    ) -> Result<(), StoreError> {
        if self.sent_inventory.is_none() {
            self.send_inventory(false, inputs, channel)?;
        }
        // An inventory of the same view would make the peer ask for those entries.
        self.replication.push_view(inputs, peer, channel)?;
        self.check_crew_boards(inputs, peer, channel);
        self.acknowledge_names(inputs, channel);
        self.acknowledge_entries(inputs, peer, channel)?;
        self.pushes.send_offer_messages(inputs, channel);
        if serve.postpones_announcements()
            || !channel.postponed_notices.is_empty()
            || (!inputs.config.is_live && channel.lifecycle.is_complete())
        {
            return Ok(());
        }
        if self.describe_queue(inputs.view).is_waiting || self.pushes.offers.has_missing() {
            if !self.request_work(inputs, channel) {
                return Ok(());
            }
            let previous =
                self.checked_state.replace(CheckedState::new(inputs)).expect("it was compared above");
            self.check_count += 1;
            let urgency = self.announce_changes(&previous, serve, inputs, peer, channel)?;
            self.due = self.due.into_iter().chain(urgency).min();
        }
        let durations = &inputs.get_tuning().announce;
        // By `Urgency`.
        let intervals_ms = match channel.link.is_uplink() {
            true => [
                durations.uplink_urgent_interval_ms,
                durations.uplink_relay_interval_ms,
                durations.background_interval_ms,
            ],
            false => [
                durations.local_urgent_interval_ms,
                durations.local_relay_interval_ms,
                durations.local_relay_interval_ms,
            ],
        };
        let interval_ms = match self.due {
            // News on the peer's boards is not delayed, since its other link can be silent without its knowledge.
            Some(Urgency::Relay | Urgency::Background) if peer.is_unsubscribed => {
                Some(durations.background_interval_ms)
            }
            // Only data can measure the link.
            Some(Urgency::Background) if !channel.link.is_known_uplink() => {
                Some(intervals_ms[Urgency::Relay as usize])
            }
            Some(urgency) => Some(intervals_ms[urgency as usize]),
            None => inputs.state.role().is_archive().then_some(durations.background_interval_ms),
        };
        if interval_ms
            .is_some_and(|interval_ms| !channel.wait_until(self.last_inventory_ms + interval_ms, inputs.now))
            && self.request_work(inputs, channel)
        {
            let has_news = self.due.take().is_some();
            self.last_inventory_ms = inputs.now.monotonic_ms;
            self.send_inventory(has_news, inputs, channel)?;
        }
        Ok(())
    }

    /// Sends the inventory if it has changed or there is news. The first waits until the peer has the rows of the bounds.
    pub fn send_inventory(
        &mut self,
        has_news: bool,
        inputs: &Inputs<'_>,
        channel: &mut Channel,
    ) -> Result<(), StoreError> {
        let (state, is_first) = (inputs.state, self.sent_inventory.is_none());
        if is_first && !channel.send_time_context(inputs, None) {
            return Ok(());
        }
        if self.checked_state.is_none() {
            (self.checked_state, self.last_inventory_ms) =
                (Some(CheckedState::new(inputs)), inputs.now.monotonic_ms);
        }
        let step_count = state.remote().step_count();
        let mut inventory = Inventory {
            archived: state.archived().clone().into(),
            visible: state.visible().clone().into(),
            stored: state.archived().union(state.whole()).into(),
            upstream: state.custody().upstream_dots().clone().into(),
            directory: (!state.role().is_archive() || inputs.config.is_peer_archive)
                .then(|| select_directory(inputs, channel).into()),
            name_count: state.directory().boards().len() as u32,
            archive_time: state
                .find_archive_time(state.archived(), inputs.store, inputs.now.wall_s)?
                .map(|archive_time| inputs.add_disconnection(archive_time)),
            archive_hop_count: state.freshness().lag().archive_hop_count,
            ..Inventory::default()
        };
        let has_steps = std::mem::replace(&mut self.known_step_count, step_count) != step_count;
        let previous = self.sent_inventory.replace(inventory.clone());
        if previous.as_ref() != Some(&inventory) || has_news || has_steps {
            inventory.archive_time = inventory.archive_time.map(|archive_time| {
                archive_time.omit_repeated_run(previous.and_then(|sent| sent.archive_time))
            });
            (inventory.has_news, inventory.has_steps) = (has_news, has_steps);
            if !is_first {
                channel.send_time_context(inputs, None);
            }
            channel.send(Message::Inventory(inventory));
        }
        Ok(())
    }

    /// Whether the last inventory had only a part of the directory.
    pub fn has_partial_directory(&self) -> bool {
        self.sent_inventory.as_ref().is_some_and(Inventory::has_partial_directory)
    }

    /// Sends an inventory with the whole directory.
    pub fn complete_directory(
        &mut self,
        inputs: &Inputs<'_>,
        channel: &mut Channel,
    ) -> Result<(), StoreError> {
        channel.known_directory = channel.known_directory.union(inputs.state.directory().boards());
        self.send_inventory(false, inputs, channel)
    }

    /// Steps from the peer are no news to it.
    pub fn count_peer_steps(&mut self, deliveries: &[Delivery]) {
        self.known_step_count +=
            deliveries.iter().filter(|delivery| matches!(delivery, Delivery::Cut(_))).count() as u64;
    }

    pub fn receive_push(&mut self, frame: &Frame, channel: &mut Channel) -> Result<(), DecodeError> {
        self.pushes.receive_push(frame, channel)
    }

    pub fn handle_offer_message(
        &mut self,
        message: OfferMessage,
        inputs: &Inputs<'_>,
    ) -> Result<(), DecodeError> {
        self.pushes.offers.handle_message(message, inputs)
    }

    /// Returns whether the host allows an announcement.
    fn request_work(&mut self, inputs: &Inputs<'_>, channel: &mut Channel) -> bool {
        let since_ms = self.queued_since_ms.unwrap_or(inputs.now.monotonic_ms);
        // Catch-ups can wait for what another archive stores.
        let is_replicating = inputs.state.role().is_archive() && inputs.config.is_peer_archive;
        let work = if is_replicating { Work::Continuation } else { Work::Announcement };
        let is_allowed = channel.permit.request_work(PendingWork { work, start_ms: since_ms as i64 });
        self.queued_since_ms = (!is_allowed).then_some(since_ms);
        is_allowed
    }

    /// Starts a round on a live uplink if the crew has a further board. The peer pushes only those that a request has named.
    fn check_crew_boards(&mut self, inputs: &Inputs<'_>, peer: &mut Peer, channel: &Channel) {
        let state = inputs.state;
        if inputs.config.is_live
            && channel.link.is_uplink()
            && !state.role().is_archive()
            && !state.role().is_gateway()
        {
            let members = inputs.hub.lock_scheduler().collect_crew(inputs.now.monotonic_ms).members;
            let boards = BoardSet::union_all(members.into_iter().map(|member| member.peer_active));
            let previous = std::mem::replace(&mut self.crew_boards, boards.difference(state.active()));
            peer.news_count +=
                u64::from(channel.lifecycle.is_current() && !self.crew_boards.is_subset(&previous));
        }
    }

    /// Reports the boards that the peer has created, and whose names have been stored since the last call.
    fn acknowledge_names(&mut self, inputs: &Inputs<'_>, channel: &mut Channel) {
        let directory = inputs.state.directory().boards();
        if self
            .peer_boards
            .as_ref()
            .is_some_and(|(name_count, _)| *name_count == inputs.state.directory().names().len())
        {
            return;
        }
        let ranges = directory.ranges().iter().filter(|range| range.first.creator() == inputs.config.peer);
        let boards = BoardSet::from_ranges(ranges.copied());
        if let Some((_, known)) =
            self.peer_boards.replace((inputs.state.directory().names().len(), boards.clone()))
            && known != boards
        {
            channel.send(Message::NamesStored(boards.difference(&known)));
        }
    }

    /// Reports which of the peer's own entries are now stored, and asks for what pushed entries wait for.
    fn acknowledge_entries(
        &mut self,
        inputs: &Inputs<'_>,
        peer: &mut Peer,
        channel: &mut Channel,
    ) -> Result<(), StoreError> {
        let (state, received) = (inputs.state, std::mem::take(&mut channel.received_dots));
        if received.is_empty() {
            return Ok(());
        }
        peer.known_dots = peer.known_dots.union(&received);
        peer.news_count += u64::from(self.pushes.is_any_held_back(inputs)?);
        let mut stored =
            received.filter_devices(|device| device == inputs.config.peer).intersection(state.whole());
        // An upload is confirmed once, at its end.
        if state.role().is_archive()
            && peer.inventory.is_some()
            && !peer.is_uploading
            && !received.is_subset(&state.archived().difference(state.visible()))
        {
            self.send_inventory(false, inputs, channel)?;
            stored = stored.difference(state.archived());
        }
        if !stored.is_empty() {
            channel.send(Message::Receipt(stored.encode(&DotSet::new(), Encoding::Plain)));
        }
        Ok(())
    }

    /// Pushes the entries that are new since `previous`, if they are few. Returns how soon to announce the rest.
    fn announce_changes(
        &mut self,
        previous: &CheckedState,
        serve: &mut Serve,
        inputs: &Inputs<'_>,
        peer: &Peer,
        channel: &mut Channel,
    ) -> Result<Option<Urgency>, StoreError> {
        let state = inputs.state;
        let entries = self.pushes.push_entries(
            &state.whole().difference(&previous.whole),
            serve,
            inputs,
            peer,
            channel,
        )?;
        // A step on other boards leaves the visible cut as it was, and can be what the peer waits for.
        let is_ahead =
            || !state.visible().is_subset(&peer.visible.union(&peer.known_dots.difference(state.archived())));
        let steps = (state.remote().step_count() != previous.step_count
            && state.remote().step_count() != self.known_step_count)
            .then(|| if is_ahead() { Urgency::Boards } else { Urgency::Relay });
        // An archive's updates are names, which a gateway serves even before it has boards.
        // A tablet's are snapshots and state transfers too.
        let update_urgency = if state.role().is_archive() && !(peer.is_gateway || peer.active.is_empty()) {
            Urgency::Relay
        } else {
            Urgency::Boards
        };
        let updates = (state.relay().update_count() != previous.update_count).then_some(update_urgency);
        let has_archived = **state.archived() != previous.archived
            && !state.archived().is_subset(&self.collect_peer_archived(peer));
        let knowledge = (has_archived
            || state.freshness().archive_times().last().map(|(archive_time, _)| *archive_time)
                != previous.archive_time)
            .then_some(Urgency::Background)
            .filter(|_| !inputs.config.is_peer_archive || has_archived);
        // The author of an entry waits to see it archived.
        let confirmation = (has_archived
            && !state
                .archived()
                .difference(&previous.archived)
                .filter_devices(|device| device == inputs.config.peer)
                .is_empty())
        .then_some(Urgency::Boards);
        Ok([entries, steps, updates, knowledge, confirmation].into_iter().flatten().min())
    }

    fn collect_peer_archived(&self, peer: &Peer) -> DotSet {
        let inventories = self.sent_inventory.iter().chain(&peer.inventory);
        inventories.fold(DotSet::new(), |union, inventory| union.union(&inventory.archived))
    }
}

/// The directory of the next inventory. Of the boards that are new to the session, the active ones go first.
fn select_directory(inputs: &Inputs<'_>, channel: &mut Channel) -> BoardSet {
    let state = inputs.state;
    let new = state.directory().boards().difference(&channel.known_directory);
    let (active, others) = (new.intersection(state.active()), new.difference(state.active()));
    let max_range_count = inputs.get_tuning().max_set_range_count.div_ceil(DIRECTORY_PART_DIVISOR);
    let part = active.ranges().iter().chain(others.ranges()).take(max_range_count);
    channel.known_directory = channel.known_directory.union(&BoardSet::from_ranges(part.copied()));
    state.directory().boards().intersection(&channel.known_directory)
}
