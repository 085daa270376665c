//! Lists the ids of the transactions that snapshots have made visible, once their entries have arrived.

use std::collections::BTreeSet;

use crate::Change;
use crate::replica::staging::Staging;
use crate::state::{UnlistedGap, VisibilityEvent};
use crate::store::{Store, StoreError};

/// Lists the unlisted transactions that the log now covers, and forgets those that no archive serves any more. Returns whether
/// there were any.
pub fn list_earlier_transactions(staging: &mut Staging<impl Store>) -> Result<bool, StoreError> {
    let state = &staging.state;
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
    staging.store.scan_dots(&dots.intersection(state.visible()), &mut |entry| {
        let mut touched =
            entry.slices().map(|(board, _)| board).filter(|board| boards.contains(*board)).peekable();
        transactions.extend(touched.peek().map(|_| (entry.stamp, entry.dot)));
        touched_boards.extend(touched);
    })?;
    staging.record(VisibilityEvent::TransactionsListed(dots))?;
    if !transactions.is_empty() {
        transactions.sort_unstable();
        staging.push_change(Change {
            earlier_transactions: transactions.into_iter().map(|(_, dot)| dot).collect(),
            boards: touched_boards.into_iter().collect(),
            ..Change::default()
        });
    }
    Ok(true)
}
