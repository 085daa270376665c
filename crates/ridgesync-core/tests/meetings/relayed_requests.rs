//! When a tablet asks relays for snapshots, and how long they keep its request.

use ridgesync_core::{BoardId, ProtocolPath};

use crate::fleet::Fleet;
use crate::gateways::{ARCHIVE, create_live_network};
use crate::links::Network;

#[test]
fn a_join_completes_through_relays_with_a_round_trip_of_weeks() {
    for interval_day_count in [1, 2, 5, 12] {
        let (relays, joiner) = ([2, 3], 4);
        let mut fleet = Fleet::new(&["*", "A", "X", "Y", "Z"]);
        fleet.change_replica_set(joiner, "A", "");
        let meetings =
            [(joiner, relays[1]), (relays[1], relays[0]), (relays[0], ARCHIVE), (relays[1], relays[0])];
        for (dialer, listener) in meetings.repeat(5) {
            fleet.run_meeting(dialer, listener, true);
            (0..interval_day_count).for_each(|_| fleet.pass_day());
        }
        assert_eq!(fleet.get_count(joiner, 'A'), Some(0), "interval_day_count {interval_day_count}");
    }
}

#[test]
fn relays_keep_a_request_without_renewal_for_as_long_as_its_device_had_waited() {
    // The second relay gets the request with the rest of that time, and keeps any request for four days.
    for (wait_day_count, age_day_counts, is_kept) in
        [(0, [3, 3], true), (0, [3, 4], false), (20, [10, 9], true), (20, [10, 10], false)]
    {
        let (relays, joiner) = ([2, 3], 4);
        let mut fleet = Fleet::new(&["*", "A", "X", "Y", "Z"]);
        fleet.change_replica_set(joiner, "A", "");
        (0..wait_day_count).for_each(|_| fleet.pass_day());
        for ((dialer, listener), day_count) in
            [(joiner, relays[0]), (relays[0], relays[1])].into_iter().zip(age_day_counts)
        {
            fleet.run_meeting(dialer, listener, true);
            (0..day_count).for_each(|_| fleet.pass_day());
        }
        let mut network = Network { relay: true, ..Network::new(fleet, ARCHIVE) };
        network.meet_archive(relays[1]);
        let has_asked = network.hubs[relays[1]].get_path_count(ProtocolPath::SnapshotsCarried) > 0;
        assert_eq!(has_asked, is_kept, "wait_day_count {wait_day_count}, age_day_counts {age_day_counts:?}");
    }
}

/// Returns a fleet whose archive has an edit on A, and a chain of `relay_count` relays and a tablet that stores A. The first
/// relay has met the archive, and each other relay the one before.
fn create_chain(relay_count: usize) -> (Fleet, Vec<usize>) {
    let dispatcher = 1;
    let mut fleet = Fleet::new(&[&["*", "A"], &vec!["Z"; relay_count][..], &["A"]].concat());
    let chain = Vec::from_iter(2..fleet.replicas.len());
    fleet.add(dispatcher, "A");
    fleet.run_meeting(dispatcher, ARCHIVE, false);
    for pair in [&[ARCHIVE], &chain[..relay_count]].concat().windows(2) {
        fleet.run_meeting(pair[1], pair[0], false);
    }
    (fleet, chain)
}

#[test]
fn a_tablet_below_the_floor_of_a_distant_live_relay_asks_for_snapshots() {
    for relay_count in [2, 4] {
        let (mut fleet, chain) = create_chain(relay_count);
        fleet.compact(chain[0]);
        let mut network = create_live_network(fleet);
        network.dial_archive(chain[0]);
        chain.windows(2).for_each(|pair| network.connect([pair[1], pair[0]], 2));
        network.run_for(60_000);
        assert_eq!(network.fleet.get_count(chain[relay_count], 'A'), Some(1), "relay_count {relay_count}");
    }
}

#[test]
fn a_tablet_above_the_floor_of_a_distant_live_relay_waits_for_the_history() {
    let (mut fleet, chain) = create_chain(2);
    fleet.compact(chain[0]);
    fleet.run_meeting(chain[2], ARCHIVE, false);
    fleet.add(1, "A");
    fleet.run_meeting(1, ARCHIVE, false);
    fleet.run_meeting(chain[0], ARCHIVE, false);
    let mut network = create_live_network(fleet);
    chain.windows(2).for_each(|pair| network.connect([pair[1], pair[0]], 2));
    network.run_for(60_000);
    assert_eq!(network.fleet.get_count(chain[2], 'A'), Some(1));
    assert!(!network.fleet.get_status(chain[2]).needs_snapshots);
}

#[test]
fn a_stale_holder_gives_a_relay_with_ample_room_the_board_that_a_device_joins() {
    for (relay_budget_bytes, expected_count) in [(1 << 30, Some(0)), (1 << 20, None)] {
        let (dispatcher, holder, joiner, relay) = (1, 2, 3, 4);
        let mut fleet = Fleet::new(&["*", "ABZ", "A", "B", "Z"]);
        fleet.set_relay_budget(relay, relay_budget_bytes);
        fleet.add(dispatcher, "ABZ");
        [dispatcher, relay].into_iter().for_each(|device| _ = fleet.run_meeting(device, ARCHIVE, false));
        fleet.compact(relay);
        fleet.change_replica_set(joiner, "A", "");
        [holder, joiner].repeat(2).into_iter().for_each(|peer| _ = fleet.run_meeting(relay, peer, true));
        assert!(fleet.get_status(holder).needs_snapshots);
        assert_eq!(fleet.get_count(joiner, 'A'), expected_count, "relay_budget_bytes {relay_budget_bytes}");
    }
}

#[test]
fn a_stale_holder_gives_a_relay_no_board_that_only_stale_tablets_ask_for() {
    let (dispatcher, holders, relay) = (1, [2, 3], 4);
    let mut fleet = Fleet::new(&["*", "AZ", "A", "A", "Z"]);
    fleet.create_large_item(dispatcher, 'A', "large", 1, 20_000);
    for device in [dispatcher, holders[0], holders[1]] {
        fleet.run_meeting(device, ARCHIVE, false);
    }
    fleet.add(dispatcher, "AZ");
    [dispatcher, relay].into_iter().for_each(|device| _ = fleet.run_meeting(device, ARCHIVE, false));
    fleet.compact(relay);
    for holder in holders.repeat(3) {
        let byte_count = fleet.run_meeting(relay, holder, true);
        assert!(fleet.get_status(holder).needs_snapshots && byte_count < 10_000, "byte_count {byte_count}");
    }
}

#[test]
fn a_tablet_does_not_download_a_staged_snapshot_again() {
    let (dispatcher, tablet) = (1, 2);
    let mut fleet = Fleet::new(&["*", "AB", "AB"]);
    fleet.create_large_item(dispatcher, 'A', "large", 1, 20_000);
    let mut holders = Vec::new();
    // Each holder has one of the tablet's boards only as state, and no history brings the two to one cut.
    for replica_set in ["A", "B"] {
        fleet.add(dispatcher, "AB");
        fleet.run_meeting(dispatcher, ARCHIVE, false);
        fleet.compact(ARCHIVE);
        holders.push(fleet.add_device(replica_set));
        fleet.run_meeting(holders[holders.len() - 1], ARCHIVE, false);
    }
    (0..5).for_each(|_| fleet.pass_day());
    let mut run_round =
        || holders.iter().map(|holder| fleet.run_meeting(tablet, *holder, false)).sum::<u64>();
    let byte_counts = [(); 6].map(|()| run_round());
    assert!(fleet.get_status(tablet).needs_snapshots);
    let download_count = byte_counts.iter().filter(|byte_count| **byte_count > 10_000).count();
    assert_eq!(download_count, 1, "byte_counts {byte_counts:?}");
}

#[test]
fn a_full_neighborhood_takes_an_unnamed_board_before_a_long_range_of_lower_ids() {
    let (relay, joiner, creator) = (1, 4, 5);
    let mut fleet = Fleet::new(&["*", "X", "", "", ""]);
    assert_eq!(fleet.add_device("B"), creator);
    fleet.run_meeting(creator, ARCHIVE, false);
    fleet.change_replica_set(joiner, "B", "");
    // The first two requests leave no room for the whole of the joiner's.
    for device in 2..=joiner {
        let first_id = (device as u64) << 40;
        let unknown_boards = Vec::from_iter((first_id..first_id + 249_000).map(BoardId));
        assert!(unknown_boards.iter().all(|board| *board < fleet.boards[&'B']));
        fleet.replicas[device].change_replica_set(&unknown_boards, &[]).unwrap();
        fleet.flush(device);
        fleet.run_meeting(device, relay, true);
    }
    let mut network = Network { relay: true, ..Network::new(fleet, ARCHIVE) };
    network.meet_archive(relay);
    network.fleet.run_meeting(joiner, relay, true);
    assert_eq!(network.fleet.get_count(joiner, 'B'), Some(0));
}
