//! Location maps, in repairs and in snapshots.

use smallvec::SmallVec;

use super::limits::check_count;
use super::numbers::{BitModel, NumberModel};
use super::range_coder::Coder;
use super::stamps::StoredStampModel;
use crate::items::Location;
use crate::{BoardId, DecodeError, Stamp};

/// The models of one kind of location map.
#[derive(Default)]
pub struct LocationModel {
    count: NumberModel,
    /// By the number of keys left, and by whether the own board has been named.
    is_own_board: [[BitModel; 2]; 3],
    is_delete: [BitModel; 2],
    is_superseded: [BitModel; 2],
    /// By whether the key is the own board, and whether it is the only one.
    stamps: [[StoredStampModel; 2]; 2],
}

impl LocationModel {
    /// Codes `locations` for a slot on `own_board`. `code_board` codes any other board. Stamps are coded
    /// relative to `latest`.
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        locations: &[Location],
        (own_board, created, latest): (BoardId, Stamp, Stamp),
        mut code_board: impl FnMut(&mut C, BoardId) -> Result<BoardId, DecodeError>,
    ) -> Result<SmallVec<[Location; 2]>, DecodeError> {
        let count = check_count(self.count.code_count(coder, locations.len()))?;
        let (mut result, mut has_own_board) = (SmallVec::new(), false);
        for index in 0..count {
            coder.check_input()?;
            let source = locations.get(index).copied().unwrap_or(Location::new(None, created));
            let model = &mut self.is_own_board[(count - index - 1).min(2)][usize::from(has_own_board)];
            let is_own_board = model.code(coder, source.board == Some(own_board));
            has_own_board |= is_own_board;
            let board = if is_own_board {
                Some(own_board)
            } else if self.is_delete[usize::from(index == 0)].code(coder, source.board.is_none()) {
                None
            } else {
                Some(code_board(coder, source.board.unwrap_or_default())?)
            };
            let model = &mut self.stamps[usize::from(is_own_board)][usize::from(count == 1)];
            let stamp = model.code(coder, source.stamp, &[created], latest);
            let is_superseded =
                self.is_superseded[usize::from(is_own_board)].code(coder, source.is_superseded);
            result.push(Location { board, stamp, is_superseded });
        }
        Ok(result)
    }
}
