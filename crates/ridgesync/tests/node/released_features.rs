//! Attachments, grants, assignments, carried data and bundle files that release 0.7.0 wrote. `fixtures/README.md` describes them.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::read_to_string;
use std::time::UNIX_EPOCH;

use ridgesync::http::client::{AttachmentResponse, Client};
use ridgesync::http::types::ReadRequest;
use ridgesync::{Node, NodeConfig};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::released_formats::{call_api, unpack_fixture};
use crate::support::*;

const FIXTURE: &[u8] = include_bytes!("fixtures/store-format-7-features.tar.zst");

/// The answers of the released binary.
#[derive(Deserialize)]
struct Expected {
    recorded_at_s: i64,
    devices: BTreeMap<String, Shown>,
    imports: Vec<Import>,
    /// After the imports, and three meetings of each device with the archive.
    converged: BTreeMap<String, Shown>,
}

#[derive(Deserialize)]
struct Import {
    file: String,
    importer: String,
    passphrase: Option<String>,
    shown: Shown,
}

#[derive(Deserialize)]
struct Shown {
    items: Value,
    alert_texts: Vec<String>,
    access_groups: Value,
    assignments: Value,
    /// The content of each stored attachment, by hash.
    attachments: BTreeMap<String, String>,
}

async fn start_nodes(fleet: &Fleet, expected: &Expected) -> BTreeMap<String, Node> {
    let mut nodes = BTreeMap::new();
    for name in expected.devices.keys() {
        let clock_offset_s = expected.recorded_at_s - UNIX_EPOCH.elapsed().unwrap().as_secs() as i64;
        let node = Node::start(NodeConfig { clock_offset_s, ..fleet.configure(name) }).await.unwrap();
        nodes.insert(name.clone(), node);
    }
    nodes
}

/// Returns the sum of their `damage_count`.
async fn stop_nodes(nodes: BTreeMap<String, Node>) -> u64 {
    let mut damage_count = 0;
    for node in nodes.into_values() {
        damage_count += node.get_status().await.unwrap().totals.damage_count;
        node.shutdown().await.unwrap();
    }
    damage_count
}

async fn assert_shown(node: &Node, expected: &Shown) {
    let name = &node.info().name;
    let mut alert_texts = Vec::from_iter(node.list_alerts().iter().map(|alert| alert.text.to_string()));
    alert_texts.sort();
    assert_eq!(alert_texts, expected.alert_texts, "{name}");
    let assert_answers = |client: &Client| {
        assert_eq!(json!(client.read(&ReadRequest::default()).unwrap().boards), expected.items, "{name}");
        assert_eq!(json!(client.list_access_groups().unwrap()), expected.access_groups, "{name}");
        assert_eq!(json!(client.list_assignments(None).unwrap()), expected.assignments, "{name}");
        for (hash, content) in &expected.attachments {
            match client.read_attachment(hash.parse().unwrap()).unwrap() {
                AttachmentResponse::Content(reader) => assert_eq!(&read_to_string(reader).unwrap(), content),
                AttachmentResponse::Pending(status) => panic!("{name} lacks attachment {hash}: {status:?}"),
            }
        }
    };
    call_api(node, assert_answers).await;
}

async fn import_bundle(fleet: &Fleet, node: &Node, import: &Import) {
    let file = File::open(fleet.get_path("fleet").join(&import.file)).unwrap();
    call_api(node, |client| client.import_bundle(&file, import.passphrase.as_deref()).unwrap()).await;
}

async fn assert_convergence(nodes: &BTreeMap<String, Node>, expected: &Expected) {
    for _ in 0..3 {
        for node in nodes.values().filter(|node| !node.info().is_archive) {
            sync_nodes(node, &nodes["archive"]).await;
        }
    }
    for (name, shown) in &expected.converged {
        assert_shown(&nodes[name], shown).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn devices_and_bundles_of_release_0_7_deliver_every_only_copy() {
    for variant in ["killed", "stopped"] {
        let (fleet, expected) = unpack_fixture::<Expected>(FIXTURE, variant);
        for _ in 0..2 {
            let nodes = start_nodes(&fleet, &expected).await;
            for (name, shown) in &expected.devices {
                assert_shown(&nodes[name], shown).await;
            }
            assert_eq!(stop_nodes(nodes).await, 0, "damage_count");
        }
        let nodes = start_nodes(&fleet, &expected).await;
        for import in &expected.imports {
            import_bundle(&fleet, &nodes[&import.importer], import).await;
            assert_shown(&nodes[&import.importer], &import.shown).await;
        }
        assert_convergence(&nodes, &expected).await;
        assert_eq!(stop_nodes(nodes).await, 0, "damage_count");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn mirrors_of_release_0_7_restore_grants_assignments_and_attachments() {
    for variant in ["killed", "stopped"] {
        let (fleet, expected) = unpack_fixture::<Expected>(FIXTURE, variant);
        let damaged_names = ["archive", "follower", "medic", "photographer"];
        for name in damaged_names {
            fs::remove_dir_all(fleet.get_path(name).join("store")).unwrap();
        }
        let nodes = start_nodes(&fleet, &expected).await;
        for name in damaged_names {
            assert_shown(&nodes[name], &expected.devices[name]).await;
        }
        for import in &expected.imports {
            import_bundle(&fleet, &nodes[&import.importer], import).await;
        }
        assert_convergence(&nodes, &expected).await;
        stop_nodes(nodes).await;
    }
}
