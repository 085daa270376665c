//! Two tasks of release 0.3 with one id merge under that release, and translation separates them.

use ridgesync_core::BoardId;
use ridgesync_core::items::Operation;
use serde_json::{Value, json};

use crate::network::*;

const V: BoardId = BoardId(4);
const W: BoardId = BoardId(5);

/// Device 0 is an archive, and device 3 has not seen that task 1 from W and task 2 from X have both moved to Y.
fn create_merging_network() -> Network {
    let mut network = Network::new(&[[V, W, X, Y, Z]; 4]);
    network.make_archive(0);
    network.devices.iter_mut().for_each(|device| device.is_released = true);
    network.commit(0, &[create_task(W, "t", &[("task", 1), ("a", 1)])]);
    network.commit(0, &[create_task(X, "t", &[("task", 2), ("a", 2)])]);
    network.deliver_all();
    network.commit(1, &[move_task(W, "t", Y)]);
    network.commit(2, &[move_task(X, "t", Y)]);
    (0..4).for_each(|device| network.upgrade(device));
    network
}

/// The board and the value of `a` of each task on every device, ascending by task.
fn list_tasks(network: &mut Network) -> Value {
    network.deliver_until_converged();
    let lists = network.devices.iter().map(|device| {
        let items = device.boards.iter().flat_map(|(&board, state)| {
            state.items(board).map(move |(_, item)| json!([item.fields["task"], board.0, item.fields["a"]]))
        });
        let mut items = Vec::from_iter(items);
        items.sort_by_key(Value::to_string);
        items
    });
    let mut lists = Vec::from_iter(lists);
    lists.dedup();
    assert_eq!(lists.len(), 1, "{lists:?}");
    json!(lists[0])
}

#[test]
fn a_delete_or_a_move_of_one_task_leaves_the_other() {
    for (operation, expected) in [
        (delete_item(W, "t"), json!([[2, Y.0, 2]])),
        (move_task(W, "t", X), json!([[1, X.0, 1], [2, Y.0, 2]])),
    ] {
        let mut network = create_merging_network();
        network.commit(2, std::slice::from_ref(&operation));
        // The archive gets all in one step, so it never shows the merged slot.
        (0..network.log.len()).for_each(|index| network.apply_entries(0, index));
        assert_eq!(list_tasks(&mut network), expected, "{operation:?}");
    }
}

/// The tasks after the separation of the merged slot, which has moved on to Z, and a late `operation` by device 3.
fn run_late_operation(operation: Operation) -> Value {
    let mut network = create_merging_network();
    network.deliver(1, network.log.len() - 1);
    network.commit(1, &[move_task(Y, "t", Z)]);
    network.deliver(0, network.log.len() - 1);
    network.commit(3, &[operation]);
    list_tasks(&mut network)
}

#[test]
fn a_late_operation_changes_only_its_own_task() {
    for (operation, expected) in [
        (set_field(W, "t", "a", Some(7)), json!([[1, Y.0, 7], [2, Z.0, 2]])),
        (set_field(X, "t", "a", Some(7)), json!([[1, Y.0, 1], [2, Z.0, 7]])),
        (move_task(W, "t", V), json!([[1, V.0, 1], [2, Z.0, 2]])),
        (move_task(X, "t", V), json!([[1, Y.0, 1], [2, V.0, 2]])),
        (delete_item(W, "t"), json!([[2, Z.0, 2]])),
        (delete_item(X, "t"), json!([[1, Y.0, 1]])),
    ] {
        assert_eq!(run_late_operation(operation.clone()), expected, "{operation:?}");
    }
}

#[test]
fn the_edits_of_the_kept_task_stay_off_the_other_after_its_delete() {
    let mut network = create_merging_network();
    network.deliver_until_converged();
    network.commit(0, &[set_field(Y, "t", "a", Some(7))]);
    network.commit(0, &[delete_item(Y, "t")]);
    assert_eq!(list_tasks(&mut network), json!([[2, Y.0, 2]]));
}

#[test]
fn an_operation_on_the_board_of_the_merge_changes_the_task_that_its_author_saw() {
    for (device, operation, expected) in [
        (1, set_field(Y, "t", "a", Some(7)), json!([[1, Y.0, 7], [2, Y.0, 2]])),
        (2, set_field(Y, "t", "a", Some(7)), json!([[1, Y.0, 1], [2, Y.0, 7]])),
        (1, delete_item(Y, "t"), json!([[2, Y.0, 2]])),
        (2, delete_item(Y, "t"), json!([[1, Y.0, 1]])),
    ] {
        for is_late in [false, true] {
            let mut network = create_merging_network();
            if is_late {
                (0..network.log.len()).for_each(|index| network.deliver(0, index));
            }
            network.commit(device, std::slice::from_ref(&operation));
            (0..network.log.len()).for_each(|index| network.apply_entries(0, index));
            assert_eq!(list_tasks(&mut network), expected, "{operation:?} {is_late}");
        }
    }
}

/// Device 0 is an archive. Release 0.3 has committed `transactions`, and every device has them.
fn create_upgraded_network(transactions: &[&[Operation]]) -> Network {
    let mut network = Network::new(&[[V, W, X, Y, Z]; 4]);
    network.make_archive(0);
    network.devices.iter_mut().for_each(|device| device.is_released = true);
    for operations in transactions {
        network.commit(0, operations);
    }
    network.deliver_all();
    (0..4).for_each(|device| network.upgrade(device));
    network
}

#[test]
fn a_returned_task_outlives_the_arrival_of_its_namesake() {
    let mut network = create_upgraded_network(&[
        &[create_task(W, "t", &[("task", 1), ("a", 1)])],
        &[create_task(V, "t", &[("task", 2), ("a", 2)])],
    ]);
    network.commit(0, &[move_task(W, "t", Z)]);
    network.commit(1, &[move_task(V, "t", Y)]);
    network.commit(2, &[move_task(W, "t", Y)]);
    let departure = network.log.len() - 1;
    network.commit(0, &[move_task(Z, "t", W)]);
    network.deliver(3, departure);
    network.commit(3, &[move_task(V, "t", W)]);
    (0..network.log.len()).for_each(|index| network.apply_entries(0, index));
    assert_eq!(list_tasks(&mut network), json!([[1, W.0, 1], [2, W.0, 2]]));
}

#[test]
fn a_task_that_moves_to_the_first_board_of_its_twin_keeps_its_values() {
    let mut network = create_upgraded_network(&[&[
        create_task(V, "t", &[("task", 1), ("a", 1)]),
        create_task(W, "t", &[("task", 2), ("a", 2)]),
    ]]);
    network.commit(1, &[move_task(W, "t", Y)]);
    network.deliver(3, network.log.len() - 1);
    let arrival = network.log.len() - 1;
    network.commit(2, &[move_task(V, "t", Y)]);
    network.deliver(0, network.log.len() - 1);
    network.deliver(0, arrival);
    network.commit(3, &[move_task(V, "t", W)]);
    assert_eq!(list_tasks(&mut network), json!([[1, W.0, 1], [2, Y.0, 2]]));
}

#[test]
fn a_task_that_release_0_3_has_moved_to_the_former_board_of_its_namesake_gets_its_own_values() {
    let mut network = create_upgraded_network(&[
        &[create_task(W, "t", &[("task", 1), ("a", 1)])],
        &[create_task(X, "t", &[("task", 2), ("a", 2)])],
    ]);
    network.devices.iter_mut().for_each(|device| device.is_released = true);
    network.commit(1, &[move_task(X, "t", Y)]);
    network.commit(1, &[move_task(Y, "t", Z)]);
    network.commit(2, &[move_task(W, "t", Y)]);
    network.deliver_all();
    (0..4).for_each(|device| network.upgrade(device));
    assert_eq!(list_tasks(&mut network), json!([[1, Y.0, 1], [2, Z.0, 2]]));
}

#[test]
fn a_repair_of_release_0_3_that_has_joined_two_tasks_is_dropped() {
    let mut network = Network::new(&[[V, W, X, Y, Z]; 2]);
    network.make_archive(0);
    network.devices.iter_mut().for_each(|device| device.is_released = true);
    network.commit(0, &[create_task(W, "t", &[("task", 1), ("a", 1)])]);
    network.commit(0, &[create_task(X, "t", &[("task", 2), ("a", 2)])]);
    network.deliver_all();
    network.commit(0, &[move_task(X, "t", Y)]);
    network.commit(0, &[move_task(Y, "t", Z)]);
    network.commit(1, &[move_task(W, "t", Y)]);
    network.deliver_all();
    network.repair(0);
    assert_eq!(network.devices[0].boards[&Z].count_items(), 0);
    (0..2).for_each(|device| network.upgrade(device));
    assert_eq!(list_tasks(&mut network), json!([[1, Y.0, 1], [2, Z.0, 2]]));
}

#[test]
fn tablets_that_cannot_translate_keep_two_tasks_apart_that_had_not_moved() {
    let mut network = create_upgraded_network(&[&[create_task(W, "t", &[]), create_task(X, "t", &[])]]);
    network.commit(1, &[move_task(W, "t", Y)]);
    network.commit(2, &[move_task(X, "t", Y)]);
    network.deliver_all();
    assert!(network.devices[1].is_provisional);
    assert_eq!(network.devices[1].boards[&Y].count_items(), 2);
}

#[test]
fn an_edit_of_release_0_3_stays_off_a_task_that_arrives_concurrently_and_carries_it_away() {
    let mut network = Network::new(&[[V, W, X, Y, Z]; 2]);
    network.make_archive(0);
    network.devices.iter_mut().for_each(|device| device.is_released = true);
    network.commit(0, &[create_task(W, "t", &[("task", 1), ("a", 1)])]);
    network.commit(0, &[create_task(X, "t", &[("task", 2), ("a", 2)])]);
    network.deliver_all();
    network.commit(0, &[move_task(X, "t", Y)]);
    network.commit(1, &[move_task(W, "t", Y)]);
    network.commit(1, &[set_field(Y, "t", "a", Some(7))]);
    network.deliver_all();
    network.commit(0, &[move_task(Y, "t", Z)]);
    (0..2).for_each(|device| network.upgrade(device));
    assert_eq!(list_tasks(&mut network), json!([[1, Y.0, 7], [2, Z.0, 2]]));
}
