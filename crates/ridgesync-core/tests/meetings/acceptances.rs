//! An acceptance closes the conflict that its user saw, on every device, and no later one.

use serde_json::json;

use crate::fleet::Fleet;

fn count_conflicts(fleet: &Fleet) -> Vec<usize> {
    fleet.replicas.iter().map(|replica| replica.view().list_open_conflicts(..).count()).collect()
}

fn accept_all(fleet: &mut Fleet, device: usize) {
    let ids: Vec<_> = fleet.replicas[device].view().list_open_conflicts(..).map(|(id, ..)| id).collect();
    fleet.replicas[device].accept_conflicts(&ids, None, fleet.now).unwrap();
    fleet.flush(device);
}

fn add_delta(fleet: &mut Fleet, device: usize, counter: &str, delta: i64) {
    let board = fleet.boards[&'X'];
    fleet.commit(
        device,
        json!([{"op": "add", "board": board, "item": "supply", "counter": counter, "delta": delta}]),
    );
}

#[test]
fn an_equal_overdraw_that_is_concurrent_with_a_later_acceptance_is_listed() {
    let mut fleet = Fleet::new(&["X", "X"]);
    add_delta(&mut fleet, 0, "count", -1);
    fleet.meet_all();
    add_delta(&mut fleet, 1, "count", 5);
    add_delta(&mut fleet, 1, "count", -5);
    fleet.pass_day();
    accept_all(&mut fleet, 0);
    assert_eq!(count_conflicts(&fleet), [0, 1]);
    fleet.meet_all();
    assert_eq!(count_conflicts(&fleet), [1, 1]);
}

#[test]
fn an_equal_overdraw_after_the_clock_was_set_back_is_listed() {
    let mut fleet = Fleet::new(&["X"]);
    add_delta(&mut fleet, 0, "count", -1);
    accept_all(&mut fleet, 0);
    fleet.now.wall_s -= 3_600;
    add_delta(&mut fleet, 0, "count", 5);
    add_delta(&mut fleet, 0, "count", -5);
    assert_eq!(count_conflicts(&fleet), [1]);
}

#[test]
fn earlier_additions_that_sum_to_zero_reopen_an_accepted_count() {
    let mut fleet = Fleet::new(&["*", "X", "X"]);
    add_delta(&mut fleet, 1, "count", 5);
    add_delta(&mut fleet, 1, "count", -5);
    (0..5_000).for_each(|_| add_delta(&mut fleet, 1, "ordered", 1));
    fleet.pass_day();
    add_delta(&mut fleet, 2, "count", -1);
    accept_all(&mut fleet, 2);
    fleet.run_meeting(1, 0, false);
    assert!(fleet.run_meeting(2, 0, false) < 1_500, "the catch-up was no state transfer");
    assert_eq!(count_conflicts(&fleet), [1, 0, 1]);
    accept_all(&mut fleet, 2);
    fleet.meet_all();
    assert_eq!(count_conflicts(&fleet), [0; 3]);
}

#[test]
fn an_accepted_count_stays_closed_after_a_state_transfer() {
    let mut fleet = Fleet::new(&["*", "X", "X"]);
    add_delta(&mut fleet, 1, "count", -1);
    accept_all(&mut fleet, 1);
    fleet.pass_day();
    (0..5_000).for_each(|_| add_delta(&mut fleet, 1, "ordered", 1));
    fleet.run_meeting(1, 0, false);
    assert!(fleet.run_meeting(2, 0, false) < 1_500, "the catch-up was no state transfer");
    assert_eq!((fleet.get_count(2, 'X'), count_conflicts(&fleet)), (Some(-1), vec![0; 3]));
}

#[test]
fn the_acceptance_of_a_lost_move_reaches_a_crew_that_stores_only_the_winning_board() {
    let mut fleet = Fleet::new(&["*", "XYZ", "XYZ", "Y", "Z", "X"]);
    let [x, y, z] = ['X', 'Y', 'Z'].map(|name| fleet.boards[&name]);
    fleet.commit(1, json!([{"op": "create", "board": x, "item": "task"}]));
    fleet.meet_all();
    for (device, to) in [(1, y), (2, z)] {
        fleet.pass_time(10);
        fleet.commit(device, json!([{"op": "move", "board": x, "item": "task", "to": to}]));
    }
    fleet.meet_all();
    assert_eq!(count_conflicts(&fleet), [1; 6]);
    accept_all(&mut fleet, 3);
    fleet.meet_all();
    assert_eq!(count_conflicts(&fleet), [0; 6]);
}

#[test]
fn the_acceptance_of_a_departure_from_a_closed_board_counts_after_a_state_transfer() {
    let (mut fleet, archive, mover) = (Fleet::new(&["*", "XYZ"]), 0, 1);
    let [x, y, z] = ['X', 'Y', 'Z'].map(|name| fleet.boards[&name]);
    fleet.commit(mover, json!([{"op": "create", "board": x, "item": "task"}]));
    fleet.meet_all();
    let update = ridgesync_core::items::BoardUpdate { name: None, closed: Some(true) };
    fleet.replicas[archive].update_board(x, update, None, fleet.now).unwrap();
    fleet.flush(archive);
    let reviewer = fleet.add_device("XY");
    fleet.run_meeting(reviewer, archive, false);
    for (board, to) in [(x, y), (y, z)] {
        fleet.commit(mover, json!([{"op": "move", "board": board, "item": "task", "to": to}]));
    }
    (0..5_000).for_each(|_| _ = fleet.add(mover, "Y"));
    fleet.run_meeting(mover, archive, false);
    assert!(fleet.run_meeting(reviewer, archive, false) < 2_500, "the catch-up was no state transfer");
    accept_all(&mut fleet, reviewer);
    fleet.run_meeting(reviewer, archive, false);
    assert_eq!(count_conflicts(&fleet)[archive], 0);
}
