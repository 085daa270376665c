//! What a snapshot must keep: every item, and the dependency on every entry in it.

use ridgesync_core::local::apply_deliveries;
use ridgesync_core::store::StoreReader;
use ridgesync_core::{Delivery, Notice, SignedNotice};
use serde_json::json;

use crate::fleet::Fleet;

#[test]
fn a_join_has_the_items_that_sort_between_an_id_and_its_suffixed_form() {
    // The lengths end a compact frame at the suffixed item, and give it a frame of its own.
    for (length, window_bytes) in
        [(3_000, usize::MAX), (3_000, 4_000), (40_000, usize::MAX), (40_000, 20_000)]
    {
        let mut fleet = Fleet::new(&["X", "X", "*"]);
        let board = fleet.boards[&'X'];
        let create = |id: u32| json!({"op": "create", "board": board, "item": id.to_string(), "counters": {"count": id}});
        fleet.commit(0, (1..=120).map(create).collect());
        fleet.pass_time(60);
        fleet.create_large_item(1, 'X', "1", 1, length);
        fleet.meet_all();
        let joiner = fleet.add_device("X");
        assert!((0..10).any(|_| fleet.meet_briefly(joiner, 2, window_bytes)));
        assert_eq!(fleet.replicas[joiner].view().boards()[&board].count_items(), 122);
        assert_eq!(fleet.hash_board(joiner, 'X'), fleet.hash_board(2, 'X'));
    }
}

#[test]
fn a_commit_follows_a_joined_entry_that_a_crew_mate_had_only_as_a_head() {
    let (mut fleet, [mate, joiner, depot, holder, archive]) =
        (Fleet::new(&["T", "T", "S", "S", "*"]), [0, 1, 2, 3, 4]);
    fleet.tuning.max_exact_head_count = 0;
    fleet.restart(mate);
    let cause = fleet.add(holder, "S");
    for (device, board) in [(depot, "S"), (mate, "T")] {
        fleet.add(device, board);
        fleet.run_meeting(device, archive, false);
    }
    // Neither can show the holder's snapshot yet.
    fleet.run_meeting(joiner, archive, false);
    fleet.compact(joiner);
    fleet.add(mate, "T");
    fleet.run_meeting(mate, archive, false);
    for device in [joiner, mate] {
        fleet.change_replica_set(device, "S", "");
    }
    let snapshot = fleet.replicas[holder].view().create_bootstrap(&[fleet.boards[&'S']]).pop().unwrap();
    fleet.replicas[joiner].ingest(snapshot, fleet.now).unwrap();
    fleet.run_meeting(mate, holder, false);
    fleet.run_meeting(joiner, mate, false);
    fleet.run_meeting(joiner, depot, false);
    assert_eq!(fleet.get_count(joiner, 'S'), Some(2));
    let (effect, mut dependencies) = (fleet.add(joiner, "T"), Vec::new());
    let store = fleet.replicas[joiner].store();
    store.scan_entries(&[effect.into()], &mut |entry| dependencies.extend(entry.dependencies())).unwrap();
    assert!(dependencies.contains(&cause), "{dependencies:?} lacks {cause}");
}

#[test]
fn without_an_archive_a_left_board_can_be_joined_after_a_write_off() {
    let mut fleet = Fleet::new(&["X"]);
    let dot = fleet.add(0, "X");
    fleet.change_replica_set(0, "", "X");
    let notice = SignedNotice { notice: Notice::WriteOff { range: dot.into() }, signature: Vec::new() };
    apply_deliveries(&mut fleet.replicas[0], vec![Delivery::Notices(vec![notice])], fleet.now).unwrap();
    let joiner = fleet.add_device("X");
    fleet.meet_all();
    assert_eq!(fleet.get_count(joiner, 'X'), Some(1));
}

#[test]
fn only_a_tablet_that_has_shown_nothing_joins_below_its_cut() {
    for (replica_set, expected) in [("", Some(0)), ("Y", None)] {
        let (mut fleet, [writer, holder, archive]) = (Fleet::new(&["XY", "X", "*"]), [0, 1, 2]);
        fleet.add(writer, "XY");
        fleet.run_meeting(writer, archive, false);
        let tablet = fleet.add_device(replica_set);
        fleet.run_meeting(tablet, archive, false);
        fleet.compact(tablet);
        fleet.change_replica_set(tablet, "X", replica_set);
        fleet.run_meeting(tablet, holder, false);
        fleet.restart(tablet);
        assert_eq!(fleet.get_count(tablet, 'X'), expected);
        fleet.run_meeting(tablet, archive, false);
        assert_eq!(fleet.get_count(tablet, 'X'), Some(1));
    }
}

#[test]
fn a_holder_beyond_retention_does_not_restart_a_join_in_short_windows() {
    let (mut fleet, [writer, holder, joiner, archive]) = (Fleet::new(&["XY", "X", "Y", "*"]), [0, 1, 2, 3]);
    (0..40).for_each(|index| fleet.create_large_item(writer, 'X', &index.to_string(), 1, 1_000));
    fleet.meet_all();
    fleet.add(writer, "XY");
    for device in [writer, joiner] {
        fleet.run_meeting(device, archive, false);
    }
    [archive, joiner].into_iter().for_each(|device| fleet.compact(device));
    fleet.change_replica_set(joiner, "X", "");
    for _ in 0..12 {
        fleet.meet_briefly(joiner, archive, 10_000);
        fleet.run_meeting(joiner, holder, false);
    }
    assert_eq!(fleet.hash_board(joiner, 'X'), fleet.hash_board(archive, 'X'));
}

#[test]
fn a_lowered_cut_does_not_activate_the_empty_snapshot_of_a_partly_refilled_archive() {
    let (mut fleet, [crew, depot, archive]) = (Fleet::new(&["X", "Y", "*"]), [0, 1, 2]);
    let joiner = fleet.add_device("");
    fleet.run_meeting(joiner, archive, false);
    [crew, joiner].into_iter().for_each(|device| fleet.compact(device));
    fleet.replicas[archive] = fleet.open_replica(archive, true, Default::default());
    fleet.run_meeting(crew, archive, false);
    fleet.change_replica_set(joiner, "XY", "");
    for _ in 0..2 {
        fleet.run_meeting(joiner, archive, false);
        assert_eq!((fleet.get_count(joiner, 'X'), fleet.hash_board(joiner, 'Y')), (Some(0), None));
        fleet.restart(joiner);
    }
    for device in [depot, joiner] {
        fleet.run_meeting(device, archive, false);
    }
    assert_eq!(fleet.get_count(joiner, 'Y'), Some(0));
}

#[test]
fn a_tablet_that_has_shown_nothing_joins_the_empty_board_of_a_staler_holder() {
    let (mut fleet, [writer, holder, archive]) = (Fleet::new(&["X", "", "*"]), [0, 1, 2]);
    fleet.boards.insert('N', fleet.replicas[holder].create_board("N").unwrap());
    fleet.add(writer, "X");
    let joiner = fleet.add_device("");
    for device in [writer, joiner] {
        fleet.run_meeting(device, archive, false);
    }
    fleet.compact(joiner);
    fleet.change_replica_set(joiner, "N", "");
    fleet.run_meeting(joiner, holder, false);
    assert!(fleet.hash_board(joiner, 'N').is_some());
}

#[test]
fn an_edited_large_item_arrives_from_two_senders_that_restart_between_windows() {
    let mut fleet = Fleet::new(&["*", "*", "X"]);
    fleet.create_large_item(0, 'X', "large", 1, 100_000);
    let (joiner, board) = (fleet.add_device("X"), fleet.boards[&'X']);
    for index in 0..12 {
        fleet.commit(0, json!([{"op": "set", "board": board, "item": "large", "fields": {"index": index}}]));
        fleet.run_meeting(0, 1, false);
        fleet.restart(index % 2);
        fleet.meet_briefly(joiner, index % 2, 30_000);
    }
    assert!(fleet.hash_board(joiner, 'X').is_some());
}

#[test]
fn without_an_archive_a_board_is_joined_from_the_entries_of_a_relay() {
    let (mut fleet, [destroyed, mate]) = (Fleet::new(&["XY", "X"]), [0, 1]);
    fleet.add(destroyed, "XY");
    fleet.add(destroyed, "Y");
    fleet.run_meeting(mate, destroyed, true);
    let replacement = fleet.add_device("XY");
    (0..2).for_each(|_| _ = fleet.run_meeting(replacement, mate, true));
    assert_eq!(['X', 'Y'].map(|board| fleet.get_count(replacement, board)), [Some(1), Some(2)]);
}

#[test]
fn a_partial_snapshot_does_not_prevent_a_join_from_the_log() {
    let (mut fleet, [destroyed, mate]) = (Fleet::new(&["XY", "Y"]), [0, 1]);
    (0..40).for_each(|index| fleet.create_large_item(destroyed, 'X', &index.to_string(), 1, 2_000));
    fleet.run_meeting(mate, destroyed, true);
    let replacement = fleet.add_device("X");
    assert!(!fleet.meet_briefly(replacement, destroyed, 30_000));
    // The download of the cut meeting times out.
    fleet.now.monotonic_ms += 60_000;
    (0..2).for_each(|_| _ = fleet.run_meeting(replacement, mate, true));
    assert_eq!(fleet.hash_board(replacement, 'X'), fleet.hash_board(destroyed, 'X'));
}

#[test]
fn a_new_tablet_joins_through_a_relay_that_is_behind_the_holder() {
    for (joined, expected_counts) in [("X", [Some(1), None]), ("XY", [None, Some(0)])] {
        let (mut fleet, [writer, relay, archive]) = (Fleet::new(&["XY", "Y", "*"]), [0, 1, 2]);
        fleet.add(writer, "XY");
        fleet.run_meeting(writer, archive, false);
        let (holder, joiner) = (fleet.add_device("X"), fleet.add_device(joined));
        fleet.run_meeting(holder, archive, false);
        for peer in [joiner, holder, joiner] {
            fleet.run_meeting(relay, peer, true);
        }
        assert_eq!(
            ['X', 'Y'].map(|board| fleet.get_count(joiner, board)),
            expected_counts,
            "joined {joined}"
        );
    }
}

/// In each round the courier leaves the archive one transaction before the leader does, and reaches the joiner after it.
#[test]
fn catch_ups_do_not_wait_for_a_join_that_they_overtake() {
    for (needs_snapshots, courier_returns) in [(false, true), (true, true), (false, false)] {
        let (mut fleet, [writer, leader, joiner, courier, archive]) =
            (Fleet::new(&["XY", "X", "X", "Z", "*"]), [0, 1, 2, 3, 4]);
        fleet.change_replica_set(joiner, "Y", "");
        fleet.run_meeting(joiner, courier, true);
        for round_index in 0..3 {
            fleet.pass_time(8 * 3_600);
            fleet.run_meeting(courier, archive, true);
            fleet.add(writer, "XY");
            [writer, leader].into_iter().for_each(|device| _ = fleet.run_meeting(device, archive, false));
            if needs_snapshots {
                fleet.compact(leader);
            }
            fleet.run_meeting(joiner, leader, true);
            fleet.restart(joiner);
            if courier_returns || round_index < 2 {
                fleet.run_meeting(joiner, courier, true);
            }
        }
        let get_counts = |fleet: &Fleet| ['X', 'Y'].map(|board| fleet.get_count(joiner, board));
        assert_eq!(get_counts(&fleet), [Some(3), None], "needs_snapshots {needs_snapshots}");
        fleet.run_meeting(joiner, archive, false);
        assert_eq!(get_counts(&fleet), [Some(3); 2]);
    }
}

#[test]
fn a_rebase_does_not_wait_for_an_overtaken_snapshot_whose_heads_only_the_rebase_can_show() {
    let (mut fleet, [writer, leader, joiner, holder, archive]) =
        (Fleet::new(&["XY", "X", "X", "Y", "*"]), [0, 1, 2, 3, 4]);
    fleet.change_replica_set(joiner, "Y", "");
    for round_index in 0..3 {
        fleet.run_meeting(holder, archive, false);
        fleet.add(writer, "XY");
        [writer, leader].into_iter().for_each(|device| _ = fleet.run_meeting(device, archive, false));
        if round_index < 2 {
            fleet.run_meeting(joiner, leader, false);
        } else {
            fleet.run_meeting(holder, archive, false);
            fleet.compact(holder);
        }
        fleet.run_meeting(joiner, holder, false);
    }
    fleet.add(writer, "XY");
    fleet.run_meeting(writer, archive, false);
    fleet.compact(archive);
    fleet.run_meeting(joiner, archive, false);
    assert_eq!(['X', 'Y'].map(|board| fleet.get_count(joiner, board)), [Some(4); 2]);
}

#[test]
fn one_meeting_rebases_a_tablet_whose_interrupted_large_item_is_outdated() {
    let (mut fleet, [tablet, archive]) = (Fleet::new(&["X", "*"]), [0, 1]);
    fleet.create_large_item(archive, 'X', "large", 1, 100_000);
    let witness = fleet.add_device("X");
    for is_cut in [true, false] {
        fleet.add(archive, "X");
        fleet.run_meeting(witness, archive, false);
        fleet.compact(archive);
        assert_eq!(fleet.meet_briefly(tablet, archive, if is_cut { 30_000 } else { usize::MAX }), !is_cut);
        assert_eq!(fleet.get_status(tablet).needs_snapshots, is_cut);
    }
    assert_eq!(fleet.hash_board(tablet, 'X'), fleet.hash_board(archive, 'X'));
}
