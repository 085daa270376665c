//! What an operation records of the item that its author showed.

use super::encoding::{read_dot, read_stamp, write_dot, write_stamp};
use crate::varint::Reader;
use crate::{DecodeError, Dot, Stamp};

/// The kind in the byte that starts the facts and the dot. No effect has it.
pub(super) const FACTS_KIND: u8 = 7;
const HAS_SUFFIX: u8 = 8;
const HAS_ENDED_MOVE: u8 = 16;
const HAS_DOT: u8 = 32;
const LACKS_FACTS: u8 = 64;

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

/// Appends `facts` and `dot`, which precede the rest of their operation. Without either, that has no preamble.
#[inline]
pub(super) fn write_preamble(facts: Option<OperationFacts>, dot: Option<Dot>, output: &mut Vec<u8>) {
    if facts.is_none() && dot.is_none() {
        return;
    }
    let get_flag = |condition: bool, flag: u8| if condition { flag } else { 0 };
    let OperationFacts { has_suffix, ended_move } = facts.unwrap_or_default();
    output.push(
        FACTS_KIND
            | get_flag(has_suffix, HAS_SUFFIX)
            | get_flag(ended_move != Stamp::ZERO, HAS_ENDED_MOVE)
            | get_flag(dot.is_some(), HAS_DOT)
            | get_flag(facts.is_none(), LACKS_FACTS),
    );
    if ended_move != Stamp::ZERO {
        write_stamp(output, ended_move, Stamp::ZERO);
    }
    dot.into_iter().for_each(|dot| write_dot(output, dot));
}

/// Reads the preamble whose first byte was `head`.
#[inline(always)]
pub(super) fn read_preamble(
    head: u8,
    reader: &mut Reader<'_>,
) -> Result<(Option<OperationFacts>, Option<Dot>), DecodeError> {
    let ended_move = if head & HAS_ENDED_MOVE == 0 { Stamp::ZERO } else { read_stamp(reader, Stamp::ZERO)? };
    let facts = OperationFacts { has_suffix: head & HAS_SUFFIX != 0, ended_move };
    let dot = if head & HAS_DOT == 0 { None } else { Some(read_dot(reader)?) };
    Ok(((head & LACKS_FACTS == 0).then_some(facts), dot))
}
