//! Silent uplinks: when a session probes, and when another archive or a crew mate takes over.

use ridgesync_core::{ProtocolPath, SessionConfig};

use super::{ARCHIVES, AUTHOR, TABLET, assert_current, create_backlog};
use crate::links::{Network, SATELLITE_ROUND_TRIP_MS};

const CREW: [usize; 3] = [TABLET, TABLET + 1, TABLET + 2];

/// Unlike with `is_stalled`, the sessions of a silent link are still polled.
fn set_silent(network: &mut Network, indexes: impl IntoIterator<Item = usize>, is_silent: bool) {
    indexes.into_iter().for_each(|index| network.links[index].bytes_per_tick = is_silent.then_some(0));
}

fn dial_with_latency(network: &mut Network, devices: [usize; 2]) {
    network.connect(devices, SATELLITE_ROUND_TRIP_MS);
    network.links.last_mut().unwrap().latency_ms = SATELLITE_ROUND_TRIP_MS / 2;
}

/// The links from index 3 on are the uplinks of `CREW`. The first of those has begun its download.
fn start_crew_download() -> Network {
    let mut network = create_backlog('A', 5_000);
    [[0, 1], [0, 2], [1, 2]].into_iter().for_each(|pair| network.connect(pair.map(|index| CREW[index]), 1));
    network.run_for(200);
    CREW.into_iter().for_each(|tablet| dial_with_latency(&mut network, [tablet, ARCHIVES[0]]));
    network.run_until(400, |network| network.links[3].byte_count > 40_000);
    network
}

#[test]
fn a_silent_download_is_probed_after_2_s_and_any_input_answers() {
    let mut network = create_backlog('A', 5_000);
    dial_with_latency(&mut network, [TABLET, ARCHIVES[0]]);
    network.run_until(400, |network| network.links[0].byte_count > 40_000);
    set_silent(&mut network, [0], true);
    let silence_ms = network.fleet.now.monotonic_ms;
    network.run_for(30_000);
    let probe = network.links[0].get_dialer_probe().unwrap();
    assert_eq!(probe.sent_ms - silence_ms, 2_000);
    set_silent(&mut network, [0], false);
    network.run_for(20);
    assert_eq!(network.links[0].get_dialer_probe(), None);
}

#[test]
fn a_pushed_edit_finds_that_an_idle_uplink_is_silent() {
    let mut network = create_backlog('A', 10);
    dial_with_latency(&mut network, [TABLET, ARCHIVES[0]]);
    network.run_for(20_000);
    set_silent(&mut network, [0], true);
    network.run_for(10_000);
    assert_eq!(network.links[0].get_dialer_probe(), None);
    network.fleet.add(TABLET, "A");
    network.run_for(3_000);
    assert!(network.links[0].get_dialer_probe().is_some());
}

#[test]
fn a_queued_request_a_slow_link_and_an_idle_one_need_no_probe() {
    for (queued_ms, bytes_per_tick) in [(60_000, 400), (0, 40)] {
        let mut network = create_backlog('A', 2_000);
        dial_with_latency(&mut network, [TABLET, ARCHIVES[0]]);
        let start_ms = network.fleet.now.monotonic_ms;
        network.links[0].queued_until_ms = start_ms + queued_ms;
        network.run_until(bytes_per_tick, |network| {
            assert_eq!(network.links[0].get_dialer_probe(), None, "queued_ms {queued_ms}");
            network.fleet.now.monotonic_ms >= start_ms + 170_000
        });
        assert_current(&network, TABLET);
    }
}

#[test]
fn a_stall_of_both_uplinks_lets_no_second_archive_send() {
    for stall_ms in [5_000, 20_000, 70_000] {
        let mut network = create_backlog('A', 5_000);
        ARCHIVES.into_iter().for_each(|archive| dial_with_latency(&mut network, [TABLET, archive]));
        network.run_until(400, |network| network.links[0].byte_count > 40_000);
        set_silent(&mut network, [0, 1], true);
        network.run_for(stall_ms);
        // The first connection needs a redial, and the second does not.
        set_silent(&mut network, [1], false);
        network.run_for(4 * SATELLITE_ROUND_TRIP_MS);
        set_silent(&mut network, [0], false);
        network.run_until(400, |network| network.links[0].get_dialer_progress().is_current);
        assert_current(&network, TABLET);
        assert_eq!(
            network.hubs[TABLET].get_path_count(ProtocolPath::TurnTakenOver),
            0,
            "stall_ms {stall_ms}"
        );
    }
}

#[test]
fn a_stall_of_a_crews_link_leaves_one_leader() {
    for stall_ms in [20_000, 70_000] {
        let mut network = start_crew_download();
        set_silent(&mut network, 3..6, true);
        network.run_for(stall_ms);
        set_silent(&mut network, 4..6, false);
        network.run_for(4 * SATELLITE_ROUND_TRIP_MS);
        set_silent(&mut network, [3], false);
        let links = network.complete_meetings();
        let follower_bytes = links[4].byte_count + links[5].byte_count;
        assert!(follower_bytes < 3_000, "follower_bytes {follower_bytes} after stall_ms {stall_ms}");
        CREW.into_iter().for_each(|tablet| assert_current(&network, tablet));
    }
}

#[test]
fn one_follower_whose_uplink_answers_replaces_a_silent_leader() {
    let mut network = start_crew_download();
    set_silent(&mut network, [3], true);
    network.run_for(16_000);
    assert!(network.links[4].byte_count > 2_000, "byte_count {}", network.links[4].byte_count);
    network.run_until(400, |network| network.links[5].get_dialer_progress().is_current);
    network.run_for(5_000);
    assert!(network.links[5].byte_count < 3_000, "byte_count {}", network.links[5].byte_count);
    CREW.into_iter().for_each(|tablet| assert_current(&network, tablet));
}

#[test]
fn a_follower_is_current_with_its_leader_if_it_has_dialed_before_the_archive_answered() {
    type Configure = fn(SessionConfig) -> SessionConfig;
    let configurations: [(Configure, _); 2] =
        [(|config| SessionConfig { dial_ms: 3_000, ..config }, true), (|config| config, false)];
    for (configure, expected) in configurations {
        let mut network = create_backlog('A', 5_000);
        network.connect([CREW[0], CREW[1]], 1);
        network.run_for(200);
        dial_with_latency(&mut network, [CREW[0], ARCHIVES[0]]);
        network.run_for(3_000);
        network.fleet.now.wall_s += 3;
        network.configure = configure;
        dial_with_latency(&mut network, [CREW[1], ARCHIVES[0]]);
        network.run_for(1_000);
        // The follower's own request gets no answer.
        set_silent(&mut network, [2], true);
        network.run_for(30_000);
        assert_current(&network, CREW[1]);
        assert_eq!(network.links[2].get_dialer_progress().is_current, expected);
    }
}

#[test]
fn a_leaders_second_archive_sends_the_crews_boards_in_its_transfer_too() {
    let mut network = create_backlog('A', 0);
    let mate = network.fleet.add_device("AX");
    network.fleet.run_meeting(mate, ARCHIVES[0], false);
    (0..5_000).for_each(|index| network.fleet.create_large_item(AUTHOR, 'A', &index.to_string(), 1, 60));
    network.fleet.run_meeting(AUTHOR, ARCHIVES[0], false);
    network.fleet.run_meeting(ARCHIVES[1], ARCHIVES[0], true);
    network.connect([TABLET, mate], 1);
    network.run_for(200);
    ARCHIVES.into_iter().for_each(|archive| dial_with_latency(&mut network, [TABLET, archive]));
    network.run_until(400, |network| network.links[2].get_dialer_progress().is_current);
    assert_eq!(network.hubs[TABLET].get_path_count(ProtocolPath::CrewScope), 2);
}
