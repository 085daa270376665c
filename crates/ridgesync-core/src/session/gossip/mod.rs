//! What a device tells a peer unasked: its inventory, new entries, receipts, notices and its neighbors' needs.

mod neighbors;
mod push;

use super::hub::{Phase, Uplink};
use super::sets::Register;
use super::wire::{CodedInventory, Message, Updates, check_vector};
use super::{Context, Progress, Session, SessionError};
use crate::board_set::BoardFilter;
use crate::state::{State, compute_hash};
use crate::store::StoreError;
use crate::{BoardSet, DecodeError, Delivery, DeviceId, DotSet, Entry, Stamp, View};

/// The least time between two announcements: of updates for the peer's boards, of other relay data, and
/// of a larger archived cut.
const FAST_INTERVALS_MS: [u64; 3] = [500, 5_000, 5_000];
const SLOW_INTERVALS_MS: [u64; 3] = [5_000, 30_000, 30_000];

/// A live session records that the peer was met at most this often.
const MEETING_INTERVAL_S: u64 = 600;

/// What a device holds, as far as a peer needs to know it to choose its requests.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Inventory {
    pub visible: DotSet,
    pub archived: DotSet,
    /// The whole entries outside `archived`.
    pub unarchived: DotSet,
    /// An archive leaves it out towards tablets, since it is long and they ask by exclusion.
    pub directory: Option<BoardSet>,
}

/// An index into the announcement intervals.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Urgency {
    High,
    Low,
    Archived,
}

/// The parts of the state that the peer has been told about.
#[derive(Clone)]
struct AnnouncedState {
    whole: DotSet,
    visible: DotSet,
    update_count: u64,
    step_count: u64,
}

#[derive(Default)]
pub(super) struct Gossip {
    peer_inventory: Option<Inventory>,
    pub is_peer_relaying: bool,
    /// The digest of the notices that the peer is known to have.
    pub peer_notice_digest: Option<u32>,
    sent_inventory: Option<Inventory>,
    /// The device and the version of each join request in the last message.
    sent_requests: Vec<(DeviceId, Stamp)>,
    /// The neighbors' boards that the peer has been told about.
    sent_neighbors: Option<[BoardSet; 2]>,
    sent_uplink: Option<Uplink>,
    announced: Option<AnnouncedState>,
    /// The step count at the last inventory, plus the steps from the peer since, which are no news to it.
    pub known_step_count: u64,
    due_announcement: Option<Urgency>,
    last_announcement_ms: u64,
    checked_view: Option<View>,
    /// The whole entries from the peer since the last poll.
    received: DotSet,
    /// The pushed entries among them.
    pushed: DotSet,
    /// The peer's uplink, until this device has fetched what the peer downloaded. `true` once it has asked.
    unpublished_uplink: Option<(Option<Uplink>, bool)>,
    last_met_s: Option<u64>,
}

impl Gossip {
    pub fn get_peer_inventory(&self) -> Option<&Inventory> {
        self.peer_inventory.as_ref()
    }

    /// The peer is about to ask for everything in `state`, so only later changes are announced.
    pub fn mark_announced(&mut self, state: &State) {
        self.announced = Some(AnnouncedState {
            whole: state.whole.clone(),
            visible: state.visible.clone(),
            update_count: state.volatile.update_count,
            step_count: state.volatile.step_count,
        });
        self.due_announcement = None;
    }

    /// The response that starts at `now_ms` leaves entries out, so a live session must ask again later.
    pub fn announce_later(&mut self, now_ms: u64) {
        (self.due_announcement, self.last_announcement_ms) = (Some(Urgency::Low), now_ms);
    }

    /// The peer ignored the inventory.
    pub fn forget_sent_inventory(&mut self) {
        self.sent_inventory = None;
    }

    /// Counts `entries` from the peer.
    pub fn accept_entries(&mut self, entries: Vec<Entry>, progress: &mut Progress) -> Vec<Entry> {
        let whole = entries.iter().filter(|entry| entry.as_ref().is_whole());
        self.received = self.received.union(&whole.map(|entry| entry.dot).collect());
        progress.entries_received += entries.len() as u64;
        entries
    }
}

pub(super) fn compute_notice_digest(state: &State) -> u32 {
    if state.notices.is_empty() { 0 } else { compute_hash(&state.notices.keys().collect::<Vec<_>>()) as u32 }
}

impl Session {
    /// Tells the peer what has changed since the last call.
    pub(super) fn send_gossip(&mut self, context: &Context<'_>) -> Result<(), SessionError> {
        let (state, now_ms) = (&*context.view.0, context.now.monotonic_ms);
        let digest = compute_notice_digest(state);
        if self.gossip.peer_notice_digest.is_some_and(|known| known != digest) {
            self.gossip.peer_notice_digest = Some(digest);
            self.send(Message::Notices(state.notices.values().cloned().collect()));
        }
        let uplink =
            self.registration.lock().find_uplink().filter(|_| !self.is_slow && !self.config.is_peer_archive);
        if std::mem::replace(&mut self.gossip.sent_uplink, uplink) != uplink {
            self.send(Message::Uplink(uplink));
        }
        if state.is_archive && self.config.is_peer_archive && self.gossip.sent_inventory.is_none() {
            self.send_inventory(state, Updates::Any);
        }
        if let Some(hash) = self.registration.take_cut_to_offer().and_then(|cut| self.offers.offer_cut(cut)) {
            self.send(Message::CutOffered(hash));
        }
        self.acknowledge_entries(context)?;
        if !self.upload.is_serving_own
            && !self.gossip.checked_view.as_ref().is_some_and(|view| view.is_same(context.view))
        {
            self.gossip.checked_view = self.gossip.announced.is_some().then(|| context.view.clone());
            self.send_neighbors(context);
            self.send_join_requests(context);
            self.push_new_entries(context)?;
        }
        if let Some(urgency) = self.gossip.due_announcement.filter(|_| !self.upload.is_serving_own) {
            // Every announcement starts a round, and relay data from a slow link arrives for minutes.
            let is_slow = self.is_slow
                || (urgency >= Urgency::Low
                    && !state.is_archive
                    && self.registration.lock().is_relay_data_arriving());
            let interval_ms = if is_slow { SLOW_INTERVALS_MS } else { FAST_INTERVALS_MS }[urgency as usize];
            let deadline_ms = self.gossip.last_announcement_ms + interval_ms;
            if self.wait_until(Some(deadline_ms).filter(|deadline_ms| now_ms < *deadline_ms)).is_continue() {
                (self.gossip.due_announcement, self.gossip.last_announcement_ms) = (None, now_ms);
                self.send_inventory(
                    state,
                    if urgency == Urgency::Archived { Updates::Archived } else { Updates::Any },
                );
            }
        }
        if self.progress.is_current && !self.download.is_restart_due {
            self.mark_current(context);
        }
        Ok(())
    }

    /// Sends the inventory if it has changed or there are updates.
    pub(super) fn send_inventory(&mut self, state: &State, updates: Updates) {
        if self.gossip.sent_inventory.is_none() {
            self.introduce_archived_cut(state);
        }
        let inventory = Inventory {
            visible: state.visible.clone(),
            archived: state.archived.clone(),
            unarchived: state.whole.difference(&state.archived),
            directory: (!state.is_archive || self.config.is_peer_archive).then(|| state.directory.clone()),
        };
        // An archive chooses its requests from the inventory alone.
        if self.config.is_peer_archive && self.gossip.sent_inventory.is_none() {
            self.gossip.mark_announced(state);
        }
        let has_steps = std::mem::replace(&mut self.gossip.known_step_count, state.volatile.step_count)
            != state.volatile.step_count;
        if updates != Updates::None || has_steps || self.gossip.sent_inventory.as_ref() != Some(&inventory) {
            let registers = &mut self.outgoing;
            let coded = CodedInventory {
                visible: registers.encode(Register::Cut, &inventory.visible),
                archived: registers.encode(Register::Archived, &inventory.archived),
                unarchived: registers.encode(Register::Unarchived, &inventory.unarchived),
                directory: inventory
                    .directory
                    .as_ref()
                    .map(|boards| registers.encode(Register::Directory, boards.as_dots())),
                updates,
                has_steps,
            };
            self.send(Message::Inventory(coded));
            self.gossip.sent_inventory = Some(inventory);
            if state.is_archive && self.is_slow {
                self.registration.share_cut(&state.archived);
            }
        }
    }

    pub(super) fn receive_inventory(
        &mut self,
        coded: &CodedInventory,
        state: &State,
    ) -> Result<(), DecodeError> {
        let registers = &mut self.incoming;
        let inventory = Inventory {
            visible: check_vector(registers.decode(Register::Cut, &coded.visible)?)?,
            archived: check_vector(registers.decode(Register::Archived, &coded.archived)?)?,
            unarchived: registers.decode(Register::Unarchived, &coded.unarchived)?,
            directory: coded
                .directory
                .as_ref()
                .map(|set| BoardSet::from_dots(registers.decode(Register::Directory, set)?))
                .transpose()?,
        };
        if !inventory.archived.is_subset(&state.archived) {
            self.deliveries.push(Delivery::Archived(inventory.archived.clone()));
        }
        self.record_peer_stores(inventory.unarchived.union(&inventory.archived), state);
        let needs_archived = || {
            !inventory.archived.is_subset(&state.visible)
                || !state.list_needed_snapshots().is_empty()
                || (self.relay && !inventory.archived.is_subset(&state.whole.union(&state.relay_floor)))
        };
        self.download.is_restart_due |= state.is_archive
            || coded.updates == Updates::Any
            || (coded.updates == Updates::Archived && needs_archived());
        self.download.has_peer_steps |= coded.has_steps;
        self.gossip.peer_inventory = Some(inventory);
        Ok(())
    }

    /// Tells the replica which of its unforwarded entries have a second copy, now that the peer stores `dots`.
    pub(super) fn record_peer_stores(&mut self, mut dots: DotSet, state: &State) {
        if state.is_archive {
            let stored = &mut self.registration.lock().stored_elsewhere;
            stored.insert_all(&state.select_own_dots(&dots));
            dots = stored.clone();
        }
        if state.find_forwarded(&dots).is_some() {
            self.deliveries.push(Delivery::PeerStores(dots));
        }
    }

    /// Sends what the peer needs before it plans a response on the active boards. `is_resumed` says
    /// that an earlier response was interrupted.
    pub(super) fn start_own_request(
        &mut self,
        is_resumed: bool,
        context: &Context<'_>,
    ) -> Result<(), StoreError> {
        let state = &*context.view.0;
        let is_first = self.config.is_peer_archive && self.gossip.announced.is_none();
        if is_first {
            let dots = self.select_early_upload(self.is_slow && !is_resumed, context)?;
            self.push_entries(&dots, &BoardFilter::All, context)?;
        }
        self.send_inventory(state, Updates::None);
        if let Some((_, has_asked)) = &mut self.gossip.unpublished_uplink {
            *has_asked = true;
        }
        Ok(())
    }

    pub(super) fn finish_own_request(&mut self) {
        if let Some((uplink, _)) = self.gossip.unpublished_uplink.take_if(|(_, has_asked)| *has_asked) {
            self.registration.update_link(|link| link.peer_uplink = uplink);
        }
    }

    /// The end of the peer's urgent download counts only after this device has fetched its share of it.
    pub(super) fn receive_uplink(&mut self, uplink: Option<Uplink>) {
        if uplink.is_some_and(|uplink| uplink.phase < Phase::Relaying) {
            self.gossip.unpublished_uplink = None;
            self.registration.update_link(|link| link.peer_uplink = uplink);
        } else {
            self.gossip.unpublished_uplink = Some((uplink, false));
            self.download.is_restart_due = true;
        }
    }

    pub(super) fn learn_peer_scope(&mut self, scope: BoardSet, cut: &DotSet) {
        let is_new = self.registration.get_peer_scope() != scope;
        self.registration.update_link(|link| (link.peer_scope, link.peer_cut) = (scope.clone(), cut.clone()));
        if self.relay && !self.is_archive {
            self.deliveries.push(Delivery::Neighbors([scope, BoardSet::default(), BoardSet::default()]));
        } else if self.is_archive && self.is_slow && is_new {
            self.deliveries.push(Delivery::LinkUsed { link_group: self.config.link_group, boards: scope });
        }
    }

    /// Records that the active boards are current with the peer.
    pub(super) fn mark_current(&mut self, context: &Context<'_>) {
        self.progress.is_current = true;
        if self.gossip.last_met_s.is_none_or(|met_s| met_s.abs_diff(context.now.wall_s) >= MEETING_INTERVAL_S)
        {
            self.gossip.last_met_s = Some(context.now.wall_s);
            self.deliveries
                .push(Delivery::Met { peer: self.config.peer, is_archive: self.config.is_peer_archive });
        }
    }

    fn is_peer_relaying_tablet(&self) -> bool {
        self.gossip.is_peer_relaying && !self.config.is_peer_archive
    }
}
