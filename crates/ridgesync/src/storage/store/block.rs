//! A block: the runs within one interval of dots. docs/internals/storage.md gives the byte layout.
//!
//! The intervals of all blocks partition the space of dots. So a row that the database has lost is
//! detected, instead of being mistaken for entries that were never stored.

use ridgesync_core::varint::{Reader, write_varint};
use ridgesync_core::{DecodeError, Dot, DotRange, EntryRef, WriterId};

use super::checksum::{read_checksum, read_checksummed, write_checksummed};
use super::run::{Run, decode_run};

/// A block is closed once its runs reach this length.
pub(super) const TARGET_BLOCK_LENGTH: usize = 16 << 10;

/// The start of the first block.
pub(super) const LOG_START: Dot = Dot { writer: WriterId(0), sequence: 0 };
/// The end of the last block, above every valid dot.
pub(super) const LOG_END: Dot = Dot { writer: WriterId(u64::MAX), sequence: u32::MAX };

/// A block whose header has been verified.
pub(super) struct Block<'a> {
    pub start: Dot,
    /// Exclusive: the start of the next block.
    pub end: Dot,
    pub runs: Vec<StoredRun<'a>>,
}

/// A run whose bytes have not been verified.
pub(super) struct StoredRun<'a> {
    pub range: DotRange,
    checksum: u32,
    bytes: &'a [u8],
}

impl<'a> StoredRun<'a> {
    /// The entries, or `None` if the run fails its checksum or marks earlier damage.
    pub(super) fn verify(&self) -> Option<impl Iterator<Item = EntryRef<'a>> + use<'a>> {
        let is_intact = !self.bytes.is_empty() && crc32fast::hash(self.bytes) == self.checksum;
        is_intact.then(|| decode_run(self.range.writer, self.bytes))
    }
}

impl<'a> Block<'a> {
    pub(super) fn decode(bytes: &'a [u8]) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(bytes);
        let mut header = Reader::new(read_checksummed(&mut reader)?);
        let (start, end) = (read_dot(&mut header)?, read_dot(&mut header)?);
        let mut runs: Vec<StoredRun<'a>> = Vec::new();
        while !header.is_empty() {
            let Dot { writer, sequence: first } = read_dot(&mut header)?;
            let range = DotRange { writer, first, last: header.read_varint_u32()? };
            let follows_previous = runs.last().is_none_or(|run| run.range.last_dot() < range.first_dot());
            if !range.is_valid() || !follows_previous || range.first_dot() < start || end <= range.last_dot()
            {
                return Err(DecodeError::Malformed("runs are not ascending within the block's interval"));
            }
            let (length, checksum) = (header.read_varint_u32()?, read_checksum(&mut header)?);
            runs.push(StoredRun { range, checksum, bytes: reader.read_bytes(length as usize)? });
        }
        Ok(Self { start, end, runs })
    }
}

/// Packs ascending entries and damaged ranges into blocks that partition one interval.
#[derive(Default)]
pub(super) struct BlockBuilder {
    blocks: Vec<(Dot, Vec<u8>)>,
    start: Dot,
    directory: Vec<u8>,
    payload: Vec<u8>,
    run: Option<Run>,
    /// The allocation of the last run.
    run_buffer: Vec<u8>,
}

impl BlockBuilder {
    pub(super) fn new(start: Dot) -> Self {
        Self { start, ..Self::default() }
    }

    pub(super) fn push_entry(&mut self, entry: EntryRef<'_>) {
        let length = self.payload.len() + self.run.as_ref().map_or(0, |run| run.bytes.len());
        if length > 0 && length + entry.body.len() > TARGET_BLOCK_LENGTH {
            self.close_block(entry.dot);
        }
        match &mut self.run {
            Some(run) if run.range.writer == entry.dot.writer => run.push(entry),
            _ => {
                self.close_run();
                self.run = Some(Run::new(entry, std::mem::take(&mut self.run_buffer)));
            }
        }
    }

    /// Records that the entries in `range` were lost, as a run without bytes.
    pub(super) fn push_damaged_range(&mut self, range: DotRange) {
        self.close_run();
        self.append_run(range, &[]);
    }

    pub(super) fn is_empty(&self) -> bool {
        self.blocks.is_empty() && self.directory.is_empty() && self.run.is_none()
    }

    /// Returns the start and the bytes of each block. There is at least one.
    pub(super) fn finish(mut self, end: Dot) -> Vec<(Dot, Vec<u8>)> {
        self.close_block(end);
        self.blocks
    }

    fn close_run(&mut self) {
        if let Some(run) = self.run.take() {
            self.append_run(run.range, &run.bytes);
            self.run_buffer = run.bytes;
        }
    }

    fn append_run(&mut self, range: DotRange, bytes: &[u8]) {
        write_dot(&mut self.directory, range.first_dot());
        write_varint(&mut self.directory, range.last.into());
        write_varint(&mut self.directory, bytes.len() as u64);
        self.directory.extend_from_slice(&crc32fast::hash(bytes).to_le_bytes());
        self.payload.extend_from_slice(bytes);
    }

    fn close_block(&mut self, end: Dot) {
        self.close_run();
        let mut header = Vec::with_capacity(self.directory.len() + 32);
        write_dot(&mut header, self.start);
        write_dot(&mut header, end);
        header.append(&mut self.directory);
        let mut bytes = Vec::with_capacity(header.len() + self.payload.len() + 8);
        write_checksummed(&mut bytes, &header);
        bytes.append(&mut self.payload);
        self.blocks.push((std::mem::replace(&mut self.start, end), bytes));
    }
}

fn write_dot(output: &mut Vec<u8>, dot: Dot) {
    output.extend_from_slice(&dot.writer.0.to_le_bytes());
    write_varint(output, dot.sequence.into());
}

fn read_dot(reader: &mut Reader<'_>) -> Result<Dot, DecodeError> {
    Ok(Dot::new(WriterId(reader.read_u64()?), reader.read_varint_u32()?))
}
