//! The rows of `blocks` and `commits` on a leaf page (<https://sqlite.org/fileformat2.html#b_tree_pages>).
//!
//! SQLite reaches a leaf only through the pages above it, so damage to one of those hides intact rows.

use ridgesync_core::store::StoreError;

use super::pages::{Page, read_u32};
use crate::storage::store::database::PAGE_SIZE;

/// The first bytes of overflow, index and interior pages. A leaf has 13, unless that byte is damaged.
const OTHER_PAGE_TYPES: [u8; 5] = [0, 1, 2, 5, 10];
const LEAF_HEADER_LENGTH: usize = 8;

/// The bounds on the part of a long record that is on its leaf, and the part on each overflow page.
const MAX_LOCAL_LENGTH: usize = PAGE_SIZE as usize - 35;
const MIN_LOCAL_LENGTH: usize = (PAGE_SIZE as usize - 12) * 32 / 255 - 23;
const OVERFLOW_LENGTH: usize = PAGE_SIZE as usize - 4;

/// A row with two columns, of which the second is a BLOB. It can be a deleted one, and is not verified.
pub(super) struct LeafRow<'a> {
    /// Whether the first column is the row id, as in `commits`.
    pub has_integer_key: bool,
    value_length: usize,
    local_value: &'a [u8],
    overflow_page: u32,
}

pub(super) fn list_leaf_rows(page: &Page) -> impl Iterator<Item = LeafRow<'_>> {
    let cell_count =
        if OTHER_PAGE_TYPES.contains(&page[0]) { 0 } else { u16::from_be_bytes([page[3], page[4]]) };
    let pointers = page[LEAF_HEADER_LENGTH..].as_chunks().0.iter().take(cell_count.into());
    pointers.filter_map(|pointer| LeafRow::decode(page.get(u16::from_be_bytes(*pointer).into()..)?))
}

impl<'a> LeafRow<'a> {
    fn decode(mut cell: &'a [u8]) -> Option<Self> {
        let (record_length, _row_id) = (read_varint(&mut cell)?, read_varint(&mut cell)?);
        let local_length = match record_length {
            ..=MAX_LOCAL_LENGTH => record_length,
            _ => Some(MIN_LOCAL_LENGTH + (record_length - MIN_LOCAL_LENGTH) % OVERFLOW_LENGTH)
                .filter(|length| *length <= MAX_LOCAL_LENGTH)
                .unwrap_or(MIN_LOCAL_LENGTH),
        };
        let (record, overflow_pointer) = cell.split_at_checked(local_length)?;
        let header = &mut &*record;
        let (header_length, key_type, value_type) =
            (read_varint(header)?, read_varint(header)?, read_varint(header)?);
        let value_offset = header_length.checked_add(key_type.saturating_sub(12) / 2)?;
        let value_length = value_type.checked_sub(12)? / 2;
        (record_length.checked_sub(value_offset)? == value_length).then_some(Self {
            has_integer_key: key_type == 0,
            value_length,
            local_value: record.get(value_offset..)?,
            overflow_page: read_u32(overflow_pointer),
        })
    }

    /// The second column, up to the first overflow page for which `read_page` returns `None`.
    pub(super) fn read_value(
        &self,
        read_page: impl Fn(u32) -> Result<Option<Page>, StoreError>,
    ) -> Result<Vec<u8>, StoreError> {
        let (mut value, mut number) = (self.local_value.to_vec(), self.overflow_page);
        while value.len() < self.value_length
            && let Some(page) = read_page(number)?
        {
            value.extend_from_slice(&page[4..]);
            number = read_u32(&page);
        }
        value.truncate(self.value_length);
        Ok(value)
    }
}

/// SQLite's big-endian varint, of at most 8 bytes.
fn read_varint(bytes: &mut &[u8]) -> Option<usize> {
    let last_index = bytes.iter().take(8).position(|byte| byte & 0x80 == 0)?;
    let digits = bytes.split_off(..=last_index)?;
    digits.iter().fold(0u64, |value, byte| value << 7 | u64::from(byte & 0x7f)).try_into().ok()
}
