//! The create stamp and the fields in the difference of a slot. Each is that of the item's previous slot, that of the
//! receiver's copy of the item, or explicit.

use super::context::{FieldHistory, ItemHistory};
use super::stamps::{StampContext, StampRole, StepStampModel};
use crate::codec::columns::Column;
use crate::codec::entropy::numbers::BitModel;
use crate::codec::entropy::range_coder::Coder;
use crate::codec::knowledge::dictionary::Base;
use crate::codec::limits::check_length;
use crate::codec::models::addresses::AddressModel;
use crate::codec::models::boards::{BoardIndex, BoardModel, Member};
use crate::codec::models::item_stamps::CreatedStampModel;
use crate::codec::models::values::{NAME_CLASS_COUNT, NameSymbol, ValueModel, ValueSymbol};
use crate::items::{Address, Location, Register, ValueRef};
use crate::{DecodeError, Stamp};

const MISSING_REFERENCE: DecodeError = DecodeError("a difference refers to data that the dictionary lacks");

/// The models of create stamps and fields.
#[derive(Default)]
pub struct FieldModel {
    is_created_known: BitModel,
    /// By whether the slot is on the anchor.
    is_created_in_base: [BitModel; 2],
    /// By whether the previous one was.
    is_created_in_span: [BitModel; 2],
    previous_created: Stamp,
    created_stamps: CreatedStampModel,
    names: [NameModel; NAME_CLASS_COUNT],
    /// The result of the last [`FieldModel::code_fields`].
    pub coded: Vec<(NameSymbol, Stamp, Address, Option<ValueSymbol>)>,
    /// By whether the task has departed, and by whether the previous field had a value, had none, or is the first.
    has_value: [[BitModel; 3]; 2],
    /// For absent fields, and for the others.
    addresses: [AddressModel; 2],
}

#[derive(Default)]
struct NameModel {
    is_known: BitModel,
    is_value_known: BitModel,
    is_value_in_base: BitModel,
    /// By whether an earlier field was.
    is_in_base: [BitModel; 2],
    /// By whether the slot has a create stamp, and by whether an earlier field has a stamp of its own.
    is_candidate: [[[BitModel; 3]; 2]; 2],
}

impl FieldModel {
    /// Codes the create stamp of a slot on `board`. `base_created` is that of the anchor, if both sides have it.
    pub fn code_created<C: Coder>(
        &mut self,
        coder: &mut C,
        created: Stamp,
        (board, base_created): (BoardIndex, Option<Stamp>),
        item: &ItemHistory,
        boards: &mut BoardModel,
        stamps: &mut StepStampModel,
    ) -> Result<Stamp, DecodeError> {
        coder.set_column(Column::PayloadReferences);
        if item.created.0 != 0 && self.is_created_known.code(coder, created == item.created) {
            return Ok(item.created);
        }
        let is_in_base = &mut self.is_created_in_base
            [usize::from(item.anchor.as_ref().is_some_and(|anchor| anchor.board == board))];
        if item.anchor.is_some() && is_in_base.code(coder, base_created == Some(created)) {
            return base_created.ok_or(MISSING_REFERENCE);
        }
        coder.set_column(Column::PayloadStamps);
        let neighbor = self.previous_created;
        let is_in_span = &mut self.is_created_in_span[usize::from(stamps.is_in_span(neighbor))];
        self.previous_created = if is_in_span.code(coder, stamps.is_in_span(created)) {
            let context =
                StampContext { role: StampRole::Create, board, lower: Stamp(0), upper: None, neighbor };
            stamps.code(coder, created, context)?
        } else {
            let group = boards.find_group(Member::Board(board));
            self.created_stamps.code(coder, created, (&item.id, group), stamps.get_timeline())
        };
        Ok(self.previous_created)
    }

    /// Codes the fields called `names`. Returns how many of their stamps stand for slices on the slot.
    pub fn code_fields<C: Coder>(
        &mut self,
        coder: &mut C,
        (sources, names): (&[Register<'_>], &[NameSymbol]),
        (context, created, winner, base): (StampContext, Stamp, Option<Location>, &Base<'_>),
        item: &mut ItemHistory,
        (values, boards): (&mut ValueModel, &mut BoardModel),
        stamps: &mut StepStampModel,
    ) -> Result<usize, DecodeError> {
        self.coded.clear();
        let (mut length, mut write_count, mut previous_presence) = (0, 0, 2);
        let (mut first_write, mut has_base) = (None, false);
        let (board_id, group) =
            (boards.get_id(context.board), boards.find_group(Member::Board(context.board)));
        let winner =
            winner.and_then(Location::to_address).unwrap_or(Address { stamp: Stamp(0), board: board_id });
        let has_departed = winner.board != board_id;
        for (index, &name) in names.iter().enumerate() {
            coder.check_input()?;
            coder.set_column(Column::PayloadReferences);
            let source = sources.get(index).copied().unwrap_or_default();
            let model = &mut self.names[name as usize % NAME_CLASS_COUNT];
            let has_value = self.has_value[usize::from(has_departed)][previous_presence]
                .code(coder, source.value.is_some());
            previous_presence = usize::from(has_value);
            let position = item.fields.binary_search_by_key(&name, |field| field.name);
            let may_be_in_base = (created.0 != 0 || !has_value) && position.is_err() && item.anchor.is_some();
            let shared_stamp =
                may_be_in_base.then(|| base.find_shared_stamp(values.get_name(name))).flatten();
            let mut field = if let Ok(known) = position.map(|index| item.fields[index])
                && model.is_known.code(coder, source.stamp == known.stamp)
            {
                known
            } else if may_be_in_base
                && model.is_in_base[usize::from(has_base)].code(coder, shared_stamp == Some(source.stamp))
            {
                has_base = true;
                FieldHistory {
                    name,
                    stamp: shared_stamp.ok_or(MISSING_REFERENCE)?,
                    value: None,
                    is_in_base: true,
                }
            } else {
                coder.set_column(Column::PayloadStamps);
                let stamp =
                    match model.code_candidate(coder, source.stamp, first_write, [created, context.neighbor])
                    {
                        Some(candidate) => candidate,
                        None => {
                            let stamp = stamps.code(coder, source.stamp, context)?;
                            let follows_arrival = context.upper.is_some() || stamp > context.neighbor;
                            write_count += usize::from(stamps.is_in_span(stamp) && follows_arrival);
                            stamp
                        }
                    };
                first_write = first_write.or((stamp != created).then_some(stamp));
                FieldHistory { name, stamp, value: None, is_in_base: false }
            };
            coder.set_column(Column::PayloadReferences);
            if has_value {
                let shared =
                    field.is_in_base.then(|| base.find_shared_field(values.get_name(name))).flatten();
                let shared = shared.map(|field| field.value);
                field.value = Some(
                    if let Some(known) = field.value
                        && model
                            .is_value_known
                            .code(coder, C::IS_ENCODER && source.value == Some(values.get_value(name, known)))
                    {
                        known
                    } else if field.is_in_base && model.is_value_in_base.code(coder, source.value == shared) {
                        values.observe_value(name, shared.ok_or(MISSING_REFERENCE)?)
                    } else {
                        coder.set_column(if created.0 != 0 {
                            Column::PayloadValues
                        } else {
                            Column::SetValues
                        });
                        values.code_value(coder, name, source.value.unwrap_or(ValueRef::Null))?
                    },
                );
            }
            match position {
                Ok(index) => item.fields[index] = field,
                Err(index) => item.fields.insert(index, field),
            }
            coder.set_column(Column::PayloadReferences);
            let has_arrived =
                !has_departed && created.0 != 0 && winner.stamp != created && field.stamp <= winner.stamp;
            let expected =
                if !has_value || has_arrived { winner } else { Address { stamp: Stamp(0), board: board_id } };
            let addresses = &mut self.addresses[usize::from(has_value)];
            let address = addresses.code(coder, source.address, (expected, winner.stamp), (boards, group))?;
            let value = field.value.filter(|_| has_value);
            length +=
                value.map_or(values.get_name(name).len() + 1, |value| values.get_field_length(name, value));
            check_length(length)?;
            self.coded.push((name, field.stamp, address, value));
        }
        Ok(write_count)
    }

    /// An estimate of the bytes allocated.
    pub fn get_memory_usage(&self) -> usize {
        self.created_stamps.get_memory_usage()
    }
}

impl NameModel {
    /// Codes whether `stamp` is that of an earlier field, of the create or of the winning key, and returns it if so.
    #[inline]
    fn code_candidate<C: Coder>(
        &mut self,
        coder: &mut C,
        stamp: Stamp,
        first_write: Option<Stamp>,
        [created, winner]: [Stamp; 2],
    ) -> Option<Stamp> {
        let candidates =
            [first_write, (created.0 != 0).then_some(created), (winner != created).then_some(winner)];
        let models = &mut self.is_candidate[usize::from(created.0 != 0)][usize::from(first_write.is_some())];
        (candidates.into_iter().zip(models)).find_map(|(candidate, model)| {
            candidate.filter(|&candidate| model.code(coder, stamp == candidate))
        })
    }
}
