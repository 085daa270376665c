//! The handle of a running device.

mod access_groups;
mod activity;
mod alerts;
mod assignments;
mod attachment_fields;
mod attachments;
mod boards;
mod bundles;
mod devices;
mod dialer;
mod disk_usage;
mod history;
mod joining;
mod link_usage;
mod listener;
mod neighbors;
mod peer_file;
mod peers;
mod queries;
mod sealer;
mod signatures;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::{Mutex, Once};
use ridgesync_core::Tuning;
use ridgesync_core::items::{ItemIdGenerator, Operation};
use ridgesync_core::store::StoreError;
use ridgesync_core::{
    BoardId, Cursor, Delivery, DeviceId, Dot, Precondition, ReplicaConfig, RequestOutcome, SignedNotice, View,
};
use tokio::runtime::Handle;
use tokio::task::JoinHandle;
use tokio_util::sync::{CancellationToken, DropGuard};

pub use self::activity::ActivityWatcher;
pub use self::alerts::AlertSubscription;
use self::dialer::JoinStep;
use self::peers::Peers;
use crate::assignments::AssignmentFollower;
use crate::changes::PublishedState;
use crate::clock::Clock;
use crate::history::HistoryIndex;
use crate::identity::{DeviceSigner, Identity};
use crate::net::{Discovery, Endpoint, Listener, list_peer_addresses};
use crate::restricted::{BoardAccess, WriteGuard};
use crate::session::SessionHost;
use crate::storage::DirectoryLock;
use crate::supervisor::Supervisor;
use crate::system_random::generate_random;
use crate::writer::Writer;
use crate::{
    CursorExpired, DeviceInfo, Error, NodeConfig, NodeStatus, PeerConfig, Result, SessionStatus,
    Subscription, SyncOptions, SyncReport, Totals, WaitingCounts, query,
};

/// A running device. Clones share it, and it stops when the last is dropped.
///
/// Reads use [`Node::view`] and never wait. Writes return once they are synced to disk, and never wait for
/// the network. A write whose future is dropped after its first poll may still take effect.
#[derive(Clone)]
pub struct Node(Arc<NodeState>);

struct NodeState {
    info: DeviceInfo,
    signer: DeviceSigner,
    access: Arc<BoardAccess>,
    assignments: Arc<AssignmentFollower>,
    data_directory: PathBuf,
    listen_address: SocketAddr,
    listen_error: tokio::sync::watch::Receiver<Option<String>>,
    network: Arc<Network>,
    peers: Peers,
    commit_count: AtomicU64,
    item_ids: Mutex<ItemIdGenerator>,
    /// It changes with each restore, and with each reboot, which can hide one.
    verified_period: u64,
    history_index: Arc<HistoryIndex>,
    has_sealer: bool,
    query_dispatcher: Arc<query::Dispatcher>,
    final_link_save: Once,
    _shutdown_guard: DropGuard,
}

/// What the tasks that accept and dial share.
struct Network {
    host: Arc<SessionHost>,
    endpoint: Endpoint,
    /// Signals each call of [`Node::notify_network_changed`].
    changes: tokio::sync::watch::Sender<()>,
    shutdown: CancellationToken,
    supervisor: Supervisor,
    runtime: Handle,
}

impl Node {
    /// Locks and opens the data directory, recovers it if it is damaged, and starts listening. The node
    /// runs its tasks on the current tokio runtime.
    pub async fn start(mut config: NodeConfig) -> Result<Self> {
        // The store opens files later, when the process may have another working directory.
        config.data_directory = std::path::absolute(Path::new(".").join(&config.data_directory))
            .map_err(Error::for_path("resolve", &config.data_directory))?;
        config.peers.iter().try_for_each(PeerConfig::validate)?;
        let identity = Identity::load(&config.data_directory)?;
        let info = identity.info.clone();
        let signer = DeviceSigner::new(&identity)
            .map_err(|reason| Error::invalid_file(&config.data_directory, reason))?;
        let access = Arc::new(BoardAccess::new(info.device, identity.seed));
        let item_ids = Mutex::new(ItemIdGenerator::new(info.device));
        let lock = DirectoryLock::acquire(&config.data_directory)?;
        let listener = Listener::bind(config.listen_address)
            .map_err(|cause| Error::Io { action: format!("listen on {}", config.listen_address), cause })?;
        let (listen_address, listen_error) = (listener.address(), listener.watch_error());

        let (clock, shutdown) = (Arc::new(Clock::new(config.clock_offset_s)), CancellationToken::new());
        let (lineage, lineage_evidence) = crate::lineage::renew_lineage(&config.data_directory, &info);
        let replica_config = ReplicaConfig {
            relay_budget_bytes: config.relay_budget_bytes,
            retention_s: config.retention_s,
            min_coalesced_count: config.min_coalesced_count,
            tuning: Tuning {
                uses_epochs: config.uses_epochs,
                ..crate::session::create_tuning(info.is_archive)
            },
            lineage,
            lineage_evidence,
            ..ReplicaConfig::new(info.device, info.is_archive, generate_random())
        };
        let writer =
            Writer::start(lock, replica_config, access.clone(), clock.clone(), shutdown.clone()).await?;
        let (publisher, unsaved_revocations) = (writer.publisher.clone(), writer.unsaved_revocations.clone());
        let is_revoked = Box::new(move |device| {
            publisher.get_state().view.is_revoked(device) || unsaved_revocations.contains(device)
        });
        let endpoint = Endpoint::new(&identity, is_revoked, config.silence_timeout)
            .map_err(|reason| Error::invalid_file(&config.data_directory, reason))?;
        let host = SessionHost::new(writer, clock, identity.trust, &config, &info)
            .map(Arc::new)
            .map_err(|cause| Error::Io { action: "start the compute threads".into(), cause })?;
        attachments::start_attachments(&host, lineage, access.clone());
        let network = Arc::new(Network {
            host,
            endpoint,
            changes: Default::default(),
            shutdown: shutdown.clone(),
            supervisor: Supervisor::new(shutdown.clone()),
            runtime: Handle::current(),
        });

        let has_sealer = config.uses_epochs && info.is_archive;
        if has_sealer {
            let run_sealer = sealer::create_sealer_task(network.clone(), config.data_directory.clone());
            network.spawn_task(shutdown.clone(), run_sealer);
        }
        let accept = listener::accept_connections(network.clone(), listener, config.relay_on_accept);
        network.spawn_task(shutdown.clone(), accept);
        if config.is_discovery_enabled {
            let discovery = Discovery::start(info.clone(), listen_address, listen_error.clone());
            let connect = neighbors::connect_neighbors(network.clone(), discovery, info.device);
            network.spawn_task(shutdown.clone(), connect);
        }
        let history_index = Arc::new(HistoryIndex::new(&config.data_directory));
        if info.is_archive {
            network.spawn_task(
                shutdown.clone(),
                history::keep_index_current(network.clone(), history_index.clone()),
            );
        }
        network.spawn_task(shutdown.clone(), link_usage::save_link_usage(network.clone()));
        network.spawn_task(
            shutdown.clone(),
            access_groups::refresh_decrypted_boards(network.clone(), access.clone()),
        );
        network.spawn_task(shutdown.clone(), attachments::maintain_attachments(network.clone()));
        network.spawn_task(shutdown.clone(), attachments::follow_references(network.clone()));
        let assignments = AssignmentFollower::load(
            network.host.clone(),
            access.clone(),
            &config.data_directory,
            shutdown.clone(),
        );
        network.spawn_task(shutdown.clone(), assignments.clone().follow_views());
        let published_states = network.host.writer.publisher.watch_states();
        let query_dispatcher = query::Dispatcher::new(
            published_states,
            access.clone(),
            Handle::current(),
            shutdown.clone(),
            network.supervisor.clone(),
        );
        let node = Self(Arc::new(NodeState {
            info,
            signer,
            access,
            assignments,
            peers: Peers::load(&config.data_directory),
            data_directory: config.data_directory,
            listen_address,
            listen_error,
            network,
            commit_count: AtomicU64::new(0),
            item_ids,
            verified_period: lineage_evidence.verified_period,
            history_index,
            has_sealer,
            query_dispatcher,
            final_link_save: Once::new(),
            _shutdown_guard: shutdown.drop_guard(),
        }));
        node.add_initial_peers(config.peers)?;
        Ok(node)
    }

    /// Ends the sessions and subscriptions, finishes the queued writes and unlocks the data directory.
    ///
    /// If the node has stopped by itself, the first call returns why.
    pub async fn shutdown(&self) -> Result<()> {
        self.0.network.shutdown.cancel();
        self.host().tasks.close();
        self.host().tasks.wait().await;
        // After the first call, another node may have locked the directory.
        self.0.final_link_save.call_once(|| self.host().links.save());
        self.writer().stop().await.and(self.0.network.supervisor.check_tasks())
    }

    /// Waits until shutdown has begun: by [`Node::shutdown`], or because a damaged store cannot be rebuilt.
    pub async fn wait_for_shutdown(&self) {
        self.0.network.shutdown.cancelled().await;
    }

    /// This device.
    pub fn info(&self) -> &DeviceInfo {
        &self.0.info
    }

    /// Where peers connect, with the actual port.
    pub fn listen_address(&self) -> SocketAddr {
        self.0.listen_address
    }

    /// The directory that the node has locked.
    pub fn data_directory(&self) -> &Path {
        &self.0.data_directory
    }

    /// The latest durable state, with every acknowledged write. It is immutable and cheap to keep.
    ///
    /// Restricted boards are decrypted in it, or absent without their grant. The first call after they have changed does that.
    pub fn view(&self) -> View {
        self.0.access.present_view(self.get_stored_view())
    }

    /// Like [`Node::view`], as the engine has it.
    fn get_stored_view(&self) -> View {
        self.writer().publisher.get_state().view
    }

    /// Follows the changes after `after`, the cursor of a view or of a change, or from now if it is `None`.
    pub fn subscribe(&self, after: Option<Cursor>) -> Result<Subscription, CursorExpired> {
        self.writer().publisher.subscribe(after, self.0.access.clone(), self.0.network.shutdown.clone())
    }

    /// Creates a board, which is active here at once.
    pub async fn create_board(&self, name: impl Into<String>) -> Result<BoardId> {
        self.create_board_once(name, None).await
    }

    /// Like [`Node::create_board`]. A repeated `request_id` returns the first board and writes nothing.
    pub async fn create_board_once(
        &self,
        name: impl Into<String>,
        request_id: Option<String>,
    ) -> Result<BoardId> {
        self.create_board_in_group(name, None, request_id).await
    }

    /// Joins and leaves boards. A joined board is `joining` until a meeting brings its data.
    pub async fn change_replica_set(&self, join: Vec<BoardId>, leave: Vec<BoardId>) -> Result<()> {
        self.change_replica_set_with(join, leave, None).await
    }

    /// Like [`Node::change_replica_set`], with the [`SyncOptions::keep_closed`] of the boards `join`.
    pub async fn change_replica_set_with(
        &self,
        join: Vec<BoardId>,
        leave: Vec<BoardId>,
        keep_closed: Option<bool>,
    ) -> Result<()> {
        self.0.assignments.check_leave(&leave)?;
        let access = self.0.access.clone();
        let write = self.writer().write(move |mut context| {
            WriteGuard::new(&access, context.replica, None)?.check_join(&join)?;
            context.replica.change_replica_set(&join, &leave)?;
            match keep_closed {
                Some(keep_closed) => context.replica.set_keep_closed(&join, keep_closed)?,
                None => context.replica.date_joins(&join, context.now)?,
            }
            context.schedule_advance();
            Ok(())
        });
        write.await
    }

    /// Commits one transaction and returns its id. A repeated `request_id` returns the first id and writes
    /// nothing. Concurrent calls run in the order of their first poll, and share one disk sync.
    pub async fn commit(&self, operations: Vec<Operation>, request_id: Option<String>) -> Result<Dot> {
        self.commit_if(operations, Vec::new(), request_id).await
    }

    /// Like [`Node::commit`], but fails with `precondition_failed` unless this device shows the values in
    /// `preconditions`. No other write can fall between the check and the transaction.
    pub async fn commit_if(
        &self,
        operations: Vec<Operation>,
        preconditions: Vec<Precondition>,
        request_id: Option<String>,
    ) -> Result<Dot> {
        self.commit_if_match(operations, preconditions, Vec::new(), request_id).await
    }

    /// Like [`Node::commit_if`]. The item of each operation must also have the element of `tags` with the same index.
    pub async fn commit_if_match(
        &self,
        operations: Vec<Operation>,
        preconditions: Vec<Precondition>,
        tags: Vec<String>,
        request_id: Option<String>,
    ) -> Result<Dot> {
        // The last reference stays with the caller, so that the writer thread does not spend its time freeing them.
        let operations = Arc::new(operations);
        let (shared, access) = (operations.clone(), self.0.access.clone());
        let write = self.writer().write_once(request_id.clone(), move |context| {
            let guard = WriteGuard::for_transaction(
                &access,
                context.replica,
                request_id.as_deref(),
                (&shared, &preconditions),
            )?;
            let sealed = guard.seal_operations(&shared)?;
            let tags = guard.check_tags(context.replica, &shared, tags.clone())?;
            context.replica.check_item_tags(&shared, &tags, request_id.as_deref())?;
            let preconditions = guard.check_preconditions(context.replica, &preconditions)?;
            drop(guard);
            context.replica.commit_if(&sealed, &preconditions, request_id.as_deref(), context.now)
        });
        let write = self.track_references(operations, write);
        write.await.inspect(|_| _ = self.0.commit_count.fetch_add(1, Ordering::Relaxed))
    }

    /// Commits `creates` as an import. See [`ridgesync_core::Replica::commit_import`].
    pub(crate) async fn commit_import(&self, creates: Vec<Operation>, allow_oversized: bool) -> Result<Dot> {
        let limits = ridgesync_core::items::limits::SizeLimits::new(allow_oversized);
        let access = self.0.access.clone();
        let write = self.writer().write_once(None, move |context| {
            let creates = WriteGuard::for_transaction(&access, context.replica, None, (&creates, &[]))?
                .seal_operations(&creates)?;
            context.replica.commit_import_with_limits(&creates, limits, context.now)
        });
        write.await.inspect(|_| _ = self.0.commit_count.fetch_add(1, Ordering::Relaxed))
    }

    /// Returns an id for a new item. No other device generates it, and it syncs in far fewer bytes than a UUID.
    pub fn generate_item_id(&self) -> String {
        self.0.item_ids.lock().generate_id(self.host().clock.now().wall_s, generate_random())
    }

    /// Returns the outcome of the write with `request_id`, or `None` if it has not taken effect so far.
    pub async fn find_request(&self, request_id: String) -> Result<Option<RequestOutcome>> {
        self.writer()
            .write_once(Some(request_id.clone()), move |context| context.replica.find_request(&request_id))
            .await
    }

    /// Returns what became of the write with `request_id`. If it has not taken effect, it never will.
    pub async fn resolve_request(&self, request_id: String) -> Result<RequestOutcome> {
        self.writer()
            .write_once(Some(request_id.clone()), move |context| context.replica.resolve_request(&request_id))
            .await
    }

    /// Runs one meeting with the device at `address`, which is `HOST:PORT`. With `relay` off, it downloads
    /// only what this device's boards need.
    ///
    /// It is an error only if no session starts. If the link drops, the report is not `complete`, and every
    /// whole frame has been stored and applied. Dropping the future ends the meeting.
    pub async fn sync(&self, address: &str, relay: bool) -> Result<SyncReport> {
        self.run_meeting(address, SyncOptions { relay, ..SyncOptions::default() }, JoinStep::default(), None)
            .await
    }

    /// Like [`Node::sync`]. Calls `on_progress` ten times a second, when the boards become current, and last.
    pub async fn sync_with_options(
        &self,
        address: &str,
        options: SyncOptions,
        mut on_progress: impl FnMut(SessionStatus) + Send,
    ) -> Result<SyncReport> {
        self.run_meeting(address, options, JoinStep::default(), Some(&mut on_progress)).await
    }

    async fn run_meeting(
        &self,
        address: &str,
        options: SyncOptions,
        join_step: JoinStep,
        on_progress: Option<&mut (dyn FnMut(SessionStatus) + Send)>,
    ) -> Result<SyncReport> {
        let options = self.apply_link_settings(address, options);
        let report = self.run_sessions(address, options, join_step, on_progress).await?;
        let read_status = |published: &PublishedState| published.view.get_status(&published.reader);
        let status = match self.read_store(read_status).await {
            // A meeting that a shutdown has ended still has its report.
            Err(Error::ShutDown) => {
                let published = self.writer().publisher.get_state();
                let read = self.0.network.runtime.spawn_blocking(move || read_status(&published));
                read.await.map_err(|_| Error::Panicked)??
            }
            result => result?,
        };
        let attachments = self.get_attachment_usage().await?;
        let waiting = WaitingCounts {
            unarchived_attachment_count: attachments.unarchived_count,
            undelivered_attachment_count: attachments.undelivered_count,
            requested_attachment_count: attachments.requested_count,
            missing_attachment_count: attachments.missing_count,
            held_back_count: status.held_back_count,
            joining_board_count: status.joining_board_count,
            needs_snapshots: status.needs_snapshots,
            unarchived_count: status.unarchived_count,
            unarchived_alert_count: status.unarchived_alert_count,
            unarchived_acknowledgement_count: status.unarchived_acknowledgement_count,
            undelivered_count: status.undelivered_count,
            current_as_of_s: self.hide_future_time(status.current_as_of_s),
        };
        Ok(SyncReport { waiting, ..report })
    }

    /// The open sessions, oldest first.
    pub fn list_sessions(&self) -> Vec<SessionStatus> {
        let has_backlog = self.host().registry.has_backlog();
        self.host().registry.list_sessions().iter().map(|session| session.get_status(has_backlog)).collect()
    }

    /// The name of `device`, if it is this device or one that this device has met, has a report of, or has asked a peer about.
    pub fn get_peer_name(&self, device: DeviceId) -> Option<String> {
        ridgesync_core::DeviceNames::get_name(self.host(), device)
    }

    /// Reports on the boards, the sessions and the disk.
    pub async fn get_status(&self) -> Result<NodeStatus> {
        let (directory, attachments) = (self.0.data_directory.clone(), self.host().attachments.clone());
        let access = self.0.access.clone();
        let read = self.read_store(move |published| {
            let usage = attachments.get_usage();
            let disk = disk_usage::measure_disk_usage(&directory, usage.used_bytes, published)?;
            let status = published.view.get_status(&published.reader)?;
            Ok((usage, access.present_status(&published.view, status), disk))
        });
        let (attachments, mut replica, disk) = read.await?;
        replica.current_as_of_s = self.hide_future_time(replica.current_as_of_s);
        let links = self.list_link_days(1).await?.pop().map(|day| day.links).unwrap_or_default();
        let counts = &self.writer().counts;
        Ok(NodeStatus {
            info: self.0.info.clone(),
            archive_disconnected_since_s: self.find_archive_disconnection_s(),
            is_revoked: self.host().own_revocation.is_recorded(),
            replica,
            listen_address: self.0.listen_address,
            listen_error: self.0.listen_error.borrow().clone(),
            peer_addresses: list_peer_addresses(self.0.listen_address),
            now_s: self.get_wall_s(),
            uptime_s: self.host().clock.now().monotonic_ms / 1000,
            clock_offset_s: self.clock_offset_s(),
            sessions: self.list_sessions(),
            live_peers: self.list_peers(),
            peer_failures: self.0.peers.list_failures(),
            saved_peers_error: self.0.peers.get_load_error(),
            links,
            uplink_quota_bytes: self.host().links.quota_bytes,
            device_names: self.writer().list_peer_names(),
            attachments,
            disk,
            epochs: self.0.has_sealer.then(|| crate::epochs::EpochStatus::new(&self.host().hub)),
            totals: Totals {
                commit_count: self.0.commit_count.load(Ordering::Relaxed),
                flush_count: counts.flush_count.load(Ordering::Relaxed),
                damage_count: counts.damage_count.load(Ordering::Relaxed),
                path_counts: self.host().count_paths(),
                ..self.host().registry.get_totals()
            },
        })
    }

    /// Drops all history that an archive has, as if it were past the retention period.
    pub async fn compact(&self) -> Result<()> {
        self.writer().maintain(true).await
    }

    /// Runs now what otherwise runs once a minute: eviction, delayed repairs and save points.
    pub async fn maintain(&self) -> Result<()> {
        self.writer().maintain(false).await
    }

    /// Stores a notice from [`sign_notice`](crate::sign_notice), which meetings then spread.
    pub async fn submit_notice(&self, notice: SignedNotice) -> Result<()> {
        self.submit_notices(vec![notice]).await
    }

    /// Like [`Node::submit_notice`]. If one of `notices` is refused, none is stored.
    pub async fn submit_notices(&self, notices: Vec<SignedNotice>) -> Result<()> {
        for notice in &notices {
            if !self.host().trust.is_authentic(notice) {
                let fleet = &self.0.info.fleet;
                return Err(Error::InvalidArgument(format!(
                    "signature is not from the authority of fleet {fleet}"
                )));
            }
            if let ridgesync_core::Notice::WriteOff { range } = notice.notice {
                self.read_store(move |published| {
                    Ok(published.view.check_write_off(&published.reader, range))
                })
                .await??;
            }
            tokio::task::consume_budget().await;
        }
        crate::restricted::check_renewals(&notices, self.get_stored_view().get_statements().iter())?;
        self.writer().ingest(vec![Delivery::Notices(notices)], None).await
    }

    /// The wall clock with its offset, in Unix seconds.
    pub fn get_wall_s(&self) -> u64 {
        self.host().clock.now().wall_s
    }

    /// Seconds added to the wall clock.
    pub fn clock_offset_s(&self) -> i64 {
        self.host().clock.offset_s()
    }

    /// Sets the seconds added to the wall clock, and schedules maintenance. Timeouts are not affected.
    pub fn set_clock_offset(&self, offset_s: i64) {
        self.host().clock.set_offset(offset_s);
        self.writer().schedule_maintenance();
    }

    /// Runs `read` on a blocking thread. If it finds damage, it runs again after the recovery.
    async fn read_store<T: Send + 'static>(
        &self,
        read: impl Fn(&PublishedState) -> Result<T, StoreError> + Clone + Send + 'static,
    ) -> Result<T> {
        let (mut remaining_attempt_count, mut last_error) = (3, None);
        loop {
            if self.0.network.shutdown.is_cancelled() {
                return Err(Error::ShutDown);
            }
            let (published, read) = (self.writer().publisher.get_state(), read.clone());
            let generation = published.generation;
            match self
                .0
                .network
                .runtime
                .spawn_blocking(move || read(&published))
                .await
                .map_err(|_| Error::Panicked)?
            {
                Err(error) if remaining_attempt_count > 1 => {
                    self.writer().report_read_error(&error, generation);
                    // Each damaged block is found, and dropped, by one attempt.
                    let is_new_damage =
                        matches!(error, StoreError::DamagedEntries(_)) && last_error.as_ref() != Some(&error);
                    remaining_attempt_count -= i32::from(!is_new_damage);
                    last_error = Some(error);
                }
                result => return Ok(result?),
            }
            self.writer().ingest(Vec::new(), None).await?;
        }
    }

    fn host(&self) -> &SessionHost {
        &self.0.network.host
    }

    fn writer(&self) -> &Writer {
        &self.host().writer
    }
}

impl Network {
    /// Runs `task` until `cancellation` is cancelled. Shutdown waits for it, and a panic in it stops the node.
    fn spawn_task(
        &self,
        cancellation: CancellationToken,
        task: impl Future<Output = ()> + Send + 'static,
    ) -> JoinHandle<()> {
        self.host.tasks.spawn_on(self.supervisor.clone().run_task(cancellation, task), &self.runtime)
    }
}
