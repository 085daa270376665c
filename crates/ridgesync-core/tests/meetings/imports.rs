//! Imports on a device that has not received the items yet.

use ridgesync_core::items::Operation;
use ridgesync_core::items::limits::SizeLimits;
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

#[test]
fn an_import_changes_neither_the_id_nor_the_count_of_an_item_that_has_not_arrived() {
    let mut fleet = Fleet::new(&["*", "XY"]);
    let [board, source] = ['X', 'Y'].map(|name| fleet.boards[&name]);
    for operation in [
        json!({"op": "create", "board": source, "item": "task", "fields": {"status": "done"}}),
        json!({"op": "move", "board": source, "item": "task", "to": board}),
        json!({"op": "create", "board": board, "item": "pump", "counters": {"count": 40}}),
        json!({"op": "add", "board": board, "item": "pump", "counter": "count", "delta": 5}),
    ] {
        fleet.commit(1, json!([operation]));
    }
    let read_items = |fleet: &Fleet, device: usize| {
        let view = fleet.replicas[device].view();
        ["task", "pump"].map(|id| view.get_board(board).unwrap().get_item(board, id))
    };
    let expected = read_items(&fleet, 1);
    fleet.pass_time(60);
    let creates = json!([
        {"op": "create", "board": board, "item": "task", "fields": {"status": "open"}},
        {"op": "create", "board": board, "item": "pump", "counters": {"count": 45}},
    ]);
    let creates: Vec<Operation> = serde_json::from_value(creates).unwrap();
    fleet.replicas[0].commit_import(&creates, fleet.now).unwrap();
    fleet.flush(0);
    fleet.meet_all();
    assert_eq!([read_items(&fleet, 0), read_items(&fleet, 1)], [expected.clone(), expected]);
}

#[test]
fn only_an_import_that_allows_it_creates_an_oversized_item() {
    let mut fleet = Fleet::new(&["*", "X"]);
    let board = fleet.boards[&'X'];
    let build_creates = |field_count: usize| {
        let fields = (0..field_count).map(|index| (index.to_string(), "x".repeat(250_000).into())).collect();
        [Operation::Create { board, item: "task".into(), fields, counters: Default::default() }]
    };
    let (replica, now) = (&mut fleet.replicas[0], fleet.now);
    replica.commit_import(&build_creates(3), now).unwrap_err();
    replica.commit_import_with_limits(&build_creates(17), SizeLimits::Oversized, now).unwrap_err();
    replica.commit_import_with_limits(&build_creates(5), SizeLimits::Oversized, now).unwrap();
    fleet.flush(0);
    fleet.meet_all();
    let item = fleet.replicas[1].view().get_board(board).unwrap().get_item(board, "task").unwrap();
    assert!(item.fields.len() == 5 && item.is_oversized());
}
