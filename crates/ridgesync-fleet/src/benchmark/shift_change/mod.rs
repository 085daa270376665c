//! The shift change: many tablets that were offline return at once, over bad links and while archives fail.

mod bound;
mod faults;
mod fleet;
mod links;
mod options;
mod report;
mod run;
mod values;

use std::fs;

use anyhow::{Context, Result, ensure};

pub use options::{Fault, ShiftChangeOptions};

use super::table::Table;
use super::testbed::{Testbed, reassign_crews};
use faults::FaultInjector;
use fleet::Fleet;
use report::Report;

/// Runs the shift change of `tablet_names` without a fault, and then with each fault. Unless `reassignment_interval` is
/// 0, one crew in that many has changed all its boards.
pub(super) fn measure_shift_change(
    testbed: &Testbed,
    options: &ShiftChangeOptions,
    tablet_names: &[String],
    reassignment_interval: usize,
) -> Result<Table> {
    ensure!(
        !(testbed.is_unshaped() && options.uses_packet_links()),
        "a fault of the links needs packet links, which exclude --unshaped"
    );
    let mut notes = Vec::new();
    let mut run_once = |fault: Option<Fault>, baseline: &[links::Traffic]| {
        let run_name = fault.map_or("no-fault".into(), |fault| fault.to_string());
        let log_directory = options.log_directory.as_ref().map(|directory| directory.join(&run_name));
        if let Some(directory) = &log_directory {
            fs::create_dir_all(directory)
                .with_context(|| format!("cannot create {}", directory.display()))?;
        }
        eprintln!("Starting {} tablets for run {run_name}", tablet_names.len());
        let mut fleet = Fleet::start(testbed, options, tablet_names, log_directory.as_deref())?;
        reassign_crews(&fleet.tablets, options.crew_size.into(), reassignment_interval)?;
        let injector = fault.map(|fault| FaultInjector::new(fault, baseline, options.link_seed));
        let record = run::run_shift_change(testbed, options, &mut fleet, injector)
            .with_context(|| format!("run {run_name} failed"))?;
        if let Some(directory) = &log_directory {
            report::write_tablet_records(&record, directory)?;
            fleet.write_status(directory)?;
        }
        let note = report::describe_resources(fault, &record, &fleet);
        eprintln!("Run {run_name}: {}; {note}", report::summarize_run(&record));
        notes.push(note);
        anyhow::Ok((record, fleet.archives))
    };
    let (baseline, archives) = run_once(None, &[])?;
    let traffic = baseline.list_link_traffic(|tablet| tablet.current);
    // A fresh copy of a tablet has its former boards, so it says nothing about a reassigned one.
    let bounds = match options.skips_bound || reassignment_interval > 0 {
        true => Vec::new(),
        false => {
            eprintln!("Measuring the bound");
            bound::measure_bounds(testbed, options, archives[0].get_device()?, tablet_names, &traffic)?
        }
    };
    drop(archives);
    let title = format!(
        "Shift change of {} tablets on {} links of {}. Seconds are by tablet, and bytes by link",
        tablet_names.len(),
        traffic.len(),
        links::describe_links(testbed, options)?
    );
    let mut report = Report::new(title, options, &baseline, &bounds, testbed.is_unshaped());
    for &fault in &options.faults {
        report.add_fault_rows(fault, &run_once(Some(fault), &traffic)?.0);
    }
    Ok(report.finish(notes))
}
