//! Snapshot pieces.

use rand::seq::IndexedRandom;

use super::history::{History, get_case_count};
use crate::BoardId;
use crate::codec::{SnapshotDecoder, SnapshotEncoder};
use crate::items::BoardMap;

/// The pieces of `boards`, from one encoder.
pub fn encode_pieces(boards: &BoardMap, target_length: usize) -> Vec<(BoardId, Vec<u8>)> {
    let (mut encoder, mut pieces) = (SnapshotEncoder::new(), Vec::new());
    for (&board, state) in boards {
        let mut next_id = Some(String::new());
        while let Some(start) = next_id {
            let piece;
            (piece, next_id) = encoder.encode_piece(board, state, &start, target_length);
            pieces.push((board, piece));
        }
    }
    pieces
}

fn decode_pieces(pieces: &[(BoardId, Vec<u8>)]) -> BoardMap {
    let (mut decoder, mut boards) = (SnapshotDecoder::new(), BoardMap::new());
    for (board, piece) in pieces {
        boards.entry(*board).or_default().append(&decoder.decode_piece(*board, piece).unwrap());
    }
    boards
}

#[test]
fn the_boards_of_concurrent_histories_round_trip() {
    for seed in 0..get_case_count(150) {
        let mut history = History::generate(seed, 150);
        let cut = history.cuts.choose(&mut history.rng).unwrap().clone();
        let boards = history.build_boards(&cut);
        for target_length in [0, 100, 8192] {
            let decoded = decode_pieces(&encode_pieces(&boards, target_length));
            assert!(decoded.keys().eq(boards.keys()), "seed {seed}");
            for (board, state) in &boards {
                assert_eq!(decoded[board].slot_count(), state.slot_count(), "seed {seed}");
                decoded[board]
                    .slots()
                    .zip(state.slots())
                    .for_each(|(left, right)| assert_eq!(left, right, "seed {seed}"));
            }
        }
    }
}
