//! Catch-ups and joins from the epochs of an archive.

use ridgesync_core::items::Operation;
use ridgesync_core::local::{apply_deliveries, run_meeting_over};
use ridgesync_core::store::{Store, Table};
use ridgesync_core::{Delivery, DeviceId, ProtocolPath, Replica, ReplicaConfig, Work};
use serde_json::json;

use crate::fleet::Fleet;
use crate::links::{Network, SATELLITE_ROUND_TRIP_MS};

const ARCHIVES: [usize; 2] = [0, 1];
const AUTHOR: usize = 2;
const TABLET: usize = 3;
const TASK_COUNT: u64 = 100;
const MIN_ENTRY_COUNT: u32 = 200;

/// Connected archives, and two tablets that show an epoch with `TASK_COUNT` tasks on A.
fn create_network() -> Network {
    let mut fleet = Fleet::new(&["*", "*", "ABC", "AB"]);
    (fleet.tuning.uses_epochs, fleet.tuning.min_join_delta_length) = (true, 1_000);
    let board = fleet.boards[&'A'];
    let create_task = |index| json!({"op": "create", "board": board, "item": format!("task-{index}")});
    fleet.commit(AUTHOR, (0..TASK_COUNT).map(create_task).collect());
    fleet.meet_all();
    [ARCHIVES[0], ARCHIVES[1], AUTHOR].into_iter().for_each(|device| fleet.restart(device));
    let mut network = Network::new(fleet, ARCHIVES[0]);
    restart_tablet(&mut network, Some(MIN_ENTRY_COUNT));
    network.connect(ARCHIVES, 1);
    seal_epoch(&mut network);
    network
}

fn restart_tablet(network: &mut Network, min_coalesced_count: Option<u32>) {
    let fleet = &mut network.fleet;
    let config = ReplicaConfig::new(DeviceId(TABLET as u32), false, fleet.now.monotonic_ms + 1_000);
    let config = ReplicaConfig { min_coalesced_count, tuning: fleet.tuning, ..config };
    fleet.replicas[TABLET] = Replica::open(config, fleet.replicas[TABLET].store().clone()).unwrap();
    network.hubs[TABLET] = Default::default();
}

fn seal_epoch(network: &mut Network) {
    let (archive, now) = (&mut network.fleet.replicas[ARCHIVES[0]], network.fleet.now);
    let deliveries = network.hubs[ARCHIVES[0]].seal_epoch(&archive.view(), archive.store(), now).unwrap();
    apply_deliveries(archive, deliveries, now).unwrap();
    network.run_for(1_500);
}

/// The author uploads `entry_count` entries on `board` to `archive`: new items, and additions to the supply.
fn upload_entries(network: &mut Network, archive: usize, board: char, entry_count: usize) {
    let first_index = network.fleet.replicas[AUTHOR].view().visible_cut().count_dots();
    for index in first_index..first_index + entry_count as u64 / 2 {
        network.fleet.create_large_item(AUTHOR, board, &format!("item-{index}"), 1, 200);
        network.fleet.add(AUTHOR, &board.to_string());
    }
    network.connect([AUTHOR, archive], 1);
    complete_meeting(network);
}

/// Runs until the last link's meeting is complete, cuts that link, and returns its bytes.
fn complete_meeting(network: &mut Network) -> usize {
    network.run_until(400, |network| network.links.last().unwrap().get_dialer_progress().is_complete);
    network.links.pop().unwrap().byte_count
}

fn catch_up(network: &mut Network, archive: usize) -> usize {
    network.connect([TABLET, archive], SATELLITE_ROUND_TRIP_MS);
    complete_meeting(network)
}

/// Dials `archive`, and runs until that link has carried `byte_count` bytes or the tablet is current.
fn begin_catch_up(network: &mut Network, archive: usize, byte_count: usize) {
    network.connect([TABLET, archive], SATELLITE_ROUND_TRIP_MS);
    network.run_until(400, |network| {
        let link = network.links.last().unwrap();
        link.byte_count >= byte_count || link.get_dialer_progress().is_current
    });
}

fn count_paths<const COUNT: usize>(network: &Network, paths: [ProtocolPath; COUNT]) -> [u64; COUNT] {
    paths.map(|path| network.hubs.iter().map(|hub| hub.get_path_count(path)).sum())
}

/// The deltas that have begun with a base and without one, and the state transfers.
fn count_forms(network: &Network) -> [u64; 3] {
    count_paths(
        network,
        [ProtocolPath::DeltaWithBase, ProtocolPath::DeltaWithoutBase, ProtocolPath::TransferStarted],
    )
}

#[track_caller]
fn assert_equal_boards(network: &Network, archive: usize, boards: &str) {
    for board in boards.chars() {
        assert_eq!(
            network.fleet.hash_board(TABLET, board),
            network.fleet.hash_board(archive, board),
            "{board}"
        );
    }
}

#[test]
fn a_delta_has_the_repairs_of_the_upload_and_makes_the_tablet_current() {
    for is_connected in [true, false] {
        let mut network = create_network();
        network.links.truncate(is_connected.into());
        let [source, destination] = ['A', 'B'].map(|name| network.fleet.boards[&name]);
        for item in (0..TASK_COUNT).map(|index| format!("task-{index}")) {
            network
                .fleet
                .commit(AUTHOR, json!([{"op": "move", "board": source, "item": item, "to": destination}]));
            network
                .fleet
                .commit(TABLET, json!([{"op": "set", "board": source, "item": item, "fields": {"a": 1}}]));
        }
        upload_entries(&mut network, ARCHIVES[0], 'A', 600);
        network.fleet.now.wall_s += 60;
        begin_catch_up(&mut network, ARCHIVES[0], usize::MAX);
        assert_equal_boards(&network, ARCHIVES[0], "AB");
        let status = network.fleet.get_status(TABLET);
        // An archive that is cut off from the other is only as fresh as their last contact.
        let expected_s = network.fleet.now.wall_s - if is_connected { 0 } else { 60 };
        assert_eq!((status.repair_count, status.current_as_of_s), (0, Some(expected_s)));
        assert_eq!(count_forms(&network), [0, 1, 0]);
        assert!(is_connected || count_paths(&network, [ProtocolPath::DeltaAccompanied]) == [1]);
        assert_eq!(network.fleet.get_status(ARCHIVES[0]).repair_count, TASK_COUNT);
    }
}

#[test]
fn a_delta_is_one_step_that_keeps_the_commits_made_while_it_arrives() {
    let mut network = create_network();
    upload_entries(&mut network, ARCHIVES[0], 'A', 600);
    network.fleet.add(TABLET, "AB");
    begin_catch_up(&mut network, ARCHIVES[0], 10_000);
    // The delta overwrites the supply of A, and after the upload also that of B, but not this task.
    network.fleet.add(TABLET, "AB");
    let board = network.fleet.boards[&'A'];
    network
        .fleet
        .commit(TABLET, json!([{"op": "set", "board": board, "item": "task-0", "fields": {"a": 1}}]));
    network.links.last_mut().unwrap().latency_ms = 2_000;
    network.run_until(400, |network| network.fleet.get_count(TABLET, 'A') != Some(2));
    assert_eq!(['A', 'B'].map(|board| network.fleet.get_count(TABLET, board)), [Some(302), Some(2)]);
    complete_meeting(&mut network);
    restart_tablet(&mut network, Some(MIN_ENTRY_COUNT));
    assert_equal_boards(&network, ARCHIVES[0], "AB");
    assert_eq!(count_forms(&network), [0, 1, 0]);
}

#[test]
fn an_interrupted_delta_continues_after_restarts_and_at_the_other_archive() {
    let create_backlog = || {
        let mut network = create_network();
        upload_entries(&mut network, ARCHIVES[0], 'A', 1_200);
        network
    };
    let whole_length = catch_up(&mut create_backlog(), ARCHIVES[0]);
    for window_length in [7_001, 12_345, 30_000] {
        let (mut network, mut meeting_count) = (create_backlog(), 0);
        while network.fleet.get_count(TABLET, 'A') == Some(0) {
            begin_catch_up(&mut network, ARCHIVES[meeting_count % 2], window_length);
            network.links.pop();
            restart_tablet(&mut network, Some(MIN_ENTRY_COUNT));
            // Later epochs do not change the staged delta.
            upload_entries(&mut network, ARCHIVES[0], 'B', 2);
            seal_epoch(&mut network);
            meeting_count += 1;
            // A meeting loses its opening and one frame.
            assert!(meeting_count <= whole_length.div_ceil(window_length - 5_000), "{window_length}");
        }
        assert_eq!(network.fleet.get_count(TABLET, 'A'), Some(600));
        assert_eq!(count_paths(&network, [ProtocolPath::DeltaResumed]), [meeting_count as u64 - 1]);
        catch_up(&mut network, ARCHIVES[1]);
        assert_equal_boards(&network, ARCHIVES[1], "AB");
        assert_eq!(count_forms(&network), [0, 1, 0]);
    }
}

#[test]
fn a_restarted_archive_continues_a_delta() {
    let mut network = create_network();
    upload_entries(&mut network, ARCHIVES[0], 'A', 600);
    begin_catch_up(&mut network, ARCHIVES[0], 20_000);
    network.restart_archive();
    catch_up(&mut network, ARCHIVES[0]);
    assert_eq!((count_forms(&network), count_paths(&network, [ProtocolPath::DeltaResumed])), ([0; 3], [1]));
    assert_equal_boards(&network, ARCHIVES[0], "AB");
}

/// The rows of the tablet's cache that are long enough to be staged bytes.
fn list_long_rows(network: &Network) -> Vec<(Vec<u8>, Vec<u8>)> {
    let mut rows = Vec::new();
    let visit = &mut |key: &[u8], value: &[u8]| {
        rows.extend((value.len() >= 1_000).then(|| (key.to_vec(), value.to_vec())))
    };
    network.fleet.replicas[TABLET].store().scan_table(Table::Baselines, visit).unwrap();
    rows
}

#[test]
fn damaged_staged_bytes_are_replaced_by_steps_and_the_next_catch_up_is_a_delta_again() {
    let mut network = create_network();
    upload_entries(&mut network, ARCHIVES[0], 'A', 600);
    begin_catch_up(&mut network, ARCHIVES[0], 20_000);
    network.links.pop();
    let (key, mut value) = list_long_rows(&network).pop().unwrap();
    value[500] ^= 1;
    let (tablet, now) = (&mut network.fleet.replicas[TABLET], network.fleet.now);
    apply_deliveries(tablet, vec![Delivery::Cache(key, Some(value))], now).unwrap();
    catch_up(&mut network, ARCHIVES[0]);
    assert_eq!((count_forms(&network), count_paths(&network, [ProtocolPath::DeltaLost])), ([0, 1, 0], [1]));
    assert_equal_boards(&network, ARCHIVES[0], "AB");
    upload_entries(&mut network, ARCHIVES[0], 'A', 600);
    catch_up(&mut network, ARCHIVES[0]);
    assert_eq!((count_forms(&network), list_long_rows(&network)), ([0, 2, 0], Vec::new()));
}

#[test]
fn a_tablet_that_cannot_replay_another_archives_delta_takes_steps() {
    // The tablet refuses a long delta after its header, and a short one at its installation.
    for item_length in [20_000, 1] {
        let mut network = create_network();
        network.links.clear();
        let other = network.fleet.add_device("AB");
        network.fleet.run_meeting(other, AUTHOR, false);
        (0..400).for_each(|_| _ = network.fleet.add(other, "A"));
        network.fleet.create_large_item(other, 'B', "large", 1, item_length);
        network.connect([other, ARCHIVES[1]], 1);
        complete_meeting(&mut network);
        upload_entries(&mut network, ARCHIVES[0], 'A', 600);
        catch_up(&mut network, ARCHIVES[0]);
        catch_up(&mut network, ARCHIVES[1]);
        assert_eq!(count_paths(&network, [ProtocolPath::DeltaLost, ProtocolPath::TransferStarted]), [1, 0]);
        assert_eq!(network.fleet.get_count(TABLET, 'A'), Some(700));
    }
}

#[test]
fn a_delta_leaves_a_base_that_outlasts_local_commits_and_restarts() {
    let mut network = create_network();
    for round in 0..4 {
        upload_entries(&mut network, ARCHIVES[0], 'A', 600);
        let board = network.fleet.boards[&'A'];
        let edit = |item: &str| json!([{"op": "set", "board": board, "item": item, "fields": {"a": round}}]);
        network.fleet.commit(TABLET, edit("task-1"));
        begin_catch_up(&mut network, ARCHIVES[0], 10_000);
        // Overwriting then does not give A at the epoch.
        if round == 2 {
            network.fleet.commit(TABLET, edit("task-2"));
        }
        complete_meeting(&mut network);
        if round % 2 == 1 {
            network.fleet.compact(TABLET);
        }
        restart_tablet(&mut network, Some(MIN_ENTRY_COUNT));
        assert_eq!(count_forms(&network), [round, 1, 0]);
        assert_equal_boards(&network, ARCHIVES[0], "AB");
    }
}

#[test]
fn a_tablet_that_takes_steps_gets_a_base_and_advances_it() {
    let mut network = create_network();
    for _ in 0..8 {
        upload_entries(&mut network, ARCHIVES[0], 'A', 20);
        seal_epoch(&mut network);
        catch_up(&mut network, ARCHIVES[0]);
        network.fleet.pass_time(900);
    }
    assert_eq!(count_forms(&network), [0; 3]);
    upload_entries(&mut network, ARCHIVES[0], 'A', 600);
    begin_catch_up(&mut network, ARCHIVES[0], 20_000);
    network.links.pop();
    restart_tablet(&mut network, Some(MIN_ENTRY_COUNT));
    catch_up(&mut network, ARCHIVES[0]);
    let failures = count_paths(&network, [ProtocolPath::DeltaLost]);
    assert_eq!((count_forms(&network), failures), ([1, 0, 0], [0]));
    assert_equal_boards(&network, ARCHIVES[0], "AB");
}

#[test]
fn a_repeated_request_counts_once_whichever_copy_the_tablet_shows() {
    for shown_index in [None, Some(0), Some(1)] {
        let mut network = create_network();
        let backup = network.fleet.replicas[AUTHOR].store().clone();
        let addition = json!([{"op": "add", "board": network.fleet.boards[&'B'], "item": "supply", "counter": "count", "delta": 7}]);
        let operations: Vec<Operation> = serde_json::from_value(addition).unwrap();
        for index in 0..2 {
            let fleet = &mut network.fleet;
            fleet.replicas[AUTHOR] = fleet.open_replica(AUTHOR, false, backup.clone());
            fleet.now.wall_s += 10;
            let dot = fleet.replicas[AUTHOR].commit(&operations, Some("request"), fleet.now).unwrap();
            fleet.flush(AUTHOR);
            fleet.copy_entry(dot, AUTHOR, ARCHIVES[0]);
            if shown_index == Some(index) {
                fleet.copy_entry(dot, AUTHOR, TABLET);
            }
        }
        upload_entries(&mut network, ARCHIVES[0], 'A', 600);
        catch_up(&mut network, ARCHIVES[0]);
        assert_eq!(['A', 'B'].map(|board| network.fleet.get_count(TABLET, board)), [Some(300), Some(7)]);
        assert!(shown_index.is_some() || count_forms(&network) == [0, 1, 0]);
        // The tablet knows which copy its boards exclude, so it subtracts none later.
        catch_up(&mut network, ARCHIVES[1]);
        assert_equal_boards(&network, ARCHIVES[1], "AB");
    }
}

#[test]
fn a_board_that_is_created_or_left_within_an_interrupted_delta_does_not_restart_it() {
    let mut network = create_network();
    upload_entries(&mut network, ARCHIVES[0], 'A', 600);
    begin_catch_up(&mut network, ARCHIVES[0], 20_000);
    network.links.pop();
    network.fleet.change_replica_set(TABLET, "", "B");
    let board = network.fleet.replicas[TABLET].create_board("D").unwrap();
    network.fleet.boards.insert('D', board);
    network.fleet.create_large_item(TABLET, 'D', "item", 1, 10);
    catch_up(&mut network, ARCHIVES[0]);
    assert_eq!(
        (count_forms(&network), count_paths(&network, [ProtocolPath::DeltaResumed])),
        ([0, 1, 0], [1])
    );
    assert_equal_boards(&network, ARCHIVES[0], "AD");
    assert_eq!(network.fleet.get_count(TABLET, 'B'), None);
}

#[test]
fn short_catch_ups_and_those_without_coalescing_are_steps() {
    for (min_count, board) in [(Some(MIN_ENTRY_COUNT), 'C'), (Some(601), 'A'), (None, 'A')] {
        let mut network = create_network();
        restart_tablet(&mut network, min_count);
        upload_entries(&mut network, ARCHIVES[0], board, 600);
        catch_up(&mut network, ARCHIVES[0]);
        assert_eq!(count_forms(&network), [0; 3]);
        assert_equal_boards(&network, ARCHIVES[0], "AB");
    }
}

#[test]
fn a_delta_does_not_wait_for_the_planners() {
    let mut network = create_network();
    upload_entries(&mut network, ARCHIVES[0], 'A', 600);
    network.dial_archive(TABLET);
    network.links.last_mut().unwrap().allow_listener_work(Some(Work::Delta));
    network.run_until(400, |network| network.fleet.get_count(TABLET, 'A') == Some(300));
    assert_eq!(count_forms(&network), [0, 1, 0]);
}

#[test]
fn a_stalled_sealer_costs_its_timeout_and_the_rest_follows_the_delta() {
    let mut network = create_network();
    network.links.clear();
    upload_entries(&mut network, ARCHIVES[0], 'A', 600);
    let (archive, now) = (&network.fleet.replicas[ARCHIVES[0]], network.fleet.now);
    let mut sealer = network.hubs[ARCHIVES[0]].create_sealer(|| ());
    sealer.seal_archived_cut(&archive.view(), archive.store(), now).unwrap();
    upload_entries(&mut network, ARCHIVES[0], 'B', 20);
    begin_catch_up(&mut network, ARCHIVES[0], usize::MAX);
    assert_eq!(
        (count_forms(&network), count_paths(&network, [ProtocolPath::EpochTimedOut])),
        ([0, 1, 0], [1])
    );
    assert_equal_boards(&network, ARCHIVES[0], "AB");
}

#[test]
fn the_repairs_of_later_uploads_accompany_a_delta_only_while_they_are_few() {
    for (max_repair_count, expected_count) in [(48, 1), (0, 0)] {
        let mut network = create_network();
        network.links.clear();
        network.fleet.tuning.max_undivided_repair_count = max_repair_count;
        network.fleet.restart(ARCHIVES[0]);
        let editor = network.fleet.add_device("A");
        network.fleet.run_meeting(editor, AUTHOR, false);
        upload_entries(&mut network, ARCHIVES[0], 'A', 600);
        let mut sealer = network.hubs[ARCHIVES[0]].create_sealer(|| ());
        let mut seal_epoch = |network: &Network| {
            let archive = &network.fleet.replicas[ARCHIVES[0]];
            sealer.seal_archived_cut(&archive.view(), archive.store(), network.fleet.now).unwrap();
        };
        seal_epoch(&network);
        network.fleet.add(TABLET, "A");
        network.dial_archive(TABLET);
        network.run_for(2_000);
        let fleet = &mut network.fleet;
        let [source, destination] = ['A', 'B'].map(|name| fleet.boards[&name]);
        for (author, operation) in [
            (AUTHOR, json!({"op": "move", "board": source, "item": "task-0", "to": destination})),
            (editor, json!({"op": "set", "board": source, "item": "task-0", "fields": {"a": 1}})),
        ] {
            let dot = fleet.commit(author, json!([operation]));
            fleet.copy_entry(dot, author, ARCHIVES[0]);
        }
        seal_epoch(&network);
        network.run_until(400, |network| network.links[0].get_dialer_progress().is_current);
        assert_eq!(count_paths(&network, [ProtocolPath::DeltaAccompanied]), [expected_count]);
        assert_equal_boards(&network, ARCHIVES[0], "AB");
        assert_eq!((count_forms(&network), network.fleet.get_status(TABLET).repair_count), ([0, 1, 0], 0));
    }
}

#[test]
fn an_interrupted_join_continues_at_the_other_archive_and_becomes_current() {
    let mut network = create_network();
    upload_entries(&mut network, ARCHIVES[0], 'C', 600);
    network.fleet.change_replica_set(TABLET, "C", "");
    network.dial_archive(TABLET);
    network.run_until(400, |network| network.links[1].byte_count > 20_000);
    network.links.pop();
    restart_tablet(&mut network, Some(MIN_ENTRY_COUNT));
    upload_entries(&mut network, ARCHIVES[0], 'C', 20);
    assert_eq!(network.fleet.get_count(TABLET, 'C'), None);
    catch_up(&mut network, ARCHIVES[1]);
    assert_eq!(count_paths(&network, [ProtocolPath::DeltaJoin, ProtocolPath::DeltaResumed]), [1, 1]);
    assert_equal_boards(&network, ARCHIVES[1], "ABC");
    assert_eq!(list_long_rows(&network), []);
}

#[test]
fn the_bytes_of_a_join_are_removed_once_its_board_is_left() {
    let mut network = create_network();
    upload_entries(&mut network, ARCHIVES[0], 'C', 600);
    network.fleet.change_replica_set(TABLET, "C", "");
    network.dial_archive(TABLET);
    network.run_until(400, |network| network.links[1].byte_count > 20_000);
    network.links.pop();
    network.fleet.pass_time(60);
    assert_ne!(list_long_rows(&network), []);
    network.fleet.change_replica_set(TABLET, "", "C");
    network.fleet.pass_time(60);
    assert_eq!(list_long_rows(&network), []);
}

#[test]
fn a_board_with_entries_outside_every_epoch_is_joined_by_a_snapshot_beside_the_delta() {
    let mut network = create_network();
    network.links.clear();
    network.fleet.add(ARCHIVES[0], "B");
    let joiner = network.fleet.add_device("AB");
    network.dial_archive(joiner);
    complete_meeting(&mut network);
    assert_eq!(count_paths(&network, [ProtocolPath::DeltaJoin]), [1]);
    assert_eq!(network.fleet.hash_board(joiner, 'A'), network.fleet.hash_board(ARCHIVES[0], 'A'));
    assert_eq!(network.fleet.get_count(joiner, 'B'), Some(1));
}

#[test]
fn no_changed_bit_of_a_meeting_with_a_delta_causes_a_panic() {
    let mut network = create_network();
    network.links.clear();
    (0..2 * MIN_ENTRY_COUNT).for_each(|_| _ = network.fleet.add(AUTHOR, "AB"));
    network.fleet.run_meeting(AUTHOR, ARCHIVES[0], false);
    let stores = [TABLET, ARCHIVES[0]].map(|device| network.fleet.replicas[device].store().clone());
    for changed_offset in 0.. {
        network.fleet.replicas[TABLET] = network.fleet.open_replica(TABLET, false, stores[0].clone());
        restart_tablet(&mut network, Some(MIN_ENTRY_COUNT));
        let mut archive = network.fleet.open_replica(ARCHIVES[0], true, stores[1].clone());
        let mut offset = 0;
        let change_byte = |bytes: &mut Vec<u8>| {
            for byte in bytes {
                *byte ^= if offset == changed_offset { 1 << (offset % 8) } else { 0 };
                offset += 1;
            }
        };
        let (tablet, now) = (&mut network.fleet.replicas[TABLET], network.fleet.now);
        let result = run_meeting_over(tablet, &mut archive, false, now, change_byte);
        if offset <= changed_offset {
            assert!(result.unwrap() && network.fleet.get_count(TABLET, 'A') == Some(400));
            break;
        }
    }
}
