//! Builds the entry that repairs several tasks.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use foldhash::HashMap;
use smallvec::SmallVec;

use super::repair_scope::{MAX_UNIFORM_LENGTH, RepairScope};
use super::{Birth, BoardMap, ItemKey, TaskIndex, parse_slice};
use crate::types::parallel::map_items;
use crate::{BoardId, EntryRef};

/// The most repairs of one task in one step. A task of unknown birth can need one for each of its due slots, and one for minimum
/// versions. The limit matters for slices from a faulty peer, which can leave slots that no repair makes consistent.
pub const MAX_REPAIR_ROUND_COUNT: usize = 16;

/// The slices of one entry that repairs each task in `slots`, ascending by board. `index` must be current.
pub fn build_repair<'a>(
    boards: &'a BoardMap,
    index: &TaskIndex,
    slots: impl IntoIterator<Item = (BoardId, ItemKey<'a>)>,
) -> Vec<(BoardId, Vec<u8>)> {
    build_repair_with_limit(boards, index, slots, MAX_UNIFORM_LENGTH)
}

/// Like [`build_repair`]. If a task's keys and field names would take more than `max_uniform_length` bytes on all its
/// boards, each board gets only those that change its slot.
pub fn build_repair_with_limit<'a>(
    boards: &'a BoardMap,
    index: &TaskIndex,
    slots: impl IntoIterator<Item = (BoardId, ItemKey<'a>)>,
    max_uniform_length: usize,
) -> Vec<(BoardId, Vec<u8>)> {
    let mut boards_by_key: BTreeMap<ItemKey<'_>, Vec<BoardId>> = BTreeMap::new();
    for (board, key) in slots {
        boards_by_key.entry(key).or_default().push(board);
    }
    let build_task_repair = |(key, start_boards): (_, Vec<_>)| {
        TaskRepair::from_boards(boards, index, key, &start_boards, max_uniform_length)
    };
    join_repairs(&mut Vec::from_iter(boards_by_key.into_iter().map(build_task_repair)))
}

/// The repair of each task in `slots`, in the order of their first slots. No repair changes the slots of another, so they can
/// be applied in any order. `index` must be current.
pub fn build_task_repairs<'a>(
    boards: &'a BoardMap,
    index: &TaskIndex,
    slots: impl IntoIterator<Item = (BoardId, ItemKey<'a>)>,
) -> Vec<TaskRepair<'a>> {
    let (mut tasks, mut task_indexes) =
        (Vec::<(ItemKey<'_>, SmallVec<[BoardId; 2]>)>::new(), HashMap::default());
    for (board, key) in slots {
        let task_index = *task_indexes.entry(key).or_insert(tasks.len());
        if task_index == tasks.len() {
            tasks.push((key, SmallVec::new()));
        }
        tasks[task_index].1.push(board);
    }
    map_items(&tasks, index.stores_every_board(), |(key, start_boards)| {
        TaskRepair::from_boards(boards, index, *key, start_boards, MAX_UNIFORM_LENGTH)
    })
}

/// The encoded operations that repair one task.
pub struct TaskRepair<'a> {
    key: ItemKey<'a>,
    /// The number of slots for which it was requested.
    pub slot_count: usize,
    bytes: Vec<u8>,
    /// The board of each operation, and its range in `bytes`.
    operations: SmallVec<[(BoardId, Range<usize>); 4]>,
}

impl<'a> TaskRepair<'a> {
    /// The length of its operations. It is 0 if the task gets no repair.
    pub fn count_bytes(&self) -> usize {
        self.bytes.len()
    }

    /// A repair without operations, for `slot_count` slots of `key`.
    pub(super) fn new(key: ItemKey<'a>, slot_count: usize) -> Self {
        Self { key, slot_count, bytes: Vec::new(), operations: SmallVec::new() }
    }

    /// Adds the operation on `board` that `write` encodes.
    pub(super) fn push_operation(&mut self, board: BoardId, write: impl FnOnce(&mut Vec<u8>)) {
        let start = self.bytes.len();
        write(&mut self.bytes);
        self.operations.push((board, start..self.bytes.len()));
    }

    /// The encoded operations, each with its board.
    pub(super) fn list_operations(&self) -> impl Iterator<Item = (BoardId, &[u8])> {
        self.operations.iter().map(|(board, range)| (*board, &self.bytes[range.clone()]))
    }

    fn from_boards(
        boards: &'a BoardMap,
        index: &TaskIndex,
        key: ItemKey<'a>,
        start_boards: &[BoardId],
        max_uniform_length: usize,
    ) -> Self {
        let mut repair = Self::new(key, start_boards.len());
        // Unlinked slots of unknown birth may be different items, so each has a repair of its own.
        let group_length = if key.birth == Birth::Unknown { 1 } else { start_boards.len() };
        let mut repaired_boards = BTreeSet::new();
        for group in start_boards.chunks(group_length) {
            // The keys lead from the board of the create through the forwarding records, which also list lost moves.
            let known_boards = key.birth.board().into_iter().chain(index.list_boards(key));
            let mut scope = RepairScope::new(boards, known_boards.chain(group.iter().copied()), key);
            if index.is_ambiguous(boards, key, &scope) {
                continue;
            }
            scope.repeats_marks = index.repeats_marks();
            let Some(winner) = scope.find_winner() else { continue };
            let operations = scope.build_operations(winner, max_uniform_length);
            // A slice has one operation per key. A slot that this skips is found again once the entry is applied.
            if operations.iter().all(|(board, _)| !repaired_boards.contains(board)) {
                for (board, operation) in &operations {
                    repaired_boards.insert(*board);
                    repair.push_operation(*board, |bytes| operation.write(bytes));
                }
            }
        }
        repair
    }
}

/// The slices of one entry with `repairs`, ascending by board. It sorts `repairs`.
pub fn join_repairs(repairs: &mut [TaskRepair<'_>]) -> Vec<(BoardId, Vec<u8>)> {
    repairs.sort_unstable_by_key(|repair| repair.key);
    let mut slices: BTreeMap<BoardId, Vec<u8>> = BTreeMap::new();
    for (board, operation) in repairs.iter().flat_map(TaskRepair::list_operations) {
        slices.entry(board).or_default().extend_from_slice(operation);
    }
    slices.into_iter().collect()
}

/// The slices, ascending by board, of encoded `operations` that are ascending by key.
pub fn collect_slices(operations: &[(BoardId, Vec<u8>)]) -> Vec<(BoardId, Vec<u8>)> {
    let mut slices: BTreeMap<BoardId, Vec<u8>> = BTreeMap::new();
    operations.iter().for_each(|(board, operation)| slices.entry(*board).or_default().extend(operation));
    slices.into_iter().collect()
}

/// Whether the engine wrote `entry`, and no client.
pub fn is_repair(entry: EntryRef<'_>) -> bool {
    let mut operations = entry.slices().flat_map(|(_, slice)| parse_slice(slice));
    operations.next().is_some_and(|operation| operation.effect.is_maintenance())
}
