//! The checks at the end of a run: delivery, completed joins, and convergence once repairs have spread.

use fixedbitset::FixedBitSet;
use foldhash::HashSet;
use rayon::prelude::*;

use super::capacity::{FinalKnowledge, Knowledge};
use super::device::{DeviceResult, FinalState};
use super::entry_set::EntrySet;
use super::findings::Findings;
use super::observation::Observation;
use super::run::Run;
use super::values::ValueChecker;
use crate::report::Ending;
use crate::report::Promise;

/// Without an archive, a holder repairs a task at most this long after it became due.
const MAX_REPAIR_DELAY_S: f64 = 72.0 * 3600.0;
const MAX_EXAMPLE_COUNT: usize = 10;

/// A device that was alive at the end.
struct LiveDevice<'a> {
    index: usize,
    result: &'a DeviceResult,
    state: &'a FinalState,
    knowledge: &'a Knowledge,
    is_relay: bool,
}

impl LiveDevice<'_> {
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
    let find_live_device = |device: usize| {
        let result = &devices[device];
        Some(LiveDevice {
            index: device,
            result,
            state: result.final_state.as_ref()?,
            knowledge: &knowledge.by_device[device],
            is_relay: knowledge.is_relay[device],
        })
    };
    let live_devices: Vec<LiveDevice> = (0..devices.len()).filter_map(find_live_device).collect();
    let mut surviving = run.entries.create_empty_set();
    live_devices.iter().for_each(|device| surviving.union_with(&device.state.shown));
    let is_transaction = |entry: &usize| !run.entries.get(*entry as u32).is_repair();
    let transactions: FixedBitSet = (0..run.entries.all.len()).filter(is_transaction).collect();
    surviving.intersect_with(&transactions);

    let mut ending = Ending {
        live_device_count: live_devices.len(),
        lost_transaction_count: transactions.difference_count(&surviving),
        open_join_count: live_devices.iter().map(|device| device.state.open_joins.len()).sum(),
        late: knowledge.late.clone(),
        ..Ending::default()
    };
    count_undelivered(run, &live_devices, &mut ending);

    // An archive repairs at once, so its own state is final with regard to what it has received.
    let is_complete_archive = |device: &&LiveDevice| {
        run.scenario.devices[device.index].archive && device.state.boards.len() == run.scenario.boards.len()
    };
    let archives: Vec<&LiveDevice> = live_devices.iter().filter(is_complete_archive).collect();
    let mut findings = Findings::default();
    for archive in &archives {
        findings = findings.merge(check_final_items(values, &[archive], &archive.state.shown));
    }
    ending.is_task_placement_checked = !archives.is_empty();

    let final_archive = archives.iter().find(|archive| surviving.is_subset(&archive.state.shown));
    let settled = if let Some(archive) = final_archive {
        ending.converged_device_count = count_converged_devices(&live_devices, archive);
        check_ending_with_archive(run, &live_devices, archive, &mut findings)
    } else if is_quiescent(&live_devices) {
        findings = findings.merge(check_quiescent_ending(values, &live_devices, &surviving));
        ending.is_task_placement_checked = true;
        live_devices.iter().collect()
    } else {
        Vec::new()
    };
    ending.settled_device_count = settled.len();
    for read in settled.iter().flat_map(|device| &device.state.boards) {
        if read.has_duplicate && values.logs.repeated_boards.contains(read.board as usize) {
            let describe =
                || format!("{} counts a repeated request twice", run.get_board_name(read.board as usize));
            findings.add(Promise::Convergent, read.device, read.at, describe);
        }
    }
    findings =
        findings.merge(values.compare_observations(settled.iter().flat_map(|device| &device.state.boards)));
    ending.differing_board_count =
        values.compare_observations(live_devices.iter().flat_map(|device| &device.state.boards)).count;
    (ending, findings)
}

/// Unlike the settled devices, these do not depend on a cautious estimate of what each meeting could carry.
fn count_converged_devices(live_devices: &[LiveDevice], archive: &LiveDevice) -> usize {
    let describe_read = |read: &Observation| (read.board, read.set_hash, read.content_hash);
    let expected: HashSet<_> = archive.state.boards.iter().map(describe_read).collect();
    let is_converged = |device: &&LiveDevice| {
        device.state.open_joins.is_empty()
            && device.state.boards.iter().all(|read| expected.contains(&describe_read(read)))
    };
    live_devices.iter().filter(is_converged).count()
}

/// Reports the joins that `archive`, which shows every surviving transaction, could have served. Returns the
/// devices that its final state has reached.
fn check_ending_with_archive<'a>(
    run: &Run,
    live_devices: &'a [LiveDevice<'a>],
    archive: &'a LiveDevice<'a>,
    findings: &mut Findings,
) -> Vec<&'a LiveDevice<'a>> {
    // A device that held a written-off transaction reissues it, which the archive lists under an id that no client knows.
    let has_write_off = run.write_off_past.is_some();
    let last_progress_at =
        archive.result.last_progress_at.max(if has_write_off { archive.result.last_change_at } else { 0.0 });
    report_open_joins(run, live_devices, findings, |device, _, since| {
        let times = device.knowledge.answer_times.get(&archive.index);
        times.is_some_and(|&(answered_at, requested_at)| {
            answered_at > last_progress_at && requested_at > since
        })
    });
    let archived = archive.knowledge.holdings.collect_received();
    let is_settled = |device: &&LiveDevice| {
        let Knowledge { archive_times, answer_times, holdings, write_off_known_at, .. } = device.knowledge;
        let is_answered = answer_times.get(&archive.index).is_some_and(|&(at, requested_at)| {
            at > last_progress_at
                && (!has_write_off || write_off_known_at.is_some_and(|known_at| known_at <= requested_at))
        });
        let has_news =
            !has_write_off && archive_times.get(&archive.index).is_some_and(|&at| at > last_progress_at);
        device.index != archive.index
            && (is_answered || has_news && archived.is_subset(&holdings.collect_received_slices()))
    };
    std::iter::once(archive).chain(live_devices.iter().filter(is_settled)).collect()
}

/// Checks the joins and the items of a fleet without a complete archive, once it [`is_quiescent`].
fn check_quiescent_ending(
    values: &ValueChecker,
    live_devices: &[LiveDevice],
    surviving: &FixedBitSet,
) -> Findings {
    let reads = live_devices.iter().flat_map(|device| &device.state.boards);
    let held_boards: FixedBitSet = reads.map(|read| read.board as usize).collect();
    let mut findings = check_final_items(values, &live_devices.iter().collect::<Vec<_>>(), surviving);
    report_open_joins(values.run, live_devices, &mut findings, |device, board, since| {
        held_boards.contains(board) && device.knowledge.last_exchange_at > since + MAX_REPAIR_DELAY_S
    });
    findings
}

/// Whether all devices have exchanged all that they have, and none wrote a repair for the longest delay.
fn is_quiescent(live_devices: &[LiveDevice]) -> bool {
    let last_change_at = live_devices.iter().map(|device| device.result.last_change_at).fold(0.0, f64::max);
    let accepted =
        live_devices.iter().fold(EntrySet::default(), |all, device| all.union(&device.collect_accepted()));
    !live_devices.is_empty()
        && live_devices.iter().all(|device| {
            device.knowledge.last_exchange_at > last_change_at + MAX_REPAIR_DELAY_S
                && accepted.is_subset(&device.knowledge.holdings.collect_received())
        })
}

/// Checks the first detailed read of each board among `live_devices`.
fn check_final_items(
    values: &ValueChecker,
    live_devices: &[&LiveDevice],
    surviving: &FixedBitSet,
) -> Findings {
    let mut read_boards = FixedBitSet::with_capacity(values.run.scenario.boards.len());
    let is_complete = |board: u32, device: &LiveDevice| {
        let mut transactions =
            values.run.entries.by_board[board as usize].iter().map(|&entry| entry as usize);
        transactions.all(|entry| device.state.shown.contains(entry) || !surviving.contains(entry))
    };
    let mut reads = Vec::new();
    for device in live_devices {
        let detailed = device
            .state
            .boards
            .iter()
            .filter(|read| read.changes.is_some() && is_complete(read.board, device));
        reads.extend(detailed.filter(|read| !read_boards.put(read.board as usize)));
    }
    values.check_final_state(&reads, surviving)
}

/// `was_possible` gets the device, the board and the time of the request.
fn report_open_joins(
    run: &Run,
    live_devices: &[LiveDevice],
    findings: &mut Findings,
    was_possible: impl Fn(&LiveDevice, usize, f64) -> bool,
) {
    for device in live_devices {
        for &(board, since) in
            device.state.open_joins.iter().filter(|&&(board, since)| was_possible(device, board, since))
        {
            let describe = || {
                format!(
                    "{} is joining since {since} s, although a holder could serve it",
                    run.get_board_name(board)
                )
            };
            findings.add(Promise::Join, device.index, device.state.at, describe);
        }
    }
}

fn count_undelivered(run: &Run, live_devices: &[LiveDevice], ending: &mut Ending) {
    let list_undelivered = |device: &LiveDevice| {
        let assured = device.collect_accepted().to_frontier(run.entries);
        let mut undelivered = device.state.absent.clone();
        undelivered
            .retain(|&entry| run.entries.is_within(entry, &assured) && device.knowledge.can_have_set_up());
        if !undelivered.is_empty() {
            // A transaction is due only if its whole causal past had a chain of meetings too.
            let empty = run.entries.create_empty_frontier();
            let closed = device.knowledge.holdings.extend_closed_frontier(run, empty, &assured);
            undelivered.retain(|&entry| run.entries.is_within(entry, &closed));
        }
        undelivered
    };
    let by_device: Vec<Vec<u32>> = live_devices.par_iter().map(list_undelivered).collect();
    for (device, undelivered) in live_devices.iter().zip(by_device) {
        ending.undelivered_count += undelivered.len();
        ending.unreachable_count += device.state.absent.len() - undelivered.len();
        let first = undelivered
            .into_iter()
            .min_by(|&left, &right| run.entries.get(left).at.total_cmp(&run.entries.get(right).at));
        if let Some(entry) = first.filter(|_| ending.undelivered_examples.len() < MAX_EXAMPLE_COUNT) {
            let name = &run.scenario.devices[device.index].name;
            ending.undelivered_examples.push(format!("{name} lacks {}", run.describe(entry)));
        }
    }
}
