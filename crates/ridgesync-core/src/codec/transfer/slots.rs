//! The difference of one slot whose key both sides have.

use std::cmp::Reverse;

use smallvec::SmallVec;

use super::context::{CHANGE_CLASS_COUNT, CLASS_COUNT, SharedState, SlotContext, SlotHead};
use super::counters::CounterModel;
use super::dots::code_dots;
use super::fields::{FieldModel, OUTCOME_COUNT, Outcome};
use super::items::{Expectation, ItemHistory, OpenArrival};
use super::locations::{LINK_COUNT, LocationModel, classify_link};
use super::move_states::MoveStateModel;
use super::references::ReferencedTask;
use crate::codec::columns::Column;
use crate::codec::entropy::numbers::{BitModel, SignedModel, UnaryModel, code_tree};
use crate::codec::entropy::range_coder::Coder;
use crate::codec::limits::exceeds_limits;
use crate::codec::models::boards::BoardIndex;
use crate::codec::shared::dictionary::Base;
use crate::codec::shared::slots::SlotClass;
use crate::items::{ItemKey, Location, Register, SlotDifference, Tallies};
use crate::varint::Reader;
use crate::{DecodeError, Stamp};

/// The models of slots.
#[derive(Default)]
pub struct SlotModel {
    is_raw: BitModel,
    has_created: [[[BitModel; CHANGE_CLASS_COUNT]; LINK_COUNT]; CLASS_COUNT],
    /// Whether the create stamp is that of an earlier slot, else that of the references, and else that of the receiver's copy.
    is_created_known: [BitModel; 3],
    /// Whether the incarnation is 0, and else whether it is the create stamp.
    is_incarnation_known: [BitModel; 2],
    locations: LocationModel,
    /// By whether the winning key names no other board, one outside the scope or one in it, and by whether an earlier slot
    /// has had its stamp.
    is_compressed: [[[BitModel; 2]; LINK_COUNT]; 3],
    fields: FieldModel,
    counters: CounterModel,
    move_states: MoveStateModel,
    /// By whether the slot has a create stamp, by the pace of the item, and by the slices that the slot shows traces of. The
    /// last class is for compressed slots.
    slice_counts: [[[[UnaryModel<4>; 7]; 3]; 2]; OUTCOME_COUNT],
    /// By whether a key is settled, and whether the task is referenced.
    has_errors: [[[[BitModel; 2]; 2]; OUTCOME_COUNT]; CLASS_COUNT],
    errors: [SignedModel; 3],
    /// By whether the slot has a create stamp, and by whether it has a settled key or else a referenced task.
    flags: [[[[[BitModel; 8]; 3]; 2]; OUTCOME_COUNT]; CLASS_COUNT],
}

impl SlotModel {
    /// Starts a board.
    pub fn start_board(&mut self) {
        self.locations.start_board();
    }

    /// Codes `source`, whose encoding is `bytes`, the slot of `key` on `board`. A decoder appends it to `output`.
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        (source, bytes): (&SlotDifference<'_>, &[u8]),
        (key, head, board, task): (ItemKey<'_>, SlotHead, BoardIndex, Option<&ReferencedTask>),
        state: &mut SharedState,
        output: &mut Vec<u8>,
    ) -> Result<(), DecodeError> {
        coder.set_column(Column::Shapes);
        let (board_id, change) = (state.boards.get_id(board), &source.change);
        if self.is_raw.code(coder, C::IS_ENCODER && exceeds_limits(change, bytes.len())) {
            let mut raw = Vec::new();
            coder.code_raw_bytes(bytes, &mut raw)?;
            if !C::IS_ENCODER {
                let mut difference = SlotDifference::read(&mut Reader::new(&raw))?;
                (difference.change.id, difference.change.birth) = (key.id, key.birth);
                difference.change.validate()?;
                difference.write(board_id, output);
            }
            return Ok(());
        }
        let tallies = head.base.as_ref().map(|(_, tallies)| *tallies);
        let class = tallies.map_or(CLASS_COUNT - 1, |tallies| SlotClass::from_tallies(tallies) as usize);
        let SlotHead { change_class, arrival, .. } = head;
        let mut slot = SlotContext {
            key,
            board,
            board_id,
            task,
            class,
            change_class,
            arrival,
            created: Stamp::ZERO,
            is_compressed: false,
        };
        let mut item =
            head.item.map(|item| std::mem::take(state.items.get_history(item))).unwrap_or_default();
        let foreign_board = head.foreign_base.as_ref().map(|(board, _)| *board);
        if let Some((board, base)) = head.foreign_base {
            item.base = Some((state.boards.get_id(board), base));
        } else if let Some((base, _)) = head.base.filter(|_| item.base.is_none() && slot.is_shown_in_base()) {
            item.base = Some((board_id, base));
        }
        item.record = item.record.or(head.record.map(Box::new));

        let has_created = &mut self.has_created[class][classify_link(&slot, &item)][change_class];
        let has_created =
            head.created.is_none() && has_created.code(coder, change.content.created != Stamp::ZERO);
        let record = item.record.as_deref().map(|record| (record.board, record.slot.clone()));
        let (dictionary, base_slot) = (state.base.dictionary.clone(), item.base.clone().or(record));
        let parse_base = || base_slot.as_ref().map(|(board, base)| dictionary.parse_base(*board, base));
        let mut base = if has_created { parse_base() } else { None };
        slot.created = match head.created {
            Some(created) => created,
            None if has_created => {
                self.code_created(coder, change.content.created, (&slot, &item, base.as_ref()), state)?
            }
            None => Stamp::ZERO,
        };
        let incarnation = self.code_incarnation(coder, change.incarnation, slot.created);
        let link = classify_link(&slot, &item);
        let mut source_keys = change.list_stored_keys();
        source_keys.sort_unstable_by_key(|key| Reverse(key.rank()));
        let mut keys = SmallVec::new();
        self.locations.code(coder, (&source_keys, &mut keys), (&slot, &mut item), state)?;
        let destination = keys.first().and_then(|key| key.board).filter(|&to| to != board_id);
        let destination_class =
            destination.map_or(0, |to| 1 + usize::from(state.boards.scope().binary_search(&to).is_ok()));
        let has_known_key =
            item.key_stamps.zip(keys.first()).is_some_and(|([_, latest], key)| latest == key.stamp);
        let is_compressed = &mut self.is_compressed[destination_class][link][usize::from(has_known_key)];
        slot.is_compressed = is_compressed.code(coder, change.is_compressed);
        if !has_created && !keys.is_empty() {
            base = parse_base();
        }
        let mut registers = SmallVec::<[Register<'_>; 8]>::new();
        change.content.registers(board_id).for_each(|register| registers.push(register));
        let outcome =
            self.fields.code(coder, (change, &registers, &keys), (&slot, &item, base.as_ref()), state)?;
        let mut result = SlotDifference::default();
        for (index, &name) in self.fields.counter_names.iter().enumerate() {
            coder.check_input()?;
            let source = change.counters.get(index).copied().unwrap_or_default();
            result.change.counters.push(self.counters.code(coder, (source, name), &slot, state)?);
        }
        let pace_class = state.stamps.get_pace_class();
        let has_move_state = self.code_tallies(
            coder,
            source,
            (&slot, tallies.unwrap_or_default(), pace_class),
            (&keys, outcome),
            &mut result,
        );
        let mut move_state = has_move_state
            .then(|| self.move_states.code(coder, change.get_move_state(), (&slot, &keys), state))
            .transpose()?;
        code_dots(
            coder,
            (change, &source_keys, &registers),
            (&mut slot, &mut keys, &mut self.fields, move_state.as_mut()),
            state,
        )?;
        self.record_item((&slot, &mut item, keys.first()), (head.item, foreign_board), state);
        if !C::IS_ENCODER {
            let data = &mut result.change;
            keys.sort_unstable_by_key(|key| key.board);
            keys.into_iter().for_each(|key| data.push_stored_key(key));
            (data.id, data.birth, data.incarnation) = (key.id, key.birth, incarnation);
            (data.content.created, data.is_compressed) = (slot.created, slot.is_compressed);
            move_state.into_iter().for_each(|move_state| data.set_move_state(move_state));
            self.fields
                .list_registers(base.as_ref(), &state.values)
                .for_each(|register| data.content.push(register));
            for (counter, &name) in data.counters.iter_mut().zip(&self.fields.counter_names) {
                counter.name = state.values.get_name(name);
            }
            data.validate()?;
            result.write(board_id, output);
        }
        Ok(())
    }

    /// An estimate of the bytes allocated.
    pub fn get_memory_usage(&self) -> usize {
        self.fields.get_memory_usage()
    }

    #[inline]
    fn code_created<C: Coder>(
        &mut self,
        coder: &mut C,
        created: Stamp,
        (slot, item, base): (&SlotContext<'_>, &ItemHistory, Option<&Base<'_>>),
        SharedState { origins, stamps, .. }: &mut SharedState,
    ) -> Result<Stamp, DecodeError> {
        coder.set_column(Column::CreateStamps);
        let [is_in_item, is_in_references, is_in_base] = &mut self.is_created_known;
        if item.created != Stamp::ZERO && is_in_item.code(coder, created == item.created) {
            return Ok(item.created);
        }
        let referenced = slot.task.map(|task| task.created).filter(|stamp| *stamp != Stamp::ZERO);
        if let Some(stamp) = referenced.filter(|stamp| is_in_references.code(coder, created == *stamp)) {
            return Ok(stamp);
        }
        if let Some(base) = base.filter(|base| is_in_base.code(coder, base.created == Some(created))) {
            return base
                .created
                .ok_or(DecodeError::Malformed("a slot refers to a create stamp that the dictionary lacks"));
        }
        let context = (slot.key.birth, slot.board_id, &Default::default());
        Ok(origins.code_created(coder, created, context, stamps)?.created)
    }

    #[inline]
    fn code_incarnation<C: Coder>(&mut self, coder: &mut C, incarnation: Stamp, created: Stamp) -> Stamp {
        coder.set_column(Column::SlotVersions);
        let mut candidates = [Stamp::ZERO, created].into_iter().zip(&mut self.is_incarnation_known);
        let known =
            candidates.find_map(|(other, model)| model.code(coder, incarnation == other).then_some(other));
        known.unwrap_or_else(|| Stamp::from_bits(coder.code_raw_bits(incarnation.to_bits(), 64)))
    }

    /// Codes the counts, the balances and the flags into `result`, which has its counters. Without conflicts the base
    /// count and the balances follow from the receiver's `tallies` and the `outcome`. Returns whether the move state follows.
    #[inline]
    fn code_tallies<C: Coder>(
        &mut self,
        coder: &mut C,
        source: &SlotDifference<'_>,
        (slot, tallies, pace_class): (&SlotContext<'_>, Tallies, usize),
        (keys, outcome): (&[Location], Outcome),
        result: &mut SlotDifference<'_>,
    ) -> bool {
        coder.set_column(Column::SlotVersions);
        let has_created = usize::from(slot.created != Stamp::ZERO);
        let has_settled_key = usize::from(keys.iter().any(|key| key.is_settled));
        let trace_count = self.fields.write_count + keys.len().saturating_sub(1) * 2;
        let pace_class = slot.change_class.max(pace_class).saturating_sub(2).div_ceil(2);
        let trace_class = if slot.is_compressed { 6 } else { trace_count.min(5) };
        let counts = &mut self.slice_counts[outcome as usize][has_created][pace_class][trace_class];
        let slice_count = match outcome {
            Outcome::Updated if trace_count == 0 => counts.code(coder, source.change.tallies.slice_count),
            _ => counts.code(coder, source.change.tallies.slice_count.wrapping_sub(1)).wrapping_add(1),
        };

        let is_supply = !result.change.counters.is_empty() || slot.class == SlotClass::Supply as usize;
        let predict_balance = |is_kind: bool, before: i64| match outcome {
            Outcome::Updated => 0,
            _ => i64::from(outcome == Outcome::Located && is_kind).wrapping_sub(before),
        };
        let mut numbers = [
            tallies.slice_count as i64,
            predict_balance(!is_supply, tallies.task_balance),
            predict_balance(is_supply, tallies.supply_balance),
        ];
        let Tallies { task_balance, supply_balance, .. } = source.change.tallies;
        let source_numbers = [source.base_count as i64, task_balance, supply_balance];
        let is_referenced = usize::from(slot.task.is_some());
        if self.has_errors[slot.class][outcome as usize][has_settled_key][is_referenced]
            .code(coder, numbers != source_numbers)
        {
            for ((number, source), model) in numbers.iter_mut().zip(source_numbers).zip(&mut self.errors) {
                *number = model.code_relative(coder, source as u64, *number as u64) as i64;
            }
        }
        let [base_count, task_balance, supply_balance] = numbers;
        (result.base_count, result.change.tallies) =
            (base_count as u64, Tallies { slice_count, task_balance, supply_balance });

        let flags = [
            source.change.is_due,
            !source.change.has_implied_move_state(slot.board_id),
            source.may_end_earlier_move,
        ];
        let flags = flags.into_iter().fold(0, |bits, flag| bits << 1 | u32::from(flag));
        let flags = code_tree(
            coder,
            &mut self.flags[slot.class][outcome as usize][has_created]
                [(2 * has_settled_key).max(is_referenced)],
            flags,
            3,
        );
        [result.change.is_due, result.may_end_earlier_move] = [4, 1].map(|bit| flags & bit != 0);
        flags & 2 != 0
    }

    /// Stores what the slot, whose winning key is `winner`, has told about `item`, if that may have further slots.
    #[inline]
    fn record_item(
        &mut self,
        (slot, item, winner): (&SlotContext<'_>, &mut ItemHistory, Option<&Location>),
        (index, foreign_board): (Option<u32>, Option<BoardIndex>),
        SharedState { items, .. }: &mut SharedState,
    ) {
        let is_located = winner.is_some_and(|winner| winner.board == Some(slot.board_id));
        let Some(winner) = winner.filter(|winner| !is_located || winner.stamp != slot.created) else {
            index.into_iter().for_each(|index| std::mem::swap(items.get_history(index), item));
            return;
        };
        let destinations = self.locations.destinations.iter().copied();
        let later_boards: SmallVec<[_; 4]> = destinations
            .chain(foreign_board.map(|board| (board, Stamp::ZERO)))
            .filter(|&(board, _)| board > slot.board)
            .collect();
        let list_index = if is_located {
            0
        } else {
            1 + usize::from(later_boards.iter().any(|(_, stamp)| *stamp != Stamp::ZERO))
        };
        let index = index.unwrap_or_else(|| items.add(slot.key, (slot.board, list_index)));
        for (board, arrival) in later_boards {
            items.add_expectation(board, Expectation { item: index, arrival });
        }
        let has_arrived = slot.created != Stamp::ZERO && (is_located || !slot.is_created_here());
        if has_arrived && (slot.arrival == Stamp::ZERO || (is_located && slot.arrival != winner.stamp)) {
            item.open_arrival =
                Some(OpenArrival { board: slot.board, stamp: winner.stamp, is_exact: is_located });
        }
        let [earliest, latest] = item.key_stamps.unwrap_or([winner.stamp; 2]);
        item.key_stamps = Some([earliest.min(winner.stamp), latest.max(winner.stamp)]);
        item.created = item.created.max(slot.created);
        items.merge_registers(&mut item.registers, self.fields.list_informative_registers());
        std::mem::swap(items.get_history(index), item);
    }
}
