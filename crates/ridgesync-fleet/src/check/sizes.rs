//! Upper estimates of what a meeting must carry and a relay must store: uncompressed, several times the wire's.

use fixedbitset::FixedBitSet;
use foldhash::HashMap;

use super::authorship::OwnEntry;
use super::entry_set::EntrySet;
use super::item_logs::ItemLogs;
use super::run::Run;
use crate::scenario::{Action, EventKind, Fields, Scalar};

const BYTES_PER_ENTRY: usize = 40;
const BYTES_PER_OPERATION: usize = 24;
const BYTES_PER_MOVE: usize = 120;
const BYTES_PER_REPAIR: usize = 200;
/// What a board keeps of an item that it holds or once held, besides its id and values.
const BYTES_PER_SLOT: usize = 48;
/// What a relay's memory has in addition: the stamp and dot of each field, and the keys and addresses of a moved task.
const BYTES_PER_STORED_FIELD: usize = 6;
const BYTES_PER_MOVED_SLOT: usize = 60;

pub(super) struct Sizes {
    /// The size of all entries below each index.
    cumulative_bytes: Vec<usize>,
    /// By board: its state at the end plus its whole history, since a peer may send either.
    board_bytes: Vec<usize>,
    /// By device: the boards that are in its replica set at any time.
    boards_by_device: Vec<FixedBitSet>,
    /// By board: its slots at the end, as a relay stores them.
    stored_boards: Vec<StoredBoard>,
}

#[derive(Default)]
struct StoredBoard {
    /// All but the values of `moved_values`.
    byte_count: usize,
    /// The bytes of the values of each task that has moved to or from the board. Only one of its boards stores them.
    moved_values: Vec<(u32, usize)>,
}

impl Sizes {
    pub fn new(run: &Run, logs: &ItemLogs) -> Self {
        let mut cumulative_bytes = vec![0];
        for own in &run.entries.details {
            cumulative_bytes.push(cumulative_bytes[cumulative_bytes.len() - 1] + estimate_entry(run, own));
        }
        let mut boards_by_device: Vec<FixedBitSet> =
            run.initial_boards.iter().map(|boards| boards.iter().copied().collect()).collect();
        for event in &run.scenario.events {
            if let EventKind::Join { device, board } = event.kind {
                boards_by_device[device].grow_and_insert(board);
            }
        }
        let mut sizes =
            Self { cumulative_bytes, board_bytes: Vec::new(), boards_by_device, stored_boards: Vec::new() };
        for board in 0..run.scenario.boards.len() {
            let history = run.entries.by_board[board].iter().map(|&entry| sizes.get_entry_bytes(entry));
            sizes.board_bytes.push(estimate_state(run, logs, board) + history.sum::<usize>());
            sizes.stored_boards.push(estimate_stored_board(run, logs, board));
        }
        sizes
    }

    /// The size of all entries of the run.
    pub fn get_total_bytes(&self) -> usize {
        self.cumulative_bytes[self.cumulative_bytes.len() - 1]
    }

    pub fn get_entry_bytes(&self, entry: u32) -> usize {
        self.cumulative_bytes[entry as usize + 1] - self.cumulative_bytes[entry as usize]
    }

    pub fn sum_entry_bytes(&self, entries: &EntrySet) -> usize {
        let get_offset = |entry: u32| self.cumulative_bytes[entry as usize];
        entries.ranges().map(|range| get_offset(range.end) - get_offset(range.start)).sum()
    }

    /// What brings all of `devices` up to date from any earlier state.
    pub fn sum_board_bytes(&self, devices: impl Iterator<Item = usize>) -> usize {
        self.collect_boards(devices).ones().map(|board| self.board_bytes[board]).sum()
    }

    /// What the boards of `devices` take of a relay budget at the end.
    pub fn sum_state_bytes(&self, devices: impl Iterator<Item = usize>) -> usize {
        let boards = self.collect_boards(devices);
        let stored = || boards.ones().map(|board| &self.stored_boards[board]);
        let moved_values: HashMap<u32, usize> =
            stored().flat_map(|board| board.moved_values.iter().copied()).collect();
        stored().map(|board| board.byte_count).sum::<usize>() + moved_values.values().sum::<usize>()
    }

    fn collect_boards(&self, devices: impl Iterator<Item = usize>) -> FixedBitSet {
        let mut boards = FixedBitSet::new();
        devices.for_each(|device| boards.union_with(&self.boards_by_device[device]));
        boards
    }
}

fn estimate_entry(run: &Run, own: &OwnEntry) -> usize {
    let sizes = own.operations.iter().map(|sent| {
        let payload_bytes = match &sent.operation.action {
            Action::Create { fields, .. } | Action::Set { fields } => {
                list_field_sizes(fields).map(|(_, size)| size).sum()
            }
            Action::Move { .. } => BYTES_PER_MOVE,
            Action::Add { .. } | Action::Delete => 0,
        };
        BYTES_PER_OPERATION + run.catalog.get_item_id(sent.item).len() + payload_bytes
    });
    if own.operations.is_empty() { BYTES_PER_REPAIR } else { BYTES_PER_ENTRY + sizes.sum::<usize>() }
}

/// A slot for each item that `board` ever held, with the largest value that was written there to each field.
fn estimate_state(run: &Run, logs: &ItemLogs, board: usize) -> usize {
    let estimate_slot = |item| {
        let fields = find_largest_fields(run, logs, item, |written_board| written_board == board);
        BYTES_PER_SLOT + run.catalog.get_item_id(item).len() + fields.values().sum::<usize>()
    };
    list_items(run, logs, board).map(estimate_slot).sum()
}

/// Unlike a meeting's, a relay's copy is not compressed. Each slot of a task has the name and the stamp of every field,
/// on whichever board that was written.
fn estimate_stored_board(run: &Run, logs: &ItemLogs, board: usize) -> StoredBoard {
    let mut stored = StoredBoard::default();
    for item in list_items(run, logs, board) {
        let fields = find_largest_fields(run, logs, item, |_| true);
        let name_bytes: usize = fields.keys().map(|name| name.len()).sum();
        let value_bytes = fields.values().sum::<usize>() - name_bytes;
        let log = logs.get_log(item);
        // The fields of an unchanged item share the stamp of its create.
        let stamp_bytes = if log.is_empty() { 0 } else { BYTES_PER_STORED_FIELD * fields.len() };
        stored.byte_count += BYTES_PER_SLOT + run.catalog.get_item_id(item).len() + name_bytes + stamp_bytes;
        if log.iter().any(|logged| matches!(logged.operation.action, Action::Move { .. })) {
            stored.byte_count += BYTES_PER_MOVED_SLOT;
            stored.moved_values.push((item, value_bytes));
        } else {
            stored.byte_count += value_bytes;
        }
    }
    stored
}

/// The items that `board` ever held.
fn list_items(run: &Run, logs: &ItemLogs, board: usize) -> impl Iterator<Item = u32> {
    let initial_items = run.catalog.get_initial_items(board);
    let later_items = logs.items_by_board[board].iter().copied();
    initial_items.clone().chain(later_items.filter(move |item| !initial_items.contains(item)))
}

/// For each field of `item`, the size of its name and of the largest value that was written on a board which `is_counted`.
fn find_largest_fields<'a>(
    run: &'a Run,
    logs: &'a ItemLogs,
    item: u32,
    is_counted: impl Fn(usize) -> bool,
) -> HashMap<&'a str, usize> {
    let initial = run.catalog.find_initial_position(item).filter(|(board, _)| is_counted(*board));
    let initial = initial.map(|(board, index)| &run.scenario.boards[board].items[index].fields);
    let operations = logs.get_log(item).iter().filter(|logged| is_counted(logged.operation.board));
    let writes = initial.into_iter().chain(operations.filter_map(|logged| logged.get_fields()));
    let mut largest = HashMap::<&str, usize>::default();
    for (name, size) in writes.flat_map(list_field_sizes) {
        largest.entry(name).and_modify(|largest| *largest = size.max(*largest)).or_insert(size);
    }
    largest
}

fn list_field_sizes(fields: &Fields) -> impl Iterator<Item = (&str, usize)> {
    let get_size = |value: &Scalar| if let Scalar::Text(text) = value { text.len() } else { 8 };
    fields.iter().map(move |(name, value)| (name, name.len() + get_size(value)))
}
