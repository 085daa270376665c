//! Bounds the memory of the catch-ups that wait for slow links.

use super::plan::{Plan, Selection};
use super::source::Source;
use super::transfer::limit_cut;
use crate::DotSet;
use crate::session::channel::Channel;
use crate::session::hub::Reservation;
use crate::session::wire::Response;
use crate::store::{StoreError, StoreReader};

/// A response may always have this many bytes of entries, so that stalled peers block no other.
const MIN_RESPONSE_LENGTH: usize = 512 << 10;

/// Lowers the target of a response on the active boards if `selection` exceeds half of the memory that the other
/// responses leave. Returns whether it has done so. The requester then asks for the rest.
pub fn limit_target(plan: &mut Plan<'_>, selection: &Selection) -> bool {
    if plan.active.is_none() || plan.scope.is_empty() {
        return false;
    }
    let reserved_bytes = plan.inputs.hub.get_catch_up_bytes().get_total();
    let free_bytes = plan.inputs.get_tuning().max_planned_bytes.saturating_sub(reserved_bytes);
    let max_length = MIN_RESPONSE_LENGTH.max(free_bytes / 2);
    let cut = if plan.target.difference(&plan.base).is_subset(plan.inputs.state.whole()) {
        limit_cut(plan, selection, max_length)
    } else {
        limit_to_known_cut(plan, selection, max_length)
    };
    std::mem::replace(&mut plan.target, cut) != plan.target
}

/// Like [`limit_cut`] for trimmed history, which ends only at known cuts. The first of those with an entry of `selection` can
/// exceed `max_length`.
fn limit_to_known_cut(plan: &Plan<'_>, selection: &Selection, max_length: usize) -> DotSet {
    let count_bytes = |cut: &DotSet| -> usize {
        selection.entries.iter().filter(|entry| cut.contains(entry.dot)).map(|entry| entry.body.len()).sum()
    };
    if count_bytes(&plan.target) <= max_length {
        return plan.target.clone();
    }
    let cuts = plan.inputs.state.list_cuts().filter(|cut| cut.is_subset(&plan.target));
    let candidates = cuts.map(|cut| (count_bytes(cut), cut)).filter(|(length, _)| *length > 0);
    let best = candidates.min_by_key(|(length, _)| (*length > max_length, length.abs_diff(max_length)));
    best.map_or(plan.target.clone(), |(_, cut)| plan.base.union(cut))
}

/// A source whose entries count against that memory until it has encoded them.
pub struct CountedSource {
    source: Box<dyn Source>,
    _reservation: Reservation,
    /// The result of [`limit_target`].
    is_limited: bool,
}

impl CountedSource {
    pub fn new(source: Box<dyn Source>, reservation: Reservation, is_limited: bool) -> Self {
        Self { source, _reservation: reservation, is_limited }
    }
}

/// Reserves the bytes of `selection`, if it is for the requester's active boards.
pub fn reserve_selection(plan: &Plan<'_>, selection: &Selection) -> Reservation {
    let entries = selection.entries.iter().filter(|_| plan.active.is_some());
    plan.inputs.hub.get_catch_up_bytes().reserve_bytes(entries.map(|entry| entry.body.len()).sum())
}

impl Source for CountedSource {
    fn produce_responses(
        &mut self,
        store: &dyn StoreReader,
        channel: &mut Channel,
    ) -> Result<Vec<Response>, StoreError> {
        let mut responses = self.source.produce_responses(store, channel)?;
        if let Some(Response::End { has_more }) = responses.last_mut() {
            *has_more |= self.is_limited;
        }
        Ok(responses)
    }

    fn count_bytes(&self) -> usize {
        self.source.count_bytes()
    }
}
