//! Strings that no vocabulary has: byte by byte, or as the bits of their hexadecimal digits.

use foldhash::HashMap;

use super::counts::{DenseCounts, SparseCounts, UNIT};
use super::limits::MAX_MODELLED_LENGTH;
use super::mixer::Mixer;
use super::numbers::BitModel;
use super::range_coder::Coder;
use super::vocabulary::{Interner, Vocabulary};
use crate::DecodeError;

/// Further contexts are not recorded.
const MAX_CONTEXT_COUNT: usize = 1 << 16;

/// Later positions share their probability of ending the string.
const POSITION_COUNT: usize = 24;

/// Predicts each byte from three contexts that the caller derives from the bytes before it.
#[derive(Default)]
pub struct SpellingModel {
    /// The bytes in the order in which they first occur. A small alphabet keeps a decoder's search short.
    alphabet: Vec<u8>,
    /// By byte, its index in the alphabet.
    symbols: Vec<Option<u8>>,
    is_new: BitModel,
    /// By position, and by how often the string has ended in the middle context.
    is_end: Vec<[BitModel; BitModel::CLASS_COUNT]>,
    frequencies: DenseCounts,
    contexts: [Contexts; 3],
    mixer: Mixer<1, 3>,
}

#[derive(Default)]
struct Contexts {
    recorded: HashMap<u32, Context>,
    /// Stands in for a context that is not recorded.
    scratch: Context,
}

#[derive(Default)]
struct Context {
    counts: SparseCounts,
    ends: BitModel,
}

impl SpellingModel {
    /// Codes `string` and appends it to `output`. `get_keys` hashes a prefix into contexts, the least specific
    /// first.
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        (string, max_length): (&[u8], usize),
        output: &mut Vec<u8>,
        get_keys: impl Fn(&[u8]) -> [u32; 3],
    ) -> Result<(), DecodeError> {
        self.symbols.resize(256, None);
        self.is_end.resize(POSITION_COUNT, Default::default());
        let start = output.len();
        for position in 0..=max_length {
            coder.check_input()?;
            let mut keys = get_keys(&output[start..]).into_iter();
            // A context is recorded only once the less specific one has occurred before.
            let mut may_insert = true;
            let contexts = self.contexts.each_mut().map(|Contexts { recorded, scratch }| {
                let key = keys.next().unwrap_or(0);
                if may_insert && recorded.len() < MAX_CONTEXT_COUNT {
                    let context = recorded.entry(key).or_default();
                    may_insert = context.counts.total() > 0;
                    return context;
                }
                *scratch = Context::default();
                recorded.get_mut(&key).unwrap_or(scratch)
            });
            let (byte, ends) = (string.get(position).copied(), &mut contexts[1].ends);
            let is_end =
                self.is_end[position.min(POSITION_COUNT - 1)][ends.get_class()].code(coder, byte.is_none());
            ends.update(is_end);
            if is_end {
                return Ok(());
            }
            let (byte, contexts) = (byte.unwrap_or(0), contexts.map(|context| &mut context.counts));
            let (known, count) = (self.symbols[usize::from(byte)], self.alphabet.len() as u32);
            if count == 0 || (count < 256 && self.is_new.code_drifting(coder, known.is_none())) {
                let byte = code_new_byte(coder, byte);
                self.alphabet.push(byte);
                self.symbols[usize::from(byte)] = Some(count as u8);
                self.frequencies.add(count, UNIT / 2);
                contexts.into_iter().for_each(|counts| counts.observe(count));
                output.push(byte);
            } else {
                let symbol = (known.unwrap_or(0).into(), count);
                output.push(
                    self.alphabet
                        [self.mixer.code(coder, symbol, [&mut self.frequencies], contexts, None) as usize],
                );
            }
        }
        Err(DecodeError("a spelled string exceeds max_length"))
    }

    /// Codes a word or a name, each byte in the context of the three before it.
    pub fn code_word<C: Coder>(
        &mut self,
        coder: &mut C,
        word: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<(), DecodeError> {
        self.code(coder, (word, MAX_MODELLED_LENGTH), output, |prefix| {
            let tail = &prefix[prefix.len().saturating_sub(4)..];
            let history = tail.iter().fold(0, |history, &byte| history << 8 | u32::from(byte));
            [history & 0xff, history & 0xffff, history & 0xff_ffff]
        })
    }

    /// An estimate of the bytes allocated.
    pub fn get_memory_usage(&self) -> usize {
        self.contexts.iter().map(|contexts| contexts.recorded.len() * 80).sum()
    }
}

/// Codes the first occurrence of a byte. ASCII letters and digits are the likeliest.
fn code_new_byte<C: Coder>(coder: &mut C, byte: u8) -> u8 {
    for (first, count) in [(b'a', 26), (b'0', 10), (b'A', 26)] {
        if coder.code_bit(byte.wrapping_sub(first) < count, 0x7000) {
            return first + coder.code_uniform(byte.wrapping_sub(first).into(), count.into()) as u8;
        }
    }
    coder.code_raw_bits(byte.into(), 8) as u8
}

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
    /// Whether `string` is mostly lowercase hexadecimal digits, some of them letters.
    pub fn is_suitable(string: &[u8]) -> bool {
        if !(MIN_DIGIT_COUNT..=MAX_HEX_LENGTH).contains(&string.len()) {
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
            for shift in (0..4).rev() {
                let differs =
                    models[usize::from(has_differed)][shift].code(coder, difference >> shift & 1 == 1);
                has_differed |= differs;
                *last ^= u8::from(differs) << shift;
            }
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
