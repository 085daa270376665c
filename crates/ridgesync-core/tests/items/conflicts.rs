//! The outcome of each pair of concurrent operations, and of creating an id anew.

use ridgesync_core::items::Conflict;
use serde_json::json;

use crate::network::*;

/// Devices 0 to 4 store XY, XZ, X, Y and Z. The task `t` and the supply `s` are on X.
fn create_network() -> Network {
    let mut network = Network::new(&[&[X, Y][..], &[X, Z], &[X], &[Y], &[Z]]);
    network.commit(0, &[create_task(X, "t", &[("a", 1)]), create_supply(X, "s", 10)]);
    network.converge();
    network
}

fn assert_count(network: &Network, expected: i64) {
    network.assert_item("s", X, json!({"fields": {}, "counters": {"count": expected}}));
}

#[test]
fn later_move_wins_and_both_draws_count() {
    let mut network = create_network();
    let stamp = network.commit(0, &[move_task(X, "t", Y), add_to_count(X, "s", -7)]);
    network.commit(1, &[move_task(X, "t", Z), add_to_count(X, "s", -6)]);
    network.converge();
    network.assert_task("t", Z, json!({"a": 1}));
    assert_count(&network, -3);
    let superseded = Conflict::SupersededMove { item: "t".into(), to: Y, stamp, winner: Some(Z) };
    let negative = Conflict::NegativeCount { item: "s".into(), counter: "count".into(), value: -3 };
    assert_eq!(network.devices[2].boards[&X].list_conflicts(X), [negative, superseded.clone()]);
    assert_eq!(network.devices[3].boards[&Y].list_conflicts(Y), [superseded]);
}

#[test]
fn later_of_move_and_delete_wins() {
    let mut network = create_network();
    network.commit(0, &[move_task(X, "t", Y)]);
    network.commit(2, &[delete_item(X, "t")]);
    network.converge();
    assert_eq!(network.find_copies("t").len(), 0);

    let mut network = create_network();
    network.commit(2, &[delete_item(X, "t")]);
    network.commit(0, &[move_task(X, "t", Y)]);
    network.converge();
    network.assert_task("t", Y, json!({"a": 1}));
}

#[test]
fn edits_and_removals_follow_a_concurrent_move() {
    let mut network = create_network();
    network.commit(2, &[set_field(X, "t", "b", Some(2)), set_field(X, "t", "a", None::<i64>)]);
    network.commit(0, &[move_task(X, "t", Y)]);
    network.converge();
    network.assert_task("t", Y, json!({"b": 2}));
}

#[test]
fn edits_during_a_round_trip_show_without_a_repair() {
    let mut network = create_network();
    network.commit(2, &[set_field(X, "t", "a", Some(2))]);
    network.commit(0, &[move_task(X, "t", Y)]);
    network.commit(0, &[move_task(Y, "t", X)]);
    network.commit(2, &[set_field(X, "t", "b", Some(3))]);
    network.deliver_all();
    network.assert_task("t", X, json!({"a": 2, "b": 3}));
}

#[test]
fn a_copy_that_comes_back_after_a_coalesced_step_shows_the_edits_of_the_hidden_slot() {
    let mut network = create_network();
    network.commit(0, &[set_field(X, "t", "a", Some(2))]);
    network.commit(0, &[move_task(X, "t", Y)]);
    network.deliver_coalesced(2, 0, 0, 2);
    network.commit(1, &[move_task(X, "t", Z)]);
    network.commit(1, &[move_task(Z, "t", X)]);
    network.deliver_all();
    assert_eq!(json!(network.find_copies("t")[&X].fields), json!({"a": 2}));
}

#[test]
fn a_copy_that_arrives_after_a_coalesced_step_shows_the_values_that_an_earlier_move_carried_in() {
    let mut network = Network::new(&[&[X, Y][..], &[X, Y], &[Y]]);
    network.commit(0, &[create_task(X, "t", &[("a", 1)])]);
    network.converge();
    network.commit(0, &[set_field(X, "t", "a", Some(2))]);
    network.commit(0, &[move_task(X, "t", Y)]);
    network.commit(0, &[set_field(Y, "t", "b", Some(3))]);
    network.commit(0, &[move_task(Y, "t", X)]);
    network.deliver_coalesced(2, 0, 0, 4);
    network.commit(1, &[move_task(X, "t", Y)]);
    network.deliver_all();
    assert_eq!(json!(network.find_copies("t")[&Y].fields), json!({"a": 2, "b": 3}));
}

#[test]
fn a_move_that_beats_a_coalesced_delete_shows_the_edits_of_the_deleted_task() {
    let mut network = create_network();
    network.commit(0, &[set_field(X, "t", "a", Some(2))]);
    network.commit(0, &[delete_item(X, "t")]);
    network.deliver_coalesced(2, 0, 0, 2);
    network.commit(1, &[move_task(X, "t", Z)]);
    network.commit(1, &[move_task(Z, "t", X)]);
    network.deliver_all();
    network.assert_task("t", X, json!({"a": 2}));
}

#[test]
fn a_concurrent_create_after_a_coalesced_step_shows_the_created_values_of_the_hidden_slot() {
    let mut network = create_network();
    network.commit(0, &[create_task(X, "u", &[("a", 1)])]);
    network.commit(0, &[move_task(X, "u", Y)]);
    network.deliver_coalesced(2, 0, 0, 2);
    network.commit(1, &[create_task(X, "u", &[("b", 2)])]);
    network.deliver_all();
    assert_eq!(json!(network.find_copies("u")[&X].fields), json!({"a": 1, "b": 2}));
}

#[test]
fn a_coalesced_move_leaves_the_receivers_concurrent_edit_due() {
    let mut network = create_network();
    network.commit(2, &[set_field(X, "t", "a", Some(2))]);
    network.commit(0, &[move_task(X, "t", Y)]);
    network.deliver_coalesced(2, 0, 0, 1);
    assert_eq!(list_due_slots(&network.devices[2].boards), [(X, "t".into())]);
}

#[test]
fn delete_beats_later_set_and_add_without_a_repair() {
    let mut network = create_network();
    network.commit(0, &[delete_item(X, "t"), delete_item(X, "s")]);
    network.commit(1, &[set_field(X, "t", "a", Some(2)), add_to_count(X, "s", 1)]);
    network.converge();
    assert_eq!((network.find_copies("t").len(), network.find_copies("s").len()), (0, 0));
    assert_eq!(network.repair_count, 0);
}

#[test]
fn equal_stamps_are_ordered_by_value_and_board() {
    let mut network = create_network();
    let first = network.try_commit(0, &[set_field(X, "t", "a", Some(9)), move_task(X, "t", Y)]);
    let second = network.try_commit(1, &[set_field(X, "t", "a", Some(5)), move_task(X, "t", Z)]);
    assert_eq!(first, second);
    network.converge();
    network.assert_task("t", Z, json!({"a": 9}));
}

#[test]
fn concurrent_creates_merge_also_after_a_delete() {
    let mut network = create_network();
    network.commit(0, &[delete_item(X, "t"), delete_item(X, "s")]);
    network.converge();
    for (task, supply) in [("t", "s"), ("new task", "new supply")] {
        network.commit(0, &[create_task(X, task, &[("b", 1), ("c", 1)]), create_supply(X, supply, 50)]);
        network.commit(0, &[add_to_count(X, supply, -1)]);
        network.commit(1, &[create_task(X, task, &[("c", 2)]), create_supply(X, supply, 20)]);
        network.commit(1, &[add_to_count(X, supply, -2)]);
        network.converge();
        network.assert_task(task, X, json!({"b": 1, "c": 2}));
        network.assert_item(supply, X, json!({"fields": {}, "counters": {"count": 17}}));
    }
}

#[test]
fn new_incarnation_ignores_later_writes_to_the_old_one() {
    let mut network = create_network();
    network.commit(0, &[delete_item(X, "t"), delete_item(X, "s"), create_supply(X, "s", 5)]);
    network.commit(0, &[create_task(X, "t", &[("b", 2)])]);
    network.commit(1, &[set_field(X, "t", "c", Some(3)), add_to_count(X, "s", 100)]);
    network.converge();
    network.assert_task("t", X, json!({"b": 2}));
    assert_count(&network, 5);
}

#[test]
fn id_created_anew_on_another_board_moves_back_without_old_values() {
    let mut network = create_network();
    network.commit(0, &[delete_item(X, "t"), delete_item(X, "s")]);
    network.commit(3, &[create_task(Y, "t", &[("b", 2)]), create_task(Y, "s", &[])]);
    network.converge();
    network.commit(3, &[set_field(Y, "t", "c", Some(3))]);
    network.commit(0, &[move_task(Y, "t", X), move_task(Y, "s", X)]);
    network.converge();
    network.assert_task("t", X, json!({"b": 2, "c": 3}));
    network.assert_task("s", X, json!({}));
}

#[test]
fn create_of_a_moved_id_is_refused_or_replaces_the_task() {
    let mut network = create_network();
    network.commit(0, &[move_task(X, "t", Y)]);
    network.converge();
    assert_eq!(network.try_commit(0, &[create_task(X, "t", &[])]).unwrap_err().code(), "item_exists");
    network.commit(2, &[create_task(X, "t", &[("b", 2)])]);
    network.converge();
    network.assert_task("t", X, json!({"b": 2}));
}

#[test]
fn creates_on_two_boards_that_held_the_id_leave_the_later_one() {
    let mut network = create_network();
    network.commit(0, &[move_task(X, "t", Y)]);
    network.commit(2, &[delete_item(X, "t")]);
    network.converge();
    network.commit(2, &[create_task(X, "t", &[("b", 2)])]);
    network.commit(3, &[create_task(Y, "t", &[("c", 3)])]);
    network.converge();
    network.assert_task("t", Y, json!({"c": 3}));
}

#[test]
fn move_onto_a_copy_of_the_same_id_merges_both() {
    let mut network = create_network();
    network.commit(3, &[create_task(Y, "t", &[("b", 2)])]);
    network.converge();
    network.commit(0, &[move_task(X, "t", Y)]);
    network.converge();
    network.assert_task("t", Y, json!({"a": 1, "b": 2}));
}

#[test]
fn concurrent_overflow_saturates_and_stays_exact() {
    let mut network = create_network();
    (0..3).for_each(|device| _ = network.commit(device, &[add_to_count(X, "s", i64::MAX - 10)]));
    network.converge();
    assert_count(&network, i64::MAX);
    assert_eq!(network.try_commit(0, &[add_to_count(X, "s", 1)]).unwrap_err().code(), "limit_exceeded");
    (0..3).for_each(|_| _ = network.commit(0, &[add_to_count(X, "s", 10 - i64::MAX)]));
    network.converge();
    assert_count(&network, 10);
}

#[test]
fn a_repair_that_lacks_an_edit_makes_no_slot_due_after_a_complete_one() {
    let mut network = Network::new(&[&[X, Y][..], &[X], &[X]]);
    network.commit(0, &[create_task(X, "t", &[])]);
    network.deliver_all();
    network.commit(0, &[move_task(X, "t", Y)]);
    network.commit(1, &[set_field(X, "t", "a", Some(1))]);
    network.deliver(1, 1);
    network.commit(2, &[set_field(X, "t", "b", Some(2))]);
    (1..4).for_each(|index| network.deliver(0, index));
    (0..2).for_each(|device| network.repair(device, repair_due_slots));
    network.converge();
    assert_eq!(network.repair_count, 2);
    network.assert_task("t", Y, json!({"a": 1, "b": 2}));
}
