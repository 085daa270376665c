//! The updates of a board mirror after each kind of change to a slot.

use ridgesync_core::{DeviceId, View};
use serde_json::json;

use crate::fleet::Fleet;

#[test]
fn the_mirror_follows_changes_that_keep_the_slot_count() {
    let mut fleet = Fleet::new(&["*", "XY"]);
    let boards @ [source, destination] = ['X', 'Y'].map(|name| fleet.boards[&name]);
    let operations = [
        json!({"op": "create", "board": source, "item": "task", "fields": {"title": "first"}}),
        json!({"op": "set", "board": source, "item": "task", "fields": {"title": "second"}}),
        json!({"op": "add", "board": source, "item": "supply", "counter": "count", "delta": 3}),
        json!({"op": "move", "board": source, "item": "task", "to": destination}),
        json!({"op": "delete", "board": destination, "item": "task"}),
    ];
    let (mut previous, mut records) = (None, Vec::new());
    for operation in operations {
        fleet.commit(1, json!([operation]));
        let view = fleet.replicas[1].view();
        view.encode_board_update(previous.as_ref(), &mut |record| records.push(record.to_vec()));
        let slices = Vec::from_iter(records.iter().map(Vec::as_slice));
        let mirrored = View::decode_board_updates(DeviceId(1), &slices).unwrap();
        for board in boards {
            assert_eq!(mirrored.get_board(board).unwrap(), view.get_board(board).unwrap(), "{operation}");
        }
        previous = Some(view);
    }
}
