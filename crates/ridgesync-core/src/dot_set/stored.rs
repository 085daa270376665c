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
        let mut dots = LastDots { extensions, reader: Reader::new(&[]), device: DeviceId(0), result: Ok(()) };
        let table = self.insert_prefixes(&mut dots);
        dots.result.and(table)
    }
}

/// The last dot of each writer of some extensions. It ends at the first error.
struct LastDots<'a> {
    extensions: &'a [TableExtension],
    reader: Reader<'a>,
    device: DeviceId,
    result: Result<(), DecodeError>,
}

impl LastDots<'_> {
    #[inline]
    fn read_dot(&mut self) -> Result<Dot, DecodeError> {
        self.device.0 = self.device.0.wrapping_add(self.reader.read_varint_u32()?);
        let mut run = [0; 8];
        run[..RUN_LENGTH].copy_from_slice(self.reader.read_bytes(RUN_LENGTH)?);
        Ok(Dot::new(WriterId::from_run(self.device, u64::from_le_bytes(run)), self.reader.read_varint_u32()?))
    }
}

impl Iterator for LastDots<'_> {
    type Item = Dot;

    #[inline]
    fn next(&mut self) -> Option<Dot> {
        while self.reader.is_empty() {
            (self.reader, self.device) = (Reader::new(&self.extensions.split_off_first()?.0), DeviceId(0));
        }
        self.read_dot().map_err(|error| self.result = Err(error)).ok()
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
