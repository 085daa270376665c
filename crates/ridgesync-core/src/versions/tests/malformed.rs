//! Deltas that no store would assemble.

use rand_chacha::ChaCha8Rng;

use super::chain::{Chain, MODES};
use crate::codec::tests::history::get_case_count;
use crate::codec::tests::malformed::mutate_bytes;
use crate::codec::{TrainingLimits, train_lexicon};
use crate::items::{BoardMap, Slot};
use crate::versions::compact::compute_body_checksum;
use crate::versions::{
    BoardChanges, DeltaContext, DeltaFormat, DeltaMode, MAX_DELTA_LENGTH, decode_delta, encode_plain_delta,
};

#[test]
fn changed_bytes_give_an_error_or_the_same_slots() {
    for seed in 0..get_case_count(20) {
        println!("seed {seed}");
        let mut chain = Chain::generate(seed, true);
        let request = chain.draw_request();
        let base = chain.get_boards(request.from).clone();
        for context in request.list_contexts() {
            let bytes = chain.store.assemble_delta(&context, request.from, request.to).unwrap();
            let expected = decode_delta(&context, &bytes, &base, 1 << 20).unwrap();
            for _ in 0..50 {
                let result =
                    decode_delta(&context, &mutate_bytes(&bytes, &mut chain.history.rng), &base, 1 << 20);
                assert!(result.is_err() || result.as_ref() == Ok(&expected), "{:?}", context.mode);
            }
        }
    }
}

/// Decodes `count` mutations of the compact delta `bytes`, each with a valid checksum, so that they reach the models.
pub fn assert_mutations_are_bounded(
    context: &DeltaContext<'_>,
    (bytes, base): (&[u8], &BoardMap),
    count: u64,
    rng: &mut ChaCha8Rng,
) {
    const MAX_LENGTH: usize = 8 << 20;
    for _ in 0..count {
        let mut bytes = mutate_bytes(&bytes[..bytes.len() - 4], rng);
        bytes.extend(compute_body_checksum(&bytes, context.get_models().unwrap()));
        let changes = decode_delta(context, &bytes, base, MAX_LENGTH).unwrap_or_default();
        let slots = changes.iter().flat_map(|changes| &changes.slots).map(Slot::as_bytes);
        assert!(slots.clone().all(|bytes| Slot::from_bytes(bytes).is_ok()));
        assert!(slots.map(<[u8]>::len).sum::<usize>() <= MAX_LENGTH);
    }
}

#[test]
fn changed_bytes_with_a_valid_checksum_give_an_error_or_valid_slots_within_max_length() {
    for seed in 0..get_case_count(40) {
        println!("seed {seed}");
        let mut chain = Chain::generate(seed, true);
        let request = chain.draw_request();
        let base = chain.get_boards(request.from).clone();
        for context in MODES.map(|mode| request.create_context(mode, true)) {
            let bytes = chain.store.assemble_delta(&context, request.from, request.to).unwrap();
            assert_mutations_are_bounded(&context, (&bytes, &base), 100, &mut chain.history.rng);
        }
    }
}

#[test]
fn a_compact_delta_is_refused_with_another_cut_scope_or_lexicon() {
    let mut chain = Chain::generate(2, false);
    let (request, last) = (chain.draw_request(), chain.epochs.len() as u64 - 1);
    let limits = TrainingLimits { min_token_count: 0, part_word_count: 3 };
    let lexicon = train_lexicon(chain.get_boards(last).values().cloned(), None, limits).unwrap();
    let create_context = |boards, cut, lexicon| {
        let format = DeltaFormat::Compact { cut, lexicon, compresses_paths: true };
        DeltaContext { boards, format, ..request.create_context(DeltaMode::Join, true) }
    };
    let (scope, cut, shorter) =
        (&chain.history.boards[..], &chain.epochs[last as usize].0, lexicon.truncate_parts(1));
    let bytes = chain.store.assemble_delta(&create_context(scope, cut, Some(&lexicon)), 0, last).unwrap();
    let is_accepted = |context| decode_delta(&context, &bytes, &BoardMap::new(), MAX_DELTA_LENGTH).is_ok();
    assert!(is_accepted(create_context(scope, cut, Some(&lexicon))));
    assert!(!is_accepted(create_context(&scope[1..], cut, Some(&lexicon))));
    assert!(!is_accepted(create_context(scope, &chain.epochs[1].0, Some(&lexicon))));
    assert!(
        !is_accepted(create_context(scope, cut, Some(&shorter)))
            && !is_accepted(create_context(scope, cut, None))
    );
}

#[test]
fn a_delta_above_max_length_is_refused() {
    let mut chain = Chain::generate(2, false);
    let (request, last) = (chain.draw_request(), chain.epochs.len() as u64 - 1);
    for context in request.list_contexts() {
        let bytes = chain.store.assemble_delta(&context, 0, last).unwrap();
        let decode = |max_length| decode_delta(&context, &bytes, chain.get_boards(0), max_length);
        let changes = decode(MAX_DELTA_LENGTH).unwrap();
        let length: usize =
            changes.iter().flat_map(|board| &board.slots).map(|slot| slot.as_bytes().len() + 64).sum();
        assert!(length > 0 && decode(length - 1).is_err());
    }
}

#[test]
fn a_plain_delta_with_unordered_keys_or_other_boards_is_refused() {
    let chain = Chain::generate(2, false);
    let boards = &chain.epochs.last().unwrap().1;
    let valid = Vec::from_iter(boards.iter().map(|(&board, state)| BoardChanges::from_board(board, state)));
    let is_accepted = |changes: &[BoardChanges], boards| {
        let context = DeltaContext {
            boards,
            mode: DeltaMode::Join,
            boards_without_base: &[],
            format: DeltaFormat::Plain,
        };
        decode_delta(&context, &encode_plain_delta(changes), &BoardMap::new(), MAX_DELTA_LENGTH).is_ok()
    };
    let scope = &chain.history.boards[..];
    assert!(is_accepted(&valid, scope) && !is_accepted(&valid, &scope[1..]));
    let mutations: [fn(&mut Vec<BoardChanges>); 4] = [
        |changes| changes.swap(0, 1),
        |changes| changes[0].slots.swap(0, 1),
        |changes| changes[0].slots[0] = changes[0].slots[1].clone(),
        |changes| changes[0].removed = vec![changes[0].slots[0].key().into()],
    ];
    for (index, mutate) in mutations.into_iter().enumerate() {
        let mut changes = valid.clone();
        mutate(&mut changes);
        assert!(!is_accepted(&changes, scope), "mutation {index}");
    }
}
