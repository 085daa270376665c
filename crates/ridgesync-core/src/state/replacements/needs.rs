//! The snapshots that a device requests or carries in place of defective boards and snapshots.

use super::{BoardSource, Defect};
use crate::state::snapshots::SnapshotNeeds;
use crate::{BoardId, BoardSet};

/// A tablet asks relays for this many replacements at a time.
const MAX_REQUESTED_BOARD_COUNT: usize = 32;

impl SnapshotNeeds<'_> {
    /// The defective active boards, and the defective snapshots that are carried for other devices.
    pub fn collect_defective_copies(&self) -> BoardSet {
        let (active, staged) = (self.state.collect_defective_boards(), &self.state.replacements.staged);
        if staged.is_empty() {
            return active;
        }
        let complete =
            self.state.snapshots.get_complete_boards().intersection(&staged.keys().copied().collect());
        complete.difference(self.state.active()).difference(self.state.joining()).union(&active)
    }

    /// The boards whose complete, defective snapshot is carried for a device that waits for it.
    pub fn collect_awaited_defective_snapshots(&self) -> BoardSet {
        let carried = self.collect_defective_copies().difference(self.state.active());
        carried.intersection(&self.state.relay.neighborhood().collect_awaited_boards())
    }

    /// Those of `boards` whose incomplete snapshot has no defect, is recent, and is carried only to replace a defective board.
    /// One defective piece would make it useless, and its download would start again.
    pub fn find_partial_replacements(&self, boards: &BoardSet) -> BoardSet {
        let (snapshots, recent_cut) = (&self.state.snapshots, self.state.retention.find_recent_cut());
        let is_partial_replacement = |board: &BoardId| {
            snapshots.get_resume_id(*board).is_some()
                && !self.state.replacements.staged.contains_key(board)
                && snapshots.staged()[board]
                    .iter()
                    .all(|piece| recent_cut.is_subset(snapshots.get_cut(piece)))
        };
        let awaited =
            self.list_needed_snapshots().union(&self.state.relay.neighborhood().collect_awaited_boards());
        boards.difference(&awaited).iter().filter(is_partial_replacement).collect()
    }

    /// The defective boards for which a snapshot without a defect is staged, complete or not. A rebase replaces them anyway.
    pub fn list_replacements(&self) -> BoardSet {
        let defective = self.state.collect_defective_boards();
        if defective.is_empty() || self.state.needs_rebase() {
            return BoardSet::default();
        }
        let staged = defective.intersection(self.state.snapshots.get_staged_boards());
        staged.iter().filter(|board| !self.state.replacements.staged.contains_key(board)).collect()
    }

    /// Those of them whose snapshot can be shown at the visible cut.
    pub fn find_ready_replacements(&self) -> BoardSet {
        let staged = self.list_replacements().difference(&self.state.find_premature_replacements());
        if staged.is_empty() {
            return staged;
        }
        let sources = self.choose_snapshots(&staged, self.state.visible()).into_iter();
        sources.filter(|(_, source)| *source == BoardSource::Staged).map(|(board, _)| board).collect()
    }

    /// The defective boards that have no ready snapshot, and that their slices would replace. Provisional ids need the whole
    /// entries of all boards.
    pub fn collect_boards_without_source(&self) -> BoardSet {
        let provisional = self.state.replacements.get_boards(Defect::ProvisionalIds);
        self.state
            .collect_defective_boards()
            .difference(provisional)
            .difference(&self.find_ready_replacements())
    }

    /// The defective boards of which relays should bring snapshots: a few, if this tablet meets no archive and needs no others.
    pub fn select_relayed_replacements(&self) -> BoardSet {
        let defective = self.state.collect_defective_boards();
        if defective.is_empty()
            || self.state.freshness.lag().archive_hop_count < 2
            || !self.list_needed_snapshots().is_empty()
        {
            return BoardSet::default();
        }
        defective.difference(&self.find_ready_replacements()).iter().take(MAX_REQUESTED_BOARD_COUNT).collect()
    }
}
