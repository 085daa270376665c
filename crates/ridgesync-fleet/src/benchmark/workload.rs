//! Chooses the devices that the measurements need, and prepares their data directories.

use std::cmp::Reverse;
use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::arguments::{BenchmarkArguments, Measurement};
use super::selection::{list_names, list_tablets};
use crate::prepare::{CatchUpPeriod, GATEWAY_NAME, Participants, SECOND_ARCHIVE_NAME, prepare_catch_up};
use crate::scenario::{Device, Scenario};

/// An added device that holds every board of the crew, and commits nothing.
pub(super) const UNION_NAME: &str = "crew-union";
const MANIFEST_NAME: &str = "workload.json";
const CREW_SIZE: usize = 5;
const DEFAULT_SESSION_COUNT: usize = 500;

/// The names of the prepared tablets, by role. A role is empty if no measurement needed it.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Workload {
    pub tablets: Vec<String>,
    pub crew: Vec<String>,
    /// Those that return at once, crew by crew.
    pub load_tablets: Vec<String>,
    /// The `--crew-size` by which `load_tablets` were chosen.
    #[serde(default)]
    load_crew_size: usize,
    /// Whether the archives were prepared with `--epochs`.
    #[serde(default)]
    has_epochs: bool,
}

impl Workload {
    /// Prepares `directory`, unless an earlier call has.
    pub fn prepare(
        arguments: &BenchmarkArguments,
        directory: &Path,
        temporary_directory: &Path,
    ) -> Result<Self> {
        let manifest_path = directory.join(MANIFEST_NAME);
        let [needs_crew, has_gateway, has_failover, has_archive_load] =
            [Measurement::Crew, Measurement::Gateway, Measurement::Failover, Measurement::ArchiveLoad]
                .map(|needed| arguments.measurements.contains(&needed));
        let has_shift_change = arguments.has_shift_change();
        let has_second_archive =
            has_failover || (has_shift_change && arguments.shift_change.archive_count == 2);
        let needs_load = has_archive_load || has_shift_change;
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
            ensure!(
                workload.has_epochs || !arguments.period.uses_epochs,
                "--prepared-dir {} was prepared without --epochs",
                directory.display()
            );
            return Ok(workload);
        }
        let mut scenario = arguments.load_scenario()?;
        eprintln!("Preparing {scenario}");
        let mut workload = Self { tablets: arguments.select_tablets(&scenario)?, ..Self::default() };
        workload.has_epochs = arguments.period.uses_epochs;
        let tablets = list_tablets(&scenario)?;
        if needs_load {
            workload.load_crew_size = arguments.shift_change.crew_size.into();
            workload.load_tablets = if arguments.slowest && has_shift_change {
                ensure!(workload.load_crew_size == 1, "--slowest selects tablets, and excludes --crew-size");
                workload.tablets.clone()
            } else {
                let count = arguments.session_count.unwrap_or(DEFAULT_SESSION_COUNT);
                list_names(&scenario, select_crews(&tablets, count, workload.load_crew_size)?)
            };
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
        match &arguments.executable {
            None => prepare_catch_up(scenario, &participants, arguments.period, directory)?,
            Some(executable) => {
                let scenario_path = temporary_directory.join("scenario.jsonl.zst");
                scenario.write(&scenario_path)?;
                drop(scenario);
                run_prepare_command(executable, &scenario_path, &participants, arguments.period, directory)?;
            }
        }
        fs::write(&manifest_path, serde_json::to_vec(&workload)?)?;
        Ok(workload)
    }

    /// `--sessions` of the prepared tablets that return at once, crew by crew.
    pub fn select_returning_tablets(&self, arguments: &BenchmarkArguments) -> Result<Vec<String>> {
        let (crew_size, prepared_size) =
            (arguments.shift_change.crew_size.into(), self.load_crew_size.max(1));
        ensure!(
            crew_size == 1 || crew_size == prepared_size,
            "--crew-size is {crew_size}, but --prepared-dir was prepared with {prepared_size}"
        );
        select_crews(
            &self.load_tablets,
            arguments.session_count.unwrap_or(self.load_tablets.len()),
            crew_size,
        )
    }
}

/// `count` of `tablets`, in runs of `crew_size` that are spread evenly and start with the first.
fn select_crews<T: Clone>(tablets: &[T], count: usize, crew_size: usize) -> Result<Vec<T>> {
    ensure!((1..=tablets.len()).contains(&count), "--sessions {count} is not in 1..={}", tablets.len());
    ensure!(
        count.is_multiple_of(crew_size),
        "--sessions {count} is not a multiple of --crew-size {crew_size}"
    );
    let (crews, crew_count) = (Vec::from_iter(tablets.chunks_exact(crew_size)), count / crew_size);
    Ok((0..crew_count).flat_map(|index| crews[index * crews.len() / crew_count].to_vec()).collect())
}

/// Lets `executable` write the data directories, in its own formats. Releases since 0.4.0 have these options.
fn run_prepare_command(
    executable: &Path,
    scenario_path: &Path,
    participants: &Participants,
    period: CatchUpPeriod,
    directory: &Path,
) -> Result<()> {
    let CatchUpPeriod {
        from_hour,
        to_hour,
        restart_count,
        restarts_per_day,
        running_days,
        earlier_restart_count,
        copy_count,
        is_first_contact,
        uses_epochs,
    } = period;
    ensure!(
        participants.load_tablets.is_empty() || (running_days == 0 && !participants.has_gateway),
        "--executable cannot prepare a shift change together with --running-days or `gateway`"
    );
    let mut command = Command::new(executable);
    command.args(["fleet", "prepare-catch-up"]).arg(scenario_path).arg("--output-dir").arg(directory);
    command.args([format!("--from-hour={from_hour}"), format!("--to-hour={to_hour}")]);
    let counts = [
        ("restarts", restart_count.into()),
        ("restarts-per-day", restarts_per_day),
        ("running-days", running_days.into()),
        ("earlier-restarts", earlier_restart_count.into()),
        ("fleet-copies", copy_count.into()),
    ];
    command.args(
        counts.iter().filter(|(_, value)| *value != 0.0).map(|(name, value)| format!("--{name}={value}")),
    );
    let flags = [
        ("--first-contact", is_first_contact),
        ("--epochs", uses_epochs),
        ("--gateway", participants.has_gateway),
        ("--second-archive", participants.has_second_archive),
    ];
    command.args(flags.iter().filter(|(_, is_set)| *is_set).map(|(flag, _)| flag));
    command.arg("--tablet").args(&participants.tablets).args(&participants.load_tablets);
    let status =
        command.status().with_context(|| format!("cannot run --executable {}", executable.display()))?;
    ensure!(status.success(), "`{} fleet prepare-catch-up` ended with {status}", executable.display());
    Ok(())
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
