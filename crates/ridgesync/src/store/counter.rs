//! The number of commits, kept outside the database.
//!
//! SQLite treats a damaged frame as the end of its write-ahead log, and drops the later commits without
//! an error. This count is written after each commit and never synced, so it can lag the database but
//! exceeds it only if commits were lost.

use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::path::Path;

use ridgesync_core::varint::Reader;

use super::block::{read_checksummed, write_checksummed};
use crate::files::open_private_file;

pub(super) struct CommitCounter(File);

impl CommitCounter {
    /// Also returns the stored count, which is 0 if it is missing or damaged.
    pub(super) fn open(path: &Path) -> io::Result<(Self, u64)> {
        let mut file = open_private_file(path)?;
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        let count =
            read_checksummed(&mut Reader::new(&bytes)).and_then(|count| Reader::new(count).read_u64());
        Ok((Self(file), count.unwrap_or(0)))
    }

    /// A failure leaves a lower count, which is safe.
    pub(super) fn write(&mut self, commit_count: u64) {
        let mut bytes = Vec::with_capacity(16);
        write_checksummed(&mut bytes, &commit_count.to_le_bytes());
        let _ = self.0.rewind().and_then(|()| self.0.write_all(&bytes));
    }
}
