//! Transactions on one device: sequential semantics, refusals and limits.

use std::collections::BTreeMap;

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use ridgesync_core::BoardId;
use ridgesync_core::items::{Item, ItemKind, Operation, limits};
use serde_json::json;

use crate::network::*;

type OperationBuilder<'a> = &'a dyn Fn(usize) -> Vec<Operation>;
type Model = BTreeMap<String, (BoardId, Item)>;

fn run_on_model(model: &mut Model, operation: &Operation) -> Result<(), &'static str> {
    let (board, id) = operation.target();
    if let Operation::Create { fields, counters, .. } = operation.clone() {
        let previous = model.insert(id.into(), (board, Item { fields, counters, ..Item::default() }));
        return previous.map_or(Ok(()), |_| Err("item_exists"));
    }
    let (location, item) = model.get_mut(id).filter(|entry| entry.0 == board).ok_or("item_not_found")?;
    match (operation.clone(), item.kind()) {
        (Operation::Set { fields, .. }, _) => fields.into_iter().for_each(|(name, value)| {
            item.fields.remove(&name);
            item.fields.extend(value.map(|value| (name, value)));
        }),
        (Operation::Add { counter, delta, .. }, ItemKind::Supply) => {
            *item.counters.entry(counter).or_default() += delta;
        }
        (Operation::Move { to, .. }, ItemKind::Task) => *location = to,
        (Operation::Delete { .. }, _) => _ = model.remove(id),
        _ => return Err("wrong_item_kind"),
    }
    Ok(())
}

fn draw_operation(rng: &mut ChaCha8Rng, model: &Model) -> Operation {
    let (id, name) = (*["p", "q"].choose(rng).unwrap(), *["a", "b", "c"].choose(rng).unwrap());
    let (other_board, value) = (*[X, Y, Z].choose(rng).unwrap(), rng.random_range(0..9));
    match (rng.random_range(0..40), model.get(id).map(|entry| entry.0)) {
        (0, _) => delete_item(other_board, id),
        (1..10, None) => create_supply(other_board, id, value),
        (_, None) => create_task(other_board, id, &[(name, value)]),
        (1, Some(board)) => create_task(board, id, &[]),
        (2..5, Some(board)) => add_to_count(board, id, value),
        (5..12, Some(board)) => delete_item(board, id),
        (12..26, Some(board)) => move_task(board, id, other_board),
        (_, Some(board)) => set_field(board, id, name, Some(value).filter(|&value| value > 1)),
    }
}

#[test]
fn folded_transactions_match_a_sequential_model() {
    for seed in 0..2_000 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut network = Network::new(&[&[X, Y, Z][..], &[X], &[Y], &[Z]]);
        let mut model = Model::new();
        for _ in 0..30 {
            let (mut next_model, mut operations, mut expected) = (model.clone(), Vec::new(), Ok(()));
            for _ in 0..rng.random_range(1..7) {
                operations.push(draw_operation(rng, &next_model));
                expected = expected.and_then(|()| run_on_model(&mut next_model, operations.last().unwrap()));
            }
            let result = network.try_commit(0, &operations).map(|_| ()).map_err(|error| error.code());
            assert_eq!(result, expected, "seed {seed}: {operations:?}");
            if result.is_ok() {
                model = next_model;
            }
            network.deliver_until_converged();
            for id in ["p", "q"] {
                let copies = network.find_copies(id).into_iter();
                let actual: Vec<_> = copies.map(|(board, item)| (board, json!(item))).collect();
                let expected = Vec::from_iter(model.get(id).map(|(board, item)| (*board, json!(item))));
                assert_eq!(actual, expected, "seed {seed}: {operations:?}");
            }
        }
    }
}

#[test]
fn json_values_keep_their_type() {
    let fields = json!({"": "", "int": -7, "large": u64::MAX, "float": 2.0, "bool": true, "é": "消\u{0}"});
    let text = json!({"op": "create", "board": X.to_string(), "item": "t", "fields": fields});
    let operation: Operation = serde_json::from_value(text.clone()).unwrap();
    assert_eq!(json!(operation), text);
    let mut network = Network::new(&[[X]]);
    network.commit(0, &[operation]);
    network.assert_task("t", X, fields);
}

#[test]
fn malformed_json_operations_are_refused() {
    let board = X.to_string();
    for (text, expected) in [
        (json!({"op": "set", "board": board, "item": "t", "fields": {"a": [1]}}), "a string, a number"),
        (json!({"op": "create", "board": board, "item": "t", "field": {}}), "unknown field `field`"),
        (json!({"op": "delete", "board": "b1", "item": "t"}), "\"b1\" is not a board id"),
    ] {
        let message = serde_json::from_value::<Operation>(text).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn each_limit_admits_its_value_and_names_the_next() {
    let create_text = |length| "x".repeat(length);
    let set_text = |name: &str, length| set_field(X, "t", name, Some(create_text(length)));
    let add_counter =
        |index: usize| Operation::Add { board: X, item: "s".into(), counter: index.to_string(), delta: 1 };
    let half = limits::MAX_ITEM_LENGTH / 2;
    let cases: [(usize, OperationBuilder<'_>); 8] = [
        (limits::MAX_ID_LENGTH, &|length| vec![create_task(X, &create_text(length), &[])]),
        (limits::MAX_NAME_LENGTH, &|length| vec![set_text(&create_text(length), 0)]),
        (limits::MAX_VALUE_LENGTH, &|length| vec![set_text("a", length)]),
        (limits::MAX_FIELD_COUNT, &|count| (0..count).map(|index| set_text(&index.to_string(), 0)).collect()),
        (limits::MAX_COUNTER_COUNT, &|count| (1..count).map(add_counter).collect()),
        (limits::MAX_ITEM_LENGTH, &|length| vec![set_text("a", half), set_text("b", length - half - 2)]),
        (limits::MAX_OPERATION_COUNT, &|count| vec![add_to_count(X, "s", 1); count]),
        (limits::MAX_BOARD_COUNT, &|count| {
            (0..count).map(|index| create_task(BoardId(index as u64), &index.to_string(), &[])).collect()
        }),
    ];
    for (limit, build_operations) in cases {
        let mut network = Network::new(&[(0..300).map(BoardId).collect::<Vec<_>>()]);
        network.commit(0, &[create_task(X, "t", &[]), create_supply(X, "s", 0)]);
        let error = network.try_commit(0, &build_operations(limit + 1)).unwrap_err();
        assert_eq!(error.code(), "limit_exceeded");
        assert!(error.to_string().ends_with(&format!(" {} exceeds the limit {limit}", limit + 1)), "{error}");
        network.commit(0, &build_operations(limit));
    }
}

#[test]
fn oversized_empty_and_non_finite_transactions_are_refused() {
    let mut network = Network::new(&[[X]]);
    let text = "x".repeat(limits::MAX_VALUE_LENGTH);
    let oversized =
        ["a", "b", "c", "d"].map(|id| [create_task(X, id, &[]), set_field(X, id, "", Some(&*text))]);
    for (operations, expected) in [
        (oversized.concat(), "exceeds the limit 1048576"),
        (vec![], "ops is empty"),
        (vec![create_task(X, "", &[])], "ops[0].item"),
        (vec![create_task(X, "t", &[]), set_field(X, "t", "a", Some(f64::NAN))], "\"a\" is NaN"),
        (vec![create_supply(X, "s", i64::MIN), add_to_count(X, "s", -1)], "value -9223372036854775809"),
    ] {
        let message = network.try_commit(0, &operations).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn a_task_that_moves_in_the_transaction_of_its_create_has_the_birth_of_its_first_board() {
    let mut network = Network::new(&[[X, Y, Z]; 2]);
    let create = |board, value| create_task(board, "t", &[("a", value)]);
    network.commit(1, &[create(Y, 1)]);
    network.commit(0, &[create(X, 2), move_task(X, "t", Y), create(X, 3), move_task(X, "t", Z)]);
    network.deliver_until_converged();
    let boards = network.devices[1].boards.iter();
    let items =
        boards.flat_map(|(&board, state)| state.items(board).map(move |(_, item)| (board.0, item.fields)));
    let expected = serde_json::json!([[2, {"a": 2}], [2, {"a": 1}], [3, {"a": 3}]]);
    assert_eq!((serde_json::json!(Vec::from_iter(items)), network.repair_count), (expected, 0));
}

#[test]
fn such_a_task_merges_with_a_concurrent_create_on_its_first_board() {
    for expected_board in [X, Y] {
        let mut network = Network::new(&[&[X, Y][..], &[X]]);
        let mut commits = [
            (0, vec![create_task(X, "t", &[("a", 1)]), move_task(X, "t", Y)]),
            (1, vec![create_task(X, "t", &[("b", 2)])]),
        ];
        commits.rotate_left(usize::from(expected_board == Y));
        commits.iter().for_each(|(device, operations)| _ = network.commit(*device, operations));
        network.deliver_until_converged();
        network.assert_task("t", expected_board, serde_json::json!({"a": 1, "b": 2}));
    }
}

#[test]
fn a_set_counts_if_the_delete_of_its_transaction_loses() {
    let mut network = Network::new(&[&[X, Y, Z][..], &[X]]);
    network.commit(0, &[create_task(X, "t", &[("a", 1)])]);
    [(X, Z), (Z, X)].into_iter().for_each(|(board, to)| _ = network.commit(0, &[move_task(board, "t", to)]));
    network.deliver_all();
    network.commit(1, &[set_field(X, "t", "a", Some(2)), delete_item(X, "t")]);
    assert_eq!(network.devices[1].boards[&X].count_items(), 0);
    assert_eq!(list_due_slots(&network.devices[1].boards), []);
    network.commit(0, &[move_task(X, "t", Y)]);
    network.deliver_until_converged();
    network.assert_task("t", Y, serde_json::json!({"a": 2}));
}
