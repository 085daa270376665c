//! Chooses the heads of a response, on which the requester's next commit depends.

use foldhash::HashMap;

use super::plan::{Plan, Selection};
use crate::causality::reduce_by_barrier;
use crate::{Dot, DotSet, Stamp, WriterId};

impl Plan<'_> {
    /// Heads of `cut` that follow the entries of `selection` and the requester's dependencies, with at least their
    /// latest stamp.
    pub fn find_heads(&self, selection: &Selection, cut: &DotSet) -> (DotSet, Stamp) {
        let (state, tuning) = (self.inputs.state, self.inputs.get_tuning());
        // This set is mostly empty, so a search in it is faster than one in `cut`.
        let excluded = self.target.difference(cut);
        let headers = || selection.headers.iter().filter(|header| !excluded.contains(header.dot));
        let relayed: DotSet = selection.relayed_dots.iter().copied().collect();
        // An archive shows every board, so these entries have no slices.
        let barriers = if state.role().is_archive() { relayed.clone() } else { DotSet::new() };
        let delivered =
            collect_prefixes(headers().map(|header| header.dot).filter(|dot| !barriers.contains(*dot)));
        let is_needless =
            headers().next().is_none() && self.dependencies.count_ranges() <= tuning.max_dependency_count;
        let candidates = if is_needless { delivered } else { delivered.union(&self.dependencies) };
        let (heads, stamp) = state.remote().summarize_heads(candidates, cut);
        let mut heads = selection.history.reduce_heads(&heads);
        let mut stamp = headers().fold(stamp, |latest, header| latest.max(header.get_stamp()));
        let max_count =
            if state.role().is_archive() { tuning.max_dependency_count } else { tuning.max_exact_head_count };
        if state.role().is_archive() && heads.count_ranges() > max_count {
            // Each entry of an archive follows all that it had then, so a repair serves as a barrier too.
            let own_dots = Vec::from_iter(state.select_own_dots(cut).difference(&self.base).iter());
            let reduce = |heads: &DotSet| selection.history.reduce_heads(heads);
            if let Some(reduced) = reduce_by_barrier(&heads, &own_dots, max_count, reduce) {
                (heads, stamp) = (reduced, stamp.max(state.counters().latest_stamp()));
            }
        }
        if heads.count_ranges() <= max_count || !self.scope.is_subset(state.active()) {
            return (heads, stamp);
        }
        // Trimmed entries have no dependencies to reduce by, but this device's own follow all that it shows.
        // After a failed read the requester keeps its heads, which costs only bytes.
        let unshown = state.remove_shown_heads(&self.dependencies, self.inputs.store);
        let own_heads =
            state.visibility().dependencies().union(unshown.as_ref().unwrap_or(&self.dependencies));
        // An entry can be visible without being shown: as the head of an open join, or on a former gateway.
        let own_heads = own_heads.union(&collect_prefixes(relayed.difference(&excluded).last_dots()));
        // They also follow this device's other boards, so the requester's next commit would wait for those.
        if heads.count_ranges() > own_heads.count_ranges()
            && state.has_exact_boards(state.active())
            && own_heads.is_subset(cut)
            && cut.is_subset(&state.visible().union(&self.base))
        {
            return (own_heads, stamp.max(state.counters().latest_stamp()));
        }
        (heads, stamp)
    }
}

/// The smallest vector that has `dots`, which are many more than their writers.
fn collect_prefixes(dots: impl Iterator<Item = Dot>) -> DotSet {
    let mut lengths = HashMap::<WriterId, u32>::default();
    for dot in dots {
        let length = lengths.entry(dot.writer).or_default();
        *length = dot.sequence.max(*length);
    }
    DotSet::from_prefixes(lengths.into_iter().map(|(writer, length)| Dot::new(writer, length)))
}
