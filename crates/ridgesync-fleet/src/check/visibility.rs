//! What one device shows, and the checks of atomicity, causal order and joins at each of its steps.

use fixedbitset::FixedBitSet;

use super::entries::{Frontier, drain_range};
use super::findings::Findings;
use super::run::Run;
use super::step::{Step, create_board_set};
use crate::history::{Record, RecordKind};
use crate::report::Promise;

/// Sums over the shown transactions on one board.
#[derive(Clone, Copy, Default)]
pub(super) struct BoardSums {
    /// Identifies the set of transactions. It is 0 for the empty set.
    pub set_hash: u64,
    pub checksum_change: u32,
}

/// The state that a device's disk holds, as far as its clients have seen it.
#[derive(Clone)]
pub(super) struct Visibility {
    pub active_boards: FixedBitSet,
    /// The replica set: the active boards and those being joined.
    pub requested_boards: FixedBitSet,
    pub shown: FixedBitSet,
    /// The transactions on active boards that are not shown, less those already reported.
    pub absent: FixedBitSet,
    /// What is shown or written here, and everything that happens before it.
    pub closure: Frontier,
    pub sums: Vec<BoardSums>,
}

impl Visibility {
    /// The state at time 0 of a device that stores `boards`.
    pub fn new(run: &Run, boards: &[usize]) -> Self {
        let active_boards = create_board_set(run.entries, boards);
        let mut visibility = Self {
            requested_boards: active_boards.clone(),
            active_boards,
            shown: run.entries.create_empty_set(),
            absent: run.entries.create_empty_set(),
            closure: run.entries.create_empty_frontier(),
            sums: vec![BoardSums::default(); run.scenario.boards.len()],
        };
        visibility.update_absent(run, boards);
        visibility
    }

    /// Marks `entry` as shown, and returns whether it was not before.
    pub fn show(&mut self, run: &Run, entry: u32) -> bool {
        if self.shown.put(entry as usize) {
            return false;
        }
        self.absent.remove(entry as usize);
        let hash = xxhash_rust::xxh3::xxh3_64(&entry.to_le_bytes());
        for &(board, checksum_change) in &run.entries.get(entry).effects {
            let sums = &mut self.sums[board as usize];
            sums.set_hash ^= hash;
            sums.checksum_change = sums.checksum_change.wrapping_add(checksum_change);
        }
        true
    }

    /// Applies and checks `step`, whose boards `active_boards` already reflects. Returns the new entries.
    pub fn apply_step(
        &mut self,
        run: &Run,
        device: usize,
        record: &Record,
        step: &Step,
        findings: &mut Findings,
    ) -> Vec<u32> {
        let entries = run.entries;
        let is_restart = matches!(record.kind, RecordKind::Restart { .. });
        self.update_absent(run, &step.removed_boards);
        self.update_absent(run, &step.activated_boards);
        let mut new_entries: Vec<u32> =
            step.listed.iter().copied().filter(|&entry| self.show(run, entry)).collect();

        for &entry in &step.inside_cut {
            if !self.show(run, entry) {
                continue;
            }
            new_entries.push(entry);
            let is_unchanged =
                |&board: &usize| self.active_boards.contains(board) && !step.replaced_boards.contains(board);
            if let Some(board) = entries.get(entry).boards().find(is_unchanged) {
                let describe = || {
                    format!(
                        "a snapshot shows {}, but {} does not",
                        run.describe(entry),
                        run.get_board_name(board)
                    )
                };
                findings.add(Promise::Join, device, record.at, describe);
            }
        }
        for &entry in step.outside_cut.iter().filter(|&&entry| {
            let is_preceding =
                entries.is_within(entry, &self.closure) && !run.is_order_written_off(entry, record.at);
            is_preceding || self.shown[entry as usize]
        }) {
            let (promise, subject) = if is_restart {
                (Promise::Saved, "the restarted device")
            } else {
                (Promise::Join, "a snapshot")
            };
            let describe = || {
                format!(
                    "{subject} lacks {}, which was written or shown here, or precedes what was",
                    run.describe(entry)
                )
            };
            findings.add(promise, device, record.at, describe);
        }

        let mut excused = Vec::new();
        for &entry in &new_entries {
            self.extend_closure(run, entry, |missing| {
                if run.is_order_written_off(missing, record.at) {
                    return excused.push(missing);
                }
                let is_on_joined_board =
                    entries.get(missing).boards().any(|board| step.activated_boards.contains(&board));
                let promise = if is_on_joined_board { Promise::Join } else { Promise::Causal };
                findings.add(promise, device, record.at, || {
                    format!("shows {} without its predecessor {}", run.describe(entry), run.describe(missing))
                });
            });
        }
        // They are still to be delivered.
        self.absent.extend(excused.into_iter().map(|entry| entry as usize));
        new_entries
    }

    /// Adds `entry` to `closure`, and reports each predecessor that an active board lacks.
    pub fn extend_closure(&mut self, run: &Run, entry: u32, mut report_missing: impl FnMut(u32)) {
        let visit_range = |range| drain_range(&mut self.absent, range, &mut report_missing);
        run.causality.extend_closure(run.entries, &mut self.closure, entry, visit_range);
    }

    fn update_absent(&mut self, run: &Run, boards: &[usize]) {
        for &entry in boards.iter().flat_map(|&board| &run.entries.by_board[board]) {
            let is_on_active_board =
                run.entries.get(entry).boards().any(|board| self.active_boards.contains(board));
            self.absent.set(entry as usize, is_on_active_board && !self.shown[entry as usize]);
        }
    }
}
