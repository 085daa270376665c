//! The difference of one slot, predicted from the item's previous slot and from the receiver's copy of the item.

use smallvec::SmallVec;

use super::boards::{BoardIndex, BoardModel, BoardRole, Member};
use super::columns::Column;
use super::dictionary::Base;
use super::difference_stamps::{StampContext, StampRole, StepStampModel};
use super::item_stamps::CreatedStampModel;
use super::knowledge::Knowledge;
use super::limits::{check_count, check_length};
use super::numbers::{BitModel, NumberModel, SignedModel};
use super::payloads::resolve_field;
use super::range_coder::Coder;
use super::shapes::{Kind, SignatureModel, write_signature_key};
use super::slots::{KnownField, KnownFields, SlotClass};
use super::stamps::{AgeModel, StoredStampModel};
use super::values::{AmountKind, NAME_CLASS_COUNT, NameSymbol, ValueModel};
use crate::items::{Content, Counter, Location, SlotData, SlotDifference, Tallies, ValueRef};
use crate::{BoardId, DecodeError, Stamp};

const MISSING_REFERENCE: DecodeError = DecodeError("a difference refers to data that the dictionary lacks");

/// The classes of the receiver's slots, and one for a slot that it lacks.
const CLASS_COUNT: usize = SlotClass::ALL.len() + 1;
const HEAT_COUNT: usize = BitModel::CLASS_COUNT;
/// A slot that has no location key, that ends shown, or that ends hidden; without and with a create stamp.
const OUTCOME_COUNT: usize = 6;

/// The receiver's slot by which an item is named. An item without one has no slot on the receiver.
#[derive(Clone, Copy)]
pub struct Anchor {
    pub board: BoardIndex,
    pub tallies: Tallies,
    /// How likely the slot was to change, as a class of [`BitModel`].
    pub heat: usize,
}

/// What the earlier slots of the current item have told.
#[derive(Default)]
pub struct ItemHistory {
    pub id: Vec<u8>,
    anchor: Option<Anchor>,
    heat: usize,
    /// Boards of the scope on which the item has probably changed too.
    pub expected_boards: Vec<BoardIndex>,
    incarnation: Stamp,
    created: Stamp,
    /// The latest version of each field.
    fields: KnownFields,
    /// The winning key of the previous slot.
    location: Option<Location>,
}

impl ItemHistory {
    /// Starts the next item. `id` stays.
    pub fn reset(&mut self, anchor: Option<Anchor>) {
        (self.anchor, self.heat) = (anchor, anchor.map_or(0, |anchor| anchor.heat));
        (self.incarnation, self.created, self.location) = Default::default();
        self.fields.clear();
        self.expected_boards.clear();
        self.expected_boards.extend(anchor.map(|anchor| anchor.board));
    }

    /// Whether the item is known to be elsewhere than on `board`.
    pub fn has_left(&self, board: BoardId) -> bool {
        self.location.is_some_and(|key| key.board != Some(board))
    }
}

/// The slot being coded.
#[derive(Clone, Copy)]
struct SlotContext {
    board: BoardIndex,
    /// The receiver's tallies.
    tallies: Tallies,
    /// Below [`CLASS_COUNT`].
    class: usize,
}

/// The models of the slots of one step.
#[derive(Default)]
pub struct SlotDifferenceModel {
    /// The stamps within the step.
    pub stamps: StepStampModel,
    /// By whether the item has had a slot.
    has_created: [[[BitModel; HEAT_COUNT]; 2]; CLASS_COUNT],
    is_created_known: BitModel,
    /// By whether the slot is on the anchor.
    is_created_in_base: [BitModel; 2],
    /// By whether the previous one was.
    is_created_in_span: [BitModel; 2],
    previous_created: Stamp,
    created_stamps: CreatedStampModel,
    incarnations: [StoredStampModel; 2],
    ages: AgeModel,

    /// By whether the slot has a create stamp.
    key_counts: [[[NumberModel; HEAT_COUNT]; 2]; CLASS_COUNT],
    /// For losing keys, and for winners without and with a create stamp.
    is_own_key: [[BitModel; BitModel::CLASS_COUNT]; 3],
    /// For each board, whether the items that arrive stay.
    retention: Vec<BitModel>,
    is_delete: [BitModel; CLASS_COUNT],
    /// By whether the item has had a slot, and whether that one's winner names this board.
    is_arrival_known: [BitModel; 4],
    key_flags: [[BitModel; 2]; 2],

    signatures: [SignatureModel; OUTCOME_COUNT + 1],
    fields: [FieldModel; NAME_CLASS_COUNT],
    counter_stamps: [StoredStampModel; 2],
    previous_changed: Stamp,
    sums: [SignedModel; HEAT_COUNT],
    sum_overflows: SignedModel,

    /// By the number of slices that the difference shows traces of.
    slice_counts: [[[NumberModel; 6]; 3]; OUTCOME_COUNT],
    is_unusual: [BitModel; CLASS_COUNT],
    errors: [SignedModel; 3],
    flags: [BitModel; 3],
    key: Vec<u8>,
}

#[derive(Default)]
struct FieldModel {
    is_known: BitModel,
    is_in_base: [BitModel; 2],
    /// By whether the slot has a create stamp, and by whether the field before it has a stamp of its own.
    is_candidate: [[[BitModel; 3]; 2]; 2],
}

impl SlotDifferenceModel {
    /// Codes `source`, a difference of the current item on `board` of the scope. A decoder appends it to `output`.
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        (source, board): (&SlotDifference<'_>, BoardIndex),
        item: &mut ItemHistory,
        knowledge: &mut Knowledge,
        output: &mut Vec<u8>,
    ) -> Result<(), DecodeError> {
        let Knowledge { boards, values, dictionary, .. } = knowledge;
        let (board_id, change) = (boards.get_id(board), &source.change);
        let tallies = item.anchor.and_then(|anchor| match anchor.board == board {
            true => Some(anchor.tallies),
            false => dictionary.as_ref()?.get_tallies(board_id, &item.id),
        });
        let class = tallies.map_or(CLASS_COUNT - 1, |tallies| SlotClass::from_tallies(tallies) as usize);
        let slot = SlotContext { board, tallies: tallies.unwrap_or_default(), class };

        coder.set_column(Column::Shapes);
        let model = &mut self.has_created[class][usize::from(item.location.is_some())][item.heat];
        let has_created = model.code(coder, change.content.created.0 != 0);
        let base = match dictionary.as_ref().zip(item.anchor) {
            Some((dictionary, anchor)) if has_created => {
                dictionary.get_base(boards.get_id(anchor.board), &item.id)
            }
            _ => Base::default(),
        };
        let mut created = Stamp(0);
        if has_created {
            created =
                self.code_created(coder, change.content.created, (board, base.created), item, boards)?;
            item.created = created;
        }
        coder.set_column(Column::SlotVersions);
        item.incarnation = self.incarnations[usize::from(item.incarnation.0 != 0)].code(
            coder,
            change.content.incarnation,
            &[item.incarnation, Stamp(0), created],
            (&mut self.ages, self.stamps.get_timeline()),
        );
        let locations = self.code_locations(coder, &change.locations, (slot, created), item, boards)?;
        let mut data = SlotData { locations, ..SlotData::default() };
        let (winner, is_shown) = (data.location(), data.is_shown(board_id));
        let outcome = winner.map_or(0, |_| 2 - usize::from(is_shown)) * 2 + usize::from(has_created);

        coder.set_column(Column::Shapes);
        self.key.clear();
        let names = change.content.fields.iter().map(|field| field.name);
        write_signature_key(
            &mut self.key,
            Kind::Update,
            names,
            change.counters.iter().map(|counter| counter.name),
        );
        let signatures =
            &mut self.signatures[if class == SlotClass::Supply as usize { OUTCOME_COUNT } else { outcome }];
        let signature = signatures.code(coder, &self.key, values)?;
        let signature = signatures.get(signature).clone();
        let winner_stamp = winner.map_or(created, |winner| winner.stamp);
        let context = StampContext {
            role: if has_created { StampRole::CarriedWrite } else { StampRole::Write },
            board,
            lower: item
                .location
                .filter(|_| class == CLASS_COUNT - 1)
                .map_or(created, |previous| previous.stamp),
            upper: winner.filter(|_| !is_shown).map(|winner| winner.stamp),
            neighbor: winner_stamp,
        };
        let (fields, write_count) = self.code_fields(
            coder,
            (&change.content, &signature.fields),
            (context, created, &base),
            item,
            values,
        )?;
        coder.set_column(Column::Amounts);
        for (index, &name) in signature.counters.iter().enumerate() {
            let source = change.counters.get(index).copied().unwrap_or_default();
            data.counters.push(self.code_counter(coder, (source, name), (created, item.heat), values));
        }
        item.location = winner.or(item.location);

        coder.set_column(Column::SlotVersions);
        let trace_count = write_count + data.locations.len().saturating_sub(1) * 2;
        let model = &mut self.slice_counts[outcome][item.heat / 3][trace_count.min(5)];
        data.tallies.slice_count = model.code(coder, change.tallies.slice_count);
        let mut difference = SlotDifference { change: data, ..SlotDifference::default() };
        self.code_bookkeeping(coder, source, (slot, is_shown), &mut difference);
        if C::IS_ENCODER {
            return Ok(());
        }
        let data = &mut difference.change;
        data.id = &item.id;
        let fields = fields.iter().map(|&field| resolve_field(field, values)).collect();
        data.content = Content { incarnation: item.incarnation, created, fields };
        data.counters
            .iter_mut()
            .zip(signature.counters)
            .for_each(|(counter, name)| counter.name = values.get_name(name));
        data.validate()?;
        difference.write(board_id, output);
        Ok(())
    }

    /// An estimate of the bytes allocated.
    pub fn get_memory_usage(&self) -> usize {
        self.stamps.get_memory_usage()
            + self.created_stamps.get_memory_usage()
            + self.signatures.iter().map(SignatureModel::get_memory_usage).sum::<usize>()
    }

    fn code_created<C: Coder>(
        &mut self,
        coder: &mut C,
        created: Stamp,
        (board, base_created): (BoardIndex, Option<Stamp>),
        item: &ItemHistory,
        boards: &mut BoardModel,
    ) -> Result<Stamp, DecodeError> {
        coder.set_column(Column::PayloadReferences);
        if item.created.0 != 0 && self.is_created_known.code(coder, created == item.created) {
            return Ok(item.created);
        }
        let is_in_base = &mut self.is_created_in_base
            [usize::from(item.anchor.is_some_and(|anchor| anchor.board == board))];
        if item.anchor.is_some() && is_in_base.code(coder, base_created == Some(created)) {
            return base_created.ok_or(MISSING_REFERENCE);
        }
        coder.set_column(Column::PayloadStamps);
        let neighbor = self.previous_created;
        let is_in_span = &mut self.is_created_in_span[usize::from(self.stamps.is_in_span(neighbor))];
        self.previous_created = if is_in_span.code(coder, self.stamps.is_in_span(created)) {
            let context =
                StampContext { role: StampRole::Create, board, lower: Stamp(0), upper: None, neighbor };
            self.stamps.code(coder, created, context)
        } else {
            let group = boards.find_group(Member::Board(board));
            self.created_stamps.code(coder, created, (&item.id, group), self.stamps.get_timeline())
        };
        Ok(self.previous_created)
    }

    /// Codes the keys from the winner down. Returns them ascending by board.
    fn code_locations<C: Coder>(
        &mut self,
        coder: &mut C,
        source: &[Location],
        (SlotContext { board, class, .. }, created): (SlotContext, Stamp),
        item: &mut ItemHistory,
        boards: &mut BoardModel,
    ) -> Result<SmallVec<[Location; 2]>, DecodeError> {
        coder.set_column(Column::Shapes);
        let (own_id, has_created) = (Some(boards.get_id(board)), usize::from(created.0 != 0));
        let count =
            check_count(self.key_counts[class][has_created][item.heat].code_count(coder, source.len()))?;
        let mut keys = SmallVec::<[Location; 2]>::from_slice(source);
        keys.sort_unstable_by_key(|key| std::cmp::Reverse((key.stamp, key.board)));
        keys.resize(count, Location::new(None, Stamp(0)));
        self.retention.resize(self.retention.len().max(board as usize + 1), BitModel::default());
        let (previous, mut upper) = (item.location.map_or(created, |previous| previous.stamp), None);
        for key in &mut keys {
            coder.check_input()?;
            coder.set_column(Column::Shapes);
            let (position, retention) =
                (upper.map_or(1 + has_created, |_| 0), &mut self.retention[board as usize]);
            let is_own = self.is_own_key[position][retention.get_class()].code(coder, key.board == own_id);
            if position == 2 {
                retention.update(is_own);
            }
            let [is_superseded, is_settled] = &mut self.key_flags[position.min(1)];
            key.is_superseded = is_superseded.code(coder, key.is_superseded);
            key.is_settled = is_settled.code(coder, key.is_settled);
            coder.set_column(Column::Destinations);
            key.board = if is_own {
                own_id
            } else if self.is_delete[class].code(coder, key.board.is_none()) {
                None
            } else {
                let group = boards.find_group(Member::Board(board));
                let destination =
                    boards.code(coder, key.board.unwrap_or_default(), group, BoardRole::Destination)?;
                if (destination as usize) < boards.scope().len() && upper.is_none() {
                    item.expected_boards.push(destination);
                }
                Some(boards.get_id(destination))
            };
            coder.set_column(Column::Stamps);
            let origin = match item.location {
                Some(previous) => 2 + usize::from(previous.board == own_id),
                None => usize::from(self.stamps.is_in_span(created)),
            };
            let (role, lower) = match upper {
                Some(_) => (StampRole::EarlierDeparture, created),
                None => (if is_own { StampRole::Arrival } else { StampRole::Departure }, previous),
            };
            key.stamp = if is_own && self.is_arrival_known[origin].code(coder, key.stamp == previous) {
                previous
            } else {
                let context = StampContext { role, board, lower, upper, neighbor: upper.unwrap_or(previous) };
                self.stamps.code(coder, key.stamp, context)
            };
            upper = Some(key.stamp);
        }
        keys.sort_unstable_by_key(|key| key.board);
        Ok(keys)
    }

    /// Codes the fields called `names`. Also returns how many stamps are new among them.
    fn code_fields<C: Coder>(
        &mut self,
        coder: &mut C,
        (source, names): (&Content<'_>, &[NameSymbol]),
        (context, created, base): (StampContext, Stamp, &Base<'_>),
        item: &mut ItemHistory,
        values: &mut ValueModel,
    ) -> Result<(KnownFields, usize), DecodeError> {
        let (mut fields, mut length, mut write_count) = (KnownFields::new(), 0, 0);
        let (has_created, mut previous_write, mut has_base) = (created.0 != 0, None, false);
        for (index, &name) in names.iter().enumerate() {
            coder.check_input()?;
            coder.set_column(Column::PayloadReferences);
            let (source, model) =
                (source.fields.get(index).copied(), &mut self.fields[name as usize % NAME_CLASS_COUNT]);
            let known = item.fields.binary_search_by_key(&name, |field| field.name);
            let find_shared = |values: &ValueModel| {
                let index =
                    base.fields.binary_search_by_key(&values.get_name(name), |(field, _)| field.name).ok()?;
                base.fields[index].1.then_some(base.fields[index].0)
            };
            let earlier_write = previous_write.take();
            let field = if let Ok(known) = known.map(|index| item.fields[index])
                && model.is_known.code(coder, C::IS_ENCODER && source == Some(resolve_field(known, values)))
            {
                known
            } else if has_created
                && known.is_err()
                && item.anchor.is_some()
                && model.is_in_base[usize::from(has_base)]
                    .code(coder, C::IS_ENCODER && source == find_shared(values))
            {
                let shared = find_shared(values).ok_or(MISSING_REFERENCE)?;
                has_base = true;
                KnownField { name, value: values.observe_value(name, shared.value), stamp: shared.stamp }
            } else {
                coder.set_column(if has_created { Column::PayloadValues } else { Column::SetValues });
                let value =
                    values.code_value(coder, name, source.map_or(ValueRef::Null, |field| field.value))?;
                coder.set_column(Column::PayloadStamps);
                let stamp = source.map_or(created, |field| field.stamp);
                let candidates =
                    [earlier_write, Some(created), Some(context.neighbor).filter(|key| *key != created)];
                let models =
                    &mut model.is_candidate[usize::from(has_created)][usize::from(earlier_write.is_some())];
                let stamp = (candidates.into_iter().zip(models))
                    .find_map(|(candidate, model)| {
                        candidate
                            .filter(|&candidate| candidate.0 != 0 && model.code(coder, stamp == candidate))
                    })
                    .unwrap_or_else(|| {
                        let stamp = self.stamps.code(coder, stamp, context);
                        write_count += usize::from(
                            self.stamps.is_in_span(stamp)
                                && (context.upper.is_some() || stamp > context.neighbor),
                        );
                        stamp
                    });
                previous_write = Some(stamp).filter(|stamp| *stamp != created);
                KnownField { name, value, stamp }
            };
            previous_write = earlier_write.or(previous_write);
            match known {
                Ok(index) => item.fields[index] = field,
                Err(index) => item.fields.insert(index, field),
            }
            length += values.get_field_length(name, field.value);
            check_length(length)?;
            fields.push(field);
        }
        Ok((fields, write_count))
    }

    /// Codes everything but the name.
    fn code_counter<C: Coder>(
        &mut self,
        coder: &mut C,
        (source, name): (Counter<'_>, NameSymbol),
        (created, heat): (Stamp, usize),
        values: &mut ValueModel,
    ) -> Counter<'static> {
        let ([initial_stamps, changed_stamps], timeline) =
            (&mut self.counter_stamps, self.stamps.get_timeline());
        let initial_stamp = initial_stamps.code(
            coder,
            source.initial_stamp,
            &[created, Stamp(0)],
            (&mut self.ages, timeline),
        );
        let initial = match initial_stamp {
            Stamp(0) => 0,
            _ => values.code_amount(coder, name, AmountKind::Initial, source.initial),
        };
        let changed = changed_stamps.code(
            coder,
            source.changed,
            &[self.previous_changed, initial_stamp],
            (&mut self.ages, timeline),
        );
        self.previous_changed = self.previous_changed.max(changed);
        let low = self.sums[heat].code(coder, source.sum as i64);
        let high = self.sum_overflows.code(coder, (source.sum.wrapping_sub(low.into()) >> 64) as i64);
        Counter {
            name: &[],
            initial_stamp,
            initial,
            changed,
            sum: (i128::from(high) << 64).wrapping_add(low.into()),
        }
    }

    /// Codes the base count, the balances and the flags into `result`. Without conflicts they follow from its
    /// location keys and its counters.
    fn code_bookkeeping<C: Coder>(
        &mut self,
        coder: &mut C,
        source: &SlotDifference<'_>,
        (SlotContext { tallies, class, .. }, is_shown): (SlotContext, bool),
        result: &mut SlotDifference<'_>,
    ) {
        let (has_moved, is_supply) =
            (!result.change.locations.is_empty(), !result.change.counters.is_empty());
        let predict_balance = |is_kind: bool, before: i64| {
            if has_moved { i64::from(is_shown && is_kind).wrapping_sub(before) } else { 0 }
        };
        let mut numbers = [
            tallies.slice_count as i64,
            predict_balance(!is_supply, tallies.task_balance),
            predict_balance(is_supply, tallies.supply_balance),
        ];
        let mut flags = [!has_moved, has_moved, has_moved && class < SlotClass::Hidden as usize];
        let Tallies { task_balance, supply_balance, .. } = source.change.tallies;
        let source_numbers = [source.base_count as i64, task_balance, supply_balance];
        let source_flags = [source.change.is_due, source.has_stated_move, source.starts_with_departure];
        if self.is_unusual[class].code(coder, (numbers, flags) != (source_numbers, source_flags)) {
            for index in 0..3 {
                numbers[index] = self.errors[index].code_relative(
                    coder,
                    source_numbers[index] as u64,
                    numbers[index] as u64,
                ) as i64;
                flags[index] ^= self.flags[index].code(coder, flags[index] != source_flags[index]);
            }
        }
        result.base_count = numbers[0] as u64;
        [_, result.change.tallies.task_balance, result.change.tallies.supply_balance] = numbers;
        [result.change.is_due, result.has_stated_move, result.starts_with_departure] = flags;
    }
}
