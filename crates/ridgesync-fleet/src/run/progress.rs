//! Shows how far a run has come: a bar on a terminal, otherwise a line now and then.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use indicatif::{ProgressBar, ProgressStyle};

const LINE_INTERVAL: Duration = Duration::from_secs(15);

/// Counts the steps of this shard's devices.
pub(super) struct Progress {
    bar: ProgressBar,
    latest_at_s: AtomicU64,
    printed_line_count: AtomicU64,
}

impl Progress {
    pub fn new(step_count: usize) -> Self {
        let style = ProgressStyle::with_template("{wide_bar} {percent}% of the steps, {elapsed}, {msg}");
        let bar = ProgressBar::new(step_count as u64).with_style(style.expect("the template is valid"));
        Self { bar, latest_at_s: AtomicU64::new(0), printed_line_count: AtomicU64::new(0) }
    }

    /// Counts a step at the scenario time `at`.
    pub fn count_step(&self, at: f64) {
        let latest_at_s = self.latest_at_s.fetch_max(at as u64, Ordering::Relaxed).max(at as u64);
        let message = format!("scenario hour {:.1}", latest_at_s as f64 / 3600.0);
        self.bar.inc(1);
        let elapsed_s = self.bar.elapsed().as_secs();
        let line_count = elapsed_s / LINE_INTERVAL.as_secs();
        if !self.bar.is_hidden() {
            self.bar.set_message(message);
        } else if self.printed_line_count.fetch_max(line_count, Ordering::Relaxed) < line_count {
            let (step_index, step_count) = (self.bar.position(), self.bar.length().unwrap_or(0));
            eprintln!("{elapsed_s} s: step {step_index} of {step_count}, {message}");
        }
    }

    /// Removes the bar.
    pub fn finish(&self) {
        self.bar.finish_and_clear();
    }
}
