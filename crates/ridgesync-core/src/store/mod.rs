//! What the protocol needs from a disk: a sparse log of entries and a few key-value tables.

pub mod memory_store;
pub(crate) mod peer_cache;
pub(crate) mod staged_delta;

use crate::{DotRange, DotSet, Entry, EntryRef};

/// The most ranges of a set that are listed at a time, since a set can have one for each writer.
const BATCH_RANGE_COUNT: usize = 4_096;

/// A failure to read or write the store.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum StoreError {
    /// No space is left, or a quota or a file size limit is reached.
    #[error("the disk is full")]
    Full,
    /// The stored entries in this range fail their checksum. Other data is readable.
    #[error("log entries {} to {} are damaged", .0.first_dot(), .0.last_dot())]
    DamagedEntries(DotRange),
    /// Stored data other than log entries is damaged.
    #[error("the store is damaged: {0}")]
    Damaged(String),
    /// The system failed a read. The data may be intact.
    #[error("cannot read the store: {0}")]
    Unreadable(String),
    /// A commit failed, and so did its revocation. It takes effect if the device restarts before the next commit.
    #[error("storage failed, and the write may take effect after a restart: {0}")]
    OutcomeUnknown(String),
    /// A flush was refused, since it would store a state that breaks an invariant. The disk is intact.
    #[error("the staged changes break an invariant: {0}")]
    InvariantViolated(String),
    /// Any other failure.
    #[error("storage failed: {0}")]
    Io(String),
}

/// The error for a state, a board or a journal record that cannot be decoded or replayed.
pub(crate) fn describe_damage(cause: impl std::fmt::Display) -> StoreError {
    StoreError::Damaged(format!("the replica state cannot be recovered: {cause}"))
}

/// A key-value table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Table {
    /// The replica's metadata at the last save point.
    State = 0,
    /// The items of each active board at the last save point.
    Boards = 1,
    /// The events since the last save point, in key order.
    Journal = 2,
    /// The transaction id for each `request_id`.
    Requests = 3,
    /// The values of a `CacheKey`. Losing them costs bytes, and what an archive knows of the fleet until the next reports.
    Baselines = 4,
    /// The dots of the whole entries for each device and request hash. A recovery builds it again from the entries.
    RequestEntries = 5,
}

/// Read access to the log and the tables, usable while another thread writes.
pub trait StoreReader {
    /// Visits the stored entries within `ranges`, in ascending dot order. `ranges` is ascending and
    /// disjoint, and may name dots that are not stored. `visit` must not call the store.
    fn scan_entries(
        &self,
        ranges: &[DotRange],
        visit: &mut dyn FnMut(EntryRef<'_>),
    ) -> Result<(), StoreError>;

    /// Like [`StoreReader::scan_entries`], for the entries of `dots`.
    fn scan_dots(&self, dots: &DotSet, visit: &mut dyn FnMut(EntryRef<'_>)) -> Result<(), StoreError> {
        list_batches(dots).try_for_each(|ranges| self.scan_entries(&ranges, visit))
    }

    /// The value of `key`.
    fn get_value(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError>;

    /// The number of [`Store::remove_entries`] calls that have begun since the store was opened. A
    /// reader that sees the same number before and after a scan has missed no entry.
    fn get_removal_count(&self) -> u64;
}

/// The single writer. Its reads see its uncommitted writes; other readers may see only committed ones.
pub trait Store: StoreReader {
    /// Stores `entries`, which are ascending by dot, replacing any with the same dot.
    fn put_entries(&mut self, entries: &[Entry]) -> Result<(), StoreError>;

    /// Removes the stored entries within `ranges`, damaged ones included.
    fn remove_entries(&mut self, ranges: &[DotRange]) -> Result<(), StoreError>;

    /// Like [`Store::remove_entries`], for the entries of `dots`.
    fn remove_dots(&mut self, dots: &DotSet) -> Result<(), StoreError> {
        list_batches(dots).try_for_each(|ranges| self.remove_entries(&ranges))
    }

    /// Sets `key` to `value`, or removes it if `value` is `None`.
    fn put_value(&mut self, table: Table, key: &[u8], value: Option<&[u8]>) -> Result<(), StoreError>;

    /// Visits each key and value of `table`, ascending by key.
    fn scan_table(&self, table: Table, visit: &mut dyn FnMut(&[u8], &[u8])) -> Result<(), StoreError>;

    /// Removes every key of `table`.
    fn clear_table(&mut self, table: Table) -> Result<(), StoreError>;

    /// Adds `records` to the store's second copy of the state, if it has one, with the next commit. Each is a
    /// [`RecoveryRecord`](crate::RecoveryRecord) in postcard.
    fn mirror_state(&mut self, _records: Vec<Vec<u8>>) {}

    /// Makes all writes since the last commit durable, atomically. After a failure the caller rolls back.
    fn commit(&mut self) -> Result<(), StoreError>;

    /// Discards all writes since the last commit.
    fn roll_back(&mut self);

    /// Whether a rewrite of the whole store, if the last roll-back discarded one, is now more likely to fit on the disk.
    fn has_regained_space(&mut self) -> bool {
        true
    }

    /// Whether the store is ever reopened. If not, the replica writes no state, boards or journal.
    fn is_persistent(&self) -> bool {
        true
    }
}

fn list_batches(dots: &DotSet) -> impl Iterator<Item = Vec<DotRange>> + '_ {
    let mut ranges = dots.ranges();
    let take_batch = move || Vec::from_iter(ranges.by_ref().take(BATCH_RANGE_COUNT));
    std::iter::repeat_with(take_batch).take_while(|batch| !batch.is_empty())
}
