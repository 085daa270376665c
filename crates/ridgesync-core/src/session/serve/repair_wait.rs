//! Chooses the cut of an archive's response on an uplink, and waits until few of its repairs must travel whole
//! (journal/decisions/burst-repairs.md).
//!
//! The cut is one of the archive's views, so that it has every repair. The *due view* is the first with the requester's
//! upload, and makes the requester current. If that has a backlog of unarchived repairs, another archive stores them, or
//! else the waiting sessions divide them. Each hands over only entries that its own response would have.

use std::sync::Arc;

use super::repairs::{
    SHARE_COUNT, claim_share, find_replication_deadline_ms, list_unarchived_entries, select_repairs,
};
use super::transfer::read_entries;
use crate::codec::encode_dot_set;
use crate::session::channel::{Channel, Inputs, Peer};
use crate::session::frames::{EntryWriter, read_references};
use crate::session::hub::RecentView;
use crate::session::wire::{CatchUp, Message, Purpose, Response};
use crate::store::StoreError;
use crate::{Dot, DotSet, ProtocolPath};

/// A requester that is alone takes one more repair whole for this many bytes that it has uploaded. They are its own, and
/// nobody else can store them.
const UPLOAD_BYTES_PER_REPAIR: u64 = 256;

/// The wait of one request on the active boards.
pub struct RepairWait {
    due_view: Arc<RecentView>,
    /// The unarchived entries of `due_view` that the response would have, in commit order, and the repairs among them.
    needed_dots: Vec<Dot>,
    needed_repairs: DotSet,
    /// The cut of the request.
    base: DotSet,
    /// The own entries that the requester had, and those that this wait has sent.
    peer_stored: DotSet,
    handed_over: DotSet,
    max_whole_count: u64,
    /// Whether the response takes an earlier view instead of waiting.
    is_skipped: bool,
    writer: Option<EntryWriter>,
    /// The stream offset of the last `AckRequest`.
    ack_request_offset: u64,
}

/// What a wait tells the plan.
#[derive(Clone, Default)]
pub struct CutLimit {
    /// The view at which the response ends, unless that is the present one.
    pub view: Option<Arc<RecentView>>,
    /// The whole entries that have preceded the response.
    pub handed_over: DotSet,
}

impl RepairWait {
    /// Call it once the archive shows the upload. `is_first` says that the session has had no such response.
    pub fn start(
        (request, is_first): (&CatchUp, bool),
        inputs: &Inputs<'_>,
        peer: &Peer,
        channel: &Channel,
    ) -> Result<Option<Self>, StoreError> {
        let Inputs { state, store, hub, now, .. } = *inputs;
        let Purpose::Active(active) = &request.purpose else { return Ok(None) };
        if !state.role().is_archive() || !channel.link.is_uplink() {
            return Ok(None);
        }
        let due_view = hub.lock_recent_views().record_view(state, now);
        let peer_whole = collect_unarchived_dots(peer);
        let peer_stored = state.select_own_dots(&request.from.union(&peer_whole));
        let own_count =
            if hub.count_sessions() == 1 { channel.link.received_bytes / UPLOAD_BYTES_PER_REPAIR } else { 0 };
        let max_whole_count = inputs.get_tuning().max_undivided_repair_count as u64 + own_count;
        let missing = due_view.unarchived.difference(&peer_stored).intersection(state.whole());
        let (repairs, mut needed_dots) = (select_repairs(inputs, &missing)?, Vec::new());
        if !repairs.is_empty() {
            let required = hub
                .lock_unarchived_index()
                .select_dots(store, (&missing, state.archived()), &request.scope)?
                .union(&active.required);
            needed_dots = list_unarchived_entries(state);
            needed_dots.retain(|dot| missing.contains(*dot));
            let last_index = needed_dots.iter().rposition(|dot| required.contains(*dot));
            needed_dots.truncate(last_index.map_or(0, |index| index + 1));
        }
        // Shares could fill every short meeting, and would displace a partial frame.
        let was_interrupted = active.resumption.is_some()
            || !peer.partial_frames.is_empty()
            || !state.select_own_dots(&request.covered.union(&peer_whole)).is_subset(&request.from);
        Ok(Some(Self {
            due_view,
            needed_repairs: repairs.intersection(&needed_dots.iter().copied().collect()),
            needed_dots,
            base: request.from.set.clone(),
            peer_stored,
            handed_over: DotSet::new(),
            max_whole_count,
            is_skipped: is_first && was_interrupted,
            writer: None,
            ack_request_offset: 0,
        }))
    }

    pub fn has_ended(&self, inputs: &Inputs<'_>) -> bool {
        self.is_skipped || self.is_due_view_affordable(inputs)
    }

    /// The due view, unless the response takes an earlier one.
    pub fn get_due_view(&self) -> Option<Arc<RecentView>> {
        (!self.is_skipped).then(|| self.due_view.clone())
    }

    /// The whole entries that this wait has sent.
    pub fn get_handed_over(&self) -> &DotSet {
        &self.handed_over
    }

    /// The responses with the next share, if one is due.
    pub fn poll_share(
        &mut self,
        request: &CatchUp,
        inputs: &Inputs<'_>,
        peer: &Peer,
        channel: &mut Channel,
    ) -> Result<Vec<Response>, StoreError> {
        let Inputs { state, store, now, .. } = *inputs;
        if self.is_skipped
            || self.finish_shares(inputs)
            || find_replication_deadline_ms(inputs).is_some_and(|end_ms| channel.wait_until(end_ms, now))
        {
            return Ok(Vec::new());
        }
        // All sessions wait for the slowest share, so none queues on its link.
        if channel.link.count_unacked_bytes() >= channel.link.get_relay_window_bytes() {
            if self.ack_request_offset <= channel.link.acked_bytes {
                self.request_ack(channel);
            }
            return Ok(Vec::new());
        }
        let is_missing = |dot: &Dot| !state.archived().contains(*dot) && !self.handed_over.contains(*dot);
        let share = claim_share(inputs, self.needed_dots.iter().copied().filter(is_missing))?;
        let (mut entries, mut responses) = (read_entries(store, &share)?, Vec::new());
        entries.sort_unstable_by_key(|entry| (entry.stamp, entry.dot));
        if self.writer.is_none() && !entries.is_empty() {
            inputs.hub.count_path(ProtocolPath::RepairsDivided);
            let referenced = find_referenced_dots(request, &collect_unarchived_dots(peer), inputs);
            self.writer = Some(EntryWriter::new(read_references(store, &referenced)?));
            responses.push(Response::References(encode_dot_set(&referenced, &DotSet::new())));
        } else if !entries.is_empty() {
            self.request_ack(channel);
        }
        while let Some(writer) = self.writer.as_mut().filter(|_| !entries.is_empty()) {
            let (entry_count, frame) = writer.encode_frame(&entries, true, channel);
            entries.drain(..entry_count);
            responses.push(Response::Entries(frame));
        }
        self.handed_over.insert_all(&share);
        self.finish_shares(inputs);
        Ok(responses)
    }

    /// The latest view with hardly more unarchived repairs than the due one. A transfer that `is_shared` allows for the
    /// due views of the other requesters.
    pub fn choose_limit(&self, is_shared: bool, inputs: &Inputs<'_>) -> Result<CutLimit, StoreError> {
        let Inputs { state, hub, now, .. } = *inputs;
        let present = hub.lock_recent_views().record_view(state, now);
        let missing = present.unarchived.difference(&self.peer_stored).difference(&self.handed_over);
        let repairs = select_repairs(inputs, &missing)?;
        let count_repairs = |view: &RecentView| view.unarchived.intersection(&repairs).count_dots();
        let undivided_count = inputs.get_tuning().max_undivided_repair_count;
        let extra_count = if is_shared { undivided_count } else { undivided_count.min(SHARE_COUNT) } as u64;
        let is_due = self.is_due_view_affordable(inputs);
        let max_count = extra_count + if is_due { count_repairs(&self.due_view) } else { 0 };
        let mut limit = CutLimit { view: None, handed_over: self.handed_over.clone() };
        if count_repairs(&present) > max_count {
            hub.count_path(ProtocolPath::RepairsDeferred);
            // A meeting that cannot wait must make progress, and the last request can be days old.
            let missing = state.archived().difference(&self.base);
            let is_recent = |view: &RecentView| match is_due {
                true => self.due_view.visible.is_subset(&view.visible),
                false => 2 * missing.intersection(&view.visible).count_dots() >= missing.count_dots(),
            };
            let is_usable = |view: &RecentView| count_repairs(view) <= max_count && is_recent(view);
            let latest = hub.lock_recent_views().find_latest_view(state, is_usable);
            // This cut lacks repairs, which the requester then writes itself.
            let create_archived_view = || {
                let visible = state.find_evictable().to_dots();
                Arc::new(RecentView { visible, unarchived: DotSet::new(), time: Default::default() })
            };
            limit.view =
                Some(latest.or(is_due.then(|| self.due_view.clone())).unwrap_or_else(create_archived_view));
        }
        Ok(limit)
    }

    /// Whether a response with the cut `cut` omits an entry of the due view that the requester needs.
    pub fn is_due_view_omitted(&self, cut: &DotSet) -> bool {
        let RecentView { visible, unarchived, .. } = &*self.due_view;
        !self.needed_dots.iter().all(|dot| cut.contains(*dot))
            || !visible.difference(unarchived).is_subset(cut)
    }

    /// Returns whether no repair is missing. It then frees `writer`, whose models take megabytes while the request waits
    /// for a planner.
    fn finish_shares(&mut self, inputs: &Inputs<'_>) -> bool {
        let is_finished = self.collect_missing_repairs(inputs).is_empty();
        self.writer.take_if(|_| is_finished);
        is_finished
    }

    fn is_due_view_affordable(&self, inputs: &Inputs<'_>) -> bool {
        self.collect_missing_repairs(inputs).count_dots() <= self.max_whole_count
    }

    fn collect_missing_repairs(&self, inputs: &Inputs<'_>) -> DotSet {
        self.needed_repairs.difference(&self.handed_over).difference(inputs.state.archived())
    }

    fn request_ack(&mut self, channel: &mut Channel) {
        channel.send(Message::AckRequest(Vec::new()));
        self.ack_request_offset = channel.get_output_offset();
    }
}

/// The requester's upload, against which an archive codes its repairs. The requester has `peer_whole`.
pub fn find_referenced_dots(
    request: &CatchUp,
    peer_whole: &DotSet,
    Inputs { state, .. }: &Inputs<'_>,
) -> DotSet {
    let allows_references = matches!(&request.purpose, Purpose::Active(active) if active.allows_dictionary);
    if !allows_references || !state.role().is_archive() {
        return DotSet::new();
    }
    let uploaded = request.from.intersection(peer_whole).intersection(state.whole());
    uploaded
        .difference(state.notices().applied_write_offs())
        .filter_devices(|device| device != state.device())
}

/// The unarchived entries that the last inventory of `peer` has named. It holds them whole.
pub fn collect_unarchived_dots(peer: &Peer) -> DotSet {
    let inventory = peer.inventory.as_ref();
    inventory.map(|inventory| inventory.stored.difference(&inventory.archived)).unwrap_or_default()
}
