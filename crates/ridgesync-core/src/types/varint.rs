//! LEB128 integers and a bounds-checked reader, shared by the disk and wire formats.

use std::fmt::Display;

const MAX_VARINT_LENGTH: usize = 10;
const END_OF_INPUT: DecodeError = DecodeError::Malformed("input ends inside a value");

/// Bytes from a peer or a disk do not follow their format.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum DecodeError {
    /// The structure is wrong, and no single value is the cause.
    #[error("malformed data: {0}")]
    Malformed(&'static str),
    /// One value is out of range. It is boxed, so that the results of the decoders' inner loops stay small.
    #[error("malformed data: {} is {}, expected {}", .0.parameter, .0.value, .0.expected)]
    InvalidValue(Box<InvalidValue>),
}

/// The details of [`DecodeError::InvalidValue`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct InvalidValue {
    /// What was decoded.
    pub parameter: &'static str,
    /// Its value.
    pub value: String,
    /// The values that are allowed.
    pub expected: String,
}

impl DecodeError {
    /// The error for a `parameter` that has `value`.
    #[cold]
    pub fn for_value(parameter: &'static str, value: impl Display, expected: impl Display) -> Self {
        Self::InvalidValue(Box::new(InvalidValue {
            parameter,
            value: value.to_string(),
            expected: expected.to_string(),
        }))
    }

    /// Fails if the `value` of `parameter` exceeds `limit`.
    #[inline]
    pub fn check_limit<T: PartialOrd + Display>(
        parameter: &'static str,
        value: T,
        limit: T,
    ) -> Result<(), Self> {
        if value > limit {
            Err(Self::for_value(parameter, value, format_args!("at most {limit}")))
        } else {
            Ok(())
        }
    }
}

/// Appends `value` as LEB128.
#[inline]
pub fn write_varint(output: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

/// Appends `value` as a zigzag varint.
#[inline]
pub fn write_signed(output: &mut Vec<u8>, value: i64) {
    write_varint(output, (value << 1 ^ value >> 63) as u64);
}

/// Appends the length of `bytes`, then `bytes`.
#[inline]
pub fn write_prefixed(output: &mut Vec<u8>, bytes: &[u8]) {
    write_varint(output, bytes.len() as u64);
    output.extend_from_slice(bytes);
}

/// A cursor over untrusted bytes. No method panics.
#[derive(Clone, Copy, Debug)]
pub struct Reader<'a> {
    /// The bytes that have not been read.
    pub remaining: &'a [u8],
}

impl<'a> Reader<'a> {
    /// Starts at the first byte of `bytes`.
    #[inline]
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { remaining: bytes }
    }

    /// Whether every byte has been read.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.remaining.is_empty()
    }

    /// Reads one byte.
    #[inline(always)]
    pub fn read_byte(&mut self) -> Result<u8, DecodeError> {
        Ok(self.read_bytes(1)?[0])
    }

    /// Reads `length` bytes.
    #[inline(always)]
    pub fn read_bytes(&mut self, length: usize) -> Result<&'a [u8], DecodeError> {
        // `ok_or` would build the error, and call its destructor, on every read.
        let Some((bytes, remaining)) = self.remaining.split_at_checked(length) else {
            return Err(END_OF_INPUT);
        };
        self.remaining = remaining;
        Ok(bytes)
    }

    /// Reads a little-endian 64-bit integer.
    #[inline(always)]
    pub fn read_u64(&mut self) -> Result<u64, DecodeError> {
        Ok(u64::from_le_bytes(self.read_bytes(8)?.try_into().expect("read_bytes returned 8 bytes")))
    }

    /// Reads a LEB128 integer.
    #[inline(always)]
    pub fn read_varint(&mut self) -> Result<u64, DecodeError> {
        let (value, length) = match self.remaining {
            [byte @ ..0x80, ..] => (u64::from(*byte), 1),
            bytes => parse_long_varint(bytes),
        };
        if length > MAX_VARINT_LENGTH {
            return Err(DecodeError::Malformed("varint exceeds 10 bytes"));
        }
        self.read_bytes(length).map(|_| value)
    }

    /// Reads a LEB128 integer that must fit in 32 bits.
    #[inline(always)]
    pub fn read_varint_u32(&mut self) -> Result<u32, DecodeError> {
        let value = self.read_varint()?;
        DecodeError::check_limit("a 32-bit varint", value, u32::MAX.into()).map(|()| value as u32)
    }

    /// Reads what [`write_signed`] wrote.
    #[inline(always)]
    pub fn read_signed(&mut self) -> Result<i64, DecodeError> {
        let value = self.read_varint()?;
        Ok((value >> 1) as i64 ^ -((value & 1) as i64))
    }

    /// Reads what [`write_prefixed`] wrote.
    #[inline(always)]
    pub fn read_prefixed(&mut self) -> Result<&'a [u8], DecodeError> {
        let length = self.read_varint()?;
        self.read_bytes(length.try_into().unwrap_or(usize::MAX))
    }
}

/// The value and the length of the varint that `bytes` start with. If it does not end within `bytes` and
/// `MAX_VARINT_LENGTH`, the length exceeds the lesser of the two.
#[inline(never)]
fn parse_long_varint(bytes: &[u8]) -> (u64, usize) {
    if let Some(word) = bytes.first_chunk().map(|word| u64::from_le_bytes(*word))
        && let last_bytes @ 1.. = !word & 0x8080_8080_8080_8080
    {
        // Packs the groups of 7 bits without a branch, since the lengths of stamps are unpredictable.
        let value = word & (last_bytes ^ (last_bytes - 1));
        let value = value & 0x007f_007f_007f_007f | (value & 0x7f00_7f00_7f00_7f00) >> 1;
        let value = value & 0x0000_3fff_0000_3fff | (value & 0x3fff_0000_3fff_0000) >> 2;
        return (value & 0x0fff_ffff | value >> 32 << 28, last_bytes.trailing_zeros() as usize / 8 + 1);
    }
    let mut value = 0;
    for (index, &byte) in bytes.iter().take(MAX_VARINT_LENGTH).enumerate() {
        value |= u64::from(byte & 0x7f) << (7 * index);
        if byte < 0x80 {
            return (value, index + 1);
        }
    }
    (value, bytes.len().min(MAX_VARINT_LENGTH) + 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn varints_of_every_length_are_read_before_any_number_of_bytes() {
        for value in (0..64).flat_map(|shift| [u64::MAX >> shift, 1 << shift, 0x9e37_79b9_7f4a_7c15 >> shift])
        {
            for suffix_length in 0..9 {
                let mut bytes = Vec::new();
                write_varint(&mut bytes, value);
                assert_eq!(Reader::new(&bytes[..bytes.len() - 1]).read_varint(), Err(END_OF_INPUT));
                bytes.resize(bytes.len() + suffix_length, 0xff);
                let mut reader = Reader::new(&bytes);
                assert_eq!((reader.read_varint(), reader.remaining.len()), (Ok(value), suffix_length));
            }
        }
        assert_eq!(
            Reader::new(&[0x80; 11]).read_varint(),
            Err(DecodeError::Malformed("varint exceeds 10 bytes"))
        );
    }
}
