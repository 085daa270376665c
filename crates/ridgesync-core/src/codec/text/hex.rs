//! Strings that are mostly hexadecimal digits.

use super::literals::LiteralModel;
use crate::DecodeError;
use crate::codec::entropy::numbers::{BitModel, NumberModel, get_width};
use crate::codec::entropy::range_coder::Coder;
use crate::codec::entropy::vocabulary::{Interner, Vocabulary};

/// Strings such as UUIDs and hashes: a pattern, then the digits as their difference from the last
/// string with that pattern. Constant bits, sorted prefixes and timestamps then cost almost nothing.
#[derive(Default)]
pub struct HexModel {
    patterns: Interner,
    vocabulary: Vocabulary,
    literals: LiteralModel,
    models: Vec<PatternModel>,
    pattern: Vec<u8>,
    memory_usage: usize,
}

#[derive(Default)]
struct PatternModel {
    /// The last string's first digits, modulo [`PREFIX_COUNT`].
    prefix: u64,
    /// A moving average of the increments of `prefix`, times 16.
    mean_increment: u64,
    /// By the width of the expected increment.
    prefix_increments: [NumberModel; 4 * PREFIX_DIGIT_COUNT + 1],
    /// The index of each digit in the pattern.
    digit_indices: Vec<u8>,
    /// For each digit after the prefix.
    digits: Vec<DigitModel>,
}

#[derive(Clone, Default)]
struct DigitModel {
    last: u8,
    /// Whether its bits need no models once an earlier digit has differed.
    is_random: bool,
    /// By whether an earlier digit has differed.
    bits: [[BitModel; 4]; 2],
}

const DIGITS: &[u8; 16] = b"0123456789abcdef";
/// These first digits are coded as one number, whose increments are small if the strings are sorted.
const PREFIX_DIGIT_COUNT: usize = 4;
const PREFIX_COUNT: u64 = 1 << (4 * PREFIX_DIGIT_COUNT);

/// Stands for a digit in a pattern.
const PLACEHOLDER: u8 = b'0';
const MIN_DIGIT_COUNT: usize = 16;
const MAX_HEX_LENGTH: usize = 256;

impl HexModel {
    /// Whether `string` is one word of mostly lowercase hexadecimal digits, some of them letters.
    pub fn is_suitable(string: &[u8]) -> bool {
        if !(MIN_DIGIT_COUNT..=MAX_HEX_LENGTH).contains(&string.len()) || string.contains(&b' ') {
            return false;
        }
        let count_digits = |(digit_count, decimal_count): (u16, u16), byte: &u8| {
            (digit_count + u16::from(is_digit(*byte)), decimal_count + u16::from(byte.is_ascii_digit()))
        };
        let (digit_count, decimal_count) = string.iter().fold((0, 0), count_digits);
        let (digit_count, decimal_count) = (usize::from(digit_count), usize::from(decimal_count));
        digit_count >= MIN_DIGIT_COUNT.max(string.len() * 2 / 3) && decimal_count + 2 < digit_count
    }

    /// Codes a suitable `string` and appends it to `output`. Unless `sorted_count` is 0, it is one of that many
    /// ascending strings.
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        string: &[u8],
        sorted_count: usize,
        output: &mut Vec<u8>,
    ) -> Result<(), DecodeError> {
        self.pattern.clear();
        self.pattern.extend(string.iter().map(|&byte| if is_digit(byte) { PLACEHOLDER } else { byte }));
        let known = if C::IS_ENCODER { self.patterns.find(&self.pattern) } else { None };
        let symbol = match self.vocabulary.code(coder, known) {
            Some(symbol) => symbol,
            None => {
                let mut pattern = Vec::new();
                self.literals.code_word(coder, &self.pattern, &mut pattern)?;
                DecodeError::check_limit("the length of a pattern", pattern.len(), MAX_HEX_LENGTH)?;
                let indices = (0..=u8::MAX).zip(&pattern).filter(|(_, byte)| **byte == PLACEHOLDER);
                let digit_indices: Vec<u8> = indices.map(|(index, _)| index).collect();
                let digits =
                    vec![DigitModel::default(); digit_indices.len().saturating_sub(PREFIX_DIGIT_COUNT)];
                self.models.push(PatternModel { digit_indices, digits, ..PatternModel::default() });
                self.memory_usage += 200 + pattern.len() * 40;
                self.patterns.push(&pattern)
            }
        };
        let PatternModel { prefix, mean_increment, prefix_increments, digit_indices, digits } =
            &mut self.models[symbol as usize];
        let (prefix_indices, digit_indices) = digit_indices.split_at(digit_indices.len() - digits.len());
        let get_digit = |index: u8| string.get(usize::from(index)).map_or(0, |&byte| parse_digit(byte));
        let source_prefix =
            prefix_indices.iter().fold(0, |prefix, &index| prefix << 4 | u64::from(get_digit(index)));
        let expected = PREFIX_COUNT.checked_div(sorted_count as u64).unwrap_or(*mean_increment / 16);
        let increments = &mut prefix_increments[get_width(expected, 4 * PREFIX_DIGIT_COUNT)];
        let increment =
            increments.code(coder, source_prefix.wrapping_sub(*prefix) % PREFIX_COUNT) % PREFIX_COUNT;
        *mean_increment = *mean_increment - *mean_increment / 16 + increment;
        *prefix = prefix.wrapping_add(increment);
        let start = output.len();
        output.extend_from_slice(if C::IS_ENCODER { string } else { self.patterns.get(symbol) });
        let mut set_digit = |index: u8, digit: u64| {
            if !C::IS_ENCODER {
                output[start + usize::from(index)] = DIGITS[digit as usize % 16];
            }
        };
        for (&index, position) in prefix_indices.iter().zip((0..PREFIX_DIGIT_COUNT).rev()) {
            set_digit(index, *prefix >> (4 * position));
        }
        let mut has_differed = increment != 0;
        let (mut random_positions, mut random_count) = ([0; MAX_HEX_LENGTH], 0);
        for (position, (&index, digit)) in digit_indices.iter().zip(&mut *digits).enumerate() {
            if has_differed && digit.is_random {
                random_positions[random_count] = position as u8;
                random_count += 1;
                continue;
            }
            let (models, source) =
                (&mut digit.bits[usize::from(has_differed)], get_digit(index) ^ digit.last);
            let code_bit =
                |shift: usize| u8::from(models[shift].code(coder, source >> shift & 1 == 1)) << shift;
            let difference: u8 = (0..4).map(code_bit).sum();
            digit.is_random = digit.bits[1].iter().all(|model| model.is_unbiased());
            has_differed |= difference != 0;
            digit.last ^= difference;
            set_digit(index, digit.last.into());
        }
        // The random digits follow, 64 bits at a time.
        for positions in random_positions[..random_count].chunks(16) {
            let positions = positions.iter().map(|&position| usize::from(position));
            let append_digit =
                |bits: u64, position| bits << 4 | u64::from(get_digit(digit_indices[position]));
            let mut bits =
                coder.code_raw_bits(positions.clone().fold(0, append_digit), 4 * positions.len() as u32);
            for position in positions.rev() {
                digits[position].last = bits as u8 % 16;
                set_digit(digit_indices[position], bits);
                bits >>= 4;
            }
        }
        Ok(())
    }

    /// An estimate of the bytes allocated.
    pub fn get_memory_usage(&self) -> usize {
        self.memory_usage + self.literals.get_memory_usage()
    }
}

#[inline]
fn is_digit(byte: u8) -> bool {
    byte.is_ascii_digit() | (b'a'..=b'f').contains(&byte)
}

/// The value of a `byte` that [`is_digit`], without a branch.
#[inline]
fn parse_digit(byte: u8) -> u8 {
    byte % 16 + byte / 64 * 9
}
