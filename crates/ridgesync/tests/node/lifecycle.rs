//! Starting, stopping, backups, local writes and the change stream.

use std::collections::BTreeSet;

use ridgesync::core::{Cursor, DotSet};
use ridgesync::{CursorExpired, Error, Node, open_replica};

use crate::support::*;

#[tokio::test]
async fn a_data_directory_has_one_user_at_a_time() {
    let fleet = Fleet::new();
    let node = fleet.start("a").await;
    let error = Node::start(fleet.configure("a")).await.err().unwrap();
    assert!(error.to_string().contains("is in use by another process"), "{error}");
    assert!(matches!(open_replica(node.data_directory()), Err(Error::DirectoryInUse(_))));

    let board = create_board(&node).await;
    node.shutdown().await.unwrap();
    assert_eq!(node.commit(build_increment(board, 0), None).await.unwrap_err().code(), "shutting_down");
    assert!(open_replica(node.data_directory()).unwrap().view().get_board(board).is_ok());
}

#[tokio::test]
async fn dropping_the_last_handle_unlocks_the_directory() {
    let fleet = Fleet::new();
    let (node, _peer, board) = fleet.start_pair("a", "b").await;
    drop(node);
    wait_until("the lock is released", async || open_replica(&fleet.get_path("a")).is_ok()).await;
    assert_eq!(read_count(&fleet.start("a").await, board), Some(0));
}

#[tokio::test]
async fn concurrent_commits_get_distinct_ids_and_a_refused_one_harms_none() {
    let fleet = Fleet::new();
    let node = fleet.start("a").await;
    let (board, empty_board) = (create_board(&node).await, node.create_board("empty").await.unwrap());
    let (dots, refused) = tokio::join!(
        commit_increments(&node, board, 1000, 10),
        node.commit(build_increment(empty_board, 0), None)
    );
    assert_eq!(refused.unwrap_err().code(), "item_not_found");
    assert_eq!(dots.into_iter().collect::<BTreeSet<_>>().len(), 1000);
    assert_eq!(read_count(&node, board), Some(1000));
}

#[tokio::test]
async fn a_copy_of_a_running_node_has_every_acknowledged_write() {
    let fleet = Fleet::new();
    let (node, peer, board) = fleet.start_pair("a", "b").await;
    commit_increments(&node, board, 300, 200).await;
    let first_id = node.commit(build_increment(board, 0), Some("once".into())).await.unwrap();
    let cursor = node.view().cursor();
    node.maintain().await.unwrap();
    copy_directory(node.data_directory(), &fleet.get_path("copy"));
    commit_increments(&node, board, 5, 0).await;
    sync_nodes(&node, &peer).await;
    node.shutdown().await.unwrap();

    let restored = fleet.start("copy").await;
    assert_eq!(read_count(&restored, board), Some(301));
    assert!(restored.subscribe(Some(cursor)).is_ok());
    assert_eq!(restored.get_peer_name(peer.info().device).as_deref(), Some("b"));
    assert_eq!(restored.commit(build_increment(board, 0), Some("once".into())).await.unwrap(), first_id);
    commit_increments(&restored, board, 2, 0).await;
    sync_nodes(&restored, &peer).await;
    assert_eq!((read_count(&restored, board), read_count(&peer, board)), (Some(308), Some(308)));
    assert_eq!(restored.get_status().await.unwrap().totals.damage_count, 0);
}

#[tokio::test]
async fn a_subscription_resumes_after_any_retained_cursor() {
    let fleet = Fleet::new();
    let node = fleet.start("a").await;
    let board = create_board(&node).await;
    let mut steps = Vec::new();
    for _ in 0..3 {
        let cursor = node.view().cursor();
        let dots = commit_increments(&node, board, 1, 0).await;
        steps.push((cursor, dots, node.view().visible_cut().clone()));
    }
    for index in 0..steps.len() {
        let mut subscription = node.subscribe(Some(steps[index].0)).unwrap();
        for (_, dots, cut) in &steps[index..] {
            let change = subscription.next_change().await.unwrap().unwrap();
            assert_eq!((&change.transactions, &change.cut), (dots, cut));
        }
        assert_eq!(subscription.try_next_change(), Ok(None));
    }
    assert!(node.subscribe(Some(Cursor { change_count: 2, digest: 1 })).is_err());
    let mut subscription = node.subscribe(None).unwrap();
    node.shutdown().await.unwrap();
    assert_eq!(subscription.next_change().await, Ok(None));
}

#[tokio::test]
async fn a_stalled_subscriber_is_told_to_read_again_and_delays_nobody() {
    let fleet = Fleet::new();
    let (node, peer, board) = fleet.start_pair("a", "b").await;
    let (mut stalled, mut reading) = (node.subscribe(None).unwrap(), node.subscribe(None).unwrap());
    let mut seen_dots = Vec::new();
    for _ in 0..10 {
        commit_increments(&peer, board, 1000, 0).await;
        commit_increments(&node, board, 3000, 0).await;
        sync_nodes(&node, &peer).await;
        while let Some(change) = reading.try_next_change().unwrap() {
            seen_dots.extend_from_slice(&change.transactions);
        }
    }
    assert_eq!((seen_dots.len(), DotSet::from_iter(seen_dots).count_dots()), (40_000, 40_000));
    assert_eq!(stalled.next_change().await, Err(CursorExpired));

    assert_eq!(read_count(&node, board), Some(40_000));
    let mut resumed = node.subscribe(Some(node.view().cursor())).unwrap();
    let dots = commit_increments(&node, board, 1, 0).await;
    assert_eq!(resumed.next_change().await.unwrap().unwrap().transactions, dots);
}

#[tokio::test]
async fn the_last_change_is_found_in_any_part_of_a_long_history() {
    let fleet = Fleet::new();
    let node = fleet.start("a").await;
    let mut expected = Vec::new();
    for _ in 0..3 {
        let board = create_board(&node).await;
        expected.push((board, commit_increments(&node, board, 1500, 0).await.into_iter().max()));
    }
    for (board, dot) in expected {
        let item = node.view().boards()[&board].slots().next().unwrap().id().to_owned();
        assert_eq!(node.find_last_change(board, item).await.unwrap().map(|(dot, _)| dot), dot);
    }
}

#[tokio::test]
async fn a_save_point_that_is_written_in_parts_keeps_concurrent_commits() {
    let fleet = Fleet::new();
    let node = fleet.start("a").await;
    let mut boards = Vec::new();
    for _ in 0..12 {
        boards.push(create_board(&node).await);
        commit_increments(&node, boards[boards.len() - 1], 1000, 0).await;
        commit_increments(&node, boards[boards.len() - 1], 1, 100_000).await;
    }
    let commit_to_each = async {
        for &board in &boards {
            commit_increments(&node, board, 1, 100_000).await;
        }
    };
    tokio::join!(node.maintain(), commit_to_each).0.unwrap();
    node.shutdown().await.unwrap();
    let node = fleet.start("a").await;
    assert!(boards.iter().all(|&board| read_count(&node, board) == Some(1002)));
    assert_eq!(node.get_status().await.unwrap().totals.damage_count, 0);
}

#[tokio::test]
async fn a_tablet_evicts_unused_slots_and_a_start_decompresses_none() {
    const NOTE_LENGTH: usize = 200_000;
    const CACHE_BYTES: u64 = 12 << 20;
    let fleet = Fleet::new();
    let node = fleet.start("a").await;
    let count_decompressed_bytes = |node: &Node| {
        node.view().boards().values().map(|slots| slots.count_decompressed_bytes()).sum::<u64>()
    };
    let mut boards = Vec::new();
    while count_decompressed_bytes(&node) < CACHE_BYTES * 5 / 4 {
        boards.push(create_board(&node).await);
        commit_increments(&node, boards[boards.len() - 1], 1, NOTE_LENGTH).await;
    }
    wait_until("the unused slots are evicted", async || {
        node.maintain().await.unwrap();
        count_decompressed_bytes(&node) <= CACHE_BYTES
    })
    .await;
    assert!(boards.iter().all(|&board| read_count(&node, board) == Some(1)));
    node.shutdown().await.unwrap();
    let node = fleet.start("a").await;
    node.create_board("first commit").await.unwrap();
    assert_eq!(count_decompressed_bytes(&node), 0);
    assert!(boards.iter().all(|&board| read_count(&node, board) == Some(1)));
}
