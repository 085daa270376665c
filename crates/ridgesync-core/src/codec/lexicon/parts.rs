//! The two forms of a part: the stored one, and the compact one for links.
//!
//! A stored part is a list of words. Each is three bytes and a suffix: its frequency class, the length of the prefix
//! that it shares with the previous word, and the length of the suffix.

use bytes::Bytes;

use crate::DecodeError;
use crate::codec::entropy::numbers::{BitModel, code_tree};
use crate::codec::entropy::range_coder::{Coder, Decoder, Encoder};
use crate::codec::text::literals::LiteralModel;

/// The most words of a part. They take about a second on a satellite link.
pub const MAX_WORD_COUNT: usize = 1 << 13;
const LENGTH_BITS: u32 = 5;
pub const MAX_WORD_LENGTH: usize = (1 << LENGTH_BITS) - 1;
const CLASS_BITS: u32 = 6;

/// A word, and the class of its frequency.
pub type Word<'a> = (u8, &'a [u8]);

/// The stored form of `words`, none of which exceeds [`MAX_WORD_LENGTH`].
pub fn write_part(words: &[Word<'_>]) -> Bytes {
    let (mut part, mut previous) = (Vec::new(), &[][..]);
    for &(class, word) in words {
        append_word(&mut part, (class, word), count_shared_bytes(previous, word));
        previous = word;
    }
    part.into()
}

/// Calls `visit` with each word of the stored `part`, up to the first that breaks a limit.
pub fn visit_words(mut part: &[u8], mut visit: impl FnMut(Word<'_>)) {
    let mut word = Vec::new();
    for _ in 0..MAX_WORD_COUNT {
        let Some((&[class, shared_length, length], rest)) = part.split_first_chunk() else { return };
        let Some((suffix, rest)) = rest.split_at_checked(length.into()) else { return };
        word.truncate(shared_length.into());
        word.extend_from_slice(suffix);
        if word.len() > MAX_WORD_LENGTH || class >> CLASS_BITS != 0 {
            return;
        }
        visit((class, &word));
        part = rest;
    }
}

/// The compact form of the stored `part`.
pub fn encode_lexicon_part(part: &[u8]) -> Vec<u8> {
    let (mut encoder, mut model) = (Encoder::new(), PartModel::default());
    visit_words(part, |word| {
        model.code_word(&mut encoder, Some(word)).expect("visit_words checks MAX_WORD_LENGTH");
    });
    model.code_word(&mut encoder, None).expect("only a word can fail");
    encoder.finish()
}

/// Reverses [`encode_lexicon_part`].
pub fn decode_lexicon_part(bytes: &[u8]) -> Result<Bytes, DecodeError> {
    let (mut decoder, mut model, mut part) = (Decoder::new(bytes), PartModel::default(), Vec::new());
    for _ in 0..=MAX_WORD_COUNT {
        let Some(shared_length) = model.code_word(&mut decoder, None)? else {
            return decoder.finish().map(|()| part.into());
        };
        append_word(&mut part, (model.class, &model.word), shared_length);
    }
    Err(DecodeError::Malformed("the words of a part of a lexicon exceed MAX_WORD_COUNT"))
}

/// The models of a list of words that ascend within each class.
#[derive(Default)]
struct PartModel {
    /// Of the last word.
    class: u8,
    word: Vec<u8>,
    shared_length: usize,
    has_word: BitModel,
    is_same_class: BitModel,
    /// By the last shared length.
    shared_lengths: [[BitModel; 1 << LENGTH_BITS]; 8],
    literals: LiteralModel,
}

impl PartModel {
    /// Codes `source` or the end. Returns the length that the word shares with the previous one.
    fn code_word<C: Coder>(
        &mut self,
        coder: &mut C,
        source: Option<Word<'_>>,
    ) -> Result<Option<usize>, DecodeError> {
        if !self.has_word.code(coder, source.is_some()) {
            return Ok(None);
        }
        let (class, source) = source.unwrap_or_default();
        if !self.is_same_class.code(coder, class == self.class) {
            self.class = coder.code_raw_bits(class.into(), CLASS_BITS) as u8;
        }
        let (models, length) =
            (&mut self.shared_lengths[self.shared_length.min(7)], count_shared_bytes(&self.word, source));
        self.shared_length =
            (code_tree(coder, models, length as u32, LENGTH_BITS) as usize).min(self.word.len());
        // The first byte of the suffix exceeds the one that it replaces.
        let replaced = self.word.get(self.shared_length).map_or(0, |&byte| u32::from(byte));
        self.word.truncate(self.shared_length);
        let shared = self.word.iter().fold(0, |bytes: u32, &byte| bytes << 8 | u32::from(byte));
        let get_keys = |suffix: &[u8]| {
            let bytes = suffix.iter().fold(shared, |bytes, &byte| bytes << 8 | u32::from(byte));
            match suffix.is_empty() {
                true => [0, 0, 0xff, 0xffff].map(|mask| 1 << 24 | replaced << 16 | bytes & mask),
                false => [0, 0xff, 0xffff, 0xff_ffff].map(|mask| bytes & mask),
            }
        };
        let suffix = (&source[length..], MAX_WORD_LENGTH - self.shared_length);
        self.literals.code(coder, suffix, &mut self.word, get_keys)?;
        Ok(Some(self.shared_length))
    }
}

fn append_word(part: &mut Vec<u8>, (class, word): Word<'_>, shared_length: usize) {
    part.extend([class, shared_length as u8, (word.len() - shared_length) as u8]);
    part.extend_from_slice(&word[shared_length..]);
}

fn count_shared_bytes(left: &[u8], right: &[u8]) -> usize {
    left.iter().zip(right).take_while(|(left, right)| left == right).count()
}
