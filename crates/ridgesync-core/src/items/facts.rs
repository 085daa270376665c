//! What an operation records of the item that its author showed.

use super::encoding::{read_stamp, write_stamp};
use crate::varint::Reader;
use crate::{DecodeError, Stamp};

/// The kind in the byte that starts the facts. No effect has it.
pub(super) const FACTS_KIND: u8 = 7;
const HAS_SUFFIX: u8 = 8;
const HAS_ENDED_MOVE: u8 = 16;

/// Facts that no device could derive later, because they depend on what the author had received.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct OperationFacts {
    /// Whether the author showed the item with a suffix. For both halves of a move, that is on the source.
    pub has_suffix: bool,
    /// For a move out or a delete, the stamp of the move that had brought the task to this board. It is 0 if a create had,
    /// and [`Stamp::MAX`] if that move is unknown.
    /// For the edit of a provisional task, it is the stamp of that move or create. For a repair, it is that of the last move
    /// to this board, which the author's log shows to have lost.
    pub ended_move: Stamp,
}

impl OperationFacts {
    /// Appends the encoding, which precedes that of the operation.
    #[inline]
    pub(super) fn write(&self, output: &mut Vec<u8>) {
        let get_flag = |condition: bool, flag: u8| if condition { flag } else { 0 };
        let has_ended_move = self.ended_move != Stamp::ZERO;
        output.push(
            FACTS_KIND | get_flag(self.has_suffix, HAS_SUFFIX) | get_flag(has_ended_move, HAS_ENDED_MOVE),
        );
        if has_ended_move {
            write_stamp(output, self.ended_move, Stamp::ZERO);
        }
    }

    /// Reads the facts whose first byte was `head`.
    #[inline(always)]
    pub(super) fn read(head: u8, reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let ended_move =
            if head & HAS_ENDED_MOVE == 0 { Stamp::ZERO } else { read_stamp(reader, Stamp::ZERO)? };
        Ok(Self { has_suffix: head & HAS_SUFFIX != 0, ended_move })
    }
}
