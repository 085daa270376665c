//! `fleet benchmark`: measures real `ridgesync node` processes on a prepared catch-up (docs/benchmarks.md).

mod archive_load;
mod catch_up;
mod crew;
mod features;
mod small_syncs;
mod table;
mod tablet;
mod testbed;
mod transfers;
mod workload;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

pub use table::Table;
pub use workload::select_tablets;

use crate::generate::{GenerateOptions, generate_scenario};
use crate::prepare::CatchUpPeriod;
use crate::run::create_temporary_directory;
use crate::scenario::Scenario;
use testbed::Testbed;
use workload::Workload;

/// The arguments of `fleet benchmark`.
#[derive(Clone, Debug, clap::Args)]
pub struct BenchmarkArguments {
    /// What to measure. Each measurement runs on its own copy of the prepared data directories.
    #[arg(value_enum, default_value = "catch-up")]
    pub measurements: Vec<Measurement>,
    /// The scenario. Without it, one is generated from the generator's options.
    #[arg(long, value_name = "FILE")]
    pub scenario: Option<PathBuf>,
    /// The tablets that catch up [default: eight, spread over the fleet].
    #[arg(long = "tablet", value_name = "NAME", value_delimiter = ',')]
    pub tablet_names: Vec<String>,
    #[command(flatten)]
    #[allow(missing_docs)]
    pub period: CatchUpPeriod,
    /// Only count the bytes of the satellite link, without limiting its rate or delaying it.
    #[arg(long)]
    pub unshaped: bool,
    /// Let the tablets download relay data too, and end each catch-up once the tablet is current.
    #[arg(long)]
    pub relay: bool,
    /// The number of simultaneous sessions of `archive-load`.
    #[arg(long = "sessions", value_name = "COUNT", default_value_t = 500)]
    pub session_count: usize,
    /// Keep the prepared data directories here. If it has them already, they are used, and the options that
    /// describe the scenario, the tablets and the hours are ignored.
    #[arg(long = "prepared-dir", value_name = "DIR")]
    pub prepared_directory: Option<PathBuf>,
    #[command(flatten, next_help_heading = "Generator options")]
    #[allow(missing_docs)]
    pub generator: GenerateOptions,
}

/// One table of figures.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Measurement {
    /// Each tablet catches up from the archive over the satellite link.
    CatchUp,
    /// A reconnect with nothing new, and single edits on a live session.
    SmallSyncs,
    /// Five crew mates on one Wi-Fi share one satellite link; and a catch-up beside relay traffic.
    Crew,
    /// A current tablet joins 400 boards.
    Join,
    /// Start time, memory and commit latency of a tablet.
    Tablet,
    /// A current tablet downloads the fleet's relay data over Wi-Fi, and over loopback.
    Wifi,
    /// Many tablets catch up at once from an archive on 8 cores, which is then killed at the peak.
    ArchiveLoad,
    /// Reads, commits, the change stream, bulk joins, import and export through the library, HTTP and the CLI.
    Features,
}

impl BenchmarkArguments {
    /// Reads or generates the scenario.
    pub fn load_scenario(&self) -> Result<Scenario> {
        self.scenario.as_deref().map_or_else(|| generate_scenario(&self.generator), Scenario::read)
    }
}

/// Runs `fleet benchmark` with the running executable as the nodes.
pub fn run_benchmark_command(arguments: &BenchmarkArguments) -> Result<()> {
    let executable = std::env::current_exe().context("cannot find the ridgesync executable")?;
    run_benchmark(arguments, &executable, |_, table| println!("{table}"))
}

/// Runs each measurement with the `ridgesync` binary `executable`, and passes its figures to `on_result`.
/// It is an error if a tablet does not end with the archive's values.
pub fn run_benchmark(
    arguments: &BenchmarkArguments,
    executable: &Path,
    mut on_result: impl FnMut(Measurement, Table),
) -> Result<()> {
    let temporary_directory = create_temporary_directory()?;
    ridgesync::raise_descriptor_limit();
    let directory =
        &arguments.prepared_directory.clone().unwrap_or(temporary_directory.path().join("prepared"));
    let workload = Workload::prepare(arguments, directory)?;
    for &measurement in &arguments.measurements {
        let testbed = &Testbed::new(executable, directory, temporary_directory.path(), arguments.unshaped)?;
        let table = match measurement {
            Measurement::CatchUp => catch_up::measure_catch_ups(testbed, &workload.tablets, arguments.relay),
            Measurement::SmallSyncs => small_syncs::measure_small_syncs(testbed, &workload.tablets),
            Measurement::Crew => crew::measure_crew(testbed, &workload),
            Measurement::Join => transfers::measure_joins(testbed, &workload.tablets),
            Measurement::Tablet => tablet::measure_tablets(testbed, &workload.tablets),
            Measurement::Wifi => transfers::measure_relay_downloads(testbed, &workload.tablets[0]),
            Measurement::ArchiveLoad => archive_load::measure_archive_load(testbed, &workload.load_tablets),
            Measurement::Features => features::measure_features(testbed, &workload.tablets[0]),
        };
        on_result(measurement, table.with_context(|| format!("measurement {measurement:?} failed"))?);
    }
    Ok(())
}
