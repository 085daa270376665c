//! The entries that create a scenario's boards before its time 0.

use anyhow::{Context, Result};
use rayon::prelude::*;
use ridgesync_core::items::{BoardMap, build_slices, limits};
use ridgesync_core::{BoardId, DeviceId, Dot, Entry, Stamp, WriterId};

use crate::scenario::{Item, Scalar, Scenario};

/// The boards are older than the default retention period at time 0, so nobody relays their entries.
const AGE_S: u64 = 8 * 24 * 3600;
/// An upper bound on the encoded length of an item, a field or a counter, without its text.
const ELEMENT_LENGTH: usize = 16;

/// The ids and entries of a scenario's boards. They depend only on the scenario and on the time.
///
/// Their author is a device outside the scenario, whose id follows those of the scenario's devices.
#[derive(Clone, Debug)]
pub struct InitialBoards {
    /// The id of each board, by index. Ascending.
    pub board_ids: Vec<BoardId>,
    /// One writer's whole entries, in order. Each board has at least one.
    pub entries: Vec<Entry>,
    /// The Unix time of the scenario's time 0.
    pub start_wall_s: u64,
}

impl InitialBoards {
    /// Builds every board.
    pub fn new(scenario: &Scenario, start_wall_s: u64) -> Result<Self> {
        Self::new_partial(scenario, start_wall_s, |_| true)
    }

    /// Builds the boards whose index satisfies `is_needed`. The entries of the others have the same dots and
    /// stamps as in [`InitialBoards::new`] but no slices, so they must not reach a device of the fleet.
    pub fn new_partial(
        scenario: &Scenario,
        start_wall_s: u64,
        is_needed: impl Fn(usize) -> bool + Sync,
    ) -> Result<Self> {
        let author = DeviceId(scenario.devices.len() as u32);
        let first_id = u64::from(author.0) << 40 | u64::from(derive_nonce(author)) << 7;
        let board_ids: Vec<_> = (first_id..).map(BoardId).take(scenario.boards.len()).collect();
        let batches: Vec<(usize, &[Item])> = (scenario.boards.iter().enumerate())
            .flat_map(|(index, board)| split_items(&board.items).into_iter().map(move |items| (index, items)))
            .collect();
        let first_stamp = Stamp::from_seconds(start_wall_s.saturating_sub(AGE_S));
        let build_entry = |(index, &(board, items)): (usize, &(usize, &[Item]))| {
            let dot = Dot::new(WriterId::new(author, derive_nonce(author)), index as u32 + 1);
            let stamp = Stamp(first_stamp.0 + index as u64);
            let slices = match (is_needed(board), items) {
                (false, _) => Vec::new(),
                (true, []) => vec![(board_ids[board], Vec::new())],
                (true, _) => {
                    let operations: Vec<_> =
                        items.iter().map(|item| item.to_create(board_ids[board])).collect();
                    build_slices(&BoardMap::new(), &operations, stamp)
                        .with_context(|| format!("cannot create board {:?}", scenario.boards[board].name))?
                }
            };
            Ok(Entry::new(dot, stamp, Some(&[]), slices.iter().map(|(board, slice)| (*board, &slice[..]))))
        };
        let entries = batches.par_iter().enumerate().map(build_entry).collect::<Result<_>>()?;
        Ok(Self { board_ids, entries, start_wall_s })
    }

    /// Applies the entries to empty boards.
    pub fn build_boards(&self) -> BoardMap {
        let mut boards = BoardMap::new();
        self.entries.iter().for_each(|entry| apply_entry(&mut boards, entry));
        boards
    }
}

pub(super) fn apply_entry(boards: &mut BoardMap, entry: &Entry) {
    for (board, slice) in entry.as_ref().slices() {
        boards.entry(board).or_default().apply_slice(board, entry.stamp, slice);
    }
}

/// A nonce that is repeatable, and as incompressible as the random one of a real process.
pub(super) fn derive_nonce(device: DeviceId) -> u32 {
    xxhash_rust::xxh3::xxh3_64(&device.0.to_le_bytes()) as u32
}

/// Splits `items` into at least one batch, each within the limits of a transaction.
fn split_items(items: &[Item]) -> Vec<&[Item]> {
    let (mut batches, mut start, mut length) = (Vec::new(), 0, 0);
    for (index, item) in items.iter().enumerate() {
        let item_length = estimate_length(item);
        if index - start == limits::MAX_OPERATION_COUNT
            || (index > start && length + item_length > limits::MAX_TRANSACTION_LENGTH)
        {
            batches.push(&items[start..index]);
            (start, length) = (index, 0);
        }
        length += item_length;
    }
    batches.push(&items[start..]);
    batches
}

fn estimate_length(item: &Item) -> usize {
    let get_text_length = |value: &Scalar| if let Scalar::Text(text) = value { text.len() } else { 0 };
    let fields = item.fields.iter().map(|(name, value)| name.len() + get_text_length(value));
    let counters = item.counters.iter().map(|(name, _)| name.len());
    fields.chain(counters).chain([item.id.len()]).map(|length| length + ELEMENT_LENGTH).sum()
}
