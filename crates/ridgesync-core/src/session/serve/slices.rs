//! Answers `Slices` with whatever the log covers, which need not be a cut.

use std::collections::VecDeque;

use crate::session::channel::Channel;
use crate::session::frames::{choose_bulk_length, encode_bulk_entries};
use crate::session::source::Source;
use crate::session::wire::{Response, Slices};
use crate::state::State;
use crate::store::{StoreError, StoreReader};
use crate::types::board_set::BoardFilter;
use crate::{BoardSet, Dot, DotSet, Entry};

/// The log is read in parts of this many dots, until a batch has entries of this many bytes.
const SCAN_DOT_COUNT: u32 = 1_024;
const BATCH_LENGTH: usize = 256 << 10;

/// The uncompressed length of a frame on an uplink.
const UPLINK_FRAME_LENGTH: usize = 16 << 10;

/// Sends one run for each class of boards with equal coverage: its header, and its trimmed entries in dot order.
pub struct SliceSource {
    later_runs: VecDeque<(BoardSet, DotSet)>,
    /// The boards and the dots of the current run, and the first dot that has not been read.
    filter: BoardFilter,
    dots: DotSet,
    next_dot: Option<Dot>,
    batch: Vec<Entry>,
    sent_count: usize,
    /// The store's removal count at which the runs were covered.
    removal_count: u64,
}

impl SliceSource {
    pub fn new(state: &State, request: &Slices) -> Self {
        // Each device creates its own placeholders.
        let requested = request.dots.difference(state.notices().applied_write_offs());
        let runs = state.log().partition(&request.scope).into_iter().map(|(boards, _)| {
            let dots = requested.intersection(&state.find_servable_dots(&boards));
            (boards, dots)
        });
        Self {
            later_runs: runs.filter(|(_, dots)| !dots.is_empty()).collect(),
            filter: BoardFilter::new(&BoardSet::default()),
            dots: DotSet::new(),
            next_dot: None,
            batch: Vec::new(),
            sent_count: 0,
            removal_count: state.log().removal_count(),
        }
    }

    /// Reads the entries from `first_dot` on. The batch is empty only at the end of the run.
    fn read_batch(&mut self, first_dot: Dot, store: &dyn StoreReader) -> Result<(), StoreError> {
        let (mut batch, mut length, mut next_dot) = (Vec::new(), 0, None);
        for ranges in self.dots.split_ranges(first_dot, SCAN_DOT_COUNT) {
            store.scan_entries(&ranges, &mut |entry| {
                if length >= BATCH_LENGTH {
                    next_dot.get_or_insert(entry.dot);
                } else if self.filter.is_touched_by(entry) {
                    let trimmed = entry.trim(|board| self.filter.contains(board));
                    length += trimmed.body.len();
                    batch.push(trimmed);
                }
            })?;
            if next_dot.is_some() {
                break;
            }
        }
        (self.batch, self.sent_count, self.next_dot) = (batch, 0, next_dot);
        Ok(())
    }
}

impl Source for SliceSource {
    fn produce_responses(
        &mut self,
        store: &dyn StoreReader,
        channel: &mut Channel,
    ) -> Result<Vec<Response>, StoreError> {
        if let Some(first_dot) = self.next_dot.filter(|_| self.sent_count == self.batch.len()) {
            self.read_batch(first_dot, store)?;
            // The receiver would take an evicted entry for one without a slice on these boards.
            if store.get_removal_count() != self.removal_count {
                return Ok(vec![Response::End { has_more: true }]);
            }
        }
        if self.sent_count < self.batch.len() {
            let frame_length = choose_bulk_length(channel, false).unwrap_or(UPLINK_FRAME_LENGTH);
            let (entry_count, frame) =
                encode_bulk_entries(&self.batch[self.sent_count..], frame_length, channel);
            self.sent_count += entry_count;
            return Ok(vec![Response::StepEntries(frame)]);
        }
        let Some((boards, dots)) = self.later_runs.pop_front() else {
            return Ok(vec![Response::End { has_more: false }]);
        };
        (self.filter, self.next_dot) = (BoardFilter::new(&boards), dots.iter().next());
        self.dots = dots.clone();
        Ok(vec![Response::Slices(Slices { scope: boards.into(), dots: dots.into() })])
    }
}
