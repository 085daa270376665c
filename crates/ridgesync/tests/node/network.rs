//! Discovery and name lookups, in a private network.

use std::collections::BTreeSet;
use std::net::UdpSocket;
use std::time::Duration;

use mdns_sd::{ServiceDaemon, ServiceEvent, ServiceInfo};
use ridgesync::{Node, NodeConfig, PeerConfig};
use tokio::net::TcpListener;
use tokio::time::sleep;

use crate::namespaces::*;
use crate::support::*;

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
    sleep(Duration::from_secs(275)).await;
    assert!(nodes[0].list_sessions().is_empty());
    run_command(&["tc", "qdisc", "delete", "dev", "lo", "root"]);
    wait_until("they reconnect", async || !nodes[0].list_sessions().is_empty()).await;
}

#[tokio::test]
#[ignore = "needs user namespaces"]
async fn discovery_continues_among_700_devices() {
    if !enter_namespaces() {
        return;
    }
    let fleet = Fleet::new();
    let config = NodeConfig { is_discovery_enabled: true, ..fleet.configure("tablet") };
    let fingerprint = ridgesync::read_device_info(&config.data_directory).unwrap().fleet;
    let _node = Node::start(config).await.unwrap();
    let (service_type, mock) =
        (format!("_rs-{}._tcp.local.", &fingerprint[..12]), ServiceDaemon::new().unwrap());
    let register_devices = async |indexes: std::ops::Range<u32>, port| {
        for index in indexes {
            let (name, host) = (index.to_string(), format!("mock-{index}.local."));
            let mut service = ServiceInfo::new(&service_type, &name, &host, "127.0.0.1", port, None).unwrap();
            service.set_requires_probe(false);
            while mock.register(service.clone()).is_err() {
                sleep(Duration::from_millis(10)).await;
            }
            sleep(Duration::from_millis(2)).await;
        }
    };
    let observer = ServiceDaemon::new().unwrap();
    let events = observer.browse(&service_type).unwrap();
    let list_removals = std::thread::spawn(move || {
        Vec::from_iter(events.iter().filter(|event| matches!(event, ServiceEvent::ServiceRemoved(..))))
    });
    register_devices(10_000..10_700, 1).await;
    sleep(Duration::from_secs(3)).await;

    // Skips to the time at which a node restarts its browse.
    tokio::time::pause();
    tokio::time::advance(Duration::from_secs(120)).await;
    tokio::time::resume();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    register_devices(20_000..20_100, listener.local_addr().unwrap().port()).await;
    let accepted = tokio::time::timeout(Duration::from_secs(120), listener.accept()).await;
    assert!(accepted.is_ok(), "the node dials none of the devices that arrived later");
    sleep(Duration::from_secs(3)).await;
    observer.shutdown().unwrap();
    let removals = list_removals.join().unwrap();
    assert!(removals.is_empty(), "{removals:?}");
}

#[test]
#[ignore = "needs user namespaces"]
fn a_runtime_stops_while_a_name_lookup_is_pending() {
    if !enter_namespaces() {
        return;
    }
    let resolver_config = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&resolver_config, "nameserver 127.0.0.1\noptions timeout:30 attempts:2\n").unwrap();
    run_command(&["mount", "--bind", resolver_config.path().to_str().unwrap(), "/etc/resolv.conf"]);
    let name_server = UdpSocket::bind("127.0.0.1:53").unwrap();
    name_server.set_read_timeout(Some(Duration::from_secs(120))).unwrap();
    let (fleet, runtime) = (Fleet::new(), ridgesync::build_runtime().unwrap());
    let node = runtime.block_on(Node::start(fleet.configure("tablet"))).unwrap();
    node.add_peer(PeerConfig::new("archive.invalid:7420")).unwrap();
    let (_, resolver_address) = name_server.recv_from(&mut [0; 512]).unwrap();
    runtime.block_on(node.shutdown()).unwrap();
    drop((node, runtime));
    assert!(UdpSocket::bind(resolver_address).is_err(), "the runtime has waited for the lookup's end");
}
