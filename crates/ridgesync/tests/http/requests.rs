//! Preconditions, and requests whose response was lost.

use ridgesync::http::types::RequestOutcome;
use serde_json::json;

use crate::support::Fleet;

#[test]
fn a_precondition_refuses_a_write_over_an_unseen_edit() {
    let fleet = Fleet::new();
    let device = fleet.start_device("tablet");
    let board = device.create_sample_board();
    let fields = json!({"ratio": 2.0, "serial": u64::MAX});
    device.commit(json!([{"op": "set", "board": board, "item": "line", "fields": fields}]));
    let send_edit = |expected, request_id| {
        let ops = json!([{"op": "set", "board": board, "item": "line", "fields": {"title": request_id}}]);
        let preconditions = json!([{"board": board, "item": "line", "fields": expected}]);
        device.send(
            "POST /v1/transactions",
            json!({"ops": ops, "preconditions": preconditions, "request_id": request_id}),
        )
    };
    for (expected, message) in [
        (json!({"title": "Other"}), r#"is "Cut line", expected "Other""#),
        (json!({"title": null}), "expected absent"),
        (json!({"note": ""}), "is absent"),
        (json!({"ratio": "2.0"}), r#"is 2.0, expected "2.0""#),
        (json!({"serial": u64::MAX - 1}), "is 18446744073709551615"),
    ] {
        send_edit(expected, "first").assert_error(409, "precondition_failed", message);
    }
    let expected = json!({"title": "Cut line", "note": null, "ratio": 2, "serial": u64::MAX});
    let response = send_edit(expected.clone(), "first");
    assert_eq!(response.status, 200, "{}", response.text);
    assert_eq!(send_edit(expected.clone(), "first").text, response.text, "a retry returns the first result");
    send_edit(expected, "second").assert_error(409, "precondition_failed", r#"is "first""#);
    device.commit(json!([{"op": "delete", "board": board, "item": "line"}]));
    send_edit(json!({}), "third").assert_error(404, "item_not_found", "line");
}

#[test]
fn of_concurrent_writes_with_one_precondition_one_commits() {
    let fleet = Fleet::new();
    let device = fleet.start_device("tablet");
    let board = device.create_sample_board();
    let claim_task = |crew: usize| {
        let ops = json!([{"op": "set", "board": board, "item": "line", "fields": {"crew": crew}}]);
        let preconditions = json!([{"board": board, "item": "line", "fields": {"crew": null}}]);
        device.send("POST /v1/transactions", json!({"ops": ops, "preconditions": preconditions})).status
    };
    let statuses = std::thread::scope(|scope| {
        let threads: [_; 16] = std::array::from_fn(|crew| scope.spawn(move || claim_task(crew)));
        threads.map(|thread| thread.join().unwrap())
    });
    assert_eq!(statuses.iter().filter(|&&status| status == 200).count(), 1, "{statuses:?}");
}

#[test]
fn a_resolved_request_keeps_its_outcome() {
    let fleet = Fleet::new();
    let device = fleet.start_device("tablet");
    let client = &device.client;
    let board = client.create_board_once("Division A", Some("board")).unwrap();
    assert_eq!(client.create_board_once("Division A", Some("board")).unwrap(), board);
    let create_task = |request_id: &str| {
        let ops = json!([{"op": "create", "board": board, "item": request_id}]);
        device.send("POST /v1/transactions", json!({"ops": ops, "request_id": request_id}))
    };
    let id = serde_json::from_value(create_task("task").parse_json()["id"].take()).unwrap();
    assert_eq!(client.find_request("late").unwrap(), None);
    assert_eq!(client.find_request("task").unwrap(), Some(RequestOutcome::Committed { id }));
    for _ in 0..2 {
        assert_eq!(client.resolve_request("board").unwrap(), RequestOutcome::BoardCreated { id: board });
        assert_eq!(client.resolve_request("task").unwrap(), RequestOutcome::Committed { id });
        assert_eq!(client.resolve_request("late").unwrap(), RequestOutcome::Cancelled);
    }
    create_task("late").assert_error(409, "request_cancelled", "late");
    create_task("board").assert_error(400, "invalid_request", "already created board");
    let create_board = |id| device.send("POST /v1/boards", json!({"name": "B", "request_id": id}));
    create_board("late").assert_error(409, "request_cancelled", "late");
    create_board("task").assert_error(400, "invalid_request", "already committed transaction");
    create_board("").assert_error(400, "invalid_request", "request_id");
    assert_eq!(client.list_boards().unwrap().len(), 1);
    assert_eq!(device.node.view().boards()[&board].count_items(), 1);
}

#[test]
fn generated_ids_name_new_items_and_match_only_an_equal_search() {
    let fleet = Fleet::new();
    let device = fleet.start_device("tablet");
    let board = device.create_sample_board();
    let ids = device.send("POST /v1/item-ids", json!({"count": 3})).parse_json()["ids"].clone();
    let ids: Vec<String> = serde_json::from_value(ids).unwrap();
    assert!(ids.len() == 3 && ids.is_sorted_by(|left, right| left < right), "{ids:?}");
    device.commit(ids.iter().map(|id| json!({"op": "create", "board": board, "item": id})).collect());
    for (search, expected_count) in [(&ids[0][..], 1), (&ids[0][..4], 0)] {
        let query = format!("search={search}&skip_generated_ids=true&include_count=true");
        let page = device.send(&format!("GET /v1/boards/{board}/items?{query}"), "").parse_json();
        assert_eq!(page["items"].as_array().map(Vec::len), Some(expected_count), "{page}");
    }
    for count in [0, 10_001] {
        let response = device.send("POST /v1/item-ids", json!({"count": count}));
        response.assert_error(400, "invalid_request", "expected 1 to 10000");
    }
}
