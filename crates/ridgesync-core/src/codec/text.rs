//! Text as a sequence of tokens: words, and the separators other than one space between two words.

use super::counts::{DenseCounts, SparseCounts, UNIT};
use super::limits::{MAX_MODELLED_LENGTH, TOO_LONG};
use super::mixer::{Guess, Mixer};
use super::numbers::{BitModel, get_half_octave};
use super::range_coder::Coder;
use super::spelling::SpellingModel;
use super::vocabulary::Interner;
use crate::DecodeError;

/// The number of token positions with their own probability of ending the text.
const POSITION_COUNT: usize = 32;

const MAX_REPEAT_CREDIT: u32 = 4096;

/// See [`TextStyle::novelty`].
const MIN_NOVELTY: f32 = 2.0;

/// What all fields share: the tokens, and what follows each.
#[derive(Default)]
pub struct TextModel {
    tokens: Interner,
    frequencies: DenseCounts,
    /// By token: its successors, and their successors.
    successors: Vec<SparseCounts>,
    second_successors: Vec<SparseCounts>,
    /// By token: whether the text ends after it, and whether a new token follows.
    flags: Vec<[BitModel; 2]>,
    /// Every coded token, and by a hash of three in a row, the index after their last occurrence.
    history: Vec<u32>,
    history_indices: Vec<u32>,
    /// The tokens coded or observed so far.
    token_count: usize,
    spelling: SpellingModel,
    memory_usage: usize,
}

/// What is learned for each field.
pub struct TextStyle {
    /// An empty token that precedes each text.
    start: u32,
    /// The new tokens among about the last 500 observed.
    novelty: f32,
    /// For how many more tokens to look for repeated phrases. Finding one earns more.
    repeat_credit: u32,
    frequencies: DenseCounts,
    mixer: Mixer<2, 2>,
    is_end: [[BitModel; BitModel::CLASS_COUNT]; POSITION_COUNT],
    is_new: [BitModel; BitModel::CLASS_COUNT],
}

/// The state within one text.
struct Cursor {
    /// The last tokens, the latest first.
    previous: [u32; 2],
    /// The index in the history that continues a repeated phrase, and the number of tokens that it predicted.
    repeat: Option<(usize, usize)>,
}

impl TextModel {
    /// Starts the style of a new field.
    pub fn create_style(&mut self) -> Box<TextStyle> {
        self.memory_usage += 2500;
        let (frequencies, mixer, is_end, is_new) = Default::default();
        Box::new(TextStyle {
            start: self.add_token(&[]),
            novelty: 10.0,
            repeat_credit: MAX_REPEAT_CREDIT,
            frequencies,
            mixer,
            is_end,
            is_new,
        })
    }

    /// Codes `text` and appends it to `output`.
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        style: &mut TextStyle,
        text: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<(), DecodeError> {
        let mut cursor = self.start_text(style);
        let mut tokens = split_tokens(text);
        let (start, mut follows_word) = (output.len(), false);
        for position in 0..=MAX_MODELLED_LENGTH {
            coder.check_input()?;
            let token = tokens.next();
            let [previous, second_previous] = cursor.previous.map(|token| token as usize);
            let [ends, precedes_new] = &mut self.flags[previous];
            let position_class =
                position.min(20 + get_half_octave(position as u32 / 16, POSITION_COUNT - 21));
            let is_end = style.is_end[position_class][ends.get_class()].code(coder, token.is_none());
            ends.update(is_end);
            if is_end {
                self.memory_usage += style.frequencies.get_memory_usage();
                return Ok(());
            }
            let known = token.and_then(|token| self.tokens.find(token));
            let is_new = style.is_new[precedes_new.get_class()].code_drifting(coder, known.is_none());
            precedes_new.update(is_new);
            let symbol = if is_new {
                let end = output.len();
                self.spelling.code_word(coder, token.unwrap_or_default(), output)?;
                let symbol = self.add_token(&output[end..]);
                output.truncate(end);
                self.count_token(style, &cursor, symbol);
                symbol
            } else {
                let guess = cursor.repeat.map(|(index, length)| Guess {
                    symbol: self.history[index],
                    class: get_half_octave(length as u32, 12),
                });
                let dense = [&mut self.frequencies, &mut style.frequencies];
                let sparse = [&mut self.second_successors[second_previous], &mut self.successors[previous]];
                style.mixer.code(coder, (known.unwrap_or(0), self.tokens.len()), dense, sparse, guess)
            };
            cursor.previous = [symbol, cursor.previous[0]];
            if style.repeat_credit > 0 {
                self.find_repeat(&mut cursor, symbol);
                let is_long_repeat = cursor.repeat.is_some_and(|(_, length)| length >= 4);
                style.repeat_credit =
                    MAX_REPEAT_CREDIT.min(style.repeat_credit - 1 + u32::from(is_long_repeat) * 500);
            } else if position == 0 && self.token_count.is_multiple_of(256) {
                style.repeat_credit = MAX_REPEAT_CREDIT / 8;
            }
            self.token_count += 1;
            let token = self.tokens.get(symbol);
            let is_word = token.first().is_some_and(|&byte| is_word_byte(byte));
            if std::mem::replace(&mut follows_word, is_word) && is_word {
                output.push(b' ');
            }
            output.extend_from_slice(token);
            if token.is_empty() || output.len() - start > MAX_MODELLED_LENGTH {
                break;
            }
        }
        Err(TOO_LONG)
    }

    /// Learns from `text`, which both sides know, unless such texts have stopped bringing new tokens.
    pub fn observe(&mut self, style: &mut TextStyle, text: &[u8]) {
        if style.novelty < MIN_NOVELTY {
            return;
        }
        let mut cursor = self.start_text(style);
        for token in split_tokens(text) {
            let known = self.tokens.find(token);
            let [ends, precedes_new] = &mut self.flags[cursor.previous[0] as usize];
            ends.update(false);
            precedes_new.update(known.is_none());
            let symbol = known.unwrap_or_else(|| self.add_token(token));
            self.count_token(style, &cursor, symbol);
            cursor.previous = [symbol, cursor.previous[0]];
            style.novelty = style.novelty * 0.998 + f32::from(u8::from(known.is_none()));
            self.token_count += 1;
        }
        self.flags[cursor.previous[0] as usize][0].update(true);
        self.memory_usage += style.frequencies.get_memory_usage();
    }

    /// The number of distinct tokens.
    pub fn count_tokens(&self) -> usize {
        self.flags.len()
    }

    /// An estimate of the bytes allocated.
    pub fn get_memory_usage(&self) -> usize {
        self.memory_usage + self.token_count * 12 + self.history.len() * 20 + self.spelling.get_memory_usage()
    }

    /// The caller adds the memory of `style` again when the text ends.
    fn start_text(&mut self, style: &TextStyle) -> Cursor {
        self.memory_usage -= style.frequencies.get_memory_usage();
        Cursor { previous: [style.start; 2], repeat: None }
    }

    fn add_token(&mut self, token: &[u8]) -> u32 {
        self.memory_usage += 100 + token.len();
        self.successors.push(SparseCounts::default());
        self.second_successors.push(SparseCounts::default());
        self.flags.push(Default::default());
        self.tokens.push(token)
    }

    fn count_token(&mut self, style: &mut TextStyle, cursor: &Cursor, symbol: u32) {
        let amount = if self.frequencies.get_count(symbol) == 0 { UNIT / 2 } else { UNIT };
        self.frequencies.add(symbol, amount);
        style.frequencies.add(symbol, amount);
        self.successors[cursor.previous[0] as usize].observe(symbol);
        self.second_successors[cursor.previous[1] as usize].observe(symbol);
    }

    /// Appends `symbol` to the history, and follows or looks for a repeated phrase.
    #[inline]
    fn find_repeat(&mut self, cursor: &mut Cursor, symbol: u32) {
        self.history.push(symbol);
        let length = self.history.len();
        if length > self.history_indices.len() {
            self.history_indices = vec![0; (length * 4).next_power_of_two()];
            for end in 3..length {
                let key = hash_phrase(&self.history[end - 3..end], self.history_indices.len());
                self.history_indices[key] = end as u32;
            }
        }
        let phrase = &self.history[length.saturating_sub(3)..];
        let key = hash_phrase(phrase, self.history_indices.len());
        let index = std::mem::replace(&mut self.history_indices[key], length as u32) as usize;
        cursor.repeat = match cursor.repeat {
            Some((index, length)) if self.history[index] == symbol => Some((index + 1, length + 1)),
            _ => (index >= 3 && self.history[index - 3..index].iter().eq(phrase)).then_some((index, 0)),
        };
    }
}

/// An index below `table_length`, which is a power of two.
#[inline]
fn hash_phrase(tokens: &[u32], table_length: usize) -> usize {
    let hash =
        tokens.iter().fold(0, |hash, &token| (hash ^ u64::from(token)).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    (hash >> 32) as usize & (table_length - 1)
}

fn is_word_byte(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || byte >= 0x80
}

/// The maximal runs of word bytes and of other bytes, without a lone space between two words.
fn split_tokens(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut end = 0;
    text.chunk_by(|&a, &b| is_word_byte(a) == is_word_byte(b)).filter(move |run| {
        end += run.len();
        *run != b" " || end == 1 || end == text.len()
    })
}
