//! What has gone wrong in a run: failures that it continues after, and the interrupt that aborts it.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};

const ABORT_POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Failures {
    count: AtomicUsize,
    first: OnceLock<String>,
    is_aborted: AtomicBool,
}

impl Failures {
    /// Prints `error`. The run continues, and fails at its end.
    pub fn report(&self, error: anyhow::Error) {
        eprintln!("error: {error:#}");
        self.count.fetch_add(1, Ordering::SeqCst);
        self.first.get_or_init(|| format!("{error:#}"));
    }

    /// Makes every wait and every step fail.
    pub fn abort(&self) {
        self.is_aborted.store(true, Ordering::SeqCst);
    }

    pub fn check_abort(&self) -> Result<()> {
        ensure!(!self.is_aborted.load(Ordering::SeqCst), "the run was interrupted");
        Ok(())
    }

    /// Fails if the run was aborted, or if anything was reported.
    pub fn check_outcome(&self) -> Result<()> {
        self.check_abort()?;
        let count = self.count.load(Ordering::SeqCst);
        self.first.get().map_or(Ok(()), |first| bail!("failure_count {count}; the first: {first}"))
    }

    /// Sleeps until `deadline`, unless the run is aborted first.
    pub fn sleep_until(&self, deadline: Instant) -> Result<()> {
        while let Some(remaining) = deadline.checked_duration_since(Instant::now()) {
            self.check_abort()?;
            thread::sleep(remaining.min(ABORT_POLL_INTERVAL));
        }
        self.check_abort()
    }
}
