//! The figures that a history holds, summed over devices.

use std::collections::BTreeMap;

use super::Distribution;
use crate::history::{CatchUp, Traffic};
use crate::scenario::{Link, Scenario};

/// Catch-ups and daily bytes are reported for links up to this rate.
const MAX_SLOW_BYTES_PER_S: f64 = 20_000.0;
/// Hold-back is reported for this many equal intervals of the scenario.
pub(super) const INTERVAL_COUNT: usize = 200;

pub(super) fn is_slow(link: &Link) -> bool {
    link.bytes_per_s <= MAX_SLOW_BYTES_PER_S
}

#[derive(Default)]
pub(crate) struct Measurements {
    pub delays: Distribution,
    pub joins: Distribution,
    pub pending_durations: Distribution,
    pub open_pending_count: usize,
    pub board_read_count: u64,
    pub(super) catch_up_durations: Distribution,
    pub(super) catch_up_sizes: Distribution,
    pub(super) incomplete_catch_up_count: u64,
    pub(super) traffic_by_link: BTreeMap<usize, Traffic>,
    /// The largest `held_back_count` of any device, by interval. Intervals with 0 are left out.
    pub(super) held_back_peaks: BTreeMap<usize, u64>,
    /// The largest `held_back_count` above 0, then its device and its second.
    pub(super) max_held_back: Option<(u64, usize, u64)>,
    pub(super) max_archived_held_back_count: Option<u64>,
}

impl Measurements {
    pub fn add_traffic(&mut self, traffic: &Traffic) {
        let total = self
            .traffic_by_link
            .entry(traffic.link)
            .or_insert(Traffic { link: traffic.link, ..Traffic::default() });
        total.bytes += traffic.bytes;
        total.operation_bytes += traffic.operation_bytes;
        total.transaction_count += traffic.transaction_count;
    }

    pub fn add_catch_up(&mut self, scenario: &Scenario, catch_up: &CatchUp) {
        if !is_slow(&scenario.links[catch_up.link]) {
            return;
        }
        if catch_up.is_complete {
            self.catch_up_durations.add(catch_up.duration_s);
            self.catch_up_sizes.add(catch_up.bytes as f64);
        } else {
            self.incomplete_catch_up_count += 1;
        }
    }

    /// Adds the `samples` of `device`, each a time and the count from then on.
    pub fn add_held_back(&mut self, scenario: &Scenario, device: usize, samples: &[(f64, u64)]) {
        let find_interval =
            |at: f64| ((at / scenario.duration_s * INTERVAL_COUNT as f64) as usize).min(INTERVAL_COUNT - 1);
        for (index, &(at, count)) in samples.iter().enumerate().filter(|(_, (_, count))| *count > 0) {
            self.max_held_back = self.max_held_back.max(Some((count, device, at as u64)));
            let until = samples.get(index + 1).map_or(scenario.duration_s, |next| next.0).max(at);
            (find_interval(at)..=find_interval(until)).for_each(|interval| self.raise_peak(interval, count));
        }
    }

    pub fn add_archived_held_back(&mut self, count: Option<u64>) {
        self.max_archived_held_back_count = self.max_archived_held_back_count.max(count);
    }

    pub fn merge(&mut self, other: &Self) {
        self.delays.merge(&other.delays);
        self.joins.merge(&other.joins);
        self.pending_durations.merge(&other.pending_durations);
        self.open_pending_count += other.open_pending_count;
        self.board_read_count += other.board_read_count;
        self.catch_up_durations.merge(&other.catch_up_durations);
        self.catch_up_sizes.merge(&other.catch_up_sizes);
        self.incomplete_catch_up_count += other.incomplete_catch_up_count;
        self.max_held_back = self.max_held_back.max(other.max_held_back);
        self.add_archived_held_back(other.max_archived_held_back_count);
        other.traffic_by_link.values().for_each(|traffic| self.add_traffic(traffic));
        other.held_back_peaks.iter().for_each(|(&interval, &count)| self.raise_peak(interval, count));
    }

    fn raise_peak(&mut self, interval: usize, count: u64) {
        let peak = self.held_back_peaks.entry(interval).or_default();
        *peak = count.max(*peak);
    }
}
