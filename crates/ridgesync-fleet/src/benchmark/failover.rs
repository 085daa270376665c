//! Many tablets catch up from two archives at once, and one of the archives loses power.

use std::thread;

use anyhow::{Context, Result};
use rayon::prelude::*;

use super::table::Table;
use super::testbed::{
    Device, POLL_INTERVAL, Testbed, check_sample_of_tablets, connect_live_sessions, join_thread, wait_until,
};
use crate::prepare::SECOND_ARCHIVE_NAME;
use crate::run::Proxy;

pub(super) fn measure_failover(testbed: &Testbed, tablet_names: &[String]) -> Result<Table> {
    let mut table = Table::new(format!(
        "{} tablets meet two archives over {} each",
        tablet_names.len(),
        testbed.describe_satellite_link()
    ));
    let mut byte_limit = u64::MAX;
    for label in ["without a fault", "one archive loses power"] {
        let (durations_s, byte_counts) = run_catch_ups(testbed, tablet_names, byte_limit)?;
        byte_limit = byte_counts.iter().sum::<f64>() as u64 / 3;
        table.add_quantile_row(&format!("s to current, {label}"), durations_s);
        table.add_quantile_row(&format!("bytes, {label}"), byte_counts);
    }
    Ok(table)
}

/// Each tablet's seconds until it is current with either archive, and its bytes. Once all links have carried
/// `byte_limit`, the first archive is stopped with SIGSTOP: as after a power loss, its connections stay open and silent.
fn run_catch_ups(
    testbed: &Testbed,
    tablet_names: &[String],
    byte_limit: u64,
) -> Result<(Vec<f64>, Vec<f64>)> {
    let tablets: Vec<Device> =
        tablet_names.par_iter().map(|name| testbed.start_device(name)).collect::<Result<_>>()?;
    let archives = [testbed.start_archive()?, testbed.start_device(SECOND_ARCHIVE_NAME)?];
    connect_live_sessions(&archives)?;
    let open_links = |index| {
        let conditions = testbed.create_satellite_link(index);
        archives.iter().map(|archive| archive.open_link(conditions.clone())).collect::<Result<Vec<_>>>()
    };
    let links = (0..tablets.len()).map(open_links).collect::<Result<Vec<_>>>()?;
    let durations_s = thread::scope(|scope| {
        let pairs = tablets.iter().zip(&links);
        let catch_ups: Vec<_> =
            pairs.map(|(tablet, links)| scope.spawn(|| meet_both(testbed, tablet, links))).collect();
        let is_finished = || catch_ups.iter().all(|catch_up| catch_up.is_finished());
        wait_until(POLL_INTERVAL, || {
            Ok(is_finished() || links.iter().flatten().map(Proxy::byte_count).sum::<u64>() >= byte_limit)
        })?;
        if !is_finished() {
            archives[0].process.pause()?;
        }
        catch_ups.into_iter().map(join_thread).collect::<Result<Vec<_>>>()
    })?;
    let byte_counts =
        links.iter().map(|links| links.iter().map(Proxy::byte_count).sum::<u64>() as f64).collect();
    let [first, second] = archives;
    first.process.kill();
    check_sample_of_tablets(&tablets, &second)?;
    Ok((durations_s, byte_counts))
}

/// Meets the archives behind `links` at once, until one meeting is complete. Returns the seconds until current.
fn meet_both(testbed: &Testbed, tablet: &Device, links: &[Proxy]) -> Result<f64> {
    let meet = |link| {
        let report = tablet.try_meet(link, testbed.relay).ok()?.report;
        if report.complete {
            links.iter().for_each(Proxy::cut);
        }
        report.current_after_ms
    };
    let durations_ms = thread::scope(|scope| {
        let meetings: Vec<_> = links.iter().map(|link| scope.spawn(move || Ok(meet(link)))).collect();
        meetings.into_iter().map(join_thread).collect::<Result<Vec<_>>>()
    })?;
    let duration_ms =
        durations_ms.into_iter().flatten().min().context("a tablet became current with neither archive")?;
    Ok(duration_ms as f64 / 1e3)
}
