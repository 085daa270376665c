//! The history checker, for the process runner and the simulator alike (docs/internals/tools.md).
//!
//! It takes three parallel passes over the devices' records. `authorship` finds what each device wrote,
//! `causality` builds true happens-before from what authors had shown, and `device` checks every step
//! and read against that. `values` then checks items, and `ending` checks delivery and convergence against
//! the flood of `capacity`.

mod authorship;
mod capacity;
mod causality;
mod contacts;
mod deadlines;
mod device;
mod drops;
mod ending;
mod entries;
mod entry_set;
mod findings;
mod holdings;
mod item_logs;
mod item_rules;
mod lower_bound;
mod observation;
mod repeated_requests;
mod round_trips;
mod run;
mod sizes;
mod step;
mod timeline;
mod values;
mod visibility;
mod write_offs;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rayon::prelude::*;

use self::causality::Causality;
use self::contacts::Schedule;
use self::device::DeviceResult;
use self::entries::Entries;
use self::findings::Findings;
use self::item_logs::ItemLogs;
use self::run::{Run, compute_initial_checksums, compute_retention_s};
use self::sizes::Sizes;
use self::timeline::Timeline;
use self::values::ValueChecker;
use crate::history::{Catalog, Segment, read_history};
use crate::report::{Measurements, Report, ReportArguments, Totals};
use crate::scenario::{EventKind, Scenario};

/// The extension by which `fleet check` finds history files in a directory.
pub const HISTORY_EXTENSION: &str = "history";

/// The arguments of `fleet check`.
#[derive(Debug, clap::Args)]
pub struct CheckArguments {
    /// The scenario that was played: .jsonl or .jsonl.zst.
    pub scenario: PathBuf,
    /// The history files of all shards, or directories to search for *.history files.
    #[arg(required = true)]
    pub histories: Vec<PathBuf>,
    #[command(flatten)]
    #[allow(missing_docs)]
    pub output: ReportArguments,
}

/// Runs `fleet check`. A violated promise is an error.
pub fn check_files(arguments: &CheckArguments) -> Result<()> {
    let mut paths = Vec::new();
    arguments.histories.iter().try_for_each(|path| collect_history_paths(path, &mut paths))?;
    let scenario = Scenario::read(&arguments.scenario)?;
    let catalog = Catalog::new(&scenario);
    let files: Vec<Vec<Segment>> =
        paths.par_iter().map(|path| read_history(path, &catalog)).collect::<Result<_>>()?;
    let segments: Vec<Segment> = files.into_iter().flatten().collect();
    arguments.output.publish(&check_history(&scenario, &catalog, &segments)?)
}

/// Judges a run of `scenario`. It fails only if a device has no segment, or if a segment is malformed.
pub fn check_history(scenario: &Scenario, catalog: &Catalog, segments: &[Segment]) -> Result<Report> {
    let timelines = Timeline::group_segments(scenario, segments)?;
    let find_authorship = |timeline| authorship::find_authorship(scenario, catalog, timeline);
    let mut authorships: Vec<_> = timelines.par_iter().map(find_authorship).collect::<Result<_>>()?;
    write_offs::withdraw_operations(&mut authorships);
    let mut findings = Findings::default();
    let entries = &Entries::new(scenario, catalog, &authorships, &mut findings)?;
    let initial_boards = scenario.list_initial_boards();
    let causality = Causality::new(entries, &timelines, &initial_boards);
    let initial_checksums = compute_initial_checksums(scenario, catalog);
    let retention_s = compute_retention_s(scenario, &authorships);
    let write_off_past = write_offs::collect_past(&authorships, entries, &causality);
    let remaining_causality = write_off_past.is_some().then(|| {
        causality.remove_written_off_edges(entries, &write_offs::collect_entries(&authorships, entries))
    });
    let run = &Run {
        scenario,
        catalog,
        entries,
        causality,
        initial_boards,
        initial_checksums,
        retention_s,
        write_off_past,
        remaining_causality,
    };
    let schedule = Schedule::new(scenario, &authorships);

    let mut logs = ItemLogs::new(catalog, entries, &authorships);
    let (mut devices, measurements) = check_devices(run, &logs, &timelines);
    let mut delivered = Vec::new();
    for device in &mut devices {
        logs.store_pasts(std::mem::take(&mut device.pasts));
        delivered.push(std::mem::take(&mut device.delivered));
        findings = findings.merge(std::mem::take(&mut device.findings));
    }

    let values = ValueChecker::new(run, &logs, &devices);
    let ((lower_bound, read_findings), knowledge) = rayon::join(
        || {
            rayon::join(
                || lower_bound::compute_lower_bound(entries, &schedule, delivered),
                || values.check_reads(&devices),
            )
        },
        || capacity::compute_assured_knowledge(run, &Sizes::new(run, &logs), &schedule, &devices),
    );
    let (ending, ending_findings) = ending::check_ending(&values, &devices, &knowledge);
    let findings = findings.merge(read_findings).merge(ending_findings).merge(knowledge.findings);
    let totals = count_totals(run, &logs);
    Ok(Report::new(
        scenario,
        findings.count,
        findings.into_violations(scenario),
        ending,
        totals,
        &measurements,
        &lower_bound,
    ))
}

fn check_devices(run: &Run, logs: &ItemLogs, timelines: &[Timeline]) -> (Vec<DeviceResult>, Measurements) {
    /// Devices share one set of histograms, which are large next to a small device's history.
    const DEVICES_PER_TASK: usize = 8;
    let check_chunk = |timelines: &[Timeline]| {
        let mut measurements = Measurements::default();
        let results =
            timelines.iter().map(|timeline| device::check_device(run, logs, timeline, &mut measurements));
        (results.collect::<Vec<_>>(), measurements)
    };
    timelines.par_chunks(DEVICES_PER_TASK).with_max_len(1).map(check_chunk).reduce(
        Default::default,
        |mut left, right| {
            left.0.extend(right.0);
            left.1.merge(&right.1);
            left
        },
    )
}

fn count_totals(run: &Run, logs: &ItemLogs) -> Totals {
    let repair_count = run.entries.details.iter().filter(|own| own.acknowledged_position.is_none()).count();
    let written_off_count = run.entries.all.iter().filter(|entry| entry.is_repair()).count() - repair_count;
    let transaction_count = run.entries.all.len() - repair_count;
    let scripted_count = run
        .scenario
        .events
        .iter()
        .filter(|event| matches!(event.kind, EventKind::Transaction { .. }))
        .count();
    Totals {
        transaction_count,
        refused_count: scripted_count.saturating_sub(transaction_count),
        written_off_count,
        repair_count,
        conflict_count: logs.count_conflicts(run.entries),
    }
}

fn collect_history_paths(path: &Path, paths: &mut Vec<PathBuf>) -> Result<()> {
    if !path.is_dir() {
        paths.push(path.to_owned());
        return Ok(());
    }
    let list_children =
        || std::fs::read_dir(path)?.map(|entry| Ok(entry?.path())).collect::<std::io::Result<Vec<_>>>();
    let mut children =
        list_children().with_context(|| format!("cannot list directory {}", path.display()))?;
    children.retain(|child| {
        child.is_dir() || child.extension().is_some_and(|extension| extension == HISTORY_EXTENSION)
    });
    children.sort();
    children.iter().try_for_each(|child| collect_history_paths(child, paths))
}

#[cfg(test)]
mod tests;
