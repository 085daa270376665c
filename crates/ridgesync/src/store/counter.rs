//! The number of commits and the digest of the mirror after the last one, kept outside the database.
//!
//! SQLite treats a damaged frame as the end of its write-ahead log, and drops the later commits without
//! an error. This count is written after each commit and never synced, so it can lag the database but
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

pub(super) struct CommitCounter(File);

impl CommitCounter {
    /// Also returns the stored count, which is 0 if it is missing, damaged or unreadable, and the stored digest.
    pub(super) fn open(path: &Path) -> io::Result<(Self, u64, Option<MirrorDigest>)> {
        let file = open_private_file(path)?;
        let bytes = fs::read(path).or_else(|_| fs::read(path)).unwrap_or_default();
        let mut record = Reader::new(read_checksummed(&mut Reader::new(&bytes)).unwrap_or_default());
        let count = record.read_u64().unwrap_or(0);
        // Earlier releases store no format version, and their mirrors lack some kinds of record.
        let digest = match postcard::from_bytes(record.remaining) {
            Ok((digest, STORE_FORMAT_VERSION)) => digest,
            _ => None,
        };
        Ok((Self(file), count, digest))
    }

    /// A failure leaves a lower count or that of a recovery, both of which are safe.
    pub(super) fn write(&mut self, commit_count: u64, mirror_digest: Option<MirrorDigest>) {
        let _ = self.write_record(commit_count, mirror_digest);
    }

    /// Makes each start find lost commits, until the next [`CommitCounter::write`].
    pub(super) fn mark_recovery(&mut self) -> io::Result<()> {
        self.write_record(RECOVERY_COUNT, None).and_then(|()| self.0.sync_data())
    }

    fn write_record(&mut self, commit_count: u64, mirror_digest: Option<MirrorDigest>) -> io::Result<()> {
        let record = postcard::to_stdvec(&(commit_count.to_le_bytes(), mirror_digest, STORE_FORMAT_VERSION));
        let mut bytes = Vec::with_capacity(32);
        write_checksummed(&mut bytes, &record.expect("every field has a known length"));
        self.0.rewind().and_then(|()| self.0.write_all(&bytes))
    }
}
