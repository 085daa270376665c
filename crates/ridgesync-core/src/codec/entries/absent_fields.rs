//! The fields that a move or a repair lists without their values.

use smallvec::SmallVec;

use super::payloads::{MISSING_REFERENCE, PayloadContext};
use crate::codec::columns::Column;
use crate::codec::entropy::numbers::BitModel;
use crate::codec::entropy::range_coder::Coder;
use crate::codec::limits::check_length;
use crate::codec::models::addresses::AddressModel;
use crate::codec::models::fields::{KnownField, KnownFields};
use crate::codec::models::item_stamps::{CreatedStampModel, FieldStampModel};
use crate::codec::models::shapes::SignatureModel;
use crate::codec::models::stamps::Timeline;
use crate::codec::models::values::{NAME_CLASS_COUNT, NameSymbol, ValueModel};
use crate::codec::shared::SharedModels;
use crate::items::{AbsentField, Address, StampedField, ValueRef};
use crate::{DecodeError, Stamp};

/// An absent field whose name the [`ValueModel`] has.
#[derive(Clone, Copy)]
pub struct KnownAbsentField {
    pub name: NameSymbol,
    pub stamp: Stamp,
    pub address: Address,
}

impl KnownAbsentField {
    /// The field that it stands for.
    #[inline]
    pub fn resolve(self, values: &ValueModel) -> AbsentField<'_> {
        AbsentField { name: values.get_name(self.name), stamp: self.stamp, address: self.address }
    }
}

/// A list of absent fields.
pub type KnownAbsentFields = SmallVec<[KnownAbsentField; 6]>;

/// The absent fields of one kind of operation.
#[derive(Default)]
pub struct AbsentFieldModel {
    is_empty: BitModel,
    name_lists: SignatureModel,
    is_stamp_known: [[BitModel; 2]; NAME_CLASS_COUNT],
    earliest_stamps: CreatedStampModel,
    stamps: FieldStampModel,
    addresses: AddressModel,
}

impl AbsentFieldModel {
    /// Codes `sources`, whose values are expected at `address`. `created` is the item's create stamp, if it is known.
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        sources: &[AbsentField<'_>],
        (address, mut created): (Address, Option<Stamp>),
        PayloadContext { slot, payload_slot, stamp, group, .. }: PayloadContext,
        shared: &mut SharedModels,
    ) -> Result<KnownAbsentFields, DecodeError> {
        coder.set_column(Column::PayloadReferences);
        let mut fields = KnownAbsentFields::new();
        if self.is_empty.code(coder, sources.is_empty()) {
            return Ok(fields);
        }
        let base_board = payload_slot.map(|slot| shared.slots.get(slot).board);
        let base_board = base_board.filter(|&board| shared.is_in_dictionary(board));
        let SharedModels { boards, slots, values, dictionary, .. } = shared;
        let key = slots.get_key(slot);
        let base =
            dictionary.as_ref().zip(base_board).map(|(base, board)| base.get_base(boards.get_id(board), key));
        let known = payload_slot.map_or(&[][..], |slot| slots.get_fields(slot));
        created = created.or(payload_slot.and_then(|slot| slots.get(slot).get_created()));

        let named = sources.iter().map(|field| StampedField::new(field.name, field.stamp, ValueRef::Null));
        let names =
            &self.name_lists.code_names(coder, &named.collect::<SmallVec<[_; 6]>>(), &[], values)?.fields;
        let (mut earlier, mut length) = (KnownFields::new(), 0);
        for (index, &name) in names.iter().enumerate() {
            coder.check_input()?;
            coder.set_column(Column::PayloadReferences);
            let source = sources.get(index).copied().unwrap_or_default();
            let [is_known, is_in_base] = &mut self.is_stamp_known[name as usize % NAME_CLASS_COUNT];
            let known = known.iter().find(|field| field.name == name).map(|field| field.stamp);
            let shared = base.as_ref().and_then(|base| base.find_shared_stamp(values.get_name(name)));
            let mut field = KnownField { name, stamp: source.stamp, ..KnownField::default() };
            field.stamp =
                if let Some(known) = known.filter(|&known| is_known.code(coder, source.stamp == known)) {
                    known
                } else if base.is_some() && is_in_base.code(coder, shared == Some(source.stamp)) {
                    shared.ok_or(MISSING_REFERENCE)?
                } else {
                    coder.set_column(Column::PayloadStamps);
                    let timeline = Timeline { latest: stamp, likely_stamps: boards.get_stamps(group) };
                    let created = *created.get_or_insert_with(|| {
                        let earliest = sources.iter().map(|field| field.stamp).min().unwrap_or_default();
                        self.earliest_stamps.code(coder, earliest, (key.id, group), timeline)
                    });
                    self.stamps.code(coder, field, &earlier, created, timeline)
                };
            earlier.push(field);
            length += values.get_name(name).len() + 1;
            check_length(length)?;
            let address =
                self.addresses.code(coder, source.address, (address, address.stamp), (boards, group))?;
            fields.push(KnownAbsentField { name, stamp: field.stamp, address });
        }
        Ok(fields)
    }

    /// An estimate of the bytes allocated.
    pub fn get_memory_usage(&self) -> usize {
        self.name_lists.get_memory_usage() + self.earliest_stamps.get_memory_usage()
    }
}
