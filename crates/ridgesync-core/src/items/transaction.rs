//! Checks a client's operations against the shown state, and folds them into one effect per slot.
//!
//! All operations of a transaction share one stamp, so stamps cannot order them. They run on drafts of the
//! items instead, and the slices hold the difference between the first and the last state.

use std::cell::OnceCell;
use std::collections::BTreeMap;

use super::draft::{Draft, check_limit};
use super::limits::{MAX_BOARD_COUNT, MAX_ID_LENGTH, MAX_OPERATION_COUNT, SizeLimits};
use super::reserved_names::DEPARTURE_FIELD;
use super::value::to_str;
use super::write_stamps::{CommitTime, WriteStamps};
use super::{
    Birth, BoardMap, Effect, ItemKey, ItemKind, Operation, OperationError, OperationFacts, SliceOperation,
    Slot, SlotData, Value, ValueRef, WriteTime,
};
use crate::{BoardId, Stamp};

/// The slices of a transaction with `stamp`, ascending by board. `stamp` must exceed every stamp in `boards`.
///
/// Every board that an operation names gets a slice, which is empty if the operations on it cancel out.
pub fn build_slices(
    boards: &BoardMap,
    operations: &[Operation],
    stamp: Stamp,
) -> Result<Vec<(BoardId, Vec<u8>)>, OperationError> {
    build_slices_at(boards, operations, stamp, stamp.seconds())
}

/// Like [`build_slices`], for an author whose wall clock reads `wall_s`. If `stamp` is ahead of that, each operation
/// gets a [`WriteTime`], so that a wrong clock does not decide conflicts on items that it never wrote.
pub fn build_slices_at(
    boards: &BoardMap,
    operations: &[Operation],
    stamp: Stamp,
    wall_s: u64,
) -> Result<Vec<(BoardId, Vec<u8>)>, OperationError> {
    build_slices_with_bounds(boards, operations, CommitTime::without_bounds(stamp, wall_s))
}

/// Like [`build_slices_at`], with the bounds of `time` on the stamps that other boards have.
pub(crate) fn build_slices_with_bounds(
    boards: &BoardMap,
    operations: &[Operation],
    time: CommitTime<'_>,
) -> Result<Vec<(BoardId, Vec<u8>)>, OperationError> {
    fold_operations(boards, operations, time, SizeLimits::Standard)
}

impl SizeLimits {
    /// Like [`build_slices`], under these limits.
    pub fn build_slices(
        self,
        boards: &BoardMap,
        operations: &[Operation],
        stamp: Stamp,
    ) -> Result<Vec<(BoardId, Vec<u8>)>, OperationError> {
        fold_operations(boards, operations, CommitTime::without_bounds(stamp, stamp.seconds()), self)
    }
}

fn fold_operations(
    boards: &BoardMap,
    operations: &[Operation],
    time: CommitTime<'_>,
    limits: SizeLimits,
) -> Result<Vec<(BoardId, Vec<u8>)>, OperationError> {
    if operations.is_empty() {
        return Err(OperationError::InvalidRequest("ops is empty: expected at least 1 operation".into()));
    }
    check_limit(operations.len(), MAX_OPERATION_COUNT, || "operation count".into())?;
    let mut slices: BTreeMap<BoardId, Vec<u8>> = BTreeMap::new();
    let marker_names = vec![OnceCell::new(); operations.len()];
    let mut transaction = Transaction { boards, time, items: Vec::new(), indices: BTreeMap::new() };
    for (index, operation) in operations.iter().enumerate() {
        let (board, id) = operation.target();
        if id.is_empty() {
            let message = format!("ops[{index}].item is \"\": expected an id of at least 1 byte");
            return Err(OperationError::InvalidRequest(message));
        }
        // A suffix can take the id of an existing item above the limit.
        if matches!(operation, Operation::Create { .. }) || transaction.find_item(board, id).is_none() {
            check_limit(id.len(), MAX_ID_LENGTH, || format!("ops[{index}].item length"))?;
        }
        slices.extend(operation.boards().map(|board| (board, Vec::new())));
        transaction.run_operation(operation, &marker_names[index])?;
    }
    check_limit(slices.len(), MAX_BOARD_COUNT, || "board count".into())?;
    let mut effects = Vec::with_capacity(transaction.items.len());
    let mut create_counts = BTreeMap::new();
    for mut item in std::mem::take(&mut transaction.items) {
        if limits == SizeLimits::Standard {
            item.draft.check_size()?;
        }
        transaction.fold_item(&mut item, &mut create_counts, &mut effects)?;
    }
    let mut effects: Vec<_> = effects.iter().collect();
    effects.sort_unstable_by_key(|(board, operation)| (*board, operation.key()));
    for (board, operation) in effects {
        operation.write(slices.entry(*board).or_default());
    }
    let length = slices.values().map(Vec::len).sum();
    check_limit(length, limits.get_max_transaction_length(), || "encoded transaction length".into())?;
    Ok(slices.into_iter().collect())
}

impl SlotData<'_> {
    /// If the task has left `board`, which holds this slot: the stamp that orders that among the departures of its namesakes, and
    /// the board that has it.
    pub(super) fn find_departure(&self, board: BoardId) -> Option<(Stamp, BoardId)> {
        let to = self.location()?.to_address().filter(|to| to.board != board)?;
        Some((to.stamp.max(self.content.get_stamp(DEPARTURE_FIELD).unwrap_or_default()), to.board))
    }
}

/// The state after the operations so far.
struct Transaction<'a> {
    boards: &'a BoardMap,
    time: CommitTime<'a>,
    items: Vec<OpenItem<'a>>,
    /// For each board and id that an operation has named, the index in `items` of the item that is there.
    indices: BTreeMap<(BoardId, &'a str), Option<usize>>,
}

/// An item that an operation has named.
struct OpenItem<'a> {
    /// The id without a suffix.
    id: &'a str,
    /// Its board and its slot before the transaction. `None` if the transaction created it.
    source: Option<(BoardId, &'a Slot)>,
    /// The board of `source`, or that of the create.
    first_board: BoardId,
    /// `None` if the transaction deleted it.
    board: Option<BoardId>,
    draft: Box<Draft<'a>>,
}

impl<'a> Transaction<'a> {
    /// `marker_name` owns the name of a reserved field that `operation` writes.
    fn run_operation(
        &mut self,
        operation: &'a Operation,
        marker_name: &'a OnceCell<Vec<u8>>,
    ) -> Result<(), OperationError> {
        let (board, id) = operation.target();
        match operation {
            Operation::Create { fields, counters, .. } => {
                if let Some(board) =
                    self.find_item(board, id).map(|_| board).or_else(|| self.follow_moves(board, id))
                {
                    return Err(OperationError::ItemExists { board, item: id.into() });
                }
                let mut draft = Box::new(Draft::new(id, self.time.stamp));
                for (name, value) in fields {
                    draft.set_field(name, value.as_ref())?;
                }
                for (name, value) in counters {
                    draft.create_counter(name, *value)?;
                }
                self.indices.insert((board, id), Some(self.items.len()));
                self.items.push(OpenItem { id, source: None, first_board: board, board: Some(board), draft });
            }
            Operation::Set { fields, .. } => {
                let index = self.get_item(board, id, None)?;
                for (name, value) in fields {
                    self.items[index]
                        .draft
                        .set_field(name, value.as_ref().map_or(ValueRef::Null, Value::as_ref))?;
                }
            }
            Operation::Add { counter, delta, .. } => {
                let index = self.get_item(board, id, Some(ItemKind::Supply))?;
                self.items[index].draft.add_to_counter(counter, *delta, marker_name)?;
            }
            Operation::Move { to, .. } => {
                let index = self.get_item(board, id, Some(ItemKind::Task))?;
                if *to == board {
                    return Ok(());
                }
                // The destination shows a task without its suffix. Later operations may name it either way.
                let names = [id, self.items[index].id];
                if let Some(name) = names.into_iter().find(|name| self.find_item(*to, name).is_some()) {
                    return Err(OperationError::ItemExists { board: *to, item: name.into() });
                }
                self.remove_item(index, board, id);
                self.indices.extend(names.map(|name| ((*to, name), Some(index))));
                self.items[index].board = Some(*to);
            }
            Operation::Delete { .. } => {
                let index = self.get_item(board, id, None)?;
                self.remove_item(index, board, id);
            }
        }
        Ok(())
    }

    /// The index of the shown or pending item `id` on `board`.
    fn find_item(&mut self, board: BoardId, id: &'a str) -> Option<usize> {
        let index = *self.indices.entry((board, id)).or_insert_with(|| {
            let slot = self.boards.get(&board)?.get_slot(id.as_bytes())?;
            let draft = Box::new(Draft::from_slot(id, self.time.stamp, slot));
            let source = Some((board, slot));
            self.items.push(OpenItem {
                id: to_str(slot.id_bytes()),
                source,
                first_board: board,
                board: Some(board),
                draft,
            });
            Some(self.items.len() - 1)
        });
        index.filter(|&index| self.items[index].board == Some(board))
    }

    fn get_item(
        &mut self,
        board: BoardId,
        id: &'a str,
        kind: Option<ItemKind>,
    ) -> Result<usize, OperationError> {
        let Some(index) = self.find_item(board, id) else {
            return Err(OperationError::ItemNotFound { board, item: id.into() });
        };
        match kind.filter(|&kind| kind != self.items[index].draft.kind()) {
            None => Ok(index),
            Some(kind) => {
                let expected = if kind == ItemKind::Task { "task" } else { "supply" };
                Err(OperationError::WrongItemKind { board, item: id.into(), expected })
            }
        }
    }

    /// If that frees an id, the earliest item with that id and a suffix gets it. Later operations may name it either way.
    fn remove_item(&mut self, index: usize, board: BoardId, id: &'a str) {
        self.indices.insert((board, id), None);
        self.items[index].board = None;
        let (boards, key_id) = (self.boards, self.items[index].id);
        let slots = boards.get(&board).into_iter().flat_map(|state| state.slots_with_id(key_id.as_bytes()));
        let mut suffixed: Vec<_> = slots.filter(|slot| slot.has_suffix()).collect();
        if !suffixed.is_empty() && self.find_item(board, key_id).is_none() {
            suffixed.sort_by_key(|slot| slot.get_arrival_stamp());
            let successor = suffixed.into_iter().find_map(|slot| self.find_item(board, slot.id()));
            self.indices.insert((board, key_id), successor);
        }
    }

    /// Follows each task with `id` that was on `start`, through the boards stored here, to a board that has it.
    fn follow_moves(&mut self, start: BoardId, id: &'a str) -> Option<BoardId> {
        let boards = self.boards;
        boards.get(&start)?.slots_with_id(id.as_bytes()).find_map(|mut slot| {
            let (mut board, mut previous_stamp) = (start, None);
            while !slot.is_located() {
                let address = slot.parse().location()?.to_address()?;
                if previous_stamp.replace(address.stamp) >= Some(address.stamp) {
                    return None;
                }
                (board, slot) = (address.board, boards.get(&address.board)?.get_slot_by_key(slot.key())?);
            }
            self.find_item(board, slot.id());
            let is_source =
                |item: &&OpenItem<'_>| item.source.is_some_and(|(_, other)| std::ptr::eq(other, slot));
            self.items.iter().rev().find(is_source)?.board.filter(|&board| board != start)
        })
    }

    /// Appends the effects of the transaction on the slots of `item`. `create_counts` counts the creates so far, by their board and
    /// the key of the first with their id.
    fn fold_item(
        &self,
        item: &mut OpenItem<'a>,
        create_counts: &mut BTreeMap<(BoardId, ItemKey<'a>), u32>,
        effects: &mut Vec<(BoardId, SliceOperation<'a>)>,
    ) -> Result<(), OperationError> {
        let mut stamps = self.choose_stamps(item);
        if let Some(stamp) = self.choose_departure_stamp(item, stamps.stamp) {
            item.draft.write_departure_marker();
            stamps.set_field_stamp(DEPARTURE_FIELD, stamp);
        }
        let (item, stamp) = (&*item, stamps.stamp);
        let draft = &item.draft;
        let time = self.time.is_ahead().then_some(WriteTime { wall_s: self.time.wall_s, stamp });
        let mut add_effect = |board: BoardId, key: ItemKey<'a>, effect: Effect<'a>| {
            let stated_count = match (&effect, self.get_slot(board, key)) {
                (Effect::Update { .. }, _) => None,
                (_, slot) => {
                    slot.map_or(Some(0), |slot| (!slot.is_due()).then(|| slot.tallies().slice_count))
                }
            };
            let has_incarnation = key.birth.is_untranslated() && !effect.is_plain_delete();
            let incarnation = if has_incarnation { draft.incarnation } else { Stamp::ZERO };
            let own_slot = item.source.filter(|(source, _)| *source == board).map(|(_, slot)| slot);
            let provisional = own_slot.filter(|slot| slot.is_provisional(board)).map(Slot::parse);
            let ended_move = match item.board == Some(board) {
                true => provisional.as_ref().and_then(SlotData::location).map(|key| key.stamp),
                false => own_slot.and_then(|slot| slot.parse().find_winning_move(board)),
            };
            // A slot that has merged two tasks has no arrival of its own. Release 0.3 has left no mark of a merge, only a
            // second arrival. The values of a move identify its task.
            let is_move = item.board.is_some_and(|target| target != board);
            let is_merged =
                |slot: SlotData<'_>| slot.has_merged_items() || (slot.tallies.task_balance > 1 && !is_move);
            let facts = (!provisional.is_some_and(is_merged)).then(|| OperationFacts {
                has_suffix: item.source.is_some_and(|(_, slot)| slot.has_suffix()),
                ended_move: ended_move.unwrap_or_default(),
            });
            effects.push((
                board,
                SliceOperation {
                    item: key.id,
                    birth: key.birth,
                    incarnation,
                    stated_count,
                    time,
                    field_stamps: stamps.fields.clone(),
                    dot: None,
                    facts,
                    effect,
                },
            ));
        };
        if let Some((source, slot)) = item.source {
            let key = slot.key();
            match item.board {
                None => add_effect(source, key, draft.to_delete(&stamps)?),
                Some(board) if board == source => {
                    draft.to_update()?.into_iter().for_each(|effect| add_effect(board, key, effect));
                }
                Some(board) => {
                    let [departure, arrival] = draft.to_move(board, &stamps);
                    add_effect(source, key, departure);
                    add_effect(board, key, arrival);
                }
            }
        } else if let Some(board) = item.board {
            let key = self.choose_key(item.first_board, item.id, draft.kind());
            // The transaction can create an id again after it has moved the first task away.
            let create_count = create_counts.entry((item.first_board, key)).or_default();
            let key =
                ItemKey { birth: key.birth.with_generation(key.birth.generation() + *create_count), ..key };
            *create_count += 1;
            add_effect(board, key, draft.to_create()?);
            if board != item.first_board {
                add_effect(item.first_board, key, draft.to_first_departure(board, &stamps));
            }
        }
        Ok(())
    }

    fn choose_stamps(&self, item: &OpenItem<'a>) -> WriteStamps<'a> {
        match item.source {
            _ if !self.time.is_ahead() => WriteStamps::from_stamp(self.time.stamp),
            None => WriteStamps::from_stamp(self.time.follow_stamp(Stamp::ZERO)),
            Some((board, slot)) => {
                self.time.choose_item_stamps((board, &slot.parse()), &item.draft, item.board != Some(board))
            }
        }
    }

    /// The stamp of a [`DEPARTURE_FIELD`], if `item` moves with `move_stamp`, and a namesake has left its board with a later one.
    fn choose_departure_stamp(&self, item: &OpenItem<'a>, move_stamp: Stamp) -> Option<Stamp> {
        let (board, own_slot) = (item.first_board, item.source.map(|(_, slot)| slot));
        let is_untranslated = own_slot.is_some_and(|slot| slot.key().birth.is_untranslated());
        if !self.time.is_ahead() || item.board.is_none_or(|to| to == board) || is_untranslated {
            return None;
        }
        let slots = self.boards.get(&board)?.slots_with_id(item.id.as_bytes());
        let namesakes = slots.filter(|slot| own_slot.is_none_or(|own| own.key() != slot.key()));
        let latest =
            namesakes.filter_map(|slot| slot.parse().find_departure(board)).map(|(stamp, _)| stamp).max()?;
        let own_stamp = own_slot.and_then(|slot| slot.parse().content.get_stamp(DEPARTURE_FIELD));
        (latest >= move_stamp.max(own_stamp.unwrap_or_default())).then(|| self.time.follow_stamp(latest))
    }

    fn get_slot(&self, board: BoardId, key: ItemKey<'_>) -> Option<&'a Slot> {
        self.boards.get(&board)?.get_slot_by_key(key)
    }

    /// The key of a new item. Every device that has seen the same earlier creates on `board` chooses the same one.
    fn choose_key(&self, board: BoardId, id: &'a str, kind: ItemKind) -> ItemKey<'a> {
        let first = match kind {
            ItemKind::Task => Birth::Task { board, generation: 0 },
            ItemKind::Supply => Birth::Supply { generation: 0 },
        };
        let slots = self.boards.get(&board).into_iter().flat_map(|state| state.slots_with_id(id.as_bytes()));
        let earlier = slots
            .map(|slot| slot.key().birth)
            .filter(|birth| birth.with_generation(0) == first && !birth.is_from_earlier_release());
        let generation = earlier.last().map_or(0, |birth| birth.generation().wrapping_add(1));
        ItemKey { id: id.as_bytes(), birth: first.with_generation(generation) }
    }
}
