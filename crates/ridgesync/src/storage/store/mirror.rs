//! A second copy of what no peer may have: this device's unarchived entries, and the state that entries do not determine.
//!
//! Space for a commit's records is allocated before the database commit. They are written and synced after it, so the
//! mirror never has a refused transaction, and has each one that is acknowledged. A torn record is skipped, and the
//! next start appends what is missing. A [`MirrorDigest`] tells a start that nothing is.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use ridgesync_core::store::StoreError;
use ridgesync_core::varint::Reader;
use ridgesync_core::{BoardId, DeviceId, Dot, RecoveryRecord, Stamp};
use serde::{Deserialize, Serialize};

use super::bad_sectors::read_intact_pages;
use super::checksum::{read_checksummed, write_checksummed};
use super::error::is_space_error;
use crate::files::{is_file_at, open_private_file, replace_file, sync_parent_directory};
use crate::identity::has_bad_sector;

pub(crate) const MIRROR_FILE_NAME: &str = "mirror";

/// Starts each record, so that reading can resume after a damaged one.
const RECORD_MARKER: [u8; 4] = *b"\xffRM1";

/// One call of [`MirrorVerifier::verify_part`] reads this many bytes.
const VERIFIED_PART_LENGTH: usize = 64 << 10;

/// One fact in the mirror.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum MirrorRecord<'a> {
    /// A whole entry that this device wrote, or that a rebuild has kept of a damaged store which it had to delete.
    Entry {
        dot: Dot,
        stamp: Stamp,
        /// It has the same encoding without the attribute, which is then written byte by byte.
        #[serde(with = "serde_bytes")]
        body: &'a [u8],
    },
    /// A row of the table of request ids.
    Request { key: &'a [u8], value: &'a [u8] },
    /// Up to release 0.4: a board entered the replica set. `name` is given if this device created it.
    Joined { board: BoardId, name: Option<&'a str> },
    /// Up to release 0.4: a board left the replica set.
    Left { board: BoardId },
    /// A change of the state that entries do not determine.
    State(RecoveryRecord),
    /// Starts each append. The database had synced this many commits.
    Commit { commit_count: u64 },
    /// The name of another device.
    PeerName { device: DeviceId, name: &'a str },
}

impl MirrorRecord<'_> {
    const STATE_VARIANT_INDEX: u8 = 4;

    /// Like [`MirrorRecord::encode`], for a [`MirrorRecord::State`] whose `record` is in postcard already.
    pub(crate) fn encode_state(record: &[u8], output: &mut Vec<u8>) {
        output.extend_from_slice(&RECORD_MARKER);
        write_checksummed(output, &[&[Self::STATE_VARIANT_INDEX], record].concat());
    }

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

/// The content of the mirror, which is empty if the file is missing.
pub(crate) fn read_mirror(data_directory: &Path) -> Result<Vec<u8>, StoreError> {
    read_intact_content(&data_directory.join(MIRROR_FILE_NAME))
}

/// The last `max_length` bytes of [`read_mirror`]. Only a failed read makes it read the others.
pub(crate) fn read_mirror_end(data_directory: &Path, max_length: usize) -> Result<Vec<u8>, StoreError> {
    let read_end = || -> io::Result<_> {
        let (mut file, mut bytes) = (File::open(data_directory.join(MIRROR_FILE_NAME))?, Vec::new());
        file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(max_length as u64)))?;
        file.read_to_end(&mut bytes).map(|_| bytes)
    };
    read_end().or_else(|_| {
        let mut bytes = read_mirror(data_directory)?;
        Ok(bytes.split_off(bytes.len().saturating_sub(max_length)))
    })
}

/// Like [`read_mirror`], but fails unless most pages are readable, also for a short file: it can be the only copy.
pub(crate) fn read_mirror_for_recovery(data_directory: &Path) -> Result<Vec<u8>, StoreError> {
    read_content(&data_directory.join(MIRROR_FILE_NAME), false)
}

/// Appends and syncs all of the encoded `records`, or none. A store that has the mirror open must be dropped after a success.
pub(crate) fn append_to_mirror(data_directory: &Path, records: &[u8]) -> io::Result<()> {
    let mut mirror = Mirror::open(data_directory)?;
    let result = mirror.write_at_end(records).and_then(|()| mirror.file.sync_data());
    result.inspect_err(|_| mirror.release_space())
}

/// The content of `path` with zeros for its bad sectors. It is empty if the file is missing.
pub(crate) fn read_intact_content(path: &Path) -> Result<Vec<u8>, StoreError> {
    read_content(path, true)
}

pub(super) fn read_content(path: &Path, allow_short_file: bool) -> Result<Vec<u8>, StoreError> {
    fs::read(path).or_else(|error| match error.kind() {
        io::ErrorKind::NotFound => Ok(Vec::new()),
        _ => read_intact_pages(path, allow_short_file)
            .ok_or_else(|| StoreError::Io(format!("cannot read {}: {error}", path.display()))),
    })
}

/// The commit count at the last append from `offset` on, or 0 if there is none.
pub(super) fn find_commit_count(content: &[u8], offset: u64) -> u64 {
    decode_mirror(content.get(offset as usize..).unwrap_or_default()).fold(0, |last_count, record| {
        match record {
            MirrorRecord::Commit { commit_count } => commit_count,
            _ => last_count,
        }
    })
}

/// The length and the CRC-32 of a mirror that lacks nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct MirrorDigest {
    length: u64,
    checksum: u32,
}

impl MirrorDigest {
    fn extend(self, bytes: &[u8]) -> Self {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.checksum);
        hasher.update(bytes);
        Self { length: self.length + bytes.len() as u64, checksum: hasher.finalize() }
    }
}

/// The mirror, open for appending.
pub(crate) struct Mirror {
    path: PathBuf,
    file: File,
    /// The offset of the next append.
    pub(super) length: u64,
    /// The records whose append has failed. The next one repeats them.
    pending_records: Vec<u8>,
    /// The length of those at their start that copy earlier commits, and only wait for space.
    deferred_length: usize,
    /// The file's length, less that of its last replacement in this run.
    pub appended_length: u64,
    /// `None` until the mirror is known to be complete but for `pending_records`.
    digest: Option<MirrorDigest>,
    /// The digest after the last commit of the previous run, if the file has its length.
    recorded_digest: Option<MirrorDigest>,
}

impl Mirror {
    pub(super) fn open(data_directory: &Path) -> io::Result<Self> {
        Self::open_path(data_directory.join(MIRROR_FILE_NAME))
    }

    pub(super) fn with_recorded_digest(self, digest: Option<MirrorDigest>) -> Self {
        Self { recorded_digest: digest.filter(|digest| digest.length == self.appended_length), ..self }
    }

    pub(super) fn has_recorded_digest(&self) -> bool {
        self.recorded_digest.is_some()
    }

    /// Takes the mirror as complete if the previous run left it so. The caller must then run the verifier, which
    /// detects damage.
    pub(crate) fn adopt_recorded_digest(&mut self) -> Option<MirrorVerifier> {
        let expected = self.recorded_digest.take()?;
        let file = File::open(&self.path).ok()?.take(expected.length);
        self.digest = Some(expected);
        Some(MirrorVerifier { file, expected, actual: MirrorDigest::default() })
    }

    /// Whether the file lacks the records of a commit, which must then not be acknowledged.
    pub(crate) fn has_failed_append(&self) -> bool {
        decode_mirror(self.pending_records.get(self.deferred_length..).unwrap_or_default())
            .any(|record| !matches!(record, MirrorRecord::Commit { .. }))
    }

    pub(crate) fn is_complete(&self) -> bool {
        self.get_digest().is_some()
    }

    /// The digest, if the file lacks nothing.
    pub(super) fn get_digest(&self) -> Option<MirrorDigest> {
        self.digest.filter(|_| self.pending_records.is_empty())
    }

    /// Opens the file again, as incomplete, if another program has removed, replaced or truncated it.
    pub(crate) fn reopen_if_changed(&mut self) {
        let is_truncated = self.file.metadata().is_ok_and(|metadata| metadata.len() < self.length);
        if (is_truncated || !is_file_at(&self.file, &self.path))
            && let Ok(mirror) = Self::open_path(self.path.clone())
        {
            *self = mirror;
        }
    }

    pub(crate) fn mark_incomplete(&mut self) {
        self.digest = None;
    }

    /// The file's `content` without what a failed append has left, which the next one overwrites.
    pub(crate) fn remove_failed_append(&self, mut content: Vec<u8>) -> Vec<u8> {
        content.truncate(self.length as usize);
        content
    }

    /// Appends the encoded `records` that the present `content` lacks.
    pub(super) fn append_missing(&mut self, content: &[u8], records: &[u8]) {
        if fs::read(&self.path).is_err()
            && let Err(error) = self.copy_to_new_file()
        {
            tracing::warn!(%error, "cannot replace the unreadable mirror");
        }
        self.digest = Some(MirrorDigest::default().extend(content));
        let lacks_commit = self.has_failed_append();
        self.pending_records.clear();
        self.deferred_length = 0;
        if !lacks_commit && self.allocate_space(records.len()).is_err_and(|error| is_space_error(&error)) {
            // New commits are refused until these fit too. A repeated request still gets its first answer.
            self.release_space();
            self.recorded_digest = None;
            (self.pending_records, self.deferred_length) = (records.to_vec(), records.len());
        } else {
            self.append(records);
        }
    }

    /// Whether bad sectors leave too little of the file for [`read_mirror`].
    pub(crate) fn is_unreadable(&self) -> bool {
        self.path.parent().is_some_and(|directory| has_bad_sector(&self.path, directory))
            && read_intact_content(&self.path).is_err()
    }

    /// Takes the disk space for an append of `record_length` bytes. Unlike `fallocate`, a write meets every kind of limit.
    pub(super) fn allocate_space(&mut self, record_length: usize) -> io::Result<()> {
        self.write_at_end(&vec![0; self.pending_records.len() + record_length])
    }

    /// Undoes [`Mirror::allocate_space`]. A failure leaves zeros, which decoding skips.
    pub(super) fn release_space(&mut self) {
        let _ = self.file.set_len(self.length);
    }

    /// Appends and syncs encoded records. The database has them already, so a failure shows only in [`Mirror::has_failed_append`].
    pub(super) fn append(&mut self, records: &[u8]) {
        self.recorded_digest = None;
        self.pending_records.extend_from_slice(records);
        if self.pending_records.is_empty() {
            return;
        }
        // A failed sync marks the pages as clean, so the second attempt writes them again.
        let mut result = self.write_pending_records().or_else(|_| self.write_pending_records());
        let is_first_failure = self.pending_records.len() == records.len();
        if result.as_ref().is_err_and(|error| !is_space_error(error)) && self.copy_to_new_file().is_ok() {
            result = self.write_pending_records();
        }
        match result {
            Ok(()) => {
                let records = std::mem::take(&mut self.pending_records);
                self.deferred_length = 0;
                self.length += records.len() as u64;
                self.appended_length += records.len() as u64;
                self.digest = self.digest.map(|digest| digest.extend(&records));
            }
            Err(error) if is_first_failure => {
                tracing::warn!(%error, "cannot append to the mirror; each commit tries again");
            }
            Err(_) => {}
        }
    }

    fn write_pending_records(&self) -> io::Result<()> {
        self.write_at_end(&self.pending_records).and_then(|()| self.file.sync_data())
    }

    /// Replaces the file with a copy that has zeros for its bad sectors, so that no append goes to one of them.
    fn copy_to_new_file(&mut self) -> io::Result<()> {
        let mut content = read_intact_content(&self.path).map_err(io::Error::other)?;
        content.resize(self.length as usize, 0);
        self.mark_incomplete();
        let result = replace_file(&self.path, &content);
        self.file = open_private_file(&self.path)?;
        result
    }

    fn write_at_end(&self, bytes: &[u8]) -> io::Result<()> {
        (&self.file).seek(SeekFrom::Start(self.length))?;
        (&self.file).write_all(bytes)
    }

    /// Replaces the content with encoded records that lack nothing. Without space for two files it first empties the old
    /// one, which a start completes from the database.
    pub(super) fn replace(&mut self, records: &[u8]) -> io::Result<()> {
        self.mark_incomplete();
        let result = replace_file(&self.path, records).or_else(|error| match is_space_error(&error) {
            true => self.file.set_len(0).and_then(|()| replace_file(&self.path, records)),
            false => Err(error),
        });
        *self = Self::open_path(self.path.clone())?;
        result?;
        (self.appended_length, self.digest) = (0, Some(MirrorDigest::default().extend(records)));
        Ok(())
    }

    fn open_path(path: PathBuf) -> io::Result<Self> {
        let mut file = open_private_file(&path)?;
        let length = file.seek(SeekFrom::End(0))?;
        if length == 0 {
            sync_parent_directory(&path)?;
        }
        Ok(Self {
            path,
            file,
            length,
            pending_records: Vec::new(),
            deferred_length: 0,
            appended_length: length,
            digest: None,
            recorded_digest: None,
        })
    }
}

/// Compares the mirror of the previous run with its digest, in parts between which commits can run.
pub(crate) struct MirrorVerifier {
    file: io::Take<File>,
    expected: MirrorDigest,
    actual: MirrorDigest,
}

impl MirrorVerifier {
    /// Returns whether the mirror is intact, or `None` if parts remain.
    pub(crate) fn verify_part(&mut self) -> Option<bool> {
        let mut buffer = [0; VERIFIED_PART_LENGTH];
        let Ok(length @ 1..) = self.file.read(&mut buffer) else { return Some(self.actual == self.expected) };
        self.actual = self.actual.extend(&buffer[..length]);
        None
    }
}
