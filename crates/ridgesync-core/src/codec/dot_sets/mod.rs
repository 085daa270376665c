//! A set of dots as its difference from a reference set that both sides know.
//!
//! First go the dots that each device lacks or adds, as numbers (`counts`), and then the ranges of the added ones
//! (`division`). Time and memory follow the number of devices and of added ranges, and a decoded set shares the
//! writer table of its reference.

mod counts;
mod division;
mod writer_ids;

use self::counts::{CountModel, DeviceChange};
use self::division::DivisionModel;
pub(super) use self::writer_ids::WriterIdModel;
use super::entropy::range_coder::{Coder, Decoder, Encoder};
use crate::dot_set::DeviceCounts;
use crate::{BoardSet, DecodeError, DeviceId, DotSet};

/// The most ranges that a decoded set may add to its reference, and the most that it may remove.
const MAX_ADDED_RANGE_COUNT: usize = 1 << 22;

/// For a device, the expected growth of its entries over the reference, if the caller has an estimate.
pub type GrowthPredictor<'a> = &'a dyn Fn(DeviceId) -> Option<f32>;

/// Encodes `set` for a peer that knows `reference`. Equal sets take no bytes.
pub fn encode_dot_set(set: &DotSet, reference: &DotSet) -> Vec<u8> {
    encode_with_predictor(set, reference, &|_| None)
}

/// Reverses [`encode_dot_set`], given the same `reference`.
pub fn decode_dot_set(bytes: &[u8], reference: &DotSet) -> Result<DotSet, DecodeError> {
    decode_with_predictor(bytes, reference, &|_| None)
}

/// Like [`encode_dot_set`], for a peer that also has the same `predictor`.
pub fn encode_with_predictor(set: &DotSet, reference: &DotSet, predictor: GrowthPredictor<'_>) -> Vec<u8> {
    encode_with(set, reference, |encoder| {
        let added = set.difference(reference);
        let changes = list_changes(reference, &reference.difference(set), &added);
        CountModel::default().code_changes(
            encoder,
            &changes,
            reference.count_by_device().as_slice(),
            predictor,
        )?;
        let (mut model, mut ranges) = (DivisionModel::default(), Vec::new());
        for part in added.devices() {
            ranges.clear();
            ranges.extend(part.ranges());
            model.code_device(encoder, &ranges, part.count_dots(), reference.get_device(part.device()))?;
        }
        Ok(())
    })
}

/// Reverses [`encode_with_predictor`].
pub fn decode_with_predictor(
    bytes: &[u8],
    reference: &DotSet,
    predictor: GrowthPredictor<'_>,
) -> Result<DotSet, DecodeError> {
    decode_with(bytes, reference, |decoder| {
        let known_counts = reference.count_by_device();
        let changes = CountModel::default().code_changes(decoder, &[], known_counts.as_slice(), predictor)?;
        let mut model = DivisionModel::default();
        for change in changes.iter().filter(|change| change.added_count > 0) {
            decoder.check_input()?;
            model.code_device(decoder, &[], change.added_count, reference.get_device(change.device))?;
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
        CountModel::default().code_changes(encoder, &changes, reference.as_slice(), &|_| None).map(drop)
    })
}

/// Reverses [`encode_device_counts`].
pub fn decode_device_counts(bytes: &[u8], reference: &DeviceCounts) -> Result<DeviceCounts, DecodeError> {
    decode_with(bytes, reference, |decoder| {
        let changes = CountModel::default().code_changes(decoder, &[], reference.as_slice(), &|_| None)?;
        let get_count = |change: &DeviceChange| {
            let count = change.get_new_count(reference.get_count(change.device));
            Ok((change.device, count.ok_or(DecodeError("the counts by device have a set of ranks"))?))
        };
        changes.iter().map(get_count).chain(reference.iter().map(Ok)).collect()
    })
}

/// Encodes `boards` for a peer that knows `reference`. Equal sets take no bytes.
pub fn encode_board_set(boards: &BoardSet, reference: &BoardSet) -> Vec<u8> {
    encode_dot_set(boards.as_dots(), reference.as_dots())
}

/// Reverses [`encode_board_set`], given the same `reference`.
pub fn decode_board_set(bytes: &[u8], reference: &BoardSet) -> Result<BoardSet, DecodeError> {
    BoardSet::from_dots(decode_dot_set(bytes, reference.as_dots())?)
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

fn encode_with<T: PartialEq>(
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

fn decode_with<T: Clone>(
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
