//! Repairs conflicting moves and edits in the same atomic step, if that changes what this device shows. `due_slots` repairs
//! the others.

use super::births::BirthAssignment;
use crate::entry::MAX_ENTRY_LENGTH;
use crate::items::{
    Slot, TaskIndex, TaskRepair, add_wall_time, build_task_repairs, collect_slices, join_repairs,
};
use crate::replica::log::{Slices, append_entries, append_entry};
use crate::replica::staging::Staging;
use crate::state::State;
use crate::store::{Store, StoreError};
use crate::{BoardId, DotSet, Stamp, Time};

/// A task of unknown birth can need a round for each of its due slots, and one for minimum versions. The limit matters for
/// slices from a faulty peer, which can leave slots that no repair makes consistent.
const MAX_ROUND_COUNT: usize = 16;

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
        Ok(!self.births.mark_provisional_boards(staging)?
            && staging.invalidations.take_inconsistencies()
            && !self.task_index.update(staging.state.boards()).is_empty())
    }

    /// Repairs each task that the boards show twice, or without a value that another of them has applied. Call it
    /// before the boards are read or published.
    pub fn run_step(&mut self, staging: &mut Staging<impl Store>) -> Result<(), StoreError> {
        for _ in 0..MAX_ROUND_COUNT {
            // A repair of a provisional task can take it to another board.
            if staging.invalidations.may_have_inconsistencies() || self.births.has_failed() {
                self.births.run_step(staging)?;
            }
            if !staging.writes_repairs() || !staging.invalidations.take_inconsistencies() {
                break;
            }
            let inconsistencies = self.task_index.update(staging.state.boards());
            if !inconsistencies.is_empty() {
                staging.downloads.record_repair();
            }
            let runs = inconsistencies.divide_operations(MAX_REPAIR_LENGTH);
            append_repairs(staging, runs.map(|operations| (collect_slices(operations), operations.len())))?;
            self.write_repairs(staging, &inconsistencies.slots)?;
        }
        Ok(())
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
        let mut repairs = build_task_repairs(boards, &self.task_index, keys);
        // No peer would accept a longer entry, and every later one would wait for it.
        repairs.retain(|repair| (1..=MAX_SLICES_LENGTH).contains(&repair.count_bytes()));
        let entries =
            Vec::from_iter(divide_repairs(&mut repairs).map(|repairs| {
                (join_repairs(repairs), repairs.iter().map(|repair| repair.slot_count).sum())
            }));
        drop(repairs);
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

/// The index for the flushed `state`. Each flush repairs the inconsistent tasks, unless it is a gateway's or that of an
/// earlier release.
fn create_task_index(state: &State) -> TaskIndex {
    match state.role().is_gateway() || state.persistence().needs_upgrade() {
        true => TaskIndex::new(state.role().is_archive()),
        false => TaskIndex::with_consistent_boards(state.role().is_archive(), state.boards().clone()),
    }
}
