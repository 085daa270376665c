//! A tablet whose log has a gap excludes a retry without a peer's snapshots.

use ridgesync_core::{BoardId, Dot, MemoryStore};
use serde_json::json;

use super::{
    ARCHIVE, MATE, TABLET, build_move, build_set, commit_request, create_fleet, deliver, read_entries,
    restore_tablet,
};
use crate::compression::evict_slots;
use crate::fleet::Fleet;

const AUTHOR: usize = 3;

/// The tablet and the mate have evicted an entry on X and Y. Returns a backup of the tablet.
fn create_fleet_with_gaps() -> (Fleet, MemoryStore) {
    let (mut fleet, _) = create_fleet();
    assert_eq!(fleet.add_device("XY"), AUTHOR);
    fleet.meet_all();
    fleet.add(AUTHOR, "XY");
    fleet.meet_all();
    [TABLET, MATE].into_iter().for_each(|device| fleet.compact(device));
    let backup = fleet.replicas[TABLET].store().clone();
    (fleet, backup)
}

/// The tablet sets and moves `t`, and adds 1 on X.
fn commit_move(fleet: &mut Fleet) -> Dot {
    let add =
        json!({"op": "add", "board": fleet.boards[&'X'], "item": "supply", "counter": "count", "delta": 1});
    let request = json!([build_set(fleet, "t", "started")[0], build_move(fleet, 'X', 'Y')[0], add]);
    commit_request(fleet, TABLET, &request, "request")
}

/// Calls `interrupt` for each tablet while it shows the retry, and checks both once they have met.
fn check_exclusion(interrupt: impl Fn(&mut Fleet, usize)) {
    let (mut fleet, backup) = create_fleet_with_gaps();
    let first = commit_move(&mut fleet);
    fleet.run_meeting(TABLET, AUTHOR, true);
    let edit = json!([build_move(&fleet, 'Y', 'X')[0], build_set(&fleet, "t", "done")[0]]);
    let edit = commit_request(&mut fleet, AUTHOR, &edit, "edit");
    fleet.run_meeting(AUTHOR, ARCHIVE, true);
    restore_tablet(&mut fleet, &backup);
    let retry = commit_move(&mut fleet);
    let entries = read_entries(&fleet, TABLET, retry);
    deliver(&mut fleet, MATE, entries);
    assert_eq!(fleet.get_count(MATE, 'X'), Some(2));
    [TABLET, MATE].into_iter().for_each(|device| interrupt(&mut fleet, device));
    [first, edit].into_iter().for_each(|dot| fleet.copy_entry(dot, AUTHOR, MATE));
    assert_eq!(fleet.hash_board(MATE, 'X'), fleet.hash_board(ARCHIVE, 'X'));
    (0..2).for_each(|_| _ = fleet.run_meeting(TABLET, MATE, true));
    for (device, board) in [(TABLET, 'X'), (TABLET, 'Y'), (MATE, 'X'), (MATE, 'Y')] {
        assert_eq!(
            fleet.hash_board(device, board),
            fleet.hash_board(ARCHIVE, board),
            "{board} on device {device}"
        );
    }
}

#[test]
fn two_tablets_exclude_a_retry_without_the_archive() {
    check_exclusion(|_, _| {});
}

#[test]
fn base_snapshots_outlast_a_restart_with_or_without_a_save_point() {
    check_exclusion(|fleet, device| fleet.restart(device));
    check_exclusion(|fleet, device| {
        fleet.replicas[device].save().unwrap();
        fleet.flush(device);
        fleet.restart(device);
    });
}

#[test]
fn base_snapshots_outlast_an_eviction_of_slots() {
    check_exclusion(|fleet, device| {
        evict_slots(fleet, device, 0);
        assert_eq!(evict_slots(fleet, device, 0), 0);
    });
}

#[test]
fn a_base_snapshot_outlasts_the_eviction_of_the_entries_after_it() {
    let (mut fleet, backup) = create_fleet_with_gaps();
    let first = commit_move(&mut fleet);
    fleet.run_meeting(TABLET, MATE, true);
    fleet.run_meeting(MATE, ARCHIVE, true);
    // With the first commit in its log, the mate would exclude the retry on arrival.
    fleet.compact(MATE);
    // Another request makes it take its base snapshots, and is evicted after the retry has arrived.
    fleet.run_meeting(AUTHOR, ARCHIVE, true);
    let add =
        json!([{"op": "add", "board": fleet.boards[&'X'], "item": "supply", "counter": "count", "delta": 1}]);
    commit_request(&mut fleet, AUTHOR, &add, "other");
    fleet.run_meeting(AUTHOR, MATE, true);
    fleet.run_meeting(MATE, ARCHIVE, true);
    restore_tablet(&mut fleet, &backup);
    let retry = commit_move(&mut fleet);
    fleet.copy_entry(retry, TABLET, MATE);
    fleet.compact(MATE);
    assert_eq!(fleet.get_count(MATE, 'X'), Some(4));
    // The tablet issues the notice, and then leaves X.
    fleet.copy_entry(first, ARCHIVE, TABLET);
    fleet.change_replica_set(TABLET, "", "X");
    fleet.run_meeting(TABLET, MATE, true);
    assert_eq!(fleet.get_count(MATE, 'X'), Some(3));
}

#[test]
fn a_board_that_was_written_ahead_of_a_save_point_has_no_wrong_base_snapshot() {
    let (mut fleet, backup) = create_fleet_with_gaps();
    let first = commit_move(&mut fleet);
    fleet.run_meeting(TABLET, ARCHIVE, true);
    restore_tablet(&mut fleet, &backup);
    commit_move(&mut fleet);
    fleet.replicas[TABLET].save_boards(BoardId(0)).unwrap();
    fleet.flush(TABLET);
    fleet.restart(TABLET);
    fleet.copy_entry(first, ARCHIVE, TABLET);
    fleet.meet_all();
    assert_eq!(fleet.get_count(TABLET, 'X'), Some(2));
}
