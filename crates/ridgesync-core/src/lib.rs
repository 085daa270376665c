//! The ridgesync protocol, without I/O, clock or runtime.

#![forbid(unsafe_code)]

pub mod codec;
pub mod dot_set;
pub mod entry;
pub mod ids;
pub mod items;
pub mod store;
pub mod varint;

pub use dot_set::{DotRange, DotSet};
pub use entry::{Entry, EntryRef};
pub use ids::{BoardId, DeviceId, Dot, Stamp, WriterId};
pub use varint::DecodeError;
