//! On an archive, finds the slots that ordinary repairs leave incomplete, and completes them from the other boards or
//! from the log. Until it hears of an archive, a tablet too has the whole causal past of its boards, and does the part of
//! that work for which its boards suffice.

mod lost_versions;
mod redirections;

use std::collections::{BTreeMap, BTreeSet};

use self::redirections::RedirectionSearch;
use super::Replica;
use super::released_acceptances::{build_acceptance_repairs, list_reopened_items};
use crate::causality::select_outside_past;
use crate::items::{
    Birth, BoardMap, ItemKey, LogExtent, LoggedOperation, Restoration, add_wall_time, build_import_repair,
    build_orphan_repair, build_restoration, build_undeletion, build_value_restoration, can_identify_orphan,
    find_overruled_delete, has_substituted_copy, is_orphan, may_have_unmarked_substitute,
    may_show_ignored_import, needs_restoration, parse_slice, visit_changed_slots,
};
use crate::store::{Store, StoreError};
use crate::{BoardId, Dot, DotSet, Stamp, Time};

/// One call of [`Replica::restore_slots`] reads this many entries, so that sessions do not wait for a long log.
const MAX_SCANNED_COUNT: u32 = 1 << 17;

/// The most entries for one slot after one search: one for its location, and the others for 4 MiB of values each.
const MAX_RESTORATION_COUNT: usize = 8;

/// The id and the birth of a slot's key, and its board.
type SlotKey = (Vec<u8>, Birth, BoardId);

/// The board of an operation, the stamp and the dot of its entry, and its encoding.
type EncodedOperation = (BoardId, Stamp, Dot, Vec<u8>);

/// What an archive has examined in this run.
#[derive(Debug, Default)]
pub(super) struct RestorationProgress {
    /// The write-offs under which the rest was computed.
    write_offs: DotSet,
    examined_boards: BoardMap,
    /// The slots for the next search.
    queued: Vec<SlotKey>,
    /// The slots to examine again once no entry is missing.
    deferred: Vec<SlotKey>,
    /// Whether archived entries were not visible at the last examination.
    was_behind: bool,
    search: Option<LogSearch>,
    /// Tablets have it too.
    redirections: RedirectionSearch,
}

/// One pass over the log.
#[derive(Debug, Default)]
struct LogSearch {
    slots: Vec<SlotKey>,
    scanned: DotSet,
    /// The void copies that `operations` are filtered for.
    excluded: DotSet,
    /// The entries of `operations` that have a request hash.
    requests: BTreeSet<Dot>,
    /// For the id of each of `slots`, the operations so far.
    operations: BTreeMap<Vec<u8>, Vec<EncodedOperation>>,
}

impl<S: Store> Replica<S> {
    /// On an archive, does one unit of linking orphans and restoring values. Returns whether there may be more at once: a
    /// long search of the log continues only with the next delivery or maintenance.
    pub(super) fn repair_orphans(&mut self, now: Time) -> Result<bool, StoreError> {
        if self.redirect_operations()? {
            return Ok(true);
        }
        if !(self.state.role().is_archive() || self.state.archived().is_empty()) || !self.writes_repairs() {
            self.restoration.reset(DotSet::new());
            return Ok(false);
        }
        // An item of a void copy is no orphan once its operations have been redirected.
        if self.restoration.redirections.is_running() {
            return Ok(false);
        }
        if self.restoration.write_offs != *self.state.notices().applied_write_offs() {
            self.restoration.reset(self.state.notices().applied_write_offs().clone());
        }
        Ok(self.exclude_lost_versions()? || self.examine_changed_slots(now)? || self.restore_slots(now)?)
    }

    /// Restores what the staged changes need, so that an archive shows a conflict with its outcome. It does not continue a
    /// search of a long log, which would delay every commit.
    pub(super) fn restore_staged_slots(&mut self) -> Result<(), StoreError> {
        self.exclude_lost_versions()?;
        self.redirect_operations()?;
        if let Some(wall_s) = self.state.freshness().wall_s().filter(|_| self.restoration.search.is_none()) {
            let now = Time { wall_s, ..Time::default() };
            // The first call can end after linking orphans.
            if self.repair_orphans(now)? {
                self.repair_orphans(now)?;
            }
        }
        Ok(())
    }

    /// Repairs the changed slots that are orphans, and queues those that need the log. Returns whether it wrote an entry.
    fn examine_changed_slots(&mut self, now: Time) -> Result<bool, StoreError> {
        let boards = self.state.boards().clone();
        let earlier = std::mem::replace(&mut self.restoration.examined_boards, boards.clone());
        let (mut orphans, mut has_undecided_move) = (Vec::new(), false);
        visit_changed_slots(&boards, &earlier, |board, slot| {
            let get_slot_key = || (slot.id_bytes().to_vec(), slot.key().birth, board);
            // The empty id is that of the board's properties.
            if slot.id_bytes().is_empty() && !list_reopened_items(&self.state, board).is_empty() {
                return self.restoration.queued.push(get_slot_key());
            }
            if slot.is_provisional(board) {
                return;
            }
            let has_write_offs = self.may_lack_operations((board, slot.key()));
            let is_orphan = (self.state.role().is_archive()
                || (has_write_offs && can_identify_orphan(&boards, slot)))
                && is_orphan(&boards, (board, slot), has_write_offs);
            let get_earlier_slot = || earlier.get(&board)?.get_slot_by_key(slot.key());
            has_undecided_move |= !earlier.is_empty() && slot.has_new_undecided_move(board, get_earlier_slot);
            let needs_log = if self.state.role().is_archive() {
                needs_restoration(&boards, board, slot)
                    || (has_write_offs && !earlier.is_empty() && has_substituted_copy(&boards, board, slot))
                    || (has_write_offs && may_have_unmarked_substitute(slot, get_earlier_slot()))
            } else {
                has_write_offs
                    && (needs_restoration(&boards, board, slot)
                        || (!earlier.is_empty() && has_substituted_copy(&boards, board, slot)))
            };
            if needs_log
                || may_show_ignored_import((board, slot), get_earlier_slot)
                || (has_write_offs && self.find_overruled_delete((board, slot.key())).is_some())
            {
                self.restoration.queued.push(get_slot_key());
            }
            if is_orphan {
                orphans.push((!slot.is_located(), get_slot_key()));
            }
        });
        if has_undecided_move {
            self.schedule_move_check()?;
        }
        let is_behind = self.state.lacks_archived_entries();
        let has_caught_up = std::mem::replace(&mut self.restoration.was_behind, is_behind) && !is_behind;
        if !self.restoration.deferred.is_empty() && (has_caught_up || self.is_log_complete()) {
            self.restoration.queued.append(&mut self.restoration.deferred);
        }
        // A task that a board shows is linked first, so that it is not created again for an edit on another.
        orphans.sort();
        let mut has_written = false;
        for (_, (id, birth, board)) in orphans {
            has_written |= self.repair_orphan((board, ItemKey { id: &id, birth }), now)?;
        }
        Ok(has_written)
    }

    /// Whether a written-off entry or a void copy may have written the item of `key` on `board`. Both leave the same gaps.
    fn may_lack_operations(&self, (board, key): (BoardId, ItemKey<'_>)) -> bool {
        !self.state.notices().applied_write_offs().is_empty()
            || self.state.get_exclusion().has_write(board, key)
    }

    /// Repairs the slot of `key` on `board` if it is still an orphan. Returns whether it wrote an entry.
    fn repair_orphan(&mut self, (board, key): (BoardId, ItemKey<'_>), now: Time) -> Result<bool, StoreError> {
        let (boards, has_write_offs) = (self.state.boards(), self.may_lack_operations((board, key)));
        let slot = boards.get(&board).and_then(|state| state.get_slot_by_key(key));
        let Some(slot) = slot.filter(|slot| is_orphan(boards, (board, slot), has_write_offs)) else {
            return Ok(false);
        };
        let slices = build_orphan_repair(boards, &self.task_index, (board, slot), now.wall_s);
        if !slices.is_empty() {
            let stamp = self.state.issue_stamp(now.wall_s);
            self.append_and_repair(stamp, &slices)?;
        }
        Ok(!slices.is_empty())
    }

    /// Continues the search of the log for the queued slots, and restores them at its end. Returns whether it ended.
    fn restore_slots(&mut self, now: Time) -> Result<bool, StoreError> {
        let Some(mut search) = self.restoration.take_search() else { return Ok(false) };
        for (.., board) in search.slots.iter().filter(|(id, ..)| id.is_empty() && search.scanned.is_empty()) {
            search
                .operations
                .extend(list_reopened_items(&self.state, *board).into_iter().map(|id| (id, Vec::new())));
        }
        if !self.continue_search(&mut search)? {
            self.restoration.search = Some(search);
            return Ok(false);
        }
        let is_log_complete = self.is_log_complete();
        for (id, birth, board) in std::mem::take(&mut search.slots) {
            // An entry that the log lacks may have caused the conflict again.
            if id.is_empty() && !is_log_complete {
                self.restoration.deferred.push((id, birth, board));
                continue;
            }
            if id.is_empty() {
                for slice in build_acceptance_repairs(&self.state, board, &search.operations, &self.store)? {
                    self.append_restoration(&mut [(board, slice)], now)?;
                }
                continue;
            }
            let key = ItemKey { id: &id, birth };
            let log = Vec::from_iter(search.list_operations(&id).filter(|logged| logged.has_key(key)));
            let is_log_complete =
                is_log_complete || self.has_all_operations(key, search.list_operations(&id));
            self.undelete_item((board, key), &log, now)?;
            self.hide_ignored_import((board, key), &log, now)?;
            for _ in 0..MAX_RESTORATION_COUNT {
                let mut restoration = self.build_next_restoration((board, key), &log, is_log_complete);
                if restoration.slices.is_empty() {
                    self.restoration
                        .deferred
                        .extend(restoration.is_deferred.then(|| (id.clone(), birth, board)));
                    break;
                }
                self.append_restoration(&mut restoration.slices, now)?;
            }
        }
        Ok(true)
    }

    /// Adds some of the visible entries that it lacks to `search`. Returns whether it has them all.
    fn continue_search(&self, search: &mut LogSearch) -> Result<bool, StoreError> {
        if search.excluded != *self.state.replacements().excluded_dots() {
            (search.excluded, search.scanned) =
                (self.state.replacements().excluded_dots().clone(), DotSet::new());
            search.operations.values_mut().for_each(Vec::clear);
        }
        let exclusion = self.state.get_exclusion();
        let unscanned = self.state.visible().intersection(self.state.whole()).difference(&search.scanned);
        let ranges = unscanned.split_ranges(Dot::default(), MAX_SCANNED_COUNT).next().unwrap_or_default();
        self.store.scan_entries(&ranges, &mut |entry| {
            for (board, slice) in entry.slices() {
                for operation in parse_slice(&exclusion.filter_slice(entry, board, slice)) {
                    if let Some(operations) = search.operations.get_mut(operation.item) {
                        search.requests.extend(entry.request_hash().map(|_| entry.dot));
                        operation
                            .write(&mut operations.push_mut((board, entry.stamp, entry.dot, Vec::new())).3);
                    }
                }
            }
        })?;
        search.scanned.insert_all(&ranges.into_iter().collect());
        Ok(unscanned.is_subset(&search.scanned))
    }

    fn find_overruled_delete(&self, target @ (board, key): (BoardId, ItemKey<'_>)) -> Option<Stamp> {
        find_overruled_delete(
            self.state.boards(),
            target,
            self.state.get_exclusion().find_arrival(board, key)?,
        )
    }

    /// Shows the item of the slot `target` again, if it was edited while a void copy overruled its delete. `log` has its operations.
    fn undelete_item(
        &mut self,
        target @ (board, key): (BoardId, ItemKey<'_>),
        log: &[LoggedOperation<'_>],
        now: Time,
    ) -> Result<(), StoreError> {
        let Some(delete_stamp) = self.find_overruled_delete(target) else { return Ok(()) };
        let mut slices =
            build_undeletion(self.state.boards(), target, delete_stamp, log, |edit, deletes| {
                let outside = select_outside_past(&self.store, edit, deletes, &mut { u64::MAX });
                outside.map(|outside| outside.is_some_and(|outside| outside.is_empty()))
            })?;
        if slices.is_empty() && !self.is_log_complete() {
            self.restoration.deferred.push((key.id.to_vec(), key.birth, board));
        }
        if slices.is_empty() { Ok(()) } else { self.append_restoration(&mut slices, now) }
    }

    /// Hides the imported values in the slot of `key` on `board` that an operation in `log` makes ignored.
    fn hide_ignored_import(
        &mut self,
        (board, key): (BoardId, ItemKey<'_>),
        log: &[LoggedOperation<'_>],
        now: Time,
    ) -> Result<(), StoreError> {
        let Some(slot) = self.state.boards().get(&board).and_then(|slots| slots.get_slot_by_key(key)) else {
            return Ok(());
        };
        if !self.is_log_complete() && may_show_ignored_import((board, slot), || None) {
            self.restoration.deferred.push((key.id.to_vec(), key.birth, board));
        }
        build_import_repair(slot, log)
            .map_or(Ok(()), |slice| self.append_restoration(&mut [(board, slice)], now))
    }

    /// The next entry that the slot `target` needs. `log` has the operations on its key.
    fn build_next_restoration(
        &self,
        target: (BoardId, ItemKey<'_>),
        log: &[LoggedOperation<'_>],
        is_log_complete: bool,
    ) -> Restoration {
        let has_write_offs = !self.state.notices().applied_write_offs().is_empty()
            && !self.state.replacements().shows_written_off();
        let extent = match (is_log_complete, has_write_offs) {
            (true, _) => LogExtent::Complete,
            (false, true) => LogExtent::PartialWithWriteOffs,
            (false, false) => LogExtent::Partial,
        };
        match self.state.role().is_archive() {
            true => build_restoration(self.state.boards(), target, log, extent),
            false => build_value_restoration(self.state.boards(), target, log, extent),
        }
    }

    /// Ends the running search of the log, and that for the queued slots.
    pub(super) fn restore_all_slots(&mut self, now: Time) -> Result<(), StoreError> {
        while self.restoration.search.is_some() || !self.restoration.queued.is_empty() {
            self.restore_slots(now)?;
        }
        Ok(())
    }

    /// Whether `log` has as many operations as this archive's slots with the id of `key` have applied, so that no entry which
    /// damage has destroyed concerns them.
    fn has_all_operations<'a>(
        &self,
        key: ItemKey<'_>,
        log: impl Iterator<Item = LoggedOperation<'a>>,
    ) -> bool {
        let state = &self.state;
        let slots = state.boards().values().flat_map(|slots| slots.slots_with_id(key.id));
        state.role().is_archive()
            && !(state.lacks_archived_entries() || state.replacements().shows_written_off())
            && slots.map(|slot| slot.tallies().slice_count).sum::<u64>()
                == log.filter(|logged| !logged.operation.effect.is_addition()).count() as u64
    }

    /// Whether the log has the causal past of all that the boards show. A placeholder has no dependencies, so after a
    /// write-off any archived entry can belong to it.
    pub(super) fn is_log_complete(&self) -> bool {
        let state = &self.state;
        state.visible().is_subset(state.whole())
            && (state.notices().applied_write_offs().is_empty()
                || state.archived().is_subset(state.visible()))
    }

    pub(super) fn append_restoration(
        &mut self,
        slices: &mut [(BoardId, Vec<u8>)],
        now: Time,
    ) -> Result<(), StoreError> {
        let stamp = self.state.issue_successor();
        add_wall_time(slices, stamp, now.wall_s);
        self.append_and_repair(stamp, slices)
    }

    fn append_and_repair(&mut self, stamp: Stamp, slices: &[(BoardId, Vec<u8>)]) -> Result<(), StoreError> {
        self.append_entry(stamp, None, slices)?;
        self.has_unchecked_changes = true;
        self.repair_inconsistent_tasks()
    }
}

impl LogSearch {
    fn list_operations(&self, id: &[u8]) -> impl Iterator<Item = LoggedOperation<'_>> {
        self.operations[id].iter().filter_map(|(board, stamp, dot, bytes)| {
            let mut logged = LoggedOperation::new(*board, *stamp, parse_slice(bytes).next()?);
            logged.has_request = self.requests.contains(dot);
            Some(logged.with_dot(*dot))
        })
    }
}

impl RestorationProgress {
    /// Has all slots examined again under `write_offs`.
    fn reset(&mut self, write_offs: DotSet) {
        *self = Self { write_offs, redirections: std::mem::take(&mut self.redirections), ..Self::default() };
    }

    /// The running search, or a new one if slots are queued.
    fn take_search(&mut self) -> Option<LogSearch> {
        if self.search.is_some() || self.queued.is_empty() {
            return self.search.take();
        }
        let mut slots = std::mem::take(&mut self.queued);
        slots.sort();
        slots.dedup();
        let operations = slots.iter().map(|(id, ..)| (id.clone(), Vec::new())).collect();
        Some(LogSearch { slots, operations, ..LogSearch::default() })
    }
}
