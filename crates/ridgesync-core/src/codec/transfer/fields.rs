//! The fields of a slot.
//!
//! A slot with a location key lists all fields of its item. It *inherits* those that the receiver's copy of the item or
//! an earlier slot has, and only the others are *explicit*.

use smallvec::SmallVec;

use super::context::{CHANGE_CLASS_COUNT, SharedState, SlotContext};
use super::items::{ItemHistory, KnownRegister};
use super::references::ReferencedFieldModel;
use super::stamps::{Bounds, StampRole};
use crate::codec::columns::Column;
use crate::codec::entropy::numbers::BitModel;
use crate::codec::entropy::range_coder::Coder;
use crate::codec::limits::{check_count, check_length};
use crate::codec::models::addresses::AddressModel;
use crate::codec::models::boards::Member;
use crate::codec::models::shapes::SignatureModel;
use crate::codec::models::values::{NAME_CLASS_COUNT, NameSymbol, ValueModel};
use crate::codec::shared::dictionary::Base;
use crate::items::{Address, Location, Register, SlotData, ValueRef, compare_names};
use crate::{DecodeError, Stamp};

/// An explicit stamp is compared with this many earlier ones of its slot.
const MAX_EARLIER_COUNT: usize = 3;

/// How a slot ends.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Outcome {
    /// It has no location key.
    Updated,
    /// Its winning key names its board.
    Located,
    /// Its winning key names another board, or is a delete.
    Departed,
}

/// The number of [`Outcome`]s.
pub const OUTCOME_COUNT: usize = 3;

/// Where the stamp of a field comes from.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Provenance {
    Explicit,
    EarlierSlot,
    Base,
}

/// A field of the current slot.
#[derive(Clone, Copy)]
struct CodedField {
    register: KnownRegister,
    provenance: Provenance,
    has_value: bool,
    address: Address,
}

/// The models of fields.
#[derive(Default)]
pub struct FieldModel {
    /// Whether the slot inherits from the receiver's copy, by whether that is on another board; from earlier slots; and
    /// from a forwarding record.
    is_inheriting: [[BitModel; OUTCOME_COUNT]; 4],
    /// By whether the slot inherits from earlier slots, or else from a forwarding record.
    has_explicit: [[[BitModel; CHANGE_CLASS_COUNT]; 3]; OUTCOME_COUNT],
    /// For updates of tasks, updates of supplies, slots that inherit, other located and departed slots, and slots that
    /// inherit only from a forwarding record.
    signatures: [SignatureModel; 6],
    names: [NameModel; NAME_CLASS_COUNT],
    /// By whether a key is settled.
    is_regular: [[BitModel; 2]; OUTCOME_COUNT],
    /// By the expectation, and by whether the previous field met it.
    has_value: [[BitModel; 2]; 2],
    addresses: [AddressModel; 2],
    /// By whether the slot has a key, and whether that has departed without compression.
    references: [ReferencedFieldModel; 3],
    /// By whether the previous one was.
    is_value_in_base: [BitModel; 2],
    /// The fields of the last slot, ascending by name.
    fields: Vec<CodedField>,
    /// The counters of the last slot, ascending by name.
    pub counter_names: Vec<NameSymbol>,
    /// How many explicit stamps of the last slot stand for slices on it.
    pub write_count: usize,
}

#[derive(Default)]
struct NameModel {
    /// By whether the item was created on the board, the pace of the board, and the number of earlier writes.
    is_created: [[[BitModel; MAX_EARLIER_COUNT]; 3]; 2],
    /// By the name of the earlier write.
    is_earlier: [BitModel; NAME_CLASS_COUNT],
    is_key: BitModel,
    /// By whether the slot inherits, whether it is compressed, and whether the previous write was, if there is one.
    is_local: [[[BitModel; 3]; 2]; 2],
}

impl FieldModel {
    /// Codes the fields and the counter names of `source`, which has the registers `sources`. Its location `keys` are descending.
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        (source, sources, keys): (&SlotData<'_>, &[Register<'_>], &[Location]),
        (slot, item, base): (&SlotContext<'_>, &ItemHistory, Option<&Base<'_>>),
        state: &mut SharedState,
    ) -> Result<Outcome, DecodeError> {
        let winner = keys.first().copied();
        let outcome = match winner {
            None => Outcome::Updated,
            Some(winner) if winner.board == Some(slot.board_id) => Outcome::Located,
            Some(_) => Outcome::Departed,
        };
        coder.set_column(Column::PayloadReferences);
        self.fields.clear();
        let mut base = base.filter(|_| outcome != Outcome::Updated);
        if let Some(winner) = winner {
            self.code_earlier_fields(coder, sources, (slot, item, winner, outcome), state);
            let is_foreign = item.base.as_ref().is_some_and(|(board, _)| *board != slot.board_id);
            base = base.filter(|base| {
                let is_listed = |name| has_register(sources, name);
                let is_possible = C::IS_ENCODER
                    && base.has_all_names
                    && base.names().all(is_listed)
                    && (!item.has_only_record() || state.base.dictionary.has_latest_fields(source, winner));
                let source_index = if item.has_only_record() { 3 } else { usize::from(is_foreign) };
                self.is_inheriting[source_index][outcome as usize].code(coder, is_possible)
            });
        }
        let is_inheriting = base.is_some() || !self.fields.is_empty();
        let follows_record = base.is_some() && self.fields.is_empty() && item.has_only_record();
        let is_explicit = |register: &&Register<'_>| match self
            .fields
            .iter()
            .find(|field| state.values.get_name(field.register.name) == register.name)
        {
            Some(field) => !is_same_write(field.register, register, &state.values),
            None => base.is_none_or(|base| base.find_shared_stamp(register.name) != Some(register.stamp)),
        };
        let explicit: SmallVec<[&Register<'_>; 8]> = sources.iter().filter(is_explicit).collect();

        coder.set_column(Column::Shapes);
        let source_index = if follows_record { 2 } else { usize::from(!self.fields.is_empty()) };
        let has_explicit = &mut self.has_explicit[outcome as usize][source_index][slot.change_class];
        self.counter_names.clear();
        self.write_count = 0;
        if !is_inheriting || has_explicit.code(coder, !explicit.is_empty() || !source.counters.is_empty()) {
            let signatures = &mut self.signatures[match outcome {
                Outcome::Updated => usize::from(slot.key.birth.board().is_none()),
                _ if follows_record => 5,
                _ if is_inheriting => 2,
                _ => 2 + outcome as usize,
            }];
            let names = explicit.iter().map(|register| register.name);
            let counters = source.counters.iter().map(|counter| counter.name);
            let signature = signatures.code_name_lists(coder, names, counters, &mut state.values)?;
            self.counter_names.extend_from_slice(&signature.counters);
            let names = SmallVec::<[NameSymbol; 8]>::from_slice(&signature.fields);
            self.code_explicit_stamps(
                coder,
                (&explicit, &names),
                (slot, item, winner, [is_inheriting, follows_record]),
                state,
            )?;
        }
        self.add_base_fields(base, &mut state.values)?;
        self.code_addresses(coder, (sources, keys), (slot, outcome), state)?;
        self.code_values(
            coder,
            sources,
            (base.filter(|_| !item.has_only_record()), outcome),
            &mut state.values,
        )?;
        Ok(outcome)
    }

    /// On a decoder, the fields of the last slot, which was coded with `base`.
    pub fn list_registers<'a, 'b: 'a>(
        &'a self,
        base: Option<&'a Base<'b>>,
        values: &'a ValueModel,
    ) -> impl Iterator<Item = Register<'a>> + use<'a, 'b> {
        self.fields.iter().map(move |&CodedField { register, has_value, address, .. }| {
            let name = values.get_name(register.name);
            let value = match register.value {
                _ if !has_value => None,
                KnownRegister::NO_VALUE => base.and_then(|base| Some(base.find_shared_field(name)?.value)),
                symbol => Some(values.get_value(register.name, symbol)),
            };
            Register { name, stamp: register.stamp, address, value }
        })
    }

    /// The stamp of each field of the last slot, and that of its address.
    pub fn list_stamps_mut(&mut self) -> impl Iterator<Item = [&mut Stamp; 2]> {
        self.fields.iter_mut().map(|field| [&mut field.register.stamp, &mut field.address.stamp])
    }

    /// The fields of the last slot, except those that the receiver's copy has with their values.
    #[inline]
    pub fn list_informative_registers(&self) -> impl Iterator<Item = &KnownRegister> {
        let is_informative = |field: &&CodedField| {
            field.provenance != Provenance::Base || field.register.value != KnownRegister::NO_VALUE
        };
        self.fields.iter().filter(is_informative).map(|field| &field.register)
    }

    /// An estimate of the bytes allocated.
    pub fn get_memory_usage(&self) -> usize {
        self.signatures.iter().map(SignatureModel::get_memory_usage).sum()
    }

    /// Codes whether the slot inherits from the earlier slots of `item`, and if so adds their fields.
    #[inline]
    fn code_earlier_fields<C: Coder>(
        &mut self,
        coder: &mut C,
        sources: &[Register<'_>],
        (slot, item, winner, outcome): (&SlotContext<'_>, &ItemHistory, Location, Outcome),
        SharedState { items, values, .. }: &SharedState,
    ) {
        // A slot on an earlier board may be later in time.
        let registers = (items.get_registers(&item.registers).iter()).filter(|register| {
            outcome == Outcome::Located || slot.is_compressed || register.stamp <= winner.stamp
        });
        let is_listed = |register: &KnownRegister| has_register(sources, values.get_name(register.name));
        if registers.clone().next().is_some()
            && self.is_inheriting[2][outcome as usize]
                .code(coder, C::IS_ENCODER && registers.clone().all(is_listed))
        {
            self.fields.extend(registers.map(|&register| CodedField::new(register, Provenance::EarlierSlot)));
        }
    }

    /// Codes the stamps of the fields `names`, which replace inherited ones.
    #[inline]
    fn code_explicit_stamps<C: Coder>(
        &mut self,
        coder: &mut C,
        (sources, names): (&[&Register<'_>], &[NameSymbol]),
        (slot, item, winner, [is_inheriting, follows_record]): (
            &SlotContext<'_>,
            &ItemHistory,
            Option<Location>,
            [bool; 2],
        ),
        SharedState { stamps, values, .. }: &mut SharedState,
    ) -> Result<(), DecodeError> {
        coder.set_column(Column::FieldStamps);
        let inherited_count = self.fields.len();
        let key_stamp = winner.map_or(Stamp::ZERO, |winner| winner.stamp);
        let is_located = winner.is_some_and(|winner| winner.board == Some(slot.board_id));
        let created = if is_inheriting { Stamp::ZERO } else { slot.created };
        let previous_key = item.key_stamps.into_iter().flatten().filter(|&stamp| stamp < key_stamp).max();
        let lower = previous_key.unwrap_or(Stamp::ZERO).max(slot.created);
        let is_written_here =
            slot.created == Stamp::ZERO || slot.is_created_here() || slot.arrival != Stamp::ZERO;
        let reference_class = winner.map_or(0, |_| 1 + usize::from(!is_located && !slot.is_compressed));
        let pace_class = stamps.get_pace_class().saturating_sub(2).min(2);
        let (mut earlier, mut locality) = (SmallVec::<[(usize, Stamp); MAX_EARLIER_COUNT]>::new(), 0);
        for (index, &name) in names.iter().enumerate() {
            coder.check_input()?;
            let (name_class, source) = (
                name as usize % NAME_CLASS_COUNT,
                sources.get(index).map_or(Stamp::ZERO, |source| source.stamp),
            );
            let referenced = slot.task.and_then(|task| {
                let is_equal = |known| is_same_write(known, sources[index], values);
                self.references[reference_class].code(coder, (task, name, key_stamp), is_equal)
            });
            let model = &mut self.names[name_class];
            let is_created = &mut model.is_created[usize::from(slot.is_created_here())][pace_class];
            let is_same =
                |&&(class, stamp): &&(usize, Stamp)| model.is_earlier[class].code(coder, source == stamp);
            let stamp = if let Some(KnownRegister { stamp, .. }) = referenced {
                if stamp > lower
                    && earlier.len() < MAX_EARLIER_COUNT
                    && earlier.iter().all(|other| other.1 != stamp)
                {
                    self.write_count += usize::from(!is_located || stamp > key_stamp);
                    stamps.observe_stamp(stamp);
                    earlier.push((name_class, stamp));
                }
                stamp
            } else if let Some(&(_, stamp)) = earlier.iter().find(is_same) {
                stamp
            } else if created != Stamp::ZERO
                && is_created[earlier.len().min(MAX_EARLIER_COUNT - 1)].code(coder, source == created)
            {
                created
            } else if winner.is_some()
                && key_stamp != created
                && model.is_key.code(coder, source == key_stamp)
            {
                key_stamp
            } else {
                let is_local = &mut model.is_local[usize::from(is_inheriting && !follows_record)]
                    [usize::from(slot.is_compressed)][locality];
                let (role, bounds) = match winner {
                    None => (StampRole::Write, Bounds::default()),
                    Some(_)
                        if is_located
                            && (key_stamp == created || is_local.code(coder, source > key_stamp)) =>
                    {
                        (StampRole::Write, Bounds { lower: key_stamp, upper: None })
                    }
                    Some(_) if slot.is_compressed && is_local.code(coder, source > key_stamp) => {
                        (StampRole::LaterWrite, Bounds { lower: key_stamp, upper: None })
                    }
                    Some(_) if is_located || slot.is_compressed => {
                        (StampRole::ForeignWrite, Bounds { lower, upper: Some(key_stamp) })
                    }
                    Some(_) if is_written_here => {
                        (StampRole::Write, Bounds { lower, upper: Some(key_stamp) })
                    }
                    Some(_) => (StampRole::MixedWrite, Bounds { lower, upper: Some(key_stamp) }),
                };
                locality = 1 + usize::from(matches!(role, StampRole::Write | StampRole::LaterWrite));
                self.write_count += usize::from(role != StampRole::ForeignWrite);
                let stamp = stamps.code(coder, source, role, bounds)?;
                if earlier.len() < MAX_EARLIER_COUNT {
                    earlier.push((name_class, stamp));
                }
                stamp
            };
            let field = CodedField::new(
                referenced.unwrap_or(KnownRegister { stamp, name, value: KnownRegister::NO_VALUE }),
                Provenance::Explicit,
            );
            match self.fields[..inherited_count].iter_mut().find(|field| field.register.name == name) {
                Some(inherited) => *inherited = field,
                None => self.fields.push(field),
            }
        }
        Ok(())
    }

    /// Adds the fields of `base` with other names, and sorts all by name.
    #[inline]
    fn add_base_fields(
        &mut self,
        base: Option<&Base<'_>>,
        values: &mut ValueModel,
    ) -> Result<(), DecodeError> {
        let compare_fields = |left: &CodedField, right: &CodedField| {
            compare_names(values.get_name(left.register.name), values.get_name(right.register.name))
        };
        if !self.fields.is_sorted_by(|left, right| compare_fields(left, right).is_lt()) {
            self.fields.sort_unstable_by(compare_fields);
        }
        let Some(base) = base else { return Ok(()) };
        let mut index = 0;
        for (field, _) in &base.fields {
            let get_name = |field: &CodedField| values.get_name(field.register.name);
            index += self.fields[index..]
                .iter()
                .take_while(|other| compare_names(get_name(other), field.name).is_lt())
                .count();
            if self.fields.get(index).is_none_or(|other| get_name(other) != field.name) {
                let name = values.observe_name(field.name);
                let register = KnownRegister { stamp: field.stamp, name, value: KnownRegister::NO_VALUE };
                self.fields.insert(index, CodedField::new(register, Provenance::Base));
                check_count(self.fields.len())?;
            }
        }
        Ok(())
    }

    /// Codes which fields have values, and their addresses. Without conflicts both follow from the winning key.
    #[inline]
    fn code_addresses<C: Coder>(
        &mut self,
        coder: &mut C,
        (sources, keys): (&[Register<'_>], &[Location]),
        (slot, outcome): (&SlotContext<'_>, Outcome),
        SharedState { boards, .. }: &mut SharedState,
    ) -> Result<(), DecodeError> {
        coder.set_column(Column::Addresses);
        let winner = keys.first().and_then(|winner| winner.to_address());
        let expects_value = outcome != Outcome::Departed || winner.is_none();
        let key = winner.unwrap_or_default();
        let predict_address = |stamp: Stamp, has_value: bool| match has_value {
            true if outcome == Outcome::Located && stamp <= key.stamp && key.stamp != slot.created => key,
            true => Address { stamp: Stamp::ZERO, board: slot.board_id },
            false if slot.is_compressed && stamp > key.stamp => Address { stamp: Stamp::ZERO, ..key },
            false => key,
        };
        let is_regular = sources.iter().all(|source| {
            (source.value.is_some(), source.address)
                == (expects_value, predict_address(source.stamp, expects_value))
        });
        let model =
            &mut self.is_regular[outcome as usize][usize::from(keys.iter().any(|key| key.is_settled))];
        let is_regular = self.fields.is_empty() || model.code(coder, is_regular);
        let mut was_expected = true;
        for (index, field) in self.fields.iter_mut().enumerate() {
            if is_regular {
                (field.has_value, field.address) =
                    (expects_value, predict_address(field.register.stamp, expects_value));
                continue;
            }
            coder.check_input()?;
            let source = sources.get(index).copied().unwrap_or_default();
            let has_value = &mut self.has_value[usize::from(expects_value)][usize::from(was_expected)];
            field.has_value = has_value.code(coder, source.value.is_some());
            was_expected = field.has_value == expects_value;
            let expected = (predict_address(field.register.stamp, field.has_value), key.stamp);
            let group = boards.find_group(Member::Board(slot.board));
            let addresses = &mut self.addresses[usize::from(field.has_value)];
            field.address = addresses.code(coder, source.address, expected, (boards, group))?;
        }
        Ok(())
    }

    /// Codes the values that neither an earlier slot nor `base` has.
    #[inline]
    fn code_values<C: Coder>(
        &mut self,
        coder: &mut C,
        sources: &[Register<'_>],
        (base, outcome): (Option<&Base<'_>>, Outcome),
        values: &mut ValueModel,
    ) -> Result<(), DecodeError> {
        let (mut length, mut was_in_base) = (0, true);
        for (index, CodedField { register, provenance, has_value, .. }) in self.fields.iter_mut().enumerate()
        {
            let source = sources.get(index).and_then(|source| source.value).unwrap_or(ValueRef::Null);
            if let Some(base) = base.filter(|_| *has_value && *provenance == Provenance::Base) {
                coder.set_column(Column::PayloadReferences);
                let name = values.get_name(register.name);
                let is_in_base = C::IS_ENCODER && base.has_value(name, source);
                was_in_base = self.is_value_in_base[usize::from(was_in_base)].code(coder, is_in_base);
                if was_in_base && !C::IS_ENCODER && base.find_shared_field(name).is_none() {
                    return Err(DecodeError::Malformed("a slot refers to a value that the dictionary lacks"));
                } else if was_in_base {
                    continue;
                }
            }
            if *has_value && register.value == KnownRegister::NO_VALUE {
                coder.check_input()?;
                coder.set_column(if outcome == Outcome::Updated {
                    Column::SetValues
                } else {
                    Column::PayloadValues
                });
                register.value = values.code_value(coder, register.name, source)?;
            }
            length += match has_value {
                true => values.get_field_length(register.name, register.value),
                false => values.get_name(register.name).len(),
            };
            check_length(length)?;
        }
        Ok(())
    }
}

impl CodedField {
    #[inline]
    fn new(register: KnownRegister, provenance: Provenance) -> Self {
        Self { register, provenance, has_value: false, address: Address::default() }
    }
}

#[inline]
fn has_register(registers: &[Register<'_>], name: &[u8]) -> bool {
    registers.binary_search_by(|register| compare_names(register.name, name)).is_ok()
}

/// Whether `source` has the stamp of `known`, and its value if both have one.
#[inline]
fn is_same_write(known: KnownRegister, source: &Register<'_>, values: &ValueModel) -> bool {
    known.stamp == source.stamp
        && (known.value == KnownRegister::NO_VALUE
            || source.value.is_none_or(|value| value == values.get_value(known.name, known.value)))
}
