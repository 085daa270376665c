//! Lists the ids of the transactions that snapshots have made visible, once their entries have arrived.

use std::collections::BTreeSet;

use super::Replica;
use crate::state::{UnlistedGap, VisibilityEvent};
use crate::store::{Store, StoreError};
use crate::{BoardSet, Change, Cut, DotSet};

/// The shown boards and the visible cut before an event, on a device that must list every id.
pub(super) struct ListedState {
    boards: BoardSet,
    cut: Cut,
}

impl<S: Store> Replica<S> {
    pub(super) fn get_listed_state(&self) -> Option<ListedState> {
        let state = &self.state;
        (self.config.min_coalesced_count.is_none() && !state.role().is_archive()).then(|| ListedState {
            boards: state.active().difference(state.hidden()),
            cut: state.visible().clone(),
        })
    }

    /// The event that records the transactions which `change` has added to `before` without their ids.
    pub(super) fn find_unlisted_transactions(
        &self,
        before: ListedState,
        change: &Change,
    ) -> Option<VisibilityEvent> {
        change.replaced_boards.iter().find(|board| before.boards.contains(**board))?;
        let listed = DotSet::from_iter(change.transactions.iter().copied());
        let dots = self.state.visible().difference(&before.cut).difference(&listed);
        let gap = UnlistedGap { boards: before.boards, base: before.cut, dots };
        (!gap.dots.is_empty()).then_some(VisibilityEvent::TransactionsUnlisted(gap))
    }

    /// Lists the unlisted transactions that the log now covers, and forgets those that no archive serves any more. Returns whether
    /// there were any.
    pub(super) fn list_earlier_transactions(&mut self) -> Result<bool, StoreError> {
        let state = &self.state;
        let found = state.list_unlisted_gaps().find_map(|UnlistedGap { boards, dots, .. }| {
            let ended = match boards.is_empty() {
                true => dots,
                false => {
                    dots.intersection(&state.find_covered(&boards).union(state.retention().archive_expired()))
                }
            };
            (!ended.is_empty()).then_some((boards, ended))
        });
        let Some((boards, dots)) = found else { return Ok(false) };
        let (mut transactions, mut touched_boards) = (Vec::new(), BTreeSet::new());
        self.store.scan_dots(&dots.intersection(state.visible()), &mut |entry| {
            let mut touched =
                entry.slices().map(|(board, _)| board).filter(|board| boards.contains(*board)).peekable();
            transactions.extend(touched.peek().map(|_| (entry.stamp, entry.dot)));
            touched_boards.extend(touched);
        })?;
        self.record(VisibilityEvent::TransactionsListed(dots))?;
        if !transactions.is_empty() {
            transactions.sort_unstable();
            self.push_change(Change {
                earlier_transactions: transactions.into_iter().map(|(_, dot)| dot).collect(),
                boards: touched_boards.into_iter().collect(),
                ..Change::default()
            });
        }
        Ok(true)
    }
}
