//! Texts that consist of words of the lexicon, in fields whose word order predicts nothing.
//!
//! They take the bits that the text model would, in a third of its time: it counts no word, keeps no text, and overlaps the
//! cache misses of many texts. The encoder chooses which texts it sends this way.

use std::ops::Range;

use foldhash::HashSet;
use xxhash_rust::xxh3::xxh3_64;

use crate::DecodeError;
use crate::codec::entropy::numbers::NumberModel;
use crate::codec::entropy::range_coder::Coder;
use crate::codec::lexicon::{Lexicon, LexiconModel};
use crate::codec::text::tokens::{append_token, split_tokens};
use crate::items::limits::MAX_VALUE_LENGTH;

/// Shorter texts often recur, and the value model has those as one symbol.
pub const MIN_TEXT_LENGTH: usize = 12;

/// The words whose searches overlap.
const SEARCH_BATCH_LENGTH: usize = 32;

/// Names share this many models of the number of words.
const NAME_CLASS_COUNT: usize = 16;

pub struct LexiconTexts<'a> {
    model: LexiconModel,
    word_counts: [NumberModel; NAME_CLASS_COUNT],
    /// An encoder's current batch: its words, their indices in the lexicon, and the words of each text.
    words: Vec<&'a [u8]>,
    indices: Vec<Option<u32>>,
    ranges: Vec<Range<usize>>,
    /// The hashes of an encoder's texts so far. One that recurs goes to the value model, which then knows it.
    hashes: HashSet<u64>,
}

impl<'a> LexiconTexts<'a> {
    pub fn new(lexicon: &Lexicon) -> Self {
        let (word_counts, words, indices, ranges, hashes) = Default::default();
        Self { model: LexiconModel::new(lexicon), word_counts, words, indices, ranges, hashes }
    }

    /// Searches the words of an encoder's next `texts`.
    pub fn start_batch(&mut self, texts: impl Iterator<Item = &'a [u8]>) {
        self.words.clear();
        self.indices.clear();
        self.ranges.clear();
        for text in texts {
            let start = self.words.len();
            if text.len() >= MIN_TEXT_LENGTH && self.hashes.insert(xxh3_64(text)) {
                split_tokens(text).for_each(|word| self.words.push(word));
            }
            self.ranges.push(start..self.words.len());
        }
        self.words
            .chunks(SEARCH_BATCH_LENGTH)
            .for_each(|words| self.model.find_words(words, &mut self.indices));
    }

    /// Whether [`LexiconTexts::code_text`] can code the text at `index` of the batch.
    #[inline]
    pub fn has_text(&self, index: usize) -> bool {
        let indices = self.get_indices(index);
        !indices.is_empty() && indices.iter().all(Option::is_some)
    }

    /// Codes the text at `index` of the batch, a value of the field `name`. A decoder appends it to `output`.
    #[inline]
    pub fn code_text<C: Coder>(
        &mut self,
        coder: &mut C,
        (index, name): (usize, usize),
        output: &mut Vec<u8>,
    ) -> Result<(), DecodeError> {
        let count = self.get_indices(index).len();
        let count = self.word_counts[name % NAME_CLASS_COUNT].code_count(coder, count);
        DecodeError::check_limit("the number of words of a value", count, MAX_VALUE_LENGTH)?;
        let (sources, start, mut follows_word) = (self.get_indices(index), output.len(), false);
        for position in 0..count {
            let word =
                self.model.code_any_word(coder, sources.get(position).copied().flatten().unwrap_or(0))?;
            if !C::IS_ENCODER {
                append_token(output, self.model.get_word(word), &mut follows_word);
                DecodeError::check_limit("the length of a value", output.len() - start, MAX_VALUE_LENGTH)?;
            }
        }
        Ok(())
    }

    #[inline]
    fn get_indices(&self, index: usize) -> &[Option<u32>] {
        self.ranges.get(index).map_or(&[], |range| &self.indices[range.clone()])
    }
}
