//! Bulk transfers to a current tablet: snapshots of boards that it joins, and relay data.

use std::time::Duration;

use anyhow::{Result, ensure};
use ridgesync::http::types::ReadRequest;
use ridgesync_core::{BoardStatus, DeviceId};

use super::table::Table;
use super::testbed::{Device, MEGABYTE, Testbed};
use crate::run::{LinkConditions, NodeCommand};

const JOINED_BOARD_COUNT: usize = 400;
const ZSTD_LEVEL: i32 = 19;
const WIFI_BYTES_PER_S: u64 = 2_500_000;
const WIFI_ROUND_TRIP: Duration = Duration::from_millis(5);

/// The first of `tablet_names` joins the first boards that it does not hold.
pub(super) fn measure_joins(testbed: &Testbed, tablet_names: &[String]) -> Result<Table> {
    let (archive, tablet) = (testbed.start_archive()?, testbed.start_device(&tablet_names[0])?);
    tablet.run_meeting(&archive, LinkConditions::default(), false)?;
    tablet.check_boards(&archive)?;
    let absent_boards =
        tablet.client.list_boards()?.into_iter().filter(|board| board.state == BoardStatus::Absent);
    let boards: Vec<_> = absent_boards.map(|board| board.id).take(JOINED_BOARD_COUNT).collect();
    ensure!(!boards.is_empty(), "tablet {:?} holds every board", tablet_names[0]);
    tablet.client.change_replica_set(&boards, &[])?;
    let meeting = tablet.run_meeting(&archive, testbed.create_satellite_link(0), testbed.relay)?;
    let joined =
        tablet.client.read(&ReadRequest { boards: Some(boards.clone()), ..Default::default() })?.boards;
    tablet.check_boards(&archive)?;
    let data_directory = tablet.process.command().data_directory.clone();
    tablet.process.stop()?;
    let view = ridgesync::open_replica(&data_directory)?.view();
    let states = boards.iter().map(|board| &view.boards()[board]);
    let departure_count = states.map(|state| state.slot_count() - state.count_items()).sum::<usize>() as f64;
    let items: Vec<_> = joined.values().map(|content| &content.items).collect();
    let compressed_length = zstd::bulk::compress(&serde_json::to_vec(&items)?, ZSTD_LEVEL)?.len() as f64;
    let mut table = Table::new(format!("Joining boards over {}", testbed.describe_satellite_link()));
    let cells = [
        ("boards", items.len() as f64),
        ("items", items.iter().map(|items| items.len() as f64).sum()),
        ("departures", departure_count),
        ("bytes", meeting.bytes),
        ("s", meeting.duration_s),
        ("JSON, zstd -19", compressed_length),
        ("ratio", meeting.bytes / compressed_length),
        ("excess B per departure", (meeting.bytes - compressed_length) / departure_count),
    ];
    table.add_row(&tablet_names[0], &cells);
    Ok(table)
}

/// The tablet joins the archive's last board without relay data, and then meets the archive with it.
pub(super) fn measure_new_tablet(testbed: &Testbed) -> Result<Table> {
    let archive = testbed.start_archive()?;
    let tablet =
        Device::start(&NodeCommand::new(testbed.executable(), testbed.enroll_tablet(DeviceId::MAX)?))?;
    tablet.client.change_replica_set(archive.list_active_boards()?.last().copied().as_slice(), &[])?;
    let mut table = Table::new(format!("A new tablet over {}", testbed.describe_satellite_link()));
    for (label, relay) in [("the cut and one board", false), ("the names of all boards", true)] {
        let meeting = tablet.run_meeting(&archive, testbed.create_satellite_link(0), relay)?;
        let peak_megabytes = tablet.process.read_usage().peak_memory_bytes as f64 / MEGABYTE;
        table.add_row(
            label,
            &[("bytes", meeting.bytes), ("s", meeting.duration_s), ("tablet peak MB", peak_megabytes)],
        );
    }
    tablet.check_boards(&archive)?;
    Ok(table)
}

pub(super) fn measure_relay_downloads(testbed: &Testbed, tablet_name: &str) -> Result<Table> {
    let mut table = Table::new("A current courier downloads the fleet's relay data");
    let wifi = LinkConditions::shaped(WIFI_BYTES_PER_S, WIFI_ROUND_TRIP);
    for (label, conditions) in [("Wi-Fi, 2.5 MB/s", wifi), ("loopback", LinkConditions::default())] {
        let mut command = testbed.create_command(tablet_name)?;
        command.arguments.push("--courier".to_owned());
        let (archive, tablet) = (testbed.start_archive()?, Device::start_prepared(&command)?);
        tablet.run_meeting(&archive, LinkConditions::default(), false)?;
        let read_cpu_times = || [&tablet, &archive].map(|device| device.process.read_usage().cpu_time);
        let start_cpu_times = read_cpu_times();
        let meeting = tablet.run_meeting(&archive, conditions, true)?;
        let cpu_times = read_cpu_times();
        let (usage, entry_count) = (tablet.process.read_usage(), meeting.report.entries_received as f64);
        tablet.check_boards(&archive)?;
        let cells = [
            ("entries", entry_count),
            ("MB", meeting.bytes / MEGABYTE),
            ("s", meeting.duration_s),
            ("MB/s", meeting.bytes / MEGABYTE / meeting.duration_s),
            ("entries/s", entry_count / meeting.duration_s),
            ("tablet CPU s", (cpu_times[0] - start_cpu_times[0]).as_secs_f64()),
            ("archive CPU s", (cpu_times[1] - start_cpu_times[1]).as_secs_f64()),
            ("tablet peak MB", usage.peak_memory_bytes as f64 / MEGABYTE),
        ];
        table.add_row(label, &cells);
    }
    Ok(table)
}
