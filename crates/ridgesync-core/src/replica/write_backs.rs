//! Undoes a request that a restored device has committed again over the edits that followed its first commit.
//!
//! Once the device has both transactions whole, it commits a *write-back*: an entry with the values that it showed before
//! the retry. Their stamps directly follow the retry's, so they beat no write that the retry has not beaten.

use std::collections::{BTreeMap, BTreeSet};

use super::Replica;
use crate::delivery::Download;
use crate::items::{Effect, SliceOperation, WriteTime, parse_slice};
use crate::serialization::compute_hash;
use crate::state::{Event, State};
use crate::store::{Store, StoreError};
use crate::writes::{
    Overwrite, Retries, Slices, WRITE_BACK_HASH, WriteTarget, hash_additions, list_new_writes,
};
use crate::{BoardId, DeviceId, Dot, DotSet, Entry, EntryRef, Stamp, Time};

impl<S: Store> Replica<S> {
    /// Records what the `slices` of a request are about to overwrite, if the device may already show its first commit.
    ///
    /// Returns the stamp of their entry. It is then above `stamp`, which they keep writing, so that no later edit ties with
    /// a write-back.
    pub(super) fn prepare_write_back(
        &mut self,
        stamp: Stamp,
        slices: &mut [(BoardId, Vec<u8>)],
        has_request_id: bool,
    ) -> Result<Stamp, StoreError> {
        let list_writes = || list_new_writes(stamp, slices.iter().map(|(board, slice)| (*board, &slice[..])));
        if !has_request_id || knows_shown_requests(&self.state) {
            if stamp.seconds() > self.wall_s {
                self.future_stamps.add_own_writes(&list_writes());
            }
            return Ok(stamp);
        }
        let overwrites = list_writes().into_iter().map(|(target, written)| Overwrite {
            previous: target.find_version(&self.state.boards),
            target,
            written,
        });
        self.record(Event::VersionsOverwritten(overwrites.collect()))?;
        let time = Some(WriteTime { wall_s: self.wall_s, stamp });
        for (_, slice) in slices {
            for operation in parse_slice(&std::mem::take(slice)) {
                SliceOperation { time: operation.time.or(time), ..operation }.write(slice);
            }
        }
        Ok(self.state.counters.clock.issue_successor())
    }

    /// Writes back what the retries among the recorded requests have overwritten. Returns whether the state changed.
    pub(super) fn revert_repeated_writes(&mut self, now: Time) -> Result<bool, StoreError> {
        let state = &self.state;
        if state.added.overwrites.is_empty()
            || self.is_fork
            || state.is_gateway()
            || self.downloads.is_open(Download::Other, now)
            || !knows_shown_requests(state)
        {
            return Ok(false);
        }
        let mut retries =
            Retries::new(self.group_repeated_requests(state.device)?, state.added.overwrites.iter());
        if !retries.is_empty() {
            self.store.scan_dots(&state.visible, &mut |entry| retries.observe_entry(entry))?;
        }
        self.append_write_backs(&retries.build_write_backs(&state.boards), now)?;
        self.record(Event::OverwritesChecked).map(|()| true)
    }

    pub(super) fn append_write_backs(&mut self, write_backs: &[Slices], now: Time) -> Result<(), StoreError> {
        for slices in write_backs {
            let stamp = self.state.counters.clock.issue_stamp(now.wall_s);
            self.append_entry(stamp, Some(WRITE_BACK_HASH), slices)?;
            self.has_unchecked_changes = true;
        }
        Ok(())
    }

    /// Each group of several visible entries of `device` that have one request hash, equal values and equal additions. A
    /// group starts with the first commit.
    pub(super) fn group_repeated_requests(
        &self,
        device: DeviceId,
    ) -> Result<impl Iterator<Item = Vec<Entry>> + use<S>, StoreError> {
        let mut dots = BTreeMap::<u64, Vec<Dot>>::new();
        self.store.scan_dots(&self.state.visible.select_device(device), &mut |entry| {
            if let Some(hash) = entry.request_hash().filter(|hash| *hash != WRITE_BACK_HASH) {
                dots.entry(hash.0).or_default().push(entry.dot);
            }
        })?;
        let repeated: DotSet = dots.into_values().filter(|dots| dots.len() > 1).flatten().collect();
        let mut requests = BTreeMap::<u64, Vec<([u64; 2], Vec<Entry>)>>::new();
        self.store.scan_dots(&repeated, &mut |entry| {
            let Some(hash) = entry.request_hash() else { return };
            let (groups, hashes) = (requests.entry(hash.0).or_default(), compute_content_hashes(entry));
            match groups.iter_mut().find(|(other, _)| other[0] == hashes[0] || other[1] == hashes[1]) {
                Some((_, entries)) => entries.push(entry.to_entry()),
                None => groups.push((hashes, vec![entry.to_entry()])),
            }
        })?;
        let groups = requests.into_values().flatten().filter(|(_, entries)| entries.len() > 1);
        Ok(groups.map(|(_, entries)| sort_copies(entries)))
    }
}

/// Two hashes of the values and additions of `entry`. The first ignores the boards of tasks, which can have moved between two
/// copies of a request. The second ignores the kinds of the items, which can have been replaced.
fn compute_content_hashes(entry: EntryRef<'_>) -> [u64; 2] {
    let (writes, additions) = (list_new_writes(entry.stamp, entry.slices()), hash_additions(entry));
    let values = BTreeSet::from_iter(
        writes.iter().filter_map(|(target, version)| Some((target.get_name()?, &version.value))),
    );
    let boardless = BTreeSet::from_iter(values.iter().map(|((id, _, field), value)| (id, field, value)));
    let boards = Vec::from_iter(entry.slices().map(|(board, slice)| {
        (board, BTreeSet::from_iter(parse_slice(slice).map(|operation| operation.item)))
    }));
    [compute_hash(&(&values, additions)), compute_hash(&(boardless, boards, additions))]
}

/// Sorts the copies of a request by the stamps of their writes, if all have the same targets and those agree on the order.
/// Otherwise the entries' stamps decide, which a future stamp on any other item can have raised.
fn sort_copies(mut entries: Vec<Entry>) -> Vec<Entry> {
    let collect_stamps = |entry: &Entry| -> BTreeMap<WriteTarget, Stamp> {
        let writes = list_new_writes(entry.stamp, entry.as_ref().slices()).into_iter();
        writes
            .filter(|(target, _)| target.get_name().is_some())
            .map(|(target, version)| (target, version.stamp))
            .collect()
    };
    entries.sort_by_key(|entry| (entry.stamp, entry.dot));
    let mut stamps = Vec::from_iter(entries.iter().map(collect_stamps));
    stamps.sort();
    if stamps.is_sorted_by(|earlier, later| {
        earlier.keys().eq(later.keys()) && earlier.iter().all(|(target, stamp)| *stamp < later[target])
    }) {
        entries.sort_by_cached_key(collect_stamps);
    }
    entries
}

/// Whether `slices` delete a task whose location a write-back can replace with `stamp`. That would beat the delete.
pub(super) fn may_tie_with_write_back(state: &State, stamp: Stamp, slices: &Slices) -> bool {
    stamp.counter() > 0
        && slices.iter().any(|(board, slice)| {
            let deletes = parse_slice(slice).filter(|operation| {
                matches!(operation.effect, Effect::Delete { .. } | Effect::Repair { .. })
            });
            deletes
                .filter_map(|delete| {
                    state.boards.get(board)?.get_slot_by_key(delete.key())?.parse().location()
                })
                .any(|location| location.stamp.get_write_back_stamp() == stamp)
        })
}

fn knows_shown_requests(state: &State) -> bool {
    state.select_own_dots(&state.visible).is_subset(&state.select_own_dots(&state.whole))
}
