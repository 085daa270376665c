//! The [bounds](crate::items::stamp_bounds) on the causal past of the next commit: those that peers gave for the archived
//! entries, and those of the other visible entries, which the log holds whole.

use crate::items::stamp_bounds::{BoundedCut, StampBounds};
use crate::items::{ItemKey, TaskRegister};
use crate::legacy::{scan_unrepaired_entries, walk_future_entries};
use crate::replica::staging::Staging;
use crate::state::{RemoteEvent, State};
use crate::store::{Store, StoreError};
use crate::{DotSet, Stamp};

/// The rows for the entries of the log, whose memory they limit.
const MAX_LOCAL_ROW_COUNT: usize = 1 << 18;

/// Read only while a stamp is ahead of the clock.
#[derive(Debug, Default)]
pub struct FutureStamps {
    /// The bound for every task, which needs no log. It is the clock's latest stamp, except in a run of own commits.
    /// Those raise that stamp's counter, but write lower ones.
    limit: Stamp,
    /// The dependencies after the last commit. They are unchanged exactly while that run lasts.
    dependencies: Option<DotSet>,
    source: BoundsSource,
    /// Bounds on only those stamps that a slot lacks. Set if `source` has a future bound for all tasks, and a repaired cut is known.
    unrepaired: Option<StampBounds>,
}

/// What bounds the stamps of each task below the limit.
#[derive(Debug, Default)]
enum BoundsSource {
    #[default]
    Unknown,
    VisibleCut(Box<PastBounds>),
    /// Stands in while a trimmed entry has no bounds, as after an upgrade.
    FutureEntries(StampBounds),
}

#[derive(Debug)]
struct PastBounds {
    /// The part of `visible` that does not come from the log.
    base: BoundedCut,
    visible: BoundedCut,
    /// The entries up to this time have no rows in `visible`.
    wall_s: u64,
}

impl FutureStamps {
    /// Extends the bounds to the causal past of a commit at `wall_s`.
    pub fn update_bounds(&mut self, staging: &Staging<impl Store>, wall_s: u64) -> Result<(), StoreError> {
        let state = &staging.state;
        let (latest, archived) = (state.counters().latest_stamp(), state.remote().archived_bounds());
        if self.dependencies.as_ref() != Some(state.visibility().dependencies()) || latest.seconds() <= wall_s
        {
            self.limit = latest;
        }
        let known = match std::mem::take(&mut self.source) {
            BoundsSource::VisibleCut(known) => Some(known),
            _ => None,
        };
        self.unrepaired = None;
        if latest.seconds() <= wall_s || !state.visibility().dependencies().is_subset(state.visible()) {
            return Ok(());
        }
        // An archive stores every board, and has just repaired them.
        if state.role().is_archive() {
            self.unrepaired = Some(StampBounds::default());
            return Ok(());
        }
        if state.visible().difference(&archived.cut).is_subset(state.whole()) {
            self.source = BoundsSource::VisibleCut(Box::new(PastBounds::compute(staging, known, wall_s)?));
        } else if let Some(bounds) = walk_future_entries(state, &staging.store, wall_s)? {
            self.source = BoundsSource::FutureEntries(bounds);
        }
        if self.source.get_bounds().is_none_or(|bounds| bounds.floor().seconds() > wall_s) {
            self.unrepaired = scan_unrepaired_entries(state, &staging.store)?;
        }
        Ok(())
    }

    /// The next commit follows no write to `register` that has a greater stamp, and that the task's slot lacks.
    pub fn get_bound(&self, state: &State, register: TaskRegister<'_>) -> Stamp {
        let redirected = state.get_copy_index().list_redirected_births(register.key);
        let registers =
            redirected.map(|birth| TaskRegister { key: ItemKey { birth, ..register.key }, ..register });
        registers
            .map(|register| self.find_bound(state, register))
            .fold(self.find_bound(state, register), Stamp::max)
    }

    fn find_bound(&self, state: &State, register: TaskRegister<'_>) -> Stamp {
        let is_current = state.role().is_archive() || state.find_bounded_repaired_cut().is_some();
        // Earlier releases did not repair a task without a birth in the same step, and none does before its translation.
        let birth = register.key.birth;
        let is_covered = !birth.is_untranslated() && (is_current || !birth.is_from_earlier_release());
        let unrepaired = self.unrepaired.as_ref().filter(|_| is_covered);
        let bounds =
            self.source.get_bounds().into_iter().chain(unrepaired).map(|bounds| bounds.get_bound(register));
        let unknown = if register.has_moved { self.limit } else { Stamp::ZERO };
        bounds.min().unwrap_or(unknown).min(self.limit)
    }

    /// Notes the commit at `wall_s` that has led to `state`.
    pub fn record_commit(&mut self, wall_s: u64, state: &State) {
        let overwritten =
            self.limit.raise_to_released_position(state.remote().archived_bounds().bounds.released(), wall_s);
        self.limit = overwritten.max(Stamp::ABOVE_IMPORTS).follow_at(wall_s);
        self.dependencies = Some(state.visibility().dependencies().clone());
    }
}

impl BoundsSource {
    fn get_bounds(&self) -> Option<&StampBounds> {
        match self {
            Self::Unknown => None,
            Self::VisibleCut(past) => Some(&past.visible.bounds),
            Self::FutureEntries(bounds) => Some(bounds),
        }
    }
}

impl PastBounds {
    /// The bounds on the visible cut, which extend `known` if that has the same base.
    fn compute(
        staging: &Staging<impl Store>,
        known: Option<Box<Self>>,
        wall_s: u64,
    ) -> Result<Self, StoreError> {
        let (state, archived) = (&staging.state, staging.state.remote().archived_bounds());
        // A floor that is ahead applies to all tasks, so a whole log gives lower bounds.
        let prefers_log =
            archived.bounds.floor().seconds() > wall_s && state.visible().is_subset(state.whole());
        let base = if prefers_log { BoundedCut::default() } else { archived.clone() };
        let known = known.filter(|known| known.base == base && known.wall_s <= wall_s);
        let mut visible = known.map_or_else(|| base.clone(), |known| known.visible);
        visible.add_entries(&staging.store, state.visible(), wall_s, MAX_LOCAL_ROW_COUNT)?;
        Ok(Self { base, visible, wall_s })
    }
}

/// Adds the bounds that a peer has `stated` to those of the archived entries.
pub fn learn_bounds(staging: &mut Staging<impl Store>, stated: &BoundedCut) -> Result<(), StoreError> {
    let known = staging.state.remote().archived_bounds();
    if !known.is_improved_by(stated) {
        return Ok(());
    }
    let BoundedCut { cut, bounds } = known.union(stated);
    let cut = (cut != **staging.state.archived()).then_some(cut);
    staging.record(RemoteEvent::BoundsChanged { cut, change: known.bounds.compute_change(&bounds) })
}
