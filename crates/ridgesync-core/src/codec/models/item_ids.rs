//! Item ids that the receiver does not have.

use crate::DecodeError;
use crate::codec::entropy::counts::{DenseCounts, SparseCounts, UNIT};
use crate::codec::entropy::mixer::Mixer;
use crate::codec::entropy::numbers::{BitModel, NumberModel};
use crate::codec::entropy::range_coder::Coder;
use crate::codec::entropy::tables::get_or_grow;
use crate::codec::entropy::vocabulary::Interner;
use crate::codec::text::hex::HexModel;
use crate::codec::text::spelling::SpellingModel;
use crate::items::limits::MAX_ID_LENGTH;

/// An id is coded as a successor if its number exceeds that of an earlier id by at most this.
const MAX_INCREMENT: u64 = 1 << 12;
const MAX_DIGIT_COUNT: usize = 18;

/// At most this many pairs of digits are split off an id.
const MAX_STEM_DEPTH: usize = 4;

/// Ids of one origin: creates, moves in, or a snapshot.
#[derive(Default)]
pub struct ItemIdModel {
    is_successor: [BitModel; 2],
    increments: [NumberModel; 2],
    is_hex: BitModel,
    hex: HexModel,
    spelling: SpellingModel,
    /// For an id, its stem, the stem of that, and so on.
    stems: Vec<StemModel>,
}

/// Strings that end in two digits. Ids that were numbered consecutively share the *stem* before those.
#[derive(Default)]
struct StemModel {
    has_stem: BitModel,
    is_new: BitModel,
    stems: Interner,
    frequencies: DenseCounts,
    by_group: Vec<SparseCounts>,
    mixer: Mixer<1, 1>,
    digit_pairs: DenseCounts,
    memory_usage: usize,
}

impl ItemIdModel {
    /// Codes `id` and stores it in `output`. `predecessors` are at most two ids that it may count on from.
    /// `hash_context` adds the caller's knowledge to the hash of a prefix.
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        id: &[u8],
        predecessors: &[&[u8]],
        hash_context: impl Fn(&[u8], u32) -> u32,
        output: &mut Vec<u8>,
    ) -> Result<(), DecodeError> {
        if self.code_without_spelling(coder, id, predecessors, output)? {
            return Ok(());
        }
        spell_id(&mut self.spelling, coder, id, hash_context, output)
    }

    /// Like [`ItemIdModel::code`], for an id that resembles the earlier ones of `group`, a small index.
    pub fn code_in_group<C: Coder>(
        &mut self,
        coder: &mut C,
        id: &[u8],
        predecessors: &[&[u8]],
        group: u32,
        output: &mut Vec<u8>,
    ) -> Result<(), DecodeError> {
        if self.code_without_spelling(coder, id, predecessors, output)? {
            return Ok(());
        }
        self.code_by_stem(coder, id, (group, 0), output)
    }

    /// An estimate of the bytes allocated.
    pub fn get_memory_usage(&self) -> usize {
        let stem_memory: usize = self.stems.iter().map(|model| model.memory_usage).sum();
        self.hex.get_memory_usage() + self.spelling.get_memory_usage() + stem_memory
    }

    /// Codes `id` if it is a successor or hexadecimal, and returns whether it did.
    fn code_without_spelling<C: Coder>(
        &mut self,
        coder: &mut C,
        id: &[u8],
        predecessors: &[&[u8]],
        output: &mut Vec<u8>,
    ) -> Result<bool, DecodeError> {
        output.clear();
        let (stem, number) = split_number(id);
        for (index, predecessor) in predecessors.iter().enumerate() {
            let (known_stem, known_number) = split_number(predecessor);
            let digit_count = predecessor.len() - known_stem.len();
            if digit_count == 0 {
                continue;
            }
            let increment = number.wrapping_sub(known_number + 1);
            let is_successor =
                stem == known_stem && id.len() == predecessor.len() && increment < MAX_INCREMENT;
            if self.is_successor[index].code(coder, is_successor) {
                let number = (known_number + 1).wrapping_add(self.increments[index].code(coder, increment));
                output.extend_from_slice(predecessor);
                write_digits(&mut output[known_stem.len()..], number);
                return Ok(true);
            }
        }
        let is_hex = self.is_hex.code(coder, HexModel::is_suitable(id));
        if is_hex {
            self.hex.code(coder, id, 0, output)?;
        }
        Ok(is_hex)
    }

    /// Codes `string`, which is an id without its last `depth` pairs of digits, into the empty `output`.
    fn code_by_stem<C: Coder>(
        &mut self,
        coder: &mut C,
        string: &[u8],
        (group, depth): (u32, usize),
        output: &mut Vec<u8>,
    ) -> Result<(), DecodeError> {
        let model = get_or_grow(&mut self.stems, depth);
        let parts = string.split_last_chunk().filter(|(_, digits)| digits.iter().all(u8::is_ascii_digit));
        if depth == MAX_STEM_DEPTH || !model.has_stem.code(coder, parts.is_some()) {
            let hash_context = |_: &[u8], hash| hash ^ group.wrapping_mul(0x9e37_79b1);
            return spell_id(&mut self.spelling, coder, string, hash_context, output);
        }
        let (stem, &[tens, ones]) = parts.unwrap_or((&[], b"00"));
        let known = if C::IS_ENCODER { model.stems.find(stem) } else { None };
        let (counts, stem_count) = (get_or_grow(&mut model.by_group, group as usize), model.stems.len());
        if stem_count > 0 && !model.is_new.code_drifting(coder, known.is_none()) {
            let symbol = (known.unwrap_or(0), stem_count);
            let symbol = model.mixer.code(coder, symbol, [&mut model.frequencies], [counts], None);
            output.extend_from_slice(model.stems.get(symbol));
            model.memory_usage += 4;
        } else {
            model.frequencies.add(stem_count, UNIT);
            counts.observe(stem_count);
            self.code_by_stem(coder, stem, (group, depth + 1), output)?;
            self.stems[depth].stems.push(output);
            self.stems[depth].memory_usage += 40 + output.len();
        }
        let digit_pairs = &mut self.stems[depth].digit_pairs;
        let pair = digit_pairs.code(coder, (((tens - b'0') * 10 + ones - b'0').into(), 100), UNIT / 2) as u8;
        output.extend([b'0' + pair / 10, b'0' + pair % 10]);
        Ok(())
    }
}

fn spell_id<C: Coder>(
    spelling: &mut SpellingModel,
    coder: &mut C,
    id: &[u8],
    hash_context: impl Fn(&[u8], u32) -> u32,
    output: &mut Vec<u8>,
) -> Result<(), DecodeError> {
    spelling.code(coder, (id, MAX_ID_LENGTH), output, |prefix| {
        let hash = xxhash_rust::xxh3::xxh3_64(prefix) as u32;
        [0, prefix.len() as u32, hash, hash_context(prefix, hash)]
    })
}

/// Overwrites `digits` with the last decimal digits of `number`.
pub fn write_digits(digits: &mut [u8], mut number: u64) {
    for digit in digits.iter_mut().rev() {
        (*digit, number) = (b'0' + (number % 10) as u8, number / 10);
    }
}

/// Splits off the decimal number that `id` ends with.
pub fn split_number(id: &[u8]) -> (&[u8], u64) {
    let digit_count = id.iter().rev().take(MAX_DIGIT_COUNT).take_while(|byte| byte.is_ascii_digit()).count();
    let (stem, digits) = id.split_at(id.len() - digit_count);
    (stem, digits.iter().fold(0, |number, digit| number * 10 + u64::from(digit - b'0')))
}
