//! Expired slots, and operations that arrive after the expiry.

use ridgesync_core::items::{BoardState, Conflict, Operation};
use serde_json::json;

use crate::network::*;

const ARCHIVE: usize = 0;
const CURRENT: usize = 1;
const LATE: usize = 2;

/// The task `t` was created on Z, and was on X when [`LATE`] went offline. Then [`CURRENT`] has committed `operations`,
/// and has removed the slots that they left behind.
fn create_network(operations: &[Operation]) -> Network {
    let mut network = Network::new(&[[X, Y, Z]; 3]);
    network.make_archive(ARCHIVE);
    network.commit(CURRENT, &[create_task(Z, "t", &[("a", 1)])]);
    network.commit(CURRENT, &[move_task(Z, "t", X)]);
    network.converge();
    operations.iter().for_each(|operation| _ = network.commit(CURRENT, std::slice::from_ref(operation)));
    network.deliver(ARCHIVE, network.log.len() - 1);
    network.expire_slots(ARCHIVE);
    network.deliver_coalesced(CURRENT, ARCHIVE, 0, 9);
    network.remove_expired_slots(CURRENT);
    assert_eq!(network.devices[CURRENT].boards[&X].slot_count(), 0);
    assert!(network.devices[ARCHIVE].boards[&X].to_difference(X).is_empty());
    network
}

#[test]
fn a_late_edit_follows_a_task_whose_slot_has_expired() {
    let mut network = create_network(&[move_task(X, "t", Y)]);
    network.commit(LATE, &[set_field(X, "t", "b", Some(2))]);
    network.converge();
    network.assert_task("t", Y, json!({"a": 1, "b": 2}));
}

#[test]
fn a_late_copy_that_returns_to_an_expired_slot_gets_the_departed_edit() {
    let mut network = create_network(&[set_field(X, "t", "a", Some(2)), move_task(X, "t", Y)]);
    network.commit(LATE, &[move_task(X, "t", Z)]);
    network.commit(LATE, &[move_task(Z, "t", X)]);
    network.converge();
    network.assert_task("t", X, json!({"a": 2}));
}

#[test]
fn an_expired_delete_beats_a_later_move_which_is_reported() {
    let mut network = create_network(&[delete_item(X, "t")]);
    let stamp = network.commit(LATE, &[move_task(X, "t", Y)]);
    network.deliver(ARCHIVE, network.log.len() - 1);
    assert_eq!(network.devices[ARCHIVE].boards[&Y].count_items(), 0);
    network.converge();
    assert_eq!(network.find_copies("t").len(), 0);
    let expected = Conflict::SupersededMove { item: "t".into(), to: Y, stamp, winner: None };
    assert_eq!(network.devices[CURRENT].boards[&Y].list_conflicts(Y), [expected]);
}

#[test]
fn a_task_passes_through_expired_slots_without_a_repair() {
    let mut network = create_network(&[move_task(X, "t", Y)]);
    network.converge();
    for (board, to) in [(Y, X), (X, Z), (Z, Y)] {
        network.commit(CURRENT, &[move_task(board, "t", to)]);
    }
    network.deliver(ARCHIVE, network.log.len() - 1);
    network.deliver_coalesced(LATE, ARCHIVE, 0, 9);
    network.converge();
    network.assert_task("t", Y, json!({"a": 1}));
    assert_eq!(network.repair_count, 0);
}

#[test]
fn a_task_that_returns_to_the_expired_slot_of_its_create_is_shown_once() {
    let mut network = Network::new(&[&[X, Y, Z][..], &[X, Z], &[X, Y], &[Y, Z]]);
    network.commit(0, &[create_task(Z, "t", &[])]);
    network.commit(0, &[move_task(Z, "t", X)]);
    network.expire_slots(0);
    network.converge();
    network.remove_expired_slots(3);
    network.commit(2, &[move_task(X, "t", Y)]);
    network.commit(1, &[move_task(X, "t", Z)]);
    (3..5).for_each(|index| network.deliver(3, index));
    network.devices.drain(..3);
    network.assert_task("t", Z, json!({}));
}

#[test]
fn a_slot_that_a_snapshot_omits_does_not_prevent_a_repair() {
    let mut network = Network::new(&[[X, Y, Z]; 3]);
    network.commit(0, &[create_task(X, "t", &[])]);
    network.commit(0, &[move_task(X, "t", Y)]);
    network.converge();
    network.devices[2].boards.insert(X, BoardState::default());
    network.commit(0, &[move_task(Y, "t", Z)]);
    network.commit(1, &[set_field(Y, "t", "a", Some(2))]);
    (2..4).for_each(|index| network.deliver(2, index));
    network.devices.drain(..2);
    network.assert_task("t", Z, json!({"a": 2}));
}

#[test]
fn a_create_after_the_expiry_is_another_task() {
    let mut network = create_network(&[move_task(X, "t", Y)]);
    let mut snapshot = BoardState::default();
    snapshot.apply_difference(Z, &network.devices[ARCHIVE].boards[&Z].to_difference(Z));
    assert_eq!(snapshot, network.devices[CURRENT].boards[&Z]);
    network.commit(CURRENT, &[create_task(Z, "t", &[("b", 2)])]);
    network.converge();
    let copies = network.find_copies("t");
    assert_eq!(json!([copies[&Y].fields, copies[&Z].fields]), json!([{"a": 1}, {"b": 2}]));
}
