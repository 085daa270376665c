//! Selects the changed slots of a scope, groups them by item, and finds the receiver's slot that names each item.

use std::borrow::Cow;
use std::cell::{Cell, OnceCell};

use foldhash::{HashMap, HashMapExt};

use super::board_versions::Version;
use super::{BoardChanges, BoardVersions, DeltaContext, EpochNumber};
use crate::codec::delta::{Anchor, ChangedItem, ChangedSlot, DeltaPlan, SlotClass, prefetch_slots};
use crate::items::Slot;
use crate::types::prefetch::PREFETCH_COUNT;

/// The bits of the filter that spares most unchanged slots a search among the changed items.
const FILTER_BITS: usize = 1 << 20;

/// A board's versions are prefetched if it has fewer than this many for each changed slot.
const MAX_PREFETCH_FACTOR: usize = 32;

/// An item with a changed slot. Items are told apart by the hashes of their keys, which the encoder verifies.
#[derive(Default)]
struct Item {
    change_count: u32,
    /// The preference for its best anchor so far, and the index of that among the candidates.
    anchor: Option<(u8, u32)>,
}

/// Owns the slots of a plan that patches have given.
pub(super) struct RebuiltSlots {
    /// For each board, its rows with a version after the first epoch.
    row_counts: Vec<usize>,
    /// Each of those rows needs at most one for each epoch of the delta.
    cells: Vec<OnceCell<Slot>>,
    used_count: Cell<usize>,
}

/// The changed slots of a scope.
struct Changes<'a> {
    /// Ascending by board and key, each with the index of its item.
    slots: Vec<(u32, ChangedSlot<'a>)>,
    items: Vec<Item>,
    /// By the hash of its key, the index of an item.
    indices: HashMap<u64, u32>,
    filter: Vec<u64>,
    /// For each row with a version after the first epoch, on the boards with a base: the class and the slot at the first epoch.
    earlier_bases: Vec<Option<(SlotClass, &'a Slot)>>,
    tombstones: Vec<BoardChanges>,
}

/// The plan of the delta on `boards`, which are those of `context`, and the tombstones. Without `from`, it has every slot.
pub(super) fn plan_delta<'a>(
    context: &DeltaContext<'_>,
    (boards, rebuilt): (&'a [BoardVersions], &'a RebuiltSlots),
    (from, to): (Option<EpochNumber>, EpochNumber),
) -> (DeltaPlan<'a>, Vec<BoardChanges>) {
    let mut changes = list_changes(context, (boards, rebuilt), (from, to));
    let (mut base_counts, mut candidates) = (vec![[0; SlotClass::COUNT]; boards.len()], Vec::new());
    let mut earlier_bases = changes.earlier_bases.iter();
    for ((board, versions), counts) in (0..).zip(boards).zip(&mut base_counts) {
        let Some(from) = from.filter(|_| context.has_base(context.boards[board as usize])) else { continue };
        for row in versions.get_rows() {
            let base = match &row.latest {
                latest if latest.epoch > from => {
                    earlier_bases.next().copied().expect("list_changes has read the row")
                }
                latest => (!latest.is_tombstone).then(|| (latest.class, versions.get_latest_slot(row))),
            };
            let Some((class, slot)) = base else { continue };
            let (rank, (word, bit)) = (counts[class as usize], locate_bit(row.key_hash));
            counts[class as usize] += 1;
            let index = (changes.filter[word] & bit != 0).then(|| changes.indices.get(&row.key_hash));
            let Some(&index) = index.flatten() else { continue };
            // A shown slot predicts the fields, and a changed one the first board.
            let has_changed = versions.find_version(row, to).is_some_and(|version| version.epoch > from);
            let preference = u8::from(class != SlotClass::Hidden) * 2 + u8::from(has_changed);
            let best = &mut changes.items[index as usize].anchor;
            if best.is_none_or(|(other, _)| preference > other) {
                *best = Some((preference, candidates.len() as u32));
                candidates.push((index, Anchor { board, class, rank, slot }));
            }
        }
    }
    (group_changes(&changes.items, candidates, &changes.slots, base_counts), changes.tombstones)
}

fn list_changes<'a>(
    context: &DeltaContext<'_>,
    (boards, rebuilt): (&'a [BoardVersions], &'a RebuiltSlots),
    (from, to): (Option<EpochNumber>, EpochNumber),
) -> Changes<'a> {
    let (is_later, row_count) =
        (|version: &Version| Some(version.epoch) > from, rebuilt.row_counts.iter().sum());
    let mut changes = Changes {
        slots: Vec::with_capacity(row_count),
        items: Vec::with_capacity(row_count),
        indices: HashMap::with_capacity(row_count / 2),
        filter: vec![0; FILTER_BITS / 64],
        earlier_bases: Vec::with_capacity(row_count),
        tombstones: Vec::new(),
    };
    let (mut rows, mut patched_slots, mut buffers) = (Vec::new(), Vec::new(), Default::default());
    for ((board, versions), row_count) in
        (0..).zip(boards).zip(&rebuilt.row_counts).filter(|(_, count)| **count > 0)
    {
        let (id, mut removed) = (context.boards[board as usize], Vec::new());
        let base_epoch = from.filter(|_| context.has_base(id));
        if base_epoch.is_some() && row_count * MAX_PREFETCH_FACTOR > versions.count_versions() {
            versions.prefetch_versions();
        }
        let find_base =
            |row| base_epoch.and_then(|epoch| Some((epoch, versions.find_slot(row, epoch)?.class)));
        rows.clear();
        rows.extend(
            versions.get_rows().iter().filter(|row| is_later(&row.latest)).map(|row| (row, find_base(row))),
        );
        for (position, &(row, base)) in rows.iter().enumerate() {
            if position % PREFETCH_COUNT == 0 {
                let patched = rows[position..].iter().take(PREFETCH_COUNT).filter(|(_, base)| base.is_some());
                patched_slots.clear();
                patched_slots.extend(patched.map(|(row, _)| versions.get_latest_slot(row)));
                prefetch_slots(&patched_slots);
            }
            let mut build_slot = |epoch| rebuilt.keep_slot(versions.build_slot(row, epoch, &mut buffers));
            let base = base.map(|(epoch, class)| (class, build_slot(epoch)));
            changes.earlier_bases.extend(base_epoch.map(|_| base));
            match versions.find_version(row, to).filter(|version| is_later(version)) {
                Some(version) if version.is_tombstone => {
                    removed.extend(from.map(|_| versions.get_latest_slot(row).key().into()));
                }
                Some(_) => {
                    let change =
                        ChangedSlot { board, slot: build_slot(to), base: base.map(|(_, slot)| slot) };
                    changes.add_change(row.key_hash, change);
                }
                None => {}
            }
        }
        changes
            .tombstones
            .extend((!removed.is_empty()).then(|| BoardChanges { removed, ..BoardChanges::new(id) }));
    }
    changes
}

impl<'a> Changes<'a> {
    #[inline]
    fn add_change(&mut self, key_hash: u64, change: ChangedSlot<'a>) {
        let index = *self.indices.entry(key_hash).or_insert(self.items.len() as u32);
        self.items.extend((index as usize == self.items.len()).then(Item::default));
        self.items[index as usize].change_count += 1;
        self.slots.push((index, change));
        let (word, bit) = locate_bit(key_hash);
        self.filter[word] |= bit;
    }
}

impl RebuiltSlots {
    /// Makes room for a delta on `boards` that starts at the epoch `from`.
    pub fn new(boards: &[BoardVersions], from: Option<EpochNumber>) -> Self {
        let count_rows = |versions: &BoardVersions| match from {
            None => versions.get_rows().len(),
            Some(from) if !versions.has_version_after(from) => 0,
            Some(from) => versions.get_rows().iter().filter(|row| row.latest.epoch > from).count(),
        };
        let row_counts = Vec::from_iter(boards.iter().map(count_rows));
        let cell_count = row_counts.iter().sum::<usize>() * (1 + from.iter().len());
        Self { row_counts, cells: vec![OnceCell::new(); cell_count], used_count: Cell::new(0) }
    }

    #[inline]
    fn keep_slot<'a>(&'a self, slot: Cow<'a, Slot>) -> &'a Slot {
        match slot {
            Cow::Borrowed(slot) => slot,
            Cow::Owned(slot) => {
                self.cells[self.used_count.replace(self.used_count.get() + 1)].get_or_init(|| slot)
            }
        }
    }
}

/// The word of [`Changes::filter`] that has the bit for `hash`, and that bit.
#[inline]
fn locate_bit(hash: u64) -> (usize, u64) {
    (hash as usize % FILTER_BITS / 64, 1 << (hash % 64))
}

/// Orders `items` and their `changes` as a plan has them. Each of `candidates` and `changes` has the index of its item.
fn group_changes<'a>(
    items: &[Item],
    candidates: Vec<(u32, Anchor<'a>)>,
    changes: &[(u32, ChangedSlot<'a>)],
    base_counts: Vec<[u32; SlotClass::COUNT]>,
) -> DeltaPlan<'a> {
    let is_best = |(position, (index, _)): &(u32, (u32, _))| {
        items[*index as usize].anchor.is_some_and(|best| best.1 == *position)
    };
    let mut anchors = Vec::from_iter((0..).zip(candidates).filter(is_best).map(|(_, candidate)| candidate));
    for anchors in anchors.chunk_by_mut(|left, right| left.1.board == right.1.board) {
        anchors.sort_by_key(|(_, anchor)| anchor.class);
    }
    let anchored = anchors.into_iter().map(|(index, anchor)| (index as usize, Some(anchor)));
    let others = (0..items.len()).filter(|&index| items[index].anchor.is_none()).map(|index| (index, None));
    let (mut positions, mut end) = (vec![0; items.len()], 0);
    let place_item = |(index, anchor): (usize, _)| {
        (positions[index], end) = (end, end + items[index].change_count);
        ChangedItem { anchor, changes: positions[index]..end }
    };
    let mut plan = DeltaPlan {
        base_counts,
        items: anchored.chain(others).map(place_item).collect(),
        changes: Vec::new(),
    };
    plan.changes.extend(changes.iter().map(|(_, change)| *change));
    for &(index, change) in changes {
        plan.changes[positions[index as usize] as usize] = change;
        positions[index as usize] += 1;
    }
    plan
}
