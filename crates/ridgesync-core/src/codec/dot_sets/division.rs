//! Divides each device's new entries among its writers.
//!
//! A device commits at a steadier rate than any of its writers, so a vector that has gained many writers goes as
//! the number of entries of each device, and then this division.

use crate::codec::entropy::numbers::{NumberModel, get_half_octave};
use crate::codec::entropy::range_coder::Coder;
use crate::{DecodeError, DotRange, DotSet, WriterId};

/// With fewer new writers, the passes over both vectors are not worth the few bytes that they save.
const MIN_NEW_WRITER_COUNT: usize = 64;

/// The number of contexts for a number of entries.
const CLASS_COUNT: usize = 20;

/// The mean distance between two nonces is modelled in this many parts.
const PARTS_PER_NONCE_GAP: u64 = 4;

/// What a vector adds to its reference.
#[derive(Default)]
pub struct Growth {
    /// [`DotSet::count_by_device`] of the vector.
    pub counts: DotSet,
    pub added: DotSet,
}

impl Growth {
    /// `None` unless `set` is a vector that extends the non-empty vector `reference` by the writers of many restarts.
    pub fn find(set: &DotSet, reference: &DotSet) -> Option<Self> {
        let has_many_more =
            |other: &DotSet| set.count_ranges() >= other.count_ranges() + MIN_NEW_WRITER_COUNT;
        let counts = (!reference.is_empty() && has_many_more(reference))
            .then(|| set.count_by_device())
            .filter(has_many_more)?;
        let is_exact = counts.count_dots() == set.count_dots();
        (is_exact && set.is_vector() && reference.is_vector() && reference.is_subset(set))
            .then(|| Self { counts, added: set.difference(reference) })
    }
}

#[derive(Default)]
pub struct DivisionModel {
    /// A decoder's added dots.
    pub decoded: Vec<DotRange>,
    /// The numbers of writers with new entries: those that the reference has, and the others.
    known_counts: [NumberModel; 2],
    new_counts: [NumberModel; CLASS_COUNT],
    /// By the mean length of the device's remaining writers.
    lengths: [NumberModel; CLASS_COUNT],
    /// By the number of the device's remaining nonces.
    nonce_gaps: [NumberModel; 4],
}

impl DivisionModel {
    /// Codes the `added` ranges of a device that has the `known` ones in the reference. `growth` has as many dots.
    pub fn code_device<C: Coder>(
        &mut self,
        coder: &mut C,
        growth: DotRange,
        added: &[DotRange],
        known: &[DotRange],
    ) -> Result<(), DecodeError> {
        let (continued, new) =
            (added.iter().filter(|range| range.first > 1), added.iter().filter(|range| range.first == 1));
        let mut entry_count = growth.count_dots();
        let known_count =
            self.known_counts[usize::from(known.is_empty())].code_count(coder, continued.clone().count());
        let new_count = self.new_counts[get_class(entry_count)].code_count(coder, new.clone().count());
        let (mut ranges, mut min_nonce) = (continued.chain(new), 0);
        for writer_count in (1..=known_count.saturating_add(new_count)).rev() {
            coder.check_input()?;
            if writer_count > entry_count as usize || self.decoded.len() >= super::MAX_ADDED_RANGE_COUNT {
                return Err(DecodeError("a device's writers exceed its entries or MAX_ADDED_RANGE_COUNT"));
            }
            let range = *ranges.next().unwrap_or(&growth);
            let (writer, known_length) = if writer_count > new_count {
                let index = known.partition_point(|known| known.writer < range.writer);
                let known = known[coder.code_index(index, known.len())?];
                (known.writer, known.last)
            } else {
                let nonce = self.code_nonce(coder, range.writer.nonce(), min_nonce, writer_count);
                min_nonce = nonce.saturating_add(1);
                (WriterId::new(growth.writer.device(), nonce), 0)
            };
            let length = self.code_length(coder, range.count_dots(), entry_count, writer_count as u32);
            entry_count -= length;
            // The device's count is at most `Dot::MAX_SEQUENCE`, and includes both terms.
            let decoded = DotRange { writer, first: known_length + 1, last: known_length + length };
            self.decoded.extend((!C::IS_ENCODER).then_some(decoded));
        }
        Ok(())
    }

    /// Codes the lowest of `nonce_count` random nonces from `min_nonce` on.
    fn code_nonce<C: Coder>(&mut self, coder: &mut C, nonce: u32, min_nonce: u32, nonce_count: usize) -> u32 {
        let unit = (u64::from(u32::MAX - min_nonce) / (nonce_count as u64 * PARTS_PER_NONCE_GAP)) as u32 + 1;
        let gap = nonce.wrapping_sub(min_nonce);
        let model = &mut self.nonce_gaps[nonce_count.min(self.nonce_gaps.len()) - 1];
        let quotient = model.code(coder, (gap / unit).into()) as u32;
        min_nonce.wrapping_add(quotient.wrapping_mul(unit)).wrapping_add(coder.code_uniform(gap % unit, unit))
    }

    /// Codes the share of `entry_count` of the first of `writer_count` writers. Each has at least one entry.
    fn code_length<C: Coder>(
        &mut self,
        coder: &mut C,
        length: u32,
        entry_count: u32,
        writer_count: u32,
    ) -> u32 {
        let spare_count = entry_count - writer_count;
        if writer_count == 1 || spare_count == 0 {
            return spare_count + 1;
        }
        let model = &mut self.lengths[get_class(entry_count.div_ceil(writer_count))];
        model.code(coder, (length - 1).into()).min(spare_count.into()) as u32 + 1
    }
}

fn get_class(entry_count: u32) -> usize {
    get_half_octave(entry_count, CLASS_COUNT - 1)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::codec::{decode_dot_set, encode_dot_set};
    use crate::{DeviceId, Dot};

    /// A vector, and a reference that has a part of it.
    fn generate_vectors() -> impl Strategy<Value = (DotSet, DotSet)> {
        let nonce = prop_oneof![20 => any::<u32>(), 1 => 0..2u32, 1 => u32::MAX - 1..];
        let length = prop_oneof![10 => 1..4u32, 10 => 1..100u32, 1 => 1..1u32 << 24];
        let rows = prop::collection::vec((0..40u32, nonce, length, 0..3u32), 400..600);
        rows.prop_map(|rows| {
            let create_ranges = |(index, (device, nonce, length, growth)): (usize, (u32, u32, u32, u32))| {
                let range = DotRange::up_to(Dot::new(WriterId::new(DeviceId(device), nonce), length));
                (
                    range,
                    DotRange {
                        last: if index % 4 == 0 { length.saturating_sub(growth) } else { 0 },
                        ..range
                    },
                )
            };
            let (set, reference): (Vec<_>, Vec<_>) = rows.into_iter().enumerate().map(create_ranges).unzip();
            (DotSet::from_iter(set), DotSet::from_iter(reference))
        })
    }

    #[test]
    fn a_division_against_a_reference_that_is_no_vector_is_refused() {
        let create_dot = |nonce, sequence| Dot::new(WriterId::new(DeviceId(1), nonce), sequence);
        let set = DotSet::from_prefixes((0..100).map(|nonce| create_dot(nonce, 9)));
        let [reference, other] =
            [1, Dot::MAX_SEQUENCE].map(|sequence| DotSet::from_iter([create_dot(0, sequence)]));
        assert!(decode_dot_set(&encode_dot_set(&set, &reference), &other).is_err());
    }

    proptest! {
        #[test]
        fn a_vector_with_many_new_writers_round_trips((set, reference) in generate_vectors()) {
            prop_assert!(Growth::find(&set, &reference).is_some());
            prop_assert_eq!(decode_dot_set(&encode_dot_set(&set, &reference), &reference), Ok(set));
        }

        #[test]
        fn a_changed_byte_causes_no_panic((set, reference) in generate_vectors(), index in 0..200usize, byte: u8) {
            let mut bytes = encode_dot_set(&set, &reference);
            bytes[index] = byte;
            let decoded = decode_dot_set(&bytes, &reference).unwrap_or_default();
            prop_assert!(decoded.ranges().all(|range| range.is_valid()));
        }
    }
}
