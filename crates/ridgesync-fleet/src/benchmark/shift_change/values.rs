//! Checks what the tablets show: when they report that they are current, and at the end.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use rayon::prelude::*;
use ridgesync::http::types::ReadRequest;
use ridgesync_core::DotSet;

use super::super::testbed::Device;
use super::fleet::Fleet;

/// The cuts that are read during a run have at most this many writers in all, so that reading them costs little CPU time.
const MAX_READ_WRITER_COUNT: usize = 4_000_000;
const COMPARISON_INTERVAL: Duration = Duration::from_millis(500);

/// Checks that a tablet that reports being current shows every transaction that the archive had at the start.
pub(super) struct CurrentCheck {
    initial_cut: DotSet,
    /// One tablet in this many is checked.
    interval: usize,
}

impl CurrentCheck {
    pub fn new(fleet: &Fleet) -> Result<Self> {
        let initial_cut = fleet.archives[0].get_device()?.read_cut()?;
        let interval =
            (initial_cut.count_ranges() * fleet.tablets.len()).div_ceil(MAX_READ_WRITER_COUNT).max(1);
        Ok(Self { initial_cut, interval })
    }

    pub fn check_tablet(&self, index: usize, tablet: &Device) -> Result<()> {
        ensure!(
            !index.is_multiple_of(self.interval) || self.initial_cut.is_subset(&tablet.read_cut()?),
            "it reports being current, but lacks transactions that the archive had at the start"
        );
        Ok(())
    }
}

/// Waits until the archives have every tablet's transactions, and all devices show the same items on their boards.
pub(super) fn wait_until_settled(fleet: &Fleet, deadline: Instant) -> Result<()> {
    while let Some(difference) = find_difference(fleet)? {
        if Instant::now() > deadline {
            bail!("the fleet has not settled within --timeout-s: {difference}");
        }
        thread::sleep(COMPARISON_INTERVAL);
    }
    Ok(())
}

/// The cheap comparisons come first, since they run while the archives still work.
fn find_difference(fleet: &Fleet) -> Result<Option<String>> {
    let request = ReadRequest { hashes_only: true, ..Default::default() };
    let archive = fleet.archives[0].get_device()?;
    let cut = archive.read_cut()?;
    let unarchived = find_device(fleet.tablets.par_iter(), |tablet| {
        Ok(tablet.client.get_status()?.replica.unarchived_count > 0)
    })?;
    if let Some(name) = unarchived {
        return Ok(Some(format!("{name} has unarchived transactions")));
    }
    let expected = archive.client.read(&request)?.boards;
    let other_archives =
        fleet.archives[1..].iter().map(|other| other.get_device()).collect::<Result<Vec<_>>>()?;
    let differing = find_device(fleet.tablets.par_iter().chain(other_archives), |device| {
        let actual = device.client.read(&request)?.boards;
        Ok(actual.is_empty() || actual.iter().any(|(board, content)| expected.get(board) != Some(content)))
    })?;
    if let Some(name) = differing {
        return Ok(Some(format!("{name} does not show the archive's values")));
    }
    Ok((archive.read_cut()? != cut).then(|| "the archive's transactions still change".into()))
}

/// The name of any of `devices` for which `predicate` holds.
fn find_device<'a>(
    devices: impl ParallelIterator<Item = &'a Device>,
    predicate: impl Fn(&Device) -> Result<bool> + Sync,
) -> Result<Option<String>> {
    let get_name =
        |device: &Device| predicate(device).map(|holds| holds.then(|| device.get_name())).transpose();
    devices.find_map_any(get_name).transpose()
}
