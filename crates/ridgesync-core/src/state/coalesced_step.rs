//! Coalesced steps: slices without dots, which go straight to the boards instead of the log.
//!
//! They are about a fifth smaller than the entries that they stand for (journal/coalesced-catch-up.md), but
//! leave a gap on the active boards, and are valid only on top of exactly their base.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{HeadSummary, State};
use crate::store::{StoreError, StoreReader};
use crate::{BoardSet, Change, Dot, DotSet, EntryRef, Stamp};

/// The net effect on `scope` of the archived entries between two cuts. The unarchived ones are in the log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CoalescedStep {
    pub(crate) base: DotSet,
    pub(crate) cut: DotSet,
    /// The archived part of `cut`.
    pub(crate) archived: DotSet,
    pub(crate) scope: BoardSet,
    /// Its heads follow every entry that `entries` stands for.
    pub(crate) summary: HeadSummary,
    /// The stamps and bodies of trimmed entries, in a causal order.
    pub(crate) entries: Vec<(Stamp, Bytes)>,
}

impl CoalescedStep {
    /// The entries, with dots that only keep their order.
    pub(super) fn list_entries(&self) -> impl Iterator<Item = EntryRef<'_>> {
        let numbered = self.entries.iter().zip(1..);
        numbered.map(|((stamp, body), sequence)| EntryRef {
            dot: Dot { sequence, ..Dot::default() },
            stamp: *stamp,
            body,
        })
    }
}

impl State {
    /// Whether applying `step` would apply each slice exactly once. Other sessions, or a change of the
    /// active boards, can have overtaken it.
    pub fn can_apply_coalesced_step(
        &self,
        step: &CoalescedStep,
        store: &dyn StoreReader,
    ) -> Result<bool, StoreError> {
        let overtaken = step.archived.difference(&step.base).intersection(&self.visible);
        let unarchived = step.cut.difference(&step.archived).difference(&self.visible);
        let mut is_applicable = step.base.is_subset(&self.visible)
            && self.active.is_subset(&step.scope)
            && overtaken.union(&unarchived).is_subset(&self.whole);
        if is_applicable {
            store.scan_entries(overtaken.ranges(), &mut |entry| {
                is_applicable &= !self.volatile.active_filter.is_touched_by(entry)
            })?;
        }
        Ok(is_applicable)
    }

    pub(super) fn apply_coalesced_step(
        &mut self,
        step: &CoalescedStep,
        store: &dyn StoreReader,
    ) -> Result<Change, StoreError> {
        self.dependencies = step.summary.replace_dominated(&self.dependencies);
        self.counters.clock.observe(step.summary.stamp);
        self.apply_entries(&step.cut.difference(&self.visible), Some(step), store)?;
        Ok(Change { replaced_boards: self.active.iter().collect(), ..Change::default() })
    }
}
