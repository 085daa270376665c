//! What an archive's sessions and its sealer tell each other.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use super::{Chain, SealedEpochs};
use crate::DeviceId;

/// What an archive tells the others.
#[derive(Clone, Debug, Default)]
pub(crate) struct ArchiveStatus {
    pub chain: Chain,
    /// Whether it would write an epoch on request, since it is not far behind a greater chain.
    pub is_ready: bool,
    /// Whether it waits for an archive with a lower device id to write one.
    pub needs_epoch: bool,
}

/// The values that the sessions have written for the sealer.
#[derive(Clone, Default)]
pub(super) struct SealerInbox {
    /// The other archives, by the id of their session.
    pub peers: BTreeMap<u64, (DeviceId, ArchiveStatus)>,
    /// Whether a session has waited for an epoch since the last one was published.
    pub is_requested: bool,
    /// Whether that was the only session, so that no other request can share the epoch.
    pub is_alone: bool,
}

#[derive(Default)]
struct Values {
    sealed: Option<SealedEpochs>,
    status: ArchiveStatus,
    inbox: SealerInbox,
    /// Present if the host runs the sealer.
    wake_sealer: Option<Arc<dyn Fn() + Send + Sync>>,
}

/// Each lock is held for a constant time, so no session waits for the sealer.
#[derive(Default)]
pub(crate) struct SharedEpochs {
    values: Mutex<Values>,
    /// Counts the changes that the sealer has published.
    version: AtomicU64,
}

impl SharedEpochs {
    pub fn get_version(&self) -> u64 {
        self.version.load(Ordering::Acquire)
    }

    /// `None` while the sealer starts.
    pub fn get_sealed(&self) -> Option<SealedEpochs> {
        self.lock_values().sealed.clone()
    }

    pub fn get_status(&self) -> ArchiveStatus {
        self.lock_values().status.clone()
    }

    pub fn is_hosted(&self) -> bool {
        self.lock_values().wake_sealer.is_some()
    }

    /// Also withdraws what an earlier sealer has published.
    pub fn set_host(&self, wake_sealer: Arc<dyn Fn() + Send + Sync>) {
        self.lock_values().wake_sealer = Some(wake_sealer);
        self.publish_epochs(Chain::default(), None);
        self.publish_flags(false, false);
    }

    pub fn request_epoch(&self, is_alone: bool) {
        let mut values = self.lock_values();
        let previous = (values.inbox.is_requested, values.inbox.is_alone);
        (values.inbox.is_requested, values.inbox.is_alone) = (true, is_alone);
        drop(values);
        if previous != (true, is_alone) {
            self.notify_sealer();
        }
    }

    /// Records the `peer` of the session `session_id`, or the end of that session.
    pub fn set_peer_status(&self, session_id: u64, peer: Option<(DeviceId, ArchiveStatus)>) {
        let has_changed = match peer {
            Some(peer) => {
                self.lock_values().inbox.peers.insert(session_id, peer);
                true
            }
            None => self.lock_values().inbox.peers.remove(&session_id).is_some(),
        };
        if has_changed {
            self.notify_sealer();
        }
    }

    pub(super) fn get_inbox(&self) -> SealerInbox {
        self.lock_values().inbox.clone()
    }

    /// Each waiting session is polled again, and repeats its request unless `sealed` has its entries.
    pub(super) fn publish_epochs(&self, chain: Chain, sealed: Option<SealedEpochs>) {
        let mut values = self.lock_values();
        values.status.chain = chain;
        values.inbox.is_requested = false;
        let previous = std::mem::replace(&mut values.sealed, sealed);
        // Freeing the replaced versions takes time.
        drop(values);
        self.version.fetch_add(1, Ordering::Release);
        drop(previous);
    }

    pub(super) fn publish_flags(&self, is_ready: bool, needs_epoch: bool) {
        let status = &mut self.lock_values().status;
        if (status.is_ready, status.needs_epoch) != (is_ready, needs_epoch) {
            (status.is_ready, status.needs_epoch) = (is_ready, needs_epoch);
            self.version.fetch_add(1, Ordering::Release);
        }
    }

    fn notify_sealer(&self) {
        let wake_sealer = self.lock_values().wake_sealer.clone();
        if let Some(wake_sealer) = wake_sealer {
            wake_sealer();
        }
    }

    /// No code that holds the lock can panic between two writes.
    fn lock_values(&self) -> MutexGuard<'_, Values> {
        self.values.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl fmt::Debug for SharedEpochs {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.get_sealed().fmt(formatter)
    }
}
