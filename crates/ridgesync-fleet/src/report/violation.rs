//! A violated promise.

use std::fmt;

use serde::Serialize;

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
