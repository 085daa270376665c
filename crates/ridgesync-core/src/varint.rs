//! LEB128 integers and a bounds-checked reader, shared by the disk and wire formats.

use std::fmt::Display;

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
    #[inline]
    pub fn read_byte(&mut self) -> Result<u8, DecodeError> {
        Ok(self.read_bytes(1)?[0])
    }

    /// Reads `length` bytes.
    #[inline]
    pub fn read_bytes(&mut self, length: usize) -> Result<&'a [u8], DecodeError> {
        self.remaining.split_off(..length).ok_or(DecodeError::Malformed("input ends inside a value"))
    }

    /// Reads a little-endian 64-bit integer.
    #[inline]
    pub fn read_u64(&mut self) -> Result<u64, DecodeError> {
        Ok(u64::from_le_bytes(self.read_bytes(8)?.try_into().expect("read_bytes returned 8 bytes")))
    }

    /// Reads a LEB128 integer.
    #[inline(always)]
    pub fn read_varint(&mut self) -> Result<u64, DecodeError> {
        if let [byte @ ..0x80, remaining @ ..] = self.remaining {
            self.remaining = remaining;
            return Ok(u64::from(*byte));
        }
        self.read_long_varint()
    }

    #[inline]
    fn read_long_varint(&mut self) -> Result<u64, DecodeError> {
        let mut value = 0;
        for shift in (0..64).step_by(7) {
            let byte = self.read_byte()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(value);
            }
        }
        Err(DecodeError::Malformed("varint exceeds 10 bytes"))
    }

    /// Reads a LEB128 integer that must fit in 32 bits.
    #[inline(always)]
    pub fn read_varint_u32(&mut self) -> Result<u32, DecodeError> {
        let value = self.read_varint()?;
        DecodeError::check_limit("a 32-bit varint", value, u32::MAX.into()).map(|()| value as u32)
    }

    /// Reads what [`write_signed`] wrote.
    #[inline]
    pub fn read_signed(&mut self) -> Result<i64, DecodeError> {
        let value = self.read_varint()?;
        Ok((value >> 1) as i64 ^ -((value & 1) as i64))
    }

    /// Reads what [`write_prefixed`] wrote.
    #[inline(always)]
    pub fn read_prefixed(&mut self) -> Result<&'a [u8], DecodeError> {
        let length = self.read_varint_u32()?;
        self.read_bytes(length as usize)
    }
}
