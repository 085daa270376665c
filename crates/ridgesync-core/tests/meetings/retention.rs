//! History stays while there is room, and the neighborhood's goes last.

use std::collections::BTreeSet;

use ridgesync_core::store::StoreReader;
use ridgesync_core::{DiskSpace, Dot};
use serde_json::json;

use crate::fleet::Fleet;

const ARCHIVE: usize = 0;
const DISPATCHER: usize = 1;
const CREW: usize = 2;

/// Also returns a relay whose neighborhood has the board A, and not the archive's board X.
fn create_fleet() -> (Fleet, usize) {
    let mut fleet = Fleet::new(&["*", "A", "A", "Z"]);
    let board = fleet.replicas[ARCHIVE].create_board("X").unwrap();
    fleet.boards.insert('X', board);
    (fleet, 3)
}

/// Each day has a draw on A and 2 kB on X, which `relay` downloads before it meets a holder of A. Returns the draws.
fn play_days(fleet: &mut Fleet, relay: usize, day_count: usize) -> Vec<Dot> {
    let play_day = |_| {
        let draw = fleet.add(DISPATCHER, "A");
        fleet.create_large_item(ARCHIVE, 'X', &fleet.now.wall_s.to_string(), 1, 2_000);
        fleet.run_meeting(DISPATCHER, ARCHIVE, true);
        fleet.run_meeting(relay, ARCHIVE, true);
        fleet.run_meeting(relay, DISPATCHER, true);
        fleet.pass_day();
        draw
    };
    (0..day_count).map(play_day).collect()
}

fn count_stored(fleet: &Fleet, device: usize, dots: &[Dot]) -> usize {
    let mut count = 0;
    fleet.replicas[device].store().scan_dots(&dots.iter().copied().collect(), &mut |_| count += 1).unwrap();
    count
}

/// Asserts that one meeting with `source` brings the crew each of `draws` as a transaction.
#[track_caller]
fn assert_serves_history(fleet: &mut Fleet, source: usize, draws: &[Dot]) {
    fleet.run_meeting(CREW, source, false);
    assert_eq!(fleet.get_count(CREW, 'A'), Some(draws.len() as i64));
    assert_eq!(count_stored(fleet, CREW, draws), draws.len());
}

#[test]
fn a_relay_and_an_archive_serve_sixty_days_of_history() {
    for is_archive in [false, true] {
        let (mut fleet, relay) = create_fleet();
        let draws = play_days(&mut fleet, relay, 60);
        let source = if is_archive { ARCHIVE } else { relay };
        fleet.restart(source);
        assert_serves_history(&mut fleet, source, &draws);
    }
}

#[test]
fn a_full_relay_keeps_the_history_of_its_neighborhood_and_downloads_nothing_twice() {
    let (mut fleet, relay) = create_fleet();
    fleet.set_relay_budget(relay, 16_000);
    let (mut draws, mut stored, mut evicted) = (Vec::new(), BTreeSet::new(), BTreeSet::new());
    for day in 0..45 {
        draws.extend(play_days(&mut fleet, relay, 1));
        for is_restarted in [false, true] {
            if is_restarted {
                fleet.set_relay_budget(relay, 16_000);
                fleet.run_meeting(relay, ARCHIVE, true);
            }
            let (cut, mut dots) = (fleet.replicas[ARCHIVE].view().visible_cut().clone(), BTreeSet::new());
            fleet.replicas[relay].store().scan_dots(&cut, &mut |entry| _ = dots.insert(entry.dot)).unwrap();
            assert!(dots.is_disjoint(&evicted), "an evicted entry has returned on day {day}");
            evicted.extend(stored.difference(&dots).copied());
            stored = dots;
            let relay_bytes = fleet.get_status(relay).relay_bytes;
            assert!(relay_bytes <= 16_000, "relay_bytes is {relay_bytes} on day {day}");
        }
    }
    assert!(!evicted.is_empty());
    assert_serves_history(&mut fleet, relay, &draws);
}

#[test]
fn history_yields_to_a_filling_disk() {
    let (mut fleet, relay) = create_fleet();
    let draws = play_days(&mut fleet, relay, 20);
    let relay_bytes = fleet.get_status(relay).relay_bytes;
    let space = DiskSpace { used_bytes: relay_bytes, available_bytes: 80_000, total_bytes: 1_000_000 };
    fleet.replicas[relay].set_disk_space(space);
    fleet.pass_time(60);
    fleet.run_meeting(relay, ARCHIVE, true);
    let freed_bytes = relay_bytes - fleet.get_status(relay).relay_bytes;
    assert!((20_000..25_000).contains(&freed_bytes), "freed_bytes is {freed_bytes}");
    assert_serves_history(&mut fleet, relay, &draws);
}

#[test]
fn a_store_above_the_budget_keeps_its_own_boards_history_for_the_retention_period() {
    let (mut fleet, _) = create_fleet();
    let draws = play_days(&mut fleet, CREW, 20);
    let space = DiskSpace { used_bytes: 3 << 30, available_bytes: 1 << 40, total_bytes: 1 << 41 };
    fleet.replicas[CREW].set_disk_space(space);
    (0..60).for_each(|_| fleet.pass_time(60));
    assert_eq!([&draws[..13], &draws[13..]].map(|draws| count_stored(&fleet, CREW, draws)), [0, 7]);
}

#[test]
fn an_archive_sends_snapshots_in_place_of_longer_aged_history() {
    let (mut fleet, relay) = create_fleet();
    let board = fleet.boards[&'A'];
    let edits = Vec::from_iter((0..50).map(|_| {
        let fields = fleet.describe_large_item('A', "", 1, 1_000)["fields"].clone();
        fleet.commit(DISPATCHER, json!([{"op": "set", "board": board, "item": "supply", "fields": fields}]))
    }));
    play_days(&mut fleet, relay, 10);
    let byte_count = fleet.run_meeting(CREW, ARCHIVE, false);
    assert!(byte_count < 10_000, "byte_count is {byte_count}");
    assert_eq!(fleet.hash_board(CREW, 'A'), fleet.hash_board(ARCHIVE, 'A'));
    assert_eq!(count_stored(&fleet, CREW, &edits), 0);
}

/// The request of a tablet without an active board has an empty scope, whose snapshots are shorter than any entries.
#[test]
fn a_first_join_gets_long_unarchived_heads_from_an_archive_with_aged_history() {
    let (mut fleet, _) = create_fleet();
    let board = fleet.boards[&'A'];
    for _ in 0..30 {
        let fields = fleet.describe_large_item('A', "", 1, 1_000)["fields"].clone();
        fleet.commit(ARCHIVE, json!([{"op": "set", "board": board, "item": "supply", "fields": fields}]));
    }
    // The snapshot arrives, and the entries up to its heads do not.
    let joiner = fleet.add_device("A");
    assert!(!fleet.meet_briefly(joiner, ARCHIVE, 2_000));
    assert!(fleet.hash_board(joiner, 'A').is_none());
    let draw = fleet.add(CREW, "A");
    fleet.copy_entry(draw, CREW, ARCHIVE);
    (0..10).for_each(|_| fleet.pass_day());

    fleet.run_meeting(joiner, ARCHIVE, false);
    assert_eq!(fleet.hash_board(joiner, 'A').unwrap(), fleet.hash_board(ARCHIVE, 'A').unwrap());
}
