//! Where else entries are stored, and so which of them this device may evict.

mod required_past;
mod second_copies;

use serde::{Deserialize, Serialize};

pub use self::required_past::RequiredPast;
pub(crate) use self::second_copies::CopyHolders;
use super::invariants::check_subset;
use super::{State, StateImage};
use crate::{Cut, DeviceId, Dot, DotRange, DotSet};

/// Invariant: only archived entries are omitted, trimmed or evicted from the visible cut, and each of those is on two devices.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Custody {
    /// The cut that archives are known to store.
    archived: Cut,
    /// The entries committed here that no other device is known to store, in commit order.
    unforwarded: Vec<DotRange>,
    /// An archive's own entries of which this device took the first copy, or that it was assigned. Like its own, it never evicts
    /// them, so every entry outlives the loss of an archive's disk.
    pinned_dots: DotSet,
    /// The unarchived entries that the last peer nearer to an archive stored, or knew to be stored further on. Empty
    /// unless the budget was nearly full.
    upstream_dots: DotSet,
    copy_holders: CopyHolders,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum CustodyEvent {
    Archived(DotSet),
    /// Another device stores this entry, and the unforwarded ones before it.
    Forwarded(Dot),
    /// Entries of earlier runs, in commit order, that no other device is known to store.
    Recovered(Vec<Dot>),
    /// The reissues of own entries, which no other device is known to store. They precede the other unforwarded entries.
    Reissued(DotSet),
    Pinned(DotSet),
    /// A device nearer to an archive stores these unarchived entries.
    StoredUpstream(DotSet),
    /// The device keeps the second copy of these entries of this archive.
    CopiesAssigned(DeviceId, DotSet),
    /// This archive no longer counts on the copies that the device keeps.
    CopyHolderRemoved(DeviceId),
}

impl CustodyEvent {
    pub(super) fn apply(self, state: &mut State) {
        let custody = &mut state.custody;
        match self {
            Self::Archived(dots) => custody.insert_archived(&dots),
            Self::Forwarded(dot) => {
                if custody.remove_unforwarded_through(dot) {
                    state.archive_visible_entries();
                }
            }
            Self::Recovered(dots) => dots.into_iter().for_each(|dot| custody.mark_unforwarded(dot)),
            Self::Reissued(dots) => drop(custody.unforwarded.splice(..0, dots.iter().map(DotRange::from))),
            Self::Pinned(dots) => custody.pinned_dots = custody.pinned_dots.union(&dots),
            Self::StoredUpstream(dots) => custody.upstream_dots = dots,
            Self::CopiesAssigned(holder, dots) => custody.copy_holders.assign_dots(holder, &dots),
            Self::CopyHolderRemoved(holder) => custody.copy_holders.remove_holder(holder),
        }
    }
}

impl Custody {
    getters! {
        archived: &Cut,
        unforwarded: &[DotRange],
        pinned_dots: &DotSet,
        upstream_dots: &DotSet,
        copy_holders: &CopyHolders,
    }

    pub fn collect_unforwarded(&self) -> DotSet {
        self.unforwarded.iter().copied().collect()
    }

    /// The last unforwarded entry that, like all before it, is in `stored`.
    pub fn find_forwarded(&self, stored: &DotSet) -> Option<Dot> {
        let mut forwarded = None;
        for range in &self.unforwarded {
            let Some(overlap) = stored.find_range(Dot::new(range.writer, range.first)) else { break };
            forwarded = Some(Dot::new(range.writer, overlap.last.min(range.last)));
            if overlap.last < range.last {
                break;
            }
        }
        forwarded
    }

    pub(super) fn from_image(image: &StateImage) -> Self {
        Self {
            archived: image.archived.clone(),
            unforwarded: image.unforwarded.clone(),
            pinned_dots: image.pinned_dots.clone(),
            upstream_dots: image.upstream_dots.clone(),
            copy_holders: image.copy_holders.clone(),
        }
    }

    pub(super) fn check_invariants(&self, state: &State, previous: &State) -> Result<(), String> {
        check_subset("the previous archived cut", previous.archived(), "archived", &self.archived)?;
        // An unarchived entry becomes visible only while the log holds it whole.
        let added = state.visible().difference(previous.visible());
        let unarchived = added.difference(&self.archived).difference(state.log.removed());
        check_subset("the newly visible, unarchived dots", &unarchived, "whole", state.whole())?;
        match self.unforwarded.iter().find(|range| range.writer.device() != state.device) {
            Some(range) => {
                Err(format!("unforwarded has {}, which another device committed", range.first_dot()))
            }
            None => Ok(()),
        }
    }

    pub(super) fn mark_unforwarded(&mut self, dot: Dot) {
        match self.unforwarded.last_mut() {
            Some(range) if range.writer == dot.writer && range.last + 1 == dot.sequence => {
                range.last = dot.sequence
            }
            _ => self.unforwarded.push(dot.into()),
        }
    }

    /// Records that other devices store the own entries `dots`.
    pub(super) fn mark_forwarded(&mut self, dots: &DotSet) {
        if !dots.is_empty() {
            let subtract =
                |range: &DotRange| Vec::from_iter(DotSet::from_iter([*range]).difference(dots).ranges());
            self.unforwarded = self.unforwarded.iter().flat_map(subtract).collect();
        }
    }

    pub(super) fn visit_sets(&mut self, visit: &mut impl FnMut(&mut DotSet)) {
        self.archived.replace_by_equal(&mut *visit);
        visit(&mut self.pinned_dots);
    }

    fn insert_archived(&mut self, dots: &DotSet) {
        self.archived = Cut::find_within(self.archived.union(dots));
    }

    /// Removes the unforwarded entries up to `dot`, and returns whether there were any.
    fn remove_unforwarded_through(&mut self, dot: Dot) -> bool {
        let is_reached = |range: &DotRange| range.writer == dot.writer && range.first <= dot.sequence;
        let Some(index) = self.unforwarded.iter().position(is_reached) else { return false };
        self.unforwarded[index].first = dot.sequence + 1;
        let is_exhausted = self.unforwarded[index].last <= dot.sequence;
        self.unforwarded.drain(..index + usize::from(is_exhausted));
        true
    }
}

impl State {
    /// Only archived entries may leave the log once they are visible.
    pub fn find_evictable(&self) -> Cut {
        self.visible().meet(self.archived())
    }

    /// Whether this device evicts no visible entry: it is an archive, or knows of none.
    pub fn keeps_whole_log(&self) -> bool {
        self.role.is_archive() || self.archived().is_empty()
    }

    /// An archive's own entry counts as archived only after another device has stored it.
    pub(super) fn archive_visible_entries(&mut self) {
        if self.role.is_archive() {
            let forwarded = self.visible().difference(&self.custody.collect_unforwarded());
            self.custody.insert_archived(&forwarded);
        }
    }
}
