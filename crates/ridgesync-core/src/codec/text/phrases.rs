//! Guesses the next token of a text from an earlier occurrence of the last three.

use crate::codec::entropy::mixer::Guess;
use crate::codec::entropy::numbers::get_half_octave;

const PHRASE_LENGTH: usize = 3;

/// A repeat that has predicted this many tokens earns credit.
const LONG_REPEAT_LENGTH: u32 = 4;
const CREDIT_PER_REPEAT: i32 = 512;
const MAX_CREDIT: i32 = 8192;

/// For how many more tokens a field looks for repeats, which costs two cache misses each. Below 0, it counts the
/// tokens until the next attempt.
pub struct SearchCredit(i32);

impl Default for SearchCredit {
    fn default() -> Self {
        Self(MAX_CREDIT / 2)
    }
}

/// The tokens so far.
#[derive(Default)]
pub struct PhraseHistory {
    tokens: Vec<u32>,
    /// By the hash of a phrase, the index after its last occurrence.
    indices: Vec<u32>,
    /// The number of phrases that `indices` has. It catches up before a search.
    indexed_count: usize,
    /// The index that continues a repeated phrase, and the number of tokens that it has predicted.
    repeat: Option<(usize, u32)>,
}

impl PhraseHistory {
    /// The token that continues a repeated phrase.
    #[inline]
    pub fn guess_token(&self) -> Option<Guess> {
        self.repeat
            .map(|(index, length)| Guess { symbol: self.tokens[index], class: get_half_octave(length, 12) })
    }

    /// Appends `token`, and follows or looks for a repeated phrase, if its field has `credit` left.
    #[inline]
    pub fn push(&mut self, token: u32, credit: &mut SearchCredit) {
        self.tokens.push(token);
        self.repeat = if credit.0 > 0 { self.find_repeat(token) } else { None };
        credit.0 = match self.repeat {
            Some((_, LONG_REPEAT_LENGTH..)) => MAX_CREDIT.min(credit.0 + CREDIT_PER_REPEAT),
            _ if credit.0 == -MAX_CREDIT => CREDIT_PER_REPEAT,
            _ => credit.0 - 1,
        };
    }

    /// The bytes in use.
    pub fn get_memory_usage(&self) -> usize {
        (self.tokens.len() + self.indices.len()) * size_of::<u32>()
    }

    fn find_repeat(&mut self, token: u32) -> Option<(usize, u32)> {
        if let Some((index, length)) = self.repeat.filter(|&(index, _)| self.tokens[index] == token) {
            return Some((index + 1, length + 1));
        }
        if self.tokens.len() > self.indices.len() {
            (self.indices, self.indexed_count) = (vec![0; self.tokens.len().next_power_of_two()], 0);
        }
        // Every phrase but the last one.
        for phrase in self.tokens[self.indexed_count..self.tokens.len() - 1].array_windows() {
            let key = hash_phrase(phrase, self.indices.len());
            self.indices[key] = (self.indexed_count + PHRASE_LENGTH) as u32;
            self.indexed_count += 1;
        }
        let phrase = self.tokens.last_chunk()?;
        let index = self.indices[hash_phrase(phrase, self.indices.len())] as usize;
        (self.tokens[..index].last_chunk() == Some(phrase)).then_some((index, 0))
    }
}

/// An index below `table_length`, which is a power of two.
#[inline]
fn hash_phrase(tokens: &[u32; PHRASE_LENGTH], table_length: usize) -> usize {
    let hash =
        tokens.iter().fold(0, |hash, &token| (hash ^ u64::from(token)).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    (hash >> 32) as usize & (table_length - 1)
}
