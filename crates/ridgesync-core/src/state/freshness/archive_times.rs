//! How fresh a cut is: the latest time at which an archive had nothing outside it.

use std::cmp::Reverse;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::Freshness;
use super::arrivals::find_arrival;
use crate::items::find_wall_s;
use crate::state::State;
use crate::store::{StoreError, StoreReader};
use crate::types::serialization::compute_hash;
use crate::{Cut, DeviceId, Dot, DotSet};

/// Besides the archive time of the visible cut, a device keeps this many later ones, whose cuts it relays or still awaits.
const LATER_TIME_COUNT: usize = 2;

/// A relayed time that is further ahead of the local clock shows that one of the two clocks is wrong.
const MAX_CLOCK_DIFFERENCE_S: u64 = 300;

/// The `archive` of an archive time whose `time_s` is only a device's own clock. It orders news, and is shown as unknown.
const UNDATED_ARCHIVE: DeviceId = DeviceId::MAX;

/// Names one run of an archive. The default stands for the runs of releases before 0.6.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunId(u32);

impl RunId {
    /// In an inventory, the run of the archive time in the previous one. It takes one byte.
    const REPEATED: Self = Self(1);

    /// It has 28 bits, which take four bytes.
    pub(crate) fn from_seed(seed: u64) -> Self {
        Self((compute_hash(&("run", seed)) as u32 >> 4).max(Self::REPEATED.0 + 1))
    }
}

/// An instant in the life of an archive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ArchiveTime {
    /// The archive.
    pub archive: DeviceId,
    /// Its run. A restored archive reaches the same `entry_count` with other entries.
    pub run: RunId,
    /// Unix seconds by its clock, but no later than the clock of any device that has passed it on.
    pub time_s: u64,
    /// The size of the archive's visible cut at that instant, which orders the instants of one second.
    pub entry_count: u64,
    /// For how long before `time_s` the archive had been cut off from another archive, whose later entries it may lack.
    pub disconnected_s: u64,
}

impl ArchiveTime {
    /// Whether `time_s` is so far ahead of `wall_s` that one of the two clocks is wrong.
    pub fn is_future_time(time_s: u64, wall_s: u64) -> bool {
        time_s > wall_s.saturating_add(MAX_CLOCK_DIFFERENCE_S)
    }

    /// The time that users see, unless it is unknown: the last at which the archive had what all archives had.
    pub(crate) fn get_shown_time_s(self) -> Option<u64> {
        (self.archive != UNDATED_ARCHIVE).then_some(self.time_s.saturating_sub(self.disconnected_s))
    }

    /// This time of an archive that has been cut off from another since `since_s`, if that is given.
    pub(crate) fn with_disconnection(self, since_s: Option<u64>) -> Self {
        since_s.map_or(self, |since_s| Self { disconnected_s: self.time_s.saturating_sub(since_s), ..self })
    }

    /// Makes the time unknown if it, or the clock `relay_s` of the relay that has sent it, is ahead of `wall_s`. The boards
    /// would look fresher by that difference, although the relay may have had no news for days.
    pub(crate) fn check_relayed_time(&mut self, wall_s: u64, relay_s: u64) {
        if Self::is_future_time(self.time_s.max(relay_s), wall_s) {
            self.archive = UNDATED_ARCHIVE;
        }
    }

    /// This archive time for a peer that has received `previous`.
    pub(crate) fn omit_repeated_run(self, previous: Option<Self>) -> Self {
        let is_repeated = previous.is_some_and(|previous| previous.run == self.run);
        Self { run: if is_repeated { RunId::REPEATED } else { self.run }, ..self }
    }

    /// Reverses [`ArchiveTime::omit_repeated_run`].
    pub(crate) fn restore_repeated_run(self, previous: Option<Self>) -> Self {
        Self { run: previous.filter(|_| self.run == RunId::REPEATED).unwrap_or(self).run, ..self }
    }

    fn get_order(self) -> (u64, u64, Reverse<u64>) {
        (self.time_s, self.entry_count, Reverse(self.disconnected_s))
    }
}

/// In the serialized form, this bit above the archive's index says that `disconnected_s` follows. Without it, an archive time
/// has the bytes of store format 6.
const IS_DISCONNECTED: u64 = 1 << 32;

impl Serialize for ArchiveTime {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (archive, instant) = (u64::from(self.archive.0), (self.run, self.time_s, self.entry_count));
        match self.disconnected_s {
            0 => (archive, instant).serialize(serializer),
            disconnected_s => (archive | IS_DISCONNECTED, instant, disconnected_s).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for ArchiveTime {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(3, ArchiveTimeVisitor)
    }
}

struct ArchiveTimeVisitor;

impl<'de> Visitor<'de> for ArchiveTimeVisitor {
    type Value = ArchiveTime;

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("the fields of an archive time")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<ArchiveTime, A::Error> {
        let describe_end = |index| A::Error::invalid_length(index, &self);
        let archive: u64 = parts.next_element()?.ok_or_else(|| describe_end(0))?;
        let (run, time_s, entry_count) = parts.next_element()?.ok_or_else(|| describe_end(1))?;
        let disconnected_s = match archive < IS_DISCONNECTED {
            true => 0,
            false => parts.next_element()?.ok_or_else(|| describe_end(2))?,
        };
        Ok(ArchiveTime { archive: DeviceId(archive as u32), run, time_s, entry_count, disconnected_s })
    }
}

impl Freshness {
    /// The latest time of an archive that this device has heard of.
    pub fn get_latest_news_s(&self) -> Option<u64> {
        self.archive_times.last().map(|(archive_time, _)| archive_time.time_s)
    }

    /// Whether a stored archive time is ahead of `wall_s`. It would outrank every right one until the clock reaches it.
    pub fn has_future_archive_time(&self, wall_s: u64) -> bool {
        self.get_latest_news_s().is_some_and(|time_s| ArchiveTime::is_future_time(time_s, wall_s))
    }

    pub(in crate::state) fn learn_archive_time(
        &mut self,
        archive_time: ArchiveTime,
        cut: &DotSet,
        visible: &Cut,
    ) {
        let cut = self.add_earlier_cuts(archive_time, cut);
        self.archive_times.retain(|(known_time, known_cut)| {
            known_time.get_order() > archive_time.get_order() || !cut.is_subset(known_cut)
        });
        self.archive_times.insert(
            self.archive_times.partition_point(|(known, _)| known.get_order() <= archive_time.get_order()),
            (archive_time, cut),
        );
        let current_index = self.archive_times.iter().rposition(|(_, cut)| cut.is_subset(visible));
        self.archive_times.drain(..current_index.unwrap_or(0));
        let first_later_index = usize::from(current_index.is_some());
        self.archive_times.drain(
            first_later_index
                ..self.archive_times.len().saturating_sub(LATER_TIME_COUNT).max(first_later_index),
        );
    }

    /// `cut` with all that the archive of `archive_time` is known to have had before. A restored archive does not know what it has lost.
    fn add_earlier_cuts(&self, archive_time: ArchiveTime, cut: &DotSet) -> DotSet {
        let earlier = self
            .archive_times
            .iter()
            .filter(|(known, _)| known.archive == archive_time.archive && known.time_s < archive_time.time_s);
        earlier.fold(cut.clone(), |union, (_, known_cut)| union.union(known_cut))
    }
}

impl State {
    /// The latest instant at which an archive had nothing outside the visible cut. An archive itself has none.
    pub fn get_current_archive_time(&self) -> Option<ArchiveTime> {
        self.find_current_time_and_cut().map(|(archive_time, _)| *archive_time)
    }

    /// The last visible entry of this device, unless the current archive time covers it.
    pub fn find_uncovered_commit(&self) -> Option<Dot> {
        let last_commit = self.select_own_dots(self.visible()).last_dots().max()?;
        self.find_current_time_and_cut()
            .is_none_or(|(_, cut)| !cut.contains(last_commit))
            .then_some(last_commit)
    }

    fn find_current_time_and_cut(&self) -> Option<&(ArchiveTime, DotSet)> {
        self.freshness.archive_times().iter().rfind(|(_, cut)| cut.is_subset(self.visible()))
    }

    /// Whether an archive is known to have had entries that this device does not show.
    pub fn lacks_archived_entries(&self) -> bool {
        !self.archived().is_subset(self.visible())
    }

    /// The latest instant at which an archive had nothing outside `cut`, as far as this device knows.
    pub fn find_archive_time(
        &self,
        cut: &DotSet,
        store: &dyn StoreReader,
        wall_s: u64,
    ) -> Result<Option<ArchiveTime>, StoreError> {
        if !self.role.is_archive() {
            return Ok(self
                .freshness
                .archive_times()
                .iter()
                .rfind(|(_, known)| known.is_subset(cut))
                .map(|(archive_time, _)| *archive_time));
        }
        self.find_own_time(cut, (self.visible(), wall_s), store)
    }

    /// Like [`State::find_archive_time`], on an archive that showed `visible` at `wall_s`.
    pub(crate) fn find_own_time(
        &self,
        cut: &DotSet,
        (visible, wall_s): (&DotSet, u64),
        store: &dyn StoreReader,
    ) -> Result<Option<ArchiveTime>, StoreError> {
        if !self.archived().difference(self.visible()).is_subset(cut)
            || !self.visibility.recovered_transactions().difference(self.visible()).is_subset(cut)
        {
            return Ok(None);
        }
        // Only for its own entries does an archive know since when it has had them.
        let (missing, mut time_s) = (visible.difference(cut), wall_s);
        if self.select_own_dots(&missing) != missing {
            return Ok(None);
        }
        let first_dots: DotSet = missing.ranges().map(|range| range.first_dot()).collect();
        let mut has_times = true;
        store.scan_dots(&first_dots, &mut |entry| {
            // A time in the future is from this archive's own clock, before it was corrected.
            let committed_s = find_wall_s(entry);
            has_times &= committed_s <= wall_s;
            time_s = time_s.min(committed_s.saturating_sub(1));
        })?;
        let mut entry_count = visible.count_dots();
        for dot in first_dots.iter() {
            let arrival = find_arrival(store, dot)?;
            entry_count = entry_count.min(arrival.map_or(0, |arrival| arrival.entry_count.saturating_sub(1)));
        }
        Ok(has_times.then_some(ArchiveTime {
            archive: self.device,
            run: self.settings.run,
            time_s,
            entry_count,
            disconnected_s: 0,
        }))
    }

    /// Whether it is news that `cut` has all that an archive had at `archive_time`.
    pub fn accepts_archive_time(&self, archive_time: ArchiveTime, cut: &DotSet) -> bool {
        let implies_it = |(known_time, known_cut): &(ArchiveTime, DotSet)| {
            known_time.get_order() >= archive_time.get_order()
                && (known_cut.is_subset(self.visible())
                    || known_cut.is_subset(&self.freshness.add_earlier_cuts(archive_time, cut)))
        };
        !self.role.is_archive() && !self.freshness.archive_times().iter().any(implies_it)
    }
}
