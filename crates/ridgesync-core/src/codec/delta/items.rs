//! The structure of one item's changed slots, in the order of their winning keys.
//!
//! Each slot is predicted from the one before it, and the first from the receiver's. Of the base, the models read only what
//! depends neither on the order of its slices nor on path compression: the keys, tallies and create stamps of slots, and the
//! winning keys, fields and counters of shown items.

use std::ops::RangeInclusive;

use super::BASE_MISMATCH;
use super::boards::{BoardSymbol, BoardTable};
use super::counters::CounterModel;
use super::fields::FieldModel;
use super::item_state::{ITEM_CLASS_COUNT, SharedState, SlotContext, Stay};
use super::keys::{KeyModel, KnownKey};
use super::plan::{ChangedSlot, LengthBudget, NONE, SLOT_OVERHEAD, mix_hash};
use super::records::{ContentRecord, FROM_BASE, Key, Records, SlotRecord};
use super::stamps::{StampRole, StampUse};
use crate::codec::columns::Column;
use crate::codec::entropy::numbers::{BitModel, NumberModel, SignedModel, UnaryModel};
use crate::codec::entropy::range_coder::Coder;
use crate::items::{Birth, BoardState, ItemKey, Slot, SlotData, Tallies};
use crate::{DecodeError, Stamp};

/// An item, with the changes that only an encoder has.
pub struct ItemSource<'a, 'b> {
    pub key: ItemKey<'a>,
    /// The receiver's slot that names it, with the index of its board.
    pub anchor: Option<(u32, &'a Slot)>,
    pub changes: &'b [ChangedSlot<'a>],
    pub compresses_paths: bool,
}

#[derive(Default)]
struct SlotModel {
    slot_counts: [UnaryModel<8>; ITEM_CLASS_COUNT],
    is_expected_board: [[BitModel; 6]; ITEM_CLASS_COUNT],
    is_compressed: [BitModel; 4],
    is_irregular: [BitModel; 3],
    irregularities: [BitModel; 2],
    incarnations: NumberModel,
    has_known_create: [BitModel; 2],
    is_new_create: BitModel,
    slice_counts: [[[UnaryModel<8>; 4]; 4]; 6],
    has_usual_balances: [BitModel; 6],
    balances: [SignedModel; 2],
}

/// Codes the items of one delta.
pub struct ItemCoder<'a, 'b> {
    shared: SharedState<'a, 'b>,
    /// A decoder's slots on each board of the scope.
    base: &'a [BoardState],
    slots: Box<SlotModel>,
    keys: Box<KeyModel>,
    fields: Box<FieldModel<'a>>,
    counters: Box<CounterModel>,
    /// An encoder's parsed changes of the current item. A decoder has one empty element.
    sources: Vec<SlotData<'a>>,
    /// The indices of those changes in the order of coding, each with its [`Stay::period`].
    order: Vec<(usize, RangeInclusive<u64>)>,
    base_data: SlotData<'a>,
}

impl<'a, 'b> ItemCoder<'a, 'b> {
    pub fn new(boards: BoardTable, base: &'a [BoardState], budget: &'b mut LengthBudget) -> Self {
        let (slots, keys, fields, counters, order, base_data) = Default::default();
        let (shared, sources) = (SharedState::new(boards, budget), vec![SlotData::default()]);
        Self { shared, base, slots, keys, fields, counters, sources, order, base_data }
    }

    /// Makes room for the stamps and values that `slot_count` slots usually have.
    pub fn reserve_columns(&mut self, slot_count: usize) {
        self.shared.records.stamp_uses.reserve(slot_count * 2);
        self.shared.records.new_values.reserve(slot_count * 2);
    }

    /// Codes the slots of `item`.
    pub fn code_item<C: Coder>(
        &mut self,
        coder: &mut C,
        item: &ItemSource<'a, '_>,
    ) -> Result<(), DecodeError> {
        self.start_item(item);
        if C::IS_ENCODER {
            self.parse_sources(item)?;
        }
        coder.set_column(Column::Boards);
        let class = self.shared.item.class;
        let last_index =
            self.slots.slot_counts[class].code(coder, item.changes.len().saturating_sub(1) as u64);
        let anchor_board =
            item.anchor.map_or(NONE, |(board, _)| self.shared.records.boards.get_scope_symbol(board));
        let mut slot = SlotContext {
            board: NONE,
            previous_board: NONE,
            skipped_count: 0,
            is_first: true,
            is_last: false,
            is_located: false,
        };
        for index in 0..=last_index {
            coder.check_input()?;
            let (source, period) =
                if C::IS_ENCODER { self.order[index as usize].clone() } else { (0, 0..=0) };
            (slot.previous_board, slot.is_last) = (slot.board, index == last_index);
            let board = self.code_board(
                coder,
                item.changes.get(source).map_or(0, |change| change.board),
                (&slot, anchor_board),
            )?;
            slot.board = self.shared.records.boards.get_scope_symbol(board);
            let base = match item.anchor {
                Some((anchor_board, anchor)) if anchor_board == board => Some(anchor),
                Some(_) if C::IS_ENCODER => item.changes[source].base,
                Some(_) => self.base[board as usize].get_slot_by_key(item.key),
                None => None,
            };
            coder.set_column(Column::Shapes);
            let is_compressed = !slot.is_last && {
                let is_compressed = C::IS_ENCODER && item.compresses_paths && self.can_compress(item, source);
                self.slots.is_compressed[usize::from(index == 0) * 2 + slot.skipped_count.min(1)]
                    .code(coder, is_compressed)
            };
            let use_count = self.shared.records.stamp_uses.len();
            slot.is_located = false;
            self.shared.item.stays.push(Stay { board: slot.board, edit_class: 3, period });
            let content =
                if is_compressed { None } else { Some(self.code_content(coder, source, base, &mut slot)?) };
            let new_count = (!is_compressed).then(|| self.shared.records.stamp_uses.len() - use_count);
            let tallies = self.code_tallies(coder, (source, item.key.birth), base, (&slot, new_count));
            if !is_compressed {
                self.shared.item.stays.clear();
            }
            (slot.is_first, slot.skipped_count) =
                (slot.is_first && is_compressed, self.shared.item.stays.len());
            if !C::IS_ENCODER {
                self.shared.budget.add_length(SLOT_OVERHEAD)?;
                let Records { slots, contents, .. } = &mut self.shared.records;
                slots.push(SlotRecord {
                    board,
                    tallies,
                    content: content.as_ref().map(|_| contents.len() as u32),
                });
                contents.extend(content);
            }
        }
        match C::IS_ENCODER {
            true => self.shared.records.clear_item(),
            false => self.shared.records.items.push((item.key, self.shared.records.slots.len())),
        }
        let records = &self.shared.records;
        let count = records.stamp_uses.len().max(records.base_stamps.len()).max(records.new_values.len());
        DecodeError::check_limit("the number of stamps or values of a delta", count, FROM_BASE as usize / 2)
    }

    /// Codes the checksum of what the items have read from the base.
    pub fn finish(self, coder: &mut impl Coder) -> Result<Records<'a>, DecodeError> {
        let checksum = mix_hash(self.shared.base_hash, 0) >> 16;
        coder.set_column(Column::Framing);
        if coder.code_raw_bits(checksum, 48) == checksum {
            Ok(self.shared.records)
        } else {
            Err(BASE_MISMATCH)
        }
    }

    #[inline]
    fn start_item(&mut self, source: &ItemSource<'a, '_>) {
        let shared = &mut self.shared;
        let birth_board = source.key.birth.board().and_then(|board| shared.records.boards.find_symbol(board));
        let item = &mut shared.item;
        item.class = match (source.key.birth, source.anchor) {
            (Birth::Task { .. }, Some((_, anchor))) => usize::from(anchor.shown_kind().is_none()),
            (Birth::Task { .. }, None) => {
                2 + usize::from(
                    birth_board.and_then(|board| shared.records.boards.find_scope_index(board)).is_none(),
                )
            }
            (_, anchor) => 4 + usize::from(anchor.is_none()),
        };
        (item.birth_board, item.created, item.winner, item.layout) =
            (birth_board.unwrap_or(NONE), NONE, None, 0);
        item.stamps.clear();
        item.keys.clear();
        item.fields.clear();
        self.counters.start_item();
        let Some((board, anchor)) = source.anchor else { return };
        shared.base_hash = mix_hash(shared.base_hash, source.key.compute_hash());
        if anchor.shown_kind().is_none() {
            shared.item.created = shared.add_base_stamp(&anchor.read_created());
            return;
        }
        anchor.parse_into(&mut self.base_data);
        let (data, board) = (&self.base_data, shared.records.boards.get_scope_symbol(board));
        shared.item.created = shared.add_base_stamp(&data.content.created);
        if let Some(winner) = data.location() {
            let key = Key { board, stamp: shared.add_base_stamp(&winner.stamp) };
            shared.item.winner = Some(key);
            shared.item.keys.push(KnownKey { key, flags: 0, is_recent: true });
        }
        self.fields.load_base(shared, &data.content.fields);
        self.counters.load_base(shared, &data.counters);
    }

    /// Fills `sources` and `order`.
    #[inline]
    fn parse_sources(&mut self, item: &ItemSource<'a, '_>) -> Result<(), DecodeError> {
        self.sources.resize_with(self.sources.len().max(item.changes.len()), SlotData::default);
        let boards = &self.shared.records.boards;
        let get_board = |change: &ChangedSlot<'_>| boards.get_id(boards.get_scope_symbol(change.board));
        let mut has_one_key = item.anchor.is_none_or(|(_, anchor)| anchor.key() == item.key);
        self.order.clear();
        for (index, (change, data)) in item.changes.iter().zip(&mut self.sources).enumerate() {
            change.slot.parse_into(data);
            let (board, mut arrival, mut last) = (Some(get_board(change)), 0, 0);
            for key in &data.locations {
                arrival = if key.board == board { key.stamp.to_bits() } else { arrival };
                last = last.max(key.stamp.to_bits());
            }
            self.order.push((index, arrival..=if arrival == last { u64::MAX } else { last }));
            data.remove_arrival_key(get_board(change));
            has_one_key &= data.key() == item.key;
        }
        // A slot that has the item follows the one that it has left with the same stamp.
        self.order.sort_by_key(|(_, period)| match *period.end() {
            u64::MAX => (*period.start(), true),
            departure => (departure, false),
        });
        has_one_key.then_some(()).ok_or(DecodeError::Malformed("two items of a delta have one hash"))
    }

    /// Whether the change at `index` can be sent as a compressed record.
    #[inline]
    fn can_compress(&self, item: &ItemSource<'a, '_>, index: usize) -> bool {
        let (last_index, boards) = (self.order[self.order.len() - 1].0, &self.shared.records.boards);
        let [board, last_board] = [index, last_index]
            .map(|index| boards.get_id(boards.get_scope_symbol(item.changes[index].board)));
        self.sources[index].can_copy_compressed(board, (last_board, &self.sources[last_index]))
    }

    /// Codes the index in the scope of the board of `slot`.
    #[inline]
    fn code_board(
        &mut self,
        coder: &mut impl Coder,
        source: u32,
        (slot, anchor_board): (&SlotContext, BoardSymbol),
    ) -> Result<u32, DecodeError> {
        coder.set_column(Column::Boards);
        let SharedState { records: Records { boards, .. }, item, .. } = &mut self.shared;
        let (previous, expected, context) = match slot.previous_board {
            NONE if anchor_board != NONE => (anchor_board, anchor_board, usize::from(slot.is_last)),
            NONE => (item.birth_board, item.birth_board, usize::from(slot.is_last)),
            previous if slot.skipped_count > 0 => (previous, anchor_board, 2),
            previous => (previous, item.winner.map_or(NONE, |key| key.board), 3 + usize::from(slot.is_last)),
        };
        let expected = boards.find_scope_index(expected).filter(|_| expected != slot.previous_board);
        match expected {
            Some(expected)
                if self.slots.is_expected_board[item.class][context].code(coder, source == expected) =>
            {
                Ok(expected)
            }
            _ => boards.code_scope_board(coder, source, previous),
        }
    }

    /// Codes all of the change at `index` but its tallies. `base` is the receiver's slot on its board.
    #[inline]
    fn code_content<C: Coder>(
        &mut self,
        coder: &mut C,
        index: usize,
        base: Option<&Slot>,
        slot: &mut SlotContext,
    ) -> Result<ContentRecord, DecodeError> {
        let (source, shared, model) = (&self.sources[index], &mut self.shared, &mut *self.slots);
        let mut record = ContentRecord::default();
        let is_irregular = source.is_due || source.is_compressed || source.incarnation != Stamp::ZERO;
        if model.is_irregular[usize::from(slot.is_first) + usize::from(slot.is_last)]
            .code(coder, is_irregular)
        {
            record.is_due = model.irregularities[0].code(coder, source.is_due);
            record.is_compressed = model.irregularities[1].code(coder, source.is_compressed);
            record.incarnation = model.incarnations.code(coder, source.incarnation.to_bits());
        }
        let (created, stamp) = (shared.item.created, &source.content.created);
        let is_known = created != NONE && {
            let is_known = C::IS_ENCODER && shared.records.has_version(created, stamp);
            model.has_known_create[usize::from(base.is_some())].code(coder, is_known)
        };
        if !is_known {
            let stamp_use = StampUse::new(*stamp, StampRole::Create, [shared.item.birth_board, NONE]);
            shared.item.created = shared.code_stamp(
                coder,
                stamp_use.with_context(shared.item.class),
                &mut model.is_new_create,
            )?;
        }
        record.created = shared.item.created;
        self.keys.code_keys(coder, shared, source, slot, &mut record)?;
        self.fields.code_fields(coder, shared, source, slot, &mut record)?;
        self.counters.code_counters(coder, shared, source, slot, &mut record)?;
        Ok(record)
    }

    /// Codes the tallies of the change at `index`, whose content has `new_count` new stamps unless it is compressed.
    #[inline]
    fn code_tallies(
        &mut self,
        coder: &mut impl Coder,
        (index, birth): (usize, Birth),
        base: Option<&Slot>,
        (slot, new_count): (&SlotContext, Option<usize>),
    ) -> Tallies {
        coder.set_column(Column::SlotVersions);
        let (source, model, shared) = (self.sources[index].tallies, &mut *self.slots, &mut self.shared);
        let base_count = base.map_or(0, |slot| slot.tallies().slice_count);
        shared.base_hash = mix_hash(shared.base_hash, base_count);
        let is_task = shared.item.class < 4;
        let was_shown = base.is_some_and(|slot| slot.shown_kind().is_some());
        let context = if is_task {
            usize::from(was_shown) * 2 + usize::from(slot.is_located)
        } else {
            4 + usize::from(was_shown)
        };
        let origin = match new_count {
            None => 0,
            Some(_) if slot.skipped_count > 0 => 1,
            Some(_) => 2 + usize::from(slot.is_first && shared.item.class > 0),
        };
        let new_class = new_count.unwrap_or(usize::from(slot.previous_board == NONE)).min(3);
        let added_count = model.slice_counts[context][origin][new_class]
            .code(coder, source.slice_count.wrapping_sub(base_count));
        if let Some(stay) = shared.item.stays.last_mut() {
            stay.edit_class = added_count.saturating_sub(2 - u64::from(was_shown)).min(2) as usize;
        }
        let balance = i64::from(slot.is_located);
        let mut balances = if matches!(birth, Birth::Supply { .. }) { [0, balance] } else { [balance, 0] };
        let sources = [source.task_balance, source.supply_balance];
        if !model.has_usual_balances[context].code(coder, sources == balances) {
            balances = [0, 1].map(|index| {
                model.balances[index]
                    .code(coder, sources[index].wrapping_sub(balances[index]))
                    .wrapping_add(balances[index])
            });
        }
        Tallies {
            slice_count: base_count.wrapping_add(added_count),
            task_balance: balances[0],
            supply_balance: balances[1],
        }
    }
}
