//! Returns the space of the database's free pages to the file system, for the mirror and the write-ahead log.
//!
//! A `VACUUM` would need free space itself. SQLite never reads a leaf page of its freelist, so those become holes.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::path::Path;

use super::database::PAGE_SIZE;

/// The index of the first trunk page's number among the 32-bit words of the header.
const FIRST_TRUNK_INDEX: usize = 8;

/// The write-ahead log must be empty, and the freelist must have passed an integrity check.
pub(super) fn deallocate_free_pages(database_file: &File) -> io::Result<()> {
    let (mut trunk_page, mut leaf_pages) = (read_words(database_file, 1)?[FIRST_TRUNK_INDEX], Vec::new());
    while trunk_page != 0 {
        // The next trunk page, the number of leaf pages, and those.
        let words = read_words(database_file, trunk_page)?;
        leaf_pages.extend(words[2..].iter().copied().take(words[1] as usize));
        trunk_page = words[0];
    }
    leaf_pages.sort_unstable();
    leaf_pages
        .chunk_by(|left, right| left + 1 == *right)
        .try_for_each(|pages| punch_hole(database_file, get_offset(pages[0]), pages.len() as u64 * PAGE_SIZE))
}

/// The bytes of the file at `path` that have no blocks. It does not open the file, since closing it would drop SQLite's locks.
#[cfg(unix)]
pub(super) fn measure_holes(path: &Path) -> u64 {
    use std::os::unix::fs::MetadataExt;
    std::fs::metadata(path).map_or(0, |metadata| metadata.len().saturating_sub(512 * metadata.blocks()))
}

#[cfg(not(unix))]
pub(super) fn measure_holes(_: &Path) -> u64 {
    0
}

fn get_offset(page: u32) -> u64 {
    u64::from(page - 1) * PAGE_SIZE
}

fn read_words(mut file: &File, page: u32) -> io::Result<Vec<u32>> {
    let mut bytes = [0; PAGE_SIZE as usize];
    file.seek(SeekFrom::Start(get_offset(page)))?;
    file.read_exact(&mut bytes)?;
    Ok(bytes.as_chunks().0.iter().map(|word| u32::from_be_bytes(*word)).collect())
}

#[cfg(any(target_os = "linux", target_os = "android"))]
fn punch_hole(file: &File, offset: u64, length: u64) -> io::Result<()> {
    use rustix::fs::{FallocateFlags, fallocate};
    Ok(fallocate(file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, offset, length)?)
}

#[cfg(not(any(target_os = "linux", target_os = "android")))]
fn punch_hole(_: &File, _: u64, _: u64) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}
