//! Tablets that reach the archive only through relays.

use ridgesync_core::{ProtocolPath, SessionConfig};

use crate::fleet::Fleet;
use crate::links::{Network, SATELLITE_ROUND_TRIP_MS};

pub const ARCHIVE: usize = 0;
pub const DISPATCHER: usize = 1;
pub const CREW: [usize; 2] = [2, 3];

/// The dispatcher adds 1 on A and B, and meets the archive.
fn dispatch(fleet: &mut Fleet) {
    fleet.add(DISPATCHER, "AB");
    fleet.run_meeting(DISPATCHER, ARCHIVE, false);
}

/// Meetings from the crew along `relays` to the archive, and back.
pub fn run_round_trip(fleet: &mut Fleet, relays: &[usize]) {
    let meet_crew = |fleet: &mut Fleet| {
        CREW.into_iter().for_each(|tablet| _ = fleet.run_meeting(tablet, relays[0], true))
    };
    let chain = [relays, &[ARCHIVE]].concat();
    meet_crew(fleet);
    for pair in chain.windows(2).chain(chain.windows(2).rev().skip(1)) {
        fleet.run_meeting(pair[0], pair[1], true);
    }
    meet_crew(fleet);
}

#[test]
fn a_crew_beyond_retention_catches_up_in_two_round_trips_of_new_relays() {
    // A relay with boards of its own carries snapshots, and one without keeps the crew's boards.
    for replica_sets in [&[""][..], &["Z"], &["", ""], &["Z", ""], &["", "Z"], &["Z", "Z", "Z"]] {
        let mut fleet = Fleet::new(&["*", "ABZ", "AB", "AB"]);
        for _ in 0..10 {
            dispatch(&mut fleet);
            fleet.pass_day();
        }
        fleet.add(CREW[0], "A");
        let relays: Vec<usize> = replica_sets.iter().map(|boards| fleet.add_device(boards)).collect();
        relays.iter().for_each(|&relay| _ = fleet.run_meeting(relay, ARCHIVE, true));
        (0..2).for_each(|_| run_round_trip(&mut fleet, &relays));
        for device in [ARCHIVE, CREW[0], CREW[1]] {
            let counts = ['A', 'B'].map(|board| fleet.get_count(device, board));
            assert_eq!(counts, [Some(11), Some(10)], "device {device} with relays {replica_sets:?}");
        }
    }
}

#[test]
fn an_archive_refills_expired_history_through_relays() {
    let mut fleet = Fleet::new(&["*", "Z", "AB", "AB"]);
    let relays = [fleet.add_device("Z"), fleet.add_device("")];
    for _ in 0..10 {
        CREW.into_iter().for_each(|tablet| _ = fleet.add(tablet, "AB"));
        run_round_trip(&mut fleet, &relays);
        fleet.pass_day();
    }
    fleet.replicas[ARCHIVE] = fleet.open_replica(ARCHIVE, true, Default::default());
    fleet.run_meeting(DISPATCHER, ARCHIVE, true);
    for _ in 0..2 {
        run_round_trip(&mut fleet, &relays);
        fleet.pass_day();
    }
    assert_eq!(['A', 'B'].map(|board| fleet.get_count(ARCHIVE, board)), [Some(20); 2]);

    // The relays drop that history again once the archive has it.
    (0..2).for_each(|_| run_round_trip(&mut fleet, &relays));
    relays.into_iter().for_each(|relay| fleet.compact(relay));
    assert!(fleet.get_status(relays[0]).relay_bytes < 200, "{:?}", fleet.get_status(relays[0]));
}

#[test]
fn a_gateway_shows_none_of_its_boards_and_they_create_no_dependency() {
    let mut fleet = Fleet::new(&["*", "AB", "AB", "AB"]);
    let gateway = fleet.add_device("");
    dispatch(&mut fleet);
    run_round_trip(&mut fleet, &[gateway]);
    let (view, status) = (fleet.replicas[gateway].view(), fleet.get_status(gateway));
    assert_eq!((view.boards().len(), status.active_board_count, status.joining_board_count), (0, 0, 0));
    assert_eq!(view.cursor().change_count, 0);
    assert!(view.get_board(fleet.boards[&'A']).is_err() && status.relay_bytes > 0);

    // Its first own entry is shown by a device that has nothing else of the fleet.
    let board = fleet.replicas[gateway].create_board("own").unwrap();
    fleet.boards.insert('G', board);
    let dot = fleet.commit(gateway, serde_json::json!([{"op": "create", "board": board, "item": "task"}]));
    let other_archive = fleet.add_device("*");
    fleet.copy_entry(dot, gateway, other_archive);
    assert!(fleet.replicas[other_archive].view().visible_cut().contains(dot));
}

#[test]
fn a_gateway_serves_a_catch_up_in_the_bytes_of_an_archive_and_continues_its_transfer() {
    let mut fleet = Fleet::new(&["*", "AB", "AB", "AB", "AB", ""]);
    let (gateway, third_tablet) = (5, 4);
    fleet.tuning.min_transfer_gain_bits = 0;
    [ARCHIVE, gateway].into_iter().for_each(|device| fleet.restart(device));
    (0..5_000).for_each(|index| fleet.create_large_item(DISPATCHER, 'A', &index.to_string(), 1, 60));
    dispatch(&mut fleet);
    let mut network = Network { relay: true, ..Network::new(fleet, ARCHIVE) };
    network.configure =
        |config| ridgesync_core::SessionConfig { is_metered: true, relay: !config.is_dialer, ..config };
    network.meet_archive(gateway);
    let archive_bytes = network.meet_archive(CREW[0]);
    network.connect([CREW[1], gateway], SATELLITE_ROUND_TRIP_MS);
    let gateway_bytes = network.complete_meetings()[0].byte_count;
    assert!(gateway_bytes < archive_bytes * 21 / 20, "{gateway_bytes} against {archive_bytes}");

    network.interrupt_meeting([third_tablet, ARCHIVE], archive_bytes / 2);
    network.connect([third_tablet, gateway], SATELLITE_ROUND_TRIP_MS);
    assert!(network.complete_meetings()[0].byte_count < archive_bytes * 6 / 10);
    assert_eq!(network.hubs[gateway].get_path_count(ProtocolPath::TransferResumed), 1);
    for tablet in [CREW[1], third_tablet] {
        assert_eq!(network.fleet.hash_board(tablet, 'A'), network.fleet.hash_board(ARCHIVE, 'A'));
    }
}

#[test]
fn boards_and_snapshots_for_other_devices_stay_within_the_relay_budget() {
    const BUDGET_BYTES: u64 = 100_000;
    for replica_set in ["", "Z"] {
        let mut fleet = Fleet::new(&["*", "ABCDEFGHZ"]);
        "ABCDEFGH".chars().for_each(|board| fleet.create_large_item(DISPATCHER, board, "note", 1, 20_000));
        fleet.run_meeting(DISPATCHER, ARCHIVE, false);
        fleet.compact(ARCHIVE);
        let (relay, joiner) = (fleet.add_device(replica_set), fleet.add_device("ABCDEFGH"));
        fleet.set_relay_budget(relay, BUDGET_BYTES);
        fleet.run_meeting(relay, ARCHIVE, true);
        fleet.run_meeting(joiner, relay, true);
        fleet.run_meeting(relay, ARCHIVE, true);
        let relay_bytes = fleet.get_status(relay).relay_bytes;
        assert!(
            (60_000..=BUDGET_BYTES).contains(&relay_bytes),
            "relay_bytes {relay_bytes} with {replica_set:?}"
        );
        fleet.run_meeting(joiner, relay, true);
        assert_eq!(fleet.get_status(joiner).active_board_count, 3);
    }
}

#[test]
fn a_relay_with_a_small_budget_takes_the_latest_history() {
    let mut fleet = Fleet::new(&["*", "AB", "AB"]);
    for index in 0..2_000 {
        fleet.now.wall_s += 1;
        fleet.create_large_item(DISPATCHER, 'A', &index.to_string(), 1, 100);
        if index == 1_800 {
            fleet.run_meeting(CREW[0], DISPATCHER, false);
        }
    }
    fleet.run_meeting(DISPATCHER, ARCHIVE, false);
    let relay = fleet.add_device("");
    fleet.set_relay_budget(relay, 100_000);
    fleet.run_meeting(relay, ARCHIVE, true);
    fleet.run_meeting(CREW[0], relay, false);
    assert_eq!(fleet.hash_board(CREW[0], 'A'), fleet.hash_board(ARCHIVE, 'A'));
}

#[test]
fn the_age_of_the_boards_is_that_of_the_data_and_not_of_the_last_meeting() {
    let mut fleet = Fleet::new(&["*", "ABZ", "AB", "AB"]);
    let get_age_s = |fleet: &Fleet, device: usize| {
        Some(fleet.now.wall_s - fleet.replicas[device].view().get_current_as_of_s()?)
    };
    let (courier, stranger) = (fleet.add_device("Z"), fleet.add_device("Z"));
    assert_eq!(get_age_s(&fleet, courier), None);
    run_round_trip(&mut fleet, &[courier]);
    fleet.pass_day();
    dispatch(&mut fleet);
    fleet.run_meeting(CREW[0], CREW[1], true);
    assert_eq!(get_age_s(&fleet, CREW[0]), Some(86_400));

    // A device that is current, but has none of these boards' history, does not make them younger.
    fleet.run_meeting(stranger, ARCHIVE, false);
    fleet.run_meeting(CREW[0], stranger, true);
    assert_eq!((get_age_s(&fleet, stranger), get_age_s(&fleet, CREW[0])), (Some(0), Some(86_400)));

    fleet.run_meeting(courier, ARCHIVE, true);
    fleet.now.wall_s += 600;
    fleet.run_meeting(CREW[0], courier, true);
    fleet.restart(CREW[0]);
    assert_eq!((get_age_s(&fleet, CREW[0]), fleet.get_count(CREW[0], 'A')), (Some(600), Some(1)));
}

#[test]
fn the_boards_are_no_younger_than_the_last_meeting_of_the_archives() {
    let (other_archive, tablet, mate) = (1, 2, 3);
    let mut fleet = Fleet::new(&["*", "*", "a", "a"]);
    let measure_ages_s = |fleet: &mut Fleet| {
        fleet.run_meeting(tablet, ARCHIVE, true);
        fleet.run_meeting(mate, tablet, true);
        fleet.restart(mate);
        [tablet, mate]
            .map(|device| Some(fleet.now.wall_s - fleet.replicas[device].view().get_current_as_of_s()?))
    };
    fleet.run_meeting(other_archive, ARCHIVE, false);
    fleet.add(other_archive, "a");
    fleet.pass_day();
    assert_eq!(measure_ages_s(&mut fleet), [Some(86_400); 2]);
    fleet.run_meeting(other_archive, ARCHIVE, false);
    assert_eq!(measure_ages_s(&mut fleet), [Some(0); 2]);
}

#[test]
fn archived_entries_that_are_held_back_stay_bounded_whoever_sent_them() {
    let (ahead, behind, author) = (1, 2, 3);
    let mut fleet = Fleet::new(&["*", "a", "ab", "ab"]);
    let missing = fleet.add(author, "ab");
    let dots: Vec<_> = (0..5_000).map(|_| fleet.add(author, "a")).collect();
    dots.iter().for_each(|&dot| fleet.copy_entry(dot, author, behind));
    fleet.pass_day();
    assert_eq!(fleet.get_status(behind).held_back_count, 5_000, "unarchived entries wait for {missing}");

    fleet.run_meeting(author, ARCHIVE, false);
    fleet.run_meeting(ahead, ARCHIVE, false);
    for _ in 0..2 {
        fleet.run_meeting(behind, ahead, true);
        fleet.pass_day();
        assert_eq!(fleet.get_status(behind).held_back_count, 0);
    }
    fleet.run_meeting(behind, ARCHIVE, false);
    assert_eq!(fleet.get_count(behind, 'a'), Some(5_001));
}

#[test]
fn a_metered_uplink_delays_a_chain_of_any_length_by_one_round_trip_at_most() {
    for (relay_count, replica_set) in
        [(1, ""), (2, ""), (3, ""), (3, "Z"), (4, ""), (4, "Z"), (7, ""), (12, "Z")]
    {
        let mut fleet = Fleet::new(&["*", "ABZ", "AB", "AB"]);
        let relays: Vec<usize> = (0..relay_count).map(|_| fleet.add_device(replica_set)).collect();
        let mut network = Network { relay: true, ..Network::new(fleet, ARCHIVE) };
        network.configure = |config| ridgesync_core::SessionConfig { is_metered: true, ..config };
        let chain = [&[CREW[0]], &relays[..], &[ARCHIVE]].concat();
        dispatch(&mut network.fleet);
        for _ in 0..2 {
            for pair in chain.windows(2).chain(chain.windows(2).rev().skip(1)) {
                network.connect([pair[0], pair[1]], SATELLITE_ROUND_TRIP_MS);
                network.complete_meetings();
            }
        }
        assert_eq!(
            network.fleet.get_count(CREW[0], 'A'),
            Some(1),
            "{relay_count} relays with {replica_set:?}"
        );
    }
}

#[test]
fn a_tablet_beyond_a_courier_gets_history_that_the_gateway_has_only_as_state() {
    let mut fleet = Fleet::new(&["*", "AB", "AB", "AB"]);
    let (gateway, courier) = (fleet.add_device(""), fleet.add_device(""));
    let mut network = Network { relay: true, ..Network::new(fleet, ARCHIVE) };
    network.configure = |config| ridgesync_core::SessionConfig { is_metered: true, ..config };
    dispatch(&mut network.fleet);
    network.meet_archive(gateway);
    network.fleet.run_meeting(CREW[1], gateway, true);
    network.meet_archive(gateway);
    for _ in 0..2 {
        network.fleet.now.wall_s += 60;
        network.fleet.run_meeting(CREW[0], courier, true);
        network.fleet.run_meeting(courier, gateway, true);
        network.meet_archive(gateway);
        network.fleet.run_meeting(courier, gateway, true);
        network.fleet.run_meeting(CREW[0], courier, true);
    }
    assert_eq!(network.fleet.get_count(CREW[0], 'A'), Some(1));
}

#[test]
fn a_tablet_asks_for_snapshots_when_a_courier_has_dropped_the_history() {
    let mut fleet = Fleet::new(&["*", "ABZ", "AB", "AB"]);
    let relays = [fleet.add_device("Z"), fleet.add_device("Z")];
    run_round_trip(&mut fleet, &relays);
    dispatch(&mut fleet);
    fleet.run_meeting(relays[1], ARCHIVE, true);
    fleet.compact(relays[1]);
    for _ in 0..4 {
        fleet.now.wall_s += 60;
        run_round_trip(&mut fleet, &relays);
    }
    assert_eq!(CREW.map(|tablet| fleet.get_count(tablet, 'A')), [Some(1); 2]);
}

#[test]
fn a_holder_serves_a_tablet_through_a_relay_after_nine_days_without_an_archive() {
    let mut fleet = Fleet::new(&["*", "ABZ", "AB", "AB"]);
    let relay = fleet.add_device("Z");
    dispatch(&mut fleet);
    (0..9).for_each(|_| fleet.pass_day());
    for _ in 0..2 {
        for [dialer, listener] in [[CREW[0], relay], [relay, DISPATCHER], [CREW[0], relay]] {
            fleet.run_meeting(dialer, listener, true);
        }
    }
    assert_eq!(fleet.get_count(CREW[0], 'A'), Some(1));
}

#[test]
fn a_request_after_an_emptied_disk_replaces_one_from_a_clock_that_was_ahead() {
    let mut fleet = Fleet::new(&["*", "ABZ"]);
    dispatch(&mut fleet);
    let relay = fleet.add_device("Z");
    fleet.now.wall_s += 3_600;
    let joiner = fleet.add_device("A");
    fleet.run_meeting(joiner, relay, true);
    fleet.now.wall_s -= 3_600;
    fleet.replicas[joiner] = fleet.open_replica(joiner, false, Default::default());
    fleet.change_replica_set(joiner, "B", "");
    for [dialer, listener] in [[joiner, relay], [relay, ARCHIVE], [joiner, relay]] {
        fleet.run_meeting(dialer, listener, true);
    }
    assert_eq!(fleet.get_count(joiner, 'B'), Some(1));
}

#[test]
fn a_join_request_passes_any_number_of_relays_only_while_it_is_recent() {
    for (day_count, expected_count) in [(0, Some(1)), (15, None)] {
        let mut fleet = Fleet::new(&["*", "AB"]);
        dispatch(&mut fleet);
        let mut chain = vec![fleet.add_device("A")];
        chain.extend((0..30).map(|_| fleet.add_device("")));
        fleet.run_meeting(chain[0], chain[1], true);
        fleet.now.wall_s += day_count * 86_400;
        fleet.run_meeting(chain[1], chain[2], true);
        chain.push(ARCHIVE);
        let mut network = Network { relay: true, ..Network::new(fleet, ARCHIVE) };
        network.configure = |config| SessionConfig { is_metered: true, ..config };
        for link in chain.windows(2).skip(2).chain(chain.windows(2).rev()) {
            network.connect([link[0], link[1]], 1);
            network.complete_meetings();
        }
        assert_eq!(network.fleet.get_count(chain[0], 'A'), expected_count, "after {day_count} days");
    }
}

#[test]
fn closed_join_requests_do_not_displace_an_open_one() {
    let mut fleet = Fleet::new(&["*", "AB"]);
    dispatch(&mut fleet);
    let (relay, joiner) = (fleet.add_device("A"), fleet.add_device("B"));
    fleet.run_meeting(relay, DISPATCHER, false);
    fleet.run_meeting(joiner, relay, true);
    for _ in 0..140 {
        fleet.now.wall_s += 1;
        let other = fleet.add_device("A");
        (0..2).for_each(|_| _ = fleet.run_meeting(other, relay, true));
    }
    fleet.run_meeting(relay, ARCHIVE, true);
    fleet.run_meeting(joiner, relay, true);
    assert_eq!(fleet.get_count(joiner, 'B'), Some(1));
}

#[test]
fn a_relay_carries_the_requests_of_its_live_peers_once_it_has_room() {
    complete_excess_joins(0);
}

#[test]
fn a_relay_carries_the_requests_that_its_live_peers_forward_once_it_has_room() {
    complete_excess_joins(2);
}

pub fn create_live_network(fleet: Fleet) -> Network {
    let configure = |config: SessionConfig| SessionConfig {
        is_live: true,
        is_metered: config.round_trip_ms == SATELLITE_ROUND_TRIP_MS,
        ..config
    };
    Network { relay: true, configure, ..Network::new(fleet, ARCHIVE) }
}

/// 130 tablets join a board each behind one relay, with `forwarder_count` relays side by side between them.
fn complete_excess_joins(forwarder_count: usize) {
    let mut fleet = Fleet::new(&["*", "AB"]);
    dispatch(&mut fleet);
    let relay = fleet.add_device("A");
    fleet.run_meeting(relay, ARCHIVE, false);
    let mut joiners = Vec::new();
    for name in ('\u{100}'..).take(130).map(String::from) {
        let creator = fleet.add_device(&name);
        fleet.run_meeting(creator, ARCHIVE, false);
        joiners.push((fleet.add_device(&name), name.chars().next().unwrap()));
    }
    let mut peers: Vec<usize> = (0..forwarder_count).map(|_| fleet.add_device("A")).collect();
    peers.extend((forwarder_count == 0).then_some(relay));
    let mut network = create_live_network(fleet);
    peers[..forwarder_count].iter().for_each(|forwarder| network.connect([*forwarder, relay], 2));
    for ((joiner, _), peer) in joiners.iter().zip(peers.iter().cycle()) {
        network.connect([*joiner, *peer], 2);
    }
    network.run_for(2_000);
    network.dial_archive(relay);
    network.run_for(60_000);
    joiners.retain(|(joiner, name)| network.fleet.get_count(*joiner, *name).is_none());
    assert!(joiners.is_empty(), "open joins: {joiners:?}");
}

#[test]
fn a_gateway_that_has_met_no_archive_for_the_retention_period_still_serves_its_boards() {
    let (tablet, mate, gateway) = (2, 3, 4);
    let mut fleet = Fleet::new(&["*", "AB", "AB", "AB", ""]);
    dispatch(&mut fleet);
    fleet.run_meeting(gateway, ARCHIVE, true);
    for _ in 0..9 {
        fleet.pass_day();
        fleet.run_meeting(mate, gateway, true);
    }
    fleet.run_meeting(tablet, gateway, true);
    assert_eq!(fleet.get_count(tablet, 'A'), Some(1));
}

#[test]
fn a_relay_keeps_what_it_carries_through_a_reset_and_a_correction_of_its_clock() {
    for relay_boards in ["", "Z"] {
        let (tablet, relay) = (2, 3);
        let mut fleet = Fleet::new(&["*", "AB", "AB", relay_boards]);
        let joiner = fleet.add_device("A");
        fleet.pass_time(1);
        fleet.run_meeting(joiner, relay, true);
        dispatch(&mut fleet);
        fleet.run_meeting(relay, ARCHIVE, true);
        for wall_s in [fleet.now.wall_s - 30 * 86_400, fleet.now.wall_s] {
            fleet.now.wall_s = wall_s;
            fleet.replicas[relay].maintain(fleet.now).unwrap();
            fleet.flush(relay);
        }
        for device in [joiner, tablet] {
            fleet.run_meeting(device, relay, true);
            assert_eq!(fleet.get_count(device, 'A'), Some(1), "device {device}, relay {relay_boards:?}");
        }
    }
}

#[test]
fn a_relay_keeps_what_it_downloads_under_a_slow_clock_or_from_a_fast_archive() {
    let (tablet, relay, error_s) = (2, 3, 30 * 86_400);
    for is_archive_fast in [false, true] {
        let mut fleet = Fleet::new(&["*", "AB", "AB", "Z"]);
        fleet.now.wall_s += 86_400;
        dispatch(&mut fleet);
        fleet.run_meeting(relay, ARCHIVE, true);
        if is_archive_fast {
            fleet.pass_time(1);
        }
        let (archive, time_s) = (ridgesync_core::DeviceId(ARCHIVE as u32), fleet.now.wall_s + error_s);
        let cut = fleet.replicas[ARCHIVE].view().visible_cut().clone();
        let archive_time = ridgesync_core::Delivery::ArchiveTime(
            ridgesync_core::ArchiveTime {
                disconnected_s: 0,
                archive,
                run: Default::default(),
                time_s,
                entry_count: cut.count_dots(),
            },
            cut,
        );
        fleet.replicas[relay].ingest(archive_time, fleet.now).unwrap();
        for delay_s in [1, if is_archive_fast { 1 } else { error_s }] {
            fleet.now.wall_s += delay_s;
            fleet.replicas[relay].maintain(fleet.now).unwrap();
            fleet.flush(relay);
        }
        fleet.run_meeting(tablet, relay, true);
        assert_eq!(fleet.get_count(tablet, 'A'), Some(1), "is_archive_fast {is_archive_fast}");
    }
}
