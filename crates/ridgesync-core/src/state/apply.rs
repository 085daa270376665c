//! Applies entries to the active boards.

use super::cuts::MAX_BOARD_HEAD_COUNT;
use super::slice_batch::SliceBatch;
use super::{PreparedBoards, State};
use crate::causality::{DependencyGraph, close_cut};
use crate::duplicates::Exclusion;
use crate::store::{StoreError, StoreReader};
use crate::{BoardId, BoardSet, Change, Cut, Dot, DotRange, DotSet, Stamp};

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
    /// On an archive, the boards that these entries add to [`ForeignWrites`](super::ForeignWrites).
    foreign_boards: BoardSet,
}

/// The dots of a [`LoadedStep`], and the parts of the state that its slices and custody bytes depend on.
#[derive(Debug, PartialEq)]
struct StepInputs {
    added: DotSet,
    dot_sets: [DotSet; 2],
    /// The void copies that the boards exclude after the step.
    excluded: DotSet,
    board_sets: [BoardSet; 2],
}

impl LoadedStep {
    /// Applies a further part of the slices to copies of the boards of `state`. Returns whether more remain.
    pub fn prepare_boards(&mut self, state: &State) -> bool {
        let boards = self.boards.iter().copied();
        self.prepared
            .extend(&state.boards, boards, |index, slots| self.batch.apply_slices(self.boards[index], slots))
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
        let (unarchived, unforwarded) = (added.difference(&self.archived), self.collect_unforwarded());
        let (mut custody_bytes, mut forwarded, mut own_entries) = (0, Vec::new(), Vec::new());
        let (shown, mut foreign_boards) =
            (self.list_shown_reissues().union(self.get_detached_dots()), Vec::new());
        let scanned = if self.active.is_empty() && !self.is_archive {
            &unarchived.union(&self.select_own_dots(added))
        } else {
            added
        };
        let inputs = self.collect_step_inputs(added);
        let exclusion = Exclusion::new(self.get_copy_index(), &inputs.excluded);
        store.scan_dots(scanned, &mut |entry| {
            graph.insert(entry);
            if self.is_archive {
                foreign_boards.extend(self.added.foreign_writes.list_new_boards(entry));
            }
            let is_applied =
                !shown.contains(entry.dot) && batch.insert(entry, &self.volatile.active_filter, exclusion);
            if (!is_applied || self.is_gateway()) && unarchived.contains(entry.dot) {
                custody_bytes += self.count_foreign_bytes(entry);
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
            let base = Cut::find_within(self.visible.union(added).difference(&unforwarded));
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
            dot_sets: [self.archived.to_dots(), self.pinned_dots.clone()],
            excluded: self.find_excluded_after(added),
            board_sets: [self.active.clone(), self.joining.clone()],
        }
    }

    fn apply_step(&mut self, step: LoadedStep) -> Option<Change> {
        if !step.foreign_boards.is_empty() {
            self.added.foreign_writes.boards = self.added.foreign_writes.boards.union(&step.foreign_boards);
        }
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
        self.extend_excluded(inputs.excluded);
        self.visible = self.visible.extend(&inputs.added);
        self.attach_visible_commits();
        self.counters.custody_bytes += custody_bytes;
        if !forwarded.is_empty() {
            let subtract = |range: &DotRange| {
                Vec::from_iter(DotSet::from_iter([*range]).difference(&forwarded).ranges())
            };
            self.unforwarded = self.unforwarded.iter().flat_map(subtract).collect();
        }
        self.archive_visible_entries();
        if !own_entries.is_empty() {
            let own = DotSet::from_prefixes(own_entries.iter().map(|(_, dot)| *dot));
            self.own_dependencies
                .iter_mut()
                .for_each(|dependencies| *dependencies = dependencies.union(&own));
            self.add_dependencies(&own_entries, &DotSet::new(), &graph);
        }
        if boards.is_empty() {
            return None;
        }
        let unseen = boards.iter().copied().collect::<BoardSet>().difference(&self.active);
        let change = if unseen.is_empty() { Change::default() } else { self.activate_boards(&unseen) };
        for (index, &board) in boards.iter().enumerate() {
            let slots = self.boards.get_mut(&board).expect("the filter passes only active boards");
            prepared.apply(index, slots, |slots| _ = batch.apply_slices(board, slots));
            batch.update_heads(board, self.board_heads.entry(board).or_default());
            self.volatile.unsaved_boards.insert(board);
        }
        self.add_dependencies(&batch.entries, &DotSet::new(), &graph);
        self.shorten_board_heads(&boards);
        batch.remove_entries_within(&self.hidden);
        batch.entries.retain(|(_, dot)| !self.get_excluded_dots().contains(*dot));
        batch.entries.sort_unstable();
        let transactions = batch.entries.iter().map(|(_, dot)| *dot).collect();
        Some(Change { transactions, boards, ..change })
    }

    /// A board gains a head with each writer. The pending dependencies follow them all, so they can stand in.
    fn shorten_board_heads(&mut self, boards: &[BoardId]) {
        let limit = MAX_BOARD_HEAD_COUNT.max(4 * self.dependencies.count_ranges());
        for board in boards {
            if self.board_heads[board].count_ranges() > limit {
                self.board_heads.insert(*board, self.dependencies.clone());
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
        let (heads, stamp) =
            self.summarize_heads(self.dependencies.union(&applied).union(heads), &self.visible);
        self.dependencies = graph.reduce_heads(&heads);
        self.counters.clock.observe(entries.iter().fold(stamp, |latest, (stamp, _)| latest.max(*stamp)));
        self.volatile.unsaved_entry_count += entries.len() as u64;
    }
}
