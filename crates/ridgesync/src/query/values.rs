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
    /// The stored form of a [`BlobReference`], without its name.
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
            ValueRef::Text(text) => match BlobReference::from_value(value) {
                Some(reference) => Self::Blob(reference.get_unnamed_bytes().into()),
                None => Self::Text(fold_text(decode_text(text), accents)),
            },
        })
    }

    /// The key by which `value` is ordered: accents do not count, and `crew 9` precedes `crew 13`.
    pub fn for_order(value: ValueRef<'_>) -> Option<Self> {
        Self::new(value, Accents::Ignore).map(|key| match key {
            Self::Text(text) => Self::Text(build_natural_key(&text)),
            key => key,
        })
    }

    /// Booleans, then numbers, then text, then attachments. It is a total order, since values and operands are finite.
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

/// Replaces each number in `text` by a form that sorts by value: `crew 9` before `crew 13`, and `1.25` before `1.5`.
/// A `-` is a sign only at the start.
fn build_natural_key(text: &str) -> String {
    let (mut key, mut rest) = (String::with_capacity(text.len() + 4), text);
    while let Some(start) = rest.bytes().position(|byte| byte.is_ascii_digit()) {
        let (mut prefix, number) = rest.split_at(start);
        let (integer, mut tail) = split_digits(number);
        let number_start;
        if let Some(before) = prefix.strip_suffix('.')
            && (before.ends_with(' ') || key.is_empty() && matches!(before, "" | "-"))
        {
            prefix = before;
            key.push_str(prefix);
            number_start = key.len();
            append_integer(&mut key, "");
            key.push_str(integer.trim_end_matches('0'));
        } else {
            key.push_str(prefix);
            number_start = key.len();
            append_integer(&mut key, integer);
            if prefix != "."
                && let Some((fraction, after)) = split_fraction(tail)
            {
                tail = after;
                // In `1.10.2` the second part is an integer, which follows every part of one digit.
                match (split_fraction(after), fraction.trim_start_matches('0')) {
                    (None, _) => key.push_str(fraction.trim_end_matches('0')),
                    (Some(_), part) if part.len() <= 1 => key.push_str(part),
                    (Some(_), part) => {
                        key.push(':');
                        append_integer(&mut key, part);
                    }
                }
            }
        }
        // The terminator precedes every digit, so `1in` precedes `1.5in`.
        key.push('\0');
        if number_start == 1 && prefix == "-" {
            let magnitude = key.split_off(number_start + 1);
            key.extend(magnitude.chars().map(|character| char::from(!(character as u8))));
        }
        rest = tail;
    }
    key + rest
}

fn split_digits(text: &str) -> (&str, &str) {
    text.split_at(text.bytes().take_while(u8::is_ascii_digit).count())
}

/// The digits after the `.` that starts `text`, and the rest.
fn split_fraction(text: &str) -> Option<(&str, &str)> {
    text.strip_prefix('.').map(split_digits).filter(|(digits, _)| !digits.is_empty())
}

/// Appends the length of `digits`, and then the digits, both without leading zeros.
fn append_integer(key: &mut String, digits: &str) {
    let digits = digits.trim_start_matches('0');
    key.extend(['0', u8::try_from(digits.len()).unwrap_or(u8::MAX).into()]);
    key.push_str(digits);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_in_text_sort_by_value() {
        let sequences: [&[&str]; 6] = [
            &["-120.6", "-120.50", "-120", "-9", "-.5", "0", ".25", "0.5", "168.050", "168.1", "168.625"],
            &["hose .75 in", "hose 1 in", "hose 1.25 in", "hose 1.5 in", "hose 10 in"],
            &["1in", "1.5in", "1.55in"],
            &["1", "1.1", "1.1.2", "1.1.10", "1.2", "1.9.0", "1.10.0", "1.20.0", "2"],
            &["10.0.0.9", "10.0.0.10", "10.0.9.1", "10.0.10.1", "10.9.0.1", "10.10.0.1"],
            &["crew 9", "crew 9a", "crew 13", "no.9", "no.13", "t-9", "t-13"],
        ];
        for sequence in sequences {
            for pair in sequence.windows(2) {
                assert!(build_natural_key(pair[0]) < build_natural_key(pair[1]), "{pair:?}");
            }
        }
    }
}
