//! Lists the entries of a response with their lengths, so that it reads only as many bodies at once as it has memory for.

use std::ops::Range;

use bytes::Bytes;

use super::History;
use super::segment::{Segment, measure_slice};
use crate::store::{StoreError, StoreReader};
use crate::types::board_set::BoardFilter;
use crate::types::prefetch::{PREFETCH_COUNT, prefetch_bytes};
use crate::{Dot, DotSet, Entry, EntryRef, Stamp};

/// The usual length of the tags of a trimmed entry, with their prefix.
const TAG_LENGTH: usize = 24;

/// An entry of a response, without its body.
#[derive(Clone, Copy, Debug)]
pub struct EntryHeader {
    pub dot: Dot,
    stamp_bits: u64,
    length: u32,
    /// The index of the segment and the row of an entry that is sent trimmed. `None` if it is sent whole.
    position: Option<(u32, u32)>,
}

impl EntryHeader {
    /// The header with which `entry` is sent whole.
    pub fn for_whole_entry(entry: EntryRef<'_>) -> Self {
        let length = entry.body.len() as u32;
        Self { dot: entry.dot, stamp_bits: entry.stamp.to_bits(), length, position: None }
    }

    #[inline]
    pub fn get_stamp(&self) -> Stamp {
        Stamp::from_bits(self.stamp_bits)
    }

    /// Its order is that of the stamp and the dot.
    #[inline]
    pub fn get_sort_key(&self) -> (u64, Dot) {
        (self.stamp_bits, self.dot)
    }

    /// About the length of the body.
    #[inline]
    pub fn get_length(&self) -> usize {
        self.length as usize
    }

    #[inline]
    pub fn is_whole(&self) -> bool {
        self.position.is_none()
    }
}

impl History {
    /// The entries of `dots` that have slices on the boards of `filter`, as trimmed to those, in stamp order.
    pub fn list_headers(&self, dots: &DotSet, filter: &BoardFilter) -> Vec<EntryHeader> {
        let (ranges, mut headers) = (dots.list_ranges(), Vec::new());
        for (index, segment) in (0..).zip(&self.segments) {
            segment.visit_entries(&ranges, filter, |dot, stamp_bits, row, length| {
                headers.push(EntryHeader { dot, stamp_bits, length, position: Some((index, row)) });
            });
        }
        headers.sort_unstable_by_key(EntryHeader::get_sort_key);
        headers
    }

    /// The entries of `headers`, in one buffer. `filter` is that of [`History::list_headers`], and `store` supplies the bodies
    /// that are not in memory. Returns `None` if it has removed or trimmed one of them since.
    pub fn read_entries(
        &self,
        store: &dyn StoreReader,
        headers: &[EntryHeader],
        filter: &BoardFilter,
    ) -> Result<Option<Vec<Entry>>, StoreError> {
        let mut bodies =
            Vec::with_capacity(headers.iter().map(|header| header.get_length() + TAG_LENGTH).sum());
        let (mut ranges, mut unread) = (Vec::<Range<usize>>::with_capacity(headers.len()), Vec::new());
        let segment_bodies = Vec::from_iter(self.segments.iter().map(Segment::get_bodies));
        let get_body = |header: &EntryHeader| {
            let (index, row) = header.position?;
            Some(segment_bodies[index as usize].as_ref()?.get_body(row as usize))
        };
        for batch in headers.chunks(PREFETCH_COUNT) {
            prefetch_bytes(batch.iter().filter_map(get_body));
            for header in batch {
                let start = bodies.len();
                match get_body(header) {
                    Some(body) => EntryRef { dot: header.dot, stamp: header.get_stamp(), body }
                        .append_trimmed(&mut bodies, |board| filter.contains(board)),
                    None => unread.push((header.dot, ranges.len())),
                }
                ranges.push(start..bodies.len());
            }
        }
        unread.sort_unstable();
        let mut remaining = &unread[..];
        store.scan_dots(&unread.iter().map(|(dot, _)| *dot).collect(), &mut |entry| {
            let Some(&(_, index)) = remaining.first().filter(|(dot, _)| *dot == entry.dot) else { return };
            let start = bodies.len();
            if append_body(entry, &headers[index], filter, &mut bodies) {
                (ranges[index], remaining) = (start..bodies.len(), &remaining[1..]);
            }
        })?;
        bodies.shrink_to_fit();
        let bodies = Bytes::from(bodies);
        let create_entry = |(header, range): (&EntryHeader, _)| Entry {
            dot: header.dot,
            stamp: header.get_stamp(),
            body: bodies.slice(range),
        };
        Ok(remaining.is_empty().then(|| headers.iter().zip(ranges).map(create_entry).collect()))
    }
}

/// Appends the body of `entry` as `header` describes it. Returns false if `entry` lacks a part of that.
fn append_body(
    entry: EntryRef<'_>,
    header: &EntryHeader,
    filter: &BoardFilter,
    output: &mut Vec<u8>,
) -> bool {
    if header.is_whole() {
        output.extend_from_slice(entry.body);
        return entry.body.len() == header.get_length();
    }
    entry.append_trimmed(output, |board| filter.contains(board));
    let slices = entry.slices().filter(|(board, _)| filter.contains(*board));
    slices.map(|(_, slice)| measure_slice(slice)).sum::<u32>() == header.length
}
