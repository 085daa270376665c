//! Text as a sequence of tokens.

pub mod hex;
pub mod literals;
mod phrases;
pub mod tokens;

use smallvec::SmallVec;

use self::literals::LiteralModel;
use self::phrases::{PhraseHistory, SearchCredit};
use self::tokens::{append_token, split_tokens};
use crate::DecodeError;
use crate::codec::entropy::counts::{DenseCounts, SparseCounts, UNIT, find_cell};
use crate::codec::entropy::mixer::Mixer;
use crate::codec::entropy::numbers::{BitModel, get_half_octave};
use crate::codec::entropy::range_coder::{Coder, Trainer};
use crate::codec::entropy::vocabulary::Interner;
use crate::codec::lexicon::{Lexicon, LexiconModel};
use crate::codec::limits::{MAX_MODELLED_LENGTH, TOO_LONG};

/// The number of token positions with their own probability of ending the text.
const POSITION_COUNT: usize = 48;

/// If the contexts leave more than this fraction of a field's tokens unexplained, only one text in
/// [`PROBE_INTERVAL`] uses them. They take most of a token's time.
const MAX_DENSE_FRACTION: f32 = 0.9;
const PROBE_INTERVAL: u32 = 32;

/// See [`TextStyle::novelty`].
const MIN_NOVELTY: f32 = 2.0;

/// A field needs its own counts if they make a word this much likelier than the lexicon does, which saves 0.1 bits.
const MIN_COUNT_GAIN: f32 = 1.07;
/// The share of a field's own counts in that comparison.
const COUNT_SHARE: f32 = 0.25;
/// [`TextStyle::count_odds`] stays between this and its inverse, so that it follows a change.
const MAX_COUNT_ODDS: f32 = 1e9;

/// The tokens of a text, each with its symbol unless it is new.
type Tokens<'a> = SmallVec<[(&'a [u8], Option<u32>); 32]>;

/// What all fields share: the tokens, and what follows each.
#[derive(Default)]
pub struct TextModel {
    tokens: Interner,
    frequencies: DenseCounts,
    /// By token, its weight in the lexicon, or 0 if it was a literal.
    weights: Vec<u32>,
    /// The counts of the tokens that were literals.
    literal_frequencies: DenseCounts,
    /// By token, 1 + its index in `contexts`, or 0 if it has not been a context.
    context_indices: Vec<u32>,
    contexts: Vec<TokenContext>,
    /// For each context, the tokens that follow it; and the tokens that follow those.
    successors: [Vec<SparseCounts>; 2],
    phrases: PhraseHistory,
    literals: LiteralModel,
    lexicon: Option<Lexicon>,
    /// It is loaded for the first new token.
    lexicon_model: Option<LexiconModel>,
    /// See [`TextModel::count_informative_tokens`].
    informative_count: usize,
    scratch: Vec<u8>,
    memory_usage: usize,
}

/// What follows one token.
#[derive(Default)]
struct TokenContext {
    ends_text: BitModel,
    precedes_new: BitModel,
    /// For each list of successors that is saturated, whether it has the token.
    precedes_successor: [BitModel; 2],
}

/// What is learned for each field.
pub struct TextStyle {
    /// An empty token that precedes each text.
    start: u32,
    /// The new tokens among about the last 500.
    novelty: f32,
    text_count: u32,
    /// The likelihood ratio in favor of counting the field's words, instead of taking the lexicon's frequencies.
    count_odds: f32,
    search_credit: SearchCredit,
    frequencies: DenseCounts,
    context_mixer: Mixer<2, 2>,
    frequency_mixer: Mixer<2, 0>,
    /// The last class is for tokens without a context.
    is_end: [[BitModel; BitModel::CLASS_COUNT + 1]; POSITION_COUNT],
    is_new: [BitModel; BitModel::CLASS_COUNT + 1],
    is_in_lexicon: BitModel,
    /// For [`TextModel::code_by_lexicon`]: whether a token is not in the lexicon, and whether it is then new.
    is_literal: [BitModel; 2],
}

impl TextStyle {
    /// Whether the lexicon predicts the field's words about as well as its own counts and contexts, which take several
    /// times as long.
    pub fn uses_lexicon_frequencies(&self) -> bool {
        self.count_odds < 1.0 && self.context_mixer.dense_fraction() >= MAX_DENSE_FRACTION
    }
}

impl TextModel {
    /// Starts with the words of `lexicon`.
    pub fn new(lexicon: Option<Lexicon>) -> Self {
        Self { lexicon, ..Self::default() }
    }

    /// The lexicon that it has started with.
    pub fn lexicon(&self) -> Option<&Lexicon> {
        self.lexicon.as_ref()
    }

    /// Starts the style of a new field.
    pub fn create_style(&mut self) -> Box<TextStyle> {
        self.memory_usage += 5000;
        let (frequencies, context_mixer, frequency_mixer, is_new) = Default::default();
        Box::new(TextStyle {
            start: self.add_token(&[], 0),
            novelty: 10.0,
            text_count: 0,
            count_odds: MAX_COUNT_ODDS,
            search_credit: SearchCredit::default(),
            frequencies,
            context_mixer,
            frequency_mixer,
            is_end: [Default::default(); POSITION_COUNT],
            is_new,
            is_in_lexicon: BitModel::default(),
            is_literal: Default::default(),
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
        style.text_count = style.text_count.wrapping_add(1);
        let uses_contexts = style.context_mixer.dense_fraction() < MAX_DENSE_FRACTION
            || style.text_count.is_multiple_of(PROBE_INTERVAL);
        if !uses_contexts && style.uses_lexicon_frequencies() {
            return self.code_by_lexicon(coder, style, text, output);
        }
        // The contexts of the last two tokens, the latest first.
        let mut contexts = uses_contexts.then(|| [self.enter_context(style.start, style); 2]);
        let mut tokens = Tokens::new();
        self.find_tokens(text, &mut tokens);
        let (mut tokens, first_count) = (tokens.iter().copied(), self.tokens.len());
        let style_memory = style.frequencies.get_memory_usage();
        let (start, mut follows_word) = (output.len(), false);
        for position in 0..=MAX_MODELLED_LENGTH {
            coder.check_input()?;
            let token = if C::IS_ENCODER { tokens.next() } else { None };
            let history = contexts.map(|[latest, _]| &mut self.contexts[latest].ends_text);
            if code_flag(coder, token.is_none(), &mut style.is_end[classify_position(position)], history) {
                self.memory_usage += style.frequencies.get_memory_usage() - style_memory;
                output.extend_from_slice(if C::IS_ENCODER { text } else { &[] });
                return Ok(());
            }
            let (token, mut known) = token.unwrap_or_default();
            if C::IS_ENCODER && known.is_none() && self.tokens.len() > first_count {
                known = self.tokens.find(token);
            }
            let symbol = self.code_token(coder, (token, known), style, contexts, output)?;
            self.compare_with_lexicon(symbol, style);
            contexts = contexts.map(|[latest, _]| [self.enter_context(symbol, style), latest]);
            if !C::IS_ENCODER {
                let token = self.tokens.get(symbol);
                append_token(output, token, &mut follows_word);
                if token.is_empty() || output.len() - start > MAX_MODELLED_LENGTH {
                    break;
                }
            }
        }
        Err(TOO_LONG)
    }

    /// Learns from `text`, which both sides know, unless such texts have stopped bringing new tokens.
    pub fn observe(&mut self, style: &mut TextStyle, text: &[u8]) {
        if style.novelty >= MIN_NOVELTY {
            let mut scratch = std::mem::take(&mut self.scratch);
            scratch.clear();
            // Only a text beyond `MAX_MODELLED_LENGTH` fails, and then on both sides.
            self.code(&mut Trainer, style, text, &mut scratch).ok();
            self.scratch = scratch;
        }
    }

    /// The number of distinct tokens that have told more than the lexicon: their spelling, or what follows them.
    pub fn count_informative_tokens(&self) -> usize {
        self.informative_count
    }

    /// An estimate of the bytes allocated.
    pub fn get_memory_usage(&self) -> usize {
        self.memory_usage
            + self.contexts.len() * 64
            + self.phrases.get_memory_usage()
            + self.literals.get_memory_usage()
    }

    /// Like [`TextModel::code`], with the frequencies of the lexicon. It counts only the tokens that the lexicon lacks.
    fn code_by_lexicon<C: Coder>(
        &mut self,
        coder: &mut C,
        style: &mut TextStyle,
        text: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<(), DecodeError> {
        const NO_LEXICON: &str = "only a word of the lexicon lowers count_odds";
        let (mut tokens, mut indices) = (SmallVec::<[_; 32]>::new(), SmallVec::<[_; 32]>::new());
        if C::IS_ENCODER {
            tokens.extend(split_tokens(text));
            self.lexicon_model.as_ref().expect(NO_LEXICON).find_words(&tokens, &mut indices);
        }
        let (tokens, indices, start, mut follows_word) = (&tokens[..], &indices[..], output.len(), false);
        for position in 0..=MAX_MODELLED_LENGTH {
            coder.check_input()?;
            if code_flag(
                coder,
                position == tokens.len(),
                &mut style.is_end[classify_position(position)],
                None,
            ) {
                output.extend_from_slice(if C::IS_ENCODER { text } else { &[] });
                return Ok(());
            }
            let index = indices.get(position).copied().flatten();
            let token = if style.is_literal[0].code(coder, index.is_none()) {
                let token = tokens.get(position).copied().unwrap_or_default();
                let symbol = self.code_literal_token(coder, token, style, output)?;
                self.tokens.get(symbol)
            } else {
                let model = self.lexicon_model.as_ref().expect(NO_LEXICON);
                let index = model.code_any_word(coder, index.unwrap_or(0))?;
                if C::IS_ENCODER { &[] } else { model.get_word(index) }
            };
            if !C::IS_ENCODER {
                append_token(output, token, &mut follows_word);
                if token.is_empty() || output.len() - start > MAX_MODELLED_LENGTH {
                    break;
                }
            }
        }
        Err(TOO_LONG)
    }

    /// Codes `token`, which the lexicon lacks. The end of `scratch` is overwritten.
    fn code_literal_token<C: Coder>(
        &mut self,
        coder: &mut C,
        token: &[u8],
        style: &mut TextStyle,
        scratch: &mut Vec<u8>,
    ) -> Result<u32, DecodeError> {
        let known = if C::IS_ENCODER { self.tokens.find(token) } else { None };
        if !style.is_literal[1].code_drifting(coder, known.is_none()) {
            return Ok(self.literal_frequencies.code(coder, (known.unwrap_or(0), self.tokens.len()), 1));
        }
        let start = scratch.len();
        self.code_spelling(coder, token, scratch)?;
        let symbol = self.add_token(&scratch[start..], 0);
        scratch.truncate(start);
        self.informative_count += 1;
        self.frequencies.add(symbol, UNIT / 2);
        self.literal_frequencies.add(symbol, UNIT / 2);
        Ok(symbol)
    }

    /// Updates [`TextStyle::count_odds`] with `symbol`, which has just been counted.
    #[inline]
    fn compare_with_lexicon(&mut self, symbol: u32, style: &mut TextStyle) {
        let Some(model) = &self.lexicon_model else { return };
        let weight = self.weights[symbol as usize];
        if weight == 0 {
            return self.literal_frequencies.add(symbol, UNIT / 2);
        }
        let count = style.frequencies.get_count(symbol).saturating_sub(UNIT) as f32;
        let ratio = count * model.get_initial_weight() as f32
            / ((style.frequencies.total() + UNIT) as f32 * weight as f32);
        let gain = (1.0 - COUNT_SHARE + COUNT_SHARE * ratio) / MIN_COUNT_GAIN;
        style.count_odds = (style.count_odds * gain).clamp(1.0 / MAX_COUNT_ODDS, MAX_COUNT_ODDS);
    }

    /// Fills the empty `tokens` from `text`. The searches miss the CPU's cache, as do those of the new tokens in the
    /// lexicon, so each kind is prefetched together.
    fn find_tokens<'a>(&self, text: &'a [u8], tokens: &mut Tokens<'a>) {
        let mut hashes = SmallVec::<[u32; 32]>::new();
        for token in split_tokens(text) {
            tokens.push((token, None));
            hashes.push(self.tokens.compute_hash(token));
        }
        self.tokens.prefetch(hashes.iter().copied());
        for ((token, symbol), &hash) in tokens.iter_mut().zip(&hashes) {
            *symbol = self.tokens.find_hashed(token, hash);
        }
        if let Some(model) = &self.lexicon_model {
            model.prefetch_words(
                tokens.iter().filter(|(_, symbol)| symbol.is_none()).map(|(token, _)| *token),
            );
        }
    }

    /// Codes `token`, whose symbol is `known` unless it is new. The end of `scratch` is overwritten.
    #[inline]
    fn code_token<C: Coder>(
        &mut self,
        coder: &mut C,
        (token, known): (&[u8], Option<u32>),
        style: &mut TextStyle,
        contexts: Option<[usize; 2]>,
        scratch: &mut Vec<u8>,
    ) -> Result<u32, DecodeError> {
        style.novelty = style.novelty.max(0.1) * 0.998;
        // The context and the distance of a list of successors that needs no mixing.
        let saturated = contexts.and_then(|contexts| {
            let mut lists = contexts.into_iter().zip(0..);
            lists.find(|&(context, distance)| self.successors[distance][context].is_saturated())
        });
        if let Some((context, distance)) = saturated {
            let successors = &mut self.successors[distance][context];
            let position = known.map(|symbol| find_cell(successors.cells(), symbol)).unwrap_or_default();
            if self.contexts[context].precedes_successor[distance].code(coder, position.count > 0) {
                return Ok(successors.code(coder, position));
            }
        }
        let symbol = self.code_by_mixture(coder, (token, known), style, contexts, scratch)?;
        if let Some((context, distance)) = saturated {
            self.successors[distance][context].observe(symbol);
        }
        Ok(symbol)
    }

    /// Codes `token`, whose symbol is `known` unless it is new.
    #[inline]
    fn code_by_mixture<C: Coder>(
        &mut self,
        coder: &mut C,
        (token, known): (&[u8], Option<u32>),
        style: &mut TextStyle,
        contexts: Option<[usize; 2]>,
        scratch: &mut Vec<u8>,
    ) -> Result<u32, DecodeError> {
        let history = contexts.map(|[latest, _]| &mut self.contexts[latest].precedes_new);
        let is_new = code_flag(coder, known.is_none(), &mut style.is_new, history);
        if is_new {
            style.novelty += 1.0;
            let start = scratch.len();
            let weight = self.code_new_token(coder, token, style, scratch)?;
            let symbol = self.add_token(&scratch[start..], weight.unwrap_or(0));
            scratch.truncate(start);
            self.informative_count +=
                usize::from(weight.is_none() || style.context_mixer.dense_fraction() < MAX_DENSE_FRACTION);
            self.frequencies.add(symbol, weight.unwrap_or(UNIT / 2));
            style.frequencies.add(symbol, UNIT / 2);
            for (successors, context) in self.successors.iter_mut().zip(contexts.into_iter().flatten()) {
                successors[context].observe(symbol);
            }
            return Ok(symbol);
        }
        let symbol = (known.unwrap_or(0), self.tokens.len());
        let dense = [&mut self.frequencies, &mut style.frequencies];
        Ok(match contexts {
            Some([latest, second]) => {
                let [successors, second_successors] = &mut self.successors;
                let sparse = [&mut second_successors[second], &mut successors[latest]];
                style.context_mixer.code(coder, symbol, dense, sparse, self.phrases.guess_token())
            }
            // The words of other fields matter only while this one still brings new words.
            None if style.novelty < MIN_NOVELTY => dense[1].code(coder, symbol, 1),
            None => style.frequency_mixer.code(coder, symbol, dense, [], None),
        })
    }

    /// Codes `token` as a word of the lexicon or as a literal, and appends it to `output`. Returns its weight in the lexicon.
    fn code_new_token<C: Coder>(
        &mut self,
        coder: &mut C,
        token: &[u8],
        style: &mut TextStyle,
        output: &mut Vec<u8>,
    ) -> Result<Option<u32>, DecodeError> {
        if let Some(lexicon) = &self.lexicon {
            let model = self.lexicon_model.get_or_insert_with(|| LexiconModel::new(lexicon));
            let index = if C::IS_ENCODER { model.find_word(token) } else { None };
            if style.is_in_lexicon.code(coder, index.is_some()) {
                let (word, weight) = model.code_word(coder, index.unwrap_or(0))?;
                output.extend_from_slice(word);
                self.memory_usage += 16;
                return Ok(Some(weight));
            }
        }
        self.code_spelling(coder, token, output).map(|()| None)
    }

    /// Codes `token` as a literal, and appends it to `output`.
    fn code_spelling<C: Coder>(
        &mut self,
        coder: &mut C,
        token: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<(), DecodeError> {
        if C::IS_TRAINER && !is_literal_sample(self.tokens.len()) {
            output.extend_from_slice(token);
            return Ok(());
        }
        self.literals.code_word(coder, token, output)
    }

    fn add_token(&mut self, token: &[u8], weight: u32) -> u32 {
        self.memory_usage += 52 + token.len();
        self.context_indices.push(0);
        self.weights.push(weight);
        self.tokens.push(token)
    }

    /// Makes `symbol` the latest token, and returns the index of its context.
    #[inline]
    fn enter_context(&mut self, symbol: u32, style: &mut TextStyle) -> usize {
        self.phrases.push(symbol, &mut style.search_credit);
        // The next tokens may add a cell to each of its lists.
        self.memory_usage += 12;
        let index = &mut self.context_indices[symbol as usize];
        if *index == 0 {
            self.contexts.push(TokenContext::default());
            self.successors.iter_mut().for_each(|successors| successors.push(SparseCounts::default()));
            *index = self.contexts.len() as u32;
        }
        *index as usize - 1
    }
}

/// The index in [`TextStyle::is_end`] for the token at `position`.
#[inline]
fn classify_position(position: usize) -> usize {
    position.min(36 + get_half_octave(position as u32 / 16, POSITION_COUNT - 37))
}

/// Whether an observed token trains the model of literals: all of the first ones, then one in four.
fn is_literal_sample(symbol: u32) -> bool {
    symbol < 4096 || symbol.is_multiple_of(4)
}

/// Codes `flag` with the one of `models` that its `history` after the previous token selects.
#[inline(always)]
fn code_flag<C: Coder>(
    coder: &mut C,
    flag: bool,
    models: &mut [BitModel],
    history: Option<&mut BitModel>,
) -> bool {
    match history {
        Some(history) => history.code_by_class(coder, flag, models),
        None => models[BitModel::CLASS_COUNT].code(coder, flag),
    }
}
