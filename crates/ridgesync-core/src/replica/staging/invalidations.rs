//! Tells tasks which of their results the staged mutations have outdated, so that a mutation need not know any task.

use crate::state::{BoardSource, State};
use crate::{BoardId, BoardSet, Change, Cut};

/// Any mutation can set a mark, and exactly one task takes it.
#[derive(Debug)]
pub struct Invalidations {
    /// Whether the active boards have been replaced or the log has lost entries.
    is_frontier_outdated: bool,
    /// Whether anything but a local transaction has changed the boards.
    may_have_inconsistencies: bool,
    /// The boards that may have slots that became due, or stopped being due.
    changed_boards: BoardSet,
    /// The boards that were installed have replayed no entry of this cut.
    replayed_cut: Option<Cut>,
    /// The relay's update count at which the cached boards and snapshots were last measured.
    measured_update_count: Option<u64>,
}

impl Invalidations {
    /// For tasks that have examined nothing of `state`.
    pub fn new(state: &State) -> Self {
        Self {
            is_frontier_outdated: false,
            may_have_inconsistencies: true,
            changed_boards: state.active().clone(),
            replayed_cut: None,
            measured_update_count: None,
        }
    }

    /// Notes the `change` of an event. `is_local` is set for a commit of this device.
    pub fn record_change(&mut self, change: &Change, is_local: bool) {
        self.may_have_inconsistencies |= !is_local;
        let boards = change.boards.iter().chain(&change.replaced_boards).chain(&change.removed_boards);
        self.changed_boards = self.changed_boards.union(&boards.copied().collect());
        self.is_frontier_outdated |= !change.replaced_boards.is_empty() || !change.removed_boards.is_empty();
    }

    /// Notes the entries that the installation of `sources` will replay on their snapshots.
    pub fn record_installation(&mut self, state: &State, sources: &[(BoardId, BoardSource)]) {
        let snapshots = state.snapshots();
        let select_boards = |kind| sources.iter().filter(move |(_, source)| *source == kind);
        let staged = select_boards(BoardSource::Staged).map(|(board, _)| *board).collect();
        let retained = select_boards(BoardSource::Retained)
            .map(|(board, _)| snapshots.get_cut(&snapshots.retained()[board]));
        let empty = select_boards(BoardSource::Log).next().map(|_| Cut::new());
        for cut in snapshots.list_staged_cuts(&staged).chain(retained).chain(&empty) {
            self.record_replay(cut);
        }
    }

    /// Notes that boards are about to replay the visible entries outside `cut`.
    pub fn record_replay(&mut self, cut: &Cut) {
        self.replayed_cut = Some(self.replayed_cut.as_ref().unwrap_or(cut).meet(cut));
    }

    /// Call it when the log loses or rewrites entries, or the visible cut is lowered.
    pub fn mark_frontier(&mut self) {
        self.is_frontier_outdated = true;
    }

    /// Has the next repair examine the local entries too.
    pub fn mark_inconsistencies(&mut self) {
        self.may_have_inconsistencies = true;
    }

    /// Has the cached boards and snapshots measured again.
    pub fn mark_cached_boards(&mut self) {
        self.measured_update_count = None;
    }

    pub fn may_have_inconsistencies(&self) -> bool {
        self.may_have_inconsistencies
    }

    pub fn take_frontier(&mut self) -> bool {
        std::mem::take(&mut self.is_frontier_outdated)
    }

    pub fn take_inconsistencies(&mut self) -> bool {
        std::mem::take(&mut self.may_have_inconsistencies)
    }

    pub fn take_changed_boards(&mut self) -> BoardSet {
        std::mem::take(&mut self.changed_boards)
    }

    pub fn take_replayed_cut(&mut self) -> Option<Cut> {
        self.replayed_cut.take()
    }

    /// Whether the cached boards and snapshots may have changed since the last call, if the relay has `update_count`.
    pub fn take_cached_boards(&mut self, update_count: u64) -> bool {
        self.measured_update_count.replace(update_count) != Some(update_count)
    }
}
