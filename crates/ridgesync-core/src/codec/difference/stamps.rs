//! The stamps in a difference. Most lie within the time that its step spans, and between two other stamps of
//! their item.

use foldhash::HashMap;

use crate::Stamp;
use crate::codec::boards::BoardIndex;
use crate::codec::numbers::{BitModel, NumberModel, SignedModel};
use crate::codec::range_coder::Coder;
use crate::codec::stamps::{AgeModel, Timeline};

/// The span has this many equal bins, whose frequencies follow the fleet's activity.
const BIN_COUNT: usize = 48;
const MAX_BIN_WIDTH_S: u64 = 1 << 16;
/// The parts of a bin in which a bound cuts it.
const BIN_PART_COUNT: u64 = 16;
const MAX_BIN_FREQUENCY: u32 = 1 << 14;

/// What a stamp dates.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum StampRole {
    Create,
    Arrival,
    /// The winning key of a hidden slot.
    Departure,
    EarlierDeparture,
    /// A field that was written on its slot's board.
    Write,
    /// A field that a move may have carried from another board.
    CarriedWrite,
}

const ROLE_COUNT: usize = StampRole::CarriedWrite as usize + 1;

/// What is known about a stamp. The bounds are expectations, and any stamp has an encoding.
#[derive(Clone, Copy)]
pub struct StampContext {
    pub role: StampRole,
    pub board: BoardIndex,
    pub lower: Stamp,
    pub upper: Option<Stamp>,
    /// A stamp that it is close to if the item changes often.
    pub neighbor: Stamp,
}

/// The first and the last second of a step.
#[derive(Clone, Copy, Default)]
pub struct Span {
    first_s: u64,
    last_s: u64,
}

impl Span {
    /// The span of `stamps`, without outliers such as those of a wrong clock.
    pub fn from_stamps(mut stamps: Vec<Stamp>) -> Self {
        let Some(last) = stamps.len().checked_sub(1) else { return Self::default() };
        let [min, low, high, max] =
            [0, last / 16, last - last / 16, last].map(|rank| stamps.select_nth_unstable(rank).1.seconds());
        Self { first_s: min.max(low.saturating_sub(high - low)), last_s: max.min(high + (high - low)) }
    }
}

/// The models of the stamps of one step.
#[derive(Default)]
pub struct StepStampModel {
    span: Span,
    frequencies: Vec<u32>,
    boards: Vec<BoardStamps>,
    /// Only an encoder fills it.
    indices: HashMap<(BoardIndex, Stamp), u32>,
    listed_count: usize,
    is_listed: [[BitModel; BitModel::CLASS_COUNT]; ROLE_COUNT],
    /// By whether the lower bound is within the span.
    is_within_bounds: [[BitModel; 2]; ROLE_COUNT],
    is_near: [[BitModel; BitModel::CLASS_COUNT]; ROLE_COUNT],
    distances: [SignedModel; ROLE_COUNT],
    counters: NumberModel,
    ages: AgeModel,
}

#[derive(Default)]
struct BoardStamps {
    /// One entry often writes several slots of a board.
    stamps: Vec<Stamp>,
    is_listed: BitModel,
    is_near: BitModel,
}

impl StepStampModel {
    /// Codes `span`, which must precede the stamps.
    pub fn code_span<C: Coder>(&mut self, coder: &mut C, span: Span) {
        let last_s = coder.code_raw_bits(span.last_s, 64 - Stamp::COUNTER_BITS);
        let length_s = coder.code_raw_bits((span.last_s - span.first_s).min(u32::MAX.into()), 32);
        let first_s = last_s.saturating_sub(length_s.min(BIN_COUNT as u64 * MAX_BIN_WIDTH_S - 1));
        (self.span, self.frequencies) = (Span { first_s, last_s }, vec![4; BIN_COUNT]);
    }

    /// Whether `stamp` is within the span.
    pub fn is_in_span(&self, stamp: Stamp) -> bool {
        (self.span.first_s..=self.span.last_s).contains(&stamp.seconds())
    }

    /// The timeline of the stamps before the span.
    pub fn get_timeline(&self) -> Timeline<'static> {
        Timeline { latest: Stamp::from_seconds(self.span.first_s), likely_stamps: &[] }
    }

    /// Codes `stamp`.
    pub fn code<C: Coder>(&mut self, coder: &mut C, stamp: Stamp, context: StampContext) -> Stamp {
        let StampContext { role, board, .. } = context;
        self.boards.resize_with(self.boards.len().max(board as usize + 1), BoardStamps::default);
        let BoardStamps { stamps, is_listed, .. } = &mut self.boards[board as usize];
        if !stamps.is_empty() {
            let index = if C::IS_ENCODER { self.indices.get(&(board, stamp)).copied() } else { None };
            let is_found = self.is_listed[role as usize][is_listed.get_class()].code(coder, index.is_some());
            is_listed.update(is_found);
            if is_found {
                return stamps[coder.code_uniform(index.unwrap_or(0), stamps.len() as u32) as usize];
            }
        }
        let stamp = self.code_new_stamp(coder, stamp, context);
        if self.is_in_span(stamp) {
            let stamps = &mut self.boards[board as usize].stamps;
            self.indices.extend(C::IS_ENCODER.then_some(((board, stamp), stamps.len() as u32)));
            stamps.push(stamp);
            self.listed_count += 1;
        }
        stamp
    }

    /// An estimate of the bytes allocated.
    pub fn get_memory_usage(&self) -> usize {
        self.listed_count * 32
    }

    fn code_new_stamp<C: Coder>(&mut self, coder: &mut C, stamp: Stamp, context: StampContext) -> Stamp {
        let (role, neighbor_s) = (context.role as usize, context.neighbor.seconds());
        let first_s = context.lower.seconds().max(self.span.first_s);
        let last_s = context.upper.map_or(u64::MAX, Stamp::seconds).min(self.span.last_s);
        let model = &mut self.is_within_bounds[role][usize::from(first_s > self.span.first_s)];
        if first_s > last_s || !model.code(coder, (first_s..=last_s).contains(&stamp.seconds())) {
            let timeline = self.get_timeline();
            return self.ages.code(coder, stamp, context.lower, timeline);
        }
        let is_near = self.is_in_span(context.neighbor) && {
            let is_near = stamp.seconds().abs_diff(neighbor_s) < self.get_bin_width_s() / 2;
            let history = &mut self.boards[context.board as usize].is_near;
            let is_near = self.is_near[role][history.get_class()].code(coder, is_near);
            history.update(is_near);
            is_near
        };
        let seconds = match is_near {
            true => self.distances[role].code_relative(coder, stamp.seconds(), neighbor_s),
            false => self.code_seconds(coder, stamp.seconds(), first_s, last_s),
        };
        let counter = self.counters.code(coder, stamp.counter().into());
        Stamp(seconds << Stamp::COUNTER_BITS | counter & ((1 << Stamp::COUNTER_BITS) - 1))
    }

    /// Codes `seconds`, which is in `first_s..=last_s`, as a bin and an offset.
    fn code_seconds<C: Coder>(&mut self, coder: &mut C, seconds: u64, first_s: u64, last_s: u64) -> u64 {
        let (origin_s, width_s) = (self.span.first_s, self.get_bin_width_s());
        let [first_bin, source_bin, last_bin] =
            [first_s, seconds, last_s].map(|seconds| (seconds.wrapping_sub(origin_s) / width_s) as usize);
        let clip_bin = |bin: usize| {
            let start_s = origin_s + bin as u64 * width_s;
            start_s.max(first_s)..(start_s + width_s).min(last_s + 1)
        };
        let mut weights = [0; BIN_COUNT];
        for (weight, frequency) in weights[first_bin..last_bin].iter_mut().zip(&self.frequencies[first_bin..])
        {
            *weight = frequency * BIN_PART_COUNT as u32;
        }
        for bin in [first_bin, last_bin] {
            let part_count = ((clip_bin(bin).end - clip_bin(bin).start) * BIN_PART_COUNT).div_ceil(width_s);
            weights[bin] = self.frequencies[bin] * part_count as u32;
        }
        let decoded_part = coder.divide_interval(weights.iter().sum());
        let (mut bin, mut start) = (first_bin, 0);
        while bin < last_bin
            && if C::IS_ENCODER { bin < source_bin } else { start + weights[bin] <= decoded_part }
        {
            (bin, start) = (bin + 1, start + weights[bin]);
        }
        coder.select_parts(start, weights[bin]);
        self.frequencies[bin] += 1;
        if self.frequencies[bin] == MAX_BIN_FREQUENCY {
            self.frequencies.iter_mut().for_each(|frequency| *frequency = frequency.div_ceil(2));
        }
        let range = clip_bin(bin);
        let offset_s = seconds.wrapping_sub(range.start) as u32;
        range.start + u64::from(coder.code_uniform(offset_s, (range.end - range.start) as u32))
    }

    fn get_bin_width_s(&self) -> u64 {
        (self.span.last_s - self.span.first_s) / BIN_COUNT as u64 + 1
    }
}
