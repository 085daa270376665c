//! Compares and searches users' text. The API, the command line and the import all use [`fold_text`].

use std::borrow::Cow;
use std::sync::OnceLock;

use icu_casemap::CaseMapper;
use icu_normalizer::{ComposingNormalizerBorrowed, DecomposingNormalizerBorrowed};
use icu_properties::props::{
    Dash, DefaultIgnorableCodePoint, Diacritic, GeneralCategory, GeneralCategoryGroup,
};
use icu_properties::{CodePointMapData, CodePointSetData};
use ridgesync_core::items::Value;

/// Whether [`fold_text`] distinguishes `ñ` from `n`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Accents {
    /// For names: `Peña` and `Pena` are two boards.
    Keep,
    /// For search: `Pena` finds `Peña`.
    Ignore,
}

/// Returns the key under which `text` is compared.
///
/// Two texts have the same key if they differ only in Unicode normalization form (NFKC), letter case, invisible
/// characters, the style of quotes and dashes, or the amount of white space around words.
pub fn fold_text(text: &str, accents: Accents) -> String {
    let mut key = String::with_capacity(text.len());
    append_folded_text(&mut key, text, accents);
    key
}

/// Returns the key under which a name is compared.
pub fn fold_name(name: &str) -> String {
    fold_text(name, Accents::Keep)
}

/// Returns `text` in Unicode normalization form C.
pub fn compose_text(text: &str) -> Cow<'_, str> {
    ComposingNormalizerBorrowed::new_nfc().normalize(text)
}

/// Reads digits with an optional sign and decimal point, such as `0412`, `-120.50` or `.5`, as a finite number.
pub fn parse_decimal(text: &str) -> Option<Value> {
    let text = text.trim();
    if !text.bytes().all(|byte| byte.is_ascii_digit() || b"+-.".contains(&byte)) {
        return None;
    }
    let integer = text.parse().map(Value::Int).or_else(|_| text.parse().map(Value::UInt)).ok();
    integer.or_else(|| text.parse().ok().filter(|number: &f64| number.is_finite()).map(Value::Float))
}

/// Whether `text` starts like `0600` or `-07`, which no client stores as a number.
pub fn has_leading_zero(text: &str) -> bool {
    matches!(text.trim_start_matches(['+', '-']).as_bytes(), [b'0', b'0'..=b'9', ..])
}

/// A query that matches if each of its words, in any order, is part of one of the searched texts.
#[derive(Clone, Debug)]
pub struct Search {
    words: Vec<String>,
    /// The keys of the current texts. It is a field so that a scan of many items allocates once.
    buffer: String,
}

impl Search {
    /// A `query` without words matches everything.
    pub fn new(query: &str) -> Self {
        let mut words: Vec<_> =
            fold_text(query, Accents::Ignore).split_whitespace().map(str::to_owned).collect();
        words.sort_unstable();
        words.dedup();
        Self { words, buffer: String::new() }
    }

    /// Whether the query has no words.
    pub fn is_empty(&self) -> bool {
        self.words.is_empty()
    }

    /// Whether `texts` together contain every word of the query.
    pub fn is_match(&mut self, texts: impl IntoIterator<Item: AsRef<str>>) -> bool {
        if self.is_empty() {
            return true;
        }
        self.buffer.clear();
        for text in texts {
            append_folded_text(&mut self.buffer, text.as_ref(), Accents::Ignore);
            self.buffer.push(' ');
        }
        self.words.iter().all(|word| self.buffer.contains(word))
    }
}

fn append_folded_text(key: &mut String, text: &str, accents: Accents) {
    let start = key.len();
    let fold = || fold_characters(text, accents).unwrap_or_else(|| fold_unicode(text, accents));
    let text = if text.is_ascii() { Cow::Borrowed(text) } else { fold().into() };
    if has_single_spaces(&text) {
        key.push_str(&text);
    } else {
        for word in text.split_whitespace() {
            if key.len() > start {
                key.push(' ');
            }
            key.push_str(word);
        }
    }
    key[start..].make_ascii_lowercase();
}

/// Whether `text` is certain to have no other white space than single spaces between words.
fn has_single_spaces(text: &str) -> bool {
    // These tests have no early exit, so they vectorize. Other white space starts with one of the listed bytes.
    let bytes = text.as_bytes();
    let is_other = |byte: u8| (byte < b' ') | (byte == 0xc2) | (0xe1..=0xe3).contains(&byte);
    let pairs = bytes.iter().zip(bytes.iter().skip(1));
    !(bytes.iter().fold(false, |found, &byte| found | is_other(byte))
        | pairs.fold(false, |found, (&first, &second)| found | ((first == b' ') & (second == b' ')))
        | text.starts_with(' ')
        | text.ends_with(' '))
}

/// The result of [`fold_unicode`] in a fraction of its time, unless a character of `text` depends on its predecessor.
fn fold_characters(text: &str, accents: Accents) -> Option<String> {
    let mut folded = String::with_capacity(text.len());
    for character in text.chars() {
        match character.is_ascii() {
            true => folded.push(character.to_ascii_lowercase()),
            false => folded.push_str(&get_folded_character(character)?[accents as usize]),
        }
    }
    Some(folded)
}

/// The results of [`fold_unicode`] for one character, by [`Accents`].
type FoldedCharacter = [Box<str>; 2];

/// `None` for a character that can combine with its predecessor, and for one outside the Basic Multilingual Plane.
fn get_folded_character(character: char) -> Option<&'static FoldedCharacter> {
    static PAGES: [OnceLock<Vec<Option<FoldedCharacter>>>; 256] = [const { OnceLock::new() }; 256];
    let fold_character = |code: u32| {
        let text = char::from_u32(code)?.to_string();
        let first = DecomposingNormalizerBorrowed::new_nfkd().normalize(&text).chars().next()?;
        let is_mark =
            GeneralCategoryGroup::Mark.contains(CodePointMapData::<GeneralCategory>::new().get(first));
        let continues_hangul_syllable = ('\u{1160}'..='\u{11ff}').contains(&first);
        (!is_mark && !continues_hangul_syllable)
            .then(|| [Accents::Keep, Accents::Ignore].map(|accents| fold_unicode(&text, accents).into()))
    };
    let (page, offset) = (u32::from(character) / 256, u32::from(character) % 256);
    let fold_page = || (page * 256..(page + 1) * 256).map(fold_character).collect();
    PAGES.get(page as usize)?.get_or_init(fold_page)[offset as usize].as_ref()
}

fn fold_unicode(text: &str, accents: Accents) -> String {
    let decompose = |text: &str| DecomposingNormalizerBorrowed::new_nfkd().normalize(text).into_owned();
    // Case folding leaves the Turkish pairs ı/I and i/İ apart, and gives İ a combining dot.
    let text = decompose(&CaseMapper::new().fold_string(&decompose(text)));
    let text = text.replace('ı', "i").replace("i\u{307}", "i");
    let is_accent = |character| {
        CodePointSetData::new::<Diacritic>().contains(character)
            && CodePointMapData::<GeneralCategory>::new().get(character) == GeneralCategory::NonspacingMark
    };
    let fold_character = |character: char| match (character, accents) {
        _ if character.is_ascii() => Some(character),
        // Tablet keyboards substitute these for the ASCII forms.
        ('‘' | '’', _) => Some('\''),
        ('“' | '”', _) => Some('"'),
        _ if CodePointSetData::new::<Dash>().contains(character) => Some('-'),
        _ if CodePointSetData::new::<DefaultIgnorableCodePoint>().contains(character) => None,
        // Unicode has no decomposition for a letter with a stroke.
        ('ø', Accents::Ignore) => Some('o'),
        ('ł', Accents::Ignore) => Some('l'),
        ('đ', Accents::Ignore) => Some('d'),
        ('ħ', Accents::Ignore) => Some('h'),
        (_, Accents::Ignore) if is_accent(character) => None,
        _ => Some(character),
    };
    ComposingNormalizerBorrowed::new_nfc().normalize_iter(text.chars().filter_map(fold_character)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spellings_of_one_name_have_one_key() {
        let groups: [&[&str]; 8] = [
            &["cañón", "Can\u{303}o\u{301}n", " CAÑÓN\u{a0}", "Ca\u{ad}ñón\u{200b}"],
            &["strasse 4", "Straße  4", "STRAẞE\t４"],
            &["πυροσ", "ΠΥΡΟΣ", "πυρος"],
            &["izmir", "İzmir", "İZMİR"],
            &["diyarbakir", "Diyarbakır", "DIYARBAKIR"],
            &["o'brien - fire", "O’Brien – ﬁre"],
            &["한글", "\u{1112}\u{1161}\u{11ab}\u{1100}\u{1173}\u{11af}"],
            &["ガス", "ｶﾞｽ", "カ\u{3099}ス"],
        ];
        for group in groups {
            for name in group {
                assert_eq!(fold_name(name), group[0], "{name:?}");
            }
        }
        assert_ne!(fold_name("Peña"), fold_name("Pena"));
    }

    #[test]
    fn cached_characters_fold_like_whole_texts() {
        for character in ('\0'..='\u{ffff}').filter(|&character| get_folded_character(character).is_some()) {
            // Each neighbor can compose with a character after it.
            let text: String =
                ['İ', 'ᄀ', '가', 'カ', 'ệ'].iter().flat_map(|&other| [other, character]).collect();
            let text = text.replace(|other| get_folded_character(other).is_none(), "");
            for accents in [Accents::Keep, Accents::Ignore] {
                assert_eq!(
                    fold_characters(&text, accents),
                    Some(fold_unicode(&text, accents)),
                    "{character:?}"
                );
            }
        }
        assert_eq!(fold_characters("Cañón Mũi 消防 Пожар", Accents::Ignore).unwrap(), "canon mui 消防 пожар");
        for text in ["n\u{303}", "ᄀ\u{1161}", "ㄱㅏ", "ｶﾞ", "ে\u{9be}", "🔥"] {
            assert_eq!(fold_characters(text, Accents::Keep), None, "{text:?}");
        }
    }

    #[test]
    fn search_needs_every_word_in_any_order() {
        let texts = ["Hold the line at Peña Creek", "Søren, Łódź", "48213", "ΠΥΡΟΣΒΕΣΤΗΡΑΣ", "काम"];
        for query in ["", " ", "pena", " creek  PEÑA ", "soren lodz", "821 line", "πυρός", "काम"]
        {
            assert!(Search::new(query).is_match(texts), "{query:?}");
        }
        for query in ["pena river", "creeksoren", "48214", "कम"] {
            assert!(!Search::new(query).is_match(texts), "{query:?}");
        }
    }
}
