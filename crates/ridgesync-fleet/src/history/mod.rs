//! Histories: what the clients of each device sent and saw, in a compact form.
//!
//! A runner keeps one [`Recorder`] for each device. Its [`Segment`]s go to the checker directly, or through
//! one file for each shard. A history refers to its scenario by index, so it is read together with it.

mod catalog;
mod content;
mod file;
mod hashes;
mod record;
mod recorder;
mod segment;

pub use catalog::Catalog;
pub use content::BoardContent;
pub(crate) use content::{ItemChanges, ValueHash};
pub use file::{HistoryWriter, read_history};
pub(crate) use hashes::{get_counter_weight, hash_counter, hash_field, list_initial_hashes};
pub(crate) use record::{BoardRead, Commit, CommitResult, Record, RecordKind};
pub use record::{CatchUp, Disk, Traffic};
pub use recorder::{Detail, Outcome, Recorder};
pub use segment::Segment;
