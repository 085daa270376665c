//! Runs the executions with epochs, and checks each epoch that an archive publishes.

use std::cell::Cell;
use std::collections::BTreeMap;

use rand::Rng;
use rand::seq::IndexedRandom;
use ridgesync_core::items::BoardMap;
use ridgesync_core::{Cut, DotSet, EpochId};

use crate::execution::Execution;
use crate::network::Network;

thread_local! {
    static USES_EPOCHS: Cell<bool> = const { Cell::new(false) };
}

/// Whether the devices that this thread creates use epochs.
pub fn uses_epochs() -> bool {
    USES_EPOCHS.get()
}

/// Calls `run_execution` with devices that use epochs.
pub fn run_with_epochs(run_execution: fn(u64), seed: u64) {
    USES_EPOCHS.set(true);
    run_execution(seed);
}

/// The epochs that archives have published.
#[derive(Default)]
pub struct EpochOracle {
    epochs: BTreeMap<EpochId, (Cut, BoardMap)>,
    /// The union of the archived cuts that archives have had.
    archived: DotSet,
    /// For each archive, its latest epoch at the last check.
    checked_ids: BTreeMap<usize, EpochId>,
}

impl Network {
    /// Call it after each call of a session, before its deliveries. In every other second it asks for an epoch, as a waiting request does.
    pub fn check_epochs(&mut self, index: usize) {
        let (device, label) = (&self.devices[index], &self.label);
        let Some(sealed) = device.hub.get_sealed_epochs() else { return };
        if (self.elapsed_ms / 1_000).is_multiple_of(2) {
            device.hub.request_epoch();
        }
        let latest = sealed.get_latest();
        if self.epochs.checked_ids.insert(index, latest.id()) == Some(latest.id()) {
            return;
        }
        if let Err(violation) = sealed.check_against_log(&device.replica.view(), device.replica.store()) {
            panic!("{label}, archive {index}: {violation}");
        }
        let archives = self.devices.iter().filter(|device| device.config.is_archive);
        self.epochs.archived = archives.fold(self.epochs.archived.clone(), |cut, device| {
            cut.union(device.replica.view().archived_cut())
        });
        assert!(
            sealed.compute_cut(latest).is_subset(&self.epochs.archived),
            "{label}: archive {index} has sealed an unarchived entry"
        );
        for epoch in sealed.list_epochs().rev().take(3).chain([sealed.get_first()]) {
            let build_board = |&board| (board, sealed.get_versions().build_board(board, epoch.number()));
            let boards =
                sealed.get_boards().keys().map(build_board).filter(|(_, slots)| slots.slot_count() > 0);
            let actual = (sealed.compute_cut(epoch), BoardMap::from_iter(boards));
            assert_eq!(
                sealed.find_latest_within(&actual.0).map(|found| sealed.compute_cut(found)).as_ref(),
                Some(&actual.0)
            );
            let expected = self.epochs.epochs.entry(epoch.id()).or_insert_with(|| actual.clone());
            assert!(
                actual == *expected,
                "{label}: epoch {} of archive {index} differs from another with its id",
                epoch.number()
            );
        }
    }
}

/// Archives often have a session with each other. In the end they must agree on an epoch with every archived entry.
pub fn run_execution(seed: u64) {
    let mut execution = Execution::new(seed);
    let devices = &execution.network.devices;
    let archives = Vec::from_iter((0..devices.len()).filter(|index| devices[*index].config.is_archive));
    for _ in 0..execution.random.random_range(100..900) {
        execution.run_action();
        let pair = Vec::from_iter(archives.choose_multiple(&mut execution.random, 2).copied());
        if pair.len() == 2 && execution.network.connections.len() < 5 && execution.random.random_bool(0.03) {
            execution.network.connect([pair[0], pair[1]], [true; 2], 2);
            execution.network.complete_last_connection();
        }
    }
    execution.check_delivery();
    let network = &mut execution.network;
    // A path, so that the ends learn of each other's epochs only through the middle.
    archives.windows(2).for_each(|pair| network.connect([pair[0], pair[1]], [true; 2], 2));
    if let [archive] = archives[..] {
        let tablet = (0..archive).find(|tablet| Some(*tablet) != execution.destroyed).unwrap();
        network.connect([tablet, archive], [true; 2], 2);
    }
    let requester = *archives.choose(&mut execution.random).unwrap();
    for _ in 0..100 {
        network.devices[requester].hub.request_epoch();
        for index in 0..network.connections.len() {
            (0..2).for_each(|side| _ = network.step_connection(index, side, usize::MAX).unwrap());
        }
        network.elapsed_ms += 100;
    }
    let expected = network.devices[requester].hub.get_sealed_epochs().expect("the sealer has started");
    let view = network.devices[requester].replica.view();
    let archived = view.visible_cut().intersection(view.archived_cut());
    assert_eq!(
        expected.compute_cut(expected.get_latest()).to_dots(),
        archived,
        "{}: epochs have stopped",
        network.label
    );
    for archive in archives {
        let id = network.devices[archive].hub.get_sealed_epochs().map(|sealed| sealed.get_latest().id());
        assert_eq!(
            id,
            Some(expected.get_latest().id()),
            "{}: archive {archive} has another chain",
            network.label
        );
    }
}
