//! Dot sets and bulk frames.

use proptest::prelude::*;
use rand::{Rng as _, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::codec::{MAX_BULK_LENGTH, decode_bulk, decode_dot_set, encode_bulk, encode_dot_set};
use crate::{DeviceId, Dot, DotRange, DotSet, Entry, Stamp, WriterId};

fn generate_dot_set() -> impl Strategy<Value = DotSet> {
    let writer = prop_oneof![4 => 0..6u64, 4 => (0..6u64).prop_map(|id| id << 32), 1 => any::<u64>()];
    let sequence = || prop_oneof![3 => Just(1), 6 => 1..30u32, 1 => 1..=Dot::MAX_SEQUENCE];
    let range = (writer, sequence(), sequence()).prop_map(|(id, a, b)| DotRange {
        writer: WriterId(id),
        first: a.min(b),
        last: a.max(b),
    });
    prop::collection::vec(range, 0..20).prop_map(DotSet::from_iter)
}

/// Entries with any header and a body that need not be well-formed.
pub fn generate_arbitrary_entries() -> impl Strategy<Value = Vec<Entry>> {
    let header = (prop_oneof![0..3u64, any::<u64>()], prop_oneof![0..4u32, any::<u32>()], any::<u64>());
    let entry = (header, prop::collection::vec(prop_oneof![0..3u8, any::<u8>()], 0..60)).prop_map(
        |((writer, sequence, stamp), body)| Entry {
            dot: Dot::new(WriterId(writer), sequence),
            stamp: Stamp::from_bits(stamp),
            body: body.into(),
        },
    );
    prop::collection::vec(entry, 0..40)
}

proptest! {
    #[test]
    fn dot_sets_round_trip(set in generate_dot_set(), reference in generate_dot_set()) {
        for set in [set.union(&reference), reference.difference(&set), set] {
            let bytes = encode_dot_set(&set, &reference);
            prop_assert_eq!(bytes.is_empty(), set == reference);
            prop_assert_eq!(decode_dot_set(&bytes, &reference), Ok(set));
        }
    }

    #[test]
    fn bulk_frames_round_trip(entries in generate_arbitrary_entries()) {
        prop_assert_eq!(decode_bulk(&encode_bulk(&entries)), Ok(entries));
    }
}

#[test]
fn the_length_of_a_dot_set_follows_what_differs() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let create_dot =
        |device| Dot::new(WriterId::new(DeviceId(device), rng.random()), rng.random_range(1..500));
    let dots: Vec<Dot> = (0..40_000).map(create_dot).collect();
    let reference = DotSet::from_prefixes(dots.iter().copied());
    let advanced = dots.iter().step_by(10_000).map(|dot| Dot::new(dot.writer, dot.sequence + 1));
    let bytes = encode_dot_set(&reference.union(&DotSet::from_prefixes(advanced)), &reference);
    assert!(bytes.len() <= 20, "4 changed writers took {} bytes", bytes.len());
}

#[test]
fn a_bulk_frame_that_decompresses_past_the_limit_is_refused() {
    let body = vec![0; MAX_BULK_LENGTH].into();
    let frame = encode_bulk(&[Entry { dot: Dot::default(), stamp: Stamp::ZERO, body }]);
    assert!(decode_bulk(&frame).unwrap_err().to_string().contains("MAX_BULK_LENGTH"));
}
