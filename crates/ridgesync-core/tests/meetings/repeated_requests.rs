//! A request that a restored device commits again does not overwrite the edits that followed its first commit.

use ridgesync_core::items::Operation;
use ridgesync_core::store::StoreReader;
use ridgesync_core::{Delivery, DeviceId, MemoryStore, Replica, ReplicaConfig, View};
use serde_json::{Value, json};

use crate::fleet::Fleet;

const TABLET: usize = 0;
const MATE: usize = 1;
const ARCHIVE: usize = 2;

/// A fleet with the task `t` on X, and a backup of the tablet.
fn create_fleet() -> (Fleet, MemoryStore) {
    let mut fleet = Fleet::new(&["XY", "XYZ", "*"]);
    fleet.commit(TABLET, build_create(&fleet, "t", "open"));
    fleet.meet_all();
    let backup = fleet.replicas[TABLET].store().clone();
    (fleet, backup)
}

fn build_create(fleet: &Fleet, item: &str, status: &str) -> Value {
    json!([{"op": "create", "board": fleet.boards[&'X'], "item": item, "fields": {"status": status}}])
}

fn build_set(fleet: &Fleet, item: &str, status: &str) -> Value {
    json!([{"op": "set", "board": fleet.boards[&'X'], "item": item, "fields": {"status": status}}])
}

fn build_move(fleet: &Fleet, from: char, to: char) -> Value {
    json!([{"op": "move", "board": fleet.boards[&from], "item": "t", "to": fleet.boards[&to]}])
}

fn build_delete(fleet: &Fleet, board: char, item: &str) -> Value {
    json!([{"op": "delete", "board": fleet.boards[&board], "item": item}])
}

fn commit_request(fleet: &mut Fleet, device: usize, operations: &Value, request_id: &str) {
    fleet.now.wall_s += 10;
    let operations: Vec<Operation> = serde_json::from_value(operations.clone()).unwrap();
    fleet.replicas[device].commit(&operations, Some(request_id), fleet.now).unwrap();
    fleet.flush(device);
}

fn restore_tablet(fleet: &mut Fleet, backup: &MemoryStore) {
    fleet.replicas[TABLET] = fleet.open_replica(TABLET, false, backup.clone());
}

/// The board and the status of `item` on the archive, once every device shows the same.
fn find_outcome(fleet: &mut Fleet, item: &str) -> Option<(char, Value)> {
    fleet.meet_all();
    for (device, board) in [(TABLET, 'X'), (TABLET, 'Y'), (MATE, 'X'), (MATE, 'Y'), (MATE, 'Z')] {
        assert_eq!(fleet.hash_board(device, board), fleet.hash_board(ARCHIVE, board));
    }
    let view = fleet.replicas[ARCHIVE].view();
    fleet.boards.iter().find_map(|(&name, &board)| {
        Some((name, json!(view.get_board(board).unwrap().get_item(board, item)?.fields["status"])))
    })
}

#[test]
fn a_retry_keeps_an_edit_that_only_a_snapshot_has_brought() {
    for (kind, status) in [("set", "done"), ("delete", "done"), ("move", "open")] {
        let (mut fleet, backup) = create_fleet();
        let (request, edit) = match kind {
            "move" => (build_move(&fleet, 'X', 'Y'), build_move(&fleet, 'Y', 'X')),
            "delete" => (build_delete(&fleet, 'X', "t"), build_create(&fleet, "t", "done")),
            _ => (build_set(&fleet, "t", "started"), build_set(&fleet, "t", "done")),
        };
        for (device, operations) in [(TABLET, &request), (MATE, &edit)] {
            commit_request(&mut fleet, device, operations, "request");
            fleet.meet_all();
        }
        [MATE, ARCHIVE].into_iter().for_each(|device| fleet.compact(device));
        restore_tablet(&mut fleet, &backup);
        fleet.run_meeting(TABLET, MATE, true);
        assert_eq!(fleet.hash_board(TABLET, 'X'), fleet.hash_board(MATE, 'X'));
        commit_request(&mut fleet, TABLET, &request, "request");
        fleet.restart(TABLET);
        assert_eq!(find_outcome(&mut fleet, "t"), Some(('X', json!(status))), "{kind}");
    }
}

#[test]
fn a_rebuild_without_the_latest_edit_in_its_log_writes_back_no_earlier_one() {
    let (mut fleet, backup) = create_fleet();
    for (index, (device, status)) in
        [(TABLET, "a"), (TABLET, "b"), (MATE, "a"), (TABLET, "a")].into_iter().enumerate()
    {
        if index == 3 {
            restore_tablet(&mut fleet, &backup);
        }
        let request = build_set(&fleet, "t", status);
        commit_request(&mut fleet, device, &request, status);
        fleet.meet_all();
    }
    let (view, device) = (fleet.replicas[TABLET].view(), DeviceId(TABLET as u32));
    let (mut records, mut entries) = (Vec::new(), Vec::new());
    view.encode_board_update(None, &mut |record| records.push(record.to_vec()));
    let own = view.visible_cut().select_device(device);
    fleet.replicas[TABLET].store().scan_dots(&own, &mut |entry| entries.push(entry.to_entry())).unwrap();
    let mirrored =
        View::decode_board_updates(device, &Vec::from_iter(records.iter().map(Vec::as_slice))).unwrap();
    fleet.replicas[TABLET] =
        Replica::open_from_view(ReplicaConfig::new(device, false, 99), MemoryStore::new(), &mirrored)
            .unwrap();
    fleet.replicas[TABLET].ingest(Delivery::Recovered(entries), fleet.now).unwrap();
    fleet.flush(TABLET);
    assert_eq!(find_outcome(&mut fleet, "t"), Some(('X', json!("a"))));
}

#[test]
fn a_reused_request_id_with_other_values_is_a_new_write() {
    let (mut fleet, backup) = create_fleet();
    for status in ["started", "done"] {
        restore_tablet(&mut fleet, &backup);
        let request = build_set(&fleet, "t", status);
        commit_request(&mut fleet, TABLET, &request, "request");
        assert_eq!(find_outcome(&mut fleet, "t"), Some(('X', json!(status))));
    }
}
