//! Tunes glibc's allocator for a node. journal/decisions/tablet-memory.md has the figures.

use std::time::Duration;

/// How often a tablet returns free pages. By itself, glibc returns only those at the end of the heap.
const TRIM_INTERVAL: Duration = Duration::from_secs(10);

/// Call it before any other thread starts.
///
/// By default the thresholds rise to 32 and 64 MiB, and each thread's arena keeps the buffers of its last
/// catch-up. With lower ones than these, the pages of every relayed frame would be faulted in again.
pub fn configure_allocator(is_archive: bool) {
    // SAFETY: mallopt only sets a parameter of the allocator.
    let set_parameter = |parameter, value| _ = unsafe { libc::mallopt(parameter, value) };
    if is_archive {
        set_parameter(libc::M_MMAP_THRESHOLD, 1 << 20);
        set_parameter(libc::M_TRIM_THRESHOLD, 4 << 20);
        return;
    }
    set_parameter(libc::M_ARENA_MAX, 1);
    set_parameter(libc::M_MMAP_THRESHOLD, 4 << 20);
    set_parameter(libc::M_TRIM_THRESHOLD, 8 << 20);
    std::thread::spawn(|| {
        loop {
            std::thread::sleep(TRIM_INTERVAL);
            // SAFETY: malloc_trim is thread-safe, and changes no allocation.
            unsafe { libc::malloc_trim(0) };
        }
    });
}
