//! Strings that are mostly hexadecimal digits.

use super::numbers::BitModel;
use super::range_coder::Coder;
use super::spelling::SpellingModel;
use super::vocabulary::{Interner, Vocabulary};
use crate::DecodeError;

/// Strings such as UUIDs and hashes: a pattern, then each bit of the digits as its difference from the last
/// string with that pattern. Constant bits, sorted prefixes and timestamps then cost almost nothing.
#[derive(Default)]
pub struct HexModel {
    patterns: Interner,
    vocabulary: Vocabulary,
    spelling: SpellingModel,
    /// For each pattern, each digit's last value and the models of its bits.
    digits: Vec<Vec<(u8, [[BitModel; 4]; 2])>>,
    pattern: Vec<u8>,
    memory_usage: usize,
}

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

    /// Codes a suitable `string` and appends it to `output`.
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        string: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<(), DecodeError> {
        self.pattern.clear();
        self.pattern.extend(string.iter().map(|&byte| parse_digit(byte).map_or(byte, |_| PLACEHOLDER)));
        let known = if C::IS_ENCODER { self.patterns.find(&self.pattern) } else { None };
        let symbol = match self.vocabulary.code(coder, known) {
            Some(symbol) => symbol,
            None => {
                let mut pattern = Vec::new();
                self.spelling.code_word(coder, &self.pattern, &mut pattern)?;
                if pattern.len() > MAX_HEX_LENGTH {
                    return Err(DecodeError("a pattern exceeds MAX_HEX_LENGTH"));
                }
                self.digits.push(vec![Default::default(); pattern.len()]);
                self.memory_usage += 64 + pattern.len() * 40;
                self.patterns.push(&pattern)
            }
        };
        let digits = &mut self.digits[symbol as usize];
        let mut has_differed = false;
        for (index, (&byte, (last, models))) in self.patterns.get(symbol).iter().zip(digits).enumerate() {
            if byte != PLACEHOLDER {
                output.push(byte);
                continue;
            }
            let difference = string.get(index).and_then(|&byte| parse_digit(byte)).unwrap_or(0) ^ *last;
            let models = &mut models[usize::from(has_differed)];
            let difference = if models.iter().all(|model| model.is_unbiased()) {
                coder.code_raw_bits(difference.into(), 4) as u8
            } else {
                let code_bit =
                    |shift: usize| u8::from(models[shift].code(coder, difference >> shift & 1 == 1)) << shift;
                (0..4).map(code_bit).sum()
            };
            has_differed |= difference != 0;
            *last ^= difference;
            output.push(b"0123456789abcdef"[usize::from(*last)]);
        }
        Ok(())
    }

    /// An estimate of the bytes allocated.
    pub fn get_memory_usage(&self) -> usize {
        self.memory_usage + self.spelling.get_memory_usage()
    }
}

fn parse_digit(byte: u8) -> Option<u8> {
    match byte {
        b'0'..=b'9' => Some(byte - b'0'),
        b'a'..=b'f' => Some(byte - b'a' + 10),
        _ => None,
    }
}
