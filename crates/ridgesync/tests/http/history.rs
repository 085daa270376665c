//! Who changed an item, and what a device changed.

use std::time::UNIX_EPOCH;

use ridgesync::core::{BoardId, Dot};
use ridgesync::history::{DeviceChangesQuery, ItemHistoryQuery};
use serde_json::{Value, json};

use crate::support::{Device, Fleet};

fn read_changes(device: &Device, board: BoardId, item: &str) -> Vec<Value> {
    let page = device.send(&format!("GET /v1/boards/{board}/item/history?id={item}"), "").parse_json();
    page["changes"].as_array().unwrap().clone()
}

/// An archive and two tablets that store the sample board and a second one.
fn start_devices(fleet: &Fleet) -> ([Device; 3], [BoardId; 2]) {
    let devices = ["archive", "engine 1/a", "engine-2"].map(|name| fleet.start_device(name));
    let boards = [devices[0].create_sample_board(), devices[0].client.create_board("B").unwrap()];
    devices[1..].iter().for_each(|tablet| tablet.sync_with(&devices[0], &boards));
    (devices, boards)
}

#[test]
fn each_draw_has_its_device_its_amount_and_the_rest_of_its_transaction() {
    let fleet = Fleet::new();
    let ([archive, first, second], [board, other]) = start_devices(&fleet);
    let draw = json!({"op": "add", "board": board, "item": "hose", "counter": "count", "delta": -7});
    let relocation = json!({"op": "move", "board": board, "item": "line", "to": other});
    let first_dot = first.commit(json!([draw, relocation]));
    second.node.set_clock_offset(100);
    let second_dot = second.draw_hose(board, 8);
    [first, second].iter().for_each(|tablet| tablet.sync_with(&archive, &[]));

    let changes = read_changes(&archive, board, "hose");
    let list_values = |key: &str| Value::from_iter(changes.iter().map(|change| change[key].clone()));
    assert_eq!(list_values("device_name"), json!(["archive", "engine 1/a", "engine-2"]));
    assert_eq!(
        [&changes[1]["transaction"], &changes[2]["transaction"]],
        [&json!(first_dot), &json!(second_dot)]
    );
    assert_eq!([&changes[1]["ops"], &changes[1]["other_ops"]], [&json!([draw]), &json!([relocation])]);
    assert_eq!(changes[2]["ops"][0]["delta"], -8);
    assert_eq!(list_values("lost"), json!([[], [], []]));
}

#[test]
fn a_deleted_task_has_one_history_on_both_boards_with_the_values_that_lost() {
    let fleet = Fleet::new();
    let ([archive, first, second], [board, other]) = start_devices(&fleet);
    let build_set =
        |board, value| json!({"op": "set", "board": board, "item": "line", "fields": {"crew": value}});
    first.commit(json!([build_set(board, "first")]));
    second.node.set_clock_offset(100);
    let relocation = json!({"op": "move", "board": board, "item": "line", "to": other});
    let winner = second.commit(json!([relocation, build_set(other, "second")]));
    let delete = json!({"op": "delete", "board": other, "item": "line"});
    second.commit(json!([delete]));
    [first, second].iter().for_each(|tablet| tablet.sync_with(&archive, &[]));

    let changes = read_changes(&archive, other, "line");
    assert_eq!(changes, read_changes(&archive, board, "line"));
    let operations: Vec<_> = changes[1..].iter().map(|change| change["ops"].clone()).collect();
    assert_eq!(
        json!(operations),
        json!([[build_set(board, "first")], [relocation, build_set(other, "second")], [delete]])
    );
    let losses: Vec<_> = changes.iter().map(|change| change["lost"].clone()).collect();
    assert_eq!(json!(losses), json!([[], [{"op": build_set(board, "first"), "winner": winner}], [], []]));
}

#[test]
fn an_item_with_the_same_id_on_another_board_has_its_own_history() {
    let fleet = Fleet::new();
    let ([archive, ..], [board, other]) = start_devices(&fleet);
    archive.commit(json!([{"op": "create", "board": other, "item": "hose", "counters": {"count": 1}}]));
    archive.draw_hose(other, 1);
    assert_eq!([board, other].map(|board| read_changes(&archive, board, "hose").len()), [1, 2]);
    assert_eq!(read_changes(&archive, board, "unknown"), [] as [Value; 0]);
}

#[test]
fn two_tasks_with_one_id_on_one_board_keep_separate_histories() {
    let fleet = Fleet::new();
    let ([archive, first, second], [board, other]) = start_devices(&fleet);
    let create = first.commit(json!([{"op": "create", "board": other, "item": "line"}]));
    second.node.set_clock_offset(100);
    let relocation = second.commit(json!([{"op": "move", "board": board, "item": "line", "to": other}]));
    [first, second].iter().for_each(|tablet| tablet.sync_with(&archive, &[]));
    let page = archive.send(&format!("GET /v1/boards/{other}/items"), "").parse_json();
    let mut ids = page["items"].as_array().unwrap().iter().map(|item| item["id"].as_str().unwrap());
    let suffixed_id = ids.find(|id| *id != "line").unwrap();
    let list_transactions = |id| {
        Value::from_iter(read_changes(&archive, other, id).iter().map(|change| change["transaction"].clone()))
    };
    let origin = &read_changes(&archive, board, "line")[0]["transaction"];
    assert_eq!(
        [list_transactions("line"), list_transactions(suffixed_id)],
        [json!([create]), json!([origin, relocation])]
    );

    let delete = archive.commit(json!([{"op": "delete", "board": other, "item": suffixed_id}]));
    assert_eq!(list_transactions(suffixed_id), json!([origin, relocation, delete]));
}

#[test]
fn an_edit_loses_to_a_concurrent_transaction_that_replaces_the_item() {
    let fleet = Fleet::new();
    let ([archive, first, second], [board, _]) = start_devices(&fleet);
    let replacement = json!([
        {"op": "delete", "board": board, "item": "line"},
        {"op": "create", "board": board, "item": "line", "counters": {"count": 5}},
        {"op": "add", "board": board, "item": "line", "counter": "count", "delta": -1},
    ]);
    let winner = first.commit(replacement.clone());
    second.node.set_clock_offset(100);
    let edit = json!({"op": "set", "board": board, "item": "line", "fields": {"crew": "second"}});
    second.commit(json!([edit]));
    [first, second].iter().for_each(|tablet| tablet.sync_with(&archive, &[]));
    let changes = read_changes(&archive, board, "line");
    assert_eq!([&changes[1]["ops"], &changes[1]["lost"]], [&replacement, &json!([])]);
    assert_eq!(changes[2]["lost"], json!([{"op": edit, "winner": winner}]));
}

#[test]
fn the_changes_of_a_device_start_at_a_time_and_come_in_pages() {
    let fleet = Fleet::new();
    let ([archive, tablet, _], [board, _]) = start_devices(&fleet);
    tablet.draw_hose(board, 1);
    tablet.node.set_clock_offset(100);
    let expected = [2, 3, 4].map(|amount| tablet.draw_hose(board, amount));
    tablet.sync_with(&archive, &[]);
    let read_page = |query| archive.client.read_device_changes("engine 1/a", &query).unwrap();
    let all = read_page(DeviceChangesQuery::default());
    assert_eq!((all.changes.len(), all.next, all.is_complete), (4, None, true));

    let since_s = all.changes[1].changed_at_s;
    let first_page = read_page(DeviceChangesQuery { since_s, limit: Some(2), after: None });
    let second_page = read_page(DeviceChangesQuery { since_s, limit: Some(2), after: first_page.next });
    let changes = [first_page.changes, second_page.changes].concat();
    assert_eq!(
        (Vec::from_iter(changes.iter().map(|change| change.transaction)), second_page.next),
        (expected.into(), None)
    );
    let index = format!("#{}", tablet.node.info().device.0);
    assert_eq!(archive.client.read_device_changes(&index, &DeviceChangesQuery::default()).unwrap(), all);
    archive.send("GET /v1/devices/nobody/changes", "").assert_error(404, "not_found", "nobody");
    archive.send("GET /v1/devices/1/changes?limit=0", "").assert_error(400, "invalid_request", "limit 0");
    archive.send("GET /v1/devices/1/changes?after=x", "").assert_error(400, "invalid_request", "\"x\"");
}

#[test]
fn a_tablet_shows_no_operation_on_a_board_that_it_only_relays() {
    let fleet = Fleet::new();
    let (author, relay) = (fleet.start_device("author"), fleet.start_device("relay"));
    let (board, other) = (author.create_sample_board(), author.create_sample_board());
    relay.sync_with(&author, &[board]);
    let draws = [board, other]
        .map(|board| json!({"op": "add", "board": board, "item": "hose", "counter": "count", "delta": -1}));
    author.commit(json!(draws));
    relay.sync_with(&author, &[]);

    let query = ItemHistoryQuery { id: "hose".into(), ..ItemHistoryQuery::default() };
    let history = relay.client.read_item_history(board, &query).unwrap();
    let last_change = history.changes.last().unwrap();
    assert_eq!(
        (json!(last_change.ops), last_change.other_op_count, history.is_complete),
        (json!([draws[0]]), 0, false)
    );
    assert_eq!(
        relay.client.read_item_history(other, &query).unwrap_err().code(),
        Some("board_not_replicated")
    );
    let changes = relay.client.read_device_changes("author", &DeviceChangesQuery::default()).unwrap().changes;
    assert!(changes.iter().flat_map(|change| &change.ops).all(|operation| operation.target().0 == board));
}

fn get_last_change(device: &Device, board: BoardId, item: &str) -> Option<(Dot, u64)> {
    let change = device.client.get_item(board, item).unwrap().last_change?;
    Some((change.transaction, change.changed_at_s))
}

#[test]
fn the_last_change_is_absent_once_the_log_has_dropped_it() {
    let fleet = Fleet::new();
    let ([archive, first, second], [board, _]) = start_devices(&fleet);
    let build_set =
        |name: &str| json!([{"op": "set", "board": board, "item": "line", "fields": {name: "x"}}]);
    first.commit(build_set("crew"));
    first.draw_hose(board, 1);
    first.sync_with(&archive, &[]);
    second.sync_with(&archive, &[]);
    let expected = [("line", second.commit(build_set("note"))), ("hose", second.draw_hose(board, 1))];
    second.sync_with(&archive, &[]);
    first.sync_with(&archive, &[]);
    for (item, dot) in expected {
        assert_eq!(get_last_change(&first, board, item).unwrap().0, dot);
    }
    first.runtime.block_on(first.node.compact()).unwrap();
    for (item, dot) in expected {
        assert_eq!(get_last_change(&first, board, item), None, "{item}");
        assert_eq!(get_last_change(&archive, board, item).unwrap().0, dot);
    }
}

#[test]
fn the_last_change_of_a_forwarded_edit_is_its_author_and_never_a_write_that_lost() {
    let fleet = Fleet::new();
    let ([archive, mover, editor], [board, other]) = start_devices(&fleet);
    mover.commit(json!([{"op": "move", "board": board, "item": "line", "to": other}]));
    mover.node.set_clock_offset(-100);
    mover.commit(json!([{"op": "set", "board": other, "item": "line", "fields": {"crew": "lost"}}]));
    [&archive, &editor].iter().for_each(|device| device.node.set_clock_offset(100));
    let edit =
        editor.commit(json!([{"op": "set", "board": board, "item": "line", "fields": {"crew": "won"}}]));
    [mover, editor].iter().for_each(|tablet| tablet.sync_with(&archive, &[]));
    assert_eq!(get_last_change(&archive, other, "line").unwrap().0, edit);
}

#[test]
fn times_and_losses_are_true_after_a_clock_from_the_future() {
    let fleet = Fleet::new();
    let ([archive, wrong, offline], [board, _]) = start_devices(&fleet);
    let build_set = |value| json!([{"op": "set", "board": board, "item": "line", "fields": {"crew": value}}]);
    wrong.node.set_clock_offset(365 * 86_400);
    wrong.draw_hose(board, 1);
    wrong.node.set_clock_offset(10);
    let start_s = UNIX_EPOCH.elapsed().unwrap().as_secs();
    let earlier = wrong.commit(build_set("earlier"));
    [&archive, &offline].iter().for_each(|device| device.node.set_clock_offset(1_000));
    let later = offline.commit(build_set("later"));
    [wrong, offline].iter().for_each(|tablet| tablet.sync_with(&archive, &[]));

    assert_eq!(get_last_change(&archive, board, "line").unwrap().0, later);
    let changes = read_changes(&archive, board, "line");
    let change = changes.iter().find(|change| change["transaction"] == json!(earlier)).unwrap();
    assert_eq!(change["lost"][0]["winner"], json!(later));
    let end_s = UNIX_EPOCH.elapsed().unwrap().as_secs();
    assert!((start_s + 10..=end_s + 10).contains(&change["changed_at_s"].as_u64().unwrap()), "{change}");
}
