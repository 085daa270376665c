//! The layout of the board mirror: checksummed records, which are those of a [`View`]'s updates, entries and markers.

use std::io::{self, Read, Write};

use ridgesync_core::store::{StoreError, StoreReader};
use ridgesync_core::varint::Reader;
use ridgesync_core::{DeviceId, Dot, DotSet, EntryRef, View};

use crate::storage::store::{convert_io_error, read_checksummed, write_checksummed};

/// The first record of each update without received data that is appended on a full disk.
const FULL_DISK_MARKER: u8 = 0xff;

/// The first byte of an entry's record. No record of a [`View`] starts with it or with `FULL_DISK_MARKER`.
const ENTRY_PREFIX: u8 = 0xfe;

/// A scan reads this many bytes at a time, or a whole record if that is longer.
const SCAN_LENGTH: usize = 128 << 10;

/// What the whole updates before the first damaged record of a file have.
#[derive(Default)]
pub(super) struct Layout {
    /// The offset after the last whole update, or 0.
    pub length: u64,
    pub first_update_length: u64,
    /// The record that ends the last whole update.
    pub last_record: Vec<u8>,
    /// The dots of the entries.
    pub dots: Vec<Dot>,
    /// The offset from which every update has the `FULL_DISK_MARKER`, if the last one has it.
    pub full_disk_offset: Option<u64>,
}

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

impl Layout {
    /// Verifies each record of `file`, and keeps only a part of it in memory.
    pub fn read(mut file: impl Read) -> io::Result<Self> {
        let (mut layout, mut update_dots, mut is_marked) = (Self::default(), Vec::new(), false);
        let (mut buffer, mut buffer_offset) = (Vec::new(), 0);
        while !starts_with_whole_record(&buffer) {
            let read_length = SCAN_LENGTH.max(buffer.len());
            buffer.reserve_exact(read_length);
            if file.by_ref().take(read_length as u64).read_to_end(&mut buffer)? == 0 {
                break;
            }
            let mut scanned_length = 0;
            for (record, end_offset) in split_records(&buffer) {
                scanned_length = end_offset;
                is_marked |= record == [FULL_DISK_MARKER];
                update_dots.extend(decode_entry(record).map(|entry| entry.dot));
                if View::is_update_end(record) {
                    layout.dots.append(&mut update_dots);
                    layout.add_update(record, buffer_offset + end_offset, std::mem::take(&mut is_marked));
                }
            }
            buffer.drain(..scanned_length as usize);
            buffer_offset += scanned_length;
        }
        Ok(layout)
    }

    fn add_update(&mut self, last_record: &[u8], end_offset: u64, is_marked: bool) {
        self.full_disk_offset = is_marked.then_some(self.full_disk_offset.unwrap_or(self.length));
        if self.length == 0 {
            self.first_update_length = end_offset;
        }
        self.length = end_offset;
        last_record.clone_into(&mut self.last_record);
    }
}

/// The state after the last whole update in `bytes`.
pub(super) fn decode_view(bytes: &[u8], device: DeviceId) -> Option<View> {
    let records = split_records(bytes).map(|(record, _)| record);
    let records = records.filter(|record| !matches!(record, [FULL_DISK_MARKER | ENTRY_PREFIX, ..]));
    View::decode_board_updates(device, &Vec::from_iter(records))
}

pub(super) fn decode_entries(bytes: &[u8]) -> impl Iterator<Item = EntryRef<'_>> {
    split_records(bytes).filter_map(|(record, _)| decode_entry(record))
}

fn decode_entry(record: &[u8]) -> Option<EntryRef<'_>> {
    let ((dot, stamp), body) = postcard::take_from_bytes(record.strip_prefix(&[ENTRY_PREFIX])?).ok()?;
    Some(EntryRef { dot, stamp, body })
}

/// Whether `bytes` have a checksum and as many bytes as the length after it says. If [`split_records`] ends there, that
/// record is damaged.
fn starts_with_whole_record(bytes: &[u8]) -> bool {
    let mut reader = Reader::new(bytes);
    reader.read_bytes(size_of::<u32>()).and_then(|_| reader.read_prefixed()).is_ok()
}

/// The records before the first damaged one, each with the offset of its end. Zeros would decode as empty records.
fn split_records(bytes: &[u8]) -> impl Iterator<Item = (&[u8], u64)> {
    let mut reader = Reader::new(bytes);
    std::iter::from_fn(move || {
        let record = read_checksummed(&mut reader).ok().filter(|record| !record.is_empty())?;
        Some((record, (bytes.len() - reader.remaining.len()) as u64))
    })
}
