//! Length-prefixed bytes under a CRC-32.

use ridgesync_core::DecodeError;
use ridgesync_core::varint::{Reader, write_prefixed};

/// Appends the CRC-32 of `bytes`, their length, and `bytes`.
pub(crate) fn write_checksummed(output: &mut Vec<u8>, bytes: &[u8]) {
    output.extend_from_slice(&crc32fast::hash(bytes).to_le_bytes());
    write_prefixed(output, bytes);
}

/// Reads and verifies what [`write_checksummed`] wrote.
pub(crate) fn read_checksummed<'a>(reader: &mut Reader<'a>) -> Result<&'a [u8], DecodeError> {
    let (checksum, bytes) = (read_checksum(reader)?, reader.read_prefixed()?);
    if crc32fast::hash(bytes) == checksum {
        Ok(bytes)
    } else {
        Err(DecodeError::Malformed("checksum mismatch"))
    }
}

pub(super) fn read_checksum(reader: &mut Reader<'_>) -> Result<u32, DecodeError> {
    Ok(u32::from_le_bytes(reader.read_bytes(4)?.try_into().expect("read_bytes returned 4 bytes")))
}
