//! Gives every device its boards at time 0, without sessions. Tablets share the boards' memory.

use anyhow::Result;
use rayon::prelude::*;
use ridgesync_core::{DeviceId, Replica, ReplicaConfig};

use super::environment::Environment;
use super::host::{Host, open_replica};
use super::store::SimulatedStore;
use crate::prepare::InitialBoards;
use crate::scenario::{EventKind, Fault};

/// The hosts of all devices, by index.
pub fn create_hosts<'a>(environment: &'a Environment<'a>, initial: &InitialBoards) -> Result<Vec<Host<'a>>> {
    let (scenario, options) = (environment.scenario, environment.options);
    let mut persistence =
        vec![options.disk_faults > 0 || options.storage_report.is_some(); scenario.devices.len()];
    for event in &scenario.events {
        if let EventKind::Fault { device, fault: Fault::Kill { .. } | Fault::Backup } = event.kind {
            persistence[device] = true;
        }
    }
    let create_store = |is_persistent| SimulatedStore::new(environment.shared_log.clone(), is_persistent);
    let mut source = Replica::open(ReplicaConfig::new(DeviceId::MAX, true, 0), create_store(false))?;
    initial.load_archive(scenario, &mut source)?;
    let source = source.view();
    let create_host = |(index, boards): (usize, &Vec<usize>)| {
        let id = DeviceId(index as u32);
        let mut replica = open_replica(environment, (index, 0), id, create_store(persistence[index]))?;
        if scenario.devices[index].archive {
            initial.load_archive(scenario, &mut replica)?;
        } else {
            initial.load_tablet(scenario, &mut replica, boards, &source)?;
        }
        replica.share_memory(&source);
        replica.flush()?;
        let mut host = Host::new(environment, index, replica, boards);
        host.recorder.record_retention(options.retention_s);
        Ok(host)
    };
    scenario.list_initial_boards().par_iter().enumerate().map(create_host).collect()
}
