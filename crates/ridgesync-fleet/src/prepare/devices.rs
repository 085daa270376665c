//! Enrolled data directories that hold a scenario's boards at time 0.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rayon::prelude::*;
use ridgesync::Enrollment;
use ridgesync_core::local::apply_deliveries;
use ridgesync_core::memory_store::MemoryStore;
use ridgesync_core::store::Store;
use ridgesync_core::{BoardId, Delivery, DeviceId, Entry, Replica, ReplicaConfig, Time, View};

use super::initial::InitialBoards;
use crate::scenario::Scenario;

/// Entries are ingested and flushed in batches of about this many bytes.
const BATCH_LENGTH: usize = 16 << 20;

/// Enrolls each `(device index, data directory)` of `devices` under its index, and gives it its boards of
/// time 0. Returns the id of each board, by index.
///
/// Machines that call this with the same scenario, authority and `start_wall_s` form one fleet. Each builds
/// only the boards that its own devices hold.
pub fn prepare_devices(
    scenario: &Scenario,
    devices: &[(usize, PathBuf)],
    fleet_directory: &Path,
    start_wall_s: u64,
) -> Result<Vec<BoardId>> {
    let boards_by_device = scenario.list_initial_boards();
    let mut is_needed = vec![false; scenario.boards.len()];
    for &board in devices.iter().flat_map(|(device, _)| &boards_by_device[*device]) {
        is_needed[board] = true;
    }
    let initial = InitialBoards::new_partial(scenario, start_wall_s, |board| is_needed[board])?;
    enroll_devices(scenario, devices, fleet_directory)?;
    let mut source = Replica::open(ReplicaConfig::new(DeviceId::MAX, true, 0), MemoryStore::default())?;
    initial.load_archive(scenario, &mut source)?;
    let source = source.view();
    devices.par_iter().try_for_each(|(device, directory)| {
        let prepare_device = || {
            let mut replica = ridgesync::open_replica(directory)?;
            if scenario.devices[*device].archive {
                initial.load_archive(scenario, &mut replica)?;
            } else {
                initial.load_tablet(scenario, &mut replica, &boards_by_device[*device], &source)?;
            }
            close_replica(replica)
        };
        prepare_device().with_context(|| format!("cannot prepare data directory {}", directory.display()))
    })?;
    Ok(initial.board_ids)
}

impl InitialBoards {
    /// The wall time of the scenario's second `at`.
    pub fn convert_time(&self, at: f64) -> Time {
        Time { wall_s: self.start_wall_s + at as u64, monotonic_ms: (at * 1e3) as u64 }
    }

    /// Gives an empty archive every board, as history that is past retention.
    pub fn load_archive<S: Store>(&self, scenario: &Scenario, archive: &mut Replica<S>) -> Result<()> {
        let now = self.convert_time(0.0);
        ingest_entries(archive, self.entries.clone(), now)?;
        apply_deliveries(archive, vec![self.list_names(scenario)], now)?;
        archive.compact(now)?;
        archive.flush()?;
        Ok(())
    }

    /// Gives an empty tablet the board directory, and `boards` (indexes) as `source` shows them. `source` is
    /// the view of an archive after [`InitialBoards::load_archive`].
    pub fn load_tablet<S: Store>(
        &self,
        scenario: &Scenario,
        tablet: &mut Replica<S>,
        boards: &[usize],
        source: &View,
    ) -> Result<()> {
        let now = self.convert_time(0.0);
        let boards: Vec<BoardId> = boards.iter().map(|&board| self.board_ids[board]).collect();
        tablet.change_replica_set(&boards, &[])?;
        apply_deliveries(
            tablet,
            [vec![self.list_names(scenario)], source.create_bootstrap(&boards)].concat(),
            now,
        )?;
        tablet.compact(now)?;
        tablet.flush()?;
        Ok(())
    }

    fn list_names(&self, scenario: &Scenario) -> Delivery {
        let names = scenario.boards.iter().map(|board| board.name.clone());
        Delivery::Names(self.board_ids.iter().copied().zip(names).collect())
    }
}

pub(super) fn enroll_devices(
    scenario: &Scenario,
    devices: &[(usize, PathBuf)],
    fleet_directory: &Path,
) -> Result<()> {
    let create_enrollment = |(index, directory): &(usize, PathBuf)| {
        let device = &scenario.devices[*index];
        let (name, is_archive) = (device.name.clone(), device.archive);
        (DeviceId(*index as u32), Enrollment { data_directory: directory.clone(), name, is_archive })
    };
    let enrollments: Vec<_> = devices.iter().map(create_enrollment).collect();
    Ok(ridgesync::enroll_devices_with_ids(fleet_directory, &enrollments)?)
}

/// Stores and shows `entries`, which are whole and in causal order.
pub(super) fn ingest_entries<S: Store>(
    archive: &mut Replica<S>,
    entries: Vec<Entry>,
    now: Time,
) -> Result<()> {
    let (mut batch, mut length) = (Vec::new(), 0);
    for entry in entries {
        length += entry.body.len();
        batch.push(entry);
        if length >= BATCH_LENGTH {
            apply_deliveries(archive, vec![Delivery::Entries(std::mem::take(&mut batch))], now)?;
            length = 0;
        }
    }
    apply_deliveries(archive, vec![Delivery::Entries(batch)], now)?;
    Ok(())
}

/// Leaves the data directory as a clean shutdown does.
pub(super) fn close_replica(mut replica: Replica<ridgesync::DiskStore>) -> Result<()> {
    replica.save()?;
    replica.flush()?;
    ridgesync::update_log_mirror(&replica)?;
    Ok(ridgesync::history::update_history_index(&replica)?)
}
