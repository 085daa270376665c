//! Tests that need a process of their own: a small disk, or its memory figure.

use std::fs;
use std::io::Write;

use ridgesync::core::RequestOutcome;

use crate::namespaces::*;
use crate::support::*;

fn read_resident_bytes() -> u64 {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find(|line| line.starts_with("RssAnon:")).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() << 10
}

#[tokio::test]
#[ignore = "needs user namespaces"]
async fn a_full_disk_drops_relay_data_first_and_recovers() {
    if !enter_namespaces() {
        return;
    }
    let fleet = Fleet::new();
    let mount_point = fleet.get_path("small");
    fs::create_dir(&mount_point).unwrap();
    run_command(&["mount", "-t", "tmpfs", "-o", "size=40m", "tmpfs", mount_point.to_str().unwrap()]);
    let (peer, node, board) = fleet.start_pair("peer", "small").await;
    let foreign_board = create_board(&peer).await;
    commit_increments(&peer, foreign_board, 4000, 2000).await;
    sync_nodes(&node, &peer).await;
    assert!(node.get_status().await.unwrap().replica.relay_bytes > 8_000_000);
    let mut filler = fs::File::create(mount_point.join("filler")).unwrap();
    while filler.write_all(&[1; 4096]).is_ok() {}

    let first = node.commit(build_increment(board, 0), Some("first".into())).await.unwrap();
    let mut count = 1;
    let error = loop {
        match node.commit(build_increment(board, 50_000), None).await {
            Ok(_) => count += 1,
            Err(error) => break error,
        }
    };
    let status = node.get_status().await.unwrap();
    assert_eq!((error.code(), status.replica.relay_bytes, status.disk.is_full), ("storage_full", 0, true));
    assert!(count > 100, "only {count} commits fitted in the space of the relay data");
    assert_eq!(read_count(&node, board), Some(count));

    // A repeated request keeps its result when it shares a flush with a write that does not fit.
    while filler.write_all(&[1; 4096]).is_ok() {}
    for _ in 0..20 {
        let commit_large = || node.commit(build_increment(board, 200_000), None);
        let repeated = node.commit(build_increment(board, 0), Some("first".into()));
        let (earlier, later, repeated, resolved) =
            tokio::join!(commit_large(), commit_large(), repeated, node.resolve_request("first".into()));
        count += i64::from(earlier.is_ok()) + i64::from(later.is_ok());
        assert_eq!((repeated.unwrap(), resolved.unwrap()), (first, RequestOutcome::Committed { id: first }));
    }

    // A meeting whose data cannot be stored is not complete, and the peer is not told otherwise.
    while filler.write_all(&[1; 4096]).is_ok() {}
    let peer_dots = commit_increments(&peer, board, 100, 100_000).await;
    assert!(!node.sync(&get_address(&peer), true).await.unwrap().complete);
    let last_state = peer.view().get_transaction_state(peer_dots.into_iter().max().unwrap());
    assert_eq!(last_state, Some(ridgesync::core::TransactionState::Saved));

    run_command(&["mount", "-o", "remount,size=200m", mount_point.to_str().unwrap()]);
    commit_increments(&node, board, 1, 50_000).await;
    wait_until("the reserve is restored", async || !node.get_status().await.unwrap().disk.is_full).await;
    sync_nodes(&node, &peer).await;
    assert_eq!((read_count(&node, board), read_count(&peer, board)), (Some(count + 101), Some(count + 101)));
    node.shutdown().await.unwrap();
    let node = fleet.start("small").await;
    assert_eq!(
        (read_count(&node, board), node.get_status().await.unwrap().totals.damage_count),
        (Some(count + 101), 0)
    );
    run_command(&["umount", "--lazy", mount_point.to_str().unwrap()]);
}

#[tokio::test]
async fn memory_does_not_follow_the_relayed_volume() {
    check_relay_memory(100, 500, 2000).await;
}

#[tokio::test]
#[ignore = "takes several minutes"]
async fn memory_does_not_follow_two_million_relayed_transactions() {
    check_relay_memory(1000, 2000, 40).await;
}

/// The writer and the relay share the process, so neither may grow.
async fn check_relay_memory(meeting_count: usize, transaction_count: usize, note_length: usize) {
    if !enter_child_process(&[]) {
        return;
    }
    let fleet = Fleet::new();
    let (writer, relay) = (fleet.start("writer").await, fleet.start("relay").await);
    let board = create_board(&writer).await;
    let mut samples = Vec::new();
    for _ in 0..meeting_count {
        commit_increments(&writer, board, transaction_count, note_length).await;
        sync_nodes(&relay, &writer).await;
        samples.push(read_resident_bytes());
    }
    let relay_bytes = relay.get_status().await.unwrap().replica.relay_bytes;
    let (early, late) = (samples[meeting_count / 4], samples[meeting_count - 1]);
    println!("relayed {relay_bytes} bytes; resident {early} bytes after a quarter, {late} at the end");
    assert!(relay_bytes > 100_000_000 && late.saturating_sub(early) < relay_bytes / 4);
}
