//! Live peers that survive a restart.

use std::fs;

use ridgesync::{Node, NodeConfig, PeerConfig};

use crate::support::*;

async fn restart_node(fleet: &Fleet, node: Node) -> Node {
    node.shutdown().await.unwrap();
    fleet.start(&node.info().name).await
}

#[tokio::test]
async fn a_saved_peer_is_dialed_after_a_restart_and_configured_options_take_precedence() {
    let fleet = Fleet::new();
    let (archive, tablet, board) = fleet.start_pair("archive", "tablet").await;
    let peers = vec![PeerConfig::new(get_address(&archive))];
    tablet.add_peer(peers[0].clone()).unwrap();
    let tablet = restart_node(&fleet, tablet).await;
    assert_eq!(tablet.list_peers(), []);

    tablet.change_saved_peers(peers.clone(), vec![]).await.unwrap();
    assert_eq!(tablet.list_peers(), peers);
    assert!(tablet.remove_peer(&peers[0].address));
    let tablet = restart_node(&fleet, tablet).await;
    commit_increments(&archive, board, 1, 0).await;
    wait_until("the edit arrives", async || read_count(&tablet, board) == Some(1)).await;

    tablet.shutdown().await.unwrap();
    let remove = vec![peers[0].address.clone()];
    assert_eq!(tablet.change_saved_peers(vec![], remove.clone()).await.unwrap_err().code(), "shutting_down");
    let configured = vec![PeerConfig { metered: true, ..peers[0].clone() }];
    let tablet =
        Node::start(NodeConfig { peers: configured.clone(), ..fleet.configure("tablet") }).await.unwrap();
    assert_eq!((tablet.list_peers(), tablet.list_saved_peers()), (configured, peers));
    tablet.change_saved_peers(vec![], remove).await.unwrap();
    assert_eq!(tablet.list_peers(), []);
    assert_eq!(restart_node(&fleet, tablet).await.list_peers(), []);
}

#[tokio::test]
async fn a_damaged_peer_file_is_reported_and_kept() {
    let fleet = Fleet::new();
    let (archive, tablet, board) = fleet.start_pair("archive", "tablet").await;
    fs::write(fleet.get_path("tablet/saved-peers"), "damaged").unwrap();
    let tablet = restart_node(&fleet, tablet).await;
    assert!(tablet.get_status().await.unwrap().saved_peers_error.unwrap().contains("saved-peers"));
    assert_eq!((tablet.list_peers(), read_count(&tablet, board)), (vec![], Some(0)));

    let peers = vec![PeerConfig::new(get_address(&archive))];
    tablet.change_saved_peers(peers.clone(), vec![]).await.unwrap();
    assert_eq!(tablet.get_status().await.unwrap().saved_peers_error, None);
    assert_eq!(fs::read(fleet.get_path("tablet/saved-peers.damaged")).unwrap(), b"damaged");
    assert_eq!(restart_node(&fleet, tablet).await.list_peers(), peers);
}

#[tokio::test]
async fn a_failed_save_changes_nothing() {
    let fleet = Fleet::new();
    let [first, second, tablet] =
        [fleet.start("first").await, fleet.start("second").await, fleet.start("tablet").await];
    let [peers, others] = [&first, &second].map(|node| vec![PeerConfig::new(get_address(node))]);
    tablet.change_saved_peers(peers.clone(), vec![]).await.unwrap();
    fs::create_dir(fleet.get_path("tablet/saved-peers.new")).unwrap();
    for (add, expected_code) in [(others, "storage_failed"), (vec![PeerConfig::new("")], "invalid_request")] {
        let error = tablet.change_saved_peers(add, vec![get_address(&first)]).await.unwrap_err();
        assert_eq!(error.code(), expected_code);
        assert_eq!((&tablet.list_peers(), &tablet.list_saved_peers()), (&peers, &peers));
    }
    assert_eq!(restart_node(&fleet, tablet).await.list_peers(), peers);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn concurrent_saves_are_all_kept() {
    let fleet = Fleet::new();
    let tablet = fleet.start("tablet").await;
    let listeners = [(); 16].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let saves = listeners.iter().map(|listener| {
        let (tablet, peer) = (tablet.clone(), PeerConfig::new(listener.local_addr().unwrap().to_string()));
        async move { tablet.change_saved_peers(vec![peer], vec![]).await.unwrap() }
    });
    saves.collect::<tokio::task::JoinSet<_>>().join_all().await;
    assert_eq!(restart_node(&fleet, tablet).await.list_peers().len(), listeners.len());
}
