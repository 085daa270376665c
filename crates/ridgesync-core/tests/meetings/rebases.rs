//! A stale tablet replaces its boards in one step, and any peer that has what it needs ends its wait.

use ridgesync_core::local::apply_deliveries;
use ridgesync_core::{Delivery, DeviceId, Notice, Replica, ReplicaConfig, SignedNotice};
use serde_json::json;

use crate::fleet::Fleet;
use crate::links::Network;

const WRITER: usize = 0;
const TABLET: usize = 1;
const PEER: usize = 2;
const ARCHIVE: usize = 3;

fn upload_addition(fleet: &mut Fleet, boards: &str) {
    fleet.add(WRITER, boards);
    fleet.run_meeting(WRITER, ARCHIVE, false);
}

#[test]
fn a_join_waits_until_the_other_boards_have_dropped_a_written_off_entry() {
    let mut fleet = Fleet::new(&["XY", "X", "Y", "*"]);
    let backup = fleet.replicas[ARCHIVE].store().clone();
    let lost = fleet.add(WRITER, "XY");
    fleet.run_meeting(WRITER, ARCHIVE, false);
    fleet.run_meeting(TABLET, ARCHIVE, false);
    fleet.compact(TABLET);
    fleet.replicas[ARCHIVE] = fleet.open_replica(ARCHIVE, true, backup);
    fleet.run_meeting(TABLET, ARCHIVE, false);
    let notice = SignedNotice { notice: Notice::WriteOff { range: lost.into() }, signature: Vec::new() };
    apply_deliveries(&mut fleet.replicas[ARCHIVE], vec![Delivery::Notices(vec![notice])], fleet.now).unwrap();
    fleet.run_meeting(PEER, ARCHIVE, false);
    fleet.change_replica_set(TABLET, "Y", "");
    fleet.run_meeting(TABLET, PEER, false);
    assert_eq!(['X', 'Y'].map(|board| fleet.get_count(TABLET, board)), [Some(1), None]);
    fleet.run_meeting(TABLET, ARCHIVE, false);
    assert_eq!(['X', 'Y'].map(|board| fleet.get_count(TABLET, board)), [Some(0); 2]);
}

#[test]
fn one_meeting_ends_a_rebase_and_a_join() {
    let mut fleet = Fleet::new(&["XY", "X", "", "*"]);
    upload_addition(&mut fleet, "X");
    fleet.compact(ARCHIVE);
    fleet.change_replica_set(TABLET, "Y", "");
    fleet.run_meeting(TABLET, ARCHIVE, false);
    assert_eq!(['X', 'Y'].map(|board| fleet.get_count(TABLET, board)), [Some(1), Some(0)]);
    assert!(!fleet.get_status(TABLET).needs_snapshots);
}

#[test]
fn a_complete_set_of_older_snapshots_displaces_a_newer_one() {
    let (mut fleet, visitor) = (Fleet::new(&["XY", "XY", "XY", "*", "X"]), 4);
    for device in [PEER, visitor] {
        upload_addition(&mut fleet, "XY");
        fleet.run_meeting(device, ARCHIVE, false);
        fleet.compact(device);
    }
    fleet.run_meeting(TABLET, visitor, false);
    assert!(fleet.get_status(TABLET).needs_snapshots);
    fleet.run_meeting(TABLET, PEER, false);
    assert_eq!(['X', 'Y'].map(|board| fleet.get_count(TABLET, board)), [Some(1); 2]);
}

/// The peer's catch-ups cover only its own board X. The tablet has just created the empty board N.
fn create_board_offline() -> Fleet {
    let mut fleet = Fleet::new(&["XY", "X", "X", "*"]);
    fleet.tuning.max_omitted_board_count = 0;
    fleet.restart(ARCHIVE);
    fleet.boards.insert('N', fleet.replicas[TABLET].create_board("N").unwrap());
    fleet.flush(TABLET);
    fleet
}

#[test]
fn a_board_that_nobody_else_knows_does_not_block_a_catch_up_or_a_rebase() {
    for needs_snapshots in [false, true] {
        let mut fleet = create_board_offline();
        fleet.create_large_item(TABLET, 'N', "note", 1, 10);
        let expected_hash = fleet.hash_board(TABLET, 'N');
        upload_addition(&mut fleet, "XY");
        fleet.run_meeting(PEER, ARCHIVE, false);
        if needs_snapshots {
            fleet.compact(PEER);
        }
        fleet.add(PEER, "X");
        fleet.run_meeting(TABLET, PEER, false);
        assert_eq!((fleet.get_count(TABLET, 'X'), fleet.hash_board(TABLET, 'N')), (Some(2), expected_hash));
    }
}

#[test]
fn a_creator_misses_no_write_once_the_name_or_an_entry_of_its_board_has_left() {
    for (shares_name, is_restored) in [(true, false), (true, true), (false, false)] {
        let mut fleet = create_board_offline();
        let backup = fleet.replicas[TABLET].store().clone();
        if shares_name {
            fleet.run_meeting(TABLET, ARCHIVE, false);
        } else {
            let operation = fleet.describe_large_item('N', "first", 1, 10);
            let dot = fleet.commit(TABLET, json!([operation]));
            fleet.copy_entry(dot, TABLET, ARCHIVE);
        }
        if is_restored {
            fleet.replicas[TABLET] = fleet.open_replica(TABLET, false, backup);
        }
        let operations = ['X', 'N'].map(|board| fleet.describe_large_item(board, "second", 1, 10));
        fleet.commit(ARCHIVE, json!(operations));
        for device in [WRITER, WRITER, PEER] {
            fleet.run_meeting(device, ARCHIVE, false);
        }
        let has_item = |fleet: &Fleet, board| {
            fleet.replicas[TABLET].view().boards()[&fleet.boards[&board]].get_slot(b"second").is_some()
        };
        for (peer, expected) in [(PEER, false), (ARCHIVE, true)] {
            fleet.run_meeting(TABLET, peer, false);
            assert_eq!(['X', 'N'].map(|board| has_item(&fleet, board)), [expected; 2]);
        }
    }
}

#[test]
fn the_meeting_that_refills_an_archive_ends_a_rebase_and_a_join() {
    let mut fleet = Fleet::new(&["XYZ", "XY", "X", "*"]);
    let lost = fleet.add(TABLET, "XY");
    fleet.run_meeting(TABLET, WRITER, false);
    let later = fleet.add(WRITER, "XYZ");
    fleet.copy_entry(later, WRITER, ARCHIVE);
    let backup = fleet.replicas[ARCHIVE].store().clone();
    fleet.copy_entry(lost, TABLET, ARCHIVE);
    fleet.run_meeting(TABLET, ARCHIVE, false);
    fleet.compact(TABLET);
    fleet.replicas[ARCHIVE] = fleet.open_replica(ARCHIVE, true, backup);
    fleet.add(PEER, "X");
    fleet.run_meeting(PEER, ARCHIVE, false);
    fleet.compact(ARCHIVE);
    fleet.change_replica_set(TABLET, "Z", "");
    fleet.run_meeting(TABLET, ARCHIVE, false);
    assert_eq!(['X', 'Y', 'Z'].map(|board| fleet.get_count(TABLET, board)), [3, 2, 1].map(Some));
}

#[test]
fn a_tablet_without_coalescing_takes_a_mates_snapshots_in_their_second_meeting() {
    for is_live in [false, true] {
        let mut fleet = Fleet::new(&["X", "X", "X", "*"]);
        let config = ReplicaConfig::new(DeviceId(TABLET as u32), false, 99);
        let store = fleet.replicas[TABLET].store().clone();
        fleet.replicas[TABLET] =
            Replica::open(ReplicaConfig { min_coalesced_count: None, ..config }, store).unwrap();
        upload_addition(&mut fleet, "X");
        fleet.run_meeting(PEER, ARCHIVE, false);
        fleet.compact(PEER);
        let mut network = Network::new(fleet, ARCHIVE);
        network.connect([TABLET, PEER], 1);
        network.run_for(30_000);
        assert_eq!(network.fleet.get_count(TABLET, 'X'), Some(0));
        if is_live {
            network.run_for(40_000);
        } else {
            network.fleet.run_meeting(TABLET, PEER, false);
        }
        assert_eq!(network.fleet.get_count(TABLET, 'X'), Some(1));
    }
}

#[test]
fn a_tablet_without_coalescing_lists_the_transactions_of_snapshots_once_after_a_restart() {
    let mut fleet = Fleet::new(&["X", "X", "X", "*"]);
    let restart_tablet = |fleet: &mut Fleet, seed| {
        let config = ReplicaConfig {
            min_coalesced_count: None,
            ..ReplicaConfig::new(DeviceId(TABLET as u32), false, seed)
        };
        fleet.replicas[TABLET] = Replica::open(config, fleet.replicas[TABLET].store().clone()).unwrap();
    };
    restart_tablet(&mut fleet, 98);
    upload_addition(&mut fleet, "X");
    fleet.run_meeting(PEER, ARCHIVE, false);
    fleet.compact(PEER);
    (0..2).for_each(|_| _ = fleet.run_meeting(TABLET, PEER, false));
    assert_eq!(fleet.get_count(TABLET, 'X'), Some(1));
    restart_tablet(&mut fleet, 99);
    let change_count = fleet.replicas[TABLET].view().cursor().change_count;
    for _ in 0..2 {
        fleet.run_meeting(TABLET, ARCHIVE, false);
        assert_eq!(fleet.replicas[TABLET].view().cursor().change_count, change_count + 1);
    }
}

#[test]
fn a_board_that_only_its_creator_has_written_blocks_no_catch_up_after_a_restart() {
    for [needs_snapshots, is_archived, is_relayed] in (0..8).map(|bits| [1, 2, 4].map(|bit| bits & bit != 0))
    {
        let mut fleet = create_board_offline();
        let mate = if is_relayed { fleet.add_device("X") } else { PEER };
        fleet.run_meeting(mate, ARCHIVE, false);
        fleet.create_large_item(TABLET, 'N', "note", 1, 10);
        if is_archived {
            let operation = fleet.describe_large_item('N', "second", 1, 10);
            fleet.run_meeting(TABLET, ARCHIVE, false);
            let dot = fleet.commit(TABLET, json!([operation]));
            fleet.copy_entry(dot, TABLET, ARCHIVE);
        }
        let expected_hash = fleet.hash_board(TABLET, 'N');
        upload_addition(&mut fleet, "XY");
        fleet.restart(ARCHIVE);
        fleet.run_meeting(PEER, ARCHIVE, false);
        if is_relayed {
            fleet.run_meeting(mate, PEER, false);
        }
        if needs_snapshots {
            fleet.compact(mate);
        }
        fleet.add(mate, "X");
        [TABLET, mate].into_iter().for_each(|device| fleet.restart(device));
        fleet.run_meeting(TABLET, mate, false);
        assert_eq!(
            (fleet.get_count(TABLET, 'X'), fleet.hash_board(TABLET, 'N')),
            (Some(2), expected_hash),
            "needs_snapshots {needs_snapshots}, is_archived {is_archived}, is_relayed {is_relayed}"
        );
    }
}

#[test]
fn a_restored_creator_does_not_skip_its_own_entry_on_its_board() {
    let mut fleet = create_board_offline();
    let backup = fleet.replicas[TABLET].store().clone();
    let operations = ['X', 'N'].map(|board| fleet.describe_large_item(board, "task", 1, 10));
    fleet.commit(TABLET, json!(operations));
    [TABLET, PEER].into_iter().for_each(|device| _ = fleet.run_meeting(device, ARCHIVE, false));
    fleet.replicas[TABLET] = fleet.open_replica(TABLET, false, backup);
    for (peer, expected) in [(PEER, false), (ARCHIVE, true)] {
        fleet.run_meeting(TABLET, peer, false);
        let view = fleet.replicas[TABLET].view();
        assert_eq!(
            ['X', 'N'].map(|board| view.boards()[&fleet.boards[&board]].get_slot(b"task").is_some()),
            [expected; 2]
        );
    }
}

#[test]
fn a_blocked_join_does_not_keep_a_rebase_from_asking_for_the_history_of_a_board() {
    let (mut fleet, holder) = (Fleet::new(&["XYZ", "XY", "W", "*", "YZ"]), 4);
    fleet.tuning.max_omitted_board_count = 0;
    fleet.restart(ARCHIVE);
    fleet.change_replica_set(PEER, "X", "");
    fleet.run_meeting(PEER, ARCHIVE, false);
    upload_addition(&mut fleet, "XYZ");
    [PEER, holder].into_iter().for_each(|device| _ = fleet.run_meeting(device, ARCHIVE, false));
    // The peer keeps the history of X, and no snapshot.
    fleet.change_replica_set(PEER, "", "X");
    fleet.compact(holder);
    fleet.change_replica_set(TABLET, "Z", "");
    [holder, PEER].into_iter().for_each(|peer| _ = fleet.run_meeting(TABLET, peer, false));
    assert_eq!(['X', 'Y', 'Z'].map(|board| fleet.get_count(TABLET, board)), [Some(1); 3]);
}
