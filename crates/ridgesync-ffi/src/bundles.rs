//! Blocking wrappers for sync through a file.

use std::fs::File;
use std::path::Path;

use ridgesync::bundle::{BundleOptions, BundleReport, BundleSummary};
use ridgesync_core::BoardId;

use crate::node::Node;
use crate::types::RidgesyncError;

/// What a bundle file has.
#[uniffi::remote(Record)]
pub struct BundleSummary {
    /// The transactions that its writer did not know to be archived.
    pub transaction_count: u64,
    /// The boards whose whole state it has.
    pub board_count: u64,
    /// The alerts.
    pub alert_count: u64,
    /// The attachments.
    pub attachment_count: u64,
}

/// The result of an import.
#[uniffi::remote(Record)]
pub struct BundleReport {
    /// The device that has signed the file.
    pub device_name: String,
    /// Whether that is an archive.
    pub is_archive: bool,
    /// Its clock at the export, in Unix seconds.
    pub exported_at_s: u64,
    /// What the file has.
    pub contents: BundleSummary,
    /// Whether this device already had all that it can use of the file.
    pub is_redundant: bool,
    /// The transactions that were new here.
    pub new_transaction_count: u64,
    /// The transactions on other boards that were not stored, since they exceed the relay budget.
    pub refused_transaction_count: u64,
    /// The alerts that were new here.
    pub new_alert_count: u64,
    /// The attachments that were new here.
    pub new_attachment_count: u64,
    /// Those that were not stored, since the budget or the disk has no room.
    pub refused_attachment_count: u64,
    /// The boards that the file has brought up to date, or whose join it has completed.
    pub updated_board_count: u64,
    /// This device's boards whose state in the file could not be applied.
    pub unapplied_boards: Vec<BoardId>,
    /// The active boards that the file lacks, if that is the cause. Otherwise the file is too old for this device.
    pub missing_boards: Vec<BoardId>,
    /// The transactions on active boards that wait for earlier ones, after the import.
    pub held_back_count: u64,
    /// The writer's boards that this device can export in reply.
    pub reply_boards: Vec<BoardId>,
    /// Opaque ids of the attachments that the writer requests and this device has.
    pub reply_attachments: Vec<String>,
    /// An opaque value that names the writer, and the transactions that only a reply returns to it.
    pub reply_to: String,
}

#[uniffi::export]
impl Node {
    /// Writes a signed file with the unarchived transactions and attachments, the alerts, and the state of `boards` or of all boards. It replaces
    /// only a bundle of this device, or of the one that it answers.
    #[uniffi::method(default(boards = [], all_boards = false, passphrase = None, attachments = [], skip_attachments = false, reply_to = None))]
    #[expect(clippy::too_many_arguments, reason = "they are optional keyword arguments in each binding")]
    pub fn export_bundle(
        &self,
        path: &str,
        boards: Vec<BoardId>,
        all_boards: bool,
        passphrase: Option<String>,
        attachments: Vec<String>,
        skip_attachments: bool,
        reply_to: Option<String>,
    ) -> Result<BundleSummary, RidgesyncError> {
        let file = self.runtime.block_on(self.node.export_bundle(BundleOptions {
            boards,
            all_boards,
            attachments,
            reply_to,
            skip_attachments,
            passphrase,
        }))?;
        file.save_as(Path::new(path))?;
        Ok(file.summary)
    }

    /// Verifies and applies the file at `path`, and returns after the disk sync. It can be repeated.
    #[uniffi::method(default(passphrase = None))]
    pub fn import_bundle(
        &self,
        path: &str,
        passphrase: Option<String>,
    ) -> Result<BundleReport, RidgesyncError> {
        Ok(self.runtime.block_on(self.node.import_bundle(open_file(path)?, passphrase))?)
    }
}

pub(crate) fn open_file(path: &str) -> Result<File, RidgesyncError> {
    File::open(path)
        .map_err(|error| RidgesyncError::new("invalid_request", format!("cannot read {path}: {error}")))
}
