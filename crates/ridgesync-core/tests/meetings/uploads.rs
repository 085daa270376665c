//! An upload refers to the archive's slots, and the archive's repairs refer to the upload.

use rand::Rng;
use ridgesync_core::local::{apply_deliveries, run_meeting_over};
use ridgesync_core::store::StoreReader;
use ridgesync_core::{Delivery, DeviceId, ProtocolPath, Replica, ReplicaConfig};
use serde_json::json;

use crate::fleet::Fleet;
use crate::links::Network;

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

/// Device 1 has edited each task. The archive has lost the tasks, but knows the device's cut and so accepts its base.
fn create_unresolvable_upload() -> Network {
    let mut fleet = Fleet::new(&["*", "AB"]);
    let backup = fleet.replicas[ARCHIVE].store().clone();
    let board = fleet.boards[&'A'];
    let ids = create_tasks(&mut fleet);
    let archived = fleet.replicas[ARCHIVE].view().archived_cut().clone();
    for id in ids {
        let fields = &fleet.describe_large_item('A', &id, 1, 100)["fields"];
        fleet.commit(1, json!([{"op": "set", "board": board, "item": id, "fields": fields}]));
    }
    fleet.replicas[ARCHIVE] = fleet.open_replica(ARCHIVE, true, backup);
    apply_deliveries(&mut fleet.replicas[ARCHIVE], vec![Delivery::Archived(archived)], fleet.now).unwrap();
    Network::new(fleet, ARCHIVE)
}

#[test]
fn an_archive_that_lacks_the_slots_gets_the_upload_in_the_same_meeting() {
    let mut network = create_unresolvable_upload();
    network.meet_archive(1);
    assert_eq!(network.hubs[ARCHIVE].get_path_count(ProtocolPath::DictionaryFailed), 1);
    assert_eq!(network.fleet.hash_board(1, 'A'), network.fleet.hash_board(ARCHIVE, 'A'));
}

#[test]
fn an_upload_has_no_hashes_after_a_meeting_that_was_too_short_for_the_fallback() {
    let mut network = create_unresolvable_upload();
    let uploaded = network.fleet.replicas[1].view().find_unarchived_own_dots();
    let count_stored = |network: &Network| {
        let mut count = 0;
        network.fleet.replicas[ARCHIVE].store().scan_dots(&uploaded, &mut |_| count += 1).unwrap();
        count
    };
    network.interrupt_meeting([1, ARCHIVE], 6_000);
    assert_eq!(count_stored(&network), 0);
    network.interrupt_meeting([1, ARCHIVE], 6_000);
    assert!(count_stored(&network) > 0);
    assert_eq!(network.hubs[ARCHIVE].get_path_count(ProtocolPath::DictionaryFailed), 1);
}

/// The archive has nothing new for the tablet, so no step names its archived cut.
#[test]
fn a_complete_meeting_confirms_the_upload_in_any_chunking() {
    for byte_limit in [1, 2, 3, 5, 8, 13, 21, 34, 55, 400] {
        let mut network = Network::new(Fleet::new(&["*", "AB"]), ARCHIVE);
        network.configure = |config| ridgesync_core::SessionConfig { is_live: false, ..config };
        network.fleet.add(1, "AB");
        network.dial_archive(1);
        network.run_until(byte_limit, |network| network.links[0].get_dialer_progress().is_complete);
        assert_eq!(network.fleet.get_status(1).unarchived_count, 0, "byte_limit {byte_limit}");
    }
}

#[test]
fn a_complete_meeting_confirms_an_entry_that_another_session_has_uploaded() {
    let mut network = Network::new(Fleet::new(&["*", "AB"]), ARCHIVE);
    network.configure = |config| ridgesync_core::SessionConfig { is_live: false, ..config };
    // A large entry is never part of the upload that precedes the inventory.
    let operation = network.fleet.describe_large_item('A', "map", 4, 20_000);
    let dot = network.fleet.commit(1, json!([operation]));
    // An archive that dials sends its inventory in the first tick.
    network.connect([ARCHIVE, 1], crate::links::SATELLITE_ROUND_TRIP_MS);
    network.run_until(400, |network| network.links[0].count_written_bytes() > 0);
    network.fleet.copy_entry(dot, 1, ARCHIVE);
    network.run_until(400, |network| network.links[0].get_listener_progress().is_complete);
    assert_eq!(network.fleet.get_status(1).unarchived_count, 0);
}
