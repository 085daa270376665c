//! Round trips of slices and boards, and their decoders on damaged bytes.

use std::collections::BTreeSet;

use proptest::collection::{btree_map, btree_set, vec};
use proptest::prelude::*;
use ridgesync_core::Stamp;
use ridgesync_core::items::{BoardState, Operation, Value, parse_slice, slice_item_ids, validate_slice};

use crate::network::*;

fn generate_value() -> impl Strategy<Value = Value> {
    prop_oneof![
        any::<bool>().prop_map(Value::Bool),
        any::<i64>().prop_map(Value::Int),
        (1 << 63..=u64::MAX).prop_map(Value::UInt),
        (-1e300..1e300).prop_map(Value::Float),
        ".{0,150}".prop_map(Value::Text),
    ]
}

prop_compose! {
    /// A history with every kind of effect, and the create of the task that it is about.
    fn generate_history()(
        id in "t.{0,20}",
        fields in btree_map(".{0,9}", generate_value(), 0..9),
        count in any::<i32>(),
        time_s in 0..1_u64 << 39,
    ) -> (Network, Operation) {
        let mut network = Network::new(&[[X, Y], [X, Y]]);
        let create = Operation::Create { board: X, item: id.clone(), fields, counters: [].into() };
        network.commit(0, &[create.clone(), create_supply(X, "s", count.into())]);
        network.deliver_all();
        network.devices[0].time_s = time_s;
        network.commit(0, &[move_task(X, &id, Y), delete_item(X, "s")]);
        network.commit(0, &[create_supply(X, "s", 1)]);
        network.commit(1, &[set_field(X, &id, "not a generated name", None::<i64>), add_to_count(X, "s", 5)]);
        network.deliver_until_converged();
        (network, create)
    }
}

fn damage_bytes(bytes: &[u8], edits: &[(prop::sample::Index, u8)]) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    edits.iter().for_each(|(index, byte)| *index.get_mut(&mut bytes) = *byte);
    bytes
}

fn encode_again(slice: &[u8]) -> Vec<u8> {
    let mut output = Vec::new();
    parse_slice(slice).for_each(|operation| operation.write(&mut output));
    output
}

proptest! {
    #[test]
    fn slices_and_boards_round_trip((network, create) in generate_history()) {
        let Operation::Create { item, fields, .. } = create else { unreachable!() };
        prop_assert_eq!(&network.find_copies(&item)[&Y].fields, &fields);
        prop_assert!(slice_item_ids(&network.log[0].slices[0].1).eq(["s", &item]));
        for (_, slice) in network.log.iter().flat_map(|entry| &entry.slices) {
            prop_assert_eq!(&encode_again(slice), slice);
        }
        for state in network.devices[0].boards.values() {
            prop_assert_eq!(&BoardState::from_bytes(&state.to_bytes()).unwrap(), state);
        }
    }

    #[test]
    fn damaged_slice_is_refused_or_canonical((network, _) in generate_history(), edits in vec(any::<(prop::sample::Index, u8)>(), 1..3)) {
        for (board, slice) in network.log.iter().flat_map(|entry| &entry.slices) {
            let slice = damage_bytes(slice, &edits);
            let mut state = network.devices[0].boards[board].clone();
            state.apply_slice(*board, Stamp::MAX, &slice);
            if validate_slice(&slice).is_ok() {
                prop_assert_eq!(encode_again(&slice), slice);
                prop_assert_eq!(BoardState::from_bytes(&state.to_bytes()).unwrap(), state);
            }
        }
    }

    #[test]
    fn damaged_board_is_refused_or_usable((network, _) in generate_history(), edits in vec(any::<(prop::sample::Index, u8)>(), 1..3)) {
        if let Ok(mut state) = BoardState::from_bytes(&damage_bytes(&network.devices[0].boards[&X].to_bytes(), &edits)) {
            network.log.iter().for_each(|entry| state.apply_slice(X, entry.stamp, &entry.slices[0].1));
            prop_assert!(state.items(X).count() <= state.slot_count());
            prop_assert!(BoardState::from_bytes(&state.to_bytes()).is_ok());
        }
    }

    #[test]
    fn large_board_stays_sorted_and_splits_by_range(numbers in btree_set(any::<u16>(), 1..600), boundary in "[0-9]{1,3}") {
        let mut network = Network::new(&[[X]]);
        let mut clones = Vec::new();
        for number in &numbers {
            clones.push(network.devices[0].boards[&X].clone());
            network.commit(0, &[create_task(X, &number.to_string(), &[])]);
        }
        prop_assert!(clones.iter().map(BoardState::count_items).eq(0..numbers.len()));
        let state = &network.devices[0].boards[&X];
        let expected: BTreeSet<_> = numbers.iter().map(u16::to_string).collect();
        prop_assert!(state.task_ids().eq(&expected));
        prop_assert!(expected.iter().all(|id| state.get_item(X, id).is_some()));
        let mut joined = state.select_range("", Some(&boundary));
        prop_assert!(joined.task_ids().eq(expected.range(..boundary.clone())));
        joined.append(&state.select_range(&boundary, None));
        prop_assert_eq!(&joined, state);
        prop_assert_eq!(joined.content_hash(), state.content_hash());
        prop_assert_ne!(clones[numbers.len() - 1].content_hash(), state.content_hash());
    }
}
