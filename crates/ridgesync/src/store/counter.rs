//! The number of commits and the digest of the mirror after the last one, kept outside the database.
//!
//! SQLite treats a damaged frame as the end of its write-ahead log, and drops the later commits without
//! an error. This count is written after each commit and never synced, so it can lag the database but
//! exceeds it only if commits were lost.

use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::path::Path;

use ridgesync_core::varint::Reader;

use super::checksum::{read_checksummed, write_checksummed};
use super::mirror::MirrorDigest;
use crate::files::open_private_file;

pub(super) struct CommitCounter(File);

impl CommitCounter {
    /// Also returns the stored count, which is 0 if it is missing or damaged, and the stored digest.
    pub(super) fn open(path: &Path) -> io::Result<(Self, u64, Option<MirrorDigest>)> {
        let mut file = open_private_file(path)?;
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        let mut record = Reader::new(read_checksummed(&mut Reader::new(&bytes)).unwrap_or_default());
        let count = record.read_u64().unwrap_or(0);
        // Releases 0.1 and 0.2 store only the count.
        Ok((Self(file), count, postcard::from_bytes(record.remaining).unwrap_or(None)))
    }

    /// A failure leaves a lower count, which is safe.
    pub(super) fn write(&mut self, commit_count: u64, mirror_digest: Option<MirrorDigest>) {
        let record = postcard::to_stdvec(&(commit_count.to_le_bytes(), mirror_digest));
        let mut bytes = Vec::with_capacity(32);
        write_checksummed(&mut bytes, &record.expect("every field has a known length"));
        let _ = self.0.rewind().and_then(|()| self.0.write_all(&bytes));
    }
}
