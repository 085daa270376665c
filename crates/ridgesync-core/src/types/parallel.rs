//! Divides pure computations among threads. The result never depends on their number.
//!
//! It uses no work-stealing pool, whose caller would run the host's other jobs while it holds a replica.

use std::num::NonZero;
use std::sync::{LazyLock, Mutex};
use std::thread;

/// A thread takes this many items at a time.
const CHUNK_LENGTH: usize = 32;

/// The items that justify the start of a thread.
const MIN_THREAD_ITEM_COUNT: usize = 256;

static MAX_THREAD_COUNT: LazyLock<usize> =
    LazyLock::new(|| thread::available_parallelism().map_or(1, NonZero::get).min(8));

/// Calls `update` with each of `items`, in any order. It is for items that take a few microseconds each.
pub fn update_in_parallel<T: Send>(items: &mut [T], update: impl Fn(&mut T) + Sync) {
    let thread_count = items.len() / MIN_THREAD_ITEM_COUNT;
    if thread_count <= 1 {
        return items.iter_mut().for_each(update);
    }
    let chunks = Mutex::new(items.chunks_mut(CHUNK_LENGTH));
    let take_chunk = || chunks.lock().expect("taking a chunk does not panic").next();
    let run_worker = || std::iter::from_fn(take_chunk).flatten().for_each(&update);
    thread::scope(|scope| {
        for _ in 1..thread_count.min(*MAX_THREAD_COUNT) {
            // The other threads do the work of one that cannot start.
            let _ = thread::Builder::new().spawn_scoped(scope, run_worker);
        }
        run_worker();
    });
}

/// The results of `map` for each of `items`, in their order. Without `is_parallel`, the calling thread computes them all.
pub fn map_items<'a, T: Sync, R: Send>(
    items: &'a [T],
    is_parallel: bool,
    map: impl Fn(&'a T) -> R + Sync,
) -> Vec<R> {
    if !is_parallel {
        return items.iter().map(map).collect();
    }
    let mut pairs = Vec::from_iter(items.iter().map(|item| (item, None)));
    update_in_parallel(&mut pairs, |(item, result)| *result = Some(map(item)));
    pairs.into_iter().filter_map(|(_, result)| result).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_item_is_updated_once() {
        for item_count in [0, 1, 511, 512, 10_001] {
            let mut items = Vec::from_iter(0..item_count);
            update_in_parallel(&mut items, |item| *item += 1);
            assert_eq!(items, Vec::from_iter(1..=item_count));
        }
    }
}
