//! Stamps of entries, and stamps stored with items.

use crate::Stamp;
use crate::codec::entropy::numbers::{
    BitModel, NumberModel, SignedModel, code_tree, get_half_octave, get_width,
};
use crate::codec::entropy::range_coder::Coder;
use crate::types::stamp::TailElement;

const PACE_CLASS_COUNT: usize = 28;

/// The stamps of consecutive entries.
#[derive(Default)]
pub struct EntryStampModel {
    previous: Stamp,
    /// A moving average of the seconds between entries, times 256.
    pace: u32,
    is_earlier: [BitModel; 2],
    rewinds: SignedModel,
    /// The stamp of the last entry that went back in time.
    last_rewind: Stamp,
    intervals: [NumberModel; PACE_CLASS_COUNT],
    counters: [NumberModel; 3],
}

impl EntryStampModel {
    /// Codes the next stamp. Entries in stamp order never go back in time; entries that are grouped by writer
    /// do so when the writer changes.
    #[inline]
    pub fn code<C: Coder>(&mut self, coder: &mut C, stamp: Stamp, is_same_writer: bool) -> Stamp {
        let previous = self.previous;
        let is_jump = stamp.seconds() < previous.seconds();
        let seconds =
            if previous == Stamp::ZERO || self.is_earlier[usize::from(is_same_writer)].code(coder, is_jump) {
                let seconds = self.rewinds.code_relative(coder, stamp.seconds(), self.last_rewind.seconds());
                self.last_rewind = Stamp::from_seconds(seconds);
                seconds
            } else {
                let model = &mut self.intervals[get_half_octave(self.pace >> 7, PACE_CLASS_COUNT - 1)];
                let interval = model.code(coder, stamp.seconds().wrapping_sub(previous.seconds()));
                self.pace = self.pace - self.pace / 32 + interval.min(1 << 16) as u32 * (256 / 32);
                previous.seconds().wrapping_add(interval)
            };
        // Within one second the counters ascend, if entries are in stamp order.
        let (context, base) = match seconds == previous.seconds() {
            true => (1 + usize::from(previous.counter() > 0), previous.counter()),
            false => (0, 0),
        };
        let mask = (1 << Stamp::COUNTER_BITS) - 1;
        let offset = self.counters[context].code(coder, u64::from(stamp.counter().wrapping_sub(base)) & mask);
        self.previous = Stamp::new(seconds, offset.wrapping_add(base.into()));
        self.previous
    }
}

/// The number of candidates that [`StoredStampModel`] tries.
const MAX_CANDIDATE_COUNT: usize = 4;

/// A stamp that often equals one of a few known ones.
#[derive(Default)]
pub struct StoredStampModel {
    is_candidate: [BitModel; MAX_CANDIDATE_COUNT],
}

impl StoredStampModel {
    /// Codes `stamp` as one of `candidates`, or else with `ages`.
    #[inline]
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        stamp: Stamp,
        candidates: &[Stamp],
        (ages, timeline): (&mut AgeModel, Timeline<'_>),
    ) -> Stamp {
        for (index, (model, &candidate)) in self.is_candidate.iter_mut().zip(candidates).enumerate() {
            if !candidates[..index].contains(&candidate) && model.code(coder, stamp == candidate) {
                return candidate;
            }
        }
        ages.code(coder, stamp, candidates.first().copied().unwrap_or(timeline.latest), timeline)
    }
}

/// What an age is measured against.
#[derive(Clone, Copy, Default)]
pub struct Timeline<'a> {
    /// A stamp that is usually later.
    pub latest: Stamp,
    /// The stamps of entries that may also have made this write, ascending.
    pub likely_stamps: &'a [Stamp],
}

/// A stamp that equals no candidate.
#[derive(Default)]
pub struct AgeModel {
    is_likely: [BitModel; 12],
    is_same_second: BitModel,
    is_within_span: BitModel,
    /// The earliest time so far. Ages are coded as parts of the span since then, which keeps their distribution
    /// the same while a young fleet's history grows.
    earliest_s: Option<u64>,
    span_parts: [BitModel; 1 << SPAN_BITS],
    seconds: SignedModel,
    counters: [SignedModel; 2],
    tails: TailModel,
}

const SPAN_BITS: u32 = 5;
/// In a longer span, equal parts are too coarse for recent writes.
const SPAN_RANGE_S: std::ops::Range<u64> = 1 << 10..1 << 19;

impl AgeModel {
    /// Codes `stamp`. In a bulk load it is in the second of `neighbor`.
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        stamp: Stamp,
        neighbor: Stamp,
        timeline: Timeline<'_>,
    ) -> Stamp {
        let Timeline { latest, likely_stamps } = timeline;
        if !likely_stamps.is_empty() {
            let index = if C::IS_ENCODER { likely_stamps.binary_search(&stamp).ok() } else { None };
            if self.is_likely[get_width(likely_stamps.len() as u64, 11)].code(coder, index.is_some()) {
                return likely_stamps
                    [coder.code_uniform(index.unwrap_or(0) as u32, likely_stamps.len() as u32) as usize];
            }
        }
        let is_same_second = self.is_same_second.code(coder, stamp.seconds() == neighbor.seconds());
        let (seconds, base_counter) = match is_same_second {
            true => (neighbor.seconds(), neighbor.counter()),
            false => (self.code_seconds(coder, stamp.seconds(), latest.seconds()), 0),
        };
        let model = &mut self.counters[usize::from(is_same_second)];
        self.tails.code(coder, stamp, seconds, |coder, counter| {
            model.code_relative(coder, counter, base_counter.into())
        })
    }

    fn code_seconds<C: Coder>(&mut self, coder: &mut C, seconds: u64, latest_s: u64) -> u64 {
        let span = latest_s.saturating_sub(self.earliest_s.unwrap_or(latest_s));
        let width = (span >> SPAN_BITS) + 1;
        let age = latest_s.wrapping_sub(seconds);
        if SPAN_RANGE_S.contains(&span) && self.is_within_span.code(coder, age < width << SPAN_BITS) {
            let part = code_tree(coder, &mut self.span_parts, (age / width) as u32, SPAN_BITS);
            return latest_s.wrapping_sub(
                u64::from(part) * width + u64::from(coder.code_uniform((age % width) as u32, width as u32)),
            );
        }
        let seconds = self.seconds.code_relative(coder, seconds, latest_s);
        self.earliest_s = Some(self.earliest_s.unwrap_or(seconds).min(seconds));
        seconds
    }
}

/// No element has this counter. It says that the real one follows, and then further elements.
const TAIL_ESCAPE: u64 = 1 << Stamp::COUNTER_BITS;

/// The elements of a stamp after the first. Only a wrong clock causes them, so other stamps pay nothing for them.
#[derive(Default)]
pub struct TailModel(Option<Box<ElementModels>>);

#[derive(Default)]
struct ElementModels {
    seconds: SignedModel,
    /// The second of the last element so far.
    previous_s: Option<u64>,
    /// For the first element, and for the others.
    counters: [NumberModel; 2],
    has_next: BitModel,
}

impl TailModel {
    /// Codes the rest of `stamp`, whose `seconds` are coded. `code_counter` codes the counter of an ordinary stamp.
    #[inline]
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        stamp: Stamp,
        seconds: u64,
        code_counter: impl FnOnce(&mut C, u64) -> u64,
    ) -> Stamp {
        match code_counter(coder, if stamp.has_tail() { TAIL_ESCAPE } else { stamp.counter().into() }) {
            TAIL_ESCAPE => self.0.get_or_insert_default().code(coder, stamp, seconds),
            counter => Stamp::new(seconds, counter),
        }
    }
}

impl ElementModels {
    #[cold]
    fn code<C: Coder>(&mut self, coder: &mut C, source: Stamp, seconds: u64) -> Stamp {
        let mut stamp = Stamp::new(seconds, self.counters[0].code(coder, source.counter().into()));
        let mut elements = source.list_tail().peekable();
        loop {
            let (element, last_s) = (elements.next().unwrap_or_default(), stamp.wall_s());
            let base_s = self.previous_s.unwrap_or(last_s);
            let wall_s = self.seconds.code_relative(coder, last_s.wrapping_sub(element.distance_s), base_s);
            self.previous_s = Some(wall_s);
            let counter = self.counters[1].code(coder, element.counter);
            // Only malformed input has an element that does not fit.
            let Some(longer) = stamp.append(TailElement { distance_s: last_s.wrapping_sub(wall_s), counter })
            else {
                return stamp;
            };
            stamp = longer;
            if !self.has_next.code(coder, elements.peek().is_some()) {
                return stamp;
            }
        }
    }
}
