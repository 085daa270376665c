//! State transfers: differences without dots, which go straight to the boards instead of the log.
//!
//! They are smaller than the entries that they stand for (journal/decisions/net-differences.md), but leave a gap on the
//! active boards, and are valid only on top of exactly their base. One is staged until its last piece has arrived.

use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};

use super::{ArchiveTime, HeadSummary, PreparedBoards, State, StateImage};
use crate::codec::SlotPosition;
use crate::items::Difference;
use crate::store::{StoreError, StoreReader};
use crate::types::board_set::BoardFilter;
use crate::types::serialization::compute_hash;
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
    pub(crate) archive_time: Option<ArchiveTime>,
    pub(crate) entry_count: u64,
    /// The slots below `next`, or all if that is `None`.
    pub(crate) difference: Difference,
    pub(crate) next: Option<SlotPosition>,
    /// Caches [`StateTransfer::compute_id`], which takes time linear in the fleet and is needed for each piece.
    #[serde(skip)]
    pub(crate) id: OnceLock<u64>,
}

/// Invariant: at most one transfer is staged, and it is applied whole or not at all.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Transfers {
    /// The one whose pieces are arriving.
    staged: Option<Arc<StateTransfer>>,
    /// How many in a row were overtaken before their end.
    lost_count: u32,
    /// The last applied one, which the tablets of this device's crew can apply too.
    #[serde(skip)]
    applied: Option<Arc<StateTransfer>>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum TransferEvent {
    Started(Box<StateTransfer>),
    Extended(Difference, Option<SlotPosition>),
    Applied(#[serde(skip)] PreparedBoards),
    /// Something has overtaken the staged transfer.
    Dropped,
}

impl TransferEvent {
    pub(super) fn apply(
        self,
        state: &mut State,
        store: &dyn StoreReader,
    ) -> Result<Option<Change>, StoreError> {
        let (transfers, visible) = (&mut state.transfers, state.visibility.cut());
        match self {
            // A peer that cannot continue the staged transfer starts another.
            Self::Started(transfer) => {
                transfers.lost_count += u32::from(transfers.staged.replace(transfer.into()).is_some())
            }
            Self::Extended(difference, next) => transfers.extend_staged(difference, next),
            Self::Applied(prepared) => {
                let Some(transfer) = transfers.staged.take() else { return Ok(None) };
                let change = state.apply_transfer(&transfer, &prepared, store)?;
                if let Some(archive_time) = transfer.archive_time {
                    state.freshness.learn_archive_time(archive_time, &transfer.cut, state.visibility.cut());
                }
                (state.transfers.applied, state.transfers.lost_count) = (Some(transfer), 0);
                return Ok(Some(change));
            }
            Self::Dropped => {
                let is_lost =
                    transfers.staged.take().is_some_and(|transfer| !transfer.archived.is_subset(visible));
                transfers.lost_count += u32::from(is_lost);
            }
        }
        Ok(None)
    }
}

impl Transfers {
    getters! { lost_count: u32, }

    pub fn staged(&self) -> Option<&Arc<StateTransfer>> {
        self.staged.as_ref()
    }

    pub fn applied(&self) -> Option<&Arc<StateTransfer>> {
        self.applied.as_ref()
    }

    pub(super) fn from_image(image: &StateImage) -> Self {
        Self { staged: image.transfer.clone(), lost_count: image.lost_transfer_count, applied: None }
    }

    pub(super) fn reset_lost_count(&mut self) {
        self.lost_count = 0;
    }

    pub(super) fn release_applied(&mut self) {
        self.applied = None;
    }

    pub(super) fn remove_all(&mut self) {
        (self.staged, self.applied) = (None, None);
    }

    fn extend_staged(&mut self, difference: Difference, next: Option<SlotPosition>) {
        let Some(transfer) = self.staged.as_mut().map(Arc::make_mut) else { return };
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
        prepared.extend(state.boards(), complete, |index, slots| {
            let (board, bytes) = &self.difference[index];
            slots.apply_difference(*board, bytes);
            bytes.len()
        })
    }
}

impl State {
    /// Frees the applied transfer if it is too old at `wall_s`.
    pub fn expire_applied_transfer(&mut self, wall_s: u64) {
        let is_old = |time: ArchiveTime| {
            time.time_s.abs_diff(wall_s) >= self.settings.tuning.replica.applied_transfer_lifetime_s
        };
        self.transfers.applied.take_if(|transfer| transfer.archive_time.is_none_or(is_old));
    }

    /// Whether applying `transfer`, once it is complete, would apply each slice exactly once. Other sessions, a
    /// write-off or a change of the active boards can have overtaken it.
    pub fn can_apply_transfer(
        &self,
        transfer: &StateTransfer,
        store: &dyn StoreReader,
    ) -> Result<bool, StoreError> {
        let coalesced = transfer.archived.difference(&transfer.base);
        let overtaken = coalesced.intersection(self.visible());
        let has_entries =
            || transfer.cut.difference(&coalesced).difference(self.visible()).is_subset(self.whole());
        // A board that has become active since is unchanged if the log shows that the entries have no slice on it.
        let added_boards = self.active().difference(&transfer.scope);
        let mut is_applicable = self
            .log
            .coverage()
            .find_uncovered_boards(&added_boards, &coalesced.difference(self.whole()))
            .is_empty()
            && transfer.write_off_digest == self.compute_exclusion_digest(&transfer.cut)
            && self.accepts_differences()
            && overtaken.is_subset(self.whole())
            && (transfer.next.is_some() || has_entries());
        if is_applicable {
            let filter = self.replica_set.active_filter();
            store.scan_dots(&overtaken, &mut |entry| is_applicable &= !filter.is_touched_by(entry))?;
        }
        if is_applicable && !added_boards.is_empty() {
            let filter = BoardFilter::new(&added_boards);
            store.scan_dots(&coalesced, &mut |entry| is_applicable &= !filter.is_touched_by(entry))?;
        }
        Ok(is_applicable)
    }
}
