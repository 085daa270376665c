//! A run: ascending entries of one writer, the unit that carries a checksum.
//!
//! Each entry is three varints and a body: the increase of the sequence number, the wrapping increase of
//! the stamp (both from 0 for the first entry), and the body's length.

use ridgesync_core::varint::{Reader, write_prefixed, write_varint};
use ridgesync_core::{DecodeError, Dot, DotRange, EntryRef, Stamp, WriterId};

/// A run that is being built.
#[derive(Clone, Debug)]
pub(super) struct Run {
    /// From the first entry to the last. It may name dots that the run does not hold.
    pub range: DotRange,
    pub bytes: Vec<u8>,
    last_stamp: Stamp,
}

impl Run {
    /// Encodes `entries`, which are ascending and of one writer. Returns `None` if there are none.
    pub(super) fn encode<'a>(entries: impl IntoIterator<Item = EntryRef<'a>>) -> Option<Self> {
        let mut entries = entries.into_iter();
        let mut run = Self::new(entries.next()?, Vec::new());
        entries.for_each(|entry| run.push(entry));
        Some(run)
    }

    /// Reuses the allocation of `buffer`.
    pub(super) fn new(first_entry: EntryRef<'_>, mut buffer: Vec<u8>) -> Self {
        buffer.clear();
        let range = DotRange { last: 0, ..first_entry.dot.into() };
        let mut run = Self { range, bytes: buffer, last_stamp: Stamp::ZERO };
        run.push(first_entry);
        run
    }

    /// Appends `entry`, which must follow the last one.
    pub(super) fn push(&mut self, entry: EntryRef<'_>) {
        assert!(entry.dot.writer == self.range.writer && entry.dot.sequence > self.range.last);
        self.bytes.reserve(entry.body.len() + 16);
        write_varint(&mut self.bytes, (entry.dot.sequence - self.range.last).into());
        write_varint(&mut self.bytes, entry.stamp.to_bits().wrapping_sub(self.last_stamp.to_bits()));
        write_prefixed(&mut self.bytes, entry.body);
        (self.range.last, self.last_stamp) = (entry.dot.sequence, entry.stamp);
    }

    pub(super) fn entries(&self) -> impl Iterator<Item = EntryRef<'_>> {
        decode_run(self.range.writer, &self.bytes)
    }
}

/// The entries in `bytes`, strictly ascending, up to the first malformed one.
#[inline]
pub(super) fn decode_run(writer: WriterId, bytes: &[u8]) -> impl Iterator<Item = EntryRef<'_>> {
    let mut reader = Reader::new(bytes);
    let mut entry = EntryRef { dot: Dot::new(writer, 0), stamp: Stamp::ZERO, body: &[] };
    std::iter::from_fn(move || {
        entry = read_next_entry(&mut reader, entry).ok()?;
        Some(entry)
    })
}

#[inline]
fn read_next_entry<'a>(reader: &mut Reader<'a>, previous: EntryRef<'_>) -> Result<EntryRef<'a>, DecodeError> {
    let sequence = previous.dot.sequence.wrapping_add(reader.read_varint_u32()?);
    if sequence <= previous.dot.sequence || sequence > Dot::MAX_SEQUENCE {
        return Err(DecodeError::Malformed("sequence numbers are not ascending"));
    }
    let stamp = Stamp::from_bits(previous.stamp.to_bits().wrapping_add(reader.read_varint()?));
    Ok(EntryRef { dot: Dot::new(previous.dot.writer, sequence), stamp, body: reader.read_prefixed()? })
}

/// Merges two ascending sequences. Of two entries with one dot, the one in `newer` is kept.
pub(super) fn merge_entries<'a>(
    older: impl IntoIterator<Item = EntryRef<'a>>,
    newer: impl IntoIterator<Item = EntryRef<'a>>,
) -> impl Iterator<Item = EntryRef<'a>> {
    let (mut older, mut newer) = (older.into_iter().peekable(), newer.into_iter().peekable());
    std::iter::from_fn(move || {
        let Some(newer_dot) = newer.peek().map(|entry| entry.dot) else { return older.next() };
        older
            .next_if(|entry| entry.dot <= newer_dot)
            .filter(|entry| entry.dot < newer_dot)
            .or_else(|| newer.next())
    })
}

/// Tests ascending dots against ascending, disjoint ranges in amortized constant time.
#[derive(Clone, Copy)]
pub(super) struct RangeCursor<'a>(pub &'a [DotRange]);

impl RangeCursor<'_> {
    /// Drops the ranges that end before `dot`, and returns the next one.
    #[inline]
    pub(super) fn seek(&mut self, dot: Dot) -> Option<DotRange> {
        while self.0.first()?.last_dot() < dot {
            self.0 = &self.0[1..];
        }
        Some(self.0[0])
    }

    #[inline]
    pub(super) fn overlaps(&mut self, range: DotRange) -> bool {
        self.seek(range.first_dot()).is_some_and(|next| next.first_dot() <= range.last_dot())
    }

    #[inline]
    pub(super) fn contains(&mut self, dot: Dot) -> bool {
        self.overlaps(dot.into())
    }
}
