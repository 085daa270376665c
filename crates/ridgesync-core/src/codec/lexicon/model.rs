//! Codes a word of a lexicon in proportion to its frequency among all words, or among those that a stream has not had.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use foldhash::HashMap;
use smallvec::SmallVec;

use super::Lexicon;
use super::parts::visit_words;
use super::short_words::{Key, MAX_SHORT_LENGTH, ShortWords};
use crate::DecodeError;
use crate::codec::entropy::counts::find_last_index;
use crate::codec::entropy::range_coder::Coder;
use crate::codec::entropy::vocabulary::Interner;

/// The weights of a trained lexicon add up to about this. A weight is a count of [`DenseCounts`], which hold twice as much.
///
/// [`DenseCounts`]: crate::codec::entropy::counts::DenseCounts
pub const TOTAL_WEIGHT: u64 = 1 << 23;

/// The words of a lexicon, numbered in the order of its parts.
#[derive(Default)]
pub struct WordTable {
    words: Interner,
    /// Only an encoder with much text builds it, for [`LexiconModel::find_words`].
    short_words: OnceLock<ShortWords>,
    runs: Vec<Run>,
    /// For each part, the number of words up to its end.
    part_ends: Vec<u32>,
}

/// Consecutive words with one weight.
#[derive(Clone)]
struct Run {
    words: Range<u32>,
    weight: u32,
}

impl WordTable {
    /// Leaves out the words beyond twice [`TOTAL_WEIGHT`], and those that break the descending order of the classes.
    pub fn new(parts: &[Bytes]) -> Self {
        let (mut table, mut total) = (Self::default(), 0);
        for part in parts {
            visit_words(part, |(class, word)| {
                let weight = get_weight(class);
                total += u64::from(weight);
                if total > 2 * TOTAL_WEIGHT || table.runs.last().is_some_and(|run| run.weight < weight) {
                    return;
                }
                let index = table.words.push(word);
                match table.runs.last_mut().filter(|run| run.weight == weight) {
                    Some(run) => run.words.end += 1,
                    None => table.runs.push(Run { words: index..index + 1, weight }),
                }
            });
            table.part_ends.push(table.words.len());
        }
        table
    }

    pub fn has_word(&self, word: &[u8]) -> bool {
        self.words.find(word).is_some()
    }
}

/// The words of a lexicon that one stream has not had.
pub struct LexiconModel {
    table: Arc<WordTable>,
    /// The number of words in the parts that the stream uses.
    word_count: u32,
    /// The positions of the remaining words of each run. A removed word is replaced by the run's last.
    runs: Vec<Run>,
    total_weight: u32,
    /// For each run with all its words, the first word and the sum of the earlier words' weights. Then both totals.
    run_starts: Vec<(u32, u32)>,
    /// For the words that are not at their own index: the word at each position, and the position of each word.
    words: HashMap<u32, u32>,
    positions: HashMap<u32, u32>,
}

impl LexiconModel {
    pub fn new(lexicon: &Lexicon) -> Self {
        let table = lexicon.load_table();
        let word_count = table.part_ends[..lexicon.part_count].last().copied().unwrap_or(0);
        let runs = table.runs.iter().take_while(|run| run.words.start < word_count);
        let runs: Vec<Run> =
            runs.map(|run| Run { words: run.words.start..run.words.end.min(word_count), ..*run }).collect();
        let (mut run_starts, mut total_weight) = (vec![(0, 0)], 0);
        for run in &runs {
            total_weight += run.get_total_weight();
            run_starts.push((run.words.end, total_weight));
        }
        Self {
            table,
            word_count,
            runs,
            total_weight,
            run_starts,
            words: HashMap::default(),
            positions: HashMap::default(),
        }
    }

    /// The index of `word`, if the stream's parts have it.
    #[inline]
    pub fn find_word(&self, word: &[u8]) -> Option<u32> {
        self.table.words.find(word).filter(|&index| index < self.word_count)
    }

    /// Prepares calls of [`LexiconModel::find_word`] for `words`.
    #[inline]
    pub fn prefetch_words<'a>(&self, words: impl Iterator<Item = &'a [u8]>) {
        let hashes: SmallVec<[u32; 16]> = words.map(|word| self.table.words.compute_hash(word)).collect();
        self.table.words.prefetch(hashes.iter().copied());
    }

    /// Appends the result of [`LexiconModel::find_word`] for each of `words` to `indices`.
    #[inline]
    pub fn find_words(&self, words: &[&[u8]], indices: &mut impl Extend<Option<u32>>) {
        let all_words = &self.table.words;
        let create_table = || ShortWords::new((0..all_words.len()).map(|index| all_words.get(index)));
        let table = self.table.short_words.get_or_init(create_table);
        let keys: SmallVec<[Key; 32]> = words.iter().map(|word| Key::new(word)).collect();
        table.prefetch(&keys);
        indices.extend(words.iter().zip(&keys).map(|(word, &key)| match word.len() {
            ..=MAX_SHORT_LENGTH => table.find(key).filter(|&index| index < self.word_count),
            _ => self.find_word(word),
        }));
    }

    /// The word at `index`.
    #[inline]
    pub fn get_word(&self, index: u32) -> &[u8] {
        self.table.words.get(index)
    }

    /// The sum of the weights of all words, removed or not.
    #[inline]
    pub fn get_initial_weight(&self) -> u32 {
        self.run_starts[self.runs.len()].1
    }

    /// Codes the word at `index` in proportion to its weight among all words, removed or not, and returns its index.
    #[inline]
    pub fn code_any_word<C: Coder>(&self, coder: &mut C, index: u32) -> Result<u32, DecodeError> {
        if self.runs.is_empty() {
            return Err(DecodeError::Malformed("a stream names a word of an empty lexicon"));
        }
        let part = coder.divide_interval(self.get_initial_weight());
        let run = find_last_index(0..self.runs.len(), |run| match C::IS_ENCODER {
            true => self.run_starts[run].0 <= index,
            false => self.run_starts[run].1 <= part,
        });
        let ((first_index, start), weight) = (self.run_starts[run], self.runs[run].weight);
        let index = if C::IS_ENCODER { index } else { first_index + (part - start) / weight };
        coder.select_parts(start + (index - first_index) * weight, weight);
        Ok(index)
    }

    /// Codes and removes the word at `index`, which has not been removed. Returns it with its weight.
    pub fn code_word<C: Coder>(&mut self, coder: &mut C, index: u32) -> Result<(&[u8], u32), DecodeError> {
        if self.total_weight == 0 {
            return Err(DecodeError::Malformed("a stream names more new words than its lexicon has"));
        }
        let (part, mut start) = (coder.divide_interval(self.total_weight), 0);
        let source = if C::IS_ENCODER { self.positions.get(&index).copied().unwrap_or(index) } else { 0 };
        let is_selected = |run: &&mut Run| {
            let end = start + run.get_total_weight();
            let is_selected = if C::IS_ENCODER { source < run.words.end } else { part < end };
            start = if is_selected { start } else { end };
            is_selected
        };
        let run = self.runs.iter_mut().find(is_selected).expect("the runs have every remaining word");
        let position = if C::IS_ENCODER { source } else { run.words.start + (part - start) / run.weight };
        coder.select_parts(start + (position - run.words.start) * run.weight, run.weight);

        run.words.end -= 1;
        self.total_weight -= run.weight;
        let last = self.words.remove(&run.words.end).unwrap_or(run.words.end);
        let mut index = last;
        if position < run.words.end {
            index = self.words.insert(position, last).unwrap_or(position);
            self.positions.insert(last, position);
        }
        Ok((self.table.words.get(index), run.weight))
    }
}

impl Run {
    #[inline]
    fn get_total_weight(&self) -> u32 {
        (self.words.end - self.words.start) * self.weight
    }
}

/// The weight of a frequency `class`, which is below 64: about 2^(class / 2).
pub fn get_weight(class: u8) -> u32 {
    ((if class.is_multiple_of(2) { 128u64 } else { 181 } << (class / 2)).div_ceil(128)) as u32
}
