//! A request that a restored device commits again does not overwrite the edits that followed its first commit.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ridgesync_core::items::{BoardUpdate, Operation};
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
fn each_kind_of_retry_keeps_the_later_edit() {
    for (index, is_edit_late) in (0..8).flat_map(|index| [(index, false), (index, true)]) {
        let (mut fleet, backup) = create_fleet();
        let (request, edit, item, expected) = match index {
            0 => {
                (build_set(&fleet, "t", "started"), build_set(&fleet, "t", "done"), "t", Some(('X', "done")))
            }
            1 => (build_move(&fleet, 'X', 'Y'), build_move(&fleet, 'Y', 'X'), "t", Some(('X', "open"))),
            2 => (build_move(&fleet, 'X', 'Y'), build_move(&fleet, 'Y', 'Z'), "t", Some(('Z', "open"))),
            3 => (build_move(&fleet, 'X', 'Y'), build_delete(&fleet, 'Y', "t"), "t", None),
            4 => {
                (build_create(&fleet, "u", "open"), build_set(&fleet, "u", "done"), "u", Some(('X', "done")))
            }
            5 => (build_create(&fleet, "u", "open"), build_delete(&fleet, 'X', "u"), "u", None),
            6 => (build_delete(&fleet, 'X', "t"), build_create(&fleet, "t", "new"), "t", Some(('X', "new"))),
            _ => {
                (build_set(&fleet, "t", "started"), build_move(&fleet, 'X', 'Y'), "t", Some(('Y', "started")))
            }
        };
        commit_request(&mut fleet, TABLET, &request, "request");
        fleet.meet_all();
        commit_request(&mut fleet, MATE, &edit, "edit");
        restore_tablet(&mut fleet, &backup);
        commit_request(&mut fleet, TABLET, &request, "request");
        if is_edit_late {
            fleet.run_meeting(TABLET, ARCHIVE, true);
            fleet.restart(TABLET);
        }
        let expected = expected.map(|(board, status)| (board, json!(status)));
        assert_eq!(find_outcome(&mut fleet, item), expected, "index {index}, is_edit_late {is_edit_late}");
    }
}

#[test]
fn a_retry_keeps_an_edit_that_only_a_snapshot_has_brought() {
    for is_delete in [false, true] {
        let (mut fleet, backup) = create_fleet();
        let (request, edit) = match is_delete {
            true => (build_delete(&fleet, 'X', "t"), build_create(&fleet, "t", "done")),
            false => (build_set(&fleet, "t", "started"), build_set(&fleet, "t", "done")),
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
        assert_eq!(find_outcome(&mut fleet, "t"), Some(('X', json!("done"))), "is_delete {is_delete}");
    }
}

#[test]
fn a_retry_keeps_an_edit_that_a_later_state_transfer_brings() {
    let (mut fleet, backup) = create_fleet();
    let request = build_set(&fleet, "t", "started");
    commit_request(&mut fleet, TABLET, &request, "request");
    fleet.meet_all();
    for _ in 0..5_000 {
        fleet.commit(MATE, build_set(&fleet, "t", "done"));
    }
    fleet.run_meeting(MATE, ARCHIVE, true);
    restore_tablet(&mut fleet, &backup);
    commit_request(&mut fleet, TABLET, &request, "request");
    fleet.run_meeting(TABLET, ARCHIVE, false);
    let (replica, mut entry_count) = (&fleet.replicas[TABLET], 0);
    replica.store().scan_dots(replica.view().visible_cut(), &mut |_| entry_count += 1).unwrap();
    assert!(entry_count < 100, "{entry_count} entries have arrived in place of a state transfer");
    assert_eq!(find_outcome(&mut fleet, "t"), Some(('X', json!("done"))));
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
fn a_repeated_rename_keeps_the_later_name() {
    let (mut fleet, backup) = create_fleet();
    let board = fleet.boards[&'X'];
    for (index, (device, name)) in
        [(TABLET, "first"), (MATE, "second"), (TABLET, "first")].into_iter().enumerate()
    {
        if index == 2 {
            restore_tablet(&mut fleet, &backup);
        }
        fleet.now.wall_s += 10;
        let update = BoardUpdate { name: Some(name), closed: None };
        fleet.replicas[device].update_board(board, update, Some("rename"), fleet.now).unwrap();
        fleet.flush(device);
        fleet.meet_all();
    }
    assert_eq!(fleet.replicas[ARCHIVE].view().get_board_info(board).name.as_deref(), Some("second"));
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

#[test]
fn the_last_first_commit_wins_after_any_retries_and_meetings() {
    for seed in 0..200 {
        let ((mut fleet, backup), mut random) = (create_fleet(), ChaCha8Rng::seed_from_u64(seed));
        let (mut requests, mut expected) = (Vec::new(), "open".to_owned());
        for step in 0..24 {
            if step == 8 {
                fleet.run_meeting(TABLET, random.random_range(MATE..=ARCHIVE), true);
                restore_tablet(&mut fleet, &backup);
            }
            let device = random.random_range(TABLET..=ARCHIVE);
            match random.random_range(0..if step < 8 { 2 } else { 7 }) {
                0 => {
                    expected = step.to_string();
                    let request = build_set(&fleet, "t", &expected);
                    commit_request(&mut fleet, device, &request, &expected);
                    requests.extend((device == TABLET).then(|| (request, expected.clone())));
                }
                1 => _ = fleet.run_meeting(device, (device + 1) % 3, true),
                2 => fleet.restart(TABLET),
                _ => {
                    if let Some((request, request_id)) = requests.choose(&mut random) {
                        commit_request(&mut fleet, TABLET, request, request_id);
                    }
                }
            }
        }
        assert_eq!(find_outcome(&mut fleet, "t"), Some(('X', json!(expected))), "seed {seed}");
    }
}
