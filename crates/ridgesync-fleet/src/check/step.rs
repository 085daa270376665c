//! The meaning of one record for what a device shows. Both passes over a device use it.

use fixedbitset::FixedBitSet;
use foldhash::HashMap;
use ridgesync_core::WriterId;

use super::entries::Entries;
use crate::history::{Record, RecordKind};

/// One atomic step of a device's visible state.
#[derive(Default)]
pub(super) struct Step {
    /// The repairs that the change stream listed, and the transactions that it listed on active boards.
    pub listed: Vec<u32>,
    /// The transactions on `replaced_boards` that are in the visible cut, and those that are not.
    pub inside_cut: Vec<u32>,
    pub outside_cut: Vec<u32>,
    /// The last entry of each writer in the cut of a snapshot. A restart has none.
    pub snapshot_heads: Vec<u32>,
    pub replaced_boards: FixedBitSet,
    pub activated_boards: Vec<usize>,
    pub removed_boards: Vec<usize>,
}

impl Step {
    /// Interprets a change or a restart, and updates `active_boards`. Other records are empty steps.
    pub fn new(entries: &Entries, record: &Record, active_boards: &mut FixedBitSet) -> Self {
        let mut step = Self::default();
        let (replaced_boards, removed_boards) = match &record.kind {
            RecordKind::Change { replaced_boards, removed_boards } => {
                (replaced_boards, removed_boards.clone())
            }
            RecordKind::Restart { active_boards: remaining, .. } => {
                (remaining, active_boards.ones().collect())
            }
            _ => return step,
        };
        step.replaced_boards = replaced_boards.iter().copied().collect();
        step.removed_boards = removed_boards;
        step.removed_boards
            .retain(|&board| !step.replaced_boards.contains(board) && active_boards.contains(board));
        step.removed_boards.iter().for_each(|&board| active_boards.remove(board));
        step.activated_boards =
            step.replaced_boards.ones().filter(|&board| !active_boards.put(board)).collect();

        let listed = record.transactions.iter().filter_map(|&dot| entries.find(dot));
        let is_visible = |&entry: &u32| {
            entries.get(entry).is_repair()
                || entries.get(entry).boards().any(|board| active_boards.contains(board))
        };
        step.listed = listed.filter(is_visible).collect();

        if matches!(record.kind, RecordKind::Change { .. }) {
            step.snapshot_heads = record.cut.iter().filter_map(|&dot| entries.find(dot)).collect();
        }
        let cut: HashMap<WriterId, u32> = record.cut.iter().map(|dot| (dot.writer, dot.sequence)).collect();
        let candidates = step.replaced_boards.ones().flat_map(|board| &entries.by_board[board]);
        (step.inside_cut, step.outside_cut) = candidates.partition(|&&entry| {
            let dot = entries.get_detail(entry).dot;
            cut.get(&dot.writer).is_some_and(|&sequence| dot.sequence <= sequence)
        });
        step
    }

    /// Every entry that the step says is shown, with repetitions.
    pub fn shown_entries(&self) -> impl Iterator<Item = u32> {
        self.listed.iter().chain(&self.inside_cut).copied()
    }
}

/// The set of `boards`, with room for all of a scenario's.
pub(super) fn create_board_set(entries: &Entries, boards: &[usize]) -> FixedBitSet {
    let mut set = FixedBitSet::with_capacity(entries.by_board.len());
    set.extend(boards.iter().copied());
    set
}
