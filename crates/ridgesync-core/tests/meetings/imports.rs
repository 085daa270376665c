//! Imports on a device that has not received the items yet.

use ridgesync_core::items::Operation;
use serde_json::json;

use crate::fleet::Fleet;

#[test]
fn a_later_import_loses_to_an_earlier_create_and_to_an_earlier_import() {
    for is_first_imported in [false, true] {
        let mut fleet = Fleet::new(&["*", "X", "X"]);
        let board = fleet.boards[&'X'];
        for (device, count) in [(1, 40), (2, 50)] {
            let create =
                json!({"op": "create", "board": board, "item": "pump", "counters": {"count": count}});
            let creates: [Operation; 1] = [serde_json::from_value(create).unwrap()];
            match device == 2 || is_first_imported {
                true => fleet.replicas[device].commit_import(&creates, fleet.now).unwrap(),
                false => fleet.replicas[device].commit(&creates, None, fleet.now).unwrap(),
            };
            fleet.flush(device);
            fleet.pass_time(60);
        }
        fleet.meet_all();
        for replica in &fleet.replicas {
            let view = replica.view();
            let slot = view.get_board(board).unwrap().get_slot(b"pump").unwrap();
            assert_eq!(slot.parse().counters[0].value(), 40);
        }
    }
}
