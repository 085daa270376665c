//! Lexicons: training, parts, and the streams that use them.

use proptest::prelude::*;
use rand::{Rng as _, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::history::{CatchUp, get_case_count};
use super::malformed::mutate_bytes;
use crate::codec::entropy::range_coder::{Decoder, Encoder};
use crate::codec::text::TextModel;
use crate::codec::{
    Lexicon, StreamContext, TrainingLimits, decode_lexicon_part, encode_lexicon_part, train_lexicon,
};
use crate::items::{BoardMap, Operation, Value, apply_entry, build_slices};
use crate::{BoardId, Dot, Entry, Stamp};

const WORD_COUNT: u64 = 2_000;
const LIMITS: TrainingLimits = TrainingLimits { min_token_count: 1_000, part_word_count: 300 };

/// From 1, by Zipf's law.
fn draw_rank(rng: &mut ChaCha8Rng) -> u64 {
    (WORD_COUNT as f64).powf(rng.random()) as u64
}

/// The word with `rank` in the vocabulary `seed`.
fn spell_word(seed: u64, rank: u64) -> String {
    let mut letters = ChaCha8Rng::seed_from_u64(seed << 32 | rank);
    String::from_iter((0..8).map(|_| letters.random_range('a'..='z')))
}

/// Creates `task_count` tasks on each of four boards. Each has ten words of the vocabulary `seed`, by Zipf's law.
fn create_tasks(seed: u64, task_count: usize, rng: &mut ChaCha8Rng) -> (BoardMap, Vec<Entry>) {
    let (mut boards, mut entries) = (BoardMap::new(), Vec::new());
    let mut draw_word = || spell_word(seed, draw_rank(rng));
    for board in (1..=4).map(BoardId) {
        let create_task = |index: usize| Operation::Create {
            board,
            item: index.to_string(),
            fields: [("note".to_owned(), Value::from([(); 10].map(|()| draw_word()).join(" ")))].into(),
            counters: Default::default(),
        };
        let (operations, stamp) =
            (Vec::from_iter((0..task_count).map(create_task)), Stamp::from_seconds(board.0));
        let slices = build_slices(&boards, &operations, stamp).unwrap();
        entries.push(Entry::new(
            Dot::default(),
            stamp,
            None,
            slices.iter().map(|(board, slice)| (*board, &slice[..])),
        ));
        apply_entry(&mut boards, entries.last().unwrap());
    }
    (boards, entries)
}

fn train_on_tasks(seed: u64, task_count: usize, current: Option<&Lexicon>) -> Option<Lexicon> {
    let (boards, _) = create_tasks(seed, task_count, &mut ChaCha8Rng::seed_from_u64(task_count as u64));
    train_lexicon(boards.values().cloned(), current, LIMITS)
}

fn create_catch_up(lexicons: &[Lexicon]) -> CatchUp {
    let (_, sent) = create_tasks(1, 50, &mut ChaCha8Rng::seed_from_u64(9));
    CatchUp {
        context: StreamContext { lexicons: lexicons.to_vec(), ..Default::default() },
        sent,
        ..CatchUp::default()
    }
}

#[test]
fn each_part_shortens_a_stream_towards_the_entropy_of_its_words() {
    let lexicon = train_on_tasks(1, 2_000, None).unwrap();
    let measure = |count| create_catch_up(&[lexicon.truncate_parts(count)]).assert_round_trip(false, 1_000);
    let lengths = Vec::from_iter((0..=lexicon.parts().len()).map(measure));
    assert!(lengths.len() > 5 && lengths.is_sorted_by(|left, right| left > right), "{lengths:?}");
    // The 2,000 words have 8.5 bits each.
    assert!(lengths[lengths.len() - 1] * 8 < 2_000 * 10, "{lengths:?}");
}

#[test]
fn a_field_counts_its_words_only_while_their_frequencies_differ_from_the_lexicon() {
    const TEXT_COUNT: usize = 4_000;
    let (lexicon, mut rng) = (train_on_tasks(1, 2_000, None).unwrap(), ChaCha8Rng::seed_from_u64(1));
    // Two phases have the lexicon's frequencies and a few other words. The third has 64 of its rare words.
    let mut draw_word = |index: usize| match index / TEXT_COUNT {
        2 => spell_word(1, rng.random_range(1_000..1_064)),
        _ if rng.random_bool(0.002) => spell_word(2, rng.random_range(0..50)),
        _ => spell_word(1, draw_rank(&mut rng)),
    };
    let texts = Vec::from_iter((0..3 * TEXT_COUNT).map(|index| [index; 10].map(&mut draw_word).join(" ")));
    let (mut encoder, mut model) = (Encoder::new(), TextModel::new(Some(lexicon.clone())));
    let mut style = model.create_style();
    let measure_phase = |texts: &[String]| {
        let bit_count = encoder.count_bits();
        for text in texts {
            model.code(&mut encoder, &mut style, text.as_bytes(), &mut Vec::new()).unwrap();
        }
        (encoder.count_bits() - bit_count) / (10 * TEXT_COUNT) as f64
    };
    let phases = Vec::from_iter(texts.chunks(TEXT_COUNT).map(measure_phase));
    // The lexicon's words have 8.5 bits on average, and the rare ones 13.
    assert!(phases[1] < 8.7 && phases[2] < 8.0, "bits for each word: {phases:?}");

    let bytes = encoder.finish();
    let (mut decoder, mut model) = (Decoder::new(&bytes), TextModel::new(Some(lexicon)));
    let mut style = model.create_style();
    for (index, expected) in texts.iter().enumerate() {
        if index % TEXT_COUNT == 0 {
            assert_eq!(style.uses_lexicon_frequencies(), index > 0, "text {index}");
        }
        let mut actual = Vec::new();
        model.code(&mut decoder, &mut style, &[], &mut actual).unwrap();
        assert_eq!(actual, expected.as_bytes());
    }
    assert!(!style.uses_lexicon_frequencies());
}

#[test]
fn a_decoder_needs_the_parts_that_the_encoder_has_used() {
    let [lexicon, other] = [1, 2].map(|seed| train_on_tasks(seed, 500, None).unwrap());
    let frames = create_catch_up(&[lexicon.truncate_parts(2)]).encode_frames(false, usize::MAX);
    for (lexicons, is_sufficient) in [
        (vec![], false),
        (vec![other.clone()], false),
        (vec![lexicon.truncate_parts(1)], false),
        (vec![lexicon.truncate_parts(2)], true),
        (vec![other, lexicon], true),
    ] {
        let catch_up = create_catch_up(&lexicons);
        let decoded = catch_up.create_decoder(false).decode_frame(&frames[0]).ok();
        assert!(decoded == is_sufficient.then_some(catch_up.sent), "{lexicons:?}");
    }
}

#[test]
fn only_enough_text_with_enough_new_words_gives_a_new_lexicon() {
    assert!(train_on_tasks(1, 20, None).is_none());
    let first = train_on_tasks(1, 2_000, None).unwrap();
    assert!(train_on_tasks(1, 2_500, Some(&first)).is_none());
    let second = train_on_tasks(2, 500, Some(&first)).unwrap();
    assert_eq!([&first, &second].map(|lexicon| lexicon.manifest().generation), [0, 1]);
}

#[test]
fn the_words_of_a_single_board_stay_out_of_a_lexicon() {
    let (boards, _) = create_tasks(1, 500, &mut ChaCha8Rng::seed_from_u64(1));
    assert!(train_lexicon(boards.values().take(1).cloned(), None, LIMITS).is_none());
}

#[test]
fn parts_round_trip_and_a_changed_one_is_refused() {
    let (lexicon, mut rng) = (train_on_tasks(1, 500, None).unwrap(), ChaCha8Rng::seed_from_u64(1));
    for (index, part) in lexicon.parts().iter().enumerate() {
        let (shorter, bytes) = (lexicon.truncate_parts(index), encode_lexicon_part(part));
        let longer = shorter.append_part(decode_lexicon_part(&bytes).unwrap()).unwrap();
        assert_eq!((longer.id(), longer.parts()), (lexicon.id(), &lexicon.parts()[..=index]));
        for _ in 0..get_case_count(100) {
            let changed =
                decode_lexicon_part(&mutate_bytes(&bytes, &mut rng)).ok().filter(|other| other != part);
            assert!(changed.and_then(|changed| shorter.append_part(changed)).is_none());
        }
    }
}

proptest! {
    /// A faulty peer can send any parts with a manifest that matches them.
    #[test]
    fn a_stream_round_trips_with_any_parts(
        words in prop::collection::vec(prop::collection::vec((0..70u8, 0..4u8, "[ab ]{0,3}"), 0..20), 0..4),
        notes in prop::collection::vec("[ab ]{0,20}", 1..20),
    ) {
        let write_word = |(class, shared_length, suffix): &(u8, u8, String)| {
            [&[*class, *shared_length, suffix.len() as u8], suffix.as_bytes()].concat()
        };
        let parts = words.iter().map(|words| words.iter().flat_map(write_word).collect()).collect();
        let create_task = |(index, note): (usize, &String)| Operation::Create {
            board: BoardId(1),
            item: index.to_string(),
            fields: [("note".to_owned(), Value::from(&note[..]))].into(),
            counters: Default::default(),
        };
        let (operations, stamp) = (Vec::from_iter(notes.iter().enumerate().map(create_task)), Stamp::from_seconds(1));
        let slices = build_slices(&BoardMap::new(), &operations, stamp).unwrap();
        let sent = vec![Entry::new(Dot::default(), stamp, None, [(BoardId(1), &slices[0].1[..])])];
        CatchUp { sent, ..create_catch_up(&[Lexicon::from_parts(0, parts)]) }.assert_round_trip(false, 100);
    }
}
