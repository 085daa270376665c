//! Writes an item's JSON straight from its stored form, without the allocations of an `Item`.

use ridgesync_core::items::{BlobReference, Slot, ValueRef};
use serde::Serialize;

/// Appends `"ID":{"fields":{..},"counters":{..}}`.
pub(super) fn write_item(output: &mut Vec<u8>, slot: &Slot) {
    write_key(output, slot.id().as_bytes());
    output.push(b'{');
    write_values(output, slot);
    output.push(b'}');
}

/// Appends `"fields":{..},"counters":{..}`.
pub(super) fn write_values(output: &mut Vec<u8>, slot: &Slot) {
    output.extend_from_slice(br#""fields":{"#);
    if let Some(fields) = slot.read_plain_fields() {
        fields.for_each(|field| write_field(output, field.name, field.value));
        return output.extend_from_slice(br#"},"counters":{}"#);
    }
    let slot = slot.parse_shown();
    slot.content.fields.iter().for_each(|field| write_field(output, field.name, field.value));
    output.extend_from_slice(br#"},"counters":{"#);
    for counter in &slot.counters {
        write_key(output, counter.name);
        write_json(output, &counter.value());
    }
    output.push(b'}');
}

/// Appends nothing for a removed field.
fn write_field(output: &mut Vec<u8>, name: &[u8], value: ValueRef<'_>) {
    if value != ValueRef::Null {
        write_key(output, name);
        match value {
            ValueRef::Text(text) if BlobReference::from_value(value).is_none() => write_text(output, text),
            other => write_json(output, &other.to_value()),
        }
    }
}

/// Appends `"key":` to an open object, after a comma unless it is the first key.
pub(super) fn write_key(output: &mut Vec<u8>, key: &[u8]) {
    if output.last() != Some(&b'{') {
        output.push(b',');
    }
    write_text(output, key);
    output.push(b':');
}

pub(super) fn write_json(output: &mut Vec<u8>, value: &(impl Serialize + ?Sized)) {
    serde_json::to_writer(output, value).expect("scalars and lists of ids always serialize to memory");
}

pub(super) fn write_text(output: &mut Vec<u8>, text: &[u8]) {
    // Most text needs no escapes. This test has no early exit, so it vectorizes.
    let needs_escape = |byte: u8| (byte < b' ') | (byte == b'"') | (byte == b'\\');
    let (has_escape, bits) =
        text.iter().fold((false, 0u8), |(found, bits), &byte| (found | needs_escape(byte), bits | byte));
    if has_escape || (!bits.is_ascii() && str::from_utf8(text).is_err()) {
        return write_json(output, &*String::from_utf8_lossy(text));
    }
    output.push(b'"');
    output.extend_from_slice(text);
    output.push(b'"');
}
