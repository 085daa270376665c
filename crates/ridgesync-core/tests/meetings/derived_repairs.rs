//! A tablet shows a repair without an entry, and publishes it only for a device that cannot derive it.

use ridgesync_core::local::apply_deliveries;
use ridgesync_core::store::StoreReader;
use ridgesync_core::{
    Delivery, DeviceId, DiskSpace, Dot, Download, MemoryStore, RepairDemand, Replica, ReplicaConfig, View,
};
use serde_json::{Value, json};

use crate::fleet::Fleet;
use crate::links::Network;

const ARCHIVE: usize = 0;
const MOVER: usize = 1;
const EDITOR: usize = 2;
const HOLDER: usize = 3;
/// It stores the boards of `HOLDER`.
const MATE: usize = 4;
/// It lacks the source.
const READER: usize = 5;

/// Returns a move of the task from A to B, and a concurrent edit with an earlier stamp, which only their authors have.
fn create_conflict() -> (Fleet, [Dot; 2]) {
    let mut fleet = Fleet::new(&["*", "AB", "AZ", "ABC", "ABC", "BC"]);
    let [source, destination] = ['A', 'B'].map(|name| fleet.boards[&name]);
    fleet.commit(MOVER, json!([{"op": "create", "board": source, "item": "task"}]));
    fleet.meet_all();
    let edited =
        fleet.commit(EDITOR, json!([{"op": "set", "board": source, "item": "task", "fields": {"a": 1}}]));
    fleet.now.wall_s += 600;
    let moved =
        fleet.commit(MOVER, json!([{"op": "move", "board": source, "item": "task", "to": destination}]));
    fleet.now.wall_s -= 590;
    (fleet, [moved, edited])
}

/// Only `HOLDER` has both sides of the conflict.
fn create_open_task() -> Fleet {
    let (mut fleet, [moved, edited]) = create_conflict();
    fleet.copy_entry(moved, MOVER, HOLDER);
    fleet.copy_entry(edited, EDITOR, HOLDER);
    assert_shows_edit(&fleet, HOLDER, 0);
    fleet
}

/// The editor's move to Z loses, and takes the edit from the boards of `HOLDER`.
fn create_departed_value() -> Fleet {
    let mut fleet = create_open_task();
    let [source, unstored] = ['A', 'Z'].map(|name| fleet.boards[&name]);
    let moved =
        fleet.commit(EDITOR, json!([{"op": "move", "board": source, "item": "task", "to": unstored}]));
    fleet.copy_entry(moved, EDITOR, HOLDER);
    fleet
}

fn read_fields(fleet: &Fleet, device: usize) -> Option<Value> {
    let board = fleet.boards[&'B'];
    Some(json!(fleet.replicas[device].view().get_board(board).ok()?.get_item(board, "task")?.fields))
}

#[track_caller]
fn assert_shows_edit(fleet: &Fleet, device: usize, repair_count: u64) {
    let actual = (read_fields(fleet, device), fleet.get_status(device).repair_count);
    assert_eq!(actual, (Some(json!({"a": 1})), repair_count), "device {device}");
}

#[test]
fn holders_of_the_same_boards_write_no_repair() {
    let mut fleet = create_open_task();
    fleet.run_meeting(MATE, HOLDER, true);
    [HOLDER, MATE].into_iter().for_each(|device| assert_shows_edit(&fleet, device, 0));
    fleet.run_meeting(MATE, ARCHIVE, true);
    fleet.run_meeting(MATE, HOLDER, true);
    // The archive's entry has closed the task, so a commit publishes nothing.
    fleet.add(HOLDER, "C");
    [HOLDER, MATE].into_iter().for_each(|device| assert_shows_edit(&fleet, device, 0));
}

#[test]
fn one_meeting_brings_the_repair_to_a_holder_of_the_destination() {
    for (dialer, listener) in [(READER, HOLDER), (HOLDER, READER)] {
        let mut fleet = create_open_task();
        fleet.run_meeting(dialer, listener, false);
        assert_shows_edit(&fleet, READER, 0);
        assert_shows_edit(&fleet, HOLDER, 1);
    }
}

#[test]
fn a_dialer_returns_the_repair_in_the_meeting_that_brings_it_the_conflict() {
    let (mut fleet, [moved, edited]) = create_conflict();
    fleet.copy_entry(edited, EDITOR, HOLDER);
    fleet.copy_entry(moved, MOVER, READER);
    fleet.run_meeting(HOLDER, READER, false);
    assert_shows_edit(&fleet, READER, 0);
}

#[test]
fn a_device_without_boards_carries_the_repair() {
    for is_dialer in [false, true] {
        let mut fleet = create_open_task();
        let courier = fleet.add_device("");
        let (dialer, listener) = if is_dialer { (courier, HOLDER) } else { (HOLDER, courier) };
        fleet.run_meeting(dialer, listener, true);
        fleet.run_meeting(READER, courier, true);
        assert_shows_edit(&fleet, READER, 0);
    }
}

#[test]
fn a_snapshot_has_the_repair() {
    let mut fleet = create_open_task();
    let joiner = fleet.add_device("B");
    fleet.run_meeting(joiner, HOLDER, false);
    assert_shows_edit(&fleet, joiner, 0);
}

#[test]
fn a_bundle_has_the_repair() {
    let mut fleet = create_open_task();
    let bundle = fleet.export_bundle(HOLDER, "");
    fleet.import_bundle(READER, &bundle);
    assert_shows_edit(&fleet, READER, 0);
}

#[test]
fn a_commit_on_another_board_follows_the_repair() {
    let mut fleet = create_open_task();
    let (cut, added) = (fleet.replicas[HOLDER].view().visible_cut().clone(), fleet.add(HOLDER, "C"));
    for dot in cut.difference(fleet.replicas[READER].view().visible_cut()).iter().chain([added]) {
        fleet.copy_entry(dot, HOLDER, READER);
    }
    assert_eq!(fleet.get_count(READER, 'C'), Some(0));
    fleet.run_meeting(READER, HOLDER, false);
    assert_eq!(fleet.get_count(READER, 'C'), Some(1));
    assert_shows_edit(&fleet, READER, 0);
}

#[test]
fn the_edit_stays_shown_after_a_leave_of_the_source() {
    let mut fleet = create_open_task();
    fleet.change_replica_set(HOLDER, "", "A");
    assert_shows_edit(&fleet, HOLDER, 1);
}

#[test]
fn a_restart_and_a_roll_back_keep_the_repair() {
    for mut fleet in [create_open_task(), create_departed_value()] {
        fleet.restart(HOLDER);
        assert_shows_edit(&fleet, HOLDER, 0);
        let demand = Delivery::RepairDemand(Default::default());
        fleet.replicas[HOLDER].ingest(demand, fleet.now).unwrap();
        fleet.replicas[HOLDER].roll_back();
        assert_shows_edit(&fleet, HOLDER, 0);
        fleet.replicas[HOLDER].save().unwrap();
        fleet.flush(HOLDER);
        fleet.restart(HOLDER);
        assert_shows_edit(&fleet, HOLDER, 0);
    }
}

#[test]
fn a_rebuild_from_the_board_mirror_derives_the_repair_again() {
    let (mut fleet, mut records, device) = (create_open_task(), Vec::new(), DeviceId(HOLDER as u32));
    fleet.replicas[HOLDER].view().encode_board_update(None, &mut |record| records.push(record.to_vec()));
    let view =
        View::decode_board_updates(device, &Vec::from_iter(records.iter().map(Vec::as_slice))).unwrap();
    fleet.replicas[HOLDER] =
        Replica::open_from_view(ReplicaConfig::new(device, false, 99), MemoryStore::new(), &view).unwrap();
    assert_eq!(read_fields(&fleet, HOLDER), Some(json!({"a": 1})));
}

#[test]
fn a_value_that_a_losing_move_has_taken_away_stays_shown_and_reaches_a_mate() {
    let mut fleet = create_departed_value();
    assert_shows_edit(&fleet, HOLDER, 0);
    fleet.run_meeting(MATE, HOLDER, false);
    assert_eq!(read_fields(&fleet, MATE), Some(json!({"a": 1})));
    fleet.meet_all();
    for device in [ARCHIVE, MOVER, READER] {
        assert_eq!(read_fields(&fleet, device), Some(json!({"a": 1})), "device {device}");
    }
    assert_eq!(fleet.hash_board(EDITOR, 'Z'), fleet.hash_board(ARCHIVE, 'Z'));
}

#[test]
fn a_change_lists_the_board_that_only_the_repair_has_changed() {
    let (mut fleet, [moved, edited]) = create_conflict();
    fleet.copy_entry(moved, MOVER, HOLDER);
    let mut entries = Vec::new();
    fleet.replicas[EDITOR]
        .store()
        .scan_entries(&[edited.into()], &mut |entry| entries.push(entry.to_entry()))
        .unwrap();
    let changes =
        apply_deliveries(&mut fleet.replicas[HOLDER], vec![Delivery::Entries(entries)], fleet.now).unwrap();
    let boards = Vec::from_iter(changes.iter().flat_map(|change| change.boards.clone()));
    assert_eq!(boards, ['A', 'B'].map(|name| fleet.boards[&name]));
    assert_eq!(changes.last().unwrap().cursor, fleet.replicas[HOLDER].view().cursor());
}

#[test]
fn the_demand_of_a_live_peer_waits_for_the_open_download() {
    let mut fleet = create_open_task();
    let demand = Delivery::RepairDemand(RepairDemand { may_wait: true, ..RepairDemand::default() });
    let [start, end] =
        [Download::Other, Download::Idle].map(|download| Delivery::Download(DeviceId(0), download));
    for (deliveries, repair_count) in [(vec![start, demand], 0), (vec![end], 1)] {
        apply_deliveries(&mut fleet.replicas[HOLDER], deliveries, fleet.now).unwrap();
        assert_shows_edit(&fleet, HOLDER, repair_count);
    }
}

#[test]
fn a_gateway_writes_no_repair_and_carries_that_of_a_holder() {
    let (mut fleet, [moved, edited]) = create_conflict();
    let gateway = fleet.add_device("");
    for peer in [ARCHIVE, HOLDER, ARCHIVE] {
        fleet.run_meeting(gateway, peer, true);
    }
    fleet.copy_entry(moved, MOVER, gateway);
    fleet.copy_entry(edited, EDITOR, gateway);
    fleet.run_meeting(HOLDER, gateway, true);
    fleet.run_meeting(READER, gateway, true);
    assert_eq!(fleet.get_status(gateway).repair_count, 0);
    assert_shows_edit(&fleet, HOLDER, 1);
    assert_shows_edit(&fleet, READER, 0);
}

#[test]
fn a_task_that_stays_open_is_published_after_48_to_72_hours() {
    let mut fleet = create_open_task();
    for (elapsed_hours, repair_count) in [(47, 0), (25, 1)] {
        fleet.now.wall_s += elapsed_hours * 3_600;
        // A meeting restarts the delay of a due slot, but not this one.
        let meeting = Delivery::Met { peer: DeviceId(ARCHIVE as u32), is_archive: true };
        apply_deliveries(&mut fleet.replicas[HOLDER], vec![meeting], fleet.now).unwrap();
        fleet.restart(HOLDER);
        assert_shows_edit(&fleet, HOLDER, repair_count);
    }
}

#[test]
fn of_the_holders_in_a_meeting_only_one_publishes() {
    let mut fleet = create_open_task();
    fleet.run_meeting(MATE, HOLDER, true);
    let mut network = Network::new(fleet, ARCHIVE);
    network.relay = true;
    for pair in [[HOLDER, MATE], [READER, MATE], [READER, HOLDER]] {
        network.connect(pair, 5);
    }
    network.run_for(1_000);
    for (device, repair_count) in [(HOLDER, 1), (MATE, 0), (READER, 0)] {
        assert_shows_edit(&network.fleet, device, repair_count);
    }
}

#[test]
fn a_holder_publishes_if_its_delegate_does_not() {
    let mut fleet = create_open_task();
    fleet.run_meeting(MATE, HOLDER, true);
    let mut network = Network::new(fleet, ARCHIVE);
    network.relay = true;
    for pair in [[HOLDER, MATE], [READER, MATE]] {
        network.connect(pair, 5);
    }
    network.run_for(network.fleet.tuning.meeting.repair_delegation_timeout_ms + 1_000);
    for (device, repair_count) in [(HOLDER, 0), (MATE, 1), (READER, 0)] {
        assert_shows_edit(&network.fleet, device, repair_count);
    }
}

#[test]
fn no_commit_pays_for_many_open_tasks_after_two_minutes() {
    for (task_count, repair_count) in [(512, 0), (513, 513)] {
        let mut fleet = Fleet::new(&["*", "AB", "A", "AB"]);
        let [source, destination] = ['A', 'B'].map(|name| fleet.boards[&name]);
        let repeat_operation = |mut operation: Value| {
            let build_operation = |index: u64| {
                operation["item"] = index.to_string().into();
                operation.clone()
            };
            (0..task_count).map(build_operation).collect()
        };
        fleet.commit(MOVER, repeat_operation(json!({"op": "create", "board": source})));
        fleet.meet_all();
        let moved =
            fleet.commit(MOVER, repeat_operation(json!({"op": "move", "board": source, "to": destination})));
        let edited =
            fleet.commit(EDITOR, repeat_operation(json!({"op": "set", "board": source, "fields": {"a": 1}})));
        fleet.copy_entry(moved, MOVER, HOLDER);
        fleet.copy_entry(edited, EDITOR, HOLDER);
        let hash = fleet.hash_board(HOLDER, 'B');
        for (elapsed_s, expected_count) in [(59, 0), (61, repair_count)] {
            fleet.pass_time(elapsed_s);
            assert_eq!(fleet.get_status(HOLDER).repair_count, expected_count, "task_count {task_count}");
            assert_eq!(fleet.hash_board(HOLDER, 'B'), hash);
        }
    }
}

#[test]
fn a_losing_copy_stays_away_after_the_task_has_left_for_an_unstored_board() {
    let mut fleet = Fleet::new(&["*", "ABZ", "AC", "ABC", "ABC"]);
    let [source, winning, losing, unstored] = ['A', 'B', 'C', 'Z'].map(|name| fleet.boards[&name]);
    fleet.commit(MOVER, json!([{"op": "create", "board": source, "item": "task"}]));
    fleet.meet_all();
    for (author, board, to) in
        [(EDITOR, source, losing), (MOVER, source, winning), (MOVER, winning, unstored)]
    {
        fleet.now.wall_s += 10;
        let moved = fleet.commit(author, json!([{"op": "move", "board": board, "item": "task", "to": to}]));
        fleet.copy_entry(moved, author, HOLDER);
    }
    fleet.restart(HOLDER);
    let has_copy = |fleet: &Fleet, device: usize| {
        fleet.replicas[device].view().boards()[&losing].get_slot(b"task").is_some()
    };
    assert_eq!((has_copy(&fleet, HOLDER), fleet.get_status(HOLDER).repair_count), (false, 0));
    fleet.run_meeting(MATE, HOLDER, false);
    assert_eq!([HOLDER, MATE].map(|device| has_copy(&fleet, device)), [false; 2]);
}

#[test]
fn a_deadline_publishes_nothing_on_a_full_disk() {
    let mut fleet = create_open_task();
    for (available_bytes, repair_count) in [(0, 0), (1 << 30, 1)] {
        let space = DiskSpace { used_bytes: 1 << 20, available_bytes, total_bytes: 1 << 31 };
        fleet.replicas[HOLDER].set_disk_space(space);
        // Each meeting with the archive restarts the delay of the due slot.
        for _ in 0..2 {
            fleet.now.wall_s += 40 * 3_600;
            let meeting = Delivery::Met { peer: DeviceId(ARCHIVE as u32), is_archive: true };
            apply_deliveries(&mut fleet.replicas[HOLDER], vec![meeting], fleet.now).unwrap();
        }
        assert_shows_edit(&fleet, HOLDER, repair_count);
    }
}
