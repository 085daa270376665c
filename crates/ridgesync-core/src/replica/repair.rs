//! Decides when this device repairs conflicting moves and edits: in the same atomic step if that changes what it shows,
//! and otherwise when the deadline of a due slot has passed.

use std::collections::BTreeSet;

use super::Replica;
use super::advance::Frontier;
use crate::delivery::Download;
use crate::entry::MAX_ENTRY_LENGTH;
use crate::items::{
    BoardMap, Slot, SlotData, Tallies, add_wall_time, build_repair, collect_slices, slice_item_ids,
};
use crate::state::RepairEvent;
use crate::store::{Store, StoreError};
use crate::{BoardId, BoardSet, DotRange, DotSet, Time};

/// A holder that is neither an archive nor an author of the conflict waits 48 to 72 hours, so that the
/// holders of a board do not all write the same repair.
const MIN_REPAIR_DELAY_S: u64 = 48 * 3_600;
const REPAIR_DELAY_SPREAD_S: u64 = 24 * 3_600;

/// The deadline of an archive or an author.
const IMMEDIATE_DEADLINE_S: u64 = 0;

/// A task of unknown birth can need a round for each of its due slots, and one for minimum versions. The limit matters for
/// slices from a faulty peer, which can leave slots that no repair makes consistent.
const MAX_ROUND_COUNT: usize = 16;

/// The most slots that one entry repairs.
const MAX_SLOT_COUNT: usize = 64;

/// Above this many bytes, a repair of several slots is split.
const MAX_REPAIR_LENGTH: usize = 16 << 10;

/// The rest of an entry is left to its dependencies, board ids and wall times. The limits on the values and the field
/// names of a task's repair add up to less.
const MAX_SLICES_LENGTH: usize = MAX_ENTRY_LENGTH - (2 << 20);

/// How many of each own writer's latest unarchived entries make this device an author.
const AUTHOR_HISTORY_COUNT: u32 = 4_096;

/// A board and an item id.
type SlotName = (BoardId, String);

impl<S: Store> Replica<S> {
    /// Repairs each task that the boards show twice, or without a value that another of them has applied. Call it
    /// before the boards are read or published.
    pub(super) fn repair_inconsistent_tasks(&mut self) -> Result<(), StoreError> {
        for _ in 0..MAX_ROUND_COUNT {
            // A repair of a provisional task can take it to another board.
            if self.has_unchecked_changes || self.births.has_failed() {
                self.assign_births()?;
            }
            if !self.writes_repairs() || !std::mem::take(&mut self.has_unchecked_changes) {
                break;
            }
            let inconsistencies = self.task_index.update(self.state.boards());
            if !inconsistencies.is_empty() {
                self.downloads.record_repair();
            }
            for operations in inconsistencies.divide_operations(MAX_REPAIR_LENGTH) {
                self.append_repair(collect_slices(operations), operations.len())?;
            }
            self.write_repairs(&inconsistencies.slots)?;
        }
        Ok(())
    }

    /// Does one unit of extending the visible cut, and returns whether there was any. A tablet takes back the first step of a
    /// download that needs a repair, and applies it with the rest, which probably has that repair (journal/decisions/move-rules.md).
    pub(super) fn extend_unless_repairs_may_arrive(&mut self, now: Time) -> Result<bool, StoreError> {
        if self.downloads.delays_steps(now) {
            return Ok(false);
        }
        // A repair would copy the keys and values of written-off entries, so such a step waits for the rebase.
        let may_undo_step =
            self.downloads.may_undo_step(now) || self.state.replacements().shows_written_off();
        if self.state.role().is_archive() || !self.writes_repairs() || !may_undo_step {
            let has_worked = self.extend_visible_cut()?;
            if !has_worked {
                self.downloads.record_catch_up();
            }
            return Ok(has_worked);
        }
        self.repair_inconsistent_tasks()?;
        let (state, record_length, change_count) =
            (self.state.clone(), self.journal_record.len(), self.changes.len());
        let has_worked = self.extend_visible_cut()?;
        if self.mark_provisional_boards()?
            || !std::mem::take(&mut self.has_unchecked_changes)
            || self.task_index.update(self.state.boards()).is_empty()
        {
            return Ok(has_worked);
        }
        (self.state, self.frontier) = (state, Frontier::default());
        self.journal_record.truncate(record_length);
        self.changes.truncate(change_count);
        // The index must find the conflict again when the step returns.
        self.task_index.update(self.state.boards());
        self.downloads.record_repair();
        self.downloads.has_undone_step = true;
        Ok(false)
    }

    /// Repairs the due slots on `boards`, which this device is about to leave.
    pub(super) fn repair_boards(&mut self, boards: &BoardSet) -> Result<(), StoreError> {
        self.repair_inconsistent_tasks()?;
        let states = boards.iter().filter_map(|board| Some((board, self.state.boards().get(&board)?)));
        let names: Vec<SlotName> = states
            .flat_map(|(board, state)| state.due_items().map(move |id| (board, id.to_owned())))
            .filter(|name| self.needs_own_repair(name))
            .collect();
        names.chunks(MAX_SLOT_COUNT).try_for_each(|names| self.repair_due_slots(names))
    }

    /// Repairs some of the slots whose deadline has passed. Returns whether there were any.
    pub(super) fn repair_slots(&mut self, now: Time) -> Result<bool, StoreError> {
        self.repair_inconsistent_tasks()?;
        if !self.writes_repairs()
            || self.state.replacements().shows_written_off()
            || self.downloads.is_open(Download::Other, now)
        {
            return Ok(false);
        }
        self.schedule_repairs(now)?;
        let archive_meetings =
            self.state.freshness().meetings().values().filter(|(_, is_archive)| *is_archive);
        let archive_met_s = archive_meetings.map(|(met_s, _)| *met_s).max();
        let has_passed = |deadline_s| has_deadline_passed(deadline_s, archive_met_s, now.wall_s);
        let deadlines =
            self.state.repairs().deadlines().iter().filter(|(_, deadline)| has_passed(**deadline));
        let names: Vec<SlotName> = deadlines.map(|(name, _)| name.clone()).take(MAX_SLOT_COUNT).collect();
        if names.is_empty() {
            return Ok(false);
        }
        self.record(RepairEvent::Scheduled(names.iter().map(|name| (name.clone(), None)).collect()))?;
        let earlier = self.state.boards().clone();
        self.repair_due_slots(&names)?;
        // Repeating a repair that has changed nothing would occupy the writer for good.
        let deadline_s = Some(now.wall_s.saturating_add(MIN_REPAIR_DELAY_S));
        let unrepaired =
            names.into_iter().filter(|name| has_same_due_slots(&earlier, self.state.boards(), name));
        let delayed: Vec<_> = unrepaired.map(|name| (name, deadline_s)).collect();
        if !delayed.is_empty() {
            self.record(RepairEvent::Scheduled(delayed))?;
        }
        Ok(true)
    }

    pub(super) fn writes_repairs(&self) -> bool {
        !self.state.role().is_gateway() && !self.is_fork
    }

    fn repair_due_slots(&mut self, names: &[SlotName]) -> Result<(), StoreError> {
        let mut slots = Vec::new();
        for (board, id) in names {
            let named = self
                .state
                .boards()
                .get(board)
                .into_iter()
                .flat_map(|state| state.slots_with_id(id.as_bytes()));
            slots.extend(named.filter(|slot| slot.is_due()).map(|slot| (*board, slot.clone())));
        }
        // The index must know the local commits too.
        self.has_unchecked_changes = true;
        self.repair_inconsistent_tasks()?;
        self.write_repairs(&slots)
    }

    /// Appends entries that repair the tasks of `slots`, except for the due slots that an earlier entry has repaired.
    fn write_repairs(&mut self, slots: &[(BoardId, Slot)]) -> Result<(), StoreError> {
        let (mut remaining, mut slots) = (slots.iter(), Vec::new());
        loop {
            let is_unrepaired = |(board, slot): &&(BoardId, Slot)| {
                !slot.is_due()
                    || self.state.boards()[board].get_slot_by_key(slot.key()).is_some_and(Slot::is_due)
            };
            slots.retain(is_unrepaired);
            slots.extend(remaining.by_ref().filter(is_unrepaired).take(MAX_SLOT_COUNT - slots.len()));
            let mut count = slots.len();
            if count == 0 {
                return Ok(());
            }
            let slices = loop {
                let keys = slots[..count].iter().map(|(board, slot)| (*board, slot.key()));
                let slices = build_repair(self.state.boards(), &self.task_index, keys);
                match slices.iter().map(|(_, slice)| slice.len()).sum() {
                    ..=MAX_REPAIR_LENGTH => break slices,
                    _ if count > 1 => count /= 2,
                    // No peer would accept the entry, and every later one would wait for it.
                    length => break if length > MAX_SLICES_LENGTH { Vec::new() } else { slices },
                }
            };
            slots.drain(..count);
            if !slices.is_empty() {
                self.append_repair(slices, count)?;
            }
        }
    }

    /// Appends an entry with `slices`, which repair `slot_count` slots.
    fn append_repair(
        &mut self,
        mut slices: Vec<(BoardId, Vec<u8>)>,
        slot_count: usize,
    ) -> Result<(), StoreError> {
        self.state.count_repairs(slot_count);
        // A repair writes no stamp of its own into a slot, so a time that is too early does no harm.
        let stamp = self.state.issue_successor();
        add_wall_time(&mut slices, stamp, self.state.freshness().wall_s().unwrap_or(u64::MAX));
        self.has_unchecked_changes = true;
        self.append_entry(stamp, None, &slices).map(drop)
    }

    /// Makes `repair_deadlines` name exactly the due slots.
    fn schedule_repairs(&mut self, now: Time) -> Result<(), StoreError> {
        let (mut newly_due, mut updates) = (BTreeSet::<SlotName>::new(), Vec::new());
        for board in std::mem::take(&mut self.unchecked_boards).iter() {
            let due_items = self.state.boards().get(&board).into_iter().flat_map(|slots| slots.due_items());
            newly_due.extend(due_items.map(|item| (board, item.to_owned())));
            let scheduled =
                self.state.repairs().deadlines().range((board, String::new())..).map(|(slot, _)| slot);
            let no_longer_due =
                scheduled.take_while(|slot| slot.0 == board).filter(|slot| !newly_due.remove(*slot));
            updates.extend(no_longer_due.map(|slot| (slot.clone(), None)));
        }
        let mut authored = newly_due.clone();
        if !self.state.role().is_archive() {
            authored.retain(|name| self.needs_own_repair(name));
            authored = self.select_authored(&authored)?;
        }
        for slot in newly_due {
            let deadline_s = if authored.contains(&slot) || self.needs_verdict(&slot) {
                IMMEDIATE_DEADLINE_S
            } else {
                now.wall_s.saturating_add(MIN_REPAIR_DELAY_S + self.draw_random() % REPAIR_DELAY_SPREAD_S)
            };
            updates.push((slot, Some(deadline_s)));
        }
        if updates.is_empty() { Ok(()) } else { self.record(RepairEvent::Scheduled(updates)) }
    }

    /// See [`SlotData::needs_verdict`].
    fn needs_verdict(&self, (board, id): &SlotName) -> bool {
        self.state.boards()[board].slots_with_id(id.as_bytes()).any(|slot| slot.parse().needs_verdict(*board))
    }

    /// Whether no archive is known, or a slot with `id` on `board` has a stranded value or an unrepaired move that lost. Most
    /// other slots are due only because of duplicate repairs.
    fn needs_own_repair(&self, (board, id): &SlotName) -> bool {
        self.state.archived().is_empty()
            || self.state.boards()[board].slots_with_id(id.as_bytes()).any(|slot| {
                let data = slot.parse();
                (data.has_departed(*board) && !data.content.fields.is_empty())
                    || slot.can_add_verdict(*board, self.state.boards())
            })
    }

    /// The members of `slots` that this device changed in an unarchived transaction of a client. The archive that has the
    /// other entries repairs their conflicts itself.
    fn select_authored(&self, slots: &BTreeSet<SlotName>) -> Result<BTreeSet<SlotName>, StoreError> {
        let mut authored = BTreeSet::new();
        if slots.is_empty() {
            return Ok(authored);
        }
        let unarchived = self.state.select_own_dots(self.state.visible()).difference(self.state.archived());
        let keep_latest = |range: DotRange| DotRange {
            first: range.first.max(range.last.saturating_sub(AUTHOR_HISTORY_COUNT)),
            ..range
        };
        let recent: DotSet = unarchived.ranges().map(keep_latest).collect();
        self.store.scan_dots(&recent, &mut |entry| {
            for (board, slice) in entry.slices() {
                authored.extend(
                    slice_item_ids(slice)
                        .map(|item| (board, item.to_owned()))
                        .filter(|slot| slots.contains(slot)),
                );
            }
        })?;
        Ok(authored)
    }
}

/// Whether `id` has due slots on `board`, which are equal in `earlier` and `boards` except for their tallies.
fn has_same_due_slots<'a>(earlier: &'a BoardMap, boards: &'a BoardMap, (board, id): &SlotName) -> bool {
    let [before, after] = [earlier, boards].map(|boards| {
        let slots = boards.get(board).into_iter().flat_map(|state| state.slots_with_id(id.as_bytes()));
        let due = slots.filter(|slot| slot.is_due());
        Vec::from_iter(
            due.map(|slot| (SlotData { tallies: Tallies::default(), ..slot.parse() }, slot.tallies())),
        )
    });
    // With equal tallies, the entry has skipped the slot in favor of another with its key.
    before != after && before.iter().map(|(slot, _)| slot).eq(after.iter().map(|(slot, _)| slot))
}

/// A meeting with an archive restarts a holder's delay. That archive repairs the same conflicts, so a slot that stays
/// due here is so only through the order of its slices, unless the archive is lost (journal/decisions/items-and-repair.md).
fn has_deadline_passed(deadline_s: u64, archive_met_s: Option<u64>, wall_s: u64) -> bool {
    // A time that is further away than any delay was set before the wall clock jumped back.
    let is_pending = |time_s: u64| {
        (1..=MIN_REPAIR_DELAY_S + REPAIR_DELAY_SPREAD_S).contains(&time_s.saturating_sub(wall_s))
    };
    let restarted_s = archive_met_s
        .map(|met_s| met_s.saturating_add(MIN_REPAIR_DELAY_S + deadline_s % REPAIR_DELAY_SPREAD_S));
    deadline_s == IMMEDIATE_DEADLINE_S || !(is_pending(deadline_s) || restarted_s.is_some_and(is_pending))
}
