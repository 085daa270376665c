//! The *uses* of stamps: the places in slots whose stamp their item has not had. Each names a row of the table of stamps.

use super::boards::BoardSymbol;
use super::dots::{RowContext, code_dots};
use super::plan::NONE;
use super::rank_set::RankSet;
use super::records::{FROM_BASE, StampIndex};
use super::stamp_table::{build_table, code_times};
use crate::codec::columns::Column;
use crate::codec::entropy::numbers::{BitModel, NumberModel, code_tree};
use crate::codec::entropy::range_coder::Coder;
use crate::types::prefetch::PREFETCH_COUNT;
use crate::{DecodeError, DotSet, Stamp};

const ROLE_COUNT: usize = 5;
/// The values of [`StampUse::context`].
const CONTEXT_COUNT: usize = 16;

const BUCKET_BITS: u32 = 4;
const BUCKET_COUNT: u64 = 1 << BUCKET_BITS;

/// How far a birth board looks among its neighbors for the create stamp of a bulk import.
const MAX_NEIGHBOR_DISTANCE: usize = 8;

/// What a stamp is to its slot.
#[derive(Clone, Copy, PartialEq)]
pub enum StampRole {
    Create,
    Winner,
    Loser,
    Field,
    /// It has no dot.
    Counter,
}

#[derive(Clone, Copy)]
pub struct StampUse {
    /// A decoder sets it last.
    pub stamp: Stamp,
    pub role: StampRole,
    /// Uses with equal roles and contexts share their models.
    context: u8,
    /// The board on which the transaction has probably acted on the item, and another that its author has. Each can be [`NONE`].
    boards: [BoardSymbol; 2],
    /// An earlier use of the item, on one side of which this stamp probably is, or [`NONE`].
    pivot: u32,
}

#[derive(Clone, Default)]
struct UseModel {
    is_import: [BitModel; 2],
    is_previous: BitModel,
    is_used: [BitModel; 2],
    is_on_board: BitModel,
    is_before_pivot: BitModel,
    /// Without a pivot, before it, and after it.
    buckets: [[BitModel; BUCKET_COUNT as usize]; 3],
}

/// Codes the row of each use.
struct RowCoder {
    models: Vec<UseModel>,
    near_distances: [NumberModel; 3],
    used: RankSet,
    contexts: Vec<RowContext>,
    /// By board, the rows whose home board it is.
    board_rows: Vec<Vec<u32>>,
    /// By birth board, the row of its earliest create, or [`NONE`].
    first_creates: Vec<u32>,
    /// By role, the row of its last use.
    previous_rows: [u32; ROLE_COUNT],
}

/// Codes the stamps of `uses`, whose boards are below `board_count`. A decoder stores them there.
pub fn code_stamps<C: Coder>(
    coder: &mut C,
    uses: &mut [StampUse],
    board_count: usize,
    cut: &DotSet,
) -> Result<(), DecodeError> {
    let (mut stamps, mut rows) =
        if C::IS_ENCODER { build_table(uses) } else { (Vec::new(), vec![0; uses.len()]) };
    coder.set_column(Column::PayloadStamps);
    code_times(coder, &mut stamps, uses.len())?;
    let mut row_coder = RowCoder::new(stamps.len(), board_count);
    for (index, stamp_use) in uses.iter().enumerate() {
        coder.check_input()?;
        if C::IS_ENCODER && index % PREFETCH_COUNT == 0 {
            let batch = rows[index..].iter().take(PREFETCH_COUNT);
            std::hint::black_box(batch.fold(0, |sum, &row| sum ^ row_coder.contexts[row as usize].use_count));
        }
        coder.set_column(match stamp_use.role {
            StampRole::Create => Column::CreateStamps,
            StampRole::Winner | StampRole::Loser => Column::Stamps,
            StampRole::Field => Column::FieldStamps,
            StampRole::Counter => Column::CounterStamps,
        });
        rows[index] =
            row_coder.code_row(coder, rows[index], stamp_use, rows.get(stamp_use.pivot as usize).copied())?;
    }
    code_dots(coder, &mut stamps, &row_coder.contexts, board_count, cut)?;
    if !C::IS_ENCODER {
        for (StampUse { stamp, role, .. }, row) in uses.iter_mut().zip(rows) {
            *stamp = stamps[row as usize];
            *stamp = stamp.with_dot(stamp.dot().filter(|_| *role != StampRole::Counter));
        }
    }
    Ok(())
}

impl StampUse {
    #[inline]
    pub fn new(stamp: Stamp, role: StampRole, boards: [BoardSymbol; 2]) -> Self {
        Self { stamp, role, context: 0, boards, pivot: NONE }
    }

    #[inline]
    pub fn with_context(self, context: usize) -> Self {
        Self { context: context.min(CONTEXT_COUNT - 1) as u8, ..self }
    }

    /// A `pivot` from the base is ignored.
    #[inline]
    pub fn with_pivot(self, pivot: StampIndex) -> Self {
        Self { pivot: if pivot & FROM_BASE == 0 { pivot } else { NONE }, ..self }
    }
}

impl RowCoder {
    fn new(row_count: usize, board_count: usize) -> Self {
        Self {
            models: vec![UseModel::default(); ROLE_COUNT * CONTEXT_COUNT],
            near_distances: Default::default(),
            used: RankSet::new(row_count),
            contexts: vec![RowContext::default(); row_count],
            board_rows: vec![Vec::new(); board_count],
            first_creates: vec![NONE; board_count],
            previous_rows: [NONE; ROLE_COUNT],
        }
    }

    /// Codes `row`, that of `stamp_use`, whose pivot has the row `pivot`.
    #[inline]
    fn code_row(
        &mut self,
        coder: &mut impl Coder,
        row: u32,
        stamp_use: &StampUse,
        pivot: Option<u32>,
    ) -> Result<u32, DecodeError> {
        let row = self.code_choice(coder, row, stamp_use, pivot)?;
        let (context, board) = (&mut self.contexts[row as usize], stamp_use.boards[0]);
        if !self.used.contains(row) {
            self.used.insert(row);
        }
        if context.add_use(
            stamp_use.boards,
            stamp_use.role != StampRole::Counter,
            pivot.filter(|&pivot| pivot < row),
        ) {
            context.home_index = self.board_rows[board as usize].len() as u32;
            self.board_rows[board as usize].push(row);
        }
        if let Some(first) =
            self.first_creates.get_mut(board as usize).filter(|_| stamp_use.role == StampRole::Create)
        {
            *first = row.min(*first);
        }
        self.previous_rows[stamp_use.role as usize] = row;
        Ok(row)
    }

    #[inline]
    fn code_choice<C: Coder>(
        &mut self,
        coder: &mut C,
        row: u32,
        stamp_use: &StampUse,
        pivot: Option<u32>,
    ) -> Result<u32, DecodeError> {
        let (role, board) = (stamp_use.role as usize, stamp_use.boards[0]);
        let imports = if stamp_use.role == StampRole::Create { self.find_imports(board) } else { [NONE; 2] };
        let model = &mut self.models[role * CONTEXT_COUNT + usize::from(stamp_use.context)];
        for (import, is_import) in
            imports.into_iter().zip(&mut model.is_import).filter(|(row, _)| *row != NONE)
        {
            if is_import.code(coder, row == import) {
                return Ok(import);
            }
        }
        let previous = self.previous_rows[role];
        if previous != NONE && model.is_previous.code(coder, row == previous) {
            return Ok(previous);
        }
        let row_count = self.contexts.len() as u32;
        let is_late = self.used.count_below(row_count, true) > row_count / 2;
        let is_used = model.is_used[usize::from(is_late)]
            .code_drifting(coder, C::IS_ENCODER && self.used.contains(row));
        if let Some(rows) = self.board_rows.get(board as usize).filter(|rows| is_used && !rows.is_empty())
            && model.is_on_board.code(coder, C::IS_ENCODER && self.contexts[row as usize].home_board == board)
        {
            let index = if C::IS_ENCODER { self.contexts[row as usize].home_index as usize } else { 0 };
            return Ok(rows[coder.code_index(index, rows.len())?]);
        }
        let count_below = |row| self.used.count_below(row, is_used);
        let (side, ranks) = match pivot {
            None => (0, 0..count_below(row_count)),
            Some(pivot) if model.is_before_pivot.code(coder, row < pivot) => (1, 0..count_below(pivot)),
            Some(pivot) => (2, count_below(pivot)..count_below(row_count)),
        };
        if ranks.is_empty() {
            return Err(DecodeError::Malformed("a slot names a stamp that the table lacks"));
        }
        // The distance is from the pivot, or else from the latest stamp.
        let flip = |distance: u32| if side == 2 { distance } else { ranks.len() as u32 - 1 - distance };
        let distance = if C::IS_ENCODER { flip(count_below(row) - ranks.start) } else { 0 };
        let distance = code_distance(
            coder,
            (distance, ranks.len() as u32),
            &mut model.buckets[side],
            &mut self.near_distances[side],
        )?;
        Ok(if C::IS_ENCODER { row } else { self.used.find_index(ranks.start + flip(distance), is_used) })
    }

    /// Two rows, or [`NONE`], that several creates on `board` or on its neighbors have.
    #[inline]
    fn find_imports(&self, board: BoardSymbol) -> [u32; 2] {
        let (mut rows, board) = ([NONE; 2], board as usize);
        for other in (0..MAX_NEIGHBOR_DISTANCE)
            .flat_map(|distance| [board.wrapping_sub(distance), board.saturating_add(distance + 1)])
        {
            let row = self.first_creates.get(other).copied().unwrap_or(NONE);
            if row != NONE && row != rows[0] && self.contexts[row as usize].use_count > 2 {
                if rows[0] != NONE {
                    return [rows[0], row];
                }
                rows[0] = row;
            }
        }
        rows
    }
}

/// Codes `distance`, which is below `count`, as a bucket and an offset. The buckets grow with the distance.
#[inline]
fn code_distance<C: Coder>(
    coder: &mut C,
    (distance, count): (u32, u32),
    buckets: &mut [BitModel],
    near_distances: &mut NumberModel,
) -> Result<u32, DecodeError> {
    const SQUARE: u64 = BUCKET_COUNT * BUCKET_COUNT;
    if u64::from(count) < SQUARE {
        return Ok(coder.code_uniform(distance, count));
    }
    let bucket =
        if C::IS_ENCODER { (u64::from(distance) * SQUARE / u64::from(count)).isqrt() as u32 } else { 0 };
    let bucket = u64::from(code_tree(coder, buckets, bucket, BUCKET_BITS));
    let [start, end] =
        [bucket, bucket + 1].map(|bucket| (u64::from(count) * bucket * bucket).div_ceil(SQUARE) as u32);
    if bucket > 0 {
        return Ok(start + coder.code_uniform(distance.wrapping_sub(start), end - start));
    }
    let distance = near_distances.code(coder, distance.into());
    DecodeError::check_limit("the distance of a stamp", distance, u64::from(count) - 1)
        .map(|()| distance as u32)
}
