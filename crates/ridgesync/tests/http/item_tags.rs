//! Writes that depend on the item or the board that the client has read.

use ridgesync::core::BoardId;
use ridgesync::http::types::{ItemTags, ItemsQuery};
use serde_json::json;

use crate::support::{Device, Fleet};

fn read_tags(device: &Device, board: BoardId, item: &str) -> ItemTags {
    let query = ItemsQuery { include_tags: true, ..Default::default() };
    device.client.list_items(board, &query).unwrap().tags.remove(item).unwrap()
}

#[test]
fn a_version_ends_with_an_edit_and_an_identity_with_the_item() {
    let fleet = Fleet::new();
    let device = fleet.start_device("tablet");
    let board = device.create_sample_board();
    let ItemTags { identity, version } = read_tags(&device, board, "hose");
    let send_draw = |tag: &str, request_id: &str| {
        let ops = json!([{"op": "add", "board": board, "item": "hose", "counter": "count", "delta": -1}]);
        device.send(
            &format!("POST /v1/transactions?if_match={tag}"),
            json!({"ops": ops, "request_id": request_id}),
        )
    };
    assert_eq!([send_draw(&version, "1").status, send_draw(&version, "1").status], [200; 2]);
    send_draw(&version, "2").assert_error(409, "precondition_failed", &version);
    assert_eq!(send_draw(&identity, "2").status, 200);
    send_draw("a,b", "3").assert_error(400, "invalid_request", "if_match has 2 tags");
    device.commit(json!([
        {"op": "delete", "board": board, "item": "hose"},
        {"op": "create", "board": board, "item": "hose", "counters": {"count": 10}},
    ]));
    for tag in [identity, version] {
        send_draw(&tag, "3").assert_error(409, "precondition_failed", &tag);
    }
}

#[test]
fn a_task_is_located_after_its_first_board_is_left() {
    let fleet = Fleet::new();
    let device = fleet.start_device("tablet");
    let [_, source] = [(); 2].map(|()| device.create_sample_board());
    let destination = device.client.create_board("B").unwrap();
    let identity = read_tags(&device, source, "line").identity;
    let locate_task =
        || device.send(&format!("GET /v1/boards/{source}/item/location?id=line&identity={identity}"), "");
    device.commit(json!([{"op": "move", "board": source, "item": "line", "to": destination}]));
    device.client.change_replica_set(&[], &[source]).unwrap();
    assert_eq!(locate_task().parse_json()["board"], json!(destination));
    device.commit(json!([{"op": "delete", "board": destination, "item": "line"}]));
    locate_task().assert_error(404, "item_not_found", "line");
}

#[test]
fn a_board_update_needs_a_change_and_the_expected_properties() {
    let fleet = Fleet::new();
    let device = fleet.start_device("tablet");
    let board = device.client.create_board("A").unwrap();
    let send_update = |query: &str, body| device.send(&format!("PATCH /v1/boards/{board}?{query}"), body);
    send_update("", json!({})).assert_error(400, "invalid_request", "name and closed");
    assert_eq!(send_update("if_name=A&if_closed=false", json!({"name": "B"})).status, 200);
    for query in ["if_name=A", "if_closed=true"] {
        send_update(query, json!({"name": "C"})).assert_error(409, "precondition_failed", "\"B\"");
    }
}
