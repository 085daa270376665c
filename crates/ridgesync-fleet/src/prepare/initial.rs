//! The entries that create a scenario's boards before its time 0.

use anyhow::{Context, Result};
use rayon::prelude::*;
use ridgesync_core::items::{BoardMap, apply_entry, assign_dot, build_slices, limits};
use ridgesync_core::{BoardId, DeviceId, Dot, Entry, Stamp, WriterId};

use crate::scenario::{Item, Scalar, Scenario};

/// The boards are older than the default retention period at time 0, so nobody relays their entries.
const AGE_S: u64 = 8 * 24 * 3600;
/// An upper bound on the encoded length of an item, a field or a counter, without its text.
const ELEMENT_LENGTH: usize = 16;

/// The items of one transaction, by board index.
type Batch<'a> = Vec<(usize, &'a [Item])>;

/// The ids and entries of a scenario's boards. They depend only on the scenario and on the time.
///
/// Their author is a device outside the scenario, whose id follows those of the scenario's devices.
#[derive(Clone, Debug)]
pub struct InitialBoards {
    /// The id of each board, by index. Ascending.
    pub board_ids: Vec<BoardId>,
    /// One writer's whole entries, in order: the largest transactions allowed, as in a bulk import.
    pub entries: Vec<Entry>,
    /// The Unix time of the scenario's time 0.
    pub start_wall_s: u64,
}

impl InitialBoards {
    /// Builds every board.
    pub fn new(scenario: &Scenario, start_wall_s: u64) -> Result<Self> {
        Self::new_partial(scenario, start_wall_s, |_| true)
    }

    /// Builds the boards whose index satisfies `is_needed`. The entries have the same dots and stamps as in
    /// [`InitialBoards::new`] but lack the other boards' slices, so they must not reach a device of the fleet.
    pub fn new_partial(
        scenario: &Scenario,
        start_wall_s: u64,
        is_needed: impl Fn(usize) -> bool + Sync,
    ) -> Result<Self> {
        let author = DeviceId(scenario.devices.len() as u32);
        let first_id = BoardId::new(author, u64::from(derive_nonce(author, 0)) << 7).0;
        let board_ids: Vec<_> = (first_id..).map(BoardId).take(scenario.boards.len()).collect();
        let first_stamp = Stamp::from_seconds(start_wall_s.saturating_sub(AGE_S));
        let build_entry = |(index, batch): (usize, Batch<'_>)| {
            let dot = Dot::new(derive_writer(author, 0), index as u32 + 1);
            let stamp = Stamp::from_bits(first_stamp.to_bits() + index as u64);
            let mut slices = Vec::new();
            for (board, items) in batch.into_iter().filter(|(board, _)| is_needed(*board)) {
                let operations: Vec<_> = items.iter().map(|item| item.to_create(board_ids[board])).collect();
                slices.extend(match items {
                    [] => vec![(board_ids[board], Vec::new())],
                    _ => build_slices(&BoardMap::new(), &operations, stamp)
                        .with_context(|| format!("cannot create board {:?}", scenario.boards[board].name))?,
                });
            }
            assign_dot(&mut slices, stamp, dot);
            Ok(Entry::new(dot, stamp, Some(&[]), slices.iter().map(|(board, slice)| (*board, &slice[..]))))
        };
        let entries =
            split_items(scenario).into_par_iter().enumerate().map(build_entry).collect::<Result<_>>()?;
        Ok(Self { board_ids, entries, start_wall_s })
    }

    /// Applies the entries to empty boards.
    pub fn build_boards(&self) -> BoardMap {
        let mut boards = BoardMap::new();
        self.entries.iter().for_each(|entry| apply_entry(&mut boards, entry));
        boards
    }
}

/// The writer of the run of `device` at `run_index`, counting from its first.
pub(super) fn derive_writer(device: DeviceId, run_index: u32) -> WriterId {
    let previous = WriterId::from_ordinal(
        device,
        (WriterId::FIRST_ORDINAL - 1).saturating_add(run_index).min(WriterId::MAX_ORDINAL),
        0,
    );
    WriterId::create_successor(device, Some(previous), derive_nonce(device, run_index).into())
}

/// A nonce that is repeatable, and as incompressible as the random one of a real process.
fn derive_nonce(device: DeviceId, run_index: u32) -> u32 {
    xxhash_rust::xxh3::xxh3_64_with_seed(&device.0.to_le_bytes(), run_index.into()) as u32
}

/// Splits the items of all boards into batches within the limits of a transaction.
///
/// The checker takes a board's set-up as atomic, so only a board that exceeds the limits by itself is split.
fn split_items(scenario: &Scenario) -> Vec<Batch<'_>> {
    let (mut batches, mut batch) = (Vec::new(), Batch::new());
    let (mut item_count, mut length) = (0, 0);
    let exceeds_limits = |item_count, length| {
        item_count > limits::MAX_OPERATION_COUNT || length > limits::MAX_TRANSACTION_LENGTH
    };
    for (board, items) in scenario.boards.iter().map(|board| &board.items).enumerate() {
        let board_length: usize = items.iter().map(estimate_length).sum();
        if !batch.is_empty() && exceeds_limits(item_count + items.len(), length + board_length) {
            batches.push(std::mem::take(&mut batch));
            (item_count, length) = (0, 0);
        }
        let mut start = 0;
        for (index, item_length) in items.iter().map(estimate_length).enumerate() {
            (item_count, length) = (item_count + 1, length + item_length);
            if exceeds_limits(item_count, length) {
                batch.push((board, &items[start..index]));
                batches.push(std::mem::take(&mut batch));
                (start, item_count, length) = (index, 1, item_length);
            }
        }
        batch.push((board, &items[start..]));
        if batch.len() == limits::MAX_BOARD_COUNT || board + 1 == scenario.boards.len() {
            batches.push(std::mem::take(&mut batch));
            (item_count, length) = (0, 0);
        }
    }
    batches
}

fn estimate_length(item: &Item) -> usize {
    let get_text_length = |value: &Scalar| if let Scalar::Text(text) = value { text.len() } else { 0 };
    let fields = item.fields.iter().map(|(name, value)| name.len() + get_text_length(value));
    let counters = item.counters.iter().map(|(name, _)| name.len());
    fields.chain(counters).chain([item.id.len()]).map(|length| length + ELEMENT_LENGTH).sum()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::generate::{GenerateOptions, generate_scenario};

    #[test]
    fn each_small_board_is_in_one_batch() {
        let options = GenerateOptions { tablets: 60, hours: 1.0, ..GenerateOptions::default() };
        let scenario = generate_scenario(&options).unwrap();
        let batches = split_items(&scenario);
        assert!(batches.len() > 1);
        let parts = batches.iter().flatten().map(|(board, items)| (*board, items.len()));
        assert!(parts.eq(scenario.boards.iter().map(|board| board.items.len()).enumerate()));
    }
}
