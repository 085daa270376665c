//! Accepts connections, with bounds on those that have not authenticated.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::net::{TcpListener, TcpStream};

use super::Network;
use crate::net::BoundedListener;
use crate::{SessionKind, SyncOptions};

/// One more handshake ends the oldest.
const MAX_HANDSHAKE_COUNT: usize = 1024;

/// Connections are closed at once while this many sessions are open.
const MAX_SESSION_COUNT: usize = 4096;

pub(super) async fn accept_connections(network: Arc<Network>, listener: TcpListener, relay: bool) {
    let (mut listener, registry) =
        (BoundedListener::new(listener, MAX_HANDSHAKE_COUNT, Duration::ZERO), &network.host.registry);
    loop {
        let (socket, address) = listener.accept(|| registry.count_rejection()).await;
        if registry.count_sessions() >= MAX_SESSION_COUNT {
            registry.count_rejection();
        } else {
            let handshake = start_session(network.clone(), socket, address, relay);
            listener.track_authentication(network.spawn_task(network.shutdown.clone(), handshake));
        }
    }
}

async fn start_session(network: Arc<Network>, socket: TcpStream, address: SocketAddr, relay: bool) {
    let start = Instant::now();
    network.host.pause_relay_data(address);
    match network.endpoint.accept(socket, address).await {
        Ok(connection) => {
            let (options, cancellation) = (SyncOptions { relay, live: true }, network.shutdown.child_token());
            network.host.spawn_session(connection, SessionKind::Accepted, options, start, cancellation);
        }
        Err(error) => {
            network.host.registry.count_rejection();
            // Anyone can cause a rejection, so warnings get rarer as they add up.
            let rejected_count = network.host.registry.get_totals().rejected_connection_count;
            if rejected_count.is_power_of_two() {
                tracing::warn!(%error, rejected_count, "rejected a connection");
            } else {
                tracing::debug!(%error, rejected_count, "rejected a connection");
            }
        }
    }
}
