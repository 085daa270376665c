//! Meetings, live peers and notices.

use std::collections::BTreeSet;

use ridgesync::PeerConfig;
use ridgesync::core::{BoardId, DotRange, Notice};
use ridgesync::http::types::{SyncRequest, TransactionState};
use serde_json::json;

use crate::support::{Fleet, wait_until};

#[test]
fn a_live_peer_receives_edits_until_it_is_removed() {
    let fleet = Fleet::new();
    let (device, peer) = (fleet.start_device("device"), fleet.start_device("peer"));
    let transaction = device.draw_hose(device.create_sample_board(), 1);
    assert_eq!(device.client.get_transaction_state(transaction).unwrap(), TransactionState::Saved);

    let peers = [PeerConfig::new(peer.get_listen_address())];
    device.client.change_peers(&peers, &[]).unwrap();
    assert_eq!(device.client.list_peers().unwrap(), peers);
    wait_until(|| device.client.get_transaction_state(transaction).unwrap() == TransactionState::Forwarded);
    assert_eq!(device.client.list_sessions().unwrap()[0].peer_name, "peer");

    device.client.change_peers(&[], &[peer.get_listen_address()]).unwrap();
    wait_until(|| device.client.list_sessions().unwrap().is_empty());
}

#[test]
fn a_revocation_ends_a_live_meeting() {
    let fleet = Fleet::new();
    let (device, lost) = (fleet.start_device("device"), fleet.start_device("lost"));
    let request = SyncRequest { address: lost.get_listen_address(), live: true, ..SyncRequest::default() };
    assert!(device.client.sync_with_options(&request).unwrap().complete);
    assert_eq!(device.client.list_sessions().unwrap().len(), 1);

    let notice = Notice::Revocation { device: lost.node.info().device };
    device.client.submit_notice(&ridgesync::sign_notice(&fleet.fleet_directory(), notice).unwrap()).unwrap();
    wait_until(|| device.client.list_sessions().unwrap().is_empty());
    assert_eq!(device.client.sync(&request.address, true).unwrap_err().code(), Some("peer_rejected"));
}

#[test]
fn a_signed_write_off_is_refused_where_no_archive_waits_for_it() {
    let fleet = Fleet::new();
    let (device, lost) = (fleet.start_device("device"), fleet.start_device("lost"));
    let range = DotRange { last: 9, ..lost.draw_hose(lost.create_sample_board(), 1).into() };
    let notice = ridgesync::sign_notice(&fleet.fleet_directory(), Notice::WriteOff { range }).unwrap();
    let message = device.client.submit_notice(&notice).unwrap_err().to_string();
    assert!(
        message.contains(&format!("to {}: this device is not an archive", range.last_dot())),
        "{message}"
    );
    assert_eq!(device.node.view().notices().count(), 0);
}

#[test]
fn a_new_tablet_joins_boards_by_name_in_one_request() {
    let fleet = Fleet::new();
    let (holder, tablet) = (fleet.start_device("holder"), fleet.start_device("tablet"));
    let board = holder.create_sample_board();
    let [twin, _] = ["Cache"; 2].map(|name| holder.client.create_board(name).unwrap());
    let send_sync = |join| {
        tablet.send(
            "POST /v1/sync",
            json!({"address": holder.get_listen_address(), "relay": false, "join": join}),
        )
    };
    let report = send_sync(json!(["division a", twin])).parse_json();
    assert_eq!(report["complete"], true);
    assert!(tablet.node.view().boards().keys().eq(&BTreeSet::from([board, twin])));
    // The totals may lack the last TLS records of a session, but no whole session.
    let totals = tablet.client.get_status().unwrap().totals;
    assert_eq!(totals.session_count, 2);
    assert!(report["bytes_received"].as_u64().unwrap().abs_diff(totals.bytes_received) < 200, "{report}");
    send_sync(json!(["Division A", "Cache"])).assert_error(
        400,
        "invalid_request",
        "join[1] is \"Cache\": several",
    );
    send_sync(json!(["Division Z"])).assert_error(400, "invalid_request", "knows a board with that name");
}

#[test]
fn a_meeting_says_what_waits_and_a_gateway_counts_undelivered_edits() {
    let fleet = Fleet::new();
    let [archive, gateway, crew] = ["archive", "gateway", "crew"].map(|name| fleet.start_device(name));
    let board = crew.create_sample_board();
    crew.client.change_replica_set(&[BoardId(9)], &[]).unwrap();
    let waiting = crew.client.sync(&gateway.get_listen_address(), true).unwrap().waiting;
    assert_eq!(
        (waiting.joining_board_count, waiting.unarchived_count, waiting.current_as_of_s),
        (1, 1, None)
    );
    assert_eq!(gateway.client.get_status().unwrap().replica.undelivered_count, 1);
    let start_s = archive.node.get_wall_s();
    assert_eq!(
        gateway.client.sync(&archive.get_listen_address(), true).unwrap().waiting.undelivered_count,
        0
    );
    let end_s = archive.node.get_wall_s();

    // Three days later, a meeting that brings nothing new does not make the board younger.
    [&gateway, &crew].iter().for_each(|device| device.client.set_clock_offset(3 * 86_400).unwrap());
    crew.sync_with(&gateway, &[]);
    let boards = crew.client.list_boards().unwrap();
    let get_time_s = |id| boards.iter().find(|board| board.id == id).unwrap().current_as_of_s;
    assert!((start_s..=end_s).contains(&get_time_s(board).unwrap()), "{boards:?}");
    assert_eq!(get_time_s(BoardId(9)), None);
}

#[test]
fn the_status_lists_unreachable_and_rejected_live_peers() {
    let (fleet, other_fleet) = (Fleet::new(), Fleet::new());
    let (device, stranger) = (fleet.start_device("tablet"), other_fleet.start_device("stranger"));
    let stopped_address = fleet.start_device("stopped").get_listen_address();
    let addresses = [stopped_address, stranger.get_listen_address()];
    device.client.change_peers(&addresses.clone().map(PeerConfig::new), &[]).unwrap();
    let list_failures = || device.client.get_status().unwrap().peer_failures;
    wait_until(|| list_failures().len() == 2);
    let codes = addresses
        .clone()
        .map(|address| list_failures().into_iter().find(|failure| failure.address == address).unwrap().code);
    assert_eq!(codes, ["peer_unreachable", "peer_rejected"]);
    device.client.change_peers(&[], &addresses).unwrap();
    assert_eq!(list_failures(), []);
}
