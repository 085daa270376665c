//! The report of `fleet run`, `fleet simulate` and `fleet check`: JSON, a summary and an HTML page.

mod distribution;
mod html;
mod measurements;
mod plot;
mod text;
mod violation;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::Serialize;

pub(crate) use self::distribution::Distribution;
pub use self::distribution::Summary;
pub(crate) use self::measurements::Measurements;
use self::measurements::{INTERVAL_COUNT, is_slow};
pub use self::violation::{Promise, Violation};
use crate::history::Traffic;
use crate::scenario::Scenario;

const DAY_S: f64 = 86_400.0;

/// Where to write a report, and how to judge it.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct ReportArguments {
    /// Write the report as JSON to this file.
    #[arg(long, value_name = "FILE.json")]
    pub report: Option<PathBuf>,
    /// Write the report as one self-contained page with plots to this file.
    #[arg(long, value_name = "FILE.html")]
    pub html: Option<PathBuf>,
    /// Succeed although convergence or task placement could not be checked, as in a scenario without final meetings.
    #[arg(long)]
    pub allow_skipped_checks: bool,
}

/// The verdict on a run, and its figures. docs/internals/tools.md describes each field.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Report {
    /// The scenario's name.
    pub scenario: String,
    /// The scenario's length.
    pub duration_s: f64,
    /// The devices that the scenario leaves running. Each must have a final read.
    pub expected_live_device_count: usize,
    /// The number of violated promises.
    pub violation_count: u64,
    /// The earliest of them.
    pub violations: Vec<Violation>,
    /// The state at the end, with `undelivered_count`.
    #[serde(flatten)]
    pub ending: Ending,
    /// What was written.
    #[serde(flatten)]
    pub totals: Totals,
    /// How many times a board's values were verified.
    pub board_read_count: u64,
    /// From commit to visible, over (transaction, holder) pairs.
    pub delay_s: Summary,
    /// The same for flooding with unlimited bandwidth.
    pub lower_bound_delay_s: Summary,
    /// Link time until a tablet is current, on links of at most 20,000 B/s.
    pub catch_up_s: Summary,
    /// The bytes of those catch-ups.
    pub catch_up_bytes: Summary,
    /// Meetings on those links that ended before the tablet was current.
    pub incomplete_catch_up_count: u64,
    /// From the request to the board being active.
    pub join_s: Summary,
    /// How long a board of a device listed a task as pending, each time that it did.
    pub pending_s: Summary,
    /// The tasks still pending at the end, summed over devices. `pending_s` counts them until the end.
    pub open_pending_count: usize,
    /// The largest `held_back_count` on any device at any time.
    pub max_held_back_count: u64,
    /// The name of a device that had that count, if it is not 0.
    pub max_held_back_device: Option<String>,
    /// When it had, in scenario seconds.
    pub max_held_back_at_s: Option<u64>,
    /// The most held-back transactions that a device knew to be archived. Only the simulator measures it.
    pub max_archived_held_back_count: Option<u64>,
    /// Wire bytes other than operations, per transaction sent.
    pub metadata_bytes_per_transaction: f64,
    /// Bytes by link name.
    pub bytes_by_link: BTreeMap<String, u64>,
    /// The bytes of all links of at most 20,000 B/s, per day of the scenario.
    pub slow_link_bytes_per_day: f64,
    /// The percentiles 0 to 100 of the delay.
    pub delay_percentiles_s: Vec<f64>,
    /// The percentiles 0 to 100 of its lower bound.
    pub lower_bound_delay_percentiles_s: Vec<f64>,
    /// The largest `held_back_count` in each of 200 equal intervals of the scenario.
    pub held_back_over_time: Vec<u64>,
}

/// The state of the fleet at the end of a run.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Ending {
    /// (transaction, holder) pairs not shown although a chain of meetings with enough capacity existed.
    pub undelivered_count: usize,
    /// The oldest undelivered transaction of a few devices.
    pub undelivered_examples: Vec<String>,
    /// The pairs that were due at the end of a meeting, and not shown then. It is not checked above 512 devices.
    pub late: Option<LateDeliveries>,
    /// The other pairs that are not shown at the end.
    pub unreachable_count: usize,
    /// Acknowledged transactions that no live device shows, such as the last ones of a destroyed tablet.
    pub lost_transaction_count: usize,
    /// Boards still joining, summed over devices.
    pub open_join_count: usize,
    /// Devices with a final read.
    pub live_device_count: usize,
    /// Live devices that all repairs had time to reach, so that their boards must be equal.
    pub settled_device_count: usize,
    /// Live devices, settled or not, that join no board and show each of theirs exactly as an archive with every
    /// surviving transaction does.
    pub converged_device_count: usize,
    /// Final boards that differ from another device's with the same transactions, settled or not.
    pub differing_board_count: u64,
    /// Whether the run ended in a state in which every task must be on exactly one board.
    pub is_task_placement_checked: bool,
}

/// (transaction, holder) pairs that missed the meeting at whose end they were due. A run that reorders meetings has some
/// without any fault of the engine.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct LateDeliveries {
    /// The number of pairs.
    pub count: usize,
    /// One transaction for each of the first few meetings that had any.
    pub examples: Vec<String>,
}

/// What a run wrote.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Totals {
    /// Acknowledged transactions.
    pub transaction_count: usize,
    /// Scripted transactions that were refused or not sent.
    pub refused_count: usize,
    /// Acknowledged transactions that an archive wrote off. `transaction_count` includes them.
    pub written_off_count: usize,
    /// Entries that the engine wrote by itself. One can repair many tasks.
    pub repair_count: usize,
    /// Operations that are concurrent with an earlier one on the same task, where either is a move.
    pub conflict_count: u64,
}

impl ReportArguments {
    /// Writes the requested files and prints the summary. Fails if `report` is not a success.
    pub fn publish(&self, report: &Report) -> Result<()> {
        println!("{report}");
        let write_file = |path: &Path, text: String| {
            std::fs::write(path, text).with_context(|| format!("cannot write report {}", path.display()))
        };
        if let Some(path) = &self.report {
            write_file(path, serde_json::to_string_pretty(report)? + "\n")?;
        }
        if let Some(path) = &self.html {
            write_file(path, report.to_html())?;
        }
        report.ensure_success()?;
        if self.allow_skipped_checks { Ok(()) } else { report.ensure_no_skipped_check() }
    }
}

impl Report {
    pub(crate) fn new(
        scenario: &Scenario,
        violation_count: u64,
        violations: Vec<Violation>,
        ending: Ending,
        totals: Totals,
        measurements: &Measurements,
        lower_bound: &Distribution,
    ) -> Self {
        let sum_traffic = |get_field: fn(&Traffic) -> u64| {
            measurements.traffic_by_link.values().map(get_field).sum::<u64>()
        };
        let metadata_bytes = sum_traffic(|traffic| traffic.bytes) as f64
            - sum_traffic(|traffic| traffic.operation_bytes) as f64;
        let get_link_bytes =
            |link: usize| measurements.traffic_by_link.get(&link).map_or(0, |traffic| traffic.bytes);
        let slow_links = (0..scenario.links.len()).filter(|&link| is_slow(&scenario.links[link]));
        let get_peak = |interval: usize| measurements.held_back_peaks.get(&interval).copied().unwrap_or(0);
        let list_percentiles = |delays: &Distribution| {
            (0..=100).map(|percentile| delays.get_percentile(percentile.into())).collect()
        };
        Self {
            scenario: scenario.name.clone(),
            duration_s: scenario.duration_s,
            expected_live_device_count: scenario
                .list_downtimes()
                .iter()
                .filter(|intervals| intervals.iter().all(|interval| interval.end <= scenario.duration_s))
                .count(),
            violation_count,
            violations,
            ending,
            totals,
            board_read_count: measurements.board_read_count,
            delay_s: measurements.delays.summarize(),
            lower_bound_delay_s: lower_bound.summarize(),
            catch_up_s: measurements.catch_up_durations.summarize(),
            catch_up_bytes: measurements.catch_up_sizes.summarize(),
            incomplete_catch_up_count: measurements.incomplete_catch_up_count,
            join_s: measurements.joins.summarize(),
            pending_s: measurements.pending_durations.summarize(),
            open_pending_count: measurements.open_pending_count,
            max_held_back_count: (0..INTERVAL_COUNT).map(get_peak).max().unwrap_or(0),
            max_held_back_device: measurements
                .max_held_back
                .map(|(_, device, _)| scenario.devices[device].name.clone()),
            max_held_back_at_s: measurements.max_held_back.map(|(_, _, at_s)| at_s),
            max_archived_held_back_count: measurements.max_archived_held_back_count,
            metadata_bytes_per_transaction: metadata_bytes
                / sum_traffic(|traffic| traffic.transaction_count).max(1) as f64,
            bytes_by_link: scenario
                .links
                .iter()
                .enumerate()
                .map(|(index, link)| (link.name.clone(), get_link_bytes(index)))
                .collect(),
            slow_link_bytes_per_day: slow_links.map(get_link_bytes).sum::<u64>() as f64 * DAY_S
                / scenario.duration_s.max(1.0),
            delay_percentiles_s: list_percentiles(&measurements.delays),
            lower_bound_delay_percentiles_s: list_percentiles(lower_bound),
            held_back_over_time: (0..INTERVAL_COUNT).map(get_peak).collect(),
        }
    }

    /// Fails if a promise was violated or a transaction was not delivered.
    pub fn ensure_success(&self) -> Result<()> {
        let (violation_count, undelivered_count) = (self.violation_count, self.ending.undelivered_count);
        let first = self.list_failures().next().unwrap_or_default();
        ensure!(
            violation_count == 0 && undelivered_count == 0,
            "violation_count is {violation_count} and undelivered_count is {undelivered_count}; the first: {first}"
        );
        Ok(())
    }

    /// Fails unless each device that the scenario leaves running is settled, and task placement was checked.
    pub fn ensure_no_skipped_check(&self) -> Result<()> {
        let Ending { live_device_count, settled_device_count, is_task_placement_checked, .. } = self.ending;
        let expected_count = self.expected_live_device_count;
        ensure!(
            settled_device_count >= expected_count.max(live_device_count) && is_task_placement_checked,
            "checks were skipped: settled_device_count is {settled_device_count} and live_device_count is \
             {live_device_count}, expected {expected_count}; is_task_placement_checked is {is_task_placement_checked}. \
             End the scenario with more meetings, or give --allow-skipped-checks"
        );
        Ok(())
    }

    /// Fails if a transaction was not shown at the end of the meeting in which it became due.
    pub fn ensure_no_late_delivery(&self) -> Result<()> {
        let LateDeliveries { count, examples } = self.ending.late.clone().unwrap_or_default();
        ensure!(count == 0, "late.count is {count}; the first: {}", examples[0]);
        Ok(())
    }

    fn list_failures(&self) -> impl Iterator<Item = String> {
        let undelivered =
            self.ending.undelivered_examples.iter().map(|example| format!("Undelivered: {example}"));
        self.violations.iter().map(Violation::to_string).chain(undelivered)
    }
}
