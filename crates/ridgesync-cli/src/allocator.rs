//! The process's allocator: the system's, which keeps a node small, or mimalloc, which makes a large simulation
//! (journal/decisions/simulator.md), import, export, gateway (journal/decisions/gateway-cpu.md) or archive
//! (journal/decisions/archive-capacity.md) faster.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use mimalloc::MiMalloc;
use ridgesync::Node;

/// The shortest time between two checks of the role.
const ROLE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// With fewer sessions an archive's planners are mostly idle, and mimalloc would only cost it about 10 MB for each.
const MIN_ARCHIVE_SESSION_COUNT: usize = 64;

#[global_allocator]
static ALLOCATOR: SwitchableAllocator = SwitchableAllocator;

static IS_MIMALLOC_ENABLED: AtomicBool = AtomicBool::new(false);
static WAS_MIMALLOC_ENABLED: AtomicBool = AtomicBool::new(false);

/// Makes all later allocations use mimalloc.
pub fn enable_mimalloc() {
    WAS_MIMALLOC_ENABLED.store(true, Ordering::Relaxed);
    IS_MIMALLOC_ENABLED.store(true, Ordering::Release);
}

/// Uses mimalloc from the first session of a gateway or courier until it gets boards of its own. It serves a whole camp
/// at once, and its threads would queue for the single arena that keeps a tablet small. An archive uses it once it has had
/// many sessions, or one with another archive. Never returns.
pub async fn select_allocator_by_role(node: &Node) {
    let mut activity = node.watch_activity();
    loop {
        if node.info().is_archive {
            let sessions = node.list_sessions();
            if sessions.len() >= MIN_ARCHIVE_SESSION_COUNT
                || sessions.iter().any(|session| session.is_peer_archive)
            {
                enable_mimalloc();
            }
        } else if node.view().has_own_boards() {
            IS_MIMALLOC_ENABLED.store(false, Ordering::Relaxed);
        } else if !node.list_sessions().is_empty() {
            enable_mimalloc();
        }
        tokio::time::sleep(ROLE_CHECK_INTERVAL).await;
        activity.wait_for_activity().await;
    }
}

struct SwitchableAllocator;

// SAFETY: each call is forwarded unchanged, and a block goes back to the allocator that it came from.
unsafe impl GlobalAlloc for SwitchableAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { if is_mimalloc_enabled() { MiMalloc.alloc(layout) } else { System.alloc(layout) } }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe {
            if is_mimalloc_enabled() { MiMalloc.alloc_zeroed(layout) } else { System.alloc_zeroed(layout) }
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe {
            if is_from_mimalloc(block) {
                MiMalloc.dealloc(block, layout)
            } else {
                System.dealloc(block, layout)
            }
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        match is_from_mimalloc(block) {
            true => unsafe { MiMalloc.realloc(block, layout, new_size) },
            false => unsafe { System.realloc(block, layout, new_size) },
        }
    }
}

/// Whether new allocations use mimalloc.
pub fn is_mimalloc_enabled() -> bool {
    IS_MIMALLOC_ENABLED.load(Ordering::Acquire)
}

fn is_from_mimalloc(block: *mut u8) -> bool {
    // SAFETY: the function only looks the address up, and accepts any.
    WAS_MIMALLOC_ENABLED.load(Ordering::Relaxed)
        && unsafe { libmimalloc_sys::mi_any_heap_contains(block.cast()) }
}
