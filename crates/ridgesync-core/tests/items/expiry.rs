//! Expired deletes, and operations that arrive after the retention period.

use ridgesync_core::Stamp;
use ridgesync_core::items::{BoardState, Conflict, Operation, ValueRef};
use serde_json::json;

use crate::network::*;

const ARCHIVE: usize = 0;
const CURRENT: usize = 1;
const LATE: usize = 2;

/// The task `t` was created on Z, and was on X when [`LATE`] went offline. Then [`CURRENT`] has committed `operations`,
/// the archive has expired what it can, and [`CURRENT`] has replaced its boards with the archive's snapshots.
fn create_network(operations: &[Operation]) -> Network {
    let mut network = Network::new(&[[X, Y, Z]; 3]);
    network.make_archive(ARCHIVE);
    network.commit(CURRENT, &[create_task(Z, "t", &[("a", 1)])]);
    network.commit(CURRENT, &[move_task(Z, "t", X)]);
    network.deliver_until_converged();
    operations.iter().for_each(|operation| _ = network.commit(CURRENT, std::slice::from_ref(operation)));
    network.deliver(ARCHIVE, network.log.len() - 1);
    network.expire_slots(ARCHIVE);
    network.deliver_coalesced(CURRENT, ARCHIVE, 0, 9);
    for board in [X, Y, Z] {
        let mut snapshot = BoardState::default();
        snapshot.apply_difference(board, &network.devices[ARCHIVE].boards[&board].to_difference(board));
        assert_eq!(snapshot, network.devices[CURRENT].boards[&board]);
        network.devices[CURRENT].boards.insert(board, snapshot);
    }
    network
}

/// Gives [`CURRENT`] the last entry before the archive has it, and leaves only that device.
fn deliver_to_tablet(network: &mut Network) {
    network.deliver(CURRENT, network.log.len() - 1);
    network.devices = vec![network.devices.remove(CURRENT)];
}

#[test]
fn a_tablet_applies_a_late_edit_to_the_moved_task() {
    let mut network = create_network(&[move_task(X, "t", Y)]);
    network.commit(LATE, &[set_field(X, "t", "b", Some(2))]);
    deliver_to_tablet(&mut network);
    network.assert_task("t", Y, json!({"a": 1, "b": 2}));
}

#[test]
fn a_tablet_shows_no_overwritten_value_of_a_late_copy() {
    let mut network = create_network(&[set_field(X, "t", "a", Some(2)), move_task(X, "t", Y)]);
    network.commit(LATE, &[move_task(X, "t", Z)]);
    network.commit(LATE, &[move_task(Z, "t", X)]);
    deliver_to_tablet(&mut network);
    network.assert_task("t", X, json!({"a": 2}));
}

#[test]
fn a_tablet_shows_no_late_copy_of_an_expired_task() {
    for to in [Y, Z] {
        let mut network = create_network(&[move_task(X, "t", Y), delete_item(Y, "t")]);
        network.commit(LATE, &[move_task(X, "t", to)]);
        deliver_to_tablet(&mut network);
        assert_eq!(network.find_copies("t").len(), 0);
        assert!(network.devices[0].boards.values().all(|state| state.pending_tasks().next().is_none()));
    }
}

#[test]
fn an_expired_delete_beats_a_later_move_which_is_reported() {
    let mut network = create_network(&[delete_item(X, "t")]);
    let stamp = network.commit(LATE, &[move_task(X, "t", Y)]);
    network.deliver(ARCHIVE, network.log.len() - 1);
    assert_eq!(network.devices[ARCHIVE].boards[&Y].count_items(), 0);
    network.deliver_until_converged();
    assert_eq!(network.find_copies("t").len(), 0);
    let expected = Conflict::SupersededMove { item: "t".into(), to: Y, stamp, winner: None };
    assert_eq!(network.devices[CURRENT].boards[&Y].list_conflicts(Y), [expected]);
}

#[test]
fn an_expiry_removes_the_values_of_a_deleted_task_once() {
    let mut network = create_network(&[delete_item(X, "t")]);
    let slot = network.devices[CURRENT].boards[&X].slots().next().unwrap();
    assert!(slot.parse().content.fields.iter().all(|field| field.value == ValueRef::Null), "{slot:?}");
    assert_eq!(network.expire_slots(ARCHIVE), None);
}

#[test]
fn a_delete_expires_only_before_the_horizon() {
    let mut network = Network::new(&[[X]]);
    network.commit(0, &[create_task(X, "t", &[("a", 1)])]);
    let stamp = network.commit(0, &[delete_item(X, "t")]);
    let slot = network.devices[0].boards[&X].slots().next().unwrap();
    assert_eq!(
        [stamp, Stamp(stamp.0 + 1)].map(|horizon| slot.build_expiry(horizon).is_some()),
        [false, true]
    );
}

#[test]
fn a_late_create_with_the_birth_of_an_expired_task_keeps_its_values() {
    let mut network = Network::new(&[[X, Y]; 3]);
    network.make_archive(ARCHIVE);
    network.commit(CURRENT, &[create_task(X, "t", &[("a", 1), ("b", 1)])]);
    network.commit(CURRENT, &[delete_item(X, "t")]);
    network.commit(LATE, &[create_task(X, "t", &[("a", 2)])]);
    network.commit(LATE, &[move_task(X, "t", Y)]);
    network.deliver(ARCHIVE, 1);
    assert!(network.expire_slots(ARCHIVE).is_some());
    network.deliver_until_converged();
    network.assert_task("t", Y, json!({"a": 2}));
}

#[test]
fn a_create_after_the_expiry_is_another_task() {
    let mut network = create_network(&[move_task(X, "t", Z), delete_item(Z, "t")]);
    network.commit(CURRENT, &[create_task(Z, "t", &[("b", 2)])]);
    network.commit(CURRENT, &[move_task(Z, "t", Y)]);
    network.deliver_until_converged();
    network.assert_task("t", Y, json!({"b": 2}));
}

#[test]
fn a_client_cannot_write_the_tombstone_of_a_final_delete() {
    let error =
        Network::new(&[[X]]).try_commit(0, &[create_task(X, "t", &[("\0final_delete", 1)])]).unwrap_err();
    assert_eq!(error.code(), "invalid_request");
}

#[test]
fn a_board_that_has_lost_its_slot_does_not_prevent_a_repair() {
    let mut network = Network::new(&[[X, Y, Z]; 3]);
    network.commit(0, &[create_task(X, "t", &[])]);
    network.commit(0, &[move_task(X, "t", Y)]);
    network.deliver_until_converged();
    network.devices[2].boards.insert(X, BoardState::default());
    network.commit(0, &[move_task(Y, "t", Z)]);
    network.commit(1, &[set_field(Y, "t", "a", Some(2))]);
    (2..4).for_each(|index| network.deliver(2, index));
    network.devices.drain(..2);
    network.assert_task("t", Z, json!({"a": 2}));
}

#[test]
fn a_deleted_task_of_an_earlier_release_keeps_its_edits_for_a_late_move() {
    let mut network = Network::new(&[[X, Y]; 3]);
    network.make_archive(ARCHIVE);
    network.devices[CURRENT].is_released = true;
    network.commit(CURRENT, &[create_task(X, "t", &[("a", 1)])]);
    network.upgrade(CURRENT);
    network.deliver_until_converged();
    network.commit(CURRENT, &[set_field(X, "t", "a", Some(2))]);
    network.commit(CURRENT, &[delete_item(X, "t")]);
    network.deliver(ARCHIVE, network.log.len() - 1);
    assert_eq!(network.expire_slots(ARCHIVE), None);
    network.commit(LATE, &[move_task(X, "t", Y)]);
    network.deliver_until_converged();
    network.assert_task("t", Y, json!({"a": 2}));
}
