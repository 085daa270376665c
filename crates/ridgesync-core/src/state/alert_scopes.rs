//! Which alerts concern a device.

use super::State;
use crate::alerts::Thread;
use crate::{BoardSet, Scope};

impl State {
    /// The boards whose alerts this device needs for itself, or as a gateway for its tablets.
    pub fn get_own_alert_scope(&self) -> Scope {
        self.create_alert_scope(true)
    }

    /// The boards whose alerts its users see.
    pub fn get_listed_alert_scope(&self) -> Scope {
        self.create_alert_scope(false)
    }

    fn create_alert_scope(&self, has_hidden: bool) -> Scope {
        let omitted_boards = if has_hidden { &BoardSet::default() } else { self.hidden() };
        if self.role.is_archive() {
            return Scope::Except(omitted_boards.clone());
        }
        let left_boards = self.collect_left_alert_boards(has_hidden);
        Scope::Only(self.active().union(self.joining()).difference(omitted_boards).union(&left_boards))
    }

    /// The boards that a closing or an assignment has made this device leave. Either can arrive before an alert that was sent earlier.
    pub fn collect_left_alert_boards(&self, has_hidden: bool) -> BoardSet {
        let clock_s = self.alerts().clock_s();
        (self.replica_set.closings())
            .collect_left_boards(|leave| leave.end_clock_s >= clock_s && (has_hidden || !leave.was_hidden))
    }

    /// Whether this device has sent or acknowledged the alert.
    pub fn is_alert_seen(&self, thread: &Thread) -> bool {
        thread.id().sender() == self.device || thread.find_record(Some(self.device)).is_some()
    }

    /// `scope` is a result of [`State::get_listed_alert_scope`].
    pub fn is_alert_listed(&self, thread: &Thread, scope: &Scope) -> bool {
        thread.content().is_some() && (thread.id().sender() == self.device || thread.is_in_scope(scope))
    }
}
