//! The difference of one slot, predicted from the item's previous slot and from the receiver's copy of the item.

use smallvec::SmallVec;

use super::context::{CHANGE_CLASS_COUNT, CLASS_COUNT, ItemHistory, SlotContext};
use super::fields::FieldModel;
use super::keys::KeyModel;
use super::stamps::{StampContext, StampRole, StepStampModel};
use crate::codec::columns::Column;
use crate::codec::entropy::numbers::{BitModel, SignedModel, UnaryModel};
use crate::codec::entropy::range_coder::Coder;
use crate::codec::knowledge::Knowledge;
use crate::codec::knowledge::dictionary::Base;
use crate::codec::knowledge::slots::SlotClass;
use crate::codec::models::boards::{BoardIndex, BoardModel};
use crate::codec::models::counters::CounterModel;
use crate::codec::models::shapes::SignatureModel;
use crate::codec::models::stamps::{AgeModel, StoredStampModel};
use crate::codec::models::values::AmountKind;
use crate::items::{Location, Register, SlotData, SlotDifference, StampedField, Tallies, ValueRef};
use crate::{BoardId, DecodeError, Stamp};

/// A slot that has no location key, that ends shown, or that ends hidden; without and with a create stamp.
const OUTCOME_COUNT: usize = 6;

/// The models of the slots of one step.
#[derive(Default)]
pub struct SlotDifferenceModel {
    /// The stamps within the step.
    pub stamps: StepStampModel,
    /// By whether the item has had a slot.
    has_created: [[[BitModel; CHANGE_CLASS_COUNT]; 2]; CLASS_COUNT],
    /// Whether the receiver has a slot besides the anchor, by the anchor's slice count.
    has_slot: [[BitModel; CHANGE_CLASS_COUNT]; 3],
    incarnations: [StoredStampModel; 2],
    ages: AgeModel,

    signatures: [SignatureModel; OUTCOME_COUNT + 1],
    keys: KeyModel,
    fields: FieldModel,
    counters: CounterModel,
    sums: [SignedModel; CHANGE_CLASS_COUNT],

    /// By the number of slices that the difference shows traces of.
    slice_counts: [[[UnaryModel<4>; 6]; 3]; OUTCOME_COUNT],
    is_unusual: [BitModel; CLASS_COUNT],
    errors: [SignedModel; 3],
    flags: [BitModel; 3],
}

impl SlotDifferenceModel {
    /// Codes `source`, a difference of the current item on `board` of the scope. A decoder appends it to `output`.
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        (source, board): (&SlotDifference<'_>, BoardIndex),
        item: &mut ItemHistory,
        knowledge: &mut Knowledge,
        output: &mut Vec<u8>,
    ) -> Result<(), DecodeError> {
        let Knowledge { boards, values, dictionary, .. } = knowledge;
        let (board_id, change) = (boards.get_id(board), &source.change);
        coder.set_column(Column::Shapes);
        let tallies = item.anchor.as_ref().and_then(|anchor| {
            if anchor.board == board {
                return Some(anchor.tallies);
            }
            // The search misses the cache several times, so a decoder is told whether it would succeed.
            let find_tallies = || dictionary.as_ref()?.get_tallies(board_id, item.key());
            let has_slot = &mut self.has_slot[anchor.tallies.slice_count.min(2) as usize][item.change_class];
            has_slot.code(coder, C::IS_ENCODER && find_tallies().is_some()).then(find_tallies)?
        });
        let class = tallies.map_or(CLASS_COUNT - 1, |tallies| SlotClass::from_tallies(tallies) as usize);

        coder.set_column(Column::Shapes);
        let model = &mut self.has_created[class][usize::from(item.location.is_some())][item.change_class];
        let has_created = model.code(coder, change.content.created.0 != 0);
        let anchor = item.anchor.as_ref().filter(|_| class != SlotClass::Supply as usize || has_created);
        let anchor = anchor.map(|anchor| (boards.get_id(anchor.board), anchor.slot.clone()));
        let base = match (&dictionary, &anchor) {
            (Some(dictionary), Some((board, slot))) => dictionary.parse_base(*board, slot),
            _ => Base::default(),
        };
        let created = self.code_origin(coder, (change, has_created), (board, &base), item, boards)?;
        let slot = SlotContext { board, tallies: tallies.unwrap_or_default(), class, created };
        let mut result = SlotDifference::default();
        let data = &mut result.change;
        data.locations = self.keys.code(coder, &change.locations, slot, item, boards, &mut self.stamps)?;
        let winner = data.location();
        let is_shown = winner.is_some_and(|winner| winner.board == Some(board_id));
        let outcome = winner.map_or(0, |_| 2 - usize::from(is_shown)) * 2 + usize::from(has_created);

        coder.set_column(Column::Shapes);
        let signatures =
            &mut self.signatures[if class == SlotClass::Supply as usize { OUTCOME_COUNT } else { outcome }];
        let registers: SmallVec<[Register<'_>; 6]> = change.content.registers(board_id).collect();
        let named = registers.iter().map(|field| StampedField::new(field.name, field.stamp, ValueRef::Null));
        let names =
            signatures.code_names(coder, &named.collect::<SmallVec<[_; 6]>>(), &change.counters, values)?;
        let context = (predict_writes(slot, board_id, [item.location, winner]), created, winner, &base);
        let fields = (&registers[..], &names.fields[..]);
        let write_count =
            self.fields.code_fields(coder, fields, context, item, (values, boards), &mut self.stamps)?;
        item.location = winner.or(item.location);
        coder.set_column(Column::Amounts);
        for (index, &name) in names.counters.iter().enumerate() {
            let code_amount = |coder: &mut C, kind, amount| match kind {
                AmountKind::Sum => self.sums[item.change_class].code(coder, amount),
                _ => values.code_amount(coder, name, kind, amount),
            };
            let source = change.counters.get(index).copied().unwrap_or_default();
            data.counters.push(self.counters.code(
                coder,
                source,
                created,
                self.stamps.get_timeline(),
                code_amount,
            ));
        }

        coder.set_column(Column::SlotVersions);
        let trace_count = write_count + data.locations.len().saturating_sub(1) * 2;
        let model = &mut self.slice_counts[outcome][item.change_class / 3][trace_count.min(5)];
        data.tallies.slice_count = model.code(coder, change.tallies.slice_count);
        if !C::IS_ENCODER {
            (data.id, data.birth, data.incarnation) = (&item.id, item.birth, item.incarnation);
            data.content.created = created;
            for &(name, stamp, address, value) in &self.fields.coded {
                let value = value.map(|value| values.get_value(name, value));
                data.content.push(Register { name: values.get_name(name), stamp, address, value });
            }
            for (counter, &name) in data.counters.iter_mut().zip(&names.counters) {
                counter.name = values.get_name(name);
            }
            data.validate()?;
        }
        self.code_tallies(coder, source, (slot, is_shown), &mut result);
        if !C::IS_ENCODER {
            result.write(board_id, output);
        }
        Ok(())
    }

    /// An estimate of the bytes allocated.
    pub fn get_memory_usage(&self) -> usize {
        self.stamps.get_memory_usage()
            + self.fields.get_memory_usage()
            + self.signatures.iter().map(SignatureModel::get_memory_usage).sum::<usize>()
    }

    /// Codes the incarnation into `item`, and the create stamp if `has_created`. Returns the latter, or 0.
    #[inline]
    fn code_origin<C: Coder>(
        &mut self,
        coder: &mut C,
        (source, has_created): (&SlotData<'_>, bool),
        (board, base): (BoardIndex, &Base<'_>),
        item: &mut ItemHistory,
        boards: &mut BoardModel,
    ) -> Result<Stamp, DecodeError> {
        let (mut created, stamps) = (Stamp(0), &mut self.stamps);
        if has_created {
            created = self.fields.code_created(
                coder,
                source.content.created,
                (board, base.created),
                item,
                boards,
                stamps,
            )?;
            item.created = created;
        }
        coder.set_column(Column::SlotVersions);
        item.incarnation = self.incarnations[usize::from(item.incarnation.0 != 0)].code(
            coder,
            source.incarnation,
            &[item.incarnation, Stamp(0), created],
            (&mut self.ages, stamps.get_timeline()),
        );
        Ok(created)
    }

    /// Codes the base count, the balances and the flags into `result`. Without conflicts they follow from its
    /// location keys and its counters.
    fn code_tallies<C: Coder>(
        &mut self,
        coder: &mut C,
        source: &SlotDifference<'_>,
        (SlotContext { tallies, class, .. }, is_shown): (SlotContext, bool),
        result: &mut SlotDifference<'_>,
    ) {
        let (has_moved, is_supply) =
            (!result.change.locations.is_empty(), !result.change.counters.is_empty());
        let predict_balance = |is_kind: bool, before: i64| {
            if has_moved { i64::from(is_shown && is_kind).wrapping_sub(before) } else { 0 }
        };
        let mut numbers = [
            tallies.slice_count as i64,
            predict_balance(!is_supply, tallies.task_balance),
            predict_balance(is_supply, tallies.supply_balance),
        ];
        let mut flags = [!has_moved, has_moved, has_moved && class < SlotClass::Hidden as usize];
        let Tallies { task_balance, supply_balance, .. } = source.change.tallies;
        let source_numbers = [source.base_count as i64, task_balance, supply_balance];
        let source_flags = [source.change.is_due, source.has_stated_move, source.starts_with_departure];
        if self.is_unusual[class].code(coder, (numbers, flags) != (source_numbers, source_flags)) {
            for index in 0..3 {
                numbers[index] = self.errors[index].code_relative(
                    coder,
                    source_numbers[index] as u64,
                    numbers[index] as u64,
                ) as i64;
                flags[index] ^= self.flags[index].code(coder, flags[index] != source_flags[index]);
            }
        }
        result.base_count = numbers[0] as u64;
        [_, result.change.tallies.task_balance, result.change.tallies.supply_balance] = numbers;
        [result.change.is_due, result.has_stated_move, result.starts_with_departure] = flags;
    }
}

/// What the winning keys of the item's `previous` slot and of `slot` tell about the stamps of its fields.
#[inline]
fn predict_writes(
    slot: SlotContext,
    board_id: BoardId,
    [previous, winner]: [Option<Location>; 2],
) -> StampContext {
    let is_arrival = |key: &Location| key.board == Some(board_id);
    let neighbor = winner.map_or(slot.created, |winner| winner.stamp);
    let is_local =
        slot.created.0 == 0 || slot.created == neighbor || previous.as_ref().is_some_and(is_arrival);
    StampContext {
        role: if is_local { StampRole::Write } else { StampRole::CarriedWrite },
        board: slot.board,
        lower: previous.map_or(slot.created, |previous| previous.stamp),
        upper: winner.filter(|winner| !is_arrival(winner)).map(|winner| winner.stamp),
        neighbor,
    }
}
