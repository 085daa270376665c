//! `/v1/alerts`.

use ridgesync::http::types::{AlertsQuery, RequestOutcome};
use serde_json::json;

use crate::support::{Fleet, wait_until};

#[test]
fn an_alert_crosses_a_relay_and_its_sender_sees_the_acknowledgement() {
    let fleet = Fleet::new();
    let [dispatcher, relay, crew] = ["dispatcher", "relay", "crew"].map(|name| fleet.start_device(name));
    let board = dispatcher.create_sample_board();
    let request = json!({"boards": [board], "text": "Evacuate <b>now</b>", "request_id": "1"});
    let id = dispatcher.send("POST /v1/alerts", &request).parse_json()["id"].clone();
    assert_eq!(dispatcher.send("POST /v1/alerts", &request).parse_json()["id"], id);
    let outcome = RequestOutcome::AlertSent { id: serde_json::from_value(id.clone()).unwrap() };
    assert_eq!(dispatcher.client.resolve_request("1").unwrap(), outcome);
    relay.sync_with(&dispatcher, &[]);
    crew.sync_with(&relay, &[board]);
    assert_eq!(relay.send("GET /v1/alerts", "").parse_json(), json!({"alerts": [], "total_count": 0}));
    let acknowledge = format!("POST /v1/alerts/{}/ack", id.as_str().unwrap());
    relay.send(&acknowledge, "").assert_error(404, "not_found", id.as_str().unwrap());
    assert_eq!([(); 2].map(|()| crew.send(&acknowledge, "").status), [200; 2]);
    [&crew, &dispatcher].into_iter().for_each(|device| relay.sync_with(device, &[]));

    let mut alert = dispatcher.send("GET /v1/alerts", "").parse_json()["alerts"][0].take();
    assert!(alert["sent_at_s"].take().as_u64().unwrap().abs_diff(dispatcher.node.get_wall_s()) < 600);
    let expected = json!({
        "id": id, "boards": [board], "text": "Evacuate <b>now</b>", "device_name": "dispatcher", "sent_at_s": null,
        "acknowledged_by": ["crew"], "is_own": true, "is_acknowledged": false, "is_archived": false, "is_sender_revoked": false,
        "device": dispatcher.node.info().device, "acknowledged_by_devices": [crew.node.info().device],
    });
    assert_eq!(alert, expected);
}

#[test]
fn a_follower_gets_the_listed_alerts_and_then_each_change() {
    let fleet = Fleet::new();
    let (archive, mut crew) = (fleet.start_device("archive"), fleet.start_device("crew"));
    let board = archive.create_sample_board();
    let first = archive.client.send_alert(&[board], "first", None).unwrap();
    crew.sync_with(&archive, &[board]);
    let unacknowledged = AlertsQuery { unacknowledged: true, ..AlertsQuery::default() };
    let [mut all, mut open] = [&AlertsQuery::default(), &unacknowledged]
        .map(|query| crew.client.follow_alerts(query).unwrap().map(Result::unwrap));
    assert_eq!([all.next().unwrap().id, open.next().unwrap().id], [first; 2]);
    crew.client.acknowledge_alert(first).unwrap();
    assert_eq!(all.next().unwrap().acknowledged_by, ["crew"]);
    assert!(open.next().is_some_and(|alert| alert.id == first && alert.is_acknowledged));
    crew.node.add_peer(ridgesync::PeerConfig::new(archive.get_listen_address())).unwrap();
    wait_until(|| archive.node.list_alerts()[0].acknowledged_by == ["crew"]);
    let second = archive.client.send_alert(&[board], "second", None).unwrap();
    assert_eq!(open.next().unwrap().id, second);

    let latest = crew.client.list_alerts(&AlertsQuery { limit: Some(1), ..AlertsQuery::default() }).unwrap();
    assert_eq!((latest.alerts.len(), latest.alerts[0].id, latest.total_count), (1, second, 2));
    assert_eq!(crew.client.list_alerts(&unacknowledged).unwrap().total_count, 1);
    crew.stop_server();
    assert_eq!(open.next(), None);
}

#[test]
fn a_follower_learns_of_a_leave() {
    let fleet = Fleet::new();
    let (archive, crew) = (fleet.start_device("archive"), fleet.start_device("crew"));
    let board = archive.create_sample_board();
    let id = archive.client.send_alert(&[board], "Evacuate", None).unwrap();
    crew.sync_with(&archive, &[board]);
    let query = AlertsQuery { unacknowledged: true, ..AlertsQuery::default() };
    let mut events = crew.client.follow_alerts(&query).unwrap().map(Result::unwrap);
    assert!(events.next().is_some_and(|alert| alert.id == id && !alert.is_removed));
    assert_eq!(crew.send("PATCH /v1/replica-set", json!({"leave": [board]})).status, 200);
    assert!(events.next().is_some_and(|alert| alert.id == id && alert.is_removed));
}

#[test]
fn a_reused_request_id_is_reported_and_the_status_counts_what_no_archive_has() {
    let fleet = Fleet::new();
    let [archive, dispatcher, crew] = ["archive", "dispatcher", "crew"].map(|name| fleet.start_device(name));
    let [board, other] = [dispatcher.create_sample_board(), dispatcher.client.create_board("Other").unwrap()];
    let send = |board, text| {
        dispatcher
            .send("POST /v1/alerts", json!({"boards": [board], "text": text, "request_id": "1"}))
            .parse_json()
    };
    let id = send(board, "Evacuate")["id"].clone();
    assert_eq!(send(board, "Evacuate"), json!({"id": id}));
    for response in [send(other, "Evacuate"), send(board, "Stay")] {
        assert_eq!(response, json!({"id": id, "has_other_content": true}));
    }
    crew.sync_with(&dispatcher, &[board]);
    crew.client.acknowledge_alert(serde_json::from_value(id).unwrap()).unwrap();
    let get_counts = || {
        let statuses = [&dispatcher, &crew].map(|device| device.client.get_status().unwrap().replica);
        statuses.map(|status| (status.unarchived_alert_count, status.unarchived_acknowledgement_count))
    };
    assert_eq!(get_counts(), [(1, 0), (0, 1)]);
    [&dispatcher, &crew].into_iter().for_each(|device| device.sync_with(&archive, &[]));
    assert_eq!(get_counts(), [(0, 0); 2]);
}

#[test]
fn a_refusal_names_the_parameter_and_sends_nothing() {
    let fleet = Fleet::new();
    let device = fleet.start_device("crew");
    let (board, absent) = (device.create_sample_board(), "0000090000000001");
    let many_boards = Vec::from_iter((0..1_025).map(|index| format!("{index:016x}")));
    for (request, status, code, message) in [
        (
            json!({"boards": [board], "text": "é".repeat(513)}),
            413,
            "limit_exceeded",
            "text length 1026 exceeds the limit 1024",
        ),
        (json!({"boards": many_boards, "text": "a"}), 413, "limit_exceeded", "boards length 1025"),
        (json!({"boards": [board], "text": ""}), 400, "invalid_request", "text is empty"),
        (json!({"boards": [], "text": "a"}), 400, "invalid_request", "boards is empty"),
        (json!({"boards": [board]}), 400, "invalid_request", "text"),
        (json!({"boards": ["a"], "text": "a"}), 400, "invalid_request", "boards[0]"),
        (json!({"boards": [board, absent], "text": "a"}), 409, "board_not_replicated", absent),
    ] {
        device.send("POST /v1/alerts", request).assert_error(status, code, message);
    }
    device.send("POST /v1/alerts/1/ack", "").assert_error(400, "invalid_request", "18 hexadecimal digits");
    device.send("GET /v1/alerts?follow=true&limit=1", "").assert_error(400, "invalid_request", "limit is 1");
    assert_eq!(device.node.list_alerts(), []);
}
