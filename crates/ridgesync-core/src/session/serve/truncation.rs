//! Omits the oldest history from a response on a tablet's neighborhood, if its relay budget would evict that at once.

use super::plan::{Plan, Selection};
use crate::entry::ENTRY_OVERHEAD_BYTES;
use crate::session::channel::Peer;
use crate::session::history::EntryHeader;
use crate::session::wire::Purpose;
use crate::store::StoreError;
use crate::types::board_set::BoardFilter;
use crate::{Dot, DotSet};

/// The lowest cut above which `selection` is within the request's `byte_limit`, unless all of it is.
pub fn find_truncated_cut(
    plan: &Plan<'_>,
    selection: &Selection,
    peer: &Peer,
) -> Result<Option<DotSet>, StoreError> {
    let Purpose::Neighborhood { byte_limit, .. } = plan.request.purpose else { return Ok(None) };
    let count_bytes = |header: &EntryHeader| header.get_length() as u64 + ENTRY_OVERHEAD_BYTES;
    if selection.headers.iter().map(count_bytes).sum::<u64>() <= byte_limit {
        return Ok(None);
    }
    let (state, added) = (plan.inputs.state, plan.target.difference(&plan.base));
    let active_headers = selection.history.list_headers(&added, &BoardFilter::new(&peer.active));
    let active_dots: DotSet = active_headers.iter().map(|header| header.dot).collect();
    let mut byte_count = 0;
    let Some(last_index) = selection.headers.iter().rposition(|header| {
        byte_count += if active_dots.contains(header.dot) { 0 } else { count_bytes(header) };
        byte_count > byte_limit
    }) else {
        return Ok(None);
    };
    if added.is_subset(state.whole()) {
        // Dependencies have lower stamps, so the entries below any stamp are closed under them.
        let last = &selection.headers[last_index];
        let limit = (last.get_stamp(), Dot { sequence: last.dot.sequence + 1, ..last.dot });
        let history = plan.read_history(&added, &BoardFilter::new(&plan.scope))?;
        return Ok(Some(plan.base.union(&history.find_vector_before(&added, limit))));
    }
    let omitted: DotSet = selection.headers[..=last_index].iter().map(|header| header.dot).collect();
    let cuts =
        state.list_cuts().filter(|cut| omitted.is_subset(cut)).map(|cut| cut.intersection(&plan.target));
    Ok(Some(plan.base.union(&cuts.min_by_key(DotSet::count_dots).unwrap_or_else(|| plan.target.clone()))))
}
