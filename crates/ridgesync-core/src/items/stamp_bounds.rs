//! Upper bounds on the stamps that have been written to each task, on any board (journal/decisions/clocks.md).
//!
//! A write must exceed each write that it follows, also one that is still on a board which its device does not store.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::items::{Birth, BoardMap, Content, Effect, ItemKey, Location, parse_slice};
use crate::store::{StoreError, StoreReader};
use crate::{BoardId, DotRange, DotSet, EntryRef, Stamp};

/// Above this many rows, the floor rises in place of the lowest.
pub(crate) const MAX_ROW_COUNT: usize = 4_096;

/// After this many entries, a scan takes the stamp of each writer's next one as the bound of all that precede it.
const MAX_SCANNED_COUNT: usize = 1 << 18;

/// One bound for all tasks, and greater ones for some.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StampBounds {
    floor: Stamp,
    /// By the hash of an item id. Each exceeds `floor`.
    rows: imbl::OrdMap<u32, Stamp>,
    /// The latest stamp that any device is known to have had before its upgrade: see [`Stamp::raise_to_released_position`].
    released: Stamp,
}

/// The difference between two [`StampBounds`]: the later floor, and the rows that differ.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct BoundsChange {
    pub floor: Stamp,
    pub rows: Vec<(u32, Stamp)>,
    pub released: Stamp,
}

/// The bounds on what the entries of a cut have written.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BoundedCut {
    pub(crate) cut: DotSet,
    pub(crate) bounds: StampBounds,
}

impl StampBounds {
    pub(crate) fn from_floor(floor: Stamp) -> Self {
        Self { floor, ..Self::default() }
    }

    /// The bounds on the slices that `boards` have applied.
    pub(crate) fn from_boards(boards: &BoardMap) -> Self {
        let mut bounds = Self::default();
        for data in boards.values().flat_map(|board| board.slots()).map(|slot| slot.parse()) {
            bounds.raise_bound(data.key(), find_greatest_stamp(&data.content, &data.locations));
        }
        bounds
    }

    /// No write to a task with `id` has a greater stamp.
    pub(crate) fn get_bound(&self, id: &[u8]) -> Stamp {
        self.get_row(hash_id(id))
    }

    /// The number of rows whose first second is after `wall_s`.
    pub(crate) fn count_rows_after(&self, wall_s: u64) -> usize {
        self.rows.values().filter(|stamp| stamp.seconds() > wall_s).count()
    }

    /// Raises the floor until at most `row_count` rows remain.
    pub(crate) fn truncate_rows(&mut self, row_count: usize) {
        if self.rows.len() > row_count {
            let mut stamps = Vec::from_iter(self.rows.values().copied());
            self.raise_floor(*stamps.select_nth_unstable(self.rows.len() - row_count - 1).1);
        }
    }

    pub(crate) fn floor(&self) -> Stamp {
        self.floor
    }

    pub(crate) fn released(&self) -> Stamp {
        self.released
    }

    pub(crate) fn set_released(&mut self, released: Stamp) {
        self.released = released;
    }

    pub(crate) fn raise_floor(&mut self, floor: Stamp) {
        if floor > self.floor {
            self.apply_change(BoundsChange { floor, rows: Vec::new(), released: self.released });
        }
    }

    /// The change that turns these bounds into `later`.
    pub(crate) fn compute_change(&self, later: &Self) -> BoundsChange {
        let changed = later.rows.iter().filter(|(hash, stamp)| self.rows.get(*hash) != Some(stamp));
        let removed =
            self.rows.iter().filter(|(hash, stamp)| **stamp > later.floor && !later.rows.contains_key(*hash));
        let rows =
            changed.map(|(hash, stamp)| (*hash, *stamp)).chain(removed.map(|(hash, _)| (*hash, Stamp::ZERO)));
        BoundsChange { floor: later.floor, rows: rows.collect(), released: later.released }
    }

    pub(crate) fn apply_change(&mut self, BoundsChange { floor, rows, released }: BoundsChange) {
        self.rows.extend(rows);
        self.rows = std::mem::take(&mut self.rows).into_iter().filter(|(_, stamp)| *stamp > floor).collect();
        (self.floor, self.released) = (floor, released);
    }

    fn merge_bounds(&mut self, other: &Self) {
        self.raise_floor(other.floor);
        other.rows.iter().for_each(|(hash, stamp)| self.raise_row(*hash, *stamp));
    }

    pub(crate) fn add_entry(&mut self, entry: EntryRef<'_>) {
        for operation in entry.slices().flat_map(|(_, slice)| parse_slice(slice)) {
            let stamp = match &operation.effect {
                Effect::Repair { content, locations } => find_greatest_stamp(content, locations),
                _ => operation.list_stamps(entry.stamp).max().unwrap_or_default(),
            };
            self.raise_bound(operation.key(), stamp);
        }
    }

    /// A supply never leaves its board, so its slot has all its stamps.
    pub(crate) fn raise_bound(&mut self, key: ItemKey<'_>, stamp: Stamp) {
        if stamp > self.floor && !matches!(key.birth, Birth::Supply { .. }) {
            self.raise_row(hash_id(key.id), stamp);
        }
    }

    fn get_row(&self, hash: u32) -> Stamp {
        self.rows.get(&hash).copied().unwrap_or(self.floor)
    }

    fn raise_row(&mut self, hash: u32, stamp: Stamp) {
        if stamp > self.get_row(hash) {
            self.rows.insert(hash, stamp);
        }
        if self.rows.len() > 2 * MAX_ROW_COUNT {
            self.truncate_rows(MAX_ROW_COUNT);
        }
    }
}

impl BoundedCut {
    /// Whether `other` has further entries, a lower floor for the same ones, or a later released stamp.
    pub(crate) fn is_improved_by(&self, other: &Self) -> bool {
        !other.cut.is_subset(&self.cut)
            || (other.bounds.floor < self.bounds.floor && other.cut == self.cut)
            || other.bounds.released > self.bounds.released
    }

    /// The bounds on both cuts. Those of `other` replace these if its cut includes this one, so a high floor can fall again.
    pub(crate) fn union(&self, other: &Self) -> Self {
        let released = self.bounds.released.max(other.bounds.released);
        let mut bounds = StampBounds { released, ..other.bounds.clone() };
        if !self.cut.is_subset(&other.cut) {
            bounds.merge_bounds(&self.bounds);
        }
        Self { cut: self.cut.union(&other.cut), bounds }
    }

    /// Extends the cut by `dots`, which `store` must hold whole. A writer's stamps ascend, so this reads each writer's
    /// entries backwards, and only while they are ahead of `wall_s`.
    pub(crate) fn add_entries(
        &mut self,
        store: &dyn StoreReader,
        dots: &DotSet,
        wall_s: u64,
    ) -> Result<(), StoreError> {
        let (bounds, mut floor, mut scanned_count) = (&mut self.bounds, Stamp::ZERO, 0);
        for range in dots.difference(&self.cut).ranges() {
            let (mut end, mut length, mut is_bounded) = (range.last + 1, 1, false);
            while end > range.first && !is_bounded {
                let first = end.saturating_sub(length).max(range.first);
                store.scan_entries(&[DotRange { first, last: end - 1, ..range }], &mut |entry| {
                    scanned_count += 1;
                    if entry.stamp.seconds() > wall_s && scanned_count <= MAX_SCANNED_COUNT {
                        bounds.add_entry(entry);
                    } else {
                        floor = floor.max(entry.stamp);
                        // The placeholder of a written-off entry has no stamp.
                        is_bounded |= entry.stamp != Stamp::ZERO;
                    }
                })?;
                (end, length) = (first, length.saturating_mul(4));
            }
        }
        bounds.raise_floor(floor);
        self.cut = self.cut.union(dots);
        Ok(())
    }
}

fn hash_id(id: &[u8]) -> u32 {
    xxh3_64(id) as u32
}

fn find_greatest_stamp(content: &Content<'_>, locations: &[Location]) -> Stamp {
    let fields = content.registers(BoardId::default()).map(|field| field.stamp);
    fields.chain(locations.iter().map(|key| key.stamp)).max().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn generate_bounds() -> impl Strategy<Value = StampBounds> {
        (0..20_u64, prop::collection::vec((0..8_u32, 0..30_u64), 0..8)).prop_map(|(floor_s, rows)| {
            let mut bounds = StampBounds::from_floor(Stamp::from_seconds(floor_s));
            rows.into_iter().for_each(|(hash, time_s)| bounds.raise_row(hash, Stamp::from_seconds(time_s)));
            bounds
        })
    }

    proptest! {
        #[test]
        fn a_change_reproduces_the_later_bounds(mut earlier in generate_bounds(), later in generate_bounds()) {
            earlier.apply_change(earlier.compute_change(&later));
            prop_assert_eq!(earlier, later);
        }

        #[test]
        fn merging_and_truncating_lower_no_bound(
            left in generate_bounds(), right in generate_bounds(), row_count in 0..8_usize,
        ) {
            let mut merged = left.clone();
            merged.merge_bounds(&right);
            merged.truncate_rows(row_count);
            prop_assert!(merged.rows.len() <= row_count);
            prop_assert!((0..9).all(|hash| merged.get_row(hash) >= left.get_row(hash).max(right.get_row(hash))));
        }
    }
}
