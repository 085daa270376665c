//! Loads bytes into the CPU's cache. The misses of a loop that only reads overlap, unlike those of a loop that parses.

/// The number of short values that are worth prefetching at once.
pub(crate) const PREFETCH_COUNT: usize = 64;

const CACHE_LINE_LENGTH: usize = 64;

/// Reads the first, the second and the last cache line of each of `values`. The CPU prefetches the rest of a long one.
#[inline]
pub(crate) fn prefetch_bytes<'a>(values: impl Iterator<Item = &'a [u8]>) {
    let read_lines = |bytes: &[u8]| match bytes.len().checked_sub(1) {
        Some(last) => bytes[0] ^ bytes[last.min(CACHE_LINE_LENGTH)] ^ bytes[last],
        None => 0,
    };
    std::hint::black_box(values.fold(0, |sum, bytes| sum ^ read_lines(bytes)));
}
