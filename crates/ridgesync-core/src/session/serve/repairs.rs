//! Hands an archive's repair entries to tablets, so that they become archived early (journal/decisions/repair-custody.md).
//!
//! Until another device stores it, such an entry must be sent whole, with all earlier ones. So a long response
//! starts with them, and a backlog is divided among the sessions instead of being sent to each.

use crate::items::parse_slice;
use crate::session::channel::Inputs;
use crate::session::hub::Registration;
use crate::state::State;
use crate::store::{StoreError, StoreReader};
use crate::{BoardSet, Dot, DotSet, EntryRef, ProtocolPath};

/// A session's least share of a backlog: about 6 kB, and three times what the average upload causes.
const SHARE_COUNT: usize = 8;

/// The share of a session that waits for a planner. Many do, and its receipt should return soon.
const EARLY_SHARE_COUNT: usize = 2;

/// The most uncompressed bytes of repairs that precede the steps of a long response.
const MAX_SHARE_LENGTH: usize = 64 << 10;

/// What one response does with the repairs that no other device is known to store.
#[derive(Clone, Default)]
pub struct RepairShare {
    /// Sent ahead of the steps, for the receiver to store.
    pub leading: DotSet,
    /// Left out of the response's cut. The next response has them, mostly trimmed.
    pub deferred: DotSet,
}

impl RepairShare {
    /// `peer_stored` holds the entries that the receiver has. A response `is_long` if it takes seconds. A share can fill
    /// a short meeting, so a receiver gets another one ahead of such a response only if it `shows_share`, its last.
    pub fn new(
        inputs: &Inputs<'_>,
        peer_stored: &DotSet,
        (is_long, is_uplink): (bool, bool),
        shows_share: bool,
    ) -> Result<Self, StoreError> {
        let Inputs { state, store, hub, now, .. } = *inputs;
        let latest = list_latest_repairs(state, store, hub)?;
        let repairs: Vec<Dot> = latest.iter().copied().filter(|dot| !peer_stored.contains(*dot)).collect();
        let mut claims = hub.lock_repair_claims();
        let (claimed, session_count) = claims.collect_claimed(
            hub.id,
            state.settings().tuning.serve.repair_claim_lifetime_ms,
            now.monotonic_ms,
        );
        let unclaimed = repairs.iter().copied().filter(|dot| !claimed.contains(*dot));
        let max_count =
            inputs.get_tuning().max_undivided_repair_count.min(unclaimed.clone().count() + SHARE_COUNT);
        let is_divided = repairs.len() > max_count && (is_long || (is_uplink && session_count > 1));
        let leading = match (is_long, is_divided) {
            (true, _) if !shows_share => DotSet::new(),
            (true, true) => limit_share(store, unclaimed.take(SHARE_COUNT))?,
            (true, false) => limit_share(store, repairs.iter().copied())?,
            (false, true) => unclaimed.take(SHARE_COUNT.max(repairs.len() / session_count)).collect(),
            (false, false) => DotSet::new(),
        };
        if is_long || is_uplink {
            claims.claim_share(hub.id, leading.clone(), now.monotonic_ms);
        }
        let is_included = |dot: &Dot| !is_divided || peer_stored.contains(*dot) || leading.contains(*dot);
        let deferred: DotSet = latest.iter().copied().skip_while(is_included).collect();
        for (dots, path) in
            [(&leading, ProtocolPath::LeadingRepairs), (&deferred, ProtocolPath::RepairsDeferred)]
        {
            if !dots.is_empty() {
                hub.count_path(path);
            }
        }
        Ok(Self { leading, deferred })
    }
}

/// An archive's own entries, if a response that reaches `cut` leaves out any of them on `scope`.
pub fn find_owed_repairs(inputs: &Inputs<'_>, scope: &BoardSet, cut: &DotSet) -> Result<DotSet, StoreError> {
    let Inputs { state, store, hub, .. } = *inputs;
    let own = if state.role().is_archive() { state.select_own_dots(state.visible()) } else { DotSet::new() };
    let omitted = own.difference(state.archived()).difference(cut).intersection(state.whole());
    let is_owed = !omitted.is_empty()
        && !hub.lock_unarchived_index().select_dots(store, (&omitted, state.archived()), scope)?.is_empty();
    Ok(if is_owed { own } else { DotSet::new() })
}

/// The first repairs that no other session is handing over.
pub fn claim_early_share(Inputs { state, store, hub, now, .. }: &Inputs<'_>) -> Result<DotSet, StoreError> {
    let repairs = list_latest_repairs(state, *store, hub)?;
    let mut claims = hub.lock_repair_claims();
    let (claimed, _) = claims.collect_claimed(
        hub.id,
        state.settings().tuning.serve.repair_claim_lifetime_ms,
        now.monotonic_ms,
    );
    let share = limit_share(
        *store,
        repairs.into_iter().filter(|dot| !claimed.contains(*dot)).take(EARLY_SHARE_COUNT),
    )?;
    claims.claim_share(hub.id, share.clone(), now.monotonic_ms);
    Ok(share)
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

/// The repairs at the end of an archive's unforwarded entries, in commit order. No other entry follows them.
fn list_latest_repairs(
    state: &State,
    store: &dyn StoreReader,
    hub: &Registration,
) -> Result<Vec<Dot>, StoreError> {
    let (known, mut repairs) = (hub.lock_repair_claims().known_repairs.clone(), Vec::new());
    let ranges = state.custody().unforwarded().iter();
    let dots =
        ranges.flat_map(|range| (range.first..=range.last).map(|sequence| Dot::new(range.writer, sequence)));
    for dot in dots.rev().take_while(|dot| !state.archived().contains(*dot)) {
        let mut is_known = known.contains(dot);
        if !is_known {
            store.scan_entries(&[dot.into()], &mut |entry| is_known = is_repair(entry))?;
        }
        if !is_known || !state.whole().contains(dot) {
            break;
        }
        repairs.push(dot);
    }
    repairs.reverse();
    hub.lock_repair_claims().known_repairs.insert_all(&repairs.iter().copied().collect());
    Ok(repairs)
}

fn is_repair(entry: EntryRef<'_>) -> bool {
    let mut operations = entry.slices().flat_map(|(_, slice)| parse_slice(slice));
    operations.next().is_some_and(|operation| operation.effect.is_maintenance())
}
