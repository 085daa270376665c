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

/// What one response does with the repairs that no other device is known to store.
#[derive(Default)]
pub(super) struct RepairShare {
    /// Sent ahead of the steps, for the receiver to store.
    pub handed_over: DotSet,
    /// Left out of the response's cut. A later response has them trimmed.
    pub deferred: DotSet,
}

impl RepairShare {
    /// `state` is an archive's. `peer_stored` holds the entries that the receiver has. `is_long` says that the response takes seconds.
    pub fn new(
        state: &State,
        store: &dyn StoreReader,
        peer_stored: &DotSet,
        is_long: bool,
        hub: &Registration,
    ) -> Result<Self, StoreError> {
        let latest = list_latest_repairs(state, store, hub)?;
        let repairs: Vec<Dot> = latest.iter().copied().filter(|dot| !peer_stored.contains(*dot)).collect();
        if repairs.is_empty() {
            return Ok(Self::default());
        }
        let mut share = Self::default();
        hub.claim_repairs(|claimed, session_count| {
            let unclaimed = repairs.iter().copied().filter(|dot| !claimed.contains(*dot));
            let is_backlog = repairs.len() > MAX_UNDIVIDED_COUNT.min(unclaimed.clone().count() + SHARE_COUNT);
            if is_backlog && (is_long || session_count > 1) {
                let count =
                    if is_long { SHARE_COUNT } else { SHARE_COUNT.max(repairs.len() / session_count) };
                share.handed_over = unclaimed.take(count).collect();
                let deferred = latest
                    .iter()
                    .skip_while(|dot| peer_stored.contains(**dot) || share.handed_over.contains(**dot));
                share.deferred = deferred.copied().collect();
            } else if is_long {
                share.handed_over = repairs.iter().copied().collect();
            }
            share.handed_over.clone()
        });
        Ok(share)
    }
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
