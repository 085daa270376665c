//! Everything in an operation except its slot.

use smallvec::SmallVec;

use super::EntryContext;
use super::layout::EntryBuilder;
use super::payloads::{Payload, PayloadContext, PayloadModel, PayloadUsage};
use super::targets::Target;
use super::versions::{Version, VersionModel};
use crate::codec::columns::Column;
use crate::codec::entropy::numbers::BitModel;
use crate::codec::entropy::range_coder::Coder;
use crate::codec::knowledge::Knowledge;
use crate::codec::knowledge::slots::{KnownField, KnownFields, SlotClass, SlotIndex};
use crate::codec::limits::check_length;
use crate::codec::models::boards::{BoardIndex, BoardRole};
use crate::codec::models::locations::LocationModel;
use crate::codec::models::shapes::{OperationKind, Signature};
use crate::codec::models::stamps::Timeline;
use crate::codec::models::values::AmountKind;
use crate::items::{Amount, Effect, Field, SliceOperation, ValueRef};
use crate::{BoardId, DecodeError, Stamp};

/// A destination can be named by its position among this many slices.
const MAX_LISTED_COUNT: usize = 8;

/// An operation whose slot and version have been coded.
#[derive(Clone, Copy)]
struct Operation<'a, 'source> {
    /// On an encoder, the operation.
    source: Option<&'a SliceOperation<'source>>,
    target: Target,
    version: Version,
}

/// The models of operations.
#[derive(Default)]
pub struct OperationModel {
    /// On a decoder, collects the operations.
    pub builder: EntryBuilder,
    payloads: PayloadModel,
    locations: LocationModel,
    versions: VersionModel,
    is_destination_listed: BitModel,
    /// By whether the entry is whole or the board is in the scope.
    has_move_in: [BitModel; 2],
    has_copy: [[BitModel; 2]; 2],
    id: Vec<u8>,
}

impl OperationModel {
    /// Codes the operation on `target`, and those that it implies.
    #[inline]
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        (target, signature): (Target, &Signature),
        context: &EntryContext<'_, '_>,
        knowledge: &mut Knowledge,
    ) -> Result<(), DecodeError> {
        let source = context.source.operations.get(target.source).map(|source| &source.operation);
        let operation = self.code_version(coder, source, (target, signature.kind), context, knowledge);
        let Operation { target: Target { slot, .. }, version, .. } = operation;
        match signature.kind {
            OperationKind::Create | OperationKind::Update => {
                self.code_write(coder, operation, signature, context, knowledge)
            }
            OperationKind::MoveOut => self.code_move_out(coder, operation, context, knowledge),
            OperationKind::MoveIn => {
                self.code_move_in(coder, operation, PayloadUsage::UnpairedMove, context, knowledge)
            }
            OperationKind::Repair => self.code_repair(coder, operation, context, knowledge),
            OperationKind::DeleteTask | OperationKind::DeleteSupply => {
                knowledge.slots.set_class(slot, SlotClass::Hidden)?;
                let is_supply = signature.kind == OperationKind::DeleteSupply;
                self.emit::<C>(slot, version, knowledge, || Effect::Delete { is_supply })
            }
        }
    }

    /// An estimate of the bytes allocated.
    pub fn get_memory_usage(&self) -> usize {
        self.payloads.get_memory_usage() + self.versions.get_memory_usage()
    }

    #[inline]
    fn code_version<'a, 'source, C: Coder>(
        &mut self,
        coder: &mut C,
        source: Option<&'a SliceOperation<'source>>,
        (target, kind): (Target, OperationKind),
        context: &EntryContext<'_, '_>,
        knowledge: &mut Knowledge,
    ) -> Operation<'a, 'source> {
        let slots = (target.slot, target.payload_slot);
        let version = self.versions.code(coder, source, (kind, context.stamp), slots, &mut knowledge.slots);
        Operation { source, target, version }
    }

    /// Returns the create stamp and the fields.
    fn code_payload<C: Coder>(
        &mut self,
        coder: &mut C,
        Operation { source, target: Target { slot, payload_slot, .. }, .. }: Operation<'_, '_>,
        usage: PayloadUsage,
        &EntryContext { stamp, group, .. }: &EntryContext<'_, '_>,
        knowledge: &mut Knowledge,
    ) -> Result<(Stamp, KnownFields), DecodeError> {
        let payload = match source.map(|source| &source.effect) {
            Some(Effect::MoveIn { created, fields } | Effect::Repair { created, fields, .. }) => {
                Payload { created: *created, fields }
            }
            _ => Payload::default(),
        };
        self.payloads.code(
            coder,
            payload,
            PayloadContext { slot, payload_slot, usage, stamp, group },
            knowledge,
        )
    }

    #[inline]
    fn code_write<C: Coder>(
        &mut self,
        coder: &mut C,
        Operation { source, target: Target { slot, .. }, version }: Operation<'_, '_>,
        signature: &Signature,
        context: &EntryContext<'_, '_>,
        knowledge: &mut Knowledge,
    ) -> Result<(), DecodeError> {
        let (source_fields, source_amounts) = match source.map(|source| &source.effect) {
            Some(
                Effect::Create { fields, counters: amounts } | Effect::Update { fields, deltas: amounts },
            ) => (&fields[..], &amounts[..]),
            _ => Default::default(),
        };
        let is_create = signature.kind == OperationKind::Create;
        coder.set_column(if is_create { Column::CreatedValues } else { Column::SetValues });
        let (mut fields, mut length) = (KnownFields::new(), 0);
        for (index, &name) in signature.fields.iter().enumerate() {
            let value = source_fields.get(index).map_or(ValueRef::Null, |field| field.value);
            let value = knowledge.values.code_value(coder, name, value)?;
            length += knowledge.values.get_field_length(name, value);
            check_length(length)?;
            fields.push(KnownField { name, value, stamp: context.stamp });
        }
        coder.set_column(Column::Amounts);
        let mut amounts: SmallVec<[i64; 2]> = SmallVec::new();
        for (index, &name) in signature.counters.iter().enumerate() {
            let kind = if is_create { AmountKind::Initial } else { AmountKind::Delta };
            let amount = source_amounts.get(index).map_or(0, |amount| amount.value);
            amounts.push(knowledge.values.code_amount(coder, name, kind, amount));
        }

        knowledge.slots.merge_fields(slot, &fields);
        if is_create {
            knowledge.slots.get_mut(slot).created = context.stamp;
        }
        if is_create || knowledge.slots.get(slot).class.is_none() {
            knowledge
                .slots
                .set_class(slot, if amounts.is_empty() { SlotClass::Task } else { SlotClass::Supply })?;
        }
        let values = &knowledge.values;
        self.emit::<C>(slot, version, knowledge, || {
            let fields = fields.iter().map(|&field| field.resolve(values));
            let fields = fields.map(|field| Field { name: field.name, value: field.value }).collect();
            let amounts = signature.counters.iter().zip(amounts);
            let amounts =
                amounts.map(|(&name, value)| Amount { name: values.get_name(name), value }).collect();
            if is_create {
                Effect::Create { fields, counters: amounts }
            } else {
                Effect::Update { fields, deltas: amounts }
            }
        })
    }

    fn code_move_out<C: Coder>(
        &mut self,
        coder: &mut C,
        Operation { source, target, version }: Operation<'_, '_>,
        context: &EntryContext<'_, '_>,
        knowledge: &mut Knowledge,
    ) -> Result<(), DecodeError> {
        let Target { source: index, slot, .. } = target;
        let to = if let Some(Effect::MoveOut { to }) = source.map(|source| &source.effect) {
            *to
        } else {
            BoardId(0)
        };
        coder.set_column(Column::Destinations);
        let listed = context.source.slices.iter().take(MAX_LISTED_COUNT).position(|slice| slice.board == to);
        let board = if context.boards.len() > 1 && self.is_destination_listed.code(coder, listed.is_some()) {
            context.boards
                [coder.code_index(listed.unwrap_or(0), context.boards.len().min(MAX_LISTED_COUNT))?]
        } else {
            knowledge.boards.code(coder, to, context.group, BoardRole::Destination)?
        };
        let to = knowledge.boards.get_id(board);
        knowledge.slots.set_class(slot, SlotClass::Hidden)?;
        self.emit::<C>(slot, version, knowledge, || Effect::MoveOut { to })?;

        let move_in = context.source.find_implied(index, to);
        if self.has_move_in[usize::from(context.may_have_slice(board, knowledge))]
            .code(coder, move_in.is_some())
        {
            let destination = self.find_slot_on_board::<C>(slot, board, knowledge);
            let target = Target { slot: destination, payload_slot: Some(slot), ..target };
            let move_in =
                self.code_version(coder, move_in, (target, OperationKind::MoveIn), context, knowledge);
            self.code_move_in(coder, move_in, PayloadUsage::PairedMove, context, knowledge)?;
            knowledge.slots.share_fields(destination, slot);
            return Ok(());
        }
        if C::IS_ENCODER {
            knowledge.record_departure(slot);
        }
        Ok(())
    }

    fn code_move_in<C: Coder>(
        &mut self,
        coder: &mut C,
        operation: Operation<'_, '_>,
        usage: PayloadUsage,
        context: &EntryContext<'_, '_>,
        knowledge: &mut Knowledge,
    ) -> Result<(), DecodeError> {
        let Operation { target: Target { slot, .. }, version, .. } = operation;
        let (created, fields) = self.code_payload(coder, operation, usage, context, knowledge)?;
        knowledge.slots.merge_fields(slot, &fields);
        knowledge.slots.get_mut(slot).created = created;
        knowledge.slots.set_class(slot, SlotClass::Task)?;
        let fields = fields.iter().map(|&field| field.resolve(&knowledge.values));
        self.emit::<C>(slot, version, knowledge, || Effect::MoveIn { created, fields: fields.collect() })
    }

    fn code_repair<C: Coder>(
        &mut self,
        coder: &mut C,
        operation: Operation<'_, '_>,
        context: &EntryContext<'_, '_>,
        knowledge: &mut Knowledge,
    ) -> Result<(), DecodeError> {
        let Operation { source, target: Target { source: index, slot, .. }, version } = operation;
        let (created, fields) =
            self.code_payload(coder, operation, PayloadUsage::Repair, context, knowledge)?;
        coder.set_column(Column::Destinations);
        let locations = match source.map(|source| &source.effect) {
            Some(Effect::Repair { locations, .. }) => &locations[..],
            _ => &[],
        };
        let own_board = knowledge.slots.get(slot).board;
        let mut boards: SmallVec<[BoardIndex; 4]> = SmallVec::new();
        let own_id = knowledge.boards.get_id(own_board);
        let locations = self.locations.code(
            coder,
            (locations, &[]),
            (own_id, created, Timeline { latest: context.stamp, likely_stamps: &[] }),
            |coder, id| {
                let board = knowledge.boards.code(coder, id, context.group, BoardRole::Destination)?;
                boards.push(board);
                Ok(knowledge.boards.get_id(board))
            },
        )?;
        let winner = locations.iter().max_by_key(|location| location.rank());
        let winner = winner.and_then(|location| location.board);

        for (position, board) in std::iter::once(own_board).chain(boards).enumerate() {
            let id = knowledge.boards.get_id(board);
            let mut slot = slot;
            if position > 0 {
                let model = &mut self.has_copy[usize::from(context.may_have_slice(board, knowledge))]
                    [usize::from(id > own_id)];
                if !model.code(coder, context.source.find_implied(index, id).is_some()) {
                    continue;
                }
                slot = self.find_slot_on_board::<C>(slot, board, knowledge);
                knowledge.slots.count_slice(slot);
            }
            knowledge.slots.merge_fields(slot, &fields);
            knowledge.slots.get_mut(slot).created = created;
            if knowledge.slots.get(slot).class != Some(SlotClass::Supply) {
                knowledge
                    .slots
                    .set_class(slot, if winner == Some(id) { SlotClass::Task } else { SlotClass::Hidden })?;
            }
            let fields = fields.iter().map(|&field| field.resolve(&knowledge.values));
            let build_effect =
                || Effect::Repair { created, fields: fields.collect(), locations: locations.clone() };
            self.emit::<C>(slot, version, knowledge, build_effect)?;
        }
        Ok(())
    }

    /// The slot on `board` of the item of `slot`.
    fn find_slot_on_board<C: Coder>(
        &mut self,
        slot: SlotIndex,
        board: BoardIndex,
        knowledge: &mut Knowledge,
    ) -> SlotIndex {
        knowledge.open_board::<C>(board);
        self.id.clear();
        self.id.extend_from_slice(knowledge.slots.get_id(slot));
        knowledge.find_or_add_slot(board, &self.id)
    }

    #[inline]
    fn emit<'a, C: Coder>(
        &mut self,
        slot: SlotIndex,
        (incarnation, stated_count): Version,
        knowledge: &'a Knowledge,
        build_effect: impl FnOnce() -> Effect<'a>,
    ) -> Result<(), DecodeError> {
        if C::IS_ENCODER {
            return Ok(());
        }
        let operation = SliceOperation {
            item: knowledge.slots.get_id(slot),
            incarnation,
            stated_count,
            effect: build_effect(),
        };
        self.builder.add_operation(knowledge.boards.get_id(knowledge.slots.get(slot).board), &operation)
    }
}
