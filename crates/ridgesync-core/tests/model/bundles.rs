//! Executions in which any device imports any bundle that any device has exported, however old, and any number of times.

use rand::Rng;
use rand::seq::IndexedRandom;
use ridgesync_core::{BoardSet, BundleImport, BundleOutcome};

use crate::execution::Execution;
use crate::network::Network;
use crate::write_offs;

pub fn run_execution(seed: u64) {
    let (mut execution, mut bundles) = (Execution::new(seed), Vec::new());
    for _ in 0..execution.random.random_range(100..900) {
        execution.run_action_with_bundles(&mut bundles);
    }
    execution.check_delivery();
    // Each is older than all that the devices show.
    for bundle in bundles.iter().rev().take(8) {
        let device = *execution.list_devices().choose(&mut execution.random).unwrap();
        execution.network.import_bundle(device, bundle);
    }
    execution.check_delivery();
}

pub fn run_execution_with_write_offs(seed: u64) {
    let mut bundles = Vec::new();
    write_offs::run_execution_with(seed, |execution| execution.run_action_with_bundles(&mut bundles));
}

impl Execution {
    fn run_action_with_bundles(&mut self, bundles: &mut Vec<Vec<u8>>) {
        let device = *self.list_devices().choose(&mut self.random).unwrap();
        let bundle = match self.random.random_range(0..100) {
            0..5 => {
                let probability = *[0.0, 0.7, 1.0].choose(&mut self.random).unwrap();
                let boards = self.boards.iter().copied().filter(|_| self.random.random_bool(probability));
                return bundles.push(self.network.export_bundle(device, &boards.collect()));
            }
            5..10 => bundles.last(),
            10..14 => bundles.choose(&mut self.random),
            _ => return self.run_action(),
        };
        bundle.into_iter().for_each(|bundle| _ = self.network.import_bundle(device, bundle));
    }
}

impl Network {
    /// Leaves out those of `boards` that `device` cannot export.
    pub fn export_bundle(&mut self, device: usize, boards: &BoardSet) -> Vec<u8> {
        self.ingest_and_advance(device, self.devices[device].replica.view().prepare_bundle());
        let (replica, now) = (&self.devices[device].replica, self.get_time(device));
        let boards = boards.intersection(&replica.view().list_exportable_boards());
        replica.view().export_bundle(replica.store(), &boards, None, &Default::default(), now).unwrap().0
    }

    pub fn import_bundle(&mut self, device: usize, bundle: &[u8]) -> BundleOutcome {
        let view = self.devices[device].replica.view();
        let mut import = BundleImport::decode(bundle, &view, self.get_time(device)).unwrap();
        self.ingest_and_advance(device, std::mem::take(&mut import.deliveries));
        import.describe_outcome(&self.devices[device].replica.view())
    }
}
