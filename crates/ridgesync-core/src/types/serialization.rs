//! The binary form of serde values, on disk and on the wire, and its hash.

use serde::Serialize;

/// A hash of the serialized form of `value`, equal on every device.
pub(crate) fn compute_hash(value: &impl Serialize) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&serialize(value))
}

pub(crate) fn serialize(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("serializing to a vector cannot fail")
}
