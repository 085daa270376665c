//! `fleet prepare-catch-up`: an archive that has everything, and tablets that have been offline.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError, mpsc};
use std::thread;
use std::time::{Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use ridgesync::DiskStore;
use ridgesync_core::local::{apply_deliveries, run_meeting};
use ridgesync_core::store::Store;
use ridgesync_core::{DeviceId, Entry, Hub, MemoryStore, Replica, ReplicaConfig, ReplicaError, Time, View};

use super::connected::ConnectedFleet;
use super::devices::{close_replica, enroll_devices, ingest_entries};
use super::initial::InitialBoards;
use crate::run::derive_authority_seed;
use crate::scenario::{Device, EventKind, Scenario, resolve_picks_on_boards};

/// The name of the archive's data directory, whatever the scenario calls the device.
pub const ARCHIVE_NAME: &str = "archive";
/// The name of the data directory of [`Participants::has_second_archive`].
pub const SECOND_ARCHIVE_NAME: &str = "archive-2";
/// The name of the data directory of [`Participants::has_gateway`].
pub const GATEWAY_NAME: &str = "gateway";
/// The name of the directory of the fleet's certificate authority.
pub const FLEET_NAME: &str = "fleet";
const HOUR_S: f64 = 3600.0;
/// Up to --from-hour, archives do their periodic work and running tablets meet them at this interval.
const MEETING_INTERVAL_S: f64 = 16.0 * HOUR_S;
/// Archives start that work this long before the tablets run. Earlier work would leave nothing but older save points.
const MAINTENANCE_LEAD_S: f64 = ReplicaConfig::DEFAULT_RETENTION_S as f64 + 2.0 * MEETING_INTERVAL_S;
/// The entries of this many intervals are committed ahead of the archives.
const QUEUED_INTERVAL_COUNT: usize = 16;

/// The arguments of `fleet prepare-catch-up`.
#[derive(Clone, Debug, clap::Args)]
pub struct PrepareArguments {
    /// The scenario: .jsonl or .jsonl.zst.
    pub scenario: PathBuf,
    #[command(flatten)]
    #[allow(missing_docs)]
    pub participants: Participants,
    #[command(flatten)]
    #[allow(missing_docs)]
    pub period: CatchUpPeriod,
    /// An empty or new directory. It gets the data directories `archive` and NAME, and the authority in `fleet`.
    #[arg(long = "output-dir", value_name = "DIR")]
    pub output_directory: PathBuf,
}

/// The devices that get a data directory, besides the archive.
#[derive(Clone, Debug, clap::Args)]
pub struct Participants {
    /// The tablets that are offline between the two hours. Repeat the option, or list several names.
    #[arg(long = "tablet", value_name = "NAME", required_unless_present = "remote_tablets", num_args = 1..)]
    pub tablets: Vec<String>,
    /// More such tablets, which only load the archives: they meet no gateway, and --running-days does not apply.
    #[arg(skip)]
    pub load_tablets: Vec<String>,
    /// Add the data directory `gateway`, of a device without boards that met the tablets and the archive at --from-hour.
    #[arg(long = "gateway")]
    pub has_gateway: bool,
    /// Add the data directory `archive-2`, of a second archive that has everything too.
    #[arg(long = "second-archive")]
    pub has_second_archive: bool,
    #[command(flatten)]
    #[allow(missing_docs)]
    pub shared: SharedFleet,
}

/// What machines must agree on so that the directories that each prepares form one fleet.
#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "Many machines")]
pub struct SharedFleet {
    /// The offline tablets that other machines prepare. It may include those of --tablet.
    #[arg(long = "remote-tablet", value_name = "NAME", num_args = 1..)]
    #[arg(requires_all = ["present_time", "fleet_seed", "is_first_contact"])]
    pub remote_tablets: Vec<String>,
    /// The Unix time of --to-hour [default: now].
    #[arg(long, value_name = "SECONDS")]
    pub present_time: Option<u32>,
    /// The secret from which the fleet's keys are derived. For test fleets only.
    #[arg(long, value_name = "TEXT")]
    pub fleet_seed: Option<String>,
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
    /// Instead of --restarts: each device restarts this often in a day, and writes an entry in every run.
    #[arg(long, value_name = "RATE", default_value_t = 0.0, conflicts_with = "restart_count")]
    pub restarts_per_day: f64,
    /// For this many days before --from-hour, the tablets restart and meet the archive every 16 hours.
    #[arg(long, value_name = "DAYS", default_value_t = 0)]
    pub running_days: u32,
    /// How many writer ids each device has had before the scenario starts.
    #[arg(long = "earlier-restarts", value_name = "COUNT", default_value_t = 0)]
    #[arg(value_parser = clap::value_parser!(u32).range(..=10_000))]
    pub earlier_restart_count: u32,
    /// Adds this many copies of the fleet, whose entries are empty. They lengthen every cut, and nothing else.
    #[arg(long = "fleet-copies", value_name = "COUNT", default_value_t = 0)]
    #[arg(value_parser = clap::value_parser!(u32).range(..=100))]
    pub copy_count: u32,
    /// The tablets become current at --from-hour through another tablet, and so have never met the archive.
    #[arg(long = "first-contact", conflicts_with = "running_days")]
    pub is_first_contact: bool,
    /// Give the archives an epoch at each cut of the tablets. In `benchmark`, also let the nodes use epochs.
    #[arg(long = "epochs")]
    pub uses_epochs: bool,
}

impl CatchUpPeriod {
    /// `from_hour` and `to_hour` in seconds.
    pub fn to_seconds(&self) -> Result<(f64, f64)> {
        let Self { from_hour, to_hour, restarts_per_day, .. } = *self;
        ensure!(
            (0.0..=24.0).contains(&restarts_per_day),
            "--restarts-per-day {restarts_per_day} is outside the range 0 to 24"
        );
        ensure!(from_hour >= 0.0, "--from-hour {from_hour} is negative");
        ensure!(from_hour <= to_hour, "--from-hour {from_hour} exceeds --to-hour {to_hour}");
        ensure!(to_hour <= 100_000.0, "--to-hour {to_hour} exceeds the limit 100000");
        Ok((from_hour * HOUR_S, to_hour * HOUR_S))
    }
}

/// Runs `fleet prepare-catch-up`.
pub fn run_prepare_command(arguments: &PrepareArguments) -> Result<()> {
    let scenario = Scenario::read(&arguments.scenario)?;
    let mut participants = arguments.participants.clone();
    // An archive trains its lexicon in its first meeting, and the other machines' tablets have that lexicon.
    if participants.tablets.is_empty() {
        participants.tablets.extend(participants.shared.remote_tablets.first().cloned());
    }
    prepare_catch_up(scenario, &participants, arguments.period, &arguments.output_directory)
}

/// Leaves the data directories of an archive and of `participants` in `output_directory`. Progress goes to stderr.
///
/// The archive has the transactions up to `period.to_hour`, committed as if all devices were always
/// connected. Each tablet met it at `period.from_hour`, and has committed its own transactions alone since.
pub fn prepare_catch_up(
    mut scenario: Scenario,
    participants: &Participants,
    period: CatchUpPeriod,
    output_directory: &Path,
) -> Result<()> {
    let start = Instant::now();
    let report_progress = |step: String| eprintln!("[{:5.0} s] {step}", start.elapsed().as_secs_f64());
    let (from_s, to_s) = period.to_seconds()?;
    let running_count = find_tablets(&scenario, &participants.tablets)?.len();
    let tablets = find_tablets(&scenario, &[&participants.tablets[..], &participants.load_tablets].concat())?;
    let is_empty = fs::read_dir(output_directory).map_or(true, |mut entries| entries.next().is_none());
    ensure!(is_empty, "--output-dir {} is not empty", output_directory.display());
    let tablet_directories: Vec<_> = tablets
        .iter()
        .map(|&tablet| (tablet, output_directory.join(&scenario.devices[tablet].name)))
        .collect();
    let peer_directories = add_peers(&mut scenario, participants, output_directory);
    let SharedFleet { remote_tablets, present_time, fleet_seed } = &participants.shared;
    let absent_tablets = [tablets.clone(), find_tablets(&scenario, remote_tablets)?].concat();
    let seed = fleet_seed.as_deref().map_or_else(rand::random, derive_authority_seed);
    ridgesync::init_fleet_with_seed(&output_directory.join(FLEET_NAME), seed)?;
    enroll_devices(
        &scenario,
        &[&peer_directories[..], &tablet_directories].concat(),
        &output_directory.join(FLEET_NAME),
    )?;

    let now_s = SystemTime::UNIX_EPOCH.elapsed().context("the system clock is before 1970")?.as_secs();
    let now_s = present_time.map_or(now_s, u64::from);
    let initial = InitialBoards::new(&scenario, now_s.saturating_sub(to_s.ceil() as u64))?;
    let mut archives = Vec::new();
    for (_, directory) in &peer_directories {
        archives.push(ridgesync::open_replica(directory)?);
    }
    let gateway = archives.pop_if(|_| participants.has_gateway);
    let mut fleet = ConnectedFleet::new(&scenario, &initial);
    (fleet.restart_count, fleet.restarts_per_day) = (period.restart_count, period.restarts_per_day);
    fleet.copy_count = period.copy_count;
    let earlier_entries = fleet.commit_earlier_runs(period.earlier_restart_count);
    for archive in &mut archives {
        ingest_entries(archive, earlier_entries.clone(), initial.convert_time(0.0))?;
        initial.load_archive(&scenario, archive)?;
    }
    let meeting_times_s: Vec<f64> = (0..=(from_s / MEETING_INTERVAL_S) as u32)
        .rev()
        .map(|remaining_count| from_s - f64::from(remaining_count) * MEETING_INTERVAL_S)
        .collect();
    let scenario = Arc::new(scenario);
    let intervals = meeting_times_s.iter().map(|&at| (at, Vec::new())).chain([(to_s, absent_tablets)]);
    let committed = commit_intervals(fleet, scenario.clone(), intervals.collect());
    let source = Source {
        scenario: &scenario,
        initial: &initial,
        view: archives[0].view(),
        boards_by_device: scenario.list_initial_boards(),
    };
    tablet_directories.par_iter().try_for_each(|(device, directory)| {
        let mut tablet = ridgesync::open_replica(directory)?;
        source.load_tablet(&mut tablet, *device)?;
        close_replica(tablet)
    })?;
    report_progress(format!("Created {} boards", scenario.boards.len()));

    let running_s = from_s - f64::from(period.running_days) * 24.0 * HOUR_S;
    let mut sealers = Vec::from_iter(archives.iter().map(|_| Hub::default().create_sealer(|| ())));
    let mut commit_until = |peers: &mut Peers, end_s| {
        let (entries, refused_count) = committed.recv().context("the thread that commits has ended")?;
        let count = entries.len();
        peers.archives.par_iter_mut().zip(&mut sealers).try_for_each(|(archive, sealer)| {
            ingest_entries(archive, entries.clone(), initial.convert_time(end_s))?;
            if period.uses_epochs {
                ridgesync::epochs::seal_archived_cut(archive, sealer, initial.convert_time(end_s))?;
            }
            match end_s < running_s - MAINTENANCE_LEAD_S {
                true => Ok(()),
                false => maintain_replica(archive, initial.convert_time(end_s)),
            }
        })?;
        report_progress(format!("Hour {}: {count} transactions, {refused_count} refused", end_s / HOUR_S));
        anyhow::Ok(())
    };
    let mut peers = Peers { archives, gateway };
    for at in meeting_times_s {
        commit_until(&mut peers, at)?;
        let count = if at == from_s {
            tablets.len()
        } else if at >= running_s {
            running_count
        } else {
            0
        };
        let (shared_peers, now) = (Mutex::new(&mut peers), initial.convert_time(at));
        tablet_directories[..count].par_iter().enumerate().try_for_each(|(index, (device, directory))| {
            // The maintenance after the meeting then keeps the base of a delta.
            let mut tablet = ridgesync::open_replica_with(directory, |config| {
                config.tuning.uses_epochs = period.uses_epochs
            })?;
            let lock_peers = || shared_peers.lock().unwrap_or_else(PoisonError::into_inner);
            if period.is_first_contact {
                let config = ReplicaConfig {
                    min_coalesced_count: None,
                    ..ReplicaConfig::new(DeviceId::MAX, false, 0)
                };
                let mut courier = Replica::open(config, MemoryStore::default())?;
                source.load_tablet(&mut courier, *device)?;
                lock_peers().meet_tablet(&mut courier, index < running_count, now)?;
                run_meeting(&mut tablet, &mut courier, false, now)?;
            } else {
                lock_peers().meet_tablet(&mut tablet, index < running_count, now)?;
            }
            maintain_replica(&mut tablet, now)?;
            if at == from_s {
                commit_alone(&scenario, &initial, *device, &mut tablet, from_s..to_s)?;
            }
            close_replica(tablet)
        })?;
        if let Some(gateway) = peers.gateway.as_mut().filter(|_| count > 0) {
            // A metered uplink leaves out the fleet's archived history too.
            run_meeting(gateway, &mut peers.archives[0], false, now)?;
            maintain_replica(gateway, now)?;
        }
    }
    report_progress(format!("Prepared {} tablets", tablets.len()));
    drop(source);
    commit_until(&mut peers, to_s)?;
    peers.archives.into_iter().chain(peers.gateway).try_for_each(close_replica)
}

/// Commits each of `intervals`, an end time with the devices that are absent until then, on another thread. The receiver
/// gets each one's entries and its number of refused transactions.
fn commit_intervals(
    mut fleet: ConnectedFleet,
    scenario: Arc<Scenario>,
    intervals: Vec<(f64, Vec<usize>)>,
) -> mpsc::Receiver<(Vec<Entry>, usize)> {
    let (sender, receiver) = mpsc::sync_channel(QUEUED_INTERVAL_COUNT);
    thread::spawn(move || {
        intervals.into_iter().try_for_each(|(end_s, absent_devices)| {
            let entries = fleet.commit_until(&scenario.events, end_s, &absent_devices);
            sender.send((entries, std::mem::take(&mut fleet.refused_count))).ok()
        })
    });
    receiver
}

/// The boards of time 0.
struct Source<'a> {
    scenario: &'a Scenario,
    initial: &'a InitialBoards,
    view: View,
    boards_by_device: Vec<Vec<usize>>,
}

impl Source<'_> {
    fn load_tablet<S: Store>(&self, tablet: &mut Replica<S>, device: usize) -> Result<()> {
        self.initial.load_tablet(self.scenario, tablet, &self.boards_by_device[device], &self.view)
    }
}

/// The devices that tablets meet.
struct Peers {
    archives: Vec<Replica<DiskStore>>,
    gateway: Option<Replica<DiskStore>>,
}

impl Peers {
    fn meet_tablet<S: Store>(
        &mut self,
        tablet: &mut Replica<S>,
        uses_gateway: bool,
        now: Time,
    ) -> Result<()> {
        for peer in self.archives.iter_mut().chain(self.gateway.as_mut().filter(|_| uses_gateway)) {
            run_meeting(tablet, peer, false, now)?;
        }
        Ok(())
    }
}

/// Adds the archives and the gateway that `scenario` lacks. Returns their indexes and directories, the gateway's last.
fn add_peers(
    scenario: &mut Scenario,
    participants: &Participants,
    output_directory: &Path,
) -> Vec<(usize, PathBuf)> {
    let roles = [
        (ARCHIVE_NAME, true),
        (SECOND_ARCHIVE_NAME, participants.has_second_archive),
        (GATEWAY_NAME, participants.has_gateway),
    ];
    let first_archive = scenario.devices.iter().position(|device| device.archive);
    let add_peer = |(name, _): (&str, bool)| {
        let index = first_archive.filter(|_| name == ARCHIVE_NAME).unwrap_or_else(|| {
            scenario.devices.push(Device {
                name: name.into(),
                archive: name != GATEWAY_NAME,
                ..Device::default()
            });
            scenario.devices.len() - 1
        });
        (index, output_directory.join(name))
    };
    roles.into_iter().filter(|(_, is_needed)| *is_needed).map(add_peer).collect()
}

/// Does the periodic work of a running node.
fn maintain_replica<S: Store>(replica: &mut Replica<S>, now: Time) -> Result<()> {
    replica.maintain(now)?;
    apply_deliveries(replica, Vec::new(), now)?;
    Ok(())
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
            is_file_name
                && ![ARCHIVE_NAME, SECOND_ARCHIVE_NAME, GATEWAY_NAME, FLEET_NAME].contains(&name.as_str()),
            "--tablet {name:?} cannot be the name of a data directory"
        );
        if !tablets.contains(&device) {
            tablets.push(device);
        }
    }
    Ok(tablets)
}

/// Commits the transactions of `device` within `period_s`. Refused ones are skipped.
pub(super) fn commit_alone<S: Store>(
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
