//! Bounds the archived entries that are held back. An archive has them, so dropping one loses nothing.
//!
//! Requests for relay data state how many more the device takes. Entries that were unarchived when they arrived, and
//! those on a board that became active later, can still exceed the bound.

use super::Replica;
use crate::delivery::Download;
use crate::store::{Store, StoreError};
use crate::{DotSet, Entry, Time};

impl<S: Store> Replica<S> {
    /// Adds those of the newly stored `entries` that wait on an active board.
    pub(super) fn extend_backlog(&mut self, entries: &[Entry]) {
        let state = &mut self.state;
        if let Some(backlog) = state.volatile.backlog.as_ref().filter(|_| !state.is_archive) {
            let filter = &state.volatile.active_filter;
            let added: DotSet = entries
                .iter()
                .filter(|entry| filter.is_touched_by(entry.as_ref()))
                .map(|entry| entry.dot)
                .collect();
            state.volatile.backlog = Some(backlog.union(&added).difference(&state.visible));
        }
    }

    /// Drops the archived entries that are held back, if they are too many and no response is about to release them.
    pub(super) fn limit_backlog(&mut self, now: Time) -> Result<(), StoreError> {
        let state = &mut self.state;
        if state.is_archive || state.is_gateway() || self.downloads.is_open(Download::Other, now) {
            return Ok(());
        }
        if state.volatile.backlog.is_none() {
            let (stored, mut dots) = (state.whole.union(&state.coverage.collect_dots()), Vec::new());
            self.store.scan_dots(&stored.difference(&state.visible), &mut |entry| {
                if state.volatile.active_filter.is_touched_by(entry) {
                    dots.push(entry.dot);
                }
            })?;
            state.volatile.backlog = Some(dots.into_iter().collect());
        }
        let max_count = u64::from(state.volatile.tuning.max_backlog_count) * 3 / 2;
        let archived = state.collect_archived_backlog().difference(&state.collect_rebase_dots());
        let archived = state.select_foreign_dots(&archived);
        if archived.count_dots() <= max_count {
            return Ok(());
        }
        // The entries of an interrupted step are not held back, and let it resume.
        let held_back =
            archived.intersection(&state.list_cuts().fold(state.whole.clone(), |all, cut| all.union(cut)));
        if held_back.count_dots() > max_count { self.forget_entries(&held_back) } else { Ok(()) }
    }
}
