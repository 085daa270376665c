//! A courier's relay data flows on a metered link, whatever else arrives from the same or from other addresses.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use ridgesync::core::BoardId;
use ridgesync::{Node, SyncOptions, SyncReport};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinHandle;

use crate::support::*;

const ENTRY_COUNT: usize = 400;
const NOTE_LENGTH: usize = 1_000;

/// A [`Download`] pauses after this many bytes, which is within the first response of entries.
const PAUSE_BYTE_COUNT: usize = 30_000;

/// An archive with [`ENTRY_COUNT`] archived entries on one board, which the tablet stores and has missed.
struct Backlog {
    fleet: Fleet,
    archive: Node,
    tablet: Node,
    board: BoardId,
}

impl Backlog {
    async fn create() -> Self {
        let fleet = Fleet::new();
        let (archive, tablet, board) = fleet.start_pair("archive", "tablet").await;
        let author = fleet.start("author").await;
        join_board(&author, &archive, board).await;
        commit_increments(&author, board, ENTRY_COUNT, NOTE_LENGTH).await;
        sync_nodes(&author, &archive).await;
        Self { fleet, archive, tablet, board }
    }

    /// Starts a meeting of `node` with the archive from `source_ip`, and returns once that has paused.
    async fn start_download(&self, node: &Node, source_ip: IpAddr, has_health_checks: bool) -> Download {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let (address, target) = (listener.local_addr().unwrap().to_string(), self.archive.listen_address());
        let (is_paused, mut pause_changes) = watch::channel(false);
        let options = SyncOptions { metered: true, courier: true, ..SyncOptions::default() };
        let (node, proxy_is_paused) = (node.clone(), is_paused.clone());
        let meeting =
            tokio::spawn(async move { node.sync_with_options(&address, options, drop).await.unwrap() });
        tokio::spawn(async move {
            let (mut client_reader, mut client_writer) = listener.accept().await?.0.into_split();
            let (mut server_reader, mut server_writer) = connect_from(source_ip, target).await?.into_split();
            let forward_download = async {
                let (mut buffer, mut byte_count) = ([0; 4096], 0);
                while let length @ 1.. = server_reader.read(&mut buffer).await? {
                    if has_health_checks {
                        connect_from(source_ip, target).await?;
                    }
                    client_writer.write_all(&buffer[..length]).await?;
                    if (byte_count..byte_count + length).contains(&PAUSE_BYTE_COUNT) {
                        proxy_is_paused.send_replace(true);
                        proxy_is_paused.subscribe().wait_for(|is_paused| !is_paused).await.unwrap();
                    }
                    byte_count += length;
                }
                client_writer.shutdown().await
            };
            tokio::try_join!(tokio::io::copy(&mut client_reader, &mut server_writer), forward_download)
        });
        wait_until("the download pauses", async || *pause_changes.borrow_and_update()).await;
        Download { is_paused, meeting }
    }

    /// Asserts that the meeting of `report` has brought `courier` all of the backlog.
    async fn assert_relayed(&self, courier: &Node, report: &SyncReport) {
        assert!(report.complete && report.entries_received >= ENTRY_COUNT as u64, "{report:?}");
        let relay_bytes = courier.get_status().await.unwrap().replica.relay_bytes;
        assert!(relay_bytes > (ENTRY_COUNT * NOTE_LENGTH) as u64, "relay_bytes {relay_bytes}");
    }

    fn is_tablet_current(&self) -> bool {
        read_count(&self.tablet, self.board) == Some(ENTRY_COUNT as i64)
    }
}

/// A meeting on a metered link whose proxy has stopped forwarding the archive's bytes.
struct Download {
    is_paused: watch::Sender<bool>,
    meeting: JoinHandle<SyncReport>,
}

impl Download {
    async fn finish_meeting(self) -> SyncReport {
        self.is_paused.send_replace(false);
        self.meeting.await.unwrap()
    }
}

async fn connect_from(source_ip: IpAddr, target: SocketAddr) -> std::io::Result<TcpStream> {
    let socket = TcpSocket::new_v4()?;
    socket.bind((source_ip, 0).into())?;
    socket.connect(target).await
}

fn get_loopback_ip(index: u8) -> IpAddr {
    Ipv4Addr::new(127, 0, 0, index).into()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn relay_data_flows_while_a_catch_up_from_the_same_address_is_open() {
    let backlog = Backlog::create().await;
    let courier = backlog.fleet.start("courier").await;
    let catch_up = backlog.start_download(&backlog.tablet, get_loopback_ip(1), false).await;
    let report = backlog.start_download(&courier, get_loopback_ip(1), false).await.finish_meeting().await;
    backlog.assert_relayed(&courier, &report).await;
    assert!(!backlog.is_tablet_current() && !catch_up.meeting.is_finished());
    assert!(catch_up.finish_meeting().await.complete && backlog.is_tablet_current());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn relay_data_flows_beside_tcp_health_checks_from_the_same_address() {
    let backlog = Backlog::create().await;
    let courier = backlog.fleet.start("courier").await;
    let report = backlog.start_download(&courier, get_loopback_ip(1), true).await.finish_meeting().await;
    backlog.assert_relayed(&courier, &report).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[cfg(target_os = "linux")]
async fn a_catch_up_passes_open_relay_data_with_equal_and_with_distinct_addresses() {
    for ip_indexes in [[1, 1, 1], [2, 3, 4]] {
        let (backlog, ips) = (Backlog::create().await, ip_indexes.map(get_loopback_ip));
        let mut downloads = Vec::new();
        for (index, &ip) in ips[..2].iter().enumerate() {
            let courier = backlog.fleet.start(&format!("courier-{index}")).await;
            downloads.push((backlog.start_download(&courier, ip, false).await, courier));
        }
        let report = backlog.start_download(&backlog.tablet, ips[2], false).await.finish_meeting().await;
        assert!(report.complete && backlog.is_tablet_current(), "{report:?}");
        for (download, courier) in downloads {
            assert!(!download.meeting.is_finished());
            backlog.assert_relayed(&courier, &download.finish_meeting().await).await;
        }
    }
}
