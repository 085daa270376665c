//! The stamps in a difference. Most lie within the time that its step spans, and between two other stamps of
//! their item.

use super::span::{Span, SpanHistogram};
use crate::codec::entropy::numbers::{BitModel, UnaryModel, code_tree, get_width};
use crate::codec::entropy::range_coder::Coder;
use crate::codec::entropy::tables::get_or_grow;
use crate::codec::models::boards::BoardIndex;
use crate::codec::models::stamps::{AgeModel, Timeline};
use crate::{DecodeError, Stamp};

/// An insertion is linear in the length of a list, so further stamps are not listed.
const MAX_LIST_LENGTH: usize = 1 << 14;
const LENGTH_CLASS_COUNT: usize = 8;

/// The bit width of a distance from the neighbor is coded in this many bits.
const WIDTH_BITS: u32 = 4;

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

/// The models of the stamps of one step.
#[derive(Default)]
pub struct StepStampModel {
    histogram: SpanHistogram,
    boards: Vec<BoardStamps>,
    listed_count: usize,
    roles: [RoleModel; ROLE_COUNT],
    counters: UnaryModel<1>,
    ages: AgeModel,
}

#[derive(Default)]
struct RoleModel {
    /// By whether the lower bound is within the span.
    is_within_bounds: [BitModel; 2],
    is_near: [BitModel; BitModel::CLASS_COUNT],
    is_earlier: BitModel,
    widths: [BitModel; 1 << WIDTH_BITS],
    /// By whether the stamp is near its neighbor, and by the length of the list.
    is_listed: [[BitModel; LENGTH_CLASS_COUNT]; 2],
}

#[derive(Default)]
struct BoardStamps {
    /// Ascending. One entry often writes several slots of a board.
    list: Vec<Stamp>,
    is_near: BitModel,
}

impl StepStampModel {
    /// Codes `span`, which must precede the stamps.
    pub fn code_span<C: Coder>(&mut self, coder: &mut C, span: Span) {
        self.histogram = SpanHistogram::code_span(coder, span);
    }

    /// Whether `stamp` is within the span.
    #[inline]
    pub fn is_in_span(&self, stamp: Stamp) -> bool {
        self.histogram.span.contains(stamp)
    }

    /// The timeline of the stamps before the span.
    #[inline]
    pub fn get_timeline(&self) -> Timeline<'static> {
        Timeline { latest: Stamp::from_seconds(self.histogram.span.first_s), likely_stamps: &[] }
    }

    /// Codes `stamp`: an interval that contains it, then one of the board's stamps in that interval or a new one.
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        stamp: Stamp,
        context: StampContext,
    ) -> Result<Stamp, DecodeError> {
        let (span, timeline) = (self.histogram.span, self.get_timeline());
        let model = &mut self.roles[context.role as usize];
        let BoardStamps { list, is_near } = get_or_grow(&mut self.boards, context.board as usize);
        let mut bounds = Span {
            first_s: context.lower.seconds().max(span.first_s),
            last_s: context.upper.map_or(u64::MAX, Stamp::seconds).min(span.last_s),
        };
        let is_within_bounds = &mut model.is_within_bounds[usize::from(bounds.first_s > span.first_s)];
        if bounds.first_s > bounds.last_s || !is_within_bounds.code(coder, bounds.contains(stamp)) {
            return Ok(self.ages.code(coder, stamp, context.lower, timeline));
        }
        let max_width = (self.histogram.bin_bits + 1).min((1 << WIDTH_BITS) - 1);
        let distance_s = stamp.seconds().abs_diff(context.neighbor.seconds());
        let is_near = bounds.contains(context.neighbor)
            && is_near.code_by_class(coder, distance_s >> max_width == 0, &mut model.is_near);
        if is_near {
            bounds = model.code_distance_class(coder, stamp, context.neighbor).intersection(bounds);
        }
        let length_class = get_width(list.len() as u64, LENGTH_CLASS_COUNT - 1);
        let is_listed = C::IS_ENCODER && list.binary_search(&stamp).is_ok();
        if model.is_listed[usize::from(is_near)][length_class].code(coder, is_listed) {
            let list = &list[list.partition_point(|stamp| stamp.seconds() < bounds.first_s)..];
            let list = &list[..list.partition_point(|stamp| stamp.seconds() <= bounds.last_s)];
            let index = if C::IS_ENCODER { list.partition_point(|&other| other < stamp) } else { 0 };
            return Ok(list[coder.code_index(index, list.len())?]);
        }
        let seconds = match is_near {
            true => bounds.code_uniform(coder, stamp.seconds())?,
            false => self.histogram.code(coder, stamp.seconds(), bounds),
        };
        let counter = self.counters.code(coder, stamp.counter().into());
        let stamp = Stamp::new(seconds, counter);
        if list.len() < MAX_LIST_LENGTH {
            list.insert(list.partition_point(|&other| other < stamp), stamp);
            self.listed_count += 1;
        }
        Ok(stamp)
    }

    /// An estimate of the bytes allocated.
    pub fn get_memory_usage(&self) -> usize {
        self.listed_count * 16
    }
}

impl RoleModel {
    /// Codes the sign and the bit width of the distance of `stamp` from `neighbor`. Returns the seconds with those.
    #[inline]
    fn code_distance_class<C: Coder>(&mut self, coder: &mut C, stamp: Stamp, neighbor: Stamp) -> Span {
        let neighbor_s = neighbor.seconds();
        let width = get_width(stamp.seconds().abs_diff(neighbor_s), 64) as u32;
        let width = code_tree(coder, &mut self.widths, width, WIDTH_BITS);
        let (min_s, max_s) = ((1 << width) / 2, (1 << width) - 1);
        match self.is_earlier.code(coder, stamp < neighbor) {
            true => {
                Span { first_s: neighbor_s.saturating_sub(max_s), last_s: neighbor_s.saturating_sub(min_s) }
            }
            false => Span { first_s: neighbor_s + min_s, last_s: neighbor_s + max_s },
        }
    }
}
