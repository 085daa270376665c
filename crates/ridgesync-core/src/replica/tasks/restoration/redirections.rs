//! Searches the log for the operations on items of void copies, and issues the notices that redirect them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::SlotKey;
use crate::causality::select_outside_past;
use crate::duplicates::{CausalPast, RequestCopy, VoidCreate, find_redirections};
use crate::items::{Birth, BoardMap, ItemKey, parse_slice, visit_changed_slots};
use crate::replica::duplicates::record_notices;
use crate::replica::staging::Staging;
use crate::replica::tasks::repair::ImmediateRepair;
use crate::replica::tasks::replacement::replace_boards;
use crate::state::State;
use crate::store::{Store, StoreError, StoreReader};
use crate::{BoardId, Dot, DotSet, Entry, Notice, Stamp};

/// One call on an archive reads this many entries, so that sessions do not wait for a long log.
const MAX_SCANNED_COUNT: u32 = 1 << 17;

/// What this run has examined.
#[derive(Debug, Default)]
pub struct RedirectionSearch {
    /// The void copies and the notice count from which `creates` derive.
    inputs: (DotSet, usize),
    creates: Vec<VoidCreate>,
    /// For the id of each of `creates`, its two births. The flag is set for a void one.
    births: BTreeMap<Vec<u8>, BTreeSet<(Birth, bool)>>,
    examined_boards: BoardMap,
    /// Whether a slot with a void birth has changed since `entries` were last examined.
    is_due: bool,
    scanned: DotSet,
    /// Those of `scanned` that have an operation on one of `births`.
    entries: Vec<Entry>,
}

impl RedirectionSearch {
    /// Issues the redirections for the slots that have changed, and replaces their boards if it can. Returns whether any is new.
    pub fn run_step(
        &mut self,
        staging: &mut Staging<impl Store>,
        repair: &mut ImmediateRepair,
    ) -> Result<bool, StoreError> {
        self.update_void_creates(staging)?;
        let state = &staging.state;
        if self.creates.is_empty() {
            return Ok(false);
        }
        let (earlier, mut is_due) =
            (std::mem::replace(&mut self.examined_boards, state.boards().clone()), self.is_due);
        visit_changed_slots(state.boards(), &earlier, |_, slot| is_due |= self.has_birth(slot.key(), true));
        self.is_due = is_due;
        if !is_due || !self.scan_log(staging)? {
            return Ok(false);
        }
        let Self { creates, entries, is_due, .. } = self;
        *is_due = false;
        entries.sort_by_key(|entry| (entry.stamp, entry.dot));
        let past = LoggedPast::new(&staging.state, &staging.store, entries);
        let redirections = find_redirections(creates, entries, &past)?.into_iter();
        let notices = redirections.map(|redirection| Notice::Redirection(Arc::new(redirection))).collect();
        issue_redirections(staging, repair, notices)
    }

    /// Begins the search again if other creates are void.
    fn update_void_creates(&mut self, staging: &mut Staging<impl Store>) -> Result<(), StoreError> {
        let (void_dots, notice_count) = (staging.state.get_void_dots(), staging.state.notices().all().len());
        if void_dots.is_empty() && self.creates.is_empty()
            || (&self.inputs.0, self.inputs.1) == (void_dots, notice_count)
        {
            return Ok(());
        }
        let (index, mut creates) = (staging.state.get_copy_index(), Vec::new());
        for void_dot in void_dots.iter().filter(|dot| index.may_create_other_items(*dot)) {
            let is_counted = |dot: &Dot| staging.state.visible().contains(*dot) && !void_dots.contains(*dot);
            let Some(counted_dot) = index.list_lower_copies(void_dot).find(is_counted) else { continue };
            if let (Some(void), Some(counted)) =
                (describe_copy(staging, void_dot)?, describe_copy(staging, counted_dot)?)
            {
                creates.extend(VoidCreate::list_creates((void_dot, &void), (counted_dot, &counted)));
            }
        }
        if creates != self.creates {
            let mut births = BTreeMap::<_, BTreeSet<_>>::new();
            for create in &creates {
                let (void, counted) = (create.get_key(), create.get_counted_key());
                births
                    .entry(void.id.to_vec())
                    .or_default()
                    .extend([(void.birth, true), (counted.birth, false)]);
            }
            *self = Self { creates, births, ..Self::default() };
        }
        self.inputs = (void_dots.clone(), notice_count);
        Ok(())
    }

    /// Reads further visible entries. Returns whether the search has them all.
    fn scan_log(&mut self, staging: &mut Staging<impl Store>) -> Result<bool, StoreError> {
        let state = &staging.state;
        let visible = state.visible().extend(state.visibility().detached_dots());
        let stored =
            if state.role().is_archive() { visible.intersection(state.whole()) } else { visible.to_dots() };
        let (unscanned, mut entries) = (stored.difference(&self.scanned), Vec::new());
        let dots = match state.role().is_archive() {
            true => unscanned
                .split_ranges(Dot::default(), MAX_SCANNED_COUNT)
                .next()
                .into_iter()
                .flatten()
                .collect(),
            false => unscanned.clone(),
        };
        staging.store.scan_dots(&dots, &mut |entry| {
            let mut keys = entry.slices().flat_map(|(_, slice)| parse_slice(slice)).map(|other| other.key());
            let has_birth = keys.any(|key| self.has_birth(key, true) || self.has_birth(key, false));
            entries.extend(has_birth.then(|| entry.to_entry()));
        })?;
        self.entries.extend(entries);
        self.scanned.insert_all(&dots);
        Ok(unscanned.is_subset(&dots))
    }

    /// Whether an operation on an item of a void copy may still lack its notice.
    pub fn is_running(&self) -> bool {
        self.is_due
    }

    fn has_birth(&self, key: ItemKey<'_>, is_void: bool) -> bool {
        self.births.get(key.id).is_some_and(|births| births.contains(&(key.birth, is_void)))
    }
}

/// Records `notices`, and replaces their boards if it can. Returns whether any is new.
pub fn issue_redirections(
    staging: &mut Staging<impl Store>,
    repair: &mut ImmediateRepair,
    notices: BTreeSet<Notice>,
) -> Result<bool, StoreError> {
    let is_new = record_notices(staging, notices)?;
    if is_new && replace_boards(staging)? {
        repair.run_step(staging)?;
    }
    Ok(is_new)
}

struct LoggedPast<'a> {
    state: &'a State,
    store: &'a dyn StoreReader,
    /// How many operations of the searched entries each slot has applied, unless the device decides on any log.
    slice_counts: Option<BTreeMap<SlotKey, u64>>,
}

impl<'a> LoggedPast<'a> {
    fn new(state: &'a State, store: &'a dyn StoreReader, entries: &[Entry]) -> Self {
        let count_slices = || {
            let mut counts = BTreeMap::new();
            for entry in entries.iter().map(Entry::as_ref) {
                for (board, slice) in entry.slices() {
                    let slice = state.get_exclusion().filter_slice(entry, board, slice);
                    for operation in parse_slice(&slice).filter(|operation| !operation.effect.is_addition()) {
                        *counts.entry((operation.item.to_vec(), operation.birth, board)).or_default() += 1;
                    }
                }
            }
            counts
        };
        Self { state, store, slice_counts: (!state.keeps_whole_log()).then(count_slices) }
    }
}

impl CausalPast for LoggedPast<'_> {
    type Error = StoreError;

    fn has_operations(&self, board: BoardId, key: ItemKey<'_>) -> bool {
        let Some(counts) = &self.slice_counts else { return true };
        self.state.boards().get(&board).is_some_and(|slots| {
            slots.get_slot_by_key(key).map_or(0, |slot| slot.tallies().slice_count)
                == counts.get(&(key.id.to_vec(), key.birth, board)).copied().unwrap_or(0)
        })
    }

    fn follows(&self, head: Dot, entry: (Dot, Stamp)) -> Result<Option<bool>, StoreError> {
        let outside = select_outside_past(self.store, head, &[entry], &mut { u64::MAX })?;
        // A write-off has then removed the dependencies, and no other device has more history.
        let is_lost = self.slice_counts.is_none() && self.state.visible().is_subset(self.state.whole());
        Ok(outside.map(|outside| outside.is_empty()).or(is_lost.then_some(true)))
    }
}

/// The copy `dot` as the log has it whole, or else as a notice describes it, which may be without ids.
fn describe_copy(staging: &Staging<impl Store>, dot: Dot) -> Result<Option<RequestCopy>, StoreError> {
    let mut copy = None;
    staging.store.scan_entries(&[dot.into()], &mut |entry| {
        copy = entry.is_whole().then(|| RequestCopy::with_all_ids(entry));
    })?;
    Ok(copy.or_else(|| staging.state.get_copy_index().find_description(dot).cloned()))
}
