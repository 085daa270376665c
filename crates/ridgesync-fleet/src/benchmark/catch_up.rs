//! The main job: a tablet that has been offline catches up over the satellite link.

use anyhow::Result;

use super::Table;
use super::testbed::{MEGABYTE, SATELLITE_BYTES_PER_S, Testbed, to_milliseconds};

/// The tablets meet one archive in turn, so each also receives what the earlier ones uploaded.
pub(super) fn measure_catch_ups(testbed: &Testbed, tablet_names: &[String], relay: bool) -> Result<Table> {
    let mut table = Table::new(format!("Catch-up over {}, relay {relay}", testbed.describe_satellite_link()));
    let archive = testbed.start_archive()?;
    eprintln!("The archive started in {:.1?}", archive.start_duration);
    for (index, name) in tablet_names.iter().enumerate() {
        let tablet = testbed.start_device(name)?;
        let read_usage = || [&tablet, &archive].map(|device| device.process.read_usage());
        let (link, before) = (testbed.create_satellite_link(index), read_usage());
        let meeting = if relay {
            tablet.meet_until_current(&archive, link)?
        } else {
            tablet.run_meeting(&archive, link, false)?
        };
        let after = read_usage();
        let repair_meeting_count = tablet.check_boards(&archive)?;
        eprintln!("{name}: {} B in {:.1} s", meeting.bytes, meeting.duration_s);
        let cells = [
            ("bytes", meeting.bytes),
            ("uploaded", meeting.report.bytes_sent as f64),
            ("entries received", meeting.report.entries_received as f64),
            ("s", meeting.duration_s),
            ("s to current", meeting.get_current_after_s()),
            ("s at link rate", meeting.bytes / SATELLITE_BYTES_PER_S as f64),
            ("tablet CPU ms", to_milliseconds(after[0].cpu_time - before[0].cpu_time)),
            ("tablet peak MB", after[0].peak_memory_bytes as f64 / MEGABYTE),
            ("archive CPU ms", to_milliseconds(after[1].cpu_time - before[1].cpu_time)),
            ("archive peak MB", after[1].peak_memory_bytes as f64 / MEGABYTE),
            ("repair meetings", repair_meeting_count as f64),
        ];
        table.add_row(name, &cells);
    }
    Ok(table.with_summary())
}
