//! Strings that are mostly hexadecimal digits.

use smallvec::SmallVec;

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
    /// Each later digit's last value, and the models of its bits by whether an earlier digit has differed.
    digits: Vec<(u8, [[BitModel; 4]; 2])>,
}

const DIGITS: &[u8; 16] = b"0123456789abcdef";
const NOT_A_DIGIT: u8 = u8::MAX;
/// By byte. Comparisons would be unpredictable branches on random digits.
static DIGIT_VALUES: [u8; 256] = {
    let (mut values, mut digit) = ([NOT_A_DIGIT; 256], 0);
    while digit < DIGITS.len() {
        values[DIGITS[digit] as usize] = digit as u8;
        digit += 1;
    }
    values
};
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
        let digit_count = string.iter().filter(|&&byte| parse_digit(byte).is_some()).count();
        let decimal_count = string.iter().filter(|byte| byte.is_ascii_digit()).count();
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
        self.pattern.extend(string.iter().map(|&byte| parse_digit(byte).map_or(byte, |_| PLACEHOLDER)));
        let known = if C::IS_ENCODER { self.patterns.find(&self.pattern) } else { None };
        let symbol = match self.vocabulary.code(coder, known) {
            Some(symbol) => symbol,
            None => {
                let mut pattern = Vec::new();
                self.literals.code_word(coder, &self.pattern, &mut pattern)?;
                DecodeError::check_limit("the length of a pattern", pattern.len(), MAX_HEX_LENGTH)?;
                let digits = vec![Default::default(); pattern.len()];
                self.models.push(PatternModel { digits, ..PatternModel::default() });
                self.memory_usage += 200 + pattern.len() * 40;
                self.patterns.push(&pattern)
            }
        };
        let PatternModel { prefix, mean_increment, prefix_increments, digits } =
            &mut self.models[symbol as usize];
        let source_digits = string.iter().filter_map(|&byte| parse_digit(byte)).take(PREFIX_DIGIT_COUNT);
        let source_prefix = source_digits.fold(0, |prefix: u64, digit| prefix << 4 | u64::from(digit));
        let expected = PREFIX_COUNT.checked_div(sorted_count as u64).unwrap_or(*mean_increment / 16);
        let increments = &mut prefix_increments[get_width(expected, 4 * PREFIX_DIGIT_COUNT)];
        let increment =
            increments.code(coder, source_prefix.wrapping_sub(*prefix) % PREFIX_COUNT) % PREFIX_COUNT;
        *mean_increment = *mean_increment - *mean_increment / 16 + increment;
        *prefix = prefix.wrapping_add(increment);
        let mut prefix_digits = (0..PREFIX_DIGIT_COUNT).rev().map(|index| (*prefix >> (4 * index)) % 16);
        let mut has_differed = increment != 0;
        let (start, mut random_indices) = (output.len(), SmallVec::<[u8; 64]>::new());
        output.extend_from_slice(self.patterns.get(symbol));
        let output = &mut output[start..];
        let get_digit = |index: usize| string.get(index).map_or(0, |&byte| DIGIT_VALUES[usize::from(byte)]);
        for (index, (byte, (last, models))) in output.iter_mut().zip(&mut *digits).enumerate() {
            if *byte != PLACEHOLDER {
                continue;
            } else if let Some(digit) = prefix_digits.next() {
                *byte = DIGITS[digit as usize];
                continue;
            }
            let models = &mut models[usize::from(has_differed)];
            if has_differed && models.iter().fold(true, |all, model| all & model.is_unbiased()) {
                random_indices.push(index as u8);
                continue;
            }
            let difference = get_digit(index) ^ *last;
            let code_bit =
                |shift: usize| u8::from(models[shift].code(coder, difference >> shift & 1 == 1)) << shift;
            let difference: u8 = (0..4).map(code_bit).sum();
            has_differed |= difference != 0;
            *last ^= difference;
            *byte = DIGITS[usize::from(*last)];
        }
        // The digits without a model follow, 64 bits at a time.
        for indices in random_indices.chunks(16) {
            let bits = indices.iter().fold(0, |bits, &index| bits << 4 | u64::from(get_digit(index.into())));
            let mut bits = coder.code_raw_bits(bits, 4 * indices.len() as u32);
            for index in indices.iter().rev().map(|&index| usize::from(index)) {
                (digits[index].0, output[index]) = (bits as u8 % 16, DIGITS[bits as usize % 16]);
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
fn parse_digit(byte: u8) -> Option<u8> {
    Some(DIGIT_VALUES[usize::from(byte)]).filter(|&digit| digit != NOT_A_DIGIT)
}
