//! Hands an archive's repair entries to tablets, so that they become archived early (journal/repair-custody.md).
//!
//! Until another device stores it, such an entry must be sent whole, with all earlier ones. So a long response
//! starts with them, and a backlog is divided among the sessions instead of being sent to each.

use crate::items::{Effect, parse_slice};
use crate::session::hub::Registration;
use crate::state::State;
use crate::store::{StoreError, StoreReader};
use crate::{Dot, DotSet, EntryRef};

/// One tablet's upload causes fewer repair entries than this. More are a backlog.
const MAX_UNDIVIDED_COUNT: usize = 48;

/// A session's least share of a backlog: about 6 kB, and three times what the average upload causes.
const SHARE_COUNT: usize = 8;

/// The most uncompressed bytes of repairs that precede the steps of a long response.
const MAX_SHARE_LENGTH: usize = 64 << 10;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum ResponseKind {
    Short,
    /// It takes seconds.
    Long,
    /// It takes seconds, and the receiver does not show its last share yet. A share can fill a short meeting, so
    /// another one could displace the steps again.
    Continued,
}

/// What one response does with the repairs that no other device is known to store.
#[derive(Default)]
pub(super) struct RepairShare {
    /// Sent ahead of the steps, for the receiver to store.
    pub handed_over: DotSet,
    /// Left out of the response's cut. A later response has them trimmed.
    pub deferred: DotSet,
}

impl RepairShare {
    /// `state` is an archive's. `peer_stored` holds the entries that the receiver has.
    pub fn new(
        state: &State,
        store: &dyn StoreReader,
        peer_stored: &DotSet,
        kind: ResponseKind,
        hub: &Registration,
    ) -> Result<Self, StoreError> {
        let latest = list_latest_repairs(state, store, hub)?;
        let repairs: Vec<Dot> = latest.iter().copied().filter(|dot| !peer_stored.contains(*dot)).collect();
        if repairs.is_empty() {
            return Ok(Self::default());
        }
        let (mut is_divided, mut handed_over) = (false, DotSet::new());
        hub.claim_repairs(|claimed, session_count| {
            let unclaimed = repairs.iter().copied().filter(|dot| !claimed.contains(*dot));
            let is_backlog = repairs.len() > MAX_UNDIVIDED_COUNT.min(unclaimed.clone().count() + SHARE_COUNT);
            is_divided = is_backlog && (kind != ResponseKind::Short || session_count > 1);
            handed_over = match (kind, is_divided) {
                (ResponseKind::Short, true) => {
                    unclaimed.take(SHARE_COUNT.max(repairs.len() / session_count)).collect()
                }
                (ResponseKind::Long, true) => unclaimed.take(SHARE_COUNT).collect(),
                (ResponseKind::Long, false) => repairs.iter().copied().collect(),
                (ResponseKind::Short, false) | (ResponseKind::Continued, _) => DotSet::new(),
            };
            handed_over.clone()
        });
        if kind == ResponseKind::Long {
            handed_over = limit_share(store, repairs.into_iter().filter(|dot| handed_over.contains(*dot)))?;
        }
        let is_included = |dot: &Dot| !is_divided || peer_stored.contains(*dot) || handed_over.contains(*dot);
        let deferred = latest.iter().copied().skip_while(is_included).collect();
        Ok(Self { handed_over, deferred })
    }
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
    let (known, mut repairs) = (hub.lock().known_repairs.clone(), Vec::new());
    let ranges = state.unforwarded.iter();
    let dots =
        ranges.flat_map(|range| (range.first..=range.last).map(|sequence| Dot::new(range.writer, sequence)));
    for dot in dots.rev().take_while(|dot| !state.archived.contains(*dot)) {
        let mut is_known = known.contains(dot);
        if !is_known {
            store.scan_entries(&[dot.into()], &mut |entry| is_known = is_repair(entry))?;
        }
        if !is_known || !state.whole.contains(dot) {
            break;
        }
        repairs.push(dot);
    }
    repairs.reverse();
    hub.lock().known_repairs.insert_all(&repairs.iter().copied().collect());
    Ok(repairs)
}

fn is_repair(entry: EntryRef<'_>) -> bool {
    let mut operations = entry.slices().flat_map(|(_, slice)| parse_slice(slice));
    operations.next().is_some_and(|operation| matches!(operation.effect, Effect::Repair { .. }))
}
