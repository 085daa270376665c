//! Tests that need a process of their own: a small disk, a private network, or its memory figure.

use std::collections::BTreeSet;
use std::fs;
use std::io::Write;
use std::process::Command;

use ridgesync::core::RequestOutcome;
use ridgesync::{Node, NodeConfig};

use crate::support::*;

const CHILD_VARIABLE: &str = "RIDGESYNC_TEST_CHILD";

/// New user, mount and network namespaces, in which an unprivileged user may mount and configure.
const UNSHARE: [&str; 5] = ["unshare", "--user", "--map-root-user", "--mount", "--net"];

/// Runs the current test again behind the command `prefix`. Returns true only in that child.
fn enter_child_process(prefix: &[&str]) -> bool {
    if std::env::var_os(CHILD_VARIABLE).is_some() {
        return true;
    }
    let mut command = Command::new("env");
    let test_name = std::thread::current().name().unwrap().to_owned();
    command.args(prefix).arg(std::env::current_exe().unwrap()).env(CHILD_VARIABLE, "1");
    let output = command.args([&test_name, "--exact", "--include-ignored", "--nocapture"]).output().unwrap();
    let text = String::from_utf8_lossy(&output.stdout) + String::from_utf8_lossy(&output.stderr);
    print!("{text}");
    assert!(output.status.success() && text.contains("1 passed"));
    false
}

/// Like [`enter_child_process`], in namespaces where only loopback exists. Fails on a system that does not permit them
/// or lacks `ip`, so a caller has `#[ignore = "needs user namespaces"]`. `.ci/run` selects tests by that reason.
fn enter_namespaces() -> bool {
    if std::env::var_os(CHILD_VARIABLE).is_some() {
        run_command(&["ip", "link", "set", "lo", "up"]);
    }
    enter_child_process(&UNSHARE)
}

fn run_command(words: &[&str]) {
    assert!(Command::new(words[0]).args(&words[1..]).status().unwrap().success(), "{words:?}");
}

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

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs user namespaces"]
async fn discovery_connects_a_camp_with_few_sessions_and_ignores_other_fleets() {
    if !enter_namespaces() {
        return;
    }
    let (fleet, other_fleet) = (Fleet::new(), Fleet::new());
    let start =
        async |config| Node::start(NodeConfig { is_discovery_enabled: true, ..config }).await.unwrap();
    let foreign = start(other_fleet.configure("foreign")).await;
    let mut nodes = Vec::new();
    for index in 0..24 {
        nodes.push(start(fleet.configure(&format!("tablet-{index}"))).await);
    }
    let board = create_board(&nodes[0]).await;
    for node in &nodes {
        node.change_replica_set(vec![board], vec![]).await.unwrap();
    }
    wait_until("all have joined", async || nodes.iter().all(|node| read_count(node, board) == Some(0))).await;
    wait_until("each pair has at most one session, and each device four on average", async || {
        let peers: Vec<Vec<_>> =
            nodes.iter().map(|node| node.list_sessions().iter().map(|s| s.peer).collect()).collect();
        let is_distinct = |peers: &Vec<_>| peers.iter().collect::<BTreeSet<_>>().len() == peers.len();
        peers.iter().all(is_distinct) && peers.iter().map(Vec::len).sum::<usize>() <= 2 * 4 * nodes.len()
    })
    .await;

    for node in nodes.split_off(6) {
        node.shutdown().await.unwrap();
    }
    for node in &nodes {
        commit_increments(node, board, 1, 0).await;
    }
    wait_until("the rest converge", async || nodes.iter().all(|node| read_count(node, board) == Some(6)))
        .await;
    let totals = foreign.get_status().await.unwrap().totals;
    assert_eq!((totals.session_count, totals.rejected_connection_count), (0, 0));
}

/// The outage outlasts the records, and ends just after the query that follows a browse's start by 255 s.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "takes six minutes, and needs user namespaces"]
async fn discovery_reconnects_after_an_outage_without_an_address_change() {
    if !enter_namespaces() {
        return;
    }
    let fleet = Fleet::new();
    let start = async |name| {
        Node::start(NodeConfig { is_discovery_enabled: true, ..fleet.configure(name) }).await.unwrap()
    };
    let nodes = [start("first").await, start("second").await];
    wait_until("they connect", async || !nodes[0].list_sessions().is_empty()).await;
    run_command(&["tc", "qdisc", "add", "dev", "lo", "root", "pfifo", "limit", "0"]);
    tokio::time::sleep(std::time::Duration::from_secs(275)).await;
    assert!(nodes[0].list_sessions().is_empty());
    run_command(&["tc", "qdisc", "delete", "dev", "lo", "root"]);
    wait_until("they reconnect", async || !nodes[0].list_sessions().is_empty()).await;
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
