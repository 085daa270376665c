//! Which alerts concern a device.

use super::State;
use crate::alerts::Thread;
use crate::{BoardId, BoardSet, Scope};

impl State {
    /// The boards whose alerts this device needs for itself, or as a gateway for its tablets.
    pub fn get_own_alert_scope(&self) -> Scope {
        match self.role.is_archive() {
            true => Scope::Except(BoardSet::default()),
            false => Scope::Only(self.active().union(self.joining())),
        }
    }

    /// The boards whose alerts its users see.
    pub fn get_listed_alert_scope(&self) -> Scope {
        self.get_own_alert_scope().difference(&Scope::Only(self.hidden().clone()))
    }

    /// Whether this device has sent or acknowledged the alert.
    pub fn is_alert_seen(&self, thread: &Thread) -> bool {
        thread.id().sender() == self.device || thread.find_record(Some(self.device)).is_some()
    }

    /// Whether an alert on `board` waits for this device's acknowledgement.
    pub fn has_unacknowledged_alert(&self, board: BoardId) -> bool {
        let is_on_board =
            |thread: &Thread| thread.content().is_some_and(|content| content.boards.contains(board));
        !self.hidden().contains(board)
            && self.alerts().list_threads(0).any(|thread| is_on_board(thread) && !self.is_alert_seen(thread))
    }

    /// `scope` is a result of [`State::get_listed_alert_scope`].
    pub fn is_alert_listed(&self, thread: &Thread, scope: &Scope) -> bool {
        thread.content().is_some() && (thread.id().sender() == self.device || thread.is_in_scope(scope))
    }
}
