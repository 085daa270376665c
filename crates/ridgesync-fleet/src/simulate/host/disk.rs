//! Backups, restores, wipes and damage of a device's disk, and the restart on it.

use std::collections::BTreeSet;

use ridgesync_core::store::StoreError;
use ridgesync_core::{Delivery, DeviceId, DotSet, Notice, SignedNotice};

use super::{Host, change_boards, open_replica};
use crate::history::Disk;
use crate::simulate::disk_faults::DiskEvent;
use crate::simulate::time::to_seconds;

impl Host<'_> {
    pub fn back_up_disk(&mut self) {
        self.recorder.record_backup(to_seconds(self.now));
        let store = self.next_disk.as_ref().map_or(self.replica.store(), |(_, store)| store);
        self.backup = Some((self.id, store.clone(), self.replica_set.clone()));
    }

    /// Makes the next start find the last backup.
    pub fn restore_disk(&mut self) {
        let (id, store, replica_set) =
            self.backup.clone().expect("a valid scenario has a backup before a restore");
        store.faults.change_damaged(|_| DotSet::new());
        (self.id, self.next_disk, self.replica_set) = (id, Some((Disk::Restored, store)), replica_set);
    }

    /// Makes the next start find an empty disk that is enrolled as `id`.
    pub fn wipe_disk(&mut self, id: DeviceId) {
        self.sent_requests.clear();
        (self.id, self.next_disk) = (id, Some((Disk::Wiped, self.replica.store().create_empty())));
    }

    /// Starts a new process, on a disk that works.
    pub fn restart_replica(&mut self) -> Result<(), StoreError> {
        self.replica.store().faults.inject_event(DiskEvent::Heal);
        let (disk, store) =
            self.next_disk.take().unwrap_or_else(|| (Disk::Kept, self.replica.store().clone()));
        self.start_count += 1;
        if disk != Disk::Kept {
            self.recorded_damage = DotSet::new();
        }
        self.replica = open_replica(self.environment, (self.index, self.start_count), self.id, store)?;
        let view = self.replica.view();
        let active = self.list_indexes(view.boards().keys());
        self.recorder.record_restart(to_seconds(self.now), disk, &active, view.visible_cut());
        self.recorder.record_identity(to_seconds(self.now), self.id);
        self.record_pending(active);
        self.recorded_cut = view.visible_cut().clone();
        if disk == Disk::Wiped && !self.is_archive() {
            let boards: Vec<_> =
                self.replica_set.iter().map(|&board| self.environment.board_ids[board]).collect();
            change_boards(&mut self.replica, &boards, &[])?;
        }
        self.ingest_deliveries(Vec::new());
        self.record_read();
        if disk == Disk::Restored {
            self.repeat_requests();
        }
        Ok(())
    }

    /// Damages one entry that an archive stores too. The save point keeps it out of the journal's replay,
    /// whose failure the node handles and the core does not.
    pub fn damage_entry(&mut self, index: usize) {
        if self.write_and_record(|replica, _| replica.save()) {
            let (view, store) = (self.replica.view(), self.replica.store());
            let candidates = store.list_dots().intersection(view.archived_cut());
            let index = index.checked_rem(candidates.count_dots() as usize);
            let chosen = index.and_then(|index| candidates.iter().nth(index)).into_iter().collect();
            store.faults.change_damaged(|damaged| damaged.union(&chosen));
            self.recorder.record_damage(to_seconds(self.now), &chosen);
            self.recorded_damage = self.recorded_damage.union(&chosen);
        }
    }

    /// Records the damaged entries that the last flush has removed or replaced.
    pub(super) fn record_damage_removal(&mut self) {
        if self.recorded_damage.is_empty() {
            return;
        }
        let removed = self.recorded_damage.difference(&self.replica.store().faults.get_damaged());
        if !removed.is_empty() {
            self.recorded_damage = self.recorded_damage.difference(&removed);
            self.recorder.record_damage_removal(to_seconds(self.now), &removed);
        }
    }

    /// Does what an operator does about a lost transaction, until the status names no other.
    pub fn write_off_missing_entries(&mut self) {
        let mut written_off = BTreeSet::new();
        while let Ok(status) = self.replica.view().get_status(self.replica.store())
            && let Some(missing) = status.missing.iter().find(|missing| written_off.insert(missing.first))
        {
            let range = self.recorder.record_write_off(to_seconds(self.now), missing);
            let notice = SignedNotice { notice: Notice::WriteOff { range }, signature: Vec::new() };
            self.ingest_deliveries(vec![Delivery::Notices(vec![notice])]);
        }
    }

    /// Records the unarchived entries of `previously_stored` that the store no longer holds.
    pub(super) fn record_drop(&mut self, previously_stored: &DotSet) {
        let view = self.replica.view();
        let dots =
            previously_stored.difference(&self.replica.store().list_dots()).difference(view.archived_cut());
        let mut boards = BTreeSet::new();
        for dot in dots.iter() {
            let log = self.environment.shared_log.get_writer(dot.writer);
            let entry = log.get_original(dot);
            boards.extend(entry.slices().map(|(board, _)| board));
        }
        if !dots.is_empty() {
            let boards = self.list_indexes(boards.iter());
            self.recorder.record_drop(to_seconds(self.now), &dots, &boards, view.visible_cut());
        }
    }
}
