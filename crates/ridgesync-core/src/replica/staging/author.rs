//! The ids that one run of a device allocates.

use crate::items::SEALED_PREFIX;
use crate::replica::LineageEvidence;
use crate::state::State;
use crate::types::serialization::compute_hash;
use crate::{BoardId, Dot, DotSet, WriterId};

/// Allocates dots and board ids that no run of this device has used.
#[derive(Debug)]
pub struct Author {
    seed: u64,
    lineage: u64,
    lineage_evidence: LineageEvidence,
    /// The number of values drawn from `seed`.
    draw_count: u64,
    /// The writer of this run, once it has committed.
    writer: Option<WriterId>,
    /// The highest writer of this run whose commit has failed.
    failed_writer: Option<WriterId>,
    /// For ordinary boards and for restricted ones, so that the ids of each kind are consecutive.
    next_board_counters: [u64; 2],
    is_passive: bool,
}

impl Author {
    /// See [`ReplicaConfig`](crate::ReplicaConfig) for the parameters.
    pub fn new(seed: u64, lineage: u64, lineage_evidence: LineageEvidence) -> Self {
        let mut author = Self {
            seed,
            lineage,
            lineage_evidence,
            draw_count: 0,
            writer: None,
            failed_writer: None,
            next_board_counters: [0; 2],
            is_passive: false,
        };
        author.next_board_counters = [author.draw_random(); 2];
        author
    }

    /// An author for a second replica of this device, which leaves the repairs to the first. `seed` must be new.
    pub fn create_passive_copy(&self, seed: u64) -> Self {
        Self { is_passive: true, ..Self::new(seed, self.lineage, self.lineage_evidence) }
    }

    pub fn seed(&self) -> u64 {
        self.seed
    }

    pub fn lineage(&self) -> u64 {
        self.lineage
    }

    pub fn lineage_evidence(&self) -> LineageEvidence {
        self.lineage_evidence
    }

    /// Whether another replica writes this device's repairs, translations and reports of lost entries.
    pub fn is_passive(&self) -> bool {
        self.is_passive
    }

    /// The dot of the next local entry. Its writer is the highest of this device that `state` knows, so that a
    /// cut has the lowest dots of each device. It stays the same until that entry is staged.
    pub fn allocate_dot(&mut self, state: &State) -> Dot {
        let device = state.device();
        let known = [&**state.visible(), state.whole(), state.archived()].map(DotSet::clone);
        let latest_dots = known.iter().filter_map(|dots| dots.get_device(device).get_last_dot());
        let latest = latest_dots.map(|dot| dot.writer).max().max(self.failed_writer);
        let has_successor =
            |writer| latest.is_some_and(|latest| latest > writer && latest.ordinal() < WriterId::MAX_ORDINAL);
        if let Some(writer) = self.writer.filter(|&writer| !has_successor(writer)) {
            let next = Dot::new(writer, state.visibility().find_last_sequence(writer) + 1);
            if next.is_valid() {
                return next;
            }
        }
        loop {
            let first = Dot::new(WriterId::create_successor(device, latest, self.draw_random()), 1);
            if !known.iter().any(|dots| dots.contains(first)) {
                self.writer = Some(first.writer);
                return first;
            }
        }
    }

    pub fn allocate_board_id(&mut self, state: &State, first_name: &str) -> BoardId {
        let is_restricted = first_name.starts_with(SEALED_PREFIX);
        let counter = &mut self.next_board_counters[usize::from(is_restricted)];
        loop {
            *counter = counter.wrapping_add(1);
            let board = BoardId::with_restriction(state.device(), *counter, is_restricted);
            if !state.directory().boards().contains(board) {
                return board;
            }
        }
    }

    pub fn draw_random(&mut self) -> u64 {
        self.draw_count += 1;
        compute_hash(&(self.seed, self.draw_count))
    }

    /// Ends the writer if `staged` has entries of it that `flushed` lacks. A commit that reported a failure may still be on
    /// the disk, so its dots are never used again.
    pub fn roll_back(&mut self, staged: &State, flushed: &State) {
        let has_committed = |writer: &mut WriterId| {
            staged.whole().get_prefix_length(*writer) != flushed.whole().get_prefix_length(*writer)
        };
        self.failed_writer = self.failed_writer.max(self.writer.take_if(has_committed));
    }
}
