//! Every refusal has the JSON error form, names the parameter and changes nothing.

use ridgesync::http::MAX_REQUEST_LENGTH;
use ridgesync::http::types::ReadRequest;
use serde_json::json;

use crate::openapi::list_operations;
use crate::support::Fleet;

#[test]
fn malformed_bodies_and_unknown_keys_are_refused_by_every_endpoint() {
    let fleet = Fleet::new();
    let device = fleet.start_device("tablet");
    let nested = format!(r#"{{"ops":{}"#, "[".repeat(100_000));
    let takes_json = |line: &&String| {
        !line.starts_with("GET") && !line.contains("/v1/blob") && !line.ends_with("/v1/bundles/import")
    };
    for request_line in list_operations().iter().filter(takes_json) {
        let request_line = &request_line
            .replace("{board}", "0000000000000001")
            .replace("alerts/{id}", "alerts/000000000000000001");
        for body in ["{", "[]", r#"["name"]"#, "null", "{} {}", &nested] {
            device.send(request_line, body).assert_error(400, "invalid_request", "");
        }
        let body = if request_line.ends_with("notices") {
            r#"{"type":"revocation","typo":1}"#
        } else {
            r#"{"typo":1}"#
        };
        device.send(request_line, body).assert_error(400, "invalid_request", "typo");
    }
    assert_eq!(device.client.list_boards().unwrap(), []);
}

#[test]
fn a_number_that_would_be_rounded_and_a_body_of_too_many_values_are_refused() {
    let fleet = Fleet::new();
    let device = fleet.start_device("tablet");
    let board = device.create_sample_board();
    let send_field = |value: &str| {
        let operation =
            format!(r#"{{"op":"set","board":"{board}","item":"line","fields":{{"iccid":{value}}}}}"#);
        device.send("POST /v1/transactions", format!(r#"{{"ops":[{operation}]}}"#))
    };
    send_field("89014103211118510720").assert_error(
        400,
        "invalid_request",
        "\"iccid\": the number 89014103211118510720",
    );
    let array = format!("[{}0]", "0,".repeat(ridgesync::http::MAX_REQUEST_VALUE_COUNT));
    send_field(&array).assert_error(413, "limit_exceeded", "value count");
}

#[test]
fn errors_name_the_parameter() {
    let fleet = Fleet::new();
    let device = fleet.start_device("tablet");
    let board = device.create_sample_board();
    let snapshot = device.client.read(&ReadRequest::default()).unwrap();
    let draw = json!({"op": "add", "board": board, "item": "hose", "counter": "count", "delta": -1});
    for (operation, expected) in [
        (json!("add"), "ops[1]: invalid type"),
        (json!({"op": "rename", "board": board, "item": "line"}), "ops[1].op: unknown variant `rename`"),
        (json!({"op": "delete", "board": board}), "ops[1]: missing field `item`"),
        (json!({"op": "delete", "board": board, "item": "line", "to": board}), "ops[1]: unknown field `to`"),
        (
            json!({"op": "move", "board": board, "item": "line", "to": "B"}),
            "ops[1].to: \"B\" is not a board id",
        ),
        (json!({"op": "set", "board": board, "item": "line", "fields": {"a": []}}), "ops[1].fields.a: "),
        (
            json!({"op": "add", "board": board, "item": "hose", "counter": "count", "delta": 1.5}),
            "ops[1].delta: ",
        ),
    ] {
        let body = json!({"ops": [draw, operation]});
        device.send("POST /v1/transactions", body).assert_error(400, "invalid_request", expected);
    }
    let write_off = json!({"type": "write_off", "first": "1-2", "last": "2-2", "signature": ""});
    for (request_line, body, expected) in [
        ("POST /v1/boards", json!({"name": 7}), "name: invalid type: integer `7`"),
        ("POST /v1/boards", json!({}), "missing field `name`"),
        ("PATCH /v1/replica-set", json!({"leave": [board], "join": [board, "x"]}), "join[1]: \"x\""),
        ("POST /v1/sync", json!({"address": "no port"}), "no port"),
        (
            "PATCH /v1/peers",
            json!({"add": [{"address": device.get_listen_address()}, {"address": ""}]}),
            "add[1]",
        ),
        ("POST /v1/notices", json!({"type": "revocation", "device": 0, "signature": "xy"}), "signature"),
        ("POST /v1/notices", json!({"type": "revocation", "device": 0, "signature": "00"}), "signature"),
        ("POST /v1/notices", write_off, "first 1-2 and last 2-2"),
    ] {
        device.send(request_line, body).assert_error(400, "invalid_request", expected);
    }
    for (path, expected) in [
        ("/v1/changes?after=yesterday", "after: \"yesterday\""),
        ("/v1/changes?follow=maybe", "follow"),
        ("/v1/boards?typo=1", "typo"),
        ("/v1/transactions/x", "\"x\" is not a transaction id"),
        ("/v1/transactions/%ff", "id"),
        (&format!("/v1/boards/{board}/items?limit=0"), "limit 0"),
        (&format!("/v1/boards/{board}/item"), "`id`"),
    ] {
        device.send(&format!("GET {path}"), "").assert_error(400, "invalid_request", expected);
    }
    assert_eq!(device.client.read(&ReadRequest::default()).unwrap(), snapshot);
    assert_eq!(device.client.list_peers().unwrap(), []);
}

#[test]
fn each_failure_has_its_status_and_code() {
    let fleet = Fleet::new();
    let device = fleet.start_device("tablet");
    let board = device.create_sample_board();
    let (joining, absent) = ("0000010000000001", "0000010000000002");
    device.client.change_replica_set(&[joining.parse().unwrap()], &[]).unwrap();
    let commit = |operation| device.send("POST /v1/transactions", json!({"ops": [operation]}));

    commit(json!({"op": "delete", "board": board, "item": "pump"})).assert_error(
        404,
        "item_not_found",
        "pump",
    );
    commit(json!({"op": "create", "board": board, "item": "line"})).assert_error(409, "item_exists", "line");
    commit(json!({"op": "delete", "board": absent, "item": "a"})).assert_error(
        409,
        "board_not_replicated",
        absent,
    );
    device.send("POST /v1/read", json!({"boards": [board, joining]})).assert_error(
        409,
        "board_joining",
        joining,
    );
    device.send("GET /v1/transactions/ffff-1", "").assert_error(404, "not_found", "ffff-1");
    device.send("GET /v1/changes?after=99-00000000", "").assert_error(410, "cursor_expired", "cursor");
    device.send("PUT /v1/clock", json!({"offset_s": i64::MIN})).assert_error(
        413,
        "limit_exceeded",
        "offset_s",
    );
    device.send("GET /v1/unknown", "").assert_error(404, "not_found", "/v1/unknown");
    device.send("DELETE /v1/boards", "").assert_error(405, "method_not_allowed", "DELETE");
    device.send("POST /", "").assert_error(405, "method_not_allowed", "POST");
}

#[test]
fn the_request_length_and_the_message_length_are_bounded() {
    let fleet = Fleet::new();
    let device = fleet.start_device("tablet");
    let pad_body = |length: usize| format!("{}{{}}", " ".repeat(length - 2));
    assert_eq!(device.send("POST /v1/read", pad_body(MAX_REQUEST_LENGTH)).status, 200);
    for length in [MAX_REQUEST_LENGTH + 1, 3 * MAX_REQUEST_LENGTH] {
        device.send("POST /v1/read", pad_body(length)).assert_error(
            413,
            "limit_exceeded",
            &length.to_string(),
        );
    }
    let response = device.send("POST /v1/read", json!({"boards": ["火".repeat(100_000)]}));
    response.assert_error(400, "invalid_request", "expected 16 hexadecimal digits");
    assert!(response.text.len() < 2000);
}

#[test]
fn the_typed_client_refuses_a_number_that_is_not_finite() {
    use ridgesync::http::types::{ItemsQuery, Operation, Precondition, Value};

    let fleet = Fleet::new();
    let device = fleet.start_device("tablet");
    let (board, client) = (device.create_sample_board(), &device.client);
    for number in [f64::INFINITY, f64::NAN] {
        let build_fields = |name: &str| [(name.to_owned(), Some(Value::Float(number)))].into();
        let set = Operation::Set { board, item: "line".into(), fields: build_fields("title") };
        let precondition = Precondition { board, item: "line".into(), fields: build_fields("rate") };
        let errors = [
            client.commit(&[set], None).err(),
            client
                .commit_if(&[Operation::Delete { board, item: "line".into() }], &[precondition], None)
                .err(),
            client
                .list_items(board, &ItemsQuery { filter: build_fields("rate"), ..Default::default() })
                .err(),
        ];
        assert_eq!(errors.each_ref().map(|error| error.as_ref()?.code()), [Some("invalid_request"); 3]);
    }
    assert_eq!(client.get_item(board, "line").unwrap().item.fields.len(), 1);
}
