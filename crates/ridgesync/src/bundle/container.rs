//! The outer layer of a bundle file: a preamble, and a stream of bytes in chunks.
//!
//! Each part ends with a CRC-32, which tells damage from a wrong passphrase. An encrypted chunk is sealed with ChaCha20-Poly1305
//! under a key from Argon2id. Its nonce is its index and whether it is the last, as in the STREAM construction.

use std::io::{self, Read, Write};

use argon2::{Algorithm, Argon2, Params, Version};
use icu_normalizer::ComposingNormalizerBorrowed;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, MAX_TAG_LEN, Nonce, UnboundKey};
use ring::digest::{self, Digest, SHA256};

use super::BundleFileError;
use crate::system_random::generate_random;

/// The first bytes of every bundle file.
pub(crate) const MAGIC: &[u8; 16] = b"ridgesync bundle";

/// The version of the container and of its records. It is independent of the protocol's.
const FORMAT_VERSION: u8 = 7;

/// After `MAGIC` and the version: whether the file is encrypted, the fleet's fingerprint as text, and the salt.
const FINGERPRINT_LENGTH: usize = 16;
const SALT_LENGTH: usize = 16;
const SETTINGS_LENGTH: usize = 1 + FINGERPRINT_LENGTH + SALT_LENGTH;

/// The bytes of the stream in each chunk but the last.
const CHUNK_LENGTH: usize = 64 << 10;

/// The second recommendation of RFC 9106: 64 MiB, three passes and four lanes.
const KEY_DERIVATION: (u32, u32, u32) = (64 << 10, 3, 4);

pub(super) struct ContainerWriter<W> {
    output: W,
    key: Option<LessSafeKey>,
    digest: digest::Context,
    chunk: Vec<u8>,
    chunk_index: u64,
}

impl<W: Write> ContainerWriter<W> {
    pub fn new(mut output: W, fleet: &str, passphrase: Option<&str>) -> io::Result<Self> {
        let salt: [u8; SALT_LENGTH] = generate_random();
        let flags = [FORMAT_VERSION, passphrase.is_some().into()];
        let preamble = [&MAGIC[..], &flags, fleet.as_bytes(), &salt].concat();
        output.write_all(&preamble)?;
        output.write_all(&crc32fast::hash(&preamble).to_le_bytes())?;
        let key = passphrase.map(|passphrase| derive_key(passphrase, &salt));
        Ok(Self { output, key, digest: start_digest(&preamble), chunk: Vec::new(), chunk_index: 0 })
    }

    /// The hash of the preamble and of the stream so far.
    pub fn compute_digest(&self) -> Digest {
        self.digest.clone().finish()
    }

    pub fn finish(mut self) -> io::Result<()> {
        self.write_chunk(true)?;
        self.output.flush()
    }

    fn write_chunk(&mut self, is_last: bool) -> io::Result<()> {
        if let Some(key) = &self.key {
            key.seal_in_place_append_tag(
                create_nonce(self.chunk_index, is_last),
                Aad::empty(),
                &mut self.chunk,
            )
            .expect("a chunk is within the cipher's limit");
        }
        let header = (self.chunk.len() as u32) << 1 | u32::from(is_last);
        let mut bytes = [&header.to_le_bytes()[..], &self.chunk].concat();
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        self.chunk.clear();
        self.chunk_index += 1;
        self.output.write_all(&bytes)
    }
}

impl<W: Write> Write for ContainerWriter<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.chunk.len() == CHUNK_LENGTH {
            self.write_chunk(false)?;
        }
        let bytes = &bytes[..bytes.len().min(CHUNK_LENGTH - self.chunk.len())];
        self.digest.update(bytes);
        self.chunk.extend_from_slice(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.output.flush()
    }
}

/// An error about the content wraps a [`BundleFileError`].
pub(super) struct ContainerReader<R> {
    input: CountedInput<R>,
    key: Option<LessSafeKey>,
    digest: digest::Context,
    chunk: io::Cursor<Vec<u8>>,
    /// `None` after the last chunk.
    next_chunk_index: Option<u64>,
}

impl<R: Read> ContainerReader<R> {
    pub fn new(input: R, fleet: &str, passphrase: Option<&str>) -> io::Result<Self> {
        let mut input = CountedInput { input, offset: 0 };
        let magic = input.read_up_to(MAGIC.len())?;
        if !MAGIC.starts_with(&magic) {
            return Err(BundleFileError::NotBundle.into());
        }
        let (found, expected) = (input.read_bytes(1)?[0], FORMAT_VERSION);
        if found != expected {
            return Err(BundleFileError::UnsupportedVersion { found, expected }.into());
        }
        let settings = input.read_bytes(SETTINGS_LENGTH)?;
        let preamble = [&magic[..], &[found], &settings].concat();
        input.verify_checksum(&[&preamble], 0)?;
        let (fingerprint, salt) = settings[1..].split_at(FINGERPRINT_LENGTH);
        if fingerprint != fleet.as_bytes() {
            let (found, expected) = (fingerprint.escape_ascii().to_string(), fleet.to_owned());
            return Err(BundleFileError::ForeignFleet { found, expected }.into());
        }
        let key = match (settings[0], passphrase) {
            (0, _) => None,
            (_, None) => return Err(BundleFileError::MissingPassphrase.into()),
            (_, Some(passphrase)) => Some(derive_key(passphrase, salt)),
        };
        let digest = start_digest(&preamble);
        Ok(Self { input, key, digest, chunk: io::Cursor::default(), next_chunk_index: Some(0) })
    }

    /// The hash of the preamble and of the stream so far.
    pub fn compute_digest(&self) -> Digest {
        self.digest.clone().finish()
    }

    fn read_chunk(&mut self, index: u64) -> io::Result<()> {
        let (start, header) = (self.input.offset, self.input.read_bytes(4)?);
        let value = u32::from_le_bytes(header[..].try_into().expect("it has four bytes"));
        let (length, is_last) = (value as usize >> 1, value & 1 == 1);
        if length > CHUNK_LENGTH + MAX_TAG_LEN {
            return Err(BundleFileError::Damaged(start).into());
        }
        let mut chunk = self.input.read_bytes(length)?;
        self.input.verify_checksum(&[&header, &chunk], start)?;
        if let Some(key) = &self.key {
            let error =
                if index == 0 { BundleFileError::WrongPassphrase } else { BundleFileError::Damaged(start) };
            let plain = key.open_in_place(create_nonce(index, is_last), Aad::empty(), &mut chunk);
            let plain_length = plain.map_err(|_| error)?.len();
            chunk.truncate(plain_length);
        }
        let end = self.input.offset;
        if is_last && !self.input.read_up_to(1)?.is_empty() {
            return Err(BundleFileError::Damaged(end).into());
        }
        (self.chunk, self.next_chunk_index) = (io::Cursor::new(chunk), (!is_last).then_some(index + 1));
        Ok(())
    }
}

impl<R: Read> Read for ContainerReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.chunk.position() == self.chunk.get_ref().len() as u64
            && let Some(index) = self.next_chunk_index
        {
            self.read_chunk(index)?;
        }
        let length = self.chunk.read(buffer)?;
        self.digest.update(&buffer[..length]);
        Ok(length)
    }
}

struct CountedInput<R> {
    input: R,
    offset: u64,
}

impl<R: Read> CountedInput<R> {
    fn read_up_to(&mut self, length: usize) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::with_capacity(length);
        self.offset += self.input.by_ref().take(length as u64).read_to_end(&mut bytes)? as u64;
        Ok(bytes)
    }

    fn read_bytes(&mut self, length: usize) -> io::Result<Vec<u8>> {
        let bytes = self.read_up_to(length)?;
        if bytes.len() == length { Ok(bytes) } else { Err(BundleFileError::Truncated(self.offset).into()) }
    }

    /// Reads the checksum of `parts`, which begin at the offset `start`.
    fn verify_checksum(&mut self, parts: &[&[u8]], start: u64) -> io::Result<()> {
        let mut hasher = crc32fast::Hasher::new();
        parts.iter().for_each(|part| hasher.update(part));
        match self.read_bytes(4)? == hasher.finalize().to_le_bytes() {
            true => Ok(()),
            false => Err(BundleFileError::Damaged(start).into()),
        }
    }
}

impl From<BundleFileError> for io::Error {
    fn from(error: BundleFileError) -> Self {
        Self::new(io::ErrorKind::InvalidData, error)
    }
}

fn start_digest(preamble: &[u8]) -> digest::Context {
    let mut digest = digest::Context::new(&SHA256);
    digest.update(preamble);
    digest
}

/// Keyboards differ in how they compose accents, so the passphrase is normalized.
fn derive_key(passphrase: &str, salt: &[u8]) -> LessSafeKey {
    let (memory_kib, pass_count, lane_count) = KEY_DERIVATION;
    let parameters = Params::new(memory_kib, pass_count, lane_count, None).expect("the constants are valid");
    let (passphrase, mut key) = (ComposingNormalizerBorrowed::new_nfc().normalize(passphrase), [0; 32]);
    Argon2::new(Algorithm::Argon2id, Version::V0x13, parameters)
        .hash_password_into(passphrase.as_bytes(), salt, &mut key)
        .expect("the lengths of the salt and the key are valid");
    LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, &key).expect("the key has 32 bytes"))
}

fn create_nonce(chunk_index: u64, is_last: bool) -> Nonce {
    let mut nonce = [0; 12];
    nonce[..8].copy_from_slice(&chunk_index.to_le_bytes());
    nonce[11] = is_last.into();
    Nonce::assume_unique_for_key(nonce)
}

#[cfg(test)]
mod tests {
    use super::*;

    const FLEET: &str = "0123456789abcdef";

    fn write_container(content: &[u8], passphrase: Option<&str>) -> Vec<u8> {
        let mut bytes = Vec::new();
        let mut writer = ContainerWriter::new(&mut bytes, FLEET, passphrase).unwrap();
        writer.write_all(content).and_then(|()| writer.finish()).unwrap();
        bytes
    }

    fn read_container(bytes: &[u8], passphrase: Option<&str>) -> Result<Vec<u8>, BundleFileError> {
        let mut content = Vec::new();
        let result = ContainerReader::new(bytes, FLEET, passphrase)
            .and_then(|mut reader| reader.read_to_end(&mut content));
        result.map(|_| content).map_err(|error| error.downcast().unwrap())
    }

    #[test]
    fn content_of_any_length_returns() {
        for length in [0, 1, CHUNK_LENGTH - 1, CHUNK_LENGTH, CHUNK_LENGTH + 1, 3 * CHUNK_LENGTH] {
            let content = Vec::from_iter((0..length).map(|index| (index % 251) as u8));
            assert_eq!(read_container(&write_container(&content, None), None), Ok(content));
        }
    }

    #[test]
    fn each_prefix_is_truncated_and_each_changed_byte_is_refused() {
        let bytes = write_container(&[7; 100], None);
        for index in 0..bytes.len() {
            assert_eq!(read_container(&bytes[..index], None), Err(BundleFileError::Truncated(index as u64)));
            let mut changed = bytes.clone();
            changed[index] ^= 1;
            assert!(read_container(&changed, None).is_err(), "byte {index}");
        }
        let longer = [&bytes[..], b"\n"].concat();
        assert_eq!(read_container(&longer, None), Err(BundleFileError::Damaged(bytes.len() as u64)));
    }

    #[test]
    fn damage_differs_from_a_wrong_passphrase() {
        let content = b"patient list ".repeat(CHUNK_LENGTH / 8);
        let mut bytes = write_container(&content, Some("ca\u{f1}on"));
        assert!(!bytes.windows(7).any(|window| window == b"patient"));
        assert_eq!(read_container(&bytes, Some("can\u{303}on")), Ok(content));
        assert_eq!(read_container(&bytes, None), Err(BundleFileError::MissingPassphrase));
        assert_eq!(read_container(&bytes, Some("canon")), Err(BundleFileError::WrongPassphrase));
        bytes[100] ^= 1;
        assert!(matches!(read_container(&bytes, Some("ca\u{f1}on")), Err(BundleFileError::Damaged(_))));
    }
}
