//! What a host needs of a view to rebuild a damaged store.

use super::View;
use crate::store::{StoreError, StoreReader};
use crate::{BoardSet, DotSet, EntryRef, RecoveryRecord, RecoveryState, RequiredPast};

impl View {
    /// Whether the log lacks the whole `entry`, and this device may have its last copy or must never evict it.
    pub fn needs_salvaged_entry(&self, entry: EntryRef<'_>) -> bool {
        let (state, dot) = (&self.0, entry.dot);
        // The log and the archives have only its placeholder. Its content is in its reissue.
        if state.notices().applied_write_offs().contains(dot) {
            let reissue = state.notices().compute_reissued_dots().reissue_entry(entry);
            return reissue.is_some_and(|reissue| self.needs_salvaged_entry(reissue.as_ref()));
        }
        entry.is_whole()
            && !state.whole().contains(dot)
            && (!state.archived().contains(dot)
                || dot.writer.device() == state.device()
                || state.custody().pinned_dots().contains(dot))
    }

    /// Whether this view, which a recovery has produced, lacks an entry or a board of its replica set that `shown` had.
    pub fn is_behind(&self, shown: &View) -> bool {
        let (state, shown) = (&self.0, &shown.0);
        let added_commits = shown.visibility().detached_dots().difference(state.visibility().detached_dots());
        !shown.visible().union(&added_commits).is_subset(state.visible())
            || !shown.active().intersection(state.joining()).is_empty()
    }

    /// The own entries in the log that a tablet's mirror must have, if its board mirror has the visible cut `mirrored_cut`.
    pub fn find_own_dots_to_mirror(&self, mirrored_cut: &DotSet) -> DotSet {
        let state = &self.0;
        state.select_own_dots(state.whole()).difference(&state.archived().intersection(mirrored_cut))
    }

    /// Those of `boards` whose name this view lacks.
    pub fn select_unnamed_boards(&self, boards: &BoardSet) -> BoardSet {
        boards.difference(self.0.directory().boards())
    }

    /// The records that bring `copy` to the state of this view.
    pub fn list_recovery_records(&self, copy: &RecoveryState) -> Vec<RecoveryRecord> {
        self.0.list_recovery_records(copy)
    }

    /// A [`RequiredPast`] with the entries of `store` that are neither visible nor archived.
    pub fn read_required_past(&self, store: &dyn StoreReader) -> Result<RequiredPast<'_>, StoreError> {
        self.0.read_required_past(store)
    }
}
