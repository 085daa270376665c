//! Plays scenarios on real processes, on one machine or as one shard of many (docs/internals/tools.md).
//!
//! A thread per device drives its node through the HTTP API, and every session goes through a [`Proxy`].

mod arguments;
mod board_ids;
mod clock;
mod compressed_time;
mod contacts;
mod cores;
mod device;
mod failures;
mod fleet;
mod interrupts;
mod observer;
pub(crate) mod packet_link;
mod plan;
mod process;
mod proxy;
mod real_time;
mod session_log;
mod set_up;
mod shards;
mod signals;
mod usage;
mod work_directory;

use std::sync::Barrier;
use std::thread;

use anyhow::{Context, Result};
use parking_lot::Mutex;

pub use arguments::{RunArguments, ShardArguments};
pub(crate) use cores::list_allowed_cores;
pub(crate) use interrupts::create_temporary_directory;
pub(crate) use process::read_cpu_time;
pub use process::{NodeCommand, NodeProcess, ResourceUsage};
pub use proxy::{LinkConditions, Proxy, Rate};
pub(crate) use set_up::derive_authority_seed;
pub(crate) use work_directory::copy_directory;

use crate::check::check_history;
use crate::history::{Segment, read_history};
use crate::scenario::Scenario;
use device::{Device, abandon_on_error};
use fleet::Fleet;
use usage::{DeviceUsage, publish_usage};

/// Plays a scenario and, unless this is one shard of several, checks its history and publishes the report.
///
/// The nodes are child processes of the current executable, which must be `ridgesync`.
pub fn run_scenario(arguments: RunArguments) -> Result<()> {
    let temporary_directory = create_temporary_directory()?;
    let scenario = Scenario::read(&arguments.scenario)?;
    eprintln!("{scenario}");
    let (fleet, history_path) = set_up::create_fleet(arguments, scenario, temporary_directory.path())?;
    let outcome = play_devices(&fleet);
    interrupts::replace_interrupted_run(None);
    fleet.progress.finish();
    publish_usage(&outcome?, fleet.arguments.usage.as_deref())?;
    if fleet.arguments.shard.hosts.is_some() {
        eprintln!("Wrote {}; merge all shards' files with `ridgesync fleet check`", history_path.display());
        return fleet.failures.check_outcome();
    }
    fleet.failures.check_abort()?;
    let segments = read_history(&history_path, &fleet.catalog)?;
    fleet.arguments.report.publish(&check_history(&fleet.scenario, &fleet.catalog, &segments)?)?;
    fleet.failures.check_outcome()
}

/// Plays this shard's devices, and writes their history even if the run fails.
fn play_devices(fleet: &Fleet) -> Result<Vec<DeviceUsage>> {
    let (indexes, initial_boards) = (fleet.shards.list_own_devices(), fleet.scenario.list_initial_boards());
    let devices: Vec<_> =
        indexes.iter().map(|&index| Mutex::new(Device::new(fleet, index, &initial_boards[index]))).collect();
    let (rates, barrier) = (real_time::Rates::default(), Barrier::new(devices.len()));
    thread::scope(|scope| {
        for (&index, device) in indexes.iter().zip(&devices) {
            let (rates, barrier) = (&rates, &barrier);
            scope.spawn(move || abandon_on_error(device, play_device(fleet, rates, barrier, index, device)));
        }
    });
    devices.iter().for_each(|device| device.lock().kill_node());
    let devices = devices.into_iter().map(Mutex::into_inner);
    let (segments, usages): (Vec<Segment>, _) =
        devices.map(|mut device| (device.recorder.take_segment(), device.usage)).unzip();
    fleet.history.lock().append(&segments).context("cannot write the history")?;
    Ok(usages)
}

fn play_device(
    fleet: &Fleet,
    rates: &real_time::Rates,
    barrier: &Barrier,
    index: usize,
    device: &Mutex<Device>,
) -> Result<()> {
    if fleet.arguments.shard.resume {
        let past_count = real_time::resume_device(fleet, index, &mut device.lock())?;
        real_time::play_steps(fleet, rates, index, device, past_count)?;
    } else {
        let started = device.lock().recover();
        barrier.wait();
        started?;
        fleet.failures.sleep_until(fleet.get_clock().get_instant(0.0))?;
        match fleet.arguments.real_time {
            true => real_time::play_steps(fleet, rates, index, device, 0)?,
            false => compressed_time::play_steps(fleet, index, device)?,
        }
    }
    device.lock().finish()
}
