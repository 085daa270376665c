//! What all checks of one run share.

use ridgesync_core::ReplicaConfig;

use super::authorship::Authorship;
use super::causality::Causality;
use super::entries::{Entries, Frontier, compute_initial_checksum};
use super::entry_set::EntrySet;
use crate::history::Catalog;
use crate::scenario::{EventKind, Fault, Scenario};

pub(super) struct Run<'a> {
    pub scenario: &'a Scenario,
    pub catalog: &'a Catalog,
    pub entries: &'a Entries<'a>,
    pub causality: Causality,
    pub initial_boards: Vec<Vec<usize>>,
    pub initial_checksums: Vec<u32>,
    /// See [`compute_retention_s`].
    pub retention_s: f64,
    /// The time of the first write-off, and all that happens before a written-off entry.
    pub write_off_past: Option<(f64, Frontier)>,
    /// After a write-off: the part of `causality` that it cannot have removed.
    pub remaining_causality: Option<Causality>,
}

impl Run<'_> {
    pub fn describe(&self, entry: u32) -> String {
        self.entries.describe(self.scenario, entry)
    }

    pub fn get_board_name(&self, board: usize) -> &str {
        &self.scenario.boards[board].name
    }

    /// Whether a write-off before `at` may have removed the causal order between `entry` and its successors.
    pub fn is_order_written_off(&self, entry: u32, at: f64) -> bool {
        self.write_off_past
            .as_ref()
            .is_some_and(|(since, past)| *since <= at && self.entries.is_within(entry, past))
    }

    /// `successors` and the part of their causal past whose absence no write-off excuses.
    pub fn collect_ordered_past(&self, successors: &[u32]) -> EntrySet {
        let causality = self.remaining_causality.as_ref().unwrap_or(&self.causality);
        let mut past = self.entries.create_empty_frontier();
        successors.iter().for_each(|&entry| causality.extend_closure(self.entries, &mut past, entry, |_| {}));
        EntrySet::from_frontier(self.entries, &past)
    }
}

pub(super) fn compute_initial_checksums(scenario: &Scenario, catalog: &Catalog) -> Vec<u32> {
    let compute_checksum = |board: usize| {
        let items = catalog.get_initial_items(board).zip(&scenario.boards[board].items);
        items
            .map(|(index, item)| compute_initial_checksum(catalog, index, &item.counters))
            .fold(0, u32::wrapping_add)
    };
    (0..scenario.boards.len()).map(compute_checksum).collect()
}

/// The shortest retention period of any device, less the largest step of a clock, which makes entries expire early.
pub(super) fn compute_retention_s(scenario: &Scenario, authorships: &[Authorship]) -> f64 {
    let (mut lowest, mut highest) = (0f64, 0f64);
    for event in &scenario.events {
        if let EventKind::Fault { fault: Fault::ClockSkew { offset_s }, .. } = event.kind {
            (lowest, highest) = (lowest.min(offset_s), highest.max(offset_s));
        }
    }
    let retention_s = authorships.iter().filter_map(|authorship| authorship.retention_s).min();
    (retention_s.unwrap_or(ReplicaConfig::DEFAULT_RETENTION_S) as f64 - (highest - lowest)).max(0.0)
}
