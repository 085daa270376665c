//! Accepts connections, with bounds on those that have not authenticated.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::net::TcpStream;

use super::Network;
use crate::net::{BoundedListener, ConnectionLimits, Listener};
use crate::{SessionKind, SyncOptions};

pub(super) async fn accept_connections(network: Arc<Network>, listener: Listener, relay: bool) {
    let (limits, registry) = (ConnectionLimits::read_from_process(), &network.host.registry);
    let mut listener = BoundedListener::new(listener, limits.handshake_count, Duration::ZERO);
    loop {
        let (socket, address) = listener.accept(|| registry.count_rejection()).await;
        if registry.count_sessions() >= limits.session_count {
            registry.count_rejection();
        } else {
            let handshake = start_session(network.clone(), socket, address, relay);
            listener.track_authentication(network.spawn_task(network.shutdown.clone(), handshake));
        }
    }
}

async fn start_session(network: Arc<Network>, socket: TcpStream, address: SocketAddr, relay: bool) {
    let start = Instant::now();
    match network.endpoint.accept(socket, address).await {
        Ok(connection) => {
            let (options, cancellation) =
                (SyncOptions { relay, live: true, ..SyncOptions::default() }, network.shutdown.child_token());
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
