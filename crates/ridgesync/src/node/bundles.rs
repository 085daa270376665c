//! Sync through a file.

use std::io::Read;

use ridgesync_core::store::StoreError;
use ridgesync_core::{BoardSet, BundleContents, BundleError, BundleImport, Delivery};

use super::Node;
use crate::bundle::{
    BundleFile, BundleFileError, BundleOptions, BundleReport, BundleSummary, Manifest, PendingAttachments,
    parse_reply_target, read_bundle_file,
};
use crate::{DeviceInfo, Error, Result};

impl Node {
    /// Takes a bundle with the unarchived transactions and attachments, the alerts, the boards' names, and the state of the selected boards.
    pub async fn export_bundle(&self, options: BundleOptions) -> Result<BundleFile> {
        let BundleOptions { boards, all_boards, attachments, reply_to, skip_attachments, passphrase } =
            options;
        let reply_target = reply_to.as_deref().map(parse_reply_target).transpose()?;
        let requester = reply_target.as_ref().map(|target| target.device);
        if passphrase.as_deref() == Some("") {
            return Err(Error::InvalidArgument("passphrase is empty: expected text, or none".into()));
        }
        if self.host().own_revocation.is_recorded() {
            return Err(BundleError::DeviceRevoked.into());
        }
        if let deliveries @ [_, ..] = &self.view().prepare_bundle()[..] {
            match self.writer().ingest(deliveries.to_vec(), None).await {
                // They take effect without a flush.
                Ok(()) | Err(Error::Store(StoreError::Full)) => {}
                Err(error) => return Err(error),
            }
        }
        let (boards, now) = (BoardSet::from_iter(boards), self.host().clock.now());
        let hub = self.host().hub.clone();
        let export = self.read_store(move |published| {
            let view = &published.view;
            let boards =
                if all_boards { boards.union(&view.list_exportable_boards()) } else { boards.clone() };
            match view.export_bundle(&published.reader, &boards, reply_target.as_ref(), &hub, now) {
                Err(BundleError::Store(error)) => Err(error),
                result => Ok(result),
            }
        });
        let (body, contents) = export.await??;
        let manifest = self
            .use_attachments(move |store| Manifest::new(store, &attachments, requester, !skip_attachments))
            .await?;
        Ok(BundleFile {
            summary: summarize_bundle(contents, &manifest),
            node: self.clone(),
            body,
            manifest,
            passphrase,
            requester,
        })
    }

    /// Reads a bundle file from `input` on a blocking thread, verifies all of it, and then applies it. Returns after the disk sync.
    pub async fn import_bundle(
        &self,
        input: impl Read + Send + 'static,
        passphrase: Option<String>,
    ) -> Result<BundleReport> {
        let node = self.clone();
        let (signer, mut import, attachments) =
            self.run_blocking(move || node.decode_bundle(input, passphrase.as_deref())).await?;
        let is_urgent = |delivery: &Delivery| matches!(delivery, Delivery::Notices(_) | Delivery::Alerts(_));
        let (urgent, others) = std::mem::take(&mut import.deliveries).into_iter().partition(is_urgent);
        // Revocations and alerts must not fail with entries that do not fit on the disk.
        self.ingest_bundle_part(urgent).await?;
        self.ingest_bundle_part(others).await?;
        self.writer().record_peer_name(signer.device, &signer.name);
        let (view, status) =
            (self.view(), self.read_store(|published| published.view.get_status(&published.reader)).await?);
        let device = self.info().device;
        self.use_attachments(move |store| {
            let (outcome, contents) =
                (import.describe_outcome(&view), summarize_bundle(import.contents, &attachments.manifest));
            let (new_attachment_count, refused_attachment_count, has_confirmation, reply_attachments) =
                attachments.store_attachments(store, device, &signer);
            Ok(BundleReport {
                device_name: signer.name,
                is_archive: signer.is_archive,
                exported_at_s: import.exported_at_s,
                contents,
                new_attachment_count,
                refused_attachment_count,
                reply_attachments,
                reply_to: hex::encode(import.reply_target.encode()),
                is_redundant: outcome.is_redundant
                    && new_attachment_count + refused_attachment_count == 0
                    && !has_confirmation,
                new_transaction_count: outcome.stored_count,
                refused_transaction_count: outcome.refused_count,
                new_alert_count: outcome.new_alert_count,
                updated_board_count: outcome.updated_boards.len() as u64,
                unapplied_boards: outcome.unapplied_boards.iter().collect(),
                missing_boards: outcome.missing_boards.iter().collect(),
                held_back_count: status.held_back_count,
                reply_boards: import
                    .needed_boards
                    .intersection(&view.list_exportable_boards())
                    .iter()
                    .collect(),
            })
        })
        .await
    }

    fn decode_bundle(
        &self,
        input: impl Read,
        passphrase: Option<&str>,
    ) -> Result<(DeviceInfo, BundleImport, PendingAttachments)> {
        let (signer, body, attachments) = read_bundle_file(self, input, passphrase)?;
        let mut import = BundleImport::decode(&body, &self.view(), self.host().clock.now())
            .map_err(|error| BundleFileError::Refused(error.to_string()))?;
        if (import.source, import.is_archive) != (signer.device, signer.is_archive) {
            let message =
                format!("device {} has signed the data of device {}", signer.device.0, import.source.0);
            return Err(BundleFileError::Refused(message).into());
        }
        for delivery in &mut import.deliveries {
            if let Delivery::Notices(notices) = delivery {
                notices.retain(|notice| self.host().trust.is_authentic(notice));
            }
        }
        Ok((signer, import, attachments))
    }

    async fn ingest_bundle_part(&self, deliveries: Vec<Delivery>) -> Result<()> {
        let mut result = self.writer().ingest(deliveries.clone(), None).await;
        // The first failure on a full disk makes the writer free some space.
        if matches!(result, Err(Error::Store(StoreError::Full))) {
            result = self.writer().ingest(deliveries.clone(), None).await;
        }
        if let (Err(_), Some(Delivery::Notices(notices))) = (&result, deliveries.first()) {
            notices.iter().for_each(|signed| self.writer().unsaved_revocations.insert(signed));
        }
        result
    }

    pub(super) async fn run_blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.0.network.runtime.spawn_blocking(work).await.map_err(|_| Error::Panicked)?
    }

    /// A shutdown waits for `work` before it unlocks the data directory. If the shutdown began first, `work` does not run.
    pub(super) async fn run_with_locked_directory<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let shutdown = self.0.network.shutdown.clone();
        let run_work = move || if shutdown.is_cancelled() { Err(Error::ShutDown) } else { work() };
        self.host()
            .tasks
            .spawn_blocking_on(run_work, &self.0.network.runtime)
            .await
            .map_err(|_| Error::Panicked)?
    }
}

fn summarize_bundle(contents: BundleContents, manifest: &Manifest) -> BundleSummary {
    let BundleContents { transaction_count, board_count, alert_count } = contents;
    BundleSummary {
        transaction_count,
        board_count,
        alert_count,
        attachment_count: manifest.offers.len() as u64,
    }
}
