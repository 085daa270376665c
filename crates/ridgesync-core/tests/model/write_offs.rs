//! Executions that lose any number of disks, and write off entries that are lost or only late.
//!
//! The causal order through a written-off entry is lost. Additions still count once in every state, and in the end
//! all devices show the same whole transactions.

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use ridgesync_core::{Delivery, DotRange, Notice, SignedNotice};

use crate::execution::Execution;
use crate::oracle::{Transactions, read_witnesses};

pub fn run_execution(seed: u64) {
    run_execution_with(seed, Execution::run_action);
}

pub fn run_execution_with(seed: u64, mut run_action: impl FnMut(&mut Execution)) {
    let mut execution = Execution::new(seed);
    let devices = &execution.network.devices;
    let archives: Vec<usize> = (0..devices.len()).filter(|index| devices[*index].config.is_archive).collect();
    if archives.is_empty() {
        return;
    }
    execution.network.oracle.is_order_lost = true;
    let mut write_offs = Vec::new();
    for _ in 0..execution.random.random_range(100..900) {
        run_action(&mut execution);
        let archive = *archives.choose(&mut execution.random).unwrap();
        match execution.random.random_range(0..1_000) {
            0..8 => write_offs.extend(execution.write_off_late_entry(archive)),
            8..12 if execution.destroyed.is_none() => execution.has_lost_disk = false,
            12..14 => execution.lose_disk(archive),
            _ => {}
        }
    }
    for round in 0.. {
        (0..3).for_each(|_| execution.meet_all_pairs());
        let archive = &execution.network.devices[archives[0]].replica;
        let missing = archive.view().get_status(archive.store()).unwrap().missing;
        if missing.is_empty() {
            break;
        }
        assert!(round < 20, "{}: still missing {missing:?}", execution.network.label);
        for range in missing {
            let range = DotRange { last: range.last.sequence, ..range.first.into() };
            let archive = &execution.network.devices[archives[0]].replica;
            archive.view().check_write_off(archive.store(), range).unwrap();
            execution.write_off(archives[0], range);
            write_offs.push(range);
        }
    }
    execution.check_whole_transactions(&write_offs);
}

impl Execution {
    /// Writes off a transaction that `archive` lacks, whether or not a copy survives.
    fn write_off_late_entry(&mut self, archive: usize) -> Option<DotRange> {
        let view = self.network.devices[archive].replica.view();
        let late = self.dots.iter().copied().filter(|dot| !view.visible_cut().contains(*dot));
        let range = late.choose(&mut self.random)?.into();
        self.write_off(archive, range);
        Some(range)
    }

    fn write_off(&mut self, archive: usize, range: DotRange) {
        let notice = SignedNotice { notice: Notice::WriteOff { range }, signature: Vec::new() };
        self.network.ingest_and_advance(archive, vec![Delivery::Notices(vec![notice])]);
    }

    fn check_whole_transactions(&mut self, write_offs: &[DotRange]) {
        let survivors = self.list_devices();
        let mut expected = Transactions::new();
        let write_offs = ridgesync_core::DotSet::from_iter(write_offs.iter().copied());
        for &device in &survivors {
            let holder = &self.network.devices[device];
            expected.extend(read_witnesses(&holder.replica.view()).into_values().flatten());
            // A transaction stays if its author's disk has survived, or if no write-off names it.
            expected.extend(holder.observed.iter().filter(|index| {
                let dot = self.dots[**index];
                !write_offs.contains(dot)
                    || (dot.writer.device() == holder.config.device && !self.restored.contains(&device))
            }));
        }
        self.check_boards(&expected);
        for device in survivors {
            let replica = &self.network.devices[device].replica;
            let status = replica.view().get_status(replica.store()).unwrap();
            for (board, witnesses) in read_witnesses(&replica.view()) {
                let has_supply = replica.view().boards()[&board].get_item(board, "supply").is_some();
                assert!(
                    has_supply || witnesses.is_empty(),
                    "{}: the additions on {board} are hidden",
                    self.network.label
                );
            }
            assert_eq!(status.held_back_count, 0, "{}, device {device}: {status:?}", self.network.label);
        }
    }
}
