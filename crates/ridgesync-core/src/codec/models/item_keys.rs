//! The key of an item that the receiver of an entry does not have: its birth, then its id.
//!
//! Numbered ids come from counters. So a number tends to be near that of another item from the same board, between
//! those of the adjacent boards, or a little above the last one that was created.

use std::collections::BTreeMap;

use super::births::BirthKindModel;
use super::boards::{BoardIndex, BoardModel, BoardRole, GroupIndex};
use super::id_patterns::{IdPatternModel, NumberedId};
use crate::codec::columns::Column;
use crate::codec::entropy::numbers::{BitModel, SignedModel, get_width};
use crate::codec::entropy::range_coder::Coder;
use crate::codec::entropy::tables::get_or_grow;
use crate::items::{Birth, ItemKey};
use crate::{BoardId, DecodeError};

/// A number is coded as its offset from a prediction only if that offset has at most this many bits.
const MAX_OFFSET_BITS: u32 = 12;
const DISTANCE_CLASS_COUNT: usize = 8;

/// The keys of one kind of operation.
#[derive(Default)]
pub struct ItemKeyModel {
    kinds: BirthKindModel,
    /// For each board, whether its tasks were created on it.
    own_histories: Vec<BitModel>,
    is_own_board: [BitModel; BitModel::CLASS_COUNT],
    patterns: IdPatternModel,
    /// For each board, the lowest id that it is known to have created.
    lowest_ids: BTreeMap<BoardId, NumberedId>,
    /// For each group and for all, the last id that `lowest_ids` did not predict.
    last_group_ids: Vec<Option<NumberedId>>,
    last_id: Option<NumberedId>,
    /// For a prediction from `lowest_ids` by the distance of its board; then for the group's last id, and for the last of all.
    offsets: [(BitModel, SignedModel); DISTANCE_CLASS_COUNT + 2],
    numbers: SignedModel,
}

impl ItemKeyModel {
    /// Codes `key`, which a writer of `group` names on `board`.
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        key: ItemKey<'_>,
        (board, group): (BoardIndex, GroupIndex),
        boards: &mut BoardModel,
    ) -> Result<ItemKey<'_>, DecodeError> {
        coder.set_column(Column::Births);
        let mut origin = boards.get_id(board);
        let mut birth = self.kinds.code(coder, key.birth, origin);
        if let Birth::Task { board: birth_board, .. } = &mut birth {
            let (source, history) =
                (key.birth.board().unwrap_or(origin), get_or_grow(&mut self.own_histories, board as usize));
            if !history.code_by_class(coder, source == origin, &mut self.is_own_board) {
                let index = boards.code(coder, source, group, BoardRole::Origin)?;
                origin = boards.get_id(index);
            }
            *birth_board = origin;
        }
        coder.set_column(Column::NewIds);
        let (estimate, group_id) =
            (self.estimate_id(origin), get_or_grow(&mut self.last_group_ids, group as usize));
        let predictions = [
            estimate,
            group_id.map(|id| (DISTANCE_CLASS_COUNT, id)),
            self.last_id.map(|id| (DISTANCE_CLASS_COUNT + 1, id)),
        ];
        let expected = predictions.iter().flatten().next().map(|(_, id)| id.pattern);
        if let Some(NumberedId { pattern, number }) = self.patterns.code(coder, key.id, (expected, 0))? {
            let code_offset = |&(class, id): &(usize, NumberedId)| {
                let (is_near, offsets) = &mut self.offsets[class];
                let is_near = id.pattern == pattern
                    && is_near.code(coder, number.abs_diff(id.number) >> MAX_OFFSET_BITS == 0);
                is_near.then(|| (class, offsets.code_relative(coder, number, id.number)))
            };
            let (class, number) = predictions.iter().flatten().find_map(code_offset).unwrap_or_else(|| {
                let base = self.last_id.filter(|id| id.pattern == pattern).map_or(0, |id| id.number);
                (usize::MAX, self.numbers.code_relative(coder, number, base))
            });
            let id = NumberedId { pattern, number };
            self.patterns.set_id(id);
            if class >= DISTANCE_CLASS_COUNT {
                (*group_id, self.last_id) = (Some(id), Some(id));
            }
            // An id near a recent one is probably recent too, and says nothing about the board's first ids.
            if class < DISTANCE_CLASS_COUNT || class == usize::MAX {
                let lowest = self.lowest_ids.entry(origin).or_insert(id);
                if number < lowest.number {
                    *lowest = id;
                }
            }
        }
        Ok(ItemKey { id: &self.patterns.id, birth })
    }

    /// An estimate of the bytes allocated.
    pub fn get_memory_usage(&self) -> usize {
        self.patterns.get_memory_usage() + self.lowest_ids.len() * 40
    }

    /// The lowest id of `origin`, interpolated from the adjacent boards if it is not known, with a class of their distance.
    fn estimate_id(&self, origin: BoardId) -> Option<(usize, NumberedId)> {
        let lower = self.lowest_ids.range(..=origin).next_back();
        let upper =
            lower.is_none_or(|(&board, _)| board < origin).then(|| self.lowest_ids.range(origin..).next());
        let neighbors =
            [lower, upper.flatten()].map(|pair| pair.map(|(board, &id)| (board.0.abs_diff(origin.0), id)));
        let (distance, mut id) = neighbors.into_iter().flatten().min_by_key(|(distance, _)| *distance)?;
        if let [Some((lower_distance, lower)), Some((upper_distance, upper))] = neighbors
            && lower.pattern == upper.pattern
            && let Some(span) = upper.number.checked_sub(lower.number)
        {
            let offset =
                u128::from(span) * u128::from(lower_distance) / u128::from(lower_distance + upper_distance);
            id.number = lower.number + offset as u64;
        }
        Some((get_width(distance, DISTANCE_CLASS_COUNT - 1), id))
    }
}
