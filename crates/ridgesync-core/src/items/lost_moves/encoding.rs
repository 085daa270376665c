//! A slot stores its location keys and its verdicts as one list. The rest of [`LostMoves`] is its *move state*. It is
//! omitted if the mark of a move to the slot's own board implies it, and in the slots of releases before 0.6.

use smallvec::SmallVec;

use super::{LostMove, LostMoves, Verdict};
use crate::items::encoding::{Element, read_stamp, write_list, write_stamp};
use crate::items::{Location, SlotData};
use crate::varint::{Reader, write_varint};
use crate::{BoardId, DecodeError, Stamp};

/// In place of the length of the list, which is lower. The move state and the list follow.
const HAS_MOVE_STATE: u64 = 1 << 27;

const HAS_OWN_MOVE: u8 = 1;
const IS_MARKED: u8 = 2;
const HAS_UNDECIDED_MOVES: u8 = 4;

/// The move state of a slot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct MoveState {
    /// The stamp up to which moves are undecided.
    pub undecided_through: Option<Stamp>,
    /// The stamp of the last move to the slot's board, if it has lost.
    pub lost_move: Option<Stamp>,
    /// The rank of the winner under which that move is marked.
    pub marked_under: Option<(Stamp, Option<BoardId>)>,
}

impl MoveState {
    /// The stamps of its three members.
    pub fn list_stamps_mut(&mut self) -> [Option<&mut Stamp>; 3] {
        [
            self.undecided_through.as_mut(),
            self.lost_move.as_mut(),
            self.marked_under.as_mut().map(|key| &mut key.0),
        ]
    }
}

impl SlotData<'_> {
    /// Appends the location map and `lost_moves` of this slot on `board`.
    #[inline]
    pub(in crate::items) fn write_locations(&self, board: BoardId, output: &mut Vec<u8>) {
        let base = self.content.created;
        if self.lost_moves.is_empty() {
            return write_list(output, &self.locations, base);
        }
        if !self.has_implied_move_state(board) {
            write_varint(output, HAS_MOVE_STATE);
            self.write_move_state(output);
        }
        write_list(output, &self.list_stored_keys(), base);
    }

    /// Reads what [`SlotData::write_locations`] wrote. The slot must have its create stamp.
    #[inline(always)]
    pub(in crate::items) fn read_locations(&mut self, reader: &mut Reader<'_>) -> Result<(), DecodeError> {
        self.locations.clear();
        self.lost_moves = LostMoves::default();
        let mut count = reader.read_varint()?;
        let has_move_state = count == HAS_MOVE_STATE;
        if has_move_state {
            self.read_move_state(reader)?;
            count = reader.read_varint()?;
        }
        for _ in 0..count {
            self.push_stored_key(Location::read(self.content.created, reader)?);
        }
        self.lost_moves.is_implied &= !has_move_state;
        Ok(())
    }

    /// The keys and the verdicts, ascending by board. A verdict is a flag of an equal key, or else a further key that is settled.
    #[inline]
    pub(crate) fn list_stored_keys(&self) -> SmallVec<[Location; 2]> {
        let mut keys = self.locations.clone();
        for verdict in &self.lost_moves.verdicts {
            match self.locations.binary_search_by_key(&Some(verdict.board), |key| key.board) {
                Ok(index) if keys[index].stamp == verdict.stamp => {
                    keys[index] = verdict.to_key(keys[index].is_settled);
                }
                _ => keys.push(verdict.to_key(true)),
            }
        }
        if keys.len() > self.locations.len() {
            keys.sort_unstable_by_key(|key| (key.board, key.has_verdict()));
        }
        keys
    }

    /// Adds an element of [`SlotData::list_stored_keys`]. A verdict makes the move state implied.
    #[inline]
    pub(crate) fn push_stored_key(&mut self, key: Location) {
        if !key.has_verdict() {
            return self.locations.push(key);
        }
        Verdict::from_key(&key).into_iter().for_each(|verdict| self.lost_moves.merge_verdict(verdict));
        self.lost_moves.is_implied = true;
        if !key.is_settled {
            self.locations.push(Location::new(key.board, key.stamp));
        }
    }

    /// Whether the move state of this slot on `board` needs no encoding.
    #[inline]
    pub(crate) fn has_implied_move_state(&self, board: BoardId) -> bool {
        self.lost_moves.undecided_through == Stamp::ZERO
            && self.get_own_move(board) == self.find_marked_move(board)
    }

    /// Sets an implied move state of this slot on `board`. Call it before the slot changes or gives a verdict.
    #[inline]
    pub(in crate::items) fn resolve_move_state(&mut self, board: BoardId) {
        (self.lost_moves.own_move, self.lost_moves.is_implied) = (self.get_own_move(board), false);
    }

    #[inline]
    pub(super) fn get_own_move(&self, board: BoardId) -> Option<LostMove> {
        if self.lost_moves.is_implied { self.find_marked_move(board) } else { self.lost_moves.own_move }
    }

    /// The move state, unless it is implied.
    pub(crate) fn get_move_state(&self) -> MoveState {
        let LostMoves { own_move, undecided_through, .. } = self.lost_moves;
        MoveState {
            undecided_through: Some(undecided_through).filter(|stamp| *stamp != Stamp::ZERO),
            lost_move: own_move.map(|lost| lost.stamp),
            marked_under: own_move.and_then(|lost| lost.marked_under),
        }
    }

    /// Sets a move state that is not implied.
    pub(crate) fn set_move_state(
        &mut self,
        MoveState { undecided_through, lost_move, marked_under }: MoveState,
    ) {
        self.lost_moves.is_implied = false;
        self.lost_moves.undecided_through = undecided_through.unwrap_or_default();
        self.lost_moves.own_move = lost_move.map(|stamp| LostMove { stamp, marked_under });
    }

    fn write_move_state(&self, output: &mut Vec<u8>) {
        let (MoveState { undecided_through, lost_move, marked_under }, base) =
            (self.get_move_state(), self.content.created);
        output.push(
            lost_move.map_or(0, |_| HAS_OWN_MOVE)
                | marked_under.map_or(0, |_| IS_MARKED)
                | undecided_through.map_or(0, |_| HAS_UNDECIDED_MOVES),
        );
        for stamp in [undecided_through, lost_move].into_iter().flatten() {
            write_stamp(output, stamp, base);
        }
        if let Some((stamp, board)) = marked_under {
            Location::new(board, stamp).write(base, output);
        }
    }

    /// Reads what [`SlotData::write_move_state`] wrote. The slot must have its create stamp.
    #[cold]
    fn read_move_state(&mut self, reader: &mut Reader<'_>) -> Result<(), DecodeError> {
        let (flags, base, mut state) = (reader.read_byte()?, self.content.created, MoveState::default());
        if flags & HAS_UNDECIDED_MOVES != 0 {
            state.undecided_through = Some(read_stamp(reader, base)?);
        }
        if flags & HAS_OWN_MOVE != 0 {
            state.lost_move = Some(read_stamp(reader, base)?);
            if flags & IS_MARKED != 0 {
                state.marked_under = Some(Location::read(base, reader)?.rank());
            }
        }
        self.set_move_state(state);
        Ok(())
    }

    #[inline]
    fn find_marked_move(&self, board: BoardId) -> Option<LostMove> {
        let mark = self.lost_moves.find_verdict(board).filter(|verdict| !verdict.is_retracted)?;
        Some(LostMove { stamp: mark.stamp, marked_under: self.location().map(|key| key.rank()) })
    }
}
