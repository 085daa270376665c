//! Makes the additions of a request count once, although a restored device has committed it again.
//!
//! Such a device cannot tell a retry from a first request until the first transaction returns. Once it shows both, it
//! commits a *compensation*: an ordinary entry with the opposite additions. A compensation has a request hash of its own,
//! so the same rule cancels one that a further restore has made it write twice.

use std::collections::{BTreeMap, BTreeSet};

use smallvec::SmallVec;

use super::Replica;
use crate::delivery::Download;
use crate::entry::RequestHash;
use crate::items::{Amount, Effect, SliceOperation, add_wall_time, parse_slice};
use crate::state::Event;
use crate::store::{Store, StoreError};
use crate::writes::Slices;
use crate::{Dot, DotSet, EntryRef, Stamp, Time};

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
        let mut copies = BTreeMap::<(u64, Slices), Vec<(Dot, Stamp)>>::new();
        self.store.scan_dots(&state.select_own_dots(&state.whole), &mut |entry| {
            let Some(RequestHash(hash)) = entry.request_hash() else { return };
            stored_hashes.insert(hash);
            if returned_hashes.contains(&hash) && state.visible.contains(entry.dot) {
                copies.entry((hash, negate_additions(entry))).or_default().push((entry.dot, entry.stamp));
            }
        })?;
        let last_missing = state.select_own_dots(&state.archived).difference(&state.whole).last_dots().max();
        let mut checked = returned.clone();
        for ((hash, slices), copies) in copies.into_iter().filter(|((_, slices), _)| !slices.is_empty()) {
            // If every copy is from a lost disk, a later entry of that disk may be their compensation.
            if copies.len() > 1
                && copies.iter().all(|(dot, _)| returned.contains(*dot) && Some(*dot) < last_missing)
            {
                checked = checked.difference(&copies.iter().map(|(dot, _)| *dot).collect());
                continue;
            }
            let hashes = (1..copies.len()).map(|index| RequestHash(hash).derive_hash(index as u64));
            for hash in hashes.filter(|hash| stored_hashes.insert(hash.0)) {
                self.append_compensation(hash, slices.clone(), &copies, now)?;
            }
        }
        self.mark_retries(&returned_hashes, &stored_hashes, now)?;
        if checked.is_empty() {
            Ok(false)
        } else {
            self.record(Event::RequestsChecked(checked)).map(|()| true)
        }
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

/// The slices that cancel the additions of `entry`.
pub(super) fn negate_additions(entry: EntryRef<'_>) -> Slices {
    let negate_slice = |(board, slice)| {
        let mut negation = Vec::new();
        for operation in parse_slice(slice) {
            if let Effect::Create { deltas, .. } | Effect::Update { deltas, .. } = &operation.effect
                && !deltas.is_empty()
            {
                let deltas =
                    deltas.iter().map(|delta| Amount { value: delta.value.saturating_neg(), ..*delta });
                let effect = Effect::Update { fields: SmallVec::new(), deltas: deltas.collect() };
                SliceOperation { stated_count: None, time: None, effect, ..operation }.write(&mut negation);
            }
        }
        (!negation.is_empty()).then_some((board, negation))
    };
    entry.slices().filter_map(negate_slice).collect()
}
