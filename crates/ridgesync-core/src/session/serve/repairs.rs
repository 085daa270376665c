//! Hands an archive's repair entries to tablets, so that they become archived early (journal/decisions/repair-custody.md).
//!
//! Until another device stores it, such an entry must be sent whole, with all earlier ones. So a long response starts
//! with a share of them, unless another archive stores them.

use crate::items::is_repair;
use crate::session::channel::Inputs;
use crate::state::State;
use crate::store::{StoreError, StoreReader};
use crate::{Dot, DotSet, ProtocolPath};

/// A response's share of a backlog: about 6 kB, and three times what the average upload causes.
pub const SHARE_COUNT: usize = 8;

/// The most uncompressed bytes of a share.
const MAX_SHARE_LENGTH: usize = 64 << 10;

/// The repairs that a long response sends ahead of its steps. The receiver has the entries `peer_stored`.
pub fn claim_leading_repairs(inputs: &Inputs<'_>, peer_stored: &DotSet) -> Result<DotSet, StoreError> {
    if find_replication_deadline_ms(inputs).is_some_and(|deadline_ms| inputs.now.monotonic_ms < deadline_ms) {
        return Ok(DotSet::new());
    }
    let own = list_unarchived_entries(inputs.state);
    let all_repairs = select_repairs(inputs, &own.iter().copied().collect())?;
    let latest_count = own.iter().rev().take_while(|dot| all_repairs.contains(**dot)).count();
    let latest = own[own.len() - latest_count..].iter().copied();
    let repairs: Vec<Dot> = latest.filter(|dot| !peer_stored.contains(*dot)).collect();
    let (tuning, now_ms) = (inputs.get_tuning(), inputs.now.monotonic_ms);
    let mut claims = inputs.hub.lock_repair_claims();
    let claimed = claims.collect_claimed(tuning.serve.repair_claim_lifetime_ms, now_ms);
    let unclaimed = repairs.iter().copied().filter(|dot| !claimed.contains(*dot));
    let max_count = tuning.max_undivided_repair_count.min(unclaimed.clone().count() + SHARE_COUNT);
    let share = match repairs.len() > max_count {
        true => limit_share(inputs.store, unclaimed.take(SHARE_COUNT))?,
        false => limit_share(inputs.store, repairs.iter().copied())?,
    };
    if !share.is_empty() {
        claims.claim_share(inputs.hub.id, share.clone(), now_ms);
        inputs.hub.count_path(ProtocolPath::LeadingRepairs);
    }
    Ok(share)
}

/// The first of `candidates` that no session is handing over, or has been for too long.
pub fn claim_share(inputs: &Inputs<'_>, candidates: impl Iterator<Item = Dot>) -> Result<DotSet, StoreError> {
    let (mut claims, now_ms) = (inputs.hub.lock_repair_claims(), inputs.now.monotonic_ms);
    let claimed = claims.collect_claimed(inputs.get_tuning().serve.share_timeout_ms, now_ms);
    let share = limit_share(inputs.store, candidates.filter(|dot| !claimed.contains(*dot)))?;
    claims.claim_share(inputs.hub.id, share.clone(), now_ms);
    Ok(share)
}

/// If another archive is connected, the time until which the unarchived entries are left to it.
pub fn find_replication_deadline_ms(inputs: &Inputs<'_>) -> Option<u64> {
    if inputs.hub.lock_archive_cuts().is_empty() {
        return None;
    }
    let start_ms = inputs.hub.lock_recent_views().find_backlog_start_ms(inputs.state);
    Some(start_ms.unwrap_or(inputs.now.monotonic_ms) + inputs.get_tuning().serve.replication_timeout_ms)
}

/// An archive's own entries that no other device is known to store, in commit order.
pub fn list_unarchived_entries(state: &State) -> Vec<Dot> {
    let ranges = state.custody().unforwarded().iter();
    let dots =
        ranges.flat_map(|range| (range.first..=range.last).map(|sequence| Dot::new(range.writer, sequence)));
    dots.filter(|dot| !state.archived().contains(*dot)).collect()
}

/// The repairs among an archive's own entries `dots` that its log has.
pub fn select_repairs(inputs: &Inputs<'_>, dots: &DotSet) -> Result<DotSet, StoreError> {
    let dots = dots.intersection(inputs.state.whole());
    let (unexamined, mut repairs) =
        (dots.difference(&inputs.hub.lock_repair_claims().examined_dots), Vec::new());
    inputs
        .store
        .scan_dots(&unexamined, &mut |entry| repairs.extend(is_repair(entry).then_some(entry.dot)))?;
    let mut claims = inputs.hub.lock_repair_claims();
    claims.known_repairs.insert_all(&repairs.into_iter().collect());
    claims.examined_dots.insert_all(&unexamined);
    Ok(dots.intersection(&claims.known_repairs))
}

/// The longest prefix of `dots` within `MAX_SHARE_LENGTH`, or else the first, so that a backlog always drains.
fn limit_share(store: &dyn StoreReader, dots: impl Iterator<Item = Dot>) -> Result<DotSet, StoreError> {
    let (mut share, mut length) = (Vec::new(), 0);
    for dot in dots {
        store.scan_entries(&[dot.into()], &mut |entry| length += entry.body.len())?;
        if length > MAX_SHARE_LENGTH && !share.is_empty() {
            break;
        }
        share.push(dot);
    }
    Ok(share.into_iter().collect())
}
