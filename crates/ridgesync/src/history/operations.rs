//! Reads an entry's slices as the operations that a client would have sent.

use std::collections::{BTreeMap, HashMap, HashSet};

use ridgesync_core::items::{
    Amount, Birth, Effect, Field, ItemKey, Operation, SliceOperation, Slot, StampedField, find_wall_s,
    is_operation_marker, parse_slice,
};
use ridgesync_core::{BoardId, EntryRef, View};

use super::lineage::SlotKey;
use super::types::{HistoryChange, MAX_OTHER_OPERATION_COUNT};

/// The source board of each move of one entry, by destination, item id and birth.
pub(super) type MoveSources<'a> = HashMap<(BoardId, &'a [u8], Birth), BoardId>;

/// The names of the board properties that hold the fingerprints of a closing start with this.
const FINGERPRINTS_PREFIX: &[u8] = b"closed items ";

/// The operations of `entry` on the boards that satisfy `is_board_selected`. Repairs are not edits.
pub(super) fn list_edits<'a>(
    entry: EntryRef<'a>,
    is_board_selected: impl Fn(BoardId) -> bool,
) -> impl Iterator<Item = (BoardId, SliceOperation<'a>)> {
    let slices = entry.slices().filter(move |(board, _)| is_board_selected(*board));
    let operations =
        slices.flat_map(|(board, slice)| parse_slice(slice).map(move |operation| (board, operation)));
    operations.filter(move |(_, operation)| {
        !operation.effect.is_maintenance()
            && !is_substitute_create(operation)
            && !is_substitute_update(entry, operation)
    })
}

/// Whether an archive of release 0.4 wrote `operation` in place of a written-off value. A client's operation has a time only
/// if its clock is behind the stamp of `entry` or it writes the preceding stamp, and never writes a stamp from before that time.
fn is_substitute_update(entry: EntryRef<'_>, operation: &SliceOperation<'_>) -> bool {
    matches!(operation.effect, Effect::Update { .. })
        && operation.time.is_some_and(|time| {
            let is_preceding = entry.stamp.to_bits().checked_sub(1) == Some(time.stamp.to_bits());
            (time.wall_s >= entry.stamp.seconds() && !is_preceding) || time.stamp.seconds() < time.wall_s
        })
}

/// Whether an archive wrote `operation` in place of a written-off create. Its stamp is below that of any clock.
fn is_substitute_create(operation: &SliceOperation<'_>) -> bool {
    matches!(operation.effect, Effect::Create { .. })
        && operation.time.is_some_and(|time| time.stamp.seconds() == 0 && time.wall_s > 0)
}

/// The hash of every translated birth, since a provisional slot does not tell which one its task has.
pub(super) const TRANSLATED_BIRTH_HASH: u16 = 0;

pub(super) fn hash_birth(birth: Birth) -> u16 {
    if birth.is_translated() { TRANSLATED_BIRTH_HASH } else { birth.compute_hash() as u16 }
}

/// The fields that the author of a move showed, with the stamps of their writes.
pub(super) fn list_moved_fields<'a, 'b>(operation: &'b SliceOperation<'a>) -> &'b [StampedField<'a>] {
    if let Effect::MoveIn { content } = &operation.effect { &content.fields } else { &[] }
}

/// The other board, if `operation` on `board` is half of a move. A trimmed entry can lack the source. `sources`
/// is filled at the first need, and belongs to `entry`.
pub(super) fn find_linked_board<'a>(
    entry: EntryRef<'a>,
    board: BoardId,
    operation: &SliceOperation<'a>,
    sources: &mut Option<MoveSources<'a>>,
) -> Option<BoardId> {
    let list_sources = || {
        let sources = list_edits(entry, |_| true).filter_map(|(source, operation)| match operation.effect {
            Effect::MoveOut { to, .. } => Some(((to, operation.item, operation.birth), source)),
            _ => None,
        });
        sources.collect()
    };
    match operation.effect {
        Effect::MoveOut { to, .. } => Some(to),
        Effect::MoveIn { .. } => {
            sources.get_or_insert_with(list_sources).get(&(board, operation.item, operation.birth)).copied()
        }
        _ => None,
    }
}

/// Describes the edits of `entry` on the active boards of `view`. Those that satisfy `is_selected` are its `ops`.
/// Also returns the slot that each of those changes.
pub(super) fn describe_entry(
    view: &View,
    entry: EntryRef<'_>,
    is_selected: impl Fn(BoardId, &SliceOperation<'_>) -> bool,
) -> (HistoryChange, Vec<SlotKey>) {
    let (ops, others) = list_operations(view, entry, is_selected);
    build_change(entry, ops, others.operations, others.count)
}

/// The edits of `entry` on the active boards of `view` that satisfy `is_selected`, with their slots, and the others.
pub(super) fn list_operations(
    view: &View,
    entry: EntryRef<'_>,
    is_selected: impl Fn(BoardId, &SliceOperation<'_>) -> bool,
) -> (Vec<(Operation, SlotKey)>, OperationList) {
    let is_active = |board| view.boards().contains_key(&board);
    let (mut ops, mut other_ops) =
        (OperationList::new(usize::MAX), OperationList::new(MAX_OTHER_OPERATION_COUNT));
    let (mut sources, mut successions, mut slots) = (None, None, Vec::new());
    for (board, operation) in list_edits(entry, is_active) {
        let linked_board = find_linked_board(entry, board, &operation, &mut sources);
        let is_omitted = match operation.effect {
            // The destination's half describes the move, unless this device does not store that board.
            Effect::MoveOut { to, .. } => is_active(to),
            Effect::Delete { .. } if operation.birth == Birth::Unknown => {
                successions.get_or_insert_with(|| list_successions(entry)).contains(&(board, operation.item))
            }
            _ => false,
        };
        if !is_omitted {
            let output = if is_selected(board, &operation) { &mut ops } else { &mut other_ops };
            push_operations(view, entry, board, linked_board, &operation, output);
            slots.resize_with(ops.count, || (board, operation.birth));
        }
    }
    (ops.operations.into_iter().zip(slots).collect(), other_ops)
}

/// The source and the id of each move in `entry` that may give its task a birth, and so delete the slot without one.
fn list_successions(entry: EntryRef<'_>) -> HashSet<(BoardId, &[u8])> {
    list_edits(entry, |_| true)
        .filter(|(board, edit)| {
            matches!(edit.effect, Effect::MoveOut { .. }) && edit.birth.is_successor_on(*board)
        })
        .map(|(board, edit)| (board, edit.item))
        .collect()
}

/// The change of `entry` with these operations, and the slot of each of its `ops`.
pub(super) fn build_change(
    entry: EntryRef<'_>,
    mut ops: Vec<(Operation, SlotKey)>,
    other_ops: Vec<Operation>,
    other_op_count: usize,
) -> (HistoryChange, Vec<SlotKey>) {
    // An item must leave its board before another with its id is created there.
    let deletes = ops.iter().filter(|(operation, _)| matches!(operation, Operation::Delete { .. }));
    let deleted: HashSet<SlotKey> = deletes.map(|(_, slot)| *slot).collect();
    ops.sort_by_key(|(operation, slot)| match operation {
        _ if deleted.contains(slot) => 0,
        Operation::Move { .. } => 1,
        _ => 2,
    });
    let (ops, slots) = ops.into_iter().unzip();
    let change = HistoryChange {
        transaction: entry.dot,
        stamp: entry.stamp,
        device: entry.dot.writer.device(),
        device_name: None,
        changed_at_s: find_wall_s(entry),
        ops,
        board_ops: Vec::new(),
        other_ops,
        other_op_count,
        lost: Vec::new(),
        is_loss_undetermined: false,
    };
    (change, slots)
}

/// Counts operations, and builds only the first `max_length`, since an import has thousands in one entry.
pub(super) struct OperationList {
    pub operations: Vec<Operation>,
    pub count: usize,
    max_length: usize,
}

impl OperationList {
    fn new(max_length: usize) -> Self {
        Self { operations: Vec::new(), count: 0, max_length }
    }

    fn push_with(&mut self, build_operation: impl FnOnce() -> Operation) {
        self.count += 1;
        if self.count <= self.max_length {
            self.operations.push(build_operation());
        }
    }
}

/// The id under which the author of `operation` showed its item on `board`.
///
/// Releases before 0.6 did not record that. Their operations get the suffix, which names the birth, wherever the id alone could
/// mean another item.
fn find_shown_id(view: &View, board: BoardId, operation: &SliceOperation<'_>) -> String {
    let has_suffix = operation
        .facts
        .map_or_else(|| is_id_ambiguous(view, board, operation.key()), |facts| facts.has_suffix);
    let id = copy_text(operation.item);
    let format_suffix = || {
        let slot = view.boards().get(&board).and_then(|slots| slots.get_slot_by_key(operation.key()));
        slot.map_or_else(|| operation.birth.format_suffix(), |slot| slot.format_suffix())
    };
    if has_suffix { id + &format_suffix() } else { id }
}

/// Whether `board` does not show the item `key` under its id, and can have had it together with another item of that id. Items
/// of one kind that were created there, and never came back, have followed each other.
fn is_id_ambiguous(view: &View, board: BoardId, key: ItemKey<'_>) -> bool {
    let Some(state) = view.boards().get(&board) else { return false };
    if let Some(slot) = state.get_slot_by_key(key).filter(|slot| slot.is_located()) {
        return slot.id().as_bytes() != key.id;
    }
    let is_in_sequence = |slot: &Slot| {
        let data = slot.parse();
        let has_returned =
            || data.locations.iter().any(|key| key.board == Some(board) && key.stamp > data.content.created);
        data.birth.with_generation(0) == key.birth.with_generation(0)
            && data.birth.board().is_none_or(|first| first == board)
            && !has_returned()
    };
    state.slots_with_id(key.id).any(|slot| slot.key() != key)
        && !state.slots_with_id(key.id).all(is_in_sequence)
}

fn push_operations(
    view: &View,
    entry: EntryRef<'_>,
    board: BoardId,
    linked_board: Option<BoardId>,
    operation: &SliceOperation<'_>,
    output: &mut OperationList,
) {
    // An author cannot create or move an item to a board that shows its id.
    let is_arrival = matches!(operation.effect, Effect::Create { .. } | Effect::MoveIn { .. });
    let item = || if is_arrival { copy_text(operation.item) } else { find_shown_id(view, board, operation) };
    let (mut written_fields, mut additions): (Vec<Field<'_>>, &[Amount<'_>]) = (Vec::new(), &[]);
    if let Effect::Create { deltas, .. } = &operation.effect {
        additions = deltas;
    }
    match &operation.effect {
        Effect::Create { fields, counters, .. } => output.push_with(|| {
            let fields =
                fields.iter().filter_map(|field| Some((copy_text(field.name), field.value.to_value()?)));
            let counters = counters.iter().map(|counter| (copy_text(counter.name), counter.value)).collect();
            Operation::Create { board, item: item(), fields: fields.collect(), counters }
        }),
        Effect::Update { fields, deltas } | Effect::Delete { fields, deltas, .. } => {
            (written_fields, additions) = (fields.to_vec(), deltas)
        }
        Effect::MoveOut { to, .. } => output.push_with(|| Operation::Move { board, item: item(), to: *to }),
        Effect::MoveIn { .. } => {
            let source = linked_board.unwrap_or(board);
            output.push_with(|| Operation::Move {
                board: source,
                item: find_shown_id(view, source, operation),
                to: board,
            });
            let fields =
                list_moved_fields(operation).iter().filter(|field| operation.has_written(field, entry.stamp));
            written_fields = fields.map(|field| Field { name: field.name, value: field.value }).collect();
        }
        Effect::Repair { content, .. } if operation.effect.is_delete() => {
            written_fields =
                content.fields.iter().map(|field| Field { name: field.name, value: field.value }).collect();
        }
        Effect::Repair { .. } => {}
    }
    written_fields
        .retain(|field| !(operation.item.is_empty() && field.name.starts_with(FINGERPRINTS_PREFIX)));
    written_fields.retain(|field| !is_operation_marker(field.name));
    if !written_fields.is_empty() {
        let fields = written_fields.iter().map(|field| (copy_text(field.name), field.value.to_value()));
        output.push_with(|| Operation::Set { board, item: item(), fields: BTreeMap::from_iter(fields) });
    }
    for &Amount { name, value } in additions {
        output.push_with(|| Operation::Add { board, item: item(), counter: copy_text(name), delta: value });
    }
    if operation.effect.is_delete() {
        output.push_with(|| Operation::Delete { board, item: item() });
    }
}

pub(super) fn copy_text(bytes: &[u8]) -> String {
    String::from_utf8_lossy(bytes).into_owned()
}
