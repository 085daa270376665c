//! The ids of items that the receiver lacks. Those of one board are ascending.

use super::origins::{Neighbors, Origin};
use crate::DecodeError;
use crate::codec::entropy::numbers::{NumberModel, get_width};
use crate::codec::entropy::range_coder::Coder;
use crate::codec::entropy::tables::get_or_grow;
use crate::codec::models::id_patterns::{IdPatternModel, NumberedId, PatternIndex};

/// Each board merges its numbers into the known ones, in time linear in this.
const MAX_NUMBER_COUNT: usize = 1 << 13;

const WIDTH_CLASS_COUNT: usize = 20;

/// The models of ids.
#[derive(Default)]
pub struct IdModel {
    texts: IdPatternModel,
    /// The expected number of ids on the board, or 0 if it is not known.
    expected_count: usize,
    /// The previous id on the board, if it has a pattern.
    previous: Option<NumberedId>,
    patterns: Vec<Pattern>,
    /// The patterns with numbers on the board.
    used_patterns: Vec<PatternIndex>,
    /// By whether the previous gap was 0, and by the expected gap.
    rank_gaps: [[NumberModel; WIDTH_CLASS_COUNT]; 2],
    /// By whether the previous number on the board is the lower neighbor, and by the distance of the neighbors.
    offsets: [[NumberModel; WIDTH_CLASS_COUNT]; 2],
    memory_usage: usize,
}

/// The numbers of one pattern. A new number is a rank among the known ones and an offset from the one below it, so
/// its probability follows their density.
#[derive(Default)]
struct Pattern {
    /// Those of earlier boards, ascending.
    known: Vec<(u64, Origin)>,
    /// Those of the current board, ascending.
    current: Vec<(u64, Origin)>,
    /// The number of `known` that are at most the last of `current`.
    rank: usize,
    was_gap_zero: bool,
}

impl IdModel {
    /// Starts a board.
    pub fn start_board(&mut self) {
        self.texts.id.clear();
        self.previous = None;
        for pattern in self.used_patterns.drain(..) {
            let Pattern { known, current, rank, was_gap_zero } = &mut self.patterns[pattern as usize];
            if known.len() + current.len() <= MAX_NUMBER_COUNT {
                self.memory_usage += current.len() * 32;
                merge_numbers(known, current);
            }
            current.clear();
            (*rank, *was_gap_zero) = (0, false);
        }
    }

    /// Starts `count` ids. `is_whole_board` tells whether the board has no others.
    pub fn start_segment(&mut self, count: usize, is_whole_board: bool) {
        self.expected_count = if is_whole_board { count } else { 0 };
    }

    /// Codes `id`, and returns it with the origins of the nearest known ids. [`IdModel::record_origin`] must follow.
    pub fn code<C: Coder>(&mut self, coder: &mut C, id: &[u8]) -> Result<(&[u8], Neighbors), DecodeError> {
        let expected = self.previous.take().map(|id| id.pattern);
        let neighbors = match self.texts.code(coder, id, (expected, self.expected_count))? {
            Some(id) => self.code_number(coder, id)?,
            None => Neighbors::default(),
        };
        Ok((&self.texts.id, neighbors))
    }

    /// Records the `origin` of the last id.
    pub fn record_origin(&mut self, origin: Origin) {
        if let Some(NumberedId { pattern: index, number }) = self.previous {
            let current = &mut self.patterns[index as usize].current;
            if current.is_empty() {
                self.used_patterns.push(index);
            } else if current.len() > MAX_NUMBER_COUNT {
                current.pop();
            }
            current.push((number, origin));
        }
    }

    /// An estimate of the bytes allocated.
    pub fn get_memory_usage(&self) -> usize {
        self.memory_usage + self.texts.get_memory_usage()
    }

    fn code_number<C: Coder>(
        &mut self,
        coder: &mut C,
        NumberedId { pattern, number }: NumberedId,
    ) -> Result<Neighbors, DecodeError> {
        let Pattern { known, current, rank, was_gap_zero } =
            get_or_grow(&mut self.patterns, pattern as usize);
        let gap =
            if C::IS_ENCODER { known[*rank..].partition_point(|&(other, _)| other <= number) } else { 0 };
        let expected_gap = match self.expected_count {
            0 if current.is_empty() => known.len(),
            0 => *rank / current.len(),
            count => known.len() / count,
        };
        let models = &mut self.rank_gaps[usize::from(*was_gap_zero)];
        let gap = models[get_width(expected_gap as u64, WIDTH_CLASS_COUNT - 1)].code_count(coder, gap);
        (*rank, *was_gap_zero) = (rank.saturating_add(gap), gap == 0);
        DecodeError::check_limit("the rank of an id", *rank, known.len())?;
        let previous = current.last().filter(|_| gap == 0);
        let (lower, upper) = (previous.or(known[..*rank].last()).copied(), known.get(*rank).copied());
        let min = lower.map_or(0, |(number, _)| number);
        let span_class = upper.map_or(0, |(max, _)| get_width(max.wrapping_sub(min), WIDTH_CLASS_COUNT - 1));
        let offsets = &mut self.offsets[usize::from(previous.is_some())][span_class];
        let number = min.wrapping_add(offsets.code(coder, number.wrapping_sub(min)));
        self.texts.set_id(*self.previous.insert(NumberedId { pattern, number }));
        Ok([lower, upper].map(|neighbor| neighbor.map(|(other, origin)| (other.abs_diff(number), origin))))
    }
}

/// Merges `added` into `known`. Both are ascending by number.
fn merge_numbers(known: &mut Vec<(u64, Origin)>, added: &[(u64, Origin)]) {
    let mut end = known.len();
    known.extend_from_slice(added);
    for (index, &element) in added.iter().enumerate().rev() {
        let start = known[..end].partition_point(|&(number, _)| number <= element.0);
        known.copy_within(start..end, start + index + 1);
        (known[start + index], end) = (element, start);
    }
}
