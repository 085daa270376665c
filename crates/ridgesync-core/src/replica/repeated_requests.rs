//! Makes the additions of a request count once, although a restored device has committed it again.
//!
//! Such a device cannot tell a retry from a first request until the first transaction returns. Once it shows both, it
//! commits a *compensation*: an ordinary entry with the opposite additions. A compensation has a request hash of its own,
//! so the same rule cancels one that a further restore has made it write twice.

use std::collections::{BTreeMap, BTreeSet};

use super::Replica;
use crate::delivery::Download;
use crate::entry::RequestHash;
use crate::items::add_wall_time;
use crate::state::Event;
use crate::store::{Store, StoreError};
use crate::writes::{
    Slices, WriteTarget, build_compensations, hash_additions, is_same_compensation, list_created_items,
};
use crate::{BoardSet, Dot, DotSet, Entry, Stamp, Time, WriterId};

impl<S: Store> Replica<S> {
    /// Compensates the repeated requests among the returned entries that have become visible. Returns whether any had.
    pub(super) fn compensate_repeated_requests(&mut self, now: Time) -> Result<bool, StoreError> {
        let state = &self.state;
        let returned = state.added.returned_requests.intersection(&state.visible);
        if returned.is_empty() || self.is_fork || self.downloads.is_open(Download::Other, now) {
            return Ok(false);
        }
        let (mut returned_hashes, mut stored_hashes) = (BTreeSet::new(), BTreeSet::new());
        self.store.scan_dots(&returned, &mut |entry| {
            returned_hashes.extend(entry.request_hash().map(|hash| hash.0))
        })?;
        // Entries with one hash and different additions are no copies of one request.
        let mut requests = BTreeMap::<(u64, u64), Vec<Entry>>::new();
        self.store.scan_dots(&state.select_own_dots(&state.whole), &mut |entry| {
            let Some(RequestHash(hash)) = entry.request_hash() else { return };
            stored_hashes.insert(hash);
            if returned_hashes.contains(&hash) && state.visible.contains(entry.dot) {
                requests.entry((hash, hash_additions(entry))).or_default().push(entry.to_entry());
            }
        })?;
        requests.retain(|_, entries| entries.len() > 1);
        let creators = if requests.is_empty() { BTreeMap::new() } else { self.collect_own_creators()? };
        let mut checked = returned.clone();
        for ((hash, _), mut entries) in requests {
            entries.sort_by_key(|entry| (entry.stamp, entry.dot));
            let copies = Vec::from_iter(entries.iter().map(|entry| (entry.dot, entry.stamp)));
            let dots = DotSet::from_iter(entries.iter().map(|entry| entry.dot));
            let compensations = build_compensations(RequestHash(hash), &entries, &stored_hashes, |supply| {
                creators.get(supply).is_some_and(|writers| writers != &[entries[0].dot.writer])
            });
            for (hash, slices) in compensations {
                // If every copy is from a lost disk, a later entry of that disk may be their compensation.
                if dots.is_subset(&returned) && self.may_lack_compensation(&dots, &slices)? {
                    checked = checked.difference(&dots);
                } else {
                    stored_hashes.insert(hash.0);
                    self.append_compensation(hash, slices, &copies, now)?;
                }
            }
        }
        self.mark_retries(&returned_hashes, &stored_hashes, now)?;
        if checked.is_empty() {
            Ok(false)
        } else {
            self.record(Event::RequestsChecked(checked)).map(|()| true)
        }
    }

    /// For each item that this device has created, the writers of those creates.
    fn collect_own_creators(&self) -> Result<BTreeMap<WriteTarget, Vec<WriterId>>, StoreError> {
        let mut creators = BTreeMap::<_, Vec<_>>::new();
        self.store.scan_dots(&self.state.select_own_dots(&self.state.visible), &mut |entry| {
            for item in list_created_items(entry) {
                creators.entry(item).or_default().push(entry.dot.writer);
            }
        })?;
        Ok(creators)
    }

    /// Whether an archived own entry after `copies` may have the `slices` of their compensation, and is not whole here.
    fn may_lack_compensation(&self, copies: &DotSet, slices: &Slices) -> Result<bool, StoreError> {
        let state = &self.state;
        let mut candidates = state.select_own_dots(&state.archived).difference(&state.whole);
        for (board, compensation) in slices {
            let covered = state.coverage.find_covered(&BoardSet::from_iter([*board]), &state.whole);
            let mut matches = Vec::new();
            self.store.scan_dots(&candidates, &mut |entry| {
                let is_match = entry
                    .slices()
                    .any(|(other, slice)| other == *board && is_same_compensation(slice, compensation));
                matches.extend(is_match.then_some(entry.dot));
            })?;
            candidates = candidates.difference(&covered).union(&DotSet::from_iter(matches));
        }
        Ok(copies.last_dots().max() < candidates.last_dots().max())
    }

    /// The entry follows `copies`, also if this device has never shown their boards.
    pub(super) fn append_compensation(
        &mut self,
        hash: RequestHash,
        mut slices: Slices,
        copies: &[(Dot, Stamp)],
        now: Time,
    ) -> Result<Dot, StoreError> {
        self.drop_gateway_boards()?;
        let state = &mut self.state;
        state.dependencies =
            state.dependencies.union(&DotSet::from_prefixes(copies.iter().map(|(dot, _)| *dot)));
        copies.iter().for_each(|(_, stamp)| state.counters.clock.observe(*stamp));
        let stamp = state.counters.clock.issue_stamp(now.wall_s);
        add_wall_time(&mut slices, stamp, now.wall_s);
        self.append_entry(stamp, Some(hash), &slices)
    }
}
