//! A set of boards as its difference from a reference set that both sides know.
//!
//! The boards that the set lacks go as their ranks in the reference. Each added range goes as its distance from the
//! nearest lower range of either set, since a device numbers the boards of one run consecutively.

use super::dot_sets::{RankModel, decode_with, encode_with};
use super::entropy::numbers::NumberModel;
use super::entropy::range_coder::Coder;
use crate::types::board_set::BoardRange;
use crate::{BoardId, BoardSet, DecodeError, DeviceId};

/// The most boards in a set from a peer: 50 times a fleet of 20,000.
const MAX_BOARD_COUNT: u64 = 1 << 20;

/// Encodes `boards` for a peer that knows `reference`. Equal sets take no bytes.
pub fn encode_board_set(boards: &BoardSet, reference: &BoardSet) -> Vec<u8> {
    encode_with(boards, reference, |encoder| {
        let removed = reference.find_ranks(&reference.difference(boards));
        RankModel::default().code_ranks(encoder, &removed, reference.len() as u64)?;
        code_added_ranges(encoder, boards.difference(reference).ranges(), reference.ranges()).map(drop)
    })
}

/// Reverses [`encode_board_set`], given the same `reference`.
pub fn decode_board_set(bytes: &[u8], reference: &BoardSet) -> Result<BoardSet, DecodeError> {
    decode_with(bytes, reference, |decoder| {
        let removed = RankModel::default().code_ranks(decoder, &[], reference.len() as u64)?;
        let added = BoardSet::from_ranges(code_added_ranges(decoder, &[], reference.ranges())?);
        let boards = reference.difference(&reference.select_ranks(&removed)).union(&added);
        DecodeError::check_limit("the number of boards in a set", boards.len() as u64, MAX_BOARD_COUNT)?;
        Ok(boards)
    })
}

/// A decoder returns the ranges.
fn code_added_ranges<C: Coder>(
    coder: &mut C,
    added: &[BoardRange],
    mut known: &[BoardRange],
) -> Result<Vec<BoardRange>, DecodeError> {
    let [mut range_counts, mut skipped_counts, mut creator_gaps, mut counter_gaps, mut lengths] =
        <[NumberModel; 5]>::default();
    let range_count = range_counts.code_count(coder, added.len());
    if !C::IS_ENCODER {
        DecodeError::check_limit("the number of ranges of boards", range_count as u64, MAX_BOARD_COUNT)?;
    }
    let (mut decoded, mut previous) = (Vec::new(), None::<BoardId>);
    for index in 0..range_count {
        coder.check_input()?;
        let BoardRange { first, last } = added.get(index).copied().unwrap_or_default();
        if !known.is_empty() {
            let skipped_count =
                skipped_counts.code_count(coder, known.partition_point(|range| range.last < first));
            DecodeError::check_limit("a run of known ranges", skipped_count, known.len())?;
            let skipped;
            (skipped, known) = known.split_at(skipped_count);
            previous = skipped.last().map(|range| range.last).or(previous);
        }
        let previous_creator = previous.map_or(0, |board| u64::from(board.creator().0));
        let creator_gap =
            creator_gaps.code(coder, u64::from(first.creator().0).wrapping_sub(previous_creator));
        let counter = match previous.filter(|_| creator_gap == 0) {
            Some(board) => {
                let min_counter = board.counter() + 1;
                min_counter
                    .saturating_add(counter_gaps.code(coder, first.counter().wrapping_sub(min_counter)))
            }
            None => coder.code_raw_bits(first.0, BoardId::COUNTER_BITS),
        };
        let creator = DeviceId(previous_creator.saturating_add(creator_gap).min(u32::MAX.into()) as u32);
        let range = BoardRange::new(creator, counter, lengths.code(coder, last.0 - first.0));
        let range = range.ok_or(DecodeError::Malformed("a range of boards exceeds the bounds of an id"))?;
        previous = Some(range.last);
        if !C::IS_ENCODER {
            decoded.push(range);
        }
    }
    Ok(decoded)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    fn generate_boards() -> impl Strategy<Value = BTreeSet<BoardId>> {
        let creator = prop_oneof![0..3u32, Just(DeviceId::MAX.0)];
        let counter = prop_oneof![5 => 0..30u64, 5 => u64::MAX - 10.., 1 => any::<u64>()];
        let board =
            (creator, counter).prop_map(|(creator, counter)| BoardId::new(DeviceId(creator), counter));
        prop::collection::btree_set(board, 0..100)
    }

    proptest! {
        #[test]
        fn sets_match_a_btree_set_and_round_trip(left in generate_boards(), right in generate_boards()) {
            let [boards, reference] = [&left, &right].map(|boards| BoardSet::from_iter(boards.iter().copied()));
            prop_assert!(boards.iter().eq(left.iter().copied()) && boards.len() == left.len());
            prop_assert!(boards.union(&reference).iter().eq(left.union(&right).copied()));
            prop_assert!(boards.intersection(&reference).iter().eq(left.intersection(&right).copied()));
            prop_assert!(boards.difference(&reference).iter().eq(left.difference(&right).copied()));
            prop_assert!(right.iter().all(|board| boards.contains(*board) == left.contains(board)));
            prop_assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&boards).unwrap()), Ok(boards.clone()));
            prop_assert_eq!(decode_board_set(&encode_board_set(&boards, &reference), &reference), Ok(boards));
        }

        #[test]
        fn random_bytes_give_a_bounded_set(bytes in prop::collection::vec(any::<u8>(), 0..60), known in generate_boards()) {
            let boards = decode_board_set(&bytes, &known.into_iter().collect()).unwrap_or_default();
            prop_assert!(boards.len() as u64 <= MAX_BOARD_COUNT);
        }
    }
}
