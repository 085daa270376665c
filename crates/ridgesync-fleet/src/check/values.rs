//! Checks the items that reads showed against the item rules, and against other devices' reads.

use std::collections::BTreeMap;

use fixedbitset::FixedBitSet;
use foldhash::{HashMap, HashSet};
use rayon::prelude::*;

use super::device::DeviceResult;
use super::findings::Findings;
use super::item_logs::{ItemLogs, LoggedOperation};
use super::item_rules::{ItemModel, Reach, is_log_sequential};
use super::observation::{DetailedRead, Observation};
use super::run::Run;
use crate::history::{ValueHash, list_initial_hashes};
use crate::report::Promise;

pub(super) struct ValueChecker<'a> {
    pub run: &'a Run<'a>,
    pub logs: &'a ItemLogs<'a>,
    non_sequential_items: FixedBitSet,
    /// The item and the index in its log of each delete that a device had applied while it showed that item.
    lost_deletes: HashSet<(u32, usize)>,
}

/// For each id, the sorted hashes of the values of each item that the board shows with it.
type BoardItems = BTreeMap<u32, Vec<Vec<ValueHash>>>;

/// A violated promise, and the reason.
type Failure = (Promise, String);

impl<'a> ValueChecker<'a> {
    pub fn new(run: &'a Run<'a>, logs: &'a ItemLogs<'a>, devices: &[DeviceResult]) -> Self {
        let is_initial = |item| run.catalog.find_initial_position(item).is_some();
        let items: Vec<_> = logs
            .list_items()
            .filter(|&item| !is_log_sequential(logs.get_log(item), is_initial(item)))
            .collect();
        let non_sequential_items = items.into_iter().map(|item| item as usize).collect();
        let checker = Self { run, logs, non_sequential_items, lost_deletes: HashSet::default() };
        let reads = devices.par_iter().flat_map(|device| &device.detailed_reads);
        let lost_deletes = reads.flat_map_iter(|read| checker.list_lost_deletes(read)).collect();
        Self { lost_deletes, ..checker }
    }

    fn list_lost_deletes(&self, read: &DetailedRead) -> Vec<(u32, usize)> {
        let mut deletes = Vec::new();
        for (observation, pending) in &read.boards {
            let changes = observation.changes.iter().flat_map(|changes| changes.iter());
            for (item, _) in changes.filter(|(item, hashes)| hashes.is_some() && !pending.contains(item)) {
                let log = self.logs.get_log(item);
                let is_lost =
                    |&index: &usize| log[index].get_location() == Some(None) && read.is_applied(item, index);
                deletes.extend((0..log.len()).filter(is_lost).map(|index| (item, index)));
            }
        }
        deletes
    }

    /// Checks every read by itself, and that reads with the same transactions agree where no repair matters.
    pub fn check_reads(&self, devices: &[DeviceResult]) -> Findings {
        let reads: Vec<_> = devices.iter().flat_map(|device| &device.detailed_reads).collect();
        let findings =
            reads.par_iter().map(|read| self.check_read(read)).reduce(Findings::default, Findings::merge);

        let is_stable = |&item: &u32| {
            !self.logs.uncertain_items.contains(item as usize) && !self.build_model(item).needs_repair()
        };
        let is_comparable = |board: usize| {
            !self.logs.written_off_boards.contains(board)
                && !self.logs.repeated_boards.contains(board)
                && self.logs.items_by_board[board].iter().all(is_stable)
        };
        let comparable_boards: Vec<bool> =
            (0..self.run.scenario.boards.len()).into_par_iter().map(is_comparable).collect();
        let observations = devices.iter().flat_map(|device| &device.observations);
        findings.merge(self.compare_observations(
            observations.filter(|observation| comparable_boards[observation.board as usize]),
        ))
    }

    /// Reports each of `observations` that differs from the first with the same board and transactions.
    pub fn compare_observations<'b>(&self, observations: impl Iterator<Item = &'b Observation>) -> Findings {
        let (mut findings, mut first_observations) = (Findings::default(), HashMap::default());
        for observation in observations
            .filter(|observation| !self.logs.uncertain_boards.contains(observation.board as usize))
        {
            let first =
                *first_observations.entry((observation.board, observation.set_hash)).or_insert(observation);
            if first.content_hash != observation.content_hash {
                findings.add(Promise::Convergent, observation.device, observation.at, || {
                    let (board, other) = (
                        self.run.get_board_name(observation.board as usize),
                        &self.run.scenario.devices[first.device].name,
                    );
                    format!(
                        "{board} differs from what {other} showed at {} s with the same transactions{}",
                        first.at,
                        self.describe_difference(first, observation).unwrap_or_default()
                    )
                });
            }
        }
        findings
    }

    /// Checks one read of each board, taken after the `surviving` transactions and their repairs have spread.
    /// An item that was ever on a board without a read is exempt, since that board has nobody to repair it.
    pub fn check_final_state(&self, reads: &[&Observation], surviving: &FixedBitSet) -> Findings {
        let boards: Vec<_> = reads.iter().map(|&observation| (observation, &[][..])).collect();
        let read_boards: FixedBitSet = reads.iter().map(|observation| observation.board as usize).collect();
        self.check_boards(&boards, Promise::Convergent, |model, _, at| {
            let is_held = model
                .log
                .iter()
                .flat_map(|logged| logged.operation.boards())
                .all(|board| read_boards.contains(board));
            let is_surviving = |index: usize| surviving.contains(model.log[index].entry as usize);
            (is_held && !self.lacks_written_off_past(model, at, is_surviving)).then(|| {
                model.compute_final_reach(surviving, |index| {
                    self.lost_deletes.contains(&(model.log[index].item, index))
                })
            })
        })
    }

    fn check_read(&self, read: &DetailedRead) -> Findings {
        let boards: Vec<_> =
            read.boards.iter().map(|(observation, pending)| (observation, &pending[..])).collect();
        self.check_boards(&boards, Promise::Atomic, |model, board, at| {
            let is_applied = |index: usize| read.is_applied(model.log[index].item, index);
            let is_complete = model.log.first().is_some_and(|logged| read.is_complete(logged.item));
            (!self.lacks_written_off_past(model, at, is_applied))
                .then(|| model.compute_reach(board, is_applied, is_complete))
        })
    }

    /// Whether a write-off before `at` lets an operation on the item appear without an earlier one.
    fn lacks_written_off_past(&self, model: &ItemModel, at: f64, is_applied: impl Fn(usize) -> bool) -> bool {
        (0..model.log.len())
            .any(|index| self.run.is_order_written_off(model.log[index].entry, at) && !is_applied(index))
    }

    /// Checks each item on each of `boards`, which come with their pending items, and on how many of them it is.
    /// A wrong count violates `count_promise`. `compute_reach` gets the board and the time, and exempts with `None`.
    fn check_boards(
        &self,
        boards: &[(&Observation, &[u32])],
        count_promise: Promise,
        compute_reach: impl Fn(&ItemModel, usize, f64) -> Option<Reach> + Sync,
    ) -> Findings {
        let compute_reach = |model: &ItemModel, board: usize, at: f64| {
            let is_expired = |entry: u32| self.run.entries.get(entry).at + self.run.retention_s <= at;
            Some(model.add_expired_deletes(compute_reach(model, board, at)?, is_expired))
        };
        let read_boards: FixedBitSet =
            boards.iter().map(|(observation, _)| observation.board as usize).collect();
        // The item, the index in `boards`, and how many items with that id are shown or pending there.
        let check_board = |(index, &(observation, pending)): (usize, &(&Observation, &[u32]))| {
            let (mut findings, mut counts, board) =
                (Findings::default(), Vec::new(), observation.board as usize);
            let mut items = self.list_items(observation);
            pending.iter().for_each(|&item| _ = items.entry(item).or_default());
            for (&item, copies) in
                items.iter().filter(|(item, _)| !self.logs.uncertain_items.contains(**item as usize))
            {
                let (model, is_pending) = (self.build_model(item), pending.contains(&item));
                let Some(mut reach) = compute_reach(&model, board, observation.at) else { continue };
                let devices = &self.run.scenario.devices;
                reach.has_expired_delete = reach.has_expired_delete
                    && !devices[observation.device].archive
                    && devices.iter().any(|device| device.archive);
                if model.needs_repair() || model.has_several_births() {
                    counts.push((item, index, copies.len() + usize::from(is_pending)));
                }
                if let Err((promise, reason)) =
                    check_item(&model, reach, &read_boards, board, copies, is_pending)
                {
                    findings.add(promise, observation.device, observation.at, || {
                        self.describe_item(item, &format!("on {}: {reason}", self.run.get_board_name(board)))
                    });
                }
            }
            (findings, counts)
        };
        let (findings, counts): (Vec<_>, Vec<_>) =
            boards.par_iter().enumerate().with_min_len(64).map(check_board).unzip();
        let (mut findings, mut counts) =
            (findings.into_iter().fold(Findings::default(), Findings::merge), counts.concat());
        counts.sort_unstable();
        for counts in counts.chunk_by(|left, right| left.0 == right.0) {
            let (item, observation) = (counts[0].0, boards[counts[0].1].0);
            let model = self.build_model(item);
            let Some(reach) = compute_reach(&model, observation.board as usize, observation.at) else {
                continue;
            };
            let is_read =
                |board: usize| counts.iter().any(|&(_, index, _)| boards[index].0.board as usize == board);
            let expected = match model.has_several_births() {
                true if reach.is_complete => model.count_births(&reach),
                true => 0..=*model.count_births(&reach).end(),
                false => {
                    let is_in_read =
                        model.list_locations(&reach).iter().all(|location| location.is_some_and(is_read));
                    usize::from(is_in_read)..=1
                }
            };
            let get_name = |index: usize| self.run.get_board_name(boards[index].0.board as usize);
            let names: Vec<&str> = counts
                .iter()
                .flat_map(|&(_, index, count)| std::iter::repeat_n(get_name(index), count))
                .collect();
            if !expected.contains(&names.len()) {
                findings.add(count_promise, observation.device, observation.at, || {
                    let verb = if count_promise == Promise::Atomic { "is" } else { "ends" };
                    self.describe_item(
                        item,
                        &format!("{verb} on the boards {names:?}, expected {expected:?} copies"),
                    )
                });
            }
        }
        findings
    }

    /// The items that differ from time 0 or that an operation names. The others are right as they are.
    fn list_items(&self, read: &Observation) -> BoardItems {
        let (catalog, board) = (self.run.catalog, read.board as usize);
        let mut items = BoardItems::new();
        for (item, hashes) in read.changes.iter().flat_map(|changes| changes.iter()) {
            items.entry(item).or_default().extend(hashes);
        }
        for &item in &self.logs.items_by_board[board] {
            items.entry(item).or_insert_with(|| {
                let position =
                    catalog.find_initial_position(item).filter(|(initial_board, _)| *initial_board == board);
                let list_hashes = |(_, index): (usize, usize)| {
                    let hashes = list_initial_hashes(
                        &self.run.scenario.boards[board].items[index],
                        catalog.is_permanent_supply(item),
                    );
                    hashes.map(|hash| hash as ValueHash).collect()
                };
                position.map(list_hashes).into_iter().collect()
            });
        }
        items.values_mut().flatten().for_each(|hashes| hashes.sort_unstable());
        items
    }

    fn describe_item(&self, item: u32, statement: &str) -> String {
        let log = self.describe_log(&self.build_model(item));
        format!("item {:?} {statement}; its operations: {log}", self.run.catalog.get_item_id(item))
    }

    fn build_model(&self, item: u32) -> ItemModel<'_> {
        let position = self.run.catalog.find_initial_position(item);
        let initial = position.map(|(board, index)| (board, &self.run.scenario.boards[board].items[index]));
        let is_sequential = !self.non_sequential_items.contains(item as usize);
        ItemModel::new(
            initial,
            self.logs.get_log(item),
            self.run.catalog.is_permanent_supply(item),
            is_sequential,
        )
    }

    /// Names an item in which two reads of a board differ, if both have their items.
    fn describe_difference(&self, first: &Observation, second: &Observation) -> Option<String> {
        first.changes.as_ref().and(second.changes.as_ref())?;
        let (first_items, second_items) = (self.list_items(first), self.list_items(second));
        let item = first_items
            .keys()
            .chain(second_items.keys())
            .find(|item| first_items.get(item) != second_items.get(item))?;
        let log = self.describe_log(&self.build_model(*item));
        Some(format!(", in item {:?}; its operations: {log}", self.run.catalog.get_item_id(*item)))
    }

    fn describe_log(&self, model: &ItemModel) -> String {
        const MAX_OPERATION_COUNT: usize = 12;
        let describe = |(index, logged): (usize, &LoggedOperation)| {
            let action = match logged.get_location() {
                Some(Some(board)) if logged.is_create() => {
                    format!("create on {}", self.run.get_board_name(board))
                }
                Some(Some(board)) => format!("move to {}", self.run.get_board_name(board)),
                Some(None) => "delete".to_owned(),
                None => format!("edit on {}", self.run.get_board_name(logged.operation.board)),
            };
            let past: Vec<usize> = logged.past.ones().collect();
            format!("[{index}] {action} in {} after {past:?}", self.run.describe(logged.entry))
        };
        let mut parts: Vec<String> =
            model.log.iter().enumerate().take(MAX_OPERATION_COUNT).map(describe).collect();
        parts.push(format!("{} in all", model.log.len()));
        parts.join("; ")
    }
}

/// Checks the `copies` that `board` shows of one id, and that it lists the id as pending only if it may.
fn check_item(
    model: &ItemModel,
    reach: Reach,
    read_boards: &FixedBitSet,
    board: usize,
    copies: &[Vec<ValueHash>],
    is_pending: bool,
) -> Result<(), Failure> {
    let has_move = model.log.iter().any(LoggedOperation::is_move);
    let promise = if has_move { Promise::Atomic } else { Promise::Convergent };
    let fail = |reason: &str| Err((promise, reason.to_owned()));
    let (is_allowed, is_required) = if model.has_several_births() {
        let is_only_board =
            model.log.iter().all(|logged| logged.operation.boards().all(|named| named == board));
        (model.was_ever_on(board), is_only_board && model.has_lasting_birth_on(board, &reach))
    } else {
        let locations = model.list_locations(&reach);
        (locations.contains(&Some(board)), locations.iter().all(|&location| location == Some(board)))
    };
    // A device that knows of a later move to a board that it does not store lists the earlier copy as pending.
    let is_withheld = copies.is_empty()
        && model.needs_repair()
        && !reach.is_complete
        && model.was_ever_on(board)
        && model.list_locations(&reach).into_iter().flatten().any(|location| !read_boards.contains(location));
    match (copies.len() + usize::from(is_pending), is_pending) {
        (0, _) if is_required => fail("it is missing"),
        (0, _) => Ok(()),
        _ if !is_allowed && !is_withheld => fail("it does not belong there"),
        (_, true) if (!model.needs_repair() || reach.is_complete) && !reach.has_expired_delete => {
            fail("it is pending, although every value is here")
        }
        (2.., _) if !model.has_several_births() => fail("it is there twice"),
        _ => {
            let promise = if model.needs_repair() { Promise::Atomic } else { Promise::Convergent };
            copies
                .iter()
                .try_for_each(|hashes| model.check_values(reach.clone(), hashes))
                .map_err(|reason| (promise, reason))
        }
    }
}
