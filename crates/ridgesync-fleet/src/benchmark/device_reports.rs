//! What it costs a catch-up to carry other devices' reports to the archive.

use std::time::SystemTime;

use anyhow::{Result, ensure};
use rand::SeedableRng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use ridgesync_core::local::apply_deliveries;
use ridgesync_core::{BoardId, DeviceId, Time};

use super::table::Table;
use super::testbed::{Device, Testbed};
use crate::run::NodeCommand;

/// The most that a tablet keeps.
const CARRIED_REPORT_COUNT: u32 = 256;
const REPORTED_BOARD_COUNT: usize = 400;
/// Above the devices of any scenario.
const FIRST_CARRIED_DEVICE: u32 = 200_000;

/// The tablets meet one archive in turn. Then their copies, which carry reports, meet a copy of it.
pub(super) fn measure_device_reports(testbed: &Testbed, tablet_names: &[String]) -> Result<Table> {
    let (archive, mut without_reports) = (testbed.start_archive()?, Vec::new());
    for (index, name) in tablet_names.iter().enumerate() {
        without_reports.push(testbed.run_catch_up(&testbed.start_device(name)?, &archive, index)?);
    }
    drop(archive);
    let archive = testbed.start_archive()?;
    let mut table = Table::new(format!(
        "Catch-up over {} with {CARRIED_REPORT_COUNT} carried reports, against none",
        testbed.describe_satellite_link()
    ));
    for ((index, name), baseline) in tablet_names.iter().enumerate().zip(without_reports) {
        let directory = testbed.copy_data_directory(name)?;
        let first_device = FIRST_CARRIED_DEVICE + index as u32 * CARRIED_REPORT_COUNT;
        let mut replica = ridgesync::open_replica(&directory)?;
        let boards = Vec::from_iter(replica.view().list_boards().into_iter().map(|board| board.id));
        store_reports(
            &mut replica,
            (first_device..).take(CARRIED_REPORT_COUNT as usize).map(DeviceId),
            &boards,
        )?;
        drop(replica);
        let catch_up = testbed.run_catch_up(
            &Device::start(&NodeCommand::new(testbed.executable(), directory))?,
            &archive,
            index,
        )?;
        let devices = archive.client.list_devices(None)?;
        let delivered_count = devices.iter().filter(|status| status.device.0 >= first_device).count();
        ensure!(delivered_count > 0, "tablet {name:?} delivered no report");
        let cells = [
            ("bytes", catch_up.bytes),
            ("% added", 100.0 * (catch_up.bytes / baseline.bytes - 1.0)),
            ("meeting bytes", catch_up.meeting.bytes),
            ("% added to meeting", 100.0 * (catch_up.meeting.bytes / baseline.meeting.bytes - 1.0)),
            ("reports delivered", delivered_count as f64),
        ];
        table.add_row(name, &cells);
    }
    Ok(table.with_summary())
}

/// Gives `replica` a report from each of `devices`, named `device-INDEX`, with a random choice of `boards`.
pub(super) fn store_reports(
    replica: &mut ridgesync_core::Replica<ridgesync::DiskStore>,
    devices: impl Iterator<Item = DeviceId>,
    boards: &[BoardId],
) -> Result<()> {
    let (view, mut random) = (replica.view(), ChaCha8Rng::seed_from_u64(1));
    let now_s = SystemTime::UNIX_EPOCH.elapsed()?.as_secs();
    let reports = devices.map(|device| {
        let boards = boards.choose_multiple(&mut random, REPORTED_BOARD_COUNT).copied().collect();
        view.create_report(device, format!("device-{}", device.0), boards, now_s)
    });
    apply_deliveries(replica, reports.collect(), Time { wall_s: now_s, monotonic_ms: 0 })?;
    Ok(())
}
