//! What a write-off does to the log. `state::notices::write_offs` explains the rule.

use std::cell::LazyCell;

use super::{Frontier, Replica};
use crate::state::{CustodyEvent, MAX_REISSUE_HEAD_COUNT, NoticeEvent, VisibilityEvent, create_placeholder};
use crate::store::{Store, StoreError};
use crate::{DotSet, Entry};

impl<S: Store> Replica<S> {
    /// Acts on the write-offs that have not been applied, which includes those of an archive of release 0.3.
    /// Returns whether anything changed.
    pub(super) fn apply_write_offs(&mut self) -> Result<bool, StoreError> {
        let state = &self.state;
        let mut dots = state.notices().collect_write_offs().difference(state.notices().applied_write_offs());
        if dots.is_empty() {
            return self.complete_write_offs();
        }
        let reissued_dots = state.notices().compute_reissued_dots();
        let (mut entries, mut reissued, mut empty) = (Vec::new(), Vec::new(), Vec::new());
        self.store.scan_dots(&dots.intersection(state.whole()), &mut |entry| match reissued_dots
            .reissue_entry(entry)
        {
            Some(reissue) => {
                entries.push(reissue);
                reissued.push(entry.dot);
            }
            None => empty.push(entry.dot),
        })?;
        let reissued = DotSet::from_iter(reissued);
        if state.role().is_archive() {
            // An archive has applied exactly its log, whereas a tablet can have had the content from a snapshot.
            let empty = DotSet::from_iter(empty);
            dots = dots.difference(&empty);
            self.record(NoticeEvent::EmptyEntriesWrittenOff(empty))?;
        }
        let state = &self.state;
        let known = state.whole().union(state.archived());
        let own = state.select_own_dots(&reissued_dots.map_dots(&reissued)).difference(&known);
        let pinned = reissued_dots.map_dots(&reissued.intersection(state.custody().pinned_dots()));
        self.record(CustodyEvent::Reissued(own))?;
        self.record(CustodyEvent::Pinned(pinned))?;
        entries.extend(dots.iter().map(create_placeholder));
        self.remove_entries(&dots)?;
        self.store_entries(entries)?;
        let previous = self.state.visible().clone();
        self.record(NoticeEvent::WriteOffsApplied { dots, reissued })?;
        let reissues = self.state.visible().difference(&previous);
        if reissues.count_ranges() > MAX_REISSUE_HEAD_COUNT
            && self.writes_repairs()
            && !self.state.active().is_empty()
        {
            let stamp = self.state.issue_successor();
            let head = self.append_entry(stamp, None, &[])?;
            self.record(VisibilityEvent::HeadsReplaced(head))?;
        } else if !reissues.is_empty() {
            self.record(VisibilityEvent::HeadsAdded(reissues))?;
        }
        self.finish_removal().map(|()| true)
    }

    /// Reacts to reissues of unverified write-offs, and stores evicted placeholders again.
    fn complete_write_offs(&mut self) -> Result<bool, StoreError> {
        let state = &self.state;
        let evicted = state.notices().applied_write_offs().difference(state.whole());
        let reissued = state.find_reissued_unverified();
        if !reissued.is_empty() {
            self.record(NoticeEvent::UnverifiedReissued(reissued))?;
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
        let write_offs = self.state.notices().applied_write_offs();
        let reissued_dots = LazyCell::new(|| self.state.notices().compute_reissued_dots());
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
