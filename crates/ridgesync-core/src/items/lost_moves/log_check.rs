//! Decides from a whole log what slots cannot tell of the moves of releases before 0.6.
//!
//! Their departures name no move, so only the causal order says which move one ends. Their saved slots can also lack
//! the marks of repairs that they have applied.

use std::collections::{BTreeMap, BTreeSet};

use smallvec::{SmallVec, smallvec};

use super::Verdict;
use crate::causality::Ancestry;
use crate::items::{
    Birth, BoardMap, Content, Effect, ItemKey, Location, OperationFacts, SliceOperation, Slot, SlotData,
    SlotFilter,
};
use crate::store::StoreError;
use crate::{BoardId, Dot, Stamp};

/// The id and the birth of a task.
type TaskKey = (Vec<u8>, Birth);

/// The stamp and the dot of an entry.
type EntryId = (Stamp, Dot);

/// A board, and an encoded operation on it.
type Correction = (BoardId, Vec<u8>);

/// What one pass over a log has read of the moves of tasks.
#[derive(Debug, Default)]
pub struct LoggedMoves {
    /// The tasks to read. `None` stands for all.
    selected: Option<BTreeSet<TaskKey>>,
    tasks: BTreeMap<TaskKey, SmallVec<[BoardMoves; 1]>>,
}

/// The operations of one task on one board.
#[derive(Debug, Default)]
struct BoardMoves {
    board: BoardId,
    /// The number of creates and moves in.
    arrival_count: u32,
    /// The stamp and the entry of the last move in.
    last_move: Option<(Stamp, EntryId)>,
    departures: SmallVec<[Departure; 1]>,
    /// The location map of each repair with a mark, without its other losing keys.
    marking_maps: Vec<SmallVec<[Location; 2]>>,
}

#[derive(Clone, Copy, Debug)]
struct Departure {
    stamp: Stamp,
    entry: EntryId,
    /// `None` if it names no move.
    ended_move: Option<Stamp>,
    stated_count: Option<u64>,
}

impl Slot {
    /// Whether this slot on `board` leaves a later move undecided than its earlier version did.
    pub(crate) fn has_new_undecided_move<'a>(
        &self,
        board: BoardId,
        get_earlier: impl Fn() -> Option<&'a Self>,
    ) -> bool {
        let stamp = self.get_undecided_stamp(board);
        stamp != Stamp::ZERO && get_earlier().is_none_or(|earlier| earlier.get_undecided_stamp(board) < stamp)
    }

    /// Whether this slot on `board` has the mark of a move that it leaves undecided, so that only a log can retract it.
    pub(crate) fn has_undecided_mark(&self, board: BoardId) -> bool {
        let moves = self.parse_lost_moves(board);
        moves.list_marks().any(|(marked, stamp)| marked == board && stamp <= moves.undecided_through)
    }

    /// The stamp up to which this slot on `board` cannot match moves with their departures, or 0.
    fn get_undecided_stamp(&self, board: BoardId) -> Stamp {
        self.parse_lost_moves(board).undecided_through
    }
}

impl LoggedMoves {
    /// Reads only the tasks of which one of `boards` has undecided moves.
    pub fn for_undecided_tasks(boards: &BoardMap) -> Self {
        let undecided = boards.iter().flat_map(|(&board, state)| {
            state
                .select_slots(SlotFilter::Conflicting)
                .filter(move |slot| slot.get_undecided_stamp(board) != Stamp::ZERO)
        });
        let selected = undecided.map(|slot| (slot.id_bytes().to_vec(), slot.key().birth));
        Self { selected: Some(selected.collect()), ..Self::default() }
    }

    /// Adds `operation` on `board` of `entry`. The entries can come in any order.
    pub fn record_operation(&mut self, entry: EntryId, board: BoardId, operation: &SliceOperation<'_>) {
        let is_arrival = matches!(operation.effect, Effect::Create { .. } | Effect::MoveIn { .. });
        let marking_map = extract_marking_map(&operation.effect);
        if operation.birth.board().is_none()
            || !(is_arrival || operation.is_departure() || marking_map.is_some())
        {
            return;
        }
        let key = (operation.item.to_vec(), operation.birth);
        if self.selected.as_ref().is_some_and(|selected| !selected.contains(&key)) {
            return;
        }
        let boards = self.tasks.entry(key).or_default();
        let index = boards.iter().position(|moves| moves.board == board).unwrap_or_else(|| {
            boards.push(BoardMoves { board, ..BoardMoves::default() });
            boards.len() - 1
        });
        let (moves, stamp) = (&mut boards[index], operation.get_stamp(entry.0));
        moves.arrival_count += u32::from(is_arrival);
        moves.last_move = moves.last_move.max(operation.is_move_to(board).then_some((stamp, entry)));
        moves.marking_maps.extend(marking_map.filter(|map| !moves.marking_maps.contains(map)));
        if operation.is_departure() {
            let ended_move = operation.get_ended_move();
            moves.departures.push(Departure {
                stamp,
                entry,
                ended_move,
                stated_count: operation.stated_count,
            });
        }
    }

    /// For each move that has lost although its slot does not know that, an operation that tells the slot. Ordinary repairs
    /// then mark the move. `boards` must have applied exactly the recorded operations. The result is ascending by key.
    pub(crate) fn build_lost_move_corrections(
        &self,
        boards: &BoardMap,
        ancestry: &mut Ancestry<'_>,
    ) -> Result<Vec<Correction>, StoreError> {
        let mut corrections = Vec::new();
        for (task, moves, slot) in self.list_slots(boards) {
            if let Some(lost_move) = moves.find_unknown_lost_move(task, &slot, ancestry)? {
                let winner = slot.location().map(|key| Location::new(key.board, key.stamp));
                let facts = Some(OperationFacts { ended_move: lost_move, ..OperationFacts::default() });
                corrections.push(build_correction(moves.board, &slot, winner.into_iter().collect(), facts));
            }
        }
        Ok(corrections)
    }

    /// For each slot that lacks a mark which a repair has made under its winner, an operation that repeats those marks.
    /// Devices that replay the log have them. The result is ascending by key.
    pub fn build_mark_corrections(&self, boards: &BoardMap) -> Vec<Correction> {
        let build_repetition = |(_, moves, slot): (_, &BoardMoves, SlotData<'_>)| {
            let lacks_verdict =
                |verdict: Verdict| slot.lost_moves.find_verdict(verdict.board) < Some(verdict);
            let mut keys = Vec::from_iter(moves.list_current_maps(&slot).flatten().copied());
            keys.sort_unstable_by_key(|key| (key.board, std::cmp::Reverse(key.stamp)));
            keys.dedup_by_key(|key| key.board);
            (keys.iter().filter_map(Verdict::from_key).any(lacks_verdict))
                .then(|| build_correction(moves.board, &slot, keys.into(), None))
        };
        self.list_slots(boards).filter_map(build_repetition).collect()
    }

    /// For each slot with the mark of a move that a departure has ended without naming it, an operation that retracts the mark.
    /// The result is ascending by key.
    pub(crate) fn build_retractions(
        &self,
        boards: &BoardMap,
        ancestry: &mut Ancestry<'_>,
    ) -> Result<Vec<Correction>, StoreError> {
        let mut corrections = Vec::new();
        for (task, moves, slot) in self.list_slots(boards) {
            let Some(winner) = slot.location() else { continue };
            let mut keys: SmallVec<[Location; 2]> = smallvec![Location::new(winner.board, winner.stamp)];
            for other in task
                .iter()
                .filter(|other| slot.lost_moves.list_marks().any(|(board, _)| board == other.board))
            {
                let destination =
                    boards.get(&other.board).and_then(|state| state.get_slot_by_key(slot.key()));
                if let Some(destination) =
                    destination.map(Slot::parse).filter(|other| other.has_winner(winner))
                    && let Some(retraction) = other.find_retraction(&destination, ancestry)?
                {
                    keys.push(retraction.to_key(winner.board.is_some()));
                }
            }
            if keys.len() > 1 {
                keys.sort_unstable_by_key(|key| key.board);
                corrections.push(build_correction(moves.board, &slot, keys, None));
            }
        }
        Ok(corrections)
    }

    /// Each recorded slot that `boards` has, after the moves of its task on all boards and on its own.
    fn list_slots<'a>(
        &'a self,
        boards: &'a BoardMap,
    ) -> impl Iterator<Item = (&'a [BoardMoves], &'a BoardMoves, SlotData<'a>)> {
        self.tasks.iter().flat_map(move |((id, birth), task)| {
            let key = ItemKey { id, birth: *birth };
            task.iter().filter_map(move |moves| {
                Some((&task[..], moves, boards.get(&moves.board)?.get_slot_by_key(key)?.parse()))
            })
        })
    }
}

impl BoardMoves {
    /// The stamp of the last move to the board, if it has lost, its conflict is open, and `slot` knows nothing of that.
    fn find_unknown_lost_move(
        &self,
        task: &[Self],
        slot: &SlotData<'_>,
        ancestry: &mut Ancestry<'_>,
    ) -> Result<Option<Stamp>, StoreError> {
        let Some((stamp, entry)) = self.last_move else { return Ok(None) };
        let mark = Verdict { board: self.board, stamp, is_retracted: false };
        let has_mark = |map: &SmallVec<_>| map.iter().any(|key| Verdict::from_key(key) == Some(mark));
        let is_marked_now = self.list_current_maps(slot).any(has_mark);
        if slot.location().is_none_or(|winner| winner.board == Some(self.board))
            || slot.get_own_move(self.board).is_some_and(|lost| lost.stamp >= stamp)
            || slot.lost_moves.find_verdict(self.board) > Some(mark)
            || (!is_marked_now && self.marking_maps.iter().any(has_mark))
            || self.is_move_ended((stamp, entry), slot.tallies.slice_count, ancestry)?
        {
            return Ok(None);
        }
        // A client that knew of the move has closed the conflict by taking the task on.
        let winner = task.iter().flat_map(|moves| &moves.departures).max_by_key(|departure| departure.stamp);
        let is_closed = match winner.filter(|winner| winner.stamp > stamp && !is_marked_now) {
            Some(winner) => ancestry.precedes(entry, winner.entry.1)?,
            None => false,
        };
        Ok((!is_closed).then_some(stamp))
    }

    /// The retraction of the last move to the board, if a departure has ended it, and `slot` has left that undecided.
    fn find_retraction(
        &self,
        slot: &SlotData<'_>,
        ancestry: &mut Ancestry<'_>,
    ) -> Result<Option<Verdict>, StoreError> {
        let is_undecided = |(stamp, _): &(Stamp, _)| *stamp <= slot.lost_moves.undecided_through;
        let Some((stamp, entry)) = self.last_move.filter(is_undecided) else { return Ok(None) };
        let retraction = Verdict { board: self.board, stamp, is_retracted: true };
        let is_due = !slot.is_located(self.board)
            && slot.lost_moves.find_verdict(self.board) < Some(retraction)
            && self.is_move_ended((stamp, entry), slot.tallies.slice_count, ancestry)?;
        Ok(is_due.then_some(retraction))
    }

    /// Whether a departure has ended the move in with `stamp`. The slot has applied `slice_count` slices.
    fn is_move_ended(
        &self,
        (stamp, entry): (Stamp, EntryId),
        slice_count: u64,
        ancestry: &mut Ancestry<'_>,
    ) -> Result<bool, StoreError> {
        for departure in self.departures.iter().filter(|departure| departure.stamp > stamp) {
            let is_ended = match departure.ended_move {
                Some(ended_move) => ended_move >= stamp,
                // These two spare most slots a search of the log.
                None if self.arrival_count == 1 || departure.stated_count == slice_count.checked_sub(1) => {
                    true
                }
                None => ancestry.precedes(entry, departure.entry.1)?,
            };
            if is_ended {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Those of `marking_maps` that have the winner of `slot`.
    fn list_current_maps(&self, slot: &SlotData<'_>) -> impl Iterator<Item = &SmallVec<[Location; 2]>> {
        let winner = slot.location().map(|key| key.rank());
        self.marking_maps.iter().filter(move |map| map.iter().map(Location::rank).max() == winner)
    }
}

/// The winner and the marks of `effect`, if it is a repair with a mark.
fn extract_marking_map(effect: &Effect<'_>) -> Option<SmallVec<[Location; 2]>> {
    let Effect::Repair { locations, .. } = effect else { return None };
    let winner = locations.iter().max_by_key(|key| key.rank())?;
    let mut map: SmallVec<_> = smallvec![Location::new(winner.board, winner.stamp)];
    map.extend(locations.iter().copied().filter(|key| key.is_superseded && key.board != winner.board));
    (map.len() > 1).then_some(map)
}

fn build_correction(
    board: BoardId,
    slot: &SlotData<'_>,
    locations: SmallVec<[Location; 2]>,
    facts: Option<OperationFacts>,
) -> Correction {
    let content = Content { created: slot.content.created, ..Content::default() };
    let operation = SliceOperation {
        item: slot.id,
        birth: slot.birth,
        incarnation: slot.incarnation,
        stated_count: None,
        time: None,
        field_stamps: Vec::new(),
        dot: None,
        facts,
        effect: Effect::Repair { content, locations },
    };
    let mut bytes = Vec::new();
    operation.write(&mut bytes);
    (board, bytes)
}
