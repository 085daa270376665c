//! The limits on a client's transaction. Lengths are in bytes of UTF-8.

/// The longest item id.
pub const MAX_ID_LENGTH: usize = 256;
/// The longest field name or counter name.
pub const MAX_NAME_LENGTH: usize = 256;
/// The longest text value.
pub const MAX_VALUE_LENGTH: usize = 256 << 10;
/// The most fields of one item that a local write may leave. Concurrent writes can add more.
pub const MAX_FIELD_COUNT: usize = 1024;
/// The most counters of one supply that a local write may leave. Concurrent writes can add more.
pub const MAX_COUNTER_COUNT: usize = 1024;
/// The largest sum of an item's field names and values, removed fields' names included, that a local write
/// may grow it to. It keeps a task small enough to move in one transaction.
pub const MAX_ITEM_LENGTH: usize = 512 << 10;
/// The most operations in one transaction.
pub const MAX_OPERATION_COUNT: usize = 10_000;
/// The most boards that one transaction names.
pub const MAX_BOARD_COUNT: usize = 256;
/// The largest sum of the slice lengths of one transaction.
pub const MAX_TRANSACTION_LENGTH: usize = 1 << 20;
