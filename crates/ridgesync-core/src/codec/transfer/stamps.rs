//! The stamps in a transfer. Most lie between two other stamps of their item, and many occur twice on a board.

use super::times::{Interval, TimeHistogram};
use crate::codec::entropy::counts::find_last_index;
use crate::codec::entropy::numbers::{BitModel, UnaryModel, code_tree, get_width};
use crate::codec::entropy::range_coder::Coder;
use crate::codec::models::stamps::TailModel;
use crate::{DecodeError, Stamp};

/// An insertion is linear in the length of a list, so further stamps are not listed.
const MAX_LIST_LENGTH: usize = 1 << 14;
const LENGTH_CLASS_COUNT: usize = 12;

/// A stamp is *near* its neighbor if their distance in seconds has at most this many bits.
const NEAR_BITS: u32 = 13;
const SPAN_CLASS_COUNT: usize = 6;

/// What a stamp dates.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum StampRole {
    /// A create on the current board.
    Create,
    /// A create on another board.
    ForeignCreate,
    Arrival,
    /// The winning key of a slot whose item has left.
    Departure,
    LosingKey,
    /// A write on the current board.
    Write,
    /// A write that a move has carried from another board.
    ForeignWrite,
    /// A write on the board where the task of a compressed slot has ended.
    LaterWrite,
    /// A write on either.
    MixedWrite,
}

const ROLE_COUNT: usize = StampRole::MixedWrite as usize + 1;

/// Where a stamp is expected. Any stamp has an encoding.
#[derive(Clone, Copy, Default)]
pub struct Bounds {
    /// 0 if there is none.
    pub lower: Stamp,
    pub upper: Option<Stamp>,
}

/// The models of stamps.
#[derive(Default)]
pub struct StampModel {
    origin_s: i64,
    /// For stamps of the current board's own entries, of arrivals, of other writes, and of other creates.
    histograms: [TimeHistogram; 4],
    /// The current board's stamps so far, ascending: those of its own entries, and the others. Each is a
    /// [`Stamp::to_bits`], so a stamp with further elements is not listed.
    lists: [Vec<u64>; 2],
    /// Whether the current board's stamps were near their neighbors.
    near_history: BitModel,
    roles: [RoleModel; ROLE_COUNT],
    /// By whether a listed stamp has the same second.
    counters: [UnaryModel<2>; 2],
    tails: TailModel,
    is_in_domain: BitModel,
}

#[derive(Default)]
struct RoleModel {
    /// By the number of bounds.
    is_within_bounds: [BitModel; 3],
    is_near: [[BitModel; BitModel::CLASS_COUNT]; SPAN_CLASS_COUNT],
    /// By whether most stamps of the board are near.
    widths: [[BitModel; 16]; 2],
    /// By whether the stamp is near its neighbor, and by the number of listed stamps within its bounds.
    is_listed: [[BitModel; LENGTH_CLASS_COUNT]; 2],
}

impl StampModel {
    /// Codes the stamp around which the histograms are finest. It must precede all others.
    pub fn code_origin<C: Coder>(&mut self, coder: &mut C, origin: Stamp) {
        self.origin_s = coder.code_raw_bits(origin.seconds(), 64 - Stamp::COUNTER_BITS) as i64;
    }

    /// Starts a board, on which `stamps` are known to occur.
    pub fn start_board(&mut self, stamps: impl Iterator<Item = Stamp>) {
        self.lists.iter_mut().for_each(Vec::clear);
        self.lists[0]
            .extend(stamps.filter(|stamp| !stamp.has_tail()).map(Stamp::to_bits).take(MAX_LIST_LENGTH));
        self.lists[0].sort_unstable();
        self.lists[0].dedup();
        self.near_history = BitModel::default();
    }

    /// Notes that `stamp`, which was coded otherwise, is that of an entry on the current board.
    pub fn observe_stamp(&mut self, stamp: Stamp) {
        let list = &mut self.lists[0];
        if let Err(index) = list.binary_search(&stamp.to_bits()) {
            insert_stamp(list, index, stamp);
        }
    }

    /// How often the items of the current board change, as a class of [`BitModel`].
    #[inline]
    pub fn get_pace_class(&self) -> usize {
        self.near_history.get_class()
    }

    /// Codes `stamp`: an interval that contains it, then a listed stamp in that interval or a new one.
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        stamp: Stamp,
        role: StampRole,
        Bounds { lower, upper }: Bounds,
    ) -> Result<Stamp, DecodeError> {
        let origin_s = self.origin_s;
        let to_offset = |stamp: Stamp| stamp.seconds() as i64 - origin_s;
        let (model, offset) = (&mut self.roles[role as usize], to_offset(stamp));
        let bounds = Interval { first: to_offset(lower), last: upper.map_or(i64::MAX, to_offset) };
        let mut bounds = bounds.intersection(Interval::DOMAIN);
        let is_within_bounds =
            &mut model.is_within_bounds[usize::from(lower != Stamp::ZERO) + upper.iter().len()];
        let mut is_near = false;
        if bounds.length() == 0 || !is_within_bounds.code(coder, bounds.contains(offset)) {
            bounds = Interval::DOMAIN;
            if !self.is_in_domain.code(coder, bounds.contains(offset)) {
                let seconds = coder.code_raw_bits(stamp.seconds(), 64 - Stamp::COUNTER_BITS);
                let model = &mut self.counters[0];
                return Ok(self
                    .tails
                    .code(coder, stamp, seconds, |coder, counter| model.code(coder, counter)));
            }
        } else if bounds.length() >> NEAR_BITS > 0 && (upper.is_some() || lower != Stamp::ZERO) {
            // The neighbor is the upper bound if there is one.
            let get_interval = |min: i64, max: i64| match upper {
                Some(_) => Interval { first: bounds.last - max, last: bounds.last - min },
                None => Interval { first: bounds.first + min, last: bounds.first + max },
            };
            let distance = offset.abs_diff(get_interval(0, 0).first);
            let span_class = get_width(bounds.length() >> (NEAR_BITS + 1), SPAN_CLASS_COUNT - 1);
            let widths = &mut model.widths[usize::from(self.near_history.get_class() >= 4)];
            is_near = self.near_history.code_by_class(
                coder,
                distance >> NEAR_BITS == 0,
                &mut model.is_near[span_class],
            );
            let interval = if is_near {
                let width = code_tree(coder, widths, get_width(distance, 64) as u32, 4);
                get_interval((1 << width) / 2, (1 << width) - 1)
            } else {
                get_interval(1 << NEAR_BITS, 1 << 33)
            };
            bounds = bounds.intersection(interval);
            if bounds.length() == 0 {
                return Err(DecodeError::Malformed("the distance of a stamp exceeds its bounds"));
            }
        }

        let (histogram_index, list_index) = match role {
            StampRole::Arrival => (1, 1),
            StampRole::ForeignWrite | StampRole::LaterWrite => (2, 1),
            StampRole::MixedWrite => (2, 0),
            StampRole::ForeignCreate => (3, 1),
            StampRole::Create | StampRole::Departure | StampRole::LosingKey | StampRole::Write => (0, 0),
        };
        let list = &mut self.lists[list_index];
        let to_offset = |bits: u64| to_offset(Stamp::from_bits(bits));
        let start = count_prefix(list, |bits| to_offset(bits) < bounds.first);
        let listed = &list[start..][..count_prefix(&list[start..], |bits| to_offset(bits) <= bounds.last)];
        let rank = if C::IS_ENCODER { count_prefix(listed, |bits| bits < stamp.to_bits()) } else { 0 };
        let is_listed = listed.get(rank) == Some(&stamp.to_bits()) && !stamp.has_tail();
        let length_class = get_width(listed.len() as u64 / 2, LENGTH_CLASS_COUNT - 1);
        if !listed.is_empty() && model.is_listed[usize::from(is_near)][length_class].code(coder, is_listed) {
            return Ok(Stamp::from_bits(listed[coder.code_index(rank, listed.len())?]));
        }
        let offset = match is_near {
            true => bounds.code_uniform(coder, offset),
            false => self.histograms[histogram_index].code(coder, offset, bounds),
        };
        let index = start
            + match C::IS_ENCODER {
                true => {
                    rank - listed[..rank].iter().rev().take_while(|&&bits| to_offset(bits) == offset).count()
                }
                false => count_prefix(listed, |bits| to_offset(bits) < offset),
            };
        let is_second_listed = list.get(index).is_some_and(|&bits| to_offset(bits) == offset);
        let (model, seconds) =
            (&mut self.counters[usize::from(is_second_listed)], (origin_s + offset) as u64);
        let stamp = self.tails.code(coder, stamp, seconds, |coder, counter| model.code(coder, counter));
        let index = index + list[index..].iter().take_while(|&&bits| bits < stamp.to_bits()).count();
        insert_stamp(list, index, stamp);
        Ok(stamp)
    }
}

/// The number of elements of `list` for which `predicate` holds. It holds for a prefix, which often is all or none.
#[inline(always)]
fn count_prefix(list: &[u64], predicate: impl Fn(u64) -> bool) -> usize {
    match list {
        [first, ..] if !predicate(*first) => 0,
        [.., last] if predicate(*last) => list.len(),
        _ => find_last_index(0..list.len(), |count| predicate(list[count - 1])),
    }
}

#[inline]
fn insert_stamp(list: &mut Vec<u64>, index: usize, stamp: Stamp) {
    if list.len() < MAX_LIST_LENGTH && !stamp.has_tail() {
        list.insert(index, stamp.to_bits());
    }
}
