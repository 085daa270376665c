//! When an archive first showed each entry, so that an [`ArchiveTime`] proves which entries a device has.
//!
//! Each author has a list of records, in order of arrival. A flush rewrites only the short *tail* of that list, and
//! full tails are appended to long *blocks*. So the table's rows, which each start and each status scan, follow the
//! devices and not their restarts. If the table is lost, all earlier entries count as arriving with the next.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{ArchiveTime, RunId};
use crate::store::peer_cache::CacheKey;
use crate::store::{Store, StoreError, StoreReader, Table};
use crate::types::serialization::serialize;
use crate::{DeviceId, Dot, DotRange, DotSet, WriterId};

const MAX_TAIL_LENGTH: usize = 32;
const TAILS_PER_BLOCK: u32 = 32;

/// An archive time from an earlier run than these confirms nothing.
const MAX_RUN_COUNT: usize = 256;

/// The flush in which an entry became visible on this archive.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Arrival {
    /// The size of the visible cut after that flush.
    pub entry_count: u64,
    /// Releases before 0.6 stored the wall time here.
    reserved: u64,
}

impl Arrival {
    fn new(visible: &DotSet) -> Self {
        Self { entry_count: visible.count_dots(), reserved: 0 }
    }
}

/// The runs that have led to the present store of an archive. A restore discards the later ones, and the rest of its own.
pub(crate) struct Runs {
    current: RunId,
    /// Each run with the size of the visible cut at its start, in order.
    starts: Vec<(RunId, u64)>,
}

impl Runs {
    pub fn load(store: &dyn StoreReader, current: RunId) -> Result<Self, StoreError> {
        Ok(Self { current, starts: load_row(store, CacheKey::Runs)? })
    }

    /// How many of this archive's first entries, in order of arrival, it is known to have had at `archive_time`.
    pub fn count_common_entries(&self, archive_time: ArchiveTime) -> u64 {
        let mut starts = self.starts.iter().skip_while(|(run, _)| *run != archive_time.run);
        if starts.next().is_none() && archive_time.run != self.current {
            return 0;
        }
        starts.map(|(_, start_count)| *start_count).fold(archive_time.entry_count, u64::min)
    }
}

/// Records that `run` has started with the cut `visible`, unless it is the last recorded one.
pub(crate) fn record_run(store: &mut impl Store, run: RunId, visible: &DotSet) -> Result<(), StoreError> {
    let Runs { mut starts, .. } = Runs::load(store, run)?;
    if starts.last().is_some_and(|(last, _)| *last == run) {
        return Ok(());
    }
    starts.push((run, visible.count_dots()));
    store_row(store, CacheKey::Runs, &&starts[starts.len().saturating_sub(MAX_RUN_COUNT)..])
}

/// The entries of `writer` from `first` to `last` came with `arrival`.
#[derive(Serialize, Deserialize)]
struct Record {
    writer: WriterId,
    first: u32,
    last: u32,
    arrival: Arrival,
}

#[derive(Default, Serialize, Deserialize)]
struct Tail {
    /// The tails that have been appended to blocks.
    earlier_count: u32,
    records: Vec<Record>,
}

/// Records that the visible cut has grown from `previous` to `visible`.
pub(crate) fn record_arrivals(
    store: &mut impl Store,
    previous: &DotSet,
    visible: &DotSet,
) -> Result<(), StoreError> {
    let added = visible.difference(previous);
    if added.is_empty() {
        return Ok(());
    }
    if !load_row::<bool>(store, CacheKey::HasArrivals)? {
        store_row(store, CacheKey::HasArrivals, &true)?;
        record_dots(store, previous, Arrival::new(previous))?;
    }
    record_dots(store, &added, Arrival::new(visible))
}

/// An arrival that is not earlier than that of the visible entry `dot`, or `None` if it has no record.
pub(crate) fn find_arrival(store: &dyn StoreReader, dot: Dot) -> Result<Option<Arrival>, StoreError> {
    let device = dot.writer.device();
    let Tail { earlier_count, mut records } = load_row(store, CacheKey::ArrivalTail(device))?;
    let mut block_indexes = (0..earlier_count.div_ceil(TAILS_PER_BLOCK)).rev();
    let has_dot = |record: &&Record| {
        record.writer == dot.writer && (record.first..=record.last).contains(&dot.sequence)
    };
    loop {
        if let Some(record) = records.iter().rfind(has_dot) {
            return Ok(Some(record.arrival));
        }
        let Some(index) = block_indexes.next() else { return Ok(None) };
        records = load_row(store, CacheKey::ArrivalBlock(device, index))?;
    }
}

fn record_dots(store: &mut impl Store, dots: &DotSet, arrival: Arrival) -> Result<(), StoreError> {
    let create_record = |&DotRange { writer, first, last }| Record { writer, first, last, arrival };
    let ranges = Vec::from_iter(dots.ranges());
    let mut devices = ranges.chunk_by(|left, right| left.writer.device() == right.writer.device());
    devices.try_for_each(|ranges| {
        append_records(store, ranges[0].writer.device(), ranges.iter().map(create_record))
    })
}

fn append_records(
    store: &mut impl Store,
    device: DeviceId,
    records: impl Iterator<Item = Record>,
) -> Result<(), StoreError> {
    let mut tail: Tail = load_row(store, CacheKey::ArrivalTail(device))?;
    tail.records.extend(records);
    if tail.records.len() >= MAX_TAIL_LENGTH {
        let key = CacheKey::ArrivalBlock(device, tail.earlier_count / TAILS_PER_BLOCK);
        let mut block: Vec<Record> = load_row(store, key)?;
        block.append(&mut tail.records);
        store_row(store, key, &block)?;
        tail.earlier_count += 1;
    }
    store_row(store, CacheKey::ArrivalTail(device), &tail)
}

/// A damaged row reads as empty, which leaves its entries without an arrival. A failed read is an error.
pub(crate) fn load_row<T: DeserializeOwned + Default>(
    store: &dyn StoreReader,
    key: CacheKey,
) -> Result<T, StoreError> {
    let Some(bytes) = store.get_value(Table::Baselines, &key.to_bytes())? else { return Ok(T::default()) };
    postcard::from_bytes(&bytes).map_err(crate::store::describe_damage)
}

fn store_row(store: &mut impl Store, key: CacheKey, value: &impl Serialize) -> Result<(), StoreError> {
    store.put_value(Table::Baselines, &key.to_bytes(), Some(&serialize(value)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryStore;

    #[test]
    fn an_age_confirms_only_the_entries_that_its_run_shares_with_the_store() {
        let [backed_up, discarded, restored] = [1, 2, 3].map(RunId::from_seed);
        let writer = WriterId::from_ordinal(DeviceId(1), WriterId::FIRST_ORDINAL, 0);
        let mut store = MemoryStore::new();
        for (run, entry_count) in [(backed_up, 1), (restored, 5), (restored, 7)] {
            record_run(&mut store, run, &DotSet::from_prefixes([Dot::new(writer, entry_count)])).unwrap();
        }
        let runs = Runs::load(&store, restored).unwrap();
        let count_entries = |run| {
            runs.count_common_entries(ArchiveTime {
                archive: DeviceId(0),
                run,
                time_s: 0,
                entry_count: 9,
                disconnected_s: 0,
            })
        };
        assert_eq!([backed_up, discarded, restored].map(count_entries), [5, 0, 9]);
    }

    #[test]
    fn each_entry_keeps_its_own_arrival_in_rows_that_do_not_follow_the_restarts() {
        let create_writer = |device, run_index| {
            WriterId::from_ordinal(DeviceId(device), WriterId::FIRST_ORDINAL + run_index, 0)
        };
        let unrecorded = Dot::new(create_writer(1, 0), 2);
        let (mut store, mut cut, mut expected) =
            (MemoryStore::new(), DotSet::from_prefixes([unrecorded]), Vec::new());
        for flush_index in 0..2100 {
            let last_dots = [1, 2]
                .map(|device| Dot::new(create_writer(device, flush_index / 7), 4 + 2 * (flush_index % 7)));
            let next_cut = cut.union(&DotSet::from_prefixes(last_dots));
            record_arrivals(&mut store, &cut, &next_cut).unwrap();
            let arrival = Arrival::new(&next_cut);
            expected.extend(next_cut.difference(&cut).iter().map(|dot| (dot, arrival)));
            cut = next_cut;
        }
        expected.push((unrecorded, Arrival { entry_count: 2, reserved: 0 }));
        for (dot, arrival) in expected.into_iter().rev().step_by(5) {
            assert_eq!(find_arrival(&store, dot).unwrap(), Some(arrival), "{dot}");
        }
        let mut row_count = 0;
        store.scan_table(Table::Baselines, &mut |_, _| row_count += 1).unwrap();
        // `HasArrivals`, and a tail and three blocks for each device.
        assert_eq!(row_count, 9);

        // The entries of a lost row must not count as having arrived before the record began.
        store.put_value(Table::Baselines, &CacheKey::ArrivalTail(DeviceId(2)).to_bytes(), None).unwrap();
        assert_eq!(find_arrival(&store, Dot::new(create_writer(2, 299), 1)).unwrap(), None);
    }
}
