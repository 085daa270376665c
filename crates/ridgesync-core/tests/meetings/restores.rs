//! What the clients of a restored device can rely on.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ridgesync_core::items::Operation;
use ridgesync_core::local::apply_deliveries;
use ridgesync_core::store::StoreReader;
use ridgesync_core::{Delivery, Dot, EntryRef, MemoryStore, ReplicaError, RequestOutcome};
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
fn a_restart_shows_the_same_boards_after_a_translated_copy_has_replaced_an_applied_entry() {
    let mut fleet = Fleet::new(&["X", "*", "XY"]);
    let dot = fleet.add(2, "XY");
    fleet.run_meeting(2, 1, true);
    fleet.run_meeting(0, 1, false);
    let (board, mut copies) = (fleet.boards[&'X'], Vec::new());
    let mut translate_entry = |entry: EntryRef<'_>| {
        copies.push(entry.with_slices(entry.slices().filter(|(other, _)| *other != board)))
    };
    fleet.replicas[1].store().scan_entries(&[dot.into()], &mut translate_entry).unwrap();
    apply_deliveries(&mut fleet.replicas[0], vec![Delivery::NeededEntries(copies)], fleet.now).unwrap();
    assert_eq!(fleet.get_count(0, 'X'), Some(1));
    fleet.restart(0);
    assert_eq!(fleet.get_count(0, 'X'), Some(1));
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

#[test]
fn a_request_counts_once_after_any_sequence_of_restores_and_retries() {
    for seed in 0..60 {
        let (mut fleet, mut random) = (Fleet::new(&["X", "*"]), ChaCha8Rng::seed_from_u64(seed));
        let mut backups = vec![fleet.replicas[0].store().clone()];
        for _ in 0..40 {
            match random.random_range(0..6) {
                0 => backups.push(fleet.replicas[0].store().clone()),
                1 => restore(&mut fleet, 0, backups.choose(&mut random).unwrap()),
                2 | 3 => _ = fleet.run_meeting(0, 1, true),
                _ => _ = commit_request(&mut fleet, 0, ["a", "b", "c"].choose(&mut random).unwrap()).unwrap(),
            }
        }
        for request_id in ["a", "b", "c"] {
            commit_request(&mut fleet, 0, request_id).unwrap();
        }
        fleet.meet_all();
        assert_eq!([0, 1].map(|device| fleet.get_count(device, 'X')), [Some(3); 2], "seed {seed}");
    }
}

#[test]
fn a_retry_that_two_runs_find_is_excluded_once() {
    let mut fleet = Fleet::new(&["X", "X", "X"]);
    let empty_backup = fleet.replicas[0].store().clone();
    let first = commit_request(&mut fleet, 0, "a").unwrap();
    fleet.run_meeting(0, 1, true);
    restore(&mut fleet, 0, &empty_backup);
    commit_request(&mut fleet, 0, "a").unwrap();
    let backup = fleet.replicas[0].store().clone();
    for _ in 0..2 {
        restore(&mut fleet, 0, &backup);
        fleet.copy_entry(first, 1, 0);
        assert_eq!(fleet.get_count(0, 'X'), Some(1));
        fleet.run_meeting(0, 2, true);
    }
    fleet.meet_all();
    assert_eq!([0, 1, 2].map(|device| fleet.get_count(device, 'X')), [Some(1); 3]);
}

#[test]
fn a_transfer_draws_once_after_any_sequence_of_restores_and_replacements_of_its_destination() {
    let mut failures = Vec::new();
    for seed in 0..200 {
        let (mut fleet, mut random) = (Fleet::new(&["XY", "XY", "XY", "*"]), ChaCha8Rng::seed_from_u64(seed));
        let (source, destination) = (fleet.boards[&'X'], fleet.boards[&'Y']);
        let build_add = |board, delta| json!({"op": "add", "board": board, "item": "supply", "counter": "count", "delta": delta});
        let transfer: Vec<Operation> =
            serde_json::from_value(json!([build_add(source, -1), build_add(destination, 1)])).unwrap();
        let replacement = json!([
            {"op": "delete", "board": destination, "item": "supply"},
            {"op": "create", "board": destination, "item": "supply", "counters": {"count": 0}},
        ]);
        let mut backups = vec![fleet.replicas[0].store().clone()];
        for step in 0..60 {
            fleet.now.wall_s += 10;
            match if step == 0 { 0 } else { random.random_range(0..12) } {
                0..3 => {
                    fleet.replicas[0].commit(&transfer, Some("transfer"), fleet.now).unwrap();
                    fleet.flush(0);
                }
                3 => backups.push(fleet.replicas[0].store().clone()),
                4..6 => restore(&mut fleet, 0, backups.choose(&mut random).unwrap()),
                6 => _ = fleet.commit(1, replacement.clone()),
                7 => fleet.compact(1),
                _ => {
                    let [dialer, listener] = [0, 1, 2, 3].choose_multiple_array(&mut random).unwrap();
                    fleet.run_meeting(dialer, listener, true);
                }
            }
        }
        fleet.replicas[0].commit(&transfer, Some("transfer"), fleet.now).unwrap();
        fleet.flush(0);
        fleet.meet_all();
        let counts = ['X', 'Y'].map(|board| fleet.get_count(3, board));
        failures.extend((!matches!(counts, [Some(-1), Some(0 | 1)])).then_some((seed, counts)));
    }
    assert_eq!(failures, []);
}
