//! Two archives: each conflict gets one repair, and each stores the other's repairs and continues its transfers.

use ridgesync_core::{DeviceId, ProtocolPath, Replica, ReplicaConfig};
use serde_json::json;

use crate::fleet::Fleet;
use crate::links::{Network, SATELLITE_ROUND_TRIP_MS};

const ARCHIVES: [usize; 2] = [0, 1];
const AUTHOR: usize = 2;
const TABLET: usize = 3;
const TASK_COUNT: u64 = 300;

/// Both archives have the moves of `TASK_COUNT` tasks and 3,000 other entries. `TABLET` has edited those tasks meanwhile.
fn create_conflicts() -> Network {
    let mut fleet = Fleet::new(&["*", "*", "AB", "AB"]);
    fleet.tuning.min_transfer_gain_bits = 0;
    let [source, destination] = ['A', 'B'].map(|name| fleet.boards[&name]);
    let items: Vec<String> = (0..TASK_COUNT).map(|index| format!("task-{index}")).collect();
    fleet.commit(
        AUTHOR,
        items.iter().map(|item| json!({"op": "create", "board": source, "item": item})).collect(),
    );
    fleet.meet_all();
    for item in &items {
        fleet.commit(AUTHOR, json!([{"op": "move", "board": source, "item": item, "to": destination}]));
        let fields = &fleet.describe_large_item('A', item, 1, 400)["fields"];
        fleet.commit(TABLET, json!([{"op": "set", "board": source, "item": item, "fields": fields}]));
    }
    (0..3_000).for_each(|index| fleet.create_large_item(AUTHOR, 'A', &index.to_string(), 1, 60));
    for archive in ARCHIVES {
        fleet.run_meeting(AUTHOR, archive, false);
        fleet.restart(archive);
    }
    let config = ReplicaConfig::new(DeviceId(TABLET as u32), false, 0);
    let config = ReplicaConfig { min_coalesced_count: Some(16), ..config };
    fleet.replicas[TABLET] = Replica::open(config, fleet.replicas[TABLET].store().clone()).unwrap();
    Network::new(fleet, ARCHIVES[0])
}

fn connect_archives(network: &mut Network) {
    network.connect(ARCHIVES, 1);
    network.links[0].bytes_per_tick = Some(8_000);
    network.run_until(400, |network| network.links[0].get_dialer_progress().is_complete);
}

fn count_repairs(network: &Network) -> [u64; 3] {
    [ARCHIVES[0], ARCHIVES[1], TABLET].map(|device| network.fleet.get_status(device).repair_count)
}

#[test]
fn a_connected_archive_stores_the_repairs_of_an_upload_and_repeats_none() {
    let mut network = create_conflicts();
    network.fleet.tuning.max_undivided_repair_count = 0;
    network.fleet.restart(ARCHIVES[0]);
    connect_archives(&mut network);
    network.dial_archive(TABLET);
    network.complete_meetings();
    assert_eq!(count_repairs(&network), [TASK_COUNT, 0, 0]);
    let paths = [ProtocolPath::RepairsDivided, ProtocolPath::LeadingRepairs, ProtocolPath::TransferStarted];
    assert_eq!(paths.map(|path| network.hubs[ARCHIVES[0]].get_path_count(path)), [0, 0, 1]);
    assert_eq!(network.fleet.hash_board(TABLET, 'B'), network.fleet.hash_board(ARCHIVES[1], 'B'));
}

#[test]
fn a_view_that_exceeds_a_frame_is_pushed_and_shown_as_one_unit() {
    let mut network = create_conflicts();
    connect_archives(&mut network);
    (0..80)
        .for_each(|index| network.fleet.create_large_item(TABLET, 'A', &format!("large-{index}"), 8, 60_000));
    network.fleet.run_meeting(TABLET, ARCHIVES[0], false);
    let [expected, earlier] =
        ARCHIVES.map(|archive| network.fleet.replicas[archive].view().visible_cut().clone());
    network.links[0].bytes_per_tick = Some(1 << 20);
    let get_view = |network: &Network| network.fleet.replicas[ARCHIVES[1]].view();
    network.run_until(400, |network| *get_view(network).whole_dots() != earlier);
    assert_eq!(*get_view(&network).visible_cut(), earlier);
    assert!(!expected.is_subset(get_view(&network).whole_dots()));
    network.run_until(400, |network| *get_view(network).visible_cut() != earlier);
    assert_eq!(*get_view(&network).visible_cut(), expected);
    assert_eq!(count_repairs(&network), [TASK_COUNT, 0, 0]);
    assert_eq!(network.links[0].get_listener_progress().expected_entries, 0);
}

#[test]
fn a_tablet_stores_the_repairs_while_the_other_archive_is_paused() {
    let mut network = create_conflicts();
    network.fleet.tuning.max_undivided_repair_count = 0;
    network.fleet.restart(ARCHIVES[0]);
    connect_archives(&mut network);
    network.links[0].is_stalled = true;
    network.dial_archive(TABLET);
    network.run_until(400, |network| network.links[1].get_dialer_progress().is_current);
    assert!(network.fleet.now.monotonic_ms < 30_000);
    assert_eq!(count_repairs(&network), [TASK_COUNT, 0, 0]);
}

#[test]
fn an_archive_that_returns_repeats_no_repair() {
    let mut network = create_conflicts();
    network.meet_archive(TABLET);
    connect_archives(&mut network);
    assert_eq!(count_repairs(&network), [TASK_COUNT, 0, 0]);
    assert_eq!(network.fleet.hash_board(TABLET, 'B'), network.fleet.hash_board(ARCHIVES[1], 'B'));
}

#[test]
fn an_archive_shows_the_part_of_a_response_that_a_stalled_link_has_brought() {
    let mut network = create_conflicts();
    network.meet_archive(TABLET);
    let cut = network.fleet.replicas[ARCHIVES[1]].view().visible_cut().clone();
    network.connect(ARCHIVES, 1);
    network.links[0].bytes_per_tick = Some(8_000);
    network.run_until(400, |network| network.links[0].byte_count > 60_000);
    assert_eq!(*network.fleet.replicas[ARCHIVES[1]].view().visible_cut(), cut);
    network.fleet.now.monotonic_ms += 30_000;
    network.fleet.flush(ARCHIVES[1]);
    assert_ne!(*network.fleet.replicas[ARCHIVES[1]].view().visible_cut(), cut);
}

#[test]
fn the_other_archive_continues_a_transfer_or_asks_for_its_upload_and_starts_another() {
    for (is_replicated, expected_counts) in [(true, [1, 0]), (false, [0, 1])] {
        let mut network = create_conflicts();
        connect_archives(&mut network);
        network.links[0].is_stalled = !is_replicated;
        network.dial_archive(TABLET);
        network.run_until(400, |network| network.links[1].get_dialer_progress().expected_entries > 0);
        network.run_for(2_000);
        network.links.clear();
        network.connect([TABLET, ARCHIVES[1]], SATELLITE_ROUND_TRIP_MS);
        network.complete_meetings();
        let paths = [ProtocolPath::TransferResumed, ProtocolPath::TransferStarted];
        assert_eq!(paths.map(|path| network.hubs[ARCHIVES[1]].get_path_count(path)), expected_counts);
        assert_eq!(network.fleet.hash_board(TABLET, 'B'), network.fleet.hash_board(ARCHIVES[1], 'B'));
    }
}
