//! Connects the sessions of an archive with its sealer.

use std::sync::Arc;

use super::{Hub, Registration, Shared, lock};
use crate::epochs::{ArchiveStatus, SealedEpochs, Sealer};
use crate::state::State;
use crate::store::{StoreError, StoreReader};
use crate::{Delivery, DeviceId, Time, View};

impl Hub {
    /// The sealer of this archive, for a host that runs it beside the sessions. The host calls [`Sealer::run_step`] when the view
    /// changes, at the last step's deadline and after each call of `wake_sealer`, and then looks at [`Hub::version`].
    ///
    /// Without this call the sessions seal epochs while they are polled. A second call withdraws the epochs of the first
    /// sealer, which must not run again.
    pub fn create_sealer(&self, wake_sealer: impl Fn() + Send + Sync + 'static) -> Sealer {
        self.0.epochs.set_host(Arc::new(wake_sealer));
        Sealer::new(self.0.epochs.clone())
    }

    /// A new hub that shares only the epochs with this one.
    pub fn share_epochs(&self) -> Self {
        Self(Arc::new(Shared { epochs: self.0.epochs.clone(), ..Shared::default() }))
    }

    /// The epochs that this archive has sealed. `None` while its sealer starts, and without [`Tuning::uses_epochs`](crate::Tuning).
    pub fn get_sealed_epochs(&self) -> Option<SealedEpochs> {
        self.0.epochs.get_sealed()
    }

    /// Asks for an epoch with all archived entries, as a request does that waits among others.
    pub fn request_epoch(&self) {
        self.0.epochs.request_epoch(false);
    }

    /// [`Sealer::seal_archived_cut`] for the sealer that the sessions run. Ingest the result.
    pub fn seal_epoch(
        &self,
        view: &View,
        store: &dyn StoreReader,
        now: Time,
    ) -> Result<Vec<Delivery>, StoreError> {
        self.use_own_sealer(|sealer| sealer.seal_archived_cut(view, store, now)).unwrap_or(Ok(Vec::new()))
    }

    /// Calls `action`, unless the host has the sealer.
    fn use_own_sealer<T>(&self, action: impl FnOnce(&mut Sealer) -> T) -> Option<T> {
        let create_sealer = || Sealer::new(self.0.epochs.clone());
        (!self.0.epochs.is_hosted()).then(|| action(lock(&self.0.sealer).get_or_insert_with(create_sealer)))
    }
}

impl Registration {
    /// The sealed epochs, unless `state` counts other entries of theirs as written off. They can be ahead of `state`.
    pub fn get_sealed_epochs(&self, state: &State) -> Option<SealedEpochs> {
        self.hub.get_sealed_epochs().filter(|sealed| sealed.has_write_offs_of(state))
    }

    /// Asks for an epoch with all archived entries. Call it at each poll while a request waits for one.
    pub fn request_epoch(&self) {
        self.hub
            .0
            .epochs
            .request_epoch(self.count_sessions() == 1 + lock(&self.hub.0.archive_contacts).len() as u64);
    }

    pub fn get_epoch_status(&self) -> ArchiveStatus {
        self.hub.0.epochs.get_status()
    }

    pub fn set_peer_epoch_status(&self, peer: DeviceId, status: ArchiveStatus) {
        self.hub.0.epochs.set_peer_status(self.id, Some((peer, status)));
    }

    pub(super) fn remove_peer_epoch_status(&self) {
        self.hub.0.epochs.set_peer_status(self.id, None);
    }

    /// Does all work of the sealer, unless the host has it. Returns the monotonic time at which to call again.
    pub fn run_sealer(
        &self,
        (view, store, now): (&View, &dyn StoreReader, Time),
        deliveries: &mut Vec<Delivery>,
    ) -> Option<u64> {
        (view.0.settings().tuning.uses_epochs && view.is_archive()).then_some(())?;
        self.hub.use_own_sealer(|sealer| sealer.run_until_idle(view, store, now, deliveries)).flatten()
    }
}
