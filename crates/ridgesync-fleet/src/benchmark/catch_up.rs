//! The main job: a tablet that has been offline catches up over the satellite link.

use anyhow::{Result, ensure};

use super::table::Table;
use super::testbed::{MEGABYTE, SATELLITE_BYTES_PER_S, Testbed, to_milliseconds};
use crate::prepare::GATEWAY_NAME;

/// The tablets meet one archive in turn, so each also receives what the earlier ones uploaded.
pub(super) fn measure_catch_ups(testbed: &Testbed, tablet_names: &[String]) -> Result<Table> {
    let mut table =
        Table::new(format!("Catch-up over {}, relay {}", testbed.describe_satellite_link(), testbed.relay));
    let archive = testbed.start_archive()?;
    eprintln!("The archive started in {:.1?}", archive.start_duration);
    for (index, name) in tablet_names.iter().enumerate() {
        let tablet = testbed.start_device(name)?;
        let read_usage = || [&tablet, &archive].map(|device| device.process.read_usage());
        let before = read_usage();
        let catch_up = testbed.run_catch_up(&tablet, &archive, index)?;
        let after = read_usage();
        let repair_meeting_count = tablet.check_boards(&archive)?;
        eprintln!("{name}: {} B in {:.1} s", catch_up.bytes, catch_up.duration_s);
        let (meeting, tablet_cpu_ms) =
            (&catch_up.meeting, to_milliseconds(after[0].cpu_time - before[0].cpu_time));
        let cells = [
            ("bytes", catch_up.bytes),
            ("s", catch_up.duration_s),
            ("s beyond link rate", catch_up.duration_s - catch_up.bytes / SATELLITE_BYTES_PER_S as f64),
            ("meeting bytes", meeting.bytes),
            ("meeting s", meeting.duration_s),
            ("uploaded", meeting.report.bytes_sent as f64),
            ("entries received", meeting.report.entries_received as f64),
            ("tablet CPU ms", tablet_cpu_ms),
            ("us per entry", tablet_cpu_ms * 1e3 / meeting.report.entries_received as f64),
            ("tablet peak MB", after[0].peak_memory_bytes as f64 / MEGABYTE),
            ("archive CPU ms", to_milliseconds(after[1].cpu_time - before[1].cpu_time)),
            ("archive peak MB", after[1].peak_memory_bytes as f64 / MEGABYTE),
            ("repair meetings", repair_meeting_count as f64),
        ];
        table.add_row(name, &cells);
    }
    Ok(table.with_summary())
}

/// The tablets catch up in turn from the archive. Then their copies do from the gateway, which meets the archive after
/// each of them, as on a live uplink. On an unshaped link the bytes include the relay data that arrives while a tablet
/// applies its catch-up.
pub(super) fn measure_gateway(testbed: &Testbed, tablet_names: &[String]) -> Result<Table> {
    let mut from_archive = Vec::new();
    let archive = testbed.start_archive()?;
    for (index, name) in tablet_names.iter().enumerate() {
        from_archive.push(testbed.run_catch_up(&testbed.start_device(name)?, &archive, index)?);
    }
    drop(archive);
    let (archive, gateway) = (testbed.start_archive()?, testbed.start_device(GATEWAY_NAME)?);
    let uplink = gateway.run_meeting(&archive, testbed.create_satellite_link(0), true)?;
    let mut table = Table::new(format!(
        "Catch-up from a gateway over {}; the gateway's own meeting with the archive took {} B",
        testbed.describe_satellite_link(),
        uplink.bytes
    ));
    let (archived, mut tablets) = (archive.read_cut()?, Vec::new());
    for ((index, name), expected) in tablet_names.iter().enumerate().zip(from_archive) {
        let tablet = testbed.start_device(name)?;
        let actual = testbed.run_until_current(&tablet, &gateway, index)?;
        gateway.run_meeting(&archive, testbed.create_satellite_link(0), true)?;
        ensure!(
            archived.is_subset(&tablet.read_cut()?),
            "the gateway did not bring tablet {name:?} up to date"
        );
        let cells = [
            ("bytes", actual.bytes),
            ("from the archive", expected.bytes),
            ("bytes ratio", actual.bytes / expected.bytes),
            ("s", actual.duration_s),
            ("s ratio", actual.duration_s / expected.duration_s),
        ];
        table.add_row(name, &cells);
        tablets.push(tablet);
    }
    tablets.iter().try_for_each(|tablet| tablet.check_boards(&archive).map(drop))?;
    Ok(table.with_summary())
}
