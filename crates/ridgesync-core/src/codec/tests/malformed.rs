//! Mutation fuzzing: every decoder returns, with bounded output, whatever its input.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::history::{History, get_case_count};
use crate::codec::{decode_bulk, decode_dot_set, encode_bulk, encode_dot_set};
use crate::entry::MAX_ENTRY_LENGTH;
use crate::{DotSet, Entry};

const MUTATION_COUNT: usize = 40;

/// `bytes` with one random change.
pub fn mutate_bytes(bytes: &[u8], rng: &mut ChaCha8Rng) -> Vec<u8> {
    let (mut bytes, index) = (bytes.to_vec(), rng.random_range(0..=bytes.len()));
    match rng.random_range(0..8) {
        0 => bytes.truncate(index),
        1 => bytes.insert(index, *[0, 0x80, rng.random()].choose(rng).unwrap()),
        // A range decoder reads the likeliest or the rarest symbols from these for a long time.
        2 => _ = bytes.splice(index.., vec![*[0, 0xff].choose(rng).unwrap(); 300]),
        3 => _ = bytes.splice(index.., (0..rng.random_range(0..2000)).map(|_| rng.random())),
        _ => bytes.get_mut(index).into_iter().for_each(|byte| *byte ^= 1 << rng.random_range(0..8)),
    }
    bytes
}

#[test]
fn changed_frames_give_an_error_or_bounded_entries() {
    for seed in 0..get_case_count(40) {
        println!("seed {seed}");
        let mut history = History::generate(seed, 150);
        let (catch_up, uses_dictionary) = (history.draw_catch_up(), seed % 2 == 0);
        let frames = catch_up.encode_frames(uses_dictionary, 400);
        for _ in 0..MUTATION_COUNT * frames.len().min(1) {
            let mut frames = frames.clone();
            let index = history.rng.random_range(0..frames.len());
            frames[index] = mutate_bytes(&frames[index], &mut history.rng);
            let mut decoder = catch_up.create_decoder(uses_dictionary);
            let decoded: Vec<Entry> =
                frames.iter().map_while(|frame| decoder.decode_frame(frame).ok()).flatten().collect();
            assert!(decoded.iter().all(|entry| entry.body.len() <= MAX_ENTRY_LENGTH));
            assert!(!uses_dictionary || catch_up.sent.starts_with(&decoded), "the checksum missed a change");
        }
    }
}

#[test]
fn changed_dot_sets_give_an_error_or_valid_ranges() {
    for seed in 0..get_case_count(40) {
        println!("seed {seed}");
        let mut history = History::generate(seed, 100);
        for _ in 0..MUTATION_COUNT {
            let [first, second, reference] = [(); 3].map(|()| history.cuts.choose(&mut history.rng).unwrap());
            let set: DotSet =
                first.iter().filter(|&dot| second.contains(dot) || dot.sequence % 3 == 0).collect();
            let bytes = mutate_bytes(&encode_dot_set(&set, reference), &mut history.rng);
            let decoded = decode_dot_set(&bytes, reference).unwrap_or_default();
            assert!(decoded.ranges().all(|range| range.is_valid()));
        }
    }
}

#[test]
fn changed_bulk_frames_give_an_error_or_bounded_entries() {
    let (history, mut rng) = (History::generate(1, 100), ChaCha8Rng::seed_from_u64(1));
    for _ in 0..get_case_count(40) * MUTATION_COUNT as u64 {
        let frame = encode_bulk(&history.entries[..rng.random_range(0..20)]);
        let decoded = decode_bulk(&mutate_bytes(&frame, &mut rng)).unwrap_or_default();
        assert!(decoded.iter().map(|entry| entry.body.len()).sum::<usize>() <= crate::codec::MAX_BULK_LENGTH);
    }
}
