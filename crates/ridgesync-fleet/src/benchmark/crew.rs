//! Several tablets on one satellite link.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use ridgesync::PeerConfig;

use super::Table;
use super::testbed::{Device, Testbed, join_thread, wait_until};
use super::workload::{UNION_NAME, Workload};
use crate::run::LinkConditions;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Relay traffic is under way once the link has carried this much.
const RELAY_START_BYTES: u64 = 60_000;

pub(super) fn measure_crew(testbed: &Testbed, workload: &Workload) -> Result<Table> {
    let mut table = Table::new(format!("A shared link of {}", testbed.describe_satellite_link()));
    let mut add_row = |label, (bytes, duration_s), (reference_bytes, reference_s): (f64, f64)| {
        let ratios = [("bytes ratio", bytes / reference_bytes), ("s ratio", duration_s / reference_s)];
        table.add_row(label, &[[("bytes", bytes), ("s", duration_s)], ratios].concat());
    };
    let union = measure_catch_up(testbed, testbed.start_device(UNION_NAME)?, None)?;
    add_row("the union of the crew's boards, once", union, union);
    let uncoalesced = testbed.start_device_with(UNION_NAME, &["--no-coalescing"])?;
    add_row("the union with every entry", measure_catch_up(testbed, uncoalesced, None)?, union);
    add_row("five crew mates, relay false", measure_crew_catch_up(testbed, &workload.crew, false)?, union);
    add_row("five crew mates, relay true", measure_crew_catch_up(testbed, &workload.crew, true)?, union);
    let alone = measure_catch_up(testbed, testbed.start_device(&workload.tablets[0])?, None)?;
    add_row("one tablet alone", alone, alone);
    let beside_relay =
        measure_catch_up(testbed, testbed.start_device(&workload.tablets[0])?, Some(UNION_NAME))?;
    add_row("one tablet beside another's relay traffic", beside_relay, alone);
    Ok(table)
}

/// The bytes and seconds of one catch-up, while the tablet `relay_name` downloads relay data on the same link.
fn measure_catch_up(testbed: &Testbed, tablet: Device, relay_name: Option<&str>) -> Result<(f64, f64)> {
    let archive = testbed.start_archive()?;
    let conditions = testbed.create_satellite_link(0);
    let (relay, relay_link) = (
        relay_name.map(|name| testbed.start_device(name)).transpose()?,
        archive.open_link(conditions.clone())?,
    );
    let meeting = thread::scope(|scope| {
        if let Some(relay) = &relay {
            relay.run_meeting(&archive, LinkConditions::default(), false)?;
            let download = scope.spawn(|| relay.try_meet(&relay_link, true));
            wait_until(POLL_INTERVAL, || {
                Ok(download.is_finished() || relay_link.byte_count() > RELAY_START_BYTES)
            })?;
        }
        let meeting = tablet.run_meeting(&archive, conditions, false);
        relay_link.cut();
        meeting
    })?;
    tablet.check_boards(&archive)?;
    Ok((meeting.bytes, meeting.duration_s))
}

/// The satellite bytes and the seconds until all of `names`, which have live Wi-Fi sessions, are current.
fn measure_crew_catch_up(testbed: &Testbed, names: &[String], relay: bool) -> Result<(f64, f64)> {
    let archive = testbed.start_archive()?;
    let crew: Vec<Device> = names.iter().map(|name| testbed.start_device(name)).collect::<Result<_>>()?;
    for (index, tablet) in crew.iter().enumerate() {
        let peers =
            crew[..index].iter().map(|peer| PeerConfig::new(peer.process.listen_address().to_string()));
        tablet.client.change_peers(&peers.collect::<Vec<_>>(), &[])?;
    }
    for tablet in &crew {
        let count_complete = || {
            anyhow::Ok(tablet.client.list_sessions()?.iter().filter(|session| session.is_complete).count())
        };
        wait_until(POLL_INTERVAL, || Ok(count_complete()? + 1 == crew.len()))?;
    }
    let conditions = testbed.create_satellite_link(0);
    let links = crew.iter().map(|_| archive.open_link(conditions.clone())).collect::<Result<Vec<_>>>()?;
    let start = Instant::now();
    let result = thread::scope(|scope| {
        let pairs = crew.iter().zip(&links);
        let meetings: Vec<_> =
            pairs.map(|(tablet, link)| scope.spawn(move || tablet.try_meet(link, relay))).collect();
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
            anyhow::ensure!(
                report.current_after_ms.is_some(),
                "a tablet did not become current: {:?}",
                report.error
            );
        }
        waited.map(|()| result)
    })?;
    crew.iter().try_for_each(|tablet| tablet.check_boards(&archive).map(drop))?;
    Ok(result)
}
