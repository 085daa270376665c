//! Repairs the slots whose repair changes nothing that this device shows: at their deadline, or before it leaves their board.

use std::collections::BTreeSet;

use super::publication::{IMMEDIATE_DEADLINE_S, draw_deadline_s, has_deadline_passed, publish_due_repairs};
use super::repair::{ImmediateRepair, MAX_SLOT_COUNT};
use crate::delivery::Download;
use crate::items::{BoardMap, SlotData, Tallies, slice_item_ids};
use crate::replica::staging::Staging;
use crate::state::{RepairEvent, State};
use crate::store::{Store, StoreError};
use crate::{BoardId, BoardSet, DotRange, DotSet, Time};

/// How many of each own writer's latest unarchived entries make this device an author.
const AUTHOR_HISTORY_COUNT: u32 = 4_096;

/// The most slots that one step of an archive repairs. Each step copies the chunks that it changes.
const MAX_ARCHIVE_STEP_COUNT: usize = 4_096;

/// A board and an item id.
type SlotName = (BoardId, String);

/// Repairs the open tasks and the due slots on `boards`, which this device is about to leave.
pub fn repair_boards(
    staging: &mut Staging<impl Store>,
    repair: &mut ImmediateRepair,
    boards: &BoardSet,
) -> Result<(), StoreError> {
    repair.publish_repairs(staging, |_, task| task.list_boards().any(|board| boards.contains(board)))?;
    let states = boards.iter().filter_map(|board| Some((board, staging.state.boards().get(&board)?)));
    let names: Vec<SlotName> = states
        .flat_map(|(board, state)| state.due_items().map(move |id| (board, id.to_owned())))
        .filter(|name| needs_own_repair(&staging.state, name))
        .collect();
    names.chunks(MAX_SLOT_COUNT).try_for_each(|names| repair_due_slots(staging, repair, names))
}

/// Publishes the derived repairs that are due, or repairs some of the slots whose deadline has passed. Returns whether
/// there were any.
pub fn repair_slots(
    staging: &mut Staging<impl Store>,
    repair: &mut ImmediateRepair,
    now: Time,
) -> Result<bool, StoreError> {
    repair.run_step(staging)?;
    if !staging.writes_repairs()
        || staging.state.replacements().shows_written_off()
        || staging.downloads.is_open(Download::Other, now)
    {
        return Ok(false);
    }
    if publish_due_repairs(staging, repair, now)? {
        return Ok(true);
    }
    schedule_repairs(staging, now)?;
    let archive_meetings =
        staging.state.freshness().meetings().values().filter(|(_, is_archive)| *is_archive);
    let archive_met_s = archive_meetings.map(|(met_s, _)| *met_s).max();
    let durations = staging.state.settings().tuning.replica;
    let has_passed = |deadline_s| has_deadline_passed(deadline_s, archive_met_s, &durations, now.wall_s);
    let deadlines = staging.state.repairs().deadlines().iter().filter(|(_, deadline)| has_passed(**deadline));
    let max_count = if staging.state.role().is_archive() { MAX_ARCHIVE_STEP_COUNT } else { MAX_SLOT_COUNT };
    let names: Vec<SlotName> = deadlines.map(|(name, _)| name.clone()).take(max_count).collect();
    if names.is_empty() {
        return Ok(false);
    }
    staging.record(RepairEvent::Scheduled(names.iter().map(|name| (name.clone(), None)).collect()))?;
    let earlier = staging.state.boards().clone();
    repair_due_slots(staging, repair, &names)?;
    // Repeating a repair that has changed nothing would occupy the writer for good.
    let deadline_s = Some(now.wall_s.saturating_add(durations.min_repair_delay_s));
    let unrepaired =
        names.into_iter().filter(|name| has_same_due_slots(&earlier, staging.state.boards(), name));
    let delayed: Vec<_> = unrepaired.map(|name| (name, deadline_s)).collect();
    if !delayed.is_empty() {
        staging.record(RepairEvent::Scheduled(delayed))?;
    }
    Ok(true)
}

fn repair_due_slots(
    staging: &mut Staging<impl Store>,
    repair: &mut ImmediateRepair,
    names: &[SlotName],
) -> Result<(), StoreError> {
    // The index must know the local commits too.
    staging.invalidations.mark_inconsistencies();
    let ids = BTreeSet::from_iter(names.iter().map(|(_, id)| id.as_bytes()));
    repair.publish_repairs(staging, |key, _| ids.contains(key.to_item_key().id))?;
    let mut slots = Vec::new();
    for (board, id) in names {
        let named = staging
            .state
            .boards()
            .get(board)
            .into_iter()
            .flat_map(|state| state.slots_with_id(id.as_bytes()));
        slots.extend(named.filter(|slot| slot.is_due()).map(|slot| (*board, slot.clone())));
    }
    repair.write_repairs(staging, &slots)
}

/// Makes the deadlines name exactly the due slots.
fn schedule_repairs(staging: &mut Staging<impl Store>, now: Time) -> Result<(), StoreError> {
    let (mut newly_due, mut updates) = (BTreeSet::<SlotName>::new(), Vec::new());
    for board in staging.invalidations.take_changed_boards().iter() {
        let due_items = staging.state.boards().get(&board).into_iter().flat_map(|slots| slots.due_items());
        newly_due.extend(due_items.map(|item| (board, item.to_owned())));
        let scheduled =
            staging.state.repairs().deadlines().range((board, String::new())..).map(|(slot, _)| slot);
        let no_longer_due =
            scheduled.take_while(|slot| slot.0 == board).filter(|slot| !newly_due.remove(*slot));
        updates.extend(no_longer_due.map(|slot| (slot.clone(), None)));
    }
    let mut authored = newly_due.clone();
    if !staging.state.role().is_archive() {
        authored.retain(|name| needs_own_repair(&staging.state, name));
        authored = select_authored(staging, &authored)?;
    }
    for slot in newly_due {
        let deadline_s = if authored.contains(&slot) || needs_verdict(&staging.state, &slot) {
            IMMEDIATE_DEADLINE_S
        } else {
            draw_deadline_s(staging, now)
        };
        updates.push((slot, Some(deadline_s)));
    }
    if updates.is_empty() { Ok(()) } else { staging.record(RepairEvent::Scheduled(updates)) }
}

/// Whether a slot with `id` on `board` needs a verdict that no derived repair has. See [`SlotData::needs_verdict`].
fn needs_verdict(state: &State, (board, id): &SlotName) -> bool {
    state.get_repaired_boards()[board]
        .slots_with_id(id.as_bytes())
        .any(|slot| slot.parse().needs_verdict(*board))
}

/// Whether no archive is known, or a slot with `id` on `board` has a stranded value or an unrepaired move that lost. Most
/// other slots are due only because of duplicate repairs.
fn needs_own_repair(state: &State, (board, id): &SlotName) -> bool {
    state.archived().is_empty()
        || state.boards()[board].slots_with_id(id.as_bytes()).any(|slot| {
            let data = slot.parse();
            (data.has_departed(*board) && !data.content.fields.is_empty())
                || slot.can_add_verdict(*board, state.boards())
        })
}

/// The members of `slots` that this device changed in an unarchived transaction of a client. The archive that has the
/// other entries repairs their conflicts itself.
fn select_authored(
    staging: &Staging<impl Store>,
    slots: &BTreeSet<SlotName>,
) -> Result<BTreeSet<SlotName>, StoreError> {
    let mut authored = BTreeSet::new();
    if slots.is_empty() {
        return Ok(authored);
    }
    let unarchived =
        staging.state.select_own_dots(staging.state.visible()).difference(staging.state.archived());
    let keep_latest = |range: DotRange| DotRange {
        first: range.first.max(range.last.saturating_sub(AUTHOR_HISTORY_COUNT)),
        ..range
    };
    let recent: DotSet = unarchived.ranges().map(keep_latest).collect();
    staging.store.scan_dots(&recent, &mut |entry| {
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

/// Whether `id` has due slots on `board`, which are equal in `earlier` and `boards` except for their tallies.
fn has_same_due_slots<'a>(earlier: &'a BoardMap, boards: &'a BoardMap, (board, id): &SlotName) -> bool {
    let list_due_slots = |boards: &'a BoardMap| {
        let slots = boards.get(board).into_iter().flat_map(|state| state.slots_with_id(id.as_bytes()));
        let due = slots.filter(|slot| slot.is_due());
        Vec::from_iter(
            due.map(|slot| (SlotData { tallies: Tallies::default(), ..slot.parse() }, slot.tallies())),
        )
    };
    let after = list_due_slots(boards);
    if after.is_empty() {
        return false;
    }
    let before = list_due_slots(earlier);
    // With equal tallies, the entry has skipped the slot in favor of another with its key.
    before != after && before.iter().map(|(slot, _)| slot).eq(after.iter().map(|(slot, _)| slot))
}
