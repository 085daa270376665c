//! A gateway drops a board only once a replacement exists.

use crate::fleet::Fleet;
use crate::links::Network;

const ARCHIVE: usize = 0;

#[test]
fn a_tablet_that_is_briefly_without_boards_keeps_the_snapshot_of_the_board_that_it_has_left() {
    let mut fleet = Fleet::new(&["*", "A", "A", "Z"]);
    fleet.add(1, "A");
    fleet.run_meeting(1, 2, true);
    fleet.change_replica_set(1, "", "A");
    fleet.change_replica_set(1, "Z", "");
    let joiner = fleet.add_device("A");
    (0..2).for_each(|_| _ = fleet.run_meeting(joiner, 1, true));
    assert_eq!(fleet.get_count(joiner, 'A'), Some(1));
}

#[test]
fn a_gateway_serves_its_boards_after_a_visitor_has_found_it_stale() {
    for visitor_boards in ["Z", "BZ"] {
        let (visitor, gateway) = (2, 3);
        let mut fleet = Fleet::new(&["*", "AB", visitor_boards, ""]);
        fleet.add(visitor, visitor_boards);
        fleet.run_meeting(visitor, ARCHIVE, false);
        fleet.compact(visitor);
        fleet.run_meeting(visitor, gateway, true);
        for board in ['A', 'B', 'Z'] {
            let joiner = fleet.add_device(&board.to_string());
            (0..2).for_each(|_| _ = fleet.run_meeting(joiner, gateway, true));
            assert_eq!(fleet.get_count(joiner, board), fleet.get_count(ARCHIVE, board), "board {board}");
        }
    }
}

#[test]
fn a_stale_gateway_keeps_its_boards_through_a_short_window_and_replaces_them_in_a_long_one() {
    let (author, gateway) = (1, 2);
    let mut fleet = Fleet::new(&["*", "A", ""]);
    fleet.create_large_item(author, 'A', "note", 1, 20_000);
    fleet.run_meeting(author, ARCHIVE, false);
    fleet.compact(ARCHIVE);
    assert!(!fleet.meet_briefly(gateway, ARCHIVE, 2_000));
    let joiner = fleet.add_device("A");
    fleet.run_meeting(joiner, gateway, true);
    assert_eq!(fleet.get_count(joiner, 'A'), Some(0));
    for dialer in [ARCHIVE, joiner] {
        fleet.run_meeting(dialer, gateway, true);
    }
    assert_eq!(fleet.hash_board(joiner, 'A'), fleet.hash_board(ARCHIVE, 'A'));
}

#[test]
fn an_edit_above_a_quarter_of_the_budget_passes_a_gateway_that_is_full_of_boards() {
    let (author, gateway) = (1, 2);
    let mut fleet = Fleet::new(&["*", "AB", ""]);
    fleet.create_large_item(author, 'A', "map", 1, 28_000);
    fleet.meet_all();
    fleet.set_relay_budget(gateway, 40_000);
    fleet.create_large_item(author, 'B', "photo", 1, 15_000);
    for peer in [author, ARCHIVE] {
        fleet.run_meeting(gateway, peer, true);
    }
    assert_eq!(fleet.hash_board(ARCHIVE, 'B'), fleet.hash_board(author, 'B'));
}

#[test]
fn a_live_session_replaces_blocked_snapshots_as_soon_as_the_peer_shows_later_ones() {
    let (author, tablet, mate, holder) = (1, 2, 3, 4);
    let mut fleet = Fleet::new(&["*", "AB", "AB", "A", "B"]);
    for peer in [holder, mate] {
        fleet.add(author, "AB");
        [author, peer].into_iter().for_each(|device| _ = fleet.run_meeting(device, ARCHIVE, false));
        fleet.compact(peer);
    }
    fleet.run_meeting(tablet, mate, false);
    fleet.add(author, "AB");
    fleet.run_meeting(author, ARCHIVE, false);
    fleet.compact(ARCHIVE);
    let mut network = Network::new(fleet, ARCHIVE);
    network.connect([tablet, holder], 1);
    network.run_for(60_000);
    assert_eq!(network.fleet.get_count(tablet, 'B'), Some(0));
    network.fleet.change_replica_set(holder, "A", "");
    network.fleet.run_meeting(holder, ARCHIVE, false);
    network.run_for(8_000);
    assert_eq!(network.fleet.get_count(tablet, 'B'), Some(3));
}

#[test]
fn a_gateway_keeps_its_boards_when_its_replica_set_stays_empty() {
    for leave in ["", "A"] {
        let (mut fleet, gateway) = (Fleet::new(&["*", "A", ""]), 2);
        fleet.change_replica_set(gateway, "", leave);
        let joiner = fleet.add_device("A");
        fleet.run_meeting(joiner, gateway, false);
        assert_eq!(fleet.get_count(joiner, 'A'), Some(0));
    }
}
