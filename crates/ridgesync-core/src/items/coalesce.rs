//! Folds a run of entries into its net effect on each slot.

use bytes::Bytes;
use smallvec::SmallVec;

use super::{
    AbsentField, BoardMap, BoardState, Difference, Effect, Location, SliceOperation, Slot, SlotDifference,
};
use crate::types::board_slices::BoardSlices;
use crate::varint::Reader;
use crate::{BoardId, Entry, Stamp};

/// All slots of a board are read in order if it has at most this many for each operation. Otherwise each is searched.
const MAX_SCAN_FACTOR: usize = 4;

/// An operation after whether its entry is in the run, and not later, and the stamp of that entry.
type StampedOperation<'a> = (bool, Stamp, SliceOperation<'a>);

/// The net effect of `entries`, which are in causal order, on those of their boards that `boards` has.
///
/// `boards` is the result of applying a base, `entries` and `later_entries`.
pub fn coalesce_entries<'a>(
    entries: impl IntoIterator<Item = &'a Entry>,
    later_entries: impl IntoIterator<Item = &'a Entry>,
    boards: &BoardMap,
) -> Difference {
    let mut entries = Vec::from_iter(entries);
    let run_length = entries.len();
    entries.extend(later_entries);
    // The operations of each board overwrite those of the previous one.
    let (mut difference, mut operations, mut output) = (Difference::new(), Vec::new(), Vec::new());
    for (board, slices) in BoardSlices::new(&entries).list_boards() {
        let Some(state) = boards.get(&board).filter(|_| slices[0].entry_index < run_length) else { continue };
        let mut count = 0;
        for slice in slices {
            let mut reader = Reader::new(slice.operations);
            while !reader.is_empty() {
                operations.resize_with(operations.len().max(count + 1), StampedOperation::default);
                let (is_in_run, stamp, operation) = &mut operations[count];
                (*is_in_run, *stamp) = (slice.entry_index < run_length, slice.get_stamp());
                if operation.read_in_place(&mut reader).is_err() {
                    break;
                }
                count += 1;
            }
        }
        output.clear();
        coalesce_board(board, state, &operations[..count], &mut output);
        difference.push((board, Bytes::copy_from_slice(&output)));
    }
    difference
}

/// Reads the start of each slot. The cache misses of this loop overlap, unlike those of a loop that parses them.
pub(crate) fn prefetch_slots(state: &BoardState) {
    std::hint::black_box(state.slots().fold(0, |sum, slot| sum ^ slot.as_bytes()[0]));
}

impl BoardState {
    /// Whether reading all slots is cheaper than searching those of `operation_count` operations.
    pub(crate) fn is_scan_cheaper(&self, operation_count: usize) -> bool {
        operation_count * MAX_SCAN_FACTOR >= self.slot_count()
    }
}

fn coalesce_board(
    board: BoardId,
    state: &BoardState,
    operations: &[StampedOperation<'_>],
    output: &mut Vec<u8>,
) {
    let mut slots = state.is_scan_cheaper(operations.len()).then(|| {
        prefetch_slots(state);
        state.slots().map(|slot| (slot.key(), slot)).peekable()
    });
    let operations = sort_by_item_key(operations);
    for operations in operations.chunk_by(|left, right| left.2.key() == right.2.key()) {
        let (true, _, first) = operations[0] else { continue };
        let key = first.key();
        let slot = match &mut slots {
            Some(slots) => {
                while slots.next_if(|(other, _)| *other < key).is_some() {}
                slots.next_if(|(other, _)| *other == key).map(|(_, slot)| slot)
            }
            None => state.get_slot_by_key(key),
        };
        coalesce_slot(board, slot, operations, output);
    }
}

/// A stable sort. It compares 16 bytes of each id as a number, which seldom leaves a tie between different ids.
fn sort_by_item_key<'a, 'b>(operations: &'a [StampedOperation<'b>]) -> Vec<&'a StampedOperation<'b>> {
    let extract_prefix = |id: &[u8]| {
        let (mut bytes, length) = ([0; size_of::<u128>()], id.len().min(size_of::<u128>()));
        bytes[..length].copy_from_slice(&id[..length]);
        u128::from_be_bytes(bytes)
    };
    let prefixes = operations.iter().map(|(.., operation)| extract_prefix(operation.item));
    let mut order = Vec::from_iter(prefixes.zip(0usize..));
    order.sort_unstable();
    let mut sorted = Vec::with_capacity(order.len());
    for ties in order.chunk_by(|left, right| left.0 == right.0) {
        let start = sorted.len();
        sorted.extend(ties.iter().map(|&(_, index)| &operations[index]));
        sorted[start..].sort_by_key(|(.., operation)| operation.key());
    }
    sorted
}

/// Appends the difference of `slot`, which has applied all of `operations`.
fn coalesce_slot(
    board: BoardId,
    slot: Option<&Slot>,
    operations: &[&StampedOperation<'_>],
    output: &mut Vec<u8>,
) {
    let mut counted = operations.iter().filter(|(.., operation)| !operation.effect.is_addition());
    let mut base = slot.map(Slot::tallies).unwrap_or_default();
    counted.clone().for_each(|(.., operation)| base.undo(&operation.effect));
    let base_count = base.slice_count;
    let mut difference = SlotDifference { base_count, ..SlotDifference::default() };
    let change = &mut difference.change;
    let first = &operations[0].2;
    (change.id, change.birth, change.tallies.slice_count) = (first.item, first.birth, base_count);
    let (mut is_stated, mut settled) = (false, SmallVec::<[Location; 2]>::new());
    // As a departure would name it.
    let mut last_arrival = None;
    for &&(_, stamp, ref operation) in operations.iter().take_while(|(is_in_run, ..)| *is_in_run) {
        match &operation.effect {
            Effect::Update { fields, .. } => is_stated &= fields.is_empty() || change.is_located(board),
            Effect::Repair { locations, .. } => {
                is_stated = false;
                settled.extend(Location::list_settled(locations));
            }
            _ => is_stated = operation.stated_count == Some(change.tallies.slice_count),
        }
        if operation.is_departure() {
            difference.may_end_earlier_move |=
                operation.facts.is_none_or(|facts| Some(facts.ended_move) != last_arrival);
        } else if matches!(operation.effect, Effect::Create { .. } | Effect::MoveIn { .. }) {
            last_arrival =
                Some(if operation.is_move_to(board) { operation.get_stamp(stamp) } else { Stamp::ZERO });
        }
        change.apply(board, stamp, operation);
    }
    change.tallies.slice_count = change.tallies.slice_count.wrapping_sub(base_count);
    // Without later slices, the sender's own flag is exact.
    if !change.locations.is_empty() && counted.all(|(is_in_run, ..)| *is_in_run) {
        is_stated = slot.is_some_and(|slot| !slot.is_due());
    }
    change.is_due = !is_stated;
    // The receiver has the values that a repair lists as being on its own board.
    let is_here = |field: &AbsentField<'_>| field.address.board == board;
    if change.content.absent.iter().any(is_here)
        && slot.map(Slot::parse).is_some_and(|slot| !slot.content.absent.iter().any(is_here))
    {
        change.content.absent.retain(|field| !is_here(field));
    }
    change.merge_locations(&settled);
    // A board's own key matters only while it wins, or if it has lost.
    if !change.is_located(board) && !change.lost_moves.has_verdict(board) {
        change.locations.retain(|key| key.board != Some(board));
    }
    if let Some(slot) = slot.filter(|_| !change.locations.is_empty()) {
        let later = operations.iter().filter(|(is_in_run, ..)| !is_in_run);
        let is_later_move = |stamp| {
            later.clone().any(|(_, entry_stamp, operation)| {
                operation.is_move_to(board) && operation.get_stamp(*entry_stamp) == stamp
            })
        };
        change.lost_moves.finish_run(
            &slot.parse_lost_moves(board),
            last_arrival.filter(|_| later.clone().next().is_some()),
            is_later_move,
        );
    }
    difference.write(board, output);
}
