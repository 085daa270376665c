//! Chooses the devices that the measurements need, and prepares their data directories.

use std::cmp::Reverse;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::arguments::{BenchmarkArguments, Measurement};
use super::selection::{list_names, list_tablets};
use crate::prepare::{GATEWAY_NAME, Participants, SECOND_ARCHIVE_NAME, prepare_catch_up};
use crate::scenario::{Device, Scenario};

/// An added device that holds every board of the crew, and commits nothing.
pub(super) const UNION_NAME: &str = "crew-union";
const MANIFEST_NAME: &str = "workload.json";
const CREW_SIZE: usize = 5;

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
        let [needs_crew, has_gateway, has_second_archive] =
            [Measurement::Crew, Measurement::Gateway, Measurement::Failover]
                .map(|needed| arguments.measurements.contains(&needed));
        let needs_load = has_second_archive || arguments.measurements.contains(&Measurement::ArchiveLoad);
        if let Ok(manifest) = fs::read(&manifest_path) {
            let workload: Self = serde_json::from_slice(&manifest)
                .with_context(|| format!("{} is malformed", manifest_path.display()))?;
            let lacks_role = workload.tablets.is_empty()
                || (needs_crew && workload.crew.is_empty())
                || (needs_load && workload.load_tablets.is_empty())
                || (has_gateway && !directory.join(GATEWAY_NAME).exists())
                || (has_second_archive && !directory.join(SECOND_ARCHIVE_NAME).exists());
            ensure!(
                !lacks_role,
                "--prepared-dir {} was prepared for other measurements",
                directory.display()
            );
            return Ok(workload);
        }
        let mut scenario = arguments.load_scenario()?;
        eprintln!("Preparing {scenario}");
        let mut workload = Self { tablets: arguments.select_tablets(&scenario)?, ..Self::default() };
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
        let mut names = workload.tablets.clone();
        if needs_crew {
            ensure!(
                tablets.len() >= CREW_SIZE,
                "the scenario has {} tablets, expected {CREW_SIZE}",
                tablets.len()
            );
            let named = arguments.tablet_names.first().and_then(|name| scenario.find_device(name));
            let first_tablet = named.unwrap_or(tablets[tablets.len() / 4]);
            workload.crew = add_crew_union(&mut scenario, first_tablet, tablets);
            names.extend(workload.crew.iter().cloned().chain([UNION_NAME.to_owned()]));
        }
        let load_tablets = workload.load_tablets.clone();
        let participants = Participants {
            tablets: names,
            load_tablets,
            has_gateway,
            has_second_archive,
            shared: Default::default(),
        };
        prepare_catch_up(scenario, &participants, arguments.period, directory)?;
        fs::write(&manifest_path, serde_json::to_vec(&workload)?)?;
        Ok(workload)
    }
}

/// Returns `first_tablet` and the four that share the most boards with it, and adds [`UNION_NAME`].
fn add_crew_union(scenario: &mut Scenario, first_tablet: usize, mut tablets: Vec<usize>) -> Vec<String> {
    let boards = scenario.list_initial_boards();
    let first_boards = &boards[first_tablet];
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
