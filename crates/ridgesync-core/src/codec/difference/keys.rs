//! The location keys in the difference of a slot.

use smallvec::SmallVec;

use super::context::{CHANGE_CLASS_COUNT, CLASS_COUNT, ItemHistory, SlotContext};
use super::stamps::{StampContext, StampRole, StepStampModel};
use crate::codec::columns::Column;
use crate::codec::entropy::numbers::{BitModel, UnaryModel};
use crate::codec::entropy::range_coder::Coder;
use crate::codec::entropy::tables::get_or_grow;
use crate::codec::limits::check_count;
use crate::codec::models::boards::{BoardModel, BoardRole, Member};
use crate::items::Location;
use crate::{DecodeError, Stamp};

/// The models of location keys.
#[derive(Default)]
pub struct KeyModel {
    /// By whether the slot has a create stamp.
    key_counts: [[[UnaryModel<2>; CHANGE_CLASS_COUNT]; 2]; CLASS_COUNT],
    /// For losing keys, and for winners without and with a create stamp.
    is_own_key: [[BitModel; BitModel::CLASS_COUNT]; 3],
    /// For each board, whether the items that arrive stay.
    retention: Vec<BitModel>,
    is_delete: [BitModel; CLASS_COUNT],
    /// By whether the item has had a slot, and whether that one's winner names this board.
    is_arrival_known: [BitModel; 4],
    key_flags: [[BitModel; 2]; 2],
}

impl KeyModel {
    /// Codes the keys from the winner down. Returns them ascending by board.
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        source: &[Location],
        SlotContext { board, class, created, .. }: SlotContext,
        item: &mut ItemHistory,
        boards: &mut BoardModel,
        stamps: &mut StepStampModel,
    ) -> Result<SmallVec<[Location; 2]>, DecodeError> {
        coder.set_column(Column::Shapes);
        let (own_id, has_created) = (Some(boards.get_id(board)), usize::from(created.0 != 0));
        let count = self.key_counts[class][has_created][item.change_class].code(coder, source.len() as u64);
        let count = check_count(count.try_into().unwrap_or(usize::MAX))?;
        let mut keys = SmallVec::<[Location; 2]>::new();
        if C::IS_ENCODER {
            keys.extend_from_slice(source);
            keys.sort_unstable_by_key(|key| std::cmp::Reverse(key.rank()));
        } else {
            (0..count).for_each(|_| keys.push(Location::new(None, Stamp(0))));
        }
        let (previous, mut upper) = (item.location.map_or(created, |previous| previous.stamp), None);
        for key in &mut keys {
            coder.check_input()?;
            coder.set_column(Column::Shapes);
            let (position, retention) =
                (upper.map_or(1 + has_created, |_| 0), get_or_grow(&mut self.retention, board as usize));
            let is_own = self.is_own_key[position][retention.get_class()].code(coder, key.board == own_id);
            if position == 2 {
                retention.update(is_own);
            }
            let [is_superseded, is_settled] = &mut self.key_flags[position.min(1)];
            key.is_superseded = is_superseded.code(coder, key.is_superseded);
            key.is_settled = is_settled.code(coder, key.is_settled);
            coder.set_column(Column::Destinations);
            key.board = if is_own {
                own_id
            } else if self.is_delete[class].code(coder, key.board.is_none()) {
                None
            } else {
                let group = boards.find_group(Member::Board(board));
                let destination =
                    boards.code(coder, key.board.unwrap_or_default(), group, BoardRole::Destination)?;
                if (destination as usize) < boards.scope().len() && upper.is_none() {
                    item.expected_boards.push(destination);
                }
                Some(boards.get_id(destination))
            };
            coder.set_column(Column::Stamps);
            let origin = match item.location {
                Some(previous) => 2 + usize::from(previous.board == own_id),
                None => usize::from(stamps.is_in_span(created)),
            };
            let (role, lower) = match upper {
                Some(_) => (StampRole::EarlierDeparture, created),
                None => (if is_own { StampRole::Arrival } else { StampRole::Departure }, previous),
            };
            key.stamp = if is_own && self.is_arrival_known[origin].code(coder, key.stamp == previous) {
                previous
            } else {
                let context = StampContext { role, board, lower, upper, neighbor: upper.unwrap_or(previous) };
                stamps.code(coder, key.stamp, context)?
            };
            upper = Some(key.stamp);
        }
        keys.sort_unstable_by_key(|key| key.board);
        Ok(keys)
    }
}
