//! A tablet whose start finds its store damaged shows what it showed before.

use std::fs;

use ridgesync::core::BoardStatus;

use crate::support::*;

#[tokio::test]
async fn joined_and_left_boards_survive_each_damage_of_a_killed_tablet() {
    let fleet = Fleet::new();
    let (author, node, board) = fleet.start_pair("author", "a").await;
    node.shutdown().await.unwrap();
    let (node, left_board) = (fleet.start("a").await, create_board(&author).await);
    join_board(&node, &author, left_board).await;
    node.change_replica_set(vec![], vec![left_board]).await.unwrap();
    commit_increments(&author, board, 5, 10).await;
    sync_nodes(&node, &author).await;
    commit_increments(&node, board, 2, 10).await;

    for (name, file_name) in [("log", "store/store.db-wal"), ("database", "store/store.db")] {
        copy_directory(node.data_directory(), &fleet.get_path(name));
        fs::remove_file(fleet.get_path(name).join(file_name)).unwrap();
        let copy = fleet.start(name).await;
        assert_eq!(read_count(&copy, board), Some(7), "{name}");
        assert_eq!(copy.view().get_board_info(left_board).state, BoardStatus::Absent, "{name}");
        assert_eq!(copy.view().cursor(), node.view().cursor(), "{name}");
    }
}

#[tokio::test]
async fn each_prefix_of_the_board_mirror_gives_a_state_that_catches_up() {
    let fleet = Fleet::new();
    let (author, node, board) = fleet.start_pair("author", "a").await;
    for _ in 0..4 {
        commit_increments(&author, board, 1, 10).await;
        sync_nodes(&node, &author).await;
        commit_increments(&node, board, 1, 10).await;
    }
    node.shutdown().await.unwrap();
    let content = fs::read(fleet.get_path("a/board-mirror")).unwrap();
    for index in 0..=20 {
        let (name, length) = (format!("copy-{index}"), content.len() * index / 20);
        copy_directory(&fleet.get_path("a"), &fleet.get_path(&name));
        fs::write(fleet.get_path(&name).join("board-mirror"), &content[..length]).unwrap();
        fs::remove_dir_all(fleet.get_path(&name).join("store")).unwrap();
        let copy = fleet.start(&name).await;
        sync_nodes(&copy, &author).await;
        assert_eq!([read_count(&copy, board), read_count(&author, board)], [Some(8); 2], "length {length}");
        copy.shutdown().await.unwrap();
    }
}

#[tokio::test]
async fn a_damaged_or_long_board_mirror_is_written_anew() {
    let fleet = Fleet::new();
    let (_author, node, board) = fleet.start_pair("author", "a").await;
    for _ in 0..40 {
        commit_increments(&node, board, 1, 50_000).await;
    }
    node.shutdown().await.unwrap();
    let path = fleet.get_path("a/board-mirror");
    let mut content = fs::read(&path).unwrap();
    assert!(content.len() < 1_200_000, "{} bytes", content.len());
    content[100] ^= 1;
    fs::write(&path, content).unwrap();
    fleet.start("a").await.shutdown().await.unwrap();
    fs::remove_dir_all(fleet.get_path("a/store")).unwrap();
    assert_eq!(read_count(&fleet.start("a").await, board), Some(40));
}

#[tokio::test]
async fn an_outdated_board_mirror_gets_updates_after_a_failed_rewrite() {
    let fleet = Fleet::new();
    let (author, node, board) = fleet.start_pair("author", "a").await;
    node.shutdown().await.unwrap();
    let path = fleet.get_path("a/board-mirror");
    let outdated_content = fs::read(&path).unwrap();
    let node = fleet.start("a").await;
    commit_increments(&node, board, 1, 10).await;
    node.shutdown().await.unwrap();
    fs::write(&path, outdated_content).unwrap();
    // A directory at the path of the temporary file fails each rewrite.
    fs::create_dir(fleet.get_path("a/board-mirror.new")).unwrap();

    let node = fleet.start("a").await;
    commit_increments(&author, board, 3, 10).await;
    sync_nodes(&node, &author).await;
    assert_eq!(read_count(&node, board), Some(4));
    node.shutdown().await.unwrap();
    author.shutdown().await.unwrap();
    fs::remove_dir_all(fleet.get_path("a/store")).unwrap();
    assert_eq!(read_count(&fleet.start("a").await, board), Some(4));
}

#[tokio::test]
async fn a_left_board_and_the_shown_entries_survive_the_loss_of_the_database() {
    let fleet = Fleet::new();
    let (author, node, board) = fleet.start_pair("author", "a").await;
    commit_increments(&author, board, 5, 10).await;
    sync_nodes(&node, &author).await;
    author.shutdown().await.unwrap();
    node.change_replica_set(vec![], vec![board]).await.unwrap();
    node.shutdown().await.unwrap();
    fs::remove_dir_all(fleet.get_path("a/store")).unwrap();

    let (node, joiner, archive) =
        (fleet.start("a").await, fleet.start("b").await, fleet.start("archive").await);
    join_board(&joiner, &node, board).await;
    sync_nodes(&node, &archive).await;
    assert_eq!([read_count(&joiner, board), read_count(&archive, board)], [Some(5); 2]);
}
