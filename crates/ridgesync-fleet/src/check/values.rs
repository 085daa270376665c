//! Checks the items that reads showed against the item rules, and against other devices' reads.

use std::collections::{BTreeMap, BTreeSet};

use fixedbitset::FixedBitSet;
use foldhash::{HashMap, HashSet};
use rayon::prelude::*;

use super::device::{DeviceResult, Observation};
use super::findings::Findings;
use super::item_logs::{ItemLogs, LoggedOperation};
use super::item_rules::{ItemModel, Reach, is_log_sequential};
use super::run::Run;
use crate::history::{ValueHash, list_initial_hashes};
use crate::report::Promise;

pub(super) struct ValueChecker<'a> {
    pub run: &'a Run<'a>,
    pub logs: &'a ItemLogs<'a>,
    non_sequential_items: FixedBitSet,
}

/// The hashes of each item's values, or `None` if the board does not show it.
type BoardItems = BTreeMap<u32, Option<Vec<ValueHash>>>;

impl<'a> ValueChecker<'a> {
    pub fn new(run: &'a Run<'a>, logs: &'a ItemLogs<'a>) -> Self {
        let is_initial = |item| run.catalog.find_initial_position(item).is_some();
        let items: Vec<_> = logs
            .list_items()
            .filter(|&item| !is_log_sequential(logs.get_log(item), is_initial(item)))
            .collect();
        Self { run, logs, non_sequential_items: items.into_iter().map(|item| item as usize).collect() }
    }

    /// Checks every read by itself, and that reads with the same transactions agree where no repair matters.
    pub fn check_reads(&self, devices: &[DeviceResult]) -> Findings {
        let mut seen = HashSet::default();
        let mut detailed: Vec<_> = devices.iter().flat_map(|device| &device.detailed_observations).collect();
        detailed.retain(|(read, _)| seen.insert((read.board, read.set_hash, read.content_hash)));
        let check_detailed = |(read, shown): &&(Observation, Vec<u32>)| {
            let is_shown = |entry| shown.binary_search(&entry).is_ok();
            self.check_board(read, &self.list_items(read), |model| {
                Some(model.compute_reach(read.board as usize, is_shown))
            })
        };
        let findings = detailed.par_iter().map(check_detailed).reduce(Findings::default, Findings::merge);

        let is_stable = |&item: &u32| {
            !self.logs.uncertain_items.contains(item as usize) && !self.build_model(item).needs_repair()
        };
        let is_comparable = |board: usize| {
            !self.logs.written_off_boards.contains(board)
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
        let mut by_board = vec![None; self.run.scenario.boards.len()];
        reads.iter().for_each(|observation| by_board[observation.board as usize] = Some(*observation));
        let compute_reach = |model: &ItemModel| {
            let is_held = model
                .log
                .iter()
                .flat_map(|logged| logged.operation.boards())
                .all(|board| by_board[board].is_some());
            (is_held && !model.has_separate_origins()).then(|| model.compute_final_reach(surviving))
        };
        let check_read = |observation: &&Observation| {
            let items = self.list_items(observation);
            let shown = items
                .iter()
                .filter(|(_, hashes)| hashes.is_some())
                .map(|(&item, _)| (item, observation.board));
            (self.check_board(observation, &items, compute_reach), shown.collect::<Vec<_>>())
        };
        let (findings, positions): (Vec<_>, Vec<_>) = reads.par_iter().map(check_read).unzip();
        let mut positions = positions.concat();
        positions.par_sort_unstable();

        let check_count = |item: u32| {
            let (mut findings, model) = (Findings::default(), self.build_model(item));
            let reach = compute_reach(&model)
                .filter(|_| model.needs_repair() && !self.logs.uncertain_items.contains(item as usize))?;
            let start = positions.partition_point(|&(other, _)| other < item);
            let boards = positions[start..].iter().take_while(|(other, _)| *other == item);
            let names: Vec<&str> =
                boards.map(|&(_, board)| self.run.get_board_name(board as usize)).collect();
            if names.len() > 1 || (names.is_empty() && !model.list_locations(&reach).contains(&None)) {
                let observation = by_board[model.log[0].operation.board]?;
                let describe = || {
                    format!(
                        "task {:?} ends on the boards {names:?}, expected one",
                        self.run.catalog.get_item_id(item)
                    )
                };
                findings.add(Promise::Convergent, observation.device, observation.at, describe);
            }
            Some(findings)
        };
        let count_findings =
            self.logs.list_items().filter_map(check_count).reduce(Findings::default, Findings::merge);
        findings.into_iter().fold(count_findings, Findings::merge)
    }

    fn check_board(
        &self,
        observation: &Observation,
        items: &BoardItems,
        compute_reach: impl Fn(&ItemModel) -> Option<Reach>,
    ) -> Findings {
        let (mut findings, board) = (Findings::default(), observation.board as usize);
        for (&item, hashes) in
            items.iter().filter(|(item, _)| !self.logs.uncertain_items.contains(**item as usize))
        {
            let model = self.build_model(item);
            let Some(reach) = compute_reach(&model) else { continue };
            let locations = model.list_locations(&reach);
            let location_promise = if model.log.iter().any(|logged| logged.is_move()) {
                Promise::Atomic
            } else {
                Promise::Convergent
            };
            let result = match hashes {
                None if model.may_be_pending(&reach) => Ok(()),
                None if locations.iter().all(|&location| location == Some(board)) => {
                    Err((location_promise, "it is missing".to_owned()))
                }
                None => Ok(()),
                Some(_) if !locations.contains(&Some(board)) => {
                    Err((location_promise, "it does not belong there".to_owned()))
                }
                Some(hashes) => {
                    model.check_values(reach, hashes).map_err(|reason| (Promise::Convergent, reason))
                }
            };
            if let Err((promise, reason)) = result {
                findings.add(promise, observation.device, observation.at, || {
                    let (id, name) = (self.run.catalog.get_item_id(item), self.run.get_board_name(board));
                    format!("item {id:?} on {name}: {reason}; its operations: {}", self.describe_log(&model))
                });
            }
        }
        findings
    }

    /// The items that differ from time 0 or that an operation names. The others are right as they are.
    fn list_items(&self, read: &Observation) -> BoardItems {
        let (catalog, board) = (self.run.catalog, read.board as usize);
        let mut items: BoardItems = read.changes.iter().flat_map(|changes| changes.iter()).collect();
        for &item in &self.logs.items_by_board[board] {
            items.entry(item).or_insert_with(|| {
                let (_, index) = catalog
                    .find_initial_position(item)
                    .filter(|(initial_board, _)| *initial_board == board)?;
                let hashes = list_initial_hashes(
                    &self.run.scenario.boards[board].items[index],
                    catalog.is_permanent_supply(item),
                );
                Some(hashes.map(|hash| hash as ValueHash).collect())
            });
        }
        items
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
        let sort_hashes = |items: &BoardItems, item: &u32| items.get(item)?.clone().map(BTreeSet::from_iter);
        let item = first_items
            .keys()
            .chain(second_items.keys())
            .find(|item| sort_hashes(&first_items, item) != sort_hashes(&second_items, item))?;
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
                None => "edit".to_owned(),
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
