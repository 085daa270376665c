//! `fleet benchmark`: measures real `ridgesync node` processes on a prepared catch-up (docs/internals/tools.md).

mod archive_load;
mod arguments;
mod catch_up;
mod crew;
mod device_reports;
mod features;
mod headquarters;
mod selection;
mod shift_change;
mod small_syncs;
mod table;
mod tablet;
mod testbed;
mod transfers;
mod workload;

use std::path::Path;

use anyhow::{Context, Result, ensure};

pub use arguments::{BenchmarkArguments, Measurement};
pub use selection::{select_slowest_tablets, select_tablets};
pub use shift_change::{Fault, ShiftChangeOptions};
pub use table::Table;

use crate::run::create_temporary_directory;
use crate::run::packet_link::enter_network_namespace;
use testbed::Testbed;
use workload::Workload;

/// Runs `fleet benchmark` with `--executable` or the running executable as the nodes.
///
/// For packet links it moves the process into a network namespace, so call it before the process starts a thread.
pub fn run_benchmark_command(arguments: &BenchmarkArguments) -> Result<()> {
    if arguments.has_shift_change() && arguments.shift_change.uses_packet_links() {
        enter_network_namespace(&arguments.shift_change.tcp_settings)?;
    }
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
    ensure!(
        arguments.executable.is_none() || !arguments.runs_node_in_process(),
        "`features` and `headquarters` run a node in this process, and so cannot measure --executable"
    );
    let executable = arguments.executable.as_deref().unwrap_or(executable);
    let temporary_directory = create_temporary_directory()?;
    ridgesync::raise_descriptor_limit();
    let directory =
        &arguments.prepared_directory.clone().unwrap_or(temporary_directory.path().join("prepared"));
    let workload = Workload::prepare(arguments, directory, temporary_directory.path())?;
    if arguments.only_prepares {
        return Ok(());
    }
    for &measurement in &arguments.measurements {
        let testbed = &Testbed::new(
            executable,
            directory,
            temporary_directory.path(),
            arguments.unshaped,
            !arguments.no_relay,
            arguments.period.uses_epochs,
        )?;
        let measure_shift_change = |options: &ShiftChangeOptions| {
            let names = workload.select_returning_tablets(arguments)?;
            shift_change::measure_shift_change(testbed, options, &names, arguments.reassignment_interval)
        };
        let table = match measurement {
            Measurement::ShiftChange => measure_shift_change(&arguments.shift_change),
            Measurement::Failover => measure_shift_change(&arguments.shift_change.to_failover()),
            Measurement::CatchUp => catch_up::measure_catch_ups(testbed, &workload.tablets),
            Measurement::Gateway => catch_up::measure_gateway(testbed, &workload.tablets),
            Measurement::SmallSyncs => small_syncs::measure_small_syncs(testbed, &workload.tablets),
            Measurement::Crew => crew::measure_crew(testbed, &workload.crew, &arguments.crew_round_trips_ms),
            Measurement::Join => transfers::measure_joins(testbed, &workload.tablets),
            Measurement::NewTablet => transfers::measure_new_tablet(testbed),
            Measurement::Tablet => tablet::measure_tablets(testbed, &workload.tablets),
            Measurement::TabletMeetings => tablet::measure_tablet_meetings(testbed, &workload.tablets),
            Measurement::Wifi => transfers::measure_relay_downloads(testbed, &workload.tablets[0]),
            Measurement::ArchiveLoad => archive_load::measure_archive_load(
                testbed,
                &workload.select_returning_tablets(arguments)?,
                arguments.reassignment_interval,
            ),
            Measurement::Features => features::measure_features(testbed, &workload.tablets[0]),
            Measurement::DeviceReports => device_reports::measure_device_reports(testbed, &workload.tablets),
            Measurement::Headquarters => {
                headquarters::measure_headquarters(testbed, arguments.console_directory.as_deref())
            }
        };
        on_result(measurement, table.with_context(|| format!("measurement {measurement:?} failed"))?);
    }
    Ok(())
}
