//! A segment: an immutable file with the sorted postings of some entries.
//!
//! The file is the length of its header as 4 bytes, the checksummed [`Header`], and checksummed pages.

use std::collections::{BTreeSet, HashMap};
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};

use ridgesync_core::varint::Reader;
use ridgesync_core::{BoardId, Dot, DotRange, DotSet, Stamp, WriterId};
use serde::{Deserialize, Serialize};

use super::posting::Posting;
use crate::files::replace_file;
use crate::storage::{read_checksummed, write_checksummed};

/// A segment with another version is removed, and its entries are indexed again.
const FORMAT_VERSION: u32 = 3;

/// About 3.5 KiB.
const POSTINGS_PER_PAGE: usize = 256;

pub(super) struct Segment {
    pub path: PathBuf,
    header: Header,
    /// The offset of the first page in the file.
    pages_offset: u64,
}

#[derive(Serialize, Deserialize)]
struct Header {
    format_version: u32,
    /// Whether the segment has as many postings as one may, so that it is never merged.
    is_full: bool,
    /// The entries that the segment covers, ascending: a writer, and the first and last sequence number.
    ranges: Vec<(WriterId, u32, u32)>,
    /// Ascending.
    boards: Vec<u64>,
    min_time_s: u64,
    pages: Vec<PageSummary>,
}

#[derive(Serialize, Deserialize)]
struct PageSummary {
    /// The id hash and the board index of the first posting.
    first_key: (u32, u32),
    /// The offset of the page's end from the first page.
    end_offset: u32,
}

/// A [`Posting`] whose numbers are small, since each is stored as a varint.
#[derive(Serialize, Deserialize)]
struct StoredPosting {
    /// From the previous posting of the page, or from 0.
    id_hash_increase: u32,
    board_index: u32,
    /// 0 if the linked board is the board, and otherwise 1 + its index.
    linked_board_number: u32,
    range_index: u32,
    sequence_offset: u32,
    time_offset_s: u64,
    stamp_counter: u32,
    lead_s: u64,
    birth_hash: u16,
}

/// The postings that a query has read from one segment, by page and id hash.
pub(super) type PageCache = HashMap<(usize, u32), Vec<Posting>>;

impl Segment {
    /// Writes the `postings` of the entries in `dots` to a new file at `path`.
    pub(super) fn write(
        path: PathBuf,
        dots: &DotSet,
        mut postings: Vec<Posting>,
        is_full: bool,
    ) -> io::Result<Self> {
        postings.sort_unstable_by_key(|posting| (posting.id_hash, posting.board));
        let boards: foldhash::HashSet<_> =
            postings.iter().flat_map(|posting| [posting.board.0, posting.linked_board.0]).collect();
        let mut header = Header {
            format_version: FORMAT_VERSION,
            is_full,
            ranges: dots.ranges().map(|range| (range.writer, range.first, range.last)).collect(),
            boards: BTreeSet::from_iter(boards).into_iter().collect(),
            min_time_s: postings.iter().map(|posting| posting.stamp.seconds()).min().unwrap_or(0),
            pages: Vec::new(),
        };
        let mut pages = Vec::new();
        for page in postings.chunks(POSTINGS_PER_PAGE) {
            let mut previous_id_hash = 0;
            let encode = |posting: &Posting| {
                header.encode_posting(posting, std::mem::replace(&mut previous_id_hash, posting.id_hash))
            };
            let stored: Vec<_> = page.iter().map(encode).collect();
            write_checksummed(&mut pages, &postcard::to_stdvec(&stored).map_err(io::Error::other)?);
            let end_offset = pages.len().try_into().map_err(io::Error::other)?;
            header
                .pages
                .push(PageSummary { first_key: (page[0].id_hash, stored[0].board_index), end_offset });
        }
        drop(postings);
        let mut header_bytes = Vec::new();
        write_checksummed(&mut header_bytes, &postcard::to_stdvec(&header).map_err(io::Error::other)?);
        let header_length = u32::try_from(header_bytes.len()).map_err(io::Error::other)?;
        replace_file(&path, &[&header_length.to_le_bytes()[..], &header_bytes, &pages].concat())?;
        Ok(Self { path, header, pages_offset: 4 + u64::from(header_length) })
    }

    pub(super) fn open(path: &Path) -> io::Result<Self> {
        let (mut file, mut length_bytes) = (File::open(path)?, [0; 4]);
        file.read_exact(&mut length_bytes)?;
        let header_length = u64::from(u32::from_le_bytes(length_bytes));
        let header: Header = read_value(&mut file, header_length)?;
        if header.format_version != FORMAT_VERSION {
            return Err(io::Error::other(format!(
                "format_version {} is not {FORMAT_VERSION}",
                header.format_version
            )));
        }
        Ok(Self { path: path.to_owned(), header, pages_offset: 4 + header_length })
    }

    pub(super) fn is_full(&self) -> bool {
        self.header.is_full
    }

    /// The entries that the segment covers.
    pub(super) fn list_ranges(&self) -> impl Iterator<Item = DotRange> {
        self.header.ranges.iter().map(|&(writer, first, last)| DotRange { writer, first, last })
    }

    /// Appends the postings of `id_hash` on `board`.
    pub(super) fn find_postings(
        &self,
        id_hash: u32,
        board: BoardId,
        cache: &mut PageCache,
        output: &mut Vec<Posting>,
    ) -> io::Result<()> {
        let Ok(board_index) = self.header.boards.binary_search(&board.0) else { return Ok(()) };
        let (key, pages) = ((id_hash, board_index as u32), &self.header.pages);
        let first_page = pages.partition_point(|page| page.first_key < key).saturating_sub(1);
        for page in first_page..pages.partition_point(|page| page.first_key <= key) {
            let postings = match cache.get(&(page, id_hash)) {
                Some(postings) => postings,
                None => cache.entry((page, id_hash)).or_insert(self.read_page(page, id_hash)?),
            };
            output.extend(postings.iter().filter(|posting| posting.board == board));
        }
        Ok(())
    }

    /// Appends the postings of `id_hash` on all boards.
    pub(super) fn find_all_postings(&self, id_hash: u32, output: &mut Vec<Posting>) -> io::Result<()> {
        let pages = &self.header.pages;
        let first_page = pages.partition_point(|page| page.first_key.0 < id_hash).saturating_sub(1);
        for page in first_page..pages.partition_point(|page| page.first_key.0 <= id_hash) {
            output.extend(self.read_page(page, id_hash)?);
        }
        Ok(())
    }

    /// The file is opened for each page, so that an archive's descriptors do not grow with its history.
    fn read_page(&self, page: usize, id_hash: u32) -> io::Result<Vec<Posting>> {
        let pages = &self.header.pages;
        let start_offset = page.checked_sub(1).map_or(0, |previous| pages[previous].end_offset);
        let mut file = File::open(&self.path)?;
        file.seek(SeekFrom::Start(self.pages_offset + u64::from(start_offset)))?;
        let stored: Vec<StoredPosting> =
            read_value(&mut file, (pages[page].end_offset - start_offset).into())?;
        let (mut postings, mut stored_id_hash) = (Vec::new(), 0u32);
        for stored in stored {
            stored_id_hash = stored_id_hash.wrapping_add(stored.id_hash_increase);
            if stored_id_hash == id_hash {
                let posting = self.header.decode_posting(id_hash, &stored);
                postings.push(
                    posting.ok_or_else(|| io::Error::other(format!("page {page} has an invalid index")))?,
                );
            }
        }
        Ok(postings)
    }
}

impl Header {
    fn encode_posting(&self, posting: &Posting, previous_id_hash: u32) -> StoredPosting {
        let find_board = |board: BoardId| self.boards.partition_point(|&other| other < board.0) as u32;
        let range_index =
            self.ranges.partition_point(|&(writer, _, last)| Dot::new(writer, last) < posting.dot);
        let is_linked = posting.linked_board != posting.board;
        StoredPosting {
            id_hash_increase: posting.id_hash - previous_id_hash,
            board_index: find_board(posting.board),
            linked_board_number: if is_linked { 1 + find_board(posting.linked_board) } else { 0 },
            range_index: range_index as u32,
            sequence_offset: posting.dot.sequence - self.ranges[range_index].1,
            time_offset_s: posting.stamp.seconds() - self.min_time_s,
            stamp_counter: posting.stamp.counter(),
            lead_s: posting.lead_s,
            birth_hash: posting.birth_hash,
        }
    }

    fn decode_posting(&self, id_hash: u32, stored: &StoredPosting) -> Option<Posting> {
        let get_board = |index: u32| self.boards.get(index as usize).copied().map(BoardId);
        let &(writer, first, _) = self.ranges.get(stored.range_index as usize)?;
        Some(Posting {
            id_hash,
            board: get_board(stored.board_index)?,
            stamp: Stamp::new(self.min_time_s + stored.time_offset_s, stored.stamp_counter.into()),
            dot: Dot::new(writer, first + stored.sequence_offset),
            lead_s: stored.lead_s,
            birth_hash: stored.birth_hash,
            linked_board: get_board(stored.linked_board_number.checked_sub(1).unwrap_or(stored.board_index))?,
        })
    }
}

/// Reads a checksummed value of `length` bytes.
fn read_value<T: serde::de::DeserializeOwned>(file: &mut File, length: u64) -> io::Result<T> {
    let mut bytes = Vec::with_capacity(length.min(1 << 20) as usize);
    file.take(length).read_to_end(&mut bytes)?;
    let content = read_checksummed(&mut Reader::new(&bytes)).map_err(io::Error::other)?;
    postcard::from_bytes(content).map_err(io::Error::other)
}
