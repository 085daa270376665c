//! Repairs conflicting moves and edits in the same atomic step, if that changes what this device shows. An archive writes an
//! entry. A tablet derives the repair, and publishes it as an entry on demand (journal/decisions/derived-repairs.md).
//! `due_slots` repairs the other conflicts.

use super::births::BirthAssignment;
use crate::entry::MAX_ENTRY_LENGTH;
use crate::items::{
    Inconsistencies, MAX_REPAIR_ROUND_COUNT, OpenTask, RepairedUpdate, Slot, TaskIndex, TaskKey, TaskRepair,
    add_wall_time, build_task_repairs, collect_slices, join_repairs,
};
use crate::replica::log::{Slices, append_entries, append_entry};
use crate::replica::staging::Staging;
use crate::state::{RepairEvent, State};
use crate::store::{Store, StoreError};
use crate::{BoardId, Change, DotSet, Stamp, Time};

/// The most slots that one entry repairs.
pub const MAX_SLOT_COUNT: usize = 64;

/// Above this many bytes, a repair of several slots is split.
const MAX_REPAIR_LENGTH: usize = 16 << 10;

/// The rest of an entry is left to its dependencies, board ids and wall times. The limits on the values and the field
/// names of a task's repair add up to less.
const MAX_SLICES_LENGTH: usize = MAX_ENTRY_LENGTH - (2 << 20);

/// What has been examined of the boards. Every task that writes repairs uses it.
#[derive(Debug)]
pub struct ImmediateRepair {
    task_index: TaskIndex,
    births: BirthAssignment,
}

impl ImmediateRepair {
    /// For the flushed `state`.
    pub fn new(state: &State) -> Self {
        Self { task_index: create_task_index(state), births: BirthAssignment::default() }
    }

    /// The task after a roll-back to `state`.
    pub fn restart(&self, state: &State) -> Self {
        Self { task_index: create_task_index(state), births: self.births.restart() }
    }

    pub fn record_flush(&mut self) {
        self.births.record_flush();
    }

    pub fn task_index(&self) -> &TaskIndex {
        &self.task_index
    }

    /// Has the index follow the boards of `state`, without any repair.
    pub fn update_index(&mut self, state: &State) {
        self.task_index.update(state.boards());
    }

    /// See [`BirthAssignment::translate_late_entries`].
    pub fn translate_late_entries(
        &mut self,
        state: &State,
        store: &mut impl Store,
        added: &DotSet,
    ) -> Result<(), StoreError> {
        self.births.translate_late_entries(state, store, added)
    }

    /// Whether the changes since the last step need a repair, and no board is provisional. If they do, the caller must undo them.
    pub fn has_new_inconsistency(&mut self, staging: &mut Staging<impl Store>) -> Result<bool, StoreError> {
        if self.births.mark_provisional_boards(staging)? || !staging.invalidations.take_inconsistencies() {
            return Ok(false);
        }
        let found = self.task_index.update(staging.state.boards());
        if found.is_empty() { self.derive_repairs(staging, found).map(|_| false) } else { Ok(true) }
    }

    /// Repairs each task that the boards show twice, or without a value that another of them has applied. Call it
    /// before the boards are read or published.
    pub fn run_step(&mut self, staging: &mut Staging<impl Store>) -> Result<(), StoreError> {
        for _ in 0..MAX_REPAIR_ROUND_COUNT {
            // A repair of a provisional task can take it to another board.
            if staging.invalidations.may_have_inconsistencies() || self.births.has_failed() {
                self.births.run_step(staging)?;
            }
            let is_changed = staging.invalidations.take_inconsistencies()
                || !staging.state.repairs().repaired_boards().is_current(staging.state.boards());
            if !is_changed || !(staging.writes_repairs() || staging.state.role().is_tablet()) {
                return Ok(());
            }
            let mut found = self.task_index.update(staging.state.boards());
            if !staging.state.role().is_archive() {
                found = self.derive_repairs(staging, found)?;
            } else if !found.is_empty() {
                staging.downloads.record_archive_repair();
            }
            if !staging.writes_repairs() {
                return Ok(());
            }
            let runs = found.divide_operations(MAX_REPAIR_LENGTH);
            append_repairs(staging, runs.map(|operations| (collect_slices(operations), operations.len())))?;
            self.write_repairs(staging, &found.slots)?;
        }
        self.derive_repairs(staging, Inconsistencies::default()).map(drop)
    }

    /// Publishes the derived repairs of all open tasks, so that the stored boards are those that clients see.
    pub fn publish_all_repairs(&mut self, staging: &mut Staging<impl Store>) -> Result<bool, StoreError> {
        self.publish_repairs(staging, |_, _| true)
    }

    /// Like [`ImmediateRepair::run_step`], and then appends the derived repairs of the open tasks that satisfy `is_selected`.
    /// Returns whether there were any.
    pub fn publish_repairs(
        &mut self,
        staging: &mut Staging<impl Store>,
        is_selected: impl Fn(&TaskKey, &OpenTask) -> bool,
    ) -> Result<bool, StoreError> {
        self.run_step(staging)?;
        let selected =
            staging.state.repairs().open_tasks().iter().filter(|(key, task)| is_selected(key, task));
        let mut keys = Vec::from_iter(selected.map(|(key, _)| key.clone()));
        if keys.is_empty() || !staging.writes_repairs() {
            return Ok(false);
        }
        for _ in 0..MAX_REPAIR_ROUND_COUNT {
            let (boards, tasks) = (staging.state.boards(), staging.state.repairs().open_tasks());
            keys.retain(|key| tasks.contains_key(key));
            let repairs = keys.iter().filter_map(|key| tasks[key].build_repair(boards, key.to_item_key()));
            let entries = build_entries(repairs.collect());
            if entries.is_empty() {
                break;
            }
            append_repairs(staging, entries)?;
            self.run_step(staging)?;
        }
        // A task that no entry makes consistent would be published on every demand.
        let update = staging.state.discard_repairs(keys);
        record_update(staging, update).map(|_| true)
    }

    /// Appends entries that repair the tasks of `slots`, except for the due slots that an earlier entry has repaired.
    pub fn write_repairs(
        &mut self,
        staging: &mut Staging<impl Store>,
        slots: &[(BoardId, Slot)],
    ) -> Result<(), StoreError> {
        let boards = staging.state.boards();
        let is_unrepaired = |(board, slot): &&(BoardId, Slot)| {
            !slot.is_due() || boards[board].get_slot_by_key(slot.key()).is_some_and(Slot::is_due)
        };
        let keys = slots.iter().filter(is_unrepaired).map(|(board, slot)| (*board, slot.key()));
        let entries = build_entries(build_task_repairs(boards, &self.task_index, keys));
        append_repairs(staging, entries)
    }

    pub fn append_restoration(
        &mut self,
        staging: &mut Staging<impl Store>,
        slices: &mut [(BoardId, Vec<u8>)],
        now: Time,
    ) -> Result<(), StoreError> {
        let stamp = staging.state.issue_successor();
        add_wall_time(slices, stamp, now.wall_s);
        self.append_and_repair(staging, stamp, slices)
    }

    pub fn append_and_repair(
        &mut self,
        staging: &mut Staging<impl Store>,
        stamp: Stamp,
        slices: &[(BoardId, Vec<u8>)],
    ) -> Result<(), StoreError> {
        append_entry(staging, stamp, None, slices)?;
        staging.invalidations.mark_inconsistencies();
        self.run_step(staging)
    }

    /// Derives the repairs of `found`, the last result of the index, and of the changed open tasks. Returns what needs an entry.
    fn derive_repairs(
        &self,
        staging: &mut Staging<impl Store>,
        found: Inconsistencies,
    ) -> Result<Inconsistencies, StoreError> {
        let update = staging.state.derive_repairs(&self.task_index, found);
        record_update(staging, update)
    }
}

/// Stages the open tasks of `update`, and a change with those of its boards that no staged change lists. Returns its rest.
fn record_update(
    staging: &mut Staging<impl Store>,
    RepairedUpdate { tasks, mut boards, remaining }: RepairedUpdate,
) -> Result<Inconsistencies, StoreError> {
    if !tasks.is_empty() {
        staging.record(RepairEvent::OpenTasksChanged(tasks))?;
    }
    boards.retain(|board| staging.state.get_board(*board).is_ok());
    for change in staging.changes().iter().rev() {
        if boards.is_empty() {
            break;
        }
        change.boards.iter().chain(&change.replaced_boards).for_each(|board| _ = boards.remove(board));
    }
    if !boards.is_empty() {
        staging.push_change(Change { boards: boards.into_iter().collect(), ..Change::default() });
    }
    Ok(remaining)
}

/// The slices of the entries with `repairs`, each with the number of slots that it repairs.
fn build_entries(mut repairs: Vec<TaskRepair<'_>>) -> Vec<(Slices, usize)> {
    // No peer would accept a longer entry, and every later one would wait for it.
    repairs.retain(|repair| (1..=MAX_SLICES_LENGTH).contains(&repair.count_bytes()));
    let build_entry = |repairs: &mut [TaskRepair<'_>]| {
        (join_repairs(repairs), repairs.iter().map(|repair| repair.slot_count).sum())
    };
    divide_repairs(&mut repairs).map(build_entry).collect()
}

/// Divides `repairs` into runs that each fit an entry.
fn divide_repairs<'r, 'a>(
    repairs: &'r mut [TaskRepair<'a>],
) -> impl Iterator<Item = &'r mut [TaskRepair<'a>]> {
    let (mut length, mut slot_count) = (0, 0);
    repairs.chunk_by_mut(move |left, right| {
        (length, slot_count) = (length + left.count_bytes(), slot_count + left.slot_count);
        let fits = length + right.count_bytes() <= MAX_REPAIR_LENGTH
            && slot_count + right.slot_count <= MAX_SLOT_COUNT;
        if !fits {
            (length, slot_count) = (0, 0);
        }
        fits
    })
}

/// Appends an entry for each of `repairs`: its slices, and the number of slots that those repair.
fn append_repairs(
    staging: &mut Staging<impl Store>,
    repairs: impl IntoIterator<Item = (Slices, usize)>,
) -> Result<(), StoreError> {
    let mut entries = Vec::new();
    for (mut slices, slot_count) in repairs {
        staging.state.count_repairs(slot_count);
        // A repair writes no stamp of its own into a slot, so a time that is too early does no harm.
        let stamp = staging.state.issue_successor();
        add_wall_time(&mut slices, stamp, staging.state.freshness().wall_s().unwrap_or(u64::MAX));
        staging.invalidations.mark_inconsistencies();
        entries.push((stamp, slices));
    }
    append_entries(staging, &entries)
}

/// The index for the flushed `state`. Each flush repairs the inconsistent tasks or stores them as open, unless it is
/// a gateway's or that of an earlier release.
fn create_task_index(state: &State) -> TaskIndex {
    match state.role().is_gateway() || state.persistence().needs_upgrade() {
        true => TaskIndex::new(state.role().is_archive()),
        false => TaskIndex::with_consistent_boards(state.role().is_archive(), state.boards().clone()),
    }
}
