//! Reads the values of a slot by name, and orders them.

use std::cmp::Ordering;

use ridgesync_core::items::{BlobReference, Slot, SlotData, ValueRef};

use crate::text::{Accents, fold_text};

/// The fields that are not removed.
pub(super) fn list_fields<'a>(data: &SlotData<'a>) -> impl Iterator<Item = (&'a [u8], ValueRef<'a>)> {
    let fields = data.content.fields.iter().map(|field| (field.name, field.value));
    fields.filter(|(_, value)| *value != ValueRef::Null)
}

pub(super) fn list_counts<'a>(data: &SlotData<'a>) -> impl Iterator<Item = (&'a [u8], i64)> {
    data.counters.iter().map(|counter| (counter.name, counter.value()))
}

/// The field and the count that have `name`.
#[inline]
pub(super) fn find_values<'a>(slot: &'a Slot, name: &str) -> (Option<ValueRef<'a>>, Option<ValueRef<'a>>) {
    if let Some(mut fields) = slot.read_plain_fields() {
        let field = fields.find(|field| field.name == name.as_bytes());
        return (field.map(|field| field.value).filter(|value| *value != ValueRef::Null), None);
    }
    let data = slot.parse_shown();
    let field = list_fields(&data).find(|(other, _)| *other == name.as_bytes());
    let count = list_counts(&data).find(|(other, _)| *other == name.as_bytes());
    (field.map(|(_, value)| value), count.map(|(_, count)| ValueRef::Int(count)))
}

/// Text in a slot was validated when it entered the process.
pub(super) fn decode_text(bytes: &[u8]) -> &str {
    str::from_utf8(bytes).unwrap_or("\u{fffd}")
}

/// A value as it is compared: `2` equals `2.0`, and text is folded.
#[derive(Clone, Debug, PartialEq, PartialOrd)]
pub(super) enum ValueKey {
    Bool(bool),
    /// The integer part tells apart the 64-bit integers that round to one `f64`.
    Number(f64, i128),
    Text(String),
    /// The stored form of a [`BlobReference`].
    Blob(Vec<u8>),
}

impl ValueKey {
    pub fn new(value: ValueRef<'_>, accents: Accents) -> Option<Self> {
        Some(match value {
            ValueRef::Null => return None,
            ValueRef::Bool(value) => Self::Bool(value),
            ValueRef::Int(value) => Self::Number(value as f64, value.into()),
            ValueRef::UInt(value) => Self::Number(value as f64, value.into()),
            ValueRef::Float(bits) => Self::Number(f64::from_bits(bits), f64::from_bits(bits) as i128),
            ValueRef::Text(bytes) if BlobReference::from_value(value).is_some() => Self::Blob(bytes.into()),
            ValueRef::Text(text) => Self::Text(fold_text(decode_text(text), accents)),
        })
    }

    /// The key by which `value` is ordered: accents do not count, and `crew 9` precedes `crew 13`.
    pub fn for_order(value: ValueRef<'_>) -> Option<Self> {
        Self::new(value, Accents::Ignore).map(|key| match key {
            Self::Text(text) => Self::Text(build_natural_key(&text)),
            key => key,
        })
    }

    /// Booleans, then numbers, then text, then attachments. It is a total order, since stored numbers are finite.
    pub fn compare(&self, other: &Self) -> Ordering {
        self.partial_cmp(other).unwrap_or(Ordering::Equal)
    }
}

/// The position of an item in the order of one counter or field. Items that lack it come last in both directions.
#[derive(Clone, Debug, Default)]
pub(super) struct SortKey {
    value: Option<ValueKey>,
    is_descending: bool,
}

impl SortKey {
    pub fn new(slot: &Slot, name: &str, is_descending: bool) -> Self {
        let (field, count) = find_values(slot, name);
        Self { value: count.or(field).and_then(ValueKey::for_order), is_descending }
    }

    pub fn compare(&self, other: &Self) -> Ordering {
        match (&self.value, &other.value) {
            (Some(left), Some(right)) if self.is_descending => right.compare(left),
            (Some(left), Some(right)) => left.compare(right),
            (left, right) => left.is_none().cmp(&right.is_none()),
        }
    }
}

/// Puts its length before each run of digits in `text`, so that `crew 9` sorts before `crew 13`.
fn build_natural_key(text: &str) -> String {
    let (mut key, mut rest) = (String::with_capacity(text.len() + 2), text);
    while let Some(start) = rest.bytes().position(|byte| byte.is_ascii_digit()) {
        let end = start + rest[start..].bytes().take_while(u8::is_ascii_digit).count();
        let digits = rest[start..end].trim_start_matches('0');
        key.push_str(&rest[..start]);
        key.extend(['0', u8::try_from(digits.len()).unwrap_or(u8::MAX).into()]);
        key.push_str(digits);
        rest = &rest[end..];
    }
    key + rest
}
