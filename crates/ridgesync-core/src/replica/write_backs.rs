//! Keeps a request that a restored device has committed again from overwriting the edits that followed its first commit.
//!
//! The copy has a later stamp than those edits. Once the device has both transactions whole, it commits a *write-back*: an
//! ordinary entry that gives each field and location of the copy the latest value that any other transaction has written.
//! It is dated like the copy, so it beats only what the copy has beaten. An edit that arrives later causes another one.

use std::collections::BTreeMap;

use super::Replica;
use super::repeated_requests::negate_additions;
use crate::delivery::Download;
use crate::serialization::compute_hash;
use crate::state::{Event, RepeatedWrites};
use crate::store::{Store, StoreError};
use crate::writes::{Write, build_write_back, list_new_writes};
use crate::{BoardId, DotSet, Stamp, Time};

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
        let overwritten = list_slice_writes(stamp, slices).into_iter().filter_map(|(target, _)| {
            target.find_version(&self.state.boards).map(|version| (target, version))
        });
        self.record(Event::VersionsOverwritten(overwritten.collect()))
    }

    /// Searches for repeated requests, or writes back what they have overwritten. Returns whether the state changed.
    pub(super) fn revert_repeated_writes(&mut self, now: Time) -> Result<bool, StoreError> {
        let writes = &self.state.added.repeated_writes;
        let needs_search = writes.needs_search || !writes.overwritten.is_empty();
        if (!needs_search && writes.targets.is_empty())
            || self.is_fork
            || self.downloads.is_open(Download::Other, now)
            || !self.knows_shown_requests()
        {
            return Ok(false);
        }
        if needs_search { self.search_repeated_writes().map(|()| true) } else { self.write_back_values(now) }
    }

    fn knows_shown_requests(&self) -> bool {
        let state = &self.state;
        state.select_own_dots(&state.visible).is_subset(&state.select_own_dots(&state.whole))
    }

    fn search_repeated_writes(&mut self) -> Result<(), StoreError> {
        let state = &self.state;
        let RepeatedWrites { overwritten, mut targets, .. } = state.added.repeated_writes.clone();
        self.store.scan_dots(&self.find_repeated_entries()?, &mut |entry| {
            for (target, version) in list_new_writes(entry.stamp, entry.slices()) {
                let repeated = &mut targets.entry(target).or_default().repeated;
                repeated.extend((!repeated.contains(&version)).then_some(version));
            }
        })?;
        let mut writes = RepeatedWrites { targets: targets.clone(), ..RepeatedWrites::default() };
        let shown =
            targets.keys().filter_map(|target| Some((target.clone(), target.find_version(&state.boards)?)));
        shown.chain(overwritten).for_each(|write| writes.observe_write(write));
        writes.observe_entries(&state.visible, &state.active.union(&state.joining), &self.store)?;
        self.record(Event::RepeatedWritesChanged(Box::new(writes)))
    }

    /// The visible own entries that have the request hash, the values and the additions of an earlier one.
    fn find_repeated_entries(&self) -> Result<DotSet, StoreError> {
        let mut copies = BTreeMap::<_, Vec<_>>::new();
        self.store.scan_dots(&self.state.select_own_dots(&self.state.visible), &mut |entry| {
            let Some(hash) = entry.request_hash() else { return };
            let writes = list_new_writes(entry.stamp, entry.slices()).into_iter();
            // A request names items by id, so its copies can differ in their births.
            let values = Vec::from_iter(
                writes.map(|(target, version)| (target.id, target.board, target.field, version.value)),
            );
            let content_hash = compute_hash(&(values, negate_additions(entry)));
            copies.entry((hash.0, content_hash)).or_default().push((entry.stamp, entry.dot));
        })?;
        copies.values_mut().for_each(|copies| copies.sort_unstable());
        Ok(copies.values().flat_map(|copies| &copies[1..]).map(|(_, dot)| *dot).collect())
    }

    fn write_back_values(&mut self, now: Time) -> Result<bool, StoreError> {
        let (state, mut writes) = (&self.state, self.state.added.repeated_writes.clone());
        let mut clock = state.counters.clock;
        let stamp = clock.issue_stamp(now.wall_s);
        let (mut values, mut wall_s) = (Vec::new(), now.wall_s);
        for (target, write) in &state.added.repeated_writes.targets {
            let Some((expected, last)) = write.expected.as_ref().zip(write.repeated.iter().max()) else {
                continue;
            };
            if expected.value == last.value {
                continue;
            }
            let value = [(target.clone(), expected.value.clone())];
            if !state.is_gateway()
                && target.find_version(&state.boards).as_ref() == Some(last)
                && build_write_back(&state.boards, &value, stamp, wall_s).is_some()
            {
                values.extend(value);
                wall_s = wall_s.min(last.stamp.seconds());
            } else if state.joining.is_empty() {
                writes.targets.remove(target);
            }
        }
        if values.is_empty() && writes.targets.len() == state.added.repeated_writes.targets.len() {
            return Ok(false);
        }
        // The values that exceed the limits of one transaction follow in the next call.
        let slices = loop {
            match build_write_back(&state.boards, &values, stamp, wall_s) {
                Some(slices) => break slices,
                None => values.truncate(values.len() / 2),
            }
        };
        let mut versions = BTreeMap::from_iter(list_slice_writes(stamp, &slices));
        for (target, _) in values {
            // An item that is created again has other targets.
            if let Some((mut write, version)) = writes.targets.remove(&target).zip(versions.remove(&target)) {
                write.repeated.push(version);
                writes.targets.insert(target, write);
            }
        }
        self.record(Event::RepeatedWritesChanged(Box::new(writes)))?;
        if !slices.is_empty() {
            self.state.counters.clock = clock;
            self.append_entry(stamp, None, &slices)?;
        }
        Ok(true)
    }
}

fn list_slice_writes(stamp: Stamp, slices: &[(BoardId, Vec<u8>)]) -> Vec<Write> {
    list_new_writes(stamp, slices.iter().map(|(board, slice)| (*board, &slice[..])))
}
