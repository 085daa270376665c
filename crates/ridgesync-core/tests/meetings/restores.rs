//! What the clients of a restored device can rely on.

use ridgesync_core::items::Operation;
use ridgesync_core::{Dot, MemoryStore, ReplicaError, RequestOutcome};
use serde_json::json;

use crate::fleet::Fleet;

fn restore(fleet: &mut Fleet, device: usize, backup: &MemoryStore) {
    fleet.replicas[device] = fleet.open_replica(device, false, backup.clone());
}

fn commit_request(fleet: &mut Fleet, device: usize, request_id: &str) -> Result<Dot, ReplicaError> {
    let add =
        json!([{"op": "add", "board": fleet.boards[&'X'], "item": "supply", "counter": "count", "delta": 1}]);
    let operations: Vec<Operation> = serde_json::from_value(add).unwrap();
    let result = fleet.replicas[device].commit(&operations, Some(request_id), fleet.now);
    fleet.flush(device);
    result
}

#[test]
fn a_request_is_not_repeated_once_its_entry_has_returned() {
    let mut fleet = Fleet::new(&["X", "X"]);
    let backup = fleet.replicas[0].store().clone();
    let ids = ["first", "second"].map(|request_id| commit_request(&mut fleet, 0, request_id).unwrap());
    fleet.run_meeting(0, 1, true);
    restore(&mut fleet, 0, &backup);
    assert_eq!(fleet.replicas[0].resolve_request("second").unwrap(), RequestOutcome::Cancelled);
    fleet.run_meeting(0, 1, true);
    assert_eq!(["first", "second"].map(|request_id| commit_request(&mut fleet, 0, request_id).unwrap()), ids);
    assert_eq!(fleet.get_count(0, 'X'), Some(2));
    // Each device has its own request ids.
    assert_ne!(commit_request(&mut fleet, 1, "first").unwrap(), ids[0]);
    assert_eq!(fleet.get_count(1, 'X'), Some(3));
}

#[test]
fn an_empty_request_id_is_refused() {
    let mut fleet = Fleet::new(&["X"]);
    assert_eq!(commit_request(&mut fleet, 0, "").unwrap_err().code(), "invalid_request");
    assert_eq!(fleet.get_count(0, 'X'), Some(0));
}

#[test]
fn snapshots_of_different_cuts_give_different_cursors() {
    let mut fleet = Fleet::new(&["X", "*"]);
    let joiner = fleet.add_device("X");
    let backup = fleet.replicas[joiner].store().clone();
    let cursors = [0, 1].map(|_| {
        fleet.add(0, "X");
        fleet.run_meeting(0, 1, false);
        restore(&mut fleet, joiner, &backup);
        fleet.run_meeting(joiner, 1, false);
        fleet.replicas[joiner].view().cursor()
    });
    assert_eq!(cursors[0].change_count, cursors[1].change_count);
    assert_ne!(cursors[0], cursors[1]);
}

#[test]
fn steps_that_end_with_the_same_transaction_give_different_cursors() {
    let mut fleet = Fleet::new(&["X", "X", "X", "X", "X", "X"]);
    let backup = fleet.replicas[0].store().clone();
    let earlier = [1, 2].map(|author| (author, fleet.add(author, "X")));
    fleet.now.wall_s += 60;
    let last = fleet.add(3, "X");
    let cursors = earlier.map(|(author, dot)| {
        let relay = author + 3;
        fleet.copy_entry(dot, author, relay);
        fleet.copy_entry(last, 3, relay);
        restore(&mut fleet, 0, &backup);
        fleet.run_meeting(0, relay, false);
        assert_eq!(fleet.get_count(0, 'X'), Some(2));
        fleet.replicas[0].view().cursor()
    });
    assert_ne!(cursors[0], cursors[1]);
}
