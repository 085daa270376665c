//! The stored forms of sets and of the writer table.

use std::cell::RefCell;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use super::table::{MAX_POSITION, Span};
use super::{DotRange, DotSet, WriterTable};
use crate::varint::{Reader, write_varint};
use crate::{DecodeError, DeviceId, Dot, WriterId};

const RUN_LENGTH: usize = WriterId::RUN_BITS as usize / 8;

/// An extension adds at least one writer for this many that the table has, so that copying the table costs O(1) per writer.
const MAX_COPIES_PER_WRITER: usize = 256;

thread_local! {
    /// serde passes no context to the sets inside a derived type.
    static STORED_TABLE: RefCell<Option<WriterTable>> = const { RefCell::new(None) };
}

/// Writers that a table gains at once. A stored table is the list of its extensions, so each writer is written once.
///
/// For each writer, ascending: the varint gap to the previous device, the run in 5 bytes, and the varint dot count.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct TableExtension(pub Bytes);

impl WriterTable {
    /// Calls `code`, within which serde refers to this table for the writers that it has. Reading needs an equal table.
    pub fn use_for_serde<T>(&self, code: impl FnOnce() -> T) -> T {
        struct RestoreOnDrop(Option<WriterTable>);
        impl Drop for RestoreOnDrop {
            fn drop(&mut self) {
                STORED_TABLE.set(self.0.take());
            }
        }
        let _outer = RestoreOnDrop(STORED_TABLE.replace(Some(self.clone())));
        code()
    }

    /// The writers of `cut` that this table lacks, except the last of each device, which can be running. `None` until
    /// they outnumber the devices, which keeps the plain ranges of a cut within two per device.
    pub fn find_extension(&self, cut: &DotSet) -> Option<TableExtension> {
        let cut = cut.convert_to(self);
        let devices = cut.plain.chunk_by(|left, right| left.writer.device() == right.writer.device());
        let min_count = devices.clone().count().max(self.count_writers() / MAX_COPIES_PER_WRITER) + 1;
        if cut.plain.len() < devices.clone().count() + min_count {
            return None;
        }
        let (mut bytes, mut writer_count, mut previous_device) = (Vec::new(), 0, DeviceId(0));
        for ranges in devices {
            let table = self.get_device(ranges[0].writer.device());
            let mut free_count = MAX_POSITION - table.count_dots();
            for range in &ranges[..ranges.len() - 1] {
                if range.first == table.locate_writer(range.writer).1 + 1 && range.count_dots() <= free_count
                {
                    write_varint(&mut bytes, (table.device.0 - previous_device.0).into());
                    bytes.extend_from_slice(&range.writer.run().to_le_bytes()[..RUN_LENGTH]);
                    write_varint(&mut bytes, range.last.into());
                    (writer_count, previous_device) = (writer_count + 1, table.device);
                    free_count -= range.count_dots();
                }
            }
        }
        (writer_count >= min_count).then(|| TableExtension(bytes.into()))
    }

    /// This table with the writers of `extensions`.
    pub fn extend(&self, extensions: &[TableExtension]) -> Result<Self, DecodeError> {
        let mut readers = Vec::from_iter(extensions.iter().map(ExtensionReader::new));
        readers.iter_mut().try_for_each(ExtensionReader::read_device)?;
        let mut result = Ok(());
        // All extensions are read side by side, so that the rows of each device are built once.
        let read_next_device = || {
            let device = readers.iter().filter_map(|reader| reader.device).min()?;
            let mut dots = Vec::with_capacity(readers.len());
            let read = readers.iter_mut().try_for_each(|reader| reader.read_dots(device, &mut dots));
            read.map(|()| dots).map_err(|error| result = Err(error)).ok()
        };
        let table = self.insert_prefixes(std::iter::from_fn(read_next_device).fuse().flatten());
        result.and(table)
    }
}

/// A position in a [`TableExtension`].
struct ExtensionReader<'a> {
    /// It is at the run of a writer.
    reader: Reader<'a>,
    /// The device of that writer, or `None` at the end.
    device: Option<DeviceId>,
}

impl<'a> ExtensionReader<'a> {
    /// Call [`ExtensionReader::read_device`] next.
    fn new(extension: &'a TableExtension) -> Self {
        Self { reader: Reader::new(&extension.0), device: Some(DeviceId(0)) }
    }

    #[inline]
    fn read_device(&mut self) -> Result<(), DecodeError> {
        self.device = match self.device.filter(|_| !self.reader.is_empty()) {
            Some(previous) => Some(DeviceId(previous.0.wrapping_add(self.reader.read_varint_u32()?))),
            None => None,
        };
        Ok(())
    }

    /// Appends the last dot of each of the next writers that belongs to `device`.
    #[inline]
    fn read_dots(&mut self, device: DeviceId, dots: &mut Vec<Dot>) -> Result<(), DecodeError> {
        while self.device == Some(device) {
            let bytes = self.reader.read_bytes(RUN_LENGTH)?;
            let run = bytes.iter().rfold(0, |run, &byte| run << 8 | u64::from(byte));
            dots.push(Dot::new(WriterId::from_run(device, run), self.reader.read_varint_u32()?));
            self.read_device()?;
        }
        Ok(())
    }
}

impl DotSet {
    /// The set of `ranges`, which shares the table of [`WriterTable::use_for_serde`].
    pub(crate) fn from_stored_ranges(ranges: impl IntoIterator<Item = impl Into<DotRange>>) -> Self {
        let set = Self::from_iter(ranges);
        STORED_TABLE
            .with_borrow(|table| set.convert_to(table.as_ref().unwrap_or(WriterTable::EMPTY)).into_owned())
    }
}

/// A list of all ranges. In a replica's state and journal, the spans and the ranges that its writer table lacks.
impl Serialize for DotSet {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Some(table) = STORED_TABLE.with_borrow(Option::clone) else {
            return self.list_ranges().serialize(serializer);
        };
        let set = self.convert_to(&table);
        (&set.spans[..], &set.plain[..]).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for DotSet {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let Some(table) = STORED_TABLE.with_borrow(Option::clone) else {
            return Vec::<DotRange>::deserialize(deserializer).map(Self::from_iter);
        };
        let (spans, plain) = <(Vec<Span>, Vec<DotRange>)>::deserialize(deserializer)?;
        let is_invalid = |span: &&Span| {
            span.first == 0
                || span.first > span.last
                || span.last > table.get_device(span.device).count_dots()
        };
        if let Some(span) = spans.iter().find(is_invalid) {
            return Err(de::Error::custom(format_args!("{span:?} is outside {table:?}")));
        }
        Ok(Self::from_parts(&table, spans.into_iter().collect(), Self::from_iter(plain).plain))
    }
}
