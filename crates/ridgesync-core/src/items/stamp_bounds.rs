//! Upper bounds on the stamps that have been written to each register of each task, on any board (journal/decisions/clocks.md).
//!
//! A write must exceed each write that it follows, also one that is still on a board which its device does not store.

use std::cmp::Reverse;
use std::ops::RangeInclusive;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::bound_rows::{RegisterHash, Row, TaskHash};
use super::reserved_names::Target;
use super::{Birth, BoardMap, Content, Effect, ItemKey, Location, TaskRegister, find_wall_s, parse_slice};
use crate::store::{StoreError, StoreReader};
use crate::{BoardId, DotRange, DotSet, EntryRef, Stamp};

/// The most rows that a device states. The floor rises in place of lower ones.
pub(crate) const MAX_ROW_COUNT: usize = 1 << 16;

/// The [size](Row::measure_size) that stated rows may have on average. Beyond it, the largest keep one bound each.
const MEAN_ROW_SIZE: usize = 16;

/// After this many entries whose authors' clocks were ahead, a scan takes the stamp of each writer's next one as the bound of
/// all that precede it. For a clock that was reset, those are the whole log.
const MAX_SCANNED_COUNT: usize = 1 << 18;

/// One bound for all tasks, and greater ones for some registers.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StampBounds {
    pub(crate) floor: Stamp,
    /// Each bound exceeds `floor`.
    pub(crate) rows: OrdMap<TaskHash, Row>,
    /// The latest stamp that any device is known to have had before its upgrade: see [`Stamp::raise_to_released_position`].
    pub(crate) released: Stamp,
    /// Whether an archive has shown exactly the cut of these bounds. Then the board of each task has all its stamps in that cut.
    pub(crate) is_repaired: bool,
}

/// The difference between two [`StampBounds`]: the rows that differ, and the other members of the later.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct BoundsChange {
    pub floor: Stamp,
    pub rows: Vec<(TaskHash, Row)>,
    pub released: Stamp,
    pub is_repaired: bool,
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

    /// The bounds on the slices that `boards` have applied, with at least `row_count` rows.
    pub(crate) fn from_boards(boards: &BoardMap, row_count: usize) -> Self {
        let mut bounds = Self::default();
        for data in boards.values().flat_map(|board| board.slots()).map(|slot| slot.parse()) {
            bounds.add_versions(data.key(), list_versions(&data.content, &data.locations));
            bounds.limit_rows(row_count);
        }
        bounds
    }

    /// No write to `register` has a greater stamp. For a task that has not moved, only the bounds that name it count.
    pub(crate) fn get_bound(&self, TaskRegister { key, target, has_moved }: TaskRegister<'_>) -> Stamp {
        let (task, register) = (TaskHash::new(key), RegisterHash::new(target));
        let namesakes = self.rows.range(task.to_namesake_range());
        let bounds = namesakes.map(|(other, row)| match (has_moved, *other == task) {
            (true, _) if other.may_include_birth(key.birth) => row.get_greatest_bound(),
            (true, true) => row.get_bound(register).max(row.get_bound(RegisterHash::EVERY)),
            (false, true) if !key.birth.is_untranslated() => row.get_bound(register),
            _ => Stamp::ZERO,
        });
        bounds.fold(if has_moved { self.floor } else { Stamp::ZERO }, Stamp::max)
    }

    pub(crate) fn count_rows(&self) -> usize {
        self.rows.len()
    }

    pub(crate) fn list_rows(
        &self,
        tasks: RangeInclusive<TaskHash>,
    ) -> impl Iterator<Item = (&TaskHash, &Row)> {
        self.rows.range(tasks)
    }

    /// The number of rows with a bound whose first second is after `wall_s`.
    pub(crate) fn count_rows_after(&self, wall_s: u64) -> usize {
        self.rows.values().filter(|row| row.get_greatest_bound().seconds() > wall_s).count()
    }

    /// Raises the floor to the greatest bound whose first second is at most `wall_s`.
    pub(crate) fn fold_bounds_up_to(&mut self, wall_s: u64) {
        let stamps = self.rows.values().flat_map(Row::list_bounds).map(|(_, stamp)| stamp);
        self.raise_floor(stamps.filter(|stamp| stamp.seconds() <= wall_s).max().unwrap_or_default());
    }

    /// Raises bounds until they take no more room than `row_count` ordinary rows. Returns whether they took more.
    pub(crate) fn shrink_rows(&mut self, row_count: usize) -> bool {
        let has_excess_rows = self.rows.len() > row_count;
        self.truncate_rows(row_count);
        let mut sizes =
            Vec::from_iter(self.rows.iter().map(|(task, row)| (Reverse(row.measure_size()), *task)));
        let total_size: usize = sizes.iter().map(|(size, _)| size.0).sum();
        let mut excess_size = total_size.saturating_sub(row_count * MEAN_ROW_SIZE);
        let has_excess_size = excess_size > 0;
        sizes.sort_unstable();
        for (Reverse(size), task) in sizes {
            if excess_size == 0 {
                break;
            }
            let row = Row::from_stamp(self.rows[&task].get_greatest_bound());
            excess_size = excess_size.saturating_sub(size.saturating_sub(row.measure_size()));
            self.rows.insert(task, row);
        }
        has_excess_rows || has_excess_size
    }

    pub(crate) fn is_repaired(&self) -> bool {
        self.is_repaired
    }

    pub(crate) fn set_repaired(&mut self, is_repaired: bool) {
        self.is_repaired = is_repaired;
    }

    /// The bound on each task without a row.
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
            self.floor = floor;
            self.remove_bounds_below_floor();
        }
    }

    /// The change that turns these bounds into `later`.
    pub(crate) fn compute_change(&self, later: &Self) -> BoundsChange {
        let mut earlier = Self { floor: later.floor, ..self.clone() };
        earlier.remove_bounds_below_floor();
        let changed = later.rows.iter().filter(|(task, row)| earlier.rows.get(*task) != Some(row));
        let removed = earlier.rows.keys().filter(|task| !later.rows.contains_key(*task));
        let rows = changed
            .map(|(task, row)| (*task, row.clone()))
            .chain(removed.map(|task| (*task, Row::default())));
        let Self { floor, released, is_repaired, .. } = *later;
        BoundsChange { floor, rows: rows.collect(), released, is_repaired }
    }

    pub(crate) fn apply_change(&mut self, change: BoundsChange) {
        let BoundsChange { floor, rows, released, is_repaired } = change;
        rows.into_iter().for_each(|(task, row)| self.set_row(task, row));
        (self.floor, self.released, self.is_repaired) = (floor, released, is_repaired);
        self.remove_bounds_below_floor();
    }

    pub(crate) fn add_entry(&mut self, entry: EntryRef<'_>) {
        for operation in entry.slices().flat_map(|(_, slice)| parse_slice(slice)) {
            let (key, effect) = (operation.key(), &operation.effect);
            if let Effect::Create { fields, .. }
            | Effect::Update { fields, .. }
            | Effect::Delete { fields, .. } = effect
            {
                let get_stamp = |name| (Target::Field(name), operation.get_field_stamp(name, entry.stamp));
                self.add_versions(key, fields.iter().map(|field| get_stamp(field.name)));
            }
            match effect {
                Effect::Update { .. } => {}
                Effect::Repair { content, locations } => {
                    self.add_versions(key, list_versions(content, locations))
                }
                _ => {
                    let carried =
                        effect.content().into_iter().flat_map(|content| list_versions(content, &[]));
                    self.add_versions(
                        key,
                        carried.chain([(Target::Location, operation.get_stamp(entry.stamp))]),
                    );
                }
            }
        }
    }

    /// Records that nothing is known about the stamps of the task `key`.
    pub(crate) fn remove_upper_bound(&mut self, key: ItemKey<'_>) {
        self.set_row(TaskHash::new(key), Row::from_stamp(Stamp::MAX));
    }

    /// A supply never leaves its board, so its slot has all its stamps. So has that of a board's properties.
    fn add_versions<'a>(&mut self, key: ItemKey<'_>, versions: impl Iterator<Item = (Target<'a>, Stamp)>) {
        let floor = self.floor;
        if !matches!(key.birth, Birth::Supply { .. }) && !key.id.is_empty() {
            for (target, stamp) in versions.filter(|(_, stamp)| *stamp > floor) {
                self.rows
                    .entry(TaskHash::new(key))
                    .or_default()
                    .raise_bound(RegisterHash::new(target), stamp);
            }
        }
    }

    fn merge_bounds(&mut self, other: &Self) {
        for (task, row) in &other.rows {
            let own_row = self.rows.entry(*task).or_default();
            row.list_bounds().for_each(|(register, stamp)| own_row.raise_bound(register, stamp));
        }
        self.floor = self.floor.max(other.floor);
        self.is_repaired = false;
        self.remove_bounds_below_floor();
        self.limit_rows(MAX_ROW_COUNT);
    }

    /// Truncates to `row_count` rows once there are twice as many.
    fn limit_rows(&mut self, row_count: usize) {
        if self.rows.len() > 2 * row_count {
            self.truncate_rows(row_count);
        }
    }

    /// Raises the floor until at most `row_count` rows remain.
    fn truncate_rows(&mut self, row_count: usize) {
        if self.rows.len() > row_count {
            let mut stamps = Vec::from_iter(self.rows.values().map(Row::get_greatest_bound));
            self.raise_floor(*stamps.select_nth_unstable(self.rows.len() - row_count - 1).1);
        }
    }

    fn remove_bounds_below_floor(&mut self) {
        let changed =
            self.rows.iter().filter_map(|(task, row)| Some((*task, row.remove_bounds_up_to(self.floor)?)));
        Vec::from_iter(changed).into_iter().for_each(|(task, row)| self.set_row(task, row));
    }

    pub(crate) fn set_row(&mut self, task: TaskHash, row: Row) {
        if row.is_empty() {
            self.rows.remove(&task)
        } else {
            self.rows.insert(task, row)
        };
    }
}

impl BoundedCut {
    /// Whether `other` has further entries, says more about the same ones, or has a later released stamp.
    pub(crate) fn is_improved_by(&self, other: &Self) -> bool {
        // A peer sends the rows that it has left out of its first statement, or has reduced to one bound.
        let get_rank = |bounds: &StampBounds| {
            let coarse_count =
                bounds.rows.values().filter(|row| row.get_bound(RegisterHash::EVERY) > Stamp::ZERO).count();
            (bounds.floor, coarse_count, !bounds.is_repaired)
        };
        !other.cut.is_subset(&self.cut)
            || (other.cut == self.cut && get_rank(&other.bounds) < get_rank(&self.bounds))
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

    /// Extends the cut by `dots`, which `store` must hold whole, and keeps at least `row_count` rows. A writer's stamps ascend, so
    /// this reads each writer's entries backwards, and only while they are ahead of `wall_s`.
    pub(crate) fn add_entries(
        &mut self,
        store: &dyn StoreReader,
        dots: &DotSet,
        wall_s: u64,
        row_count: usize,
    ) -> Result<(), StoreError> {
        let (bounds, mut floor, mut scanned_count) = (&mut self.bounds, Stamp::ZERO, 0);
        for range in dots.difference(&self.cut).ranges() {
            let (mut end, mut length, mut is_bounded) = (range.last + 1, 1, false);
            while end > range.first && !is_bounded {
                let first = end.saturating_sub(length).max(range.first);
                store.scan_entries(&[DotRange { first, last: end - 1, ..range }], &mut |entry| {
                    scanned_count += usize::from(find_wall_s(entry) > wall_s);
                    if entry.stamp.seconds() > wall_s && scanned_count <= MAX_SCANNED_COUNT {
                        bounds.add_entry(entry);
                        bounds.limit_rows(row_count);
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
        bounds.is_repaired = false;
        self.cut = self.cut.union(dots);
        Ok(())
    }
}

/// The registers of `content` and the keys of `locations`, with their stamps.
fn list_versions<'a>(
    content: &Content<'a>,
    locations: &[Location],
) -> impl Iterator<Item = (Target<'a>, Stamp)> {
    let registers = content.registers(BoardId::default());
    let fields =
        registers.map(|field| (Target::parse(field.name).unwrap_or(Target::Field(field.name)), field.stamp));
    fields.chain(locations.iter().map(|key| (Target::Location, key.stamp)))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const IDS: [&[u8]; 3] = [b"a", b"b", b"c"];

    fn list_registers() -> Vec<TaskRegister<'static>> {
        let keys = IDS.into_iter().flat_map(|id| {
            [0, 1].map(|generation| ItemKey { id, birth: Birth::Task { board: BoardId(1), generation } })
        });
        let targets = [Target::Location].into_iter().chain(IDS.map(Target::Field));
        keys.flat_map(|key| targets.clone().map(move |target| TaskRegister { key, target, has_moved: true }))
            .collect()
    }

    fn generate_bounds() -> impl Strategy<Value = StampBounds> {
        (0..20_u64, prop::collection::vec((0..24_usize, 0..30_u64), 0..40)).prop_map(|(floor_s, writes)| {
            let mut bounds = StampBounds::from_floor(Stamp::from_seconds(floor_s));
            for (index, time_s) in writes {
                let TaskRegister { key, target, .. } = list_registers()[index];
                bounds.add_versions(key, [(target, Stamp::from_seconds(time_s))].into_iter());
            }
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
            merged.shrink_rows(row_count);
            prop_assert!(merged.rows.len() <= row_count);
            for register in list_registers() {
                prop_assert!(merged.get_bound(register) >= left.get_bound(register).max(right.get_bound(register)));
            }
        }
    }
}
