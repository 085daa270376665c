//! Attachments between nodes: delivery, requests, budgets, cut links and damage.

use std::fs;
use std::io::{Cursor, Read, Write};
use std::path::PathBuf;

use rand::{Rng, RngCore, SeedableRng};
use ridgesync::attachments::AttachmentState::{self, Absent, Archived, Forwarded, Requested, Saved};
use ridgesync::core::items::BlobHash;
use ridgesync::{Error, Node, NodeConfig, PeerConfig, SyncOptions};

use crate::support::{
    Fleet, LinkFailure, Proxy, commit_increments, get_address, read_count, sync_nodes, wait_until,
};

fn generate_content(size: usize) -> Vec<u8> {
    let mut content = vec![0; size];
    rand::rngs::StdRng::seed_from_u64(size as u64).fill_bytes(&mut content);
    content
}

async fn add_content(node: &Node, size: usize) -> BlobHash {
    node.add_attachment(Cursor::new(generate_content(size))).await.unwrap().hash()
}

/// Returns false, and requests the attachment, if it is not on `node`.
async fn has_content(node: &Node, hash: BlobHash) -> bool {
    let Some(mut reader) = node.open_attachment(hash).await.unwrap() else { return false };
    let mut content = Vec::new();
    reader.read_to_end(&mut content).unwrap();
    assert_eq!(ring::digest::digest(&ring::digest::SHA256, &content).as_ref(), hash.0);
    assert_eq!(reader.size(), content.len() as u64);
    true
}

async fn get_state(node: &Node, hash: BlobHash) -> AttachmentState {
    node.get_attachment_status(hash).await.unwrap().state
}

/// Returns the bytes that `dialer` has received.
async fn sync_on_uplink(dialer: &Node, listener: &Node, relay: bool) -> u64 {
    let options = SyncOptions { relay, metered: true, ..SyncOptions::default() };
    let report = dialer.sync_with_options(&get_address(listener), options, |_| ()).await.unwrap();
    assert!(report.complete, "{report:?}");
    report.bytes_received
}

async fn restart(fleet: &Fleet, node: Node) -> Node {
    node.shutdown().await.unwrap();
    fleet.start(&node.info().name).await
}

fn list_files(node: &Node) -> Vec<PathBuf> {
    let paths =
        fs::read_dir(node.data_directory().join("attachments")).unwrap().map(|file| file.unwrap().path());
    paths.filter(|path| !path.ends_with("requests")).collect()
}

fn change_byte(node: &Node, offset: usize) {
    let path = &list_files(node)[0];
    let mut bytes = fs::read(path).unwrap();
    bytes[offset] ^= 1;
    fs::write(path, bytes).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn attachments_reach_the_archive_through_a_relay_and_come_down_only_on_request() {
    let fleet = Fleet::new();
    let (archive, reader, _) = fleet.start_pair("archive", "reader").await;
    let (author, relay) = (fleet.start("author").await, fleet.start("relay").await);
    let mut hashes = Vec::new();
    for size in [0, 1, 65_535, 65_536, 65_537, 600_000].into_iter().chain(100..120) {
        hashes.push(add_content(&author, size).await);
    }
    assert_eq!(get_state(&author, hashes[0]).await, Saved);
    sync_nodes(&author, &relay).await;
    assert_eq!(get_state(&author, hashes[0]).await, Forwarded);
    sync_on_uplink(&relay, &archive, false).await;
    sync_nodes(&relay, &author).await;
    assert!(sync_on_uplink(&reader, &archive, true).await < 10_000);
    for &hash in &hashes {
        assert_eq!([get_state(&author, hash).await, get_state(&reader, hash).await], [Archived, Absent]);
        assert!(has_content(&archive, hash).await && !has_content(&reader, hash).await);
    }
    let reader = restart(&fleet, reader).await;
    assert_eq!(get_state(&reader, hashes[0]).await, Requested);
    sync_on_uplink(&reader, &archive, false).await;
    for &hash in &hashes {
        assert!(has_content(&reader, hash).await);
    }
    let stored = Vec::from_iter(list_files(&relay).into_iter().flat_map(|path| fs::read(path).unwrap()));
    let start = &generate_content(600_000)[..32];
    assert!(!stored.windows(start.len()).any(|window| window == start || window == hashes[5].0));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_crosses_two_relays_that_restart() {
    let fleet = Fleet::new();
    let (archive, mut gateway, _) = fleet.start_pair("archive", "gateway").await;
    let (mut relay, reader, hash) =
        (fleet.start("relay").await, fleet.start("reader").await, add_content(&archive, 200_000).await);
    assert!(!has_content(&reader, hash).await);
    sync_nodes(&reader, &relay).await;
    relay = restart(&fleet, relay).await;
    sync_nodes(&gateway, &relay).await;
    gateway = restart(&fleet, gateway).await;
    assert!(sync_on_uplink(&gateway, &archive, false).await < 10_000);
    sync_on_uplink(&gateway, &archive, true).await;
    sync_nodes(&gateway, &relay).await;
    sync_nodes(&relay, &reader).await;
    assert!(has_content(&reader, hash).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn live_sessions_carry_an_attachment_up_and_a_requested_one_down() {
    let fleet = Fleet::new();
    let archive = fleet.start("archive").await;
    let start_with_peer = async |name, peer: &Node, metered| {
        let peers = vec![PeerConfig { metered, ..PeerConfig::new(get_address(peer)) }];
        Node::start(NodeConfig { peers, ..fleet.configure(name) }).await.unwrap()
    };
    let gateway = start_with_peer("gateway", &archive, true).await;
    let (crew, second) =
        (start_with_peer("crew", &gateway, false).await, start_with_peer("archive-2", &archive, false).await);
    let (photo, map) = (add_content(&crew, 300_000).await, add_content(&archive, 200_000).await);
    wait_until("the photo is archived", async || get_state(&crew, photo).await == Archived).await;
    wait_until("the second archive has it", async || get_state(&second, photo).await == Archived).await;
    assert_eq!(get_state(&gateway, map).await, Absent);
    for _ in 0..2 {
        wait_until("the map has arrived", async || has_content(&crew, map).await).await;
        gateway.remove_attachment(map, false).await.unwrap();
        crew.remove_attachment(map, false).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn cut_meetings_deliver_the_edits_first_and_resume_the_attachment_across_restarts() {
    let fleet = Fleet::new();
    let (mut archive, mut crew, board) = fleet.start_pair("archive", "crew").await;
    let hash = add_content(&crew, 400_000).await;
    for meeting_count in 1.. {
        assert!(meeting_count <= 12, "{:?}", archive.get_attachment_status(hash).await);
        commit_increments(&crew, board, 1, 0).await;
        let proxy = Proxy::start(&archive, 50_000, LinkFailure::Close).await;
        let options = SyncOptions { metered: true, ..SyncOptions::default() };
        let report = crew.sync_with_options(&proxy.address, options, |_| ()).await.unwrap();
        wait_until("the session has ended", async || archive.list_sessions().is_empty()).await;
        assert_eq!(read_count(&archive, board), Some(meeting_count));
        if report.complete {
            break;
        }
        (archive, crew) = (restart(&fleet, archive).await, restart(&fleet, crew).await);
    }
    assert_eq!(get_state(&crew, hash).await, Archived);
    assert!(has_content(&archive, hash).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_or_missing_copy_is_never_served_and_returns_from_a_peer() {
    let fleet = Fleet::new();
    let (mut archive, crew, _) = fleet.start_pair("archive", "crew").await;
    let (reader, hash) = (fleet.start("reader").await, add_content(&crew, 300_000).await);
    let proxy = Proxy::start(&archive, 200_000, LinkFailure::Close).await;
    assert!(!crew.sync(&proxy.address, true).await.unwrap().complete);
    archive.shutdown().await.unwrap();
    change_byte(&archive, 70_000);
    archive = fleet.start("archive").await;
    sync_nodes(&crew, &archive).await;
    assert!(has_content(&archive, hash).await);

    change_byte(&archive, 150_000);
    assert!(!has_content(&reader, hash).await);
    sync_nodes(&reader, &archive).await;
    assert!(!has_content(&reader, hash).await);
    sync_nodes(&crew, &archive).await;
    sync_nodes(&reader, &archive).await;
    assert!(has_content(&reader, hash).await);

    change_byte(&crew, 2);
    let crew = restart(&fleet, crew).await;
    assert!(has_content(&crew, hash).await);
    fs::remove_file(&list_files(&crew)[0]).unwrap();
    assert!(!has_content(&crew, hash).await);
    sync_nodes(&crew, &reader).await;
    assert!(has_content(&crew, hash).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_relay_does_not_confirm_a_later_addition_with_an_earlier_confirmation() {
    let fleet = Fleet::new();
    let (archive, author, relay) =
        (fleet.start("archive").await, fleet.start("author").await, fleet.start("relay").await);
    let hash = add_content(&author, 1_000).await;
    sync_nodes(&author, &relay).await;
    sync_nodes(&relay, &archive).await;
    archive.remove_attachment(hash, true).await.unwrap();
    add_content(&author, 1_000).await;
    let author = restart(&fleet, author).await;
    sync_nodes(&author, &relay).await;
    assert_eq!(get_state(&author, hash).await, Forwarded);
    sync_nodes(&relay, &archive).await;
    sync_nodes(&author, &relay).await;
    assert_eq!([get_state(&author, hash).await, get_state(&archive, hash).await], [Archived, Archived]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bundle_replaces_the_damaged_copy_of_an_archive_that_it_adds_again() {
    let fleet = Fleet::new();
    let (archive, author) = (fleet.start("archive").await, fleet.start("author").await);
    let hash = add_content(&author, 100_000).await;
    sync_nodes(&author, &archive).await;
    change_byte(&archive, 70_000);
    add_content(&author, 100_000).await;
    let carry_bundle = async |source: &Node, receiver: &Node| {
        let (file, path) = (
            source.export_bundle(Default::default()).await.unwrap(),
            fleet.get_path(&format!("{}.bundle", source.info().name)),
        );
        tokio::task::block_in_place(|| file.save_as(&path)).unwrap();
        receiver.import_bundle(fs::File::open(path).unwrap(), None).await.unwrap();
    };
    carry_bundle(&archive, &author).await;
    assert_eq!(get_state(&author, hash).await, Forwarded);
    carry_bundle(&author, &archive).await;
    carry_bundle(&archive, &author).await;
    assert!(has_content(&archive, hash).await && get_state(&author, hash).await == Archived);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_author_evicts_an_attachment_only_once_an_archive_has_it() {
    let fleet = Fleet::new();
    let start_with_budget = async |name, bytes| {
        Node::start(NodeConfig { attachment_budget_bytes: Some(bytes), ..fleet.configure(name) })
            .await
            .unwrap()
    };
    let (author, small, archive) = (
        start_with_budget("author", 150_000).await,
        start_with_budget("small", 50_000).await,
        fleet.start("archive").await,
    );
    let hash = add_content(&author, 100_000).await;
    assert_eq!(add_content(&author, 100_000).await, hash);
    sync_nodes(&author, &small).await;
    assert_eq!([get_state(&author, hash).await, get_state(&small, hash).await], [Saved, Absent]);
    sync_nodes(&author, &fleet.start("relay").await).await;
    let error = author.add_attachment(Cursor::new(generate_content(100_001))).await.unwrap_err();
    assert_eq!(error.code(), "storage_full", "{error}");
    assert_eq!(author.remove_attachment(hash, false).await.unwrap_err().code(), "precondition_failed");
    sync_nodes(&archive, &author).await;
    add_content(&author, 100_001).await;
    assert_eq!((get_state(&author, hash).await, list_files(&author).len()), (Absent, 1));
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_and_cut_meetings_deliver_every_attachment() {
    let (fleet, mut random) = (Fleet::new(), rand::rngs::StdRng::seed_from_u64(1));
    let (mut nodes, mut hashes) = (Vec::new(), Vec::new());
    for name in ["archive", "a", "b", "c"] {
        nodes.push(fleet.start(name).await);
    }
    for _ in 0..12 {
        hashes.push(add_content(&nodes[random.random_range(0..4)], random.random_range(0..500_000)).await);
        has_content(&nodes[random.random_range(0..4)], hashes[random.random_range(0..hashes.len())]).await;
        let mut meetings = tokio::task::JoinSet::new();
        for _ in 0..4 {
            let dialer_index = random.random_range(0..4);
            let (dialer, listener) =
                (nodes[dialer_index].clone(), &nodes[(dialer_index + random.random_range(1..4)) % 4]);
            let proxy = Proxy::start(listener, random.random_range(5_000..600_000), LinkFailure::Close).await;
            let options = SyncOptions {
                metered: random.random(),
                relay: random.random_bool(0.8),
                ..SyncOptions::default()
            };
            meetings.spawn(async move {
                dialer.sync_with_options(&proxy.address, options, |_| ()).await.unwrap()
            });
        }
        meetings.join_all().await;
    }
    for node in &nodes[1..] {
        sync_nodes(node, &nodes[0]).await;
    }
    for node in &nodes[1..] {
        for &hash in &hashes {
            has_content(node, hash).await;
        }
        sync_on_uplink(node, &nodes[0], false).await;
        for &hash in &hashes {
            assert!(has_content(node, hash).await && get_state(node, hash).await == Archived);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stopped_node_confirms_no_attachment_whose_input_ends_later() {
    let fleet = Fleet::new();
    let (node, (reader, mut writer)) = (fleet.start("tablet").await, std::io::pipe().unwrap());
    let adding = tokio::spawn({
        let node = node.clone();
        async move { node.add_attachment(reader).await }
    });
    let directory = fleet.get_path("tablet").join("attachments");
    let has_spool = async || fs::read_dir(&directory).is_ok_and(|mut files| files.next().is_some());
    wait_until("the spool exists", has_spool).await;
    node.shutdown().await.unwrap();

    writer.write_all(b"map").unwrap();
    drop(writer);
    assert!(matches!(adding.await.unwrap(), Err(Error::ShutDown)));
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 0);
}
