//! Differences: the net effect of many slices on each slot, which merges like all of those slices.

use bytes::Bytes;

use super::SlotData;
use crate::varint::{Reader, write_varint};
use crate::{BoardId, DecodeError};

/// For each changed board, ascending, the concatenation of its encoded [`SlotDifference`]s, ascending by key.
pub type Difference = Vec<(BoardId, Bytes)>;

/// The net effect of a run of slices on one slot. It is valid once, on a slot that has their causal past.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SlotDifference<'a> {
    /// The slot's slice count before the run. A slot with another count has slices that are concurrent with it.
    pub base_count: u64,
    /// Whether a move out or a delete of the run may end a move that precedes the run.
    pub may_end_earlier_move: bool,
    /// The result of applying the run to an empty slot. It keeps the settled location keys, so that they can be
    /// removed, and is due unless the run is known to leave the slot stated.
    pub change: SlotData<'a>,
}

impl<'a> SlotDifference<'a> {
    /// Appends the encoding for a slot on `board`.
    pub fn write(&self, board: BoardId, output: &mut Vec<u8>) {
        output.push(u8::from(self.may_end_earlier_move) << 1);
        write_varint(output, self.base_count);
        self.change.write(board, output);
    }

    /// Reads one difference. Only [`SlotData::validate`] checks text and order.
    #[inline]
    pub fn read(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        let mut difference = Self::default();
        difference.read_in_place(reader)?;
        Ok(difference)
    }

    /// See [`SlotData::read_in_place`].
    #[inline]
    pub(crate) fn read_in_place(&mut self, reader: &mut Reader<'a>) -> Result<(), DecodeError> {
        // Differences of releases before 0.6 can have the flag 1, which means nothing now.
        self.may_end_earlier_move = reader.read_byte()? & 2 != 0;
        self.base_count = reader.read_varint()?;
        self.change.read_in_place(reader)
    }
}
