//! An upload refers to the archive's slots, and the archive's repairs refer to the upload.

use rand::Rng;
use ridgesync_core::local::{apply_deliveries, run_meeting_over};
use ridgesync_core::{Delivery, DeviceId, Replica, ReplicaConfig};
use serde_json::json;

use crate::fleet::Fleet;

const ARCHIVE: usize = 0;
const TASK_COUNT: usize = 200;

/// Creates tasks with ids of 16 random bytes on board A, and gives them to every device.
fn create_tasks(fleet: &mut Fleet) -> Vec<String> {
    let ids: Vec<String> =
        (0..TASK_COUNT).map(|_| format!("{:032x}", fleet.random.random::<u128>())).collect();
    let board = fleet.boards[&'A'];
    fleet.commit(1, ids.iter().map(|id| json!({"op": "create", "board": board, "item": id})).collect());
    fleet.meet_all();
    ids
}

/// Lets device 1 meet the archive. Returns the bytes that it sends, and those that it receives.
fn meet_archive(fleet: &mut Fleet) -> [usize; 2] {
    let (mut lengths, mut index) = ([0; 2], 0);
    let count_bytes = |bytes: &mut Vec<u8>| {
        lengths[index % 2] += bytes.len();
        index += 1;
    };
    let [tablet, archive] = fleet.replicas.get_disjoint_mut([1, ARCHIVE]).unwrap();
    assert!(run_meeting_over(tablet, archive, false, fleet.now, count_bytes).unwrap());
    for board in ['A', 'B'] {
        assert_eq!(fleet.hash_board(1, board), fleet.hash_board(ARCHIVE, board));
    }
    lengths
}

#[test]
fn neither_the_upload_nor_its_repairs_repeat_random_ids_and_values() {
    let mut fleet = Fleet::new(&["*", "AB", "AB"]);
    let config =
        ReplicaConfig { min_coalesced_count: Some(40), ..ReplicaConfig::new(DeviceId(1), false, 99) };
    fleet.tuning.min_transfer_gain_bits = 0;
    fleet.restart(ARCHIVE);
    fleet.replicas[1] = Replica::open(config, fleet.replicas[1].store().clone()).unwrap();
    let [source, destination] = ['A', 'B'].map(|name| fleet.boards[&name]);
    for id in create_tasks(&mut fleet) {
        let fields = json!({"note": format!("{:032x}", fleet.random.random::<u128>())});
        fleet.commit(1, json!([{"op": "set", "board": source, "item": id, "fields": fields}]));
        fleet.commit(2, json!([{"op": "move", "board": source, "item": id, "to": destination}]));
    }
    fleet.run_meeting(2, ARCHIVE, false);
    let [sent, received] = meet_archive(&mut fleet);
    assert_eq!(fleet.get_status(ARCHIVE).repair_count, TASK_COUNT as u64);
    assert!(sent < 25 * TASK_COUNT && received < 12 * TASK_COUNT, "sent {sent} B, received {received} B");
}

#[test]
fn an_archive_that_lacks_the_slots_gets_the_upload_in_the_same_meeting() {
    let mut fleet = Fleet::new(&["*", "AB"]);
    let backup = fleet.replicas[ARCHIVE].store().clone();
    let board = fleet.boards[&'A'];
    let ids = create_tasks(&mut fleet);
    let archived = fleet.replicas[ARCHIVE].view().archived_cut().clone();
    for id in ids {
        fleet.commit(1, json!([{"op": "set", "board": board, "item": id, "fields": {"status": "done"}}]));
    }
    // The restored archive knows the tablet's cut, and so accepts its base.
    fleet.replicas[ARCHIVE] = fleet.open_replica(ARCHIVE, true, backup);
    apply_deliveries(&mut fleet.replicas[ARCHIVE], vec![Delivery::Archived(archived)], fleet.now).unwrap();
    let [sent, _] = meet_archive(&mut fleet);
    assert!(sent > (16 + 3) * TASK_COUNT, "sent {sent} B, expected the hashes and then the ids");
}
