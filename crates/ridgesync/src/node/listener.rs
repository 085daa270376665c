//! Accepts connections, with bounds on those that have not authenticated.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;

use super::Network;
use crate::{SessionKind, SyncOptions};

/// One more handshake ends the oldest, so idle connections cannot keep the fleet's devices out.
const MAX_HANDSHAKE_COUNT: usize = 1024;

/// Connections are closed at once while this many sessions are open.
const MAX_SESSION_COUNT: usize = 4096;

/// The pause after `accept` fails, which it does when the process has no descriptors left.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(20);

pub(super) async fn accept_connections(network: Arc<Network>, listener: TcpListener, relay: bool) {
    let mut handshakes: VecDeque<JoinHandle<()>> = VecDeque::new();
    loop {
        let accepted = listener.accept().await;
        handshakes.retain(|handshake| !handshake.is_finished());
        if (accepted.is_err() || handshakes.len() >= MAX_HANDSHAKE_COUNT)
            && let Some(oldest) = handshakes.pop_front()
        {
            oldest.abort();
            network.host.registry.count_rejection();
        }
        match accepted {
            Ok(_) if network.host.registry.count_sessions() >= MAX_SESSION_COUNT => {
                network.host.registry.count_rejection();
            }
            Ok((socket, address)) => {
                let handshake = start_session(network.clone(), socket, address, relay);
                handshakes.push_back(network.spawn_task(network.shutdown.clone(), handshake));
            }
            Err(error) => {
                tracing::debug!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

async fn start_session(network: Arc<Network>, socket: TcpStream, address: SocketAddr, relay: bool) {
    let start = Instant::now();
    match network.endpoint.accept(socket, address).await {
        Ok(connection) => {
            let (options, cancellation) = (SyncOptions { relay, live: true }, network.shutdown.child_token());
            network.host.spawn_session(connection, SessionKind::Accepted, options, start, cancellation);
        }
        Err(error) => {
            network.host.registry.count_rejection();
            tracing::debug!(%error, "rejected a connection");
        }
    }
}
