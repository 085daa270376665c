//! Checks delivery at the end of each meeting, since a later one can hide that a transaction was late.

use super::entry_set::EntrySet;
use super::holdings::Holdings;
use super::run::Run;
use crate::report::LateDeliveries;

const MAX_EXAMPLE_COUNT: usize = 10;

pub(super) struct Deadlines {
    /// By device: the entries that were late there, or due while none of their boards was active.
    checked: Vec<EntrySet>,
    pub late: LateDeliveries,
}

impl Deadlines {
    pub fn new(device_count: usize) -> Self {
        Self { checked: vec![EntrySet::default(); device_count], late: LateDeliveries::default() }
    }

    /// Counts the transactions that `device` must show at the time `at`, and does not.
    pub fn check_device(
        &mut self,
        run: &Run,
        (device, at): (usize, f64),
        holdings: &Holdings,
        is_relay: bool,
    ) {
        let (entries, accepted) = (run.entries, holdings.collect_accepted(is_relay));
        let candidates = accepted.difference(&holdings.shown).difference(&self.checked[device]);
        if candidates == EntrySet::default() {
            return;
        }
        // A transaction is due only if its whole causal past had a chain of meetings too.
        let closed = run.causality.find_closed_frontier(
            holdings.shown.to_frontier(entries),
            &accepted.to_frontier(entries),
            &EntrySet::default(),
        );
        let due = candidates.intersection(&EntrySet::from_frontier(entries, &closed));
        let is_late = |entry: &u32| {
            let entry = entries.get(*entry);
            !entry.is_repair() && entry.boards().any(|board| holdings.active_boards.contains(board))
        };
        let late: Vec<u32> = due.ranges().flatten().filter(is_late).collect();
        self.checked[device] = self.checked[device].union(&due);
        self.late.count += late.len();
        if let Some(&entry) = late.first().filter(|_| self.late.examples.len() < MAX_EXAMPLE_COUNT) {
            let name = &run.scenario.devices[device].name;
            self.late.examples.push(format!("{name} lacks {} at {at} s", run.describe(entry)));
        }
    }
}
