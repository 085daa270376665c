//! Undoes retries from a log without gaps, which also has the edits that their author has never shown.
//!
//! The author commits a *marker* for each retry: an entry without slices, whose request hash derives from the retry's dot.
//! An archive then writes back what that retry has overwritten. Until it hears of an archive, the author does so.

use std::collections::{BTreeMap, BTreeSet};

use super::Replica;
use crate::causality::select_outside_past;
use crate::delivery::Download;
use crate::entry::RequestHash;
use crate::state::{Event, State};
use crate::store::{Store, StoreError};
use crate::writes::{RetryLog, list_new_writes};
use crate::{Dot, DotSet, Entry, EntryRef, Time};

/// What this run has read of the log.
#[derive(Debug, Default)]
pub(super) struct RetrySearch {
    /// The visible markers and the write-offs under which the rest was computed.
    inputs: [DotSet; 2],
    scanned: DotSet,
    /// The markers among `scanned`.
    markers: Vec<Dot>,
    log: RetryLog,
    /// Whether `log` has changed since its write-backs were last built.
    has_changed: bool,
}

impl<S: Store> Replica<S> {
    /// Records the markers among the new `entries`.
    pub(super) fn index_retry_markers(&mut self, entries: &[Entry]) -> Result<(), StoreError> {
        let markers = entries.iter().filter(|entry| is_marker(entry.as_ref()));
        self.record_retry_markers(markers.map(|entry| entry.dot))
    }

    fn record_retry_markers(&mut self, markers: impl Iterator<Item = Dot>) -> Result<(), StoreError> {
        match keeps_whole_log(&self.state).then(|| DotSet::from_iter(markers)) {
            Some(markers) if !markers.is_empty() => self.record(Event::RetriesMarked(markers)),
            _ => Ok(()),
        }
    }

    /// Commits the markers that are not among `stored_hashes`, for the own retries with one of `hashes`.
    pub(super) fn mark_retries(
        &mut self,
        hashes: &BTreeSet<u64>,
        stored_hashes: &BTreeSet<u64>,
        now: Time,
    ) -> Result<(), StoreError> {
        for entries in self.group_repeated_requests(self.config.device)? {
            let copies = Vec::from_iter(entries.iter().map(|entry| (entry.dot, entry.stamp)));
            for retry in entries[1..].iter().map(Entry::as_ref) {
                let hash = compute_marker_hash(retry.dot);
                if retry.request_hash().is_some_and(|request| hashes.contains(&request.0))
                    && !stored_hashes.contains(&hash.0)
                    && !list_new_writes(retry.stamp, retry.slices()).is_empty()
                {
                    let marker = self.append_compensation(hash, Vec::new(), &copies, now)?;
                    self.record_retry_markers(std::iter::once(marker))?;
                    self.future_stamps.clear_own_writes();
                }
            }
        }
        Ok(())
    }

    /// Continues the search of the log, and commits the write-backs that are due at its end. Returns whether there were any.
    pub(super) fn revert_marked_retries(&mut self, now: Time) -> Result<bool, StoreError> {
        let (state, max_count) = (&self.state, self.config.tuning.max_retry_scan_count);
        let may_lack_markers = state.added.may_lack_retry_markers;
        if (state.added.retry_markers.is_empty() && !may_lack_markers)
            || max_count == 0
            || !keeps_whole_log(state)
            || !self.writes_repairs()
        {
            self.retry_search = None;
            return Ok(false);
        }
        let markers = state.added.retry_markers.intersection(&state.visible);
        if (!state.is_archive && state.select_own_dots(&markers).is_empty())
            || self.downloads.is_open(Download::Other, now)
            || !state.visible.is_subset(&state.whole)
        {
            return Ok(false);
        }
        let inputs = [markers, state.applied_write_offs.clone()];
        let search = match self.retry_search.take().filter(|search| search.inputs == inputs) {
            Some(search) => search,
            None => RetrySearch {
                log: self.collect_marked_retries(&inputs[0])?,
                inputs,
                ..RetrySearch::default()
            },
        };
        let search = self.retry_search.insert(search);
        if search.log.is_empty() && !may_lack_markers {
            return Ok(false);
        }
        let unscanned = self.state.visible.difference(&search.scanned);
        let ranges = unscanned.split_ranges(Dot::default(), max_count).next().unwrap_or_default();
        self.store.scan_entries(&ranges, &mut |entry| {
            search.markers.extend(is_marker(entry).then_some(entry.dot));
            search.has_changed |= search.log.observe_entry(entry);
        })?;
        search.scanned.insert_all(&ranges.into_iter().collect());
        if !unscanned.is_subset(&search.scanned) {
            return Ok(false);
        }
        // Two devices that know different markers would undo each other's write-backs without end.
        let unknown = DotSet::from_iter(search.markers.drain(..)).difference(&search.inputs[0]);
        if may_lack_markers || !unknown.is_empty() {
            self.record_retry_markers(unknown.iter())?;
            return self.record(Event::RetryMarkersSearched).map(|()| true);
        }
        if !std::mem::take(&mut search.has_changed) {
            return Ok(false);
        }
        let mut remaining_count = u64::MAX;
        let write_backs = search.log.build_write_backs(&self.state.boards, |head, candidates| {
            select_outside_past(&self.store, head, candidates, &mut remaining_count)
        })?;
        self.append_write_backs(&write_backs, now).map(|()| !write_backs.is_empty())
    }

    fn collect_marked_retries(&self, markers: &DotSet) -> Result<RetryLog, StoreError> {
        let (mut hashes, mut log) = (BTreeMap::<_, BTreeSet<u64>>::new(), RetryLog::default());
        self.store.scan_dots(markers, &mut |marker| {
            hashes
                .entry(marker.dot.writer.device())
                .or_default()
                .extend(marker.request_hash().map(|hash| hash.0))
        })?;
        for (device, hashes) in hashes {
            for entries in self.group_repeated_requests(device)? {
                let retries =
                    entries[1..].iter().filter(|retry| hashes.contains(&compute_marker_hash(retry.dot).0));
                retries.for_each(|retry| log.add_retry(&entries[0], retry));
            }
        }
        Ok(log)
    }
}

fn is_marker(entry: EntryRef<'_>) -> bool {
    entry.request_hash().is_some() && entry.slices().next().is_none()
}

fn keeps_whole_log(state: &State) -> bool {
    state.is_archive || state.archived.is_empty()
}

fn compute_marker_hash(retry: Dot) -> RequestHash {
    RequestHash(retry.writer.0).derive_hash(retry.sequence.into())
}
