//! What a device shows: the visible cut, the boards at that cut, and what the next commit depends on.

mod base_piece;
mod base_snapshots;
mod delta;
mod delta_bases;
mod detached;
mod gap_replay;
mod install;
mod prepared_boards;
mod slice_batch;
mod steps;
mod unlisted_transactions;
mod void_additions;

use std::collections::BTreeMap;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

pub(crate) use self::base_piece::{BasePiece, StoredPiece};
use self::base_snapshots::BaseSnapshots;
pub(crate) use self::delta::{DeltaTarget, EpochDelta};
use self::delta_bases::DeltaBases;
pub(crate) use self::detached::DetachedCommits;
pub(crate) use self::prepared_boards::PreparedBoards;
pub(crate) use self::slice_batch::SliceBatch;
pub(crate) use self::steps::LoadedStep;
pub(crate) use self::unlisted_transactions::{UnlistedGap, UnlistedTransactions};
use super::invariants::check_subset;
use super::{BoardSource, Defect, SavedBoard, State, StateImage};
use crate::items::{BoardMap, BoardState, Relabeling, SlotEviction};
use crate::store::{StoreError, StoreReader};
use crate::{BoardId, BoardSet, Change, Cut, Dot, DotRange, DotSet, EntryRef, Scope};

/// Up to this count a board's heads are exact, so a joiner waits for no entry on other boards.
pub(super) const MAX_BOARD_HEAD_COUNT: usize = 128;

/// Invariant: each active board shows exactly the slices of the entries in `cut`, which only grows once anything was shown.
/// The causal past of `dependencies` includes everything that this device has shown or committed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Visibility {
    cut: Cut,
    /// The store has each board and its heads in a row of its own.
    #[serde(skip)]
    boards: BoardMap,
    /// For each active board, a vector whose causal past includes every entry applied to it.
    #[serde(skip)]
    board_heads: OrdMap<BoardId, DotSet>,
    dependencies: DotSet,
    /// On a gateway, `dependencies` as they were before it had hidden boards. What it only relays creates none.
    own_dependencies: Option<DotSet>,
    /// The union of the visible cuts that [`VisibilityEvent::CutLowered`] has replaced.
    cut_before_lowering: Cut,
    /// The transactions of this device's clients that a recovery has restored. A commit follows them.
    recovered_transactions: DotSet,
    detached: DetachedCommits,
    unlisted_transactions: UnlistedTransactions,
    /// The boards that this tablet has created, and that may have shown a write of another device.
    foreign_written_boards: BoardSet,
    /// The result of [`State::select_client_boards`], as of the last flush.
    #[serde(skip)]
    client_boards: BoardMap,
    #[serde(skip)]
    base_snapshots: BaseSnapshots,
    #[serde(skip)]
    delta_bases: DeltaBases,
    /// How often this run has lowered `cut`.
    #[serde(skip)]
    lowering_count: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum VisibilityEvent {
    /// This device committed the stored entry.
    Committed(Dot),
    /// Like `Committed`, for an entry that depends on others outside the visible cut.
    CommittedDetached(Dot),
    /// These dots enter the visible cut, which stays closed.
    Advanced(DotSet, #[serde(skip)] Option<Box<LoadedStep>>),
    /// Each board is shown from its source, and `added` enters the visible cut.
    Installed {
        boards: Vec<(BoardId, BoardSource)>,
        added: DotSet,
    },
    BoardsCreated(BoardSet),
    /// A recovery shows these boards, which this device once created, as empty. No visible entry touches them.
    BoardsRestored(BoardSet),
    /// These boards have provisional slots, and some of their slots change their birth.
    SlotsRelabeled(BTreeMap<BoardId, Relabeling>),
    /// A device that has shown nothing returns to this lower cut.
    CutLowered(Cut),
    /// The cut returns to this lower one, since the log has lost the relay data above it. No snapshot must reach that data.
    LostEntriesExcluded(Cut),
    /// The next commit follows these visible dots.
    DependenciesAdded(DotSet),
    /// This entry follows all that the active boards show, and becomes their only head.
    HeadsReplaced(Dot),
    /// These dots become further heads of each active board.
    HeadsAdded(DotSet),
    /// Those of the entries that a recovery has restored which a client has written.
    TransactionsRecovered(DotSet),
    /// Snapshots have made these dots visible.
    TransactionsUnlisted(UnlistedGap),
    /// A change has listed these dots since, or none can.
    TransactionsListed(DotSet),
    /// An archive whose log has gaps computes its boards without the void copies and the lost versions.
    ReplayedWithGaps,
    /// Like `Committed`, for consecutive entries.
    CommittedRange(DotRange),
    /// These boards may have shown a write of another device before a recovery.
    ForeignWritesRecovered(BoardSet),
    /// A tablet excludes each first copy by subtracting the amounts of the second.
    AdditionsSubtracted(Vec<(Dot, Dot)>),
    /// The active boards take the versions of an epoch, and its cut enters the visible cut.
    DeltaInstalled(Box<EpochDelta>),
    /// A tablet keeps its present boards as the base of a later delta.
    DeltaBaseTaken,
}

impl VisibilityEvent {
    pub(super) fn apply(
        self,
        state: &mut State,
        store: &dyn StoreReader,
    ) -> Result<Option<Change>, StoreError> {
        let visibility = &mut state.visibility;
        match self {
            Self::Committed(dot) => return state.apply_commits(dot.into(), store),
            Self::CommittedRange(range) => return state.apply_commits(range, store),
            Self::CommittedDetached(dot) => {
                let added = state.store_commits(dot.into());
                return state.detach_commit(&added, store);
            }
            Self::Advanced(added, step) => return state.advance_visible_cut(&added, step, store),
            Self::Installed { boards, added } => {
                return state.install_boards(&boards, &added, store).map(Some);
            }
            Self::BoardsCreated(boards) | Self::BoardsRestored(boards) => {
                return state.create_boards(&boards, store).map(Some);
            }
            Self::SlotsRelabeled(relabelings) => return Ok(Some(state.relabel_slots(&relabelings))),
            Self::DeltaInstalled(delta) => return state.install_delta(&delta, store).map(Some),
            Self::ReplayedWithGaps => return state.replay_with_gaps(store).map(Some),
            Self::AdditionsSubtracted(pairs) => {
                return state.subtract_void_additions(&pairs, store).map(Some);
            }
            Self::DeltaBaseTaken => state.take_delta_base(),
            Self::CutLowered(cut) => {
                visibility.cut_before_lowering = visibility.cut_before_lowering.join(&visibility.cut);
                state.lower_visible_cut(cut);
            }
            Self::LostEntriesExcluded(cut) => {
                visibility.cut_before_lowering = visibility.cut_before_lowering.join(&cut);
                state.lower_visible_cut(cut);
            }
            Self::DependenciesAdded(dots) => visibility.dependencies = visibility.dependencies.union(&dots),
            Self::HeadsReplaced(head) => {
                let heads = DotSet::from_prefixes([head]);
                state.update_board_heads(|_| heads.clone());
            }
            Self::HeadsAdded(dots) => state.update_board_heads(|heads| heads.union(&dots)),
            Self::TransactionsRecovered(dots) => {
                visibility.recovered_transactions = visibility.recovered_transactions.union(&dots)
            }
            Self::ForeignWritesRecovered(boards) => state.mark_foreign_written(boards.iter()),
            Self::TransactionsUnlisted(gap) => visibility.unlisted_transactions.insert_gap(gap),
            Self::TransactionsListed(dots) => visibility.unlisted_transactions.remove_dots(&dots),
        }
        Ok(None)
    }
}

impl Visibility {
    getters! {
        cut: &Cut,
        boards: &BoardMap,
        board_heads: &OrdMap<BoardId, DotSet>,
        dependencies: &DotSet,
        cut_before_lowering: &Cut,
        recovered_transactions: &DotSet,
        detached: &DetachedCommits,
        foreign_written_boards: &BoardSet,
        client_boards: &BoardMap,
    }

    pub(super) fn from_image(image: &StateImage) -> Self {
        Self {
            cut: image.visible.clone(),
            boards: image.boards.clone(),
            board_heads: image.board_heads.clone(),
            dependencies: image.dependencies.clone(),
            own_dependencies: image.own_dependencies.clone(),
            cut_before_lowering: image.cut_before_lowering.clone(),
            recovered_transactions: image.recovered_transactions.clone(),
            detached: image.detached.clone(),
            unlisted_transactions: image.unlisted_transactions.clone(),
            foreign_written_boards: image.foreign_written_boards.clone(),
            ..Self::default()
        }
    }

    pub(super) fn check_invariants(&self, state: &State, previous: &State) -> Result<(), String> {
        if self.lowering_count == previous.visibility.lowering_count {
            check_subset("the previous visible cut", previous.visible(), "visible", &self.cut)?;
        }
        check_subset("dependencies", &self.dependencies, "visible", &self.cut)?;
        if self.own_dependencies.is_some() != state.role.is_gateway() {
            return Err(format!(
                "role is {:?}, but own_dependencies is {:?}",
                state.role, self.own_dependencies
            ));
        }
        if (state.active(), self.boards.len()) == (previous.active(), previous.boards().len()) {
            return Ok(());
        }
        let activated = state.active().difference(previous.active());
        if let Some(board) = activated.iter().find(|board| !self.boards.contains_key(board)) {
            return Err(format!("active board {board} has no slots"));
        }
        match (state.active().len(), self.boards.len()) {
            (active_count, shown_count) if active_count == shown_count => Ok(()),
            (active_count, shown_count) => {
                Err(format!("{active_count} boards are active, but {shown_count} have slots"))
            }
        }
    }

    /// Makes `reissues` visible without applying them, since the boards show their written-off originals.
    pub(super) fn show_reissues(&mut self, reissues: &DotSet) {
        self.cut = self.cut.extend(reissues);
        // Heads can follow an entry only through a written-off one, whose dependencies now are the reissue's.
        self.dependencies = self.dependencies.union(reissues);
    }

    /// Stops showing `board`, which is left. That removes no dependency.
    pub(super) fn remove_board(&mut self, board: BoardId) {
        self.boards.remove(&board);
        self.board_heads.remove(&board);
        self.delta_bases.remove_board(board);
    }

    /// Resets the active `board` to its row in the store, during a replay of the journal.
    pub(super) fn restore_board(&mut self, board: BoardId, saved: &SavedBoard) {
        self.boards.insert(board, saved.slots.clone());
        self.board_heads.insert(board, saved.heads.clone());
        self.delta_bases.remove_board(board);
    }

    /// Sets the dependencies aside, unless this device already is a gateway.
    pub(super) fn begin_gateway_role(&mut self) {
        self.own_dependencies.get_or_insert_with(|| self.dependencies.clone());
    }

    /// Drops the boards of a gateway, and the dependencies that they have added.
    pub(super) fn end_gateway_role(&mut self) {
        if let Some(dependencies) = self.own_dependencies.take() {
            self.dependencies = dependencies;
            (self.boards, self.board_heads) = Default::default();
        }
    }

    /// Returns the heads that release 0.4.0 has dropped from the dependencies. Each was unarchived, and can still be among those
    /// of its board.
    pub(super) fn restore_lost_heads(&mut self, archived: &Cut) {
        let heads = self.board_heads.values().flat_map(DotSet::last_dots);
        let unarchived = DotSet::from_prefixes(heads.filter(|dot| !archived.contains(*dot)));
        self.dependencies = self.dependencies.union(&unarchived.intersection(&self.cut));
    }

    /// Applies `entry` of a coalesced step of release 0.3. The state transfer that follows adds its dot to the cut.
    pub(super) fn apply_released_entry(&mut self, entry: EntryRef<'_>) {
        for (board, slice) in entry.slices() {
            if let Some(slots) = self.boards.get_mut(&board) {
                slots.apply_slice(board, entry.stamp, slice);
            }
        }
    }

    pub(super) fn publish_boards(&mut self, client_boards: BoardMap) {
        self.client_boards = client_boards;
    }

    /// Lets each board share the memory of its equal slots in the result of `find_slots`.
    pub(super) fn share_slots<'a>(&mut self, find_slots: impl Fn(BoardId) -> Option<&'a BoardState>) {
        for (&board, slots) in &self.boards.clone() {
            if let Some(shared) = find_slots(board).and_then(|other| slots.share_slots(other)) {
                self.boards.insert(board, shared);
            }
        }
    }

    pub(super) fn visit_sets(&mut self, visit: &mut impl FnMut(&mut DotSet)) {
        [&mut self.cut, &mut self.cut_before_lowering]
            .into_iter()
            .for_each(|cut| cut.replace_by_equal(&mut *visit));
    }
}

impl State {
    /// Whether this device has no board, and has never shown or committed an entry. No client can then tell its cut.
    pub fn has_shown_nothing(&self) -> bool {
        self.active().is_empty() && self.visibility.dependencies.is_empty() && self.role.is_tablet()
    }

    /// The active boards with the derived repairs, and without the hidden ones.
    pub fn select_client_boards(&self) -> BoardMap {
        let mut boards = BoardMap::new();
        if !self.active().is_subset(self.hidden()) {
            boards = self.get_repaired_boards().clone();
            self.hidden().iter().for_each(|board| _ = boards.remove(&board));
        }
        boards
    }

    /// Runs one step of `eviction`, which changes no slot. Returns whether it has evicted any.
    pub fn evict_slots(&mut self, eviction: &mut SlotEviction) -> bool {
        let Visibility { boards, base_snapshots, delta_bases, .. } = &mut self.visibility;
        let replacements = eviction.run_step(boards, self.role.is_archive());
        for (board, slots) in &replacements {
            // A comparison with the evicted chunks would decompress them again.
            base_snapshots.rebase_piece(*board, &boards[board]);
            base_snapshots.rebase_piece(*board, slots);
            delta_bases.rebase_pieces(*board, &boards[board]);
            delta_bases.rebase_pieces(*board, slots);
            boards.insert(*board, slots.clone());
        }
        !replacements.is_empty()
    }

    /// Records that those of `boards` which this tablet has created may show a write of another device.
    pub(super) fn mark_foreign_written(&mut self, boards: impl Iterator<Item = BoardId>) {
        if self.role.is_archive() {
            return;
        }
        let known = &mut self.visibility.foreign_written_boards;
        let added = BoardSet::from_iter(
            boards.filter(|board| board.creator() == self.device && !known.contains(*board)),
        );
        if !added.is_empty() {
            *known = known.union(&added);
        }
    }

    fn apply_commits(
        &mut self,
        range: DotRange,
        store: &dyn StoreReader,
    ) -> Result<Option<Change>, StoreError> {
        self.visibility.dependencies = DotSet::from_prefixes([range.last_dot()]);
        let added = self.store_commits(range);
        self.apply_entries(&added, store)
    }

    fn store_commits(&mut self, range: DotRange) -> DotSet {
        let added = DotSet::from_iter([range]);
        added.iter().for_each(|dot| self.custody.mark_unforwarded(dot));
        self.log.insert_whole(&added);
        added
    }

    fn create_boards(&mut self, boards: &BoardSet, store: &dyn StoreReader) -> Result<Change, StoreError> {
        // No visible entry touches a new board, so the omitted ones are covered on it.
        let omitted = self.visible().difference(self.whole());
        if !omitted.is_empty() {
            self.log.insert_coverage(Scope::Only(boards.clone()), &omitted);
        }
        self.directory.mark_unshared(&boards.iter().filter(|board| board.creator() == self.device).collect());
        let (added, change) = (boards.difference(self.active()), self.activate_boards(boards));
        self.replay_detached_commits(&added, store).map(|()| change)
    }

    fn activate_boards(&mut self, boards: &BoardSet) -> Change {
        for board in boards.iter() {
            self.visibility.boards.entry(board).or_default();
            self.persistence.mark_unsaved(board);
        }
        self.mark_active(boards);
        Change { replaced_boards: boards.iter().collect(), ..Change::default() }
    }

    fn relabel_slots(&mut self, relabelings: &BTreeMap<BoardId, Relabeling>) -> Change {
        for (&board, relabeling) in relabelings {
            let slots = self.visibility.boards.get_mut(&board);
            slots.into_iter().for_each(|slots| slots.relabel_slots(board, relabeling));
            self.persistence.mark_unsaved(board);
        }
        self.mark_defective(Defect::ProvisionalIds, &relabelings.keys().copied().collect());
        Change { replaced_boards: relabelings.keys().copied().collect(), ..Change::default() }
    }

    fn lower_visible_cut(&mut self, cut: Cut) {
        self.retention.limit_history(&cut);
        self.replacements.limit_min_cut(&cut);
        self.visibility.cut = cut;
        self.visibility.lowering_count += 1;
    }

    /// Replaces the heads of each active board by the result of `update`.
    fn update_board_heads(&mut self, update: impl Fn(&DotSet) -> DotSet) {
        for board in self.replica_set.active().iter() {
            let heads = self.visibility.board_heads.entry(board).or_default();
            *heads = update(heads);
            self.persistence.mark_unsaved(board);
        }
    }
}
