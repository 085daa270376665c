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

pub(super) struct Sizes {
    /// The size of all entries below each index.
    cumulative_bytes: Vec<usize>,
    /// By board: its state at the end plus its whole history, since a peer may send either.
    board_bytes: Vec<usize>,
    /// By device: the boards that are in its replica set at any time.
    boards_by_device: Vec<FixedBitSet>,
    /// By board: its state at the end.
    state_bytes: Vec<usize>,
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
            Self { cumulative_bytes, board_bytes: Vec::new(), boards_by_device, state_bytes: Vec::new() };
        for board in 0..run.scenario.boards.len() {
            let history = run.entries.by_board[board].iter().map(|&entry| sizes.get_entry_bytes(entry));
            let (history_bytes, state_bytes) = (history.sum::<usize>(), estimate_state(run, logs, board));
            sizes.board_bytes.push(state_bytes + history_bytes);
            sizes.state_bytes.push(state_bytes);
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

    /// The state of the boards of `devices` at the end.
    pub fn sum_state_bytes(&self, devices: impl Iterator<Item = usize>) -> usize {
        self.collect_boards(devices).ones().map(|board| self.state_bytes[board]).sum()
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
    let initial_items = run.catalog.get_initial_items(board);
    let later_items = logs.items_by_board[board].iter().copied().filter(|item| !initial_items.contains(item));
    let initial_fields = run.scenario.boards[board].items.iter().map(|item| Some(&item.fields));
    let estimate_slot = |(item, initial): (u32, Option<&Fields>)| {
        let operations = logs.get_log(item).iter().filter(|logged| logged.operation.board == board);
        let mut largest = HashMap::<&str, usize>::default();
        let writes = initial.into_iter().chain(operations.filter_map(|logged| logged.get_fields()));
        for (name, size) in writes.flat_map(list_field_sizes) {
            largest.entry(name).and_modify(|largest| *largest = size.max(*largest)).or_insert(size);
        }
        BYTES_PER_SLOT + run.catalog.get_item_id(item).len() + largest.values().sum::<usize>()
    };
    initial_items
        .clone()
        .zip(initial_fields)
        .chain(later_items.map(|item| (item, None)))
        .map(estimate_slot)
        .sum()
}

fn list_field_sizes(fields: &Fields) -> impl Iterator<Item = (&str, usize)> {
    let get_size = |value: &Scalar| if let Scalar::Text(text) = value { text.len() } else { 8 };
    fields.iter().map(move |(name, value)| (name, name.len() + get_size(value)))
}
