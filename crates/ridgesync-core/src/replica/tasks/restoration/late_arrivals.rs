//! Searches the log for the translations that follow a write-off, and issues the notices that make them equal on all devices.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::{MAX_SCANNED_COUNT, is_log_complete};
use crate::causality::{Ancestry, Walker};
use crate::duplicates::Redirection;
use crate::items::{Birth, SharedIdSearch, Verdicts, find_reattributions, parse_slice};
use crate::replica::staging::Staging;
use crate::store::{Store, StoreError};
use crate::{BoardId, Cut, Dot, DotSet, Notice};

/// What this run has examined under the current write-offs.
#[derive(Debug, Default)]
pub struct LateArrivalSearch {
    /// The dots that their reissues have or would have. It is `None` before the first step.
    reissues: Option<DotSet>,
    visible_reissues: DotSet,
    /// The visible entries that have been searched for reissues and shared ids.
    checked: DotSet,
    shared_ids: SharedIdSearch,
    /// How many notices there were when their verdicts were last read.
    notice_count: usize,
    /// For each id that is shared, has a verdict or arrives in a visible reissue, what `scanned` has of it.
    ids: BTreeMap<Vec<u8>, IdProgress>,
    scanned: DotSet,
    /// Visible entries that follow no write-off. Every device has translated them from the same causal past.
    unaffected: Cut,
}

#[derive(Debug, Default)]
struct IdProgress {
    /// The entries with an operation on the id.
    dots: Vec<Dot>,
    /// The births from which operations have been redirected.
    redirected_births: BTreeSet<Birth>,
    /// The birth and the board of each create and each arrival.
    arrivals: BTreeSet<(Birth, BoardId)>,
    verdicts: Verdicts,
    /// Whether a verdict or an entry that may need a notice is new.
    is_due: bool,
}

impl LateArrivalSearch {
    /// Reads further entries. Once it has them all, returns the notices for the ids that have new ones.
    pub fn find_notices(&mut self, staging: &Staging<impl Store>) -> Result<BTreeSet<Notice>, StoreError> {
        let (state, mut notices) = (&staging.state, BTreeSet::new());
        if state.notices().applied_write_offs().is_empty()
            // Only the writers of releases before 0.4 have no ordinal.
            || state.visible().ranges().all(|range| range.writer.has_ordinal())
            || state.has_provisional_boards()
            || !is_log_complete(state)
        {
            return Ok(notices);
        }
        if !self.collect_ids(staging)?
            || self.ids.is_empty()
            || !self.scan_log(staging)?
            || !self.ids.values().any(|progress| progress.is_due)
            || !self.extend_unaffected(staging)?
        {
            return Ok(notices);
        }
        let reissued_dots = LazyCell::new(|| state.notices().compute_reissued_dots());
        let get_reissue = |dot| reissued_dots.get_dot(dot);
        let mut ancestry = Ancestry::new(&staging.store, &get_reissue);
        for (id, progress) in self.ids.iter_mut().filter(|(_, progress)| progress.is_due) {
            progress.is_due = false;
            if progress.dots.iter().all(|dot| self.unaffected.contains(*dot)) {
                continue;
            }
            let (dots, mut entries) = (DotSet::from_iter(progress.dots.iter().copied()), Vec::new());
            staging.store.scan_dots(&dots, &mut |entry| entries.push(entry.to_entry()))?;
            entries.sort_by_key(|entry| (entry.stamp, entry.dot));
            let dot_sets = (&self.visible_reissues, &*self.unaffected);
            for found in find_reattributions(id, &entries, dot_sets, &progress.verdicts, &mut ancestry)? {
                let source = found.operations[0].1.birth;
                progress.redirected_births.extend(Some(source).filter(|_| source != found.verdict.birth));
                notices.insert(Notice::Redirection(Arc::new(Redirection::from_reattribution(&found))));
            }
        }
        Ok(notices)
    }

    /// Adds the ids of further visible entries, and those of new verdicts. Returns whether it has read all entries.
    fn collect_ids(&mut self, staging: &Staging<impl Store>) -> Result<bool, StoreError> {
        let (notices, id_count) = (staging.state.notices(), self.ids.len());
        let possible = self.reissues.get_or_insert_with(|| {
            let write_offs = notices.applied_write_offs();
            notices.compute_reissued_dots().map_dots(write_offs).difference(write_offs)
        });
        let unchecked = staging.state.visible().difference(&self.checked);
        let ranges = unchecked.split_ranges(Dot::default(), MAX_SCANNED_COUNT).next().unwrap_or_default();
        let mut reissues = Vec::new();
        staging.store.scan_entries(&ranges, &mut |entry| {
            self.shared_ids.record_entry(entry);
            if possible.contains(entry.dot) {
                reissues.push(entry.dot);
                let operations = entry.slices().flat_map(|(_, slice)| parse_slice(slice));
                for operation in operations.filter(|operation| operation.is_released_arrival()) {
                    self.ids.entry(operation.item.to_vec()).or_default().is_due = true;
                }
            }
        })?;
        self.visible_reissues.insert_all(&reissues.into_iter().collect());
        self.checked.insert_all(&ranges.into_iter().collect());
        let is_complete = unchecked.is_subset(&self.checked);
        if is_complete {
            self.shared_ids.take_shared_ids().for_each(|id| _ = self.ids.entry(id).or_default());
        }
        if std::mem::replace(&mut self.notice_count, notices.all().len()) != self.notice_count {
            notices.all().keys().for_each(|notice| self.record_verdict(notice));
        }
        if self.ids.len() > id_count {
            self.scanned = DotSet::new();
            self.ids.values_mut().for_each(|progress| progress.dots.clear());
        }
        Ok(is_complete)
    }

    fn record_verdict(&mut self, notice: &Notice) {
        if let Notice::Redirection(redirection) = notice
            && let Some((id, subject, verdict)) = redirection.get_verdict()
        {
            let progress = self.ids.entry(id.to_vec()).or_default();
            if progress.verdicts.get(&subject) < Some(&verdict) {
                progress.verdicts.insert(subject, verdict);
                progress.is_due = true;
            }
        }
    }

    /// Adds further entries to `unaffected`. Returns whether it has them all.
    fn extend_unaffected(&mut self, staging: &Staging<impl Store>) -> Result<bool, StoreError> {
        let (state, limit) = (&staging.state, u64::from(MAX_SCANNED_COUNT));
        let surviving =
            state.visible().difference(&state.notices().applied_write_offs().union(&self.visible_reissues));
        let previous_count = self.unaffected.count_dots();
        self.unaffected = Walker::default().walk(&staging.store, &self.unaffected, &surviving, limit)?;
        Ok(self.unaffected.count_dots() - previous_count < limit)
    }

    /// Reads further visible entries. Returns whether the search has them all.
    fn scan_log(&mut self, staging: &Staging<impl Store>) -> Result<bool, StoreError> {
        let unscanned = staging.state.visible().difference(&self.scanned);
        let ranges = unscanned.split_ranges(Dot::default(), MAX_SCANNED_COUNT).next().unwrap_or_default();
        staging.store.scan_entries(&ranges, &mut |entry| {
            for (board, slice) in entry.slices() {
                for operation in parse_slice(slice) {
                    let Some(progress) = self.ids.get_mut(operation.item) else { continue };
                    progress.dots.push(entry.dot);
                    if operation.is_arrival() {
                        progress.arrivals.insert((operation.birth, board));
                    }
                    let lacks_arrival = operation.birth.is_translated()
                        && !progress.arrivals.contains(&(operation.birth, board));
                    progress.is_due |= operation.may_be_misattributed()
                        || lacks_arrival
                        || progress.redirected_births.contains(&operation.birth);
                }
            }
        })?;
        self.scanned.insert_all(&ranges.into_iter().collect());
        Ok(unscanned.is_subset(&self.scanned))
    }
}
