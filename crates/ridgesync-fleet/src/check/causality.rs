//! True happens-before, from what each author had shown when it wrote. The engine's dependencies play no part.
//!
//! An entry's direct predecessors are the previous entry of its chain, and the last entry of each other chain
//! that its author has shown since then. Devices are independent here, so they are scanned in parallel.

use std::ops::Range;

use foldhash::HashMap;
use rayon::prelude::*;

use super::authorship::DiskEvent;
use super::entries::{Entries, Frontier};
use super::entry_set::EntrySet;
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
    /// By entry: [`Predecessors::possible`], where there are any.
    possible_predecessors: HashMap<u32, Vec<Prefix>>,
}

/// The direct predecessors of one entry in other chains.
struct Predecessors {
    certain: Vec<Prefix>,
    /// The repairs in the cuts of the author's snapshots. Clients cannot tell which of them a snapshot shows.
    possible: Vec<Prefix>,
}

impl Causality {
    pub fn new(entries: &Entries, timelines: &[Timeline], initial_boards: &[Vec<usize>]) -> Self {
        let scan_device =
            |(timeline, boards): (&Timeline, &Vec<usize>)| list_predecessors(entries, timeline, boards);
        let by_device: Vec<_> =
            timelines.par_iter().zip(initial_boards).with_max_len(1).map(scan_device).collect();
        Self::from_predecessors(by_device.into_iter().flatten())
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
    /// An entry also waits for its possible predecessors. One in `written_off` waits only for its own chain.
    pub fn find_closed_frontier(
        &self,
        mut closed: Frontier,
        frontier: &Frontier,
        written_off: &EntrySet,
    ) -> Frontier {
        // A chain is suspended while it is on the stack, and for good once its next entry cannot be added.
        let mut is_suspended = vec![false; closed.len()];
        // Each element is a chain, the end that it must reach, and how many predecessors of its next entry are closed.
        let mut stack = Vec::new();
        for root in 0..closed.len() {
            if !std::mem::replace(&mut is_suspended[root], true) {
                stack.push((root, frontier[root], 0));
            }
            while let Some((chain, end, closed_count)) = stack.pop() {
                let entry = closed[chain];
                if entry >= end {
                    is_suspended[chain] = false;
                    continue;
                }
                let possible = self.possible_predecessors.get(&entry).into_iter().flatten();
                let predecessors = self.get_predecessors(entry..entry + 1).iter().chain(possible);
                let awaited = (predecessors.enumerate().skip(closed_count))
                    .find(|(_, prefix)| closed[prefix.chain as usize] < prefix.end);
                let Some((index, prefix)) = awaited.filter(|_| !written_off.contains(entry)) else {
                    closed[chain] += 1;
                    stack.push((chain, end, 0));
                    continue;
                };
                let other = prefix.chain as usize;
                if prefix.end <= frontier[other] && !std::mem::replace(&mut is_suspended[other], true) {
                    stack.extend([(chain, end, index), (other, prefix.end, 0)]);
                }
            }
        }
        closed
    }

    /// The part of the order that the write-off of `written_off` cannot have removed.
    ///
    /// Each chain keeps its order. An author names only its maximal predecessors in other chains, so an entry can lose
    /// each one that precedes a written-off entry in its own past.
    pub fn remove_written_off_edges(&self, entries: &Entries, written_off: &EntrySet) -> Self {
        let list_kept_predecessors = |chain: Range<u32>| {
            let (mut past, mut written_off_past) =
                (entries.create_empty_frontier(), entries.create_empty_frontier());
            let select_predecessors = |entry: u32| {
                let mut added = Vec::new();
                self.extend_closure(entries, &mut past, entry, |range| added.push(range));
                for lost in EntrySet::from_iter(added).intersection(written_off).ranges().flatten() {
                    self.extend_closure(entries, &mut written_off_past, lost, |_| {});
                }
                let is_kept = |prefix: &&Prefix| written_off_past[prefix.chain as usize] < prefix.end;
                Vec::from_iter(self.get_predecessors(entry..entry + 1).iter().filter(is_kept).copied())
            };
            Vec::from_iter(chain.map(select_predecessors))
        };
        let by_chain: Vec<_> =
            entries.chains.par_iter().map(|chain| list_kept_predecessors(chain.entries.clone())).collect();
        let kept = by_chain.into_iter().flatten();
        Self::from_predecessors(kept.map(|certain| Predecessors { certain, possible: Vec::new() }))
    }

    fn from_predecessors(by_entry: impl Iterator<Item = Predecessors>) -> Self {
        let mut causality =
            Self { offsets: vec![0], predecessors: Vec::new(), possible_predecessors: HashMap::default() };
        for (entry, Predecessors { certain, possible }) in (0..).zip(by_entry) {
            causality.possible_predecessors.extend((!possible.is_empty()).then_some((entry, possible)));
            causality.predecessors.extend(certain);
            causality.offsets.push(causality.predecessors.len());
        }
        causality
    }

    fn get_predecessors(&self, range: Range<u32>) -> &[Prefix] {
        &self.predecessors[self.offsets[range.start as usize]..self.offsets[range.end as usize]]
    }
}

/// The predecessors of each entry that the device wrote.
fn list_predecessors(entries: &Entries, timeline: &Timeline, initial_boards: &[usize]) -> Vec<Predecessors> {
    let mut own_entries = entries.by_device[timeline.device].clone().peekable();
    let mut active_boards = create_board_set(entries, initial_boards);
    let (mut shown, mut backup) = (entries.create_empty_frontier(), None);
    let (mut possible, mut possible_backup) = (Vec::new(), None);
    let mut changed_chains: Vec<u32> = Vec::new();
    let mut predecessors = Vec::new();
    for (position, record) in timeline.records().enumerate() {
        while let Some(entry) = own_entries.next_if(|&entry| entries.get_detail(entry).position == position) {
            changed_chains.sort_unstable();
            changed_chains.dedup();
            let certain = changed_chains.drain(..).map(|chain| Prefix { chain, end: shown[chain as usize] });
            predecessors
                .push(Predecessors { certain: certain.collect(), possible: std::mem::take(&mut possible) });
            shown[entries.get(entry).chain as usize] = entry + 1;
        }
        if own_entries.peek().is_none() {
            break;
        }
        if let Some(event) = DiskEvent::from_record(&record.kind) {
            event.apply(&mut shown, &mut backup, || entries.create_empty_frontier());
            event.apply(&mut possible, &mut possible_backup, Vec::new);
            if event != DiskEvent::Backup {
                let is_shown =
                    |&chain: &u32| shown[chain as usize] > entries.chains[chain as usize].entries.start;
                changed_chains = (0..shown.len() as u32).filter(is_shown).collect();
            }
        }
        let step = Step::new(entries, &record, &mut active_boards);
        for entry in step.shown_entries() {
            let chain = entries.get(entry).chain;
            if shown[chain as usize] <= entry {
                shown[chain as usize] = entry + 1;
                changed_chains.push(chain);
            }
        }
        for &head in &step.snapshot_heads {
            let chain = entries.get(head).chain;
            let repair = (shown[chain as usize]..=head).rfind(|&entry| entries.get(entry).is_repair());
            possible.extend(repair.map(|repair| Prefix { chain, end: repair + 1 }));
        }
    }
    predecessors
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const CHAIN_COUNT: u32 = 4;
    const CHAIN_LENGTH: u32 = 4;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(10_000))]

        /// The graphs have cycles too, which possible predecessors can cause.
        #[test]
        fn the_closed_frontier_is_the_least_fixed_point(
            graph in prop::collection::vec(prop::collection::vec(0..CHAIN_COUNT * CHAIN_LENGTH, 0..=3), 16),
            certain_count in 0..=3usize,
            start_lengths in prop::collection::vec(0..=CHAIN_LENGTH, 4),
            lengths in prop::collection::vec(0..=CHAIN_LENGTH, 4),
            written_off in prop::collection::vec(0..CHAIN_COUNT * CHAIN_LENGTH, 0..3),
        ) {
            let causality = Causality::from_predecessors(graph.iter().map(|entries| {
                let mut prefixes = entries.iter().map(|entry| Prefix { chain: entry / CHAIN_LENGTH, end: entry + 1 });
                Predecessors { certain: prefixes.by_ref().take(certain_count).collect(), possible: prefixes.collect() }
            }));
            let build_frontier = |lengths: Vec<u32>| (0..).zip(lengths).map(|(chain, length)| chain * CHAIN_LENGTH + length).collect();
            let (starts, frontier): (Frontier, Frontier) = (build_frontier(start_lengths), build_frontier(lengths));
            let mut expected = starts.clone();
            while let Some(chain) = (0..expected.len()).find(|&chain| {
                let (entry, is_closed) = (expected[chain], |other: &u32| *other < expected[(other / CHAIN_LENGTH) as usize]);
                entry < frontier[chain] && (written_off.contains(&entry) || graph[entry as usize].iter().all(is_closed))
            }) {
                expected[chain] += 1;
            }
            let written_off = written_off.iter().map(|&entry| entry..entry + 1).collect();
            prop_assert_eq!(causality.find_closed_frontier(starts, &frontier, &written_off), expected);
        }
    }
}
