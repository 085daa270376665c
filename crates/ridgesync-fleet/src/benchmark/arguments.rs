//! The arguments of `fleet benchmark`.

use std::path::PathBuf;

use anyhow::Result;

use super::selection::{select_slowest_tablets, select_tablets};
use super::shift_change::ShiftChangeOptions;
use crate::generate::{GenerateOptions, generate_scenario};
use crate::prepare::CatchUpPeriod;
use crate::scenario::Scenario;

/// The arguments of `fleet benchmark`.
#[derive(Clone, Debug, clap::Args)]
pub struct BenchmarkArguments {
    /// What to measure. Each measurement runs on its own copy of the prepared data directories.
    #[arg(value_enum, default_value = "catch-up")]
    pub measurements: Vec<Measurement>,
    /// The scenario. Without it, one is generated from the generator's options.
    #[arg(long, value_name = "FILE")]
    pub scenario: Option<PathBuf>,
    /// The tablets that catch up [default: eight, spread over the fleet]. `crew` measures the first one's crew.
    #[arg(long = "tablet", value_name = "NAME", value_delimiter = ',')]
    pub tablet_names: Vec<String>,
    /// Choose the eight tablets among the 1% that have missed the most.
    #[arg(long, conflicts_with = "tablet_names")]
    pub slowest: bool,
    #[command(flatten)]
    #[allow(missing_docs)]
    pub period: CatchUpPeriod,
    /// Only count the bytes of the satellite link, without limiting its rate or delaying it.
    #[arg(long)]
    pub unshaped: bool,
    /// Measure meetings with "relay":false instead of the default.
    #[arg(long)]
    pub no_relay: bool,
    /// The round trips at which `crew` measures.
    #[arg(
        long = "crew-round-trip-ms",
        value_name = "MS",
        value_delimiter = ',',
        default_value = "20,40,120,700,1400"
    )]
    pub crew_round_trips_ms: Vec<u64>,
    /// In `shift-change` and `archive-load`, one crew or single tablet in this many has changed all its boards. 0 means none.
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    pub reassignment_interval: usize,
    /// The number of tablets that return at once in `shift-change` and `archive-load` [default: 500, or all that --prepared-dir has].
    #[arg(long = "sessions", value_name = "COUNT")]
    pub session_count: Option<usize>,
    /// Measure this `ridgesync` binary, such as an earlier release. It also prepares the data directories.
    #[arg(long, value_name = "FILE")]
    pub executable: Option<PathBuf>,
    /// In `headquarters`, also time the console, with the browser tools that `npm ci` has installed in this directory.
    #[arg(long = "console-dir", value_name = "DIR")]
    pub console_directory: Option<PathBuf>,
    /// Keep the prepared data directories here. If it has them already, they are used, and the options that
    /// describe the scenario, the tablets and the hours are ignored.
    #[arg(long = "prepared-dir", value_name = "DIR")]
    pub prepared_directory: Option<PathBuf>,
    /// Only fill --prepared-dir with what the measurements need.
    #[arg(long = "prepare-only", requires = "prepared_directory")]
    pub only_prepares: bool,
    #[command(flatten, next_help_heading = "Options of shift-change")]
    #[allow(missing_docs)]
    pub shift_change: ShiftChangeOptions,
    #[command(flatten, next_help_heading = "Generator options")]
    #[allow(missing_docs)]
    pub generator: GenerateOptions,
}

/// One table of figures.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Measurement {
    /// Many tablets return at once, alone or as crews, over links with loss and stalls and while an archive fails.
    ShiftChange,
    /// Each tablet catches up from the archive over the satellite link.
    CatchUp,
    /// Each tablet catches up from a gateway, against the same from the archive.
    Gateway,
    /// A reconnect with nothing new, and single edits on a live session.
    SmallSyncs,
    /// Five crew mates on one Wi-Fi share one slow link, with equal and with distinct addresses.
    Crew,
    /// A current tablet joins 400 boards.
    Join,
    /// A tablet without data joins one board, and so downloads every writer and every board's name.
    NewTablet,
    /// Start time, memory and commit latency of a tablet.
    Tablet,
    /// The first meeting of two current tablets, and the memory of a live session.
    TabletMeetings,
    /// A current courier downloads the fleet's relay data over Wi-Fi, and over loopback.
    Wifi,
    /// Many tablets each hold one meeting at once with an archive on 8 cores, which is then killed at the peak.
    ArchiveLoad,
    /// Short for `shift-change --running-archives 2 --fault pause`.
    Failover,
    /// Reads, commits, the change stream, bulk joins, import and export through the library, HTTP and the CLI.
    Features,
    /// The archive's fleet view, history, link costs, board changes and conflicts, through each interface.
    Headquarters,
    /// Each tablet's catch-up, against the same while it carries other devices' reports.
    DeviceReports,
}

impl BenchmarkArguments {
    /// Whether a measured node runs inside the benchmark's process, which must then keep a node's allocator.
    pub fn runs_node_in_process(&self) -> bool {
        [Measurement::Features, Measurement::Headquarters]
            .iter()
            .any(|other| self.measurements.contains(other))
    }

    /// Whether a measurement uses the options of `shift-change`.
    pub fn has_shift_change(&self) -> bool {
        [Measurement::ShiftChange, Measurement::Failover]
            .iter()
            .any(|other| self.measurements.contains(other))
    }

    /// Reads or generates the scenario.
    pub fn load_scenario(&self) -> Result<Scenario> {
        self.scenario.as_deref().map_or_else(|| generate_scenario(&self.generator), Scenario::read)
    }

    /// The names of the tablets of `scenario` that catch up.
    pub fn select_tablets(&self, scenario: &Scenario) -> Result<Vec<String>> {
        match self.slowest {
            true => select_slowest_tablets(scenario, self.period.to_seconds()?),
            false => select_tablets(scenario, &self.tablet_names),
        }
    }
}
