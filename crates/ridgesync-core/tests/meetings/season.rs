//! Compaction, devices that are staler than all history, and write-offs.

use ridgesync_core::local::apply_deliveries;
use ridgesync_core::store::{Store, StoreReader, Table};
use ridgesync_core::{
    Delivery, DotRange, MemoryStore, Notice, ProtocolPath, SessionConfig, SignedNotice, TransactionState,
};
use serde_json::json;

use crate::fleet::Fleet;
use crate::links::{Network, SATELLITE_ROUND_TRIP_MS};

#[test]
fn an_offline_edit_survives_compaction() {
    for source in [2, 3] {
        let mut fleet = Fleet::new(&["XY", "XY", "XY", "*"]);
        fleet.add(1, "XY");
        (0..500).for_each(|_| _ = fleet.add(0, "X"));
        for device in [0, 2] {
            fleet.run_meeting(device, 3, true);
        }
        [0, 2, 3].into_iter().for_each(|device| fleet.compact(device));
        fleet.run_meeting(1, source, false);
        fleet.restart(1);
        for device in [1, source] {
            assert_eq!([fleet.get_count(device, 'X'), fleet.get_count(device, 'Y')], [Some(501), Some(1)]);
        }
        assert!(!fleet.get_status(1).needs_snapshots);
    }
}

#[test]
fn a_deleted_item_stays_deleted_after_60_days() {
    let mut fleet = Fleet::new(&["X", "X", "*"]);
    let board = fleet.boards[&'X'];
    fleet.commit(0, json!([{"op": "create", "board": board, "item": "task"}]));
    fleet.meet_all();
    fleet.commit(0, json!([{"op": "delete", "board": board, "item": "task"}]));
    for _ in 0..60 {
        fleet.run_meeting(0, 2, true);
        fleet.now.wall_s += 86_400;
        for device in [0, 2] {
            fleet.replicas[device].maintain(fleet.now).unwrap();
        }
    }
    fleet.commit(1, json!([{"op": "set", "board": board, "item": "task", "fields": {"status": "done"}}]));
    fleet.add(1, "X");
    fleet.meet_all();
    for device in 0..3 {
        assert_eq!(fleet.replicas[device].view().get_board(board).unwrap().get_item(board, "task"), None);
        assert_eq!(fleet.get_count(device, 'X'), Some(1));
    }
}

#[test]
fn a_write_off_unblocks_an_archive_that_lost_its_disk() {
    let mut fleet = Fleet::new(&["XY", "X", "*"]);
    let lost = fleet.add(1, "X");
    fleet.run_meeting(1, 2, false);
    fleet.run_meeting(0, 2, false);
    fleet.add(0, "XY");
    fleet.replicas[2] = fleet.open_replica(2, true, MemoryStore::new());
    fleet.run_meeting(0, 2, false);
    assert_eq!(fleet.get_status(2).blocked[0].missing, lost);
    let check = |device: usize, range| {
        fleet.replicas[device].view().check_write_off(fleet.replicas[device].store(), range).is_ok()
    };
    let mistyped = [DotRange { last: 20, ..lost.into() }, DotRange { first: 20, last: 20, ..lost.into() }];
    assert_eq!(
        [check(2, lost.into()), check(0, lost.into()), check(2, mistyped[0]), check(2, mistyped[1])],
        [true, false, false, false]
    );
    let notice = SignedNotice { notice: Notice::WriteOff { range: lost.into() }, signature: Vec::new() };
    apply_deliveries(&mut fleet.replicas[2], vec![Delivery::Notices(vec![notice])], fleet.now).unwrap();
    fleet.run_meeting(0, 2, false);
    for device in [0, 2] {
        assert_eq!([fleet.get_count(device, 'X'), fleet.get_count(device, 'Y')], [Some(1), Some(1)]);
        assert_eq!(fleet.get_status(device).held_back_count, 0);
    }
}

/// Adds 1 on `boards`, and returns the number of that entry's dependencies.
fn count_next_dependencies(fleet: &mut Fleet, device: usize, boards: &str) -> usize {
    let (dot, mut dependency_count) = (fleet.add(device, boards), 0);
    let store = fleet.replicas[device].store();
    store.scan_entries(&[dot.into()], &mut |entry| dependency_count = entry.dependencies().count()).unwrap();
    dependency_count
}

/// An author and an archive. Each of `boards` has 40 exact heads, since no entry depends directly on the previous one on
/// its board.
fn create_aged_fleet(boards: &str) -> Fleet {
    let mut fleet = Fleet::new(&[boards, "*"]);
    for board in boards.chars().cycle().take(40 * boards.len()) {
        fleet.restart(0);
        fleet.add(0, &board.to_string());
    }
    fleet.run_meeting(0, 1, false);
    fleet
}

#[test]
fn a_catch_up_removes_the_heads_that_single_joins_have_left() {
    const BOARDS: &str = "ABCDEFGH";
    let (author, archive) = (0, 1);
    let mut fleet = create_aged_fleet(BOARDS);
    let joiner = fleet.add_device("");
    for board in BOARDS.chars() {
        fleet.change_replica_set(joiner, &board.to_string(), "");
        fleet.run_meeting(joiner, archive, false);
    }
    fleet.add(author, "A");
    [author, joiner].into_iter().for_each(|tablet| _ = fleet.run_meeting(tablet, archive, false));
    assert_eq!(count_next_dependencies(&mut fleet, joiner, "A"), 1);
}

#[test]
fn the_entry_after_a_join_of_many_boards_has_the_dependencies_of_their_holder() {
    const BOARDS: &str = "ABCDEFGH";
    let (author, archive) = (0, 1);
    let mut fleet = create_aged_fleet(BOARDS);
    for holder in [author, archive] {
        let joiner = fleet.add_device(BOARDS);
        fleet.run_meeting(joiner, holder, false);
        fleet.restart(joiner);
        assert_eq!(count_next_dependencies(&mut fleet, joiner, "A"), 1, "holder {holder}");
        assert_eq!(['A', 'H'].map(|board| fleet.get_count(joiner, board)), [Some(41), Some(40)]);
    }
}

#[test]
fn a_join_does_not_grow_with_the_restarts_of_the_holders() {
    let mut fleet = Fleet::new(&["XY", "*"]);
    for _ in 0..200 {
        fleet.restart(0);
        fleet.add(0, "Y");
        fleet.restart(0);
        fleet.add(0, "X");
    }
    fleet.run_meeting(0, 1, false);
    let joiner = fleet.add_device("X");
    fleet.run_meeting(joiner, 0, false);
    let dependency_count = count_next_dependencies(&mut fleet, joiner, "X");
    assert_eq!(fleet.get_count(joiner, 'X'), Some(201));
    assert!((1..=129).contains(&dependency_count), "{dependency_count}");
}

#[test]
fn a_recovered_transaction_is_only_saved_until_a_peer_has_it() {
    let mut fleet = Fleet::new(&["X", "X"]);
    let backup = fleet.replicas[0].store().clone();
    let dot = fleet.add(0, "X");
    let mut entries = Vec::new();
    fleet.replicas[0]
        .store()
        .scan_entries(&[dot.into()], &mut |entry| entries.push(entry.to_entry()))
        .unwrap();
    fleet.replicas[0] = fleet.open_replica(0, false, backup);
    apply_deliveries(&mut fleet.replicas[0], vec![Delivery::Recovered(entries)], fleet.now).unwrap();
    assert_eq!(fleet.replicas[0].view().get_transaction_state(dot), Some(TransactionState::Saved));
    fleet.run_meeting(0, 1, false);
    assert_eq!(fleet.replicas[0].view().get_transaction_state(dot), Some(TransactionState::Forwarded));
}

#[test]
fn a_tablet_enrolled_after_expiry_relays_its_neighborhood() {
    let mut fleet = Fleet::new(&["XYZ", "X", "*"]);
    fleet.meet_all();
    (0..3).for_each(|device| fleet.compact(device));
    let courier = fleet.add_device("Y");
    fleet.run_meeting(courier, 1, true);
    fleet.run_meeting(courier, 2, true);
    fleet.add(0, "XZ");
    fleet.run_meeting(0, 2, false);
    fleet.run_meeting(courier, 2, true);
    let byte_count = fleet.run_meeting(courier, 2, true);
    fleet.run_meeting(1, courier, false);
    assert_eq!(fleet.get_count(1, 'X'), Some(1));
    let idle_byte_count = fleet.run_meeting(0, 2, true);
    // A request and its response take 12 bytes at least.
    assert!(byte_count < idle_byte_count + 8, "{byte_count} against {idle_byte_count}");
}

#[test]
fn a_written_off_entry_that_a_holder_has_whole_counts_once_on_a_joiner() {
    let mut fleet = Fleet::new(&["X", "X", "Y", "", "*"]);
    let lost = fleet.add(1, "X");
    fleet.run_meeting(0, 1, false);
    let notice = SignedNotice { notice: Notice::WriteOff { range: lost.into() }, signature: Vec::new() };
    apply_deliveries(&mut fleet.replicas[4], vec![Delivery::Notices(vec![notice])], fleet.now).unwrap();
    for device in [2, 3] {
        fleet.run_meeting(device, 4, false);
        assert!(!fleet.get_status(device).needs_snapshots);
    }
    fleet.change_replica_set(2, "X", "");
    for (dialer, listener) in [(2, 0), (2, 4), (0, 4)] {
        fleet.run_meeting(dialer, listener, true);
    }
    assert_eq!([0, 2, 4].map(|device| fleet.get_count(device, 'X')), [Some(1); 3]);
}

#[test]
fn a_stale_tablet_finishes_its_snapshots_in_short_windows_while_the_source_writes() {
    let mut fleet = Fleet::new(&["X", "X", "X", "*"]);
    (0..1_000).for_each(|index| fleet.create_large_item(0, 'X', &format!("task-{index}"), 1, 1_000));
    fleet.run_meeting(0, 3, false);
    fleet.run_meeting(1, 3, false);
    fleet.compact(1);
    let window_count = (1..9).find(|_| {
        fleet.add(1, "X");
        fleet.meet_briefly(2, 1, 150_000)
    });
    assert!(window_count > Some(3), "{window_count:?}");
    assert_eq!(fleet.hash_board(2, 'X'), fleet.hash_board(1, 'X'));
}

#[test]
fn a_full_disk_keeps_the_entries_on_joining_boards() {
    let (author, holder, joiner) = (0, 1, 2);
    let mut fleet = Fleet::new(&["a", "a", "b"]);
    fleet.add(author, "a");
    fleet.run_meeting(joiner, author, true);
    fleet.change_replica_set(joiner, "a", "");
    fleet.replicas[joiner].release_space().unwrap();
    fleet.flush(joiner);
    fleet.run_meeting(joiner, holder, true);
    assert_eq!((fleet.get_count(joiner, 'a'), fleet.get_count(holder, 'a')), (Some(1), Some(1)));
}

/// The first byte of a key is its kind. Those from this one on hold reports and arrivals, which belong to no peer.
const FIRST_FLEET_KEY_KIND: u8 = 3;

fn count_cached_values(fleet: &Fleet, device: usize) -> usize {
    let mut value_count = 0;
    let count_value = &mut |key: &[u8], _: &[u8]| value_count += usize::from(key[0] < FIRST_FLEET_KEY_KIND);
    fleet.replicas[device].store().scan_table(Table::Baselines, count_value).unwrap();
    value_count
}

#[test]
fn baselines_expire_14_days_after_the_last_meeting_with_their_peer() {
    let mut fleet = Fleet::new(&["X", "X", "*"]);
    let maintain_after = |fleet: &mut Fleet, day_count: u64| {
        fleet.now.wall_s += day_count * 86_400;
        [0, 1, 2].map(|device| {
            fleet.replicas[device].maintain(fleet.now).unwrap();
            fleet.flush(device);
            count_cached_values(fleet, device)
        })
    };
    assert_eq!(maintain_after(&mut fleet, 13), [2, 2, 2]);
    fleet.run_meeting(1, 2, true);
    fleet.restart(0);
    assert_eq!(maintain_after(&mut fleet, 2), [0, 1, 1]);
}

#[test]
fn a_full_tablet_drops_its_baselines_and_still_meets_a_peer_that_names_one() {
    let mut fleet = Fleet::new(&["X", "X"]);
    fleet.replicas[0].release_space().unwrap();
    fleet.flush(0);
    assert_eq!([0, 1].map(|device| count_cached_values(&fleet, device)), [0, 1]);
    fleet.add(0, "X");
    fleet.add(1, "X");
    fleet.run_meeting(1, 0, true);
    assert_eq!([0, 1].map(|device| fleet.get_count(device, 'X')), [Some(2); 2]);
}

#[test]
fn a_new_gateway_serves_a_tablet_that_is_staler_than_its_snapshots_without_snapshots() {
    let (archive, author, stale) = (0, 1, 2);
    let mut fleet = Fleet::new(&["*", "AB", "AB"]);
    fleet.create_large_item(author, 'A', "note", 1, 20_000);
    fleet.meet_all();
    for _ in 0..2 {
        fleet.pass_day();
        fleet.add(author, "AB");
        fleet.run_meeting(author, archive, false);
    }
    // The tablet from which the gateway learns the boards has joined them by snapshots too.
    let (gateway, current) = (fleet.add_device(""), fleet.add_device("AB"));
    fleet.run_meeting(current, archive, false);
    let mut network = Network { relay: true, ..Network::new(fleet, archive) };
    network.configure = |config| SessionConfig { is_metered: true, ..config };
    network.meet_archive(gateway);
    network.connect([current, gateway], SATELLITE_ROUND_TRIP_MS);
    network.complete_meetings();
    network.meet_archive(gateway);

    network.connect([stale, gateway], SATELLITE_ROUND_TRIP_MS);
    let byte_count = network.complete_meetings()[0].byte_count;
    assert_eq!(['A', 'B'].map(|board| network.fleet.get_count(stale, board)), [Some(2); 2]);
    assert_eq!(network.hubs[stale].get_path_count(ProtocolPath::FoundStale), 0);
    assert!(byte_count < 2_000, "the meeting takes {byte_count} bytes");
}
