//! The change stream.

use futures_util::future::try_join_all;
use ridgesync::http::types::{ChangeEvent, ChangesQuery, ReadRequest};
use serde_json::json;

use crate::support::{Device, Fleet};

fn list_changes(device: &Device, after: &str) -> Vec<ChangeEvent> {
    let query = ChangesQuery { after: Some(after.to_owned()), include_cut: true, follow: Some(false) };
    device.client.open_changes(&query).unwrap().map(Result::unwrap).collect()
}

#[test]
fn events_describe_each_step_and_resume_from_any_cursor() {
    let fleet = Fleet::new();
    let (device, peer) = (fleet.start_device("device"), fleet.start_device("peer"));
    let board = peer.create_sample_board();
    let start = device.client.read(&ReadRequest::default()).unwrap().cursor;
    let live = device.client.open_changes(&ChangesQuery { include_cut: true, ..Default::default() }).unwrap();
    device.sync_with(&peer, &[board]);
    let own = device.draw_hose(board, 1);
    let foreign = peer.draw_hose(board, 1);
    device.sync_with(&peer, &[]);
    device.client.change_replica_set(&[], &[board]).unwrap();

    let events = list_changes(&device, &start);
    assert_eq!(live.take(events.len()).map(Result::unwrap).collect::<Vec<_>>(), events);
    let [.., joined, written, received, left] = &events[..] else { panic!("expected 4 events: {events:?}") };
    assert_eq!(joined.replaced_boards, [board]);
    assert_eq!(
        (&written.transactions, &written.boards, &written.cut),
        (&vec![own], &vec![board], &Some(vec![own]))
    );
    assert_eq!((&received.transactions, &received.cut), (&vec![foreign], &Some(vec![foreign])));
    assert_eq!(left.removed_boards, [board]);
    assert_eq!(left.cursor, device.client.read(&ReadRequest::default()).unwrap().cursor);

    let resumed = list_changes(&device, &written.cursor);
    assert_eq!((resumed.len(), &resumed[0].cut), (2, &Some(vec![own, foreign])));
    assert_eq!(list_changes(&device, &left.cursor), []);
    let authorization = format!("Bearer {}", device.token);
    let headers = [("Authorization", authorization.as_str()), ("Last-Event-ID", &received.cursor)];
    let text =
        device.send_with_headers(&format!("GET /v1/changes?follow=false&after={start}"), &headers, "").text;
    let data = json!({
        "cursor": left.cursor, "transactions": [], "boards": [], "replaced_boards": [], "removed_boards": [board],
    });
    let (id_line, data_line) = text.split_once("\ndata: ").unwrap();
    assert_eq!(
        (id_line, serde_json::from_str(data_line).ok()),
        (&*format!("id: {}", left.cursor), Some(data))
    );
}

#[test]
fn a_stalled_client_delays_nobody_and_is_told_to_read_again() {
    let fleet = Fleet::new();
    let device = fleet.start_device("device");
    // Large events fill the socket buffers and the node's change history with few commits.
    let boards: Vec<_> = (0..256).map(|_| device.client.create_board("A").unwrap()).collect();
    device
        .commit(boards.iter().map(|board| json!({"op": "create", "board": board, "item": board})).collect());
    let stalled = device.client.open_changes(&ChangesQuery::default()).unwrap();
    let set_field = |board| json!({"op": "set", "board": board, "item": board, "fields": {"done": true}});
    let ops: Vec<_> = boards.iter().map(|board| serde_json::from_value(set_field(board)).unwrap()).collect();
    let commit_batch = |_| {
        device
            .runtime
            .block_on(try_join_all((0..100).map(|_| device.node.commit(ops.clone(), None))))
            .unwrap()
    };
    let ids: Vec<_> = (0..40).flat_map(commit_batch).collect();

    let mut results: Vec<_> = stalled.take(ids.len()).collect();
    assert_eq!(results.pop().unwrap().unwrap_err().code(), Some("cursor_expired"));
    let received: Vec<_> = results.into_iter().flat_map(|event| event.unwrap().transactions).collect();
    assert!(ids.starts_with(&received));
}
