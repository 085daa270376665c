//! The one thread that changes the replica, and the handle that queues work for it.

mod event_loop;
mod request;

use std::collections::BTreeMap;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use parking_lot::Mutex;
use ridgesync_core::store::StoreError;
use ridgesync_core::{Delivery, DeviceId, ReplicaConfig, ReplicaError, SignedNotice};
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

use self::event_loop::{EventLoop, MAX_ATTEMPT_COUNT};
pub(crate) use self::request::WriteContext;
use self::request::{IngestJob, LocalWriteFn, MaintenanceRequest, Reply, Request, split_deliveries};
use crate::changes::Publisher;
use crate::clock::Clock;
use crate::restricted::BoardAccess;
use crate::storage::{DirectoryLock, Storage, StorageCounts, UnsavedRevocations};
use crate::{Error, Result};

/// How long an attachment waits for the writer to release disk space.
const SPACE_RELEASE_TIMEOUT: Duration = Duration::from_secs(10);

/// Queues work for the writer thread. Dropping it stops the thread.
pub(crate) struct Writer {
    requests: Arc<mpsc::Sender<Request>>,
    pub publisher: Arc<Publisher>,
    pub counts: Arc<StorageCounts>,
    pub unsaved_revocations: Arc<UnsavedRevocations>,
    peer_names: Mutex<BTreeMap<DeviceId, String>>,
    exit: tokio::sync::Mutex<Option<oneshot::Receiver<Result<()>>>>,
}

impl Writer {
    /// Opens the replica on a new thread, which cancels `shutdown` when it ends for any reason.
    pub(crate) async fn start(
        lock: DirectoryLock,
        config: ReplicaConfig,
        access: Arc<BoardAccess>,
        clock: Arc<Clock>,
        shutdown: CancellationToken,
    ) -> Result<Self> {
        let unsaved_revocations = Arc::new(UnsavedRevocations::load(&lock.path)?);
        let (requests, request_receiver) = mpsc::channel();
        let (start_sender, start_receiver) = oneshot::channel();
        let (exit_sender, exit_receiver) = oneshot::channel();
        let run_thread = move || {
            let _shutdown_guard = shutdown.drop_guard();
            match Storage::open(lock, config, access, clock.clone()) {
                Ok(mut storage) => {
                    for violation in storage.replica().list_invariant_violations() {
                        tracing::error!(violation, "the stored state breaks an invariant");
                    }
                    let (publisher, counts) = (storage.publisher().clone(), storage.counts().clone());
                    let _ = start_sender.send(Ok((publisher, counts, storage.load_peer_names())));
                    let _ = exit_sender.send(EventLoop::new(storage, clock).run(request_receiver));
                }
                Err(error) => drop(start_sender.send(Err(error))),
            }
        };
        std::thread::Builder::new()
            .name("ridgesync-writer".into())
            .spawn(run_thread)
            .map_err(|cause| Error::Io { action: "start the writer thread".into(), cause })?;
        let (publisher, counts, peer_names) = start_receiver.await.map_err(|_| Error::Panicked)??;
        let peer_names = Mutex::new(peer_names.into_iter().collect());
        Ok(Self {
            requests: Arc::new(requests),
            publisher,
            counts,
            unsaved_revocations,
            peer_names,
            exit: Some(exit_receiver).into(),
        })
    }

    /// Runs `write` ahead of all background work, and returns its result once it is durable.
    pub(crate) async fn write<T: Send + 'static>(
        &self,
        write: impl FnMut(WriteContext<'_>) -> Result<T, ReplicaError> + Send + 'static,
    ) -> Result<T> {
        self.write_once(None, write).await
    }

    /// Like [`Writer::write`], for a `write` that only returns the outcome of `request_id` if that has one. That
    /// result is durable already, so it is returned even if the flush fails.
    pub(crate) async fn write_once<T: Send + 'static>(
        &self,
        request_id: Option<String>,
        write: impl FnMut(WriteContext<'_>) -> Result<T, ReplicaError> + Send + 'static,
    ) -> Result<T> {
        self.queue_write(request_id, false, write).await
    }

    /// Like [`Writer::write_once`], for a `write` of alerts. It can overtake the others.
    pub(crate) async fn write_alert<T: Send + 'static>(
        &self,
        request_id: Option<String>,
        write: impl FnMut(WriteContext<'_>) -> Result<T, ReplicaError> + Send + 'static,
    ) -> Result<T> {
        self.queue_write(request_id, true, write).await
    }

    async fn queue_write<T: Send + 'static>(
        &self,
        request_id: Option<String>,
        is_alert: bool,
        write: impl FnMut(WriteContext<'_>) -> Result<T, ReplicaError> + Send + 'static,
    ) -> Result<T> {
        self.call(|reply| {
            Request::Local(Box::new(LocalWriteFn { write, request_id, is_alert, result: None, reply }))
        })
        .await
    }

    /// Returns once `deliveries` are applied as far as possible, durable and published.
    pub(crate) async fn ingest(&self, deliveries: Vec<Delivery>, generation: Option<u64>) -> Result<()> {
        self.call(|reply| {
            Request::Ingest(IngestJob { units: split_deliveries(deliveries), generation, reply })
        })
        .await
    }

    /// Ingests `notices` by themselves, after the deliveries around them have failed. Their revocations take effect even if
    /// this fails too.
    pub(crate) async fn ingest_notices(&self, notices: Vec<SignedNotice>) {
        if !notices.is_empty() && self.ingest(vec![Delivery::Notices(notices.clone())], None).await.is_err() {
            notices.iter().for_each(|signed| self.unsaved_revocations.insert(signed));
        }
    }

    /// Queues `deliveries` like [`Writer::ingest`], without waiting for the result.
    pub(crate) fn schedule_ingest(&self, deliveries: Vec<Delivery>, generation: Option<u64>) {
        let job = IngestJob { units: split_deliveries(deliveries), generation, reply: oneshot::channel().0 };
        let _ = self.requests.send(Request::Ingest(job));
    }

    /// A maintenance that finds damage is repeated after the recovery from it.
    pub(crate) async fn maintain(&self, is_compaction: bool) -> Result<()> {
        let maintain =
            || self.call(|reply| Request::Maintain(MaintenanceRequest { is_compaction, reply: Some(reply) }));
        for _ in 1..MAX_ATTEMPT_COUNT {
            match maintain().await {
                Err(Error::Store(StoreError::Damaged(_) | StoreError::DamagedEntries(_))) => {}
                result => return result,
            }
        }
        maintain().await
    }

    pub(crate) fn schedule_maintenance(&self) {
        let _ =
            self.requests.send(Request::Maintain(MaintenanceRequest { is_compaction: false, reply: None }));
    }

    /// Starts recovery if `error`, from a reader of the store of `generation`, can be damage or a removed file.
    pub(crate) fn report_read_error(&self, error: &StoreError, generation: u64) {
        if matches!(
            error,
            StoreError::Damaged(_)
                | StoreError::DamagedEntries(_)
                | StoreError::Unreadable(_)
                | StoreError::Io(_)
        ) {
            let _ = self.requests.send(Request::Recover { error: error.clone(), generation });
        }
    }

    /// Returns a blocking function that frees a number of bytes of the disk, if the storage can do without them.
    pub(crate) fn create_space_releaser(&self) -> impl Fn(u64) + Send + Sync + use<> {
        let requests = Arc::downgrade(&self.requests);
        move |missing_bytes| {
            let (reply, receiver) = mpsc::channel();
            let request = Request::ReleaseSpace { missing_bytes, reply };
            if requests.upgrade().is_some_and(|requests| requests.send(request).is_ok()) {
                let _ = receiver.recv_timeout(SPACE_RELEASE_TIMEOUT);
            }
        }
    }

    pub(crate) fn list_peer_names(&self) -> BTreeMap<DeviceId, String> {
        self.peer_names.lock().clone()
    }

    pub(crate) fn get_peer_name(&self, device: DeviceId) -> Option<String> {
        self.peer_names.lock().get(&device).cloned()
    }

    /// Remembers `name`, and stores it at the next maintenance or at shutdown.
    pub(crate) fn record_peer_name(&self, device: DeviceId, name: &str) {
        if self.peer_names.lock().insert(device, name.to_owned()).as_deref() != Some(name) {
            let _ = self.requests.send(Request::SavePeerName(device, name.to_owned()));
        }
    }

    /// Finishes the queued local writes, writes a save point and closes the store. The first call returns
    /// the error that ended the thread, if any.
    pub(crate) async fn stop(&self) -> Result<()> {
        let _ = self.requests.send(Request::Stop);
        let mut exit = self.exit.lock().await;
        let Some(receiver) = exit.as_mut() else { return Ok(()) };
        let result = receiver.await.unwrap_or(Err(Error::Panicked));
        *exit = None;
        result
    }

    async fn call<T>(&self, build_request: impl FnOnce(Reply<T>) -> Request) -> Result<T> {
        let (reply, receiver) = oneshot::channel();
        self.requests.send(build_request(reply)).map_err(|_| Error::ShutDown)?;
        receiver.await.map_err(|_| Error::ShutDown)?
    }
}
