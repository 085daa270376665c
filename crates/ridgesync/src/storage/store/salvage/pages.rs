//! The committed pages of a database, read without SQLite (<https://sqlite.org/fileformat2.html#walformat>).

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufReader, ErrorKind, Read, Seek, SeekFrom};
use std::path::Path;

use crate::storage::store::database::{FRAME_HEADER_LENGTH, FRAME_LENGTH, LOG_HEADER_LENGTH, PAGE_SIZE};

pub(super) type Page = [u8; PAGE_SIZE as usize];

pub(super) struct PageReader<'a> {
    database: &'a File,
    log: Option<File>,
    /// The offset in `log` of the latest committed content, by page number.
    log_offsets: BTreeMap<u32, u64>,
    pub page_count: u32,
}

impl<'a> PageReader<'a> {
    pub(super) fn open(database: &'a File, log_path: &Path) -> io::Result<Self> {
        let log = log_path.try_exists()?.then(|| File::open(log_path)).transpose()?;
        let mut log_offsets = BTreeMap::new();
        match log.as_ref().map(|log| index_frames(log, &mut log_offsets)) {
            Some(Err(error)) if error.kind() != ErrorKind::UnexpectedEof => return Err(error),
            _ => {}
        }
        let file_page_count = u32::try_from(database.metadata()?.len() / PAGE_SIZE).unwrap_or(u32::MAX);
        let page_count = log_offsets.keys().copied().fold(file_page_count, u32::max);
        Ok(Self { database, log, log_offsets, page_count })
    }

    /// Pages are numbered from 1. One that does not exist gives [`ErrorKind::UnexpectedEof`].
    pub(super) fn read_page(&self, number: u32) -> io::Result<Page> {
        let index =
            number.checked_sub(1).filter(|index| *index < self.page_count).ok_or(ErrorKind::UnexpectedEof)?;
        let logged = self.log.as_ref().zip(self.log_offsets.get(&number).copied());
        let (mut file, offset) = logged.unwrap_or((self.database, u64::from(index) * PAGE_SIZE));
        let mut page = [0; PAGE_SIZE as usize];
        file.seek(SeekFrom::Start(offset))?;
        file.read_exact(&mut page)?;
        Ok(page)
    }
}

/// Adds the frames of each transaction before the first invalid frame to `offsets`, as SQLite's recovery does.
fn index_frames(log: &File, offsets: &mut BTreeMap<u32, u64>) -> io::Result<()> {
    let (mut log, mut header, mut frame) = (BufReader::new(log), [0; LOG_HEADER_LENGTH], [0; FRAME_LENGTH]);
    log.read_exact(&mut header)?;
    let decode_word = if header[3] & 1 == 1 { u32::from_be_bytes } else { u32::from_le_bytes };
    let extend_checksum = |checksum: [u32; 2], bytes: &[u8]| {
        bytes.as_chunks().0.chunks(2).fold(checksum, |[first, second], words| {
            let first = first.wrapping_add(decode_word(words[0])).wrapping_add(second);
            [first, second.wrapping_add(decode_word(words[1])).wrapping_add(first)]
        })
    };
    let (mut checksum, salt) = (extend_checksum([0; 2], &header[..24]), &header[16..24]);
    let (mut offset, mut uncommitted) = ((LOG_HEADER_LENGTH + FRAME_HEADER_LENGTH) as u64, Vec::new());
    loop {
        log.read_exact(&mut frame)?;
        checksum = extend_checksum(extend_checksum(checksum, &frame[..8]), &frame[FRAME_HEADER_LENGTH..]);
        if frame[8..16] != *salt || checksum != [read_u32(&frame[16..]), read_u32(&frame[20..])] {
            return Ok(());
        }
        uncommitted.push((read_u32(&frame), offset));
        let is_commit = read_u32(&frame[4..]) != 0;
        if is_commit {
            offsets.extend(uncommitted.drain(..));
        }
        offset += FRAME_LENGTH as u64;
    }
}

/// The big-endian integer at the start of `bytes`, or 0 if they are too few.
pub(super) fn read_u32(bytes: &[u8]) -> u32 {
    bytes.first_chunk().map_or(0, |word| u32::from_be_bytes(*word))
}
