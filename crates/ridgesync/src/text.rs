//! Compares and searches users' text. The API, the command line and the import all use [`fold_text`].

use std::borrow::Cow;

use icu_casemap::CaseMapper;
use icu_normalizer::{ComposingNormalizerBorrowed, DecomposingNormalizerBorrowed};
use icu_properties::props::{Dash, DefaultIgnorableCodePoint, Diacritic, GeneralCategory};
use icu_properties::{CodePointMapData, CodePointSetData};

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

/// A query that matches if each of its words, in any order, is part of one of the searched texts.
#[derive(Debug)]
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
    let text = if text.is_ascii() { Cow::Borrowed(text) } else { fold_unicode(text, accents).into() };
    for word in text.split_whitespace() {
        if key.len() > start {
            key.push(' ');
        }
        key.push_str(word);
    }
    key[start..].make_ascii_lowercase();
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
