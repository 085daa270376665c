//! An archive's side of a request that offers a delta: it waits for the epoch with the upload, and then assembles the response.

use std::collections::VecDeque;
use std::sync::Arc;

use imbl::OrdMap;
use xxhash_rust::xxh3::xxh3_64;

use super::choice::{Choice, Chooser};
use super::context::OwnedContext;
use super::source::DeltaSource;
use crate::causality::{Walker, close_cut};
use crate::codec::encode_dot_set;
use crate::session::archive_time::find_archive_time;
use crate::session::channel::{Channel, Inputs, Peer};
use crate::session::frames::read_references;
use crate::session::hub::RecentView;
use crate::session::sets::encode_heads;
use crate::session::wire::deltas::{
    DeltaEffect, DeltaHeader, DeltaIdentity, DeltaOffer, DeltaRange, DeltaStart,
};
use crate::session::wire::{CatchUp, Purpose, Request, Response};
use crate::store::StoreError;
use crate::types::board_set::BoardFilter;
use crate::{BoardId, BoardSet, Cut, DotSet, ProtocolPath};

/// At most this many entries beyond the epoch accompany a delta. The requester asks for the others afterwards.
const MAX_ACCOMPANYING_COUNT: u64 = 4_096;

pub struct DeltaReply {
    offer: DeltaOffer,
    phase: Phase,
    /// The monotonic time at which the wait for an epoch ends.
    deadline_ms: Option<u64>,
    /// Set at the end of the requester's upload.
    due: Option<DueView>,
}

enum Phase {
    /// The sealer is starting, or the request has not been polled.
    Offered,
    /// The requester has staged no delta that this archive can continue.
    Waiting,
    Chosen(Box<Choice>),
    Declined,
}

/// The archive's first view with the upload, which makes the requester current.
struct DueView {
    view: Arc<RecentView>,
    /// Its entries that the epoch must have. The others are this archive's own, and had no second copy.
    sealed_dots: DotSet,
    board_heads: OrdMap<BoardId, DotSet>,
}

/// The whole entries that the requester has before the response.
pub struct PrecedingEntries {
    /// Those that it needs no further copy of.
    pub held: DotSet,
    /// Its upload, against which repairs are coded.
    pub referenced: DotSet,
}

pub struct PlannedDelta {
    /// The responses that precede those of `source`.
    pub opening: Vec<Response>,
    pub source: DeltaSource,
    /// The cut that a catch-up reaches.
    pub cut: Option<DotSet>,
    /// The boards of a join.
    pub joined_boards: BoardSet,
}

impl DeltaReply {
    /// `None` unless this is an archive that uses epochs.
    pub fn new(offer: DeltaOffer, inputs: &Inputs<'_>) -> Option<Self> {
        (inputs.get_tuning().uses_epochs && inputs.state.role().is_archive()).then_some(Self {
            offer,
            phase: Phase::Offered,
            deadline_ms: None,
            due: None,
        })
    }

    /// Whether the response is a delta, which [`DeltaReply::plan_response`] can assemble.
    pub fn is_chosen(&self) -> bool {
        matches!(self.phase, Phase::Chosen(_))
    }

    /// Returns whether the response is chosen. One that continues the staged delta waits for nothing.
    pub fn poll_resumption(&mut self, request: &Request, inputs: &Inputs<'_>, channel: &Channel) -> bool {
        if matches!(self.phase, Phase::Offered)
            && let Some(epochs) = &inputs.hub.get_sealed_epochs(inputs.state)
        {
            let chooser = Chooser { request, offer: &self.offer, epochs, inputs, channel };
            self.phase =
                chooser.choose_resumption().map_or(Phase::Waiting, |choice| Phase::Chosen(choice.into()));
        }
        self.is_chosen()
    }

    /// Returns whether the request waits for an epoch with the archived entries of `due_view`, or else of the present view.
    /// Afterwards a delta is chosen or declined.
    pub fn poll_epoch(
        &mut self,
        (request, due_view): (&Request, Option<Arc<RecentView>>),
        inputs: &Inputs<'_>,
        peer: &Peer,
        channel: &mut Channel,
    ) -> bool {
        let (Inputs { state, hub, now, .. }, Phase::Offered | Phase::Waiting) = (*inputs, &self.phase) else {
            return false;
        };
        let timeout_ms = inputs.get_tuning().serve.epoch_timeout_ms;
        let deadline_ms = *self.deadline_ms.get_or_insert(now.monotonic_ms + timeout_ms);
        let (Phase::Waiting, Some(epochs)) = (&self.phase, hub.get_sealed_epochs(state)) else {
            // Any other response would discard the staged bytes.
            let is_waiting =
                self.offer.resumption.is_some() && postpone_response(deadline_ms, inputs, channel);
            if !is_waiting {
                self.phase = Phase::Declined;
            }
            return is_waiting;
        };
        let (offer, epochs) = (&self.offer, &epochs);
        if self.due.is_none() && !(Chooser { request, offer, epochs, inputs, channel }).is_worth_waiting(peer)
        {
            self.phase = Phase::Declined;
            return false;
        }
        let due = self.due.get_or_insert_with(|| DueView::new(due_view, inputs));
        // The sealer can be ahead of this session's view.
        let cut = epochs.compute_cut(epochs.get_latest());
        let is_sealed = due.sealed_dots.is_subset(&cut)
            && cut.is_subset(state.visible())
            && cut.is_subset(state.archived());
        if !due.sealed_dots.is_subset(&cut) {
            hub.request_epoch();
        }
        if !is_sealed && postpone_response(deadline_ms, inputs, channel) {
            return true;
        } else if !is_sealed {
            hub.count_path(ProtocolPath::EpochTimedOut);
        }
        let chooser = Chooser { request, offer, epochs, inputs, channel };
        self.phase = chooser
            .choose_latest(&due.board_heads)
            .map_or(Phase::Declined, |choice| Phase::Chosen(choice.into()));
        false
    }

    /// Assembles the chosen delta. `None` if the version store lacks one of its epochs.
    pub fn plan_response(
        &self,
        request: &Request,
        preceding: &PrecedingEntries,
        inputs: &Inputs<'_>,
        channel: &Channel,
    ) -> Result<Option<PlannedDelta>, StoreError> {
        let Phase::Chosen(choice) = &self.phase else { return Ok(None) };
        let Some((range, bytes)) = assemble_range(choice, channel) else { return Ok(None) };
        let is_resumed = choice.resumed.as_ref().is_some_and(|resumed| resumed.identity == range.identity);
        inputs.hub.count_path(match &choice.start {
            _ if is_resumed => ProtocolPath::DeltaResumed,
            DeltaStart::Base(..) => ProtocolPath::DeltaWithBase,
            DeltaStart::NoBase(_) => ProtocolPath::DeltaWithoutBase,
            DeltaStart::Join => ProtocolPath::DeltaJoin,
        });
        let source = DeltaSource::new(bytes, &range);
        let mut planned =
            PlannedDelta { opening: Vec::new(), source, cut: None, joined_boards: BoardSet::default() };
        let effect = match request {
            Request::CatchUp(request) => {
                let sends_entries = range.offset == 0;
                self.plan_catch_up((request, choice), (preceding, sends_entries), inputs, &mut planned)?
            }
            Request::Snapshots(request) => plan_join(&request.boards, choice, inputs, &mut planned),
            _ => unreachable!("no delta is chosen for another request"),
        };
        let epoch = &choice.to_cut;
        planned.opening.push(Response::Delta(Box::new(DeltaHeader {
            range,
            epoch_cut: epoch.cut.clone().into(),
            heads: encode_heads(&epoch.dependencies, &epoch.cut),
            stamp: epoch.stamp,
            exclusions: epoch.write_offs.clone().into(),
            effect,
        })));
        Ok(Some(planned))
    }

    /// Adds the entries that accompany the delta. Unless it `sends_entries`, those are only the ones that the requester has.
    fn plan_catch_up(
        &self,
        (request, choice): (&CatchUp, &Choice),
        (preceding, sends_entries): (&PrecedingEntries, bool),
        inputs: &Inputs<'_>,
        planned: &mut PlannedDelta,
    ) -> Result<DeltaEffect, StoreError> {
        let Inputs { state, store, hub, now, .. } = *inputs;
        let base = Cut::find_within(request.from.set.clone()).join(&choice.to_cut.cut);
        let held = preceding.held.union(&request.covered).union(state.notices().applied_write_offs());
        let due_view = match &self.due {
            Some(due) => due.view.clone(),
            None => hub.lock_recent_views().record_view(state, now),
        };
        let required = match &request.purpose {
            Purpose::Active(active) => active.required.intersection(state.visible()),
            _ => DotSet::new(),
        };
        let archives = hub.list_connected_archives(now);
        let candidates = (state.visible().difference(&base).intersection(state.whole()))
            .filter_devices(|device| device == state.device() || archives.contains(&device));
        let unsent = candidates.difference(&held);
        // In a burst, the epoch has later uploads than the due view, and all of their repairs would go to every requester whole.
        // It derives those that it lacks, and gets them trimmed once they are archived.
        let later = unsent.difference(&due_view.visible);
        let omitted = match sends_entries {
            true if later.count_dots() <= inputs.get_tuning().max_undivided_repair_count as u64 => {
                DotSet::new()
            }
            true => later,
            false => unsent,
        };
        let reachable =
            Walker::default().walk(store, &base, &candidates.difference(&omitted), MAX_ACCOMPANYING_COUNT)?;
        let (filter, mut touching) = (BoardFilter::new(&request.scope), Vec::new());
        store.scan_dots(&reachable.difference(&base), &mut |entry| {
            touching.extend(filter.is_touched_by(entry).then_some(entry.dot))
        })?;
        let needed = required.union(&DotSet::from_prefixes(touching)).intersection(&reachable);
        let cut = close_cut(store, &base, &needed)?.to_dots();
        let mut entries = Vec::new();
        store.scan_dots(&cut.difference(&base).difference(&held), &mut |entry| {
            entries.push(entry.to_entry())
        })?;
        if !entries.is_empty() {
            hub.count_path(ProtocolPath::DeltaAccompanied);
            planned.opening.push(Response::References(encode_dot_set(&preceding.referenced, &DotSet::new())));
            planned.source.prepend_entries(entries, read_references(store, &preceding.referenced)?);
        }
        let ([from, to], from_cut) = (choice.get_epochs(), choice.from.as_ref().map(|(_, cut)| cut));
        let entry_count = choice.epochs.count_entries(&choice.scope, from, to, u64::MAX);
        let due_archived = due_view.visible.difference(&due_view.unarchived);
        planned.source.entry_count = entry_count;
        planned.source.has_more =
            !due_view.visible.is_subset(&reachable) || !due_archived.union(&required).is_subset(&cut);
        planned.cut = Some(cut.clone());
        Ok(DeltaEffect::CatchUp {
            archive_time: find_archive_time(&cut, Some(&due_view), inputs)?,
            cut: cut.into(),
            base_cut: from_cut
                .filter(|_| matches!(choice.start, DeltaStart::Base(..)))
                .map(|cut| cut.clone().into()),
            entry_count,
        })
    }
}

impl DueView {
    fn new(view: Option<Arc<RecentView>>, inputs: &Inputs<'_>) -> Self {
        let Inputs { state, hub, now, .. } = *inputs;
        let view = view.unwrap_or_else(|| hub.lock_recent_views().record_view(state, now));
        Self {
            sealed_dots: view.visible.intersection(state.archived()),
            view,
            board_heads: state.visibility().board_heads().clone(),
        }
    }
}

/// Returns whether `deadline_ms` is still to come, and if so tells the peer that its request waits.
fn postpone_response(deadline_ms: u64, inputs: &Inputs<'_>, channel: &mut Channel) -> bool {
    let check_ms = inputs.now.monotonic_ms + inputs.get_tuning().link.postponed_ack_interval_ms;
    let is_waiting = channel.wait_until(check_ms.min(deadline_ms), inputs.now);
    if is_waiting {
        channel.link.report_postponement(inputs.now.monotonic_ms);
    }
    is_waiting
}

/// The bytes of `choice`, and the range of them that the requester lacks.
fn assemble_range(choice: &Choice, channel: &Channel) -> Option<(DeltaRange, Vec<u8>)> {
    let Choice { start, scope, encoding, .. } = choice;
    let context = OwnedContext::new(start, *encoding, scope, channel)?;
    let [from, to] = choice.get_epochs();
    let versions = choice.epochs.get_versions();
    let bytes =
        versions.assemble_delta(&context.to_context(&choice.to_cut.cut), from.number(), to.number()).ok()?;
    let (length, hash) = (bytes.len() as u64, xxh3_64(&bytes));
    let identity =
        DeltaIdentity { start: start.clone(), to_epoch: to.id(), encoding: *encoding, length, hash };
    let resumed =
        choice.resumed.as_ref().filter(|resumed| resumed.identity == identity && resumed.offset <= length);
    let offset = resumed.map_or(0, |resumed| resumed.offset);
    Some((DeltaRange { identity, scope: scope.clone().into(), offset }, bytes))
}

/// Adds the label and the heads of each of the `requested` boards that the delta has.
fn plan_join(
    requested: &BoardSet,
    choice: &Choice,
    inputs: &Inputs<'_>,
    planned: &mut PlannedDelta,
) -> DeltaEffect {
    planned.joined_boards = requested.intersection(&choice.scope);
    let describe_board = |board| {
        // A board that has changed since the epoch has later heads.
        let heads = inputs
            .state
            .visibility()
            .board_heads()
            .get(&board)
            .filter(|heads| heads.is_subset(&choice.to_cut.cut));
        let heads = heads.unwrap_or(&choice.to_cut.dependencies);
        (Some(inputs.state.directory().collect_label(board)), encode_heads(heads, &choice.to_cut.cut))
    };
    planned.source.board_rows = VecDeque::from_iter(planned.joined_boards.iter().map(describe_board));
    // The boards of a resumed join can be days behind.
    planned.source.has_more = choice.resumed.is_some();
    DeltaEffect::Join(planned.joined_boards.clone().into())
}
