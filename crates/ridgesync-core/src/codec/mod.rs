//! The wire encodings of dot sets, entries and snapshots. See `docs/codec.md`.
//!
//! Every encoding is lossless and deterministic. Every decoder takes untrusted bytes: it does not panic, its
//! output is bounded, and it is unusable after an error. Decoded entries still need [`EntryRef::validate`].
//!
//! From the bottom up: `range_coder`; the general models `numbers`, `counts`, `shares`, `mixer` and `vocabulary`; the
//! models of one column each, such as `writers`, `boards`, `ranks` and `text`; `entries` and `snapshot_slots`,
//! which combine them; and `stream` and `snapshot`, which cut frames. Each model is written once for both
//! directions, so any change to one changes the wire format.
//!
//! [`EntryRef::validate`]: crate::EntryRef::validate

mod boards;
mod bulk;
mod columns;
mod counters;
mod counts;
mod dictionary;
mod difference;
mod dot_sets;
mod entries;
mod hex;
mod item_ids;
mod item_stamps;
mod knowledge;
mod layout;
mod limits;
mod locations;
mod mixer;
mod numbers;
mod operations;
mod payloads;
mod phrases;
mod priming;
mod range_coder;
mod ranks;
mod shapes;
mod shares;
mod slots;
mod snapshot;
mod snapshot_slots;
mod spelling;
mod stamps;
mod stream;
mod tables;
mod targets;
#[cfg(test)]
mod tests;
mod text;
mod tokens;
mod values;
mod versions;
mod vocabulary;
mod writers;

pub use bulk::{MAX_BULK_ENTRY_COUNT, MAX_BULK_LENGTH, decode_bulk, encode_bulk};
pub use columns::{Column, ColumnBits};
pub(crate) use dot_sets::{decode_device_counts, encode_device_counts};
pub use dot_sets::{decode_dot_set, encode_dot_set};
pub use snapshot::{SnapshotDecoder, SnapshotEncoder};
pub use stream::{EntryDecoder, EntryEncoder, SenderDictionary, StreamContext};
