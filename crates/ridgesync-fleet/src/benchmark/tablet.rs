//! Start time, memory and commit latency of a tablet, and the cost of its sessions with other tablets.

use std::fs::File;
use std::io::Write;
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};

use super::table::{Table, compute_quantile};
use super::testbed::{
    MEGABYTE, Testbed, connect_live_sessions, join_thread, measure_latency, to_milliseconds,
};
use crate::run::{LinkConditions, ResourceUsage};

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
        let ResourceUsage { memory_bytes, cpu_time: start_cpu_time, .. } = tablet.process.read_usage();
        let tasks = tablet.create_tasks(TASK_COUNT)?;
        let mut tasks = tasks.iter().cycle();
        let mut time_commit =
            || measure_latency(|| tasks.next().map_or(Ok(()), |task| tablet.commit_edit(task)));
        let busy_ms = thread::scope(|scope| {
            let meeting = scope.spawn(|| testbed.run_catch_up(&tablet, &archive, index));
            let mut latencies_ms = Vec::new();
            while !meeting.is_finished() {
                latencies_ms.push(time_commit()?);
                thread::sleep(COMMIT_INTERVAL);
            }
            join_thread(meeting).map(|_| latencies_ms)
        })?;
        let mut file = File::create(testbed.work_directory().join("fsync"))?;
        let (mut idle_ms, mut fsync_ms) = (Vec::new(), Vec::new());
        let initial_cpu_time = tablet.process.read_usage().cpu_time;
        for _ in 0..SAMPLE_COUNT {
            idle_ms.push(time_commit()?);
            fsync_ms.push(measure_latency(|| {
                Ok(file.write_all(&[1; APPEND_LENGTH]).and_then(|()| file.sync_data())?)
            })?);
        }
        let cells = [
            ("ready ms", to_milliseconds(tablet.start_duration)),
            ("start CPU ms", to_milliseconds(start_cpu_time)),
            ("resident MB at start", memory_bytes as f64 / MEGABYTE),
            ("of it, boards MB", memory_bytes.saturating_sub(empty_bytes) as f64 / MEGABYTE),
            ("fsync p99 ms", compute_quantile(fsync_ms, 0.99)),
            (
                "commit CPU ms",
                to_milliseconds(tablet.process.read_usage().cpu_time - initial_cpu_time)
                    / SAMPLE_COUNT as f64,
            ),
            ("commit p50 ms", compute_quantile(idle_ms.clone(), 0.5)),
            ("commit p99 ms", compute_quantile(idle_ms.clone(), 0.99)),
            ("commit maximum ms", compute_quantile(idle_ms, 1.0)),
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

/// Each of the current tablets meets the next for the first time. Then all keep live sessions with each other.
pub(super) fn measure_tablet_meetings(testbed: &Testbed, tablet_names: &[String]) -> Result<Table> {
    ensure!(
        tablet_names.len() >= 2,
        "the measurement needs 2 tablets, and --tablet names {}",
        tablet_names.len()
    );
    let archive = testbed.start_archive()?;
    let tablets = tablet_names.iter().map(|name| testbed.start_device(name)).collect::<Result<Vec<_>>>()?;
    // The second round brings each tablet what the later ones uploaded, and the third its repairs.
    for tablet in tablets.iter().cycle().take(3 * tablets.len()) {
        tablet.run_meeting(&archive, LinkConditions::default(), false)?;
    }
    let mut meetings = Vec::new();
    for (index, pair) in tablets.windows(2).enumerate() {
        meetings.push(testbed.run_catch_up(&pair[0], &pair[1], index)?.meeting);
    }
    let read_memory = || {
        thread::sleep(TRIM_DELAY);
        tablets
            .iter()
            .map(|tablet| tablet.process.read_usage().memory_bytes as f64 / MEGABYTE)
            .collect::<Vec<_>>()
    };
    let alone = read_memory();
    connect_live_sessions(&tablets)?;
    let mut table =
        Table::new(format!("First meetings of current tablets over {}", testbed.describe_satellite_link()));
    for (((name, meeting), alone), connected) in
        tablet_names.iter().zip(meetings).zip(alone).zip(read_memory())
    {
        let session_megabytes = (connected - alone) / (tablets.len() - 1) as f64;
        table.add_row(
            name,
            &[
                ("bytes", meeting.bytes),
                ("s", meeting.duration_s),
                ("MB per live session", session_megabytes),
            ],
        );
    }
    tablets.iter().try_for_each(|tablet| tablet.check_boards(&archive).map(drop))?;
    Ok(table.with_summary())
}

/// The resident bytes of a tablet without data.
fn measure_empty_node(testbed: &Testbed) -> Result<u64> {
    let directory = tempfile::tempdir_in(testbed.work_directory())?;
    let tablet = testbed.start_empty_device(directory.path(), false)?;
    tablet.client.get_status()?;
    Ok(tablet.process.read_usage().memory_bytes)
}
