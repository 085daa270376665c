//! `POST /v1/query`: conditions, events and invalid input.

use ridgesync::core::BoardId;
use ridgesync::http::build_openapi;
use ridgesync::http::client::EventStream;
use ridgesync::http::query_types::{QueryEvent, QueryRequest, QueryResponse, QueryRow};
use serde_json::{Value, json};

use crate::openapi::{forbid_undescribed_keys, validate};
use crate::support::{Device, Fleet};

fn parse_request(request: Value) -> QueryRequest {
    serde_json::from_value(request).unwrap()
}

fn list_ids(rows: &[QueryRow]) -> String {
    rows.iter().map(|row| row.item.as_str()).collect::<Vec<_>>().join(" ")
}

fn follow_query(device: &Device, request: Value) -> (QueryResponse, EventStream<QueryEvent>) {
    device.client.follow_query(&parse_request(request)).unwrap()
}

/// Returns the next event, and the ids of its added, changed and removed rows.
fn read_event(events: &mut EventStream<QueryEvent>) -> (QueryEvent, [String; 3]) {
    let event = events.next().unwrap().unwrap();
    let ids = [&event.added, &event.changed, &event.removed].map(|rows| list_ids(rows));
    (event, ids)
}

fn create_boards<const N: usize>(device: &Device) -> [BoardId; N] {
    [(); N].map(|()| device.client.create_board("Division").unwrap())
}

#[test]
fn conditions_select_rows_of_several_boards() {
    let fleet = Fleet::new();
    let device = fleet.start_device("device");
    let [first, second] = create_boards(&device);
    device.commit(json!([
        {"op": "create", "board": first, "item": "a", "fields": {"crew": 12, "status": "Open", "urgent": true}},
        {"op": "create", "board": first, "item": "b", "fields": {"crew": 9.5, "status": "done"}},
        {"op": "create", "board": first, "item": "c", "fields": {"crew": "12", "serial": u64::MAX}},
        {"op": "create", "board": second, "item": "d", "fields": {"crew": 12.0, "status": "Peña \"1\""}},
        {"op": "create", "board": second, "item": "e", "counters": {"count": -2}},
        {"op": "create", "board": second, "item": "f", "fields": {"count": "many"}, "counters": {"count": 7}},
    ]));
    let find_ids = |request| list_ids(&device.client.find_rows(&parse_request(request)).unwrap().rows);
    let cases = [
        ("crew", "eq", json!(12), "a d"),
        ("crew", "eq", json!("12"), "c"),
        ("crew", "eq", json!(null), "e f"),
        ("crew", "ne", json!(12), "b c e f"),
        ("crew", "ne", json!(null), "a b c d"),
        ("crew", "lt", json!(12), "b"),
        ("crew", "le", json!(12), "a b d"),
        ("crew", "gt", json!(9.5), "a d"),
        ("crew", "ge", json!(9.5), "a b d"),
        ("crew", "in", json!(["12", 9.5, true, null]), "b c e f"),
        ("crew", "in", json!([]), ""),
        ("status", "eq", json!("open"), "a"),
        ("status", "eq", json!("pena \"1\""), ""),
        ("status", "gt", json!("E"), "a d"),
        ("status", "lt", json!("pena \"02\""), "a b d"),
        ("status", "ge", json!("PEÑA \"1\""), "d"),
        ("status", "le", json!("pena \"1\""), "a b"),
        ("urgent", "gt", json!(false), "a"),
        ("serial", "gt", json!(u64::MAX - 1), "c"),
        ("count", "lt", json!(0), "e"),
        ("count", "in", json!([7, 8]), "f"),
        ("count", "eq", json!("many"), "f"),
        ("count", "ne", json!(7), "a b c d e"),
    ];
    for (field, op, value, expected) in cases {
        let condition = json!({"field": field, "op": op, "value": value});
        assert_eq!(find_ids(json!({"where": [condition]})), expected, "{condition}");
    }
    let range =
        json!([{"field": "crew", "op": "gt", "value": 9}, {"field": "crew", "op": "lt", "value": 10}]);
    assert_eq!(find_ids(json!({"where": range})), "b");
    assert_eq!(find_ids(json!({"boards": [second, second]})), "d e f");
    assert_eq!(find_ids(json!({"boards": []})), "");
    assert_eq!(find_ids(json!({"kind": "supply"})), "e f");
    assert_eq!(find_ids(json!({"search": "pena"})), "d");
    assert_eq!(find_ids(json!({"sort": "crew"})), "b a d c e f");
    assert_eq!(find_ids(json!({"sort": "crew", "descending": true, "limit": 3})), "c a d");

    let mut response = device.send("POST /v1/query", json!({"limit": 1})).parse_json();
    assert_eq!(
        response["rows"][0].as_object_mut().unwrap().remove("key").unwrap().as_str().unwrap().len(),
        16
    );
    let fields = json!({"crew": 12, "status": "Open", "urgent": true});
    let expected = json!({
        "rows": [{"board": first, "item": "a", "fields": fields, "counters": {}}], "total_count": 6,
        "pending": [], "joining_boards": [], "absent_boards": [], "cursor": device.node.view().cursor().to_string(),
    });
    assert_eq!(response, expected);
}

#[test]
fn events_follow_the_identity_of_each_item() {
    let fleet = Fleet::new();
    let mut device = fleet.start_device("device");
    let [first, second, outside] = create_boards(&device);
    let create = |board, item| json!({"op": "create", "board": board, "item": item, "fields": {"crew": 12}});
    let set = |board, item, fields| json!({"op": "set", "board": board, "item": item, "fields": fields});
    device.commit(json!([create(first, "a"), create(first, "b")]));
    let request = json!({"boards": [first, second], "where": [{"field": "crew", "op": "eq", "value": 12}]});
    let (result, mut events) = follow_query(&device, request.clone());
    assert_eq!(result, device.client.find_rows(&parse_request(request)).unwrap());

    device.commit(json!([{"op": "move", "board": first, "item": "a", "to": second}]));
    let (event, ids) = read_event(&mut events);
    assert_eq!(ids, ["", "a", ""]);
    let expected = QueryRow { board: second, previous_board: Some(first), ..result.rows[0].clone() };
    assert_eq!((&event.changed[0], &event.cursor), (&expected, &device.node.view().cursor().to_string()));

    // Neither an equal value nor another board's item changes the result.
    device.commit(json!([set(first, "b", json!({"crew": 12})), create(outside, "c")]));
    device.commit(json!([set(first, "b", json!({"crew": 7}))]));
    let (event, ids) = read_event(&mut events);
    assert_eq!((ids, &event.removed[0]), (["", "", "b"].map(String::from), &result.rows[1]));

    device.commit(json!([{"op": "delete", "board": second, "item": "a"}, create(second, "a")]));
    let (event, ids) = read_event(&mut events);
    assert_eq!(ids, ["a", "", "a"]);
    assert_ne!(event.added[0].key, event.removed[0].key);

    device.commit(json!([
        {"op": "move", "board": second, "item": "a", "to": outside},
        {"op": "move", "board": outside, "item": "c", "to": first},
    ]));
    let (event, ids) = read_event(&mut events);
    assert_eq!((ids, event.total_count), (["c", "", "a"].map(String::from), 1));

    let mut description = json!(build_openapi());
    forbid_undescribed_keys(&mut description);
    let content = &description["paths"]["/v1/query"]["post"]["responses"]["200"]["content"];
    for message in [json!(result), json!(event)] {
        assert_eq!(validate(&description, &json!({"": content["text/event-stream"]}), &message), Ok(()));
    }
    device.stop_server();
    assert!(events.next().is_none());
}

#[test]
fn a_task_keeps_its_key_when_its_id_gets_a_suffix() {
    let fleet = Fleet::new();
    let (device, peer) = (fleet.start_device("device"), fleet.start_device("peer"));
    let [first, second] = create_boards(&device);
    device.commit(json!([{"op": "create", "board": first, "item": "1"}]));
    peer.sync_with(&device, &[second]);
    peer.client.set_clock_offset(60).unwrap();
    device.commit(json!([{"op": "move", "board": first, "item": "1", "to": second}]));
    peer.commit(json!([{"op": "create", "board": second, "item": "1"}]));
    let (result, mut events) = follow_query(&peer, json!({}));

    peer.sync_with(&device, &[]);
    let (event, _) = read_event(&mut events);
    let ([added], [changed]) = (&event.added[..], &event.changed[..]) else { panic!("{event:?}") };
    assert_eq!((added.item.as_str(), changed.previous_item.as_deref()), ("1", Some("1")));
    assert!(changed.item.starts_with("1~") && changed.key == result.rows[0].key, "{changed:?}");
}

#[test]
fn joining_and_absent_boards_are_reported() {
    let fleet = Fleet::new();
    let (device, archive) = (fleet.start_device("device"), fleet.start_device("archive"));
    let board = archive.create_sample_board();
    let named = json!({"boards": [board]});
    device.send("POST /v1/query", &named).assert_error(409, "board_not_replicated", &board.to_string());
    let (result, mut named_events) =
        follow_query(&device, json!({"boards": [board], "allow_inactive_boards": true}));
    assert_eq!((result.joining_boards, result.absent_boards), (vec![], vec![board]));
    let (_, mut events) = follow_query(&device, json!({}));
    let mut expect_event = |ids: [&str; 3], joining: Option<Vec<BoardId>>, absent| {
        for (events, absent) in [(&mut events, None), (&mut named_events, absent)] {
            let (event, actual_ids) = read_event(events);
            assert_eq!(
                (actual_ids, &event.joining_boards, event.absent_boards),
                (ids.map(String::from), &joining, absent)
            );
        }
    };

    device.client.change_replica_set(&[board], &[]).unwrap();
    expect_event(["", "", ""], Some(vec![board]), Some(vec![]));
    device.send("POST /v1/query", &named).assert_error(409, "board_joining", &board.to_string());
    device.sync_with(&archive, &[]);
    expect_event(["hose line", "", ""], Some(vec![]), None);
    device.client.change_replica_set(&[], &[board]).unwrap();
    expect_event(["", "", "hose line"], None, Some(vec![board]));
}

#[test]
fn a_board_that_is_kept_only_for_repairs_never_shows() {
    let fleet = Fleet::new();
    let (device, peer) = (fleet.start_device("device"), fleet.start_device("peer"));
    let (board, [other]) = (device.create_sample_board(), create_boards(&device));
    peer.sync_with(&device, &[board]);
    let (_, mut events) = follow_query(&device, json!({}));
    device.client.change_replica_set(&[], &[board]).unwrap();
    assert_eq!(read_event(&mut events).1, ["", "", "hose line"]);

    // Without an archive, the device goes on receiving a board on which it has written a task.
    peer.draw_hose(board, 1);
    device.sync_with(&peer, &[]);
    device.commit(json!([{"op": "create", "board": other, "item": "marker"}]));
    assert_eq!(read_event(&mut events).1, ["marker", "", ""]);
    let request = json!({"boards": [board], "allow_inactive_boards": true});
    let result = device.client.find_rows(&parse_request(request)).unwrap();
    assert_eq!((result.total_count, result.absent_boards), (0, vec![board]));

    device.client.change_replica_set(&[board], &[]).unwrap();
    let (event, ids) = read_event(&mut events);
    assert_eq!((ids, event.added[0].counters["count"]), (["hose line", "", ""].map(String::from), 9));
}

#[test]
fn large_results_and_events_span_several_chunks() {
    let fleet = Fleet::new();
    let device = fleet.start_device("device");
    let [first, second] = create_boards(&device);
    let (_, mut events) = follow_query(&device, json!({}));
    let ids: Vec<_> = (0..3000).map(|index| format!("task {index:04}")).collect();
    let create =
        |id| json!({"op": "create", "board": first, "item": id, "fields": {"note": "line\n".repeat(20)}});
    device.commit(ids.iter().map(create).collect());
    let (event, _) = read_event(&mut events);
    assert_eq!(list_ids(&event.added), ids.join(" "));
    assert_eq!(event.added, device.client.find_rows(&QueryRequest::default()).unwrap().rows);
    device.commit(
        ids.iter().map(|id| json!({"op": "move", "board": first, "item": id, "to": second})).collect(),
    );
    assert_eq!(read_event(&mut events).1, ["", &ids.join(" "), ""]);
}

#[test]
fn invalid_queries_name_their_parameter() {
    let fleet = Fleet::new();
    let device = fleet.start_device("device");
    let build_request = |op, value| json!({"where": [{"field": "crew", "op": op, "value": value}]});
    let invalid = [
        (build_request("like", json!(1)), "where[0].op: unknown variant `like`"),
        (build_request("in", json!(1)), r#"where[0].value is 1: op "in" expects a list"#),
        (build_request("eq", json!([1])), r#"where[0].value is [1]: op "eq" expects one value"#),
        (build_request("lt", json!(null)), r#"where[0].value is null: op "lt" expects a string"#),
        (build_request("eq", json!({})), "where[0].value: expected a field value: a string, a number"),
        (build_request("in", json!([[1]])), "where[0].value: invalid type: sequence"),
        (json!({"where": [{"field": "crew", "op": "eq"}]}), "missing field `value`"),
        (json!({"where": {"crew": 12}}), "where: invalid type: map"),
        (json!({"where": ["crew=12"]}), "expected a condition with field, op and value"),
        (json!({"filter": []}), "unknown field `filter`"),
        (json!({"boards": ["Division A"]}), "boards[0]"),
        (json!({"limit": 0}), "limit 0 is not between 1 and 10000"),
        (json!({"descending": true}), "sort is absent"),
    ];
    let condition = json!({"field": "crew", "op": "eq", "value": 1});
    let oversized = [
        (json!({"where": vec![&condition; 65]}), "condition count 65 exceeds the limit 64"),
        (build_request("in", json!(vec![1; 10_001])), "value count 10001 exceeds the limit 10000"),
        (json!({"where": [{"field": "a".repeat(257), "op": "eq", "value": 1}]}), "field length 257"),
        (json!({"search": "a".repeat(4097)}), "search length 4097"),
    ];
    for (status, code, cases) in [(400, "invalid_request", &invalid[..]), (413, "limit_exceeded", &oversized)]
    {
        for ((request, message), follow) in cases.iter().flat_map(|case| [(case, false), (case, true)]) {
            let mut request = request.clone();
            request["follow"] = follow.into();
            device.send("POST /v1/query", request).assert_error(status, code, message);
        }
    }
    for request in [json!({"where": vec![&condition; 64]}), build_request("in", json!(vec![1; 10_000]))] {
        assert_eq!(device.send("POST /v1/query", request).status, 200);
    }
}
