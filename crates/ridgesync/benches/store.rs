//! Times the disk store on the node's workloads: `cargo bench -p ridgesync --bench store`.
//!
//! The files go under `TMPDIR`, which should be on the disk to measure.

use std::fs::File;
use std::io::Write;
use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use ridgesync::DiskStore;
use ridgesync::core::store::{Store, StoreReader, Table};
use ridgesync::core::{DeviceId, Dot, DotRange, Entry, Stamp, WriterId};

type Result<T = ()> = std::result::Result<T, Box<dyn std::error::Error>>;

const BODY_LENGTH: usize = 80;
const WRITER_COUNT: u32 = 4000;
const HISTORY_LENGTH: u32 = 150;

fn main() -> Result {
    let directory = tempfile::tempdir()?;
    let mut random = StdRng::seed_from_u64(1);
    let mut store = DiskStore::open(directory.path(), DeviceId(0))?;
    time_single_commits(&mut store, File::create(directory.path().join("bare"))?)?;

    let history: Vec<_> = (1..=WRITER_COUNT)
        .flat_map(|device| (1..=HISTORY_LENGTH).map(move |sequence| build_entry(device, sequence)))
        .collect();
    time_batches("600,000 entries in runs of 150", &mut store, history.chunks(50_000))?;
    let ranges: Vec<_> =
        (1..=WRITER_COUNT).map(|device| DotRange::up_to(build_entry(device, HISTORY_LENGTH).dot)).collect();
    let reader = store.reader();
    time_task("scan of 600,000 entries in 4,000 ranges", || {
        let mut entry_count = 0;
        reader.scan_entries(&ranges, &mut |_| entry_count += 1)?;
        assert_eq!(entry_count, history.len());
        Ok(())
    })?;
    time_task("10,000 scans of one entry", || {
        for _ in 0..10_000 {
            let expected = &history[random.random_range(0..history.len())];
            reader.scan_entries(&[expected.dot.into()], &mut |entry| assert_eq!(entry, expected.as_ref()))?;
        }
        Ok(())
    })?;

    let mut sequences = vec![HISTORY_LENGTH; WRITER_COUNT as usize + 1];
    let mut scatter = |writer_count: u32, entry_count: usize| {
        let devices = (0..entry_count).map(|_| random.random_range(1..=writer_count));
        let mut entries: Vec<_> = devices
            .map(|device| {
                sequences[device as usize] += 1;
                build_entry(device, sequences[device as usize])
            })
            .collect();
        entries.sort_by_key(|entry| entry.dot);
        entries
    };
    while store.merge_recent_entries()? {}
    let batches: Vec<_> = (0..20).map(|_| scatter(1500, 1100)).collect();
    time_batches(
        "22,000 entries of 1,500 writers in 20 batches",
        &mut store,
        batches.iter().map(Vec::as_slice),
    )?;
    drop(store);
    let start = Instant::now();
    let mut store = DiskStore::open(directory.path(), DeviceId(0))?;
    println!("open after them: {:.1?}", start.elapsed());
    time_task("moving them to blocks when idle", || {
        while store.merge_recent_entries()? {}
        Ok(())
    })?;
    let batches: Vec<_> = (0..60).map(|_| scatter(WRITER_COUNT, 10_000)).collect();
    time_batches(
        "600,000 entries of 4,000 writers in 60 batches",
        &mut store,
        batches.iter().map(Vec::as_slice),
    )
}

fn build_entry(device: u32, sequence: u32) -> Entry {
    let dot = Dot::new(WriterId::new(DeviceId(device), 7), sequence);
    Entry { dot, stamp: Stamp::from_seconds(u64::from(sequence) * 600), body: vec![1; BODY_LENGTH].into() }
}

/// Alternates a commit as the node makes it with an append and `fdatasync` on `bare_file`.
fn time_single_commits(store: &mut DiskStore, mut bare_file: File) -> Result {
    let (mut store_times, mut bare_times) = (Vec::new(), Vec::new());
    for sequence in 1..=3000 {
        let start = Instant::now();
        store.put_entries(&[build_entry(0, sequence)])?;
        store.put_value(Table::Journal, &sequence.to_be_bytes(), Some(&[0; 40]))?;
        store.put_value(Table::Requests, &rand::random::<[u8; 16]>(), Some(&[0; 12]))?;
        store.commit()?;
        store_times.push(start.elapsed());
        let start = Instant::now();
        bare_file.write_all(&[0; 200])?;
        bare_file.sync_data()?;
        bare_times.push(start.elapsed());
    }
    for (name, mut times) in [("single commit", store_times), ("bare append and fdatasync", bare_times)] {
        times.sort();
        println!("{name}: p50 {:.2?}, p99 {:.2?}", times[times.len() / 2], times[times.len() * 99 / 100]);
    }
    Ok(())
}

fn time_batches<'a>(
    name: &str,
    store: &mut DiskStore,
    mut batches: impl Iterator<Item = &'a [Entry]>,
) -> Result {
    time_task(name, || {
        Ok(batches.try_for_each(|batch| store.put_entries(batch).and_then(|()| store.commit()))?)
    })
}

fn time_task(name: &str, task: impl FnOnce() -> Result) -> Result {
    let (start, cpu_start) = (Instant::now(), read_cpu_time());
    task()?;
    println!("{name}: {:.1?}, CPU {:.1?}", start.elapsed(), read_cpu_time() - cpu_start);
    Ok(())
}

/// This thread's CPU time on Linux, and zero elsewhere.
fn read_cpu_time() -> Duration {
    std::thread::yield_now();
    let statistics = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
    Duration::from_nanos(statistics.split(' ').next().and_then(|field| field.parse().ok()).unwrap_or(0))
}
