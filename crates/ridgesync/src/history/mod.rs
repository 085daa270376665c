//! Who changed what: the history of an item, and the transactions of a device. See `docs/guide/history.md`.
//!
//! [`Node::read_item_history`](crate::Node::read_item_history) and
//! [`Node::read_device_changes`](crate::Node::read_device_changes) read them from the log. An archive finds an
//! item's entries through an index; a tablet scans what its log still holds.

mod causality;
mod device;
mod index;
mod item;
mod last_change;
mod lineage;
mod losses;
mod moves;
mod operations;
mod overrides;
mod posting;
mod query_reader;
mod registers;
mod scan;
mod segment;
#[cfg(test)]
mod tests;
mod time_order;
mod types;

pub(crate) use device::read_device_changes;
pub(crate) use index::HistoryIndex;
pub use index::update_history_index;
pub(crate) use item::read_item_history;
pub(crate) use last_change::find_last_change;
pub(crate) use moves::{RecordedMove, find_moves, find_title};
pub(crate) use query_reader::QueryReader;
pub use types::{
    DEFAULT_CHANGE_COUNT, DeviceChanges, DeviceChangesQuery, HistoryChange, HistoryCursor, ItemHistory,
    ItemHistoryQuery, LostOperation, MAX_CHANGE_COUNT, MAX_OTHER_OPERATION_COUNT,
};
