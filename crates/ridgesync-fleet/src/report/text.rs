//! A report as a text summary.

use std::fmt;

use indicatif::DecimalBytes;

use super::{Report, Summary};

/// The summary lists this many violations. The JSON has more.
const PRINTED_VIOLATION_COUNT: usize = 10;

impl Report {
    /// The main figures, each with its label.
    pub(super) fn list_figures(&self) -> Vec<(&'static str, String)> {
        let (ending, totals) = (&self.ending, &self.totals);
        let format_durations = |summary: &Summary| {
            let [mean, p50, p99] = [summary.mean, summary.p50, summary.p99].map(format_duration);
            format!("mean {mean}, p50 {p50}, p99 {p99} (count {})", summary.count)
        };
        let placement = if ending.is_task_placement_checked { "checked" } else { "not checked" };
        let held_back_location = (self.max_held_back_device.as_ref().zip(self.max_held_back_at_s))
            .map_or_else(String::new, |(name, at_s)| {
                format!(", on {name} at {}", format_duration(at_s as f64))
            });
        let archived_held_back = (self.max_archived_held_back_count)
            .map_or_else(String::new, |count| format!("; at most {count} archived"));
        let [p50_bytes, p99_bytes] =
            [self.catch_up_bytes.p50, self.catch_up_bytes.p99].map(|bytes| DecimalBytes(bytes as u64));
        let bound = &self.lower_bound_delay_s;
        let [mean_excess, p99_excess] = [(self.delay_s.mean, bound.mean), (self.delay_s.p99, bound.p99)]
            .map(|(delay_s, bound_s)| if bound_s > 0.0 { (delay_s / bound_s - 1.0) * 100.0 } else { 0.0 });
        vec![
            (
                "Violations",
                format!("{} ({} board reads verified)", self.violation_count, self.board_read_count),
            ),
            (
                "Undelivered",
                format!(
                    "{} ({} more had no sufficient chain of meetings)",
                    ending.undelivered_count, ending.unreachable_count
                ),
            ),
            (
                "Late",
                ending.late.as_ref().map_or("not checked".into(), |late| {
                    format!("{} (a reorder window causes some)", late.count)
                }),
            ),
            (
                "Transactions",
                format!(
                    "{} ({} refused, {} written off, {} on no live device)",
                    totals.transaction_count,
                    totals.refused_count,
                    totals.written_off_count,
                    ending.lost_transaction_count
                ),
            ),
            ("Repairs", format!("{} for {} conflicts", totals.repair_count, totals.conflict_count)),
            (
                "Convergence",
                format!(
                    "{} of {} devices settled, {} equal the archive, {} boards differ, task placement {placement}",
                    ending.settled_device_count,
                    ending.live_device_count,
                    ending.converged_device_count,
                    ending.differing_board_count
                ),
            ),
            ("Delay", format_durations(&self.delay_s)),
            ("Lower bound", format_durations(bound)),
            ("Excess delay", format!("mean {mean_excess:.2}%, p99 {p99_excess:.2}%")),
            (
                "Catch-up time",
                format!(
                    "{}, {} incomplete",
                    format_durations(&self.catch_up_s),
                    self.incomplete_catch_up_count
                ),
            ),
            ("Catch-up size", format!("p50 {p50_bytes}, p99 {p99_bytes}")),
            ("Join time", format!("{}, {} open", format_durations(&self.join_s), ending.open_join_count)),
            (
                "Pending tasks",
                format!("{}, {} open", format_durations(&self.pending_s), self.open_pending_count),
            ),
            (
                "Held back",
                format!("at most {}{held_back_location}{archived_held_back}", self.max_held_back_count),
            ),
            (
                "Traffic",
                format!(
                    "{}, {} a day on slow links, {:.1} B of metadata per transaction",
                    DecimalBytes(self.bytes_by_link.values().sum()),
                    DecimalBytes(self.slow_link_bytes_per_day as u64),
                    self.metadata_bytes_per_transaction
                ),
            ),
        ]
    }
}

/// A summary of about a dozen lines.
impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:<15}{}", "Scenario", self.scenario)?;
        self.list_figures()
            .iter()
            .try_for_each(|(label, value)| write!(formatter, "\n{label:<15}{value}"))?;
        self.list_failures()
            .take(PRINTED_VIOLATION_COUNT)
            .try_for_each(|failure| write!(formatter, "\n{failure}"))
    }
}

/// The length in seconds and the symbol of the unit that suits `seconds`.
pub(super) fn choose_time_unit(seconds: f64) -> (f64, &'static str) {
    [(3600.0, "h"), (60.0, "min")]
        .into_iter()
        .find(|(length, _)| seconds >= 3.0 * length)
        .unwrap_or((1.0, "s"))
}

fn format_duration(seconds: f64) -> String {
    let (length, symbol) = choose_time_unit(seconds);
    format!("{:.2} {symbol}", seconds / length)
}
