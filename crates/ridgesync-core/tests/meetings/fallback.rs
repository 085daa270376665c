//! A blocked tablet asks for a bundle, one source writes it, and relays carry it in parts.

use crate::fleet::Fleet;
use crate::gateways::{ARCHIVE, DISPATCHER};

const RELAY_BUDGET_BYTES: u64 = 20_000;

/// Plays the meetings along `path` and back, and then passes `duration_s`.
fn run_round_trip(fleet: &mut Fleet, path: &[usize], duration_s: u64) {
    for pair in path.windows(2).chain(path.windows(2).rev().skip(1)) {
        fleet.run_meeting(pair[0], pair[1], true);
    }
    fleet.pass_time(duration_s);
}

/// The last device joins the board A, which is larger than the budget of each of the devices 2 and 3.
fn create_blocked_join() -> (Fleet, usize) {
    let (mut fleet, joiner) = (Fleet::new(&["*", "A", "X", "Y", "Z"]), 4);
    (0..100).for_each(|index| fleet.create_large_item(DISPATCHER, 'A', &index.to_string(), 1, 1_000));
    fleet.run_meeting(DISPATCHER, ARCHIVE, false);
    fleet.run_meeting(joiner, ARCHIVE, false);
    [2, 3].into_iter().for_each(|relay| fleet.set_relay_budget(relay, RELAY_BUDGET_BYTES));
    fleet.change_replica_set(joiner, "A", "");
    (fleet, joiner)
}

#[test]
fn a_board_passes_relays_with_less_room_than_its_size() {
    for restarts_devices in [false, true] {
        let (mut fleet, joiner) = create_blocked_join();
        for _ in 0..12 {
            run_round_trip(&mut fleet, &[joiner, 2, 3, ARCHIVE], 3_600);
            for relay in [2, 3] {
                let relay_bytes = fleet.get_status(relay).relay_bytes;
                assert!(relay_bytes <= RELAY_BUDGET_BYTES, "relay_bytes {relay_bytes}");
            }
            if restarts_devices {
                [joiner, ARCHIVE].into_iter().for_each(|device| fleet.restart(device));
                [2, 3].into_iter().for_each(|relay| fleet.set_relay_budget(relay, RELAY_BUDGET_BYTES));
            }
        }
        assert_eq!(fleet.hash_board(joiner, 'A'), fleet.hash_board(ARCHIVE, 'A'));
    }
}

#[test]
fn another_source_answers_once_the_first_is_lost() {
    let (mut fleet, joiner) = create_blocked_join();
    while fleet.get_status(2).relay_bytes < RELAY_BUDGET_BYTES / 2 {
        run_round_trip(&mut fleet, &[2, joiner], 0);
        run_round_trip(&mut fleet, &[2, ARCHIVE], 3_600);
    }
    (0..14).for_each(|_| run_round_trip(&mut fleet, &[joiner, 2, DISPATCHER], 86_400));
    assert_eq!(fleet.hash_board(joiner, 'A'), fleet.hash_board(ARCHIVE, 'A'));
}

#[test]
fn a_source_and_a_relay_with_full_disks_drop_their_flows_and_the_join_still_ends() {
    let (mut fleet, joiner) = create_blocked_join();
    fleet.set_relay_budget(DISPATCHER, 0);
    while fleet.get_status(2).relay_bytes < RELAY_BUDGET_BYTES / 2 {
        run_round_trip(&mut fleet, &[2, joiner], 0);
        run_round_trip(&mut fleet, &[2, DISPATCHER], 86_400);
    }
    fleet.run_meeting(2, joiner, true);
    fleet.run_meeting(2, DISPATCHER, true);
    for device in [2, DISPATCHER] {
        assert!(fleet.replicas[device].has_relay_data(), "{device}");
        fleet.replicas[device].drop_cached_boards().unwrap();
        fleet.replicas[device].release_space().unwrap();
        fleet.flush(device);
        assert!(!fleet.replicas[device].has_relay_data(), "{device}");
    }
    (0..30).for_each(|_| run_round_trip(&mut fleet, &[joiner, 2, DISPATCHER], 86_400));
    assert_eq!(fleet.hash_board(joiner, 'A'), fleet.hash_board(ARCHIVE, 'A'));
}

#[test]
fn a_restored_requester_continues_above_its_lost_request() {
    let (mut fleet, joiner) = create_blocked_join();
    let backup = fleet.replicas[joiner].store().clone();
    (0..6).for_each(|_| run_round_trip(&mut fleet, &[joiner, 2, ARCHIVE], 3_600));
    assert_eq!(fleet.get_count(joiner, 'A'), None);
    fleet.replicas[joiner] = fleet.open_replica(joiner, false, backup);
    (0..12).for_each(|_| run_round_trip(&mut fleet, &[joiner, 2, ARCHIVE], 3_600));
    assert_eq!(fleet.hash_board(joiner, 'A'), fleet.hash_board(ARCHIVE, 'A'));
}

#[test]
fn a_relay_drops_its_part_once_another_path_has_served_the_requester() {
    let (mut fleet, joiner) = create_blocked_join();
    while fleet.get_status(2).relay_bytes < RELAY_BUDGET_BYTES / 2 {
        run_round_trip(&mut fleet, &[2, joiner], 0);
        run_round_trip(&mut fleet, &[2, ARCHIVE], 3_600);
    }
    fleet.run_meeting(joiner, ARCHIVE, false);
    let byte_count = fleet.run_meeting(joiner, 2, false) + fleet.run_meeting(2, ARCHIVE, false);
    assert!(byte_count < 4_000, "byte_count {byte_count}");
    let relay_bytes = fleet.get_status(2).relay_bytes;
    assert!(relay_bytes < RELAY_BUDGET_BYTES / 2, "relay_bytes {relay_bytes}");
}

#[test]
fn an_unarchived_past_passes_a_relay_with_less_room_than_one_entry() {
    let (author, relay, tablet) = (0, 1, 2);
    let mut fleet = Fleet::new(&["AB", "X", "B"]);
    fleet.set_relay_budget(relay, RELAY_BUDGET_BYTES);
    fleet.create_large_item(author, 'A', "map", 1, 50_000);
    fleet.add(author, "B");
    (0..10).for_each(|_| run_round_trip(&mut fleet, &[author, relay, tablet], 86_400));
    assert_eq!(fleet.get_count(tablet, 'B'), Some(1));
}

#[test]
fn a_holder_serves_a_partitioned_tablet_although_the_relay_carries_a_later_snapshot() {
    let (tablet, relay) = (2, 3);
    let mut fleet = Fleet::new(&["*", "ABZ", "AB", "Z"]);
    let [holder, visitor] = ["AB", "A"].map(|boards| {
        fleet.add(DISPATCHER, "ABZ");
        fleet.run_meeting(DISPATCHER, ARCHIVE, false);
        fleet.compact(ARCHIVE);
        let device = fleet.add_device(boards);
        fleet.run_meeting(device, ARCHIVE, false);
        device
    });
    fleet.add(holder, "B");
    for _ in 0..20 {
        [visitor, holder, tablet].into_iter().for_each(|peer| _ = fleet.run_meeting(relay, peer, true));
        fleet.pass_day();
    }
    assert_eq!((fleet.get_count(tablet, 'A'), fleet.get_count(tablet, 'B')), (Some(1), Some(2)));
}

#[test]
fn a_source_learns_of_a_closing_and_sends_no_further_part() {
    // The device 3 also downloads the history of the board A, whether the request is open or not.
    let [closed_count, open_count] = [true, false].map(|closes_request| {
        let (mut fleet, joiner) = create_blocked_join();
        while fleet.get_status(2).relay_bytes < RELAY_BUDGET_BYTES / 2 {
            [2, 3].into_iter().for_each(|relay| _ = fleet.run_meeting(relay, joiner, true));
            run_round_trip(&mut fleet, &[2, ARCHIVE], 3_600);
        }
        if closes_request {
            fleet.change_replica_set(joiner, "", "A");
        }
        fleet.run_meeting(2, joiner, true);
        fleet.run_meeting(2, ARCHIVE, true);
        fleet.run_meeting(3, ARCHIVE, true)
    });
    // A relay's room for parts is three quarters of its budget.
    let part_bytes = RELAY_BUDGET_BYTES * 3 / 4;
    assert!(closed_count + part_bytes <= open_count, "closed_count {closed_count}, open_count {open_count}");
}
