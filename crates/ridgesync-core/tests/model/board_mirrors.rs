//! Executions in which tablets lose their state, and continue from their board mirrors and their whole entries.

use std::collections::BTreeSet;

use rand::Rng;
use ridgesync_core::items::{BoardState, Slot};
use ridgesync_core::store::StoreReader;
use ridgesync_core::{Delivery, MemoryStore, RecoveryState, Replica, View};

use crate::execution::Execution;

pub fn run_execution(seed: u64) {
    let mut execution = Execution::new(seed);
    // A restore would replace the board mirror too.
    execution.has_lost_disk = true;
    let mut mirrors = vec![(None, Vec::new()); execution.network.devices.len()];
    for _ in 0..execution.random.random_range(100..400) {
        execution.run_action();
        execution.update_mirrors(&mut mirrors);
    }
    execution.check_delivery();
}

impl Execution {
    /// Appends an update to the mirror of each tablet, given with its last view, and rebuilds some tablets from theirs.
    pub fn update_mirrors(&mut self, mirrors: &mut [(Option<View>, Vec<Vec<u8>>)]) {
        for (index, (previous, records)) in mirrors.iter_mut().enumerate() {
            let view = self.network.devices[index].replica.view();
            if view.is_archive() {
                continue;
            }
            view.encode_board_update(previous.as_ref(), &mut |record| records.push(record.to_vec()));
            *previous = Some(view);
            if self.random.random_bool(0.005) {
                self.rebuild_tablet(index, &Vec::from_iter(records.iter().map(Vec::as_slice)));
            }
        }
    }

    fn rebuild_tablet(&mut self, index: usize, records: &[&[u8]]) {
        let (device, now) = (&self.network.devices[index], self.network.get_time(index));
        let (view, mirrored) =
            (device.replica.view(), View::decode_board_updates(device.config.device, records).unwrap());
        assert_eq!((mirrored.visible_cut(), mirrored.cursor()), (view.visible_cut(), view.cursor()));
        let copy: RecoveryState = view.list_recovery_records(&RecoveryState::default()).into_iter().collect();
        let views = self.network.devices.iter().map(|device| device.replica.view());
        let known_dots =
            views.fold(ridgesync_core::DotSet::new(), |dots, view| dots.union(view.visible_cut()));
        let mut entries = Vec::new();
        device
            .replica
            .store()
            .scan_dots(&known_dots, &mut |entry| entries.extend(entry.is_whole().then(|| entry.to_entry())))
            .unwrap();
        let config = ridgesync_core::ReplicaConfig { seed: !device.config.seed, ..device.config };
        let mut replica = Replica::open_from_view(config, MemoryStore::new(), &mirrored).unwrap();
        replica.begin_recovery(&copy, now).unwrap();
        replica.ingest(Delivery::Recovered(entries), now).unwrap();
        [None, Some(&copy)].into_iter().try_for_each(|copy| replica.finish_recovery(copy, now)).unwrap();
        replica.flush().unwrap();
        // A recovery repairs the due slots, which changes each slot with one of their ids.
        let due_ids = BTreeSet::from_iter(view.boards().values().flat_map(|slots| slots.due_items()));
        let rebuilt = replica.view();
        for &board in &self.boards {
            let Ok(expected) = view.get_board(board) else { continue };
            let actual = rebuilt.get_board(board).unwrap();
            // The repair can also pass the plain id to a slot that had a suffix.
            let list_other_slots = |slots: &BoardState| {
                let is_repaired = |slot: &&Slot| {
                    due_ids.contains(expected.get_slot_by_key(slot.key()).unwrap_or(slot).id())
                };
                let encode_slot =
                    |slot: &Slot| match due_ids.contains(str::from_utf8(slot.id_bytes()).unwrap()) {
                        true => slot.with_suffix(false).as_bytes().to_vec(),
                        false => slot.as_bytes().to_vec(),
                    };
                Vec::from_iter(slots.slots().filter(|slot| !is_repaired(slot)).map(encode_slot))
            };
            assert_eq!(list_other_slots(actual), list_other_slots(expected), "board {board}");
            if !actual.slots().any(|slot| due_ids.contains(slot.id())) {
                assert_eq!(actual, expected);
            }
        }
        self.network.restart(index, replica.into_store());
    }
}
