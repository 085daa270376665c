//! An archive's request for the entries that it has lost, and the relays that carry them.

use ridgesync_core::Delivery;
use ridgesync_core::local::apply_deliveries;

use crate::fleet::Fleet;
use crate::links::Network;

#[test]
fn two_connected_archives_that_both_lack_an_entry_refill_through_a_relay() {
    let (archives, author, relay) = ([0, 1], 2, 3);
    let mut fleet = Fleet::new(&["*", "*", "A", "Z"]);
    fleet.compact(relay);
    for archive in archives {
        fleet.replicas[archive] = fleet.open_replica(archive, true, Default::default());
    }
    let mut network = Network { relay: true, ..Network::new(fleet, archives[0]) };
    // The author does not relay, so it has no news for the relay.
    network.configure = |config| ridgesync_core::SessionConfig { relay: config.peer.0 != 3, ..config };
    for devices in [archives, [author, relay], [relay, archives[0]]] {
        network.connect(devices, 1);
        network.run_for(20_000);
    }
    assert_eq!(archives.map(|archive| network.fleet.get_count(archive, 'A')), [Some(0); 2]);
}

const BUDGET_BYTES: u64 = 40_000;
const ARCHIVE: usize = 0;
const AUTHOR: usize = 1;
const COURIER: usize = 2;

/// The courier's budget is full of entries for an added archive, whose index is returned.
fn fill_courier() -> (Fleet, usize) {
    let mut fleet = Fleet::new(&["*", "A", "Z"]);
    fleet.set_relay_budget(COURIER, BUDGET_BYTES);
    (0..60).for_each(|index| fleet.create_large_item(AUTHOR, 'A', &index.to_string(), 1, 1_000));
    fleet.run_meeting(AUTHOR, ARCHIVE, false);
    fleet.run_meeting(COURIER, ARCHIVE, false);
    let added_archive = fleet.add_device("*");
    for peer in [added_archive, ARCHIVE] {
        fleet.run_meeting(COURIER, peer, true);
    }
    fleet.compact(COURIER);
    assert!(fleet.get_status(COURIER).relay_bytes > BUDGET_BYTES - 1_100);
    (fleet, added_archive)
}

#[test]
fn a_new_entry_displaces_those_of_a_refill() {
    let (mut fleet, _) = fill_courier();
    fleet.create_large_item(AUTHOR, 'A', "new", 1, 5_000);
    for peer in [AUTHOR, ARCHIVE] {
        fleet.run_meeting(COURIER, peer, true);
    }
    assert_eq!(fleet.hash_board(ARCHIVE, 'A'), fleet.hash_board(AUTHOR, 'A'));
}

#[test]
fn a_relay_carries_a_refill_only_while_the_request_is_renewed() {
    for is_renewed in [false, true] {
        let (mut fleet, added_archive) = fill_courier();
        // It passes on requests, and has no room for entries.
        let messenger = fleet.add_device("Z");
        fleet.set_relay_budget(messenger, 1);
        for _ in 0..16 {
            fleet.pass_day();
            if is_renewed {
                fleet.run_meeting(messenger, added_archive, true);
            }
            fleet.run_meeting(messenger, COURIER, true);
        }
        fleet.compact(COURIER);
        let relay_bytes = fleet.get_status(COURIER).relay_bytes;
        assert_eq!(relay_bytes > BUDGET_BYTES / 2, is_renewed, "relay_bytes {relay_bytes}");
    }
}

/// Lets `tablet` and the archive exchange everything through `relay`, whose uplink is metered, and then evicts the history.
fn run_round_trips(network: &mut Network, [tablet, relay]: [usize; 2]) {
    network.configure = |config| ridgesync_core::SessionConfig { relay: true, is_metered: true, ..config };
    for _ in 0..3 {
        network.fleet.run_meeting(tablet, relay, true);
        network.meet_archive(relay);
        network.fleet.run_meeting(tablet, relay, true);
    }
    [tablet, relay].into_iter().for_each(|device| network.fleet.compact(device));
}

#[test]
fn a_restored_device_regains_the_copies_that_outlive_the_archive() {
    for (author, restored) in [(AUTHOR, AUTHOR), (ARCHIVE, COURIER)] {
        let mut network = Network::new(Fleet::new(&["*", "A", ""]), ARCHIVE);
        let backup = network.fleet.replicas[restored].store().clone();
        network.fleet.add(author, "A");
        for (device, store) in [(restored, backup), (ARCHIVE, Default::default())] {
            run_round_trips(&mut network, [AUTHOR, COURIER]);
            network.fleet.replicas[device] = network.fleet.open_replica(device, device == ARCHIVE, store);
            network.hubs[device] = Default::default();
        }
        run_round_trips(&mut network, [AUTHOR, COURIER]);
        assert_eq!(network.fleet.get_count(ARCHIVE, 'A'), Some(1), "author {author}");
    }
}

#[test]
fn the_copies_of_a_revoked_device_go_to_the_next_peer() {
    let mut fleet = Fleet::new(&["*", "A", "", "A"]);
    let lost = 3;
    fleet.add(ARCHIVE, "A");
    fleet.run_meeting(lost, ARCHIVE, true);
    fleet.revoke_devices(ARCHIVE, [lost as u32]);
    let mut network = Network::new(fleet, ARCHIVE);
    run_round_trips(&mut network, [AUTHOR, COURIER]);
    network.fleet.replicas[ARCHIVE] = network.fleet.open_replica(ARCHIVE, true, Default::default());
    run_round_trips(&mut network, [AUTHOR, COURIER]);
    assert_eq!(network.fleet.get_count(ARCHIVE, 'A'), Some(1));
}

#[test]
fn an_entry_of_the_archive_outlives_the_archive_and_its_first_holder() {
    // A courier without boards is a gateway.
    for courier_boards in ["", "A"] {
        let mut fleet = Fleet::new(&["*", "A", courier_boards, "A"]);
        let lost = 3;
        fleet.add(ARCHIVE, "A");
        fleet.run_meeting(lost, ARCHIVE, true);
        fleet.now.wall_s += 86_400;
        let mut network =
            Network { relay: true, device_name: Some("a tablet"), ..Network::new(fleet, ARCHIVE) };
        network.connect([lost, COURIER], 1);
        network.complete_meetings();
        run_round_trips(&mut network, [AUTHOR, COURIER]);
        network.fleet.replicas[ARCHIVE] = network.fleet.open_replica(ARCHIVE, true, Default::default());
        run_round_trips(&mut network, [AUTHOR, COURIER]);
        assert_eq!(network.fleet.get_count(ARCHIVE, 'A'), Some(1), "courier_boards {courier_boards:?}");
    }
}

#[test]
fn a_joiner_keeps_its_cut_at_the_empty_snapshot_of_a_rebuilt_archive() {
    let mut fleet = Fleet::new(&["*", "A"]);
    let joiner = fleet.add_device("");
    fleet.run_meeting(joiner, ARCHIVE, false);
    fleet.replicas[ARCHIVE] = fleet.open_replica(ARCHIVE, true, Default::default());
    let names = Delivery::Names(vec![(fleet.boards[&'A'], "A".into())]);
    apply_deliveries(&mut fleet.replicas[ARCHIVE], vec![names], fleet.now).unwrap();
    fleet.change_replica_set(joiner, "A", "");
    fleet.run_meeting(joiner, ARCHIVE, false);
    assert_eq!(fleet.hash_board(joiner, 'A'), None);
    fleet.run_meeting(AUTHOR, ARCHIVE, true);
    fleet.run_meeting(joiner, ARCHIVE, false);
    assert_eq!(fleet.get_count(joiner, 'A'), Some(0));
}
