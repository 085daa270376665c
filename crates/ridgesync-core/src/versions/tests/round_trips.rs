//! Decoded deltas against the boards at their last epoch.

use std::collections::BTreeMap;

use super::chain::{Chain, MODES};
use crate::BoardId;
use crate::codec::tests::history::get_case_count;
use crate::items::{BoardMap, BoardState, Slot, SlotDifference, compress_paths};
use crate::varint::Reader;
use crate::versions::{
    BoardChanges, DeltaContext, DeltaError, DeltaFormat, DeltaMode, EpochNumber, MAX_DELTA_LENGTH, OwnedKey,
    VersionStore, decode_delta, encode_plain_delta,
};

/// The slots of `board` in `boards` after `changes`.
fn apply_changes(boards: &BoardMap, board: BoardId, changes: &[BoardChanges]) -> Vec<Slot> {
    let add_key = |slot: &Slot| (OwnedKey::from(slot.key()), slot.clone());
    let mut slots =
        BTreeMap::from_iter(boards.get(&board).into_iter().flat_map(|state| state.slots().map(add_key)));
    for changes in changes.iter().filter(|changes| changes.board == board) {
        slots.extend(changes.slots.iter().map(add_key));
        changes.removed.iter().for_each(|key| _ = slots.remove(key));
    }
    slots.into_values().collect()
}

#[test]
fn a_plain_delta_gives_the_slots_of_its_last_epoch() {
    for seed in 0..get_case_count(200) {
        println!("seed {seed}");
        let mut chain = Chain::generate(seed, true);
        let (request, empty) = (chain.draw_request(), BoardMap::new());
        for (mode, start) in [
            (DeltaMode::Base, chain.get_boards(request.from)),
            (DeltaMode::NoBase, chain.get_boards(request.from.midpoint(request.to))),
            (DeltaMode::Join, &empty),
        ] {
            let context = request.create_context(mode, false);
            let bytes = chain.store.assemble_delta(&context, request.from, request.to).unwrap();
            let changes = decode_delta(&context, &bytes, &empty, MAX_DELTA_LENGTH).unwrap();
            for &board in &request.boards {
                let expected = Vec::from_iter(chain.get_boards(request.to)[&board].slots().cloned());
                assert_eq!(apply_changes(start, board, &changes), expected, "{mode:?}");
            }
        }
    }
}

#[test]
fn a_relay_writes_the_plain_join_of_an_archive_from_its_boards() {
    for seed in 0..get_case_count(20) {
        let mut chain = Chain::generate(seed, true);
        let request = chain.draw_request();
        let select_board =
            |&board: &BoardId| BoardChanges::from_board(board, &chain.get_boards(request.to)[&board]);
        let bytes = encode_plain_delta(&Vec::from_iter(request.boards.iter().map(select_board)));
        let context = request.create_context(DeltaMode::Join, false);
        assert_eq!(chain.store.assemble_delta(&context, 0, request.to), Ok(bytes), "seed {seed}");
    }
}

/// Asserts that `decoded`, from a compact delta on `board`, stands for `sealed`. `last_boards` has all slots of its task.
/// Returns whether the delta has compressed it.
#[track_caller]
fn assert_equivalent(board: BoardId, decoded: &Slot, sealed: &Slot, last_boards: &BoardMap) -> bool {
    let mut expected = sealed.parse();
    expected.remove_arrival_key(board);
    let expected = expected.to_slot(board, &mut Vec::new());
    if decoded.parse().is_compressed && *decoded != expected {
        // A state transfer has the same record.
        let slots = last_boards
            .iter()
            .filter_map(|(&board, state)| Some((board, state.get_slot_by_key(sealed.key())?)));
        let copies = slots.filter(|(other, _)| *other != board).map(|(other, last)| {
            let encode = |board, slot: &Slot| {
                let mut bytes = Vec::new();
                SlotDifference { change: slot.parse(), ..SlotDifference::default() }.write(board, &mut bytes);
                (board, bytes.into())
            };
            let difference = compress_paths(&vec![encode(other, last), encode(board, sealed)]);
            let mut record = SlotDifference::read(&mut Reader::new(&difference[1].1)).unwrap().change;
            // It leaves a record that has the key and the stamps already.
            record.locations = record.location().into_iter().collect();
            record.is_compressed = true;
            record.to_slot(board, &mut Vec::new())
        });
        assert!(Vec::from_iter(copies).contains(decoded), "{decoded:?} is not compressed from {sealed:?}");
        return true;
    }
    assert_eq!(*decoded, expected);
    false
}

/// Asserts that the compact delta of `context` gives the slots of the plain one. `boards` are those at its two epochs. Returns
/// its length, and the number of slots that it compresses.
#[track_caller]
pub fn assert_compact_round_trip(
    store: &VersionStore,
    context: &DeltaContext<'_>,
    (from, to): (EpochNumber, EpochNumber),
    boards: [&BoardMap; 2],
) -> (usize, usize) {
    let [(_, plain), (bytes, compact)] = [DeltaFormat::Plain, context.format].map(|format| {
        let context = DeltaContext { format, ..*context };
        let bytes = store.assemble_delta(&context, from, to).unwrap();
        let changes = decode_delta(&context, &bytes, boards[0], MAX_DELTA_LENGTH).unwrap();
        (bytes, changes)
    });
    assert_eq!((bytes[0], compact.len()), (0, plain.len()), "the kind of the body, and its boards");
    let mut compressed_count = 0;
    for (compact, plain) in compact.iter().zip(&plain) {
        assert_eq!(
            (compact.board, &compact.removed, compact.slots.len()),
            (plain.board, &plain.removed, plain.slots.len())
        );
        for (decoded, sealed) in compact.slots.iter().zip(&plain.slots) {
            compressed_count += usize::from(assert_equivalent(plain.board, decoded, sealed, boards[1]));
        }
    }
    (bytes.len(), compressed_count)
}

#[test]
fn a_compact_delta_gives_the_slots_of_the_plain_one() {
    let mut compressed_counts = [0; 2];
    for seed in 0..get_case_count(400) {
        println!("seed {seed}");
        let mut chain = Chain::generate(seed, true);
        let request = chain.draw_request();
        let (epochs, boards) =
            ((request.from, request.to), [request.from, request.to].map(|epoch| chain.get_boards(epoch)));
        for context in MODES.map(|mode| request.create_context(mode, true)) {
            let (_, count) = assert_compact_round_trip(&chain.store, &context, epochs, boards);
            compressed_counts[usize::from(request.compresses_paths)] += count;
        }
    }
    assert!(compressed_counts[0] == 0 && compressed_counts[1] > 0, "{compressed_counts:?}");
}

#[test]
fn a_base_may_have_applied_its_entries_in_another_order_or_as_a_transfer() {
    for seed in 0..get_case_count(400) {
        println!("seed {seed}");
        let mut chain = Chain::generate(seed, false);
        let request = chain.draw_request();
        let (context, cut) =
            (request.create_context(DeltaMode::Base, true), chain.epochs[request.from as usize].0.clone());
        let bytes = chain.store.assemble_delta(&context, request.from, request.to).unwrap();
        let expected =
            decode_delta(&context, &bytes, chain.get_boards(request.from), MAX_DELTA_LENGTH).unwrap();
        let join = request.create_context(DeltaMode::Join, true);
        let join_bytes = chain.store.assemble_delta(&join, 0, request.from).unwrap();
        let build_board = |changes: BoardChanges| {
            let mut state = BoardState::default();
            changes.slots.into_iter().for_each(|slot| state.push_slot(slot).unwrap());
            (changes.board, state)
        };
        let joined = decode_delta(&join, &join_bytes, &BoardMap::new(), MAX_DELTA_LENGTH).unwrap();
        let joined = joined.into_iter().map(build_board).collect();
        for base in [chain.history.build_boards(&cut), chain.history.build_coalesced_boards(&cut), joined] {
            assert_eq!(decode_delta(&context, &bytes, &base, MAX_DELTA_LENGTH).as_ref(), Ok(&expected));
        }
    }
}

#[test]
fn another_base_gives_a_mismatch_or_the_same_slots() {
    let mut mismatch_count = 0;
    for seed in 0..get_case_count(200) {
        println!("seed {seed}");
        let mut chain = Chain::generate(seed, true);
        let request = chain.draw_request();
        let context = request.create_context(DeltaMode::Base, true);
        let bytes = chain.store.assemble_delta(&context, request.from, request.to).unwrap();
        let expected =
            decode_delta(&context, &bytes, chain.get_boards(request.from), MAX_DELTA_LENGTH).unwrap();
        for _ in 0..10 {
            let cut = chain.epochs[request.from as usize].0.clone();
            let other_cuts =
                [cut.union(&chain.history.draw_cut()), cut.intersection(&chain.history.draw_cut())];
            for base in other_cuts.map(|cut| chain.history.build_boards(&cut)) {
                match decode_delta(&context, &bytes, &base, 1 << 20) {
                    Err(DeltaError::BaseMismatch) => mismatch_count += 1,
                    result => assert_eq!(result.as_ref(), Ok(&expected)),
                }
            }
        }
    }
    assert!(mismatch_count > 0);
}
