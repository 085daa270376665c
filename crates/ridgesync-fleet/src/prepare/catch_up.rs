//! `fleet prepare-catch-up`: an archive that has everything, and tablets that have been offline.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};
use std::time::{Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use ridgesync_core::local::run_meeting;
use ridgesync_core::store::Store;
use ridgesync_core::{DeviceId, MemoryStore, Replica, ReplicaConfig, ReplicaError};

use super::devices::{close_replica, enroll_devices, ingest_entries};
use super::{ConnectedFleet, InitialBoards};
use crate::scenario::{Device, EventKind, Scenario, resolve_picks_on_boards};

/// The name of the archive's data directory, whatever the scenario calls the device.
pub const ARCHIVE_NAME: &str = "archive";
/// The name of the directory of the fleet's certificate authority.
const FLEET_NAME: &str = "fleet";
const HOUR_S: f64 = 3600.0;

/// The arguments of `fleet prepare-catch-up`.
#[derive(Clone, Debug, clap::Args)]
pub struct PrepareArguments {
    /// The scenario: .jsonl or .jsonl.zst.
    pub scenario: PathBuf,
    /// The tablets that are offline between the two hours. Repeat the option, or list several names.
    #[arg(long = "tablet", value_name = "NAME", required = true, num_args = 1..)]
    pub tablets: Vec<String>,
    #[command(flatten)]
    #[allow(missing_docs)]
    pub period: CatchUpPeriod,
    /// An empty or new directory. It gets the data directories `archive` and NAME, and the authority in `fleet`.
    #[arg(long = "output-dir", value_name = "DIR")]
    pub output_directory: PathBuf,
}

/// The time that the tablets have missed, and what precedes it.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct CatchUpPeriod {
    /// The scenario hour at which the tablets were last current.
    #[arg(long, default_value_t = 24.0)]
    pub from_hour: f64,
    /// The scenario hour that becomes the present.
    #[arg(long, default_value_t = 72.0)]
    pub to_hour: f64,
    /// How often each device restarts, and so takes a new writer id; at most once per transaction.
    #[arg(long = "restarts", value_name = "COUNT", default_value_t = 0)]
    pub restart_count: u32,
    /// How many writer ids each device has had before the scenario starts.
    #[arg(long = "earlier-restarts", value_name = "COUNT", default_value_t = 0)]
    #[arg(value_parser = clap::value_parser!(u32).range(..=10_000))]
    pub earlier_restart_count: u32,
    /// The tablets become current at --from-hour through another tablet, and so have never met the archive.
    #[arg(long = "first-contact")]
    pub is_first_contact: bool,
}

impl CatchUpPeriod {
    /// `from_hour` and `to_hour` in seconds.
    pub fn to_seconds(&self) -> Result<(f64, f64)> {
        let Self { from_hour, to_hour, .. } = *self;
        ensure!(from_hour >= 0.0, "--from-hour {from_hour} is negative");
        ensure!(from_hour <= to_hour, "--from-hour {from_hour} exceeds --to-hour {to_hour}");
        ensure!(to_hour <= 100_000.0, "--to-hour {to_hour} exceeds the limit 100000");
        Ok((from_hour * HOUR_S, to_hour * HOUR_S))
    }
}

/// Runs `fleet prepare-catch-up`.
pub fn run_prepare_command(arguments: &PrepareArguments) -> Result<()> {
    let scenario = Scenario::read(&arguments.scenario)?;
    prepare_catch_up(scenario, &arguments.tablets, arguments.period, &arguments.output_directory)
}

/// Leaves the data directories of an archive and of `tablet_names` in `output_directory`. Progress goes to
/// stderr.
///
/// The archive has the transactions up to `period.to_hour`, committed as if all devices were always
/// connected. Each tablet met it at `period.from_hour`, and has committed its own transactions alone since.
pub fn prepare_catch_up(
    mut scenario: Scenario,
    tablet_names: &[String],
    period: CatchUpPeriod,
    output_directory: &Path,
) -> Result<()> {
    let start = Instant::now();
    let report_progress = |step: String| eprintln!("[{:5.0} s] {step}", start.elapsed().as_secs_f64());
    let (from_s, to_s) = period.to_seconds()?;
    let tablets = find_tablets(&scenario, tablet_names)?;
    let archive_device = scenario.devices.iter().position(|device| device.archive).unwrap_or_else(|| {
        scenario.devices.push(Device { name: ARCHIVE_NAME.into(), archive: true, ..Device::default() });
        scenario.devices.len() - 1
    });
    let is_empty = fs::read_dir(output_directory).map_or(true, |mut entries| entries.next().is_none());
    ensure!(is_empty, "--output-dir {} is not empty", output_directory.display());
    let mut directories = vec![(archive_device, output_directory.join(ARCHIVE_NAME))];
    directories.extend(
        tablets.iter().map(|&tablet| (tablet, output_directory.join(&scenario.devices[tablet].name))),
    );
    ridgesync::init_fleet(&output_directory.join(FLEET_NAME))?;
    enroll_devices(&scenario, &directories, &output_directory.join(FLEET_NAME))?;

    let now_s = SystemTime::UNIX_EPOCH.elapsed().context("the system clock is before 1970")?.as_secs();
    let initial = InitialBoards::new(&scenario, now_s.saturating_sub(to_s.ceil() as u64))?;
    let mut archive = ridgesync::open_replica(&directories[0].1)?;
    let mut fleet = ConnectedFleet::new(&scenario, &initial);
    fleet.restart_count = period.restart_count;
    let earlier_entries = fleet.commit_earlier_runs(period.earlier_restart_count);
    ingest_entries(&mut archive, earlier_entries, initial.convert_time(0.0))?;
    initial.load_archive(&scenario, &mut archive)?;
    let initial_view = archive.view();
    report_progress(format!("Created {} boards", scenario.boards.len()));

    let commit_until = |fleet: &mut ConnectedFleet, end_s, absent_devices| {
        let entries = fleet.commit_until(&scenario.events, end_s, absent_devices);
        let (count, refused_count) = (entries.len(), std::mem::take(&mut fleet.refused_count));
        report_progress(format!("Hour {}: {count} transactions, {refused_count} refused", end_s / HOUR_S));
        entries
    };
    ingest_entries(&mut archive, commit_until(&mut fleet, from_s, &[]), initial.convert_time(from_s))?;
    let boards_by_device = scenario.list_initial_boards();
    let shared_archive = Mutex::new(&mut archive);
    directories[1..].par_iter().try_for_each(|(device, directory)| {
        let mut tablet = ridgesync::open_replica(directory)?;
        initial.load_tablet(&scenario, &mut tablet, &boards_by_device[*device], &initial_view)?;
        let mut archive = shared_archive.lock().unwrap_or_else(PoisonError::into_inner);
        let now = initial.convert_time(from_s);
        if period.is_first_contact {
            let config =
                ReplicaConfig { min_coalesced_count: None, ..ReplicaConfig::new(DeviceId::MAX, false, 0) };
            let mut courier = Replica::open(config, MemoryStore::default())?;
            initial.load_tablet(&scenario, &mut courier, &boards_by_device[*device], &initial_view)?;
            run_meeting(&mut courier, &mut archive, false, now)?;
            run_meeting(&mut tablet, &mut courier, false, now)?;
        } else {
            run_meeting(&mut tablet, &mut archive, false, now)?;
        }
        drop(archive);
        commit_alone(&scenario, &initial, *device, &mut tablet, from_s..to_s)?;
        close_replica(tablet)
    })?;
    report_progress(format!("Prepared {} tablets", tablets.len()));
    let entries = commit_until(&mut fleet, to_s, &tablets);
    // The archive reuses their memory.
    drop((scenario, fleet, initial_view));
    ingest_entries(&mut archive, entries, initial.convert_time(to_s))?;
    close_replica(archive)
}

/// The indexes of the devices called `names`, without repetition.
fn find_tablets(scenario: &Scenario, names: &[String]) -> Result<Vec<usize>> {
    let mut tablets = Vec::new();
    for name in names {
        let device = scenario
            .find_device(name)
            .with_context(|| format!("--tablet {name:?} is not in the scenario"))?;
        ensure!(!scenario.devices[device].archive, "--tablet {name:?} is an archive");
        let is_file_name = Path::new(name).file_name() == Some(name.as_ref());
        ensure!(
            is_file_name && ![ARCHIVE_NAME, FLEET_NAME].contains(&name.as_str()),
            "--tablet {name:?} cannot be the name of a data directory"
        );
        if !tablets.contains(&device) {
            tablets.push(device);
        }
    }
    Ok(tablets)
}

/// Commits the transactions of `device` within `period_s`. Refused ones are skipped.
fn commit_alone<S: Store>(
    scenario: &Scenario,
    initial: &InitialBoards,
    device: usize,
    tablet: &mut Replica<S>,
    period_s: std::ops::Range<f64>,
) -> Result<()> {
    for event in scenario.events.iter().filter(|event| period_s.contains(&event.at)) {
        if let EventKind::Transaction { device: author, operations } = &event.kind
            && *author == device
        {
            let view = tablet.view();
            let boards = || operations.iter().flat_map(|operation| operation.boards());
            if boards().any(|board| view.get_board(initial.board_ids[board]).is_err()) {
                continue;
            }
            let resolved = resolve_picks_on_boards(operations, view.boards(), &initial.board_ids);
            let operations: Vec<_> =
                resolved.iter().map(|resolved| resolved.to_core(&initial.board_ids)).collect();
            if let Err(ReplicaError::Store(error)) =
                tablet.commit(&operations, None, initial.convert_time(event.at))
            {
                return Err(error.into());
            }
            tablet.flush()?;
        }
    }
    Ok(())
}
