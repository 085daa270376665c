//! `ridgesync node`: runs a device and its local API.

use std::io::{self, IsTerminal};
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::builder::FalseyValueParser;
use ridgesync::http::ApiServer;
use ridgesync::{Node, NodeConfig, PeerConfig};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

use crate::log_writer::LogWriter;
use crate::output::print_line;

#[derive(clap::Args)]
pub struct NodeArguments {
    /// The data directory that `enroll` created
    #[arg(long = "data-dir", value_name = "DIR", env = "RIDGESYNC_DATA_DIR")]
    data_directory: PathBuf,
    /// The address that peers connect to; port 0 picks a free port
    #[arg(long, value_name = "HOST:PORT", env = "RIDGESYNC_LISTEN", default_value = "0.0.0.0:7420", value_parser = resolve_address)]
    listen: SocketAddr,
    /// The address of the local HTTP API and the console; port 0 picks a free port
    #[arg(long, value_name = "HOST:PORT", env = "RIDGESYNC_API", default_value = "127.0.0.1:7421", value_parser = resolve_address)]
    api: SocketAddr,
    /// Keep a live session with this peer, with reconnects; may be repeated
    #[arg(long = "peer", value_name = "HOST:PORT", env = "RIDGESYNC_PEER", value_delimiter = ',')]
    peers: Vec<String>,
    /// As --peer, and treat the link as an uplink at any rate: leave out the fleet's archived history
    #[arg(
        long = "metered-peer",
        value_name = "HOST:PORT",
        env = "RIDGESYNC_METERED_PEER",
        value_delimiter = ','
    )]
    metered_peers: Vec<String>,
    /// As --peer, and treat the link as a local network at any rate and round trip
    #[arg(
        long = "local-peer",
        value_name = "HOST:PORT",
        env = "RIDGESYNC_LOCAL_PEER",
        value_delimiter = ','
    )]
    local_peers: Vec<String>,
    /// Download the fleet's archived history also on uplinks, to carry it to tablets that have none
    #[arg(long, env = "RIDGESYNC_COURIER", value_parser = FalseyValueParser::new())]
    courier: bool,
    /// Do not look for peers on the local network, and do not announce this device
    #[arg(long, env = "RIDGESYNC_NO_DISCOVERY", value_parser = FalseyValueParser::new())]
    no_discovery: bool,
    /// On sessions that a peer opens, download only what this device's own boards need
    #[arg(long, env = "RIDGESYNC_NO_RELAY_ON_ACCEPT", value_parser = FalseyValueParser::new())]
    no_relay_on_accept: bool,
    /// Download each transaction of a large catch-up, so that the change stream lists its id; costs bytes
    #[arg(long, env = "RIDGESYNC_NO_COALESCING", value_parser = FalseyValueParser::new())]
    no_coalescing: bool,
    /// Experimental: seal epochs on an archive, and catch up by their deltas on a tablet
    #[arg(long, hide = true, env = "RIDGESYNC_EPOCHS", value_parser = FalseyValueParser::new())]
    epochs: bool,
    /// What this device keeps for other devices' boards, in bytes or as in 64MiB [default: 2GiB]
    #[arg(long, value_name = "BYTES", env = "RIDGESYNC_RELAY_BUDGET")]
    relay_budget: Option<bytesize::ByteSize>,
    /// The most bytes of attachments [default: 2GiB, and no limit on an archive]
    #[arg(long, value_name = "BYTES", env = "RIDGESYNC_ATTACHMENT_BUDGET")]
    attachment_budget: Option<bytesize::ByteSize>,
    /// After this many bytes a day on uplinks, download only what this device's own boards need; as in 20MB
    #[arg(long, value_name = "BYTES", env = "RIDGESYNC_UPLINK_QUOTA")]
    uplink_quota: Option<bytesize::ByteSize>,
    /// How long deleted values are kept, and the active boards' history at least [default: 604800, which is 7 days]
    #[arg(long, value_name = "SECONDS", env = "RIDGESYNC_RETENTION_S")]
    retention_s: Option<u64>,
    /// Added to the system clock, to correct it or to test a wrong one
    #[arg(
        long,
        value_name = "SECONDS",
        env = "RIDGESYNC_CLOCK_OFFSET_S",
        default_value_t = 0,
        allow_negative_numbers = true
    )]
    clock_offset_s: i64,
    /// What to log to standard error: error, warn, info, debug or trace, or TARGET=LEVEL pairs
    #[arg(long, value_name = "FILTER", env = "RIDGESYNC_LOG", default_value = "warn,ridgesync=info")]
    log: Targets,
}

pub fn run_node(arguments: NodeArguments) -> Result<()> {
    let writer = LogWriter::start().context("cannot start the log's thread")?;
    let format = tracing_subscriber::fmt::layer()
        .with_writer(move || writer.clone())
        .with_ansi(io::stderr().is_terminal());
    tracing_subscriber::registry().with(format).with(arguments.log).init();

    let mut config = NodeConfig::new(arguments.data_directory);
    config.listen_address = arguments.listen;
    config.peers.extend(arguments.peers.into_iter().map(PeerConfig::new));
    config.peers.extend(
        arguments
            .metered_peers
            .into_iter()
            .map(|address| PeerConfig { metered: true, ..PeerConfig::new(address) }),
    );
    config.peers.extend(
        arguments
            .local_peers
            .into_iter()
            .map(|address| PeerConfig { local: true, ..PeerConfig::new(address) }),
    );
    config.is_courier = arguments.courier;
    config.is_discovery_enabled = !arguments.no_discovery;
    config.relay_on_accept = !arguments.no_relay_on_accept;
    config.min_coalesced_count = config.min_coalesced_count.filter(|_| !arguments.no_coalescing);
    config.relay_budget_bytes =
        arguments.relay_budget.map_or(config.relay_budget_bytes, |size| size.as_u64());
    config.attachment_budget_bytes = arguments.attachment_budget.map(|size| size.as_u64());
    config.uplink_quota_bytes = arguments.uplink_quota.map(|size| size.as_u64());
    config.retention_s = arguments.retention_s.unwrap_or(config.retention_s);
    config.uses_epochs |= arguments.epochs;
    config.clock_offset_s = arguments.clock_offset_s;

    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    crate::glibc_malloc::configure_allocator(ridgesync::read_device_info(&config.data_directory)?.is_archive);
    disable_sqlite_memory_statistics();
    ridgesync::raise_descriptor_limit();
    ridgesync::build_runtime()?.block_on(async {
        let stop_signal = listen_for_stop_signal()?;
        let node = Node::start(config).await?;
        let served = serve_api(&node, arguments.api, stop_signal).await;
        node.shutdown().await?;
        served
    })
}

/// The statistics take one global mutex for every allocation, which serializes an archive's readers.
fn disable_sqlite_memory_statistics() {
    // SAFETY: the option takes one int, and no other thread uses SQLite yet.
    let result_code = unsafe { rusqlite::ffi::sqlite3_config(rusqlite::ffi::SQLITE_CONFIG_MEMSTATUS, 0) };
    if result_code != rusqlite::ffi::SQLITE_OK {
        tracing::warn!(result_code, "cannot disable SQLite's memory statistics");
    }
}

/// Prints the ready line, and serves until `stop_signal` or a fatal failure of the node.
async fn serve_api(node: &Node, address: SocketAddr, stop_signal: impl Future<Output = ()>) -> Result<()> {
    let server = ApiServer::start(node.clone(), address)
        .await
        .with_context(|| format!("cannot serve the API on --api {address} (port 0 picks a free port)"))?;
    let ready_line = format!(r#"{{"listen":"{}","api":"{}"}}"#, node.listen_address(), server.address());
    if let Err(error) = print_line(&ready_line) {
        tracing::warn!("the ready line {ready_line} was not printed: {error:#}");
    }
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    let trim_heap = crate::glibc_malloc::trim_heap_after_activity(node);
    #[cfg(not(all(target_os = "linux", target_env = "gnu")))]
    let trim_heap = std::future::pending::<()>();
    tokio::select! {
        () = trim_heap => {}
        () = stop_signal => tracing::info!("stopping on a signal"),
        () = node.wait_for_shutdown() => {}
        () = crate::allocator::select_allocator_by_role(node) => {}
    }
    server.stop().await;
    Ok(())
}

/// Installs the handlers at once, so that a signal during start-up also gives a clean stop.
#[cfg(unix)]
fn listen_for_stop_signal() -> io::Result<impl Future<Output = ()>> {
    use tokio::signal::unix::{SignalKind, signal};
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    // The handler outlives the stream. With it, a write beyond `RLIMIT_FSIZE` fails instead of ending the process.
    drop(signal(SignalKind::from_raw(libc::SIGXFSZ))?);
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}

#[cfg(not(unix))]
fn listen_for_stop_signal() -> io::Result<impl Future<Output = ()>> {
    let mut interrupt = tokio::signal::windows::ctrl_c()?;
    Ok(async move { drop(interrupt.recv().await) })
}

fn resolve_address(text: &str) -> Result<SocketAddr> {
    let address = text.to_socket_addrs().ok().and_then(|mut addresses| addresses.next());
    address.context("expected HOST:PORT with a host of this machine, such as 127.0.0.1:0")
}
