//! The location maps of repairs.

use smallvec::SmallVec;

use super::stamps::{AgeModel, Timeline};
use crate::codec::entropy::numbers::{BitModel, NumberModel};
use crate::codec::entropy::range_coder::Coder;
use crate::codec::limits::check_count;
use crate::items::Location;
use crate::{BoardId, DecodeError, Stamp};

/// The models of one kind of location map.
#[derive(Default)]
pub struct LocationModel {
    counts: NumberModel,
    /// By the number of keys left, and by whether the own board has been named.
    is_own_board: [[BitModel; 2]; 3],
    is_delete: [BitModel; 2],
    has_verdict: [BitModel; 2],
    is_retracted: BitModel,
    is_create: BitModel,
    /// By whether the key has a verdict.
    is_settled: [BitModel; 2],
    ages: AgeModel,
}

impl LocationModel {
    /// Codes `locations` for a slot on `own_board`, whose task has started with `create_key`. `code_board` codes any other board.
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        locations: &[Location],
        (own_board, create_key, timeline): (BoardId, Location, Timeline<'_>),
        mut code_board: impl FnMut(&mut C, BoardId) -> Result<BoardId, DecodeError>,
    ) -> Result<SmallVec<[Location; 2]>, DecodeError> {
        let count = check_count(self.counts.code_count(coder, locations.len()))?;
        let (mut result, mut has_own_board) = (SmallVec::new(), false);
        for index in 0..count {
            coder.check_input()?;
            let source = locations.get(index).copied().unwrap_or(Location::new(None, Stamp::ZERO));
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
            let stamp = match board == create_key.board
                && self.is_create.code(coder, source.stamp == create_key.stamp)
            {
                true => create_key.stamp,
                false => self.ages.code(coder, source.stamp, Stamp::ZERO, timeline),
            };
            let has_verdict = self.has_verdict[usize::from(is_own_board)].code(coder, source.has_verdict());
            let is_retracted = has_verdict && self.is_retracted.code(coder, source.is_retracted);
            let is_settled = self.is_settled[usize::from(has_verdict)].code(coder, source.is_settled);
            result.push(Location {
                board,
                stamp,
                is_superseded: has_verdict && !is_retracted,
                is_retracted,
                is_settled,
            });
        }
        Ok(result)
    }
}
