//! One slot of a snapshot: its id, its content, its location map, its counters, then its tallies.

use smallvec::SmallVec;

use crate::codec::columns::Column;
use crate::codec::entropy::numbers::{BitModel, NumberModel, SignedModel};
use crate::codec::entropy::range_coder::Coder;
use crate::codec::entropy::vocabulary::Interner;
use crate::codec::knowledge::slots::{KnownField, KnownFields};
use crate::codec::limits::{check_length, exceeds_limits};
use crate::codec::models::boards::{BoardModel, BoardRole, GroupIndex, Member};
use crate::codec::models::counters::CounterModel;
use crate::codec::models::item_ids::ItemIdModel;
use crate::codec::models::item_stamps::{CreatedStampModel, FieldStampModel};
use crate::codec::models::locations::LocationModel;
use crate::codec::models::shapes::SignatureModel;
use crate::codec::models::stamps::{AgeModel, StoredStampModel, Timeline};
use crate::codec::models::values::{NameSymbol, ValueModel};
use crate::items::{Content, Counter, Location, Slot, SlotData, Tallies, ValueRef};
use crate::{BoardId, DecodeError, Stamp};

/// The most stamps of one board, and location keys of one item, that later slots can refer to.
const MAX_BOARD_STAMP_COUNT: usize = 512;
const MAX_KNOWN_KEY_COUNT: usize = 8;

type Names = SmallVec<[NameSymbol; 4]>;

/// An item that has been on several boards, as its last slot had it.
struct MovedItem {
    created: Stamp,
    fields: KnownFields,
    locations: SmallVec<[Location; 2]>,
}

/// The models of slots.
#[derive(Default)]
pub struct SlotModel {
    is_raw: BitModel,
    board: Option<BoardId>,
    /// The boards so far.
    board_count: u32,
    /// The greatest stamp so far, and the stamps on this board, ascending: one entry often writes several slots.
    latest: Stamp,
    board_stamps: Vec<Stamp>,

    id: Vec<u8>,
    previous_id: Vec<u8>,
    /// Whether each of the last ids differed from the one before only at its end, as a bit history.
    successions: u8,
    /// By whether the previous id was such a successor.
    ids: [ItemIdModel; 2],
    is_moved_id: [BitModel; 2],
    moved_ids: Interner,
    moved_items: Vec<MovedItem>,
    is_same_content: BitModel,

    values: ValueModel,
    was_supply: bool,
    is_supply: [[BitModel; 2]; 2],
    signatures: [SignatureModel; 2],
    incarnations: StoredStampModel,
    previous_created: Stamp,
    is_created_same: BitModel,
    created_stamps: CreatedStampModel,
    /// By whether the id is a successor.
    field_stamps: [FieldStampModel; 2],
    boards: BoardModel,
    /// For supplies, and for tasks by whether the id is a successor.
    locations: [LocationModel; 3],
    counters: CounterModel,
    ages: AgeModel,
    /// By kind, and by the number of slices that the slot shows traces of.
    slice_counts: [[NumberModel; 6]; 2],
    balances: [SignedModel; 2],
    is_due: BitModel,
    buffer: Vec<u8>,
    memory_usage: usize,
}

impl SlotModel {
    /// Codes `slot`, which is on `board`. A decoder returns it.
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        board: BoardId,
        slot: Option<&Slot>,
    ) -> Result<Option<Slot>, DecodeError> {
        let source = slot.map(Slot::parse).unwrap_or_default();
        let is_raw = slot.is_some_and(|slot| {
            exceeds_limits(&source, slot.as_bytes().len())
                || source.validate().is_err()
                || source.to_slot(board, &mut self.buffer) != *slot
        });
        self.buffer.clear();
        if self.is_raw.code(coder, is_raw) {
            coder.code_raw_bytes(slot.map_or(&[], Slot::as_bytes), &mut self.buffer)?;
            return (!C::IS_ENCODER).then(|| Slot::from_bytes(&self.buffer)).transpose();
        }
        if self.board.replace(board) != Some(board) {
            self.board_count += 1;
            self.board_stamps.clear();
        }
        let group = self.boards.find_group(Member::Board(self.board_count));
        let is_successor = self.code_id(coder, source.id)?;
        let moved = self.moved_ids.find(&self.id).map(|index| index as usize);

        coder.set_column(Column::SlotVersions);
        let timeline = Timeline { latest: self.latest, likely_stamps: &[] };
        let incarnation = self.incarnations.code(
            coder,
            source.content.incarnation,
            &[Stamp(0)],
            (&mut self.ages, timeline),
        );
        let (created, fields, counter_names) = match moved.map(|index| &self.moved_items[index]) {
            Some(item) if self.is_same_content.code(coder, has_content(&source, item, &self.values)) => {
                (item.created, item.fields.clone(), Names::new())
            }
            _ => self.code_content(coder, &source, is_successor, group)?,
        };

        coder.set_column(Column::Destinations);
        let is_supply = !counter_names.is_empty();
        let known = moved.map_or(&[][..], |index| &self.moved_items[index].locations);
        let context = (board, created, Timeline { latest: self.latest, likely_stamps: &self.board_stamps });
        let model = &mut self.locations[if is_supply { 0 } else { 1 + usize::from(is_successor) }];
        let locations = model.code(coder, (&source.locations, known), context, |coder, id| {
            let board = self.boards.code(coder, id, group, BoardRole::Destination)?;
            Ok(self.boards.get_id(board))
        })?;
        coder.set_column(Column::Amounts);
        let mut counters: SmallVec<[Counter<'_>; 1]> = SmallVec::new();
        for (index, &name) in counter_names.iter().enumerate() {
            counters.push(self.code_counter(
                coder,
                name,
                source.counters.get(index).copied().unwrap_or_default(),
                created,
            ));
        }

        let mut data = SlotData { locations, ..SlotData::default() };
        let stamps =
            fields.iter().map(|field| field.stamp).chain(counters.iter().map(|counter| counter.changed));
        let arrival = data
            .locations
            .iter()
            .find(|location| location.board == Some(board))
            .map_or(created, |own| own.stamp);
        let write_count = self.record_stamps(
            stamps.chain(data.locations.iter().map(|location| location.stamp)),
            created,
            arrival,
        );
        coder.set_column(Column::SlotVersions);
        data.tallies =
            self.code_tallies(coder, source.tallies, (data.is_shown(board), is_supply), write_count);
        data.is_due = self.is_due.code(coder, source.is_due);
        if data.locations.iter().any(|location| location.board != Some(board) || location.stamp != created) {
            let locations = data.locations.iter().copied().take(MAX_KNOWN_KEY_COUNT).collect();
            self.record_moved_item(moved, MovedItem { created, fields: fields.clone(), locations });
        }
        if C::IS_ENCODER {
            return Ok(None);
        }
        data.id = &self.id;
        let fields = fields.iter().map(|&field| field.resolve(&self.values)).collect();
        data.content = Content { incarnation, created, fields };
        let counters = counters.into_iter().zip(counter_names);
        data.counters =
            counters.map(|(counter, name)| Counter { name: self.values.get_name(name), ..counter }).collect();
        data.validate()?;
        Ok(Some(data.to_slot(board, &mut self.buffer)))
    }

    /// An estimate of the bytes allocated.
    pub fn get_memory_usage(&self) -> usize {
        self.values.get_memory_usage()
            + self.ids.iter().map(ItemIdModel::get_memory_usage).sum::<usize>()
            + self.signatures.iter().map(SignatureModel::get_memory_usage).sum::<usize>()
            + self.created_stamps.get_memory_usage()
            + self.boards.get_memory_usage()
            + self.memory_usage
    }

    /// Leaves the id in `self.id`. Returns whether it is a successor of the previous one.
    fn code_id<C: Coder>(&mut self, coder: &mut C, id: &[u8]) -> Result<bool, DecodeError> {
        coder.set_column(Column::NewIds);
        std::mem::swap(&mut self.id, &mut self.previous_id);
        let previous = &self.previous_id[..];
        let is_successor = |id: &[u8]| {
            let differing = id.iter().zip(previous).skip_while(|(a, b)| a == b);
            // After a carry, as from 199 to 200, the id ends in zeros.
            id.len() == previous.len() && differing.skip(1).all(|(&a, &b)| (a, b) == (b'0', b'9'))
        };
        let context = usize::from(self.successions & 3 != 0);
        let moved = if C::IS_ENCODER && !is_successor(id) { self.moved_ids.find(id) } else { None };
        if self.moved_ids.len() > 0 && self.is_moved_id[context].code(coder, moved.is_some()) {
            self.id.clear();
            self.id.extend_from_slice(
                self.moved_ids.get(coder.code_uniform(moved.unwrap_or(0), self.moved_ids.len())),
            );
        } else {
            // Ids ascend, so the previous one predicts each byte until they differ.
            let hash_context = |prefix: &[u8], _| match previous.strip_prefix(prefix) {
                Some(rest) => (rest.len() as u32) << 8 | u32::from(rest.first().copied().unwrap_or(0)),
                None => 0,
            };
            self.ids[context].code(coder, id, &[previous], hash_context, &mut self.id)?;
        }
        self.successions = self.successions << 1 | u8::from(is_successor(&self.id));
        Ok(self.successions & 1 == 1)
    }

    /// Returns the create stamp, the fields and the counter names.
    fn code_content<C: Coder>(
        &mut self,
        coder: &mut C,
        source: &SlotData<'_>,
        is_successor: bool,
        group: GroupIndex,
    ) -> Result<(Stamp, KnownFields, Names), DecodeError> {
        coder.set_column(Column::Stamps);
        let timeline = Timeline { latest: self.latest, likely_stamps: &self.board_stamps };
        if !is_successor || !self.is_created_same.code(coder, source.content.created == self.previous_created)
        {
            self.previous_created =
                self.created_stamps.code(coder, source.content.created, (&self.id, group), timeline);
        }
        let created = self.previous_created;

        coder.set_column(Column::Shapes);
        let model = &mut self.is_supply[usize::from(self.was_supply)][usize::from(is_successor)];
        self.was_supply = model.code(coder, !source.counters.is_empty());
        let signature = self.signatures[usize::from(self.was_supply)].code_names(
            coder,
            &source.content.fields,
            &source.counters,
            &mut self.values,
        )?;
        let (mut fields, mut length) = (KnownFields::new(), 0);
        for (index, &name) in signature.fields.iter().enumerate() {
            coder.set_column(Column::PayloadValues);
            let source = source.content.fields.get(index);
            let value =
                self.values.code_value(coder, name, source.map_or(ValueRef::Null, |field| field.value))?;
            length += self.values.get_field_length(name, value);
            check_length(length)?;
            coder.set_column(Column::PayloadStamps);
            let field = KnownField { name, value, stamp: source.map_or(created, |field| field.stamp) };
            let stamp =
                self.field_stamps[usize::from(is_successor)].code(coder, field, &fields, created, timeline);
            fields.push(KnownField { stamp, ..field });
        }
        Ok((created, fields, signature.counters.clone()))
    }

    /// Codes everything but the name.
    fn code_counter<C: Coder>(
        &mut self,
        coder: &mut C,
        name: NameSymbol,
        source: Counter<'_>,
        created: Stamp,
    ) -> Counter<'static> {
        let timeline = Timeline { latest: self.latest, likely_stamps: &self.board_stamps };
        let code_amount = |coder: &mut C, kind, amount| self.values.code_amount(coder, name, kind, amount);
        self.counters.code(coder, source, created, timeline, code_amount)
    }

    fn code_tallies<C: Coder>(
        &mut self,
        coder: &mut C,
        source: Tallies,
        (is_shown, is_supply): (bool, bool),
        write_count: usize,
    ) -> Tallies {
        let slice_counts = &mut self.slice_counts[usize::from(is_supply)][write_count.min(5)];
        let slice_count = slice_counts.code(coder, source.slice_count.wrapping_sub(1)).wrapping_add(1);
        let [task_balances, supply_balances] = &mut self.balances;
        let task_balance =
            task_balances.code_relative(coder, source.task_balance as u64, (is_shown && !is_supply).into());
        let supply_balance = supply_balances.code_relative(
            coder,
            source.supply_balance as u64,
            (is_shown && is_supply).into(),
        );
        Tallies { slice_count, task_balance: task_balance as i64, supply_balance: supply_balance as i64 }
    }

    /// Records the stamps of a slot. Returns how many distinct ones follow the item's `arrival` on this board.
    fn record_stamps(
        &mut self,
        stamps: impl Iterator<Item = Stamp>,
        created: Stamp,
        arrival: Stamp,
    ) -> usize {
        let mut stamps: SmallVec<[Stamp; 8]> =
            stamps.filter(|&stamp| stamp != created && stamp >= arrival).collect();
        stamps.sort_unstable();
        stamps.dedup();
        self.latest = self.latest.max(stamps.last().copied().unwrap_or(created));
        for &stamp in &stamps {
            if self.board_stamps.len() == MAX_BOARD_STAMP_COUNT {
                self.board_stamps.clear();
            }
            if let Err(index) = self.board_stamps.binary_search(&stamp) {
                self.board_stamps.insert(index, stamp);
            }
        }
        stamps.iter().filter(|&&stamp| stamp > arrival).count()
    }

    fn record_moved_item(&mut self, index: Option<usize>, item: MovedItem) {
        self.memory_usage +=
            size_of::<MovedItem>() + self.id.len() + item.fields.len() * size_of::<KnownField>();
        match index {
            Some(index) => self.moved_items[index] = item,
            None => {
                self.moved_ids.push(&self.id);
                self.moved_items.push(item);
            }
        }
    }
}

fn has_content(slot: &SlotData<'_>, item: &MovedItem, values: &ValueModel) -> bool {
    let fields = item.fields.iter().map(|&field| field.resolve(values));
    item.created == slot.content.created
        && slot.counters.is_empty()
        && fields.eq(slot.content.fields.iter().copied())
}
