//! The boards that a delta names: those of its scope, and the births and destinations outside it.

use foldhash::HashMap;

use super::plan::{LengthBudget, NONE};
use crate::codec::entropy::counts::{DenseCounts, SparseCounts};
use crate::codec::entropy::mixer::Mixer;
use crate::codec::entropy::numbers::{BitModel, NumberModel, SignedModel, get_width};
use crate::codec::entropy::range_coder::Coder;
use crate::{BoardId, DecodeError};

/// The most boards that one delta names.
const MAX_BOARD_COUNT: usize = 1 << 22;

/// The memory of the models of one board.
const BOARD_OVERHEAD: usize = 160;

/// The index of a board in a [`BoardTable`].
pub type BoardSymbol = u32;

/// How a board is related to the one before it.
#[derive(Clone, Copy)]
pub enum Exchange {
    /// Both are in the scope, and a task has had a slot on each.
    Within,
    /// It is the first board of the scope on which a task from the other has had a slot.
    Arrival,
    /// It is the destination of the last slot of a task.
    Departure,
    /// It is another key of a slot.
    Other,
}

/// The scope and the birth boards, ascending, and then the other boards in the order of their first use.
#[derive(Default)]
pub struct BoardTable {
    ids: Vec<BoardId>,
    symbols: HashMap<BoardId, BoardSymbol>,
    sorted_count: usize,
    /// By symbol, the index in the scope or [`NONE`].
    scope_indices: Vec<u32>,
    scope_symbols: Vec<BoardSymbol>,
    /// By symbol, the boards of the scope that it has exchanged tasks with, and the others.
    partners: [Vec<SparseCounts>; 2],
    frequencies: [DenseCounts; 3],
    mixers: [Mixer<1, 1>; 4],
    is_new: [BitModel; 4],
    new_offsets: SignedModel,
}

impl BoardTable {
    /// Codes `births`, the birth boards outside `scope`, which are strictly ascending.
    pub fn code(
        coder: &mut impl Coder,
        scope: &[BoardId],
        births: &[BoardId],
        budget: &mut LengthBudget,
    ) -> Result<Self, DecodeError> {
        let count = NumberModel::default().code_count(coder, births.len());
        DecodeError::check_limit(
            "the board count of a delta",
            count.saturating_add(scope.len()),
            MAX_BOARD_COUNT,
        )?;
        budget.add_length(count * BOARD_OVERHEAD)?;
        let (mut ids, mut gaps, mut id, mut gap) = (scope.to_vec(), <[NumberModel; 5]>::default(), 0u64, 0);
        for index in 0..count {
            coder.check_input()?;
            let source = births.get(index).map_or(0, |board| board.0.wrapping_sub(id));
            gap = gaps[get_width(gap, 8) / 2].code(coder, source);
            id = id.wrapping_add(gap);
            ids.push(BoardId(id));
        }
        ids.sort_unstable();
        ids.dedup();
        let mut table = Self { sorted_count: ids.len(), ..Self::default() };
        ids.into_iter().for_each(|id| _ = table.add_board(id));
        for (index, id) in (0..).zip(scope) {
            table.scope_symbols.push(table.symbols[id]);
            table.scope_indices[table.symbols[id] as usize] = index;
        }
        Ok(table)
    }

    pub fn count_boards(&self) -> usize {
        self.ids.len()
    }

    pub fn count_scope_boards(&self) -> usize {
        self.scope_symbols.len()
    }

    #[inline]
    pub fn get_id(&self, symbol: BoardSymbol) -> BoardId {
        self.ids[symbol as usize]
    }

    #[inline]
    pub fn find_symbol(&self, id: BoardId) -> Option<BoardSymbol> {
        self.symbols.get(&id).copied()
    }

    /// The symbol of the board at `index` in the scope.
    #[inline]
    pub fn get_scope_symbol(&self, index: u32) -> BoardSymbol {
        self.scope_symbols[index as usize]
    }

    /// The index of `symbol` in the scope. `symbol` may be [`NONE`].
    #[inline]
    pub fn find_scope_index(&self, symbol: BoardSymbol) -> Option<u32> {
        self.scope_indices.get(symbol as usize).copied().filter(|&index| index != NONE)
    }

    /// Codes the index in the scope of the board of a slot, whose item has been on `previous` before, unless that is [`NONE`].
    #[inline]
    pub fn code_scope_board(
        &mut self,
        coder: &mut impl Coder,
        index: u32,
        previous: BoardSymbol,
    ) -> Result<u32, DecodeError> {
        if self.scope_symbols.is_empty() {
            return Err(DecodeError::Malformed("a delta has a slot, but its scope is empty"));
        }
        let previous_index = self.find_scope_index(previous);
        let exchange = if previous_index.is_some() { Exchange::Within } else { Exchange::Arrival };
        let mut no_partners = SparseCounts::default();
        let partners = self.partners[0].get_mut(previous as usize).unwrap_or(&mut no_partners);
        let symbol = (index, self.scope_symbols.len() as u32);
        let index =
            self.mixers[exchange as usize].code(coder, symbol, [&mut self.frequencies[0]], [partners], None);
        Ok(index)
    }

    /// Codes `id`, which a slot on `board` names.
    #[inline]
    pub fn code_other_board<C: Coder>(
        &mut self,
        coder: &mut C,
        id: BoardId,
        (board, exchange): (BoardSymbol, Exchange),
        budget: &mut LengthBudget,
    ) -> Result<BoardSymbol, DecodeError> {
        let known = if C::IS_ENCODER { self.find_symbol(id) } else { None };
        let frequencies = 1 + usize::from(matches!(exchange, Exchange::Departure));
        if self.is_new[exchange as usize].code_drifting(coder, known.is_none()) {
            let sorted = &self.ids[..self.sorted_count];
            let above = sorted.partition_point(|other| *other < id).min(sorted.len() - 1);
            let nearest = [above.saturating_sub(1), above]
                .into_iter()
                .min_by_key(|&index| sorted[index].0.abs_diff(id.0));
            let nearest = sorted[coder.code_index(nearest.unwrap_or(0), sorted.len())?];
            let id = BoardId(self.new_offsets.code_relative(coder, id.0, nearest.0));
            DecodeError::check_limit("the board count of a delta", self.ids.len() + 1, MAX_BOARD_COUNT)?;
            budget.add_length(BOARD_OVERHEAD)?;
            return Ok(self.add_board(id));
        }
        let (symbol, partners) =
            ((known.unwrap_or(0), self.ids.len() as u32), &mut self.partners[1][board as usize]);
        Ok(self.mixers[exchange as usize].code(
            coder,
            symbol,
            [&mut self.frequencies[frequencies]],
            [partners],
            None,
        ))
    }

    fn add_board(&mut self, id: BoardId) -> BoardSymbol {
        let symbol = self.ids.len() as u32;
        self.ids.push(id);
        self.symbols.insert(id, symbol);
        self.scope_indices.push(NONE);
        self.partners.iter_mut().for_each(|partners| partners.push(SparseCounts::default()));
        symbol
    }
}
