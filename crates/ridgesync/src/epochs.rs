//! An archive's sealer, with the file of its checkpoint. See `docs/internals/epochs.md`.

use std::fs::File;
use std::io::{self, BufWriter, Read, Write};
use std::path::{Path, PathBuf};

use ridgesync_core::local::apply_deliveries;
use ridgesync_core::store::{StoreError, StoreReader, Table};
use ridgesync_core::{Checkpoint, DotRange, EntryRef, Hub, Replica, Sealer, Time};
use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;

use crate::files::{remove_temporary_file, replace_file_with};
use crate::{DiskStore, Error, Result};

pub(crate) const CHECKPOINT_FILE_NAME: &str = "epoch-checkpoint";

/// What an archive with [`NodeConfig::uses_epochs`](crate::NodeConfig::uses_epochs) has sealed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochStatus {
    /// Whether it has sealed its stored epochs again since its start. Until then the other fields are empty.
    pub is_ready: bool,
    /// The number of the oldest epoch that has not expired.
    pub first_number: u64,
    /// The number of the latest epoch.
    pub latest_number: u64,
    /// Its id in hexadecimal. Archives with the same id have the same epochs.
    pub latest_id: String,
    /// The entries in its cut.
    pub entry_count: u64,
}

impl EpochStatus {
    pub(crate) fn new(hub: &Hub) -> Self {
        hub.get_sealed_epochs().map_or_else(Self::default, |sealed| Self {
            is_ready: true,
            first_number: sealed.get_first().number(),
            latest_number: sealed.get_latest().number(),
            latest_id: format!("{:032x}", u128::from_be_bytes(sealed.get_latest().id().0)),
            entry_count: sealed.compute_cut(sealed.get_latest()).count_dots(),
        })
    }
}

/// Seals all that a stopped archive has archived, which a running one does in the background. Use one `sealer` for each `replica`.
pub fn seal_archived_cut(replica: &mut Replica<DiskStore>, sealer: &mut Sealer, now: Time) -> Result<()> {
    let deliveries = sealer.seal_archived_cut(&replica.view(), replica.store(), now)?;
    apply_deliveries(replica, deliveries, now)?;
    let file = CheckpointFile::new(&replica.store().directory_lock().path, CancellationToken::new());
    let result = sealer.take_checkpoint().map_or(Ok(()), |checkpoint| file.write(&checkpoint));
    result.map_err(Error::for_path("write", &file.path))
}

/// The file from which a start continues. It can be deleted at any time.
#[derive(Clone)]
pub(crate) struct CheckpointFile {
    pub path: PathBuf,
    shutdown: CancellationToken,
}

impl CheckpointFile {
    pub fn new(data_directory: &Path, shutdown: CancellationToken) -> Self {
        Self { path: data_directory.join(CHECKPOINT_FILE_NAME), shutdown }
    }

    pub fn load(&self, sealer: &mut Sealer, store: &dyn StoreReader) -> io::Result<()> {
        remove_temporary_file(&self.path);
        match File::open(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            file => sealer.load_checkpoint(Cancellable(file?, &self.shutdown), store),
        }
    }

    pub fn write(&self, checkpoint: &Checkpoint) -> io::Result<()> {
        replace_file_with(&self.path, |file| {
            checkpoint.write(BufWriter::new(Cancellable(file, &self.shutdown)))
        })
    }
}

/// Fails each access once the token is cancelled, so that a long epoch or checkpoint does not delay the shutdown.
pub(crate) struct Cancellable<'a, T>(pub T, pub &'a CancellationToken);

impl<T> Cancellable<'_, T> {
    fn check_token(&self) -> io::Result<()> {
        if self.1.is_cancelled() { Err(io::Error::other("the node is shutting down")) } else { Ok(()) }
    }
}

impl<T: Read> Read for Cancellable<'_, T> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.check_token().and_then(|()| self.0.read(buffer))
    }
}

impl<T: Write> Write for Cancellable<'_, T> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.check_token().and_then(|()| self.0.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

impl<T: StoreReader> StoreReader for Cancellable<'_, &T> {
    fn scan_entries(
        &self,
        ranges: &[DotRange],
        visit: &mut dyn FnMut(EntryRef<'_>),
    ) -> Result<(), StoreError> {
        self.check_token().map_err(|error| StoreError::Io(error.to_string()))?;
        self.0.scan_entries(ranges, visit)
    }

    fn get_value(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        self.0.get_value(table, key)
    }

    fn get_removal_count(&self) -> u64 {
        self.0.get_removal_count()
    }
}
