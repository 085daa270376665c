//! The checks at the end of a run: delivery, completed joins, and convergence once repairs have spread.

use fixedbitset::FixedBitSet;
use rayon::prelude::*;

use super::Run;
use super::capacity::{FinalKnowledge, Knowledge};
use super::device::{DeviceResult, FinalState};
use super::entry_set::EntrySet;
use super::findings::{Findings, Promise};
use super::values::ValueChecker;
use crate::report::Ending;

/// Without an archive, a holder repairs a task at most this long after it became due.
const MAX_REPAIR_DELAY_S: f64 = 72.0 * 3600.0;
const MAX_EXAMPLE_COUNT: usize = 10;

/// A device that was alive at the end.
struct Survivor<'a> {
    device: usize,
    result: &'a DeviceResult,
    state: &'a FinalState,
    knowledge: &'a Knowledge,
    is_relay: bool,
}

impl Survivor<'_> {
    fn collect_accepted(&self) -> EntrySet {
        self.knowledge.holdings.collect_accepted(self.is_relay)
    }
}

pub(super) fn check_ending(
    values: &ValueChecker,
    devices: &[DeviceResult],
    knowledge: &FinalKnowledge,
) -> (Ending, Findings) {
    let run = values.run;
    let to_survivor = |device: usize| {
        let result = &devices[device];
        Some(Survivor {
            device,
            result,
            state: result.final_state.as_ref()?,
            knowledge: &knowledge.by_device[device],
            is_relay: knowledge.is_relay[device],
        })
    };
    let survivors: Vec<Survivor> = (0..devices.len()).filter_map(to_survivor).collect();
    let mut surviving = run.entries.create_empty_set();
    survivors.iter().for_each(|survivor| surviving.union_with(&survivor.state.shown));
    let is_transaction = |entry: &usize| !run.entries.get(*entry as u32).is_repair();
    let transactions: FixedBitSet = (0..run.entries.all.len()).filter(is_transaction).collect();
    surviving.intersect_with(&transactions);

    let mut ending = Ending {
        live_device_count: survivors.len(),
        unobserved_device_count: devices.iter().filter(|device| device.is_sampled_out).count(),
        lost_transaction_count: transactions.difference_count(&surviving),
        open_join_count: survivors.iter().map(|survivor| survivor.state.open_joins.len()).sum(),
        ..Ending::default()
    };
    count_undelivered(run, &survivors, &mut ending);

    // An archive repairs at once, so its own state is final with regard to what it has received.
    let is_complete_archive = |survivor: &&Survivor| {
        run.scenario.devices[survivor.device].archive
            && survivor.state.boards.len() == run.scenario.boards.len()
    };
    let archives: Vec<&Survivor> = survivors.iter().filter(is_complete_archive).collect();
    let mut findings = Findings::default();
    for archive in &archives {
        findings = findings.merge(check_final_items(values, &[archive], &archive.state.shown));
    }
    ending.is_task_placement_checked = !archives.is_empty();

    let settled: Vec<&Survivor> = if let Some(archive) =
        archives.iter().find(|archive| surviving.is_subset(&archive.state.shown))
    {
        let is_after = |at: Option<&f64>, since: f64| {
            at.is_some_and(|&at| at > since.max(archive.result.last_progress_at))
        };
        report_open_joins(run, &survivors, &mut findings, |survivor, _, since| {
            is_after(survivor.knowledge.direct_archive_times.get(&archive.device), since)
        });
        let is_settled =
            |survivor: &&Survivor| is_after(survivor.knowledge.archive_times.get(&archive.device), 0.0);
        std::iter::once(*archive)
            .chain(survivors.iter().filter(|survivor| survivor.device != archive.device).filter(is_settled))
            .collect()
    } else if ending.unobserved_device_count == 0 && is_quiescent(&survivors) {
        let all: Vec<&Survivor> = survivors.iter().collect();
        let held_boards: FixedBitSet = survivors
            .iter()
            .flat_map(|survivor| &survivor.state.boards)
            .map(|read| read.board as usize)
            .collect();
        report_open_joins(run, &survivors, &mut findings, |survivor, board, since| {
            held_boards.contains(board) && survivor.knowledge.last_exchange_at > since + MAX_REPAIR_DELAY_S
        });
        findings = findings.merge(check_final_items(values, &all, &surviving));
        ending.is_task_placement_checked = true;
        all
    } else {
        Vec::new()
    };
    ending.settled_device_count = settled.len();
    findings = findings
        .merge(values.compare_observations(settled.iter().flat_map(|survivor| &survivor.state.boards)));
    ending.differing_board_count =
        values.compare_observations(survivors.iter().flat_map(|survivor| &survivor.state.boards)).count;
    (ending, findings)
}

/// Whether all devices have exchanged all that they have, and none wrote a repair for the longest delay.
fn is_quiescent(survivors: &[Survivor]) -> bool {
    let last_change_at = survivors.iter().map(|survivor| survivor.result.last_change_at).fold(0.0, f64::max);
    let accepted =
        survivors.iter().fold(EntrySet::default(), |all, survivor| all.union(&survivor.collect_accepted()));
    !survivors.is_empty()
        && survivors.iter().all(|survivor| {
            survivor.knowledge.last_exchange_at > last_change_at + MAX_REPAIR_DELAY_S
                && accepted.is_subset(&survivor.knowledge.holdings.collect_received())
        })
}

/// Checks the first detailed read of each board among `survivors`.
fn check_final_items(values: &ValueChecker, survivors: &[&Survivor], surviving: &FixedBitSet) -> Findings {
    let mut read_boards = FixedBitSet::with_capacity(values.run.scenario.boards.len());
    let is_complete = |board: u32, survivor: &Survivor| {
        let mut transactions =
            values.run.entries.by_board[board as usize].iter().map(|&entry| entry as usize);
        transactions.all(|entry| survivor.state.shown.contains(entry) || !surviving.contains(entry))
    };
    let mut reads = Vec::new();
    for survivor in survivors {
        let detailed = survivor
            .state
            .boards
            .iter()
            .filter(|read| read.changes.is_some() && is_complete(read.board, survivor));
        reads.extend(detailed.filter(|read| !read_boards.put(read.board as usize)));
    }
    values.check_final_state(&reads, surviving)
}

/// `was_possible` gets the device, the board and the time of the request.
fn report_open_joins(
    run: &Run,
    survivors: &[Survivor],
    findings: &mut Findings,
    was_possible: impl Fn(&Survivor, usize, f64) -> bool,
) {
    for survivor in survivors {
        for &(board, since) in
            survivor.state.open_joins.iter().filter(|&&(board, since)| was_possible(survivor, board, since))
        {
            let describe = || {
                format!(
                    "{} is joining since {since} s, although a holder could serve it",
                    run.get_board_name(board)
                )
            };
            findings.add(Promise::Join, survivor.device, survivor.state.at, describe);
        }
    }
}

fn count_undelivered(run: &Run, survivors: &[Survivor], ending: &mut Ending) {
    let list_undelivered = |survivor: &Survivor| {
        let assured = survivor.collect_accepted().to_frontier(run.entries);
        let mut undelivered = survivor.state.absent.clone();
        undelivered.retain(|&entry| run.entries.is_within(entry, &assured));
        if !undelivered.is_empty() {
            // A transaction is due only if its whole causal past had a chain of meetings too.
            let closed = run.causality.find_closed_frontier(run.entries.create_empty_frontier(), &assured);
            undelivered.retain(|&entry| run.entries.is_within(entry, &closed));
        }
        undelivered
    };
    let by_survivor: Vec<Vec<u32>> = survivors.par_iter().map(list_undelivered).collect();
    for (survivor, undelivered) in survivors.iter().zip(by_survivor) {
        ending.undelivered_count += undelivered.len();
        ending.unreachable_count += survivor.state.absent.len() - undelivered.len();
        let first = undelivered
            .into_iter()
            .min_by(|&left, &right| run.entries.get(left).at.total_cmp(&run.entries.get(right).at));
        if let Some(entry) = first.filter(|_| ending.undelivered_examples.len() < MAX_EXAMPLE_COUNT) {
            let name = &run.scenario.devices[survivor.device].name;
            ending.undelivered_examples.push(format!("{name} lacks {}", run.describe(entry)));
        }
    }
}
