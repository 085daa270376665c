//! State transfers: differences without dots, which go straight to the boards instead of the log.
//!
//! They are smaller than the entries that they stand for (journal/decisions/net-differences.md), but leave a gap on the
//! active boards, and are valid only on top of exactly their base. One is staged until its last piece has arrived.

use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};

use super::{Age, HeadSummary, PreparedBoards, State};
use crate::board_set::BoardFilter;
use crate::codec::SlotPosition;
use crate::items::Difference;
use crate::serialization::compute_hash;
use crate::store::{StoreError, StoreReader};
use crate::{BoardSet, Change, DotSet};

/// The net effect on `scope` of the entries of `archived` outside `base`. The rest of `cut` is in the log.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StateTransfer {
    pub(crate) base: DotSet,
    pub(crate) archived: DotSet,
    pub(crate) cut: DotSet,
    pub(crate) scope: BoardSet,
    /// Its heads follow every entry that `difference` stands for.
    pub(crate) summary: HeadSummary,
    pub(crate) write_off_digest: u32,
    /// `cut` has all that an archive had then.
    pub(crate) age: Option<Age>,
    pub(crate) entry_count: u64,
    /// The slots below `next`, or all if that is `None`.
    pub(crate) difference: Difference,
    pub(crate) next: Option<SlotPosition>,
    /// Caches [`StateTransfer::compute_id`], which takes time linear in the fleet and is needed for each piece.
    #[serde(skip)]
    pub(crate) id: OnceLock<u64>,
}

impl StateTransfer {
    /// Equal for two transfers with the same slots.
    pub(crate) fn compute_id(&self) -> u64 {
        *self.id.get_or_init(|| {
            let cuts = [&self.base, &self.archived, &self.cut].map(DotSet::compute_hash);
            compute_hash(&(cuts, &self.scope, self.write_off_digest))
        })
    }

    /// Applies a further part of the complete boards to copies of those of `state`. Returns whether more remain.
    pub(crate) fn prepare_boards(&self, prepared: &mut PreparedBoards, state: &State) -> bool {
        let boards = self.difference.iter().map(|(board, _)| *board);
        let complete = boards.take_while(|board| self.next.as_ref().is_none_or(|next| *board < next.board));
        prepared.extend(&state.boards, complete, |index, slots| {
            let (board, bytes) = &self.difference[index];
            slots.apply_difference(*board, bytes);
            bytes.len()
        })
    }
}

impl State {
    /// Whether applying `transfer`, once it is complete, would apply each slice exactly once. Other sessions, a
    /// write-off or a change of the active boards can have overtaken it.
    pub fn can_apply_transfer(
        &self,
        transfer: &StateTransfer,
        store: &dyn StoreReader,
    ) -> Result<bool, StoreError> {
        let coalesced = transfer.archived.difference(&transfer.base);
        let overtaken = coalesced.intersection(&self.visible);
        let has_entries =
            || transfer.cut.difference(&coalesced).difference(&self.visible).is_subset(&self.whole);
        // A board that has become active since is unchanged if the log shows that the entries have no slice on it.
        let added_boards = self.active.difference(&transfer.scope);
        let mut is_applicable =
            self.coverage.find_uncovered_boards(&added_boards, &coalesced.difference(&self.whole)).is_empty()
                && transfer.write_off_digest == self.compute_exclusion_digest(&transfer.cut)
                && self.accepts_differences()
                && overtaken.is_subset(&self.whole)
                && (transfer.next.is_some() || has_entries());
        if is_applicable {
            let filter = &self.volatile.active_filter;
            store.scan_dots(&overtaken, &mut |entry| is_applicable &= !filter.is_touched_by(entry))?;
        }
        if is_applicable && !added_boards.is_empty() {
            let filter = BoardFilter::new(&added_boards);
            store.scan_dots(&coalesced, &mut |entry| is_applicable &= !filter.is_touched_by(entry))?;
        }
        Ok(is_applicable)
    }

    pub(super) fn extend_transfer(&mut self, difference: Difference, next: Option<SlotPosition>) {
        let Some(transfer) = self.transfer.as_mut().map(Arc::make_mut) else { return };
        for (board, bytes) in difference {
            match transfer.difference.last_mut() {
                Some((last_board, last_bytes)) if *last_board == board => {
                    *last_bytes = [&**last_bytes, &bytes].concat().into()
                }
                _ => transfer.difference.push((board, bytes)),
            }
        }
        transfer.next = next;
    }

    /// Applies the staged transfer, after the entries of its base and before its unarchived ones.
    pub(super) fn apply_transfer(
        &mut self,
        prepared: &PreparedBoards,
        store: &dyn StoreReader,
    ) -> Result<Option<Change>, StoreError> {
        let Some(transfer) = self.transfer.take() else { return Ok(None) };
        let has_other_digest = transfer.write_off_digest != self.compute_exclusion_digest(&transfer.cut);
        self.apply_entries(&transfer.base.difference(&self.visible), store)?;
        for (index, (board, bytes)) in transfer.difference.iter().enumerate() {
            let Some(slots) = self.boards.get_mut(board) else { continue };
            prepared.apply(index, slots, |slots| slots.apply_difference(*board, bytes));
        }
        // Only a step of release 0.3 in a converted journal can have another digest.
        if has_other_digest {
            self.mark_written_off(
                &self.applied_write_offs.intersection(&transfer.cut).difference(&transfer.base),
            );
        }
        self.dependencies = transfer.summary.replace_dominated(&self.dependencies);
        self.counters.clock.observe(transfer.summary.stamp);
        self.visible = self.visible.extend(&transfer.archived.intersection(&transfer.cut));
        self.apply_entries(&transfer.cut.difference(&self.visible), store)?;
        // The difference has no dots. The pending dependencies follow all of it, so they stand in.
        for (board, _) in transfer.difference.iter().filter(|(board, _)| self.active.contains(*board)) {
            self.board_heads.insert(*board, self.dependencies.clone());
            self.volatile.unsaved_boards.insert(*board);
        }
        transfer.age.into_iter().for_each(|age| self.learn_age(age, transfer.cut.clone()));
        (self.volatile.applied_transfer, self.lost_transfer_count) = (Some(transfer), 0);
        Ok(Some(Change { replaced_boards: self.active.iter().collect(), ..Change::default() }))
    }
}
