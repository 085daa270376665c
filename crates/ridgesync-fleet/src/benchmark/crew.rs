//! Five crew mates on one slow link, against one device that holds the union of their boards.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use super::table::Table;
use super::testbed::{Device, POLL_INTERVAL, Testbed, connect_live_sessions, join_thread, wait_until};
use super::workload::UNION_NAME;
use crate::run::LinkConditions;

pub(super) fn measure_crew(testbed: &Testbed, names: &[String], round_trips_ms: &[u64]) -> Result<Table> {
    let mut table = Table::new(format!("A crew on one link of {}", testbed.describe_satellite_rate()));
    for &round_trip_ms in round_trips_ms {
        let create_link = || testbed.create_slow_link(0, Duration::from_millis(round_trip_ms));
        let union = measure_catch_up(testbed, &[UNION_NAME.to_owned()], vec![create_link()])?;
        let mut add_row = |label: &str, (bytes, duration_s): (f64, f64)| {
            eprintln!("{round_trip_ms} ms, {label}: {bytes} B in {duration_s:.1} s");
            let ratios = [("bytes ratio", bytes / union.0), ("s ratio", duration_s / union.1)];
            table.add_row(
                &format!("{round_trip_ms} ms, {label}"),
                &[[("bytes", bytes), ("s", duration_s)], ratios].concat(),
            );
        };
        add_row("the union of the crew's boards", union);
        for (label, address_step) in
            [("five crew mates, equal addresses", 0), ("five crew mates, distinct addresses", 1)]
        {
            let shared = create_link();
            let links = (0..names.len() as u32).map(|index| LinkConditions {
                address_index: shared.address_index + index * address_step,
                ..shared.clone()
            });
            add_row(label, measure_catch_up(testbed, names, links.collect())?);
        }
    }
    Ok(table)
}

/// The bytes of `links` and the seconds until all of `names`, which have live Wi-Fi sessions, are current.
fn measure_catch_up(testbed: &Testbed, names: &[String], links: Vec<LinkConditions>) -> Result<(f64, f64)> {
    let archive = testbed.start_archive()?;
    let crew: Vec<Device> = names.iter().map(|name| testbed.start_device(name)).collect::<Result<_>>()?;
    connect_live_sessions(&crew)?;
    let links = links.into_iter().map(|link| archive.open_link(link)).collect::<Result<Vec<_>>>()?;
    let start = Instant::now();
    let result = thread::scope(|scope| {
        let pairs = crew.iter().zip(&links);
        let meetings: Vec<_> =
            pairs.map(|(tablet, link)| scope.spawn(move || tablet.try_meet(link, testbed.relay))).collect();
        let waited = crew.iter().zip(&meetings).try_for_each(|(tablet, meeting)| {
            wait_until(POLL_INTERVAL, || {
                let sessions = tablet.client.list_sessions()?;
                Ok(meeting.is_finished()
                    || sessions.iter().any(|session| session.is_peer_archive && session.is_current))
            })
        });
        let result = (links.iter().map(|link| link.byte_count() as f64).sum(), start.elapsed().as_secs_f64());
        links.iter().for_each(|link| link.cut());
        for meeting in meetings {
            let report = join_thread(meeting)?.report;
            ensure!(report.current_after_ms.is_some(), "a tablet did not become current: {:?}", report.error);
        }
        waited.map(|()| result)
    })?;
    crew.iter().try_for_each(|tablet| tablet.check_boards(&archive).map(drop))?;
    Ok(result)
}
