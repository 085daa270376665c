//! The compact encoding of a run of one device's records.
//!
//! Transaction ids dominate a history. They are sorted, and split into a column of writers and a column of
//! sequence numbers, both as differences, so that most are small bytes that zstd codes in a few bits.

use anyhow::{Context, Result};
use indexmap::IndexMap;
use ridgesync_core::{Dot, WriterId};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{Record, RecordKind};

/// Consecutive records of one device. It decodes without the segments before it.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Segment {
    pub(crate) device: usize,
    /// The time of the first record, which orders the segments of a device.
    pub(crate) start_ms: i64,
    /// The writers that the columns name by index.
    pub(super) writers: Vec<WriterId>,
    pub(super) columns: Columns<Vec<u8>>,
}

/// Times and kinds; the writers of dots; their sequence numbers.
pub(super) type Columns<Bytes> = [Bytes; 3];
const RECORDS: usize = 0;
const WRITERS: usize = 1;
const SEQUENCES: usize = 2;

#[derive(Debug, Default)]
pub(super) struct SegmentEncoder {
    start_ms: Option<i64>,
    previous_ms: i64,
    previous_sequences: IndexMap<WriterId, u32, foldhash::fast::RandomState>,
    columns: Columns<Vec<u8>>,
}

impl SegmentEncoder {
    pub fn push_record(&mut self, at: f64, kind: &RecordKind, transactions: &[Dot], cut: &[Dot]) {
        let at_ms = (at * 1000.0).round() as i64;
        self.start_ms.get_or_insert(at_ms);
        let elapsed_ms = at_ms - std::mem::replace(&mut self.previous_ms, at_ms);
        self.push_value(RECORDS, &(elapsed_ms, kind));
        self.push_dots(transactions);
        self.push_dots(cut);
    }

    pub fn finish(self, device: usize) -> Segment {
        let writers = self.previous_sequences.into_keys().collect();
        Segment { device, start_ms: self.start_ms.unwrap_or(0), writers, columns: self.columns }
    }

    fn push_dots(&mut self, dots: &[Dot]) {
        let mut dots = dots.to_vec();
        dots.sort_unstable();
        let mut groups: Vec<(usize, &[Dot])> = Vec::new();
        for group in dots.chunk_by(|left, right| left.writer == right.writer) {
            let entry = self.previous_sequences.entry(group[0].writer);
            groups.push((entry.index(), group));
            entry.or_default();
        }
        groups.sort_unstable_by_key(|(writer, _)| *writer);
        self.push_value(RECORDS, &groups.len());
        let mut previous_writer = 0;
        for (writer, group) in groups {
            self.push_value(WRITERS, &(writer - std::mem::replace(&mut previous_writer, writer)));
            for (index, dot) in group.iter().enumerate() {
                let previous = std::mem::replace(&mut self.previous_sequences[writer], dot.sequence);
                let has_more = index + 1 < group.len();
                self.push_value(
                    SEQUENCES,
                    &((i64::from(dot.sequence) - i64::from(previous)) << 1 | i64::from(has_more)),
                );
            }
        }
    }

    fn push_value(&mut self, column: usize, value: &impl Serialize) {
        postcard::to_io(value, &mut self.columns[column]).expect("writing to a vector cannot fail");
    }
}

impl Segment {
    /// The size before compression.
    pub fn byte_count(&self) -> usize {
        self.writers.len() * size_of::<WriterId>() + self.columns.iter().map(Vec::len).sum::<usize>()
    }

    /// Decodes the records. Stop at the first error.
    pub(crate) fn records(&self) -> impl Iterator<Item = Result<Record>> {
        let mut decoder = SegmentDecoder {
            previous_ms: 0,
            previous_dots: self.writers.iter().map(|&writer| Dot::new(writer, 0)).collect(),
            columns: self.columns.each_ref().map(Vec::as_slice),
        };
        std::iter::from_fn(move || (!decoder.columns[RECORDS].is_empty()).then(|| decoder.take_record()))
    }
}

struct SegmentDecoder<'a> {
    previous_ms: i64,
    previous_dots: Vec<Dot>,
    columns: Columns<&'a [u8]>,
}

impl SegmentDecoder<'_> {
    fn take_record(&mut self) -> Result<Record> {
        let (elapsed_ms, kind): (i64, RecordKind) = self.take_value(RECORDS)?;
        self.previous_ms = self.previous_ms.wrapping_add(elapsed_ms);
        Ok(Record {
            at: self.previous_ms as f64 / 1000.0,
            kind,
            transactions: self.take_dots()?,
            cut: self.take_dots()?,
        })
    }

    fn take_dots(&mut self) -> Result<Vec<Dot>> {
        let (mut dots, mut writer) = (Vec::new(), 0usize);
        for _ in 0..self.take_value::<usize>(RECORDS)? {
            writer = writer.saturating_add(self.take_value(WRITERS)?);
            let mut has_more = true;
            while has_more {
                let code: i64 = self.take_value(SEQUENCES)?;
                let dot = self.previous_dots.get_mut(writer).context("a writer index is out of range")?;
                dot.sequence = dot.sequence.wrapping_add((code >> 1) as u32);
                dots.push(*dot);
                has_more = code & 1 == 1;
            }
        }
        Ok(dots)
    }

    fn take_value<Value: DeserializeOwned>(&mut self, column: usize) -> Result<Value> {
        let (value, rest) =
            postcard::take_from_bytes(self.columns[column]).context("a record is malformed")?;
        self.columns[column] = rest;
        Ok(value)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn records_round_trip(steps in prop::collection::vec((0..1_000_000u32, prop::collection::vec((0..5u64, any::<u32>()), 0..20)), 0..20)) {
            let kind = RecordKind::Change { replaced_boards: vec![3], removed_boards: Vec::new() };
            let (mut encoder, mut expected) = (SegmentEncoder::default(), Vec::new());
            for (at_ms, dots) in steps {
                let mut dots: Vec<Dot> = dots.into_iter().map(|(writer, sequence)| Dot::new(WriterId(writer), sequence)).collect();
                let at = f64::from(at_ms) / 1000.0;
                encoder.push_record(at, &kind, &dots, &[]);
                dots.sort_unstable();
                expected.push(Record { at, kind: kind.clone(), transactions: dots, cut: Vec::new() });
            }
            let mut actual: Vec<Record> = encoder.finish(0).records().map(Result::unwrap).collect();
            actual.iter_mut().for_each(|record| record.transactions.sort_unstable());
            prop_assert_eq!(actual, expected);
        }
    }
}
