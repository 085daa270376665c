//! Coalesced catch-ups give the same boards as complete ones, in fewer bytes.

use rand::Rng;
use rand::seq::IndexedRandom;
use ridgesync_core::items::Operation;
use ridgesync_core::{DeviceId, Replica, ReplicaConfig};
use serde_json::json;

use crate::fleet::Fleet;

const ARCHIVE: usize = 6;

/// Devices 0 to 2 write conflicting transactions for the archive. Device 3 then accepts state transfers, and device 4 does not.
fn create_backlog(min_coalesced_count: u32) -> Fleet {
    let mut fleet = Fleet::new(&["ABC", "ABC", "BC", "AB", "AB", "AB", "*"]);
    for (device, min_coalesced_count) in [(3, Some(min_coalesced_count)), (4, None)] {
        let config =
            ReplicaConfig { min_coalesced_count, ..ReplicaConfig::new(DeviceId(device as u32), false, 0) };
        fleet.replicas[device] = Replica::open(config, fleet.replicas[device].store().clone()).unwrap();
    }
    let boards: Vec<_> = fleet.boards.values().copied().collect();
    for _ in 0..20_000 {
        let random = &mut fleet.random;
        let (writer, item) = (random.random_range(0..3), format!("task-{}", random.random_range(0..12)));
        let (board, to) = (boards.choose(random), boards.choose(random));
        let fields = json!({*["status", "note"].choose(random).unwrap(): random.random_range(0..1_000)});
        let delta = *[1, -7, 300, i64::MAX / 2, i64::MIN / 2].choose(random).unwrap();
        let operation = match random.random_range(0..20) {
            0..2 => json!({"op": "create", "board": board, "item": item, "fields": fields}),
            2 => json!({"op": "delete", "board": board, "item": item}),
            3..7 => json!({"op": "move", "board": board, "item": item, "to": to}),
            7..10 => {
                json!({"op": "add", "board": board, "item": "supply", "counter": "count", "delta": delta})
            }
            _ => json!({"op": "set", "board": board, "item": item, "fields": fields}),
        };
        fleet.now.wall_s += random.random_range(0..2);
        // Operations that do not fit the writer's boards are refused.
        let _ = fleet.replicas[writer].commit(
            &[serde_json::from_value::<Operation>(operation).unwrap()],
            None,
            fleet.now,
        );
        if fleet.random.random_bool(0.02) {
            fleet.run_meeting(writer, ARCHIVE, false);
        }
    }
    (0..6).for_each(|round| _ = fleet.run_meeting(round % 3, ARCHIVE, false));
    fleet
}

fn assert_current(fleet: &Fleet, device: usize) {
    for board in ['A', 'B'] {
        assert_eq!(fleet.hash_board(device, board), fleet.hash_board(ARCHIVE, board));
    }
}

#[test]
fn a_coalesced_catch_up_is_smaller_and_reaches_a_crew_mate() {
    let mut fleet = create_backlog(40);
    let (coalesced_bytes, complete_bytes) =
        (fleet.run_meeting(3, ARCHIVE, false), fleet.run_meeting(4, ARCHIVE, false));
    assert!(coalesced_bytes < complete_bytes * 9 / 10, "{coalesced_bytes} of {complete_bytes}");
    fleet.restart(3);
    fleet.run_meeting(5, 3, false);
    (3..6).for_each(|device| assert_current(&fleet, device));
    for board in ['A', 'B'].map(|name| fleet.boards[&name]) {
        let [coalesced, complete] =
            [3, 4].map(|device| fleet.replicas[device].view().boards()[&board].clone());
        assert_eq!(coalesced.due_items().count(), 0);
        assert!(coalesced.slots().map(|slot| slot.tallies()).eq(complete.slots().map(|slot| slot.tallies())));
    }
}

#[test]
fn windows_shorter_than_a_coalesced_step_still_make_progress() {
    let mut fleet = create_backlog(60);
    assert!((0..40).any(|_| fleet.meet_briefly(3, ARCHIVE, 2_600)));
    assert_current(&fleet, 3);
}

#[test]
fn the_repairs_of_an_upload_refer_to_the_values_that_the_tablet_has() {
    // The board that the tablet lacks has the first slice of each repair.
    let mut fleet = Fleet::new(&["AB", "B", "*"]);
    let [destination, board] = ['A', 'B'].map(|name| fleet.boards[&name]);
    let items = ["a", "b", "c", "d"];
    items.iter().for_each(|item| fleet.create_large_item(0, 'B', item, 2, 1_500));
    fleet.meet_all();
    for item in items {
        fleet.commit(0, json!([{"op": "move", "board": board, "item": item, "to": destination}]));
        fleet.commit(1, json!([{"op": "set", "board": board, "item": item, "fields": {"status": 1}}]));
    }
    fleet.run_meeting(0, 2, false);
    let byte_count = fleet.run_meeting(1, 2, false);
    assert_eq!(fleet.get_status(2).repair_count, 4);
    assert!(byte_count < 1_500, "{byte_count} B, and the values of one item take 1,760 B");
    assert_eq!(fleet.replicas[1].view().boards()[&board], fleet.replicas[2].view().boards()[&board]);
}
