//! The general models, each by itself.

use proptest::prelude::*;
use rand::seq::SliceRandom;
use rand::{Rng as _, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::codec::entropy::counts::{DenseCounts, SparseCounts};
use crate::codec::entropy::mixer::{Guess, Mixer};
use crate::codec::entropy::range_coder::{Coder, Decoder, Encoder};
use crate::codec::models::boards::{BoardModel, Member};
use crate::codec::models::id_patterns::IdPatternModel;
use crate::codec::models::item_keys::ItemKeyModel;
use crate::codec::text::TextModel;
use crate::codec::writers::{DotModel, VersionContext, WriterModel};
use crate::items::{Birth, ItemKey};
use crate::{BoardId, DeviceId, Dot, DotSet, Stamp, WriterId};

/// A symbol, its two contexts and a guess.
type Draw = (u32, [usize; 2], Option<u32>);

const CONTEXT_COUNT: usize = 4;

#[test]
fn mixed_symbols_round_trip() {
    for (seed, symbol_count) in [1, 2, 17, 300, 5000, 70_000].into_iter().enumerate() {
        let mut rng = ChaCha8Rng::seed_from_u64(seed as u64);
        let draw_symbol = |_| {
            let contexts = [(); 2].map(|()| rng.random_range(0..CONTEXT_COUNT));
            let (rank, guess) = (draw_rank(&mut rng, symbol_count), rng.random_range(0..symbol_count));
            let symbol = [rank, rank + contexts[0] as u32 * 7, rank * 3 + contexts[1] as u32, guess]
                [rng.random_range(0..4)];
            (symbol % symbol_count, contexts, rng.random_bool(0.7).then_some(guess))
        };
        let draws: Vec<Draw> = (0..100_000).map(draw_symbol).collect();
        let mut encoder = Encoder::new();
        let expected = code_symbols(&mut encoder, &draws, symbol_count);
        let contexts: Vec<Draw> = draws.iter().map(|&(_, contexts, guess)| (0, contexts, guess)).collect();
        let actual = code_symbols(&mut Decoder::new(&encoder.finish()), &contexts, symbol_count);
        assert!(actual == expected, "symbol_count {symbol_count}");
    }
}

proptest! {
    #[test]
    fn item_ids_round_trip(ids in prop::collection::vec("[a-cé-]{0,2}[0-2]{0,12}|[0-9a-f]{32}|\\PC{1,8}", 0..200)) {
        let ids: Vec<Vec<u8>> = ids.into_iter().map(String::into_bytes).collect();
        let mut encoder = Encoder::new();
        code_ids(&mut encoder, &ids);
        prop_assert_eq!(code_ids(&mut Decoder::new(&encoder.finish()), &vec![Vec::new(); ids.len()]), ids);
    }

    #[test]
    fn texts_of_any_bytes_round_trip(texts in prop::collection::vec(any::<Vec<u8>>(), 1..20)) {
        measure_texts(&texts[..texts.len() / 2], &texts);
    }
}

#[test]
fn sorted_random_ids_take_little_more_than_the_entropy_of_their_set() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let mut ids: Vec<Vec<u8>> = (0..4096).map(|_| format!("{:032x}", rng.random::<u128>()).into()).collect();
    ids.sort();
    let (mut encoder, mut model) = (Encoder::new(), IdPatternModel::default());
    ids.iter().for_each(|id| _ = model.code(&mut encoder, id, (None, ids.len())).unwrap());
    let (bit_count, entropy) = (encoder.count_bits() / 4096.0, 128.0 - 12.0 + std::f64::consts::LOG2_E);
    assert!(bit_count < entropy + 0.5, "{bit_count} bits for each id, against {entropy}");
}

#[test]
fn observed_text_shortens_text_of_the_same_vocabulary() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let mut draw_word = |_| format!("{:x}", draw_rank(&mut rng, 3000).wrapping_mul(0x9e37_79b9));
    let texts: Vec<Vec<u8>> =
        (0..6000).map(|_| (0..10).map(&mut draw_word).collect::<Vec<_>>().join(" ").into_bytes()).collect();
    let (sent, observed) = texts.split_at(100);
    let (primed_length, unprimed_length) = (measure_texts(observed, sent), measure_texts(&[], sent));
    assert!(primed_length * 3 < unprimed_length * 2, "{primed_length} bytes against {unprimed_length}");
}

#[test]
fn the_time_of_a_version_predicts_its_run() {
    let [one_run, eight_runs] = [1, 8].map(|run_count| {
        let (run_length, mut rng) = (800 / run_count, ChaCha8Rng::seed_from_u64(1));
        let create_stamp = |index: u32| {
            let (device, position) = (DeviceId(index % 20), index / 20);
            let writer = WriterId::from_ordinal(device, WriterId::FIRST_ORDINAL + position / run_length, 7);
            Stamp::from_seconds(1 + u64::from(index))
                .with_dot(Some(Dot::new(writer, 1 + position % run_length)))
        };
        let mut stamps = Vec::from_iter((0..16_000).map(create_stamp));
        let cut = DotSet::from_prefixes(stamps.iter().filter_map(|stamp| stamp.dot()));
        stamps.shuffle(&mut rng);
        let (expected, mut encoder) =
            (Vec::from_iter(stamps.iter().map(|stamp| stamp.dot())), Encoder::new());
        code_dots(&mut encoder, &stamps, &cut);
        let bytes = encoder.finish();
        let times = Vec::from_iter(stamps.iter().map(|stamp| stamp.with_dot(None)));
        assert!(code_dots(&mut Decoder::new(&bytes), &times, &cut) == expected);
        bytes.len()
    });
    // Without the time, a run would take 3 bits.
    assert!((eight_runs - one_run) * 8 < 16_000 / 2, "{eight_runs} B against {one_run} B");
}

fn code_dots(coder: &mut impl Coder, stamps: &[Stamp], cut: &DotSet) -> Vec<Option<Dot>> {
    let (mut model, mut writers) = (DotModel::default(), WriterModel::new(cut.clone()));
    let code_dot = |(source, item): (&Stamp, u64)| {
        let context = VersionContext { item, board: 0, is_foreign: false, is_supply: false };
        let mut stamp = source.with_dot(None);
        model.code(coder, (&mut stamp, source.dot()), context, &mut writers).unwrap();
        stamp.dot()
    };
    stamps.iter().zip(0..).map(code_dot).collect()
}

/// Below `count`, with Zipf's distribution.
fn draw_rank(rng: &mut ChaCha8Rng, count: u32) -> u32 {
    f64::from(count).powf(rng.random()) as u32 - 1
}

fn code_symbols(coder: &mut impl Coder, draws: &[Draw], symbol_count: u32) -> Vec<u32> {
    let (mut mixer, mut dense) = (Mixer::<2, 2>::default(), <[DenseCounts; 2]>::default());
    let [mut lower, mut upper] = <[[SparseCounts; CONTEXT_COUNT]; 2]>::default();
    let code_symbol = |&(symbol, contexts, guess): &Draw| {
        let sparse = [&mut lower[contexts[0]], &mut upper[contexts[1]]];
        let guess = guess.map(|symbol| Guess { symbol, class: 0 });
        mixer.code(coder, (symbol, symbol_count), dense.each_mut(), sparse, guess)
    };
    draws.iter().map(code_symbol).collect()
}

fn code_ids(coder: &mut impl Coder, ids: &[Vec<u8>]) -> Vec<Vec<u8>> {
    let (mut model, mut boards) = (ItemKeyModel::default(), BoardModel::new(&[BoardId(1)]));
    let group = boards.find_group(Member::Board(0));
    let code_id = |(id, index): (&Vec<u8>, u64)| {
        let birth = Birth::Task { board: BoardId(index * 5 % 7), generation: 0 };
        let key = model.code(coder, ItemKey { id, birth }, (0, group), &mut boards).unwrap();
        assert_eq!(key.birth, birth);
        key.id.to_vec()
    };
    ids.iter().zip(0..).map(code_id).collect()
}

/// Asserts that `texts` round-trip after `observed`, and returns their encoded length.
fn measure_texts(observed: &[Vec<u8>], texts: &[Vec<u8>]) -> usize {
    let mut encoder = Encoder::new();
    code_texts(&mut encoder, observed, texts);
    let bytes = encoder.finish();
    assert_eq!(code_texts(&mut Decoder::new(&bytes), observed, &vec![Vec::new(); texts.len()]), texts);
    bytes.len()
}

fn code_texts(coder: &mut impl Coder, observed: &[Vec<u8>], texts: &[Vec<u8>]) -> Vec<Vec<u8>> {
    let mut model = TextModel::default();
    let mut style = model.create_style();
    observed.iter().for_each(|text| model.observe(&mut style, text));
    let code_text = |text: &Vec<u8>| {
        let mut output = Vec::new();
        model.code(coder, &mut style, text, &mut output).unwrap();
        output
    };
    texts.iter().map(code_text).collect()
}
