//! Read access to one durable state of a replica.

mod alerts;
mod board_mirror;
mod conflicts;
pub(crate) mod devices;
mod presentation;
mod recovery;
mod status;

use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use self::alerts::{AlertCursor, AlertInfo};
pub(crate) use self::conflicts::{list_recorded_conflicts, list_reopened_conflicts};
pub use self::devices::{DeviceContact, Holders};
pub use self::presentation::{Presentation, Restriction, Statements, StoredBoard};
pub use self::status::{BlockedTransaction, MissingTransactions, PeerMeeting, ReplicaStatus};
use crate::items::{BoardMap, BoardState, select_repeated_part};
use crate::state::{KnownCut, State};
use crate::{
    BoardId, BoardSet, Cursor, Delivery, DeviceId, Dot, DotSet, Entry, EntryRef, ReplicaError, SignedNotice,
};

/// An immutable state that has been synced to disk. Cloning is O(1).
#[derive(Clone, Debug)]
pub struct View(pub(crate) Arc<State>, pub(crate) Option<Arc<dyn Presentation>>);

/// A board's relation to this device's replica set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BoardStatus {
    /// Shown and writable.
    Active,
    /// In the replica set, but its data has not arrived.
    Joining,
    /// Outside the replica set.
    Absent,
}

/// A board that this device knows of.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BoardInfo {
    /// The fleet-unique id.
    pub id: BoardId,
    /// `None` until the name has arrived.
    pub name: Option<String>,
    /// Whether this device stores it.
    pub state: BoardStatus,
    /// Whether it is closed, as far as this device knows.
    #[serde(default)]
    pub closed: bool,
    /// For an active board, [`View::get_current_as_of_s`].
    pub current_as_of_s: Option<u64>,
    /// The group of a restricted board.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub access_group: Option<String>,
    /// Whether this device lacks the grant of `access_group`. The board is then absent, and has no name.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_forbidden: bool,
}

/// How far a transaction that was written here has spread.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TransactionState {
    /// On this disk only.
    Saved,
    /// Also on a peer.
    Forwarded,
    /// Also on an archive.
    Archived,
}

/// Identifies a [`View`] without keeping its state in memory.
#[derive(Clone, Debug)]
pub(crate) struct ViewId(std::sync::Weak<State>);

impl ViewId {
    pub fn new(view: &View) -> Self {
        Self(Arc::downgrade(&view.0))
    }

    pub fn is_same(&self, view: &View) -> bool {
        self.0.as_ptr() == Arc::as_ptr(&view.0)
    }
}

impl View {
    /// Whether this device stores every board and never drops history.
    pub fn is_archive(&self) -> bool {
        self.0.role().is_archive()
    }

    /// The entries that the log holds whole.
    pub fn whole_dots(&self) -> &DotSet {
        self.0.whole()
    }

    /// The active boards that clients see.
    pub fn boards(&self) -> &BoardMap {
        self.1.as_ref().map_or(self.0.visibility().client_boards(), |presentation| presentation.boards())
    }

    /// Whether any board is active or joining, other than those that this device keeps for its peers.
    pub fn has_own_boards(&self) -> bool {
        !(self.0.active().is_subset(self.0.hidden()) && self.0.joining().is_subset(self.0.hidden()))
    }

    /// The boards that clients have joined, and whose data has not arrived.
    pub fn list_joining_boards(&self) -> BoardSet {
        let joining = self.0.joining().difference(self.0.hidden());
        if self.1.is_none() {
            joining
        } else {
            joining.iter().filter(|&board| self.check_access(board).is_ok()).collect()
        }
    }

    /// The items of `board`, or the reason why it cannot be read.
    pub fn get_board(&self, board: BoardId) -> Result<&BoardState, ReplicaError> {
        self.boards().get(&board).map_or_else(|| self.check_access(board).and(self.0.get_board(board)), Ok)
    }

    /// Every board that this device knows of, ascending by id. An unused duplicate is listed only by a tablet that stores it.
    pub fn list_boards(&self) -> Vec<BoardInfo> {
        let known = self
            .0
            .directory()
            .boards()
            .union(&self.0.active().union(self.0.joining()).difference(self.0.hidden()));
        let current_as_of_s = self.get_current_as_of_s();
        // A restored client can use a `request_id` again for another name. A later rename changes no first name.
        let get_first_name =
            |board| self.0.directory().names().get(&board).map(|name| select_repeated_part(name.as_bytes()));
        let is_omitted = |&(board, counted): &(BoardId, BoardId)| {
            (self.is_archive() || self.describe_board(board, None).state == BoardStatus::Absent)
                && known.contains(counted)
                && get_first_name(board) == get_first_name(counted)
        };
        let omitted = self.0.notices().list_unused_duplicates().filter(is_omitted).map(|(board, _)| board);
        known
            .difference(&omitted.collect())
            .iter()
            .map(|id| self.describe_board(id, current_as_of_s))
            .collect()
    }

    /// The name and state of the board `id`.
    pub fn get_board_info(&self, id: BoardId) -> BoardInfo {
        self.describe_board(id, self.get_current_as_of_s())
    }

    /// The latest name of the board `id` that this device has heard of. An active board shows it once the rename is visible.
    pub fn get_latest_board_name(&self, id: BoardId) -> Option<String> {
        self.present_text(self.0.get_client_state().get_latest_name(id)?)
    }

    fn describe_board(&self, id: BoardId, current_as_of_s: Option<u64>) -> BoardInfo {
        let state = match self.get_board(id) {
            Ok(_) => BoardStatus::Active,
            Err(ReplicaError::BoardJoining(_)) => BoardStatus::Joining,
            Err(_) => BoardStatus::Absent,
        };
        let (name, restriction) = (
            self.0.get_client_state().get_board_name(id).and_then(|name| self.present_text(name)),
            self.find_restriction(id),
        );
        let current_as_of_s = current_as_of_s.filter(|_| state == BoardStatus::Active);
        BoardInfo {
            id,
            name,
            state,
            closed: matches!(self.0.get_client_state().find_closed_value(id), Some((_, true))),
            current_as_of_s,
            is_forbidden: restriction.as_ref().is_some_and(|restriction| restriction.is_forbidden),
            access_group: restriction.map(|restriction| restriction.access_group),
        }
    }

    /// Names this state in the change stream.
    pub fn cursor(&self) -> Cursor {
        self.0.counters().cursor()
    }

    /// Each active board shows exactly the slices of the entries in this cut.
    pub fn visible_cut(&self) -> &DotSet {
        self.0.visible()
    }

    /// The entries that archives are known to store.
    pub fn archived_cut(&self) -> &DotSet {
        self.0.archived()
    }

    /// The entries of this device in its log, visible or not, that no archive is known to store.
    pub fn find_unarchived_own_dots(&self) -> DotSet {
        self.0.select_own_dots(self.0.whole()).difference(self.0.archived())
    }

    /// [`ReplicaStatus::unarchived_count`](crate::ReplicaStatus::unarchived_count). It leaves out entries that peers
    /// have returned after a restore, while their predecessors are missing: those may be lost with the disk.
    pub fn count_unarchived(&self) -> u64 {
        let state = &self.0;
        state
            .select_own_dots(state.visible())
            .union(&state.custody().collect_unforwarded())
            .difference(state.archived())
            .count_dots()
    }

    /// The Unix time up to which the active boards have everything that the archives had. It is `None` on an archive.
    pub fn get_current_as_of_s(&self) -> Option<u64> {
        self.0.get_current_archive_time()?.get_shown_time_s()
    }

    /// Whether an archive is known to have had transactions that this device does not show.
    pub fn lacks_archived_entries(&self) -> bool {
        let state = &self.0;
        state.lacks_archived_entries()
            || (state.role().is_archive()
                && !state.visibility().recovered_transactions().is_subset(state.visible()))
    }

    /// Whether both are the same flushed state.
    pub fn is_same(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    /// The state of a transaction of this device, or `None` for any other `dot`. A written-off transaction has
    /// the state of its reissue, if it has one.
    pub fn get_transaction_state(&self, dot: Dot) -> Option<TransactionState> {
        let state = &self.0;
        if state.notices().applied_write_offs().contains(dot) {
            return self.get_transaction_state(self.0.notices().compute_reissued_dots().get_dot(dot));
        }
        (dot.writer.device() == state.device()
            && (state.visible().contains(dot) || state.whole().contains(dot)))
        .then(|| {
            if state.archived().contains(dot) {
                TransactionState::Archived
            } else if state.custody().collect_unforwarded().contains(dot) {
                TransactionState::Saved
            } else {
                TransactionState::Forwarded
            }
        })
    }

    /// The operator's notices that have reached this device.
    pub fn notices(&self) -> impl Iterator<Item = &SignedNotice> {
        self.0.notices().all().values().filter(|signed| signed.notice.is_order())
    }

    /// The void copies of repeated requests, which the boards are computed without.
    pub fn excluded_dots(&self) -> &DotSet {
        self.0.replacements().excluded_dots()
    }

    /// `entry` without the operations and the versions of [`View::excluded_dots`], or `None` if it has none.
    pub fn filter_entry(&self, entry: EntryRef<'_>) -> Option<Entry> {
        self.0.get_exclusion().filter_entry(entry)
    }

    /// Whether a revocation of `device` has reached this device.
    pub fn is_revoked(&self, device: DeviceId) -> bool {
        self.0.notices().is_revoked(device)
    }

    /// What an empty replica that has joined `boards` must ingest to show them as this view does,
    /// sharing their memory. Every visible entry must be archived. For setting up test fleets.
    pub fn create_bootstrap(&self, boards: &[BoardId]) -> Vec<Delivery> {
        let state = &self.0;
        let snapshot_cut = state.create_snapshot_cut();
        let cut_id = snapshot_cut.compute_id();
        vec![
            Delivery::Archived(state.archived().to_dots()),
            Delivery::Cut(KnownCut { cut: state.visible().clone(), summary: None }),
            Delivery::Labels(
                boards.iter().map(|&board| (board, state.directory().collect_label(board))).collect(),
            ),
            Delivery::Snapshots(
                snapshot_cut,
                boards.iter().map(|&board| (board, state.create_piece(board, cut_id))).collect(),
                Default::default(),
            ),
        ]
    }
}

/// What the state claims about heads, for tests that know the true dependencies.
impl View {
    /// The dots of each summary, and its heads, which must follow them all.
    pub fn list_head_summaries(&self) -> impl Iterator<Item = (&DotSet, &DotSet)> {
        let summaries = self.0.remote().cuts().iter().filter_map(|known| known.summary.as_ref());
        let staged = self.0.transfers().staged().into_iter().map(|transfer| &transfer.summary);
        summaries.chain(staged).map(|summary| (&summary.dominated, &summary.heads))
    }

    /// Boards, each with a cut and with heads that must follow all entries of that cut on the board.
    pub fn list_board_heads(&self) -> Vec<(BoardId, &DotSet, &DotSet)> {
        let (state, snapshots, mut rows) = (&self.0, self.0.snapshots(), Vec::new());
        for (&board, heads) in state.visibility().board_heads() {
            rows.extend(
                [heads, state.visibility().dependencies()].map(|heads| (board, &**state.visible(), heads)),
            );
        }
        for board in snapshots.collect_kept_boards().iter() {
            let pieces = snapshots.list_complete(board).flatten();
            rows.extend(pieces.map(|piece| (board, &**snapshots.get_cut(piece), &piece.heads)));
        }
        rows
    }
}
