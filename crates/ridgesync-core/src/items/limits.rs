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
/// The same under [`SizeLimits::Oversized`]. A repair has as many bytes of values.
pub const MAX_OVERSIZED_TRANSACTION_LENGTH: usize = 4 << 20;

/// The limits on the size of a transaction and of its items.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SizeLimits {
    /// Every limit of this module.
    Standard,
    /// For the import of items that concurrent writes took above [`MAX_FIELD_COUNT`], [`MAX_COUNTER_COUNT`] or
    /// [`MAX_ITEM_LENGTH`]. Those three do not apply.
    Oversized,
}

impl SizeLimits {
    /// `Oversized` if `allow_oversized`.
    pub fn new(allow_oversized: bool) -> Self {
        if allow_oversized { Self::Oversized } else { Self::Standard }
    }

    pub(crate) fn get_max_transaction_length(self) -> usize {
        match self {
            Self::Standard => MAX_TRANSACTION_LENGTH,
            Self::Oversized => MAX_OVERSIZED_TRANSACTION_LENGTH,
        }
    }
}
