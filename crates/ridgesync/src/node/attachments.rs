//! Adding, reading and removing attachments.

use std::io::Read;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ridgesync_core::Dot;
use ridgesync_core::items::{BlobHash, BlobReference, Operation};

use super::{Network, Node};
use crate::attachments::{
    AttachmentKey, AttachmentReader, AttachmentRequestInfo, AttachmentStatus, AttachmentUsage, Attachments,
    TouchedReferences,
};
use crate::restricted::BoardAccess;
use crate::session::SessionHost;
use crate::{Error, Result};

const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(60);

/// The pause after a scan for references is at least this long, and this multiple of the scan's duration.
const MIN_SCAN_DELAY: Duration = Duration::from_millis(100);
const SCAN_DELAY_FACTOR: u32 = 20;

impl Node {
    /// Reads `input` to its end on a blocking thread, and returns a field value for it after the disk sync. The bytes then travel to
    /// an archive, unless a transaction with that value is refused, or the value is removed, before they have left. Equal bytes
    /// give an equal value.
    pub async fn add_attachment(&self, input: impl Read + Send + 'static) -> Result<BlobReference> {
        self.store_attachment(input, false).await
    }

    /// Like [`Node::add_attachment`], but the bytes stay on this device until a field has the value.
    pub async fn stage_attachment(&self, input: impl Read + Send + 'static) -> Result<BlobReference> {
        self.store_attachment(input, true).await
    }

    pub(crate) async fn store_attachment(
        &self,
        input: impl Read + Send + 'static,
        is_staged: bool,
    ) -> Result<BlobReference> {
        let (attachments, shutdown) = (self.host().attachments.clone(), self.0.network.shutdown.clone());
        if shutdown.is_cancelled() {
            return Err(Error::ShutDown);
        }
        // A slow `input` must not delay a shutdown.
        let (mut spool, reference) =
            self.run_blocking(move || attachments.spool_content(input, &shutdown)).await?;
        if is_staged {
            spool.mark_as_withheld();
        }
        let store_spool = move |attachments: &Attachments| {
            attachments.store_spool(spool)?;
            // A field may have the value already.
            if is_staged && attachments.has_unsent() {
                attachments.update_references();
            }
            Ok(reference)
        };
        self.use_attachments(store_spool).await
    }

    /// The open requests for attachments, the oldest first.
    pub async fn list_attachment_requests(&self) -> Result<Vec<AttachmentRequestInfo>> {
        self.use_attachments(|attachments| Ok(attachments.describe_requests())).await
    }

    /// Ends the request for an attachment, so that it no longer counts as missing either. A complete copy stays.
    pub async fn cancel_attachment_request(&self, key: AttachmentKey) -> Result<()> {
        self.use_attachments(move |attachments| {
            attachments.cancel_request(key);
            Ok(())
        })
        .await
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

    /// It also works after a shutdown.
    pub(super) async fn get_attachment_usage(&self) -> Result<AttachmentUsage> {
        let attachments = self.host().attachments.clone();
        self.0
            .network
            .runtime
            .spawn_blocking(move || attachments.get_usage())
            .await
            .map_err(|_| Error::Panicked)
    }

    /// Runs `commit`, and then sends or withholds the attachments that its `operations` concern.
    pub(super) async fn track_references(
        &self,
        operations: Arc<Vec<Operation>>,
        commit: impl Future<Output = Result<Dot>>,
    ) -> Result<Dot> {
        if !self.attachments().has_unsent() {
            return commit.await;
        }
        let (earlier, access) = (self.get_stored_view(), self.0.access.clone());
        let result = commit.await;
        let is_committed = result.is_ok();
        let record_transaction = move |attachments: &Attachments| {
            attachments.record_transaction(
                TouchedReferences::new(&operations, &access.present_view(earlier)),
                is_committed,
            );
            Ok(())
        };
        // After a shutdown, the next start finds the references.
        let _ = self.use_attachments(record_transaction).await;
        result
    }

    pub(super) async fn use_attachments<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Attachments) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let attachments = self.host().attachments.clone();
        self.run_with_locked_directory(move || work(&attachments)).await
    }
}

pub(super) fn start_attachments(host: &SessionHost, lineage: u64, access: Arc<BoardAccess>) {
    let publisher = host.writer.publisher.clone();
    host.attachments.start(lineage, Box::new(move || access.present_view(publisher.get_state().view)));
}

pub(super) async fn follow_references(network: Arc<Network>) {
    let mut states = network.host.writer.publisher.watch_states();
    loop {
        let attachments = network.host.attachments.clone();
        if attachments.is_archive() || attachments.has_unsent() {
            let start = Instant::now();
            let update = move || attachments.follows_references().then(|| attachments.update_references());
            let _ = network.host.tasks.spawn_blocking(update).await;
            tokio::time::sleep(
                (start.elapsed() * SCAN_DELAY_FACTOR).clamp(MIN_SCAN_DELAY, MAINTENANCE_INTERVAL),
            )
            .await;
        }
        if states.changed().await.is_err() {
            return;
        }
    }
}

pub(super) async fn maintain_attachments(network: Arc<Network>) {
    loop {
        let attachments = network.host.attachments.clone();
        let _ = network.host.tasks.spawn_blocking(move || attachments.maintain()).await;
        tokio::time::sleep(MAINTENANCE_INTERVAL).await;
    }
}
