//! Who gets a session: fleet membership, revocation, protocol versions and unauthenticated connections.

use std::sync::Arc;

use ridgesync::core::{DeviceId, Notice};
use ridgesync::{Node, NodeConfig, PeerConfig, list_devices, sign_notice};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::support::*;

/// Why a meeting failed, whether in the handshake or after it.
async fn get_sync_error(dialer: &Node, address: &str) -> String {
    dialer.sync(address, true).await.map_or_else(|error| error.to_string(), |report| report.error.unwrap())
}

#[tokio::test]
async fn another_fleet_and_the_device_itself_are_refused() {
    let (fleet, other_fleet) = (Fleet::new(), Fleet::new());
    let (_first, member, foreign) =
        (fleet.start("a").await, fleet.start("b").await, other_fleet.start("a").await);
    let error = get_sync_error(&member, &get_address(&foreign)).await;
    assert!(error.contains("not a device of this fleet"), "{error}");
    let error = get_sync_error(&member, &get_address(&member)).await;
    assert!(error.contains("own identity"), "{error}");
}

#[tokio::test]
async fn a_revocation_spreads_ends_live_sessions_and_keeps_earlier_writes() {
    let fleet = Fleet::new();
    let (camp, lost, board) = fleet.start_pair("camp", "lost").await;
    lost.add_peer(PeerConfig::new(get_address(&camp))).unwrap();
    commit_increments(&lost, board, 1, 0).await;
    wait_until("the write arrives", async || read_count(&camp, board) == Some(1)).await;

    let notice =
        sign_notice(&fleet.get_path("fleet"), Notice::Revocation { device: lost.info().device }).unwrap();
    assert!(list_devices(&fleet.get_path("fleet")).unwrap()[1].is_revoked);
    let operator = fleet.start("operator").await;
    operator.submit_notice(notice).await.unwrap();
    sync_nodes(&operator, &camp).await;
    wait_until("the live session ends", async || camp.list_sessions().is_empty()).await;

    camp.shutdown().await.unwrap();
    let camp = fleet.start("camp").await;
    commit_increments(&lost, board, 1, 0).await;
    assert_eq!(get_sync_error(&lost, &get_address(&camp)).await, "this device is revoked");
    assert!(get_sync_error(&camp, &get_address(&lost)).await.contains("the peer is revoked"));
    assert_eq!(read_count(&camp, board), Some(1));
}

#[tokio::test]
async fn a_notice_without_the_fleets_signature_has_no_effect() {
    let (fleet, other_fleet) = (Fleet::new(), Fleet::new());
    let (target, node) = (fleet.start("target").await, fleet.start("node").await);
    other_fleet.configure("same-index");
    let forged =
        sign_notice(&other_fleet.get_path("fleet"), Notice::Revocation { device: DeviceId(0) }).unwrap();
    assert_eq!(node.submit_notice(forged.clone()).await.unwrap_err().code(), "invalid_request");

    // A device whose store was edited offline forwards it.
    let mut replica = ridgesync::open_replica(&fleet.configure("forwarder").data_directory).unwrap();
    let now = ridgesync::core::Time { wall_s: 0, monotonic_ms: 0 };
    replica.ingest(ridgesync::core::Delivery::Notices(vec![forged]), now).unwrap();
    replica.flush().unwrap();
    drop(replica);
    sync_nodes(&node, &fleet.start("forwarder").await).await;
    assert_eq!(node.view().notices().count(), 0);
    sync_nodes(&node, &target).await;
}

#[tokio::test]
async fn wrong_clocks_lock_nobody_out() {
    let fleet = Fleet::new();
    let early =
        Node::start(NodeConfig { clock_offset_s: i64::MIN, ..fleet.configure("1970") }).await.unwrap();
    let late = fleet.start("late").await;
    late.set_clock_offset(9000 * 365 * 86_400);
    let board = create_board(&late).await;
    join_board(&early, &late, board).await;
    commit_increments(&early, board, 1, 0).await;
    sync_nodes(&late, &early).await;
    assert_eq!(read_count(&late, board), Some(1));
}

#[tokio::test]
async fn another_protocol_version_is_named_as_the_cause() {
    let fleet = Fleet::new();
    let node = fleet.start("a").await;
    let path = fleet.configure("newer").data_directory.join("identity.pem");
    let (certificate, key) =
        (CertificateDer::from_pem_file(&path).unwrap(), PrivateKeyDer::from_pem_file(&path));
    #[expect(deprecated, reason = "the node uses this provider")]
    let mut config =
        rustls::ServerConfig::builder_with_provider(Arc::new(rustls::crypto::ring::default_provider()))
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_no_client_auth()
            .with_single_cert(vec![certificate], key.unwrap())
            .unwrap();
    config.alpn_protocols = vec![b"ridgesync/999".to_vec()];
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let serve =
        async { tokio_rustls::TlsAcceptor::from(Arc::new(config)).accept(listener.accept().await?.0).await };
    let (error, _) = tokio::join!(get_sync_error(&node, &address), serve);
    assert!(error.contains("does not speak protocol ridgesync/"), "{error}");
}

#[tokio::test]
async fn unauthenticated_connections_are_bounded_and_keep_nobody_out() {
    let fleet = Fleet::new();
    let (a, b, _) = fleet.start_pair("a", "b").await;
    let mut idle_sockets = Vec::new();
    for _ in 0..100 {
        idle_sockets.push(TcpStream::connect(a.listen_address()).await.unwrap());
    }
    // A ClientHello that announces 60,000 bytes, of which two records arrive.
    let mut socket = TcpStream::connect(a.listen_address()).await.unwrap();
    let mut record = [&[0x16, 3, 1, 0x40, 0, 1, 0, 0xea, 0x60][..], &[0; 0x4000 - 4]].concat();
    record.extend_from_within(..);
    let _ = socket.write_all(&record).await;
    let _ = socket.read_to_end(&mut Vec::new()).await;
    drop(socket);
    let count_rejections = async || a.get_status().await.unwrap().totals.rejected_connection_count;
    wait_until("the long handshake is rejected", async || count_rejections().await == 1).await;
    sync_nodes(&b, &a).await;
}
