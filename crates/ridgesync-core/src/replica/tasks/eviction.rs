//! Keeps the log within the relay budget.

use super::retention::{trim_to_active_boards, trim_to_neighborhood};
use crate::replica::log::{finish_removal, forget_entries, remove_entries, sum_foreign_bytes};
use crate::replica::staging::Staging;
use crate::state::{LogEvent, RemoteEvent, State};
use crate::store::{Store, StoreError};
use crate::types::board_set::Scope;
use crate::{BoardSet, Dot, DotSet, Stamp};

/// Frees what only the sessions of the last minutes needed.
pub fn release_transient_state(staging: &mut Staging<impl Store>, wall_s: u64) -> Result<(), StoreError> {
    staging.state.expire_applied_transfer(wall_s);
    staging.invalidations.mark_cached_boards();
    if staging.state.remote().dots().intersection(staging.state.archived()).is_empty() {
        return Ok(());
    }
    staging.record(RemoteEvent::ArchivedDotsRemoved)
}

/// Evicts the history that exceeds the budget. If entries on their way to an archive need more than the reserve,
/// lowers the limit of the cached boards and snapshots.
pub fn enforce_relay_budget(staging: &mut Staging<impl Store>) -> Result<(), StoreError> {
    free_relay_budget(staging, 0)?;
    if fits_relay_budget(&staging.state, 0) {
        recount_undelivered_bytes(staging)
    } else {
        measure_undelivered_bytes(staging)
    }
}

/// Measures the entries that are on their way to an archive again, while they lower that limit.
pub fn recount_undelivered_bytes(staging: &mut Staging<impl Store>) -> Result<(), StoreError> {
    if staging.state.relay().undelivered_bytes() > staging.state.budget().get_relay_reserve_bytes() {
        measure_undelivered_bytes(staging)?;
    }
    Ok(())
}

pub fn measure_undelivered_bytes(staging: &mut Staging<impl Store>) -> Result<(), StoreError> {
    let dots = staging
        .state
        .budget()
        .collect_unarchived_relay_dots()
        .union(&staging.state.budget().collect_carried_refill_dots());
    staging.state.record_undelivered_bytes(sum_foreign_bytes(staging, &dots)?);
    Ok(())
}

/// A join or a leave changes which of the stored entries are relay data.
fn recount_foreign_bytes(staging: &mut Staging<impl Store>) -> Result<(), StoreError> {
    let state = &staging.state;
    let has_foreign_dots = || {
        let stored = state.log().collect_stored_dots();
        stored != state.select_own_dots(&stored)
    };
    if state.role().is_archive() || state.relay().has_counted_foreign_bytes() || !has_foreign_dots() {
        return Ok(());
    }
    finish_removal(staging)
}

fn fits_relay_budget(state: &State, needed_bytes: u64) -> bool {
    state.budget().count_relay_bytes().saturating_add(needed_bytes) <= state.settings().relay_budget_bytes
}

/// Removes those of the whole entries `dots` that are not visible and touch no board of the replica set.
pub fn forget_relay_data(staging: &mut Staging<impl Store>, dots: &DotSet) -> Result<(), StoreError> {
    forget_entries(staging, &find_foreign_entries(staging, &dots.difference(staging.state.visible()))?)
}

/// Those of the stored entries `dots` that add to `foreign_bytes`.
fn find_foreign_entries(staging: &Staging<impl Store>, dots: &DotSet) -> Result<DotSet, StoreError> {
    let mut foreign = Vec::new();
    staging.store.scan_dots(dots, &mut |entry| {
        foreign.extend((staging.state.budget().count_foreign_bytes(entry) > 0).then_some(entry.dot));
    })?;
    Ok(foreign.into_iter().collect())
}

/// Evicts archived relay data until `needed_bytes` more fit in the budget: oldest first, and the neighborhood's last.
pub fn free_relay_budget(staging: &mut Staging<impl Store>, needed_bytes: u64) -> Result<(), StoreError> {
    recount_foreign_bytes(staging)?;
    if fits_relay_budget(&staging.state, needed_bytes) {
        return Ok(());
    }
    let cuts = staging.state.budget().list_eviction_cuts(staging.state.find_evictable());
    for cut in &cuts {
        if !fits_relay_budget(&staging.state, needed_bytes) {
            trim_to_neighborhood(staging, cut)?;
        }
    }
    for cut in cuts {
        if fits_relay_budget(&staging.state, needed_bytes) {
            break;
        }
        if staging.state.retention().has_history_within(&cut)
            && staging.state.budget().count_relay_bytes() > 0
        {
            trim_to_active_boards(staging, &cut)?;
        }
    }
    // A device that is behind on its own boards also has other boards' history above its visible cut.
    for cut in staging.state.budget().list_eviction_cuts(staging.state.archived().clone()) {
        if fits_relay_budget(&staging.state, needed_bytes) {
            break;
        }
        evict_foreign_entries(
            staging,
            &staging.state.budget().select_foreign_dots(&cut.difference(staging.state.visible())),
        )?;
    }
    Ok(())
}

/// Evicts the latest entries that are carried for a refill, until `needed_bytes` more fit in the budget. Their
/// holders keep them, and the device that asked for them may never return. Half of the budget stays theirs, since
/// the new entries may be waiting for them.
pub fn evict_refill_entries(staging: &mut Staging<impl Store>, needed_bytes: u64) -> Result<(), StoreError> {
    let (state, budget_bytes) = (&staging.state, staging.state.settings().relay_budget_bytes);
    if needed_bytes == 0 || fits_relay_budget(&staging.state, needed_bytes) {
        return Ok(());
    }
    let mut headers = Vec::new();
    staging.store.scan_dots(
        &state.budget().collect_carried_refill_dots().intersection(state.archived()),
        &mut |entry| {
            headers.push((entry.stamp, entry.dot, state.budget().count_foreign_bytes(entry)));
        },
    )?;
    headers.sort_unstable();
    let mut excess_bytes = state.budget().count_relay_bytes().saturating_add(needed_bytes) - budget_bytes;
    let mut kept_bytes: u64 = headers.iter().map(|(_, _, byte_count)| byte_count).sum();
    let is_excess = |(_, _, byte_count): &(Stamp, Dot, u64)| {
        let remaining_bytes = excess_bytes.saturating_sub(*byte_count);
        kept_bytes -= byte_count;
        std::mem::replace(&mut excess_bytes, remaining_bytes) > 0 && kept_bytes >= budget_bytes / 2
    };
    evict_foreign_entries(
        staging,
        &headers.into_iter().rev().take_while(is_excess).map(|(_, dot, _)| dot).collect(),
    )
}

/// Removes those of the archived entries `dots` that count against the relay budget. On a tablet they have no slice
/// on the replica set, whose coverage therefore stays.
fn evict_foreign_entries(staging: &mut Staging<impl Store>, dots: &DotSet) -> Result<(), StoreError> {
    let (state, removed) = (&staging.state, find_foreign_entries(staging, dots)?);
    if removed.is_empty() {
        return Ok(());
    }
    let own_boards =
        if state.role().is_gateway() { BoardSet::default() } else { state.active().union(state.joining()) };
    let classes = state.log().partition(&own_boards);
    remove_entries(staging, &removed)?;
    for (boards, covered) in classes {
        staging.record(LogEvent::Covered(Scope::Only(boards), covered.intersection(&removed)))?;
    }
    finish_removal(staging)
}
