//! The process's allocator: the system's, which keeps a node small, or mimalloc, which makes a large simulation
//! (journal/simulator.md), import or export faster.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicBool, Ordering};

use mimalloc::MiMalloc;

#[global_allocator]
static ALLOCATOR: SwitchableAllocator = SwitchableAllocator;

static IS_MIMALLOC_ENABLED: AtomicBool = AtomicBool::new(false);

/// Makes all later allocations use mimalloc.
pub fn enable_mimalloc() {
    IS_MIMALLOC_ENABLED.store(true, Ordering::Relaxed);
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

fn is_mimalloc_enabled() -> bool {
    IS_MIMALLOC_ENABLED.load(Ordering::Relaxed)
}

fn is_from_mimalloc(block: *mut u8) -> bool {
    // SAFETY: the function only looks the address up, and accepts any.
    is_mimalloc_enabled() && unsafe { libmimalloc_sys::mi_any_heap_contains(block.cast()) }
}
