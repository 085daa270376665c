//! Bounds the archived entries that are held back. An archive has them, so dropping one loses nothing.
//!
//! Requests for relay data state how many more the device takes. Entries that were unarchived when they arrived, and
//! those on a board that became active later, can still exceed the bound.

use crate::Time;
use crate::delivery::Download;
use crate::replica::log::forget_entries;
use crate::replica::staging::Staging;
use crate::store::{Store, StoreError};

#[derive(Debug, Default)]
pub struct BacklogLimit {
    /// Whether the last check has been left to the end of a catch-up.
    is_postponed: bool,
}

impl BacklogLimit {
    /// Drops the archived entries that are held back, if they are too many. An open catch-up on the active boards omits them
    /// from its steps, so that check waits for its end.
    pub fn run_check(&mut self, staging: &mut Staging<impl Store>, now: Time) -> Result<(), StoreError> {
        if !staging.state.role().is_tablet() {
            return Ok(());
        }
        staging.state.count_backlog(&staging.store)?;
        self.is_postponed = staging.downloads.is_open(Download::ActiveBoards, now);
        if self.is_postponed { Ok(()) } else { drop_excess_backlog(staging) }
    }

    pub fn run_postponed_check(
        &mut self,
        staging: &mut Staging<impl Store>,
        now: Time,
    ) -> Result<(), StoreError> {
        if self.is_postponed { self.run_check(staging, now) } else { Ok(()) }
    }
}

fn drop_excess_backlog(staging: &mut Staging<impl Store>) -> Result<(), StoreError> {
    let state = &staging.state;
    let max_count = u64::from(state.settings().tuning.max_backlog_count) * 3 / 2;
    let archived = state.collect_archived_backlog().difference(&state.snapshot_needs().collect_rebase_dots());
    let archived = state.budget().select_foreign_dots(&archived);
    if archived.count_dots() <= max_count {
        return Ok(());
    }
    // The entries of an interrupted step are not held back, and let it resume.
    let held_back =
        archived.intersection(&state.list_cuts().fold(state.whole().clone(), |all, cut| all.union(cut)));
    let held_back = held_back.difference(&state.join_complete_steps());
    if held_back.count_dots() > max_count { forget_entries(staging, &held_back) } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use crate::items::Operation;
    use crate::local::{apply_deliveries, run_meeting};
    use crate::state::KnownCut;
    use crate::store::StoreReader;
    use crate::{Delivery, DeviceId, MemoryStore, Replica, ReplicaConfig, Scope, Time, Tuning};

    const ENTRY_COUNT: u64 = 10;

    /// A tablet that has stored a step of `ENTRY_COUNT` trimmed entries on its board, and has not applied it.
    fn store_step(max_backlog_count: u32) -> Replica<MemoryStore> {
        let (now, tuning) = (Time::default(), Tuning { max_backlog_count, ..Tuning::default() });
        let [mut author, mut tablet] = [1, 2].map(|device| {
            let config = ReplicaConfig { tuning, ..ReplicaConfig::new(DeviceId(device), false, 1) };
            Replica::open(config, MemoryStore::new()).unwrap()
        });
        let board = author.create_board("board").unwrap();
        tablet.change_replica_set(&[board], &[]).unwrap();
        for replica in [&mut author, &mut tablet] {
            apply_deliveries(replica, Vec::new(), now).unwrap();
        }
        run_meeting(&mut tablet, &mut author, false, now).unwrap();
        for index in 0..ENTRY_COUNT {
            let operation =
                Operation::Create { board, item: index.to_string(), fields: [].into(), counters: [].into() };
            author.commit(&[operation], None, now).unwrap();
        }
        apply_deliveries(&mut author, Vec::new(), now).unwrap();
        let (cut, mut entries) = (author.staging.state.visible().clone(), Vec::new());
        author.store().scan_dots(&cut, &mut |entry| entries.push(entry.trim(|_| true))).unwrap();
        let scope = Scope::Only([board].into_iter().collect());
        for delivery in [
            Delivery::NeededEntries(entries),
            Delivery::Archived(cut.to_dots()),
            Delivery::Coverage { scope, dots: cut.to_dots(), removal_count: 0 },
            Delivery::Cut(KnownCut { cut, summary: None }),
        ] {
            tablet.ingest(delivery, now).unwrap();
        }
        tablet
    }

    #[test]
    fn a_complete_step_is_neither_held_back_nor_dropped_before_it_is_applied() {
        let (mut tablet, now) = (store_step(2), Time::default());
        tablet.maintain(now).unwrap();
        tablet.flush().unwrap();
        let status = tablet.view().get_status(tablet.store()).unwrap();
        assert_eq!((status.held_back_count, status.partial_step_count), (0, ENTRY_COUNT));
        apply_deliveries(&mut tablet, Vec::new(), now).unwrap();
        assert_eq!(tablet.view().visible_cut().count_dots(), ENTRY_COUNT);
    }

    #[test]
    fn a_new_active_board_does_not_raise_the_limit_of_requests() {
        let mut tablet = store_step(12);
        tablet.create_board("other").unwrap();
        assert_eq!(tablet.staging.state.get_backlog_limit(), 2);
    }
}
