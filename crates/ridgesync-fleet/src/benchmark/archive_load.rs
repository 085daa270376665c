//! Many tablets each hold one meeting with one archive at once. `shift_change` measures them as live peers.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rayon::prelude::*;

use super::table::Table;
use super::testbed::{
    Device, MEGABYTE, Meeting, SATELLITE_BYTES_PER_S, Testbed, join_thread, reassign_crews,
};
use crate::prepare::ARCHIVE_NAME;
use crate::run::{NodeCommand, Proxy, list_allowed_cores};

const ARCHIVE_CORE_COUNT: usize = 8;
/// One tablet in this many is compared with the archive.
const CHECK_INTERVAL: usize = 10;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);

/// One tablet's meeting, with samples of its link's byte count by second.
struct Session {
    meeting: Option<Meeting>,
    samples: Vec<(f64, u64)>,
}

/// Unless `reassignment_interval` is 0, one tablet in that many has changed all its boards.
pub(super) fn measure_archive_load(
    testbed: &Testbed,
    tablet_names: &[String],
    reassignment_interval: usize,
) -> Result<Table> {
    let start_fleet = || {
        let tablets =
            tablet_names.par_iter().map(|name| testbed.start_device(name)).collect::<Result<Vec<_>>>()?;
        reassign_crews(&tablets, 1, reassignment_interval)?;
        let cores = list_allowed_cores()?.into_iter().take(ARCHIVE_CORE_COUNT).collect();
        let command = NodeCommand { cores: Some(cores), ..testbed.create_command(ARCHIVE_NAME)? };
        anyhow::Ok((Device::start_prepared(&command)?, tablets))
    };
    let (archive, tablets) = start_fleet()?;
    let idle_usage = archive.process.read_usage();
    let sessions = run_sessions(testbed, &archive, &tablets, u64::MAX)?;
    let usage = archive.process.read_usage();
    let meetings = list_complete_meetings(&sessions)?;
    drop((archive, tablets));

    let (archive, tablets) = start_fleet()?;
    let total_bytes: f64 = meetings.iter().map(|meeting| meeting.bytes).sum();
    let interrupted = run_sessions(testbed, &archive, &tablets, total_bytes as u64 / 3)?;
    let command = archive.process.command().clone();
    archive.process.kill();
    let archive = Device::start(&command)?;
    let resumed = run_sessions(testbed, &archive, &tablets, u64::MAX)?;
    let pairs = list_complete_meetings(&resumed)?.into_iter().zip(&interrupted).zip(&meetings);
    // A coalesced catch-up is one step, so each tablet's limit is its own uninterrupted download.
    let (extra_bytes, extra_steps) = pairs
        .map(|((second, first), whole)| {
            let bytes = first.count_bytes() as f64 + second.bytes - whole.bytes;
            (bytes, bytes / whole.report.bytes_received as f64)
        })
        .unzip();
    tablets.iter().step_by(CHECK_INTERVAL).try_for_each(|tablet| tablet.check_boards(&archive).map(drop))?;

    let mut table = Table::new(format!(
        "{} sessions over {} each; archive on {ARCHIVE_CORE_COUNT} cores: {:.1} s of CPU, idle {:.0} MB, peak {:.0} MB, restart in {:.1?}",
        tablets.len(),
        testbed.describe_satellite_link(),
        (usage.cpu_time - idle_usage.cpu_time).as_secs_f64(),
        idle_usage.memory_bytes as f64 / MEGABYTE,
        usage.peak_memory_bytes as f64 / MEGABYTE,
        archive.start_duration
    ));
    let rows: [(&str, Vec<f64>); 7] = [
        ("bytes", meetings.iter().map(|meeting| meeting.bytes).collect()),
        ("s to current", meetings.iter().map(|meeting| meeting.get_current_after_s()).collect()),
        ("s", meetings.iter().map(|meeting| meeting.duration_s).collect()),
        ("s to the first step", sessions.iter().map(|session| session.find_transfer().0.0).collect()),
        (
            "share of the link, first step to last",
            sessions.iter().map(Session::compute_utilization).collect(),
        ),
        ("extra bytes after the archive is killed", extra_bytes),
        ("the same, as a share of that tablet's download", extra_steps),
    ];
    rows.into_iter().for_each(|(label, values)| table.add_quantile_row(label, values));
    Ok(table)
}

impl Session {
    fn count_bytes(&self) -> u64 {
        self.samples.last().map_or(0, |(_, bytes)| *bytes)
    }

    /// The first sample beyond the upload and 5% of the rest, and the first with all but the last 5%.
    /// The proxy cannot see steps in the encrypted stream, and these bounds exclude the handshake and the close.
    fn find_transfer(&self) -> ((f64, u64), (f64, u64)) {
        let upload_bytes = self.meeting.as_ref().map_or(0, |meeting| meeting.report.bytes_sent);
        let margin = self.count_bytes().saturating_sub(upload_bytes) / 20;
        let find_sample =
            |bytes| self.samples.iter().copied().find(|sample| sample.1 >= bytes).unwrap_or_default();
        (find_sample(upload_bytes + margin), find_sample(self.count_bytes() - margin))
    }

    fn compute_utilization(&self) -> f64 {
        let ((start_s, start_bytes), (end_s, end_bytes)) = self.find_transfer();
        end_bytes.saturating_sub(start_bytes) as f64 / (end_s - start_s) / SATELLITE_BYTES_PER_S as f64
    }
}

/// Starts all meetings together. Once the links have carried `byte_limit` in all, the archive is stopped with
/// SIGSTOP, so that it saves nothing more, and the links are cut.
fn run_sessions(
    testbed: &Testbed,
    archive: &Device,
    tablets: &[Device],
    byte_limit: u64,
) -> Result<Vec<Session>> {
    let open_link = |index| archive.open_link(testbed.create_satellite_link(index));
    let links = (0..tablets.len()).map(open_link).collect::<Result<Vec<_>>>()?;
    let mut samples = vec![Vec::new(); tablets.len()];
    thread::scope(|scope| {
        let start = Instant::now();
        let pairs = tablets.iter().zip(&links);
        let meetings: Vec<_> =
            pairs.map(|(tablet, link)| scope.spawn(|| tablet.try_meet(link, testbed.relay))).collect();
        let mut is_running = true;
        while is_running {
            thread::sleep(SAMPLE_INTERVAL);
            is_running = meetings.iter().any(|meeting| !meeting.is_finished());
            if links.iter().map(Proxy::byte_count).sum::<u64>() >= byte_limit {
                archive.process.pause()?;
                links.iter().for_each(Proxy::cut);
            }
            for (samples, link) in samples.iter_mut().zip(&links) {
                samples.push((start.elapsed().as_secs_f64(), link.byte_count()));
            }
        }
        let mut sessions = Vec::new();
        for (meeting, samples) in meetings.into_iter().zip(samples) {
            // A link that is cut during the handshake gives an error instead of an incomplete meeting.
            let result = join_thread(meeting);
            let meeting = if byte_limit == u64::MAX { Some(result?) } else { result.ok() };
            sessions.push(Session { meeting, samples });
        }
        Ok(sessions)
    })
}

fn list_complete_meetings(sessions: &[Session]) -> Result<Vec<&Meeting>> {
    let meetings: Vec<_> = sessions.iter().flat_map(|session| &session.meeting).collect();
    let errors: Vec<_> = meetings
        .iter()
        .filter(|meeting| !meeting.report.complete)
        .map(|meeting| &meeting.report.error)
        .collect();
    ensure!(errors.is_empty(), "{} meetings ended incomplete, the first with {:?}", errors.len(), errors[0]);
    Ok(meetings)
}
