//! The dots of a slot's versions, whose times have been coded.

use std::cmp::Reverse;

use super::context::{SharedState, SlotContext};
use super::fields::FieldModel;
use crate::codec::entropy::range_coder::Coder;
use crate::codec::shared::dictionary::hash_key;
use crate::codec::writers::VersionContext;
use crate::items::{Birth, Location, MoveState, SlotData};
use crate::{DecodeError, Stamp};

/// Gives the coded parts of `source` its dots. `keys` are descending.
#[inline]
pub fn code_dots<C: Coder>(
    coder: &mut C,
    source: &SlotData<'_>,
    (slot, keys, fields, move_state): (
        &mut SlotContext<'_>,
        &mut [Location],
        &mut FieldModel,
        Option<&mut MoveState>,
    ),
    SharedState { dots, writers, .. }: &mut SharedState,
) -> Result<(), DecodeError> {
    let (item, board, own_board) = (hash_key(slot.key), slot.board, Some(slot.board_id));
    let (is_supply, is_created_here) =
        (matches!(slot.key.birth, Birth::Supply { .. }), slot.is_created_here());
    let mut code_dot = |stamp: &mut Stamp, source: Stamp, is_foreign: bool| {
        let context = VersionContext { item, board, is_foreign, is_supply };
        dots.code(coder, (*stamp, source), context, writers).map(|coded| *stamp = coded)
    };
    code_dot(&mut slot.created, source.content.created, !is_created_here)?;

    let mut source_keys = source.list_stored_keys();
    source_keys.sort_unstable_by_key(|key| Reverse(key.rank()));
    for (index, key) in keys.iter_mut().enumerate() {
        let source = source_keys.get(index).map_or(Stamp::ZERO, |key| key.stamp);
        code_dot(&mut key.stamp, source, key.board == own_board && !is_created_here)?;
    }

    let mut registers = source.content.registers(slot.board_id);
    for [stamp, address] in fields.list_stamps_mut() {
        let is_foreign = keys.first().is_some_and(|winner| match winner.board == own_board {
            true => *stamp <= winner.stamp && !is_created_here,
            false => *stamp > winner.stamp || *stamp < slot.arrival,
        });
        let register = registers.next().unwrap_or_default();
        code_dot(stamp, register.stamp, is_foreign)?;
        code_dot(address, register.address.stamp, true)?;
    }

    if let Some(state) = move_state {
        for (stamp, source) in
            state.list_stamps_mut().into_iter().zip(source.get_move_state().list_stamps_mut())
        {
            if let Some(stamp) = stamp {
                code_dot(stamp, source.copied().unwrap_or_default(), true)?;
            }
        }
    }
    Ok(())
}
