//! The keys of a segment's slots.
//!
//! One bit tells for each item that an earlier board has announced, and for each of the receiver's slots, whether it
//! has a slot in the segment. A further key is a *reference* to another board's slot or to an entry's task, or a *literal*.

use std::ops::Range;

use super::base::{BaseSlot, ForwardingRecord, RecordPosition};
use super::context::{SharedState, SlotHead};
use super::ids::IdModel;
use super::items::{Expectation, LIST_COUNT};
use super::references::ReferencedTasks;
use crate::codec::columns::Column;
use crate::codec::entropy::numbers::{BitModel, NumberModel, code_tree, get_half_octave, get_width};
use crate::codec::entropy::range_coder::Coder;
use crate::codec::models::boards::{BoardIndex, BoardRole, Member};
use crate::codec::shared::slots::SlotClass;
use crate::items::{Birth, ItemKey, SlotDifference};
use crate::{DecodeError, Stamp};

/// A segment's share of changed slots is coded in this many bits.
const ACTIVITY_BITS: u32 = 3;
/// The last class is for a board without slots on the receiver.
const ACTIVITY_COUNT: usize = (1 << ACTIVITY_BITS) + 1;
const RANK_CLASS_COUNT: usize = 16;

/// A decoder refuses a segment whose keys take more bytes. Only the slots of one id can bring an encoder near it.
const MAX_KEY_LENGTH: usize = 32 << 20;
const KEY_OVERHEAD: usize = 128;

/// The keys of a segment in the order of coding, with what is known of their slots.
#[derive(Default)]
pub struct KeyList {
    ids: Vec<u8>,
    keys: Vec<(Range<usize>, Birth)>,
    pub heads: Vec<SlotHead>,
}

impl KeyList {
    /// The key at `index`.
    #[inline]
    pub fn get_key(&self, index: usize) -> ItemKey<'_> {
        let (id, birth) = &self.keys[index];
        ItemKey { id: &self.ids[id.clone()], birth: *birth }
    }

    #[inline]
    fn push<C: Coder>(&mut self, key: ItemKey<'_>, head: SlotHead) -> Result<(), DecodeError> {
        if !C::IS_ENCODER && self.ids.len() + self.keys.len() * KEY_OVERHEAD > MAX_KEY_LENGTH {
            return Err(DecodeError::Malformed("the keys of a segment exceed MAX_KEY_LENGTH"));
        }
        self.keys.push((self.ids.len()..self.ids.len() + key.id.len(), key.birth));
        self.ids.extend_from_slice(key.id);
        self.heads.push(head);
        Ok(())
    }
}

/// Where another board has a key.
#[derive(Clone, Copy, Default)]
struct Reference {
    board: BoardIndex,
    /// One of the board's lists of items, or [`LIST_COUNT`] for the receiver's tasks.
    list_index: usize,
    index: usize,
}

/// The models of keys, and the position on the current board.
#[derive(Default)]
pub struct KeyModel {
    board: BoardIndex,
    is_first_segment: bool,
    /// The board's slots on the receiver and its expectations, each with the number that earlier segments have covered.
    base_slots: (Vec<BaseSlot>, usize),
    expectations: (Vec<Expectation>, usize),
    /// For each class, the number of the receiver's slots so far.
    ranks: [u32; SlotClass::ALL.len()],
    reference_count: usize,
    /// The id of the board's last reference.
    reference_id: Vec<u8>,

    covered_counts: [NumberModel; 2],
    /// By whether the receiver shows the item on the board.
    is_expectation_met: [BitModel; 2],
    activities: [BitModel; 1 << ACTIVITY_BITS],
    /// By the segment's activity, the slot's class, what priming has told of it or else whether it has changed before,
    /// and its rank in the class.
    is_changed: [[[[BitModel; RANK_CLASS_COUNT]; 4]; SlotClass::ALL.len()]; ACTIVITY_COUNT],
    has_foreign_base: BitModel,
    has_record: BitModel,
    /// Of references, of literals, of forwarding records and of referenced tasks.
    counts: [[NumberModel; ACTIVITY_COUNT]; 4],
    /// By whether the board is later than the current one, and whether the receiver has it.
    list_indices: [[[BitModel; 4]; 2]; 2],
    /// By the width of the list's remainder, and of the number of references so far.
    item_gaps: [[NumberModel; 6]; 12],
    /// By the width of the list.
    task_ranks: [NumberModel; 8],
    ids: IdModel,
}

impl KeyModel {
    /// Starts `board` at the lowest id `first_id`.
    pub fn start_board(&mut self, board: BoardIndex, first_id: &[u8], state: &mut SharedState) {
        let SharedState { base, boards, items, stamps, .. } = state;
        (self.board, self.is_first_segment, self.ranks, self.reference_count) =
            (board, true, Default::default(), 0);
        base.open_board((board, boards.get_id(board)), &mut self.base_slots.0);
        self.base_slots.1 = self.base_slots.0.partition_point(|base| base.slot.id_bytes() < first_id);
        self.expectations = (items.take_expectations(board), 0);
        self.reference_id.clear();
        self.ids.start_board();
        // An item that the receiver shows here has left with the fields that a later slot has had.
        let mut known_stamps = Vec::new();
        for expectation in self.expectations.0.iter().filter(|expectation| expectation.arrival == Stamp::ZERO)
        {
            let history = items.get_history(expectation.item);
            if let (Some(arrival), range) =
                (history.open_arrival.filter(|arrival| arrival.is_exact), history.registers.clone())
            {
                let stamps = items.get_registers(&range).iter().map(|register| register.stamp);
                known_stamps.extend(stamps.filter(|&stamp| stamp < arrival.stamp).chain([arrival.stamp]));
            }
        }
        stamps.start_board(known_stamps.into_iter());
    }

    /// Codes the keys of `sources` into `list`. `is_last` tells whether they end the board.
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        (sources, is_last): (&[SlotDifference<'_>], bool),
        state: &mut SharedState,
        list: &mut KeyList,
    ) -> Result<(), DecodeError> {
        list.ids.clear();
        list.keys.clear();
        list.heads.clear();
        coder.set_column(Column::Ranks);
        let mut is_coded = vec![false; sources.len()];
        self.code_expectations(coder, (sources, is_last, &mut is_coded), state, list)?;
        let activity = self.code_base_slots(coder, (sources, is_last, &mut is_coded), state, list)?;

        let (mut references, mut records, mut tasks, mut literals) =
            (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        for (source, _) in sources.iter().zip(is_coded).filter(|(_, is_coded)| !is_coded) {
            let key = source.change.key();
            if let Some(reference) = self.find_reference(key, state) {
                references.push(reference);
            } else if let Some(record) = state.base.find_record(state.boards.scope(), key) {
                records.push(record.clone());
            } else if let Some(index) = state.references.find_index(key) {
                tasks.push(index);
            } else {
                literals.push((key, source.change.content.created));
            }
        }
        coder.set_column(Column::Boards);
        for index in 0..self.counts[0][activity].code_count(coder, references.len()) {
            coder.check_input()?;
            self.code_reference(coder, references.get(index).copied().unwrap_or_default(), state, list)?;
        }
        let mut records = records.into_iter();
        for _ in 0..self.counts[2][activity].code_count(coder, records.len()) {
            coder.check_input()?;
            let record = self.code_record(coder, records.next(), state)?;
            list.push::<C>(
                record.slot.clone().key(),
                SlotHead { record: Some(record), ..SlotHead::default() },
            )?;
        }
        self.code_referenced_tasks(coder, (&tasks, activity), &state.references, list)?;
        coder.set_column(Column::NewIds);
        let literal_count = self.counts[1][activity].code_count(coder, literals.len());
        self.ids.start_segment(literal_count, std::mem::take(&mut self.is_first_segment) && is_last);
        for index in 0..literal_count {
            coder.check_input()?;
            self.code_literal(coder, literals.get(index).copied().unwrap_or_default(), state, list)?;
        }
        Ok(())
    }

    /// An estimate of the bytes allocated.
    pub fn get_memory_usage(&self) -> usize {
        self.ids.get_memory_usage()
    }

    fn code_expectations<C: Coder>(
        &mut self,
        coder: &mut C,
        (sources, is_last, is_coded): (&[SlotDifference<'_>], bool, &mut [bool]),
        SharedState { items, .. }: &mut SharedState,
        list: &mut KeyList,
    ) -> Result<(), DecodeError> {
        let get_id = |expectation: &Expectation| items.get_key(expectation.item).id;
        let range = code_range(
            coder,
            (sources, is_last),
            &mut self.expectations,
            get_id,
            &mut self.covered_counts[0],
        );
        let mut index = 0;
        for &Expectation { item, arrival } in &self.expectations.0[range] {
            let key = items.get_key(item);
            let is_met = C::IS_ENCODER && seek_key(sources, &mut index, key);
            if self.is_expectation_met[usize::from(arrival == Stamp::ZERO)].code(coder, is_met) {
                is_coded.get_mut(index).into_iter().for_each(|is_coded| *is_coded = true);
                list.push::<C>(key, SlotHead { item: Some(item), arrival, ..SlotHead::default() })?;
            }
        }
        Ok(())
    }

    /// `list` has the expected items. Returns the activity.
    fn code_base_slots<C: Coder>(
        &mut self,
        coder: &mut C,
        (sources, is_last, is_coded): (&[SlotDifference<'_>], bool, &mut [bool]),
        state: &mut SharedState,
        list: &mut KeyList,
    ) -> Result<usize, DecodeError> {
        let counts = &mut self.covered_counts[1];
        let range =
            code_range(coder, (sources, is_last), &mut self.base_slots, |base| base.slot.id_bytes(), counts);
        let base_slots = std::mem::take(&mut self.base_slots.0);
        let (mut source_index, mut changes) = (0, Vec::new());
        if C::IS_ENCODER {
            changes.extend(base_slots[range.clone()].iter().map(|base| {
                seek_key(sources, &mut source_index, base.slot.key())
                    && !std::mem::replace(&mut is_coded[source_index], true)
            }));
        }
        let activity =
            (changes.iter().filter(|&&is_changed| is_changed).count() * 15 / range.len().max(1)) as u32;
        let activity = match base_slots.len() {
            0 => ACTIVITY_COUNT - 1,
            _ => code_tree(
                coder,
                &mut self.activities,
                get_half_octave(activity, ACTIVITY_COUNT - 2) as u32,
                ACTIVITY_BITS,
            ) as usize,
        };
        let mut expected = 0..list.heads.len();
        for (index, BaseSlot { slot, tallies, is_unchanged }) in base_slots[range].iter().enumerate() {
            let class = SlotClass::from_tallies(*tallies);
            self.ranks[class as usize] += 1;
            let history =
                is_unchanged.map_or(usize::from(tallies.slice_count > 1), |flag| 2 + usize::from(flag));
            let rank_class = get_half_octave(self.ranks[class as usize], RANK_CLASS_COUNT - 1);
            let models = &mut self.is_changed[activity][class as usize];
            let is_expected = seek_listed_key(list, &mut expected, || slot.key());
            let is_changed =
                is_expected || models[history][rank_class].code(coder, changes.get(index) == Some(&true));
            // After priming has told whether a slot changes, only the model without that knowledge tells its pace.
            let prior = &mut models[usize::from(tallies.slice_count > 1)][rank_class];
            if is_unchanged.is_some() && !is_expected {
                prior.update(is_changed);
            }
            if !is_changed {
                continue;
            } else if !is_expected {
                let key = slot.key();
                let item = if class == SlotClass::Supply { None } else { state.items.find(key) };
                list.push::<C>(key, SlotHead { item, ..SlotHead::default() })?;
            }
            let head_index = if is_expected { expected.start } else { list.heads.len() - 1 };
            let head = &mut list.heads[head_index];
            (head.base, head.change_class) = (Some((slot.clone(), *tallies)), prior.get_class());
            if class == SlotClass::Hidden && head.item.is_none() {
                head.foreign_base = self.code_foreign_base(coder, slot.key(), state)?;
                if head.foreign_base.is_none() {
                    let find_record = || state.base.find_record(state.boards.scope(), slot.key()).cloned();
                    let source = C::IS_ENCODER.then(find_record).flatten();
                    if self.has_record.code(coder, source.is_some()) {
                        head.record = Some(self.code_record(coder, source, state)?);
                        coder.set_column(Column::Ranks);
                    }
                }
            }
        }
        self.base_slots.0 = base_slots;
        Ok(activity)
    }

    /// Codes the board on which the receiver shows the task `key`, if there is one, and returns that slot.
    fn code_foreign_base<C: Coder>(
        &mut self,
        coder: &mut C,
        key: ItemKey<'_>,
        state: &mut SharedState,
    ) -> Result<Option<(BoardIndex, crate::items::Slot)>, DecodeError> {
        let reference = if C::IS_ENCODER { self.find_reference(key, state) } else { None };
        if !self.has_foreign_base.code(coder, reference.is_some()) {
            return Ok(None);
        }
        let board = self.code_board(coder, reference.unwrap_or_default().board, state)?;
        let position = (board, state.boards.get_id(board));
        let index = state
            .base
            .find_task(position, key)
            .ok_or(DecodeError::Malformed("a slot refers to a task that the dictionary lacks"))?;
        Ok(Some((board, state.base.list_tasks(position)[index].clone())))
    }

    /// Codes the position of the receiver's record `source`, which only an encoder has.
    fn code_record<C: Coder>(
        &self,
        coder: &mut C,
        source: Option<(RecordPosition, ForwardingRecord)>,
        state: &mut SharedState,
    ) -> Result<ForwardingRecord, DecodeError> {
        let (position, record) = source.unzip();
        let RecordPosition { board, index, count } = position.unwrap_or_default();
        coder.set_column(Column::Boards);
        let board = self.code_board(coder, board, state)?;
        coder.set_column(Column::Ranks);
        if let Some(record) = record {
            return coder.code_index(index, count).map(|_| record);
        }
        let id = state.boards.get_id(board);
        let slots = state.base.list_records((board, id));
        Ok(ForwardingRecord::new(id, &slots[coder.code_index(0, slots.len())?]))
    }

    /// Codes the keys of the `tasks` at `indices`.
    fn code_referenced_tasks<C: Coder>(
        &mut self,
        coder: &mut C,
        (indices, activity): (&[usize], usize),
        tasks: &ReferencedTasks,
        list: &mut KeyList,
    ) -> Result<(), DecodeError> {
        let count =
            if tasks.len() == 0 { 0 } else { self.counts[3][activity].code_count(coder, indices.len()) };
        for position in 0..count {
            coder.check_input()?;
            let index = coder.code_index(indices.get(position).copied().unwrap_or(0), tasks.len())?;
            list.push::<C>(tasks.get_task(index).key(), SlotHead::default())?;
        }
        Ok(())
    }

    /// On an encoder, the slot on another board by which `key` can be named.
    fn find_reference(&self, key: ItemKey<'_>, state: &mut SharedState) -> Option<Reference> {
        let SharedState { base, boards, items, .. } = state;
        if let Some(item) = items.find(key) {
            let (board, list_index) = items.find_list(item);
            let index = items.get_list((board, list_index)).binary_search(&item).ok()?;
            return Some(Reference { board, list_index, index });
        }
        let id = base.dictionary.find_first_departure(key)?;
        let board = boards.scope().binary_search(&id).ok()? as BoardIndex;
        Some(Reference { board, list_index: LIST_COUNT, index: base.find_task((board, id), key)? })
    }

    fn code_board<C: Coder>(
        &self,
        coder: &mut C,
        board: BoardIndex,
        SharedState { boards, .. }: &mut SharedState,
    ) -> Result<BoardIndex, DecodeError> {
        let group = boards.find_group(Member::Board(self.board));
        let board = boards.code(coder, boards.get_id(board), group, BoardRole::TrimmedSlice)?;
        match (board as usize) < boards.scope().len() {
            true => Ok(board),
            false => Err(DecodeError::Malformed("a key refers to a board outside the scope")),
        }
    }

    fn code_reference<C: Coder>(
        &mut self,
        coder: &mut C,
        reference: Reference,
        state: &mut SharedState,
        list: &mut KeyList,
    ) -> Result<(), DecodeError> {
        const MISSING_SLOT: DecodeError =
            DecodeError::Malformed("a key refers to a slot that its board lacks");
        coder.set_column(Column::Boards);
        let board = self.code_board(coder, reference.board, state)?;
        coder.set_column(Column::Ranks);
        let SharedState { base, boards, items, .. } = state;
        let has_base = !self.base_slots.0.is_empty();
        let models = &mut self.list_indices[usize::from(board > self.board)][usize::from(has_base)];
        let list_index = code_tree(coder, models, reference.list_index as u32, 2) as usize;
        if list_index == LIST_COUNT {
            let tasks = base.list_tasks((board, boards.get_id(board)));
            let index = self.task_ranks[get_width(tasks.len() as u64, 7)].code_count(coder, reference.index);
            let slot = tasks.get(index).ok_or(MISSING_SLOT)?;
            list.push::<C>(
                slot.key(),
                SlotHead { foreign_base: Some((board, slot.clone())), ..SlotHead::default() },
            )?;
        } else {
            let candidates = items.get_list((board, list_index));
            let start = candidates.partition_point(|&item| items.get_key(item).id < &self.reference_id[..]);
            let (candidates, gap) = (&candidates[start..], reference.index.wrapping_sub(start));
            let models = &mut self.item_gaps[get_width(candidates.len() as u64, 11)];
            let gap = match candidates.len() {
                1 => 0,
                _ => {
                    models[get_width(self.reference_count as u64 / 2, 10).div_ceil(2)].code_count(coder, gap)
                }
            };
            let item = *candidates.get(gap).ok_or(MISSING_SLOT)?;
            list.push::<C>(items.get_key(item), SlotHead { item: Some(item), ..SlotHead::default() })?;
        }
        self.reference_count += 1;
        list.get_key(list.keys.len() - 1).id.clone_into(&mut self.reference_id);
        Ok(())
    }

    fn code_literal<C: Coder>(
        &mut self,
        coder: &mut C,
        (key, created): (ItemKey<'_>, Stamp),
        SharedState { boards, origins, stamps, .. }: &mut SharedState,
        list: &mut KeyList,
    ) -> Result<(), DecodeError> {
        coder.set_column(Column::NewIds);
        let (id, neighbors) = self.ids.code(coder, key.id)?;
        let birth = origins.code_birth(coder, key.birth, (self.board, &neighbors), boards)?;
        let origin =
            origins.code_created(coder, created, (birth, boards.get_id(self.board), &neighbors), stamps)?;
        list.push::<C>(
            ItemKey { id, birth },
            SlotHead { created: Some(origin.created), ..SlotHead::default() },
        )?;
        self.ids.record_origin(origin);
        Ok(())
    }
}

/// Codes how many more `elements` the segment of `sources` covers, advances `covered_count`, and returns their range.
fn code_range<'a, C: Coder, T>(
    coder: &mut C,
    (sources, is_last): (&[SlotDifference<'_>], bool),
    (elements, covered_count): &'a mut (Vec<T>, usize),
    get_id: impl Fn(&'a T) -> &'a [u8],
    counts: &mut NumberModel,
) -> Range<usize> {
    let remaining: &'a [T] = &elements[*covered_count..];
    let mut count = remaining.len();
    if !is_last && count > 0 {
        let is_covered =
            |element: &&'a T| sources.last().is_some_and(|last| get_id(element) <= last.change.id);
        count = counts.code_count(coder, remaining.iter().take_while(is_covered).count()).min(count);
    }
    *covered_count += count;
    *covered_count - count..*covered_count
}

/// Advances `index` to the first of `sources` whose key is at least `key`, and returns whether it is equal.
#[inline]
fn seek_key(sources: &[SlotDifference<'_>], index: &mut usize, key: ItemKey<'_>) -> bool {
    while let Some(source) = sources.get(*index) {
        match source.change.key().cmp(&key) {
            std::cmp::Ordering::Less => *index += 1,
            order => return order.is_eq(),
        }
    }
    false
}

/// Like [`seek_key`] for the ascending keys of `list` at `indices`.
#[inline]
fn seek_listed_key<'a>(
    list: &KeyList,
    indices: &mut Range<usize>,
    get_key: impl Fn() -> ItemKey<'a>,
) -> bool {
    while indices.start < indices.end {
        match list.get_key(indices.start).cmp(&get_key()) {
            std::cmp::Ordering::Less => indices.start += 1,
            order => return order.is_eq(),
        }
    }
    false
}
