//! `fleet campaign`: many small simulations with every fault kind, one per seed.

use std::num::NonZero;
use std::panic::catch_unwind;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Result, anyhow, ensure};
use indicatif::ProgressBar;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{
    AlertFindings, PathCounts, SimulationOptions, count_cores, format_path_counts, lock, record_simulation,
};
use crate::generate::{TinyKind, generate_tiny_scenario};
use crate::report::Report;

/// The arguments of `fleet campaign`.
#[derive(Debug, clap::Args)]
pub struct CampaignArguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    pub first_seed: u64,
    /// The number of seeds.
    #[arg(long = "seeds", value_name = "COUNT", default_value_t = 1000)]
    pub seed_count: u64,
    /// Let no tablet ever meet an archive, for longer than the retention period.
    #[arg(long)]
    pub relays_only: bool,
    /// Draw about 2,500 transactions, slow satellite links that often stall, and dictionary faults.
    #[arg(long, conflicts_with = "relays_only")]
    pub backlogs: bool,
    /// Draw many deletes, duplicate ids and joins, and let the retention period pass after the last write. With
    /// --relays-only, every seed also has faults and loses an archive's disk.
    #[arg(long, conflicts_with = "backlogs")]
    pub seasons: bool,
    /// Let each seed also choose the engine's timeouts, intervals and delays.
    #[arg(long)]
    pub random_durations: bool,
    /// Let archives seal epochs, and tablets catch up by their deltas.
    #[arg(long = "epochs")]
    pub uses_epochs: bool,
    /// Let a restored device repeat this many of its latest requests.
    #[arg(long = "retries", value_name = "COUNT", default_value_t = 0)]
    pub retry_count: usize,
    /// Send an alert with one in this many transactions, and check their delivery. 0 sends none.
    #[arg(long, value_name = "TRANSACTIONS", default_value_t = 0)]
    pub alert_interval: u64,
    /// Also fail a seed in which a transaction misses the meeting at whose end it is due. It is off because metering can
    /// take more than the one round trip that the checker allows. See journal/decisions/round-trip-check.md.
    #[arg(long)]
    pub deadlines: bool,
    /// Stop after this many seeds have failed.
    #[arg(long = "max-failures", value_name = "COUNT", default_value_t = 10)]
    pub max_failure_count: usize,
    /// The number of threads.
    #[arg(long = "threads", value_name = "COUNT", default_value_t = count_cores())]
    pub thread_count: NonZero<usize>,
}

/// Runs `fleet campaign`. Prints each failing seed with the commands that reproduce it.
pub fn run_campaign(arguments: &CampaignArguments) -> Result<()> {
    let (next_offset, failed_seeds) = (AtomicU64::new(0), Mutex::new(Vec::new()));
    let path_counts = Mutex::new(PathCounts::default());
    let progress = ProgressBar::new(arguments.seed_count);
    let kind = TinyKind::from_flags(arguments.relays_only, arguments.backlogs, arguments.seasons);
    let run_worker = || {
        while lock(&failed_seeds).len() < arguments.max_failure_count.max(1)
            && let offset = next_offset.fetch_add(1, Ordering::Relaxed)
            && offset < arguments.seed_count
        {
            let seed = arguments.first_seed.wrapping_add(offset);
            let check_deadlines = |(report, counts, _): (Report, PathCounts, _)| match arguments.deadlines {
                true => report.ensure_no_late_delivery().map(|()| counts),
                false => Ok(counts),
            };
            let CampaignArguments { retry_count, alert_interval, random_durations, uses_epochs, .. } =
                *arguments;
            let options = SimulationOptions {
                retry_count,
                alert_interval,
                random_durations,
                uses_epochs,
                ..draw_options(seed, kind)
            };
            match check_options(kind, &options).and_then(check_deadlines) {
                Ok(counts) => {
                    lock(&path_counts).iter_mut().zip(counts).for_each(|(sum, count)| *sum += count)
                }
                Err(error) => {
                    let commands = format!(
                        "{} --retries {retry_count} --alert-interval {alert_interval}{}{}",
                        format_commands(seed, kind),
                        if random_durations { " --random-durations" } else { "" },
                        if uses_epochs { " --epochs" } else { "" }
                    );
                    progress.suspend(|| println!("seed {seed} fails: {error:#}\n  {commands}"));
                    lock(&failed_seeds).push(seed);
                }
            }
            progress.inc(1);
        }
    };
    // In a pool of one thread, the parallel loops of a small simulation cost nothing.
    let create_pool = |_| rayon::ThreadPoolBuilder::new().num_threads(1).build();
    let pools = (0..arguments.thread_count.get()).map(create_pool).collect::<Result<Vec<_>, _>>()?;
    std::thread::scope(|scope| pools.iter().for_each(|pool| drop(scope.spawn(|| pool.install(run_worker)))));
    progress.finish_and_clear();
    print!("{}", format_path_counts(&lock(&path_counts)));
    let failed_seeds = lock(&failed_seeds);
    ensure!(failed_seeds.is_empty(), "of {} seeds, these fail: {failed_seeds:?}", progress.position());
    println!("{} seeds pass", progress.position());
    Ok(())
}

/// Plays and checks the scenario and the options that `seed` draws.
#[cfg(test)]
pub(super) fn check_seed(seed: u64, kind: TinyKind, retry_count: usize) -> Result<(Report, PathCounts)> {
    let options = SimulationOptions { retry_count, ..draw_options(seed, kind) };
    check_options(kind, &options).map(|(report, path_counts, _)| (report, path_counts))
}

/// Plays and checks the scenario that the seed of `options` draws.
pub(super) fn check_options(
    kind: TinyKind,
    options: &SimulationOptions,
) -> Result<(Report, PathCounts, AlertFindings)> {
    let check = || {
        let scenario = generate_tiny_scenario(options.seed, kind);
        let recording = record_simulation(&scenario, options, false)?;
        let report = recording.check(&scenario)?;
        report.ensure_success().map(|()| (report, recording.path_counts, recording.alerts))
    };
    catch_unwind(check).unwrap_or_else(|_| Err(anyhow!("the simulation panicked")))
}

pub(super) fn draw_options(seed: u64, kind: TinyKind) -> SimulationOptions {
    let (mut rng, defaults) = (ChaCha8Rng::seed_from_u64(seed), SimulationOptions::default());
    let mut choose = |values: &[u64]| *values.choose(&mut rng).expect("values is not empty");
    let retentions_s: &[u64] = match kind {
        TinyKind::RelaysOnly | TinyKind::Combined => &[6 * 3600, 24 * 3600, 72 * 3600, defaults.retention_s],
        TinyKind::Backlogs => &[defaults.retention_s],
        TinyKind::Direct | TinyKind::Seasons => {
            &[60, 600, 3600, 6 * 3600, defaults.retention_s, defaults.retention_s]
        }
    };
    SimulationOptions {
        seed,
        disk_faults: choose(&[0, 0, 2, 10]) as usize,
        retention_s: choose(retentions_s),
        silent_cuts: rng.random(),
        random_tuning: rng.random_bool(0.75) || kind == TinyKind::Backlogs,
        dictionary_faults: kind == TinyKind::Backlogs && rng.random(),
        thread_count: NonZero::<usize>::MIN,
        ..defaults
    }
}

fn format_commands(seed: u64, kind: TinyKind) -> String {
    let SimulationOptions { disk_faults, retention_s, silent_cuts, random_tuning, dictionary_faults, .. } =
        draw_options(seed, kind);
    format!(
        "ridgesync fleet generate --tiny{} --seed {seed} -o tiny.jsonl && ridgesync fleet simulate tiny.jsonl \
         --allow-skipped-checks --seed {seed} --disk-faults {disk_faults} --retention-s {retention_s}{}{}{}",
        match kind {
            TinyKind::Direct => "",
            TinyKind::RelaysOnly => " --relays-only",
            TinyKind::Backlogs => " --backlogs",
            TinyKind::Seasons => " --seasons",
            TinyKind::Combined => " --relays-only --seasons",
        },
        if silent_cuts { " --silent-cuts" } else { "" },
        if random_tuning { " --random-tuning" } else { "" },
        if dictionary_faults { " --dictionary-faults" } else { "" }
    )
}
