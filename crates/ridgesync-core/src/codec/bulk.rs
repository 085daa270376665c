//! A stateless batch of entries for fast links: varint headers, then the bodies, under zstd.

use std::io::Read;

use bytes::Bytes;

use crate::entry::split_bodies;
use crate::varint::{Reader, write_signed, write_varint};
use crate::{DecodeError, Dot, Entry, Stamp, WriterId};

/// The most bytes that a batch may decompress to. An entry takes its body and at most 35 more.
pub const MAX_BULK_LENGTH: usize = 64 << 20;

/// The most entries that a batch may hold.
pub const MAX_BULK_ENTRY_COUNT: usize = 1 << 20;

/// Shorter batches are not compressed.
const MIN_COMPRESSED_LENGTH: usize = 512;
const COMPRESSION_LEVEL: i32 = 1;
const MAX_WINDOW_BITS: u32 = 23;
const FORMAT_PLAIN: u8 = 0;
const FORMAT_ZSTD: u8 = 1;

/// Encodes `entries`, which must be within [`MAX_BULK_LENGTH`] and [`MAX_BULK_ENTRY_COUNT`].
pub fn encode_bulk(entries: &[Entry]) -> Vec<u8> {
    encode_bulk_with(entries, |plain| vec![compress_bulk_part(plain)])
}

/// Like [`encode_bulk`]. `compress_parts` may split its input anywhere, and returns the result of
/// [`compress_bulk_part`] for each part. A host can thus compress on several threads.
pub fn encode_bulk_with(entries: &[Entry], compress_parts: impl FnOnce(&[u8]) -> Vec<Vec<u8>>) -> Vec<u8> {
    let mut plain = Vec::with_capacity(entries.iter().map(|entry| entry.body.len() + 12).sum::<usize>() + 16);
    plain.push(FORMAT_PLAIN);
    write_varint(&mut plain, entries.len() as u64);
    let (mut dot, mut stamp) = (Dot::default(), Stamp::default());
    for entry in entries {
        let is_successor = entry.dot == Dot::new(dot.writer, dot.sequence.wrapping_add(1));
        write_varint(&mut plain, (entry.body.len() as u64) << 1 | u64::from(is_successor));
        if !is_successor {
            plain.extend_from_slice(&entry.dot.writer.0.to_le_bytes());
            write_varint(&mut plain, entry.dot.sequence.into());
        }
        let elapsed_s = entry.stamp.seconds() as i64 - stamp.seconds() as i64;
        write_signed(&mut plain, elapsed_s);
        write_varint(&mut plain, entry.stamp.counter().into());
        (dot, stamp) = (entry.dot, entry.stamp);
    }
    entries.iter().for_each(|entry| plain.extend_from_slice(&entry.body));
    if plain.len() < MIN_COMPRESSED_LENGTH {
        return plain;
    }
    let mut parts = compress_parts(&plain[1..]);
    parts.insert(0, vec![FORMAT_ZSTD]);
    parts.concat()
}

/// Returns one zstd frame. Concatenated frames decompress as one.
pub fn compress_bulk_part(part: &[u8]) -> Vec<u8> {
    zstd::bulk::compress(part, COMPRESSION_LEVEL).expect("compressing in memory cannot fail")
}

/// Reverses [`encode_bulk`]. The bodies share one buffer, and are not validated.
pub fn decode_bulk(bytes: &[u8]) -> Result<Vec<Entry>, DecodeError> {
    let mut plain = match bytes.split_first() {
        Some((&FORMAT_PLAIN, plain)) => Bytes::copy_from_slice(plain),
        Some((&FORMAT_ZSTD, compressed)) => decompress(compressed)?.into(),
        Some((format, _)) => {
            return Err(DecodeError::for_value(
                "the format of a bulk frame",
                format,
                format_args!("{FORMAT_PLAIN} or {FORMAT_ZSTD}"),
            ));
        }
        None => return Err(DecodeError::Malformed("a bulk frame is empty")),
    };
    let mut reader = Reader::new(&plain);
    let count = reader.read_varint_u32()? as usize;
    DecodeError::check_limit(
        "the entry count of a bulk frame",
        count,
        MAX_BULK_ENTRY_COUNT.min(plain.len()),
    )?;
    let mut headers = Vec::with_capacity(count);
    let (mut dot, mut seconds) = (Dot::default(), 0u64);
    for _ in 0..count {
        let length_and_flag = reader.read_varint_u32()?;
        dot = match length_and_flag & 1 {
            0 => Dot::new(WriterId(reader.read_u64()?), reader.read_varint_u32()?),
            _ => Dot::new(dot.writer, dot.sequence.wrapping_add(1)),
        };
        seconds = seconds.wrapping_add_signed(reader.read_signed()?);
        let stamp = Stamp::from_bits(seconds << Stamp::COUNTER_BITS | reader.read_varint()?);
        headers.push((dot, stamp, length_and_flag as usize >> 1));
    }
    let body_length = reader.remaining.len();
    if headers.iter().map(|header| header.2 as u64).sum::<u64>() != body_length as u64 {
        return Err(DecodeError::Malformed("the body lengths of a bulk frame do not add up to its length"));
    }
    Ok(split_bodies(headers, plain.split_off(plain.len() - body_length)))
}

pub(super) fn decompress(compressed: &[u8]) -> Result<Vec<u8>, DecodeError> {
    decompress_up_to(compressed, MAX_BULK_LENGTH)
        .ok_or(DecodeError::Malformed("a zstd frame is damaged or exceeds MAX_BULK_LENGTH"))
}

/// Memory follows the bytes that actually decompress, not the length that the frame claims.
pub(crate) fn decompress_up_to(compressed: &[u8], max_length: usize) -> Option<Vec<u8>> {
    let mut plain = Vec::with_capacity(compressed.len().saturating_mul(4).min(MAX_BULK_LENGTH));
    let result = zstd::Decoder::with_buffer(compressed).and_then(|mut decoder| {
        decoder.window_log_max(MAX_WINDOW_BITS)?;
        decoder.take(max_length as u64 + 1).read_to_end(&mut plain)
    });
    result.is_ok_and(|length| length <= max_length).then_some(plain)
}
