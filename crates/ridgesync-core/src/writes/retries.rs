//! Decides which *retries* are undone: the entries that repeat a request of the same device.

use std::collections::{BTreeMap, BTreeSet};

use super::write_back::{build_write_back, is_id_free};
use super::{Overwrite, Slices, Version, Write, WriteTarget, WrittenValue, list_new_writes};
use crate::items::{Birth, BoardMap, parse_slice};
use crate::{Entry, EntryRef, Stamp};

/// The retries of a device, and what it knows of the other writes to their targets.
#[derive(Default)]
pub(crate) struct Retries {
    /// Ascending by stamp, each with its writes.
    entries: Vec<(Entry, Vec<Write>)>,
    /// For each of those writes, the version that it replaced if that is known, and the version of the first commit.
    earlier_versions: BTreeMap<Write, (Option<Version>, Option<Version>)>,
    /// The writes of the requests that were repeated without a record. Each may be that of a retry.
    unrecorded_writes: BTreeSet<Write>,
    /// For each target, the stamps of the writes that are no retries.
    other_stamps: BTreeMap<WriteTarget, BTreeSet<Stamp>>,
}

impl Retries {
    /// Each of `requests` lists the entries of one request. Those with `overwrites` are retries if another has none.
    pub fn new<'a>(
        requests: impl Iterator<Item = Vec<Entry>>,
        overwrites: impl Iterator<Item = &'a Overwrite>,
    ) -> Self {
        let previous_versions: BTreeMap<Write, Option<Version>> = overwrites
            .cloned()
            .map(|Overwrite { target, written, previous }| ((target, written), previous))
            .collect();
        let mut retries = Self::default();
        for entries in requests.filter(|entries| entries.len() > 1) {
            let (recorded, unrecorded): (Vec<_>, Vec<_>) = (entries.into_iter())
                .map(|entry| (list_new_writes(entry.stamp, entry.as_ref().slices()), entry))
                .partition(|(writes, _)| writes.iter().any(|write| previous_versions.contains_key(write)));
            let first_writes: BTreeSet<Write> =
                unrecorded.iter().flat_map(|(writes, _)| writes).cloned().collect();
            let first_versions = BTreeMap::from_iter(first_writes.iter().cloned());
            if unrecorded.len() > 1 {
                retries.unrecorded_writes.extend(first_writes);
            }
            for (writes, entry) in recorded.into_iter().filter(|_| !unrecorded.is_empty()) {
                for write in &writes {
                    let previous = previous_versions.get(write).cloned().flatten();
                    let versions = (previous, first_versions.get(&write.0).cloned());
                    retries.earlier_versions.insert(write.clone(), versions);
                    retries.other_stamps.insert(write.0.clone(), BTreeSet::new());
                }
                retries.entries.push((entry, writes));
            }
        }
        retries.entries.sort_by_key(|(entry, _)| entry.stamp);
        retries
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Notes the stamps that the visible `entry` writes or carries.
    pub fn observe_entry(&mut self, entry: EntryRef<'_>) {
        for (board, slice) in entry.slices() {
            for (target, stamp) in
                parse_slice(slice).flat_map(|operation| operation.list_stamps(board, entry.stamp))
            {
                self.other_stamps.get_mut(&target).map(|stamps| stamps.insert(stamp));
            }
        }
    }

    /// The slices of one entry for each retry that is undone. All visible entries must have been observed.
    ///
    /// A retry is undone whole or not at all. If one stays, so does each other that writes one of its items.
    pub fn build_write_backs(mut self, boards: &BoardMap) -> Vec<Slices> {
        for (target, stamps) in &mut self.other_stamps {
            stamps.extend(target.find_version(boards).map(|version| version.stamp));
        }
        for (target, written) in self.earlier_versions.keys() {
            self.other_stamps.get_mut(target).map(|stamps| stamps.remove(&written.stamp));
        }
        let mut write_backs = Vec::from_iter(self.entries.iter().map(|(entry, writes)| {
            let items = BTreeSet::from_iter(writes.iter().map(|(target, _)| (&target.id, target.board)));
            (items, self.build_slices(boards, entry, writes))
        }));
        while let Some(index) = write_backs.iter().position(|(_, slices)| slices.is_none()) {
            let (kept_items, _) = write_backs.remove(index);
            for (items, slices) in &mut write_backs {
                slices.take_if(|_| !items.is_disjoint(&kept_items));
            }
        }
        write_backs.into_iter().filter_map(|(_, slices)| slices).filter(|slices| !slices.is_empty()).collect()
    }

    /// The write-back of the retry `entry`, or `None` if it is unknown what one of its `writes` has replaced.
    fn build_slices(&self, boards: &BoardMap, entry: &Entry, writes: &[Write]) -> Option<Slices> {
        let mut values = BTreeMap::<&WriteTarget, &WrittenValue>::new();
        for write @ (target, written) in writes {
            let (replaced, stamps) = (self.find_replaced_version(write)?, &self.other_stamps[target]);
            let (latest_retry, _) =
                self.earlier_versions.range(write..).take_while(|(other, _)| other.0 == *target).last()?;
            if latest_retry != write || stamps.last() > Some(&written.stamp) {
                continue;
            }
            // The retry has also beaten a write that this device did not show.
            if stamps.last() > Some(&replaced.stamp) {
                return None;
            }
            values.extend((replaced.value != written.value).then_some((target, &replaced.value)));
        }
        if values.values().any(|value| **value == WrittenValue::Location(None)) {
            return None;
        }
        build_write_back(
            entry.as_ref(),
            |target| values.get(target).copied(),
            |key, origin| key.birth != Birth::Unknown && is_id_free(boards, key, origin, |_| false),
        )
    }

    /// The latest version that the device showed before `write` and the retries that directly precede it, or that their
    /// first commits wrote.
    fn find_replaced_version(&self, write: &Write) -> Option<&Version> {
        let (mut write, mut previous, mut first) = (write.clone(), None, None);
        while let Some((replaced, first_version)) = self.earlier_versions.get(&write) {
            previous = replaced.as_ref().filter(|version| version.stamp < write.1.stamp);
            (write.1, first) = (previous?.clone(), first.max(first_version.as_ref()));
        }
        previous.max(first).filter(|_| !self.unrecorded_writes.contains(&write))
    }
}
