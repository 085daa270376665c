//! Selects the response to `Entries`, which needs no cut.

use std::collections::VecDeque;

use crate::entry::split_bodies;
use crate::session::channel::Channel;
use crate::session::frames::EntryWriter;
use crate::session::source::Source;
use crate::session::wire::Response;
use crate::state::State;
use crate::store::{StoreError, StoreReader};
use crate::{Dot, DotSet, Entry, Stamp};

/// The log is read in parts of this many dots.
const SCAN_DOT_COUNT: u32 = 1_024;

/// Archived entries are read in batches of about this many bytes, which stay in the CPU's cache.
const BATCH_LENGTH: u64 = 256 << 10;

/// The most bytes in a batch. A longer class in stamp order is first divided into periods of this length.
const MAX_BATCH_LENGTH: u64 = 4 << 20;

/// Entries that would fit in a byte limit at this length each are taken to fit.
const GENEROUS_ENTRY_LENGTH: u64 = 1 << 10;

/// The latest of the entries `dots` that fit in `byte_limit`. A tablet can catch up from a relay only if that has all
/// entries from some time on.
pub fn select_latest_entries(
    dots: DotSet,
    byte_limit: u64,
    store: &dyn StoreReader,
) -> Result<DotSet, StoreError> {
    if dots.count_dots().saturating_mul(GENEROUS_ENTRY_LENGTH) <= byte_limit {
        return Ok(dots);
    }
    let (headers, mut length) = (list_headers(&dots, store)?, 0);
    let has_room = |(_, _, entry_length): &(Stamp, Dot, u64)| {
        length += entry_length;
        length <= byte_limit
    };
    Ok(headers.into_iter().rev().take_while(has_room).map(|(_, dot, _)| dot).collect())
}

/// The stamp, the dot and the stored length of each entry of `dots`, in stamp order.
fn list_headers(dots: &DotSet, store: &dyn StoreReader) -> Result<Vec<(Stamp, Dot, u64)>, StoreError> {
    let mut headers = Vec::new();
    store.scan_dots(dots, &mut |entry| headers.push((entry.stamp, entry.dot, entry.count_stored_bytes())))?;
    headers.sort_unstable();
    Ok(headers)
}

/// The whole entries of a response to `Entries`, read from the log one batch at a time.
///
/// The causal past of this device's own entries comes first, then the other unarchived entries, both in
/// stamp order. Archived ones follow grouped by writer, which compresses best. An archive would hold those back, so
/// it gets all entries in a causal order (journal/decisions/hold-back.md).
pub struct EntrySource {
    /// The sets that give the order, each with whether its entries are sorted by stamp.
    classes: VecDeque<(DotSet, bool)>,
    /// The dots that belong to `classes`.
    later_dots: DotSet,
    /// The dots of the current class, and the first that has not been read.
    current_dots: DotSet,
    next_dot: Option<Dot>,
    is_sorted: bool,
    /// What remains of the byte limit, counted as in the peer's relay budget.
    free_bytes: u64,
    batch: Vec<Entry>,
    sent_count: usize,
    writer: EntryWriter,
}

impl EntrySource {
    /// Selects about `byte_limit` of the entries `dots`.
    pub fn new(state: &State, dots: DotSet, byte_limit: u64, is_peer_archive: bool) -> Self {
        let unarchived = if is_peer_archive { DotSet::new() } else { dots.difference(state.archived()) };
        let sorted = [unarchived.intersection(state.visible()), unarchived].map(|class| (class, true));
        let retention_checkpoints =
            state.retention().checkpoints().iter().map(|(_, cut)| &**cut).chain([&dots]);
        Self {
            classes: sorted
                .into_iter()
                .chain(retention_checkpoints.map(|cut| (cut.clone(), is_peer_archive)))
                .collect(),
            later_dots: dots,
            current_dots: DotSet::new(),
            next_dot: None,
            is_sorted: false,
            free_bytes: byte_limit.max(1),
            batch: Vec::new(),
            sent_count: 0,
            writer: EntryWriter::default(),
        }
    }

    /// Sends the entries of each of `classes` in stamp order, before all others.
    pub fn prepend_classes(&mut self, classes: Vec<DotSet>) {
        classes.into_iter().rev().for_each(|class| self.classes.push_front((class, true)));
    }

    /// Reads on until the batch has unsent entries, or the response is at its end.
    fn fill_batch(&mut self, store: &dyn StoreReader) -> Result<(), StoreError> {
        while self.sent_count == self.batch.len() && self.free_bytes > 0 && self.has_more() {
            if let Some(first_dot) = self.next_dot {
                self.read_batch(first_dot, store)?;
            } else {
                let (class, is_sorted) = self.classes.pop_front().expect("the last class has every dot");
                (self.current_dots, self.is_sorted) = (self.later_dots.intersection(&class), is_sorted);
                self.later_dots = self.later_dots.difference(&self.current_dots);
                self.next_dot = self.current_dots.iter().next();
            }
        }
        Ok(())
    }

    fn has_more(&self) -> bool {
        self.sent_count < self.batch.len() || self.next_dot.is_some() || !self.later_dots.is_empty()
    }

    fn read_batch(&mut self, first_dot: Dot, store: &dyn StoreReader) -> Result<(), StoreError> {
        let max_length = MAX_BATCH_LENGTH.min(self.free_bytes);
        let target_length = if self.is_sorted { max_length } else { max_length.min(BATCH_LENGTH) };
        let (mut headers, mut bodies, mut length, mut next_dot) = (Vec::new(), Vec::new(), 0, None);
        for ranges in self.current_dots.split_ranges(first_dot, SCAN_DOT_COUNT) {
            if length >= target_length {
                next_dot.get_or_insert(ranges[0].first_dot());
                break;
            }
            store.scan_entries(&ranges, &mut |entry| {
                if length >= max_length {
                    next_dot.get_or_insert(entry.dot);
                } else if entry.is_whole() {
                    headers.push((entry.dot, entry.stamp, entry.body.len()));
                    bodies.extend_from_slice(entry.body);
                    length += entry.count_stored_bytes();
                }
            })?;
        }
        if self.is_sorted && next_dot.is_some() {
            return self.split_current_class(max_length, store);
        }
        (self.next_dot, self.free_bytes) = (next_dot, self.free_bytes.saturating_sub(length));
        (self.batch, self.sent_count) = (split_bodies(headers, bodies.into()), 0);
        if self.is_sorted {
            self.batch.sort_unstable_by_key(|entry| (entry.stamp, entry.dot));
        }
        Ok(())
    }

    /// Replaces the current class by consecutive intervals of stamps, each of `max_length` at most, or one entry.
    fn split_current_class(&mut self, max_length: u64, store: &dyn StoreReader) -> Result<(), StoreError> {
        let headers = list_headers(&self.current_dots, store)?;
        // Entries that have been evicted since the request are in no period, and leave the selection.
        self.later_dots.insert_all(&headers.iter().map(|(_, dot, _)| *dot).collect());
        self.next_dot = None;
        let (mut periods, mut dots, mut length, mut free_bytes) =
            (Vec::new(), Vec::new(), 0, self.free_bytes);
        for (_, dot, entry_length) in headers {
            // What exceeds the byte limit is never read, so it stays in one period.
            if length > 0 && length + entry_length > max_length && free_bytes > 0 {
                periods.push(dots.drain(..).collect());
                free_bytes = free_bytes.saturating_sub(std::mem::take(&mut length));
            }
            dots.push(dot);
            length += entry_length;
        }
        periods.push(dots.into_iter().collect());
        periods.into_iter().rev().for_each(|period| self.classes.push_front((period, true)));
        Ok(())
    }
}

impl Source for EntrySource {
    fn produce_responses(
        &mut self,
        store: &dyn StoreReader,
        channel: &mut Channel,
    ) -> Result<Vec<Response>, StoreError> {
        self.fill_batch(store)?;
        if self.sent_count == self.batch.len() {
            return Ok(vec![Response::End { has_more: self.has_more() }]);
        }
        let (entry_count, frame) = self.writer.encode_frame(&self.batch[self.sent_count..], false, channel);
        self.sent_count += entry_count;
        Ok(vec![Response::Entries(frame)])
    }
}
