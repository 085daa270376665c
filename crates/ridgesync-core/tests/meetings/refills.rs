//! An archive's request for the entries that it has lost, and the relays that carry them.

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
