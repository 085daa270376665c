//! Renaming and closing boards, and accepting conflicts.

use ridgesync::core::BoardId;
use ridgesync::http::types::{BoardStatus, ConflictKind, ReadRequest};
use serde_json::{Value, json};

use crate::support::{Device, Fleet};

fn update_board(device: &Device, board: BoardId, body: Value) {
    let response = device.send(&format!("PATCH /v1/boards/{board}"), body);
    assert_eq!(response.status, 200, "{}", response.text);
}

fn describe_board(device: &Device, board: BoardId) -> (String, BoardStatus, bool) {
    let info = device.node.view().get_board_info(board);
    (info.name.unwrap(), info.state, info.closed)
}

fn list_late_edits(device: &Device) -> Vec<String> {
    let conflicts = device.client.list_conflicts(None).unwrap().into_iter();
    conflicts
        .filter(|conflict| conflict.kind == ConflictKind::EditAfterClose)
        .map(|conflict| conflict.item)
        .collect()
}

#[test]
fn the_later_rename_wins_and_passes_a_gateway() {
    let fleet = Fleet::new();
    let archive = fleet.start_device("archive");
    let [gateway, crew, newcomer] = ["gateway", "crew", "newcomer"].map(|name| fleet.start_device(name));
    let board = archive.create_sample_board();
    crew.sync_with(&archive, &[board]);
    let before = crew.client.read(&ReadRequest::default()).unwrap().boards;
    update_board(&archive, board, json!({"name": "Earlier"}));
    crew.client.set_clock_offset(60).unwrap();
    update_board(&crew, board, json!({"name": "Later"}));
    for peer in [&archive, &crew, &archive, &newcomer] {
        gateway.sync_with(peer, &[]);
    }
    for device in [&archive, &gateway, &crew, &newcomer] {
        assert_eq!(describe_board(device, board).0, "Later", "{}", device.node.info().name);
    }
    assert_eq!(crew.client.read(&ReadRequest::default()).unwrap().boards, before);

    let request_line = format!("PATCH /v1/boards/{board}");
    crew.send(&request_line, json!({"name": " "})).assert_error(400, "invalid_request", "blank");
    crew.send(&request_line, json!({"name": "x".repeat(1025)})).assert_error(413, "limit_exceeded", "1025");
    gateway.send(&request_line, json!({"closed": true})).assert_error(
        409,
        "board_not_replicated",
        "replica set",
    );
    crew.send(
        "POST /v1/transactions",
        json!({"ops": [{"op": "set", "board": board, "item": "", "fields": {"name": "x"}}]}),
    )
    .assert_error(400, "invalid_request", "item");
}

#[test]
fn a_tablet_keeps_a_closed_board_until_an_archive_has_its_edits() {
    let fleet = Fleet::new();
    let archive = fleet.start_device("archive");
    let [gateway, crew, auditor] = ["gateway", "crew", "auditor"].map(|name| fleet.start_device(name));
    let (board, other) = (archive.create_sample_board(), archive.client.create_board("Other").unwrap());
    archive.commit(json!(
        ["kept", "moved", "deleted"].map(|item| json!({"op": "create", "board": board, "item": item}))
    ));
    crew.sync_with(&archive, &[board, other]);
    crew.draw_hose(board, 3);
    crew.commit(json!([
        {"op": "create", "board": board, "item": "new"},
        {"op": "move", "board": board, "item": "moved", "to": other},
        {"op": "delete", "board": board, "item": "deleted"},
    ]));
    update_board(&archive, board, json!({"closed": true}));
    assert_eq!(list_late_edits(&archive), [""; 0]);

    gateway.sync_with(&archive, &[]);
    gateway.sync_with(&crew, &[]);
    let expected = ["deleted", "hose", "moved", "new"];
    assert_eq!(describe_board(&crew, board), ("Division A".into(), BoardStatus::Active, true));
    assert_eq!(list_late_edits(&crew), expected);
    let ops = json!([{"op": "move", "board": other, "item": "moved", "to": board}]);
    crew.send("POST /v1/transactions", json!({"ops": ops})).assert_error(409, "board_closed", "reopen");

    gateway.sync_with(&archive, &[]);
    gateway.sync_with(&crew, &[]);
    assert_eq!(describe_board(&crew, board), ("Division A".into(), BoardStatus::Absent, true));
    assert_eq!(archive.client.get_item(board, "hose").unwrap().item.counters["count"], 7);
    update_board(&archive, board, json!({"closed": true}));
    assert_eq!(list_late_edits(&archive), expected);

    let conflict = archive.client.list_conflicts(None).unwrap().remove(0);
    archive.client.accept_conflicts(&[conflict.id], None).unwrap();
    archive.client.compact().unwrap();
    auditor.sync_with(&archive, &[board]);
    auditor.sync_with(&archive, &[]);
    assert_eq!(describe_board(&auditor, board).1, BoardStatus::Active, "a join of a closed board lasts");
    assert_eq!(list_late_edits(&auditor), expected[1..]);
    update_board(&auditor, board, json!({"closed": false}));
    auditor.draw_hose(board, 1);
    auditor.sync_with(&archive, &[]);
    assert_eq!((list_late_edits(&archive), describe_board(&archive, board).2), (Vec::new(), false));
}

#[test]
fn a_board_whose_fingerprints_fill_several_fields_closes() {
    let fleet = Fleet::new();
    let (archive, crew) = (fleet.start_device("archive"), fleet.start_device("crew"));
    let board = archive.create_sample_board();
    for start in [0, 10_000, 20_000] {
        let create_task = |index: u32| json!({"op": "create", "board": board, "item": index.to_string()});
        archive.commit((start..start + 10_000).map(create_task).collect());
    }
    crew.sync_with(&archive, &[board]);
    archive.draw_hose(board, 1);
    update_board(&crew, board, json!({"closed": true}));
    crew.sync_with(&archive, &[]);
    assert_eq!(list_late_edits(&archive), ["hose"]);
    assert_eq!(describe_board(&crew, board).1, BoardStatus::Absent);
}

#[test]
fn an_accepted_count_is_listed_again_when_it_changes() {
    let fleet = Fleet::new();
    let (first, second) = (fleet.start_device("first"), fleet.start_device("second"));
    let board = first.create_sample_board();
    first.draw_hose(board, 12);
    second.sync_with(&first, &[board]);
    let id = second.client.list_conflicts(None).unwrap()[0].id;
    second.client.accept_conflicts(&[id, id], None).unwrap();
    second.sync_with(&first, &[]);
    assert_eq!(first.client.list_conflicts(Some(board)).unwrap(), []);
    first.draw_hose(board, 1);
    assert_eq!(first.client.list_conflicts(None).unwrap().len(), 1);
    let accept = |ids| first.send("POST /v1/conflicts/accept", json!({"conflicts": ids}));
    accept(json!([id])).assert_error(404, "not_found", &id.to_string());
    accept(json!([])).assert_error(400, "invalid_request", "conflicts is empty");
    accept(json!(["x"])).assert_error(400, "invalid_request", "conflicts[0]");
}
