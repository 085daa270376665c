//! Which boards and snapshots may be wrong, because a device of release 0.4.0 has handled them.
//!
//! That release could drop the items of a snapshot, and lose a head, so that a joiner applied an entry twice. Nothing in a
//! board shows that. So each board that it had on a tablet or a gateway is *unverified*, and so is every copy of one. Such a
//! board is shown, written and served like any other, until the log or a verified snapshot replaces it. An archive
//! takes no snapshots, so its boards are verified in any release.

use imbl::OrdSet;
use serde::{Deserialize, Serialize};

use super::State;
use crate::items::Slot;
use crate::{BoardId, BoardSet, DotSet, Stamp};

/// A tablet asks relays for this many verified snapshots at a time.
const MAX_REQUESTED_BOARD_COUNT: usize = 32;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Unverified {
    pub active: BoardSet,
    /// The boards whose staged snapshot has an unverified piece, and those whose retained one is unverified.
    pub staged: OrdSet<BoardId>,
    pub retained: OrdSet<BoardId>,
    /// Whether any part of the staged transfer comes from a device of release 0.4.0.
    pub has_transfer: bool,
}

impl Unverified {
    pub fn has_snapshot(&self, board: BoardId, is_retained: bool) -> bool {
        if is_retained { &self.retained } else { &self.staged }.contains(&board)
    }

    /// Each of `boards` is now shown from its retained (`true`) or staged snapshot.
    pub(super) fn record_installed(&mut self, boards: &[(BoardId, bool)]) {
        let others = self.active.difference(&boards.iter().map(|(board, _)| *board).collect());
        self.active = others.union(&self.select_boards(boards));
    }

    /// Those of `boards` whose retained (`true`) or staged snapshot is unverified.
    pub fn select_boards(&self, boards: &[(BoardId, bool)]) -> BoardSet {
        let unverified = boards.iter().filter(|(board, is_retained)| self.has_snapshot(*board, *is_retained));
        unverified.map(|(board, _)| *board).collect()
    }

    /// The active `boards` have become retained snapshots.
    pub(super) fn record_left(&mut self, boards: &BoardSet) {
        boards.iter().for_each(|board| _ = self.retained.remove(&board));
        self.retained.extend(self.active.intersection(boards).iter());
        self.active = self.active.difference(boards);
    }
}

impl State {
    /// Whether the active ones of `boards` are all verified.
    pub fn has_verified_boards(&self, boards: &BoardSet) -> bool {
        self.is_archive
            || (!self.predates_format_5() && self.added.unverified.active.intersection(boards).is_empty())
    }

    /// The unverified active boards, and the unverified snapshots that are carried for other devices.
    pub fn collect_unverified_boards(&self) -> BoardSet {
        let Unverified { active, staged, .. } = &self.added.unverified;
        if staged.is_empty() {
            return active.clone();
        }
        let complete = self.snapshots.get_complete_boards().intersection(&staged.iter().copied().collect());
        complete.difference(&self.active).difference(&self.joining).union(active)
    }

    /// The boards whose complete unverified snapshot is carried for a device that waits for it.
    pub fn collect_awaited_unverified_boards(&self) -> BoardSet {
        let carried = self.collect_unverified_boards().difference(&self.active);
        carried.intersection(&self.neighborhood.collect_awaited_boards())
    }

    /// Those of `boards` whose incomplete snapshot is verified, recent, and carried only to replace an unverified board. One
    /// unverified piece would make it useless, and its download would start again.
    pub fn find_partial_replacements(&self, boards: &BoardSet) -> BoardSet {
        let (snapshots, recent_cut) = (&self.snapshots, self.find_recent_cut());
        let is_partial_replacement = |board: &BoardId| {
            snapshots.get_resume_id(*board).is_some()
                && !self.added.unverified.staged.contains(board)
                && snapshots.staged[board].iter().all(|piece| recent_cut.is_subset(snapshots.get_cut(piece)))
        };
        let awaited = self.list_needed_snapshots().union(&self.neighborhood.collect_awaited_boards());
        boards.difference(&awaited).iter().filter(is_partial_replacement).collect()
    }

    /// The unverified boards for which a verified snapshot is staged, complete or not. A rebase replaces them anyway.
    pub fn list_replacements(&self) -> BoardSet {
        let Unverified { active, staged, .. } = &self.added.unverified;
        if active.is_empty() || self.needs_rebase() {
            return BoardSet::default();
        }
        active
            .intersection(self.snapshots.get_staged_boards())
            .iter()
            .filter(|board| !staged.contains(board))
            .collect()
    }

    /// Stops trusting all that release 0.4.0 has derived from snapshots and summaries.
    pub(super) fn mark_all_unverified(&mut self) {
        // Only the stores of earlier releases need a save point now. Those had neither fault, but their snapshots could
        // have the effects of written-off entries.
        if self.is_archive || (self.volatile.needs_first_save_point && self.unverified_write_offs.is_empty())
        {
            return;
        }
        self.volatile.applied_transfer = None;
        self.known_cuts.iter_mut().for_each(|known| known.summary = None);
        // A head that the dependencies have lost was unarchived, and can still be among those of its board.
        let heads = self.board_heads.values().flat_map(DotSet::last_dots);
        let unarchived = DotSet::from_prefixes(heads.filter(|dot| !self.archived.contains(*dot)));
        self.dependencies = self.dependencies.union(&unarchived.intersection(&self.visible));
        self.added.unverified = Unverified {
            active: self.active.clone(),
            staged: self.snapshots.staged.keys().copied().collect(),
            retained: self.snapshots.retained.keys().copied().collect(),
            has_transfer: true,
        };
        // A complete snapshot can be the only copy of its board. An incomplete one can resume at a wrong id.
        let incomplete = self.snapshots.get_staged_boards().difference(self.snapshots.get_complete_boards());
        self.drop_snapshots(&incomplete, &BoardSet::default());
    }

    /// If the transfer that has just been applied is unverified, so are its boards, and it is not forwarded.
    pub(super) fn mark_transfer_unverified(&mut self) {
        let unverified = &mut self.added.unverified;
        if let Some(transfer) = self.volatile.applied_transfer.take_if(|_| unverified.has_transfer) {
            let boards: BoardSet = transfer.difference.iter().map(|(board, _)| *board).collect();
            unverified.active = unverified.active.union(&boards.intersection(&self.active));
        }
    }

    /// The unverified boards of which relays should bring snapshots: a few, if this tablet meets no archive and needs no others.
    pub fn select_boards_to_verify(&self) -> BoardSet {
        let unverified = &self.added.unverified.active;
        if unverified.is_empty() || self.lag.archive_hop_count < 2 || !self.list_needed_snapshots().is_empty()
        {
            return BoardSet::default();
        }
        unverified.iter().take(MAX_REQUESTED_BOARD_COUNT).collect()
    }

    /// Those of `boards` that lack an item which `earlier` has on them. A slot is never removed and keeps the stamp of its
    /// create, so these come from truncated snapshots.
    pub fn find_truncated_boards(&self, earlier: &Self, boards: &BoardSet) -> BoardSet {
        let is_created = |slot: &Slot| slot.parse().content.created != Stamp::default();
        let is_truncated = |board: &BoardId| {
            let mut items =
                earlier.boards[board].slots().filter(|slot| slot.is_located() && is_created(slot));
            items.any(|slot| !self.boards[board].get_slot_by_key(slot.key()).is_some_and(is_created))
        };
        boards.iter().filter(is_truncated).collect()
    }

    pub(super) fn drop_snapshots(&mut self, staged: &BoardSet, retained: &BoardSet) {
        self.snapshots.drop_boards(staged, retained);
        staged.iter().for_each(|board| _ = self.added.unverified.staged.remove(&board));
        retained.iter().for_each(|board| _ = self.added.unverified.retained.remove(&board));
    }
}
