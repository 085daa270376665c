//! Distributions of durations and sizes, to three significant digits.

use hdrhistogram::Histogram;
use serde::Serialize;

/// Values are stored in thousandths.
const SCALE: f64 = 1000.0;

/// A mergeable histogram.
#[derive(Clone, Debug)]
pub(crate) struct Distribution(Histogram<u64>);

/// The summary of a distribution. All figures are 0 if it is empty.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
#[allow(missing_docs)]
pub struct Summary {
    pub count: u64,
    pub mean: f64,
    pub p50: f64,
    pub p99: f64,
    pub max: f64,
}

impl Default for Distribution {
    fn default() -> Self {
        Self(Histogram::new(3).expect("3 is a valid number of significant digits"))
    }
}

impl Distribution {
    /// A negative `value` counts as 0: the devices of a run do not share one clock.
    pub fn add(&mut self, value: f64) {
        let scaled = (value * SCALE).round() as u64;
        self.0.record(scaled.min(u64::MAX >> 8)).expect("the histogram grows as needed");
    }

    pub fn merge(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram grows as needed");
    }

    pub fn get_percentile(&self, percentile: f64) -> f64 {
        self.0.value_at_percentile(percentile) as f64 / SCALE
    }

    pub fn summarize(&self) -> Summary {
        let [p50, p99, max] = [50.0, 99.0, 100.0].map(|percentile| self.get_percentile(percentile));
        Summary { count: self.0.len(), mean: self.0.mean().round() / SCALE, p50, p99, max }
    }
}
