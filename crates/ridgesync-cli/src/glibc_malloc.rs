//! Tunes glibc's allocator for a node. journal/decisions/tablet-memory.md has the figures.

use std::time::Duration;

use ridgesync::Node;

use crate::allocator::is_mimalloc_enabled;

/// How long after an activity a tablet returns free pages. By itself, glibc returns only those at the end of the heap.
const TRIM_DELAY: Duration = Duration::from_secs(10);

/// The same for an archive that uses mimalloc. A burst of uploads replaces the boards that it had loaded, and the peak
/// follows within seconds (journal/decisions/burst-memory.md).
const BURST_TRIM_DELAY: Duration = Duration::from_secs(2);

/// Reads allocate too, and are no activity.
const IDLE_TRIM_INTERVAL: Duration = Duration::from_secs(120);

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
}

/// Returns free pages, such as those of evicted slots, to the system: a tablet's after each activity, and an archive's only
/// while it is idle or uses mimalloc, since otherwise its planners reuse them. Never returns.
pub async fn trim_heap_after_activity(node: &Node) {
    let (mut activity, mut is_idle) = (node.watch_activity(), false);
    loop {
        let is_burst = node.info().is_archive && is_mimalloc_enabled();
        tokio::time::sleep(if is_burst { BURST_TRIM_DELAY } else { TRIM_DELAY }).await;
        if !node.info().is_archive || is_burst || (is_idle && node.list_sessions().is_empty()) {
            // SAFETY: malloc_trim is thread-safe, and changes no allocation.
            unsafe { libc::malloc_trim(0) };
        }
        is_idle = tokio::time::timeout(IDLE_TRIM_INTERVAL, activity.wait_for_activity()).await.is_err();
    }
}
