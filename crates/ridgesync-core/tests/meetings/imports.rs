//! Imports on a device that has not received the items yet.

use ridgesync_core::items::limits::SizeLimits;
use ridgesync_core::items::{Conflict, Operation};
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

/// A create of `pump` on X with `values`, which are its fields and counters.
fn build_create(fleet: &Fleet, mut values: serde_json::Value) -> serde_json::Value {
    (values["op"], values["board"], values["item"]) =
        (json!("create"), json!(fleet.boards[&'X']), json!("pump"));
    json!([values])
}

fn import_item(fleet: &mut Fleet, device: usize, values: serde_json::Value) {
    let creates: Vec<Operation> = serde_json::from_value(build_create(fleet, values)).unwrap();
    fleet.replicas[device].commit_import(&creates, fleet.now).unwrap();
    fleet.flush(device);
    fleet.pass_time(60);
}

fn create_item(fleet: &mut Fleet, device: usize, values: serde_json::Value) {
    fleet.commit(device, build_create(fleet, values));
    fleet.pass_time(60);
}

fn add_to_counter(fleet: &mut Fleet, device: usize, counter: &str, delta: i64) {
    let board = fleet.boards[&'X'];
    fleet.commit(
        device,
        json!([{"op": "add", "board": board, "item": "pump", "counter": counter, "delta": delta}]),
    );
}

/// Syncs all devices. Returns `pump` on `board`, and the values of its ignored import, which must be equal on all.
fn read_outcome(fleet: &mut Fleet, board: char) -> serde_json::Value {
    fleet.meet_all();
    let board = fleet.boards[&board];
    let mut outcomes = Vec::from_iter(fleet.replicas.iter().map(|replica| {
        let view = replica.view();
        let ignored =
            Vec::from_iter(view.list_conflicts(board).unwrap().into_iter().map(|conflict| match conflict {
                Conflict::IgnoredImport { fields, counters, .. } => json!([fields, counters]),
                other => panic!("unexpected conflict {other:?}"),
            }));
        let item = view.get_board(board).unwrap().get_item(board, "pump").unwrap();
        json!([item.fields, item.counters, ignored])
    }));
    outcomes.dedup();
    assert_eq!(outcomes.len(), 1, "{outcomes:?}");
    outcomes.remove(0)
}

#[test]
fn an_import_adds_fields_only_to_an_item_that_is_created_later() {
    let (first, second) =
        (json!({"fields": {"status": "done"}}), json!({"fields": {"status": "open", "crew": 7}}));
    for write_first in [create_item, import_item] {
        let mut fleet = Fleet::new(&["*", "X"]);
        write_first(&mut fleet, 0, first.clone());
        import_item(&mut fleet, 1, second.clone());
        assert_eq!(read_outcome(&mut fleet, 'X'), json!([{"status": "done"}, {}, [[{"crew": 7}, {}]]]));
    }
    let mut fleet = Fleet::new(&["*", "X"]);
    import_item(&mut fleet, 1, second);
    create_item(&mut fleet, 0, first);
    assert_eq!(read_outcome(&mut fleet, 'X'), json!([{"status": "done", "crew": 7}, {}, []]));
}

#[test]
fn an_import_between_two_creates_is_ignored() {
    for (replica_sets, write_first, destination) in [
        (["*", "XY", "XY"], create_item as fn(&mut Fleet, usize, serde_json::Value), 'X'),
        (["*", "XY", "XY"], import_item, 'Y'),
        (["XY", "XY", "XY"], create_item, 'Y'),
    ] {
        let mut fleet = Fleet::new(&replica_sets);
        write_first(&mut fleet, 0, json!({"fields": {"status": "new"}}));
        import_item(&mut fleet, 1, json!({"fields": {"status": "open", "crew": 7}}));
        create_item(&mut fleet, 2, json!({"fields": {"status": "done"}}));
        let [board, to] = ['X', destination].map(|name| fleet.boards[&name]);
        fleet.commit(2, json!([{"op": "move", "board": board, "item": "pump", "to": to}]));
        let expected = json!([{"status": "done"}, {}, [[{"crew": 7}, {}]]]);
        assert_eq!(read_outcome(&mut fleet, destination), expected);
    }
}

#[test]
fn an_ignored_import_stays_hidden_and_accepted_after_a_move() {
    let mut fleet = Fleet::new(&["*", "XY"]);
    let [board, destination] = ['X', 'Y'].map(|name| fleet.boards[&name]);
    create_item(&mut fleet, 0, json!({}));
    import_item(&mut fleet, 1, json!({"fields": {"crew": 7}}));
    fleet.meet_all();
    let id = fleet.replicas[0].view().list_conflicts(board).unwrap()[0].compute_id(board);
    fleet.replicas[0].accept_conflicts(&[id], None, fleet.now).unwrap();
    fleet.commit(0, json!([{"op": "move", "board": board, "item": "pump", "to": destination}]));
    assert_eq!(read_outcome(&mut fleet, 'Y'), json!([{}, {}, []]));
}

#[test]
fn a_hidden_import_gives_only_the_counts_that_additions_rely_on() {
    let mut fleet = Fleet::new(&["*", "X"]);
    create_item(&mut fleet, 0, json!({"counters": {"count": 40}}));
    add_to_counter(&mut fleet, 0, "damaged", 5);
    import_item(&mut fleet, 1, json!({"counters": {"count": 50, "damaged": 5, "spare": 9, "unused": -2}}));
    add_to_counter(&mut fleet, 1, "spare", -1);
    let mut counters = json!({"count": 40, "damaged": 5, "spare": 8});
    assert_eq!(read_outcome(&mut fleet, 'X'), json!([{}, counters, [[{}, {"unused": -2}]]]));
    add_to_counter(&mut fleet, 1, "unused", 1);
    counters["unused"] = json!(1);
    assert_eq!(read_outcome(&mut fleet, 'X')[1], counters);
}

#[test]
fn an_import_loses_to_a_clock_that_has_restarted_at_1970() {
    for wall_s in [0, 1, 100, 240, 512, 513, 514] {
        let mut fleet = Fleet::new(&["*", "X"]);
        import_item(&mut fleet, 0, json!({"fields": {"status": "open"}}));
        let true_s = std::mem::replace(&mut fleet.now.wall_s, wall_s);
        create_item(&mut fleet, 1, json!({"fields": {"status": "done"}}));
        fleet.now.wall_s = true_s;
        assert_eq!(read_outcome(&mut fleet, 'X'), json!([{"status": "done"}, {}, []]), "{wall_s}");
    }
}
