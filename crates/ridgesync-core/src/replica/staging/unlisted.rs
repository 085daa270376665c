//! Finds the transactions that an event has made visible without their ids. `tasks::earlier_transactions` lists them later.

use crate::state::{State, UnlistedGap, VisibilityEvent};
use crate::{BoardSet, Change, Cut, DotSet};

/// The shown boards and the visible cut before an event, on a device that must list every id.
pub struct ListedState {
    boards: BoardSet,
    cut: Cut,
}

pub fn get_listed_state(state: &State) -> Option<ListedState> {
    (state.settings().min_coalesced_count.is_none() && !state.role().is_archive()).then(|| ListedState {
        boards: state.active().difference(state.hidden()),
        cut: state.visible().clone(),
    })
}

/// The event that records the transactions which `change` has added to `before` without their ids.
pub fn find_unlisted_transactions(
    state: &State,
    before: ListedState,
    change: &Change,
) -> Option<VisibilityEvent> {
    change.replaced_boards.iter().find(|board| before.boards.contains(**board))?;
    let listed = DotSet::from_iter(change.transactions.iter().copied());
    let dots = state.visible().difference(&before.cut).difference(&listed);
    let gap = UnlistedGap { boards: before.boards, base: before.cut, dots };
    (!gap.dots.is_empty()).then_some(VisibilityEvent::TransactionsUnlisted(gap))
}
