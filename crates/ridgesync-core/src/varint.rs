//! LEB128 integers and a bounds-checked reader, shared by the disk and wire formats.

/// Bytes from a peer or a disk do not follow their format.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed data: {0}")]
pub struct DecodeError(pub &'static str);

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
        self.remaining.split_off(..length).ok_or(DecodeError("input ends inside a value"))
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
        Err(DecodeError("varint exceeds 10 bytes"))
    }

    /// Reads a LEB128 integer that must fit in 32 bits.
    #[inline(always)]
    pub fn read_varint_u32(&mut self) -> Result<u32, DecodeError> {
        u32::try_from(self.read_varint()?).map_err(|_| DecodeError("varint exceeds 32 bits"))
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
