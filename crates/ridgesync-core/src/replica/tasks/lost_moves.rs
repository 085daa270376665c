//! Checks the moves of releases before 0.6 against the log: all of them after an upgrade, and later those that a slot has left
//! undecided. Only a device with the whole causal past of its boards does so.

use super::repair::ImmediateRepair;
use super::restoration::is_log_complete;
use super::restoration::lost_versions::exclude_released_lost_versions;
use crate::causality::Ancestry;
use crate::items::{LoggedMoves, collect_slices, parse_slice};
use crate::replica::staging::Staging;
use crate::state::{Defect, MoveCheckScope, RepairEvent, State};
use crate::store::{Store, StoreError};
use crate::{BoardId, Dot, DotSet, Time};

/// One step reads this many entries, so that sessions do not wait for a long log.
const MAX_SCANNED_COUNT: u32 = 1 << 17;

/// A long log is read for undecided tasks at one step in this time.
const STEP_INTERVAL_MS: u64 = 30_000;

/// The most operations in one entry of corrections.
const MAX_CORRECTION_COUNT: usize = 64;

/// The running pass, if any.
#[derive(Debug, Default)]
pub struct MoveCheck {
    pass: Option<MovePass>,
    /// The monotonic time before which no step reads a long log for undecided tasks.
    next_step_ms: Option<u64>,
}

/// One pass over the log.
#[derive(Debug)]
struct MovePass {
    moves: LoggedMoves,
    scanned: DotSet,
    /// The void copies and the written-off entries that `moves` lacks.
    omitted: DotSet,
    /// Whether a slot has become undecided since the pass selected its tasks.
    is_outdated: bool,
}

impl MoveCheck {
    /// Call it when a slot has become unable to match a move with its departure.
    pub fn schedule(&mut self, staging: &mut Staging<impl Store>) -> Result<(), StoreError> {
        self.pass.iter_mut().for_each(|check| check.is_outdated = true);
        match staging.state.repairs().move_check_scope() {
            Some(_) => Ok(()),
            None => staging.record(RepairEvent::MoveCheckScheduled(Some(MoveCheckScope::UndecidedTasks))),
        }
    }

    /// Continues the pass that is due, and corrects the slots at its end. Returns whether it ended.
    pub fn run_step(
        &mut self,
        staging: &mut Staging<impl Store>,
        repair: &mut ImmediateRepair,
        now: Time,
    ) -> Result<bool, StoreError> {
        let Some(scope) = staging.state.repairs().move_check_scope() else { return Ok(false) };
        let state = &staging.state;
        if !(state.role().is_archive() || state.archived().is_empty())
            || !staging.writes_repairs()
            || !is_log_complete(&staging.state)
            || state.replacements().shows_written_off()
            || !state.replacements().get_boards(Defect::ProvisionalIds).is_empty()
        {
            self.pass = None;
            return Ok(false);
        }
        if matches!(scope, MoveCheckScope::UndecidedTasks) && !self.take_due_step(state, now) {
            return Ok(false);
        }
        // Moves are judged without the versions that an earlier release has copied from written-off entries.
        if matches!(scope, MoveCheckScope::AllTasks) && self.pass.is_none() {
            exclude_released_lost_versions(staging, repair)?;
        }
        let state = &staging.state;
        let omitted = state.replacements().excluded_dots().union(state.notices().applied_write_offs());
        let mut check = self.pass.take().filter(|check| check.omitted == omitted).unwrap_or_else(|| {
            let moves = match scope {
                MoveCheckScope::UndecidedTasks => LoggedMoves::for_undecided_tasks(state.boards()),
                MoveCheckScope::AllTasks => LoggedMoves::default(),
            };
            MovePass { moves, scanned: DotSet::new(), omitted, is_outdated: false }
        });
        if !scan_moves(staging, &mut check)? {
            self.pass = Some(check);
            return Ok(false);
        }
        let reissued_dots = state.notices().compute_reissued_dots();
        let get_reissue = |dot| reissued_dots.get_dot(dot);
        let mut ancestry = Ancestry::new(&staging.store, &get_reissue);
        // A slot retracts a mark unless it knows that the move has lost, so that comes first.
        let corrections = check.moves.build_lost_move_corrections(state.boards(), &mut ancestry)?;
        let retractions = check.moves.build_retractions(state.boards(), &mut ancestry)?;
        append_corrections(staging, repair, &corrections, now)?;
        append_corrections(staging, repair, &retractions, now)?;
        append_corrections(
            staging,
            repair,
            &check.moves.build_mark_corrections(staging.state.boards()),
            now,
        )?;
        let next_scope = check.is_outdated.then_some(MoveCheckScope::UndecidedTasks);
        staging.record(RepairEvent::MoveCheckScheduled(next_scope)).map(|()| true)
    }

    /// Two concurrent moves of a task can leave it undecided, so a large fleet always has a pass. Were each delivery to continue
    /// it, every upload would wait for a step.
    fn take_due_step(&mut self, state: &State, now: Time) -> bool {
        if state.visible().count_dots() <= MAX_SCANNED_COUNT.into() {
            return true;
        }
        let next_step_ms = now.monotonic_ms + STEP_INTERVAL_MS;
        let is_due = self.next_step_ms.take_if(|step_ms| *step_ms <= now.monotonic_ms).is_some();
        self.next_step_ms.get_or_insert(next_step_ms);
        is_due
    }
}

/// Adds some of the visible entries that it lacks to `check`. Returns whether it has them all.
fn scan_moves(staging: &Staging<impl Store>, check: &mut MovePass) -> Result<bool, StoreError> {
    let (exclusion, unscanned) =
        (staging.state.get_exclusion(), staging.state.visible().difference(&check.scanned));
    let ranges = unscanned.split_ranges(Dot::default(), MAX_SCANNED_COUNT).next().unwrap_or_default();
    staging.store.scan_entries(&ranges, &mut |entry| {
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
    staging: &mut Staging<impl Store>,
    repair: &mut ImmediateRepair,
    corrections: &[(BoardId, Vec<u8>)],
    now: Time,
) -> Result<(), StoreError> {
    let mut chunks = corrections.chunks(MAX_CORRECTION_COUNT);
    chunks.try_for_each(|operations| repair.append_restoration(staging, &mut collect_slices(operations), now))
}
