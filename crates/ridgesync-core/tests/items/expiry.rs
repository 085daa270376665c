//! Expired deletes, and operations that arrive after the retention period.

use ridgesync_core::items::{
    BoardState, Content, Effect, Location, Operation, SliceOperation, StampedField, ValueRef,
};
use ridgesync_core::{BoardId, Stamp};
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
fn a_tablet_shows_the_later_move_of_an_expired_task_without_an_archive() {
    for to in [Y, Z] {
        let mut network = create_network(&[move_task(X, "t", Y), delete_item(Y, "t")]);
        network.commit(LATE, &[move_task(X, "t", to)]);
        deliver_to_tablet(&mut network);
        network.assert_task("t", to, json!({"a": 1}));
        assert!(network.devices[0].boards.values().all(|state| state.pending_tasks().next().is_none()));
    }
}

#[test]
fn a_later_move_beats_an_expired_delete_and_an_archive_restores_the_edits_that_it_lacks() {
    let mut network = create_network(&[set_field(X, "t", "b", Some(2)), delete_item(X, "t")]);
    network.commit(LATE, &[move_task(X, "t", Y)]);
    network.deliver(CURRENT, network.log.len() - 1);
    let (_, task) = network.devices[CURRENT].boards[&Y].pending_tasks().next().unwrap();
    assert_eq!(json!(task), json!({"fields": {"a": 1}, "missing_fields": ["b"], "waiting_for": []}));
    network.deliver_until_converged();
    network.assert_task("t", Y, json!({"a": 1, "b": 2}));
    assert_eq!(network.devices[CURRENT].boards[&Y].list_conflicts(Y), []);
}

/// The slices of a repair of `t` on `boards`.
fn encode_repair(
    network: &Network,
    boards: &[BoardId],
    tombstones: &[(&str, Stamp)],
    locations: &[Location],
) -> Slices {
    let slot = network.devices[ARCHIVE].boards[&X].slots().next().unwrap().parse();
    let fields =
        tombstones.iter().map(|(name, stamp)| StampedField::new(name.as_bytes(), *stamp, ValueRef::Null));
    let content = Content { created: slot.content.created, fields: fields.collect(), ..Content::default() };
    let (effect, mut slice) = (Effect::Repair { content, locations: locations.into() }, Vec::new());
    let (item, birth, incarnation) = (slot.id, slot.birth, slot.incarnation);
    SliceOperation { item, birth, incarnation, effect, ..SliceOperation::default() }.write(&mut slice);
    boards.iter().map(|&board| (board, slice.clone())).collect()
}

/// Release 0.4 has expired the delete of `t` on X, and [`LATE`] has then moved it to Y, with the returned stamp.
fn create_network_with_final_delete() -> (Network, Stamp) {
    let mut network = create_network(&[set_field(X, "t", "b", Some(2))]);
    let stamp = network.commit(CURRENT, &[delete_item(X, "t")]);
    let tombstones = ["\0final_delete", "a", "b"].map(|name| (name, stamp));
    network.append_entry(CURRENT, encode_repair(&network, &[X], &tombstones, &[]));
    let stamp = network.commit(LATE, &[move_task(X, "t", Y)]);
    (network, stamp)
}

#[test]
fn a_later_move_beats_a_delete_that_release_0_4_has_expired() {
    for (is_overruled, board) in [(false, Y), (false, X), (true, Y)] {
        let (mut network, stamp) = create_network_with_final_delete();
        network.commit(LATE, &[move_task(Y, "t", board)]);
        if is_overruled {
            let keys = [(None, stamp.successor()), (Some(X), Stamp::ZERO), (Some(Y), stamp)];
            let locations = keys.map(|(board, stamp)| Location::new(board, stamp));
            network.apply_entries(CURRENT, network.log.len() - 1);
            network.append_entry(CURRENT, encode_repair(&network, &[X, Y], &[], &locations));
        }
        network.deliver_until_converged();
        network.assert_task("t", board, json!({"a": 1, "b": 2}));
        network.commit(LATE, &[set_field(board, "t", "a", None::<i64>)]);
        network.commit(CURRENT, &[move_task(board, "t", Z)]);
        network.devices.remove(ARCHIVE);
        network.deliver_until_converged();
        network.assert_task("t", Z, json!({"b": 2}));
    }
}

#[test]
fn a_tablet_withholds_a_late_copy_whose_values_release_0_4_has_expired() {
    let (mut network, _) = create_network_with_final_delete();
    deliver_to_tablet(&mut network);
    let (_, task) = network.devices[0].boards[&Y].pending_tasks().next().unwrap();
    assert_eq!(task.missing_fields, ["a", "b"]);
}

#[test]
fn a_client_delete_just_above_a_move_is_not_taken_for_one_of_release_0_4() {
    let (mut network, stamp) = create_network_with_final_delete();
    assert_eq!(network.try_commit(LATE, &[delete_item(Y, "t")]).unwrap(), stamp.successor());
    network.apply_entries(ARCHIVE, network.log.len() - 1);
    network.deliver_until_converged();
    assert_eq!(network.find_copies("t").len(), 0);
}

#[test]
fn a_repair_reaches_the_board_of_a_delete_that_its_author_has_not_seen() {
    let mut network = Network::new(&[&[X, Y, Z][..], &[X, Y, Z], &[X], &[Y]]);
    let [mover, editor, deleter] = [1, 2, 3];
    network.make_archive(ARCHIVE);
    network.commit(ARCHIVE, &[create_task(X, "t", &[("a", 1)])]);
    network.commit(ARCHIVE, &[move_task(X, "t", Y)]);
    network.deliver_all();
    network.commit(mover, &[move_task(Y, "t", X)]);
    [ARCHIVE, editor].into_iter().for_each(|device| network.deliver(device, 2));
    network.commit(deleter, &[set_field(Y, "t", "a", Some(2))]);
    network.commit(deleter, &[delete_item(Y, "t")]);
    network.deliver(ARCHIVE, 4);
    network.commit(mover, &[move_task(X, "t", Z)]);
    network.commit(editor, &[set_field(X, "t", "b", Some(3))]);
    network.deliver(mover, network.log.len() - 1);
    network.deliver(ARCHIVE, network.log.len() - 1);
    network.devices.drain(mover..=editor);
    network.deliver_until_converged();
    network.assert_task("t", Z, json!({"a": 2, "b": 3}));
}

#[test]
fn an_expiry_removes_the_values_of_a_deleted_task_once() {
    let mut network = create_network(&[delete_item(X, "t")]);
    let slot = network.devices[CURRENT].boards[&X].slots().next().unwrap();
    assert!(slot.parse().content.fields.is_empty(), "{slot:?}");
    assert_eq!(network.expire_slots(ARCHIVE), None);
}

#[test]
fn a_delete_expires_only_before_the_horizon() {
    let mut network = Network::new(&[[X]]);
    network.commit(0, &[create_task(X, "t", &[("a", 1)])]);
    let stamp = network.commit(0, &[delete_item(X, "t")]);
    let slot = network.devices[0].boards[&X].slots().next().unwrap();
    assert_eq!([stamp, stamp.successor()].map(|horizon| slot.build_expiry(horizon).is_some()), [false, true]);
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
    network.assert_task("t", Y, json!({"a": 2, "b": 1}));
}

#[test]
fn a_late_create_shows_the_fields_of_a_deleted_supply() {
    let mut network = Network::new(&[[X]; 3]);
    network.make_archive(ARCHIVE);
    network.commit(CURRENT, &[create_supply(X, "s", 1), set_field(X, "s", "a", Some(1))]);
    network.commit(CURRENT, &[delete_item(X, "s")]);
    network.commit(LATE, &[create_supply(X, "s", 2)]);
    network.deliver(ARCHIVE, 1);
    assert!(network.expire_slots(ARCHIVE).is_some());
    network.deliver_until_converged();
    network.assert_item("s", X, json!({"fields": {"a": 1}, "counters": {"count": 2}}));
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
    network.expire_slots(ARCHIVE).expect("the deleted task has not expired");
    network.commit(LATE, &[move_task(X, "t", Y)]);
    network.deliver_until_converged();
    network.assert_task("t", Y, json!({"a": 2}));
}
