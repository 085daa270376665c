//! Counts the words of an archive's boards.

use std::cmp::Reverse;

use foldhash::HashSet;
use xxhash_rust::xxh3::xxh3_64;

use super::Lexicon;
use super::model::{TOTAL_WEIGHT, get_weight};
use super::parts::{MAX_WORD_COUNT, MAX_WORD_LENGTH, Word, write_part};
use crate::codec::entropy::counts::UNIT;
use crate::codec::entropy::vocabulary::Interner;
use crate::codec::text::hex::HexModel;
use crate::codec::text::tokens::split_tokens;
use crate::items::{BoardState, ValueRef};

/// Training reads no further board beyond either limit, which bound its time and its memory.
const MAX_TOKEN_COUNT: u64 = 1 << 23;
const MAX_DISTINCT_COUNT: u32 = 1 << 20;
/// Nor does it once the distinct tokens, and at least 1,024, have occurred this often on average.
const MAX_MEAN_COUNT: u64 = 256;

const MAX_TRAINED_PART_COUNT: usize = 32;

/// A lexicon replaces the current one only if that lacks its words for one token in this many, since every device then downloads it.
const MIN_GAIN_DIVISOR: u64 = 32;

/// The sizes that a caller of [`train_lexicon`] chooses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TrainingLimits {
    /// Less text gives no lexicon.
    pub min_token_count: u64,
    /// The words of a part, from 1 to 8,192.
    pub part_word_count: usize,
}

impl Default for TrainingLimits {
    fn default() -> Self {
        Self { min_token_count: 1 << 16, part_word_count: MAX_WORD_COUNT }
    }
}

/// The occurrences of one token.
#[derive(Clone, Copy)]
struct Occurrences {
    count: u32,
    first_board: u32,
    is_on_several_boards: bool,
}

#[derive(Default)]
struct TokenCounts {
    tokens: Interner,
    occurrences: Vec<Occurrences>,
    token_count: u64,
    /// The hashes of the texts so far. A repeated value does not reach the text model.
    texts: HashSet<u64>,
}

/// The lexicon of the words that several of `boards` show, unless it is too little better than `current`.
///
/// It reads only as many boards as it needs, so their order should be random.
pub fn train_lexicon(
    boards: impl Iterator<Item = BoardState>,
    current: Option<&Lexicon>,
    limits: TrainingLimits,
) -> Option<Lexicon> {
    let mut counts = TokenCounts::default();
    for (board_index, board) in (0..).zip(boards) {
        counts.add_board(board_index, &board);
        let max_count = MAX_TOKEN_COUNT.min(MAX_MEAN_COUNT * u64::from(counts.tokens.len().max(1 << 10)));
        if counts.token_count >= max_count || counts.tokens.len() >= MAX_DISTINCT_COUNT {
            break;
        }
    }
    let (mut words, part_word_count) = (counts.list_words(), limits.part_word_count.clamp(1, MAX_WORD_COUNT));
    words.truncate(MAX_TRAINED_PART_COUNT * part_word_count);
    let table = current.map(Lexicon::load_table).unwrap_or_default();
    let added = words.iter().filter(|((_, word), _)| !table.has_word(word));
    let added_count: u64 = added.map(|(_, count)| u64::from(*count)).sum();
    if counts.token_count < limits.min_token_count || added_count * MIN_GAIN_DIVISOR <= counts.token_count {
        return None;
    }
    let words: Vec<Word<'_>> = words.into_iter().map(|(word, _)| word).collect();
    let generation = current.map_or(0, |current| current.manifest().generation.saturating_add(1));
    Some(Lexicon::from_parts(generation, words.chunks(part_word_count).map(write_part).collect()))
}

impl TokenCounts {
    fn add_board(&mut self, board_index: u32, board: &BoardState) {
        board.scan_slots(|slot| {
            for field in slot.shown_kind().into_iter().flat_map(|_| slot.parse().content.fields) {
                if let ValueRef::Text(text) = field.value
                    && !field.name.starts_with(b"\0")
                    && self.texts.insert(xxh3_64(text))
                    && !HexModel::is_suitable(text)
                {
                    split_tokens(text).for_each(|token| self.add_token(board_index, token));
                }
            }
        });
    }

    fn add_token(&mut self, board_index: u32, token: &[u8]) {
        self.token_count += 1;
        if let Some(symbol) = self.tokens.find(token) {
            let occurrences = &mut self.occurrences[symbol as usize];
            occurrences.count = occurrences.count.saturating_add(1);
            occurrences.is_on_several_boards |= occurrences.first_board != board_index;
        } else if token.len() <= MAX_WORD_LENGTH && self.tokens.len() < MAX_DISTINCT_COUNT {
            self.tokens.push(token);
            self.occurrences.push(Occurrences {
                count: 1,
                first_board: board_index,
                is_on_several_boards: false,
            });
        }
    }

    /// The words of the lexicon in its order, each with its count.
    fn list_words(&self) -> Vec<(Word<'_>, u32)> {
        // An occurrence counts at most half as much as one in the stream.
        let total_weight = TOTAL_WEIGHT.min(self.token_count * u64::from(UNIT / 2));
        let weights: Vec<u64> = (0..64).map(|class| get_weight(class).into()).collect();
        let describe_word = |(symbol, occurrences): (u32, &Occurrences)| {
            let weight = u64::from(occurrences.count) * total_weight / self.token_count;
            // The nearest weight, by ratio.
            let class = weights.partition_point(|other| other * 6 < weight * 5);
            ((class as u8, self.tokens.get(symbol)), occurrences.count)
        };
        let shared = (0..).zip(&self.occurrences).filter(|(_, occurrences)| occurrences.is_on_several_boards);
        let mut words: Vec<_> = shared.map(describe_word).collect();
        words.sort_unstable_by_key(|&((class, word), _)| (Reverse(class), word));
        words
    }
}
