//! Location maps, in repairs and in snapshots.

use smallvec::SmallVec;

use super::stamps::{AgeModel, StoredStampModel, Timeline};
use crate::codec::entropy::numbers::{BitModel, NumberModel};
use crate::codec::entropy::range_coder::Coder;
use crate::codec::limits::check_count;
use crate::items::Location;
use crate::{BoardId, DecodeError, Stamp};

/// The models of one kind of location map.
#[derive(Default)]
pub struct LocationModel {
    /// By whether the key is the own board, and whether the known keys have the own board: is it in the map,
    /// does it have the same stamp and flag.
    known_keys: [[[BitModel; 2]; 2]; 2],
    /// By the number of known keys that were used.
    counts: [NumberModel; 3],
    /// By the number of keys left, and by whether the own board has been named.
    is_own_board: [[BitModel; 2]; 3],
    is_delete: [BitModel; 2],
    is_superseded: [BitModel; 2],
    /// By whether the key is superseded.
    is_settled: [BitModel; 2],
    /// By whether the key is the own board, and whether it is the only one.
    stamps: [[StoredStampModel; 2]; 2],
    ages: AgeModel,
}

impl LocationModel {
    /// Codes `locations` for a slot on `own_board`. `code_board` codes any other board. `known` are keys of the
    /// item's other slots; if there are any, `locations` must be strictly ascending by board.
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        (locations, known): (&[Location], &[Location]),
        (own_board, created, timeline): (BoardId, Stamp, Timeline<'_>),
        mut code_board: impl FnMut(&mut C, BoardId) -> Result<BoardId, DecodeError>,
    ) -> Result<SmallVec<[Location; 2]>, DecodeError> {
        let (mut locations, mut result) =
            (SmallVec::<[Location; 4]>::from_slice(locations), SmallVec::<[Location; 2]>::new());
        let is_own = |location: &Location| location.board == Some(own_board);
        let is_own_known = known.iter().any(is_own);
        for key in known {
            let [is_present, is_equal] =
                &mut self.known_keys[usize::from(is_own(key))][usize::from(is_own_known)];
            let position = locations.iter().position(|location| location.board == key.board);
            if is_present.code(coder, position.is_some()) {
                let source = position.map_or(*key, |position| locations.remove(position));
                let is_equal = is_equal.code(coder, source == *key);
                result.push(if is_equal {
                    *key
                } else {
                    self.code_key(coder, source, (is_own(key), false), created, timeline)
                });
            }
        }
        let count = check_count(self.counts[result.len().min(2)].code_count(coder, locations.len()))?;
        let mut has_own_board = result.iter().any(is_own);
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
            let is_only_key = count == 1 && result.is_empty();
            result.push(self.code_key(
                coder,
                Location { board, ..source },
                (is_own_board, is_only_key),
                created,
                timeline,
            ));
        }
        if !known.is_empty() {
            result.sort_by_key(|location| location.board);
        }
        Ok(result)
    }

    /// Codes everything but the board.
    fn code_key<C: Coder>(
        &mut self,
        coder: &mut C,
        source: Location,
        (is_own_board, is_only_key): (bool, bool),
        created: Stamp,
        timeline: Timeline<'_>,
    ) -> Location {
        let model = &mut self.stamps[usize::from(is_own_board)][usize::from(is_only_key)];
        let stamp = model.code(coder, source.stamp, &[created], (&mut self.ages, timeline));
        let is_superseded = self.is_superseded[usize::from(is_own_board)].code(coder, source.is_superseded);
        let is_settled = self.is_settled[usize::from(is_superseded)].code(coder, source.is_settled);
        Location { stamp, is_superseded, is_settled, ..source }
    }
}
