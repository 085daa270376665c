//! The largest cut that a device covers, from its log and the cuts that it knows.

use super::State;
use super::visibility::MAX_BOARD_HEAD_COUNT;
use crate::causality::close_cut;
use crate::store::{StoreError, StoreReader};
use crate::{BoardSet, Cut, DotRange, DotSet};

impl State {
    /// Every cut that this device knows, roughly ascending.
    pub fn list_cuts(&self) -> impl DoubleEndedIterator<Item = &Cut> {
        let retention_checkpoints = self.retention.checkpoints().iter().map(|(_, cut)| cut);
        retention_checkpoints.chain(self.remote.cuts().iter().map(|known| &known.cut)).chain([self.visible()])
    }

    /// The dots for which the log holds every slice on `boards`.
    pub fn find_covered(&self, boards: &BoardSet) -> DotSet {
        if boards.is_empty() {
            return self.list_cuts().fold(self.whole().clone(), |covered, cut| covered.union(cut));
        }
        self.log.coverage().find_covered(boards, self.whole())
    }

    /// A cut can be joined with the cut `from` if it is within these dots: each added one must be `covered`,
    /// and, for custody, archived or held whole.
    pub fn find_joinable_dots(&self, from: &DotSet, covered: &DotSet) -> DotSet {
        from.union(&covered.intersection(&self.archived().union(self.whole())))
    }

    /// `from` joined with each known cut that it can be joined with.
    pub fn join_known_cuts(&self, from: &Cut, covered: &DotSet) -> Cut {
        let joinable = self.find_joinable_dots(from, covered);
        let cuts = self.list_cuts().rev().filter(|cut| cut.is_subset(&joinable));
        cuts.fold(from.clone(), |joined, cut| joined.join(cut))
    }

    /// The visible cut with the complete steps that have not been applied yet. Their entries lack no causal past.
    pub fn join_complete_steps(&self) -> Cut {
        self.join_known_cuts(self.visible(), &self.find_covered(self.active()))
    }

    /// The archived cut at the start of the latest run of known cuts that is within `covered` or `known`, and adds to
    /// `known`.
    pub fn find_cut_after_gap(&self, covered: &DotSet, known: &DotSet) -> Option<Cut> {
        let later = self.list_cuts().filter(|cut| !cut.is_subset(self.retention.relay_floor()));
        let cuts: Vec<&Cut> = std::iter::once(self.retention.relay_floor()).chain(later).collect();
        let missing = self.archived().difference(known).difference(self.retention.relay_floor());
        let runs =
            cuts.windows(2).rev().map(|pair| (pair[0], missing.intersection(pair[1]).difference(pair[0])));
        let (start, _) = runs
            .skip_while(|(_, added)| added.is_empty() || !added.is_subset(covered))
            .take_while(|(_, added)| added.is_subset(covered))
            .last()?;
        Some(start.join(self.retention.relay_floor()).meet(self.archived()))
    }

    /// The cut between `from` and `reachable` that has every archived entry, and of the unarchived ones
    /// only the causal past of `required`. The rest stays relay data.
    pub fn select_needed_cut(
        &self,
        store: &dyn StoreReader,
        from: &Cut,
        reachable: &Cut,
        required: &DotSet,
    ) -> Result<Cut, StoreError> {
        let seeds = required.intersection(reachable);
        let prefixes = seeds.ranges().map(|range| DotRange { first: 1, ..range });
        close_cut(store, &from.join(&reachable.meet(self.archived())), &prefixes.collect())
    }

    /// The vector `heads` without the dots that this device's dependencies follow, if it is long enough to repay reading
    /// their entries. A requester that never commits keeps the heads of each snapshot, and no recent entry names those.
    pub fn remove_shown_heads(&self, heads: &DotSet, store: &dyn StoreReader) -> Result<DotSet, StoreError> {
        if heads.count_ranges() <= MAX_BOARD_HEAD_COUNT {
            return Ok(heads.clone());
        }
        let mut shown = Vec::new();
        store.scan_dots(
            &DotSet::from_iter(heads.last_dots()).intersection(self.visible()),
            &mut |entry| {
                shown.extend(self.replica_set.active_filter().is_touched_by(entry).then_some(entry.dot));
            },
        )?;
        Ok(heads.difference(&DotSet::from_prefixes(shown)))
    }
}
