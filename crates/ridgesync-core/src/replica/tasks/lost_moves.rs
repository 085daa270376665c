//! Checks the moves of releases before 0.6 against the log: all of them after an upgrade, and later those that a slot has left
//! undecided. Only a device with the whole causal past of its boards does so.

use std::collections::BTreeSet;

use super::repair::ImmediateRepair;
use super::restoration::is_log_complete;
use super::restoration::lost_versions::exclude_released_lost_versions;
use crate::causality::Ancestry;
use crate::items::{Birth, LoggedMoves, SliceOperation, collect_slices, parse_slice};
use crate::replica::staging::Staging;
use crate::state::{Defect, MoveCheckScope, RepairEvent, State};
use crate::store::{Store, StoreError};
use crate::{BoardId, Dot, DotRange, DotSet, EntryRef, Time};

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
    /// The visible cut at the last call of [`MoveCheck::needs_log`].
    examined_cut: Option<DotSet>,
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
    /// Whether only the log can decide the moves of `tasks`, whose slots have become undecided since the last call.
    ///
    /// That also happens when a departure names a move whose key a repair has settled, which is common. It ends every move
    /// up to that one, so no search could find a lost one. It reads only the entries that have become visible since.
    pub fn needs_log(
        &mut self,
        staging: &Staging<impl Store>,
        tasks: &BTreeSet<(Vec<u8>, Birth)>,
    ) -> Result<bool, StoreError> {
        let visible = staging.state.visible();
        let examined = self.examined_cut.replace(visible.to_dots());
        if tasks.is_empty() {
            return Ok(false);
        }
        let added = visible.difference(examined.as_ref().unwrap_or(staging.flushed().visible()));
        if !staging.state.role().is_archive() || added.count_dots() > MAX_SCANNED_COUNT.into() {
            return Ok(true);
        }
        let (mut unexplained, mut has_unnamed_departure) = (tasks.clone(), false);
        scan_operations(staging, &Vec::from_iter(added.ranges()), |_, _, operation| {
            let task = operation.is_departure().then(|| (operation.item.to_vec(), operation.birth));
            if let Some(task) = task.filter(|task| tasks.contains(task)) {
                has_unnamed_departure |= operation.get_ended_move().is_none();
                unexplained.remove(&task);
            }
        })?;
        Ok(has_unnamed_departure || !unexplained.is_empty())
    }

    /// Call it when only the log can match a slot's move with its departure.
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

    /// Were each delivery to continue a pass over a long log, every upload would wait for a step.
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
    let unscanned = staging.state.visible().difference(&check.scanned);
    let ranges = unscanned.split_ranges(Dot::default(), MAX_SCANNED_COUNT).next().unwrap_or_default();
    scan_operations(staging, &ranges, |entry, board, operation| {
        check.moves.record_operation((entry.stamp, entry.dot), board, operation);
    })?;
    check.scanned.insert_all(&ranges.into_iter().collect());
    Ok(unscanned.is_subset(&check.scanned))
}

/// Visits the operations of the entries `ranges`, without those that the state excludes.
fn scan_operations(
    staging: &Staging<impl Store>,
    ranges: &[DotRange],
    mut visit: impl FnMut(EntryRef<'_>, BoardId, &SliceOperation<'_>),
) -> Result<(), StoreError> {
    let exclusion = staging.state.get_exclusion();
    staging.store.scan_entries(ranges, &mut |entry| {
        for (board, slice) in entry.slices() {
            for operation in parse_slice(&exclusion.filter_slice(entry, board, slice)) {
                visit(entry, board, &operation);
            }
        }
    })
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
