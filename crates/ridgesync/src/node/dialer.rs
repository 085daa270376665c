//! Outgoing sessions: single meetings, and live peers that are dialed again and again.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use ridgesync_core::BoardId;
use tokio::time::{MissedTickBehavior, interval, sleep};
use tokio_util::sync::CancellationToken;

use super::{Network, Node};
use crate::net::Connection;
use crate::net::OWN_REVOCATION_REASON;
use crate::{Error, PeerConfig, PeerFailure, Result, SessionKind, SessionStatus, SyncOptions, SyncReport};

const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);

/// A live peer is dialed again after this long without an answer. The kernel's retries of a lost SYN grow to a minute
/// apart, and a proxy that accepts a connection during an outage may never answer.
const PEER_CONNECT_TIMEOUT: Duration = Duration::from_secs(15);

const MIN_RETRY_DELAY: Duration = Duration::from_millis(200);
/// The longest pause while a peer cannot be reached. An attempt costs a few packets.
const MAX_UNREACHABLE_DELAY: Duration = Duration::from_secs(10);
/// The longest pause while a peer answers and no meeting completes. An attempt costs kilobytes.
const MAX_FAILURE_DELAY: Duration = Duration::from_secs(60);

/// What a meeting does for [`Node::sync_and_join`].
#[derive(Default)]
pub(super) struct JoinStep {
    /// The boards to join once the peer is reached.
    pub boards: Vec<BoardId>,
    /// Ends the session, also a live one. It must be a child of the node's shutdown token.
    pub cancellation: Option<CancellationToken>,
}

/// Runs one meeting. Dropping the future ends it. Without `on_progress`, no timer wakes the process.
pub(super) async fn run_meeting(
    node: &Node,
    address: &str,
    options: SyncOptions,
    JoinStep { boards, cancellation }: JoinStep,
    mut on_progress: Option<&mut (dyn FnMut(SessionStatus) + Send)>,
) -> Result<SyncReport> {
    let network = &node.0.network;
    let (start, cancellation) =
        (Instant::now(), cancellation.unwrap_or_else(|| network.shutdown.child_token()));
    let connect = network.endpoint.connect(address, network.host.silence_timeout);
    let connection = cancellation.run_until_cancelled(connect).await.ok_or(Error::ShutDown)??;
    if !boards.is_empty() {
        node.change_replica_set_with(boards, Vec::new(), options.keep_closed).await?;
    }
    let guard = cancellation.clone().drop_guard();
    let session = network.host.spawn_session(connection, SessionKind::Sync, options, start, cancellation);
    let mut states = session.watch_state();
    let mut ticks = interval(PROGRESS_INTERVAL);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let (mut is_current, mut is_finished) = (false, false);
    while !is_finished {
        let was_current = is_current;
        let wait_for_event = states.wait_for(|state| {
            is_current = state.progress.is_current;
            is_finished = state.end_reason.is_some() || (options.live && state.has_completed);
            is_finished || is_current != was_current
        });
        tokio::select! {
            _ = wait_for_event => {}
            _ = ticks.tick(), if on_progress.is_some() => {}
        }
        if let Some(on_progress) = &mut on_progress {
            on_progress(session.get_status(network.host.registry.has_backlog()));
        }
    }
    guard.disarm();
    Ok(session.build_report())
}

/// Keeps a session with `peer`. Sets `failure` while it has none. Dropping the future after cancelling `cancellation` ends it.
pub(super) async fn keep_peer_connected(
    network: Arc<Network>,
    peer: PeerConfig,
    failure: Arc<Mutex<Option<PeerFailure>>>,
    cancellation: CancellationToken,
) {
    let options = SyncOptions {
        keep_closed: None,
        relay: peer.relay,
        metered: peer.metered,
        local: peer.local,
        courier: peer.courier,
        names: false,
        attachments: true,
        live: true,
    };
    let record_failure = |code: &str, message: String| {
        let mut failure = failure.lock();
        if failure.as_ref().is_none_or(|previous| previous.message != message) {
            tracing::warn!(address = peer.address, error = message, "no session with a live peer; retrying");
        }
        let since_s = failure.as_ref().map_or(network.host.clock.now().wall_s, |previous| previous.since_s);
        *failure =
            Some(PeerFailure { address: peer.address.clone(), code: code.to_owned(), message, since_s });
    };
    let (mut delay, mut network_changes) = (MIN_RETRY_DELAY, network.changes.subscribe());
    loop {
        let start = Instant::now();
        let (error, max_delay) = match connect_to_peer(&network, &peer.address, record_failure).await {
            Ok(connection) => {
                let cancellation = cancellation.child_token();
                let session =
                    network.host.spawn_session(connection, SessionKind::Peer, options, start, cancellation);
                let previous = failure.lock().take();
                session.wait_for_end().await;
                let report = session.build_report();
                // A first flight counts as sent although the peer refuses the certificate.
                let is_refused =
                    report.error.as_ref().is_some_and(|error| error.contains(OWN_REVOCATION_REASON));
                if report.complete || (report.entries_sent + report.entries_received > 0 && !is_refused) {
                    delay = MIN_RETRY_DELAY;
                }
                *failure.lock() = previous.filter(|_| !report.complete);
                (report.error.map(|error| ("session_failed", error)), MAX_FAILURE_DELAY)
            }
            Err(error @ Error::Connect { .. }) => {
                (Some((error.code(), error.to_string())), MAX_UNREACHABLE_DELAY)
            }
            Err(error) => (Some((error.code(), error.to_string())), MAX_FAILURE_DELAY),
        };
        if let Some((code, message)) = error {
            record_failure(code, message);
        }
        delay = delay.min(max_delay);
        // The jitter spreads the tablets that one outage disconnected together.
        let pause = sleep(delay.mul_f64(rand::random_range(0.5..1.0)));
        delay = tokio::select! {
            () = pause => delay * 2,
            // Also a change during the attempt or the session, which may be why that has ended.
            _ = network_changes.changed() => MIN_RETRY_DELAY,
        };
    }
}

/// Dials `address` with the timeout of a single meeting. While that attempt has no answer, shorter ones run beside it.
/// A network change starts a further one, and ends none of those, so that frequent changes cannot starve a slow handshake.
async fn connect_to_peer(
    network: &Network,
    address: &str,
    record_failure: impl Fn(&str, String),
) -> Result<Connection> {
    let retry = async {
        sleep(PEER_CONNECT_TIMEOUT).await;
        let reason = format!("no answer in {} s", PEER_CONNECT_TIMEOUT.as_secs());
        let mut result = Err(Error::Connect { address: address.to_owned(), reason });
        let mut ticks = interval(MAX_UNREACHABLE_DELAY);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        while let Err(error @ Error::Connect { .. }) = &result {
            record_failure(error.code(), error.to_string());
            ticks.tick().await;
            result = network.endpoint.connect(address, PEER_CONNECT_TIMEOUT).await;
        }
        result
    };
    let mut network_changes = network.changes.subscribe();
    let redial = async {
        loop {
            let _ = network_changes.changed().await;
            tokio::select! {
                Ok(connection) = network.endpoint.connect(address, PEER_CONNECT_TIMEOUT) => return connection,
                _ = network_changes.changed() => network_changes.mark_changed(),
            }
        }
    };
    tokio::select! {
        result = network.endpoint.connect(address, network.host.silence_timeout) => result,
        result = retry => result,
        connection = redial => Ok(connection),
    }
}
