//! Restores the second copies of archived entries, and ends the refill requests that nobody waits for.

use crate::replica::log::sum_foreign_bytes;
use crate::replica::staging::Staging;
use crate::state::{CustodyEvent, REFILL_RENEWAL_S, RefillRequest, RelayEvent};
use crate::store::{Store, StoreError};
use crate::{DeviceId, DotSet};

/// Keeps the entries `dots` of an archive for good, outside the relay budget.
pub fn pin_entries(staging: &mut Staging<impl Store>, dots: &DotSet) -> Result<(), StoreError> {
    let (state, added) = (&staging.state, dots.difference(staging.state.custody().pinned_dots()));
    if added.is_empty() || state.role().is_archive() {
        return Ok(());
    }
    let custody_bytes =
        sum_foreign_bytes(staging, &added.intersection(state.visible()).difference(state.archived()))?;
    let foreign_bytes = sum_foreign_bytes(staging, &added)?;
    staging.state.release_custody_bytes(custody_bytes);
    staging.state.adjust_foreign_bytes(0, foreign_bytes);
    staging.record(CustodyEvent::Pinned(added))
}

/// Keeps a tablet's own refill request equal to the archived entries that it must keep whole and lacks. Relays
/// would otherwise bring them trimmed, or not at all.
pub fn publish_refill_request(staging: &mut Staging<impl Store>, wall_s: u64) -> Result<(), StoreError> {
    let state = &staging.state;
    if state.role().is_archive() {
        return Ok(());
    }
    let dots = state.select_lasting_dots(state.archived()).difference(state.whole());
    let published = state.relay().neighborhood().refill_requests.get(&state.device());
    if published.map_or(dots.is_empty(), |request| request.dots == dots) {
        return Ok(());
    }
    record_refill_request(staging, state.device(), wall_s, dots)
}

/// Renews this device's request. Replaces one whose device is revoked, or has not renewed it, by a later empty one,
/// since other relays would send a removed one back.
pub fn maintain_refill_requests(staging: &mut Staging<impl Store>, wall_s: u64) -> Result<(), StoreError> {
    let requests = staging.state.relay().neighborhood().refill_requests.clone().into_iter();
    for (device, RefillRequest { time_s, dots }) in requests.filter(|(_, request)| !request.dots.is_empty()) {
        let is_own = device == staging.state.device();
        let is_revoked = !is_own && staging.state.notices().is_revoked(device);
        let age_s = staging
            .state
            .relay()
            .refill_arrivals_s()
            .get(&device)
            .map(|arrival_s| arrival_s.abs_diff(wall_s));
        if is_own && age_s >= Some(REFILL_RENEWAL_S) {
            record_refill_request(
                staging,
                device,
                wall_s.max(time_s.saturating_add(REFILL_RENEWAL_S)),
                dots,
            )?;
        } else if is_revoked
            || age_s >= Some(staging.state.settings().tuning.replica.refill_request_lifetime_s)
        {
            record_refill_request(staging, device, time_s.saturating_add(1), DotSet::new())?;
        } else if age_s.is_none() {
            staging.record(RelayEvent::RefillRequestDated(device, wall_s))?;
        }
    }
    remove_absent_holders(staging, wall_s)?;
    publish_refill_request(staging, wall_s)
}

fn remove_absent_holders(staging: &mut Staging<impl Store>, wall_s: u64) -> Result<(), StoreError> {
    let timeout_s = staging.state.settings().tuning.replica.holder_timeout_s;
    for holder in staging.state.custody().copy_holders().list_holders() {
        if staging
            .state
            .freshness()
            .meetings()
            .get(&holder)
            .is_none_or(|(met_s, _)| met_s.abs_diff(wall_s) >= timeout_s)
        {
            staging.record(CustodyEvent::CopyHolderRemoved(holder))?;
        }
    }
    Ok(())
}

fn record_refill_request(
    staging: &mut Staging<impl Store>,
    device: DeviceId,
    time_s: u64,
    dots: DotSet,
) -> Result<(), StoreError> {
    staging.record(RelayEvent::RefillRequested(device, RefillRequest { time_s, dots }))
}
