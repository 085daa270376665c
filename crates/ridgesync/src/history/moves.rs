//! Finds the transactions of superseded moves.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use ridgesync_core::items::{Birth, Effect, ItemKey, SliceOperation, StampedField, Value};
use ridgesync_core::store::{StoreError, StoreReader};
use ridgesync_core::{BoardId, DotSet, EntryRef, Stamp, View};

use super::index::HistoryIndex;
use super::operations::{build_change, list_edits, list_moved_fields, list_operations};
use super::posting::hash_id;
use super::scan::collect_in_parallel;
use super::segment::{PageCache, Segment};
use super::types::{HistoryChange, MAX_OTHER_OPERATION_COUNT};

/// The move of the task whose id without a suffix is `item` to the board `to` at `stamp`.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct RecordedMove<'a> {
    item: &'a [u8],
    /// Unknown for every task from before release 0.4, since its birth can have changed after the move.
    birth: Birth,
    to: BoardId,
    stamp: Stamp,
}

impl<'a> RecordedMove<'a> {
    pub(crate) fn new(ItemKey { id, birth }: ItemKey<'a>, to: BoardId, stamp: Stamp) -> Self {
        let is_successor = birth.board().is_some_and(|board| birth.is_successor_on(board));
        Self { item: id, birth: if is_successor { Birth::Unknown } else { birth }, to, stamp }
    }
}

/// The transaction of a move.
#[derive(Clone)]
pub(crate) struct MoveCause {
    pub change: HistoryChange,
    /// The title that the move carried.
    pub title: Option<String>,
}

/// Returns the transaction of each of `moves` that the log has. It parses each entry at most twice.
pub(crate) fn find_moves<'a>(
    view: &View,
    reader: &(dyn StoreReader + Sync),
    index: &HistoryIndex,
    moves: &HashSet<RecordedMove<'a>>,
) -> Result<HashMap<RecordedMove<'a>, MoveCause>, StoreError> {
    let candidates = loop {
        let contents = index.get_contents();
        match find_indexed_moves(&contents.segments, moves) {
            Ok(dots) => break view.visible_cut().difference(&contents.dots.difference(&dots)),
            // The segment is damaged, or a merge has removed it.
            Err(segment) => index.replace_segments(&[segment], None),
        }
    };
    let moves = Vec::from_iter(moves.iter().copied());
    let indexes: HashMap<_, _> = moves.iter().copied().zip(0..).collect();
    let causes =
        collect_in_parallel(reader, &candidates, |entry, output| push_causes(view, entry, &indexes, output))?;
    Ok(causes.into_iter().map(|(index, cause)| (moves[index], cause)).collect())
}

/// The field `title` if clients see it as text, or else `name`. `fields` are stored on `board`.
pub(crate) fn find_title(view: &View, board: BoardId, fields: &[StampedField<'_>]) -> Option<String> {
    fields.iter().rev().filter(|field| matches!(field.name, b"title" | b"name")).find_map(|field| {
        let value = view.present_value(board, field.value.to_value()?)?;
        if let Value::Text(text) = value { Some(text) } else { None }
    })
}

fn find_carried_title(view: &View, board: BoardId, edit: &SliceOperation<'_>) -> Option<String> {
    let Effect::Create { fields, .. } = &edit.effect else {
        return find_title(view, board, list_moved_fields(edit));
    };
    let fields =
        Vec::from_iter(fields.iter().map(|field| StampedField::new(field.name, Stamp::ZERO, field.value)));
    find_title(view, board, &fields)
}

/// The entries in `segments` that may have one of `moves`. Fails with a segment that cannot be read.
fn find_indexed_moves(
    segments: &[Arc<Segment>],
    moves: &HashSet<RecordedMove<'_>>,
) -> Result<DotSet, Arc<Segment>> {
    let (mut dots, mut postings) = (Vec::new(), Vec::new());
    for segment in segments {
        for recorded in moves {
            (segment.find_postings(
                hash_id(recorded.item),
                recorded.to,
                &mut PageCache::new(),
                &mut postings,
            ))
            .map_err(|_| segment.clone())?;
            // An entry's stamp exceeds that of its move if the author had seen a write from a clock that is ahead.
            postings.retain(|posting| posting.stamp >= recorded.stamp);
            dots.extend(postings.drain(..).map(|posting| posting.dot));
        }
    }
    Ok(dots.into_iter().collect())
}

/// Appends a cause for each move of `entry` that is in `indexes`, with its value there.
fn push_causes(
    view: &View,
    entry: EntryRef<'_>,
    indexes: &HashMap<RecordedMove<'_>, usize>,
    output: &mut Vec<(usize, MoveCause)>,
) {
    let find_index = |board, edit: &SliceOperation<'_>| {
        let to = match edit.effect {
            Effect::MoveOut { to, .. } => to,
            // A task that moves in the transaction of its create has that create on its destination.
            Effect::MoveIn { .. } | Effect::Create { .. } => board,
            _ => return None,
        };
        indexes.get(&RecordedMove::new(edit.key(), to, edit.get_stamp(entry.stamp))).copied()
    };
    let (mut indexes_by_slot, mut titles) = (HashMap::new(), HashMap::new());
    for (board, edit) in list_edits(entry, |board| view.boards().contains_key(&board)) {
        if let Some(index) = find_index(board, &edit) {
            indexes_by_slot.insert((edit.item, (board, edit.birth)), index);
            titles.extend(find_carried_title(view, board, &edit).map(|title| (index, title)));
        }
    }
    if indexes_by_slot.is_empty() {
        return;
    }
    let (operations, _) = list_operations(view, entry, |_, _| true);
    let mut positions_by_index = HashMap::<_, Vec<_>>::new();
    for (position, (operation, slot)) in operations.iter().enumerate() {
        let id = operation.target().1;
        let key_id = id.rsplit_once('~').map_or(id, |(stem, _)| stem);
        if let Some(&index) = [id, key_id].iter().find_map(|id| indexes_by_slot.get(&(id.as_bytes(), *slot)))
        {
            positions_by_index.entry(index).or_default().push(position);
        }
    }
    for (index, positions) in positions_by_index {
        let ops = positions.iter().map(|&position| operations[position].clone()).collect();
        let others = (0..operations.len()).filter(|position| !positions.contains(position));
        let other_ops = others.take(MAX_OTHER_OPERATION_COUNT).map(|position| operations[position].0.clone());
        let (change, _) = build_change(entry, ops, other_ops.collect(), operations.len() - positions.len());
        output.push((index, MoveCause { change, title: titles.remove(&index) }));
    }
}
