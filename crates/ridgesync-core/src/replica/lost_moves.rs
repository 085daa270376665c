//! Checks the moves of releases before 0.6 against the log: all of them after an upgrade, and later those that a slot has left
//! undecided. Only a device with the whole causal past of its boards does so.

use super::Replica;
use crate::causality::Ancestry;
use crate::items::{LoggedMoves, collect_slices, parse_slice};
use crate::state::{Defect, MoveCheckScope, RepairEvent};
use crate::store::{Store, StoreError};
use crate::{BoardId, Dot, DotSet, Time};

/// One call of [`Replica::check_released_moves`] reads this many entries, so that sessions do not wait for a long log.
const MAX_SCANNED_COUNT: u32 = 1 << 17;

/// The most operations in one entry of corrections.
const MAX_CORRECTION_COUNT: usize = 64;

/// One pass over the log.
#[derive(Debug)]
pub(super) struct MoveCheck {
    moves: LoggedMoves,
    scanned: DotSet,
    /// The void copies and the written-off entries that `moves` lacks.
    omitted: DotSet,
    /// Whether a slot has become undecided since the pass selected its tasks.
    is_outdated: bool,
}

impl<S: Store> Replica<S> {
    /// Call it when a slot has become unable to match a move with its departure.
    pub(super) fn schedule_move_check(&mut self) -> Result<(), StoreError> {
        self.move_check.iter_mut().for_each(|check| check.is_outdated = true);
        match self.state.repairs().move_check_scope() {
            Some(_) => Ok(()),
            None => self.record(RepairEvent::MoveCheckScheduled(Some(MoveCheckScope::UndecidedTasks))),
        }
    }

    /// Continues the pass that is due, and corrects the slots at its end. Returns whether it ended.
    pub(super) fn check_released_moves(&mut self, now: Time) -> Result<bool, StoreError> {
        let Some(scope) = self.state.repairs().move_check_scope() else { return Ok(false) };
        let state = &self.state;
        if !(state.role().is_archive() || state.archived().is_empty())
            || !self.writes_repairs()
            || !self.is_log_complete()
            || state.replacements().shows_written_off()
            || !state.replacements().get_boards(Defect::ProvisionalIds).is_empty()
        {
            self.move_check = None;
            return Ok(false);
        }
        let omitted = state.replacements().excluded_dots().union(state.notices().applied_write_offs());
        let mut check =
            self.move_check.take().filter(|check| check.omitted == omitted).unwrap_or_else(|| {
                let moves = match scope {
                    MoveCheckScope::UndecidedTasks => LoggedMoves::for_undecided_tasks(state.boards()),
                    MoveCheckScope::AllTasks => LoggedMoves::default(),
                };
                MoveCheck { moves, scanned: DotSet::new(), omitted, is_outdated: false }
            });
        if !self.scan_moves(&mut check)? {
            self.move_check = Some(check);
            return Ok(false);
        }
        let reissued_dots = state.notices().compute_reissued_dots();
        let get_reissue = |dot| reissued_dots.get_dot(dot);
        let mut ancestry = Ancestry::new(&self.store, &get_reissue);
        // A slot retracts a mark unless it knows that the move has lost, so that comes first.
        let corrections = check.moves.build_lost_move_corrections(state.boards(), &mut ancestry)?;
        self.append_corrections(&corrections, now)?;
        self.append_corrections(&check.moves.build_mark_corrections(self.state.boards()), now)?;
        let next_scope = check.is_outdated.then_some(MoveCheckScope::UndecidedTasks);
        self.record(RepairEvent::MoveCheckScheduled(next_scope)).map(|()| true)
    }

    /// Adds some of the visible entries that it lacks to `check`. Returns whether it has them all.
    fn scan_moves(&self, check: &mut MoveCheck) -> Result<bool, StoreError> {
        let (exclusion, unscanned) =
            (self.state.get_exclusion(), self.state.visible().difference(&check.scanned));
        let ranges = unscanned.split_ranges(Dot::default(), MAX_SCANNED_COUNT).next().unwrap_or_default();
        self.store.scan_entries(&ranges, &mut |entry| {
            for (board, slice) in entry.slices() {
                for operation in parse_slice(&exclusion.filter_slice(entry, board, slice)) {
                    check.moves.record_operation((entry.stamp, entry.dot), board, &operation);
                }
            }
        })?;
        check.scanned.insert_all(&ranges.into_iter().collect());
        Ok(unscanned.is_subset(&check.scanned))
    }

    fn append_corrections(
        &mut self,
        corrections: &[(BoardId, Vec<u8>)],
        now: Time,
    ) -> Result<(), StoreError> {
        let mut chunks = corrections.chunks(MAX_CORRECTION_COUNT);
        chunks.try_for_each(|operations| self.append_restoration(&mut collect_slices(operations), now))
    }
}
