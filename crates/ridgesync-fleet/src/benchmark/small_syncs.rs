//! The cost of a meeting in which little or nothing is new.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use ridgesync::PeerConfig;

use super::table::{Table, compute_quantile};
use super::testbed::{Device, SATELLITE_ROUND_TRIP, Testbed, to_milliseconds, wait_until};
use crate::run::{LinkConditions, Proxy};

const EDIT_COUNT: usize = 5;
const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// Measures the first of `tablet_names`.
pub(super) fn measure_small_syncs(testbed: &Testbed, tablet_names: &[String]) -> Result<Table> {
    let mut table = Table::new(format!("Small syncs over {}", testbed.describe_satellite_link()));
    let (archive, mut tablet) = (testbed.start_archive()?, testbed.start_device(&tablet_names[0])?);
    tablet.run_meeting(&archive, LinkConditions::default(), false)?;
    tablet.check_boards(&archive)?;
    for (label, restarts) in
        [("first reconnect", false), ("second reconnect", false), ("reconnect after a restart", true)]
    {
        if restarts {
            let command = tablet.process.command().clone();
            tablet.process.stop()?;
            tablet = Device::start(&command)?;
        }
        let meeting = tablet.run_meeting(&archive, testbed.create_satellite_link(0), testbed.relay)?;
        table.add_row(label, &[("bytes", meeting.bytes), ("ms", meeting.duration_s * 1e3)]);
    }

    let tasks = tablet.create_tasks(EDIT_COUNT)?;
    let link = archive.open_link(testbed.create_satellite_link(0))?;
    tablet.client.change_peers(
        &[PeerConfig {
            relay: testbed.relay,
            metered: link.is_metered(),
            ..PeerConfig::new(link.address().to_string())
        }],
        &[],
    )?;
    wait_until(POLL_INTERVAL, || {
        Ok(tablet.client.list_sessions()?.iter().any(|session| session.is_complete))
    })?;
    for (direction, author, reader) in
        [("tablet to archive", &tablet, &archive), ("archive to tablet", &archive, &tablet)]
    {
        let (mut byte_counts, mut delays_ms) = (Vec::new(), Vec::new());
        let get_cursor = || anyhow::Ok(reader.client.list_items(tasks[0].0, &Default::default())?.cursor);
        for task in &tasks {
            let (initial_bytes, initial_cursor) = (wait_for_silence(&link), get_cursor()?);
            author.commit_edit(task)?;
            let start = Instant::now();
            wait_until(POLL_INTERVAL, || Ok(get_cursor()? != initial_cursor))?;
            delays_ms.push(to_milliseconds(start.elapsed()));
            byte_counts.push((wait_for_silence(&link) - initial_bytes) as f64);
        }
        for (statistic, quantile) in [("median", 0.5), ("maximum", 1.0)] {
            let [bytes, delay_ms] =
                [&byte_counts, &delays_ms].map(|values| compute_quantile(values.clone(), quantile));
            table.add_row(
                &format!("live edit, {direction}, {statistic}"),
                &[("bytes", bytes), ("ms", delay_ms)],
            );
        }
    }
    Ok(table)
}

/// Waits until `link` has carried nothing for a round trip, and returns its byte count.
fn wait_for_silence(link: &Proxy) -> u64 {
    loop {
        let byte_count = link.byte_count();
        thread::sleep(SATELLITE_ROUND_TRIP);
        if link.byte_count() == byte_count {
            return byte_count;
        }
    }
}
