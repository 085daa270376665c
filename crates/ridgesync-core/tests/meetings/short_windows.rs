//! Every short window stores progress, whatever preceded it.

use ridgesync_core::{DeviceId, ProtocolPath, Replica, ReplicaConfig};
use serde_json::json;

use crate::fleet::Fleet;
use crate::links::Network;

const ARCHIVE: usize = 0;
const TABLET: usize = 1;
const WINDOW_BYTES: usize = 8_000;

/// Commits about three windows of entries on board A.
fn create_tasks(fleet: &mut Fleet, device: usize, prefix: &str) {
    (0..200).for_each(|index| fleet.create_large_item(device, 'A', &format!("{prefix}-{index}"), 1, 200));
}

/// The tablet restarts before each window.
fn assert_converges_in_windows(network: &mut Network, window_count: usize) {
    for _ in 0..window_count {
        network.fleet.restart(TABLET);
        network.hubs[TABLET] = Default::default();
        network.interrupt_meeting([TABLET, ARCHIVE], WINDOW_BYTES);
    }
    assert_eq!(network.fleet.hash_board(TABLET, 'A'), network.fleet.hash_board(ARCHIVE, 'A'));
}

#[test]
fn interrupted_downloads_do_not_displace_the_baseline_of_the_dialer() {
    let mut network = Network::new(Fleet::new(&["*", "A"]), ARCHIVE);
    network.meet_archive(TABLET);
    for prefix in ["first", "second", "third"] {
        create_tasks(&mut network.fleet, ARCHIVE, prefix);
        network.interrupt_meeting([TABLET, ARCHIVE], WINDOW_BYTES);
    }
    assert_eq!(network.hubs[ARCHIVE].get_path_count(ProtocolPath::BaselineUnknown), 0);
}

#[test]
fn an_upload_reaches_an_archive_that_has_lost_the_baseline_and_the_causal_past() {
    let mut network = Network::new(Fleet::new(&["*", "A"]), ARCHIVE);
    network.meet_archive(TABLET);
    network.fleet.replicas[ARCHIVE] = network.fleet.open_replica(ARCHIVE, true, Default::default());
    create_tasks(&mut network.fleet, TABLET, "report");
    assert_converges_in_windows(&mut network, 10);
    assert_eq!(network.hubs[ARCHIVE].get_path_count(ProtocolPath::BaselineUnknown), 1);
}

/// Each of the tablet's catch-ups from one of `archives` is a state transfer, unless something forbids that.
fn allow_transfers(fleet: &mut Fleet, archives: &[usize]) {
    fleet.tuning.min_transfer_gain_bits = 0;
    archives.iter().for_each(|&archive| fleet.restart(archive));
    let config = ReplicaConfig::new(DeviceId(TABLET as u32), false, 99);
    let store = fleet.replicas[TABLET].store().clone();
    fleet.replicas[TABLET] =
        Replica::open(ReplicaConfig { min_coalesced_count: Some(1), ..config }, store).unwrap();
}

#[test]
fn an_item_that_many_small_entries_have_made_large_arrives_in_short_windows() {
    let (mut fleet, author) = (Fleet::new(&["*", "A", "A"]), 2);
    allow_transfers(&mut fleet, &[ARCHIVE]);
    for index in 0..60 {
        let text = fleet.describe_large_item('A', "supply", 1, 1_000)["fields"]["0"].clone();
        let (board, fields) = (fleet.boards[&'A'], json!({index.to_string(): text}));
        fleet.commit(author, json!([{"op": "set", "board": board, "item": "supply", "fields": fields}]));
    }
    let mut network = Network::new(fleet, ARCHIVE);
    for index in 0..10 {
        network.fleet.create_large_item(author, 'A', &index.to_string(), 1, 100);
        network.fleet.run_meeting(author, ARCHIVE, false);
        network.interrupt_meeting([TABLET, ARCHIVE], WINDOW_BYTES);
    }
    assert_eq!(network.fleet.hash_board(TABLET, 'A'), network.fleet.hash_board(ARCHIVE, 'A'));
}

#[test]
fn a_transfer_that_is_overtaken_once_a_day_gives_way_to_steps() {
    let (mut fleet, author, mate) = (Fleet::new(&["*", "A", "A", "A"]), 2, 3);
    allow_transfers(&mut fleet, &[ARCHIVE]);
    create_tasks(&mut fleet, author, "order");
    fleet.run_meeting(author, ARCHIVE, false);
    let mut network = Network::new(fleet, ARCHIVE);
    for _ in 0..6 {
        let dot = network.fleet.add(mate, "A");
        network.fleet.copy_entry(dot, mate, ARCHIVE);
        network.interrupt_meeting([TABLET, ARCHIVE], 2 * WINDOW_BYTES);
        network.fleet.copy_entry(dot, mate, TABLET);
        network.fleet.pass_day();
    }
    assert_eq!(network.fleet.hash_board(TABLET, 'A'), network.fleet.hash_board(ARCHIVE, 'A'));
}

#[test]
fn many_notices_of_both_sides_are_exchanged_in_short_windows() {
    let mut fleet = Fleet::new(&["*", "A"]);
    fleet.revoke_devices(ARCHIVE, 100..700);
    fleet.revoke_devices(TABLET, 400..1_000);
    fleet.add(ARCHIVE, "A");
    let mut network = Network::new(fleet, ARCHIVE);
    assert_converges_in_windows(&mut network, 40);
    for replica in &network.fleet.replicas {
        assert!((100..1_000).all(|index| replica.view().is_revoked(DeviceId(index))));
    }
}

#[test]
fn a_long_directory_delays_no_entry_and_arrives_in_one_complete_meeting() {
    for listener_boards in ["*", "A"] {
        let mut fleet = Fleet::new(&[listener_boards, "A"]);
        fleet.tuning.max_set_range_count = 640;
        for index in 0..500 {
            fleet.restart(TABLET);
            fleet.replicas[TABLET].create_board(&index.to_string()).unwrap();
            fleet.flush(TABLET);
        }
        let carrier = fleet.add_device("A");
        fleet.run_meeting(carrier, TABLET, true);
        assert_eq!(fleet.get_status(TABLET).unshared_board_count, 0);
        // The carrier forgets its neighborhood, and keeps the names.
        (0..7).for_each(|_| fleet.pass_day());
        fleet.add(0, "A");
        fleet.meet_briefly(carrier, 0, 800);
        assert_eq!(fleet.get_count(carrier, 'A'), Some(1));
        fleet.run_meeting(carrier, 0, true);
        assert_eq!(fleet.replicas[0].view().list_boards().len(), 501);
        assert!(fleet.run_meeting(carrier, 0, true) < 800);
    }
}

#[test]
fn a_staged_transfer_outlasts_the_creation_of_a_board() {
    let (mut fleet, author) = (Fleet::new(&["*", "A", "A"]), 2);
    allow_transfers(&mut fleet, &[ARCHIVE]);
    create_tasks(&mut fleet, author, "order");
    fleet.run_meeting(author, ARCHIVE, false);
    let mut network = Network::new(fleet, ARCHIVE);
    network.interrupt_meeting([TABLET, ARCHIVE], WINDOW_BYTES);
    network.fleet.replicas[TABLET].create_board("new").unwrap();
    network.fleet.flush(TABLET);
    network.meet_archive(TABLET);
    assert_eq!(network.hubs[ARCHIVE].get_path_count(ProtocolPath::TransferResumed), 1);
    assert_eq!(network.fleet.hash_board(TABLET, 'A'), network.fleet.hash_board(ARCHIVE, 'A'));
}

#[test]
fn a_staged_transfer_is_dropped_if_it_lacks_a_slice_on_a_board_that_was_joined_meanwhile() {
    let (mut fleet, author, holder) = (Fleet::new(&["*", "A", "AB", "B"]), 2, 3);
    allow_transfers(&mut fleet, &[ARCHIVE]);
    fleet.add(author, "AB");
    create_tasks(&mut fleet, author, "order");
    fleet.run_meeting(author, ARCHIVE, false);
    let mut network = Network::new(fleet, ARCHIVE);
    network.interrupt_meeting([TABLET, ARCHIVE], WINDOW_BYTES);
    network.fleet.change_replica_set(TABLET, "B", "");
    network.fleet.now.monotonic_ms += 60_000;
    network.fleet.run_meeting(TABLET, holder, false);
    assert_eq!(network.fleet.get_count(TABLET, 'B'), Some(0));
    network.meet_archive(TABLET);
    assert_eq!(['A', 'B'].map(|board| network.fleet.get_count(TABLET, board)), [Some(1); 2]);
}

#[test]
fn many_join_requests_delay_neither_a_catch_up_nor_each_other_for_good() {
    let (mut fleet, [relay, tablet]) = (Fleet::new(&["A", "A"]), [0, 1]);
    let holder = fleet.add_device("");
    let mut joins = Vec::new();
    for _ in 0..100 {
        fleet.restart(holder);
        let (board, joiner) = (fleet.replicas[holder].create_board("new").unwrap(), fleet.add_device(""));
        fleet.flush(holder);
        fleet.replicas[joiner].change_replica_set(&[board], &[]).unwrap();
        fleet.run_meeting(joiner, relay, false);
        joins.push((joiner, board));
    }
    fleet.add(relay, "A");
    let mut network = Network { relay: true, ..Network::new(fleet, relay) };
    (0..20).for_each(|_| network.interrupt_meeting([tablet, relay], 2_500));
    let fleet = &mut network.fleet;
    assert_eq!(fleet.get_count(tablet, 'A'), Some(1));
    fleet.run_meeting(tablet, holder, true);
    for (joiner, board) in joins {
        fleet.run_meeting(joiner, tablet, false);
        assert!(fleet.replicas[joiner].view().get_board(board).is_ok(), "device {joiner} is still joining");
    }
}
