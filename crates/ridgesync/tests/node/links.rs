//! Meetings and live sessions on links that are cut, silent or shared by many.

mod redials;

use std::time::Duration;

use ridgesync::{Node, NodeConfig, PeerConfig, SyncOptions};
use tokio::task::JoinSet;

use crate::support::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn both_sides_send_more_than_the_sockets_buffer() {
    let fleet = Fleet::new();
    let (a, b, board) = fleet.start_pair("a", "b").await;
    tokio::join!(commit_increments(&a, board, 150, 100_000), commit_increments(&b, board, 150, 100_000));
    sync_nodes(&a, &b).await;
    assert_eq!((read_count(&a, board), read_count(&b, board)), (Some(300), Some(300)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_meeting_completes_while_local_writes_never_pause() {
    let fleet = Fleet::new();
    let (a, b, board) = fleet.start_pair("a", "b").await;
    let other_board = create_board(&b).await;
    commit_increments(&a, board, 1000, 100).await;
    let write_forever = |_| {
        let b = b.clone();
        async move {
            while b.commit(build_increment(other_board, 0), None).await.is_ok() {
                let _ = b.change_replica_set(vec![board], vec![]).await;
            }
        }
    };
    let _writers: JoinSet<_> = (0..16).map(write_forever).collect();
    sync_nodes(&b, &a).await;
    assert_eq!(read_count(&b, board), Some(1000));
}

#[tokio::test]
async fn a_reconnect_is_small_and_its_report_counts_the_tcp_stream() {
    let fleet = Fleet::new();
    let (a, b, board) = fleet.start_pair("a", "b").await;
    commit_increments(&a, board, 100, 100).await;
    sync_nodes(&b, &a).await;
    let proxy = Proxy::start(&a, u64::MAX, LinkFailure::Close).await;
    let report = b.sync(&proxy.address, true).await.unwrap();
    let byte_count = report.bytes_sent + report.bytes_received;
    assert!(report.complete && (1000..4000).contains(&byte_count), "{report:?}");
    wait_until("the listener's session ends", async || a.list_sessions().is_empty()).await;
    // The listener may send more before it sees the end of the stream.
    assert!((byte_count..byte_count + 200).contains(&proxy.get_byte_count()));
}

#[tokio::test]
async fn every_cut_meeting_shows_more_before_it_returns() {
    let fleet = Fleet::new();
    let (a, b, board) = fleet.start_pair("a", "b").await;
    commit_increments(&a, board, 1000, 1000).await;
    let mut counts = vec![0];
    while counts.last() != Some(&1000) {
        let proxy = Proxy::start(&a, 200_000, LinkFailure::Close).await;
        let report = b.sync(&proxy.address, true).await.unwrap();
        counts.push(read_count(&b, board).unwrap());
        assert!(counts.is_sorted_by(|earlier, later| earlier < later), "{counts:?}, {report:?}");
        assert_eq!(report.complete, report.error.is_none());
    }
    assert!(counts.len() > 3, "{counts:?}");
}

#[tokio::test]
async fn a_half_open_link_times_out_on_both_sides() {
    let fleet = Fleet::new();
    let (a, b, board) = fleet.start_pair("a", "b").await;
    commit_increments(&a, board, 200, 500).await;
    let restart = async |node: Node, silence_timeout| {
        node.shutdown().await.unwrap();
        Node::start(NodeConfig { silence_timeout, ..fleet.configure(&node.info().name) }).await.unwrap()
    };
    let (a, b) = tokio::join!(restart(a, Duration::from_secs(2)), restart(b, Duration::from_secs(2)));
    for byte_limit in [100, 900, 1500, 30_000] {
        let proxy = Proxy::start(&a, byte_limit, LinkFailure::Silence).await;
        let result = b.sync(&proxy.address, true).await;
        assert!(!result.as_ref().is_ok_and(|report| report.complete), "{result:?}");
        wait_until("the listener's session ends", async || a.list_sessions().is_empty()).await;
    }
    wait_until("a meeting completes", async || {
        b.sync(&get_address(&a), true).await.is_ok_and(|r| r.complete)
    })
    .await;
    assert_eq!(read_count(&b, board), Some(200));
}

#[tokio::test]
async fn a_live_peer_is_dialed_until_it_is_removed() {
    let fleet = Fleet::new();
    let (a, b, board) = fleet.start_pair("a", "b").await;
    b.add_peer(PeerConfig::new(get_address(&a))).unwrap();
    commit_increments(&a, board, 1, 0).await;
    wait_until("the write arrives", async || read_count(&b, board) == Some(1)).await;

    a.shutdown().await.unwrap();
    commit_increments(&b, board, 1, 0).await;
    let a =
        Node::start(NodeConfig { listen_address: a.listen_address(), ..fleet.configure("a") }).await.unwrap();
    wait_until("the peer reconnects", async || read_count(&a, board) == Some(2)).await;

    assert!(b.remove_peer(&get_address(&a)) && b.list_peers().is_empty());
    wait_until("both sessions end", async || a.list_sessions().len() + b.list_sessions().len() == 0).await;
}

#[tokio::test]
async fn a_live_meeting_outlasts_its_report() {
    let fleet = Fleet::new();
    let (a, b, board) = fleet.start_pair("a", "b").await;
    let mut last_status = None;
    let options = SyncOptions { live: true, ..SyncOptions::default() };
    let report =
        b.sync_with_options(&get_address(&a), options, |status| last_status = Some(status)).await.unwrap();
    assert!(report.complete && report.current_after_bytes.is_some() && last_status.unwrap().is_complete);
    commit_increments(&a, board, 1, 0).await;
    wait_until("the write arrives", async || read_count(&b, board) == Some(1)).await;
}

#[tokio::test]
async fn a_listener_with_relay_off_downloads_only_its_own_boards() {
    let fleet = Fleet::new();
    let writer = fleet.start("writer").await;
    let metered =
        Node::start(NodeConfig { relay_on_accept: false, ..fleet.configure("metered") }).await.unwrap();
    let board = create_board(&writer).await;
    commit_increments(&writer, board, 100, 1000).await;
    assert!(sync_nodes(&writer, &metered).await.bytes_sent < 10_000);
    assert_eq!(metered.get_status().await.unwrap().replica.relay_bytes, 0);
    sync_nodes(&metered, &writer).await;
    assert!(metered.get_status().await.unwrap().replica.relay_bytes > 100_000);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_archive_serves_many_tablets_at_once() {
    let fleet = Fleet::new();
    let archive = fleet.start("archive").await;
    let board = create_board(&archive).await;
    let mut tablets = Vec::new();
    for index in 0..24 {
        tablets.push(fleet.start(&format!("tablet-{index}")).await);
    }
    let run_tablet = |tablet: &Node| {
        let (tablet, archive) = (tablet.clone(), archive.clone());
        async move {
            join_board(&tablet, &archive, board).await;
            commit_increments(&tablet, board, 20, 100).await;
            tablet.add_peer(PeerConfig::new(get_address(&archive))).unwrap();
        }
    };
    tablets.iter().map(run_tablet).collect::<JoinSet<_>>().join_all().await;
    wait_until("all converge", async || tablets.iter().all(|tablet| read_count(tablet, board) == Some(480)))
        .await;
}

#[tokio::test]
async fn invalid_and_unreachable_addresses_are_errors() {
    let fleet = Fleet::new();
    let (node, stopped) = (fleet.start("a").await, fleet.start("b").await);
    for address in ["", "localhost", ":80", "localhost:0", "localhost:70000", "http://localhost:80"] {
        assert_eq!(node.sync(address, true).await.unwrap_err().code(), "invalid_request", "{address}");
        assert!(node.add_peer(PeerConfig::new(address)).is_err());
    }
    let proxy = Proxy::start(&stopped, 0, LinkFailure::Close).await;
    stopped.shutdown().await.unwrap();
    assert_eq!(node.sync(&proxy.address, true).await.unwrap_err().code(), "peer_unreachable");
}

#[tokio::test(flavor = "multi_thread")]
async fn bytes_per_link_outlast_a_restart_and_a_quota_stops_only_relay_data() {
    let fleet = Fleet::new();
    let (archive, tablet, board) = fleet.start_pair("archive", "tablet").await;
    let options = SyncOptions { metered: true, courier: true, ..SyncOptions::default() };
    let other = create_board(&archive).await;
    commit_increments(&archive, other, 100, 1000).await;
    let witness = fleet.start("witness").await;
    sync_nodes(&witness, &archive).await;
    let report = tablet.sync_with_options(&get_address(&archive), options, drop).await.unwrap();
    tablet.shutdown().await.unwrap();
    let config = NodeConfig { uplink_quota_bytes: Some(30_000), ..fleet.configure("tablet") };
    let tablet = Node::start(config).await.unwrap();
    let days = tablet.list_link_days(2).await.unwrap();
    let uplinks =
        days.iter().flat_map(|day| &day.links).filter(|link| link.is_uplink && link.peer_name == "archive");
    assert!(uplinks.map(|link| link.bytes_sent + link.bytes_received).sum::<u64>() > report.bytes_received);

    commit_increments(&archive, other, 100, 1000).await;
    commit_increments(&archive, board, 2, 10).await;
    commit_increments(&tablet, board, 1, 10).await;
    sync_nodes(&witness, &archive).await;
    let report = tablet.sync_with_options(&get_address(&archive), options, drop).await.unwrap();
    assert!(report.complete && report.bytes_received < 20_000, "{report:?}");
    assert_eq!((read_count(&tablet, board), read_count(&archive, board)), (Some(3), Some(3)));
    tablet.set_clock_offset(86_400);
    let report = tablet.sync_with_options(&get_address(&archive), options, drop).await.unwrap();
    assert!(report.bytes_received > 20_000, "the next day's quota must allow relay data: {report:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_meeting_at_the_address_of_a_metered_live_peer_is_an_uplink_on_both_sides() {
    for metered in [false, true] {
        let fleet = Fleet::new();
        let (dialer, listener) = (fleet.start("dialer").await, fleet.start("listener").await);
        let address = get_address(&listener);
        dialer.add_peer(PeerConfig { metered, ..PeerConfig::new(&address) }).unwrap();
        let options = SyncOptions { relay: false, live: true, ..SyncOptions::default() };
        assert!(dialer.sync_with_options(&address, options, drop).await.unwrap().complete);
        let sessions = [dialer.list_sessions(), listener.list_sessions()].concat();
        for kind in [ridgesync::SessionKind::Sync, ridgesync::SessionKind::Accepted] {
            assert!(sessions.iter().any(|session| session.kind == kind), "{sessions:?}");
        }
        assert!(sessions.iter().all(|session| session.is_uplink == metered), "{sessions:?}");
    }
}
