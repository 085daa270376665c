//! Who gets an alert, over which paths, and at which cost.

use ridgesync_core::items::BoardUpdate;
use ridgesync_core::{AlertCursor, MemoryStore, RequestOutcome, SessionConfig};

use super::{ARCHIVE, CREW, SENDER};
use crate::fleet::Fleet;
use crate::links::Network;

#[test]
fn only_the_holders_and_the_sender_list_an_alert_with_the_same_acknowledgements() {
    let mut fleet = Fleet::new(&["*", "AB", "A", "B", "Z"]);
    let id = fleet.send_alert(SENDER, "AB", "Evacuate");
    fleet.change_replica_set(SENDER, "", "AB");
    fleet.meet_all();
    [CREW, 3, CREW].into_iter().for_each(|device| fleet.acknowledge_alert(device, id));
    fleet.meet_all();
    for device in [ARCHIVE, SENDER, CREW, 3] {
        let [alert] = &fleet.list_alerts(device)[..] else { panic!("device {device} lists another number") };
        assert_eq!((alert.id, &*alert.text, &*alert.device_name), (id, "Evacuate", "d1"));
        assert_eq!((alert.boards.len(), alert.sent_at_s), (2, fleet.now.wall_s));
        assert_eq!(alert.acknowledged_by, ["d2", "d3"]);
        assert_eq!((alert.is_own, alert.is_acknowledged), (device == SENDER, device >= CREW));
        assert!(alert.is_archived);
    }
    assert_eq!(fleet.list_alerts(4), []);
    assert_eq!(fleet.replicas[4].acknowledge_alert(id, "d4", fleet.now).unwrap_err().code(), "not_found");
}

#[test]
fn an_alert_and_its_acknowledgement_cross_relays_that_have_none_of_its_boards() {
    for is_satellite in [false, true] {
        for relay_boards in [&["Z"][..], &[""], &["*"], &["Z", "*", ""], &["", "Z", "Z", "*", "Z"]] {
            let mut network = Network::for_alerts(&["*", "A", "A"]);
            let relays = relay_boards.iter().map(|boards| network.fleet.add_device(boards));
            let chain = Vec::from_iter([SENDER].into_iter().chain(relays).chain([CREW]));
            let meet = |network: &mut Network, [first, second]: [usize; 2]| match is_satellite {
                true => _ = network.meet_by_satellite([first, second]),
                false => _ = network.fleet.run_meeting(second, first, true),
            };
            let id = network.fleet.send_alert(SENDER, "A", "Evacuate");
            chain.array_windows().for_each(|pair| meet(&mut network, *pair));
            network.fleet.acknowledge_alert(CREW, id);
            chain.array_windows().rev().for_each(|pair| meet(&mut network, *pair));
            assert_eq!(network.fleet.get_acknowledgers(SENDER, id).unwrap(), "d2", "{relay_boards:?}");
        }
    }
}

#[test]
fn a_later_joiner_gets_an_alert_that_its_peer_had_withheld() {
    for relay in [false, true] {
        let mut network = Network { relay, ..Network::for_alerts(&["*", "ABC"]) };
        let joiner = network.fleet.add_device("C");
        let id = network.fleet.send_alert(SENDER, "A", "Evacuate");
        network.fleet.acknowledge_alert(SENDER, id);
        network.fleet.send_many_alerts(SENDER, "C", 60);
        network.fleet.send_many_alerts(SENDER, "B", 60);
        network.fleet.run_meeting(SENDER, ARCHIVE, false);
        network.fleet.run_clocks(5 * 86_400);
        network.meet_by_satellite([joiner, ARCHIVE]);
        assert_eq!(network.fleet.list_alerts(joiner).len(), 60);
        network.fleet.change_replica_set(joiner, "A", "");
        let (byte_count, _) = network.meet_by_satellite([joiner, ARCHIVE]);
        assert_eq!(network.fleet.get_acknowledgers(joiner, id).unwrap(), "d1");
        assert!(byte_count < 1_500, "the join has repeated other alerts: {byte_count} B");
    }
}

#[test]
fn a_join_in_a_live_session_brings_the_latest_alert_first() {
    let mut network = Network { relay: false, ..Network::for_alerts(&["*", "AB", "B"]) };
    let latest = network.fleet.send_many_alerts(ARCHIVE, "A", 300)[299];
    network.dial_by_satellite([CREW, ARCHIVE]);
    network.run_for(10_000);
    let byte_count = network.links[0].byte_count + 8_000;
    network.fleet.change_replica_set(CREW, "A", "");
    network.run_until(100, |network| network.links[0].byte_count >= byte_count);
    assert!(network.fleet.find_alert(CREW, latest).is_some());
}

#[test]
fn a_join_in_a_live_session_brings_the_alerts_of_its_board() {
    let mut network = Network { relay: false, ..Network::for_alerts(&["*", "AB", "B"]) };
    let id = network.fleet.send_alert(SENDER, "A", "Evacuate");
    network.fleet.run_meeting(SENDER, ARCHIVE, false);
    network.dial_by_satellite([CREW, ARCHIVE]);
    network.run_for(10_000);
    assert_eq!(network.fleet.replicas[CREW].view().get_alert_version(), 0);
    network.fleet.change_replica_set(CREW, "A", "");
    network.run_for(1_000);
    assert!(network.fleet.find_alert(CREW, id).is_some());
}

#[test]
fn a_relay_downloads_the_alerts_of_its_neighbors_and_a_courier_all() {
    for (relay_boards, is_courier) in [("Z", false), ("", false), ("Z", true)] {
        let mut network = Network::for_alerts(&["*", "AB", "A"]);
        let (relay, stranger) = (network.fleet.add_device(relay_boards), network.fleet.add_device("B"));
        network.fleet.run_meeting(relay, CREW, true);
        ["A", "B"].into_iter().for_each(|board| _ = network.fleet.send_many_alerts(SENDER, board, 100));
        // The relay has heard of the sender's boards from the crew.
        network.fleet.change_replica_set(SENDER, "", "B");
        network.fleet.run_meeting(SENDER, ARCHIVE, false);
        network.configure = match is_courier {
            true => |config| SessionConfig { is_courier: true, ..config },
            false => |config| config,
        };
        network.dial_by_satellite([relay, ARCHIVE]);
        network.complete_meetings();
        [CREW, stranger].into_iter().for_each(|device| _ = network.fleet.run_meeting(device, relay, false));
        assert_eq!(network.fleet.list_alerts(CREW).len(), 100, "{relay_boards:?}");
        assert!(!is_courier || network.fleet.list_alerts(stranger).len() == 100);
    }
}

#[test]
fn a_meeting_without_a_new_alert_takes_a_few_more_bytes_and_no_more_time() {
    for relay in [false, true] {
        let [(plain_bytes, plain_ms), (byte_count, duration_ms)] = [0, 50].map(|alert_count| {
            let mut network = Network { relay, ..Network::for_alerts(&["*", "AB"]) };
            let tablet = network.fleet.add_device("A");
            let ids = network.fleet.send_many_alerts(SENDER, "A", alert_count);
            network.fleet.send_many_alerts(SENDER, "B", alert_count);
            network.fleet.run_meeting(SENDER, ARCHIVE, false);
            network.meet_by_satellite([tablet, ARCHIVE]);
            ids.into_iter().for_each(|id| network.fleet.acknowledge_alert(tablet, id));
            (0..2).for_each(|_| _ = network.meet_by_satellite([tablet, ARCHIVE]));
            network.meet_by_satellite([tablet, ARCHIVE])
        });
        assert!(byte_count <= plain_bytes + 32, "{byte_count} B instead of {plain_bytes} B");
        assert_eq!(duration_ms, plain_ms);
    }
}

#[test]
fn other_crews_alerts_cross_an_uplink_only_within_a_budget() {
    for (relay, max_byte_count) in [(false, 1_000), (true, 2_500)] {
        let mut network = Network { relay, ..Network::for_alerts(&["*", "AB"]) };
        let (tablet, mate) = (network.fleet.add_device("A"), network.fleet.add_device("B"));
        network.meet_by_satellite([tablet, ARCHIVE]);
        network.fleet.send_many_alerts(SENDER, "B", 500);
        network.fleet.run_meeting(SENDER, ARCHIVE, false);
        let (download_bytes, _) = network.meet_by_satellite([tablet, ARCHIVE]);
        network.dial_by_satellite([tablet, ARCHIVE]);
        for _ in 0..100 {
            network.fleet.send_many_alerts(ARCHIVE, "B", 1);
            network.run_for(500);
        }
        let live_bytes = network.complete_meetings()[0].byte_count;
        // What the tablet gets on Wi-Fi does not return to the archive.
        network.fleet.run_meeting(mate, ARCHIVE, false);
        network.fleet.run_meeting(tablet, mate, true);
        network.relay = false;
        let (upload_bytes, _) = network.meet_by_satellite([tablet, ARCHIVE]);
        for byte_count in [download_bytes, live_bytes, upload_bytes] {
            assert!(byte_count < max_byte_count, "{download_bytes} B, {live_bytes} B, {upload_bytes} B");
        }
    }
}

#[test]
fn a_backlog_of_alerts_resumes_after_each_cut() {
    for [sender, receiver] in [[ARCHIVE, CREW], [CREW, ARCHIVE]] {
        let mut network = Network::for_alerts(&["*", "A", "A"]);
        network.fleet.send_many_alerts(sender, "A", 400);
        // They take 52 kB.
        (0..9).for_each(|_| network.interrupt_meeting([CREW, ARCHIVE], 12_000));
        assert_eq!(network.fleet.list_alerts(receiver).len(), 400, "sender {sender}");
    }
}

#[test]
fn a_backlog_of_alerts_passes_short_windows_on_a_local_link_the_latest_first() {
    let mut fleet = Fleet::new(&["*", "A", "A"]);
    let latest = fleet.send_many_alerts(SENDER, "A", 100)[99];
    fleet.meet_briefly(CREW, SENDER, 2_000);
    assert!(fleet.find_alert(CREW, latest).is_some());
    (0..20).for_each(|_| _ = fleet.meet_briefly(CREW, SENDER, 2_000));
    assert_eq!(fleet.list_alerts(CREW).len(), 100);
}

#[test]
fn a_restored_disk_reuses_no_id_and_a_retry_on_it_sends_no_second_alert() {
    let mut fleet = Fleet::new(&["*", "A", "A"]);
    let backup = fleet.replicas[SENDER].store().clone();
    let retried = fleet.try_send_alert(SENDER, "A", "first", Some("1")).unwrap();
    let returned = fleet.try_send_alert(SENDER, "A", "second", Some("2")).unwrap();
    let lost = fleet.send_alert(SENDER, "A", "third");
    fleet.meet_all();
    fleet.replicas[SENDER] = fleet.open_replica(SENDER, false, backup);
    fleet.pass_time(60);
    assert_eq!(fleet.try_send_alert(SENDER, "A", "first", Some("1")).unwrap(), retried);
    assert_ne!(fleet.send_alert(SENDER, "A", "third"), lost);
    fleet.meet_all();
    assert_eq!(fleet.try_send_alert(SENDER, "A", "edited", Some("2")).unwrap(), returned);
    assert_eq!(
        fleet.replicas[SENDER].resolve_request("2").unwrap(),
        RequestOutcome::AlertSent { id: returned }
    );
    for device in [ARCHIVE, SENDER, CREW] {
        assert_eq!(fleet.list_alert_texts(device), ["first", "second", "third", "third"], "device {device}");
        assert_eq!(fleet.find_alert(device, retried).unwrap().sent_at_s, fleet.now.wall_s - 60);
    }
}

#[test]
fn an_archive_that_has_lost_its_disk_gets_alerts_and_acknowledgements_back() {
    let mut network = Network::for_alerts(&["*", "A", "A"]);
    let id = network.fleet.send_alert(SENDER, "A", "Evacuate");
    network.fleet.acknowledge_alert(SENDER, id);
    [SENDER, CREW].into_iter().for_each(|device| _ = network.meet_by_satellite([device, ARCHIVE]));
    network.fleet.replicas[ARCHIVE] = network.fleet.open_replica(ARCHIVE, true, MemoryStore::new());
    network.meet_by_satellite([CREW, ARCHIVE]);
    assert_eq!(network.fleet.get_acknowledgers(ARCHIVE, id).unwrap(), "d1");
}

#[test]
fn an_archive_gets_the_alerts_that_a_holder_takes_for_archived() {
    for is_restored in [false, true] {
        let mut network = Network { relay: false, ..Network::for_alerts(&["*", "A", "A", "Z", "*"]) };
        let (fleet, courier) = (&mut network.fleet, 3);
        let backup = fleet.replicas[ARCHIVE].store().clone();
        let id = fleet.send_many_alerts(SENDER, "A", 40)[0];
        [SENDER, ARCHIVE, CREW].into_iter().for_each(|device| _ = fleet.run_meeting(courier, device, true));
        assert!(fleet.find_alert(CREW, id).unwrap().is_archived);
        fleet.replicas[ARCHIVE] = fleet.open_replica(ARCHIVE, true, backup);
        let archive = if is_restored { ARCHIVE } else { 4 };
        network.meet_by_satellite([CREW, archive]);
        assert_eq!(network.fleet.list_alerts(archive).len(), 40, "is_restored {is_restored}");
    }
}

const RELAY: usize = 3;

/// Returns a network in which `RELAY` has taken a transaction and 40 alerts of another crew to `ARCHIVE`, and the store
/// that `ARCHIVE` had before. Device 4 is a second archive.
fn create_network_with_relayed_alerts() -> (Network, MemoryStore) {
    let mut network = Network::for_alerts(&["*", "A", "A", "Z", "*"]);
    let fleet = &mut network.fleet;
    let backup = fleet.replicas[ARCHIVE].store().clone();
    fleet.add(SENDER, "A");
    fleet.send_many_alerts(SENDER, "A", 40);
    [SENDER, ARCHIVE].into_iter().for_each(|device| _ = fleet.run_meeting(RELAY, device, true));
    (network, backup)
}

#[test]
fn a_restored_archive_gets_carried_alerts_in_the_first_meeting_that_relays() {
    let (mut network, backup) = create_network_with_relayed_alerts();
    network.fleet.replicas[ARCHIVE] = network.fleet.open_replica(ARCHIVE, true, backup);
    network.relay = false;
    network.meet_by_satellite([RELAY, ARCHIVE]);
    assert_eq!(network.fleet.list_alerts(ARCHIVE).len(), 0);
    network.relay = true;
    network.meet_by_satellite([RELAY, ARCHIVE]);
    assert_eq!(network.fleet.list_alerts(ARCHIVE).len(), 40);

    // The refill has ended, so only the express uploads the alerts that the second archive has confirmed.
    network.fleet.send_many_alerts(SENDER, "A", 40);
    [4, RELAY].into_iter().for_each(|device| _ = network.fleet.run_meeting(SENDER, device, true));
    network.meet_by_satellite([RELAY, ARCHIVE]);
    let alert_count = network.fleet.list_alerts(ARCHIVE).len();
    assert!((41..60).contains(&alert_count), "alert_count {alert_count}");
}

#[test]
fn a_restored_archive_gets_carried_alerts_from_a_relay_that_has_not_met_it_since_its_backup() {
    for byte_count in (200..4_000).step_by(200) {
        let mut network = Network::for_alerts(&["*", "A", "A", "Z", "*"]);
        let fleet = &mut network.fleet;
        let backup = fleet.replicas[ARCHIVE].store().clone();
        fleet.send_many_alerts(SENDER, "A", 40);
        [ARCHIVE, RELAY].into_iter().for_each(|device| _ = fleet.run_meeting(SENDER, device, true));
        fleet.replicas[ARCHIVE] = fleet.open_replica(ARCHIVE, true, backup);
        network.dial_by_satellite([RELAY, ARCHIVE]);
        network.run_until(400, |network| {
            network.links[0].byte_count >= byte_count || network.links[0].get_dialer_progress().is_complete
        });
        network.links.clear();
        network.meet_by_satellite([RELAY, ARCHIVE]);
        assert_eq!(network.fleet.list_alerts(ARCHIVE).len(), 40, "cut after byte_count {byte_count}");

        // The archive asks no more, so only the express uploads the alerts that the second archive has confirmed.
        network.fleet.send_many_alerts(SENDER, "A", 40);
        [4, RELAY].into_iter().for_each(|device| _ = network.fleet.run_meeting(SENDER, device, true));
        network.meet_by_satellite([RELAY, ARCHIVE]);
        let alert_count = network.fleet.list_alerts(ARCHIVE).len();
        assert!((41..60).contains(&alert_count), "alert_count {alert_count}, byte_count {byte_count}");
    }
}

#[test]
fn a_restored_archive_that_has_the_alerts_gets_their_carried_acknowledgements() {
    for has_relay_met_archive in [false, true] {
        let mut network = Network::for_alerts(&["*", "A", "A", "Z"]);
        let fleet = &mut network.fleet;
        let ids = fleet.send_many_alerts(SENDER, "A", 300);
        [SENDER, CREW].into_iter().for_each(|device| _ = fleet.run_meeting(device, ARCHIVE, true));
        let backup = fleet.replicas[ARCHIVE].store().clone();
        ids.iter().for_each(|id| fleet.acknowledge_alert(CREW, *id));
        // Without the relay's earlier position, the archive notices the loss only by this alert in the express.
        if !has_relay_met_archive {
            fleet.run_clocks(3_600);
            fleet.send_alert(CREW, "A", "Evacuate");
        }
        [ARCHIVE, RELAY].into_iter().for_each(|device| _ = fleet.run_meeting(CREW, device, true));
        if has_relay_met_archive {
            fleet.run_meeting(RELAY, ARCHIVE, true);
        }
        fleet.replicas[ARCHIVE] = fleet.open_replica(ARCHIVE, true, backup);
        network.meet_by_satellite([RELAY, ARCHIVE]);
        let alerts = network.fleet.list_alerts(ARCHIVE);
        let acknowledged_count = alerts.iter().filter(|alert| !alert.acknowledged_by.is_empty()).count();
        assert_eq!(acknowledged_count, 300, "has_relay_met_archive {has_relay_met_archive}");
    }
}

#[test]
fn later_alerts_hide_no_loss_from_a_relay_that_has_not_met_the_archive() {
    let mut network = Network::for_alerts(&["*", "A", "A", "Z"]);
    let fleet = &mut network.fleet;
    let backup = fleet.replicas[ARCHIVE].store().clone();
    fleet.send_many_alerts(SENDER, "A", 40);
    [ARCHIVE, RELAY].into_iter().for_each(|device| _ = fleet.run_meeting(SENDER, device, true));
    fleet.replicas[ARCHIVE] = fleet.open_replica(ARCHIVE, true, backup);
    fleet.run_clocks(3_600);
    fleet.send_many_alerts(CREW, "A", 40);
    [ARCHIVE, RELAY].into_iter().for_each(|device| _ = fleet.run_meeting(CREW, device, true));
    network.meet_by_satellite([RELAY, ARCHIVE]);
    assert_eq!(network.fleet.list_alerts(ARCHIVE).len(), 80, "the archive lacks alerts");
}

#[test]
fn an_archive_that_lacks_archived_entries_gets_carried_alerts() {
    let (mut network, _) = create_network_with_relayed_alerts();
    network.meet_by_satellite([RELAY, 4]);
    assert_eq!(network.fleet.list_alerts(4).len(), 40);
}

#[test]
fn wrong_clocks_neither_drop_nor_reorder_alerts() {
    let mut fleet = Fleet::new(&["*", "A", "A"]);
    let true_s = fleet.now.wall_s;
    for (device, wall_s, text) in [(SENDER, 2 * true_s, "1"), (CREW, 0, "2"), (SENDER, true_s, "3")] {
        fleet.now.wall_s = wall_s;
        fleet.send_alert(device, "A", text);
        for wall_s in [4 * true_s, 1] {
            fleet.now.wall_s = wall_s;
            fleet.run_clocks(3_600);
        }
        fleet.meet_all();
    }
    (0..3).for_each(|device| assert_eq!(fleet.list_alert_texts(device), ["1", "2", "3"]));
}

#[test]
fn a_cursor_reports_arrivals_acknowledgements_joins_and_revocations_once() {
    let (mut fleet, mut cursor) = (Fleet::new(&["*", "AB", "A"]), AlertCursor::default());
    let [first, second] = ["A", "B"].map(|board| fleet.send_alert(SENDER, board, board));
    let mut assert_changes = |fleet: &Fleet, expected: &[_]| {
        let alerts = fleet.replicas[CREW].view().list_changed_alerts(&mut cursor);
        assert_eq!(Vec::from_iter(alerts.iter().map(|alert| alert.id)), expected);
    };
    fleet.meet_all();
    assert_changes(&fleet, &[first]);
    fleet.add(CREW, "A");
    assert_changes(&fleet, &[]);
    fleet.change_replica_set(CREW, "B", "");
    assert_changes(&fleet, &[second]);
    fleet.acknowledge_alert(CREW, first);
    assert_changes(&fleet, &[first]);
    fleet.revoke_devices(CREW, [SENDER as u32]);
    assert_changes(&fleet, &[first, second]);
}

#[test]
fn a_cursor_reports_a_revoked_acknowledger_and_each_removal_once() {
    let (mut fleet, mut cursor) = (Fleet::new(&["*", "AB", "AB"]), AlertCursor::default());
    fleet.limit_alerts(2);
    let mut list_changes = |fleet: &Fleet| fleet.replicas[CREW].view().list_changed_alerts(&mut cursor);
    let [left, evicted] = ["B", "A"].map(|board| fleet.send_alert(ARCHIVE, board, board));
    fleet.meet_all();
    fleet.acknowledge_alert(SENDER, left);
    fleet.acknowledge_alert(CREW, evicted);
    fleet.meet_all();
    assert_eq!(list_changes(&fleet).len(), 2);
    fleet.revoke_devices(CREW, [SENDER as u32]);
    let [alert] = &list_changes(&fleet)[..] else { panic!("expected one change") };
    assert!(alert.id == left && alert.acknowledged_by.is_empty() && alert.acknowledged_by_revoked == ["d1"]);

    let mut assert_changes = |fleet: &Fleet, expected: &[_]| {
        assert_eq!(
            Vec::from_iter(list_changes(fleet).iter().map(|alert| (alert.id, alert.is_removed))),
            expected
        );
        assert_eq!(list_changes(fleet), []);
    };
    let expired = fleet.send_alert(CREW, "A", "third");
    assert_changes(&fleet, &[(evicted, true), (expired, false)]);
    fleet.change_replica_set(CREW, "", "B");
    assert_changes(&fleet, &[(left, true)]);
    fleet.run_clocks(31 * 86_400);
    assert_changes(&fleet, &[(expired, true)]);
}

#[test]
fn a_restored_archive_gets_the_alerts_of_a_board_that_a_relay_joins() {
    for is_live in [false, true] {
        let mut network = Network { relay: false, ..Network::for_alerts(&["*", "A", "A", "Z"]) };
        let fleet = &mut network.fleet;
        let backup = fleet.replicas[ARCHIVE].store().clone();
        let id = fleet.send_many_alerts(SENDER, "A", 40)[0];
        fleet.acknowledge_alert(SENDER, id);
        [ARCHIVE, RELAY].into_iter().for_each(|device| _ = fleet.run_meeting(SENDER, device, true));
        fleet.replicas[ARCHIVE] = fleet.open_replica(ARCHIVE, true, backup);
        network.meet_by_satellite([RELAY, ARCHIVE]);
        if is_live {
            network.dial_by_satellite([RELAY, ARCHIVE]);
            network.run_for(10_000);
        }
        assert_eq!(network.fleet.list_alerts(ARCHIVE), []);
        network.fleet.change_replica_set(RELAY, "A", "");
        if is_live {
            network.run_for(10_000)
        } else {
            _ = network.meet_by_satellite([RELAY, ARCHIVE])
        }
        assert_eq!(network.fleet.list_alerts(ARCHIVE).len(), 40, "is_live {is_live}");
        assert_eq!(network.fleet.get_acknowledgers(ARCHIVE, id).unwrap(), "d1");
    }
}

#[test]
fn a_joiner_gets_the_latest_alert_first_wherever_earlier_meetings_were_cut() {
    for has_met in [false, true] {
        for byte_count in (0..1_500).step_by(100) {
            let mut network = Network::for_alerts(&["*", "ABC", "C"]);
            let latest = network.fleet.send_many_alerts(ARCHIVE, "A", 300)[299];
            ["C", "B"].into_iter().for_each(|board| _ = network.fleet.send_many_alerts(ARCHIVE, board, 40));
            if has_met {
                network.meet_by_satellite([CREW, ARCHIVE]);
            } else {
                network.fleet.change_replica_set(CREW, "", "C");
            }
            network.fleet.change_replica_set(CREW, "A", "");
            for byte_count in [byte_count, 8_000] {
                network.dial_by_satellite([CREW, ARCHIVE]);
                network.run_until(100, |network| network.links[0].byte_count >= byte_count);
                network.links.clear();
            }
            assert!(
                network.fleet.find_alert(CREW, latest).is_some(),
                "has_met {has_met}, byte_count {byte_count}"
            );
        }
    }
}

#[test]
fn a_relay_that_meets_a_crew_after_a_closing_downloads_the_alerts_of_that_board() {
    for relay_boards in [&["Z"][..], &[""], &["X", "Y", "Z"]] {
        let mut network = Network::for_alerts(&["*", "AB", "AC"]);
        let fleet = &mut network.fleet;
        let id = fleet.send_alert(SENDER, "A", "Evacuate");
        fleet.send_many_alerts(SENDER, "B", 40);
        fleet.close_board(ARCHIVE, 'A').unwrap();
        [CREW, SENDER].into_iter().for_each(|device| _ = fleet.run_meeting(device, ARCHIVE, false));
        assert!(fleet.hash_board(CREW, 'A').is_none());
        let relays = relay_boards.iter().map(|boards| fleet.add_device(boards));
        let chain = Vec::from_iter([CREW].into_iter().chain(relays));
        chain.array_windows().for_each(|[near, far]| _ = fleet.run_meeting(*far, *near, true));
        network.meet_by_satellite([chain[relay_boards.len()], ARCHIVE]);
        chain.array_windows().rev().for_each(|[near, far]| _ = network.fleet.run_meeting(*far, *near, true));
        assert!(network.fleet.find_alert(CREW, id).is_some(), "relay_boards {relay_boards:?}");
    }
}

#[test]
fn a_tablet_that_left_a_closed_board_gets_its_alerts_for_their_lifetime() {
    let mut fleet = Fleet::new(&["*", "AB", "AB", "A", "A"]);
    let (leaver, closer) = (3, 4);
    fleet.send_alert(SENDER, "B", "Starts the alert clocks");
    fleet.meet_all();
    fleet.send_alert(SENDER, "A", "Evacuate");
    let update = BoardUpdate { name: None, closed: Some(true) };
    fleet.replicas[closer].update_board(fleet.boards[&'A'], update, None, fleet.now).unwrap();
    fleet.flush(closer);
    for device in [closer, CREW, leaver] {
        fleet.run_meeting(device, ARCHIVE, false);
        assert!(fleet.hash_board(device, 'A').is_none(), "device {device} has not left the closed board");
    }
    fleet.restart(CREW);
    fleet.change_replica_set(leaver, "", "A");
    for device in [SENDER, CREW, leaver] {
        fleet.run_meeting(device, ARCHIVE, false);
    }
    assert_eq!(fleet.list_alert_texts(CREW), ["Starts the alert clocks", "Evacuate"]);
    assert_eq!(fleet.list_alerts(leaver), []);

    fleet.run_clocks(31 * 86_400);
    fleet.send_alert(ARCHIVE, "A", "For those that keep the board");
    fleet.meet_all();
    assert_eq!(fleet.list_alerts(CREW), []);
}

#[test]
fn left_boards_add_no_bytes_to_a_repeated_meeting_or_after_their_alerts_have_expired() {
    let mut fleet = Fleet::new(&["*", "Z", "ZABCDEFGH"]);
    let mut idle_fleet = Fleet::new(&["*", "Z", "ZABCDEFGH"]);
    idle_fleet.change_replica_set(CREW, "", "ABCDEFGH");
    ('A'..='H').for_each(|board| {
        [&mut fleet, &mut idle_fleet].into_iter().for_each(|fleet| fleet.close_board(ARCHIVE, board).unwrap())
    });
    let [byte_counts, idle_byte_counts] = [fleet, idle_fleet].map(|mut fleet| {
        fleet.meet_all();
        fleet.meet_all();
        let repeated_count = fleet.run_meeting(CREW, SENDER, true);
        [31, 9].into_iter().for_each(|day_count| fleet.run_clocks(day_count * 86_400));
        fleet.meet_all();
        fleet.pass_day();
        [repeated_count, fleet.run_meeting(CREW, SENDER, true)]
    });
    for (byte_count, idle_byte_count) in byte_counts.into_iter().zip(idle_byte_counts) {
        assert!(byte_count <= idle_byte_count + 4, "{byte_counts:?} B instead of {idle_byte_counts:?} B");
    }
}

#[test]
fn an_assignment_does_not_shorten_the_delivery_on_a_closed_board() {
    let mut fleet = Fleet::new(&["*", "AB", "ABC"]);
    let ids = ["A", "B"].map(|board| fleet.send_alert(SENDER, board, "Evacuate"));
    fleet.close_board(CREW, 'A').unwrap();
    let leave = ['A', 'B'].map(|board| fleet.boards[&board]);
    fleet.replicas[CREW].apply_assignment(&[], &leave, fleet.now).unwrap();
    fleet.flush(CREW);
    fleet.run_clocks(3 * 86_400);
    fleet.meet_all();
    assert_eq!(ids.map(|id| fleet.find_alert(CREW, id).is_some()), [true, false]);
}
