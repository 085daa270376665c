//! Start time, memory and commit latency of a tablet, and the cost of its sessions with other tablets.

use std::fs::File;
use std::io::Write;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use ridgesync_core::items::BoardState;

use super::table::{Table, compute_quantile};
use super::testbed::{
    CatchUp, Device, MEGABYTE, Testbed, connect_live_sessions, join_thread, measure_latency, to_milliseconds,
};
use crate::run::{LinkConditions, NodeCommand, ResourceUsage};

const SAMPLE_COUNT: usize = 1000;
const START_COUNT: usize = 5;
const TASK_COUNT: usize = 100;
/// About the length of a small entry.
const APPEND_LENGTH: usize = 200;
/// The pause between commits during a catch-up, which keeps their upload a small part of the link's rate.
const COMMIT_INTERVAL: Duration = Duration::from_millis(50);
/// By this time after its start, a node has expired the history that has passed retention.
const FIRST_MAINTENANCE_TIMEOUT: Duration = Duration::from_secs(7);
/// Longer than the interval at which a tablet returns free pages to the system.
const TRIM_DELAY: Duration = Duration::from_secs(11);

/// Column names and their values.
type Cells = Vec<(&'static str, f64)>;

/// Commits go through the HTTP API, so their latency includes a request on loopback.
pub(super) fn measure_tablets(testbed: &Testbed, tablet_names: &[String]) -> Result<Table> {
    let mut table =
        Table::new(format!("Tablets; the catch-up is over {}", testbed.describe_satellite_link()));
    let archive = testbed.start_archive()?;
    let empty_bytes = measure_empty_node(testbed)?;
    let mut rows = Vec::new();
    for (index, name) in tablet_names.iter().enumerate() {
        let (tablet, start_cells) = measure_start(testbed, name, empty_bytes)?;
        let tasks = tablet.create_tasks(TASK_COUNT)?;
        let mut tasks = tasks.iter().cycle();
        let mut time_commit =
            || measure_latency(|| tasks.next().map_or(Ok(()), |task| tablet.commit_edit(task)));
        let mut time_commits_until = |is_done: &dyn Fn() -> bool| {
            let mut latencies_ms = Vec::new();
            while !is_done() {
                latencies_ms.push(time_commit()?);
                thread::sleep(COMMIT_INTERVAL);
            }
            anyhow::Ok(latencies_ms)
        };
        let start = Instant::now();
        let expiry_ms = time_commits_until(&|| start.elapsed() > FIRST_MAINTENANCE_TIMEOUT)?;
        let busy_ms = thread::scope(|scope| {
            let meeting = scope.spawn(|| testbed.run_catch_up(&tablet, &archive, index));
            let latencies_ms = time_commits_until(&|| meeting.is_finished())?;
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
            ("fsync p99 ms", compute_quantile(fsync_ms, 0.99)),
            (
                "commit CPU ms",
                to_milliseconds(tablet.process.read_usage().cpu_time - initial_cpu_time)
                    / SAMPLE_COUNT as f64,
            ),
            ("commit p50 ms", compute_quantile(idle_ms.clone(), 0.5)),
            ("commit p99 ms", compute_quantile(idle_ms.clone(), 0.99)),
            ("commit maximum ms", compute_quantile(idle_ms, 1.0)),
            ("in expiry maximum ms", compute_quantile(expiry_ms, 1.0)),
            ("in catch-up p99 ms", compute_quantile(busy_ms.clone(), 0.99)),
            ("in catch-up maximum ms", compute_quantile(busy_ms, 1.0)),
        ];
        rows.push((name, tablet, [start_cells, cells.to_vec()].concat()));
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

/// Starts the prepared tablet `name` several times, and returns the last process with the medians. A start lasts until
/// the first commit, which waits for the work that follows the ready line.
fn measure_start(testbed: &Testbed, name: &str, empty_bytes: u64) -> Result<(Device, Cells)> {
    let command = NodeCommand::new(testbed.executable(), testbed.copy_data_directory(name)?);
    let view = ridgesync::open_replica(&command.data_directory)?.view();
    let sum_over_boards = |count: fn(&BoardState) -> usize| view.boards().values().map(count).sum::<usize>();
    let (mut samples, mut tablet) = (Vec::new(), None);
    for _ in 0..START_COUNT {
        drop(tablet.take());
        testbed.copy_data_directory(name)?;
        let tablet = tablet.insert(Device::start(&command)?);
        let ready_cpu_time = tablet.process.read_usage().cpu_time;
        tablet.client.create_board("first commit")?;
        let ResourceUsage { memory_bytes, cpu_time, .. } = tablet.process.read_usage();
        samples.push([
            ("ready ms", to_milliseconds(tablet.start_duration)),
            ("ready CPU ms", to_milliseconds(ready_cpu_time)),
            ("start CPU ms", to_milliseconds(cpu_time)),
            ("resident MB at start", memory_bytes as f64 / MEGABYTE),
            ("of it, boards MB", memory_bytes.saturating_sub(empty_bytes) as f64 / MEGABYTE),
        ]);
    }
    let medians = samples[0].iter().enumerate().map(|(column, (column_name, _))| {
        (*column_name, compute_quantile(samples.iter().map(|sample| sample[column].1).collect(), 0.5))
    });
    let sizes = [
        ("writers", view.visible_cut().count_ranges()),
        ("shown items", sum_over_boards(BoardState::count_items)),
        ("slots", sum_over_boards(BoardState::slot_count)),
    ];
    let cells = sizes.map(|(column_name, count)| (column_name, count as f64)).into_iter().chain(medians);
    Ok((tablet.expect("START_COUNT is not 0"), cells.collect()))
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
        meetings.push(testbed.run_catch_up(&pair[0], &pair[1], index)?);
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
    for (((name, CatchUp { bytes, meeting, .. }), alone), connected) in
        tablet_names.iter().zip(meetings).zip(alone).zip(read_memory())
    {
        let session_megabytes = (connected - alone) / (tablets.len() - 1) as f64;
        table.add_row(
            name,
            &[
                ("bytes until current", bytes),
                ("bytes", meeting.bytes),
                ("relayed entries", (meeting.report.entries_received + meeting.report.entries_sent) as f64),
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
