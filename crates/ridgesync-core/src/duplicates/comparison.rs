//! Decides whether two entries with one request hash come from the same request. A client that was restored with its device
//! can use a `request_id` again for other operations.

use std::collections::{BTreeMap, BTreeSet};

use crate::items::{
    Birth, BoardUpdate, Effect, Operation, SliceOperation, Value, ValueRef, is_operation_marker, parse_slice,
    select_repeated_part, strip_suffix,
};
use crate::{BoardId, EntryRef, Stamp};

/// A part of a request that does not depend on the state in which it is committed.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Argument<'a> {
    Field(&'a [u8], ValueRef<'a>),
    InitialCount(&'a [u8], i64),
    Addition(BoardId, &'a [u8], i64),
    Create(BoardId),
    Move(BoardId),
    Delete,
}

/// Whether the whole entries `left` and `right` write the same values to the same ids, and either on the same boards or to the
/// same items. Between two commits, another item can take an id, and a task can move.
pub(crate) fn is_same_request(left: EntryRef<'_>, right: EntryRef<'_>) -> bool {
    let has_same_boards = left.slices().map(|(board, _)| board).eq(right.slices().map(|(board, _)| board));
    collect_arguments(left) == collect_arguments(right)
        && (has_same_boards
            || Some(collect_items(left))
                .is_some_and(|items| !items.is_empty() && items == collect_items(right)))
}

/// Whether a request with `operations` can have committed `entry`, which may be trimmed.
pub(crate) fn may_come_from(entry: EntryRef<'_>, operations: &[Operation]) -> bool {
    let mut operations_by_stem = BTreeMap::<_, Vec<&Operation>>::new();
    for operation in operations {
        operations_by_stem.entry(find_stem(operation.target().1.as_bytes())).or_default().push(operation);
    }
    collect_arguments(entry).iter().all(|(stem, argument)| {
        match operations_by_stem.get(stem).map(Vec::as_slice) {
            Some([operation]) => may_cause(operation, argument),
            // The entry has the combined effect of several operations.
            named => named.is_some(),
        }
    })
}

/// Whether `operation` can give its item `argument`.
fn may_cause(operation: &Operation, argument: &Argument<'_>) -> bool {
    let is_field =
        |name: &String, value: &Value| *argument == Argument::Field(name.as_bytes(), value.as_ref());
    match (operation, argument) {
        (_, Argument::Field([0, ..], _) | Argument::Field(_, ValueRef::Null)) => true,
        (Operation::Create { fields, .. }, Argument::Field(..)) => {
            fields.iter().any(|(name, value)| is_field(name, value))
        }
        (Operation::Create { .. }, argument) => !matches!(argument, Argument::Move(_) | Argument::Delete),
        (Operation::Set { fields, .. }, _) => {
            fields.iter().any(|(name, value)| value.as_ref().is_some_and(|value| is_field(name, value)))
        }
        (Operation::Add { board, counter, delta, .. }, _) => {
            *argument == Argument::Addition(*board, counter.as_bytes(), *delta)
        }
        (Operation::Move { to, .. }, Argument::Move(board)) => to == board,
        // A move carries the task's values.
        (Operation::Move { .. }, argument) => matches!(argument, Argument::Field(..)),
        (Operation::Delete { .. }, argument) => *argument == Argument::Delete,
    }
}

/// One `id` with a suffix can name an item with that id, or one whose id is its stem.
fn find_stem(id: &[u8]) -> &[u8] {
    std::iter::successors(Some(id), |id| strip_suffix(id)).last().unwrap_or_default()
}

fn list_operations(entry: EntryRef<'_>) -> impl Iterator<Item = (BoardId, SliceOperation<'_>)> {
    entry.slices().flat_map(|(board, slice)| parse_slice(slice).map(move |operation| (board, operation)))
}

fn collect_items(entry: EntryRef<'_>) -> BTreeSet<(&[u8], Birth, BoardId)> {
    let items = list_operations(entry);
    items
        .map(|(board, SliceOperation { item, birth, .. })| (item, birth, birth.board().unwrap_or(board)))
        .collect()
}

/// The arguments of `entry`, each with its item id.
fn collect_arguments(entry: EntryRef<'_>) -> BTreeSet<(&[u8], Argument<'_>)> {
    let mut arguments = BTreeSet::new();
    for (board, operation) in list_operations(entry) {
        let listed = list_arguments(board, &operation, operation.get_stamp(entry.stamp));
        let stem = find_stem(operation.item);
        arguments.extend(listed.into_iter().map(|argument| (stem, argument)));
    }
    arguments
}

/// The arguments of `operation`, which is on `board` and writes `stamp`.
fn list_arguments<'a>(board: BoardId, operation: &SliceOperation<'a>, stamp: Stamp) -> Vec<Argument<'a>> {
    if let Some(field) = operation.find_requested_assignment() {
        return vec![Argument::Field(field.name, field.value)];
    }
    let mut arguments = Vec::new();
    match &operation.effect {
        Effect::Create { counters, .. } => {
            arguments.push(Argument::Create(board));
            arguments.extend(counters.iter().map(|count| Argument::InitialCount(count.name, count.value)));
        }
        Effect::MoveIn { content, .. } => {
            arguments.push(Argument::Move(board));
            let written = content.fields.iter().filter(|field| operation.has_written(field, stamp));
            arguments.extend(written.map(|field| Argument::Field(field.name, field.value)));
        }
        // The first commit can be from a release whose deletes have no writes.
        effect if effect.is_delete() => arguments.push(Argument::Delete),
        _ => {}
    }
    if let Effect::Create { fields, deltas, .. } | Effect::Update { fields, deltas, .. } = &operation.effect {
        let is_fingerprint = |name| operation.item.is_empty() && BoardUpdate::is_fingerprint_field(name);
        let written =
            fields.iter().filter(|field| !is_fingerprint(field.name) && !is_operation_marker(field.name));
        arguments.extend(written.map(|field| Argument::Field(field.name, field.value)));
        arguments.extend(deltas.iter().map(|delta| Argument::Addition(board, delta.name, delta.value)));
    }
    // A marker depends on the state, and not on the request.
    arguments.retain(|argument| !matches!(argument, Argument::Field(name, _) if is_operation_marker(name)));
    for argument in &mut arguments {
        if let Argument::Field(_, ValueRef::Text(text)) = argument {
            *text = select_repeated_part(text);
        }
    }
    arguments
}
