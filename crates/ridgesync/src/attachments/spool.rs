//! Attachments that arrive in one piece, from a client or a bundle. They are temporary files until they are stored.

use std::fs;
use std::io::{self, Read};
use std::path::PathBuf;

use ridgesync_core::items::{BlobHash, BlobReference, MAX_BLOB_SIZE};
use ridgesync_core::{AttachmentId, AttachmentOffer};
use ring::digest::{self, SHA256};
use tokio_util::sync::CancellationToken;

use super::AttachmentError;
use super::format::{
    AttachmentFile, CHUNK_LENGTH, CONTENT_LENGTH, Flags, compute_id, compute_length, generate_addition_id,
    is_valid_length,
};
use super::store::{Attachments, TEMPORARY_EXTENSION};
use crate::files::open_private_file;
use crate::{Error, Result};

/// The free space is checked before each part of this many chunks.
const CHECKED_CHUNK_COUNT: u32 = 16;

/// A temporary file. Dropping it removes the file.
pub(crate) struct Spool {
    pub(super) path: PathBuf,
    pub(crate) id: AttachmentId,
    pub(super) length: u32,
    pub(super) flags: Flags,
}

impl Spool {
    /// Keeps the attachment on this device until a field refers to it.
    pub(crate) fn mark_as_withheld(&mut self) {
        self.flags.is_withheld = true;
    }

    /// For an attachment that was added on this device, and returns from its own file.
    pub(crate) fn mark_as_own(&mut self) {
        self.flags = Flags { is_own: true, is_used: true, is_forwarded: false, ..self.flags };
    }
}

impl Drop for Spool {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.path);
    }
}

impl Attachments {
    /// Reads `input` as this device's own attachment. It stops at `shutdown`, after which another node may own the directory.
    pub(crate) fn spool_content(
        &self,
        mut input: impl Read,
        shutdown: &CancellationToken,
    ) -> Result<(Spool, BlobReference)> {
        let flags = Flags { is_own: true, is_used: true, ..Flags::default() };
        let (mut spool, mut file) = self.create_spool(AttachmentId([0; 16]), 0, flags)?;
        let (mut hasher, mut size, mut content) = (digest::Context::new(&SHA256), 0, Vec::new());
        for chunk_index in 0.. {
            content.clear();
            let length = (input.by_ref().take(CONTENT_LENGTH as u64).read_to_end(&mut content))
                .map_err(|error| Error::InvalidArgument(format!("cannot read the attachment: {error}")))?;
            size += length as u64;
            if shutdown.is_cancelled() {
                return Err(Error::ShutDown);
            } else if size > MAX_BLOB_SIZE {
                return Err(AttachmentError::TooLong.into());
            } else if chunk_index % CHECKED_CHUNK_COUNT == 0 {
                let chunk_count = if length < CONTENT_LENGTH { 1 } else { CHECKED_CHUNK_COUNT };
                self.free_disk_space(&mut self.index.lock(), (chunk_count * CHUNK_LENGTH).into(), true)?;
            }
            hasher.update(&content);
            file.write_bytes(chunk_index * CHUNK_LENGTH, &content).map_err(self.describe_error())?;
            if length < CONTENT_LENGTH {
                break;
            }
        }
        let hash = BlobHash(hasher.finish().as_ref().try_into().expect("a SHA-256 has 32 bytes"));
        (file.id, file.length) = (compute_id(hash), compute_length(size) as u32);
        (spool.id, spool.length) = (file.id, file.length);
        let known_id = self.index.lock().get_entry(file.id).map(|known| known.flags.addition_id);
        spool.flags.addition_id = generate_addition_id(self.clock.now().wall_s, known_id);
        file.seal_chunks(hash).map_err(self.describe_error())?;
        Ok((spool, BlobReference::new(hash, size).expect("the size is within the limit")))
    }

    /// Reads the stored form of `offer` from `input`, and keeps it if `is_taken` and the disk has room.
    pub(crate) fn spool_offer(
        &self,
        offer: AttachmentOffer,
        is_taken: bool,
        input: impl Read,
    ) -> io::Result<Option<Spool>> {
        let mut input = input.take(offer.length.into());
        let (flags, mut chunk) = (self.describe_download(&self.index.lock(), offer), Vec::new());
        let create_spool = || {
            self.free_disk_space(&mut self.index.lock(), offer.length.into(), flags.is_used).ok()?;
            self.create_spool(offer.id, offer.length, flags)
                .ok()
                .filter(|(_, file)| file.allocate_space().is_ok())
        };
        let mut spool = (is_valid_length(offer.length) && is_taken).then(create_spool).flatten();
        for start in (0..offer.length).step_by(CHUNK_LENGTH as usize) {
            chunk.clear();
            input.by_ref().take(CHUNK_LENGTH.into()).read_to_end(&mut chunk)?;
            spool.take_if(|(_, file)| file.write_bytes(start, &chunk).is_err());
        }
        let is_intact =
            |file: &AttachmentFile| file.verify_chunks(0..file.length).is_ok_and(|end| end == file.length);
        Ok(spool.filter(|(_, file)| is_intact(file)).map(|(spool, _)| spool))
    }

    /// Whether a bundle's `offer` is new here, and is needed by this device, an archive or a requester. `is_reply` says that it
    /// answers this device's request, which can have expired since.
    pub(crate) fn takes_offer(&self, offer: AttachmentOffer, is_reply: bool) -> bool {
        let index = self.index.lock();
        index.find_offer(offer.id).is_none()
            && (self.is_archive
                || !offer.is_archived
                || index.requests.contains_key(&offer.id)
                || index.missing.contains_key(&offer.id)
                || (is_reply && self.is_relaying()))
    }

    fn create_spool(&self, id: AttachmentId, length: u32, flags: Flags) -> Result<(Spool, AttachmentFile)> {
        self.create_directory().map_err(self.describe_error())?;
        let path = self.directory.join(format!("{:016x}.{TEMPORARY_EXTENSION}", rand::random::<u64>()));
        let file = open_private_file(&path).map_err(self.describe_error())?;
        Ok((Spool { path, id, length, flags }, AttachmentFile { file, id, length }))
    }
}
