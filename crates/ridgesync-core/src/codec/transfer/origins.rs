//! The birth and the create stamp of an item that the receiver lacks.
//!
//! Ids, board ids and stamps often all come from counters, so the origin of an id tends to lie between those of the
//! nearest known ids. One transaction, such as an import, often creates the items of several adjacent boards.

use std::collections::BTreeMap;

use foldhash::HashSet;

use super::stamps::{Bounds, StampModel, StampRole};
use crate::codec::columns::Column;
use crate::codec::entropy::numbers::{BitModel, SignedModel, get_width};
use crate::codec::entropy::range_coder::Coder;
use crate::codec::models::births::BirthKindModel;
use crate::codec::models::boards::{BoardIndex, BoardModel, BoardRole, Member};
use crate::items::Birth;
use crate::{BoardId, DecodeError, Stamp};

/// A board is coded by its position between those of the neighbors only if they are at most this far apart.
const MAX_BOARD_SPAN: u64 = 1 << 10;
/// The transactions of one import are at most this many seconds from another one.
const MAX_BATCH_INTERVAL_S: u64 = 64;

/// Where and when an item was created.
#[derive(Clone, Copy)]
pub struct Origin {
    board: BoardId,
    /// 0 if the slot has no create stamp.
    pub created: Stamp,
    /// Whether another item has the same create stamp.
    is_shared: bool,
}

/// The nearest known ids below and above an id: the distance of each number, and its origin.
pub type Neighbors = [Option<(u64, Origin)>; 2];

/// The models of origins.
#[derive(Default)]
pub struct OriginModel {
    kinds: BirthKindModel,
    /// By the class of the neighbors, and by whether the previous one was.
    is_own_board: [[BitModel; 2]; 6],
    /// By the class of the neighbors, and by the width of their span.
    is_between: [[BitModel; 12]; 3],
    /// For the nearer and the other neighbor: by the width of the span, and by the distance of its id.
    is_neighbor_board: [[[BitModel; 10]; 4]; 2],

    previous: Option<Origin>,
    has_created: BitModel,
    /// By the candidate, its relation to the board, whether the board is the current one, and the neighbors' class.
    is_candidate: [[[[BitModel; 3]; 2]; 3]; 3],
    /// For each board, the earliest create stamp that several items have.
    shared_stamps: BTreeMap<BoardId, Stamp>,
    stamps: HashSet<Stamp>,
    is_in_batch: [BitModel; 3],
    batch_offsets: [SignedModel; 2],
    is_ordered: [BitModel; 3],
}

impl OriginModel {
    /// Codes `birth` for a slot on `board`.
    pub fn code_birth<C: Coder>(
        &mut self,
        coder: &mut C,
        birth: Birth,
        (board, neighbors): (BoardIndex, &Neighbors),
        boards: &mut BoardModel,
    ) -> Result<Birth, DecodeError> {
        coder.set_column(Column::Births);
        let mut result = self.kinds.code(coder, birth, boards.get_id(board));
        if let Birth::Task { board: origin, .. } = &mut result {
            *origin =
                self.code_board(coder, birth.board().unwrap_or_default(), (board, neighbors), boards)?;
        }
        Ok(result)
    }

    /// Codes `created`, which may be 0, for an item with `birth` in a slot on the board `own_id`.
    pub fn code_created<C: Coder>(
        &mut self,
        coder: &mut C,
        created: Stamp,
        (birth, own_id, neighbors): (Birth, BoardId, &Neighbors),
        stamps: &mut StampModel,
    ) -> Result<Origin, DecodeError> {
        coder.set_column(Column::CreateStamps);
        let board = birth.board().unwrap_or(own_id);
        if !self.has_created.code(coder, created != Stamp::ZERO) {
            return Ok(Origin { board, created: Stamp::ZERO, is_shared: false });
        }
        let class = classify_neighbors(neighbors);
        let mut candidates = [Stamp::ZERO; 3];
        for index in 0..candidates.len() {
            let candidate = match index {
                0 => self.previous.map(|previous| (previous.board, previous.created, previous.is_shared)),
                1 => self
                    .shared_stamps
                    .range(..=board)
                    .next_back()
                    .map(|(&board, &stamp)| (board, stamp, true)),
                _ => self.shared_stamps.range(board..).next().map(|(&board, &stamp)| (board, stamp, true)),
            };
            let Some((other, stamp, is_shared)) =
                candidate.filter(|(_, stamp, _)| !candidates.contains(stamp))
            else {
                continue;
            };
            candidates[index] = stamp;
            let relation = if is_shared { 1 + usize::from(other == board) } else { 0 };
            if self.is_candidate[index][relation][usize::from(board == own_id)][class]
                .code(coder, created == stamp)
            {
                let is_recorded = relation == 2;
                return Ok(self.record_origin(Origin { board, created: stamp, is_shared: true }, is_recorded));
            }
        }
        let batch =
            candidates.into_iter().skip(1).find(|stamp| *stamp != Stamp::ZERO).unwrap_or(candidates[0]);
        let is_in_batch =
            created.seconds().abs_diff(batch.seconds()) <= MAX_BATCH_INTERVAL_S && !created.has_tail();
        let created = if self.is_in_batch[class].code(coder, is_in_batch) {
            let seconds = self.batch_offsets[0].code_relative(coder, created.seconds(), batch.seconds());
            let counter =
                self.batch_offsets[1].code_relative(coder, created.counter().into(), batch.counter().into());
            Stamp::new(seconds, counter)
        } else {
            let [lower, upper] = neighbors.map(|neighbor| neighbor.map(|(_, origin)| origin.created));
            let bounds = Bounds { lower: lower.unwrap_or_default(), upper };
            let is_ordered = created >= bounds.lower && upper.is_some_and(|upper| created <= upper);
            let is_ordered =
                lower.is_some() && lower <= upper && self.is_ordered[class].code(coder, is_ordered);
            let role = if board == own_id { StampRole::Create } else { StampRole::ForeignCreate };
            stamps.code(coder, created, role, if is_ordered { bounds } else { Bounds::default() })?
        };
        let is_shared = !self.stamps.insert(created);
        Ok(self.record_origin(Origin { board, created, is_shared }, false))
    }

    /// An estimate of the bytes allocated.
    pub fn get_memory_usage(&self) -> usize {
        self.shared_stamps.len() * 32 + self.stamps.len() * 16
    }

    /// `is_recorded` tells that `shared_stamps` has the origin's board.
    fn record_origin(&mut self, origin: Origin, is_recorded: bool) -> Origin {
        if origin.is_shared && !is_recorded {
            let stamp = self.shared_stamps.entry(origin.board).or_insert(origin.created);
            *stamp = origin.created.min(*stamp);
        }
        *self.previous.insert(origin)
    }

    fn code_board<C: Coder>(
        &mut self,
        coder: &mut C,
        origin: BoardId,
        (board, neighbors): (BoardIndex, &Neighbors),
        boards: &mut BoardModel,
    ) -> Result<BoardId, DecodeError> {
        let (own_id, class) = (boards.get_id(board), classify_neighbors(neighbors));
        let has_own_neighbor = neighbors.iter().flatten().any(|(_, origin)| origin.board == own_id);
        let was_own = self.previous.is_some_and(|previous| previous.board == own_id);
        let is_own = &mut self.is_own_board[class * 2 + usize::from(has_own_neighbor)][usize::from(was_own)];
        if is_own.code(coder, origin == own_id) {
            return Ok(own_id);
        }
        if let [Some(lower), Some(upper)] = *neighbors
            && let Some(span) =
                upper.1.board.0.checked_sub(lower.1.board.0).filter(|&span| span <= MAX_BOARD_SPAN)
            && self.is_between[class][get_width(span, 11)]
                .code(coder, (lower.1.board..=upper.1.board).contains(&origin))
        {
            let [nearer, other] = if lower.0 <= upper.0 { [lower, upper] } else { [upper, lower] };
            for (index, (distance, neighbor)) in [nearer, other].into_iter().enumerate() {
                let model =
                    &mut self.is_neighbor_board[index][get_width(span, 4).max(1) - 1][get_width(distance, 9)];
                if span == index as u64 || model.code(coder, origin == neighbor.board) {
                    return Ok(neighbor.board);
                }
            }
            let first = lower.1.board.0 + 1;
            return Ok(BoardId(
                first + u64::from(coder.code_uniform(origin.0.wrapping_sub(first) as u32, span as u32 - 1)),
            ));
        }
        let group = boards.find_group(Member::Board(board));
        let index = boards.code(coder, origin, group, BoardRole::Origin)?;
        Ok(boards.get_id(index))
    }
}

/// 0 without neighbors, else 1 + whether the nearer one shares its create stamp.
#[inline]
fn classify_neighbors(neighbors: &Neighbors) -> usize {
    let nearer = neighbors.iter().flatten().min_by_key(|(distance, _)| *distance);
    nearer.map_or(0, |(_, origin)| 1 + usize::from(origin.is_shared))
}
