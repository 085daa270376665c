//! What an uplink carries, and how a device uses several.

mod queues;
mod stalls;

use ridgesync_core::{ProtocolPath, SessionConfig};

use crate::fleet::Fleet;
use crate::links::{Network, SATELLITE_ROUND_TRIP_MS};

const ARCHIVES: [usize; 2] = [0, 1];
const AUTHOR: usize = 2;
const TABLET: usize = 3;

/// Both archives have `entry_count` entries on `board`, of about 45 bytes each on the link, that the tablets lack.
fn create_backlog(board: char, entry_count: usize) -> Network {
    let mut fleet = Fleet::new(&["*", "*", "AX", "A", "A", "A"]);
    fleet.tuning.min_transfer_gain_bits = 0;
    ARCHIVES.into_iter().for_each(|archive| fleet.restart(archive));
    (0..entry_count).for_each(|index| fleet.create_large_item(AUTHOR, board, &index.to_string(), 1, 60));
    fleet.run_meeting(AUTHOR, ARCHIVES[0], false);
    fleet.run_meeting(ARCHIVES[1], ARCHIVES[0], true);
    // The tablets forget that they have met the author.
    for _ in 0..2 {
        fleet.now.wall_s += 2 * 86_400;
        fleet.pass_day();
    }
    Network { relay: true, ..Network::new(fleet, ARCHIVES[0]) }
}

fn assert_current(network: &Network, tablet: usize) {
    assert_eq!(network.fleet.hash_board(tablet, 'A'), network.fleet.hash_board(ARCHIVES[0], 'A'));
}

#[test]
fn an_uplink_leaves_out_foreign_history_unless_the_device_is_a_courier() {
    type Configure = fn(SessionConfig) -> SessionConfig;
    let configurations: [(Configure, _); 4] = [
        (|config| SessionConfig { is_metered: config.is_dialer, ..config }, 0..2_000),
        // The first 1.5 s of history measure the link.
        (|config| config, 20_000..70_000),
        (|config| SessionConfig { is_courier: true, ..config }, 140_000..200_000),
        (|config| SessionConfig { is_metered: true, is_courier: true, ..config }, 140_000..200_000),
    ];
    for (configure, expected_bytes) in configurations {
        for round_trip_ms in [20, SATELLITE_ROUND_TRIP_MS] {
            let mut network = Network { configure, ..create_backlog('X', 4_000) };
            network.connect([TABLET, ARCHIVES[0]], round_trip_ms);
            let byte_count = network.complete_meetings()[0].byte_count;
            assert!(expected_bytes.contains(&byte_count), "{byte_count} B at {round_trip_ms} ms");
            // The next meeting remembers the measurement.
            network.connect([TABLET, ARCHIVES[0]], round_trip_ms);
            let byte_count = network.complete_meetings()[0].byte_count;
            assert!(byte_count < 1_000, "{byte_count} B at {round_trip_ms} ms in the second meeting");
        }
    }
}

#[test]
fn a_metered_link_carries_unarchived_entries_and_the_neighborhood() {
    let mut network = create_backlog('X', 10);
    network.configure = |config| SessionConfig { is_metered: true, ..config };
    let stranger = network.fleet.add_device("X");
    network.fleet.run_meeting(stranger, AUTHOR, false);
    network.fleet.run_meeting(TABLET, stranger, true);
    network.fleet.add(AUTHOR, "X");
    network.fleet.run_meeting(AUTHOR, ARCHIVES[0], false);
    network.fleet.add(ARCHIVES[0], "X");
    network.meet_archive(TABLET);
    network.fleet.run_meeting(stranger, TABLET, false);
    assert_eq!(network.fleet.get_count(stranger, 'X'), Some(2));
}

#[test]
fn a_device_with_two_archives_downloads_a_backlog_and_each_edit_once() {
    let mut network = create_backlog('A', 5_000);
    let single_bytes = network.meet_archive(TABLET + 1);
    ARCHIVES.into_iter().for_each(|archive| network.connect([TABLET, archive], SATELLITE_ROUND_TRIP_MS));
    network.connect(ARCHIVES, 1);
    network.run_for(30_000);
    assert_current(&network, TABLET);
    let count_bytes = |network: &Network| [0, 1].map(|index| network.links[index].byte_count);
    let [first_bytes, second_bytes] = count_bytes(&network);
    assert!(
        first_bytes + second_bytes < single_bytes + 3_000,
        "{first_bytes} + {second_bytes} of {single_bytes}"
    );

    for index in 0..20 {
        network.fleet.create_large_item(ARCHIVES[index % 2], 'A', &format!("live-{index}"), 1, 200);
        network.run_for(1_000);
    }
    network.run_for(6_000);
    assert_current(&network, TABLET);
    assert!(
        count_bytes(&network)[1] < second_bytes + 1_000,
        "{:?} after {second_bytes}",
        count_bytes(&network)
    );
}

#[test]
fn a_transfer_continues_at_the_other_archive_after_a_few_silent_seconds() {
    let mut network = create_backlog('A', 5_000);
    let single_bytes = network.meet_archive(TABLET + 1);
    ARCHIVES.into_iter().for_each(|archive| network.connect([TABLET, archive], SATELLITE_ROUND_TRIP_MS));
    network.run_until(400, |network| network.links[0].byte_count > single_bytes / 2);
    network.links[0].is_stalled = true;
    let stall_ms = network.fleet.now.monotonic_ms;
    network.run_until(400, |network| network.links[1].get_dialer_progress().is_current);
    assert_current(&network, TABLET);
    let (byte_count, duration_ms) = (network.links[1].byte_count, network.fleet.now.monotonic_ms - stall_ms);
    assert!(byte_count < single_bytes * 6 / 10, "{byte_count} of {single_bytes}");
    assert!(
        duration_ms < 5_000 + 2 * SATELLITE_ROUND_TRIP_MS + byte_count as u64 / 20,
        "duration_ms {duration_ms} for {byte_count} B"
    );
    assert_eq!(network.hubs[ARCHIVES[1]].get_path_count(ProtocolPath::TransferResumed), 1);

    // The first session has stayed open.
    network.links[0].is_stalled = false;
    network.complete_meetings();
    assert_current(&network, TABLET);
}

#[test]
fn a_transfer_survives_a_restart_of_the_tablet_and_its_own_edits() {
    let mut network = create_backlog('A', 5_000);
    let single_bytes = network.meet_archive(TABLET + 1);
    for (window, archive) in [0, 1, 0].into_iter().enumerate() {
        network.interrupt_meeting([TABLET, archive], single_bytes / 4);
        network.fleet.add(TABLET, "A");
        if window == 1 {
            network.fleet.replicas[TABLET].save().unwrap();
            network.fleet.flush(TABLET);
        }
        network.fleet.restart(TABLET);
        network.hubs[TABLET] = Default::default();
    }
    let byte_count = network.meet_archive(TABLET);
    assert!(byte_count < single_bytes * 4 / 10, "{byte_count} of {single_bytes}");
    assert_eq!(network.fleet.get_count(TABLET, 'A'), Some(3));
    assert_current(&network, TABLET);
}

#[test]
fn a_crew_downloads_once_at_any_round_trip_and_whenever_its_tablets_dial() {
    let crew = [TABLET, TABLET + 1, TABLET + 2];
    for (round_trip_ms, dial_interval_ms) in [(20, 0), (40, 20), (700, 140), (1_400, 2_000)] {
        let mut network = create_backlog('A', 5_000);
        let single_bytes = {
            let stores = network.fleet.replicas[TABLET].store().clone();
            let byte_count = network.meet_archive(TABLET);
            network.fleet.replicas[TABLET] = network.fleet.open_replica(TABLET, false, stores);
            network.hubs[TABLET] = Default::default();
            byte_count
        };
        [[0, 1], [0, 2], [1, 2]]
            .into_iter()
            .for_each(|pair| network.connect(pair.map(|index| crew[index]), 1));
        network.run_for(200);
        for tablet in crew.into_iter().rev() {
            network.connect([tablet, ARCHIVES[0]], round_trip_ms);
            network.run_for(dial_interval_ms);
        }
        let byte_count: usize = network.complete_meetings()[3..].iter().map(|link| link.byte_count).sum();
        assert!(byte_count < single_bytes + 3_000, "{byte_count} of {single_bytes} at {round_trip_ms} ms");
        crew.into_iter().for_each(|tablet| assert_current(&network, tablet));
    }
}

#[test]
fn a_crew_that_has_met_no_other_uploads_before_the_archive_answers() {
    for has_met_author in [false, true] {
        let (mut network, mate) = (create_backlog('A', 1), TABLET + 1);
        for (index, tablet) in [TABLET, mate].into_iter().cycle().take(200).enumerate() {
            network.fleet.create_large_item(tablet, 'A', &format!("own-{index}"), 1, 1_000);
        }
        if has_met_author {
            network.fleet.add(AUTHOR, "A");
            network.fleet.run_meeting(mate, AUTHOR, true);
        }
        network.connect([TABLET, mate], 1);
        network.run_for(2_000);
        network.dial_archive(TABLET);
        network.links[1].latency_ms = SATELLITE_ROUND_TRIP_MS;
        network.run_for(SATELLITE_ROUND_TRIP_MS);
        let byte_count = network.links[1].count_written_bytes();
        assert_eq!(byte_count < 1_000, has_met_author, "byte_count {byte_count}");
        network.complete_meetings();
        assert_current(&network, TABLET);
    }
}

#[test]
fn a_tablet_does_not_leave_relay_data_to_a_crew_mate_whose_meeting_has_ended() {
    let (mut network, mate) = (create_backlog('X', 1), TABLET + 1);
    network.meet_archive(TABLET);
    let joiner = network.fleet.add_device("X");
    network.fleet.run_meeting(joiner, mate, true);
    network.connect([TABLET, mate], 1);
    network.run_for(200);
    network.meet_archive(mate);
    network.fleet.run_meeting(joiner, mate, true);
    assert_eq!(network.fleet.get_count(joiner, 'X'), Some(0));
}

#[test]
fn a_live_session_has_a_backlog_until_the_boards_show_it() {
    let has_backlog = |network: &Network| network.links[0].get_dialer_progress().has_backlog;
    let mut network = create_backlog('A', 500);
    network.dial_archive(TABLET);
    network.run_until(400, |network| {
        assert!(!has_backlog(network), "the first catch-up counts as a backlog");
        network.links[0].get_dialer_progress().is_complete
    });
    (0..500).for_each(|index| network.fleet.create_large_item(AUTHOR, 'A', &format!("later-{index}"), 1, 60));
    network.fleet.run_meeting(AUTHOR, ARCHIVES[0], false);
    network.run_until(400, has_backlog);
    assert_ne!(network.fleet.hash_board(TABLET, 'A'), network.fleet.hash_board(ARCHIVES[0], 'A'));
    network.run_until(400, |network| !has_backlog(network));
    assert_current(&network, TABLET);
}

#[test]
fn an_idle_uplink_sends_two_short_messages_in_160_s_and_renews_the_age() {
    let mut network = create_backlog('A', 10);
    network.dial_archive(TABLET);
    network.connect(ARCHIVES, 0);
    network.run_for(20_000);
    let byte_count = network.links[0].byte_count;
    for _ in 0..10 {
        network.fleet.now.wall_s += 160;
        network.run_for(160_000);
    }
    let idle_bytes = network.links[0].byte_count - byte_count;
    assert!(idle_bytes < 10 * 30, "idle_bytes {idle_bytes}");
    assert_eq!(network.fleet.replicas[TABLET].view().get_current_as_of_s(), Some(network.fleet.now.wall_s));
}

#[test]
fn relay_data_waits_for_the_memory_of_other_responses_and_catch_ups_do_not() {
    let mut network = create_backlog('X', 4_000);
    network.configure = |config| SessionConfig { is_metered: true, ..config };
    network.fleet.tuning.max_planned_bytes = 1;
    network.fleet.restart(ARCHIVES[0]);
    let stranger = network.fleet.add_device("X");
    let tablets = [TABLET, TABLET + 1];
    tablets.into_iter().for_each(|tablet| _ = network.fleet.run_meeting(tablet, stranger, true));
    network.fleet.add(ARCHIVES[0], "A");

    network.dial_archive(tablets[0]);
    network.run_until(400, |network| network.links[0].byte_count > 20_000);
    network.links[0].is_stalled = true;
    network.dial_archive(tablets[1]);
    network.run_for(20_000);
    assert_current(&network, tablets[1]);
    assert!(network.links[1].byte_count < 5_000, "{} B while waiting", network.links[1].byte_count);

    network.links.remove(0);
    network.complete_meetings();
    network.fleet.run_meeting(stranger, tablets[1], false);
    assert_eq!(network.fleet.hash_board(stranger, 'X'), network.fleet.hash_board(ARCHIVES[0], 'X'));
}

#[test]
fn a_busy_archive_keeps_its_turn_so_that_nothing_is_downloaded_twice() {
    let mut network = create_backlog('A', 5_000);
    ARCHIVES.into_iter().for_each(|archive| network.connect([TABLET, archive], SATELLITE_ROUND_TRIP_MS));
    network.links[0].queued_until_ms = network.fleet.now.monotonic_ms + 9_000;
    network.run_until(400, |network| network.links[0].get_dialer_progress().is_current);
    assert_current(&network, TABLET);
    assert_eq!(network.hubs[TABLET].get_path_count(ProtocolPath::TurnTakenOver), 0);
}

#[test]
fn entries_that_are_encoded_ahead_count_as_sent_only_when_written() {
    let mut network = create_backlog('X', 4_000);
    network.configure = |config| SessionConfig { is_metered: true, ..config };
    let stranger = network.fleet.add_device("X");
    network.fleet.run_meeting(TABLET, stranger, true);

    network.dial_archive(TABLET);
    network.run_until(400, |network| network.links[0].byte_count > 20_000);
    let sent_count = network.links[0].get_listener_progress().entries_sent;
    // The random text of each entry takes at least 30 bytes.
    let max_count = network.links[0].count_written_bytes() as u64 / 30;
    assert!(
        max_count < 4_000 && (1..=max_count).contains(&sent_count),
        "{sent_count} of at most {max_count}"
    );

    let link = network.complete_meetings().remove(0);
    assert_eq!(link.get_listener_progress().entries_sent, link.get_dialer_progress().entries_received);
}

#[test]
fn an_archive_that_is_refilling_puts_no_other_on_standby() {
    let mut network = create_backlog('A', 5_000);
    network.meet_archive(TABLET);
    network.fleet.replicas[ARCHIVES[0]] = network.fleet.open_replica(ARCHIVES[0], true, Default::default());
    ARCHIVES.into_iter().for_each(|archive| network.connect([TABLET, archive], SATELLITE_ROUND_TRIP_MS));
    network.run_for(20_000);
    network.fleet.add(ARCHIVES[1], "A");
    network.run_for(1_000);
    assert_eq!(network.fleet.get_count(TABLET, 'A'), Some(1));
}

#[test]
fn a_crew_mate_is_asked_again_once_an_uplink_has_brought_the_history_that_it_lacks() {
    let [archive, dispatcher, author, tablet] = [0, 1, 2, 3];
    let mut fleet = Fleet::new(&["*", "AB", "AB", "AB"]);
    fleet.add(dispatcher, "B");
    fleet.run_meeting(dispatcher, archive, false);
    fleet.run_meeting(author, archive, false);
    fleet.add(author, "A");
    // The author evicts the dispatcher's entry, which its own follows.
    fleet.set_relay_budget(author, 0);
    fleet.change_replica_set(author, "", "B");
    fleet.pass_time(0);

    let configure = |config| SessionConfig { is_live: true, ..config };
    let mut network = Network { configure, ..Network::new(fleet, archive) };
    network.connect([author, tablet], 5);
    network.run_for(30_000);
    assert_eq!(network.fleet.get_count(tablet, 'A'), Some(0));

    network.dial_archive(tablet);
    network.run_for(60_000);
    for device in [tablet, archive] {
        assert_eq!(['A', 'B'].map(|board| network.fleet.get_count(device, board)), [Some(1); 2]);
    }
}

#[test]
fn a_live_session_renews_the_boards_of_the_peers_neighbors() {
    let (archive, author, tablet, mate, leader) = (0, 1, 2, 3, 4);
    let mut network = Network::new(Fleet::new(&["*", "AZ", "A", "Z", "Z"]), archive);
    network.configure = |config| SessionConfig { relay: true, is_metered: config.is_peer_archive, ..config };
    network.connect([mate, leader], 1);
    for _ in 0..8 {
        network.fleet.run_meeting(tablet, mate, true);
        network.run_for(1_000);
        network.fleet.pass_day();
    }
    network.links.clear();
    network.fleet.add(author, "A");
    network.fleet.run_meeting(author, archive, false);
    network.meet_archive(leader);
    for dialer in [leader, tablet] {
        network.fleet.run_meeting(dialer, mate, true);
    }
    assert_eq!(network.fleet.get_count(tablet, 'A'), Some(1));
}

#[test]
fn short_meetings_together_measure_an_undeclared_uplink() {
    let mut network = create_backlog('X', 0);
    let mut byte_count = 0;
    for meeting in 0..16 {
        for index in 0..300 {
            network.fleet.create_large_item(AUTHOR, 'X', &format!("{meeting}-{index}"), 1, 60);
        }
        network.fleet.run_meeting(AUTHOR, ARCHIVES[0], false);
        byte_count += network.meet_archive(TABLET);
    }
    assert!(byte_count < 150_000, "{byte_count} B of foreign history");
}
