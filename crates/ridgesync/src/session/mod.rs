//! Runs the protocol's sessions on authenticated connections.

mod compute_pool;
mod driver;
mod engine;
mod own_revocation;
mod parallel_codec;
mod redial;
mod registry;
mod slow_input;
mod transport;
mod work_queue;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ridgesync_core::{Hub, ProtocolPath, Tuning};
use tokio::sync::{mpsc, watch};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use self::compute_pool::ComputePool;
use self::parallel_codec::ParallelCodec;
pub(crate) use self::redial::RedialRequest;
pub(crate) use self::registry::{SessionHandle, SessionRegistry};
use self::work_queue::WorkQueue;
use crate::attachments::Attachments;
use crate::clock::Clock;
use crate::config::get_core_count;
use crate::identity::FleetTrust;
use crate::links::LinkLog;
use crate::net::Connection;
use crate::writer::Writer;
use crate::{DeviceInfo, NodeConfig, SessionKind, SyncOptions};

/// Each thread keeps an allocator arena, and a tablet has few busy sessions.
const MAX_TABLET_PLANNER_COUNT: usize = 3;

/// A planner holds the difference and the models of a catch-up, beside its entries. So this bounds an archive's memory
/// on any machine (journal/decisions/catch-up-cpu.md).
const MAX_ARCHIVE_PLANNER_COUNT: usize = 16;

/// A catch-up waits, or costs more bytes, if the others hold most of `Tuning::max_planned_bytes`. So that is at least
/// this much for each planner.
const PLANNED_BYTES_PER_PLANNER: usize = 64 << 20;

/// The writer applies all uploads that it has before it answers any. With few, the planners start on the first ones at once,
/// and another archive stores the repairs as fast as they arise (journal/decisions/archive-queue.md).
const MAX_UPLOAD_COUNT: usize = 4;

/// A session takes each redial at once, and a dialer has one attempt at a time.
const MAX_QUEUED_REDIAL_COUNT: usize = 4;

/// What the sessions of one node share.
pub(crate) struct SessionHost {
    pub writer: Writer,
    pub clock: Arc<Clock>,
    pub trust: FleetTrust,
    pub registry: SessionRegistry,
    pub links: LinkLog,
    pub attachments: Arc<Attachments>,
    pub own_revocation: own_revocation::OwnRevocation,
    /// See [`NodeConfig::is_courier`].
    is_courier: bool,
    device: ridgesync_core::DeviceId,
    device_name: String,
    pub tasks: TaskTracker,
    pub silence_timeout: Duration,
    codec: Arc<ParallelCodec>,
    pub hub: Hub,
    hub_version: watch::Sender<u64>,
    compute_pool: ComputePool,
    work_queue: WorkQueue,
    /// Limits the uploads that the writer has at once.
    upload_queue: WorkQueue,
}

impl SessionHost {
    pub(crate) fn new(
        writer: Writer,
        clock: Arc<Clock>,
        trust: FleetTrust,
        config: &NodeConfig,
        info: &DeviceInfo,
    ) -> std::io::Result<Self> {
        let planner_count = count_planners(info.is_archive);
        let hub_version = watch::Sender::new(0);
        let wakeups = hub_version.clone();
        let wake_sessions = move || wakeups.send_modify(|_| ());
        let release_space = writer.create_space_releaser();
        let attachments = Attachments::load(config, info, clock.clone(), wake_sessions, release_space);
        Ok(Self {
            attachments: Arc::new(attachments),
            writer,
            clock,
            trust,
            registry: SessionRegistry::default(),
            links: LinkLog::new(&config.data_directory, config.uplink_quota_bytes),
            own_revocation: own_revocation::OwnRevocation::load(&config.data_directory),
            device: info.device,
            device_name: info.name.clone(),
            is_courier: config.is_courier,
            tasks: TaskTracker::new(),
            silence_timeout: config.silence_timeout,
            codec: Arc::new(ParallelCodec::new(planner_count)),
            hub: Hub::default(),
            hub_version,
            compute_pool: ComputePool::start(planner_count + 1)?,
            work_queue: WorkQueue::new(planner_count),
            upload_queue: WorkQueue::with_fixed_count(MAX_UPLOAD_COUNT),
        })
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
        let (redial_sender, redials) = mpsc::channel(MAX_QUEUED_REDIAL_COUNT);
        let handle = self.registry.register((&connection, redial_sender), kind, options, start, cancellation);
        self.tasks.spawn(driver::run_session(self.clone(), (connection, redials), handle.clone()));
        handle
    }

    /// Adds the bytes of `session` so far to the link log.
    fn record_usage(&self, session: &SessionHandle, has_ended: bool) {
        self.links.record_session(session.id, session.get_link_usage(), has_ended, self.clock.now().wall_s);
    }

    /// How often sessions have taken each named path of the protocol.
    pub(crate) fn count_paths(&self) -> BTreeMap<String, u64> {
        ProtocolPath::ALL
            .iter()
            .map(|&path| (path.label().to_owned(), self.hub.get_path_count(path)))
            .collect()
    }

    /// Wakes the other sessions if one has changed what they share.
    pub(crate) fn publish_hub_version(&self) {
        self.hub_version.send_if_modified(|published| {
            let version = self.hub.version();
            std::mem::replace(published, version) != version
        });
    }
}

/// The thresholds of a device on this machine.
pub(crate) fn create_tuning(is_archive: bool) -> Tuning {
    let mut tuning = Tuning::default();
    let planner_bytes = PLANNED_BYTES_PER_PLANNER.saturating_mul(count_planners(is_archive));
    tuning.max_planned_bytes = tuning.max_planned_bytes.max(planner_bytes);
    tuning
}

/// The number of sessions that may plan or encode at once.
fn count_planners(is_archive: bool) -> usize {
    get_core_count().min(if is_archive { MAX_ARCHIVE_PLANNER_COUNT } else { MAX_TABLET_PLANNER_COUNT })
}
