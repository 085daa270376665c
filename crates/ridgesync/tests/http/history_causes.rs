//! The transaction that the API names as the cause of a conflict or as an item's last change.

use serde_json::json;

use crate::support::Fleet;

#[test]
fn a_superseded_move_of_a_suffixed_task_has_a_cause() {
    let fleet = Fleet::new();
    let [archive, loser, winner] = ["archive", "loser", "winner"].map(|name| fleet.start_device(name));
    let mut boards = ["X", "Y", "Z"].map(|name| archive.client.create_board(name).unwrap());
    // The board with the lowest id lists the conflict.
    boards.sort();
    let [winning, losing, source] = boards;
    archive.commit(json!([{"op": "create", "board": source, "item": "1"}]));
    [&loser, &winner].iter().for_each(|tablet| tablet.sync_with(&archive, &boards));
    archive.commit(json!([{"op": "create", "board": winning, "item": "1"}]));
    let expected = loser.commit(json!([{"op": "move", "board": source, "item": "1", "to": losing}]));
    winner.node.set_clock_offset(100);
    winner.commit(json!([{"op": "move", "board": source, "item": "1", "to": winning}]));
    [loser, winner].iter().for_each(|tablet| tablet.sync_with(&archive, &[]));
    let list = archive.send("GET /v1/conflicts?include_causes=true", "").parse_json();
    let conflict =
        list["conflicts"].as_array().unwrap().iter().find(|conflict| conflict["type"] == "superseded_move");
    assert_eq!(conflict.unwrap()["cause"]["transaction"], json!(expected), "{list}");
}

#[test]
fn an_own_draw_is_not_the_last_change_once_the_log_has_dropped_a_later_one_from_a_slow_clock() {
    let fleet = Fleet::new();
    let [archive, tablet, slow] = ["archive", "tablet", "slow"].map(|name| fleet.start_device(name));
    let board = tablet.create_sample_board();
    let get_last_change = || Some(tablet.client.get_item(board, "hose").unwrap().last_change?.transaction);
    tablet.draw_hose(board, 1);
    slow.node.set_clock_offset(-60);
    slow.sync_with(&tablet, &[board]);
    let later = slow.draw_hose(board, 2);
    [&slow, &tablet].iter().for_each(|device| device.sync_with(&archive, &[]));
    assert_eq!(get_last_change(), Some(later));
    tablet.client.compact().unwrap();
    assert_eq!(get_last_change(), None);
    let latest = tablet.draw_hose(board, 3);
    assert_eq!(get_last_change(), Some(latest));
}

#[test]
fn the_change_that_closes_a_board_has_no_internal_fields() {
    let fleet = Fleet::new();
    let archive = fleet.start_device("archive");
    let board = archive.create_sample_board();
    archive.send(&format!("PATCH /v1/boards/{board}"), json!({"name": "B", "closed": true}));
    let page = archive.send("GET /v1/devices/archive/changes", "").parse_json();
    assert_eq!(page["changes"][1]["board_ops"][0]["fields"], json!({"name": "B", "closed": true}));
}
