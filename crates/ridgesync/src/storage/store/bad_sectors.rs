//! Tells bad sectors, which only a rebuild gets past, from an outage of the disk, which leaves the data intact.

use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::path::Path;

use super::database::PAGE_SIZE;
use crate::identity::has_bad_sector;

/// How often a page must fail to count as bad.
const ATTEMPT_COUNT: usize = 8;

/// Whether some of the first `length` bytes of `file` fail every read, while most of them can be read.
pub(super) fn has_bad_sectors(file: impl Read + Seek, length: u64) -> bool {
    !find_bad_pages(file, length).is_empty()
}

/// The content of the file, with zeros for its bad sectors. `None` if any other read fails.
/// With `allow_short_file`, each page that fails in a file of at most two pages counts as bad.
pub(super) fn read_intact_pages(path: &Path, allow_short_file: bool) -> Option<Vec<u8>> {
    let mut file = File::open(path).ok()?;
    let length = file.metadata().ok()?.len();
    let (bad_pages, mut content) = (find_bad_pages(&file, length), vec![0; length as usize]);
    // Such a file cannot have mostly readable pages beside a bad one, so another file has to rule out an outage.
    let is_short_and_bad =
        allow_short_file && length <= 2 * PAGE_SIZE && has_bad_sector(path, path.parent()?);
    for (page, bytes) in (0..).zip(content.chunks_mut(PAGE_SIZE as usize)) {
        if bad_pages.binary_search(&page).is_err() {
            let result = file.seek(SeekFrom::Start(page * PAGE_SIZE)).and_then(|_| file.read_exact(bytes));
            if result.is_err() && !is_short_and_bad {
                return None;
            }
        }
    }
    Some(content)
}

/// Truncates the file at its first bad sector, and returns whether it had one.
pub(super) fn truncate_at_bad_sector(path: &Path) -> std::io::Result<bool> {
    let file = File::options().read(true).write(true).open(path)?;
    let Some(&page) = find_bad_pages(&file, file.metadata()?.len()).first() else { return Ok(false) };
    file.set_len(page * PAGE_SIZE).map(|()| true)
}

/// The indexes of the pages that fail every read, ascending. Empty unless most pages can be read.
fn find_bad_pages(mut file: impl Read + Seek, length: u64) -> Vec<u64> {
    let mut buffer = [0; PAGE_SIZE as usize];
    let mut is_readable =
        |page: u64| file.seek(SeekFrom::Start(page * PAGE_SIZE)).and_then(|_| file.read(&mut buffer)).is_ok();
    let page_count = length.div_ceil(PAGE_SIZE);
    let (mut bad_pages, readable_pages): (Vec<_>, Vec<_>) =
        (0..page_count).partition(|&page| !is_readable(page));
    let Some(&control_page) = readable_pages.last().filter(|_| bad_pages.len() < readable_pages.len()) else {
        return Vec::new();
    };
    // `control_page` fails too if an outage began during the scan.
    let is_confirmed = (1..ATTEMPT_COUNT).all(|_| {
        bad_pages.retain(|&page| !is_readable(page));
        !bad_pages.is_empty() && is_readable(control_page)
    });
    if is_confirmed { bad_pages } else { Vec::new() }
}

#[cfg(test)]
mod tests {
    use std::io;

    use super::*;

    /// Fails a read if `is_failing` holds for its page and the number of earlier reads.
    struct FaultyFile {
        page: u64,
        read_count: u64,
        is_failing: fn(u64, u64) -> bool,
    }

    impl Read for FaultyFile {
        fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
            self.read_count += 1;
            if (self.is_failing)(self.page, self.read_count - 1) {
                Err(io::Error::other("EIO"))
            } else {
                Ok(buffer.len())
            }
        }
    }

    impl Seek for FaultyFile {
        fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
            let SeekFrom::Start(offset) = position else { panic!("unexpected position {position:?}") };
            self.page = offset / PAGE_SIZE;
            Ok(offset)
        }
    }

    #[test]
    fn only_pages_that_keep_failing_beside_readable_ones_are_bad() {
        let scan_file =
            |is_failing| has_bad_sectors(FaultyFile { page: 0, read_count: 0, is_failing }, 100 * PAGE_SIZE);
        assert!(scan_file(|page, _| page == 7));
        assert!(!scan_file(|_, _| false));
        assert!(!scan_file(|page, _| page > 0));
        assert!(!scan_file(|_, read_count| read_count % 5 == 0));
        assert!(!scan_file(|_, read_count| read_count > 80));
    }
}
