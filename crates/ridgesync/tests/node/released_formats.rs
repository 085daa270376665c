//! Data directories that released binaries wrote. `fixtures/README.md` describes them.

use std::collections::BTreeMap;
use std::fs;
use std::time::UNIX_EPOCH;

use ridgesync::core::{BoardId, BoardInfo, Dot};
use ridgesync::http::ApiServer;
use ridgesync::http::client::Client;
use ridgesync::http::types::{BoardContent, ReadRequest};
use ridgesync::{Node, NodeConfig};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::support::*;

const FIXTURES: [(&str, &[u8]); 8] = [
    ("format 2", include_bytes!("fixtures/store-format-2.tar.zst")),
    ("format 3", include_bytes!("fixtures/store-format-3.tar.zst")),
    ("format 4", include_bytes!("fixtures/store-format-4.tar.zst")),
    ("format 5", include_bytes!("fixtures/store-format-5.tar.zst")),
    ("format 5 with faults", include_bytes!("fixtures/store-format-5-faults.tar.zst")),
    ("format 6", include_bytes!("fixtures/store-format-6.tar.zst")),
    ("format 6 with faults", include_bytes!("fixtures/store-format-6-faults.tar.zst")),
    ("format 7", include_bytes!("fixtures/store-format-7.tar.zst")),
];
const YEAR_S: i64 = 365 * 86_400;

type Items = BTreeMap<BoardId, BoardContent>;
type Conflicts = Vec<BTreeMap<String, serde_json::Value>>;

/// The answers of the released binary.
#[derive(Deserialize)]
struct Expected {
    recorded_at_s: i64,
    devices: BTreeMap<String, ExpectedDevice>,
    /// The transaction of each of the dispatcher's request ids.
    request_ids: BTreeMap<String, Dot>,
    meetings: Vec<ExpectedMeeting>,
    converged: Items,
    /// Recorded from format 5 on.
    converged_listings: Option<ExpectedListings>,
}

/// What the archive lists after convergence.
#[derive(Deserialize)]
struct ExpectedListings {
    boards: Vec<BoardInfo>,
    conflicts: Conflicts,
    /// Recorded from format 6 on.
    #[serde(default)]
    alerts: Vec<serde_json::Value>,
}

#[derive(Deserialize)]
struct ExpectedDevice {
    boards: Vec<BoardInfo>,
    items: Items,
    conflicts: Conflicts,
    /// These two are recorded from format 6 on.
    #[serde(default)]
    alerts: Vec<serde_json::Value>,
    #[serde(default)]
    saved_peers: Vec<serde_json::Value>,
    status: BTreeMap<String, serde_json::Value>,
}

#[derive(Deserialize)]
struct ExpectedMeeting {
    dialer: String,
    listener: String,
    /// What the dialer shows afterwards.
    items: Items,
}

struct ReleasedFleet {
    fleet: Fleet,
    expected: Expected,
    nodes: BTreeMap<String, Node>,
    /// The wall time between the recording and this run.
    elapsed_s: i64,
    /// Whether its entries lack request hashes, so that the upgrade of the dispatcher commits one that announces them.
    announces_requests: bool,
    predates_format_6: bool,
}

impl ReleasedFleet {
    /// Unpacks each fixture as it was after SIGKILL and after SIGTERM.
    fn unpack_all() -> impl Iterator<Item = Self> {
        let variants = FIXTURES.into_iter().flat_map(|fixture| [(fixture, "killed"), (fixture, "stopped")]);
        variants.map(|((label, bytes), variant)| {
            println!("opening the {variant} directories of {label}");
            let (fleet, expected) = unpack_fixture(bytes, variant);
            Self {
                fleet,
                expected,
                nodes: BTreeMap::new(),
                elapsed_s: 0,
                announces_requests: matches!(label, "format 2" | "format 3" | "format 5 with faults"),
                predates_format_6: label < "format 6",
            }
        })
    }

    async fn start_node(&self, name: &str) -> Node {
        let now_s = UNIX_EPOCH.elapsed().unwrap().as_secs() as i64;
        let clock_offset_s = self.expected.recorded_at_s + self.elapsed_s - now_s;
        Node::start(NodeConfig { clock_offset_s, ..self.fleet.configure(name) }).await.unwrap()
    }

    async fn start_all(&mut self) {
        for name in self.expected.devices.keys() {
            let node = self.start_node(name).await;
            self.nodes.insert(name.clone(), node);
        }
    }

    /// A store that cannot be decoded is rebuilt, and peers then hide the loss, so damage is a failure.
    async fn stop_all_undamaged(&mut self) {
        for (name, node) in std::mem::take(&mut self.nodes) {
            assert_eq!(node.get_status().await.unwrap().totals.damage_count, 0, "damage_count of {name}");
            node.shutdown().await.unwrap();
        }
    }

    async fn sync_all(&self) {
        for _ in 0..3 {
            for node in self.nodes.values().filter(|node| !node.info().is_archive) {
                sync_nodes(node, &self.nodes["archive"]).await;
            }
        }
    }

    async fn assert_converged(&self, expected: &Items) {
        assert_eq!(&read_items(&self.nodes["archive"]).await, expected);
        for (name, node) in &self.nodes {
            assert_eq!(node.get_status().await.unwrap().replica.joining_board_count, 0, "{name}");
            for (board, content) in read_items(node).await {
                assert_eq!(content, expected[&board], "board {board} on {name}");
            }
        }
    }

    async fn assert_converged_listings(&self) {
        let Some(listings) = &self.expected.converged_listings else { return };
        for (name, node) in &self.nodes {
            let view = node.view();
            for expected in listings.boards.iter().filter(|board| view.boards().contains_key(&board.id)) {
                let board = view.get_board_info(expected.id);
                assert_eq!((&board.name, board.closed), (&expected.name, expected.closed), "{name}");
            }
            if node.info().is_archive {
                assert_conflicts(node, &listings.conflicts).await;
                assert_alerts(node, &listings.alerts).await;
            }
        }
    }
}

/// The directories of `variant`, which is `killed` or `stopped`, and the answers of the released binary.
pub fn unpack_fixture<Answers: DeserializeOwned>(bytes: &[u8], variant: &str) -> (Fleet, Answers) {
    let fleet = Fleet(tempfile::tempdir().unwrap());
    tar::Archive::new(zstd::Decoder::new(bytes).unwrap()).unpack(&fleet.0).unwrap();
    for entry in fs::read_dir(fleet.get_path(variant)).unwrap().map(Result::unwrap) {
        fs::rename(entry.path(), fleet.0.path().join(entry.file_name())).unwrap();
    }
    let expected = serde_json::from_slice(&fs::read(fleet.get_path("expected.json")).unwrap());
    (fleet, expected.unwrap())
}

pub async fn call_api<T>(node: &Node, call: impl FnOnce(&Client) -> T) -> T {
    let server = ApiServer::start(node.clone(), ([127, 0, 0, 1], 0).into()).await.unwrap();
    let result =
        tokio::task::block_in_place(|| call(&Client::from_data_directory(node.data_directory()).unwrap()));
    server.stop().await;
    result
}

async fn read_items(node: &Node) -> Items {
    call_api(node, |client| client.read(&ReadRequest::default()).unwrap().boards).await
}

async fn assert_conflicts(node: &Node, expected: &Conflicts) {
    let name = &node.info().name;
    let conflicts = call_api(node, |client| client.list_conflicts(None).unwrap()).await;
    // The bystander stores only the source of two concurrent moves of this task. Released binaries listed the lower one also before a
    // repair had marked it.
    let mut expected = expected.clone();
    if name == "bystander" && conflicts.iter().all(|conflict| conflict.item != "task-10") {
        assert!(node.view().boards().values().any(|board| board.due_items().any(|id| id == "task-10")));
        expected.retain(|conflict| conflict["item"] != "task-10");
    }
    // Release 0.5.0 kept listing the merge of two tasks that it had separated. Only a provisional slot still does.
    let view = node.view();
    if !view.boards().iter().any(|(board, slots)| slots.slots().any(|slot| slot.is_provisional(*board))) {
        expected.retain(|conflict| conflict.get("original") != Some(&conflict["item"]));
    }
    assert_eq!(conflicts.len(), expected.len(), "{name} lists {conflicts:?}, expected {expected:?}");
    // Later releases add fields, such as `id`.
    for (conflict, expected) in conflicts.iter().zip(expected) {
        let conflict = serde_json::to_value(conflict).unwrap();
        expected.iter().for_each(|(key, value)| assert_eq!(&conflict[key], value, "{key} of {name}"));
    }
}

async fn assert_alerts(node: &Node, expected: &[serde_json::Value]) {
    let (name, alerts) = (&node.info().name, node.list_alerts());
    assert_eq!(alerts.len(), expected.len(), "{name} lists {alerts:?}, expected {expected:?}");
    for (alert, expected) in alerts.iter().zip(expected) {
        let alert = serde_json::to_value(alert).unwrap();
        for (key, value) in expected.as_object().unwrap() {
            assert_eq!(&alert[key], value, "{key} of an alert on {name}");
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_device_shows_what_the_released_binary_showed() {
    for mut released in ReleasedFleet::unpack_all() {
        for _ in 0..2 {
            released.start_all().await;
            for (name, expected) in &released.expected.devices {
                let node = &released.nodes[name];
                // The API dates an archive's boards with the time of the request, which its view lacks.
                let mut expected_boards = expected.boards.clone();
                if node.info().is_archive {
                    expected_boards.iter_mut().for_each(|board| board.current_as_of_s = None);
                }
                assert_eq!(node.view().list_boards(), expected_boards, "{name}");
                // These devices have both commits, and exclude the retry at start. Release 0.5.0 showed the retry's status until an archive wrote back.
                let mut expected_items = expected.items.clone();
                if ["compensating", "mate"].contains(&name.as_str()) && released.predates_format_6 {
                    for (board, content) in &mut expected_items {
                        if let Some(item) = content.items.get_mut("compensating") {
                            item.clone_from(&released.expected.converged[board].items["compensating"]);
                        }
                    }
                }
                assert_eq!(read_items(node).await, expected_items, "{name}");
                assert_conflicts(node, &expected.conflicts).await;
                assert_alerts(node, &expected.alerts).await;
                let saved_peers = call_api(node, |client| client.get_peer_list().unwrap().saved).await;
                assert_eq!(serde_json::json!(saved_peers), serde_json::json!(expected.saved_peers), "{name}");
                let status = serde_json::to_value(node.get_status().await.unwrap()).unwrap();
                let has_separated_task = (node.view().boards().values().flat_map(|board| board.slots()))
                    .any(|slot| slot.format_suffix() != slot.key().birth.format_suffix());
                for (key, value) in &expected.status {
                    // Translation drops the repairs that had separated two tasks, so the archive writes a new one.
                    let counts_repair =
                        ["repair_count", "unarchived_count", "unforwarded_count", "undelivered_count"]
                            .contains(&key.as_str());
                    let counts_announcement = counts_repair
                        && key != "repair_count"
                        && name == "dispatcher"
                        && released.announces_requests;
                    if counts_announcement || (counts_repair && node.info().is_archive && has_separated_task)
                    {
                        let added_count = status[key].as_i64().unwrap() - value.as_i64().unwrap();
                        assert!((0..=1).contains(&added_count), "{key} of {name} has grown by {added_count}");
                    } else {
                        assert_eq!(&status[key], value, "{key} of {name}");
                    }
                }
            }
            let dispatcher = &released.nodes["dispatcher"];
            let board = *dispatcher.view().boards().keys().next().unwrap();
            for (request_id, expected) in &released.expected.request_ids {
                let id = dispatcher.commit(build_increment(board, 0), Some(request_id.clone())).await;
                assert_eq!(id.unwrap(), *expected);
            }
            released.stop_all_undamaged().await;
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stored_history_is_served_and_the_fleet_converges() {
    for mut released in ReleasedFleet::unpack_all() {
        released.start_all().await;
        for ExpectedMeeting { dialer, listener, items } in &released.expected.meetings {
            sync_nodes(&released.nodes[dialer], &released.nodes[listener]).await;
            assert_eq!(
                &read_items(&released.nodes[dialer]).await,
                items,
                "{dialer} after meeting {listener}"
            );
        }
        let newcomer = released.start_node("newcomer").await;
        let boards = released.expected.converged.keys().copied().collect();
        newcomer.change_replica_set(boards, vec![]).await.unwrap();
        released.nodes.insert("newcomer".into(), newcomer);
        released.sync_all().await;
        released.assert_converged(&released.expected.converged).await;

        // A new archive computes the boards from the whole log.
        let new_archive = released.start_node("archive-2").await;
        sync_nodes(&new_archive, &released.nodes["archive"]).await;
        assert_eq!(read_items(&new_archive).await, released.expected.converged);
        assert_eq!(new_archive.view().notices().count(), 2);
        released.nodes.insert("archive-2".into(), new_archive);
        released.assert_converged_listings().await;
        released.stop_all_undamaged().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn commits_a_year_later_survive_a_restart_and_spread() {
    for mut released in ReleasedFleet::unpack_all() {
        released.elapsed_s = YEAR_S;
        released.start_all().await;
        let mut expected = released.expected.converged.clone();
        for (name, node) in &released.nodes {
            node.maintain().await.unwrap();
            let view = node.view();
            for board in view.boards().keys().filter(|board| !view.get_board_info(**board).closed) {
                let item = format!("{name}-{board}");
                let create = serde_json::json!([{"op": "create", "board": board, "item": item}]);
                node.commit(serde_json::from_value(create).unwrap(), None).await.unwrap();
                expected.get_mut(board).unwrap().items.insert(item, Default::default());
            }
        }
        released.stop_all_undamaged().await;
        released.start_all().await;
        released.sync_all().await;
        released.assert_converged(&expected).await;
        released.stop_all_undamaged().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_write_after_the_upgrade_beats_each_released_value() {
    for mut released in ReleasedFleet::unpack_all() {
        released.start_all().await;
        released.sync_all().await;
        let mut expected = released.expected.converged.clone();
        let author = released.start_node("newcomer").await;
        author.change_replica_set(expected.keys().copied().collect(), vec![]).await.unwrap();
        sync_nodes(&author, &released.nodes["archive"]).await;
        for (board, content) in
            expected.iter_mut().filter(|(id, _)| !author.view().get_board_info(**id).closed)
        {
            for (id, item) in content.items.iter_mut().filter(|(_, item)| !item.fields.is_empty()) {
                item.fields.values_mut().for_each(|value| *value = id.clone().into());
                let set =
                    serde_json::json!([{"op": "set", "board": board, "item": id, "fields": item.fields}]);
                author.commit(serde_json::from_value(set).unwrap(), None).await.unwrap();
            }
        }
        released.nodes.insert("newcomer".into(), author);
        released.sync_all().await;
        released.assert_converged(&expected).await;
        released.stop_all_undamaged().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_released_mirror_restores_the_unarchived_transactions() {
    for mut released in ReleasedFleet::unpack_all() {
        for name in ["dispatcher", "crew"] {
            fs::remove_dir_all(released.fleet.get_path(name).join("store")).unwrap();
        }
        released.start_all().await;
        released.sync_all().await;
        released.assert_converged(&released.expected.converged).await;
        if let Some(listings) = &released.expected.converged_listings {
            assert_alerts(&released.nodes["archive"], &listings.alerts).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn released_mirrors_alone_restore_what_each_tablet_showed() {
    for released in ReleasedFleet::unpack_all() {
        for (name, expected) in &released.expected.devices {
            let directory = released.fleet.get_path(name);
            if released.predates_format_6 || !directory.join("board-mirror").exists() {
                continue;
            }
            fs::remove_dir_all(directory.join("store")).unwrap();
            for _ in 0..2 {
                let node = released.start_node(name).await;
                assert_eq!(read_items(&node).await, expected.items, "{name}");
                assert_conflicts(&node, &expected.conflicts).await;
                let expected_ids = Vec::from_iter(expected.alerts.iter().map(|alert| alert["id"].clone()));
                let ids = Vec::from_iter(node.list_alerts().iter().map(|alert| serde_json::json!(alert.id)));
                assert_eq!(ids, expected_ids, "{name}");
                node.shutdown().await.unwrap();
            }
        }
    }
}
