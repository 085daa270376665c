//! Snapshots, pages, single items, conflicts and metrics.

use std::collections::BTreeMap;

use ridgesync::core::DotSet;
use ridgesync::http::types::{ConflictKind, ConflictsQuery, Item, ItemKind, ItemsQuery, ReadRequest};
use serde_json::{Value, json};

use crate::support::Fleet;

#[test]
fn a_snapshot_has_exactly_the_documented_form() {
    let fleet = Fleet::new();
    let device = fleet.start_device("tablet");
    let (board, empty) = (device.client.create_board("A").unwrap(), device.client.create_board("B").unwrap());
    let fields = json!({"{": "\"\\\n\0火{", "quote": "a\"b", "backslash": "a\\b", "tab": "a\tb", "max": u64::MAX, "min": i64::MIN, "ratio": 0.1, "yes": true});
    device.commit(json!([
        {"op": "create", "board": board, "item": "a\"{", "fields": fields, "counters": {"a": i64::MIN, "b": 0}},
        {"op": "create", "board": board, "item": "b", "fields": {"removed": 1}},
        {"op": "create", "board": board, "item": "deleted"},
    ]));
    device.commit(json!([
        {"op": "set", "board": board, "item": "b", "fields": {"removed": null}},
        {"op": "delete", "board": board, "item": "deleted"},
    ]));
    let items = json!({
        "a\"{": {"fields": fields, "counters": {"a": i64::MIN, "b": 0}},
        "b": {"fields": {}, "counters": {}},
    });
    let boards = json!({board.to_string(): {"items": items}, empty.to_string(): {"items": {}}});
    let expected = json!({"boards": boards, "cursor": device.node.view().cursor().to_string()});
    for body in [String::new(), "\u{feff}{}".to_owned(), json!({"boards": [empty, board, empty]}).to_string()]
    {
        assert_eq!(device.send("POST /v1/read", body).parse_json(), expected);
    }
    assert_eq!(device.send("POST /v1/read", json!({"boards": []})).parse_json()["boards"], json!({}));
}

#[test]
fn a_snapshot_of_many_chunks_equals_the_view() {
    let fleet = Fleet::new();
    let device = fleet.start_device("tablet");
    // Chunks end inside boards, between boards, and after items that are longer than a chunk.
    for (item_count, text_length) in
        [(1, 262_100), (0, 0), (3, 262_144), (1, 262_050), (6000, 100), (0, 0), (1, 1)]
    {
        let board = device.client.create_board("A").unwrap();
        let fields = json!({"text": "x".repeat(text_length)});
        let create_item = |index| json!({"op": "create", "board": board, "item": format!("{board}-{index}"), "fields": fields});
        if item_count > 0 {
            device.commit((0..item_count).map(create_item).collect());
        }
    }
    let view = device.node.view();
    let snapshot = device.client.read(&ReadRequest { include_cut: true, ..Default::default() }).unwrap();
    let hashes = device.client.read(&ReadRequest { hashes_only: true, ..Default::default() }).unwrap();
    assert!(snapshot.boards.keys().eq(view.boards().keys()));
    for (board, state) in view.boards() {
        let items = state
            .items(*board)
            .map(|(id, item)| (id.to_owned(), Item { changed: Default::default(), ..item }));
        assert!(snapshot.boards[board].items == items.collect::<BTreeMap<_, _>>(), "board {board} differs");
        assert_eq!(hashes.boards[board].hash, Some(format!("{:016x}", state.content_hash())));
    }
    assert_eq!(&DotSet::from_prefixes(snapshot.cut.unwrap()), view.visible_cut());
}

#[test]
fn pages_list_each_matching_item_once() {
    let fleet = Fleet::new();
    let device = fleet.start_device("tablet");
    let board = device.create_sample_board();
    let create_item = |id| json!({"op": "create", "board": board, "item": id, "fields": {"note": "ÉVACUER"}});
    device.commit(["a", "a&b=c", "gone", "z"].map(create_item).into_iter().collect());
    device.commit(json!([{"op": "delete", "board": board, "item": "gone"}]));
    let list_pages = |mut query: ItemsQuery| {
        let mut pages = Vec::new();
        while pages.is_empty() || query.after.is_some() {
            let page = device.client.list_items(board, &query).unwrap();
            pages.push(page.items.into_iter().map(|item| item.id).collect::<Vec<_>>().join(" "));
            query.after = page.next;
        }
        pages
    };
    let query = ItemsQuery { limit: Some(2), ..Default::default() };
    assert_eq!(list_pages(query.clone()), ["a a&b=c", "hose line", "z"]);
    assert_eq!(list_pages(ItemsQuery { kind: Some(ItemKind::Task), ..query.clone() }), ["a a&b=c", "line z"]);
    assert_eq!(list_pages(ItemsQuery { search: Some("évac".into()), ..query.clone() }), ["a a&b=c", "z"]);
    device
        .commit(json!([{"op": "set", "board": board, "item": "z", "fields": {"lot": 48213, "acres": 2.75}}]));
    device.commit(json!([{"op": "create", "board": board, "item": "tape", "counters": {"count": 977}}]));
    for (search, expected) in
        [("HOS ", "hose"), ("48213", "z"), ("2.75 evacuer", "z"), ("977", "tape"), ("48213 hose", "")]
    {
        assert_eq!(list_pages(ItemsQuery { search: Some(search.into()), ..query.clone() }), [expected]);
    }
}

#[test]
fn conflicts_and_the_last_change_name_their_cause() {
    let fleet = Fleet::new();
    let (first, second) = (fleet.start_device("first"), fleet.start_device("second"));
    let board = first.create_sample_board();
    let [loser, winner] = ["B", "C"].map(|name| first.client.create_board(name).unwrap());
    second.sync_with(&first, &[board, loser, winner]);
    second.client.set_clock_offset(3600).unwrap();
    let draws = [(&first, loser, 7), (&second, winner, 6)].map(|(device, to, amount)| {
        device.commit(json!([{"op": "move", "board": board, "item": "line", "to": to}]));
        device.draw_hose(board, amount)
    });
    second.sync_with(&first, &[]);

    let query = ConflictsQuery { board: Some(board), include_causes: true, ..Default::default() };
    let conflicts = first.client.find_conflicts(&query).unwrap().conflicts;
    let cause = conflicts[1].cause.clone().unwrap();
    assert_eq!(cause.device_name.as_deref(), Some("first"));
    let moved_at_s = cause.changed_at_s;
    assert_eq!(
        conflicts.into_iter().map(|conflict| (conflict.title, conflict.kind)).collect::<Vec<_>>(),
        [
            (None, ConflictKind::NegativeCount { counter: "count".into(), value: -3 }),
            (
                Some("Cut line".into()),
                ConflictKind::SupersededMove { superseded_to: loser, winner: Some(winner), moved_at_s }
            ),
        ]
    );
    let limited = first.send(&format!("GET /v1/conflicts?board={board}&limit=1"), "").parse_json();
    assert_eq!(
        (limited["conflicts"].as_array().unwrap().len(), &limited["total_count"]),
        (1, &Value::from(2))
    );
    let change = first.client.get_item(board, "hose").unwrap().last_change.unwrap();
    assert_eq!((change.transaction, change.device_name.as_deref()), (draws[1], Some("second")));

    assert_eq!(first.client.find_item_boards("line").unwrap(), [first.node.view().get_board_info(winner)]);
    assert_eq!(first.client.list_conflicts(None).unwrap().len(), 2);
    let done = first.client.create_board("Done").unwrap();
    first.commit(json!([{"op": "move", "board": winner, "item": "line", "to": done}]));
    first.draw_hose(board, -3);
    assert_eq!(first.client.list_conflicts(None).unwrap(), []);
}

#[test]
fn metrics_follow_the_status() {
    let fleet = Fleet::new();
    let device = fleet.start_device("tablet");
    device.draw_hose(device.create_sample_board(), 1);
    let metrics = device.client.get_metrics().unwrap();
    assert!(
        metrics.contains("# TYPE ridgesync_commits_total counter\nridgesync_commits_total 2\n"),
        "{metrics}"
    );
    assert!(
        metrics.contains("# TYPE ridgesync_active_boards gauge\nridgesync_active_boards 1\n"),
        "{metrics}"
    );
    assert_eq!(device.client.get_status().unwrap().replica.unforwarded_count, 2);
}
