//! Tablets that wait for the planners of busy archives.

use ridgesync_core::{ProtocolPath, Work};

use super::{ARCHIVES, AUTHOR, TABLET, assert_current, create_backlog};
use crate::fleet::Fleet;
use crate::links::{Network, SATELLITE_ROUND_TRIP_MS};

const QUEUE_DURATION_MS: u64 = 8_000;

/// Connects `TABLET`, which has an upload, to two archives without a free planner. Returns the bytes of one catch-up.
fn queue_at_both_archives(network: &mut Network) -> usize {
    let single_bytes = network.meet_archive(TABLET + 1);
    (0..50).for_each(|index| network.fleet.create_large_item(TABLET, 'A', &format!("own-{index}"), 1, 200));
    ARCHIVES.into_iter().for_each(|archive| network.connect([TABLET, archive], SATELLITE_ROUND_TRIP_MS));
    network.links.iter_mut().for_each(|link| link.allow_listener_work(None));
    network.connect(ARCHIVES, 1);
    network.run_for(QUEUE_DURATION_MS);
    single_bytes
}

fn count_transfers(network: &Network) -> [u64; 2] {
    let paths = [ProtocolPath::TransferStarted, ProtocolPath::TransferShared];
    ARCHIVES.map(|archive| paths.iter().map(|path| network.hubs[archive].get_path_count(*path)).sum())
}

#[test]
fn the_archive_that_first_has_a_planner_serves_a_waiting_tablet() {
    for free_index in [0, 1] {
        let mut network = create_backlog('A', 5_000);
        let single_bytes = queue_at_both_archives(&mut network);
        let mut expected_counts = count_transfers(&network);
        network.links[free_index].allow_listener_work(Some(Work::RelayData));
        network.run_for(1_000);
        network.links[1 - free_index].allow_listener_work(Some(Work::RelayData));
        network.run_until(400, |network| {
            network.links[..2].iter().all(|link| link.get_dialer_progress().is_complete)
        });
        assert_current(&network, TABLET);
        expected_counts[free_index] += 1;
        assert_eq!(count_transfers(&network), expected_counts, "free_index {free_index}");
        assert_eq!(network.links[1].get_dialer_progress().entries_sent, 0, "the upload was repeated");
        let byte_count = network.links[0].byte_count + network.links[1].byte_count;
        assert!(byte_count < single_bytes + 15_000, "{byte_count} B of {single_bytes}");
    }
}

#[test]
fn a_tablet_keeps_one_of_two_transfers_that_start_at_once() {
    let mut network = create_backlog('A', 5_000);
    let single_bytes = queue_at_both_archives(&mut network);
    network.links.iter_mut().for_each(|link| link.allow_listener_work(Some(Work::RelayData)));
    network.run_until(400, |network| {
        network.links[..2].iter().all(|link| link.get_dialer_progress().is_complete)
    });
    assert_current(&network, TABLET);
    assert_eq!(network.hubs[ARCHIVES[0]].get_path_count(ProtocolPath::TransferResumed), 0);
    assert_eq!(count_transfers(&network), [2, 1]);
    let byte_count = network.links[0].byte_count + network.links[1].byte_count;
    assert!(byte_count < single_bytes * 3 / 2, "{byte_count} B of {single_bytes}");
}

#[test]
fn one_archive_gives_the_head_start_and_the_other_does_once_it_is_alone() {
    let mut network = create_backlog('A', 10_000);
    queue_at_both_archives(&mut network);
    let start_ms = (network.fleet.now.monotonic_ms - QUEUE_DURATION_MS) as i64;
    let has_head_start = |network: &Network| {
        [0, 1].map(|index| network.links[index].get_listener_postponed_work().unwrap().start_ms < start_ms)
    };
    let [first, second] = has_head_start(&network);
    assert_ne!(first, second);
    for link in &network.links[..2] {
        assert!(
            link.get_listener_requested_work().unwrap().start_ms < start_ms,
            "an upload has no head start"
        );
    }
    network.links.pop();
    network.run_for(1_000);
    assert_eq!(has_head_start(&network), [true; 2]);
}

#[test]
fn a_tablet_whose_archive_fails_precedes_the_tablets_that_connected_later() {
    let mut network = create_backlog('A', 20_000);
    ARCHIVES.into_iter().for_each(|archive| network.connect([TABLET, archive], SATELLITE_ROUND_TRIP_MS));
    network.links[1].allow_listener_work(None);
    network.run_for(2_000);
    network.connect([TABLET + 1, ARCHIVES[1]], SATELLITE_ROUND_TRIP_MS);
    network.links[2].allow_listener_work(None);
    network.run_for(1_000);
    assert_eq!(count_transfers(&network), [1, 0]);
    assert!(!network.links[0].get_dialer_progress().is_complete);
    network.links.remove(0);
    network.run_for(3_000);
    let [resumed, later] = [0, 1].map(|index| network.links[index].get_listener_postponed_work().unwrap());
    assert_eq!((resumed.work, later.work), (Work::CatchUp, Work::CatchUp));
    assert!(resumed < later, "{resumed:?} and {later:?}");
}

#[test]
fn a_small_busy_board_precedes_a_large_quiet_one() {
    let (busy, quiet) = (3, 4);
    let mut fleet = Fleet::new(&["*", "*", "AB", "A", "B", "A", "A"]);
    fleet.tuning.min_long_span = 100;
    fleet.restart(ARCHIVES[0]);
    (0..200).for_each(|index| fleet.create_large_item(AUTHOR, 'B', &index.to_string(), 1, 10));
    (0..2_000).for_each(|_| _ = fleet.add(AUTHOR, "A"));
    fleet.run_meeting(AUTHOR, ARCHIVES[0], false);
    let mut network = Network::new(fleet, ARCHIVES[0]);
    // The archive shares its history from the second long catch-up on.
    [5, 6].into_iter().for_each(|tablet| _ = network.meet_archive(tablet));
    [busy, quiet].into_iter().for_each(|tablet| network.dial_archive(tablet));
    network.links.iter_mut().for_each(|link| link.allow_listener_work(None));
    network.run_for(3_000);
    let [busy_work, quiet_work] =
        [0, 1].map(|index| network.links[index].get_listener_postponed_work().unwrap());
    assert!(busy_work < quiet_work, "{busy_work:?} and {quiet_work:?}");
}
