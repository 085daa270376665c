//! The difference of one slot, predicted from the item's previous slot and from the receiver's copy of the item.

use super::context::{CLASS_COUNT, HEAT_COUNT, ItemHistory, SlotContext};
use super::fields::FieldModel;
use super::keys::KeyModel;
use super::stamps::{StampContext, StampRole, StepStampModel};
use crate::codec::boards::BoardIndex;
use crate::codec::columns::Column;
use crate::codec::dictionary::Base;
use crate::codec::knowledge::Knowledge;
use crate::codec::numbers::{BitModel, NumberModel, SignedModel};
use crate::codec::payloads::resolve_field;
use crate::codec::range_coder::Coder;
use crate::codec::shapes::{Kind, SignatureModel, write_signature_key};
use crate::codec::slots::SlotClass;
use crate::codec::stamps::{AgeModel, StoredStampModel};
use crate::codec::values::{AmountKind, NameSymbol, ValueModel};
use crate::items::{Content, Counter, SlotData, SlotDifference, Tallies};
use crate::{DecodeError, Stamp};

/// A slot that has no location key, that ends shown, or that ends hidden; without and with a create stamp.
const OUTCOME_COUNT: usize = 6;

/// The models of the slots of one step.
#[derive(Default)]
pub struct SlotDifferenceModel {
    /// The stamps within the step.
    pub stamps: StepStampModel,
    /// By whether the item has had a slot.
    has_created: [[[BitModel; HEAT_COUNT]; 2]; CLASS_COUNT],
    incarnations: [StoredStampModel; 2],
    ages: AgeModel,

    signatures: [SignatureModel; OUTCOME_COUNT + 1],
    keys: KeyModel,
    fields: FieldModel,
    counter_stamps: [StoredStampModel; 2],
    previous_changed: Stamp,
    sums: [SignedModel; HEAT_COUNT],
    sum_overflows: SignedModel,

    /// By the number of slices that the difference shows traces of.
    slice_counts: [[[NumberModel; 6]; 3]; OUTCOME_COUNT],
    is_unusual: [BitModel; CLASS_COUNT],
    errors: [SignedModel; 3],
    flags: [BitModel; 3],
    key: Vec<u8>,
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
        let tallies = item.anchor.and_then(|anchor| match anchor.board == board {
            true => Some(anchor.tallies),
            false => dictionary.as_ref()?.get_tallies(board_id, &item.id),
        });
        let class = tallies.map_or(CLASS_COUNT - 1, |tallies| SlotClass::from_tallies(tallies) as usize);

        coder.set_column(Column::Shapes);
        let model = &mut self.has_created[class][usize::from(item.location.is_some())][item.heat];
        let has_created = model.code(coder, change.content.created.0 != 0);
        let base = match dictionary.as_ref().zip(item.anchor) {
            Some((dictionary, anchor)) if has_created => {
                dictionary.get_base(boards.get_id(anchor.board), &item.id)
            }
            _ => Base::default(),
        };
        let mut created = Stamp(0);
        if has_created {
            let (source, stamps) = (change.content.created, &mut self.stamps);
            created = self.fields.code_created(coder, source, (board, base.created), item, boards, stamps)?;
            item.created = created;
        }
        coder.set_column(Column::SlotVersions);
        item.incarnation = self.incarnations[usize::from(item.incarnation.0 != 0)].code(
            coder,
            change.content.incarnation,
            &[item.incarnation, Stamp(0), created],
            (&mut self.ages, self.stamps.get_timeline()),
        );
        let slot = SlotContext { board, tallies: tallies.unwrap_or_default(), class, created };
        let locations = self.keys.code(coder, &change.locations, slot, item, boards, &mut self.stamps)?;
        let mut data = SlotData { locations, ..SlotData::default() };
        let (winner, is_shown) = (data.location(), data.is_shown(board_id));
        let outcome = winner.map_or(0, |_| 2 - usize::from(is_shown)) * 2 + usize::from(has_created);

        coder.set_column(Column::Shapes);
        self.key.clear();
        let names = change.content.fields.iter().map(|field| field.name);
        write_signature_key(
            &mut self.key,
            Kind::Update,
            names,
            change.counters.iter().map(|counter| counter.name),
        );
        let signatures =
            &mut self.signatures[if class == SlotClass::Supply as usize { OUTCOME_COUNT } else { outcome }];
        let signature = signatures.code(coder, &self.key, values)?;
        let signature = signatures.get(signature).clone();
        let winner_stamp = winner.map_or(created, |winner| winner.stamp);
        let context = StampContext {
            role: if has_created { StampRole::CarriedWrite } else { StampRole::Write },
            board,
            lower: item
                .location
                .filter(|_| class == CLASS_COUNT - 1)
                .map_or(created, |previous| previous.stamp),
            upper: winner.filter(|_| !is_shown).map(|winner| winner.stamp),
            neighbor: winner_stamp,
        };
        let (fields, write_count) = self.fields.code_fields(
            coder,
            (&change.content.fields, &signature.fields),
            (context, created, &base),
            item,
            values,
            &mut self.stamps,
        )?;
        coder.set_column(Column::Amounts);
        for (index, &name) in signature.counters.iter().enumerate() {
            let source = change.counters.get(index).copied().unwrap_or_default();
            data.counters.push(self.code_counter(coder, (source, name), (created, item.heat), values));
        }
        item.location = winner.or(item.location);

        coder.set_column(Column::SlotVersions);
        let trace_count = write_count + data.locations.len().saturating_sub(1) * 2;
        let model = &mut self.slice_counts[outcome][item.heat / 3][trace_count.min(5)];
        data.tallies.slice_count = model.code(coder, change.tallies.slice_count);
        let mut difference = SlotDifference { change: data, ..SlotDifference::default() };
        self.code_bookkeeping(coder, source, (slot, is_shown), &mut difference);
        if C::IS_ENCODER {
            return Ok(());
        }
        let data = &mut difference.change;
        data.id = &item.id;
        let fields = fields.iter().map(|&field| resolve_field(field, values)).collect();
        data.content = Content { incarnation: item.incarnation, created, fields };
        data.counters
            .iter_mut()
            .zip(signature.counters)
            .for_each(|(counter, name)| counter.name = values.get_name(name));
        data.validate()?;
        difference.write(board_id, output);
        Ok(())
    }

    /// An estimate of the bytes allocated.
    pub fn get_memory_usage(&self) -> usize {
        self.stamps.get_memory_usage()
            + self.fields.get_memory_usage()
            + self.signatures.iter().map(SignatureModel::get_memory_usage).sum::<usize>()
    }

    /// Codes everything but the name.
    fn code_counter<C: Coder>(
        &mut self,
        coder: &mut C,
        (source, name): (Counter<'_>, NameSymbol),
        (created, heat): (Stamp, usize),
        values: &mut ValueModel,
    ) -> Counter<'static> {
        let ([initial_stamps, changed_stamps], timeline) =
            (&mut self.counter_stamps, self.stamps.get_timeline());
        let initial_stamp = initial_stamps.code(
            coder,
            source.initial_stamp,
            &[created, Stamp(0)],
            (&mut self.ages, timeline),
        );
        let initial = match initial_stamp {
            Stamp(0) => 0,
            _ => values.code_amount(coder, name, AmountKind::Initial, source.initial),
        };
        let changed = changed_stamps.code(
            coder,
            source.changed,
            &[self.previous_changed, initial_stamp],
            (&mut self.ages, timeline),
        );
        self.previous_changed = self.previous_changed.max(changed);
        let low = self.sums[heat].code(coder, source.sum as i64);
        let high = self.sum_overflows.code(coder, (source.sum.wrapping_sub(low.into()) >> 64) as i64);
        Counter {
            name: &[],
            initial_stamp,
            initial,
            changed,
            sum: (i128::from(high) << 64).wrapping_add(low.into()),
        }
    }

    /// Codes the base count, the balances and the flags into `result`. Without conflicts they follow from its
    /// location keys and its counters.
    fn code_bookkeeping<C: Coder>(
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
