//! Encodes one state transfer for all waiting requesters with about the same boards (journal/decisions/archive-capacity.md).
//!
//! Crew mates show the same archived cut, and each a few entries beyond it. The transfer starts at that cut, and each
//! subtracts its own entries. That costs bytes, so it is used only while requests queue for the CPU.

use std::sync::Arc;

use super::memory::SelectionMemory;
use super::plan::Plan;
use super::transfer::{Receivers, SlotFrames, TransferSource, read_entries};
use crate::DotSet;
use crate::codec::References;
use crate::session::channel::{Channel, Inputs, Peer};
use crate::session::hub::{EncodedTransfer, RecentView, TransferGroup};
use crate::session::wire::{CatchUp, Purpose, SharedSets, Transfer};
use crate::store::StoreError;

/// A requester may show one in this many entries of the transfer already, or else this many.
const MAX_OVERLAP_DIVISOR: u64 = 8;
const MIN_ALLOWED_OVERLAP_COUNT: u64 = 64;

/// A request's part in a group.
pub struct Membership {
    pub group: Arc<TransferGroup>,
    /// Its references are the members of all groups, and one more.
    all_members: Arc<()>,
    upload: Option<Arc<()>>,
    /// Since when it has needed only a planner.
    ready_ms: Option<u64>,
}

impl Membership {
    /// Adds `request` to the group of the waiting ones that the same transfer could answer.
    pub fn join_group(
        inputs: &Inputs<'_>,
        request: &CatchUp,
        peer: &Peer,
        channel: &Channel,
    ) -> Option<Self> {
        let Purpose::Active(active) = &request.purpose else { return None };
        let missing_count = inputs.state.archived().difference(&request.from).count_dots();
        let is_shareable = missing_count >= active.min_transfer_count?.into()
            && active.allows_dictionary
            && active.resumption.is_none()
            && active.crew_scope.is_empty()
            && request.covered == request.from
            && channel.link.is_uplink();
        let inventory = peer.inventory.as_ref().filter(|_| is_shareable)?;
        // The requester has every entry whole that it does not know to be archived, and never evicts its own.
        let dots = (
            request.from.intersection(&inventory.archived),
            inventory.stored.select_device(inputs.config.peer),
        );
        let (group, all_members) = inputs.hub.lock_transfer_groups().join_group(
            dots,
            (&request.scope, channel.lexicons.find_common()),
            inputs.now.monotonic_ms,
        );
        Some(Self { upload: Some(group.uploads.clone()), group, all_members, ready_ms: None })
    }

    pub fn is_uploaded(&self) -> bool {
        self.ready_ms.is_some()
    }

    /// Notes that this device shows the requester's entries, and need not wait for the repairs of `due_view` to be archived.
    pub fn mark_uploaded(&mut self, due_view: Option<Arc<RecentView>>, now_ms: u64) {
        due_view.into_iter().for_each(|view| _ = self.group.advance_due_view(view));
        self.group.first_upload_ms.get_or_init(|| now_ms);
        (self.upload, self.ready_ms) = (None, Some(now_ms));
    }

    /// Whether the group has several members, and the CPU is scarce: many requests wait, or this one has for long.
    pub fn is_sharing_due(&self, inputs: &Inputs<'_>) -> bool {
        let (tuning, Some(ready_ms)) = (inputs.get_tuning(), self.ready_ms) else { return false };
        let is_scarce = Arc::strong_count(&self.all_members) > tuning.min_sharing_request_count
            || inputs.now.monotonic_ms >= ready_ms + tuning.serve.min_shared_wait_ms;
        is_scarce && (Arc::strong_count(&self.group) > 1 || tuning.serve.min_shared_wait_ms == 0)
    }

    /// Whether another member is encoding the transfer, or that should wait until it can include the entries of further ones.
    pub fn awaits_group(&self, inputs: &Inputs<'_>) -> bool {
        if self.group.is_closed() {
            return self.group.try_lock_result().is_none();
        }
        let timeout_ms = inputs.get_tuning().serve.max_upload_wait_ms;
        let is_recent = |first_ms: &u64| inputs.now.monotonic_ms < first_ms + timeout_ms;
        Arc::strong_count(&self.group.uploads) > 1
            && self.group.first_upload_ms.get().is_some_and(is_recent)
            && self.is_sharing_due(inputs)
    }
}

/// Closes `group` and encodes its transfer, unless the response should be steps or `memory` postpones it. If there is one, `plan` gets the
/// share of repairs that it has claimed.
pub fn encode_transfer(
    plan: &mut Plan<'_>,
    group: &Arc<TransferGroup>,
    memory: &mut SelectionMemory,
    channel: &Channel,
) -> Result<Option<EncodedTransfer>, StoreError> {
    let Inputs { state, store, hub, .. } = plan.inputs;
    let (base, [scope, common_scope], lexicon) = hub.lock_transfer_groups().close_group(group);
    let request = CatchUp { scope: scope.clone().into(), ..plan.request.clone() };
    let mut shared = Plan { request: &request, covered: state.find_covered(&scope), scope, ..plan.clone() };
    shared.choose_target(true)?;
    // The request's boards and cut are the dictionary.
    let request = CatchUp { scope: common_scope.into(), from: base.clone().into(), ..request.clone() };
    let shared = Plan { request: &request, base: base.clone(), dependencies: DotSet::new(), ..shared };
    if shared.lost_cut.is_some() || !shared.has_boards() {
        return Ok(None);
    }
    let mut selection =
        shared.select_entries(state.archived(), state.notices().applied_write_offs(), true)?;
    let min_count = shared.active.and_then(|active| active.min_transfer_count).unwrap_or(u32::MAX).max(1);
    // Entries that were evicted during the planning are missing from the selection.
    if selection.headers.len() < min_count as usize
        || !memory.load_selection(&shared, &mut selection, true)?
        || !shared.has_applied_unchanged(&selection)
        || store.get_removal_count() != state.log().removal_count()
    {
        return Ok(None);
    }
    let Some((source, mut header)) =
        TransferSource::start(&shared, &mut selection, Receivers::Group(lexicon), channel)?
    else {
        return Ok(None);
    };
    drop(selection);
    let write_off_digest = state.compute_exclusion_digest(&base);
    let (base, scope, common_scope) =
        (request.from.clone(), header.sets.scope.clone(), request.scope.clone());
    (header.shared, header.follows_dependencies) =
        (Some(Box::new(SharedSets { base, scope, common_scope })), false);
    plan.leading_repairs = shared.leading_repairs;
    let (frames, has_more) = source.encode_slots();
    Ok(Some(EncodedTransfer { header, frames, has_more, write_off_digest }))
}

/// The response to the request of `plan` that sends `transfer`, if that fits it.
pub fn send_transfer(
    plan: &Plan<'_>,
    transfer: &Arc<EncodedTransfer>,
) -> Result<Option<(TransferSource, Transfer)>, StoreError> {
    let (Inputs { state, store, .. }, Transfer { sets, entry_count, .. }) = (plan.inputs, &transfer.header);
    let (from, whole) =
        (&plan.request.from, sets.cut.difference(&sets.archived).difference(&plan.peer_whole));
    let overlap = from.difference(&sets.base);
    let is_applicable = plan.active.is_some_and(|active| {
        active.write_off_digest == transfer.write_off_digest && active.required.is_subset(&sets.cut)
    }) && plan.scope.is_subset(&sets.scope)
        && sets.base.is_subset(from)
        && from.is_subset(&sets.archived)
        && overlap.count_dots() <= MIN_ALLOWED_OVERLAP_COUNT.max(entry_count / MAX_OVERLAP_DIVISOR)
        && whole.is_subset(state.whole());
    if !is_applicable {
        return Ok(None);
    }
    let mut header = transfer.header.clone();
    (header.sets.base, header.sets.scope) = (from.set.clone().into(), plan.scope.clone().into());
    let entries = read_entries(store, &whole.union(&plan.leading_repairs))?;
    let frames = SlotFrames::Shared(transfer.clone(), 0);
    Ok(Some((TransferSource::new((entries, References::None), frames, &header, transfer.has_more), header)))
}
