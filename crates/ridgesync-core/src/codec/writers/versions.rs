//! The dots of versions. The other models code only the time of a stamp, and this one then gives each stamp its dot.
//!
//! A stamp that those models have taken from the dictionary or a reference already has its dot. So has any that repeats an
//! earlier one. The dot of a new stamp is a device of its board. Its run and its sequence number lie between those of that
//! device's other stamps.

use foldhash::HashMap;
use smallvec::SmallVec;

use super::{VERSION, WriterIndex, WriterModel};
use crate::codec::columns::Column;
use crate::codec::entropy::counts::SparseCounts;
use crate::codec::entropy::mixer::Guess;
use crate::codec::entropy::numbers::{BitModel, SignedModel, get_width};
use crate::codec::entropy::range_coder::Coder;
use crate::codec::models::boards::BoardIndex;
use crate::{DecodeError, DeviceId, Dot, Stamp, WriterId};

/// The tables start again after this many dots, which bounds their memory at about 12 MB.
const MAX_RECORD_COUNT: usize = 1 << 17;
/// An insertion is linear in the length of a device's list, so further points are not listed.
const MAX_POINT_COUNT: usize = 1 << 11;
const MAX_CANDIDATE_COUNT: usize = 3;
/// An item's further stamps are found as candidates.
const MAX_ITEM_DOT_COUNT: usize = 8;
const DISTANCE_CLASS_COUNT: usize = 12;
const TIME_CLASS_COUNT: usize = 10;

/// Ends a list of [`Candidate`]s.
const NO_CANDIDATE: u32 = u32::MAX;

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
    writer: WriterId,
    sequence: u32,
    /// The low bits of [`VersionContext::item`].
    item: u32,
    board: BoardIndex,
    /// The index of the previous candidate with the same time.
    previous: u32,
}

/// A dot of a device.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Point {
    /// The low bits of the wall time.
    wall_s: u32,
    sequence: u32,
    writer: WriterId,
}

#[derive(Default)]
pub struct DotModel {
    candidates: Vec<Candidate>,
    /// By [`hash_time`], the index of the latest candidate.
    candidate_indices: HashMap<u64, u32>,
    /// For each device, ascending.
    points: HashMap<DeviceId, Vec<Point>>,
    /// By [`VersionContext::board`] and [`VersionContext::is_foreign`].
    writer_counts: HashMap<(BoardIndex, bool), SparseCounts>,
    /// The last item with a recorded dot, and its dots by [`hash_time`].
    item: u64,
    item_dots: SmallVec<[(u64, Dot); MAX_ITEM_DOT_COUNT]>,
    /// The last writer that was coded, and its item.
    previous_writer: Option<(u64, WriterIndex)>,
    is_inherited: BitModel,
    /// For candidates of the same item, of the same board and of others, and by whether one was rejected or the stamp is foreign.
    is_candidate: [[BitModel; 3]; 3],
    /// By whether the item is a supply, and whether the last new stamp had a dot.
    has_dot: [[BitModel; 2]; 2],
    lacked_dot: bool,
    positions: PositionModel,
}

/// The run and the sequence number of a dot, from the nearest [`Point`]s of its device.
#[derive(Default)]
struct PositionModel {
    /// The earliest and the latest wall time so far.
    span_s: Option<(u32, u32)>,
    /// For a lone point, for two of one run, and for the nearer and the farther of two runs. Then by the point's distance.
    is_same_run: [[BitModel; TIME_CLASS_COUNT]; 4],
    /// By the number of the run's points around the stamp, and by the width of the expected distance.
    distances: [[SignedModel; DISTANCE_CLASS_COUNT]; 3],
}

impl DotModel {
    /// Gives `stamp`, which both sides have, the dot of `source`. Only an encoder has that.
    #[inline(always)]
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        (stamp, source): (&mut Stamp, Option<Dot>),
        context: VersionContext,
        writers: &mut WriterModel,
    ) -> Result<(), DecodeError> {
        if *stamp == Stamp::ZERO {
            return Ok(());
        }
        coder.set_column(Column::VersionReferences);
        let dot = match stamp.dot().or_else(|| self.find_item_dot(context.item, hash_time(*stamp))) {
            Some(dot) if self.is_inherited.code(coder, source == Some(dot)) => Some(dot),
            _ => self.code_dot(coder, (stamp, source), context, writers)?,
        };
        *stamp = stamp.with_dot(dot);
        Ok(())
    }

    /// Reserves memory for about `dot_count` dots.
    pub fn reserve(&mut self, dot_count: usize) {
        self.candidates.reserve(dot_count.min(MAX_RECORD_COUNT));
        self.candidate_indices.reserve(dot_count.min(MAX_RECORD_COUNT));
    }

    /// Records the dot of `stamp`, which was coded otherwise.
    pub fn observe_stamp(&mut self, stamp: Stamp, item: u64, board: BoardIndex) {
        let Some(dot) = stamp.dot() else { return };
        let time = hash_time(stamp);
        match self.list_candidates(time).into_iter().find(|&index| self.candidates[index].dot() == dot) {
            Some(index) => self.reuse_candidate(index, time, (item, board)),
            None => {
                self.add_candidate(dot, time, (item, board));
                let points = self.points.entry(dot.writer.device()).or_default();
                let wall_s = stamp.wall_s() as u32;
                insert_point(points, points.partition_point(|point| point.wall_s <= wall_s), wall_s, dot);
            }
        }
    }

    #[inline(always)]
    fn find_item_dot(&self, item: u64, time: u64) -> Option<Dot> {
        let dots = if self.item == item { &self.item_dots[..] } else { &[] };
        dots.iter().rev().find_map(|&(other, dot)| (other == time).then_some(dot))
    }

    /// Codes `source`, the dot of `stamp`.
    fn code_dot<C: Coder>(
        &mut self,
        coder: &mut C,
        (stamp, source): (&Stamp, Option<Dot>),
        context: VersionContext,
        writers: &mut WriterModel,
    ) -> Result<Option<Dot>, DecodeError> {
        let time = hash_time(*stamp);
        if let Some(index) = self.code_candidate(coder, (time, source), context) {
            self.reuse_candidate(index, time, (context.item, context.board));
            return Ok(Some(self.candidates[index].dot()));
        }
        let has_dot = &mut self.has_dot[usize::from(context.is_supply)][usize::from(self.lacked_dot)];
        let has_dot = has_dot.code(coder, source.is_some());
        self.lacked_dot = if context.is_supply { self.lacked_dot } else { !has_dot };
        if !has_dot {
            return Ok(None);
        }
        let dot =
            self.code_new_dot(coder, (stamp.wall_s() as u32, source.unwrap_or_default()), context, writers)?;
        self.add_candidate(dot, time, (context.item, context.board));
        Ok(Some(dot))
    }

    /// Codes whether `source` is the dot of a candidate with `time`, and returns the index of that.
    #[inline]
    fn code_candidate<C: Coder>(
        &mut self,
        coder: &mut C,
        (time, source): (u64, Option<Dot>),
        context: VersionContext,
    ) -> Option<usize> {
        if context.is_supply {
            return None;
        }
        let mut indices = self.list_candidates(time);
        let classify = |other: &Candidate| match other.item == context.item as u32 {
            true => 0,
            false => 1 + usize::from(other.board != context.board),
        };
        indices.sort_by_key(|&index| classify(&self.candidates[index]));
        indices.iter().enumerate().find_map(|(rank, &index)| {
            let candidate = &self.candidates[index];
            let class = if rank == 0 { usize::from(context.is_foreign) } else { 2 };
            let model = &mut self.is_candidate[classify(candidate)][class];
            model.code(coder, source == Some(candidate.dot())).then_some(index)
        })
    }

    #[inline]
    fn code_new_dot<C: Coder>(
        &mut self,
        coder: &mut C,
        (wall_s, source): (u32, Dot),
        VersionContext { item, board, is_foreign, .. }: VersionContext,
        writers: &mut WriterModel,
    ) -> Result<Dot, DecodeError> {
        coder.set_column(Column::VersionWriters);
        let guess = self.previous_writer.map(|(other, symbol)| Guess {
            symbol,
            class: usize::from(other == item) * 2 + usize::from(is_foreign),
        });
        let counts = self.writer_counts.entry((board, is_foreign)).or_default();
        let (index, device) = writers.code_version_device(coder, source.writer.device(), counts, guess)?;
        self.previous_writer = Some((item, index));
        let points = self.points.entry(device).or_default();
        let position = points.partition_point(|point| point.wall_s <= wall_s);
        let neighbors = [position.wrapping_sub(1), position].map(|index| points.get(index).copied());
        let dot = self.positions.code(coder, (wall_s, source), neighbors, (writers, index))?;
        if !dot.is_valid() {
            return Err(DecodeError::Malformed("the sequence number of a version is out of range"));
        }
        insert_point(points, position, wall_s, dot);
        Ok(dot)
    }

    /// The indices of the latest candidates with `time`, the latest first.
    #[inline(always)]
    fn list_candidates(&self, time: u64) -> SmallVec<[usize; MAX_CANDIDATE_COUNT]> {
        let mut indices = SmallVec::new();
        let mut index = self.candidate_indices.get(&time).copied().unwrap_or(NO_CANDIDATE);
        while index != NO_CANDIDATE && indices.len() < MAX_CANDIDATE_COUNT {
            indices.push(index as usize);
            index = self.candidates[index as usize].previous;
        }
        indices
    }

    #[inline]
    fn reuse_candidate(&mut self, index: usize, time: u64, (item, board): (u64, BoardIndex)) {
        (self.candidates[index].item, self.candidates[index].board) = (item as u32, board);
        self.record_item_dot(item, time, self.candidates[index].dot());
    }

    #[inline]
    fn add_candidate(&mut self, dot: Dot, time: u64, (item, board): (u64, BoardIndex)) {
        if self.candidates.len() == MAX_RECORD_COUNT {
            (self.candidates, self.candidate_indices, self.points, self.writer_counts) = Default::default();
        }
        let previous = self.candidate_indices.insert(time, self.candidates.len() as u32);
        let (Dot { writer, sequence }, previous) = (dot, previous.unwrap_or(NO_CANDIDATE));
        self.candidates.push(Candidate { writer, sequence, item: item as u32, board, previous });
        self.record_item_dot(item, time, dot);
    }

    #[inline]
    fn record_item_dot(&mut self, item: u64, time: u64, dot: Dot) {
        if std::mem::replace(&mut self.item, item) != item {
            self.item_dots.clear();
        }
        self.item_dots.truncate(MAX_ITEM_DOT_COUNT - 1);
        self.item_dots.push((time, dot));
    }
}

impl Candidate {
    #[inline]
    fn dot(&self) -> Dot {
        Dot::new(self.writer, self.sequence)
    }
}

impl PositionModel {
    /// Codes `source`, a dot of the device at `index`. `neighbors` are its last point up to `wall_s`, and the next one.
    #[inline]
    fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        (wall_s, source): (u32, Dot),
        neighbors: [Option<Point>; 2],
        (writers, index): (&mut WriterModel, WriterIndex),
    ) -> Result<Dot, DecodeError> {
        let writer = match self.code_neighbor_run(coder, (wall_s, source.writer), neighbors) {
            Some(writer) => writer,
            None => {
                let run_index = writers.code_run(coder, index, source.writer, VERSION)?;
                writers.devices[index as usize].runs[run_index].id
            }
        };
        coder.set_column(Column::VersionSequences);
        let (earliest_s, latest_s) = self.span_s.unwrap_or((wall_s, wall_s));
        let (earliest_s, latest_s) = *self.span_s.insert((earliest_s.min(wall_s), latest_s.max(wall_s)));
        let [earlier, later] = neighbors;
        let [lower, upper] = neighbors.map(|point| point.filter(|point| point.writer == writer));
        let known_count = lower.iter().len() + upper.iter().len();
        let distances_s = [
            wall_s - earlier.map_or(earliest_s, |point| point.wall_s),
            later.map_or(latest_s, |point| point.wall_s) - wall_s,
        ];
        let is_lower_nearer = distances_s[0] < distances_s[1] || distances_s[0] == 0 && lower.is_some();
        let lower = lower.map_or(0, |point| point.sequence);
        let find_end = || writers.find_last_sequence(index, writer).max(lower).saturating_add(1);
        let upper = upper.map_or_else(find_end, |point| point.sequence);
        let (base, sign, distance_s) = match is_lower_nearer {
            true => (i64::from(lower) + 1, 1, distances_s[0]),
            false => (i64::from(upper) - 1, -1, distances_s[1]),
        };
        // The dots between the two points, other than this one, and the share of them on the nearer side, times 4.
        let free_count = u64::from(upper.saturating_sub(lower).saturating_sub(2));
        let mean = (free_count * 4).saturating_mul(distance_s.into())
            / u64::from(distances_s[0] + distances_s[1]).max(1);
        let class = if free_count == 0 { 0 } else { 1 + get_width(mean, DISTANCE_CLASS_COUNT - 2) };
        let distance = (i64::from(source.sequence) - base) * sign;
        let distance = self.distances[known_count][class].code_near(coder, distance, (mean / 4) as u32);
        Ok(Dot::new(writer, base.wrapping_add(distance.wrapping_mul(sign)) as u32))
    }

    /// Codes whether `source` is the writer of one of the `neighbors` of `wall_s`, and returns that.
    #[inline]
    fn code_neighbor_run<C: Coder>(
        &mut self,
        coder: &mut C,
        (wall_s, source): (u32, WriterId),
        neighbors: [Option<Point>; 2],
    ) -> Option<WriterId> {
        let mut code_run = |kind: usize, point: Point| {
            let class = get_width((point.wall_s.abs_diff(wall_s) >> 8).into(), TIME_CLASS_COUNT - 1);
            self.is_same_run[kind][class].code(coder, source == point.writer).then_some(point.writer)
        };
        let [Some(lower), Some(upper)] = neighbors else {
            return code_run(0, neighbors[0].or(neighbors[1])?);
        };
        if lower.writer == upper.writer {
            return code_run(1, lower);
        }
        let is_lower_nearer = wall_s - lower.wall_s < upper.wall_s - wall_s;
        let (nearer, farther) = if is_lower_nearer { (lower, upper) } else { (upper, lower) };
        code_run(2, nearer).or_else(|| code_run(3, farther))
    }
}

/// Inserts the point of `dot` before `index`, which follows the last of `points` up to `wall_s`.
#[inline]
fn insert_point(points: &mut Vec<Point>, index: usize, wall_s: u32, Dot { writer, sequence }: Dot) {
    let point = Point { wall_s, sequence, writer };
    if points.len() < MAX_POINT_COUNT {
        points
            .insert(index - points[..index].iter().rev().take_while(|&&other| other > point).count(), point);
    }
}

/// A hash of the time of `stamp` that is equal on both sides. A collision costs only bytes.
#[inline(always)]
fn hash_time(stamp: Stamp) -> u64 {
    if stamp.has_tail() { stamp.compute_hash() } else { stamp.to_bits() }
}
