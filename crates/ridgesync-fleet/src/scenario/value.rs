//! Field values and small maps, in a form that holds millions of items in little memory.

use std::fmt;
use std::marker::PhantomData;

use serde::de::{self, MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A string that needs no allocation up to 24 bytes.
pub type Text = compact_str::CompactString;

/// The fields of an item or operation.
pub type Fields = Pairs<Scalar>;

/// The counters of a supply.
pub type Counters = Pairs<i64>;

/// A JSON scalar.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(untagged)]
pub enum Scalar {
    /// Removes the field in a `set`.
    Null,
    /// A boolean.
    Bool(bool),
    /// An integer that fits in 64 signed bits.
    Int(i64),
    /// Any other number.
    Float(f64),
    /// A string.
    Text(Text),
}

impl<'de> Deserialize<'de> for Scalar {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        use serde_json::Value;
        match Value::deserialize(deserializer)? {
            Value::Null => Ok(Self::Null),
            Value::Bool(flag) => Ok(Self::Bool(flag)),
            Value::String(text) => Ok(Self::Text(text.as_str().into())),
            Value::Number(number) => match (number.as_i64(), number.as_f64()) {
                (Some(integer), _) => Ok(Self::Int(integer)),
                (None, Some(float)) if number.is_f64() => Ok(Self::Float(float)),
                _ => Err(de::Error::custom(format!("field value {number} exceeds {}", i64::MAX))),
            },
            other => {
                Err(de::Error::custom(format!("field value {other} is not a string, number or boolean")))
            }
        }
    }
}

/// A JSON object as a list of names and values, in the order of the file.
#[derive(Clone, Debug, PartialEq)]
pub struct Pairs<Value>(Box<[(Text, Value)]>);

impl<Value> Pairs<Value> {
    /// Whether there is no pair.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The names and values.
    pub fn iter(&self) -> impl Iterator<Item = (&str, &Value)> {
        self.0.iter().map(|(name, value)| (name.as_str(), value))
    }
}

impl<Value> Default for Pairs<Value> {
    fn default() -> Self {
        Self(Box::default())
    }
}

impl<Name: Into<Text>, Value> FromIterator<(Name, Value)> for Pairs<Value> {
    fn from_iter<Source: IntoIterator<Item = (Name, Value)>>(pairs: Source) -> Self {
        Self(pairs.into_iter().map(|(name, value)| (name.into(), value)).collect())
    }
}

impl<Value: Serialize> Serialize for Pairs<Value> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.iter())
    }
}

impl<'de, Value: Deserialize<'de>> Deserialize<'de> for Pairs<Value> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(PairsVisitor(PhantomData))
    }
}

struct PairsVisitor<Value>(PhantomData<Value>);

impl<'de, Value: Deserialize<'de>> Visitor<'de> for PairsVisitor<Value> {
    type Value = Pairs<Value>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<Access: MapAccess<'de>>(self, mut map: Access) -> Result<Pairs<Value>, Access::Error> {
        let mut pairs: Vec<(Text, Value)> = Vec::with_capacity(map.size_hint().unwrap_or(0));
        while let Some((name, value)) = map.next_entry::<Text, Value>()? {
            if pairs.iter().any(|(earlier, _)| *earlier == name) {
                return Err(de::Error::custom(format!("name {name:?} is repeated in one object")));
            }
            pairs.push((name, value));
        }
        Ok(Pairs(pairs.into()))
    }
}
