//! Undoes a request that a restored device has committed again over the edits that followed its first commit.
//!
//! Once the device has both transactions whole, it commits a *write-back*: an ordinary entry with the values that it showed
//! before the copy. It is dated like the copy, so it beats no later edit. Values that the device has never shown are not
//! written back, since its log can lack the latest of them.

use std::collections::{BTreeMap, BTreeSet};

use super::Replica;
use super::repeated_requests::negate_additions;
use crate::delivery::Download;
use crate::serialization::compute_hash;
use crate::state::Event;
use crate::store::{Store, StoreError};
use crate::writes::{Overwrite, Write, WriteTarget, WrittenValue, build_write_back, list_new_writes};
use crate::{BoardId, Stamp, Time};

type Values = Vec<(WriteTarget, WrittenValue)>;

impl<S: Store> Replica<S> {
    /// Records what the `slices` of a request are about to overwrite, if the device may already show its first commit.
    pub(super) fn record_overwritten(
        &mut self,
        stamp: Stamp,
        slices: &[(BoardId, Vec<u8>)],
    ) -> Result<(), StoreError> {
        if self.knows_shown_requests() {
            return Ok(());
        }
        let overwrites = list_slice_writes(stamp, slices).into_iter().filter_map(|(target, written)| {
            target.find_version(&self.state.boards).map(|previous| Overwrite { target, written, previous })
        });
        self.record(Event::VersionsOverwritten(overwrites.collect()))
    }

    /// Writes back what the repeated requests of one second have overwritten. Returns whether the state changed.
    pub(super) fn revert_repeated_writes(&mut self, now: Time) -> Result<bool, StoreError> {
        let state = &self.state;
        if state.added.overwrites.is_empty()
            || self.is_fork
            || state.is_gateway()
            || self.downloads.is_open(Download::Other, now)
            || !self.knows_shown_requests()
        {
            return Ok(false);
        }
        let Some((copy_s, mut values)) = self.group_overwritten_values()?.pop_first() else {
            let targets = state.added.overwrites.iter().map(|overwrite| overwrite.target.clone());
            return self.record(Event::OverwritesChecked(targets.collect())).map(|()| true);
        };
        let targets = values.iter().map(|(target, _)| target.clone()).collect();
        let mut clock = state.counters.clock;
        let stamp = clock.issue_stamp(now.wall_s);
        let build_slices = |values: &Values| {
            let slices = build_write_back(&state.boards, values, stamp, copy_s)?;
            let writes = list_slice_writes(stamp, &slices);
            writes.iter().all(|(_, version)| version.stamp.seconds() <= copy_s).then_some(slices)
        };
        // A move follows every field of its task, so after a later edit it would beat more than the copy has.
        let slices = build_slices(&values).or_else(|| {
            values.retain(|(target, _)| target.field.is_some());
            build_slices(&values)
        });
        self.record(Event::OverwritesChecked(targets))?;
        if let Some(slices) = slices.filter(|slices| !slices.is_empty()) {
            self.state.counters.clock = clock;
            self.append_entry(stamp, None, &slices)?;
        }
        Ok(true)
    }

    fn knows_shown_requests(&self) -> bool {
        let state = &self.state;
        state.select_own_dots(&state.visible).is_subset(&state.select_own_dots(&state.whole))
    }

    /// The values to write back, by the second of the repeated write that is shown in their place.
    fn group_overwritten_values(&self) -> Result<BTreeMap<u64, Values>, StoreError> {
        let (state, first_stamps) = (&self.state, self.find_repeated_writes()?);
        let overwrites = state.added.overwrites.iter().cloned();
        let previous_versions = BTreeMap::from_iter(
            overwrites.map(|Overwrite { target, written, previous }| ((target, written), previous)),
        );
        let mut groups = BTreeMap::<u64, Values>::new();
        for target in BTreeSet::from_iter(first_stamps.keys().map(|(target, _)| target)) {
            let Some(shown) = target.find_version(&state.boards) else { continue };
            let (mut write, mut first_stamp) = ((target.clone(), shown.clone()), Stamp(0));
            while let Some((stamp, previous)) = first_stamps.get(&write).zip(previous_versions.get(&write))
                && previous.stamp < write.1.stamp
            {
                (write.1, first_stamp) = (previous.clone(), first_stamp.max(*stamp));
            }
            let is_later_edit = write.1.stamp > first_stamp && write.1.value != shown.value;
            let (value, copy_s) = ([(write.0, write.1.value)], shown.stamp.seconds());
            if is_later_edit
                && build_write_back(&state.boards, &value, state.counters.clock.latest, copy_s).is_some()
            {
                groups.entry(copy_s).or_default().extend(value);
            }
        }
        Ok(groups)
    }

    /// The recorded writes whose entry has the request hash, the values and the additions of another visible own entry,
    /// each with the stamp of the latest such entry that has no record.
    fn find_repeated_writes(&self) -> Result<BTreeMap<Write, Stamp>, StoreError> {
        let overwrites = self.state.added.overwrites.iter().cloned();
        let recorded = BTreeSet::from_iter(overwrites.map(|overwrite| (overwrite.target, overwrite.written)));
        let mut copies = BTreeMap::<_, (Option<Stamp>, Vec<Write>)>::new();
        self.store.scan_dots(&self.state.select_own_dots(&self.state.visible), &mut |entry| {
            let Some(hash) = entry.request_hash() else { return };
            let mut writes = list_new_writes(entry.stamp, entry.slices());
            // A request names items by id, so its copies can differ in their births.
            let values = writes
                .iter()
                .map(|(target, version)| (&target.id, target.board, &target.field, &version.value));
            let content_hash = compute_hash(&(Vec::from_iter(values), negate_additions(entry)));
            let (first_stamp, repeated) = copies.entry((hash.0, content_hash)).or_default();
            writes.retain(|write| recorded.contains(write));
            *first_stamp = writes.is_empty().then_some(entry.stamp).max(*first_stamp);
            repeated.extend(writes);
        })?;
        let copies = copies.into_values().filter_map(|(first_stamp, writes)| Some((first_stamp?, writes)));
        Ok(copies.flat_map(|(stamp, writes)| writes.into_iter().map(move |write| (write, stamp))).collect())
    }
}

fn list_slice_writes(stamp: Stamp, slices: &[(BoardId, Vec<u8>)]) -> Vec<Write> {
    list_new_writes(stamp, slices.iter().map(|(board, slice)| (*board, &slice[..])))
}
