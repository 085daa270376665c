//! Shows how far a run has come: a bar on a terminal, otherwise a line now and then.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use indicatif::{ProgressBar, ProgressStyle};

const LINE_INTERVAL: Duration = Duration::from_secs(15);

/// Counts the steps of a simulation, or of one shard's devices.
pub(crate) struct Progress {
    bar: ProgressBar,
    /// Ascending.
    step_times: Vec<f64>,
    printed_line_count: AtomicU64,
}

impl Progress {
    /// `step_times` has the scenario time of every step.
    pub fn new(mut step_times: Vec<f64>) -> Self {
        step_times.sort_by(f64::total_cmp);
        let style = ProgressStyle::with_template("{wide_bar} {percent}%, {elapsed}, {msg}");
        let bar = ProgressBar::new(step_times.len() as u64).with_style(style.expect("the template is valid"));
        Self { bar, step_times, printed_line_count: AtomicU64::new(0) }
    }

    /// Devices run ahead of each other, so the hour shown is the one by which the schedule has as many steps.
    pub fn count_step(&self) {
        self.bar.inc(1);
        let (played_count, step_count) = (self.bar.position() as usize, self.step_times.len());
        let message = format!("scenario hour {:.1}", self.step_times[played_count - 1] / 3600.0);
        let elapsed_s = self.bar.elapsed().as_secs();
        let line_count = elapsed_s / LINE_INTERVAL.as_secs();
        if !self.bar.is_hidden() {
            self.bar.set_message(message);
        } else if self.printed_line_count.fetch_max(line_count, Ordering::Relaxed) < line_count {
            eprintln!("{elapsed_s} s: step {played_count} of {step_count}, {message}");
        }
    }

    /// Removes the bar.
    pub fn finish(&self) {
        self.bar.finish_and_clear();
    }
}
