//! What a recovery keeps besides entries, and damage to the header, the counter and open files.

use std::fs;

use ridgesync::core::{BoardStatus, Notice, RequestOutcome};
use ridgesync::sign_notice;

use crate::support::*;

#[tokio::test]
async fn notices_outcomes_and_created_boards_survive_each_recovery() {
    let fleet = Fleet::new();
    let (node, revoked) = (fleet.start("a").await, fleet.start("revoked").await.info().device);
    create_board(&node).await;
    node.shutdown().await.unwrap();
    let node = fleet.start("a").await;
    let earlier_counter = fs::read(fleet.get_path("a/store/commit-count")).unwrap();
    let (board, left_board) = (create_board(&node).await, create_board(&node).await);
    node.change_replica_set(vec![], vec![left_board]).await.unwrap();
    node.resolve_request("cancelled".into()).await.unwrap();
    let notice = sign_notice(&fleet.get_path("fleet"), Notice::Revocation { device: revoked }).unwrap();
    node.submit_notice(notice).await.unwrap();

    for name in ["log", "power-loss", "database", "mirror"] {
        let directory = fleet.get_path(name);
        copy_directory(node.data_directory(), &directory);
        if name == "power-loss" {
            fs::write(directory.join("store/commit-count"), &earlier_counter).unwrap();
        } else if name == "mirror" {
            fs::remove_file(directory.join("mirror")).unwrap();
            fleet.start(name).await.shutdown().await.unwrap();
        }
        match name {
            "log" | "power-loss" => fs::remove_file(directory.join("store/store.db-wal")).unwrap(),
            _ => fs::remove_dir_all(directory.join("store")).unwrap(),
        }
        let copy = fleet.start(name).await;
        assert!(copy.view().is_revoked(revoked), "{name}");
        assert_eq!(
            copy.find_request("cancelled".into()).await.unwrap(),
            Some(RequestOutcome::Cancelled),
            "{name}"
        );
        assert_eq!(read_count(&copy, board), Some(0), "{name}");
        assert_eq!(copy.view().get_board_info(left_board).state, BoardStatus::Absent, "{name}");
        copy.change_replica_set(vec![left_board], vec![]).await.unwrap();
        wait_until("the left board returns", async || read_count(&copy, left_board) == Some(0)).await;
        copy.shutdown().await.unwrap();
        assert_eq!(fleet.start(name).await.get_status().await.unwrap().totals.damage_count, 0, "{name}");
    }
}

#[tokio::test]
async fn a_damaged_first_page_hides_no_entry_of_an_archive() {
    let fleet = Fleet::new();
    let (author, archive, board) = fleet.start_pair("author", "archive").await;
    commit_increments(&author, board, 50, 2_000).await;
    sync_nodes(&author, &archive).await;
    archive.shutdown().await.unwrap();
    let path = fleet.get_path("archive/store/store.db");
    let mut bytes = fs::read(&path).unwrap();
    bytes[..4096].fill(0x55);
    fs::write(&path, bytes).unwrap();

    let archive = fleet.start("archive").await;
    assert_eq!(read_count(&archive, board), Some(50));
    assert_eq!(archive.view().get_board_info(board).name.as_deref(), Some("board"));
}

#[cfg(unix)]
#[tokio::test]
async fn a_store_that_is_removed_under_a_node_is_rebuilt_with_its_boards_and_log() {
    let fleet = Fleet::new();
    let (author, node, board) = fleet.start_pair("author", "a").await;
    let reader = fleet.start("reader").await;
    join_board(&reader, &author, board).await;
    commit_increments(&author, board, 5, 10).await;
    sync_nodes(&node, &author).await;
    fs::remove_dir_all(fleet.get_path("a/store")).unwrap();
    node.maintain().await.unwrap();
    assert_eq!(
        (read_count(&node, board), node.get_status().await.unwrap().totals.damage_count),
        (Some(5), 1)
    );
    node.shutdown().await.unwrap();
    sync_nodes(&reader, &fleet.start("a").await).await;
    assert_eq!(read_count(&reader, board), Some(5));
}

#[cfg(unix)]
#[tokio::test]
async fn a_mirror_that_is_removed_under_a_node_is_written_again() {
    let fleet = Fleet::new();
    let node = fleet.start("a").await;
    let board = create_board(&node).await;
    fs::remove_file(fleet.get_path("a/mirror")).unwrap();
    commit_increments(&node, board, 3, 10).await;
    node.shutdown().await.unwrap();
    fs::remove_dir_all(fleet.get_path("a/store")).unwrap();
    assert_eq!(read_count(&fleet.start("a").await, board), Some(3));
}
