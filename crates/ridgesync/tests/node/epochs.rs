//! The sealer of a running archive: its exchange with another, its records and its checkpoint.

use std::fs;

use ridgesync::epochs::EpochStatus;
use ridgesync::{Node, NodeConfig, PeerConfig};

use crate::support::{Fleet, commit_increments, create_board, get_address, sync_nodes, wait_until};

const DAY_S: i64 = 86_400;

async fn start_archive(fleet: &Fleet, name: &str, peer: Option<&Node>, clock_offset_s: i64) -> Node {
    let peers = Vec::from_iter(peer.map(|peer| PeerConfig::new(get_address(peer))));
    Node::start(NodeConfig { uses_epochs: true, peers, clock_offset_s, ..fleet.configure(name) })
        .await
        .unwrap()
}

async fn read_epochs(archive: &Node) -> EpochStatus {
    archive.get_status().await.unwrap().epochs.unwrap()
}

/// Waits until the latest epoch of `archive` has `entry_count` entries.
async fn wait_for_epoch(archive: &Node, entry_count: u64) -> EpochStatus {
    wait_until("the epoch is sealed", async || read_epochs(archive).await.entry_count == entry_count).await;
    read_epochs(archive).await
}

#[tokio::test(flavor = "multi_thread")]
async fn epochs_outlast_restarts_and_reach_a_new_archive() {
    let fleet = Fleet::new();
    let tablet = fleet.start("tablet").await;
    assert_eq!(tablet.get_status().await.unwrap().epochs, None);
    let board = create_board(&tablet).await;
    let mut expected = EpochStatus::default();
    // Each start is days later, so an epoch with the entries of the previous run is due.
    for day in (0..30).step_by(3) {
        let archive = start_archive(&fleet, "archive", None, day * DAY_S).await;
        let previous_number = expected.latest_number;
        expected = wait_for_epoch(&archive, archive.view().visible_cut().count_dots()).await;
        assert!(day == 0 || expected.latest_number >= previous_number, "{expected:?}");
        if day < 27 {
            commit_increments(&tablet, board, 3, 20).await;
            sync_nodes(&tablet, &archive).await;
        } else {
            let path = fleet.get_path("archive").join("epoch-checkpoint");
            wait_until("a checkpoint is written", async || path.exists()).await;
        }
        archive.shutdown().await.unwrap();
    }
    assert!(expected.first_number > 1 && expected.latest_number >= 9, "{expected:?}");

    for is_damaged in [false, true] {
        if is_damaged {
            fs::write(fleet.get_path("archive").join("epoch-checkpoint"), b"damaged").unwrap();
        }
        let archive = start_archive(&fleet, "archive", None, 27 * DAY_S).await;
        assert_eq!(wait_for_epoch(&archive, expected.entry_count).await, expected);
        let second =
            start_archive(&fleet, &format!("archive-{is_damaged}"), Some(&archive), 27 * DAY_S).await;
        wait_until("both archives have the chain", async || read_epochs(&second).await == expected).await;
        second.shutdown().await.unwrap();
        archive.shutdown().await.unwrap();
    }
}
