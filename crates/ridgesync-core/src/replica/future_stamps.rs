//! Which items have a stamp that is ahead of the wall clock, on any board (journal/bug-fast-clock-on-other-item.md).
//!
//! A write must beat each write that it follows, also one on a board that this device does not store. So a write to a
//! task that has moved takes its wall time only if the log shows that no visible entry has a later stamp for that task.

use foldhash::HashMap;

use super::Replica;
use crate::items::{Effect, SliceOperation, parse_slice};
use crate::serialization::compute_hash;
use crate::state::State;
use crate::store::{Store, StoreError};
use crate::{BoardId, Cut, Stamp};

/// The most entries that one commit reads, and the most ids that are remembered.
const MAX_SCANNED_COUNT: u64 = 1 << 14;

/// Upper bounds on the stamps that the entries of a cut have written.
#[derive(Debug, Default)]
pub(super) struct FutureStamps {
    cut: Cut,
    /// The bound for every item.
    floor: Stamp,
    /// The greater bounds, by the hash of an item id.
    stamps: HashMap<u64, Stamp>,
}

impl FutureStamps {
    /// The bounds that need no entry.
    fn from_clock(state: &State) -> Self {
        Self { cut: state.visible.clone(), floor: state.counters.clock.latest, stamps: HashMap::default() }
    }

    /// No visible entry has written a greater stamp to an item with `id`.
    pub fn get_bound(&self, id: &[u8]) -> Stamp {
        self.stamps.get(&compute_hash(&id)).copied().unwrap_or(self.floor)
    }

    fn add_operation(&mut self, entry_stamp: Stamp, operation: &SliceOperation<'_>) {
        let stamp = match &operation.effect {
            Effect::Repair { content, locations } => {
                let fields = content.registers(BoardId::default()).map(|field| field.stamp);
                fields.chain(locations.iter().map(|key| key.stamp)).max().unwrap_or_default()
            }
            _ => operation.get_stamp(entry_stamp),
        };
        if stamp > self.get_bound(operation.item) {
            self.stamps.insert(compute_hash(&operation.item), stamp);
        }
    }
}

impl<S: Store> Replica<S> {
    /// If no stamp is ahead of `wall_s`, notes that no later commit needs to read the visible entries. Returns whether so.
    pub(super) fn skip_past_stamps(&mut self, wall_s: u64) -> bool {
        let is_past = self.state.counters.clock.latest.seconds() <= wall_s;
        if is_past {
            self.future_stamps = FutureStamps::from_clock(&self.state);
        }
        is_past
    }

    /// Extends `future_stamps` to the visible cut. An entry that the log lacks may have written any item.
    pub(super) fn update_future_stamps(&mut self, wall_s: u64) -> Result<(), StoreError> {
        if self.skip_past_stamps(wall_s) {
            return Ok(());
        }
        let (state, bounds) = (&self.state, &mut self.future_stamps);
        let added = state.visible.difference(&bounds.cut);
        // At first, the clock can also have stamps of this device that a recovery has not made visible.
        if bounds.floor == Stamp(0)
            || added.count_dots().max(bounds.stamps.len() as u64) > MAX_SCANNED_COUNT
            || !added.is_subset(&state.whole)
        {
            *bounds = FutureStamps::from_clock(state);
            return Ok(());
        }
        self.store.scan_dots(&added, &mut |entry| {
            let operations = entry.slices().flat_map(|(_, slice)| parse_slice(slice));
            operations.for_each(|operation| bounds.add_operation(entry.stamp, &operation));
        })?;
        bounds.cut = state.visible.clone();
        Ok(())
    }
}
