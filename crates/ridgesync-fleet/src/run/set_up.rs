//! Builds everything that a shard needs before its nodes start.

use std::fs;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU16;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

use super::RunArguments;
use super::board_ids::BoardIds;
use super::clock::{Clock, read_unix_time_s};
use super::failures::Failures;
use super::fleet::Fleet;
use super::interrupts::replace_interrupted_run;
use super::plan::Plan;
use super::session_log::SessionLog;
use super::shards::{Shards, read_hosts};
use super::signals::Signals;
use super::work_directory::Directories;
use crate::history::{Catalog, HistoryWriter};
use crate::prepare::prepare_devices;
use crate::progress::Progress;
use crate::scenario::Scenario;

/// Returns the fleet, with its data directories prepared, and the path of its history file.
pub(super) fn create_fleet(
    arguments: RunArguments,
    scenario: Scenario,
    temporary_directory: &Path,
) -> Result<(Fleet, PathBuf)> {
    let (start, options) = (Instant::now(), &arguments.shard);
    ridgesync::raise_descriptor_limit();
    let hosts = options.hosts.as_deref().map(read_hosts).transpose()?.unwrap_or_default();
    let (plan, host_count) = (Plan::new(&scenario), hosts.len());
    let devices = scenario.devices.iter().zip(scenario.list_initial_boards());
    let is_relay: Vec<_> = devices.map(|(device, boards)| !device.archive && boards.is_empty()).collect();
    let shards = Shards::new(
        &scenario.devices,
        &is_relay,
        hosts,
        options.shard_index.unwrap_or(0),
        arguments.real_time,
    )?;
    let run_description = (scenario.to_string(), plan.sessions.len(), host_count, options.start_time);
    let fingerprint = xxh3_64(format!("{run_description:?}").as_bytes());
    let failures = Arc::new(Failures::default());
    let signals =
        Signals::new(fingerprint, Duration::from_secs(options.shard_timeout_s.into()), failures.clone());
    if let Some(address) = shards.get_bind_address().filter(|_| !arguments.real_time) {
        signals.serve(TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?);
    }

    let directories =
        Directories(arguments.work_directory.clone().unwrap_or(temporary_directory.join("work")));
    let is_empty = fs::read_dir(&directories.0).map_or(true, |mut entries| entries.next().is_none());
    ensure!(is_empty || options.resume, "--work-dir {} is not empty", directories.0.display());
    if is_empty {
        let seed = options.fleet_seed.as_deref().map_or_else(rand::random, derive_authority_seed);
        ridgesync::init_fleet_with_seed(&directories.get_authority_directory(), seed)?;
    }
    let start_wall_s = options.start_time.map_or(read_unix_time_s() as u64, u64::from);
    let own_devices = shards.list_own_devices();
    let new_devices = own_devices.iter().filter(|_| !options.resume);
    let new_devices: Vec<_> =
        new_devices.map(|&device| (device, directories.get_data_directory(device))).collect();
    let board_ids =
        prepare_devices(&scenario, &new_devices, &directories.get_authority_directory(), start_wall_s)?;

    let catalog = Arc::new(Catalog::new(&scenario).with_indexed_devices());
    let history_directory = arguments.history_directory.as_deref().unwrap_or(temporary_directory);
    let history_path = create_history_path(history_directory, shards.own_index())?;
    let step_times = own_devices.iter().flat_map(|&device| &plan.steps[device]).map(|step| step.0).collect();
    replace_interrupted_run(Some(failures.clone()));
    eprintln!("Set up {} devices in {:.1?}", own_devices.len(), start.elapsed());
    let fleet = Fleet {
        history: Mutex::new(HistoryWriter::create(&history_path, &catalog)?),
        clock: match options.start_time {
            Some(start_time) => Clock::new(read_unix_time_s() - f64::from(start_time)).into(),
            None => OnceLock::new(),
        },
        start_wall_s,
        session_log: SessionLog::create(arguments.session_log.as_deref())?,
        boards: BoardIds::new(board_ids),
        executable: std::env::current_exe().context("cannot find the ridgesync executable")?,
        listen_ports: scenario.devices.iter().map(|_| AtomicU16::new(0)).collect(),
        progress: Progress::new(step_times),
        arguments,
        scenario,
        is_relay,
        plan,
        shards,
        signals,
        failures,
        catalog,
        directories,
    };
    Ok((fleet, history_path))
}

pub(crate) fn derive_authority_seed(text: &str) -> [u8; 32] {
    std::array::from_fn(|index| xxh3_128_with_seed(text.as_bytes(), index as u64) as u8)
}

/// A resumed shard writes another file, whose name sorts after the earlier ones.
fn create_history_path(directory: &Path, shard_index: usize) -> Result<PathBuf> {
    fs::create_dir_all(directory)
        .with_context(|| format!("cannot create --history-dir {}", directory.display()))?;
    Ok(directory.join(format!("shard-{shard_index}-{:.0}.history", read_unix_time_s() * 1e3)))
}
