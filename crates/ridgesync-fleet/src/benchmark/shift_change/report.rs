//! The table of a shift change.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};

use super::super::table::{Table, compute_quantile};
use super::super::testbed::MEGABYTE;
use super::fleet::Fleet;
use super::links::{Traffic, compute_link_time_s};
use super::options::{Fault, ShiftChangeOptions};
use super::run::RunRecord;

/// Builds the table from the run without a fault, and then from each other run.
pub(super) struct Report<'a> {
    table: Table,
    options: &'a ShiftChangeOptions,
    baseline: &'a RunRecord,
    /// By measured link. Both are empty with `--no-bound`.
    bound_bytes: Vec<f64>,
    bound_s: Vec<f64>,
    is_unshaped: bool,
}

impl<'a> Report<'a> {
    pub fn new(
        title: String,
        options: &'a ShiftChangeOptions,
        baseline: &'a RunRecord,
        bounds: &[(usize, Traffic)],
        is_unshaped: bool,
    ) -> Self {
        let bound_bytes = bounds.iter().map(|(_, traffic)| traffic.count_bytes() as f64).collect();
        let timed_bounds = bounds.iter().filter(|_| !is_unshaped);
        let bound_s =
            timed_bounds.map(|&(index, traffic)| compute_link_time_s(options, index, traffic)).collect();
        let mut report =
            Self { table: Table::new(title), options, baseline, bound_bytes, bound_s, is_unshaped };
        report.add_baseline_rows();
        report
    }

    pub fn add_fault_rows(&mut self, fault: Fault, record: &RunRecord) {
        let stall_s = if let Fault::Stall(duration) = fault { duration.as_secs_f64() } else { 0.0 };
        let (durations_s, byte_counts) = list_current_figures(record);
        let (baseline_durations_s, baseline_byte_counts) = list_current_figures(self.baseline);
        let bound_s = Vec::from_iter(self.bound_s.iter().map(|bound_s| bound_s + stall_s));
        let rows = [
            ("s until current", &durations_s, bound_s),
            ("s more", &subtract_values(&durations_s, &baseline_durations_s), vec![stall_s]),
            ("bytes until current", &byte_counts, self.bound_bytes.clone()),
            ("bytes more", &subtract_values(&byte_counts, &baseline_byte_counts), vec![0.0]),
            ("bytes until settled", &count_bytes(&record.settled_traffic), self.bound_bytes.clone()),
        ];
        for (label, values, bounds) in rows {
            add_row(&mut self.table, &format!("{fault}: {label}"), values, &bounds);
        }
    }

    pub fn finish(mut self, notes: Vec<String>) -> Table {
        notes.into_iter().for_each(|note| self.table.add_note(note));
        self.table
    }

    fn add_baseline_rows(&mut self) {
        let Self { table, options, baseline: record, bound_bytes, bound_s, .. } = self;
        let (durations_s, byte_counts) = list_current_figures(record);
        add_row(table, "s until current", &durations_s, bound_s);
        if !self.is_unshaped {
            let idle_s = Vec::from_iter(record.tablets.iter().enumerate().map(|(index, tablet)| {
                let link_index = index / options.get_tablets_per_link();
                tablet.current.time_s - compute_link_time_s(options, link_index, tablet.current.traffic)
            }));
            add_row(table, "s beyond its bytes' time", &idle_s, &[0.0]);
        }
        add_row(table, "bytes until current", &byte_counts, bound_bytes);
        let traffic = record.list_link_traffic(|tablet| tablet.current);
        let list_values =
            |select: fn(&Traffic) -> u64| Vec::from_iter(traffic.iter().map(|link| select(link) as f64));
        add_row(table, "of those, uploaded", &list_values(|link| link.uploaded_bytes), &[]);
        if options.uses_packet_links() {
            add_row(table, "the same in packets", &list_values(|link| link.packet_bytes), &[]);
        }
        let complete_s = Vec::from_iter(record.tablets.iter().map(|tablet| tablet.complete.time_s));
        add_row(table, "s until complete", &complete_s, bound_s);
        add_row(
            table,
            "bytes until complete",
            &count_bytes(&record.list_link_traffic(|tablet| tablet.complete)),
            bound_bytes,
        );
        add_row(table, "bytes until settled", &count_bytes(&record.settled_traffic), bound_bytes);
    }
}

/// The main figures of a run, for the progress output.
pub(super) fn summarize_run(record: &RunRecord) -> String {
    let (durations_s, byte_counts) = list_current_figures(record);
    let (p99_s, median_bytes) = (compute_quantile(durations_s, 0.99), compute_quantile(byte_counts, 0.5));
    format!("until current p99 {p99_s:.1} s, median {median_bytes:.0} B")
}

/// One line with the CPU time and the memory of a run.
pub(super) fn describe_resources(fault: Option<Fault>, record: &RunRecord, fleet: &Fleet) -> String {
    let mut parts =
        Vec::from_iter(fault.zip(record.fault_s).map(|(fault, time_s)| format!("{fault} at {time_s:.1} s")));
    for [initial, last] in &record.archive_usage {
        parts.push(format!(
            "archive: {:.1} s of CPU on {} cores, idle {:.0} MB, peak {:.0} MB",
            last.cpu_time.saturating_sub(initial.cpu_time).as_secs_f64(),
            fleet.archive_core_count,
            initial.memory_bytes as f64 / MEGABYTE,
            last.peak_memory_bytes as f64 / MEGABYTE
        ));
    }
    let tablet_cpu_s = record.tablet_cpu_time.as_secs_f64();
    parts.push(format!("tablets: {tablet_cpu_s:.1} s of CPU on {} cores", fleet.tablet_core_count));
    parts.extend(
        record.max_link_lateness.map(|lateness| format!("packets up to {} ms late", lateness.as_millis())),
    );
    parts.push(format!("all values equal after {:.1} s", record.settled_s));
    parts.join("; ")
}

/// Writes one JSON line for each tablet to `tablets.jsonl` in `directory`.
pub(super) fn write_tablet_records(record: &RunRecord, directory: &Path) -> Result<()> {
    let lines = record.tablets.iter().map(|tablet| Ok(serde_json::to_string(tablet)? + "\n"));
    let path = directory.join("tablets.jsonl");
    fs::write(&path, lines.collect::<Result<String>>()?)
        .with_context(|| format!("cannot write {}", path.display()))
}

/// Each tablet's seconds until current, and each link's bytes until all its tablets are.
fn list_current_figures(record: &RunRecord) -> (Vec<f64>, Vec<f64>) {
    let durations_s = record.tablets.iter().map(|tablet| tablet.current.time_s).collect();
    (durations_s, count_bytes(&record.list_link_traffic(|tablet| tablet.current)))
}

fn count_bytes(traffic: &[Traffic]) -> Vec<f64> {
    traffic.iter().map(|link| link.count_bytes() as f64).collect()
}

fn subtract_values(values: &[f64], baseline: &[f64]) -> Vec<f64> {
    values.iter().zip(baseline).map(|(value, baseline)| value - baseline).collect()
}

fn add_row(table: &mut Table, label: &str, values: &[f64], bounds: &[f64]) {
    let quantiles = [("p50", "p50 bound", 0.5), ("p99", "p99 bound", 0.99), ("worst", "its bound", 1.0)];
    let cells = quantiles.map(|(name, bound_name, quantile)| {
        [
            (name, compute_quantile(values.to_vec(), quantile)),
            (bound_name, compute_quantile(bounds.to_vec(), quantile)),
        ]
    });
    table.add_row(label, cells.as_flattened());
}
