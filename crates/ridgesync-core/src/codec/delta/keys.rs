//! The location keys, the verdicts and the move state of a slot.

use smallvec::SmallVec;

use super::boards::Exchange;
use super::item_state::{ELEMENT_OVERHEAD, ITEM_CLASS_COUNT, SharedState, SlotContext};
use super::plan::NONE;
use super::records::{
    ContentRecord, IS_RETRACTED, IS_SETTLED, IS_SUPERSEDED, Key, KeyRecord, LOST_MOVE, MARKED_UNDER,
    UNDECIDED_THROUGH,
};
use super::stamps::{StampRole, StampUse};
use crate::codec::columns::Column;
use crate::codec::entropy::numbers::{BitModel, UnaryModel, code_tree};
use crate::codec::entropy::range_coder::Coder;
use crate::items::{Location, MoveState, SlotData};
use crate::{BoardId, DecodeError, Stamp};

/// A slot can refer to this many of the item's latest keys.
const MAX_KEY_AGE: usize = 24;

const FLAG_BITS: u32 = 3;

/// A key that an earlier slot of the item has.
#[derive(Clone, Copy)]
pub struct KnownKey {
    pub key: Key,
    /// Its flags in the latest slot that has it.
    pub flags: u8,
    /// Whether that is the previous slot.
    pub is_recent: bool,
}

/// What a key is to its slot.
#[derive(Clone, Copy, PartialEq)]
pub enum KeyRole {
    /// The winner, which names the slot's board.
    Arrival,
    /// Any other winner.
    Departure,
    Loser,
    MoveState,
    Address,
}

#[derive(Default)]
pub struct KeyModel {
    /// By item class and position: an arrival, a departure, or no key.
    outcomes: [[UnaryModel<2>; 6]; ITEM_CLASS_COUNT],
    is_previous_winner: [[[BitModel; 3]; 2]; ITEM_CLASS_COUNT],
    is_known: [BitModel; 5],
    ages: [UnaryModel<8>; 5],
    /// Another board, the slot's own, or none.
    targets: [UnaryModel<2>; 5],
    is_create: [[BitModel; 2]; ITEM_CLASS_COUNT],
    is_new_stamp: [BitModel; 5],
    has_details: [[BitModel; 4]; 4],
    has_known_loser: [[BitModel; 8]; 4],
    new_loser_counts: [UnaryModel<4>; 4],
    flags: [[BitModel; 1 << FLAG_BITS]; 20],
    has_move_state: BitModel,
    has_members: [BitModel; 3],
    had_details: bool,
}

impl KeyModel {
    /// Codes the keys of `source`, and sets [`SlotContext::is_located`].
    #[inline]
    pub fn code_keys<C: Coder>(
        &mut self,
        coder: &mut C,
        shared: &mut SharedState<'_, '_>,
        source: &SlotData<'_>,
        slot: &mut SlotContext,
        record: &mut ContentRecord,
    ) -> Result<(), DecodeError> {
        coder.set_column(Column::Shapes);
        let (board, start) = (shared.records.boards.get_id(slot.board), shared.records.keys.len());
        let winner = if source.locations.len() == 1 { Some(source.locations[0]) } else { source.location() };
        let outcome = winner.map_or(2, |key| u64::from(key.board != Some(board)));
        let position = usize::from(slot.is_last) * 3
            + if slot.skipped_count > 0 { 2 } else { usize::from(slot.is_first) };
        let outcome = self.outcomes[shared.item.class][position].code(coder, outcome);
        slot.is_located = outcome == 0;
        let previous_winner = shared.item.winner;
        if outcome < 2 {
            let winner = winner.unwrap_or(Location::new(None, Stamp::ZERO));
            let key = self.code_winner(coder, shared, (winner.board, &winner.stamp), slot)?;
            shared.records.keys.push(KeyRecord { key, flags: 0 });
            shared.item.winner = Some(key);
        }
        coder.set_column(Column::Shapes);
        let has_details = source.locations.len() > 1
            || !source.lost_moves.is_empty()
            || winner.is_some_and(|key| key.is_settled);
        let context = if slot.is_first {
            usize::from(shared.item.class > 1)
        } else {
            2 + usize::from(self.had_details)
        };
        let is_repeated = usize::from(previous_winner == shared.item.winner);
        self.had_details = self.has_details[context][is_repeated * 2 + usize::from(slot.is_located)]
            .code(coder, has_details);
        if self.had_details {
            self.code_losers(coder, shared, (source, winner), (slot, start))?;
            record.has_move_state = self.has_move_state.code(coder, !source.has_implied_move_state(board));
        }
        for known in shared.item.keys.iter_mut().rev().take(MAX_KEY_AGE) {
            let record = shared.records.keys[start..].iter().find(|record| record.key == known.key);
            (known.is_recent, known.flags) =
                (record.is_some(), record.map_or(known.flags, |record| record.flags));
        }
        if record.has_move_state {
            self.code_move_state(coder, shared, source.get_move_state(), slot)?;
        }
        record.keys = start..shared.records.keys.len();
        Ok(())
    }

    /// Codes a key as one of the item's, or as a new one.
    #[inline]
    pub fn code_key<C: Coder>(
        &mut self,
        coder: &mut C,
        shared: &mut SharedState<'_, '_>,
        (board, stamp): (Option<BoardId>, &Stamp),
        (slot, role): (&SlotContext, KeyRole),
    ) -> Result<Key, DecodeError> {
        let mut known = shared.item.keys.iter().rev().take(MAX_KEY_AGE);
        let age = if C::IS_ENCODER {
            known.clone().position(|known| shared.records.has_key(known.key, board, stamp))
        } else {
            None
        };
        if known.len() > 0 && self.is_known[role as usize].code(coder, age.is_some()) {
            let age = self.ages[role as usize].code(coder, age.unwrap_or(0) as u64).min(MAX_KEY_AGE as u64);
            let known = known
                .nth(age as usize)
                .ok_or(DecodeError::Malformed("a slot refers to a key that its item lacks"))?;
            return Ok(known.key);
        }
        coder.set_column(Column::Destinations);
        let target = board.map_or(2, |board| u64::from(board == shared.records.boards.get_id(slot.board)));
        let symbol = match if role == KeyRole::Arrival {
            1
        } else {
            self.targets[role as usize].code(coder, target)
        } {
            0 => {
                let exchange = if role == KeyRole::Departure && slot.is_last {
                    Exchange::Departure
                } else {
                    Exchange::Other
                };
                shared.records.boards.code_other_board(
                    coder,
                    board.unwrap_or_default(),
                    (slot.board, exchange),
                    shared.budget,
                )?
            }
            1 => slot.board,
            _ => NONE,
        };
        coder.set_column(Column::Shapes);
        let SharedState { records, item, .. } = shared;
        let is_create = symbol == slot.board && {
            let model = &mut self.is_create[item.class][usize::from(slot.board == item.birth_board)];
            model.code(coder, C::IS_ENCODER && records.has_version(item.created, stamp))
        };
        let stamp = if is_create {
            item.created
        } else {
            let (stamp_role, boards) = match role {
                KeyRole::Arrival if slot.previous_board != NONE => {
                    (StampRole::Winner, [slot.previous_board, slot.board])
                }
                KeyRole::Arrival => (StampRole::Winner, [NONE, slot.board]),
                KeyRole::Departure => (StampRole::Winner, [slot.board, symbol]),
                _ if symbol == slot.board => (StampRole::Loser, [NONE, symbol]),
                _ => (StampRole::Loser, [slot.board, symbol]),
            };
            let context = slot.skipped_count.min(3) * 2
                + usize::from(role == KeyRole::Arrival)
                + usize::from(!slot.is_last) * 8;
            let stamp_use = StampUse::new(*stamp, stamp_role, boards).with_context(context);
            let stamp_use = stamp_use.with_pivot(item.winner.map_or(NONE, |key| key.stamp));
            shared.code_stamp(coder, stamp_use, &mut self.is_new_stamp[role as usize])?
        };
        let key = Key { board: symbol, stamp };
        shared.item.keys.push(KnownKey { key, flags: 0, is_recent: false });
        Ok(key)
    }

    #[inline]
    fn code_winner<C: Coder>(
        &mut self,
        coder: &mut C,
        shared: &mut SharedState<'_, '_>,
        (board, stamp): (Option<BoardId>, &Stamp),
        slot: &SlotContext,
    ) -> Result<Key, DecodeError> {
        if let Some(previous) = shared.item.winner.filter(|key| (key.board == slot.board) == slot.is_located)
        {
            let context = if slot.is_first { 0 } else { 1 + usize::from(self.had_details) };
            let model =
                &mut self.is_previous_winner[shared.item.class][usize::from(slot.is_located)][context];
            if model.code(coder, C::IS_ENCODER && shared.records.has_key(previous, board, stamp)) {
                return Ok(previous);
            }
        }
        let role = if slot.is_located { KeyRole::Arrival } else { KeyRole::Departure };
        self.code_key(coder, shared, (board, stamp), (slot, role))
    }

    /// Codes the flags of `winner`, whose record is at `start`, and the other stored keys of `source`.
    fn code_losers<C: Coder>(
        &mut self,
        coder: &mut C,
        shared: &mut SharedState<'_, '_>,
        (source, winner): (&SlotData<'_>, Option<Location>),
        (slot, start): (&SlotContext, usize),
    ) -> Result<(), DecodeError> {
        let mut keys: SmallVec<[Location; 2]> = source.list_stored_keys();
        let winner_key = shared.records.keys.get(start).map(|record| record.key);
        if winner_key.is_some() {
            let is_winner = |key: &Location| {
                winner.is_some_and(|winner| key.board == winner.board && key.stamp == winner.stamp)
            };
            let flags = keys.iter().position(is_winner).map_or(0, |index| pack_flags(&keys.remove(index)));
            shared.records.keys[start].flags =
                code_tree(coder, &mut self.flags[0], flags.into(), FLAG_BITS) as u8;
        }
        let mut found_count = 0;
        for &KnownKey { key, flags, is_recent } in shared.item.keys.iter().rev().take(MAX_KEY_AGE) {
            let is_own = key.board == slot.board;
            if Some(key) == winner_key || !(is_recent || is_own) {
                continue;
            }
            let index = keys.iter().position(|other| shared.records.has_key(key, other.board, &other.stamp));
            if self.has_known_loser[usize::from(is_own) * 2 + usize::from(slot.is_located)]
                [usize::from(flags)]
            .code(coder, index.is_some())
            {
                let models = &mut self.flags[4 + usize::from(flags) * 2 + usize::from(is_own)];
                let flags = code_tree(
                    coder,
                    models,
                    index.map_or(0, |index| pack_flags(&keys.remove(index))).into(),
                    FLAG_BITS,
                ) as u8;
                shared.budget.add_length(ELEMENT_OVERHEAD)?;
                shared.records.keys.push(KeyRecord { key, flags });
                found_count += 1;
            }
        }
        let context = usize::from(found_count > 0) * 2 + usize::from(slot.is_first);
        for index in 0..self.new_loser_counts[context].code(coder, keys.len() as u64) {
            coder.check_input()?;
            shared.budget.add_length(ELEMENT_OVERHEAD)?;
            let source = keys.get(index as usize).copied().unwrap_or(Location::new(None, Stamp::ZERO));
            let flags = code_tree(
                coder,
                &mut self.flags[1 + index.min(1) as usize],
                pack_flags(&source).into(),
                FLAG_BITS,
            ) as u8;
            let key = self.code_key(coder, shared, (source.board, &source.stamp), (slot, KeyRole::Loser))?;
            shared.records.keys.push(KeyRecord { key, flags });
        }
        Ok(())
    }

    fn code_move_state(
        &mut self,
        coder: &mut impl Coder,
        shared: &mut SharedState<'_, '_>,
        MoveState { undecided_through, lost_move, marked_under }: MoveState,
        slot: &SlotContext,
    ) -> Result<(), DecodeError> {
        let add_board = |stamp| (stamp, Some(shared.records.boards.get_id(slot.board)));
        let members = [undecided_through.map(add_board), lost_move.map(add_board), marked_under];
        for (index, flags) in [UNDECIDED_THROUGH, LOST_MOVE, MARKED_UNDER].into_iter().enumerate() {
            if self.has_members[index].code(coder, members[index].is_some()) {
                let (stamp, board) = members[index].unwrap_or_default();
                let key = self.code_key(coder, shared, (board, &stamp), (slot, KeyRole::MoveState))?;
                shared.records.keys.push(KeyRecord { key, flags });
            }
        }
        Ok(())
    }
}

fn pack_flags(key: &Location) -> u8 {
    u8::from(key.is_settled) * IS_SETTLED
        + u8::from(key.is_superseded) * IS_SUPERSEDED
        + u8::from(key.is_retracted) * IS_RETRACTED
}
