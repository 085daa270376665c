//! The OpenAPI description matches what the server accepts and returns.

use std::collections::BTreeSet;

use ridgesync::core::Notice;
use ridgesync::http::build_openapi;
use ridgesync::http::types::NoticeRequest;
use serde_json::{Value, json};

use crate::support::Fleet;

/// Returns each described operation as `METHOD /path`.
pub fn list_operations() -> BTreeSet<String> {
    let description = json!(build_openapi());
    let paths = description["paths"].as_object().unwrap().iter();
    paths
        .flat_map(|(path, item)| {
            item.as_object().unwrap().keys().map(move |method| format!("{} {path}", method.to_uppercase()))
        })
        .collect()
}

/// Makes undescribed keys invalid in every nested object. The parts of an `allOf` stay open.
pub fn forbid_undescribed_keys(value: &mut Value) {
    let nested: Vec<&mut Value> = match value {
        Value::Array(elements) => elements.iter_mut().collect(),
        Value::Object(object) => {
            for (key, child) in object.iter_mut() {
                let schemas: Vec<_> = match (key.as_str(), child) {
                    ("properties", Value::Object(properties)) => properties.values_mut().collect(),
                    ("items" | "additionalProperties" | "schema", schema @ Value::Object(_)) => vec![schema],
                    _ => continue,
                };
                for schema in
                    schemas.into_iter().filter(|schema| schema.get("$ref").or(schema.get("oneOf")).is_some())
                {
                    schema["unevaluatedProperties"] = false.into();
                }
            }
            object.values_mut().collect()
        }
        _ => return,
    };
    nested.into_iter().for_each(forbid_undescribed_keys);
}

pub fn validate(description: &Value, content: &Value, instance: &Value) -> Result<(), String> {
    let mut schema = content.as_object().unwrap().values().next().unwrap()["schema"].clone();
    schema["components"] = description["components"].clone();
    let (mut compiler, mut schemas) = (boon::Compiler::new(), boon::Schemas::new());
    compiler.add_resource("urn:schema", schema).unwrap();
    let index = compiler.compile("urn:schema", &mut schemas).unwrap();
    schemas.validate(instance, index).map_err(|error| format!("{error:#} in {instance}"))
}

#[test]
fn every_operation_matches_its_description() {
    let fleet = Fleet::new();
    let (device, peer, lost) =
        (fleet.start_device("archive"), fleet.start_device("peer"), fleet.start_device("lost"));
    let mut description = device.send("GET /openapi.json", "").parse_json();
    assert_eq!(description, json!(build_openapi()));
    forbid_undescribed_keys(&mut description);

    let (board, other) = (device.create_sample_board(), device.client.create_board("B").unwrap());
    let cursor = device.node.view().cursor();
    let transaction = device.draw_hose(board, 11);
    let notice = Notice::Revocation { device: lost.node.info().device };
    let notice =
        NoticeRequest::try_from(&ridgesync::sign_notice(&fleet.fleet_directory(), notice).unwrap()).unwrap();
    let grant =
        ridgesync::grant_access(&fleet.fleet_directory(), "medical", &[device.node.info().device], &[])
            .unwrap();
    let ops = json!([
        {"op": "create", "board": board, "item": "task"},
        {"op": "create", "board": board, "item": "pump", "fields": {"a": 1, "b": true}, "counters": {"count": 1}},
        {"op": "set", "board": board, "item": "task", "fields": {"a": null, "b": 0.5}},
        {"op": "add", "board": board, "item": "pump", "counter": "count", "delta": 1},
        {"op": "move", "board": board, "item": "task", "to": other},
        {"op": "delete", "board": other, "item": "task"},
    ]);
    let conflict = device.client.list_conflicts(None).unwrap().remove(0);
    let precondition = json!({"board": board, "item": "line", "fields": {"title": "Cut line", "note": null}});
    let conditions = json!([
        {"field": "count", "op": "ne", "value": null},
        {"field": "a", "op": "in", "value": [1, "1", true, null]},
    ]);
    let alert = device.client.send_alert(&[board], "Wind shift", None).unwrap();
    let mut requests = vec![
        ("GET /v1/conflicts", Value::Null),
        ("POST /v1/item-ids", json!({"count": 2})),
        ("POST /v1/alerts", json!({"boards": [board], "text": "Evacuate", "request_id": "3"})),
        ("POST /v1/requests/resolve", json!({"request_id": "3"})),
        ("POST /v1/alerts/{id}/ack", Value::Null),
        ("GET /v1/alerts?limit=5", Value::Null),
        ("POST /v1/boards", json!({"name": "A", "request_id": "2"})),
        ("POST /v1/requests/resolve", json!({"request_id": "2"})),
        ("PATCH /v1/replica-set", json!({"join": ["0000090000000001"]})),
        ("POST /v1/transactions", json!({"ops": ops, "preconditions": [precondition], "request_id": "1"})),
        ("PATCH /v1/boards/{board}", json!({"name": "Renamed", "closed": false})),
        ("PATCH /v1/boards/{board}/assignment", json!({"add": [other], "request_id": "4"})),
        ("PATCH /v1/assignments", json!({"unfollow": [board], "leave": true})),
        ("POST /v1/conflicts/accept", json!({"conflicts": [conflict.id]})),
        ("POST /v1/read", json!({"include_cut": true})),
        ("POST /v1/read", json!({"hashes_only": true, "boards": [board]})),
        ("POST /v1/query", json!({"boards": [board], "where": conditions, "include_tags": true, "limit": 5})),
        ("POST /v1/sync", json!({"address": peer.get_listen_address(), "live": true})),
        ("PATCH /v1/peers", json!({"add": [{"address": peer.get_listen_address()}], "save": true})),
        ("POST /v1/statements", json!({"statements": [ridgesync::SignedStatement::from_notice(&grant[0])]})),
        ("POST /v1/boards", json!({"name": "Patients", "access_group": "medical"})),
        ("POST /v1/notices", json!(notice)),
        ("PUT /v1/clock", json!({"offset_s": 1})),
    ];
    let changes = format!("GET /v1/changes?after={cursor}&follow=false&include_cut=true");
    let tags = device.node.view().boards()[&board].get_slot(b"hose").unwrap().compute_tags(board);
    let location = format!("GET /v1/boards/{{board}}/item/location?id=hose&identity={}", tags.identity);
    let without_body = [
        "GET /v1/boards",
        "GET /v1/boards/{board}/items?include_count=true",
        "GET /v1/boards/{board}/items?include_count=true&include_tags=true",
        "GET /v1/boards/{board}/fields",
        "GET /v1/boards/{board}/item?id=hose",
        "GET /v1/boards/{board}/item/attachment-field?id=hose",
        "GET /v1/requests?request_id=1",
        "GET /v1/boards/{board}/item/history?id=task",
        "GET /v1/devices/{device}/changes",
        "GET /v1/transactions/{id}",
        "GET /v1/status",
        "GET /v1/access-groups",
        "GET /v1/assignments",
        "GET /v1/statements",
        "GET /v1/devices",
        "GET /v1/devices/{device}/boards",
        "GET /v1/transactions/{id}/holders",
        "GET /v1/blobs/{hash}/status",
        "DELETE /v1/blobs/{hash}?force=true",
        "GET /v1/blob-requests",
        "DELETE /v1/blob-requests/{hash}",
        "GET /v1/links",
        "GET /v1/sessions",
        "GET /v1/peers",
        "POST /v1/network-change",
        "GET /metrics",
        "GET /openapi.json",
        "POST /v1/compact",
        &changes,
        &location,
    ];
    requests.extend(without_body.map(|request_line| (request_line, Value::Null)));

    let mut untested = list_operations();
    for (template, body) in requests {
        let name = template.split('?').next().unwrap();
        untested.remove(name);
        let (method, path) = name.split_once(' ').unwrap();
        let operation = &description["paths"][path][method.to_lowercase()];
        assert!(operation["responses"]["200"]["description"].is_string(), "OpenAPI 3.1 requires it: {name}");
        let request_line = template
            .replace("{board}", &board.to_string())
            .replace("{id}/ack", &format!("{alert}/ack"))
            .replace("{id}", &transaction.to_string())
            .replace("{hash}", &"0".repeat(64))
            .replace("{device}", "archive");
        if !body.is_null() {
            assert_eq!(validate(&description, &operation["requestBody"]["content"], &body), Ok(()), "{name}");
        }
        let response =
            device.send(&request_line, if body.is_null() { String::new() } else { body.to_string() });
        assert_eq!(response.status, 200, "{name}: {}", response.text);
        let instance = match path {
            "/metrics" => json!(response.text),
            "/v1/changes" => {
                serde_json::from_str(&response.text.lines().nth(1).unwrap()["data: ".len()..]).unwrap()
            }
            _ => response.parse_json(),
        };
        assert_eq!(
            validate(&description, &operation["responses"]["200"]["content"], &instance),
            Ok(()),
            "{name}"
        );
        let failure = device.send_with_headers(&request_line, &[], "").parse_json();
        assert_eq!(
            validate(&description, &operation["responses"]["default"]["content"], &failure),
            Ok(()),
            "{name}"
        );
    }
    let report = json!(device.import_bytes(&peer.export_bytes(&[], None), None).unwrap());
    let content = &description["paths"]["/v1/bundles/import"]["post"]["responses"]["200"]["content"];
    assert_eq!(validate(&description, content, &report), Ok(()));
    let with_files =
        ["POST /v1/blobs", "GET /v1/blobs/{hash}", "POST /v1/bundles/export", "POST /v1/bundles/import"];
    assert_eq!(untested, BTreeSet::from(with_files.map(String::from)));

    let content = &description["paths"]["/v1/status"]["get"]["responses"]["200"]["content"];
    let mut status = device.send("GET /v1/status", "").parse_json();
    status["disk"]["undescribed"] = 1.into();
    assert!(validate(&description, content, &status).is_err());
}
