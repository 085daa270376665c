//! The text of an item id: a known pattern with a number, hexadecimal digits, or a literal.
//!
//! A *pattern* is an id whose last digits are zeros. It becomes known once an id with it has been a literal. The caller
//! codes the number, from what it knows of similar ids.

use smallvec::SmallVec;

use crate::DecodeError;
use crate::codec::entropy::counts::DenseCounts;
use crate::codec::entropy::numbers::{BitModel, NumberModel};
use crate::codec::entropy::range_coder::Coder;
use crate::codec::entropy::vocabulary::Interner;
use crate::codec::text::hex::HexModel;
use crate::codec::text::literals::LiteralModel;
use crate::items::limits::MAX_ID_LENGTH;

/// Ids of further patterns are literals.
const MAX_PATTERN_COUNT: u32 = 1 << 12;
/// Earlier digits belong to the pattern, so that a number fits in 63 bits.
const MAX_DIGIT_COUNT: usize = 18;

/// The index of a pattern in the order of first appearance.
pub type PatternIndex = u32;

/// An id with a known pattern.
#[derive(Clone, Copy)]
pub struct NumberedId {
    pub pattern: PatternIndex,
    pub number: u64,
}

/// The models of the ids of one kind.
#[derive(Default)]
pub struct IdPatternModel {
    /// The last id.
    pub id: Vec<u8>,
    /// By whether a pattern is expected.
    is_numbered: [BitModel; 2],
    is_expected_pattern: BitModel,
    patterns: Interner,
    pattern_counts: DenseCounts,
    is_hex: BitModel,
    hex: HexModel,
    shared_lengths: NumberModel,
    literals: LiteralModel,
    memory_usage: usize,
}

impl IdPatternModel {
    /// Codes the pattern of `id` and returns it, with a number that only an encoder has; [`IdPatternModel::set_id`]
    /// must follow. If the pattern is not known, codes all of `id` and returns `None`. Unless `sorted_count` is 0, `id`
    /// is one of that many ascending ids.
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        id: &[u8],
        (expected, sorted_count): (Option<PatternIndex>, usize),
    ) -> Result<Option<NumberedId>, DecodeError> {
        let is_hex = C::IS_ENCODER && HexModel::is_suitable(id);
        let known = if C::IS_ENCODER && !is_hex { self.patterns.find(&extract_pattern(id)) } else { None };
        if self.patterns.len() > 0 && self.is_numbered[expected.iter().len()].code(coder, known.is_some()) {
            let pattern = match expected {
                Some(expected) if self.is_expected_pattern.code(coder, known == Some(expected)) => expected,
                _ => self.pattern_counts.code(coder, (known.unwrap_or(0), self.patterns.len()), 1),
            };
            let digits = id[id.len() - count_digits(id)..].iter();
            let number = digits.fold(0, |number, digit| number * 10 + u64::from(digit - b'0'));
            return Ok(Some(NumberedId { pattern, number }));
        }
        if self.is_hex.code(coder, is_hex) {
            self.id.clear();
            return self.hex.code(coder, id, sorted_count, &mut self.id).map(|()| None);
        }
        let shared_length = id.iter().zip(&self.id).take_while(|(left, right)| left == right).count();
        self.id.truncate(self.shared_lengths.code_count(coder, shared_length));
        let start = self.id.len();
        self.literals.code(coder, (&id[shared_length..], MAX_ID_LENGTH), &mut self.id, |prefix| {
            let get_byte =
                |distance| prefix.get(prefix.len().wrapping_sub(distance)).map_or(0, |&byte| u32::from(byte));
            let position = (start + prefix.len()) as u32;
            [0, get_byte(1), position, get_byte(2) << 16 | get_byte(1) << 8 | position & 0xff]
        })?;
        DecodeError::check_limit("the length of an item id", self.id.len(), MAX_ID_LENGTH)?;
        if count_digits(&self.id) > 0 && self.patterns.len() < MAX_PATTERN_COUNT {
            self.patterns.push(&extract_pattern(&self.id));
            self.memory_usage += 100 + self.id.len();
        }
        Ok(None)
    }

    /// Makes `numbered` the last id.
    pub fn set_id(&mut self, NumberedId { pattern, mut number }: NumberedId) {
        self.patterns.get(pattern).clone_into(&mut self.id);
        let digit_count = count_digits(&self.id);
        for digit in self.id.iter_mut().rev().take(digit_count) {
            (*digit, number) = (b'0' + (number % 10) as u8, number / 10);
        }
    }

    /// An estimate of the bytes allocated.
    pub fn get_memory_usage(&self) -> usize {
        self.memory_usage + self.hex.get_memory_usage() + self.literals.get_memory_usage()
    }
}

/// The length of the decimal number that `id` ends with.
fn count_digits(id: &[u8]) -> usize {
    id.iter().rev().take(MAX_DIGIT_COUNT).take_while(|byte| byte.is_ascii_digit()).count()
}

/// `id` with zeros in place of the number that it ends with.
pub fn extract_pattern(id: &[u8]) -> SmallVec<[u8; 64]> {
    let mut pattern = SmallVec::from_slice(id);
    pattern[id.len() - count_digits(id)..].fill(b'0');
    pattern
}
