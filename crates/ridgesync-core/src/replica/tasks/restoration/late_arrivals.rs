//! Searches the log for the translations that a reissue has outdated, and issues the notices that redirect them.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::{MAX_SCANNED_COUNT, is_log_complete};
use crate::causality::Ancestry;
use crate::duplicates::Redirection;
use crate::items::{Birth, find_reattributions, parse_slice};
use crate::replica::staging::Staging;
use crate::store::{Store, StoreError};
use crate::{Dot, DotSet, Notice};

/// What this run has examined under the current write-offs.
#[derive(Debug, Default)]
pub struct LateArrivalSearch {
    /// The dots that their reissues have or would have. It is `None` before the first step.
    reissues: Option<DotSet>,
    visible_reissues: DotSet,
    /// The visible cut that has been searched for reissues.
    checked: DotSet,
    /// For each id that a visible reissue creates or moves, what `scanned` has of it.
    ids: BTreeMap<Vec<u8>, IdProgress>,
    scanned: DotSet,
}

#[derive(Debug, Default)]
struct IdProgress {
    /// The entries with an operation on the id.
    dots: Vec<Dot>,
    /// The births from which operations have been redirected.
    redirected_births: BTreeSet<Birth>,
    /// Whether an entry that may need a notice is new.
    is_due: bool,
}

impl LateArrivalSearch {
    /// Reads further entries. Once it has them all, returns the notices for the ids that have new ones.
    pub fn find_notices(&mut self, staging: &Staging<impl Store>) -> Result<BTreeSet<Notice>, StoreError> {
        let (state, mut notices) = (&staging.state, BTreeSet::new());
        if state.notices().applied_write_offs().is_empty()
            || state.has_provisional_boards()
            || !is_log_complete(state)
        {
            return Ok(notices);
        }
        self.read_reissues(staging)?;
        if self.ids.is_empty() || !self.scan_log(staging)? {
            return Ok(notices);
        }
        let reissued_dots = LazyCell::new(|| state.notices().compute_reissued_dots());
        let get_reissue = |dot| reissued_dots.get_dot(dot);
        let mut ancestry = Ancestry::new(&staging.store, &get_reissue);
        for (id, progress) in self.ids.iter_mut().filter(|(_, progress)| progress.is_due) {
            let (dots, mut entries) = (DotSet::from_iter(progress.dots.iter().copied()), Vec::new());
            staging.store.scan_dots(&dots, &mut |entry| entries.push(entry.to_entry()))?;
            entries.sort_by_key(|entry| (entry.stamp, entry.dot));
            for found in find_reattributions(id, &entries, &self.visible_reissues, &mut ancestry)? {
                progress.redirected_births.insert(found.operations[0].1.birth);
                notices.insert(Notice::Redirection(Arc::new(Redirection::from_reattribution(&found))));
            }
            progress.is_due = false;
        }
        Ok(notices)
    }

    /// Adds the ids of the reissues that have become visible.
    fn read_reissues(&mut self, staging: &Staging<impl Store>) -> Result<(), StoreError> {
        let (notices, visible) = (staging.state.notices(), staging.state.visible());
        let possible = self.reissues.get_or_insert_with(|| {
            let write_offs = notices.applied_write_offs();
            notices.compute_reissued_dots().map_dots(write_offs).difference(write_offs)
        });
        let added = visible.difference(&self.checked);
        let reissues: DotSet =
            added.ranges().map(|range| range.first_dot()).filter(|dot| possible.contains(*dot)).collect();
        let (ids, mut has_new_id) = (&mut self.ids, false);
        staging.store.scan_dots(&reissues, &mut |entry| {
            let operations = entry.slices().flat_map(|(_, slice)| parse_slice(slice));
            for operation in operations.filter(|operation| operation.is_released_arrival()) {
                has_new_id |= !ids.contains_key(operation.item);
                ids.entry(operation.item.to_vec()).or_default().is_due = true;
            }
        })?;
        if has_new_id {
            self.scanned = DotSet::new();
            self.ids.values_mut().for_each(|progress| progress.dots.clear());
        }
        self.visible_reissues.insert_all(&reissues);
        self.checked.insert_all(&added);
        Ok(())
    }

    /// Reads further visible entries. Returns whether the search has them all.
    fn scan_log(&mut self, staging: &Staging<impl Store>) -> Result<bool, StoreError> {
        let unscanned = staging.state.visible().difference(&self.scanned);
        let ranges = unscanned.split_ranges(Dot::default(), MAX_SCANNED_COUNT).next().unwrap_or_default();
        staging.store.scan_entries(&ranges, &mut |entry| {
            for operation in entry.slices().flat_map(|(_, slice)| parse_slice(slice)) {
                if let Some(progress) = self.ids.get_mut(operation.item) {
                    progress.dots.push(entry.dot);
                    progress.is_due |= operation.may_be_misattributed()
                        || progress.redirected_births.contains(&operation.birth);
                }
            }
        })?;
        self.scanned.insert_all(&ranges.into_iter().collect());
        Ok(unscanned.is_subset(&self.scanned))
    }
}
