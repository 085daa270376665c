//! The random delay of a tablet's repairs while other tablets can have the same conflict. The first to repair sends its entry
//! to the others, which then need none (journal/decisions/repair-backoff.md).

use crate::items::is_repair;
use crate::tuning::ReplicaDurations;
use crate::{Entry, Time};

#[derive(Debug, Default)]
pub struct RepairBackoff {
    /// Whether the deliveries since the last idle step allow a backoff to start.
    is_enabled: bool,
    timer: Option<Timer>,
    /// Whether a step that needs a repair was taken back during `timer`.
    has_undone_step: bool,
    /// Whether the log can have the repair that this step needs.
    is_retry_due: bool,
    has_retried: bool,
    /// Whether a task has waited for `timer` in the present call of `Replica::advance`.
    is_awaited: bool,
}

/// The random delay runs from the end of the open downloads, or from `max_start_ms`.
#[derive(Debug)]
struct Timer {
    delay_ms: u64,
    max_start_ms: u64,
    /// `None` while a download is open.
    start_ms: Option<u64>,
}

impl Timer {
    fn get_end_ms(&self) -> u64 {
        self.start_ms.unwrap_or(self.max_start_ms) + self.delay_ms
    }
}

impl RepairBackoff {
    /// Allows a backoff for the deliveries so far, or ends the present one.
    pub fn set_enabled(&mut self, is_enabled: bool) {
        *self = if is_enabled { Self { is_enabled, ..std::mem::take(self) } } else { Self::default() };
    }

    /// Notes that `entries` have arrived.
    pub fn record_entries(&mut self, entries: &[Entry]) {
        self.is_retry_due |= self.has_undone_step && entries.iter().any(|entry| is_repair(entry.as_ref()));
    }

    /// Call it before the tasks of each `Replica::advance`.
    pub fn start_step(&mut self, is_download_open: bool, now: Time) {
        self.is_awaited = false;
        if let Some(timer) = self.timer.as_mut().filter(|timer| now.monotonic_ms < timer.get_end_ms()) {
            let start_ms = timer.start_ms.unwrap_or(timer.max_start_ms.min(now.monotonic_ms));
            timer.start_ms = (!is_download_open).then_some(start_ms);
        }
    }

    /// Whether a repair that is needed at `now` must wait.
    pub fn delays_repairs(&self, now: Time) -> bool {
        self.timer.as_ref().map_or(self.is_enabled, |timer| now.monotonic_ms < timer.get_end_ms())
    }

    /// Notes that a task waits, and starts the timer unless it runs. `random` is uniform.
    pub fn start_timer(
        &mut self,
        random: u64,
        is_download_open: bool,
        durations: &ReplicaDurations,
        now: Time,
    ) {
        // Short delays are rare, so that few of many tablets start within the time that the first repair takes to arrive.
        let [first_ms, second_ms] =
            [random >> 32, random & 0xffff_ffff].map(|bits| bits % durations.max_repair_backoff_ms);
        self.is_awaited = true;
        self.timer.get_or_insert(Timer {
            delay_ms: 1 + first_ms.max(second_ms),
            max_start_ms: now.monotonic_ms + durations.max_backoff_extension_ms,
            start_ms: (!is_download_open).then_some(now.monotonic_ms),
        });
    }

    /// Notes that a step was taken back. The first time, the steps behind it can have its repair.
    pub fn record_undone_step(&mut self) {
        (self.has_undone_step, self.is_retry_due) = (true, !self.has_retried);
    }

    /// Whether a step has been taken back, and cannot return at `now`.
    pub fn holds_step(&self, now: Time) -> bool {
        self.has_undone_step && self.delays_repairs(now)
    }

    /// What the visible cut may do at `now`.
    pub fn poll_step(&mut self, now: Time) -> StepPermit {
        let is_download_open = self.timer.as_ref().is_some_and(|timer| timer.start_ms.is_none());
        if !self.holds_step(now) {
            StepPermit::Single
        } else if self.is_retry_due && !is_download_open {
            (self.has_undone_step, self.has_retried) = (false, true);
            StepPermit::Retry
        } else {
            self.is_awaited = true;
            StepPermit::Denied
        }
    }

    /// Notes that `Replica::advance` has run out of work.
    pub fn record_idle_step(&mut self) {
        self.is_enabled = false;
        if !self.is_awaited {
            *self = Self::default();
        }
    }

    /// The monotonic time at which the timer ends, unless a download opens or ends before.
    pub fn get_end_ms(&self) -> Option<u64> {
        self.timer.as_ref().map(Timer::get_end_ms)
    }

    /// The monotonic time by which the timer ends in any case. It identifies the backoff.
    pub fn get_max_end_ms(&self) -> Option<u64> {
        self.timer.as_ref().map(|timer| timer.max_start_ms + timer.delay_ms)
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum StepPermit {
    /// One step.
    Single,
    /// The step that was taken back, together with all that follow it.
    Retry,
    Denied,
}
