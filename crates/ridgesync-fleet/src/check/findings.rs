//! Violations, counted in full and described up to a limit.

use std::fmt;

use serde::Serialize;

use crate::scenario::Scenario;

/// The number of violations that a report describes.
const MAX_DESCRIBED_COUNT: usize = 100;

/// One of the five promises, or the join guarantee.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    /// An acknowledged or shown transaction survives a restart.
    Saved,
    /// A device shows all of a transaction's effects on its boards, or none.
    Atomic,
    /// A device shows a transaction only with those that happen before it.
    Causal,
    /// Values follow from the transactions shown, and a task ends on exactly one board.
    Convergent,
    /// Active boards take writes, and other boards refuse them.
    Available,
    /// A join completes, and neither misses a transaction nor shows half of one.
    Join,
}

/// A violated promise.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Violation {
    /// The promise.
    pub promise: Promise,
    /// The name of the device.
    pub device: String,
    /// Scenario seconds.
    pub at: f64,
    /// What the device showed or did.
    pub message: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}: {} at {} s: {}", self.promise, self.device, self.at, self.message)
    }
}

#[derive(Default)]
pub(super) struct Findings {
    pub count: u64,
    described: Vec<(f64, usize, Promise, String)>,
}

impl Findings {
    pub fn add(&mut self, promise: Promise, device: usize, at: f64, describe: impl FnOnce() -> String) {
        self.count += 1;
        if self.described.len() < MAX_DESCRIBED_COUNT {
            self.described.push((at, device, promise, describe()));
        }
    }

    /// Keeps the earliest descriptions of both, since later violations often follow from the first.
    pub fn merge(mut self, other: Self) -> Self {
        self.count += other.count;
        self.described.extend(other.described);
        self.described.sort_by(|left, right| left.0.total_cmp(&right.0));
        self.described.truncate(MAX_DESCRIBED_COUNT);
        self
    }

    pub fn into_violations(self, scenario: &Scenario) -> Vec<Violation> {
        let to_violation = |(at, device, promise, message): (f64, usize, Promise, String)| Violation {
            promise,
            device: scenario.devices[device].name.clone(),
            at,
            message,
        };
        self.described.into_iter().map(to_violation).collect()
    }
}
