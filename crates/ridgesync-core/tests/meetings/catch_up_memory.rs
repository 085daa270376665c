//! A response holds its entries only within `Tuning::max_planned_bytes`, and otherwise reads them in batches.

use ridgesync_core::store::Store;
use ridgesync_core::{DeviceId, Dot, ProtocolPath, Replica, ReplicaConfig, SessionConfig};

use crate::fleet::Fleet;
use crate::links::Network;

const ARCHIVE: usize = 0;
const TABLET: usize = 1;
const AUTHOR: usize = 2;
const RELAY: usize = 3;

const ENTRY_COUNT: usize = 80;

/// The entries of 20,000 bytes in one batch.
const BATCH_ENTRY_COUNT: usize = 27;

fn commit_large_entries(fleet: &mut Fleet, entry_count: usize) -> Vec<Dot> {
    let commit_entry = |index: usize| {
        let operation = fleet.describe_large_item('A', &index.to_string(), 1, 20_000);
        fleet.commit(AUTHOR, serde_json::json!([operation]))
    };
    (0..entry_count).map(commit_entry).collect()
}

/// The author's entries reach `sender` over `meetings`. Once that has planned its response to the tablet, its log loses all
/// but the first batch.
fn assert_one_batch_in_memory(sender: usize, meetings: &[[usize; 2]]) {
    let mut fleet = Fleet::new(&["*", "A", "AB", "A"]);
    (fleet.tuning.max_planned_bytes, fleet.tuning.max_push_count) = (1, 0);
    fleet.restart(sender);
    let dots = commit_large_entries(&mut fleet, ENTRY_COUNT);
    meetings.iter().for_each(|&[dialer, listener]| _ = fleet.run_meeting(dialer, listener, false));
    let mut store = fleet.replicas[sender].store().clone();
    store.remove_dots(&dots[BATCH_ENTRY_COUNT..].iter().copied().collect()).unwrap();

    let mut network = Network::new(fleet, ARCHIVE);
    network.connect([TABLET, sender], 1);
    network.links[0].bytes_per_tick = Some(400);
    network.run_until(400, |network| network.links[0].get_dialer_progress().expected_entries > 0);
    assert_eq!(network.hubs[sender].get_path_count(ProtocolPath::StepsInBatches), 1);
    (network.links[0].listener_store, network.links[0].bytes_per_tick) = (Some(store), Some(50_000));
    network.run_for(10_000);
    assert_eq!(network.links[0].get_dialer_progress().entries_received, BATCH_ENTRY_COUNT as u64);
    assert!(!network.fleet.replicas[TABLET].view().visible_cut().contains(dots[BATCH_ENTRY_COUNT]));

    network.links[0].listener_store = None;
    network.complete_meetings();
    assert_eq!(network.fleet.hash_board(TABLET, 'A'), network.fleet.hash_board(AUTHOR, 'A'));
}

#[test]
fn an_archive_above_the_memory_limit_holds_one_batch() {
    assert_one_batch_in_memory(ARCHIVE, &[[AUTHOR, ARCHIVE]]);
}

#[test]
fn a_relay_above_the_memory_limit_holds_one_batch_of_trimmed_history() {
    assert_one_batch_in_memory(RELAY, &[[AUTHOR, ARCHIVE], [RELAY, ARCHIVE]]);
}

#[test]
fn a_relay_above_the_memory_limit_holds_one_batch_of_unarchived_entries() {
    assert_one_batch_in_memory(RELAY, &[[RELAY, AUTHOR]]);
}

/// The memory suffices for one of two transfers, and the link of the first stalls for `stall_ms`. Returns the archive's counts
/// of transfers and of responses in batches.
fn count_responses_after_stall(stall_ms: u64) -> [u64; 2] {
    let mut fleet = Fleet::new(&["*", "A", "A", "A"]);
    (fleet.tuning.max_planned_bytes, fleet.tuning.min_transfer_gain_bits) = (4_000_000, 0);
    fleet.tuning.serve.min_shared_wait_ms = 1_000_000;
    fleet.restart(ARCHIVE);
    for device in [TABLET, RELAY] {
        let config = ReplicaConfig::new(DeviceId(device as u32), false, 0);
        let config = ReplicaConfig { min_coalesced_count: Some(40), ..config };
        fleet.replicas[device] = Replica::open(config, fleet.replicas[device].store().clone()).unwrap();
    }
    commit_large_entries(&mut fleet, ENTRY_COUNT);
    fleet.run_meeting(AUTHOR, ARCHIVE, false);

    let mut network = Network::new(fleet, ARCHIVE);
    network.configure = |config| SessionConfig { is_local: true, ..config };
    network.connect([TABLET, ARCHIVE], 1);
    network
        .run_until(400, |network| network.hubs[ARCHIVE].get_path_count(ProtocolPath::TransferStarted) == 1);
    network.links[0].is_stalled = true;
    network.connect([RELAY, ARCHIVE], 1);
    network.run_for(stall_ms);
    network.links[0].is_stalled = false;
    network.complete_meetings();
    for device in [TABLET, RELAY] {
        assert_eq!(network.fleet.hash_board(device, 'A'), network.fleet.hash_board(ARCHIVE, 'A'));
    }
    [ProtocolPath::TransferStarted, ProtocolPath::StepsInBatches]
        .map(|path| network.hubs[ARCHIVE].get_path_count(path))
}

#[test]
fn a_transfer_waits_for_the_memory_of_a_recent_response() {
    assert_eq!(count_responses_after_stall(2_000), [2, 0]);
}

#[test]
fn a_transfer_does_not_wait_for_the_memory_of_a_stalled_response() {
    assert_eq!(count_responses_after_stall(15_000), [1, 1]);
}
