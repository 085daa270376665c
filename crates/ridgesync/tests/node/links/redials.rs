//! Sessions that continue on a new connection after theirs has gone silent.

use std::future::pending;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use ridgesync::{Node, NodeConfig, SyncOptions, SyncReport};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::support::*;

/// More than the first flight of a TLS client, and less than both.
const CLIENT_HELLO_LIMIT: usize = 400;

/// A proxy whose connections can go silent, as after a change of address. The ends of streams pass only while bytes do.
struct SilencingProxy {
    address: String,
    silenced_count: Arc<AtomicUsize>,
    /// The connection with this index delivers what it has held.
    released_index: watch::Sender<Option<usize>>,
    _task: JoinSet<()>,
}

impl SilencingProxy {
    /// Connection `index` holds each direction after `byte_limits[index]`, which has the dialer's first. Later ones have no limit.
    async fn start(target: SocketAddr, byte_limits: Vec<[usize; 2]>) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let (silenced_count, released_index) = (Arc::new(AtomicUsize::new(0)), watch::Sender::new(None));
        let (shared_count, released) = (silenced_count.clone(), released_index.subscribe());
        let mut task = JoinSet::new();
        task.spawn(async move {
            let mut directions = JoinSet::new();
            for index in 0.. {
                let (client_reader, client_writer) = listener.accept().await.unwrap().0.into_split();
                let Ok((server_reader, server_writer)) =
                    TcpStream::connect(target).await.map(TcpStream::into_split)
                else {
                    continue;
                };
                let limits = byte_limits.get(index).copied().unwrap_or([usize::MAX; 2]);
                let halves = [(client_reader, server_writer), (server_reader, client_writer)];
                for (halves, byte_limit) in halves.into_iter().zip(limits) {
                    let (count, mut released) = (shared_count.clone(), released.clone());
                    let hold = async move {
                        count.fetch_add(1, Ordering::Relaxed);
                        let _ = released.wait_for(|released| *released == Some(index)).await;
                    };
                    directions.spawn(forward_bytes(halves, byte_limit, hold));
                }
            }
            pending().await
        });
        Self { address, silenced_count, released_index, _task: task }
    }

    async fn wait_for_silence(&self) {
        wait_until("a connection is silent", async || self.silenced_count.load(Ordering::Relaxed) > 0).await;
    }
}

async fn forward_bytes(
    (reader, mut writer): (OwnedReadHalf, OwnedWriteHalf),
    byte_limit: usize,
    hold: impl Future<Output = ()>,
) {
    let mut reader = reader.take(byte_limit as u64);
    if tokio::io::copy(&mut reader, &mut writer).await.is_ok() && reader.limit() == 0 {
        hold.await;
        let _ = tokio::io::copy(reader.get_mut(), &mut writer).await;
    }
    let _ = writer.shutdown().await;
}

async fn sync_on_uplink(dialer: &Node, proxy: &SilencingProxy, live: bool) -> SyncReport {
    let options = SyncOptions { metered: true, live, ..SyncOptions::default() };
    dialer.sync_with_options(&proxy.address, options, drop).await.unwrap()
}

async fn count_sessions_and_redials(node: &Node) -> (u64, u64) {
    let totals = node.get_status().await.unwrap().totals;
    (totals.session_count, totals.redial_count)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_meeting_continues_both_directions_within_their_frames() {
    let fleet = Fleet::new();
    let (listener, dialer, board) = fleet.start_pair("a", "b").await;
    tokio::join!(
        commit_increments(&listener, board, 400, 1000),
        commit_increments(&dialer, board, 400, 1000)
    );
    let byte_limits = vec![[50_001, 60_002], [usize::MAX, 100_003]];
    let proxy = SilencingProxy::start(listener.listen_address(), byte_limits).await;
    let report = sync_on_uplink(&dialer, &proxy, false).await;
    assert!(report.complete, "{report:?}");
    assert_eq!((report.entries_sent, report.entries_received), (400, 400));
    for node in [&listener, &dialer] {
        assert_eq!(read_count(node, board), Some(800));
        let (session_count, redial_count) = count_sessions_and_redials(node).await;
        assert!(session_count == 2 && redial_count >= 2, "{session_count} sessions, {redial_count} redials");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_delayed_redial_does_not_replace_a_later_one() {
    let fleet = Fleet::new();
    let (listener, dialer, board) = fleet.start_pair("a", "b").await;
    commit_increments(&listener, board, 100, 1000).await;
    let byte_limits = vec![[usize::MAX, 30_000], [CLIENT_HELLO_LIMIT, usize::MAX]];
    let proxy = SilencingProxy::start(listener.listen_address(), byte_limits).await;
    assert!(sync_on_uplink(&dialer, &proxy, true).await.complete);
    proxy.released_index.send_replace(Some(1));
    for count in 101..=120 {
        commit_increments(&listener, board, 1, 0).await;
        wait_until("the write arrives", async || read_count(&dialer, board) == Some(count)).await;
    }
    assert_eq!((listener.list_sessions().len(), count_sessions_and_redials(&listener).await.0), (1, 2));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_redial_ends_the_meeting_if_the_listener_has_restarted_or_is_another_device() {
    for name in ["a", "c"] {
        let fleet = Fleet::new();
        let (listener, dialer, board) = fleet.start_pair("a", "b").await;
        commit_increments(&listener, board, 100, 1000).await;
        let listen_address = listener.listen_address();
        let proxy = SilencingProxy::start(listen_address, vec![[usize::MAX, 30_000]]).await;
        let replace_listener = async {
            proxy.wait_for_silence().await;
            listener.shutdown().await.unwrap();
            Node::start(NodeConfig { listen_address, ..fleet.configure(name) }).await.unwrap()
        };
        let (report, successor) = tokio::join!(sync_on_uplink(&dialer, &proxy, false), replace_listener);
        assert_eq!(report.error.as_deref(), Some("the connection was closed"), "{name}");
        assert_eq!(count_sessions_and_redials(&successor).await, (0, 0));
    }
}
