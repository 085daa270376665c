//! The dots of a slot's versions, whose times have been coded.

use super::context::{SharedState, SlotContext};
use super::fields::FieldModel;
use crate::codec::entropy::range_coder::Coder;
use crate::codec::shared::dictionary::hash_key;
use crate::codec::writers::VersionContext;
use crate::items::{Birth, Location, MoveState, Register, SlotData};
use crate::{DecodeError, Dot, Stamp};

/// Gives the coded parts of `source` its dots. `source_keys` and `keys` are descending.
#[inline]
pub fn code_dots<C: Coder>(
    coder: &mut C,
    (source, source_keys, registers): (&SlotData<'_>, &[Location], &[Register<'_>]),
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
    let mut code_dot = |stamp: &mut Stamp, source: Option<Dot>, is_foreign: bool| {
        let context = VersionContext { item, board, is_foreign, is_supply };
        dots.code(coder, (stamp, source), context, writers)
    };
    code_dot(&mut slot.created, source.content.created.dot(), !is_created_here)?;

    for (index, key) in keys.iter_mut().enumerate() {
        let source = source_keys.get(index).and_then(|key| key.stamp.dot());
        code_dot(&mut key.stamp, source, key.board == own_board && !is_created_here)?;
    }

    let mut registers = registers.iter();
    for [stamp, address] in fields.list_stamps_mut() {
        let is_foreign = keys.first().is_some_and(|winner| match winner.board == own_board {
            true => *stamp <= winner.stamp && !is_created_here,
            false => *stamp > winner.stamp || *stamp < slot.arrival,
        });
        let register = registers.next();
        code_dot(stamp, register.and_then(|register| register.stamp.dot()), is_foreign)?;
        code_dot(address, register.and_then(|register| register.address.stamp.dot()), true)?;
    }

    if let Some(state) = move_state {
        for (stamp, source) in
            state.list_stamps_mut().into_iter().zip(source.get_move_state().list_stamps_mut())
        {
            if let Some(stamp) = stamp {
                code_dot(stamp, source.and_then(|source| source.dot()), true)?;
            }
        }
    }
    Ok(())
}
