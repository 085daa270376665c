//! When an archive searches its log for the moves that slots leave undecided.

use ridgesync_core::local::run_meeting;
use ridgesync_core::{DeviceId, Replica, ReplicaConfig};
use serde_json::json;

use crate::fleet::Fleet;
use crate::store_failures::FailingStore;

const ARCHIVE: usize = 3;
const LOG_LENGTH: usize = 2_000;
const TASK_COUNT: usize = 10;

/// The third move of each task arrives after the repair of the first two.
#[test]
fn concurrent_moves_of_moved_tasks_cause_no_search_of_the_log() {
    let mut fleet = Fleet::new(&["XYZ", "XYZ", "XYZ", "*"]);
    let [x, y, z] = ['X', 'Y', 'Z'].map(|name| fleet.boards[&name]);
    let items = Vec::from_iter((0..TASK_COUNT).map(|index| format!("task-{index}")));
    (0..LOG_LENGTH).for_each(|_| _ = fleet.add(0, "X"));
    for item in &items {
        fleet.commit(0, json!([{"op": "create", "board": x, "item": item}]));
        fleet.commit(0, json!([{"op": "move", "board": x, "item": item, "to": y}]));
    }
    fleet.meet_all();
    let store = FailingStore::new(fleet.replicas[ARCHIVE].store().clone());
    let mut archive = Replica::open(ReplicaConfig::new(DeviceId(ARCHIVE as u32), true, 100), store).unwrap();
    run_meeting(&mut fleet.replicas[0], &mut archive, true, fleet.now).unwrap();
    archive.store().scanned_count.set(0);
    for item in &items {
        for (tablet, to) in [(0, z), (1, x), (2, z)] {
            fleet.pass_time(10);
            fleet.commit(tablet, json!([{"op": "move", "board": y, "item": item, "to": to}]));
        }
        for tablet in [0, 1, 2] {
            run_meeting(&mut fleet.replicas[tablet], &mut archive, true, fleet.now).unwrap();
        }
    }
    let view = archive.view();
    assert_eq!([x, y, z].map(|board| view.get_board(board).unwrap().task_ids().count()), [0, 0, TASK_COUNT]);
    let scanned_count = archive.store().scanned_count.get();
    assert!(scanned_count < LOG_LENGTH, "scanned_count {scanned_count}");
}
