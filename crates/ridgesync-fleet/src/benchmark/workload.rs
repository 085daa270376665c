//! Chooses the devices that the measurements need, and prepares their data directories.

use std::cmp::Reverse;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::{BenchmarkArguments, Measurement};
use crate::prepare::prepare_catch_up;
use crate::scenario::{Device, Scenario};

/// An added device that holds every board of the crew, and commits nothing.
pub(super) const UNION_NAME: &str = "crew-union";
const MANIFEST_NAME: &str = "workload.json";
const CREW_SIZE: usize = 5;
/// The default tablets, as indexes into a fleet of 4,000. Published figures of other engines use the same.
const DEFAULT_TABLETS: [usize; 8] = [0, 338, 800, 1379, 1800, 2312, 2800, 3328];

/// The names of the prepared tablets, by role. A role is empty if no measurement needed it.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Workload {
    pub tablets: Vec<String>,
    pub crew: Vec<String>,
    pub load_tablets: Vec<String>,
}

impl Workload {
    /// Prepares `directory`, unless an earlier call has.
    pub fn prepare(arguments: &BenchmarkArguments, directory: &Path) -> Result<Self> {
        let manifest_path = directory.join(MANIFEST_NAME);
        let needs_crew = arguments.measurements.contains(&Measurement::Crew);
        let needs_load = arguments.measurements.contains(&Measurement::ArchiveLoad);
        if let Ok(manifest) = fs::read(&manifest_path) {
            let workload: Self = serde_json::from_slice(&manifest)
                .with_context(|| format!("{} is malformed", manifest_path.display()))?;
            let lacks_role = workload.tablets.is_empty()
                || (needs_crew && workload.crew.is_empty())
                || (needs_load && workload.load_tablets.is_empty());
            ensure!(
                !lacks_role,
                "--prepared-dir {} was prepared for other measurements",
                directory.display()
            );
            return Ok(workload);
        }
        let mut scenario = arguments.load_scenario()?;
        eprintln!("Preparing {scenario}");
        let mut workload =
            Self { tablets: select_tablets(&scenario, &arguments.tablet_names)?, ..Self::default() };
        let tablets = list_tablets(&scenario)?;
        if needs_load {
            let count = arguments.session_count;
            ensure!(
                (1..=tablets.len()).contains(&count),
                "--sessions {count} is not in 1..={}",
                tablets.len()
            );
            let devices = (0..count).map(|index| tablets[index * tablets.len() / count]);
            workload.load_tablets = list_names(&scenario, devices);
        }
        let mut names = [&workload.tablets[..], &workload.load_tablets].concat();
        if needs_crew {
            ensure!(
                tablets.len() >= CREW_SIZE,
                "the scenario has {} tablets, expected {CREW_SIZE}",
                tablets.len()
            );
            workload.crew = add_crew_union(&mut scenario, tablets);
            names.extend(workload.crew.iter().cloned().chain([UNION_NAME.to_owned()]));
        }
        prepare_catch_up(scenario, &names, arguments.period, directory)?;
        fs::write(&manifest_path, serde_json::to_vec(&workload)?)?;
        Ok(workload)
    }
}

/// `names`, or the default tablets of `scenario` if it is empty.
pub fn select_tablets(scenario: &Scenario, names: &[String]) -> Result<Vec<String>> {
    if !names.is_empty() {
        return Ok(names.to_vec());
    }
    let tablets = list_tablets(scenario)?;
    let mut names = list_names(scenario, DEFAULT_TABLETS.map(|index| tablets[index * tablets.len() / 4000]));
    names.dedup();
    Ok(names)
}

/// The devices other than archives that hold a board.
fn list_tablets(scenario: &Scenario) -> Result<Vec<usize>> {
    let boards = scenario.list_initial_boards();
    let is_tablet = |&device: &usize| !scenario.devices[device].archive && !boards[device].is_empty();
    let tablets: Vec<usize> = (0..boards.len()).filter(is_tablet).collect();
    ensure!(!tablets.is_empty(), "scenario {:?} has no tablet that holds a board", scenario.name);
    Ok(tablets)
}

fn list_names(scenario: &Scenario, devices: impl IntoIterator<Item = usize>) -> Vec<String> {
    devices.into_iter().map(|device| scenario.devices[device].name.clone()).collect()
}

/// Returns one tablet and the four that share the most boards with it, and adds [`UNION_NAME`].
fn add_crew_union(scenario: &mut Scenario, mut tablets: Vec<usize>) -> Vec<String> {
    let boards = scenario.list_initial_boards();
    let first_boards = &boards[tablets[tablets.len() / 4]];
    tablets.sort_by_cached_key(|&tablet| {
        Reverse(boards[tablet].iter().filter(|board| first_boards.binary_search(board).is_ok()).count())
    });
    tablets.truncate(CREW_SIZE);
    for board in &mut scenario.boards {
        if board.holders.iter().any(|holder| tablets.contains(holder)) {
            board.holders.push(scenario.devices.len());
        }
    }
    scenario.devices.push(Device { name: UNION_NAME.into(), ..Device::default() });
    list_names(scenario, tablets)
}
