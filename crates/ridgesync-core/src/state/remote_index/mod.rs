//! What peers have stated about entries that this device need not hold.

mod foreign_writes;

use serde::{Deserialize, Serialize};

pub use self::foreign_writes::ForeignWrites;
use super::{State, StateImage};
use crate::items::stamp_bounds::{BoundedCut, BoundsChange};
use crate::{BoardSet, Cut, DotSet, Stamp};

/// Above these counts the least useful cut is forgotten, which can delay peers but is safe. The limit
/// is the upper count for a small fleet, and the lower one from 4,000 devices on.
const KNOWN_CUT_COUNTS: (usize, usize) = (16, 128);
const KNOWN_DEVICE_COUNT: usize = 64_000;

/// The latest cuts are never forgotten, since they may not be visible yet.
const RECENT_CUT_COUNT: usize = 4;

/// Invariant: each statement is true of the entries on every device. A write-off ends the summaries of heads.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct RemoteIndex {
    cuts: Vec<KnownCut>,
    /// The parts of a long set that a session has received.
    dots: DotSet,
    foreign_writes: ForeignWrites,
    /// The bounds on the stamps of the archived entries.
    archived_bounds: BoundedCut,
    /// Cuts that an archive of release 0.5 has shown, and so has repaired. They stand in for bounds until those arrive.
    repaired_cuts: Vec<DotSet>,
    /// Counts the steps received. Trimmed entries can be served only once a step has followed them.
    #[serde(skip)]
    step_count: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum RemoteEvent {
    CutLearned(KnownCut),
    DotsLearned(DotSet),
    /// The learned dots that are archived need no set of their own any more.
    ArchivedDotsRemoved,
    ForeignWritesLearned(ForeignWrites),
    /// The bounds on the archived entries now hold for `cut`, or else for the archived cut.
    BoundsChanged {
        cut: Option<DotSet>,
        change: BoundsChange,
    },
}

/// A version vector that a peer found to be closed under dependencies.
///
/// Trimmed and omitted entries have no dependencies here, so a cut can pass them only as a whole.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KnownCut {
    pub(crate) cut: Cut,
    /// Set on the last step of a stream that left dependencies out.
    pub(crate) summary: Option<HeadSummary>,
}

/// Stands in for the dependencies of trimmed entries: each of `dominated` precedes or is one of `heads`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct HeadSummary {
    pub dominated: DotSet,
    pub heads: DotSet,
    /// At least the stamp of each head.
    pub stamp: Stamp,
}

impl HeadSummary {
    /// The vector `heads` with the summary's heads in place of the dots that they follow.
    pub fn replace_dominated(&self, heads: &DotSet) -> DotSet {
        heads.filter_ranges(|head| !self.dominated.contains(head.last_dot())).union(&self.heads)
    }
}

impl RemoteEvent {
    pub(super) fn apply(self, state: &mut State) {
        let (remote, archived) = (&mut state.remote, state.custody.archived());
        match self {
            Self::CutLearned(known) => remote.learn_cut(known),
            Self::DotsLearned(dots) => remote.dots = remote.dots.union(&dots),
            Self::ArchivedDotsRemoved => remote.dots = remote.dots.difference(archived),
            Self::ForeignWritesLearned(added) => remote.foreign_writes.extend(&added),
            Self::BoundsChanged { cut, change } => {
                remote.archived_bounds.cut = cut.unwrap_or_else(|| archived.to_dots());
                remote.archived_bounds.bounds.apply_change(change);
                remote.repaired_cuts.retain(|cut| !cut.is_subset(&remote.archived_bounds.cut));
            }
        }
    }
}

impl State {
    /// The cut of the archived bounds, if an archive has shown exactly that and this device shows all of it.
    pub(crate) fn find_bounded_repaired_cut(&self) -> Option<&DotSet> {
        let BoundedCut { cut, bounds } = &self.remote.archived_bounds;
        (bounds.is_repaired() && cut.is_subset(self.visible())).then_some(cut)
    }
}

impl RemoteIndex {
    getters! {
        cuts: &[KnownCut],
        dots: &DotSet,
        foreign_writes: &ForeignWrites,
        archived_bounds: &BoundedCut,
        step_count: u64,
    }

    /// Replaces dots of the vector `heads` by fewer dots of `cut` that follow them, where a summary
    /// allows. Returns the new vector, and a stamp that is at least that of each added dot.
    pub fn summarize_heads(&self, mut heads: DotSet, cut: &DotSet) -> (DotSet, Stamp) {
        let mut stamp = Stamp::default();
        for summary in self.cuts.iter().filter_map(|known| known.summary.as_ref()) {
            if heads.count_ranges() > 1 && summary.heads.is_subset(cut) {
                let replaced = summary.replace_dominated(&heads);
                if replaced.count_ranges() < heads.count_ranges() {
                    (heads, stamp) = (replaced, stamp.max(summary.stamp));
                }
            }
        }
        (heads, stamp)
    }

    /// The largest repaired cut within `visible`.
    pub fn find_repaired_cut(&self, visible: &DotSet) -> Option<&DotSet> {
        let cuts = self.repaired_cuts.iter().filter(|cut| !cut.is_empty() && cut.is_subset(visible));
        cuts.max_by_key(|cut| cut.count_dots())
    }

    pub(super) fn insert_repaired_cut(&mut self, cut: DotSet) {
        self.repaired_cuts.push(cut);
    }

    /// Keeps only the largest repaired cut within `visible`, which every later commit follows.
    pub(super) fn keep_latest_repaired_cut(&mut self, visible: &DotSet) {
        self.repaired_cuts = Vec::from_iter(self.find_repaired_cut(visible).cloned());
    }

    pub(super) fn from_image(image: &StateImage) -> Self {
        Self {
            cuts: image.known_cuts.clone(),
            dots: image.known_dots.clone(),
            foreign_writes: image.foreign_writes.clone(),
            archived_bounds: image.archived_bounds.clone(),
            repaired_cuts: image.repaired_cuts.clone(),
            ..Self::default()
        }
    }

    /// On an archive, records that a device other than their creator may have written on `boards`.
    pub(super) fn insert_foreign_boards(&mut self, boards: &BoardSet) {
        if !boards.is_empty() {
            self.foreign_writes.boards = self.foreign_writes.boards.union(boards);
        }
    }

    /// Records that `stamp` is the latest that an earlier release has had on this device.
    pub(super) fn record_released_stamp(&mut self, stamp: Stamp) {
        self.archived_bounds.bounds.set_released(stamp);
    }

    pub(super) fn remove_summaries(&mut self) {
        self.cuts.iter_mut().for_each(|known| known.summary = None);
    }

    pub(super) fn remove_cuts_within(&mut self, expired: &Cut) {
        self.cuts.retain(|known| !known.cut.is_subset(expired));
    }

    pub(super) fn restart(&mut self) {
        self.step_count = 0;
    }

    pub(super) fn visit_sets(&mut self, visit: &mut impl FnMut(&mut DotSet)) {
        [&mut self.dots, &mut self.foreign_writes.dots, &mut self.archived_bounds.cut]
            .into_iter()
            .for_each(&mut *visit);
        for known in &mut self.cuts {
            known.cut.replace_by_equal(&mut *visit);
            known.summary.iter_mut().for_each(|summary| visit(&mut summary.dominated));
        }
    }

    fn learn_cut(&mut self, known: KnownCut) {
        self.step_count += 1;
        let limit = (KNOWN_DEVICE_COUNT / (known.cut.count_devices() + 1))
            .clamp(KNOWN_CUT_COUNTS.0, KNOWN_CUT_COUNTS.1);
        while self.cuts.len() >= limit {
            // Intermediate steps go first, and of those the one whose neighbors are closest.
            let older_cuts = &self.cuts[..self.cuts.len() - RECENT_CUT_COUNT];
            let sizes: Vec<u64> = self.cuts.iter().map(|old| old.cut.count_dots()).collect();
            let intermediate = (0..older_cuts.len()).filter(|&index| older_cuts[index].summary.is_none());
            let index =
                intermediate.min_by_key(|&index| sizes[index + 1].abs_diff(sizes[index.saturating_sub(1)]));
            self.cuts.remove(index.unwrap_or(0));
        }
        self.cuts.push(known);
    }
}
