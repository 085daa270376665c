//! Commits of a tablet whose recovery has restored own transactions, but not their causal past.
//!
//! Such a commit depends on those transactions, so it cannot enter the visible cut, which stays closed. It is *detached*: the
//! active boards show it on top of that cut until it enters. No peer gets a copy of those boards meanwhile.

use serde::{Deserialize, Serialize};

use super::Visibility;
use super::slice_batch::SliceBatch;
use crate::state::State;
use crate::store::{StoreError, StoreReader};
use crate::types::board_set::BoardFilter;
use crate::{BoardSet, Change, DotSet, WriterId};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct DetachedCommits {
    pub dots: DotSet,
    /// Includes the active boards on which they have slices.
    pub boards: BoardSet,
}

impl Visibility {
    pub fn detached_dots(&self) -> &DotSet {
        &self.detached.dots
    }

    /// The sequence number of the last entry of `writer` that is visible or detached.
    pub fn find_last_sequence(&self, writer: WriterId) -> u32 {
        let detached = self.detached_dots().last_dots().find(|dot| dot.writer == writer);
        detached.map_or_else(|| self.cut.get_prefix_length(writer), |dot| dot.sequence)
    }
}

impl State {
    /// The vector of the own entries outside the visible cut that a tablet's next commit must follow.
    pub fn find_waiting_own_dots(&self) -> DotSet {
        if self.role.is_archive() {
            return DotSet::new();
        }
        let recovered =
            self.visibility.recovered_transactions().last_dots().filter(|dot| !self.visible().contains(*dot));
        DotSet::from_prefixes(recovered.chain(self.visibility.detached_dots().last_dots()))
    }

    /// Those of `boards` of whose active state no snapshot is taken.
    pub fn select_unshareable_boards(&self, boards: &BoardSet) -> BoardSet {
        self.replacements
            .select_withheld_boards(boards)
            .union(&self.visibility.detached.boards.intersection(boards))
    }

    /// Shows the stored commit `added` without adding it to the visible cut.
    pub(super) fn detach_commit(
        &mut self,
        added: &DotSet,
        store: &dyn StoreReader,
    ) -> Result<Option<Change>, StoreError> {
        let boards = self.apply_outside_cut(added, &self.active().clone(), store)?;
        let detached = &mut self.visibility.detached;
        (detached.dots, detached.boards) = (detached.dots.union(added), detached.boards.union(&boards));
        let transactions = added.iter().filter(|_| !boards.is_subset(self.hidden())).collect();
        let change = Change { transactions, boards: boards.iter().collect(), ..Change::default() };
        Ok(Some(change).filter(|_| !boards.is_empty()))
    }

    /// Applies the detached commits to the active `boards`, which have just been set to their state at the visible cut.
    pub(super) fn replay_detached_commits(
        &mut self,
        boards: &BoardSet,
        store: &dyn StoreReader,
    ) -> Result<(), StoreError> {
        let dots = self.visibility.detached.dots.clone();
        if !dots.is_empty() {
            // A repair also has slices on boards that were not active when it was written.
            let touched = self.apply_outside_cut(&dots, boards, store)?;
            self.visibility.detached.boards = self.visibility.detached.boards.union(&touched);
        }
        Ok(())
    }

    /// Must follow each growth of the visible cut. Makes the detached commits that have entered it heads.
    pub(super) fn attach_visible_commits(&mut self) {
        let Visibility { cut, board_heads, dependencies, own_dependencies, detached, .. } =
            &mut self.visibility;
        if detached.dots.is_empty() {
            return;
        }
        let heads = DotSet::from_prefixes(detached.dots.intersection(cut).last_dots());
        for board in detached.boards.intersection(self.replica_set.active()).iter() {
            board_heads.entry(board).or_default().insert_all(&heads);
            self.persistence.mark_unsaved(board);
        }
        for dependencies in own_dependencies.iter_mut().chain([dependencies]) {
            dependencies.insert_all(&heads);
        }
        detached.dots = detached.dots.difference(&heads);
        if detached.dots.is_empty() {
            *detached = DetachedCommits::default();
        }
    }

    /// Applies the slices of `dots` to `boards`, and returns those that have any.
    pub(super) fn apply_outside_cut(
        &mut self,
        dots: &DotSet,
        boards: &BoardSet,
        store: &dyn StoreReader,
    ) -> Result<BoardSet, StoreError> {
        let batch = SliceBatch::read(store, dots, &BoardFilter::new(boards), self.get_exclusion())?;
        for board in batch.list_boards() {
            batch.apply_slices(board, self.visibility.boards.entry(board).or_default());
            self.persistence.mark_unsaved(board);
        }
        Ok(batch.list_boards().collect())
    }
}
