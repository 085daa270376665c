//! The slots of a difference in coding order: item by item, and each item's slots in the order of its moves.

use std::collections::VecDeque;

use bytes::Bytes;
use foldhash::HashMap;

use super::span::Span;
use crate::Stamp;
use crate::codec::knowledge::Knowledge;
use crate::codec::knowledge::slots::SlotClass;
use crate::codec::models::boards::BoardIndex;
use crate::items::{Difference, ItemKey, SlotDifference};
use crate::varint::Reader;

/// A board of the scope, and an index among the receiver's slots on it.
pub type AnchorPosition = (BoardIndex, u32);

/// What an encoder has left to code. A decoder has an empty one.
#[derive(Default)]
pub struct DifferenceSource {
    pub span: Span,
    /// The anchors of the first items, ascending. The other items follow by the length and the bytes of their id.
    pub anchors: VecDeque<AnchorPosition>,
    pub slots: VecDeque<SourceSlot>,
    /// The entries that the whole difference stands for, and its slots.
    entry_count: usize,
    slot_count: usize,
}

/// One encoded [`SlotDifference`].
#[derive(Default)]
pub struct SourceSlot {
    pub board: BoardIndex,
    pub bytes: Bytes,
    /// Equal for the slots of one item.
    pub item_index: usize,
    /// The greatest stamp in it.
    latest: Stamp,
    is_shown: bool,
}

impl DifferenceSource {
    /// Orders `difference`, whose boards must be in the scope.
    pub fn new(difference: &Difference, entry_count: usize, knowledge: &Knowledge) -> Self {
        let scope = knowledge.boards.scope();
        let (mut slots, mut item_indices) = (Vec::new(), HashMap::<ItemKey<'_>, usize>::default());
        for (board, bytes) in difference {
            let board = scope.binary_search(board).expect("a difference is on the scope") as BoardIndex;
            let (mut reader, mut start) = (Reader::new(bytes), 0);
            while let Ok(SlotDifference { change, .. }) = SlotDifference::read(&mut reader) {
                let (end, item_count) = (bytes.len() - reader.remaining.len(), item_indices.len());
                let item_index = *item_indices.entry(change.key()).or_insert(item_count);
                let stamps = change.content.fields.iter().map(|field| field.stamp);
                let latest = stamps.chain(change.location().map(|key| key.stamp)).max().unwrap_or_default();
                slots.push(SourceSlot {
                    board,
                    bytes: bytes.slice(start..end),
                    item_index,
                    latest,
                    is_shown: change.is_located(scope[board as usize]),
                });
                start = end;
            }
        }
        // A shown slot has more of the item's fields than a hidden one.
        let mut anchors: Vec<Option<(bool, AnchorPosition)>> = vec![None; item_indices.len()];
        for (&id, board) in scope.iter().zip(0..) {
            let known_slots = knowledge.dictionary.iter().flat_map(|dictionary| dictionary.get_slots(id));
            for ((slot, tallies, _), index) in known_slots.zip(0..) {
                if let Some(&item_index) = item_indices.get(&slot.key()) {
                    let is_shown = SlotClass::from_tallies(tallies) != SlotClass::Hidden;
                    anchors[item_index] = anchors[item_index].max(Some((is_shown, (board, index))));
                }
            }
        }
        let get_key = |(key, index): (_, usize)| {
            let ItemKey { id, .. } = key;
            (anchors[index].map(|(_, anchor)| anchor).ok_or((id.len(), key)), index)
        };
        let mut items: Vec<_> = item_indices.into_iter().map(get_key).collect();
        items.sort_unstable();
        let mut positions = vec![0; items.len()];
        items.iter().enumerate().for_each(|(position, (_, index))| positions[*index] = position);
        slots.sort_unstable_by_key(|slot| {
            (positions[slot.item_index], slot.latest, slot.is_shown, slot.board)
        });
        Self {
            span: Span::from_stamps(
                slots.iter().map(|slot| slot.latest).filter(|stamp| stamp.0 != 0).collect(),
            ),
            anchors: items.iter().filter_map(|(anchor, _)| anchor.ok()).collect(),
            entry_count,
            slot_count: slots.len(),
            slots: slots.into(),
        }
    }

    /// The share of the entries that the remaining slots and the end of the difference stand for.
    pub fn count_remaining_entries(&self) -> usize {
        (self.entry_count as u64 * (self.slots.len() as u64 + 1) / (self.slot_count as u64 + 1)) as usize
    }
}
