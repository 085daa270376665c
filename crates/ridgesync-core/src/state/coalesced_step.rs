//! Coalesced steps: differences without dots, which go straight to the boards instead of the log.
//!
//! They are smaller than the entries that they stand for (journal/net-differences.md), but leave a gap on the
//! active boards, and are valid only on top of exactly their base.

use serde::{Deserialize, Serialize};

use super::{HeadSummary, PreparedBoards, State};
use crate::items::Difference;
use crate::store::{StoreError, StoreReader};
use crate::{BoardSet, Change, DotSet, View};

/// The net effect on `scope` of the archived entries between two cuts. The unarchived ones are in the log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CoalescedStep {
    pub(crate) base: DotSet,
    pub(crate) cut: DotSet,
    /// The archived part of `cut`.
    pub(crate) archived: DotSet,
    pub(crate) scope: BoardSet,
    /// Its heads follow every entry that `content` stands for.
    pub(crate) summary: HeadSummary,
    pub(crate) content: Difference,
    #[serde(skip)]
    pub(crate) prepared: PreparedBoards,
}

impl CoalescedStep {
    /// Applies a further part of the content to copies of the boards of `view`, and returns whether more
    /// remain. Ingesting the step then applies it only to the boards that have changed since.
    pub fn prepare_boards(&mut self, view: &View) -> bool {
        self.prepared.extend(&view.0.boards, self.content.iter().map(|(board, _)| *board), |index, slots| {
            let (board, bytes) = &self.content[index];
            slots.apply_difference(*board, bytes);
            bytes.len()
        })
    }
}

impl State {
    /// Whether applying `step` would apply each slice exactly once. Other sessions, or a change of the
    /// active boards, can have overtaken it.
    pub fn can_apply_coalesced_step(
        &self,
        step: &CoalescedStep,
        store: &dyn StoreReader,
    ) -> Result<bool, StoreError> {
        let overtaken = step.archived.difference(&step.base).intersection(&self.visible);
        let unarchived = step.cut.difference(&step.archived).difference(&self.visible);
        let mut is_applicable = step.base.is_subset(&self.visible)
            && self.active.is_subset(&step.scope)
            && overtaken.union(&unarchived).is_subset(&self.whole);
        if is_applicable {
            store.scan_dots(&overtaken, &mut |entry| {
                is_applicable &= !self.volatile.active_filter.is_touched_by(entry)
            })?;
        }
        Ok(is_applicable)
    }

    pub(super) fn apply_coalesced_step(
        &mut self,
        step: &CoalescedStep,
        store: &dyn StoreReader,
    ) -> Result<Change, StoreError> {
        for (index, (board, bytes)) in step.content.iter().enumerate() {
            let Some(slots) = self.boards.get_mut(board) else { continue };
            step.prepared.apply(index, slots, |slots| slots.apply_difference(*board, bytes));
        }
        // The sender may not have known of a write-off.
        self.mark_written_off(&self.applied_write_offs.intersection(&step.cut).difference(&step.base));
        self.dependencies = step.summary.replace_dominated(&self.dependencies);
        self.counters.clock.observe(step.summary.stamp);
        self.visible = self.visible.union(&step.archived.intersection(&step.cut));
        self.apply_entries(&step.cut.difference(&self.visible), store)?;
        // The content has no dots. The pending dependencies follow all of it, so they stand in.
        for board in step.content.iter().map(|(board, _)| *board).filter(|board| self.active.contains(*board))
        {
            self.board_heads.insert(board, self.dependencies.clone());
            self.volatile.unsaved_boards.insert(board);
        }
        Ok(Change { replaced_boards: self.active.iter().collect(), ..Change::default() })
    }
}
