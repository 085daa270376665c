//! Which items have a stamp that is ahead of the wall clock, on any board (journal/bugs/clocks.md#fast-clock-on-other-item).
//!
//! A write must beat each write that it follows, also one on a board that this device does not store. So a write to a
//! task that has moved takes its wall time only if the log shows that nothing in its causal past has a later stamp for that task.
//! Where the log has gaps, a cut that an archive has shown stands in for its entries.

use foldhash::{HashMap, HashSet};

use super::Replica;
use crate::items::{Effect, ItemKey, SliceOperation, parse_slice};
use crate::serialization::compute_hash;
use crate::store::{Store, StoreError, StoreReader};
use crate::{BoardId, Dot, DotSet, EntryRef, Stamp, WriterId};

/// The most entries that one commit reads, and the most ids that are remembered.
const MAX_SCANNED_COUNT: usize = 4_096;

const UNBOUNDED: Stamp = Stamp::MAX;

/// Upper bounds on the stamps that the causal past of a commit has written to a task, and that the task's slot lacks.
#[derive(Debug, Default)]
pub(super) struct FutureStamps {
    all: StampBounds,
    beyond_repairs: Option<UnrepairedBounds>,
}

/// The bounds for the entries outside a cut that an archive has shown. Within it, each task's board has all its stamps.
#[derive(Debug)]
struct UnrepairedBounds {
    repaired_cut: DotSet,
    /// The visible cut when `bounds` started. Only this device's later moves are known to take those stamps along.
    first_cut: DotSet,
    bounds: StampBounds,
}

/// Upper bounds on the stamps that some entries and their causal past have written.
#[derive(Debug, Default)]
struct StampBounds {
    examined: DotSet,
    /// The bound for every item.
    floor: Stamp,
    /// The bound for the stamps of the entries themselves.
    latest: Stamp,
    /// The greater bounds, by the hash of an item id.
    stamps: HashMap<u64, Stamp>,
}

impl FutureStamps {
    pub fn get_bound(&self, key: ItemKey<'_>) -> Stamp {
        // The stamps of a task of release 0.3 can reach its board after the conflict, from the archive's log.
        let beyond_repairs = self
            .beyond_repairs
            .as_ref()
            .filter(|_| key.birth.board().is_some() && !key.birth.is_untranslated());
        let bound = beyond_repairs.map_or(UNBOUNDED, |unrepaired| unrepaired.bounds.get_bound(key.id));
        bound.min(self.all.get_bound(key.id))
    }
}

impl UnrepairedBounds {
    /// Walks back from `heads` to the repaired cut. `writer` is that of this device's next entry.
    fn add_causal_past(
        &mut self,
        store: &dyn StoreReader,
        heads: &DotSet,
        writer: Option<WriterId>,
    ) -> Result<(), StoreError> {
        if self.bounds.floor == UNBOUNDED {
            return Ok(());
        }
        let is_complete = self.bounds.walk_entries(store, heads, |bounds, entry| {
            let is_informed = Some(entry.dot.writer) == writer && !self.first_cut.contains(entry.dot);
            for operation in entry.slices().flat_map(|(_, slice)| parse_slice(slice)) {
                bounds.add_operation(entry.stamp, &operation);
                let is_arrival = match &operation.effect {
                    Effect::Repair { locations, .. } => !locations.is_empty(),
                    effect => matches!(effect, Effect::MoveIn { .. } | Effect::Create { .. }),
                };
                if is_arrival && !is_informed {
                    bounds.stamps.insert(compute_hash(&operation.item), UNBOUNDED);
                }
            }
            true
        })?;
        if !is_complete {
            self.bounds = StampBounds::from_floor(heads, UNBOUNDED);
        }
        Ok(())
    }
}

impl StampBounds {
    fn from_floor(heads: &DotSet, floor: Stamp) -> Self {
        Self { examined: heads.clone(), floor, latest: floor, stamps: HashMap::default() }
    }

    /// No examined entry has written a greater stamp to an item with `id`.
    fn get_bound(&self, id: &[u8]) -> Stamp {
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
        let is_complete = self.walk_entries(store, heads, |bounds, entry| {
            bounds.latest = bounds.latest.max(entry.stamp);
            if entry.stamp <= bounds.floor || entry.stamp.seconds() <= wall_s {
                bounds.floor = bounds.floor.max(entry.stamp);
                return false;
            }
            let operations = entry.slices().flat_map(|(_, slice)| parse_slice(slice));
            operations.for_each(|operation| bounds.add_operation(entry.stamp, &operation));
            true
        })?;
        Ok(is_complete && self.latest >= latest)
    }

    /// Calls `visit` with each entry of `heads` that is not examined yet. If that returns `true`, the entry must be whole, and
    /// the walk continues with its dependencies. Returns whether `store` has all those entries.
    fn walk_entries(
        &mut self,
        store: &dyn StoreReader,
        heads: &DotSet,
        mut visit: impl FnMut(&mut Self, EntryRef<'_>) -> bool,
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
                if !visit(self, entry) {
                    unknown_count -= 1;
                } else if entry.is_whole() {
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
        Ok(true)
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
        let (FutureStamps { all, beyond_repairs, .. }, is_ahead) =
            (&mut self.future_stamps, latest.seconds() > wall_s);
        if !is_ahead || !all.add_causal_past(&self.store, heads, latest, wall_s)? {
            *all = StampBounds::from_floor(heads, latest);
        }
        let Some(cut) = is_ahead.then(|| self.state.find_repaired_cut(&self.state.visible)).flatten() else {
            *beyond_repairs = None;
            return Ok(());
        };
        beyond_repairs.take_if(|known| known.repaired_cut != *cut);
        let unrepaired = beyond_repairs.get_or_insert_with(|| UnrepairedBounds {
            repaired_cut: cut.clone(),
            first_cut: self.state.visible.to_dots(),
            bounds: StampBounds { examined: cut.clone(), ..StampBounds::default() },
        });
        unrepaired.add_causal_past(&self.store, heads, self.writer)
    }
}
