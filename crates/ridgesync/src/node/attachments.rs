//! Adding, reading and removing attachments.

use std::io::Read;
use std::sync::Arc;
use std::time::Duration;

use ridgesync_core::items::{BlobHash, BlobReference};

use super::{Network, Node};
use crate::attachments::{AttachmentReader, AttachmentStatus, Attachments};
use crate::{Error, Result};

const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(60);

impl Node {
    /// Reads `input` to its end on a blocking thread, and returns a field value for it after the disk sync. The bytes then travel to
    /// an archive, whether or not a field has that value. Equal bytes give an equal value.
    pub async fn add_attachment(&self, input: impl Read + Send + 'static) -> Result<BlobReference> {
        let (attachments, shutdown) = (self.host().attachments.clone(), self.0.network.shutdown.clone());
        if shutdown.is_cancelled() {
            return Err(Error::ShutDown);
        }
        // A slow `input` must not delay a shutdown.
        let (spool, reference) =
            self.run_blocking(move || attachments.spool_content(input, &shutdown)).await?;
        self.use_attachments(move |attachments| attachments.store_spool(spool)).await?;
        Ok(reference)
    }

    /// Returns a reader of the verified attachment. If it is not here, it is requested from peers until it arrives, also after a restart.
    pub async fn open_attachment(&self, hash: BlobHash) -> Result<Option<AttachmentReader>> {
        self.use_attachments(move |attachments| attachments.open_or_request(hash)).await
    }

    /// Says where the attachment is. It requests nothing.
    pub async fn get_attachment_status(&self, hash: BlobHash) -> Result<AttachmentStatus> {
        self.use_attachments(move |attachments| Ok(attachments.get_status(hash))).await
    }

    /// Ends the request for the attachment, and removes this device's copy. Without `force`, it refuses one that may be the only copy.
    pub async fn remove_attachment(&self, hash: BlobHash, force: bool) -> Result<()> {
        self.use_attachments(move |attachments| attachments.remove_attachment(hash, force)).await
    }

    pub(crate) fn attachments(&self) -> &Attachments {
        &self.host().attachments
    }

    pub(super) async fn use_attachments<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Attachments) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let attachments = self.host().attachments.clone();
        self.run_with_locked_directory(move || work(&attachments)).await
    }
}

pub(super) async fn maintain_attachments(network: Arc<Network>) {
    loop {
        let attachments = network.host.attachments.clone();
        let _ = network.host.tasks.spawn_blocking(move || attachments.maintain()).await;
        tokio::time::sleep(MAINTENANCE_INTERVAL).await;
    }
}
