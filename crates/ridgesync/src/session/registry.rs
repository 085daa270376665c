//! The open sessions with their progress, and the totals of those that have ended.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use ridgesync_core::{Progress, Session};
use tokio::sync::{mpsc, watch};
use tokio_util::sync::CancellationToken;

use super::redial::RedialRequest;
use crate::links::LinkUsage;
use crate::net::{ByteCounts, Connection, SessionToken};
use crate::{DeviceInfo, SessionKind, SessionStatus, SyncOptions, SyncReport, Totals, WaitingCounts};

/// A further session of one peer ends its oldest, which is most likely on a link that has gone silent.
const MAX_SESSIONS_PER_PEER: usize = 16;

const MIN_REPORTED_SILENCE: Duration = Duration::from_millis(Session::MIN_REPORTED_SILENCE_MS);

/// One session, as other tasks see it.
pub(crate) struct SessionHandle {
    /// Unique until the node stops.
    pub(super) id: u64,
    pub peer: DeviceInfo,
    pub kind: SessionKind,
    pub cancellation: CancellationToken,
    pub(super) options: SyncOptions,
    /// This device's address and the peer's, on the present connection.
    addresses: Mutex<(SocketAddr, SocketAddr)>,
    pub(super) token: SessionToken,
    /// Takes the connections with which the dialer continues an accepted session.
    redials: mpsc::Sender<(Connection, RedialRequest)>,
    redial_count: AtomicU64,
    pub(super) round_trip: Duration,
    pub(super) dial_duration: Duration,
    start: Instant,
    pub(super) counts: Arc<ByteCounts>,
    state: watch::Sender<SessionState>,
}

/// What changes during a session.
#[derive(Clone, Default)]
pub(crate) struct SessionState {
    pub progress: Progress,
    /// The milliseconds and the bytes until this device's boards were current.
    current_after: Option<(u64, u64)>,
    /// Whether the meeting is complete, and the frames that tell the peer so have been written.
    pub has_completed: bool,
    /// Why the session ended. Set after everything that it received is durable.
    pub end_reason: Option<String>,
}

impl SessionHandle {
    pub(crate) fn watch_state(&self) -> watch::Receiver<SessionState> {
        self.state.subscribe()
    }

    pub(crate) fn get_local_address(&self) -> SocketAddr {
        self.addresses.lock().0
    }

    pub(super) fn get_peer_address(&self) -> SocketAddr {
        self.addresses.lock().1
    }

    /// Records that the session has moved to `connection`.
    pub(super) fn record_redial(&self, connection: &Connection) {
        tracing::debug!(peer = self.peer.name, address = %connection.address, "the session has a new connection");
        *self.addresses.lock() = (connection.local_address, connection.address);
        self.redial_count.fetch_add(1, Ordering::Relaxed);
    }

    pub(crate) async fn wait_for_end(&self) {
        let _ = self.watch_state().wait_for(|state| state.end_reason.is_some()).await;
    }

    /// `has_device_backlog` is the result of [`SessionRegistry::has_backlog`].
    pub(crate) fn get_status(&self, has_device_backlog: bool) -> SessionStatus {
        let progress = &self.state.borrow().progress;
        let is_silent = self.counts.measure_silence() >= MIN_REPORTED_SILENCE;
        let has_backlog = progress.has_backlog || (progress.has_deferred_news && has_device_backlog);
        SessionStatus {
            peer: self.peer.device,
            peer_name: self.peer.name.clone(),
            is_peer_archive: self.peer.is_archive,
            address: self.get_peer_address(),
            kind: self.kind,
            relay: self.options.relay,
            is_uplink: progress.is_uplink,
            duration_ms: self.get_duration_ms(),
            round_trip_ms: self.round_trip.as_millis() as u64,
            bytes_sent: self.counts.get_sent(),
            bytes_received: self.counts.get_received(),
            is_silent,
            is_current: progress.is_current && !has_backlog && !is_silent,
            is_complete: progress.is_complete,
            entries_sent: progress.entries_sent,
            entries_received: progress.entries_received,
            expected_entries: progress.expected_entries,
            operation_bytes_sent: progress.operation_bytes_sent,
        }
    }

    pub(crate) fn build_report(&self) -> SyncReport {
        let SessionState { progress, current_after, has_completed, end_reason } = self.state.borrow().clone();
        let complete = has_completed || progress.is_complete;
        SyncReport {
            complete,
            bytes_sent: self.counts.get_sent(),
            bytes_received: self.counts.get_received(),
            peer: self.peer.device,
            peer_name: self.peer.name.clone(),
            entries_sent: progress.entries_sent,
            entries_received: progress.entries_received,
            operation_bytes_sent: progress.operation_bytes_sent,
            duration_ms: self.get_duration_ms(),
            current_after_ms: current_after.map(|(milliseconds, _)| milliseconds),
            current_after_bytes: current_after.map(|(_, bytes)| bytes),
            error: end_reason.filter(|_| !complete),
            waiting: WaitingCounts::default(),
        }
    }

    /// `byte_count` is the stream's length in both directions when the last input was taken.
    pub(super) fn set_progress(&self, progress: Progress, byte_count: u64) {
        self.state.send_modify(|state| {
            if progress.is_current {
                state.current_after.get_or_insert((self.get_duration_ms(), byte_count));
            }
            state.progress = progress;
        });
    }

    pub(super) fn get_link_usage(&self) -> LinkUsage {
        LinkUsage {
            peer_name: self.peer.name.clone(),
            is_uplink: self.state.borrow().progress.is_uplink,
            bytes_sent: self.counts.get_sent(),
            bytes_received: self.counts.get_received(),
        }
    }

    pub(super) fn get_byte_count(&self) -> u64 {
        self.counts.get_sent() + self.counts.get_received()
    }

    pub(super) fn mark_completed(&self) {
        self.state.send_modify(|state| state.has_completed = true);
    }

    fn get_duration_ms(&self) -> u64 {
        self.start.elapsed().as_millis() as u64
    }

    fn add_to(&self, totals: &mut Totals) {
        let progress = &self.state.borrow().progress;
        totals.session_count += 1;
        totals.redial_count += self.redial_count.load(Ordering::Relaxed);
        totals.bytes_sent += self.counts.get_sent();
        totals.bytes_received += self.counts.get_received();
        totals.entries_sent += progress.entries_sent;
        totals.entries_received += progress.entries_received;
        totals.operation_bytes_sent += progress.operation_bytes_sent;
    }
}

/// The sessions of one node.
#[derive(Default)]
pub(crate) struct SessionRegistry {
    sessions: Mutex<Sessions>,
    next_id: AtomicU64,
    /// Signals that a session began or ended.
    changes: watch::Sender<()>,
}

#[derive(Default)]
struct Sessions {
    /// Oldest first.
    open: Vec<Arc<SessionHandle>>,
    ended_totals: Totals,
}

impl SessionRegistry {
    pub(crate) fn list_sessions(&self) -> Vec<Arc<SessionHandle>> {
        self.sessions.lock().open.clone()
    }

    /// Whether any session is receiving entries for the active boards.
    pub(crate) fn has_backlog(&self) -> bool {
        self.list_sessions().iter().any(|session| session.state.borrow().progress.is_receiving_backlog)
    }

    pub(crate) fn count_sessions(&self) -> usize {
        self.sessions.lock().open.len()
    }

    pub(crate) fn watch_sessions(&self) -> watch::Receiver<()> {
        self.changes.subscribe()
    }

    pub(crate) fn count_rejection(&self) {
        self.sessions.lock().ended_totals.rejected_connection_count += 1;
    }

    /// The fields of [`Totals`] that concern connections.
    pub(crate) fn get_totals(&self) -> Totals {
        let sessions = self.sessions.lock();
        let mut totals = sessions.ended_totals.clone();
        sessions.open.iter().for_each(|session| session.add_to(&mut totals));
        totals
    }

    /// Hands a redial to the session that `request` names. Without one, the connection is closed.
    pub(crate) fn continue_session(&self, connection: Connection, request: RedialRequest) {
        let sessions = self.sessions.lock();
        let mut of_peer =
            sessions.open.iter().filter(|session| session.peer.device == connection.peer.device);
        if let Some(session) = of_peer.find(|session| session.token == request.token) {
            let _ = session.redials.try_send((connection, request));
        }
    }

    pub(super) fn register(
        &self,
        (connection, redials): (&Connection, mpsc::Sender<(Connection, RedialRequest)>),
        kind: SessionKind,
        options: SyncOptions,
        start: Instant,
        cancellation: CancellationToken,
    ) -> Arc<SessionHandle> {
        let handle = Arc::new(SessionHandle {
            id: self.next_id.fetch_add(1, Ordering::Relaxed),
            peer: connection.peer.clone(),
            kind,
            cancellation,
            options,
            addresses: Mutex::new((connection.local_address, connection.address)),
            token: connection.token,
            redials,
            redial_count: AtomicU64::new(0),
            round_trip: connection.round_trip,
            dial_duration: connection.dial_duration,
            start,
            counts: connection.counts.clone(),
            state: watch::Sender::default(),
        });
        let open = &mut self.sessions.lock().open;
        open.push(handle.clone());
        let same_peer = open.iter().rev().filter(|session| session.peer.device == handle.peer.device);
        same_peer.skip(MAX_SESSIONS_PER_PEER).for_each(|session| session.cancellation.cancel());
        self.changes.send_replace(());
        handle
    }

    pub(super) fn unregister(&self, handle: &Arc<SessionHandle>, end_reason: String) {
        let mut sessions = self.sessions.lock();
        sessions.open.retain(|session| !Arc::ptr_eq(session, handle));
        handle.add_to(&mut sessions.ended_totals);
        drop(sessions);
        handle.state.send_modify(|state| state.end_reason = Some(end_reason));
        self.changes.send_replace(());
    }
}
