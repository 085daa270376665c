//! The stored form of an attachment, which is also what travels, and the file around it.
//!
//! The form is a function of the content, so chunks from any devices fit together. Each chunk is sealed with ChaCha20-Poly1305 under
//! a key that derives from the content's hash, and ends with a CRC-32 that a device without the hash can verify.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::path::Path;

use ridgesync_core::AttachmentId;
use ridgesync_core::items::{BlobHash, MAX_BLOB_SIZE};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, MAX_TAG_LEN, Nonce, UnboundKey};
use ring::hmac;

use crate::Error;
use crate::files::replace_user_file_with;

/// The content in each chunk but the last, which is shorter and may be empty.
pub(super) const CONTENT_LENGTH: usize = 64 << 10;
const CHECKSUM_LENGTH: usize = 4;
pub(super) const TRAILER_LENGTH: usize = MAX_TAG_LEN + CHECKSUM_LENGTH;
pub(super) const CHUNK_LENGTH: u32 = (CONTENT_LENGTH + TRAILER_LENGTH) as u32;

/// The length of the stored form, the flags, and a CRC-32 of both.
pub(super) const HEADER_LENGTH: u64 = 17;

/// The low bits of an addition's id, which tell the additions of one second apart.
const RANDOM_BIT_COUNT: u32 = 30;

/// The header has two bits for [`Flags::reference_count`].
pub(super) const MAX_REFERENCE_COUNT: u8 = 3;

/// What a device knows of an attachment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Flags {
    /// It was added here.
    pub is_own: bool,
    /// It was added, read or requested here.
    pub is_used: bool,
    pub is_forwarded: bool,
    /// These two are those of an [`AttachmentOffer`](ridgesync_core::AttachmentOffer).
    pub addition_id: u64,
    pub is_archived: bool,
    /// An archive may have lost it since other devices evicted their copies. So this one stays until it is archived.
    pub is_retained: bool,
    /// It was added here, has not left, and no field refers to it. It travels only once one does, or a peer requests it.
    pub is_withheld: bool,
    /// The references that this device has written and not removed before it left, on any board. It stays at [`MAX_REFERENCE_COUNT`].
    pub reference_count: u8,
}

/// The first chunk of a complete attachment that cannot be used.
#[derive(Clone, Copy)]
pub(super) struct Damage {
    pub start: u32,
    /// Whether the disk has failed to read it, which may not last.
    pub is_read_error: bool,
}

/// The file of one attachment, complete or not.
pub(super) struct AttachmentFile {
    pub file: File,
    pub id: AttachmentId,
    /// Of the complete stored form.
    pub length: u32,
}

/// Decrypts a complete attachment. It keeps working if the attachment is evicted.
pub struct AttachmentReader {
    file: AttachmentFile,
    key: LessSafeKey,
    next_offset: u32,
    content: io::Cursor<Vec<u8>>,
}

pub(super) fn compute_id(hash: BlobHash) -> AttachmentId {
    AttachmentId(
        derive_bytes(hash, "ridgesync attachment id").as_ref()[..16].try_into().expect("it has 32 bytes"),
    )
}

/// The id of a new addition: a time after that of `known_id`, and random bits.
pub(super) fn generate_addition_id(wall_s: u64, known_id: Option<u64>) -> u64 {
    let time_s = wall_s.max(known_id.map_or(0, |known_id| (known_id >> RANDOM_BIT_COUNT) + 1));
    time_s << RANDOM_BIT_COUNT | rand::random::<u64>() >> (u64::BITS - RANDOM_BIT_COUNT)
}

/// The length of the stored form of `size` bytes.
pub(super) fn compute_length(size: u64) -> u64 {
    size + (size / CONTENT_LENGTH as u64 + 1) * TRAILER_LENGTH as u64
}

/// The bytes of content in the first `length` bytes of a stored form. It is exact at the end of a chunk.
pub(super) fn compute_size(length: u32) -> u64 {
    u64::from(length).saturating_sub(u64::from(length.div_ceil(CHUNK_LENGTH)) * TRAILER_LENGTH as u64)
}

pub(super) fn is_valid_length(length: u32) -> bool {
    compute_size(length) <= MAX_BLOB_SIZE && compute_length(compute_size(length)) == u64::from(length)
}

/// The length of the stored form and the flags, unless the header is damaged.
pub(super) fn read_header(mut file: &File) -> Option<(u32, Flags)> {
    let mut header = [0; HEADER_LENGTH as usize];
    file.read_exact(&mut header).ok()?;
    let (length, has_bit) = (u32::from_le_bytes(*header.first_chunk()?), |bit: u8| header[4] >> bit & 1 == 1);
    let addition_id = u64::from_le_bytes(*header[5..].first_chunk()?);
    let flags = Flags {
        is_own: has_bit(0),
        is_used: has_bit(1),
        is_forwarded: has_bit(2),
        addition_id,
        is_archived: has_bit(3),
        is_retained: has_bit(4),
        is_withheld: has_bit(5),
        reference_count: header[4] >> 6,
    };
    (encode_header(length, flags) == header && is_valid_length(length)).then_some((length, flags))
}

impl Flags {
    /// Adds what is known elsewhere. That an archive had the bytes since one addition says nothing of another, and no clock
    /// proves their order. So a copy follows an unconfirmed addition, and an author keeps its own until that is confirmed.
    pub fn merge_archival(&mut self, addition_id: u64, is_archived: bool) {
        if addition_id == self.addition_id {
            self.is_archived |= is_archived;
        } else if !is_archived && (self.is_archived || (!self.is_own && addition_id > self.addition_id)) {
            (self.addition_id, self.is_archived) = (addition_id, false);
        }
        self.is_retained &= !self.is_archived;
    }
}

impl Damage {
    /// The chunk that `result` has, which is that of reading it at `start`.
    pub fn check_chunk(start: u32, result: io::Result<Option<Vec<u8>>>) -> Result<Vec<u8>, Self> {
        let damage = Self { start, is_read_error: result.is_err() };
        result
            .inspect_err(|error| tracing::error!("cannot read an attachment: {error}"))
            .ok()
            .flatten()
            .ok_or(damage)
    }
}

impl AttachmentFile {
    pub fn write_header(&self, flags: Flags) -> io::Result<()> {
        self.write_at(0, &encode_header(self.length, flags))
    }

    /// Takes the disk space of the complete file, so that no other download counts on it. The file's length stays.
    pub fn allocate_space(&self) -> io::Result<()> {
        #[cfg(any(target_os = "linux", target_os = "android"))]
        match rustix::fs::fallocate(
            &self.file,
            rustix::fs::FallocateFlags::KEEP_SIZE,
            0,
            HEADER_LENGTH + u64::from(self.length),
        ) {
            Ok(()) | Err(rustix::io::Errno::OPNOTSUPP) => {}
            Err(error) => return Err(error.into()),
        }
        Ok(())
    }

    pub fn write_bytes(&self, offset: u32, bytes: &[u8]) -> io::Result<()> {
        self.write_at(HEADER_LENGTH + u64::from(offset), bytes)
    }

    /// The range of the chunk that has `offset`.
    pub fn find_chunk(&self, offset: u32) -> Range<u32> {
        let start = offset - offset % CHUNK_LENGTH;
        start..self.length.min(start + CHUNK_LENGTH)
    }

    /// The chunk that has `offset`, or `None` if it is damaged or incomplete.
    pub fn read_chunk(&self, offset: u32) -> io::Result<Option<Vec<u8>>> {
        let range = self.find_chunk(offset);
        let chunk = self.read_range(range.clone())?;
        let is_intact = chunk.len() == range.len()
            && chunk
                .split_last_chunk()
                .is_some_and(|(sealed, checksum)| self.compute_checksum(range.start, sealed) == *checksum);
        Ok(is_intact.then_some(chunk))
    }

    /// Verifies the chunks that end within `range`, which starts with one. Returns the end of the intact ones before any other.
    pub fn verify_chunks(&self, Range { mut start, end }: Range<u32>) -> io::Result<u32> {
        while start < self.length && self.find_chunk(start).end <= end && self.read_chunk(start)?.is_some() {
            start = self.find_chunk(start).end;
        }
        Ok(start)
    }

    /// Turns a file with each chunk's content in its position into the stored form.
    pub fn seal_chunks(&self, hash: BlobHash) -> io::Result<()> {
        let key = derive_key(hash);
        for start in (0..self.length).step_by(CHUNK_LENGTH as usize) {
            let mut chunk = self.read_range(start..self.find_chunk(start).end - TRAILER_LENGTH as u32)?;
            key.seal_in_place_append_tag(
                create_nonce(start),
                Aad::from(self.length.to_le_bytes()),
                &mut chunk,
            )
            .expect("a chunk is within the cipher's limit");
            chunk.extend(self.compute_checksum(start, &chunk));
            self.write_bytes(start, &chunk)?;
        }
        Ok(())
    }

    fn read_range(&self, range: Range<u32>) -> io::Result<Vec<u8>> {
        let (mut file, mut bytes) = (&self.file, Vec::with_capacity(CHUNK_LENGTH as usize));
        file.seek(SeekFrom::Start(HEADER_LENGTH + u64::from(range.start)))?;
        file.take(range.len() as u64).read_to_end(&mut bytes).map(|_| bytes)
    }

    fn write_at(&self, position: u64, bytes: &[u8]) -> io::Result<()> {
        let mut file = &self.file;
        file.seek(SeekFrom::Start(position))?;
        file.write_all(bytes)
    }

    fn compute_checksum(&self, start: u32, sealed: &[u8]) -> [u8; CHECKSUM_LENGTH] {
        let mut hasher = crc32fast::Hasher::new();
        [&self.id.0[..], &self.length.to_le_bytes(), &start.to_le_bytes(), sealed]
            .into_iter()
            .for_each(|part| hasher.update(part));
        hasher.finalize().to_le_bytes()
    }
}

impl AttachmentReader {
    /// Decrypts all of `file` once.
    pub(super) fn open(file: AttachmentFile, hash: BlobHash) -> Result<Self, Damage> {
        let reader = Self { file, key: derive_key(hash), next_offset: 0, content: io::Cursor::default() };
        for start in (0..reader.file.length).step_by(CHUNK_LENGTH as usize) {
            Damage::check_chunk(start, reader.decrypt_chunk(start))?;
        }
        Ok(reader)
    }

    /// The length of the content, in bytes.
    pub fn size(&self) -> u64 {
        compute_size(self.file.length)
    }

    /// Writes the rest of the content to `output`, one chunk at a time.
    pub fn write_to(&mut self, mut output: impl Write) -> io::Result<()> {
        io::copy(&mut io::BufReader::with_capacity(CONTENT_LENGTH, self), &mut output).map(drop)
    }

    /// Replaces the file at `path` by the content, atomically and durably.
    pub fn save_as(mut self, path: &Path) -> crate::Result<()> {
        replace_user_file_with(path, |file| self.write_to(file)).map_err(Error::for_path("write", path))
    }

    fn decrypt_chunk(&self, start: u32) -> io::Result<Option<Vec<u8>>> {
        let Some(mut chunk) = self.file.read_chunk(start)? else { return Ok(None) };
        let (sealed_length, aad) = (chunk.len() - CHECKSUM_LENGTH, Aad::from(self.file.length.to_le_bytes()));
        let is_authentic =
            self.key.open_in_place(create_nonce(start), aad, &mut chunk[..sealed_length]).is_ok();
        chunk.truncate(chunk.len() - TRAILER_LENGTH);
        Ok(is_authentic.then_some(chunk))
    }
}

impl Read for AttachmentReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.content.position() == self.content.get_ref().len() as u64
            && self.next_offset < self.file.length
        {
            let content = self.decrypt_chunk(self.next_offset)?;
            self.content =
                io::Cursor::new(content.ok_or_else(|| io::Error::other("the attachment is damaged"))?);
            self.next_offset = self.file.find_chunk(self.next_offset).end;
        }
        self.content.read(buffer)
    }
}

fn encode_header(
    length: u32,
    Flags {
        is_own,
        is_used,
        is_forwarded,
        addition_id,
        is_archived,
        is_retained,
        is_withheld,
        reference_count,
    }: Flags,
) -> Vec<u8> {
    let mut header = length.to_le_bytes().to_vec();
    header.push(
        [is_withheld, is_retained, is_archived, is_forwarded, is_used, is_own]
            .into_iter()
            .fold(reference_count, |bits, flag| bits << 1 | u8::from(flag)),
    );
    header.extend(addition_id.to_le_bytes());
    header.extend(crc32fast::hash(&header).to_le_bytes());
    header
}

fn derive_bytes(hash: BlobHash, purpose: &str) -> hmac::Tag {
    hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &hash.0), purpose.as_bytes())
}

/// One key only ever seals one content, so an offset is a sufficient nonce.
fn derive_key(hash: BlobHash) -> LessSafeKey {
    let key = derive_bytes(hash, "ridgesync attachment key");
    LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, key.as_ref()).expect("the key has 32 bytes"))
}

fn create_nonce(start: u32) -> Nonce {
    let mut nonce = [0; 12];
    nonce[..4].copy_from_slice(&start.to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}
