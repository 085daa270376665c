//! The boards that a device stores or joins.

mod closings;

use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub(crate) use self::closings::{AutomaticLeave, Closing, Closings, KeepRule};
use super::{BoardSource, Role, State, StateImage};
use crate::types::board_set::BoardFilter;
use crate::{BoardId, BoardSet, Change};

/// Invariant: a board has one status: active, joining or absent.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ReplicaSet {
    active: BoardSet,
    joining: BoardSet,
    /// The active and joining boards that clients neither see nor write.
    hidden: BoardSet,
    closings: Closings,
    /// `active`, or every board on an archive.
    #[serde(skip)]
    active_filter: Arc<BoardFilter>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum ReplicaSetEvent {
    Changed {
        join: BoardSet,
        leave: BoardSet,
    },
    /// Clients no longer see these boards. Joining or leaving one ends that.
    BoardsHidden(BoardSet),
    /// A gateway starts and stops caching boards. It is one while it has any.
    GatewayBoardsChanged {
        join: BoardSet,
        leave: BoardSet,
    },
    ClosingChanged(BoardId, Closing),
}

impl ReplicaSetEvent {
    pub(super) fn apply(self, state: &mut State) -> Option<Change> {
        match self {
            Self::Changed { join, leave } => {
                state.relay.invalidate_foreign_bytes();
                state.set_default_keep_rules(&join);
                state.change_replica_set(&join, &leave)
            }
            Self::BoardsHidden(boards) => {
                state.replica_set.hidden = state.hidden().union(&boards);
                let removed_boards = boards.intersection(state.active()).iter().collect();
                Some(Change { removed_boards, ..Change::default() })
            }
            Self::GatewayBoardsChanged { join, leave } => state.change_gateway_boards(&join, &leave),
            Self::ClosingChanged(board, closing) => {
                state.replica_set.closings.set_closing(board, closing);
                None
            }
        }
    }
}

impl ReplicaSet {
    getters! {
        active: &BoardSet,
        joining: &BoardSet,
        hidden: &BoardSet,
        closings: &Closings,
        active_filter: &BoardFilter,
    }

    pub(super) fn from_image(image: &StateImage) -> Self {
        let mut replica_set = Self {
            active: image.active.clone(),
            joining: image.joining.clone(),
            hidden: image.hidden.clone(),
            closings: image.closings.clone(),
            active_filter: Arc::default(),
        };
        replica_set.update_filter(image.role);
        replica_set
    }

    pub(super) fn check_invariants(&self, previous: &Self) -> Result<(), String> {
        if (&self.active, &self.joining) != (&previous.active, &previous.joining)
            && let Some(board) = self.active.intersection(&self.joining).iter().next()
        {
            return Err(format!("board {board} is both active and joining"));
        }
        Ok(())
    }

    fn update_filter(&mut self, role: Role) {
        if !role.is_archive() {
            self.active_filter = Arc::new(BoardFilter::new(&self.active));
        } else if matches!(*self.active_filter, BoardFilter::Only(..)) {
            self.active_filter = Arc::new(BoardFilter::All);
        }
    }
}

impl State {
    /// Records that `boards` are shown.
    pub(super) fn mark_active(&mut self, boards: &BoardSet) {
        self.replica_set.active = self.active().union(boards);
        self.replica_set.joining = self.joining().difference(boards);
        self.index_active_boards();
    }

    /// Derives what follows from the active boards.
    pub(super) fn index_active_boards(&mut self) {
        self.replica_set.update_filter(self.role);
        self.log.reset_backlog(&self.replica_set.active);
    }

    /// This state as a board mirror has it: without the boards of a gateway, which are a cache.
    pub(super) fn without_gateway_boards(self: &Arc<Self>) -> Arc<Self> {
        if !self.role.is_gateway() {
            return self.clone();
        }
        let mut state = Self { role: Role::Tablet, ..Self::clone(self) };
        state.visibility.end_gateway_role();
        state.replica_set.hidden = BoardSet::default();
        state.replacements.unmark_boards(self.active(), self.active());
        Arc::new(state)
    }

    fn change_gateway_boards(&mut self, join: &BoardSet, leave: &BoardSet) -> Option<Change> {
        self.role = Role::Gateway;
        self.visibility.begin_gateway_role();
        let change = self.change_replica_set(join, leave);
        self.replica_set.hidden = self.active().union(self.joining());
        if self.hidden().is_empty() {
            self.role = Role::Tablet;
            self.visibility.end_gateway_role();
        }
        change
    }

    fn change_replica_set(&mut self, join: &BoardSet, leave: &BoardSet) -> Option<Change> {
        let ReplicaSet { active, joining, hidden, closings, .. } = &mut self.replica_set;
        *joining = joining.union(join).difference(leave).difference(active);
        let replaced_boards: Vec<BoardId> = join.intersection(hidden).intersection(active).iter().collect();
        leave.iter().for_each(|board| closings.remove_board(board, hidden.contains(board)));
        *hidden = hidden.difference(join).difference(leave);
        let removed = active.intersection(leave);
        if removed.is_empty() {
            return (!replaced_boards.is_empty()).then(|| Change { replaced_boards, ..Change::default() });
        }
        let snapshot_cut = self.create_snapshot_cut();
        let cut_id = self.snapshots.insert_cut(snapshot_cut);
        let withheld = self.select_unshareable_boards(&removed);
        for board in removed.iter() {
            if !withheld.contains(board) && !self.role.is_gateway() {
                self.replacements
                    .mark_retained(board, self.replacements.get_defect(board, BoardSource::Shown));
                let piece = self.create_piece(board, cut_id);
                self.snapshots.retain_piece(board, piece);
            }
            self.visibility.remove_board(board);
        }
        self.replacements.unmark_boards(&removed, &self.replica_set.active);
        self.replica_set.active = self.active().difference(&removed);
        self.index_active_boards();
        self.retention.mark_floor_untrimmed();
        self.persistence.mark_left(&removed);
        Some(Change { removed_boards: removed.iter().collect(), replaced_boards, ..Change::default() })
    }
}
