//! Tells a recovery which own entries a peer has returned, and this store has not shown.
//!
//! The mirror has those as it has this store's commits. No commit has followed them, so none waits for them after a recovery.

use super::staging::Staging;
use crate::DotSet;
use crate::state::State;
use crate::store::{Store, StoreError, Table, describe_damage};
use crate::types::serialization::serialize;

/// The key of their dots in [`Table::Requests`], which has a second copy. It is no `request_id`.
const RETURNED_DOTS_KEY: &[u8] = &[0xf7];

/// Must precede each flush. A dot stays listed until it is visible, also while a recovery has not restored its entry yet.
pub fn record_returned_dots(staging: &mut Staging<impl Store>) -> Result<(), StoreError> {
    if !staging.store.is_persistent() {
        return Ok(());
    }
    let (held_back, flushed) = (find_held_back_dots(&staging.state), staging.flushed());
    // Earlier releases have not listed them.
    let previous =
        if flushed.persistence().needs_upgrade() { DotSet::new() } else { find_held_back_dots(flushed) };
    if held_back == previous {
        return Ok(());
    }
    let listed = read_returned_dots(staging)?;
    let dots = listed.union(&held_back).difference(staging.state.visible());
    if dots == listed {
        return Ok(());
    }
    staging.store.put_value(Table::Requests, RETURNED_DOTS_KEY, Some(&serialize(&dots)))
}

pub fn read_returned_dots(staging: &Staging<impl Store>) -> Result<DotSet, StoreError> {
    let bytes = staging.store.get_value(Table::Requests, RETURNED_DOTS_KEY)?;
    bytes.map_or(Ok(DotSet::new()), |bytes| postcard::from_bytes(&bytes).map_err(describe_damage))
}

/// The whole own entries that are neither visible, nor recovered transactions, nor detached commits.
fn find_held_back_dots(state: &State) -> DotSet {
    let own = state.select_own_dots(state.whole()).difference(&state.select_own_dots(state.visible()));
    own.difference(state.visibility().recovered_transactions()).difference(state.visibility().detached_dots())
}
