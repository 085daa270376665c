//! A set of dots as its difference from a reference set that both sides know.
//!
//! Any set can go writer by writer (`ranges`). A vector that has gained many writers goes device by device
//! (`division`).

mod division;
mod ranges;

use self::division::{DivisionModel, Growth};
use self::ranges::RangeModel;
use super::entropy::range_coder::{Coder, Decoder, Encoder, PROBABILITY_BITS};
use crate::set_cache::{SetOperation, memoize_operation};
use crate::{DecodeError, DotSet, WriterId};

/// The probability that a set goes device by device.
const BY_DEVICE_PROBABILITY: u32 = (1 << PROBABILITY_BITS) / 64;

/// The most ranges that a decoded set may have beyond the number in its reference.
const MAX_ADDED_RANGE_COUNT: usize = 1 << 22;

/// For a writer, the expected growth of its device's entries over the reference, if the caller has an estimate.
pub type GrowthPredictor<'a> = &'a dyn Fn(WriterId) -> Option<f32>;

/// Encodes `set` for a peer that knows `reference`. Equal sets take no bytes.
pub fn encode_dot_set(set: &DotSet, reference: &DotSet) -> Vec<u8> {
    memoize_operation(SetOperation::Encode, [set, reference], |set, reference| {
        encode_with_predictor(set, reference, &|_| None)
    })
}

/// Reverses [`encode_dot_set`], given the same `reference`.
pub fn decode_dot_set(bytes: &[u8], reference: &DotSet) -> Result<DotSet, DecodeError> {
    decode_with_predictor(bytes, reference, &|_| None)
}

/// Like [`encode_dot_set`], for a peer that also has the same `predictor`.
pub fn encode_with_predictor(set: &DotSet, reference: &DotSet, predictor: GrowthPredictor<'_>) -> Vec<u8> {
    encode_with(set, reference, |encoder| code_set(encoder, set, reference, predictor))
}

/// Reverses [`encode_with_predictor`].
pub fn decode_with_predictor(
    bytes: &[u8],
    reference: &DotSet,
    predictor: GrowthPredictor<'_>,
) -> Result<DotSet, DecodeError> {
    decode_with(bytes, reference, |decoder| code_set(decoder, &DotSet::new(), reference, predictor))
}

/// Like [`encode_dot_set`], for two results of [`DotSet::count_by_device`].
pub fn encode_device_counts(counts: &DotSet, reference: &DotSet) -> Vec<u8> {
    encode_with(counts, reference, |encoder| code_device_counts(encoder, counts, reference, &|_| None))
}

/// Reverses [`encode_device_counts`].
pub fn decode_device_counts(bytes: &[u8], reference: &DotSet) -> Result<DotSet, DecodeError> {
    decode_with(bytes, reference, |decoder| code_device_counts(decoder, &DotSet::new(), reference, &|_| None))
}

fn encode_with(
    set: &DotSet,
    reference: &DotSet,
    code: impl FnOnce(&mut Encoder) -> Result<DotSet, DecodeError>,
) -> Vec<u8> {
    if set == reference {
        return Vec::new();
    }
    let mut encoder = Encoder::new();
    let result = code(&mut encoder);
    debug_assert!(result.is_ok(), "only a decoder fails");
    let mut bytes = encoder.finish();
    bytes.resize(bytes.len().max(1), 0);
    bytes
}

fn decode_with(
    bytes: &[u8],
    reference: &DotSet,
    code: impl FnOnce(&mut Decoder<'_>) -> Result<DotSet, DecodeError>,
) -> Result<DotSet, DecodeError> {
    if bytes.is_empty() {
        return Ok(reference.clone());
    }
    let mut decoder = Decoder::new(bytes);
    let set = code(&mut decoder)?;
    decoder.finish().map(|()| set)
}

/// Only a decoder's result is meaningful.
fn code_set<C: Coder>(
    coder: &mut C,
    set: &DotSet,
    reference: &DotSet,
    predictor: GrowthPredictor<'_>,
) -> Result<DotSet, DecodeError> {
    let growth = Growth::find(set, reference);
    // Stored baselines of earlier releases are coded against the empty set, without this flag.
    if reference.is_empty() || !coder.code_bit(growth.is_some(), BY_DEVICE_PROBABILITY) {
        return RangeModel::default().code_set(
            coder,
            &set.list_ranges(),
            &reference.list_ranges(),
            predictor,
        );
    }
    if !reference.is_vector() {
        return Err(DecodeError("a set goes by device, but its reference is not a vector"));
    }
    let (Growth { counts, added }, known_counts) = (growth.unwrap_or_default(), reference.count_by_device());
    let decoded_counts = code_device_counts(coder, &counts, &known_counts, predictor)?;
    let counts = if C::IS_ENCODER { counts } else { decoded_counts };
    let mut model = DivisionModel::default();
    for growth in counts.difference(&known_counts).ranges() {
        let [added, known] = [&added, reference].map(|set| set.get_device_ranges(growth.writer.device()));
        model.code_device(coder, growth, added, known)?;
    }
    Ok(reference.union(&model.decoded.into_iter().collect()))
}

fn code_device_counts<C: Coder>(
    coder: &mut C,
    counts: &DotSet,
    reference: &DotSet,
    predictor: GrowthPredictor<'_>,
) -> Result<DotSet, DecodeError> {
    let decoded = RangeModel::without_nonces().code_set(
        coder,
        &counts.list_ranges(),
        &reference.list_ranges(),
        predictor,
    )?;
    if decoded != decoded.count_by_device() {
        return Err(DecodeError("the counts by device are not one prefix for each device"));
    }
    Ok(decoded)
}
