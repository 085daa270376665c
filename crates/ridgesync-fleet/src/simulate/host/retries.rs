//! A client that repeats its latest requests after a restore.

use ridgesync_core::{Change, Dot};

use super::Host;
use crate::history::Outcome;
use crate::scenario::ResolvedOperation;
use crate::simulate::time::to_seconds;

/// A transaction that the device has accepted. The index of its event is its `request_id`.
#[derive(Clone)]
pub(super) struct SentRequest<'a> {
    event_index: usize,
    operations: Vec<ResolvedOperation<'a>>,
    /// The ids of its commits.
    dots: Vec<Dot>,
}

impl<'a> Host<'a> {
    /// Adds a request to the latest `retry_count`.
    pub(super) fn remember_request(
        &mut self,
        event_index: usize,
        operations: Vec<ResolvedOperation<'a>>,
        dot: Dot,
    ) {
        self.sent_requests.push(SentRequest { event_index, operations, dots: vec![dot] });
        self.sent_requests
            .drain(..self.sent_requests.len().saturating_sub(self.environment.options.retry_count));
    }

    /// Sends each remembered request again, and records those that commit again.
    pub(super) fn repeat_requests(&mut self) {
        for (index, request) in self.sent_requests.clone().into_iter().enumerate() {
            let Some((outcome, changes)) = self.send_request(request.event_index, &request.operations) else {
                continue;
            };
            if let Outcome::Accepted(dot) = outcome
                && !request.dots.contains(&dot)
            {
                self.sent_requests[index].dots.push(dot);
                self.recorder.record_commit(
                    to_seconds(self.now),
                    request.event_index,
                    &request.operations,
                    outcome,
                );
            }
            self.record_changes(changes);
        }
    }

    /// The transactions of `change`, and the void copies that it omits. Those belong to happens-before too.
    pub(super) fn list_entered_dots(&mut self, change: &Change) -> Vec<Dot> {
        let mut dots = change.transactions.clone();
        if self.environment.options.retry_count > 0 {
            let added = change.cut.difference(&std::mem::replace(&mut self.recorded_cut, change.cut.clone()));
            let is_on_changed_board = |dot: &Dot| {
                let log = self.environment.shared_log.get_writer(dot.writer);
                log.get_original(*dot).slices().any(|(board, _)| change.boards.contains(&board))
            };
            let void_dots = self.replica.view().excluded_dots().intersection(&added);
            dots.extend(void_dots.iter().filter(is_on_changed_board));
            dots.sort_unstable();
            dots.dedup();
        }
        dots
    }
}
