//! The work that other threads queue for the writer thread.

use std::collections::VecDeque;

use ridgesync_core::store::StoreError;
use ridgesync_core::{Delivery, DeviceId, Replica, ReplicaError, Time};
use tokio::sync::oneshot;

use crate::{DiskStore, Result};

/// The entries that are ingested without a check for local writes in between, about 1 ms of work.
const INGEST_UNIT_LENGTH: usize = 2048;

pub(super) enum Request {
    Local(Box<dyn LocalWrite>),
    Ingest(IngestJob),
    Maintain(MaintenanceRequest),
    /// A reader of the store of `generation` failed.
    Recover {
        error: StoreError,
        generation: u64,
    },
    SavePeerName(DeviceId, String),
    /// An attachment lacks `missing_bytes` of disk space.
    ReleaseSpace {
        missing_bytes: u64,
        reply: std::sync::mpsc::Sender<()>,
    },
    Stop,
}

pub(super) type Reply<T> = oneshot::Sender<Result<T>>;

pub(super) struct MaintenanceRequest {
    pub is_compaction: bool,
    pub reply: Option<Reply<()>>,
}

/// What a local write runs on.
pub(crate) struct WriteContext<'a> {
    pub replica: &'a mut Replica<DiskStore>,
    pub now: Time,
    pub(super) needs_advance: &'a mut bool,
}

impl WriteContext<'_> {
    /// Schedules an advance after a change of the replica set, since a snapshot may now be usable.
    pub(crate) fn schedule_advance(&mut self) {
        *self.needs_advance = true;
    }
}

/// A write of this device's user.
pub(super) trait LocalWrite: Send {
    /// Stages the write and keeps its result. Runs again if the flush fails and the cause is removed.
    fn stage(&mut self, context: WriteContext<'_>) -> Result<(), StoreError>;

    /// If the store has an outcome for it, [`LocalWrite::stage`] returns that and stages nothing.
    fn get_request_id(&self) -> Option<&str>;

    /// An alert or its acknowledgement is outside the causal order, so it needs no copy of the log.
    fn is_alert(&self) -> bool;

    /// Sends the kept result if the flush succeeded, and otherwise its error.
    fn reply(self: Box<Self>, flush_result: Result<(), StoreError>);
}

pub(super) struct LocalWriteFn<T, F> {
    pub write: F,
    pub request_id: Option<String>,
    pub is_alert: bool,
    pub result: Option<Result<T, ReplicaError>>,
    pub reply: Reply<T>,
}

impl<T, F> LocalWrite for LocalWriteFn<T, F>
where
    T: Send,
    F: FnMut(WriteContext<'_>) -> Result<T, ReplicaError> + Send,
{
    fn stage(&mut self, context: WriteContext<'_>) -> Result<(), StoreError> {
        match self.result.insert((self.write)(context)) {
            Err(ReplicaError::Store(error)) => Err(error.clone()),
            _ => Ok(()),
        }
    }

    fn get_request_id(&self) -> Option<&str> {
        self.request_id.as_deref()
    }

    fn is_alert(&self) -> bool {
        self.is_alert
    }

    fn reply(self: Box<Self>, flush_result: Result<(), StoreError>) {
        let result = match flush_result {
            Ok(()) => {
                self.result.expect("a flush succeeds only after every write is staged").map_err(Into::into)
            }
            Err(error) => Err(error.into()),
        };
        drop(self.write);
        let _ = self.reply.send(result);
    }
}

/// What one session call delivered.
pub(super) struct IngestJob {
    pub units: VecDeque<Delivery>,
    /// The store that the session began on, or `None` if the deliveries suit any.
    pub generation: Option<u64>,
    pub reply: Reply<()>,
}

/// Splits `deliveries` into units that each take the writer thread only briefly.
pub(super) fn split_deliveries(deliveries: Vec<Delivery>) -> VecDeque<Delivery> {
    let mut units = VecDeque::new();
    for delivery in deliveries {
        let (entries, build_unit): (_, fn(_) -> _) = match delivery {
            Delivery::Entries(entries) => (entries, Delivery::Entries),
            Delivery::NeededEntries(entries) => (entries, Delivery::NeededEntries),
            delivery => {
                units.push_back(delivery);
                continue;
            }
        };
        let mut entries = entries.into_iter();
        while entries.len() > 0 {
            units.push_back(build_unit(entries.by_ref().take(INGEST_UNIT_LENGTH).collect()));
        }
    }
    units
}
