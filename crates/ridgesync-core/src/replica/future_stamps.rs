//! Which items have a stamp that is ahead of the wall clock, on any board (journal/bug-fast-clock-on-other-item.md).
//!
//! A write must beat each write that it follows, also one on a board that this device does not store. So a write to a
//! task that has moved takes its wall time only if the log shows that nothing in its causal past has a later stamp for that task.

use foldhash::{HashMap, HashSet};

use super::Replica;
use crate::items::{Effect, SliceOperation, parse_slice};
use crate::serialization::compute_hash;
use crate::store::{Store, StoreError, StoreReader};
use crate::{BoardId, Dot, DotSet, Stamp};

/// The most entries that one commit reads, and the most ids that are remembered.
const MAX_SCANNED_COUNT: usize = 4_096;

/// Upper bounds on the stamps that some entries and their causal past have written.
#[derive(Debug, Default)]
pub(super) struct FutureStamps {
    examined: DotSet,
    /// The bound for every item.
    floor: Stamp,
    /// The bound for the stamps of the entries themselves.
    latest: Stamp,
    /// The greater bounds, by the hash of an item id.
    stamps: HashMap<u64, Stamp>,
}

impl FutureStamps {
    /// No examined entry has written a greater stamp to an item with `id`.
    pub fn get_bound(&self, id: &[u8]) -> Stamp {
        self.stamps.get(&compute_hash(&id)).map_or(self.floor, |stamp| self.floor.max(*stamp))
    }

    /// Walks back from `heads` to the entries that are not ahead of `wall_s`, whose stamps bound their own past. Returns
    /// `false`, and leaves the bounds invalid, if `store` lacks an entry on the way, or if no entry has the clock's `latest`.
    fn add_causal_past(
        &mut self,
        store: &dyn StoreReader,
        heads: &DotSet,
        latest: Stamp,
        wall_s: u64,
    ) -> Result<bool, StoreError> {
        let (mut visited, mut unvisited) = (HashSet::default(), Vec::from_iter(heads.last_dots()));
        while !unvisited.is_empty() {
            let dots: DotSet = unvisited
                .drain(..)
                .filter(|&dot| !self.examined.contains(dot) && visited.insert(dot))
                .collect();
            if visited.len().max(self.stamps.len()) > MAX_SCANNED_COUNT {
                return Ok(false);
            }
            let mut unknown_count = dots.count_dots();
            store.scan_dots(&dots, &mut |entry| {
                // The placeholder of a written-off entry has neither its stamp nor its dependencies.
                if entry.stamp == Stamp::default() {
                    return;
                }
                self.latest = self.latest.max(entry.stamp);
                if entry.stamp <= self.floor || entry.stamp.seconds() <= wall_s {
                    self.floor = self.floor.max(entry.stamp);
                    unknown_count -= 1;
                } else if entry.is_whole() {
                    let operations = entry.slices().flat_map(|(_, slice)| parse_slice(slice));
                    operations.for_each(|operation| self.add_operation(entry.stamp, &operation));
                    let predecessor =
                        (entry.dot.sequence > 1).then(|| Dot::new(entry.dot.writer, entry.dot.sequence - 1));
                    unvisited.extend(entry.dependencies().chain(predecessor));
                    unknown_count -= 1;
                }
            })?;
            if unknown_count > 0 {
                return Ok(false);
            }
        }
        self.examined.insert_all(&DotSet::from_prefixes(visited));
        Ok(self.latest >= latest)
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
    /// Extends `future_stamps` to the causal past of the next commit, if that has a stamp ahead of `wall_s`.
    pub(super) fn update_future_stamps(&mut self, wall_s: u64) -> Result<(), StoreError> {
        let (heads, latest) = (&self.state.dependencies, self.state.counters.clock.latest);
        let bounds = &mut self.future_stamps;
        if latest.seconds() <= wall_s || !bounds.add_causal_past(&self.store, heads, latest, wall_s)? {
            *bounds =
                FutureStamps { examined: heads.clone(), floor: latest, latest, stamps: HashMap::default() };
        }
        Ok(())
    }
}
