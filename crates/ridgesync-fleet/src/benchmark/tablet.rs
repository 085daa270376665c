//! Start time, memory and commit latency of a tablet.

use std::fs::File;
use std::io::Write;
use std::thread;
use std::time::Duration;

use anyhow::Result;

use super::Table;
use super::table::compute_quantile;
use super::testbed::{MEGABYTE, Testbed, join_thread, measure_latency, to_milliseconds};

const SAMPLE_COUNT: usize = 1000;
const TASK_COUNT: usize = 100;
/// About the length of a small entry.
const APPEND_LENGTH: usize = 200;
/// The pause between commits during a catch-up, which keeps their upload a small part of the link's rate.
const COMMIT_INTERVAL: Duration = Duration::from_millis(50);
/// Longer than the interval at which a tablet returns free pages to the system.
const TRIM_DELAY: Duration = Duration::from_secs(11);

/// Commits go through the HTTP API, so their latency includes a request on loopback.
pub(super) fn measure_tablets(testbed: &Testbed, tablet_names: &[String]) -> Result<Table> {
    let mut table =
        Table::new(format!("Tablets; the catch-up is over {}", testbed.describe_satellite_link()));
    let archive = testbed.start_archive()?;
    let empty_bytes = measure_empty_node(testbed)?;
    let mut rows = Vec::new();
    for (index, name) in tablet_names.iter().enumerate() {
        let tablet = testbed.start_device(name)?;
        let memory_bytes = tablet.process.read_usage().memory_bytes;
        let tasks = tablet.create_tasks(TASK_COUNT)?;
        let mut tasks = tasks.iter().cycle();
        let mut time_commit =
            || measure_latency(|| tasks.next().map_or(Ok(()), |task| tablet.commit_edit(task)));
        let busy_ms = thread::scope(|scope| {
            let meeting =
                scope.spawn(|| tablet.run_meeting(&archive, testbed.create_satellite_link(index), false));
            let mut latencies_ms = Vec::new();
            while !meeting.is_finished() {
                latencies_ms.push(time_commit()?);
                thread::sleep(COMMIT_INTERVAL);
            }
            join_thread(meeting).map(|_| latencies_ms)
        })?;
        let mut file = File::create(testbed.work_directory().join("fsync"))?;
        let (mut idle_ms, mut fsync_ms) = (Vec::new(), Vec::new());
        for _ in 0..SAMPLE_COUNT {
            idle_ms.push(time_commit()?);
            fsync_ms.push(measure_latency(|| {
                Ok(file.write_all(&[1; APPEND_LENGTH]).and_then(|()| file.sync_data())?)
            })?);
        }
        let cells = [
            ("ready ms", to_milliseconds(tablet.start_duration)),
            ("resident MB at start", memory_bytes as f64 / MEGABYTE),
            ("of it, boards MB", memory_bytes.saturating_sub(empty_bytes) as f64 / MEGABYTE),
            ("fsync p99 ms", compute_quantile(fsync_ms, 0.99)),
            ("commit p50 ms", compute_quantile(idle_ms.clone(), 0.5)),
            ("commit p99 ms", compute_quantile(idle_ms, 0.99)),
            ("in catch-up p99 ms", compute_quantile(busy_ms.clone(), 0.99)),
            ("in catch-up maximum ms", compute_quantile(busy_ms, 1.0)),
        ];
        rows.push((name, tablet, cells));
    }
    thread::sleep(TRIM_DELAY);
    for (name, tablet, cells) in rows {
        let memory_bytes = tablet.process.read_usage().memory_bytes.saturating_sub(empty_bytes);
        table.add_row(
            name,
            &[&cells[..], &[("boards MB afterwards", memory_bytes as f64 / MEGABYTE)]].concat(),
        );
    }
    Ok(table.with_summary())
}

/// The resident bytes of a tablet without data.
fn measure_empty_node(testbed: &Testbed) -> Result<u64> {
    let directory = tempfile::tempdir_in(testbed.work_directory())?;
    let tablet = testbed.start_empty_device(directory.path(), false)?;
    tablet.client.get_status()?;
    Ok(tablet.process.read_usage().memory_bytes)
}
