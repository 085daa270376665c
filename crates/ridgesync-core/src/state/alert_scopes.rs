//! Which alerts concern a device.

use super::State;
use crate::alerts::Thread;
use crate::{BoardSet, Scope};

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

    /// `scope` is a result of [`State::get_listed_alert_scope`].
    pub fn is_alert_listed(&self, thread: &Thread, scope: &Scope) -> bool {
        thread.content().is_some() && (thread.id().sender() == self.device || thread.is_in_scope(scope))
    }
}
