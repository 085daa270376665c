//! A tablet that has a retry only in its snapshots excludes it with the history in its peers' logs.

use ridgesync_core::Dot;
use serde_json::json;

use super::{ARCHIVE, MATE, TABLET, build_move, build_set, commit_request, create_fleet, restore_tablet};
use crate::fleet::Fleet;

const JOINER: usize = 3;

/// The tablet sets `t`, moves it to Y, and adds 1 on X.
fn commit_move(fleet: &mut Fleet) -> Dot {
    let add =
        json!({"op": "add", "board": fleet.boards[&'X'], "item": "supply", "counter": "count", "delta": 1});
    let request = json!([build_set(fleet, "t", "started")[0], build_move(fleet, 'X', 'Y')[0], add]);
    commit_request(fleet, TABLET, &request, "request")
}

/// The joiner has X and Y from snapshots with the retry, and no history. The mate relays the first commit and an edit after it.
/// No other tablet still has snapshots of those boards. `add_history` runs before all that.
fn create_fleet_with_joiner(add_history: impl Fn(&mut Fleet)) -> Fleet {
    let (mut fleet, _) = create_fleet();
    add_history(&mut fleet);
    fleet.meet_all();
    fleet.change_replica_set(MATE, "", "XY");
    fleet.meet_all();
    let backup = fleet.replicas[TABLET].store().clone();
    commit_move(&mut fleet);
    let edit = json!([build_move(&fleet, 'Y', 'X')[0], build_set(&fleet, "t", "done")[0]]);
    commit_request(&mut fleet, TABLET, &edit, "edit");
    fleet.run_meeting(TABLET, MATE, true);
    restore_tablet(&mut fleet, &backup);
    commit_move(&mut fleet);
    fleet.run_meeting(TABLET, ARCHIVE, true);
    fleet.change_replica_set(TABLET, "", "XY");
    assert_eq!(fleet.add_device("XY"), JOINER);
    fleet.run_meeting(JOINER, ARCHIVE, false);
    fleet.compact(JOINER);
    fleet.run_meeting(TABLET, MATE, true);
    fleet
}

/// Adds about 2.4 kB of compressed history `count` times, and nothing to the snapshots.
fn overwrite_task(fleet: &mut Fleet, count: usize) {
    for _ in 0..count {
        let text = fleet.describe_large_item('X', "t", 1, 4_000)["fields"]["0"].clone();
        fleet.commit(MATE, build_set(fleet, "t", text.as_str().unwrap()));
    }
}

/// Checks that the joiner already shows what the archive does once that has all entries.
fn check_joiner(fleet: &mut Fleet) {
    assert_eq!(fleet.get_count(JOINER, 'X'), Some(1));
    [TABLET, MATE].into_iter().for_each(|device| _ = fleet.run_meeting(device, ARCHIVE, true));
    for board in ['X', 'Y'] {
        assert_eq!(fleet.hash_board(JOINER, board), fleet.hash_board(ARCHIVE, board), "{board}");
    }
}

#[test]
fn the_log_of_a_relay_replaces_the_boards_in_one_meeting() {
    for takes_relay_data in [false, true] {
        let mut fleet = create_fleet_with_joiner(|_| {});
        fleet.run_meeting(JOINER, MATE, takes_relay_data);
        fleet.restart(JOINER);
        check_joiner(&mut fleet);
    }
}

#[test]
fn the_own_entries_of_the_authors_add_up_to_the_history() {
    let mut fleet = create_fleet_with_joiner(|fleet| {
        for (device, status) in [(MATE, "a"), (TABLET, "b"), (MATE, "c")] {
            fleet.commit(device, build_set(fleet, "t", status));
            fleet.meet_all();
        }
    });
    [TABLET, MATE].into_iter().for_each(|device| fleet.compact(device));
    fleet.run_meeting(JOINER, TABLET, false);
    assert_eq!(fleet.get_count(JOINER, 'X'), Some(2), "the tablet lacks the mate's entries");
    fleet.restart(JOINER);
    fleet.run_meeting(JOINER, MATE, false);
    check_joiner(&mut fleet);
}

#[test]
fn interrupted_meetings_continue_the_history() {
    let mut fleet = create_fleet_with_joiner(|fleet| overwrite_task(fleet, 150));
    let interrupted_count = (0..20).take_while(|_| !fleet.meet_briefly(JOINER, MATE, 150_000)).count();
    assert!((2..20).contains(&interrupted_count), "{interrupted_count} meetings were interrupted");
    check_joiner(&mut fleet);
}

#[test]
fn an_incomplete_history_is_fetched_once_and_replaces_nothing() {
    let mut fleet = create_fleet_with_joiner(|fleet| {
        fleet.create_large_item(TABLET, 'X', "large", 1, 20_000);
        fleet.create_large_item(MATE, 'X', "small", 1, 10);
    });
    fleet.compact(TABLET);
    let byte_counts = [(); 2].map(|()| fleet.run_meeting(JOINER, TABLET, false));
    assert!(byte_counts[0] > 10_000 && byte_counts[1] < 2_000, "the meetings have {byte_counts:?} bytes");
    let (view, board) = (fleet.replicas[JOINER].view(), fleet.boards[&'X']);
    assert_eq!(fleet.get_count(JOINER, 'X'), Some(2));
    assert!(view.get_board(board).unwrap().get_item(board, "small").is_some());
    fleet.run_meeting(JOINER, MATE, false);
    check_joiner(&mut fleet);
}

#[test]
fn a_tablet_that_gets_snapshots_fetches_no_history() {
    let mut fleet = create_fleet_with_joiner(|fleet| overwrite_task(fleet, 20));
    fleet.change_replica_set(MATE, "XY", "");
    fleet.run_meeting(MATE, ARCHIVE, true);
    let byte_count = fleet.run_meeting(JOINER, MATE, false);
    assert!(byte_count < 10_000, "the meeting has {byte_count} bytes");
    check_joiner(&mut fleet);
}
