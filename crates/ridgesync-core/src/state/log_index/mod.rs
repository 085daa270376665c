//! What the log holds.

mod coverage;

use serde::{Deserialize, Serialize};

pub(crate) use self::coverage::{Coverage, insert_class};
use super::{State, StateImage};
use crate::store::{StoreError, StoreReader};
use crate::{BoardSet, Cut, DotSet, Entry, Scope};

/// Invariant: the log has every entry of `whole`, and every slice that `coverage` names. Removing an entry removes its coverage.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LogIndex {
    whole: DotSet,
    coverage: Coverage,
    /// The entries that an earlier release has stored, until [`Table::RequestEntries`](crate::store::Table) has their requests.
    unindexed_requests: DotSet,
    /// Every dot that this run has removed from the log.
    #[serde(skip)]
    removed: DotSet,
    /// The store's removal count when this state was flushed.
    #[serde(skip)]
    removal_count: u64,
    /// The stored entries on the active boards that were not visible when they arrived.
    #[serde(skip)]
    backlog: DotSet,
    /// Whether `backlog` has been counted since the start and since the last change of the active boards.
    #[serde(skip)]
    is_backlog_exact: bool,
    /// The largest cut that a walk of the log has reached. Its entries outside the visible cut are relay data.
    #[serde(skip)]
    walked_cut: Cut,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum LogEvent {
    /// The log holds these entries whole.
    Stored(DotSet),
    Covered(Scope, DotSet),
    /// The log no longer has these entries. The journal can refer to them, so this forces a save point.
    Removed(DotSet),
    /// A full disk has removed these relay entries, which no replay of the journal needs.
    Dropped(DotSet),
    /// The requests of these entries of an earlier release have been indexed.
    RequestsIndexed(DotSet),
}

impl LogEvent {
    pub(super) fn apply(self, state: &mut State) {
        let log = &mut state.log;
        match self {
            Self::Stored(dots) => log.insert_whole(&dots),
            Self::Covered(scope, dots) => log.insert_coverage(scope, &dots),
            Self::Removed(dots) => {
                log.remove_dots(&dots);
                state.persistence.invalidate_journal();
            }
            Self::Dropped(dots) => {
                log.remove_dots(&dots);
                let evictable = state.find_evictable();
                state.retention.raise_floor(&evictable);
            }
            Self::RequestsIndexed(dots) => log.unindexed_requests = log.unindexed_requests.difference(&dots),
        }
    }
}

impl LogIndex {
    getters! {
        whole: &DotSet,
        coverage: &Coverage,
        unindexed_requests: &DotSet,
        removed: &DotSet,
        removal_count: u64,
        walked_cut: &Cut,
    }

    /// The dots of which the log may hold an entry, whole or trimmed.
    pub fn collect_stored_dots(&self) -> DotSet {
        self.whole.union(&self.coverage.collect_dots())
    }

    /// Splits `boards` into classes of equal coverage, each with its covered dots.
    pub fn partition(&self, boards: &BoardSet) -> Vec<(BoardSet, DotSet)> {
        self.coverage.partition(boards, &self.whole)
    }

    pub(super) fn from_image(image: &StateImage) -> Self {
        Self {
            whole: image.whole.clone(),
            coverage: image.coverage.clone(),
            unindexed_requests: image.unindexed_requests.clone(),
            ..Self::default()
        }
    }

    pub(super) fn insert_whole(&mut self, dots: &DotSet) {
        self.whole = self.whole.union(dots);
    }

    pub(super) fn insert_coverage(&mut self, scope: Scope, dots: &DotSet) {
        self.coverage.insert(scope, dots, &self.whole);
    }

    /// Records that an earlier release has stored every entry, and so indexed no request.
    pub(super) fn mark_all_unindexed(&mut self) {
        self.unindexed_requests = self.whole.clone();
    }

    /// Notes that the active boards are now `active`. The former backlog is an estimate until the next count.
    pub(super) fn reset_backlog(&mut self, active: &BoardSet) {
        self.is_backlog_exact = active.is_empty();
        if active.is_empty() {
            self.backlog = DotSet::new();
        }
    }

    /// Forgets the removals of earlier runs, which a replay of the journal has repeated.
    pub(super) fn finish_replay(&mut self) {
        self.removed = DotSet::new();
    }

    pub(super) fn set_removal_count(&mut self, removal_count: u64) {
        self.removal_count = removal_count;
    }

    /// Starts again with an empty log.
    pub(super) fn clear(&mut self) {
        *self = Self { unindexed_requests: self.unindexed_requests.clone(), ..Self::default() };
    }

    pub(super) fn visit_sets(&mut self, visit: &mut impl FnMut(&mut DotSet)) {
        self.walked_cut.replace_by_equal(&mut *visit);
        [&mut self.whole, &mut self.removed].into_iter().chain(self.coverage.list_sets_mut()).for_each(visit);
    }

    fn remove_dots(&mut self, dots: &DotSet) {
        self.whole = self.whole.difference(dots);
        self.coverage.remove_dots(dots);
        self.backlog = self.backlog.difference(dots);
        self.removed = self.removed.union(dots);
    }
}

impl State {
    /// The archived entries on the active boards that are stored and not visible.
    pub fn collect_archived_backlog(&self) -> DotSet {
        self.log.backlog.difference(self.visible()).intersection(self.archived())
    }

    /// How many more archived entries this device would hold back.
    pub fn get_backlog_limit(&self) -> u32 {
        if self.role.is_gateway() {
            return u32::MAX;
        }
        u64::from(self.settings.tuning.max_backlog_count)
            .saturating_sub(self.collect_archived_backlog().count_dots()) as u32
    }

    /// Adds those of the newly stored `entries` that wait on an active board to the backlog.
    pub fn extend_backlog(&mut self, entries: &[Entry]) {
        if !self.role.is_archive() {
            let filter = self.replica_set.active_filter();
            let waiting = entries.iter().filter(|entry| filter.is_touched_by(entry.as_ref()));
            let added: DotSet = waiting.map(|entry| entry.dot).collect();
            self.log.backlog = self.log.backlog.union(&added).difference(self.visible());
        }
    }

    /// Finds the backlog in `store`, if the active boards have changed since it was counted.
    pub fn count_backlog(&mut self, store: &dyn StoreReader) -> Result<(), StoreError> {
        if !self.log.is_backlog_exact {
            let mut dots = Vec::new();
            store.scan_dots(&self.log.collect_stored_dots().difference(self.visible()), &mut |entry| {
                dots.extend(self.replica_set.active_filter().is_touched_by(entry).then_some(entry.dot));
            })?;
            (self.log.backlog, self.log.is_backlog_exact) = (dots.into_iter().collect(), true);
        }
        Ok(())
    }

    /// Notes that a walk of the log has reached `cut`.
    pub fn record_walk(&mut self, cut: Cut) {
        self.log.walked_cut = cut;
    }
}
