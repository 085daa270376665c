//! Applies entries to the active boards.

use std::mem::take;

use super::slice_batch::SliceBatch;
use super::{MAX_BOARD_HEAD_COUNT, PreparedBoards};
use crate::causality::{DependencyGraph, close_cut};
use crate::items::BoardState;
use crate::state::{State, StateTransfer};
use crate::store::{StoreError, StoreReader};
use crate::types::parallel::update_in_parallel;
use crate::{BoardId, BoardSet, Change, Cut, Dot, DotSet, Stamp};

/// Entries that have been read from the log, and wait to be applied. Local commits keep it valid.
#[derive(Debug)]
pub(crate) struct LoadedStep {
    inputs: StepInputs,
    batch: SliceBatch,
    boards: Vec<BoardId>,
    graph: DependencyGraph,
    custody_bytes: u64,
    /// Own entries that the authors of these store.
    forwarded: DotSet,
    /// Own entries that have no slice on the active boards.
    own_entries: Vec<(Stamp, Dot)>,
    prepared: PreparedBoards,
    /// On an archive, the boards that these entries add to [`ForeignWrites`](crate::state::ForeignWrites).
    foreign_boards: BoardSet,
}

/// The dots of a [`LoadedStep`], and the parts of the state that its slices and custody bytes depend on.
#[derive(Debug, PartialEq)]
struct StepInputs {
    added: DotSet,
    dot_sets: [DotSet; 4],
    /// The void copies that the boards exclude after the step.
    excluded: DotSet,
    board_sets: [BoardSet; 2],
}

impl LoadedStep {
    /// Applies a further part of the slices to copies of the boards of `state`. Returns whether more remain.
    pub fn prepare_boards(&mut self, state: &State) -> bool {
        let boards = self.boards.iter().copied();
        self.prepared
            .extend(state.boards(), boards, |index, slots| self.batch.apply_slices(self.boards[index], slots))
    }
}

impl State {
    /// Adds `added` to the visible cut, and applies its slices on the active boards from the log.
    pub(super) fn apply_entries(
        &mut self,
        added: &DotSet,
        store: &dyn StoreReader,
    ) -> Result<Option<Change>, StoreError> {
        Ok(self.apply_step(self.read_step(added, store)?))
    }

    /// Reads the entries `added`, which are about to enter the visible cut.
    pub fn read_step(&self, added: &DotSet, store: &dyn StoreReader) -> Result<LoadedStep, StoreError> {
        let (mut batch, mut graph) = (SliceBatch::default(), DependencyGraph::default());
        let (unarchived, unforwarded) =
            (added.difference(self.archived()), self.custody.collect_unforwarded());
        let (mut custody_bytes, mut forwarded, mut own_entries) = (0, Vec::new(), Vec::new());
        let (shown, mut foreign_boards) =
            (self.list_shown_reissues().union(self.visibility.detached_dots()), Vec::new());
        let scanned = if self.active().is_empty() && !self.role.is_archive() {
            &unarchived.union(&self.select_own_dots(added))
        } else {
            added
        };
        let inputs = self.collect_step_inputs(added);
        let exclusion = self.create_exclusion(&inputs.excluded);
        store.scan_dots(scanned, &mut |entry| {
            graph.insert(entry);
            if self.role.is_archive() {
                foreign_boards.extend(self.remote.foreign_writes().list_new_boards(entry));
            }
            let is_applied = !shown.contains(entry.dot)
                && batch.insert(entry, self.replica_set.active_filter(), exclusion);
            if (!is_applied || self.role.is_gateway()) && unarchived.contains(entry.dot) {
                custody_bytes += self.budget().count_foreign_bytes(entry);
            }
            if !is_applied && entry.dot.writer.device() == self.device {
                own_entries.push((entry.stamp, entry.dot));
            }
            // The author of an entry stores its unarchived causal past.
            if !unforwarded.is_empty() && !unforwarded.contains(entry.dot) {
                let past =
                    entry.dependencies().chain([Dot { sequence: entry.dot.sequence - 1, ..entry.dot }]);
                forwarded.extend(past.filter(|dot| unforwarded.contains(*dot)));
            }
        })?;
        batch.sort();
        let mut forwarded = DotSet::from_prefixes(forwarded);
        if !forwarded.is_empty() {
            // After a recovery, an own entry need not follow all earlier ones.
            let base = Cut::find_within(self.visible().union(added).difference(&unforwarded));
            forwarded = close_cut(store, &base, &forwarded)?.intersection(&unforwarded);
        }
        Ok(LoadedStep {
            inputs,
            boards: batch.list_boards().collect(),
            batch,
            graph,
            custody_bytes,
            forwarded,
            own_entries,
            prepared: PreparedBoards::default(),
            foreign_boards: foreign_boards.into_iter().collect(),
        })
    }

    /// Applies the complete `transfer`, after the entries of its base and before its unarchived ones.
    pub(in crate::state) fn apply_transfer(
        &mut self,
        transfer: &StateTransfer,
        prepared: &PreparedBoards,
        store: &dyn StoreReader,
    ) -> Result<Change, StoreError> {
        let has_other_digest = transfer.write_off_digest != self.compute_exclusion_digest(&transfer.cut);
        self.apply_entries(&transfer.base.difference(self.visible()), store)?;
        for (index, (board, bytes)) in transfer.difference.iter().enumerate() {
            let Some(slots) = self.visibility.boards.get_mut(board) else { continue };
            prepared.apply(index, slots, |slots| slots.apply_difference(*board, bytes));
        }
        // Only a step of release 0.3 in a converted journal can have another digest.
        if has_other_digest {
            self.mark_written_off(
                &self.notices.applied_write_offs().intersection(&transfer.cut).difference(&transfer.base),
            );
        }
        self.visibility.dependencies = transfer.summary.replace_dominated(self.visibility.dependencies());
        self.observe_stamp(transfer.summary.stamp);
        self.visibility.cut = self.visible().extend(&transfer.archived.intersection(&transfer.cut));
        self.apply_entries(&transfer.cut.difference(self.visible()), store)?;
        self.mark_foreign_written(transfer.difference.iter().map(|(board, _)| *board));
        // The difference has no dots. The pending dependencies follow all of it, so they stand in.
        for (board, _) in
            transfer.difference.iter().filter(|(board, _)| self.replica_set.active().contains(*board))
        {
            self.visibility.board_heads.insert(*board, self.visibility.dependencies.clone());
            self.persistence.mark_unsaved(*board);
        }
        Ok(Change { replaced_boards: self.active().iter().collect(), ..Change::default() })
    }

    /// Like [`State::apply_entries`], and uses `step` if it is still valid.
    pub(super) fn advance_visible_cut(
        &mut self,
        added: &DotSet,
        step: Option<Box<LoadedStep>>,
        store: &dyn StoreReader,
    ) -> Result<Option<Change>, StoreError> {
        match step.filter(|step| step.inputs == self.collect_step_inputs(added)) {
            Some(step) => Ok(self.apply_step(*step)),
            None => self.apply_entries(added, store),
        }
    }

    fn collect_step_inputs(&self, added: &DotSet) -> StepInputs {
        StepInputs {
            added: added.clone(),
            dot_sets: [
                self.archived().to_dots(),
                self.custody.pinned_dots().clone(),
                self.notices.applied_write_offs().clone(),
                self.replacements.get_written_off().clone(),
            ],
            excluded: self.find_excluded_after(added),
            board_sets: [self.active().clone(), self.joining().clone()],
        }
    }

    fn apply_step(&mut self, step: LoadedStep) -> Option<Change> {
        self.remote.insert_foreign_boards(&step.foreign_boards);
        let LoadedStep {
            inputs,
            mut batch,
            boards,
            graph,
            custody_bytes,
            forwarded,
            own_entries,
            prepared,
            ..
        } = step;
        self.update_base_snapshots(batch.entries.len(), batch.has_request);
        self.extend_excluded(inputs.excluded);
        self.visibility.cut = self.visible().extend(&inputs.added);
        self.attach_visible_commits();
        self.counters.add_custody_bytes(custody_bytes);
        self.custody.mark_forwarded(&forwarded);
        self.archive_visible_entries();
        if !own_entries.is_empty() {
            let own = DotSet::from_prefixes(own_entries.iter().map(|(_, dot)| *dot));
            self.visibility
                .own_dependencies
                .iter_mut()
                .for_each(|dependencies| *dependencies = dependencies.union(&own));
            self.add_dependencies(&own_entries, &DotSet::new(), &graph);
        }
        if boards.is_empty() {
            return None;
        }
        let unseen = boards.iter().copied().collect::<BoardSet>().difference(self.active());
        let change = if unseen.is_empty() { Change::default() } else { self.activate_boards(&unseen) };
        self.apply_batch(&batch, &boards, &prepared);
        self.add_dependencies(&batch.entries, &DotSet::new(), &graph);
        self.shorten_board_heads(&boards);
        self.mark_foreign_written(batch.list_foreign_written_boards());
        batch.remove_entries_within(self.hidden());
        batch.entries.retain(|(_, dot)| !self.replacements.excluded_dots().contains(*dot));
        batch.entries.sort_unstable();
        let transactions = batch.entries.iter().map(|(_, dot)| *dot).collect();
        Some(Change { transactions, boards, ..change })
    }

    /// Applies the slices of `batch` to `boards`, which are all of its boards, and updates their heads.
    fn apply_batch(&mut self, batch: &SliceBatch, boards: &[BoardId], prepared: &PreparedBoards) {
        let mut states: Vec<_> = (boards.iter().enumerate())
            .map(|(index, &board)| {
                let slots =
                    self.visibility.boards.get_mut(&board).expect("the filter passes only active boards");
                (index, take(slots), take(self.visibility.board_heads.entry(board).or_default()))
            })
            .collect();
        let apply_slices = |(index, slots, heads): &mut (usize, BoardState, DotSet)| {
            prepared.apply(*index, slots, |slots| _ = batch.apply_slices(boards[*index], slots));
            batch.update_heads(boards[*index], heads);
        };
        match self.role.is_archive() {
            true => update_in_parallel(&mut states, apply_slices),
            false => states.iter_mut().for_each(apply_slices),
        }
        for (&board, (_, slots, heads)) in boards.iter().zip(states) {
            self.visibility.boards.insert(board, slots);
            self.visibility.board_heads.insert(board, heads);
            self.persistence.mark_unsaved(board);
        }
    }

    /// A board gains a head with each writer. The pending dependencies follow them all, so they can stand in.
    fn shorten_board_heads(&mut self, boards: &[BoardId]) {
        let limit = MAX_BOARD_HEAD_COUNT.max(4 * self.visibility.dependencies.count_ranges());
        for board in boards {
            if self.visibility.board_heads[board].count_ranges() > limit {
                self.visibility.board_heads.insert(*board, self.visibility.dependencies.clone());
            }
        }
    }

    /// Makes the next commit follow `entries` and `heads`.
    pub(super) fn add_dependencies(
        &mut self,
        entries: &[(Stamp, Dot)],
        heads: &DotSet,
        graph: &DependencyGraph,
    ) {
        let applied = DotSet::from_prefixes(entries.iter().map(|(_, dot)| *dot));
        let (heads, stamp) = self
            .remote
            .summarize_heads(self.visibility.dependencies.union(&applied).union(heads), self.visible());
        self.visibility.dependencies = graph.reduce_heads(&heads);
        self.observe_stamp(entries.iter().fold(stamp, |latest, (stamp, _)| latest.max(*stamp)));
        self.persistence.count_applied_entries(entries.len());
    }
}
