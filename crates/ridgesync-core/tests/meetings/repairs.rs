//! Which devices write repairs, and when.

use ridgesync_core::local::apply_deliveries;
use ridgesync_core::{Delivery, DeviceId};
use serde_json::json;

use crate::fleet::Fleet;

const HOUR_S: u64 = 3_600;

/// Devices 1 and 2 have concurrently moved and edited a task, and only device 3 has both entries. The edit lost
/// to a later one on the destination, so the repair changes no item.
fn create_conflict() -> Fleet {
    let mut fleet = Fleet::new(&["*", "AB", "A", "A"]);
    let [source, destination] = ['A', 'B'].map(|name| fleet.boards[&name]);
    fleet.commit(1, json!([{"op": "create", "board": source, "item": "task"}]));
    fleet.meet_all();
    let edited = fleet.commit(2, json!([{"op": "set", "board": source, "item": "task", "fields": {"a": 1}}]));
    fleet.now.wall_s += 10;
    let moved = fleet.commit(
        1,
        json!([
            {"op": "move", "board": source, "item": "task", "to": destination},
            {"op": "set", "board": destination, "item": "task", "fields": {"a": 2}},
        ]),
    );
    fleet.copy_entry(edited, 2, 3);
    fleet.copy_entry(moved, 1, 3);
    fleet
}

#[test]
fn a_holder_repairs_only_48_to_72_hours_after_it_last_met_an_archive() {
    let mut fleet = create_conflict();
    fleet.now.wall_s += 40 * HOUR_S;
    let meeting = Delivery::Met { peer: DeviceId(0), is_archive: true };
    apply_deliveries(&mut fleet.replicas[3], vec![meeting], fleet.now).unwrap();
    for (elapsed_hours, expected_count) in [(47, 0), (25, 1)] {
        fleet.now.wall_s += elapsed_hours * HOUR_S;
        fleet.flush(3);
        assert_eq!(fleet.get_status(3).repair_count, expected_count);
    }
}

#[test]
fn a_refilling_archive_does_not_repeat_the_repairs_that_are_still_to_arrive() {
    let mut fleet = create_conflict();
    (0..100).for_each(|index| fleet.create_large_item(3, 'A', &index.to_string(), 1, 2_000));
    fleet.run_meeting(3, 0, true);
    fleet.run_meeting(3, 0, true);
    assert_eq!(fleet.get_status(0).repair_count, 1);
    let refilling = fleet.add_device("*");
    assert!(!fleet.meet_briefly(refilling, 0, 60_000));
    // The response of another session ends.
    apply_deliveries(&mut fleet.replicas[refilling], vec![Delivery::Streaming(false)], fleet.now).unwrap();
    fleet.run_meeting(refilling, 0, true);
    assert_eq!(fleet.get_status(refilling).repair_count, 0);
    assert_eq!(fleet.hash_board(refilling, 'B'), fleet.hash_board(0, 'B'));
}
