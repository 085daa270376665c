//! The fields of a slot: their layout, and where each has its stamp, its value and its address from.

use xxhash_rust::xxh3::xxh3_64;

use super::item_state::{ELEMENT_OVERHEAD, SharedState, SlotContext};
use super::keys::{KeyModel, KeyRole};
use super::layouts::{LayoutSymbol, NameSymbol};
use super::plan::{NONE, mix_hash};
use super::records::{
    ContentRecord, FROM_BASE, FieldRecord, Key, PREDICTED, StampIndex, ValueIndex, WINNER, ZERO_STAMP,
    predict_address,
};
use super::stamps::{StampRole, StampUse};
use crate::codec::columns::Column;
use crate::codec::entropy::numbers::{BitModel, UnaryModel};
use crate::codec::entropy::range_coder::Coder;
use crate::items::{Address, Location, Register, SlotData, StampedField, ValueRef};
use crate::{BoardId, DecodeError, Stamp};

/// Names share this many sets of models.
const NAME_CLASS_COUNT: usize = 16;
/// The results of [`classify_slot`].
const SLOT_CLASS_COUNT: usize = 12;
/// The first field, or the previous field's [`Source`].
const HISTORY_COUNT: usize = 6;

/// A stamp can name this many of the item's latest stays as its origin.
const MAX_ORIGIN_AGE: usize = 8;

/// A field of the previous slot of the item.
#[derive(Clone, Copy)]
pub struct KnownField {
    name: NameSymbol,
    stamp: StampIndex,
    /// The value with that stamp in any earlier slot, or [`NONE`].
    value: ValueIndex,
}

/// Where a field has its stamp from.
#[derive(Clone, Copy, PartialEq)]
enum Source {
    Inherited,
    Create,
    /// The slot's latest field with [`Source::Other`].
    Repeated,
    Other,
}

#[derive(Clone, Copy, Default)]
struct SourceModels {
    is_inherited: BitModel,
    is_create: BitModel,
    is_repeated: BitModel,
}

#[derive(Default)]
pub struct FieldModel<'a> {
    has_same_layout: [[BitModel; 4]; SLOT_CLASS_COUNT],
    is_irregular: [[BitModel; 2]; 4],
    sources: [[[SourceModels; HISTORY_COUNT]; NAME_CLASS_COUNT]; SLOT_CLASS_COUNT],
    is_new_stamp: [BitModel; SLOT_CLASS_COUNT],
    /// By the edits of a stay, by whether it is the oldest, and by whether the slot has the item.
    is_origin: [[[BitModel; 4]; 4]; SLOT_CLASS_COUNT],
    has_value: [[BitModel; 2]; 2],
    has_known_value: BitModel,
    /// By whether the field has a value, and by the previous field's kind: predicted, the winner, unmoved, the latest other
    /// address, or another.
    address_kinds: [[UnaryModel<4>; 5]; 2],
    keys: KeyModel,
    /// The item's fields before the current slot.
    previous_fields: Vec<KnownField>,
    /// An encoder's fields of the current slot.
    registers: Vec<Register<'a>>,
}

impl<'a> FieldModel<'a> {
    /// Makes `fields`, which the receiver's shown slot has, those of the item.
    #[inline]
    pub fn load_base(&mut self, shared: &mut SharedState<'a, '_>, fields: &[StampedField<'a>]) {
        let layout = shared.records.layouts.observe_layout(fields.iter().map(|field| field.name));
        shared.item.layout = layout;
        for (index, field) in fields.iter().enumerate() {
            let (name, stamp) =
                (shared.records.layouts.get_names(layout)[index], shared.add_base_stamp(&field.stamp));
            let bits = match field.value {
                ValueRef::Null => 0,
                ValueRef::Bool(value) => 1 + u64::from(value),
                ValueRef::Int(value) => (value as u64).wrapping_add(3),
                ValueRef::UInt(bits) | ValueRef::Float(bits) => bits,
                ValueRef::Text(text) => xxh3_64(text),
            };
            shared.base_hash = mix_hash(mix_hash(shared.base_hash, bits), xxh3_64(field.name));
            shared.item.fields.push(KnownField {
                name,
                stamp,
                value: FROM_BASE | shared.records.base_values.len() as u32,
            });
            shared.records.base_values.push(field.value);
            shared.records.primer.add_value(name, field.value);
        }
    }

    /// Codes the fields of `source`, whose keys are coded.
    #[inline]
    pub fn code_fields<C: Coder>(
        &mut self,
        coder: &mut C,
        shared: &mut SharedState<'a, '_>,
        source: &SlotData<'a>,
        slot: &SlotContext,
        record: &mut ContentRecord,
    ) -> Result<(), DecodeError> {
        let (board, class) = (shared.records.boards.get_id(slot.board), classify_slot(shared, slot));
        let mut registers = std::mem::take(&mut self.registers);
        registers.clear();
        source.content.registers(board).for_each(|field| registers.push(field));
        let winner = Location::find_winning_address(&source.locations);
        let classify_address =
            |field: &Register<'_>| classify_address(board, (&winner, &source.content.created), field);
        let layout = self.code_layout(coder, shared, &registers, class)?;
        let is_irregular = registers
            .iter()
            .any(|field| field.value.is_some() != slot.is_located || classify_address(field) != 0);
        let has_details = record.keys.len() > 1;
        let is_irregular = self.is_irregular[usize::from(slot.is_located) * 2 + usize::from(slot.is_first)]
            [usize::from(has_details)]
        .code(coder, is_irregular);
        (record.layout, record.first_field) = (layout, shared.records.fields.len());
        let field_count = shared.records.layouts.get_names(layout).len();
        shared.budget.add_length(if C::IS_ENCODER { 0 } else { field_count * ELEMENT_OVERHEAD })?;
        self.align_known_fields(shared, layout);

        let (mut history, mut has_create, mut repeated, no_field) = (0, false, NONE, Register::default());
        let (mut address_kind, mut other_address) = (0, None);
        for index in 0..field_count {
            coder.set_column(Column::PayloadReferences);
            let (source, known) = (registers.get(index).unwrap_or(&no_field), shared.item.fields[index]);
            let models = &mut self.sources[class][known.name as usize % NAME_CLASS_COUNT][history];
            let has_version = |index| C::IS_ENCODER && shared.records.has_version(index, &source.stamp);
            let created = shared.item.created;
            let (stamp, origin) =
                if known.stamp != NONE && models.is_inherited.code(coder, has_version(known.stamp)) {
                    (known.stamp, Source::Inherited)
                } else if known.stamp == NONE && models.is_create.code(coder, has_version(created)) {
                    (created, Source::Create)
                } else if repeated != NONE && models.is_repeated.code(coder, has_version(repeated)) {
                    (repeated, Source::Repeated)
                } else {
                    let stamp_use = self.code_origin(coder, shared, &source.stamp, (slot, class));
                    repeated = shared.code_stamp(coder, stamp_use, &mut self.is_new_stamp[class])?;
                    (repeated, Source::Other)
                };
            has_create |= origin == Source::Create;
            history = match origin {
                Source::Inherited | Source::Create => 1,
                Source::Repeated => 2 + usize::from(has_create),
                Source::Other => 4 + usize::from(has_create),
            };
            let mut known_value = if origin == Source::Inherited { known.value } else { NONE };
            let has_value = match is_irregular {
                true => self.has_value[usize::from(slot.is_located)]
                    [usize::from(origin == Source::Inherited)]
                .code(coder, source.value.is_some()),
                false => slot.is_located,
            };
            if has_value {
                let value = source.value.unwrap_or(ValueRef::Null);
                let is_known = C::IS_ENCODER
                    && known_value != NONE
                    && shared.records.get_source_value(known_value) == value;
                if known_value == NONE || !self.has_known_value.code(coder, is_known) {
                    known_value = shared.records.new_values.len() as u32;
                    shared.records.new_values.push((known.name, value));
                }
            }
            let mut address = Key { board: PREDICTED, stamp: ZERO_STAMP };
            if is_irregular {
                coder.set_column(Column::Addresses);
                let Address { stamp, board } = &source.address;
                let is_repeated = |key| C::IS_ENCODER && shared.records.has_key(key, Some(*board), stamp);
                let kind = classify_address(source);
                let kind = kind + u64::from(kind == 3 && !other_address.is_some_and(is_repeated));
                address_kind = self.address_kinds[usize::from(has_value)][address_kind]
                    .code(coder, kind)
                    .min(4) as usize;
                address = match (address_kind, other_address) {
                    (0, _) => address,
                    (1, _) => Key { board: WINNER, ..address },
                    (2, _) => Key { board: slot.board, ..address },
                    (3, Some(other)) => other,
                    _ => *other_address.insert(self.keys.code_key(
                        coder,
                        shared,
                        (Some(*board), stamp),
                        (slot, KeyRole::Address),
                    )?),
                };
            }
            shared.item.fields[index] = KnownField { stamp, value: known_value, ..known };
            if !C::IS_ENCODER {
                shared.records.fields.push(FieldRecord {
                    stamp,
                    value: if has_value { known_value } else { NONE },
                    address,
                });
            }
        }
        self.registers = registers;
        Ok(())
    }

    /// Codes on which of the item's latest boards `stamp` was written, if on any. That predicts its time and its author.
    #[inline]
    fn code_origin(
        &mut self,
        coder: &mut impl Coder,
        SharedState { item, .. }: &SharedState<'_, '_>,
        stamp: &Stamp,
        (slot, class): (&SlotContext, usize),
    ) -> StampUse {
        let mut stays = item.stays.iter().rev().take(MAX_ORIGIN_AGE).enumerate();
        let origin = stays.find(|(age, stay)| {
            let is_oldest = age + 1 == item.stays.len();
            let model = &mut self.is_origin[class][stay.edit_class]
                [usize::from(is_oldest) * 2 + usize::from(slot.is_located)];
            model.code(coder, stay.period.contains(&stamp.to_bits()))
        });
        let context = match origin {
            None if item.class == 0 => 0,
            None => 1 + slot.skipped_count.min(2),
            Some((0, _)) => {
                4 + usize::from(slot.is_located) * 2 + usize::from(class == 0 || item.stays.len() > 1)
            }
            Some((age, _)) => 8 + (age - 1).min(2) * 2 + usize::from(age + 1 == item.stays.len()),
        };
        let stamp_use =
            StampUse::new(*stamp, StampRole::Field, [origin.map_or(NONE, |(_, stay)| stay.board), NONE]);
        stamp_use.with_context(context).with_pivot(item.winner.map_or(NONE, |key| key.stamp))
    }

    #[inline]
    fn code_layout<C: Coder>(
        &mut self,
        coder: &mut C,
        shared: &mut SharedState<'_, '_>,
        registers: &[Register<'_>],
        class: usize,
    ) -> Result<LayoutSymbol, DecodeError> {
        coder.set_column(Column::Shapes);
        let (layouts, previous, names) =
            (&mut shared.records.layouts, shared.item.layout, registers.iter().map(|field| field.name));
        let known = match C::IS_ENCODER {
            true if layouts.has_names(previous, names.clone()) => Some(previous),
            true => layouts.find_layout(names.clone()),
            false => None,
        };
        if previous != 0
            && self.has_same_layout[class][previous as usize % 4].code(coder, known == Some(previous))
        {
            return Ok(previous);
        }
        layouts.code_layout(coder, (names, known), previous, shared.budget)
    }

    /// Gives the item one known field for each name of `layout`, without a stamp if it had none with that name.
    #[inline]
    fn align_known_fields(&mut self, shared: &mut SharedState<'_, '_>, layout: LayoutSymbol) {
        let SharedState { records, item, .. } = shared;
        if std::mem::replace(&mut item.layout, layout) == layout {
            return;
        }
        std::mem::swap(&mut self.previous_fields, &mut item.fields);
        let (layouts, mut previous) = (&records.layouts, self.previous_fields.iter().peekable());
        item.fields.clear();
        item.fields.extend(layouts.get_names(layout).iter().map(|&name| {
            while previous
                .next_if(|known| known.name != name && layouts.get_name(known.name) < layouts.get_name(name))
                .is_some()
            {}
            previous.next_if(|known| known.name == name).copied().unwrap_or(KnownField {
                name,
                stamp: NONE,
                value: NONE,
            })
        }));
    }
}

/// Below [`SLOT_CLASS_COUNT`]: where the known fields are from, and how much can have happened to the item since.
#[inline]
fn classify_slot(shared: &SharedState<'_, '_>, slot: &SlotContext) -> usize {
    let item = &shared.item;
    let skipped = item.stays.iter().rev().skip(1).take(MAX_ORIGIN_AGE);
    let distance = skipped.map(|stay| stay.edit_class).sum::<usize>().min(2);
    match item.class {
        4.. => 11,
        _ if !slot.is_first => 9 + usize::from(slot.is_located),
        0 if item.winner.is_some_and(|key| key.stamp & FROM_BASE != 0) => 0,
        0 => 1 + distance,
        2 if distance == 0 && item.stays[0].board == item.birth_board => 4,
        2 => 5,
        _ => 6 + distance,
    }
}

/// 0 if `field` on `board` has the predicted address, 1 for that of the winner, 2 if it has not moved, and otherwise 3.
#[inline]
fn classify_address(board: BoardId, (winner, created): (&Address, &Stamp), field: &Register<'_>) -> u64 {
    let is_equal = |other: &Address| {
        other.board == field.address.board && other.stamp.is_same_version(&field.address.stamp)
    };
    let predicted = predict_address(board, (winner, created), &field.stamp, field.value.is_some());
    [&predicted, winner, &Address { stamp: Stamp::ZERO, board }].into_iter().position(is_equal).unwrap_or(3)
        as u64
}
