//! Accepts connections, with bounds on those that have not authenticated.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::Network;
use crate::net::{BoundedListener, ConnectionLimits, Listener};
use crate::session::RedialRequest;
use crate::supervisor::catch_panic;
use crate::{SessionKind, SyncOptions};

pub(super) async fn accept_connections(network: Arc<Network>, mut listener: Listener, relay: bool) {
    listener.enable_fast_open();
    let (limits, registry) = (ConnectionLimits::read_from_process(), &network.host.registry);
    let mut listener = BoundedListener::new(listener, limits.handshake_count, Duration::ZERO);
    let session_limit = Arc::new(Mutex::new(limits.session_count));
    loop {
        let (socket, address) = listener.accept(|| registry.count_rejection()).await;
        #[cfg(test)]
        crate::supervisor::faults::pass_fault_point("accept");
        if registry.count_sessions() >= limits.session_count {
            registry.count_rejection();
        } else {
            let handshake = start_session(network.clone(), (socket, address), relay, session_limit.clone());
            let handshake = async { _ = catch_panic(handshake).await };
            listener.track_authentication(network.spawn_task(network.shutdown.clone(), handshake));
        }
    }
}

/// Handshakes run in parallel, so each compares the number of sessions with `session_limit` again, and holds its lock
/// until the new session counts.
async fn start_session(
    network: Arc<Network>,
    (socket, address): (TcpStream, SocketAddr),
    relay: bool,
    session_limit: Arc<Mutex<usize>>,
) {
    #[cfg(test)]
    crate::supervisor::faults::pass_fault_point("handshake");
    let start = Instant::now();
    match network.endpoint.accept(socket, address).await {
        Ok(mut connection) if connection.is_redial => {
            // The dialer closes it if its old connection has recovered meanwhile.
            if let Ok(Ok(request)) =
                timeout(network.host.silence_timeout, RedialRequest::read_from(&mut connection)).await
            {
                network.host.registry.continue_session(connection, request);
            }
        }
        Ok(connection) => {
            let session_limit = session_limit.lock();
            if network.host.registry.count_sessions() >= *session_limit {
                return network.host.registry.count_rejection();
            }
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
