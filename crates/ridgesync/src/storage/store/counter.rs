//! The number of commits and the digest of the mirror after the last one, kept outside the database.
//!
//! SQLite treats a damaged frame as the end of its write-ahead log, and drops the later commits without
//! an error. This count is written after each commit and not synced with it, so it can lag the database but
//! exceeds it only if commits were lost. The mirror has a synced count for the commits that it records.

use std::fs::{self, File};
use std::io::{self, Seek, Write};
use std::path::Path;

use ridgesync_core::varint::Reader;

use super::checksum::{read_checksummed, write_checksummed};
use super::database::STORE_FORMAT_VERSION;
use super::mirror::MirrorDigest;
use crate::files::open_private_file;

/// The count during a recovery, so that the next start repeats one that was interrupted.
const RECOVERY_COUNT: u64 = u64::MAX;

/// The database and the mirror after a commit. It is the default if the file is missing, damaged or unreadable.
#[derive(Clone, Copy, Default)]
pub(super) struct CounterRecord {
    pub commit_count: u64,
    /// Set if the mirror was complete.
    pub mirror_digest: Option<MirrorDigest>,
    /// The commit counts before this offset of the mirror are older, and can be those of a replaced database.
    pub mirror_length: u64,
}

/// The default has no file, and records nothing.
#[derive(Default)]
pub(super) struct CommitCounter(Option<File>);

impl CommitCounter {
    /// Also returns the stored record.
    pub(super) fn open(path: &Path) -> io::Result<(Self, CounterRecord)> {
        let file = open_private_file(path)?;
        let bytes = fs::read(path).or_else(|_| fs::read(path)).unwrap_or_default();
        let mut record = Reader::new(read_checksummed(&mut Reader::new(&bytes)).unwrap_or_default());
        let commit_count = record.read_u64().unwrap_or(0);
        // Formats up to 4 store no format version, and their mirrors lack some kinds of record.
        let (mirror_digest, mirror_length) = match postcard::from_bytes(record.remaining) {
            Ok((digest, 5..=STORE_FORMAT_VERSION, length)) => (digest, length),
            _ => (None, 0),
        };
        Ok((Self(Some(file)), CounterRecord { commit_count, mirror_digest, mirror_length }))
    }

    /// A failure leaves an older record or that of a recovery, both of which are safe.
    pub(super) fn write(&mut self, record: CounterRecord) {
        let _ = self.write_record(record);
    }

    /// Follows a record whose count or length can be below the previous one's, which must not return after a power loss.
    pub(super) fn sync_record(&self) {
        let _ = self.0.iter().try_for_each(File::sync_data);
    }

    /// Makes each start find lost commits, until the next [`CommitCounter::write`].
    pub(super) fn mark_recovery(&mut self) -> io::Result<()> {
        self.write_record(CounterRecord { commit_count: RECOVERY_COUNT, ..CounterRecord::default() })?;
        self.0.iter().try_for_each(File::sync_data)
    }

    fn write_record(&mut self, record: CounterRecord) -> io::Result<()> {
        let fields = (
            record.commit_count.to_le_bytes(),
            record.mirror_digest,
            STORE_FORMAT_VERSION,
            record.mirror_length,
        );
        let mut bytes = Vec::with_capacity(48);
        write_checksummed(&mut bytes, &postcard::to_stdvec(&fields).expect("every field has a known length"));
        self.0.iter_mut().try_for_each(|file| file.rewind().and_then(|()| file.write_all(&bytes)))
    }
}
