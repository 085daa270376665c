//! The field value that names an attachment.
//!
//! It is stored like text that starts with [`MARKER`]. That byte is in no UTF-8, so no client's text has that form, and neither the
//! merge rules nor the codec tell the two apart.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use super::ValueRef;

/// The longest attachment, in bytes: 100 MiB.
pub const MAX_BLOB_SIZE: u64 = 100 << 20;

/// The hash follows in lowercase hexadecimal digits, and then a space and the size in decimal digits.
const MARKER: u8 = 0xff;

/// The SHA-256 of an attachment's bytes. It is also the secret that decrypts them.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct BlobHash(pub [u8; 32]);

/// `{"blob":HASH,"size":N}` in JSON.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "ReferenceFields", try_from = "ReferenceFields")]
pub struct BlobReference(Box<[u8]>);

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ReferenceFields {
    blob: BlobHash,
    size: u64,
}

impl BlobReference {
    /// Fails if `size` exceeds [`MAX_BLOB_SIZE`].
    pub fn new(hash: BlobHash, size: u64) -> Result<Self, String> {
        if size > MAX_BLOB_SIZE {
            return Err(format!("size {size} exceeds the limit {MAX_BLOB_SIZE}"));
        }
        Ok(Self([&[MARKER], format!("{hash} {size}").as_bytes()].concat().into()))
    }

    /// The reference that the stored `value` is, if any.
    #[inline]
    pub fn from_value(value: ValueRef<'_>) -> Option<Self> {
        let ValueRef::Text(bytes @ [MARKER, ..]) = value else { return None };
        let ReferenceFields { blob, size } = parse_fields(bytes)?;
        Self::new(blob, size).ok().filter(|canonical| *canonical.0 == *bytes)
    }

    /// The attachment's hash.
    pub fn hash(&self) -> BlobHash {
        self.get_fields().blob
    }

    /// The attachment's length in bytes, as the writer of the reference has stated it.
    pub fn size(&self) -> u64 {
        self.get_fields().size
    }

    pub(super) fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    fn get_fields(&self) -> ReferenceFields {
        parse_fields(&self.0).expect("`new` has written the bytes")
    }
}

fn parse_fields(bytes: &[u8]) -> Option<ReferenceFields> {
    let (hash, size) = str::from_utf8(&bytes[1..]).ok()?.split_once(' ')?;
    Some(ReferenceFields { blob: hash.parse().ok()?, size: size.parse().ok()? })
}

impl From<BlobReference> for ReferenceFields {
    fn from(reference: BlobReference) -> Self {
        reference.get_fields()
    }
}

impl TryFrom<ReferenceFields> for BlobReference {
    type Error = String;

    fn try_from(ReferenceFields { blob, size }: ReferenceFields) -> Result<Self, String> {
        Self::new(blob, size)
    }
}

/// Its JSON form.
impl fmt::Display for BlobReference {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, r#"{{"blob":"{}","size":{}}}"#, self.hash(), self.size())
    }
}

impl fmt::Debug for BlobReference {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl fmt::Display for BlobHash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|byte| write!(formatter, "{byte:02x}"))
    }
}

impl fmt::Debug for BlobHash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl FromStr for BlobHash {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let digits: Option<Vec<u32>> = text.chars().map(|digit| digit.to_digit(16)).collect();
        match digits.filter(|digits| digits.len() == 64) {
            Some(digits) => {
                Ok(Self(std::array::from_fn(|index| (digits[2 * index] << 4 | digits[2 * index + 1]) as u8)))
            }
            None => Err(format!("{text:?} is not the hash of an attachment: expected 64 hexadecimal digits")),
        }
    }
}

impl Serialize for BlobHash {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for BlobHash {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(de::Error::custom)
    }
}
