//! A repair of a [`KnownTask`]. Most of its keys and fields are those of the entries, or of an earlier repair.

use smallvec::SmallVec;

use super::absent_fields::KnownAbsentField;
use super::known_tasks::{KnownTask, KnownVersion, VERSION_SOURCE_COUNT, VersionSource};
use super::payloads::KnownContent;
use super::repair_keys::{CodedKey, CodedKeys, KEY_CLASS_COUNT, RepairKeyModel, find_winner};
use crate::codec::columns::Column;
use crate::codec::entropy::numbers::BitModel;
use crate::codec::entropy::range_coder::Coder;
use crate::codec::limits::check_length;
use crate::codec::models::addresses::AddressModel;
use crate::codec::models::boards::{BoardIndex, GroupIndex, Member};
use crate::codec::models::fields::KnownField;
use crate::codec::models::item_stamps::CreatedStampModel;
use crate::codec::models::shapes::SignatureModel;
use crate::codec::models::stamps::{AgeModel, StoredStampModel, Timeline};
use crate::codec::models::values::{NAME_CLASS_COUNT, NameSymbol, ValueModel};
use crate::codec::shared::SharedModels;
use crate::codec::shared::slots::SlotIndex;
use crate::items::{Address, Content, Location, Register, ValueRef};
use crate::{BoardId, DecodeError, Stamp};

/// The stream has not repaired the task yet, has done so in an earlier entry, or has done so in this one.
pub const HISTORY_COUNT: usize = 3;

/// The first classes of fields are the [`VersionSource`]s. These follow: a version of the create, and any other.
const CREATED_CLASS: usize = VERSION_SOURCE_COUNT;
const OTHER_CLASS: usize = CREATED_CLASS + 1;
const FIELD_CLASS_COUNT: usize = OTHER_CLASS + 1;

/// Where a repair occurs.
#[derive(Clone, Copy)]
pub struct RepairContext {
    /// The board of the operation.
    pub own_board: BoardIndex,
    /// The stamp of the operation.
    pub stamp: Stamp,
    /// The group of the entry's author.
    pub group: GroupIndex,
    /// Below [`HISTORY_COUNT`].
    pub history: usize,
}

/// What the fields of a repair are predicted from.
#[derive(Clone, Copy)]
struct FieldContext {
    repair: RepairContext,
    /// The address and the class of the winning key.
    address: Address,
    winner_class: usize,
    is_on_winning_board: bool,
}

#[derive(Default)]
pub struct RepairModel {
    is_canonical: BitModel,
    is_created_known: BitModel,
    created_stamps: CreatedStampModel,
    keys: RepairKeyModel,
    /// By whether the task has a version of a field that was not written with it.
    name_lists: [SignatureModel; 2],
    /// By the task's history, by the source of the version, by whether a later one has been rejected, and by whether it
    /// follows the winning key.
    is_known_version: [[[[BitModel; 2]; 2]; VERSION_SOURCE_COUNT]; HISTORY_COUNT],
    /// By name, and by whether the task has a version of the field.
    is_created: [[BitModel; 2]; NAME_CLASS_COUNT],
    /// By name, and by that of the previous field with a new stamp.
    is_previous: [[BitModel; NAME_CLASS_COUNT]; NAME_CLASS_COUNT],
    is_key: BitModel,
    /// By whether the task has a version of the field.
    ages: [AgeModel; 2],
    /// For the other boards, and for the winning one by the class of its key. Then by the field's class, by whether it
    /// follows that key, and by whether an earlier field with its stamp has a value, if there is one.
    has_value: [[[[BitModel; 3]; 2]; FIELD_CLASS_COUNT]; KEY_CLASS_COUNT + 1],
    /// By whether the operation is on the winning board, and then like `has_value`.
    is_unmoved: [[[[BitModel; 3]; 2]; FIELD_CLASS_COUNT]; 2],
    addresses: AddressModel,
    arrivals: StoredStampModel,
    arrival_ages: AgeModel,
}

impl RepairModel {
    /// Codes the repair `source` of `task` on `slot`. Returns `None` if its lists are not sorted, and the caller must code it.
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        (content, locations): (&Content<'_>, &[Location]),
        (task, slot): (&mut KnownTask, SlotIndex),
        (stamp, group): (Stamp, GroupIndex),
        shared: &mut SharedModels,
    ) -> Result<Option<(CodedKeys, KnownContent)>, DecodeError> {
        let sources: SmallVec<[Register<'_>; 8]> = content.registers(BoardId::default()).collect();
        let is_canonical = locations.is_sorted_by(|left, right| left.board < right.board)
            && sources.is_sorted_by(|left, right| left.name < right.name);
        coder.set_column(Column::PayloadStamps);
        if !self.is_canonical.code(coder, is_canonical) {
            return Ok(None);
        }
        let history = match std::mem::replace(&mut task.last_repair, stamp) {
            last_repair if last_repair == Stamp::ZERO => 0,
            last_repair => 1 + usize::from(last_repair == stamp),
        };
        let repair = RepairContext { own_board: shared.slots.get(slot).board, stamp, group, history };
        if task.created == Stamp::ZERO || !self.is_created_known.code(coder, content.created == task.created)
        {
            let group =
                task.birth_board.map_or(group, |board| shared.boards.find_group(Member::Board(board)));
            let timeline = Timeline { latest: stamp, likely_stamps: &[] };
            task.created = self.created_stamps.code(
                coder,
                content.created,
                (shared.slots.get_key(slot).id, group),
                timeline,
            );
        }
        coder.set_column(Column::Destinations);
        let keys = self.keys.code(coder, locations, (task, repair), &mut shared.boards)?;
        let winner = find_winner(&keys);
        let context = FieldContext {
            repair,
            address: winner.and_then(|key| key.location.to_address()).unwrap_or_default(),
            winner_class: winner.map_or(0, |key| key.class),
            is_on_winning_board: winner.is_some_and(|CodedKey { board, .. }| board == Some(repair.own_board)),
        };
        let mut result = self.code_fields(coder, &sources, (task, context), shared)?;
        if !result.fields.is_empty() {
            coder.set_column(Column::Addresses);
            let arrival = content.fields.first().map_or(Stamp::ZERO, |field| field.arrival);
            let ages = (&mut self.arrival_ages, Timeline { latest: stamp, likely_stamps: &[] });
            result.arrival = self.arrivals.code(coder, arrival, &[context.address.stamp, Stamp::ZERO], ages);
        }
        Ok(Some((keys, result)))
    }

    /// An estimate of the bytes allocated.
    pub fn get_memory_usage(&self) -> usize {
        self.name_lists.iter().map(SignatureModel::get_memory_usage).sum::<usize>()
            + self.created_stamps.get_memory_usage()
    }

    /// Codes all of `sources` but the arrival of those with values, and records them in `task`.
    fn code_fields<C: Coder>(
        &mut self,
        coder: &mut C,
        sources: &[Register<'_>],
        (task, context): (&mut KnownTask, FieldContext),
        SharedModels { boards, values, .. }: &mut SharedModels,
    ) -> Result<KnownContent, DecodeError> {
        coder.set_column(Column::Shapes);
        let names = sources.iter().map(|source| source.name);
        let name_lists = &mut self.name_lists[usize::from(context.repair.history > 0)];
        let names = name_lists.code_name_lists(coder, names, std::iter::empty(), values)?.fields.clone();
        let mut content = KnownContent { created: task.created, ..KnownContent::default() };
        // The name and the stamp of the last field with a new stamp. The stamp and the flags of the last field of each class.
        let mut previous = None;
        let mut last_flags = [None::<(Stamp, bool, bool)>; FIELD_CLASS_COUNT];
        let (mut versions, mut length) = (SmallVec::<[KnownVersion; 8]>::new(), 0);
        for (index, &name) in names.iter().enumerate() {
            coder.check_input()?;
            let source = sources.get(index).copied().unwrap_or_default();
            let (stamp, mut value, class) =
                match self.code_known_version(coder, (source, name), (task, context), values) {
                    Some(known) => (known.stamp, known.value, known.source as usize),
                    None => {
                        let stamp =
                            self.code_new_stamp(coder, (source.stamp, name), (task, context), &mut previous);
                        (stamp, None, if stamp == task.created { CREATED_CLASS } else { OTHER_CLASS })
                    }
                };

            coder.set_column(Column::Addresses);
            let FieldContext { address, winner_class, is_on_winning_board, .. } = context;
            let is_later = usize::from(stamp > address.stamp);
            let flags = last_flags[class].filter(|(other, ..)| *other == stamp);
            let key_class = if is_on_winning_board { winner_class } else { KEY_CLASS_COUNT };
            let model =
                &mut self.has_value[key_class][class][is_later][flags.map_or(2, |flags| flags.1.into())];
            let has_value = model.code(coder, source.value.is_some());
            let mut is_unmoved = false;
            if has_value {
                coder.set_column(Column::PayloadValues);
                let symbol = match value {
                    Some(symbol) => symbol,
                    None => values.code_value(coder, name, source.value.unwrap_or(ValueRef::Null))?,
                };
                value = Some(symbol);
                length += values.get_field_length(name, symbol);
                content.fields.push(KnownField { name, value: symbol, stamp });
            } else {
                let models = &mut self.is_unmoved[usize::from(is_on_winning_board)][class][is_later];
                is_unmoved = models[flags.map_or(2, |flags| flags.2.into())]
                    .code(coder, source.address.stamp == Stamp::ZERO);
                let expected = if is_unmoved { Address { stamp: Stamp::ZERO, ..address } } else { address };
                let address = self.addresses.code(
                    coder,
                    source.address,
                    (expected, address.stamp),
                    (boards, context.repair.group),
                )?;
                length += values.get_name(name).len() + 1;
                content.absent.push(KnownAbsentField { name, stamp, address });
            }
            check_length(length)?;
            last_flags[class] = Some((stamp, has_value, is_unmoved));
            let source =
                if has_value { VersionSource::CarriedByRepair } else { VersionSource::ListedByRepair };
            versions.push(KnownVersion { name, stamp, value, source });
        }
        versions.into_iter().for_each(|version| task.add_version(version));
        Ok(content)
    }

    /// Codes whether `source`, the field `name`, is a version that `task` has, and returns that version.
    fn code_known_version<C: Coder>(
        &mut self,
        coder: &mut C,
        (source, name): (Register<'_>, NameSymbol),
        (task, context): (&KnownTask, FieldContext),
        values: &ValueModel,
    ) -> Option<KnownVersion> {
        coder.set_column(Column::PayloadReferences);
        let mut has_rejected = false;
        task.list_versions(name).find(|known| {
            let is_equal = C::IS_ENCODER
                && known.stamp == source.stamp
                && known
                    .value
                    .zip(source.value)
                    .is_none_or(|(symbol, value)| values.get_value(name, symbol) == value);
            let models = &mut self.is_known_version[context.repair.history][known.source as usize];
            let models = &mut models[usize::from(std::mem::replace(&mut has_rejected, true))];
            models[usize::from(known.stamp > context.address.stamp)].code(coder, is_equal)
        })
    }

    /// Codes the `stamp` of the field `name`, which `task` lacks. `previous` is the last such field that the create has not written.
    fn code_new_stamp<C: Coder>(
        &mut self,
        coder: &mut C,
        (stamp, name): (Stamp, NameSymbol),
        (task, context): (&KnownTask, FieldContext),
        previous: &mut Option<(usize, Stamp)>,
    ) -> Stamp {
        coder.set_column(Column::FieldStamps);
        let (name_class, has_version) =
            (name as usize % NAME_CLASS_COUNT, usize::from(task.list_versions(name).next().is_some()));
        let stamp = if let Some((_, previous)) = previous.filter(|&(other_class, other)| {
            self.is_previous[name_class][other_class].code(coder, stamp == other)
        }) {
            previous
        } else if self.is_created[name_class][has_version].code(coder, stamp == task.created) {
            return task.created;
        } else if self.is_key.code(coder, stamp == context.address.stamp) {
            context.address.stamp
        } else {
            let timeline = Timeline { latest: context.repair.stamp, likely_stamps: &[] };
            self.ages[has_version].code(coder, stamp, Stamp::ZERO, timeline)
        };
        *previous = Some((name_class, stamp));
        stamp
    }
}
