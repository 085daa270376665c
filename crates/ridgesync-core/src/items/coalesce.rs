//! Folds a run of entries into its net effect on each slot.

use bytes::Bytes;
use smallvec::SmallVec;

use super::{
    AbsentField, BoardMap, BoardState, Difference, Effect, ItemKey, Location, SliceOperation, Slot,
    SlotDifference,
};
use crate::types::board_slices::{BoardSlices, EntrySlice};
use crate::varint::Reader;
use crate::{BoardId, Entry, Stamp};

/// All slots of a board are read in order if it has at most this many for each operation. Otherwise each is searched.
const MAX_SCAN_FACTOR: usize = 4;

/// The difference of a board is copied out of the reused buffer up to this length. A longer one takes the buffer.
const MAX_COPIED_LENGTH: usize = 1 << 20;

/// Computes a difference board by board.
#[derive(Default)]
pub(crate) struct Coalescer<'a> {
    /// Those of the present board. A parsed operation would take ten times the memory.
    operations: Vec<EncodedOperation<'a>>,
    output: Vec<u8>,
    pub difference: Difference,
}

struct EncodedOperation<'a> {
    key: ItemKey<'a>,
    /// They start with the operation.
    bytes: &'a [u8],
    stamp_bits: u64,
    /// Whether its entry follows the run.
    is_later: bool,
    is_addition: bool,
}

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
    let mut coalescer = Coalescer::default();
    for (board, slices) in BoardSlices::new(&entries).list_boards() {
        let Some(state) = boards.get(&board) else { continue };
        slices.iter().for_each(|slice| coalescer.add_slice(slice, slice.entry_index >= run_length, |_| ()));
        coalescer.finish_board(board, state);
    }
    coalescer.difference
}

impl<'a> Coalescer<'a> {
    /// Adds a slice on the present board, and calls `visit` with its operations. Those of the run come in causal order.
    #[inline]
    pub fn add_slice(
        &mut self,
        slice: &EntrySlice<'a>,
        is_later: bool,
        mut visit: impl FnMut(&SliceOperation<'a>),
    ) {
        let (mut reader, mut operation) = (Reader::new(slice.operations), SliceOperation::default());
        let (mut bytes, stamp_bits) = (slice.operations, slice.get_stamp().to_bits());
        while !reader.is_empty() && operation.read_in_place(&mut reader).is_ok() {
            let (key, is_addition) = (operation.key(), operation.effect.is_addition());
            self.operations.push(EncodedOperation { key, bytes, stamp_bits, is_later, is_addition });
            visit(&operation);
            bytes = reader.remaining;
        }
    }

    /// Appends the difference of `board`, whose `state` has applied all slices since the last call.
    pub fn finish_board(&mut self, board: BoardId, state: &BoardState) {
        if self.operations.iter().any(|operation| !operation.is_later) {
            self.output.clear();
            coalesce_board(board, state, &self.operations, &mut self.output);
            let bytes = match self.output.len() {
                ..=MAX_COPIED_LENGTH => Bytes::copy_from_slice(&self.output),
                _ => std::mem::take(&mut self.output).into_boxed_slice().into(),
            };
            self.difference.push((board, bytes));
        }
        self.operations.clear();
    }
}

impl<'a> EncodedOperation<'a> {
    /// Overwrites `operation`, and returns the stamp of its entry.
    #[inline]
    fn parse_into(&self, operation: &mut SliceOperation<'a>) -> Stamp {
        operation.read_in_place(&mut Reader::new(self.bytes)).expect("add_slice has parsed these bytes");
        Stamp::from_bits(self.stamp_bits)
    }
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
    operations: &[EncodedOperation<'_>],
    output: &mut Vec<u8>,
) {
    let mut slots = state.is_scan_cheaper(operations.len()).then(|| {
        prefetch_slots(state);
        state.slots().map(|slot| (slot.key(), slot)).peekable()
    });
    let operations = sort_by_item_key(operations);
    for operations in operations.chunk_by(|left, right| left.key == right.key) {
        let &EncodedOperation { key, is_later: false, .. } = operations[0] else { continue };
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

/// A stable sort by key, with the later operations of each last. It compares 16 bytes of each id as a number, which seldom leaves a tie between different ids.
fn sort_by_item_key<'a, 'b>(operations: &'a [EncodedOperation<'b>]) -> Vec<&'a EncodedOperation<'b>> {
    let extract_prefix = |id: &[u8]| {
        let (mut bytes, length) = ([0; size_of::<u128>()], id.len().min(size_of::<u128>()));
        bytes[..length].copy_from_slice(&id[..length]);
        u128::from_be_bytes(bytes)
    };
    let prefixes = operations.iter().map(|operation| extract_prefix(operation.key.id));
    let mut order = Vec::from_iter(prefixes.zip(0usize..));
    order.sort_unstable();
    let mut sorted = Vec::with_capacity(order.len());
    for ties in order.chunk_by(|left, right| left.0 == right.0) {
        let start = sorted.len();
        sorted.extend(ties.iter().map(|&(_, index)| &operations[index]));
        sorted[start..].sort_by_key(|operation| (operation.key, operation.is_later));
    }
    sorted
}

/// Appends the difference of `slot`, which has applied all of `operations`.
fn coalesce_slot(
    board: BoardId,
    slot: Option<&Slot>,
    operations: &[&EncodedOperation<'_>],
    output: &mut Vec<u8>,
) {
    let (run, later) = operations.split_at(operations.partition_point(|operation| !operation.is_later));
    let slice_count = operations.iter().filter(|operation| !operation.is_addition).count() as u64;
    let base_count = slot.map_or(0, |slot| slot.tallies().slice_count).wrapping_sub(slice_count);
    let mut difference = SlotDifference { base_count, ..SlotDifference::default() };
    let change = &mut difference.change;
    let key = operations[0].key;
    (change.id, change.birth, change.tallies.slice_count) = (key.id, key.birth, base_count);
    let (mut is_stated, mut settled) = (false, SmallVec::<[Location; 2]>::new());
    // As a departure would name it.
    let mut last_arrival = None;
    let operation = &mut SliceOperation::default();
    for encoded in run {
        let stamp = encoded.parse_into(operation);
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
    if !change.locations.is_empty() && later.iter().all(|operation| operation.is_addition) {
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
        let is_later_move = |stamp| {
            later.iter().any(|encoded| {
                let mut operation = SliceOperation::default();
                let entry_stamp = encoded.parse_into(&mut operation);
                operation.is_move_to(board) && operation.get_stamp(entry_stamp) == stamp
            })
        };
        change.lost_moves.finish_run(
            &slot.parse_lost_moves(board),
            last_arrival.filter(|_| !later.is_empty()),
            is_later_move,
        );
    }
    difference.write(board, output);
}
