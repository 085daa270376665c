//! Scoped catch-up, omissions and joins.

use rand::Rng;
use ridgesync_core::ProtocolPath;
use ridgesync_core::local::run_meeting_over;
use serde_json::json;

use crate::fleet::Fleet;
use crate::links::Network;

#[test]
fn a_relay_delivers_boards_that_it_does_not_store() {
    let mut fleet = Fleet::new(&["AB", "C", "AB"]);
    fleet.add(0, "AB");
    fleet.run_meeting(1, 0, true);
    fleet.run_meeting(2, 1, true);
    assert_eq!(
        [fleet.get_count(2, 'A'), fleet.get_count(2, 'B'), fleet.get_count(1, 'A')],
        [Some(1), Some(1), None]
    );
}

#[test]
fn an_omitted_dependency_holds_back_only_holders_of_its_board() {
    let mut fleet = Fleet::new(&["XY", "YZ", "XZ", "ZQ", "*"]);
    let x = fleet.add(0, "X");
    fleet.add(0, "Y");
    fleet.run_meeting(0, 4, false);
    fleet.run_meeting(1, 4, false);
    let z = fleet.add(1, "Z");
    fleet.run_meeting(3, 1, false);
    fleet.run_meeting(2, 1, true);
    assert_eq!([fleet.get_count(3, 'Z'), fleet.get_count(2, 'Z')], [Some(1), Some(0)]);
    let blocked = fleet.get_status(2).blocked;
    assert_eq!((blocked.len(), blocked[0].waiting, blocked[0].missing), (1, z, x));
    fleet.run_meeting(2, 4, false);
    assert_eq!([fleet.get_count(2, 'X'), fleet.get_count(2, 'Z')], [Some(1), Some(1)]);
}

#[test]
fn a_meeting_does_not_grow_with_foreign_transactions() {
    let mut fleet = Fleet::new(&["XY", "X", "*"]);
    (0..3_000).for_each(|_| _ = fleet.add(0, "Y"));
    fleet.add(0, "X");
    fleet.run_meeting(0, 2, false);
    let byte_counts = [fleet.run_meeting(1, 2, false), fleet.run_meeting(1, 2, false)];
    assert_eq!(fleet.get_count(1, 'X'), Some(1));
    assert!(byte_counts[0] < 500 && byte_counts[1] < 200, "{byte_counts:?}");
}

#[test]
fn a_join_waits_for_the_slices_that_a_stale_snapshot_lacks() {
    let mut fleet = Fleet::new(&["AB", "B", "A", "*"]);
    fleet.add(0, "AB");
    fleet.run_meeting(0, 3, false);
    fleet.run_meeting(2, 3, false);
    fleet.change_replica_set(2, "B", "");
    fleet.run_meeting(2, 1, false);
    assert_eq!([fleet.get_count(2, 'A'), fleet.get_count(2, 'B')], [Some(1), None]);
    fleet.restart(2);
    fleet.run_meeting(2, 3, false);
    assert_eq!(fleet.get_count(2, 'B'), Some(1));
}

#[test]
fn a_join_completes_through_three_relays() {
    let mut fleet = Fleet::new(&["A"]);
    fleet.add(0, "A");
    for replica_set in ["", "", "", "A"] {
        fleet.add_device(replica_set);
    }
    for device in [3, 2, 1, 0, 1, 2, 3] {
        fleet.run_meeting(device, device + 1, true);
    }
    assert_eq!(fleet.get_count(4, 'A'), Some(1));
}

#[test]
fn a_peer_that_lost_its_baseline_still_meets() {
    let mut fleet = Fleet::new(&["A", "A"]);
    let backup = fleet.replicas[1].store().clone();
    for _ in 0..3 {
        fleet.add(0, "A");
        fleet.run_meeting(0, 1, true);
    }
    fleet.replicas[1] = fleet.open_replica(1, false, backup);
    fleet.run_meeting(0, 1, true);
    assert_eq!(fleet.get_count(1, 'A'), Some(3));
}

#[test]
fn a_step_from_an_archive_is_shown_before_the_response_ends() {
    let mut fleet = Fleet::new(&["XY", "X", "*"]);
    for index in 0..100 {
        fleet.add(0, "XY");
        fleet.create_large_item(0, 'X', &index.to_string(), 1, 2_000);
    }
    fleet.run_meeting(0, 2, false);
    assert!(!fleet.meet_briefly(1, 2, 60_000));
    assert!((Some(1)..Some(100)).contains(&fleet.get_count(1, 'X')));
}

#[test]
fn a_burst_of_repairs_precedes_the_response_that_needs_it() {
    let mut fleet = Fleet::new(&["ABC", "ABC", "B", "*"]);
    let [source, first, second] = ['A', 'B', 'C'].map(|name| fleet.boards[&name]);
    let items: Vec<String> = (0..4_000).map(|index| format!("task-{index}")).collect();
    fleet
        .commit(0, items.iter().map(|item| json!({"op": "create", "board": source, "item": item})).collect());
    fleet.meet_all();
    let [_, conflicting] = [(0, first), (1, second)].map(|(device, to)| {
        fleet.now.wall_s += 10;
        fleet.commit(
            device,
            items.iter().map(|item| json!({"op": "move", "board": source, "item": item, "to": to})).collect(),
        )
    });
    (0..2_100).for_each(|_| _ = fleet.add(0, "C"));
    fleet.run_meeting(0, 3, false);
    fleet.copy_entry(conflicting, 1, 3);
    let mut network = Network::new(fleet, 3);
    network.meet_archive(2);
    assert_eq!(network.hubs[3].get_path_count(ProtocolPath::RepairsDivided), 1);
    assert_eq!(network.fleet.get_status(2).repair_count, 0);
    assert_eq!(network.fleet.hash_board(2, 'B'), network.fleet.hash_board(3, 'B'));
}

#[test]
fn relays_with_the_same_uneven_coverage_exchange_no_steps() {
    let mut fleet = Fleet::new(&["ABCDEF", "*", "P", "P", "A", "B", "C", "D", "E", "F"]);
    for holder in 4..10 {
        for _ in 0..200 {
            fleet.now.wall_s += fleet.random.random_range(0..100);
            fleet.add(0, "ABCDEF");
        }
        fleet.run_meeting(0, 1, false);
        fleet.run_meeting(holder, 1, false);
    }
    for (relay, holder) in [2, 3].into_iter().flat_map(|relay| (4..10).map(move |holder| (relay, holder))) {
        fleet.run_meeting(holder, relay, false);
    }
    let [dialer, listener] = fleet.replicas.get_disjoint_mut([2, 3]).unwrap();
    let mut byte_count = 0;
    let count_bytes = |bytes: &mut Vec<u8>| {
        byte_count += bytes.len();
        assert!(byte_count < 1_500, "byte_count {byte_count}");
    };
    assert!(run_meeting_over(dialer, listener, true, fleet.now, count_bytes).unwrap());
}

#[test]
fn a_tablet_takes_no_large_backlog_that_it_cannot_show() {
    let (archive, ahead, behind, author) = (0, 1, 2, 3);
    for (backlog_count, expected_held_back_count) in [(3_000, 3_000), (3_001, 0)] {
        let mut fleet = Fleet::new(&["*", "a", "ab", "ab"]);
        (0..backlog_count).for_each(|_| _ = fleet.add(author, "ab"));
        fleet.run_meeting(author, archive, false);
        fleet.run_meeting(ahead, archive, false);
        fleet.run_meeting(behind, ahead, true);
        assert_eq!(fleet.get_status(behind).held_back_count, expected_held_back_count);
        fleet.run_meeting(behind, archive, false);
        assert_eq!(fleet.get_count(behind, 'a'), Some(backlog_count));
    }
}

#[test]
fn a_tablet_takes_no_large_backlog_while_another_session_has_the_urgent_turn() {
    let (archive, ahead, behind, author, silent) = (0, 1, 2, 3, 4);
    let mut fleet = Fleet::new(&["*", "a", "ab", "ab", "c"]);
    (0..3_001).for_each(|_| _ = fleet.add(author, "ab"));
    fleet.run_meeting(author, archive, false);
    fleet.run_meeting(ahead, archive, false);
    let mut network = Network { relay: true, ..Network::new(fleet, archive) };
    network.connect([behind, silent], 1);
    network.run_for(20);
    network.links[0].is_stalled = true;
    network.connect([ahead, behind], 1);
    network.run_for(20_000);
    assert!(network.links[1].get_dialer_progress().is_complete);
    assert_eq!(network.fleet.get_status(behind).held_back_count, 0);
}

#[test]
fn a_courier_that_is_far_behind_still_carries_other_boards() {
    let (archive, author, courier, holder, other) = (0, 1, 2, 3, 4);
    let mut fleet = Fleet::new(&["*", "xa", "ab", "x", "xab"]);
    (0..4_000).for_each(|_| _ = fleet.add(other, "ab"));
    fleet.add(other, "x");
    fleet.run_meeting(other, archive, false);
    fleet.run_meeting(author, archive, false);
    fleet.add(author, "x");
    fleet.run_meeting(courier, author, true);
    fleet.run_meeting(courier, holder, true);
    assert_eq!((fleet.get_count(holder, 'x'), fleet.get_status(courier).held_back_count), (Some(2), 0));
}

#[test]
fn a_join_that_becomes_possible_within_a_catch_up_does_not_block_its_later_steps() {
    let mut fleet = Fleet::new(&["*", "AB", "A", "B", "A"]);
    let [archive, author, sender, holder, joiner] = [0, 1, 2, 3, 4];
    for (period, receivers) in [&[sender, holder][..], &[sender]].into_iter().enumerate() {
        fleet.add(author, "B");
        (0..20)
            .for_each(|index| fleet.create_large_item(author, 'A', &format!("{period}-{index}"), 1, 2_000));
        fleet.run_meeting(author, archive, false);
        receivers.iter().for_each(|&receiver| _ = fleet.run_meeting(receiver, archive, false));
    }
    // The snapshot of B needs the first period on A, and the sender has nothing on B.
    fleet.change_replica_set(joiner, "B", "");
    fleet.run_meeting(joiner, holder, false);
    assert_eq!(fleet.get_count(joiner, 'B'), None);
    fleet.run_meeting(joiner, sender, false);
    assert_eq!(fleet.get_status(joiner).held_back_count, 0);
    assert_eq!(fleet.hash_board(joiner, 'A'), fleet.hash_board(sender, 'A'));
    fleet.run_meeting(joiner, archive, false);
    assert_eq!(fleet.get_count(joiner, 'B'), Some(2));
}

#[test]
fn an_empty_archive_reports_a_board_as_joining_until_it_arrives() {
    let mut fleet = Fleet::new(&["A"]);
    let archive = fleet.add_device("*");
    let error = fleet.replicas[archive].view().get_board(fleet.boards[&'A']).unwrap_err();
    assert_eq!(error.code(), "board_joining");
    fleet.run_meeting(0, archive, false);
    assert_eq!(fleet.get_count(archive, 'A'), Some(0));
}
