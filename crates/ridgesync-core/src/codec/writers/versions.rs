//! The dots of versions. The other models code only the time of a stamp, and this one then gives each stamp its dot.
//!
//! A stamp that those models have taken from the dictionary or a reference already has its dot. So has any that repeats an
//! earlier one. The dot of a new stamp is a writer of its board, and a sequence number between those of that writer's other stamps.

use foldhash::HashMap;
use smallvec::SmallVec;

use super::{WriterIndex, WriterModel};
use crate::codec::columns::Column;
use crate::codec::entropy::counts::SparseCounts;
use crate::codec::entropy::mixer::Guess;
use crate::codec::entropy::numbers::{BitModel, SignedModel, get_width};
use crate::codec::entropy::range_coder::Coder;
use crate::codec::models::boards::BoardIndex;
use crate::{DecodeError, Dot, Stamp, WriterId};

/// The tables start again after this many dots, which bounds their memory at about 10 MB.
const MAX_RECORD_COUNT: usize = 1 << 16;
/// An insertion is linear in the length of a writer's list, so further points are not listed.
const MAX_POINT_COUNT: usize = 1 << 11;
const MAX_CANDIDATE_COUNT: usize = 3;
const DISTANCE_CLASS_COUNT: usize = 12;

/// Where a stamp occurs.
#[derive(Clone, Copy)]
pub struct VersionContext {
    /// The hash of the item's key.
    pub item: u64,
    pub board: BoardIndex,
    /// Whether its transaction was probably on another board.
    pub is_foreign: bool,
    /// The versions of supplies have no dots.
    pub is_supply: bool,
}

/// A dot that a stamp has had, and where it had it last.
#[derive(Clone, Copy)]
struct Candidate {
    dot: Dot,
    item: u64,
    board: BoardIndex,
}

/// A wall time in seconds, and a sequence number.
type Point = (u64, u32);

#[derive(Default)]
pub struct DotModel {
    /// By the time of the stamp, the latest last.
    candidates: HashMap<Stamp, SmallVec<[Candidate; 1]>>,
    /// For each writer, ascending.
    points: HashMap<WriterId, Vec<Point>>,
    /// By [`VersionContext::board`] and [`VersionContext::is_foreign`].
    writer_counts: HashMap<(BoardIndex, bool), SparseCounts>,
    record_count: usize,
    /// The earliest and the latest wall time so far.
    span_s: Option<(u64, u64)>,
    /// The last stamp with a dot, and its item.
    previous: (u64, Stamp),
    /// The last writer that was coded, and its item.
    previous_writer: Option<(u64, WriterIndex)>,
    is_inherited: BitModel,
    /// For candidates of the same item, of the same board and of others, and by whether one was rejected or the stamp is foreign.
    is_candidate: [[BitModel; 3]; 3],
    /// By whether the item is a supply, and whether the last new stamp had a dot.
    has_dot: [[BitModel; 2]; 2],
    lacked_dot: bool,
    /// By the number of known points around the stamp, and by the width of the expected distance.
    distances: [[SignedModel; DISTANCE_CLASS_COUNT]; 3],
}

impl DotModel {
    /// Gives `stamp`, which both sides have, the dot of `source`. Only an encoder has that.
    #[inline]
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        (stamp, source): (Stamp, Stamp),
        context: VersionContext,
        writers: &mut WriterModel,
    ) -> Result<Stamp, DecodeError> {
        if stamp == Stamp::ZERO {
            return Ok(Stamp::ZERO);
        }
        coder.set_column(Column::VersionReferences);
        let repeated = self.previous.1.dot().filter(|_| self.previous == (context.item, stamp));
        let dot = match stamp.dot().or(repeated) {
            Some(dot) if self.is_inherited.code(coder, source.dot() == Some(dot)) => Some(dot),
            _ => self.code_dot(coder, stamp.with_dot(source.dot()), context, writers)?,
        };
        self.previous = (context.item, stamp.with_dot(dot));
        Ok(self.previous.1)
    }

    /// Records the dot of `stamp`, which was coded otherwise.
    pub fn observe_stamp(&mut self, stamp: Stamp, item: u64, board: BoardIndex) {
        let Some(dot) = stamp.dot() else { return };
        if self.record_count == MAX_RECORD_COUNT {
            (self.candidates, self.points, self.writer_counts, self.record_count) = Default::default();
        }
        self.previous = (item, stamp);
        let candidates = self.candidates.entry(stamp).or_default();
        let known = candidates.iter().position(|candidate| candidate.dot == dot);
        if let Some(index) = known.or((candidates.len() == MAX_CANDIDATE_COUNT).then_some(0)) {
            candidates.remove(index);
        }
        candidates.push(Candidate { dot, item, board });
        if known.is_none() {
            self.record_count += 1;
            let (points, point) =
                (self.points.entry(dot.writer).or_default(), (stamp.wall_s(), dot.sequence));
            if let (Err(index), ..MAX_POINT_COUNT) = (points.binary_search(&point), points.len()) {
                points.insert(index, point);
            }
        }
    }

    /// Codes the dot of `source`, whose time both sides have.
    fn code_dot<C: Coder>(
        &mut self,
        coder: &mut C,
        source: Stamp,
        context: VersionContext,
        writers: &mut WriterModel,
    ) -> Result<Option<Dot>, DecodeError> {
        let mut dot = self.code_candidate(coder, source, context);
        if dot.is_none() {
            let has_dot = &mut self.has_dot[usize::from(context.is_supply)][usize::from(self.lacked_dot)];
            let has_dot = has_dot.code(coder, source.dot().is_some());
            self.lacked_dot = if context.is_supply { self.lacked_dot } else { !has_dot };
            dot = has_dot.then(|| self.code_new_dot(coder, source, context, writers)).transpose()?;
        }
        self.observe_stamp(source.with_dot(dot), context.item, context.board);
        Ok(dot)
    }

    fn code_candidate<C: Coder>(
        &mut self,
        coder: &mut C,
        source: Stamp,
        context: VersionContext,
    ) -> Option<Dot> {
        let known = self.candidates.get(&source).filter(|_| !context.is_supply)?;
        let classify = |other: &Candidate| match other.item == context.item {
            true => 0,
            false => 1 + usize::from(other.board != context.board),
        };
        let mut candidates: SmallVec<[_; MAX_CANDIDATE_COUNT]> = known.iter().rev().collect();
        candidates.sort_by_key(|candidate| classify(candidate));
        candidates.into_iter().enumerate().find_map(|(index, candidate)| {
            let class = if index == 0 { usize::from(context.is_foreign) } else { 2 };
            let model = &mut self.is_candidate[classify(candidate)][class];
            model.code(coder, source.dot() == Some(candidate.dot)).then_some(candidate.dot)
        })
    }

    fn code_new_dot<C: Coder>(
        &mut self,
        coder: &mut C,
        source: Stamp,
        VersionContext { item, board, is_foreign, .. }: VersionContext,
        writers: &mut WriterModel,
    ) -> Result<Dot, DecodeError> {
        coder.set_column(Column::VersionWriters);
        let dot = source.dot().unwrap_or_default();
        let guess = self.previous_writer.map(|(other, symbol)| Guess {
            symbol,
            class: usize::from(other == item) * 2 + usize::from(is_foreign),
        });
        let counts = self.writer_counts.entry((board, is_foreign)).or_default();
        let (last, index) = writers.code_version_writer(coder, dot.writer, counts, guess)?;
        self.previous_writer = Some((item, index));
        coder.set_column(Column::VersionSequences);
        let dot = Dot::new(last.writer, self.code_sequence(coder, (source.wall_s(), dot.sequence), last));
        match dot.is_valid() {
            true => Ok(dot),
            false => Err(DecodeError::Malformed("the sequence number of a version is out of range")),
        }
    }

    /// Codes the distance from the nearer known point of the writer of `last`, its last dot in the shared cut.
    fn code_sequence<C: Coder>(&mut self, coder: &mut C, (wall_s, sequence): Point, last: Dot) -> u32 {
        let (earliest_s, latest_s) = self.span_s.unwrap_or((wall_s, wall_s));
        let (earliest_s, latest_s) = *self.span_s.insert((earliest_s.min(wall_s), latest_s.max(wall_s)));
        let points = self.points.get(&last.writer).map_or(&[][..], Vec::as_slice);
        let (earlier, later) = points.split_at(points.partition_point(|point| point.0 <= wall_s));
        let lower = earlier.last().copied().unwrap_or((earliest_s, 0));
        let upper =
            later.first().copied().unwrap_or((latest_s, last.sequence.max(lower.1).saturating_add(1)));
        let distances_s = [wall_s.saturating_sub(lower.0), upper.0.saturating_sub(wall_s)];
        let (base, sign, distance_s) =
            match distances_s[0] < distances_s[1] || distances_s[0] == 0 && !earlier.is_empty() {
                true => (i64::from(lower.1) + 1, 1, distances_s[0]),
                false => (i64::from(upper.1) - 1, -1, distances_s[1]),
            };
        // The dots between the two points, other than this one, and the share of them on the nearer side, times 4.
        let free_count = u128::from(upper.1.saturating_sub(lower.1).saturating_sub(2));
        let mean = (free_count * 4 * u128::from(distance_s)
            / u128::from(distances_s[0] + distances_s[1]).max(1)) as u64;
        let class = if free_count == 0 { 0 } else { 1 + get_width(mean, DISTANCE_CLASS_COUNT - 2) };
        let model = &mut self.distances[earlier.len().min(1) + later.len().min(1)][class];
        let distance = model.code_near(coder, (i64::from(sequence) - base) * sign, (mean / 4) as u32);
        base.wrapping_add(distance.wrapping_mul(sign)) as u32
    }
}
