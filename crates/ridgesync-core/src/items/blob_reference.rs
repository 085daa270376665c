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

/// The longest file name in a reference, in bytes.
const MAX_NAME_LENGTH: usize = 1024;

/// The hash follows in lowercase hexadecimal digits, a space and the size in decimal digits, and then `/` and the name, if any.
const MARKER: u8 = 0xff;

/// The SHA-256 of an attachment's bytes. It is also the secret that decrypts them.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct BlobHash(pub [u8; 32]);

/// `{"blob":HASH,"size":N}` in JSON, with an optional `"name"`.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "ReferenceFields", try_from = "ReferenceFields")]
pub struct BlobReference(Box<[u8]>);

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ReferenceFields {
    blob: BlobHash,
    size: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    name: Option<String>,
}

impl BlobReference {
    /// Fails if `size` exceeds [`MAX_BLOB_SIZE`].
    pub fn new(hash: BlobHash, size: u64) -> Result<Self, String> {
        if size > MAX_BLOB_SIZE {
            return Err(format!("size {size} exceeds the limit {MAX_BLOB_SIZE}"));
        }
        Ok(Self([&[MARKER], format!("{hash} {size}").as_bytes()].concat().into()))
    }

    /// The same attachment with the file name `name`. As a part of the value, that is encrypted on a restricted board.
    pub fn with_name(&self, name: &str) -> Result<Self, String> {
        if !(1..=MAX_NAME_LENGTH).contains(&name.len()) || name.contains(['/', '\0']) {
            return Err(format!(
                "name {name:.100?} is no file name: expected 1 to {MAX_NAME_LENGTH} bytes without '/' or NUL"
            ));
        }
        Ok(Self([self.get_unnamed_bytes(), b"/", name.as_bytes()].concat().into()))
    }

    /// The reference that the stored `value` is, if any.
    #[inline]
    pub fn from_value(value: ValueRef<'_>) -> Option<Self> {
        let ValueRef::Text(bytes @ [MARKER, ..]) = value else { return None };
        Self::try_from(parse_fields(bytes)?).ok().filter(|canonical| *canonical.0 == *bytes)
    }

    /// Is false only if the encoded `bytes` have no reference.
    #[inline]
    pub fn may_occur_in(bytes: &[u8]) -> bool {
        bytes.contains(&MARKER)
    }

    /// The attachment's hash.
    pub fn hash(&self) -> BlobHash {
        self.get_fields().blob
    }

    /// The attachment's length in bytes, as the writer of the reference has stated it.
    pub fn size(&self) -> u64 {
        self.get_fields().size
    }

    /// The file's name, as the writer of the reference has stated it.
    pub fn name(&self) -> Option<String> {
        self.get_fields().name
    }

    /// The stored form without the name. It is equal for all references to one attachment.
    pub fn get_unnamed_bytes(&self) -> &[u8] {
        self.0.split(|&byte| byte == b'/').next().expect("`split` yields at least one part")
    }

    pub(super) fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    fn get_fields(&self) -> ReferenceFields {
        parse_fields(&self.0).expect("`new` has written the bytes")
    }
}

fn parse_fields(bytes: &[u8]) -> Option<ReferenceFields> {
    let (hash, rest) = str::from_utf8(&bytes[1..]).ok()?.split_once(' ')?;
    let (size, name) =
        rest.split_once('/').map_or((rest, None), |(size, name)| (size, Some(name.to_owned())));
    Some(ReferenceFields { blob: hash.parse().ok()?, size: size.parse().ok()?, name })
}

impl From<BlobReference> for ReferenceFields {
    fn from(reference: BlobReference) -> Self {
        reference.get_fields()
    }
}

impl TryFrom<ReferenceFields> for BlobReference {
    type Error = String;

    fn try_from(ReferenceFields { blob, size, name }: ReferenceFields) -> Result<Self, String> {
        let reference = Self::new(blob, size)?;
        match name {
            Some(name) => reference.with_name(&name),
            None => Ok(reference),
        }
    }
}

/// Its JSON form.
impl fmt::Display for BlobReference {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ReferenceFields { blob, size, name } = self.get_fields();
        write!(formatter, r#"{{"blob":"{blob}","size":{size}"#)?;
        if let Some(name) = name {
            formatter.write_str(r#","name":""#)?;
            name.chars().try_for_each(|character| match character {
                '"' | '\\' => write!(formatter, "\\{character}"),
                ..' ' => write!(formatter, "\\u{:04x}", u32::from(character)),
                _ => write!(formatter, "{character}"),
            })?;
            formatter.write_str("\"")?;
        }
        formatter.write_str("}")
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
