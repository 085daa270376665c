//! Folds a run of entries into its net effect on each slot.

use bytes::Bytes;
use smallvec::SmallVec;

use super::{
    AbsentField, BoardMap, BoardState, Difference, Effect, Location, SliceOperation, Slot, SlotDifference,
    parse_slice,
};
use crate::{BoardId, Entry, Stamp};

/// A board's slots are prefetched if it has at most this many for each operation.
const MAX_PREFETCH_FACTOR: usize = 4;

/// An operation with the stamp of its entry, or with `None` if that entry is later than the run.
type StampedOperation<'a> = (Option<Stamp>, SliceOperation<'a>);

/// The net effect of `entries`, which are in causal order, on those of their boards that `boards` has.
///
/// `boards` is the result of applying a base, `entries` and `later_entries`.
pub fn coalesce_entries<'a>(
    entries: impl IntoIterator<Item = &'a Entry>,
    later_entries: impl IntoIterator<Item = &'a Entry>,
    boards: &BoardMap,
) -> Difference {
    let entries = entries.into_iter().map(|entry| (Some(entry.stamp), entry));
    let mut slices = Vec::new();
    for (stamp, entry) in entries.chain(later_entries.into_iter().map(|entry| (None, entry))) {
        slices.extend(entry.as_ref().slices().map(|(board, slice)| (board, stamp, slice)));
    }
    slices.sort_by_key(|(board, ..)| *board);
    let (mut difference, mut operations, mut output) = (Difference::new(), Vec::new(), Vec::new());
    for slices in slices.chunk_by(|left, right| left.0 == right.0) {
        let (board, stamp, _) = slices[0];
        let Some(state) = boards.get(&board).filter(|_| stamp.is_some()) else { continue };
        operations.clear();
        for &(_, stamp, slice) in slices {
            operations.extend(parse_slice(slice).map(|operation| (stamp, operation)));
        }
        output.clear();
        coalesce_board(board, state, &operations, &mut output);
        difference.push((board, Bytes::copy_from_slice(&output)));
    }
    difference
}

/// Reads the start of each slot. The cache misses of this loop overlap, unlike those of a loop that parses them.
pub(crate) fn prefetch_slots(state: &BoardState) {
    std::hint::black_box(state.slots().fold(0, |sum, slot| sum ^ slot.as_bytes()[0]));
}

fn coalesce_board(
    board: BoardId,
    state: &BoardState,
    operations: &[StampedOperation<'_>],
    output: &mut Vec<u8>,
) {
    if operations.len() * MAX_PREFETCH_FACTOR >= state.slot_count() {
        prefetch_slots(state);
    }
    let mut operations: Vec<_> = operations.iter().collect();
    operations.sort_by_key(|(_, operation)| operation.key());
    for operations in operations.chunk_by(|left, right| left.1.key() == right.1.key()) {
        if let (Some(_), first) = operations[0] {
            coalesce_slot(board, state.get_slot_by_key(first.key()), operations).write(board, output);
        }
    }
}

/// `slot` has applied all of `operations`.
fn coalesce_slot<'a>(
    board: BoardId,
    slot: Option<&Slot>,
    operations: &[&StampedOperation<'a>],
) -> SlotDifference<'a> {
    let mut counted = operations.iter().filter(|(_, operation)| !operation.effect.is_addition());
    let mut base = slot.map(Slot::tallies).unwrap_or_default();
    counted.clone().for_each(|(_, operation)| base.undo(&operation.effect));
    let base_count = base.slice_count;
    let mut difference = SlotDifference { base_count, ..SlotDifference::default() };
    let change = &mut difference.change;
    let first = &operations[0].1;
    (change.id, change.birth, change.tallies.slice_count) = (first.item, first.birth, base_count);
    let (mut is_stated, mut settled) = (false, SmallVec::<[Location; 2]>::new());
    for (stamp, operation) in operations.iter().map_while(|(stamp, operation)| Some(((*stamp)?, operation))) {
        match &operation.effect {
            Effect::Update { fields, .. } => is_stated &= fields.is_empty() || change.is_located(board),
            Effect::Repair { locations, .. } => {
                is_stated = false;
                settled.extend(
                    Location::list_settled(locations).map(|key| Location { is_superseded: false, ..key }),
                );
            }
            effect => {
                is_stated = operation.stated_count == Some(change.tallies.slice_count);
                difference.has_stated_move |= is_stated;
                difference.starts_with_departure |= change.locations.is_empty()
                    && matches!(effect, Effect::MoveOut { .. } | Effect::Delete { .. });
            }
        }
        change.apply(board, stamp, operation);
    }
    change.tallies.slice_count = change.tallies.slice_count.wrapping_sub(base_count);
    // Without later slices, the sender's own flag is exact.
    if !change.locations.is_empty() && counted.all(|(stamp, _)| stamp.is_some()) {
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
    if !change.is_located(board) {
        change.locations.retain(|key| key.board != Some(board) || key.has_lost());
    }
    change.clear_unreported_flags();
    difference
}
