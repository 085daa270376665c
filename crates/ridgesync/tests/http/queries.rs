//! Sorting, filtering and counting a board's items.

use ridgesync::http::types::{BoardsQuery, ItemKind, ItemsQuery};
use serde_json::json;

use crate::support::Fleet;

#[test]
fn boards_are_selected_by_ids() {
    let fleet = Fleet::new();
    let device = fleet.start_device("tablet");
    let [first, second] = ["First", "Second"].map(|name| device.client.create_board(name).unwrap());
    device.commit(json!([{"op": "create", "board": second, "item": "pump"}]));
    let list_names = |ids: String, item: Option<&str>| {
        let query = BoardsQuery { ids: Some(ids), item: item.map(Into::into), ..Default::default() };
        device
            .client
            .find_boards(&query)
            .map(|boards| Vec::from_iter(boards.into_iter().map(|board| board.name)))
    };
    assert_eq!(
        list_names(format!("{second},{second},ffff000000000001"), None).unwrap(),
        [Some("Second".into()), None]
    );
    assert_eq!(list_names(format!("{first},{second}"), Some("pump")).unwrap(), [Some("Second".into())]);
    assert_eq!(list_names(first.to_string(), Some("pump")).unwrap(), []);
    assert_eq!(list_names(String::new(), None).unwrap(), []);
    let error = list_names("First".into(), None).unwrap_err().to_string();
    assert!(error.contains("ids") && error.contains("First") && error.contains("invalid_request"), "{error}");
}

#[test]
fn items_sort_and_filter_by_field() {
    let fleet = Fleet::new();
    let device = fleet.start_device("tablet");
    let board = device.create_sample_board();
    let tasks = [
        ("a", "open", json!(10)),
        ("b", "done", json!(2.5)),
        ("c", "Open", json!(9)),
        ("d", "open", json!("high")),
        ("e", "open", json!(9.0)),
        ("f", "done", json!(u64::MAX)),
        ("g", "done", json!(u64::MAX - 1)),
    ];
    let create_task = |(id, status, priority)| json!({"op": "create", "board": board, "item": id, "fields": {"status": status, "priority": priority}});
    device.commit(tasks.map(create_task).into_iter().collect());
    device.commit(json!([{"op": "create", "board": board, "item": "pump", "counters": {"count": -1}}]));
    let list_ids = |query: &ItemsQuery| {
        let page = device.client.list_items(board, query).unwrap();
        let ids: Vec<_> = page.items.iter().map(|item| item.id.as_str()).collect();
        (ids.join(" "), page.total_count.unwrap(), page.next.is_some())
    };
    let mut query = ItemsQuery {
        kind: Some(ItemKind::Task),
        sort: Some("priority".into()),
        include_count: true,
        ..Default::default()
    };
    assert_eq!(list_ids(&query), ("b c e a g f d line".into(), 8, false));
    query.descending = true;
    assert_eq!(list_ids(&query), ("d f g a c e b line".into(), 8, false));
    query.filter = [("status".into(), Some("open".into()))].into();
    (query.offset, query.limit) = (Some(1), Some(2));
    assert_eq!(list_ids(&query), ("a c".into(), 4, true));
    query.offset = Some(usize::MAX);
    assert_eq!(list_ids(&query), (String::new(), 4, false));
    query.offset = None;
    query.filter.insert("priority".into(), Some(9.into()));
    assert_eq!(list_ids(&query), ("c e".into(), 2, false));
    query.filter = [("status".into(), None)].into();
    assert_eq!(list_ids(&query).0, "line");
    let by_count =
        ItemsQuery { kind: Some(ItemKind::Supply), sort: Some("count".into()), descending: false, ..query };
    assert_eq!(list_ids(&by_count).0, "pump hose");

    let send_query = |query| device.send(&format!("GET /v1/boards/{board}/items?{query}"), "");
    send_query("filter=status").assert_error(400, "invalid_request", "filter: \"status\"");
    send_query("sort=priority&after=a").assert_error(400, "invalid_request", "use offset");

    let fields = device.client.list_fields(board, None).unwrap();
    let usages: Vec<_> =
        fields.iter().map(|field| (field.name.as_str(), field.is_counter, field.item_count)).collect();
    assert_eq!(
        usages,
        [("priority", false, 7), ("status", false, 7), ("count", true, 2), ("title", false, 1)]
    );
    assert_eq!(json!(fields[1].values), json!(["done", "open", "Open"]));
}

#[test]
fn a_filter_matches_a_count() {
    let fleet = Fleet::new();
    let device = fleet.start_device("tablet");
    let board = device.create_sample_board();
    for (count, expected_length) in [(10, 1), (0, 0)] {
        let query =
            ItemsQuery { filter: [("count".into(), Some(count.into()))].into(), ..Default::default() };
        assert_eq!(device.client.list_items(board, &query).unwrap().items.len(), expected_length);
    }
}
