//! The table of every transaction and repair of a run.
//!
//! A *chain* is what one device wrote between two losses of its disk. Each entry of a chain happens before
//! the next, and a chain's entries have consecutive indexes. So a set that is closed under happens-before
//! is a [`Frontier`]: one index for each chain.

use std::ops::Range;

use anyhow::{Result, ensure};
use fixedbitset::FixedBitSet;
use foldhash::HashMap;
use ridgesync_core::{Dot, WriterId};
use smallvec::SmallVec;

use super::authorship::{Authorship, OwnEntry, SentOperation};
use super::findings::Findings;
use crate::history::{Catalog, get_counter_weight};
use crate::report::Promise;
use crate::scenario::{Action, Counters, Scenario};

/// Bounds the table that maps a writer's sequence numbers to entries.
const MAX_SEQUENCE: u32 = 1 << 28;
const NO_ENTRY: u32 = u32::MAX;

/// For each chain, the index of its first entry that is not in the set.
pub(super) type Frontier = Vec<u32>;

/// The part of an entry that is read for every device that shows it.
pub(super) struct Entry {
    pub chain: u32,
    pub at: f64,
    /// Each board that a transaction names, with what it adds to the counter checksum. Empty for a repair.
    pub effects: SmallVec<[(u32, u32); 3]>,
}

impl Entry {
    pub fn boards(&self) -> impl Iterator<Item = usize> {
        self.effects.iter().map(|&(board, _)| board as usize)
    }

    pub fn is_repair(&self) -> bool {
        self.effects.is_empty()
    }
}

pub(super) struct Chain {
    pub device: usize,
    pub entries: Range<u32>,
}

pub(super) struct Entries<'a> {
    pub all: Vec<Entry>,
    /// The rest of each entry, by the same index.
    pub details: Vec<&'a OwnEntry<'a>>,
    pub chains: Vec<Chain>,
    pub by_device: Vec<Range<u32>>,
    /// The transactions on each board, ascending.
    pub by_board: Vec<Vec<u32>>,
    by_dot: HashMap<WriterId, Vec<u32>>,
}

impl<'a> Entries<'a> {
    pub fn new(
        scenario: &Scenario,
        catalog: &Catalog,
        authorships: &'a [Authorship],
        findings: &mut Findings,
    ) -> Result<Self> {
        let mut entries = Self {
            all: Vec::new(),
            details: authorships.iter().flat_map(|authorship| &authorship.entries).collect(),
            chains: Vec::new(),
            by_device: Vec::new(),
            by_board: vec![Vec::new(); scenario.boards.len()],
            by_dot: HashMap::default(),
        };
        for (device, authorship) in authorships.iter().enumerate() {
            let first = entries.all.len() as u32;
            let count_losses =
                |entry: &OwnEntry| authorship.loss_positions.partition_point(|&loss| loss < entry.position);
            for chain in authorship.entries.chunk_by(|left, right| count_losses(left) == count_losses(right))
            {
                let start = entries.all.len() as u32;
                for own in chain {
                    if entries.add_entry(catalog, own)? {
                        findings.add(Promise::Saved, device, own.at, || {
                            format!("id {} names two transactions", own.dot)
                        });
                    }
                }
                entries.chains.push(Chain { device, entries: start..entries.all.len() as u32 });
            }
            entries.by_device.push(first..entries.all.len() as u32);
        }
        Ok(entries)
    }

    pub fn get(&self, entry: u32) -> &Entry {
        &self.all[entry as usize]
    }

    pub fn get_detail(&self, entry: u32) -> &'a OwnEntry<'a> {
        self.details[entry as usize]
    }

    /// `None` for the set-up, and for a repair that a killed process wrote and did not list.
    pub fn find(&self, dot: Dot) -> Option<u32> {
        self.by_dot.get(&dot.writer)?.get(dot.sequence as usize).copied().filter(|&entry| entry != NO_ENTRY)
    }

    pub fn create_empty_frontier(&self) -> Frontier {
        self.chains.iter().map(|chain| chain.entries.start).collect()
    }

    pub fn create_empty_set(&self) -> FixedBitSet {
        FixedBitSet::with_capacity(self.all.len())
    }

    pub fn is_within(&self, entry: u32, frontier: &Frontier) -> bool {
        entry < frontier[self.get(entry).chain as usize]
    }

    /// Names `entry` in a violation.
    pub fn describe(&self, scenario: &Scenario, entry: u32) -> String {
        let (summary, dot) = (self.get(entry), self.get_detail(entry).dot);
        let author = &scenario.devices[self.chains[summary.chain as usize].device].name;
        let boards: Vec<&str> = summary.boards().map(|board| scenario.boards[board].name.as_str()).collect();
        let kind = match self.get_detail(entry).acknowledged_position {
            None => "a repair".to_owned(),
            Some(_) if summary.is_repair() => "written off".to_owned(),
            Some(_) => format!("on {}", boards.join(", ")),
        };
        format!("{dot} ({kind}, by {author} at {} s)", summary.at)
    }

    /// Returns whether another entry has the same dot.
    fn add_entry(&mut self, catalog: &Catalog, own: &OwnEntry) -> Result<bool> {
        ensure!(own.dot.sequence <= MAX_SEQUENCE, "the sequence of {} exceeds {MAX_SEQUENCE}", own.dot);
        let index = self.all.len() as u32;
        let mut entry = Entry { chain: self.chains.len() as u32, at: own.at, effects: SmallVec::new() };
        for sent in &own.operations {
            for board in sent.operation.boards().map(|board| board as u32) {
                let change = compute_checksum_change(catalog, sent);
                match entry.effects.iter_mut().find(|(other, _)| *other == board) {
                    Some((_, checksum)) => *checksum = checksum.wrapping_add(change),
                    None => entry.effects.push((board, change)),
                }
            }
        }
        entry.boards().for_each(|board| self.by_board[board].push(index));
        self.all.push(entry);
        let by_sequence = self.by_dot.entry(own.dot.writer).or_default();
        by_sequence.resize(by_sequence.len().max(own.dot.sequence as usize + 1), NO_ENTRY);
        Ok(std::mem::replace(&mut by_sequence[own.dot.sequence as usize], index) != NO_ENTRY)
    }
}

/// What the creation of `item` with `counters` adds to its board's counter checksum.
pub(super) fn compute_initial_checksum(catalog: &Catalog, item: u32, counters: &Counters) -> u32 {
    counters.iter().map(|(name, &value)| weigh_amount(catalog, item, name, value)).fold(0, u32::wrapping_add)
}

fn compute_checksum_change(catalog: &Catalog, sent: &SentOperation) -> u32 {
    match &sent.operation.action {
        Action::Add { counter, delta } => weigh_amount(catalog, sent.item, counter, *delta),
        Action::Create { counters, .. } => compute_initial_checksum(catalog, sent.item, counters),
        _ => 0,
    }
}

fn weigh_amount(catalog: &Catalog, item: u32, counter: &str, amount: i64) -> u32 {
    if catalog.is_permanent_supply(item) {
        get_counter_weight(item, counter).wrapping_mul(amount as u32)
    } else {
        0
    }
}

/// Removes the members of `set` that are in `range`, and passes each to `visit`.
pub(super) fn drain_range(set: &mut FixedBitSet, range: Range<u32>, mut visit: impl FnMut(u32)) {
    const BITS: u32 = usize::BITS;
    for word_index in range.start / BITS..range.end.div_ceil(BITS) {
        let (word, first) = (&mut set.as_mut_slice()[word_index as usize], word_index * BITS);
        let low_mask = usize::MAX << range.start.saturating_sub(first);
        let high_mask = usize::MAX >> (first + BITS).saturating_sub(range.end);
        let mut members = *word & low_mask & high_mask;
        *word &= !members;
        while members != 0 {
            visit(first + members.trailing_zeros());
            members &= members - 1;
        }
    }
}
