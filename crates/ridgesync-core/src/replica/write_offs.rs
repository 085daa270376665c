//! What a write-off does to the log. `state::write_offs` explains the rule.

use std::cell::LazyCell;

use super::{Frontier, Replica};
use crate::state::{MAX_REISSUE_HEAD_COUNT, create_placeholder};
use crate::store::{Store, StoreError};
use crate::{DotRange, DotSet, Entry};

impl<S: Store> Replica<S> {
    /// Acts on the write-offs that have not been applied, which includes those of an archive of release 0.3.
    /// Returns whether anything changed.
    pub(super) fn apply_write_offs(&mut self) -> Result<bool, StoreError> {
        let state = &self.state;
        let mut dots = state.collect_write_offs().difference(&state.applied_write_offs);
        if dots.is_empty() {
            return self.complete_write_offs();
        }
        let reissued_dots = state.compute_reissued_dots();
        let (mut entries, mut reissued, mut empty) = (Vec::new(), Vec::new(), Vec::new());
        self.store.scan_dots(&dots.intersection(&state.whole), &mut |entry| match reissued_dots
            .reissue_entry(entry)
        {
            Some(reissue) => {
                entries.push(reissue);
                reissued.push(entry.dot);
            }
            None => empty.push(entry.dot),
        })?;
        let reissued = DotSet::from_iter(reissued);
        if state.is_archive {
            // An archive has applied exactly its log, whereas a tablet can have had the content from a snapshot.
            let empty = DotSet::from_iter(empty);
            dots = dots.difference(&empty);
            self.state.applied_write_offs = state.applied_write_offs.union(&empty);
        }
        let state = &mut self.state;
        let known = state.whole.union(&state.archived);
        let own = state.select_own_dots(&reissued_dots.map_dots(&reissued)).difference(&known);
        state.unforwarded.splice(..0, own.iter().map(DotRange::from));
        state.pinned_dots =
            state.pinned_dots.union(&reissued_dots.map_dots(&reissued.intersection(&state.pinned_dots)));
        entries.extend(dots.iter().map(create_placeholder));
        self.remove_entries(&dots)?;
        self.store_entries(entries)?;
        let reissues = self.state.apply_write_offs(&dots, &reissued);
        if reissues.count_ranges() > MAX_REISSUE_HEAD_COUNT
            && self.writes_repairs()
            && !self.state.active.is_empty()
        {
            let stamp = self.state.counters.clock.issue_successor();
            let head = DotSet::from_prefixes([self.append_entry(stamp, None, &[])?]);
            self.state.update_board_heads(|_| head.clone());
        } else if !reissues.is_empty() {
            self.state.update_board_heads(|heads| heads.union(&reissues));
        }
        self.finish_removal().map(|()| true)
    }

    /// Reacts to reissues of unverified write-offs, and stores evicted placeholders again.
    fn complete_write_offs(&mut self) -> Result<bool, StoreError> {
        let state = &self.state;
        let evicted = state.applied_write_offs.difference(&state.whole);
        let reissued = state.find_reissued_unverified();
        if !reissued.is_empty() {
            self.state.unverified_write_offs = state.unverified_write_offs.difference(&reissued);
            self.state.mark_written_off(&reissued);
            self.frontier = Frontier::default();
            self.write_save_point()?;
        } else if !evicted.is_empty() {
            self.store_entries(evicted.iter().map(create_placeholder).collect())?;
        } else {
            return Ok(false);
        }
        Ok(true)
    }

    /// Replaces each of `entries` that is written off by its placeholder, and adds its reissue.
    pub(super) fn replace_written_off(&self, entries: &mut Vec<Entry>) {
        let write_offs = &self.state.applied_write_offs;
        let reissued_dots = LazyCell::new(|| self.state.compute_reissued_dots());
        let mut index = 0;
        // A reissue can be written off in turn.
        while let Some(entry) = entries.get_mut(index).filter(|_| !write_offs.is_empty()) {
            if write_offs.contains(entry.dot) {
                let original = std::mem::replace(entry, create_placeholder(entry.dot));
                entries.extend(reissued_dots.reissue_entry(original.as_ref()));
            }
            index += 1;
        }
    }
}
