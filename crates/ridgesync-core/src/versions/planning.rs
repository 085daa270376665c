//! Selects the changed slots of a scope, groups them by item, and finds the receiver's slot that names each item.

use foldhash::{HashMap, HashMapExt};

use super::{BoardChanges, BoardVersions, DeltaContext, EpochNumber};
use crate::codec::delta::{Anchor, ChangedItem, ChangedSlot, DeltaPlan, SlotClass};

/// The bits of the filter that spares most unchanged slots a search among the changed items.
const FILTER_BITS: usize = 1 << 20;

/// An item with a changed slot. Items are told apart by the hashes of their keys, which the encoder verifies.
#[derive(Default)]
struct Item {
    change_count: u32,
    /// The preference for its best anchor so far, and the index of that among the candidates.
    anchor: Option<(u8, u32)>,
}

/// The plan of the delta on `boards`, which are those of `context`, and the tombstones. Without `from`, it has every slot.
pub(super) fn plan_delta<'a>(
    context: &DeltaContext<'_>,
    boards: &'a [BoardVersions],
    (from, to): (Option<EpochNumber>, EpochNumber),
) -> (DeltaPlan<'a>, Vec<BoardChanges>) {
    let get_base_epoch = |board: u32| from.filter(|_| context.has_base(context.boards[board as usize]));
    let (mut changes, mut tombstones, mut items) =
        (Vec::new(), Vec::<BoardChanges>::new(), Vec::<Item>::new());
    let (mut indices, mut filter) =
        (HashMap::<u64, u32>::with_capacity(1 << 12), vec![0u64; FILTER_BITS / 64]);
    let locate_bit = |hash: u64| (hash as usize % FILTER_BITS / 64, 1 << (hash % 64));
    for (board, versions) in
        (0..).zip(boards).filter(|(_, versions)| from.is_none_or(|from| versions.has_version_after(from)))
    {
        let (base_epoch, mut removed) = (get_base_epoch(board), Vec::new());
        for row in versions.get_rows() {
            let Some(version) = versions.find_version(row, to).filter(|version| Some(version.epoch) > from)
            else {
                continue;
            };
            if version.is_tombstone {
                removed.extend(from.map(|_| versions.get_slot(version).key().into()));
                continue;
            }
            let base = base_epoch
                .and_then(|epoch| versions.find_slot(row, epoch))
                .map(|version| versions.get_slot(version));
            let index = *indices.entry(row.key_hash).or_insert(items.len() as u32);
            items.extend((index as usize == items.len()).then(Item::default));
            items[index as usize].change_count += 1;
            changes.push((index, ChangedSlot { board, slot: versions.get_slot(version), base }));
            let (word, bit) = locate_bit(row.key_hash);
            filter[word] |= bit;
        }
        let board = context.boards[board as usize];
        tombstones
            .extend((!removed.is_empty()).then(|| BoardChanges { removed, ..BoardChanges::new(board) }));
    }

    let (mut base_counts, mut candidates) = (vec![[0; SlotClass::COUNT]; boards.len()], Vec::new());
    for ((board, versions), counts) in (0..).zip(boards).zip(&mut base_counts) {
        let Some(epoch) = get_base_epoch(board) else { continue };
        for row in versions.get_rows() {
            let Some(version) = versions.find_slot(row, epoch) else { continue };
            let (class, (word, bit)) = (version.class, locate_bit(row.key_hash));
            counts[class as usize] += 1;
            let Some(&index) = (filter[word] & bit != 0).then(|| indices.get(&row.key_hash)).flatten() else {
                continue;
            };
            // A shown slot predicts the fields, and a changed one the first board.
            let has_changed = versions.find_version(row, to).is_some_and(|version| version.epoch > epoch);
            let preference = u8::from(class != SlotClass::Hidden) * 2 + u8::from(has_changed);
            let best = &mut items[index as usize].anchor;
            if best.is_none_or(|(other, _)| preference > other) {
                *best = Some((preference, candidates.len() as u32));
                let slot = versions.get_slot(version);
                candidates.push((index, Anchor { board, class, rank: counts[class as usize] - 1, slot }));
            }
        }
    }
    (group_changes(&items, candidates, &changes, base_counts), tombstones)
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
