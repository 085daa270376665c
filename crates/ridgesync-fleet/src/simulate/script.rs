//! The scripted events of each device: those of the scenario, disk faults and measurements.

use std::collections::VecDeque;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::disk_faults::{DiskEvent, draw_disk_events};
use super::environment::Environment;
use super::time::{Micros, SECOND, to_micros};
use crate::scenario::EventKind;

const STORAGE_SAMPLE_INTERVAL: Micros = 86_400 * SECOND;

#[derive(Clone, Copy, Debug)]
pub enum Step {
    /// The scenario's event with this index.
    Event(usize),
    Disk(DiskEvent),
    SampleStorage,
}

/// The steps of one device, in order of time.
pub type Script = VecDeque<(Micros, Step)>;

/// The script of each device. Disk faults end with the last transaction, so that the rest can deliver it.
pub fn build_scripts(environment: &Environment) -> Vec<Script> {
    let (scenario, options) = (environment.scenario, environment.options);
    let mut scripts = vec![Vec::new(); scenario.devices.len()];
    let mut last_commit = 0;
    for (index, event) in scenario.events.iter().enumerate() {
        let device = match event.kind {
            EventKind::Transaction { device, .. } => {
                last_commit = to_micros(event.at);
                device
            }
            EventKind::Join { device, .. }
            | EventKind::Leave { device, .. }
            | EventKind::Fault { device, .. } => device,
            EventKind::Meeting { .. } | EventKind::Outage { .. } => continue,
        };
        scripts[device].push((to_micros(event.at), Step::Event(index)));
    }
    let complete_script = |(device, mut script): (usize, Vec<(Micros, Step)>)| {
        let mut rng = ChaCha8Rng::seed_from_u64(environment.derive_seed((device, u64::MAX)));
        let disk_events = draw_disk_events(options.disk_faults, last_commit, &mut rng);
        script.extend(disk_events.into_iter().map(|(at, event)| (at, Step::Disk(event))));
        if options.storage_report.is_some() {
            let times = (0..environment.end).step_by(STORAGE_SAMPLE_INTERVAL as usize);
            script.extend(times.map(|at| (at, Step::SampleStorage)));
        }
        script.sort_by_key(|(at, _)| *at);
        script.into()
    };
    scripts.into_iter().enumerate().map(complete_script).collect()
}
