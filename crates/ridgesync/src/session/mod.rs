//! Runs the protocol's sessions on authenticated connections.

mod driver;
mod engine;
mod registry;
mod transport;

use std::sync::Arc;
use std::time::{Duration, Instant};

use ridgesync_core::Hub;
use tokio::sync::{Semaphore, watch};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

pub(crate) use self::registry::{SessionHandle, SessionRegistry};
use crate::clock::Clock;
use crate::config::get_core_count;
use crate::identity::FleetTrust;
use crate::net::Connection;
use crate::writer::Writer;
use crate::{SessionKind, SyncOptions};

/// Each permit can keep a thread and its allocator arena alive, and a tablet has few busy sessions.
const MAX_TABLET_PERMIT_COUNT: usize = 4;

/// What the sessions of one node share.
pub(crate) struct SessionHost {
    pub writer: Writer,
    pub clock: Arc<Clock>,
    pub trust: FleetTrust,
    pub registry: SessionRegistry,
    pub tasks: TaskTracker,
    pub silence_timeout: Duration,
    hub: Hub,
    hub_version: watch::Sender<u64>,
    /// One permit a core. Each call into the protocol holds one.
    compute_permits: Arc<Semaphore>,
    /// A session that is not streaming entries takes one of these first. So when hundreds of sessions
    /// begin at once, their planning does not queue ahead of the frames of those that have begun.
    planning_permits: Arc<Semaphore>,
}

impl SessionHost {
    pub(crate) fn new(
        writer: Writer,
        clock: Arc<Clock>,
        trust: FleetTrust,
        silence_timeout: Duration,
        is_archive: bool,
    ) -> Self {
        let permit_count =
            get_core_count().clamp(2, if is_archive { usize::MAX } else { MAX_TABLET_PERMIT_COUNT });
        Self {
            writer,
            clock,
            trust,
            registry: SessionRegistry::default(),
            tasks: TaskTracker::new(),
            silence_timeout,
            hub: Hub::default(),
            hub_version: watch::Sender::new(0),
            compute_permits: Arc::new(Semaphore::new(permit_count)),
            planning_permits: Arc::new(Semaphore::new(permit_count)),
        }
    }

    /// Runs a session on a task of its own, until it ends or `cancellation` is cancelled. `start` is when
    /// dialing or accepting began.
    pub(crate) fn spawn_session(
        self: &Arc<Self>,
        connection: Connection,
        kind: SessionKind,
        options: SyncOptions,
        start: Instant,
        cancellation: CancellationToken,
    ) -> Arc<SessionHandle> {
        self.writer.record_peer_name(connection.peer.device, &connection.peer.name);
        let handle = self.registry.register(&connection, kind, options, start, cancellation);
        self.tasks.spawn(driver::run_session(self.clone(), connection, handle.clone()));
        handle
    }

    /// Wakes the other sessions if one has changed what they share.
    fn publish_hub_version(&self) {
        self.hub_version.send_if_modified(|published| {
            let version = self.hub.version();
            std::mem::replace(published, version) != version
        });
    }
}
