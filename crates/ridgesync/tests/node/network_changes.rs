//! What a node does when it is told that the network has changed.

use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;

use ridgesync::{Node, NodeConfig, PeerConfig};
use tokio::net::TcpListener;

use crate::namespaces::*;
use crate::support::*;

/// Stops the runtime's clock until the result is dropped, so that no retry timer can cause a dial.
fn stop_clock() -> std::sync::mpsc::Sender<()> {
    let (sender, receiver) = std::sync::mpsc::channel();
    // A paused clock does not advance while a blocking task runs. The timeout keeps a failing test from hanging.
    tokio::task::spawn_blocking(move || receiver.recv_timeout(std::time::Duration::from_secs(120)));
    tokio::time::pause();
    sender
}

fn is_clock_stopped(guard: &std::sync::mpsc::Sender<()>) -> bool {
    guard.send(()).is_ok()
}

fn list_daemon_threads() -> Vec<PathBuf> {
    let threads = fs::read_dir("/proc/self/task").unwrap().map(|entry| entry.unwrap().path());
    threads
        .filter(|path| fs::read_to_string(path.join("comm")).is_ok_and(|name| name == "mDNS_daemon\n"))
        .collect()
}

#[tokio::test]
async fn a_live_peer_is_dialed_beside_a_pending_attempt_and_during_the_retry_delay() {
    let fleet = Fleet::new();
    let (tablet, listener) = (fleet.start("tablet").await, TcpListener::bind("127.0.0.1:0").await.unwrap());
    let guard = stop_clock();
    tablet.add_peer(PeerConfig::new(listener.local_addr().unwrap().to_string())).unwrap();
    let pending = listener.accept().await.unwrap();
    tablet.notify_network_changed();
    drop((listener.accept().await.unwrap(), pending));
    // The failure of the attempt that preceded the change causes a dial.
    drop(listener.accept().await.unwrap());
    tablet.notify_network_changed();
    listener.accept().await.unwrap();
    assert!(is_clock_stopped(&guard));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs user namespaces"]
async fn only_the_sessions_of_a_lost_local_address_end() {
    if !enter_namespaces() {
        return;
    }
    let change_address = |verb| run_command(&["ip", "address", verb, "10.0.0.1/32", "dev", "lo"]);
    change_address("add");
    let fleet = Fleet::new();
    let listen_address = ([10, 0, 0, 1], 0).into();
    let archive = Node::start(NodeConfig { listen_address, ..fleet.configure("archive") }).await.unwrap();
    let (mate, tablet) = (fleet.start("mate").await, fleet.start("tablet").await);
    for peer in [&archive, &mate] {
        tablet.add_peer(PeerConfig::new(get_address(peer))).unwrap();
    }
    let list_addresses = || -> Vec<SocketAddr> {
        let sessions = tablet.list_sessions().into_iter().filter(|session| session.is_complete);
        sessions.map(|session| session.address).collect()
    };
    wait_until("both connect", async || list_addresses().len() == 2 && archive.list_sessions().len() == 1)
        .await;
    assert_eq!(tablet.notify_network_changed(), 0);

    change_address("delete");
    assert_eq!([&tablet, &archive, &mate].map(Node::notify_network_changed), [1, 1, 0]);
    wait_until("one session ends", async || list_addresses() == [mate.listen_address()]).await;
    change_address("add");
    tablet.notify_network_changed();
    wait_until("it returns", async || list_addresses() == [mate.listen_address(), archive.listen_address()])
        .await;
    assert_eq!(mate.get_status().await.unwrap().totals.session_count, 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs user namespaces"]
async fn discovery_restarts_and_finds_a_later_device() {
    if !enter_namespaces() {
        return;
    }
    let fleet = Fleet::new();
    let start = async |name| {
        Node::start(NodeConfig { is_discovery_enabled: true, ..fleet.configure(name) }).await.unwrap()
    };
    let tablet = start("tablet").await;
    wait_until("discovery starts", async || list_daemon_threads().len() == 1).await;
    let previous = list_daemon_threads();
    tablet.notify_network_changed();
    wait_until(
        "it restarts",
        async || matches!(&list_daemon_threads()[..], [thread] if *thread != previous[0]),
    )
    .await;
    let mate = start("mate").await;
    wait_until("they connect", async || !mate.list_sessions().is_empty()).await;
}
