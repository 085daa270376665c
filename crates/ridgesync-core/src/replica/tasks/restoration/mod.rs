//! On an archive, finds the slots that ordinary repairs leave incomplete, and completes them from the other boards or
//! from the log. Until it hears of an archive, a tablet too has the whole causal past of its boards, and does the part of
//! that work for which its boards suffice.

mod completion;
mod foreign_translations;
mod late_arrivals;
pub mod lost_versions;
mod redirections;
mod released_acceptances;
mod substitutes;

use std::collections::{BTreeMap, BTreeSet};

use self::foreign_translations::ForeignTranslationSearch;
use self::late_arrivals::LateArrivalSearch;
use self::lost_versions::exclude_lost_versions;
use self::redirections::{RedirectionSearch, issue_redirections};
use self::released_acceptances::{build_acceptance_repairs, list_reopened_items};
use self::substitutes::correct_substitutes;
use super::lost_moves::MoveCheck;
use super::repair::ImmediateRepair;
use crate::causality::select_outside_past;
use crate::items::{
    Birth, BoardMap, ItemKey, LogExtent, LoggedOperation, Restoration, Slot, build_import_repair,
    build_orphan_repair, build_provisional_restoration, build_restoration, build_undeletion,
    build_value_restoration, can_identify_orphan, filter_map_changed_slots, find_overruled_delete,
    has_substituted_copy, is_orphan, may_have_unmarked_substitute, may_show_ignored_import,
    needs_restoration, parse_slice,
};
use crate::replica::staging::Staging;
use crate::state::State;
use crate::store::{Store, StoreError};
use crate::{BoardId, Dot, DotSet, EntryRef, Stamp, Time};

/// One step reads this many entries, so that sessions do not wait for a long log.
const MAX_SCANNED_COUNT: u32 = 1 << 17;

/// The most entries for one slot after one search: one for its location, and the others for 4 MiB of values each.
const MAX_RESTORATION_COUNT: usize = 8;

/// The id and the birth of a slot's key, and its board.
type SlotKey = (Vec<u8>, Birth, BoardId);

/// The board of an operation, the stamp and the dot of its entry, and its encoding.
type EncodedOperation = (BoardId, Stamp, Dot, Vec<u8>);

/// What an archive has examined in this run.
#[derive(Debug, Default)]
pub struct SlotRestoration {
    /// The write-offs under which the rest was computed.
    write_offs: DotSet,
    examined_boards: BoardMap,
    /// Whether the store says that its boards are examined, once that has been read.
    is_completion_stored: Option<bool>,
    /// The slots for the next search.
    queued: Vec<SlotKey>,
    /// The slots to examine again once no entry is missing.
    deferred: Vec<SlotKey>,
    /// Whether archived entries were not visible at the last examination.
    was_behind: bool,
    search: Option<LogSearch>,
    late_arrivals: LateArrivalSearch,
    /// Tablets have it too.
    redirections: RedirectionSearch,
    /// Only tablets have it.
    foreign_translations: ForeignTranslationSearch,
}

/// What the examination of one slot has found.
#[derive(Default, PartialEq)]
struct SlotFinding {
    needs_log: bool,
    is_orphan: bool,
    has_undecided_move: bool,
    has_undecided_mark: bool,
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

impl LogSearch {
    fn new(mut slots: Vec<SlotKey>) -> Self {
        slots.sort();
        slots.dedup();
        let operations = slots.iter().map(|(id, ..)| (id.clone(), Vec::new())).collect();
        Self { slots, operations, ..Self::default() }
    }

    /// Adds the operations of `entry` on the searched ids, without those that `state` excludes.
    fn add_entry(&mut self, state: &State, entry: EntryRef<'_>) {
        let exclusion = state.get_exclusion();
        for (board, slice) in entry.slices() {
            for operation in parse_slice(&exclusion.filter_slice(entry, board, slice)) {
                if let Some(operations) = self.operations.get_mut(operation.item) {
                    self.requests.extend(entry.request_hash().map(|_| entry.dot));
                    operation.write(&mut operations.push_mut((board, entry.stamp, entry.dot, Vec::new())).3);
                }
            }
        }
    }

    fn list_operations(&self, id: &[u8]) -> impl Iterator<Item = LoggedOperation<'_>> {
        self.operations[id].iter().filter_map(|(board, stamp, dot, bytes)| {
            let mut logged = LoggedOperation::new(*board, *stamp, parse_slice(bytes).next()?);
            logged.has_request = self.requests.contains(dot);
            Some(logged.with_dot(*dot))
        })
    }
}

impl SlotRestoration {
    /// On an archive, does one unit of linking orphans and restoring values. Returns whether there may be more at once: a
    /// long search of the log continues only with the next delivery or maintenance.
    pub fn run_step(
        &mut self,
        staging: &mut Staging<impl Store>,
        repair: &mut ImmediateRepair,
        move_check: &mut MoveCheck,
        now: Time,
    ) -> Result<bool, StoreError> {
        self.resume_examination(staging)?;
        let notices = self.foreign_translations.find_notices(staging)?;
        if issue_redirections(staging, repair, notices)? || self.redirections.run_step(staging, repair)? {
            return Ok(true);
        }
        if !(staging.state.role().is_archive() || staging.state.archived().is_empty())
            || !staging.writes_repairs()
        {
            self.reset(DotSet::new());
            return Ok(false);
        }
        // An item of a void copy is no orphan once its operations have been redirected.
        if self.redirections.is_running() {
            return Ok(false);
        }
        if self.write_offs != *staging.state.notices().applied_write_offs() {
            self.reset(staging.state.notices().applied_write_offs().clone());
        }
        let notices = self.late_arrivals.find_notices(staging)?;
        Ok(issue_redirections(staging, repair, notices)?
            || exclude_lost_versions(staging, repair)?
            || self.examine_changed_slots(staging, repair, move_check, now)?
            || self.restore_slots(staging, repair, now)?)
    }

    /// Restores what the staged changes need, so that an archive shows a conflict with its outcome. It does not continue a
    /// search of a long log, which would delay every commit.
    pub fn restore_staged_slots(
        &mut self,
        staging: &mut Staging<impl Store>,
        repair: &mut ImmediateRepair,
        move_check: &mut MoveCheck,
    ) -> Result<(), StoreError> {
        exclude_lost_versions(staging, repair)?;
        correct_substitutes(staging, repair)?;
        self.redirections.run_step(staging, repair)?;
        if let Some(wall_s) = staging.state.freshness().wall_s().filter(|_| self.search.is_none()) {
            let now = Time { wall_s, ..Time::default() };
            // The first call can end after linking orphans.
            if self.run_step(staging, repair, move_check, now)? {
                self.run_step(staging, repair, move_check, now)?;
            }
        }
        Ok(())
    }

    /// Repairs the changed slots that are orphans, and queues those that need the log. Returns whether it wrote an entry.
    fn examine_changed_slots(
        &mut self,
        staging: &mut Staging<impl Store>,
        repair: &mut ImmediateRepair,
        move_check: &mut MoveCheck,
        now: Time,
    ) -> Result<bool, StoreError> {
        let boards = staging.state.get_repaired_boards().clone();
        let earlier = std::mem::replace(&mut self.examined_boards, boards.clone());
        let (state, mut orphans, mut has_undecided_mark) = (&staging.state, Vec::new(), false);
        let mut undecided_tasks = BTreeSet::new();
        let findings = filter_map_changed_slots(&boards, &earlier, |board, slot| {
            let finding = examine_slot(state, &earlier, (board, slot));
            (finding != SlotFinding::default())
                .then(|| (finding, slot.is_located(), (slot.id_bytes().to_vec(), slot.key().birth, board)))
        });
        for (finding, is_located, slot_key) in findings {
            has_undecided_mark |= finding.has_undecided_mark;
            undecided_tasks.extend(finding.has_undecided_move.then(|| (slot_key.0.clone(), slot_key.1)));
            orphans.extend(finding.is_orphan.then(|| (!is_located, slot_key.clone())));
            self.queued.extend(finding.needs_log.then_some(slot_key));
        }
        if move_check.needs_log(staging, &undecided_tasks)? || has_undecided_mark {
            repair.publish_all_repairs(staging)?;
            move_check.schedule(staging)?;
        }
        let is_behind = staging.state.lacks_archived_entries();
        let has_caught_up = std::mem::replace(&mut self.was_behind, is_behind) && !is_behind;
        if !self.deferred.is_empty() && (has_caught_up || is_log_complete(&staging.state)) {
            self.queued.append(&mut self.deferred);
        }
        // A task that a board shows is linked first, so that it is not created again for an edit on another.
        orphans.sort();
        let mut has_written = false;
        for (_, (id, birth, board)) in orphans {
            has_written |= repair_orphan(staging, repair, (board, ItemKey { id: &id, birth }), now)?;
        }
        Ok(has_written)
    }

    /// Continues the search of the log for the queued slots, and restores them at its end. Returns whether it ended.
    fn restore_slots(
        &mut self,
        staging: &mut Staging<impl Store>,
        repair: &mut ImmediateRepair,
        now: Time,
    ) -> Result<bool, StoreError> {
        let Some(mut search) = self.take_search() else { return Ok(false) };
        for (.., board) in search.slots.iter().filter(|(id, ..)| id.is_empty() && search.scanned.is_empty()) {
            search
                .operations
                .extend(list_reopened_items(&staging.state, *board).into_iter().map(|id| (id, Vec::new())));
        }
        if !continue_search(staging, &mut search)? {
            self.search = Some(search);
            return Ok(false);
        }
        repair.publish_all_repairs(staging)?;
        let is_log_complete = is_log_complete(&staging.state);
        for (id, birth, board) in std::mem::take(&mut search.slots) {
            // An entry that the log lacks may have caused the conflict again.
            if id.is_empty() && !is_log_complete {
                self.deferred.push((id, birth, board));
                continue;
            }
            if id.is_empty() {
                for slice in
                    build_acceptance_repairs(&staging.state, board, &search.operations, &staging.store)?
                {
                    repair.append_restoration(staging, &mut [(board, slice)], now)?;
                }
                continue;
            }
            let key = ItemKey { id: &id, birth };
            let slot = staging.state.boards().get(&board).and_then(|slots| slots.get_slot_by_key(key));
            if let Some(slot) = slot.filter(|slot| slot.is_provisional(board)) {
                let log = Vec::from_iter(search.list_operations(&id));
                let mut slices = build_provisional_restoration((board, slot), &log);
                if !slices.is_empty() {
                    repair.append_restoration(staging, &mut slices, now)?;
                }
                continue;
            }
            let log = Vec::from_iter(search.list_operations(&id).filter(|logged| logged.has_key(key)));
            let is_log_complete =
                is_log_complete || has_all_operations(&staging.state, key, search.list_operations(&id));
            self.undelete_item(staging, repair, (board, key), &log, now)?;
            self.hide_ignored_import(staging, repair, (board, key), &log, now)?;
            for _ in 0..MAX_RESTORATION_COUNT {
                let mut restoration =
                    build_next_restoration(&staging.state, (board, key), &log, is_log_complete);
                if restoration.slices.is_empty() {
                    self.deferred.extend(restoration.is_deferred.then(|| (id.clone(), birth, board)));
                    break;
                }
                repair.append_restoration(staging, &mut restoration.slices, now)?;
            }
        }
        Ok(true)
    }

    /// Shows the item of the slot `target` again, if it was edited while a void copy overruled its delete. `log` has its operations.
    fn undelete_item(
        &mut self,
        staging: &mut Staging<impl Store>,
        repair: &mut ImmediateRepair,
        target @ (board, key): (BoardId, ItemKey<'_>),
        log: &[LoggedOperation<'_>],
        now: Time,
    ) -> Result<(), StoreError> {
        let Some(delete_stamp) = find_overruled_delete_stamp(&staging.state, target) else { return Ok(()) };
        let mut slices =
            build_undeletion(staging.state.boards(), target, delete_stamp, log, |edit, deletes| {
                let outside = select_outside_past(&staging.store, edit, deletes, &mut { u64::MAX });
                outside.map(|outside| outside.is_some_and(|outside| outside.is_empty()))
            })?;
        if slices.is_empty() && !is_log_complete(&staging.state) {
            self.deferred.push((key.id.to_vec(), key.birth, board));
        }
        if slices.is_empty() { Ok(()) } else { repair.append_restoration(staging, &mut slices, now) }
    }

    /// Hides the imported values in the slot of `key` on `board` that an operation in `log` makes ignored.
    fn hide_ignored_import(
        &mut self,
        staging: &mut Staging<impl Store>,
        repair: &mut ImmediateRepair,
        (board, key): (BoardId, ItemKey<'_>),
        log: &[LoggedOperation<'_>],
        now: Time,
    ) -> Result<(), StoreError> {
        let Some(slot) = staging.state.boards().get(&board).and_then(|slots| slots.get_slot_by_key(key))
        else {
            return Ok(());
        };
        if !is_log_complete(&staging.state) && may_show_ignored_import((board, slot), || None) {
            self.deferred.push((key.id.to_vec(), key.birth, board));
        }
        build_import_repair(slot, log)
            .map_or(Ok(()), |slice| repair.append_restoration(staging, &mut [(board, slice)], now))
    }

    /// Ends the running search of the log, and that for the queued slots.
    pub fn restore_all_slots(
        &mut self,
        staging: &mut Staging<impl Store>,
        repair: &mut ImmediateRepair,
        now: Time,
    ) -> Result<(), StoreError> {
        while self.search.is_some() || !self.queued.is_empty() {
            self.restore_slots(staging, repair, now)?;
        }
        Ok(())
    }

    /// Has all slots examined again under `write_offs`.
    fn reset(&mut self, write_offs: DotSet) {
        *self = Self {
            write_offs,
            is_completion_stored: self.is_completion_stored,
            redirections: std::mem::take(&mut self.redirections),
            foreign_translations: std::mem::take(&mut self.foreign_translations),
            ..Self::default()
        };
    }

    /// The running search, or a new one if slots are queued.
    fn take_search(&mut self) -> Option<LogSearch> {
        if self.search.is_some() || self.queued.is_empty() {
            return self.search.take();
        }
        Some(LogSearch::new(std::mem::take(&mut self.queued)))
    }
}

/// What `slot` on `board` needs, which has changed since the boards were `earlier`.
fn examine_slot(state: &State, earlier: &BoardMap, (board, slot): (BoardId, &Slot)) -> SlotFinding {
    let (boards, is_archive) = (state.get_repaired_boards(), state.role().is_archive());
    // The empty id is that of the board's properties.
    if slot.id_bytes().is_empty() && !list_reopened_items(state, board).is_empty() {
        return SlotFinding { needs_log: true, ..SlotFinding::default() };
    }
    // An archive that cannot translate still restores expired values.
    if slot.is_provisional(board) {
        return SlotFinding { needs_log: is_archive && slot.is_pending(), ..SlotFinding::default() };
    }
    let has_write_offs = may_lack_operations(state, (board, slot.key()));
    let get_earlier_slot = || earlier.get(&board)?.get_slot_by_key(slot.key());
    let lacks_values = ((is_archive || has_write_offs) && needs_restoration(boards, board, slot))
        || (has_write_offs && !earlier.is_empty() && has_substituted_copy(boards, board, slot))
        || (has_write_offs && is_archive && may_have_unmarked_substitute(slot, get_earlier_slot()));
    SlotFinding {
        needs_log: lacks_values
            || may_show_ignored_import((board, slot), get_earlier_slot)
            || (has_write_offs && find_overruled_delete_stamp(state, (board, slot.key())).is_some()),
        is_orphan: (is_archive || (has_write_offs && can_identify_orphan(boards, slot)))
            && is_orphan(boards, (board, slot), has_write_offs),
        has_undecided_move: !earlier.is_empty() && slot.has_new_undecided_move(board, get_earlier_slot),
        has_undecided_mark: !earlier.is_empty() && slot.has_undecided_mark(board),
    }
}

/// Whether a written-off entry or a void copy may have written the item of `key` on `board`. Both leave the same gaps.
fn may_lack_operations(state: &State, (board, key): (BoardId, ItemKey<'_>)) -> bool {
    !state.notices().applied_write_offs().is_empty() || state.get_exclusion().has_write(board, key)
}

/// Repairs the slot of `key` on `board` if it is still an orphan. Returns whether it wrote an entry.
fn repair_orphan(
    staging: &mut Staging<impl Store>,
    repair: &mut ImmediateRepair,
    (board, key): (BoardId, ItemKey<'_>),
    now: Time,
) -> Result<bool, StoreError> {
    repair.publish_repairs(staging, |other, _| other.to_item_key() == key)?;
    let (boards, has_write_offs) =
        (staging.state.boards(), may_lack_operations(&staging.state, (board, key)));
    let slot = boards.get(&board).and_then(|state| state.get_slot_by_key(key));
    let Some(slot) = slot.filter(|slot| is_orphan(boards, (board, slot), has_write_offs)) else {
        return Ok(false);
    };
    let slices = build_orphan_repair(boards, repair.task_index(), (board, slot), now.wall_s);
    if !slices.is_empty() {
        let stamp = staging.state.issue_stamp(now.wall_s);
        repair.append_and_repair(staging, stamp, &slices)?;
    }
    Ok(!slices.is_empty())
}

/// Adds some of the visible entries that it lacks to `search`. Returns whether it has them all.
fn continue_search(staging: &Staging<impl Store>, search: &mut LogSearch) -> Result<bool, StoreError> {
    if search.excluded != *staging.state.replacements().excluded_dots() {
        (search.excluded, search.scanned) =
            (staging.state.replacements().excluded_dots().clone(), DotSet::new());
        search.operations.values_mut().for_each(Vec::clear);
    }
    let unscanned = staging.state.visible().intersection(staging.state.whole()).difference(&search.scanned);
    let ranges = unscanned.split_ranges(Dot::default(), MAX_SCANNED_COUNT).next().unwrap_or_default();
    staging.store.scan_entries(&ranges, &mut |entry| search.add_entry(&staging.state, entry))?;
    search.scanned.insert_all(&ranges.into_iter().collect());
    Ok(unscanned.is_subset(&search.scanned))
}

fn find_overruled_delete_stamp(
    state: &State,
    target @ (board, key): (BoardId, ItemKey<'_>),
) -> Option<Stamp> {
    find_overruled_delete(state.boards(), target, state.get_exclusion().find_arrival(board, key)?)
}

/// The next entry that the slot `target` needs. `log` has the operations on its key.
fn build_next_restoration(
    state: &State,
    target: (BoardId, ItemKey<'_>),
    log: &[LoggedOperation<'_>],
    is_log_complete: bool,
) -> Restoration {
    let has_write_offs =
        !state.notices().applied_write_offs().is_empty() && !state.replacements().shows_written_off();
    let extent = match (is_log_complete, has_write_offs) {
        (true, _) => LogExtent::Complete,
        (false, true) => LogExtent::PartialWithWriteOffs,
        (false, false) => LogExtent::Partial,
    };
    match state.role().is_archive() {
        true => build_restoration(state.boards(), target, log, extent),
        false => build_value_restoration(state.boards(), target, log, extent),
    }
}

/// Whether `log` has as many operations as this archive's slots with the id of `key` have applied, so that no entry which
/// damage has destroyed concerns them.
fn has_all_operations<'a>(
    state: &State,
    key: ItemKey<'_>,
    log: impl Iterator<Item = LoggedOperation<'a>>,
) -> bool {
    let slots = state.boards().values().flat_map(|slots| slots.slots_with_id(key.id));
    state.role().is_archive()
        && !(state.lacks_archived_entries() || state.replacements().shows_written_off())
        && slots.map(|slot| slot.tallies().slice_count).sum::<u64>()
            == log.filter(|logged| !logged.operation.effect.is_addition()).count() as u64
}

/// Whether the log has the causal past of all that the boards show. A placeholder has no dependencies, so after a
/// write-off any archived entry can belong to it.
pub fn is_log_complete(state: &State) -> bool {
    state.visible().is_subset(state.whole())
        && (state.notices().applied_write_offs().is_empty() || state.archived().is_subset(state.visible()))
}
