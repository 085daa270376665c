//! Flipped bytes and truncated files in a data directory.

use std::fs;
use std::path::Path;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use ridgesync::Node;
use ridgesync::core::BoardId;

use crate::support::*;

/// Flips a bit in every copy of the start of `text` in the file. A page boundary can split one part of it.
fn damage_text(path: &Path, text: &[u8]) {
    let mut bytes = fs::read(path).unwrap();
    let is_match = |&index: &usize| text.chunks(20).take(2).any(|part| bytes[index..].starts_with(part));
    let indexes: Vec<_> = (0..bytes.len()).filter(is_match).collect();
    assert!(!indexes.is_empty());
    indexes.into_iter().for_each(|index| bytes[index] ^= 1);
    fs::write(path, bytes).unwrap();
}

fn read_note(node: &Node, board: BoardId) -> Vec<u8> {
    let item = node.view().get_board(board).unwrap().get_item(board, "supply").unwrap();
    serde_json::to_vec(&item.fields["note"]).unwrap()[1..].to_vec()
}

/// Meets until one meeting completes. One that finds damage is cut short.
async fn sync_until_complete(dialer: &Node, listener: &Node) {
    let sync = async || dialer.sync(&get_address(listener), true).await.unwrap().complete;
    wait_until("a meeting completes", sync).await;
}

async fn count_damage(node: &Node) -> u64 {
    node.get_status().await.unwrap().totals.damage_count
}

#[tokio::test]
async fn damaged_relay_data_is_never_forwarded_and_is_fetched_again() {
    let fleet = Fleet::new();
    let (writer, reader, board) = fleet.start_pair("writer", "reader").await;
    // Entries of this size go straight to blocks, however the frames are batched.
    commit_increments(&writer, board, 100, 9000).await;
    let relay = fleet.start("relay").await;
    sync_nodes(&relay, &writer).await;
    relay.shutdown().await.unwrap();
    damage_text(&fleet.get_path("relay/store/store.db"), &read_note(&writer, board));

    let relay = fleet.start("relay").await;
    sync_until_complete(&relay, &reader).await;
    assert!(read_count(&reader, board) < Some(100) && count_damage(&relay).await > 0);
    assert!(!fleet.get_path("relay/quarantine").exists());
    sync_until_complete(&relay, &writer).await;
    sync_until_complete(&relay, &reader).await;
    assert_eq!(
        (read_count(&reader, board), read_note(&reader, board)),
        (Some(100), read_note(&writer, board))
    );
}

#[tokio::test]
async fn a_damaged_own_entry_that_no_peer_has_is_restored() {
    let fleet = Fleet::new();
    let (writer, reader, board) = fleet.start_pair("writer", "reader").await;
    commit_increments(&writer, board, 1, 20_000).await;
    let note = read_note(&writer, board);
    commit_increments(&writer, board, 1, 20).await;
    writer.shutdown().await.unwrap();
    damage_text(&fleet.get_path("writer/store/store.db"), &note);

    let writer = fleet.start("writer").await;
    wait_until("both writes arrive", async || {
        sync_until_complete(&writer, &reader).await;
        read_count(&reader, board) == Some(2)
    })
    .await;
    assert!(count_damage(&writer).await > 0);
}

#[tokio::test]
async fn a_board_that_no_peer_has_survives_the_loss_of_the_database() {
    let fleet = Fleet::new();
    let node = fleet.start("a").await;
    let board = create_board(&node).await;
    let first_id = node.commit(build_increment(board, 10), Some("once".into())).await.unwrap();
    node.shutdown().await.unwrap();
    fs::remove_dir_all(fleet.get_path("a/store")).unwrap();

    let node = fleet.start("a").await;
    assert_eq!(node.commit(build_increment(board, 10), Some("once".into())).await.unwrap(), first_id);
    assert_eq!((read_count(&node, board), count_damage(&node).await), (Some(1), 1));
    assert_eq!(node.view().get_board_info(board).name.as_deref(), Some("board"));
}

async fn restart_without_database(fleet: &Fleet, node: Node, name: &str) -> Node {
    node.shutdown().await.unwrap();
    fs::remove_dir_all(fleet.get_path(name).join("store")).unwrap();
    fleet.start(name).await
}

#[tokio::test]
async fn a_commit_that_a_kill_kept_out_of_the_mirror_survives_later_damage() {
    let fleet = Fleet::new();
    let node = fleet.start("a").await;
    let board = create_board(&node).await;
    let earlier_mirror = fs::read(fleet.get_path("a/mirror")).unwrap();
    let commit = async |node: &Node| node.commit(build_increment(board, 10), Some("once".into())).await;
    let first_id = commit(&node).await.unwrap();
    node.shutdown().await.unwrap();
    fs::write(fleet.get_path("a/mirror"), earlier_mirror).unwrap();

    let node = fleet.start("a").await;
    commit_increments(&node, board, 4, 10).await;
    let node = restart_without_database(&fleet, node, "a").await;
    assert_eq!(read_count(&node, board), Some(5));
    assert_eq!(commit(&node).await.unwrap(), first_id);
}

#[tokio::test]
async fn a_kill_before_both_the_mirror_and_the_commit_count_were_written_is_detected() {
    let fleet = Fleet::new();
    let node = fleet.start("a").await;
    let board = create_board(&node).await;
    let paths = ["a/mirror", "a/store/commit-count"].map(|path| fleet.get_path(path));
    let earlier_files = paths.map(|path| (fs::read(&path).unwrap(), path));
    commit_increments(&node, board, 1, 10).await;
    node.shutdown().await.unwrap();
    earlier_files.iter().for_each(|(content, path)| fs::write(path, content).unwrap());

    let node = restart_without_database(&fleet, fleet.start("a").await, "a").await;
    assert_eq!(read_count(&node, board), Some(1));
}

#[tokio::test]
async fn a_start_repairs_a_damaged_mirror_that_has_the_recorded_length() {
    let fleet = Fleet::new();
    let node = fleet.start("a").await;
    let board = create_board(&node).await;
    commit_increments(&node, board, 50, 20_000).await;
    let note = read_note(&node, board);
    node.shutdown().await.unwrap();
    damage_text(&fleet.get_path("a/mirror"), &note);

    let node = fleet.start("a").await;
    commit_increments(&node, board, 1, 10).await;
    let node = restart_without_database(&fleet, node, "a").await;
    assert_eq!(read_count(&node, board), Some(51));
}

#[tokio::test]
async fn own_entries_that_are_not_visible_again_yet_survive_a_second_damage() {
    let fleet = Fleet::new();
    let (reader, mut writer, board) = fleet.start_pair("reader", "writer").await;
    // Enough to make a trim of the mirror due.
    commit_increments(&writer, board, 300, 60_000).await;
    for _ in 0..2 {
        writer = restart_without_database(&fleet, writer, "writer").await;
        writer.maintain().await.unwrap();
    }
    sync_nodes(&writer, &reader).await;
    assert_eq!(read_count(&reader, board), Some(300));
}

#[tokio::test]
async fn recent_entries_survive_damage_of_both_their_author_and_the_archive() {
    let fleet = Fleet::new();
    let (writer, archive, board) = fleet.start_pair("writer", "archive").await;
    commit_increments(&writer, board, 20, 20_000).await;
    sync_nodes(&writer, &archive).await;
    writer.maintain().await.unwrap();
    let writer = restart_without_database(&fleet, writer, "writer").await;
    let archive = restart_without_database(&fleet, archive, "archive").await;
    sync_nodes(&writer, &archive).await;
    assert_eq!(read_count(&archive, board), Some(20));
}

#[tokio::test]
async fn a_long_mirror_is_trimmed_once_its_entries_are_archived() {
    let fleet = Fleet::new();
    let (writer, archive, board) = fleet.start_pair("writer", "archive").await;
    commit_increments(&writer, board, 300, 60_000).await;
    sync_nodes(&writer, &archive).await;
    writer.maintain().await.unwrap();
    assert_eq!(fs::metadata(fleet.get_path("writer/mirror")).unwrap().len() >> 20, 4);
    let writer = restart_without_database(&fleet, writer, "writer").await;
    sync_nodes(&writer, &archive).await;
    assert_eq!(read_count(&writer, board), Some(300));
}

/// Damages one file of a killed or stopped device. Every acknowledged write must still reach every holder.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_single_damage_loses_an_acknowledged_write() {
    let mut random = StdRng::seed_from_u64(1);
    let mut detected_count = 0;
    for damaged_name in ["tablet", "archive"] {
        let fleet = Fleet::new();
        let (peer, damaged, board) = fleet.start_pair("peer", damaged_name).await;
        commit_increments(&peer, board, 100, 300).await;
        sync_nodes(&damaged, &peer).await;
        for _ in 0..10 {
            commit_increments(&damaged, board, 5, 300).await;
        }
        peer.shutdown().await.unwrap();
        damaged.maintain().await.unwrap();
        copy_directory(damaged.data_directory(), &fleet.get_path("killed"));
        damaged.shutdown().await.unwrap();

        for trial in 0..24 {
            let (source, file_name) =
                [("killed", "store/store.db-wal"), (damaged_name, "store/store.db")][trial % 2];
            let [damaged_copy, peer_copy] = [source, "peer"].map(|name| {
                let copy = format!("{name}-{trial}");
                copy_directory(&fleet.get_path(name), &fleet.get_path(&copy));
                copy
            });
            let path = fleet.get_path(&damaged_copy).join(file_name);
            let mut bytes = fs::read(&path).unwrap();
            let offset = if trial < 4 { 0 } else { random.random_range(0..bytes.len()) };
            if trial % 4 < 2 {
                bytes[offset] ^= 0x40
            } else {
                bytes.truncate(offset)
            }
            fs::write(&path, bytes).unwrap();

            let (damaged, peer) = (fleet.start(&damaged_copy).await, fleet.start(&peer_copy).await);
            let description =
                format!("both show every write: {damaged_name}, trial {trial}, offset {offset}");
            wait_until(&description, async || {
                sync_until_complete(&damaged, &peer).await;
                (read_count(&damaged, board), read_count(&peer, board)) == (Some(150), Some(150))
            })
            .await;
            detected_count += count_damage(&damaged).await.min(1);
        }
    }
    assert!(detected_count >= 24, "only {detected_count} trials hit live data");
}
