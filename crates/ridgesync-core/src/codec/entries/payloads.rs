//! The fields that a move or a repair carries, by reference to a *payload slot* where possible.

use smallvec::SmallVec;

use super::absent_fields::KnownAbsentFields;
use crate::codec::columns::Column;
use crate::codec::entropy::numbers::BitModel;
use crate::codec::entropy::range_coder::Coder;
use crate::codec::limits::check_length;
use crate::codec::models::boards::GroupIndex;
use crate::codec::models::fields::{KnownField, KnownFields};
use crate::codec::models::item_stamps::{CreatedStampModel, FieldStampModel};
use crate::codec::models::shapes::SignatureModel;
use crate::codec::models::stamps::Timeline;
use crate::codec::models::values::{NAME_CLASS_COUNT, ValueModel};
use crate::codec::shared::SharedModels;
use crate::codec::shared::dictionary::Base;
use crate::codec::shared::slots::SlotIndex;
use crate::items::{Content, StampedField, ValueRef};
use crate::{DecodeError, Stamp};

pub const MISSING_REFERENCE: DecodeError =
    DecodeError::Malformed("a payload refers to data that the dictionary lacks");

/// A payload as an encoder has it. A decoder passes the default.
#[derive(Clone, Copy, Default)]
pub struct Payload<'a> {
    /// The stamp of the item's create.
    pub created: Stamp,
    /// The fields with values. Their arrivals are 0.
    pub fields: &'a [StampedField<'a>],
}

/// The payload of a move or a repair, as the value models have it.
#[derive(Default)]
pub struct KnownContent {
    /// The stamp of the item's create.
    pub created: Stamp,
    /// The arrival of each of `fields`.
    pub arrival: Stamp,
    pub fields: KnownFields,
    pub absent: KnownAbsentFields,
}

impl KnownContent {
    pub fn resolve<'a>(&self, values: &'a ValueModel) -> Content<'a> {
        let fields =
            self.fields.iter().map(|field| StampedField { arrival: self.arrival, ..field.resolve(values) });
        let absent = self.absent.iter().map(|field| field.resolve(values));
        Content { created: self.created, fields: fields.collect(), absent: absent.collect() }
    }
}

/// The operation that carries a payload.
#[derive(Clone, Copy)]
pub enum PayloadUsage {
    /// A move whose source slot is in the same entry.
    PairedMove,
    UnpairedMove,
    Repair,
}

const USAGE_COUNT: usize = PayloadUsage::Repair as usize + 1;

/// Where a payload occurs.
#[derive(Clone, Copy)]
pub struct PayloadContext {
    /// The slot that receives it.
    pub slot: SlotIndex,
    /// A slot of the same item, which may have its fields.
    pub payload_slot: Option<SlotIndex>,
    pub usage: PayloadUsage,
    /// The stamp of the entry.
    pub stamp: Stamp,
    /// The group of the entry's author.
    pub group: GroupIndex,
    /// The result of [`PayloadModel::code_created`], if that has preceded.
    pub created: Option<Stamp>,
}

/// The models of payloads.
#[derive(Default)]
pub struct PayloadModel {
    is_exact: [[BitModel; 2]; USAGE_COUNT],
    is_created_known: [[BitModel; 2]; USAGE_COUNT],
    is_field_known: [[BitModel; 2]; NAME_CLASS_COUNT],
    name_lists: SignatureModel,
    field_stamps: FieldStampModel,
    created_stamps: CreatedStampModel,
}

impl PayloadModel {
    /// Codes `payload`, and returns its create stamp and its fields.
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        payload: Payload<'_>,
        context: PayloadContext,
        shared: &mut SharedModels,
    ) -> Result<(Stamp, KnownFields), DecodeError> {
        coder.set_column(Column::PayloadReferences);
        let PayloadContext { usage, stamp, .. } = context;
        let payload_slot = context.payload_slot;
        let known_created =
            payload_slot.and_then(|payload_slot| shared.slots.get(payload_slot).get_created());
        let known = KnownFields::from_slice(
            payload_slot.map_or(&[], |payload_slot| shared.slots.get_fields(payload_slot)),
        );
        // Once the stream has carried all fields of `payload_slot`, the dictionary adds nothing.
        let base_board = payload_slot
            .filter(|_| known_created.is_none())
            .map(|payload_slot| shared.slots.get(payload_slot).board);
        let base_board = base_board.filter(|&board| shared.is_in_dictionary(board));
        let key = shared.slots.get_key(context.slot);
        let base = shared.dictionary.as_ref().zip(base_board);
        let base = base
            .map(|(dictionary, board)| dictionary.get_base(shared.boards.get_id(board), key))
            .unwrap_or_default();
        let (has_base, values) = (base_board.is_some(), &mut shared.values);

        let mut created = context.created;
        if has_base || known_created.is_some() {
            let expected = known_created.or(base.created);
            let is_exact = C::IS_ENCODER
                && expected == Some(payload.created)
                && is_merge(payload.fields, &known, &base, values);
            if self.is_exact[usage as usize][usize::from(has_base)].code(coder, is_exact) {
                return Ok((expected.ok_or(MISSING_REFERENCE)?, merge_fields(known, &base, values)?));
            }
            if created.is_none()
                && self.is_created_known[usage as usize][usize::from(has_base)]
                    .code(coder, expected == Some(payload.created))
            {
                created = Some(expected.ok_or(MISSING_REFERENCE)?);
            }
        }
        coder.set_column(Column::PayloadStamps);
        let timeline = Timeline { latest: stamp, likely_stamps: shared.boards.get_stamps(context.group) };
        let created = created.unwrap_or_else(|| {
            self.created_stamps.code(coder, payload.created, (key.id, context.group), timeline)
        });

        let (payload, base) = (Payload { created, ..payload }, has_base.then_some(&base));
        Ok((created, self.code_fields(coder, payload, &known, base, timeline, values)?))
    }

    /// Codes the create stamp ahead of the payload.
    pub fn code_created<C: Coder>(
        &mut self,
        coder: &mut C,
        created: Stamp,
        PayloadContext { slot, payload_slot, usage, stamp, group, .. }: PayloadContext,
        shared: &SharedModels,
    ) -> Result<Stamp, DecodeError> {
        coder.set_column(Column::PayloadStamps);
        let (key, record) = (shared.slots.get_key(slot), payload_slot.map(|slot| shared.slots.get(slot)));
        let known = record.and_then(|record| record.get_created());
        let base_board = record
            .map(|record| record.board)
            .filter(|&board| known.is_none() && shared.is_in_dictionary(board));
        let base = shared.dictionary.as_ref().zip(base_board);
        let expected = known.or_else(|| {
            base.and_then(|(base, board)| base.get_base(shared.boards.get_id(board), key).created)
        });
        let is_known = &mut self.is_created_known[usage as usize][usize::from(base.is_some())];
        if (known.is_some() || base.is_some()) && is_known.code(coder, expected == Some(created)) {
            return expected.ok_or(MISSING_REFERENCE);
        }
        let timeline = Timeline { latest: stamp, likely_stamps: shared.boards.get_stamps(group) };
        Ok(self.created_stamps.code(coder, created, (key.id, group), timeline))
    }

    /// Codes each field of `payload`, whose create stamp both sides have, as one of `known`, one of `base`, or in full.
    fn code_fields<C: Coder>(
        &mut self,
        coder: &mut C,
        payload: Payload<'_>,
        known: &[KnownField],
        base: Option<&Base<'_>>,
        timeline: Timeline<'_>,
        values: &mut ValueModel,
    ) -> Result<KnownFields, DecodeError> {
        coder.set_column(Column::PayloadValues);
        let names = &self.name_lists.code_names(coder, payload.fields, &[], values)?.fields;
        let (mut fields, mut length) = (KnownFields::new(), 0);
        for (index, &name) in names.iter().enumerate() {
            coder.check_input()?;
            coder.set_column(Column::PayloadReferences);
            let source = payload.fields.get(index).copied();
            let [is_known, is_in_base] = &mut self.is_field_known[name as usize % NAME_CLASS_COUNT];
            let known = known.iter().copied().find(|field| field.name == name);
            let shared = base.and_then(|base| base.find_shared_field(values.get_name(name)));
            let field = if let Some(known) = known
                && is_known.code(coder, source == Some(known.resolve(values)))
            {
                known
            } else if base.is_some() && known.is_none() && is_in_base.code(coder, source == shared) {
                let shared = shared.ok_or(MISSING_REFERENCE)?;
                KnownField { name, value: values.observe_value(name, shared.value), stamp: shared.stamp }
            } else {
                coder.set_column(Column::PayloadValues);
                let value =
                    values.code_value(coder, name, source.map_or(ValueRef::Null, |field| field.value))?;
                coder.set_column(Column::PayloadStamps);
                let field =
                    KnownField { name, value, stamp: source.map_or(timeline.latest, |field| field.stamp) };
                KnownField {
                    stamp: self.field_stamps.code(coder, field, &fields, payload.created, timeline),
                    ..field
                }
            };
            length += values.get_field_length(name, field.value);
            check_length(length)?;
            fields.push(field);
        }
        Ok(fields)
    }

    /// An estimate of the bytes allocated.
    pub fn get_memory_usage(&self) -> usize {
        self.name_lists.get_memory_usage() + self.created_stamps.get_memory_usage()
    }
}

/// Whether the receiver's [`merge_fields`] gives `fields`.
fn is_merge(fields: &[StampedField<'_>], known: &[KnownField], base: &Base<'_>, values: &ValueModel) -> bool {
    let mut merged: SmallVec<[_; 6]> = known.iter().map(|&field| (field.resolve(values), true)).collect();
    let is_overridden = |name| known.iter().any(|field| values.get_name(field.name) == name);
    merged.extend(base.fields.iter().copied().filter(|(field, _)| !is_overridden(field.name)));
    merged.sort_unstable_by_key(|(field, _)| field.name);
    merged.iter().copied().eq(fields.iter().map(|&field| (field, true)))
        && fields.is_sorted_by(|a, b| a.name < b.name)
}

/// The `known` fields, and those of `base` with other names, ascending by name.
fn merge_fields(
    mut known: KnownFields,
    base: &Base<'_>,
    values: &mut ValueModel,
) -> Result<KnownFields, DecodeError> {
    let known_count = known.len();
    for (field, _) in base.fields.iter().filter(|(_, has_value)| *has_value) {
        let name = values.observe_name(field.name);
        if !known[..known_count].iter().any(|known| known.name == name) {
            known.push(KnownField {
                name,
                value: values.observe_value(name, field.value),
                stamp: field.stamp,
            });
        }
    }
    known.sort_unstable_by_key(|field| values.get_name(field.name));
    check_length(known.iter().map(|field| values.get_field_length(field.name, field.value)).sum())?;
    Ok(known)
}
