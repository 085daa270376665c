//! A second copy of what no peer may have: this device's unarchived entries, and its replica set.
//!
//! It is appended to after the database commit and is not synced with it, so it adds no latency. A torn
//! record is skipped, and the next start appends what is missing.

use std::fs::{self, File};
use std::io::{self, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use ridgesync_core::varint::Reader;
use ridgesync_core::{BoardId, Dot, Stamp};
use serde::{Deserialize, Serialize};

use super::block::{read_checksummed, write_checksummed};
use crate::files::{open_private_file, replace_file};

const MIRROR_FILE_NAME: &str = "mirror";

/// Starts each record, so that reading can resume after a damaged one.
const RECORD_MARKER: [u8; 4] = *b"\xffRM1";

/// One fact in the mirror.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum MirrorRecord<'a> {
    /// A whole entry that this device wrote.
    Entry { dot: Dot, stamp: Stamp, body: &'a [u8] },
    /// A row of the table of request ids.
    Request { key: &'a [u8], value: &'a [u8] },
    /// A board entered the replica set. `name` is given if this device created it.
    Joined { board: BoardId, name: Option<&'a str> },
    /// A board left the replica set.
    Left { board: BoardId },
}

impl MirrorRecord<'_> {
    pub(crate) fn encode(&self, output: &mut Vec<u8>) {
        output.extend_from_slice(&RECORD_MARKER);
        write_checksummed(output, &postcard::to_stdvec(self).expect("every field has a known length"));
    }
}

/// The records in `bytes` that pass their checksum.
pub(crate) fn decode_mirror(mut bytes: &[u8]) -> impl Iterator<Item = MirrorRecord<'_>> {
    std::iter::from_fn(move || {
        loop {
            let marker_index = bytes.array_windows().position(|window| *window == RECORD_MARKER)?;
            bytes = &bytes[marker_index + RECORD_MARKER.len()..];
            let mut reader = Reader::new(bytes);
            if let Ok(Ok(record)) = read_checksummed(&mut reader).map(postcard::from_bytes) {
                bytes = reader.remaining;
                return Some(record);
            }
        }
    })
}

/// The content of the mirror, or nothing if it is unreadable.
pub(crate) fn read_mirror(data_directory: &Path) -> Vec<u8> {
    fs::read(data_directory.join(MIRROR_FILE_NAME)).unwrap_or_default()
}

/// The mirror, open for appending.
pub(crate) struct Mirror {
    path: PathBuf,
    file: File,
    /// The file's length, less that of its last replacement in this run.
    pub appended_length: u64,
    /// Whether it was compared with the database in this run, and no append has failed since.
    pub is_complete: bool,
}

impl Mirror {
    pub(super) fn open(data_directory: &Path) -> io::Result<Self> {
        Self::open_path(data_directory.join(MIRROR_FILE_NAME))
    }

    /// Appends encoded records. A failure loses only the redundancy, so it is logged and not returned.
    pub(crate) fn append(&mut self, records: &[u8]) {
        match self.file.write_all(records) {
            Ok(()) => self.appended_length += records.len() as u64,
            Err(error) => {
                tracing::debug!(%error, "cannot append to the mirror");
                self.is_complete = false;
            }
        }
    }

    /// Replaces the content with encoded records.
    pub(super) fn replace(&mut self, records: &[u8]) -> io::Result<()> {
        let result = replace_file(&self.path, records);
        *self = Self { is_complete: self.is_complete, ..Self::open_path(self.path.clone())? };
        result.inspect(|()| self.appended_length = 0)
    }

    fn open_path(path: PathBuf) -> io::Result<Self> {
        let mut file = open_private_file(&path)?;
        Ok(Self { appended_length: file.seek(SeekFrom::End(0))?, is_complete: false, file, path })
    }
}
