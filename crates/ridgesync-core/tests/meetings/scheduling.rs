//! No transfer blocks another. The links have 20 kB/s in each direction, a round trip of 700 ms, and unlimited buffers.

use ridgesync_core::{ProtocolPath, SessionConfig};

use crate::fleet::Fleet;
use crate::links::{Network, SATELLITE_ROUND_TRIP_MS};

const ARCHIVE: usize = 0;
const AUTHOR: usize = 1;
const TABLET: usize = 2;

/// The time for which an item may wait behind a bulk transfer, and its trip.
const MAX_PUSH_DELAY_MS: u64 = 2_000 + SATELLITE_ROUND_TRIP_MS / 2;

/// An announcement, a request and a response.
const MAX_UPDATE_DELAY_MS: u64 = 2 * MAX_PUSH_DELAY_MS + SATELLITE_ROUND_TRIP_MS / 2;

fn create_network(replica_sets: &[&str]) -> Network {
    let configure = |config: SessionConfig| SessionConfig {
        is_metered: config.round_trip_ms == SATELLITE_ROUND_TRIP_MS,
        ..config
    };
    Network { relay: true, configure, ..Network::new(Fleet::new(replica_sets), ARCHIVE) }
}

fn connect_by_satellite(network: &mut Network, devices: [usize; 2]) {
    network.connect(devices, SATELLITE_ROUND_TRIP_MS);
    network.links.last_mut().unwrap().latency_ms = SATELLITE_ROUND_TRIP_MS / 2;
}

/// Commits `entry_count` entries that take 1 kB each on a link.
fn fill_board(fleet: &mut Fleet, device: usize, board: char, entry_count: usize) {
    let first_index = fleet.replicas[device].view().visible_cut().count_dots() as usize;
    for index in first_index..first_index + entry_count {
        fleet.create_large_item(device, board, &format!("{device}-{index}"), 1, 1_650);
    }
}

fn measure_duration_ms(network: &mut Network, condition: impl Fn(&Fleet) -> bool) -> u64 {
    let start_ms = network.fleet.now.monotonic_ms;
    network.run_until(400, |network| condition(&network.fleet));
    network.fleet.now.monotonic_ms - start_ms
}

/// Asserts that `reader` shows a new edit of `author` on `board` within `max_delay_ms`.
#[track_caller]
fn assert_delivery(network: &mut Network, [author, reader]: [usize; 2], board: char, max_delay_ms: u64) {
    network.fleet.add(author, &board.to_string());
    let expected = network.fleet.get_count(author, board);
    let delay_ms = measure_duration_ms(network, |fleet| fleet.get_count(reader, board) == expected);
    assert!(delay_ms <= max_delay_ms, "delay_ms {delay_ms} exceeds max_delay_ms {max_delay_ms}");
}

fn run_window(network: &mut Network, devices: [usize; 2], duration_ms: u64) {
    connect_by_satellite(network, devices);
    network.run_for(duration_ms);
    network.links.clear();
}

/// `TABLET` stores A, and has begun to download 1 MB of board X. The archive also has board Y.
fn start_long_join(is_first_round: bool) -> Network {
    let mut network = Network { relay: false, ..create_network(&["*", "AXY", "A"]) };
    fill_board(&mut network.fleet, AUTHOR, 'X', 1_000);
    network.fleet.run_meeting(AUTHOR, ARCHIVE, false);
    connect_by_satellite(&mut network, [TABLET, ARCHIVE]);
    network.run_for(if is_first_round { 0 } else { 10_000 });
    network.fleet.change_replica_set(TABLET, "X", "");
    network.run_for(6_000);
    network
}

#[test]
fn a_new_edit_overtakes_a_join() {
    for is_first_round in [false, true] {
        let mut network = start_long_join(is_first_round);
        for _ in 0..10 {
            assert_delivery(&mut network, [ARCHIVE, TABLET], 'A', MAX_PUSH_DELAY_MS);
        }
        assert_eq!(network.fleet.get_count(TABLET, 'X'), None);
    }
}

#[test]
fn catch_ups_overtake_a_join_which_still_downloads_its_board_once() {
    for is_first_round in [false, true] {
        let mut network = start_long_join(is_first_round);
        network.connect([AUTHOR, ARCHIVE], 1);
        let mut edit_count = 0;
        while network.fleet.get_count(TABLET, 'X').is_none() {
            // The edit on A follows one that the tablet is not sent.
            ["X", "Y"].into_iter().for_each(|board| _ = network.fleet.add(AUTHOR, board));
            assert_delivery(&mut network, [AUTHOR, TABLET], 'A', MAX_UPDATE_DELAY_MS);
            network.run_for(5_000);
            edit_count += 1;
            assert!(network.links[0].byte_count < 1_100_000, "{} B", network.links[0].byte_count);
        }
        assert!(edit_count > 4, "edit_count {edit_count}");
        assert_eq!(network.fleet.hash_board(TABLET, 'X'), network.fleet.hash_board(ARCHIVE, 'X'));
    }
}

#[test]
fn a_joined_board_gets_edits_while_the_other_boards_of_its_join_arrive() {
    let mut network = Network { relay: false, ..create_network(&["*", "AYX", "A"]) };
    fill_board(&mut network.fleet, AUTHOR, 'X', 1_000);
    network.fleet.run_meeting(AUTHOR, ARCHIVE, false);
    network.fleet.change_replica_set(TABLET, "XY", "");
    connect_by_satellite(&mut network, [TABLET, ARCHIVE]);
    network.run_for(6_000);
    assert_delivery(&mut network, [ARCHIVE, TABLET], 'Y', MAX_PUSH_DELAY_MS);
}

#[test]
fn leaving_a_joining_board_ends_its_download() {
    let mut network = start_long_join(true);
    let start_count = network.links[0].byte_count;
    network.fleet.change_replica_set(TABLET, "Y", "X");
    let duration_ms = measure_duration_ms(&mut network, |fleet| fleet.get_count(TABLET, 'Y').is_some());
    network.run_for(30_000);
    let byte_count = network.links[0].byte_count - start_count;
    assert!(duration_ms <= MAX_UPDATE_DELAY_MS && byte_count < 60_000, "{duration_ms} ms, {byte_count} B");
}

#[test]
fn a_download_ends_once_another_path_has_brought_its_data() {
    // A join, a catch-up, an upload and an upload of carried entries.
    for (writer, board, joined) in [(AUTHOR, 'X', "X"), (AUTHOR, 'A', ""), (TABLET, 'A', ""), (3, 'X', "")] {
        let mut network = create_network(&["*", "AX", "A", "X"]);
        let fleet = &mut network.fleet;
        fill_board(fleet, writer, board, 1_000);
        let [holder, receiver] = if writer == AUTHOR { [ARCHIVE, TABLET] } else { [TABLET, ARCHIVE] };
        if writer != holder {
            fleet.run_meeting(holder, writer, true);
        }
        fleet.change_replica_set(TABLET, joined, "");
        connect_by_satellite(&mut network, [TABLET, ARCHIVE]);
        network.run_for(6_000);
        // The link still holds a window of the first catch-up, so the count starts after those bytes.
        let start_count = network.links[0].count_written_bytes();
        network.fleet.run_meeting(receiver, writer, true);
        let byte_count = network.complete_meetings()[0].byte_count - start_count;
        assert!(byte_count < 30_000, "{byte_count} B of writer {writer} on board {board}");
    }
}

#[test]
fn a_short_download_does_not_wait_for_a_long_upload() {
    for has_large_entries in [false, true] {
        let mut network = create_network(&["*", "AB", "AB"]);
        if has_large_entries {
            (0..5).for_each(|index| {
                network.fleet.create_large_item(TABLET, 'B', &index.to_string(), 8, 40_000)
            });
        } else {
            fill_board(&mut network.fleet, TABLET, 'B', 1_000);
        }
        for _ in 0..3 {
            connect_by_satellite(&mut network, [TABLET, ARCHIVE]);
            assert_delivery(
                &mut network,
                [ARCHIVE, TABLET],
                'A',
                MAX_PUSH_DELAY_MS + SATELLITE_ROUND_TRIP_MS,
            );
            assert_delivery(&mut network, [ARCHIVE, TABLET], 'A', SATELLITE_ROUND_TRIP_MS);
            network.links.clear();
        }
        network.meet_archive(TABLET);
        assert_eq!(network.fleet.hash_board(ARCHIVE, 'B'), network.fleet.hash_board(TABLET, 'B'));
    }
}

#[test]
fn a_relay_uploads_a_carried_edit_in_a_window_that_its_own_transfer_fills() {
    for (writer, carried_board) in [(AUTHOR, 'X'), (TABLET, 'X'), (TABLET, 'B')] {
        let (mut network, stranger) = (create_network(&["*", "A", "AB", "BX"]), 3);
        fill_board(&mut network.fleet, writer, 'A', 500);
        network.fleet.run_meeting(AUTHOR, ARCHIVE, false);
        network.fleet.pass_time(60);
        network.fleet.add(stranger, &carried_board.to_string());
        network.fleet.run_meeting(TABLET, stranger, true);
        run_window(&mut network, [TABLET, ARCHIVE], MAX_UPDATE_DELAY_MS);
        assert_eq!(
            network.fleet.get_count(ARCHIVE, carried_board),
            Some(1),
            "writer {writer}, {carried_board}"
        );
    }
}

#[test]
fn a_relay_takes_an_unarchived_edit_in_a_window_that_its_catch_up_fills() {
    let mut network = create_network(&["*", "AX", "A"]);
    fill_board(&mut network.fleet, AUTHOR, 'A', 500);
    network.fleet.run_meeting(AUTHOR, ARCHIVE, false);
    network.fleet.add(AUTHOR, "X");
    run_window(&mut network, [TABLET, AUTHOR], MAX_UPDATE_DELAY_MS);
    network.fleet.run_meeting(TABLET, ARCHIVE, false);
    assert_eq!(network.fleet.get_count(ARCHIVE, 'X'), Some(1));
}

#[test]
fn the_upload_of_one_crew_does_not_delay_the_edit_of_another_at_a_gateway() {
    let (mut network, gateway) = (create_network(&["*", "X", "A", ""]), 3);
    fill_board(&mut network.fleet, AUTHOR, 'X', 1_000);
    network.fleet.pass_time(60);
    network.fleet.add(TABLET, "A");
    [TABLET, AUTHOR].into_iter().for_each(|tablet| _ = network.fleet.run_meeting(tablet, gateway, false));
    connect_by_satellite(&mut network, [gateway, ARCHIVE]);
    network.run_for(MAX_PUSH_DELAY_MS);
    assert_eq!(network.fleet.get_count(ARCHIVE, 'A'), Some(1));
    network.connect([TABLET, gateway], 1);
    network.run_for(5_000);
    assert_delivery(&mut network, [TABLET, ARCHIVE], 'A', MAX_PUSH_DELAY_MS);
}

#[test]
fn a_burst_of_new_entries_does_not_delay_the_edit_of_another_crew() {
    let (mut network, gateway) = (create_network(&["*", "X", "A", ""]), 3);
    connect_by_satellite(&mut network, [gateway, ARCHIVE]);
    [TABLET, AUTHOR].into_iter().for_each(|tablet| network.connect([tablet, gateway], 1));
    network.run_for(10_000);
    for _ in 0..20 {
        fill_board(&mut network.fleet, AUTHOR, 'X', 50);
        network.run_for(100);
    }
    assert_delivery(&mut network, [TABLET, ARCHIVE], 'A', MAX_PUSH_DELAY_MS);
}

#[test]
fn a_gateway_takes_the_boards_of_a_newcomer_only_from_it_and_keeps_forwarding_edits() {
    let (mut network, boards) = (create_network(&["*", "ABCDEFGHIJKZ", "A"]), "BCDEFGHIJK");
    let fleet = &mut network.fleet;
    boards.chars().for_each(|board| fill_board(fleet, AUTHOR, board, 400));
    let [gateway, newcomer] = ["", boards].map(|replica_set| fleet.add_device(replica_set));
    [AUTHOR, TABLET, gateway, newcomer]
        .into_iter()
        .for_each(|device| _ = fleet.run_meeting(device, ARCHIVE, false));
    (0..3).for_each(|_| fleet.pass_time(3 * 86_400));
    (0..=newcomer).for_each(|device| fleet.compact(device));
    connect_by_satellite(&mut network, [gateway, ARCHIVE]);
    network.connect([TABLET, gateway], 1);
    network.connect([AUTHOR, ARCHIVE], 1);
    network.run_for(10_000);
    network.connect([newcomer, gateway], 1);
    network.links[3].bytes_per_tick = Some(4_000);
    for _ in 0..6 {
        network.run_for(5_000);
        network.fleet.add(AUTHOR, "Z");
        assert_delivery(&mut network, [AUTHOR, TABLET], 'A', 3 * SATELLITE_ROUND_TRIP_MS);
    }
    let joiner = network.fleet.add_device(boards);
    network.fleet.run_meeting(joiner, gateway, false);
    assert_eq!(network.fleet.get_status(joiner).joining_board_count, 0);
    assert!(network.links[0].byte_count < 10_000, "{} B on the uplink", network.links[0].byte_count);
}

#[test]
fn a_join_behind_a_gateway_overtakes_the_filling_of_its_cache() {
    let mut network = create_network(&["*", "AXY", "A"]);
    let fleet = &mut network.fleet;
    fill_board(fleet, AUTHOR, 'X', 1_000);
    let [gateway, visitor] = ["", "X"].map(|replica_set| fleet.add_device(replica_set));
    [AUTHOR, TABLET, gateway, visitor]
        .into_iter()
        .for_each(|device| _ = fleet.run_meeting(device, ARCHIVE, false));
    (0..=visitor).for_each(|device| fleet.compact(device));
    fleet.run_meeting(TABLET, gateway, false);
    fleet.meet_briefly(visitor, gateway, 2_000);
    connect_by_satellite(&mut network, [gateway, ARCHIVE]);
    network.connect([TABLET, gateway], 1);
    network.run_for(6_000);
    assert!(network.links[0].byte_count > 60_000);
    assert_delivery(&mut network, [ARCHIVE, TABLET], 'A', MAX_PUSH_DELAY_MS);
    network.fleet.change_replica_set(TABLET, "Y", "");
    let duration_ms = measure_duration_ms(&mut network, |fleet| fleet.get_count(TABLET, 'Y').is_some());
    assert!(duration_ms <= MAX_UPDATE_DELAY_MS, "duration_ms {duration_ms}");
}

#[test]
fn a_live_relay_replaces_an_outdated_snapshot_once_its_peer_has_a_later_one() {
    let mut network = create_network(&["*", "AX", "A", "A", "X"]);
    let (fleet, [relay, stale_holder]) = (&mut network.fleet, [3, 4]);
    let gateway = fleet.add_device("");
    fleet.add(AUTHOR, "X");
    [AUTHOR, TABLET, relay, gateway]
        .into_iter()
        .for_each(|device| _ = fleet.run_meeting(device, ARCHIVE, true));
    [ARCHIVE, TABLET, relay, gateway].into_iter().for_each(|device| fleet.compact(device));
    fleet.change_replica_set(TABLET, "X", "");
    network.connect([TABLET, relay], 1);
    network.run_for(1_000);
    [TABLET, relay].into_iter().for_each(|device| _ = network.fleet.run_meeting(device, stale_holder, true));
    network.connect([relay, gateway], 1);
    network.run_for(55_000);
    assert_eq!(network.fleet.get_count(TABLET, 'X'), None);
    connect_by_satellite(&mut network, [gateway, ARCHIVE]);
    let duration_ms = measure_duration_ms(&mut network, |fleet| fleet.get_count(TABLET, 'X') == Some(1));
    assert!(duration_ms <= 5_000, "duration_ms {duration_ms}");
}

#[test]
fn a_local_link_that_load_has_slowed_down_becomes_local_again() {
    for (has_recovered, is_reconnected) in [(false, false), (true, false), (true, true)] {
        let mut network = create_network(&["*", "AX", "A"]);
        fill_board(&mut network.fleet, AUTHOR, 'A', 100);
        network.fleet.run_meeting(AUTHOR, ARCHIVE, false);
        network.connect([TABLET, ARCHIVE], 10);
        network.links[0].bytes_per_tick = None;
        network.run_for(30_000);
        assert!(network.links[0].get_dialer_progress().is_uplink);
        let start_count = network.links[0].byte_count;
        if is_reconnected {
            network.links.clear();
            network.fleet.pass_time(3_600);
            let stranger = network.fleet.add_device("Z");
            fill_board(&mut network.fleet, stranger, 'Z', 400);
            network.fleet.run_meeting(stranger, ARCHIVE, false);
            network.connect([TABLET, ARCHIVE], 10);
            assert!(!network.complete_meetings()[0].get_dialer_progress().is_uplink);
            continue;
        }
        network.links[0].bytes_per_tick = has_recovered.then_some(50_000);
        network.run_for(60_000);
        let link = &network.links[0];
        assert_eq!(
            [link.get_dialer_progress().is_uplink, link.get_listener_progress().is_uplink],
            [!has_recovered; 2]
        );
        assert!(
            has_recovered || link.byte_count < start_count + 3_000,
            "{} B",
            link.byte_count - start_count
        );
    }
}

#[test]
fn a_large_carried_entry_resumes_beside_large_entries_of_the_relay() {
    let mut network = create_network(&["*", "X", "A"]);
    network.fleet.create_large_item(AUTHOR, 'X', "map", 4, 40_000);
    network.fleet.run_meeting(TABLET, AUTHOR, true);
    for index in 0..6 {
        network.fleet.create_large_item(TABLET, 'A', &index.to_string(), 8, 40_000);
        run_window(&mut network, [TABLET, ARCHIVE], 6_000);
    }
    assert_eq!(network.fleet.hash_board(ARCHIVE, 'X'), network.fleet.hash_board(AUTHOR, 'X'));
}

#[test]
fn steady_uploads_do_not_keep_a_long_catch_up_out_of_short_windows() {
    let mut network = create_network(&["*", "A", "A"]);
    (0..6_000).for_each(|_| _ = network.fleet.add(AUTHOR, "A"));
    network.fleet.run_meeting(AUTHOR, ARCHIVE, false);
    for _ in 0..4 {
        fill_board(&mut network.fleet, TABLET, 'A', 100);
        run_window(&mut network, [TABLET, ARCHIVE], 5_000);
    }
    assert_eq!(network.fleet.get_count(TABLET, 'A'), Some(6_000));
}

#[test]
fn a_long_upload_and_a_long_download_use_both_directions_at_once() {
    let mut network = create_network(&["*", "AB", "AB"]);
    fill_board(&mut network.fleet, AUTHOR, 'A', 600);
    fill_board(&mut network.fleet, TABLET, 'B', 600);
    network.fleet.run_meeting(AUTHOR, ARCHIVE, false);
    connect_by_satellite(&mut network, [TABLET, ARCHIVE]);
    network.complete_meetings();
    let duration_ms = network.fleet.now.monotonic_ms;
    assert!(duration_ms < 36_000, "30 s of data in each direction took {duration_ms} ms");
}

#[test]
fn a_very_slow_link_stays_busy_with_a_catch_up_a_join_and_an_upload() {
    let mut network = create_network(&["*", "AX", "A"]);
    ['A', 'X'].into_iter().for_each(|board| fill_board(&mut network.fleet, AUTHOR, board, 95));
    network.fleet.run_meeting(AUTHOR, ARCHIVE, false);
    network.fleet.change_replica_set(TABLET, "X", "");
    connect_by_satellite(&mut network, [TABLET, ARCHIVE]);
    network.links[0].bytes_per_tick = Some(40);
    network.run_for(20_000);
    fill_board(&mut network.fleet, TABLET, 'A', 100);
    network.complete_meetings();
    let duration_ms = network.fleet.now.monotonic_ms;
    // The upload's first window delays the acknowledgements of the download once.
    assert!(duration_ms < 115_000, "95 s of data took {duration_ms} ms");
}

#[test]
fn a_long_catch_up_follows_a_shorter_upload_as_a_state_transfer_without_a_pause() {
    let mut network = Network { relay: false, ..create_network(&["*", "A", "A"]) };
    let fleet = &mut network.fleet;
    fleet.tuning.min_transfer_gain_bits = 0;
    fleet.restart(ARCHIVE);
    for (device, entry_count) in [(AUTHOR, 5_000), (TABLET, 3_000)] {
        (0..entry_count)
            .for_each(|index| fleet.create_large_item(device, 'A', &format!("{device}-{index}"), 1, 60));
    }
    fleet.run_meeting(AUTHOR, ARCHIVE, false);
    connect_by_satellite(&mut network, [TABLET, ARCHIVE]);
    let link_ms = network.complete_meetings()[0].byte_count as u64 / 20;
    assert_eq!(network.hubs[ARCHIVE].get_path_count(ProtocolPath::TransferStarted), 1);
    let duration_ms = network.fleet.now.monotonic_ms;
    assert!(
        duration_ms <= link_ms + SATELLITE_ROUND_TRIP_MS + 100,
        "duration_ms {duration_ms}, link_ms {link_ms}"
    );
}

#[test]
fn a_crew_of_five_downloads_once_on_a_fast_metered_link_at_any_round_trip() {
    let count_bytes = |tablet_count: usize, round_trip_ms: u64| {
        let mut network = create_network(&["*", "ABC", "AB", "AB", "AB", "AC", "AC"]);
        network.configure = |config| SessionConfig {
            is_metered: config.is_peer_archive,
            relay: !config.is_peer_archive,
            ..config
        };
        for (board, entry_count) in [('A', 140), ('B', 5), ('C', 5)] {
            fill_board(&mut network.fleet, AUTHOR, board, entry_count);
        }
        network.fleet.run_meeting(AUTHOR, ARCHIVE, false);
        let crew = TABLET..TABLET + tablet_count;
        for tablet in crew.clone() {
            network.fleet.add(tablet, "A");
            (TABLET..tablet).for_each(|mate| network.connect([tablet, mate], 1));
        }
        network.run_for(1_000);
        let local_count = network.links.len();
        for tablet in crew {
            network.connect([tablet, ARCHIVE], round_trip_ms);
            let link = network.links.last_mut().unwrap();
            (link.latency_ms, link.bytes_per_tick) = (round_trip_ms / 2, Some(50_000));
        }
        network.complete_meetings()[local_count..].iter().map(|link| link.byte_count).sum::<usize>()
    };
    let [single_bytes, short_bytes, long_bytes] =
        [count_bytes(1, 110), count_bytes(5, 40), count_bytes(5, 110)];
    assert!(
        short_bytes <= long_bytes * 11 / 10 && long_bytes <= single_bytes * 11 / 10,
        "{short_bytes} B at 40 ms, {long_bytes} B at 110 ms, and {single_bytes} B for one tablet"
    );
}

#[test]
fn the_part_of_an_upload_that_follows_the_requests_travels_once() {
    for entry_count in [20, 35, 50, 100] {
        let mut network = create_network(&["*", "A", "A"]);
        fill_board(&mut network.fleet, TABLET, 'A', entry_count);
        connect_by_satellite(&mut network, [TABLET, ARCHIVE]);
        assert_eq!(network.complete_meetings()[0].get_dialer_progress().entries_sent, entry_count as u64);
    }
}

#[test]
fn a_tablet_that_stalls_during_its_claim_follows_the_mate_that_leads_meanwhile() {
    let mut network = create_network(&["*", "A", "A", "A"]);
    fill_board(&mut network.fleet, AUTHOR, 'A', 100);
    network.fleet.run_meeting(AUTHOR, ARCHIVE, false);
    network.configure = |config| SessionConfig {
        is_metered: config.is_peer_archive,
        is_live: !config.is_peer_archive,
        ..config
    };
    network.connect([TABLET + 1, TABLET], 1);
    network.run_for(1_000);
    network.links[0].is_stalled = true;
    [TABLET, TABLET + 1].into_iter().for_each(|tablet| connect_by_satellite(&mut network, [tablet, ARCHIVE]));
    network.run_for(20);
    network.links[2].is_stalled = true;
    network.run_for(1_000);
    // The session on the uplink runs before the one that reads the mate's claim.
    for index in [2, 0] {
        network.links[index].is_stalled = false;
        network.run_for(20);
    }
    let follower_bytes = network.complete_meetings()[2].byte_count;
    assert!(follower_bytes < 10_000, "the follower's uplink has carried {follower_bytes} B");
    assert_eq!(network.fleet.hash_board(TABLET + 1, 'A'), network.fleet.hash_board(ARCHIVE, 'A'));
}
