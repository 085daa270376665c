//! Starts nodes on copies of the prepared data directories, and holds meetings between them.

use std::fs;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use ridgesync::http::client::Client;
use ridgesync::http::types::{ReadRequest, SyncRequest};
use ridgesync::{Enrollment, PeerConfig, SyncReport};
use ridgesync_core::items::Operation;
use ridgesync_core::{BoardId, BoardStatus, DeviceId, DotSet};
use tempfile::TempDir;

use crate::prepare::{ARCHIVE_NAME, FLEET_NAME, GATEWAY_NAME};
use crate::run::{LinkConditions, NodeCommand, NodeProcess, Proxy, copy_directory};

pub(super) const SATELLITE_BYTES_PER_S: u64 = 20_000;
pub(super) const SATELLITE_ROUND_TRIP: Duration = Duration::from_millis(700);
pub(super) const MEGABYTE: f64 = 1e6;
pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The longest that one request, or one wait for a condition, may take.
const TIMEOUT: Duration = Duration::from_secs(1800);
/// The longest wait for the bytes that are in flight at the end of a meeting.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);
/// Each meeting can leave repairs that the next must carry.
const MAX_REPAIR_MEETING_COUNT: usize = 5;

pub(super) struct Testbed {
    executable: PathBuf,
    prepared_directory: PathBuf,
    work_directory: TempDir,
    is_unshaped: bool,
    /// The `relay` parameter of the measured meetings.
    pub relay: bool,
    /// Whether the prepared devices start with `--epochs`.
    uses_epochs: bool,
}

/// A running node.
pub(super) struct Device {
    pub process: NodeProcess,
    pub client: Client,
    /// From the process's start to its ready line.
    pub start_duration: Duration,
}

/// A meeting that has ended.
pub(super) struct Meeting {
    pub report: SyncReport,
    /// The TCP stream in both directions, as the proxy counted it.
    pub bytes: f64,
    pub duration_s: f64,
}

/// A meeting, with its bytes and its time until the dialer's boards were current.
pub(super) struct CatchUp {
    pub bytes: f64,
    pub duration_s: f64,
    pub meeting: Meeting,
}

impl Meeting {
    fn into_catch_up(self) -> Result<CatchUp> {
        let SyncReport { current_after_bytes: Some(bytes), current_after_ms: Some(duration_ms), .. } =
            self.report
        else {
            bail!("the meeting ended before the tablet was current: {:?}", self.report.error);
        };
        Ok(CatchUp { bytes: bytes as f64, duration_s: duration_ms as f64 / 1e3, meeting: self })
    }

    /// The time from dialing until the dialer's boards were current.
    pub fn get_current_after_s(&self) -> f64 {
        self.report.current_after_ms.map_or(f64::NAN, |time| time as f64 / 1e3)
    }
}

impl Testbed {
    pub fn new(
        executable: &Path,
        prepared_directory: &Path,
        temporary_directory: &Path,
        is_unshaped: bool,
        relay: bool,
        uses_epochs: bool,
    ) -> Result<Self> {
        let work_directory =
            TempDir::new_in(temporary_directory).context("cannot create a work directory")?;
        let (executable, prepared_directory) = (executable.into(), prepared_directory.into());
        Ok(Self { executable, prepared_directory, work_directory, is_unshaped, relay, uses_epochs })
    }

    /// A directory for scratch files, on the disk of the data directories.
    pub fn work_directory(&self) -> &Path {
        self.work_directory.path()
    }

    pub fn executable(&self) -> &Path {
        &self.executable
    }

    pub fn is_unshaped(&self) -> bool {
        self.is_unshaped
    }

    /// Returns a new copy of the prepared data directory `name`, which replaces any earlier one.
    pub fn copy_data_directory(&self, name: &str) -> Result<PathBuf> {
        let directory = self.work_directory().join(name);
        copy_directory(&self.prepared_directory.join(name), &directory)
            .with_context(|| format!("cannot copy data directory {name:?}"))?;
        // Otherwise the node's first sync would pay for writing the copy.
        for entry in fs::read_dir(&directory)?.chain(fs::read_dir(directory.join("store"))?) {
            fs::File::open(entry?.path())?.sync_all()?;
        }
        Ok(directory)
    }

    /// Starts a device without data, in a fleet of its own within `directory`.
    pub fn start_empty_device(&self, directory: &Path, is_archive: bool) -> Result<Device> {
        let (fleet_directory, data_directory) = (directory.join("fleet"), directory.join("empty"));
        ridgesync::init_fleet(&fleet_directory)?;
        ridgesync::enroll_device(&fleet_directory, &data_directory, "empty", is_archive)?;
        Device::start(&NodeCommand::new(&self.executable, data_directory))
    }

    /// Enrolls `device` in a copy of the prepared fleet, and returns its data directory.
    pub fn enroll_tablet(&self, device: DeviceId) -> Result<PathBuf> {
        let (fleet_directory, name) = (self.work_directory().join("new-fleet"), format!("new-{}", device.0));
        copy_directory(&self.prepared_directory.join(FLEET_NAME), &fleet_directory)?;
        let data_directory = self.work_directory().join(&name);
        let enrollment = Enrollment { data_directory: data_directory.clone(), name, is_archive: false };
        ridgesync::enroll_devices_with_ids(&fleet_directory, &[(device, enrollment)])?;
        Ok(data_directory)
    }

    pub fn start_archive(&self) -> Result<Device> {
        self.start_device(ARCHIVE_NAME)
    }

    /// Starts the device `name` as it was prepared. An earlier process of it must have ended.
    pub fn start_device(&self, name: &str) -> Result<Device> {
        Device::start_prepared(&self.create_command(name)?)
    }

    /// The command that starts a new copy of the prepared data directory `name`.
    pub fn create_command(&self, name: &str) -> Result<NodeCommand> {
        let mut command = NodeCommand::new(&self.executable, self.copy_data_directory(name)?);
        command.arguments.extend(self.uses_epochs.then(|| "--epochs".into()));
        Ok(command)
    }

    /// Lets `tablet` meet `peer` over the satellite link with `link_index`.
    pub fn run_catch_up(&self, tablet: &Device, peer: &Device, link_index: usize) -> Result<CatchUp> {
        tablet.run_meeting(peer, self.create_satellite_link(link_index), self.relay)?.into_catch_up()
    }

    /// Like [`Testbed::run_catch_up`], and cuts the link once `tablet` is current, before the rest of its relay data.
    pub fn run_until_current(&self, tablet: &Device, peer: &Device, link_index: usize) -> Result<CatchUp> {
        let link = peer.open_link(self.create_satellite_link(link_index))?;
        thread::scope(|scope| {
            let meeting = scope.spawn(|| tablet.try_meet(&link, self.relay));
            let waited = wait_until(POLL_INTERVAL, || {
                Ok(meeting.is_finished()
                    || tablet.client.list_sessions()?.iter().any(|session| session.is_current))
            });
            link.cut();
            waited.and(join_thread(meeting))?.into_catch_up()
        })
    }

    /// A satellite link with a rate of its own. Links with the same `index` have the same address.
    pub fn create_satellite_link(&self, index: usize) -> LinkConditions {
        self.create_slow_link(index, SATELLITE_ROUND_TRIP)
    }

    /// Like [`Testbed::create_satellite_link`], with another `round_trip`.
    pub fn create_slow_link(&self, index: usize, round_trip: Duration) -> LinkConditions {
        let conditions = match self.is_unshaped {
            true => LinkConditions::unshaped(round_trip),
            false => LinkConditions::shaped(SATELLITE_BYTES_PER_S, round_trip),
        };
        LinkConditions { address_index: index as u32 + 1, ..conditions }
    }

    pub fn describe_satellite_rate(&self) -> String {
        if self.is_unshaped { "unlimited rate".into() } else { format!("{SATELLITE_BYTES_PER_S} B/s") }
    }

    pub fn describe_satellite_link(&self) -> String {
        match self.is_unshaped {
            true => "an unshaped link".into(),
            false => format!("{SATELLITE_BYTES_PER_S} B/s with a round trip of {SATELLITE_ROUND_TRIP:?}"),
        }
    }
}

impl Device {
    pub fn start(command: &NodeCommand) -> Result<Self> {
        let start = Instant::now();
        let process = command.start()?;
        let start_duration = start.elapsed();
        let client = Client::from_data_directory(&command.data_directory)?.with_timeout(TIMEOUT);
        Ok(Self { process, client, start_duration })
    }

    /// Like [`Device::start`], and fails unless the node has opened the boards that were prepared. It waits for an archive's epochs.
    pub fn start_prepared(command: &NodeCommand) -> Result<Self> {
        let device = Self::start(command)?;
        let (name, status) = (device.get_name(), device.client.get_status()?.replica);
        ensure!(
            (status.active_board_count > 0 || name == GATEWAY_NAME) && status.joining_board_count == 0,
            "data directory {name:?} did not open with its boards; the node's log ends with:\n{}",
            device.process.read_log_tail()
        );
        if command.arguments.iter().any(|argument| argument == "--epochs") {
            wait_until(POLL_INTERVAL, || {
                Ok(device.client.get_status()?.epochs.is_none_or(|epochs| epochs.is_ready))
            })?;
        }
        Ok(device)
    }

    /// The name of its data directory.
    pub fn get_name(&self) -> String {
        self.process.command().data_directory.file_name().unwrap_or_default().to_string_lossy().into_owned()
    }

    /// The transactions that it shows.
    pub fn read_cut(&self) -> Result<DotSet> {
        let request = ReadRequest { boards: Some(Vec::new()), include_cut: true, ..Default::default() };
        Ok(DotSet::from_prefixes(self.client.read(&request)?.cut.context("the read has no cut")?))
    }

    /// A link that leads to this device.
    pub fn open_link(&self, conditions: LinkConditions) -> Result<Proxy> {
        Ok(Proxy::start(self.process.listen_address(), conditions)?)
    }

    /// Holds a meeting over `link`, which may end incomplete.
    pub fn try_meet(&self, link: &Proxy, relay: bool) -> Result<Meeting> {
        let (start, initial_bytes) = (Instant::now(), link.byte_count());
        let (address, metered) = (link.address().to_string(), link.is_metered());
        let report = self.client.sync_with_options(&SyncRequest {
            address,
            relay: Some(relay),
            metered,
            ..Default::default()
        })?;
        let duration_s = start.elapsed().as_secs_f64();
        if report.complete {
            // The last acknowledgement is still in flight, and tells the archive that its repairs are stored.
            let (reported_bytes, end) = (report.bytes_sent + report.bytes_received, Instant::now());
            wait_until(Duration::from_millis(10), || {
                Ok(link.byte_count() - initial_bytes >= reported_bytes || end.elapsed() > DRAIN_TIMEOUT)
            })?;
        }
        let bytes = link.byte_count() - initial_bytes;
        Ok(Meeting { report, bytes: bytes as f64, duration_s })
    }

    /// Holds a complete meeting with `peer`.
    pub fn run_meeting(&self, peer: &Self, conditions: LinkConditions, relay: bool) -> Result<Meeting> {
        let meeting = self.try_meet(&peer.open_link(conditions)?, relay)?;
        ensure!(meeting.report.complete, "the meeting ended incomplete: {:?}", meeting.report.error);
        Ok(meeting)
    }

    pub fn list_active_boards(&self) -> Result<Vec<BoardId>> {
        let boards =
            self.client.list_boards()?.into_iter().filter(|board| board.state == BoardStatus::Active);
        Ok(boards.map(|board| board.id).collect())
    }

    /// Fails unless every board shows the values of `archive` once repairs have crossed. Returns the number of
    /// further meetings that this took.
    pub fn check_boards(&self, archive: &Self) -> Result<usize> {
        for meeting_count in 0..=MAX_REPAIR_MEETING_COUNT {
            let actual = self.client.read(&ReadRequest::default())?.boards;
            let request =
                ReadRequest { boards: Some(actual.keys().copied().collect()), ..Default::default() };
            if archive.client.read(&request)?.boards == actual {
                return Ok(meeting_count);
            }
            self.run_meeting(archive, LinkConditions::default(), false)?;
        }
        bail!("{} does not show the archive's values", self.process.command().data_directory.display())
    }

    /// Creates a task on each of up to `count` boards, and returns their boards and ids. No other device moves them.
    pub fn create_tasks(&self, count: usize) -> Result<Vec<(BoardId, String)>> {
        let device = self.client.get_status()?.info.device;
        let boards = self.list_active_boards()?.into_iter().zip(0..count);
        let tasks: Vec<_> =
            boards.map(|(board, index)| (board, format!("task-{}-{index}", device.0))).collect();
        let create_task = |(board, item): (BoardId, String)| Operation::Create {
            board,
            item,
            fields: [].into(),
            counters: [].into(),
        };
        self.client.commit(&tasks.iter().cloned().map(create_task).collect::<Vec<_>>(), None)?;
        Ok(tasks)
    }

    /// Commits a transaction that sets one short field of `task`.
    pub fn commit_edit(&self, (board, item): &(BoardId, String)) -> Result<()> {
        let fields = [("status".to_owned(), Some("done".into()))].into();
        self.client.commit(&[Operation::Set { board: *board, item: item.clone(), fields }], None)?;
        Ok(())
    }
}

/// Gives each pair of `devices` a live session on loopback, and waits until all are complete.
pub(super) fn connect_live_sessions(devices: &[Device]) -> Result<()> {
    for (index, device) in devices.iter().enumerate() {
        let peers =
            devices[..index].iter().map(|peer| PeerConfig::new(peer.process.listen_address().to_string()));
        device.client.change_peers(&peers.collect::<Vec<_>>(), &[])?;
    }
    devices.iter().try_for_each(|device| {
        let count_complete = || {
            anyhow::Ok(device.client.list_sessions()?.iter().filter(|session| session.is_complete).count())
        };
        wait_until(POLL_INTERVAL, || Ok(count_complete()? + 1 == devices.len()))
    })
}

/// Every `interval`th crew of `tablets` leaves its boards, and joins those of the tablet that is half of the fleet away.
/// 0 means none.
pub(super) fn reassign_crews(tablets: &[Device], crew_size: usize, interval: usize) -> Result<()> {
    let mut changes = Vec::new();
    for (index, crew) in tablets.chunks(crew_size).enumerate() {
        if index.checked_rem(interval) == Some(0) {
            let joined =
                tablets[(index * crew_size + tablets.len() / 2) % tablets.len()].list_active_boards()?;
            changes.extend(crew.iter().map(|tablet| (tablet, joined.clone())));
        }
    }
    changes.into_iter().try_for_each(|(tablet, joined)| {
        let mut left = tablet.list_active_boards()?;
        left.retain(|board| !joined.contains(board));
        Ok(tablet.client.change_replica_set(&joined, &left)?)
    })
}

pub(super) fn wait_until(interval: Duration, mut condition: impl FnMut() -> Result<bool>) -> Result<()> {
    let start = Instant::now();
    while !condition()? {
        ensure!(start.elapsed() < TIMEOUT, "a condition did not hold within timeout {TIMEOUT:?}");
        thread::sleep(interval);
    }
    Ok(())
}

pub(super) fn join_thread<T>(handle: thread::ScopedJoinHandle<'_, Result<T>>) -> Result<T> {
    handle.join().map_err(|_| anyhow!("a benchmark thread panicked"))?
}

/// The milliseconds that `action` takes, without dropping its result.
pub(super) fn measure_latency<T>(action: impl FnOnce() -> Result<T>) -> Result<f64> {
    let start = Instant::now();
    let _result = std::hint::black_box(action()?);
    Ok(to_milliseconds(start.elapsed()))
}

pub(super) fn to_milliseconds(duration: Duration) -> f64 {
    duration.as_secs_f64() * 1e3
}
