//! The addresses of fields. Without conflicts, each follows from the winning location key.

use super::boards::{BoardModel, BoardRole, GroupIndex};
use super::stamps::{AgeModel, StoredStampModel, Timeline};
use crate::codec::entropy::numbers::BitModel;
use crate::codec::entropy::range_coder::Coder;
use crate::items::Address;
use crate::{DecodeError, Stamp};

/// The addresses of one kind of field.
#[derive(Default)]
pub struct AddressModel {
    /// By whether the previous address was.
    is_expected: [BitModel; 2],
    was_expected: bool,
    /// The last address that was not expected.
    previous: Address,
    stamps: StoredStampModel,
    ages: AgeModel,
    is_expected_board: BitModel,
    is_previous_board: BitModel,
}

impl AddressModel {
    /// Codes `address`. `winner` is the stamp of the winning key.
    #[inline]
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        address: Address,
        (expected, winner): (Address, Stamp),
        (boards, group): (&mut BoardModel, GroupIndex),
    ) -> Result<Address, DecodeError> {
        self.was_expected = self.is_expected[usize::from(self.was_expected)].code(coder, address == expected);
        if self.was_expected {
            return Ok(expected);
        }
        let timeline = Timeline { latest: winner, likely_stamps: &[] };
        let candidates = [winner, Stamp::ZERO, self.previous.stamp];
        self.previous.stamp = self.stamps.code(coder, address.stamp, &candidates, (&mut self.ages, timeline));
        if self.is_expected_board.code(coder, address.board == expected.board) {
            self.previous.board = expected.board;
        } else if !self.is_previous_board.code(coder, address.board == self.previous.board) {
            let index = boards.code(coder, address.board, group, BoardRole::Destination)?;
            self.previous.board = boards.get_id(index);
        }
        Ok(self.previous)
    }
}
