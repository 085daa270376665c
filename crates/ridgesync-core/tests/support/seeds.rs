//! Runs a random test on all cores. `RIDGESYNC_SEEDS=first..end` selects other seeds. A seed reproduces its execution.

use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;

fn read_seeds() -> Range<u64> {
    let text = std::env::var("RIDGESYNC_SEEDS").unwrap_or_else(|_| "0..300".to_owned());
    let (first, end) = text.split_once("..").expect("RIDGESYNC_SEEDS has the form first..end");
    first.parse().unwrap()..end.parse().unwrap()
}

pub fn run_seeds(run_execution: fn(u64)) {
    let (seeds, failed_seeds) = (Mutex::new(read_seeds()), Mutex::new(Vec::new()));
    let take_seed = || seeds.lock().unwrap().next().filter(|_| failed_seeds.lock().unwrap().len() < 5);
    std::thread::scope(|scope| {
        for _ in 0..std::thread::available_parallelism().map_or(1, usize::from) {
            scope.spawn(|| {
                while let Some(seed) = take_seed() {
                    if catch_unwind(AssertUnwindSafe(|| run_execution(seed))).is_err() {
                        failed_seeds.lock().unwrap().push(seed);
                    }
                }
            });
        }
    });
    assert_eq!(failed_seeds.into_inner().unwrap(), Vec::<u64>::new(), "these seeds failed");
}
