//! A fleet in a temporary directory, and a proxy that breaks links.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use rand::distr::{Alphanumeric, SampleString};
use ridgesync::core::items::Operation;
use ridgesync::core::{BoardId, Dot};
use ridgesync::{Node, NodeConfig, SyncReport, enroll_device, init_fleet};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{JoinHandle, JoinSet};

pub struct Fleet(pub TempDir);

impl Fleet {
    pub fn new() -> Self {
        let fleet = Self(tempfile::tempdir().unwrap());
        init_fleet(&fleet.get_path("fleet")).unwrap();
        fleet
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    /// Enrolls `name` unless its directory exists. A name that starts with "archive" is one.
    pub fn configure(&self, name: &str) -> NodeConfig {
        let directory = self.get_path(name);
        if !directory.join("identity.pem").exists() {
            enroll_device(&self.get_path("fleet"), &directory, name, name.starts_with("archive")).unwrap();
        }
        let listen_address = ([127, 0, 0, 1], 0).into();
        NodeConfig { listen_address, is_discovery_enabled: false, ..NodeConfig::new(directory) }
    }

    pub async fn start(&self, name: &str) -> Node {
        Node::start(self.configure(name)).await.unwrap()
    }

    /// Starts two devices that both store a new board.
    pub async fn start_pair(&self, creator: &str, joiner: &str) -> (Node, Node, BoardId) {
        let (creator, joiner) = (self.start(creator).await, self.start(joiner).await);
        let board = create_board(&creator).await;
        join_board(&joiner, &creator, board).await;
        (creator, joiner, board)
    }
}

/// Creates a board with one supply, whose count is the number of [`commit_increments`] that it shows.
pub async fn create_board(node: &Node) -> BoardId {
    let board = node.create_board("board").await.unwrap();
    let counters = BTreeMap::from([("count".to_owned(), 0)]);
    let create = Operation::Create { board, item: "supply".into(), fields: BTreeMap::new(), counters };
    node.commit(vec![create], None).await.unwrap();
    board
}

pub async fn join_board(joiner: &Node, holder: &Node, board: BoardId) {
    joiner.change_replica_set(vec![board], vec![]).await.unwrap();
    sync_nodes(joiner, holder).await;
}

/// Adds 1 to the count, and sets a field to `note_length` incompressible characters.
pub fn build_increment(board: BoardId, note_length: usize) -> Vec<Operation> {
    let note = Alphanumeric.sample_string(&mut rand::rng(), note_length);
    vec![
        Operation::Add { board, item: "supply".into(), counter: "count".into(), delta: 1 },
        Operation::Set {
            board,
            item: "supply".into(),
            fields: BTreeMap::from([("note".into(), Some(note.into()))]),
        },
    ]
}

/// Commits concurrently.
pub async fn commit_increments(node: &Node, board: BoardId, count: usize, note_length: usize) -> Vec<Dot> {
    let commit = |_| {
        let (node, operations) = (node.clone(), build_increment(board, note_length));
        async move { node.commit(operations, None).await.unwrap() }
    };
    (0..count).map(commit).collect::<JoinSet<_>>().join_all().await
}

/// The count on `board`, or `None` while it does not show the supply.
pub fn read_count(node: &Node, board: BoardId) -> Option<i64> {
    Some(node.view().get_board(board).ok()?.get_item(board, "supply")?.counters["count"])
}

pub fn get_address(node: &Node) -> String {
    node.listen_address().to_string()
}

/// Runs a meeting that must complete.
pub async fn sync_nodes(dialer: &Node, listener: &Node) -> SyncReport {
    let report = dialer.sync(&get_address(listener), true).await.unwrap();
    assert!(report.complete, "{report:?}");
    report
}

/// The timeout only keeps a failing test from hanging.
pub async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    let poll = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    let result = tokio::time::timeout(Duration::from_secs(120), poll).await;
    assert!(result.is_ok(), "timed out until {description}");
}

pub fn copy_directory(source: &Path, target: &Path) {
    fs::create_dir(target).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        match entry.file_type().unwrap().is_dir() {
            true => copy_directory(&entry.path(), &target.join(entry.file_name())),
            false => drop(fs::copy(entry.path(), target.join(entry.file_name())).unwrap()),
        }
    }
}

/// What a [`Proxy`] does once it has forwarded its bytes.
#[derive(Clone, Copy, PartialEq)]
pub enum LinkFailure {
    Close,
    /// Drops further bytes, and keeps the sockets open.
    Silence,
}

/// Forwards one connection until it has carried `byte_limit` bytes in both directions together.
pub struct Proxy {
    pub address: String,
    byte_count: Arc<AtomicU64>,
    task: JoinHandle<()>,
}

impl Proxy {
    pub async fn start(target: &Node, byte_limit: u64, failure: LinkFailure) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, target) = (listener.local_addr().unwrap().to_string(), target.listen_address());
        let byte_count = Arc::new(AtomicU64::new(0));
        let shared_count = byte_count.clone();
        let task = tokio::spawn(async move {
            let (client_reader, client_writer) = listener.accept().await.unwrap().0.into_split();
            let (server_reader, server_writer) = TcpStream::connect(target).await.unwrap().into_split();
            let forward = async |mut reader: OwnedReadHalf, mut writer: OwnedWriteHalf| {
                let mut buffer = vec![0; 4096];
                while let Ok(length @ 1..) = reader.read(&mut buffer).await {
                    let remaining =
                        byte_limit.saturating_sub(shared_count.fetch_add(length as u64, Ordering::Relaxed));
                    let _ = writer.write_all(&buffer[..remaining.min(length as u64) as usize]).await;
                    if remaining <= length as u64 && failure == LinkFailure::Close {
                        let _ = writer.shutdown().await;
                    }
                }
                if failure == LinkFailure::Silence {
                    std::future::pending::<()>().await;
                }
            };
            tokio::join!(forward(client_reader, server_writer), forward(server_reader, client_writer));
        });
        Self { address, byte_count, task }
    }

    pub fn get_byte_count(&self) -> u64 {
        self.byte_count.load(Ordering::Relaxed)
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        self.task.abort();
    }
}
