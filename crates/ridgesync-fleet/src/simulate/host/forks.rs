//! Creating an archive's forks, and merging what they have received.

use ridgesync_core::{Delivery, DeviceId, Download};

use super::{Host, open_replica};
use crate::history::Traffic;
use crate::simulate::environment::Environment;
use crate::simulate::store::SimulatedStore;
use crate::simulate::time::NEVER;

/// What an archive must take over from one of its forks.
#[derive(Default)]
pub struct ForkLog {
    pub(super) deliveries: Vec<Delivery>,
    pub(super) traffic: Vec<Traffic>,
}

impl<'a> Host<'a> {
    /// What a fork of the archive with `index` has before its start and after its end.
    pub fn create_placeholder(environment: &'a Environment<'a>, index: usize) -> Self {
        let id = DeviceId(index as u32);
        let store = SimulatedStore::new(environment.shared_log.clone(), false);
        let replica = open_replica(environment, (index, 0), id, store).expect("an empty store has no faults");
        Self::new(environment, index, replica, &[])
    }

    /// Repairs what is due, and returns the host of the fork with `device_index`.
    pub fn create_fork(&mut self, device_index: usize) -> Self {
        self.ingest_deliveries(vec![Delivery::Download(DeviceId::MAX, Download::Idle)]);
        let seed = self.environment.derive_seed((device_index, 0));
        let replica = self.replica.fork(self.replica.store().fork(), seed);
        // The receipt for the repairs reaches only the fork. Without it, later responses would all repeat them.
        self.ingest_deliveries(vec![Delivery::PeerStores(self.replica.view().visible_cut().clone())]);
        let fork = Self::new(self.environment, self.index, replica, &[]);
        Self { now: self.now, next_maintenance: NEVER, fork_log: Some(ForkLog::default()), ..fork }
    }

    /// Drops the replica of this fork.
    pub fn finish_fork(&mut self) -> ForkLog {
        let placeholder = Self::create_placeholder(self.environment, self.index);
        std::mem::replace(self, placeholder).fork_log.expect("a fork is detached in its first task")
    }

    pub fn merge_fork(&mut self, mut log: ForkLog) {
        log.deliveries.push(Delivery::Download(DeviceId::MAX, Download::Idle));
        self.ingest_deliveries(log.deliveries);
        log.traffic.into_iter().for_each(|traffic| self.record_traffic(traffic));
        self.record_read();
    }
}
