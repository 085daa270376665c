//! Chains of relays whose budgets are full.

mod downloads;
mod hold_back;

use rand::Rng;
use ridgesync_core::Dot;
use serde_json::json;

use crate::fleet::Fleet;
use crate::gateways::{ARCHIVE, CREW, DISPATCHER, run_round_trip};

const BUDGET_BYTES: u64 = 40_000;

/// The replica sets of the relays, from the crew to the archive.
const CHAINS: [&[&str]; 5] = [&[""], &["Z"], &["", ""], &["Z", ""], &["Z", "Z", "Z"]];

fn create_chain(replica_sets: &[&str]) -> (Fleet, Vec<usize>) {
    let mut fleet = Fleet::new(&["*", "ABZ", "AB", "AB"]);
    let relays: Vec<usize> = replica_sets.iter().map(|boards| fleet.add_device(boards)).collect();
    relays.iter().for_each(|&relay| fleet.set_relay_budget(relay, BUDGET_BYTES));
    (0..2).for_each(|_| run_round_trip(&mut fleet, &relays));
    (fleet, relays)
}

/// Overwrites one field with about `BUDGET_BYTES` in all, so that the history is much larger than the board.
fn write_history(fleet: &mut Fleet, device: usize) {
    for _ in 0..40 {
        let text: String = (0..1_000).map(|_| fleet.random.random_range('a'..='z')).collect();
        let board = fleet.boards[&'A'];
        fleet.commit(
            device,
            json!([{"op": "set", "board": board, "item": "supply", "fields": {"note": text}}]),
        );
    }
}

/// Runs round trips a minute apart until all of `devices` show `boards` as the archive does, and returns their number.
fn count_round_trips(
    fleet: &mut Fleet,
    relays: &[usize],
    (devices, boards): (&[usize], &str),
) -> Option<usize> {
    (1..=40).find(|_| {
        run_round_trip(fleet, relays);
        fleet.pass_time(60);
        for &relay in relays {
            let relay_bytes = fleet.get_status(relay).relay_bytes;
            assert!(relay_bytes <= BUDGET_BYTES, "relay {relay} has relay_bytes {relay_bytes}");
        }
        let has_same_board =
            |device, board| fleet.hash_board(device, board) == fleet.hash_board(ARCHIVE, board);
        devices.iter().all(|&device| boards.chars().all(|board| has_same_board(device, board)))
    })
}

#[test]
fn an_archive_refills_three_budgets_of_history_while_newer_entries_fill_the_relays() {
    for replica_sets in CHAINS {
        for unarchived_budget_count in [0, 2] {
            let (mut fleet, relays) = create_chain(replica_sets);
            for _ in 0..3 {
                write_history(&mut fleet, CREW[0]);
                count_round_trips(&mut fleet, &relays, (&CREW, "AB")).unwrap();
            }
            (0..unarchived_budget_count).for_each(|_| write_history(&mut fleet, CREW[0]));
            fleet.run_meeting(CREW[0], relays[0], true);
            fleet.replicas[ARCHIVE] = fleet.open_replica(ARCHIVE, true, Default::default());
            fleet.run_meeting(DISPATCHER, ARCHIVE, true);
            let count = count_round_trips(&mut fleet, &relays, (&CREW, "AB"));
            assert!(
                count.is_some(),
                "relays {replica_sets:?} with {unarchived_budget_count} unarchived budgets"
            );
        }
    }
}

#[test]
fn a_relay_that_is_full_of_blocked_entries_carries_the_entry_that_blocks_them() {
    for replica_sets in CHAINS {
        let (mut fleet, relays) = create_chain(replica_sets);
        let first = fleet.add(CREW[0], "AB");
        (0..2).for_each(|_| write_history(&mut fleet, CREW[0]));
        // The rest of the budget is too small for the first entry.
        let last = (0..100).map(|_| fleet.add(CREW[0], "A")).last().unwrap();
        for sequence in first.sequence + 1..=last.sequence {
            relays.iter().for_each(|&relay| fleet.copy_entry(Dot { sequence, ..first }, CREW[0], relay));
        }
        assert!(count_round_trips(&mut fleet, &relays, (&CREW, "AB")).is_some(), "relays {replica_sets:?}");
    }
}

#[test]
fn a_relay_that_has_exceeded_its_budget_serves_its_tablets_before_it_evicts() {
    for replica_sets in CHAINS {
        let (mut fleet, relays) = create_chain(replica_sets);
        (0..2).for_each(|_| write_history(&mut fleet, DISPATCHER));
        for count in 1..=3 {
            fleet.add(DISPATCHER, "AB");
            fleet.run_meeting(DISPATCHER, ARCHIVE, false);
            run_round_trip(&mut fleet, &relays);
            assert_eq!(fleet.get_count(CREW[0], 'B'), Some(count), "relays {replica_sets:?}");
        }
    }
}

#[test]
fn tablets_catch_up_with_more_history_than_fits_in_any_relay() {
    for replica_sets in CHAINS {
        let (mut fleet, relays) = create_chain(replica_sets);
        (0..5).for_each(|_| write_history(&mut fleet, DISPATCHER));
        fleet.run_meeting(DISPATCHER, ARCHIVE, false);
        fleet.run_meeting(relays[relays.len() - 1], ARCHIVE, true);
        fleet.pass_time(60);
        let count = count_round_trips(&mut fleet, &relays, (&CREW, "AB"));
        assert!(count.is_some_and(|count| count <= 4), "{count:?} round trips with relays {replica_sets:?}");
        assert!(!fleet.get_status(CREW[0]).needs_snapshots);
    }
}

#[test]
fn snapshots_give_way_to_unarchived_entries() {
    for replica_set in ["", "Z"] {
        let (mut fleet, relays) = create_chain(&[replica_set]);
        fleet.add_device("C");
        let (author, joiner) = (fleet.replicas.len() - 1, fleet.add_device("C"));
        fleet.create_large_item(author, 'C', "note", 1, 25_000);
        fleet.run_meeting(author, ARCHIVE, false);
        let first = fleet.add(CREW[0], "A");
        write_history(&mut fleet, CREW[0]);
        (1..=30).for_each(|offset| {
            fleet.copy_entry(Dot { sequence: first.sequence + offset, ..first }, CREW[0], relays[0])
        });
        for peer in [joiner, ARCHIVE] {
            fleet.run_meeting(relays[0], peer, true);
        }
        fleet.pass_time(60);
        let status = fleet.get_status(relays[0]);
        assert!((30_000..=BUDGET_BYTES).contains(&status.relay_bytes), "{status:?}");

        // The room is there as soon as the archive has the entries, before the next eviction.
        (0..3).for_each(|_| run_round_trip(&mut fleet, &relays));
        for peer in [joiner, ARCHIVE, joiner] {
            fleet.run_meeting(relays[0], peer, true);
        }
        assert_eq!(fleet.hash_board(joiner, 'C'), fleet.hash_board(ARCHIVE, 'C'), "relay {replica_set:?}");
    }
}

/// A fleet whose eight boards take four relay budgets, and a chain of relays.
fn create_large_boards(replica_sets: &[&str]) -> (Fleet, Vec<usize>) {
    let mut fleet = Fleet::new(&["*", "ABCDEFGHZ", "AB", "AB"]);
    "ABCDEFGH".chars().for_each(|board| fleet.create_large_item(DISPATCHER, board, "note", 2, 10_000));
    fleet.run_meeting(DISPATCHER, ARCHIVE, false);
    let relays: Vec<usize> = replica_sets.iter().map(|boards| fleet.add_device(boards)).collect();
    relays.iter().for_each(|&relay| fleet.set_relay_budget(relay, BUDGET_BYTES));
    (fleet, relays)
}

#[test]
fn a_tablet_joins_more_boards_than_fit_in_any_relay() {
    for replica_sets in CHAINS {
        let (mut fleet, relays) = create_large_boards(replica_sets);
        fleet.compact(ARCHIVE);
        fleet.change_replica_set(CREW[0], "CDEFGH", "");
        let count = count_round_trips(&mut fleet, &relays, (&CREW[..1], "ABCDEFGH"));
        assert!(count.is_some(), "relays {replica_sets:?}: {:?}", fleet.get_status(CREW[0]));
    }
}

#[test]
fn a_stale_tablet_replaces_more_boards_than_fit_in_any_relay() {
    for replica_sets in CHAINS {
        let (mut fleet, relays) = create_large_boards(replica_sets);
        fleet.change_replica_set(CREW[0], "CDEFGH", "");
        fleet.run_meeting(CREW[0], ARCHIVE, false);
        fleet.add(DISPATCHER, "ABCDEFGH");
        fleet.run_meeting(DISPATCHER, ARCHIVE, false);
        fleet.compact(ARCHIVE);
        let count = count_round_trips(&mut fleet, &relays, (&CREW[..1], "ABCDEFGH"));
        assert!(count.is_some(), "relays {replica_sets:?}: {:?}", fleet.get_status(CREW[0]));
    }
}

#[test]
fn the_snapshots_of_a_stale_crew_mate_keep_no_later_ones_out_of_a_relay() {
    for (replica_sets, boards) in
        CHAINS.into_iter().flat_map(|chain| ["A", "AB", "ABCDEFGH"].map(|boards| (chain, boards)))
    {
        for own_entry_count in [0, 1, 50] {
            let (mut fleet, relays) = create_large_boards(replica_sets);
            for tablet in CREW {
                fleet.change_replica_set(tablet, boards, if boards == "A" { "B" } else { "" });
                fleet.run_meeting(tablet, ARCHIVE, false);
                (0..own_entry_count).for_each(|_| _ = fleet.add(tablet, "A"));
            }
            fleet.add(DISPATCHER, "ABCDEFGH");
            fleet.run_meeting(DISPATCHER, ARCHIVE, false);
            fleet.compact(ARCHIVE);
            let count = count_round_trips(&mut fleet, &relays, (&CREW, boards));
            assert!(
                count.is_some(),
                "relays {replica_sets:?}, boards {boards}, own_entry_count {own_entry_count}"
            );
        }
    }
}

#[test]
fn a_stale_tablet_gives_a_small_relay_no_snapshots_while_it_hears_from_an_archive() {
    for (day_count, expected_count) in [(0, None), (5, Some(0))] {
        let mut fleet = Fleet::new(&["*", "ABZ", "AB"]);
        let (relay, joiner) = (fleet.add_device("Z"), fleet.add_device("A"));
        fleet.add(DISPATCHER, "AB");
        fleet.run_meeting(DISPATCHER, ARCHIVE, false);
        fleet.compact(ARCHIVE);
        for peer in [ARCHIVE, CREW[0], ARCHIVE] {
            fleet.run_meeting(relay, peer, true);
        }
        // The relay loses what it carried, but the tablet has learned that it is stale.
        fleet.replicas[relay] = fleet.open_replica(relay, false, Default::default());
        fleet.set_relay_budget(relay, 16 << 20);
        assert!(fleet.get_status(CREW[0]).needs_snapshots);
        (0..day_count).for_each(|_| fleet.pass_day());
        for peer in [joiner, CREW[0], joiner] {
            fleet.run_meeting(relay, peer, true);
        }
        assert_eq!(fleet.get_count(joiner, 'A'), expected_count, "after {day_count} days");
    }
}

#[test]
fn an_entry_above_the_whole_budget_blocks_no_unrelated_one() {
    let mut fleet = Fleet::new(&["*", "A", "B", "Y", "Z"]);
    let (photographer, author, camp, courier) = (1, 2, 3, 4);
    fleet.set_relay_budget(courier, BUDGET_BYTES);
    fleet.create_large_item(photographer, 'A', "photo", 1, 50_000);
    fleet.pass_time(10);
    fleet.add(author, "B");
    for [dialer, listener] in [[photographer, camp], [author, camp], [courier, camp], [courier, ARCHIVE]] {
        fleet.run_meeting(dialer, listener, true);
    }
    assert_eq!(fleet.get_count(ARCHIVE, 'B'), Some(1));
    assert!(fleet.run_meeting(courier, camp, true) < 2_000);
}
