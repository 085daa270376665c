//! An alert passes every backlog. The links have 20 kB/s in each direction, a round trip of 700 ms, and unlimited buffers.

use super::{ARCHIVE, CREW, SENDER};
use crate::fleet::Fleet;
use crate::links::{Network, SATELLITE_ROUND_TRIP_MS};

/// Five seconds from dialing, less the handshakes of TCP and TLS.
const MAX_FIRST_DELAY_MS: u64 = 5_000 - 2 * SATELLITE_ROUND_TRIP_MS;

/// The first window of a first catch-up between tablets (64 KiB), one write, and the trip.
const MAX_OVERTAKING_DELAY_MS: u64 = 3_300 + 300 + SATELLITE_ROUND_TRIP_MS / 2;

#[derive(Clone, Copy, Debug)]
enum Backlog {
    None,
    Entries,
    LargeItems,
    Join,
    Alerts,
}

/// Gives `holder` about 600 kB that `receiver` needs.
fn add_backlog(fleet: &mut Fleet, backlog: Backlog, [holder, receiver]: [usize; 2]) {
    let mut create_items = |board, item_count, field_count, length| {
        for index in 0..item_count {
            fleet.create_large_item(holder, board, &format!("{holder}-{index}"), field_count, length);
        }
    };
    match backlog {
        Backlog::None => {}
        Backlog::Entries => create_items('A', 600, 1, 1_650),
        Backlog::LargeItems => create_items('A', 3, 8, 40_000),
        Backlog::Join => {
            let board = if holder == CREW { 'Y' } else { 'X' };
            create_items(board, 600, 1, 1_650);
            if receiver != ARCHIVE {
                fleet.change_replica_set(receiver, &board.to_string(), "");
            }
        }
        Backlog::Alerts => _ = fleet.send_many_alerts(holder, "A", 900),
    }
}

/// Sends an alert on `sender`, which `receiver` acknowledges on arrival. Returns the two delays.
fn measure_delays_ms(network: &mut Network, [sender, receiver]: [usize; 2]) -> [u64; 2] {
    let (id, start_ms) =
        (network.fleet.send_alert(sender, "A", &"Evacuate now. ".repeat(70)), network.fleet.now.monotonic_ms);
    if network.links.is_empty() {
        network.dial_by_satellite([CREW, sender + receiver - CREW]);
    }
    let has_changed = |network: &Network, device: usize, version| {
        network.fleet.replicas[device].view().get_alert_version() != version
    };
    let wait_for = |network: &mut Network, device: usize, expected: &str| {
        while network.fleet.get_acknowledgers(device, id).as_deref() != Some(expected) {
            let version = network.fleet.replicas[device].view().get_alert_version();
            network.run_until(400, |network| has_changed(network, device, version));
        }
        network.fleet.now.monotonic_ms
    };
    let arrival_ms = wait_for(network, receiver, "");
    network.fleet.acknowledge_alert(receiver, id);
    [arrival_ms - start_ms, wait_for(network, sender, &format!("d{receiver}")) - arrival_ms]
}

#[test]
fn an_alert_passes_each_backlog_at_the_start_and_in_the_middle_of_a_meeting() {
    use Backlog::*;
    let pairs = [Entries, LargeItems, Join, Alerts]
        .map(|backlog| [(backlog, None), (None, backlog), (backlog, backlog)]);
    for (listener, relay) in [(ARCHIVE, false), (ARCHIVE, true), (SENDER, true)] {
        for &(download, upload) in pairs.as_flattened() {
            for devices in [[listener, CREW], [CREW, listener]] {
                let mut network = Network { relay, ..Network::for_alerts(&["*", "AX", "AY"]) };
                add_backlog(&mut network.fleet, download, [listener, CREW]);
                add_backlog(&mut network.fleet, upload, [CREW, listener]);
                let [first_ms, first_ack_ms] = measure_delays_ms(&mut network, devices);
                network.run_for(4_000);
                let [later_ms, later_ack_ms] = measure_delays_ms(&mut network, devices);
                let delays_ms = [first_ms, first_ack_ms, later_ms, later_ack_ms];
                let case =
                    format!("{download:?} down, {upload:?} up, {devices:?}, relay {relay}: {delays_ms:?} ms");
                println!("{case}");
                assert!(first_ms <= MAX_FIRST_DELAY_MS, "{case}");
                assert!(delays_ms.into_iter().all(|delay_ms| delay_ms <= MAX_OVERTAKING_DELAY_MS), "{case}");
            }
        }
    }
}

#[test]
fn an_alert_reaches_a_new_tablet_although_other_crews_have_later_ones() {
    for has_upload in [false, true] {
        let mut network = Network::for_alerts(&["*", "AX", "A"]);
        let id = network.fleet.send_alert(ARCHIVE, "A", "Evacuate");
        network.fleet.send_many_alerts(ARCHIVE, "X", 500);
        add_backlog(&mut network.fleet, Backlog::Entries, [ARCHIVE, CREW]);
        add_backlog(
            &mut network.fleet,
            if has_upload { Backlog::Entries } else { Backlog::None },
            [CREW, ARCHIVE],
        );
        network.dial_by_satellite([CREW, ARCHIVE]);
        network.run_for(MAX_FIRST_DELAY_MS);
        assert!(network.fleet.find_alert(CREW, id).is_some(), "has_upload {has_upload}");
    }
}

#[test]
fn an_alert_reaches_a_tablet_whose_session_waits_for_another_download() {
    let mut network = Network { relay: false, ..Network::for_alerts(&["*", "A", "A", "*"]) };
    add_backlog(&mut network.fleet, Backlog::Entries, [ARCHIVE, CREW]);
    network.dial_by_satellite([CREW, ARCHIVE]);
    network.run_for(2_000);
    let id = network.fleet.send_alert(3, "A", "Evacuate");
    network.dial_by_satellite([CREW, 3]);
    network.run_for(MAX_FIRST_DELAY_MS);
    assert!(network.fleet.find_alert(CREW, id).is_some());
}

#[test]
fn the_window_of_a_first_catch_up_never_idles_its_link() {
    for (bytes_per_tick, round_trip_ms) in [(400, 700), (400, 1_400), (100, 700), (2_000, 700)] {
        let mut network = Network { relay: false, ..Network::for_alerts(&["*", "A", "A"]) };
        add_backlog(&mut network.fleet, Backlog::Entries, [SENDER, CREW]);
        network.fleet.run_meeting(SENDER, ARCHIVE, false);
        network.connect([CREW, ARCHIVE], round_trip_ms);
        (network.links[0].latency_ms, network.links[0].bytes_per_tick) =
            (round_trip_ms / 2, Some(bytes_per_tick));
        let start_ms = network.fleet.now.monotonic_ms;
        network.run_until(0, |network| network.links[0].get_dialer_progress().is_current);
        let transmission_ms = (network.links[0].byte_count / bytes_per_tick * 20) as u64;
        let idle_ms = network.fleet.now.monotonic_ms - start_ms - transmission_ms;
        // At 100 kB/s the first window is 100 ms short of a round trip.
        let max_idle_ms = round_trip_ms + if bytes_per_tick > 400 { 200 } else { 60 };
        assert!(idle_ms <= max_idle_ms, "idle_ms {idle_ms} at {bytes_per_tick} B per tick");
    }
}
