//! `fleet sealer-cost`: the CPU time and memory of an archive's sealer over a scenario, and in a shift change.

use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use ridgesync::DiskStore;
use ridgesync_core::local::apply_deliveries;
use ridgesync_core::store::StoreReader;
use ridgesync_core::{
    Delivery, DeviceId, Entry, Hub, MemoryStore, Replica, ReplicaConfig, Sealer, Time, View,
};

use super::catch_up::{ARCHIVE_NAME, CatchUpPeriod, FLEET_NAME, commit_alone};
use super::connected::ConnectedFleet;
use super::devices::{close_replica, enroll_devices, ingest_entries};
use super::initial::InitialBoards;
use crate::run::read_cpu_time;
use crate::scenario::Scenario;

/// The default of `EpochDurations::idle_interval_s`.
const EPOCH_INTERVAL_S: f64 = 900.0;

/// The arguments of `fleet sealer-cost`.
#[derive(Clone, Debug, clap::Args)]
pub struct SealerCostArguments {
    /// The scenario: .jsonl or .jsonl.zst.
    pub scenario: PathBuf,
    /// The tablets that are offline between the two hours, and then upload.
    #[arg(long = "sessions", value_name = "COUNT", default_value_t = 2_000)]
    pub tablet_count: usize,
    /// The epochs over which their uploads are spread.
    #[arg(long = "burst-epochs", value_name = "COUNT", default_value_t = 40)]
    pub burst_epoch_count: usize,
    #[command(flatten)]
    #[allow(missing_docs)]
    pub period: CatchUpPeriod,
    /// A new directory. It gets the data directory `archive`, on which a node's start can be measured.
    #[arg(long = "output-dir", value_name = "DIR")]
    pub output_directory: PathBuf,
}

/// An archive, and what its sealer has used since the last report.
struct Archive {
    replica: Replica<DiskStore>,
    hub: Hub,
    sealer: Sealer,
    cpu_time: Duration,
    longest_step: Duration,
    reported_counts: (u64, u64),
}

impl Archive {
    /// No other thread of this process runs meanwhile, so the process's CPU time is the sealer's.
    fn seal_epoch(&mut self, now: Time) -> Result<()> {
        let read_own_cpu_time = || read_cpu_time(std::process::id()).unwrap_or_default();
        let (start, start_cpu_time) = (Instant::now(), read_own_cpu_time());
        let deliveries = self.sealer.seal_archived_cut(&self.replica.view(), self.replica.store(), now)?;
        self.cpu_time += read_own_cpu_time() - start_cpu_time;
        self.longest_step = self.longest_step.max(start.elapsed());
        apply_deliveries(&mut self.replica, deliveries, now)?;
        Ok(())
    }

    fn print_row(&mut self, phase: &str) -> Result<()> {
        let sealed = self.hub.get_sealed_epochs().context("the sealer has not started")?;
        let counts = (sealed.get_latest().number(), sealed.compute_cut(sealed.get_latest()).count_dots());
        let (epoch_count, entry_count) = std::mem::replace(&mut self.reported_counts, counts);
        println!(
            "| {phase} | {} | {} | {:.1} | {:.2} | {} | {} |",
            counts.0 - epoch_count,
            counts.1 - entry_count,
            std::mem::take(&mut self.cpu_time).as_secs_f64(),
            std::mem::take(&mut self.longest_step).as_secs_f64(),
            sealed.get_versions().count_versions(),
            sealed.get_versions().count_bytes() / 1_000_000,
        );
        Ok(())
    }
}

/// Runs `fleet sealer-cost`, which prints a table.
pub fn measure_sealer_cost(arguments: &SealerCostArguments) -> Result<()> {
    let SealerCostArguments { tablet_count, burst_epoch_count, period, ref output_directory, .. } =
        *arguments;
    let (scenario, (from_s, to_s)) = (Scenario::read(&arguments.scenario)?, period.to_seconds()?);
    let tablets =
        Vec::from_iter((0..scenario.devices.len()).filter(|index| !scenario.devices[*index].archive));
    ensure!(
        (1..=tablets.len()).contains(&tablet_count),
        "--sessions {tablet_count} is not in 1..={}",
        tablets.len()
    );
    ensure!(burst_epoch_count > 0, "--burst-epochs is 0");
    let absent = Vec::from_iter((0..tablet_count).map(|index| tablets[index * tablets.len() / tablet_count]));
    let index =
        scenario.devices.iter().position(|device| device.archive).context("the scenario has no archive")?;
    let (fleet_directory, directory) =
        (output_directory.join(FLEET_NAME), output_directory.join(ARCHIVE_NAME));
    ridgesync::init_fleet(&fleet_directory)?;
    enroll_devices(&scenario, &[(index, directory.clone())], &fleet_directory)?;
    let now_s = SystemTime::UNIX_EPOCH.elapsed().context("the system clock is before 1970")?.as_secs();
    let initial = InitialBoards::new(&scenario, now_s.saturating_sub(to_s.ceil() as u64))?;

    let (mut replica, hub) = (ridgesync::open_replica(&directory)?, Hub::default());
    initial.load_archive(&scenario, &mut replica)?;
    let (sealer, cpu_time, longest_step) = (hub.create_sealer(|| ()), Duration::ZERO, Duration::ZERO);
    let mut archive = Archive { replica, hub, sealer, cpu_time, longest_step, reported_counts: (0, 0) };
    println!("| phase | epochs | entries | CPU, s | longest epoch, s | versions at its end | their MB |");
    println!("|---|--:|--:|--:|--:|--:|--:|");
    archive.seal_epoch(initial.convert_time(0.0))?;
    archive.print_row("The initial boards")?;

    let mut fleet = ConnectedFleet::new(&scenario, &initial);
    (fleet.restart_count, fleet.restarts_per_day) = (period.restart_count, period.restarts_per_day);
    let mut play_period = |archive: &mut Archive, mut at: f64, end_s: f64, absent: &[usize]| {
        while at < end_s {
            at = end_s.min(at + EPOCH_INTERVAL_S);
            let (entries, now) = (fleet.commit_until(&scenario.events, at, absent), initial.convert_time(at));
            ingest_entries(&mut archive.replica, entries, now)?;
            archive.seal_epoch(now)?;
        }
        anyhow::Ok(())
    };
    play_period(&mut archive, 0.0, from_s, &[])?;
    archive.print_row("All tablets connected")?;
    let (view, boards_by_device) = (archive.replica.view(), scenario.list_initial_boards());
    let create_upload = |&device: &usize| {
        commit_offline(&scenario, &initial, (device, &boards_by_device[device]), &view, from_s..to_s)
    };
    let uploads = absent.par_iter().map(create_upload).collect::<Result<Vec<_>>>()?;
    drop(view);
    play_period(&mut archive, from_s, to_s, &absent)?;
    archive.print_row(&format!("{tablet_count} tablets offline"))?;

    let now = initial.convert_time(to_s);
    for uploads in uploads.chunks(tablet_count.div_ceil(burst_epoch_count)) {
        ingest_entries(&mut archive.replica, uploads.concat(), now)?;
        let view = archive.replica.view();
        let repairs = view.visible_cut().difference(view.archived_cut());
        apply_deliveries(&mut archive.replica, vec![Delivery::PeerStores(repairs)], now)?;
        archive.seal_epoch(now)?;
    }
    archive.print_row("Their uploads, with the repairs")?;
    close_replica(archive.replica)
}

/// The entries that `device` commits within `period_s`, alone on the `boards` of `source`.
fn commit_offline(
    scenario: &Scenario,
    initial: &InitialBoards,
    (device, boards): (usize, &[usize]),
    source: &View,
    period_s: std::ops::Range<f64>,
) -> Result<Vec<Entry>> {
    let config = ReplicaConfig::new(DeviceId(device as u32), false, device as u64);
    let (mut tablet, mut entries) = (Replica::open(config, MemoryStore::default())?, Vec::new());
    initial.load_tablet(scenario, &mut tablet, boards, source)?;
    commit_alone(scenario, initial, device, &mut tablet, period_s)?;
    let dots = tablet.view().visible_cut().difference(source.visible_cut());
    tablet.store().scan_dots(&dots, &mut |entry| entries.push(entry.to_entry()))?;
    Ok(entries)
}
