//! Coalesced catch-ups give the same boards as complete ones, in fewer bytes.

use rand::Rng;
use rand::seq::IndexedRandom;
use ridgesync_core::items::Operation;
use ridgesync_core::store::Store;
use ridgesync_core::{DeviceId, ProtocolPath, Replica, ReplicaConfig, Work};
use serde_json::json;

use crate::fleet::Fleet;
use crate::links::Network;

const ARCHIVE: usize = 6;

/// Devices 0 to 2 write conflicting transactions for the archive. Device 3 then accepts state transfers, and device 4 does not.
fn create_backlog(min_coalesced_count: u32) -> Fleet {
    let mut fleet = Fleet::new(&["ABC", "ABC", "BC", "AB", "AB", "AB", "*"]);
    for (device, min_coalesced_count) in [(3, Some(min_coalesced_count)), (4, None)] {
        let config =
            ReplicaConfig { min_coalesced_count, ..ReplicaConfig::new(DeviceId(device as u32), false, 0) };
        fleet.replicas[device] = Replica::open(config, fleet.replicas[device].store().clone()).unwrap();
    }
    for _ in 0..20_000 {
        let writer = fleet.random.random_range(0..3);
        commit_random_operation(&mut fleet, writer, 12);
        if fleet.random.random_bool(0.02) {
            fleet.run_meeting(writer, ARCHIVE, false);
        }
    }
    (0..6).for_each(|round| _ = fleet.run_meeting(round % 3, ARCHIVE, false));
    fleet
}

fn commit_random_operation(fleet: &mut Fleet, writer: usize, task_count: usize) {
    let boards: Vec<_> = fleet.boards.values().copied().collect();
    let random = &mut fleet.random;
    let item = format!("task-{}", random.random_range(0..task_count));
    let (board, to) = (boards.choose(random), boards.choose(random));
    let fields = json!({*["status", "note"].choose(random).unwrap(): random.random_range(0..1_000)});
    let delta = *[1, -7, 300, i64::MAX / 2, i64::MIN / 2].choose(random).unwrap();
    let operation = match random.random_range(0..20) {
        0..2 => json!({"op": "create", "board": board, "item": item, "fields": fields}),
        2 => json!({"op": "delete", "board": board, "item": item}),
        3..7 => json!({"op": "move", "board": board, "item": item, "to": to}),
        7..10 => {
            json!({"op": "add", "board": board, "item": "supply", "counter": "count", "delta": delta})
        }
        _ => json!({"op": "set", "board": board, "item": item, "fields": fields}),
    };
    fleet.now.wall_s += random.random_range(0..2);
    // Operations that do not fit the writer's boards are refused.
    let _ = fleet.replicas[writer].commit(
        &[serde_json::from_value::<Operation>(operation).unwrap()],
        None,
        fleet.now,
    );
}

fn assert_current(fleet: &Fleet, device: usize) {
    for board in ['A', 'B'] {
        assert_eq!(fleet.hash_board(device, board), fleet.hash_board(ARCHIVE, board));
    }
}

#[test]
fn a_coalesced_catch_up_is_smaller_and_reaches_a_crew_mate() {
    let mut fleet = create_backlog(40);
    let (coalesced_bytes, complete_bytes) =
        (fleet.run_meeting(3, ARCHIVE, false), fleet.run_meeting(4, ARCHIVE, false));
    assert!(coalesced_bytes < complete_bytes * 9 / 10, "{coalesced_bytes} of {complete_bytes}");
    fleet.restart(3);
    fleet.run_meeting(5, 3, false);
    (3..6).for_each(|device| assert_current(&fleet, device));
    for board in ['A', 'B'].map(|name| fleet.boards[&name]) {
        let [coalesced, complete] =
            [3, 4].map(|device| fleet.replicas[device].view().boards()[&board].clone());
        assert_eq!(coalesced.due_items().count(), 0);
        assert!(coalesced.slots().map(|slot| slot.tallies()).eq(complete.slots().map(|slot| slot.tallies())));
    }
}

#[test]
fn windows_shorter_than_a_coalesced_step_still_make_progress() {
    let mut fleet = create_backlog(60);
    assert!((0..40).any(|_| fleet.meet_briefly(3, ARCHIVE, 2_600)));
    assert_current(&fleet, 3);
}

#[test]
fn the_repairs_of_an_upload_refer_to_the_values_that_the_tablet_has() {
    // The board that the tablet lacks has the first slice of each repair.
    let mut fleet = Fleet::new(&["AB", "B", "*"]);
    let [destination, board] = ['A', 'B'].map(|name| fleet.boards[&name]);
    let items = ["a", "b", "c", "d"];
    items.iter().for_each(|item| fleet.create_large_item(0, 'B', item, 2, 1_500));
    fleet.meet_all();
    for item in items {
        fleet.commit(0, json!([{"op": "move", "board": board, "item": item, "to": destination}]));
        fleet.commit(1, json!([{"op": "set", "board": board, "item": item, "fields": {"status": 1}}]));
    }
    fleet.run_meeting(0, 2, false);
    let byte_count = fleet.run_meeting(1, 2, false);
    assert_eq!(fleet.get_status(2).repair_count, 4);
    assert!(byte_count < 1_500, "{byte_count} B, and the values of one item take 1,760 B");
    assert_eq!(fleet.replicas[1].view().boards()[&board], fleet.replicas[2].view().boards()[&board]);
}

const MATES: [usize; 3] = [3, 4, 5];

/// The mates show the same archived cut, one has a further board, and each has edited and moved the tasks that the others have too.
fn create_mates(seed: u64) -> Fleet {
    let mut fleet = Fleet::new(&["ABCD", "ABCD", "BC", "AB", "ABD", "AB", "*"]);
    fleet.random = rand::SeedableRng::seed_from_u64(seed);
    for device in MATES {
        let config = ReplicaConfig::new(DeviceId(device as u32), false, seed);
        let config = ReplicaConfig { min_coalesced_count: Some(40), ..config };
        fleet.replicas[device] = Replica::open(config, fleet.replicas[device].store().clone()).unwrap();
    }
    let task_count = [6, 40, 150][seed as usize % 3];
    let write_history = |fleet: &mut Fleet| {
        for index in 0..2_000 {
            commit_random_operation(fleet, index % 3, task_count);
            if index >= 1_994 || fleet.random.random_bool(0.02) {
                fleet.run_meeting(index % 3, ARCHIVE, false);
            }
        }
    };
    write_history(&mut fleet);
    (0..6).for_each(|round| _ = fleet.run_meeting(MATES[round % 3], ARCHIVE, false));
    (0..150).for_each(|index| commit_random_operation(&mut fleet, MATES[index % 3], task_count));
    write_history(&mut fleet);
    (0..150).for_each(|index| commit_random_operation(&mut fleet, MATES[index % 3], task_count));
    fleet
}

/// The mates all dial the archive, which plans nothing for `wait_ms`. Returns the network once they are current.
fn catch_up_mates(seed: u64, wait_ms: u64) -> Network {
    let mut network = Network::new(create_mates(seed), ARCHIVE);
    MATES.into_iter().for_each(|device| network.dial_archive(device));
    network.links.iter_mut().for_each(|link| link.allow_listener_work(None));
    network.run_for(wait_ms);
    // The waiting sessions have got the repairs of the uploads archived.
    let archive = network.fleet.replicas[ARCHIVE].view();
    assert!(wait_ms == 0 || archive.visible_cut() == archive.archived_cut(), "seed {seed}");
    network.links.iter_mut().for_each(|link| link.allow_listener_work(Some(Work::RelayData)));
    network.complete_meetings();
    network
}

/// All mates have got one transfer, and have the sums of the archive.
fn assert_shared_transfer(network: &mut Network, seed: u64) {
    let get_count = |device: usize, path| network.hubs[device].get_path_count(path);
    assert_eq!(get_count(ARCHIVE, ProtocolPath::TransferShared), 3, "seed {seed}");
    assert_eq!(MATES.map(|device| get_count(device, ProtocolPath::DictionaryFailed)), [0; 3], "seed {seed}");
    let fleet = &mut network.fleet;
    (0..6).for_each(|round| _ = fleet.run_meeting(MATES[round % 3], ARCHIVE, false));
    for device in MATES {
        assert_current(fleet, device);
        assert_eq!(fleet.hash_board(MATES[1], 'D'), fleet.hash_board(ARCHIVE, 'D'));
        for board in ['A', 'B'].map(|name| fleet.boards[&name]) {
            let [actual, expected] = [device, ARCHIVE].map(|device| {
                let state = fleet.replicas[device].view().boards()[&board].clone();
                let slots = state.slots().map(|slot| slot.parse());
                let sums = slots.map(|slot| (slot.tallies, slot.counters.first().map(|counter| counter.sum)));
                sums.collect::<Vec<_>>()
            });
            assert_eq!(actual, expected, "seed {seed}");
        }
    }
}

#[test]
fn mates_that_wait_for_a_planner_share_one_transfer_and_count_their_own_entries_once() {
    for seed in 0..24 {
        let mut network = catch_up_mates(seed, 3_000);
        assert_shared_transfer(&mut network, seed);
    }
}

/// One mate has a long upload, and the archive shares transfers from `request_count` waiting requests on.
fn connect_mates_with_long_upload(seed: u64, request_count: usize) -> Network {
    let mut fleet = create_mates(seed);
    (fleet.tuning.min_sharing_request_count, fleet.tuning.min_transfer_gain_bits) = (request_count, 0);
    fleet.restart(ARCHIVE);
    (0..10).for_each(|index| fleet.create_large_item(MATES[0], 'A', &format!("long-{index}"), 1, 5_000));
    let mut network = Network::new(fleet, ARCHIVE);
    MATES.into_iter().for_each(|device| network.dial_archive(device));
    network.links.iter_mut().for_each(|link| link.allow_listener_work(None));
    network.run_for(1_200);
    network.links.iter_mut().for_each(|link| link.allow_listener_work(Some(Work::RelayData)));
    network
}

#[test]
fn among_many_requests_mates_wait_for_a_long_upload_and_share_one_transfer() {
    for seed in 0..3 {
        let mut network = connect_mates_with_long_upload(seed, 3);
        network.complete_meetings();
        assert_shared_transfer(&mut network, seed);
    }
}

#[test]
fn mates_stop_waiting_for_a_stalled_upload() {
    let mut network = connect_mates_with_long_upload(1, 3);
    network.links[0].is_stalled = true;
    network.run_for(40_000);
    assert!(network.links[1..].iter().all(|link| link.get_dialer_progress().is_current));
    assert_eq!(network.hubs[ARCHIVE].get_path_count(ProtocolPath::TransferShared), 2);
}

#[test]
fn mates_whose_uploads_are_archived_share_one_transfer() {
    for seed in 0..3 {
        let mut network = Network::new(create_mates(seed), ARCHIVE);
        for is_cut in [true, false] {
            network.links.clear();
            MATES.into_iter().for_each(|device| network.dial_archive(device));
            network.links.iter_mut().for_each(|link| link.allow_listener_work(None));
            network.run_for(if is_cut { 5_000 } else { 3_000 });
            assert!(MATES.iter().all(|device| network.fleet.get_status(*device).unarchived_count == 0));
        }
        network.links.iter_mut().for_each(|link| link.allow_listener_work(Some(Work::RelayData)));
        network.complete_meetings();
        assert_shared_transfer(&mut network, seed);
    }
}

#[test]
fn mates_that_need_not_wait_get_their_own_transfers() {
    let network = catch_up_mates(1, 0);
    let counts = [ProtocolPath::TransferShared, ProtocolPath::TransferStarted];
    assert_eq!(counts.map(|path| network.hubs[ARCHIVE].get_path_count(path)), [0, 3]);
}

#[test]
fn compressed_records_keep_the_dictionary_valid_after_their_later_boards_are_left() {
    const TABLET: usize = 3;
    for seed in 0..12 {
        let mut fleet = Fleet::new(&["ABCDEF", "ABCDEF", "BCEF", "ABCDE", "A", "A", "*"]);
        fleet.random = rand::SeedableRng::seed_from_u64(seed);
        let config = ReplicaConfig::new(DeviceId(TABLET as u32), false, seed);
        let config = ReplicaConfig { min_coalesced_count: Some(40), ..config };
        fleet.replicas[TABLET] = Replica::open(config, fleet.replicas[TABLET].store().clone()).unwrap();
        let mut compressed_count = 0;
        for left_boards in ["", "", "E", "D", "C", ""] {
            fleet.change_replica_set(TABLET, "", left_boards);
            for index in 0..3_000 {
                commit_random_operation(&mut fleet, if index % 50 == 0 { TABLET } else { index % 3 }, 40);
                if index >= 2_994 || fleet.random.random_bool(0.1) {
                    fleet.run_meeting(index % 3, ARCHIVE, false);
                }
            }
            let mut network = Network::new(fleet, ARCHIVE);
            network.dial_archive(TABLET);
            network.complete_meetings();
            assert_eq!(network.hubs[TABLET].get_path_count(ProtocolPath::DictionaryFailed), 0, "seed {seed}");
            fleet = network.fleet;
            fleet.run_meeting(TABLET, ARCHIVE, false);
            assert_current(&fleet, TABLET);
            let view = fleet.replicas[TABLET].view();
            let slots = view.boards().values().flat_map(|state| state.slots());
            compressed_count += slots.filter(|slot| slot.parse().is_compressed).count();
        }
        assert!(compressed_count > 0, "seed {seed}");
    }
}

#[test]
fn a_transfer_survives_the_eviction_of_an_entry_that_was_shown_since_its_request() {
    let mut network = Network::new(create_backlog(40), ARCHIVE);
    let (tablet, mate) = (3, 5);
    network.dial_archive(tablet);
    network.links[0].allow_listener_work(None);
    network.run_for(5_000);
    let late = network.fleet.add(mate, "A");
    [tablet, ARCHIVE].into_iter().for_each(|receiver| network.fleet.copy_entry(late, mate, receiver));
    // A node's sessions read the log of a later view than theirs.
    let mut store = network.fleet.replicas[tablet].store().clone();
    store.remove_dots(&[late].into_iter().collect()).unwrap();
    network.links[0].dialer_store = Some(store);
    network.links[0].allow_listener_work(Some(Work::RelayData));
    network.run_until(400, |network| {
        let path_count = network.hubs[ARCHIVE].get_path_count(ProtocolPath::TransferStarted);
        path_count > 0 && network.links[0].get_dialer_progress().expected_entries > 0
    });
    network.links[0].dialer_store = None;
    network.complete_meetings();
    assert_current(&network.fleet, tablet);
}
