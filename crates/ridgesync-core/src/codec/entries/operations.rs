//! Everything in an operation except its slot.

use smallvec::SmallVec;

use super::EntryContext;
use super::absent_fields::{AbsentFieldModel, KnownAbsentField, KnownAbsentFields};
use super::dots::{OperationDotModel, code_versions, collect_versions};
use super::known_tasks::KnownTasks;
use super::layout::{EntryBuilder, derive_repair_content};
use super::payloads::{KnownContent, Payload, PayloadContext, PayloadModel, PayloadUsage};
use super::repairs::RepairModel;
use super::targets::Target;
use super::versions::{Version, VersionModel};
use super::write_times::WriteTimeModel;
use crate::codec::columns::Column;
use crate::codec::entropy::numbers::{BitModel, NumberModel};
use crate::codec::entropy::range_coder::Coder;
use crate::codec::limits::{check_count, check_length};
use crate::codec::models::boards::{BoardIndex, BoardRole};
use crate::codec::models::facts::{FactContext, FactModel};
use crate::codec::models::fields::{KnownField, KnownFields};
use crate::codec::models::locations::LocationModel;
use crate::codec::models::shapes::{OperationKind, Signature};
use crate::codec::models::stamps::{AgeModel, StoredStampModel, Timeline};
use crate::codec::models::values::{AmountKind, NameSymbol, ValueModel};
use crate::codec::shared::SharedModels;
use crate::codec::shared::dictionary::hash_key;
use crate::codec::shared::slots::{SlotClass, SlotIndex};
use crate::codec::writers::VersionContext;
use crate::items::{
    Address, Amount, Birth, Content, Effect, Field, ItemKey, Location, OperationFacts, SliceOperation,
    ValueRef, WriteTime,
};
use crate::{DecodeError, Dot, Stamp};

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

/// A repair on the board of its primary operation.
struct CodedRepair {
    locations: SmallVec<[Location; 2]>,
    /// The other boards that `locations` name, in their order.
    other_boards: SmallVec<[BoardIndex; 4]>,
    content: KnownContent,
}

/// The models of operations.
#[derive(Default)]
pub struct OperationModel {
    /// On a decoder, collects the operations.
    pub builder: EntryBuilder,
    /// The entry starts it.
    pub write_times: WriteTimeModel,
    /// The stream starts them.
    pub known_tasks: KnownTasks,
    known_repairs: RepairModel,
    /// Of the operation being coded, and of those that it implies.
    time: Option<WriteTime>,
    dot: Option<Dot>,
    dots: OperationDotModel,
    payloads: PayloadModel,
    /// For moves out, moves in and repairs.
    absent_fields: [AbsentFieldModel; 3],
    arrivals: StoredStampModel,
    ages: AgeModel,
    is_departure_implied: BitModel,
    /// By whether the create has counters.
    delta_counts: [NumberModel; 2],
    locations: LocationModel,
    versions: VersionModel,
    facts: FactModel,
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
        shared: &mut SharedModels,
    ) -> Result<(), DecodeError> {
        let source = context.source.operations.get(target.source).map(|source| &source.operation);
        coder.set_column(Column::Stamps);
        let may_have_moved = || {
            let board = shared.boards.get_id(shared.slots.get(target.slot).board);
            shared.slots.get_key(target.slot).birth.board().is_some_and(|birth| birth != board)
        };
        let time = source.and_then(|source| source.time);
        self.time = self.write_times.code_time(coder, time, context.stamp, may_have_moved);
        let (key, board) = (shared.slots.get_key(target.slot), shared.slots.get(target.slot).board);
        let is_task_write = key.birth.board().is_some() && signature.kind != OperationKind::Repair;
        self.dot = self.dots.code(coder, source.and_then(|source| source.dot), context.dot, is_task_write);
        let stamp = self.time.map_or(context.stamp, |time| time.stamp).with_dot(self.dot);
        shared.dots.observe_stamp(stamp, hash_key(key), board);
        let context = &EntryContext { stamp, ..*context };
        let operation = self.code_version(coder, source, (target, signature.kind), context, shared);
        let Operation { target: Target { slot, .. }, version, .. } = operation;
        match signature.kind {
            OperationKind::Create | OperationKind::Update | OperationKind::UpdateAndDelete => {
                self.code_write(coder, operation, signature, context, shared)
            }
            OperationKind::MoveOut => self.code_move_out(coder, operation, context, shared),
            OperationKind::MoveIn => {
                self.code_move_in(coder, operation, PayloadUsage::UnpairedMove, context, shared).map(drop)
            }
            OperationKind::Repair => self.code_repair(coder, operation, context, shared),
            OperationKind::DeleteTask | OperationKind::DeleteSupply => {
                shared.slots.set_class(slot, SlotClass::Hidden)?;
                let is_supply = signature.kind == OperationKind::DeleteSupply;
                let facts = self.code_facts(coder, operation, signature.kind, context, shared);
                self.emit(coder, (&collect_versions(source), slot), (version, facts), shared, |_| {
                    Effect::new_delete(is_supply)
                })
            }
        }
    }

    /// An estimate of the bytes allocated.
    pub fn get_memory_usage(&self) -> usize {
        self.absent_fields.iter().map(AbsentFieldModel::get_memory_usage).sum::<usize>()
            + self.payloads.get_memory_usage()
            + self.known_repairs.get_memory_usage()
            + self.versions.get_memory_usage()
    }

    #[inline]
    fn code_version<'a, 'source, C: Coder>(
        &mut self,
        coder: &mut C,
        source: Option<&'a SliceOperation<'source>>,
        (target, kind): (Target, OperationKind),
        context: &EntryContext<'_, '_>,
        shared: &mut SharedModels,
    ) -> Operation<'a, 'source> {
        let slots = (target.slot, target.payload_slot);
        let version = self.versions.code(coder, source, (kind, context.stamp), slots, &mut shared.slots);
        Operation { source, target, version }
    }

    /// Call it after the payload, whose stamps predict the facts.
    #[inline]
    fn code_facts<C: Coder>(
        &mut self,
        coder: &mut C,
        Operation { source, target: Target { slot, .. }, .. }: Operation<'_, '_>,
        kind: OperationKind,
        context: &EntryContext<'_, '_>,
        SharedModels { slots, boards, .. }: &SharedModels,
    ) -> Option<OperationFacts> {
        let record = slots.get(slot);
        let context = FactContext {
            kind,
            last_move: record.last_move,
            has_moved: slots
                .get_key(slot)
                .birth
                .board()
                .is_some_and(|first| first != boards.get_id(record.board)),
            fields: slots.get_fields(slot),
            timeline: Timeline { latest: context.stamp, likely_stamps: &[] },
        };
        self.facts.code(coder, source.and_then(|source| source.facts), context)
    }

    /// Codes the payload of a move in or a repair, whose values are expected at `address`.
    fn code_payload<C: Coder>(
        &mut self,
        coder: &mut C,
        Operation { source, target: Target { slot, payload_slot, .. }, .. }: Operation<'_, '_>,
        (usage, address, created): (PayloadUsage, Address, Option<Stamp>),
        &EntryContext { stamp, group, .. }: &EntryContext<'_, '_>,
        shared: &mut SharedModels,
    ) -> Result<KnownContent, DecodeError> {
        let mut source = source.and_then(|source| source.effect.content()).cloned().unwrap_or_default();
        let mut arrival = Stamp::ZERO;
        source.fields.iter_mut().for_each(|field| arrival = std::mem::take(&mut field.arrival));
        let context = PayloadContext { slot, payload_slot, usage, stamp, group, created };
        let payload = Payload { created: source.created, fields: &source.fields };
        let (created, fields) = self.payloads.code(coder, payload, context, shared)?;
        if !fields.is_empty() {
            let timeline = Timeline { latest: stamp, likely_stamps: &[] };
            arrival =
                self.arrivals.code(coder, arrival, &[address.stamp, Stamp::ZERO], (&mut self.ages, timeline));
        }
        let model = &mut self.absent_fields[1 + usize::from(matches!(usage, PayloadUsage::Repair))];
        let absent = model.code(coder, &source.absent, (address, Some(created)), context, shared)?;
        Ok(KnownContent { created, arrival, fields, absent })
    }

    /// Codes the additions of a create.
    fn code_deltas<C: Coder>(
        &mut self,
        coder: &mut C,
        (sources, has_counters): (&[Amount<'_>], bool),
        values: &mut ValueModel,
    ) -> Result<SmallVec<[(NameSymbol, i64); 2]>, DecodeError> {
        let count =
            check_count(self.delta_counts[usize::from(has_counters)].code_count(coder, sources.len()))?;
        let mut length = 0;
        let code_delta = |index| {
            coder.check_input()?;
            let source = sources.get(index).copied().unwrap_or(Amount { name: &[], value: 0 });
            let name = values.code_name(coder, source.name)?;
            length += values.get_name(name).len();
            check_length(length)?;
            Ok((name, values.code_amount(coder, name, AmountKind::Delta, source.value)))
        };
        (0..count).map(code_delta).collect()
    }

    #[inline]
    fn code_write<C: Coder>(
        &mut self,
        coder: &mut C,
        operation @ Operation { source, target: Target { slot, .. }, version }: Operation<'_, '_>,
        signature: &Signature,
        context: &EntryContext<'_, '_>,
        shared: &mut SharedModels,
    ) -> Result<(), DecodeError> {
        let (source_fields, source_amounts, source_deltas) = match source.map(|source| &source.effect) {
            Some(Effect::Create { fields, counters, deltas }) => (&fields[..], &counters[..], &deltas[..]),
            Some(Effect::Update { fields, deltas } | Effect::Delete { fields, deltas, .. }) => {
                (&fields[..], &deltas[..], &[][..])
            }
            _ => Default::default(),
        };
        let is_create = signature.kind == OperationKind::Create;
        let is_delete = signature.kind == OperationKind::UpdateAndDelete;
        coder.set_column(if is_create { Column::CreatedValues } else { Column::SetValues });
        let (mut fields, mut length) = (KnownFields::new(), 0);
        for (index, &name) in signature.fields.iter().enumerate() {
            let value = source_fields.get(index).map_or(ValueRef::Null, |field| field.value);
            let value = shared.values.code_value(coder, name, value)?;
            length += shared.values.get_field_length(name, value);
            check_length(length)?;
            fields.push(KnownField { name, value, stamp: context.stamp });
        }
        coder.set_column(Column::Amounts);
        let mut amounts: SmallVec<[i64; 2]> = SmallVec::new();
        for (index, &name) in signature.counters.iter().enumerate() {
            let kind = if is_create { AmountKind::Initial } else { AmountKind::Delta };
            let amount = source_amounts.get(index).map_or(0, |amount| amount.value);
            amounts.push(shared.values.code_amount(coder, name, kind, amount));
        }
        let deltas = match is_create {
            true => self.code_deltas(coder, (source_deltas, !amounts.is_empty()), &mut shared.values)?,
            false => SmallVec::new(),
        };

        shared.slots.merge_fields(slot, &fields);
        if is_create {
            shared.slots.get_mut(slot).created = context.stamp;
        }
        if is_delete {
            shared.slots.set_class(slot, SlotClass::Hidden)?;
        } else if is_create || shared.slots.get(slot).class.is_none() {
            shared
                .slots
                .set_class(slot, if amounts.is_empty() { SlotClass::Task } else { SlotClass::Supply })?;
        }
        let facts = self.code_facts(coder, operation, signature.kind, context, shared);
        self.emit(coder, (&collect_versions(source), slot), (version, facts), shared, |values| {
            let fields = fields.iter().map(|&field| field.resolve(values));
            let fields = fields.map(|field| Field { name: field.name, value: field.value }).collect();
            let amounts = signature.counters.iter().zip(amounts);
            let amounts =
                amounts.map(|(&name, value)| Amount { name: values.get_name(name), value }).collect();
            if is_create {
                let deltas =
                    deltas.iter().map(|&(name, value)| Amount { name: values.get_name(name), value });
                Effect::Create { fields, counters: amounts, deltas: deltas.collect() }
            } else if is_delete {
                Effect::Delete { is_supply: true, fields, deltas: amounts }
            } else {
                Effect::Update { fields, deltas: amounts }
            }
        })
    }

    fn code_move_out<C: Coder>(
        &mut self,
        coder: &mut C,
        operation @ Operation { source, target, version }: Operation<'_, '_>,
        context: &EntryContext<'_, '_>,
        shared: &mut SharedModels,
    ) -> Result<(), DecodeError> {
        let Target { source: index, slot, .. } = target;
        let (to, listed_fields) = match source.map(|source| &source.effect) {
            Some(Effect::MoveOut { to, content }) => (*to, &content.absent[..]),
            _ => Default::default(),
        };
        coder.set_column(Column::Destinations);
        let listed = context.source.slices.iter().take(MAX_LISTED_COUNT).position(|slice| slice.board == to);
        let board = if context.boards.len() > 1 && self.is_destination_listed.code(coder, listed.is_some()) {
            context.boards
                [coder.code_index(listed.unwrap_or(0), context.boards.len().min(MAX_LISTED_COUNT))?]
        } else {
            shared.boards.code(coder, to, context.group, BoardRole::Destination)?
        };
        let to = shared.boards.get_id(board);
        shared.slots.set_class(slot, SlotClass::Hidden)?;
        let (address, mut absent) = (Address { stamp: context.stamp, board: to }, None);

        let move_in = context.source.find_implied(index, to);
        if self.has_move_in[usize::from(context.may_have_slice(board, shared))].code(coder, move_in.is_some())
        {
            let destination = self.find_slot_on_board::<C>(slot, board, shared);
            let target = Target { slot: destination, payload_slot: Some(slot), ..target };
            let move_in = self.code_version(coder, move_in, (target, OperationKind::MoveIn), context, shared);
            let fields = self.code_move_in(coder, move_in, PayloadUsage::PairedMove, context, shared)?;
            shared.slots.share_fields(destination, slot);
            let implied: KnownAbsentFields = fields
                .iter()
                .map(|field| KnownAbsentField { name: field.name, stamp: field.stamp, address })
                .collect();
            let is_implied =
                implied.iter().map(|field| field.resolve(&shared.values)).eq(listed_fields.iter().copied());
            absent = self.is_departure_implied.code(coder, is_implied).then_some(implied);
        } else if C::IS_ENCODER {
            shared.record_departure(slot);
        }
        let absent = match absent {
            Some(absent) => absent,
            None => {
                let (usage, stamp, group) = (PayloadUsage::UnpairedMove, context.stamp, context.group);
                let context = PayloadContext {
                    slot,
                    payload_slot: target.payload_slot,
                    usage,
                    stamp,
                    group,
                    created: None,
                };
                self.absent_fields[0].code(coder, listed_fields, (address, None), context, shared)?
            }
        };
        let content = KnownContent { absent, ..KnownContent::default() };
        let facts = self.code_facts(coder, operation, OperationKind::MoveOut, context, shared);
        self.emit(coder, (&collect_versions(source), slot), (version, facts), shared, |values| {
            Effect::MoveOut { to, content: content.resolve(values) }
        })
    }

    /// Returns the fields with values.
    fn code_move_in<C: Coder>(
        &mut self,
        coder: &mut C,
        operation: Operation<'_, '_>,
        usage: PayloadUsage,
        context: &EntryContext<'_, '_>,
        shared: &mut SharedModels,
    ) -> Result<KnownFields, DecodeError> {
        let Operation { target: Target { slot, .. }, version, .. } = operation;
        let address =
            Address { stamp: context.stamp, board: shared.boards.get_id(shared.slots.get(slot).board) };
        let content = self.code_payload(coder, operation, (usage, address, None), context, shared)?;
        shared.slots.merge_fields(slot, &content.fields);
        shared.slots.get_mut(slot).created = content.created;
        shared.slots.set_class(slot, SlotClass::Task)?;
        let facts = self.code_facts(coder, operation, OperationKind::MoveIn, context, shared);
        shared.slots.get_mut(slot).last_move = context.stamp;
        self.emit(coder, (&collect_versions(operation.source), slot), (version, facts), shared, |values| {
            Effect::MoveIn { content: content.resolve(values) }
        })?;
        Ok(content.fields)
    }

    /// Codes the repair of a task that the references have. Returns `None` for any other.
    fn code_known_repair<C: Coder>(
        &mut self,
        coder: &mut C,
        Operation { source, target: Target { slot, .. }, .. }: Operation<'_, '_>,
        &EntryContext { stamp, group, .. }: &EntryContext<'_, '_>,
        shared: &mut SharedModels,
    ) -> Result<Option<CodedRepair>, DecodeError> {
        let Some(task) = self.known_tasks.find_task(shared.slots.get_key(slot)) else { return Ok(None) };
        let source = match source.map(|source| &source.effect) {
            Some(Effect::Repair { content, locations }) => (content, &locations[..]),
            _ => (&Content::default(), &[][..]),
        };
        let repair = self.known_repairs.code(coder, source, (task, slot), (stamp, group), shared)?;
        let own_board = shared.slots.get(slot).board;
        Ok(repair.map(|(keys, content)| CodedRepair {
            locations: keys.iter().map(|key| key.location).collect(),
            other_boards: keys
                .iter()
                .filter_map(|key| key.board)
                .filter(|board| *board != own_board)
                .collect(),
            content,
        }))
    }

    fn code_other_repair<C: Coder>(
        &mut self,
        coder: &mut C,
        operation @ Operation { source, target: Target { slot, payload_slot, .. }, .. }: Operation<'_, '_>,
        context: &EntryContext<'_, '_>,
        shared: &mut SharedModels,
    ) -> Result<CodedRepair, DecodeError> {
        let created =
            source.and_then(|source| source.effect.content()).map_or(Stamp::ZERO, |content| content.created);
        let (usage, stamp, group) = (PayloadUsage::Repair, context.stamp, context.group);
        let payload_context = PayloadContext { slot, payload_slot, usage, stamp, group, created: None };
        let created = self.payloads.code_created(coder, created, payload_context, shared)?;
        let create_key = Location::new(shared.slots.get_key(slot).birth.board(), created);
        coder.set_column(Column::Destinations);
        let locations = match source.map(|source| &source.effect) {
            Some(Effect::Repair { locations, .. }) => &locations[..],
            _ => &[],
        };
        let (own_id, mut other_boards) =
            (shared.boards.get_id(shared.slots.get(slot).board), SmallVec::new());
        let timeline = Timeline { latest: stamp, likely_stamps: &[] };
        let locations =
            self.locations.code(coder, locations, (own_id, create_key, timeline), |coder, id| {
                let board = shared.boards.code(coder, id, group, BoardRole::Destination)?;
                other_boards.push(board);
                Ok(shared.boards.get_id(board))
            })?;
        let usage = (PayloadUsage::Repair, Location::find_winning_address(&locations), Some(created));
        let content = self.code_payload(coder, operation, usage, context, shared)?;
        Ok(CodedRepair { locations, other_boards, content })
    }

    fn code_repair<C: Coder>(
        &mut self,
        coder: &mut C,
        operation @ Operation { target: Target { source: index, slot, .. }, version, .. }: Operation<'_, '_>,
        context: &EntryContext<'_, '_>,
        shared: &mut SharedModels,
    ) -> Result<(), DecodeError> {
        let CodedRepair { locations, other_boards, content } =
            match self.code_known_repair(coder, operation, context, shared)? {
                Some(repair) => repair,
                None => self.code_other_repair(coder, operation, context, shared)?,
            };
        let own_board = shared.slots.get(slot).board;
        let own_id = shared.boards.get_id(own_board);
        let winner = locations.iter().max_by_key(|location| location.rank());
        let winner = winner.and_then(|location| location.board);
        let facts = self.code_facts(coder, operation, OperationKind::Repair, context, shared);

        for (position, board) in std::iter::once(own_board).chain(other_boards).enumerate() {
            let id = shared.boards.get_id(board);
            let (copy, mut slot) = (context.source.find_implied(index, id), slot);
            if position > 0 {
                let model = &mut self.has_copy[usize::from(context.may_have_slice(board, shared))]
                    [usize::from(id > own_id)];
                if !model.code(coder, copy.is_some()) {
                    continue;
                }
                slot = self.find_slot_on_board::<C>(slot, board, shared);
                shared.slots.count_slice(slot);
            }
            shared.slots.merge_fields(slot, &content.fields);
            if shared.slots.get(slot).class != Some(SlotClass::Supply) {
                shared
                    .slots
                    .set_class(slot, if winner == Some(id) { SlotClass::Task } else { SlotClass::Hidden })?;
            }
            let sources =
                if position == 0 { collect_versions(operation.source) } else { collect_versions(copy) };
            self.emit(coder, (&sources, slot), (version, facts), shared, |values| {
                let content = content.resolve(values);
                let content =
                    if position == 0 { content } else { derive_repair_content(&content, &locations) };
                Effect::Repair { content, locations: locations.clone() }
            })?;
        }
        Ok(())
    }

    /// The slot on `board` of the item of `slot`.
    fn find_slot_on_board<C: Coder>(
        &mut self,
        slot: SlotIndex,
        board: BoardIndex,
        shared: &mut SharedModels,
    ) -> SlotIndex {
        shared.open_board::<C>(board);
        self.id.clear();
        let ItemKey { id, birth } = shared.slots.get_key(slot);
        self.id.extend_from_slice(id);
        shared.find_or_add_slot(board, ItemKey { id: &self.id, birth })
    }

    /// Codes the dots of `sources`, the versions of the operation on `slot`. A decoder adds that operation to its entry.
    #[inline]
    fn emit<'a, C: Coder>(
        &mut self,
        coder: &mut C,
        (sources, slot): (&[Stamp], SlotIndex),
        ((incarnation, stated_count), facts): (Version, Option<OperationFacts>),
        SharedModels { boards, slots, values, writers, dots, .. }: &'a mut SharedModels,
        build_effect: impl FnOnce(&'a ValueModel) -> Effect<'a>,
    ) -> Result<(), DecodeError> {
        if C::IS_ENCODER && sources.is_empty() {
            return Ok(());
        }
        let (key, board) = (slots.get_key(slot), slots.get(slot).board);
        let mut operation = SliceOperation {
            item: key.id,
            birth: key.birth,
            incarnation,
            stated_count,
            time: self.time,
            field_stamps: Vec::new(),
            dot: self.dot,
            facts,
            effect: build_effect(values),
        };
        let is_foreign = !matches!(operation.effect, Effect::MoveOut { .. });
        let is_supply = matches!(key.birth, Birth::Supply { .. });
        let context = VersionContext { item: hash_key(key), board, is_foreign, is_supply };
        code_versions(coder, (&mut operation, sources), context, (dots, writers))?;
        if C::IS_ENCODER { Ok(()) } else { self.builder.add_operation(boards.get_id(board), &operation) }
    }
}
