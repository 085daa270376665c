//! A set of dots as its difference from a reference set that both sides know.
//!
//! First go the dots that each device lacks or adds, as numbers (`counts`), and then the ranges of the added ones
//! (`division`). Time and memory follow the number of devices and of added ranges, and a decoded set shares the
//! writer table of its reference.

mod counts;
mod division;
mod writer_ids;

pub(super) use self::counts::RankModel;
use self::counts::{CountModel, DeviceChange};
use self::division::DivisionModel;
pub(super) use self::writer_ids::WriterIdModel;
use super::entropy::range_coder::{Coder, Decoder, Encoder};
use crate::dot_set::DeviceCounts;
use crate::{DecodeError, DotSet};

/// The most ranges that a decoded set may add to its reference, and the most that it may remove.
const MAX_ADDED_RANGE_COUNT: usize = 1 << 22;

/// Encodes `set` for a peer that knows `reference`. Equal sets take no bytes.
pub fn encode_dot_set(set: &DotSet, reference: &DotSet) -> Vec<u8> {
    encode_with(set, reference, |encoder| {
        let added = set.difference(reference);
        let changes = list_changes(reference, &reference.difference(set), &added);
        CountModel::default().code_changes(encoder, &changes, reference.count_by_device().as_slice())?;
        let (mut model, mut ranges) = (DivisionModel::default(), Vec::new());
        let mut get_known_part = reference.create_device_cursor();
        for part in added.devices() {
            ranges.clear();
            ranges.extend(part.ranges());
            model.code_device(encoder, &ranges, part.count_dots(), get_known_part(part.device()))?;
        }
        Ok(())
    })
}

/// Reverses [`encode_dot_set`], given the same `reference`.
pub fn decode_dot_set(bytes: &[u8], reference: &DotSet) -> Result<DotSet, DecodeError> {
    decode_with(bytes, reference, |decoder| {
        let known_counts = reference.count_by_device();
        let changes = CountModel::default().code_changes(decoder, &[], known_counts.as_slice())?;
        let (mut model, mut get_known_part) = (DivisionModel::default(), reference.create_device_cursor());
        for change in changes.iter().filter(|change| change.added_count > 0) {
            decoder.check_input()?;
            model.code_device(decoder, &[], change.added_count, get_known_part(change.device))?;
        }
        let removals = changes.iter().filter(|change| !change.removed.is_empty());
        let removed = reference.select_ranks(removals.map(|change| (change.device, &change.removed)));
        let added = DotSet::from_iter(model.decoded).share_table(reference);
        Ok(reference.difference(&removed).union(&added))
    })
}

/// Like [`encode_dot_set`], for two results of [`DotSet::count_by_device`].
pub fn encode_device_counts(counts: &DeviceCounts, reference: &DeviceCounts) -> Vec<u8> {
    encode_with(counts, reference, |encoder| {
        let all_devices = DeviceCounts::from_iter(counts.iter().chain(reference.iter()));
        let create_change = |(device, _)| {
            DeviceChange::from_counts(device, reference.get_count(device), counts.get_count(device))
        };
        let is_changed = |change: &DeviceChange| change.added_count > 0 || !change.removed.is_empty();
        let changes = Vec::from_iter(all_devices.iter().map(create_change).filter(is_changed));
        CountModel::default().code_changes(encoder, &changes, reference.as_slice()).map(drop)
    })
}

/// Reverses [`encode_device_counts`].
pub fn decode_device_counts(bytes: &[u8], reference: &DeviceCounts) -> Result<DeviceCounts, DecodeError> {
    decode_with(bytes, reference, |decoder| {
        let changes = CountModel::default().code_changes(decoder, &[], reference.as_slice())?;
        let get_count = |change: &DeviceChange| {
            let count = change.get_new_count(reference.get_count(change.device));
            Ok((
                change.device,
                count.ok_or(DecodeError::Malformed("the counts by device have a set of ranks"))?,
            ))
        };
        changes.iter().map(get_count).chain(reference.iter().map(Ok)).collect()
    })
}

/// The change of each device that has a dot in `removed`, a subset of `reference`, or in `added`.
fn list_changes(reference: &DotSet, removed: &DotSet, added: &DotSet) -> Vec<DeviceChange> {
    let create_removal = |(device, removed)| DeviceChange { device, removed, added_count: 0 };
    let mut changes = Vec::from_iter(reference.find_ranks(removed).into_iter().map(create_removal));
    changes
        .extend(added.devices().map(|part| DeviceChange::from_counts(part.device(), 0, part.count_dots())));
    changes.sort_by_key(|change| change.device);
    changes.dedup_by(|addition, removal| {
        let is_same_device = addition.device == removal.device;
        if is_same_device {
            removal.added_count = addition.added_count;
        }
        is_same_device
    });
    changes
}

/// No bytes if `value` equals `reference`, and otherwise at least one.
pub fn encode_with<T: PartialEq>(
    value: &T,
    reference: &T,
    code: impl FnOnce(&mut Encoder) -> Result<(), DecodeError>,
) -> Vec<u8> {
    if value == reference {
        return Vec::new();
    }
    let mut encoder = Encoder::new();
    let result = code(&mut encoder);
    debug_assert!(result.is_ok(), "only a decoder fails");
    let mut bytes = encoder.finish();
    bytes.resize(bytes.len().max(1), 0);
    bytes
}

/// Reverses [`encode_with`].
pub fn decode_with<T: Clone>(
    bytes: &[u8],
    reference: &T,
    code: impl FnOnce(&mut Decoder<'_>) -> Result<T, DecodeError>,
) -> Result<T, DecodeError> {
    if bytes.is_empty() {
        return Ok(reference.clone());
    }
    let mut decoder = Decoder::new(bytes);
    let value = code(&mut decoder)?;
    decoder.finish().map(|()| value)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::{DeviceId, Dot, WriterId};

    /// Two cuts of 1,000 devices with `old_run_count` finished runs each, between which each device commits about 150
    /// entries and restarts `restart_count` times.
    fn create_cuts(old_run_count: u32, restart_count: u32) -> [DotSet; 2] {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let (mut earlier, mut later) = (Vec::new(), Vec::new());
        for device in (0..1_000).map(DeviceId) {
            let mut dot = Dot::default();
            for index in 0..=old_run_count {
                let writer = WriterId::from_ordinal(device, WriterId::FIRST_ORDINAL + index, random.random());
                dot = Dot::new(writer, random.random_range(1..100));
                earlier.push(dot);
            }
            let entry_count = random.random_range(130..170);
            for index in 0..entry_count {
                if random.random_ratio(restart_count, entry_count) && index > 0 {
                    later.push(dot);
                    dot = Dot::new(WriterId::create_successor(device, Some(dot.writer), random.random()), 0);
                }
                dot.sequence += 1;
            }
            later.push(dot);
        }
        [
            DotSet::from_prefixes(earlier.iter().copied()),
            DotSet::from_prefixes(earlier.into_iter().chain(later)),
        ]
    }

    #[test]
    fn a_restart_adds_about_four_bytes_and_earlier_ones_add_none() {
        let measure = |old_run_count, restart_count| {
            let [earlier, later] = create_cuts(old_run_count, restart_count);
            let bytes = encode_dot_set(&later, &earlier);
            assert_eq!(decode_dot_set(&bytes, &earlier), Ok(later.clone()));
            (bytes.len() as f64, (later.count_ranges() - earlier.count_ranges()) as f64)
        };
        let ((base_length, _), (old_length, _), (length, restart_count)) =
            (measure(4, 0), measure(180, 0), measure(180, 3));
        println!(
            "{base_length} B, {old_length} B after a season, {} B per restart",
            (length - old_length) / restart_count
        );
        assert!(old_length <= base_length, "{old_length} B exceed {base_length} B");
        // A nonce has 26 bits, and one of 3 random positions among 150 entries has 7.
        assert!(length - old_length <= 4.25 * restart_count, "{length} B for {restart_count} restarts");
    }

    proptest! {
        #[test]
        fn device_counts_round_trip(rows in prop::collection::vec((0..300u32, 0..4u64, any::<u64>(), 8..64u32), 0..200)) {
            let reference: DeviceCounts = rows.iter().map(|&(device, count, ..)| (DeviceId(device), count)).collect();
            let counts: DeviceCounts =
                rows.iter().map(|&(device, _, count, shift)| (DeviceId(device), count >> shift >> 8)).collect();
            prop_assert_eq!(decode_device_counts(&encode_device_counts(&counts, &reference), &reference), Ok(counts));
        }

        #[test]
        fn a_changed_byte_causes_no_panic(index in 0..200usize, byte: u8) {
            let [reference, set] = [(3, 1), (1, 2)].map(|(old_run_count, restart_count)| {
                let [_, later] = create_cuts(old_run_count, restart_count);
                later.filter_devices(|device| device.0 < 40)
            });
            let mut bytes = encode_dot_set(&set, &reference);
            bytes[index] = byte;
            let decoded = decode_dot_set(&bytes, &reference).unwrap_or_default();
            prop_assert!(decoded.ranges().all(|range| range.is_valid()));
            let counts = decode_device_counts(&bytes, &reference.count_by_device()).unwrap_or_default();
            prop_assert!(reference.select_prefix(&counts).is_subset(&reference));
        }
    }
}
