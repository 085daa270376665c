//! Checks a client's operations against the shown state, and folds them into one effect per slot.
//!
//! All operations of a transaction share one stamp, so stamps cannot order them. They run on drafts of the
//! items instead, and the slices hold the difference between the first and the last state.

use std::collections::BTreeMap;

use smallvec::SmallVec;

use super::draft::{Draft, check_limit};
use super::limits::{MAX_BOARD_COUNT, MAX_ID_LENGTH, MAX_OPERATION_COUNT, MAX_TRANSACTION_LENGTH};
use super::{BoardMap, Effect, ItemKind, Operation, OperationError, SliceOperation, Slot, Value, ValueRef};
use crate::{BoardId, Stamp};

/// The slices of a transaction with `stamp`, ascending by board. `stamp` must exceed every stamp in `boards`.
///
/// Every board that an operation names gets a slice, which is empty if the operations on it cancel out.
pub fn build_slices(
    boards: &BoardMap,
    operations: &[Operation],
    stamp: Stamp,
) -> Result<Vec<(BoardId, Vec<u8>)>, OperationError> {
    if operations.is_empty() {
        return Err(OperationError::InvalidRequest("ops is empty: expected at least 1 operation".into()));
    }
    check_limit(operations.len(), MAX_OPERATION_COUNT, || "operation count".into())?;
    let mut slices: BTreeMap<BoardId, Vec<u8>> = BTreeMap::new();
    let mut items: BTreeMap<&str, ItemTransaction<'_>> = BTreeMap::new();
    for (index, operation) in operations.iter().enumerate() {
        let id = operation.target().1;
        if id.is_empty() {
            let message = format!("ops[{index}].item is \"\": expected an id of at least 1 byte");
            return Err(OperationError::InvalidRequest(message));
        }
        check_limit(id.len(), MAX_ID_LENGTH, || format!("ops[{index}].item length"))?;
        slices.extend(operation.boards().map(|board| (board, Vec::new())));
        let create_transaction = || ItemTransaction { boards, id, stamp, copies: SmallVec::new() };
        items.entry(id).or_insert_with(create_transaction).run_operation(operation)?;
    }
    check_limit(slices.len(), MAX_BOARD_COUNT, || "board count".into())?;
    for item in items.values() {
        for copy in &item.copies {
            if let Some(operation) = item.fold_copy(copy)? {
                operation.write(slices.entry(copy.board).or_default());
            }
        }
    }
    let length = slices.values().map(Vec::len).sum();
    check_limit(length, MAX_TRANSACTION_LENGTH, || "encoded transaction length".into())?;
    Ok(slices.into_iter().collect())
}

/// The operations of a transaction on one item id.
struct ItemTransaction<'a> {
    boards: &'a BoardMap,
    id: &'a str,
    stamp: Stamp,
    copies: SmallVec<[BoardCopy<'a>; 1]>,
}

/// The item on one board that the transaction has named.
struct BoardCopy<'a> {
    board: BoardId,
    /// The slot before the transaction.
    slot: Option<&'a Slot>,
    /// What the board shows after the operations so far.
    draft: Option<Box<Draft<'a>>>,
}

impl<'a> ItemTransaction<'a> {
    fn run_operation(&mut self, operation: &'a Operation) -> Result<(), OperationError> {
        let (board, id) = operation.target();
        match operation {
            Operation::Create { fields, counters, .. } => {
                if let Some(board) = self.follow_moves(board) {
                    return Err(OperationError::ItemExists { board, item: id.into() });
                }
                let mut draft = Draft::new(id, self.stamp);
                for (name, value) in fields {
                    draft.set_field(name, value.as_ref())?;
                }
                for (name, value) in counters {
                    draft.add_to_counter(name, *value)?;
                }
                self.open_copy(board).draft = Some(Box::new(draft));
            }
            Operation::Set { fields, .. } => {
                let draft = self.get_draft(board, None)?;
                for (name, value) in fields {
                    draft.set_field(name, value.as_ref().map_or(ValueRef::Null, Value::as_ref))?;
                }
            }
            Operation::Add { counter, delta, .. } => {
                self.get_draft(board, Some(ItemKind::Supply))?.add_to_counter(counter, *delta)?;
            }
            Operation::Move { to, .. } => {
                self.get_draft(board, Some(ItemKind::Task))?;
                let mut draft = self.open_copy(board).draft.take().expect("get_draft found the draft");
                let destination = self.open_copy(*to);
                if destination.draft.take().is_some_and(|duplicate| !draft.merge_duplicate(*duplicate)) {
                    return Err(OperationError::ItemExists { board: *to, item: id.into() });
                }
                destination.draft = Some(draft);
            }
            Operation::Delete { .. } => {
                self.get_draft(board, None)?;
                self.open_copy(board).draft = None;
            }
        }
        Ok(())
    }

    fn get_slot(&self, board: BoardId) -> Option<&'a Slot> {
        self.boards.get(&board)?.get_slot(self.id.as_bytes())
    }

    fn open_copy(&mut self, board: BoardId) -> &mut BoardCopy<'a> {
        let index = self.copies.iter().position(|copy| copy.board == board).unwrap_or_else(|| {
            let slot = self.get_slot(board);
            let draft = (slot.filter(|slot| slot.shown_kind().is_some()))
                .map(|slot| Box::new(Draft::from_slot(self.id, self.stamp, board, slot)));
            self.copies.push(BoardCopy { board, slot, draft });
            self.copies.len() - 1
        });
        &mut self.copies[index]
    }

    fn get_draft(
        &mut self,
        board: BoardId,
        kind: Option<ItemKind>,
    ) -> Result<&mut Draft<'a>, OperationError> {
        let id = self.id;
        let Some(draft) = &mut self.open_copy(board).draft else {
            return Err(OperationError::ItemNotFound { board, item: id.into() });
        };
        match kind.filter(|&kind| kind != draft.kind()) {
            None => Ok(draft),
            Some(kind) => {
                let expected = if kind == ItemKind::Task { "task" } else { "supply" };
                Err(OperationError::WrongItemKind { board, item: id.into(), expected })
            }
        }
    }

    /// Follows the item's moves from `board`, through the boards stored here, to one that shows it.
    fn follow_moves(&self, mut board: BoardId) -> Option<BoardId> {
        let mut previous_stamp = None;
        loop {
            let copy = self.copies.iter().find(|copy| copy.board == board);
            if copy.is_some_and(|copy| copy.draft.is_some()) {
                return Some(board);
            }
            let location = self.get_slot(board)?.parse().location()?;
            if location.board? == board {
                return if copy.is_some() { self.find_destination(board) } else { Some(board) };
            }
            if previous_stamp.replace(location.stamp) >= Some(location.stamp) {
                return None;
            }
            board = location.board?;
        }
    }

    /// The board that now shows what `origin` showed before the transaction, or else a new item with its id.
    fn find_destination(&self, origin: BoardId) -> Option<BoardId> {
        let find_board = |predicate: &dyn Fn(&Draft<'_>) -> bool| {
            self.copies
                .iter()
                .find(|copy| copy.draft.as_deref().is_some_and(predicate))
                .map(|copy| copy.board)
        };
        find_board(&|draft| draft.origins.contains(&origin))
            .or_else(|| find_board(&|draft| draft.origins.is_empty()))
    }

    fn fold_copy(&self, copy: &BoardCopy<'a>) -> Result<Option<SliceOperation<'a>>, OperationError> {
        let slice_count = copy.slot.map_or(0, |slot| slot.tallies().slice_count);
        let mut stated_count = Some(slice_count).filter(|_| !copy.slot.is_some_and(Slot::is_due));
        let (incarnation, effect) = match (&copy.draft, copy.slot.and_then(Slot::shown_kind)) {
            (None, None) => return Ok(None),
            (None, Some(kind)) => match self.find_destination(copy.board) {
                Some(to) => (Stamp(0), Effect::MoveOut { to }),
                None => (Stamp(0), Effect::Delete { is_supply: kind == ItemKind::Supply }),
            },
            (Some(draft), _) => {
                draft.check_size()?;
                if draft.origins.is_empty() {
                    let (incarnation, is_stated) = self.choose_incarnation(copy);
                    stated_count = stated_count.filter(|_| is_stated);
                    (incarnation, draft.to_create())
                } else if draft.origins[..] == [copy.board] {
                    stated_count = None;
                    let Some(update) = draft.to_update()? else { return Ok(None) };
                    update
                } else {
                    draft.to_move_in(copy.board, copy.slot)
                }
            }
        };
        Ok(Some(SliceOperation { item: self.id.as_bytes(), incarnation, stated_count, effect }))
    }

    /// The incarnation of a create on `copy`, and whether no other board needs to learn of it.
    fn choose_incarnation(&self, copy: &BoardCopy<'_>) -> (Stamp, bool) {
        let previous = copy.slot.map(Slot::parse).unwrap_or_default();
        let is_replacement = self.copies.iter().any(|copy| copy.slot.and_then(Slot::shown_kind).is_some());
        // On another board that held the id, it may live on, or have been created anew since.
        let is_shared = previous.names_other_board(copy.board);
        if is_shared || is_replacement {
            return (self.stamp, !is_shared);
        }
        // Concurrent creates after the same delete choose the same incarnation, so they merge.
        (previous.location().map_or(Stamp(0), |deletion| deletion.stamp), true)
    }
}
