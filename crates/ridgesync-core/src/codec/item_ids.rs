//! Item ids that the receiver does not have.

use super::numbers::{BitModel, NumberModel};
use super::range_coder::Coder;
use super::spelling::{HexModel, SpellingModel};
use crate::DecodeError;
use crate::items::limits::MAX_ID_LENGTH;

/// An id is coded as a successor if its number exceeds that of an earlier id by at most this.
const MAX_INCREMENT: u64 = 1 << 12;
const MAX_DIGIT_COUNT: usize = 18;

/// Ids of one origin: creates, moves in, or a snapshot.
#[derive(Default)]
pub struct ItemIdModel {
    is_successor: [BitModel; 2],
    increments: [NumberModel; 2],
    is_hex: BitModel,
    hex: HexModel,
    spelling: SpellingModel,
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
                let mut number =
                    (known_number + 1).wrapping_add(self.increments[index].code(coder, increment));
                output.extend_from_slice(predecessor);
                for digit in output.iter_mut().rev().take(digit_count) {
                    (*digit, number) = (b'0' + (number % 10) as u8, number / 10);
                }
                return Ok(());
            }
        }
        if self.is_hex.code(coder, HexModel::is_suitable(id)) {
            return self.hex.code(coder, id, output);
        }
        self.spelling.code(coder, (id, MAX_ID_LENGTH), output, |prefix| {
            let hash = xxhash_rust::xxh3::xxh3_64(prefix) as u32;
            [prefix.len() as u32, hash, hash_context(prefix, hash)]
        })
    }

    /// An estimate of the bytes allocated.
    pub fn get_memory_usage(&self) -> usize {
        self.hex.get_memory_usage() + self.spelling.get_memory_usage()
    }
}

/// Splits off the decimal number that `id` ends with.
fn split_number(id: &[u8]) -> (&[u8], u64) {
    let digit_count = id.iter().rev().take(MAX_DIGIT_COUNT).take_while(|byte| byte.is_ascii_digit()).count();
    let (stem, digits) = id.split_at(id.len() - digit_count);
    (stem, digits.iter().fold(0, |number, digit| number * 10 + u64::from(digit - b'0')))
}
