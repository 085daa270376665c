//! A tablet relays archived data by demand, within `Tuning::daily_relay_bytes`.

use ridgesync_core::SessionConfig;

use crate::fleet::Fleet;
use crate::links::Network;

const DAILY_BYTES: u64 = 64 << 10;
const ITEM_LENGTH: usize = 400;

const ARCHIVE: usize = 0;
const AUTHOR: usize = 1;
/// Stores `R`.
const RELAY: usize = 2;

/// Each board but `R` is written by [`AUTHOR`], which meets only the archive.
const BOARDS: &str = "ABCDEFGHIJKLMNOP";

/// Adds a tablet for each of `replica_sets` after [`RELAY`]. Each is current, and has met only the archive.
fn create_fleet(replica_sets: &[&str]) -> Fleet {
    let mut fleet = Fleet::new(&[]);
    fleet.tuning.daily_relay_bytes = DAILY_BYTES;
    for replica_set in ["*", BOARDS, "R"].iter().chain(replica_sets) {
        let device = fleet.add_device(replica_set);
        if device != ARCHIVE {
            fleet.run_meeting(device, ARCHIVE, false);
        }
    }
    (AUTHOR..fleet.replicas.len()).for_each(|device| _ = fleet.run_meeting(device, ARCHIVE, false));
    fleet.pass_time(60);
    fleet
}

/// Archives `item_count` new items on each of `boards`.
fn archive_items(fleet: &mut Fleet, boards: &str, item_count: usize) {
    fleet.now.wall_s += 1;
    for index in 0..item_count {
        let item = format!("{}-{index}", fleet.now.wall_s);
        boards.chars().for_each(|board| fleet.create_large_item(AUTHOR, board, &item, 1, ITEM_LENGTH));
    }
    fleet.run_meeting(AUTHOR, ARCHIVE, false);
}

fn is_current(fleet: &Fleet, device: usize, boards: &str) -> bool {
    boards.chars().all(|board| fleet.hash_board(device, board) == fleet.hash_board(ARCHIVE, board))
}

#[test]
fn a_relay_carries_all_changes_of_a_fleet_within_its_allowance() {
    let (mut fleet, stranger) = (create_fleet(&["AB"]), 3);
    for _ in 0..5 {
        archive_items(&mut fleet, BOARDS, 5);
        fleet.run_meeting(RELAY, ARCHIVE, true);
        fleet.pass_day();
    }
    fleet.run_meeting(stranger, RELAY, true);
    assert!(is_current(&fleet, stranger, "AB"));
}

#[test]
fn in_a_large_fleet_a_relay_carries_only_the_boards_of_demands() {
    let (mut fleet, neighbor) = (create_fleet(&["AB"]), 3);
    fleet.run_meeting(neighbor, RELAY, true);
    let initial_bytes = fleet.get_status(RELAY).relay_bytes;
    archive_items(&mut fleet, BOARDS, 20);
    fleet.run_meeting(RELAY, ARCHIVE, true);
    let added_bytes = fleet.get_status(RELAY).relay_bytes - initial_bytes;
    assert!(added_bytes < 3 * 20 * ITEM_LENGTH as u64, "added_bytes {added_bytes}");
    fleet.run_meeting(neighbor, RELAY, true);
    assert!(is_current(&fleet, neighbor, "AB"));
}

#[test]
fn demands_are_served_whole_and_the_nearest_first() {
    let (mut fleet, [near, far]) = (create_fleet(&["ABCD", "EFGHIJKL"]), [3, 4]);
    fleet.run_meeting(far, near, true);
    fleet.run_meeting(near, RELAY, true);
    let initial_bytes = fleet.get_status(RELAY).relay_bytes;
    archive_items(&mut fleet, BOARDS, 20);
    fleet.run_meeting(RELAY, ARCHIVE, true);
    // Two more boards would fit in the allowance.
    let added_bytes = fleet.get_status(RELAY).relay_bytes - initial_bytes;
    assert!(added_bytes < 5 * 20 * ITEM_LENGTH as u64 + 4_096, "added_bytes {added_bytes}");
    fleet.run_meeting(near, RELAY, true);
    assert!(is_current(&fleet, near, "ABCD"));
}

#[test]
fn an_unmet_demand_moves_up_until_it_is_served() {
    let (mut fleet, [near, far]) = (create_fleet(&["A", "EFGHIJKL"]), [3, 4]);
    archive_items(&mut fleet, BOARDS, 20);
    let is_served_on_day = |_: &usize| {
        for (dialer, listener) in [(far, near), (near, RELAY), (RELAY, ARCHIVE), (near, RELAY), (far, near)] {
            fleet.run_meeting(dialer, listener, true);
        }
        fleet.pass_day();
        is_current(&fleet, far, "EFGHIJKL")
    };
    let day = (0..4).find(is_served_on_day);
    assert!(matches!(day, Some(1..)), "day {day:?}");
}

#[test]
fn a_tablet_stays_within_its_allowance_across_restarts() {
    const DAY_COUNT: u64 = 10;
    let mut fleet = create_fleet(&["ABCD", "EFGH", "IJKL", "MNOP"]);
    for _ in 0..DAY_COUNT * 4 {
        (3..7).for_each(|neighbor| _ = fleet.run_meeting(neighbor, RELAY, true));
        (3..7).for_each(|neighbor| _ = fleet.run_meeting(neighbor, ARCHIVE, false));
        archive_items(&mut fleet, BOARDS, 8);
        fleet.run_meeting(RELAY, ARCHIVE, true);
        fleet.restart(RELAY);
        fleet.pass_time(86_400 / 4);
    }
    let relay_bytes = fleet.get_status(RELAY).relay_bytes;
    let expected_bytes = DAY_COUNT / 2 * DAILY_BYTES..(DAY_COUNT + 4) * DAILY_BYTES;
    assert!(expected_bytes.contains(&relay_bytes), "relay_bytes {relay_bytes}");
}

#[test]
fn a_new_demand_costs_only_the_history_after_its_position() {
    let (mut fleet, neighbor) = (create_fleet(&["AB"]), 3);
    for _ in 0..6 {
        archive_items(&mut fleet, BOARDS, 20);
        fleet.run_meeting(neighbor, ARCHIVE, false);
        fleet.run_meeting(RELAY, ARCHIVE, true);
        fleet.pass_day();
    }
    fleet.run_meeting(neighbor, RELAY, true);
    archive_items(&mut fleet, BOARDS, 20);
    fleet.run_meeting(RELAY, ARCHIVE, true);
    let relay_bytes = fleet.get_status(RELAY).relay_bytes;
    assert!(relay_bytes < 3 * 20 * ITEM_LENGTH as u64, "relay_bytes {relay_bytes}");
    fleet.run_meeting(neighbor, RELAY, true);
    assert!(is_current(&fleet, neighbor, "AB"));
}

#[test]
fn unarchived_entries_and_a_device_without_boards_have_no_allowance() {
    let (mut fleet, stranger) = (create_fleet(&["AB"]), 3);
    let courier = fleet.add_device("");
    (0..1_000).for_each(|index| fleet.create_large_item(AUTHOR, 'A', &index.to_string(), 1, ITEM_LENGTH));
    for (dialer, listener) in [(AUTHOR, RELAY), (RELAY, ARCHIVE), (courier, ARCHIVE), (stranger, courier)] {
        fleet.run_meeting(dialer, listener, true);
    }
    assert_eq!(fleet.hash_board(stranger, 'A'), fleet.hash_board(AUTHOR, 'A'));
}

#[test]
fn the_status_names_the_board_whose_history_an_edit_waits_for() {
    let (mut fleet, [mate, newcomer]) = (create_fleet(&["AB", "AC"]), [3, 4]);
    // A response names the boards that it omits, unless they are too many.
    fleet.tuning.max_omitted_board_count = 0;
    fleet.restart(ARCHIVE);
    fleet.add(AUTHOR, "BD");
    fleet.run_meeting(AUTHOR, ARCHIVE, false);
    fleet.run_meeting(mate, ARCHIVE, false);
    fleet.add(mate, "A");
    fleet.run_meeting(newcomer, mate, true);
    let status = fleet.get_status(newcomer);
    assert_eq!((status.held_back_count, status.blocking_boards), (1, vec![fleet.boards[&'C']]));
    fleet.run_meeting(newcomer, ARCHIVE, false);
    let status = fleet.get_status(newcomer);
    assert_eq!((status.held_back_count, status.blocking_boards), (0, Vec::new()));
}

/// The last request of a round merges the remaining classes of boards, so its response can repeat what the requester has.
#[test]
fn live_tablets_stop_asking_once_no_response_adds_history() {
    let mut fleet = create_fleet(&["A", "A", "A", "B", "C", "D", "EF", "GH", "IJ"]);
    let (crew, neighbors) = (3..6, 6..12);
    fleet.tuning.max_omitted_board_count = 0;
    (0..fleet.replicas.len()).for_each(|device| fleet.restart(device));
    archive_items(&mut fleet, "OP", 100);
    // The crew gets each neighbor's boards up to another cut.
    for neighbor in neighbors.rev() {
        archive_items(&mut fleet, BOARDS, 1);
        fleet.run_meeting(neighbor, ARCHIVE, false);
        crew.clone().chain(crew.clone()).for_each(|tablet| _ = fleet.run_meeting(tablet, neighbor, true));
    }
    // Each tablet has an entry that the others lack, and that is in no cut which it can reach.
    let dots = Vec::from_iter((0..crew.end).map(|_| fleet.add(AUTHOR, "P")));
    fleet.run_meeting(AUTHOR, ARCHIVE, false);
    for tablet in crew {
        fleet.copy_entry(dots[tablet], ARCHIVE, tablet);
        fleet.run_meeting(tablet, ARCHIVE, false);
    }
    let mut network = Network::new(fleet, ARCHIVE);
    network.relay = true;
    network.configure = |config| SessionConfig { is_live: true, is_local: true, ..config };
    [[3, 4], [3, 5], [4, 5]].into_iter().for_each(|devices| network.connect(devices, 1));
    let [earlier_bytes, byte_count] = [(); 2].map(|()| {
        network.run_for(60_000);
        network.links.iter().map(|link| link.byte_count).sum::<usize>()
    });
    let idle_bytes = byte_count - earlier_bytes;
    assert!(idle_bytes < 200, "idle_bytes {idle_bytes}");
}

/// Returns the number of daily round trips over five tablets after which the tablet at the end has `boards` as they were at first.
/// Those boards exceed each relay's allowance, which the relays' own demands use up, and the fleet stays large.
fn count_round_trips(joins: bool) -> Option<usize> {
    let (mut fleet, tablet) = (create_fleet(&["M", "N", "O", "P", if joins { "E" } else { "ABCD" }]), 7);
    archive_items(&mut fleet, "ABCD", 300);
    if joins {
        fleet.change_replica_set(tablet, "ABCD", "");
    }
    let chain = [tablet, 6, 5, 4, 3, RELAY, ARCHIVE];
    (1..=30).find(|_| {
        archive_items(&mut fleet, "MNOP", 40);
        for pair in chain.windows(2).chain(chain.windows(2).rev()) {
            fleet.run_meeting(pair[0], pair[1], true);
        }
        fleet.pass_day();
        is_current(&fleet, tablet, "ABCD")
    })
}

#[test]
fn a_demand_or_a_join_above_the_allowance_passes_a_recurring_chain() {
    let round_trip_counts = [false, true].map(count_round_trips);
    assert!(round_trip_counts.iter().all(Option::is_some), "round_trip_counts {round_trip_counts:?}");
}
