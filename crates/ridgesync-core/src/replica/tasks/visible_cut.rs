//! Decides how far the visible cut can grow.

use std::cell::LazyCell;

use super::repair::ImmediateRepair;
use crate::causality::Walker;
use crate::replica::staging::Staging;
use crate::state::{KnownCut, LoadedStep, State, VisibilityEvent};
use crate::store::{Store, StoreError};
use crate::{Cut, Dot, DotSet, Time};

/// The most entries that one call walks, so that a local commit does not wait long.
const WALK_LIMIT: u64 = 8_192;

/// An archive repairs and flushes after this many bytes for each device whose entries wait. A local commit waits for one such merge.
const MERGE_LENGTH_PER_DEVICE: usize = 256 << 10;

/// The most bytes of a merge that one call walks.
const MAX_ARCHIVE_WALK_LENGTH: usize = 2 << 20;

/// The frontier: what is known about the entries above the visible cut.
#[derive(Debug, Default)]
pub struct CutExtension {
    /// A cut that could become visible. Its entries outside the visible cut are unarchived relay data.
    reachable: Cut,
    walker: Walker,
    /// The step count at which every known cut was within `reachable`.
    settled_step_count: Option<u64>,
    /// Dots that are not covered on the active boards: one of each known cut that could not be joined.
    blocking_dots: Vec<Dot>,
    /// The entries up to a known cut, while they are prepared over several calls.
    loaded_step: Option<Box<LoadedStep>>,
    /// On an archive, the bytes that it may still walk before it repairs them. `None` before the first of them.
    free_merge_length: Option<usize>,
}

impl CutExtension {
    /// Does one unit of extending the visible cut, and returns whether there was any.
    pub fn run_step(
        &mut self,
        staging: &mut Staging<impl Store>,
        repair: &mut ImmediateRepair,
        now: Time,
    ) -> Result<bool, StoreError> {
        if staging.downloads.awaits_archive_repairs(now) || self.is_merge_full(staging) {
            return Ok(false);
        }
        // A repair would copy the keys and values of written-off entries, so a tablet's step that needs one waits for the rebase.
        if !(staging.state.role().is_tablet() && staging.state.replacements().shows_written_off()) {
            let has_worked = self.extend_visible_cut(staging, repair, now)?;
            if !has_worked {
                staging.downloads.record_catch_up();
                self.free_merge_length = None;
            }
            return Ok(has_worked);
        }
        repair.run_step(staging)?;
        let undo_point = staging.create_undo_point();
        let has_worked = self.extend_visible_cut(staging, repair, now)?;
        if !repair.has_new_inconsistency(staging)? {
            return Ok(has_worked);
        }
        staging.undo_events(undo_point);
        // The index must find the conflict again when the step returns.
        repair.update_index(&staging.state);
        Ok(false)
    }

    /// Lets the cut grow again if it has waited for the repairs of a full merge, and returns whether it has.
    pub fn end_full_merge(&mut self, staging: &Staging<impl Store>) -> bool {
        let is_full = self.is_merge_full(staging);
        self.free_merge_length.take_if(|_| is_full).is_some()
    }

    /// An archive repairs a long upload in parts, called merges. It does not while repairs or archived entries wait, since
    /// it would repeat the work of another device.
    fn is_merge_full(&self, Staging { state, downloads, .. }: &Staging<impl Store>) -> bool {
        self.free_merge_length == Some(0)
            && !downloads.has_waiting_repairs(state.visible())
            && state.whole().intersection(state.archived()).is_subset(state.visible())
    }

    /// Whether a known cut can still become visible.
    pub fn has_joinable_cut(&mut self, staging: &mut Staging<impl Store>) -> bool {
        self.discard_outdated_frontier(staging);
        self.find_joinable_cut(&staging.state, &self.reachable.join(staging.state.visible())).is_some()
    }

    fn discard_outdated_frontier(&mut self, staging: &mut Staging<impl Store>) {
        if staging.invalidations.take_frontier() {
            *self = Self::default();
        }
    }

    fn extend_visible_cut(
        &mut self,
        staging: &mut Staging<impl Store>,
        repair: &mut ImmediateRepair,
        now: Time,
    ) -> Result<bool, StoreError> {
        self.discard_outdated_frontier(staging);
        let state = &staging.state;
        if self.loaded_step.as_mut().is_some_and(|step| step.prepare_boards(state)) {
            return Ok(true);
        }
        let mut loaded_step = self.loaded_step.take();
        let previous = self.reachable.join(state.visible());
        let known_cut = self.find_joinable_cut(state, &previous);
        let reachable = match known_cut {
            Some(cut) => previous.join(cut),
            None => {
                let released = staging.downloads.select_released(state.whole(), now);
                self.walk_entries(state, &staging.store, (&previous, &released))?
            }
        };
        let added = match state.role().is_archive() {
            true => reachable.clone(),
            false => {
                // The entries of `previous` that are not visible have no slice on the active boards.
                let (unchecked, mut touching) = (reachable.difference(&previous), Vec::new());
                staging.store.scan_dots(&unchecked.difference(state.archived()), &mut |entry| {
                    touching.extend(
                        state.replica_set().active_filter().is_touched_by(entry).then_some(entry.dot),
                    );
                })?;
                // The next commit must follow the own entries that a recovery or a peer has returned, on any board.
                let own = state.select_own_dots(&reachable).difference(state.visible());
                let required = state
                    .snapshot_needs()
                    .find_required_dots()
                    .union(&DotSet::from_prefixes(touching))
                    .union(&own);
                state.select_needed_cut(&staging.store, state.visible(), &reachable, &required)?
            }
        }
        .difference(state.visible());
        repair.translate_late_entries(state, &mut staging.store, &added)?;
        if known_cut.is_some() && loaded_step.is_none() {
            let step = loaded_step.insert(Box::new(state.read_step(&added, &staging.store)?));
            if step.prepare_boards(state) {
                self.loaded_step = loaded_step;
                return Ok(true);
            }
        }
        let has_worked = reachable != previous || !added.is_empty();
        staging.state.record_walk(reachable.clone());
        self.reachable = reachable;
        if !added.is_empty() {
            staging.record(VisibilityEvent::Advanced(added, loaded_step))?;
        }
        Ok(has_worked)
    }

    /// Returns `cut` with one step of the entries `whole`.
    fn walk_entries(
        &mut self,
        state: &State,
        store: &impl Store,
        (cut, whole): (&Cut, &DotSet),
    ) -> Result<Cut, StoreError> {
        if !state.role().is_archive() {
            return self.walker.walk(store, cut, whole, WALK_LIMIT);
        }
        // The uploads of many devices have conflicts on the same tasks, which one merge repairs once.
        let merge_length = MERGE_LENGTH_PER_DEVICE * whole.difference(cut).count_devices();
        let max_length = merge_length.min(MAX_ARCHIVE_WALK_LENGTH);
        let (reached, length) = self.walker.walk_with_length(store, (cut, whole), WALK_LIMIT, max_length)?;
        self.free_merge_length = Some(self.free_merge_length.unwrap_or(merge_length).saturating_sub(length));
        Ok(reached)
    }

    /// The first known cut that adds to the cut `from`, and only entries that the active boards can show.
    fn find_joinable_cut<'a>(&mut self, state: &'a State, from: &Cut) -> Option<&'a Cut> {
        let step_count = state.remote().step_count();
        let new_count = self.settled_step_count.map_or(usize::MAX, |settled| (step_count - settled) as usize);
        self.blocking_dots.retain(|&dot| {
            !(from.contains(dot)
                || state.whole().contains(dot)
                || state.log().coverage().covers_dot(state.active(), dot))
        });
        let joinable = LazyCell::new(|| state.find_joinable_dots(from, &state.find_covered(state.active())));
        let mut is_settled = true;
        for KnownCut { cut, .. } in
            &state.remote().cuts()[state.remote().cuts().len().saturating_sub(new_count)..]
        {
            if state.role().is_archive() || self.blocking_dots.iter().any(|&dot| cut.contains(dot)) {
                is_settled = false;
            } else if !cut.is_subset(from) {
                let Some(dot) = cut.difference(&joinable).last_dots().next() else { return Some(cut) };
                self.blocking_dots.push(dot);
                is_settled = false;
            }
        }
        if is_settled {
            self.settled_step_count = Some(step_count);
        }
        None
    }
}
