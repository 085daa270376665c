//! The wire encodings of dot sets, entries and snapshots. See `docs/codec.md`.
//!
//! Every encoding is lossless and deterministic. Every decoder takes untrusted bytes: it does not panic, its
//! output is bounded, and it is unusable after an error. Decoded entries still need [`EntryRef::validate`].
//!
//! [`EntryRef::validate`]: crate::EntryRef::validate

mod bulk;
mod dot_sets;
mod numbers;
mod range_coder;
mod snapshot;
mod stream;
#[cfg(test)]
mod tests;

pub use bulk::{MAX_BULK_ENTRY_COUNT, MAX_BULK_LENGTH, decode_bulk, encode_bulk};
pub use dot_sets::{MAX_ADDED_RANGE_COUNT, decode_dot_set, encode_dot_set};
pub use snapshot::{SnapshotDecoder, SnapshotEncoder};
pub use stream::{EntryDecoder, EntryEncoder, SenderDictionary, StreamContext};
