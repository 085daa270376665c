//! The layout of the board mirror: checksummed records, which are those of a [`View`]'s updates, entries and markers.

use std::io::Write;

use ridgesync_core::store::{StoreError, StoreReader};
use ridgesync_core::varint::Reader;
use ridgesync_core::{DeviceId, DotSet, EntryRef, View};

use crate::storage::store::{convert_io_error, read_checksummed, write_checksummed};

/// The first record of each update without received data that is appended on a full disk.
const FULL_DISK_MARKER: u8 = 0xff;

/// The first byte of an entry's record. No record of a [`View`] starts with it or with `FULL_DISK_MARKER`.
const ENTRY_PREFIX: u8 = 0xfe;

/// The records that lead from `previous`, or from nothing, to `view`.
pub(super) struct Update<'a> {
    pub view: &'a View,
    pub previous: Option<&'a View>,
    /// The entries to copy from `store`.
    pub dots: &'a DotSet,
    pub store: &'a dyn StoreReader,
    pub has_full_disk_marker: bool,
}

impl Update<'_> {
    /// Writes all records but the last, without which the update has no effect. Returns their length, and that record.
    /// An update between equal views has none.
    pub fn write_start(&self, mut writer: impl Write) -> Result<(u64, Vec<u8>), StoreError> {
        let (mut length, mut last_record, mut result) = (0, Vec::new(), Ok(()));
        let mut add_record = |record: &[u8]| {
            if result.is_ok() {
                result = writer.write_all(&last_record);
                length += last_record.len() as u64;
                last_record.clear();
                write_checksummed(&mut last_record, record);
            }
        };
        let mut scan_result = None;
        self.view.encode_board_update(self.previous, &mut |record| {
            scan_result.get_or_insert_with(|| {
                if self.has_full_disk_marker {
                    add_record(&[FULL_DISK_MARKER]);
                }
                self.store.scan_dots(self.dots, &mut |EntryRef { dot, stamp, body }| {
                    let header = postcard::to_stdvec(&(ENTRY_PREFIX, dot, stamp));
                    add_record(&[&header.expect("every field has a known length"), body].concat())
                })
            });
            add_record(record)
        });
        scan_result.transpose()?;
        result.map(|()| (length, last_record)).map_err(convert_io_error)
    }
}

/// The state after the last whole update in `bytes`.
pub(super) fn decode_view(bytes: &[u8], device: DeviceId) -> Option<View> {
    let records = split_records(bytes).map(|(record, _)| record);
    let records = records.filter(|record| !matches!(record, [FULL_DISK_MARKER | ENTRY_PREFIX, ..]));
    View::decode_board_updates(device, &Vec::from_iter(records))
}

pub(super) fn decode_entries(bytes: &[u8]) -> impl Iterator<Item = EntryRef<'_>> {
    split_records(bytes).filter_map(|(record, _)| {
        let ((dot, stamp), body) = postcard::take_from_bytes(record.strip_prefix(&[ENTRY_PREFIX])?).ok()?;
        Some(EntryRef { dot, stamp, body })
    })
}

/// The offset from which every whole update in `bytes` has the `FULL_DISK_MARKER`, if the last one has it.
pub(super) fn find_full_disk_offset(bytes: &[u8]) -> Option<u64> {
    let (mut offset, mut update_offset, mut is_marked) = (None, 0, false);
    for (record, end_offset) in split_records(bytes) {
        is_marked |= record == [FULL_DISK_MARKER];
        if View::is_update_end(record) {
            offset = is_marked.then_some(offset.unwrap_or(update_offset));
            (update_offset, is_marked) = (end_offset, false);
        }
    }
    offset
}

/// The records before the first damaged one, each with the offset of its end. Zeros would decode as empty records.
pub(super) fn split_records(bytes: &[u8]) -> impl Iterator<Item = (&[u8], u64)> {
    let mut reader = Reader::new(bytes);
    std::iter::from_fn(move || {
        let record = read_checksummed(&mut reader).ok().filter(|record| !record.is_empty())?;
        Some((record, (bytes.len() - reader.remaining.len()) as u64))
    })
}
