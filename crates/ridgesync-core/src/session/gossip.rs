//! What a device tells a peer unasked: its inventory, new entries, receipts, notices and its neighbors' needs.

use super::hub::{Phase, Uplink};
use super::sets::Register;
use super::steps::is_large;
use super::wire::{CodedInventory, Message, check_vector};
use super::{Context, Progress, Session, SessionError};
use crate::board_set::BoardFilter;
use crate::codec::{decode_dot_set, encode_dot_set};
use crate::state::{JoinRequest, MAX_REQUEST_COUNT, State, compute_hash};
use crate::store::StoreError;
use crate::{BoardSet, DecodeError, Delivery, DotSet, Entry, View};

/// Up to this many new entries are pushed. More are announced, and the peer asks for those that it lacks.
const MAX_PUSH_COUNT: u64 = 64;

/// Up to this many unforwarded entries go to an archive before it has answered, which saves a round trip.
const MAX_EARLY_UPLOAD_COUNT: u64 = 8_192;

/// On a slow link, all unarchived visible entries go ahead if their bodies have at most this many bytes.
/// Compressed, that takes about as long as the round trip in which the archive would ask for them.
const MAX_SPECULATIVE_UPLOAD_LENGTH: usize = 192 << 10;

const PUSH_FRAME_LENGTH: usize = 8 << 10;

/// The least time between two announcements: of updates for the peer's boards, and of other relay data.
const FAST_INTERVALS_MS: [u64; 2] = [500, 5_000];
const SLOW_INTERVALS_MS: [u64; 2] = [5_000, 30_000];

/// The boards of neighbors are sent only to a peer that has not been met for this long.
const NEIGHBORS_INTERVAL_S: u64 = 4 * 3_600;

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
}

#[derive(Default)]
pub(super) struct Gossip {
    peer_inventory: Option<Inventory>,
    peer_filter: BoardFilter,
    pub is_peer_relaying: bool,
    /// The digest of the notices that the peer is known to have.
    pub peer_notice_digest: Option<u32>,
    sent_inventory: Option<Inventory>,
    sent_requests: Option<u64>,
    sent_uplink: Option<Uplink>,
    /// The whole entries, the visible cut, and the counts of updates and steps that the peer has been told about.
    announced: Option<(DotSet, DotSet, u64, u64)>,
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
        self.announced = Some((
            state.whole.clone(),
            state.visible.clone(),
            state.volatile.update_count,
            state.volatile.step_count,
        ));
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
        let uplink =
            self.registration.lock().find_uplink().filter(|_| !self.is_slow && !self.config.is_peer_archive);
        if std::mem::replace(&mut self.gossip.sent_uplink, uplink) != uplink {
            self.send(Message::Uplink(uplink));
        }
        if state.is_archive && self.config.is_peer_archive && self.gossip.sent_inventory.is_none() {
            self.send_inventory(state, true);
        }
        if let Some(hash) = self.registration.take_cut_to_offer().and_then(|cut| self.offers.offer_cut(cut)) {
            self.send(Message::CutOffered(hash));
        }
        self.acknowledge_entries(context)?;
        if !self.upload.is_serving_own
            && !self.gossip.checked_view.as_ref().is_some_and(|view| view.is_same(context.view))
        {
            self.gossip.checked_view = self.gossip.announced.is_some().then(|| context.view.clone());
            self.send_join_requests(context);
            self.push_new_entries(context)?;
        }
        let digest = compute_notice_digest(state);
        if self.gossip.peer_notice_digest.is_some_and(|known| known != digest) {
            self.gossip.peer_notice_digest = Some(digest);
            self.send(Message::Notices(state.notices.values().cloned().collect()));
        }
        if let Some(urgency) = self.gossip.due_announcement.filter(|_| !self.upload.is_serving_own) {
            // Every announcement starts a round, and relay data from a slow link arrives for minutes.
            let is_slow = self.is_slow
                || (urgency == Urgency::Low
                    && !state.is_archive
                    && self.registration.lock().is_relay_data_arriving());
            let interval_ms = if is_slow { SLOW_INTERVALS_MS } else { FAST_INTERVALS_MS }[urgency as usize];
            let deadline_ms = self.gossip.last_announcement_ms + interval_ms;
            if self.wait_until(Some(deadline_ms).filter(|deadline_ms| now_ms < *deadline_ms)).is_continue() {
                (self.gossip.due_announcement, self.gossip.last_announcement_ms) = (None, now_ms);
                self.send_inventory(state, true);
            }
        }
        if self.progress.is_current && !self.download.is_restart_due {
            self.mark_current(context);
        }
        Ok(())
    }

    /// Sends the inventory if it has changed or there are updates.
    pub(super) fn send_inventory(&mut self, state: &State, has_updates: bool) {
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
        if has_updates || has_steps || self.gossip.sent_inventory.as_ref() != Some(&inventory) {
            let registers = &mut self.outgoing;
            let coded = CodedInventory {
                visible: registers.encode(Register::Cut, &inventory.visible),
                archived: registers.encode(Register::Archived, &inventory.archived),
                unarchived: registers.encode(Register::Unarchived, &inventory.unarchived),
                directory: inventory
                    .directory
                    .as_ref()
                    .map(|boards| registers.encode(Register::Directory, boards.as_dots())),
                has_updates,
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
        self.download.is_restart_due |= coded.has_updates || state.is_archive;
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
        if is_first && let Some(hash) = self.offers.find_hash(&state.archived) {
            self.outgoing.set(Register::Archived, &state.archived);
            self.send(Message::OfferAdopted(hash));
        }
        self.send_inventory(state, false);
        if let Some((_, has_asked)) = &mut self.gossip.unpublished_uplink {
            *has_asked = true;
        }
        Ok(())
    }

    /// The entries that go to an archive unasked. If `is_speculative`, also those that it may have from others.
    fn select_early_upload(&self, is_speculative: bool, context: &Context<'_>) -> Result<DotSet, StoreError> {
        let state = &*context.view.0;
        let is_short = |dots: &DotSet| dots.count_dots() <= MAX_EARLY_UPLOAD_COUNT;
        let unarchived = state.visible.difference(&state.archived);
        let unarchived = unarchived.difference(&self.select_peer_dots(&unarchived));
        if is_speculative && is_short(&unarchived) {
            let mut length = 0;
            context.store.scan_entries(unarchived.ranges(), &mut |entry| length += entry.body.len())?;
            if length <= MAX_SPECULATIVE_UPLOAD_LENGTH {
                return Ok(unarchived.union(&state.collect_unforwarded()));
            }
        }
        Ok(Some(state.collect_unforwarded()).filter(is_short).unwrap_or_default())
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
        self.gossip.peer_filter = BoardFilter::new(&scope);
        self.registration.update_link(|link| (link.peer_scope, link.peer_cut) = (scope.clone(), cut.clone()));
        if self.relay && !self.is_archive {
            self.deliveries.push(Delivery::Neighbors([scope, BoardSet::default(), BoardSet::default()]));
        }
    }

    pub(super) fn receive_neighbors(&mut self, [near, far]: &[Vec<u8>; 2]) -> Result<(), DecodeError> {
        let near = BoardSet::from_dots(decode_dot_set(near, &DotSet::new())?)?;
        let far = BoardSet::from_dots(decode_dot_set(far, near.as_dots())?)?;
        self.deliveries.push(Delivery::Neighbors([BoardSet::default(), near, far]));
        Ok(())
    }

    pub(super) fn receive_join_requests(
        &mut self,
        mut requests: Vec<JoinRequest>,
    ) -> Result<(), DecodeError> {
        requests.truncate(MAX_REQUEST_COUNT);
        for request in &mut requests {
            // Deserialization does not check that the ranges are sorted.
            request.boards =
                BoardSet::from_dots(request.boards.as_dots().ranges().iter().copied().collect())?;
        }
        self.deliveries.push(Delivery::JoinRequests(requests));
        Ok(())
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

    /// Tells a relaying tablet which boards this device's neighbors store.
    pub(super) fn send_neighbors(&mut self, context: &Context<'_>) {
        let state = &context.view.0;
        let is_recent = |(met_s, _): &(u64, bool)| met_s.abs_diff(context.now.wall_s) < NEIGHBORS_INTERVAL_S;
        let near = state.neighborhood.get_boards(0);
        if self.is_peer_relaying_tablet()
            && !self.is_slow
            && !near.is_empty()
            && !state.meetings.get(&self.config.peer).is_some_and(is_recent)
        {
            let far = state.neighborhood.get_boards(1).union(&near);
            let coded = [
                encode_dot_set(near.as_dots(), &DotSet::new()),
                encode_dot_set(far.as_dots(), near.as_dots()),
            ];
            self.send(Message::Neighbors(coded));
        }
    }

    pub(super) fn send_join_requests(&mut self, context: &Context<'_>) {
        let requests = &context.view.0.neighborhood.requests;
        if self.is_peer_relaying_tablet() && !requests.is_empty() {
            let others = requests
                .values()
                .map(|(request, _)| request)
                .filter(|request| request.device != self.config.peer);
            let requests: Vec<JoinRequest> = others.cloned().collect();
            let digest = Some(compute_hash(&requests));
            if std::mem::replace(&mut self.gossip.sent_requests, digest) != digest && !requests.is_empty() {
                self.send(Message::JoinRequests(requests));
            }
        }
    }

    fn is_peer_relaying_tablet(&self) -> bool {
        self.gossip.is_peer_relaying && !self.config.is_peer_archive
    }

    /// Hands whole entries to the replica, outside the relay budget if they are `needed`.
    pub(super) fn deliver_whole_entries(
        &mut self,
        entries: Vec<Entry>,
        is_needed: bool,
        is_streaming: bool,
    ) -> Result<(), DecodeError> {
        if !entries.iter().all(|entry| entry.as_ref().is_whole()) {
            return Err(DecodeError("a trimmed entry arrived outside a step"));
        }
        if !is_streaming {
            self.gossip.pushed = self.gossip.pushed.union(&entries.iter().map(|entry| entry.dot).collect());
        }
        let entries = self.gossip.accept_entries(entries, &mut self.progress);
        match (self.deliveries.last_mut(), is_needed) {
            (Some(Delivery::NeededEntries(batch)), true) | (Some(Delivery::Entries(batch)), false) => {
                batch.extend(entries)
            }
            _ => {
                self.deliveries.extend(is_streaming.then_some(Delivery::Streaming(true)));
                self.deliveries.push(if is_needed {
                    Delivery::NeededEntries(entries)
                } else {
                    Delivery::Entries(entries)
                });
            }
        }
        Ok(())
    }

    /// Precedes the deliveries, so that the entries are never stored without being adopted.
    pub(super) fn adopt_archive_entries(&mut self) {
        if self.config.is_peer_archive && !self.is_archive {
            let dots = self.select_peer_dots(&self.gossip.received);
            self.deliveries.splice(..0, (!dots.is_empty()).then_some(Delivery::Adopted(dots)));
        }
    }

    fn select_peer_dots(&self, dots: &DotSet) -> DotSet {
        dots.filter_ranges(|range| range.writer.device() == self.config.peer)
    }

    /// Reports which of the peer's own entries are now stored, and asks for what pushed entries wait for.
    fn acknowledge_entries(&mut self, context: &Context<'_>) -> Result<(), StoreError> {
        let state = &*context.view.0;
        let (received, pushed) =
            (std::mem::take(&mut self.gossip.received), std::mem::take(&mut self.gossip.pushed));
        if received.is_empty() {
            return Ok(());
        }
        if let Some((whole, ..)) = &mut self.gossip.announced {
            *whole = whole.union(&received);
        }
        let mut stored = self.select_peer_dots(&received).intersection(&state.whole);
        if state.is_archive && self.gossip.sent_inventory.is_some() && !self.upload.is_serving_own {
            self.send_inventory(state, false);
            stored = stored.difference(&state.archived);
        }
        if !stored.is_empty() {
            self.send(Message::Receipt(encode_dot_set(&stored, &DotSet::new())));
        }
        context.store.scan_entries(pushed.difference(&state.visible).ranges(), &mut |entry| {
            self.download.is_restart_due |= state.volatile.active_filter.is_touched_by(entry);
        })
    }

    fn push_new_entries(&mut self, context: &Context<'_>) -> Result<(), StoreError> {
        let state = &*context.view.0;
        let Some((whole, visible, update_count, step_count)) = self.gossip.announced.clone() else {
            return Ok(());
        };
        let mut due_announcement = self.gossip.due_announcement;
        let mut announce = |urgency: Urgency| {
            due_announcement = Some(due_announcement.map_or(urgency, |due| due.min(urgency)))
        };
        let peer = self.gossip.peer_inventory.clone().unwrap_or_default();
        let new = state.whole.difference(&whole).difference(&peer.unarchived);
        let unseen = if self.config.is_peer_archive {
            new.difference(&peer.archived)
        } else {
            new.difference(&peer.visible)
        };
        let find_urgency = || match state.visible == visible || state.visible.is_subset(&peer.visible) {
            true => Urgency::Low,
            false => Urgency::High,
        };
        if unseen.count_dots() > MAX_PUSH_COUNT {
            announce(if self.config.is_peer_archive { Urgency::High } else { find_urgency() });
        } else if !unseen.is_empty() {
            let filter =
                if self.gossip.is_peer_relaying { BoardFilter::All } else { self.gossip.peer_filter.clone() };
            if let Some(urgency) = self.push_entries(&unseen, &filter, context)? {
                announce(urgency);
            }
        }
        if state.volatile.update_count != update_count {
            announce(Urgency::High);
        } else if state.volatile.step_count != step_count {
            // A step on other boards leaves the visible cut as it was, and can be what the peer waits for.
            announce(if state.visible.is_subset(&peer.visible) { Urgency::Low } else { Urgency::High });
        }
        let has_new_archived = self
            .gossip
            .sent_inventory
            .as_ref()
            .is_some_and(|sent| !state.archived.is_subset(&sent.archived.union(&peer.archived)));
        if (unseen != new && self.is_peer_relaying_tablet()) || has_new_archived {
            announce(Urgency::Low);
        }
        self.gossip.mark_announced(state);
        self.gossip.due_announcement = due_announcement;
        Ok(())
    }

    /// Pushes the small entries of `dots` that pass `filter`. Returns how soon to announce the others.
    fn push_entries(
        &mut self,
        dots: &DotSet,
        filter: &BoardFilter,
        context: &Context<'_>,
    ) -> Result<Option<Urgency>, StoreError> {
        let (mut entries, mut urgency) = (Vec::new(), None);
        context.store.scan_entries(dots.ranges(), &mut |entry| match filter.is_touched_by(entry) {
            true if entry.is_whole() => entries.push(entry.to_entry()),
            _ => urgency = Some(Urgency::Low),
        })?;
        entries.sort_unstable_by_key(|entry| (entry.stamp, entry.dot));
        let small_count = entries.iter().take_while(|entry| !is_large(entry)).count();
        let mut remaining = &entries[..small_count];
        while !remaining.is_empty() {
            let (encoder, progress) = self.get_encoder();
            let (entry_count, bytes) = encoder.encode_frame(remaining, PUSH_FRAME_LENGTH);
            progress.count_sent(entry_count, encoder.take_operation_length());
            self.send(Message::Push(bytes));
            remaining = &remaining[entry_count..];
        }
        Ok(if small_count < entries.len() { Some(Urgency::High) } else { urgency })
    }
}
