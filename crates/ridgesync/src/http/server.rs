//! The listening socket and its lifetime.

use std::io::Write;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::TaskTracker;

use super::ADDRESS_FILE_NAME;
use super::connections::Connections;
use super::router::build_router;
use super::state::ApiState;
use crate::Node;
use crate::files::open_private_file;
use crate::identity::read_or_replace_api_token;
use crate::net::Listener;

/// How long [`ApiServer::stop`] waits for responses in progress.
const STOP_TIMEOUT: Duration = Duration::from_secs(2);

/// Serves the HTTP API and the web console of one node, until it is stopped or dropped.
pub struct ApiServer {
    address: SocketAddr,
    address_path: PathBuf,
    stop_guard: DropGuard,
    tasks: TaskTracker,
}

impl ApiServer {
    /// Binds `address`, where port 0 picks a free port, and writes the result to [`ADDRESS_FILE_NAME`] in
    /// the node's data directory.
    pub async fn start(node: Node, address: SocketAddr) -> io::Result<Self> {
        let token = read_or_replace_api_token(node.data_directory()).map_err(io::Error::other)?;
        let listener = Listener::bind(address).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot listen on API address {address}: {error}"))
        })?;
        let address = listener.address();
        if !address.ip().is_loopback() {
            tracing::warn!("API address {address} is not a loopback address, and the API is not encrypted");
        }
        let address_path = node.data_directory().join(ADDRESS_FILE_NAME);
        // A node with a full disk must still serve reads.
        if let Err(error) = write_address(&address_path, replace_wildcard(address)) {
            tracing::warn!("cannot write {}: {error}", address_path.display());
        }

        let (stop, tasks) = (CancellationToken::new(), TaskTracker::new());
        let router = build_router(ApiState { node, stop: stop.clone() }, &token);
        let connections =
            Connections { router, token: token.into(), stop: stop.clone(), tasks: tasks.clone() };
        tasks.spawn(connections.accept_connections(listener));
        tasks.close();
        Ok(Self { address, address_path, stop_guard: stop.drop_guard(), tasks })
    }

    /// The bound address.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Removes the address file, ends change streams and meetings that the API started, and waits briefly
    /// for other responses. Call it before [`Node::shutdown`].
    pub async fn stop(self) {
        fs::rename(&self.address_path, get_spare_path(&self.address_path))
            .or_else(|_| fs::remove_file(&self.address_path))
            .ok();
        drop(self.stop_guard);
        tokio::time::timeout(STOP_TIMEOUT, self.tasks.wait()).await.ok();
    }
}

/// The file is not synced, since each start writes it. It reuses the last run's disk space, which a full disk would not give again.
fn write_address(path: &Path, address: SocketAddr) -> io::Result<()> {
    let (spare_path, line) = (get_spare_path(path), format!("{address}\n"));
    fs::rename(path, &spare_path).ok();
    let mut file = open_private_file(&spare_path)?;
    file.write_all(line.as_bytes())?;
    file.set_len(line.len() as u64)?;
    fs::rename(spare_path, path)
}

fn get_spare_path(address_path: &Path) -> PathBuf {
    address_path.with_added_extension("spare")
}

/// Returns an address at which a local client reaches a socket that is bound to `address`.
fn replace_wildcard(address: SocketAddr) -> SocketAddr {
    match address {
        _ if !address.ip().is_unspecified() => address,
        SocketAddr::V4(_) => (Ipv4Addr::LOCALHOST, address.port()).into(),
        SocketAddr::V6(_) => (Ipv6Addr::LOCALHOST, address.port()).into(),
    }
}
