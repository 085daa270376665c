//! History files: a header, then frames that are each a length and a zstd frame of segments.

use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use ridgesync_core::WriterId;
use serde::{Deserialize, Serialize};

use super::segment::Columns;
use super::{Catalog, Segment};

/// The format's name and version. The scenario's fingerprint follows it.
const MAGIC: &[u8; 8] = b"RSHIST02";
/// The strongest level takes about a second for this many bytes. Larger frames get a faster one.
const MAX_STRONGLY_COMPRESSED_LENGTH: usize = 4 << 20;

/// Segments with one table of writers, and with like columns next to each other.
#[derive(Default, Serialize, Deserialize)]
struct Frame {
    /// Ascending, as differences of the high half, and the random low half.
    writer_high_halves: Vec<u32>,
    writer_low_halves: Vec<[u8; 4]>,
    /// Each segment's device and start, and its writers as differences of their indexes in the table.
    heads: Vec<(usize, i64, Vec<i64>)>,
    columns: Columns<Vec<Vec<u8>>>,
}

/// Writes one history file.
#[derive(Debug)]
pub struct HistoryWriter {
    file: File,
    path: PathBuf,
}

impl HistoryWriter {
    /// Creates or truncates the file at `path`.
    pub fn create(path: &Path, catalog: &Catalog) -> Result<Self> {
        let file = File::create(path).with_context(|| format!("cannot create history {}", path.display()))?;
        let mut writer = Self { file, path: path.to_owned() };
        writer.write_bytes(&[*MAGIC, catalog.fingerprint().to_le_bytes()].concat())?;
        Ok(writer)
    }

    /// Writes `segments` as one frame, without buffering. Fewer and larger frames compress better.
    pub fn append(&mut self, segments: &[Segment]) -> Result<()> {
        let plain = postcard::to_stdvec(&Frame::new(segments))?;
        let level = if plain.len() <= MAX_STRONGLY_COMPRESSED_LENGTH { 19 } else { 7 };
        let mut compressor = zstd::bulk::Compressor::new(level)?;
        compressor.include_checksum(true)?;
        let compressed = compressor.compress(&plain)?;
        self.write_bytes(&[&(compressed.len() as u64).to_le_bytes()[..], &compressed].concat())
    }

    fn write_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        self.file.write_all(bytes).with_context(|| format!("cannot write history {}", self.path.display()))
    }
}

/// Reads the segments of one file. A last frame that is cut short is ignored: its writer was killed.
pub fn read_history(path: &Path, catalog: &Catalog) -> Result<Vec<Segment>> {
    let read_file = || {
        let bytes = std::fs::read(path)?;
        let rest = bytes.strip_prefix(MAGIC).context("it is not a history file of this version")?;
        let fingerprint = catalog.fingerprint().to_le_bytes();
        let mut rest = rest.strip_prefix(&fingerprint).context("it was recorded for another scenario")?;
        let mut segments = Vec::new();
        while let Some((length, tail)) = rest.split_first_chunk() {
            let Some((compressed, tail)) = tail.split_at_checked(u64::from_le_bytes(*length) as usize) else {
                break;
            };
            segments.extend(postcard::from_bytes::<Frame>(&zstd::decode_all(compressed)?)?.into_segments()?);
            rest = tail;
        }
        anyhow::Ok(segments)
    };
    read_file().with_context(|| format!("cannot read history {}", path.display()))
}

impl Frame {
    fn new(segments: &[Segment]) -> Self {
        let mut writers: Vec<WriterId> =
            segments.iter().flat_map(|segment| &segment.writers).copied().collect();
        writers.sort_unstable_by_key(|writer| writer.0);
        writers.dedup();
        let (mut frame, mut previous_high_half) = (Self::default(), 0);
        for writer in &writers {
            let high_half = (writer.0 >> 32) as u32;
            frame.writer_high_halves.push(high_half - std::mem::replace(&mut previous_high_half, high_half));
            frame.writer_low_halves.push((writer.0 as u32).to_le_bytes());
        }
        for segment in segments {
            let mut previous = 0;
            let indexes = segment
                .writers
                .iter()
                .map(|writer| writers.partition_point(|other| other.0 < writer.0) as i64);
            let differences = indexes.map(|index| index - std::mem::replace(&mut previous, index));
            frame.heads.push((segment.device, segment.start_ms, differences.collect()));
            frame.columns.iter_mut().zip(&segment.columns).for_each(|(all, column)| all.push(column.clone()));
        }
        frame
    }

    fn into_segments(mut self) -> Result<Vec<Segment>> {
        ensure!(self.columns.iter().all(|column| column.len() == self.heads.len()), "a frame lacks a column");
        let mut high_half = 0u32;
        let mut writers = Vec::new();
        for (&difference, &low_half) in self.writer_high_halves.iter().zip(&self.writer_low_halves) {
            high_half = high_half.wrapping_add(difference);
            writers.push(WriterId(u64::from(high_half) << 32 | u64::from(u32::from_le_bytes(low_half))));
        }
        let mut segments = Vec::new();
        for (segment_index, (device, start_ms, differences)) in self.heads.into_iter().enumerate() {
            let mut index = 0i64;
            let find_writer = |difference: i64| {
                index = index.wrapping_add(difference);
                writers.get(index as usize).copied().context("a writer index is out of range")
            };
            let writers = differences.into_iter().map(find_writer).collect::<Result<_>>()?;
            let columns = self.columns.each_mut().map(|column| std::mem::take(&mut column[segment_index]));
            segments.push(Segment { device, start_ms, writers, columns });
        }
        Ok(segments)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use ridgesync_core::{Dot, DotSet};

    use super::*;
    use crate::generate::{TinyKind, generate_tiny_scenario};
    use crate::history::Recorder;

    #[test]
    fn files_round_trip_ignore_a_cut_frame_and_refuse_another_scenario() {
        let catalog = Arc::new(Catalog::new(&generate_tiny_scenario(1, TinyKind::Direct)));
        let record_segment = |device: usize| {
            let mut recorder = Recorder::new(catalog.clone(), device);
            for writer in [9 << 32 | 5, device as u64, 3 << 32] {
                recorder.record_change(1.5, &[Dot::new(WriterId(writer), 7)], &[], &[], &DotSet::new());
            }
            recorder.take_segment()
        };
        let segments = [0, 1, 2].map(record_segment);
        let file = tempfile::NamedTempFile::new().unwrap();
        let mut writer = HistoryWriter::create(file.path(), &catalog).unwrap();
        writer.append(&segments[..2]).unwrap();
        writer.append(&segments[2..]).unwrap();
        assert_eq!(read_history(file.path(), &catalog).unwrap(), segments);

        file.as_file().set_len(file.as_file().metadata().unwrap().len() - 1).unwrap();
        assert_eq!(read_history(file.path(), &catalog).unwrap(), segments[..2]);

        let error = read_history(file.path(), &Catalog::new(&generate_tiny_scenario(2, TinyKind::Direct)))
            .unwrap_err();
        assert!(format!("{error:#}").ends_with("it was recorded for another scenario"));
    }
}
