//! What queries read of a board: the slots that differ between two states, and fields without a whole parse.

use std::collections::{BTreeMap, BTreeSet};

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use ridgesync_core::items::{BoardMap, BoardState, Operation, Slot, build_slices};
use ridgesync_core::{BoardId, Stamp};

const BOARD: BoardId = BoardId(1);

/// Creates, edits or deletes the items `indices`. Every fifth is a supply.
fn write_items(state: &mut BoardState, indices: BTreeSet<u32>, seconds: u64) {
    let build_operation = |index| {
        let (item, value) = (format!("item-{index}"), (seconds as i64).into());
        let counters = BTreeMap::from_iter((index % 5 == 0).then(|| ("count".to_owned(), 1)));
        match state.get_item(BOARD, &item) {
            None => Operation::Create { board: BOARD, item, fields: [("a".into(), value)].into(), counters },
            Some(_) if index % 3 == 0 => Operation::Delete { board: BOARD, item },
            Some(_) => Operation::Set {
                board: BOARD,
                item,
                fields: [("a".into(), None), ("b".into(), Some(value))].into(),
            },
        }
    };
    let (operations, stamp) =
        (Vec::from_iter(indices.into_iter().map(build_operation)), Stamp::from_seconds(seconds));
    for (_, slice) in build_slices(&BoardMap::unit(BOARD, state.clone()), &operations, stamp).unwrap() {
        state.apply_slice(BOARD, stamp, &slice);
    }
}

/// Successive states of one board, from empty to many chunks.
fn build_states() -> Vec<BoardState> {
    let (mut rng, mut states) = (ChaCha8Rng::seed_from_u64(1), vec![BoardState::default()]);
    for (write_count, seconds) in [1, 300, 1, 5, 1000, 1, 40, 2].into_iter().zip(1_800_000_000..) {
        let mut state = states[states.len() - 1].clone();
        write_items(&mut state, (0..write_count).map(|_| rng.random_range(0..2000)).collect(), seconds);
        states.push(state);
    }
    states
}

#[test]
fn a_diff_has_exactly_the_slots_that_were_written() {
    let states = build_states();
    for (left, right) in states.iter().flat_map(|left| states.iter().map(move |right| (left, right))) {
        let keys: BTreeSet<_> = left.slots().chain(right.slots()).map(Slot::key).collect();
        let pairs = keys.into_iter().map(|key| (left.get_slot_by_key(key), right.get_slot_by_key(key)));
        let expected: Vec<_> = pairs.filter(|(left, right)| left != right).collect();
        assert_eq!(left.diff(right).collect::<Vec<_>>(), expected);
        assert_eq!(left == right, expected.is_empty());
        assert_eq!(*left == BoardState::from_bytes(&right.to_bytes()).unwrap(), expected.is_empty());
    }
}

#[test]
fn only_a_task_has_plain_fields_and_they_equal_those_of_a_parse() {
    for slot in build_states().pop().unwrap().slots().filter(|slot| slot.is_located()) {
        let data = slot.parse_shown();
        let expected = data.content.fields.iter().map(|field| (field.name, field.value));
        let actual =
            slot.read_plain_fields().map(|fields| fields.map(|field| (field.name, field.value)).collect());
        assert_eq!(actual, data.counters.is_empty().then(|| expected.collect::<Vec<_>>()));
    }
}
