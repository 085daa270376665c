//! True happens-before, from what each author had shown when it wrote. The engine's dependencies play no part.
//!
//! An entry's direct predecessors are the previous entry of its chain, and the last entry of each other chain
//! that its author has shown since then. Devices are independent here, so they are scanned in parallel.

use std::ops::Range;

use rayon::prelude::*;

use super::authorship::DiskEvent;
use super::entries::{Entries, Frontier};
use super::step::{Step, create_board_set};
use super::timeline::Timeline;

/// The entries of `chain` below `end`.
#[derive(Clone, Copy)]
struct Prefix {
    chain: u32,
    end: u32,
}

/// The happens-before graph.
pub(super) struct Causality {
    /// Where each entry's `predecessors` start, so that those of a run of entries are one slice.
    offsets: Vec<usize>,
    predecessors: Vec<Prefix>,
}

impl Causality {
    pub fn new(entries: &Entries, timelines: &[Timeline], initial_boards: &[Vec<usize>]) -> Self {
        let scan_device =
            |(timeline, boards): (&Timeline, &Vec<usize>)| list_predecessors(entries, timeline, boards);
        let by_device: Vec<_> =
            timelines.par_iter().zip(initial_boards).with_max_len(1).map(scan_device).collect();
        let mut causality = Self { offsets: vec![0], predecessors: Vec::new() };
        for predecessors in by_device.into_iter().flatten() {
            causality.predecessors.extend(predecessors);
            causality.offsets.push(causality.predecessors.len());
        }
        causality
    }

    /// Adds `entry` and all that happens before it to `closure`, and passes each added range to `visit`.
    pub fn extend_closure(
        &self,
        entries: &Entries,
        closure: &mut Frontier,
        entry: u32,
        mut visit: impl FnMut(Range<u32>),
    ) {
        if entries.is_within(entry, closure) {
            return;
        }
        let start = std::mem::replace(&mut closure[entries.get(entry).chain as usize], entry + 1);
        let mut added_ranges = vec![Range { start, end: entry + 1 }];
        while let Some(range) = added_ranges.pop() {
            for prefix in self.get_predecessors(range.clone()) {
                let end = &mut closure[prefix.chain as usize];
                if *end < prefix.end {
                    added_ranges.push(std::mem::replace(end, prefix.end)..prefix.end);
                }
            }
            visit(range);
        }
    }

    /// Extends `closed`, which is closed under happens-before, as far as it stays so within `frontier`.
    pub fn find_closed_frontier(&self, mut closed: Frontier, frontier: &Frontier) -> Frontier {
        let mut has_grown = true;
        while std::mem::take(&mut has_grown) {
            for chain in 0..closed.len() {
                while closed[chain] < frontier[chain] {
                    let predecessors = self.get_predecessors(closed[chain]..closed[chain] + 1);
                    if predecessors.iter().any(|prefix| closed[prefix.chain as usize] < prefix.end) {
                        break;
                    }
                    closed[chain] += 1;
                    has_grown = true;
                }
            }
        }
        closed
    }

    fn get_predecessors(&self, range: Range<u32>) -> &[Prefix] {
        &self.predecessors[self.offsets[range.start as usize]..self.offsets[range.end as usize]]
    }
}

/// The direct predecessors in other chains of each entry that the device wrote.
fn list_predecessors(entries: &Entries, timeline: &Timeline, initial_boards: &[usize]) -> Vec<Vec<Prefix>> {
    let mut own_entries = entries.by_device[timeline.device].clone().peekable();
    let mut active_boards = create_board_set(entries, initial_boards);
    let (mut shown, mut backup) = (entries.create_empty_frontier(), None);
    let mut changed_chains: Vec<u32> = Vec::new();
    let mut predecessors = Vec::new();
    for (position, record) in timeline.records().enumerate() {
        while let Some(entry) = own_entries.next_if(|&entry| entries.get_detail(entry).position == position) {
            changed_chains.sort_unstable();
            changed_chains.dedup();
            predecessors.push(
                changed_chains.drain(..).map(|chain| Prefix { chain, end: shown[chain as usize] }).collect(),
            );
            shown[entries.get(entry).chain as usize] = entry + 1;
        }
        if own_entries.peek().is_none() {
            break;
        }
        if let Some(event) = DiskEvent::from_record(&record.kind) {
            event.apply(&mut shown, &mut backup, || entries.create_empty_frontier());
            if event != DiskEvent::Backup {
                let is_shown =
                    |&chain: &u32| shown[chain as usize] > entries.chains[chain as usize].entries.start;
                changed_chains = (0..shown.len() as u32).filter(is_shown).collect();
            }
        }
        for entry in Step::new(entries, &record, &mut active_boards).shown_entries() {
            let chain = entries.get(entry).chain;
            if shown[chain as usize] <= entry {
                shown[chain as usize] = entry + 1;
                changed_chains.push(chain);
            }
        }
    }
    predecessors
}
