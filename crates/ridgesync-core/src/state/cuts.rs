//! Cuts learned from peers, and the largest cut that a device covers.

use serde::{Deserialize, Serialize};

use super::State;
use crate::causality::close_cut;
use crate::store::{StoreError, StoreReader};
use crate::{BoardId, BoardSet, Cut, DotRange, DotSet, Stamp, View};

/// Above these counts the least useful cut is forgotten, which can delay peers but is safe. The limit
/// is the upper count for a small fleet, and the lower one from 4,000 devices on.
const KNOWN_CUT_COUNTS: (usize, usize) = (16, 128);
const KNOWN_DEVICE_COUNT: usize = 64_000;

/// Up to this count a board's heads are exact, so a joiner waits for no entry on other boards.
pub(super) const MAX_BOARD_HEAD_COUNT: usize = 128;

/// The latest cuts are never forgotten, since they may not be visible yet.
const RECENT_CUT_COUNT: usize = 4;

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

impl State {
    pub(super) fn learn_cut(&mut self, known: KnownCut) {
        let limit = (KNOWN_DEVICE_COUNT / (known.cut.count_devices() + 1))
            .clamp(KNOWN_CUT_COUNTS.0, KNOWN_CUT_COUNTS.1);
        while self.known_cuts.len() >= limit {
            // Intermediate steps go first, and of those the one whose neighbors are closest.
            let older_cuts = &self.known_cuts[..self.known_cuts.len() - RECENT_CUT_COUNT];
            let sizes: Vec<u64> = self.known_cuts.iter().map(|old| old.cut.count_dots()).collect();
            let intermediate = (0..older_cuts.len()).filter(|&index| older_cuts[index].summary.is_none());
            let index =
                intermediate.min_by_key(|&index| sizes[index + 1].abs_diff(sizes[index.saturating_sub(1)]));
            self.known_cuts.remove(index.unwrap_or(0));
        }
        self.known_cuts.push(known);
    }

    /// Whether this device has no board, and has never shown or committed an entry. No client can then tell its cut.
    pub fn has_shown_nothing(&self) -> bool {
        self.active.is_empty() && self.dependencies.is_empty() && !self.is_gateway() && !self.is_archive
    }

    pub(super) fn lower_visible_cut(&mut self, cut: Cut) {
        let checkpoints = self.retention_checkpoints.iter_mut().map(|(_, checkpoint)| checkpoint);
        checkpoints
            .chain([&mut self.expired, self.replacements.get_min_cut_mut()])
            .for_each(|other| *other = other.meet(&cut));
        self.added.cut_before_lowering = self.added.cut_before_lowering.join(&self.visible);
        self.visible = cut;
        self.volatile.lowering_count += 1;
    }

    /// Every cut that this device knows, roughly ascending.
    pub fn list_cuts(&self) -> impl DoubleEndedIterator<Item = &Cut> {
        let retention_checkpoints = self.retention_checkpoints.iter().map(|(_, cut)| cut);
        retention_checkpoints.chain(self.known_cuts.iter().map(|known| &known.cut)).chain([&self.visible])
    }

    /// The dots for which the log holds every slice on `boards`.
    pub fn find_covered(&self, boards: &BoardSet) -> DotSet {
        if boards.is_empty() {
            return self.list_cuts().fold(self.whole.clone(), |covered, cut| covered.union(cut));
        }
        self.coverage.find_covered(boards, &self.whole)
    }

    /// A cut can be joined with the cut `from` if it is within these dots: each added one must be `covered`,
    /// and, for custody, archived or held whole.
    pub fn find_joinable_dots(&self, from: &DotSet, covered: &DotSet) -> DotSet {
        from.union(&covered.intersection(&self.archived.union(&self.whole)))
    }

    /// `from` joined with each known cut that it can be joined with.
    pub fn join_known_cuts(&self, from: &Cut, covered: &DotSet) -> Cut {
        let joinable = self.find_joinable_dots(from, covered);
        let cuts = self.list_cuts().rev().filter(|cut| cut.is_subset(&joinable));
        cuts.fold(from.clone(), |joined, cut| joined.join(cut))
    }

    /// The archived cut at the start of the latest run of known cuts that is within `covered` or `known`, and adds to
    /// `known`.
    pub fn find_cut_after_gap(&self, covered: &DotSet, known: &DotSet) -> Option<Cut> {
        let later = self.list_cuts().filter(|cut| !cut.is_subset(&self.relay_floor));
        let cuts: Vec<&Cut> = std::iter::once(&self.relay_floor).chain(later).collect();
        let missing = self.archived.difference(known).difference(&self.relay_floor);
        let runs =
            cuts.windows(2).rev().map(|pair| (pair[0], missing.intersection(pair[1]).difference(pair[0])));
        let (start, _) = runs
            .skip_while(|(_, added)| added.is_empty() || !added.is_subset(covered))
            .take_while(|(_, added)| added.is_subset(covered))
            .last()?;
        Some(start.join(&self.relay_floor).meet(&self.archived))
    }

    /// The cut between `from` and `reachable` that has every archived entry, and of the unarchived ones
    /// only the causal past of `required`. The rest stays relay data.
    pub fn select_needed_cut(
        &self,
        store: &dyn StoreReader,
        from: &Cut,
        reachable: &Cut,
        required: &DotSet,
    ) -> Result<Cut, StoreError> {
        let seeds = required.intersection(reachable);
        let prefixes = seeds.ranges().map(|range| DotRange { first: 1, ..range });
        close_cut(store, &from.join(&reachable.meet(&self.archived)), &prefixes.collect())
    }

    /// The vector `heads` without the dots that this device's dependencies follow, if it is long enough to repay reading
    /// their entries. A requester that never commits keeps the heads of each snapshot, and no recent entry names those.
    pub fn remove_shown_heads(&self, heads: &DotSet, store: &dyn StoreReader) -> Result<DotSet, StoreError> {
        if heads.count_ranges() <= MAX_BOARD_HEAD_COUNT {
            return Ok(heads.clone());
        }
        let mut shown = Vec::new();
        store.scan_dots(&DotSet::from_iter(heads.last_dots()).intersection(&self.visible), &mut |entry| {
            shown.extend(self.volatile.active_filter.is_touched_by(entry).then_some(entry.dot));
        })?;
        Ok(heads.difference(&DotSet::from_prefixes(shown)))
    }

    /// Replaces dots of the vector `heads` by fewer dots of `cut` that follow them, where a summary
    /// allows. Returns the new vector, and a stamp that is at least that of each added dot.
    pub fn summarize_heads(&self, mut heads: DotSet, cut: &DotSet) -> (DotSet, Stamp) {
        let mut stamp = Stamp::default();
        for summary in self.known_cuts.iter().filter_map(|known| known.summary.as_ref()) {
            if heads.count_ranges() > 1 && summary.heads.is_subset(cut) {
                let replaced = summary.replace_dominated(&heads);
                if replaced.count_ranges() < heads.count_ranges() {
                    (heads, stamp) = (replaced, stamp.max(summary.stamp));
                }
            }
        }
        (heads, stamp)
    }
}

/// What the state claims about heads, for tests that know the true dependencies.
impl View {
    /// The dots of each summary, and its heads, which must follow them all.
    pub fn list_head_summaries(&self) -> impl Iterator<Item = (&DotSet, &DotSet)> {
        let summaries = self.0.known_cuts.iter().filter_map(|known| known.summary.as_ref());
        let staged = self.0.transfer.iter().map(|transfer| &transfer.summary);
        summaries.chain(staged).map(|summary| (&summary.dominated, &summary.heads))
    }

    /// Boards, each with a cut and with heads that must follow all entries of that cut on the board.
    pub fn list_board_heads(&self) -> Vec<(BoardId, &DotSet, &DotSet)> {
        let (state, snapshots, mut rows) = (&self.0, &self.0.snapshots, Vec::new());
        for (&board, heads) in &state.board_heads {
            rows.extend([heads, &state.dependencies].map(|heads| (board, &*state.visible, heads)));
        }
        for board in snapshots.collect_kept_boards().iter() {
            let pieces = snapshots.list_complete(board).flatten();
            rows.extend(pieces.map(|piece| (board, &**snapshots.get_cut(piece), &piece.heads)));
        }
        rows
    }
}
