//! A meeting brings little more relay data than the budget keeps.

use rand::Rng;
use serde_json::json;

use crate::fleet::Fleet;

const ARCHIVE: usize = 0;

/// Overwrites a field on `board` with 10,000 letters, which take about 6,000 bytes on a link.
fn write_note(fleet: &mut Fleet, device: usize, board: char) {
    let text: String = (0..10_000).map(|_| fleet.random.random_range('a'..='z')).collect();
    let board = fleet.boards[&board];
    fleet.commit(device, json!([{"op": "set", "board": board, "item": "supply", "fields": {"note": text}}]));
}

#[test]
fn a_lagging_tablet_takes_no_more_unarchived_entries_from_a_crew_mate_than_it_keeps() {
    let (mut fleet, [tablet, mate, dispatcher]) = (Fleet::new(&["*", "AB", "AC", "AB"]), [1, 2, 3]);
    let budget_bytes = 200_000;
    fleet.set_relay_budget(tablet, budget_bytes);
    ["B", "A"].into_iter().for_each(|board| _ = fleet.add(dispatcher, board));
    [dispatcher, mate].into_iter().for_each(|device| _ = fleet.run_meeting(device, ARCHIVE, false));
    for _ in 0..400 {
        write_note(&mut fleet, mate, 'C');
        fleet.add(mate, "A");
    }
    let byte_counts = [(); 2].map(|()| fleet.run_meeting(tablet, mate, true));
    assert!(byte_counts[0] < 2 * budget_bytes && byte_counts[1] < budget_bytes / 4, "{byte_counts:?}");
    assert!(fleet.get_status(tablet).relay_bytes > budget_bytes * 9 / 10);
    [mate, tablet].into_iter().for_each(|device| _ = fleet.run_meeting(device, ARCHIVE, false));
    assert_eq!(fleet.get_count(tablet, 'A'), Some(401));
}

#[test]
fn a_tablet_takes_only_the_latest_history_of_its_neighborhood_and_still_serves_that() {
    for is_source_archive in [true, false] {
        let mut fleet = Fleet::new(&["*", "A", "B", "B", "B", "AB"]);
        let ([relay, author, recent, stale, holder], budget_bytes) = ([1, 2, 3, 4, 5], 1 << 20);
        fleet.set_relay_budget(relay, budget_bytes);
        for index in 0..20 {
            (0..50).for_each(|_| write_note(&mut fleet, author, 'B'));
            let devices = [author, holder].into_iter().chain((index == 18).then_some(recent));
            devices.for_each(|device| _ = fleet.run_meeting(device, ARCHIVE, false));
        }
        let source = if is_source_archive { ARCHIVE } else { holder };
        let byte_count = fleet.run_meeting(relay, source, true);
        let relay_bytes = fleet.get_status(relay).relay_bytes;
        assert!(byte_count.max(relay_bytes) <= 2 * budget_bytes, "{byte_count} B sent, {relay_bytes} B kept");
        fleet.run_meeting(recent, relay, false);
        assert_eq!(fleet.hash_board(recent, 'B'), fleet.hash_board(ARCHIVE, 'B'));
        fleet.pass_time(60);
        assert!(fleet.run_meeting(relay, source, true) < budget_bytes / 10);
        for _ in 0..2 {
            fleet.run_meeting(stale, relay, true);
            fleet.run_meeting(relay, source, true);
        }
        assert_eq!(fleet.hash_board(stale, 'B'), fleet.hash_board(ARCHIVE, 'B'));
    }
}
