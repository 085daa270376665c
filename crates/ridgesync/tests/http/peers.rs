//! Meetings, live peers and notices.

use ridgesync::PeerConfig;
use ridgesync::core::{DotRange, Notice};
use ridgesync::http::types::{SyncRequest, TransactionState};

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
    let request = SyncRequest { address: lost.get_listen_address(), relay: None, live: true };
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
