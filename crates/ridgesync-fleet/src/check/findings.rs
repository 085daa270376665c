//! Violations, counted in full and described up to a limit.

use crate::report::{Promise, Violation};
use crate::scenario::Scenario;

/// The number of violations that a report describes.
const MAX_DESCRIBED_COUNT: usize = 100;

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
