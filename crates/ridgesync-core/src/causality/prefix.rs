//! Finds a cut from the number of entries of each device.
//!
//! A writer's first entry depends on the last one of its device's previous writer, so a cut has each device's oldest
//! entries. Ordinals sort writers by age. The writers of versions up to 0.3 have none, and only their stamps give
//! their order.

use foldhash::HashMap;

use crate::dot_set::{DeviceCounts, DevicePart};
use crate::store::StoreReader;
use crate::{DotRange, DotSet};

/// Like [`DotSet::select_prefix`] on `cut`, but orders writers without an ordinal by the stamps in `store`. `bases` are
/// earlier cuts, whose writers need no stamps. The caller must check the result by its hash: an unreadable entry or a
/// forked history gives another set.
pub(crate) fn select_prefix_by_stamp(
    cut: &DotSet,
    counts: &DeviceCounts,
    bases: &[&DotSet],
    store: &dyn StoreReader,
) -> DotSet {
    let prefix = cut.select_prefix(counts);
    let remainder = cut.difference(&prefix);
    let ends_without_ordinal =
        |part: &DevicePart<'_>| part.ranges().next().is_some_and(|range| !range.writer.has_ordinal());
    let unordered = remainder.devices().filter(ends_without_ordinal).map(DevicePart::device);
    let unordered: DeviceCounts = unordered.map(|device| (device, counts.get_count(device))).collect();
    let base = select_base(&unordered, bases);
    let candidates = cut.filter_devices(|device| unordered.get_count(device) > 0).difference(&base);
    let ordered = prefix.filter_devices(|device| unordered.get_count(device) == 0);
    ordered.union(&base).union(&select_oldest(&candidates, &unordered, &base.count_by_device(), store))
}

/// For each device, its longest part of any of `bases` that is within its count.
fn select_base(counts: &DeviceCounts, bases: &[&DotSet]) -> DotSet {
    let base_counts = Vec::from_iter(bases.iter().map(|base| base.count_by_device()));
    let find_longest = |device| {
        let lengths = base_counts.iter().map(|lengths| lengths.get_count(device)).enumerate();
        let within = lengths.filter(|(_, length)| *length <= counts.get_count(device));
        within.max_by_key(|(_, length)| *length).map(|(index, _)| index)
    };
    let parts = bases.iter().enumerate();
    let parts = parts.map(|(index, base)| base.filter_devices(|device| find_longest(device) == Some(index)));
    parts.fold(DotSet::new(), |base, part| base.union(&part))
}

/// As many of each device's `candidates` as bring it from `base_counts` to `counts`, by the age of their writers.
fn select_oldest(
    candidates: &DotSet,
    counts: &DeviceCounts,
    base_counts: &DeviceCounts,
    store: &dyn StoreReader,
) -> DotSet {
    let count_missing =
        |part: DevicePart<'_>| counts.get_count(part.device()) - base_counts.get_count(part.device());
    let parts = candidates.devices().filter(|&part| count_missing(part) > 0);
    let unordered = parts.clone().filter(|part| part.count_ranges() > 1).flat_map(DevicePart::ranges);
    let first_dots: Vec<DotRange> = unordered.map(|range| range.first_dot().into()).collect();
    let mut stamps = HashMap::default();
    // An unreadable entry gives a wrong order, which the hash detects.
    let _ = store.scan_entries(&first_dots, &mut |entry| _ = stamps.insert(entry.dot.writer, entry.stamp));

    let mut selected = Vec::new();
    for part in parts {
        let (mut ranges, mut missing_count) = (Vec::from_iter(part.ranges()), count_missing(part));
        ranges.sort_by_cached_key(|range| (range.writer.has_ordinal(), stamps.get(&range.writer)));
        for range in ranges {
            if missing_count == 0 {
                break;
            }
            let count = missing_count.min(range.count_dots().into());
            selected.push(DotRange { last: range.first + (count as u32 - 1), ..range });
            missing_count -= count;
        }
    }
    selected.into_iter().collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::Store;
    use crate::{DeviceId, Dot, Entry, MemoryStore, Stamp, WriterId};

    #[test]
    fn every_prefix_of_an_upgraded_history_is_found_from_its_counts() {
        let list_dots = |device| {
            let released = [9, 2, 7, 4].map(|run| WriterId::new(device, run));
            let upgraded =
                [0, 1].map(|index| WriterId::from_ordinal(device, WriterId::FIRST_ORDINAL + index, 5));
            released
                .into_iter()
                .chain(upgraded)
                .flat_map(|writer| [1, 2].map(|sequence| Dot::new(writer, sequence)))
        };
        let select_oldest = |counts: [usize; 2]| -> DotSet {
            (0..)
                .map(DeviceId)
                .zip(counts)
                .flat_map(|(device, count)| list_dots(device).take(count))
                .collect()
        };
        let mut store = MemoryStore::new();
        for (dot, time_s) in [0, 1].map(DeviceId).into_iter().flat_map(list_dots).zip(1..) {
            store.put_entries(&[Entry::new(dot, Stamp::from_seconds(time_s), Some(&[]), [])]).unwrap();
        }
        let (cut, base) = (select_oldest([12, 12]), select_oldest([3, 5]));
        for count in 0..=12 {
            let expected = select_oldest([count, 12 - count]);
            for bases in [&[][..], &[&base]] {
                assert_eq!(
                    select_prefix_by_stamp(&cut, &expected.count_by_device(), bases, &store),
                    expected
                );
            }
        }
    }
}
