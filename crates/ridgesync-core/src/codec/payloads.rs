//! The fields that a move or a repair carries, by reference to a *donor* slot where possible.

use std::collections::BTreeMap;

use smallvec::SmallVec;

use super::boards::GroupIndex;
use super::columns::Column;
use super::counts::{DenseCounts, SparseCounts, UNIT};
use super::dictionary::Base;
use super::knowledge::Knowledge;
use super::limits::check_length;
use super::mixer::Mixer;
use super::numbers::BitModel;
use super::range_coder::Coder;
use super::shapes::{Kind, SignatureModel, write_signature_key};
use super::slots::{KnownField, KnownFields, SlotIndex};
use super::stamps::StoredStampModel;
use super::values::ValueModel;
use crate::items::{StampedField, ValueRef};
use crate::{DecodeError, Stamp};

const MISSING_REFERENCE: DecodeError = DecodeError("a payload refers to data that the dictionary lacks");

/// Names share this many sets of models.
const NAME_CLASS_COUNT: usize = 16;

/// A payload as an encoder has it. A decoder passes the default.
#[derive(Clone, Copy, Default)]
pub struct Payload<'a> {
    /// The stamp of the item's create.
    pub created: Stamp,
    /// The fields.
    pub fields: &'a [StampedField<'a>],
}

/// Where a payload occurs.
#[derive(Clone, Copy)]
pub struct PayloadContext {
    /// The slot that receives it.
    pub slot: SlotIndex,
    /// A slot of the same item, which may have its fields.
    pub donor: Option<SlotIndex>,
    /// 0 for a move whose source is the donor, 1 for another move, 2 for a repair.
    pub usage: usize,
    /// The stamp of the entry.
    pub stamp: Stamp,
    /// The group of the entry's author.
    pub group: GroupIndex,
}

/// The models of payloads.
#[derive(Default)]
pub struct PayloadModel {
    is_exact: [[BitModel; 2]; 3],
    is_created_known: [[BitModel; 2]; 3],
    is_field_known: [[BitModel; 2]; NAME_CLASS_COUNT],
    name_lists: SignatureModel,
    field_stamps: FieldStampModel,
    created_stamps: CreatedStampModel,
    key: Vec<u8>,
}

impl PayloadModel {
    /// Codes `payload`, and returns its create stamp and its fields.
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        payload: Payload<'_>,
        context: PayloadContext,
        knowledge: &mut Knowledge,
    ) -> Result<(Stamp, KnownFields), DecodeError> {
        coder.set_column(Column::PayloadReferences);
        let PayloadContext { usage, stamp, .. } = context;
        let donor = context.donor;
        let known_created = donor.and_then(|donor| knowledge.slots.get(donor).get_created());
        let known = KnownFields::from_slice(donor.map_or(&[], |donor| knowledge.slots.get_fields(donor)));
        // Once the stream has carried all fields of the donor, the dictionary adds nothing.
        let base_board =
            donor.filter(|_| known_created.is_none()).map(|donor| knowledge.slots.get(donor).board);
        let base_board = base_board.filter(|&board| knowledge.is_in_dictionary(board));
        let id = knowledge.slots.get_id(context.slot);
        let base = knowledge.dictionary.as_ref().zip(base_board);
        let base = base
            .map(|(dictionary, board)| dictionary.get_base(knowledge.boards.get_id(board), id))
            .unwrap_or_default();
        let (has_base, values) = (base_board.is_some(), &mut knowledge.values);

        let mut created = None;
        if has_base || known_created.is_some() {
            let expected = known_created.or(base.created);
            let is_exact = C::IS_ENCODER
                && expected == Some(payload.created)
                && is_merge(payload.fields, &known, &base, values);
            if self.is_exact[usage][usize::from(has_base)].code(coder, is_exact) {
                return Ok((expected.ok_or(MISSING_REFERENCE)?, merge_fields(known, &base, values)?));
            }
            if self.is_created_known[usage][usize::from(has_base)]
                .code(coder, expected == Some(payload.created))
            {
                created = Some(expected.ok_or(MISSING_REFERENCE)?);
            }
        }
        coder.set_column(Column::PayloadStamps);
        let created =
            created.unwrap_or_else(|| self.created_stamps.code(coder, payload.created, id, context));

        coder.set_column(Column::PayloadValues);
        self.key.clear();
        write_signature_key(
            &mut self.key,
            Kind::Update,
            payload.fields.iter().map(|field| field.name),
            [].into_iter(),
        );
        let names = self.name_lists.code(coder, &self.key, values)?;
        let (mut fields, mut length) = (KnownFields::new(), 0);
        for (index, &name) in self.name_lists.get(names).fields.iter().enumerate() {
            coder.check_input()?;
            coder.set_column(Column::PayloadReferences);
            let source = payload.fields.get(index).copied();
            let [is_known, is_in_base] = &mut self.is_field_known[name as usize % NAME_CLASS_COUNT];
            let known = known.iter().copied().find(|field| field.name == name);
            let position = base.fields.binary_search_by_key(&values.get_name(name), |(field, _)| field.name);
            let shared =
                position.ok().map(|index| base.fields[index]).filter(|field| field.1).map(|field| field.0);
            let field = if let Some(known) = known
                && is_known.code(coder, source == Some(resolve_field(known, values)))
            {
                known
            } else if has_base && known.is_none() && is_in_base.code(coder, source == shared) {
                let shared = shared.ok_or(MISSING_REFERENCE)?;
                KnownField { name, value: values.observe_value(name, shared.value), stamp: shared.stamp }
            } else {
                coder.set_column(Column::PayloadValues);
                let value =
                    values.code_value(coder, name, source.map_or(ValueRef::Null, |field| field.value))?;
                coder.set_column(Column::PayloadStamps);
                let field = KnownField { name, value, stamp: source.map_or(stamp, |field| field.stamp) };
                KnownField { stamp: self.field_stamps.code(coder, field, &fields, created, stamp), ..field }
            };
            length += values.get_field_length(name, field.value);
            check_length(length)?;
            fields.push(field);
        }
        Ok((created, fields))
    }

    /// An estimate of the bytes allocated.
    pub fn get_memory_usage(&self) -> usize {
        self.name_lists.get_memory_usage() + self.created_stamps.memory_usage
    }
}

/// The field that `known` stands for.
#[inline]
pub fn resolve_field(known: KnownField, values: &ValueModel) -> StampedField<'_> {
    let KnownField { name, value, stamp } = known;
    StampedField { name: values.get_name(name), stamp, value: values.get_value(name, value) }
}

/// Whether the receiver's [`merge_fields`] gives `fields`.
fn is_merge(fields: &[StampedField<'_>], known: &[KnownField], base: &Base<'_>, values: &ValueModel) -> bool {
    let mut merged: SmallVec<[_; 6]> =
        known.iter().map(|&field| (resolve_field(field, values), true)).collect();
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
    for (field, _) in &base.fields {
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

/// The stamps of the fields of one item, in order.
#[derive(Default)]
pub struct FieldStampModel {
    /// By name, and by whether an earlier field was edited.
    models: [[StoredStampModel; 2]; NAME_CLASS_COUNT],
}

impl FieldStampModel {
    /// Codes the stamp of `field`: that of the create, of one of the `earlier` fields, or `latest`, or else
    /// relative to `latest`.
    #[inline]
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        field: KnownField,
        earlier: &[KnownField],
        created: Stamp,
        latest: Stamp,
    ) -> Stamp {
        let edited = earlier.iter().rev().take(4).map(|field| field.stamp).filter(|&stamp| stamp != created);
        let (first, last) = edited.fold((None, created), |(first, _), stamp| (first.or(Some(stamp)), stamp));
        let model = &mut self.models[field.name as usize % NAME_CLASS_COUNT][usize::from(first.is_some())];
        model.code(coder, field.stamp, &[created, last, first.unwrap_or(created), latest], latest)
    }
}

/// Create stamps. Items with adjacent ids were often created together, and a group moves items of few origins.
#[derive(Default)]
struct CreatedStampModel {
    /// By the start of an item id, the index of its create stamp.
    by_id: BTreeMap<u128, u32>,
    stamps: Vec<Stamp>,
    /// Only an encoder fills it.
    indices: foldhash::HashMap<Stamp, u32>,
    /// By the length of the prefix that the neighbor shares, counted from the end of the id.
    is_neighbor: [[BitModel; 8]; 2],
    is_new: [BitModel; 8],
    frequencies: DenseCounts,
    groups: Vec<SparseCounts>,
    mixer: Mixer<1, 1>,
    new_stamps: [StoredStampModel; 8],
    memory_usage: usize,
}

impl CreatedStampModel {
    fn code<C: Coder>(&mut self, coder: &mut C, stamp: Stamp, id: &[u8], context: PayloadContext) -> Stamp {
        let key = u128::from_be_bytes(std::array::from_fn(|index| id.get(index).copied().unwrap_or(0)));
        let describe = |(&other, &index): (&u128, &u32)| {
            let shared_length = (key ^ other).leading_zeros() as usize / 8;
            (id.len().min(16).saturating_sub(shared_length).min(7), key.abs_diff(other), index)
        };
        let mut neighbors =
            [self.by_id.range(..key).next_back(), self.by_id.range(key..).next()].map(|n| n.map(describe));
        neighbors.sort_unstable_by_key(|neighbor| (neighbor.is_none(), *neighbor));
        let mut rejected = None;
        for (models, &(distance, _, index)) in self.is_neighbor.iter_mut().zip(neighbors.iter().flatten()) {
            if rejected.replace(index) != Some(index)
                && models[distance].code(coder, self.stamps[index as usize] == stamp)
            {
                return self.record_item(key, index);
            }
        }
        let (distance, neighbor) =
            neighbors[0].map_or((7, context.stamp), |n| (n.0, self.stamps[n.2 as usize]));
        self.groups.resize_with(self.groups.len().max(context.group as usize + 1), SparseCounts::default);
        let (group, count) = (&mut self.groups[context.group as usize], self.stamps.len() as u32);
        let known = self.indices.get(&stamp).copied();
        if count > 0 && !self.is_new[distance].code_drifting(coder, known.is_none()) {
            let index =
                self.mixer.code(coder, (known.unwrap_or(0), count), [&mut self.frequencies], [group], None);
            return self.record_item(key, index);
        }
        self.frequencies.add(count, UNIT);
        group.observe(count);
        let stamp = self.new_stamps[distance].code_near_either(coder, stamp, neighbor, context.stamp);
        if C::IS_ENCODER {
            self.indices.insert(stamp, count);
        }
        self.stamps.push(stamp);
        self.record_item(key, count)
    }

    fn record_item(&mut self, key: u128, index: u32) -> Stamp {
        self.memory_usage += 64;
        self.by_id.insert(key, index);
        self.stamps[index as usize]
    }
}
