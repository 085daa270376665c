//! Installs an epoch delta on the active boards, in one step. See `docs/internals/deltas.md`.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::PreparedBoards;
use super::slice_batch::SliceBatch;
use crate::items::BoardState;
use crate::state::{SnapshotCut, State};
use crate::store::{StoreError, StoreReader};
use crate::types::board_set::BoardFilter;
use crate::versions::BoardChanges;
use crate::{BoardId, BoardSet, Change, Cut, DotSet};

/// What the header of a delta says about its effect.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct DeltaTarget {
    /// A cut that includes the first epoch of the delta.
    pub from: Cut,
    /// The last epoch. Its `dependencies` follow every entry of its cut.
    pub epoch: SnapshotCut,
    /// The cut of `epoch`, `from`, and the entries that accompany the delta.
    pub cut: Cut,
    pub scope: BoardSet,
}

/// A decoded delta.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct EpochDelta {
    pub target: DeltaTarget,
    /// The version at the last epoch of each slot on the scope that has changed since the first, ascending by board.
    changes: Vec<BoardChanges>,
    #[serde(skip)]
    prepared: PreparedBoards,
}

impl EpochDelta {
    /// Overwrites copies of the boards of `state`, so that the writer repeats that only for those that change meanwhile.
    pub fn new(target: DeltaTarget, changes: Vec<BoardChanges>, state: &State) -> Self {
        let mut prepared = PreparedBoards::default();
        prepared.extend(state.boards(), changes.iter().map(|changes| changes.board), |index, slots| {
            changes[index].overwrite_slots(slots);
            0
        });
        Self { target, changes, prepared }
    }
}

impl State {
    /// Whether a delta to `target` would leave each active board with exactly the slices of the new visible cut.
    pub fn accepts_delta(&self, target: &DeltaTarget) -> bool {
        let DeltaTarget { from, epoch, scope, .. } = target;
        from.is_subset(self.visible())
            // An entry that the sealer has never applied changes no version, so its effect on a marked board would stay.
            && self.has_exact_boards(self.active())
            && self.has_exclusions_of(epoch)
            && self.covers_dots(&self.active().intersection(scope), &self.visible().difference(&epoch.cut))
            && self.covers_dots(&self.active().difference(scope), &epoch.cut.difference(self.visible()))
    }

    /// Like [`State::accepts_delta`], once the entries that accompany the delta must have arrived.
    pub fn can_install_delta(&self, target: &DeltaTarget) -> bool {
        let accompanying = target.cut.difference(&target.epoch.cut).difference(self.visible());
        self.accepts_delta(target)
            && target.epoch.cut.is_subset(self.archived())
            && accompanying.difference(self.whole()).is_subset(self.archived())
            && self.covers_dots(self.active(), &accompanying)
    }

    /// Whether steps to the cut of `epoch` would exclude the same entries of that cut as its versions do.
    pub fn has_exclusions_of(&self, epoch: &SnapshotCut) -> bool {
        let excluded = self.find_excluded_after(&epoch.cut.difference(self.visible()));
        self.accepts_snapshot_cut(epoch)
            && self.get_copy_index().select_in_cut(&excluded, &epoch.cut) == self.select_excluded(epoch)
    }

    /// Whether the log has every slice of `dots` on `boards`.
    fn covers_dots(&self, boards: &BoardSet, dots: &DotSet) -> bool {
        boards.is_empty()
            || self.log.coverage().find_uncovered_boards(boards, &dots.difference(self.whole())).is_empty()
    }

    /// Applies `delta`, for which [`State::can_install_delta`] holds.
    pub(super) fn install_delta(
        &mut self,
        delta: &EpochDelta,
        store: &dyn StoreReader,
    ) -> Result<Change, StoreError> {
        let DeltaTarget { epoch, cut, scope, .. } = &delta.target;
        let (added, served) = (epoch.cut.difference(self.visible()), self.active().intersection(scope));
        let (filter, later) = (BoardFilter::new(&served), self.visible().difference(&epoch.cut));
        let replayed = SliceBatch::read(store, &later, &filter, self.get_exclusion())?;
        let bases = self.overwrite_boards(delta, &served, &replayed);
        self.replace_delta_bases((&epoch.cut, &delta.changes), bases, store)?;
        self.extend_excluded(self.find_excluded_after(&added));
        let changed = BoardSet::from_iter(delta.changes.iter().map(|changes| changes.board))
            .intersection(&served)
            .union(&self.apply_unserved_slices(&added, &self.active().difference(scope), store)?);
        self.visibility.cut = self.visible().join(&epoch.cut);
        let later_heads =
            self.visibility.dependencies.filter_ranges(|head| !epoch.cut.contains(head.last_dot()));
        self.visibility.dependencies = later_heads.union(&epoch.dependencies);
        self.observe_stamp(epoch.stamp);
        self.mark_foreign_written(changed.iter());
        // Versions do not name all of their entries. The pending dependencies follow those, so they stand in.
        for board in changed.iter() {
            self.visibility.board_heads.insert(board, self.visibility.dependencies.clone());
            self.persistence.mark_unsaved(board);
        }
        self.apply_entries(&cut.difference(self.visible()), store)?;
        Ok(Change { replaced_boards: self.active().iter().collect(), ..Change::default() })
    }

    /// Overwrites the slots of the `served` boards, and repeats `replayed` on them. Returns each of those boards, with its
    /// state at the epoch if overwriting has given that.
    fn overwrite_boards(
        &mut self,
        delta: &EpochDelta,
        served: &BoardSet,
        replayed: &SliceBatch,
    ) -> BTreeMap<BoardId, Option<BoardState>> {
        let mut bases = BTreeMap::new();
        for board in served.iter() {
            let slots = self.visibility.boards.get_mut(&board).expect("an active board has slots");
            let Ok(index) = delta.changes.binary_search_by_key(&board, |changes| changes.board) else {
                bases.insert(board, replayed.list_slices(board).next().is_none().then(|| slots.clone()));
                continue;
            };
            let changes = &delta.changes[index];
            delta.prepared.apply(index, slots, |slots| changes.overwrite_slots(slots));
            let (base, mut is_exact) = (slots.clone(), true);
            for (stamp, slice) in replayed.list_slices(board) {
                is_exact &= changes.replay_slice(slots, stamp, slice);
            }
            bases.insert(board, is_exact.then_some(base));
        }
        bases
    }

    /// Applies the log's slices of `added` to the `boards` that have become active since the request. Returns those that change.
    fn apply_unserved_slices(
        &mut self,
        added: &DotSet,
        boards: &BoardSet,
        store: &dyn StoreReader,
    ) -> Result<BoardSet, StoreError> {
        if boards.is_empty() {
            return Ok(BoardSet::default());
        }
        self.apply_outside_cut(added, boards, store)
    }
}
