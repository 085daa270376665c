//! The ids of items that the receiver lacks. Those of one board are ascending.

use super::origins::{Neighbors, Origin};
use crate::DecodeError;
use crate::codec::entropy::counts::DenseCounts;
use crate::codec::entropy::numbers::{BitModel, NumberModel, get_width};
use crate::codec::entropy::range_coder::Coder;
use crate::codec::entropy::vocabulary::Interner;
use crate::codec::models::item_ids::{split_number, write_digits};
use crate::codec::text::hex::HexModel;
use crate::codec::text::spelling::SpellingModel;
use crate::items::limits::MAX_ID_LENGTH;

/// Ids of further patterns are literals.
const MAX_PATTERN_COUNT: u32 = 1 << 12;
/// Each board merges its numbers into the known ones, in time linear in this.
const MAX_NUMBER_COUNT: usize = 1 << 13;

const WIDTH_CLASS_COUNT: usize = 20;

/// The models of ids.
#[derive(Default)]
pub struct IdModel {
    /// The previous id on the board, or empty.
    previous: Vec<u8>,
    /// The expected number of ids on the board, or 0 if it is not known.
    expected_count: usize,
    /// By whether the previous id was.
    is_numbered: [BitModel; 2],
    is_hex: BitModel,
    hex: HexModel,
    shared_lengths: NumberModel,
    literals: SpellingModel,

    /// A *pattern* is an id whose last digits are zeros. It is added once an id with it has been a literal.
    pattern_keys: Interner,
    patterns: Vec<Pattern>,
    pattern_counts: DenseCounts,
    /// The pattern of the previous id on the board, if it had one.
    pattern: Option<u32>,
    is_same_pattern: BitModel,
    /// The patterns with numbers on the board.
    used_patterns: Vec<u32>,
    /// The number of the last id, until its origin is recorded.
    number: u64,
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
        self.previous.clear();
        self.pattern = None;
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
        let (stem, number) = split_number(id);
        let pattern = if C::IS_ENCODER { self.find_pattern(id, stem) } else { None };
        let is_numbered = &mut self.is_numbered[usize::from(self.pattern.is_some())];
        if !self.patterns.is_empty() && is_numbered.code(coder, pattern.is_some()) {
            let neighbors = self.code_numbered(coder, pattern.unwrap_or(0), number)?;
            return Ok((&self.previous, neighbors));
        }
        self.pattern = None;
        if self.is_hex.code(coder, HexModel::is_suitable(id)) {
            self.previous.clear();
            self.hex.code(coder, id, self.expected_count, &mut self.previous)?;
            return Ok((&self.previous, Neighbors::default()));
        }
        let shared_length = id.iter().zip(&self.previous).take_while(|(left, right)| left == right).count();
        self.previous.truncate(self.shared_lengths.code_count(coder, shared_length));
        let (start, rest) = (self.previous.len(), id.get(shared_length..).unwrap_or_default());
        self.literals.code(coder, (rest, MAX_ID_LENGTH), &mut self.previous, |prefix| {
            let get_byte =
                |distance| prefix.get(prefix.len().wrapping_sub(distance)).map_or(0, |&byte| u32::from(byte));
            let position = (start + prefix.len()) as u32;
            [0, get_byte(1), position, get_byte(2) << 16 | get_byte(1) << 8 | position & 0xff]
        })?;
        let stem = split_number(&self.previous).0;
        if stem.len() < self.previous.len()
            && self.pattern_keys.len() < MAX_PATTERN_COUNT
            && self.find_pattern(&self.previous, stem).is_none()
        {
            let mut key = stem.to_vec();
            key.resize(self.previous.len(), b'0');
            self.pattern_keys.push(&key);
            self.patterns.push(Pattern::default());
            self.memory_usage += 100 + key.len();
        }
        Ok((&self.previous, Neighbors::default()))
    }

    /// Records the `origin` of the last id.
    pub fn record_origin(&mut self, origin: Origin) {
        if let Some(index) = self.pattern {
            let current = &mut self.patterns[index as usize].current;
            if current.is_empty() {
                self.used_patterns.push(index);
            } else if current.len() > MAX_NUMBER_COUNT {
                current.pop();
            }
            current.push((self.number, origin));
        }
    }

    /// An estimate of the bytes allocated.
    pub fn get_memory_usage(&self) -> usize {
        self.memory_usage + self.hex.get_memory_usage() + self.literals.get_memory_usage()
    }

    fn find_pattern(&self, id: &[u8], stem: &[u8]) -> Option<u32> {
        let mut key = smallvec::SmallVec::<[u8; 64]>::from_slice(stem);
        key.resize(id.len(), b'0');
        self.pattern_keys.find(&key).filter(|_| stem.len() < id.len() && !HexModel::is_suitable(id))
    }

    fn code_numbered<C: Coder>(
        &mut self,
        coder: &mut C,
        index: u32,
        number: u64,
    ) -> Result<Neighbors, DecodeError> {
        let index = match self.pattern {
            Some(previous) if self.is_same_pattern.code(coder, index == previous) => previous,
            _ => self.pattern_counts.code(coder, (index, self.pattern_keys.len()), 1),
        };
        self.pattern = Some(index);
        let Pattern { known, current, rank, was_gap_zero } = &mut self.patterns[index as usize];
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
        if *rank > known.len() {
            return Err(DecodeError("the rank of an id exceeds the number of known ids"));
        }
        let previous = current.last().filter(|_| gap == 0);
        let (lower, upper) = (previous.or(known[..*rank].last()).copied(), known.get(*rank).copied());
        let min = lower.map_or(0, |(number, _)| number);
        let span_class = upper.map_or(0, |(max, _)| get_width(max.wrapping_sub(min), WIDTH_CLASS_COUNT - 1));
        let offsets = &mut self.offsets[usize::from(previous.is_some())][span_class];
        self.number = min.wrapping_add(offsets.code(coder, number.wrapping_sub(min)));

        self.previous.clear();
        self.previous.extend_from_slice(self.pattern_keys.get(index));
        let stem_length = split_number(&self.previous).0.len();
        write_digits(&mut self.previous[stem_length..], self.number);
        Ok([lower, upper]
            .map(|neighbor| neighbor.map(|(other, origin)| (other.abs_diff(self.number), origin))))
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
