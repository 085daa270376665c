//! Field values, owned and borrowed.

use std::fmt;

use serde::de::value::MapAccessDeserializer;
use serde::de::{self, Deserialize, Deserializer, MapAccess, Visitor};

use super::BlobReference;

/// The value of a field: a JSON scalar other than `null`, or the reference to an attachment.
#[derive(Clone, Debug, PartialEq, serde::Serialize)]
#[serde(untagged)]
pub enum Value {
    /// `true` or `false`.
    Bool(bool),
    /// An integer.
    Int(i64),
    /// An integer above `i64::MAX`. A smaller one is stored as [`Value::Int`].
    UInt(u64),
    /// A finite number with a fraction or an exponent.
    Float(f64),
    /// A string.
    Text(String),
    /// An attachment.
    Blob(BlobReference),
}

/// A borrowed field value, or the tombstone of a removed field. Among equal stamps the greater value wins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize)]
pub enum ValueRef<'a> {
    /// The field was removed.
    Null,
    /// `true` or `false`.
    Bool(bool),
    /// An integer.
    Int(i64),
    /// An integer above `i64::MAX`.
    UInt(u64),
    /// The bits of a finite `f64`.
    Float(u64),
    /// UTF-8, or what [`BlobReference::from_value`] reads.
    Text(&'a [u8]),
}

impl Value {
    /// Whether this integer is the double `stored` as JavaScript writes it: its shortest digits, padded with zeros.
    pub fn is_padded_form_of(&self, stored: ValueRef<'_>) -> bool {
        let ValueRef::Float(bits) = stored else { return false };
        let integer = match *self {
            Self::Int(integer) => i128::from(integer),
            Self::UInt(integer) => i128::from(integer),
            _ => return false,
        };
        (integer as f64).to_bits() == bits && f64::from_bits(bits).to_string() == integer.to_string()
    }

    /// Borrows the value.
    pub fn as_ref(&self) -> ValueRef<'_> {
        match self {
            Self::Bool(value) => ValueRef::Bool(*value),
            Self::Int(value) => ValueRef::Int(*value),
            Self::UInt(value) => i64::try_from(*value).map_or(ValueRef::UInt(*value), ValueRef::Int),
            Self::Float(value) => ValueRef::Float(value.to_bits()),
            Self::Text(text) => ValueRef::Text(text.as_bytes()),
            Self::Blob(reference) => ValueRef::Text(reference.as_bytes()),
        }
    }
}

impl ValueRef<'_> {
    /// Copies the value. A tombstone gives `None`.
    pub fn to_value(self) -> Option<Value> {
        Some(match self {
            Self::Null => return None,
            Self::Bool(value) => Value::Bool(value),
            Self::Int(value) => Value::Int(value),
            Self::UInt(value) => Value::UInt(value),
            Self::Float(bits) => Value::Float(f64::from_bits(bits)),
            Self::Text(text) => {
                BlobReference::from_value(self).map_or_else(|| to_str(text).into(), Value::Blob)
            }
        })
    }
}

/// Converts text from a slice or a slot, which was validated when it entered the process.
pub(super) fn to_str(bytes: &[u8]) -> &str {
    str::from_utf8(bytes).unwrap_or("\u{fffd}")
}

impl From<BlobReference> for Value {
    fn from(reference: BlobReference) -> Self {
        Self::Blob(reference)
    }
}

impl From<bool> for Value {
    fn from(value: bool) -> Self {
        Self::Bool(value)
    }
}

impl From<i64> for Value {
    fn from(value: i64) -> Self {
        Self::Int(value)
    }
}

impl From<f64> for Value {
    fn from(value: f64) -> Self {
        Self::Float(value)
    }
}

impl From<&str> for Value {
    fn from(text: &str) -> Self {
        Self::Text(text.to_owned())
    }
}

impl From<String> for Value {
    fn from(text: String) -> Self {
        Self::Text(text)
    }
}

impl<'de> Deserialize<'de> for Value {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(ValueVisitor)
    }
}

struct ValueVisitor;

impl<'de> Visitor<'de> for ValueVisitor {
    type Value = Value;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a field value: a string, a number or a boolean")
    }

    fn visit_bool<E: de::Error>(self, value: bool) -> Result<Value, E> {
        Ok(value.into())
    }

    fn visit_i64<E: de::Error>(self, value: i64) -> Result<Value, E> {
        Ok(value.into())
    }

    fn visit_u64<E: de::Error>(self, value: u64) -> Result<Value, E> {
        Ok(i64::try_from(value).map_or(Value::UInt(value), Value::Int))
    }

    fn visit_f64<E: de::Error>(self, value: f64) -> Result<Value, E> {
        Ok(value.into())
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Value, E> {
        Ok(text.into())
    }

    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<Value, A::Error> {
        BlobReference::deserialize(MapAccessDeserializer::new(map)).map(Value::Blob).map_err(|error| {
            de::Error::custom(format_args!(
                r#"expected a field value: a string, a number or a boolean, or {{"blob":HASH,"size":N}} for an attachment: {error}"#
            ))
        })
    }
}
