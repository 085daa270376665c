//! What recorders and the checker need to know about a scenario, with items numbered densely.

use std::ops::Range;

use fixedbitset::FixedBitSet;
use indexmap::IndexSet;
use rayon::prelude::*;
use ridgesync_core::WriterId;

use super::hashes::{list_initial_hashes, sum_hashes};
use crate::scenario::{Action, Counters, EventKind, ItemSelector, Scenario, Text};

/// Stands for an id that the scenario never names.
const UNKNOWN_ITEM: u32 = u32::MAX;
/// The later of two items with one id on a board shows with `~` and this many hexadecimal digits.
const SUFFIX_DIGIT_COUNT: usize = 8;
/// Sums of amounts below this stay far from the saturation of a 64-bit counter.
const MAX_LINEAR_AMOUNT: u64 = 1 << 36;
/// Up to this many devices, each records its final boards item by item.
const MAX_FULLY_DETAILED_DEVICE_COUNT: usize = 64;
/// In a larger fleet without an archive, this many holders of each board do.
const DETAILED_HOLDER_COUNT: usize = 2;

/// An index of one scenario. Initial items are numbered in the order of their boards, then other ids.
#[derive(Debug)]
pub struct Catalog {
    fingerprint: u64,
    item_ids: IndexSet<Text, foldhash::fast::RandomState>,
    /// The first initial item of each board, and the number of initial items at the end.
    board_starts: Vec<u32>,
    initial_hashes: Vec<u64>,
    permanent_supplies: FixedBitSet,
    /// For each board, the devices that have a scripted transaction on it, ascending.
    authors: Vec<Vec<u32>>,
    /// For each board, the devices that record its final state item by item.
    detailed_readers: Vec<Vec<usize>>,
    device_count: usize,
    has_indexed_devices: bool,
}

impl Catalog {
    /// Indexes `scenario`.
    pub fn new(scenario: &Scenario) -> Self {
        let mut catalog = Self {
            fingerprint: compute_fingerprint(scenario),
            item_ids: IndexSet::default(),
            board_starts: vec![0],
            initial_hashes: Vec::new(),
            permanent_supplies: FixedBitSet::new(),
            authors: vec![Vec::new(); scenario.boards.len()],
            detailed_readers: list_detailed_readers(scenario),
            device_count: scenario.devices.len(),
            has_indexed_devices: false,
        };
        for board in &scenario.boards {
            catalog.item_ids.extend(board.items.iter().map(|item| item.id.clone()));
            catalog.board_starts.push(catalog.item_ids.len() as u32);
        }
        catalog.index_operations(scenario);
        let items: Vec<_> = scenario.boards.iter().flat_map(|board| &board.items).collect();
        catalog.initial_hashes = (items.par_iter().enumerate())
            .map(|(index, item)| {
                sum_hashes(list_initial_hashes(item, catalog.is_permanent_supply(index as u32)))
            })
            .collect();
        catalog
    }

    /// Declares that the engine's id of each device is its index, and that a device enrolled anew has a
    /// higher id than all of these. A join then records only the part of the cut that concerns its boards.
    pub fn with_indexed_devices(self) -> Self {
        Self { has_indexed_devices: true, ..self }
    }

    pub(crate) fn fingerprint(&self) -> u64 {
        self.fingerprint
    }

    pub(crate) fn item_count(&self) -> usize {
        self.item_ids.len()
    }

    /// Items that were created independently with one id share its number, although the later shows with a suffix.
    pub(crate) fn find_item(&self, id: &str) -> u32 {
        let is_suffix = |text: &str| {
            text.len() == SUFFIX_DIGIT_COUNT && text.bytes().all(|byte| byte.is_ascii_hexdigit())
        };
        let find_without_suffix = || {
            let (base, _) = id.rsplit_once('~').filter(|(_, suffix)| is_suffix(suffix))?;
            self.item_ids.get_index_of(base)
        };
        self.item_ids.get_index_of(id).or_else(find_without_suffix).map_or(UNKNOWN_ITEM, |index| index as u32)
    }

    pub(crate) fn get_item_id(&self, item: u32) -> &str {
        self.item_ids.get_index(item as usize).map_or("an id that no client sent", Text::as_str)
    }

    pub(crate) fn get_initial_items(&self, board: usize) -> Range<u32> {
        self.board_starts[board]..self.board_starts[board + 1]
    }

    /// The board on which `item` starts, and its index there.
    pub(crate) fn find_initial_position(&self, item: u32) -> Option<(usize, usize)> {
        let board = self.board_starts.partition_point(|&start| start <= item) - 1;
        (board + 1 < self.board_starts.len()).then(|| (board, (item - self.board_starts[board]) as usize))
    }

    pub(crate) fn get_initial_hash(&self, item: u32) -> u64 {
        self.initial_hashes[item as usize]
    }

    /// Whether `item` is a supply that is created once and never deleted, so that its counts are plain sums.
    pub(crate) fn is_permanent_supply(&self, item: u32) -> bool {
        self.permanent_supplies.contains(item as usize)
    }

    /// Whether `writer` might have committed a scripted transaction on one of `boards`, or is one whose repairs
    /// are followed into snapshots: an archive, or any device of a small fleet.
    pub(super) fn might_write(&self, writer: WriterId, boards: &[usize]) -> bool {
        let device = writer.device().0;
        !self.has_indexed_devices
            || device as usize >= self.device_count
            || boards.iter().any(|&board| {
                self.is_detailed_reader(device as usize, board)
                    || self.authors[board].binary_search(&device).is_ok()
            })
    }

    pub(super) fn is_detailed_reader(&self, device: usize, board: usize) -> bool {
        self.device_count <= MAX_FULLY_DETAILED_DEVICE_COUNT || self.detailed_readers[board].contains(&device)
    }

    fn index_operations(&mut self, scenario: &Scenario) {
        let is_linear = |amount: i64| amount.unsigned_abs() < MAX_LINEAR_AMOUNT;
        let is_linear_supply =
            |counters: &Counters| !counters.is_empty() && counters.iter().all(|(_, &value)| is_linear(value));
        let initial_items = scenario.boards.iter().flat_map(|board| &board.items);
        // `None` until the item's first origin, then whether it still counts as a permanent supply.
        let mut states: Vec<Option<bool>> =
            initial_items.map(|item| Some(is_linear_supply(&item.counters))).collect();
        for event in &scenario.events {
            let EventKind::Transaction { device, operations } = &event.kind else { continue };
            for operation in operations {
                for board in operation.boards() {
                    if let Err(index) = self.authors[board].binary_search(&(*device as u32)) {
                        self.authors[board].insert(index, *device as u32);
                    }
                }
                let ItemSelector::Id(id) = &operation.item else { continue };
                let item = self.item_ids.insert_full(id.clone()).0;
                states.resize(self.item_ids.len(), None);
                match &operation.action {
                    Action::Create { counters, .. } => {
                        states[item] = Some(states[item].is_none() && is_linear_supply(counters));
                    }
                    Action::Add { delta, .. } if is_linear(*delta) => {}
                    Action::Add { .. } | Action::Delete => states[item] = Some(false),
                    Action::Set { .. } | Action::Move { .. } => {}
                }
            }
        }
        self.permanent_supplies = (0..states.len()).filter(|&item| states[item] == Some(true)).collect();
    }
}

fn list_detailed_readers(scenario: &Scenario) -> Vec<Vec<usize>> {
    let archives: Vec<usize> =
        (0..scenario.devices.len()).filter(|&device| scenario.devices[device].archive).collect();
    let holder_count = if archives.is_empty() { DETAILED_HOLDER_COUNT } else { 0 };
    let boards = scenario.boards.iter();
    boards
        .map(|board| archives.iter().chain(board.holders.iter().take(holder_count)).copied().collect())
        .collect()
}

/// Tells scenarios apart, so that a history is not checked against the wrong one.
fn compute_fingerprint(scenario: &Scenario) -> u64 {
    let mut hasher = xxhash_rust::xxh3::Xxh3::new();
    hasher.update(scenario.to_string().as_bytes());
    scenario.events.iter().for_each(|event| hasher.update(&event.at.to_le_bytes()));
    hasher.digest()
}
